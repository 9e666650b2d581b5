//! Who may open a file, in the text form that Windows has for access control lists (SDDL).
//! No well-kept crate wraps these calls.
#![allow(unsafe_code)]

use std::ffi::{OsStr, c_void};
use std::io;
use std::os::windows::ffi::OsStrExt;
use std::os::windows::io::{FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::LocalFree;
use windows_sys::Win32::Security::Authorization::{
    ConvertSecurityDescriptorToStringSecurityDescriptorW, ConvertSidToStringSidW,
    ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION as DACL, GetFileSecurityW, GetTokenInformation,
    PROTECTED_DACL_SECURITY_INFORMATION as PROTECTED, SetFileSecurityW, TOKEN_QUERY, TOKEN_USER,
    TokenUser,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

/// A list has at most 64 KiB. The buffer is of words, so that it is aligned for pointers.
const BUFFER_WORDS: usize = 10 * 1024;
const BUFFER_BYTES: u32 = 8 * BUFFER_WORDS as u32;

/// Gives this user and the system all rights to `path`, and lets it inherit none from its folder.
pub fn make_private(path: &Path) -> io::Result<()> {
    let inherited = if path.is_dir() { "OICI" } else { "" };
    let text = wide(format!("D:P(A;{inherited};FA;;;{})(A;{inherited};FA;;;SY)", user()?));
    let (path, mut descriptor) = (verbatim(path)?, null_mut());
    // SAFETY: both strings end in a NUL and outlive the calls. The descriptor is used only if it has
    // been made, and is freed once.
    unsafe {
        check(ConvertStringSecurityDescriptorToSecurityDescriptorW(
            text.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor,
            null_mut(),
        ))?;
        let set = check(SetFileSecurityW(path.as_ptr(), DACL | PROTECTED, descriptor));
        LocalFree(descriptor);
        set
    }
}

/// The list of `path`, such as `D:P(A;;FA;;;SY)`.
pub fn describe(path: &Path) -> io::Result<String> {
    let (path, mut buffer, mut text) = (verbatim(path)?, vec![0u64; BUFFER_WORDS], null_mut());
    let descriptor: *mut c_void = buffer.as_mut_ptr().cast();
    // SAFETY: the path ends in a NUL, and the buffer is as long as it is said to be. Each result is
    // used only if its call has succeeded.
    unsafe {
        check(GetFileSecurityW(path.as_ptr(), DACL, descriptor, BUFFER_BYTES, &mut 0))?;
        check(ConvertSecurityDescriptorToStringSecurityDescriptorW(
            descriptor,
            SDDL_REVISION_1,
            DACL,
            &mut text,
            null_mut(),
        ))?;
        Ok(take_string(text))
    }
}

/// The id of the user that this process runs as.
fn user() -> io::Result<String> {
    let (mut token, mut buffer, mut text) = (null_mut(), vec![0u64; BUFFER_WORDS], null_mut());
    let user: *mut TOKEN_USER = buffer.as_mut_ptr().cast();
    // SAFETY: the token is ours to close. The buffer is aligned and as long as it is said to be, and
    // the id points into it. Each result is used only if its call has succeeded.
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let _token = OwnedHandle::from_raw_handle(token);
        check(GetTokenInformation(token, TokenUser, user.cast(), BUFFER_BYTES, &mut 0))?;
        check(ConvertSidToStringSidW((*user).User.Sid, &mut text))?;
        Ok(take_string(text))
    }
}

/// # Safety
///
/// `text` must end in a NUL, and be the caller's to free with `LocalFree`.
unsafe fn take_string(text: *mut u16) -> String {
    // SAFETY: nothing is read beyond the NUL, or after it is freed.
    unsafe {
        let units = Vec::from_iter((0..).map(|at| *text.add(at)).take_while(|unit| *unit != 0));
        LocalFree(text.cast());
        String::from_utf16_lossy(&units)
    }
}

/// In this form, a path may be longer than 260 characters. Finding it can take rights to the folders
/// above, which a service lacks.
fn verbatim(path: &Path) -> io::Result<Vec<u16>> {
    Ok(wide(path.canonicalize().or_else(|_| std::path::absolute(path))?))
}

fn wide(text: impl AsRef<OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

fn check(succeeded: i32) -> io::Result<()> {
    if succeeded == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
