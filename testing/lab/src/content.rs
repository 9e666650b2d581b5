//! Files of any length. They are made again from their seeds, so checking a read needs no copy.

use bytes::Bytes;
use sectionstore_checker::content;
use serde::{Deserialize, Serialize};

use crate::Address;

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
        content::slice(self.seed, 0..self.len).into()
    }

    /// Its address, if it fits in one chunk.
    pub fn address(&self) -> Address {
        Address::of(&self.bytes())
    }

    /// Whether `piece` is what it has at `offset`.
    pub fn has(&self, offset: u64, mut piece: &[u8]) -> bool {
        content::each_block(self.seed, offset..offset + piece.len() as u64, |part| {
            piece = piece.strip_prefix(part).unwrap_or(piece);
        });
        piece.is_empty()
    }
}
