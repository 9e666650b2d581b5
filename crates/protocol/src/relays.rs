//! The relays that a network names, for nodes that cannot be dialled directly.
//!
//! The steward signs the list. It travels in tickets and from party to party, outside the
//! history, and a higher version replaces a lower one.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};

use crate::codec::word;
use crate::crypto::Statement;
use crate::{Network, PublicKey, SecretKey, Signature};

/// One relay. Its key stands in for a domain name and a certificate authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// Where it listens, for TCP and for UDP.
    pub socket: SocketAddrV4,
    /// The key in its certificate.
    pub key: PublicKey,
}
word!(Relay, "relay");

/// The steward's word on which relays the network uses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relays {
    /// Counts from 1.
    pub version: u64,
    /// Empty if the network has given up its relays.
    pub list: Vec<Relay>,
    /// Those that only the list before had. Nobody stays there, but nodes that have yet to hear
    /// of this list can be dialled there. Otherwise it could never reach them.
    pub former: Vec<Relay>,
    signature: Signature,
}
word!(Relays, "relaylist");

/// A list that is too long, or names a socket twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("name at most {} relays, each at an address of its own", Relays::MOST)]
pub struct BadRelays;

#[derive(Serialize)]
struct Named<'a>(u64, &'a [Relay], &'a [Relay]);

impl Statement for Named<'_> {
    const PURPOSE: &'static str = "relays";
}

impl Relays {
    /// A dial that is late tries them all, and every invite carries them.
    pub const MOST: usize = 5;

    /// Signs the list that replaces `last`.
    pub fn issue(
        network: &Network,
        steward: &SecretKey,
        last: Option<&Self>,
        list: Vec<Relay>,
    ) -> Result<Self, BadRelays> {
        let sockets = BTreeSet::from_iter(list.iter().map(|relay| relay.socket));
        if list.len() > Self::MOST || sockets.len() < list.len() {
            return Err(BadRelays);
        }
        let version = last.map_or(1, |last| last.version.saturating_add(1));
        let mut former = last.map(|last| last.list.clone()).unwrap_or_default();
        former.retain(|relay| !sockets.contains(&relay.socket));
        let signature = network.sign(steward, &Named(version, &list, &former));
        Ok(Self { version, list, former, signature })
    }

    /// Whether it is later than `known`, and signed by this network's steward.
    pub fn replaces(&self, known: Option<&Self>, network: &Network) -> bool {
        let statement = Named(self.version, &self.list, &self.former);
        known.is_none_or(|known| known.version < self.version)
            && self.list.len().max(self.former.len()) <= Self::MOST
            && network.verify(&network.genesis().steward, &statement, &self.signature)
    }
}
