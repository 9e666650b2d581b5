//! Parts of a file whose URL has no number.

use super::*;

const DAY: Duration = Duration::from_secs(24 * 3600);

impl Site {
    fn newest(&self) -> Option<sectionstore_client::CollectionVersion> {
        self.decided.lock().unwrap().1.values().next().cloned()
    }

    /// Makes `files` the next version of `rolls`, as of so many hours ago.
    async fn correct(&self, hours_ago: u64, files: &[(&str, &str)]) {
        let link = self.folder(files).await;
        let edit = sectionstore_client::Edit::new(&self.memory.reader(), Some(&link));
        let last = self.newest();
        let time = std::time::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(3600 * hours_ago);
        self.decide(self.memory.publish_at("rolls", last.as_ref(), &edit, time));
    }

    /// Has the newest version confirmed again.
    fn confirm(&self) {
        self.decide(self.newest().unwrap());
    }

    async fn part(&self, path: &str, range: &str) -> Response {
        self.get(&format!("/c/rolls/{path}"), &[("range", &format!("bytes={range}"))]).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_was_replaced_within_a_day_gives_parts_only_by_number_or_validator() {
    let site = Site::new(0, 64).await;
    site.correct(50, &[("fixed", "1884"), ("long-ago", "1884")]).await;
    site.correct(30, &[("fixed", "1884"), ("long-ago", "1885")]).await;
    site.correct(23, &[("fixed", "1905"), ("long-ago", "1885"), ("new", "1887")]).await;
    for agent in ["curl/7.88.1", "Wget/1.21.3", "rclone/v1.60", "Mozilla/5.0"] {
        for (range, status) in
            [("0-", 307), ("0-1", 307), ("0-2", 412), ("2-", 412), ("-1", 412), ("4-", 412)]
        {
            let headers = [("user-agent", agent), ("range", &format!("bytes={range}"))];
            assert_eq!(site.get("/c/rolls/fixed", &headers).await.status(), status, "{range}");
            for path in ["/c/rolls@3/fixed", "/c/rolls/long-ago", "/c/rolls/new"] {
                let status = if range == "4-" { 416 } else { 206 };
                assert_eq!(site.get(path, &headers).await.status(), status, "{path} {range}");
            }
        }
    }
    assert_eq!(header(&site.part("fixed", "0-").await, "location"), "/c/rolls@3/fixed");
    assert!(text(site.part("fixed", "2-").await).await.ends_with(" /c/rolls@3/fixed\n"));
    for method in ["GET", "HEAD"] {
        for (name, has_parts) in [("fixed", false), ("long-ago", true), ("new", true)] {
            let whole = site.ask(&format!("{method} /c/rolls/{name}"), &[], b"").await;
            assert_eq!(whole.status(), 200);
            assert_eq!(whole.headers().contains_key("accept-ranges"), has_parts, "{name}");
        }
    }
    let tag = header(&site.get("/c/rolls/fixed", &[]).await, "etag").to_owned();
    for (validator, status) in [
        (("if-range", &*tag), 206),
        (("if-match", &tag), 206),
        (("if-range", "\"earlier\""), 200),
        (("if-match", "*"), 412),
    ] {
        let answer = site.get("/c/rolls/fixed", &[("range", "bytes=2-"), validator]).await;
        assert_eq!(answer.status(), status, "{validator:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_part_is_refused_exactly_if_the_path_has_had_other_bytes() {
    const PATHS: [&str; 5] = ["a", "b/c", "b/d/e", "b/d/f", "g/h"];
    for seed in 0..20 {
        let (site, mut dice) = (Site::new(0, 64).await, fastrand::Rng::with_seed(seed));
        let (mut now, mut history) = ([Some("1884"); 5], Vec::new());
        for _ in 0..12 {
            for _ in 0..dice.usize(..3) {
                now[dice.usize(..5)] = [None, None, Some("1884"), Some("1905")][dice.usize(..4)];
            }
            history.push(now);
            let files = PATHS.into_iter().zip(now).filter_map(|(path, it)| Some((path, it?)));
            site.correct(0, &Vec::from_iter(files.chain([("z", "")]))).await;
            for at in (0..5).filter(|at| now[*at].is_some() && dice.u8(..4) == 0) {
                let differed = history.iter().any(|then| then[at].is_some() && then[at] != now[at]);
                let status = site.part(PATHS[at], "2-").await.status();
                assert_eq!(status, if differed { 412 } else { 206 }, "{at} of {history:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_days_versions_are_read_once_for_all_files() {
    let site = Site::new(0, 64).await;
    for number in 0..200 {
        let back = if number == 77 { "1905" } else { "1884" };
        site.correct(0, &[("a", "1884"), ("back", back), ("n", &number.to_string())]).await;
    }
    assert_eq!(site.part("back", "1-").await.status(), 412);
    site.correct(0, &[("a", "1884")]).await;
    site.memory.state().reads = 0;
    assert_eq!(text(site.part("a", "2-").await).await, "84");
    assert!(site.memory.state().reads < 20);
}

#[tokio::test(start_paused = true)]
async fn a_later_part_is_not_redirected_while_its_name_is_unconfirmed() {
    let site = Site::new(0, 64).await;
    site.correct(0, &[("a", "1884"), ("same", "1884")]).await;
    site.correct(0, &[("a", "1905"), ("same", "1884")]).await;
    sleep(Duration::from_secs(6)).await;
    for (name, range, status) in [("a", "2-", 503), ("a", "0-", 307), ("same", "2-", 503)] {
        assert_eq!(site.part(name, range).await.status(), status);
    }
    // A validator or a number keeps versions apart without any quorum.
    let (later, whole) = (("range", "bytes=2-"), site.get("/c/rolls@2/same", &[]).await);
    let tag = header(&whole, "etag");
    for validator in ["if-range", "if-match"] {
        assert_eq!(site.get("/c/rolls/same", &[later, (validator, tag)]).await.status(), 307);
    }
    assert_eq!(text(site.get("/c/rolls@2/same", &[later]).await).await, "84");
}

#[tokio::test(start_paused = true)]
async fn a_later_part_needs_a_quorums_word_from_after_its_request() {
    let site = Site::new(0, 64).await;
    site.correct(0, &[("a", "1884")]).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(site.part("a", "0-").await.status(), 206);
    assert_eq!(site.part("a", "2-").await.status(), 503);
}

#[tokio::test(start_paused = true)]
async fn a_days_versions_hold_up_no_small_read_and_are_read_many_at_a_time() {
    let (site, fetch) = (Site::new(0, 64).await, Duration::from_millis(10));
    for number in 0..1000 {
        site.correct(0, &[("a", "1884"), ("n", &number.to_string())]).await;
    }
    site.memory.state().delay = fetch;
    let began = Instant::now();
    assert_eq!(text(site.get("/c/rolls/a", &[]).await).await, "1884");
    assert!(began.elapsed() < 5 * fetch, "{:?}", began.elapsed());
    sleep(180 * fetch).await;
    site.memory.state().delay = Duration::ZERO;
    site.memory.state().reads = 0;
    assert_eq!(header(&site.get("/c/rolls/a", &[]).await, "accept-ranges"), "bytes");
    assert!(site.memory.state().reads < 10);
}

#[tokio::test(start_paused = true)]
async fn a_file_in_a_withdrawn_version_counts_as_replaced_unless_the_gateway_has_seen_it_there() {
    let (site, first) = (Site::new(0, 64).await, [("a", "1884"), ("b", "1884"), ("c", "1884")]);
    site.correct(0, &first).await;
    for name in ["a", "b"] {
        site.get(&format!("/c/rolls/{name}"), &[]).await;
    }
    site.correct(0, &[("a", "1905"), ("b", "1884"), ("c", "1884")]).await;
    site.withdraw([site.folder(&first).await.top()[0]]);
    for (name, status) in [("a", 412), ("b", 206), ("c", 412)] {
        assert_eq!(site.part(name, "2-").await.status(), status, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_version_that_no_node_gives_stops_only_later_parts() {
    let (site, first) = (Site::new(0, 64).await, [("a", "1884")]);
    site.correct(0, &first).await;
    site.correct(0, &[("a", "1884"), ("b", "")]).await;
    let page = site.folder(&first).await.top()[0];
    site.memory.state().unavailable.insert(page);
    assert_eq!(text(site.get("/c/rolls/a", &[]).await).await, "1884");
    assert_eq!(site.part("a", "0-").await.status(), 307);
    site.confirm();
    assert_eq!(site.part("a", "2-").await.status(), 503);
    site.memory.state().unavailable.clear();
    site.confirm();
    assert_eq!(site.part("a", "2-").await.status(), 206);
}

#[tokio::test(start_paused = true)]
async fn a_slow_clocks_version_lets_no_download_join_two_files() {
    // The gateway has followed each version, or starts after the last.
    for has_followed in [true, false] {
        let site = Site::new(0, 64).await;
        site.correct(50, &[("a", "1884"), ("b", "1884"), ("same", "1884")]).await;
        for (hours_ago, b, note) in [(0, "1884", "1"), (30, "1884", "2"), (30, "1905", "3")] {
            if has_followed {
                assert_eq!(site.part("same", "2-").await.status(), 206);
            }
            site.correct(hours_ago, &[("a", "1905"), ("b", b), ("same", "1884"), (note, "")]).await;
        }
        for (name, status) in [("a", 412), ("b", 412), ("same", 206)] {
            assert_eq!(site.part(name, "2-").await.status(), status, "{name}");
        }
    }
}

/// Its own clock is fast, or all publishers' are slow.
#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_just_served_a_file_needs_no_date_to_refuse_parts_of_the_next() {
    let site = Site::new(0, 64).await;
    site.correct(30, &[("a", "1884"), ("same", "1884")]).await;
    for _ in 0..2 {
        tokio::time::advance(2 * DAY).await;
        site.confirm();
        assert_eq!(text(site.get("/c/rolls/a", &[]).await).await, "1884");
    }
    for number in 0..20 {
        site.correct(30, &[("a", "1905"), ("same", "1884"), ("n", &number.to_string())]).await;
    }
    for (name, status) in [("a", 412), ("same", 206)] {
        assert_eq!(site.part(name, "2-").await.status(), status, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_clocks_version_stops_parts_for_a_day_and_no_longer() {
    let site = Site::new(0, 64).await;
    site.correct(0, &[("a", "1884")]).await;
    let (link, last) = (site.folder(&[("a", "1905")]).await, site.newest());
    let edit = sectionstore_client::Edit::new(&site.memory.reader(), Some(&link));
    let ahead = std::time::UNIX_EPOCH.elapsed().unwrap() + 30 * DAY;
    site.decide(site.memory.publish_at("rolls", last.as_ref(), &edit, ahead));
    for status in [412, 412, 206] {
        assert_eq!(site.part("a", "2-").await.status(), status);
        tokio::time::advance(DAY).await;
        site.confirm();
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_looks_into_few_versions_however_many_have_followed_a_large_ingest() {
    let site = Site::new(0, 64).await;
    site.correct(0, &[("maps/index", "1884"), ("trial/index", "1884")]).await;
    let [page, other] =
        [b"1", b"2"].map(async |it| site.memory.publisher().put_stream(&it[..]).await);
    let (page, other) = (page.await.unwrap(), other.await.unwrap());
    let set = async |paths: Vec<String>, link: &Link| {
        let last = site.newest();
        let mut edit = sectionstore_client::Edit::new(
            &site.memory.reader(),
            last.as_ref().map(|it| it.link()),
        );
        edit.set_all(paths.into_iter().map(|path| (path, link.clone()))).await.unwrap();
        let now = std::time::UNIX_EPOCH.elapsed().unwrap();
        site.decide(site.memory.publish_at("rolls", last.as_ref(), &edit, now));
    };
    // New names that may have other spellings, and more replaced files than the table takes.
    for (folder, link, batches) in [("maps", &page, 3), ("trial", &page, 4), ("trial", &other, 4)] {
        for batch in 0..batches {
            set(Vec::from_iter((0..8000).map(|it| format!("{folder}/K{batch}-{it}"))), link).await;
        }
    }
    for number in 0..100 {
        set(vec![format!("maps/Karte-{number}"), format!("trial/K3-{number}")], &page).await;
    }
    assert_eq!(site.part("trial/K3-7999", "0-").await.status(), 307);
    site.confirm();
    site.memory.state().reads = 0;
    assert_eq!(text(site.part("maps/index", "2-").await).await, "84");
    assert!(site.memory.state().reads < 20, "{}", site.memory.state().reads);
}

#[tokio::test(start_paused = true)]
async fn a_new_spelling_that_takes_over_a_files_url_counts_as_its_replacement() {
    let site = Site::new(0, 64).await;
    site.correct(0, &[("e\u{301}", "1884")]).await;
    let twin = async |name: &str, text: &[u8]| sectionstore_client::FolderEntry {
        name: name.into(),
        link: site.memory.publisher().put_stream(text).await.unwrap(),
    };
    let link =
        site.memory.save_folder([twin("e\u{301}", b"1884").await, twin("\u{e9}", b"1905").await]);
    site.decide(site.memory.save_version("rolls", site.newest().as_ref(), &link));
    assert_eq!(site.part("%C3%A9", "2-").await.status(), 412);
}

/// As at any web server, nothing tells this from a seek.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "two versions are joined")]
async fn a_download_that_is_resumed_over_a_day_after_a_correction_is_refused() {
    let site = Site::new(0, 64).await;
    site.correct(27, &[("a", "1884")]).await;
    let start = text(site.part("a", "0-1").await).await;
    tokio::time::advance(DAY + DAY / 12).await;
    site.correct(26, &[("a", "1905")]).await;
    assert_ne!(start + &text(site.part("a", "2-").await).await, "1805", "two versions are joined");
}
