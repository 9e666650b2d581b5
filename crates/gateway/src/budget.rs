//! The bounds on requests under way: on their memory, and on what they ask of the network.
//!
//! Both are queues, so a short burst only has to wait. If someone has waited for long, the gateway
//! is overloaded, and sheds load: new requests are refused at once and do not join the queue. So
//! the network gets no more work than it can do, and the refusals end as soon as the queue has
//! drained. It is overloaded too while the nodes have too long a [`Backlog`], or its own [`Intake`] has.
//!
//! Memory is given out in two ways. A [`Lease`] is the little that a response cannot do without,
//! and it waits for that. A [`Loan`] is for reading ahead, and is granted at once or not at all.
//! Loans take at most half of what leases leave. So however many requests wait for the network or
//! for their readers, there is memory for one that the cache can answer.

mod intake;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use self::intake::Intake;
use crate::backlog::{Backlog, LATE, Stage, owner};
use crate::problem::Problem;

/// The longest wait for memory: enough to ride out a burst.
const PATIENCE: Duration = Duration::from_secs(1);
/// A wait this long means overload. A busy machine's hiccups are shorter.
const OVERLOAD: Duration = Duration::from_millis(500);
/// This shorter wait counts as an overload too, once there is almost no memory left to lend. Fast
/// readers would then go block by block, which costs the network more just when it can least afford
/// it. The same holds once three quarters of all memory are taken: the rest is kept for requests
/// that the cache can answer.
const CROWDED_OVERLOAD: Duration = Duration::from_millis(100);
/// For this long after an overload, the shorter wait already applies when half of the loans are
/// out. At first a flood looks like many slow readers, who must be let in. But a flood that comes
/// back should be stopped sooner.
const FLOOD_LASTS: Duration = Duration::from_secs(2);
/// The most stalled readers that one request ends. Usually the first makes room enough.
const RECLAIMS: u32 = 20;
/// What any request counts as: a download's block and piece, or a manifest and its decoding. With
/// every connection in use, that is three quarters of the default budget.
const LEAST_KIB: u64 = 96;
/// How long a reader may keep us waiting before others' needs count against it. This outlasts a few
/// lost packets, and bounds how fast slow readers can make the gateway fetch what it then drops.
pub(crate) const GRACE: Duration = Duration::from_secs(2);

/// What is fetched at once, for each node of the network: 25 times what a home link has in flight.
/// With much more, nodes refuse chunks that they have already read, and hedges feed on the delay.
pub(crate) const BYTES_PER_NODE: usize = 4 << 20;
/// With less than this under way, the network is quiet. A home link sends it in a fifth of a second.
const QUIET_BYTES_PER_NODE: usize = BYTES_PER_NODE / 8;
/// About a round trip.
const LOOK_FOR_QUIET_EVERY: Duration = Duration::from_millis(50);
/// At most so many bytes of large fetches stand in the queue for the network, and the rest wait to
/// join it. A reader who goes block by block queues many times, and must not find a flood of whole
/// chunks ahead each time.
const LARGE_QUEUED_BYTES: usize = BYTES_PER_NODE / 4;
/// A smaller network, or one that is not known yet, counts as this many nodes.
const LEAST_NODES: usize = 16;
/// What any fetch counts as, since a small one still costs a call and a seek.
const LEAST_FETCH_BYTES: usize = 64 * 1024;

pub(crate) struct Budget {
    total_kib: u32,
    free: Arc<Semaphore>,
    lent_kib: Arc<AtomicUsize>,
    /// Where stalled readers queue to be cut off. It holds no permits.
    wanted: Semaphore,
    /// One node's bytes. A fetch takes that node's share of its own.
    turns: Arc<Semaphore>,
    /// The places of large fetches in that queue, in the same unit.
    large: Semaphore,
    nodes: AtomicUsize,
    backlog: Backlog,
    intake: Intake,
    /// Whoever has waited for too long holds a clone.
    overdue: Arc<()>,
    /// When such a wait last ended.
    last_overload: Mutex<Option<Instant>>,
}

/// A share of a [`Budget`]. It is given back when its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Lease {
    _permit: Arc<OwnedSemaphorePermit>,
}

/// Memory for reading ahead, until this is dropped.
pub(crate) struct Loan {
    permit: OwnedSemaphorePermit,
    lent_kib: Arc<AtomicUsize>,
}

impl Budget {
    pub fn new(mib: usize) -> Self {
        let total_kib = u32::try_from(mib.saturating_mul(1024)).unwrap_or(u32::MAX).max(1);
        let free = Arc::new(Semaphore::new(total_kib as usize));
        let (turns, nodes) = (Arc::new(Semaphore::new(BYTES_PER_NODE)), LEAST_NODES.into());
        let (lent_kib, wanted, overdue) = (Arc::default(), Semaphore::new(0), Arc::default());
        let large = Semaphore::new(LARGE_QUEUED_BYTES);
        Self {
            total_kib,
            free,
            lent_kib,
            wanted,
            turns,
            large,
            nodes,
            backlog: Backlog::default(),
            intake: Intake::new(),
            overdue,
            last_overload: Mutex::default(),
        }
    }

    pub fn set_nodes(&self, nodes: usize) {
        self.nodes.store(nodes.max(LEAST_NODES), Relaxed);
    }

    pub fn nodes(&self) -> usize {
        self.nodes.load(Relaxed)
    }

    /// Waits until the network has little else to do for us. Reads that nobody waits for begin only then.
    pub async fn until_quiet(&self) {
        while self.is_overloaded()
            || self.intake.is_full()
            || self.turns.available_permits() < BYTES_PER_NODE - QUIET_BYTES_PER_NODE
        {
            sleep(LOOK_FOR_QUIET_EVERY).await;
        }
    }

    /// Whether a new request should be refused, unless it can be answered without any wait.
    pub fn is_overloaded(&self) -> bool {
        self.is_overdue() || self.backlog.is_too_long(self.nodes())
    }

    /// Whether that is because someone has waited too long for memory or for a turn.
    pub fn is_overdue(&self) -> bool {
        Arc::strong_count(&self.overdue) > 1 || self.intake.is_overloaded()
    }

    /// Replies now wait so long for the gateway's own link or processor.
    pub fn note_delay(&self, delay: Option<Duration>) {
        delay.inspect(|delay| self.intake.note_delay(*delay));
    }

    /// Reserves `bytes`, or the whole budget if that is less.
    pub async fn lease(&self, bytes: u64) -> Result<Lease, Problem> {
        let granted = self.free.clone().acquire_many_owned(self.lease_kib(bytes));
        tokio::select! {
            biased;
            permit = self.queue(granted, sleep(OVERLOAD)) => Ok(Lease { _permit: Arc::new(permit) }),
            () = self.reclaim() => Err(Problem::Busy),
        }
    }

    fn lease_kib(&self, bytes: u64) -> u32 {
        bytes.div_ceil(1024).max(LEAST_KIB).min(self.total_kib.into()) as u32
    }

    /// How many leases of `bytes` fit into half of the budget, but at least one.
    pub fn leases_in_half(&self, bytes: u64) -> usize {
        (self.total_kib / 2 / self.lease_kib(bytes)).max(1) as usize
    }

    /// Lends `bytes`, if they can be spared. The last quarter is for a reader who `has_proved_fast`,
    /// so that a crowd of slow ones cannot take it.
    pub fn lend(&self, bytes: u64, has_proved_fast: bool) -> Option<Loan> {
        let (kib, (lent, limit)) = (bytes.div_ceil(1024) as usize, self.loans_kib());
        if lent + kib > if has_proved_fast { limit } else { limit / 4 * 3 } {
            return None;
        }
        let permit = self.free.clone().try_acquire_many_owned(kib as u32).ok()?;
        self.lent_kib.fetch_add(kib, Relaxed);
        Some(Loan { permit, lent_kib: self.lent_kib.clone() })
    }

    /// Lends `bytes` for reading far ahead, as long as all loans together are little for the memory, and
    /// would leave the network quiet. So large files never bring about an overload, and slow down when others come.
    pub fn lend_far(&self, bytes: u64) -> Option<Loan> {
        let (lent, limit) = self.loans_kib();
        let most = (limit / 2).min(self.nodes() * QUIET_BYTES_PER_NODE / 1024);
        (lent + bytes.div_ceil(1024) as usize <= most).then(|| self.lend(bytes, true))?
    }

    /// Whether a loan should end whose reader has kept us waiting so long since it was made. Slow
    /// readers lose theirs well before the limit is reached, so that a new reader finds room.
    pub fn wants_back(&self, waited: Duration) -> bool {
        let (lent, limit) = self.loans_kib();
        // New leases lower the limit, and must not have to wait.
        (waited >= GRACE && lent >= limit / 4) || (waited >= GRACE / 4 && lent > limit)
    }

    /// Whether a short queue for the network is already too long: see [`CROWDED_OVERLOAD`].
    fn is_crowded(&self) -> bool {
        let (lent, limit) = self.loans_kib();
        let is_recent = self.last_overload().is_some_and(|then| then.elapsed() < FLOOD_LASTS);
        (is_recent && lent >= limit / 2)
            || lent >= limit / 16 * 15
            || self.free.available_permits() < self.total_kib as usize / 4
    }

    fn last_overload(&self) -> MutexGuard<'_, Option<Instant>> {
        self.last_overload.lock().expect("nothing panics under this lock")
    }

    /// What is lent, and the most that may be.
    fn loans_kib(&self) -> (usize, usize) {
        let lent = self.lent_kib.load(Relaxed);
        (lent, (lent + self.free.available_permits()) / 2)
    }

    /// Runs a `fetch` from the network in its turn, and counts it towards the backlog from then on.
    pub async fn fetch<T, E>(
        &self,
        len: u32,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let counted = async {
            let under_way = self.backlog.begin(LEAST_FETCH_BYTES.max(len as usize));
            fetch.await.inspect(|_| under_way.arrive())
        };
        self.in_turn(len, counted).await
    }

    /// Runs a `fetch` of about `len` bytes in its turn.
    pub async fn in_turn<T>(&self, len: u32, fetch: impl Future<Output = T>) -> T {
        let bytes = LEAST_FETCH_BYTES.max(len as usize);
        let is_large = bytes > LEAST_FETCH_BYTES;
        let has_headers = owner().is_some_and(|(_, stage)| stage == Stage::Body);
        let room = self.intake.enter(bytes, is_large && has_headers).await;
        let share = bytes.div_ceil(self.nodes.load(Relaxed));
        let too_long = async {
            sleep(CROWDED_OVERLOAD).await;
            if !self.is_crowded() {
                sleep(OVERLOAD - CROWDED_OVERLOAD).await;
            }
        };
        let granted = async {
            let place = if is_large { share.min(LARGE_QUEUED_BYTES) } else { 0 };
            let _place = self.large.acquire_many(place as u32).await?;
            self.turns.clone().acquire_many_owned(share.min(BYTES_PER_NODE) as u32).await
        };
        let turn = self.queue(granted, too_long).await;
        let mut fetch = std::pin::pin!(fetch);
        let early = timeout(LATE, &mut fetch).await;
        drop((turn, room));
        match early {
            Ok(fetched) => fetched,
            Err(_) => fetch.await,
        }
    }

    /// Waits for `granted`, and counts as overdue from when `too_long` ends.
    async fn queue(
        &self,
        granted: impl Future<Output = Result<OwnedSemaphorePermit, AcquireError>>,
        too_long: impl Future<Output = ()>,
    ) -> OwnedSemaphorePermit {
        let mut granted = std::pin::pin!(granted);
        let granted = tokio::select! {
            biased;
            granted = &mut granted => granted,
            () = too_long => {
                let _overdue = self.overdue.clone();
                let granted = granted.await;
                *self.last_overload() = Some(Instant::now());
                granted
            }
        };
        granted.expect("a budget is never closed")
    }

    /// Asks one stalled reader after another for its room, until patience runs out.
    async fn reclaim(&self) {
        for _ in 0..RECLAIMS {
            // This wakes the first who waits, and leaves nothing for later if nobody does.
            self.wanted.add_permits(1);
            self.wanted.forget_permits(1);
            sleep(PATIENCE / RECLAIMS).await;
        }
    }

    /// Ends when a request lacks room, and the caller has waited here the longest.
    pub async fn wanted_back(&self) {
        self.wanted.acquire().await.expect("a budget is never closed").forget();
    }

    pub fn leased_bytes(&self) -> u64 {
        (u64::from(self.total_kib) - self.free.available_permits() as u64) * 1024
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.lent_kib.fetch_sub(self.permit.num_permits(), Relaxed);
    }
}
