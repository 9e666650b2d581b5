//! Naming what has gone to the shelf, and erasing it.
//!
//! A file there may be the last copy anywhere, and a thief can sign a takedown. So a file is erased only if an earlier
//! run has named it as withdrawn, which a person can then have checked.

use std::collections::BTreeSet;
use std::path::PathBuf;

use super::disk::sync;
use super::index::Shelved;
use super::{Event, Folder, Run};
use crate::Error;

impl Folder {
    /// The files that have been named as withdrawn.
    pub(super) fn erasable(&self) -> Result<Vec<PathBuf>, Error> {
        let slots = self.index.look(|tables| tables.named_as_withdrawn())?;
        slots.iter().filter_map(|slot| self.disk.on_shelf(slot).transpose()).collect()
    }
}

impl Run<'_> {
    /// Names what has gone to the shelf and is still there. Until a run `is_whole`, a file may yet get a place,
    /// and is named again.
    pub(super) async fn name_shelved(&self, is_whole: bool) -> Result<(), Error> {
        let mut named = Vec::new();
        for (slot, Shelved { key, is_taken_down, .. }) in self.look(|it| it.shelved()).await? {
            match self.folder.disk.on_shelf(&slot)? {
                None => {}
                Some(path) if is_taken_down => (self.tell)(Event::Shelved(key, path)),
                Some(path) => {
                    (self.tell)(Event::SetAside(key, path));
                    if !is_whole {
                        continue;
                    }
                }
            }
            named.push(slot);
        }
        if named.is_empty() {
            return Ok(());
        }
        self.change(move |tables| named.iter().try_for_each(|it| tables.forget_shelved(it))).await
    }

    /// It goes by each file's own bytes too. This run will name those that are taken down, and have not been named so.
    pub(super) async fn erase_withdrawn(&self) -> Result<(), Error> {
        let (named, unnamed) =
            self.look(|it| Ok((it.named_as_withdrawn()?, it.shelved()?))).await?;
        let unnamed = BTreeSet::from_iter(unnamed.into_iter().map(|(slot, _)| slot));
        let (disk, mut to_name) = (&self.folder.disk, Vec::new());
        for slot in self.on_disk(|folder| folder.disk.slots()).await? {
            let Some(path) = disk.on_shelf(&slot)? else { continue };
            let is_file = path.symlink_metadata().map_err(Error::at(&path))?.is_file();
            let file = if is_file { self.hash(&path).await? } else { None };
            let is_empty = file.as_ref().is_some_and(|it| it.chunks.is_empty());
            let chunk = file.and_then(|it| it.among(&self.taken_down));
            if chunk.is_some() && named.contains(&slot) || is_empty && !unnamed.contains(&slot) {
                let doomed = path.clone();
                self.on_disk(move |folder| folder.disk.erase(&doomed)).await?;
                (self.tell)(Event::Erased(path));
            } else if chunk.is_some() || is_empty {
                to_name.extend(chunk.map(|chunk| (disk.key_on_shelf(&slot, &path), slot, chunk)));
                (self.tell)(Event::NotErasedYet(path));
            } else {
                (self.tell)(Event::NotErased(path));
            }
        }
        self.on_disk(move |folder| {
            sync([folder.disk.shelf.clone()].into())?;
            folder.change(|tables| {
                to_name
                    .iter()
                    .try_for_each(|(key, slot, it)| tables.note_shelved(slot, key, Some(*it)))
            })
        })
        .await
    }
}
