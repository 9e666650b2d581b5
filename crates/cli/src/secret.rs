//! Fresh keys, and files that only their owner can read.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use sectionstore_os::{self as os, HOW_TO_MAKE_PRIVATE};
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
    let created = os::create_private_dir(dir);
    created.with_context(|| format!("cannot make the folder {}", dir.display()))
}

/// Writes a new private file that survives a loss of power. It never overwrites.
pub fn create(path: &Path, line: &str) -> Result<()> {
    let write = || {
        draft(path, line)?.persist_noclobber(path)?;
        os::sync_parent(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a private file so that its readers see all of the old content or all of the new. Once this
/// has returned, a loss of power does not bring the old back.
pub fn replace(path: &Path, line: &str) -> Result<()> {
    let write = || {
        draft(path, line)?.persist(path)?;
        os::sync_parent(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Fails if anyone but its owner can read or write `path`.
pub fn ensure_private(path: &Path) -> Result<()> {
    let name = quoted(path);
    let advice = if cfg!(unix) { &format!("run `chmod 600 {name}`") } else { HOW_TO_MAKE_PRIVATE };
    ensure!(os::is_private(path)?, "other users can open the secret in {name}: {advice}");
    Ok(())
}

/// The same for a file that is the user's own, and so is used anyway.
pub fn warn_unless_private(path: &Path) {
    ensure_private(path).unwrap_or_else(|exposed| note(format_args!("warning: {exposed}")));
}

/// Temporary files are private from the start. It is synced, so that no name leads to an empty file.
fn draft(path: &Path, line: &str) -> io::Result<NamedTempFile> {
    let mut file = tempfile::Builder::new().make_in(folder_of(path), os::create_private_file)?;
    writeln!(file, "{line}")?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
