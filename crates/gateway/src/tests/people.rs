//! What people and bulk readers are told while something is short.

use sectionstore_client::FolderEntry;
use tokio::time::sleep;

use super::*;

const BULK: &[(&str, &str)] = &[("sectionstore-class", "bulk")];
const WAIT: Duration = Duration::from_secs(1234);

async fn folder(site: &Site) -> String {
    let link = site.memory.publisher().put_stream(&b"page"[..]).await.unwrap();
    format!("/a/{}", site.memory.save_folder([FolderEntry { name: "page.txt".into(), link }]))
}

#[tokio::test(start_paused = true)]
async fn while_allowances_are_short_bulk_hears_why_and_for_how_long_and_costs_no_read() {
    let site = Site::new(8, 64).await;
    let (cached, uncached) = (site.save(b"cached").await, site.save(b"uncached").await);
    let folder = folder(&site).await;
    assert_eq!(site.get(&format!("{folder}/?zip"), &[]).await.status(), 200);
    assert_eq!(site.get(&cached, BULK).await.status(), 200);
    site.memory.state().bulk_wait = Some(WAIT);
    site.memory.state().reads = 0;
    for refused in [site.get(&uncached, BULK).await, site.get(&format!("{folder}/?zip"), &[]).await]
    {
        assert_eq!((refused.status().as_u16(), header(&refused, "retry-after")), (429, "1234"));
        assert_eq!(header(&refused, "cache-control"), "no-store");
        assert!(text(refused).await.contains("allowances"));
    }
    assert_eq!(site.memory.state().reads, 0);
    assert_eq!(text(site.get(&cached, BULK).await).await, "cached");
    assert_eq!(text(site.get(&uncached, &[]).await).await, "uncached");
}

#[tokio::test(start_paused = true)]
async fn bulk_that_only_the_nodes_refuse_gets_429_too() {
    let site = Site::new(0, 64).await;
    let path = site.save(b"record").await;
    site.memory.state().bulk_wait = Some(WAIT);
    site.memory.state().hides_bulk_wait = true;
    let refused = site.get(&path, BULK).await;
    assert_eq!((refused.status().as_u16(), header(&refused, "retry-after")), (429, "1234"));
}

#[tokio::test(start_paused = true)]
async fn a_person_who_joins_a_bulk_fetch_does_not_share_its_refusal() {
    let site = Site::new(0, 64).await;
    let path = site.save(b"record").await;
    site.memory.state().bulk_wait = Some(WAIT);
    site.memory.state().hides_bulk_wait = true;
    site.memory.state().delay = Duration::from_millis(100);
    let person = async {
        sleep(Duration::from_millis(50)).await;
        site.get_from(1, &path).await
    };
    let (bulk, person) = tokio::join!(site.get(&path, BULK), person);
    assert_eq!((bulk.status().as_u16(), text(person).await.as_str()), (429, "record"));
}

#[tokio::test(start_paused = true)]
async fn a_person_does_not_wait_in_a_crawlers_place_for_the_same_record() {
    let config = Config { cache_mib: 0, ..Config::default() };
    let (site, round_trip) =
        (Site::with(config, Memory::new(MIB)).await, Duration::from_millis(100));
    let paths = join_all((0..120).map(async |n| site.save(&random(MIB - n)).await)).await;
    site.get_from(1, &site.save(b"people are reading").await).await;
    site.memory.state().delay = round_trip;
    let crawl = join_all(paths.iter().map(async |path| body(site.get(path, BULK).await).await));
    let person = async {
        sleep(round_trip / 2).await;
        let asked = Instant::now();
        assert!(body(site.get_from(1, &paths[119]).await).await == random(MIB - 119));
        asked.elapsed()
    };
    let began = Instant::now();
    assert_eq!(tokio::join!(crawl, person).1, round_trip);
    assert!(began.elapsed() > 10 * round_trip, "the crawl had no queue");
}

#[tokio::test(start_paused = true)]
async fn the_rest_of_a_marked_download_is_bulk_too() {
    let site = Site::new(0, 0).await;
    let path = site.save(&random(4 * CHUNK)).await;
    for (headers, is_whole) in [(BULK, false), (&[], true)] {
        site.memory.state().bulk_wait = None;
        let response = site.get(&path, headers).await;
        site.memory.state().bulk_wait = Some(WAIT);
        assert_eq!(try_body(response).await.is_ok(), is_whole);
    }
}

#[tokio::test(start_paused = true)]
async fn the_public_figures_count_who_is_held_back_and_name_no_address() {
    let site = Site::new(0, 1024).await;
    let paths = join_all((0..3000_u32).map(async |n| site.save(&n.to_le_bytes()).await)).await;
    site.memory.state().bulk_wait = Some(WAIT);
    let crawler = std::net::Ipv4Addr::new(192, 0, 2, 7);
    let mut refused = 0;
    for path in &paths {
        refused += u32::from(site.get_from(crawler.to_bits() as usize, path).await.status() == 429);
    }
    assert_eq!(refused, 3000 - 2049, "so many small files are a person's");
    let metrics = text(site.get("/metrics", &[]).await).await;
    let page = text(site.get("/network", &[]).await).await;
    assert!(metrics.contains("refusals_total{reader=\"heavy\",short=\"allowances\"} 951\n"));
    assert!(metrics.contains("sectionstore_held_back_addresses 1\n"));
    assert!(page.contains("<dt>Held back</dt><dd><strong>1</strong>"));
    assert!(!(metrics + &page).contains("192.0.2"));
}

#[tokio::test]
async fn robots_are_kept_off_the_searches_and_zips_that_a_folders_page_offers() {
    let site = Site::new(0, 64).await;
    let page = text(site.get(&format!("{}/?view", folder(&site).await), &[]).await).await;
    let robots = text(site.get("/robots.txt", &[]).await).await;
    for (offer, rule) in [("/?zip\"", "/*?zip\n"), ("name=\"search\"", "/*?search=\n")] {
        assert!(page.contains(offer) && robots.contains(&format!("Disallow: {rule}")), "{offer}");
    }
}

/// A crawler at 40 addresses asks for three times what the nodes send. Its requests share fetches if there are few
/// records, and go by blocks if there is little memory.
#[tokio::test(start_paused = true)]
async fn a_crawl_of_few_records_or_with_little_memory_does_not_pass_for_people() {
    for (records, buffer_mib) in [(120, 1024), (4000, 1024), (4000, 128)] {
        let config = Config { cache_mib: 0, buffer_mib, ..Config::default() };
        let site = Arc::new(Site::with(config, Memory::new(MIB)).await);
        let chunk = bytes::Bytes::from(random(MIB));
        // This source hashes nothing, so the records can share their bytes.
        let record = |number: u32| {
            let top = [0, 1].map(|at| Address::of_chunk(&(2 * number + at).to_le_bytes()));
            site.memory.state().chunks.extend(top.map(|address| (address, chunk.clone())));
            made_up(2 * MIB, &top)
        };
        site.memory.state().delay = Duration::from_millis(200);
        let open = |reader: u32, path: String| {
            let (site, asked) = (site.clone(), Instant::now());
            tokio::spawn(async move {
                let response = site.get_from(reader as usize, &path).await;
                let status = response.status().as_u16();
                let mut pieces = response.into_body().into_data_stream();
                while pieces.next().await.transpose().unwrap().is_some() {}
                (status, asked.elapsed())
            })
        };
        let (mut crawl, mut people) = (Vec::new(), Vec::new());
        let mut dice = fastrand::Rng::with_seed(1);
        for number in 0..2400 {
            crawl.push(open(number % 40, record(dice.u32(..records))));
            people.extend((number % 24 == 0).then(|| open(100 + number, record(5000 + number))));
            sleep(Duration::from_secs(1) / 120).await;
        }
        let case = format!("{records} records, {buffer_mib} MiB");
        let people = Vec::from_iter(join_all(people).await.into_iter().map(Result::unwrap));
        assert!(people.iter().all(|(status, _)| *status == 200), "{case}: {people:?}");
        let is_quick = |(_, took): &(u16, Duration)| *took <= Duration::from_millis(400);
        assert!(people[25..].iter().all(is_quick), "{case}: {people:?}");
        let crawl = Vec::from_iter(join_all(crawl).await.into_iter().map(|it| it.unwrap().0));
        assert!(crawl.contains(&429) && crawl.iter().all(|it| [200, 429].contains(it)), "{case}");
    }
}

/// Each of the crawl's files is asked for 20 times a second, and the nodes send a small part of that.
#[tokio::test(start_paused = true)]
async fn a_crawl_that_repeats_itself_leaves_people_the_memory_to_fetch_records_whole() {
    let config = Config { cache_mib: 0, buffer_mib: 256, ..Config::default() };
    let site = Arc::new(Site::with(config, Memory::new(MIB)).await);
    let small = join_all((0..400_u32).map(async |n| site.save(&n.to_le_bytes()).await)).await;
    for (reader, path) in (1000..).zip(&small) {
        assert_eq!(site.get_from(reader, path).await.status(), 200);
    }
    let (record, round_trip) = (random(2 * MIB), Duration::from_millis(400));
    let path = site.save(&record).await;
    site.memory.state().delay = round_trip;
    let crawl = async {
        for number in 0.. {
            let (site, path) = (site.clone(), small[number % small.len()].clone());
            tokio::spawn(async move { site.get_from(number % 3, &path).await.status() });
            if number % 8 == 0 {
                sleep(Duration::from_millis(1)).await;
            }
        }
    };
    let person = async {
        sleep(Duration::from_secs(3)).await;
        let asked = Instant::now();
        assert!(body(site.get_from(100, &path).await).await == record);
        assert_eq!(asked.elapsed(), round_trip);
    };
    tokio::select! {
        () = crawl => unreachable!("it never ends"),
        () = person => {}
    }
}
