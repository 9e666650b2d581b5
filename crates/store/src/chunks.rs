//! The chunks in a node's folder.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use sectionstore_protocol::Address;
use sectionstore_protocol::chunk::{Chunk, Slice};
use sectionstore_protocol::disk::DiskError;
use tracing::warn;

use crate::error::is_full;
use crate::{StoreError, chunk_file, files};

/// Chunks leave this much of the disk free, or a sixteenth of a small one, so that the journal
/// can grow for weeks and the node keeps its seat.
const HEADROOM_BYTES: u64 = 64 << 20;

/// One file for each chunk, named with the 64 hex digits of its address. A file gets that name
/// only once it is whole and durable, and every read is checked. Threads may share it.
#[derive(Debug)]
pub struct Chunks {
    dir: PathBuf,
    tmp: PathBuf,
    max_len: usize,
    puts: AtomicU64,
    _lock: Arc<File>,
}

impl Chunks {
    pub(crate) fn new(dir: PathBuf, tmp: PathBuf, max_len: usize, lock: Arc<File>) -> Self {
        Self { dir, tmp, max_len, puts: AtomicU64::new(0), _lock: lock }
    }

    /// The address and length of every chunk. It deletes files whose length no chunk can have.
    pub fn list(&self) -> Result<Vec<(Address, u32)>, StoreError> {
        let list = || {
            let mut chunks = Vec::new();
            for entry in fs::read_dir(&self.dir)? {
                let entry = entry?;
                let name = entry.file_name();
                let Some(address) = name.to_str().and_then(|name| name.parse().ok()) else {
                    continue;
                };
                if let Some(len) = self.chunk_len(entry.metadata()?.len()) {
                    chunks.push((address, len));
                } else {
                    warn!(%address, "deleting a torn chunk");
                    files::remove(&entry.path())?;
                }
            }
            Ok(chunks)
        };
        list().map_err(StoreError::at(&self.dir))
    }

    /// Stores a chunk that has been verified, in place of any file of that name.
    pub fn put(&self, address: Address, chunk: &Chunk) -> Result<(), DiskError> {
        let path = self.path(address);
        if self.free()? < chunk.bytes.len().max(1) as u64 {
            return Err(DiskError::Full);
        }
        let temporary = self.tmp.join(self.puts.fetch_add(1, Ordering::Relaxed).to_string());
        let tail = chunk_file::tail(address, chunk);
        files::replace(&temporary, &path, &[&chunk.bytes, &tail]).map_err(fail(&path))
    }

    /// The bytes of chunks that the disk could still take.
    pub fn free(&self) -> Result<u64, DiskError> {
        let (free, total) = files::space(&self.dir).map_err(fail(&self.dir))?;
        Ok(free.saturating_sub(HEADROOM_BYTES.min(total / 16)))
    }

    /// The length of a chunk, as its file's size gives it. None if it has no file that can be seen.
    pub fn length(&self, address: Address) -> Option<u32> {
        self.chunk_len(fs::metadata(self.path(address)).ok()?.len())
    }

    /// Reads a chunk, and checks all of its file.
    pub fn get(&self, address: Address) -> Result<Chunk, DiskError> {
        let path = self.path(address);
        let (file, file_len, len) = self.open(&path)?;
        let mut bytes = Vec::with_capacity(file_len);
        file.take(file_len as u64).read_to_end(&mut bytes).map_err(fail(&path))?;
        let (data, tail) = bytes.split_at_checked(len as usize).ok_or(DiskError::Corrupt)?;
        let (_, stamp) = chunk_file::parse_tail(address, tail)?;
        if Address::of_chunk(data) != address {
            return Err(DiskError::Corrupt);
        }
        bytes.truncate(len as usize);
        Ok(Chunk { stamp, bytes: bytes.into() })
    }

    /// Reads and checks only the leaves that `range` touches.
    pub fn slice(&self, address: Address, range: &Range<u32>) -> Result<Slice, DiskError> {
        let path = self.path(address);
        let (file, file_len, len) = self.open(&path)?;
        let mut tail = vec![0; file_len - len as usize];
        file.read_exact_at(&mut tail, len.into()).map_err(fail(&path))?;
        let (tree, _) = chunk_file::parse_tail(address, &tail)?;
        Slice::cut(address, file, len, tree, range).map_err(|_| DiskError::Corrupt)
    }

    /// Deletes a chunk, if it is there.
    pub fn delete(&self, address: Address) -> Result<(), DiskError> {
        let path = self.path(address);
        files::remove(&path).and_then(|_| files::sync_parent(&path)).map_err(fail(&path))
    }

    fn path(&self, address: Address) -> PathBuf {
        self.dir.join(address.to_string())
    }

    fn chunk_len(&self, file_len: u64) -> Option<u32> {
        chunk_file::chunk_len(file_len).filter(|len| *len as usize <= self.max_len)
    }

    /// The file, its length and its chunk's length.
    fn open(&self, path: &Path) -> Result<(File, usize, u32), DiskError> {
        let file = File::open(path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => DiskError::Missing,
            _ => fail(path)(error),
        })?;
        let file_len = file.metadata().map_err(fail(path))?.len();
        Ok((file, file_len as usize, self.chunk_len(file_len).ok_or(DiskError::Corrupt)?))
    }
}

/// The protocol needs only the kind of failure, so the cause goes to the log.
fn fail(path: &Path) -> impl Fn(io::Error) -> DiskError {
    move |error| {
        warn!("cannot use {}: {error}", path.display());
        if is_full(&error) { DiskError::Full } else { DiskError::Failed }
    }
}
