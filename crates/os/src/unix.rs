//! The Unix way.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io;
pub use std::os::unix::fs::FileExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{CWD, renameat};

/// What to do about a file that is not [private](is_private).
pub const HOW_TO_MAKE_PRIVATE: &str = "run chmod 600 on it";

/// Makes the names in `dir` durable.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all().map_err(|error| match error.kind() {
        kind @ (io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported) => io::Error::new(
            kind,
            "its disk cannot sync a folder, so a loss of power could lose files: use a disk of this \
             machine, and no network share",
        ),
        _ => error,
    })
}

/// The part of [`crate::rename`] that comes before the sync of the folder.
pub fn begin_rename(from: &Path, to: &Path) -> io::Result<()> {
    // Fault tests pick this call out by its target, which `strace -P` does not do for `rename`.
    Ok(renameat(CWD, from, CWD, to)?)
}

/// Makes a folder that only this user can open, unless it exists.
pub fn create_private_dir(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)
}

/// Makes a new file that only this user can open.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// Lets whoever can enter its folder read `file`, whatever this user's umask.
pub fn let_others_read(file: &File) -> io::Result<()> {
    file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644))
}

/// Lets those use `file` who could use the `old` one, but not with its owner's rights. Its owner can
/// go on with it while it `is_draft`.
pub fn copy_access(old: &Metadata, file: &File, is_draft: bool) -> io::Result<()> {
    let mode = old.mode() & 0o777 | if is_draft { 0o600 } else { 0 };
    file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(mode))
}

/// Standard input. [`io::stdin`] takes one that cannot be read for an empty one.
pub fn standard_input() -> io::Result<File> {
    Ok(std::os::fd::AsFd::as_fd(&io::stdin()).try_clone_to_owned()?.into())
}

/// Whether other users are kept out of `path`.
pub fn is_private(path: &Path) -> io::Result<bool> {
    Ok(fs::metadata(path)?.mode() & 0o077 == 0)
}

/// Whose file it is, where the system says so.
pub fn owner(file: &Metadata) -> Option<u32> {
    Some(file.uid())
}

/// Its count of links, owner, group and mode: what moves [`changed`] although no byte does.
pub fn attributes(file: &Metadata) -> Option<[u64; 4]> {
    Some([file.nlink(), file.uid().into(), file.gid().into(), file.mode().into()])
}

/// Its inode. The device is left out, as its number may change with every boot.
pub fn number(_: &Path, file: &Metadata) -> io::Result<Option<u64>> {
    Ok(Some(file.ino()))
}

/// Which disk it is on, where the system says so.
pub fn device(file: &Metadata) -> Option<u64> {
    Some(file.dev())
}

/// When a file's content or attributes last changed, where the system keeps a time that no tool can set.
pub fn changed(file: &Metadata) -> Option<(i64, i64)> {
    Some((file.ctime(), file.ctime_nsec()))
}

/// What changes when a file does, or who may read it. Tools set the time of modification at will.
pub fn revision(file: &Metadata) -> impl PartialEq + Send + use<> {
    (file.ino(), file.len(), file.ctime(), file.ctime_nsec())
}
