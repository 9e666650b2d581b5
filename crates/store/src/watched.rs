//! The journal's file, as its database sees it.
//!
//! A backup that is written over a running node's folder leaves the journal the same file. The open
//! database would read pages that are not its own, and write its own among them. So before each access, the
//! file's header must be as the database has left it. That names the last commit, with its checksum.
//! If it is not, every access fails, and the node opens its folder anew and finds the copy.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

/// The header takes 320 bytes, and has its page to itself.
type Header = [u8; 512];

/// It takes no lock of its own, as the folder is locked.
#[derive(Debug)]
pub struct WatchedFile {
    file: FileBackend,
    header: Mutex<Header>,
}

impl WatchedFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options().read(true).write(true).open(path)?;
        let mut header = [0; _];
        // The database would take an empty file for a new one.
        io::Read::read_exact(&mut file, &mut header).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => io::Error::new(ErrorKind::InvalidData, "it is too short"),
            _ => error,
        })?;
        Ok(Self { file: FileBackend::new(file), header: Mutex::new(header) })
    }

    fn check(&self) -> Result<MutexGuard<'_, Header>, BackendError> {
        let (header, mut found) = (self.header.lock().expect("nothing panics under it"), [0; _]);
        match self.file.read(0, &mut found) {
            Ok(()) if found == *header => Ok(header),
            // A program that copies first empties the file.
            Err(BackendError::Io(error)) if error.kind() != ErrorKind::UnexpectedEof => {
                Err(BackendError::Io(error))
            }
            _ => Err(BackendError::Io(overwritten())),
        }
    }
}

/// The error for a journal that is no longer as its node has left it.
pub fn overwritten() -> io::Error {
    io::Error::other("something else has written to it")
}

impl StorageBackend for WatchedFile {
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let read = self.file.read(offset, out);
        self.check().and(read)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.check().and_then(|_held| self.file.set_len(len))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()?;
        self.check().map(drop)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut header = self.check()?;
        self.file.write(offset, data)?;
        let written = header.iter_mut().skip(usize::try_from(offset).unwrap_or(usize::MAX));
        written.zip(data).for_each(|(old, new)| *old = *new);
        Ok(())
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }
}
