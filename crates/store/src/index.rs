//! The file `index`, which lists the chunks that the node has stored and has not itself deleted.
//!
//! `chunks/` says what the node has. This says what it *should* have, so that a file that vanishes is
//! still missed after a restart. Only a node that misses a chunk looks for it in the whole section,
//! and tells readers to do so.
//!
//! It keeps each chunk's stamp too. With that, the last node that remembers a chunk can show an audit that
//! it has not made it up.
//!
//! It is a log of records of one size, each with a checksum. No chunk depends on it: a failure is only
//! logged, a damaged record is skipped, and each start adds the files that it does not list.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use sectionstore_protocol::{Address, Hash, Stamp, codec};
use tracing::warn;

use crate::chunk_file::STAMP_BYTES;
use crate::files;

/// An address, its chunk's length, its stamp or zeros, and a checksum.
const RECORD: usize = 32 + 4 + STAMP_BYTES + 4;
/// In place of the length, for a chunk that the node has deleted.
const DELETED: u32 = u32::MAX;
/// The log is rewritten once it has two records for each listed chunk, and so many more.
const SLACK: u64 = 512;

#[derive(Debug)]
pub struct Index {
    path: PathBuf,
    temporary: PathBuf,
    /// The lock is held to use the file.
    log: Mutex<Log>,
}

/// What the file says, but for the stamps. It is empty until [`Index::compare`].
#[derive(Debug, Default)]
struct Log {
    chunks: BTreeMap<Address, Listed>,
    /// How many records it had when a rewrite last failed, as on a full disk.
    failed_at: u64,
}

#[derive(Clone, Copy, Debug)]
struct Listed {
    /// The number of its last record.
    at: u64,
    len: u32,
    has_stamp: bool,
}

struct Record {
    address: Address,
    len: u32,
    stamp: Option<Stamp>,
}

impl Index {
    pub fn new(path: PathBuf, temporary: PathBuf) -> Self {
        Self { path, temporary, log: Mutex::default() }
    }

    /// Adds a chunk. That needs no sync, as the next start would find its file.
    pub fn add(&self, address: Address, len: u32, stamp: Stamp) {
        self.or_warn(self.append(&mut self.lock(), [Record { address, len, stamp: Some(stamp) }]));
    }

    /// Adds the stamp of a chunk that is listed without one. A start lists files so, as to open them all
    /// could take hours. It is for reads, and so leaves it to a later one if the index is busy.
    ///
    /// It writes in place, as the disk may be full. If a crash tears the record, the next start lists the file anew.
    pub fn complete(&self, address: Address, stamp: Stamp) {
        let fill_in = |&Listed { at, len, .. }: &Listed| {
            let mut file = File::options().read(true).write(true).open(&self.path)?;
            if Record::read(&mut file, at, address)?.is_some_and(|it| it.len == len) {
                file.seek(SeekFrom::Start(at * RECORD as u64))?;
                file.write_all(&Record { address, len, stamp: Some(stamp) }.bytes())?;
            }
            Ok(())
        };
        if let Ok(mut log) = self.log.try_lock()
            && let Some(listed) = log.chunks.get_mut(&address).filter(|it| !it.has_stamp)
        {
            listed.has_stamp = self.or_warn(fill_in(listed)).is_some();
        }
    }

    /// Takes a chunk off durably, and says whether it could. That comes before its file is deleted, or a
    /// power cut could make it look lost.
    pub fn remove(&self, address: Address) -> bool {
        let appended =
            self.append(&mut self.lock(), [Record { address, len: DELETED, stamp: None }]);
        self.or_warn(appended.and_then(|file| file.sync_data())).is_some()
    }

    /// The stamp with which a chunk is listed.
    pub fn stamp(&self, address: Address) -> io::Result<Option<Stamp>> {
        let log = self.lock();
        let Some(listed) = log.chunks.get(&address) else { return Ok(None) };
        Ok(Record::read(&mut File::open(&self.path)?, listed.at, address)?.and_then(|it| it.stamp))
    }

    /// Gives the listed chunks that are not among those `found`, and lists all that are.
    pub fn compare(&self, found: impl Iterator<Item = (Address, u32)>) -> Vec<(Address, u32)> {
        let mut log = self.lock();
        *log = self.or_warn(self.read()).unwrap_or_else(|| {
            // It could never be rewritten either, and would grow with every start.
            self.or_warn(files::replace(&self.temporary, &self.path, &[]));
            Log::default()
        });
        let mut lost =
            BTreeMap::from_iter(log.chunks.iter().map(|(address, it)| (*address, it.len)));
        let new = Vec::from_iter(found.filter(|(address, _)| lost.remove(address).is_none()));
        if !new.is_empty() {
            let new = new.into_iter().map(|(address, len)| Record { address, len, stamp: None });
            self.or_warn(self.append(&mut log, new));
        }
        lost.into_iter().collect()
    }

    fn lock(&self) -> MutexGuard<'_, Log> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn or_warn<T>(&self, result: io::Result<T>) -> Option<T> {
        result.inspect_err(|error| warn!("cannot use {}: {error}", self.path.display())).ok()
    }

    fn count(&self) -> u64 {
        self.path.metadata().map_or(0, |file| file.len() / RECORD as u64)
    }

    /// Shows each sound record with its number. The file is too large to be held in memory.
    fn scan(&self, mut show: impl FnMut(u64, Record) -> io::Result<()>) -> io::Result<()> {
        let mut file = match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => BufReader::new(file?),
        };
        let mut bytes = [0; RECORD];
        (0..file.get_ref().metadata()?.len() / RECORD as u64).try_for_each(|at| {
            file.read_exact(&mut bytes)?;
            Record::parse(&bytes).map_or(Ok(()), |record| show(at, record))
        })
    }

    fn read(&self) -> io::Result<Log> {
        let mut log = Log::default();
        self.scan(|at, record| {
            log.note(at, &record);
            Ok(())
        })?;
        Ok(log)
    }

    fn append(&self, log: &mut Log, records: impl IntoIterator<Item = Record>) -> io::Result<File> {
        let count = self.count();
        if count > log.failed_at.max(log.chunks.len() as u64) * 2 + SLACK
            && self.or_warn(self.rewrite(log)).is_none()
        {
            log.failed_at = count;
        }
        let mut file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        // A record that a crash or a full disk has cut short is written over.
        let count = file.metadata()?.len() / RECORD as u64;
        file.seek(SeekFrom::Start(count * RECORD as u64))?;
        for (at, record) in (count..).zip(records) {
            file.write_all(&record.bytes())?;
            log.note(at, &record);
        }
        Ok(file)
    }

    /// Leaves one record for each listed chunk.
    fn rewrite(&self, log: &mut Log) -> io::Result<()> {
        let (old, mut new) = (self.read()?, Log::default());
        let file = files::stage(&self.temporary, &[])?;
        let mut copy = || {
            let mut writer = BufWriter::new(&file);
            self.scan(|at, record| {
                if old.chunks.get(&record.address).is_none_or(|listed| listed.at != at) {
                    return Ok(());
                }
                new.note(new.chunks.len() as u64, &record);
                writer.write_all(&record.bytes())
            })?;
            writer.flush()
        };
        copy().or_else(|error| files::remove(&self.temporary).and(Err(error)))?;
        files::commit(file, &self.temporary, || {
            let renamed = files::rename(&self.temporary, &self.path);
            // The new file may have the name although its folder could not be synced.
            if !self.temporary.exists() {
                *log = new;
            }
            renamed
        })
    }
}

impl Log {
    fn note(&mut self, at: u64, &Record { address, len, ref stamp }: &Record) {
        match len {
            DELETED => self.chunks.remove(&address),
            _ => self.chunks.insert(address, Listed { at, len, has_stamp: stamp.is_some() }),
        };
    }
}

impl Record {
    fn bytes(&self) -> Vec<u8> {
        let stamp = self.stamp.as_ref().map_or(vec![0; STAMP_BYTES], codec::encode);
        let mut bytes = [&self.address.0[..], &self.len.to_le_bytes(), &stamp].concat();
        bytes.extend(checksum(&bytes));
        bytes
    }

    /// The one with the number `at`, if it is sound and for `address`. The file may have been made anew.
    fn read(file: &mut File, at: u64, address: Address) -> io::Result<Option<Self>> {
        let mut bytes = [0; RECORD];
        file.seek(SeekFrom::Start(at * RECORD as u64))?;
        file.read_exact(&mut bytes)?;
        Ok(Self::parse(&bytes).filter(|it| it.address == address))
    }

    fn parse(bytes: &[u8; RECORD]) -> Option<Self> {
        let (checked, _) = bytes.split_last_chunk().filter(|(it, sum)| checksum(it) == **sum)?;
        let (address, rest) = checked.split_first_chunk()?;
        let (len, stamp) = rest.split_first_chunk()?;
        let stamp = (*stamp != [0; STAMP_BYTES]).then(|| codec::decode(stamp).ok()).flatten();
        Some(Self { address: Address(*address), len: u32::from_le_bytes(*len), stamp })
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    Hash::of("index", &bytes).0.as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use std::fs;

    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    fn index(dir: &tempfile::TempDir) -> Index {
        Index::new(dir.path().join("index"), dir.path().join("temporary"))
    }

    fn stamp(address: Address) -> Stamp {
        let cast = Cast::new(Params::default());
        cast.grant().stamp(&cast.network, address)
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
        index.add(chunk(4).0, 4, stamp(chunk(4).0));
        assert_eq!(index.compare([].into_iter()), [1, 3, 4].map(chunk));
    }

    #[test]
    fn the_index_stays_small_and_keeps_what_is_lost() {
        let dir = tempfile::tempdir().unwrap();
        let (index, chunks) = (index(&dir), [1, 2, 3].map(|n| Address([n; 32])));
        let ([lost, deleted, kept], stamps) = (chunks, chunks.map(stamp));
        index.add(deleted, 2, stamps[1]);
        index.add(lost, 1, stamps[0]);
        index.remove(deleted);
        (0..3 * SLACK).for_each(|_| index.add(kept, 3, stamps[2]));
        assert!(fs::metadata(&index.path).unwrap().len() < (SLACK + 10) * RECORD as u64);
        let listed = chunks.map(|address| index.stamp(address).unwrap());
        assert_eq!(listed, [Some(stamps[0]), None, Some(stamps[2])]);
        assert_eq!(index.compare([(kept, 3)].into_iter()), [(lost, 1)]);
    }
}
