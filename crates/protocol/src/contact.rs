//! How to reach a node. Home addresses change, so this lives outside the history.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::crypto::Statement;
use crate::{Address, Network, PublicKey, SecretKey, Signature, codec};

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
}

/// Whom to dial, and where. The transport checks the key, so a wrong reach only costs time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// Who.
    pub key: PublicKey,
    /// Where. When empty, only a connection that is already open will do.
    pub reach: Arc<Reach>,
}

/// A node's own signed word on where it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Who and where.
    pub peer: Peer,
    /// A higher version replaces a lower one.
    pub version: u64,
    /// By `peer.key`.
    pub signature: Signature,
}

#[derive(Serialize)]
struct ReachableAt<'a>(&'a Peer, u64);

impl Statement for ReachableAt<'_> {
    const PURPOSE: &'static str = "contact";
}

impl Contact {
    /// Room for a relay and half a dozen IPv6 sockets. Every member passes these on.
    pub const MAX_REACH_BYTES: usize = 256;

    /// Signs a record.
    pub fn new(network: &Network, key: &SecretKey, reach: Reach, version: u64) -> Self {
        let peer = Peer { key: key.public(), reach: Arc::new(reach) };
        Self { signature: network.sign(key, &ReachableAt(&peer, version)), peer, version }
    }

    /// Whether it is small enough and signed by the node that it describes.
    pub fn verify(&self, network: &Network) -> bool {
        codec::encoded_len(&self.peer.reach) <= Self::MAX_REACH_BYTES
            && network.verify(
                &self.peer.key,
                &ReachableAt(&self.peer, self.version),
                &self.signature,
            )
    }
}

/// A node that is said to be at an address. It is unproved, and good only for asking the way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    /// Where in the address space.
    pub address: Address,
    /// Whom to dial.
    pub peer: Peer,
}

impl Lead {
    /// How many one answer gives: a chunk's holders and spares, or a bucket and some to fall back on.
    pub const PER_ANSWER: usize = 7;

    /// The lead to a member, if `book` can dial it.
    pub(crate) fn to(address: Address, key: &PublicKey, book: &Book) -> Option<Self> {
        Some(Self { address, peer: book.get(key)?.peer.clone() })
    }

    /// As much of a peer's answer as is worth keeping.
    pub(crate) fn screen(leads: impl IntoIterator<Item = Self>) -> impl Iterator<Item = Self> {
        let small = |lead: &Self| codec::encoded_len(&lead.peer.reach) <= Contact::MAX_REACH_BYTES;
        leads.into_iter().take(Self::PER_ANSWER).filter(small)
    }
}

/// The newest verified contact of each node. Its owner decides who is worth keeping.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Book(BTreeMap<PublicKey, Contact>);

impl Book {
    /// Keeps `contact` if it is newer and authentic, and says whether it was.
    pub fn learn(&mut self, network: &Network, contact: Contact) -> bool {
        let newer = self.get(&contact.peer.key).is_none_or(|old| old.version < contact.version);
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
        self.get(&old.peer.key).filter(|known| known.version > old.version)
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
