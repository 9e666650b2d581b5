//! Which file a reader turns to next.
//!
//! That is the next of the same type in natural order: after `page-9.tiff` comes `page-10.tiff`, and
//! neither `page-9.xml` nor `page-90.tiff`. But a folder is sorted by its names' bytes.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt};
use quick_cache::sync::Cache;
use sectionstore_client::{Error, FolderEntry, FolderLink, Link, Reader};

use crate::content::media;
use crate::natural::SortKey;

/// A folder with up to so many entries is searched in full. That is three or four manifests.
const SMALL_FOLDER: u64 = 1000;
/// In a larger one, the next file is among so many that follow, unless it has the next number.
const NEIGHBOURS: usize = 32;
/// The small folders whose order is kept. Each takes 50 KiB at most, unless its names are very long.
const FOLDERS: usize = 256;

/// The names of the files in small folders, in the order in which they are turned to.
pub(super) struct Orders(Cache<FolderLink, Arc<[String]>>);

impl Orders {
    pub fn new() -> Self {
        Self(Cache::new(FOLDERS))
    }

    /// The name of the file that follows `name` in `folder`.
    pub async fn next_file(
        &self,
        reader: &Reader,
        folder: FolderLink,
        name: &str,
    ) -> Result<Option<String>, Error> {
        let files = if Link::Folder(folder).entries() <= SMALL_FOLDER {
            let all = async { reader.list(&folder).try_collect().await.map(in_order) };
            self.0.get_or_insert_async(&folder, all).await?
        } else {
            in_order(likely_successors(reader, folder, name).await?)
        };
        let own = key(name);
        let next = files.get(files.partition_point(|other| key(other) <= own));
        Ok(next.filter(|next| media::by_name(next) == own.0).cloned())
    }
}

fn key(name: &str) -> (Option<&'static str>, SortKey) {
    (media::by_name(name), SortKey::new(name, true))
}

fn in_order(entries: Vec<FolderEntry>) -> Arc<[String]> {
    let files = entries.into_iter().filter(|entry| matches!(entry.link, Link::File(_)));
    let mut names = Vec::from_iter(files.map(|file| file.name));
    names.sort_by_cached_key(|name| key(name));
    names.into()
}

async fn likely_successors(
    reader: &Reader,
    folder: FolderLink,
    name: &str,
) -> Result<Vec<FolderEntry>, Error> {
    let mut entries: Vec<FolderEntry> =
        reader.list_after(&folder, name).take(NEIGHBOURS).try_collect().await?;
    if let Some(name) = with_next_number(name) {
        match reader.resolve(&Link::Folder(folder), &name).await {
            Ok(link) => entries.push(FolderEntry { name, link }),
            Err(Error::NoSuchPath(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(entries)
}

/// Adds one to the last number in `name` that is not part of a known extension, as in `.jp2`.
fn with_next_number(name: &str) -> Option<String> {
    let stem = name.rsplit_once('.').filter(|_| media::by_name(name).is_some());
    let end = stem.map_or(name, |(stem, _)| stem).rfind(|c: char| c.is_ascii_digit())? + 1;
    let before = name[..end].trim_end_matches(|c: char| c.is_ascii_digit());
    let digits = &name[before.len()..end];
    let next = digits.parse::<u64>().ok()?.checked_add(1)?;
    Some(format!("{before}{next:0width$}{}", &name[end..], width = digits.len()))
}
