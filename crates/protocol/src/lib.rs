//! The Sectionstore protocol, as pure state machines.
//!
//! Messages, the time and disk results go in through `handle_*`; sends and disk work come out
//! through `poll_*`. Nothing here has a socket, a clock, a thread or entropy of its own, so the
//! real node, the real client and the simulator all drive the same code: [`node::Node`] and
//! [`client::Client`].
//!
//! A peer's bad input is a typed error. A broken invariant of our own is a panic.

pub mod abroad;
pub mod address;
pub mod admission;
pub mod allowance;
pub mod chunk;
pub mod client;
pub mod codec;
pub mod consensus;
pub mod contact;
pub mod crypto;
pub mod custody;
pub mod disk;
mod elder;
#[cfg(test)]
mod formats;
pub mod history;
pub mod io;
mod liveness;
pub mod lookup;
pub mod map;
pub mod names;
pub mod network;
pub mod node;
pub mod notice;
mod radius;
pub mod relays;
pub mod release;
mod share;
pub mod testing;
pub mod voucher;
pub mod wire;
pub mod zone;

pub use abroad::Abroad;
pub use address::{Address, Prefix};
pub use admission::{Grant, Invite, Stamp, Ticket};
pub use contact::{Contact, Peer, Reach};
pub use crypto::{Hash, PublicKey, SecretKey, Signature};
pub use io::Time;
pub use names::Name;
pub use network::{Genesis, Network, Params};
pub use notice::Notices;
pub use radius::Radius;
pub use release::Release;
pub use share::Share;
pub use zone::Zone;
