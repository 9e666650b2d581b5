//! Where a node listens, and where it tells others to dial it.

use std::net::SocketAddr;

use sectionstore_net::{self as net, BindError, Meter, Transport, listen_near};
use sectionstore_protocol::{Notices, Reach};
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

/// Where others should dial the node.
pub fn reach(transport: &Transport, advertise: &[SocketAddr]) -> Reach {
    let mut sockets = if advertise.is_empty() { transport.sockets() } else { advertise.to_vec() };
    sockets.truncate(MAX_SOCKETS);
    for socket in sockets.iter_mut().filter(|socket| socket.port() == 0) {
        socket.set_port(transport.port());
    }
    Reach { sockets, relay: transport.relay() }
}
