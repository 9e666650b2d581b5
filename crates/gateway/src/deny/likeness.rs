//! Finding a folder that has changed, where no earlier version tells its path.
//!
//! A *later state* of a folder has all of its names, and most of its bytes in unchanged entries. Less would take a
//! stranger's folder with a file of his own, or any other bag, for the collection's.
//! An entry with most of the bytes, such as a bag's `data`, may itself be a later state.

use std::collections::HashMap;
use std::future::ready;

use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::{Error, FolderEntry, Link, MAX_NESTING, Reader};
use sectionstore_protocol::Hash;

use super::linked::{MOST_ITEMS, unless_closed};
use crate::place::join;

/// A denied folder, or the one in another of these that has most of the denied folder's bytes.
struct Earlier {
    names: usize,
    /// The name of that inner one, which is the next in the table.
    inner: Option<String>,
}

#[derive(Default)]
struct Table {
    folders: Vec<Earlier>,
    /// By an entry's name, the folders that have it, each with the entry's link.
    entries: HashMap<Hash, Vec<(usize, Link)>>,
    /// Which denied folder each outermost one is.
    denied: HashMap<usize, usize>,
    count: usize,
}

/// A path that is like a denied folder, as far down as has been looked.
struct Candidate {
    denied: usize,
    path: String,
    /// The table's folder that it is compared with next.
    next: usize,
    same_bytes: u64,
}

impl Table {
    async fn add(&mut self, reader: &Reader, denied: usize, top: &Link) -> Result<(), Error> {
        let mut next = Some(top.clone());
        for depth in 0..MAX_NESTING {
            let Some(Link::Folder(folder)) = next.take() else { break };
            let all = reader.list(&folder).take(MOST_ITEMS - self.count + 1);
            let all = unless_closed(all.try_collect::<Vec<_>>().await)?;
            let Some(all) = all.filter(|all| self.count + all.len() <= MOST_ITEMS) else { break };
            let (nth, mut inner) = (self.folders.len(), None);
            self.count += all.len();
            self.denied.extend((depth == 0).then_some((nth, denied)));
            let names = all.len();
            for FolderEntry { name, link } in all {
                if link.entries() > 0 && link.bytes() > top.bytes() / 2 {
                    (inner, next) = (Some(name.clone()), Some(link.clone()));
                }
                self.entries.entry(Hash::of("name", &name)).or_default().push((nth, link));
            }
            self.folders.push(Earlier { names, inner });
        }
        Ok(())
    }
}

/// The paths in `top` that have a later state of one of `folders`, each with its index. Those come with any failure.
pub(super) async fn later_states(
    reader: &Reader,
    folders: &[Link],
    top: &Link,
) -> (Vec<(usize, String)>, Result<(), Error>) {
    let (mut table, mut result) = (Table::default(), Ok(()));
    for (nth, link) in folders.iter().enumerate() {
        result = result.and(table.add(reader, nth, link).await);
        // Its inner folder may not have been read.
        table.folders.last_mut().and_then(|last| last.inner.take());
    }
    let Some(least) = table.denied.values().map(|nth| folders[*nth].bytes() / 2).min() else {
        return (Vec::new(), result);
    };
    let (mut found, mut left) = (Vec::new(), vec![(String::new(), top.clone(), Vec::new())]);
    while let Some((path, Link::Folder(folder), mut candidates)) = left.pop() {
        let (mut shared, first) = (HashMap::<_, (usize, u64)>::new(), left.len());
        let may_go_on = path.split('/').count() < MAX_NESTING as usize;
        let listed = reader.list(&folder).try_for_each(|FolderEntry { name, link }| {
            for (nth, earlier) in table.entries.get(&Hash::of("name", &name)).into_iter().flatten()
            {
                let (names, bytes) = shared.entry(*nth).or_default();
                *names += 1;
                *bytes = bytes.saturating_add(if *earlier == link { link.bytes() } else { 0 });
            }
            if may_go_on && link.entries() > 0 && link.bytes() > least {
                left.push((join(&path, &name), link, Vec::new()));
            }
            ready((left.len() < MOST_ITEMS).then_some(()).ok_or(Error::TooVast))
        });
        result = result.and(unless_closed(listed.await).map(drop));
        shared.retain(|nth, (names, _)| *names == table.folders[*nth].names);
        candidates.extend(shared.keys().filter(|_| !path.is_empty()).filter_map(|&next| {
            let denied = *table.denied.get(&next)?;
            Some(Candidate { denied, path: path.clone(), next, same_bytes: 0 })
        }));
        for it in candidates {
            let Some((_, bytes)) = shared.get(&it.next) else { continue };
            let same_bytes = it.same_bytes.saturating_add(*bytes);
            let inner = table.folders[it.next].inner.as_ref().map(|name| join(&path, name));
            if same_bytes > folders[it.denied].bytes() / 2 {
                found.push((it.denied, it.path));
            } else if let Some(own) =
                left[first..].iter_mut().find(|own| Some(&own.0) == inner.as_ref())
            {
                own.2.push(Candidate { next: it.next + 1, same_bytes, ..it });
            }
        }
        tokio::task::consume_budget().await;
    }
    (found, result)
}
