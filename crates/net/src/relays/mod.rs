//! The network's relays: which they are, and how news of them spreads.
//!
//! A party that has a list swaps it with each node that it dials, and with all that it is connected
//! to when it learns a later one. So one use of a new ticket brings its list to the whole network.
//!
//! The [`lookout`] knows which of them are alive, [`sources`] asks them where a relayed peer really
//! is, and [`pin`] trusts them for their keys.

pub mod lookout;
pub mod pin;
pub mod sources;

use std::net::{IpAddr, SocketAddrV4};

use iroh::{Endpoint, RelayConfig, RelayUrl, Watcher};
use iroh_relay::RelayQuicConfig;
use sectionstore_protocol::relays::{Relay, Relays};
use sectionstore_protocol::{Hash, Network, PublicKey};
use tokio::sync::watch;

use crate::config::Config;

/// The latest list that this party has seen. Clones share it.
#[derive(Clone, Debug)]
pub struct Known {
    network: Network,
    key: PublicKey,
    /// From loopback, only loopback is dialled.
    local: bool,
    latest: watch::Sender<Option<Relays>>,
    /// Shared too, or a client's endpoints would each find out in turn.
    doubts: watch::Sender<()>,
}

impl Known {
    pub fn new(config: &Config) -> Self {
        let (network, local) = (config.network.clone(), config.listen.ip().is_loopback());
        let (latest, doubts) = Default::default();
        let known = Self { network, key: config.key.public(), local, latest, doubts };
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
    pub fn ranked(&self) -> Vec<SocketAddrV4> {
        let named = self.usable(|relays| relays.list.clone());
        let mut sockets = Vec::from_iter(named.iter().map(|relay| relay.socket));
        sockets.sort_by_cached_key(|socket| Hash::of("home", &(self.key, socket)));
        sockets
    }

    /// Wakes when there is a later list.
    pub fn changes(&self) -> watch::Receiver<Option<Relays>> {
        self.latest.subscribe()
    }

    /// Something is silent, and a relay may be why.
    pub fn doubt(&self) {
        self.doubts.send_replace(());
    }

    /// Wakes at each such doubt.
    pub fn doubts(&self) -> watch::Receiver<()> {
        self.doubts.subscribe()
    }

    /// Names the network too, as a relay serves only its own.
    pub fn url(&self, socket: SocketAddrV4) -> RelayUrl {
        let url = format!("https://{socket}/?token={}", self.network.id());
        url.parse().expect("a socket makes a URL")
    }

    pub fn config(&self, socket: SocketAddrV4) -> RelayConfig {
        RelayConfig::new(self.url(socket), Some(RelayQuicConfig::new(socket.port())))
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
