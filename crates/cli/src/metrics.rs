//! Serves a node's or a relay's figures to Prometheus, if its owner asks for that.

use std::io;
use std::io::ErrorKind::{ConnectionAborted, ConnectionReset};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::{StatusCode, header};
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
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{sleep, timeout};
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

/// Answers one request, if that comes in time.
async fn serve_once(stream: TcpStream, routes: axum::Router) {
    let (stream, service) = (TokioIo::new(stream), TowerToHyperService::new(routes));
    let visit = http1::Builder::new().keep_alive(false).serve_connection(stream, service);
    let ended = timeout(LONGEST_VISIT, visit).await;
    debug!("an HTTP request has ended: {ended:?}");
}
