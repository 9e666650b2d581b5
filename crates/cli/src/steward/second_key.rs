//! Where the second key for checkpoints is written.
//!
//! It lies beside the steward's folder, so that no backup of that has both keys. The folder has a symbolic link to it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use sectionstore_protocol::codec;
use sectionstore_protocol::notice::SecondKey;

use super::folder::{ROOT_KEY_FILE, SECOND_KEY_FILE, SECOND_KEY_WORD, beside};
use crate::console::{note, quoted};
use crate::secret;

/// Its file, for the steward's folder `dir`.
pub fn path(dir: &Path) -> Result<PathBuf> {
    beside(dir, SECOND_KEY_FILE)
}

/// Stores `key` in the place of any earlier one, and gives its file.
pub fn store(dir: &Path, key: &SecondKey) -> Result<PathBuf> {
    let (word, inside) = (codec::to_word(SECOND_KEY_WORD, key), dir.join(SECOND_KEY_FILE));
    let clear =
        || fs::remove_file(&inside).with_context(|| format!("cannot delete {}", quoted(&inside)));
    // A folder with the root key, as that of `dev`, gives its thief everything.
    if !dir.join(ROOT_KEY_FILE).exists() {
        let outside = path(dir)?;
        match secret::replace(&outside, &word) {
            Ok(()) => {
                inside.symlink_metadata().map_or(Ok(()), |_| clear())?;
                // Some disks take no links, and the key is found without one.
                #[cfg(unix)]
                std::os::unix::fs::symlink(&outside, &inside).ok();
                return Ok(outside);
            }
            // That must not hold up the cure for a theft.
            Err(error) => note(format_args!(
                "warning: move {} out of the folder before you back that up: {error:#}",
                quoted(&inside)
            )),
        }
    }
    if inside.is_symlink() {
        clear()?;
    }
    secret::replace(&inside, &word).map(|()| inside)
}
