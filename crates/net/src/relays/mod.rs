//! The network's relays, as the newest notice names them.
//!
//! [`monitor`] knows which of them are alive, [`sources`] asks them where a relayed peer really
//! is, and [`pin`] trusts them for their keys.

pub mod monitor;
pub mod pin;
pub mod sources;

use std::net::{IpAddr, SocketAddrV4};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use iroh::{Endpoint, RelayConfig, RelayUrl, Watcher};
use iroh_relay::RelayQuicConfig;
use sectionstore_protocol::notice::{Credential, StewardNotice};
use sectionstore_protocol::relays::Relay;
use sectionstore_protocol::{Hash, Network, Notices, PublicKey};
use tokio::sync::watch;

use crate::config::Config;
use crate::sync::lock;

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
    /// The last notices that were offered, with their lists so far. Only the pieces ever leave this.
    offered: Arc<Mutex<Notices>>,
    /// The last peer that has shown that it has a piece which is missing here.
    source: watch::Sender<Option<PublicKey>>,
    holds_back: Arc<AtomicBool>,
}

impl KnownRelays {
    pub fn new(config: &Config) -> Self {
        let (network, local) = (config.network.clone(), config.listen.ip().is_loopback());
        let (latest, adopted, check_requests, offered, source, holds_back) = Default::default();
        let known = Self {
            network,
            key: config.key.public(),
            local,
            latest,
            adopted,
            check_requests,
            offered,
            source,
            holds_back,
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
        let (adopted, mut offered) = (self.adopted(), lock(&self.offered));
        self.latest.send_if_modified(|latest| {
            let is_news = latest.merge_under(&self.network, notices, &adopted);
            if is_news {
                latest.merge_under(&self.network, &offered.pieces_alone(), &adopted);
                if !offered.versions().is_ahead_of(latest.versions()) {
                    *offered = Notices::default();
                }
            }
            is_news
        })
    }

    /// Keeps the pieces that come with `notices` until those are [learnt](Self::learn), and gives what
    /// would be missing then.
    pub fn gather(&self, notices: &Notices) -> Vec<Hash> {
        let lacks = {
            let (mut offered, mut next) = (lock(&self.offered), self.latest());
            let before = next.versions();
            next.merge(&self.network, notices);
            if next.versions() != before {
                next.merge(&self.network, &offered.pieces_alone());
                offered.clone_from(&next);
            }
            next.lacks(&Notices::default())
        };
        // Another node may have passed the notices on meanwhile.
        self.learn(&notices.pieces_alone());
        lacks
    }

    /// While this is set, notices go only to those peers to whom they are handed with their lists.
    pub fn hold_back(&self, holds_back: bool) {
        self.holds_back.store(holds_back, Ordering::SeqCst);
    }

    pub fn holds_back(&self) -> bool {
        self.holds_back.load(Ordering::SeqCst)
    }

    /// `peer` seems to have a piece that is missing here.
    pub fn suggest_source(&self, peer: PublicKey) {
        self.source.send_replace(Some(peer));
    }

    /// Wakes at each such suggestion.
    pub fn suggested_sources(&self) -> watch::Receiver<Option<PublicKey>> {
        self.source.subscribe()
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
