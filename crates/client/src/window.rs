//! The bound on the chunks that one transfer has under way.
//!
//! Every read and write has a deadline, so on a slow link a wide window would make them all late
//! together. A window therefore starts narrow. It doubles with each round of chunks that are
//! prompt, up to its limit, and halves with each round of those that are not. While they would be prompt
//! even if they took four times as long, it grows fourfold.
//!
//! A write that takes a second asks its holders twice, and for a small chunk that doubles the work. So a
//! window for writes also grows less as small chunks begin to wait in queues, and shrinks if they wait long.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// What any chunk counts as, since a small one still costs calls to several nodes.
const LEAST_BYTES: usize = 64 * 1024;
/// A typical record goes in the first round.
const FIRST_BYTES: usize = 4 << 20;
/// Many round trips, so that links stay full; but a tenth of the time that a call is given.
const PROMPT: Duration = Duration::from_secs(2);

/// A small write has waited too long if it takes this long, and so many times as long as the fastest has.
const QUEUED: (Duration, u32) = (Duration::from_millis(500), 3);

pub(crate) struct Window {
    /// The time of the fastest small write. None if the window is for reads.
    fastest: Option<Mutex<Duration>>,
    /// One chunk.
    least_bytes: usize,
    most_bytes: usize,
    bytes: Mutex<usize>,
    free: Semaphore,
}

impl Window {
    pub fn new(most_bytes: usize, chunk_bytes: usize) -> Self {
        let least_bytes = chunk_bytes.max(LEAST_BYTES);
        let most_bytes = most_bytes.clamp(least_bytes, Semaphore::MAX_PERMITS);
        let bytes = FIRST_BYTES.clamp(least_bytes, most_bytes);
        let (bytes, free) = (Mutex::new(bytes), Semaphore::new(bytes));
        Self { fastest: None, least_bytes, most_bytes, bytes, free }
    }

    pub fn for_writes(most_bytes: usize, chunk_bytes: usize) -> Self {
        Self { fastest: Some(Mutex::new(PROMPT)), ..Self::new(most_bytes, chunk_bytes) }
    }

    /// If a chunk of this `cost` that `took` so long was a small write: its time in queues, as a share of
    /// what is allowed. Otherwise 0.
    fn queued(&self, cost: usize, took: Duration) -> f64 {
        self.fastest.as_ref().filter(|_| cost == LEAST_BYTES).map_or(0.0, |fastest| {
            let mut fastest = fastest.lock().expect("nothing panics under this lock");
            *fastest = took.min(*fastest);
            (took - *fastest).div_duration_f64(QUEUED.0.max(*fastest * QUEUED.1) - *fastest)
        })
    }

    /// The most full chunks that it will ever admit at once.
    pub fn most_chunks(&self) -> usize {
        self.most_bytes / self.least_bytes
    }

    /// The most bytes that it will ever admit at once.
    pub fn most_bytes(&self) -> usize {
        self.most_bytes
    }

    /// What so many bytes of one chunk count as.
    pub fn cost(&self, bytes: u64) -> u32 {
        bytes.clamp(LEAST_BYTES as u64, self.least_bytes as u64) as u32
    }

    /// Waits for room for so many bytes of one chunk. Callers are admitted in turn.
    pub async fn admit(&self, bytes: u64) -> Permit<'_> {
        let permit =
            self.free.acquire_many(self.cost(bytes)).await.expect("a window is never closed");
        Permit { window: self, permit }
    }
}

/// A chunk's place in a window, until this is dropped.
pub(crate) struct Permit<'a> {
    window: &'a Window,
    permit: SemaphorePermit<'a>,
}

impl Permit<'_> {
    /// Awaits the chunk's way over the network, and sizes the window by how long that takes.
    pub async fn carry<T>(&mut self, transfer: impl Future<Output = T>) -> T {
        let start = Instant::now();
        let result = transfer.await;
        let (window, cost) = (self.window, self.permit.num_permits());
        let mut bytes = window.bytes.lock().expect("nothing panics under this lock");
        let took = start.elapsed();
        let queued = window.queued(cost, took);
        if took < PROMPT && (queued < 1.0 || *bytes <= FIRST_BYTES) {
            let more = match queued {
                ..0.25 if 4 * took < PROMPT => 3 * cost,
                ..0.5 => cost,
                _ => cost / 4,
            };
            let more = more.min(window.most_bytes - *bytes);
            window.free.add_permits(more);
            *bytes += more;
        } else {
            let less = (cost / 2).min(*bytes - window.least_bytes);
            self.permit.split(less).expect("it is part of the permit").forget();
            *bytes -= less;
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    const MIB: usize = 1 << 20;

    /// The longest that any of 200 chunks takes over a link that carries one at a time.
    async fn slowest(each: Duration) -> Duration {
        let (window, link) = (Window::new(16 * MIB, MIB), Semaphore::new(1));
        let slowest = Cell::new(Duration::ZERO);
        let transfer = async || {
            let start = Instant::now();
            let _turn = link.acquire().await.unwrap();
            tokio::time::sleep(each).await;
            slowest.set(slowest.get().max(start.elapsed()));
        };
        join_all((0..200).map(async |_| window.admit(MIB as u64).await.carry(transfer()).await))
            .await;
        slowest.get()
    }

    /// How long each of 5,000 small writes takes, if nodes work so long on `each`, `far` away.
    async fn small_writes(each: Duration, far: Duration) -> Vec<Duration> {
        let (window, nodes) = (Window::for_writes(32 * MIB, MIB), Semaphore::new(1));
        let transfer = async || {
            let start = Instant::now();
            tokio::time::sleep(far).await;
            let _turn = nodes.acquire().await.unwrap();
            tokio::time::sleep(each).await;
            start.elapsed()
        };
        let writes = (0..5000).map(async |_| window.admit(1).await.carry(transfer()).await);
        join_all(writes).await
    }

    #[tokio::test(start_paused = true)]
    async fn small_writes_do_not_queue_for_a_second_and_distance_narrows_no_window() {
        let [each, busy, far] = [1, 4, 900].map(Duration::from_millis);
        let times = small_writes(busy, Duration::ZERO).await;
        assert!(times.iter().all(|took| *took < Duration::from_secs(1)));

        let start = Instant::now();
        small_writes(each, far).await;
        // Ten rounds of 512, and three to open.
        assert!(start.elapsed() < 14 * far, "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_window_opens_fully_only_on_a_fast_link() {
        let [fast, middling, slow] = [10, 500, 5000].map(Duration::from_millis);
        assert_eq!(slowest(fast).await, 16 * fast);
        assert!(slowest(middling).await <= 2 * PROMPT);
        assert_eq!(slowest(slow).await, 4 * slow);
    }
}
