//! Faults, load and measurements on networks of real processes.
//!
//! The lab sees Sectionstore only from outside: its commands, its HTTP routes and its files. It
//! shares no code with it, so a mistake in the protocol's idea of who holds what cannot hide itself.
//! The one exception is the attacker in `lab flood`.

pub mod census;
pub mod content;
pub mod faults;
pub mod figures;
pub mod gateway;
#[cfg(target_os = "linux")]
pub mod homes;
mod lease;
pub mod load;
pub mod map;
pub mod network;
mod process;
pub mod s3;
pub mod wait;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use census::Census;
pub use content::Content;
pub use faults::Victims;
pub use gateway::{Failure, Gateway, Record, Routes};
pub use load::{Load, Workload};
pub use map::{Address, Map, Section};
pub use network::{Network, Node};
pub use process::Process;
pub use wait::{sleep_until, wait_for, wait_for_repair, wait_until};

/// One test's panic must not fail the others.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
