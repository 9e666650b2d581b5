//! An index's folder, from which tantivy gets only bytes that have just been checked.
//!
//! tantivy trusts its files. Damage makes it answer wrongly or panic, and a sector that cannot be read ends a
//! process that has mapped it. So each file is read whole when it is first opened, which gives a checksum for each
//! block. Before a range of the map is handed out, its blocks are read in the ordinary way, and compared.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use crc_fast::{CrcAlgorithm::Crc32IsoHdlc, Digest};
use sectionstore_protocol::Hash;
use tantivy::directory::error::{DeleteError, LockError, OpenReadError, OpenWriteError};
use tantivy::directory::footer::Footer;
use tantivy::directory::{
    DirectoryLock, FileHandle, FileSlice, Lock, MmapDirectory, OwnedBytes, WatchCallback,
    WatchHandle, WritePtr,
};
use tantivy::{Directory, HasLen};

/// Two of the blocks in which texts are stored. Their checksums take 128 MB for each TB.
const BLOCK_BYTES: usize = 32 << 10;
/// Goes into the seals. Change it when a tree comes to give other items or words, and older indexes are made anew.
const FORMAT: &str = "index 6";

#[derive(Clone, Debug)]
pub(super) struct Checked {
    maps: MmapDirectory,
    dir: PathBuf,
    files: Arc<Mutex<HashMap<PathBuf, Arc<CheckedFile>>>>,
    notes: Arc<Notes>,
}

#[derive(Debug, Default)]
struct Notes {
    is_damaged: AtomicBool,
    /// While [`Checked::holding`] runs.
    held: Mutex<Option<Held>>,
}

/// Ranges that tantivy keeps and goes on reading, such as its dictionaries.
#[derive(Debug, Default)]
pub(super) struct Held(Vec<(Arc<Blocks>, Range<usize>)>);

#[derive(Debug)]
struct CheckedFile {
    map: Arc<dyn FileHandle>,
    blocks: Arc<Blocks>,
}

#[derive(Debug)]
struct Blocks {
    path: PathBuf,
    file: Mutex<File>,
    len: usize,
    sums: OnceLock<Vec<u32>>,
    notes: Arc<Notes>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

fn sum(block: &[u8]) -> u32 {
    crc_fast::checksum(Crc32IsoHdlc, block) as u32
}

/// The last line of each small file, which has no checksum of tantivy's.
fn seal(content: &[u8]) -> String {
    format!("\n{:.16}", Hash::of(FORMAT, content))
}

thread_local! {
    /// While [`once_each`] runs: the blocks that have been compared, each with the address of its file's [`Blocks`].
    static COMPARED: RefCell<Option<HashSet<(usize, usize)>>> = const { RefCell::new(None) };
}

/// Runs one `query`, for which each block is compared only once. A star asks for thousands of ranges in one block.
pub(super) fn once_each<T>(query: impl FnOnce() -> T) -> T {
    /// Also after a panic.
    struct End;
    impl Drop for End {
        fn drop(&mut self) {
            COMPARED.set(None);
        }
    }
    let _end = End;
    COMPARED.set(Some(HashSet::new()));
    query()
}

/// Whether the process lacks open files or memory, which says nothing of an index.
pub(super) fn is_shortage(cause: &io::Error) -> bool {
    // ENFILE and EMFILE, which have these numbers on every Unix, and no `ErrorKind`.
    cfg!(unix) && matches!(cause.raw_os_error(), Some(23 | 24))
        || cause.kind() == io::ErrorKind::OutOfMemory
}

impl Notes {
    fn damaged(&self, path: &Path, cause: impl std::fmt::Display) -> io::Error {
        self.is_damaged.store(true, Relaxed);
        io::Error::other(format!("{} cannot be used: {cause}", path.display()))
    }
}

impl Held {
    pub fn check(&self) -> io::Result<()> {
        self.0.iter().try_for_each(|(blocks, range)| blocks.read(range.clone(), |_| {}))
    }
}

impl Blocks {
    /// Gives `each` block that `range` touches. It compares them once their sums are known.
    fn read(&self, range: Range<usize>, mut each: impl FnMut(&[u8])) -> io::Result<()> {
        let mut buffer = vec![0; BLOCK_BYTES];
        for nth in range.start / BLOCK_BYTES..range.end.min(self.len).div_ceil(BLOCK_BYTES) {
            let (start, mut file) = (nth * BLOCK_BYTES, lock(&self.file));
            let block = &mut buffer[..BLOCK_BYTES.min(self.len - start)];
            let read =
                file.seek(SeekFrom::Start(start as u64)).and_then(|_| file.read_exact(block));
            drop(file);
            read.map_err(|cause| self.notes.damaged(&self.path, cause))?;
            if self.sums.get().is_some_and(|sums| sums[nth] != sum(block)) {
                return Err(self.notes.damaged(&self.path, "it has changed"));
            }
            each(block);
        }
        Ok(())
    }
}

impl CheckedFile {
    /// Takes the sums of its blocks, if the whole has the checksum that tantivy has put at its end.
    fn learn(self: &Arc<Self>) -> io::Result<()> {
        // tantivy would panic.
        if self.len() < 8 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let (footer, body) = Footer::extract_footer(FileSlice::new(self.clone()))?;
        let (mut sums, mut whole, mut left) = (Vec::new(), Digest::new(Crc32IsoHdlc), body.len());
        self.blocks.read(0..self.len(), |block| {
            sums.push(sum(block));
            whole.update(&block[..left.min(block.len())]);
            left = left.saturating_sub(block.len());
        })?;
        self.blocks.sums.get_or_init(|| sums);
        let is_sound = whole.finalize() == u64::from(footer.crc);
        if is_sound { Ok(()) } else { Err(io::Error::other("its checksum is wrong")) }
    }
}

impl HasLen for CheckedFile {
    fn len(&self) -> usize {
        self.blocks.len
    }
}

impl FileHandle for CheckedFile {
    fn read_bytes(&self, range: Range<usize>) -> io::Result<OwnedBytes> {
        let file = Arc::as_ptr(&self.blocks).addr();
        let blocks =
            (range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)).map(|nth| (file, nth));
        let is_known = |known: &HashSet<_>| blocks.clone().all(|it| known.contains(&it));
        if !COMPARED.with_borrow(|it| it.as_ref().is_some_and(is_known)) {
            self.blocks.read(range.clone(), |_| {})?;
            COMPARED.with_borrow_mut(|it| it.as_mut().map(|known| known.extend(blocks)));
        }
        if let Some(held) = &mut *lock(&self.blocks.notes.held) {
            held.0.push((self.blocks.clone(), range.clone()));
        }
        self.map.read_bytes(range)
    }
}

impl Checked {
    pub fn open(dir: &Path) -> tantivy::Result<Self> {
        let (files, notes) = Default::default();
        Ok(Self { maps: MmapDirectory::open(dir)?, dir: dir.into(), files, notes })
    }

    /// Whether a read has failed, or the index has been deleted.
    pub fn is_damaged(&self) -> bool {
        self.notes.is_damaged.load(Relaxed) || !self.dir.join("meta.json").exists()
    }

    pub fn open_files(&self) -> usize {
        lock(&self.files).len()
    }

    /// Gives what `open` gives, and the ranges that it has read.
    pub fn holding<T>(&self, open: impl FnOnce() -> T) -> (T, Held) {
        *lock(&self.notes.held) = Some(Held::default());
        let opened = open();
        (opened, lock(&self.notes.held).take().unwrap_or_default())
    }

    fn open_file(&self, name: &Path) -> io::Result<Arc<CheckedFile>> {
        let (path, notes) = (self.dir.join(name), self.notes.clone());
        let map = self.maps.get_file_handle(name).map_err(cause_of)?;
        let (file, len, sums) = (File::open(&path)?.into(), map.len(), OnceLock::new());
        let blocks = Blocks { path, file, len, sums, notes }.into();
        let file = Arc::new(CheckedFile { map, blocks });
        file.learn().map(|()| file)
    }

    fn unreadable(&self, name: &Path, cause: io::Error) -> OpenReadError {
        let cause = if is_shortage(&cause) { cause } else { self.notes.damaged(name, cause) };
        OpenReadError::wrap_io_error(cause, self.dir.join(name))
    }
}

fn cause_of(error: OpenReadError) -> io::Error {
    match error {
        OpenReadError::IoError { io_error, .. } => {
            Arc::try_unwrap(io_error).unwrap_or_else(io::Error::other)
        }
        other => io::Error::other(other),
    }
}

impl Directory for Checked {
    fn get_file_handle(&self, name: &Path) -> Result<Arc<dyn FileHandle>, OpenReadError> {
        if let Some(file) = lock(&self.files).get(name) {
            return Ok(file.clone());
        }
        let file = self.open_file(name).map_err(|cause| self.unreadable(name, cause))?;
        lock(&self.files).insert(name.into(), file.clone());
        Ok(file)
    }

    fn delete(&self, name: &Path) -> Result<(), DeleteError> {
        lock(&self.files).remove(name);
        self.maps.delete(name)
    }

    fn atomic_read(&self, name: &Path) -> Result<Vec<u8>, OpenReadError> {
        let mut content = match self.maps.atomic_read(name) {
            absent @ Err(OpenReadError::FileDoesNotExist(_)) => return absent,
            read => read.map_err(|cause| self.unreadable(name, cause_of(cause)))?,
        };
        let end = content.split_off(content.iter().rposition(|it| *it == b'\n').unwrap_or(0));
        match end == seal(&content).as_bytes() {
            true => Ok(content),
            false => {
                Err(self.unreadable(name, io::Error::other("it is damaged, or of another release")))
            }
        }
    }

    fn atomic_write(&self, name: &Path, content: &[u8]) -> io::Result<()> {
        self.maps.atomic_write(name, &[content, seal(content).as_bytes()].concat())
    }

    fn exists(&self, name: &Path) -> Result<bool, OpenReadError> {
        self.maps.exists(name)
    }

    fn open_write(&self, name: &Path) -> Result<WritePtr, OpenWriteError> {
        self.maps.open_write(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.maps.sync_directory()
    }

    fn acquire_lock(&self, lock: &Lock) -> Result<DirectoryLock, LockError> {
        self.maps.acquire_lock(lock)
    }

    fn watch(&self, callback: WatchCallback) -> tantivy::Result<WatchHandle> {
        self.maps.watch(callback)
    }
}
