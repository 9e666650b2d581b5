//! Joining the maps of two processes that share a file, so that neither undoes what the other has learnt.
//!
//! Both maps have been verified by their owners, so nothing that one takes over is verified again. Both must have taken
//! the same notices.

use std::collections::BTreeSet;

use super::anchor::Anchor;
use super::forks::Fork;
use super::trust::{Correction, Map, TermEndCause};
use crate::{Network, Prefix};

impl Map {
    /// Raises the alarm if the two have followed different branches, as if each had been shown the other's sections.
    pub(crate) fn compare_with(&mut self, network: &Network, other: &Self) {
        let (own, theirs) = (self.shown(network, other), other.shown(network, self));
        self.forks = own.forks;
        self.take_alarms(&theirs);
    }

    /// This map after a node has shown it the sections of `other`.
    fn shown(&self, network: &Network, other: &Self) -> Self {
        let mut map = self.clone();
        for section in other.anchors.values().filter_map(Anchor::section) {
            if self.anchor(&section.prefix().first()).1.head != section.head() {
                let section = Some(section.clone());
                map.correct(network, &Correction { steps: vec![], section, contacts: vec![] }).ok();
            }
        }
        map
    }

    /// Keeps the alarms of both, and for each address the map that has followed it further.
    pub(crate) fn merge(&mut self, other: &Self) {
        let mut forks = std::mem::take(&mut self.forks);
        forks.retain(|_, fork| !other.has_ended(fork, self));
        self.forks = forks;
        self.take_alarms(other);

        let later = Vec::from_iter(self.regions(other).into_iter().filter(|region| {
            let theirs = other.overlapping(*region).map(|(_, anchor)| anchor.generation).min();
            theirs > self.overlapping(*region).map(|(_, anchor)| anchor.generation).max()
        }));
        let is_later = |prefix: &Prefix| later.iter().any(|region| region.overlaps(*prefix));
        self.anchors.retain(|prefix, _| !is_later(prefix));
        let anchors = other.anchors.iter().filter(|(prefix, _)| is_later(prefix));
        self.anchors.extend(anchors.map(|(prefix, anchor)| (*prefix, anchor.clone())));
        // The terms go with the anchors that they lead to. Those above several regions may be both maps'.
        self.ended.retain(|(prefix, _), _| !later.iter().any(|region| region.contains(*prefix)));
        let ended = other.ended.iter().filter(|((prefix, _), _)| is_later(prefix));
        self.ended.extend(ended.map(|(term, end)| (*term, end.clone())));
    }

    /// Raises the alarms of `other`, but for those that this map knows to be over.
    pub(crate) fn take_alarms(&mut self, other: &Self) {
        for (prefix, fork) in &other.forks {
            if !self.has_ended(fork, other) {
                self.forks.entry(*prefix).or_insert_with(|| fork.clone());
            }
        }
    }

    /// Whether this map has seen what would end an alarm of `other`, had that seen it too: the root's
    /// word, a new key for the checkpoint that it rests on, or a re-founding.
    fn has_ended(&self, fork: &Fork, other: &Self) -> bool {
        let anchors = || other.overlapping(fork.prefix).map(|(_, anchor)| anchor);
        let is_refounded = self.ended.iter().any(|((prefix, _), end)| {
            end.cause == TermEndCause::Refounding
                && prefix.contains(fork.prefix)
                && anchors().all(|anchor| anchor.generation < end.generation)
        });
        is_refounded
            || self.is_cleared(&fork.conflicting.header)
            || anchors().any(|anchor| self.needs_recheck(anchor))
    }

    /// The smallest prefixes that are whole sections in both maps, or several whole ones.
    fn regions(&self, other: &Self) -> BTreeSet<Prefix> {
        let wider = |own: &Prefix| {
            let (theirs, _) = other.anchor(&own.first());
            if theirs.contains(*own) { theirs } else { *own }
        };
        self.anchors.keys().map(wider).collect()
    }
}
