//! Accepting connections, and the limits that keep slow or silent ones from piling up.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use futures_util::{FutureExt, TryFutureExt};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, Version, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use sectionstore_protocol::io::Source;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{debug, warn};

use crate::budget::Budget;
use crate::panics::contain_async;
use crate::problem::Problem;
use crate::processor::Processor;
use crate::proxy::{self, TrustedProxy};
use crate::socket::{ReaderSocket, STALL};

/// A further one takes the place of one from a source that has more, or else is closed.
const MAX_CONNECTIONS: usize = if cfg!(test) { 64 } else { 8192 };
/// The open files that are kept for the caches, the indexes, the saved map and the sockets to nodes.
const OWN_FILES: u64 = 512;
/// A connection's socket, and the temporary file of a ZIP or of an S3 upload.
const FILES_PER_CONNECTION: u64 = 2;
/// Bounds a request's head, and what a connection holds beside its leased buffers.
const CONNECTION_BYTES: usize = 64 * 1024;
/// S3's 8 KiB of metadata may be nearly so many.
const MOST_HEADERS: usize = 700;
/// Time for a peer that is still sending to notice our answer.
const LINGER: Duration = Duration::from_secs(2);
/// Accepting fails when the process has no more files, and a connection must end first.
const ACCEPT_PAUSE: Duration = Duration::from_millis(200);
/// A stop waits so long for the transfers under way. systemd starts no successor meanwhile, and after
/// 90 s it kills the gateway, which has yet to save its map and list its last uploads.
pub(crate) const STOP_WITHIN: Duration = Duration::from_secs(75);

/// The open connections, by source and then by age. A trusted proxy's have no source, as each may
/// carry any reader.
#[derive(Default)]
struct OpenConnections {
    most: usize,
    by_source: BTreeMap<Option<Source>, BTreeMap<u64, AbortHandle>>,
    places: HashMap<Id, (Option<Source>, u64)>,
    accepted: u64,
}

impl OpenConnections {
    fn insert(&mut self, source: Option<Source>, task: AbortHandle) {
        self.accepted += 1;
        self.places.insert(task.id(), (source, self.accepted));
        self.by_source.entry(source).or_default().insert(self.accepted, task);
    }

    fn remove(&mut self, id: Id) -> Option<AbortHandle> {
        let (source, number) = self.places.remove(&id)?;
        let tasks = self.by_source.get_mut(&source)?;
        let task = tasks.remove(&number);
        if tasks.is_empty() {
            self.by_source.remove(&source);
        }
        task
    }

    /// Whether `source` may have one more. The greediest source may lose its oldest for that.
    /// A trusted proxy loses none: its readers would all suffer for a stranger who goes round it.
    fn make_way(&mut self, source: Option<Source>) -> bool {
        if self.places.len() < self.most {
            return true;
        }
        let own = self.by_source.get(&source).map_or(0, BTreeMap::len);
        let strangers = self.by_source.iter().filter_map(|(source, tasks)| source.and(Some(tasks)));
        let greedy = strangers.filter(|tasks| source.is_none() || tasks.len() > own + 1);
        let oldest = greedy.max_by_key(|tasks| tasks.len()).and_then(|tasks| tasks.values().next());
        oldest
            .map(AbortHandle::id)
            .and_then(|id| self.remove(id))
            .map(|task| task.abort())
            .is_some()
    }
}

/// No more than the process has files for. If those ran out first, nobody would make way for a new reader.
fn most_connections() -> usize {
    #[cfg(unix)]
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    #[cfg(windows)]
    let files = None::<u64>;
    let needed = OWN_FILES + FILES_PER_CONNECTION * MAX_CONNECTIONS as u64;
    let Some(files) = files.filter(|files| *files < needed) else { return MAX_CONNECTIONS };
    let most = (files - OWN_FILES.min(files / 2)) / FILES_PER_CONNECTION;
    warn!(
        "the limit of {files} open files allows only {most} connections: raise it to {needed}, as \
         with `ulimit -Hn` or LimitNOFILE="
    );
    MAX_CONNECTIONS.min(most as usize)
}

/// What all connections have in common.
struct Server {
    router: Router,
    budget: Arc<Budget>,
    proxies: Arc<[TrustedProxy]>,
    processor: Processor,
}

/// Serves until `stop` ends. Then it frees the port, and gives each connection [`STOP_WITHIN`] to finish its request.
pub(crate) async fn accept(
    listener: TcpListener,
    router: Router,
    budget: Arc<Budget>,
    proxies: Arc<[TrustedProxy]>,
    stop: impl Future<Output = ()>,
) {
    let server = Arc::new(Server { router, budget, proxies, processor: Processor::new() });
    let (mut stop, stopping) = (pin!(stop), CancellationToken::new());
    let (mut connections, mut open) = (
        JoinSet::<io::Result<()>>::new(),
        OpenConnections { most: most_connections(), ..Default::default() },
    );
    loop {
        tokio::select! {
            biased;
            Some(ended) = connections.join_next_with_id() => match ended {
                Ok((id, result)) => {
                    open.remove(id);
                    result.unwrap_or_else(|error| debug!("a connection ended early: {error}"));
                }
                Err(error) => assert!(error.is_cancelled(), "a connection has panicked: {error}"),
            },
            () = &mut stop => break,
            accepted = listener.accept() => match accepted {
                Ok((stream, from)) => {
                    let peer = from.ip();
                    let is_proxy = proxy::is_trusted(&server.proxies, peer);
                    let source = (!is_proxy).then(|| Source::of(Some(peer)));
                    if open.make_way(source) {
                        let conversation =
                            converse(stream, peer, server.clone(), stopping.child_token());
                        let contained = contain_async(conversation).map(|it| it.unwrap_or(Ok(())));
                        open.insert(source, connections.spawn(contained));
                    }
                }
                Err(error) => {
                    warn!("cannot accept a connection: {error}");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
    drop(listener);
    stopping.cancel();
    let ended = async { while connections.join_next().await.is_some() {} };
    if timeout(STOP_WITHIN, ended).await.is_err() {
        warn!(transfers = connections.len(), "the stop cuts off what has not ended");
        connections.shutdown().await;
    }
}

async fn converse(
    stream: TcpStream,
    peer: IpAddr,
    server: Arc<Server>,
    stopping: CancellationToken,
) -> io::Result<()> {
    let mut socket = ReaderSocket::new(stream, server.budget.clone())?;
    let routes = TowerToHyperService::new(server.router.clone());
    let is_unframed = socket.is_unframed.clone();
    let account = server.processor.account(Source::of(Some(peer)));
    let service = service_fn(|mut request: Request<Incoming>| {
        let reader = Source::of(Some(proxy::reader(&server.proxies, peer, request.headers())));
        request.extensions_mut().insert(reader);
        account.charge_to(reader);
        is_unframed.fetch_or(request.version() < Version::HTTP_11, Relaxed);
        let failed = || Ok(Problem::Panicked.into_response());
        contain_async(routes.call(request)).map(move |it| it.unwrap_or_else(failed)).inspect_ok(
            |answer| {
                let has_length = answer.headers().contains_key(header::CONTENT_LENGTH)
                    || answer.body().size_hint().exact().is_some();
                is_unframed.fetch_or(!has_length, Relaxed);
            },
        )
    });
    let serve = async {
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(STALL)
                .max_headers(MOST_HEADERS)
                .max_buf_size(CONNECTION_BYTES)
                .serve_connection(TokioIo::new(&mut socket), service)
        );
        tokio::select! {
            biased;
            served = &mut connection => return served,
            () = stopping.cancelled() => connection.as_mut().graceful_shutdown(),
        }
        connection.await
    };
    let served = account.run(serve).await;
    // Closing with unread input sends a reset, which could destroy the refusal of an upload
    // before the uploader has read it.
    socket.finish(served.is_ok()).await?;
    timeout(LINGER, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await??;
    served.map_err(io::Error::other)
}
