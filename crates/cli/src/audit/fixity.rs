//! The report on one link's files, and their checksums.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::audit::{Fixity, Item};
use sectionstore_client::{Error, FileLink, Link, Reader};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use super::SHORTFALLS_SHOWN;
use crate::console::{self, count};

/// Enough to hide the round trips of small files.
const FILES_AT_ONCE: usize = 16;

pub struct Report<'a>(pub Vec<(&'a Item, Fixity)>);

impl Report<'_> {
    pub fn missing(&self) -> usize {
        self.0.iter().filter(|(_, fixity)| *fixity == Fixity::Missing).count()
    }

    pub fn json(&self) -> Value {
        let row = |(item, fixity): &(&Item, Fixity)| {
            let (state, copies) = match fixity {
                Fixity::Sound => ("sound", None),
                Fixity::Short(copies) => ("short", Some(copies)),
                Fixity::Missing => ("missing", None),
            };
            json!({
                "path": name(item), "link": item.link.to_string(), "bytes": item.link.bytes(),
                "state": state, "fewest_copies": copies,
            })
        };
        self.0.iter().map(row).collect()
    }

    pub fn text(&self) -> String {
        let files = self.0.iter().filter(|(item, _)| matches!(item.link, Link::File(_)));
        let sound = files.clone().filter(|(_, fixity)| *fixity == Fixity::Sound).count();
        let mut text = format!("\nFixity: {sound} of {} sound", count(files.count(), "file"));
        let mut unsound = Vec::from_iter(self.0.iter().filter_map(|(item, fixity)| match fixity {
            Fixity::Sound => None,
            Fixity::Short(copies) => Some((*copies, "SHORT", name(item))),
            Fixity::Missing => Some((0, "MISSING", name(item))),
        }));
        unsound.sort();
        for (copies, state, name) in unsound.iter().take(SHORTFALLS_SHOWN) {
            text += &format!("\n  {state} {name:?}: a chunk has copies {copies}");
        }
        if unsound.len() > SHORTFALLS_SHOWN {
            text +=
                &format!("\n  and {} more, which --json lists", unsound.len() - SHORTFALLS_SHOWN);
        }
        text
    }

    /// Reads every file that is not missing, and lists its checksum as `sha256sum` would.
    pub async fn write_checksums(&self, reader: &Reader, to: &Path) -> Result<()> {
        let cannot_write = || format!("cannot write {}", to.display());
        let mut list = BufWriter::new(File::create(to).with_context(cannot_write)?);
        let files = Vec::from_iter(self.0.iter().filter_map(|(item, fixity)| match &item.link {
            Link::File(file) if *fixity != Fixity::Missing => Some((name(item), file)),
            _ => None,
        }));
        let bar = console::progress("reading {bytes} of {total_bytes} {wide_bar} {eta} left");
        bar.set_length(files.iter().map(|(_, file)| file.bytes()).sum());
        let mut sums = stream::iter(files)
            .map(async |(name, file)| (name, file.bytes(), sha256(reader, file).await))
            .buffered(FILES_AT_ONCE);
        while let Some((name, bytes, sum)) = sums.next().await {
            let sum = sum.with_context(|| format!("cannot read {name:?}"))?;
            let escaped = name.replace('\\', "\\\\").replace('\n', "\\n").replace('\r', "\\r");
            let flag = if escaped == name { "" } else { "\\" };
            writeln!(list, "{flag}{sum}  {escaped}").with_context(cannot_write)?;
            bar.inc(bytes);
        }
        list.flush().with_context(cannot_write)
    }
}

/// A folder's ends in a slash. A file that is the link itself is `-`, as on standard input.
fn name(item: &Item) -> String {
    match item.link {
        Link::Folder(_) => format!("{}/", item.path),
        Link::File(_) if item.path.is_empty() => "-".to_owned(),
        Link::File(_) => item.path.clone(),
    }
}

async fn sha256(reader: &Reader, file: &FileLink) -> Result<String, Error> {
    let add = async |sum: Sha256, bytes| Ok(sum.chain_update(bytes));
    let sum = reader.read(file, 0..file.bytes()).try_fold(Sha256::new(), add).await?;
    Ok(data_encoding::HEXLOWER.encode(&sum.finalize()))
}
