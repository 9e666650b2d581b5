//! Whether a node that is back has heard of the takedowns that it has missed.
//!
//! It is back after a start, a suspension, or a silence in which it had [lost touch](super::touch). The first
//! members that it meets may have been away with it, and so may its whole section. So it serves no reader until
//! it has **the notices of a node that serves readers itself**, and then their lists of takedowns.
//!
//! It asks the member that it has heard last, which is usually enough, and then ever more nodes of other sections
//! and of its own. All of those may be back just now, or dead, and what is left of a network must still be read.
//! So it is also content once all have answered, or after a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::Tip;
use crate::io::{CallId, CallResult, Context, Part, back_off};
use crate::lookup::RoutingTable;
use crate::notice::Swap;
use crate::wire::{Refusal, Request, Response};
use crate::{Hash, Notices, Peer, PublicKey, Time};

/// It looks for a node that serves readers in so many rounds, which take 8 s. A pause uses none of them up.
const ROUNDS: u32 = 6;
/// As long as those take.
const TIMEOUT: Duration = Duration::from_secs(8);
/// How long it waits for each piece of a list. A thief can name a list that nobody has.
const PIECE_PATIENCE: Duration = Duration::from_secs(20);
/// The least and the most time between rounds of questions.
const GAPS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// Nodes of other sections, and as many adults, that are added in a round. Each costs a handshake.
const ADDED: usize = 2;
/// More than an honest node has unfinished.
const MOST_LISTS: usize = 32;

/// The asking. It exists for as long as the node may have missed a takedown.
#[derive(Debug, Default)]
pub struct MissedNotices {
    last_heard: Option<PublicKey>,
    asked: BTreeMap<PublicKey, Peer>,
    calls: BTreeMap<CallId, (PublicKey, Question)>,
    answered: BTreeSet<PublicKey>,
    has_witness: bool,
    /// Whether any other has had its notices. If not, their lists are none that it has missed.
    is_level: bool,
    /// What a witness does without.
    spared: Vec<Hash>,
    /// The fewest pieces that it has lacked, and since when.
    lacking: Option<(usize, Time)>,
    rounds: u32,
    /// None until the node has heard another.
    next_round: Option<Time>,
}

#[derive(Debug)]
enum Question {
    /// This comes first, or the notices could be from before the other has caught up.
    ServesReaders,
    Notices {
        of_witness: bool,
    },
}

impl MissedNotices {
    /// A `member` has said something, or else the node has another reason to begin.
    pub fn hear(&mut self, now: Time, member: Option<PublicKey>) {
        self.next_round.get_or_insert(now);
        self.last_heard = member.or(self.last_heard);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_round
    }

    /// Asks some more nodes, and again those who served no reader when they answered. While the
    /// network `is_slow`, it dials no further adult until those have answered.
    pub fn handle_timeout(&mut self, cx: &mut Context, routes: &RoutingTable, is_slow: bool) {
        self.next_round = Some(cx.now + back_off(GAPS, self.rounds));
        let added = if self.rounds == 0 && self.last_heard.is_some() { 0 } else { ADDED };
        self.rounds = self.rounds.saturating_add(1);
        if self.has_asked_enough(cx, routes) {
            return;
        }
        let is_new = |peer: &Peer| !self.asked.contains_key(&peer.key);
        let mut new = Vec::from_iter(self.last_heard.map(|key| cx.book.peer(key)));
        new.extend(outsiders(routes).filter(is_new).take(added));
        if !is_slow || self.calls.is_empty() {
            new.extend(other_adults(cx).filter(is_new).take(added));
        }
        self.asked.extend(new.into_iter().map(|peer| (peer.key, peer)));
        let is_idle = |key: &PublicKey| !self.calls.values().any(|(callee, _)| callee == key);
        for key in Vec::from_iter(self.asked.keys().copied().filter(is_idle)) {
            // No chunk has a node's address. A member tells this from a challenge by that.
            let request = Request::Read { address: cx.address, range: Some(0..1) };
            self.ask(cx, key, request, Question::ServesReaders);
        }
    }

    /// Whether `id` is one of its calls.
    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// Takes the result of one of its calls, and gives the notices in it, unchecked.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        id: CallId,
        result: CallResult,
    ) -> Option<Notices> {
        let (key, question) = self.calls.remove(&id)?;
        match (question, result.ok()?.response) {
            (Question::ServesReaders, response) => {
                let of_witness =
                    !matches!(response, Response::Refused(Refusal::Busy | Refusal::Starting));
                let mut has = cx.notices.versions();
                // The service's notice is long, and takes nothing down.
                has.service.epoch = u32::MAX;
                let request = Request::Notices(Swap { has, pulls: true, ..Swap::default() }.into());
                self.ask(cx, key, request, Question::Notices { of_witness });
                None
            }
            (Question::Notices { of_witness }, Response::Notices(theirs)) => {
                self.answered.insert(key);
                if of_witness {
                    (self.has_witness, self.spared) = (true, theirs.lacks);
                    self.spared.truncate(MOST_LISTS);
                }
                self.is_level |= theirs.gives != Notices::default()
                    || !cx.notices.brief().versions().is_ahead_of(theirs.has);
                Some(theirs.gives)
            }
            (Question::Notices { .. }, _) => None,
        }
    }

    /// Whether the node may serve readers from now on.
    pub fn is_over(&mut self, cx: &Context, routes: &RoutingTable) -> bool {
        let missing = cx.notices.missing_takedowns(&self.spared);
        let (fewest, since) = self.lacking.unwrap_or((usize::MAX, cx.now));
        let since = if missing < fewest { cx.now } else { since };
        self.lacking = (missing > 0).then_some((fewest.min(missing), since));
        (missing == 0 || !self.is_level || cx.now - since >= PIECE_PATIENCE)
            && self.has_asked_enough(cx, routes)
    }

    fn has_asked_enough(&self, cx: &Context, routes: &RoutingTable) -> bool {
        let has_answered = |peer: Peer| self.answered.contains(&peer.key);
        self.has_witness
            || self.rounds > ROUNDS
            || other_adults(cx).all(has_answered) && outsiders(routes).all(has_answered)
    }

    fn ask(&mut self, cx: &mut Context, key: PublicKey, request: Request, question: Question) {
        let peer = self.asked[&key].clone();
        let id = cx.out.call(Part::Touch, peer, Tip::default(), request, TIMEOUT);
        self.calls.insert(id, (key, question));
    }
}

fn outsiders(routes: &RoutingTable) -> impl Iterator<Item = Peer> {
    routes.stored().into_iter().map(|node| node.peer)
}

/// From the node's own place on, so that nodes that are back together ask different ones.
fn other_adults<'a>(cx: &'a Context) -> impl Iterator<Item = Peer> + 'a {
    let later = cx.section.adults().filter(|(at, _)| **at > cx.address);
    let earlier = cx.section.adults().filter(|(at, _)| **at < cx.address);
    later.chain(earlier).map(|(_, adult)| cx.book.peer(adult.key))
}
