//! Verified bytes in memory, in three pools that share one bound.
//!
//! A full pool of chunks or of manifests keeps a new entry only if it is read again soon, so a
//! crawler that reads everything once does not push out what is popular. On a busy gateway "soon"
//! is about a second, which is too short for a chunk that was read ahead. So those wait for their
//! readers in a pool of their own, and move to the main one when they are read.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use sectionstore_protocol::Address;
use tokio::time::Instant;

use super::{ChunkPart, FetchKey};

/// What an entry takes beside its bytes: the key, the tables and the rest of its message.
const ENTRY_BYTES: u64 = 512;
/// Manifests may take one part in so many: by default, the folders of 600,000 files.
const MANIFESTS_SHARE: u64 = 8;
/// What was read ahead may take one part in so many: by default, the next pages of 128 readers.
const READ_AHEAD_SHARE: u64 = 2;
/// A chunk that was read ahead makes way for another only after this. If all had to make way before
/// their readers came, all would have been fetched in vain.
const LEAST_WAIT: Duration = Duration::from_secs(15);

type Pool = quick_cache::sync::Cache<FetchKey, Bytes, ByLength>;

#[derive(Clone)]
struct ByLength;

impl Weighter<FetchKey, Bytes> for ByLength {
    fn weight(&self, _: &FetchKey, bytes: &Bytes) -> u64 {
        weight(bytes.len() as u64)
    }
}

fn weight(len: u64) -> u64 {
    len + ENTRY_BYTES
}

/// With no capacity, it keeps nothing.
pub(super) struct Memory {
    capacity: u64,
    /// Whole chunks and ranges. It has the room that the others have never needed.
    chunks: Pool,
    manifests: Pool,
    read_ahead: Mutex<ReadAheadQueue>,
}

#[derive(Default)]
struct ReadAheadQueue {
    chunks: HashMap<Address, Prefetched>,
    by_age: BTreeMap<(Instant, Address), u64>,
    weight: u64,
}

struct Prefetched {
    bytes: Bytes,
    since: Instant,
    /// How many bytes readers have yet to take, if each takes other ones.
    unread: u64,
}

impl Memory {
    pub fn new(capacity: u64) -> Self {
        // The typical lengths only size the tables, and the memory of evicted keys.
        let (chunks, manifests) =
            (pool(capacity, 256 * 1024), pool(capacity / MANIFESTS_SHARE, 8 * 1024));
        Self { capacity, chunks, manifests, read_ahead: Mutex::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.chunks.weight() + self.manifests.weight() + self.queue().weight
    }

    pub fn room_for_manifests(&self) -> u64 {
        self.manifests.capacity()
    }

    /// Counts as a read of it. What was read ahead is not looked at.
    pub fn get(&self, key @ (address, part): &FetchKey) -> Option<Bytes> {
        match part {
            ChunkPart::Manifest => self.manifests.get(key),
            ChunkPart::Whole => self.chunks.get(key),
            ChunkPart::Range(_) => (self.chunks.get(key))
                .or_else(|| Some(cut(&self.chunks.get(&(*address, ChunkPart::Whole))?, part))),
        }
    }

    /// Whether it has all of that chunk. This counts as no read.
    pub fn has(&self, address: Address) -> bool {
        self.chunks.contains_key(&(address, ChunkPart::Whole))
            || self.queue().chunks.contains_key(&address)
    }

    pub fn keep(&self, key: FetchKey, bytes: Bytes) {
        if key.1 == ChunkPart::Manifest {
            self.manifests.insert(key, bytes);
            self.make_room(&self.queue());
        } else {
            self.chunks.insert(key, bytes);
        }
    }

    /// Whether a chunk of `len` bytes could wait here, without pushing out one that has only just come.
    pub fn can_read_ahead(&self, len: u64) -> bool {
        let queue = self.queue();
        let mut free = self.capacity / READ_AHEAD_SHARE - queue.weight;
        let mut old =
            queue.by_age.iter().take_while(|((since, _), _)| since.elapsed() > LEAST_WAIT);
        while free < weight(len) {
            let Some((_, weight)) = old.next() else { return false };
            free += weight;
        }
        true
    }

    pub fn keep_read_ahead(&self, address: Address, bytes: Bytes) {
        let (mut queue, since, unread) = (self.queue(), Instant::now(), bytes.len() as u64);
        queue.remove(address);
        queue.weight += weight(unread);
        queue.by_age.insert((since, address), weight(unread));
        queue.chunks.insert(address, Prefetched { bytes, since, unread });
        while queue.weight > self.capacity / READ_AHEAD_SHARE
            && let Some(&(_, oldest)) = queue.by_age.keys().next()
        {
            queue.remove(oldest);
        }
        self.make_room(&queue);
    }

    /// What was read ahead for `key`, and how many of the chunk's bytes that puts to use.
    pub fn take_read_ahead(&self, (address, part): &FetchKey) -> Option<(Bytes, u64)> {
        let mut queue = self.queue();
        // A chunk may be longer than a manifest is read.
        let waiting = queue.chunks.get_mut(address).filter(|_| *part != ChunkPart::Manifest)?;
        let bytes = cut(&waiting.bytes, part);
        let used = waiting.unread.min(bytes.len() as u64);
        waiting.unread -= used;
        if waiting.unread == 0 {
            self.chunks.insert((*address, ChunkPart::Whole), waiting.bytes.clone());
            queue.remove(*address);
        }
        Some((bytes, used))
    }

    /// The pool of chunks never grows back. It would take in new chunks without probation each time.
    fn make_room(&self, queue: &ReadAheadQueue) {
        let left = self.capacity - self.manifests.weight() - queue.weight;
        if left < self.chunks.capacity() {
            self.chunks.set_capacity(left);
        }
    }

    fn queue(&self) -> MutexGuard<'_, ReadAheadQueue> {
        self.read_ahead.lock().expect("nothing panics under this lock")
    }
}

impl ReadAheadQueue {
    fn remove(&mut self, address: Address) {
        if let Some(Prefetched { since, .. }) = self.chunks.remove(&address) {
            self.weight -= self.by_age.remove(&(since, address)).expect("each is in both");
        }
    }
}

fn pool(capacity: u64, typical_bytes: u64) -> Pool {
    let options = OptionsBuilder::new()
        .weight_capacity(capacity)
        .estimated_items_capacity((capacity / typical_bytes) as usize)
        // Shards would divide a small cache into parts that no chunk fits.
        .shards(1)
        .build()
        .expect("both capacities are set");
    Pool::with_options(options, ByLength, DefaultHashBuilder::default(), Default::default())
}

fn cut(whole: &Bytes, part: &ChunkPart) -> Bytes {
    let ChunkPart::Range(range) = part else { return whole.clone() };
    let within = |at: u32| whole.len().min(at as usize);
    let part = &whole[within(range.start)..within(range.end)];
    // A slice would let a slow reader of a few bytes hold all of an evicted chunk.
    if part.len() == whole.len() { whole.clone() } else { Bytes::copy_from_slice(part) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEN: u32 = 1000;
    const WEIGHT: u64 = LEN as u64 + ENTRY_BYTES;

    fn chunk(number: u8) -> (Address, Bytes) {
        let bytes = Bytes::from(vec![number; LEN as usize]);
        (Address::of_chunk(&bytes), bytes)
    }

    #[tokio::test]
    async fn the_three_pools_together_keep_to_the_bound() {
        let memory = Memory::new(32 * WEIGHT);
        for (address, bytes) in (0..100).map(chunk) {
            memory.keep((address, ChunkPart::Whole), bytes);
        }
        assert_eq!(memory.bytes(), 32 * WEIGHT);
        for (address, bytes) in (100..200).map(chunk) {
            memory.keep_read_ahead(address, bytes.clone());
            memory.keep((address, ChunkPart::Manifest), bytes);
            assert_eq!(memory.bytes(), 32 * WEIGHT);
        }
        assert_eq!((memory.queue().weight, memory.manifests.weight()), (16 * WEIGHT, 4 * WEIGHT));
    }

    #[tokio::test]
    async fn a_chunk_that_was_read_ahead_waits_until_all_of_it_is_used_and_counts_once() {
        let (memory, (address, bytes)) = (Memory::new(32 * WEIGHT), chunk(0));
        memory.keep_read_ahead(address, bytes.clone());
        let used = |range| Some(memory.take_read_ahead(&(address, ChunkPart::Range(range)))?.1);
        assert_eq!([used(0..600), used(0..600), used(0..600)], [Some(600), Some(400), None]);
        assert_eq!(
            (memory.get(&(address, ChunkPart::Whole)), memory.bytes()),
            (Some(bytes), WEIGHT)
        );
    }
}
