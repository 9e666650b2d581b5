//! **The rule for deleting.** A copy goes only to make room, farthest first, and only once five
//! adults ahead of this node in the chunk's order have proved theirs.
//!
//! The one exception to "only to make room" is a chunk of another section, which a split has left
//! here. No reader would look for it here, so it goes as soon as it has its five proofs.

use std::time::Duration;

use super::catalog::Known;
use super::neighbours::Neighbours;
use super::peers::Peers;
use super::proofs::{Attempt, MOST_ASKED, Proofs};
use super::shelf::Shelf;
use crate::chunk::footprint;
use crate::crypto::Nonces;
use crate::io::{CallId, CallResult, Context, back_off};
use crate::network::HOLDERS;
use crate::{Address, Prefix, Radius, Share, Time};

/// The rest between two passes, which doubles for as long as they delete nothing.
const REST: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(60));
/// A pass ends after this many failures in a row, as the others probably lack room too.
const MAX_FAILURES: u32 = 64;

#[derive(Clone, Debug, Default)]
pub struct Evictor {
    /// What this pass may still try, the first to go last.
    todo: Vec<Address>,
    proofs: Proofs,
    failures: u32,
    /// Passes since one deleted something.
    fruitless: u32,
    rests_until: Time,
    pub deleted: u64,
}

impl Evictor {
    /// The order of chunks has changed, or the room.
    pub fn restart(&mut self) {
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

    /// Does what is due, and says when to come back.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
        place: Option<&Neighbours>,
        (peers, nonces): (&mut Peers, &mut Nonces),
    ) -> Option<Time> {
        let is_idle = |this: &Self| this.todo.is_empty() && this.proofs.open().is_empty();
        let is_due = shelf.is_overfull() || shelf.catalog.holds_beyond(cx.section.prefix());
        if is_due && is_idle(self) && self.rests_until <= cx.now {
            self.todo = farthest_last(cx, shelf, place, nonces);
            self.rests_until = cx.now + back_off(REST, self.fruitless);
            (self.failures, self.fruitless) = (0, self.fruitless.saturating_add(1));
        }
        while self.proofs.has_room()
            && let Some(chunk) = self.todo.last().copied()
        {
            let freeing = self.proofs.open().values().map(|attempt| footprint(attempt.len)).sum();
            if cx.section.prefix().covers(&chunk) && shelf.excess() <= freeing {
                self.todo.retain(|_| freeing > 0);
                break;
            }
            self.todo.pop();
            let len = shelf.catalog.copy(&chunk).map(|known| &known.len);
            if let Some(&len) = len.or(shelf.set_aside().get(&chunk))
                && !self.proofs.open().contains_key(&chunk)
                && let Some((mark, mut candidates)) = peers.ahead(cx, &chunk, MOST_ASKED)
            {
                candidates.retain(|key| !peers.is_avoided(cx.now, key));
                let tries = if candidates.len() < HOLDERS { 0 } else { MOST_ASKED };
                let (needed, provers) = (HOLDERS, Vec::new());
                let attempt = Attempt { chunk, len, mark, candidates, tries, needed, provers };
                self.proofs.pursue(cx, (peers, nonces), attempt);
            }
        }
        (is_due && is_idle(self)).then_some(self.rests_until)
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
        asking: (&mut Peers, &mut Nonces),
        reply: (CallId, CallResult),
    ) {
        let Some(attempt) = self.proofs.handle_reply(cx, asking, reply) else { return };
        // Each prover was at this generation, so if it deletes its own copy later, it relies on a
        // later generation or on an earlier place in this one. Reliance therefore has no cycles.
        // Had this node moved on, it might be ahead of its provers now, and one of them might be
        // deleting on a proof that this node has just given.
        let is_current =
            attempt.mark == cx.section.mark() || !cx.section.prefix().covers(&attempt.chunk);
        if attempt.has_succeeded() && is_current {
            shelf.discard(cx, attempt.chunk);
            (self.failures, self.fruitless, self.deleted) = (0, 0, self.deleted + 1);
        } else if is_current {
            // Its holders may lack it.
            shelf.catalog.set_confirmed(&attempt.chunk, 0);
            self.failures += 1;
            self.todo.retain(|_| self.failures < MAX_FAILURES);
        }
    }
}

/// The copies that may go. Spares are among them, unless a smaller radius is about to make room.
fn farthest_last(
    cx: &Context,
    shelf: &Shelf,
    place: Option<&Neighbours>,
    nonces: &mut Nonces,
) -> Vec<Address> {
    let own = (cx.address, place.map_or(Radius::UNLIMITED, Neighbours::aim));
    let everything = Share::new(own, cx.section.prefix(), cx.section.places(), usize::MAX);
    let kept = if place.is_some_and(|p| p.aim() < p.radius()) { usize::MAX } else { HOLDERS };
    let wants = place.map(Neighbours::wants);
    let held = shelf.catalog.under(Prefix::ROOT, None).filter(|(_, known)| known.held);
    let damaged = shelf.set_aside().keys().map(|chunk| (chunk, Known::default()));
    let may_go =
        held.map(|(chunk, known)| (chunk, *known)).chain(damaged).filter(|(chunk, known)| {
            wants.as_ref().and_then(|wants| wants(chunk, known)).is_none_or(|rank| rank >= kept)
        });
    let mut chunks = Vec::from_iter(may_go.map(|(chunk, _)| *chunk));
    nonces.rng().shuffle(&mut chunks);
    chunks.sort_by_cached_key(|chunk| everything.rank(chunk).unwrap_or(usize::MAX));
    chunks
}
