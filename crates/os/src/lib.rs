//! What is done differently with files on Unix and on Windows: durable files, private files, reading
//! at an offset, edited text, and the names that Windows forbids. No other shipped crate should need to know.

pub mod durable;
pub mod names;
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows/mod.rs")]
mod system;
pub mod text;

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

pub use system::{
    FileExt, HOW_TO_MAKE_PRIVATE, attributes, begin_rename, changed, copy_access,
    create_private_dir, create_private_file, device, is_private, let_others_read, number, owner,
    revision, standard_input, sync_dir,
};

/// Gives a file that is durable already another name, durably, in place of any file that has it.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    begin_rename(from, to)?;
    sync_parent(to)
}

/// Makes the name `path` durable, or its absence.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    sync_dir(folder_of(path))
}

/// The folder that `path` is in.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Whether a private file stays so beside `path`. On FAT, for one, the mount decides that for all files.
pub fn can_be_private(path: &Path) -> io::Result<bool> {
    let probe = folder_of(path).join(format!(".sectionstore-probe-{}", std::process::id()));
    // A crash may have left one.
    std::fs::remove_file(&probe).ok();
    create_private_file(&probe)?;
    let is_private = is_private(&probe);
    std::fs::remove_file(&probe).and(is_private)
}

/// What to do about a disk's `error`, as the end of a sentence that has named it. Empty if nothing is known.
pub fn advice(error: &io::Error) -> &'static str {
    /// `EIO`, which has no kind of its own.
    const FAULT: Option<i32> = Some(5);
    /// Linux's `ENOLCK`, which has none either.
    const NO_LOCKS: Option<i32> = Some(37);
    const CANNOT: &str =
        ": its disk cannot lock or sync files, so use a disk of this machine, and no network share";
    match error.kind() {
        io::ErrorKind::ReadOnlyFilesystem => {
            ": unlock the disk and mount it for writing, or use another. One that has become read-only by \
             itself needs a check for errors first"
        }
        io::ErrorKind::PermissionDenied => {
            ": run this as the user who owns it. On exFAT or NTFS, mount the disk as this user"
        }
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            ": free some space on its disk"
        }
        io::ErrorKind::NotFound => ": check the path, and that its disk is plugged in",
        io::ErrorKind::StaleNetworkFileHandle => {
            ": mount its network share again, or better, use a disk of this machine"
        }
        io::ErrorKind::Unsupported if error.raw_os_error().is_some() => CANNOT,
        _ if cfg!(target_os = "linux") && error.raw_os_error() == NO_LOCKS => CANNOT,
        _ if cfg!(unix) && error.raw_os_error() == FAULT => {
            ": plug its disk in again, and replace the disk if this goes on"
        }
        _ => "",
    }
}

/// Makes `file` read as the disk has it. After a sync has failed, Linux keeps what it could not write
/// in its cache, and counts it as written. So it reads well, and the next sync succeeds without it.
/// What is still waiting to be written is not affected.
#[allow(unsafe_code)]
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn drop_cache(file: &File) {
    #[cfg(target_os = "linux")]
    {
        use std::os::fd::AsRawFd;
        // SAFETY: it takes no pointer, and the file is open. It fails only where there is no cache.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    }
}

/// Has the disk begin to write `file`, so that the syncs of several files wait for it together. It promises
/// nothing, and leaves every error for the sync to report.
#[allow(unsafe_code)]
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn begin_writing(file: &File) {
    #[cfg(target_os = "linux")]
    {
        use std::os::fd::AsRawFd;
        // SAFETY: it takes no pointer, and the file is open. With no flag to wait, it takes no error away.
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    }
}

/// What tells a file from its copies, and stays when it is written or renamed: its number and its time
/// of birth, as far as the system gives them. Some file systems make up new ones at every mount.
pub type FileId = (Option<u64>, Option<Duration>);

/// That of the file or folder at `path`.
pub fn file_id(path: &Path) -> io::Result<FileId> {
    let file = std::fs::metadata(path)?;
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let number = system::number(path, &file)?;
    // Windows lets any program set that time, and does not give a number out twice.
    Ok((number, born.filter(|_| cfg!(unix) || number.is_none())))
}

/// The bytes of a disk. Some file systems report none at all.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// Those that this user could still take.
    pub free: u64,
    /// All of them.
    pub total: u64,
}

/// The space of the disk that `path` is on.
pub fn space(path: &Path) -> io::Result<Space> {
    let disk = fs4::statvfs(path)?;
    Ok(Space { free: disk.available_space(), total: disk.total_space() })
}

/// Makes a file take up `len` bytes, without writing them. If that fails, it keeps those that it had.
pub fn allocate(path: &Path, len: u64) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    // Windows's files have no holes, unless they are asked for.
    if cfg!(windows) { file.set_len(len) } else { fs4::FileExt::allocate(&file, len) }
}

/// A file for those who want a `ReadAt`. On Windows that trait's own way is to map the file into
/// memory, where a bad sector would end the process.
pub struct Unmapped<'a>(pub &'a File);

impl positioned_io::ReadAt for Unmapped<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        FileExt::read_at(self.0, buffer, offset)
    }
}

/// How long the machine has been suspended since it booted, as far as [`Instant`](std::time::Instant) does not
/// count that. On Windows it does. Unlike the date, nobody can set this.
#[allow(unsafe_code)]
pub fn time_asleep() -> Duration {
    #[cfg(any(target_os = "linux", target_os = "macos"))]
    {
        #[cfg(target_os = "linux")]
        let clocks = [libc::CLOCK_BOOTTIME, libc::CLOCK_MONOTONIC];
        #[cfg(target_os = "macos")]
        let clocks = [libc::CLOCK_MONOTONIC_RAW, libc::CLOCK_UPTIME_RAW];
        let [all, awake] = clocks.map(|clock| {
            // SAFETY: all zeros are a time, and the call writes nothing else.
            unsafe {
                let mut time: libc::timespec = std::mem::zeroed();
                (libc::clock_gettime(clock, &mut time) == 0).then_some(time.tv_sec)
            }
        });
        let seconds = all.zip(awake).and_then(|(all, awake)| u64::try_from(all - awake).ok());
        Duration::from_secs(seconds.unwrap_or(0))
    }
    #[cfg(not(any(target_os = "linux", target_os = "macos")))]
    Duration::ZERO
}

/// Call this first. A program with glibc linked into it would load the system's own plug-ins to look
/// names up, and those of another version of glibc can crash it. This leaves only the built-in ones.
#[allow(unsafe_code)]
pub fn use_built_in_lookups() {
    #[cfg(all(target_os = "linux", target_env = "gnu", target_feature = "crt-static"))]
    {
        use std::ffi::{c_char, c_int};
        unsafe extern "C" {
            fn __nss_configure_lookup(database: *const c_char, services: *const c_char) -> c_int;
        }
        for (database, services) in [(c"hosts", c"files dns"), (c"passwd", c"files")] {
            // SAFETY: both strings end in a NUL, and last for ever.
            unsafe { __nss_configure_lookup(database.as_ptr(), services.as_ptr()) };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// As under a quota, of which the disk's free space says nothing.
    #[test]
    fn a_file_that_cannot_grow_keeps_its_room() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("reserve");
        allocate(&path, 1 << 16).unwrap();
        allocate(&path, u64::MAX).unwrap_err();
        assert_eq!(fs::metadata(&path).unwrap().len(), 1 << 16);
        allocate(&path, 1 << 17).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().len(), 1 << 17);
    }

    #[test]
    fn a_private_file_stays_private_when_it_replaces_another() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path().join("a/b");
        (0..2).for_each(|_| create_private_dir(&dir).unwrap());
        let (old, new) = (dir.join("old"), dir.join("new"));
        fs::write(&old, "old").unwrap();
        let file = create_private_file(&new).unwrap();
        file.write_all_at(b"key", 2).unwrap();
        assert_eq!(create_private_file(&new).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        drop(file);
        rename(&new, &old).unwrap();
        assert!(is_private(&dir).unwrap() && is_private(&old).unwrap());

        let (file, mut bytes) = (File::open(&old).unwrap(), [0; 3]);
        file.read_exact_at(&mut bytes, 2).unwrap();
        assert_eq!(&bytes, b"key");
        assert!(file.read_exact_at(&mut bytes, 3).is_err());
        assert!(space(&old).unwrap().total > 0);
    }
}
