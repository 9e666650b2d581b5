//! What makes a publisher's signed request good only here, and only once.

use std::collections::HashSet;
use std::time::Duration;

use sectionstore_protocol::Hash;
use tokio::time::Instant;

/// A challenge is given out for this long, and taken for as long again.
const GIVEN_FOR: Duration = Duration::from_secs(600);
/// Or for this many requests, whose nonces take 4 MiB.
const MOST_REQUESTS: usize = 100_000;

pub(super) struct Challenges {
    /// The current one and the one before, each with the nonces of the requests that it has let in.
    taken: [(u64, HashSet<Hash>); 2],
    since: Instant,
}

impl Challenges {
    pub fn new() -> Self {
        Self { taken: [draw(), draw()], since: Instant::now() }
    }

    /// The one that publishers are to sign.
    pub fn current(&mut self) -> u64 {
        let is_full = self.taken.iter().any(|(_, nonces)| nonces.len() >= MOST_REQUESTS);
        if self.since.elapsed() >= 2 * GIVEN_FOR {
            *self = Self::new();
        } else if self.since.elapsed() >= GIVEN_FOR || is_full {
            self.taken[1] = std::mem::replace(&mut self.taken[0], draw());
            self.since = Instant::now().min(self.since + GIVEN_FOR);
        }
        self.taken[0].0
    }

    /// Whether `challenge` is still taken, and no request has come with it and this `nonce` before.
    pub fn admit(&mut self, challenge: u64, nonce: Hash) -> bool {
        self.current();
        self.taken.iter_mut().any(|(taken, nonces)| *taken == challenge && nonces.insert(nonce))
    }
}

/// A publisher's first request has 0.
fn draw() -> (u64, HashSet<Hash>) {
    (fastrand::u64(1..), HashSet::new())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_requests_takes_bounded_memory_and_lets_no_old_one_in_again() {
        let (mut challenges, nonce) = (Challenges::new(), |at: usize| Hash::of("test", &at));
        let first = challenges.current();
        for at in 0..3 * MOST_REQUESTS {
            let challenge = challenges.current();
            assert!(challenges.admit(challenge, nonce(at)) && !challenges.admit(first, nonce(0)));
            assert!(challenges.taken.iter().all(|(_, nonces)| nonces.len() <= MOST_REQUESTS));
        }
    }
}
