//! The fixity of one link: what the count of copies means for each file under it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use futures_util::TryStreamExt;
use sectionstore_protocol::Address;

use super::Copies;
use crate::reader::walk;
use crate::{Entry, Error, Link, Reader};

/// Every file and folder under a link, in the order of their paths.
#[derive(Debug)]
pub struct Inventory(pub Vec<Item>);

/// A file, or a folder's own listing.
#[derive(Debug)]
pub struct Item {
    /// From the link, with `/` between names. The link itself has the empty path.
    pub path: String,
    /// Its own link.
    pub link: Link,
    /// Its chunks, or why its manifests cannot be read. Then what is in a folder is unknown.
    pub chunks: Result<BTreeSet<Address>, Error>,
}

/// How safe an item is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fixity {
    /// Each chunk is on all five of its holders.
    Sound,
    /// Some chunk is not. The worst of those has this many copies.
    Short(usize),
    /// Some chunk has no copy that could be found.
    Missing,
}

impl Inventory {
    /// Reads the manifests under `link`, and goes on past those that cannot be read.
    pub async fn take(reader: &Reader, link: &Link) -> Result<Self, Error> {
        let items = Mutex::new(Vec::new());
        let visit = async |(path, link): (String, Link)| {
            let (chunks, entries) = match outline(reader, &link).await {
                Ok((chunks, entries)) => (Ok(chunks), entries),
                Err(cause @ (Error::Closed | Error::Foreign)) => return Err(cause),
                Err(cause) => (Err(cause), Vec::new()),
            };
            let base = if path.is_empty() { String::new() } else { format!("{path}/") };
            items.lock().expect("nothing panics under it").push(Item { path, link, chunks });
            Ok(entries.into_iter().map(|entry| (base.clone() + &entry.name, entry.link)).collect())
        };
        walk(vec![(String::new(), link.clone())], &visit).await?;
        let mut items = items.into_inner().expect("nothing panics under it");
        items.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(Self(items))
    }

    /// The chunks of all items.
    pub fn chunks(&self) -> BTreeSet<Address> {
        self.0.iter().flat_map(|item| &item.chunks).flatten().copied().collect()
    }

    /// Each item with its fixity, given the `copies` of [`Self::chunks`].
    pub fn judge(&self, copies: &Copies) -> Vec<(&Item, Fixity)> {
        let short: BTreeMap<_, _> = copies.short.iter().map(|s| (s.chunk, s.copies)).collect();
        let judge = |item: &Item| {
            let Ok(chunks) = &item.chunks else { return Fixity::Missing };
            match chunks.iter().filter_map(|chunk| short.get(chunk)).min() {
                None => Fixity::Sound,
                Some(0) => Fixity::Missing,
                Some(fewest) => Fixity::Short(*fewest),
            }
        };
        self.0.iter().map(|item| (item, judge(item))).collect()
    }
}

/// The chunks of one file or of one folder's listing, and the folder's entries.
async fn outline(reader: &Reader, link: &Link) -> Result<(BTreeSet<Address>, Vec<Entry>), Error> {
    let Link::Folder(folder) = link else { return Ok((reader.chunks(link).await?, Vec::new())) };
    let (pages, entries): (_, Vec<_>) = reader.pages(folder).try_collect().await?;
    Ok((pages, entries.concat()))
}
