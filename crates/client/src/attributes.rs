//! What a version says of its files beside their bytes, such as S3's ETags and metadata.
//!
//! The attributes are a tree of their own, so they change no file's or folder's link. Each *row* is found by
//! the hash of a path and of the link at that path. So other bytes at the path never have the row, and a
//! publisher that knows nothing of attributes only passes the tree on.
//!
//! A row is encrypted with another hash of the same. Once a folder's pages are taken down, nobody learns the
//! links in it, and so the tree tells neither its names nor its attributes.
//!
//! The tree is a folder, which every walk can follow. Its files are *shards* of rows, each named by its least id.
//! A shard that is taken down while one of its rows changes is *set aside* after those, until it can be read again.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use rustls::crypto::cipher::NONCE_LEN;
use rustls::crypto::ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256;
use rustls::quic::PacketKey;
use sectionstore_protocol::{Address, Hash, codec};
use tokio::sync::OnceCell;

use crate::folder::{Page, Run};
use crate::manifest::Manifest;
use crate::reader::walk;
use crate::sync::lock;
use crate::{
    ChunkSource, CollectionVersion, Difference, Edit, Error, FileLink, Flaw, FolderEntry, Link,
    Reader,
};

/// The first shard's name. It comes before every id, and tells the tree from a record.
const FIRST: &str = "\u{1}attributes";
/// The name of a shard that is set aside begins so, which is after every id.
const ASIDE: &str = "~";
/// A larger shard is halved. Each change saves a whole shard again, and a listing reads one for about 60 files.
const SHARD_BYTES: usize = 8 * 1024;
/// No shard that was made here is larger, as a row comes from one request's headers.
const MOST_SHARD_BYTES: u64 = 128 * 1024;
const KEPT_BYTES: u64 = 64 << 20;
/// So many of the shards that have been set aside are looked at.
const MOST_ASIDE: usize = 8192;
const SHARDS_AT_ONCE: usize = 32;
/// So many hold some five million rows, in under 1 GB.
const MOST_DIFFERING_SHARDS: u64 = 100_000;
/// Of one version, so many are looked up. A few chunks can stand for billions.
const MOST_NEW_PATHS: u64 = 2_000_000;

type Id = [u8; 20];
/// A nonce, and what is encrypted with it.
type Row = ([u8; NONCE_LEN], Bytes);
type Shard = BTreeMap<Id, Row>;

/// Rows that earlier versions had. Like any, they are found only by a path and a link.
#[derive(Clone, Default)]
pub struct DroppedRows {
    rows: BTreeSet<(Id, Row)>,
    bytes: usize,
    lacks_some: bool,
}

impl DroppedRows {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Whether a takedown may have hidden some from [`Attributes::dropped_since`].
    pub fn lacks_some(&self) -> bool {
        self.lacks_some
    }

    /// The values of those for `link` at `path`.
    pub fn get(&self, path: &str, link: &Link) -> Vec<Bytes> {
        let id = id(path, link);
        let rows = self.rows.range((id, Row::default())..).take_while(|(own, _)| *own == id);
        rows.filter_map(|(_, row)| open(key(path, link), row.clone())).collect()
    }

    /// Adds `more`, unless the values of all would have over `most_bytes`. Says whether it has.
    pub fn add(&mut self, more: Self, most_bytes: usize) -> bool {
        let fits = self.bytes + more.bytes <= most_bytes;
        if fits {
            self.bytes += more.bytes;
            self.rows.extend(more.rows);
        }
        fits
    }
}

/// A source that keeps what it has read.
struct Keeping(Arc<dyn ChunkSource>, Cache<(Address, Option<Range<u32>>), Bytes, ByLength>);

#[derive(Clone)]
struct ByLength;

impl<K> quick_cache::Weighter<K, Bytes> for ByLength {
    fn weight(&self, _: &K, bytes: &Bytes) -> u64 {
        (size_of::<(K, Bytes)>() + bytes.len()) as u64
    }
}

impl ChunkSource for Keeping {
    fn chunk_bytes(&self) -> usize {
        self.0.chunk_bytes()
    }

    fn unsaved(&self) -> Vec<Bytes> {
        self.0.unsaved()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            let key = (address, range.clone());
            self.1.get_or_insert_async(&key, async { self.0.read(address, range, len).await }).await
        })
    }
}

/// A version's attributes, with changes that have not been saved.
pub struct Attributes {
    reader: Reader,
    tree: Option<Link>,
    /// Each new row's key and plain value.
    changes: BTreeMap<Id, Option<(Hash, Bytes)>>,
    returned: OnceCell<Vec<(String, Shard)>>,
}

impl Attributes {
    /// The link for a row that belongs to no file. No file has it.
    pub const NO_FILE: Link = Link::File(FileLink { bytes: 1, top: Vec::new() });

    /// Those of `version`, or none.
    pub fn of(reader: &Reader, version: Option<&CollectionVersion>) -> Self {
        Self::in_tree(reader, version.and_then(CollectionVersion::attributes).cloned())
    }

    /// Those in this `tree`, or none.
    pub fn in_tree(reader: &Reader, tree: Option<Link>) -> Self {
        Self { reader: reader.clone(), tree, changes: BTreeMap::new(), returned: OnceCell::new() }
    }

    /// For a `reader` without a cache. Each row reads its shard anew, and each try at a version all its rows.
    pub fn keeping(reader: &Reader) -> Reader {
        let kept = Cache::with_weighter(1024, KEPT_BYTES, ByLength);
        Reader::new(Arc::new(Keeping(reader.source.clone(), kept)))
    }

    /// Whether the version has any.
    pub fn exist(&self) -> bool {
        self.tree.is_some()
    }

    /// What has been set for `link` at `path`. A folder keeps its attributes whatever is in it.
    pub async fn get(&self, path: &str, link: &Link) -> Result<Option<Bytes>, Error> {
        let id = id(path, link);
        Ok(match self.changes.get(&id) {
            Some(change) => change.clone().map(|(_, value)| value),
            None => self.row(&id).await?.and_then(|row| open(key(path, link), row)),
        })
    }

    async fn row(&self, id: &Id) -> Result<Option<Row>, Error> {
        Ok(match self.shard(id).await?.1.ok().and_then(|mut shard| shard.remove(id)) {
            None => self.returned().await?.iter().find_map(|(_, shard)| shard.get(id)).cloned(),
            row => row,
        })
    }

    /// The shards that are set aside and can be read again, the newest first.
    async fn returned(&self) -> Result<&Vec<(String, Shard)>, Error> {
        let read = async || {
            let mut shards = Vec::new();
            for FolderEntry { name, link } in self.aside().await?.into_iter().rev() {
                let Link::File(file) = link else { continue };
                shards.extend(self.read(&file).await?.map(|shard| (name, shard)));
            }
            Ok(shards)
        };
        self.returned.get_or_try_init(read).await
    }

    async fn aside(&self) -> Result<Vec<FolderEntry>, Error> {
        let Some(Link::Folder(tree)) = &self.tree else { return Ok(Vec::new()) };
        let entries = self.reader.list_after(tree, ASIDE).take(MOST_ASIDE);
        entries.filter(|it| ready(!matches!(it, Err(Error::TakenDown(_))))).try_collect().await
    }

    /// Sets or removes that.
    pub fn set(&mut self, path: &str, link: &Link, value: Option<&[u8]>) {
        let change = value.map(|value| (key(path, link), Bytes::copy_from_slice(value)));
        self.changes.insert(id(path, link), change);
    }

    /// Gives what `edit` has at `path`, and all in that, the rows that it had in an `earlier` tree, or in none.
    /// That part must be saved.
    pub async fn bring_back(
        mut self,
        earlier: Option<&Link>,
        path: &str,
        edit: &mut Edit,
    ) -> Result<(), Error> {
        let ([mut then, mut now], is_whole) = self.differing_from(earlier).await?;
        let path = edit.as_stored(path).await?;
        let mut left = Vec::from_iter(edit.get(&path).await?.map(|link| (path, link)));
        while let Some((path, link)) = left.pop().filter(|_| then.len() + now.len() > 0) {
            if let Link::Folder(folder) = &link {
                let entries =
                    self.reader.list(folder).map_ok(|it| (format!("{path}/{}", it.name), it.link));
                left.extend(entries.try_collect::<Vec<_>>().await?);
            }
            let [then, now] = [&mut then, &mut now]
                .map(|rows| open(key(&path, &link), rows.remove(&id(&path, &link))?));
            if then != now && (then.is_some() || is_whole) {
                self.set(&path, &link, then.as_deref());
            }
        }
        self.attach_to(edit).await
    }

    /// Removes the rows that `edit` would bring back to life, by giving a path what it has had before the version
    /// whose link is `old`. Says whether there are any.
    pub async fn drop_left_over(&mut self, old: &Link, edit: &Edit) -> Result<bool, Error> {
        let (reader, left_over) = (edit.reader(), Mutex::new(Vec::new()));
        let (found, all) = mpsc::channel();
        let note = |Difference { path, old, new }| match (old, new) {
            // Nobody can tell what is new in a folder that replaces a withdrawn one.
            (Some(Link::Folder(_)), Some(Link::Folder(_))) | (_, None) => {}
            (_, Some(new)) => drop(found.send((path, new))),
        };
        reader.diff_past_takedowns(old, edit.link(), MOST_NEW_PATHS, &note).await?;
        let visits = AtomicU64::new(0);
        let visit = async |(path, link): (String, Link)| {
            if self.get(&path, &link).await?.is_some() {
                lock(&left_over).push((path.clone(), link.clone()));
            }
            let Link::Folder(folder) = &link else { return Ok(Vec::new()) };
            let inner = reader.list(folder).and_then(|it| {
                let fits = visits.fetch_add(1, Relaxed) < MOST_NEW_PATHS;
                let inner = fits.then(|| (format!("{path}/{}", it.name), it.link));
                ready(inner.ok_or(Error::TooDifferent(MOST_NEW_PATHS)))
            });
            inner.try_collect().await
        };
        let new = Vec::from_iter(all.try_iter());
        walk(new, &visit).await?;
        let left_over = std::mem::take(&mut *lock(&left_over));
        left_over.iter().for_each(|(path, link)| self.set(path, link, None));
        Ok(!left_over.is_empty())
    }

    /// The rows of an `earlier` tree that this one has replaced or lacks.
    pub async fn dropped_since(&self, earlier: Option<&Link>) -> Result<DroppedRows, Error> {
        if earlier.is_none() {
            return Ok(DroppedRows::default());
        }
        let ([then, _], is_whole) = self.differing_from(earlier).await?;
        let bytes = then.values().map(|(_, sealed)| sealed.len()).sum();
        Ok(DroppedRows { rows: then.into_iter().collect(), bytes, lacks_some: !is_whole })
    }

    /// The rows that only `earlier` has, those that only this tree has, and whether nothing that is taken down
    /// hides any.
    async fn differing_from(&self, earlier: Option<&Link>) -> Result<([Shard; 2], bool), Error> {
        let (mut rows, mut is_whole) = ([Shard::new(), Shard::new()], true);
        for (links, rows) in self.differing_shards(earlier).await?.iter().zip(&mut rows) {
            let reads = Vec::from_iter(links.iter().filter_map(content).map(|it| self.read(it)));
            let shards: Vec<_> = stream::iter(reads).buffered(SHARDS_AT_ONCE).try_collect().await?;
            is_whole &= shards.iter().flatten().count() == links.len();
            rows.extend(shards.into_iter().flatten().flatten());
        }
        let [then, now] = &mut rows;
        then.retain(|id, row| now.get(id) != Some(row) || now.remove(id).is_none());
        Ok((rows, is_whole))
    }

    /// The same for shards. A tree with a page that is taken down stands for those that are not known.
    async fn differing_shards(&self, earlier: Option<&Link>) -> Result<[Vec<Link>; 2], Error> {
        let mut links = [Vec::new(), Vec::new()];
        if let Some((then, now)) = earlier.zip(self.tree.as_ref()) {
            let (found, all) = mpsc::channel();
            let note = |it: Difference| drop(found.send((it.old, it.new)));
            self.reader.diff_past_takedowns(then, now, MOST_DIFFERING_SHARDS, &note).await?;
            for (old, new) in all.try_iter() {
                links[0].extend(old);
                links[1].extend(new);
            }
        } else if let Some(tree @ Link::Folder(folder)) = earlier.or(self.tree.as_ref()) {
            let all = self.reader.list(folder).map_ok(|entry| entry.link).try_collect().await;
            links[usize::from(earlier.is_none())] = match all {
                Err(Error::TakenDown(_)) => vec![tree.clone()],
                all => all?,
            };
        }
        Ok(links)
    }

    /// Makes these the attributes that `edit` is published with.
    pub async fn attach_to(self, edit: &mut Edit) -> Result<(), Error> {
        // Only the same value gets the same nonce under a key. So a second try at a version makes the same shards,
        // and need not save them again.
        let nonce = |key: &Hash, value: &Bytes| Hash::of("attributes' nonce", &(key, value));
        self.attach_with(edit, |key, value| nonce(key, value).0.as_chunks().0[0]).await
    }

    async fn attach_with(
        self,
        edit: &mut Edit,
        nonce: impl Fn(&Hash, &Bytes) -> [u8; NONCE_LEN],
    ) -> Result<(), Error> {
        let (mut tree, mut rows) = (edit.beside(self.tree.as_ref()), BTreeMap::new());
        if self.changes.is_empty() {
            return Ok(());
        }
        for (name, shard) in self.returned().await? {
            for id in shard.keys() {
                rows.insert(*id, self.row(id).await?);
            }
            tree.set(name, None).await?;
            edit.set_attributes(Some(tree.link().clone()));
        }
        for (id, change) in &self.changes {
            rows.insert(
                *id,
                change.as_ref().map(|(key, value)| seal(*key, nonce(key, value), value)),
            );
        }
        let (mut shards, mut taken_down) = (BTreeMap::new(), BTreeMap::new());
        for (id, row) in rows {
            let (name, shard) = self.shard(&id).await?;
            if row.is_some() || shard.as_ref().is_ok_and(|shard| shard.contains_key(&id)) {
                let shard = shard.map_err(|file| taken_down.insert(name.clone(), file));
                let shard = shards.entry(name).or_insert(shard.unwrap_or_default());
                shard.remove(&id);
                shard.extend(row.map(|row| (id, row)));
            }
        }
        if !taken_down.is_empty() {
            let last = self
                .aside()
                .await?
                .pop()
                .and_then(|it| it.name.strip_prefix(ASIDE)?.parse::<u32>().ok());
            for (number, file) in (last.map_or(0, u64::from) + 1..).zip(taken_down.into_values()) {
                tree.set(&format!("{ASIDE}{number:010}"), Some(Link::File(file))).await?;
            }
        }
        if shards.is_empty() {
            return Ok(());
        }
        let (mut shards, mut files) = (Vec::from_iter(shards), Vec::new());
        while let Some((name, mut shard)) = shards.pop() {
            let bytes = codec::encode(&shard);
            if bytes.len() > SHARD_BYTES && shard.len() > 1 {
                let middle = *shard.keys().nth(shard.len() / 2).expect("it has two rows");
                shards.push((hex(&middle), shard.split_off(&middle)));
                shards.push((name, shard));
            } else if name == FIRST || !shard.is_empty() {
                files.push((name, tree.keep_file(&bytes)));
            } else {
                tree.set(&name, None).await?;
            }
        }
        tree.set_all(files).await?;
        edit.set_attributes(Some(tree.link().clone()));
        Ok(())
    }

    /// The name of the shard that `id` belongs in, and its rows, or its link if it is taken down. That is no
    /// failure, so that the staff can give up a lost one.
    async fn shard(&self, id: &Id) -> Result<(String, Result<Shard, FileLink>), Error> {
        let Some(Link::Folder(tree)) = self.tree else {
            return Ok((FIRST.into(), Ok(Shard::new())));
        };
        let (id, mut run) = (hex(id), Run::whole(tree));
        let flawed = || Error::Flawed(tree.page, Flaw::Malformed);
        let entry = loop {
            match &*self.reader.shared_page(&run).await? {
                Page::Index(runs) => {
                    run = runs.iter().find(|run| run.covers(&id)).ok_or_else(flawed)?.clone();
                }
                Page::Entries(entries) => break entries.iter().rfind(|it| it.name <= id).cloned(),
            }
        };
        let Some(FolderEntry { name, link: Link::File(file) }) = entry else {
            return Err(flawed());
        };
        Ok((name, self.read(&file).await?.ok_or(file)))
    }

    /// None if it is taken down.
    async fn read(&self, shard: &FileLink) -> Result<Option<Shard>, Error> {
        let flawed =
            || shard.top.first().map_or(Error::Foreign, |top| Error::Flawed(*top, Flaw::Malformed));
        let bytes = Some(shard.bytes).filter(|it| *it <= MOST_SHARD_BYTES).ok_or_else(flawed)?;
        match self.reader.read(shard, 0..bytes).try_collect::<Vec<_>>().await {
            Err(Error::TakenDown(_)) => Ok(None),
            pieces => codec::decode(&pieces?.concat()).map(Some).map_err(|_| flawed()),
        }
    }
}

/// Whether `chunk` is the top page of a tree of attributes, or another of its first pages.
pub(crate) fn is_top(chunk: &[u8]) -> bool {
    match Manifest::decode(chunk) {
        Ok(Manifest::Entries(entries)) => entries.first().is_some_and(|it| it.name == FIRST),
        Ok(Manifest::Index(runs)) => runs.first().is_some_and(|(name, _)| name == FIRST),
        _ => false,
    }
}

fn content(link: &Link) -> Option<&FileLink> {
    if let Link::File(file) = link { Some(file) } else { None }
}

/// A folder's rows lie together, and among them those of each hundred numbered files. So the files that
/// are written or listed at once have few shards.
fn id(path: &str, link: &Link) -> Id {
    let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
    let stem = name.rsplit_once('.').map_or(name, |(stem, _)| stem).as_bytes();
    let hundred = &stem[..stem.len().saturating_sub(2)];
    let mut id = [0; 20];
    id[..4].copy_from_slice(&Hash::of("attributes' folder", &folder).0[..4]);
    id[4..6].copy_from_slice(&Hash::of("attributes' group", &(folder, hundred)).0[..2]);
    id[6..].copy_from_slice(&Hash::of("attributes' row", &(path, content(link))).0[..14]);
    id
}

fn key(path: &str, link: &Link) -> Hash {
    Hash::of("attributes' key", &(path, content(link)))
}

/// With packet number 0 and no header, this is the plain ChaCha20-Poly1305 of RFC 8439.
fn cipher(key: Hash, nonce: [u8; NONCE_LEN]) -> Box<dyn PacketKey> {
    let algorithm = TLS13_CHACHA20_POLY1305_SHA256.tls13().and_then(|suite| suite.quic);
    algorithm.expect("QUIC has this cipher").packet_key(key.0.into(), nonce.into())
}

fn seal(key: Hash, nonce: [u8; NONCE_LEN], value: &[u8]) -> Row {
    let mut text = value.to_vec();
    let tag = cipher(key, nonce).encrypt_in_place(0, &[], &mut text).expect("a row is short");
    (nonce, [&text, tag.as_ref()].concat().into())
}

/// None if the row was not made with `key`, as any publisher can write one.
fn open(key: Hash, (nonce, sealed): Row) -> Option<Bytes> {
    let mut text = sealed.to_vec();
    cipher(key, nonce).decrypt_in_place(0, &[], &mut text).ok().map(Bytes::copy_from_slice)
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod formats {
    use super::*;
    use crate::testing::Memory;
    use crate::versions;

    #[tokio::test]
    async fn a_row_its_tree_and_its_version_are_as_committed() {
        let memory = Memory::new(1024);
        let reader = memory.reader();
        let (mut edit, mut attributes) = (Edit::new(&reader, None), Attributes::of(&reader, None));
        let (path, file) = ("box/page-001.tif", edit.keep_file(b"scan"));
        attributes.set(path, &file, Some(b"a row"));
        attributes.attach_with(&mut edit, |_, _| [7; NONCE_LEN]).await.unwrap();

        let saved = Attributes::of(&reader, Some(&memory.publish("maps", None, &edit)));
        assert_eq!(saved.get(path, &file).await.unwrap().unwrap(), "a row");
        let shard = saved.shard(&id(path, &file)).await.unwrap().1.unwrap();
        assert_eq!(open(key("box/other", &file), shard[&id(path, &file)].clone()), None);
        let mut dated = Edit::new(&reader, None);
        let first = memory.publish("maps", None, &edit);
        dated.set_dating(Some(&first));
        let lines = [
            ("a version's link".into(), hex(&versions::field(&edit, None))),
            (format!("its shard, with `a row` for `scan` at {path}"), hex(&codec::encode(&shard))),
            (
                "the link of a dated version after it".into(),
                hex(&versions::field(&dated, Some(&first))),
            ),
        ];
        sectionstore_fixtures::assert_lines("attributes", lines);
    }

    #[tokio::test]
    async fn a_second_try_at_bringing_rows_back_reads_nothing_again() {
        let memory = Memory::new(1024);
        let reader = Attributes::keeping(&memory.reader());
        let (mut edit, mut attributes) = (Edit::new(&reader, None), Attributes::of(&reader, None));
        let file = edit.keep_file(b"scan");
        edit.set("a", Some(file.clone())).await.unwrap();
        attributes.set("a", &file, Some(b"a row"));
        attributes.attach_to(&mut edit).await.unwrap();
        let (earlier, mut reads) = (memory.publish("maps", None, &edit), Vec::new());
        for _ in 0..2 {
            let none = Attributes::of(&reader, None);
            none.bring_back(earlier.attributes(), "a", &mut edit).await.unwrap();
            reads.push(std::mem::take(&mut memory.state().reads) > 0);
        }
        assert_eq!(reads, [true, false]);
    }

    #[tokio::test]
    async fn a_try_after_a_lost_race_saves_only_the_pages_that_the_winner_has_changed() {
        let memory = Memory::new(32 * 1024);
        let (reader, publisher, saved) = (memory.reader(), memory.publisher(), <_>::default());
        let file = publisher.put_stream(&b"scan"[..]).await.unwrap();
        let draft = async |base: Option<&CollectionVersion>, paths: Vec<String>| {
            let mut edit = Edit::new(&reader, base.map(CollectionVersion::link));
            let mut attributes = Attributes::of(&reader, base);
            for path in paths {
                edit.set(&path, Some(file.clone())).await.unwrap();
                attributes.set(&path, &file, Some(&[7; 500]));
            }
            attributes.attach_to(&mut edit).await.map(|()| edit).unwrap()
        };
        let paths = |name| Vec::from_iter((0..200).map(|box_| format!("box-{box_}/{name}")));
        let mut base = memory.publish("maps", None, &draft(None, paths("a")).await);
        let mut counts = Vec::new();
        for rival in ["x", "y"] {
            let mut edit = draft(Some(&base), paths("b")).await;
            edit.pass_over(&saved);
            counts.push(edit.unsaved().len());
            edit.save_pages(&publisher).await.unwrap();
            base =
                memory.publish("maps", Some(&base), &draft(Some(&base), vec![rival.into()]).await);
        }
        assert!(counts[0] > 20 && counts[1] <= 5, "{counts:?}");
    }

    #[test]
    fn mutants_of_a_shard_give_the_true_row_or_none() {
        let key = Hash([1; 32]);
        let shard = Shard::from([([2; 20], seal(key, [7; NONCE_LEN], b"a row"))]);
        sectionstore_fixtures::mutate(&[codec::encode(&shard)], 20_000, |bytes| {
            let rows = codec::decode::<Shard>(bytes).unwrap_or_default().into_values();
            rows.filter_map(|row| open(key, row)).inspect(|row| assert_eq!(row, "a row")).count()
                > 0
        });
    }
}
