//! Fresh keys, and files that only their owner can read.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use sectionstore_protocol::SecretKey;
use tempfile::NamedTempFile;

use crate::console::{note, quoted};

/// Bytes from the system's secure source.
pub fn entropy() -> Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(|error| anyhow!("the system has no entropy: {error}"))?;
    Ok(bytes)
}

pub fn fresh_key() -> Result<SecretKey> {
    entropy().map(SecretKey::from)
}

/// Whether `dir` is missing or has nothing in it.
pub fn is_vacant(dir: &Path) -> bool {
    fs::read_dir(dir).map_or_else(|_| !dir.exists(), |mut entries| entries.next().is_none())
}

/// Makes a private folder, unless it exists.
pub fn create_dir(dir: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    created.with_context(|| format!("cannot make the folder {}", dir.display()))
}

/// Writes a new private file that survives a loss of power. It never overwrites.
pub fn create(path: &Path, line: &str) -> Result<()> {
    let write = || {
        draft(path, line)?.persist_noclobber(path)?;
        File::open(folder_of(path))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a private file so that its readers see all of the old content or all of the new.
pub fn replace(path: &Path, line: &str) -> Result<()> {
    let write = || io::Result::Ok(draft(path, line)?.persist(path)?);
    write().map(drop).with_context(|| format!("cannot write {}", path.display()))
}

/// Fails if anyone but its owner can read or write `path`.
pub fn ensure_private(path: &Path) -> Result<()> {
    let shared = fs::metadata(path)?.permissions().mode() & 0o077 != 0;
    ensure!(!shared, "other users can open the secret in {0}: run `chmod 600 {0}`", quoted(path));
    Ok(())
}

/// The same for a file that is the user's own, and so is used anyway.
pub fn warn_unless_private(path: &Path) {
    ensure_private(path).unwrap_or_else(|exposed| note(format_args!("warning: {exposed}")));
}

/// Temporary files are private from the start. It is synced, so that no name leads to an empty file.
fn draft(path: &Path, line: &str) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(folder_of(path))?;
    writeln!(file, "{line}")?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
