//! How much of the disk a node may use: what its owner allows, as far as the disk has it.
//!
//! The disk's own room counts too, so that a node whose disk fills up with other things shrinks in
//! good time.

use std::path::Path;
use std::time::Duration;

use tokio::time::Instant;

/// For an owner who names no limit. That is six times a share at 25,000 nodes and 60 TB, which
/// leaves room for all the extra copies that are of use.
const DEFAULT_CAPACITY: u64 = 100_000_000_000;

/// How long a [`Ceiling`] lasts at first, as the cause may pass at once, and at most.
const CEILING_LASTS: (Duration, Duration) =
    (Duration::from_secs(15), Duration::from_secs(24 * 3600));

/// What was last found on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct MeasuredSpace {
    /// The owner's limit.
    pub allowed: Option<u64>,
    /// What chunks could still take of the disk, if that is known.
    free: Option<u64>,
}

impl MeasuredSpace {
    pub fn new(dir: &Path, allowed: Option<u64>) -> Self {
        Self { allowed, free: sectionstore_store::free_bytes(dir).ok() }
    }

    /// The capacity of a node whose chunks take `used` bytes. Without a limit from its owner, it
    /// leaves half of what it could have to others.
    pub fn capacity(self, used: u64) -> u64 {
        let possible = self.free.map_or(u64::MAX, |free| free.saturating_add(used));
        self.allowed.map_or(DEFAULT_CAPACITY.min(possible / 2), |allowed| allowed.min(possible))
    }

    /// The owner's limit, or the default.
    pub fn allowed(self) -> u64 {
        self.allowed.unwrap_or(DEFAULT_CAPACITY)
    }
}

/// A disk can be full with bytes to spare: under a quota, or if it takes no more files. What the node has
/// then is its capacity for a while, so that its radius shrinks. Only another try shows if that has passed.
#[derive(Debug, Default)]
pub(crate) struct Ceiling {
    /// The bytes, since when, and for how long.
    last: Option<(u64, Instant, Duration)>,
}

impl Ceiling {
    /// Such a disk has refused a chunk, while the node's take `used` bytes.
    pub fn meet(&mut self, now: Instant, used: u64) {
        let lasts = match self.last {
            Some((_, since, lasts)) if now < since + lasts => return,
            Some((_, since, lasts)) if now < since + lasts + CEILING_LASTS.1 => 4 * lasts,
            _ => CEILING_LASTS.0,
        };
        self.last = Some((used, now, lasts.min(CEILING_LASTS.1)));
    }

    pub fn bytes(&self, now: Instant) -> u64 {
        self.last.filter(|(_, since, lasts)| now < *since + *lasts).map_or(u64::MAX, |it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_takes_no_more_files_is_full_for_longer_each_time() {
        let (mut ceiling, start) = (Ceiling::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        ceiling.meet(at(0), 300);
        ceiling.meet(at(5), 200);
        assert_eq!([14, 15].map(|it| ceiling.bytes(at(it))), [300, u64::MAX]);
        ceiling.meet(at(20), 310);
        assert_eq!([79, 80].map(|it| ceiling.bytes(at(it))), [310, u64::MAX]);
    }

    #[test]
    fn the_capacity_is_finite_and_within_what_the_disk_has() {
        let capacity = |allowed, free, used| MeasuredSpace { allowed, free }.capacity(used);
        assert_eq!(capacity(None, None, 0), DEFAULT_CAPACITY);
        assert_eq!(capacity(None, Some(700), 300), 500);
        assert_eq!(capacity(Some(900), Some(700), 300), 900);
        assert_eq!(capacity(Some(900), Some(100), 300), 400);
    }
}
