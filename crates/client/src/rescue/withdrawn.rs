//! Deleting what an earlier rescue has written, before any folder told it of the withdrawal.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use futures_util::{FutureExt, StreamExt, stream};
use sectionstore_os::names;

use super::{Cause, IsWithdrawn, hash_file};
use crate::folder::{Page, Run};
use crate::get::half_file::{half_files, remove_leftover};
use crate::{Error, Link, Reader};

/// A file or folder that an earlier run may have written.
struct Place {
    path: PathBuf,
    /// None if the page that would list it cannot be read.
    link: Option<Link>,
    /// Whether a page on the way to it is withdrawn.
    is_hidden: bool,
}

/// Deletes the withdrawn files and the half files of the record `link` that is written at `top`.
/// A file goes only if it has exactly the record's bytes and `reader` has all of them too, so nothing is lost.
/// Gives the withdrawn files that stay, and the places that could not be examined.
pub(super) async fn take_back(
    reader: &Reader,
    is_withdrawn: &IsWithdrawn,
    link: &Link,
    top: &Path,
) -> Vec<(PathBuf, Cause)> {
    let todo = vec![Place { path: top.into(), link: Some(link.clone()), is_hidden: false }];
    let mut walk =
        Walk { reader, is_withdrawn, todo, hidden_folders: Vec::new(), left: Vec::new() };
    while let Some(place) = walk.todo.pop() {
        let examined = match (fs::symlink_metadata(&place.path), &place.link) {
            (Ok(found), None | Some(Link::File(_))) if found.is_file() => walk.file(&place).await,
            (Ok(found), None | Some(Link::Folder(_))) if found.is_dir() => {
                walk.folder(&place).await
            }
            (Err(error), _) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(Error::at(&place.path)(error))
            }
            _ => Ok(()),
        };
        walk.left.extend(examined.err().map(|error| (place.path, Cause::Failed(error))));
    }
    // Their names are withdrawn too. One that still holds a file stays.
    walk.hidden_folders.iter().rev().for_each(|folder| drop(fs::remove_dir(folder)));
    walk.left
}

struct Walk<'a> {
    reader: &'a Reader,
    is_withdrawn: &'a IsWithdrawn,
    todo: Vec<Place>,
    hidden_folders: Vec<PathBuf>,
    left: Vec<(PathBuf, Cause)>,
}

impl Walk<'_> {
    async fn file(&mut self, Place { path, link, is_hidden }: &Place) -> Result<(), Error> {
        let (reader, is_withdrawn) = (self.reader, &**self.is_withdrawn);
        if let Some(link) = link.as_ref().filter(|_| !is_hidden)
            && reader.chunks(link).await.is_ok_and(|chunks| !chunks.iter().any(is_withdrawn))
        {
            return Ok(());
        }
        let (its, chunks) = hash_file(reader, path).await?;
        let is_the_users = link.as_ref().is_some_and(|link| *link != Link::File(its));
        if is_the_users || !(*is_hidden || chunks.iter().any(is_withdrawn)) {
            return Ok(());
        }
        let is_sound = |it| reader.source.read(it, None, 0).map(|read| read.is_ok());
        if link.is_some() && stream::iter(chunks).all(is_sound).await {
            let removed = fs::remove_file(path).and_then(|()| sectionstore_os::sync_parent(path));
            return removed.map_err(Error::at(path));
        }
        self.left.push((path.clone(), Cause::StillThere));
        Ok(())
    }

    async fn folder(&mut self, Place { path, link, is_hidden }: &Place) -> Result<(), Error> {
        let mut halves = BTreeSet::from_iter(half_files(path).map_err(Error::at(path))?);
        // Each with whether it is hidden.
        let (mut runs, mut unread) = (Vec::new(), Vec::new());
        if let Some(Link::Folder(folder)) = link {
            runs.push((Run::whole(*folder), *is_hidden));
        }
        if *is_hidden || link.iter().flat_map(Link::top).any(&**self.is_withdrawn) {
            self.hidden_folders.push(path.clone());
        }
        while let Some((run, is_hidden)) = runs.pop() {
            let is_hidden = is_hidden || (self.is_withdrawn)(&run.link.page);
            match self.reader.page(&run).await {
                Ok(Page::Index(below)) => runs.extend(below.into_iter().map(|it| (it, is_hidden))),
                Ok(Page::Entries(entries)) => {
                    for entry in entries {
                        let Some(name) = names::to_disk(entry.name) else { continue };
                        let path = path.join(name);
                        halves.remove(&path);
                        self.todo.push(Place { path, link: Some(entry.link), is_hidden });
                    }
                }
                Err(_) => unread.push((run, is_hidden)),
            }
        }
        if link.is_none() || !unread.is_empty() {
            for entry in fs::read_dir(path).map_err(Error::at(path))? {
                let entry = entry.map_err(Error::at(path))?;
                let name = names::from_disk(entry.file_name().to_string_lossy().into());
                let its = unread.iter().find(|(run, _)| run.covers(&name)).map(|(_, it)| *it);
                if let Some(is_hidden) = its.or(link.is_none().then_some(*is_hidden)) {
                    halves.remove(&entry.path());
                    self.todo.push(Place { path: entry.path(), link: None, is_hidden });
                }
            }
        }
        halves.iter().try_for_each(|half| remove_leftover(half))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sectionstore_protocol::Address;

    use super::*;
    use crate::testing::Memory;

    #[tokio::test]
    async fn a_file_is_taken_back_although_an_earlier_page_of_its_folder_is_lost() {
        let (memory, dir) = (Memory::new(1024), tempfile::tempdir().unwrap());
        for number in 100..200 {
            fs::write(dir.path().join(format!("letter-{number}")), number.to_string()).unwrap();
        }
        let link = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
        memory.state().chunks.retain(|_, bytes| !bytes.windows(10).any(|it| it == b"letter-101"));
        assert!(memory.reader().resolve(&link, "letter-101").await.is_err());
        let is_withdrawn: IsWithdrawn = Arc::new(|chunk| *chunk == Address::of_chunk(b"199"));
        assert!(take_back(&memory.reader(), &is_withdrawn, &link, dir.path()).await.is_empty());
        assert!(!dir.path().join("letter-199").exists());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 99);
    }
}
