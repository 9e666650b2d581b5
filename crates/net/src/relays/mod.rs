//! The network's relays, as the newest notice names them.
//!
//! [`monitor`] knows which of them are alive, [`sources`] asks them where a relayed peer really
//! is, and [`pin`] trusts them for their keys.

pub mod monitor;
pub mod pin;
pub mod sources;

use std::net::{IpAddr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use iroh::{Endpoint, RelayConfig, RelayUrl, Watcher};
use iroh_relay::RelayQuicConfig;
use sectionstore_protocol::notice::{Credential, StewardNotice};
use sectionstore_protocol::relays::Relay;
use sectionstore_protocol::{Hash, Network, Notices, PublicKey};
use tokio::sync::watch;

use crate::config::Config;

/// The newest notices that this party has seen, and so its relays. Clones share them.
#[derive(Clone, Debug)]
pub struct KnownRelays {
    network: Network,
    key: PublicKey,
    /// From loopback, only loopback is dialled.
    local: bool,
    latest: watch::Sender<Notices>,
    /// Those that a node's section has adopted.
    adopted: watch::Sender<Notices>,
    /// Shared too, or a client's endpoints would each find out in turn.
    check_requests: watch::Sender<()>,
    has_announced: Arc<AtomicBool>,
}

impl KnownRelays {
    pub fn new(config: &Config) -> Self {
        let (network, local) = (config.network.clone(), config.listen.ip().is_loopback());
        let (latest, adopted, check_requests, has_announced) = Default::default();
        let known = Self {
            network,
            key: config.key.public(),
            local,
            latest,
            adopted,
            check_requests,
            has_announced,
        };
        known.learn(&config.notices);
        known
    }

    pub fn latest(&self) -> Notices {
        self.latest.borrow().clone()
    }

    pub fn has_revoked(&self, credential: Credential) -> bool {
        self.latest.borrow().has_revoked(credential)
    }

    /// Keeps what is later and authentic in `notices`, and says whether there was any.
    pub fn learn(&self, notices: &Notices) -> bool {
        let adopted = self.adopted();
        self.latest.send_if_modified(|latest| latest.merge_under(&self.network, notices, &adopted))
    }

    /// The same for notices whose lists nobody else may have.
    pub fn announce(&self, notices: &Notices) {
        self.has_announced.store(true, Ordering::SeqCst);
        self.learn(notices);
    }

    pub fn has_announced(&self) -> bool {
        self.has_announced.load(Ordering::SeqCst)
    }

    pub fn adopted(&self) -> Notices {
        self.adopted.borrow().clone()
    }

    pub fn set_adopted(&self, adopted: &Notices) {
        if self.adopted.send_replace(adopted.clone()).versions() != adopted.versions() {
            // There may be pieces to fetch.
            self.latest.send_modify(|_| {});
        }
    }

    /// Those at which peers may be dialled.
    pub fn list(&self) -> Vec<Relay> {
        self.usable(|notice| [&notice.relays[..], &notice.former_relays].concat())
    }

    fn usable(&self, pick: impl FnOnce(&StewardNotice) -> Vec<Relay>) -> Vec<Relay> {
        let mut list = pick(self.latest.borrow().steward());
        list.retain(|relay| !self.local || relay.socket.ip().is_loopback());
        list
    }

    /// Those that may be our home, in the order in which we try them. Each key has its own.
    pub fn ranked(&self) -> Vec<SocketAddrV4> {
        let named = self.usable(|notice| notice.relays.clone());
        let mut sockets = Vec::from_iter(named.iter().map(|relay| relay.socket));
        sockets.sort_by_cached_key(|socket| Hash::of("home", &(self.key, socket)));
        sockets
    }

    /// Wakes when there is a later notice, or another piece of a list.
    pub fn changes(&self) -> watch::Receiver<Notices> {
        self.latest.subscribe()
    }

    /// Something is silent, and a relay may be why.
    pub fn request_check(&self) {
        self.check_requests.send_replace(());
    }

    /// Wakes at each such request.
    pub fn check_requests(&self) -> watch::Receiver<()> {
        self.check_requests.subscribe()
    }

    /// Names the network too, as a relay serves only its own. iroh keeps nothing of a URL but its path,
    /// and sends a token only to relays that it may choose as our home.
    pub fn url(&self, socket: SocketAddrV4) -> RelayUrl {
        let url = format!("https://{socket}/{}/", self.network.id());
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
