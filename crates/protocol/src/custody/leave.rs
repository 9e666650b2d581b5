//! **The rule for leaving.** A node asks to be let go once four of the *next holders* have proved
//! each chunk of which it is a keeper, and [`handoff`](super::handoff) has seen to its extra copies.
//! The next holders are the first five adults that stay, not counting any that have been caught
//! lying. A spare takes the place of one that is full and lacks the chunk. If one of those who have
//! proved a chunk goes first, another must prove it. There is no time limit: the node's owner can
//! always just stop it.
//!
//! The node announces that it is leaving, so that its neighbours fetch its chunks, and from then on
//! it proves no copy to a member. So of two nodes that leave, the later cannot count on the
//! earlier, and nobody deletes a copy because a leaving node has one. If too few adults stay, the
//! elders merge the section. The root section cannot merge, so there it waits for more to join.
//!
//! It goes on taking writes until the chunks that it began with are safe. Then it closes: it
//! refuses further ones, and hands over those that have come meanwhile. If that drags on, it takes
//! writes again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::catalog::{Catalog, Known};
use super::handoff::is_unconfirmed;
use super::neighbours::{Neighbour, Neighbours};
use super::peers::Provers;
use super::proofs::{Attempt, CopyProofs, MOST_ASKED};
use super::storage::{Storage, Work};
use crate::crypto::Nonces;
use crate::io::{CallId, CallResult, Context};
use crate::network::{HOLDERS, RECEIPTS};
use crate::{Address, Prefix, PublicKey, Time};

/// How often it asks its neighbours how far they have got.
const ASK_EVERY: Duration = Duration::from_secs(5);
/// How long their answers are waited for.
const ANSWERS_WITHIN: Duration = Duration::from_secs(1);
/// A closed leaver is a holder that gets no copy, and two of them block writes. So one that still
/// owes chunks after this long opens again, within a writer's patience and the time to repair.
const CLOSED_FOR: Duration = Duration::from_secs(50);

/// A leaver's chunks, on their way to the next holders.
#[derive(Clone, Debug, Default)]
pub struct Leave {
    closed_at: Option<Time>,
    /// The chunks that were not safe at the last look. None until it has looked at this generation.
    owed: Option<BTreeSet<Address>>,
    /// For each chunk, the adults that have proved it.
    proved: BTreeMap<Address, Vec<PublicKey>>,
    /// Those that are owed and worth an attempt now.
    todo: Vec<Address>,
    proofs: CopyProofs,
    ask_at: Time,
    attempt_at: Option<Time>,
}

impl Leave {
    pub fn handle_section(&mut self, cx: &Context) {
        let adults = BTreeSet::from_iter(cx.section.adults().map(|(_, adult)| adult.key));
        let mut is_unsafe = self.owed() != Some(0);
        for provers in self.proved.values_mut() {
            is_unsafe |= provers.extract_if(.., |key| !adults.contains(key)).count() > 0;
        }
        // Looks again at what is owed, as a prover may have gone or the share may have grown. But
        // if nothing was owed and all provers are still there, the request to leave stands.
        if is_unsafe {
            self.owed = None;
        }
    }

    /// Whether the node must take no more chunks.
    pub fn is_closed(&self) -> bool {
        self.closed_at.is_some()
    }

    /// How many chunks it is waiting for, if it knows.
    pub fn owed(&self) -> Option<u64> {
        self.owed.as_ref().map(|owed| owed.len() as u64).filter(|n| self.is_closed() || *n > 0)
    }

    /// Whether it is time for another round of reconciliations.
    pub fn take_due(&mut self, now: Time) -> bool {
        let due = self.owed() != Some(0) && self.ask_at <= now;
        if due {
            (self.ask_at, self.attempt_at) = (now + ASK_EVERY, Some(now + ANSWERS_WITHIN));
            self.closed_at.take_if(|at| now - *at >= CLOSED_FOR);
        }
        due
    }

    /// Begins as many attempts as the limit allows, and says when to come back.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &Storage,
        neighbours: &Neighbours,
        (peers, nonces): (&mut Provers, &mut Nonces),
    ) -> Option<Time> {
        let storing = || storage.jobs().any(|job| matches!(job.work, Work::Store(_)));
        if self.owed.as_ref().is_some_and(BTreeSet::is_empty) && !self.is_closed() {
            (self.closed_at, self.owed) = (Some(cx.now), None);
        }
        if self.owed.is_none() && !(self.is_closed() && storing()) {
            let owed = self.unsafe_chunks(&storage.catalog, neighbours);
            self.todo = Vec::from_iter(owed.iter().copied());
            self.closed_at = self.closed_at.or(owed.is_empty().then_some(cx.now));
            self.owed = Some(owed).filter(|owed| !owed.is_empty() || !storing());
        } else if self.attempt_at.take_if(|at| *at <= cx.now).is_some() && self.todo.is_empty() {
            let still = self.unsafe_chunks(&storage.catalog, neighbours);
            self.owed.iter_mut().for_each(|owed| owed.retain(|chunk| still.contains(chunk)));
            self.todo.extend(self.owed.iter().flatten());
        }
        while self.proofs.has_room()
            && let Some(chunk) = self.todo.pop()
        {
            let is_due = !self.is_safe(&chunk) && !self.proofs.open().contains_key(&chunk);
            let provers = self.proved.get(&chunk).cloned().unwrap_or_default();
            if let Some(known) = storage.catalog.copy(&chunk).filter(|_| is_due)
                && let Some(attempt) = attempt(cx, neighbours, (&chunk, known), provers)
                && let Some(ended) = self.proofs.pursue(cx, (peers, nonces), attempt)
            {
                self.record(cx, ended);
            }
        }
        (self.owed() != Some(0)).then(|| self.attempt_at.unwrap_or(self.ask_at))
    }

    fn is_safe(&self, chunk: &Address) -> bool {
        self.proved.get(chunk).is_some_and(|provers| provers.len() >= RECEIPTS)
    }

    fn unsafe_chunks(&self, catalog: &Catalog, neighbours: &Neighbours) -> BTreeSet<Address> {
        let unconfirmed = is_unconfirmed(Some(neighbours.assigned_share()));
        let is_owed = |copy @ (chunk, known): &(&Address, &Known)| {
            let is_kept = known.held && neighbours.is_keeper(chunk);
            is_kept && !self.is_safe(chunk) || unconfirmed(copy)
        };
        catalog.under(Prefix::ROOT, None).filter(is_owed).map(|(chunk, _)| *chunk).collect()
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.proofs.awaits(id)
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        asking: (&mut Provers, &mut Nonces),
        reply: (CallId, CallResult),
    ) {
        if let Some(ended) = self.proofs.handle_reply(cx, asking, reply) {
            self.record(cx, ended);
        }
    }

    /// Keeps the proofs of an attempt, even if they are too few: the next asks only for the rest.
    fn record(&mut self, cx: &Context, Attempt { chunk, mut provers, .. }: Attempt) {
        provers.retain(|key| cx.section.member_with(key).is_some_and(|m| cx.section.is_adult(m.0)));
        self.proved.insert(chunk, provers);
        if self.is_safe(&chunk) {
            self.owed.iter_mut().for_each(|owed| _ = owed.remove(&chunk));
        }
    }
}

/// None for an extra copy, or if too few can have the chunk yet.
fn attempt(
    cx: &Context,
    neighbours: &Neighbours,
    (&chunk, known): (&Address, &Known),
    provers: Vec<PublicKey>,
) -> Option<Attempt> {
    neighbours.is_keeper(&chunk).then_some(())?;
    let is =
        |adult: &Address, test: fn(&Neighbour) -> bool| neighbours.get(adult).is_some_and(test);
    let mut staying = cx.section.closest(&chunk, usize::MAX);
    staying.retain(|(adult, _)| *adult != cx.address && !neighbours.is_leaver(adult));
    staying.retain(|(adult, _)| !is(adult, |n| n.fails_challenges));
    staying.truncate(MOST_ASKED);
    // The reconciliations have shown who is worth asking, unless the neighbours are too many to keep in view.
    let claims = |(adult, _): &(Address, PublicKey)| {
        neighbours.get(adult).is_none_or(|n| n.answers() && known.claims & n.flag != 0)
    };
    // No farther than the spares, where a reader looks even if the full have got room meanwhile.
    let keepers = cx.network.params().copies().min(staying.len());
    staying[..keepers].sort_by_key(|it| is(&it.0, |n| n.full) && !claims(it));
    let next_holders = HOLDERS.min(staying.len());
    staying[..next_holders].sort_by_key(|adult| !claims(adult));
    staying[..next_holders].get(RECEIPTS - 1).filter(|adult| claims(adult))?;
    let candidates = staying.into_iter().map(|(_, key)| key).filter(|key| !provers.contains(key));
    let (candidates, tries) = (candidates.collect(), HOLDERS.saturating_sub(provers.len()));
    Some(Attempt {
        chunk,
        len: known.len,
        tip: cx.section.tip(),
        candidates,
        tries,
        needed: RECEIPTS,
        provers,
    })
}
