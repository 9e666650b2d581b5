//! Who knocks at whose port, so that a node learns if new callers cannot reach it. The driver sends the packets.

use std::net::SocketAddr;

use super::Node;
use crate::Peer;
use crate::io::Origin;
use crate::wire::Refusal;

/// The first protocol whose nodes knock.
const KNOCKS_FROM: u32 = 6;

impl Node {
    /// The other adults who can be asked, from the node's own place on, so that all have their share of that.
    pub fn knockers(&self) -> Vec<Peer> {
        let (own, book) = (self.chain.address, self.chain.resolver.book());
        let mut adults = Vec::from_iter(self.chain.section.adults().filter(|(at, _)| **at != own));
        adults.sort_by_key(|(at, _)| **at < own);
        let contacts = adults.into_iter().filter_map(|(_, adult)| book.get(&adult.key));
        contacts.filter(|it| it.release.protocol >= KNOCKS_FROM).map(|it| it.peer.clone()).collect()
    }

    /// Where to knock for `asker`. A member can sign any socket, so it must also be at the address from which the
    /// request has come. With relays that address may be hearsay, and nobody needs a knock.
    pub fn socket_to_knock_at(&self, asker: &Origin) -> Result<SocketAddr, Refusal> {
        if self.chain.section.member_with(&asker.key).is_none() {
            return Err(Refusal::Stranger);
        } else if !self.chain.notices.steward().relays.is_empty() {
            return Err(Refusal::NotResponsible);
        }
        let (signed, ip) = (self.chain.resolver.book().peer(asker.key), asker.ip);
        let is_its_own = |socket: &&SocketAddr| Some(socket.ip()) == ip.map(|ip| ip.to_canonical());
        signed.reach.sockets.iter().find(is_its_own).copied().ok_or(Refusal::Nonsense)
    }
}
