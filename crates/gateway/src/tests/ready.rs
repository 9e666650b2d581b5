//! Small files that are asked for again.

use axum::http::{HeaderMap, StatusCode};

use super::names::folder;
use super::*;

const HEADERS: [&[(&str, &str)]; 9] = [
    &[],
    &[("accept", "text/html")],
    &[("range", "bytes=1-")],
    &[("range", "bytes=0-")],
    &[("if-none-match", "*")],
    &[("if-match", "\"other\"")],
    &[("x-forwarded-prefix", "/archive")],
    &[("user-agent", "Wget/1.21.3")],
    &[("user-agent", "rclone/v1.60")],
];

async fn whole(response: Response) -> (StatusCode, HeaderMap, Vec<u8>) {
    (response.status(), response.headers().clone(), body(response).await)
}

/// The model is a router over the same gateway that has never been asked anything.
#[tokio::test(start_paused = true)]
async fn a_repeated_request_gets_what_a_first_one_would_whatever_has_changed_between() {
    for seed in 0..12 {
        let (mut rng, site) = (fastrand::Rng::with_seed(seed), Site::new(64, 64).await);
        let texts = ["one", "two", "", "<svg></svg>"];
        let edit = async |rng: &mut fastrand::Rng| {
            let files = ["a.txt", "b%41"].map(|name| (name, texts[rng.usize(..texts.len())]));
            site.publish("box", &folder(&site, &files).await).link().clone()
        };
        let first = edit(&mut rng).await;
        let (bare, by_link) = (site.save(b"one").await, format!("/a/{first}/a.txt"));
        let paths =
            ["/c/box/a.txt", "/c/box/a.txt/", "/c/box@1/a.txt", "/c/box/b%2541", &bare, &by_link];
        for step in 0..400 {
            match rng.u8(..100) {
                0 => drop(edit(&mut rng).await),
                1 => site.withdraw([Address::of_chunk(b"one")]),
                2 => site.withdraw(first.top().to_vec()),
                3 => drop(site.try_to_deny(&["box@1/a.txt"], false).await),
                4..8 => site.withdraw([]),
                8..11 => site.shared.deny.set(&Denials::default()),
                // The newest version is then unconfirmed until the next edit.
                11 if seed % 3 == 0 => sleep(Duration::from_secs(6)).await,
                _ => {}
            }
            let (path, is_plain) = (paths[rng.usize(..paths.len())], rng.bool());
            let headers = HEADERS[if is_plain { 0 } else { rng.usize(..HEADERS.len()) }];
            let (method, query) = if is_plain {
                ("GET", "")
            } else {
                [("GET", ""), ("HEAD", ""), ("GET", "?view")][rng.usize(..3)]
            };
            let line = format!("{method} {path}{query}");
            let got = whole(site.ask(&line, headers, b"").await).await;
            let model = routes::router(&site.shared, None, None);
            assert_eq!(
                got,
                whole(ask(model, &line, headers, b"").await).await,
                "{seed}, {step}: {line} {headers:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_file_is_answered_again_without_following_its_path() {
    let site = Site::new(64, 64).await;
    site.publish("box", &folder(&site, &[("a.txt", "one")]).await);
    for path in ["/c/box/a.txt", "/c/box@1/a.txt"] {
        assert_eq!(text(site.get(path, &[]).await).await, "one");
        let hits = site.shared.metrics.hits.get();
        assert_eq!(text(site.get(path, &[]).await).await, "one");
        assert_eq!(site.shared.metrics.hits.get(), hits + 1, "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_file_that_is_popular_by_its_kept_answers_is_not_shed_once_it_is_corrected() {
    // There are turns for 4,096 fetches a second, and 6,000 come.
    let site = Arc::new(Site::new(64, 1024).await);
    let correction = folder(&site, &[("a.txt", "two")]).await;
    let (popular, mut paths) = ("/c/box/a.txt".to_owned(), Vec::new());
    for number in 0..125 * 240_u32 {
        paths.push(site.save(&number.to_le_bytes()).await);
    }
    site.publish("box", &folder(&site, &[("a.txt", "one")]).await);
    let ask = |path: String| {
        let site = site.clone();
        tokio::spawn(async move { site.get(&path, &[]).await.status() == 200 })
    };
    assert!(ask(popular.clone()).await.unwrap());
    site.memory.state().delay = Duration::from_millis(250);
    let (mut flood, mut reads) = (Vec::new(), Vec::new());
    for (number, wave) in paths.chunks(240).enumerate() {
        flood.extend(wave.iter().cloned().map(ask));
        if number == 100 {
            site.publish("box", &correction);
        }
        reads.push(ask(popular.clone()));
        sleep(Duration::from_millis(40)).await;
    }
    let refused = async |reads: Vec<tokio::task::JoinHandle<bool>>| {
        join_all(reads).await.into_iter().filter(|read| !matches!(read, Ok(true))).count()
    };
    assert!(refused(flood).await > 3000, "that was no overload");
    assert_eq!(refused(reads).await, 0);
}
