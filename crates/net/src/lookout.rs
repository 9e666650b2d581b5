//! Which relays are alive, which one is our home, and at which to dial.
//!
//! A party stays connected to one relay, its *home*, which is drawn by its key. A peer is dialled
//! at its home, and at all the others if that takes long. A peer whose home has failed dials in the
//! same way, and so is found there even by those who have not heard of its new home.
//!
//! In iroh, 64 packets that wait for a dead relay hold up those for every other relay, and it goes
//! on sending there by itself. So the relays are checked whenever something is silent, and an
//! endpoint that has used a dead one is replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use iroh::{Endpoint, RelayUrl};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tracing::{info, warn};

use crate::hub::{Hub, lock};
use crate::relays::{self, Known};

/// A relay gets this much longer than a few times what the quickest takes. With the half second in which
/// silence is noticed, that is well under the five after which an elder is removed.
const CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
/// Bounds what silent peers cost the relays.
const CHECK_AT_MOST_EVERY: Duration = Duration::from_secs(1);
/// A home gets this long to take us. Where UDP is blocked, iroh waits 3 s before it tries TCP.
const REHOME_AFTER: Duration = Duration::from_secs(6);
/// Bounds what a relay that comes and goes can cost us.
const REPLACE_AT_MOST_EVERY: Duration = Duration::from_secs(10);

pub struct Lookout {
    relays: Known,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// Whether each answered when it was last checked.
    alive: BTreeMap<SocketAddrV4, bool>,
    /// Those that the endpoint has been told of.
    used: BTreeSet<SocketAddrV4>,
}

impl Lookout {
    pub fn new(relays: Known) -> Self {
        Self { relays, seen: Mutex::default() }
    }

    /// Something is silent, and a relay may be why.
    pub fn doubt(&self) {
        self.relays.doubts.send_replace(());
    }

    /// Where to dial a peer that says that it is at `home`, unless that is dead or not named.
    pub fn at_home(&self, home: Option<SocketAddrV4>) -> Option<RelayUrl> {
        let is_named = self.relays.list().iter().any(|relay| Some(relay.socket) == home);
        home.filter(|home| is_named && !self.is_dead(home)).map(|home| self.take(home))
    }

    /// Where to dial a peer that does not answer there.
    pub fn everywhere(&self) -> Vec<RelayUrl> {
        let mut list = self.relays.list();
        list.retain(|relay| lock(&self.seen).alive.get(&relay.socket) == Some(&true));
        list.iter().map(|relay| self.take(relay.socket)).collect()
    }

    fn is_dead(&self, socket: &SocketAddrV4) -> bool {
        lock(&self.seen).alive.get(socket) == Some(&false)
    }

    fn take(&self, socket: SocketAddrV4) -> RelayUrl {
        lock(&self.seen).used.insert(socket);
        self.relays.url(socket)
    }

    /// Gives a dead relay that the endpoint has used. If none answers, the fault may be our own.
    async fn check(&self, hub: &Hub) -> Option<SocketAddrV4> {
        let mut sockets = lock(&self.seen).used.clone();
        sockets.extend(self.relays.list().iter().map(|relay| relay.socket));
        let patience = CHECK_TIMEOUT + 4 * hub.dialler.usual();
        let ask = async |socket| hub.sources.answers(socket, patience).await.then_some(socket);
        let asked = FuturesUnordered::from_iter(sockets.iter().copied().map(ask));
        let (mut answering, began) = (asked.filter_map(std::future::ready), Instant::now());
        let mut next = answering.next().await;
        next?;
        // The first answer shows how slow we are now. Our dials have also waited for dead peers.
        let deadline = began + CHECK_TIMEOUT + 4 * began.elapsed();
        let mut alive = BTreeMap::from_iter(sockets.iter().map(|socket| (*socket, false)));
        while let Some(socket) = next {
            alive.insert(socket, true);
            lock(&self.seen).alive.insert(socket, true);
            next = timeout_at(deadline, answering.next()).await.ok().flatten();
        }
        let mut seen = lock(&self.seen);
        seen.alive = alive;
        seen.used.iter().copied().find(|used| seen.alive.get(used) == Some(&false))
    }

    /// Moves to the first live relay after `last`, or to the first of all.
    async fn settle(&self, endpoint: &Endpoint, home: &mut Home, last: Option<SocketAddrV4>) {
        let mut ranked = self.relays.ranked();
        ranked.retain(|socket| !self.is_dead(socket));
        let after = ranked.iter().skip_while(|socket| Some(**socket) != last).nth(1);
        let socket = after.or(ranked.first()).copied();
        let old = std::mem::replace(home, Home { socket, since: Instant::now() }).socket;
        if let Some(old) = old.filter(|_| old != socket) {
            endpoint.remove_relay(&self.relays.url(old)).await;
        }
        if let Some(socket) = socket {
            endpoint.insert_relay(self.take(socket), self.relays.config(socket).into()).await;
        }
    }
}

struct Home {
    socket: Option<SocketAddrV4>,
    /// When it was chosen, or last found connected.
    since: Instant,
}

/// Keeps each endpoint in turn at a live relay of the latest list, and away from dead ones.
pub async fn watch(hub: Arc<Hub>) {
    let mut not_before = Instant::now();
    loop {
        let bound = hub.socket.bound().await;
        let watched = bound.retired.run_until_cancelled(async {
            let dead = until_one_dies(&hub, &bound.endpoint, not_before).await;
            let handshake = hub.dialler.usual();
            warn!(relay = %dead, ?handshake, "a relay does not answer, so the others take its place");
            not_before = Instant::now() + REPLACE_AT_MOST_EVERY;
            hub.socket.spoiled.notify_one();
            std::future::pending::<()>().await;
        });
        watched.await;
        lock(&hub.lookout.seen).used.clear();
    }
}

async fn until_one_dies(hub: &Arc<Hub>, endpoint: &Endpoint, not_before: Instant) -> SocketAddrV4 {
    let (lookout, mut changes) = (&hub.lookout, hub.relays.changes());
    let mut doubts = hub.relays.doubts.subscribe();
    let mut home = Home { socket: None, since: Instant::now() };
    lookout.settle(endpoint, &mut home, None).await;
    loop {
        if let Some(dead) = lookout.check(hub).await {
            sleep_until(not_before).await;
            return dead;
        }
        // Nothing is checked while all is well.
        loop {
            let idle = if home.socket.is_some() { REHOME_AFTER } else { Duration::MAX };
            let doubted = async {
                sleep(CHECK_AT_MOST_EVERY).await;
                timeout(idle, doubts.changed()).await.is_ok()
            };
            let is_doubted = tokio::select! {
                is_doubted = doubted => is_doubted,
                _ = changes.changed() => {
                    info!(relays = ?hub.relays.ranked(), "the network has named other relays");
                    hub.connected().into_iter().for_each(|key| relays::swap(hub, key));
                    lookout.settle(endpoint, &mut home, None).await;
                    break;
                }
            };
            if relays::home(endpoint) == home.socket {
                home.since = Instant::now();
            } else if home.since.elapsed() >= REHOME_AFTER {
                let last = home.socket;
                lookout.settle(endpoint, &mut home, last).await;
                break;
            }
            if is_doubted {
                break;
            }
        }
    }
}
