//! Using the files of a folder that has been set aside. They may be last copies, and the disk may have no room for
//! second ones. A file moves only to a place whose link it has, so nothing rests on what it is called.

use std::fs;
use std::path::{Path, PathBuf};

use futures_util::StreamExt;
use sectionstore_os::names;

use super::{IsWithdrawn, hash_file};
use crate::folder::Run;
use crate::get::half_file::half_files;
use crate::{Error, Link, Reader};

/// Moves each file at or below `from` to the same path below `to`, if `link` has it there and it is not withdrawn.
pub(super) async fn move_over(
    reader: &Reader,
    link: &Link,
    [from, to]: [PathBuf; 2],
) -> Result<(), Error> {
    let is_withdrawn = reader.source.taken_down().await?;
    let mut todo = vec![(link.clone(), from, to)];
    while let Some((link, from, to)) = todo.pop() {
        let Ok(found) = fs::symlink_metadata(&from) else { continue };
        let there = fs::symlink_metadata(&to).ok();
        match link {
            _ if there.as_ref().is_some_and(|it| it.file_type() != found.file_type()) => {}
            Link::File(file) if found.is_file() && found.len() == file.bytes => {
                let is_it = async |path| {
                    hash_file(reader, path).await.is_ok_and(|(its, chunks)| {
                        its == file && !chunks.iter().any(&*is_withdrawn)
                    })
                };
                if is_it(&from).await && (there.is_none() || is_it(&to).await) {
                    fs::create_dir_all(sectionstore_os::folder_of(&to))
                        .and_then(|()| fs::rename(&from, &to))
                        .map_err(Error::at(&from))?;
                }
            }
            Link::Folder(folder) if found.is_dir() => {
                let Ok(top) = reader.page(&Run::whole(folder)).await else { continue };
                fs::create_dir_all(&to).map_err(Error::at(&to))?;
                let clashing = reader.clashing_names(&to, folder, &top).await?;
                let mut pages = reader.list_unordered(folder, 1);
                while let Some(page) = pages.next().await {
                    for entry in page.into_iter().flatten() {
                        let name = names::to_disk(entry.name).filter(|it| !clashing.contains(it));
                        todo.extend(name.map(|name| (entry.link, from.join(&name), to.join(name))));
                    }
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// None unless `link` has all that is at and below `top`, but for half files. Otherwise, how many entries are passed
/// over: litter, and what a purged page has listed, if that [was saved](was_saved) or any file beside it is the link's.
pub(super) async fn doubts(
    reader: &Reader,
    is_withdrawn: &IsWithdrawn,
    link: &Link,
    top: &Path,
) -> Result<Option<usize>, Error> {
    let (mut known, mut litter, mut purged) = (0, 0, Vec::new());
    let (reader, mut todo) =
        (reader.clone().with_decoded_pages(64), vec![(link.clone(), top.to_owned())]);
    while let Some((link, path)) = todo.pop() {
        let found = fs::symlink_metadata(&path).map_err(Error::at(&path))?;
        match &link {
            Link::File(file) if found.is_file() && hash_file(&reader, &path).await?.0 == *file => {
                known += 1
            }
            Link::Folder(_) if found.is_dir() => {
                let halves = half_files(&path).map_err(Error::at(&path))?;
                for entry in fs::read_dir(&path).map_err(Error::at(&path))? {
                    let entry = entry.map_err(Error::at(&path))?;
                    let name = names::from_disk(entry.file_name().to_string_lossy().into());
                    match reader.resolve(&link, &name).await {
                        Ok(link) => todo.push((link, entry.path())),
                        Err(_) if halves.contains(&entry.path()) => {}
                        Err(_) if names::is_litter(&name) => litter += 1,
                        Err(Error::Unavailable(page)) if is_withdrawn(&page) => {
                            purged.push(entry.path())
                        }
                        Err(error) => return Err(error),
                    }
                }
            }
            _ => return Ok(None),
        }
    }
    let doubts = litter + purged.len();
    let fits = purged.is_empty() || known > 0 || was_saved(&reader, is_withdrawn, purged).await?;
    Ok(fits.then_some(doubts))
}

/// Whether some chunk of the files at and below these `paths` is taken down, and all others are at hand.
async fn was_saved(
    reader: &Reader,
    is_withdrawn: &IsWithdrawn,
    mut paths: Vec<PathBuf>,
) -> Result<bool, Error> {
    let mut has_withdrawn = false;
    while let Some(path) = paths.pop() {
        let found = fs::symlink_metadata(&path).map_err(Error::at(&path))?;
        if found.is_dir() {
            let halves = half_files(&path).map_err(Error::at(&path))?;
            for entry in fs::read_dir(&path).map_err(Error::at(&path))? {
                let entry = entry.map_err(Error::at(&path))?;
                let is_litter = names::is_litter(&entry.file_name().to_string_lossy());
                paths.extend(Some(entry.path()).filter(|it| !is_litter && !halves.contains(it)));
            }
            continue;
        } else if !found.is_file() {
            return Ok(false);
        }
        for chunk in hash_file(reader, &path).await?.1 {
            if is_withdrawn(&chunk) {
                has_withdrawn = true;
            } else if reader.source.read(chunk, None, 0).await.is_err() {
                return Ok(false);
            }
        }
    }
    Ok(has_withdrawn)
}

/// Removes the folders at and below `top` that hold no file. Says whether `top` is gone.
pub(super) fn prune(top: &Path) -> bool {
    for entry in fs::read_dir(top).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            prune(&entry.path());
        }
    }
    fs::remove_dir(top).is_ok() || !top.exists()
}
