//! Writing out every record in a heap of chunks, with no network.
//!
//! The names come first, then what the registers list, then what the [search](crate::adopt) finds by its
//! manifests, and last each chunk that nothing names. Every file is verified, and appears only when whole.
//!
//! Runs may share an output, in any order. Each first deletes what earlier ones have written and is withdrawn. None
//! writes a link over another, or an earlier version in the place of a later one.

mod aside;
mod output;
mod withdrawn;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use sectionstore_protocol::names::Head;
use sectionstore_protocol::{Address, Name};

use self::output::{Logged, Output};
pub use self::output::{NOTES, read_note, write_note};
use self::withdrawn::take_back;
use crate::adopt::stock::{Mark, Stock, Stored};
use crate::adopt::strays::{Search, Stray};
use crate::error::blocking;
use crate::get::half_file::{half_files, remove_leftover};
use crate::get::{Purpose, ignores_case, is_disk_full};
use crate::history::History;
use crate::link::Size;
use crate::sync::lock;
use crate::takedown::blank_chunks;
use crate::{
    ChunkSource, Difference, Error, FileLink, FolderEntry, Link, Reader, Root, folder, manifest,
    scan, times_note,
};

/// So many records share one pass over their folder. Their entries take a few MiB.
const BATCH: usize = 16_384;
/// A disk needs few chunks on their way. Each has a thread, and the allocator keeps what each thread has freed.
const WINDOW_BYTES: usize = 16 << 20;
/// The differences between two versions that are kept in memory. Beyond, the older is written whole.
const MOST_DIFFERENCES: u64 = 1 << 20;

/// Says whether a chunk is withdrawn or purged.
pub type IsWithdrawn = crate::IsTakenDown;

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
    /// This folder has what an earlier run has rescued, and no folder of this run has a place for.
    SetAside(PathBuf),
    /// This record may be only a piece of a file, as adoption lists such pieces too.
    MayBeAPiece(PathBuf),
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
    /// What a version that its name does not lead to has, and the decided one has not.
    Draft,
}

/// Why something is left out.
#[derive(Clone, Debug)]
pub enum Cause {
    /// A chunk of it is withdrawn or purged.
    Withdrawn,
    /// It is withdrawn, but an earlier run has written it. It stays, as these chunks could not bring it back.
    StillThere,
    /// There is no sound copy of a chunk of it.
    Missing,
    /// Its manifests are flawed, or it does not fit the disk.
    Failed(Error),
}

impl Rescue {
    /// Writes all into the folder `out`. `chunks` has each chunk once, with about its length. Run it again to resume,
    /// but not twice at once.
    pub async fn run(
        mut self,
        chunks: impl Iterator<Item = (Address, u32)>,
        out: &Path,
        report: &(dyn Fn(Event) + Sync),
    ) -> Result<(), Error> {
        self.source =
            Arc::new(WithBlanks(self.source.clone(), blank_chunks(self.source.chunk_bytes())));
        let mut stock = Stock::new()?;
        stock.add(chunks.map(|(address, len)| Stored::backed(address, len as usize)))?;
        let (stock, reader) = (Arc::new(stock.sorted()), Reader::new(self.source.clone()));
        let mut output = Output::open(out)?;
        half_files(out).map_err(Error::at(out))?.iter().try_for_each(|it| remove_leftover(it))?;
        let writer = Writer { rescue: &self, reader: &reader, report, too_large: Mutex::default() };
        let (registers, names): (BTreeMap<_, _>, BTreeMap<_, _>) =
            self.heads.clone().into_iter().partition(|(name, _)| name.is_register());
        let mut claimed = Vec::new();
        for (name, head) in &names {
            claimed.push((name, writer.claim(&mut output, name, head).await?));
        }
        output.save()?;
        for record in output.records()? {
            let (top, link) = record?;
            let left = take_back(&reader, &self.is_withdrawn, &link, &top).await;
            left.into_iter().for_each(|(path, cause)| report(Event::LeftOut(path, cause)));
        }

        let mut decided = BTreeMap::new();
        for (name, versions) in &claimed {
            let mut later = None;
            for (folder, number, link) in versions {
                let kind = if later.is_some() { Kind::Earlier } else { Kind::Newest };
                writer
                    .version((folder, kind), link, later.replace(link), output.asides(name))
                    .await?;
                decided.insert((*name, *number), link);
            }
        }
        let left = output.all_asides().filter(|aside| !aside::prune(aside));
        left.for_each(|aside| report(Event::SetAside(aside.clone())));

        let mut links = self.links.clone();
        for (register, head) in &registers {
            links.extend(writer.listed(out, register, head).await);
        }
        let search = Search {
            reader: &Reader::new(Arc::new(Final(self.source.clone()))),
            stock: &stock,
            is_thorough: false,
        };
        let (strays, _) = search.run(&names, stream::iter(&links)).await?;
        strays.iter().for_each(|stray| stock.mark(&stray.manifest, Mark::Opened));
        let (guessed, strays): (Vec<_>, Vec<_>) = strays.into_iter().partition(Stray::is_guessed);
        links.extend(strays.into_iter().map(|stray| stray.link));
        for batch in links.chunks(BATCH) {
            writer.all(out, batch.iter().map(by_link), Kind::Nameless).await?;
        }

        let mut loose = Vec::new();
        for chunk in stock.chunks()? {
            let Stored { address, len, .. } = chunk?;
            if !stock.is(&address, Mark::Opened) && !stock.is(&address, Mark::Data) {
                // A chunk of which no copy is sound is reported under the length that its file has.
                let read = self.source.read(address, None, 0).await;
                if read.as_ref().is_ok_and(|bytes| times_note::body(bytes).is_some()) {
                    continue;
                }
                let bytes = read.map_or(len.max(1).into(), |bytes| bytes.len() as u64);
                loose.push(by_link(&Link::File(FileLink { bytes, top: vec![address] })));
            }
            if loose.len() == BATCH {
                writer.all(out, std::mem::take(&mut loose), Kind::Loose).await?;
            }
        }
        writer.all(out, loose, Kind::Loose).await?;
        // A busy name loses many races, and each draft is as large as the collection.
        for Stray { link, draft_of, .. } in &guessed {
            let rival = match draft_of {
                Some(Root::Name(name, Some(number))) => {
                    decided.range((name, 0)..=(name, *number)).next_back()
                }
                _ => None,
            };
            let kind = if rival.is_some() { Kind::Draft } else { Kind::Nameless };
            let top = out.join(link.to_string());
            writer.version((&top, kind), link, rival.map(|(_, link)| *link), &[]).await?;
        }
        writer.parts_of_the_too_large().await
    }

    /// A reader of the chunks that are not withdrawn, and of the `pages` of a made-up folder.
    fn public(&self, pages: HashMap<Address, Bytes>) -> Reader {
        let (source, is_withdrawn) = (self.source.clone(), self.is_withdrawn.clone());
        Reader::new(Arc::new(Public { source, is_withdrawn, pages })).with_window(WINDOW_BYTES)
    }
}

/// The link of the file at `path`, and its chunks.
async fn hash_file(reader: &Reader, path: &Path) -> Result<(FileLink, Vec<Address>), Error> {
    let (shape, path, mut chunks) = (reader.shape(), path.to_owned(), Vec::new());
    blocking(move || Ok((scan::link_of(&path, shape, |it| chunks.push(it))?, chunks))).await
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
    /// What is larger than the disk comes last, as it may fill it. Each has its path, and the record that it is in.
    too_large: Mutex<Vec<(Link, PathBuf, Record)>>,
}

/// A file or folder at the top of the output.
type Record = (PathBuf, Kind);

impl Writer<'_> {
    /// Frees a folder for each version of `name`, and gives them, the newest first. None if that would undo anything.
    async fn claim(
        &self,
        output: &mut Output<'_>,
        name: &Name,
        head: &Head,
    ) -> Result<Vec<(PathBuf, u64, Link)>, Error> {
        let (out, mut versions) = (output.dir, Vec::new());
        let History { links, records, .. } = History::read(self.reader, head, None).await?;
        for (number, link) in links.into_iter().rev() {
            let numbered = format!("{name}@{number}");
            let Ok(link) = link else {
                (self.report)(Event::LeftOut(out.join(numbered), Cause::Missing));
                continue;
            };
            let folder = if versions.is_empty() { name.to_string() } else { numbered };
            versions.push((folder, (Logged { number, record: records[&number] }, link)));
        }
        let Some((_, (newest, _))) = versions.first() else { return Ok(Vec::new()) };
        let refuse = |folder: &str, why: String| {
            let error = Error::at(&out.join(folder))(io::Error::other(why));
            (self.report)(Event::LeftOut(out.join(name.as_str()), Cause::Failed(error)));
            Ok(Vec::new())
        };
        // The log may be lost. Any version may have been the newest.
        for (at, (folder, _)) in versions.iter().enumerate() {
            let (top, mut best) = (out.join(folder), None);
            for (_, version) in if at == 0 { &versions[..] } else { &versions[at..=at] } {
                let fewest = best.map_or(usize::MAX, |(doubts, _)| doubts);
                if fewest > 0
                    && output.is_foreign(folder)
                    && let Ok(Some(doubts)) =
                        aside::doubts(self.reader, &self.rescue.is_withdrawn, &version.1, &top)
                            .await
                    && doubts < fewest
                {
                    best = Some((doubts, version));
                }
            }
            best.inspect(|(_, version)| output.adopt(folder, version));
        }
        if let Some((folder, _)) = versions.iter().find(|(folder, _)| output.is_foreign(folder)) {
            return refuse(
                folder,
                "this holds files of no one version, and is not searched for withdrawn ones: move it, or choose another output".into(),
            );
        }
        // Where these chunks have that version too, the caller has seen it, and knows better.
        if let Some(Logged { number, record }) =
            output.newest(name).filter(|it| it.number > newest.number)
            && self.reader.version(record).await.is_err()
        {
            let advice = "give that run's nodes' folders too, or choose another output";
            return refuse(
                name.as_str(),
                format!("an earlier run has written the later version {number} here: {advice}"),
            );
        }

        output.claim(name, versions.iter().cloned().collect())?;
        Ok(versions
            .into_iter()
            .map(|(folder, (it, link))| (out.join(folder), it.number, link))
            .collect())
    }

    /// Writes into `top` what `link` has and the `later` version has not.
    async fn version(
        &self,
        (top, kind): (&Path, Kind),
        link: &Link,
        later: Option<&Link>,
        asides: &[PathBuf],
    ) -> Result<(), Error> {
        let gone = match later {
            Some(later) => self.gone(link, later).await,
            None => None,
        };
        let (record, public) = ((top.to_owned(), kind), self.rescue.public(HashMap::new()));
        let move_over = async |link: &Link, path: &Path| {
            for aside in asides {
                let places = [aside, top].map(|it| it.join(path).components().collect());
                // What does not move is written anew, or named with its cause.
                aside::move_over(&public, link, places).await.ok();
            }
        };
        if gone.is_none() {
            move_over(link, Path::new("")).await;
            self.one(link, top, &record, Purpose::Rescue).await?;
        }
        let mut parents = HashMap::new();
        for (parent, entries) in gone.into_iter().flatten() {
            // Two that differ in case must not be one on the disk. In the same folder, `get` sees to that.
            let mut is_taken = |path: &Path| {
                let first = parents.entry(slashed(path).to_lowercase()).or_insert(path.to_owned());
                first != path && ignores_case(sectionstore_os::folder_of(top))
            };
            let (clashing, entries): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| {
                let path = parent.join(&entry.name);
                Vec::from_iter(path.ancestors()).into_iter().rev().any(&mut is_taken)
            });
            for path in clashing.iter().map(|entry| top.join(&parent).join(&entry.name)) {
                (self.report)(Event::LeftOut(
                    path.clone(),
                    Cause::Failed(Error::NameNotKept(path)),
                ));
            }
            for FolderEntry { name, link } in &entries {
                if let Some(name) = sectionstore_os::names::to_disk(name.clone()) {
                    move_over(link, &parent.join(name)).await;
                }
            }
            self.write(&top.join(parent), entries, |_| record.clone()).await?;
        }
        self.written(record);
        Ok(())
    }

    /// The links that a register lists.
    async fn listed(&self, out: &Path, register: &Name, head: &Head) -> Vec<Link> {
        let (mut pages, mut links) = (self.reader.pages(register, head, None), Vec::new());
        while let Some(page) = pages.next().await {
            let cause = match page.links {
                Ok(listed) => {
                    links.extend(listed);
                    continue;
                }
                Err(Error::Unavailable(it)) if (self.rescue.is_withdrawn)(&it) => Cause::Withdrawn,
                Err(Error::Unavailable(_)) => Cause::Missing,
                Err(error) => Cause::Failed(error),
            };
            (self.report)(Event::LeftOut(out.join(format!("{register}@{}", page.number)), cause));
        }
        // Nothing says which register is an adopter's. But the first piece of any file is a full chunk.
        let full = self.rescue.source.chunk_bytes() as u64;
        let single = links.iter().filter(|it| matches!(it, Link::File(_)) && it.bytes() <= full);
        if single.clone().any(|link| link.bytes() == full) {
            single.for_each(|link| (self.report)(Event::MayBeAPiece(out.join(link.to_string()))));
        }
        links
    }

    /// What `old` has and `new` has not, by the folder that it is in. None if the two cannot be compared.
    async fn gone(&self, old: &Link, new: &Link) -> Option<BTreeMap<PathBuf, Vec<FolderEntry>>> {
        let (Link::Folder(_), Link::Folder(_)) = (old, new) else { return None };
        let found = Mutex::new(Vec::new());
        let note = |Difference { path, old, .. }| lock(&found).extend(old.map(|old| (path, old)));
        let public = self.rescue.public(HashMap::new());
        public.diff_past_takedowns(old, new, MOST_DIFFERENCES, &note).await.ok()?;
        let mut gone = BTreeMap::<_, Vec<_>>::new();
        for (path, link) in std::mem::take(&mut *lock(&found)) {
            if path.is_empty() {
                return None;
            }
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
        let record = |path: &Path| (path.to_owned(), kind);
        for name in self.write(out, Vec::from_iter(records), record).await? {
            self.written((out.join(name), kind));
        }
        Ok(())
    }

    fn written(&self, (path, kind): Record) {
        if path.exists() {
            (self.report)(Event::Written(path, kind));
        }
    }

    /// Writes `entries` into `folder`, and gives their names. They go together, as a made-up folder.
    async fn write(
        &self,
        folder: &Path,
        mut entries: Vec<FolderEntry>,
        record_of: impl Fn(&Path) -> Record,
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
                && self.get(&Link::Folder(link), folder, pages, Purpose::Rescue).await.is_ok()
            {
                return Ok(names);
            }
        }
        // One that fails must not cost the others.
        for FolderEntry { name, link } in entries {
            let Some(name) = sectionstore_os::names::to_disk(name) else { continue };
            let path = folder.join(name);
            self.one(&link, &path, &record_of(&path), Purpose::Rescue).await?;
        }
        Ok(names)
    }

    /// Writes `link` at `path`, which is in `record`. Only a full disk is an error.
    async fn one(
        &self,
        link: &Link,
        path: &Path,
        record: &Record,
        purpose: Purpose,
    ) -> Result<(), Error> {
        match self.get(link, path, HashMap::new(), purpose).await {
            Err(error) if is_disk_full(&error) => return Err(error),
            Err(Error::NoRoom { .. }) if purpose == Purpose::Rescue => {
                lock(&self.too_large).push((link.clone(), path.into(), record.clone()));
            }
            Err(error) => (self.report)(Event::LeftOut(path.into(), Cause::Failed(error))),
            Ok(()) => {}
        }
        Ok(())
    }

    async fn parts_of_the_too_large(&self) -> Result<(), Error> {
        let too_large = std::mem::take(&mut *lock(&self.too_large));
        for (link, path, record) in too_large {
            self.one(&link, &path, &record, Purpose::RescuePart).await?;
            self.written(record);
        }
        Ok(())
    }

    /// Writes what there is of `link`, and reports the rest.
    async fn get(
        &self,
        link: &Link,
        path: &Path,
        pages: HashMap<Address, Bytes>,
        purpose: Purpose,
    ) -> Result<(), Error> {
        let reader = self.rescue.public(pages);
        let (top, done) = (std::path::absolute(path).map_err(Error::at(path))?, Mutex::new(0));
        let advance = |progress: crate::TransferProgress| {
            let before = std::mem::replace(&mut *lock(&done), progress.done_bytes);
            (self.report)(Event::Advanced(progress.done_bytes.saturating_sub(before)));
        };
        let left_out = match reader.get_most(link, path, (purpose, None), advance).await {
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

/// Has the chunks whose bytes everyone knows. A purge's copy may lack those.
struct WithBlanks(Arc<dyn ChunkSource>, BTreeMap<Address, Bytes>);

impl ChunkSource for WithBlanks {
    fn chunk_bytes(&self) -> usize {
        self.0.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        let Some(blank) = self.1.get(&address) else { return self.0.read(address, range, len) };
        let Range { start, end } = range.unwrap_or(0..u32::MAX);
        let [start, end] = [start, end].map(|it| blank.len().min(it as usize));
        Box::pin(async move { Ok(blank.slice(start..end)) })
    }
}

/// For the search, which gives up after some failed reads, as each costs a network much. A chunk that no disk gives
/// costs nothing and will not come back, so it is passed over like one that is taken down.
struct Final(Arc<dyn ChunkSource>);

impl ChunkSource for Final {
    fn chunk_bytes(&self) -> usize {
        self.0.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            self.0.read(address, range, len).await.or(Err(Error::TakenDown(address)))
        })
    }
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
            if (self.is_withdrawn)(&address) {
                return Err(Error::TakenDown(address));
            }
            self.source.read(address, range, len).await
        })
    }

    fn taken_down(&self) -> BoxFuture<'_, Result<IsWithdrawn, Error>> {
        Box::pin(async { Ok(self.is_withdrawn.clone()) })
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        match self.pages.get(&address) {
            Some(page) => Box::pin(async { Ok(page.clone()) }),
            None => self.read(address, Some(0..manifest::MAX_BYTES as u32 + 1), 0),
        }
    }
}
