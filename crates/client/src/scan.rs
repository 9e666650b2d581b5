//! Cutting what is on disk into chunks. Everything here blocks.

use std::collections::HashSet;
use std::fs::{self, File, Metadata};
use std::io::Read;
use std::path::Path;
use std::time::SystemTime;

use sectionstore_os::names;
use sectionstore_protocol::Address;

use crate::file::{Builder, Shape};
use crate::folder::{self, MAX_NESTING, is_safe_name};
use crate::manifest::Emit;
use crate::{Error, FileLink, FolderEntry, Link, spelling};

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
    /// A tool that rewrites a file may put its time of modification back, but not this. The inode
    /// would add nothing, and on some disks it changes by itself.
    changed: Option<(i64, i64)>,
    /// Whoever swaps a file for a link to someone else's can copy the rest, but not this.
    owner: Option<u32>,
}

impl FileIdentity {
    fn of(file: &Metadata) -> Self {
        Self {
            bytes: file.len(),
            modified: file.modified().ok(),
            changed: sectionstore_os::changed(file),
            owner: sectionstore_os::owner(file),
        }
    }
}

impl Tree {
    /// Lists `path`, which alone may be a symbolic link.
    pub fn scan(path: &Path) -> Result<Self, Error> {
        Self::of(path, &fs::metadata(path).map_err(Error::at(path))?, 0)
    }

    fn of(path: &Path, metadata: &Metadata, nesting: u32) -> Result<Self, Error> {
        let reason = if metadata.is_file() {
            return Ok(Self::File(FileIdentity::of(metadata)));
        } else if metadata.is_symlink() {
            "is a symbolic link: remove it, or replace it with a copy of what it points to"
        } else if !metadata.is_dir() {
            "is a device, socket or pipe: only plain files and folders can be saved"
        } else if nesting == MAX_NESTING {
            "is nested too deeply: move it nearer the top"
        } else {
            return Self::folder(path, nesting);
        };
        Err(Error::Unsavable { path: path.to_owned(), reason })
    }

    fn folder(path: &Path, nesting: u32) -> Result<Self, Error> {
        let listed = fs::read_dir(path).and_then(|entries| {
            entries.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>, _>>()
        });
        let mut listed = listed.map_err(Error::at(path))?;
        listed.sort_by_cached_key(|name| names::from_disk(name.to_string_lossy().into()));
        let entries = listed.into_iter().map(|name| {
            let path = path.join(&name);
            let Some(name) = name
                .into_string()
                .ok()
                .filter(|name| is_safe_name(&names::from_disk(name.clone())))
            else {
                let reason = "has a name that is too long or not UTF-8: rename it";
                return Err(Error::Unsavable { path, reason });
            };
            let metadata = fs::symlink_metadata(&path).map_err(Error::at(&path))?;
            Ok((name, Self::of(&path, &metadata, nesting + 1)?))
        });
        let entries: Vec<(String, Self)> = entries.collect::<Result<_, _>>()?;
        // They are saved, as a folder that was fetched must get its link again.
        let mut seen = HashSet::new();
        let mut names = entries.iter().map(|(name, _)| name).filter(|it| spelling::may_vary(it));
        if let Some(twin) = names.find(|name| !seen.insert(spelling::canonical(name))) {
            tracing::warn!(
                "{path:?} has two entries called {twin:?}, which differ only in how their accents \
                 are stored: both are saved, so merge them if they are meant to be one"
            );
        }
        Ok(Self::Folder(entries))
    }

    /// The length of all its files.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::File(version) => version.bytes,
            Self::Folder(entries) => entries.iter().map(|(_, tree)| tree.bytes()).sum(),
        }
    }

    /// Emits every chunk of the tree, which lies at `path`.
    pub fn cut(&self, path: &Path, shape: Shape, emit: Emit) -> Result<Link, Error> {
        let link = match self {
            Self::File(version) => cut_file(path, *version, shape, emit).map(Link::File),
            Self::Folder(trees) => {
                let entries = trees.iter().map(|(name, tree)| {
                    let link = tree.cut(&path.join(name), shape, emit)?;
                    Ok(FolderEntry { link, name: names::from_disk(name.clone()) })
                });
                let entries = entries.collect::<Result<Vec<_>, Error>>()?;
                folder::build(&entries, shape.chunk_bytes, emit).map(Link::Folder)
            }
        };
        link.map_err(|cause| match cause {
            Error::TakenDown(_) => {
                let reason = "has been taken down: leave it out, or ask the steward";
                Error::Unsavable { path: path.to_owned(), reason }
            }
            cause => cause,
        })
    }
}

/// The link that the file at `path` would get. `note` sees each of its chunks.
pub(crate) fn link_of(
    path: &Path,
    shape: Shape,
    mut note: impl FnMut(Address),
) -> Result<FileLink, Error> {
    let version = FileIdentity::of(&fs::metadata(path).map_err(Error::at(path))?);
    cut_file(path, version, shape, &mut |chunk| {
        Ok(Address::of_chunk(&chunk)).inspect(|it| note(*it))
    })
}

/// Emits nothing of a file that is no longer as it was `listed`.
fn cut_file(
    path: &Path,
    listed: FileIdentity,
    shape: Shape,
    emit: Emit,
) -> Result<FileLink, Error> {
    let mut file = File::open(path).map_err(Error::at(path))?;
    let mut builder = Builder::new(shape);
    let mut left = listed.bytes;
    loop {
        let mut chunk = vec![0; left.min(shape.chunk_bytes as u64) as usize];
        let read = file.read_exact(&mut chunk);
        let beyond = if left == 0 { file.read(&mut [0]) } else { Ok(0) };
        if FileIdentity::of(&file.metadata().map_err(Error::at(path))?) != listed {
            return Err(Error::Changed(path.to_owned()));
        }
        read.map_err(Error::at(path))?;
        if beyond.map_err(Error::at(path))? > 0 {
            let reason = "has more bytes than its listed length: save a copy of it";
            return Err(Error::Unsavable { path: path.to_owned(), reason });
        } else if left == 0 {
            return builder.finish(emit);
        }
        left -= chunk.len() as u64;
        builder.push(chunk.into(), emit)?;
    }
}
