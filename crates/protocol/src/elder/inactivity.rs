//! The adults that hold the section up: successors that are not ready, and elders that do not vote.
//!
//! They rank last for a seat, for days. So only one that answers probes is charged, and one that is
//! dead is removed instead. If a crash cost rank, seats would drift to whoever stays online, and
//! whoever can flood a node for a few seconds could unseat the honest one by one.

use std::collections::BTreeMap;

use super::pending_changes::PendingChanges;
use crate::Address;
use crate::history::{Observation, Section};
use crate::io::Context;
use crate::liveness::Liveness;

/// Ticks for which an adult may hold the section up before it is reported.
const INACTIVE_AFTER: u32 = 4;
/// Ticks after which a successor is no longer waited for. By then it has been passed over, unless
/// there is nobody else, or it has said "ready" to just enough elders that no quorum reports it.
const GIVE_UP_AFTER: u32 = 2 * INACTIVE_AFTER;

/// The ticks that each has been charged in this term. One "ready" does not clear them, or two
/// liars could take turns.
#[derive(Debug, Default)]
pub struct Inactivity(BTreeMap<Address, u32>);

impl Inactivity {
    pub fn handle_section(&mut self, section: &Section, before: &Section) {
        let same_term = section.authority == before.authority;
        self.0.retain(|address, _| same_term && section.is_adult(address));
    }

    /// Charges a tick to the successors that the `pending_changes` wait for, and to the `silent` elders.
    pub fn count(
        &mut self,
        cx: &Context,
        pending_changes: &PendingChanges,
        silent: Vec<Address>,
        liveness: &mut Liveness,
    ) {
        for address in pending_changes.unready(cx.section).into_iter().chain(silent) {
            liveness.check(cx, address);
            if pending_changes.awaits_split() {
                liveness.hasten(cx, address);
            }
            if cx.section.key_of(&address).is_some_and(|key| liveness.answers(cx.now, &key)) {
                let ticks = self.0.entry(address).or_default();
                *ticks = ticks.saturating_add(1);
            }
        }
    }

    /// Whether a succession should go ahead without this successor's "ready".
    pub fn has_given_up_on(&self, address: &Address) -> bool {
        self.0.get(address).is_some_and(|ticks| *ticks >= GIVE_UP_AFTER)
    }

    /// A successor that cannot be reached is reported too, so that one who answers only half of the
    /// elders is passed over. If it is dead, a quorum finds both, and its removal goes first.
    pub fn observations(
        &self,
        section: &Section,
        pending_changes: &PendingChanges,
        liveness: &Liveness,
    ) -> impl Iterator<Item = Observation> {
        let slow = self.0.iter().filter(|(_, ticks)| **ticks >= INACTIVE_AFTER).map(|(a, _)| *a);
        let unready = pending_changes.unready(section);
        let absent = liveness.unreachable().map(|(a, _)| a).filter(move |a| unready.contains(a));
        slow.chain(absent)
            .filter(|address| !section.is_ranked_last(address))
            .map(Observation::Inactive)
    }
}
