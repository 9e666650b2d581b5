//! The generator against gateways that lie, fail and stall.

use std::collections::BTreeMap;

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use bytes::Bytes;
use futures_util::{StreamExt, stream};

use super::*;
use crate::{Address, Content, Routes, wait_until};

/// Turns the right answer to a read into the one that is sent.
type Answer = fn(StatusCode, Bytes) -> Response;

struct Fake {
    answer: Answer,
    files: Mutex<BTreeMap<String, Bytes>>,
    reads: Mutex<Vec<String>>,
    /// Reads wait while a test holds this.
    stall: tokio::sync::RwLock<()>,
}

fn honest(status: StatusCode, bytes: Bytes) -> Response {
    (status, bytes).into_response()
}

async fn upload(State(fake): State<Arc<Fake>>, body: Bytes) -> String {
    let link = Address::of(&body).to_string();
    lock(&fake.files).insert(link.clone(), body);
    serde_json::json!({ "address": link }).to_string()
}

async fn put(State(fake): State<Arc<Fake>>, Path(name): Path<String>, body: Bytes) {
    lock(&fake.files).insert(name, body);
}

async fn read(fake: State<Arc<Fake>>, Path(link): Path<String>, headers: HeaderMap) -> Response {
    let bytes = lock(&fake.files)[&link].clone();
    lock(&fake.reads).push(link);
    drop(fake.stall.read().await);
    let Some(range) = headers.get(header::RANGE) else {
        return (fake.answer)(StatusCode::OK, bytes);
    };
    let (first, last) = range.to_str().unwrap()["bytes=".len()..].split_once('-').unwrap();
    let range = first.parse::<usize>().unwrap()..=last.parse().unwrap();
    (fake.answer)(StatusCode::PARTIAL_CONTENT, bytes.slice(range))
}

fn serve(answer: Answer, routes: Routes) -> (Gateway, Arc<Fake>) {
    let (files, reads, stall) = Default::default();
    let fake = Arc::new(Fake { answer, files, reads, stall });
    let router = axum::Router::new()
        .route("/upload", post(upload))
        .route("/a/{link}", get(read).put(put))
        .layer(DefaultBodyLimit::disable())
        .with_state(fake.clone());
    let listener = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    RUNTIME.spawn(axum::serve(listener, router).into_future());
    (Gateway::new(&url, None, routes), fake)
}

fn start(gateway: Gateway, options: &str) -> Load {
    let workload = Workload::with(&format!("--records 20 --kib 100 {options}"));
    let mut load = Load::start(vec![gateway], &workload, Duration::from_secs(1)).unwrap();
    load.phase("calm");
    load
}

fn await_reads(fake: &Fake, count: usize) {
    wait_until("reads", || Ok(lock(&fake.reads).len() >= count)).unwrap();
}

fn run(answer: Answer, options: &str) -> (Report, Arc<Fake>) {
    let (gateway, fake) = serve(answer, Routes::default());
    let load = start(gateway, options);
    await_reads(&fake, 200);
    (load.finish().unwrap().0, fake)
}

/// Sends `bytes` and then cuts the connection.
fn cut(status: StatusCode, bytes: Bytes) -> Response {
    let broken = stream::once(async {
        // The server flushes only when it has to wait, and on a busy machine the sleep may be over at once.
        tokio::task::yield_now().await;
        tokio::time::sleep(Duration::from_millis(20)).await;
        Err(std::io::Error::other("cut"))
    });
    (status, Body::from_stream(stream::iter([Ok(bytes)]).chain(broken))).into_response()
}

fn flip_last(bytes: Bytes) -> Bytes {
    let mut bytes = bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    bytes.into()
}

#[test]
fn an_honest_gateway_passes_every_kind_of_request() {
    for options in ["--rate 500", "--clients 4"] {
        let (report, _) = run(honest, options);
        assert!(report.misses.is_empty() && report.violations.is_empty(), "{report}");
        let kinds = Vec::from_iter(report.rows.iter().map(|row| row.kind.as_str()));
        assert_eq!(kinds, ["reads", "popular", "first", "range", "write"]);
    }
}

#[test]
fn every_lie_is_a_violation() {
    let lies: [Answer; 5] = [
        |status, bytes| honest(status, flip_last(bytes)),
        |status, bytes| cut(status, flip_last(bytes)),
        |status, bytes| honest(status, bytes.slice(..bytes.len() - 1)),
        |status, bytes| honest(status, [&bytes[..], &[0]].concat().into()),
        |_, _| StatusCode::NOT_FOUND.into_response(),
    ];
    for lie in lies {
        let (report, fake) = run(lie, "--rate 1000");
        assert_eq!(report.violations.values().sum::<usize>(), lock(&fake.reads).len(), "{report}");
    }
}

#[test]
fn honest_failures_are_misses_and_have_no_time() {
    let failures: [Answer; 2] = [
        |_, _| StatusCode::SERVICE_UNAVAILABLE.into_response(),
        |status, bytes| cut(status, bytes.slice(..bytes.len() / 2)),
    ];
    for failure in failures {
        let (report, _) = run(failure, "--rate 1000");
        assert!(report.violations.is_empty(), "{report}");
        assert_eq!(
            (report.rows[0].failures, report.rows[0].p50_ms),
            (report.rows[0].requests, None)
        );
    }
}

#[test]
fn a_stall_stops_no_arrivals_and_is_charged_to_all_of_them() {
    let (gateway, fake) = serve(honest, Routes::default());
    let stall = fake.stall.blocking_write();
    let mut load = start(gateway, "--rate 200");
    await_reads(&fake, 100);
    load.phase("after");
    thread::sleep(Duration::from_millis(300));
    drop(stall);
    let (report, _) = load.finish().unwrap();
    assert!(report.rows[0].requests >= 100 && report.rows[0].p50_ms > Some(300.0), "{report}");
}

#[test]
fn silence_is_a_miss() {
    let (gateway, fake) = serve(honest, Routes { timeout: 0.1, ..Routes::default() });
    let content = Content { seed: 1, len: 10 };
    lock(&fake.files).insert("link".into(), content.bytes());
    let _stall = fake.stall.blocking_write();
    let failures = gateway.check(&[Record { link: "link".into(), content }]);
    assert!(matches!(failures[..], [Failure::Miss(_)]));
}

#[test]
fn first_reads_never_repeat_and_popular_ones_are_skewed() {
    let (report, fake) = run(honest, "--rate 1000 --writes 0 --first-reads 0.5 --skew 3");
    let mut counts = BTreeMap::<_, usize>::new();
    lock(&fake.reads).iter().for_each(|link| *counts.entry(link.clone()).or_default() += 1);
    let first = report.rows.iter().find(|row| row.kind == "first").unwrap().requests;
    assert!(counts.values().filter(|count| **count == 1).count() >= first);
    assert!(counts.values().max().unwrap() * 2 > report.rows[0].requests - first);
}

#[test]
fn a_store_that_is_given_names_works_too() {
    let routes = Routes {
        upload_method: hyper::Method::PUT,
        upload_route: "/a/{name}".into(),
        link_pointer: String::new(),
        ..Routes::default()
    };
    let (gateway, _) = serve(honest, routes);
    assert_eq!(gateway.check(&gateway.save_all(&Content::series(1, 3, 5000)).unwrap()), []);
}
