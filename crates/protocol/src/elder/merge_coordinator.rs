//! An elder's part in the two-phase commit of a merge: it watches the other side, and asks it to
//! prepare.
//!
//! A section that has prepared to merge talks only to the section that owns the first address of
//! its sibling's prefix. If the sibling has split meanwhile, that section is one of its parts. It
//! then prepares too and asks its own sibling, and so the parts merge pair by pair. Each elder
//! verifies the other side through its own map and reports what it sees. So no entry has to carry
//! the other side's chain of steps, which grows with age.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::{Observation, Section};
use crate::io::{CallId, CallResult, Context, Part};
use crate::map::Map;
use crate::wire::{NoteBody, Request};
use crate::{Address, Prefix, PublicKey, Time};

/// The pause between looks at the other side starts here and grows by as much each time.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The other side may have lost its quorum, and then the wait is long.
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct MergeCoordinator {
    /// The sections that claim to have prepared a merge with this side, at most one for each bit of
    /// the prefix, each with the node that last said so. That node is asked first, as a section
    /// that has shrunk may have no member left that is in our routing table.
    asking: BTreeMap<Prefix, PublicKey>,
    next_look: Time,
    pause: Duration,
    /// How many times it has looked.
    looks: usize,
    /// The latest quorum check of the sibling's elders.
    pings: BTreeSet<CallId>,
    /// How many more of them must answer; none before the first quorum check.
    missing: Option<usize>,
}

impl MergeCoordinator {
    /// Takes an unproved claim that the section `from` wants to merge with this side.
    pub fn handle_ask(&mut self, section: &Section, from: Prefix, sender: PublicKey) {
        if other_sides(section.prefix()).any(|side| side == from) {
            self.asking.insert(from, sender);
        }
    }

    /// Starts afresh, as the merge has moved on.
    pub fn hurry(&mut self) {
        *self = Self { asking: std::mem::take(&mut self.asking), ..Self::default() };
    }

    /// When [`Self::take_lookups`] has something.
    pub fn poll_timeout(&self, section: &Section) -> Option<Time> {
        (section.prepared_merge.is_some() || !self.asking.is_empty()).then_some(self.next_look)
    }

    /// The addresses whose sections should be looked up now, and whom to ask first.
    pub fn take_lookups(
        &mut self,
        now: Time,
        section: &Section,
    ) -> Vec<(Address, Option<PublicKey>)> {
        let asking = std::mem::take(&mut self.asking);
        let sibling = section.prepared_merge.and(section.prefix().sibling());
        let sides: BTreeSet<_> = asking.keys().copied().chain(sibling).collect();
        self.pause = (self.pause + LOOK_EVERY).min(LOOK_AT_LEAST_EVERY);
        (self.next_look, self.looks) = (now + self.pause, self.looks.wrapping_add(1));
        sides.into_iter().map(|side| (side.first(), asking.get(&side).copied())).collect()
    }

    /// Whom to ask first about `side`: on every second lookup one of its elders, each in turn. A
    /// lookup ends at the first answer that is not behind the map. Without this, one stale or lying
    /// node could hide a seal for good.
    pub fn informant(&self, map: &Map, side: &Address) -> Option<PublicKey> {
        let seats = &map.anchor(side).1.last_seen.as_ref()?.authority.seats;
        let seat = seats.get((self.looks / 2).checked_rem(seats.len())?)?;
        self.looks.is_multiple_of(2).then_some(seat.key)
    }

    /// Acts on a fresh look at the sibling's side: asks it to prepare a merge, or checks that it has a quorum.
    pub fn handle_sibling(&mut self, cx: &mut Context, other: &Section) {
        let Some(depth) = cx.section.prepared_merge else { return };
        let elders = other.authority.seats.iter().map(|seat| cx.book.peer(seat.key));
        if other.prepared_merge.is_none_or(|prepared| prepared > depth) {
            elders.for_each(|elder| cx.out.notify(elder, NoteBody::Merge));
        } else if cx.section.merge_observation(other) == Some(Observation::SiblingWaits) {
            let ping =
                |elder| cx.out.call(Part::Elder, elder, other.tip(), Request::Ping, PING_TIMEOUT);
            self.pings = elders.map(ping).collect();
            self.missing = Some(other.authority.quorum());
        }
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.pings.contains(&id)
    }

    pub fn handle_reply(&mut self, id: CallId, result: &CallResult) {
        if self.pings.remove(&id) && result.is_ok() {
            self.missing = self.missing.map(|missing| missing.saturating_sub(1));
        }
    }

    /// What the map shows of merges that concern `section`. It does no harm if the map is out of
    /// date. A section that has prepared stays so until its merge is done. After that, the split
    /// which its state names no longer exists, so its old state matches nothing.
    pub fn observations(&self, section: &Section, map: &Map) -> impl Iterator<Item = Observation> {
        other_sides(section.prefix())
            .filter_map(|side| section.merge_observation(map.section(&side.first())?))
            .filter(|observation| {
                *observation != Observation::SiblingWaits || self.missing == Some(0)
            })
    }
}

/// The sibling of `prefix` and of each of its ancestors.
fn other_sides(prefix: Prefix) -> impl Iterator<Item = Prefix> {
    std::iter::successors(Some(prefix), |prefix| prefix.parent()).filter_map(Prefix::sibling)
}
