//! Serves a node's or a relay's figures to Prometheus, if its owner asks for that.

use std::io;
use std::io::ErrorKind::{ConnectionAborted, ConnectionReset};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use sectionstore_net::Places;
use sectionstore_protocol::io::Source;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::{debug, info, warn};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// For a page with forms and no scripts, which no other site may frame and nobody may cache.
pub const PAGE_HEADERS: [(&str, &str); 5] = [
    (
        "content-security-policy",
        "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'",
    ),
    ("cross-origin-resource-policy", "same-origin"),
    // With `no-referrer`, our own forms would have no origin.
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
];
/// Whoever reaches the port must not use up the files and threads that the disk needs.
const CONNECTIONS: usize = 4;
/// Half of what Prometheus waits.
const LONGEST_VISIT: Duration = Duration::from_secs(5);
/// A `POST` that has come whole in that time is given this long for its work, which may wait for a slow disk.
const LONGEST_WORK: Duration = Duration::from_secs(120);
/// No form has more.
const MOST_POSTED_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
#[group(id = "Metrics")]
pub struct Args {
    /// Serve Prometheus metrics at http://IP:PORT/metrics, to anyone who can reach that
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

/// The figures of one moment.
pub struct MetricsPage(Registry);

impl MetricsPage {
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) {
        self.0.register(name, help, ConstGauge::new(value.into()));
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }
}

impl Args {
    /// Serves in the background what `describe` makes of `look`, which is called for each request
    /// and may block. The names start with `sectionstore_` and `role`.
    pub async fn serve<T: 'static>(
        &self,
        role: &'static str,
        look: impl Fn() -> io::Result<T> + Send + Sync + 'static,
        describe: fn(&T, &mut MetricsPage),
    ) -> Result<()> {
        let Some(socket) = self.metrics else { return Ok(()) };
        let listener = TcpListener::bind(socket).await.with_context(|| {
            format!("cannot serve metrics at {socket} (choose another place with --metrics)")
        })?;
        info!("metrics are at http://{}/metrics", listener.local_addr()?);
        let render = Arc::new(move || {
            let mut page = MetricsPage(Registry::with_prefix(format!("sectionstore_{role}")));
            describe(&look()?, &mut page);
            let mut text = String::new();
            encode(&mut text, &page.0).map_err(io::Error::other).map(|()| text)
        });
        let answer = async move || {
            let text = spawn_blocking(move || render()).await.expect("it does not panic");
            text.map(|text| ([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
                .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
        };
        let routes = axum::Router::new().route("/metrics", get(answer));
        tokio::spawn(serve_by_source(listener, routes, CONNECTIONS));
        Ok(())
    }
}

/// Serves `routes` on so many `connections` at a time, which are shared by source. None waits its turn,
/// as a stranger could fill the queue. Each request has its peer's socket as an extension.
pub async fn serve_by_source(listener: TcpListener, routes: axum::Router, connections: usize) {
    let mut places = Places::new(connections);
    loop {
        let (stream, from) = accept(&listener).await;
        if let Some(place) = places.take(Source::of(Some(from.ip()))) {
            tokio::spawn(
                place.run(serve_once(stream, routes.clone().layer(axum::Extension(from)))),
            );
        }
        // The connection that has lost its place must close before the next one opens.
        yield_now().await;
    }
}

/// Serves `routes` in the background, on so many `connections` at a time. It is for loopback, where all are one source.
pub fn serve_in_turns(listener: TcpListener, routes: &axum::Router, connections: usize) {
    let listener = Arc::new(listener);
    for _ in 0..connections {
        tokio::spawn(serve_in_turn(listener.clone(), routes.clone()));
    }
}

/// One request after another, each on a connection of its own.
async fn serve_in_turn(listener: Arc<TcpListener>, routes: axum::Router) {
    loop {
        serve_once(accept(&listener).await.0, routes.clone()).await;
    }
}

/// The next connection, and where it comes from.
async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            // That concerns one connection, and a stranger can cause it at will.
            Err(error) if matches!(error.kind(), ConnectionAborted | ConnectionReset) => continue,
            Err(error) => warn!("cannot accept an HTTP connection: {error}"),
        }
        sleep(LONGEST_VISIT).await;
    }
}

/// Answers one request, if that comes in time. The work for a `POST` does not count against the visitor:
/// it goes on if we hang up, and its answer may be an invite that is given only once.
async fn serve_once(stream: impl AsyncRead + AsyncWrite + Unpin, routes: axum::Router) {
    let (deadline, mut moved) = watch::channel(Instant::now() + LONGEST_VISIT);
    let routes = routes.layer(from_fn_with_state(deadline.clone(), give_time_for_work));
    let (stream, service) = (TokioIo::new(stream), TowerToHyperService::new(routes));
    let visit = http1::Builder::new().keep_alive(false).serve_connection(stream, service);
    let latest = || *deadline.borrow();
    let expiry = async { while timeout_at(latest(), moved.changed()).await.is_ok() {} };
    tokio::select! {
        biased;
        ended = visit => debug!("an HTTP request has ended: {ended:?}"),
        () = expiry => debug!("an HTTP request has run out of time"),
    }
}

async fn give_time_for_work(
    State(deadline): State<watch::Sender<Instant>>,
    request: Request,
    next: Next,
) -> Result<Response, StatusCode> {
    if request.method() != Method::POST {
        return Ok(next.run(request).await);
    }
    let (head, body) = request.into_parts();
    let body = to_bytes(body, MOST_POSTED_BYTES).await.or(Err(StatusCode::PAYLOAD_TOO_LARGE))?;
    deadline.send_replace(Instant::now() + LONGEST_WORK);
    let response = next.run(Request::from_parts(head, body.into())).await;
    deadline.send_replace(Instant::now() + LONGEST_VISIT);
    Ok(response)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    /// What a visitor who sends this much of a form of four bytes hears, and after how many seconds.
    async fn post(body: &str) -> (String, u64) {
        let slow = async |form: String| {
            sleep(Duration::from_secs(20)).await;
            form
        };
        let ((mut visitor, ours), began, mut heard) = (duplex(1024), Instant::now(), String::new());
        let request = format!("POST / HTTP/1.1\r\nHost: desk\r\nContent-Length: 4\r\n\r\n{body}");
        visitor.write_all(request.as_bytes()).await.unwrap();
        serve_once(ours, axum::Router::new().fallback(slow)).await;
        visitor.read_to_string(&mut heard).await.unwrap();
        (heard, began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_work_is_answered_and_a_slow_visitor_is_not() {
        let (heard, seconds) = post("form").await;
        assert!(heard.ends_with("\r\n\r\nform") && seconds == 20, "{seconds} s: {heard}");
        assert_eq!(post("for").await, (String::new(), 5));
    }
}
