//! Does the machine's disk work away from its task.
//!
//! The journal has its own thread, so that no vote waits behind a chunk. All appends that are
//! waiting share one commit. Reads and writes of chunks take turns separately, so that readers do
//! not wait behind `fsync`. The queues are bounded by the machine, which bounds its own work.

use std::sync::{Arc, mpsc as blocking};
use std::thread;
use std::time::Duration;

use sectionstore_protocol::disk::{DiskError, DiskOp, DiskResult, Done, Record};
use sectionstore_protocol::io::DiskId;
use sectionstore_store::{Chunks, JournalFile, StoreError};
use tokio::sync::{Mutex, Semaphore, mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};
use tracing::warn;

use crate::failures::Failures;
use crate::puts::{Put, Puts};

/// Reads at once. They mostly hash, so more would only compete for cores.
const READERS: usize = 4;
/// Writes at once. They mostly wait, and the file system syncs them together.
const WRITERS: usize = 16;
/// How often a journal that finds the disk full tries again.
const FULL_RETRY: Duration = Duration::from_secs(1);

/// A read that takes longer than this has moved a head, or has waited for other work on the disk.
const SEEK: Duration = Duration::from_millis(4);
/// After such a slow read, the scrub rests for this many times as long. So it keeps a spinning disk
/// busy for a fifth of the time at most.
const SCRUB_REST: u32 = 4;
/// A bad sector can take half a minute, and a write of the next chunk would wait out the rest too.
const LONGEST_SCRUB_REST: Duration = Duration::from_secs(1);

/// Work that has ended, or the reason why the journal has.
type Finished = Result<(DiskId, DiskResult), StoreError>;

enum JournalOp {
    Append(Vec<Record>),
    Read(Box<JournalRead>),
}

type JournalRead = dyn FnOnce(&mut JournalFile) -> Result<Done, StoreError> + Send;

/// The node's folder, at work.
pub struct Disk {
    journal: blocking::Sender<(DiskId, JournalOp)>,
    journal_thread: thread::JoinHandle<()>,
    chunks: Arc<Chunks>,
    puts: Arc<Puts>,
    readers: Arc<Semaphore>,
    writers: Arc<Semaphore>,
    /// The system knows its free space without touching the disk, so that need not wait for reads.
    measurers: Arc<Semaphore>,
    /// When the scrub may next read.
    scrubber: Arc<Mutex<Instant>>,
    pub(crate) failures: watch::Sender<Failures>,
    finish: mpsc::UnboundedSender<Finished>,
    finished: mpsc::UnboundedReceiver<Finished>,
}

impl Disk {
    pub fn new(file: JournalFile, chunks: Chunks) -> Self {
        let (finish, finished) = mpsc::unbounded_channel();
        let (journal, ops) = blocking::channel();
        let writer = JournalWriter { file, ops, finish: finish.clone() };
        Self {
            journal,
            journal_thread: thread::spawn(|| writer.run()),
            chunks: Arc::new(chunks),
            puts: Arc::default(),
            readers: Arc::new(Semaphore::new(READERS)),
            writers: Arc::new(Semaphore::new(WRITERS)),
            measurers: Arc::new(Semaphore::new(1)),
            scrubber: Arc::new(Mutex::new(Instant::now())),
            failures: watch::Sender::default(),
            finish,
            finished,
        }
    }

    /// Starts `op`. It never waits.
    pub fn execute(&self, id: DiskId, op: DiskOp) {
        match op {
            DiskOp::Append(records) => self.on_journal(id, JournalOp::Append(records)),
            DiskOp::ReadEntries { last, max_bytes } => {
                let read = move |j: &mut JournalFile| j.entries(last, max_bytes).map(Done::Entries);
                self.on_journal(id, JournalOp::Read(Box::new(read)));
            }
            DiskOp::ReadVoucher(voucher) => {
                let read = move |j: &mut JournalFile| j.voucher(voucher).map(Done::Voucher);
                self.on_journal(id, JournalOp::Read(Box::new(read)));
            }
            DiskOp::Get(address) => {
                self.on_chunks(id, &self.readers, move |c| c.get(address).map(Done::Chunk));
            }
            DiskOp::GetDurable(address) => {
                self.on_chunks(id, &self.writers, move |c| c.get_durable(address).map(Done::Chunk));
            }
            // Readers should not wait behind so many seeks.
            DiskOp::GetEach(chunks) => self.on_chunks(id, &self.writers, move |c| {
                Ok(Done::Chunks(chunks.into_iter().map(|address| c.get(address).ok()).collect()))
            }),
            DiskOp::Scrub(address) => {
                let (turn, chunks) = (self.scrubber.clone(), self.chunks.clone());
                let (read, finish) = (move || chunks.get(address), self.finish.clone());
                tokio::spawn(async move {
                    let result = gently(&turn, blocking(read)).await;
                    report(&finish, Ok((id, result.map(Done::Chunk))));
                });
            }
            DiskOp::GetSlice { address, range } => {
                self.on_chunks(id, &self.readers, move |c| {
                    c.slice(address, &range).map(Done::Slice)
                });
            }
            DiskOp::Put { address, chunk } => self.put((id, address, chunk)),
            // It may wait for thousands of seeks, and readers should not wait behind it.
            DiskOp::Stat(chunks) => self.on_chunks(id, &self.writers, move |c| {
                Ok(Done::Lengths(chunks.into_iter().map(|address| c.length(address)).collect()))
            }),
            DiskOp::Free => self.on_chunks(id, &self.measurers, |c| c.free().map(Done::Free)),
            DiskOp::SetAside(address) => {
                self.on_chunks(id, &self.writers, move |c| {
                    c.set_aside(address).map(|()| Done::Durable)
                });
            }
            // A bad sector can take half a minute to fail, and readers have fewer turns to lose.
            DiskOp::Salvage(address) => {
                self.on_chunks(id, &self.writers, move |c| c.salvage(address).map(Done::Chunk));
            }
            // It waits for the index, which writers hold.
            DiskOp::Recall(address) => {
                self.on_chunks(id, &self.writers, move |c| {
                    c.listed_stamp(address).map(Done::Stamp)
                });
            }
            DiskOp::Delete(address) => {
                let failures = self.failures.clone();
                self.on_chunks(id, &self.writers, move |c| {
                    let result = c.delete(address);
                    failures.send_modify(|it| it.note_deletion(result));
                    result.map(|()| Done::Durable)
                });
            }
        }
    }

    /// Waits for work to end. After an error the node must stop.
    pub async fn next(&mut self) -> Finished {
        self.finished.recv().await.expect("we hold a sender")
    }

    /// Finishes the appends that were asked for, and lets go of the folder.
    pub async fn close(self) {
        let Self { journal, journal_thread, mut finished, finish, chunks, .. } = self;
        drop((journal, finish, chunks));
        // Every worker holds a sender.
        while finished.recv().await.is_some() {}
        let joined = spawn_blocking(|| journal_thread.join()).await;
        assert!(matches!(joined, Ok(Ok(()))), "the journal's thread has panicked");
    }

    fn on_journal(&self, id: DiskId, op: JournalOp) {
        // If the thread has ended, its reason is on its way to `next`.
        self.journal.send((id, op)).ok();
    }

    /// The task runs once the machine has no more events, and its turn has come. It takes what waits by then.
    fn put(&self, put: Put) {
        self.puts.push(put);
        let (turns, puts, chunks) = (self.writers.clone(), self.puts.clone(), self.chunks.clone());
        let (failures, finish) = (self.failures.clone(), self.finish.clone());
        tokio::spawn(async move {
            let (turn, group) = (turns.acquire_owned().await, puts.take());
            if group.is_empty() {
                // Before `finish`, after which the folder must be free.
                return drop(chunks);
            }
            spawn_blocking(move || {
                let results = store(&chunks, &group, &failures);
                drop((turn, chunks));
                for ((id, ..), result) in group.iter().zip(results) {
                    report(&finish, Ok((*id, result.map(|()| Done::Durable))));
                }
            });
        });
    }

    fn on_chunks(
        &self,
        id: DiskId,
        turns: &Arc<Semaphore>,
        work: impl FnOnce(&Chunks) -> DiskResult + Send + 'static,
    ) {
        let (turns, chunks, finish) = (turns.clone(), self.chunks.clone(), self.finish.clone());
        tokio::spawn(async move {
            let turn = turns.acquire_owned().await;
            spawn_blocking(move || {
                let result = work(&chunks);
                drop((turn, chunks));
                report(&finish, Ok((id, result)));
            });
        });
    }
}

fn store(
    chunks: &Chunks,
    group: &[Put],
    failures: &watch::Sender<Failures>,
) -> Vec<Result<(), DiskError>> {
    let results = chunks.put_each(&Vec::from_iter(group.iter().map(|it| (it.1, &it.2))));
    for (&result, (.., chunk)) in results.iter().zip(group) {
        let lacks_bytes = result == Err(DiskError::Full)
            && chunks.free().is_ok_and(|free| free <= chunk.bytes.len() as u64);
        failures.send_modify(|it| it.note_store(result, lacks_bytes));
    }
    results
}

/// Does `read` once the time in `next` has come, and sets that for the one after it.
async fn gently<T>(next: &Mutex<Instant>, read: impl Future<Output = T>) -> T {
    let mut next = next.lock().await;
    // A timer takes a millisecond even if its time has passed.
    if *next > Instant::now() {
        sleep_until(*next).await;
    }
    let (began, result) = (Instant::now(), read.await);
    let took = began.elapsed();
    if took > SEEK {
        *next = Instant::now() + LONGEST_SCRUB_REST.min(SCRUB_REST * took);
    }
    result
}

fn report(finish: &mpsc::UnboundedSender<Finished>, finished: Finished) {
    // Nobody listens once the node has been dropped.
    finish.send(finished).ok();
}

/// The journal's thread.
struct JournalWriter {
    file: JournalFile,
    ops: blocking::Receiver<(DiskId, JournalOp)>,
    finish: mpsc::UnboundedSender<Finished>,
}

impl JournalWriter {
    fn run(mut self) {
        if let Err(error) = self.serve() {
            report(&self.finish, Err(error));
        }
    }

    fn serve(&mut self) -> Result<(), StoreError> {
        let (mut records, mut appends, mut reads) = (Vec::new(), Vec::new(), Vec::new());
        let mut full = false;
        loop {
            let first = if full {
                match self.ops.recv_timeout(FULL_RETRY) {
                    Err(blocking::RecvTimeoutError::Disconnected) => return Ok(()),
                    first => first.ok(),
                }
            } else {
                let Ok(first) = self.ops.recv() else { return Ok(()) };
                Some(first)
            };
            for (id, op) in first.into_iter().chain(self.ops.try_iter()) {
                match op {
                    JournalOp::Append(more) => {
                        records.extend(more);
                        appends.push(id);
                    }
                    JournalOp::Read(read) => reads.push((id, read)),
                }
            }
            match if records.is_empty() { Ok(()) } else { self.file.append(&records) } {
                Err(error @ StoreError::Full(_)) => {
                    if !std::mem::replace(&mut full, true) {
                        warn!("the node cannot vote or follow its section, because {error}");
                    }
                    continue;
                }
                written => written?,
            }
            (full, records) = (false, Vec::new());
            for id in appends.drain(..) {
                report(&self.finish, Ok((id, Ok(Done::Durable))));
            }
            for (id, read) in reads.drain(..) {
                let result = read(&mut self.file).map_err(|error| {
                    warn!("cannot read the journal: {error}");
                    DiskError::Failed
                });
                report(&self.finish, Ok((id, result)));
            }
        }
    }
}

/// Does `work` on a thread that may wait for the disk.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.expect("work on the disk does not panic")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_scrub_leaves_a_slow_disk_idle_most_of_the_time_and_a_fast_one_not() {
        for (read_ms, all_ms) in [(1, 10), (20, 920), (30_000, 309_000)] {
            let (next, began) = (Mutex::new(Instant::now()), Instant::now());
            for _ in 0..10 {
                let read = async { tokio::time::sleep(Duration::from_millis(read_ms)).await };
                gently(&next, read).await;
            }
            assert_eq!(began.elapsed().as_millis(), all_ms);
        }
    }
}
