//! Slows down a path that loses most of what it sends.
//!
//! BBR3 keeps a window of four packets whatever is lost, and a side with so little in flight is not paced.
//! So a link that drops at once what it cannot carry is offered the same burst again and again. Only the
//! small probes in between get through, and those of a few senders are enough to fill a slow link.

use std::time::{Duration, Instant};

use super::estimator::HOME_RATE;

/// A look lasts until it is this old, and the fate of so many bytes is known.
const LOOK: (Duration, u64) = (Duration::from_millis(200), 5_000);
/// In bytes a second. Acknowledgments wait for the pace too, here for up to a third of a second.
const LEAST_RATE: f64 = 4_000.0;

/// One path's.
#[derive(Clone, Copy, Debug)]
pub struct Brake {
    since: Instant,
    arrived: u64,
    lost: u64,
    /// Whether the last look lost more than arrived. One such look may be an outage that is over.
    was_bad: bool,
    rate: Option<f64>,
}

impl Brake {
    pub fn new(now: Instant) -> Self {
        Self { since: now, arrived: 0, lost: 0, was_bad: false, rate: None }
    }

    /// The most bytes that the path may send in a second, if it is held back.
    pub fn rate(&self) -> Option<u64> {
        self.rate.map(|rate| rate as u64)
    }

    pub fn lost(&mut self, bytes: u64) {
        self.lost += bytes;
    }

    pub fn acknowledged(&mut self, now: Instant, bytes: u64) {
        self.arrived += bytes;
        let length = now.saturating_duration_since(self.since);
        if length < LOOK.0 || self.arrived + self.lost < LOOK.1 {
            return;
        }
        let is_bad = self.lost > self.arrived;
        let rate = match (is_bad, self.was_bad) {
            (true, true) => Some(LEAST_RATE.max(2.0 * self.arrived as f64 / length.as_secs_f64())),
            (true, false) => self.rate,
            (false, _) => self.rate.map(|rate| 2.0 * rate).filter(|rate| *rate < HOME_RATE),
        };
        *self = Self { was_bad: is_bad, rate, ..Self::new(now) };
    }
}
