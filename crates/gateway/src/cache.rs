//! What stands between readers and the network: a cache of verified chunks, and one fetch for all
//! who want the same chunk at once.
//!
//! A full cache takes a new chunk only on probation, so a crawler that reads everything once does
//! not push out what is popular. Errors are never cached, and "unavailable" is taken only from a fetch
//! that began after the read did.
//!
//! A fetch is a task that belongs to none of its readers, so one that stalls or leaves holds up
//! nobody. It is cancelled when the last has left.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use sectionstore_client::{Error, Source};
use sectionstore_protocol::Address;
use tokio_util::task::AbortOnDropHandle;

use crate::budget::Budget;
use crate::metrics::Metrics;

/// What an entry takes beside its bytes: the key, the tables and the rest of its message.
const ENTRY_BYTES: u64 = 512;
/// Records come in all sizes. This only sizes the tables, and the memory of evicted keys.
const TYPICAL_BYTES: u64 = 256 * 1024;

type Key = (Address, Option<Range<u32>>);
type Fetch = Shared<BoxFuture<'static, Result<Bytes, Error>>>;
type Kept = quick_cache::sync::Cache<Key, Bytes, ByLength>;

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Bytes> for ByLength {
    fn weight(&self, _: &Key, bytes: &Bytes) -> u64 {
        bytes.len() as u64 + ENTRY_BYTES
    }
}

pub(crate) struct Cache {
    source: Arc<dyn Source>,
    /// With no capacity, it admits nothing.
    kept: Arc<Kept>,
    /// Each with the number of its readers.
    fetches: Mutex<HashMap<Key, (Fetch, usize)>>,
    budget: Arc<Budget>,
    metrics: Arc<Metrics>,
}

impl Cache {
    pub fn new(
        source: Arc<dyn Source>,
        mib: usize,
        budget: Arc<Budget>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let capacity = (mib as u64).saturating_mul(1 << 20);
        let options = OptionsBuilder::new()
            .weight_capacity(capacity)
            .estimated_items_capacity((capacity / TYPICAL_BYTES) as usize)
            // Shards would divide a small cache into parts that no chunk fits.
            .shards(1)
            .build()
            .expect("both capacities are set");
        let hasher = DefaultHashBuilder::default();
        let kept = Arc::new(Kept::with_options(options, ByLength, hasher, Default::default()));
        Self { source, kept, fetches: Mutex::default(), budget, metrics }
    }

    fn fetch(&self, key: Key, len: u32) -> Fetch {
        let (source, kept, budget, metrics) =
            (self.source.clone(), self.kept.clone(), self.budget.clone(), self.metrics.clone());
        let fetch = async move {
            // Another fetch may have ended since the reader looked.
            if let Some(bytes) = get(&kept, &key) {
                return Ok(bytes);
            }
            let read = async {
                metrics.misses.inc();
                source.read(key.0, key.1.clone(), len).await
            };
            let bytes = budget.in_turn(len, read).await?;
            metrics.fetched_bytes.inc_by(bytes.len() as u64);
            // A range from the start that comes back short has proved that it is the whole chunk.
            let is_part = |range: &Range<u32>| range.start > 0 || bytes.len() >= range.len();
            kept.insert((key.0, key.1.filter(is_part)), bytes.clone());
            metrics.cache_bytes.set(kept.weight() as i64);
            Ok(bytes)
        };
        let task = AbortOnDropHandle::new(tokio::spawn(fetch));
        // It is only cut short while the runtime shuts down.
        task.map(|ended| ended.unwrap_or(Err(Error::Closed))).boxed().shared()
    }

    /// The fetch that is under way for `key`, or a new one.
    fn join(&self, key: Key, len: u32) -> (Fetch, Seat<'_>) {
        let mut fetches = self.fetches();
        let (fetch, readers) =
            fetches.entry(key.clone()).or_insert_with(|| (self.fetch(key.clone(), len), 0));
        let came_late = *readers > 0 && fetch.peek().is_none();
        if came_late {
            self.metrics.merges.inc();
        } else if *readers > 0 {
            // A stalled reader must not keep a result alive for those who come later.
            *fetch = self.fetch(key.clone(), len);
        }
        *readers += 1;
        (fetch.clone(), Seat { cache: self, key, came_late })
    }

    fn fetches(&self) -> MutexGuard<'_, HashMap<Key, (Fetch, usize)>> {
        self.fetches.lock().expect("nothing panics under this lock")
    }
}

fn get(kept: &Kept, key @ (address, range): &Key) -> Option<Bytes> {
    kept.get(key).or_else(|| {
        let range = range.as_ref()?;
        let whole = kept.get(&(*address, None))?;
        let within = |at: u32| whole.len().min(at as usize);
        let part = &whole[within(range.start)..within(range.end)];
        // A slice would let a slow reader of a few bytes hold all of an evicted chunk.
        Some(if part.len() == whole.len() { whole } else { Bytes::copy_from_slice(part) })
    })
}

/// One reader's place at a fetch.
struct Seat<'a> {
    cache: &'a Cache,
    key: Key,
    /// Whether the fetch was under way already.
    came_late: bool,
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut fetches = self.cache.fetches();
        let (_, readers) = fetches.get_mut(&self.key).expect("a seat keeps its fetch");
        *readers -= 1;
        if *readers == 0 {
            fetches.remove(&self.key);
        }
    }
}

impl Source for Cache {
    fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            let key = (address, range);
            if let Some(bytes) = get(&self.kept, &key) {
                self.metrics.hits.inc();
                return Ok(bytes);
            }
            let (fetch, seat) = self.join(key.clone(), len);
            match fetch.await {
                // It may have been saved since that fetch began. The next begins after this read did.
                Err(Error::Unavailable(_)) if seat.came_late => {
                    let (fetch, _seat) = self.join(key, len);
                    fetch.await
                }
                // This was its second read, which lets it stay when its probation ends.
                Ok(bytes) if seat.came_late => Ok(get(&self.kept, &key).unwrap_or(bytes)),
                fetched => fetched,
            }
        })
    }
}
