//! Agreeing on the network and the protocol, in the TLS handshake (ALPN).
//!
//! Each side names every protocol from the first to its own, and they get the newest in common. A side
//! that no longer speaks that one closes the connection with [`TOO_OLD`]. It could fail the handshake
//! instead, but then the other side would not learn that it is the one to be upgraded.

use iroh::endpoint::{
    ConnectError, ConnectOptions, Connection, ConnectionError, QuicTransportConfig, VarInt,
};
use iroh::{Endpoint, EndpointAddr};
use sectionstore_protocol::release::FIRST_PROTOCOL;

use crate::config::Config;

/// Closes a connection to a party whose protocol we have dropped. This code never changes.
pub const TOO_OLD: VarInt = VarInt::from_u32(1);

/// The names of the protocols, newest first, which is the order in which the callee picks one.
pub fn names(config: &Config) -> Vec<Vec<u8>> {
    let protocols = (FIRST_PROTOCOL..=config.release.protocol).rev();
    let name = |protocol| format!("sectionstore/{protocol}/{}", config.network.id()).into_bytes();
    protocols.map(name).collect()
}

/// Dials `to`, and offers all of [`names`].
pub async fn connect(
    config: &Config,
    endpoint: &Endpoint,
    to: EndpointAddr,
    settings: QuicTransportConfig,
) -> Result<Connection, ConnectError> {
    let mut older = names(config);
    let newest = older.remove(0);
    let options =
        ConnectOptions::new().with_additional_alpns(older).with_transport_config(settings);
    Ok(endpoint.connect_with_opts(to, &newest, options).await?.await?)
}

/// The protocol that `connection` has agreed on.
pub fn protocol(connection: &Connection) -> Option<u32> {
    str::from_utf8(connection.alpn()).ok()?.split('/').nth(1)?.parse().ok()
}

/// Whether the peer has closed `connection` because we are too old for it.
pub fn was_too_old(connection: &Connection) -> bool {
    let reason = connection.close_reason();
    matches!(reason, Some(ConnectionError::ApplicationClosed(close)) if close.error_code == TOO_OLD)
}
