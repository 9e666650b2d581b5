//! Noticing that a journal is a copy, which may lack votes that its node has cast.
//!
//! Beside the journal lies an empty file, `mark-N`. The journal records which file that is, as the
//! file system tells them apart, and counts its own writes of votes and heads. After each, the mark
//! is renamed to that count.
//!
//! - A folder that is copied, or unpacked from an archive, has another file for its mark.
//! - A backup that is written over the folder, or over the journal alone, leaves a mark with a higher
//!   count than the journal's.
//! - A crash can only leave the mark behind the journal, so the renaming needs no sync.
//!
//! Where files have no numbers, as on FAT under Windows, a restore that keeps every time gives the same mark.
//! There the count is also kept [outside](OuterCount) the folder.
//!
//! No mark can show that the file system itself has gone back, as with a snapshot: that is bit for bit a
//! folder whose node was switched off then. Only a process that has run throughout can tell, by its [`Tally`].

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;
use std::{fs, io};

use sectionstore_os::{FileId, durable, file_id};
use sectionstore_protocol::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::files;

const PREFIX: &str = "mark-";

/// What the journal records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorded {
    /// With its time of modification, as inodes are reused and some systems keep no time of birth.
    file: (FileId, Option<SystemTime>),
    writes: u64,
}

/// The mark of a journal that is no copy.
#[derive(Debug)]
pub struct Mark {
    path: PathBuf,
    recorded: Recorded,
}

impl Mark {
    /// Makes a new one durably, in the place of any others. It counts once the journal records it.
    pub fn create(dir: &Path) -> io::Result<Self> {
        all(dir)?.iter().try_for_each(|(path, _)| files::remove(path).map(drop))?;
        let path = dir.join(format!("{PREFIX}0"));
        durable::create(&path, &[])?;
        Ok(Self { recorded: Recorded { file: identify(&path)?, writes: 0 }, path })
    }

    /// The mark in `dir`, if it bears out what the journal has `recorded`.
    pub fn find(dir: &Path, recorded: Option<Recorded>) -> io::Result<Option<Self>> {
        let (Some(recorded), [(path, writes)]) = (recorded, &all(dir)?[..]) else {
            return Ok(None);
        };
        let is_borne_out = *writes <= recorded.writes && identify(path)? == recorded.file;
        Ok(is_borne_out.then(|| Self { path: path.clone(), recorded }))
    }

    /// Whether a journal that has `recorded` this has every write that the mark has counted.
    pub fn is_borne_out(&self, recorded: Option<Recorded>) -> bool {
        recorded.is_some_and(|it| it.continues(self.recorded))
    }

    /// What the journal's next write must record.
    pub fn next(&self) -> Recorded {
        Recorded { writes: self.recorded.writes + 1, ..self.recorded }
    }

    /// That write is durable. If the renaming fails, the mark is behind until the next.
    pub fn advance(&mut self) {
        self.recorded = self.next();
        let path = self.path.with_file_name(format!("{PREFIX}{}", self.recorded.writes));
        if fs::rename(&self.path, &path).is_ok() {
            self.path = path;
        }
    }
}

/// A copy of each mark's count, on the system's disk. It is written after the journal and never synced,
/// so it can be behind or missing, which shows nothing.
#[derive(Debug)]
pub struct OuterCount {
    pub notes: PathBuf,
    pub node: PublicKey,
}

impl OuterCount {
    /// Whether `mark` has once counted further than it does now.
    pub fn is_ahead_of(&self, mark: &Mark) -> bool {
        let noted = fs::read_to_string(self.path(mark)).ok().and_then(|it| it.parse().ok());
        noted > Some(mark.recorded.writes)
    }

    /// A service often has no home to write in, so a failure stops nothing.
    pub fn follow(&self, mark: &Mark) {
        let noted = sectionstore_os::create_private_dir(&self.notes)
            .and_then(|()| fs::write(self.path(mark), mark.recorded.writes.to_string()));
        if let Err(error) = noted {
            tracing::debug!("cannot note the journal's count: {error}");
        }
    }

    fn path(&self, mark: &Mark) -> PathBuf {
        self.notes.join(Hash::of("mark's count", &(self.node, mark.recorded.file)).to_string())
    }
}

/// How far one opening of a journal has got. Clones follow it, and outlast it.
#[derive(Clone, Debug, Default)]
pub struct Tally(Arc<Mutex<Option<Recorded>>>);

impl Tally {
    /// Whether this journal has every vote and head that the `earlier` opening had.
    pub fn continues(&self, earlier: &Self) -> bool {
        let [now, then] = [self, earlier].map(|it| *it.0.lock().expect("nothing panics under it"));
        then.is_none_or(|then| now.is_some_and(|now| now.continues(then)))
    }

    pub(crate) fn follow(&self, mark: &Mark) {
        *self.0.lock().expect("nothing panics under it") = Some(mark.recorded);
    }
}

impl Recorded {
    fn continues(self, earlier: Self) -> bool {
        self.file == earlier.file && self.writes >= earlier.writes
    }
}

fn identify(path: &Path) -> io::Result<(FileId, Option<SystemTime>)> {
    let modified = fs::metadata(path)?.modified().ok();
    Ok((file_id(path)?, modified.filter(|time| *time >= SystemTime::UNIX_EPOCH)))
}

/// Whether `dir` has any mark, be it borne out or not.
pub fn exists(dir: &Path) -> bool {
    all(dir).is_ok_and(|marks| !marks.is_empty())
}

/// Each mark in `dir`, with its count.
fn all(dir: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut marks = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name();
        let count = name.to_str().and_then(|name| name.strip_prefix(PREFIX)?.parse().ok());
        marks.extend(count.map(|count| (entry.path(), count)));
    }
    Ok(marks)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As `robocopy` and Windows's backups do. This needs no shell, so that it runs there too.
    #[test]
    fn a_mark_that_is_put_back_with_all_its_times_is_another() {
        let scratch = tempfile::tempdir().unwrap();
        let (dir, restored) = (scratch.path(), scratch.path().join("restored"));
        let mut mark = Mark::create(dir).unwrap();
        mark.advance();
        assert!(Mark::find(dir, Some(mark.recorded)).unwrap().is_some());

        let original = fs::metadata(&mark.path).unwrap();
        let times = fs::FileTimes::new().set_modified(original.modified().unwrap());
        #[cfg(windows)]
        let times =
            std::os::windows::fs::FileTimesExt::set_created(times, original.created().unwrap());
        fs::File::create(&restored).unwrap().set_times(times).unwrap();
        fs::rename(restored, &mark.path).unwrap();
        assert!(
            Mark::find(dir, Some(mark.recorded)).unwrap().is_none(),
            "the copy passes for the mark"
        );
    }

    /// A journal is written all the time, and an owner's word is renamed.
    #[test]
    fn a_file_stays_the_same_when_it_is_written_and_renamed() {
        let scratch = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "second"].map(|name| scratch.path().join(name));
        fs::write(&first, "one").unwrap();
        let id = files::id(&first).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(50));
        fs::write(&first, "two").unwrap();
        fs::rename(first, &second).unwrap();
        assert_eq!(files::id(&second).unwrap(), id);
    }
}
