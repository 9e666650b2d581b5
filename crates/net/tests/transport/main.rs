//! Transports that talk to each other over loopback.
#![allow(clippy::unwrap_used)]

mod acknowledgments;
mod calls;
mod connections;
// Only Linux gives loopback more than one address.
#[cfg(target_os = "linux")]
mod floods;
#[cfg(target_os = "linux")]
mod handshakes;
mod held_handshakes;
mod hostile;
mod late_confirmation;
mod limits;
mod lists;
mod long_tokens;
mod party;
mod quiet;
mod relays;
mod retries;
mod versions;
