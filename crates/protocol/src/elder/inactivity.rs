//! Finds the adults that hold the section up: future elders that do not say "ready", and sitting
//! elders that do not vote.
//!
//! Such an adult is reported as inactive, and then ranks last for a seat for days. That is only for
//! those who answer probes: one that is dead is removed instead, and keeps its rank if it returns.
//! If a crash cost rank, seats would drift to whoever stays online, and an attacker who can flood a
//! node for a few seconds could unseat the honest elders one by one.

use std::collections::BTreeMap;

use super::pending_changes::PendingChanges;
use crate::Address;
use crate::history::{Observation, Section};
use crate::io::Context;
use crate::liveness::Liveness;

/// Ticks for which an adult may hold the section up before it is reported.
const INACTIVE_AFTER: u32 = 4;
/// Ticks after which a handover or split goes ahead without a future elder's "ready". Normally it
/// has been ranked last and replaced by then. It has not if there is no other candidate, or if it
/// has said "ready" to just enough elders that no quorum reports it.
const GIVE_UP_AFTER: u32 = 2 * INACTIVE_AFTER;
/// Ticks after which an elder lets others seat a successor that it cannot reach. One that is dead has been
/// removed by then, and one that answers only the others must have no veto.
const ALLOW_AFTER: u32 = 20;
/// One that is still catching up cannot sign, so only one tick in so many counts against it. Each entry that ranked such
/// adults last would put the next ones further behind. Not none, as anyone can claim to be behind.
const WHILE_BEHIND: u32 = 4;
/// That lasts for so many ticks. Otherwise one that answers only between those that count would have a veto.
const CATCH_UP_FOR: u32 = 24;

#[derive(Debug, Default)]
pub struct Inactivity {
    /// For how many ticks each adult has answered, and held the section up in this term. Saying "ready" does not
    /// reset the count, or two liars could take turns at being late.
    ticks: BTreeMap<Address, u32>,
    /// The same, whether or not it has answered.
    awaited: BTreeMap<Address, u32>,
}

impl Inactivity {
    pub fn handle_section(&mut self, section: &Section, before: &Section) {
        // A busy name can use a term up in a second, which would leave no time to count.
        let same_term =
            section.authority == before.authority || section.has_only_published_since(before);
        self.ticks.retain(|address, _| same_term && section.is_adult(address));
        self.awaited.retain(|address, _| same_term && section.is_adult(address));
    }

    /// Counts one more tick against each future elder whose "ready" is missing, and each of the
    /// `silent` elders, if it answers probes.
    pub fn count(
        &mut self,
        cx: &Context,
        pending_changes: &PendingChanges,
        silent: Vec<Address>,
        liveness: &mut Liveness,
    ) {
        for address in pending_changes.unready(cx.section).into_iter().chain(silent) {
            let awaited = self.awaited.entry(address).or_default();
            *awaited = awaited.saturating_add(1);
            liveness.check(cx, address);
            liveness.hasten(cx, address, pending_changes.awaits_split());
            let may_lag = *awaited <= CATCH_UP_FOR && !awaited.is_multiple_of(WHILE_BEHIND);
            let counts =
                |key| liveness.answers(cx.now, &key) && !(may_lag && liveness.is_behind(&key));
            if cx.section.key_of(&address).is_some_and(counts) {
                let ticks = self.ticks.entry(address).or_default();
                *ticks = ticks.saturating_add(1);
            }
        }
    }

    /// Whether a succession should go ahead without this successor's "ready".
    pub fn has_given_up_on(&self, address: &Address) -> bool {
        self.ticks.get(address).is_some_and(|ticks| *ticks >= GIVE_UP_AFTER)
    }

    /// The successors that another elder may seat without their "ready". They are more than this one has
    /// given up on, as the elders' ticks differ.
    pub fn excused(&self) -> impl Iterator<Item = Address> {
        let alive = self.ticks.iter().filter(|(_, ticks)| **ticks >= INACTIVE_AFTER);
        let overdue = self.awaited.iter().filter(|(_, ticks)| **ticks >= ALLOW_AFTER);
        alive.chain(overdue).map(|(address, _)| *address)
    }

    /// The adults to report as inactive. That includes a future elder that this node cannot reach,
    /// so that one who answers only half of the elders is still passed over. If it is really dead,
    /// a quorum also reports it unreachable, and its removal takes precedence.
    pub fn observations(
        &self,
        section: &Section,
        pending_changes: &PendingChanges,
        liveness: &Liveness,
    ) -> impl Iterator<Item = Observation> {
        let slow =
            self.ticks.iter().filter(|(_, ticks)| **ticks >= INACTIVE_AFTER).map(|(a, _)| *a);
        let unready = pending_changes.unready(section);
        let absent = liveness.unreachable().map(|(a, _)| a).filter(move |a| unready.contains(a));
        slow.chain(absent)
            .filter(|address| !section.is_ranked_last(address))
            .map(Observation::Inactive)
    }
}
