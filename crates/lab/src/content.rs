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
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        self.each_block(range, |part| bytes.extend_from_slice(part));
        bytes.into()
    }

    /// Whether `piece` is what it has at `offset`.
    pub fn has(&self, offset: u64, mut piece: &[u8]) -> bool {
        self.each_block(offset..offset + piece.len() as u64, |part| {
            piece = piece.strip_prefix(part).unwrap_or(piece);
        });
        piece.is_empty()
    }

    /// Makes `range` a block at a time, in a buffer that stays in the processor's cache.
    fn each_block(&self, range: Range<u64>, mut take: impl FnMut(&[u8])) {
        let mixed = fastrand::Rng::with_seed(self.seed).u64(..);
        let mut block = [0; BLOCK_BYTES as usize];
        for index in range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES) {
            fastrand::Rng::with_seed(mixed.wrapping_add(index)).fill(&mut block);
            let within = |at: u64| at.saturating_sub(index * BLOCK_BYTES).min(BLOCK_BYTES) as usize;
            take(&block[within(range.start)..within(range.end)]);
        }
    }
}
