//! Parties for the tests, and the messages that they send.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sectionstore_net::{Config, Incoming, Transport};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::history::Tip;
use sectionstore_protocol::io::{CallId, CallResult, NetOp, RequestId};
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Call, Note, NoteBody, Reply, Request, Response};
use sectionstore_protocol::{Address, Grant, Hash, Params, Peer, Reach};
use tokio::time::{sleep, timeout};

/// Far longer than anything takes, yet shorter than QUIC needs to give up on a connection.
pub const PATIENCE: Duration = Duration::from_secs(14);
pub const MIB: usize = 1 << 20;
pub const PONG: Response = Response::Pong { contacts: 7, filling: false };

pub fn config(number: u32) -> Config {
    let network = Cast::new(Params::default()).network;
    Config::node(network, key("node", number), (Ipv4Addr::LOCALHOST, 0).into())
}

pub fn peer_at(number: u32, sockets: Vec<SocketAddr>) -> Peer {
    Peer { key: key("node", number).public(), reach: Arc::new(Reach { sockets, relay: None }) }
}

/// [`Party::serve`] answers it with `len` bytes.
pub fn read(len: usize) -> Request {
    Request::Read { address: Address([0; 32]), range: Some(0..len as u32) }
}

pub fn write(len: usize) -> Request {
    let (cast, address) = (Cast::new(Params::default()), Address([0; 32]));
    let chunk = Chunk { stamp: cast.grant().stamp(&cast.network, address), bytes: bytes(len) };
    Request::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk) }
}

pub fn bytes(len: usize) -> Bytes {
    (0..len).map(|at| (at % 251) as u8).collect()
}

pub fn note() -> Note {
    Note { tip: Tip::default(), body: NoteBody::Ahead }
}

/// The transport takes none of these for a repeat of another.
pub fn numbered_note(generation: u64) -> Note {
    Note { tip: Tip { generation, ..Tip::default() }, ..note() }
}

pub async fn until(mut condition: impl FnMut() -> bool) {
    let met = async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, met).await.expect("the condition is met");
}

pub struct Party {
    pub transport: Transport,
    pub peer: Peer,
    calls: u64,
}

impl Party {
    pub async fn node(number: u32) -> Self {
        Self::new(config(number)).await
    }

    /// One that shows `grant` before it uploads.
    pub async fn publisher(config: Config, grant: Grant) -> Self {
        config.publishing.set(grant);
        Self::new(config).await
    }

    pub async fn client(of: &Peer) -> Self {
        let Config { network, key, .. } = config(0);
        Self::new(Config::client(network, key, std::slice::from_ref(of))).await
    }

    pub async fn new(config: Config) -> Self {
        let key = config.key.public();
        let transport = Transport::bind(config).await.unwrap();
        Self { peer: Peer { key, ..peer_at(0, transport.sockets()) }, transport, calls: 0 }
    }

    pub fn begin_within(&mut self, to: &Peer, request: Request, timeout: Duration) -> CallId {
        self.calls += 1;
        let (id, call) = (CallId(self.calls), Call { known: Tip::default(), request });
        self.transport.execute(NetOp::Call { id, to: to.clone(), call, timeout });
        id
    }

    pub fn begin(&mut self, to: &Peer, request: Request) -> CallId {
        self.begin_within(to, request, PATIENCE)
    }

    pub async fn next(&mut self) -> Incoming {
        timeout(2 * PATIENCE, self.transport.next()).await.expect("something comes")
    }

    pub async fn result(&mut self) -> (CallId, CallResult) {
        match self.next().await {
            Incoming::Result(id, result) => (id, result),
            other => panic!("expected a result, not {other:?}"),
        }
    }

    pub async fn request(&mut self) -> (RequestId, Request) {
        match self.next().await {
            Incoming::Request(id, _, call) => (id, call.request),
            other => panic!("expected a request, not {other:?}"),
        }
    }

    /// Makes a call, and checks that it is the next to end.
    pub async fn call(&mut self, to: &Peer, request: Request) -> CallResult {
        let id = self.begin(to, request);
        let (ended, result) = self.result().await;
        assert_eq!(ended, id);
        result
    }

    pub async fn ping(&mut self, to: &Peer) {
        assert_eq!(self.call(to, Request::Ping).await.unwrap().response, PONG);
    }

    pub fn answer(&mut self, id: RequestId, request: &Request) {
        let response = match request {
            Request::Read { range: Some(range), .. } => Response::Whole(bytes(range.len())),
            _ => PONG,
        };
        self.transport.execute(NetOp::Reply { id, reply: Reply { tip: Tip::default(), response } });
    }

    /// Answers every request while `work` runs.
    pub async fn serve_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                done = &mut work => return done,
                incoming = self.transport.next() => {
                    if let Incoming::Request(id, _, call) = incoming {
                        self.answer(id, &call.request);
                    }
                }
            }
        }
    }

    /// Answers every request from now on.
    pub fn serve(mut self) -> Peer {
        let peer = self.peer.clone();
        tokio::spawn(async move { self.serve_during(std::future::pending::<()>()).await });
        peer
    }
}
