//! A node as one of its network's stable contacts, for a network without a public gateway.

use std::net::SocketAddr;
use std::time::Duration;

use axum::http::{StatusCode, Uri, header};
use sectionstore_net::Places;
use sectionstore_protocol::io::Source;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::sleep;
use tracing::warn;

use crate::metrics::{accept, serve_once};

/// Each is held for five seconds at most. None waits its turn, as a stranger could fill the queue.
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
        let mut places = Places::new(CONNECTIONS);
        loop {
            let (stream, from) = accept(&listener).await;
            if let Some(place) = places.take(Source::of(Some(from.ip()))) {
                tokio::spawn(place.run(serve_once(stream, routes.clone())));
            }
            // The connection that has lost its place must close before the next one opens.
            yield_now().await;
        }
    });
    sender
}
