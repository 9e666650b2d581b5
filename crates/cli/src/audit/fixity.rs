//! The report on one link's files, and their checksums.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::audit::{Copies, Fixity, Inventory, InventoryItem};
use sectionstore_client::mirror::escape;
use sectionstore_client::{Error, FileLink, Link, Reader};
use serde::{Serialize, Serializer};
use serde_json::json;
use sha2::{Digest, Sha256};

use super::SHORTFALLS_SHOWN;
use super::checksums::ChecksumList;
use crate::console::{self, count, note};

/// Enough to hide the round trips of small files.
const FILES_AT_ONCE: usize = 16;

/// It keeps only totals, and goes through the items again for whatever lists them.
pub struct FixityReport<'a> {
    inventory: &'a Inventory,
    copies: &'a Copies,
    /// The files and folders that cannot be read.
    pub missing: usize,
    unsound: usize,
    /// The worst of those, with their names.
    worst: BTreeSet<(Fixity, String)>,
    pub files: usize,
    sound_files: usize,
}

impl Serialize for FixityReport<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.inventory.items(self.copies).map(|item| {
            let (state, copies) = match item.fixity {
                Fixity::Sound => ("sound", None),
                Fixity::Short(copies) => ("short", Some(copies)),
                Fixity::Missing => ("missing", None),
                Fixity::TakenDown => ("taken down", None),
            };
            json!({
                "path": name(&item), "link": item.link.to_string(), "bytes": item.link.bytes(),
                "state": state, "fewest_copies": copies,
            })
        }))
    }
}

impl<'a> FixityReport<'a> {
    pub fn new(inventory: &'a Inventory, copies: &'a Copies) -> Self {
        let (mut missing, mut unsound, mut files, mut sound_files) = (0, 0, 0, 0);
        let mut worst = BTreeSet::new();
        for item in inventory.items(copies) {
            let is_file = usize::from(matches!(item.link, Link::File(_)));
            files += is_file;
            if item.fixity == Fixity::Sound {
                sound_files += is_file;
                continue;
            }
            unsound += 1;
            missing += usize::from(item.fixity == Fixity::Missing);
            worst.insert((item.fixity, name(&item)));
            if worst.len() > SHORTFALLS_SHOWN {
                worst.pop_last();
            }
        }
        Self { inventory, copies, missing, unsound, worst, files, sound_files }
    }

    pub fn text(&self) -> String {
        let mut text =
            format!("\nFixity: {} of {} sound", self.sound_files, count(self.files, "file"));
        for (fixity, name) in &self.worst {
            text += &match fixity {
                Fixity::Short(copies) => format!("\n  SHORT {name:?}: a chunk has copies {copies}"),
                Fixity::TakenDown => format!("\n  TAKEN DOWN {name:?}"),
                _ => format!("\n  MISSING {name:?}: a chunk has copies 0"),
            };
        }
        if let more @ 1.. = self.unsound - self.worst.len() {
            text += &format!("\n  and {more} more, which --json lists");
        }
        text
    }

    /// Reads every file that is not missing, and lists its checksum. What is taken down keeps its line of an earlier list.
    pub async fn write_checksums(&self, reader: &Reader, to: &Path) -> Result<()> {
        let cannot_write = || format!("cannot write {}", to.display());
        let closed = self.inventory.items(self.copies).filter(|it| it.is_taken_down);
        let closed = BTreeSet::from_iter(closed.map(|item| escape(&name(&item))));
        let is_closed = |name: &str| {
            let folders = name.match_indices('/').map(|(at, _)| &name[..=at]);
            folders.chain(["/", name]).any(|it| closed.contains(it))
        };
        let mut list = ChecksumList::begin(to, is_closed).with_context(cannot_write)?;
        ensure!(
            !list.has_earlier || self.missing == 0,
            "{} is left as it was, as files are missing",
            to.display()
        );
        let files = || {
            self.inventory.items(self.copies).filter_map(|item| match (name(&item), item.link) {
                (name, Link::File(file))
                    if item.fixity != Fixity::Missing && !item.is_taken_down =>
                {
                    Some((name, file))
                }
                _ => None,
            })
        };
        let bar = console::progress("reading {bytes} of {total_bytes} {wide_bar} {eta} left");
        bar.set_length(files().map(|(_, file)| file.bytes()).sum());
        let mut sums = stream::iter(files())
            .map(async |(name, file)| (name, file.bytes(), sha256(reader, &file).await))
            .buffered(FILES_AT_ONCE);
        while let Some((name, bytes, sum)) = sums.next().await {
            let sum = sum.with_context(|| format!("cannot read {name:?}"))?;
            list.add(&name, &sum).with_context(cannot_write)?;
            bar.inc(bytes);
        }
        drop(bar);
        if let kept @ 1.. = list.finish().with_context(cannot_write)? {
            let kept = count(kept, "earlier checksum");
            note(format_args!("{} keeps {kept} of what is taken down.", to.display()));
        }
        Ok(())
    }
}

/// A folder's ends in a slash. A file that is the link itself is `-`, as on standard input.
fn name(item: &InventoryItem) -> String {
    match item.link {
        Link::Folder(_) => format!("{}/", item.path),
        Link::File(_) if item.path.is_empty() => "-".to_owned(),
        Link::File(_) if item.path == "-" => "./-".to_owned(),
        Link::File(_) => item.path.clone(),
    }
}

async fn sha256(reader: &Reader, file: &FileLink) -> Result<String, Error> {
    let add = async |sum: Sha256, bytes| Ok(sum.chain_update(bytes));
    let sum = reader.read(file, 0..file.bytes()).try_fold(Sha256::new(), add).await?;
    Ok(data_encoding::HEXLOWER.encode(&sum.finalize()))
}
