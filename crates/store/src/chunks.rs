//! The chunks in a node's folder.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, RwLock};
use std::thread;

use sectionstore_os::durable::Draft;
use sectionstore_os::{FileExt, Space, Unmapped};
use sectionstore_protocol::chunk::{Chunk, Slice};
use sectionstore_protocol::disk::DiskError;
use sectionstore_protocol::{Address, Stamp};
use tracing::warn;

use crate::error::is_full;
use crate::index::Index;
use crate::{StoreError, chunk_file, files};

/// Chunks leave this much of the disk free, or a sixteenth of a small one, so that the journal
/// can grow for weeks and the node keeps its seat.
const HEADROOM_BYTES: u64 = 64 << 20;
/// Threads that look up the lengths of files at a start. For one, that is two fifths of the start.
const LOOKERS: usize = 4;
/// Ends the name of a file that has been set aside.
pub(crate) const BAD: &str = ".bad";
/// The extension of the files in `tmp` that a start deletes.
pub(crate) const DRAFT: &str = "sectionstore-draft";
const INDEX: &str = "index";
/// An empty file that is in `chunks/` for a moment.
const PROBE: &str = "sectionstore-probe";

/// The bytes of chunks that the disk of `dir` could still take.
pub fn free_bytes(dir: &Path) -> io::Result<u64> {
    let Space { free, total } = files::space(dir)?;
    Ok(free.saturating_sub(HEADROOM_BYTES.min(total / 16)))
}

/// One file for each chunk, named with the 64 hex digits of its address. A file gets that name
/// only once it is whole and durable, and every read is checked. Threads may share it.
///
/// A file that cannot be read may be the last copy, and may read well tomorrow. So it is not
/// deleted but set aside, under another name in another folder, where no count of copies finds it.
///
/// A sync that has failed is never made good by another: the system may count what it could not write
/// as written. So whatever it may have lost is undone, and the next try does it again.
#[derive(Debug)]
pub struct Chunks {
    dir: PathBuf,
    damaged: PathBuf,
    tmp: PathBuf,
    index: Index,
    max_len: usize,
    puts: AtomicU64,
    syncs: FolderSyncs,
    /// The files that the last listing could neither use nor move, with their lengths.
    unmoved: Mutex<Vec<(Address, u64)>>,
    _lock: Arc<File>,
}

/// The syncs of `chunks/`. Threads share the folder, so the one that hears of a failure need not be
/// the only one whose name is lost.
#[derive(Debug, Default)]
struct FolderSyncs {
    /// Held for reading by each sync, until its failure is counted.
    running: RwLock<()>,
    failures: AtomicU64,
}

impl FolderSyncs {
    /// Every sync of the folder must be within such `work`.
    fn watch(&self, work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let _running = self.running.read();
        work().inspect_err(|_| _ = self.failures.fetch_add(1, Ordering::SeqCst))
    }

    /// Makes the names durable that `dir` has got since there were so many failures `before`. Fails if any
    /// sync that may have covered one of them has failed.
    fn sync_names(&self, dir: &Path, before: u64) -> io::Result<()> {
        self.watch(|| sectionstore_os::sync_dir(dir))?;
        drop(self.running.write());
        if self.failures.load(Ordering::SeqCst) != before {
            return Err(io::Error::other("another sync of it has failed meanwhile"));
        }
        Ok(())
    }

    fn sync_parent(&self, path: &Path) -> io::Result<()> {
        self.watch(|| files::sync_parent(path))
    }
}

impl Chunks {
    pub(crate) fn new(folder: &Path, tmp: PathBuf, max_len: usize, lock: Arc<File>) -> Self {
        let (dir, damaged) = (folder.join("chunks"), folder.join("damaged"));
        let (puts, syncs, unmoved) = Default::default();
        let index = Index::new(folder.join(INDEX), tmp.join("index"));
        Self { dir, damaged, tmp, index, max_len, puts, syncs, unmoved, _lock: lock }
    }

    /// The address and length of every chunk. It sets aside files whose length no chunk can have.
    pub fn list(&self) -> Result<Vec<(Address, u32)>, StoreError> {
        let (mut chunks, mut unmoved) = (Vec::new(), Vec::new());
        for (address, file_len) in files_in(&self.dir, "")? {
            match self.chunk_len(file_len) {
                Some(len) => chunks.push((address, len)),
                // One bad file must not keep the node down. But it may be a last copy, so it is not forgotten.
                None => unmoved.extend(self.set_aside(address).err().map(|_| (address, file_len))),
            }
        }
        *self.unmoved.lock().expect("nothing panics under it") = unmoved;
        Ok(chunks)
    }

    /// The same for the copies that have been set aside, or that [`Self::list`] has failed to. The length
    /// of a torn one is its file's.
    pub fn list_set_aside(&self) -> Result<Vec<(Address, u32)>, StoreError> {
        let len = |file_len| self.chunk_len(file_len).or(file_len.try_into().ok());
        let mut files = files_in(&self.damaged, BAD)?;
        files.extend(self.unmoved.lock().expect("nothing panics under it").iter());
        files.sort_by_key(|(address, _)| *address);
        files.dedup_by_key(|(address, _)| *address);
        let files = files.into_iter();
        Ok(files.map(|(address, file_len)| (address, len(file_len).unwrap_or(u32::MAX))).collect())
    }

    /// The chunks that were stored and not deleted, and are in neither of those two lists.
    pub fn list_lost(&self, found: [&[(Address, u32)]; 2]) -> Vec<(Address, u32)> {
        self.index.compare(found.into_iter().flatten().copied())
    }

    /// The stamp of a chunk that was stored and not deleted, whatever has become of its file.
    pub fn listed_stamp(&self, address: Address) -> Result<Stamp, DiskError> {
        self.index.stamp(address).map_err(fail(&self.dir))?.ok_or(DiskError::Missing)
    }

    /// Stores a chunk that has been verified, in place of any other copy of it.
    pub fn put(&self, address: Address, chunk: &Chunk) -> Result<(), DiskError> {
        self.put_each(&[(address, chunk)])[0]
    }

    /// The same for several different ones, which share one sync of the folder. If that fails, all do. Any
    /// other failure is only that chunk's.
    pub fn put_each(&self, chunks: &[(Address, &Chunk)]) -> Vec<Result<(), DiskError>> {
        let mut free = self.free();
        let staged = Vec::from_iter(chunks.iter().map(|it| self.stage(*it, &mut free)));
        if chunks.len() > 1 {
            staged.iter().flatten().for_each(|draft| files::begin_writing(draft.file()));
        }
        let (mut results, mut synced) = (vec![Ok(()); chunks.len()], Vec::new());
        for (at, (&(address, chunk), draft)) in chunks.iter().zip(staged).enumerate() {
            let path = self.path(address);
            match draft.map(|draft| draft.sync().map_err(fail(&path))) {
                Ok(Ok(draft)) => synced.push((at, draft, path)),
                // Only before any sync. One that has failed may succeed at a second try, with nothing written.
                Err(DiskError::Full) => {
                    results[at] = self.take_back(address, chunk).or(Err(DiskError::Full));
                }
                Ok(Err(error)) | Err(error) => results[at] = Err(error),
            }
        }
        let named = self.name(&Vec::from_iter(synced.iter().map(|(_, it, to)| (it.path(), &**to))));
        for ((at, draft, _), result) in synced.into_iter().zip(named) {
            results[at] = result.map(|()| {
                draft.has_been_named();
                self.note_stored(chunks[at]);
            });
        }
        results
    }

    /// Writes a chunk's file in `tmp`, if it fits into what is `free`.
    fn stage(
        &self,
        (address, chunk): (Address, &Chunk),
        free: &mut Result<u64, DiskError>,
    ) -> Result<Draft, DiskError> {
        *free = Ok((*free)?.checked_sub(chunk.bytes.len().max(1) as u64).ok_or(DiskError::Full)?);
        let temporary =
            self.tmp.join(format!("{}.{DRAFT}", self.puts.fetch_add(1, Ordering::Relaxed)));
        let tail = chunk_file::tail(address, chunk);
        files::stage(&temporary, &[&chunk.bytes, &tail]).map_err(|it| fail(&self.path(address))(it))
    }

    /// The chunk is safe whatever happens here, and after the next start a leftover is tried again.
    fn note_stored(&self, (address, chunk): (Address, &Chunk)) {
        let aside = self.aside(address);
        files::remove(&aside).map_err(fail(&aside)).ok();
        self.index.add(address, chunk.bytes.len() as u32, chunk.stamp);
    }

    /// Moves each durable file from its first path to the second. If that fails, the name is taken back, or a
    /// later start would find it and vouch for the chunk. A name that an earlier copy had stays, as
    /// the disk then has it for one file or the other.
    fn name(&self, moves: &[(&Path, &Path)]) -> Vec<Result<(), DiskError>> {
        let before = self.syncs.failures.load(Ordering::SeqCst);
        let renamed = Vec::from_iter(moves.iter().map(|&(from, path)| {
            (
                !path.exists(),
                files::begin_rename(from, path).map_err(fail(path)).map_err(|it| self.blame(it)),
            )
        }));
        let synced = match renamed.iter().any(|(_, result)| result.is_ok()) {
            true => self.syncs.sync_names(&self.dir, before).map_err(fail(&self.dir)),
            false => Ok(()),
        };
        let end = |(&(from, path), (is_new, renamed)): (&(&Path, &Path), (bool, Result<(), _>))| {
            renamed.and(synced).inspect_err(|_| {
                if is_new && path.exists() {
                    let undone = files::rename(path, from).and(self.syncs.sync_parent(path));
                    undone.map_err(fail(path)).ok();
                }
            })
        };
        moves.iter().zip(renamed).map(end).collect()
    }

    /// A chunk has not got its name. If the folder takes another name, the fault lies in the old file that has that one.
    fn blame(&self, error: DiskError) -> DiskError {
        let probe = self.dir.join(PROBE);
        let takes_names = || File::create(&probe).and_then(|_| files::remove(&probe)).is_ok();
        if error == DiskError::Failed && takes_names() { DiskError::Blocked } else { error }
    }

    /// Puts a copy that has been set aside back in its place, if its bytes read well. That needs no
    /// room for a second file. Only a tail that is wrong is written, so a crash harms no byte.
    fn take_back(&self, address: Address, chunk: &Chunk) -> Result<(), DiskError> {
        let (path, aside) = (self.path(address), self.aside(address));
        // A full disk may have had no room to move it either.
        let aside = if aside.exists() { aside } else { path.clone() };
        let tail = chunk_file::tail(address, chunk);
        let is_sound = Cell::new(false);
        self.read(&aside, address, |found| {
            is_sound.set(found == tail);
            Ok(chunk.stamp)
        })?;
        let mend = || {
            let mut file = File::options().write(true).open(&aside)?;
            if !is_sound.get() {
                file.seek(SeekFrom::Start(chunk.bytes.len() as u64))?;
                file.write_all(&tail)?;
            }
            file.sync_data().inspect_err(|_| files::drop_cache(&file))
        };
        mend().map_err(fail(&aside))?;
        self.name(&[(&aside, &path)])[0]
    }

    /// The bytes of chunks that the disk could still take.
    pub fn free(&self) -> Result<u64, DiskError> {
        free_bytes(&self.dir).map_err(fail(&self.dir))
    }

    /// The length of a chunk, as its file's size gives it. None if it has no file that can be seen.
    pub fn length(&self, address: Address) -> Option<u32> {
        self.chunk_len(fs::metadata(self.path(address)).ok()?.len())
    }

    /// Reads a chunk, and checks all of its file.
    pub fn get(&self, address: Address) -> Result<Chunk, DiskError> {
        let stamp_in = |tail: &[u8]| Ok(chunk_file::parse_tail(address, tail)?.1);
        let read = self.read(&self.path(address), address, stamp_in);
        read.inspect(|chunk| self.index.complete(address, chunk.stamp))
    }

    /// The same for a receipt or a proof, which say that the copy outlasts a power cut. Another program may have put
    /// the file here at any time, and no date tells whether one has. So it is synced every time.
    ///
    /// After a failed sync the file reads as the disk has it. If it is still sound, it is kept, as it may be the last.
    pub fn get_durable(&self, address: Address) -> Result<Chunk, DiskError> {
        let (chunk, path) = (self.get(address)?, self.path(address));
        match files::sync_found(&path).map_err(fail(&path)) {
            Ok(()) => Ok(chunk),
            Err(_) => self.get(address).and(Err(DiskError::Unsynced)),
        }
    }

    /// Moves a chunk's file, if it is there, to those that have been set aside.
    pub fn set_aside(&self, address: Address) -> Result<(), DiskError> {
        let (path, aside) = (self.path(address), self.aside(address));
        match files::rename(&path, &aside) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !path.exists() => Ok(()),
            moved => {
                warn!("{} cannot be read, and is set aside until it is replaced", path.display());
                moved.and_then(|()| self.syncs.sync_parent(&path)).map_err(fail(&path))
            }
        }
    }

    /// Reads a copy that has been set aside. Its tree and checksum may be damaged, as they can be
    /// worked out again. So the caller must verify the stamp.
    pub fn salvage(&self, address: Address) -> Result<Chunk, DiskError> {
        let read = |path: PathBuf| self.read(&path, address, chunk_file::unchecked_stamp);
        match read(self.aside(address)) {
            // A disk that failed the read may well have failed the move too.
            Err(DiskError::Missing) => read(self.path(address)),
            read => read,
        }
    }

    fn read(
        &self,
        path: &Path,
        address: Address,
        stamp_in: impl Fn(&[u8]) -> Result<Stamp, DiskError>,
    ) -> Result<Chunk, DiskError> {
        let (file, file_len, len) = self.open(path)?;
        let mut bytes = Vec::with_capacity(file_len);
        file.take(file_len as u64).read_to_end(&mut bytes).map_err(fail(path))?;
        let (data, tail) = bytes.split_at_checked(len as usize).ok_or(DiskError::Corrupt)?;
        let stamp = stamp_in(tail)?;
        if Address::of_chunk(data) != address {
            return Err(DiskError::Corrupt);
        }
        bytes.truncate(len as usize);
        Ok(Chunk { stamp, bytes: bytes.into() })
    }

    /// Reads and checks only the leaves that `range` touches.
    pub fn slice(&self, address: Address, range: &Range<u32>) -> Result<Slice, DiskError> {
        let path = self.path(address);
        let (file, file_len, len) = self.open(&path)?;
        let mut tail = vec![0; file_len - len as usize];
        file.read_exact_at(&mut tail, len.into()).map_err(fail(&path))?;
        let (tree, _) = chunk_file::parse_tail(address, &tail)?;
        Slice::cut(address, Unmapped(&file), len, tree, range).map_err(|_| DiskError::Corrupt)
    }

    /// Deletes a chunk, if it is there or has been set aside.
    pub fn delete(&self, address: Address) -> Result<(), DiskError> {
        let (path, aside) = (self.path(address), self.aside(address));
        let is_struck_off = self.index.remove(address);
        files::remove(&aside).map_err(fail(&aside))?;
        files::remove(&path).and_then(|_| self.syncs.sync_parent(&path)).map_err(fail(&path))?;
        // A full disk may have room for that now.
        if !is_struck_off {
            self.index.remove(address);
        }
        Ok(())
    }

    fn path(&self, address: Address) -> PathBuf {
        self.dir.join(address.to_string())
    }

    fn aside(&self, address: Address) -> PathBuf {
        self.damaged.join(format!("{address}{BAD}"))
    }

    fn chunk_len(&self, file_len: u64) -> Option<u32> {
        chunk_file::chunk_len(file_len).filter(|len| *len as usize <= self.max_len)
    }

    /// The file, its length and its chunk's length.
    fn open(&self, path: &Path) -> Result<(File, usize, u32), DiskError> {
        let file = match File::open(path) {
            // A node forgets a missing chunk, so a folder that is away for a moment must not make
            // all look missing. It may also have come back since the first try.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let folder = path.parent().expect("it is in one of our folders");
                fs::metadata(folder).map_err(fail(folder))?;
                File::open(path)
            }
            opened => opened,
        };
        let file = file.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => DiskError::Missing,
            _ => fail(path)(error),
        })?;
        let file_len = file.metadata().map_err(fail(path))?.len();
        Ok((file, file_len as usize, self.chunk_len(file_len).ok_or(DiskError::Corrupt)?))
    }
}

/// The files in `dir` that are named with an address and `suffix`, in order, and their lengths: 0 for one
/// that the disk cannot tell.
fn files_in(dir: &Path, suffix: &str) -> Result<Vec<(Address, u64)>, StoreError> {
    let entries = Mutex::new(fs::read_dir(dir).map_err(StoreError::at(dir))?.fuse());
    let batch = || Vec::from_iter(entries.lock().expect("nothing panics here").by_ref().take(1024));
    let look = || {
        let mut files = Vec::new();
        for entry in std::iter::repeat_with(batch).take_while(|it| !it.is_empty()).flatten() {
            let entry = entry?;
            let name = entry.file_name();
            let address = name.to_str().and_then(|name| name.strip_suffix(suffix)?.parse().ok());
            files.extend(
                address.map(|it: Address| (it, entry.metadata().map_or(0, |file| file.len()))),
            );
        }
        files.sort_unstable();
        io::Result::Ok(files)
    };
    let parts = thread::scope(|scope| {
        [(); LOOKERS].map(|()| scope.spawn(look)).map(|it| it.join().expect("nothing panics here"))
    });
    let mut files = Vec::new();
    for part in parts {
        files.extend(part.map_err(StoreError::at(dir))?);
    }
    files.sort();
    Ok(files)
}

/// The protocol needs only the kind of failure, so the cause goes to the log.
fn fail(path: &Path) -> impl Fn(io::Error) -> DiskError {
    move |error| {
        warn!("cannot use {}: {error}", path.display());
        if is_full(&error) { DiskError::Full } else { DiskError::Failed }
    }
}
