//! Which folders a node may take.
//!
//! It writes and deletes files under plain names, and its owner is told to delete the folder after a leave.
//! So it moves into none that holds anything else.

use std::fs::{self, DirEntry};
use std::io;
use std::path::Path;

use sectionstore_protocol::Address;

use crate::chunks::BAD;
use crate::{Store, StoreError, journal, mark, takedowns};

/// What systems put on an empty disk, and the settings that the guide keeps in the folder.
const HARMLESS: [&str; 8] = [
    "lost+found",
    "System Volume Information",
    "$RECYCLE.BIN",
    ".Spotlight-V100",
    ".TemporaryItems",
    ".Trashes",
    ".fseventsd",
    "settings.toml",
];
/// Set before the node is.
const LIMITS: [&str; 4] = ["capacity", "monthly-traffic", "upload-limit", "download-limit"];

/// Fails unless `dir`, which has no file `format`, is a node's all the same or has nothing of anyone else's.
pub fn ensure(dir: &Path) -> Result<(), StoreError> {
    if dir.join(journal::FILE).exists() || mark::exists(dir) && dir.join("lock").exists() {
        return Ok(());
    }
    match find_other(dir, is_of_a_set_up) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !dir.exists() => Ok(()),
        Err(error) => Err(StoreError::at(dir)(error)),
        Ok(other) => other.map_or(Ok(()), |name| Err(StoreError::Occupied(dir.into(), name))),
    }
}

fn find_other(
    dir: &Path,
    is_ours: fn(&str, &DirEntry) -> io::Result<bool>,
) -> io::Result<Option<String>> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if !is_ours(&name, &entry)? {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

/// Whether it is harmless, is left of a set-up that has not ended, or holds a former node's chunks.
fn is_of_a_set_up(name: &str, entry: &DirEntry) -> io::Result<bool> {
    let has_only =
        |is_ours| Ok(entry.path().is_dir() && find_other(&entry.path(), is_ours)?.is_none());
    let has_field = |field| Ok(fs::read_to_string(entry.path()).is_ok_and(|it| it.contains(field)));
    match name {
        "lock" => Ok(entry.metadata()?.len() == 0),
        "tmp" => has_only(|name, _| Ok(name == "format" || LIMITS.contains(&name))),
        "chunks" | "damaged" => has_only(|name, _| {
            Ok(name == takedowns::FILE || name.trim_end_matches(BAD).parse::<Address>().is_ok())
        }),
        // A former node's count of the month holds for its successor too.
        "traffic.json" => has_field("\"served\""),
        "status.json" => has_field("\"standing\""),
        _ if LIMITS.contains(&name) => {
            let text = sectionstore_os::text::read(&entry.path());
            Ok(text.is_ok_and(|text| text.trim().parse::<u64>().is_ok()))
        }
        _ if name.starts_with(".Trash-") || sectionstore_os::names::is_litter(name) => Ok(true),
        _ if name.starts_with(Store::INVITE_AFTER) => Ok(true),
        _ => Ok(name == "node-key" || name.starts_with(".tmp") || HARMLESS.contains(&name)),
    }
}
