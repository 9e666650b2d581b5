//! What an audit is about, in words that a funder can read.

use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use futures_util::{StreamExt, stream};
use jiff::Timestamp;
use sectionstore_client::{Client, CollectionVersion, Link, NetworkScan};
use sectionstore_protocol::Address;
use serde::Serialize;

use super::record::{Record, date};
use crate::console::count;

const READ_AT_ONCE: usize = 64;
/// A record that is lost must not hold the audit up, which names it anyway.
const READ_WITHIN: Duration = Duration::from_secs(10);

/// A version of a collection, a part of one, or a link.
#[derive(Serialize)]
pub struct Subject {
    name: Option<String>,
    version: Option<u64>,
    /// By the publisher's clock.
    published: Option<String>,
    path: String,
    link: String,
    /// Only an audit of a link counts the files apart from the folders.
    pub files: Option<usize>,
    items: u64,
    bytes: u64,
    /// Whether it is newer than the round, which then has not checked all of it.
    #[serde(rename = "later_than_audit")]
    is_later: bool,
}

impl Subject {
    /// `link` is at `path` in `version`.
    pub fn new(version: Option<&CollectionVersion>, path: &str, link: &Link) -> Self {
        Self {
            name: version.map(|it| it.name().to_string()),
            version: version.map(CollectionVersion::number),
            published: version
                .and_then(|it| Timestamp::from_second(it.time() as i64).ok())
                .map(date),
            path: path.to_owned(),
            link: link.to_string(),
            files: None,
            items: link.entries(),
            bytes: link.bytes(),
            is_later: false,
        }
    }

    /// The record of each collection's newest version.
    pub fn heads(scan: &NetworkScan) -> impl Iterator<Item = Address> {
        scan.sections.iter().flat_map(|section| section.collections()).map(|(_, head)| head.record)
    }

    /// The newest version of each collection, for an audit that may resume the round of a `record`.
    pub async fn all(client: &Client, scan: &NetworkScan, record: Option<&Record>) -> Vec<Self> {
        let reader = client.reader();
        let reads = stream::iter(Self::heads(scan)).map(|head| reader.version(head));
        let read = reads.buffer_unordered(READ_AT_ONCE).take_until(tokio::time::sleep(READ_WITHIN));
        let subject = |version: CollectionVersion| Self {
            is_later: record.is_some_and(|it| !it.heads.contains(&version.address().to_string())),
            ..Self::new(Some(&version), "", version.link())
        };
        let mut all =
            Vec::from_iter(read.collect::<Vec<_>>().await.into_iter().flatten().map(subject));
        all.sort_by(|a, b| a.name.cmp(&b.name));
        all
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match (&self.name, self.version) {
            (Some(name), Some(number)) => write!(f, "Collection: {name}, version {number}")?,
            _ => write!(f, "Record: given by its link")?,
        }
        self.published.iter().try_for_each(|date| write!(f, " of {date}"))?;
        if self.name.is_some() && !self.path.is_empty() {
            write!(f, ", only {:?}", self.path)?;
        }
        if self.is_later {
            write!(f, ", which is later than this audit's beginning, and NOT wholly checked")?;
        }
        let held = match (self.files, self.items) {
            (Some(files), _) => count(files, "file"),
            (None, 1) => "1 file or folder".to_owned(),
            (None, items) => format!("{items} files and folders"),
        };
        writeln!(f, "\n  {held}, {} ({} bytes)\n  {}", ByteSize(self.bytes), self.bytes, self.link)
    }
}
