//! Drives [`sectionstore_protocol::node::Node`] with real sockets, a real disk and real time.
//!
//! [`run`] is one task, which owns the state machine and never blocks. The journal has a thread
//! of its own, and chunks borrow threads only while there is work. A runtime with a single
//! thread is enough.

mod capacity;
mod config;
mod disk;
mod driver;
mod memory;
mod sockets;
mod status;
mod tap;

pub use capacity::set_capacity;
pub use config::Config;
pub use driver::{Error, run, run_tapped};
pub use memory::{give_back, keep_some_free};
pub use sectionstore_store::{Store, StoreError};
pub use status::Status;
pub use tap::Tap;
