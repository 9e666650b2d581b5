//! Bringing an index up to a link: noting what differs, and then reading what is due, a batch at a time.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::sheets::{TABLE, Table};
use sectionstore_client::{
    Difference, Edit, Error, FileLink, FolderLink, Link, MAX_NESTING, Reader,
};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::home::Home;
use super::index::{Change, Index, Item, State, View};
use super::text::Format;
use super::{Unsearched, blocking, in_background, paths};
use crate::admission::Gate;
use crate::budget::Budget;
use crate::content::media::{self, SNIFF_BYTES};
use crate::deny::DenyList;
use crate::place::join;
use crate::problem::Problem;

/// A longer file is found only by its path.
const MOST_TEXT_BYTES: u64 = 16 << 20;
const SMALL_BYTES: u64 = 256 << 10;
/// A commit takes some ten syncs, so it is for up to so many items, or so many bytes.
const BATCH: (usize, u64) = (8192, 32 << 20);
/// The entries of one folder that a batch lists, and what each takes in memory beside its folder's path.
const LISTED: (usize, u64) = (8192, 400);
/// Beyond so many, which take about 100 MiB, the index is made anew.
const MOST_DIFFERENCES: u64 = 500_000;
const READS_AT_ONCE: usize = 64;
/// The pause between reads once a reader has been seen, and for how long that is kept up.
const PACE: (Duration, Duration) = (Duration::from_millis(8), Duration::from_secs(1));
/// For what no node has given.
const RETRY_SECONDS: u64 = 10;

/// What all indexes are fed from.
pub(super) struct Feed {
    /// It goes past the cache, where a text that is read once would only push out what readers want.
    reader: Reader,
    unfiltered: Reader,
    pub deny: Arc<DenyList>,
    budget: Arc<Budget>,
    gate: Arc<Gate>,
    /// Bounds the memory of all indexing.
    batches: Semaphore,
    paced_until: tokio::sync::Mutex<Instant>,
}

/// The one writer of an index.
pub(super) struct Follower {
    pub index: Arc<Index>,
    /// None for an index in memory.
    pub home: Option<Arc<Mutex<Home>>>,
    /// The index stops growing there.
    pub most_bytes: u64,
    /// The edition of the takedowns whose words have left the disk.
    pub erased: Option<u64>,
}

pub(super) fn second() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl Follower {
    /// It begins no batch after `until`. Gives whether more is due.
    pub async fn follow(
        &mut self,
        feed: &Feed,
        link: &Link,
        until: Instant,
    ) -> Result<bool, Problem> {
        if let (Some(home), index) = (self.home.clone(), self.index.clone())
            && blocking(move || home.lock().expect("nothing panics under this lock").mend(&index))
                .await?
        {
            self.erased = None;
        }
        if self.index.view().link.as_ref() != Some(link) {
            let _turn = feed.batches.acquire().await;
            self.commit(feed.differences(self.index.view(), link).await?, link).await?;
        }
        self.obey_takedowns(feed, link).await?;
        loop {
            let view = self.index.view();
            let (bytes, due) =
                blocking(move || Ok((view.bytes()?, view.due_by(second(), BATCH.0)?))).await?;
            let is_done = due.is_empty() || bytes >= self.most_bytes;
            if is_done || Instant::now() >= until {
                return Ok(!is_done);
            }
            let _turn = feed.batches.acquire().await;
            self.commit(feed.read(due).await, link).await?;
        }
    }

    /// Erases the words and the names in what has been taken down, and has what is back read again.
    async fn obey_takedowns(&mut self, feed: &Feed, link: &Link) -> Result<(), Problem> {
        let (deny, edition) = (feed.deny.clone(), Some(feed.deny.edition()));
        if self.erased == edition {
            return Ok(());
        }
        let (index, link, list) = (self.index.clone(), link.clone(), deny.clone());
        let (view, chunks) = (index.view(), blocking(move || Ok(list.covered())).await?);
        let (folders, chunks) = blocking(move || Ok((view.folders_with(&chunks)?, chunks))).await?;
        let closed = feed.closed_among(folders, &link).await;
        in_background(move || {
            let view = index.view();
            let back = view.taken_down()?.into_iter().filter(|it| !deny.is_gone(&it.link));
            let mut changes = Vec::from_iter(back.map(|item| Change::Put(item, State::Due(0))));
            let denied = view.read_from(&chunks)?.into_iter().filter(|it| deny.is_denied(&it.link));
            let gone = denied.chain(view.read_from(&deny.withdrawn())?);
            changes.extend(gone.map(|item| Change::Put(item, State::TakenDown)));
            for item in closed {
                changes.extend([
                    Change::Remove(item.path.clone()),
                    Change::Put(item, State::TakenDown),
                ]);
            }
            if !changes.is_empty() {
                index.commit(changes, &link)?;
            }
            index.look_again(edition)?;
            if chunks.is_empty() { Ok(()) } else { index.erase() }
        })
        .await?;
        self.erased = edition;
        Ok(())
    }

    async fn commit(&self, changes: Vec<Change>, link: &Link) -> Result<(), Problem> {
        let (index, link) = (self.index.clone(), link.clone());
        in_background(move || index.commit(changes, &link)).await
    }
}

fn new_item(path: String, link: Link) -> Change {
    let state = match &link {
        Link::File(file) if file.bytes() == 0 => State::Named,
        // A master stands for the pictures that are made of it.
        Link::File(_)
            if paths::is_note(&path) || paths::is_made(&path) && !Format::may_be_at(&path) =>
        {
            State::Named
        }
        Link::File(_) if !Format::may_be_at(&path) => unsearched(&path, &[]),
        // No reader gets into it.
        Link::Folder(_) if path.split('/').count() >= MAX_NESTING as usize => State::Named,
        _ => State::Due(0),
    };
    Change::Put(Item { path, link, after: String::new() }, state)
}

/// For a file that is no text, and begins with `start`.
fn unsearched(path: &str, start: &[u8]) -> State {
    State::Unsearched(Unsearched::of(media::kind(media::by_name(path), start)))
}

fn after_failure(cause: &Error) -> State {
    match cause {
        Error::TakenDown(_) => State::TakenDown,
        Error::Flawed(..) => State::Named,
        _ => State::Due(second() + RETRY_SECONDS),
    }
}

impl Feed {
    pub fn new(
        reader: Reader,
        deny: Arc<DenyList>,
        (budget, gate): (Arc<Budget>, Arc<Gate>),
    ) -> Self {
        let (list, unfiltered) = (deny.clone(), reader.clone());
        let reader = reader.with_filter(move |chunk| list.check_withdrawn(chunk));
        Self {
            reader,
            unfiltered,
            deny,
            budget,
            gate,
            batches: Semaphore::new(2),
            paced_until: Instant::now().into(),
        }
    }

    /// A burst of reads would stand before a reader's in every queue.
    async fn give_way(&self) {
        let mut paced_until = self.paced_until.lock().await;
        self.gate.until_quiet().await;
        if self.budget.leased_bytes() > 0 {
            *paced_until = Instant::now() + PACE.1;
        }
        if Instant::now() < *paced_until {
            sleep(PACE.0).await;
        }
    }

    async fn differences(&self, view: View, new: &Link) -> Result<Vec<Change>, Problem> {
        let anew = || vec![Change::Remove(String::new()), new_item(String::new(), new.clone())];
        let (Some(old), changes) = (&view.link, Mutex::new(Vec::new())) else { return Ok(anew()) };
        let found = |Difference { path, new, .. }| {
            let mut changes = changes.lock().expect("nothing panics under this lock");
            changes.push(Change::Remove(path.clone()));
            changes.extend(new.map(|link| new_item(path, link)));
        };
        let deny = self.deny.clone();
        // It opens no page of a denied folder. What it passes over is listed anew.
        let reader = self.unfiltered.clone().with_filter(move |chunk| deny.check(chunk));
        let changes = match reader.diff_as_stored(old, new, MOST_DIFFERENCES, &found).await {
            Ok(()) => changes.into_inner().expect("nothing panics under this lock"),
            Err(Error::TooDifferent(_) | Error::Flawed(..)) => return Ok(anew()),
            Err(cause) => return Err(cause.into()),
        };
        let (unlisted, changes) = blocking(move || {
            let paths = changes.iter().filter_map(|change| match change {
                Change::Remove(path) => Some(path.as_str()),
                Change::Put(..) => None,
            });
            Ok((view.unlisted_above(paths)?, changes))
        })
        .await?;
        // Listing on by their old links would undo the changes.
        let mut renewed = Vec::new();
        for item in unlisted {
            let link = match self.unfiltered.resolve(new, &item.path).await {
                Ok(link @ Link::Folder(_)) => link,
                // It was spelt like a folder that is still there.
                Ok(Link::File(_)) | Err(Error::NoSuchPath(_) | Error::Flawed(..)) => {
                    return Ok(anew());
                }
                Err(cause) => return Err(cause.into()),
            };
            renewed.push(Change::Put(Item { link, ..item }, State::Due(0)));
        }
        renewed.extend(changes);
        Ok(renewed)
    }

    /// The outermost of those `folders` of `top` that are taken down. The index cannot tell, as it keeps a folder's
    /// first link.
    async fn closed_among(&self, folders: BTreeSet<String>, top: &Link) -> Vec<Item> {
        // It keeps the pages that many paths share.
        let tree = &Edit::new(&self.reader, Some(top));
        let look = |path: String| async move {
            let Ok(Some(Link::Folder(folder))) = tree.get(&path).await else { return None };
            let (link, after) = (Link::Folder(folder), String::new());
            self.deny.is_gone(&link).then_some(Item { path, link, after })
        };
        let looks = stream::iter(folders).map(look).buffer_unordered(READS_AT_ONCE);
        looks.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    /// Reads as many of the `due` items as make a batch.
    async fn read(&self, mut due: Vec<Item>) -> Vec<Change> {
        let mut bytes = 0;
        due.retain(|Item { path, link, .. }| {
            let fits = bytes < BATCH.1;
            bytes += match link {
                Link::File(file) => file.bytes(),
                _ => link.entries().min(LISTED.0 as u64) * (LISTED.1 + path.len() as u64),
            };
            fits
        });
        let read = async |item: Item| {
            self.give_way().await;
            match item.link.clone() {
                link if self.deny.is_denied(&link) => vec![Change::Put(item, State::TakenDown)],
                Link::Folder(folder) => self.list(item, folder).await,
                Link::File(file) => {
                    let state = self.text(&item.path, &file).await;
                    vec![Change::Put(item, state.unwrap_or_else(|cause| after_failure(&cause)))]
                }
            }
        };
        stream::iter(due).map(read).buffer_unordered(READS_AT_ONCE).concat().await
    }

    async fn list(&self, mut item: Item, folder: FolderLink) -> Vec<Change> {
        let after = item.after.strip_prefix('/');
        let (mut has_gap, mut after) = (after.is_some(), after.unwrap_or(&item.after).to_owned());
        let (mut entries, mut changes) = (self.reader.list_after(&folder, &after), Vec::new());
        let state = loop {
            match entries.try_next().await {
                Ok(Some(_)) if changes.len() == LISTED.0 => break State::Due(0),
                Ok(Some(entry)) => {
                    changes.push(new_item(join(&item.path, &entry.name), entry.link));
                    after = entry.name;
                }
                Ok(None) if has_gap => {
                    // It is listed from its start once the takedowns have changed.
                    (has_gap, after) = (false, String::new());
                    break State::TakenDown;
                }
                Ok(None) => {
                    after.clear();
                    break State::Named;
                }
                Err(Error::TakenDown(_)) => has_gap = true,
                Err(cause) => break after_failure(&cause),
            }
            tokio::task::coop::consume_budget().await;
        };
        item.after = if has_gap { format!("/{after}") } else { after };
        changes.push(Change::Put(item, state));
        changes
    }

    async fn text(&self, path: &str, file: &FileLink) -> Result<State, Error> {
        let start = |bytes: u64| {
            self.reader.read(file, 0..bytes.min(file.bytes())).map_ok(Vec::from).try_concat()
        };
        // A small file takes one read.
        let first =
            start(if file.bytes() <= SMALL_BYTES { SMALL_BYTES } else { SNIFF_BYTES }).await?;
        let Some(format) = Format::of(path, &first) else { return Ok(unsearched(path, &first)) };
        if file.bytes() > MOST_TEXT_BYTES {
            return Ok(State::TooLong);
        }
        let chunks = self.reader.chunks(&Link::File(file.clone())).await?.into_iter().collect();
        let bytes = if file.bytes() <= SMALL_BYTES { first } else { start(u64::MAX).await? };
        // Its words are those of its columns and paths, and the labels of sheets that may be taken down.
        if path.rsplit('/').next() == Some(TABLE) && Table::is_meant(&bytes) {
            return Ok(State::Named);
        }
        Ok(State::Read { format, bytes, chunks })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use sectionstore_client::testing::Memory;

    use super::super::words::Phrases;
    use super::*;

    #[tokio::test]
    async fn equal_hits_have_one_order_however_they_were_read() {
        let link = Memory::new(1 << 16).save_folder([]);
        let hits = |numbers: Vec<u8>| {
            let index = Index::in_memory("").unwrap();
            let cards = numbers.iter().map(|it| new_item(format!("card {it}"), link.clone()));
            index.commit(cards.collect(), &link).unwrap();
            let view = index.view();
            let (hits, _) = view.find("", &Phrases::parse("card").unwrap(), 50).unwrap();
            Vec::from_iter(hits.iter().map(|at| view.item(*at).unwrap().0.path))
        };
        let first = hits((0..150).collect());
        assert_eq!((first.len(), &first), (50, &hits((0..150).rev().collect())));
    }

    #[tokio::test]
    async fn a_version_may_come_at_any_step_of_indexing_the_last() {
        change_while_indexing(["a/b/corrected.txt", "a/b/removed.txt", "a/kept.txt"]).await;
    }

    #[tokio::test]
    async fn it_may_remove_a_folder_whose_twin_changes() {
        change_while_indexing([
            "\u{fc}/b/corrected.txt",
            "u\u{308}/b/removed.txt",
            "u\u{308}/kept.txt",
        ])
        .await;
    }

    async fn change_while_indexing([corrected, removed, kept]: [&str; 3]) {
        let (memory, dir) = (Memory::new(1 << 16), tempfile::tempdir().unwrap());
        let save = async || memory.publisher().put(dir.path(), |_| {}).await.unwrap();
        for path in [corrected, removed, kept].map(|it| dir.path().join(it)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "former").unwrap();
        }
        let old = save().await;
        fs::write(dir.path().join(corrected), "latter").unwrap();
        fs::remove_file(dir.path().join(removed)).unwrap();
        // Only if that has emptied it.
        fs::remove_dir(dir.path().join(removed).parent().unwrap()).ok();
        let new = save().await;

        let budget = Arc::new(Budget::new(64));
        let gate = Gate::new(memory.clone(), budget.clone(), crate::metrics::Metrics::new().into());
        let feed = Feed::new(memory.reader(), Arc::default(), (budget, gate.into()));
        for batches in 0..5 {
            let index = Arc::new(Index::in_memory("").unwrap());
            let mut follower =
                Follower { index: index.clone(), home: None, most_bytes: u64::MAX, erased: None };
            follower.follow(&feed, &old, Instant::now()).await.unwrap();
            for _ in 0..batches {
                let due = index.view().due_by(second(), BATCH.0).unwrap();
                follower.commit(feed.read(due).await, &old).await.unwrap();
            }
            let until = Instant::now() + Duration::from_secs(3600);
            assert!(!follower.follow(&feed, &new, until).await.unwrap());
            let view = index.view();
            for (word, path) in [("former", kept), ("latter", corrected)] {
                let (hits, _) = view.find("", &Phrases::parse(word).unwrap(), 10).unwrap();
                let paths = Vec::from_iter(hits.iter().map(|at| view.item(*at).unwrap().0.path));
                assert_eq!(paths, [path], "after {batches} batches");
            }
        }
    }
}
