//! Counters.

use iroh::endpoint::Connection;
use serde::{Deserialize, Serialize};

/// What a transport has done since it was bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// In UDP payloads, with handshakes, acknowledgments and keep-alives.
    pub bytes_sent: u64,
    /// Counted in the same way.
    pub bytes_received: u64,
    /// Connections that are open now.
    pub connections: u64,
    /// Dials begun.
    pub dials: u64,
    /// Calls made.
    pub calls: u64,
    /// Notes sent, or tried.
    pub notes: u64,
    /// Requests given to the machine.
    pub requests: u64,
    /// Requests, notes and replies for which there was no room.
    pub refused: u64,
    /// Requests and notes that were malformed or too large.
    pub malformed: u64,
}

impl Stats {
    pub(crate) fn add_traffic(&mut self, connection: &Connection) {
        let stats = connection.stats();
        self.bytes_sent += stats.udp_tx.bytes;
        self.bytes_received += stats.udp_rx.bytes;
    }
}
