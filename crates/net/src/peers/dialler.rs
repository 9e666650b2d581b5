//! Limits our own handshakes, so that a shortage of processor time does not cause more of them.
//!
//! A handshake costs as much as about a hundred small messages. When machines are starved, peers look
//! silent and dials time out, so more are made and all that work is wasted. The time that our own
//! handshakes have lately taken shows that, and everything here stretches with it.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::config::PartyRole;
use crate::sync::lock;

/// Covers two to four tries of the first packet, so a peer that comes back is found within 2 s.
const LEAST_TIMEOUT: Duration = Duration::from_secs(4);
/// A first packet is then sent again after 2 s.
const MOST_PATIENT_RTT: Duration = Duration::from_millis(666);
/// Bounds what peers that answer slowly on purpose can make us wait for others.
const SLOWEST: Duration = Duration::from_secs(4);
/// How many dials a node has under way at once, and the least time after which a slow one stops
/// counting towards that limit. It is not cancelled then. So dead peers hold up nobody for long.
const NODE_TURNS: (usize, Duration) = (4, Duration::from_millis(50));
/// The same for a client. A reader waits for each of its dials, so there are as many as fill a core
/// over home links. But a client that hears no answers begins only 256 a second.
const CLIENT_TURNS: (usize, Duration) = (128, Duration::from_millis(500));

pub struct Dialler {
    turns: Semaphore,
    least_turn: Duration,
    usual: Mutex<Duration>,
}

impl Dialler {
    pub fn new(role: PartyRole) -> Self {
        let (turns, least_turn) = if role == PartyRole::Node { NODE_TURNS } else { CLIENT_TURNS };
        Self { turns: Semaphore::new(turns), least_turn, usual: Mutex::default() }
    }

    /// What a handshake has lately taken.
    pub fn usual(&self) -> Duration {
        *lock(&self.usual)
    }

    /// The round trip to assume for a dial that is in no hurry. iroh repeats its probes for a hole
    /// after a tenth of that, so this lets the first be answered.
    pub fn patient_rtt(&self) -> Duration {
        (12 * self.usual()).min(MOST_PATIENT_RTT)
    }

    /// How long a handshake may take, in either direction.
    pub fn patience(&self) -> Duration {
        LEAST_TIMEOUT + 6 * self.usual()
    }

    /// Runs `handshake` in its turn. None if it takes too long, or if it had to queue and is no
    /// longer wanted by then.
    pub async fn run<T, E>(
        &self,
        is_wanted: impl FnOnce() -> bool,
        handshake: impl Future<Output = Result<T, E>>,
    ) -> Option<Result<T, E>> {
        let turn = match self.turns.try_acquire() {
            Ok(turn) => turn,
            Err(_) => self.turns.acquire().await.ok().filter(|_| is_wanted())?,
        };
        let began = Instant::now();
        let mut handshake = std::pin::pin!(timeout(self.patience(), handshake));
        let early = tokio::select! {
            result = &mut handshake => Some(result),
            () = sleep(self.least_turn + 4 * self.usual()) => None,
        };
        drop(turn);
        let result = match early {
            Some(result) => result,
            None => handshake.await,
        };
        if let Ok(Ok(_)) = result {
            let mut usual = lock(&self.usual);
            *usual = (*usual * 3 + began.elapsed().min(SLOWEST)) / 4;
        }
        result.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_that_hears_nothing_dials_at_a_bounded_rate_and_only_for_those_who_wait() {
        let (dialler, start) = (Arc::new(Dialler::new(PartyRole::Client)), Instant::now());
        let begun = Arc::new(AtomicUsize::new(0));
        for _ in 0..5000 {
            let (dialler, begun) = (dialler.clone(), begun.clone());
            let silent = async move {
                begun.fetch_add(1, Relaxed);
                pending::<Result<(), ()>>().await
            };
            let is_wanted = move || start.elapsed() < Duration::from_millis(1900);
            tokio::spawn(async move { dialler.run(is_wanted, silent).await });
        }
        sleep(Duration::from_millis(2100)).await;
        assert_eq!(begun.load(Relaxed), 512);
        let asked = Instant::now();
        assert_eq!(dialler.run(|| true, async { Ok::<_, ()>(()) }).await, Some(Ok(())));
        assert_eq!(asked.elapsed(), Duration::ZERO);
    }
}
