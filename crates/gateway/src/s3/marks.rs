//! The table of [dates](super::dates), and the differences of one version. Each overflows into temporary files.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use sectionstore_client::{Difference, Error, Link};
use sectionstore_os::FileExt;
use sectionstore_protocol::{Hash, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::dates::{next_second, way_to};

/// So many take about 60 MB of memory. In a file they take 30 MB, and 3 MB of memory.
pub(super) const MOST_MARKS: usize = if cfg!(test) { 500 } else { 250_000 };
const MOST_FILES: usize = 64;
/// Of the folders that one path has lost, a new path in it may have to look into each.
const MOST_FOLDERS: usize = 4;
const DIFFERENCES_AT_ONCE: usize = MOST_MARKS / 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Mark {
    /// The last version that has changed this path as a whole, its time, and what it has put there.
    pub change: Option<(u64, u64, Option<Link>)>,
    /// The latest time of any change at this path or under it.
    pub latest: u64,
    /// The latest time of anything that has been removed here.
    pub gone: u64,
    /// The last folders that have gone from here, each with the latest time in it. One with no link may have had any path.
    pub folders: Box<[(u64, Option<Link>)]>,
    pub skips: Skips,
}

impl Mark {
    pub fn add_folder(&mut self, time: u64, folder: Option<Link>) {
        let mut all = Vec::from(std::mem::take(&mut self.folders));
        all.push((time, folder));
        if all.len() > MOST_FOLDERS {
            let (oldest, _) = all.remove(0);
            all[0] = (all[0].0.max(oldest), None);
        }
        self.folders = all.into();
    }
}

/// Lets versions that are behind a path's time move it on to the next second, but only as often as seconds pass.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Skips {
    /// The next may be at this time, by the fastest clock that has taken one.
    next: u64,
    /// The same for a slower clock, which takes its skips out of the faster one's.
    next_slower: u64,
    /// The own times of the last versions.
    last: [u64; 2],
}

impl Skips {
    /// Says whether a version with this `time` may have one.
    pub fn take(&mut self, time: u64) -> bool {
        let is_slower = time.saturating_add(1000) < self.next;
        let is_in_a_burst = self.last.iter().any(|it| it.abs_diff(time) < 1000);
        if time >= self.next {
            self.next = next_second(time);
        } else if is_slower && time >= self.next_slower && !is_in_a_burst {
            (self.next, self.next_slower) = (self.next.saturating_add(1000), next_second(time));
        } else {
            return false;
        }
        true
    }

    /// For each version, after any [`Self::take`].
    pub fn note(&mut self, time: u64) {
        self.last = [time, self.last[0]];
    }
}

/// By path, with composed accents.
#[derive(Clone, Default)]
pub(super) struct Marks {
    recent: HashMap<String, Mark>,
    /// The oldest first.
    files: Vec<Arc<MarkFile>>,
}

struct MarkFile {
    file: File,
    /// The start of each path's hash, and its mark's offset and length, sorted.
    index: Vec<([u8; 4], u32, u32)>,
    has_failed: AtomicBool,
}

fn key(path: &str) -> (Hash, [u8; 4]) {
    let hash @ Hash([a, b, c, d, ..]) = Hash::of("mark", path);
    (hash, [a, b, c, d])
}

fn read<T: DeserializeOwned>(file: &File, offset: u64, len: usize) -> io::Result<T> {
    let mut bytes = vec![0; len];
    file.read_exact_at(&mut bytes, offset)?;
    codec::decode(&bytes).map_err(io::Error::other)
}

fn temporary(cause: io::Error) -> Error {
    Error::Io { path: std::env::temp_dir(), cause: Arc::new(cause) }
}

impl Marks {
    fn get(&self, path: &str) -> Result<Option<Mark>, Error> {
        let mut older = self.files.iter().rev().filter_map(|file| {
            let found = file.get(path).inspect_err(|_| file.has_failed.store(true, Relaxed));
            found.map_err(temporary).transpose()
        });
        self.recent.get(path).cloned().map(Ok).or_else(|| older.next()).transpose()
    }

    /// Those of the top, of each folder on the way to `path`, and of `path`.
    pub fn on_the_way<'a>(&self, path: &'a str) -> Result<Vec<(&'a str, Mark)>, Error> {
        let found = |at| Some(self.get(at).transpose()?.map(|mark| (at, mark)));
        way_to(path).filter_map(found).collect()
    }

    pub fn entry(&mut self, path: &str) -> Result<&mut Mark, Error> {
        let known = self.get(path)?.unwrap_or_default();
        Ok(self.recent.entry(path.to_owned()).or_insert(known))
    }

    /// Whether a temporary file has failed, so that all must be found again.
    pub fn is_damaged(&self) -> bool {
        self.files.iter().any(|file| file.has_failed.load(Relaxed))
    }

    /// Forgets all but the top's.
    pub fn clear(&mut self) {
        self.recent.retain(|path, _| path.is_empty());
        self.files.clear();
    }

    /// Makes room for so many `more`. Says whether the table takes that many.
    pub async fn reserve(&mut self, more: usize) -> Result<bool, Error> {
        if self.recent.len() + more <= MOST_MARKS {
            return Ok(true);
        } else if self.files.len() >= MOST_FILES {
            return Ok(false);
        }
        let top = HashMap::from([(String::new(), self.get("")?.unwrap_or_default())]);
        let marks = std::mem::replace(&mut self.recent, top);
        let file = tokio::task::spawn_blocking(|| MarkFile::write(marks)).await;
        self.files.push(file.map_err(|_| Error::Closed)?.map_err(temporary)?.into());
        Ok(true)
    }
}

impl MarkFile {
    fn write(marks: HashMap<String, Mark>) -> io::Result<Self> {
        let (mut out, mut offset) = (BufWriter::new(tempfile::tempfile()?), 0);
        let mut index = Vec::with_capacity(marks.len());
        for (path, mark) in marks {
            let (hash, start) = key(&path);
            let row = codec::encode(&(hash, mark));
            out.write_all(&row)?;
            index.push((start, offset, row.len() as u32));
            offset += row.len() as u32;
        }
        index.sort_unstable();
        Ok(Self { file: out.into_inner()?, index, has_failed: false.into() })
    }

    fn get(&self, path: &str) -> io::Result<Option<Mark>> {
        let (hash, start) = key(path);
        let rest = &self.index[self.index.partition_point(|row| row.0 < start)..];
        for (_, offset, len) in rest.iter().take_while(|row| row.0 == start) {
            let (own, mark): (Hash, Mark) = read(&self.file, (*offset).into(), *len as usize)?;
            if own == hash {
                return Ok(Some(mark));
            }
        }
        Ok(None)
    }
}

/// Differences in their order.
pub(super) struct Batches {
    /// Or why it lacks a batch.
    file: io::Result<File>,
    lens: Vec<usize>,
    last: Vec<(String, Option<Link>, Option<Link>)>,
}

impl Batches {
    pub fn new() -> Self {
        Self { file: tempfile::tempfile(), lens: Vec::new(), last: Vec::new() }
    }

    pub fn push(&mut self, Difference { path, old, new }: Difference) {
        self.last.push((path, old, new));
        if self.last.len() >= DIFFERENCES_AT_ONCE {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let batch = codec::encode(&std::mem::take(&mut self.last));
        self.lens.push(batch.len());
        if let Ok(Err(cause)) = self.file.as_mut().map(|file| file.write_all(&batch)) {
            self.file = Err(cause);
        }
    }

    pub fn finish(mut self) -> Result<impl Iterator<Item = Result<Vec<Difference>, Error>>, Error> {
        self.flush();
        let (file, mut offset) = (self.file.map_err(temporary)?, 0);
        Ok(self.lens.into_iter().map(move |len| {
            let rows: Vec<_> = read(&file, offset, len).map_err(temporary)?;
            offset += len as u64;
            Ok(rows.into_iter().map(|(path, old, new)| Difference { path, old, new }).collect())
        }))
    }
}
