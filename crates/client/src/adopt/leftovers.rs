//! Telling what an edit has left behind from a record.
//!
//! An edit of several paths saves the folder as it is after each step: `mv` without the path that it moves,
//! and `rm` without its first few. No version has such a *leftover*, and it holds nearly all of the collection.
//! Taken for a record, it would spare everything from every later withdrawal. But a record can have the same
//! shape, so it does spare from a purge, until the steward gives it up.

use std::collections::HashSet;
use std::sync::Mutex;

use futures_util::{StreamExt, stream};

use crate::sync::lock;
use crate::{Difference, Link, Reader};

/// Two versions that differ in more are not from one `mv` or `rm`.
const MOST_DIFFERENCES: u64 = 50_000;
/// Each reads a few pages.
const EDITS_AT_ONCE: usize = 16;

/// Those of `folders` that are the older version of one of the `edits`, less some of what that edit has removed.
pub(super) async fn among<'a>(
    reader: &Reader,
    folders: &[&'a Link],
    edits: impl Iterator<Item = (&Link, &Link)>,
) -> HashSet<&'a Link> {
    let mut folders = folders.to_vec();
    folders.sort_unstable_by_key(|folder| folder.entries());
    let fewest = folders.first().map_or(u64::MAX, |folder| folder.entries());
    let edits = edits.filter(|(old, new)| new.bytes() <= old.bytes() && fewest < old.entries());
    let found = stream::iter(edits).map(|(old, new)| of_edit(reader, &folders, old, new));
    found.buffer_unordered(EDITS_AT_ONCE).flat_map(stream::iter).collect().await
}

/// `folders` are in the order of their numbers of entries.
async fn of_edit<'a>(
    reader: &Reader,
    folders: &[&'a Link],
    old: &Link,
    new: &Link,
) -> Vec<&'a Link> {
    let mut removed = differences(reader, old, new).await.unwrap_or_default();
    removed.retain(|it| it.new.is_none());
    let links = || removed.iter().filter_map(|it| it.old.as_ref());
    let entries =
        links().fold(old.entries(), |left, it| left.saturating_sub(it.entries()).saturating_sub(1));
    let bytes = links().fold(old.bytes(), |left, it| left.saturating_sub(it.bytes()));
    let paths = HashSet::<&str>::from_iter(removed.iter().map(|it| &*it.path));
    let is_removed = |Difference { path, new, .. }: &Difference| {
        let mut above = path.match_indices('/').map(|(at, _)| &path[..at]);
        new.is_none() && (paths.contains(&**path) || above.any(|it| paths.contains(it)))
    };
    let from = |entries| folders.partition_point(|folder| folder.entries() < entries);
    let mut leftovers = Vec::new();
    for folder in &folders[from(entries)..from(old.entries())] {
        if (bytes..=old.bytes()).contains(&folder.bytes())
            && differences(reader, old, folder).await.is_some_and(|all| all.iter().all(is_removed))
        {
            leftovers.push(*folder);
        }
    }
    leftovers
}

async fn differences(reader: &Reader, old: &Link, new: &Link) -> Option<Vec<Difference>> {
    let found = Mutex::new(Vec::new());
    reader.diff(old, new, MOST_DIFFERENCES, &|it| lock(&found).push(it)).await.ok()?;
    found.into_inner().ok()
}
