//! All that we have with one peer: its connections, and the dials and messages under way.
//!
//! There is usually one connection. A second appears when both sides dial at once, and then both
//! settle on the same one, or when the peer has restarted. iroh forgets its stateless reset key
//! when it stops, so a restarted peer cannot tell us that our connection is dead. So whoever
//! sends and hears nothing dials again, and closes the old connection if the new one works while
//! the old stays silent. A peer that is only slow loses nothing by that.
//!
//! In a network with relays, a silent connection is also closed if the new dial is silent too.

use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use iroh::TransportAddr;
use iroh::endpoint::Connection;
use sectionstore_protocol::io::Origin;
use sectionstore_protocol::{PublicKey, Reach};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::endpoint::{CALL_STREAMS, NODE_WINDOW};
use crate::fault::Fault;
use crate::hub::{Hub, lock};
use crate::lane::{self, Pool};
use crate::tail::Tail;
use crate::{handshake, relays};

/// Two connections made within this time are taken to have crossed.
const CROSSING: Duration = Duration::from_secs(2);
/// Crossed dials make two, and a restart just then a third. More is abuse.
const MAX_LINES: usize = 3;
/// A live peer acknowledges a packet within a few round trips and this much.
const SILENCE: Duration = Duration::from_millis(500);
/// Notes that may wait for one peer. When it is dead, later ones are dropped.
const MAX_NOTES: usize = 256;

/// For each call that we end early, noq keeps about 100 bytes until the connection closes. So it is
/// closed after this many. The peer dials again, and sends its other calls again.
const MAX_FAILED_CALLS: usize = 2048;

/// Held by the one message of a key, or of a source, that waits for the machine's queue.
pub type Turn = tokio::sync::Mutex<()>;

/// One connection.
#[derive(Debug)]
pub struct Line {
    pub connection: Connection,
    /// Where its packets come from, unless they are relayed.
    pub remote: Option<SocketAddr>,
    /// The relay that it began at, if it did.
    pub relay: Option<SocketAddrV4>,
    pub origin: Origin,
    /// Shared by all lines of its source.
    pub turn: Arc<Turn>,
    pub lanes: Arc<Pool>,
    pub tail: Tail,
    /// Its endpoint's.
    retired: CancellationToken,
    wide: AtomicBool,
    failed_calls: AtomicUsize,
    /// Of a peer's lines, the one with the latest rank is used.
    rank: Instant,
    /// The exchanges on it now, and when the last one ended.
    usage: Mutex<(usize, Instant)>,
}

/// Keeps a [`Line`] from being closed as unused.
pub struct InUse(pub Arc<Line>);

impl Line {
    /// `preferred` must be the same at both ends, and differ between crossed connections.
    /// `relayed_from` is where a relay says that the peer is.
    pub fn new(
        connection: Connection,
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
            remote,
            relay,
            origin,
            turn,
            lanes: Pool::new(),
            tail: Tail::default(),
            retired,
            wide,
            failed_calls: 0.into(),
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

    /// Where its lanes go, if it is to have any.
    pub fn near(&self) -> Option<SocketAddr> {
        let rtt = self.rtt();
        self.remote.filter(|remote| lane::is_near(*remote, rtt))
    }

    pub fn count_failed_call(&self) {
        if self.failed_calls.fetch_add(1, Relaxed) == MAX_FAILED_CALLS {
            self.close("worn out");
        }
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

    /// How many packets have arrived.
    pub fn heard(&self) -> u64 {
        self.connection.stats().udp_rx.datagrams
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        let mut usage = lock(&self.0.usage);
        *usage = (usage.0 - 1, Instant::now());
    }
}

#[derive(Default)]
struct State {
    lines: Vec<Arc<Line>>,
    dialling: Vec<Arc<Reach>>,
}

impl State {
    fn best(&self, except: Option<&Arc<Line>>) -> Option<Arc<Line>> {
        let others = self.lines.iter().filter(|line| except.is_none_or(|e| !Arc::ptr_eq(e, line)));
        others.filter(|line| line.is_open()).max_by_key(|line| line.rank).cloned()
    }
}

/// One peer. It lives while a connection, a dial or a message needs it.
pub struct Link {
    pub key: PublicKey,
    pub turn: Turn,
    /// Our calls to it, but for agreement's, which so always find a stream free.
    pub streams: Semaphore,
    /// The bytes of those calls, which likewise leave some of the peer's window free.
    pub window: Semaphore,
    /// Our notes to it.
    pub notes: Arc<Semaphore>,
    /// Whether we have asked it for more than a glance.
    pub is_worth_keeping: AtomicBool,
    state: watch::Sender<State>,
}

impl Link {
    pub fn new(key: PublicKey) -> Self {
        Self {
            key,
            turn: Turn::default(),
            streams: Semaphore::new(CALL_STREAMS as usize / 4 * 3),
            window: Semaphore::new(NODE_WINDOW as usize / 4 * 3),
            notes: Arc::new(Semaphore::new(MAX_NOTES)),
            is_worth_keeping: AtomicBool::new(false),
            state: watch::Sender::default(),
        }
    }

    pub fn lines(&self) -> Vec<Arc<Line>> {
        self.state.borrow().lines.clone()
    }

    /// Whether some message waits for a dial.
    pub fn is_awaited(&self) -> bool {
        self.state.receiver_count() > 0
    }

    pub fn add(&self, line: Arc<Line>) {
        self.state.send_modify(|state| {
            state.lines.push(line);
            if let Some(surplus) = state.lines.iter().rev().nth(MAX_LINES) {
                surplus.close("replaced");
            }
        });
    }

    pub fn remove(&self, line: &Arc<Line>) {
        self.state.send_modify(|state| state.lines.retain(|other| !Arc::ptr_eq(other, line)));
    }

    /// An open line, dialled at `reach` if need be.
    pub async fn line(
        self: &Arc<Self>,
        hub: &Arc<Hub>,
        reach: &Arc<Reach>,
    ) -> Result<InUse, Fault> {
        Ok(self.line_other_than(None, hub, reach).await?.enter())
    }

    /// Closes `line` if it proves dead. `heard` is its count from before something was sent.
    pub async fn watch(
        self: &Arc<Self>,
        line: &Arc<Line>,
        heard: u64,
        hub: &Arc<Hub>,
        reach: &Arc<Reach>,
    ) {
        let rtt = line.rtt();
        loop {
            let silence = SILENCE + 3 * rtt.max(2 * hub.dialler.usual());
            // Checking the relays costs no handshake with the peer, so that need not wait as long.
            let quiet = SILENCE + 3 * rtt;
            for pause in [quiet, silence - quiet] {
                sleep(pause).await;
                if line.heard() != heard {
                    return;
                }
                hub.lookout.doubt();
            }
            // While a connection is open, iroh sends a new dial only along its path.
            let moved = !reach.sockets.is_empty()
                && line.remote.is_some_and(|remote| !reach.sockets.contains(&remote));
            let redialled = self.line_other_than(Some(line), hub, reach);
            let gives_up = match (moved, hub.relays.list().is_empty()) {
                (true, _) => true,
                (false, true) => redialled.await.is_ok(),
                // It may be the path that has died, while a relay has another.
                (false, false) => !matches!(timeout(silence, redialled).await, Ok(Err(_))),
            };
            if gives_up {
                if line.heard() == heard {
                    line.close("silent");
                }
                return;
            }
        }
    }

    async fn line_other_than(
        self: &Arc<Self>,
        except: Option<&Arc<Line>>,
        hub: &Arc<Hub>,
        reach: &Arc<Reach>,
    ) -> Result<Arc<Line>, Fault> {
        let best = || self.state.borrow().best(except).ok_or(Fault::Unreachable);
        // Another's dial may have been about to fail, so it does not count as our try.
        for _ in 0..2 {
            if best().is_ok() || reach.is_empty() {
                break;
            }
            let mut state = self.state.subscribe();
            let ours = self.dial(hub, reach);
            let settled = |s: &State| s.best(except).is_some() || !s.dialling.contains(reach);
            state.wait_for(settled).await.map_err(|_| Fault::Unreachable)?;
            if ours {
                break;
            }
        }
        best()
    }

    /// Starts a dial, which outlives its caller, and says so; unless one is under way.
    fn dial(self: &Arc<Self>, hub: &Arc<Hub>, reach: &Arc<Reach>) -> bool {
        let starts = self.state.send_if_modified(|state| {
            let new = !state.dialling.contains(reach);
            state.dialling.extend(new.then(|| reach.clone()));
            new
        });
        if starts {
            let (link, dialler, reach) = (self.clone(), hub.clone(), reach.clone());
            hub.spawn(async move {
                handshake::dial(&dialler, &link, &reach).await;
                link.state.send_modify(|state| state.dialling.retain(|other| *other != reach));
            });
        }
        starts
    }
}
