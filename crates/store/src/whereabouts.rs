//! Telling a folder whose disk is unplugged from one that was never there.
//!
//! All that a node remembers is on its disk. Without that, its invite would set a second node up in
//! the empty mount point, with none of its owner's limits. So a note outside the folder says where
//! the folder was. One that has only been deleted or emptied is still in that place, and may start anew.

use std::path::{Path, PathBuf};
use std::{fs, io};

use sectionstore_os::{FileId, device, file_id};
use sectionstore_protocol::{Hash, Invite, codec};
use serde::{Deserialize, Serialize};

use crate::{Store, StoreError, files};

/// What changes when a folder's disk is unplugged.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Place {
    parent: Option<FileId>,
    is_mount_point: bool,
}

/// The note for one invite at one path.
#[derive(Debug)]
pub struct Whereabouts {
    dir: PathBuf,
    note: PathBuf,
}

impl Whereabouts {
    /// `notes` is a folder of the user's, which should be on the system's disk.
    pub fn new(notes: &Path, dir: &Path, invite: &Invite) -> Self {
        let dir = std::path::absolute(dir).unwrap_or_else(|_| dir.into());
        let dir = PathBuf::from_iter(dir.components());
        let name =
            Hash::of("whereabouts", &(dir.as_os_str().as_encoded_bytes(), invite.key.public()));
        Self { dir, note: notes.join(name.to_string()) }
    }

    /// Fails if the invite was set up at this path before, and its disk seems to be away.
    pub fn ensure_disk_is_there(&self) -> Result<(), StoreError> {
        let has_folder = Store::is_set_up(&self.dir) || Store::has_lost_journal(&self.dir);
        if !has_folder && self.noted().is_some_and(|noted| noted != self.place()) {
            return Err(StoreError::OtherDisk(self.dir.clone(), self.note.clone()));
        }
        Ok(())
    }

    /// Notes where the folder is now.
    pub fn remember(&self) -> io::Result<()> {
        let place = self.place();
        if self.noted().as_ref() == Some(&place) {
            return Ok(());
        }
        self.note.parent().map_or(Ok(()), sectionstore_os::create_private_dir)?;
        files::replace(&self.note.with_extension("new"), &self.note, &[&codec::encode(&place)])
    }

    fn noted(&self) -> Option<Place> {
        codec::decode(&fs::read(&self.note).ok()?).ok()
    }

    fn place(&self) -> Place {
        let parent = self.dir.parent().unwrap_or(&self.dir);
        let disks = [parent, &self.dir].map(|path| device(&fs::metadata(path).ok()?));
        let is_mount_point = matches!(disks, [Some(outer), Some(own)] if outer != own);
        Place { parent: file_id(parent).ok(), is_mount_point }
    }
}
