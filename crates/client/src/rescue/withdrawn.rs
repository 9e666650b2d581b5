//! Deleting what an earlier rescue has written, before any folder told it of the withdrawal.

use std::fs;
use std::path::{Path, PathBuf};

use futures_util::{FutureExt, StreamExt, stream};
use sectionstore_os::names;

use super::{IsWithdrawn, slashed};
use crate::error::blocking;
use crate::{Error, Link, Reader, scan};

/// Deletes the withdrawn files at and below `within`, of the record `link` that is written at `top`.
/// A file goes only if it has exactly the record's bytes and `reader` has all of them too, so nothing is lost.
pub(super) async fn take_back(
    reader: &Reader,
    is_withdrawn: &IsWithdrawn,
    (link, top): (&Link, &Path),
    within: &Path,
) -> Result<(), Error> {
    let refuses = is_withdrawn.clone();
    let public = (reader.clone())
        .with_filter(move |it| if refuses(&it) { Err(Error::TakenDown(it)) } else { Ok(()) });
    let mut todo = vec![(slashed(within), PathBuf::from_iter(top.join(within).components()))];
    let mut folders = Vec::new();
    while let Some((path, on_disk)) = todo.pop() {
        let Ok(found) = fs::symlink_metadata(&on_disk) else { continue };
        let is_hidden = matches!(public.resolve(link, &path).await, Err(Error::TakenDown(_)));
        match reader.resolve(link, &path).await {
            Ok(Link::File(file)) if found.is_file() => {
                let (shape, at) = (reader.shape(), on_disk.clone());
                let (its, chunks) = blocking(move || {
                    let mut chunks = Vec::new();
                    Ok((scan::link_of(&at, shape, |it| chunks.push(it))?, chunks))
                })
                .await?;
                let is_sound = |it| reader.source.read(it, None, 0).map(|read| read.is_ok());
                if its == file
                    && (is_hidden || chunks.iter().any(&**is_withdrawn))
                    && stream::iter(chunks).all(is_sound).await
                {
                    fs::remove_file(&on_disk).map_err(Error::at(&on_disk))?;
                }
            }
            // By the names on disk, as the folder's own listing ends at its first page that is lost.
            Ok(Link::Folder(_)) if found.is_dir() => {
                for entry in fs::read_dir(&on_disk).map_err(Error::at(&on_disk))? {
                    let entry = entry.map_err(Error::at(&on_disk))?;
                    let Ok(name) = entry.file_name().into_string() else { continue };
                    let path = format!("{path}/{}", names::from_disk(name));
                    todo.push((path.trim_start_matches('/').to_owned(), entry.path()));
                }
                folders.extend(is_hidden.then_some(on_disk));
            }
            _ => {}
        }
    }
    // Their names are withdrawn too. One that still holds a file of the user's stays.
    folders.iter().rev().for_each(|folder| drop(fs::remove_dir(folder)));
    Ok(())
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
        take_back(&memory.reader(), &is_withdrawn, (&link, dir.path()), Path::new(""))
            .await
            .unwrap();
        assert!(!dir.path().join("letter-199").exists());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 99);
    }
}
