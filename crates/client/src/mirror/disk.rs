//! A mirror's folder and its shelf. Everything here blocks.
//!
//! A file on the shelf is `SLOT/KEY`, with the key that it had. The two halves of its *slot's* name stand for its bytes
//! and for that key. So it can be found again with no index, and only a file of the same bytes can replace it.

use std::collections::{BTreeSet, HashMap};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, FileType};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

use bytes::Bytes;
use sectionstore_os::durable::{self, Draft};
use sectionstore_os::names::is_litter;
use sectionstore_protocol::{Address, Hash};
use sha2::{Digest, Sha256};

use super::index::content;
use super::refusal;
use crate::file::{Builder, Shape};
use crate::get::half_file::{Locked, start_of_hidden_name, where_possible};
use crate::sync::lock;
use crate::{Error, FileLink};

/// The mark. Only its owner can read it, as it may have the names in a withdrawn folder.
pub(super) const NOTES: &str = ".sectionstore-mirror";
const FORMAT: &str = "mirror 1";
/// The hex digits of each half of a slot's name.
const DIGITS: usize = 24;
/// That of macOS, which is the least. A longer one on the shelf must not keep a withdrawn file in the mirror.
const LONGEST_PATH: usize = 1024;
/// What a disk says of a sector that it cannot read.
const EIO: i32 = 5;
/// Room that is held back, so that a run on a full disk can still note a withdrawal and move its files.
const RESERVE: (&str, usize) = ("reserve", 2 << 20);

pub(super) struct Disk {
    dir: PathBuf,
    pub shelf: PathBuf,
    /// It is tried when a name first ends with one.
    keeps_dots: Mutex<Option<bool>>,
    _lock: Locked,
    #[cfg(test)]
    pub faults: Mutex<super::tests::Faults>,
}

/// What a file on the disk has been found to be.
pub(super) struct Hashed {
    pub link: FileLink,
    pub sum: [u8; 32],
    pub chunks: BTreeSet<Address>,
    pub modified: u128,
}

/// In nanoseconds since 1970, or 0 if the disk does not say.
pub(super) fn modified(file: &fs::Metadata) -> u128 {
    let time = file.modified().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
    time.unwrap_or_default().as_nanos()
}

impl Hashed {
    /// None if the disk cannot read it. What the system has cached says nothing of rot, so it can be `uncached`.
    pub fn of(path: &Path, shape: Shape, uncached: bool) -> Result<Option<Self>, Error> {
        let file = File::open(path).map_err(Error::at(path))?;
        if uncached {
            sectionstore_os::drop_cache(&file);
        }
        let facts = file.metadata().map_err(Error::at(path))?;
        let (most, modified) = (facts.len().min(shape.chunk_bytes as u64), modified(&facts));
        let (mut builder, mut sum, mut chunks) =
            (Builder::new(shape), Sha256::new(), BTreeSet::new());
        let mut note =
            |chunk: Bytes| Ok(Address::of_chunk(&chunk)).inspect(|it| _ = chunks.insert(*it));
        loop {
            let mut chunk = Vec::with_capacity(most as usize);
            match (&file).take(shape.chunk_bytes as u64).read_to_end(&mut chunk) {
                Err(error) if cfg!(unix) && error.raw_os_error() == Some(EIO) => return Ok(None),
                Err(error) => return Err(Error::at(path)(error)),
                Ok(0) => break,
                Ok(_) => sum.update(&chunk),
            }
            builder.push(chunk.into(), &mut note)?;
        }
        let link = builder.finish(&mut note)?;
        Ok(Some(Self { link, sum: sum.finalize().into(), chunks, modified }))
    }

    /// One of its chunks that is among these.
    pub fn among(&self, taken_down: &BTreeSet<Address>) -> Option<Address> {
        self.chunks.intersection(taken_down).next().copied()
    }
}

impl Disk {
    pub fn open(dir: &Path, network: Hash) -> Result<Self, Error> {
        durable::create_plain_dir(dir).map_err(Error::at(dir))?;
        let dir = dir.canonicalize().map_err(Error::at(dir))?;
        let (notes, shelf) = (dir.join(NOTES), dir.with_added_extension("withdrawn"));
        let beside = if shelf.exists() { Some(&*shelf) } else { dir.parent() };
        if dir.parent().is_none() || !beside.is_some_and(|it| can_move(&dir, it)) {
            let why = "withdrawn files must move to a folder beside this one, on the same disk: name a folder within it";
            return Err(refusal(&dir, why));
        }
        let is_new = |name: &OsString| name == NOTES || name.to_str().is_some_and(is_litter);
        if !notes.join("mark").exists() && !list(&dir)?.keys().all(is_new) {
            return Err(refusal(&dir, "this is no mirror, and is not empty: name a new folder"));
        }
        ensure_own(&notes)?;
        // Each by itself, as Windows makes only the last of several new folders private.
        for folder in [&shelf, &notes, &notes.join("incoming")] {
            durable::create_dir(folder).map_err(Error::at(folder))?;
        }
        for folder in [&shelf, &notes] {
            let is_open = !sectionstore_os::is_private(folder).map_err(Error::at(folder))?;
            if is_open && sectionstore_os::can_be_private(&notes.join("probe")).unwrap_or(true) {
                return Err(refusal(
                    folder,
                    "others can read this, and it may hold what is withdrawn: run chmod 700 on it",
                ));
            }
        }
        let busy = "another command is working on this mirror: wait for it";
        let file = File::options().append(true).create(true).open(notes.join("lock"));
        let _lock = file.and_then(|file| Locked::take(file, busy)).map_err(Error::at(&dir))?;
        let (path, mark) = (notes.join("mark"), format!("{FORMAT} {network}\n"));
        match fs::read_to_string(&path) {
            Ok(found) if found == mark => Ok(()),
            Ok(_) => Err(io::Error::other("this mirrors another network, or is a later release's: check the ticket, or name a new folder")),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure_keeps_names(&notes).and_then(|()| durable::replace(&path, mark.as_bytes()))
            }
            Err(error) => Err(error),
        }
        .map_err(Error::at(&dir))?;
        let disk = Self {
            dir,
            shelf,
            keeps_dots: Mutex::default(),
            _lock,
            #[cfg(test)]
            faults: Default::default(),
        };
        disk.mind_reserve().map(|()| disk)
    }

    /// Uses the reserve if the disk is nearly full, and makes it if there is room to spare.
    fn mind_reserve(&self) -> Result<(), Error> {
        let (path, bytes) = (self.notes().join(RESERVE.0), RESERVE.1 as u64);
        let space = sectionstore_os::space(&self.dir).map_err(Error::at(&self.dir))?;
        let is_full = match space.free {
            _ if space.total == 0 => false,
            free if free < bytes => true,
            free if free < 2 * bytes || path.metadata().is_ok_and(|it| it.len() == bytes) => false,
            // A quota does not show in the free space.
            _ => fs::write(&path, vec![0; RESERVE.1]).is_err(),
        };
        if is_full { self.make_room() } else { Ok(()) }
    }

    /// Gives up the reserve, and all that is incoming.
    pub fn make_room(&self) -> Result<(), Error> {
        #[cfg(test)]
        lock(&self.faults).make_room();
        let reserve = self.notes().join(RESERVE.0);
        durable::remove(&reserve).map_err(Error::at(&reserve))?;
        self.tidy_incoming(&[]).and_then(|()| sync([self.notes().join("incoming")].into()))
    }

    /// Comes before each change, so that a test can stop a run at any.
    pub fn step(&self) -> Result<(), Error> {
        #[cfg(test)]
        lock(&self.faults).step()?;
        Ok(())
    }

    pub fn path(&self, key: &str) -> PathBuf {
        self.dir.join(key)
    }

    /// For a message. What no version has may have any name.
    pub fn key_of(&self, path: &Path) -> String {
        path.strip_prefix(&self.dir).unwrap_or(path).to_string_lossy().into()
    }

    /// The key that the file at `path` in `slot` had, or its end if that has been cut.
    pub fn key_on_shelf(&self, slot: &str, path: &Path) -> String {
        let names = path.strip_prefix(self.shelf.join(slot)).unwrap_or(path).iter();
        Vec::from_iter(names.map(OsStr::to_string_lossy)).join("/")
    }

    pub fn notes(&self) -> PathBuf {
        self.dir.join(NOTES)
    }

    /// Where the file for `key` is fetched to. So no half file lies where it might be served.
    pub fn incoming(&self, key: &str, link: &FileLink) -> PathBuf {
        self.notes().join("incoming").join(format!("{:.32}", Hash::of("incoming", &(key, link))))
    }

    /// Removes all that is incoming but for `files`. None of it has been in the mirror.
    pub fn tidy_incoming(&self, files: &[(String, FileLink)]) -> Result<(), Error> {
        let folder = self.notes().join("incoming");
        let found = list(&folder)?;
        let paths =
            files.iter().take_while(|_| !found.is_empty()).map(|(key, it)| self.incoming(key, it));
        let starts = paths.flat_map(|path| {
            [start_of_hidden_name(&path).into(), path.file_name().unwrap_or_default().to_owned()]
        });
        let starts = BTreeSet::<OsString>::from_iter(starts);
        for name in found.into_keys() {
            let start = starts.range(..=name.clone()).next_back();
            if start.is_none_or(|it| !name.as_encoded_bytes().starts_with(it.as_encoded_bytes())) {
                let path = folder.join(name);
                self.step().and_then(|()| fs::remove_file(&path).map_err(Error::at(&path)))?;
            }
        }
        Ok(())
    }

    /// Gives `to` the bytes of the file at `from`, with no more room if the disk has hard links. Says whether `to` then
    /// exists, durably. The caller verifies it.
    pub fn lend(&self, from: &Path, to: &Path) -> bool {
        if !to.exists() && from.symlink_metadata().is_ok_and(|it| it.is_file()) {
            #[cfg(test)]
            if lock(&self.faults).has_no_links {
                return fs::copy(from, to).is_ok();
            }
            // If both fail, the file is fetched.
            fs::hard_link(from, to).or_else(|_| fs::copy(from, to).map(drop)).ok();
        }
        File::open(to).and_then(|file| where_possible(file.sync_data())).is_ok()
    }

    /// Fails if anything answers to the name of `key`, which then is another key's to this disk. It fails too if
    /// the disk would drop the name's final dot, as no withdrawal would find that file again.
    pub fn ensure_free(&self, key: &str) -> Result<(), Error> {
        if key.ends_with('.') && !self.keeps_dots()? {
            return Err(Error::NameNotKept(self.path(key)));
        }
        match self.path(key).symlink_metadata() {
            Ok(_) => Err(Error::NameNotKept(self.path(key))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) => Err(Error::at(&self.path(key))(error)),
        }
    }

    fn keeps_dots(&self) -> Result<bool, Error> {
        let mut known = lock(&self.keeps_dots);
        let tried = || keeps_name(&self.notes(), "trial.").map_err(Error::at(&self.notes()));
        let keeps = known.map_or_else(tried, Ok)?;
        Ok(*known.insert(keeps))
    }

    /// For the failure to make `key`. A disk that forbids a character may only say that there is no such file.
    fn not_made(&self, key: &str, cause: io::Error) -> Error {
        let is_refused = matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::InvalidInput);
        match is_refused && self.path(super::parent(key)).is_dir() {
            true => refusal(
                self.path(key),
                "this disk forbids a character of the name: choose another disk",
            ),
            false => Error::at(&self.path(key))(cause),
        }
    }

    pub fn make_folder(&self, key: &str) -> Result<(), Error> {
        self.step().and(self.ensure_free(key))?;
        fs::create_dir(self.path(key)).map_err(|cause| self.not_made(key, cause))
    }

    /// Only if it is empty.
    pub fn remove_folder(&self, path: &Path) -> Result<(), Error> {
        self.step().and_then(|()| fs::remove_dir(path).map_err(Error::at(path)))
    }

    /// Moves `file` to `key`. It gets a new time, by which programs that copy or serve the mirror notice new bytes.
    pub fn place(&self, from: &Path, key: &str, file: &mut Hashed) -> Result<(), Error> {
        self.step().and(self.ensure_free(key))?;
        let touch = || {
            let opened = File::options().read(true).write(cfg!(windows)).open(from)?;
            where_possible(opened.set_modified(SystemTime::now())).and(opened.metadata())
        };
        file.modified = modified(&touch().map_err(Error::at(from))?);
        fs::rename(from, self.path(key)).map_err(|cause| self.not_made(key, cause))?;
        self.drop_slot(from)
    }

    /// Where on the shelf the file at `path` goes.
    pub fn slot_for(&self, path: &Path, link: Option<&FileLink>) -> String {
        let content = link.map_or_else(|| Hash::of("unknown", &SystemTime::now()), content);
        let place = Hash::of(
            "place",
            path.strip_prefix(&self.dir).unwrap_or(path).as_os_str().as_encoded_bytes(),
        );
        format!("{content:.DIGITS$}-{place:.DIGITS$}")
    }

    /// Gives its new path.
    pub fn shelve(&self, path: &Path, slot: &str) -> Result<PathBuf, Error> {
        let slot = self.shelf.join(slot);
        let mut to = slot.join(path.strip_prefix(&self.dir).expect("it is in the mirror"));
        if to.as_os_str().len() >= LONGEST_PATH {
            to = slot.join(path.file_name().unwrap_or_default());
        }
        self.step()?;
        fs::create_dir_all(sectionstore_os::folder_of(&to)).map_err(Error::at(&to))?;
        // A rename does nothing if the two are links to one file.
        match fs::remove_file(&to) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => {}
            removed => removed.map_err(Error::at(&to))?,
        }
        self.step()?;
        fs::rename(path, &to).map_err(Error::at(path)).map(|()| to)
    }

    /// The names of the slots.
    pub fn slots(&self) -> Result<BTreeSet<String>, Error> {
        let names = list(&self.shelf)?.into_keys().filter_map(|name| name.into_string().ok());
        let is_slot = |name: &String| name.split('-').map(str::len).eq([DIGITS; 2]);
        Ok(names.filter(is_slot).collect())
    }

    /// What is in `slot`. One that a kill has left empty is removed.
    pub fn on_shelf(&self, slot: &str) -> Result<Option<PathBuf>, Error> {
        let (mut folders, mut files, mut next) = (vec![self.shelf.join(slot)], Vec::new(), 0);
        if !folders[0].try_exists().map_err(Error::at(&folders[0]))? {
            return Ok(None);
        }
        while let Some(folder) = folders.get(next).cloned() {
            for (name, kind) in list(&folder)? {
                if kind.is_dir() { &mut folders } else { &mut files }.push(folder.join(name));
            }
            next += 1;
        }
        if files.is_empty() {
            // One that stays does no harm.
            folders.iter().rev().for_each(|folder| _ = fs::remove_dir(folder));
        }
        // A desktop that shows the shelf may have added files.
        let is_litter =
            |it: &PathBuf| it.file_name().and_then(OsStr::to_str).is_some_and(is_litter);
        Ok(files.into_iter().min_by_key(is_litter))
    }

    /// Deletes a file on the shelf.
    pub fn erase(&self, path: &Path) -> Result<(), Error> {
        self.step().and_then(|()| fs::remove_file(path).map_err(Error::at(path)))?;
        self.drop_slot(path)
    }

    /// Removes the slot that `path` was in, if any.
    fn drop_slot(&self, path: &Path) -> Result<(), Error> {
        let is_in_slot = |it: &&Path| it.starts_with(&self.shelf) && *it != self.shelf;
        for folder in path.ancestors().skip(1).take_while(is_in_slot) {
            self.step()?;
            // A desktop may have added files.
            fs::remove_dir(folder).ok();
        }
        Ok(())
    }

    /// Adds `text` to the list called `name`, which takes little room.
    pub fn append(&self, name: &str, text: &str) -> Result<(), Error> {
        self.step()?;
        let path = self.path(name);
        let mut file =
            File::options().append(true).create(true).open(&path).map_err(Error::at(&path))?;
        let written =
            file.write_all(text.as_bytes()).and_then(|()| where_possible(file.sync_data()));
        written.map_err(Error::at(&path))
    }

    /// Replaces the list called `name` with what `write` writes.
    pub fn write_list(
        &self,
        name: &str,
        write: impl FnOnce(&mut dyn io::Write) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let path = self.path(name);
        self.step()?;
        let draft = Draft::at(&self.notes().join("list.new")).map_err(Error::at(&path))?;
        let mut out = io::BufWriter::new(draft);
        write(&mut out)?;
        out.into_inner()
            .map_err(io::Error::from)
            .and_then(|it| it.replace(&path))
            .map_err(Error::at(&path))
    }
}

/// Whether a rename can lead from one folder to the other. Two mounts of one disk, as in a container, have the same
/// device. Linux refuses such a rename before it looks for the file, so none has to be made.
fn can_move(from: &Path, to: &Path) -> bool {
    let device = |at: &Path| fs::metadata(at).ok().and_then(|it| sectionstore_os::device(&it));
    let absent = format!("{NOTES}-absent");
    let tried = fs::rename(from.join(&absent), to.join(&absent));
    device(from) == device(to) && !tried.is_err_and(|it| it.kind() == ErrorKind::CrossesDevices)
}

/// Root's folders in a timer's mirror would keep the timer from moving withdrawn files out.
fn ensure_own(notes: &Path) -> Result<(), Error> {
    let owner = |file: io::Result<fs::Metadata>| sectionstore_os::owner(&file.ok()?);
    // A new mirror has no notes yet, and a full disk must stop no withdrawal.
    let user = owner(tempfile::tempfile_in(notes).and_then(|it| it.metadata()));
    match (owner(notes.metadata()), user) {
        (Some(owner), Some(user)) if owner != user => {
            let why = format!("this mirror belongs to user {owner}: run the command as that user");
            Err(refusal(sectionstore_os::folder_of(notes), why))
        }
        _ => Ok(()),
    }
}

/// Whether `folder` lists a new file under this `name`.
fn keeps_name(folder: &Path, name: &str) -> io::Result<bool> {
    File::create(folder.join(name))?;
    let is_kept = fs::read_dir(folder)?.flatten().any(|entry| entry.file_name() == name);
    fs::remove_file(folder.join(name)).map(|()| is_kept)
}

/// A file is found again only under the name that it was given. A disk may ignore case, but must keep it.
fn ensure_keeps_names(folder: &Path) -> io::Result<()> {
    let is_kept = keeps_name(folder, "Trial-\u{e9}")?;
    let why = "this disk changes the case or the accents of names: choose another";
    is_kept.then_some(()).ok_or_else(|| io::Error::other(why))
}

/// The first half of the names of the slots that should hold `link`.
pub(super) fn start_of_slots(link: &FileLink) -> String {
    format!("{:.DIGITS$}", content(link))
}

/// The names that a folder really has. A disk that ignores case answers to others too.
pub(super) fn list(folder: &Path) -> Result<HashMap<OsString, FileType>, Error> {
    let pair = |entry: io::Result<fs::DirEntry>| {
        entry.and_then(|it| Ok((it.file_name(), it.file_type()?)))
    };
    fs::read_dir(folder).and_then(|entries| entries.map(pair).collect()).map_err(Error::at(folder))
}

/// Makes the names in those of `folders` durable that still exist.
pub(super) fn sync(folders: BTreeSet<PathBuf>) -> Result<(), Error> {
    let mut folders = folders.iter().filter(|it| it.is_dir());
    folders.try_for_each(|it| where_possible(sectionstore_os::sync_dir(it)).map_err(Error::at(it)))
}
