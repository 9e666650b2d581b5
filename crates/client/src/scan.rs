//! Cutting what is on disk into chunks. Everything here blocks.

use std::fs::{self, File, Metadata};
use std::io::{Read, Seek};
use std::path::Path;
use std::time::SystemTime;

use sectionstore_os::names;
use sectionstore_protocol::Address;

use crate::file::{Builder, Shape};
use crate::folder;
use crate::manifest::Emit;
use crate::{Error, FileLink, FolderEntry, Link, Obstacle};

/// A file that is touched during so many readings in a row counts as changed.
const MOST_READINGS: u32 = 4;

/// What is to be saved. It is listed first, so that nothing is sent unless all of it can be.
pub(crate) enum Tree {
    File(FileIdentity),
    /// With the names that they have on disk, in the order of those that they are saved under.
    Folder(Vec<(String, Tree)>),
}

/// What tells a file from its later self, and from another that has been put in its place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileIdentity {
    bytes: u64,
    modified: Option<SystemTime>,
    /// A tool that rewrites a file may put its time of modification back, but not this. A new link, owner or
    /// mode moves it too.
    changed: Option<(i64, i64)>,
    /// Its links, owner and mode. Whoever swaps a file for a link to someone else's cannot copy the owner.
    attributes: Option<[u64; 4]>,
    /// Its device and inode. On some disks the inode changes by itself.
    place: Option<(u64, u64)>,
}

impl FileIdentity {
    pub fn of(path: &Path, file: &Metadata) -> Self {
        let place = |device| Some((device, sectionstore_os::number(path, file).ok()??));
        Self {
            bytes: file.len(),
            modified: file.modified().ok(),
            changed: sectionstore_os::changed(file),
            attributes: sectionstore_os::attributes(file),
            place: sectionstore_os::device(file).and_then(place),
        }
    }

    fn has_length_and_time_of(&self, other: &Self) -> bool {
        (self.bytes, self.modified) == (other.bytes, other.modified)
    }

    /// Whether it is the file that was `listed`, and is untouched, or has other links, owner or mode to show for it.
    fn is_still(&self, listed: &Self) -> bool {
        let is_explained = if self.attributes == listed.attributes {
            self.changed == listed.changed
        } else {
            self.place.is_some() && self.place == listed.place
        };
        is_explained && self.has_length_and_time_of(listed)
    }
}

impl Tree {
    /// The length of all its files.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::File(version) => version.bytes,
            Self::Folder(entries) => entries.iter().map(|(_, tree)| tree.bytes()).sum(),
        }
    }

    /// Emits every chunk of the tree, which lies at `path`. It goes on past obstacles, so as to name them all.
    pub fn cut(&self, path: &Path, shape: Shape, emit: Emit) -> Result<Link, Error> {
        let link = match self {
            Self::File(version) => cut_file(path, *version, shape, emit).map(Link::File),
            Self::Folder(trees) => {
                let (mut entries, mut obstacles) = (Vec::new(), Vec::new());
                for (name, tree) in trees {
                    match tree.cut(&path.join(name), shape, emit) {
                        Err(Error::Unsavable(more)) => obstacles.extend(more),
                        link => entries.push(FolderEntry {
                            link: link?,
                            name: names::from_disk(name.clone()),
                        }),
                    }
                }
                if !obstacles.is_empty() {
                    return Err(Error::Unsavable(obstacles));
                }
                folder::build(&entries, shape.chunk_bytes, emit).map(Link::Folder)
            }
        };
        link.map_err(|cause| match cause {
            Error::TakenDown(_) => {
                unsavable(path, "has been taken down: leave it out, or ask the steward")
            }
            cause => cause,
        })
    }
}

fn unsavable(path: &Path, reason: &str) -> Error {
    Error::Unsavable(vec![Obstacle { path: path.to_owned(), reason: reason.into() }])
}

/// The link that the file at `path` would get. `note` sees each of its chunks.
pub(crate) fn link_of(
    path: &Path,
    shape: Shape,
    mut note: impl FnMut(Address),
) -> Result<FileLink, Error> {
    let version = FileIdentity::of(path, &fs::metadata(path).map_err(Error::at(path))?);
    cut_file(path, version, shape, &mut |chunk| {
        Ok(Address::of_chunk(&chunk)).inspect(|it| note(*it))
    })
}

/// Emits nothing of a file that is no longer as it was `listed` when it is opened.
fn cut_file(
    path: &Path,
    listed: FileIdentity,
    shape: Shape,
    emit: Emit,
) -> Result<FileLink, Error> {
    let mut file = &File::open(path).map_err(Error::at(path))?;
    let opened = identify(path, file)?;
    if !opened.is_still(&listed) {
        return Err(Error::Changed(path.to_owned()));
    }
    let link = cut_once((path, file), listed, shape, emit)?;
    ensure_whole((path, file), opened, || {
        file.rewind().map_err(Error::at(path))?;
        let again = cut_once((path, file), listed, shape, &mut |it| Ok(Address::of_chunk(&it)));
        Ok(again? == link)
    })?;
    Ok(link)
}

/// A backup that links to a file leaves the same trace as a rewrite that puts the time back. So a file that has
/// been touched since `before` is read again, until nothing touches it meanwhile, and must read the same.
fn ensure_whole(
    (path, file): (&Path, &File),
    mut before: FileIdentity,
    mut reads_the_same: impl FnMut() -> Result<bool, Error>,
) -> Result<(), Error> {
    for readings in 1.. {
        let after = identify(path, file)?;
        if after.changed == before.changed {
            break;
        } else if readings == MOST_READINGS || !reads_the_same()? {
            return Err(Error::Changed(path.to_owned()));
        }
        before = after;
    }
    Ok(())
}

fn identify(path: &Path, file: &File) -> Result<FileIdentity, Error> {
    Ok(FileIdentity::of(path, &file.metadata().map_err(Error::at(path))?))
}

fn cut_once(
    (path, mut file): (&Path, &File),
    listed: FileIdentity,
    shape: Shape,
    emit: Emit,
) -> Result<FileLink, Error> {
    let mut builder = Builder::new(shape);
    let mut left = listed.bytes;
    loop {
        let mut chunk = vec![0; left.min(shape.chunk_bytes as u64) as usize];
        let read = file.read_exact(&mut chunk);
        let beyond = if left == 0 { file.read(&mut [0]) } else { Ok(0) };
        if !identify(path, file)?.has_length_and_time_of(&listed) {
            return Err(Error::Changed(path.to_owned()));
        }
        read.map_err(Error::at(path))?;
        if beyond.map_err(Error::at(path))? > 0 {
            let reason = "has more bytes than its listed length: save a copy of it";
            return Err(unsavable(path, reason));
        } else if left == 0 {
            return builder.finish(emit);
        }
        left -= chunk.len() as u64;
        builder.push(chunk.into(), emit)?;
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    /// Two torn readings can agree.
    #[test]
    fn only_a_reading_that_nothing_has_disturbed_shows_a_file_to_be_whole() {
        for (disturbed, is_whole) in [(MOST_READINGS - 1, true), (MOST_READINGS, false)] {
            let (path, file) = (Path::new("file"), &tempfile::tempfile().unwrap());
            let (opened, mut readings) = (identify(path, file).unwrap(), 0);
            let mut read = || {
                readings += 1;
                let before = identify(path, file)?;
                while readings <= disturbed && identify(path, file)? == before {
                    file.set_modified(before.modified.unwrap()).unwrap();
                }
                Ok(true)
            };
            read().unwrap();
            assert_eq!(ensure_whole((path, file), opened, read).is_ok(), is_whole);
        }
    }
}
