//! The bound on the memory of requests under way.
//!
//! Memory is given out in two ways. A [`Lease`] is the little that a response cannot do without,
//! and it waits for that. A [`Loan`] is for reading ahead, and is granted at once or not at all.
//! Loans take at most half of what leases leave. So however many requests wait for the network or
//! for their readers, there is memory for one that the cache can answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::admission::QUIET_BYTES_PER_NODE;
use crate::problem::Problem;

/// The longest wait for memory: enough to ride out a burst.
const PATIENCE: Duration = Duration::from_secs(1);
/// The most stalled readers that one request ends. Usually the first makes room enough.
const RECLAIMS: u32 = 20;
/// What any request counts as: a download's block and piece, or a manifest and its decoding. With
/// every connection in use, that is three quarters of the default budget.
const LEAST_KIB: u64 = 96;
/// How long a reader may keep us waiting before others' needs count against it. This outlasts a few
/// lost packets, and bounds how fast slow readers can make the gateway fetch what it then drops.
pub(crate) const GRACE: Duration = Duration::from_secs(2);
/// A smaller network, or one that is not known yet, counts as this many nodes.
const LEAST_NODES: usize = 16;

pub(crate) struct Budget {
    total_kib: u32,
    free: Arc<Semaphore>,
    lent_kib: Arc<AtomicUsize>,
    /// Where stalled readers queue to be cut off. It holds no permits.
    wanted: Semaphore,
    nodes: AtomicUsize,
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
        let (lent_kib, wanted) = (Arc::default(), Semaphore::new(0));
        Self { total_kib, free, lent_kib, wanted, nodes: LEAST_NODES.into() }
    }

    pub fn bytes(&self) -> usize {
        self.total_kib as usize * 1024
    }

    pub fn set_nodes(&self, nodes: usize) {
        self.nodes.store(nodes.max(LEAST_NODES), Relaxed);
    }

    pub fn nodes(&self) -> usize {
        self.nodes.load(Relaxed)
    }

    /// Reserves `bytes`, or the whole budget if that is less.
    pub async fn lease(&self, bytes: u64) -> Result<Lease, Problem> {
        let granted = self.free.clone().acquire_many_owned(self.lease_kib(bytes));
        tokio::select! {
            biased;
            permit = granted => Ok(Lease { _permit: Arc::new(permit.expect("a budget is never closed")) }),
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

    /// Whether a quarter of it is in use. Beyond that, little is left to lend.
    pub fn is_crowded(&self) -> bool {
        self.leased_bytes() >= self.bytes() as u64 / 4
    }

    /// What is lent, and the most that may be.
    fn loans_kib(&self) -> (usize, usize) {
        let lent = self.lent_kib.load(Relaxed);
        (lent, (lent + self.free.available_permits()) / 2)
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
