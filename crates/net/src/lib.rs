//! The transport: it carries the [`NetOp`](sectionstore_protocol::io::NetOp)s of a node or a
//! client over QUIC. No other crate knows of iroh, but for the relay.
//!
//! A driver gives a [`Transport`] every operation that its state machine wants done, and gives
//! the machine everything [`Incoming`].
//!
//! - A party's key is its identity on the transport. Parties of different networks fail the
//!   handshake, and the others use the newest protocol that both speak.
//! - A call is one bidirectional stream and a note one unidirectional stream. Two parties share
//!   one connection, whoever dialled it.
//! - A message whose connection turns out to be dead is sent again on a new one, so it may
//!   arrive twice.
//! - All that a peer can make us hold has a bound. A request for which there is no room is
//!   answered with `Refusal::Busy`, and never reaches the machine.
//! - Strangers share their part by source address, so a flood mostly crowds out itself.
//! - A stranger for whom the month's allowance has no chunk is answered with `Refusal::Allowance`.
//! - Packets go only to peers: to the sockets in their `Reach`, to those that they name while
//!   punching a hole, and to the relays and contacts that the network names. No public service is contacted.
//! - A client has a home punch a hole before it dials. A connection that begins at a relay even so
//!   becomes direct if a hole can be punched later.
//!
//! # Inside
//!
//! Each row imports only from those below it, and each folder's `mod.rs` introduces its files.
//!
//! | | |
//! |---|---|
//! | `transport` | What a driver holds. |
//! | `tasks` | All that runs: dialling and listening, calls out and in, and staying at a relay. |
//! | `shared` | The one of each part below that those tasks share. |
//! | `peers` | Whom we are connected to, and what members and strangers may each cost us. |
//! | `stream`, `parity`, `erasure`, `pacer`, `turns` | Moving one frame over one QUIC stream, in spite of loss, and under limits that are shared fairly. |
//! | `pieces` | Reading a chunk from a node that has no room to hold all of it. |
//! | `pass` | How a publisher gets room for its uploads that no stranger can take. |
//! | `rations` | What each member may move past a limit without waiting. |
//! | `meter` | The month's traffic, against its owner's allowance. |
//! | `quic` | iroh's settings, and our repairs to its congestion control. |
//! | `relays` | Which relays there are, which are alive, and what they know of a peer. |
//! | `contacts` | Asking the stable contacts, over HTTP. |
//! | `thread` | Where a client's tasks run. |
//! | `config`, `frame`, `fault`, `stats`, `sync`, `tls` | The vocabulary. |
//!
//! A call leaves by `tasks/outbound`, which has `tasks/dial` make a connection if there is none, and
//! `stream` move the frame as `pacer` allows. At the other end `tasks/inbound` claims room for it
//! and queues it for the [`Transport`], and the reply comes back on the same stream.

mod bulk;
mod config;
mod contacts;
mod erasure;
mod fault;
#[cfg(test)]
mod formats;
mod frame;
mod meter;
mod pacer;
mod parity;
mod pass;
mod peers;
mod pieces;
mod places;
mod progress;
mod quic;
mod rations;
mod relays;
mod shared;
mod stats;
mod stream;
mod sync;
mod tasks;
mod thread;
mod tls;
mod transport;
mod turns;

pub use bulk::pause_for_batch;
pub use config::{Config, PartyRole, Scanning, listen_near};
pub use meter::{Books, Meter};
pub use pass::{Publishing, Reading};
pub use places::{Place, Places};
pub use progress::Reports;
pub use quic::buffer::small_buffer_warning;
pub use quic::endpoint::BindError;
pub use stats::{BytesByPriority, Stats};
pub use tasks::gossip::Answered;
pub use tls::is_before_1970;
pub use transport::{Incoming, Transport};
