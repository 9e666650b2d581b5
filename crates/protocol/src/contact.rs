//! How to reach a node. Home addresses change, so this lives outside the history.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::crypto::Statement;
use crate::{Address, Network, PublicKey, Release, SecretKey, Signature, codec};

/// Where a node can be dialled.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// Its sockets.
    pub sockets: Vec<SocketAddr>,
    /// The relay that it stays connected to, which is one of the network's.
    pub relay: Option<SocketAddrV4>,
}

impl Reach {
    /// Whether it names no place to dial.
    pub fn is_empty(&self) -> bool {
        self.sockets.is_empty() && self.relay.is_none()
    }

    /// Whether it seems to be behind a router through which a hole can be punched: its relay has
    /// seen its packets come from a public address, and it has a private one too.
    pub fn is_behind_nat(&self) -> bool {
        let has = |public| self.ipv4().any(|ip| is_public(&ip) == public);
        self.relay.is_some() && has(true) && has(false)
    }

    /// Whether all that it sends will go through its relay, as no UDP of its own has got that far.
    pub fn is_relayed(&self) -> bool {
        let is_far = self.relay.is_some_and(|relay| is_public(relay.ip()));
        is_far && !self.ipv4().any(|ip| is_public(&ip))
    }

    fn ipv4(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.sockets.iter().filter_map(|socket| match socket.ip() {
            IpAddr::V4(ip) => Some(ip),
            IpAddr::V6(_) => None,
        })
    }
}

/// Whether `ip` is outside the ranges for homes, for providers' own NAT and for one machine.
pub fn is_public(ip: &Ipv4Addr) -> bool {
    let is_providers = matches!(ip.octets(), [100, 64..128, ..]);
    !(ip.is_private() || ip.is_loopback() || ip.is_link_local() || is_providers)
}

/// Whom to dial, and where. The transport checks the key, so a wrong reach only costs time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// Who.
    pub key: PublicKey,
    /// Where. When empty, only a connection that is already open will do.
    pub reach: Arc<Reach>,
}

/// A node's own signed word on where it is, and what it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Who and where.
    pub peer: Peer,
    /// A higher version replaces a lower one.
    pub version: u64,
    /// What it runs.
    pub release: Release,
    /// By `peer.key`.
    pub signature: Signature,
}

#[derive(Serialize)]
struct ReachableAt<'a>(&'a Peer, u64, Release);

impl Statement for ReachableAt<'_> {
    const PURPOSE: &'static str = "contact";
}

impl Contact {
    /// Room for a relay and half a dozen IPv6 sockets. Every member passes these on.
    pub const MAX_REACH_BYTES: usize = 256;

    /// Signs a record for a node that runs this program.
    pub fn new(network: &Network, key: &SecretKey, reach: Reach, version: u64) -> Self {
        Self::running(network, key, reach, version, Release::OWN)
    }

    /// The same for one that runs `release`.
    pub fn running(
        network: &Network,
        key: &SecretKey,
        reach: Reach,
        version: u64,
        release: Release,
    ) -> Self {
        let peer = Peer { key: key.public(), reach: Arc::new(reach) };
        let signature = network.sign(key, &ReachableAt(&peer, version, release));
        Self { peer, version, release, signature }
    }

    /// Of two contacts of one node, the greater replaces the other. A node that has forgotten a move
    /// signs a second contact with the same version. All must then agree on one, so that either the
    /// right one wins, or the node is shown the other and outbids it.
    pub(crate) fn rank(&self) -> (u64, Signature) {
        (self.version, self.signature)
    }

    /// Whether it is small enough and signed by the node that it describes.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> bool {
        codec::encoded_len(&self.peer.reach) <= Self::MAX_REACH_BYTES
            && network.verify(
                &self.peer.key,
                &ReachableAt(&self.peer, self.version, self.release),
                &self.signature,
            )
    }
}

/// A node that is said to be at an address. It is unproved, and good only for asking the way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Where in the address space.
    pub address: Address,
    /// Whom to dial.
    pub peer: Peer,
}

impl NodeInfo {
    /// How many one answer gives: a chunk's holders and spares, or a bucket and some to fall back on.
    pub const PER_ANSWER: usize = 7;

    /// That of a member, if `book` can dial it.
    pub(crate) fn to(address: Address, key: &PublicKey, book: &Book) -> Option<Self> {
        Some(Self { address, peer: book.get(key)?.peer.clone() })
    }

    /// As much of a peer's answer as is worth keeping.
    pub(crate) fn screen(nodes: impl IntoIterator<Item = Self>) -> impl Iterator<Item = Self> {
        let small = |node: &Self| codec::encoded_len(&node.peer.reach) <= Contact::MAX_REACH_BYTES;
        nodes.into_iter().take(Self::PER_ANSWER).filter(small)
    }
}

/// The newest verified contact of each node. Its owner decides who is worth keeping.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Book(BTreeMap<PublicKey, Contact>);

impl Book {
    /// Keeps `contact` if it is newer and authentic, and says whether it was.
    pub fn learn(&mut self, network: &Network, contact: Contact) -> bool {
        let newer = self.get(&contact.peer.key).is_none_or(|old| old.rank() < contact.rank());
        let good = newer && contact.verify(network);
        if good {
            self.0.insert(contact.peer.key, contact);
        }
        good
    }

    /// The contact of `key`, if known.
    pub fn get(&self, key: &PublicKey) -> Option<&Contact> {
        self.0.get(key)
    }

    /// The contact that has replaced `old`, if one is known.
    pub fn newer_than(&self, old: &Contact) -> Option<&Contact> {
        self.get(&old.peer.key).filter(|known| known.rank() > old.rank())
    }

    /// How to dial `key`; with an empty reach if it is not known.
    pub fn peer(&self, key: PublicKey) -> Peer {
        self.get(&key).map_or_else(|| Peer { key, reach: Arc::default() }, |c| c.peer.clone())
    }

    /// How many contacts it holds.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Every contact, in the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = &Contact> {
        self.0.values()
    }

    /// Forgets the nodes that `keep` rejects.
    pub fn retain(&mut self, mut keep: impl FnMut(&PublicKey) -> bool) {
        self.0.retain(|key, _| keep(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::testing::{Cast, assert_tamper_proof, key};

    /// Each socket takes six bytes.
    fn reach(sockets: usize) -> Reach {
        let socket = SocketAddrV4::new([8, 8, 8, 8].into(), 80);
        Reach { sockets: vec![socket.into(); sockets], relay: Some(socket) }
    }

    #[test]
    fn a_contact_is_refused_if_altered_too_large_or_from_another_network() {
        let cast = Cast::new(Params::default());
        let contact = |sockets| Contact::new(&cast.network, &key("node", 1), reach(sockets), 2);
        assert_tamper_proof(&contact(2), |contact| contact.verify(&cast.network));
        assert!(!contact(2).verify(&cast.other_network()));
        assert!(contact(41).verify(&cast.network));
        assert!(!contact(42).verify(&cast.network));
    }

    #[test]
    fn a_reach_shows_a_router_and_whether_udp_gets_through_it() {
        let kind = |ips: &[&str], relay: Option<&str>| {
            let sockets = ips.iter().map(|ip| SocketAddr::new(ip.parse().unwrap(), 1)).collect();
            let relay = relay.map(|ip| SocketAddrV4::new(ip.parse().unwrap(), 2));
            let reach = Reach { sockets, relay };
            (reach.is_behind_nat(), reach.is_relayed())
        };
        let relay = Some("9.9.9.9");
        assert_eq!(kind(&["8.8.8.8"], relay), (false, false));
        for inside in ["192.168.1.2", "100.64.0.1", "100.127.0.1", "169.254.0.1"] {
            assert_eq!(kind(&["8.8.8.8", inside], relay), (true, false));
            assert_eq!(kind(&[inside], relay), (false, true));
        }
        assert_eq!(kind(&["8.8.8.8", "192.168.1.2"], None), (false, false));
        // On a local network, private addresses can be dialled.
        assert_eq!(kind(&["127.0.0.1"], Some("127.0.0.1")), (false, false));
    }

    #[test]
    fn a_book_refuses_a_contact_that_is_forged_or_no_newer() {
        let (network, mut book) = (Cast::new(Params::default()).network, Book::default());
        let contact =
            |sockets, version| Contact::new(&network, &key("node", 1), reach(sockets), version);
        let forged = Contact { version: 9, ..contact(2, 1) };
        assert!(!book.learn(&network, forged.clone()));
        assert!(book.learn(&network, contact(1, 2)));
        let mut rivals = [contact(1, 2), contact(2, 2)];
        rivals.sort_by_key(|rival| rival.signature);
        let [loser, winner] = rivals;
        assert_eq!(book.learn(&network, winner.clone()), winner != contact(1, 2));
        for refused in [forged, contact(2, 1), loser, winner.clone()] {
            assert!(!book.learn(&network, refused));
            assert!(book.iter().eq([&winner]));
        }
        assert!(book.learn(&network, contact(2, 3)));
        assert_eq!(book.peer(key("node", 1).public()), contact(2, 3).peer);
        let newer = [2, 3, 4].map(|version| book.newer_than(&contact(2, version)));
        assert_eq!(newer, [Some(&contact(2, 3)), None, None]);
    }

    #[test]
    fn leads_that_are_too_many_or_too_large_are_dropped() {
        let peer = |sockets| Peer { key: PublicKey([1; 32]), reach: reach(sockets).into() };
        let info = |sockets| NodeInfo { address: Address([1; 32]), peer: peer(sockets) };
        assert_eq!(NodeInfo::screen(vec![info(1); 100]).count(), NodeInfo::PER_ANSWER);
        assert!(NodeInfo::screen([info(42), info(41)]).eq([info(41)]));
    }
}
