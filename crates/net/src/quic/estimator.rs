//! Finds how fast the uplink can send without filling its router's queue.
//!
//! Hardly any volunteer says how fast their link is, and priorities mean nothing in a router's
//! queue. So every connection reports its acknowledgments here, and whether each took longer than
//! its path's best. If most bytes are late, look after look, the link is full, and what was delivered
//! meanwhile is its speed. The rate is set a little below that, and rises for as long as it is used
//! and no queue shows. A queue that never empties comes to be taken for part of the path, and then
//! shows only by overflowing. So heavy loss counts as a queue too.
//!
//! Jitter, a busy processor or the household's own uploads look like a queue too, and backing off
//! does not cure them. They must not stop repair, so the rate stays above half of the best that was
//! kept up for seconds, unless that much overflows the link.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use super::speed::{Sample, Speed};
use crate::sync::lock;

/// In bytes a second, a home uplink: the rate before anything is measured.
pub const HOME_RATE: f64 = 2_500_000.0;
/// A shorter round trip does not leave the house, so it neither loads the uplink nor shows its queue.
pub const NEAR: Duration = Duration::from_millis(5);
/// 4 Mbit/s. Delay alone cannot tell a slower link from a fast one with jitter, so the rate goes below
/// this only if the [`Speed`] of packet trains does.
const LEAST_RATE: f64 = 500_000.0;
/// More than a round trip on most paths, so that one look shows the effect of the one before last.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A look that finds fewer packets than about ten shows no queue of ours, but at most one on the way
/// back, or that the acknowledgment of a lone packet is held up.
const LEAST_BYTES: u64 = 14_000;
/// A queue of this length is no jitter, and not yet felt by a reader.
pub const QUEUED: Duration = Duration::from_millis(15);
/// A queue overflows if one byte is lost for so many that arrive. Random loss is a tenth of that.
const OVERFLOW: u64 = 20;
/// Acknowledgments that a hiccup has held up all come at once. Over this long that evens out.
const SPELL: Duration = Duration::from_secs(3);
/// The share of a full link that the rate falls to. The rest drains the queue.
const BACK_OFF: f64 = 0.85;
/// The rate keeps this share of what the link has just carried. A queue then is the readers' own.
const KEPT: f64 = 0.8;
/// The rate rises only while this share of it is delivered, so it never gets far beyond the link.
const IN_USE: f64 = 0.9;
/// Each look without a queue adds this much more than the last: back at the link's speed after
/// 1.2 s, and at ten times that after 5 s.
const GROWTH: f64 = 0.002;
/// The most that a look adds near a slow link's speed. The queue is then under 25 ms when it shows.
const CREEP: f64 = 0.005;
/// A path's best round trip is forgotten after one or two of these, so that a longer route, or a
/// queue that is not ours, slows us only for that long.
const REMEMBER: Duration = Duration::from_secs(10);
/// Whatever peers make of their acknowledgments, a burst's pace stays within 1 and 200 Mbit/s.
const BURST_RATES: (f64, f64) = (125_000.0, 25_000_000.0);
/// The share of lost bytes before anything is measured: that of a home link.
const HOME_LOSS: f64 = 0.005;
/// That share is averaged over about this many bytes, of which a home link loses fifteen packets.
const LOSS_MEMORY_BYTES: f64 = 4_000_000.0;

/// What all connections of one party know of its uplink.
#[derive(Debug)]
pub struct UplinkEstimator(Mutex<EstimatorState>);

#[derive(Debug)]
struct EstimatorState {
    rate: f64,
    least_rate: f64,
    /// The most that two looks in a row have proved, in the last spell and in this one.
    peaks: [f64; 2],
    /// Since the last queue, the looks at which the rate was in use.
    clear_looks: u32,
    last: Look,
    look: Count,
    spell: Count,
    speed: Speed,
    loss: f64,
}

/// What has become of our bytes for a while.
#[derive(Clone, Copy, Debug)]
struct Count {
    since: Instant,
    arrived: u64,
    late: u64,
    lost: u64,
    longest_delay: Duration,
}

impl Count {
    fn new(since: Instant) -> Self {
        Self { since, arrived: 0, late: 0, lost: 0, longest_delay: Duration::ZERO }
    }

    /// Once it is `length` old: what it came to, and how many bytes arrived each second.
    fn take_after(&mut self, now: Instant, length: Duration) -> Option<(Self, f64)> {
        let count =
            (now >= self.since + length).then(|| std::mem::replace(self, Self::new(now)))?;
        Some((count, count.arrived as f64 / (now - count.since).as_secs_f64()))
    }

    fn overflows(&self) -> bool {
        self.arrived >= LEAST_BYTES && OVERFLOW * self.lost > self.arrived
    }

    fn is_queued(&self) -> bool {
        self.arrived >= LEAST_BYTES && 2 * self.late > self.arrived || self.overflows()
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Look {
    /// In bytes a second.
    delivered: f64,
    /// The same, or 0 if the bytes may have been held up and have come all at once.
    proved: f64,
    is_queued: bool,
}

impl Default for UplinkEstimator {
    fn default() -> Self {
        let (last, look) = (Look::default(), Count::new(Instant::now()));
        let (rate, least_rate) = (HOME_RATE, 0.0);
        let (peaks, spell, speed, loss) = ([0.0; 2], look, Speed::new(HOME_RATE), HOME_LOSS);
        Self(
            EstimatorState {
                rate,
                least_rate,
                peaks,
                clear_looks: 0,
                last,
                look,
                spell,
                speed,
                loss,
            }
            .into(),
        )
    }
}

impl UplinkEstimator {
    /// In bytes a second.
    pub fn rate(&self) -> f64 {
        lock(&self.0).rate
    }

    /// How fast a path may send while it shows no congestion, in bytes a second.
    pub fn burst_rate(&self) -> f64 {
        let EstimatorState { speed, peaks, .. } = &*lock(&self.0);
        // Trains that share the link each show only their part of it.
        speed.rate.max(peaks[0]).max(peaks[1]).clamp(BURST_RATES.0, BURST_RATES.1)
    }

    /// The share of our bytes that have lately been lost.
    pub fn loss(&self) -> f64 {
        lock(&self.0).loss
    }

    pub fn measured(&self, sample: Sample) {
        lock(&self.0).speed.add(sample);
    }

    /// `bytes` have arrived, and have spent `delay` in queues.
    pub fn acknowledged(&self, now: Instant, bytes: u64, delay: Duration) {
        let state = &mut *lock(&self.0);
        state.loss /= 1.0 + bytes as f64 / LOSS_MEMORY_BYTES;
        for count in [&mut state.look, &mut state.spell] {
            count.arrived += bytes;
            count.longest_delay = count.longest_delay.max(delay);
            count.late += if delay >= QUEUED { bytes } else { 0 };
        }
        if let Some((spell, delivered)) = state.spell.take_after(now, SPELL) {
            let before = if spell.overflows() { 0.0 } else { state.least_rate };
            state.least_rate = before.max(delivered / 2.0);
            state.peaks = [state.peaks[1], 0.0];
        }
        if let Some((look, delivered)) = state.look.take_after(now, LOOK_EVERY) {
            let proved = if look.longest_delay < LOOK_EVERY { delivered } else { 0.0 };
            state.adjust(Look { delivered, proved, is_queued: look.is_queued() });
        }
    }

    pub fn lost(&self, bytes: u64) {
        let mut state = lock(&self.0);
        state.loss += bytes as f64 / LOSS_MEMORY_BYTES;
        state.look.lost += bytes;
        state.spell.lost += bytes;
    }
}

impl EstimatorState {
    /// It takes two looks to be sure, as acknowledgments come in bunches.
    fn adjust(&mut self, look: Look) {
        let last = std::mem::replace(&mut self.last, look);
        let slow_link = Some(self.speed.rate.max(BURST_RATES.0)).filter(|rate| *rate < LEAST_RATE);
        if let (true, Some(link)) = (look.is_queued, slow_link) {
            // Here the trains are a second measurement, and what waits in QUIC's buffers takes seconds
            // to drain. So the rate falls at once, and goes on falling while the queue lasts.
            (self.rate, self.clear_looks) = (BACK_OFF * self.rate.min(link), 0);
        } else if look.is_queued && last.is_queued {
            let link = look.delivered.max(last.delivered);
            self.rate = (BACK_OFF * link).clamp(self.rate / 2.0, self.rate);
            self.clear_looks = 0;
        } else if !look.is_queued && look.delivered >= IN_USE * self.rate {
            self.clear_looks += 1;
            let is_close = slow_link.is_some_and(|link| self.rate >= BACK_OFF * link);
            let most = if is_close { CREEP } else { 0.25 };
            self.rate *= 1.0 + most.min(GROWTH * f64::from(self.clear_looks));
        }
        let seen = look.proved.min(last.proved);
        self.peaks[1] = self.peaks[1].max(seen);
        // Under jitter the rate has fallen before the first spell is over, so this much counts sooner.
        self.least_rate = self.least_rate.max(seen.min(HOME_RATE) / 2.0);
        let kept = LEAST_RATE.max(KEPT * self.peaks[0].max(self.peaks[1]));
        self.rate = self.rate.max(self.least_rate).max(slow_link.map_or(kept, |link| link / 2.0));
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

    use super::super::speed::Train;
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// A link, and the path behind it.
    struct Way {
        link: fn(u32) -> f64,
        /// What the path adds to a round trip at each step.
        delay: fn(u32) -> Duration,
        /// How many steps' acknowledgments can get through at each.
        acks: fn(u32) -> usize,
        /// The longest queue that the router keeps.
        buffer: Duration,
        /// Whether packet trains are measured.
        trains: bool,
    }

    const HOME: Way = Way {
        link: |_| HOME_RATE,
        delay: |_| Duration::ZERO,
        acks: |_| 4,
        buffer: SPELL,
        trains: false,
    };

    /// Sends at the estimator's rate for a minute. Gives the share of the link that was used in the
    /// last 20 s, and the longest queue then.
    fn fill(way: Way) -> (f64, Duration) {
        let (estimator, start) = (UplinkEstimator::default(), Instant::now());
        let (mut best, mut under_way) = (BestTrip::new(start), VecDeque::new());
        let (mut queued, mut used, mut longest) = (0.0, 0.0, Duration::ZERO);
        let mut train = Train::new(start, start);
        for step in 0..6000 {
            let link = (way.link)(step);
            queued += estimator.rate() * STEP.as_secs_f64();
            let passed = f64::min(queued, link * STEP.as_secs_f64());
            let lost = f64::max(0.0, queued - passed - link * way.buffer.as_secs_f64());
            queued -= passed + lost;
            estimator.lost(lost as u64);
            let (now, wait) = (start + STEP * step, Duration::from_secs_f64(queued / link));
            under_way.push_back((passed, now - wait - (way.delay)(step)));
            let due = under_way.len().saturating_sub(6).min((way.acks)(step));
            for (bytes, sent) in under_way.drain(..due) {
                let trip = now - sent;
                estimator.acknowledged(now, bytes as u64, trip - best.after(now, trip));
                let sample = train.extend(now, sent..=sent, bytes as u64).filter(|_| way.trains);
                sample.into_iter().for_each(|sample| estimator.measured(sample));
            }
            if step >= 4000 {
                (used, longest) = (used + passed / link / 20.0, longest.max(wait));
            }
        }
        (used, longest)
    }

    #[track_caller]
    fn assert_full_without_a_queue(way: Way) {
        let (used, longest) = fill(way);
        assert!(used > 0.85 && longest < 6 * STEP, "{used}, {longest:?}");
    }

    #[test]
    fn any_link_is_kept_nearly_full_and_its_queue_short_also_after_a_detour() {
        for link in [|_| 625_000.0, HOME.link, |_| 125_000_000.0] {
            assert_full_without_a_queue(Way { link, ..HOME });
            let delay = |step| 10 * STEP * u32::from(step > 500);
            assert_full_without_a_queue(Way { link, delay, ..HOME });
        }
    }

    #[test]
    fn a_link_of_2_mbit_queues_for_under_30_ms_and_jitter_does_not_stop_its_repair() {
        let slow = Way { link: |_| 250_000.0, trains: true, ..HOME };
        let (used, longest) = fill(Way { ..slow });
        assert!(used > 0.75 && longest < 3 * STEP, "{used}, {longest:?}");
        let (used, _) = fill(Way { delay: |step| STEP * (step % 7), ..slow });
        assert!(used > 0.45, "{used}");
    }

    #[test]
    fn a_link_that_is_slow_no_more_is_filled_again() {
        let link = |step| if step < 1000 { 250_000.0 } else { HOME_RATE };
        assert_full_without_a_queue(Way { link, trains: true, ..HOME });
    }

    #[test]
    fn acknowledgments_that_come_all_at_once_are_not_taken_for_a_faster_link() {
        assert_full_without_a_queue(Way {
            acks: |step| if step % 1000 < 100 { 0 } else { 4 },
            ..HOME
        });
    }

    #[test]
    fn a_link_that_has_become_much_slower_is_found_out_by_its_losses() {
        let link = |step| if step < 1500 { 5.0 * HOME_RATE } else { HOME_RATE };
        assert_full_without_a_queue(Way { link, buffer: 10 * STEP, ..HOME });
    }

    #[test]
    fn jitter_costs_half_of_the_link_at_most() {
        let (used, _) = fill(Way { delay: |step| STEP * (step % 7), ..HOME });
        assert!(used > 0.45, "{used}");
    }
}
