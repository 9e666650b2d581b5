//! Fresh keys, and files that only their owner can read.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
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
    let created = os::create_private_dir(dir).map_err(advised);
    created.with_context(|| format!("cannot make the folder {}", dir.display()))
}

/// Writes a new private file that survives a loss of power. It never overwrites.
pub fn create(path: &Path, line: &str) -> Result<()> {
    let write = || {
        if let Err(failed) = draft(path, line)?.persist_noclobber(path) {
            // exFAT has neither links nor a rename that spares its target. This fails too if the name is taken.
            os::create_private_file(path)?;
            failed.file.persist(path)?;
        }
        os::sync_parent(path)
    };
    write().map_err(advised).with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a private file so that its readers see all of the old content or all of the new. Once this
/// has returned, a loss of power does not bring the old back.
pub fn replace(path: &Path, line: &str) -> Result<()> {
    let write = || {
        draft(path, line)?.persist(path)?;
        os::sync_parent(path)
    };
    write().map_err(advised).with_context(|| format!("cannot write {}", path.display()))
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

/// Temporary files are private from the start. It is synced, so that no name leads to an empty file.
fn draft(path: &Path, line: &str) -> io::Result<NamedTempFile> {
    let mut file =
        tempfile::Builder::new().make_in(os::folder_of(path), os::create_private_file)?;
    writeln!(file, "{line}")?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn advised(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{error}{}", os::advice(&error)))
}
