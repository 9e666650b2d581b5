//! The chunks that a name's versions reach. They must be there, whatever the nodes remember.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use sectionstore_protocol::Address;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::Takedowns;

use crate::takedown::History;
use crate::tree::{Below, Bounds, Branch};
use crate::{Error, Link, Reader};

/// Those of all versions up to `head`, as far as the walk has got, and how it has ended. A record or a
/// manifest that cannot be read is among them. The walk then ends with that error, as the count may find its
/// copies, and would miss what lies below.
///
/// No later version can mend one in which a thief has named chunks that do not exist, and that must not fail
/// every audit from then on. So what only earlier versions have is left out once it is withdrawn.
pub(super) async fn chunks(
    reader: &Reader,
    head: &Head,
    takedowns: &Takedowns,
) -> (BTreeSet<Address>, Result<(), Error>) {
    let refused = takedowns.clone();
    let check = move |chunk| refused.of(&chunk).map_or(Ok(()), |_| Err(Error::TakenDown(chunk)));
    // Versions' records are never withheld, so only manifests go through the filter.
    let (of_versions, reader) = (reader, &reader.clone().with_filter(check));
    let bounds = Bounds::default();
    // A file of another network is served to nobody, and must not hide those beside it.
    let top = |link: &Link| Branch::top(reader.shape(), link).unwrap_or_default();
    let unread = &OnceLock::new();
    let note = |cause: &Error| {
        // No reader gets past the others either, so nothing is missed.
        if !matches!(cause, Error::Flawed(..) | Error::TakenDown(_)) {
            unread.get_or_init(|| cause.clone());
        }
    };
    let open = |branch| async move {
        Ok(match reader.open(&branch).await.inspect_err(note)? {
            Below::Branches(branches) => branches,
            Below::Entries(entries) => entries.iter().flat_map(|entry| top(&entry.link)).collect(),
        })
    };
    let (mut newest, mut earlier) = (BTreeSet::new(), BTreeSet::new());
    let walk = async {
        let History { records, links } = History::read(of_versions, head, None).await?;
        newest.extend(records.into_values());
        links.values().filter_map(|link| link.as_ref().err()).for_each(note);
        let passes = |cause: &Error| !matches!(cause, Error::Closed);
        let mut tops = links.values().rev().map(|link| link.as_ref().map(top).unwrap_or_default());
        let first = tops.next().unwrap_or_default();
        bounds.collect(first, (&mut newest, usize::MAX), passes, open).await?;
        bounds.collect(tops.flatten().collect(), (&mut earlier, usize::MAX), passes, open).await
    };
    let walked = walk.await.and_then(|()| unread.get().cloned().map_or(Ok(()), Err));
    newest.extend(earlier.into_iter().filter(|chunk| takedowns.of(chunk).is_none()));
    (newest, walked)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Memory;

    /// Busy nodes may refuse a reader a chunk that they then show the audit, so its count would pass.
    #[tokio::test]
    async fn a_manifest_or_a_record_that_no_node_gives_leaves_the_walk_unfinished() {
        let (memory, none) = (Memory::new(1024), Takedowns::default());
        let links = [3, 4].map(|width| memory.save_repetitive(&[2, width]));
        let first = memory.save_version("maps", None, &links[0]);
        let head = memory.save_version("maps", Some(&first), &links[1]).head();
        chunks(&memory.reader(), &head, &none).await.1.unwrap();
        for refused in [links[0].top()[0], links[1].top()[0], first.address()] {
            memory.state().unavailable = [refused].into();
            let (found, walked) = chunks(&memory.reader(), &head, &none).await;
            assert!(found.contains(&refused) && walked.is_err());
        }
    }
}
