//! A thread for one transport alone.
//!
//! A packet passes through three tasks: the socket's, its connection's and its call's. On a pool of
//! threads each of those steps wakes another thread, which cost a gateway more than the packet itself.
//!
//! And a home link spaces its packets, so each would wake the thread anew. While such replies are
//! awaited the thread therefore sleeps a moment whenever it is idle, and then takes what has come in
//! one batch, as a network card coalesces its interrupts.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// What batching may add to a round trip, each way.
const PAUSE: Duration = Duration::from_millis(1);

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
        if self.0.load(Relaxed) > 0 {
            std::thread::sleep(PAUSE);
        }
    }
}

/// A runtime with one thread, which ends when this is dropped.
pub struct Thread {
    pub handle: Handle,
    _alive: oneshot::Sender<()>,
}

impl Thread {
    pub async fn start(batching: Batching) -> io::Result<Self> {
        let ((alive, dropped), (report, started)) = (oneshot::channel(), oneshot::channel());
        let mut builder = Builder::new_current_thread();
        builder.enable_all().on_thread_park(move || batching.pause());
        // A runtime may not be dropped inside another, so it is made where it is dropped.
        let run = move || match builder.build() {
            Ok(runtime) => {
                report.send(Ok(runtime.handle().clone())).ok();
                runtime.block_on(dropped).ok();
            }
            Err(error) => drop(report.send(Err(error))),
        };
        std::thread::Builder::new().name("transport".into()).spawn(run)?;
        Ok(Self { handle: started.await.map_err(io::Error::other)??, _alive: alive })
    }
}
