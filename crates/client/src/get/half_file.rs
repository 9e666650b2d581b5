//! Files that are not whole yet, and their hidden names. Everything here blocks.
//!
//! A run locks each half file that it works on, and touches none that another has locked. It believes only what the
//! disk has: after a failed write, the system's cache can hold bytes that will never reach it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use sectionstore_os::FileExt;
use sectionstore_protocol::{Address, Hash};

use crate::Error;
use crate::file::Span;

/// What a hidden name has before and after its hex digits, of which there are at least 16.
pub(super) const PARTIAL: (&str, &str) = (".sectionstore-", ".part");

/// A file or folder that no other run works on, where the system can lock it.
pub(crate) struct Locked(File);

impl Locked {
    /// Fails with `busy` if another has it.
    pub fn take(file: File, busy: &str) -> io::Result<Self> {
        match file.try_lock() {
            Ok(()) | Err(TryLockError::Error(_)) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(ErrorKind::ResourceBusy, busy)),
        }
    }

    fn half_file(hidden: &Path, is_new: bool) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create_new(is_new).open(hidden)?;
        Self::take(file, "another command is fetching this file: wait for it, or name another")
    }
}

/// Closing the file is not enough, as a child that another thread is starting shares it for a moment.
impl Drop for Locked {
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

/// A file that is not whole yet.
pub(super) struct Partial {
    file: Locked,
    path: PathBuf,
    pub hidden: PathBuf,
    /// How far an earlier run got. There may be holes before that.
    pub found_bytes: u64,
}

impl Partial {
    /// Goes on with `hidden`, or else with one of the `others`, which runs for other links have left for `path`.
    pub fn open(path: PathBuf, hidden: PathBuf, others: &[PathBuf]) -> Result<Self, Error> {
        let mut is_new = plain_file(&hidden)?.is_none();
        let mut open = || {
            for other in others.iter().filter(|other| **other != hidden) {
                match Locked::half_file(other, false) {
                    Err(busy) if busy.kind() == ErrorKind::ResourceBusy => return Err(busy),
                    Ok(_locked) if is_new => is_new = fs::rename(other, &hidden).is_err(),
                    _ => {}
                }
            }
            let file = Locked::half_file(&hidden, is_new)?;
            ensure_named(&file.0, &hidden)?;
            // Not every disk has modes.
            replaced(&path).inspect(|old| drop(sectionstore_os::copy_access(old, &file.0, true)));
            if !is_new && !reads_as_on_disk(&file.0) {
                file.0.set_len(0)?;
            }
            Ok((file.0.metadata()?.len(), file))
        };
        let (found_bytes, file) = open().map_err(Error::at(&path))?;
        Ok(Self { file, path, hidden, found_bytes })
    }

    pub fn has(&self, span: &Span) -> Result<bool, Error> {
        let mut bytes = vec![0; span.bytes as usize];
        self.io(|file| file.read_exact_at(&mut bytes, span.offset))?;
        Ok(Address::of_chunk(&bytes) == span.address)
    }

    /// It replaces nothing but what was there `before`, if that is given.
    pub fn finish(&self, bytes: u64, before: Option<Before>) -> Result<(), Error> {
        self.io(|file| {
            ensure_named(file, &self.hidden)?;
            file.set_len(bytes)?;
            let old = replaced(&self.path);
            file.sync_all().inspect_err(|_| drop(fs::remove_file(&self.hidden)))?;
            let now = Before::of(replaced(&self.path));
            if now.bytes().is_some() && before.is_some_and(|it| it != now) {
                return Err(io::Error::other(
                    "another program has written this meanwhile, so it is kept",
                ));
            }
            fs::rename(&self.hidden, &self.path)?;
            // Only now, as no later run could go on with a read-only half file.
            old.inspect(|old| drop(sectionstore_os::copy_access(old, file, false)));
            Ok(())
        })
    }

    pub fn remove_if_empty(&self) -> Result<(), Error> {
        self.io(|file| match file.metadata()?.len() {
            0 => fs::remove_file(&self.hidden),
            _ => Ok(()),
        })
    }

    pub fn io(&self, work: impl FnOnce(&File) -> io::Result<()>) -> Result<(), Error> {
        work(&self.file.0).map_err(Error::at(&self.path))
    }
}

/// The length and time of the file that a run has found under a name, if any.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Before(Option<(u64, Option<SystemTime>)>);

impl Before {
    /// Fails if anything but a plain file is there.
    pub fn at(path: &Path) -> Result<Self, Error> {
        plain_file(path).map(Self::of)
    }

    fn of(file: Option<fs::Metadata>) -> Self {
        Self(file.map(|it| (it.len(), it.modified().ok())))
    }

    pub fn bytes(self) -> Option<u64> {
        self.0.map(|(bytes, _)| bytes)
    }
}

/// The file at `path`, if there is one.
fn replaced(path: &Path) -> Option<fs::Metadata> {
    fs::symlink_metadata(path).ok().filter(|it| it.is_file())
}

/// A lock keeps out no other program, and not every disk has locks.
fn ensure_named(file: &File, hidden: &Path) -> io::Result<()> {
    let number = |file| sectionstore_os::number(hidden, &file);
    match number(file.metadata()?)? == number(fs::symlink_metadata(hidden)?)? {
        true => Ok(()),
        false => Err(io::Error::other("another program has replaced its half file: try again")),
    }
}

/// Has what is cached of `file` written, and forgotten. False if the disk has refused some of it.
pub(super) fn reads_as_on_disk(file: &File) -> bool {
    let is_synced = where_possible(file.sync_data()).is_ok();
    sectionstore_os::drop_cache(file);
    is_synced
}

/// Passes a sync that the system does not offer: on a read-only disk, some network disks, or without the right to it.
pub(crate) fn where_possible(synced: io::Result<()>) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    synced.or_else(|error| match error.kind() {
        InvalidInput | PermissionDenied | ReadOnlyFilesystem | Unsupported => Ok(()),
        _ => Err(error),
    })
}

/// The plain file at `path`, or none if nothing is there.
fn plain_file(path: &Path) -> Result<Option<fs::Metadata>, Error> {
    match fs::symlink_metadata(path) {
        Ok(found) if found.is_file() => Ok(Some(found)),
        Ok(_) => Err(Error::InTheWay(path.to_owned(), "file")),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Error::at(path)(error)),
    }
}

/// All hidden names for `path` begin so, whatever the link.
pub(crate) fn start_of_hidden_name(path: &Path) -> String {
    format!("{}{:.8}", PARTIAL.0, Hash::of("partial file's name", &path.file_name()))
}

/// All hidden names that a run into `target` makes in `folder` end so, whatever the link.
pub(super) fn end_of_hidden_name(target: &Path, folder: &Path) -> String {
    let names = folder.strip_prefix(target).ok().map(Vec::from_iter);
    format!("{:.8}{}", Hash::of("partial file's folder", &names), PARTIAL.1)
}

/// Those of runs into `target`, at any depth below `top`. A folder that cannot be listed is none that a run has made.
pub(super) fn half_files_below(top: &Path, target: &Path) -> Vec<PathBuf> {
    let (mut folders, mut found) = (vec![top.to_owned()], Vec::new());
    while let Some(folder) = folders.pop() {
        let end = end_of_hidden_name(target, &folder);
        let is_own = |path: &PathBuf| path.as_os_str().to_string_lossy().ends_with(&end);
        found.extend(half_files(&folder).into_iter().flatten().filter(is_own));
        let entries = fs::read_dir(&folder).into_iter().flatten().flatten();
        let inner = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
        folders.extend(inner.map(|entry| entry.path()));
    }
    found
}

/// Those directly in `folder`.
pub(crate) fn half_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(is_hidden_name) && entry.file_type()?.is_file() {
            found.push(entry.path());
        }
    }
    Ok(found)
}

fn is_hidden_name(name: &str) -> bool {
    let digits = name.strip_prefix(PARTIAL.0).and_then(|rest| rest.strip_suffix(PARTIAL.1));
    digits.is_some_and(|it| it.len() >= 16 && it.bytes().all(|b| b.is_ascii_hexdigit()))
}

/// Removes a half file, unless it is gone or another run works on it.
pub(crate) fn remove_leftover(path: &Path) -> Result<(), Error> {
    let locked = Locked::half_file(path, false);
    if locked.as_ref().is_err_and(|error| error.kind() == ErrorKind::ResourceBusy) {
        return Ok(());
    }
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(Error::at(path)),
    }
}
