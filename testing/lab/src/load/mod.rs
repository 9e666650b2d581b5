//! The load generator. It measures; the loads of `recorded`, `files` and `names` are for the checker to judge.
//!
//! Requests arrive on a seeded schedule that does not wait for answers, and each is timed from
//! when it was due to its last byte. So a store that stalls for a second is charged for every
//! reader who came in that second. The load runs in the background while its owner names the
//! phases and causes the faults.

mod collection;
pub(crate) mod files;
pub(crate) mod names;
pub(crate) mod notices;
pub(crate) mod recorded;
mod report;
#[cfg(test)]
mod tests;
mod workload;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::sync::Semaphore;

pub use self::collection::Collection;
use self::report::Sample;
pub use self::report::{Report, Row, Trace, percentile};
pub use self::workload::{Kind, Workload};
use self::workload::{Mix, Operation};
use crate::gateway::RUNTIME;
use crate::{Failure, Gateway, Record, lock, sleep_until};

/// Requests under way, beyond which more are misses: each takes a port, of which there are 28,000.
const MAX_OPEN: u32 = 8192;

/// A running load.
pub struct Load {
    shared: Arc<Shared>,
    start: Instant,
    phases: Vec<(String, Instant)>,
}

struct Shared {
    gateways: Vec<Gateway>,
    sent: AtomicUsize,
    stopped: AtomicBool,
    open: Arc<Semaphore>,
    mix: Mutex<Mix>,
    samples: Mutex<Vec<Sample>>,
    saved: Mutex<Vec<Record>>,
}

impl Load {
    /// Saves the records for a run of about `length`, and starts it. Requests go to `gateways`
    /// in turn.
    pub fn start(gateways: Vec<Gateway>, workload: &Workload, length: Duration) -> Result<Self> {
        let mut mix = Mix::new(workload.clone());
        let count = workload.records as usize + workload.unread_for(length);
        let contents = Vec::from_iter((0..count).map(|_| mix.content()));
        let saved = gateways.first().context("no gateway")?.save_all(&contents)?;
        Ok(Self::over(gateways, workload, saved))
    }

    /// Starts a run over `saved` records, of which the first are the popular ones.
    pub fn over(gateways: Vec<Gateway>, workload: &Workload, saved: Vec<Record>) -> Self {
        let mut mix = Mix::new(workload.clone());
        let (popular, unread) =
            saved.split_at(if workload.once { 0 } else { workload.records as usize });
        (mix.popular, mix.unread) = (popular.to_vec(), unread.to_vec().into());
        let shared = Arc::new(Shared {
            gateways,
            sent: AtomicUsize::new(0),
            stopped: AtomicBool::new(false),
            open: Arc::new(Semaphore::new(MAX_OPEN as usize)),
            mix: mix.into(),
            samples: Mutex::default(),
            saved: saved.into(),
        });
        let load = Self { shared: shared.clone(), phases: Vec::new(), start: Instant::now() };
        match workload.clients {
            Some(clients) => {
                (0..clients).for_each(|_| drop(RUNTIME.spawn(shared.clone().client())))
            }
            // A thread, because the runtime's timers are a millisecond coarse.
            None => drop(thread::spawn(move || shared.arrivals())),
        }
        load
    }

    /// Requests that are due from now on belong to this phase. The first runs from the start.
    pub fn phase(&mut self, name: &str) {
        let start = if self.phases.is_empty() { self.start } else { Instant::now() };
        self.phases.push((name.into(), start));
    }

    /// How many records are left for first reads.
    pub fn unread(&self) -> usize {
        lock(&self.shared.mix).unread.len()
    }

    /// Waits until each record has been read, but no longer than `limit`.
    pub fn wait_until_read(&self, limit: Duration) {
        let end = Instant::now() + limit;
        let is_idle = || self.shared.open.available_permits() == MAX_OPEN as usize;
        while Instant::now() < end && !(self.unread() == 0 && is_idle()) {
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// Stops, and waits for the requests under way. Also gives every record that was saved.
    pub fn finish(self) -> Result<(Report, Vec<Record>)> {
        self.shared.stopped.store(true, Relaxed);
        let end = Instant::now();
        let _all_ended = RUNTIME.block_on(self.shared.open.acquire_many(MAX_OPEN))?;
        let report = Report::new(&lock(&self.shared.samples), &self.phases, end);
        Ok((report, lock(&self.shared.saved).clone()))
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stopped.store(true, Relaxed);
    }
}

impl Shared {
    fn arrivals(self: Arc<Self>) {
        let mut due = Instant::now();
        loop {
            due += lock(&self.mix).gap();
            sleep_until(due);
            if self.stopped.load(Relaxed) {
                return;
            }
            let Some(request) = self.request(due) else { return };
            RUNTIME.spawn(request);
        }
    }

    async fn client(self: Arc<Self>) {
        while !self.stopped.load(Relaxed)
            && let Some(request) = self.request(Instant::now())
        {
            request.await;
        }
    }

    /// Draws the request at once, to keep the seed's order, and gives the work of making it.
    fn request(self: &Arc<Self>, due: Instant) -> Option<impl Future<Output = ()> + use<>> {
        let mut mix = lock(&self.mix);
        // Whoever sees that no record is left must also find the last one's request under way.
        let (this, operation) = (self.clone(), mix.next()?);
        let permit = self.open.clone().try_acquire_owned();
        Some(async move {
            if permit.is_ok() {
                this.perform(operation, due).await;
            } else if !this.stopped.load(Relaxed) {
                let miss = Failure::Miss("too many requests under way".into());
                this.time(operation.kind(), None, due, async { Err(miss) }).await;
            }
        })
    }

    async fn perform(&self, operation: Operation, due: Instant) {
        let gateway = &self.gateways[self.sent.fetch_add(1, Relaxed) % self.gateways.len()];
        let kind = operation.kind();
        match operation {
            Operation::Read(_, record, range) => {
                self.time(kind, Some(record.link.clone()), due, read(gateway, record, range)).await;
            }
            Operation::Run(first, turns) => {
                self.time(kind, Some(first.link.clone()), due, read(gateway, first, None)).await;
                for (pause, page) in turns {
                    tokio::time::sleep(pause).await;
                    if self.stopped.load(Relaxed) {
                        return;
                    }
                    let link = Some(page.link.clone());
                    self.time(Kind::Turn, link, Instant::now(), read(gateway, page, None)).await;
                }
            }
            Operation::Write(content) => {
                let write = async {
                    let record = gateway.write(content).await?;
                    lock(&self.saved).push(record.clone());
                    lock(&self.mix).unread.push_back(record);
                    Ok(content.len)
                };
                self.time(kind, None, due, write).await;
            }
        }
    }

    async fn time(
        &self,
        kind: Kind,
        link: Option<String>,
        due: Instant,
        request: impl Future<Output = Result<u64, Failure>>,
    ) {
        let lag = due.elapsed();
        let result = request.await;
        lock(&self.samples).push(Sample { kind, link, due, lag, took: due.elapsed(), result });
    }
}

/// Gives the number of bytes that were asked for.
async fn read(
    gateway: &Gateway,
    record: Record,
    range: Option<Range<u64>>,
) -> Result<u64, Failure> {
    gateway.read(&record, range.clone()).await?;
    Ok(range.map_or(record.content.len, |range| range.end - range.start))
}
