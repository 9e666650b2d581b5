//! The inside of a chunk's file.
//!
//! The chunk's bytes come first, so that `head -c` recovers them. The *tail* follows: the Bao
//! tree, the stamp, a checksum, and a mark with the version. The file's length gives the chunk's,
//! so listing a folder opens no file. The address proves the bytes, and the checksum the tail.

use sectionstore_protocol::chunk::{self, Chunk};
use sectionstore_protocol::disk::DiskError;
use sectionstore_protocol::{Address, Stamp, codec};

const MARK: &[u8; 4] = b"SSC1";
/// Two keys, an epoch and three signatures.
pub const STAMP_BYTES: usize = 260;
/// Against accidents only.
const CHECKSUM_BYTES: usize = 8;
const TRAILER_BYTES: usize = STAMP_BYTES + CHECKSUM_BYTES + MARK.len();

/// The tree has two hashes for every leaf but the first.
const LEAF_BYTES: u64 = 16 * 1024;
const PAIR_BYTES: u64 = 64;

/// What follows the bytes of `chunk`.
pub fn tail(address: Address, chunk: &Chunk) -> Vec<u8> {
    let mut tail = chunk::tree(&chunk.bytes);
    tail.extend(codec::encode(&chunk.stamp));
    tail.extend(checksum(address, &tail));
    tail.extend(MARK);
    tail
}

/// The tree and the stamp in a tail.
pub fn parse_tail(address: Address, tail: &[u8]) -> Result<(&[u8], Stamp), DiskError> {
    let parse = || {
        let (checked, sum) = tail.strip_suffix(MARK)?.split_last_chunk()?;
        let (tree, stamp) = checked.split_last_chunk::<STAMP_BYTES>()?;
        (*sum == checksum(address, checked)).then_some((tree, codec::decode(stamp).ok()?))
    };
    parse().ok_or(DiskError::Corrupt)
}

/// Whether `file` is a whole chunk's.
pub fn is_whole(file: &[u8]) -> bool {
    let parts = chunk_len(file.len() as u64).map(|len| file.split_at(len as usize));
    parts.is_some_and(|(bytes, tail)| parse_tail(Address::of_chunk(bytes), tail).is_ok())
}

/// The stamp in a tail that may be damaged elsewhere. Only its signatures can show that it is whole.
pub fn unchecked_stamp(tail: &[u8]) -> Result<Stamp, DiskError> {
    let trailer = tail.last_chunk::<TRAILER_BYTES>().ok_or(DiskError::Corrupt)?;
    codec::decode(&trailer[..STAMP_BYTES]).map_err(|_| DiskError::Corrupt)
}

/// The length of the chunk in a file this long, if there can be one.
pub fn chunk_len(file_len: u64) -> Option<u32> {
    chunk_len_with(STAMP_BYTES, file_len)
}

/// The same for a release whose stamps had another length.
pub fn chunk_len_with(stamp_bytes: usize, file_len: u64) -> Option<u32> {
    let with_tree = file_len.checked_sub((TRAILER_BYTES - STAMP_BYTES + stamp_bytes) as u64)?;
    let pairs = with_tree / (LEAF_BYTES + PAIR_BYTES);
    let len = with_tree - pairs * PAIR_BYTES;
    (len.div_ceil(LEAF_BYTES).max(1) == pairs + 1).then_some(len.try_into().ok()?)
}

fn checksum(address: Address, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    blake3::keyed_hash(&address.0, bytes).as_bytes().as_chunks().0[0]
}
