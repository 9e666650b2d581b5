//! Steps on files, beside those of [`sectionstore_os::durable`].

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use sectionstore_os::durable::Draft;
pub use sectionstore_os::{
    allocate, begin_rename, begin_writing, drop_cache, rename, space, sync_parent,
};

/// Puts a file of `parts` at `path`, whole or not at all, by way of `temporary`.
pub fn replace(temporary: &Path, path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    stage(temporary, parts)?.replace(path)
}

/// The first half of [`replace`], which syncs nothing.
pub fn stage(temporary: &Path, parts: &[&[u8]]) -> io::Result<Draft> {
    parts.iter().try_fold(Draft::at(temporary)?, |draft, part| draft.with(part))
}

/// Makes a file durable that another program has written. If that fails, it reads as the disk has it.
pub fn sync_found(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(cfg!(windows)).open(path)?;
    file.sync_data().inspect_err(|_| drop_cache(&file))
}

/// Writes `text` over the file at `path`, with spaces for the rest of it. On most file systems that
/// needs no room. It is for when [`replace`] has found none, as a reader may see half of it.
pub fn overwrite(path: &Path, text: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let mut padded = text.to_vec();
    padded.resize(text.len().max(file.metadata()?.len() as usize), b' ');
    file.write_all(&padded)?;
    file.sync_data()
}

/// Which file is at `path`.
pub fn id(path: &Path) -> io::Result<sectionstore_os::FileId> {
    sectionstore_os::file_id(path)
}

/// Removes a file, and says whether it was there.
pub fn remove(path: &Path) -> io::Result<bool> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true),
    }
}

/// For a folder that another has made. The one above it may be closed to us, or be on a read-only file
/// system that has no sync. No second try would change that, unlike a sync that has failed.
pub fn sync_name_if_possible(dir: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied};
    match sync_parent(dir) {
        Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput) => {
            tracing::warn!("the name of {} cannot be synced: {error}", dir.display());
            Ok(())
        }
        synced => synced,
    }
}
