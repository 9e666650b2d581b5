//! A `liar` process takes over an elder's folder, among honest nodes that run in the test.
#![allow(clippy::unwrap_used)]

use std::fs::{self, File};
use std::future::pending;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use sectionstore_net::{Config as NetConfig, Incoming, Transport};
use sectionstore_node::{Config, Status, Store, run};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::history::Tip;
use sectionstore_protocol::io::{CallId, NetOp};
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Call, Request, Response};
use sectionstore_protocol::{Address, Params, Peer, Reach};
use tempfile::{TempDir, tempdir};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(180);
const RECORD: &[u8] = b"the record";

async fn until<T>(what: &str, mut found: impl AsyncFnMut() -> Option<T>) -> T {
    let looking = async {
        loop {
            match found().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    timeout(PATIENCE, looking).await.unwrap_or_else(|_| panic!("waited in vain until {what}"))
}

struct Liar(Child);

impl Drop for Liar {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// One section, with four seats.
struct Section {
    /// An honest node stops when its sender is dropped.
    nodes: Vec<(oneshot::Sender<()>, JoinHandle<()>)>,
    cast: Cast,
    folder: TempDir,
}

impl Section {
    async fn start() -> Self {
        let cast = Cast::new(Params { elders: 4, ..Params::default() });
        let mut section = Self { nodes: Vec::new(), cast, folder: tempdir().unwrap() };
        for _ in 0..4 {
            section.add().await;
        }
        for node in 0..4 {
            section.standing(node, |standing| standing == Standing::Elder).await;
        }
        section
    }

    fn dir(&self, node: usize) -> PathBuf {
        self.folder.path().join(node.to_string())
    }

    async fn standing(&self, node: usize, wanted: impl Fn(Standing) -> bool) {
        let status = async || Status::read(&self.dir(node)).ok().filter(|s| wanted(s.standing));
        until("a node has its standing", status).await;
    }

    fn peer(&self, node: usize) -> Peer {
        let Status { key, sockets, .. } = Status::read(&self.dir(node)).unwrap();
        Peer { key: key.parse().unwrap(), reach: Arc::new(Reach { sockets, relay: None }) }
    }

    /// Starts an honest node that has the record, and waits until it is an adult.
    async fn add(&mut self) {
        let (node, dir) = (self.nodes.len(), self.dir(self.nodes.len()));
        let mut invite = self.cast.invite(node as _, None);
        invite.ticket.peers.extend((0..node).take(4).map(|earlier| self.peer(earlier)));
        let address = Address::of_chunk(RECORD);
        let stamp = self.cast.grant().stamp(&self.cast.network, address);
        let store = Store::create(&dir, &Identity { key: key("node", node as _), invite });
        store.unwrap().chunks.put(address, &Chunk { stamp, bytes: RECORD.into() }).unwrap();

        let limits = Default::default();
        let config = Config { dir, limits, ..Config::default() };
        let (stop, stopping) = oneshot::channel();
        let running = run(config, pending(), async { stopping.await.unwrap_or_default() });
        self.nodes.push((stop, tokio::spawn(async { running.await.unwrap() })));
        self.standing(node, |standing| matches!(standing, Standing::Adult | Standing::Elder)).await;
    }

    /// Hands the founder's folder to a liar, and waits until it has the founder's seat.
    async fn corrupt(&mut self, kind: &str) -> Liar {
        self.nodes[0].0 = oneshot::channel().0;
        (&mut self.nodes[0].1).await.unwrap();
        fs::remove_file(self.dir(0).join("status.json")).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_liar"));
        command.args([kind, "node", "--dir"]).arg(self.dir(0));
        let log = File::create(self.dir(0).join("log")).unwrap();
        let liar = Liar(command.stderr(log).spawn().unwrap());
        self.standing(0, |standing| standing != Standing::Starting).await;
        liar
    }

    fn has_lied(&self) -> bool {
        fs::read_to_string(self.dir(0).join("log")).unwrap().contains("has lied")
    }

    /// What the node answers a stranger who asks for the record.
    async fn read(&self, node: usize) -> Response {
        let (network, listen) = (self.cast.network.clone(), (Ipv4Addr::LOCALHOST, 0).into());
        let config = NetConfig::node(network, key("stranger", 0), listen);
        let mut transport = Transport::bind(config).await.unwrap();
        let request = Request::Read { address: Address::of_chunk(RECORD), range: None };
        let call = Call { known: Tip::default(), request };
        transport.execute(NetOp::Call {
            id: CallId(0),
            to: self.peer(node),
            call,
            timeout: PATIENCE,
        });
        let Incoming::Result(_, reply) = transport.next().await else { panic!("no reply") };
        reply.unwrap().response
    }
}

#[tokio::test]
async fn an_equivocator_is_banned() {
    let mut section = Section::start().await;
    let _liar = section.corrupt("equivocator").await;
    // Something to vote on, and somebody to take the seat.
    section.add().await;
    section.standing(0, |standing| standing == Standing::Banned).await;
}

#[tokio::test]
async fn a_corrupter_sends_wrong_bytes() {
    let mut section = Section::start().await;
    let _liar = section.corrupt("corrupter").await;
    assert_eq!(section.read(1).await, Response::Whole(RECORD.into()));
    assert!(matches!(section.read(0).await, Response::Whole(bytes) if bytes != RECORD));
    assert!(section.has_lied());
}

#[tokio::test]
async fn a_pretender_says_that_it_lacks_what_it_has() {
    let mut section = Section::start().await;
    let _liar = section.corrupt("pretender").await;
    assert_eq!(section.read(0).await, Response::Absent);
}

#[tokio::test]
async fn a_replayer_stops_no_admission() {
    let mut section = Section::start().await;
    let _liar = section.corrupt("replayer").await;
    section.add().await;
    until("it replays", async || section.has_lied().then_some(())).await;
    section.add().await;
}
