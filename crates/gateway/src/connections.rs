//! Accepting connections, and the limits that keep slow or silent ones from piling up.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::budget::Budget;
use crate::socket::Socket;

/// Further ones wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 8192;
/// Bounds a request's head, and what a connection holds beside its leased buffers.
const CONNECTION_BYTES: usize = 64 * 1024;
/// How long a peer may stay idle, take over a request's head, or move no byte of a body.
pub(crate) const STALL: Duration = Duration::from_secs(60);
/// Time for a peer that is still sending to notice our answer.
const LINGER: Duration = Duration::from_secs(2);
/// Accepting fails when the process has no more files, and a connection must end first.
const ACCEPT_PAUSE: Duration = Duration::from_millis(200);

pub(crate) async fn accept(
    listener: TcpListener,
    router: Router,
    budget: Arc<Budget>,
) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => {
                    connections.spawn(converse(stream, router.clone(), budget.clone()));
                }
                Err(error) => {
                    warn!("cannot accept a connection: {error}");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
            Some(ended) = connections.join_next() => {
                if let Err(error) = ended.expect("a connection's task does not panic") {
                    debug!("a connection ended early: {error}");
                }
            }
        }
    }
}

async fn converse(stream: TcpStream, router: Router, budget: Arc<Budget>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut socket = Socket::new(stream, budget);
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(STALL)
        .max_buf_size(CONNECTION_BYTES)
        .serve_connection(TokioIo::new(&mut socket), TowerToHyperService::new(router))
        .await;
    // Closing with unread input sends a reset, which could destroy the refusal of an upload
    // before the uploader has read it.
    socket.shutdown().await?;
    timeout(LINGER, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await??;
    served.map_err(io::Error::other)
}
