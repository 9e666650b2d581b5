//! How much may be fetched that nobody has asked for: two token buckets, which real reads fill.
//!
//! Volunteers are to send at most a quarter more than they would without reading ahead. The two rates add
//! up to a fifth, and the rest is slack for the bursts. A read that the cache answers fills nothing.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

pub(super) struct Allowances {
    /// For the next page or the next part of a file. What a reader then takes is given back.
    pub files: Bucket,
    /// For the folders of trees other than the collection.
    pub folders: Bucket,
}

pub(super) struct Bucket {
    /// It may go below zero, as a manifest's length is known only afterwards.
    bytes: AtomicI64,
    burst_bytes: i64,
    /// It gains one byte for so many that readers needed from the network.
    earned_per: u64,
}

impl Allowances {
    pub fn new() -> Self {
        // Runs of ten pages waste a tenth. The burst covers the next pages of the first readers of a
        // new gateway, and 150,000 files in folders.
        Self { files: Bucket::new(6, 32 << 20), folders: Bucket::new(30, 16 << 20) }
    }

    /// A reader has needed so many bytes from the network.
    pub fn earn(&self, bytes: u64) {
        for bucket in [&self.files, &self.folders] {
            bucket.add(bytes / bucket.earned_per);
        }
    }

    /// A reader has needed so many that were read ahead.
    pub fn refund(&self, bytes: u64) {
        self.files.add(bytes);
        self.earn(bytes);
    }
}

impl Bucket {
    fn new(earned_per: u64, burst_bytes: i64) -> Self {
        Self { bytes: burst_bytes.into(), burst_bytes, earned_per }
    }

    pub fn covers(&self, bytes: u64) -> bool {
        self.bytes.load(Relaxed) > bytes as i64
    }

    pub fn spend(&self, bytes: u64) {
        self.bytes.fetch_sub(bytes as i64, Relaxed);
    }

    fn add(&self, bytes: u64) {
        self.bytes.update(Relaxed, Relaxed, |had| self.burst_bytes.min(had + bytes as i64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn real_reads_earn_a_fifth_and_quiet_times_save_up_no_more_than_the_bursts() {
        let allowances = Allowances::new();
        let left = || [&allowances.files, &allowances.folders].map(|b| b.bytes.load(Relaxed));
        allowances.earn(1 << 40);
        assert_eq!(left(), [32 << 20, 16 << 20]);
        allowances.files.spend(32 << 20);
        allowances.folders.spend(16 << 20);
        assert!(!allowances.files.covers(0));
        allowances.earn(3000);
        assert_eq!(left(), [500, 100]);
        allowances.refund(3000);
        assert_eq!(left(), [4000, 200]);
    }
}
