//! Durable steps on files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

pub use sectionstore_os::{allocate, drop_cache, rename, space, sync_parent};

/// Puts a file of `parts` at `path`, whole or not at all, by way of `temporary`.
pub fn replace(temporary: &Path, path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    commit(stage(temporary, parts)?, temporary, || rename(temporary, path))
}

/// The first half of [`replace`], which syncs nothing.
pub fn stage(temporary: &Path, parts: &[&[u8]]) -> io::Result<File> {
    let write = || {
        let mut file = File::create(temporary)?;
        parts.iter().try_for_each(|part| file.write_all(part))?;
        Ok(file)
    };
    write().or_else(|error| remove(temporary).and(Err(error)))
}

/// The second half, for the `file` that [`stage`] has written at `temporary`. It calls `name` once
/// the bytes are durable.
pub fn commit(
    file: File,
    temporary: &Path,
    name: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let synced = file.sync_data();
    drop(file);
    let named = synced.and_then(|()| name());
    named.or_else(|error| remove(temporary).and(Err(error)))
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

/// Makes a private folder durably, with those above it, unless it exists. If that fails they are taken
/// away again, as no later sync would write a name that a failed one has lost.
pub fn create_folder(dir: &Path) -> io::Result<()> {
    let is_new = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    let new = Vec::from_iter(dir.ancestors().take_while(is_new));
    sectionstore_os::create_private_dir(dir)
        .and_then(|()| new.iter().try_for_each(|folder| sync_parent(folder)))
        .inspect_err(|_| new.iter().for_each(|folder| _ = fs::remove_dir(folder)))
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

/// Writes a new file that only its owner can read, and that survives a loss of power.
pub fn create_secret(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = sectionstore_os::create_private_file(path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    sync_parent(path)
}
