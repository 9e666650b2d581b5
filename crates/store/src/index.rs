//! The file `index`, which lists the chunks that the node has stored and has not itself deleted.
//!
//! `chunks/` says what the node has. This says what it *should* have, so that a file that vanishes is
//! still missed after a restart. Only a node that misses a chunk looks for it in the whole section,
//! and tells readers to do so.
//!
//! It is a log of records of one size, each with a checksum. No chunk depends on it: a failure is only
//! logged, a damaged record is skipped, and each start adds the files that it does not list.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use sectionstore_protocol::{Address, Hash};
use tracing::warn;

use crate::files;

/// An address, its chunk's length, and a checksum.
const RECORD: usize = 32 + 4 + 4;
/// In place of the length, for a chunk that the node has deleted.
const DELETED: u32 = u32::MAX;
/// The log is rewritten once it has doubled, and has grown by at least so many records.
const SLACK: u64 = 4096;

#[derive(Debug)]
pub struct Index {
    path: PathBuf,
    temporary: PathBuf,
    /// How many chunks it listed when it was last read. The lock is held to change the file.
    listed: Mutex<u64>,
}

impl Index {
    pub fn new(path: PathBuf, temporary: PathBuf) -> Self {
        Self { path, temporary, listed: Mutex::new(0) }
    }

    /// Adds a chunk. That needs no sync, as the next start would find its file.
    pub fn add(&self, address: Address, len: u32) {
        self.or_warn(self.append(&mut self.lock(), &record(address, len)));
    }

    /// Takes a chunk off durably, and says whether it could. That comes before its file is deleted, or a
    /// power cut could make it look lost.
    pub fn remove(&self, address: Address) -> bool {
        let appended = self.append(&mut self.lock(), &record(address, DELETED));
        self.or_warn(appended.and_then(|file| file.sync_data())).is_some()
    }

    /// Gives the listed chunks that are not among those `found`, and lists all that are.
    pub fn compare(&self, found: impl Iterator<Item = (Address, u32)>) -> Vec<(Address, u32)> {
        let mut listed = self.lock();
        let mut lost = self.or_warn(self.read()).unwrap_or_else(|| {
            // It could never be rewritten either, and would grow with every start.
            self.or_warn(files::replace(&self.temporary, &self.path, &[]));
            BTreeMap::new()
        });
        *listed = lost.len() as u64;
        let new = found.filter(|(address, _)| lost.remove(address).is_none());
        let new = Vec::from_iter(new.flat_map(|(address, len)| record(address, len)));
        if !new.is_empty() {
            self.or_warn(self.append(&mut listed, &new));
        }
        lost.into_iter().collect()
    }

    fn lock(&self) -> MutexGuard<'_, u64> {
        self.listed.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn or_warn<T>(&self, result: io::Result<T>) -> Option<T> {
        result.inspect_err(|error| warn!("cannot use {}: {error}", self.path.display())).ok()
    }

    fn read(&self) -> io::Result<BTreeMap<Address, u32>> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            bytes => bytes?,
        };
        let mut chunks = BTreeMap::new();
        for (address, len) in bytes.as_chunks().0.iter().filter_map(parse) {
            match len {
                DELETED => chunks.remove(&address),
                _ => chunks.insert(address, len),
            };
        }
        Ok(chunks)
    }

    fn append(&self, listed: &mut u64, records: &[u8]) -> io::Result<File> {
        let count = fs::metadata(&self.path).map_or(0, |file| file.len() / RECORD as u64);
        if count > *listed * 2 + SLACK {
            // If that fails, as on a full disk, the next try comes after another doubling.
            *listed = self.or_warn(self.rewrite()).unwrap_or(count);
        }
        let mut file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        // A record that a crash or a full disk has cut short is written over.
        file.seek(SeekFrom::Start(file.metadata()?.len() / RECORD as u64 * RECORD as u64))?;
        file.write_all(records).map(|()| file)
    }

    /// Leaves one record for each listed chunk, and says how many those are.
    fn rewrite(&self) -> io::Result<u64> {
        let chunks = self.read()?;
        let bytes = Vec::from_iter(chunks.iter().flat_map(|(address, len)| record(*address, *len)));
        files::replace(&self.temporary, &self.path, &[&bytes])?;
        Ok(chunks.len() as u64)
    }
}

fn record(address: Address, len: u32) -> [u8; RECORD] {
    let mut record = [0; RECORD];
    record[..32].copy_from_slice(&address.0);
    record[32..36].copy_from_slice(&len.to_le_bytes());
    record[36..].copy_from_slice(&Hash::of("index", &(address, len)).0[..4]);
    record
}

fn parse(bytes: &[u8; RECORD]) -> Option<(Address, u32)> {
    let (address, rest) = bytes.split_first_chunk()?;
    let (address, len) = (Address(*address), u32::from_le_bytes(*rest.first_chunk()?));
    (record(address, len) == *bytes).then_some((address, len))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn index(dir: &tempfile::TempDir) -> Index {
        Index::new(dir.path().join("index"), dir.path().join("temporary"))
    }

    #[test]
    fn damage_to_the_index_costs_only_the_records_that_it_touches() {
        let dir = tempfile::tempdir().unwrap();
        let (index, chunk) = (index(&dir), |n| (Address([n; 32]), u32::from(n)));
        index.compare((1..=3).map(chunk));
        let mut bytes = fs::read(&index.path).unwrap();
        bytes[RECORD + 1] ^= 1;
        bytes.extend([0; RECORD + 7]);
        fs::write(&index.path, bytes).unwrap();
        index.add(chunk(4).0, 4);
        assert_eq!(index.compare([].into_iter()), [1, 3, 4].map(chunk));
    }

    #[test]
    fn the_index_stays_small_and_keeps_what_is_lost() {
        let dir = tempfile::tempdir().unwrap();
        let (index, [lost, deleted, kept]) = (index(&dir), [1, 2, 3].map(|n| Address([n; 32])));
        index.add(lost, 1);
        index.add(deleted, 2);
        index.remove(deleted);
        (0..3 * SLACK).for_each(|_| index.add(kept, 3));
        assert!(fs::metadata(&index.path).unwrap().len() < (SLACK + 10) * RECORD as u64);
        assert_eq!(index.compare([(kept, 3)].into_iter()), [(lost, 1)]);
    }
}
