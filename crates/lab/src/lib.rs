//! Faults, load and measurements on networks of real processes.
//!
//! The lab sees Sectionstore only from outside: its commands, its HTTP routes and its files. It
//! shares no code with it, so a mistake in the protocol's idea of who holds what cannot hide itself.

pub mod census;
pub mod map;
pub mod network;
pub mod wait;

pub use census::Census;
pub use map::{Address, Map, Section};
pub use network::{Network, Node};
pub use wait::{wait_for, wait_until};
