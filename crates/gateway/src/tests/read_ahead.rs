//! What is fetched before it is asked for. Times are simulated, and count round trips.

use sectionstore_client::FolderEntry;
use tokio::time::sleep;

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(60);
const LOOK: Duration = Duration::from_secs(3);

/// A gateway with chunks of the usual size, a round trip away.
async fn site(config: Config) -> Site {
    let site = Site::with(config, Memory::new(MIB)).await;
    site.memory.state().delay = ROUND_TRIP;
    site
}

/// Files of `len` bytes, which differ by their names. This source hashes nothing, so that they can
/// share their memory: each chunk is a window on the same bytes.
fn files(memory: &Memory, names: impl IntoIterator<Item = String>, len: usize) -> Link {
    memory.save_folder(names.into_iter().map(|name| {
        let chunks = (0..len.div_ceil(MIB)).map(|at| {
            let address = Address::of_chunk(format!("{at} of {name}").as_bytes());
            memory
                .state()
                .chunks
                .insert(address, chunk(&name, at).slice(..MIB.min(len - at * MIB)));
            address
        });
        let link = made_up(len, &Vec::from_iter(chunks))["/a/".len()..].parse().unwrap();
        FolderEntry { name, link }
    }))
}

fn chunk(name: &str, at: usize) -> bytes::Bytes {
    static BYTES: std::sync::LazyLock<bytes::Bytes> =
        std::sync::LazyLock::new(|| random(2 * MIB).into());
    let hash = Address::of_chunk(format!("{at} of {name}").as_bytes()).0;
    BYTES.slice(usize::from(u16::from_le_bytes([hash[0], hash[1]]))..).slice(..MIB)
}

fn book(memory: &Memory, title: &str, pages: usize, len: usize) -> Link {
    files(memory, (1..=pages).map(|page| format!("{title}-{page}.jp2")), len)
}

/// Reads a file that [`files`] has made, checks it, and gives the round trips that it took.
async fn open(site: &Site, folder: &str, name: &str, headers: &[(&str, &str)]) -> u32 {
    let asked = Instant::now();
    let bytes = body(site.get(&format!("/a/{folder}/{name}"), headers).await).await;
    let is_right = |(at, part): (usize, &[u8])| chunk(name, at).starts_with(part);
    assert!(!bytes.is_empty() && bytes.chunks(MIB).enumerate().all(is_right), "{name}");
    asked.elapsed().div_duration_f64(ROUND_TRIP).round() as u32
}

/// Reads `pages` of a book, pausing after each, and gives the round trips of each.
async fn leaf(
    site: &Site,
    (book, title): (&Link, &str),
    pages: impl IntoIterator<Item = usize>,
    pause: Duration,
) -> Vec<u32> {
    let mut round_trips = Vec::new();
    for page in pages {
        round_trips.push(open(site, &book.to_string(), &format!("{title}-{page}.jp2"), &[]).await);
        sleep(pause).await;
    }
    round_trips
}

#[tokio::test(start_paused = true)]
async fn the_next_page_in_natural_order_is_there_when_it_is_turned_to() {
    // The large folder cannot be searched in full.
    for pages in [120, 5000] {
        let site = site(Config::default()).await;
        let book = book(&site.memory, "p", pages, 2 * MIB);
        for run in [8..=12, 98..=101] {
            let round_trips = leaf(&site, (&book, "p"), run, LOOK).await;
            assert!(
                round_trips[0] > 0 && round_trips[1..].iter().all(|&n| n == 0),
                "{round_trips:?}"
            );
        }
        assert_eq!(site.shared.metrics.read_ahead_used_bytes.get(), 7 * 2 * MIB as u64);
        assert_eq!(site.memory.state().read_bytes / MIB, 11 * 2, "one page after each run");
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_page_is_of_the_same_type_and_may_lie_beyond_a_gap() {
    let site = site(Config::default()).await;
    let pages = ["9r.tif", "9v.tif", "11r.tif", "100r.tif"];
    let names = pages.iter().chain(&["9r.xml", "9v.xml"]).map(|name| name.to_string());
    let book = files(&site.memory, names, 1000).to_string();
    for (name, expected) in pages.into_iter().zip([2, 0, 0, 0]) {
        assert_eq!(open(&site, &book, name, &[]).await, expected, "{name}");
        sleep(LOOK).await;
    }
    assert_eq!(site.memory.state().reads, 1 + pages.len());
}

#[tokio::test(start_paused = true)]
async fn a_page_that_was_read_ahead_outlasts_a_flood_of_other_reads() {
    let site = site(Config { cache_mib: 16, ..Config::default() }).await;
    let (book, others) = (book(&site.memory, "p", 2, 2 * MIB), book(&site.memory, "o", 60, MIB));
    let crawl = async |pages: std::ops::RangeInclusive<usize>| {
        for page in pages {
            let name = format!("o-{page}.jp2");
            open(&site, &others.to_string(), &name, &[("user-agent", "Googlebot/2.1")]).await;
            assert!(site.shared.metrics.cache_bytes.get() <= 16 << 20);
        }
    };
    crawl(1..=30).await;
    leaf(&site, (&book, "p"), [1], LOOK).await;
    crawl(31..=60).await;
    assert_eq!(leaf(&site, (&book, "p"), [2], LOOK).await, [0]);
}

#[tokio::test(start_paused = true)]
async fn with_little_memory_some_readers_get_their_next_page_rather_than_none() {
    let site = site(Config { cache_mib: 10, ..Config::default() }).await;
    let book = book(&site.memory, "p", 100, 2 * MIB);
    for first in [0, 50] {
        leaf(&site, (&book, "p"), [10, 20, 30, 40].map(|page| first + page), LOOK / 3).await;
        let turns = leaf(&site, (&book, "p"), [11, 21].map(|page| first + page), LOOK / 3).await;
        assert_eq!(turns, [0, 0]);
        // What nobody has come for makes way in the end.
        sleep(10 * LOOK).await;
    }
}

#[tokio::test(start_paused = true)]
async fn short_runs_cost_at_most_a_quarter_more_bytes() {
    for run in [1, 2, 3] {
        let site = site(Config::default()).await;
        let book = book(&site.memory, "p", 2500, 2 * MIB);
        let mut turns = Vec::new();
        for first in (0..480 / run).map(|number| 1 + 5 * number) {
            turns.extend(leaf(&site, (&book, "p"), first..first + run, LOOK).await.split_off(1));
        }
        let (fetched, served) = (site.memory.state().read_bytes, 480 * 2 * MIB);
        // Where nobody turns a page, it stops guessing.
        let most = if run == 1 { served + 33 * MIB } else { served * 5 / 4 };
        assert!(fetched <= most, "runs of {run}: {fetched} bytes for {served}");
        assert!(4 * turns.iter().filter(|&&n| n == 0).count() >= turns.len(), "runs of {run}");
    }
}

#[tokio::test(start_paused = true)]
async fn it_stops_for_a_crawler_but_not_for_a_reader_at_the_same_address() {
    let site = site(Config::default()).await;
    let (crawled, read) = (book(&site.memory, "c", 100, MIB), book(&site.memory, "r", 9, MIB));
    leaf(&site, (&crawled, "c"), 1..=50, Duration::from_millis(100)).await;
    assert_eq!(site.shared.metrics.read_ahead_bytes.get(), 3 * MIB as u64);
    let crawl = leaf(&site, (&crawled, "c"), 51..=99, Duration::from_millis(100));
    let (_, round_trips) = tokio::join!(crawl, leaf(&site, (&read, "r"), 1..=3, LOOK));
    assert_eq!(round_trips, [2, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn it_waits_for_real_reads() {
    let site = site(Config::default()).await;
    let book = book(&site.memory, "p", 2, MIB);
    site.occupy(16 * MIB, LOOK / 2);
    leaf(&site, (&book, "p"), [1], LOOK / 3).await;
    assert_eq!(site.memory.state().reads, 2);
    sleep(LOOK / 3).await;
    assert_eq!(site.memory.state().reads, 3);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_read_ahead_without_a_cache_or_for_a_head_or_if_it_is_denied() {
    let memory = Memory::new(MIB);
    let book = book(&memory, "p", 2, MIB);
    for (method, config) in [
        (
            "GET",
            Config {
                cache_mib: 0,
                collection: Some(Root::Link(book.clone())),
                ..Config::default()
            },
        ),
        ("HEAD", Config::default()),
        ("GET", Config::default()),
    ] {
        let is_denied = method == "GET" && config.cache_mib > 0;
        let site = Site::with(config, memory.clone()).await;
        if is_denied {
            site.deny(&[format!("{book}/p-2.jp2")]).await;
        }
        sleep(LOOK).await;
        memory.state().reads = 0;
        let _tending = site.tend_cache();
        body(site.ask(&format!("{method} /a/{book}/p-1.jp2"), &[], b"").await).await;
        sleep(LOOK).await;
        assert_eq!(memory.state().reads, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_read_range_by_range_is_read_ahead_but_tiles_are_not() {
    let (site, bytes) = (site(Config::default()).await, random(24 * MIB));
    let path = site.save(&bytes).await;
    let round_trips = async |start: usize, len: usize| {
        sleep(Duration::from_millis(500)).await;
        let (range, asked) = (format!("bytes={start}-{}", start + len - 1), Instant::now());
        assert!(body(site.get(&path, &[("range", &range)]).await).await == bytes[start..][..len]);
        asked.elapsed().div_duration_f64(ROUND_TRIP).round() as u32
    };
    assert_eq!(round_trips(0, 1000).await, 2);
    // The last lies in two chunks.
    for start in [20 * MIB + 77, 14 * MIB, 17 * MIB - 1000] {
        assert_eq!(round_trips(start, CHUNK).await, 1);
    }
    assert_eq!(site.shared.metrics.read_ahead_bytes.get(), 0);
    for number in 0..40 {
        assert_eq!(round_trips(5000 + number * 300_000, 300_000).await, u32::from(number < 3));
    }
    assert!(site.memory.state().read_bytes <= 22 * MIB);
}

/// Boxes of books of two pages, and the path of a book that is read late.
fn collection(memory: &Memory, boxes: usize) -> (Link, String) {
    let folder = |name: &str, count, inner: &dyn Fn(usize) -> Link| {
        memory.save_folder(
            (0..count).map(|n| FolderEntry { name: format!("{name}-{n}"), link: inner(n) }),
        )
    };
    let root = folder("box", boxes, &|b| {
        folder("book", 30, &|n| book(memory, &format!("{b}.{n}"), 2, 1000))
    });
    let path = format!("{root}/box-9/book-9");
    (root, path)
}

#[tokio::test(start_paused = true)]
async fn a_path_in_the_collection_takes_one_round_trip_even_if_a_folder_was_unavailable() {
    let memory = Memory::new(MIB);
    let (root, path) = collection(&memory, 20);
    let lost = memory.reader().resolve(&root, "box-9").await.unwrap().top()[0];
    memory.state().unavailable.insert(lost);
    (memory.state().delay, memory.state().reads) = (ROUND_TRIP, 0);
    let site =
        Site::with(Config { collection: Some(Root::Link(root)), ..Config::default() }, memory)
            .await;
    let _tending = site.tend_cache();
    sleep(LOOK).await;
    assert_eq!(site.memory.state().reads, 1 + 20 + 19 * 30);
    site.memory.state().unavailable.clear();
    sleep(20 * LOOK).await;
    assert_eq!(site.memory.state().reads, 1 + 21 + 20 * 30, "each is fetched once");
    assert_eq!(open(&site, &path, "9.9-1.jp2", &[]).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_path_in_any_tree_that_a_reader_has_opened_takes_one_round_trip() {
    let site = site(Config::default()).await;
    let (root, path) = collection(&site.memory, 20);
    assert_eq!(open(&site, &format!("{root}/box-0/book-0"), "0.0-1.jp2", &[]).await, 4);
    sleep(LOOK).await;
    assert_eq!(open(&site, &path, "9.9-1.jp2", &[]).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_vast_tree_is_read_only_as_far_as_the_allowance_or_the_cache_goes() {
    let memory = Memory::new(MIB);
    let page = FolderEntry {
        name: "page".into(),
        link: memory.publisher().put_stream(&b"a"[..]).await.unwrap(),
    };
    let entry = |name: String| FolderEntry { name, ..page.clone() };
    let book = |n| memory.save_folder((0..100).map(|page| entry(format!("{n:0200}{page}"))));
    let books = (0..1500).map(|n| FolderEntry { name: n.to_string(), link: book(n) });
    let root = memory.save_folder(books.chain([page.clone()]));
    for (config, most) in [
        (Config::default(), 18 * MIB),
        (
            Config {
                cache_mib: 64,
                collection: Some(Root::Link(root.clone())),
                ..Config::default()
            },
            9 * MIB,
        ),
    ] {
        let site = Site::with(config, memory.clone()).await;
        memory.state().read_bytes = 0;
        let _tending = site.tend_cache();
        body(site.get(&format!("/a/{root}/page"), &[]).await).await;
        sleep(20 * LOOK).await;
        assert!((most / 2..most).contains(&memory.state().read_bytes));
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_that_is_cached_or_on_its_way_is_not_fetched_again() {
    let site = site(Config::default()).await;
    let book = book(&site.memory, "p", 3, MIB);
    leaf(&site, (&book, "p"), [3, 2], LOOK).await;
    assert_eq!(site.shared.metrics.read_ahead_bytes.get(), 0);
    // This reader turns the page while it is being read ahead.
    let book = self::book(&site.memory, "q", 2, MIB);
    leaf(&site, (&book, "q"), [1, 2], ROUND_TRIP / 2).await;
    assert_eq!(site.memory.state().read_bytes / MIB, 4);
    assert_eq!(site.shared.metrics.read_ahead_used_bytes.get(), MIB as u64);
}

#[tokio::test(start_paused = true)]
async fn a_fetch_is_cancelled_once_its_last_reader_has_left() {
    let site = site(Config::default()).await;
    let path = site.save(b"record").await;
    assert!(tokio::time::timeout(ROUND_TRIP / 2, site.get(&path, &[])).await.is_err());
    sleep(LOOK).await;
    assert_eq!((site.memory.state().reads, site.shared.metrics.fetched_bytes.get()), (1, 0));
}
