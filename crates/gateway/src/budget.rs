//! The bound on the memory of requests under way.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::problem::Problem;

/// Long enough to ride out a burst, and short enough that overload is answered promptly.
const PATIENCE: Duration = Duration::from_secs(1);
/// The most stalled readers that one request ends. Usually the first makes room enough.
const RECLAIMS: u32 = 20;
/// What any request counts as: a manifest, decoded, and the calls to fetch it.
const LEAST_KIB: u64 = 128;

pub(crate) struct Budget {
    total_kib: u32,
    free: Arc<Semaphore>,
    /// Where stalled readers queue to be cut off. It holds no permits.
    wanted: Semaphore,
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
        Self { total_kib, free, wanted: Semaphore::new(0) }
    }

    /// Reserves `bytes`, or the whole budget if that is less.
    pub async fn lease(&self, bytes: u64) -> Result<Lease, Problem> {
        let kib = bytes.div_ceil(1024).max(LEAST_KIB).min(self.total_kib.into()) as u32;
        tokio::select! {
            biased;
            permit = self.free.clone().acquire_many_owned(kib) => {
                Ok(Lease { _permit: Arc::new(permit.expect("a budget is never closed")) })
            }
            () = self.reclaim() => Err(Problem::Busy),
        }
    }

    /// Asks one stalled reader after another for its room, until patience runs out.
    async fn reclaim(&self) {
        for _ in 0..RECLAIMS {
            // This wakes the first who waits, and leaves nothing for later if nobody does.
            self.wanted.add_permits(1);
            self.wanted.forget_permits(1);
            tokio::time::sleep(PATIENCE / RECLAIMS).await;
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
