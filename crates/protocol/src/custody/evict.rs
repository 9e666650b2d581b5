//! **The rule for deleting.** A copy goes only to make room, farthest first, and only once five
//! adults ahead of this node in the chunk's order have proved theirs.
//!
//! The one exception to "only to make room" is a chunk of another section, which a split has left
//! here. No reader would look for it here, so it goes as soon as it has its five proofs.

use std::collections::BTreeMap;
use std::time::Duration;

use super::catalog::Known;
use super::neighbours::{Neighbour, Neighbours};
use super::peers::Provers;
use super::proofs::{Attempt, CopyProofs, MOST_ASKED};
use super::room::Watermark;
use super::storage::Storage;
use crate::chunk::footprint;
use crate::crypto::Nonces;
use crate::history::Section;
use crate::io::{CallId, CallResult, Context, back_off};
use crate::network::HOLDERS;
use crate::{Address, Prefix, Radius, Share, Time};

/// The rest between two passes, which doubles for as long as they delete nothing.
const REST: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(60));
/// After this many failures in a row a pass goes on to the next rank, as those ahead probably lack
/// the rest of this one too. If it ended there, the farthest copies could block all the others.
const MAX_FAILURES: u32 = 64;
/// An attempt that takes this long has probably lost a message. It stays open, but nothing waits for it.
const LATE: Duration = Duration::from_secs(2);

/// The priority for deleting: whether a copy is an extra one, and how many adults are ahead of this
/// node. The first part is needed because a node that stands in for others is far down the order
/// for chunks that it wants. It would delete those before its extra copies, and fetch them again
/// for ever.
type EvictionRank = (bool, usize);

#[derive(Clone, Debug, Default)]
pub struct Evictor {
    /// The copies that this pass has yet to try. It takes them from the end.
    todo: Vec<(EvictionRank, Address)>,
    proofs: CopyProofs,
    /// The open attempts that are not late yet: when each will be, and the room that it would free.
    awaited: BTreeMap<Address, (Time, u64)>,
    /// The rank that the pass has come to, and its failures in a row there.
    rank: EvictionRank,
    failures: u32,
    /// Passes since one deleted something.
    fruitless: u32,
    rests_until: Time,
    pub deleted: u64,
}

impl Evictor {
    /// The order of chunks has changed. Attempts of an earlier generation can delete nothing now, and
    /// each lost message would keep one of the few places for another timeout.
    pub fn restart(&mut self, cx: &mut Context, peers: &mut Provers) {
        let section = cx.section;
        self.proofs.cancel_if(cx, peers, |attempt| !is_current(section, attempt));
        self.todo.clear();
        (self.fruitless, self.rests_until) = (0, Time::default());
    }

    /// Ends the rest, as a pass may get further now.
    pub fn resume(&mut self) {
        self.rests_until = Time::default();
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.proofs.awaits(id)
    }

    /// Whether proofs are awaited on which this copy would go.
    pub fn is_deleting(&self, chunk: &Address) -> bool {
        self.proofs.open().contains_key(chunk)
    }

    /// Does what is due, and says when to come back.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        place: Option<&Neighbours>,
        (peers, nonces): (&mut Provers, &mut Nonces),
    ) -> Option<Time> {
        self.awaited
            .retain(|chunk, (late, _)| cx.now < *late && self.proofs.open().contains_key(chunk));
        let is_idle = |this: &Self| this.todo.is_empty() && this.awaited.is_empty();
        let is_due = storage.is_overfull() || storage.catalog.holds_beyond(cx.section.prefix());
        if is_due && is_idle(self) && self.rests_until <= cx.now {
            self.todo = farthest_last(cx, storage, place, nonces);
            self.rests_until = cx.now + back_off(REST, self.fruitless);
            (self.failures, self.fruitless) = (0, self.fruitless.saturating_add(1));
        }
        while self.proofs.has_room()
            && let Some((rank, chunk)) = self.todo.last().copied()
        {
            let freeing = self.awaited.values().map(|(_, bytes)| bytes).sum();
            if cx.section.prefix().covers(&chunk) && storage.excess() <= freeing {
                self.todo.retain(|_| freeing > 0);
                break;
            }
            self.todo.pop();
            if std::mem::replace(&mut self.rank, rank) != rank {
                self.failures = 0;
            }
            let len = storage.catalog.copy(&chunk).map(|known| &known.len);
            if let Some(&len) = len.or(storage.set_aside().get(&chunk))
                && self.failures < MAX_FAILURES
                && !self.is_deleting(&chunk)
                && let Some((tip, mut candidates)) = peers.ahead(cx, &chunk, usize::MAX)
            {
                // Without a quorum the dead stay in the order, and the copies are far behind them.
                let known = storage.catalog.get(&chunk);
                let claims = |n: &Neighbour| known.is_some_and(|known| known.claims.has(n.flag));
                let seen = |key: &_| place.and_then(|place| place.with_key(key)).map(|(_, n)| n);
                candidates.retain(|key| seen(key).is_none_or(Neighbour::answers));
                // One that has just failed a call may only have lost a message, and without it there
                // may be no five. So it is asked last, if it claims the chunk.
                let is_needed = |key: &_| seen(key).is_some_and(claims);
                candidates.retain(|key| !peers.is_avoided(cx.now, key) || is_needed(key));
                candidates.sort_by_key(|key| {
                    (!seen(key).is_some_and(claims), peers.is_avoided(cx.now, key))
                });
                let tries = if candidates.len() < HOLDERS { 0 } else { MOST_ASKED };
                let (needed, provers) = (HOLDERS, Vec::new());
                let attempt = Attempt {
                    chunk,
                    len,
                    tip,
                    order: Vec::new(),
                    candidates,
                    tries,
                    needed,
                    provers,
                    is_withheld: false,
                };
                if self.proofs.pursue(cx, (peers, nonces), attempt).is_none() {
                    self.awaited.insert(chunk, (cx.now + LATE, footprint(len)));
                }
            }
        }
        let late = self.awaited.values().map(|(late, _)| *late).min();
        (is_due && is_idle(self)).then_some(self.rests_until).or(late)
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        asking: (&mut Provers, &mut Nonces),
        reply: (CallId, CallResult),
    ) {
        let Some(attempt) = self.proofs.handle_reply(cx, asking, reply) else { return };
        // The bad case is a cycle: we delete because of a prover's copy, and it deletes because of
        // ours. Each prover is ahead of us in this generation's order. If it deletes later, it
        // relies on adults that are further ahead still, or on a later generation, so there is no
        // cycle. But that holds only while we are at this generation. In a later one we might be
        // ahead of a prover, which might be deleting on a proof that we have just given.
        let is_current = is_current(cx.section, &attempt);
        if attempt.has_succeeded() && is_current {
            storage.discard(cx, attempt.chunk);
            (self.failures, self.fruitless, self.deleted) = (0, 0, self.deleted + 1);
        } else if is_current {
            // Too few could prove it, so its holders may lack it. This makes `handoff` ask them.
            storage.catalog.set_confirmed(&attempt.chunk, 0);
            self.failures += 1;
        }
    }
}

/// Whether the attempt's proofs count in this generation.
fn is_current(section: &Section, attempt: &Attempt) -> bool {
    attempt.tip == section.tip() || !section.prefix().covers(&attempt.chunk)
}

/// The copies that may go. Spares are among them only if they would not be fetched again at once, or
/// a holder's copy needs their room. It does not wait for a smaller radius, which takes a quorum.
fn farthest_last(
    cx: &Context,
    storage: &Storage,
    place: Option<&Neighbours>,
    nonces: &mut Nonces,
) -> Vec<(EvictionRank, Address)> {
    let own = (cx.address, place.map_or(Radius::UNLIMITED, Neighbours::aim));
    let everything = Share::new(own, cx.section.prefix(), cx.section.places(), usize::MAX);
    let room = storage.room();
    let spares_go =
        room.load.wanted > room.at(Watermark::EvictTo) || room.free() == 0 || storage.is_stuck();
    let kept = if spares_go { HOLDERS } else { usize::MAX };
    let wants = place.map(Neighbours::wants);
    let held = storage.catalog.under(Prefix::ROOT, None).filter(|(_, known)| known.held);
    let damaged = storage.set_aside().keys().map(|chunk| (chunk, Known::default()));
    let copies = held.map(|(chunk, known)| (chunk, known.clone())).chain(damaged);
    let mut chunks = Vec::from_iter(copies.filter_map(|(chunk, known)| {
        let wanted = wants.as_ref().and_then(|wants| wants(chunk, &known));
        let rank = || (wanted.is_none(), everything.rank(chunk).unwrap_or(usize::MAX));
        wanted.is_none_or(|wanted| wanted >= kept).then(|| (rank(), *chunk))
    }));
    nonces.rng().shuffle(&mut chunks);
    chunks.sort_by_key(|(rank, _)| *rank);
    chunks
}
