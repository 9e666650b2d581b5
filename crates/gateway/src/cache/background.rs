//! Sources for reads that nobody waits for. Their point is what they leave in the cache.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use sectionstore_client::{ChunkSource, Error};
use sectionstore_protocol::{Address, chunk};
use tokio::time::sleep;

use super::allowance::Bucket;
use super::{Cache, ChunkPart, FetchCause};

/// How often a walk that has used up its allowance looks again.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Reads files ahead. A chunk that is not worth fetching, or may not be, is "unavailable".
pub(crate) struct Files(pub Arc<Cache>);

/// Reads the folders of one tree ahead, whenever the network is quiet.
pub(crate) struct Folders {
    cache: Arc<Cache>,
    /// The operator has asked for the collection, so its folders need no allowance.
    is_collection: bool,
    /// The room that what was read takes in the cache.
    taken_bytes: AtomicU64,
}

impl Files {
    /// Whether so many bytes may be fetched now. Half of a page would save its reader little time.
    pub fn can_afford(&self, bytes: u64) -> bool {
        let tiers = &self.0.tiers;
        tiers.allowances.files.covers(bytes) && tiers.memory.can_read_ahead(bytes)
    }
}

impl ChunkSource for Files {
    fn chunk_bytes(&self) -> usize {
        self.0.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            let (tiers, key) =
                (&self.0.tiers, (address, range.map_or(ChunkPart::Whole, ChunkPart::Range)));
            let is_near = tiers.memory.has(address)
                || tiers.disk.has(&key)
                || self.0.fetches().contains_key(&key);
            if is_near || !self.can_afford(len.into()) {
                return Err(Error::Unavailable(address));
            }
            tiers.allowances.files.spend(len.into());
            let (fetch, _seat) =
                self.0.join(&key, len, FetchCause::ReadAhead, tiers.gate.ask_in_background(len));
            fetch.await
        })
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        let bucket = &self.0.tiers.allowances.files;
        let may_fetch = async move { bucket.covers(0) };
        Box::pin(self.0.read_manifest_ahead(address, may_fetch, Some(bucket)))
    }
}

impl Folders {
    pub fn new(cache: Arc<Cache>, is_collection: bool) -> Self {
        Self { cache, is_collection, taken_bytes: 0.into() }
    }

    /// Whether more would only push out what has been read so far.
    pub fn is_full(&self) -> bool {
        let tiers = &self.cache.tiers;
        let room = tiers.memory.room_for_manifests().max(tiers.disk.room_for_manifests());
        self.taken_bytes.load(Relaxed) >= room
    }
}

impl ChunkSource for Folders {
    fn chunk_bytes(&self) -> usize {
        self.cache.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        _: Option<Range<u32>>,
        _: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        // Folders consist of manifests alone.
        Box::pin(async move { Err(Error::Unavailable(address)) })
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            let tiers = &self.cache.tiers;
            let bucket = (!self.is_collection).then_some(&tiers.allowances.folders);
            let may_fetch = async {
                while bucket.is_some_and(|bucket| !bucket.covers(0)) {
                    sleep(LOOK_EVERY).await;
                }
                true
            };
            let bytes = self.cache.read_manifest_ahead(address, may_fetch, bucket).await?;
            self.taken_bytes.fetch_add(chunk::footprint(bytes.len() as u32), Relaxed);
            Ok(bytes)
        })
    }
}

impl Cache {
    /// If that takes the network, it awaits `may_fetch` first, and charges `bucket`.
    async fn read_manifest_ahead(
        &self,
        address: Address,
        may_fetch: impl Future<Output = bool>,
        bucket: Option<&Bucket>,
    ) -> Result<Bytes, Error> {
        let (tiers, key) = (&self.tiers, (address, ChunkPart::Manifest));
        let bytes = match tiers.memory.get(&key) {
            Some(bytes) => bytes,
            None => {
                let is_far = !tiers.disk.has(&key);
                if is_far {
                    if !may_fetch.await {
                        return Err(Error::Unavailable(address));
                    }
                    tiers.gate.until_quiet().await;
                }
                let (fetch, _seat) =
                    self.join(&key, 0, FetchCause::ReadAhead, tiers.gate.ask_in_background(0));
                let bytes = fetch.await?;
                bucket.filter(|_| is_far).inspect(|bucket| bucket.spend(bytes.len() as u64));
                bytes
            }
        };
        tiers.disk.note_read(&key, &bytes);
        Ok(bytes)
    }
}
