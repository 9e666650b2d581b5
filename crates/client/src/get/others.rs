//! What a target folder holds beside the link that has been fetched into it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use futures_util::TryStreamExt;
use sectionstore_os::names::{is_litter, to_disk};

use super::PAGES_AT_ONCE;
use crate::error::blocking;
use crate::folder::MAX_NESTING;
use crate::reader::walk;
use crate::sync::lock;
use crate::{Error, FolderLink, Link, Reader};

impl Reader {
    /// The files and folders under `target` that `link` does not have, and that [`Self::get`] has left alone. They
    /// may be an earlier version's, and may have been taken down. Folders that cannot be compared are passed over.
    pub async fn others_in(&self, link: &Link, target: &Path) -> BTreeSet<PathBuf> {
        let Link::Folder(top) = link else { return BTreeSet::new() };
        let others = Mutex::new(BTreeSet::new());
        let compare = async |(folder, link, nesting): (PathBuf, FolderLink, u32)| {
            let path = folder.clone();
            let mut names = blocking(move || {
                let entries = fs::read_dir(&path).map_err(Error::at(&path))?.flatten();
                Ok(BTreeSet::from_iter(entries.map(|entry| entry.file_name())))
            })
            .await?;
            names.retain(|name| !name.to_str().is_some_and(is_litter));
            let (mut pages, mut inner) = (self.list_unordered(link, PAGES_AT_ONCE), Vec::new());
            while !names.is_empty()
                && let Some(entries) = pages.try_next().await?
            {
                for entry in entries {
                    if let Some(name) = to_disk(entry.name)
                        && names.remove(Path::new(&name).as_os_str())
                        && let (Link::Folder(link), ..MAX_NESTING) = (entry.link, nesting)
                    {
                        inner.push((folder.join(name), link, nesting + 1));
                    }
                }
            }
            lock(&others).extend(names.iter().map(|name| folder.join(name)));
            Ok::<_, Error>(inner)
        };
        let work = async |job| Ok(compare(job).await.unwrap_or_default());
        walk(vec![(target.to_owned(), *top, 0)], &work).await.ok();
        std::mem::take(&mut lock(&others))
    }
}
