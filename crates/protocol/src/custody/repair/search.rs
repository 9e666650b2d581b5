//! When to ask the whole section about chunks that no neighbour can give.
//!
//! Any adult may have an extra copy. It hands that over if holders change, but it does not hear
//! of copies that rot, and lying holders can tell it that all is well. So a keeper that knows of a
//! chunk and has no source for it reconciles with the adults that are not its neighbours too.
//! So does one that has lost a chunk which only a few neighbours claim, as they may never send it.

use std::time::Duration;

use crate::Time;
use crate::io::{back_off, earliest};

/// The time for the neighbours to say that they have it after all.
const FIRST_AFTER: Duration = Duration::from_secs(10);
/// The time between two searches. It grows while nothing more is missed, as a chunk may be lost
/// for good, or made up.
const REST: (Duration, Duration) = (Duration::from_secs(60), Duration::from_secs(3600));

#[derive(Clone, Debug, Default)]
pub struct Search {
    next_at: Option<Time>,
    not_before: Time,
    /// The chunks without a source at the last plan, and the searches since there were fewer.
    missed: u64,
    searches: u32,
}

impl Search {
    /// So many chunks have no source that can be relied on. The neighbours' lists may take `to_list`.
    pub fn update(&mut self, now: Time, missed: u64, to_list: Duration) {
        if missed == 0 {
            self.next_at = None;
        } else if missed > self.missed {
            let soonest = self.not_before.max(now + FIRST_AFTER) + to_list;
            (self.next_at, self.searches) = (earliest([self.next_at, Some(soonest)]), 0);
        }
        self.missed = missed;
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_at
    }

    /// Whether to search now.
    pub fn take_due(&mut self, now: Time) -> bool {
        let is_due = now.reached(self.next_at);
        if is_due {
            self.next_at = Some(now + back_off(REST, self.searches));
            (self.not_before, self.searches) = (now + REST.0, self.searches.saturating_add(1));
        }
        is_due
    }
}
