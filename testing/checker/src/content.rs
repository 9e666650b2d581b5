//! Test data that can be made again from its seed, so that a record need not hold it.
//!
//! The lowest seeds make *pages*: full chunks of a network with small ones, so that a few in a row
//! are a file. The end of a page's seed changes only its last bytes, so it is cheap to look for a
//! page in a given part of the address space.

use std::ops::Range;
use std::thread;

use bytes::Bytes;
use sectionstore_protocol::Address;

/// The largest chunk. Small, as 200 nodes keep their copies in one machine's memory.
pub const CHUNK_KIB: usize = 256;
/// The length of a page.
pub const PAGE_BYTES: usize = 16 << 10;

/// The seeds from here on make chunks of [`CHUNK_KIB`], so that a few in a row are a file.
pub const FIRST_FULL: u64 = u64::MAX << 40;

/// The length of a *scan*: a full chunk of a network with the default size.
pub const SCAN_BYTES: usize = 1 << 20;
/// The seeds of scans, just above those of pages.
pub const SCANS: Range<u64> = 1 << 48..(1 << 48) + (1 << 32);

/// Each block has a generator of its own, so that a range costs no more than its length.
const BLOCK_BYTES: u64 = 4096;

/// Makes `range` of the endless bytes of `seed` a block at a time, in a buffer that stays in the
/// processor's cache.
pub fn each_block(seed: u64, range: Range<u64>, mut take: impl FnMut(&[u8])) {
    let mixed = fastrand::Rng::with_seed(seed).u64(..);
    let mut block = [0; BLOCK_BYTES as usize];
    for index in range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES) {
        fastrand::Rng::with_seed(mixed.wrapping_add(index)).fill(&mut block);
        let within = |at: u64| at.saturating_sub(index * BLOCK_BYTES).min(BLOCK_BYTES) as usize;
        take(&block[within(range.start)..within(range.end)]);
    }
}

/// The same in one piece.
pub fn slice(seed: u64, range: Range<u64>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
    each_block(seed, range, |part| bytes.extend_from_slice(part));
    bytes
}

/// The length of the chunk of `seed`.
pub fn length(seed: u64) -> usize {
    if seed < SCANS.start {
        PAGE_BYTES
    } else if SCANS.contains(&seed) {
        SCAN_BYTES
    } else if seed >= FIRST_FULL {
        CHUNK_KIB << 10
    } else {
        // One in 16 may span several of the ranges that verify alone.
        let mut rng = fastrand::Rng::with_seed(seed);
        let longest = if rng.u8(..16) == 0 { CHUNK_KIB << 10 } else { 8 << 10 };
        rng.usize(64..=longest)
    }
}

/// The chunk of `seed`. It starts with its own length, so that [`is_in`] needs only the file.
pub fn bytes(seed: u64) -> Bytes {
    let (is_page, length) = (seed < SCANS.start, length(seed) as u32);
    let mut bytes = slice(if is_page { seed >> u16::BITS } else { seed }, 0..length.into());
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    if is_page {
        bytes[PAGE_BYTES - 2..].copy_from_slice(&(seed as u16).to_le_bytes());
    }
    bytes.into()
}

/// The seed of the first version of page `number` whose address `fits`.
pub fn page(number: u32, fits: impl Fn(&Address) -> bool) -> u64 {
    let first = u64::from(number) << u16::BITS;
    let mut most = blake3::Hasher::new();
    most.update(&bytes(first)[..PAGE_BYTES - 2]);
    let address = |end: u16| Address(most.clone().update(&end.to_le_bytes()).finalize().into());
    first + u64::from((0..=u16::MAX).find(|end| fits(&address(*end))).unwrap_or(0))
}

/// The chunks of `seeds`, one after the other.
pub fn file(seeds: impl IntoIterator<Item = u64>) -> Bytes {
    Vec::from_iter(seeds.into_iter().map(bytes)).concat().into()
}

/// The address of a chunk with these `bytes`.
pub fn hash(bytes: &[u8]) -> Address {
    Address(blake3::hash(bytes).into())
}

/// The address of the chunk of `seed`.
pub fn address(seed: u64) -> Address {
    hash(&bytes(seed))
}

/// The addresses of many chunks, on all cores: a large network's scans are tens of gigabytes.
pub fn addresses(seeds: &[u64]) -> Vec<Address> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let mut addresses = vec![Address([0; 32]); seeds.len()];
    let each = seeds.len() / cores + 1;
    thread::scope(|scope| {
        for (seeds, part) in seeds.chunks(each).zip(addresses.chunks_mut(each)) {
            scope.spawn(move || part.iter_mut().zip(seeds).for_each(|(a, s)| *a = address(*s)));
        }
    });
    addresses
}

/// Whether `file` starts with the whole of `chunk`.
pub fn is_in(chunk: &Address, file: &[u8]) -> bool {
    let length = file.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
    length.and_then(|length| file.get(..length)).is_some_and(|bytes| hash(bytes) == *chunk)
}
