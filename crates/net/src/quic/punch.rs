//! Punching a hole in a home's router before the handshake, so that the connection begins direct.
//!
//! iroh shakes hands at the relay and punches afterwards, which takes four more round trips. A
//! reader's first stripes would all go through the relay by then, at the pace of TCP's slow start.
//!
//! So a client first sends a request through the relay: a first packet of QUIC whose protocol name is
//! the client's public socket. The node refuses that handshake, and sends a packet to the socket,
//! which opens its router. The real dial follows a little later, both directly and through the relay,
//! and the node answers whichever comes first. If no hole is open by then, iroh's way still works.
//!
//! Anyone can so make a node send two packets to any socket. Once connected, anyone could before.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use iroh::endpoint::Incoming;
use iroh::{Endpoint, EndpointAddr, EndpointId, RelayUrl};
use sectionstore_protocol::contact::is_public;
use tokio::time::timeout;

/// What the request's way through the relay may take longer than the direct one. That is at most the
/// client's round trip to the relay.
pub const HEAD_START: Duration = Duration::from_millis(35);
/// Ends before QUIC sends a first packet again, which would be too late to be of use.
const ONE_TRY: Duration = Duration::from_millis(250);
const REQUEST: &str = "sectionstore/punch/";

/// Where the relay sees our packets come from, once it has said so.
pub fn public_socket(endpoint: &Endpoint) -> Option<SocketAddrV4> {
    endpoint.addr().ip_addrs().find_map(|socket| match socket {
        SocketAddr::V4(socket) if is_public(socket.ip()) => Some(*socket),
        _ => None,
    })
}

/// Asks `node` to open its router for `ours`.
pub async fn request(endpoint: Endpoint, node: EndpointId, relay: RelayUrl, ours: SocketAddrV4) {
    let to = EndpointAddr::new(node).with_relay_url(relay);
    send_first_packet(&endpoint, to, &format!("{REQUEST}{ours}")).await;
}

/// The socket that `incoming` names, if it is such a request.
pub fn requested(incoming: &Incoming) -> Option<SocketAddrV4> {
    let name = incoming.decrypt()?.alpns()?.next()?.ok()?;
    str::from_utf8(&name).ok()?.strip_prefix(REQUEST)?.parse().ok()
}

/// Opens our router for `client` at `socket`.
pub async fn punch(endpoint: Endpoint, client: EndpointId, socket: SocketAddrV4) {
    let to = EndpointAddr::new(client).with_ip_addr(socket.into());
    send_first_packet(&endpoint, to, REQUEST).await;
}

/// iroh has no way to send a bare packet. Nobody speaks `protocol`, so this handshake always fails.
async fn send_first_packet(endpoint: &Endpoint, to: EndpointAddr, protocol: &str) {
    drop(timeout(ONE_TRY, endpoint.connect(to, protocol.as_bytes())).await);
}
