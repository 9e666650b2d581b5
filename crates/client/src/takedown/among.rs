//! Which records some chunks belong to, and which chunks some records have.
//!
//! All of this passes over what is missing, flawed or purged, and fails if a read is refused or not answered.

use std::collections::{BTreeSet, HashSet};
use std::iter::once;

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_protocol::Address;

use super::Watch;
use super::cover::{self, Collection, Paths, TakedownLine};
use crate::adopt::piece;
use crate::adopt::strays::{as_manifest, branches};
use crate::history::History;
use crate::tree::{Bounds, Branch};
use crate::{Client, CollectionVersion, Error, Link, Name, Reader, Unread, register};

/// Each reads a whole chunk.
const READS_AT_ONCE: usize = 32;
/// So many addresses take 270 MB in the steward's folder.
const MOST_UNDER: usize = 4 << 20;

impl Client {
    /// All versions of `name` that can be read, from the first on.
    pub async fn readable_versions(&self, name: &Name) -> Result<Vec<CollectionVersion>, Error> {
        let Some(head) = self.standing(name).await?.head else { return Ok(Vec::new()) };
        let (watch, reader) = Watch::over(&self.reader());
        let History { records, links, .. } = History::read(&reader, &head, None).await?;
        watch.ensure_all_known()?;
        let read = links.iter().filter(|it| it.1.is_ok()).filter_map(|it| records.get(it.0));
        let read = stream::iter(read).map(|record| reader.version(*record));
        read.buffered(READS_AT_ONCE).try_collect().await
    }

    /// Those of `chunks` that lie under any of the `links`, as far as these can be read.
    pub async fn reached_from(
        &self,
        links: &[Link],
        chunks: &BTreeSet<Address>,
    ) -> Result<BTreeSet<Address>, Error> {
        let line = [TakedownLine::of_chunks(chunks.iter().copied().collect())];
        let (watch, reader) = Watch::over(&self.unpurged_reader().await?);
        let walk = once(links.iter().map(Collection::nameless).collect());
        let found = cover::search(&reader, &line, Paths::default(), walk, &|_| false).await?;
        watch.ensure_all_known()?;
        Ok(chunks - &BTreeSet::from_iter(found.lines[0].covered.iter().copied()))
    }

    /// See [`Reader::all_under`].
    pub async fn all_under(&self, links: &[Link]) -> Result<(BTreeSet<Address>, bool), Error> {
        self.unpurged_reader().await?.all_under(links).await
    }
}

impl Reader {
    /// The chunks under the `links`, and whether the walk has got to its end. A crafted folder may have none.
    pub async fn all_under(&self, links: &[Link]) -> Result<(BTreeSet<Address>, bool), Error> {
        let (shape, mut chunks) = (self.shape(), BTreeSet::new());
        // A link of another network leads to nothing here.
        let tops = links.iter().flat_map(|link| Branch::top(shape, link)).flatten().collect();
        let open = async |branch| Ok(branches(shape, self.open(&branch).await?));
        let passes = |cause: &Error| cause.unread() != Unread::Unknown;
        let is_whole =
            match Bounds::default().collect(tops, (&mut chunks, MOST_UNDER), passes, &open).await {
                Err(Error::TooVast) => false,
                walked => walked.map(|()| chunks.len() < MOST_UNDER)?,
            };
        Ok((chunks, is_whole))
    }

    /// The fewest links that lead to all of `chunks` that can be read. A bookmark stands for its link. A chunk that
    /// neither it nor a manifest among them names counts as a file.
    pub async fn records_among(&self, chunks: &BTreeSet<Address>) -> Result<Vec<Link>, Error> {
        let (shape, (watch, reader)) = (self.shape(), Watch::over(self));
        let read = async |chunk: &Address| (*chunk, reader.source.read(*chunk, None, 0).await);
        let mut reads = stream::iter(chunks).map(read).buffered(READS_AT_ONCE);
        let (mut records, mut named) = (Vec::new(), HashSet::new());
        while let Some((chunk, bytes)) = reads.next().await {
            // The watch has those that the nodes may yet give.
            let Ok(bytes) = bytes else { continue };
            let bookmarked = register::bookmarked(&bytes)
                .and_then(|link| Branch::top(shape, &link).ok().map(|top| (link, top)));
            let (link, below) = bookmarked.or_else(|| as_manifest(shape, chunk, &bytes)).unzip();
            named.extend(below.iter().flatten().map(|branch| branch.address()));
            records.push((chunk, link.unwrap_or_else(|| piece(chunk, bytes.len()))));
        }
        watch.ensure_all_known()?;
        let mut shown = HashSet::new();
        records.retain(|(chunk, link)| !named.contains(chunk) && shown.insert(link.clone()));
        Ok(records.into_iter().map(|it| it.1).collect())
    }
}
