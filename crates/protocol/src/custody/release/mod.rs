//! **The rule for giving up a copy,** by deleting it or by leaving with it.
//!
//! 1. The node *stops proving* the copy to others.
//! 2. It asks a line of adults, in the chunk's order, to prove theirs, and counts the answers.
//! 3. It gives the copy up if enough have. Otherwise it keeps it, and hands it to holders that lack it.
//!
//! | to | the line is | enough are |
//! |---|---|---|
//! | delete | the adults ahead of the node | any five |
//! | leave | the adults that stay | four of the first five |
//!
//! **No nodes can rely on each other.** Of all honest nodes that give a chunk up, take the one that
//! took step 1 last. Each of its provers answered after that, and was not between steps 1 and 3 then. If
//! an honest prover gave that copy up, it would take step 1 later still. So four or five copies stay, less
//! those whose nodes lie or fail. This needs no clock, no quorum and no common view of the section.
//! A restart forgets all proofs along with step 1.
//!
//! **The copies that stay are in the right place.** A proof counts only if neither node's role or
//! radius has changed since it was asked for or given, and only once the asker has reached the prover's
//! generation. So a node never deletes by an order that one of its provers knows to be old. A new term of
//! the elders voids the proofs of an open poll too, as each split and merge begins one.
//!
//! **They are whole, and lately seen.** A prover first checks all of its copy. A leaver that has waited
//! long asks again for the proofs that have grown old.
//!
//! **A leaver loses a chunk only if four of its next holders fail.** An adult loses its place in the
//! line only by its own word or lie: it is leaving or full, has been caught lying, or says that it has
//! the chunk and yet fails its challenges or sends no proof that counts. To wait for such an adult would gain no copy.
//! One that is silent or lacks the chunk keeps its place for ever, as it may be honest and slow while all behind it lie.
//!
//! Another section gives no byte of a withdrawn chunk, so a node takes stamps as proofs of one. Step 1
//! does not withhold stamps. But the node is no adult there, so nobody relies on it.
//!
//! `poll` asks and counts. `evict` and `leave` pick the copies and their lines, `handoff` finds extra
//! copies that the holders lack, `courier` sends chunks, and `peers` reaches other sections.

mod courier;
mod evict;
mod handoff;
mod leave;
mod peers;
mod poll;

use courier::Courier;
use evict::Evictor;
use handoff::Handoff;
pub use leave::HeldUp;
use leave::Leave;
use peers::Peers;
pub use poll::sample;

use super::neighbours::Neighbours;
use super::storage::Storage;
use super::vouchers::Vouchers;
use crate::crypto::Nonces;
use crate::history::Section;
use crate::io::{CallId, CallResult, Context, earliest};
use crate::wire::{Refusal, Response, custody};
use crate::{Address, Time};

#[derive(Clone)]
pub struct Release {
    pub peers: Peers,
    pub courier: Courier,
    pub evictor: Evictor,
    pub handoff: Handoff,
    /// Once the node's owner wants it to leave. This outlasts its membership.
    pub leave: Option<Box<Leave>>,
    /// The section at the last entry. Until the node has caught up after its start, it gives nothing up.
    pub section: Option<Section>,
}

impl Release {
    pub fn new(nonces: Nonces, upload: Option<u64>) -> Self {
        let (courier, evictor, handoff) = Default::default();
        Self {
            peers: Peers::new(nonces, upload),
            courier,
            evictor,
            handoff,
            leave: None,
            section: None,
        }
    }

    /// Step 1. The answer to a request for a proof of `chunk`, if nobody may rely on this node's copy.
    pub fn withholds(&self, chunk: &Address) -> Option<Response> {
        if self.leave.is_some() {
            return Some(Response::Refused(Refusal::NotResponsible));
        }
        self.evictor.polls.is_open(chunk).then(|| custody::Response::Missing.into())
    }

    pub fn handle_section(&mut self, cx: &mut Context, storage: &mut Storage) {
        let (before, now) = (self.section.replace(cx.section.clone()), cx.section);
        if before.as_ref().is_none_or(|it| it.prefix() != now.prefix() || it.members != now.members)
        {
            self.handoff.handle_members(cx, storage, before);
            self.evictor.restart(cx);
            self.leave.iter_mut().for_each(|leave| leave.must_recount = true);
        }
    }

    pub fn handle_located(&mut self, cx: &Context, address: Address, found: Option<&Section>) {
        if self.peers.handle_located(cx, address, found) {
            self.evictor.resume();
            self.handoff.hurry(cx.now);
            self.leave.iter_mut().for_each(|leave| leave.hurry(cx.now));
        }
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.evictor.polls.awaits(id)
            || self.handoff.awaits(id)
            || self.courier.awaits(id)
            || self.leave.as_ref().is_some_and(|leave| leave.polls.awaits(id))
    }

    /// Only takes note. [`Self::drive`] acts on it.
    pub fn handle_reply(
        &mut self,
        cx: &Context,
        vouchers: &Vouchers,
        id: CallId,
        result: &CallResult,
    ) {
        let peers = &mut self.peers;
        self.evictor.polls.handle_reply(cx, peers, id, result);
        self.handoff.handle_reply(cx, peers, id, result);
        let taken = self.courier.handle_reply(cx, (peers, vouchers), id, result);
        if let Some(leave) = &mut self.leave {
            leave.polls.handle_reply(cx, peers, id, result);
            leave.taken.extend(taken);
        }
    }

    /// Does what is due, and says when to come back. `place` is none while the node is no member.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        place: Option<&Neighbours>,
        vouchers: &Vouchers,
    ) -> Option<Time> {
        self.section.as_ref()?;
        let Self { peers, courier, .. } = self;
        let leave = self.leave.as_mut().zip(place);
        let wake = earliest([
            peers.end_rest(cx.now, leave.is_some() || place.is_none()),
            leave.and_then(|(leave, place)| leave.drive(cx, storage, place, (peers, courier))),
            self.evictor.drive(cx, storage, place, peers),
            self.handoff.drive(cx, storage, place, (peers, courier)),
        ]);
        courier.drive(cx, storage, peers, vouchers);
        wake
    }
}
