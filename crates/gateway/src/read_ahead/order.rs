//! Which file a reader turns to next.
//!
//! That is the next of the same type in natural order: after `page-9.tiff` comes `page-10.tiff`, and
//! neither `page-9.xml` nor `page-90.tiff`. But a folder is sorted by its names' bytes.

use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::{Error, FolderEntry, FolderLink, Link, Reader};

use crate::content::media;
use crate::natural::SortKey;

/// A folder with up to so many entries is searched in full. That is three or four manifests.
const SMALL_FOLDER: usize = 1000;
/// In a larger one, the next file is among so many that follow, unless it has the next number.
const NEIGHBOURS: usize = 32;

/// The name of the file that follows `name` in `folder`.
pub(super) async fn next_file(
    reader: &Reader,
    folder: FolderLink,
    name: &str,
) -> Result<Option<String>, Error> {
    let link = Link::Folder(folder);
    let is_small = link.entries() <= SMALL_FOLDER as u64;
    let (after, count) = if is_small { ("", SMALL_FOLDER) } else { (name, NEIGHBOURS) };
    let mut entries: Vec<FolderEntry> =
        reader.list_after(&folder, after).take(count).try_collect().await?;
    if let Some(name) = with_next_number(name).filter(|_| !is_small) {
        match reader.resolve(&link, &name).await {
            Ok(link) => entries.push(FolderEntry { name, link }),
            Err(Error::NoSuchPath(_)) => {}
            Err(error) => return Err(error),
        }
    }
    let files = entries.into_iter().filter(|entry| matches!(entry.link, Link::File(_)));
    let (key, own) = (|name: &String| SortKey::new(name, true), SortKey::new(name, true));
    let later = files.map(|file| file.name).filter(|other| key(other) > own);
    let mime = media::by_name(name);
    Ok(later.filter(|other| media::by_name(other) == mime).min_by_key(key))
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
