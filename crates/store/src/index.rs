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

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use sectionstore_os::FileExt;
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

/// What it takes to find a record, in about ten bytes for each. It is empty until [`Index::compare`].
#[derive(Debug, Default)]
struct Log {
    /// The [`tag`] of each record, with the record's number.
    tags: BTreeSet<(u32, u32)>,
    /// No record that they name has this number or a higher one.
    end: u32,
    /// The tags of those that list a chunk without its stamp.
    stampless: BTreeSet<u32>,
    /// About how many records a rewrite would drop.
    spent: u64,
}

/// A chunk's address, the number of its last record, and its length.
type Listed = (Address, u32, u32);

struct Record {
    address: Address,
    len: u32,
    stamp: [u8; STAMP_BYTES],
}

const NO_STAMP: [u8; STAMP_BYTES] = [0; STAMP_BYTES];

impl Index {
    pub fn new(path: PathBuf, temporary: PathBuf) -> Self {
        Self { path, temporary, log: Mutex::default() }
    }

    /// Adds a chunk. That needs no sync, as the next start would find its file.
    pub fn add(&self, address: Address, len: u32, stamp: Stamp) {
        let mut log = self.lock();
        let is_listed = log.candidates(&address).next().is_some();
        log.spent += u64::from(is_listed);
        self.or_warn(self.append(&mut log, [Record::new(address, len, stamp)]));
    }

    /// Adds the stamp of a chunk that is listed without one. A start lists files so, as to open them all
    /// could take hours. It is for reads, and so leaves it to a later one if the index is busy.
    ///
    /// It writes in place, as the disk may be full. If a crash tears the record, the next start lists the file anew.
    pub fn complete(&self, address: Address, stamp: Stamp) {
        let fill_in = |log: &Log| {
            if let Some((at, Record { len, .. })) = self.find(log, address)? {
                let mut file = File::options().write(true).open(&self.path)?;
                file.seek(SeekFrom::Start(at * RECORD as u64))?;
                file.write_all(&Record::new(address, len, stamp).bytes())?;
            }
            Ok(())
        };
        if let Ok(mut log) = self.log.try_lock()
            && log.stampless.contains(&tag(&address))
            && self.or_warn(fill_in(&log)).is_some()
        {
            log.stampless.remove(&tag(&address));
        }
    }

    /// Takes a chunk off durably, and says whether it could. That comes before its file is deleted, or a
    /// power cut could make it look lost.
    pub fn remove(&self, address: Address) -> bool {
        let appended = {
            let mut log = self.lock();
            log.spent += 2;
            self.append(&mut log, [Record { address, len: DELETED, stamp: NO_STAMP }])
        };
        self.or_warn(appended.and_then(|file| file.sync_data())).is_some()
    }

    /// The stamp with which a chunk is listed.
    pub fn stamp(&self, address: Address) -> io::Result<Option<Stamp>> {
        let record = self.find(&self.lock(), address)?.filter(|(_, it)| it.stamp != NO_STAMP);
        Ok(record.and_then(|(_, record)| codec::decode(&record.stamp).ok()))
    }

    /// The record that lists a chunk, and its number.
    fn find(&self, log: &Log, address: Address) -> io::Result<Option<(u64, Record)>> {
        let mut bytes = [0; RECORD];
        for at in log.candidates(&address) {
            File::open(&self.path)?.read_exact_at(&mut bytes, at * RECORD as u64)?;
            // Another chunk may have the same tag, or the file may have been made anew.
            if let Some(record) = Record::parse(&bytes).filter(|it| it.address == address) {
                return Ok((record.len != DELETED).then_some((at, record)));
            }
        }
        Ok(None)
    }

    /// Gives the listed chunks that are not among those `found`, and lists all that are.
    pub fn compare(&self, found: impl Iterator<Item = (Address, u32)>) -> Vec<(Address, u32)> {
        let mut log = self.lock();
        let listed;
        (*log, listed) = self.or_warn(self.read()).unwrap_or_else(|| {
            // It could never be rewritten either, and would grow with every start.
            self.or_warn(files::replace(&self.temporary, &self.path, &[]));
            Default::default()
        });
        let (mut is_lost, mut new) = (vec![true; listed.len()], Vec::new());
        for (address, len) in found {
            match listed.binary_search_by(|it| it.0.cmp(&address)) {
                Ok(at) => is_lost[at] = false,
                Err(_) => new.push((address, len)),
            }
        }
        if !new.is_empty() {
            let new =
                new.into_iter().map(|(address, len)| Record { address, len, stamp: NO_STAMP });
            self.or_warn(self.append(&mut log, new));
        }
        let lost = listed.iter().zip(is_lost).filter(|(_, is_lost)| *is_lost);
        lost.map(|(&(address, _, len), _)| (address, len)).collect()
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
            file => BufReader::with_capacity(1 << 16, file?),
        };
        let mut bytes = [0; RECORD];
        (0..file.get_ref().metadata()?.len() / RECORD as u64).try_for_each(|at| {
            file.read_exact(&mut bytes)?;
            Record::parse(&bytes).map_or(Ok(()), |record| show(at, record))
        })
    }

    /// Also gives the listed chunks, in order.
    fn read(&self) -> io::Result<(Log, Vec<Listed>)> {
        let (mut log, mut listed) = (Log::default(), Vec::new());
        self.scan(|at, record| {
            log.note_stamp(&record);
            listed.push((record.address, at as u32, record.len));
            Ok(())
        })?;
        // Built in one go, the set has no gaps in its nodes.
        log.tags = listed.iter().map(|(address, at, _)| (tag(address), *at)).collect();
        log.end = listed.last().map_or(0, |(_, at, _)| at + 1);
        listed.sort_unstable_by(|one, other| one.0.cmp(&other.0).then(other.1.cmp(&one.1)));
        listed.dedup_by_key(|it| it.0);
        listed.retain(|it| it.2 != DELETED);
        log.spent = self.count().saturating_sub(listed.len() as u64);
        Ok((log, listed))
    }

    fn append(&self, log: &mut Log, records: impl IntoIterator<Item = Record>) -> io::Result<File> {
        if 2 * log.spent > self.count() + SLACK {
            // One that fails, as on a full disk, is tried again only after as many more.
            self.or_warn(self.rewrite(log));
            log.spent = 0;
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
        let (listed, mut new) = (self.read()?.1, Log::default());
        let file = files::stage(&self.temporary, &[])?;
        let mut copy = || {
            let mut writer = BufWriter::new(file.file());
            self.scan(|at, record| {
                if listed.binary_search(&(record.address, at as u32, record.len)).is_err() {
                    return Ok(());
                }
                new.note(new.end.into(), &record);
                writer.write_all(&record.bytes())
            })?;
            writer.flush()
        };
        copy()?;
        file.finish(|_| {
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
    /// The numbers of the records that may be about `address`, the latest first.
    fn candidates(&self, address: &Address) -> impl Iterator<Item = u64> {
        let same = self.tags.range((tag(address), 0)..=(tag(address), u32::MAX));
        same.rev().map(|(_, at)| u64::from(*at))
    }

    fn note(&mut self, at: u64, record: &Record) {
        let at = at as u32;
        // Another program has cut the file short, or deleted it.
        if at < self.end {
            self.tags.retain(|(_, earlier)| *earlier < at);
        }
        self.tags.insert((tag(&record.address), at));
        self.end = at + 1;
        self.note_stamp(record);
    }

    fn note_stamp(&mut self, record: &Record) {
        if record.len != DELETED && record.stamp == NO_STAMP {
            self.stampless.insert(tag(&record.address));
        }
    }
}

/// A node's chunks share their first bits.
fn tag(address: &Address) -> u32 {
    u32::from_le_bytes(address.0.as_chunks().0[7])
}

impl Record {
    fn new(address: Address, len: u32, stamp: Stamp) -> Self {
        Self { address, len, stamp: codec::encode(&stamp).try_into().expect("all are as long") }
    }

    fn bytes(&self) -> Vec<u8> {
        let mut bytes = [&self.address.0[..], &self.len.to_le_bytes(), &self.stamp].concat();
        bytes.extend(checksum(&bytes));
        bytes
    }

    fn parse(bytes: &[u8; RECORD]) -> Option<Self> {
        let (checked, _) = bytes.split_last_chunk().filter(|(it, sum)| checksum(it) == **sum)?;
        let (address, rest) = checked.split_first_chunk()?;
        let (len, stamp) = rest.split_first_chunk()?;
        Some(Self {
            address: Address(*address),
            len: u32::from_le_bytes(*len),
            stamp: stamp.try_into().ok()?,
        })
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    // A slice has the same encoding, but gets it byte by byte.
    Hash::of("index", &Bytes::copy_from_slice(bytes)).0.as_chunks().0[0]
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
    fn chunks_with_the_same_tag_keep_their_own_records() {
        let dir = tempfile::tempdir().unwrap();
        let (index, chunks) = (index(&dir), [0, 1, 2].map(|bit| Address([7; 32]).flip(bit)));
        chunks.iter().for_each(|chunk| index.add(*chunk, 1, stamp(*chunk)));
        index.remove(chunks[1]);
        let listed = chunks.map(|address| index.stamp(address).unwrap());
        assert_eq!(listed, [Some(stamp(chunks[0])), None, Some(stamp(chunks[2]))]);
    }

    #[test]
    fn the_index_finds_what_a_map_would_through_restarts_rewrites_and_the_loss_of_its_file() {
        let chunks = Vec::from_iter((0..40).map(|n| Address([n / 2; 32]).flip(n % 2)));
        let stamps = Vec::from_iter(chunks.iter().copied().map(stamp));
        for seed in 0..4u32 {
            let dir = tempfile::tempdir().unwrap();
            let (index, mut model) = (index(&dir), [None; 40]);
            for step in 0..1500u32 {
                let [dice, at, other, ..] = Hash::of("step", &(seed, step)).0.map(usize::from);
                let (at, other) = (at % 40, other % 40);
                match dice {
                    0 if seed == 0 && fs::remove_file(&index.path).is_ok() => model = [None; 40],
                    1..4 => _ = index.compare([].into_iter()),
                    _ => {}
                }
                model[at] = (dice < 250).then_some(stamps[at]);
                match model[at] {
                    Some(stamp) => index.add(chunks[at], 1, stamp),
                    None => assert!(index.remove(chunks[at])),
                }
                assert_eq!(index.stamp(chunks[other]).unwrap(), model[other], "{seed}, {step}");
            }
        }
    }

    #[test]
    fn the_checksum_is_that_of_earlier_releases() {
        let bytes = &[200u8; RECORD - 4][..];
        assert_eq!(checksum(bytes), Hash::of("index", &bytes).0[..4]);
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
