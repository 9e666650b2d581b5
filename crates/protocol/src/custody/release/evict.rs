//! Which copies to delete, and when: only to make room, the farthest first.
//!
//! The exception is a chunk of another section, which a split has left here. No reader would look
//! for it here, so it goes as soon as it has its proofs, unless it is withdrawn.

use std::collections::BTreeMap;
use std::time::Duration;

use super::peers::{MOST_ASKED, Peers};
use super::poll::{Adult, Aim, LATE, Poll, Polls};
use crate::chunk::footprint;
use crate::custody::catalog::Known;
use crate::custody::neighbours::{Neighbour, Neighbours};
use crate::custody::room::Watermark;
use crate::custody::storage::{Storage, Work};
use crate::io::{Context, back_off, earliest};
use crate::network::HOLDERS;
use crate::{Address, Radius, Share, Time};

/// The rest between two passes, which doubles for as long as they delete nothing.
const REST: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(60));
/// After this many failures in a row a pass goes on to the next rank, as those ahead probably lack
/// the rest of this one too. If it ended there, the farthest copies could block all the others.
const MAX_FAILURES: u32 = 64;
/// As many as sixteen polls begin with. One that only waits for a silent adult or three takes few of them.
const MOST_CALLS: usize = 160;

/// Why the node has a copy. The last kind goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Abroad,
    Spare,
    Extra,
}

/// The priority for deleting: the kind, and how many adults are ahead of this node. By the second alone,
/// a node that stands in for others would delete what it wants, and fetch it again for ever.
type Rank = (Kind, usize);

#[derive(Clone, Debug, Default)]
pub struct Evictor {
    /// The copies that this pass has yet to try. It takes them from the end.
    todo: Vec<(Rank, Address)>,
    pub polls: Polls,
    ranks: BTreeMap<Address, Rank>,
    /// The failures in a row at each rank. They outlast a restart of the pass, or a stream of entries
    /// would keep it at the copies that cannot go.
    failures: BTreeMap<Rank, u32>,
    is_restarted: bool,
    /// Passes since one deleted something.
    fruitless: u32,
    rests_until: Time,
    pub deleted: u64,
}

impl Evictor {
    /// The order of chunks may have changed, so the pass begins anew. A poll that is late counts as failed.
    pub fn restart(&mut self, cx: &mut Context) {
        for poll in self.polls.open.iter().filter(|poll| poll.opened_at + LATE <= cx.now) {
            *self.failures.entry(self.ranks[&poll.chunk]).or_default() += 1;
        }
        self.polls.cancel(cx);
        self.polls.forget();
        self.is_restarted = !self.todo.is_empty();
        (self.todo, self.ranks, self.fruitless, self.rests_until) = Default::default();
    }

    /// Whether it is deleting, or has yet to try in earnest.
    pub fn may_make_room(&self, storage: &Storage) -> bool {
        const PASSES: u32 = 3;
        storage.is_overfull() && self.fruitless <= PASSES
            || storage.jobs().any(|job| matches!(job.work, Work::Delete(_)))
    }

    /// Ends the rest, as a pass may get further now.
    pub fn resume(&mut self) {
        self.rests_until = Time::default();
    }

    /// Does what is due, and says when to come back.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        place: Option<&Neighbours>,
        peers: &mut Peers,
    ) -> Option<Time> {
        while let Some((poll, provers)) = self.polls.ended(cx, peers) {
            let rank = self.ranks.remove(&poll.chunk).expect("each poll has a rank");
            let failures = self.failures.entry(rank).or_default();
            if provers.len() >= poll.needed() {
                // The pass may be older than the wish for a larger radius.
                if place.is_some_and(|place| place.is_growing_into(&poll.chunk))
                    && kinds(storage, place)(&poll.chunk) < Some(rank.0)
                {
                    self.todo = Vec::new();
                    continue;
                }
                storage.discard(cx, poll.chunk);
                (*failures, self.fruitless, self.deleted) = (0, 0, self.deleted + 1);
            } else {
                // Its holders may lack it. This makes `handoff` ask them.
                storage.catalog.set_confirmed(&poll.chunk, 0);
                *failures += 1;
            }
        }
        let now = cx.now;
        let is_idle = |this: &Self| this.todo.is_empty() && this.awaited(now).next().is_none();
        let is_due = storage.is_overfull() || storage.catalog.holds_beyond(cx.section.prefix());
        if is_due && is_idle(self) && self.rests_until <= now {
            self.todo = may_go(cx, storage, place);
            peers.nonces.rng().shuffle(&mut self.todo);
            self.todo.sort_by_key(|(rank, _)| *rank);
            self.failures.retain(|_, _| self.is_restarted);
            self.rests_until = now + back_off(REST, self.fruitless);
            (self.is_restarted, self.fruitless) = (false, self.fruitless.saturating_add(1));
        }
        let spares = self.failures.range(..(Kind::Extra, 0)).map(|(_, failures)| failures);
        storage.lacks_proofs = spares.sum::<u32>() >= MAX_FAILURES / 4
            && storage.room().capacity.is_some_and(|capacity| storage.used() > capacity);
        while (self.polls.has_room() || self.polls.calls() < MOST_CALLS)
            && let Some((rank, chunk)) = self.todo.last().copied()
        {
            let freeing = self.awaited(now).map(|poll| footprint(poll.len)).sum();
            let excess = storage.excess(match rank.0 {
                Kind::Abroad => Watermark::All,
                _ => Watermark::EvictTo,
            });
            if cx.section.prefix().covers(&chunk) && excess <= freeing {
                if freeing == 0 {
                    self.todo = Vec::new();
                }
                break;
            }
            self.todo.pop();
            // A poll that is still open from the last pass is late, and nothing better could be deleted.
            self.polls.repeat(cx, peers, &chunk);
            if self.failures.get(&rank).is_none_or(|failures| *failures < MAX_FAILURES)
                && !self.polls.is_open(&chunk)
                && let Some(poll) = poll_for(cx, storage, place, peers, chunk)
            {
                self.ranks.insert(chunk, rank);
                self.polls.begin(cx, peers, poll);
            }
        }
        let late = self.awaited(now).map(|poll| poll.opened_at + LATE).min();
        let next_pass = (is_due && is_idle(self)).then_some(self.rests_until);
        earliest([next_pass, late, self.polls.poll_timeout()])
    }

    /// The polls that are not late.
    fn awaited(&self, now: Time) -> impl Iterator<Item = &Poll> {
        self.polls.open.iter().filter(move |poll| now < poll.opened_at + LATE)
    }
}

/// None if too few are ahead of the node, or the chunk's section must be looked up first.
fn poll_for(
    cx: &Context,
    storage: &Storage,
    place: Option<&Neighbours>,
    peers: &mut Peers,
    chunk: Address,
) -> Option<Poll> {
    let (len, (tip, mut ahead)) = (storage.len_of(&chunk)?, peers.ahead(cx, &chunk, usize::MAX)?);
    if !cx.section.prefix().covers(&chunk) && storage.catalog.takedowns.of(&chunk).is_some() {
        // That section gives no byte of it. A liar can keep a stamp without the bytes, so only the
        // holders are asked, and only when the room is needed.
        let line = Vec::from_iter(ahead.into_iter().take(HOLDERS).map(Adult::from));
        return (line.len() == HOLDERS && storage.excess(Watermark::EvictTo) > 0)
            .then(|| Poll::new(cx.now, (chunk, len), Aim::DeleteWithheld, tip, line));
    }
    // Without a quorum the dead stay in the order, and the copies are far behind them.
    let known = storage.catalog.get(&chunk);
    let claims = |n: &Neighbour| known.is_some_and(|known| known.claims.has(n.flag));
    let seen = |adult: &Address| place.and_then(|place| place.get(adult));
    ahead.retain(|(adult, _)| seen(adult).is_none_or(Neighbour::answers));
    ahead.sort_by_key(|(adult, key)| {
        (!seen(adult).is_some_and(claims), peers.is_avoided(cx.now, key))
    });
    let line = Vec::from_iter(ahead.into_iter().take(MOST_ASKED).map(Adult::from));
    (line.len() >= HOLDERS).then(|| Poll::new(cx.now, (chunk, len), Aim::Delete, tip, line))
}

fn may_go(cx: &Context, storage: &Storage, place: Option<&Neighbours>) -> Vec<(Rank, Address)> {
    let own = (cx.address, place.map_or(Radius::UNLIMITED, Neighbours::aim));
    let everything = Share::new(own, cx.section.prefix(), cx.section.places(), usize::MAX);
    let kind = kinds(storage, place);
    let rank = |chunk| Some((kind(chunk)?, everything.rank(chunk).unwrap_or(usize::MAX)));
    storage.files().filter_map(|chunk| Some((rank(chunk)?, *chunk))).collect()
}

/// Gives the kind of each copy that may go. A spare may only if it would not be fetched again at once, or
/// a holder's copy needs its room. It does not wait for a smaller radius, which takes a quorum.
/// One of the four copies abroad goes only for a holder's copy, or to keep to the capacity.
fn kinds(storage: &Storage, place: Option<&Neighbours>) -> impl Fn(&Address) -> Option<Kind> {
    let (room, wants, unknown) = (storage.room(), place.map(Neighbours::wants), Known::default());
    let needs_room = room.free() == 0 || storage.is_stuck();
    let spares_go = needs_room || room.load.wanted > room.at(Watermark::EvictTo);
    move |chunk| {
        let known = storage.catalog.copy(chunk).unwrap_or(&unknown);
        let is_abroad = || place.is_some_and(|place| place.share().rank_abroad(chunk).is_some());
        match wants.as_ref().and_then(|wants| wants(chunk, known)) {
            Some(..HOLDERS) => None,
            _ if is_abroad() => needs_room.then_some(Kind::Abroad),
            Some(_) => spares_go.then_some(Kind::Spare),
            None => Some(Kind::Extra),
        }
    }
}
