//! Where a node listens, and where it tells others to dial it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use sectionstore_net::{self as net, BindError, Meter, Transport, listen_near};
use sectionstore_protocol::contact::is_public;
use sectionstore_protocol::{Notices, Peer, Reach};
use sectionstore_store::Store;
use tracing::warn;

use crate::Config;

/// More would not fit a contact.
const MAX_SOCKETS: usize = 6;

/// Where the node is to listen.
pub fn listen(config: &Config, store: &Store) -> SocketAddr {
    config.listen.unwrap_or_else(|| listen_near(&store.identity.invite.ticket.peers))
}

/// Binds the port that was asked for; or else the `remembered` one, or any.
pub async fn bind(
    config: &Config,
    store: &Store,
    remembered: Option<u16>,
    stored: &Notices,
    ([upload, download], meter): ([Option<u64>; 2], &Meter),
) -> Result<Transport, BindError> {
    let Store { network, identity, .. } = store;
    let listen = listen(config, store);
    let notices = Notices::newest(network, [stored, &identity.invite.ticket.notices]);
    let at = |port| {
        let mut listen = listen;
        listen.set_port(port);
        Transport::bind(net::Config {
            notices: notices.clone(),
            map_port: config.map_port,
            upload,
            download,
            meter: meter.clone(),
            ..net::Config::node(network.clone(), identity.key.clone(), listen)
        })
    };
    if let Some(port) = remembered.filter(|_| listen.port() == 0) {
        match at(port).await {
            Ok(transport) => return Ok(transport),
            Err(error) => warn!("moving to a new port: {error}"),
        }
    }
    at(listen.port()).await
}

/// Where others, such as `peers`, should dial the node.
pub fn reach(transport: &Transport, advertise: &[SocketAddr], peers: &[Peer]) -> Reach {
    let mut sockets = advertise.to_vec();
    if sockets.is_empty() {
        sockets = transport.sockets();
        let routed = if sockets.len() > MAX_SOCKETS { sources_towards(peers) } else { Vec::new() };
        sort_by_reach(&mut sockets, &routed);
    }
    sockets.truncate(MAX_SOCKETS);
    for socket in sockets.iter_mut().filter(|socket| socket.port() == 0) {
        socket.set_port(transport.port());
    }
    Reach { sockets, relay: transport.relay() }
}

/// Puts the most reachable first, as a machine may have many bridges and temporary addresses. Only the
/// `routed` addresses tell the one of a local network from those of its containers.
fn sort_by_reach(sockets: &mut [SocketAddr], routed: &[IpAddr]) {
    sockets.sort_by_key(|socket| {
        let is_own_network = |ip: Ipv6Addr| ip.is_unique_local() || ip.is_unicast_link_local();
        let kind = match socket.ip() {
            IpAddr::V4(ip) if is_public(&ip) => 0,
            IpAddr::V6(ip) if !is_own_network(ip) && !ip.is_loopback() => 1,
            _ => 2,
        };
        (!routed.contains(&socket.ip()), kind)
    });
}

/// The addresses from which this machine would send to `peers` and their relays. Nothing is sent.
fn sources_towards(peers: &[Peer]) -> Vec<IpAddr> {
    let source = |to: SocketAddr| {
        let any = if to.is_ipv4() {
            IpAddr::from(Ipv4Addr::UNSPECIFIED)
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let socket = UdpSocket::bind((any, 0)).ok()?;
        socket.connect(to).and_then(|()| socket.local_addr()).ok().map(|own| own.ip())
    };
    // A peer names its most reachable socket first, and its bridges may lie in the same ranges as ours.
    let first = peers.iter().flat_map(|peer| {
        peer.reach
            .sockets
            .first()
            .copied()
            .into_iter()
            .chain(peer.reach.relay.map(SocketAddr::from))
    });
    first.filter_map(source).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named(all: &[String], routed: &[&str]) -> Vec<String> {
        let mut sockets =
            Vec::from_iter(all.iter().map(|ip| SocketAddr::new(ip.parse().unwrap(), 1)));
        sockets.sort();
        sort_by_reach(&mut sockets, &Vec::from_iter(routed.iter().map(|ip| ip.parse().unwrap())));
        sockets.iter().take(MAX_SOCKETS).map(|socket| socket.ip().to_string()).collect()
    }

    #[test]
    fn neither_bridges_nor_temporary_addresses_hide_one_that_can_be_dialled() {
        let mut all = Vec::from_iter((17..27).map(|net| format!("172.{net}.0.1")));
        all.extend(["198.51.100.2", "192.168.1.5", "2001:db8::ff"].map(String::from));
        assert_eq!(named(&all, &[])[..2], ["198.51.100.2", "2001:db8::ff"]);
        all.extend((1..9).flat_map(|host| [format!("2001:db8::{host}"), format!("fd00::{host}")]));
        assert_eq!(
            named(&all, &["192.168.1.5", "2001:db8::ff"])[..3],
            ["2001:db8::ff", "192.168.1.5", "198.51.100.2"]
        );
    }

    #[test]
    fn the_source_towards_a_peer_is_found() {
        let reach = Reach { sockets: vec![(Ipv4Addr::LOCALHOST, 9).into()], relay: None };
        let peer = Peer { key: sectionstore_protocol::PublicKey([1; 32]), reach: reach.into() };
        assert_eq!(sources_towards(&[peer]), [Ipv4Addr::LOCALHOST]);
    }
}
