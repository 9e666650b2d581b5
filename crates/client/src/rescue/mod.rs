//! Writing out every record in a heap of chunks, with no network.
//!
//! The names come first, then what the registers list, then what the [search](crate::adopt) finds by its
//! manifests, and last each chunk that nothing names. Every file is verified, and appears only when whole.

mod withdrawn;

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use sectionstore_protocol::names::Head;
use sectionstore_protocol::{Address, Name};

use self::withdrawn::take_back;
use crate::adopt::stock::{Mark, Stock, Stored};
use crate::adopt::strays::Search;
use crate::get::HalfFiles;
use crate::history::History;
use crate::link::Size;
use crate::sync::lock;
use crate::{
    ChunkSource, Difference, Error, FileLink, FolderEntry, Link, Reader, folder, manifest,
};

/// So many records share one pass over their folder. Their entries take a few MiB.
const BATCH: usize = 16_384;
/// A disk needs few chunks on their way. Each has a thread, and the allocator keeps what each thread has freed.
const WINDOW_BYTES: usize = 16 << 20;
/// The differences between two versions that are kept in memory. Beyond, the older is written whole.
const MOST_DIFFERENCES: u64 = 1 << 20;

/// Says whether a chunk is withdrawn or purged.
pub type IsWithdrawn = Arc<dyn Fn(&Address) -> bool + Send + Sync>;

/// The chunks to rescue records from, and what is known of them.
pub struct Rescue {
    /// Gives each chunk verified, or else [`Error::Unavailable`].
    pub source: Arc<dyn ChunkSource>,
    /// The newest version of each name and register.
    pub heads: BTreeMap<Name, Head>,
    /// Records that are known to have been saved.
    pub links: Vec<Link>,
    /// The chunks to leave out.
    pub is_withdrawn: IsWithdrawn,
}

/// What a rescue reports as it goes.
#[derive(Clone, Debug)]
pub enum Event {
    /// The record at this path has been written, but for what is left out of it.
    Written(PathBuf, Kind),
    /// This file or folder is not written.
    LeftOut(PathBuf, Cause),
    /// So many more bytes have been dealt with.
    Advanced(u64),
}

/// What a record that is written stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// The newest version of a name.
    Newest,
    /// What an earlier version had, and the next one has not.
    Earlier,
    /// A record without a name.
    Nameless,
    /// A chunk that nothing names: a small file, or a piece of a file of up to four chunks.
    Loose,
}

/// Why something is left out.
#[derive(Clone, Debug)]
pub enum Cause {
    /// A chunk of it is withdrawn or purged.
    Withdrawn,
    /// There is no sound copy of a chunk of it.
    Missing,
    /// Its manifests are flawed, or it does not fit the disk.
    Failed(Error),
}

impl Rescue {
    /// Writes all into the folder `out`. `chunks` has each chunk once, with about its length. Run it again to resume.
    pub async fn run(
        self,
        chunks: impl Iterator<Item = (Address, u32)>,
        out: &Path,
        report: &(dyn Fn(Event) + Sync),
    ) -> Result<(), Error> {
        let mut stock = Stock::new()?;
        stock.add(chunks.map(|(address, len)| Stored::backed(address, len as usize)))?;
        let (stock, reader) = (Arc::new(stock.sorted()), Reader::new(self.source.clone()));
        let writer = Writer { rescue: &self, reader: &reader, report };
        let (registers, names): (BTreeMap<_, _>, BTreeMap<_, _>) =
            self.heads.clone().into_iter().partition(|(name, _)| name.is_register());
        for (name, head) in &names {
            writer.name(out, name, head).await?;
        }

        let mut links = self.links.clone();
        for (register, head) in &registers {
            let mut pages = reader.pages(register, head, None);
            while let Some(page) = pages.next().await {
                links.extend(page.links.into_iter().flatten());
            }
        }
        let search = Search { reader: &reader, stock: &stock, is_thorough: false };
        let (strays, _) = search.run(&names, stream::iter(&links)).await?;
        strays.iter().for_each(|stray| stock.mark(&stray.manifest, Mark::Opened));
        links.extend(strays.into_iter().map(|stray| stray.link));
        for batch in links.chunks(BATCH) {
            writer.all(out, batch.iter().map(by_link), Kind::Nameless).await?;
        }

        let mut loose = Vec::new();
        for chunk in stock.chunks()? {
            let Stored { address, len, .. } = chunk?;
            let is_loose = !stock.is(&address, Mark::Opened) && !stock.is(&address, Mark::Data);
            if is_loose || (self.is_withdrawn)(&address) {
                // A chunk of which no copy is sound is reported under the length that its file has.
                let read = self.source.read(address, None, 0).await;
                let bytes = read.map_or(len.max(1).into(), |bytes| bytes.len() as u64);
                let entry = by_link(&Link::File(FileLink { bytes, top: vec![address] }));
                if is_loose {
                    loose.push(entry);
                } else {
                    // It may have been loose in a run with fewer folders.
                    let record = (&entry.link, &*out.join(&entry.name));
                    take_back(&reader, &self.is_withdrawn, record, Path::new("")).await?;
                }
            }
            if loose.len() == BATCH {
                writer.all(out, std::mem::take(&mut loose), Kind::Loose).await?;
            }
        }
        writer.all(out, loose, Kind::Loose).await
    }
}

fn by_link(link: &Link) -> FolderEntry {
    FolderEntry { name: link.to_string(), link: link.clone() }
}

fn slashed(path: &Path) -> String {
    Vec::from_iter(path.iter().map(|name| name.to_string_lossy())).join("/")
}

struct Writer<'a> {
    rescue: &'a Rescue,
    reader: &'a Reader,
    report: &'a (dyn Fn(Event) + Sync),
}

impl Writer<'_> {
    async fn name(&self, out: &Path, name: &Name, head: &Head) -> Result<(), Error> {
        let (mut newest, mut later) = (None::<Link>, None::<Link>);
        for (number, link) in History::read(self.reader, head, None).await?.links.into_iter().rev()
        {
            let (folder, kind) = match later {
                None => (name.to_string(), Kind::Newest),
                Some(_) => (format!("{name}@{number}"), Kind::Earlier),
            };
            let Ok(link) = link else {
                (self.report)(Event::LeftOut(out.join(format!("{name}@{number}")), Cause::Missing));
                continue;
            };
            let newest = newest.get_or_insert_with(|| link.clone());
            let gone = match later.replace(link.clone()) {
                Some(later) => self.gone(&link, &later).await,
                None => None,
            };
            let Some(gone) = gone else {
                self.all(out, [FolderEntry { name: folder, link }], kind).await?;
                continue;
            };
            for (parent, entries) in gone {
                let (top, place) = (out.join(name.to_string()), out.join(&folder).join(&parent));
                for entry in &entries {
                    self.retire((newest, &top), &parent, &entry.name, &place).await?;
                }
                self.write(&place, entries).await?;
            }
            if out.join(&folder).exists() {
                (self.report)(Event::Written(out.join(folder), kind));
            }
        }
        Ok(())
    }

    /// A run with older folders may have written `parent/name` under `top`. If `newest` lacks it, it moves into `place`.
    async fn retire(
        &self,
        (newest, top): (&Link, &Path),
        parent: &Path,
        name: &str,
        place: &Path,
    ) -> Result<(), Error> {
        let Some(on_disk) = sectionstore_os::names::to_disk(name.into()) else { return Ok(()) };
        let (from, to) = (top.join(parent).join(&on_disk), place.join(on_disk));
        let path = slashed(&parent.join(name));
        if from.exists()
            && !to.exists()
            && matches!(self.reader.resolve(newest, &path).await, Err(Error::NoSuchPath(_)))
        {
            fs::create_dir_all(place)
                .and_then(|()| fs::rename(&from, to))
                .map_err(Error::at(&from))?;
        }
        Ok(())
    }

    /// What `old` has and `new` has not, by the folder that it is in. None if the two cannot be compared.
    async fn gone(&self, old: &Link, new: &Link) -> Option<BTreeMap<PathBuf, Vec<FolderEntry>>> {
        let (Link::Folder(_), Link::Folder(_)) = (old, new) else { return None };
        let found = Mutex::new(Vec::new());
        let note = |Difference { path, old, .. }| lock(&found).extend(old.map(|old| (path, old)));
        self.reader.diff(old, new, MOST_DIFFERENCES, &note).await.ok()?;
        let mut gone = BTreeMap::<_, Vec<_>>::new();
        for (path, link) in std::mem::take(&mut *lock(&found)) {
            let (parent, name) = path.rsplit_once('/').unwrap_or(("", &path));
            let parent = parent.split_terminator('/');
            let parent = parent.map(|it| sectionstore_os::names::to_disk(it.into()));
            let entry = FolderEntry { name: name.into(), link };
            gone.entry(parent.collect::<Option<_>>()?).or_default().push(entry);
        }
        Some(gone)
    }

    async fn all(
        &self,
        out: &Path,
        records: impl IntoIterator<Item = FolderEntry>,
        kind: Kind,
    ) -> Result<(), Error> {
        for name in self.write(out, Vec::from_iter(records)).await? {
            let path = out.join(name);
            if path.exists() {
                (self.report)(Event::Written(path, kind));
            }
        }
        Ok(())
    }

    /// Writes `entries` into `folder`, and gives their names. They go together, as a made-up folder.
    async fn write(
        &self,
        folder: &Path,
        mut entries: Vec<FolderEntry>,
    ) -> Result<Vec<String>, Error> {
        entries.sort_by(|a, b| a.name.cmp(&b.name));
        entries.dedup_by(|a, b| a.name == b.name);
        let names = Vec::from_iter(entries.iter().map(|entry| entry.name.clone()));
        let sizes = entries.iter().map(|entry| entry.link.size());
        let own = Size { bytes: 0, entries: entries.len() as u64 };
        if entries.len() > 1 && Size::total(sizes.chain([own])).is_some() {
            let mut pages = HashMap::new();
            let mut keep = |page: Bytes| {
                let address = Address::of_chunk(&page);
                pages.insert(address, page);
                Ok(address)
            };
            if let Ok(link) = folder::build(&entries, manifest::MAX_BYTES, &mut keep)
                && self.get(&Link::Folder(link), folder, pages).await.is_ok()
            {
                return Ok(names);
            }
        }
        // One that fails must not cost the others.
        for FolderEntry { name, link } in entries {
            let Some(name) = sectionstore_os::names::to_disk(name) else { continue };
            let path = folder.join(name);
            match self.get(&link, &path, HashMap::new()).await {
                Err(error) if is_disk_full(&error) => return Err(error),
                Err(error) => (self.report)(Event::LeftOut(path, Cause::Failed(error))),
                Ok(()) => {}
            }
        }
        Ok(names)
    }

    /// Writes what there is of `link`, and reports the rest.
    async fn get(
        &self,
        link: &Link,
        path: &Path,
        pages: HashMap<Address, Bytes>,
    ) -> Result<(), Error> {
        let (source, is_withdrawn) = (self.rescue.source.clone(), self.rescue.is_withdrawn.clone());
        let reader =
            Reader::new(Arc::new(Public { source, is_withdrawn, pages })).with_window(WINDOW_BYTES);
        let (top, done) = (std::path::absolute(path).map_err(Error::at(path))?, Mutex::new(0));
        let advance = |progress: crate::TransferProgress| {
            let before = std::mem::replace(&mut *lock(&done), progress.done_bytes);
            (self.report)(Event::Advanced(progress.done_bytes.saturating_sub(before)));
        };
        let left_out = match reader.get_most(link, path, HalfFiles::Remove, advance).await {
            Err(error @ (Error::TakenDown(_) | Error::Unavailable(_))) => {
                [(top.clone(), error)].into()
            }
            other => other?,
        };
        if let Some(full) = left_out.values().find(|error| is_disk_full(error)) {
            return Err(full.clone());
        }
        for (left_out, error) in left_out {
            let within = left_out.strip_prefix(&top).unwrap_or(&left_out);
            let cause = match error {
                Error::TakenDown(_) => Cause::Withdrawn,
                _ if self.is_withdrawn_file(&reader, link, within).await => Cause::Withdrawn,
                Error::Unavailable(_) => Cause::Missing,
                error => Cause::Failed(error),
            };
            // A folder that lacks one page may have another that is withdrawn.
            if matches!(cause, Cause::Withdrawn | Cause::Missing) {
                take_back(self.reader, &self.rescue.is_withdrawn, (link, &top), within).await?;
            }
            (self.report)(Event::LeftOut(path.join(within).components().collect(), cause));
        }
        Ok(())
    }

    /// A file may fail for another cause before its withdrawn chunk is reached.
    async fn is_withdrawn_file(&self, reader: &Reader, link: &Link, path: &Path) -> bool {
        let Ok(file @ Link::File(_)) = reader.resolve(link, &slashed(path)).await else {
            return false;
        };
        match reader.chunks(&file).await {
            Ok(chunks) => chunks.iter().any(&*self.rescue.is_withdrawn),
            Err(error) => matches!(error, Error::TakenDown(_)),
        }
    }
}

fn is_disk_full(error: &Error) -> bool {
    matches!(error, Error::Io { cause, .. } if cause.kind() == std::io::ErrorKind::StorageFull)
}

/// The chunks that are not withdrawn.
struct Public {
    source: Arc<dyn ChunkSource>,
    is_withdrawn: IsWithdrawn,
    /// Those of a made-up folder.
    pages: HashMap<Address, Bytes>,
}

impl ChunkSource for Public {
    fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            self.may_keep(address)?;
            self.source.read(address, range, len).await
        })
    }

    fn may_keep(&self, address: Address) -> Result<(), Error> {
        if (self.is_withdrawn)(&address) { Err(Error::TakenDown(address)) } else { Ok(()) }
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        match self.pages.get(&address) {
            Some(page) => Box::pin(async { Ok(page.clone()) }),
            None => self.read(address, Some(0..manifest::MAX_BYTES as u32 + 1), 0),
        }
    }
}
