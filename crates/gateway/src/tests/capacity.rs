//! More readers than the network or the memory can take.

use super::*;

#[tokio::test(start_paused = true)]
async fn past_its_capacity_it_refuses_at_once_serves_what_it_can_and_recovers() {
    // 1,024 fetches at a time of 250 ms each make 4,096 a second. Twice as many come, for 6 s.
    const CAPACITY: usize = 4096;
    let site = Arc::new(Site::new(64, 1024).await);
    let mut paths = Vec::new();
    for number in 0..12 * CAPACITY + 2 {
        paths.push(site.save(&number.to_le_bytes()).await);
    }
    let (popular, last) = (paths.pop().unwrap(), paths.pop().unwrap());
    let readers = std::cell::Cell::new(0);
    let ask = |path: &String| {
        let reader = readers.replace(readers.get() + 1);
        let (site, path, asked) = (site.clone(), path.clone(), tokio::time::Instant::now());
        tokio::spawn(async move {
            (site.get_from(reader, &path).await.status().as_u16(), asked.elapsed())
        })
    };
    ask(&popular).await.unwrap();
    site.memory.state().delay = Duration::from_millis(250);
    let mut crowd = Vec::new();
    for wave in paths.chunks(CAPACITY / 8) {
        crowd.extend(wave.iter().map(ask));
        assert_eq!(ask(&popular).await.unwrap(), (200, Duration::ZERO));
        tokio::time::sleep(Duration::from_secs(1) / 16).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(ask(&last).await.unwrap().0, 200);

    let answers = join_all(crowd).await.into_iter().map(Result::unwrap);
    let (served, refused): (Vec<_>, Vec<_>) = answers.partition(|(status, _)| *status == 200);
    assert!(served.len() >= 5 * CAPACITY && refused.len() >= 4 * CAPACITY, "{}", served.len());
    assert!(served.iter().all(|(_, took)| *took < Duration::from_secs(2)));
    assert!(refused.iter().all(|answer| *answer == (503, Duration::ZERO)));
    assert_eq!(site.memory.state().reads, served.len() + 2, "a refusal costs no fetch");
}

#[tokio::test(start_paused = true)]
async fn reads_that_queue_for_the_network_leave_memory_for_what_is_cached() {
    // There is memory for 2,048 of these, and turns for 1,024. They come 4,000 a second.
    let site = Arc::new(Site::new(64, 256).await);
    let popular = site.save(b"popular").await;
    body(site.get(&popular, &[]).await).await;
    let mut paths = Vec::new();
    for number in 0..4000u32 {
        paths.push(site.save(&number.to_le_bytes()).await);
    }
    site.memory.state().delay = Duration::from_millis(1500);
    let mut readers = 0..;
    for wave in paths.chunks(40) {
        for (path, reader) in wave.iter().cloned().zip(&mut readers) {
            let site = site.clone();
            tokio::spawn(async move { site.get_from(reader, &path).await.status() });
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
        let asked = tokio::time::Instant::now();
        let status = site.get(&popular, &[]).await.status().as_u16();
        assert_eq!((status, asked.elapsed()), (200, Duration::ZERO));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_whose_nodes_are_slow_refuses_at_once() {
    // There are turns for 1,024 of these. They come 400 a second for 10 s, and none is answered.
    let site = Site::new(0, 1024).await;
    let mut paths = Vec::new();
    for number in 0..4000u32 {
        paths.push(site.save(&number.to_le_bytes()).await);
    }
    site.memory.state().delay = Duration::from_secs(15);
    let answers = join_all(paths.iter().zip(0..).map(async |(path, number)| {
        tokio::time::sleep(Duration::from_micros(2500) * number).await;
        let asked = tokio::time::Instant::now();
        (site.get_from(number as usize, path).await.status(), asked.elapsed())
    }));
    let is_refused_at_once = |(status, took)| status == 503 && took < Duration::from_secs(2);
    assert!(answers.await.into_iter().any(is_refused_at_once), "no read was refused at once");
}

/// Its downloads read ahead, and make a long backlog. But they have their headers, so none can be shed.
#[tokio::test(start_paused = true)]
async fn one_browsers_downloads_from_slow_nodes_get_nobody_refused() {
    let site = Site::with(Config { cache_mib: 0, ..Config::default() }, Memory::new(MIB)).await;
    let (mut large, mut small) = (Vec::new(), Vec::new());
    for number in 0..6 {
        large.push(site.save(&random(16 * MIB + number)).await);
    }
    for number in 0..30u32 {
        small.push(site.save(&number.to_le_bytes()).await);
    }
    site.memory.state().delay = Duration::from_secs(8);
    let browser = join_all(large.iter().map(async |path| body(site.get(path, &[]).await).await));
    let others = join_all(small.iter().zip(0..).map(async |(path, number)| {
        tokio::time::sleep(Duration::from_millis(1010) * number).await;
        site.get(path, &[]).await.status()
    }));
    let statuses = tokio::join!(browser, others).1;
    assert!(statuses.iter().all(|status| *status == 200), "{statuses:?}");
}

/// Forty of the others wait at a time.
#[tokio::test(start_paused = true)]
async fn one_browsers_slow_downloads_get_nobody_refused_where_many_others_are_waiting() {
    for downloads in [0, 6] {
        let site = Site::with(Config { cache_mib: 0, ..Config::default() }, Memory::new(MIB)).await;
        let (mut large, mut small) = (Vec::new(), Vec::new());
        for number in 0..downloads {
            large.push(site.save(&random(16 * MIB + number)).await);
        }
        for number in 0..150u32 {
            small.push(site.save(&number.to_le_bytes()).await);
        }
        site.memory.state().delay = Duration::from_secs(8);
        let download = async |path: &String| body(site.get(path, &[]).await).await;
        let others = join_all(small.iter().zip(0..).map(async |(path, number)| {
            tokio::time::sleep(Duration::from_millis(202) * number).await;
            site.get(path, &[]).await.status()
        }));
        let statuses = tokio::join!(join_all(large.iter().map(download)), others).1;
        let refused = statuses.iter().filter(|status| **status != 200).count();
        assert_eq!(refused, 0, "refused beside {downloads} downloads");
    }
}

/// All of each record is asked for before its headers, and six requests are too few to be shed.
#[tokio::test(start_paused = true)]
async fn an_address_that_fetches_record_after_record_on_six_connections_gets_nobody_refused() {
    let site = Site::with(Config { cache_mib: 0, ..Config::default() }, Memory::new(MIB)).await;
    let large = join_all((0..24).map(async |n| site.save(&random(4 * MIB - n)).await)).await;
    let small = join_all((0..150u32).map(async |n| site.save(&n.to_le_bytes()).await)).await;
    site.memory.state().delay = Duration::from_secs(8);
    let mirror = join_all(large.chunks(4).map(async |paths| {
        for path in paths {
            let from = sectionstore_protocol::io::Source::of(Some([10, 0, 0, 1].into()));
            let request = Request::get(path).extension(from).body(Body::empty()).unwrap();
            body(site.router.clone().oneshot(request).await.unwrap()).await;
        }
    }));
    let others = join_all(small.iter().zip(0..).map(async |(path, number)| {
        tokio::time::sleep(Duration::from_millis(202) * number).await;
        site.get(path, &[]).await.status()
    }));
    assert_eq!(tokio::join!(mirror, others).1.iter().filter(|status| **status != 200).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn chunks_that_never_come_do_not_keep_their_turns() {
    let site = Site::new(0, 1024).await;
    let (large, small) = (site.save(&random(CHUNK)).await, site.save(b"record").await);
    site.memory.state().delay = Duration::from_secs(3600);
    let ranges = Vec::from_iter((0..1100).map(|at| format!("bytes=0-{}", 1024 + at)));
    let stuck = join_all(ranges.iter().map(async |r| site.get(&large, &[("range", r)]).await));
    let later = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        site.memory.state().delay = Duration::ZERO;
        site.get(&small, &[]).await.status()
    };
    assert_eq!(tokio::join!(stuck, later).1, 200);
}

#[tokio::test]
async fn a_short_range_does_not_keep_its_whole_chunk_in_memory() {
    let site = Site::new(1, 64).await;
    let path = site.save(&random(CHUNK)).await;
    body(site.get(&path, &[]).await).await;
    let range = site.get(&path, &[("range", "bytes=0-2000")]).await;
    let piece = range.into_body().into_data_stream().next().await.unwrap().unwrap();
    let state = site.memory.state();
    assert!(state.chunks.values().all(|chunk| !chunk.as_ptr_range().contains(&piece.as_ptr())));
}

#[tokio::test(start_paused = true)]
async fn one_source_that_asks_for_junk_gets_nobody_else_refused() {
    let (site, elsewhere) = (Arc::new(Site::new(0, 1024).await), Site::new(0, 1).await);
    let record = site.save(b"record").await;
    site.memory.state().delay = Duration::from_millis(500);
    // Anyone can make up a link, and each takes its turns until the network has denied it.
    for stranger in 0..1000_u32 {
        let junk =
            (0..4).flat_map(|at| [stranger, at].map(u32::to_le_bytes).concat().repeat(CHUNK / 8));
        let (site, junk) = (site.clone(), elsewhere.save(&Vec::from_iter(junk)).await);
        tokio::spawn(async move {
            loop {
                let from = sectionstore_protocol::io::Source::of(Some([10, 0, 0, 1].into()));
                let request = Request::get(&junk).extension(from).body(Body::empty());
                site.router.clone().oneshot(request.unwrap()).await.unwrap();
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        });
    }
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_millis(170)).await;
        let asked = tokio::time::Instant::now();
        assert_eq!(site.get(&record, &[]).await.status(), 200);
        assert!(asked.elapsed() < Duration::from_secs(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_large_first_reads_gets_no_cached_read_from_its_address_refused() {
    // These ask for more than the whole budget before any has waited long enough to show an overload.
    let site = Arc::new(Site::with(Config::default(), Memory::new(MIB)).await);
    let popular = random(2 * MIB);
    let path = site.save(&popular).await;
    body(site.get(&path, &[]).await).await;
    site.memory.state().delay = Duration::from_secs(10);
    let mut flood = Vec::new();
    for wave in 0..100 {
        flood.extend((0..60).map(|number| {
            let top = [0, 1].map(|chunk| Address::of_chunk(&[wave, number, chunk]));
            let (site, path) = (site.clone(), made_up(2 * MIB, &top));
            tokio::spawn(async move { site.get(&path, &[]).await.status() })
        }));
        tokio::time::sleep(Duration::from_millis(10)).await;
        let (asked, response) = (tokio::time::Instant::now(), site.get(&path, &[]).await);
        assert!(response.status() == 200 && body(response).await == popular, "wave {wave}");
        assert_eq!(asked.elapsed(), Duration::ZERO, "wave {wave}");
    }
    let shed = flood.iter().filter(|read| read.is_finished()).count();
    assert!(shed > 1000, "only {shed} first reads were shed");
}

#[tokio::test(start_paused = true)]
async fn after_one_made_up_link_a_source_gets_one_chunk_searched_for_at_a_time() {
    let (site, elsewhere) = (Site::new(0, 64).await, Site::new(0, 1).await);
    let bytes = random(4 * CHUNK);
    let (made_up, record) = (elsewhere.save(&bytes).await, random(4 * CHUNK - 1));
    let (path, round_trip) = (site.save(&record).await, Duration::from_millis(60));
    site.memory.state().delay = round_trip;
    let reads_of = async |path| {
        site.memory.state().reads = 0;
        assert!(!site.get(path, &[]).await.status().is_success());
        site.memory.state().reads
    };
    assert_eq!([reads_of(&made_up).await, reads_of(&made_up).await], [4, 1]);
    // A real first chunk does not get the other three searched for either.
    site.save(&bytes[..CHUNK]).await;
    assert_eq!(reads_of(&made_up).await, 2);
    assert!(body(site.get(&path, &[]).await).await == record);

    let from = sectionstore_protocol::io::Source::of(Some([10, 0, 0, 1].into()));
    let request = Request::get(&path).extension(from).body(Body::empty()).unwrap();
    let asked = tokio::time::Instant::now();
    assert!(body(site.router.clone().oneshot(request).await.unwrap()).await == record);
    assert_eq!(asked.elapsed(), round_trip, "another source waits no longer for it");
}

#[tokio::test]
async fn a_link_with_a_wrong_length_does_not_get_a_whole_chunk_fetched_or_cached_short() {
    let (site, bytes) = (Site::with(Config::default(), Memory::new(MIB)).await, random(MIB));
    let path = site.save(&bytes).await;
    // The last makes the chunk a manifest.
    for (method, len) in [("HEAD", 10), ("GET", 10), ("GET", 40_000), ("HEAD", 100 * MIB)] {
        let wrong = made_up(len, &[Address::of_chunk(&bytes)]);
        site.memory.state().read_bytes = 0;
        assert_eq!(site.ask(&format!("{method} {wrong}"), &[], b"").await.status(), 400);
        assert!(site.memory.state().read_bytes <= 40_001, "{method} of {len}");
    }
    assert!(body(site.get(&path, &[]).await).await == bytes);
}

#[tokio::test(start_paused = true)]
async fn an_overload_sheds_first_reads_but_not_a_popular_record_that_the_cache_has_lost() {
    // This cache loses everything. There are turns for 4,096 fetches a second, and 6,000 come.
    let site = Arc::new(Site::new(0, 1024).await);
    let popular = site.save(b"popular").await;
    let mut paths = Vec::new();
    for number in 0..125 * 240_u32 {
        paths.push(site.save(&number.to_le_bytes()).await);
    }
    site.memory.state().delay = Duration::from_millis(250);
    let ask = |path: String| {
        let site = site.clone();
        tokio::spawn(async move { site.get(&path, &[]).await.status() == 200 })
    };
    let (mut flood, mut reads) = (Vec::new(), Vec::new());
    // The first second is calm.
    for wave in std::iter::repeat_n(&[][..], 25).chain(paths.chunks(240)) {
        flood.extend(wave.iter().cloned().map(ask));
        reads.push(ask(popular.clone()));
        tokio::time::sleep(Duration::from_millis(40)).await;
    }
    let refused = async |reads: Vec<tokio::task::JoinHandle<bool>>| {
        join_all(reads).await.into_iter().filter(|read| !matches!(read, Ok(true))).count()
    };
    assert!(refused(flood).await > 3000, "that was no overload");
    assert_eq!(refused(reads).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_let_in_during_an_overload_costs_no_more_reads_than_usual() {
    let site = Site::with(Config { cache_mib: 0, ..Config::default() }, Memory::new(MIB)).await;
    let path = site.save(&random(MIB)).await;
    let reads = async || {
        let before = site.memory.state().reads;
        assert_eq!(body(site.get(&path, &[]).await).await.len(), MIB);
        site.memory.state().reads - before
    };
    let usual = reads().await;
    (0..500).for_each(|_| site.occupy(MIB, Duration::from_secs(1)));
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(site.shared.gate.has_queue());
    assert_eq!(reads().await, usual);
}
