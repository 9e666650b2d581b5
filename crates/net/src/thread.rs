//! A thread for one transport alone.
//!
//! A packet passes through three tasks: the socket's, its connection's and its call's. On a pool of
//! threads each of those steps wakes another thread, which cost a gateway more than the packet itself.
//!
//! And a home link spaces its packets, so each would wake the thread anew. While such replies are
//! awaited the thread therefore sleeps a moment whenever it is idle, and then takes what has come in
//! one batch, as a network card coalesces its interrupts. The socket must hold the batch meanwhile, so the
//! pause is shorter where the system grants it little room.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::quic::buffer;
use crate::sync::lock;

/// What batching may add to a round trip, each way.
const LONGEST_PAUSE: Duration = Duration::from_millis(4);
/// For each awaited reply. A small read, or the last stripe of a large one, would wait for little gain.
const PAUSE_EACH: Duration = Duration::from_millis(1);
/// What one reply is taken to bring each second, by the kernel's count, which is about twice the packets' bytes.
/// That is 50 Mbit/s, and few homes are faster.
const REPLY_RATE: f64 = 12_500_000.0;

/// How many calls want packets to be taken in batches. Clones share the count.
#[derive(Clone, Default)]
pub struct Batching(Arc<AtomicUsize>);

/// Counts as one of those calls until it is dropped.
pub struct Batched<'a>(&'a AtomicUsize);

impl Drop for Batched<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Batching {
    pub fn begin(&self) -> Batched<'_> {
        self.0.fetch_add(1, Relaxed);
        Batched(&self.0)
    }

    fn pause(&self) {
        if let calls @ 1.. = self.0.load(Relaxed) {
            std::thread::sleep(pause_for(calls, buffer::granted_bytes()));
        }
    }
}

/// The pause for so many `calls`, in which they fill at most half of a socket's buffer.
fn pause_for(calls: usize, buffer_bytes: usize) -> Duration {
    LONGEST_PAUSE.min(PAUSE_EACH * calls as u32).min(filling_time(calls, buffer_bytes))
}

/// The time in which so many `streams` fill half of a socket's buffer.
pub fn filling_time(streams: usize, buffer_bytes: usize) -> Duration {
    Duration::from_secs_f64(buffer_bytes as f64 / 2.0 / REPLY_RATE / streams as f64)
}

/// A runtime with one thread, which ends when this is dropped.
pub struct Thread {
    pub handle: Handle,
    /// None while it is idle.
    busy_since: Arc<Mutex<Option<Instant>>>,
    _alive: oneshot::Sender<()>,
}

impl Thread {
    pub async fn start(batching: Batching) -> io::Result<Self> {
        let ((alive, dropped), (report, started)) = (oneshot::channel(), oneshot::channel());
        let mut builder = Builder::new_current_thread();
        let busy_since = Arc::new(Mutex::new(Some(Instant::now())));
        let (parks, unparks) = (busy_since.clone(), busy_since.clone());
        builder.enable_all().on_thread_unpark(move || *lock(&unparks) = Some(Instant::now()));
        builder.on_thread_park(move || {
            *lock(&parks) = None;
            batching.pause();
        });
        // A runtime may not be dropped inside another, so it is made where it is dropped.
        let run = move || match builder.build() {
            Ok(runtime) => {
                report.send(Ok(runtime.handle().clone())).ok();
                runtime.block_on(dropped).ok();
            }
            Err(error) => drop(report.send(Err(error))),
        };
        std::thread::Builder::new().name("transport".into()).spawn(run)?;
        Ok(Self { handle: started.await.map_err(io::Error::other)??, busy_since, _alive: alive })
    }

    /// How long ago it last had nothing to do. Packets may have waited so long.
    pub fn lag(&self) -> Duration {
        lock(&self.busy_since).map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// How long it has worked, or waited for a core.
    pub fn busy_time(&self) -> Duration {
        self.handle.metrics().worker_total_busy_duration(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_fits_the_sockets_buffer_and_a_lone_reply_hardly_waits() {
        assert_eq!(pause_for(60, 8 << 20), LONGEST_PAUSE);
        assert_eq!(pause_for(4, 425_984), LONGEST_PAUSE);
        assert_eq!(pause_for(1, 8 << 20), Duration::from_millis(1));
        assert_eq!(pause_for(60, 425_984).as_micros(), 283);
    }

    #[tokio::test]
    async fn a_thread_lags_for_as_long_as_it_has_not_been_idle() {
        let thread = Thread::start(Batching::default()).await.unwrap();
        let (end, ended) = std::sync::mpsc::channel::<()>();
        thread.handle.spawn(async move { ended.recv() });
        let until = async |holds: fn(Duration) -> bool| {
            let began = Instant::now();
            while !holds(thread.lag()) {
                assert!(began.elapsed() < Duration::from_secs(60), "{:?}", thread.lag());
                tokio::time::sleep(LONGEST_PAUSE).await;
            }
        };
        until(|lag| lag > Duration::from_millis(200)).await;
        drop(end);
        until(|lag| lag.is_zero()).await;
    }

    #[tokio::test]
    async fn a_pause_is_no_work() {
        let batching = Batching::default();
        let _calls = [(); 4].map(|()| batching.begin());
        let thread = Thread::start(batching.clone()).await.unwrap();
        let start = std::time::Instant::now();
        let ticks = async {
            for _ in 0..100 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        thread.handle.spawn(ticks).await.unwrap();
        assert!(thread.busy_time() + 90 * LONGEST_PAUSE < start.elapsed());
        let work = async {
            std::thread::sleep(50 * LONGEST_PAUSE);
            tokio::time::sleep(3 * LONGEST_PAUSE).await;
        };
        thread.handle.spawn(work).await.unwrap();
        assert!(thread.busy_time() > 40 * LONGEST_PAUSE);
    }
}
