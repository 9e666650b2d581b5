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

use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::TryStreamExt;
use sectionstore_protocol::{Hash, codec};

use crate::folder::{Page, Run};
use crate::manifest::Manifest;
use crate::{CollectionVersion, Edit, Error, FileLink, Flaw, FolderEntry, Link, Reader, versions};

/// The first shard's name. It comes before every id, and tells the tree from a record.
const FIRST: &str = "\u{1}attributes";
/// A larger shard is halved. Each change saves a whole shard again, and a listing reads one for about 60 files.
const SHARD_BYTES: usize = 8 * 1024;
/// No shard that was made here is larger, as a row comes from one request's headers.
const MOST_SHARD_BYTES: u64 = 128 * 1024;

type Id = [u8; 20];
/// Each row is a nonce and what is encrypted with it.
type Shard = BTreeMap<Id, (u64, Bytes)>;

/// A version's attributes, with changes that have not been saved.
pub struct Attributes {
    reader: Reader,
    tree: Option<Link>,
    changes: BTreeMap<Id, Option<(u64, Bytes)>>,
}

impl Attributes {
    /// Those of `version`, or none.
    pub fn of(reader: &Reader, version: Option<&CollectionVersion>) -> Self {
        let tree = version.and_then(CollectionVersion::attributes).cloned();
        Self { reader: reader.clone(), tree, changes: BTreeMap::new() }
    }

    /// What has been set for `link` at `path`. A folder keeps its attributes whatever is in it.
    pub async fn get(&self, path: &str, link: &Link) -> Result<Option<Bytes>, Error> {
        let id = id(path, link);
        let row = match self.changes.get(&id) {
            Some(row) => row.clone(),
            None => self.shard(&id).await?.1.remove(&id),
        };
        Ok(row.map(|(nonce, sealed)| cipher(path, link, nonce, &sealed)))
    }

    /// Sets or removes that.
    pub fn set(&mut self, path: &str, link: &Link, value: Option<&[u8]>) {
        let nonce = versions::now();
        self.changes.insert(id(path, link), value.map(|it| (nonce, cipher(path, link, nonce, it))));
    }

    /// Makes these the attributes that `edit` is published with.
    pub async fn attach_to(self, edit: &mut Edit) -> Result<(), Error> {
        let mut shards = BTreeMap::new();
        for (id, row) in &self.changes {
            let (name, shard) = self.shard(id).await?;
            match row {
                Some(row) => drop(shards.entry(name).or_insert(shard).insert(*id, row.clone())),
                None if shard.contains_key(id) => {
                    drop(shards.entry(name).or_insert(shard).remove(id))
                }
                None => {}
            }
        }
        let (mut shards, mut tree) = (Vec::from_iter(shards), edit.beside(self.tree.as_ref()));
        while let Some((name, mut shard)) = shards.pop() {
            let bytes = codec::encode(&shard);
            if bytes.len() > SHARD_BYTES && shard.len() > 1 {
                let middle = *shard.keys().nth(shard.len() / 2).expect("it has two rows");
                shards.push((hex(&middle), shard.split_off(&middle)));
                shards.push((name, shard));
            } else {
                let file = (name == FIRST || !shard.is_empty()).then(|| tree.keep_file(&bytes));
                tree.set(&name, file).await?;
                edit.set_attributes(Some(tree.link().clone()));
            }
        }
        Ok(())
    }

    /// The shard that `id` belongs in, and its name. One that is taken down is empty, so that the staff can
    /// give up a lost one.
    async fn shard(&self, id: &Id) -> Result<(String, Shard), Error> {
        let Some(Link::Folder(tree)) = self.tree else { return Ok((FIRST.into(), Shard::new())) };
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
        let entry = entry.filter(|entry| entry.link.bytes() <= MOST_SHARD_BYTES);
        let Some(FolderEntry { name, link: Link::File(file) }) = entry else {
            return Err(flawed());
        };
        match self.reader.read(&file, 0..file.bytes).try_collect::<Vec<_>>().await {
            Err(Error::TakenDown(_)) => Ok((name, Shard::new())),
            pieces => Ok((name, codec::decode(&pieces?.concat()).map_err(|_| flawed())?)),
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

/// Encrypts or decrypts, with BLAKE3 in counter mode.
fn cipher(path: &str, link: &Link, nonce: u64, text: &[u8]) -> Bytes {
    let key = Hash::of("attributes' key", &(path, content(link), nonce));
    let stream = (0u64..).flat_map(|block| Hash::of("attributes' stream", &(key, block)).0);
    stream.zip(text).map(|(a, b)| a ^ b).collect()
}

fn hex(id: &Id) -> String {
    id.map(|byte| format!("{byte:02x}")).concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Memory;

    #[tokio::test]
    async fn the_formats_of_a_row_its_tree_and_its_version_are_the_committed_ones() {
        let reader = Memory::new(1024).reader();
        let (mut edit, mut attributes) = (Edit::new(&reader, None), Attributes::of(&reader, None));
        let (path, file) = ("box/page-001.tif", edit.keep_file(b"scan"));
        attributes.changes.insert(id(path, &file), Some((7, cipher(path, &file, 7, &[1; 40]))));
        attributes.attach_to(&mut edit).await.unwrap();
        let field =
            String::from_iter(versions::field(&edit, None).iter().map(|it| format!("{it:02x}")));
        sectionstore_fixtures::assert_lines("attributes", [("a version's link".into(), field)]);
    }
}
