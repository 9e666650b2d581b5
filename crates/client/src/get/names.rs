//! Seeing that a disk keeps every name that `get` gives it.
//!
//! A disk that ignores case takes two names for one, so only one of them is written there. Disks have other such rules.
//! Two names that a folder lists are two entries, whatever the rules, so each folder is synced and listed once
//! everything has been written. Until then the names wait in a temporary file, as there may be too many for memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::io::{self, BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};

use futures_util::StreamExt;
use sectionstore_os::names::to_disk;
use sectionstore_protocol::Hash;
use tempfile::SpooledTempFile;

use super::half_file::{PARTIAL, where_possible};
use super::{LeftOut, PAGES_AT_ONCE};
use crate::error::blocking;
use crate::folder::Page;
use crate::{Error, FolderEntry, FolderLink, Reader, spelling};

/// Fewer names than this need no file.
const SPOOL_BYTES: usize = 1 << 20;
/// These take about 8 MiB. A folder with more is listed once for each so many.
const CHECKED_AT_ONCE: usize = if cfg!(test) { 1 } else { 100_000 };

impl Reader {
    /// The names of `link` that cannot go into `folder`, as its disk ignores case. `top` is the link's first page.
    pub(crate) async fn clashing_names(
        &self,
        folder: &Path,
        link: FolderLink,
        top: &Page,
    ) -> Result<BTreeSet<String>, Error> {
        let on_disk = |entry: &FolderEntry| to_disk(entry.name.clone());
        let ignores_case = async || {
            let folder = folder.to_owned();
            blocking(move || Ok(ignores_case(&folder))).await
        };
        let (mut names, mut is_whole) = (BTreeSet::new(), true);
        match top {
            Page::Entries(entries) => {
                names.extend(entries.iter().filter_map(on_disk));
                if clashing(&names, &BTreeSet::new()).is_empty() || !ignores_case().await? {
                    return Ok(BTreeSet::new());
                }
            }
            Page::Index(_) if ignores_case().await? => {
                let mut pages = self.list_unordered(link, PAGES_AT_ONCE);
                while let Some(page) = pages.next().await {
                    is_whole &= page.is_ok();
                    names.extend(page.iter().flatten().filter_map(on_disk));
                }
            }
            Page::Index(_) => return Ok(BTreeSet::new()),
        }
        let folder = folder.to_owned();
        blocking(move || {
            let mut written = BTreeSet::new();
            for entry in fs::read_dir(&folder).map_err(Error::at(&folder))? {
                written.extend(entry.map_err(Error::at(&folder))?.file_name().into_string());
            }
            // A page that cannot be read may have any of them.
            written.retain(|name| !is_whole || names.contains(name));
            Ok(clashing(&names, &written))
        })
        .await
    }
}

/// Of `names` that differ only in case, all but the one that is `written` already, or else the first.
fn clashing(names: &BTreeSet<String>, written: &BTreeSet<String>) -> BTreeSet<String> {
    let mut taken = BTreeSet::from_iter(written.iter().map(|name| name.to_lowercase()));
    names.difference(written).filter(|name| !taken.insert(name.to_lowercase())).cloned().collect()
}

/// It tries with an empty half file, which the next run removes if this one is killed.
pub(crate) fn ignores_case(folder: &Path) -> bool {
    let name = format!("{}{:.16}{}", PARTIAL.0, Hash::of("trial of case", &()), PARTIAL.1);
    let is_made = fs::File::create_new(folder.join(&name)).is_ok();
    let is_found = folder.join(name.to_uppercase()).exists();
    if is_made {
        fs::remove_file(folder.join(name)).ok();
    }
    is_found
}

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

    /// Adds to `left_out` each other name that its folder does not list, and those that the disk may have taken it for.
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
                let synced = where_possible(sectionstore_os::sync_dir(&folder));
                let listed = synced.and_then(|()| keep_doubtful(&folder, &mut names));
                if let Err(cause) = listed.map_err(Error::at(&folder)) {
                    left_out.insert(folder, cause);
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

/// Leaves the `names` that `folder` does not list, and adds those that it lists in their place.
fn keep_doubtful(folder: &Path, names: &mut BTreeSet<OsString>) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        names.remove(&entry?.file_name());
    }
    let key = |name: &OsString| spelling::canonical(&name.to_string_lossy()).to_uppercase();
    let keys = BTreeSet::from_iter(names.iter().filter(|it| folder.join(it).exists()).map(key));
    if !keys.is_empty() {
        for entry in fs::read_dir(folder)? {
            names.extend(Some(entry?.file_name()).filter(|name| keys.contains(&key(name))));
        }
    }
    Ok(())
}

#[test]
fn of_names_that_differ_in_case_every_run_writes_the_same_one() {
    let set = |names: &[&str]| BTreeSet::from_iter(names.iter().map(|it| it.to_string()));
    let names = set(&["BOX", "Box", "bag", "box", "Ü", "ü"]);
    assert_eq!(clashing(&names, &set(&[])), set(&["Box", "box", "ü"]));
    assert_eq!(clashing(&names, &set(&["bag", "box"])), set(&["BOX", "Box", "ü"]));
}
