//! Keeps handshakes from feeding on a shortage of processor time.
//!
//! A handshake costs as much as about a hundred small messages. When machines are starved, peers look
//! silent and dials time out, so more are made and all that work is wasted. The time that our own
//! handshakes have lately taken shows that, and everything here stretches with it.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::Role;
use crate::hub::lock;

/// Covers four tries of the first packet, so a peer that comes back is found within 2 s.
const LEAST_TIMEOUT: Duration = Duration::from_secs(4);
/// Bounds what peers that answer slowly on purpose can make us wait for others.
const SLOWEST: Duration = Duration::from_secs(4);
/// A node's dials under way. A client is not limited: a reader waits for each of its dials.
const NODE_TURNS: usize = 4;
/// A dial that is late gives up its turn, though not its try, so dead peers hold up nobody.
const LEAST_TURN: Duration = Duration::from_millis(50);

pub struct Dialler {
    turns: Semaphore,
    usual: Mutex<Duration>,
}

impl Dialler {
    pub fn new(role: Role) -> Self {
        let turns = if role == Role::Node { NODE_TURNS } else { Semaphore::MAX_PERMITS };
        Self { turns: Semaphore::new(turns), usual: Mutex::default() }
    }

    /// What a handshake has lately taken.
    pub fn usual(&self) -> Duration {
        *lock(&self.usual)
    }

    /// How long a handshake may take, in either direction.
    pub fn patience(&self) -> Duration {
        LEAST_TIMEOUT + 6 * self.usual()
    }

    /// Runs `handshake` in its turn. None if it takes too long.
    pub async fn run<T, E>(
        &self,
        handshake: impl Future<Output = Result<T, E>>,
    ) -> Option<Result<T, E>> {
        let turn = self.turns.acquire().await;
        let began = Instant::now();
        let mut handshake = std::pin::pin!(timeout(self.patience(), handshake));
        let early = tokio::select! {
            result = &mut handshake => Some(result),
            () = sleep(LEAST_TURN + 4 * self.usual()) => None,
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
