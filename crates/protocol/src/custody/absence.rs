//! Whether a node may be short of room only because others are away.
//!
//! Full disks wait for people, so `put` gives up on them. But the share of an adult that goes falls to
//! its neighbours, and may fill them until it is back. No node can know whether it will be. So a node
//! that had room when its section lost adults says so, for as long as those may be off for the night.

use std::time::Duration;

use crate::history::State;
use crate::{Prefix, Time};

/// Whoever is away for longer than a night is not waited for.
const LONGEST: Duration = Duration::from_secs(12 * 3600);
/// The time that it may take to adjust once they are back, as promise 5 allows for repair.
const AFTERWARDS: Duration = Duration::from_secs(180);

#[derive(Clone, Debug, Default)]
pub struct Absence {
    /// The section at its last entry, and how many adults it had.
    last: (Prefix, usize),
    /// How many it had before they went, while it has fewer.
    adults_before: Option<usize>,
    until: Time,
}

impl Absence {
    /// The node `has_room` for publishers if it had some before this entry.
    pub fn handle_section(&mut self, now: Time, section: &State, has_room: bool) {
        let (prefix, adults) = (section.prefix(), section.adults().count());
        let before = std::mem::replace(&mut self.last, (prefix, adults));
        self.adults_before.take_if(|_| self.until <= now);
        if self.adults_before.take_if(|all| adults >= *all || prefix != before.0).is_some() {
            self.until = now + AFTERWARDS;
        } else if prefix == before.0 && adults < before.1 && has_room {
            self.adults_before.get_or_insert(before.1);
            self.until = now + LONGEST;
        }
    }

    pub fn lasts(&self, now: Time) -> bool {
        now < self.until
    }
}
