//! Whom to ask about a copy that the node means to rely on, in whichever section it belongs.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::crypto::Nonces;
use crate::history::{Generation, Section, Tip};
use crate::io::{CallId, CallResult, Context, Part, time_under};
use crate::network::HOLDERS;
use crate::wire::{Reply, Request, Response};
use crate::{Address, Peer, PublicKey, Time};

/// How long one that has failed a call is passed over, so that it costs one timeout and not one for
/// each chunk. Another section is looked up again after the same time.
const MEMORY: Duration = Duration::from_secs(20);
/// Under a limit, a lookup is followed by the time for so many bytes, which is forty states, but by no more than this.
/// Each elder has the record of every version to hand over, and their lookups alone would fill slow links.
const LOOKUP_REST: (u64, Duration) = (800_000, Duration::from_secs(80));

/// The most adults that are asked about one chunk at once.
pub const MOST_ASKED: usize = 3 * HOLDERS;

/// An adult, and the generation in which it is one.
pub type Callee = (PublicKey, Tip);

/// Another section, and how to reach its adults.
#[derive(Clone, Debug)]
struct Foreign {
    section: Section,
    peers: BTreeMap<PublicKey, Peer>,
    until: Time,
}

#[derive(Clone)]
pub struct Peers {
    pub nonces: Nonces,
    foreign: Vec<Foreign>,
    wanted: Option<Address>,
    asked: Option<Address>,
    rest: Duration,
    /// Until when a lookup that can wait does so.
    rests_until: Option<Time>,
    /// Replies have shown that these generations have ended. The next lookup there must get further, or
    /// one stale contact could name the same departed holders for ever. How much further is only the
    /// word of whoever replied, and a liar's would drown the others'.
    ended: Vec<Tip>,
    avoided: BTreeMap<PublicKey, Time>,
}

impl Peers {
    pub fn new(nonces: Nonces, upload: Option<u64>) -> Self {
        let (foreign, wanted, asked, rests_until, ended, avoided) = Default::default();
        let rest = time_under(upload, LOOKUP_REST);
        Self { nonces, foreign, wanted, asked, rest, rests_until, ended, avoided }
    }

    /// Ends the rest after a lookup when it is over, or if the node is `in_a_hurry`. Says when to come back.
    pub fn end_rest(&mut self, now: Time, in_a_hurry: bool) -> Option<Time> {
        self.rests_until.take_if(|until| in_a_hurry || *until <= now);
        self.rests_until
    }

    /// The section of `chunk`. None if it must be looked up first, which this sets going.
    pub fn section<'a>(&'a mut self, cx: &Context<'a>, chunk: &Address) -> Option<&'a Section> {
        self.foreign.retain(|foreign| foreign.until > cx.now);
        let mut sections = [cx.section].into_iter().chain(self.foreign.iter().map(|f| &f.section));
        let section = sections.find(|section| section.prefix().covers(chunk));
        if section.is_none() {
            self.wanted = Some(*chunk);
        }
        section
    }

    /// Its generation, and up to `count` of the adults ahead of this node, which is all if it is no adult there.
    pub fn ahead(
        &mut self,
        cx: &Context,
        chunk: &Address,
        count: usize,
    ) -> Option<(Tip, Vec<(Address, PublicKey)>)> {
        let section = self.section(cx, chunk)?;
        // Another node may have this one's address by now.
        let own = cx.key.public();
        let ahead = section.closest(chunk, count).into_iter().take_while(|(_, key)| *key != own);
        Some((section.tip(), ahead.collect()))
    }

    pub fn is_avoided(&self, now: Time, key: &PublicKey) -> bool {
        self.avoided.get(key).is_some_and(|until| *until > now)
    }

    pub fn call(
        &self,
        cx: &mut Context,
        (key, tip): Callee,
        request: impl Into<Request>,
        timeout: Duration,
    ) -> CallId {
        let foreign = self.foreign.iter().find_map(|foreign| foreign.peers.get(&key));
        let peer = foreign.cloned().unwrap_or_else(|| cx.book.peer(key));
        cx.out.call(Part::Custody, peer, tip, request.into(), timeout)
    }

    /// Learns from the end of such a call, and passes the adult over for a while if it has failed.
    pub fn note(&mut self, cx: &Context, (key, tip): Callee, result: &CallResult) {
        if matches!(result, Err(_) | Ok(Reply { response: Response::Refused(_), .. })) {
            self.avoided.retain(|_, until| *until > cx.now);
            self.avoided.insert(key, cx.now + MEMORY);
        }
        self.follow(cx, tip, result);
    }

    /// Has the section at `tip` looked up again, if the reply shows that it has moved on.
    pub fn follow(&mut self, cx: &Context, tip: Tip, result: &CallResult) {
        // A member follows its own section by other means.
        let is_followed = cx.member().is_some() && tip.prefix.overlaps(cx.section.prefix());
        if let Ok(Reply { tip: later, .. }) = result
            && later.is_ahead_of(tip)
            && !is_followed
        {
            self.ended.retain(|ended| !ended.prefix.overlaps(tip.prefix));
            self.ended.push(tip);
            if later.is_ahead_of(cx.section.tip()) {
                self.wanted = Some(cx.address);
            } else if self.foreign.iter().any(|foreign| foreign.section.tip() == tip) {
                self.wanted.get_or_insert(tip.prefix.first());
            }
        }
    }

    /// An address to look up, and the least generation that will do.
    pub fn poll_lookup(&mut self) -> Option<(Address, Generation)> {
        let address =
            self.wanted.take_if(|_| self.asked.is_none() && self.rests_until.is_none())?;
        self.asked = Some(address);
        let ended = self.ended.extract_if(.., |tip| tip.prefix.covers(&address)).next();
        Some((address, ended.map_or(0, |tip| tip.generation.saturating_add(1))))
    }

    /// Takes the end of a lookup, and says whether it has brought a section that was waited for.
    pub fn handle_located(&mut self, cx: &Context, at: Address, found: Option<&Section>) -> bool {
        if self.asked.take_if(|asked| *asked == at).is_none() {
            return false;
        }
        self.rests_until = Some(cx.now + self.rest);
        let Some(section) = found else { return false };
        let peers = section.adults().map(|(_, adult)| (adult.key, cx.book.peer(adult.key)));
        let (section, until) = (section.clone(), cx.now + MEMORY);
        self.wanted.take_if(|wanted| section.prefix().covers(wanted));
        self.foreign.retain(|old| !old.section.prefix().overlaps(section.prefix()));
        self.foreign.push(Foreign { peers: peers.collect(), section, until });
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Cast, key};
    use crate::{Params, Prefix};

    #[test]
    fn under_a_low_limit_only_a_node_in_a_hurry_makes_one_lookup_after_another() {
        let cast = Cast::new(Params::default());
        let (network, address, key) = (&cast.network, cast.address(1), &key("node", 1));
        let (section, book) = (&Section::genesis(network), &Default::default());
        let (now, out, notices) = (Time::default(), &mut Default::default(), &Default::default());
        let cx = &Context { now, network, key, address, section, book, notices, out };
        let looks_again = |upload, seconds, in_a_hurry| {
            let mut peers = Peers::new(Nonces::new([0; 32]), upload);
            peers.asked = Some(address);
            peers.handle_located(cx, address, Some(section));
            peers.wanted = Some(address);
            peers.end_rest(now + Duration::from_secs(seconds), in_a_hurry);
            peers.poll_lookup().is_some()
        };
        assert!(!looks_again(Some(10_000), 79, false));
        assert!(looks_again(Some(10_000), 80, false));
        assert!(looks_again(Some(10_000), 0, true) && looks_again(None, 0, false));
    }

    #[test]
    fn a_false_generation_does_not_keep_the_next_lookup_from_finding_the_true_one() {
        let cast = Cast::new(Params::default());
        let (network, address) = (&cast.network, cast.address(1));
        let (section, book) = (&Section::genesis(network), &Default::default());
        let (now, out, notices) = (Time::default(), &mut Default::default(), &Default::default());
        let key = &key("node", 1);
        let cx = &Context { now, network, key, address, section, book, notices, out };
        let [here, elsewhere] = [address, address.flip(0)].map(|it| Prefix::of(&it, 1));
        let tip = |prefix, generation| Tip { prefix, generation };
        for lie in [tip(here, 1000), tip(Prefix::of(&address.flip(1), 2), 8)] {
            let mut peers = Peers::new(Nonces::new([0; 32]), None);
            let replies = [(here, tip(here, 8)), (here, lie), (elsewhere, tip(elsewhere, 1000))];
            for (asked, shown) in replies {
                let reply = Reply { tip: shown, response: Response::Noted };
                peers.note(cx, (key.public(), tip(asked, 7)), &Ok(reply));
            }
            assert_eq!(peers.poll_lookup(), Some((address, 8)));
        }
    }
}
