//! The Windows way. It has been run under Wine only, which says nothing of NTFS's durability.

mod acl;
mod number;

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::windows::fs::{FileExt as _, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

pub use number::number;
use windows_sys::Win32::Foundation::{
    ERROR_ACCESS_DENIED, ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED, ERROR_SHARING_VIOLATION,
};
use windows_sys::Win32::Storage::FileSystem::{FILE_FLAG_BACKUP_SEMANTICS, FILE_SHARE_DELETE};

/// What to do about a file that is not [private](is_private).
pub const HOW_TO_MAKE_PRIVATE: &str =
    "keep it on an NTFS disk, and leave only yourself under Security in its properties";

/// Virus scanners and indexers hold a new file open for a moment. These pauses add up to a second.
const RETRIES: u32 = 10;
const FIRST_PAUSE: Duration = Duration::from_millis(1);

/// Makes the names in `dir` durable. A folder opens only with this flag, and flushes only if it is
/// open for writing. Some network and FAT drivers cannot flush one, and a user may not open `C:\` so.
/// That is why [`begin_rename`] does more.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    let cannot = [ERROR_ACCESS_DENIED, ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED];
    let dir = File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(dir);
    match dir.and_then(|dir| dir.sync_all()) {
        Err(error) if is_one_of(&error, cannot) => Ok(()),
        synced => synced,
    }
}

/// The part of [`crate::rename`] that comes before the sync of the folder.
/// Flushing it under its new name makes NTFS write out its log up to the renaming.
pub fn begin_rename(from: &Path, to: &Path) -> io::Result<()> {
    patiently(|| fs::rename(from, to))?;
    patiently(|| File::options().write(true).open(to))?.sync_all()
}

fn patiently<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for retry in 0..RETRIES {
        match attempt() {
            Err(error) if is_one_of(&error, [ERROR_ACCESS_DENIED, ERROR_SHARING_VIOLATION]) => {
                std::thread::sleep(FIRST_PAUSE * (1 << retry));
            }
            done => return done,
        }
    }
    attempt()
}

fn is_one_of<const N: usize>(error: &io::Error, codes: [u32; N]) -> bool {
    error.raw_os_error().is_some_and(|code| codes.contains(&code.cast_unsigned()))
}

/// Makes a folder that only this user can open, unless it exists. What is made in it inherits that.
pub fn create_private_dir(dir: &Path) -> io::Result<()> {
    if dir.is_dir() {
        return Ok(());
    }
    fs::create_dir_all(dir)?;
    acl::make_private(dir)
}

/// Makes a new file that only this user can open. While it is open, others can only rename it, so none
/// gets in before it is private.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    let file =
        File::options().write(true).create_new(true).share_mode(FILE_SHARE_DELETE).open(path)?;
    // In a folder that has been made private, it inherits the folder's list. So a volunteer can open
    // what the service makes in the node's folder.
    let folder = path.parent().and_then(|folder| acl::describe(folder).ok());
    if !(folder.is_some_and(|list| list.starts_with("D:P")) && is_private(path)?) {
        acl::make_private(path)?;
    }
    Ok(file)
}

/// Whether other users are kept out of `path`. It looks for the groups that all of them are in.
pub fn is_private(path: &Path) -> io::Result<bool> {
    let list = acl::describe(path)?;
    // Everyone, the machine's users, and all who have logged on. Each entry ends with whom it is for.
    let is_for_all = |entry: &str| {
        ["WD", "BU", "AU", "IU"].iter().any(|all| entry.ends_with(&format!(";{all})")))
    };
    let mut allowing = list.split('(').filter(|entry| entry.starts_with("A;")).peekable();
    // A disk without such lists, as one with FAT, lets everyone in.
    Ok(allowing.peek().is_some() && !allowing.any(is_for_all))
}

/// Lets whoever can enter its folder read the file. It has inherited that.
pub fn let_others_read(_: &File) -> io::Result<()> {
    Ok(())
}

/// A file has the access of its folder here.
pub fn copy_access(_: &Metadata, _: &File, _: bool) -> io::Result<()> {
    Ok(())
}

/// Standard input. [`io::stdin`] takes one that cannot be read for an empty one.
pub fn standard_input() -> io::Result<File> {
    Ok(std::os::windows::io::AsHandle::as_handle(&io::stdin()).try_clone_to_owned()?.into())
}

/// Whose file it is, where the system says so.
pub fn owner(_: &Metadata) -> Option<u32> {
    None
}

/// What moves [`changed`] although no byte does, where the system says so.
pub fn attributes(_: &Metadata) -> Option<[u64; 4]> {
    None
}

/// Which disk it is on, where the system says so.
pub fn device(_: &Metadata) -> Option<u64> {
    None
}

/// When a file's content or attributes last changed, where the system keeps a time that no tool can set.
pub fn changed(_: &Metadata) -> Option<(i64, i64)> {
    None
}

/// What changes when a file does.
pub fn revision(file: &Metadata) -> impl PartialEq + Send + use<> {
    (file.creation_time(), file.len(), file.last_write_time())
}

/// Reading and writing at an offset, as on Unix. These also move the file's cursor.
#[allow(missing_docs)]
pub trait FileExt {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.seek_read(buffer, offset)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        positioned_io::ReadAt::read_exact_at(&crate::Unmapped(self), offset, buffer)
    }

    fn write_all_at(&self, mut bytes: &[u8], mut offset: u64) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.seek_write(bytes, offset)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                written => (bytes, offset) = (&bytes[written..], offset + written as u64),
            }
        }
        Ok(())
    }
}
