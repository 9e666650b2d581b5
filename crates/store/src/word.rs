//! The owner's word that a folder is its node's latest. It has two halves, and one opening uses both up.
//!
//! - A file in the folder names itself, so that a copy of it says nothing. That half makes a copied journal an original.
//! - A snapshot of the disk would bring that file back, bit for bit. So the other half is outside the folder: an empty
//!   file that is named after the first, in the machine's memory where the system has a folder there.
//!   Elsewhere an image of the whole disk would bring both back. That takes a reboot, so there it has the time of the boot.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use sectionstore_os::{file_id, let_others_read, owner};
use sectionstore_protocol::{Hash, codec};
use tracing::warn;

use crate::files;

const FILE: &str = "no-backup";
/// The time of the boot is worked out from the clock, which may be corrected. Restoring an image takes longer.
const BOOT_SLACK_SECS: u64 = 10;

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
    give_in(dir, &Outside::here())
}

fn give_in(dir: &Path, outside: &Outside) -> io::Result<()> {
    take_in(dir, outside)?;
    let temporary = dir.join(format!("{FILE}.new"));
    files::remove(&temporary)?;
    // The node may run as another user, and would not start with a word that it cannot read. A file system
    // that refuses has no such users.
    let_others_read(&fs::File::create(&temporary)?).ok();
    let name = codec::encode(&file_id(&temporary)?);
    fs::write(&temporary, &name)?;
    let outer = outside.half(&name);
    let boot = codec::encode(&outside.booted_at);
    if let Err(error) =
        sectionstore_os::create_private_file(&outer).and_then(|mut it| it.write_all(&boot))
    {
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
    take_in(dir, &Outside::here())
}

fn take_in(dir: &Path, outside: &Outside) -> io::Result<Word> {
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
        let (outer, giver) = (outside.half(&said), owner(&fs::metadata(&path)?));
        let is_givers = fs::symlink_metadata(&outer).is_ok_and(|it| owner(&it) == giver);
        let counts = is_givers && outside.is_of_this_boot(&outer);
        if fs::remove_file(outer).is_ok() && counts { Word::Whole } else { Word::InnerHalf }
    };
    files::remove(&path)?;
    files::sync_parent(&path)?;
    Ok(word)
}

/// Where outer halves are kept.
struct Outside {
    folder: PathBuf,
    /// When the machine was booted, in seconds since 1970. None if the folder is in its memory.
    booted_at: Option<u64>,
}

impl Outside {
    /// On Linux the place does not depend on the environment, which differs between a shell and a service.
    fn here() -> Self {
        match Path::new("/dev/shm") {
            memory if memory.is_dir() => Self { folder: memory.into(), booted_at: None },
            _ => Self { folder: env::temp_dir(), booted_at: Some(sysinfo::System::boot_time()) },
        }
    }

    fn half(&self, name: &[u8]) -> PathBuf {
        self.folder.join(format!("sectionstore-vouch-{}", Hash::of("owner's word", &name)))
    }

    fn is_of_this_boot(&self, half: &Path) -> bool {
        let Some(now) = self.booted_at else { return true };
        let then = fs::read(half).ok().and_then(|it| codec::decode::<Option<u64>>(&it).ok()?);
        then.is_some_and(|then| then.abs_diff(now) <= BOOT_SLACK_SECS)
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_word_that_comes_back_with_an_image_of_the_whole_disk_does_not_count() {
        for (booted_at, expected) in [(5001, Word::Whole), (5060, Word::InnerHalf)] {
            let dir = tempfile::tempdir().unwrap();
            let boot = |at| Outside { folder: dir.path().into(), booted_at: Some(at) };
            give_in(dir.path(), &boot(5000)).unwrap();
            assert_eq!(take_in(dir.path(), &boot(booted_at)).unwrap(), expected);
        }
    }

    /// It takes root to stand in for another user.
    #[test]
    fn an_outer_half_that_another_user_has_made_does_not_count() {
        let dir = tempfile::tempdir().unwrap();
        give(dir.path()).unwrap();
        let outer = Outside::here().half(&fs::read(dir.path().join(FILE)).unwrap());
        let is_strangers = std::os::unix::fs::chown(outer, Some(65532), None).is_ok();
        let expected = if is_strangers { Word::InnerHalf } else { Word::Whole };
        assert_eq!(take(dir.path()).unwrap(), expected);
    }
}
