//! The transport: it carries the [`NetOp`](sectionstore_protocol::io::NetOp)s of a node or a
//! client over QUIC. No other crate knows of iroh, but for the relay.
//!
//! A driver gives a [`Transport`] every operation that its state machine wants done, and gives
//! the machine everything [`Incoming`].
//!
//! - A party's key is its identity on the transport. Parties of different networks or wire
//!   versions fail the handshake.
//! - A call is one bidirectional stream and a note one unidirectional stream. Two parties share
//!   one connection, whoever dialled it.
//! - Within one machine or local network, chunk bytes go over TCP.
//! - A message whose connection turns out to be dead is sent again on a new one, so it may
//!   arrive twice.
//! - All that a peer can make us hold has a bound. A request for which there is no room is
//!   answered with `Refusal::Busy`, and never reaches the machine.
//! - Strangers share their part by source address, so a flood mostly crowds out itself.
//! - Packets go only to peers: to the sockets in their `Reach`, to those that they name once
//!   connected, and to the relays that the network names. No public service is contacted.
//! - A connection that begins at a relay becomes direct if a hole can be punched.

mod config;
mod congestion;
mod dialler;
mod door;
mod endpoint;
mod fault;
mod frame;
mod gauge;
mod handshake;
mod hub;
mod inbound;
mod lane;
mod link;
mod lookout;
mod outbound;
mod pacer;
mod pin;
mod relays;
mod room;
mod socket;
mod sources;
mod stats;
mod stream;
mod tail;
mod transport;

pub use config::{Config, Role, listen_near};
pub use endpoint::BindError;
pub use stats::{Stats, Tally};
pub use transport::{Incoming, Transport};
