//! The network's relays: which they are, how news of them spreads, and which of them to dial.
//!
//! A party that has a list swaps it with each node that it dials, and with all that it is connected
//! to when it learns a later one. So one use of a new ticket brings its list to the whole network.
//!
//! A party stays connected to one relay, its *home*, which is drawn by its key, and moves on to the
//! next when that fails. A peer is dialled at its home, and at all the others if that takes long. A
//! peer whose home has failed dials in the same way, and so is found there before it has a new home.

use std::net::{IpAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use iroh::{Endpoint, RelayConfig, RelayMap, RelayUrl, Watcher};
use iroh_relay::RelayQuicConfig;
use sectionstore_protocol::relays::{Relay, Relays};
use sectionstore_protocol::wire::{Call, Reply, Request, Response};
use sectionstore_protocol::{Hash, Network, Peer, PublicKey};
use tokio::sync::watch;
use tokio::time::timeout;
use tracing::{debug, info};

use crate::hub::Hub;
use crate::{Config, outbound};

/// A lost swap is made up for by the next connection's.
const SWAP_TIMEOUT: Duration = Duration::from_secs(10);
/// A home gets this long to answer. Where UDP is blocked, iroh waits 3 s before it tries TCP.
const REHOME_AFTER: Duration = Duration::from_secs(6);

/// The latest list that this party has seen. Clones share it.
#[derive(Clone, Debug)]
pub struct Known {
    network: Network,
    key: PublicKey,
    /// From loopback, only loopback is dialled.
    local: bool,
    latest: watch::Sender<Option<Relays>>,
}

impl Known {
    pub fn new(config: &Config) -> Self {
        let (network, local) = (config.network.clone(), config.listen.ip().is_loopback());
        let known =
            Self { network, key: config.key.public(), local, latest: watch::Sender::new(None) };
        for relays in &config.relays {
            known.learn(Some(relays.clone()));
        }
        known
    }

    pub fn latest(&self) -> Option<Relays> {
        self.latest.borrow().clone()
    }

    /// Keeps `relays` if they are later and authentic.
    pub fn learn(&self, relays: Option<Relays>) {
        self.latest.send_if_modified(|latest| {
            let later = relays.filter(|relays| relays.replaces(latest.as_ref(), &self.network));
            later.map(|later| *latest = Some(later)).is_some()
        });
    }

    /// Those at which peers may be dialled.
    pub fn list(&self) -> Vec<Relay> {
        self.usable(|relays| [&relays.list[..], &relays.former].concat())
    }

    fn usable(&self, pick: impl FnOnce(&Relays) -> Vec<Relay>) -> Vec<Relay> {
        let mut list = self.latest.borrow().as_ref().map(pick).unwrap_or_default();
        list.retain(|relay| !self.local || relay.socket.ip().is_loopback());
        list
    }

    /// Those that may be our home, in the order in which we try them. Each key has its own.
    fn ranked(&self) -> Vec<Relay> {
        let mut list = self.usable(|relays| relays.list.clone());
        list.sort_by_cached_key(|relay| Hash::of("home", &(self.key, relay.socket)));
        list
    }

    /// The home to start with.
    pub fn first_home(&self) -> RelayMap {
        self.ranked().first().map(|relay| self.config(relay)).into_iter().collect()
    }

    /// Names the network too, as a relay serves only its own.
    pub fn url(&self, socket: SocketAddrV4) -> RelayUrl {
        let url = format!("https://{socket}/?token={}", self.network.id());
        url.parse().expect("a socket makes a URL")
    }

    fn config(&self, relay: &Relay) -> RelayConfig {
        RelayConfig::new(self.url(relay.socket), Some(RelayQuicConfig::new(relay.socket.port())))
    }
}

pub fn socket(url: &RelayUrl) -> Option<SocketAddrV4> {
    let IpAddr::V4(ip) = url.host_str()?.parse().ok()? else { return None };
    Some(SocketAddrV4::new(ip, url.port_or_known_default()?))
}

/// The endpoint's home, while it is connected there.
pub fn home(endpoint: &Endpoint) -> Option<SocketAddrV4> {
    let homes = endpoint.home_relay_status().get();
    homes.iter().filter(|home| home.is_connected()).find_map(|home| socket(home.url()))
}

/// Shows our list to the node `key` on an open connection, and learns its own.
pub fn swap(hub: &Arc<Hub>, key: PublicKey) {
    let call = Call { known: Default::default(), request: Request::Relays(hub.relays.latest()) };
    let (to, known) = (Peer { key, reach: Arc::default() }, hub.relays.clone());
    let called = outbound::call(hub.clone(), to, call, SWAP_TIMEOUT);
    hub.spawn(hub.notes.track_future(async move {
        match called.await {
            Ok(Reply { response: Response::Relays(theirs), .. }) => known.learn(theirs),
            other => debug!(peer = ?key, "no list of relays came back: {other:?}"),
        }
    }));
}

/// Keeps the endpoint at one of the latest list's relays.
pub async fn follow(hub: Arc<Hub>) {
    let (known, mut changes) = (&hub.relays, hub.relays.latest.subscribe());
    let mut chosen = known.ranked().first().copied();
    loop {
        let patience = if chosen.is_some() { REHOME_AFTER } else { Duration::MAX };
        let changed = timeout(patience, changes.changed()).await.is_ok();
        let (endpoint, ranked) = (hub.socket.bound().await.endpoint, known.ranked());
        let next = if changed {
            let sockets = Vec::from_iter(ranked.iter().map(|relay| relay.socket));
            info!(relays = ?sockets, "the network has named other relays");
            hub.nodes().into_iter().for_each(|key| swap(&hub, key));
            ranked.first()
        } else if home(&endpoint).is_none() {
            ranked.iter().skip_while(|relay| Some(**relay) != chosen).nth(1).or(ranked.first())
        } else {
            continue;
        };
        // An endpoint that was replaced has started at the first again.
        for old in ranked.first().into_iter().chain(&chosen).filter(|old| Some(*old) != next) {
            endpoint.remove_relay(&known.url(old.socket)).await;
        }
        if let Some(config) = next.map(|relay| known.config(relay)) {
            endpoint.insert_relay(config.url.clone(), config.into()).await;
        }
        chosen = next.copied();
    }
}
