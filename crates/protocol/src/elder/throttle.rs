//! Keeps a member that comes and goes from filling the history.
//!
//! This is each elder's own policy, not a rule of validity, so it may read the clock.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Address, Time};

/// Waits are doubled up to this, and an address that was calm for twice as long is forgiven.
const LONGEST: Duration = Duration::from_secs(30 * 60);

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
    pub fn new(free: u32, first_wait: Duration) -> Self {
        Self { free, first_wait, seen: BTreeMap::new() }
    }

    pub fn record(&mut self, now: Time, address: Address) {
        self.seen.retain(|_, (_, last)| now - *last < 2 * LONGEST);
        let times = self.seen.get(&address).map_or(0, |(times, _)| *times);
        self.seen.insert(address, (times.saturating_add(1), now));
    }

    pub fn allows(&self, now: Time, address: &Address) -> bool {
        let Some((times, last)) = self.seen.get(address) else { return true };
        times.checked_sub(self.free + 1).is_none_or(|doublings| {
            now - *last
                >= self.first_wait.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST)
        })
    }
}
