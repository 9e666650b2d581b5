//! Whole chunks on disk, one to a [file](super::chunk_file), which outlast a restart.
//!
//! Manifests have a folder and a share of the room to themselves, so that scans never push out the
//! collection's folders. In each, `quick_cache` is the index and decides what goes.
//!
//! Once the room is used, a chunk is written only on its second read. So a crawler neither flushes the
//! cache nor wears the disk out.
//!
//! No reader waits for a write, and one waits for a read only for a while. Whatever goes wrong here
//! is counted, and sends the reader to the network.

use std::cell::{Cell, RefCell};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use bytesize::ByteSize;
use data_encoding::BASE32_NOPAD;
use quick_cache::sync::Cache;
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter};
use sectionstore_protocol::{Address, chunk};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use super::{ChunkPart, FetchCause, FetchKey, chunk_file, latest};
use crate::metrics::Metrics;

/// Manifests get a quarter of the room, up to this: the folders of 250 million files.
const MOST_MANIFEST_BYTES: u64 = 32 << 30;
/// The share of the room that is kept for what has been read again since it was written.
const PROTECTED: f64 = 0.8;
/// What may wait in memory to be written. Beyond that, chunks are not kept.
const QUEUED_BYTES: usize = 32 << 20;
/// Enough to keep an SSD busy. A disk that hangs ties up no more threads than this.
const READS_AT_ONCE: usize = 32;
/// Reading ahead takes no more of those.
const READS_AHEAD_AT_ONCE: usize = 8;
/// How long a read waits for the disk alone. By then the network would have answered too.
const READ_WITHIN: Duration = Duration::from_millis(500);
/// The pause after a failed write, so that a full disk costs next to no processor time.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// How often it looks how much room others have left it.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// It may be absent, and then has nothing.
pub(super) struct DiskCache(Option<OpenCache>);

struct OpenCache {
    store: Arc<CacheStore>,
    jobs: mpsc::Sender<CacheJob>,
    queued_bytes: Arc<Semaphore>,
    reads: Arc<Semaphore>,
    reads_ahead: Semaphore,
    /// The first bytes of the addresses of chunks that were lately read.
    seen: Cache<u64, ()>,
}

/// What the writing thread shares with readers.
struct CacheStore {
    dir: PathBuf,
    /// What it leaves free on the disk, if that is more than a tenth of the room.
    spare_bytes: u64,
    chunks: Tier,
    manifests: Tier,
    scanned: CancellationToken,
    metrics: Arc<Metrics>,
}

struct Tier {
    dir: PathBuf,
    /// Its capacity on a disk with room enough.
    most_bytes: u64,
    /// The room that each file takes.
    index: Cache<Address, u64, ByRoom, DefaultHashBuilder, ReportEvicted>,
}

enum CacheJob {
    Write { key: FetchKey, bytes: Bytes, may_evict: bool, _queued: OwnedSemaphorePermit },
    Delete(PathBuf),
}

#[derive(Clone)]
struct ByRoom;

impl Weighter<Address, u64> for ByRoom {
    fn weight(&self, _: &Address, room: &u64) -> u64 {
        *room
    }
}

/// Hands evicted addresses to the caller, who deletes their files once the index is unlocked.
#[derive(Clone)]
struct ReportEvicted;

impl Lifecycle<Address, u64> for ReportEvicted {
    type RequestState = Vec<Address>;

    fn on_evict(&self, evicted: &mut Vec<Address>, address: Address, _: u64) {
        evicted.push(address);
    }
}

impl DiskCache {
    /// Uses up to `capacity` bytes in `dir`, and leaves `spare_bytes` free. What is there already is found in the background.
    pub fn open(
        dir: Option<&Path>,
        (capacity, spare_bytes): (u64, u64),
        metrics: &Arc<Metrics>,
    ) -> Self {
        Self(dir.and_then(|dir| {
            let manifest_bytes = MOST_MANIFEST_BYTES.min(capacity / 4);
            let store = Arc::new(CacheStore {
                dir: dir.to_owned(),
                spare_bytes,
                // A node's `chunks` must not be taken for ours, whichever folder we are given.
                chunks: Tier::new(dir.join("cached-chunks"), capacity - manifest_bytes),
                manifests: Tier::new(dir.join("cached-manifests"), manifest_bytes),
                scanned: CancellationToken::new(),
                metrics: metrics.clone(),
            });
            let ((jobs, queue), writer) = (mpsc::channel(), store.clone());
            // Unlike a blocking task, a thread that hangs does not keep the process from ending.
            let thread = std::thread::Builder::new().name("disk cache".into());
            thread.spawn(move || writer.run(queue)).inspect_err(|e| store.note(dir, e)).ok()?;
            Some(OpenCache {
                store,
                jobs,
                queued_bytes: Arc::new(Semaphore::new(QUEUED_BYTES)),
                reads: Arc::new(Semaphore::new(READS_AT_ONCE)),
                reads_ahead: Semaphore::new(READS_AHEAD_AT_ONCE),
                // Twice as many as it holds of 1 MiB, and plenty for a small one.
                seen: latest((capacity >> 19).clamp(1 << 16, 1 << 25) as usize),
            })
        }))
    }

    pub async fn until_scanned(&self) {
        if let Some(open) = &self.0 {
            open.store.scanned.cancelled().await;
        }
    }

    pub fn room_for_manifests(&self) -> u64 {
        self.0.as_ref().map_or(0, |open| open.store.manifests.index.capacity())
    }

    pub fn has(&self, (address, part): &FetchKey) -> bool {
        self.0.as_ref().is_some_and(|open| open.store.tier(part).index.contains_key(address))
    }

    /// The verified bytes if they are here, or else the outcome of `fetch`. A late read is hedged with that.
    pub async fn read_or<E>(
        &self,
        key: &FetchKey,
        cause: FetchCause,
        fetch: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, E> {
        let Some(open) = self.0.as_ref().filter(|_| self.has(key)) else { return fetch.await };
        let mut read = pin!(open.read(key.clone(), cause));
        match timeout(READ_WITHIN, &mut read).await {
            Ok(Some(bytes)) => Ok(bytes),
            Ok(None) => fetch.await,
            Err(late) => {
                open.store.note(&open.store.dir, &late.into());
                tokio::select! {
                    Some(bytes) = read => Ok(bytes),
                    fetched = fetch => fetched,
                }
            }
        }
    }

    /// Counts a read that has given `bytes`, wherever they came from, and may keep them.
    pub fn note_read(&self, key @ (address, part): &FetchKey, bytes: &Bytes) {
        let Some(open) = &self.0 else { return };
        let tier = open.store.tier(part);
        // A range alone could not be verified later.
        if tier.index.get(address).is_some() || matches!(part, ChunkPart::Range(_)) {
            return;
        }
        let may_evict = *part == ChunkPart::Manifest || open.is_second_read(address);
        let room = chunk::footprint(bytes.len() as u32);
        if (may_evict || tier.has_room(room))
            && let Ok(_queued) = open.queued_bytes.clone().try_acquire_many_owned(room as u32)
        {
            open.send(CacheJob::Write {
                key: key.clone(),
                bytes: bytes.clone(),
                may_evict,
                _queued,
            });
        }
    }

    pub fn remove(&self, address: Address) {
        let Some(open) = &self.0 else { return };
        for tier in open.store.tiers() {
            if tier.index.remove(&address).is_some() {
                open.send(CacheJob::Delete(tier.path(address)));
            }
        }
    }
}

impl OpenCache {
    async fn read(&self, key: FetchKey, cause: FetchCause) -> Option<Bytes> {
        let _behind_readers = match cause {
            FetchCause::Reader => None,
            FetchCause::ReadAhead => self.reads_ahead.acquire().await.ok(),
        };
        let (store, permit) = (self.store.clone(), self.reads.clone().acquire_owned().await);
        let read = move || {
            let _permit = permit;
            store.read(key)
        };
        tokio::task::spawn_blocking(read).await.ok()?
    }

    fn is_second_read(&self, address: &Address) -> bool {
        let start = u64::from_le_bytes(*address.0.first_chunk().expect("an address is longer"));
        let is_known = self.seen.contains_key(&start);
        if !is_known {
            self.seen.insert(start, ());
        }
        is_known
    }

    fn send(&self, job: CacheJob) {
        // If the thread has given up on the folder, it has said so.
        self.jobs.send(job).ok();
    }
}

impl CacheStore {
    fn tiers(&self) -> [&Tier; 2] {
        [&self.manifests, &self.chunks]
    }

    fn tier(&self, part: &ChunkPart) -> &Tier {
        if *part == ChunkPart::Manifest { &self.manifests } else { &self.chunks }
    }

    fn read(&self, (address, part): FetchKey) -> Option<Bytes> {
        let tier = self.tier(&part);
        let range = if let ChunkPart::Range(range) = part { Some(range) } else { None };
        let path = tier.path(address);
        let read = chunk_file::read(&path, address, range).inspect_err(|error| {
            // It may have been evicted just now. If not, the next read of all of it writes it anew.
            if tier.index.remove(&address).is_some() {
                self.note(&path, error);
                self.delete(&path);
            }
        });
        read.ok().inspect(|_| _ = self.metrics.disk_hits.inc())
    }

    /// Finds what earlier runs have left, and then does `jobs` until the cache is dropped.
    fn run(&self, jobs: mpsc::Receiver<CacheJob>) {
        let opened = self.lock().and_then(|lock| self.scan().map(|()| lock));
        self.scanned.cancel();
        let Ok(_lock) = opened.inspect_err(|error| self.note(&self.dir, error)) else { return };
        let mut looked = Instant::now();
        loop {
            match jobs.recv_timeout(LOOK_EVERY) {
                Ok(CacheJob::Write { key, bytes, may_evict, .. }) => {
                    self.write(key, &bytes, may_evict);
                }
                Ok(CacheJob::Delete(path)) => self.delete(&path),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
            if looked.elapsed() >= LOOK_EVERY {
                // A folder that has been deleted is made again by the next write.
                self.leave_room().ok();
                looked = Instant::now();
            }
            self.report_size();
        }
    }

    /// Two gateways in one folder would each fill it, and delete the other's files.
    fn lock(&self) -> io::Result<File> {
        fs::create_dir_all(&self.dir)?;
        let lock = File::create(self.dir.join("cache.lock"))?;
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            warn!(
                "another gateway has its cache in {}, so this one has none on disk until that ends: \
                 give each its own --cache-dir",
                self.dir.display()
            );
            self.scanned.cancel();
        }
        lock.lock()?;
        Ok(lock)
    }

    fn scan(&self) -> io::Result<()> {
        for tier in self.tiers() {
            fs::create_dir_all(&tier.dir)?;
            // What cannot be listed is only not found.
            let groups = fs::read_dir(&tier.dir)?.flatten();
            for file in groups.flat_map(|group| fs::read_dir(group.path())).flatten().flatten() {
                let name = BASE32_NOPAD.decode(file.file_name().as_encoded_bytes());
                let address = name.ok().and_then(|name| name.try_into().ok()).map(Address);
                if let (Some(address), Ok(found)) = (address, file.metadata()) {
                    self.index(tier, address, chunk::footprint(chunk_file::chunk_len(found.len())));
                }
            }
        }
        self.leave_room()?;
        self.report_size();
        let capacity = self.tiers().map(|tier| tier.index.capacity()).iter().sum();
        let (dir, size) = (self.dir.display(), ByteSize(self.size()));
        info!("the cache in {dir} holds {size} of at most {}", ByteSize(capacity));
        Ok(())
    }

    /// Takes at most nine tenths of the room that the disk has for us now, and gives way if that has shrunk.
    fn leave_room(&self) -> io::Result<()> {
        let disk = sectionstore_os::space(&self.dir)?;
        // Some file systems report no size at all.
        if disk.total > 0 {
            self.fit_into(disk.free.saturating_add(self.size()));
        }
        Ok(())
    }

    fn fit_into(&self, room: u64) {
        let most = room.saturating_sub(self.spare_bytes.max(room / 10));
        let wanted: u64 = self.tiers().map(|tier| tier.most_bytes).iter().sum();
        for tier in self.tiers() {
            let capacity = (tier.most_bytes as f64 * (most as f64 / wanted as f64).min(1.0)) as u64;
            // The index would not say what it evicts for a lower capacity.
            let excess = Cell::new(tier.index.weight().saturating_sub(capacity));
            let evicted = RefCell::new(Vec::new());
            if excess.get() > 0 {
                // It goes through all of the index, so this frees a little more than it must.
                excess.update(|it| it + capacity / 50);
                tier.index.retain(|address, room| {
                    let stays = excess.replace(excess.get().saturating_sub(*room)) == 0;
                    evicted.borrow_mut().extend((!stays).then_some(*address));
                    stays
                });
            }
            if capacity != tier.index.capacity() {
                tier.index.set_capacity(capacity.max(tier.index.weight()));
            }
            evicted.take().into_iter().for_each(|address| self.delete(&tier.path(address)));
        }
    }

    fn write(&self, (address, part): FetchKey, bytes: &[u8], may_evict: bool) {
        let (tier, room) = (self.tier(&part), chunk::footprint(bytes.len() as u32));
        let is_wanted = !tier.index.contains_key(&address) && (may_evict || tier.has_room(room));
        // What a link names as a manifest may be only the start of a longer chunk.
        if !is_wanted || (part == ChunkPart::Manifest && Address::of_chunk(bytes) != address) {
            return;
        }
        let path = tier.path(address);
        let group = path.parent().expect("it is in a folder");
        match fs::create_dir_all(group).and_then(|()| chunk_file::write(&path, bytes)) {
            Ok(()) => self.index(tier, address, room),
            Err(error) => {
                self.note(&path, &error);
                self.delete(&path);
                std::thread::sleep(PAUSE_AFTER_FAILURE);
            }
        }
    }

    fn index(&self, tier: &Tier, address: Address, room: u64) {
        let mut evicted = Vec::new();
        tier.index.insert_with_lifecycle(address, room, &mut evicted);
        evicted.into_iter().for_each(|address| self.delete(&tier.path(address)));
    }

    fn delete(&self, path: &Path) {
        match fs::remove_file(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => self.note(path, &error),
            _ => {}
        }
    }

    fn size(&self) -> u64 {
        self.tiers().map(|tier| tier.index.weight()).iter().sum()
    }

    fn report_size(&self) {
        self.metrics.disk_bytes.set(self.size() as i64);
    }

    fn note(&self, path: &Path, error: &io::Error) {
        let count = self.metrics.disk_errors.inc() + 1;
        if count.is_power_of_two() {
            let path = path.display();
            warn!("failure {count} of the cache on disk, which only costs time: {path}: {error}");
        }
    }
}

impl Tier {
    fn new(dir: PathBuf, capacity: u64) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(capacity)
            .estimated_items_capacity((capacity >> 20).min(1 << 20) as usize)
            .hot_allocation(PROTECTED)
            .shards(1)
            .build()
            .expect("both capacities are set");
        let hasher = DefaultHashBuilder::default();
        let index = Cache::with_options(options, ByRoom, hasher, ReportEvicted);
        Self { dir, most_bytes: capacity, index }
    }

    fn has_room(&self, room: u64) -> bool {
        self.index.weight() + room <= self.index.capacity()
    }

    /// The name is not in hex, so that a search for a chunk's copies by its address does not find it.
    fn path(&self, address: Address) -> PathBuf {
        let name = BASE32_NOPAD.encode(&address.0);
        self.dir.join(&name[..2]).join(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_leaves_a_tenth_of_a_disk_that_is_too_small() {
        let dir = tempfile::tempdir().unwrap();
        let free = || {
            let disk = sectionstore_os::space(dir.path()).unwrap();
            disk.free as f64
        };
        let before = free();
        let disk = DiskCache::open(Some(dir.path()), (1 << 55, 0), &Arc::new(Metrics::new()));
        disk.until_scanned().await;
        let capacity = disk.0.unwrap().store.chunks.index.capacity() as f64;
        // Others may be writing to the same disk.
        let (least, most) = (before.min(free()), before.max(free()));
        assert!((0.8 * least..0.95 * most).contains(&capacity), "{capacity} of {before}");
    }

    #[test]
    fn it_gives_way_as_the_disk_fills_and_leaves_room_for_uploads() {
        let dir = tempfile::tempdir().unwrap();
        let store = CacheStore {
            dir: dir.path().into(),
            spare_bytes: 2 << 20,
            chunks: Tier::new(dir.path().join("chunks"), 64 << 20),
            manifests: Tier::new(dir.path().join("manifests"), 0),
            scanned: CancellationToken::new(),
            metrics: Metrics::new().into(),
        };
        let chunks = Vec::from_iter((0..100).map(|number| vec![number; 64 << 10]));
        let fill = || {
            let key = |bytes| (Address::of_chunk(bytes), ChunkPart::Whole);
            chunks.iter().for_each(|bytes| store.write(key(bytes), bytes, true));
        };
        let files =
            || chunks.iter().filter(|it| store.chunks.path(Address::of_chunk(it)).exists()).count();
        for (room_mib, expected) in [(64, 100..101), (6, 50..65), (1, 0..1), (64, 100..101)] {
            store.fit_into(room_mib << 20);
            assert!(files() < expected.end, "{} files stay in {room_mib} MiB", files());
            fill();
            assert!(expected.contains(&files()), "{} files in {room_mib} MiB", files());
        }
    }
}
