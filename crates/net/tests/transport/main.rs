//! Transports that talk to each other over loopback.
#![allow(clippy::unwrap_used)]

mod calls;
mod connections;
mod hostile;
mod limits;
mod party;
