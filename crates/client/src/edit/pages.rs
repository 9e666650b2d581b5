//! Changing the entries of one folder, in one pass over the pages that they touch.
//!
//! Pages are packed again from far enough before a change, until one ends where an old one did. So the folder gets the
//! link that `put` would give it.

use std::collections::{BTreeMap, VecDeque};

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_protocol::codec;

use super::Edit;
use crate::folder::{self, Page, Run};
use crate::manifest::Manifest;
use crate::{Error, Flaw, FolderEntry, FolderLink, Link};

/// A folder of 10 million entries has about 50 index pages, which then take one round trip.
const PAGES_AT_ONCE: usize = 64;
/// An edit lists all pages of a folder. So many hold some 300 million entries, and take up to 600 MiB here.
const MOST_PAGES: usize = if cfg!(test) { 100_000 } else { 1_000_000 };

/// Names as they are stored, each with what it is to have. A removal comes alone.
pub(super) type Changes = BTreeMap<String, Option<Link>>;

impl Edit {
    pub(super) async fn set_entries(
        &self,
        folder: FolderLink,
        mut changes: Changes,
    ) -> Result<FolderLink, Error> {
        let Some(first) = changes.keys().next() else { return Ok(folder) };
        let old = self.bottom_row(folder, first).await?;
        let (chunk_bytes, emit) = (self.source.chunk_bytes(), &mut |page| Ok(self.keep(page)));
        let (room, listed) =
            (Manifest::room(chunk_bytes), |run: &Run| (run.first().to_owned(), run.link));
        // The new pages so far, and how many of the old ones they stand for.
        let (mut row, mut done) = (Vec::new(), 0);
        while let Some(name) = changes.keys().next() {
            // Where a page ends depends on all that would have fitted it, and on one entry more.
            let mut changed = page_for(&old, name);
            let (mut loaded, mut before) = (changed + 1, 0);
            while loaded > done && before <= room {
                loaded -= 1;
                let entries = self.entries(&old[loaded]).await?;
                before += entries
                    .iter()
                    .filter(|it| it.name < *name)
                    .map(codec::encoded_len)
                    .sum::<usize>();
            }
            row.extend(old[done..loaded].iter().map(listed));

            let (mut entries, mut waiting) = (Vec::new(), VecDeque::new());
            done = loop {
                let mut bytes: usize = entries.iter().map(codec::encoded_len).sum();
                while bytes <= room {
                    if let Some(entry) = waiting.pop_front() {
                        bytes += codec::encoded_len(&entry);
                        entries.push(entry);
                        continue;
                    }
                    let Some(run) = old.get(loaded) else { break };
                    let later = run.next().map(|next| changes.split_off(next)).unwrap_or_default();
                    let own = std::mem::replace(&mut changes, later);
                    changed = if own.is_empty() { changed } else { loaded };
                    waiting = with_changes(self.entries(run).await?, own);
                    loaded += 1;
                }
                row.push(folder::take_page(&mut entries, chunk_bytes, emit)?);
                tokio::task::yield_now().await;
                let Some(next) = entries.first().map(|entry| &*entry.name) else { break old.len() };
                if let Some(same) = (changed + 1..loaded).find(|page| old[*page].first() == next) {
                    break same;
                }
            };
        }
        row.extend(old[done..].iter().map(listed));
        folder::build_index(row, chunk_bytes, emit)
    }

    /// The folder's pages of entries, unread but for the one that `name` belongs in.
    async fn bottom_row(&self, folder: FolderLink, name: &str) -> Result<Vec<Run>, Error> {
        let (reader, mut row) = (&self.own, vec![Run::whole(folder)]);
        while let Page::Index(_) = reader.page(&row[page_for(&row, name)]).await? {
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
        Ok(row)
    }

    async fn entries(&self, run: &Run) -> Result<Vec<FolderEntry>, Error> {
        match self.own.page(run).await? {
            Page::Entries(entries) => Ok(entries),
            Page::Index(_) => Err(Error::Flawed(run.link.page, Flaw::Malformed)),
        }
    }
}

fn page_for(row: &[Run], name: &str) -> usize {
    row.partition_point(|run| run.first() <= name).saturating_sub(1)
}

fn with_changes(entries: Vec<FolderEntry>, mut changes: Changes) -> VecDeque<FolderEntry> {
    for FolderEntry { name, link } in entries {
        changes.entry(name).or_insert(Some(link));
    }
    changes.into_iter().filter_map(|(name, link)| Some(FolderEntry { name, link: link? })).collect()
}
