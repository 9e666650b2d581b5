//! When a map trusts the service's [`Checkpoint`], and what it does when the root replaces that
//! key.
//!
//! Nodes drop old proofs, so a party that is new, or has been away for a month, cannot reach the
//! present by proofs. It must take the service's word. Both of its keys are online and may be
//! stolen, so a checkpoint moves a map in three cases only:
//!
//! 1. The map is blank. The founder alone could sign any past from the genesis, or from a first
//!    checkpoint that it hands out again.
//! 2. A whole lookup has found no proof from one of its anchors: see [`crate::lookup`].
//! 3. An anchor descends from the checkpoint of a key that the root has replaced, and the first
//!    checkpoint of the new key does not lie in its past.

use std::collections::{BTreeMap, BTreeSet};

use super::anchor::Anchor;
use super::trust::{Correction, Map, TermEndCause};
use crate::history::{Generation, Header, Section};
use crate::names::STRIDE;
use crate::notice::{Checkpoint, Epoch, Founding, Point};
use crate::{Address, Hash, Network, Notices, Prefix};

/// Nodes no longer keep the entries of a term that ended this many generations ago, so a fork by
/// its elders is only logged. In a network without a checkpoint service, this is the only way for
/// that to come about.
const LONG_AGO: Generation = 4096;
/// Each version of a section's names adds a generation to that, up to this many: a day and a half of
/// one a second, or 4 MB of ended terms. A map does not know when the versions were published.
const MOST_VERSIONS: Generation = 128 * 1024;

/// What the newest notices say that concerns a map. Its owner stores those itself.
#[derive(Clone, Debug, Default)]
pub(super) struct FromNotices {
    checkpoint: Option<(Epoch, Checkpoint)>,
    /// See [`RootNotice::cleared`](crate::notice::RootNotice::cleared).
    pub cleared: BTreeSet<Hash>,
    pub founding: Founding,
    /// Whether the map has changed since [`Map::take_moved`] in a way that its steps do not show.
    pub moved: bool,
}

impl From<&Section> for Point {
    fn from(section: &Section) -> Self {
        let (authority, head) = (section.authority.id(), section.head());
        Self { authority, generation: section.generation, head }
    }
}

impl Map {
    /// Takes the newest authentic `notices`. A blank map starts from their checkpoint.
    pub fn handle_notices(&mut self, notices: &Notices) {
        let epoch = notices.versions().service.epoch;
        self.from_notices.checkpoint =
            notices.service().checkpoint().cloned().map(|points| (epoch, points));
        self.from_notices.cleared = notices.root().cleared.iter().copied().collect();
        self.from_notices.founding.clone_from(&notices.root().founding);
        let mut forks = std::mem::take(&mut self.forks);
        forks.retain(|_, fork| !self.is_cleared(&fork.conflicting.header));
        self.forks = forks;
        if let Some(checkpoint) = self.checkpoint().filter(|_| self.is_blank()).cloned() {
            checkpoint.points().keys().for_each(|prefix| self.skip(&prefix.first()));
        }
    }

    /// The newest checkpoint.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.from_notices.checkpoint.as_ref().map(|(_, checkpoint)| checkpoint)
    }

    /// Whether it has nothing but the genesis or a checkpoint.
    pub fn is_blank(&self) -> bool {
        let is_bare = |anchor: &Anchor| match anchor.epoch {
            None => anchor.generation == 0,
            Some(_) => anchor.last_seen.is_none(),
        };
        self.ended.is_empty() && self.anchors.values().all(is_bare)
    }

    /// Follows these `proofs` from the genesis side by side, through the terms that tolerate no liar. That raises
    /// the alarm if two conflict.
    ///
    /// Had it followed a false proof to its end, the true one could look like a fork from long ago, and only
    /// be logged. An entry that the root has named goes first, so that its rivals are no alarm. So does a
    /// re-founding of all addresses, after which the founder's terms no longer count.
    pub fn begin_with(&mut self, network: &Network, proofs: Vec<Correction>) {
        let all = |it: Correction| it.steps.into_iter().chain(it.section.and_then(|s| s.certified));
        let mut entries = Vec::from_iter(proofs.into_iter().flat_map(all));
        let follow = |map: &mut Self, entry| {
            let proof = Correction { steps: vec![entry], section: None, contacts: Vec::new() };
            map.correct(network, &proof).ok();
        };
        let orders = entries.extract_if(.., |entry| {
            entry.approval.is_some() && entry.header.authority.prefix == Prefix::ROOT
        });
        orders.for_each(|order| follow(self, order));
        entries.retain(|entry| entry.header.authority.tolerated() == 0);
        entries.sort_by_key(|entry| !self.from_notices.cleared.contains(&entry.header.hash()));
        while let Some(sitting) = self.anchors.get(&Prefix::ROOT).map(|anchor| anchor.authority) {
            let before = entries.len();
            for entry in entries.extract_if(.., |entry| entry.header.authority.id() == sitting) {
                follow(self, entry);
            }
            if entries.len() == before {
                break;
            }
        }
    }

    /// The addresses that [`Self::skip`] would move. None unless the checkpoint is later for all of them.
    pub(crate) fn skippable(&self, address: &Address) -> Option<Prefix> {
        let checkpoint = self.checkpoint()?;
        let region = checkpoint.region(self.anchor(address).0);
        let latest = self.overlapping(region).map(|(_, anchor)| anchor.generation).max()?;
        checkpoint.overlapping(region).all(|(_, point)| point.generation > latest).then_some(region)
    }

    /// Moves the anchor of `address` forwards to the checkpoint. If the checkpoint has a merged
    /// section there, all anchors under its prefix move together.
    pub(crate) fn skip(&mut self, address: &Address) {
        if let Some(region) = self.skippable(address) {
            self.replace(region);
        }
    }

    /// The map of a party that has nothing but the checkpoint.
    pub(crate) fn at_checkpoint(&self) -> Self {
        let mut map = Self::from_anchors(self.anchors.clone()).expect("the anchors tile the space");
        map.from_notices.checkpoint.clone_from(&self.from_notices.checkpoint);
        map.replace(Prefix::ROOT);
        map
    }

    /// Whether the anchor of `address` rests on a replaced key, and [`Self::recheck`] would replace it.
    pub(crate) fn rests_on_replaced_key(&self, address: &Address) -> bool {
        let (prefix, anchor) = self.anchor(address);
        self.needs_recheck(anchor) && !self.has_passed(prefix.first())
    }

    /// Replaces each anchor that rests on a replaced key and has not passed through the checkpoint,
    /// whichever of the two is later. The anchor of `except` stays as it is, for now.
    pub(crate) fn recheck(&mut self, except: Option<&Address>) {
        let Some((epoch, checkpoint)) = self.from_notices.checkpoint.clone() else { return };
        let to_recheck = self.anchors.iter().filter(|(_, anchor)| self.needs_recheck(anchor));
        let verdicts = Vec::from_iter(to_recheck.map(|(at, _)| (*at, self.has_passed(at.first()))));
        for (prefix, has_passed) in verdicts {
            let region = checkpoint.region(prefix);
            if has_passed {
                self.anchors.entry(prefix).and_modify(|anchor| anchor.epoch = Some(epoch));
                self.from_notices.moved = true;
            } else if except.is_none_or(|address| !region.covers(address)) {
                self.replace(region);
                // Drops the fork alarms here too: elders that the key's thief invented may have
                // caused them.
                self.forks.retain(|alarmed, _| !alarmed.overlaps(region));
            }
        }
    }

    /// Notes that the anchor of `address` is known in another way to have passed through the checkpoint.
    pub(crate) fn vouch(&mut self, address: &Address) {
        let (prefix, epoch) =
            (self.anchor(address).0, self.from_notices.checkpoint.as_ref().map(|c| c.0));
        self.anchors.entry(prefix).and_modify(|anchor| anchor.epoch = epoch);
        self.from_notices.moved = true;
    }

    /// Whether the map has changed other than by a step since the last call.
    pub(crate) fn take_moved(&mut self) -> bool {
        std::mem::take(&mut self.from_notices.moved)
    }

    /// What a node with this `address` stores of the map: no other section's state, and no term
    /// that ended long ago.
    pub(crate) fn outline(&self, address: &Address) -> Self {
        let mut map = self.clone();
        let others = map.anchors.iter_mut().filter(|(prefix, _)| !prefix.covers(address));
        others.for_each(|(_, anchor)| anchor.last_seen = None);
        map.ended.retain(|(prefix, _), end| !self.is_long_ago(*prefix, end.generation));
        map
    }

    /// Whether a conflicting entry with this header is only logged: its signers' term has ended, and that was
    /// before the checkpoint or long ago, or the root has cleared it.
    ///
    /// The generation that the header claims plays no part, as its signers could claim any. And the
    /// term must have ended in this map, so a false checkpoint cannot silence the alarm about
    /// elders that still sit.
    pub fn is_retired(&self, header: &Header) -> bool {
        let is_covered = |prefix: Prefix, generation| {
            let mut points = self.checkpoint().map(|checkpoint| checkpoint.overlapping(prefix));
            points.as_mut().is_some_and(|points| points.any(|(_, p)| p.generation >= generation))
        };
        let signers = &header.authority;
        match self.end_of(signers) {
            Some(end) => {
                is_covered(signers.prefix, end.generation)
                    || self.is_long_ago(signers.prefix, end.generation)
                    || self.is_cleared(header)
            }
            // If the map has jumped to the checkpoint for the sibling alone, a genuine merge commit
            // from before the checkpoint looks as if it conflicted with the sibling's later
            // generation.
            None => {
                let sibling = signers.prefix.sibling().filter(|_| header.scope() != signers.prefix);
                sibling.is_some_and(|sibling| {
                    self.overlapping(sibling).any(|(_, anchor)| anchor.epoch.is_some())
                        && is_covered(sibling, header.generation + 1)
                })
            }
        }
    }

    /// The entry that ended the term which signed `header`. The root names it to clear an alarm.
    pub fn ended_by(&self, header: &Header) -> Option<Hash> {
        self.end_of(&header.authority).map(|end| end.entry)
    }

    /// The entries that ended the terms of a lone elder, such as the founder, and that the root has yet to
    /// name. Until it has, that one key can raise an alarm by signing another past.
    pub fn uncleared_lone_terms(&self) -> impl Iterator<Item = Hash> {
        let lone = self.ended.values().filter(|end| end.was_lone).map(|end| end.entry);
        lone.filter(|entry| !self.from_notices.cleared.contains(entry))
    }

    pub(super) fn is_cleared(&self, header: &Header) -> bool {
        self.ended_by(header).is_some_and(|entry| self.from_notices.cleared.contains(&entry))
    }

    fn is_long_ago(&self, prefix: Prefix, generation: Generation) -> bool {
        let versions = |anchor: &Anchor| {
            let heads = anchor.last_seen.iter().flat_map(|section| section.names.values());
            heads.map(|head| head.number % STRIDE).sum::<Generation>().min(MOST_VERSIONS)
        };
        self.overlapping(prefix).any(|(_, anchor)| {
            anchor
                .generation
                .checked_sub(generation + LONG_AGO)
                .is_some_and(|over| over >= versions(anchor))
        })
    }

    pub(super) fn needs_recheck(&self, anchor: &Anchor) -> bool {
        let epochs = anchor.epoch.zip(self.from_notices.checkpoint.as_ref());
        epochs.is_some_and(|(own, (newest, _))| own < *newest)
    }

    /// Whether the history that the map has followed for `address` passes through the checkpoint:
    /// it has the checkpoint's own entry, or a later one that the checkpoint's elders have
    /// certified.
    fn has_passed(&self, address: Address) -> bool {
        let Some((prefix, point)) = self.checkpoint().map(|c| c.point(&address)) else {
            return false;
        };
        match (self.ended.get(&(prefix, point.authority)), self.anchors.get(&prefix)) {
            // A merge commit is signed only by the elders of the other side, which a thief may have
            // invented. So that side must have passed through the checkpoint too.
            (Some(end), _) if end.cause == TermEndCause::CommitMerge => {
                let merge_target = prefix.parent().map(|parent| parent.first());
                merge_target.is_some_and(|merge_target| {
                    merge_target != prefix.first() && self.has_passed(merge_target)
                })
            }
            (Some(_), _) => true,
            (None, Some(anchor)) => {
                let last = anchor.section().and_then(|section| section.certified.as_ref());
                let is_theirs =
                    last.is_some_and(|last| last.header.authority.id() == point.authority);
                anchor.head == point.head || (is_theirs && anchor.generation > point.generation)
            }
            (None, None) => false,
        }
    }

    /// Puts the checkpoint's sections in the place of all that is known of `region`.
    fn replace(&mut self, region: Prefix) {
        let Some((epoch, checkpoint)) = &self.from_notices.checkpoint else { return };
        let anchor = |(prefix, point): (&Prefix, &Point)| {
            let Point { authority, generation, head } = *point;
            (*prefix, Anchor { authority, generation, head, last_seen: None, epoch: Some(*epoch) })
        };
        let anchors = BTreeMap::from_iter(checkpoint.overlapping(region).map(anchor));
        self.anchors.retain(|prefix, _| !region.contains(*prefix));
        self.anchors.extend(anchors);
        // Nothing connects these terms with the new anchors.
        self.ended.retain(|(prefix, _), _| !prefix.overlaps(region));
        self.from_notices.moved = true;
    }
}
