//! Drives [`sectionstore_protocol::node::Node`] with real sockets, a real disk and real time.
//!
//! [`run`] is one task, which owns the state machine and never blocks. The journal has a thread
//! of its own, and chunks borrow threads only while there is work. A runtime with a single
//! thread is enough.
//!
//! `life` decides when the node is on the network, from its owner's `controls` and the month's traffic in
//! the `ledger`. For each such time there is one `driver`.

mod capacity;
mod config;
mod controls;
mod disk;
mod driver;
mod errands;
mod failures;
mod knocks;
mod ledger;
mod life;
mod memory;
mod port_check;
mod puts;
mod sockets;
mod status;
mod tap;

pub use config::{Config, Signpost};
pub use controls::{
    Limit, UNLIMITED, allow_updates, ask_to_leave, is_asked_to_leave, is_paused, set_capacity,
    set_paused, take_back_leave, updates_allowed,
};
pub use errands::{Errands, Excuse, Surroundings};
pub use ledger::{all_months, this_month};
pub use life::{Error, run, run_tapped};
pub use memory::{give_back, keep_some_free};
pub use sectionstore_protocol::allowance::Month;
pub use sectionstore_store::{Store, StoreError};
pub use status::{Rest, Status, Traffic};
pub use tap::Tap;
