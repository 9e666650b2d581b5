//! Recognises requests for popular records, even if the cache cannot answer them just now.
//!
//! A flood can turn a cache over several times a second, and so evict even a popular record. If that
//! were then shed like any miss, it would never get back in. Fetching it costs little, as all who ask
//! for it meanwhile share the fetch.

use std::hash::{BuildHasher, Hash, RandomState};
use std::time::Duration;

use quick_cache::sync::Cache;
use tokio::time::Instant;

/// A request counts for less by a factor of e after this long, so a count is about a rate a second.
const DECAY: Duration = Duration::from_secs(1);
/// The count from which a request is popular. A flood must repeat each request this often to get
/// past admission.
const POPULAR: f64 = 8.0;
/// Several seconds of all that a gateway can serve.
const REQUESTS: usize = 8192;

/// Counts only requests that have once been served, so that made-up links are never popular.
pub(crate) struct Popularity {
    counts: Cache<u64, (f64, Instant)>,
    /// A path may be long, so only its hash is kept.
    hasher: RandomState,
}

impl Popularity {
    pub fn new() -> Self {
        Self { counts: Cache::new(REQUESTS), hasher: RandomState::new() }
    }

    /// Counts `request`, and says whether it is popular. A count that two threads race for may be lost.
    pub fn note_asked(&self, request: impl Hash) -> bool {
        let key = self.hasher.hash_one(request);
        let Some((count, since)) = self.counts.get(&key) else { return false };
        let count = 1.0 + count * (-since.elapsed().div_duration_f64(DECAY)).exp();
        self.counts.insert(key, (count, Instant::now()));
        count >= POPULAR
    }

    pub fn note_served(&self, request: impl Hash) {
        let key = self.hasher.hash_one(request);
        if self.counts.peek(&key).is_none() {
            self.counts.insert(key, (1.0, Instant::now()));
        }
    }
}
