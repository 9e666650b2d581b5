//! Checking that a disk has kept every name that `get` gave it.
//!
//! A disk that ignores case takes two names for one. Two names that a folder lists are two entries,
//! whatever the disk's rules, so each folder is listed once everything has been written. Until then
//! the names wait in a temporary file, as there may be too many for memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::io::{self, BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};

use tempfile::SpooledTempFile;

use crate::get::LeftOut;
use crate::{Error, FolderEntry};

/// Fewer names than this need no file.
const SPOOL_BYTES: usize = 1 << 20;
/// These take about 8 MiB. A folder with more is listed once for each so many.
const CHECKED_AT_ONCE: usize = if cfg!(test) { 1 } else { 100_000 };

/// The paths that must exist in the end, from the target on, each followed by a NUL, which no path contains.
pub(crate) struct RequiredPaths {
    target: PathBuf,
    paths: SpooledTempFile,
}

impl RequiredPaths {
    /// Its file has no name, and is in `target`: the temporary folder may be in memory.
    pub fn new(target: &Path) -> Self {
        Self { target: target.into(), paths: tempfile::spooled_tempfile_in(SPOOL_BYTES, target) }
    }

    pub fn add(&mut self, folder: &Path, entries: &[FolderEntry]) -> Result<(), Error> {
        let mut paths = Vec::new();
        for entry in entries {
            let path = folder.join(&entry.name);
            let path = path.strip_prefix(&self.target).ok().and_then(Path::to_str);
            paths.extend([path.expect("below the target, names are text"), "\0"].concat().bytes());
        }
        self.paths.write_all(&paths).map_err(Error::at(&self.target))
    }

    /// Adds to `left_out` each other name that its folder does not list.
    pub fn check(mut self, left_out: &mut LeftOut) -> Result<(), Error> {
        self.paths.rewind().map_err(Error::at(&self.target))?;
        let paths = BufReader::new(self.paths).split(0);
        let paths = paths
            .map(|path| Ok(self.target.join(String::from_utf8(path?).map_err(io::Error::other)?)));
        let mut paths = paths.peekable();
        while paths.peek().is_some() {
            let batch = by_folder(paths.by_ref().take(CHECKED_AT_ONCE));
            let batch = batch.map_err(Error::at(&self.target))?;
            for (folder, mut names) in batch {
                if let Err(cause) = remove_listed(&folder, &mut names) {
                    left_out.entry(folder).or_insert(cause);
                    continue;
                }
                for path in names.iter().map(|name| folder.join(name)) {
                    left_out.entry(path.clone()).or_insert(Error::NameNotKept(path));
                }
            }
        }
        Ok(())
    }
}

fn by_folder(
    paths: impl Iterator<Item = io::Result<PathBuf>>,
) -> io::Result<BTreeMap<PathBuf, BTreeSet<OsString>>> {
    let mut folders = BTreeMap::<_, BTreeSet<_>>::new();
    for path in paths {
        let mut folder = path?;
        let name = folder.file_name().expect("each path ends in a name").to_owned();
        folder.pop();
        folders.entry(folder).or_default().insert(name);
    }
    Ok(folders)
}

fn remove_listed(folder: &Path, names: &mut BTreeSet<OsString>) -> Result<(), Error> {
    for entry in fs::read_dir(folder).map_err(Error::at(folder))? {
        names.remove(&entry.map_err(Error::at(folder))?.file_name());
    }
    Ok(())
}
