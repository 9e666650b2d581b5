//! Finds which of the lines' chunks a collection reaches, when neither set fits in memory.
//!
//! It is a partitioned hash join. Addresses from both sides are dealt into partitions, which overflow
//! into one temporary file, and then each partition is sorted by itself. A Bloom filter of the lines'
//! chunks keeps out nearly all of a collection's, so an ordinary takedown never touches the disk.

use std::hash::{BuildHasher, RandomState};
use std::io;

use sectionstore_protocol::Address;

use crate::spill::Spill;

/// With 60 million chunks on each side, one partition takes 16 MiB.
const PARTITIONS: usize = 256;
/// What a partition holds in memory: 9 MiB for all of them.
const BLOCK_RECORDS: usize = if cfg!(test) { 4 } else { 1024 };
/// 4 MiB. With a million chunks in it, it lets 3% of the others through.
const FILTER_WORDS: usize = 1 << 19;
/// In place of a line's index. It sorts after all of them.
const COLLECTION: u32 = u32::MAX;

/// An address, and the index of the line that it lies under, in big-endian order.
type JoinRow = [u8; 36];

pub(super) struct HashJoin {
    /// Keyed, as a publisher can name any addresses, and could otherwise fill one partition.
    hasher: RandomState,
    filter: Vec<u64>,
    partitions: Spill<{ size_of::<JoinRow>() }>,
}

impl HashJoin {
    pub fn new() -> Self {
        Self {
            hasher: RandomState::new(),
            filter: vec![0; FILTER_WORDS],
            partitions: Spill::new(PARTITIONS, BLOCK_RECORDS),
        }
    }

    /// Notes that `chunk` lies under `line`. All of these must come before the collections' chunks.
    pub fn add_under(&mut self, line: usize, chunk: &Address) -> io::Result<()> {
        let (partition, word, bit) = self.place(chunk);
        self.filter[word] |= bit;
        self.push(partition, chunk, line as u32)
    }

    /// Notes that a collection reaches `chunk`. Says whether it may lie under a line.
    pub fn add_reached(&mut self, chunk: &Address) -> io::Result<bool> {
        let (partition, word, bit) = self.place(chunk);
        let may_match = self.filter[word] & bit != 0;
        if may_match {
            self.push(partition, chunk, COLLECTION)?;
        }
        Ok(may_match)
    }

    /// Gives `each` every line and chunk under it once, and whether a collection reaches that chunk.
    pub fn finish(self, mut each: impl FnMut(usize, Address, bool)) -> io::Result<()> {
        for partition in 0..PARTITIONS {
            let (mut records, mut distinct) = (Vec::new(), BLOCK_RECORDS);
            for block in self.partitions.blocks(partition) {
                records.append(&mut block?);
                // A crafted file may name one chunk any number of times.
                if records.len() > 4 * distinct {
                    records.sort_unstable();
                    records.dedup();
                    distinct = distinct.max(records.len());
                }
            }
            records.sort_unstable();
            records.dedup();
            for same in records.chunk_by(|a, b| a[..32] == b[..32]) {
                let is_reached = same.last().is_some_and(|last| split(last).1 == COLLECTION);
                for (chunk, line) in same.iter().map(split).filter(|(_, line)| *line != COLLECTION)
                {
                    each(line as usize, chunk, is_reached);
                }
            }
        }
        Ok(())
    }

    /// Its partition, and its word and bit in the filter.
    fn place(&self, chunk: &Address) -> (usize, usize, u64) {
        let hash = self.hasher.hash_one(chunk);
        let word = (hash >> 6) as usize % FILTER_WORDS;
        ((hash >> 32) as usize % PARTITIONS, word, 1 << (hash % 64))
    }

    fn push(&mut self, partition: usize, chunk: &Address, line: u32) -> io::Result<()> {
        let mut record = [0; size_of::<JoinRow>()];
        record[..32].copy_from_slice(&chunk.0);
        record[32..].copy_from_slice(&line.to_be_bytes());
        self.partitions.push(partition, record)
    }
}

fn split(&[chunk @ .., a, b, c, d]: &JoinRow) -> (Address, u32) {
    (Address(chunk), u32::from_be_bytes([a, b, c, d]))
}
