//! **The rule for leaving.** A node asks to be let go once four of the *next holders* have proved
//! each chunk of which it is a keeper, and [`handoff`](super::handoff) has seen to its extra copies.
//! The next holders are the first five adults that stay, not counting any that have been caught
//! lying. If one of those who have proved a chunk goes first, that chunk is proved again. There is
//! no time limit: the node's owner can always just stop it.
//!
//! It says that it is leaving, so that its neighbours stand in for it, and from then on gives no
//! member a proof. So of two that leave, the later cannot count on the earlier, and nobody deletes
//! a copy on a leaver's word. If too few stay, the elders merge the section. Only the root cannot
//! merge, and there it is enough that all who stay have the chunk.
//!
//! It takes writes until the chunks that it began with are safe. Then it *closes*: it takes no
//! more, and sees to those that have come since.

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

/// A leaver's chunks, on their way to the next holders.
#[derive(Clone, Debug, Default)]
pub struct Leave {
    is_closed: bool,
    /// The chunks that were not safe at the last look. None until it has looked at this generation.
    owed: Option<BTreeSet<Address>>,
    /// Who has proved each chunk that is safe.
    safe: BTreeMap<Address, Vec<PublicKey>>,
    /// Those that are owed and worth an attempt now.
    todo: Vec<Address>,
    proofs: CopyProofs,
    ask_at: Time,
    attempt_at: Option<Time>,
}

impl Leave {
    pub fn handle_section(&mut self, cx: &Context) {
        let adults = BTreeSet::from_iter(cx.section.adults().map(|(_, adult)| adult.key));
        let before = self.safe.len();
        self.safe.retain(|_, provers| provers.iter().all(|key| adults.contains(key)));
        // Its share may have grown, too. That does not take back a request that is on its way.
        if self.safe.len() < before || self.owed() != Some(0) {
            self.owed = None;
        }
    }

    /// Whether the node must take no more chunks.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// How many chunks it is waiting for, if it knows.
    pub fn owed(&self) -> Option<u64> {
        self.owed.as_ref().map(|owed| owed.len() as u64).filter(|n| self.is_closed || *n > 0)
    }

    /// Whether it is time for another round of reconciliations.
    pub fn take_due(&mut self, now: Time) -> bool {
        let due = self.owed() != Some(0) && self.ask_at <= now;
        if due {
            (self.ask_at, self.attempt_at) = (now + ASK_EVERY, Some(now + ANSWERS_WITHIN));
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
        if self.owed.as_ref().is_some_and(BTreeSet::is_empty) && !self.is_closed {
            (self.is_closed, self.owed) = (true, None);
        }
        if self.owed.is_none() && !(self.is_closed && storing()) {
            let owed = self.unsafe_chunks(&storage.catalog, neighbours);
            self.todo = Vec::from_iter(owed.iter().copied());
            self.is_closed |= owed.is_empty();
            self.owed = Some(owed).filter(|owed| !owed.is_empty() || !storing());
        } else if self.attempt_at.take_if(|at| *at <= cx.now).is_some() && self.todo.is_empty() {
            let still = self.unsafe_chunks(&storage.catalog, neighbours);
            self.owed.iter_mut().for_each(|owed| owed.retain(|chunk| still.contains(chunk)));
            self.todo.extend(self.owed.iter().flatten());
        }
        while self.proofs.has_room()
            && let Some(chunk) = self.todo.pop()
        {
            let is_due =
                !self.safe.contains_key(&chunk) && !self.proofs.open().contains_key(&chunk);
            let known = storage.catalog.copy(&chunk).filter(|_| is_due);
            if let Some(attempt) = known.and_then(|known| attempt(cx, neighbours, (&chunk, known)))
            {
                self.proofs.pursue(cx, (peers, nonces), attempt);
            }
        }
        (self.owed() != Some(0)).then(|| self.attempt_at.unwrap_or(self.ask_at))
    }

    fn unsafe_chunks(&self, catalog: &Catalog, neighbours: &Neighbours) -> BTreeSet<Address> {
        let unconfirmed = is_unconfirmed(Some(neighbours.assigned_share()));
        let is_owed = |copy @ (chunk, known): &(&Address, &Known)| {
            let is_kept = known.held && neighbours.is_keeper(chunk);
            is_kept && !self.safe.contains_key(chunk) || unconfirmed(copy)
        };
        catalog.under(Prefix::ROOT, None).filter(is_owed).map(|(chunk, _)| *chunk).collect()
    }

    /// A chunk that is owed, and for which `adult` is a holder that has no room.
    pub fn held_up_by(
        &self,
        cx: &Context,
        (catalog, neighbours): (&Catalog, &Neighbours),
        adult: &Address,
    ) -> Option<Address> {
        let flag = neighbours.get(adult).filter(|n| n.copies_count() && n.full)?.flag;
        let assigned_share = neighbours.assigned_share_of(cx, *adult);
        let lacks = |chunk| catalog.get(chunk).is_some_and(|known| known.claims & flag == 0);
        let mut owed = self.owed.iter().flatten().filter(|chunk| neighbours.is_keeper(chunk));
        owed.find(|chunk| lacks(chunk) && assigned_share.rank(chunk).is_some_and(|at| at < HOLDERS))
            .copied()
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
        let is_adult = |key| cx.section.member_with(key).is_some_and(|m| cx.section.is_adult(m.0));
        let Some(attempt) = self.proofs.handle_reply(cx, asking, reply) else { return };
        if attempt.has_succeeded() && attempt.provers.iter().all(is_adult) {
            self.owed.iter_mut().for_each(|owed| _ = owed.remove(&attempt.chunk));
            self.safe.insert(attempt.chunk, attempt.provers);
        }
    }
}

/// None for an extra copy, or if too few can have the chunk yet.
fn attempt(
    cx: &Context,
    neighbours: &Neighbours,
    (&chunk, known): (&Address, &Known),
) -> Option<Attempt> {
    neighbours.is_keeper(&chunk).then_some(())?;
    let is =
        |adult: &Address, test: fn(&Neighbour) -> bool| neighbours.get(adult).is_some_and(test);
    let mut staying = cx.section.closest(&chunk, usize::MAX);
    staying.retain(|(adult, _)| *adult != cx.address && !neighbours.is_leaver(adult));
    let is_root = cx.section.prefix() == Prefix::ROOT;
    let needed = if is_root { staying.len().clamp(1, RECEIPTS) } else { RECEIPTS };
    staying.retain(|(adult, _)| !is(adult, |n| n.fails_challenges));
    staying.truncate(MOST_ASKED);
    // The reconciliations have shown who is worth asking, unless the neighbours are too many to keep in view.
    let claims = |(adult, _): &(Address, PublicKey)| {
        neighbours.get(adult).is_none_or(|n| n.answers() && known.claims & n.flag != 0)
    };
    let next_holders = HOLDERS.min(staying.len());
    staying[..next_holders].sort_by_key(|adult| !claims(adult));
    staying[..next_holders].get(needed - 1).filter(|adult| claims(adult))?;
    let candidates = staying.into_iter().map(|(_, key)| key).collect();
    let (len, tip, provers) = (known.len, cx.section.tip(), Vec::new());
    Some(Attempt { chunk, len, tip, candidates, tries: HOLDERS, needed, provers })
}
