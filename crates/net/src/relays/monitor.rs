//! Which relays are alive, which one is our home, and at which to dial.
//!
//! A party stays connected to one relay, its *home*, which is drawn by its key. A peer is dialled
//! at its home, and at all the others if that takes long. A peer whose home has failed dials in the
//! same way, and so is found there even by those who have not heard of its new home.
//!
//! iroh goes on sending to a dead relay by itself, and a connection can take half a minute to leave it.
//! So the relays are checked whenever something is silent, and an endpoint that has used a dead one is
//! replaced. `journal/relays.md` has the figures without that.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use iroh::{Endpoint, RelayUrl};
use tokio::time::{Instant, timeout_at};

use super::KnownRelays;
use super::sources::Sources;
use crate::sync::lock;

/// A relay gets this much longer than a few times what the quickest takes. With the half second in which
/// silence is noticed, that is well under the five after which an elder is removed.
const CHECK_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct RelayMonitor {
    relays: KnownRelays,
    seen: Mutex<RelayChecks>,
}

#[derive(Default)]
struct RelayChecks {
    /// Whether each answered when it was last checked.
    alive: BTreeMap<SocketAddrV4, bool>,
    /// Those that the endpoint has been told of.
    used: BTreeSet<SocketAddrV4>,
}

impl RelayMonitor {
    pub fn new(relays: KnownRelays) -> Self {
        Self { relays, seen: Mutex::default() }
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

    /// The endpoint has been replaced, and the new one knows no relay.
    pub fn forget_used(&self) {
        lock(&self.seen).used.clear();
    }

    fn is_dead(&self, socket: &SocketAddrV4) -> bool {
        lock(&self.seen).alive.get(socket) == Some(&false)
    }

    fn take(&self, socket: SocketAddrV4) -> RelayUrl {
        lock(&self.seen).used.insert(socket);
        self.relays.url(socket)
    }

    /// Gives a dead relay that the endpoint has used. If none answers, the fault may be our own.
    /// `handshake` is what one has lately taken.
    pub async fn check(&self, sources: &Sources, handshake: Duration) -> Option<SocketAddrV4> {
        let mut sockets = lock(&self.seen).used.clone();
        sockets.extend(self.relays.list().iter().map(|relay| relay.socket));
        let patience = CHECK_TIMEOUT + 4 * handshake;
        let ask = async |socket| sources.answers(socket, patience).await.then_some(socket);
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
    pub async fn settle(&self, endpoint: &Endpoint, home: &mut Home, last: Option<SocketAddrV4>) {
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

/// The relay at which one endpoint is to be found.
pub struct Home {
    pub socket: Option<SocketAddrV4>,
    /// When it was chosen, or last found connected.
    pub since: Instant,
}
