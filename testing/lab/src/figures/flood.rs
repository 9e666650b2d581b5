//! Strangers flood one node and the gateway, while an honest reader reads.
//!
//! A flood has to speak the protocol, so this alone in the lab uses Sectionstore's own code. Each
//! kind comes from a loopback address of its own, which takes Linux.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sectionstore_net::{Config, Transport};
use sectionstore_protocol::history::{Change, Entry, Tip};
use sectionstore_protocol::io::{CallId, NetOp};
use sectionstore_protocol::wire::{Call, Note, NoteBody, Request, Response, custody};
use sectionstore_protocol::{Address, Hash, Peer, Prefix, Reach, Ticket, codec};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use super::{rounded, spread};
use crate::{Network, Node, Process, Record, wait_for};

/// More than the transport lets one connection have open.
const CALLS_AT_ONCE: u64 = 200;
const PATIENCE: Duration = Duration::from_secs(10);
/// Keeps a flood that is refused from spinning.
const PAUSE: Duration = Duration::from_millis(10);
const CHUNK_BYTES: u64 = 256 * 1024;

/// The options of `lab flood`.
#[derive(clap::Args)]
pub struct Flood {
    /// Options for `sectionstore dev`; with 7 nodes or fewer, every node has every chunk
    #[arg(long, default_value = "--nodes 7 --elders 4", allow_hyphen_values = true)]
    pub dev: String,
    /// How long the flood lasts
    #[arg(long, default_value_t = 90)]
    pub seconds: u64,
    /// Strangers of each kind: with new connections, requests, proofs and junk for the gateway
    #[arg(long, default_value_t = 32)]
    pub strangers: usize,
    /// Connections to the gateway that never finish their request. A sixteenth as many ask
    /// for links that do not exist
    #[arg(long, default_value_t = 9000)]
    pub slow: usize,
}

/// What the strangers know, and how much they have sent.
struct Target {
    network: sectionstore_protocol::Network,
    node: Peer,
    gateway: SocketAddr,
    chunk: Address,
    /// Connections, requests, proofs, and TCP connections to the gateway.
    sent: [AtomicU64; 4],
}

impl Flood {
    /// Fails if a node is removed, if an honest read fails, or if a promise is broken.
    pub fn measure(&self, network: &Network) -> Result<Value> {
        let (records, chunks) = network.fill(20, CHUNK_BYTES, 5)?;
        let (before, chunk) = (network.come_to_rest()?, chunks.first().context("no chunk")?);
        let victim = network.nodes()?.into_iter().rfind(|node| {
            before.elders().contains(&node.address)
                && node.dir.join("chunks").join(chunk.to_string()).exists()
        });
        let victim = victim.context("no elder has the chunk")?;
        let target = Arc::new(Target::new(network, &victim, chunk.to_string().parse()?)?);
        let gateway = Process(network.dev()?.gateways[0].pid);
        let strangers =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        self.unleash(&strangers, &target);
        let reads = self.read(network, [victim.process(), gateway], &target, &records);
        drop(strangers);
        let (mut figures, sent) = (reads?, target.sent.each_ref().map(|sent| sent.load(Relaxed)));
        eprintln!("during the flood: {figures}");
        ensure!(!sent.contains(&0), "a flood did not take place: {sent:?}");
        network.settle()?;
        let evicted = network.evicted_since(&before)?;
        ensure!(evicted.is_empty() && network.map()? == before, "the section changed: {evicted:?}");
        network.audit(&[])?;
        let kinds = ["connections", "requests", "proofs", "http"];
        figures["sent"] = kinds.into_iter().zip(sent).collect();
        figures["node_peak_mib"] = rounded(victim.process().peak_rss_mib()?).into();
        figures["gateway_peak_mib"] = rounded(gateway.peak_rss_mib()?).into();
        Ok(figures)
    }

    fn unleash(&self, runtime: &Runtime, target: &Arc<Target>) {
        let kinds = [Kind::Connections, Kind::Requests, Kind::Proofs, Kind::Junk];
        let slow = std::iter::repeat_n(Kind::Slow, self.slow);
        let links = std::iter::repeat_n(Kind::Links, self.slow / 16);
        for kind in kinds.repeat(self.strangers).into_iter().chain(slow).chain(links) {
            let target = target.clone();
            runtime.spawn(async move {
                loop {
                    // A stranger expects to be turned away.
                    target.attack(kind).await.ok();
                    sleep(if kind == Kind::Slow { PATIENCE } else { PAUSE }).await;
                }
            });
        }
    }

    /// Reads through the gateway, and from the victim itself, as the gateway could avoid that. Each
    /// read is a newcomer's, on a new connection.
    fn read(
        &self,
        network: &Network,
        [victim, gateway]: [Process; 2],
        target: &Target,
        records: &[Record],
    ) -> Result<Value> {
        let reader = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (mut direct, mut through, mut failed) = (Vec::new(), Vec::new(), Vec::new());
        let (start, mut records) = (Instant::now(), records.chunks(1).cycle());
        let mut memory = Vec::new();
        while start.elapsed().as_secs() < self.seconds {
            if start.elapsed().as_secs() >= 10 * memory.len() as u64 {
                memory.push([victim.rss_mib()?.round(), gateway.rss_mib()?.round()]);
            }
            let began = Instant::now();
            failed.extend(reader.block_on(target.read()).err().map(|error| error.to_string()));
            direct.push(began.elapsed().as_secs_f64());
            let (began, record) = (Instant::now(), records.next().context("no record")?);
            failed.extend(network.gateway()?.check(record).iter().map(ToString::to_string));
            through.push(began.elapsed().as_secs_f64());
            std::thread::sleep(50 * PAUSE);
        }
        let (reads, mib) = (2 * direct.len(), victim.peak_rss_mib()?);
        ensure!(failed.is_empty(), "of {reads} reads, with the node at {mib:.0} MiB: {failed:?}");
        Ok(json!({
            "node_read_s": spread(direct),
            "gateway_read_s": spread(through),
            "node_and_gateway_mib_every_10_s": memory,
        }))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Connections,
    Requests,
    Proofs,
    Junk,
    Slow,
    Links,
}

impl Target {
    fn new(network: &Network, victim: &Node, chunk: Address) -> Result<Self> {
        let (dev, status) = (network.dev()?, wait_for("its status", || victim.status())?);
        let reach =
            Reach { sockets: serde_json::from_value(status["sockets"].clone())?, relay: None };
        let key = status["key"].as_str().context("no key")?.parse()?;
        let url = &dev.gateways.first().context("no gateway")?.url;
        Ok(Self {
            network: sectionstore_protocol::Network::new(dev.ticket.parse::<Ticket>()?.genesis)?,
            node: Peer { key, reach: reach.into() },
            gateway: url.trim_start_matches("http://").trim_end_matches('/').parse()?,
            chunk,
            sent: Default::default(),
        })
    }

    async fn read(&self) -> Result<()> {
        let mut reader = self.transport(Ipv4Addr::new(127, 0, 0, 2)).await?;
        let response =
            self.ask(&mut reader, Request::Read { address: self.chunk, range: None }).await;
        reader.close().await;
        match response? {
            Response::Whole(bytes) if Address::of_chunk(&bytes) == self.chunk => Ok(()),
            Response::Whole(_) => anyhow::bail!("wrong bytes"),
            other => anyhow::bail!("{other:?}"),
        }
    }

    async fn attack(&self, kind: Kind) -> Result<()> {
        let from = Ipv4Addr::new(127, 0, 1, 1 + kind as u8);
        match kind {
            Kind::Connections => {
                self.sent[0].fetch_add(1, Relaxed);
                self.ask(&mut self.transport(from).await?, Request::Ping).await.map(drop)
            }
            Kind::Requests => self.send_requests(self.transport(from).await?).await,
            Kind::Proofs => self.send_proofs(self.transport(from).await?).await,
            Kind::Junk => {
                self.send_http(from, &Vec::from_iter((0..9999).map(|_| fastrand::u8(..)))).await
            }
            Kind::Slow => self.send_http(from, b"GET /healthz HTTP/1.1\r\nHost: ").await,
            Kind::Links => {
                let top = Vec::from_iter(
                    (0..4).map(|_| Address::of_chunk(&fastrand::u64(..).to_le_bytes())),
                );
                let link =
                    codec::to_word("link", &(0_u8, 4 * self.network.params().chunk_bytes(), top));
                let request = format!("GET /a/{link} HTTP/1.0\r\n\r\n");
                self.send_http(from, request.as_bytes()).await
            }
        }
    }

    /// The cheapest requests that cost a node the most: a signature, a scan, or its disk.
    async fn send_requests(&self, mut stranger: Transport) -> Result<()> {
        let (address, nonce) = (self.chunk, Hash([0; 32]));
        let requests = [
            Request::Confirm { nonce },
            Request::Map { address, since: 0 },
            Request::Read { address, range: None },
            Request::Write { address, nonce, chunk: None },
            custody::Request::List { prefix: Prefix::ROOT, after: None }.into(),
        ];
        for (number, request) in (0..).zip(requests.iter().cycle()) {
            self.call(&mut stranger, number, request.clone());
            if number >= CALLS_AT_ONCE {
                stranger.next().await;
                self.sent[1].fetch_add(1, Relaxed);
            }
        }
        Ok(())
    }

    /// Forged entries for the next slot, under a tip that claims a far generation.
    async fn send_proofs(&self, mut stranger: Transport) -> Result<()> {
        let asked = self.ask(&mut stranger, Request::Map { address: self.chunk, since: 0 }).await?;
        let Response::Map(correction) = asked else { return Ok(()) };
        let section = correction.section.context("no section")?;
        let draft = section.draft(&self.network, Change::empty().into())?;
        let mut certified = section.certified.context("no entry")?;
        Arc::make_mut(&mut certified).header = draft.header;
        let entry = Entry { certified, change: draft.change };
        let tip = Tip { prefix: Prefix::ROOT, generation: u64::MAX };
        let mut note = Note { tip, body: NoteBody::Decided { entry, contacts: Vec::new() } };
        loop {
            // The transport would leave a mere repeat out.
            note.tip.generation -= 1;
            stranger.execute(NetOp::Notify { to: self.node.clone(), note: note.clone() });
            self.sent[2].fetch_add(1, Relaxed);
            sleep(PAUSE).await;
        }
    }

    async fn send_http(&self, from: Ipv4Addr, bytes: &[u8]) -> Result<()> {
        let mut stream = connect(from, self.gateway).await?;
        self.sent[3].fetch_add(1, Relaxed);
        stream.write_all(bytes).await?;
        Ok(stream.read_to_end(&mut Vec::new()).await.map(drop)?)
    }

    /// With a new key.
    async fn transport(&self, from: Ipv4Addr) -> Result<Transport> {
        let key = std::array::from_fn::<_, 32, _>(|_| fastrand::u8(..)).into();
        let client = Config::client(self.network.clone(), key, &[]);
        Ok(Transport::bind(Config { listen: (from, 0).into(), ..client }).await?)
    }

    fn call(&self, transport: &mut Transport, number: u64, request: Request) {
        let (to, call) = (self.node.clone(), Call { known: Tip::default(), request });
        transport.execute(NetOp::Call { id: CallId(number), to, call, timeout: PATIENCE });
    }

    async fn ask(&self, transport: &mut Transport, request: Request) -> Result<Response> {
        self.call(transport, 0, request);
        match transport.next().await {
            sectionstore_net::Incoming::Result(_, result) => Ok(result?.response),
            other => anyhow::bail!("a client was sent {other:?}"),
        }
    }
}

async fn connect(from: Ipv4Addr, to: SocketAddr) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((from, 0).into())?;
    Ok(timeout(PATIENCE, socket.connect(to)).await??)
}
