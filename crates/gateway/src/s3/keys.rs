//! Going through a version's paths in S3's order.
//!
//! A folder is sorted by names, and S3 by whole keys. The two differ where a folder's name begins another:
//! `a.txt` comes after the folder `a`, but before its keys, which begin with `a/`. So an entry waits until the
//! folder's listing has got beyond its key. What is denied or taken down is left out.

use std::collections::BTreeMap;
use std::future::ready;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::{Error, FolderEntry, Link};

use super::refusal::Answer;
use super::snapshot::Snapshot;
use crate::deny::Admitted;

/// Which keys a listing is for.
#[derive(Clone, Copy)]
pub(super) struct Selection<'a> {
    pub prefix: &'a str,
    /// Empty if there is none.
    pub delimiter: &'a str,
    pub after: &'a str,
}

impl Selection<'_> {
    /// The common prefix that stands for `key`.
    pub fn group<'k>(&self, key: &'k str) -> Option<&'k str> {
        let rest = key.strip_prefix(self.prefix).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.prefix.len() + rest.find(self.delimiter)? + self.delimiter.len()])
    }
}

pub(super) struct Keys<'a> {
    snapshot: &'a Snapshot<'a>,
    selection: Selection<'a>,
    /// No key before this is wanted.
    from: String,
    /// The folders that are open, the innermost last.
    levels: Vec<Level>,
    /// The key of the folder that is to be opened next.
    entering: Option<String>,
}

struct Level {
    /// The folder's own key, with its slash.
    key: String,
    admitted: Admitted,
    entries: BoxStream<'static, Result<FolderEntry, Error>>,
    /// The last name that `entries` has given. None once it has ended.
    reached: Option<String>,
    /// By their keys within the folder.
    waiting: BTreeMap<String, FolderEntry>,
}

impl<'a> Keys<'a> {
    pub fn new(snapshot: &'a Snapshot<'a>, selection: Selection<'a>) -> Self {
        let from = format!("{}\0", selection.after).max(selection.prefix.to_owned());
        let entering = snapshot.version.as_ref().map(|_| String::new());
        Self { snapshot, selection, from, levels: Vec::new(), entering }
    }

    /// The next file or folder with its link, or the next common prefix.
    pub async fn next(&mut self) -> Answer<Option<(String, Option<Link>)>> {
        let Selection { prefix, after, .. } = self.selection;
        loop {
            if let Some(key) = self.entering.take() {
                let level = Level::open(self.snapshot, key, &self.from).await?;
                self.levels.extend(level);
            }
            tokio::task::consume_budget().await;
            let Some(level) = self.levels.last_mut() else { return Ok(None) };
            let Some((key, entry)) = level.next().await? else {
                self.levels.pop();
                continue;
            };
            let is_folder = matches!(entry.link, Link::Folder(_));
            if key >= self.from && !key.starts_with(prefix) {
                return Ok(None);
            } else if key < self.from && !(is_folder && self.from.starts_with(&key))
                || !level.admitted.serves(&entry).await?
            {
                continue;
            }
            if let Some(group) = self.selection.group(&key) {
                // Other entries may be in the group too, so the walk begins again beyond the longest name.
                if !is_folder || group != key {
                    self.from = format!("{group}{}", char::MAX.to_string().repeat(64));
                    (self.levels, self.entering) = (Vec::new(), Some(String::new()));
                }
                if group > after {
                    return Ok(Some((group.to_owned(), None)));
                }
                continue;
            }
            self.entering = is_folder.then(|| key.clone());
            if key >= self.from {
                return Ok(Some((key, Some(entry.link))));
            }
        }
    }
}

impl Level {
    /// Opens the folder with this `key` at the first entry that may lead to `from` or beyond.
    async fn open(snapshot: &Snapshot<'_>, key: String, from: &str) -> Answer<Option<Self>> {
        let admitted = snapshot.admit(key.trim_end_matches('/')).await?;
        let Link::Folder(folder) = admitted.link else { return Ok(None) };
        let start =
            from.strip_prefix(&key).and_then(|rest| rest.split('/').next()).unwrap_or_default();
        let mut waiting = BTreeMap::new();
        // These names come no later than `start`, and their keys may.
        for end in 1..=start.len().min(255) {
            if start.as_bytes().get(end).is_none_or(|next| *next < b'/')
                && let Some(entry) = or_none(admitted.reader.find(folder, &start[..end]).await)?
                && entry.name == start[..end]
            {
                waiting.insert(key_of(&entry), entry);
            }
        }
        // A folder that has changed may share only some of its pages with a denied one.
        let entries = admitted.reader.list_after(&folder, start);
        let entries = entries.filter_map(|it| ready(or_none(it.map(Some)).transpose())).boxed();
        Ok(Some(Self { key, admitted, entries, reached: Some(start.to_owned()), waiting }))
    }

    async fn next(&mut self) -> Result<Option<(String, FolderEntry)>, Error> {
        while let Some(reached) = &self.reached
            && self.waiting.keys().next().is_none_or(|first| first > reached)
        {
            let entry = self.entries.try_next().await?;
            self.reached = entry.as_ref().map(|entry| entry.name.clone());
            self.waiting.extend(entry.map(|entry| (key_of(&entry), entry)));
        }
        Ok(self.waiting.pop_first().map(|(key, entry)| (format!("{}{key}", self.key), entry)))
    }
}

/// None for what lies in a page that is taken down.
fn or_none<T>(found: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    if matches!(found, Err(Error::TakenDown(_))) { Ok(None) } else { found }
}

fn key_of(FolderEntry { name, link }: &FolderEntry) -> String {
    if let Link::Folder(_) = link { format!("{name}/") } else { name.clone() }
}
