//! The steps that a node keeps in order to prove its section to others.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::history::{Certified, Generation, Section, Slot};
use crate::map::Correction;
use crate::wire::MAX_CONTROL_BYTES;
use crate::{Address, Contact, Hash, Prefix, codec};

/// About 200 KiB with 13 elders, and within one message with the most that are allowed.
pub(super) const STEPS_PER_CORRECTION: usize = 96;

/// Verified steps, by the authority that each one installed.
#[derive(Debug, Default)]
pub struct Lineage(BTreeMap<Hash, Arc<Certified>>);

impl Lineage {
    /// Whether `step` can ever be part of the proof of a section that covers `address`. A proof
    /// leads back to the parent at a split and to the 0-child at an absorb. So those are the steps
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
        // No step installed the founder's term. A later one that claims to have would close a loop.
        let installer = |step: &&Arc<Certified>| {
            let authority = &step.header.authority;
            // A re-founding needs no trusted term, only a map that has its prefix.
            let made_prefix = |split: &&Arc<Certified>| {
                split.header.parent == authority.origin && split.header.outcomes.len() == 2
            };
            let installer = match step.mandate {
                None => self.0.get(&authority.id()),
                Some(_) => self.0.values().find(made_prefix),
            };
            installer.filter(|installer| installer.header.generation < step.header.generation)
        };
        let mut steps: Vec<_> =
            std::iter::successors(self.0.get(&section.authority.id()), installer)
                .take_while(|step| step.header.generation > since)
                // A step that is the section's own last entry travels with the section.
                .filter(|step| step.header.generation < section.generation)
                .cloned()
                .collect();
        steps.reverse();
        if steps.len() > STEPS_PER_CORRECTION {
            steps.truncate(STEPS_PER_CORRECTION);
            return Correction { steps, section: None, contacts: Vec::new() };
        }
        let whole = Correction { steps, section: Some(section.clone()), contacts: contacts() };
        if whole.steps.is_empty() || codec::encoded_len(&whole) <= MAX_CONTROL_BYTES / 2 {
            return whole;
        }
        // With the largest sections allowed, the state needs a message to itself.
        Correction { section: None, contacts: Vec::new(), ..whole }
    }
}
