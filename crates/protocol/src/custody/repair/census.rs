//! **The rule for outages.** While over a third of a section's adults are silent, no spares are fetched.
//!
//! So many go silent in a blackout, and come back with their disks. To refill all their copies would take
//! the survivors' uplinks for a day, and their allowances for the month. A node that is overloaded takes
//! many for silent too, and should also ask for less.
//!
//! A node watches only its neighbours. If the elders do not remove the silent ones, it probes a few other
//! adults in each round, and so comes to tell an outage from the loss of its own neighbourhood.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::custody::neighbours::Neighbours;
use crate::io::Context;
use crate::{Address, Time};

/// Whoever is silent for longer may be gone for good.
const LONGEST: Duration = Duration::from_secs(24 * 3600);
/// The most adults that are probed in a round, and the least time before one is probed again.
const POLLS: (usize, Duration) = (8, Duration::from_secs(600));

#[derive(Clone, Debug, Default)]
pub struct Census {
    /// When each adult last answered.
    pub answered: BTreeMap<Address, Time>,
    since: Option<Time>,
}

impl Census {
    pub fn is_outage(&self, now: Time) -> bool {
        self.since.is_some_and(|since| now - since < LONGEST)
    }

    /// Counts the node itself, and the adults that it has found to answer or to be silent.
    pub fn count(&mut self, cx: &Context, all: &Neighbours) {
        // What was heard from afar before it went dark says nothing of now.
        let polls = all.overdue(cx.now).len() > 1;
        self.answered.retain(|adult, _| {
            cx.section.is_adult(adult) && all.get(adult).map_or(polls, |it| it.answers())
        });
        let silent = all.iter().filter(|(_, neighbour)| !neighbour.answers()).count();
        self.since = (2 * silent > 1 + self.answered.len()).then(|| self.since.unwrap_or(cx.now));
    }

    /// The adults to probe in this round.
    pub fn due(&self, cx: &Context, all: &Neighbours) -> Vec<Address> {
        let polls = all.overdue(cx.now).len() > 1;
        let last = |adult: &Address| self.answered.get(adult).copied();
        let mut adults = Vec::from_iter(cx.section.adults().map(|(adult, _)| *adult));
        adults.retain(|adult| polls && *adult != cx.address && all.get(adult).is_none());
        adults.retain(|adult| last(adult).is_none_or(|at| cx.now - at >= POLLS.1));
        adults.sort_by_key(|adult| (last(adult), adult.distance(&cx.address)));
        adults.truncate(POLLS.0);
        adults
    }
}
