//! Finds how fast the uplink can send without filling its router's queue.
//!
//! Hardly any volunteer says how fast their link is, and priorities mean nothing in a router's
//! queue. So every connection reports its acknowledgments here, and whether each took longer than
//! its path's best. If most bytes are late, look after look, the link is full, and what was delivered
//! meanwhile is its speed. The rate is set a little below that, and rises for as long as it is used
//! and no queue shows.
//!
//! Jitter, a busy processor or the household's own uploads look like a queue too, and backing off
//! does not cure them. They must not stop repair, so the rate stays above half of the best seen.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::hub::lock;

/// In bytes a second, a home uplink: the rate before anything is measured.
pub const HOME_RATE: f64 = 2_500_000.0;
/// A shorter round trip does not leave the house, so it neither loads the uplink nor shows its queue.
pub const NEAR: Duration = Duration::from_millis(5);
/// 4 Mbit/s. A slower link is overfilled unless its owner sets a limit.
const LEAST_RATE: f64 = 500_000.0;
/// More than a round trip on most paths, so that one look shows the effect of the one before last.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A look that finds fewer packets than about ten shows no queue of ours, but at most one on the way
/// back, or that the acknowledgment of a lone packet is held up.
const LEAST_BYTES: u64 = 14_000;
/// A queue of this length is no jitter, and not yet felt by a reader.
pub const QUEUED: Duration = Duration::from_millis(15);
/// The share of a full link that the rate falls to. The rest drains the queue.
const BACK_OFF: f64 = 0.85;
/// The rate rises only while this share of it is delivered, so it never gets far beyond the link.
const IN_USE: f64 = 0.9;
/// Each look without a queue adds this much more than the last: back at the link's speed after
/// 1.2 s, and at ten times that after 5 s.
const GROWTH: f64 = 0.002;
/// A path's best round trip is forgotten after one or two of these, so that a longer route, or a
/// queue that is not ours, slows us only for that long.
const REMEMBER: Duration = Duration::from_secs(10);

/// What all connections of one party know of its uplink.
#[derive(Debug)]
pub struct Gauge(Mutex<State>);

#[derive(Debug)]
struct State {
    rate: f64,
    least_rate: f64,
    /// Since the last queue, the looks at which the rate was in use.
    clear_looks: u32,
    last: Look,
    looked: Instant,
    bytes: u64,
    late_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Look {
    /// In bytes a second.
    delivered: f64,
    is_queued: bool,
}

impl Default for Gauge {
    fn default() -> Self {
        let (last, looked) = (Look::default(), Instant::now());
        Self(
            State {
                rate: HOME_RATE,
                least_rate: LEAST_RATE,
                clear_looks: 0,
                last,
                looked,
                bytes: 0,
                late_bytes: 0,
            }
            .into(),
        )
    }
}

impl Gauge {
    /// In bytes a second.
    pub fn rate(&self) -> f64 {
        lock(&self.0).rate
    }

    /// `bytes` have arrived, and have spent `delay` in queues.
    pub fn acknowledged(&self, now: Instant, bytes: u64, delay: Duration) {
        let mut state = lock(&self.0);
        state.bytes += bytes;
        state.late_bytes += if delay >= QUEUED { bytes } else { 0 };
        if now >= state.looked + LOOK_EVERY {
            state.look(now);
        }
    }
}

impl State {
    /// It takes two looks to be sure, as acknowledgments come in bunches.
    fn look(&mut self, now: Instant) {
        let delivered = self.bytes as f64 / (now - self.looked).as_secs_f64();
        let is_queued = self.bytes >= LEAST_BYTES && 2 * self.late_bytes > self.bytes;
        let last = std::mem::replace(&mut self.last, Look { delivered, is_queued });
        if is_queued && last.is_queued {
            (self.rate, self.clear_looks) = (self.rate / 2.0, 0);
        } else if !is_queued && delivered >= IN_USE * self.rate {
            self.clear_looks += 1;
            self.rate *= (1.0 + GROWTH * f64::from(self.clear_looks)).min(1.25);
        }
        let mean = delivered.midpoint(last.delivered);
        self.least_rate = self.least_rate.max(mean / 2.0);
        self.rate = self.rate.max(BACK_OFF * mean).max(self.least_rate);
        (self.looked, self.bytes, self.late_bytes) = (now, 0, 0);
    }
}

/// A path's round trip without queues.
#[derive(Clone, Copy, Debug)]
pub struct BestTrip {
    /// Of the period before this one, and of this one.
    least: [Duration; 2],
    since: Instant,
}

impl BestTrip {
    pub fn new(now: Instant) -> Self {
        Self { least: [Duration::MAX; 2], since: now }
    }

    /// Takes a round trip, and gives the best.
    pub fn after(&mut self, now: Instant, trip: Duration) -> Duration {
        if now >= self.since + REMEMBER {
            *self = Self { least: [self.least[1], trip], since: now };
        }
        self.least[1] = self.least[1].min(trip);
        self.least[0].min(self.least[1])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Sends at the gauge's rate for a minute, over a path that adds `delay` at each step.
    /// Gives the share of the link that was used in the last 20 s, and the longest queue then.
    fn fill(link: f64, delay: impl Fn(u32) -> Duration) -> (f64, Duration) {
        let (gauge, start) = (Gauge::default(), Instant::now());
        let (mut best, mut under_way) = (BestTrip::new(start), VecDeque::from([None; 6]));
        let (mut queued, mut used, mut longest) = (0.0, 0.0, Duration::ZERO);
        for step in 0..6000 {
            queued += gauge.rate() * STEP.as_secs_f64();
            let passed = f64::min(queued, link * STEP.as_secs_f64());
            queued -= passed;
            let (now, wait) = (start + STEP * step, Duration::from_secs_f64(queued / link));
            under_way.push_back(Some((passed, 6 * STEP + wait + delay(step))));
            if let Some((bytes, trip)) = under_way.pop_front().flatten() {
                gauge.acknowledged(now, bytes as u64, trip - best.after(now, trip));
            }
            if step >= 4000 {
                (used, longest) = (used + passed / link / 20.0, longest.max(wait));
            }
        }
        (used, longest)
    }

    #[test]
    fn any_link_is_kept_nearly_full_and_its_queue_short_also_after_a_detour() {
        for link in [625_000.0, HOME_RATE, 125_000_000.0] {
            for detour in [0, 100].map(Duration::from_millis) {
                let (used, longest) = fill(link, |step| detour * u32::from(step > 500));
                assert!(
                    used > 0.85 && longest < 6 * STEP,
                    "{link}, {detour:?}: {used}, {longest:?}"
                );
            }
        }
    }

    #[test]
    fn jitter_costs_half_of_the_link_at_most() {
        let (used, _) = fill(HOME_RATE, |step| STEP * (step % 7));
        assert!(used > 0.45, "{used}");
    }
}
