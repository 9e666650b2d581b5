//! The bounds on requests under way: on their memory, and on what they ask of the network.
//!
//! Both are queues, so that a burst only waits. A queue that keeps someone waiting for long means
//! overload, and then newcomers do not join it. So the network stays as busy as is good for it,
//! refusals are prompt, and they end when the queue has gone.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::problem::Problem;

/// The longest wait for memory: enough to ride out a burst.
const PATIENCE: Duration = Duration::from_secs(1);
/// A wait this long means overload. A busy machine's hiccups are shorter.
const OVERLOAD: Duration = Duration::from_millis(500);
/// So does this wait for a turn, once three quarters of the memory are taken. The rest is then left
/// for what is in the cache.
const CROWDED_OVERLOAD: Duration = Duration::from_millis(100);
/// The most stalled readers that one request ends. Usually the first makes room enough.
const RECLAIMS: u32 = 20;
/// What any request counts as: a manifest, decoded, and the calls to fetch it.
const LEAST_KIB: u64 = 128;

/// What is fetched at once, for each node of the network: 25 times what a home link has in flight.
/// With much more, nodes refuse chunks that they have already read, and hedges feed on the delay.
const BYTES_PER_NODE: usize = 4 << 20;
/// A smaller network, or one that is not known yet, counts as this many nodes.
const LEAST_NODES: usize = 16;
/// What any fetch counts as, since a small one still costs a call and a seek.
const LEAST_FETCH_BYTES: usize = 64 * 1024;
/// A fetch then gives up its turn, though not its try, so that missing chunks hold up no others.
const LONGEST_TURN: Duration = Duration::from_secs(2);

pub(crate) struct Budget {
    total_kib: u32,
    free: Arc<Semaphore>,
    /// Where stalled readers queue to be cut off. It holds no permits.
    wanted: Semaphore,
    /// One node's bytes. A fetch takes that node's share of its own.
    turns: Arc<Semaphore>,
    nodes: AtomicUsize,
    /// Whoever has waited for too long holds a clone.
    overdue: Arc<()>,
}

/// A share of a [`Budget`]. It is given back when its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Lease {
    _permit: Arc<OwnedSemaphorePermit>,
}

impl Budget {
    pub fn new(mib: usize) -> Self {
        let total_kib = u32::try_from(mib.saturating_mul(1024)).unwrap_or(u32::MAX).max(1);
        let free = Arc::new(Semaphore::new(total_kib as usize));
        let (turns, nodes) = (Arc::new(Semaphore::new(BYTES_PER_NODE)), LEAST_NODES.into());
        Self { total_kib, free, wanted: Semaphore::new(0), turns, nodes, overdue: Arc::default() }
    }

    pub fn set_nodes(&self, nodes: usize) {
        self.nodes.store(nodes.max(LEAST_NODES), Relaxed);
    }

    /// Whether a new request should be refused, unless it can be answered without any wait.
    pub fn is_overloaded(&self) -> bool {
        Arc::strong_count(&self.overdue) > 1
    }

    /// Reserves `bytes`, or the whole budget if that is less.
    pub async fn lease(&self, bytes: u64) -> Result<Lease, Problem> {
        let kib = bytes.div_ceil(1024).max(LEAST_KIB).min(self.total_kib.into()) as u32;
        tokio::select! {
            biased;
            permit = self.queue(&self.free, kib, sleep(OVERLOAD)) => Ok(Lease { _permit: Arc::new(permit) }),
            () = self.reclaim() => Err(Problem::Busy),
        }
    }

    /// Runs a `fetch` of about `len` bytes in its turn.
    pub async fn in_turn<T>(&self, len: u32, fetch: impl Future<Output = T>) -> T {
        let share = LEAST_FETCH_BYTES.max(len as usize).div_ceil(self.nodes.load(Relaxed));
        let too_long = async {
            sleep(CROWDED_OVERLOAD).await;
            if self.free.available_permits() >= self.total_kib as usize / 4 {
                sleep(OVERLOAD - CROWDED_OVERLOAD).await;
            }
        };
        let turn = self.queue(&self.turns, share.min(BYTES_PER_NODE) as u32, too_long).await;
        let mut fetch = std::pin::pin!(fetch);
        let early = timeout(LONGEST_TURN, &mut fetch).await;
        drop(turn);
        match early {
            Ok(fetched) => fetched,
            Err(_) => fetch.await,
        }
    }

    async fn queue(
        &self,
        semaphore: &Arc<Semaphore>,
        permits: u32,
        too_long: impl Future<Output = ()>,
    ) -> OwnedSemaphorePermit {
        let mut granted = std::pin::pin!(semaphore.clone().acquire_many_owned(permits));
        let granted = tokio::select! {
            biased;
            granted = &mut granted => granted,
            () = too_long => {
                let _overdue = self.overdue.clone();
                granted.await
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

impl Lease {
    /// Makes `bytes` keep the lease, since they may wait for a slow reader's socket long after the
    /// response has been handed over.
    pub fn attach(&self, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Leased { bytes, _lease: self.clone() })
    }
}

struct Leased {
    bytes: Bytes,
    _lease: Lease,
}

impl AsRef<[u8]> for Leased {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
