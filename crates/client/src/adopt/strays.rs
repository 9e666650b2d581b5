//! Finding the manifests that nothing known reaches, as a garbage collector marks and sweeps.
//!
//! All that is known is walked, and marked in the [`Stock`]. Each small chunk that is left is read. If it is
//! a manifest, all below it is marked too. The manifests that no other has reached by the end are *strays*.
//!
//! A walk that fails leaves chunks unmarked. Those may then pass for records, which errs towards sparing. A caller
//! that reads from a network [watches](crate::takedown::Watch) for reads that are refused.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use sectionstore_protocol::names::{Head, Version};
use sectionstore_protocol::{Address, Name, codec};

use super::leftovers;
use super::stock::{Mark, Stock, Stored};
use crate::file::Shape;
use crate::history::History;
use crate::link::Size;
use crate::manifest::{self, Manifest};
use crate::reader::walk;
use crate::sync::lock;
use crate::tree::{Below, Bounds, Branch};
use crate::versions::unpack_links;
use crate::{Error, FileLink, FolderLink, Link, Reader, Root, attributes, register, times_note};

/// Most records have one manifest or none.
const WALKS_AT_ONCE: usize = 32;
/// Each reads up to 32 KiB.
const READS_AT_ONCE: usize = 128;
/// Each failed read has the whole section searched. A member that has listed so many chunks in vain is no
/// longer believed, and so many that cannot be read end the sweep.
const MOST_IN_VAIN: usize = 128;

/// A manifest that nothing else names, or a [bookmark](crate::Publisher::bookmark).
pub(crate) struct Stray {
    pub manifest: Address,
    pub link: Link,
    /// The version that it was to be, if its publisher has lost a race or has not got that far.
    pub draft_of: Option<Root>,
    /// Whether it has the shape of a [leftover](leftovers). A record can have that too.
    pub is_leftover: bool,
}

impl Stray {
    /// Whether it is probably no record. Such a guess may hide a chunk, but never deletes one.
    pub fn is_guessed(&self) -> bool {
        self.draft_of.is_some() || self.is_leftover
    }
}

pub(crate) struct Search<'a> {
    pub reader: &'a Reader,
    pub stock: &'a Arc<Stock>,
    /// Whether a chunk is read even though it is known as a file's bytes.
    pub is_thorough: bool,
}

#[derive(Default)]
struct Swept {
    manifests: Vec<(Address, Link)>,
    bookmarks: Vec<(Address, Link)>,
    /// The links of the version records that no name leads to.
    drafts: HashMap<Link, (Name, u64)>,
    unread: Vec<Address>,
    /// The manifests below those that no node has given at once.
    missed: Vec<Address>,
    /// For each member, the chunks that few others list and that could not be read.
    in_vain: HashMap<u32, usize>,
}

impl Search<'_> {
    /// The strays, and the chunks that could not be read and may be more of them.
    pub async fn run(
        &self,
        names: &BTreeMap<Name, Head>,
        known: impl Stream<Item = &Link>,
    ) -> Result<(Vec<Stray>, Vec<Address>), Error> {
        let (mut versions, mut missed, mut unread_versions) =
            (BTreeMap::new(), Vec::new(), Vec::new());
        for (name, head) in names {
            let History { records, links, attributes, .. } =
                History::read(self.reader, head, None).await?;
            records.values().for_each(|record| self.stock.mark(record, Mark::Opened));
            // The folder of such a version passes for a record.
            let unread =
                links.iter().filter(|it| it.1.as_ref().is_err_and(|it| it.unread().may_pass()));
            unread_versions
                .extend(unread.filter_map(|it| records.get(it.0)).filter(|it| self.stock.has(it)));
            let links = links.into_iter().filter_map(|(number, link)| Some((number, link.ok()?)));
            let links = BTreeMap::from_iter(links);
            missed.extend(self.mark_links(stream::iter(links.values())).await?);
            missed.extend(self.mark_links(stream::iter(attributes.values())).await?);
            versions.insert(name, links);
        }
        missed.extend(self.mark_links(known).await?);
        self.stock.count_known();
        let Swept { mut manifests, bookmarks, drafts, mut unread, missed: below, .. } =
            self.sweep().await?;
        // A part of another record does not become a record by having been away for a moment.
        let missed = HashSet::<Address>::from_iter(missed.into_iter().chain(below));
        let back = manifests.iter().filter(|(manifest, _)| missed.contains(manifest));
        back.for_each(|(manifest, _)| self.stock.mark(manifest, Mark::Opened));
        manifests.retain(|(manifest, _)| !self.stock.is(manifest, Mark::Opened));
        unread.retain(|chunk| self.may_be_a_stray(chunk));
        unread.append(&mut unread_versions);

        let made = versions.values().flat_map(|all| all.values().zip(all.values().skip(1)));
        let meant = drafts.iter().filter_map(|(draft, (name, number))| {
            Some((versions.get(name)?.range(..number).next_back()?.1, draft))
        });
        let links = manifests.iter().map(|(_, link)| link);
        let folders = links.filter(|it| it.entries() > 0 && !drafts.contains_key(it));
        let (folders, reader) = (Vec::from_iter(folders), stored_only(self.reader, self.stock));
        let leftovers = leftovers::among(&reader, &folders, made.chain(meant)).await;

        let mut strays = Vec::new();
        for (manifest, link) in manifests.iter().cloned() {
            let draft_of = drafts.get(&link).map(|(name, at)| Root::Name(name.clone(), Some(*at)));
            let is_leftover = leftovers.contains(&link);
            if link.size() == Size::default() {
                self.stock.mark(&manifest, Mark::Opened);
            } else {
                strays.push(Stray { manifest, link, draft_of, is_leftover });
            }
        }
        for (manifest, link) in bookmarks {
            // Its manifests stay unmarked, or a thief's bookmark could hide a record and then be taken down.
            let tops = Branch::top(self.reader.shape(), &link).unwrap_or_default();
            let data = tops.iter().filter(|top| top.is_data());
            data.for_each(|top| self.stock.mark(&top.address(), Mark::Data));
            strays.push(Stray { manifest, link, draft_of: None, is_leftover: false });
        }
        if self.is_thorough {
            self.mark_long_notes().await?;
        }
        Ok((strays, unread))
    }

    /// Marks the [notes](times_note) that are too long for the sweep. One that cannot be read stays loose.
    async fn mark_long_notes(&self) -> Result<(), Error> {
        let source = &self.reader.source;
        let look = async |chunk: Stored| {
            let Stored { address, len, .. } = chunk;
            if len as usize > manifest::MAX_BYTES
                && chunk.doubtful_listers().is_none()
                && [Mark::Opened, Mark::Data].iter().all(|it| !self.stock.is(&address, *it))
                && let Ok(start) =
                    source.read(address, Some(0..times_note::MARK.len() as u32), 0).await
                && start == times_note::MARK
                && source
                    .read(address, None, len)
                    .await
                    .is_ok_and(|it| times_note::body(&it).is_some())
            {
                self.stock.mark(&address, Mark::Opened);
            }
            Ok(())
        };
        stream::iter(self.stock.chunks()?).try_for_each_concurrent(READS_AT_ONCE, &look).await
    }

    async fn mark_links(&self, links: impl Stream<Item = &Link>) -> Result<Vec<Address>, Error> {
        let tops = links.map(|link| Branch::top(self.reader.shape(), link).unwrap_or_default());
        let walks = tops.map(|tops| self.mark(self.reader, tops));
        walks.buffer_unordered(WALKS_AT_ONCE).try_concat().await
    }

    /// Marks `tops` and all under them, as far as they can be read. Gives the manifests that no node has given.
    async fn mark(&self, reader: &Reader, tops: Vec<Branch>) -> Result<Vec<Address>, Error> {
        let (bounds, missed) = (Bounds::default(), Mutex::new(Vec::new()));
        let meet = |mut branches: Vec<Branch>| {
            let data = branches.iter().filter(|branch| branch.is_data());
            data.for_each(|branch| self.stock.mark(&branch.address(), Mark::Data));
            branches.retain(|it| !self.stock.is(&it.address(), Mark::Opened) && bounds.meet(it));
            branches
        };
        let visit = async |branch: Branch| {
            let below = reader.open(&branch).await;
            bounds.opened(&branch, &below)?;
            match below {
                Ok(below) => {
                    self.stock.mark(&branch.address(), Mark::Opened);
                    Ok(meet(branches(reader.shape(), below)))
                }
                Err(Error::Closed) => Err(Error::Closed),
                Err(cause) => {
                    lock(&missed).extend(cause.unread().may_pass().then(|| branch.address()));
                    Ok(Vec::new())
                }
            }
        };
        match walk(meet(tops), &visit).await {
            Ok(()) | Err(Error::TooVast) => Ok(std::mem::take(&mut lock(&missed))),
            Err(cause) => Err(cause),
        }
    }

    fn may_be_a_stray(&self, chunk: &Address) -> bool {
        !self.stock.is(chunk, Mark::Opened)
            && (self.is_thorough || !self.stock.is(chunk, Mark::Data))
    }

    async fn sweep(&self) -> Result<Swept, Error> {
        let (swept, reader) = (Mutex::<Swept>::default(), stored_only(self.reader, self.stock));
        let look = async |chunk: Stored| {
            let (Stored { address, len, .. }, listers) = (chunk, chunk.doubtful_listers());
            let is_in_vain = |swept: &Swept| match &listers {
                Some(all) => all.iter().all(|it| swept.in_vain.get(it) >= Some(&MOST_IN_VAIN)),
                None => swept.unread.len() >= MOST_IN_VAIN,
            };
            if len as usize > manifest::MAX_BYTES
                || !self.may_be_a_stray(&address)
                || is_in_vain(&lock(&swept))
            {
                return Ok(());
            }
            match (reader.source.read_manifest(address).await, listers) {
                (Ok(bytes), _) => return self.sort(&reader, (address, &bytes), &swept).await,
                (Err(Error::Closed), _) => return Err(Error::Closed),
                (Err(Error::TakenDown(_)), _) => {}
                (Err(_), None) => lock(&swept).unread.push(address),
                (Err(_), Some(all)) => {
                    all.into_iter().for_each(|it| *lock(&swept).in_vain.entry(it).or_default() += 1)
                }
            }
            Ok(())
        };
        stream::iter(self.stock.chunks()?).try_for_each_concurrent(READS_AT_ONCE, &look).await?;
        Ok(swept.into_inner().expect("nothing panics under this lock"))
    }

    /// Notes what a chunk turns out to be.
    async fn sort(
        &self,
        reader: &Reader,
        (address, bytes): (Address, &[u8]),
        swept: &Mutex<Swept>,
    ) -> Result<(), Error> {
        if let Some((link, below)) = as_manifest(reader.shape(), address, bytes) {
            // The attributes of a version that has lost a race are no record.
            if attributes::is_top(bytes) {
                self.stock.mark(&address, Mark::Opened);
            }
            lock(swept).manifests.push((address, link));
            let missed = self.mark(reader, below).await?;
            lock(swept).missed.extend(missed);
            return Ok(());
        } else if let Ok(Version { name, number, link, .. }) = codec::decode(bytes) {
            lock(swept).drafts.extend(unpack_links(&link).map(|(link, _)| (link, (name, number))));
        } else if let Some(link) = register::bookmarked(bytes) {
            lock(swept).bookmarks.push((address, link));
        } else if !register::is_list(bytes) && times_note::body(bytes).is_none() {
            return Ok(());
        }
        self.stock.mark(&address, Mark::Opened);
        Ok(())
    }
}

/// A reader that passes over what no member has, as it does over what is purged. A record may be half written.
pub(super) fn stored_only(reader: &Reader, stock: &Arc<Stock>) -> Reader {
    let stock = stock.clone();
    let check = move |chunk| stock.has(&chunk).then_some(()).ok_or(Error::TakenDown(chunk));
    reader.clone().with_filter(check)
}

/// A file of another network must not hide those beside it.
pub(crate) fn branches(shape: Shape, below: Below) -> Vec<Branch> {
    match below {
        Below::Branches(branches) => branches,
        Below::Entries(all) => {
            all.iter().flat_map(|entry| Branch::top(shape, &entry.link)).flatten().collect()
        }
    }
}

/// If a reader would take `bytes` as a manifest, the link of all that lies under it, and what it names.
pub(crate) fn as_manifest(
    shape: Shape,
    address: Address,
    bytes: &[u8],
) -> Option<(Link, Vec<Branch>)> {
    let manifest = Manifest::decode(bytes).ok()?;
    let folder = |size| Link::Folder(FolderLink { size, page: address });
    let link = match &manifest {
        Manifest::Entries(entries) => {
            let own = Size { bytes: 0, entries: entries.len() as u64 };
            folder(Size::total(entries.iter().map(|entry| entry.link.size()).chain([own]))?)
        }
        Manifest::Index(runs) => folder(Size::total(runs.iter().map(|(_, run)| run.size))?),
        Manifest::File { bytes, children } => {
            // The last manifest of a large file may have so few children that a link names them itself.
            let short = Link::File(FileLink { bytes: *bytes, top: children.clone() });
            if let Ok(below) = Branch::top(shape, &short) {
                return Some((short, below));
            }
            Link::File(FileLink { bytes: *bytes, top: vec![address] })
        }
    };
    let top = Branch::top(shape, &link).ok()?.pop().filter(|top| !top.is_data())?;
    Some((link, branches(shape, top.open(shape, manifest).ok()?)))
}
