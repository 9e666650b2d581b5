//! The invites that a desk has yet to hand out: small files in its folder `stock`.
//!
//! Staff may add files while the desk runs. An invite is erased here before any visitor sees it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use sectionstore_os::{FileId, file_id};
use sectionstore_protocol::{Hash, codec};
use serde::{Deserialize, Serialize};

use super::claim::{Half, Locked};
use super::counter::load;
use super::{Time, now};
use crate::console::note;
use crate::{secret, words};

pub const FOLDER: &str = "stock";
/// Has what tells the desk's folder from its copies.
const PLACE_FILE: &str = "place";
const WORD: &str = "stock";
/// A file is written again for each invite that leaves it.
const SEATS_IN_A_FILE: usize = 250;
const SWEEP_EVERY: Duration = Duration::from_secs(3600);

/// An invite, with both halves of its key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seat {
    pub invite: Locked,
    pub halves: [Half; 2],
    pub expires: Time,
}

/// Adds `seats` to the desk in `dir`, which is made if need be.
pub fn add(dir: &Path, seats: &[Seat]) -> Result<()> {
    secret::create_dir(&dir.join(FOLDER))?;
    seats.chunks(SEATS_IN_A_FILE).try_for_each(|some| {
        let name = format!("{}-{:.16}", some[0].expires, Hash(secret::entropy()?).to_string());
        secret::create(&dir.join(FOLDER).join(name), &codec::to_word(WORD, &some))
    })
}

/// Whether `dir` is a copy of a desk's folder that has been in use.
pub fn is_copy(dir: &Path) -> Result<bool> {
    let path = dir.join(PLACE_FILE);
    let Some(there) = load::<[FileId; 2]>(&path)? else { return Ok(false) };
    Ok(there != [file_id(&path)?, file_id(dir)?])
}

/// Moves the stock of `dir` into the folder `aside`.
pub fn set_aside(dir: &Path, aside: &Path) -> Result<()> {
    secret::create_dir(aside)?;
    list(&dir.join(FOLDER))?.iter().try_for_each(|file| {
        sectionstore_os::rename(file, &aside.join(file.file_name().unwrap_or_default()))
            .and_then(|()| sectionstore_os::sync_parent(file))
            .with_context(|| format!("cannot move {}", file.display()))
    })
}

/// Makes a new file that has its own id, and the folder's, which no hard link keeps. No copy of an earlier one matches, even if it is written over this.
pub fn mark(dir: &Path) -> Result<()> {
    let path = dir.join(PLACE_FILE);
    let write = || {
        let draft = tempfile::NamedTempFile::new_in(dir)?;
        serde_json::to_writer(&draft, &[file_id(draft.path())?, file_id(dir)?])?;
        draft.as_file().sync_all()?;
        sectionstore_os::rename(&draft.into_temp_path(), &path)?;
        sectionstore_os::sync_parent(&path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Erases seats until one `is_good`, and gives that. Those that expire first go first.
pub fn take(
    dir: &Path,
    now: Time,
    is_good: impl Fn(&Seat) -> Result<bool>,
) -> Result<Option<Seat>> {
    for file in files(dir, now)? {
        let ((path, mut seats), mut found) = (file?, None);
        while found.is_none()
            && let Some(seat) = seats.pop()
        {
            found =
                is_good(&seat).with_context(|| format!("in {}", path.display()))?.then_some(seat);
        }
        secret::replace(&path, &codec::to_word(WORD, &seats))?;
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}

/// How many there are.
pub fn left(dir: &Path, now: Time) -> Result<usize> {
    files(dir, now)?.map(|file| Ok(file?.1.len())).sum()
}

/// Nodes read no clock, so an expired invite must not be left for a thief to find.
pub async fn keep_deleting_expired(dir: &Path) -> Result<()> {
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        left(dir, now())?;
    }
}

/// Each file with its seats. One that is empty or has expired is deleted on the way.
fn files(dir: &Path, now: Time) -> Result<impl Iterator<Item = Result<(PathBuf, Vec<Seat>)>>> {
    let paths = list(&dir.join(FOLDER)).with_context(|| {
        format!("{} is no desk's folder: name one with --dir, or run `steward desk`", dir.display())
    })?;
    let read = |path: &Path| anyhow::Ok(codec::from_word::<Vec<Seat>>(WORD, &words::read(path)?)?);
    Ok(paths.into_iter().filter_map(move |path| match read(&path) {
        Ok(seats) if seats.iter().any(|seat| now < seat.expires) => Some(Ok((path, seats))),
        Ok(_) => {
            let error = fs::remove_file(&path).err().filter(|_| path.exists())?;
            Some(Err(error).with_context(|| format!("cannot delete {}", path.display())))
        }
        // It may still be on its way here.
        Err(error) => {
            note(format_args!("warning: {} is left out: {error}", path.display()));
            None
        }
    }))
}

/// The files in `folder` in order, but for the drafts of those that are being written.
pub fn list(folder: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut all = fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()?;
    all.retain(|file| !file.file_name().as_encoded_bytes().starts_with(b"."));
    all.sort_by_key(fs::DirEntry::file_name);
    Ok(all.iter().map(fs::DirEntry::path).collect())
}
