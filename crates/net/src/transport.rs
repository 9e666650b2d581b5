//! What a driver holds.

use std::collections::{BTreeSet, HashMap};
use std::future::ready;
use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use sectionstore_protocol::io::{CallError, CallId, CallResult, NetOp, Origin, RequestId};
use sectionstore_protocol::lookup::Directions;
use sectionstore_protocol::wire::{Call, Note, Reply, Response};
use sectionstore_protocol::{Contact, Notices, Peer, PublicKey, SecretKey};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::debug;

use crate::config::{Config, PartyRole};
use crate::contacts;
use crate::peers::Queues;
use crate::peers::group::{Asker, Delivery};
use crate::progress::{CallWatch, Reports};
use crate::quic::endpoint::BindError;
use crate::relays::{self, KnownRelays};
use crate::shared::Shared;
use crate::stats::Stats;
use crate::sync::lock;
use crate::tasks::{self, gossip, outbound};
use crate::thread::{Batching, Thread};

/// How long last notes, and then goodbyes, wait for peers that may be dead.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);
/// A port is free as soon as the cancelled tasks have been dropped. This bounds the wait, in case
/// another program has taken it.
const PORT_TIMEOUT: Duration = Duration::from_secs(5);
const PORT_POLL: Duration = Duration::from_millis(10);

/// What a transport has for its state machine.
#[derive(Clone, Debug)]
pub enum Incoming {
    /// A call has ended.
    Result(CallId, CallResult),
    /// A request, to be answered with [`NetOp::Reply`]. A client gets none from honest nodes.
    Request(RequestId, Origin, Call),
    /// A note. A client gets none.
    Note(PublicKey, Note),
}

/// One party's socket and connections. It must be used inside a tokio runtime. If that is
/// multi-threaded, a client's packets are handled on a further one of its own.
pub struct Transport {
    shared: Arc<Shared>,
    queues: Queues,
    running: JoinSet<(CallId, CallResult)>,
    calls: HashMap<CallId, AbortHandle>,
    askers: HashMap<RequestId, Asker>,
    /// Where the transport's tasks run.
    runtime: Handle,
    thread: Option<Thread>,
}

impl Transport {
    /// Binds the socket.
    pub async fn bind(config: Config) -> Result<Self, BindError> {
        let relays = KnownRelays::new(&config);
        Self::bind_knowing(config, relays).await
    }

    /// Another like it, under `key` and on any port. The two share the notices that they learn.
    pub fn sibling(&self, key: SecretKey) -> impl Future<Output = Result<Self, BindError>> + use<> {
        let listen = SocketAddr::new(self.shared.config.listen.ip(), 0);
        let config = Config { key, listen, ..self.shared.config.clone() };
        Self::bind_knowing(config, self.shared.relays.clone())
    }

    async fn bind_knowing(config: Config, relays: KnownRelays) -> Result<Self, BindError> {
        let (listen, here) = (config.listen, Handle::current());
        let batching = Batching::default();
        let thread = if config.role == PartyRole::Client
            && here.runtime_flavor() == RuntimeFlavor::MultiThread
        {
            Some(
                Thread::start(batching.clone())
                    .await
                    .map_err(|error| BindError::new(listen, &error))?,
            )
        } else {
            None
        };
        let runtime = thread.as_ref().map_or(here, |thread| thread.handle.clone());
        let bound = AbortOnDropHandle::new(runtime.spawn(async {
            Shared::bind(config, relays, batching).await.inspect(|(shared, _)| tasks::start(shared))
        }));
        let (shared, queues) = bound.await.map_err(|error| BindError::new(listen, &error))??;
        Ok(Self {
            shared,
            queues,
            running: JoinSet::new(),
            calls: HashMap::new(),
            askers: HashMap::new(),
            runtime,
            thread,
        })
    }

    /// How long its own thread has worked, or waited for a core. Zero if it has none.
    pub fn busy_time(&self) -> Duration {
        self.thread.as_ref().map_or(Duration::ZERO, Thread::busy_time)
    }

    /// How long ago that thread last had nothing to do.
    pub fn lag(&self) -> Duration {
        self.thread.as_ref().map_or(Duration::ZERO, Thread::lag)
    }

    /// The port that was bound.
    pub fn port(&self) -> u16 {
        self.shared.socket.port()
    }

    /// Where this machine's interfaces can be dialled at the moment, if anywhere.
    pub fn sockets(&self) -> Vec<SocketAddr> {
        let Some(endpoint) = self.shared.socket.endpoint() else { return Vec::new() };
        let bound = endpoint.bound_sockets();
        if bound.iter().any(|socket| socket.ip().is_unspecified()) {
            endpoint.addr().ip_addrs().copied().collect()
        } else {
            bound
        }
    }

    /// The relay at which we can be dialled at the moment.
    pub fn relay(&self) -> Option<SocketAddrV4> {
        relays::home(&self.shared.socket.endpoint()?)
    }

    /// The newest notices that we have seen, now and whenever they change.
    pub fn notices(&self) -> watch::Receiver<Notices> {
        self.shared.relays.changes()
    }

    /// Takes what is later and authentic in `notices`, and passes it on to all who are connected.
    pub fn learn(&self, notices: &Notices) {
        self.shared.relays.learn(notices);
    }

    /// While this is set, only [`Self::swap_notices`] gives notices away. That is for a client that may be the
    /// only one with their lists.
    pub fn hold_notices_back(&self, holds_back: bool) {
        self.shared.relays.hold_back(holds_back);
        if !holds_back {
            // Others' notices may have come meanwhile.
            let _runtime = self.runtime.enter();
            self.shared
                .peers
                .connected()
                .into_iter()
                .for_each(|key| gossip::begin(&self.shared, key));
        }
    }

    /// Fetches, keeps and serves the revocations of `adopted` too, as the node's section judges by them.
    pub fn set_adopted(&self, adopted: &Notices) {
        self.shared.relays.set_adopted(adopted);
    }

    /// Asks the stable contacts and `peers` for a checkpoint, for a party that has no map. It ends
    /// within a few seconds.
    pub fn seek_checkpoint(
        &self,
        peers: Vec<Peer>,
    ) -> impl Future<Output = gossip::Answered> + use<> {
        gossip::seek_checkpoint(self.shared.clone(), peers)
    }

    /// Asks a stable contact, and leaves a node's `own` contact with it. The answer is the default if it gives none.
    pub fn ask_contact(
        &self,
        contact: String,
        own: Option<Contact>,
    ) -> impl Future<Output = Directions> + use<> {
        let Config { network, listen, .. } = &self.shared.config;
        contacts::ask(network.clone(), contact, listen.ip().is_loopback(), own)
    }

    /// Swaps notices with `peer`, and says whether it then has all of ours, with their lists.
    /// Those go first, so it may be cut short at any point.
    pub fn swap_notices(&self, peer: Peer) -> impl Future<Output = bool> + use<> {
        let swap = gossip::swap(self.shared.clone(), peer, true);
        let swapped = AbortOnDropHandle::new(self.runtime.spawn(swap));
        async { swapped.await.is_ok_and(|has_all| has_all == Some(true)) }
    }

    /// Whether some node has said in the last minute that it shuts our address out. That is its word, and a node that
    /// is stopping refuses dials in the same way.
    pub fn is_shut_out(&self) -> bool {
        lock(&self.shared.shut_out_at).is_some_and(|at| at.elapsed().as_secs() < 60)
    }

    /// Names the members of the node's section, whom no stranger can then crowd out.
    pub fn set_members(&mut self, keys: BTreeSet<PublicKey>) {
        self.shared.peers.set_members(keys);
    }

    /// Names those of the members who are no adults yet, and whose lists give way to repair.
    pub fn set_newcomers(&mut self, keys: BTreeSet<PublicKey>) {
        self.shared.peers.set_newcomers(keys);
    }

    /// Names the nodes whose connections are never closed for being unused, and gives those of them that
    /// have one now. It dials nobody.
    pub fn keep(&self, nodes: BTreeSet<PublicKey>) -> BTreeSet<PublicKey> {
        self.shared.peers.keep(nodes)
    }

    /// The smoothed round trip of the open connection to `node`. Keep-alives measure it too.
    pub fn round_trip(&self, node: &PublicKey) -> Option<Duration> {
        self.shared.peers.session(*node).round_trip()
    }

    /// Starts `op`. It never waits.
    pub fn execute(&mut self, op: NetOp) {
        match op {
            NetOp::Call { id, to, call, timeout } => self.call(id, to, call, timeout, None, ready),
            NetOp::Cancel(id) => {
                if let Some(task) = self.calls.remove(&id) {
                    task.abort();
                }
            }
            NetOp::Reply { id, reply } => {
                if self.askers.remove(&id).is_none_or(|asker| asker.reply.send(reply).is_err()) {
                    debug!("a reply is dropped, as its caller has given up");
                }
            }
            NetOp::Notify { to, note } => {
                lock(&self.shared.counted).notes += 1;
                let _runtime = self.runtime.enter();
                outbound::notify(&self.shared, to, note);
            }
        }
    }

    /// Starts a [`NetOp::Call`] whose response passes through `then`, on a task of the caller's runtime.
    /// If it is a reader's, and the callee is far, `reports` hears how the reply is arriving.
    pub fn call<F: Future<Output = Response> + Send>(
        &mut self,
        id: CallId,
        to: Peer,
        call: Call,
        timeout: Duration,
        reports: Option<Reports>,
        then: impl FnOnce(Response) -> F + Send + 'static,
    ) {
        lock(&self.shared.counted).calls += 1;
        let watch = reports.map(|reports| CallWatch::new(id, reports));
        let called = outbound::call(self.shared.clone(), to, call, timeout, watch);
        let called = AbortOnDropHandle::new(self.runtime.spawn(called));
        let finished = async move {
            let Reply { tip, response } = called.await.unwrap_or_else(|error| {
                assert!(error.is_cancelled(), "a call has panicked: {error}");
                Err(CallError::Unreachable)
            })?;
            Ok(Reply { tip, response: then(response).await })
        };
        self.calls.insert(id, self.running.spawn(async move { (id, finished.await) }));
    }

    /// Waits for the next thing. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Incoming {
        std::future::poll_fn(|cx| self.poll_next(cx)).await
    }

    /// The next thing, if one is there already.
    pub fn try_next(&mut self) -> Option<Incoming> {
        match self.poll_next(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(incoming) => Some(incoming),
            Poll::Pending => None,
        }
    }

    /// The counters.
    pub fn stats(&self) -> Stats {
        self.shared.stats()
    }

    /// Brings the [`Meter`](crate::Meter) up to date. A node's driver does so every few seconds.
    pub fn read_meter(&self) {
        self.shared.read_meter();
    }

    /// Lets the last notes out, and tells every peer that we have gone. A node's port is then free.
    pub async fn close(self) {
        self.shared.notes.close();
        if timeout(CLOSE_TIMEOUT, self.shared.notes.wait()).await.is_err() {
            debug!("not every last note has arrived");
        }
        self.read_meter();
        if self.shared.config.role == PartyRole::Node {
            // A node that rests binds the same port again. iroh's `close` keeps it until the slowest
            // peer has answered or timed out, also if we stop waiting.
            let sockets = self.shared.socket.retire().await.unwrap_or_default();
            drop(self);
            let freed = async {
                while sockets.iter().any(|socket| UdpSocket::bind(socket).is_err()) {
                    sleep(PORT_POLL).await;
                }
            };
            if timeout(PORT_TIMEOUT, freed).await.is_err() {
                debug!("our port is still in use");
            }
        } else if let Some(endpoint) = self.shared.socket.endpoint()
            && timeout(CLOSE_TIMEOUT, endpoint.close()).await.is_err()
        {
            debug!("not every peer has answered our goodbye");
        }
    }

    /// Members go first and strangers last.
    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Incoming> {
        if let Poll::Ready(Some(delivery)) = self.queues.members.poll_recv(cx) {
            return Poll::Ready(self.open(delivery));
        }
        while let Poll::Ready(Some(ended)) = self.running.poll_join_next(cx) {
            match ended {
                Ok((id, result)) => {
                    self.calls.remove(&id);
                    return Poll::Ready(Incoming::Result(id, result));
                }
                Err(error) => assert!(error.is_cancelled(), "a call has panicked: {error}"),
            }
        }
        match self.queues.strangers.poll_recv(cx) {
            Poll::Ready(Some(delivery)) => Poll::Ready(self.open(delivery)),
            _ => Poll::Pending,
        }
    }

    fn open(&mut self, delivery: Delivery) -> Incoming {
        match delivery {
            Delivery::Note(from, note, _room) => Incoming::Note(from, note),
            Delivery::Request(origin, call, asker) => {
                let mut counted = lock(&self.shared.counted);
                counted.requests += 1;
                let id = RequestId(counted.requests);
                self.askers.insert(id, asker);
                Incoming::Request(id, origin, call)
            }
        }
    }
}

impl Drop for Transport {
    fn drop(&mut self) {
        self.shared.scope.end();
    }
}
