//! The chunks that a name's versions reach. They must be there, whatever the nodes remember.

use std::collections::BTreeSet;

use sectionstore_protocol::Address;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::Takedowns;

use crate::takedown::History;
use crate::tree::{Below, Bounds, Branch};
use crate::{Error, Link, Reader};

/// Those of all versions up to `head`, as far as the walk has got, and how it has ended. A record or a
/// manifest that cannot be read is among them.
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
    let open = |branch| async move {
        Ok(match reader.open(&branch).await? {
            Below::Branches(branches) => branches,
            Below::Entries(entries) => entries.iter().flat_map(|entry| top(&entry.link)).collect(),
        })
    };
    let (mut newest, mut earlier) = (BTreeSet::new(), BTreeSet::new());
    let walk = async {
        let History { records, links } = History::read(of_versions, head, None).await?;
        newest.extend(records.into_values());
        let passes = |cause: &Error| !matches!(cause, Error::Closed);
        let mut tops = links.values().rev().map(|link| link.as_ref().map(top).unwrap_or_default());
        let first = tops.next().unwrap_or_default();
        bounds.collect(first, (&mut newest, usize::MAX), passes, open).await?;
        bounds.collect(tops.flatten().collect(), (&mut earlier, usize::MAX), passes, open).await
    };
    let walked = walk.await;
    newest.extend(earlier.into_iter().filter(|chunk| takedowns.of(chunk).is_none()));
    (newest, walked)
}
