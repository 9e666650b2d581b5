//! How much of the disk a node may use: what its owner allows, as far as the disk has it.
//!
//! The disk's own room counts too, so that a node whose disk fills up with other things shrinks in
//! good time.

use std::path::Path;

/// For an owner who names no limit. That is six times a share at 25,000 nodes and 60 TB, which
/// leaves room for all the extra copies that are of use.
const DEFAULT_CAPACITY: u64 = 100_000_000_000;

/// What was last found on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct MeasuredSpace {
    /// The owner's limit.
    allowed: Option<u64>,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_capacity_is_finite_and_within_what_the_disk_has() {
        let capacity = |allowed, free, used| MeasuredSpace { allowed, free }.capacity(used);
        assert_eq!(capacity(None, None, 0), DEFAULT_CAPACITY);
        assert_eq!(capacity(None, Some(700), 300), 500);
        assert_eq!(capacity(Some(900), Some(700), 300), 900);
        assert_eq!(capacity(Some(900), Some(100), 300), 400);
    }
}
