//! The routes, over chunks in memory.

mod browse;
mod capacity;
mod deny;
mod deny_file;
mod disk;
mod forms;
mod indexes;
mod kept;
mod mirrors;
mod names;
mod pages;
mod panics;
mod people;
mod read_ahead;
mod ready;
mod resuming;
mod search;
mod sheet_hits;
mod sheets;
mod slow;
mod stop;
mod texts;
mod upload;
mod verdicts;
mod via;
mod volumes;

use std::fs;
use std::future::pending;

use axum::Router;
use axum::body::Body;
use axum::http::Request;
use axum::response::Response;
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt};
use sectionstore_client::testing::Memory;
use sectionstore_client::{CollectionVersion, Link, Root};
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::{Address, Params, Prefix};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::task::AbortOnDropHandle;
use tower::ServiceExt;

use super::*;
use crate::budget::Budget;
use crate::monitor::Monitor;

const CHUNK: usize = 64 * 1024;
const MIB: usize = 1 << 20;
const PNG: &[u8] = b"\x89PNG\r\n\x1a\n";

struct Site {
    memory: Arc<Memory>,
    router: Router,
    budget: Arc<Budget>,
    monitor: Arc<Monitor>,
    shared: Shared,
    /// The generation of a made-up section that has all names, and their newest versions.
    decided: std::sync::Mutex<(
        u64,
        std::collections::BTreeMap<sectionstore_client::Name, CollectionVersion>,
    )>,
}

impl Site {
    async fn new(cache_mib: usize, buffer_mib: usize) -> Self {
        Self::with(Config { cache_mib, buffer_mib, ..Config::default() }, Memory::new(CHUNK)).await
    }

    async fn with(config: Config, memory: Arc<Memory>) -> Self {
        let uploader = Uploader::new(memory.publisher(), "secret", config.buffer_mib);
        // It knows no node, and so reaches none.
        let client = Client::connect(&Cast::new(Params::default()).ticket(), None).await.unwrap();
        let shared = Shared::new(memory.clone(), client, &config);
        let router = routes::router(&shared, Some(uploader), config.collection);
        Self {
            memory,
            router,
            budget: shared.budget.clone(),
            monitor: shared.monitor.clone(),
            shared,
            decided: Default::default(),
        }
    }

    /// Runs what a gateway does for its cache in the background, until this is dropped.
    fn tend_cache(&self) -> AbortOnDropHandle<Infallible> {
        let shared = self.shared.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { shared.tend_cache().await }))
    }

    /// Makes `link` the next version of `name`, which is current for five seconds.
    fn publish(&self, name: &str, link: &Link) -> CollectionVersion {
        let previous = self.decided.lock().unwrap().1.get(&name.parse().unwrap()).cloned();
        self.decide(self.memory.save_version(name, previous.as_ref(), link))
    }

    /// Has the next generation, with `version` as its name's newest, confirmed.
    fn decide(&self, version: CollectionVersion) -> CollectionVersion {
        let (generation, newest) = &mut *self.decided.lock().unwrap();
        *generation += 1;
        newest.insert(version.name().clone(), version.clone());
        let heads = newest.iter().map(|(name, version)| (name.clone(), version.head())).collect();
        self.shared.names.note(version.clone(), *generation, Instant::now());
        // The wall clock cannot be paused, so it must not matter.
        let began = (Instant::now(), std::time::SystemTime::now() + Duration::from_secs(86_400));
        self.shared.names.note_confirmed(Prefix::ROOT, *generation, heads, began);
        version
    }

    /// Has the steward's notice name these chunks, and no others.
    fn withdraw(&self, chunks: impl IntoIterator<Item = Address>) {
        use sectionstore_protocol::notice::{List, Notices, Takedowns};

        let (list, pieces) = List::new(chunks.into_iter().map(|chunk| chunk.0));
        let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
        notices
            .amend_steward(&cast.network, &cast.steward().secret, |n| n.withdrawn = list)
            .unwrap();
        notices.add_pieces(&pieces);
        let mut takedowns = Takedowns::default();
        takedowns.follow(&notices);
        self.shared.deny.set_takedowns(takedowns);
    }

    /// Saves a file, and gives its path on the site.
    async fn save(&self, bytes: &[u8]) -> String {
        format!("/a/{}", self.memory.publisher().put_stream(bytes).await.unwrap())
    }

    async fn ask(&self, line: &str, headers: &[(&str, &str)], body: &[u8]) -> Response {
        ask(self.router.clone(), line, headers, body).await
    }

    async fn get(&self, path: &str, headers: &[(&str, &str)]) -> Response {
        self.ask(&format!("GET {path}"), headers, b"").await
    }

    /// From the address with this `number`.
    async fn get_from(&self, number: usize, path: &str) -> Response {
        let address = std::net::Ipv4Addr::from_bits(number as u32);
        let source = sectionstore_protocol::io::Source::of(Some(address.into()));
        let request = Request::get(path).extension(source).body(Body::empty());
        self.router.clone().oneshot(request.unwrap()).await.unwrap()
    }

    /// Has a read of so many bytes wait for its turn, and then take `time`.
    fn occupy(&self, bytes: usize, time: Duration) {
        let gate = self.shared.gate.clone();
        let read = async move { tokio::time::sleep(time).map(Ok::<_, ()>).await };
        tokio::spawn(async move { gate.fetch(gate.ask(bytes as u32).await, read).await });
    }

    /// Sends `request` over a real connection.
    async fn send(&self, request: &[u8]) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (router, budget) = (self.router.clone(), self.budget.clone());
        tokio::spawn(connections::accept(listener, router, budget, Arc::new([]), pending()));
        socket.write_all(request).await.unwrap();
        socket
    }
}

async fn ask(router: Router, line: &str, headers: &[(&str, &str)], body: &[u8]) -> Response {
    let (method, uri) = line.split_once(' ').unwrap();
    let request = Request::builder().method(method).uri(uri);
    let request = headers.iter().fold(request, |r, (name, value)| r.header(*name, *value));
    router.oneshot(request.body(Body::from(body.to_vec())).unwrap()).await.unwrap()
}

/// All that comes until the gateway closes the connection.
async fn rest(mut socket: TcpStream) -> Vec<u8> {
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer).await.unwrap();
    answer
}

/// The path of a file that claims to have `len` bytes in the chunks of `top`.
fn made_up(len: usize, top: &[Address]) -> String {
    format!("/a/{}", sectionstore_protocol::codec::to_word("link", &(0_u8, len, top)))
}

fn random(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(len as u64).fill(&mut bytes);
    bytes
}

fn header<'a>(response: &'a Response, name: &str) -> &'a str {
    response.headers()[name].to_str().unwrap()
}

/// Like a socket, it drops each piece before it asks for the next.
async fn try_body(response: Response) -> Result<Vec<u8>, axum::Error> {
    let (mut pieces, mut bytes) = (response.into_body().into_data_stream(), Vec::new());
    while let Some(piece) = pieces.next().await {
        bytes.extend_from_slice(&piece?);
    }
    Ok(bytes)
}

async fn body(response: Response) -> Vec<u8> {
    try_body(response).await.unwrap()
}

async fn text(response: Response) -> String {
    String::from_utf8(body(response).await).unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_upload_needs_the_token_and_every_chunk_saved() {
    let (site, bytes) = (Site::new(0, 64).await, random(5 * CHUNK + 1));
    assert_eq!(site.ask("POST /upload", &[], &bytes).await.status(), 401);
    for wrong in ["Bearer secre", "Bearer ", "Basic secret", "secret"] {
        let refused = site.ask("POST /upload", &[("authorization", wrong)], &bytes).await;
        assert_eq!(refused.status(), 401);
    }
    assert!(site.memory.state().chunks.is_empty());

    let token = [("authorization", "Bearer secret")];
    site.memory.state().unavailable.insert(Address::of_chunk(&bytes[5 * CHUNK..]));
    assert_eq!(site.ask("POST /upload", &token, &bytes).await.status(), 503);
    site.memory.state().unavailable.clear();
    for bytes in [&bytes[..], b""] {
        let saved = site.ask("POST /upload", &token, bytes).await;
        assert_eq!(saved.status(), 201);
        let answer: serde_json::Value = serde_json::from_slice(&body(saved).await).unwrap();
        let path = format!("/a/{}", answer["address"].as_str().unwrap());
        assert!(body(site.get(&path, &[]).await).await == bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_gets_one_guess_at_the_token_a_second_and_holds_up_no_other() {
    let (site, began) = (Site::new(0, 64).await, Instant::now());
    let post = async |from: u8, token: &str| {
        let source = sectionstore_protocol::io::Source::of(Some([192, 0, 2, from].into()));
        let request = Request::post("/upload").extension(source);
        let request = request.header("authorization", format!("Bearer {token}"));
        let answer = site.router.clone().oneshot(request.body(Body::empty()).unwrap()).await;
        (answer.unwrap().status().as_u16(), began.elapsed().as_secs())
    };
    // The right guess must wait like the others, or a quick answer would give it away.
    let guesses = join_all(["a", "b", "c", "secret"].map(|guess| post(1, guess)));
    let uploads = join_all(["secret"; 3].map(|token| post(2, token)));
    let (guesses, uploads) = tokio::join!(guesses, uploads);
    assert_eq!(guesses, [(401, 0), (401, 1), (401, 2), (201, 3)]);
    assert_eq!(uploads, [(201, 0); 3]);
}

#[tokio::test]
async fn ranges_and_validators() {
    let (site, bytes) = (Site::new(0, 64).await, [PNG, &random(3 * CHUNK)].concat());
    let (path, len) = (site.save(&bytes).await, bytes.len());
    let head = site.ask(&format!("HEAD {path}"), &[], b"").await;
    assert_eq!(header(&head, "content-length"), len.to_string());
    assert_eq!(header(&head, "content-type"), "image/png");
    assert!(header(&head, "cache-control").contains("immutable"));
    assert_eq!(site.memory.state().read_bytes, 1024);
    let etag = header(&head, "etag");

    for (range, part) in [("0-1", 0..2), ("65530-65540", 65530..65541), ("-9", len - 9..len)] {
        let range = format!("bytes={range}");
        let got = site.get(&path, &[("range", &range), ("if-range", etag)]).await;
        assert_eq!(got.status(), 206);
        let expected = format!("bytes {}-{}/{len}", part.start, part.end - 1);
        assert_eq!(header(&got, "content-range"), expected);
        assert_eq!(header(&got, "content-type"), "image/png");
        assert_eq!(body(got).await, bytes[part]);
    }
    let stale = site.get(&path, &[("range", "bytes=0-1"), ("if-range", "\"other\"")]).await;
    assert!(stale.status() == 200 && body(stale).await == bytes);
    let beyond = site.get(&path, &[("range", &format!("bytes={len}-"))]).await;
    assert_eq!(beyond.status(), 416);
    assert_eq!(header(&beyond, "content-range"), format!("bytes */{len}"));
    let cached = site.get(&path, &[("if-none-match", &format!("\"other\", W/{etag}"))]).await;
    assert!(cached.status() == 304 && header(&cached, "etag") == etag);
    assert_eq!(site.get(&path, &[("if-none-match", "\"other\"")]).await.status(), 200);
}

#[tokio::test]
async fn a_cached_range_is_never_taken_for_another_part_of_its_chunk() {
    let (site, bytes) = (Site::new(16, 64).await, random(3 * CHUNK));
    let path = site.save(&bytes).await;
    let parts = [20_000..20_100, 0..100, 10..20, 20_000..20_100, 40_000..CHUNK, 0..CHUNK];
    for part in parts.map(|part| CHUNK + part.start..CHUNK + part.end) {
        let range = format!("bytes={}-{}", part.start, part.end - 1);
        let got = site.get(&path, &[("range", &range)]).await;
        assert!(body(got).await == bytes[part], "wrong bytes for {range}");
    }
    assert!(body(site.get(&path, &[]).await).await == bytes);
}

#[tokio::test]
async fn any_tag_matches_only_a_record_that_exists() {
    let (site, any) = (Site::new(0, 64).await, [("if-none-match", "*")]);
    let path = Site::new(0, 1).await.save(b"record").await;
    assert_eq!(site.get(&path, &any).await.status(), 503);
    assert_eq!(site.get(&site.save(b"record").await, &any).await.status(), 304);
    assert_eq!(site.get(&path, &[any[0], ("range", "bytes=9-")]).await.status(), 304);
}

#[tokio::test(start_paused = true)]
async fn malformed_missing_and_unavailable_are_told_apart() {
    let site = Site::new(8, 64).await;
    let path = site.save(b"record").await;
    assert_eq!(site.get(&path[..path.len() - 1], &[]).await.status(), 400);
    for absent in [&format!("{path}/inner"), "/nowhere"] {
        let absent = site.get(absent, &[]).await;
        assert!(absent.status() == 404 && header(&absent, "cache-control") == "no-store");
    }
    let missing = site.get(&Site::new(0, 1).await.save(b"elsewhere").await, &[]).await;
    assert!(missing.status() == 503 && header(&missing, "cache-control") == "no-store");

    site.memory.state().unavailable.insert(Address::of_chunk(b"record"));
    for method in ["GET", "HEAD"] {
        let unavailable = site.ask(&format!("{method} {path}"), &[], b"").await;
        assert!(unavailable.status() == 503 && unavailable.headers().contains_key("retry-after"));
    }
    site.memory.state().unavailable.clear();
    site.memory.state().delay = Duration::from_secs(3600);
    assert_eq!(site.get(&path, &[]).await.status(), 503);
    site.memory.state().delay = Duration::ZERO;
    assert_eq!(text(site.get(&path, &[]).await).await, "record");
}

#[tokio::test]
async fn deep_path_hangs_gateway() {
    let site = Site::new(8, 64).await;
    let status = async |folders: usize, names: usize, query: &str| {
        let root = site.memory.save_repetitive(&vec![1; folders]);
        site.get(&format!("/a/{root}{}{query}", "/0000".repeat(names)), &[]).await.status()
    };
    for query in ["", "?view"] {
        // The deepest folder and the deepest file that `put` saves.
        assert_eq!([status(128, 127, query).await, status(128, 128, query).await], [200; 2]);
        assert_eq!(status(129, 128, query).await, 400);
        site.memory.state().reads = 0;
        assert_eq!(status(2000, 1999, query).await, 400);
        assert!(site.memory.state().reads <= 128);
    }
}

#[tokio::test]
async fn a_failure_after_the_headers_cuts_the_connection_short() {
    let (site, bytes) = (Site::new(0, 64).await, random(3 * CHUNK));
    let path = site.save(&bytes).await;
    site.memory.state().unavailable.insert(Address::of_chunk(&bytes[CHUNK..2 * CHUNK]));
    let answer =
        rest(site.send(format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes()).await).await;
    let (head, sent) =
        answer.split_at(answer.windows(4).position(|w| w == b"\r\n\r\n").unwrap() + 4);
    assert!(String::from_utf8_lossy(head).contains(&format!("content-length: {}", bytes.len())));
    assert!(sent.len() <= CHUNK && bytes.starts_with(sent));
}

#[tokio::test]
async fn a_listing_that_is_cut_short_does_not_look_whole() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(1024));
    (0..600).for_each(|name| fs::write(dir.path().join(format!("{name:03}")), "").unwrap());
    let root = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    let site = Site::with(Config { cache_mib: 0, ..Config::default() }, memory.clone()).await;
    let request = format!("GET /a/{root}/ HTTP/1.0\r\n\r\n");
    assert!(rest(site.send(request.as_bytes()).await).await.ends_with(b"</table>\n"));

    let is_last = |page: &[u8]| page.windows(3).any(|name| name == b"599");
    let last = memory.state().chunks.iter().find(|(_, page)| is_last(page)).map(|(at, _)| *at);
    memory.state().unavailable.extend(last);
    for request in [request.replace("HTTP/1.0", "HTTP/1.1"), request] {
        let ended = site.send(request.as_bytes()).await.read_to_end(&mut Vec::new()).await;
        assert_eq!(ended.unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
    }
}

#[tokio::test]
async fn an_upload_in_http_1_0_needs_a_length() {
    let site = Site::new(0, 64).await;
    for (length, status) in [("", "411"), ("Content-Length: 6\r\n", "201")] {
        let request =
            format!("POST /upload HTTP/1.0\r\nAuthorization: Bearer secret\r\n{length}\r\nrecord");
        let answer = String::from_utf8(rest(site.send(request.as_bytes()).await).await).unwrap();
        assert_eq!(answer.split(' ').nth(1), Some(status), "{answer}");
    }
}

#[tokio::test]
async fn a_head_ignores_its_range() {
    let site = Site::new(0, 64).await;
    let line = format!("HEAD {}", site.save(b"record").await);
    let head = site.ask(&line, &[("range", "bytes=1-2")], b"").await;
    assert_eq!((head.status().as_u16(), header(&head, "content-length")), (200, "6"));
}

#[tokio::test]
async fn an_uploader_that_does_not_wait_still_hears_the_refusal() {
    let head = format!("POST /upload HTTP/1.1\r\nHost: x\r\nContent-Length: {}\r\n\r\n", 16 * MIB);
    let answer =
        rest(Site::new(0, 64).await.send(&[head.as_bytes(), &vec![0; 16 * MIB]].concat()).await)
            .await;
    assert!(answer.starts_with(b"HTTP/1.1 401"));
}

#[tokio::test]
async fn folders_are_listed_and_their_files_typed_by_name() {
    let (site, dir) = (Site::new(0, 64).await, tempfile::tempdir().unwrap());
    fs::create_dir(dir.path().join("sub folder")).unwrap();
    fs::write(dir.path().join("sub folder/<b>:?#.svg"), "<svg/>").unwrap();
    fs::write(dir.path().join("notes"), "plain words").unwrap();
    let root = site.memory.publisher().put(dir.path(), |_| {}).await.unwrap();

    let listing = text(site.get(&format!("/a/{root}"), &[]).await).await;
    assert!(listing.contains(&format!("<a href=\"{root}/sub%20folder/\">sub folder/</a>")));
    let listing = text(site.get(&format!("/a/{root}/sub%20folder/"), &[]).await).await;
    assert!(listing.contains("<a href=\"%3Cb%3E%3A%3F%23.svg\">&lt;b&gt;:?#.svg</a>"), "{listing}");

    let path = format!("/a/{root}/sub%20folder/%3Cb%3E%3A%3F%23.svg");
    let svg = site.get(&path, &[("origin", "https://example.org")]).await;
    assert_eq!(header(&svg, "content-type"), "image/svg+xml");
    assert_eq!(header(&svg, "content-security-policy"), "sandbox");
    assert_eq!(header(&svg, "x-content-type-options"), "nosniff");
    assert_eq!(header(&svg, "access-control-allow-origin"), "*");
    let notes = site.get(&format!("/a/{root}/notes"), &[]).await;
    assert_eq!(header(&notes, "content-type"), "text/plain; charset=utf-8");

    let json = site.get(&format!("/a/{root}/"), &[("accept", "application/json")]).await;
    assert_eq!(header(&json, "vary"), "Accept, Accept-Encoding");
    let json: serde_json::Value = serde_json::from_slice(&body(json).await).unwrap();
    let [notes, folder] = &json["entries"].as_array().unwrap()[..] else { panic!("{json}") };
    assert!(notes["name"] == "notes" && notes["bytes"] == 11 && folder["kind"] == "folder");
    assert!(matches!(folder["link"].as_str().unwrap().parse(), Ok(Link::Folder(_))));
}

#[tokio::test(start_paused = true)]
async fn readers_share_a_fetch_and_without_a_cache_nothing_is_kept() {
    for (cache_mib, reads) in [(0, 4), (1, 2)] {
        let (site, bytes) = (Site::new(cache_mib, 1024).await, random(2 * CHUNK));
        let path = site.save(&bytes).await;
        site.memory.state().delay = Duration::from_millis(100);
        let read = async || assert!(body(site.get(&path, &[]).await).await == bytes);
        // The reader that starts the fetches leaves before they end.
        let quitter = tokio::time::timeout(Duration::from_millis(50), read());
        let (quit, _) = tokio::join!(biased; quitter, join_all((0..1000).map(|_| read())));
        assert!(quit.is_err());
        assert_eq!(site.memory.state().reads, 2);
        read().await;
        assert_eq!(site.memory.state().reads, reads);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_does_not_inherit_a_not_found_from_before_it_came() {
    let site = Site::new(0, 64).await;
    let path = Site::new(0, 1).await.save(b"record").await;
    let mut early = Box::pin(site.get(&path, &[]));
    assert!((&mut early).now_or_never().is_none());
    // Its fetch is denied, and the verdict is still on its way when the record is saved.
    tokio::time::sleep(Duration::from_millis(1)).await;
    site.save(b"record").await;
    assert_eq!(site.get(&path, &[]).await.status(), 200);
}

#[tokio::test]
async fn a_crawler_does_not_flush_the_cache() {
    let site = Site::new(2, 64).await;
    let read = async |len| body(site.get(&site.save(&random(len)).await, &[]).await).await;
    let popular = || (0..10).map(|number| read(CHUNK - number));
    for reading in popular().chain(popular()).chain((10..500).map(|number| read(CHUNK - number))) {
        reading.await;
    }
    site.memory.state().reads = 0;
    join_all(popular()).await;
    assert_eq!(site.memory.state().reads, 0);
}

#[tokio::test(start_paused = true)]
async fn stalled_readers_hold_a_bounded_share_and_then_others_are_refused() {
    let site = Site::new(0, 9).await;
    let path = site.save(&random(12 * MIB)).await;
    let mut stalled = Vec::new();
    let refused = loop {
        match site.get(&path, &[]).await {
            response if response.status() == 200 => stalled.push(response),
            response => break response,
        }
        assert!(stalled.len() <= 9 * MIB / CHUNK, "each holds a chunk at least");
    };
    assert!(stalled.len() >= 50, "{}", stalled.len());
    assert!(refused.status() == 503 && refused.headers().contains_key("retry-after"));
    assert!(site.memory.state().read_bytes <= 9 * MIB);

    drop(stalled);
    assert_eq!(body(site.get(&path, &[]).await).await.len(), 12 * MIB);
    let metrics = text(site.get("/metrics", &[]).await).await;
    assert!(metrics.contains("sectionstore_buffer_bytes 0\n"), "{metrics}");
    assert!(
        metrics.contains("sectionstore_requests_total{route=\"/a/{*path}\",status=\"503\"} 1\n")
    );
}

#[tokio::test]
async fn a_stalled_reader_is_cut_off_when_another_needs_its_room() {
    // The least budget, which one reader fills.
    let (site, len) = (Site::new(0, 0).await, 64 * MIB);
    let path = site.save(&vec![7; len]).await;
    let mut stalled = site.send(format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes()).await;
    stalled.read_u8().await.unwrap();
    // Each refusal takes a second, so these end long before the stall alone would be enough.
    let mut refusals = 0;
    while site.get(&path, &[]).await.status() == 503 {
        refusals += 1;
        assert!(refusals < 30);
    }
    assert!(rest(stalled).await.len() < len);
}

#[tokio::test]
async fn one_source_that_holds_every_connection_shuts_nobody_out() {
    let site = Site::new(1, 1).await;
    let gateway = site.send(b"").await.peer_addr().unwrap();
    let mut silent = Vec::new();
    for _ in 0..100 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        silent.push(socket.connect(gateway).await.unwrap());
    }
    let mut reader = TcpStream::connect(gateway).await.unwrap();
    reader.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").await.unwrap();
    let mut answer = String::new();
    let answered = reader.read_to_string(&mut answer);
    tokio::time::timeout(socket::STALL / 2, answered).await.unwrap().unwrap();
    assert!(answer.ends_with("ok\n"), "{answer}");
    assert_eq!(silent[0].read(&mut [0]).await.unwrap(), 0, "the oldest has made way");
}

#[tokio::test]
async fn readers_behind_a_trusted_proxy_are_told_apart_and_it_loses_no_connection() {
    use sectionstore_protocol::io::Source;

    let echo = async |axum::Extension(source): axum::Extension<Source>| format!("{source:?}");
    let (router, budget) = (Router::new().fallback(echo), Arc::new(Budget::new(1)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (gateway, proxies) = (listener.local_addr().unwrap(), ["127.0.0.2".parse().unwrap()]);
    tokio::spawn(connections::accept(listener, router, budget, Arc::new(proxies), pending()));
    let connect = async |host| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        socket.connect(gateway).await.unwrap()
    };
    let counts_as = async |mut socket: TcpStream, address: [u8; 4]| {
        socket.write_all(b"GET / HTTP/1.0\r\nX-Forwarded-For: 192.0.2.7\r\n\r\n").await.unwrap();
        rest(socket).await.ends_with(format!("{:?}", Source::of(Some(address.into()))).as_bytes())
    };
    assert!(counts_as(connect(1).await, [127, 0, 0, 1]).await);
    // The proxy has the most connections, and strangers who go round it ask for more than are left.
    let mut open = Vec::new();
    for host in [2; 50].into_iter().chain(3..40) {
        open.push(connect(host).await);
    }
    assert!(counts_as(connect(2).await, [192, 0, 2, 7]).await);
    assert!(counts_as(open.remove(0), [192, 0, 2, 7]).await);
}
