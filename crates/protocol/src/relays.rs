//! A relay, where nodes that cannot be dialled directly are found. The steward's notice names them.

use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};

use crate::PublicKey;
use crate::codec::word;

/// One relay. Its key stands in for a domain name and a certificate authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// Where it listens, for TCP and for UDP.
    pub socket: SocketAddrV4,
    /// The key in its certificate.
    pub key: PublicKey,
}
word!(Relay, "relay");

impl Relay {
    /// How many a network may name. A dial that is late tries them all, and every invite has them.
    pub const MOST: usize = 5;
}
