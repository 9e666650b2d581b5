//! More readers than the network or the memory can take.

use futures_util::StreamExt;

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
    let ask = |path: &String| {
        let (site, path, asked) = (site.clone(), path.clone(), tokio::time::Instant::now());
        tokio::spawn(async move { (site.get(&path, &[]).await.status().as_u16(), asked.elapsed()) })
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
    for wave in paths.chunks(40) {
        for (site, path) in wave.iter().map(|path| (site.clone(), path.clone())) {
            tokio::spawn(async move { site.get(&path, &[]).await.status() });
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
        let asked = tokio::time::Instant::now();
        let status = site.get(&popular, &[]).await.status().as_u16();
        assert_eq!((status, asked.elapsed()), (200, Duration::ZERO));
    }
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
