//! A node as one of its network's stable contacts, for a network without a public gateway.

use std::net::SocketAddr;
use std::time::Duration;

use axum::http::{StatusCode, Uri, header};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::warn;

use crate::metrics::serve_by_source;

/// Each is held for five seconds at most.
const CONNECTIONS: usize = 64;
/// A port that is taken must not keep the node from storing.
const RETRY: Duration = Duration::from_secs(30);

/// Serves over TCP at `socket` what the node puts in the channel: a path, and the answer there.
pub fn serve(socket: SocketAddr) -> watch::Sender<(String, Vec<u8>)> {
    let (sender, latest) = watch::channel(<(String, Vec<u8>)>::default());
    let answer = async move |uri: Uri| match latest.borrow().clone() {
        (_, answer) if answer.is_empty() => Err(StatusCode::SERVICE_UNAVAILABLE),
        (path, answer) if path == uri.path() => Ok(([(header::CACHE_CONTROL, "no-store")], answer)),
        _ => Err(StatusCode::NOT_FOUND),
    };
    let routes = axum::Router::new().fallback(answer);
    tokio::spawn(async move {
        let listener = loop {
            match TcpListener::bind(socket).await {
                Ok(listener) => break listener,
                Err(error) => warn!("cannot be a stable contact on TCP {socket} yet: {error}"),
            }
            sleep(RETRY).await;
        };
        serve_by_source(listener, routes, CONNECTIONS).await;
    });
    sender
}
