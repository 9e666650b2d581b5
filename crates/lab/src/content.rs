//! Test data that can be made again from its seed, so that checking a read needs no copy of it.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Address;

/// Each block has a generator of its own, so that a range costs no more than its length.
const BLOCK_BYTES: u64 = 4096;

/// The bytes of one file. Different seeds share no chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// Decides the bytes.
    pub seed: u64,
    /// How many there are.
    pub len: u64,
}

impl Content {
    /// `count` different files of `len` bytes.
    pub fn series(seed: u64, count: usize, len: u64) -> Vec<Self> {
        let mut rng = fastrand::Rng::with_seed(seed);
        (0..count).map(|_| Self { seed: rng.u64(..), len }).collect()
    }

    /// All of it.
    pub fn bytes(&self) -> Bytes {
        self.slice(0..self.len)
    }

    /// Its address, if it fits in one chunk.
    pub fn address(&self) -> Address {
        Address::of(&self.bytes())
    }

    /// The bytes of `range`.
    pub fn slice(&self, range: Range<u64>) -> Bytes {
        let first = range.start / BLOCK_BYTES;
        let skipped = (range.start - first * BLOCK_BYTES) as usize;
        let mut bytes = vec![0; ((range.end.div_ceil(BLOCK_BYTES) - first) * BLOCK_BYTES) as usize];
        let mixed = fastrand::Rng::with_seed(self.seed).u64(..);
        for (block, index) in bytes.chunks_mut(BLOCK_BYTES as usize).zip(first..) {
            fastrand::Rng::with_seed(mixed.wrapping_add(index)).fill(block);
        }
        Bytes::from(bytes).slice(skipped..skipped + (range.end - range.start) as usize)
    }
}
