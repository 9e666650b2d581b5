//! Keeps a member that comes and goes from filling the history.
//!
//! This is each elder's own policy, not a rule of validity, so it may read the clock.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::history::{Role, Section};
use crate::io::back_off;
use crate::{Address, Time};

/// Admissions of one address that come without a wait, and the first wait after them.
const ADMISSIONS: (u32, Duration) = (2, Duration::from_secs(5));
/// The same for promotions after a demotion.
const PROMOTIONS: (u32, Duration) = (0, Duration::from_secs(60));
/// Waits are doubled up to this, and an address that was calm for twice as long is forgiven.
const LONGEST: Duration = Duration::from_secs(30 * 60);

#[derive(Debug)]
pub struct Throttles {
    pub admissions: Throttle,
    pub promotions: Throttle,
}

impl Throttles {
    /// One elder's word admits or promotes, so a new one must know who has to wait. A demotion
    /// often frees a seat, and whoever takes it must not undo the demotion at once.
    pub fn new(now: Time, section: &Section) -> Self {
        let (mut admissions, mut promotions) =
            (Throttle::new(ADMISSIONS), Throttle::new(PROMOTIONS));
        section.departures.iter().for_each(|gone| admissions.record(now, gone.address));
        section.demoted().for_each(|address| promotions.record(now, *address));
        Self { admissions, promotions }
    }

    /// Records who has been admitted or demoted since `before`.
    pub fn handle_section(&mut self, now: Time, section: &Section, before: &Section) {
        for (address, _) in section.members.iter().filter(|(_, m)| m.role == Role::Newcomer) {
            match before.members.get(address).map(|was| was.role) {
                None => self.admissions.record(now, *address),
                Some(Role::Adult) => self.promotions.record(now, *address),
                Some(Role::Newcomer) => {}
            }
        }
    }
}

/// Makes an address wait longer each time that something happens to it.
#[derive(Debug)]
pub struct Throttle {
    free: u32,
    first_wait: Duration,
    /// How often, and when last.
    seen: BTreeMap<Address, (u32, Time)>,
}

impl Throttle {
    /// There is no wait after the first `free` times.
    fn new((free, first_wait): (u32, Duration)) -> Self {
        Self { free, first_wait, seen: BTreeMap::new() }
    }

    fn record(&mut self, now: Time, address: Address) {
        self.seen.retain(|_, (_, last)| now - *last < 2 * LONGEST);
        let times = self.seen.get(&address).map_or(0, |(times, _)| *times);
        self.seen.insert(address, (times.saturating_add(1), now));
    }

    pub fn allows(&self, now: Time, address: &Address) -> bool {
        let Some((times, last)) = self.seen.get(address) else { return true };
        times
            .checked_sub(self.free + 1)
            .is_none_or(|doublings| now - *last >= back_off((self.first_wait, LONGEST), doublings))
    }
}
