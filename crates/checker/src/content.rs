//! Chunks that can be made again from their seed, so that a record need not hold them.

use bytes::Bytes;
use sectionstore_protocol::Address;

/// The network's largest chunk. Small, as 200 nodes keep their copies in one machine's memory.
pub const CHUNK_KIB: usize = 256;

/// The chunk of `seed`. It starts with its own length, so that [`is_in`] needs only the file.
pub fn bytes(seed: u64) -> Bytes {
    let mut rng = fastrand::Rng::with_seed(seed);
    // One in 16 may span several of the ranges that verify alone.
    let longest = if rng.u8(..16) == 0 { CHUNK_KIB << 10 } else { 8 << 10 };
    let mut bytes = vec![0; rng.usize(64..=longest)];
    rng.fill(&mut bytes);
    let length = bytes.len() as u32;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes.into()
}

pub fn hash(bytes: &[u8]) -> Address {
    Address(blake3::hash(bytes).into())
}

pub fn address(seed: u64) -> Address {
    hash(&bytes(seed))
}

/// Whether `file` starts with the whole of `chunk`.
pub fn is_in(chunk: &Address, file: &[u8]) -> bool {
    let length = file.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
    length.and_then(|length| file.get(..length)).is_some_and(|bytes| hash(bytes) == *chunk)
}
