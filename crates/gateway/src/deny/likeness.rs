//! Finding a folder that has changed, where no earlier version tells its path.
//!
//! A *later state* of a folder has all of its names, and most of its bytes in unchanged entries. Less would take a
//! stranger's folder with a file of his own, or any other bag, for the collection's.

use std::collections::HashMap;
use std::future::ready;

use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::{Error, FolderEntry, Link, MAX_NESTING, Reader};
use sectionstore_protocol::Hash;

use super::linked::{MOST_ITEMS, unless_closed};
use crate::place::join;

/// The paths in `top` that have a later state of one of `folders`, each with its index. Those come with any failure.
pub(super) async fn later_states(
    reader: &Reader,
    folders: &[Link],
    top: &Link,
) -> (Vec<(usize, String)>, Result<(), Error>) {
    // By an entry's name, the folders that have it, each with the entry's link.
    let mut entries = HashMap::<Hash, Vec<(usize, Link)>>::new();
    let (mut counts, mut room, mut result) = (HashMap::new(), MOST_ITEMS, Ok(()));
    for (nth, link) in folders.iter().enumerate() {
        let Link::Folder(folder) = link else { continue };
        let all = reader.list(folder).take(room + 1);
        match unless_closed(all.try_collect::<Vec<_>>().await) {
            Ok(Some(all)) if all.len() <= room => {
                room -= all.len();
                counts.insert(nth, all.len());
                for FolderEntry { name, link } in all {
                    entries.entry(Hash::of("name", &name)).or_default().push((nth, link));
                }
            }
            other => result = result.and(other.map(drop)),
        }
    }
    let least = counts.keys().map(|nth| folders[*nth].bytes() / 2).min().unwrap_or(0);
    let (mut found, mut left) = (Vec::new(), vec![(String::new(), top.clone())]);
    while let Some((path, Link::Folder(folder))) = left.pop().filter(|_| !entries.is_empty()) {
        let (mut shared, may_go_on) =
            (HashMap::<_, (usize, u64)>::new(), path.split('/').count() < MAX_NESTING as usize);
        let listed = reader.list(&folder).try_for_each(|FolderEntry { name, link }| {
            for (nth, earlier) in entries.get(&Hash::of("name", &name)).into_iter().flatten() {
                let (names, bytes) = shared.entry(*nth).or_default();
                *names += 1;
                *bytes = bytes.saturating_add(if *earlier == link { link.bytes() } else { 0 });
            }
            if may_go_on && link.entries() > 0 && link.bytes() > least {
                left.push((join(&path, &name), link));
            }
            ready((left.len() < MOST_ITEMS).then_some(()).ok_or(Error::TooVast))
        });
        result = result.and(unless_closed(listed.await).map(drop));
        for (nth, (names, bytes)) in shared.into_iter().filter(|_| !path.is_empty()) {
            if names == counts[&nth] && bytes > folders[nth].bytes() / 2 {
                found.push((nth, path.clone()));
            }
        }
        tokio::task::consume_budget().await;
    }
    (found, result)
}
