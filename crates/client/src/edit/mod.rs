//! Changing a folder that is in the network, without having it on the disk.
//!
//! An edit reads and rewrites only the pages on the way to what changes. It ends with the link that
//! `put` would give the changed folder.

mod mend;
mod pages;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::future::ready;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt};
use sectionstore_protocol::Address;

use self::pages::Changes;
use crate::file::{Builder, Shape};
use crate::folder::{self, MAX_NESTING, Page, Run, is_safe_name};
use crate::link::Size;
use crate::manifest::Manifest;
use crate::reader::walk;
use crate::sync::lock;
use crate::versions::Dating;
use crate::{ChunkSource, CollectionVersion, Error, FolderLink, Link, Publisher, Reader};

/// Enough for the way to a path, so that its neighbours are found without decoding a page again.
const DECODED_PAGES: usize = 64;

/// A folder with changes that have not been saved. [`Client::publish`](crate::Client::publish) saves them.
pub struct Edit {
    root: Link,
    /// The folder that it has started from, and the paths at which it has put a link since.
    given: (Option<Link>, BTreeSet<String>),
    /// The tree of [attributes](crate::Attributes), unless that stays the previous version's.
    pub(crate) attributes: Option<Option<Link>>,
    pub(crate) dating: Dating,
    source: Arc<dyn ChunkSource>,
    pages: Arc<Mutex<HashMap<Address, CachedManifest>>>,
    /// Keeps in `pages` what it reads.
    own: Reader,
    /// Whether it has been given pages, most of which an earlier `put` may have saved.
    has_taken_in: bool,
    saved: Option<SavedPages>,
}

/// The pages of folders whose files have been [saved](Publisher::put_files).
#[derive(Clone, Default)]
pub struct UnsavedPages {
    pub(crate) all: Vec<(Address, Bytes)>,
    saved: SavedPages,
}

/// The pages that earlier tries at a version have saved, with all below them. A try that saved thousands again would
/// lose every race.
#[derive(Clone, Default)]
pub struct SavedPages(Arc<Mutex<HashSet<Address>>>);

struct CachedManifest {
    bytes: Bytes,
    /// Whether it was read from the network, and not made here.
    is_saved: bool,
}

impl Edit {
    /// Starts from `root`, or from an empty folder.
    pub fn new(reader: &Reader, root: Option<&Link>) -> Self {
        let (source, pages) = (reader.source.clone(), Arc::default());
        let own = Overlay { source: source.clone(), pages: Arc::clone(&pages), remembers: true };
        let own = Reader::new(Arc::new(own)).with_decoded_pages(DECODED_PAGES);
        let placeholder =
            Link::Folder(FolderLink { size: Size::default(), page: Address([0; 32]) });
        let mut edit = Self {
            root: placeholder,
            given: (root.cloned(), BTreeSet::new()),
            attributes: None,
            dating: Dating::Undated,
            source,
            pages,
            own,
            has_taken_in: false,
            saved: None,
        };
        // It may be another edit's reader.
        edit.source.unsaved().into_iter().for_each(|page| _ = edit.keep(page));
        edit.root = root.cloned().unwrap_or_else(|| Link::Folder(edit.empty_folder()));
        edit
    }

    /// The folder as it is now.
    pub fn link(&self) -> &Link {
        &self.root
    }

    /// Lets it [set](Self::set) the folders that have these `pages`. It saves those that it ends up with.
    pub fn take_in(&mut self, pages: &UnsavedPages) {
        let unsaved = |(address, bytes)| (address, CachedManifest { bytes, is_saved: false });
        lock(&self.pages).extend(pages.all.iter().cloned().map(unsaved));
        self.has_taken_in = !pages.all.is_empty();
        self.saved = self.has_taken_in.then(|| pages.saved.clone());
    }

    /// Has it save only what is not among the `saved` pages, and add to those. Nothing may have been taken down since they
    /// were saved.
    pub fn pass_over(&mut self, saved: &SavedPages) {
        self.saved = Some(saved.clone());
    }

    /// A reader that has the unsaved pages too.
    pub fn reader(&self) -> Reader {
        Reader::new(self.source())
    }

    /// Where that reader gets its chunks.
    pub fn source(&self) -> Arc<dyn ChunkSource> {
        let (source, pages) = (self.source.clone(), self.pages.clone());
        Arc::new(Overlay { source, pages, remembers: false })
    }

    /// What is at `path` now.
    pub async fn get(&self, path: &str) -> Result<Option<Link>, Error> {
        match self.own.resolve(&self.root, path).await {
            Err(Error::NoSuchPath(_)) => Ok(None),
            found => found.map(Some),
        }
    }

    /// All [spellings](Reader::resolve_twins) of `path` that are here now.
    pub async fn twins(&self, path: &str) -> Vec<(String, Result<Link, Error>)> {
        self.own.resolve_twins(&self.root, path).await
    }

    /// `path` as it is [spelt](crate::spelling) here, as far as it exists.
    pub async fn as_stored(&self, path: &str) -> Result<String, Error> {
        let (mut names, mut next) = (Vec::new(), Some(self.root.clone()));
        for name in path.split('/').filter(|name| !name.is_empty()) {
            let entry = match next {
                Some(Link::Folder(folder)) => self.own.find(folder, name).await?,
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
        let names = names_in(path)?;
        if names.is_empty() && matches!(link, Some(Link::File(_))) {
            return Err(bad("is the collection itself, which must be a folder"));
        } else if !names.is_empty() && link.is_none() && self.get(path).await?.is_none() {
            return Err(Error::NoSuchPath(path.to_owned()));
        }
        let (reader, mut folders, mut next) = (&self.own, Vec::new(), Some(self.root.clone()));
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

        self.given.1.extend(link.is_some().then(|| path.to_owned()));
        let mut link = link;
        for (folder, name) in folders.into_iter().rev() {
            link = Some(Link::Folder(self.set_entries(folder, [(name, link)].into()).await?));
        }
        self.root = link.unwrap_or_else(|| Link::Folder(self.empty_folder()));
        Ok(())
    }

    /// [Sets](Self::set) many paths, each in a folder that exists and none within another. It packs each page once.
    pub async fn set_all(
        &mut self,
        all: impl IntoIterator<Item = (String, Link)>,
    ) -> Result<(), Error> {
        // By the folders' paths, so that each comes before those within it.
        let (mut folders, mut size) = (BTreeMap::<String, Changes>::new(), self.root.size());
        let add = |folders: &mut BTreeMap<String, Changes>, path: &str, link| {
            let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
            folders.entry(folder.to_owned()).or_default().insert(name.to_owned(), Some(link));
        };
        for (path, link) in all {
            let bad = |reason| Error::BadPath { path: path.clone(), reason };
            if names_in(&path)?.is_empty() {
                return Err(bad("is the collection itself"));
            }
            let total = Size::total([size, link.size(), Size { bytes: 0, entries: 1 }]);
            size = total.ok_or_else(|| bad("would hold more than can be counted"))?;
            add(&mut folders, &self.as_stored(&path).await?, link);
            self.given.1.insert(path);
        }
        while let Some((path, changes)) = folders.pop_last() {
            let Some(Link::Folder(folder)) = self.get(&path).await? else {
                return Err(Error::BadPath { path, reason: "is no folder" });
            };
            let link = Link::Folder(self.set_entries(folder, changes).await?);
            if path.is_empty() {
                self.root = link;
            } else {
                add(&mut folders, &path, link);
            }
        }
        Ok(())
    }

    /// Fails if `link` would have folders that no reader opens, were it at `path`. Pages that cannot be read pass.
    pub async fn ensure_fits(&self, path: &str, link: &Link) -> Result<(), Error> {
        let (reader, met) = (self.reader(), Mutex::new(HashSet::new()));
        // With the depth of the folder that it is a part of.
        let doubtful = |(run, depth): &(Run, u64)| {
            run.link.size.entries.saturating_add(*depth) >= MAX_NESTING.into()
                && lock(&met).insert((run.link.page, *depth))
        };
        let visit = async |(run, depth): (Run, u64)| {
            if depth >= MAX_NESTING.into() {
                let reason = "would have folders that are nested too deeply";
                return Err(Error::BadPath { path: path.to_owned(), reason });
            }
            let page = match reader.page(&run).await {
                Err(Error::TakenDown(_) | Error::Unavailable(_) | Error::Flawed(..)) => {
                    return Ok(Vec::new());
                }
                page => page?,
            };
            let depth = depth + u64::from(matches!(page, Page::Entries(_)));
            Ok(page.runs().into_iter().map(|run| (run, depth)).filter(doubtful).collect())
        };
        let Link::Folder(folder) = link else { return Ok(()) };
        let top = (Run::whole(*folder), names_in(path)?.len() as u64);
        walk(Vec::from_iter(Some(top).filter(doubtful)), &visit).await
    }

    /// What it has now wherever it was given a link, or all of it if it has not started from `previous`.
    pub(crate) async fn added_to(&self, previous: Option<&Link>) -> Result<Vec<Link>, Error> {
        let ((start, paths), mut links) = (&self.given, Vec::new());
        if start.is_some() && start.as_ref() != previous {
            return Ok(vec![self.root.clone()]);
        }
        for path in paths {
            links.extend(self.get(path).await?);
        }
        Ok(links)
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

    /// The tree of attributes that it has as the version after `previous`.
    pub fn attributes_after<'a>(
        &'a self,
        previous: Option<&'a CollectionVersion>,
    ) -> Option<&'a Link> {
        self.attributes.as_ref().map_or(previous.and_then(|it| it.attributes()), Option::as_ref)
    }

    /// Has it published as one whose attributes have the time of each of its changes.
    pub fn set_dating(&mut self, previous: Option<&CollectionVersion>) {
        self.dating = Dating::Since(previous.and_then(CollectionVersion::last_undated));
    }

    /// An edit of another folder, whose pages are kept with this one's.
    #[must_use]
    pub fn beside(&self, root: Option<&Link>) -> Self {
        Self {
            root: root.cloned().unwrap_or_else(|| Link::Folder(self.empty_folder())),
            given: (root.cloned(), BTreeSet::new()),
            attributes: None,
            dating: Dating::Undated,
            source: self.source.clone(),
            pages: self.pages.clone(),
            own: self.own.clone(),
            has_taken_in: self.has_taken_in,
            saved: self.saved.clone(),
        }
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
        self.save_after(vec![record], publisher).await
    }

    /// Saves its new chunks from the top down. This alone is for an edit whose link a version has already: its pages
    /// are then acknowledged afresh.
    pub async fn save_pages(&self, publisher: &Publisher) -> Result<(), Error> {
        self.save_after(Vec::new(), publisher).await
    }

    async fn save_after(&self, first: Vec<Bytes>, publisher: &Publisher) -> Result<(), Error> {
        let (levels, mut saving) = (self.unsaved_levels(), FuturesUnordered::new());
        let pages = levels.iter().map(|level| (level, self.has_taken_in));
        for (level, asks_first) in Vec::from_iter([(&first, false)].into_iter().chain(pages)) {
            // The next level need not wait for this one's confirmation, which takes another round trip.
            let held = publisher.until_held(level);
            saving.push(publisher.put_asking(level.clone(), asks_first));
            tokio::select! {
                biased;
                () = held => {}
                saved = saving.by_ref().try_collect::<()>() => saved?,
            }
        }
        saving.try_collect::<()>().await?;
        if let Some(SavedPages(saved)) = &self.saved {
            lock(saved).extend(levels.iter().flatten().map(|page| Address::of_chunk(page)));
        }
        Ok(())
    }

    #[cfg(test)]
    pub(crate) fn made(&self) -> usize {
        lock(&self.pages).values().filter(|page| !page.is_saved).count()
    }

    /// The chunks that it has made, still uses, and has yet to save.
    pub fn unsaved(&self) -> Vec<Bytes> {
        self.unsaved_levels().concat()
    }

    /// The chunks that it has made and still uses, by their depth. The folder as it was between two steps would pass
    /// for a record.
    fn unsaved_levels(&self) -> Vec<Vec<Bytes>> {
        let (pages, mut levels) = (lock(&self.pages), Vec::new());
        let mut met = self.saved.as_ref().map(|it| lock(&it.0).clone()).unwrap_or_default();
        let roots = self.attributes.iter().flatten().chain([&self.root]);
        let mut below = Vec::from_iter(roots.flat_map(Link::top).copied());
        while !below.is_empty() {
            let mut level = Vec::new();
            for address in std::mem::take(&mut below) {
                // Pages that it was given may lie under one that has not changed.
                let leads_on = |page: &&CachedManifest| !page.is_saved || self.has_taken_in;
                let page = pages.get(&address).filter(|page| leads_on(page) && met.insert(address));
                let Some(CachedManifest { bytes, is_saved }) = page else { continue };
                level.extend((!is_saved).then(|| bytes.clone()));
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
            levels.extend((!level.is_empty()).then_some(level));
        }
        levels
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
}

fn names_in(path: &str) -> Result<Vec<&str>, Error> {
    let names = Vec::from_iter(path.split('/').filter(|name| !name.is_empty()));
    let is_sound =
        names.iter().all(|name| is_safe_name(name)) && names.len() < MAX_NESTING as usize;
    let reason = "has `.`, `..` or too long a name in it, or is nested too deeply";
    is_sound.then_some(names).ok_or_else(|| Error::BadPath { path: path.to_owned(), reason })
}

/// An edit's pages in front of the network's.
struct Overlay {
    source: Arc<dyn ChunkSource>,
    pages: Arc<Mutex<HashMap<Address, CachedManifest>>>,
    /// Whether it keeps what it reads. Only the edit's own reads are known to be few.
    remembers: bool,
}

impl ChunkSource for Overlay {
    fn unsaved(&self) -> Vec<Bytes> {
        lock(&self.pages)
            .values()
            .filter(|page| !page.is_saved)
            .map(|page| page.bytes.clone())
            .collect()
    }

    fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        // The edit makes the shards of attributes too.
        let own =
            lock(&self.pages).get(&address).filter(|it| !it.is_saved).map(|it| it.bytes.clone());
        let Some(bytes) = own else { return self.source.read(address, range, len) };
        let Range { start, end } = range.unwrap_or(0..u32::MAX);
        let end = bytes.len().min(end as usize);
        Box::pin(ready(Ok(bytes.slice(end.min(start as usize)..end))))
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            // A long edit of pages that are at hand must let its caller be interrupted.
            tokio::task::coop::consume_budget().await;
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
