//! Keeps a liar from adding up reports that were never true at the same time.
//!
//! A report counts until its slot ends, and an idle slot lasts over an hour. Its signer cannot take it
//! back from a liar that has kept it. So once an accusation has lapsed, the elders end the slot, if
//! need be with an empty entry.
//!
//! Only its signer's neighbours see a report that goes to a collector. So whoever knows that an accusation no longer
//! stands tells all, once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::{Observation, Report};
use crate::io::earliest;
use crate::{Address, PublicKey, Time};

/// An elder repeats its report every second, or on slow links up to so many apart. One may get lost.
pub const SLOWEST_REPEAT_TICKS: usize = 4;
/// By then a report that still stands has been repeated.
const OVERDUE: Duration = Duration::from_millis(SLOWEST_REPEAT_TICKS as u64 * 1000 + 500);
/// An accusation that has not been repeated for so long has lapsed:
/// its signer has taken it back, restarted or gone. That is about as long as a verdict takes. After an outage
/// verdicts are taken back one by one, and would each cost an entry if they lapsed at once.
const STANDS_FOR: Duration = Duration::from_secs(10);

/// What the elders have said against members in this slot.
#[derive(Debug, Default)]
pub struct Accusations {
    /// Each accuser's latest, and when they were last heard.
    standing: BTreeMap<PublicKey, (BTreeSet<Observation>, Time)>,
    /// What has been taken back, and when the first of that was last heard.
    withdrawn: (BTreeSet<Observation>, Option<Time>),
    /// Whether any of that has been said or suspected anew, or it is more than is worth keeping.
    adds_up: bool,
    /// What all elders have been told no longer stands.
    told: BTreeSet<Observation>,
}

impl Accusations {
    /// Takes the observations in an elder's genuine report.
    pub fn hear(&mut self, now: Time, elder: PublicKey, observations: &BTreeSet<Observation>) {
        let accusations = BTreeSet::from_iter(observations.iter().copied().filter(accuses));
        let (earlier, at) = self.standing.remove(&elder).unwrap_or_default();
        let (withdrawn, since) = &mut self.withdrawn;
        self.adds_up |= withdrawn.len() > Report::MAX_OBSERVATIONS
            || accusations.difference(&earlier).any(|new| withdrawn.contains(new));
        if !self.adds_up && !earlier.is_subset(&accusations) {
            withdrawn.extend(earlier.difference(&accusations));
            *since = earliest([*since, Some(at)]);
        }
        if !accusations.is_empty() {
            self.standing.insert(elder, (accusations, now));
        }
    }

    /// Takes an elder's word that `accusations` no longer stand. A liar gains nothing that taking a report
    /// of its own back would not give it.
    pub fn hear_withdrawn(&mut self, now: Time, accusations: BTreeSet<Observation>) {
        let (withdrawn, since) = &mut self.withdrawn;
        for accusation in accusations.into_iter().filter(accuses) {
            self.adds_up |= withdrawn.len() > Report::MAX_OBSERVATIONS;
            if !self.adds_up {
                withdrawn.insert(accusation);
                self.told.insert(accusation);
                since.get_or_insert(now);
            }
        }
    }

    /// The accusations that no longer stand, and of which the others may not know.
    pub fn take_untold(&mut self, now: Time) -> BTreeSet<Observation> {
        let overdue = self.standing.values().filter(|(_, at)| now - *at >= OVERDUE);
        let outdated = overdue.flat_map(|(said, _)| said).chain(&self.withdrawn.0);
        outdated.copied().filter(|accusation| self.told.insert(*accusation)).collect()
    }

    /// Takes an elder's suspicion. If it could grow into an accusation that adds to an old one, the slot must end first.
    pub fn hear_suspicion(&mut self, now: Time, member: Address) {
        self.adds_up |= self.is_outdated(now, member);
    }

    /// Whether an elder has reported `member` unreachable in this slot, and no longer does.
    pub fn is_outdated(&self, now: Time, member: Address) -> bool {
        let accusation = Observation::Unreachable(member);
        self.withdrawn.0.contains(&accusation)
            || (self.standing.values())
                .any(|(said, at)| now - *at >= OVERDUE && said.contains(&accusation))
    }

    /// Whether any accusation has been taken back in this slot.
    pub fn is_any_withdrawn(&self) -> bool {
        !self.withdrawn.0.is_empty()
    }

    /// Whether a liar may hold a report that its signer no longer stands by.
    pub fn has_lapsed(&self, now: Time) -> bool {
        let heard = self.standing.values().map(|(_, at)| *at);
        self.adds_up || heard.chain(self.withdrawn.1).any(|at| now - at >= STANDS_FOR)
    }

    /// How many elders stand by `accusation`.
    pub fn accusers(&self, now: Time, accusation: &Observation) -> usize {
        let fresh = self.standing.values().filter(|(_, at)| now - *at < STANDS_FOR);
        fresh.filter(|(said, _)| said.contains(accusation)).count()
    }
}

/// Whether it counts against a member, and can cease to be true.
fn accuses(observation: &Observation) -> bool {
    use Observation::{Inactive, Refuses, Unreachable};
    matches!(observation, Unreachable(_) | Refuses(_) | Inactive(_))
}
