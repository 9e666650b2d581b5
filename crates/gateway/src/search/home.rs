//! Where a lasting index lies: in its folder, or in a temporary one while another gateway has that or its disk fails.
//! Everything here blocks.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use sectionstore_client::Name;
use sectionstore_protocol::Hash;
use tantivy::TantivyError;
use tantivy::directory::error::{LockError, OpenReadError, OpenWriteError};
use tempfile::TempDir;
use tracing::warn;

use super::checked;
use super::index::Index;

/// In place of a name, for a collection that is given by its link.
pub(super) const BY_LINK: &str = "by link";

/// The file that says which takedowns the index beside it has obeyed.
const OBEYED: &str = "obeyed";

pub(super) struct Home {
    dir: Option<PathBuf>,
    lock: Option<File>,
    /// Whether another gateway has `dir`, as one does that is finishing its downloads.
    is_taken: bool,
    temporary: Option<TempDir>,
}

impl Home {
    pub fn new(dir: Option<PathBuf>) -> Self {
        Self { dir, lock: None, is_taken: false, temporary: None }
    }

    /// The index that is there, unless that `is_damaged` or turns out to be.
    pub fn open(&mut self, is_damaged: bool) -> tantivy::Result<Index> {
        (self.lock, self.temporary, self.is_taken) = (None, None, false);
        if let Some(dir) = self.dir.clone() {
            match self.open_in(&dir, is_damaged) {
                Ok(index) => return Ok(index),
                Err(cause) if is_shortage(&cause) => return Err(cause),
                Err(cause) => warn!(
                    "no index can be kept in {}, so a temporary one is made: {cause}. Give another --index-dir",
                    dir.display()
                ),
            }
        }
        Index::open(self.temporary.insert(tempfile::tempdir()?).path())
    }

    fn open_in(&mut self, dir: &Path, is_damaged: bool) -> tantivy::Result<Index> {
        self.lock = try_lock(dir)?;
        self.is_taken = self.lock.is_none();
        if self.is_taken {
            return Err(io::Error::other("another gateway has it").into());
        }
        let (dir, damage) = (dir.join("index"), io::Error::other("it is damaged").into());
        (if is_damaged { Err(damage) } else { Index::open(&dir) }).or_else(|cause| {
            if is_shortage(&cause) {
                return Err(cause);
            }
            warn!("the index in {} is made anew: {cause}", dir.display());
            if dir.exists() {
                fs::remove_dir_all(&dir)?;
            }
            Index::open(&dir)
        })
    }

    /// Puts another in the place of `index` if that is damaged, or if the folder has become free. Says whether it has.
    pub fn mend(&mut self, index: &Index) -> tantivy::Result<bool> {
        let is_damaged = !index.view().is_sound();
        let is_free = |dir| matches!(try_lock(dir), Ok(Some(_)));
        if !(is_damaged || self.is_taken && self.dir.as_deref().is_some_and(is_free)) {
            return Ok(false);
        }
        index.replace(&self.open(is_damaged && self.temporary.is_none())?);
        Ok(true)
    }

    /// Puts an empty one in the place of `index`.
    pub fn start_anew(&mut self, index: &Index) -> tantivy::Result<()> {
        index.replace(&self.open(true)?);
        Ok(())
    }

    /// See [`has_obeyed`].
    pub fn has_obeyed(&self, covered: Hash) -> bool {
        self.own_dir().is_some_and(|dir| has_obeyed(dir, covered))
    }

    /// The index, as it is now, has no words of what is `covered`.
    pub fn note_obeyed(&self, covered: Hash) {
        if let Some(dir) = self.own_dir().filter(|dir| !has_obeyed(dir, covered)) {
            // Without the note, the work is only done again.
            obeyed(dir, covered).and_then(|note| fs::write(dir.join(OBEYED), note.0)).ok();
        }
    }

    fn own_dir(&self) -> Option<&Path> {
        self.dir.as_deref().filter(|_| self.lock.is_some() && self.temporary.is_none())
    }
}

/// The note names the last commit too, so that any later one voids it.
fn obeyed(dir: &Path, covered: Hash) -> io::Result<Hash> {
    Ok(Hash::of(OBEYED, &(covered, fs::read(dir.join("index").join("meta.json"))?)))
}

/// Whether the index in `dir` is known to have no words of what is `covered`.
pub(super) fn has_obeyed(dir: &Path, covered: Hash) -> bool {
    let is_noted = |note: Hash| fs::read(dir.join(OBEYED)).is_ok_and(|it| it == note.0);
    obeyed(dir, covered).is_ok_and(is_noted)
}

/// Whether another gateway has the index in `dir`.
pub(super) fn is_taken(dir: &Path) -> bool {
    matches!(try_lock(dir), Ok(None))
}

/// Deletes the index in `dir`, unless it is in use.
pub(super) fn delete(dir: &Path) {
    let index = dir.join("index");
    if index.exists()
        && let Err(cause) =
            try_lock(dir).and_then(|lock| lock.map_or(Ok(()), |_lock| fs::remove_dir_all(&index)))
    {
        warn!(
            "cannot delete {}, which may keep words that are taken down: {cause}",
            index.display()
        );
    }
}

fn is_shortage(cause: &TantivyError) -> bool {
    match cause {
        TantivyError::IoError(io_error)
        | TantivyError::LockFailure(LockError::IoError(io_error), _)
        | TantivyError::OpenReadError(OpenReadError::IoError { io_error, .. })
        | TantivyError::OpenWriteError(OpenWriteError::IoError { io_error, .. }) => {
            checked::is_shortage(io_error)
        }
        _ => false,
    }
}

/// The names that have an index in `dir`, in a folder whose own name has this `start`.
pub(super) fn names_in(dir: &Path, start: &str) -> io::Result<Vec<Name>> {
    let entries = match fs::read_dir(dir) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let name = |it: &fs::DirEntry| it.file_name().to_str()?.strip_prefix(start)?.parse().ok();
    Ok(entries.iter().filter(|it| it.path().join("index").exists()).filter_map(name).collect())
}

/// None if another has it.
fn try_lock(dir: &Path) -> io::Result<Option<File>> {
    fs::create_dir_all(dir)?;
    let lock = File::create(dir.join("lock"))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(None),
        locked => Ok(locked.map(|()| Some(lock))?),
    }
}
