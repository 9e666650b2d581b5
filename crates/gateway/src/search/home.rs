//! Where a lasting index lies: in its folder, or in a temporary one while another gateway has that or its disk fails.
//! Everything here blocks.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use sectionstore_client::Name;
use tempfile::TempDir;
use tracing::warn;

use super::index::Index;

/// In place of a name, for a collection that is given by its link.
pub(super) const BY_LINK: &str = "by link";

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
}

/// The names that have an index in `dir`, in a folder whose own name has this `start`. Unless the collection
/// `is_by_link`, nothing would follow such an index, and it is deleted.
pub(super) fn left_over(dir: Option<PathBuf>, start: &str, is_by_link: bool) -> Vec<Name> {
    if let Some(old) = dir
        .as_ref()
        .map(|it| it.join([start, BY_LINK].concat()))
        .filter(|it| !is_by_link && it.exists())
        && let Ok(Some(_lock)) = try_lock(&old)
    {
        fs::remove_dir_all(old.join("index")).ok();
    }
    let entries = dir.into_iter().flat_map(fs::read_dir).flatten().flatten();
    entries.filter_map(|it| it.file_name().to_str()?.strip_prefix(start)?.parse().ok()).collect()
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
