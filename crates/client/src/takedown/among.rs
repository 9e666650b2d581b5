//! Which records some chunks belong to, for a purge of all that a grant has written.

use std::collections::{BTreeSet, HashSet};
use std::iter::once;

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_protocol::Address;

use super::cover::{self, Collection, Paths, TakedownLine};
use crate::adopt::piece;
use crate::adopt::strays::as_manifest;
use crate::history::History;
use crate::{Client, CollectionVersion, Error, Link, Name, Reader};

/// Each reads a whole chunk.
const READS_AT_ONCE: usize = 32;

impl Client {
    /// All versions of `name` that can be read, from the first on.
    pub async fn readable_versions(&self, name: &Name) -> Result<Vec<CollectionVersion>, Error> {
        let (reader, head) = (self.reader(), self.standing(name).await?.head);
        let Some(head) = head else { return Ok(Vec::new()) };
        let History { records, links, .. } = History::read(&reader, &head, None).await?;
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
        let (reader, paths) = (self.unpurged_reader().await?, Paths::default());
        let walk = once(links.iter().map(Collection::nameless).collect());
        let found = cover::search(&reader, &line, paths, walk, &|_| false).await?;
        Ok(chunks - &BTreeSet::from_iter(found.lines[0].covered.iter().copied()))
    }
}

impl Reader {
    /// The fewest links that lead to all of `chunks` that can be read. One that no manifest among them names counts as a file.
    pub async fn records_among(&self, chunks: &BTreeSet<Address>) -> Vec<Link> {
        let read = async |chunk: &Address| (*chunk, self.source.read(*chunk, None, 0).await);
        let mut reads = stream::iter(chunks).map(read).buffered(READS_AT_ONCE);
        let (mut records, mut named) = (Vec::new(), HashSet::new());
        while let Some((chunk, bytes)) = reads.next().await {
            let Ok(bytes) = bytes else { continue };
            let (link, below) = as_manifest(self.shape(), chunk, &bytes).unzip();
            named.extend(below.iter().flatten().map(|branch| branch.address()));
            records.push((chunk, link.unwrap_or_else(|| piece(chunk, bytes.len()))));
        }
        records.into_iter().filter(|(chunk, _)| !named.contains(chunk)).map(|it| it.1).collect()
    }
}
