//! A node as one of its network's stable contacts, for a network without a public gateway.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Extension;
use axum::http::{StatusCode, Uri, header};
use sectionstore_node::Signpost;
use sectionstore_protocol::io::Source;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::warn;

use crate::metrics::serve_by_source;

/// Each is held for five seconds at most.
const CONNECTIONS: usize = 64;
/// A port that is taken must not keep the node from storing.
const RETRY: Duration = Duration::from_secs(30);

/// Serves over TCP at `socket` what the node puts in the channel. While that is nothing, the port is closed.
pub fn serve(socket: SocketAddr) -> watch::Sender<Option<Signpost>> {
    let (sender, mut posted) = watch::channel(None::<Signpost>);
    let latest = posted.clone();
    let answer = async move |Extension(from): Extension<SocketAddr>, uri: Uri| {
        let Signpost { path, answer, meter } =
            latest.borrow().clone().ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        let answer = (path == uri.path()).then_some(answer);
        if !meter
            .admit_visit(Source::of(Some(from.ip())), answer.as_ref().map_or(0, Vec::len) as u64)
        {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        answer
            .map(|answer| ([(header::CACHE_CONTROL, "no-store")], answer))
            .ok_or(StatusCode::NOT_FOUND)
    };
    let routes = axum::Router::new().fallback(answer);
    tokio::spawn(async move {
        while posted.wait_for(Option::is_some).await.is_ok() {
            tokio::select! {
                () = listen(socket, routes.clone()) => {}
                _ = posted.wait_for(Option::is_none) => {}
            }
        }
    });
    sender
}

async fn listen(socket: SocketAddr, routes: axum::Router) {
    loop {
        match TcpListener::bind(socket).await {
            Ok(listener) => return serve_by_source(listener, routes, CONNECTIONS).await,
            Err(error) => warn!("cannot be a stable contact on TCP {socket} yet: {error}"),
        }
        sleep(RETRY).await;
    }
}
