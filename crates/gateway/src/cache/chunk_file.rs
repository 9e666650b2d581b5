//! A cached chunk as a file: its bytes, the inner nodes of its hash tree, and its length in four bytes.
//!
//! Nothing in a file is trusted. A read checks what it gives against the chunk's address, with the code
//! that checks a node's answer. So files are never synced, and this format needs no version: a file that
//! a power cut has torn, or that another version wrote, is merely refused.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use sectionstore_os::{FileExt, Unmapped};
use sectionstore_protocol::chunk::{self, Slice};
use sectionstore_protocol::{Address, Params};

/// Twice the largest chunk of any network, so that a damaged file cannot claim much memory.
const MOST_BYTES: u64 = 2 * 1024 * Params::MAX_CHUNK_KIB as u64;
const TRAILER_BYTES: u64 = size_of::<u32>() as u64;

pub(super) fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.write_all(&[&chunk::tree(bytes)[..], &(bytes.len() as u32).to_le_bytes()].concat())
}

/// The chunk of `address`, or a range of it. Only that range's leaves are read.
pub(super) fn read(path: &Path, address: Address, range: Option<Range<u32>>) -> io::Result<Bytes> {
    let file = File::open(path)?;
    let size = file.metadata()?.len();
    let end = size.checked_sub(TRAILER_BYTES).filter(|_| size <= MOST_BYTES).ok_or_else(damaged)?;
    let mut len = [0; TRAILER_BYTES as usize];
    file.read_exact_at(&mut len, end)?;
    let len = u32::from_le_bytes(len);
    let tree_bytes = end.checked_sub(len.into()).ok_or_else(damaged)?;
    let read_at = |at: u64, count: u64| {
        let mut bytes = vec![0; count as usize];
        file.read_exact_at(&mut bytes, at).map(|()| bytes)
    };
    let Some(range) = range else {
        let bytes = read_at(0, len.into())?;
        return (Address::of_chunk(&bytes) == address).then(|| bytes.into()).ok_or_else(damaged);
    };
    let slice =
        Slice::cut(address, Unmapped(&file), len, &read_at(len.into(), tree_bytes)?, &range);
    slice.and_then(|slice| slice.verify(address, &range)).map_err(|_| damaged())
}

/// The length of the chunk in a file of this size, unless that is damaged.
pub(super) fn chunk_len(file_bytes: u64) -> u32 {
    // Each leaf but the first adds a node of two hashes to the tree.
    let (leaf, node) = (u64::from(chunk::LEAF_BYTES), 64);
    let bytes = file_bytes.clamp(TRAILER_BYTES, MOST_BYTES) - TRAILER_BYTES;
    (bytes - bytes.saturating_sub(1) / (leaf + node) * node) as u32
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "its bytes do not match its name")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_any_chunk_size_reads_back_and_shows_its_length() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let most = 1024 * u32::from(Params::MAX_CHUNK_KIB);
        for len in [0, 1, chunk::LEAF_BYTES, chunk::LEAF_BYTES + 1, 1 << 20, most] {
            let bytes = vec![7; len as usize];
            write(file.path(), &bytes).unwrap();
            assert_eq!(chunk_len(file.as_file().metadata().unwrap().len()), len);
            assert!(read(file.path(), Address::of_chunk(&bytes), None).unwrap() == bytes);
        }
    }
}
