//! Faults, load and measurements on networks of real processes.
//!
//! Nodes are started in one of two ways. A [`Network`] is what `sectionstore dev` runs: tests and
//! [`figures`] see it only through its commands, its HTTP routes and its files. A [`run`] or a
//! [`plan`] needs what `dev` does not offer (liars, a disk and a clock for each node, several
//! machines), so it starts its nodes from a [`kit`], and writes a record for the checker to judge.

pub mod census;
pub mod content;
mod disks;
pub mod faults;
pub mod figures;
mod fleet;
pub mod gateway;
mod holdings;
#[cfg(target_os = "linux")]
pub mod homes;
pub mod kit;
mod lease;
pub mod load;
mod logs;
pub mod machine;
pub mod map;
pub mod namespace;
pub mod network;
mod observer;
pub mod plan;
mod process;
#[cfg(target_os = "linux")]
pub mod reads;
mod recorder;
#[cfg(target_os = "linux")]
pub mod routers;
pub mod run;
pub mod s3;
mod town;
pub mod wait;
#[cfg(target_os = "linux")]
pub mod writes;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use census::Census;
pub use content::Content;
pub use faults::timeline::Victims;
pub use gateway::{Failure, Gateway, Record, Routes};
pub use load::{Load, Workload};
pub use map::{Address, Map, Section};
pub use network::{Network, Node};
pub use process::Process;
pub use wait::{sleep_until, wait_for, wait_for_repair, wait_until};

/// One test's panic must not fail the others, nor cost the rest of a record.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
