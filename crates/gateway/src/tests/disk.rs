//! The cache on disk.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use sectionstore_client::FolderEntry;
use tempfile::{TempDir, tempdir};
use tokio::time::{sleep, timeout};

use super::*;

/// Of 4 MiB, three quarters are for chunks: this many of [`CHUNK`] bytes.
const ROOM: usize = 44;

fn config(dir: &Path) -> Config {
    Config { cache_mib: 1, cache_dir: Some(dir.into()), disk_cache_mib: 4, ..Config::default() }
}

async fn until(mut condition: impl FnMut() -> bool) {
    let reached = async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(Duration::from_secs(60), reached).await.unwrap();
}

/// A gateway that has found what its disk holds.
async fn start(config: Config, memory: &Arc<Memory>) -> Site {
    // The last one's thread ends once it has written what was queued.
    let lock = fs::File::open(config.cache_dir.as_ref().unwrap().join("cache.lock"));
    until(|| lock.as_ref().map_or(true, |lock| lock.try_lock().is_ok())).await;
    drop(lock);
    let site = Site::with(config, memory.clone()).await;
    site.shared.cache.until_scanned().await;
    memory.state().reads = 0;
    site
}

fn files(dir: &Path, tier: &str) -> Vec<PathBuf> {
    let groups = fs::read_dir(dir.join(format!("cached-{tier}"))).unwrap();
    let files = groups.flat_map(|group| fs::read_dir(group.unwrap().path()).unwrap());
    files.map(|file| file.unwrap().path()).collect()
}

/// Saves and reads a record of one chunk.
async fn read(site: &Site, number: usize) {
    let bytes = random(CHUNK - number);
    assert!(body(site.get(&site.save(&bytes).await, &[]).await).await == bytes);
}

async fn range(site: &Site, path: &str, part: std::ops::Range<usize>) -> Vec<u8> {
    body(site.get(path, &[("range", &format!("bytes={}-{}", part.start, part.end - 1))]).await)
        .await
}

/// A cache on disk that holds `bytes`, and their path.
async fn cached(bytes: &[u8]) -> (TempDir, Arc<Memory>, String) {
    let (dir, memory) = (tempdir().unwrap(), Memory::new(CHUNK));
    let site = start(config(dir.path()), &memory).await;
    let path = site.save(bytes).await;
    assert!(body(site.get(&path, &[]).await).await == bytes);
    drop(site);
    start(config(dir.path()), &memory).await;
    (dir, memory, path)
}

#[tokio::test]
async fn what_was_read_three_times_outlasts_a_restart_and_a_crawl() {
    let (dir, memory) = (tempdir().unwrap(), Memory::new(CHUNK));
    let site = start(config(dir.path()), &memory).await;
    // The favourites come to a cache that is full.
    for number in 100..100 + ROOM {
        read(&site, number).await;
    }
    for number in (0..3).flat_map(|_| 0..5) {
        read(&site, number).await;
    }
    drop(site);
    let site = start(config(dir.path()), &memory).await;
    let kept = || BTreeSet::from_iter(files(dir.path(), "chunks"));
    let before = kept();
    for number in 200..200 + 3 * ROOM {
        read(&site, number).await;
    }
    drop(site);
    let site = start(config(dir.path()), &memory).await;
    for number in 0..5 {
        read(&site, number).await;
    }
    assert_eq!((memory.state().reads, site.shared.metrics.disk_hits.get()), (0, 5));
    assert!(before.len() == ROOM && kept() == before, "the crawl has written to the disk");
}

#[tokio::test]
async fn it_keeps_to_its_size_also_when_that_is_lowered() {
    let (dir, memory) = (tempdir().unwrap(), Memory::new(CHUNK));
    let site = start(config(dir.path()), &memory).await;
    for number in (0..3 * ROOM).flat_map(|number| [number; 2]) {
        read(&site, number).await;
    }
    drop(site);
    for (disk_cache_mib, room) in [(4, ROOM), (1, ROOM / 4)] {
        let site = start(Config { disk_cache_mib, ..config(dir.path()) }, &memory).await;
        assert_eq!(files(dir.path(), "chunks").len(), room);
        assert!(site.shared.metrics.disk_bytes.get() as usize > room * CHUNK);
    }
}

#[tokio::test]
async fn whole_files_and_ranges_come_from_it_right() {
    // Its last chunk is so short that it is asked for as a range.
    let bytes = random(5 * CHUNK + 20_000);
    let (dir, memory, path) = cached(&bytes).await;
    let site = start(config(dir.path()), &memory).await;
    let end = bytes.len();
    for part in [0..1, 0..100, 20_000..40_000, CHUNK - 1..2 * CHUNK + 1, end - 9..end, 0..end] {
        assert!(range(&site, &path, part.clone()).await == bytes[part]);
    }
    assert_eq!((memory.state().reads, site.shared.metrics.disk_errors.get()), (0, 0));
}

#[tokio::test]
async fn a_damaged_file_is_never_served_and_is_replaced() {
    let (bytes, other) = (random(CHUNK), cached(&random(CHUNK - 1)).await.0);
    let other = fs::read(&files(other.path(), "chunks")[0]).unwrap();
    let (dir, memory, path) = cached(&bytes).await;
    let file = files(dir.path(), "chunks").remove(0);
    let sound = fs::read(&file).unwrap();
    let flipped = |at: usize| [&sound[..at], &[!sound[at]], &sound[at + 1..]].concat();
    let shorter = [&sound[..30_000], &sound[CHUNK..CHUNK + 64], &30_000_u32.to_le_bytes()].concat();
    let last = sound.len() - 1;
    let damages =
        [flipped(25_000), flipped(last), other, shorter, vec![0; 4], vec![], vec![0; 9 * MIB]];
    for (damaged, part) in damages.iter().flat_map(|d| [(d, 0..CHUNK), (d, 20_000..40_000)]) {
        fs::write(&file, &sound).unwrap();
        let site = start(config(dir.path()), &memory).await;
        fs::write(&file, damaged).unwrap();
        assert!(range(&site, &path, part.clone()).await == bytes[part]);
        assert_eq!(site.shared.metrics.disk_errors.get(), 1);
        assert!(body(site.get(&path, &[]).await).await == bytes);
        until(|| fs::read(&file).is_ok_and(|now| now == sound)).await;
    }
}

#[tokio::test]
async fn a_disk_that_is_full_missing_or_hung_costs_only_time() {
    let bytes = random(CHUNK);
    let (dir, memory, path) = cached(&bytes).await;
    let file = files(dir.path(), "chunks").remove(0);
    let errors = async |site: &Site| {
        assert!(body(site.get(&path, &[]).await).await == bytes);
        until(|| site.shared.metrics.disk_errors.get() > 0).await;
    };
    // Its folder cannot be made.
    errors(&start(config(&file), &memory).await).await;

    // Opening a pipe waits for a writer.
    let site = start(config(dir.path()), &memory).await;
    fs::remove_file(&file).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&file).status().unwrap().success());
    errors(&site).await;
    drop(fs::File::options().write(true).open(&file).unwrap());
    until(|| !file.exists()).await;
    drop(site);

    if cfg!(target_os = "linux") {
        let site = start(config(dir.path()), &memory).await;
        std::os::unix::fs::symlink("/dev/full", &file).unwrap();
        errors(&site).await;
        // Once there is room again, it is used.
        body(site.get(&path, &[]).await).await;
        until(|| file.is_file()).await;
    }
}

#[tokio::test]
async fn without_a_cache_in_memory_there_is_none_on_disk() {
    let (dir, memory, path) = cached(b"record").await;
    for off in [
        Config { cache_mib: 0, ..config(dir.path()) },
        Config { disk_cache_mib: 0, ..config(dir.path()) },
    ] {
        let site = start(off, &memory).await;
        assert_eq!(text(site.get(&path, &[]).await).await, "record");
        assert_eq!(memory.state().reads, 1);
        read(&site, 0).await;
    }
    start(config(dir.path()), &memory).await;
    assert_eq!(files(dir.path(), "chunks").len(), 1);
}

#[tokio::test]
async fn a_second_gateway_leaves_the_folder_alone_until_the_first_has_ended() {
    let (dir, memory, _) = cached(b"record").await;
    let first = start(config(dir.path()), &memory).await;
    let second = Site::with(config(dir.path()), memory.clone()).await;
    second.shared.cache.until_scanned().await;
    read(&second, 0).await;
    assert_eq!(second.shared.metrics.disk_bytes.get(), 0);
    drop(first);
    until(|| second.shared.metrics.disk_bytes.get() > CHUNK as i64).await;
}

#[tokio::test]
async fn a_denied_record_is_not_served_from_it_and_is_deleted() {
    let bytes = random(2 * CHUNK);
    let (dir, memory, path) = cached(&bytes).await;
    let site = start(config(dir.path()), &memory).await;
    site.deny(&[&path]).await;
    assert_eq!(site.get(&path, &[]).await.status(), 451);
    let part = site.save(&bytes[..CHUNK]).await;
    assert_eq!(files(dir.path(), "chunks").len(), 2);
    assert_eq!(site.get(&part, &[]).await.status(), 451);
    let _tending = site.tend_cache();
    until(|| files(dir.path(), "chunks").is_empty()).await;
}

#[tokio::test]
async fn what_the_disk_has_is_served_to_a_reader_who_is_held_back() {
    let bytes = random(3 * CHUNK);
    let (dir, memory, path) = cached(&bytes).await;
    let site = start(config(dir.path()), &memory).await;
    let unread = site.save(b"unread").await;
    (0..10_000).for_each(|_| site.occupy(MIB, Duration::from_secs(3600)));
    until(|| site.shared.gate.figures().queued_bytes > 9000 * MIB).await;
    memory.state().bulk_wait = Some(Duration::from_secs(60));
    let bulk = [("sectionstore-class", "bulk")];
    assert_eq!(site.get(&unread, &bulk).await.status(), 429);
    assert!(body(site.get(&path, &bulk).await).await == bytes);
}

#[tokio::test]
async fn the_collections_folders_outlast_a_restart_and_any_number_of_scans() {
    let (dir, memory) = (tempdir().unwrap(), Memory::new(CHUNK));
    let page = memory.publisher().put_stream(&b"page"[..]).await.unwrap();
    let entry = |name: String, link| FolderEntry { name, link };
    let book = |n| memory.save_folder([entry(format!("{n}.txt"), page.clone())]);
    // More than the memory has room for.
    let root = memory.save_folder((0..100).map(|n| entry(format!("book-{n}"), book(n))));
    let config = || Config { collection: Some(Root::Link(root.clone())), ..config(dir.path()) };
    let site = start(config(), &memory).await;
    let tending = site.tend_cache();
    until(|| files(dir.path(), "manifests").len() == 101).await;
    for number in (0..2 * ROOM).flat_map(|number| [number; 3]) {
        read(&site, number).await;
    }
    drop((site, tending));
    let site = start(config(), &memory).await;
    assert_eq!(text(site.get(&format!("/a/{root}/book-7/7.txt"), &[]).await).await, "page");
    let _tending = site.tend_cache();
    until(|| site.shared.metrics.disk_hits.get() == 101).await;
    assert_eq!(memory.state().reads, 1);
}

#[tokio::test]
async fn a_chunk_that_is_named_as_a_manifest_is_not_kept_cut_short() {
    let (dir, memory, bytes) = (tempdir().unwrap(), Memory::new(CHUNK), random(CHUNK));
    let site = start(config(dir.path()), &memory).await;
    let (path, wrong) = (site.save(&bytes).await, made_up(MIB, &[Address::of_chunk(&bytes)]));
    assert_eq!(site.get(&wrong, &[]).await.status(), 400);
    assert!(body(site.get(&path, &[]).await).await == bytes);
    drop(site);
    start(config(dir.path()), &memory).await;
    assert!(files(dir.path(), "manifests").is_empty());
}

#[tokio::test]
async fn any_read_gives_what_the_network_would_whichever_tier_answers() {
    use sectionstore_client::ChunkSource;

    let (dir, memory) = (tempdir().unwrap(), Memory::new(CHUNK));
    let lens = [1, 1024, 16_384, 16_385, 32_768, 32_769, 32_770, 50_000, CHUNK];
    let chunks = lens.map(|len| (Address::of_chunk(&random(len)), bytes::Bytes::from(random(len))));
    memory.state().chunks.extend(chunks.clone());
    let edges = Vec::from_iter(lens.iter().flat_map(|&len| [len - 1, len, len + 1]));
    let mut rng = fastrand::Rng::with_seed(1);
    for round in 0..40 {
        // Every other gateway finds what the last one has left on disk.
        let site = start(config(&dir.path().join((round / 2).to_string())), &memory).await;
        let ahead = crate::cache::background::Files(site.shared.cache.clone());
        for _ in 0..60 {
            let address = rng.choice(&chunks).unwrap().0;
            let mut edge = || if rng.bool() { 0 } else { *rng.choice(&edges).unwrap() as u32 };
            let range = Some(edge()..edge()).filter(|range| !range.is_empty());
            let (is_manifest, is_ahead) = (rng.u8(..4) == 0, rng.u8(..4) == 0);
            let read = async |source: &dyn ChunkSource| match is_manifest {
                true => source.read_manifest(address).await.ok(),
                false => source.read(address, range.clone(), 0).await.ok(),
            };
            let got = read(if is_ahead { &ahead } else { &*site.shared.cache }).await;
            let is_declined = is_ahead && got.is_none();
            assert!(is_declined || got == read(&*memory).await, "{is_manifest} {range:?}");
        }
    }
}
