//! Fetching what a reader is about to ask for: the next page in a folder, the next part of a file that is
//! read range by range, and the [`folders`] that paths lead through.
//!
//! It begins only once the reader's own bytes have come, and while the network is quiet. How much it may
//! fetch in vain is bounded by the cache's allowances, which real reads fill. This part decides what to spend them on.
//!
//! A run of pages is recognised from the paths that are asked for, and not from who asks. So it
//! works when many readers share one IP address.

mod folders;
mod order;

use std::hash::{BuildHasher, Hash, RandomState};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use quick_cache::sync::Cache as Table;
use sectionstore_client::{FileLink, Link, Reader};
use sectionstore_protocol::io::Source;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout};

pub(crate) use self::folders::Walks;
use self::order::Orders;
use crate::admission::Gate;
use crate::budget::Budget;
use crate::cache::background::Files;
use crate::cache::{Cache, latest};
use crate::content::DECODED_PAGES;
use crate::deny::DenyList;
use crate::place::Location;

/// The most that is read ahead for one request. The rest of a larger page comes while this is sent.
const MOST_BYTES: u64 = 8 << 20;
/// If the network is busy for so long, the reader has come or gone.
const WORTHWHILE_FOR: Duration = Duration::from_secs(10);
/// Nobody looks at a page for less.
const GLANCE: Duration = Duration::from_millis(250);
/// So many pages in a row, each left sooner than [`GLANCE`], show a crawler. A person who leafs
/// through rarely gets there.
const CRAWL_PAGES: u32 = 3;
/// After a first page, it is a guess that the next one is wanted. A source has this many guesses.
const GUESSES: u32 = 16;
/// A source earns this many guesses each time that it does go on from a first page. So guessing
/// goes on if a quarter of the guesses come true.
const GUESSES_PER_TURN: u32 = 4;
/// So many ranges, each starting where the last ended, show that a file is read from front to back.
const SEQUENTIAL_RANGES: u32 = 3;
/// Four minutes of a gateway's planned load.
const REMEMBERED: usize = 1 << 16;
/// What crawlers that own up to it have in their `User-Agent`.
const CRAWLERS: [&str; 3] = ["bot", "crawler", "spider"];

pub(crate) struct ReadAhead {
    files: Arc<Files>,
    reader: Reader,
    orders: Orders,
    deny: Arc<DenyList>,
    gate: Arc<Gate>,
    pub walks: Walks,
    /// By the place of the page that would go on with each.
    page_runs: Table<u64, PageRun>,
    /// By the file and the offset at which each would go on.
    range_runs: Table<u64, RangeRun>,
    guesses_left: Table<Source, u32>,
    /// A path may be long, so only its hash is kept.
    hasher: RandomState,
}

/// A request for a file, which is being answered.
pub(crate) struct FileRead {
    pub place: Location,
    pub file: FileLink,
    pub range: Range<u64>,
    pub source: Source,
    pub asked: Instant,
}

#[derive(Clone, Copy)]
struct PageRun {
    pages: u32,
    /// How many of the latest were asked for without a glance at the one before.
    hurried: u32,
    /// When the last one's bytes were all there.
    delivered: Instant,
}

#[derive(Clone, Copy, Default)]
struct RangeRun {
    ranges: u32,
    bytes: u64,
}

impl ReadAhead {
    pub fn new(
        cache: Arc<Cache>,
        deny: Arc<DenyList>,
        (budget, gate): (Arc<Budget>, Arc<Gate>),
        collection: watch::Receiver<Option<Link>>,
    ) -> Self {
        let files = Arc::new(Files(cache.clone()));
        Self {
            walks: Walks::new(cache, deny.clone(), budget, collection),
            reader: Reader::new(files.clone()).with_decoded_pages(DECODED_PAGES),
            files,
            orders: Orders::new(),
            deny,
            gate,
            page_runs: latest(REMEMBERED),
            range_runs: latest(REMEMBERED),
            guesses_left: latest(REMEMBERED),
            hasher: RandomState::new(),
        }
    }

    /// Takes note of `read`. If there may be something to fetch after it, this gives a sender to tell
    /// when its last byte is there.
    pub fn follow(
        self: &Arc<Self>,
        read: FileRead,
        user_agent: &str,
    ) -> Option<oneshot::Sender<()>> {
        let user_agent = user_agent.to_ascii_lowercase();
        if self.gate.has_queue() || CRAWLERS.iter().any(|word| user_agent.contains(word)) {
            return None;
        }
        let has_path = !read.place.path.is_empty();
        if has_path {
            self.walks.note(&read.place.root);
        }
        let (this, (sender, delivered)) = (self.clone(), oneshot::channel());
        if read.range != (0..read.file.bytes()) {
            let next = self.next_range(&read)?;
            tokio::spawn(async move {
                delivered.await.ok()?;
                this.fetch(&read.place, next, || true).await
            });
        } else {
            let run = has_path.then(|| self.extend_page_run(&read))?;
            tokio::spawn(this.next_page(read, run, delivered));
        }
        Some(sender)
    }

    /// Like TCP's slow start, it reads twice as far ahead as the run is long.
    fn next_range(&self, FileRead { file, range, .. }: &FileRead) -> Option<Range<u64>> {
        let before = self.range_runs.remove(&self.key((file, range.start))).unwrap_or_default().1;
        let bytes = before.bytes.saturating_add(range.end - range.start).min(MOST_BYTES);
        let run = RangeRun { ranges: before.ranges.saturating_add(1), bytes };
        self.range_runs.insert(self.key((file, range.end)), run);
        let end = range.end.saturating_add(MOST_BYTES.min(2 * bytes));
        (run.ranges >= SEQUENTIAL_RANGES).then_some(range.end..end)
    }

    fn extend_page_run(&self, read: &FileRead) -> PageRun {
        let delivered = Instant::now();
        let Some((_, run)) = self.page_runs.remove(&self.key(&read.place)) else {
            return PageRun { pages: 1, hurried: 0, delivered };
        };
        let hurried = if read.asked < run.delivered + GLANCE { run.hurried + 1 } else { 0 };
        if run.pages == 1 && hurried == 0 {
            let left = self.guesses_left.peek(&read.source).unwrap_or(GUESSES);
            self.guesses_left.insert(read.source, GUESSES.min(left + GUESSES_PER_TURN));
        }
        PageRun { pages: run.pages.saturating_add(1), hurried: hurried.min(CRAWL_PAGES), delivered }
    }

    async fn next_page(
        self: Arc<Self>,
        read: FileRead,
        run: PageRun,
        delivered: oneshot::Receiver<()>,
    ) -> Option<()> {
        // This comes first, or a crawler would ask for the next page before it was expected.
        let next = timeout(WORTHWHILE_FOR, self.successor(&read.place)).await.ok()??;
        let key = self.key(&next);
        self.page_runs.insert(key, run);
        delivered.await.ok()?;
        self.page_runs.replace(key, PageRun { delivered: Instant::now(), ..run }, true).ok()?;
        if run.hurried == CRAWL_PAGES {
            return None;
        }
        if run.pages == 1 {
            // A count that two threads race for may be lost.
            let left = self.guesses_left.peek(&read.source).unwrap_or(GUESSES);
            self.guesses_left.insert(read.source, left.checked_sub(1)?);
        }
        self.fetch(&next, 0..MOST_BYTES, || self.page_runs.contains_key(&key)).await
    }

    async fn successor(&self, place: &Location) -> Option<Location> {
        let (folder, name) = place.path.rsplit_once('/').unwrap_or(("", &place.path));
        let at = |path: &str| Location { root: place.root.clone(), path: path.to_owned() };
        let admitted = self.deny.admit(None, &at(folder), &self.reader).await.ok()?;
        let Link::Folder(link) = admitted.link else { return None };
        let next = self.orders.next_file(&admitted.reader, link, name).await.ok()??;
        Some(at(format!("{folder}/{next}").trim_start_matches('/')))
    }

    /// Fetches the chunks that `range` of the file at `place` touches, if it `is_wanted` by then.
    async fn fetch(
        &self,
        place: &Location,
        range: Range<u64>,
        is_wanted: impl Fn() -> bool,
    ) -> Option<()> {
        let prepare = async {
            let admitted = self.deny.admit(None, place, &self.reader).await.ok()?;
            let Link::File(file) = &admitted.link else { return None };
            let spans = admitted.reader.spans(file, range).await.ok()?;
            self.gate.until_quiet().await;
            Some((admitted.reader, spans))
        };
        let (reader, spans) = timeout(WORTHWHILE_FOR, prepare).await.ok()??;
        if is_wanted() && self.files.can_afford(spans.iter().map(|span| span.bytes).sum()) {
            // A failure is left for the reader to meet, if it comes.
            join_all(spans.iter().map(|span| reader.data(span, &(0..u64::MAX)))).await;
        }
        Some(())
    }

    fn key(&self, value: impl Hash) -> u64 {
        self.hasher.hash_one(value)
    }
}
