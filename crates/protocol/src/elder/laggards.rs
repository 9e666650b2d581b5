//! The adults that hold the section up: successors that are not ready, and elders that do not vote.
//!
//! Both are reported unfit after a few ticks, and then rank last for a seat. An elder is charged only
//! while it answers probes. One that is dead is removed instead, and keeps its rank: if every crash
//! cost rank, seats would drift to whoever stays online, liars included. A successor is charged dead
//! or alive, as it is seldom called in just the seconds between its crash and its removal.

use std::collections::{BTreeMap, BTreeSet};

use crate::Address;
use crate::history::{Finding, Section};
use crate::io::Context;
use crate::liveness::Liveness;

/// Ticks for which an adult may hold the section up before it is reported.
const UNFIT_AFTER: u32 = 4;
/// Ticks after which a successor is no longer waited for. By then it has been passed over, unless
/// there is nobody else, or it has said "ready" to just enough elders that no quorum reports it.
const GIVE_UP_AFTER: u32 = 3 * UNFIT_AFTER;

/// The ticks that each has been charged in this term. One "ready" does not clear them, or two
/// liars could take turns.
#[derive(Debug, Default)]
pub struct Laggards(BTreeMap<Address, u32>);

impl Laggards {
    pub fn handle_section(&mut self, section: &Section, before: &Section) {
        let same_term = section.authority == before.authority;
        self.0.retain(|address, _| same_term && section.is_adult(address));
    }

    /// Charges a tick to the `unready` successors and the `silent` elders.
    pub fn count(
        &mut self,
        cx: &Context,
        unready: BTreeSet<Address>,
        mut silent: Vec<Address>,
        liveness: &mut Liveness,
    ) {
        unready.iter().chain(&silent).for_each(|address| liveness.check(cx, *address));
        silent.retain(|a| cx.section.key_of(a).is_some_and(|key| liveness.answers(cx.now, &key)));
        for address in unready.into_iter().chain(silent) {
            let ticks = self.0.entry(address).or_default();
            *ticks = ticks.saturating_add(1);
        }
    }

    /// Whether a succession should go ahead without this successor's "ready".
    pub fn has_given_up_on(&self, address: &Address) -> bool {
        self.0.get(address).is_some_and(|ticks| *ticks >= GIVE_UP_AFTER)
    }

    pub fn findings(&self, section: &Section) -> impl Iterator<Item = Finding> {
        let slow = self.0.iter().filter(|(a, n)| **n >= UNFIT_AFTER && !section.is_ranked_last(a));
        slow.map(|(address, _)| Finding::Unfit(*address))
    }
}
