//! What the nodes have said of their allowances.
//!
//! A node that has refused a read for its allowance is not asked for one like it for a while. So a crawl costs the
//! nodes next to nothing once their hour is gone, and does not have its gateway shut out for asking on.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::wire::{Class, Left};
use crate::{PublicKey, Time};

/// For how long a node's word holds bulk back. Its owner may allow it more at any time, or an outage begin.
pub const BULK_HOLD: Duration = Duration::from_secs(60);
/// The same for people, whose reserve also comes back when a grant is shown.
const PERSON_HOLD: Duration = Duration::from_secs(5);
/// Once a hold on bulk has ended, one read asks the node, and the others wait so long for its answer.
const PROBE_HOLD: Duration = Duration::from_secs(2);
/// The month's figures change slowly, and an idle gateway hears them seldom.
const FORGET_AFTER: Duration = Duration::from_secs(3600);
/// Bulk is held back as a whole once so many of every three nodes have nothing for it. One chunk in
/// a hundred then has no keeper left that does.
const SHORT_OF_THREE: usize = 2;
/// And no fewer nodes than this, as a few could be liars.
const LEAST_SHORT: usize = 4;

/// What the allowances have left for one client, by the word of the nodes that have lately answered its classed reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TrafficLeft {
    /// When there will be more for bulk, if most nodes have nothing for it now.
    pub bulk_wait: Option<Duration>,
    /// Of the month's traffic, at the median node. None if most have no limit.
    pub month_percent: Option<u8>,
    /// Of what people may borrow, at the median node of those that lend. None if most that have a limit lend nothing,
    /// as this client has shown no live grant.
    pub reserve_percent: Option<u8>,
}

#[derive(Debug, Default)]
pub(super) struct Allowances {
    /// When each node last answered a classed read, and what it had left if it has a limit.
    heard: BTreeMap<PublicKey, (Time, Option<Left>)>,
    /// By node, and whether it was for a person.
    refusals: BTreeMap<(PublicKey, bool), Refused>,
}

#[derive(Clone, Copy, Debug)]
struct Refused {
    /// The length of the read. A shorter one may still fit.
    len: u32,
    holds_until: Time,
    renews: Time,
    is_probed: bool,
}

impl Allowances {
    pub fn hear(&mut self, now: Time, from: PublicKey, left: Option<Left>) {
        self.heard.insert(from, (now, left));
    }

    /// The node has refused its part of a read of `len` bytes, and has more after `wait`.
    pub fn refused(
        &mut self,
        now: Time,
        by: PublicKey,
        (class, len): (Option<Class>, u32),
        wait: Duration,
    ) {
        let is_person = class == Some(Class::Person);
        let hold = wait.min(if is_person { PERSON_HOLD } else { BULK_HOLD });
        let refused =
            Refused { len, holds_until: now + hold, renews: now + wait, is_probed: false };
        self.refusals.insert((by, is_person), refused);
    }

    /// A bulk read is asking the node. If that has lately refused one, no other need ask meanwhile.
    pub fn probe(&mut self, now: Time, node: PublicKey) {
        if let Some(refused) = self.refusals.get_mut(&(node, false))
            && (refused.holds_until..refused.holds_until + BULK_HOLD).contains(&now)
            && !refused.is_probed
        {
            (refused.holds_until, refused.is_probed) = (refused.renews.min(now + PROBE_HOLD), true);
        }
    }

    /// When the node will have more, if it is not to be asked for such a read now.
    pub fn held(
        &self,
        now: Time,
        node: PublicKey,
        (class, len): (Option<Class>, u32),
    ) -> Option<Time> {
        let refused = self.refusals.get(&(node, class == Some(Class::Person)))?;
        (now < refused.holds_until && len >= refused.len).then_some(refused.renews)
    }

    /// This takes time for each node. A node counts as short if it has less than `chunk_bytes`.
    pub fn sum_up(&mut self, now: Time, chunk_bytes: usize) -> TrafficLeft {
        self.heard.retain(|_, (at, _)| now < *at + FORGET_AFTER);
        self.refusals.retain(|_, refused| now < refused.holds_until + BULK_HOLD);
        let (mut lately, mut waits) = (0, Vec::new());
        let (mut months, mut reserves) = (Vec::new(), Vec::new());
        for (at, left) in self.heard.values() {
            let is_late = now < *at + BULK_HOLD;
            lately += usize::from(is_late);
            let Some(left) = left else { continue };
            let renews = *at + Duration::from_secs(left.renews_in_seconds.into());
            if is_late && now < renews && (left.bulk_bytes as usize) < chunk_bytes {
                waits.push(renews - now);
            }
            months.push(left.month_percent);
            reserves.extend(left.reserve_percent);
        }
        let is_short = waits.len() >= LEAST_SHORT && 3 * waits.len() >= SHORT_OF_THREE * lately;
        let (has_limits, has_reserves) =
            (2 * months.len() >= self.heard.len(), 2 * reserves.len() >= months.len());
        TrafficLeft {
            bulk_wait: median(waits).filter(|_| is_short),
            month_percent: median(months).filter(|_| has_limits),
            reserve_percent: median(reserves).filter(|_| has_limits && has_reserves),
        }
    }
}

fn median<T: Copy + Ord>(mut values: Vec<T>) -> Option<T> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::key;

    const CHUNK: usize = 1 << 20;

    /// After so many nodes have said that they are `short` for ten minutes, and so many others that they have no limit.
    fn after(short: u32, others: u32) -> Allowances {
        let mut allowances = Allowances::default();
        let left = Left {
            bulk_bytes: 0,
            renews_in_seconds: 600,
            month_percent: 40,
            reserve_percent: Some(7),
        };
        for number in 0..short + others {
            let node = key("node", number).public();
            allowances.hear(Time::default(), node, (number < short).then_some(left));
        }
        allowances
    }

    #[test]
    fn bulk_is_held_back_only_on_the_recent_word_of_most_nodes_and_not_of_a_few() {
        let wait = |short, others, seconds| {
            let now = Time(Duration::from_secs(seconds));
            after(short, others).sum_up(now, CHUNK).bulk_wait.map(|wait| wait.as_secs())
        };
        assert_eq!(wait(8, 4, 10), Some(590));
        assert_eq!([wait(7, 5, 10), wait(3, 0, 10), wait(8, 4, 60)], [None; 3]);
    }

    #[test]
    fn one_bulk_read_at_a_time_asks_a_node_whose_hold_has_ended_and_only_once() {
        let (mut allowances, node) = (Allowances::default(), key("node", 0).public());
        let (at, read) = (|seconds| Time(Duration::from_secs(seconds)), (Some(Class::Bulk), 1));
        allowances.refused(at(0), node, read, Duration::from_secs(600));
        let held = [59, 60, 60, 61, 62, 62].map(|second| {
            let is_held = allowances.held(at(second), node, read).is_some();
            if !is_held {
                allowances.probe(at(second), node);
            }
            is_held
        });
        assert_eq!(held, [true, false, true, true, false, false]);
    }

    #[test]
    fn the_months_figures_are_unknown_while_most_nodes_have_no_limit() {
        let figures = |limited, others| {
            let left = after(limited, others).sum_up(Time::default(), CHUNK);
            (left.month_percent, left.reserve_percent)
        };
        assert_eq!([figures(5, 5), figures(4, 5)], [(Some(40), Some(7)), (None, None)]);
    }
}
