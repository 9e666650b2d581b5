//! Counters.

use iroh::endpoint::Connection;
use sectionstore_protocol::wire::Priority;
use serde::{Deserialize, Serialize};

/// What a transport has done since it was bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// In UDP payloads, with handshakes, acknowledgments and keep-alives.
    pub bytes_sent: u64,
    /// Counted in the same way.
    pub bytes_received: u64,
    /// The messages among the bytes sent.
    pub messages_sent: BytesByPriority,
    /// The messages among the bytes received.
    pub messages_received: BytesByPriority,
    /// Connections that are open now.
    pub connections: u64,
    /// Those of them whose packets go through a relay.
    pub relayed: u64,
    /// Connections that others have made to us.
    pub accepted: u64,
    /// Those of them that are from outside our section.
    #[serde(default)]
    pub strangers: u64,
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
    /// Connections that peers have closed, as our protocol is too old for them. That is their word.
    pub newer_peers: u64,
    /// Connections that we have closed, as the peer's protocol is too old for us.
    pub older_peers: u64,
}

/// Bytes of each [`Priority`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BytesByPriority {
    pub agreement: u64,
    pub reader: u64,
    pub urgent: u64,
    pub spare: u64,
    pub scrub: u64,
}

impl BytesByPriority {
    pub(crate) fn add(&mut self, priority: Priority, bytes: usize) {
        *match priority {
            Priority::Agreement => &mut self.agreement,
            Priority::Reader => &mut self.reader,
            Priority::Urgent => &mut self.urgent,
            Priority::Spare => &mut self.spare,
            Priority::Scrub => &mut self.scrub,
        } += bytes as u64;
    }
}

impl Stats {
    pub(crate) fn add_traffic(&mut self, connection: &Connection) {
        let stats = connection.stats();
        self.bytes_sent += stats.udp_tx.bytes;
        self.bytes_received += stats.udp_rx.bytes;
    }
}
