//! Where a user's node is, for a volunteer who names no folder.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

use crate::secret;

/// This user's own place for the program's files.
pub fn home() -> PathBuf {
    dirs::data_local_dir().unwrap_or_default().join("sectionstore")
}

/// The folder that was chosen at the first start, if one was.
pub fn chosen() -> Option<PathBuf> {
    let line = sectionstore_client::text::read(&home().join("folder")).ok()?;
    Some(line.trim_end_matches('\n').into())
}

pub fn default_dir() -> PathBuf {
    chosen().unwrap_or_else(|| home().join("node"))
}

/// Fails if `dir` is probably a mistake. The guide's commands say `--dir node`, but a volunteer who
/// joined through the setup dialogue has the node's folder elsewhere.
pub fn ensure_not_mistaken(dir: &Path) -> Result<()> {
    match chosen() {
        Some(own) if !dir.exists() && own.exists() => {
            bail!(
                "there is no folder {}: leave out --dir for your node in {}",
                dir.display(),
                own.display()
            )
        }
        _ => Ok(()),
    }
}

/// The settings of a node that nobody gives flags to.
pub fn settings(dir: &Path) -> PathBuf {
    dir.join("settings.toml")
}

/// The arguments that start such a node.
pub fn node_arguments(dir: &Path) -> Vec<OsString> {
    let mut words = vec!["node".into(), "--dir".into(), dir.into()];
    if settings(dir).exists() {
        words.extend(["--config".into(), settings(dir).into()]);
    }
    words
}

/// Makes `dir`, which is absolute, the default.
pub fn choose(dir: &Path) -> Result<()> {
    secret::create_dir(&home())?;
    secret::replace(&home().join("folder"), dir.to_str().context("the folder's name is not UTF-8")?)
}
