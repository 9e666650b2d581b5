//! Fresh keys, and files that only their owner can read.

use std::fs;
use std::io;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use sectionstore_os::{self as os, HOW_TO_MAKE_PRIVATE, durable};
use sectionstore_protocol::SecretKey;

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

/// Makes a private folder that survives a loss of power, unless it exists.
pub fn create_dir(dir: &Path) -> Result<()> {
    let created = durable::create_dir(dir).map_err(advised);
    created.with_context(|| format!("cannot make the folder {}", dir.display()))
}

/// Writes a new private file that survives a loss of power. It never overwrites.
pub fn create(path: &Path, line: &str) -> Result<()> {
    let written = durable::create(path, format!("{line}\n").as_bytes());
    written.map_err(advised).with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a private file so that its readers see all of the old content or all of the new. Once this
/// has returned, a loss of power does not bring the old back.
pub fn replace(path: &Path, line: &str) -> Result<()> {
    let written = durable::replace(path, format!("{line}\n").as_bytes());
    written.map_err(advised).with_context(|| format!("cannot write {}", path.display()))
}

/// Fails if anyone but its owner can read or write `path`.
pub fn ensure_private(path: &Path) -> Result<()> {
    if os::is_private(path)? {
        return Ok(());
    }
    let name = quoted(path);
    let advice = match (has_fixed_permissions(path), cfg!(unix)) {
        (true, true) => {
            "its disk takes no chmod, so mount that with `-o umask=077`, or move the file to another disk"
        }
        (true, false) => "its disk keeps no permissions, so move the file to another disk",
        (false, true) => &format!("run `chmod 600 {name}`"),
        (false, false) => HOW_TO_MAKE_PRIVATE,
    };
    bail!("other users can open the secret in {name}: {advice}")
}

/// Whether nobody could make `path` private where it is, as on most USB sticks.
pub fn has_fixed_permissions(path: &Path) -> bool {
    let can_be = path.canonicalize().and_then(|path| os::can_be_private(&path));
    can_be.map_or_else(|error| error.kind() == io::ErrorKind::ReadOnlyFilesystem, |can_be| !can_be)
}

/// The same for a file that is the user's own, and so is used anyway.
pub fn warn_unless_private(path: &Path) {
    ensure_private(path).unwrap_or_else(|exposed| note(format_args!("warning: {exposed}")));
}

fn advised(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{error}{}", os::advice(&error)))
}
