//! The owner's word that a folder is its node's latest. It has two halves, and one opening uses both up.
//!
//! - A file in the folder names itself, so that a copy of it says nothing. That half makes a copied journal an original.
//! - A snapshot of the disk would bring that file back, bit for bit. So the other half is outside the folder: an empty
//!   file that is named after the first, in the machine's memory where the system has a folder there.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

use sectionstore_os::{file_id, let_others_read, owner};
use sectionstore_protocol::{Hash, codec};
use tracing::warn;

use crate::files;

const FILE: &str = "no-backup";

/// What an opening has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    Absent,
    /// The outer half is used up, is another user's, or has gone with a reboot.
    InnerHalf,
    Whole,
}

/// Leaves the word for `dir`, in the place of an earlier one.
pub fn give(dir: &Path) -> io::Result<()> {
    take(dir)?;
    let temporary = dir.join(format!("{FILE}.new"));
    files::remove(&temporary)?;
    // The node may run as another user, and would not start with a word that it cannot read. A file system
    // that refuses has no such users.
    let_others_read(&fs::File::create(&temporary)?).ok();
    let name = codec::encode(&file_id(&temporary)?);
    fs::write(&temporary, &name)?;
    let outer = outer_half(&name);
    if let Err(error) = sectionstore_os::create_private_file(&outer) {
        let outer = outer.display();
        warn!("cannot write {outer} ({error}), so `node vouch` works only while the node runs");
    }
    files::rename(&temporary, &dir.join(FILE))
}

/// Whether a word waits in `dir`, be it valid or not.
pub fn waits(dir: &Path) -> bool {
    dir.join(FILE).exists()
}

/// Takes the word away.
pub fn take(dir: &Path) -> io::Result<Word> {
    let path = dir.join(FILE);
    let said = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Word::Absent),
        said => said?,
    };
    let word = if said != codec::encode(&file_id(&path)?) {
        Word::Absent
    } else {
        // A half that cannot be removed could be used twice, so it does not count. Nor does one that a
        // stranger has made, as any user can see its name and make it again.
        let (outer, giver) = (outer_half(&said), owner(&fs::metadata(&path)?));
        let is_givers = fs::symlink_metadata(&outer).is_ok_and(|it| owner(&it) == giver);
        if fs::remove_file(outer).is_ok() && is_givers { Word::Whole } else { Word::InnerHalf }
    };
    files::remove(&path)?;
    files::sync_parent(&path)?;
    Ok(word)
}

/// On Linux the place does not depend on the environment, which differs between a shell and a service.
fn outer_half(name: &[u8]) -> PathBuf {
    let memory = Path::new("/dev/shm");
    let folder = if memory.is_dir() { memory.into() } else { env::temp_dir() };
    folder.join(format!("sectionstore-vouch-{}", Hash::of("owner's word", &name)))
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    /// It takes root to stand in for another user.
    #[test]
    fn an_outer_half_that_another_user_has_made_does_not_count() {
        let dir = tempfile::tempdir().unwrap();
        give(dir.path()).unwrap();
        let outer = outer_half(&fs::read(dir.path().join(FILE)).unwrap());
        let is_strangers = std::os::unix::fs::chown(outer, Some(65532), None).is_ok();
        let expected = if is_strangers { Word::InnerHalf } else { Word::Whole };
        assert_eq!(take(dir.path()).unwrap(), expected);
    }
}
