//! The chunks that collections' versions reach, and those of the records that registers list. They must be there, whatever the nodes remember.
//!
//! They are found in the order of the manifests, and counted in the order of their addresses. In between
//! they wait in a temporary file, where each takes 33 bytes.

use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::{Address, Name, Prefix};

use crate::history::History;
use crate::reader::walk;
use crate::register::Page;
use crate::spill::{Spill, temporary};
use crate::sync::lock;
use crate::tree::{Below, Bounds, Branch};
use crate::{Client, Error, Link, Reader};

/// Names whose versions are walked at once.
const NAMES_AT_ONCE: usize = 4;
/// A page may list only one record, whose few manifests would leave the link idle.
const PAGES_AT_ONCE: usize = 8;
/// An address's first bits are its partition. With 60 million chunks, one partition has about two slices.
const PARTITION_BITS: u32 = 12;
/// What a partition holds in memory: 17 MB for all of them.
const BLOCK_ROWS: usize = if cfg!(test) { 2 } else { 128 };

/// How long a chunk must be there. The longest is the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Duty {
    /// For what only registers or earlier versions have. No later version can mend one in which a thief
    /// has named chunks that do not exist, and that must not fail every audit from then on.
    UntilWithdrawn,
    UntilPurged,
}

pub(super) struct Published(Mutex<Spill<33>>);

impl Default for Published {
    fn default() -> Self {
        Self(Mutex::new(Spill::new(1 << PARTITION_BITS, BLOCK_ROWS)))
    }
}

impl Published {
    /// Walks every name of the `sections`. Also gives those that two tries could not walk to the end.
    pub async fn gather(client: &Client, sections: &[Section]) -> Result<(Self, Vec<Name>), Error> {
        let (published, reader) = (Self::default(), &client.reader());
        let mut unwalked = Vec::from_iter(sections.iter().flat_map(|section| &section.names));
        for _ in 0..2 {
            if unwalked.is_empty() {
                break;
            }
            // Afresh, as nodes give no manifest that has been withdrawn since the first try began.
            let takedowns = &client.fresh_takedowns().await?;
            let walks = stream::iter(unwalked).map(async |(name, head)| {
                let walked = if name.is_register() {
                    published.walk_register(reader, (name, head), takedowns).await
                } else {
                    published.walk(reader, head, takedowns).await
                };
                match walked {
                    Ok(()) => Ok(None),
                    Err(cause @ (Error::Closed | Error::Io { .. })) => Err(cause),
                    Err(_) => Ok(Some((name, head))),
                }
            });
            let failed: Vec<_> = walks.buffered(NAMES_AT_ONCE).try_collect().await?;
            unwalked = failed.into_iter().flatten().collect();
        }
        Ok((published, unwalked.into_iter().map(|(name, _)| name.clone()).collect()))
    }

    /// Adds the chunks of all versions up to `head`. A record or a manifest that cannot be read is among
    /// them. The walk then ends with that error, as the count may find its copies, and would miss what lies below.
    async fn walk(&self, reader: &Reader, head: &Head, takedowns: &Takedowns) -> Result<(), Error> {
        let walker = Walker::new(self, reader, takedowns);
        // Versions' records are never withheld, so they do not go through the filter.
        let History { records, links, attributes, .. } = History::read(reader, head, None).await?;
        self.add(records.into_values(), Duty::UntilWithdrawn)?;
        for cause in links.values().filter_map(|link| link.as_ref().err()) {
            if !matches!(cause, Error::Unavailable(lost) if takedowns.of(lost).is_some()) {
                walker.note(cause);
            }
        }
        let mut links = links.values().rev();
        walker.under(links.next().into_iter().flatten(), Duty::UntilPurged).await?;
        walker.under(links.flatten().chain(attributes.values()), Duty::UntilWithdrawn).await?;
        walker.unread.into_inner().map_or(Ok(()), Err)
    }

    /// The same for a register's pages, and the records that they list.
    async fn walk_register(
        &self,
        reader: &Reader,
        (name, head): (&Name, &Head),
        takedowns: &Takedowns,
    ) -> Result<(), Error> {
        let walker = Walker::new(self, reader, takedowns);
        let walk_page = async |Page { record, list, links, .. }| {
            self.add([record].into_iter().chain(list), Duty::UntilWithdrawn)?;
            let links = links.inspect_err(|cause| walker.note(cause));
            walker.under(links.iter().flatten(), Duty::UntilWithdrawn).await
        };
        let pages = walker.reader.pages(name, head, None).map(walk_page);
        pages.buffer_unordered(PAGES_AT_ONCE).try_collect::<()>().await?;
        walker.unread.into_inner().map_or(Ok(()), Err)
    }

    pub fn add(&self, chunks: impl IntoIterator<Item = Address>, duty: Duty) -> Result<(), Error> {
        let mut spill = lock(&self.0);
        chunks.into_iter().try_for_each(|chunk| {
            let mut row = [duty as u8; 33];
            row[..32].copy_from_slice(&chunk.0);
            spill.push(partition(chunk), row).map_err(temporary)
        })
    }

    /// The chunks under `prefix`. It stops once there are over `most`.
    pub fn under(&self, prefix: Prefix, most: usize) -> Result<BTreeMap<Address, Duty>, Error> {
        let (spill, mut found) = (lock(&self.0), BTreeMap::new());
        let partitions = partition(prefix.first())..=partition(prefix.last());
        for block in partitions.flat_map(|partition| spill.blocks(partition)) {
            for [chunk @ .., duty] in block.map_err(temporary)? {
                let duty = [Duty::UntilWithdrawn, Duty::UntilPurged][usize::from(duty)];
                if prefix.covers(&Address(chunk)) {
                    let longest = found.entry(Address(chunk)).or_insert(duty);
                    *longest = duty.max(*longest);
                }
            }
            if found.len() > most {
                break;
            }
        }
        Ok(found)
    }
}

fn partition(Address([first, second, ..]): Address) -> usize {
    (u16::from_be_bytes([first, second]) >> (u16::BITS - PARTITION_BITS)).into()
}

/// The walk through one name's manifests. Each is opened once, however many versions have it.
struct Walker<'a> {
    published: &'a Published,
    /// It asks for nothing that has been taken down.
    reader: Reader,
    bounds: Bounds,
    /// Why the first chunk that may have others below it was not read.
    unread: OnceLock<Error>,
}

impl<'a> Walker<'a> {
    fn new(published: &'a Published, reader: &Reader, takedowns: &Takedowns) -> Self {
        let refused = takedowns.clone();
        let check = move |at| refused.of(&at).map_or(Ok(()), |_| Err(Error::TakenDown(at)));
        let reader = reader.clone().with_filter(check);
        Self { published, reader, bounds: Bounds::default(), unread: OnceLock::new() }
    }

    fn note(&self, cause: &Error) {
        // No reader gets past the others either, so nothing is missed.
        if !matches!(cause, Error::Flawed(..) | Error::TakenDown(_)) {
            self.unread.get_or_init(|| cause.clone());
        }
    }

    async fn under(&self, links: impl Iterator<Item = &Link>, duty: Duty) -> Result<(), Error> {
        // A file of another network is served to nobody, and must not hide those beside it.
        let top = |link: &Link| Branch::top(self.reader.shape(), link).unwrap_or_default();
        let meet = |mut branches: Vec<Branch>| {
            self.published.add(branches.iter().map(Branch::address), duty)?;
            branches.retain(|branch| self.bounds.meet(branch));
            Ok(branches)
        };
        let visit = async |branch: Branch| {
            let below = self.reader.open(&branch).await.inspect_err(|cause| self.note(cause));
            self.bounds.opened(&branch, &below)?;
            match below {
                Ok(Below::Branches(branches)) => meet(branches),
                Ok(Below::Entries(all)) => meet(all.iter().flat_map(|it| top(&it.link)).collect()),
                Err(Error::Closed) => Err(Error::Closed),
                Err(_) => Ok(Vec::new()),
            }
        };
        walk(meet(links.flat_map(top).collect())?, |branch| visit(branch)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Memory;

    #[tokio::test]
    async fn every_chunk_of_a_listed_record_is_due_and_an_unread_page_leaves_the_walk_unfinished() {
        let (memory, none) = (Memory::new(1024), Takedowns::default());
        let links = [3, 4].map(|width| memory.save_repetitive(&[2, width]));
        let first = memory.save_page(None, &links[..1]);
        let last = memory.save_page(Some(&first), &links[1..]);
        let walk = async || {
            let (published, reader) = (Published::default(), memory.reader());
            let walked = published.walk_register(&reader, (last.name(), &last.head()), &none).await;
            (published.under(Prefix::ROOT, usize::MAX).unwrap(), walked)
        };
        let (found, walked) = walk().await;
        assert!(walked.is_ok() && found.keys().eq(memory.state().chunks.keys()));
        memory.state().unavailable = [first.address()].into();
        let (found, walked) = walk().await;
        assert!(found.contains_key(&first.address()) && walked.is_err());
    }

    #[tokio::test]
    async fn the_chunks_of_a_versions_attributes_are_due() {
        let (memory, published) = (Memory::new(1024), Published::default());
        let mut edit = crate::Edit::new(&memory.reader(), None);
        let mut attributes = crate::Attributes::of(&memory.reader(), None);
        attributes.set("a", edit.link(), Some(b"b"));
        attributes.attach_to(&mut edit).await.unwrap();
        let head = memory.publish("maps", None, &edit).head();
        published.walk(&memory.reader(), &head, &Takedowns::default()).await.unwrap();
        let found = published.under(Prefix::ROOT, usize::MAX).unwrap();
        assert!(found.len() == 4 && found.keys().eq(memory.state().chunks.keys()));
    }

    /// Busy nodes may refuse a reader a chunk that they then show the audit, so its count would pass.
    #[tokio::test]
    async fn a_manifest_or_a_record_that_no_node_gives_leaves_the_walk_unfinished() {
        let (memory, none) = (Memory::new(1024), Takedowns::default());
        let links = [3, 4].map(|width| memory.save_repetitive(&[2, width]));
        let first = memory.save_version("maps", None, &links[0]);
        let head = memory.save_version("maps", Some(&first), &links[1]).head();
        let walk = async || {
            let published = Published::default();
            let walked = published.walk(&memory.reader(), &head, &none).await;
            (published.under(Prefix::ROOT, usize::MAX).unwrap(), walked)
        };
        walk().await.1.unwrap();
        for refused in [links[0].top()[0], links[1].top()[0], first.address()] {
            memory.state().unavailable = [refused].into();
            let (found, walked) = walk().await;
            assert!(found.contains_key(&refused) && walked.is_err());
        }
    }
}
