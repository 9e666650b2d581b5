//! An order outlasts a power cut. The store's test of the same name says why this brings its own `fsync`.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used)]

use std::ffi::c_int;
use std::path::PathBuf;
use std::sync::Mutex;

use sectionstore_node::{is_paused, set_paused};

/// Whether the folder that was last synced had the order to pause in it.
static SYNCED: Mutex<Option<bool>> = Mutex::new(None);

// SAFETY: it has the signature of the function that it replaces.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let path = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    if path.join("tmp").is_dir() {
        *SYNCED.lock().unwrap() = Some(is_paused(&path));
    }
    0
}

#[test]
fn a_pause_and_its_end_are_on_the_disk_when_the_command_returns() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("tmp")).unwrap();
    for pauses in [true, false] {
        set_paused(dir.path(), pauses).unwrap();
        assert_eq!(*SYNCED.lock().unwrap(), Some(pauses));
    }
}
