//! How fast the uplink carries a short burst.
//!
//! BBR3 divides what has arrived by a whole round trip, so a stripe that is sent in less tells it
//! nothing. But packets that leave faster than the link arrive at the link's pace, and their
//! acknowledgments show that: the dispersion of a packet train. The uplink is the same for all paths,
//! so what one has found, a new one can start with. A burst's first packets are not paced, which shows
//! if the link is faster than was thought.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

/// Packets that leave further apart than noq's pacer ever sends them are not of one train.
const GAP: Duration = Duration::from_millis(12);
/// A train is measured once it has this many bytes, which is a third of a stripe ...
const LONG_BYTES: u64 = 48_000;
/// ... or on a slow link, this many and has taken this long.
const SLOW: (u64, Duration) = (8_000, Duration::from_millis(30));
/// A train that arrives over this much longer than it left was held up by the link.
const STRETCHED: f64 = 1.1;
/// The speed is that of the last so many trains.
const SAMPLES: usize = 32;
/// Most of those shared the link, or met a slower one. Only one in so many is taken to be jitter.
const OUTLIERS: usize = 8;

/// What one train has shown.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// In bytes a second. It is never more than they were sent at, whatever a peer acknowledges.
    rate: f64,
    /// If not, the link may be faster.
    is_held_up: bool,
}

/// One path's packets that have left back to back, and have been acknowledged.
#[derive(Clone, Copy, Debug)]
pub struct Train {
    /// When the first and the last left.
    sent: (Instant, Instant),
    /// When the first was acknowledged.
    since: Instant,
    /// Those after the first.
    bytes: u64,
}

impl Train {
    pub fn new(sent: Instant, now: Instant) -> Self {
        Self { sent: (sent, sent), since: now, bytes: 0 }
    }

    /// Takes an acknowledgment of `bytes` that were `sent` then.
    pub fn extend(
        &mut self,
        now: Instant,
        sent: RangeInclusive<Instant>,
        bytes: u64,
    ) -> Option<Sample> {
        let fresh = Self::new(*sent.end(), now);
        if *sent.start() > self.sent.1 + GAP {
            *self = fresh;
            return None;
        }
        (self.sent.1, self.bytes) = (*sent.end(), self.bytes + bytes);
        let (leaving, arriving) = (self.sent.1 - self.sent.0, now - self.since);
        let is_long = self.bytes >= LONG_BYTES || self.bytes >= SLOW.0 && arriving >= SLOW.1;
        is_long.then(|| Sample {
            rate: std::mem::replace(self, fresh).bytes as f64 / leaving.max(arriving).as_secs_f64(),
            is_held_up: arriving > leaving.mul_f64(STRETCHED),
        })
    }
}

/// What the trains of all paths come to.
#[derive(Debug)]
pub struct Speed {
    /// In bytes a second.
    pub rate: f64,
    samples: VecDeque<f64>,
}

impl Speed {
    /// With a first guess.
    pub fn new(rate: f64) -> Self {
        Self { rate, samples: VecDeque::new() }
    }

    pub fn add(&mut self, sample: Sample) {
        if sample.is_held_up || sample.rate > self.rate {
            self.samples.truncate(SAMPLES - 1);
            self.samples.push_front(sample.rate);
            let mut rates = Vec::from_iter(self.samples.iter().copied());
            rates.sort_by(|one, other| other.total_cmp(one));
            self.rate = rates[rates.len() / OUTLIERS];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::estimator::{HOME_RATE, UplinkEstimator};
    use super::*;

    /// Sends a stripe in `packets` through a `link`, at `pace` but for the first twenty, and has
    /// each five acknowledged.
    fn burst(estimator: &UplinkEstimator, packets: u32, pace: f64, link: f64) {
        let start = Instant::now();
        let after = |packets: u32, rate| start + Duration::from_secs(1400).div_f64(rate) * packets;
        let mut train = Train::new(start - 2 * GAP, start);
        for first in (0..packets).step_by(5) {
            let [sent, last] = [first, first + 4].map(|it| after(it.saturating_sub(20), pace));
            let arrived = last.max(after(first + 4, link)) + Duration::from_millis(60);
            let sample = train.extend(arrived, sent..=last, 7000);
            sample.into_iter().for_each(|sample| estimator.measured(sample));
        }
    }

    fn settled_on(link: f64) -> UplinkEstimator {
        let estimator = UplinkEstimator::default();
        (0..30).for_each(|_| burst(&estimator, 90, estimator.burst_rate(), link));
        estimator
    }

    #[track_caller]
    fn assert_paced_for(estimator: &UplinkEstimator, link: f64) {
        assert!(
            (0.9 * link..1.1 * link).contains(&estimator.burst_rate()),
            "{}",
            estimator.burst_rate()
        );
    }

    #[test]
    fn thirty_stripes_find_any_home_link() {
        for link in [HOME_RATE / 10.0, HOME_RATE / 2.0, HOME_RATE, 5.0 * HOME_RATE] {
            assert_paced_for(&settled_on(link), link);
        }
    }

    #[test]
    fn neither_a_slow_sender_nor_some_slow_readers_are_taken_for_a_slow_link() {
        let estimator = settled_on(HOME_RATE);
        (0..100).for_each(|_| burst(&estimator, 90, HOME_RATE / 4.0, HOME_RATE));
        assert_paced_for(&estimator, HOME_RATE);
        for reader in [HOME_RATE, HOME_RATE / 10.0].repeat(20) {
            burst(&estimator, 45, estimator.burst_rate(), reader);
        }
        assert_paced_for(&estimator, HOME_RATE);
    }

    #[test]
    fn a_link_that_has_become_slower_is_found_out() {
        let estimator = settled_on(5.0 * HOME_RATE);
        (0..30).for_each(|_| burst(&estimator, 90, estimator.burst_rate(), HOME_RATE));
        assert_paced_for(&estimator, HOME_RATE);
    }
}
