//! One connection: where it comes from, how it is doing, and whether it is in use.

use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::ops::Deref;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use iroh::TransportAddr;
use iroh::endpoint::Connection;
use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::Origin;
use sectionstore_protocol::notice::Credential;
use sectionstore_protocol::wire::Priority;
use tokio::sync::OnceCell;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::quic::endpoint::NODE_WINDOW;
use crate::quic::estimator::NEAR;
use crate::quic::tail::Tail;
use crate::relays;
use crate::sync::lock;

/// Two connections made within this time are taken to have crossed.
const CROSSING: Duration = Duration::from_secs(2);
/// For each call that we end early, noq keeps about 100 bytes until the connection closes. So it is
/// closed after this many. The peer dials again, and sends its other calls again.
const MAX_FAILED_CALLS: usize = 2048;
/// What other connections lose counts as much as this many packets of its own.
const USUAL_PACKETS: f64 = 1000.0;
/// What a packet costs beyond its payload: the headers of IPv6 and UDP; and through a relay those of
/// TCP, TLS and the relay, with TCP's acknowledgments.
const HEADER_BYTES: (u64, u64) = (48, 160);

/// Held by the one message of a key, or of a source, that waits for the machine's queue.
pub type Turn = tokio::sync::Mutex<()>;

/// One connection.
#[derive(Debug)]
pub struct Conn {
    pub connection: Connection,
    /// The newest that both ends speak.
    pub protocol: u32,
    /// Where its packets come from, unless they are relayed.
    pub remote: Option<SocketAddr>,
    /// The relay that it began at, if it did.
    pub relay: Option<SocketAddrV4>,
    pub origin: Origin,
    /// Shared by all connections of its source.
    pub turn: Arc<Turn>,
    pub tail: Tail,
    /// The grant behind the peer's [pass](crate::pass). Only its first is checked, as that takes time.
    pub grant: OnceLock<Option<Credential>>,
    /// Set once the peer has seen ours.
    pub has_our_pass: OnceCell<()>,
    /// The same two for a reader's pass.
    pub read_grant: OnceLock<Option<Credential>>,
    pub has_our_read_pass: AtomicBool,
    /// Its endpoint's.
    retired: CancellationToken,
    wide: AtomicBool,
    for_custody: AtomicBool,
    failed_calls: AtomicUsize,
    /// The bytes and the packets that the meter has been told of: those sent, and those received.
    metered: [AtomicU64; 4],
    /// The bytes that the peer has been charged for, as they may have arrived unread.
    unread: AtomicU64,
    least_rtt_micros: AtomicU64,
    silence: Mutex<Option<Silence>>,
    /// Of a peer's connections, the one with the latest rank is used.
    pub rank: Instant,
    /// The exchanges on it now, and when the last one ended.
    usage: Mutex<(usize, Instant)>,
}

/// When a [`Conn`] was given a message, and how many packets had left and arrived by then.
#[derive(Clone, Copy, Debug)]
pub struct Silence {
    pub since: Instant,
    pub sent: u64,
    pub heard: u64,
}

/// Keeps a [`Conn`] from being closed as unused.
pub struct InUse(Arc<Conn>);

impl Conn {
    /// `preferred` must be the same at both ends, and differ between crossed connections.
    /// `relayed_from` is where a relay says that the peer is.
    pub fn new(
        connection: Connection,
        protocol: u32,
        retired: CancellationToken,
        preferred: bool,
        relayed_from: Option<IpAddr>,
        others: &[Arc<Self>],
    ) -> Self {
        let remote = connection.paths().iter().find_map(|path| match path.remote_addr() {
            TransportAddr::Ip(socket) => Some(*socket),
            _ => None,
        });
        let relay = connection.paths().iter().find_map(|path| match path.remote_addr() {
            TransportAddr::Relay(url) if remote.is_none() => relays::socket(url),
            _ => None,
        });
        let now = Instant::now();
        let rank = if preferred { now + CROSSING } else { now };
        let key = PublicKey(*connection.remote_id().as_bytes());
        let origin = Origin { key, ip: remote.map(|at| at.ip()).or(relayed_from) };
        let fellow = others.iter().find(|other| other.origin.source() == origin.source());
        let turn = fellow.map_or_else(Arc::default, |fellow| fellow.turn.clone());
        let (wide, usage) = (AtomicBool::new(false), Mutex::new((0, now)));
        Self {
            connection,
            protocol,
            remote,
            relay,
            origin,
            turn,
            tail: Tail::default(),
            grant: OnceLock::new(),
            has_our_pass: OnceCell::new(),
            read_grant: OnceLock::new(),
            has_our_read_pass: AtomicBool::new(false),
            retired,
            wide,
            for_custody: false.into(),
            failed_calls: 0.into(),
            metered: Default::default(),
            unread: 0.into(),
            least_rtt_micros: u64::MAX.into(),
            silence: None.into(),
            rank,
            usage,
        }
    }

    /// Gives it a node's full window, for good: QUIC cannot take back what it has offered.
    pub fn widen(&self) {
        if !self.wide.swap(true, Relaxed) {
            self.connection.set_receive_window(NODE_WINDOW.into());
        }
    }

    /// The node fetches or hands over chunks on it. It does that only with the adults of a verified
    /// section, so the peer is no stranger to its allowance, even if that section is another.
    pub fn use_for_custody(&self) {
        self.for_custody.store(true, Relaxed);
    }

    pub fn is_for_custody(&self) -> bool {
        self.for_custody.load(Relaxed)
    }

    pub fn count_failed_call(&self) {
        if self.failed_calls.fetch_add(1, Relaxed) == MAX_FAILED_CALLS {
            self.close("worn out");
        }
    }

    /// What it has sent and received since this was last asked, with the packets' headers.
    pub fn take_wire_bytes(&self) -> [u64; 2] {
        let stats = self.connection.stats();
        let new =
            |at: usize, all: u64| all.saturating_sub(self.metered[at].fetch_max(all, Relaxed));
        let header = if self.is_relayed() { HEADER_BYTES.1 } else { HEADER_BYTES.0 };
        [(0, stats.udp_tx), (2, stats.udp_rx)]
            .map(|(at, way)| new(at, way.bytes) + new(at + 1, way.datagrams) * header)
    }

    /// How many of these `bytes` can have arrived unread. Over all calls, that is no more than has arrived.
    pub fn take_unread(&self, bytes: usize) -> usize {
        let arrived = self.connection.stats().udp_rx.bytes;
        let share = |taken| arrived.saturating_sub(taken).min(bytes as u64);
        let (Ok(taken) | Err(taken)) =
            self.unread.fetch_update(Relaxed, Relaxed, |taken| Some(taken + share(taken)));
        share(taken) as usize
    }

    /// The least that [`Self::rtt`] has been at any call of this. The usual one includes a slow uplink's queue.
    pub fn least_rtt(&self) -> Duration {
        let now = self.rtt().as_micros() as u64;
        Duration::from_micros(self.least_rtt_micros.fetch_min(now, Relaxed).min(now))
    }

    pub fn is_wide(&self) -> bool {
        self.wide.load(Relaxed)
    }

    pub fn is_idle(&self) -> bool {
        lock(&self.usage).0 == 0
    }

    pub fn enter(self: &Arc<Self>) -> InUse {
        lock(&self.usage).0 += 1;
        InUse(self.clone())
    }

    /// When it was last in use.
    pub fn used_at(&self) -> Instant {
        let (exchanges, ended) = *lock(&self.usage);
        if exchanges > 0 { Instant::now() } else { ended }
    }

    pub fn close(&self, reason: &str) {
        self.connection.close(0u32.into(), reason.as_bytes());
    }

    /// Closes it when its endpoint is replaced. The caller must then let go of it.
    pub async fn retire(&self) {
        self.retired.cancelled().await;
        self.close("retired");
    }

    pub fn is_open(&self) -> bool {
        self.connection.close_reason().is_none()
    }

    /// Whether its packets go through a relay at the moment.
    pub fn is_relayed(&self) -> bool {
        self.connection.paths().iter().any(|path| path.is_selected() && path.is_relay())
    }

    /// The round trip of the path in use, smoothed.
    pub fn rtt(&self) -> Duration {
        let paths = self.connection.paths();
        let path = paths.iter().max_by_key(|path| path.is_selected());
        path.map_or(Duration::ZERO, |path| path.rtt())
    }

    /// Whether someone waits for a call of this priority, and would notice another round trip.
    pub fn is_far_reader(&self, priority: Priority) -> bool {
        priority == Priority::Reader && self.rtt() >= NEAR
    }

    /// The share of our packets that it loses. While it has sent few, that is about the `usual` share.
    pub fn loss(&self, usual: f64) -> f64 {
        let stats = self.connection.stats();
        (stats.lost_packets as f64 + usual * USUAL_PACKETS)
            / (stats.sent_packets as f64 + USUAL_PACKETS)
    }

    /// It is about to be given a message. If an earlier one has left and nothing has arrived since, the silence
    /// counts from that one, whose call may have ended.
    pub fn begin_silence(&self) -> Silence {
        let (stats, mut silence) = (self.connection.stats(), lock(&self.silence));
        let (sent, heard) = (stats.udp_tx.datagrams, stats.udp_rx.datagrams);
        let earlier = silence.filter(|it| it.heard == heard && it.sent != sent);
        *silence.insert(earlier.unwrap_or(Silence { since: Instant::now(), sent, heard }))
    }

    /// Counts the silence anew, for later messages too.
    pub fn restart_silence(&self) -> Instant {
        let now = Instant::now();
        lock(&self.silence).iter_mut().for_each(|silence| silence.since = now);
        now
    }

    /// How many packets have left.
    pub fn sent(&self) -> u64 {
        self.connection.stats().udp_tx.datagrams
    }

    /// How many packets have arrived.
    pub fn heard(&self) -> u64 {
        self.connection.stats().udp_rx.datagrams
    }
}

impl Deref for InUse {
    type Target = Arc<Conn>;

    fn deref(&self) -> &Arc<Conn> {
        &self.0
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        let mut usage = lock(&self.0.usage);
        *usage = (usage.0 - 1, Instant::now());
    }
}
