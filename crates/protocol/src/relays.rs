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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::testing::{Cast, assert_tamper_proof, key};

    fn relays(ports: impl IntoIterator<Item = u16>) -> Vec<Relay> {
        let socket = |port| SocketAddrV4::new([8, 8, 8, 8].into(), port);
        ports
            .into_iter()
            .map(|port| Relay { socket: socket(port), key: PublicKey([1; 32]) })
            .collect()
    }

    #[test]
    fn a_list_is_refused_if_altered_no_later_or_not_from_this_networks_steward() {
        let (cast, steward) = (Cast::new(Params::default()), key("steward", 0));
        let network = &cast.network;
        let first = Relays::issue(network, &steward, None, relays([1, 2])).unwrap();
        let second = Relays::issue(network, &steward, Some(&first), relays([2, 3])).unwrap();
        assert_eq!(second.former, relays([1]));
        assert_tamper_proof(&second, |list| list.replaces(None, network));
        assert!(second.replaces(Some(&first), network));
        assert!(!second.replaces(Some(&second), network));
        assert!(!first.replaces(Some(&second), network));
        assert!(!second.replaces(None, &cast.other_network()));
        let own = Relays::issue(network, &key("node", 0), Some(&first), relays([4])).unwrap();
        assert!(!own.replaces(None, network) && !own.replaces(Some(&first), network));
    }

    #[test]
    fn a_list_that_is_too_long_is_neither_issued_nor_accepted() {
        let (network, steward) = (Cast::new(Params::default()).network, key("steward", 0));
        let issue = |list| Relays::issue(&network, &steward, None, list).map(drop);
        assert_eq!(issue(relays(0..5)), Ok(()));
        assert_eq!(issue(relays(0..6)), Err(BadRelays));
        assert_eq!(issue(relays([1, 1])), Err(BadRelays));
        for (listed, former, accepted) in [(5, 5, true), (6, 0, false), (0, 6, false)] {
            let (list, former) = (relays(0..listed), relays(0..former));
            let signature = network.sign(&steward, &Named(1, &list, &former));
            let signed = Relays { version: 1, list, former, signature };
            assert_eq!(signed.replaces(None, &network), accepted);
        }
    }
}
