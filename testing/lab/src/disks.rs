//! Reads nodes' folders with no help from the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::process::{Pid, test_kill_process};
use sectionstore_checker::content;
use sectionstore_checker::record::{Census, Disk, Span, now};
use sectionstore_protocol::{Address, PublicKey};
use serde::Deserialize;
use walkdir::WalkDir;

/// What a run needs of a node's `status.json`.
#[derive(Deserialize)]
pub struct Status {
    pub pid: i32,
    address: String,
    key: String,
    capacity: Option<u64>,
    pub standing: serde_json::Value,
    pub net: serde_json::Value,
}

impl Status {
    /// None while the node has yet to write one.
    pub fn read(dir: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(dir.join("status.json")).ok()?).ok()
    }

    pub fn address(&self) -> Result<Address> {
        self.address.parse().ok().context("a status has a malformed address")
    }

    pub fn key(&self) -> Result<PublicKey> {
        self.key.parse().ok().context("a status has a malformed key")
    }

    fn is_running(&self) -> bool {
        Pid::from_raw(self.pid).is_some_and(|pid| test_kill_process(pid).is_ok())
    }
}

/// The chunk files in a node's folder. Some may be gone by the time they are opened.
pub fn files(dir: &Path) -> Result<BTreeMap<Address, PathBuf>> {
    let mut files = BTreeMap::new();
    for entry in WalkDir::new(dir.join("chunks")) {
        let entry = match entry {
            // The node is starting, or deleting under our feet.
            Err(e) if e.io_error().is_some_and(|e| e.kind() == ErrorKind::NotFound) => continue,
            entry => entry?,
        };
        if let Ok(chunk) = entry.file_name().to_string_lossy().parse() {
            files.insert(chunk, entry.into_path());
        }
    }
    Ok(files)
}

/// Hashes every chunk file in those of `dirs` whose nodes run.
pub fn census(round: u32, dirs: impl IntoIterator<Item = PathBuf>) -> Result<Census> {
    let start = now();
    let mut disks = BTreeMap::new();
    for dir in dirs {
        let Some(status) = Status::read(&dir).filter(Status::is_running) else { continue };
        let (mut sound, mut damaged) = (BTreeSet::new(), BTreeSet::new());
        // It lists first and measures afterwards, so all that it counts was there at one moment.
        let files = files(&dir)?;
        let used = files.values().flat_map(fs::metadata).map(|file| 512 * file.blocks()).sum();
        for (chunk, path) in files {
            match fs::read(&path) {
                Ok(file) if content::is_in(&chunk, &file) => sound.insert(chunk),
                Ok(_) => damaged.insert(chunk),
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                Err(error) => return Err(error).with_context(|| format!("cannot read {path:?}")),
            };
        }
        disks.insert(
            status.address()?,
            Disk { key: status.key()?, capacity: status.capacity, used, sound, damaged },
        );
    }
    Ok(Census { round, span: Span::since(start), disks })
}
