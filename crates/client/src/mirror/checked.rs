//! The index's file, in which each block has a checksum. Everything here blocks.
//!
//! redb checks its own only after a crash. It believes a page that has rotted since, or panics on it. Checking the
//! whole index at each start would make every run as slow as the mirror is large, so a block is checked as it is read.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;

use redb::{BackendError, StorageBackend};
use sectionstore_os::FileExt;
use sha2::{Digest, Sha256};

/// One of redb's pages.
const BLOCK: usize = 4096;
/// It comes first, and so shares a sector with redb's header, which is all that is ever overwritten while in use.
const SUM: usize = 8;
const STORED: usize = SUM + BLOCK;

/// A commit must have two phases here, as a block that a crash has left unwritten reads as damage.
#[derive(Debug)]
pub(super) struct Checked(File);

fn sum(number: u64, block: &[u8]) -> [u8; SUM] {
    let hash = Sha256::new().chain_update(number.to_le_bytes()).chain_update(block).finalize();
    *hash.first_chunk().expect("a hash is longer")
}

/// The numbers of the blocks with these bytes, and where those lie within the blocks.
fn blocks(offset: u64, len: usize) -> (Range<u64>, Range<usize>) {
    let start = (offset % BLOCK as u64) as usize;
    (offset / BLOCK as u64..(offset + len as u64).div_ceil(BLOCK as u64), start..start + len)
}

impl Checked {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    /// A block that nobody has written passes only if it `may_be_new`.
    fn load(&self, numbers: Range<u64>, may_be_new: bool) -> io::Result<Vec<u8>> {
        let damaged = || io::Error::new(ErrorKind::InvalidData, "it is damaged");
        let mut stored = vec![0; (numbers.end - numbers.start) as usize * STORED];
        let read = self.0.read_exact_at(&mut stored, numbers.start * STORED as u64);
        read.map_err(|it| if it.kind() == ErrorKind::UnexpectedEof { damaged() } else { it })?;
        let mut bytes = Vec::with_capacity(stored.len());
        for (number, stored) in numbers.zip(stored.chunks(STORED)) {
            let (own, block) = stored.split_at(SUM);
            if own != sum(number, block) && !(may_be_new && stored == [0; STORED]) {
                return Err(damaged());
            }
            bytes.extend(block);
        }
        Ok(bytes)
    }
}

impl StorageBackend for Checked {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.metadata()?.len().div_ceil(STORED as u64) * BLOCK as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let (numbers, within) = blocks(offset, out.len());
        out.copy_from_slice(&self.load(numbers, false)?[within]);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.0.set_len(len.div_ceil(BLOCK as u64) * STORED as u64)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.sync_data()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let (numbers, within) = blocks(offset, data.len());
        let mut whole = Vec::new();
        if within.start > 0 || !within.end.is_multiple_of(BLOCK) {
            whole = self.load(numbers.clone(), true)?;
            whole[within].copy_from_slice(data);
        }
        let (data, mut stored) = (if whole.is_empty() { data } else { &whole }, Vec::new());
        for (number, block) in numbers.clone().zip(data.chunks(BLOCK)) {
            stored.extend(sum(number, block));
            stored.extend(block);
        }
        Ok(self.0.write_all_at(&stored, numbers.start * STORED as u64)?)
    }
}
