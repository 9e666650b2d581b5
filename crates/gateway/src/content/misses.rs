//! Who has lately asked for a link whose chunks could not be found.
//!
//! A link names up to four chunks. They are all asked for at once, so that a record takes one round
//! trip. But links cost nothing to make up, and a missing chunk is searched for among many nodes. So
//! for a while after such a miss, a source's links are first probed, one chunk after the other.

use std::time::Duration;

use quick_cache::sync::Cache;
use sectionstore_client::Error;
use sectionstore_protocol::io::Source;
use tokio::time::Instant;

/// A stranger who waits this out costs the network next to nothing. An honest reader who has met a
/// lost chunk pays a round trip for each chunk of a small record meanwhile.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// As many as can be connected.
const SOURCES: usize = 8192;

pub(crate) struct Misses(Cache<Source, Instant>);

impl Misses {
    pub fn new() -> Self {
        Self(Cache::new(SOURCES))
    }

    pub fn note(&self, source: Source, error: &Error) {
        if !matches!(error, Error::TakenDown(_)) {
            self.0.insert(source, Instant::now());
        }
    }

    pub fn has_recent(&self, source: Source) -> bool {
        self.0.get(&source).is_some_and(|missed| missed.elapsed() < REMEMBERED_FOR)
    }
}
