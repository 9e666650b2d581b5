//! While a chunk arrives on a far path, a node takes its packets in batches, as a client's `thread` does.
//!
//! It has one thread for everything, so whatever else comes in a pause waits for its end. A read or a
//! vote therefore ends the pauses for a while.

use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::quic::buffer;
use crate::sync::lock;
use crate::thread::filling_time;

/// A shorter frame is too few packets to gain anything.
const BULK_BYTES: usize = 128 << 10;
/// What a sender's pacer sends at once takes this long. Twice as much would look like a queue to the sender.
const PAUSE: Duration = Duration::from_millis(8);
/// Longer than a home takes to send a stripe, or the elders to get from one vote to the next.
const HASTE: Duration = Duration::from_millis(300);

/// That of this process, which is one node.
pub static BULK: Bulk = Bulk::new();

pub struct Bulk {
    chunks: AtomicUsize,
    haste_until: Mutex<Option<Instant>>,
}

/// Counts as a chunk on its way until it is dropped.
pub struct Arriving<'a>(&'a Bulk);

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        self.0.chunks.fetch_sub(1, Relaxed);
    }
}

impl Bulk {
    const fn new() -> Self {
        Self { chunks: AtomicUsize::new(0), haste_until: Mutex::new(None) }
    }

    /// A frame of so many `bytes` begins. None if it is short, or its path is near.
    pub fn begin(&self, bytes: usize, is_far: impl FnOnce() -> bool) -> Option<Arriving<'_>> {
        (bytes >= BULK_BYTES && is_far()).then(|| {
            self.chunks.fetch_add(1, Relaxed);
            Arriving(self)
        })
    }

    /// Something has come that somebody waits for.
    pub fn make_haste(&self, now: Instant) {
        *lock(&self.haste_until) = Some(now + HASTE);
    }

    fn pause(&self, now: impl FnOnce() -> Instant, buffer_bytes: usize) -> Option<Duration> {
        let chunks = self.chunks.load(Relaxed);
        (chunks > 0 && lock(&self.haste_until).is_none_or(|until| until <= now()))
            .then(|| PAUSE.min(filling_time(chunks, buffer_bytes)))
    }
}

/// For a node's runtime to call whenever its one thread is idle.
pub fn pause_for_batch() {
    if let Some(pause) = BULK.pause(Instant::now, buffer::granted_bytes()) {
        std::thread::sleep(pause);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_far_chunk_makes_a_node_pause_and_not_soon_after_a_read_or_a_vote() {
        let (bulk, start) = (Bulk::new(), Instant::now());
        let pause = |after| bulk.pause(|| start + after, 8 << 20);
        let _others = (bulk.begin(1 << 20, || false), bulk.begin(16 << 10, || true));
        assert_eq!(pause(Duration::ZERO), None);
        let chunk = bulk.begin(1 << 20, || true);
        assert_eq!(pause(Duration::ZERO), Some(PAUSE));
        bulk.make_haste(start);
        assert_eq!([HASTE / 2, HASTE].map(pause), [None, Some(PAUSE)]);
        drop(chunk);
        assert_eq!(pause(HASTE), None);
    }

    #[test]
    fn many_chunks_at_once_do_not_overflow_a_small_socket_in_one_pause() {
        let bulk = Bulk::new();
        let _chunks = [(); 16].map(|()| bulk.begin(1 << 20, || true));
        assert_eq!(bulk.pause(Instant::now, 425_984).unwrap().as_micros(), 1064);
    }
}
