//! A file's number on its disk, which the standard library does not give here.
#![allow(unsafe_code)]

use std::fs::{File, Metadata};
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::AsRawHandle;
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, FILE_FLAG_BACKUP_SEMANTICS, GetFileInformationByHandle,
    GetVolumeInformationByHandleW,
};

/// The flag of the file systems that keep rights, which are NTFS and ReFS.
const FILE_PERSISTENT_ACLS: u32 = 8;

/// None on FAT and its kin, where the number is a place in the folder, and changes with the name.
pub fn number(path: &Path, _: &Metadata) -> io::Result<Option<u64>> {
    let file =
        File::options().access_mode(0).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?;
    let (handle, mut flags, mut about) =
        (file.as_raw_handle(), 0, BY_HANDLE_FILE_INFORMATION::default());
    // SAFETY: the handle is open, and each pointer is null where that is allowed, or to a live value.
    let is_known = unsafe {
        GetVolumeInformationByHandleW(
            handle,
            null_mut(),
            0,
            null_mut(),
            null_mut(),
            &mut flags,
            null_mut(),
            0,
        ) != 0
            && GetFileInformationByHandle(handle, &mut about) != 0
    };
    let number = u64::from(about.nFileIndexHigh) << 32 | u64::from(about.nFileIndexLow);
    Ok((is_known && flags & FILE_PERSISTENT_ACLS != 0).then_some(number))
}
