//! Changing a folder that is in the network, without having it on the disk.
//!
//! An edit reads and rewrites only the pages on the way to what changes. It ends with the link that
//! `put` would give the changed folder: pages are packed again from far enough before the change, until
//! one ends where an old one did.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_protocol::{Address, codec};

use crate::file::{Builder, Shape};
use crate::folder::{self, MAX_NESTING, Page, Run, is_safe_name};
use crate::link::Size;
use crate::manifest::Manifest;
use crate::sync::lock;
use crate::{ChunkSource, Error, Flaw, FolderEntry, FolderLink, Link, Publisher, Reader};

/// A folder of 10 million entries has about 50 index pages, which then take one round trip.
const PAGES_AT_ONCE: usize = 64;
/// An edit lists all pages of a folder. So many hold some 300 million entries, and take up to 600 MiB here.
const MOST_PAGES: usize = if cfg!(test) { 100_000 } else { 1_000_000 };

/// A folder with changes that have not been saved. [`Client::publish`](crate::Client::publish) saves them.
pub struct Edit {
    root: Link,
    /// The tree of [attributes](crate::Attributes), unless that stays the previous version's.
    pub(crate) attributes: Option<Option<Link>>,
    source: Arc<dyn ChunkSource>,
    pages: Arc<Mutex<HashMap<Address, CachedManifest>>>,
}

struct CachedManifest {
    bytes: Bytes,
    /// Whether it was read from the network, and not made here.
    is_saved: bool,
}

impl Edit {
    /// Starts from `root`, or from an empty folder.
    pub fn new(reader: &Reader, root: Option<&Link>) -> Self {
        let (source, pages) = (reader.source.clone(), Arc::default());
        let placeholder =
            Link::Folder(FolderLink { size: Size::default(), page: Address([0; 32]) });
        let mut edit = Self { root: placeholder, attributes: None, source, pages };
        edit.root = root.cloned().unwrap_or_else(|| Link::Folder(edit.empty_folder()));
        edit
    }

    /// The folder as it is now.
    pub fn link(&self) -> &Link {
        &self.root
    }

    /// A reader that has the unsaved pages too.
    pub fn reader(&self) -> Reader {
        self.overlay(false)
    }

    /// What is at `path` now.
    pub async fn get(&self, path: &str) -> Result<Option<Link>, Error> {
        match self.overlay(true).resolve(&self.root, path).await {
            Err(Error::NoSuchPath(_)) => Ok(None),
            found => found.map(Some),
        }
    }

    /// `path` as it is [spelt](crate::spelling) here, as far as it exists.
    pub async fn as_stored(&self, path: &str) -> Result<String, Error> {
        let (mut names, mut next) = (Vec::new(), Some(self.root.clone()));
        for name in path.split('/').filter(|name| !name.is_empty()) {
            let entry = match next {
                Some(Link::Folder(folder)) => self.overlay(true).find(folder, name).await?,
                _ => None,
            };
            names.push(entry.as_ref().map_or(name, |entry| &entry.name).to_owned());
            next = entry.map(|entry| entry.link);
        }
        Ok(names.join("/"))
    }

    /// Puts `link` at `path` in place of whatever is there, and makes the folders on the way. With
    /// none, it removes what is there. All chunks under `link` must have been saved.
    /// A name that exists in another spelling keeps that spelling.
    pub async fn set(&mut self, path: &str, link: Option<Link>) -> Result<(), Error> {
        let bad = |reason| Error::BadPath { path: path.to_owned(), reason };
        let names = Vec::from_iter(path.split('/').filter(|name| !name.is_empty()));
        if !names.iter().all(|name| is_safe_name(name)) || names.len() >= MAX_NESTING as usize {
            return Err(bad("has `.`, `..` or too long a name in it, or is nested too deeply"));
        } else if names.is_empty() && matches!(link, Some(Link::File(_))) {
            return Err(bad("is the collection itself, which must be a folder"));
        } else if !names.is_empty() && link.is_none() && self.get(path).await?.is_none() {
            return Err(Error::NoSuchPath(path.to_owned()));
        }
        let (reader, mut folders, mut next) =
            (self.overlay(true), Vec::new(), Some(self.root.clone()));
        for name in &names {
            let folder = match next {
                Some(Link::Folder(folder)) => folder,
                Some(Link::File(_)) => return Err(bad("leads through a file")),
                None => self.empty_folder(),
            };
            let entry = reader.find(folder, name).await?;
            folders.push((folder, entry.as_ref().map_or(*name, |entry| &entry.name).to_owned()));
            next = entry.map(|entry| entry.link);
        }
        let on_the_way = Size { bytes: 0, entries: names.len() as u64 };
        let sizes = folders
            .first()
            .map(|(top, _)| top.size)
            .into_iter()
            .chain(link.as_ref().map(Link::size));
        Size::total(sizes.chain([on_the_way])).ok_or(bad("would hold more than can be counted"))?;

        let mut link = link;
        for (folder, name) in folders.into_iter().rev() {
            link = Some(Link::Folder(self.set_entry(folder, &name, link).await?));
        }
        self.root = link.unwrap_or_else(|| Link::Folder(self.empty_folder()));
        Ok(())
    }

    /// The saved pages that it has read. What else they list is in the pages that it has made.
    pub fn opened(&self) -> Vec<Address> {
        let pages = lock(&self.pages);
        pages.iter().filter(|(_, page)| page.is_saved).map(|(address, _)| *address).collect()
    }

    /// Has it published with another version's [attributes](crate::CollectionVersion::attributes).
    pub fn set_attributes(&mut self, tree: Option<Link>) {
        self.attributes = Some(tree);
    }

    /// An edit of another folder, whose pages are kept with this one's.
    pub(crate) fn beside(&self, root: Option<&Link>) -> Self {
        let root = root.cloned().unwrap_or_else(|| Link::Folder(self.empty_folder()));
        Self { root, attributes: None, source: self.source.clone(), pages: self.pages.clone() }
    }

    /// Makes a small file, which is saved with the pages.
    pub(crate) fn keep_file(&self, bytes: &[u8]) -> Link {
        let (chunk_bytes, emit) = (self.source.chunk_bytes(), &mut |chunk| Ok(self.keep(chunk)));
        let mut builder = Builder::new(Shape { chunk_bytes });
        let mut chunks = bytes.chunks(chunk_bytes).map(Bytes::copy_from_slice);
        let built = chunks.try_for_each(|chunk| builder.push(chunk, emit));
        Link::File(built.and_then(|()| builder.finish(emit)).expect("keeping a chunk cannot fail"))
    }

    /// Saves a version's `record`, and then its new chunks from the top down. However early that ends, the record
    /// leads to all that has been saved. A page that nothing names would spare its files from takedowns.
    pub(crate) async fn save_under(
        &self,
        record: Bytes,
        publisher: &Publisher,
    ) -> Result<(), Error> {
        for level in [vec![record]].into_iter().chain(self.unsaved_levels()) {
            publisher.put_chunks(level).await?;
        }
        Ok(())
    }

    #[cfg(test)]
    pub(crate) fn unsaved(&self) -> Vec<Bytes> {
        self.unsaved_levels().concat()
    }

    /// The chunks that it has made and still uses, by their depth. The folder as it was between two steps would pass
    /// for a record.
    fn unsaved_levels(&self) -> Vec<Vec<Bytes>> {
        let (pages, mut met, mut levels) = (lock(&self.pages), HashSet::new(), Vec::new());
        let roots = self.attributes.iter().flatten().chain([&self.root]);
        let mut below = Vec::from_iter(roots.flat_map(Link::top).copied());
        loop {
            let mut level = Vec::new();
            for address in std::mem::take(&mut below) {
                let page = pages.get(&address).filter(|page| !page.is_saved && met.insert(address));
                let Some(CachedManifest { bytes, .. }) = page else { continue };
                level.push(bytes.clone());
                match Manifest::decode(bytes) {
                    Ok(Manifest::Entries(all)) => {
                        below.extend(all.iter().flat_map(|it| it.link.top()))
                    }
                    Ok(Manifest::Index(runs)) => below.extend(runs.iter().map(|(_, run)| run.page)),
                    Ok(Manifest::File { children, .. }) => below.extend(children),
                    // A small file's own bytes.
                    Err(_) => {}
                }
            }
            if level.is_empty() {
                return levels;
            }
            levels.push(level);
        }
    }

    async fn set_entry(
        &self,
        folder: FolderLink,
        name: &str,
        link: Option<Link>,
    ) -> Result<FolderLink, Error> {
        let (chunk_bytes, emit) = (self.source.chunk_bytes(), &mut |page| Ok(self.keep(page)));
        let (old, at) = self.bottom_row(folder, name).await?;
        let overflows = |entries: &[FolderEntry]| {
            entries.iter().map(codec::encoded_len).sum::<usize>() > Manifest::room(chunk_bytes)
        };
        let before = |entries: &[FolderEntry]| entries.partition_point(|entry| &*entry.name < name);
        let (mut loaded, mut entries) = (at..at + 1, self.entries(&old[at]).await?);
        // Where a page ends depends on all that would have fitted it, and on one entry more.
        while loaded.start > 0 && !overflows(&entries[..before(&entries)]) {
            loaded.start -= 1;
            entries.splice(..0, self.entries(&old[loaded.start]).await?);
        }
        entries.retain(|entry| entry.name != name);
        let place = before(&entries);
        entries.splice(place..place, link.map(|link| FolderEntry { name: name.to_owned(), link }));

        let listed = |run: &Run| (run.first().to_owned(), run.link);
        let mut row = Vec::from_iter(old[..loaded.start].iter().map(listed));
        let rest = loop {
            while loaded.end < old.len() && !overflows(&entries) {
                entries.extend(self.entries(&old[loaded.end]).await?);
                loaded.end += 1;
            }
            row.push(folder::take_page(&mut entries, chunk_bytes, emit)?);
            let Some(next) = entries.first().map(|entry| &*entry.name) else { break old.len() };
            if let Some(same) = (at + 1..loaded.end).find(|page| old[*page].first() == next) {
                break same;
            }
        };
        row.extend(old[rest..].iter().map(listed));
        folder::build_index(row, chunk_bytes, emit)
    }

    /// The folder's pages of entries, unread, and the one that `name` belongs in.
    async fn bottom_row(&self, folder: FolderLink, name: &str) -> Result<(Vec<Run>, usize), Error> {
        let (reader, mut row) = (&self.overlay(true), vec![Run::whole(folder)]);
        loop {
            let at = row.partition_point(|run| run.first() <= name).saturating_sub(1);
            if let Page::Entries(_) = reader.page(&row[at]).await? {
                return Ok((row, at));
            }
            let below = stream::iter(row).map(|run| async move {
                match reader.page(&run).await? {
                    Page::Index(runs) if !runs.is_empty() => Ok(runs),
                    _ => Err(Error::Flawed(run.link.page, Flaw::Malformed)),
                }
            });
            let add = async |mut row: Vec<Run>, runs: Vec<Run>| {
                row.extend(runs);
                (row.len() <= MOST_PAGES).then_some(row).ok_or(Error::TooVast)
            };
            row = below.buffered(PAGES_AT_ONCE).try_fold(Vec::new(), add).await?;
        }
    }

    async fn entries(&self, run: &Run) -> Result<Vec<FolderEntry>, Error> {
        match self.overlay(true).page(run).await? {
            Page::Entries(entries) => Ok(entries),
            Page::Index(_) => Err(Error::Flawed(run.link.page, Flaw::Malformed)),
        }
    }

    /// A folder with nothing in it, to [set](Self::set) somewhere.
    pub fn empty_folder(&self) -> FolderLink {
        let built = folder::build(&[], self.source.chunk_bytes(), &mut |page| Ok(self.keep(page)));
        built.expect("keeping a page cannot fail")
    }

    fn keep(&self, bytes: Bytes) -> Address {
        let address = Address::of_chunk(&bytes);
        lock(&self.pages).entry(address).or_insert(CachedManifest { bytes, is_saved: false });
        address
    }

    fn overlay(&self, remembers: bool) -> Reader {
        let (source, pages) = (self.source.clone(), self.pages.clone());
        Reader::new(Arc::new(Overlay { source, pages, remembers }))
    }
}

/// An edit's pages in front of the network's.
struct Overlay {
    source: Arc<dyn ChunkSource>,
    pages: Arc<Mutex<HashMap<Address, CachedManifest>>>,
    /// Whether it keeps what it reads. Only the edit's own reads are known to be few.
    remembers: bool,
}

impl ChunkSource for Overlay {
    fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.source.read(address, range, len)
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            if let Some(page) = lock(&self.pages).get(&address) {
                return Ok(page.bytes.clone());
            }
            let bytes = self.source.read_manifest(address).await?;
            if self.remembers {
                lock(&self.pages)
                    .insert(address, CachedManifest { bytes: bytes.clone(), is_saved: true });
            }
            Ok(bytes)
        })
    }
}
