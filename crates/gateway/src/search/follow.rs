//! Bringing an index up to a link: noting what differs, and then reading what is due, a batch at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::sheets::{TABLE, Table};
use sectionstore_client::{
    Difference, Edit, Error, FileLink, FolderLink, Link, MAX_NESTING, Reader, Unread,
};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::erase::{Covered, ERASE_WITHIN};
use super::home::Home;
use super::index::{Change, Index, Item, State, View, folders_above};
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
/// A batch begins no read after this time, so that a slow one gives hits, and gives up its turn.
const BATCH_TIME: Duration = Duration::from_secs(8);
/// How often whatever waits looks whether it still should.
const LOOK_EVERY: Duration = Duration::from_millis(250);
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
    /// The same for erasing, which must not wait for the network.
    erasures: Semaphore,
    covered: tokio::sync::Mutex<Option<Arc<Covered>>>,
    paced_until: tokio::sync::Mutex<Instant>,
}

/// The one writer of an index.
pub(super) struct Follower {
    index: Arc<Index>,
    /// None for an index in memory.
    home: Option<Arc<Mutex<Home>>>,
    /// The index stops growing there.
    most_bytes: u64,
    /// The edition of the takedowns whose words have left the disk.
    erased: Option<u64>,
    /// Since when erasing has failed.
    failing: Option<Instant>,
    /// Whether someone has searched the index since it fell behind. It then does not wait for quiet, and takes
    /// its turns in the gateway's queue as any bulk reader does.
    pub is_awaited: Arc<AtomicBool>,
}

pub(super) fn second() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl Follower {
    pub fn new(index: Arc<Index>, most_bytes: u64, home: Option<Home>) -> Self {
        let (home, is_awaited) = (home.map(|it| Arc::new(it.into())), Arc::default());
        Self { index, home, most_bytes, erased: None, failing: None, is_awaited }
    }

    /// It begins no batch after `until`. Gives whether more is due. Without a `link` it only obeys the takedowns.
    pub async fn follow(
        &mut self,
        feed: &Feed,
        link: Option<&Link>,
        until: Instant,
    ) -> Result<bool, Problem> {
        let index = self.index.clone();
        if self.at_home(move |home| home.mend(&index)).await? {
            self.erased = None;
        }
        loop {
            let edition = self.obey_takedowns(feed).await?;
            let Some(link) = link else { return Ok(true) };
            let view = self.index.view();
            let is_new = view.link.as_ref() != Some(link);
            let changes = if is_new {
                feed.in_turn(edition, feed.differences(view, link)).await.transpose()?
            } else {
                let (bytes, due) =
                    blocking(move || Ok((view.bytes()?, view.due_by(second(), BATCH.0)?))).await?;
                let is_done = due.is_empty() || bytes >= self.most_bytes;
                let leave = timeout(LOOK_EVERY * 4, feed.until_it_may_read(&self.is_awaited));
                if is_done || Instant::now() >= until || leave.await.is_err() {
                    return Ok(!is_done);
                }
                let read = async { Ok::<_, Problem>(feed.read(due, &self.is_awaited).await) };
                feed.in_turn(edition, read).await.transpose()?
            };
            if let Some((changes, _turn)) = changes {
                // A new version may have put a folder that is taken down in the place of one with the same names.
                if is_new && changes.iter().any(|it| feed.puts_closed_folder(it)) {
                    self.erased = None;
                }
                self.commit(changes, link).await?;
            }
        }
    }

    /// Gives the edition that it has obeyed.
    async fn obey_takedowns(&mut self, feed: &Feed) -> Result<u64, Problem> {
        let covered = feed.covered().await?;
        let (edition, hash) = (covered.edition, covered.hash);
        if self.erased != Some(edition) {
            let (index, covered) = (self.index.clone(), covered.clone());
            if !self.at_home(move |home| Ok(home.has_obeyed(hash))).await? {
                let _turn = feed.erasures.acquire().await;
                if let Err(cause) = in_background(move || covered.erase_from(&index)).await {
                    self.give_up_erasing().await?;
                    return Err(cause);
                }
            }
            self.index.set_obeyed(edition);
            (self.erased, self.failing) = (Some(edition), None);
        }
        if covered.is_current() {
            let note = move |home: &mut Home| {
                home.note_obeyed(hash);
                Ok(())
            };
            self.at_home(note).await?;
        }
        Ok(edition)
    }

    /// Erasing takes room on the disk, and deleting takes none.
    async fn give_up_erasing(&mut self) -> Result<(), Problem> {
        if self.failing.get_or_insert_with(Instant::now).elapsed() >= ERASE_WITHIN {
            warn!("words that are taken down cannot be erased from an index, so it is made anew");
            let index = self.index.clone();
            self.at_home(move |home| home.start_anew(&index)).await?;
        }
        Ok(())
    }

    /// Gives the default for an index in memory.
    async fn at_home<T: Default + Send + 'static>(
        &self,
        work: impl FnOnce(&mut Home) -> tantivy::Result<T> + Send + 'static,
    ) -> Result<T, Problem> {
        let Some(home) = self.home.clone() else { return Ok(T::default()) };
        blocking(move || work(&mut home.lock().expect("nothing panics under this lock"))).await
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
    match cause.unread() {
        Unread::TakenDown => State::TakenDown,
        Unread::Flawed | Unread::Absent => State::Named,
        Unread::Missing(_) | Unread::Unknown => State::Due(second() + RETRY_SECONDS),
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
            erasures: Semaphore::new(2),
            covered: None.into(),
            paced_until: Instant::now().into(),
        }
    }

    pub async fn covered(&self) -> Result<Arc<Covered>, Problem> {
        let (mut last, deny) = (self.covered.lock().await, self.deny.clone());
        match last.as_ref().filter(|it| it.is_current()) {
            Some(covered) => Ok(covered.clone()),
            None => Ok(last.insert(blocking(|| Ok(Covered::now(deny).into())).await?).clone()),
        }
    }

    /// Gives what `work` gives, with the turn in which to commit it. It gives up once the takedowns are no longer of this
    /// `edition`, as erasing must not wait for the network.
    async fn in_turn<T>(
        &self,
        edition: u64,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Option<Result<(T, SemaphorePermit<'_>), Problem>> {
        let work = async {
            let turn = self.batches.acquire().await.map_err(|_| Error::Closed)?;
            Ok((work.await?, turn))
        };
        let change = async {
            while self.deny.edition() == edition {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            done = work => Some(done).filter(|_| self.deny.edition() == edition),
            () = change => None,
        }
    }

    fn puts_closed_folder(&self, change: &Change) -> bool {
        let Change::Put(Item { link: link @ Link::Folder(_), .. }, _) = change else {
            return false;
        };
        self.deny.is_gone(link)
    }

    async fn until_it_may_read(&self, is_awaited: &AtomicBool) {
        while !is_awaited.load(Relaxed)
            && timeout(LOOK_EVERY, self.gate.until_quiet()).await.is_err()
        {}
    }

    /// A burst of reads would stand before a reader's in every queue.
    async fn give_way(&self, is_awaited: &AtomicBool) {
        self.until_it_may_read(is_awaited).await;
        let mut paced_until = self.paced_until.lock().await;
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
        let paths = changes.iter().filter_map(|change| match change {
            Change::Remove(path) => Some(path.as_str()).filter(|it| !it.is_empty()),
            Change::Put(..) => None,
        });
        let above = BTreeSet::from_iter(paths.flat_map(folders_above).map(str::to_owned));
        let (unlisted, above) = blocking(move || Ok((view.unlisted(&above)?, above))).await?;
        // The folders above the changes get their new links. A takedown is known by those, and listing on by the old
        // ones would undo the changes.
        let mut folders = BTreeMap::from_iter(above.into_iter().map(|path| (path, None)));
        folders.extend(unlisted.into_iter().map(|item| (item.path, Some(item.after))));
        // It keeps the pages that many paths share.
        let tree = &Edit::new(&self.unfiltered, Some(new));
        let renew = |(path, after): (String, Option<String>)| async move {
            let link = match tree.get(&path).await {
                Ok(Some(link @ Link::Folder(_))) => link,
                // It was spelt like a folder that is still there.
                Ok(Some(Link::File(_)) | None) | Err(Error::Flawed(..)) => return Ok(None),
                Err(cause) => return Err(cause),
            };
            let state = if after.is_some() { State::Due(0) } else { State::Named };
            Ok(Some(Change::Put(Item { path, link, after: after.unwrap_or_default() }, state)))
        };
        let renewed = stream::iter(folders).map(renew).buffered(READS_AT_ONCE);
        let renewed = Option::<Vec<_>>::from_iter(renewed.try_collect::<Vec<_>>().await?);
        Ok(renewed.map_or_else(anew, |renewed| renewed.into_iter().chain(changes).collect()))
    }

    /// Reads as many of the `due` items as make a batch.
    async fn read(&self, mut due: Vec<Item>, is_awaited: &AtomicBool) -> Vec<Change> {
        let mut bytes = 0;
        due.retain(|Item { path, link, .. }| {
            let fits = bytes < BATCH.1;
            bytes += match link {
                Link::File(file) => file.bytes(),
                _ => link.entries().min(LISTED.0 as u64) * (LISTED.1 + path.len() as u64),
            };
            fits
        });
        let read = async |item: Item| match item.link.clone() {
            link if self.deny.is_denied(&link) => vec![Change::Put(item, State::TakenDown)],
            Link::Folder(folder) => self.list(item, folder).await,
            Link::File(file) => {
                let state = self.text(&item.path, &file).await;
                vec![Change::Put(item, state.unwrap_or_else(|cause| after_failure(&cause)))]
            }
        };
        let paced = stream::iter(due).then(|item| async move {
            self.give_way(is_awaited).await;
            item
        });
        paced
            .take_until(sleep(BATCH_TIME))
            .boxed()
            .map(read)
            .buffer_unordered(READS_AT_ONCE)
            .concat()
            .await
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
            let mut follower = Follower::new(index.clone(), u64::MAX, None);
            follower.follow(&feed, Some(&old), Instant::now()).await.unwrap();
            for _ in 0..batches {
                let due = index.view().due_by(second(), BATCH.0).unwrap();
                follower.commit(feed.read(due, &true.into()).await, &old).await.unwrap();
            }
            let until = Instant::now() + Duration::from_secs(3600);
            assert!(!follower.follow(&feed, Some(&new), until).await.unwrap());
            let view = index.view();
            for (word, path) in [("former", kept), ("latter", corrected)] {
                let (hits, _) = view.find("", &Phrases::parse(word).unwrap(), 10).unwrap();
                let paths = Vec::from_iter(hits.iter().map(|at| view.item(*at).unwrap().0.path));
                assert_eq!(paths, [path], "after {batches} batches");
            }
        }
    }
}
