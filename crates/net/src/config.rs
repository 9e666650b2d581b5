//! What a transport is made from.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use sectionstore_protocol::{Network, Notices, Peer, Release, SecretKey};

use crate::meter::Meter;
use crate::pass::{Publishing, Reading};

/// iroh's tables hold 114,688 keys in 12 MiB, and then double. One source needs 95 minutes for it.
const HANDSHAKES_PER_ENDPOINT: usize = 100_000;

/// What a party does on the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartyRole {
    /// It is dialled and asked by anyone, so it gives each peer little memory.
    Node,
    /// It only asks. It keeps its connections warm for longer, with wide windows.
    Client,
}

/// Whether a client is scanning every section. It then keeps no new connection for later, as
/// connections to all elders would take 500 MB. Clones share the answer.
#[derive(Clone, Debug, Default)]
pub struct Scanning(Arc<AtomicUsize>);

struct ScanGuard(Scanning);

impl Drop for ScanGuard {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

impl Scanning {
    /// It is, until the result is dropped.
    pub fn begin(&self) -> impl Send + use<> {
        self.0.fetch_add(1, Relaxed);
        ScanGuard(self.clone())
    }

    pub(crate) fn is_on(&self) -> bool {
        self.0.load(Relaxed) > 0
    }
}

/// The settings of a [`Transport`](crate::Transport).
#[derive(Clone, Debug)]
pub struct Config {
    /// Only parties of this network are talked to.
    pub network: Network,
    /// Who we are.
    pub key: SecretKey,
    /// Which protocols we speak. That is [`Release::OWN`], but in tests.
    pub release: Release,
    /// What we do.
    pub role: PartyRole,
    /// The socket to bind. `[::]` means IPv4 as well. From loopback, only loopback is dialled.
    pub listen: SocketAddr,
    /// The notices that we have seen. Only what is authentic counts.
    pub notices: Notices,
    /// Whether to fetch the lists that notices name. A reader that stops after one file has no use for them.
    pub fetches_lists: bool,
    /// Whether to give others the notices that they lack. A steward first looks at what that would undo.
    pub spreads_notices: bool,
    /// Whether to ask the home's router to forward the port, by UPnP, PCP or NAT-PMP.
    pub map_port: bool,
    /// Bytes sent each second, or no limit.
    pub upload: Option<u64>,
    /// Bytes received each second, or no limit.
    pub download: Option<u64>,
    /// Counts the month's traffic, and may limit it.
    pub meter: Meter,
    /// After accepting this many, we pause for about a second to forget the keys that we have seen.
    pub handshakes: usize,
    /// For a client.
    pub scanning: Scanning,
    /// For a client that uploads.
    pub publishing: Publishing,
    /// For a gateway.
    pub reading: Reading,
}

impl Config {
    /// A node without limits.
    pub fn node(network: Network, key: SecretKey, listen: SocketAddr) -> Self {
        let handshakes = HANDSHAKES_PER_ENDPOINT;
        Self {
            network,
            key,
            release: Release::OWN,
            role: PartyRole::Node,
            listen,
            notices: Notices::default(),
            fetches_lists: true,
            spreads_notices: true,
            map_port: false,
            upload: None,
            download: None,
            meter: Meter::default(),
            handshakes,
            scanning: Scanning::default(),
            publishing: Publishing::default(),
            reading: Reading::default(),
        }
    }

    /// A client without limits, which listens where it can reach `peers`.
    pub fn client(network: Network, key: SecretKey, peers: &[Peer]) -> Self {
        Self {
            role: PartyRole::Client,
            fetches_lists: false,
            ..Self::node(network, key, listen_near(peers))
        }
    }
}

/// Any port on loopback if that is where all of `peers` are, or else on every interface.
pub fn listen_near(peers: &[Peer]) -> SocketAddr {
    let mut sockets = peers.iter().flat_map(|peer| &peer.reach.sockets);
    if !sockets.clone().all(|socket| socket.ip().is_loopback()) {
        (Ipv6Addr::UNSPECIFIED, 0).into()
    } else if sockets.any(SocketAddr::is_ipv6) {
        (Ipv6Addr::LOCALHOST, 0).into()
    } else {
        (Ipv4Addr::LOCALHOST, 0).into()
    }
}
