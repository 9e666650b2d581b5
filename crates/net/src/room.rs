//! Bounds the memory that peers' requests, and our replies to them, may hold.
//!
//! Nothing waits for room: bytes that wait still sit in QUIC's buffers, where they also block the
//! streams beside them. What does not fit is refused.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use sectionstore_protocol::wire::Priority;

use crate::fault::Fault;
use crate::frame::{Header, SMALL_BYTES};

/// A number of bytes that frames share.
#[derive(Debug)]
pub struct Room {
    size: usize,
    used: AtomicUsize,
}

/// Bytes of a [`Room`], given back when dropped.
#[derive(Debug)]
pub struct Claim {
    room: Arc<Room>,
    bytes: usize,
}

impl Room {
    pub fn new(size: usize) -> Arc<Self> {
        Arc::new(Self { size, used: AtomicUsize::new(0) })
    }

    /// Takes room for a frame. A lower priority must leave some for the higher ones.
    pub fn claim(self: &Arc<Self>, header: Header) -> Result<Claim, Fault> {
        let eighths = match header.priority {
            Priority::Agreement => 8,
            Priority::Reader | Priority::Urgent => 7,
            Priority::Spare | Priority::Scrub => 4,
        };
        let bytes = if header.len() <= SMALL_BYTES { 0 } else { header.len() };
        let used = self.used.fetch_add(bytes, Relaxed) + bytes;
        let claim = Claim { room: self.clone(), bytes };
        (bytes == 0 || used <= self.size / 8 * eighths).then_some(claim).ok_or(Fault::Busy)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.room.used.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lower_priorities_leave_room_and_small_frames_need_none() {
        let room = Room::new(80_000);
        let claim =
            |priority, payload_len| room.claim(Header { priority, message_len: 0, payload_len });
        let fill =
            |priority| -> Vec<_> { std::iter::from_fn(|| claim(priority, 10_000).ok()).collect() };
        let held = [Priority::Spare, Priority::Reader, Priority::Agreement].map(fill);
        assert_eq!(held.each_ref().map(Vec::len), [4, 3, 1]);
        assert!(claim(Priority::Scrub, SMALL_BYTES).is_ok());
        drop(held);
        assert_eq!(fill(Priority::Agreement).len(), 8);
    }
}
