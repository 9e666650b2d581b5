//! The steps that a node keeps in order to prove its section to others.
//!
//! It keeps about a month's worth, and beyond that all since the checkpoint: a new party has nowhere
//! else to start. So no notice can shorten a proof to less than a month, and if the service stops,
//! proofs only grow.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::history::{Certified, Generation, Section, Slot};
use crate::map::{Correction, Map};
use crate::wire::{MAX_CONTROL_BYTES, fitting};
use crate::{Address, Contact, Hash, Prefix, codec};

/// About 210 KiB with 19 elders, and within one message with the most that are allowed.
pub(super) const STEPS_PER_CORRECTION: usize = 96;

/// Verified steps, by the authority that each one installed.
#[derive(Debug, Default)]
pub struct ProofChain(BTreeMap<Hash, Arc<Certified>>);

impl ProofChain {
    /// Whether `step` can ever be part of the proof of a section that covers `address`. A proof
    /// leads back to the parent at a split and to the 0-child at a merge commit. So those are the steps
    /// of the address's own prefixes and their leftmost parts: at most one chain for each bit.
    pub fn concerns(step: &Certified, address: &Address) -> bool {
        let signers = step.header.authority.prefix;
        (0..=signers.depth()).any(|depth| Prefix::of(address, depth).first() == signers.first())
    }

    /// Keeps a step that the map has accepted. A captured section can claim to install a term of our
    /// own past, so a term keeps the first step that named it.
    pub fn insert(&mut self, step: &Arc<Certified>) {
        for outcome in &step.header.outcomes {
            self.0.entry(outcome.authority).or_insert_with(|| step.clone());
        }
    }

    /// Every step.
    pub fn steps(&self) -> Vec<Arc<Certified>> {
        let by_hash = BTreeMap::from_iter(self.0.values().map(|step| (step.header.hash(), step)));
        by_hash.into_values().cloned().collect()
    }

    /// How many terms it has the first step of.
    pub fn terms(&self) -> usize {
        self.0.len()
    }

    /// Whether it has the step that installed the term with this id.
    pub fn has(&self, authority: &Hash) -> bool {
        self.0.contains_key(authority)
    }

    /// Drops the steps that lie behind the last `keep` of each of the map's anchors, and behind the
    /// checkpoint. A checkpoint whose terms are not in a proof drops nothing of that proof.
    pub fn trim(&mut self, map: &Map, keep: usize) {
        let points = map.checkpoint().into_iter().flat_map(|checkpoint| checkpoint.points());
        let starts = BTreeSet::from_iter(points.map(|(prefix, point)| (*prefix, point.authority)));
        let mut needed = BTreeSet::new();
        for (prefix, anchor) in map.anchors() {
            let (mut term, mut has_start) = ((*prefix, anchor.authority), false);
            for (count, step) in self.proof(&anchor.authority).enumerate() {
                has_start |= starts.contains(&term);
                if has_start && count >= keep {
                    break;
                }
                needed.insert(step.header.hash());
                term = (step.header.authority.prefix, step.header.authority.id());
            }
        }
        self.0.retain(|_, step| needed.contains(&step.header.hash()));
    }

    /// The steps that lead to the term with this id, newest first.
    pub fn proof(&self, authority: &Hash) -> impl Iterator<Item = &Arc<Certified>> + use<'_> {
        // Follows each step back to the one that installed its signers, which must have an earlier
        // generation. Otherwise a step that claims to have installed the founder would make a loop.
        let installer = |step: &&Arc<Certified>| {
            let authority = &step.header.authority;
            // A re-founding needs no trusted term, only a map that has its prefix.
            let made_prefix = |split: &&Arc<Certified>| {
                split.header.parent == authority.origin && split.header.outcomes.len() == 2
            };
            let installer = match step.approval {
                None => self.0.get(&authority.id()),
                Some(_) => self.0.values().find(made_prefix),
            };
            installer.filter(|installer| installer.header.generation < step.header.generation)
        };
        std::iter::successors(self.0.get(authority), installer)
    }

    /// The step that filled `slot`.
    pub fn step_in(&self, slot: Slot) -> Option<&Arc<Certified>> {
        self.0.values().find(|step| step.header.slot() == slot)
    }

    /// Proves `section` to someone who has followed its signers up to generation `since`.
    pub fn correction(
        &self,
        section: &Section,
        since: Generation,
        contacts: impl FnOnce() -> Vec<Contact>,
    ) -> Correction {
        let mut steps: Vec<_> = self
            .proof(&section.authority.id())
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
        let page = if is_late { 1 } else { STEPS_PER_CORRECTION };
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
