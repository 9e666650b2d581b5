//! What stands between readers and the network: verified chunks in [`memory`] and on [`disk`], and one
//! fetch for all who want the same chunk at once (single-flight).
//!
//! Errors are never cached, and "unavailable" is taken only from a fetch that began after the read did.
//!
//! A fetch is a task that belongs to none of its readers, so one that stalls or leaves holds up
//! nobody. It is cancelled when the last has left.
//!
//! A [`Cache`] is the source for reads that someone waits for. [`background`] has those for reading ahead.

mod allowance;
pub(crate) mod background;
mod chunk_file;
mod disk;
mod memory;

use std::cell::Cell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::hash::Hash;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, UnitWeighter};
use sectionstore_client::{ChunkSource, Error};
use sectionstore_protocol::Address;
use tokio_util::task::AbortOnDropHandle;

use self::allowance::Allowances;
use self::disk::DiskCache;
use self::memory::Memory;
use crate::backlog::{OWNER, owner};
use crate::budget::Budget;
use crate::config::Config;
use crate::metrics::Metrics;

type FetchKey = (Address, ChunkPart);
type Fetch = Shared<BoxFuture<'static, Result<Bytes, Error>>>;

tokio::task_local! {
    /// Set by a read that is waiting for the disk, for [`without_network`].
    static WAITS_FOR_DISK: Cell<bool>;
}

/// What is asked of a chunk.
#[derive(Clone, PartialEq, Eq, Hash)]
enum ChunkPart {
    Whole,
    Range(Range<u32>),
    /// What [`ChunkSource::read_manifest`] gives. These are kept apart, as they are small and save most.
    Manifest,
}

impl ChunkPart {
    /// What `bytes` are, that were read for this.
    fn proved_by(self, bytes: &[u8]) -> Self {
        match self {
            // A range from the start that comes back short has proved that it is the whole chunk.
            Self::Range(range) if range.start == 0 && bytes.len() < range.len() => Self::Whole,
            part => part,
        }
    }
}

/// Why a fetch was begun.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FetchCause {
    Reader,
    ReadAhead,
}

pub(crate) struct Cache {
    tiers: Arc<Tiers>,
    /// Each with the number of its readers.
    fetches: Mutex<HashMap<FetchKey, (Fetch, usize)>>,
}

/// Where chunks come from, the nearest first.
struct Tiers {
    memory: Memory,
    disk: DiskCache,
    network: Arc<dyn ChunkSource>,
    allowances: Allowances,
    budget: Arc<Budget>,
    metrics: Arc<Metrics>,
}

impl Cache {
    pub fn new(
        network: Arc<dyn ChunkSource>,
        config: &Config,
        budget: Arc<Budget>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let bytes = |mib: usize| (mib as u64).saturating_mul(1 << 20);
        let memory = Memory::new(bytes(config.cache_mib));
        let is_on = config.cache_mib > 0 && config.disk_cache_mib > 0;
        let dir = config.cache_dir.as_deref().filter(|_| is_on);
        let disk = DiskCache::open(dir, bytes(config.disk_cache_mib), &metrics);
        budget.note_delay(network.delay());
        let allowances = Allowances::new();
        let tiers = Arc::new(Tiers { memory, disk, network, allowances, budget, metrics });
        Self { tiers, fetches: Mutex::default() }
    }

    /// Deletes what the disk has of `chunk`.
    pub fn purge(&self, chunk: Address) {
        self.tiers.disk.remove(chunk);
    }

    /// Ends once it is known what the disk has from earlier runs.
    pub async fn until_scanned(&self) {
        self.tiers.disk.until_scanned().await;
    }

    /// A read of `chunk` that waits for nothing.
    pub fn whole_from_memory(&self, chunk: Address) -> Option<Bytes> {
        self.hit(&(chunk, ChunkPart::Whole))
    }

    fn hit(&self, key: &FetchKey) -> Option<Bytes> {
        let bytes = self.tiers.take(key)?;
        self.tiers.metrics.hits.inc();
        self.note_read(key, &bytes);
        Some(bytes)
    }

    async fn read_now(&self, key: FetchKey, len: u32) -> Result<Bytes, Error> {
        match self.hit(&key) {
            Some(bytes) => Ok(bytes),
            None => self.fetch_now(&key, len).await.inspect(|bytes| self.note_read(&key, bytes)),
        }
    }

    fn note_read(&self, (chunk, part): &FetchKey, bytes: &Bytes) {
        self.tiers.disk.note_read(&(*chunk, part.clone().proved_by(bytes)), bytes);
    }

    async fn fetch_now(&self, key: &FetchKey, len: u32) -> Result<Bytes, Error> {
        let is_on_disk = self.tiers.disk.has(key);
        let (mut fetch, seat) = self.join(key, len, FetchCause::Reader);
        let fetched = poll_fn(|cx| {
            let poll = fetch.poll_unpin(cx);
            if is_on_disk && poll.is_pending() {
                // Outside an overload nobody is looking.
                WAITS_FOR_DISK.try_with(|waits| waits.set(true)).ok();
            }
            poll
        });
        match fetched.await {
            // It may have been saved since that fetch began. The next begins after this read did.
            Err(Error::Unavailable(_)) if seat.came_late => {
                let (fetch, _seat) = self.join(key, len, FetchCause::Reader);
                fetch.await
            }
            // A reader who joined a fetch under way is the chunk's second, which keeps it in the
            // cache. Or the fetch was reading ahead, and this shows that it was of use.
            Ok(bytes) if seat.came_late => Ok(self.tiers.take(key).unwrap_or(bytes)),
            fetched => fetched,
        }
    }

    /// The fetch that is under way for `key`, or a new one.
    fn join(&self, key: &FetchKey, len: u32, cause: FetchCause) -> (Fetch, FetchReader<'_>) {
        let begin = || {
            let fetch = self.tiers.clone().fetch(key.clone(), len, cause);
            let task = AbortOnDropHandle::new(tokio::spawn(OWNER.scope(owner(), fetch)));
            // It is only cut short while the runtime shuts down.
            task.map(|ended| ended.unwrap_or(Err(Error::Closed))).boxed().shared()
        };
        let mut fetches = self.fetches();
        let (fetch, readers) = fetches.entry(key.clone()).or_insert_with(|| (begin(), 0));
        let came_late = *readers > 0 && fetch.peek().is_none();
        if came_late {
            self.tiers.metrics.merges.inc();
        } else if *readers > 0 {
            // A stalled reader must not keep a result alive for those who come later.
            *fetch = begin();
        }
        *readers += 1;
        (fetch.clone(), FetchReader { cache: self, key: key.clone(), came_late })
    }

    fn fetches(&self) -> MutexGuard<'_, HashMap<FetchKey, (Fetch, usize)>> {
        self.fetches.lock().expect("nothing panics under this lock")
    }
}

impl Tiers {
    /// What memory has for a reader.
    fn take(&self, key: &FetchKey) -> Option<Bytes> {
        self.memory.get(key).or_else(|| {
            let (bytes, used) = self.memory.take_read_ahead(key)?;
            self.metrics.read_ahead_used_bytes.inc_by(used);
            self.allowances.refund(used);
            Some(bytes)
        })
    }

    async fn fetch(
        self: Arc<Self>,
        key: FetchKey,
        len: u32,
        cause: FetchCause,
    ) -> Result<Bytes, Error> {
        // Another fetch may have ended since the reader looked.
        if let Some(bytes) = (cause == FetchCause::Reader).then(|| self.take(&key)).flatten() {
            return Ok(bytes);
        }
        let bytes =
            self.disk.read_or(&key, cause, self.fetch_from_network(&key, len, cause)).await?;
        match (key.1.proved_by(&bytes), cause) {
            (ChunkPart::Whole, FetchCause::ReadAhead) => {
                self.memory.keep_read_ahead(key.0, bytes.clone())
            }
            (part, _) => self.memory.keep((key.0, part), bytes.clone()),
        }
        self.metrics.cache_bytes.set(self.memory.bytes() as i64);
        Ok(bytes)
    }

    async fn fetch_from_network(
        &self,
        key: &FetchKey,
        len: u32,
        cause: FetchCause,
    ) -> Result<Bytes, Error> {
        let read = async {
            self.metrics.misses.inc();
            match key.clone() {
                (address, ChunkPart::Whole) => self.network.read(address, None, len),
                (address, ChunkPart::Range(range)) => self.network.read(address, Some(range), len),
                (address, ChunkPart::Manifest) => self.network.read_manifest(address),
            }
            .await
        };
        let read = read.inspect(|_| self.budget.note_delay(self.network.delay()));
        let bytes = self.budget.fetch(len, read).await?;
        self.metrics.fetched_bytes.inc_by(bytes.len() as u64);
        match cause {
            FetchCause::Reader => self.allowances.earn(bytes.len() as u64),
            FetchCause::ReadAhead => drop(self.metrics.read_ahead_bytes.inc_by(bytes.len() as u64)),
        }
        Ok(bytes)
    }
}

/// Whether this is called within [`without_network`].
pub(crate) fn is_without_network() -> bool {
    WAITS_FOR_DISK.try_with(|_| ()).is_ok()
}

/// Gives `answer` if it waits for nothing but the cache's disk, and none as soon as it does.
pub(crate) async fn without_network<T>(answer: impl Future<Output = T>) -> Option<T> {
    // The runtime must not make it yield for having done much, as that would look like a wait.
    let mut answer = pin!(tokio::task::unconstrained(answer));
    poll_fn(|cx| {
        WAITS_FOR_DISK.sync_scope(Cell::new(false), || match answer.as_mut().poll(cx) {
            Poll::Ready(answer) => Poll::Ready(Some(answer)),
            Poll::Pending if WAITS_FOR_DISK.with(Cell::get) => Poll::Pending,
            Poll::Pending => Poll::Ready(None),
        })
    })
    .await
}

/// A table that remembers about the last `items` that were put in it.
pub(crate) fn latest<K: Eq + Hash, V: Clone>(items: usize) -> quick_cache::sync::Cache<K, V> {
    let options = OptionsBuilder::new()
        .weight_capacity(items as u64)
        .estimated_items_capacity(items)
        // By default nearly all of it is kept for what has been asked for twice.
        .hot_allocation(0.05)
        .ghost_allocation(0.0)
        .build()
        .expect("both capacities are set");
    let hasher = DefaultHashBuilder::default();
    quick_cache::sync::Cache::with_options(options, UnitWeighter, hasher, Default::default())
}

/// One reader's place at a fetch.
struct FetchReader<'a> {
    cache: &'a Cache,
    key: FetchKey,
    /// Whether the fetch was under way already.
    came_late: bool,
}

impl Drop for FetchReader<'_> {
    fn drop(&mut self) {
        let mut fetches = self.cache.fetches();
        let (_, readers) = fetches.get_mut(&self.key).expect("a seat keeps its fetch");
        *readers -= 1;
        if *readers == 0 {
            fetches.remove(&self.key);
        }
    }
}

impl ChunkSource for Cache {
    fn chunk_bytes(&self) -> usize {
        self.tiers.network.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(self.read_now((address, range.map_or(ChunkPart::Whole, ChunkPart::Range)), len))
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(self.read_now((address, ChunkPart::Manifest), 0))
    }
}
