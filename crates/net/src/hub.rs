//! What all of a transport's tasks share, and how connections are kept and ended.
//!
//! The members of a node's section are kept apart from everyone else: they have their own room
//! and their own queue to the machine, and their connections are never evicted. So strangers,
//! however many, can only crowd out strangers; and among those, the greediest source goes first.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use iroh::Endpoint;
use iroh::endpoint::Connection;
use sectionstore_protocol::{PublicKey, wire};
use tokio::sync::mpsc;
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::dialler::Dialler;
use crate::door::most_expendable;
use crate::fault::Fault;
use crate::gauge::Gauge;
use crate::inbound::{self, Delivery};
use crate::lane::{self, Offered};
use crate::link::{Line, Link};
use crate::lookout::{self, Lookout};
use crate::pacer::Pacer;
use crate::relays::{self, Known};
use crate::room::Room;
use crate::socket::Socket;
use crate::sources::Sources;
use crate::{Config, Role, Stats, handshake};

/// Connections that strangers may have dialled. At 100 KiB each, this is 50 MiB.
pub const MAX_STRANGERS: usize = 512;
/// Those of them that may have a wide window, which only writers need. Full, these are 32 MiB.
const MAX_WIDE_STRANGERS: usize = 16;

/// A node closes an unused connection that it dialled after this long, as each costs keep-alives.
const NODE_LINGER: Duration = Duration::from_secs(30);
/// A reader would notice the handshake, so a client waits longer.
const CLIENT_LINGER: Duration = Duration::from_secs(300);
/// Unless it has only asked the way, or how the node is. That goes round all of the network, and
/// this ends the connection before its first keep-alive.
const GLANCE_LINGER: Duration = Duration::from_secs(4);
/// Closing is left to the side that dialled. This is for one that never does.
const ACCEPTED_LINGER: Duration = Duration::from_secs(600);

/// Room in messages of the largest size. Together they keep a node under 64 MiB.
const MEMBERS_ROOM: usize = 16;
const STRANGERS_ROOM: usize = 32;
/// One gateway may be most of a node's load, but must leave some room for the others.
const PEER_ROOM: usize = 24;
/// Exchanges under way, with members and with strangers each. One takes a few KiB.
const MAX_TASKS: usize = 2048;
/// Messages that wait for the machine, from members and from strangers each.
const QUEUE_LEN: usize = 64;

/// Locks a mutex. A panic while one is held is a broken invariant.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no task has panicked")
}

/// Members, or strangers.
pub struct Crowd {
    pub bytes: Arc<Room>,
    pub tasks: Arc<Room>,
    pub queue: mpsc::Sender<Delivery>,
}

/// The other ends of the crowds' queues.
pub struct Queues {
    pub members: mpsc::Receiver<Delivery>,
    pub strangers: mpsc::Receiver<Delivery>,
}

pub struct Hub {
    pub socket: Socket,
    pub key: PublicKey,
    pub max_message_bytes: usize,
    pub dialler: Dialler,
    pub lanes: Offered,
    pub upload: Pacer,
    /// The same, for replies that leave the house.
    pub uplink: Pacer,
    pub download: Pacer,
    pub stop: CancellationToken,
    /// Our notes that are on their way.
    pub notes: TaskTracker,
    /// The bytes are only those of closed connections.
    pub counted: Mutex<Stats>,
    pub config: Config,
    pub relays: Known,
    pub gauge: Arc<Gauge>,
    pub lookout: Lookout,
    pub sources: Sources,
    member_keys: Mutex<BTreeSet<PublicKey>>,
    members: Crowd,
    strangers: Crowd,
    links: Mutex<HashMap<PublicKey, Weak<Link>>>,
}

impl Hub {
    pub fn new(
        config: Config,
        endpoint: Endpoint,
        relays: Known,
        gauge: Arc<Gauge>,
    ) -> (Arc<Self>, Queues) {
        let max_message_bytes = wire::max_message_bytes(config.network.params());
        let crowd = |messages: usize| {
            let (queue, receiver) = mpsc::channel(QUEUE_LEN);
            let bytes = Room::new(messages * max_message_bytes, PEER_ROOM * max_message_bytes);
            (Crowd { bytes, tasks: Room::new(MAX_TASKS, MAX_TASKS), queue }, receiver)
        };
        let (members, strangers) = (crowd(MEMBERS_ROOM), crowd(STRANGERS_ROOM));
        let upload = Pacer::new(config.upload);
        let hub = Arc::new(Self {
            socket: Socket::new(endpoint),
            key: config.key.public(),
            max_message_bytes,
            dialler: Dialler::new(config.role),
            lanes: Offered::default(),
            uplink: upload.clone().yielding(gauge.clone()),
            upload,
            download: Pacer::new(config.download),
            stop: CancellationToken::new(),
            notes: TaskTracker::new(),
            member_keys: Mutex::default(),
            counted: Mutex::default(),
            config,
            lookout: Lookout::new(relays.clone()),
            sources: Sources::new(relays.clone()),
            relays,
            gauge,
            members: members.0,
            strangers: strangers.0,
            links: Mutex::default(),
        });
        hub.spawn(handshake::listen(hub.clone()));
        hub.spawn(lookout::watch(hub.clone()));
        if hub.config.role == Role::Node && hub.has_lanes() {
            lane::offer(&hub, SocketAddr::new(hub.config.listen.ip(), hub.socket.port));
        }
        (hub, Queues { members: members.1, strangers: strangers.1 })
    }

    /// Runs `task` until it or the transport ends.
    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    pub fn has_lanes(&self) -> bool {
        self.config.upload.or(self.config.download).is_none()
    }

    pub fn link(&self, key: PublicKey) -> Arc<Link> {
        let mut links = lock(&self.links);
        if let Some(link) = links.get(&key).and_then(Weak::upgrade) {
            return link;
        }
        if links.len() == links.capacity() {
            links.retain(|_, link| link.strong_count() > 0);
        }
        let link = Arc::new(Link::new(key));
        links.insert(key, Arc::downgrade(&link));
        link
    }

    pub fn set_members(&self, keys: BTreeSet<PublicKey>) {
        let links = keys.iter().filter_map(|key| lock(&self.links).get(key)?.upgrade());
        links.flat_map(|link| link.lines()).for_each(|line| line.widen());
        *lock(&self.member_keys) = keys;
    }

    /// Queues a message from the machine to itself.
    pub async fn deliver_own(&self, delivery: Delivery) -> Result<(), Fault> {
        self.crowd(&self.key).queue.send(delivery).await.map_err(|_| Fault::Abandoned)
    }

    /// Gives a stranger's `line` a wide window, if need be in place of one that is idle, or whose
    /// source has more. An honest peer that is cut off dials again.
    pub fn widen(&self, line: &Line) -> Result<(), Fault> {
        if line.is_wide() {
            return Ok(());
        }
        let mut wide = self.strangers_lines();
        wide.retain(|other| other.is_wide());
        if wide.len() >= MAX_WIDE_STRANGERS {
            let own = wide.iter().filter(|o| o.origin.source() == line.origin.source()).count();
            let idle = wide.iter().filter(|other| other.is_idle()).min_by_key(|o| o.used_at());
            let greedy = most_expendable(&wide).filter(|(_, count)| *count > own + 1);
            idle.or(greedy.map(|(other, _)| other)).ok_or(Fault::Busy)?.close("crowded");
        }
        line.widen();
        Ok(())
    }

    pub fn stats(&self) -> Stats {
        let (messages_sent, messages_received) = (self.upload.tally(), self.download.tally());
        let mut stats = Stats { messages_sent, messages_received, ..*lock(&self.counted) };
        for line in self.lines() {
            stats.add_traffic(&line.connection);
            stats.connections += 1;
            stats.relayed += u64::from(line.is_relayed());
        }
        stats
    }

    /// Serves a new connection until it closes, and closes it once it is unused.
    pub fn adopt(
        self: &Arc<Self>,
        connection: Connection,
        retired: CancellationToken,
        relayed_from: Option<IpAddr>,
    ) {
        let link = self.link(PublicKey(*connection.remote_id().as_bytes()));
        let dialled = connection.side().is_client();
        let preferred = dialled == (self.key < link.key);
        // Nobody asks a client anything, so its lines share no turns. It may have 25,000 to list.
        let others = if self.config.role == Role::Node { self.lines() } else { Vec::new() };
        let line = Arc::new(Line::new(connection, retired, preferred, relayed_from, &others));
        if self.config.role == Role::Node && (dialled || self.is_member(&link.key)) {
            line.widen();
        }
        if !dialled {
            lock(&self.counted).accepted += 1;
            self.make_way();
        }
        link.add(line.clone());
        if dialled && self.relays.latest().is_some() {
            if self.config.role == Role::Client {
                // For the one call that a client takes: a later list, while it can still hear it.
                line.connection.set_max_concurrent_bi_streams(1u32.into());
            }
            relays::swap(self, link.key);
        }
        let hub = self.clone();
        self.spawn(async move {
            let linger = || match (dialled, hub.config.role) {
                (true, Role::Node) => NODE_LINGER,
                (true, Role::Client) if link.is_worth_keeping.load(Relaxed) => CLIENT_LINGER,
                (true, Role::Client) => GLANCE_LINGER,
                (false, _) => ACCEPTED_LINGER,
            };
            let unused = async {
                while line.used_at().elapsed() < linger() {
                    sleep_until(line.used_at() + linger()).await;
                }
            };
            tokio::select! {
                () = inbound::serve(&hub, &link, &line) => {}
                () = unused => line.close("unused"),
                () = line.retire() => {}
                never = line.tail.follow(&line.connection) => match never {},
            }
            link.remove(&line);
            lock(&hub.counted).add_traffic(&line.connection);
        });
    }

    /// If strangers have all the connections that they may, closes one.
    fn make_way(&self) {
        let lines = self.strangers_lines();
        if lines.len() >= MAX_STRANGERS
            && let Some((line, _)) = most_expendable(&lines)
        {
            line.close("crowded");
        }
    }

    /// The open ones that strangers have dialled.
    fn strangers_lines(&self) -> Vec<Arc<Line>> {
        let mut lines = self.lines();
        lines.retain(|line| !self.is_member(&line.origin.key));
        lines.retain(|line| line.connection.side().is_server() && line.is_open());
        lines
    }

    /// The peers that we have a connection with.
    pub fn connected(&self) -> BTreeSet<PublicKey> {
        self.lines().iter().map(|line| line.origin.key).collect()
    }

    fn lines(&self) -> Vec<Arc<Line>> {
        let links: Vec<_> = lock(&self.links).values().filter_map(Weak::upgrade).collect();
        links.iter().flat_map(|link| link.lines()).collect()
    }

    pub fn is_member(&self, key: &PublicKey) -> bool {
        lock(&self.member_keys).contains(key)
    }

    pub fn crowd(&self, key: &PublicKey) -> &Crowd {
        if self.is_member(key) { &self.members } else { &self.strangers }
    }
}
