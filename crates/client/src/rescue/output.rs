//! What earlier runs have written into the output.
//!
//! Each file or folder at its top holds parts of one link, and of no other. A record without a name is called by that
//! link. A log has the links of the folders `NAME` and `NAME@N`, and is durable before anything goes into them. A
//! folder that is to hold another link is first *set aside* as `NAME~LINK~COUNT`, which needs no log. So a run can be
//! killed at any moment.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use sectionstore_os::durable::{Draft, create_plain_dir};
use sectionstore_protocol::{Address, Hash, Name, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, Link};

/// The folder in the output in which runs leave what later ones must know.
pub const NOTES: &str = ".sectionstore-rescue";
const LOG: &str = "written";

/// The note called `name` in the output `out`, if there is one.
pub fn read_note<T: DeserializeOwned>(out: &Path, name: &str) -> Result<Option<T>, Error> {
    let path = out.join(NOTES).join(name);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.map_err(Error::at(&path))?,
    };
    let sound = bytes.split_first_chunk().filter(|(sum, rest)| Hash::of("note", rest).0 == **sum);
    let damaged = || Error::at(&path)(io::Error::other("it is damaged: choose another output"));
    sound.and_then(|(_, rest)| codec::decode(rest).ok()).ok_or_else(damaged).map(Some)
}

/// Replaces that note, durably.
pub fn write_note(out: &Path, name: &str, value: &impl Serialize) -> Result<(), Error> {
    let (dir, bytes) = (out.join(NOTES), codec::encode(value));
    let (path, sum) = (dir.join(name), Hash::of("note", &&bytes[..]));
    let write = || {
        fs::create_dir_all(&dir)?;
        sectionstore_os::sync_dir(out)?;
        Draft::at(&path.with_extension("new"))?.with(&sum.0)?.with(&bytes)?.replace(&path)
    };
    write().map_err(Error::at(&path))
}

/// A version of a name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Logged {
    pub number: u64,
    pub record: Address,
}

/// Folders of the output, each with the version that it holds.
pub(super) type Folders = BTreeMap<String, (Logged, Link)>;

pub(super) struct Output<'a> {
    pub dir: &'a Path,
    log: Folders,
    /// By the collection that they were folders of.
    asides: BTreeMap<String, Vec<PathBuf>>,
}

impl<'a> Output<'a> {
    pub fn open(dir: &'a Path) -> Result<Self, Error> {
        create_plain_dir(dir).map_err(Error::at(dir))?;
        let log = read_note(dir, LOG)?.unwrap_or_default();
        let mut asides = BTreeMap::<_, Vec<_>>::new();
        for entry in fs::read_dir(dir).map_err(Error::at(dir))? {
            let entry = entry.map_err(Error::at(dir))?;
            if let Some((name, _)) = entry.file_name().to_str().and_then(as_aside) {
                asides.entry(name.to_owned()).or_default().push(entry.path());
            }
        }
        Ok(Self { dir, log, asides })
    }

    /// All that earlier runs have written at its top, each with its link.
    pub fn records(&self) -> Result<impl Iterator<Item = Result<(PathBuf, Link), Error>>, Error> {
        let record = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let logged = self.log.get(&name).map(|(_, link)| link.clone());
            let link = logged.or_else(|| name.parse().ok()).or_else(|| Some(as_aside(&name)?.1))?;
            Some((entry.path(), link))
        };
        let entries = fs::read_dir(self.dir).map_err(Error::at(self.dir))?;
        Ok(entries.filter_map(move |it| it.map(record).map_err(Error::at(self.dir)).transpose()))
    }

    /// The version in the folder that is called `name`.
    pub fn newest(&self, name: &Name) -> Option<Logged> {
        self.log.get(name.as_str()).map(|(version, _)| *version)
    }

    /// Whether something that no run has written is called `folder`.
    pub fn is_foreign(&self, folder: &str) -> bool {
        !self.log.contains_key(folder) && !is_vacant(&self.dir.join(folder))
    }

    /// Logs a folder that has been found to hold only parts of that `version`.
    pub fn adopt(&mut self, folder: &str, version: &(Logged, Link)) {
        self.log.insert(folder.to_owned(), version.clone());
    }

    /// Frees these `folders` of a collection for their versions. Nothing may go into them before [`Self::save`].
    pub fn claim(&mut self, name: &Name, folders: Folders) -> Result<(), Error> {
        let asides = self.asides.entry(name.to_string()).or_default();
        for (folder, (_, link)) in &folders {
            let Some((_, old)) = self
                .log
                .get(folder)
                .filter(|(_, old)| old != link && !is_vacant(&self.dir.join(folder)))
            else {
                continue;
            };
            let mut places =
                (1..=u32::MAX).map(|count| self.dir.join(format!("{name}~{old}~{count}")));
            let (from, to) =
                (self.dir.join(folder), places.find(|it| !it.exists()).expect("one is free"));
            fs::rename(&from, &to).map_err(Error::at(&from))?;
            asides.push(to);
        }
        self.log.extend(folders);
        Ok(())
    }

    /// Makes the moves durable, and then the log.
    pub fn save(&self) -> Result<(), Error> {
        write_note(self.dir, LOG, &self.log)
    }

    /// The folders of `name` that this run or an earlier one has set aside.
    pub fn asides(&self, name: &Name) -> &[PathBuf] {
        self.asides.get(name.as_str()).map_or(&[], Vec::as_slice)
    }

    pub fn all_asides(&self) -> impl Iterator<Item = &PathBuf> {
        self.asides.values().flatten()
    }
}

fn as_aside(folder: &str) -> Option<(&str, Link)> {
    let (name, rest) = folder.split_once('~')?;
    Some((name, rest.split_once('~')?.0.parse().ok()?))
}

/// Whether nothing is at `path`, or an empty folder.
fn is_vacant(path: &Path) -> bool {
    fs::read_dir(path)
        .map_or_else(|it| it.kind() == ErrorKind::NotFound, |mut it| it.next().is_none())
}
