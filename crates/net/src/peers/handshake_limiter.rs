//! Who may begin a handshake.
//!
//! A handshake costs a millisecond or two, and iroh remembers each new key for a minute. So under
//! load a peer must first prove its address, and each source gets fewer the more there are in all.

use std::collections::BTreeMap;
use std::time::Duration;

use sectionstore_protocol::io::Source;
use tokio::time::Instant;

/// Handshakes are counted anew this often.
const PERIOD: Duration = Duration::from_secs(10);
/// Up to this many handshakes in a period, nobody is limited. A whole section dials a new elder
/// with fewer.
const CALM: usize = 128;
/// Beyond that, a source may have this many divided by the total: 64 at first, and 8 at 1,024.
const SHARED: usize = 64 * CALM;

/// What to do with a peer's first packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Admit,
    /// Have it prove its address, which costs it a round trip and us no memory.
    Retry,
    /// An honest peer sends its first packet again.
    Ignore,
    /// Tell it that it is shut out, in one packet that is far shorter than its own.
    Refuse,
}

/// The handshakes of this period.
pub struct HandshakeLimiter {
    since: Instant,
    total: usize,
    refused: usize,
    /// Only the proved ones, or anyone could use up another's share.
    proved: BTreeMap<Source, usize>,
}

impl HandshakeLimiter {
    pub fn new() -> Self {
        Self { since: Instant::now(), total: 0, refused: 0, proved: BTreeMap::new() }
    }

    fn renew(&mut self) {
        if self.since.elapsed() >= PERIOD {
            *self = Self::new();
        }
    }

    /// For a source that is shut out. No allowance counts the refusals, so there are only few.
    pub fn turn_away(&mut self) -> Decision {
        self.renew();
        self.refused += 1;
        if self.refused <= CALM { Decision::Refuse } else { Decision::Ignore }
    }

    pub fn knock(&mut self, source: Source, is_proved: bool) -> Decision {
        self.renew();
        if is_proved {
            let count = self.proved.entry(source).or_default();
            if *count * self.total >= SHARED {
                return Decision::Ignore;
            }
            *count += 1;
        } else if self.total >= CALM {
            return Decision::Retry;
        }
        self.total += 1;
        Decision::Admit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_uses_up_only_its_own_sources_share() {
        let [flood, honest] = [1, 2].map(|last| Source::of(Some([10, 0, 0, last].into())));
        let mut handshake_limiter = HandshakeLimiter::new();
        let mut admitted = |source, is_proved| {
            (0..10_000)
                .filter(|_| handshake_limiter.knock(source, is_proved) == Decision::Admit)
                .count()
        };
        // The first flood forges the honest peer's address.
        assert_eq!([admitted(honest, false), admitted(flood, true)], [CALM, 47]);
        assert_eq!(handshake_limiter.knock(honest, false), Decision::Retry);
        assert_eq!(handshake_limiter.knock(honest, true), Decision::Admit);
        tokio::time::advance(PERIOD).await;
        let refusals = (0..10_000).filter(|_| handshake_limiter.turn_away() == Decision::Refuse);
        assert_eq!(refusals.count(), CALM);
        assert_eq!(handshake_limiter.knock(flood, false), Decision::Admit);
    }
}
