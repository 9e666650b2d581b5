//! Durable steps on files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Puts a file of `parts` at `path`, whole or not at all, by way of `temporary`.
pub fn replace(temporary: &Path, path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    let write = || {
        let mut file = File::create(temporary)?;
        parts.iter().try_for_each(|part| file.write_all(part))?;
        file.sync_data()?;
        rename(temporary, path)
    };
    write().or_else(|error| remove(temporary).and(Err(error)))
}

/// Renames a file that is durable already.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_parent(to)
}

/// Makes the name `path` durable, or its absence.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}

/// Removes a file, and says whether it was there.
pub fn remove(path: &Path) -> io::Result<bool> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true),
    }
}

/// Makes a file that takes up `len` bytes, without writing them.
pub fn allocate(path: &Path, len: u64) -> io::Result<()> {
    Ok(rustix::fs::fallocate(File::create(path)?, rustix::fs::FallocateFlags::empty(), 0, len)?)
}

/// The free and the total bytes of the disk that `path` is on.
pub fn space(path: &Path) -> io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(path)?;
    Ok((disk.f_bavail.saturating_mul(disk.f_frsize), disk.f_blocks.saturating_mul(disk.f_frsize)))
}

/// Writes a new file that only its owner can read, and that survives a loss of power.
pub fn create_secret(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut options = File::options();
    let mut file = std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600)
        .write(true)
        .create_new(true)
        .open(path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    sync_parent(path)
}
