//! Keeps a liar from adding up reports that were never true at the same time.
//!
//! A report counts until its slot ends, and an idle slot lasts over an hour. Its signer cannot take it
//! back from a liar that has kept it. So once an accusation has lapsed, the elders end the slot, if
//! need be with an empty entry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::Observation;
use crate::{PublicKey, Time};

/// An elder repeats its report every second. One that has not for so long has restarted or gone, or
/// has taken the report back in a note that was lost.
const STANDS_FOR: Duration = Duration::from_secs(5);

/// What the elders have said against members in this slot.
#[derive(Debug, Default)]
pub struct Accusations {
    /// Each accuser's latest, and when they were last heard.
    standing: BTreeMap<PublicKey, (BTreeSet<Observation>, Time)>,
    is_any_withdrawn: bool,
}

impl Accusations {
    /// Takes the observations in an elder's genuine report.
    pub fn hear(&mut self, now: Time, elder: PublicKey, observations: &BTreeSet<Observation>) {
        if let Some((earlier, _)) = self.standing.remove(&elder) {
            self.is_any_withdrawn |= !earlier.is_subset(observations);
        }
        let accusations = BTreeSet::from_iter(observations.iter().copied().filter(accuses));
        if !accusations.is_empty() {
            self.standing.insert(elder, (accusations, now));
        }
    }

    /// Whether a liar may hold a report that its signer no longer stands by.
    pub fn has_lapsed(&self, now: Time) -> bool {
        self.is_any_withdrawn || self.standing.values().any(|(_, at)| now - *at >= STANDS_FOR)
    }
}

/// Whether it counts against a member, and can cease to be true.
fn accuses(observation: &Observation) -> bool {
    use Observation::{Inactive, Refuses, Unreachable};
    matches!(observation, Unreachable(_) | Refuses(_) | Inactive(_))
}
