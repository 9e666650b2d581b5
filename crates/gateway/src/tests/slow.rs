//! Readers who take their bytes slowly, or not at all.

use bytes::Bytes;
use tokio::time::{Instant, sleep, sleep_until};

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(60);

/// With the default buffers and chunks, and no cache: every byte must be fetched.
async fn site() -> Arc<Site> {
    Arc::new(Site::with(Config { cache_mib: 0, ..Config::default() }, Memory::new(MIB)).await)
}

#[tokio::test(start_paused = true)]
async fn five_thousand_slow_readers_keep_their_pace_and_others_are_served_beside_them() {
    const READERS: u32 = 5000;
    const BYTES_PER_S: f64 = 900_000.0 / 8.0;
    const TAKEN_BYTES: usize = 3 * MIB / 2;
    let (site, large, small) = (site().await, Bytes::from(random(4 * MIB)), random(2 * MIB));
    let small_path = site.save(&small).await;
    site.memory.state().delay = ROUND_TRIP;
    let slow = Vec::from_iter((0..READERS).map(|number| {
        // Each has a record of its own. This source hashes nothing, so they can share their bytes.
        let top = [0, 1, 2, 3].map(|chunk| Address::of_chunk(&(4 * number + chunk).to_le_bytes()));
        let chunks = large.chunks(MIB).map(|chunk| large.slice_ref(chunk));
        site.memory.state().chunks.extend(top.into_iter().zip(chunks));
        let (site, path, large) = (site.clone(), made_up(4 * MIB, &top), large.clone());
        tokio::spawn(async move {
            sleep(number * Duration::from_secs(5) / READERS).await;
            let response = site.get_from(number as usize, &path).await;
            assert_eq!(response.status(), 200, "reader {number}");
            let (mut pieces, mut taken) = (response.into_body().into_data_stream(), 0);
            let began = Instant::now();
            while taken < TAKEN_BYTES {
                let piece = pieces.next().await.unwrap().unwrap();
                assert!(large[taken..].starts_with(&piece));
                taken += piece.len();
                let due = began + Duration::from_secs_f64(taken as f64 / BYTES_PER_S);
                assert!(Instant::now() <= due, "reader {number} has fallen behind");
                sleep_until(due).await;
            }
        })
    }));
    let (mut others, start) = (0, Instant::now());
    while !slow[0].is_finished() {
        let asked = Instant::now();
        assert!(body(site.get(&small_path, &[]).await).await == small);
        // While slow readers pour in, a fast one may have to prove its speed first.
        let round_trips = if asked - start < Duration::from_secs(8) { 8 } else { 1 };
        assert!(asked.elapsed() <= round_trips * ROUND_TRIP, "{others}: {:?}", asked.elapsed());
        others += 1;
        sleep_until(asked + Duration::from_millis(250)).await;
    }
    join_all(slow).await.into_iter().for_each(Result::unwrap);
    let served = READERS as usize * TAKEN_BYTES + others * small.len();
    let fetched = site.memory.state().read_bytes;
    assert!(others > 30 && fetched < served * 5 / 4, "{fetched} bytes fetched for {served}");
}

#[tokio::test(start_paused = true)]
async fn stalled_readers_of_files_and_listings_on_every_connection_get_nobody_refused() {
    let (site, dir) = (site().await, tempfile::tempdir().unwrap());
    (0..300).for_each(|name| fs::write(dir.path().join(format!("{name:099}")), "").unwrap());
    let folder = site.memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    let paths = [site.save(&random(12 * MIB)).await, format!("/a/{folder}")];
    let record = site.save(b"record").await;
    for number in 0..8191 {
        let response = site.get(&paths[usize::from(number % 4 == 0)], &[]).await;
        assert_eq!(response.status(), 200, "reader {number}");
        // Like the server, this keeps what it is given and goes on polling.
        let pieces = response.into_body().into_data_stream().chain(futures_util::stream::pending());
        tokio::spawn(pieces.collect::<Vec<_>>());
        if number % 2 == 0 {
            sleep(Duration::from_millis(1)).await;
            let asked = Instant::now();
            let status = site.get(&record, &[]).await.status().as_u16();
            assert_eq!((status, asked.elapsed()), (200, Duration::ZERO));
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_stalled_reader_gives_its_memory_back_and_can_still_go_on() {
    let (site, bytes) = (Site::new(0, 16).await, random(12 * MIB));
    let path = site.save(&bytes).await;
    let mut stalled = site.send(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await;
    stalled.read_u8().await.unwrap();
    let given_back = async {
        while site.budget.leased_bytes() > 128 * 1024 {
            sleep(ROUND_TRIP).await;
        }
    };
    tokio::time::timeout(socket::STALL / 2, given_back).await.unwrap();
    let metrics = text(site.get("/metrics", &[]).await).await;
    let served =
        metrics.lines().find_map(|line| line.strip_prefix("sectionstore_served_bytes_total "));
    let served: usize = served.unwrap().parse().unwrap();
    assert!(served < MIB / 2, "the kernel has taken {served} bytes");
    assert!(rest(stalled).await.ends_with(&bytes));
}

#[tokio::test]
async fn without_memory_to_borrow_files_and_listings_are_still_whole() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(4096));
    let names = Vec::from_iter((0..2000).map(|name| format!("{name:04}")));
    names.iter().for_each(|name| fs::write(dir.path().join(name), "").unwrap());
    let folder = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    for buffer_mib in [0, 64] {
        let config = Config { cache_mib: 0, buffer_mib, ..Config::default() };
        let (site, bytes) = (Site::with(config, memory.clone()).await, random(3 * MIB + 5));
        let part = site.get(&site.save(&bytes).await, &[("range", "bytes=70001-")]).await;
        assert!(body(part).await == bytes[70001..]);
        let json = site.get(&format!("/a/{folder}"), &[("accept", "application/json")]).await;
        let json: serde_json::Value = serde_json::from_slice(&body(json).await).unwrap();
        let listed = json["entries"].as_array().unwrap().iter().map(|entry| &entry["name"]);
        assert!(listed.eq(&names));
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_file_is_read_far_ahead_only_for_a_fast_reader_and_while_there_is_room() {
    let (site, bytes) = (site().await, random(64 * MIB));
    let path = site.save(&bytes).await;
    site.memory.state().delay = ROUND_TRIP;
    site.budget.set_nodes(100);
    let asked = Instant::now();
    assert!(body(site.get(&path, &[]).await).await == bytes);
    assert!(asked.elapsed() <= 4 * ROUND_TRIP, "{:?}", asked.elapsed());

    // The most that is held for `readers` who each take 16 MiB at a speed.
    let held = async |readers: usize, bytes_per_s: f64| {
        let read = async |_| {
            let mut pieces = site.get(&path, &[]).await.into_body().into_data_stream();
            let (began, mut taken, mut most) = (Instant::now(), 0, 0);
            while taken < 16 * MIB {
                let piece = pieces.next().await.unwrap().unwrap();
                (taken, most) = (taken + piece.len(), site.budget.leased_bytes().max(most));
                sleep_until(began + Duration::from_secs_f64(taken as f64 / bytes_per_s)).await;
            }
            most as usize / MIB
        };
        join_all((0..readers).map(read)).await.into_iter().max().unwrap()
    };
    assert!(held(1, 1e6).await <= 4);
    assert!(held(10, 1e12).await <= 50 + 10 * 4);
}

#[tokio::test(start_paused = true)]
async fn a_download_outlasts_a_slow_network_or_reader_but_no_stall_of_20_s_at_its_start() {
    // A reader who is presumed slow gets one block after the other.
    let site = Site::new(0, 0).await;
    let bytes = random(4 * 64 * 1024);
    let path = site.save(&bytes).await;
    let open = async |is_s3: bool| {
        site.memory.state().delay = Duration::ZERO;
        if !is_s3 {
            return site.get(&path, &[]).await.into_body();
        }
        let place = crate::place::Location { root: path[3..].parse().unwrap(), path: "".into() };
        let admitted = site.shared.deny.admit(None, &place, &site.memory.reader()).await.unwrap();
        let Link::File(file) = &admitted.link else { unreachable!() };
        crate::content::stream(&site.shared, &admitted, file, 0..file.bytes()).await.unwrap()
    };
    for is_s3 in [false, true] {
        for (network_s, reader_s, is_whole) in [(15, 0, true), (0, 30, true), (25, 0, false)] {
            let (mut pieces, began) = (open(is_s3).await.into_data_stream(), Instant::now());
            site.memory.state().delay = Duration::from_secs(network_s);
            let mut got = Vec::new();
            while let Some(Ok(piece)) = pieces.next().await {
                got.extend(piece);
                sleep(Duration::from_secs(reader_s)).await;
            }
            assert_eq!(got == bytes, is_whole, "{is_s3}, {network_s}, {reader_s}");
            assert_eq!(began.elapsed() > Duration::from_secs(21), is_whole);
        }
    }
}
