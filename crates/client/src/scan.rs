//! Cutting what is on disk into chunks. Everything here blocks.

use std::fs::{self, File, Metadata};
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use sectionstore_os::names;
use sectionstore_protocol::{Address, Hash};

use crate::file::{Builder, Shape};
use crate::folder;
use crate::manifest::Emit;
use crate::{Error, FileLink, FolderEntry, Link, Obstacle};

/// A file that is touched during so many readings in a row counts as changed.
const MOST_READINGS: u32 = 4;

/// What is to be saved. It is listed first, so that nothing is sent unless all of it can be.
pub(crate) enum Tree {
    File(ListedFile),
    /// With the names that they have on disk, in the order of those that they are saved under.
    Folder(Vec<(String, Tree)>),
}

/// A file as it was when it was listed.
pub(crate) struct ListedFile {
    identity: FileIdentity,
    /// The hash of its link, once it has been read with that identity.
    content: OnceLock<Hash>,
    /// Whether a reading that began after that has given the same. A write through a mapping moves no time.
    is_confirmed: AtomicBool,
}

/// What tells a file from its later self, and from another that has been put in its place.
#[derive(Clone, Copy, PartialEq, Eq)]
struct FileIdentity {
    bytes: u64,
    modified: Option<SystemTime>,
    /// A tool that rewrites a file may put its time of modification back, but not this. A new link, owner or
    /// mode moves it too.
    changed: Option<(i64, i64)>,
    /// Its links, owner and mode. Whoever swaps a file for a link to someone else's cannot copy the owner.
    attributes: Option<[u64; 4]>,
}

impl ListedFile {
    pub fn of(file: &Metadata) -> Self {
        Self {
            identity: FileIdentity::of(file),
            content: OnceLock::new(),
            is_confirmed: false.into(),
        }
    }

    /// Fails unless the file at `path`, which has been cut, still has those bytes. It is as `now` says.
    pub fn ensure_unchanged(&self, path: &Path, now: &Metadata, shape: Shape) -> Result<(), Error> {
        if FileIdentity::of(now) == self.identity && self.is_confirmed.load(Relaxed) {
            return Ok(());
        }
        cut_file(path, self, shape, &mut |chunk| Ok(Address::of_chunk(&chunk))).map(drop)
    }
}

impl FileIdentity {
    fn of(file: &Metadata) -> Self {
        Self {
            bytes: file.len(),
            modified: file.modified().ok(),
            changed: sectionstore_os::changed(file),
            attributes: sectionstore_os::attributes(file),
        }
    }

    fn has_length_and_time_of(&self, other: &Self) -> bool {
        (self.bytes, self.modified) == (other.bytes, other.modified)
    }
}

impl Tree {
    /// The length of all its files.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::File(file) => file.identity.bytes,
            Self::Folder(entries) => entries.iter().map(|(_, tree)| tree.bytes()).sum(),
        }
    }

    /// Learns the content of a folder's files at the disk's speed, on a thread that ends when nobody else has the
    /// tree. A backup that links to a file leaves the same trace as a rewrite that puts the time back, and
    /// only the content tells them apart. See `journal/bugs/torn-file.md`.
    pub fn read_ahead(self: Arc<Self>, path: PathBuf, shape: Shape) {
        if let Self::Folder(_) = *self {
            std::thread::spawn(move || self.learn(&path, shape, &|| Arc::strong_count(&self) > 1));
        }
    }

    /// It begins with the files that have longest to wait. [`Self::cut`] reports what is wrong with any.
    fn learn(&self, path: &Path, shape: Shape, is_wanted: &dyn Fn() -> bool) {
        match self {
            Self::File(file) if file.identity.changed.is_none() || file.content.get().is_some() => {
            }
            Self::File(file) => drop(cut_file(path, file, shape, &mut |chunk| {
                is_wanted().then(|| Address::of_chunk(&chunk)).ok_or(Error::Closed)
            })),
            Self::Folder(trees) => {
                for (name, tree) in trees.iter().rev().take_while(|_| is_wanted()) {
                    tree.learn(&path.join(name), shape, is_wanted);
                }
            }
        }
    }

    /// Whether the content of every file is known.
    #[cfg(test)]
    pub fn is_learnt(&self) -> bool {
        match self {
            Self::File(file) => file.content.get().is_some(),
            Self::Folder(trees) => trees.iter().all(|(_, tree)| tree.is_learnt()),
        }
    }

    /// Emits the chunks of the tree's files, and its folders' `pages`. It goes on past obstacles, so as to name them all.
    pub fn cut(&self, path: &Path, shape: Shape, emit: Emit, pages: Emit) -> Result<Link, Error> {
        let link = match self {
            Self::File(file) => cut_file(path, file, shape, emit).map(Link::File),
            Self::Folder(trees) => {
                let (mut entries, mut obstacles) = (Vec::new(), Vec::new());
                for (name, tree) in trees {
                    match tree.cut(&path.join(name), shape, emit, pages) {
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
                folder::build(&entries, shape.chunk_bytes, pages).map(Link::Folder)
            }
        };
        link.map_err(|cause| match cause {
            Error::TakenDown(_) => unsavable(path, crate::error::SHARES_TAKEN_DOWN),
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
    let listed = ListedFile::of(&fs::metadata(path).map_err(Error::at(path))?);
    cut_file(path, &listed, shape, &mut |chunk| {
        Ok(Address::of_chunk(&chunk)).inspect(|it| note(*it))
    })
}

/// Emits nothing of a file that is no longer as it was `listed` when it is opened.
fn cut_file(
    path: &Path,
    ListedFile { identity: listed, content, is_confirmed }: &ListedFile,
    shape: Shape,
    emit: Emit,
) -> Result<FileLink, Error> {
    let file = &File::open(path).map_err(Error::at(path))?;
    let reads_as = |known: &Hash| {
        let link = cut_once((path, file), *listed, shape, &mut |it| Ok(Address::of_chunk(&it)))?;
        Ok(hash_of(&link) == *known)
    };
    let opened = identify(path, file)?;
    if opened != *listed && !content.get().map_or(Ok(false), reads_as)? {
        return Err(Error::Changed(path.to_owned()));
    }
    let was_known = content.get().is_some();
    let link = cut_once((path, file), *listed, shape, emit)?;
    let hash = hash_of(&link);
    ensure_whole((path, file), opened, || reads_as(&hash))?;
    let is_same = *content.get_or_init(|| hash) == hash;
    is_confirmed.fetch_or(is_same && was_known, Relaxed);
    is_same.then_some(link).ok_or_else(|| Error::Changed(path.to_owned()))
}

fn hash_of(link: &FileLink) -> Hash {
    Hash::of("file", &link.top)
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
    Ok(FileIdentity::of(&file.metadata().map_err(Error::at(path))?))
}

fn cut_once(
    (path, mut file): (&Path, &File),
    listed: FileIdentity,
    shape: Shape,
    emit: Emit,
) -> Result<FileLink, Error> {
    file.rewind().map_err(Error::at(path))?;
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

    /// As through a mapping.
    #[test]
    fn a_rewrite_that_moves_no_time_is_found_by_a_second_reading() {
        let (dir, shape) = (tempfile::tempdir().unwrap(), Shape { chunk_bytes: 1024 });
        let path = &dir.path().join("scan");
        fs::write(path, "torn").unwrap();
        let mut listed = ListedFile::of(&fs::metadata(path).unwrap());
        cut_file(path, &listed, shape, &mut |it| Ok(Address::of_chunk(&it))).unwrap();
        fs::write(path, "TORN").unwrap();
        let now = fs::metadata(path).unwrap();
        listed.identity = FileIdentity::of(&now);
        assert!(matches!(listed.ensure_unchanged(path, &now, shape), Err(Error::Changed(_))));
    }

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
