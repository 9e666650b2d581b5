//! The steps that a node keeps in order to prove its section to others.
//!
//! A proof leads back to the parent at a split, and through both sides at a merge. Any section may one
//! day be a part of the node's own, and its map accepts each step only once, so it keeps the steps of all
//! that it has followed.
//!
//! It keeps about a month's worth, and beyond that all since the checkpoint: a new party has nowhere
//! else to start. So no notice can shorten a proof to less than a month, and if the service stops,
//! proofs only grow.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::history::{Authority, Certified, Generation, Header, Outcome, Section, Slot};
use crate::map::{Correction, Map};
use crate::wire::{MAX_CONTROL_BYTES, fitting};
use crate::{Contact, Hash, Prefix, codec};

/// About 230 KiB with 19 elders. A page ends sooner if it fills half a message.
pub(super) const STEPS_PER_CORRECTION: usize = 96;

/// Verified steps.
#[derive(Debug, Default)]
pub struct ProofChain {
    /// By the prefix and id of each term that they installed.
    installers: BTreeMap<(Prefix, Hash), Arc<Certified>>,
    /// Those that install none, by their hashes.
    seals: BTreeMap<Hash, Arc<Certified>>,
}

/// Where a step stands in a proof. Its generation is above that of all that it rests on.
fn place(step: &Certified) -> (Generation, Prefix) {
    (step.header.generation, step.header.authority.prefix)
}

impl ProofChain {
    /// Keeps a step that the map has accepted, and says whether it is new. A captured section can claim
    /// to install a term of its own past, so a term keeps the first step that named it.
    pub fn insert(&mut self, step: &Arc<Certified>) -> bool {
        let before = self.terms();
        if step.header.is_seal() {
            self.seals.insert(step.header.hash(), step.clone());
        } else {
            for Outcome { prefix, authority, .. } in &step.header.outcomes {
                self.installers.entry((*prefix, *authority)).or_insert_with(|| step.clone());
            }
        }
        self.terms() > before
    }

    fn all(&self) -> impl Iterator<Item = &Arc<Certified>> {
        self.installers.values().chain(self.seals.values())
    }

    /// Every step.
    pub fn steps(&self) -> Vec<Arc<Certified>> {
        let by_hash = BTreeMap::from_iter(self.all().map(|step| (step.header.hash(), step)));
        by_hash.into_values().cloned().collect()
    }

    /// How many terms it has the first step of, and how many seals.
    pub fn terms(&self) -> usize {
        self.installers.len() + self.seals.len()
    }

    /// Drops the steps that lie behind the last `keep` of each of the map's anchors, and behind the
    /// checkpoint, on each side of a merge. A checkpoint whose terms are not in a proof drops nothing
    /// of that proof. A busy name fills a term every 32 s, so `full_terms_per_step` of those count as one.
    pub fn trim(&mut self, map: &Map, keep: usize, full_terms_per_step: usize) {
        let points = map.checkpoint().into_iter().flat_map(|checkpoint| checkpoint.points());
        let starts = BTreeSet::from_iter(points.map(|(prefix, point)| (*prefix, point.authority)));
        let mut needed = BTreeSet::new();
        for (prefix, anchor) in map.anchors() {
            needed.insert(anchor.head);
            let term = (*prefix, anchor.authority);
            // Each with the weight of the steps after it, and whether those reach back to the checkpoint.
            let last = self.installers.get(&term);
            let mut open =
                BTreeMap::from_iter(last.map(|s| (place(s), (s, 0, starts.contains(&term)))));
            while let Some((_, (step, count, has_start))) = open.pop_last() {
                if has_start && count >= keep * full_terms_per_step {
                    continue;
                }
                needed.insert(step.header.hash());
                let is_full = step.header.earlier.len() + 1 == Authority::LONGEST_TERM;
                let count = count + if is_full { 1 } else { full_terms_per_step };
                let signers = (step.header.authority.prefix, step.header.authority.id());
                for parent in self.parents(step) {
                    let has_start =
                        has_start || (!parent.header.is_seal() && starts.contains(&signers));
                    // The two sides of a merge meet again in their split.
                    let met = open.entry(place(parent)).or_insert((parent, count, has_start));
                    (met.1, met.2) = (met.1.min(count), met.2 && has_start);
                }
            }
        }
        self.installers.retain(|_, step| needed.contains(&step.header.hash()));
        self.seals.retain(|hash, _| needed.contains(hash));
    }

    /// The steps that lead to the term of `prefix` with this id, newest first.
    pub fn proof(&self, prefix: Prefix, id: Hash) -> impl Iterator<Item = &Arc<Certified>> {
        let last = self.installers.get(&(prefix, id));
        let mut open = BTreeMap::from_iter(last.map(|step| (place(step), step)));
        std::iter::from_fn(move || {
            let (_, step) = open.pop_last()?;
            open.extend(self.parents(step).map(|parent| (place(parent), parent)));
            Some(step)
        })
    }

    /// The step that installed the signers of `step`, and the seal that it absorbs. They must have earlier
    /// generations. Otherwise a step that claims to have installed the founder would make a loop.
    fn parents(&self, step: &Certified) -> impl Iterator<Item = &Arc<Certified>> + use<'_> {
        let Header { authority, generation, .. } = &step.header;
        // A re-founding needs no trusted term, only a map that has its prefix.
        let made_prefix = |split: &&Arc<Certified>| {
            let Header { parent, outcomes, .. } = &split.header;
            *parent == authority.origin
                && outcomes.len() == 2
                && outcomes.iter().any(|outcome| outcome.prefix == authority.prefix)
        };
        let installer = match step.approval {
            None => self.installers.get(&(authority.prefix, authority.id())),
            Some(_) => self.installers.values().find(made_prefix),
        };
        let seal = step.header.absorbed_seal().and_then(|hash| self.seals.get(&hash));
        let generation = *generation;
        installer.into_iter().chain(seal).filter(move |it| it.header.generation < generation)
    }

    /// The step that filled `slot`.
    pub fn step_in(&self, slot: Slot) -> Option<&Arc<Certified>> {
        self.all().find(|step| step.header.slot() == slot)
    }

    /// Proves `section` to someone who has followed its signers up to generation `since`.
    pub fn correction(
        &self,
        section: &Section,
        since: Generation,
        contacts: impl FnOnce() -> Vec<Contact>,
    ) -> Correction {
        let mut steps: Vec<_> = self
            .proof(section.prefix(), section.authority.id())
            .take_while(|step| step.header.generation > since)
            // A step that is the section's own last entry travels with the section.
            .filter(|step| step.header.generation < section.generation)
            .cloned()
            .collect();
        steps.reverse();
        // If the proof begins too late for the asker, its first step is enough to show that.
        let is_late = steps
            .first()
            .is_some_and(|first| first.approval.is_none() && first.header.authority.since > since);
        let page = page_length(&steps, if is_late { 1 } else { STEPS_PER_CORRECTION });
        if steps.len() > page {
            steps.truncate(page);
            return Correction { steps, section: None, contacts: Vec::new() };
        }
        let whole = Correction { steps, section: Some(section.clone()), contacts: contacts() };
        if codec::encoded_len(&whole) <= MAX_CONTROL_BYTES / 2 {
            return whole;
        } else if !whole.steps.is_empty() {
            // With the largest sections allowed, the state needs a message to itself.
            return Correction { section: None, contacts: Vec::new(), ..whole };
        }
        // Even then not all contacts may fit. A reader needs the elders' and the adults' most.
        let adults = BTreeSet::from_iter(section.adults().map(|(_, adult)| adult.key));
        let mut contacts = whole.contacts;
        contacts.sort_by_cached_key(|Contact { peer, .. }| {
            (!section.authority.has(&peer.key), !adults.contains(&peer.key))
        });
        Correction { contacts: fitting(contacts, codec::encoded_len(section)), ..whole }
    }
}

/// Ends a `page` from the genesis after the last step that [`Map::begin_with`] looks at. It is still a first page,
/// so an asker that wants the rest asks again.
pub fn end_after_founding(page: &mut Correction) {
    let is_compared = |step: &Arc<Certified>| {
        let signers = &step.header.authority;
        signers.prefix == Prefix::ROOT && (signers.tolerated() == 0 || step.approval.is_some())
    };
    let last_entry = page.section.as_ref().and_then(|section| section.certified.as_ref());
    let Some(last) = page.steps.iter().rposition(is_compared) else { return };
    if !last_entry.is_some_and(is_compared) {
        page.steps.truncate(page_length(&page.steps, last + 1));
        (page.section, page.contacts) = (None, Vec::new());
    }
}

/// How many of `steps` go in one answer: about `most`. The asker goes on from the last one's generation,
/// which the other side of a merge may have used too, so a page ends only between generations.
fn page_length(steps: &[Arc<Certified>], most: usize) -> usize {
    let mut bytes = 0;
    for (at, step) in steps.iter().enumerate() {
        let is_full = at >= most || bytes >= MAX_CONTROL_BYTES / 2;
        let ties = at > 0 && steps[at - 1].header.generation == step.header.generation;
        if is_full && (!ties || bytes >= MAX_CONTROL_BYTES * 3 / 4) {
            return at;
        }
        bytes += codec::encoded_len(step);
    }
    steps.len()
}
