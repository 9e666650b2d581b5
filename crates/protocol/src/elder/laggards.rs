//! The adults that hold the section up, by not getting ready or not voting.
//!
//! Only one that answers is charged. One that is dead is removed instead, and keeps its rank: if
//! every crash cost rank, seats would drift to whoever stays online, liars included. But an
//! unready one that cannot be reached is reported as both, and removal goes first in a batch. Or one
//! that answers half of the elders would leave each finding short of a quorum.

use std::collections::{BTreeMap, BTreeSet};

use super::agenda::Agenda;
use crate::Address;
use crate::history::{Finding, Section};
use crate::io::Context;
use crate::liveness::Liveness;

/// Ticks for which an adult may do so before it is found unfit.
const UNFIT_AFTER: u32 = 4;

/// The ticks that each has been charged in this term.
#[derive(Debug, Default)]
pub struct Laggards(BTreeMap<Address, u32>);

impl Laggards {
    pub fn handle_section(&mut self, section: &Section, before: &Section) {
        let same_term = section.authority == before.authority;
        self.0.retain(|a, _| same_term && section.unfit.get(a) == before.unfit.get(a));
    }

    /// Charges a tick to those whom the `agenda` waits for, and to the `silent` voters.
    pub fn count(
        &mut self,
        cx: &Context,
        agenda: &Agenda,
        silent: Vec<Address>,
        liveness: &mut Liveness,
    ) {
        let late: BTreeSet<_> = agenda.unready().chain(silent).collect();
        for address in late {
            liveness.check(cx, address);
            if agenda.split_awaits(&address) {
                liveness.hasten(cx, address);
            }
            if cx.section.key_of(&address).is_some_and(|key| liveness.answers(cx.now, &key)) {
                let ticks = self.0.entry(address).or_default();
                *ticks = ticks.saturating_add(1);
            }
        }
    }

    pub fn findings(
        &self,
        section: &Section,
        agenda: &Agenda,
        liveness: &Liveness,
    ) -> impl Iterator<Item = Finding> {
        // Nothing changes for the one who has been ranked last in this term already.
        let marked = section.unfit.iter().filter(|(address, _)| section.is_ranked_last(address));
        let last = marked.max_by_key(|(address, at)| (*at, *address)).map(|(address, _)| address);
        let slow = self.0.iter().filter(|(_, ticks)| **ticks >= UNFIT_AFTER).map(|(a, _)| *a);
        let absent =
            agenda.unready().filter(|a| liveness.unreachable().any(|(gone, _)| gone == *a));
        slow.chain(absent).filter(move |address| Some(address) != last).map(Finding::Unfit)
    }
}
