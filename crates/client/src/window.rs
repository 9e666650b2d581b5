//! The bound on the chunks that one transfer has under way.

use tokio::sync::{Semaphore, SemaphorePermit};

/// What any chunk counts as, since a small one still costs calls to several nodes.
const LEAST_BYTES: usize = 64 * 1024;

pub(crate) struct Window {
    bytes: usize,
    free: Semaphore,
}

impl Window {
    pub fn new(bytes: usize) -> Self {
        let bytes = bytes.clamp(1, Semaphore::MAX_PERMITS);
        Self { bytes, free: Semaphore::new(bytes) }
    }

    /// How many chunks of this size fit; at least one.
    pub fn fits(&self, chunk_bytes: usize) -> usize {
        self.bytes / self.cost(chunk_bytes)
    }

    /// Waits for room for a chunk, and keeps it until the permit is dropped.
    pub async fn admit(&self, chunk_bytes: usize) -> SemaphorePermit<'_> {
        let cost = self.cost(chunk_bytes) as u32;
        self.free.acquire_many(cost).await.expect("a window is never closed")
    }

    fn cost(&self, chunk_bytes: usize) -> usize {
        chunk_bytes.max(LEAST_BYTES).min(self.bytes)
    }
}
