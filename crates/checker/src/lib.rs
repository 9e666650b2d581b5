//! Records a network of real processes under faults and load, and judges it by the promises.
//!
//! The two halves meet only in the [`record`]. [`run`], [`machine`] and [`plan`] make one, and the
//! [`judge`] reads it afterwards. The judge was written from the documents, without reading the
//! node's code. It takes types, hashes and single signatures from the protocol, and no rule.

mod content;
mod disks;
mod faults;
mod files;
mod fleet;
mod gateway;
pub mod judge;
pub mod kit;
mod load;
mod logs;
pub mod machine;
mod observer;
pub mod plan;
pub mod record;
pub mod run;
mod shell;

use std::sync::{Mutex, MutexGuard, PoisonError};

/// A panic elsewhere must not cost the rest of the record.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
