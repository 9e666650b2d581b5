//! A congestion window over all that the gateway reads from the network.
//!
//! Past the capacity of the gateway's processor or link, or of the nodes' links, asking for more brings less: packets
//! overflow, and every reply seems late. So further reads wait in the gateway, where waiting costs nothing and people can
//! go first. The window is the least of four bounds:
//!
//! - One shrinks while replies are [delayed](sectionstore_client::ChunkSource::delay), and grows while it is used.
//! - One goes below the least of that, while the gateway [lags](sectionstore_client::ChunkSource::lag) for want of a core.
//! - One is a few MiB for each node.
//! - While most chunks arrive late, one is what the nodes deliver in a few seconds.
//!
//! A read that is late gives its place up, as anyone can make up a link to a chunk that never comes. It counts again
//! only on the evidence of chunks that have *arrived* late, which no reader can fake, or when very many are late.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::Instant;

use super::Shortage;
use crate::budget::Budget;

pub(super) const LATE: Duration = Duration::from_secs(2);
/// The delay at which the window neither grows nor shrinks. A socket holds about 60 ms of what one core takes in.
const TARGET: Duration = Duration::from_millis(50);
/// The same while it is heavy readers who fill the window, and people would suffer the delay.
const TARGET_BESIDE_PEOPLE: Duration = Duration::from_millis(25);
/// While people are refused, a read that takes longer than this shows that the nodes' links have a queue of ours.
const STAY_IN_AN_OVERLOAD: Duration = Duration::from_millis(350);
/// A window that has not been used is no wider than this: what a core takes in during one and a half reads.
const BYTES_PER_CORE: usize = 16 << 20;
/// Four typical records.
const LEAST_BYTES: usize = 8 << 20;
/// The lag at which a starved gateway's window neither grows nor shrinks. The question for the takedowns takes up to ten
/// round trips in the same queues, and must be answered in time.
const TARGET_LAG: Duration = Duration::from_millis(500);
/// That window still has sixteen small reads.
const LEAST_STARVED_BYTES: usize = 1 << 20;
/// Without any delay, the window's logarithm grows by so much a second: just after congestion, and otherwise.
/// The first is low enough not to swing, although a change shows only 300 ms later.
const GAINS: (f64, f64) = (0.6, 3.0);
/// It shrinks at most twice as fast as it grows, so one stall costs little.
const LEAST_SLACK: f64 = -2.0;
/// A delay is held against the window for this long at most. So a stall counts once.
const STEP: Duration = Duration::from_millis(100);
/// Congestion is over once it has not been seen for this long.
const CONGESTION_LASTS: Duration = Duration::from_secs(2);
/// 25 times what a home link has in flight. With much more, nodes refuse chunks that they have already read.
const BYTES_PER_NODE: usize = 4 << 20;
/// With less than this under way, the network is quiet: a home link sends it in a fifth of a second. Beside people,
/// heavy readers get no more, as a person's read would wait behind theirs at each node.
pub(crate) const QUIET_BYTES_PER_NODE: usize = BYTES_PER_NODE / 8;
/// Beside people, heavy readers' late bytes count so many times, as they lie at the few slowest nodes.
const LATE_WEIGHT: usize = 4;
/// With this much late, the network has stalled. It is what would begin in two turns.
const MOST_LATE_BYTES_PER_NODE: usize = 2 * BYTES_PER_NODE;
/// A read from a stalled network ends after this long.
const STALL: Duration = Duration::from_secs(30);
/// A slow network may have as much under way as it delivers in this time.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);
/// The network is slow if most of so many latest arrivals were late. One slow node does not make it so.
const WITNESSES: usize = 9;
/// Its speed is judged by so many arrivals at most, and by none older than this.
const REMEMBERED: (usize, Duration) = (64, Duration::from_secs(10));
/// Fewer arrivals say nothing of the speed until this time has passed.
const SHORTEST_MEASURE: Duration = Duration::from_secs(1);

/// Light reads go before heavy ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    Light,
    Heavy,
}

struct Arrival {
    at: Instant,
    bytes: usize,
    took: Duration,
}

impl Arrival {
    fn was_lately_late(&self) -> bool {
        self.took > LATE && self.at.elapsed() < REMEMBERED.1
    }
}

pub(super) struct Window {
    budget: Arc<Budget>,
    cores: usize,
    /// The bound that follows the delay.
    by_delay: f64,
    adjusted: Instant,
    /// The bound that follows the lag, if it is below [`LEAST_BYTES`], and when that was adjusted.
    by_lag: Option<(f64, Instant)>,
    /// Whether it was the gateway's own delay that last narrowed it.
    was_delayed: bool,
    /// When the delay was last above the target.
    congested: Option<Instant>,
    /// The bytes under way in each [`Lane`], until they are late.
    prompt: [usize; 2],
    late: [usize; 2],
    opening_reads: usize,
    /// How long reads have lately taken.
    stay: Duration,
    /// The part of the latest bytes that were light.
    light_part: f64,
    /// The newest first.
    arrivals: VecDeque<Arrival>,
}

/// The window as one lane finds it.
struct Room {
    bytes: usize,
    taken: usize,
    /// What the lane may have however much the other has, and what it has.
    owed: usize,
    own: usize,
}

impl Window {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self {
            budget,
            cores: Handle::current().metrics().num_workers(),
            by_delay: f64::INFINITY,
            adjusted: Instant::now(),
            by_lag: None,
            was_delayed: true,
            congested: None,
            prompt: [0; 2],
            late: [0; 2],
            opening_reads: 0,
            stay: Duration::ZERO,
            light_part: 0.0,
            arrivals: VecDeque::new(),
        }
    }

    pub fn enter(&mut self, lane: Lane, bytes: usize, opens: bool) {
        self.prompt[lane as usize] += bytes;
        self.opening_reads += usize::from(opens);
    }

    pub fn note_late(&mut self, (lane, late_in): (Lane, Lane), bytes: usize) {
        self.prompt[lane as usize] -= bytes;
        self.late[late_in as usize] += bytes;
    }

    pub fn leave(&mut self, lane: Lane, bytes: usize, opens: bool, is_late: bool) {
        (if is_late { &mut self.late } else { &mut self.prompt })[lane as usize] -= bytes;
        self.opening_reads -= usize::from(opens);
    }

    pub fn note_arrival(&mut self, lane: Lane, bytes: usize, took: Duration) {
        // The mean is over twice what is under way, as a stall holds up all of that.
        let weight = bytes as f64 / (bytes + 2 * self.prompt_bytes()) as f64;
        self.stay = self.stay.mul_f64(1.0 - weight) + took.min(LATE).mul_f64(weight);
        self.light_part += (f64::from(lane == Lane::Light) - self.light_part) * weight;
        self.arrivals.truncate(REMEMBERED.0 - 1);
        self.arrivals.push_front(Arrival { at: Instant::now(), bytes, took });
    }

    /// Replies now wait so long for the gateway's own link or processor.
    pub fn note_delay(
        &mut self,
        delay: Option<Duration>,
        is_beside_people: bool,
        is_overloaded: bool,
    ) {
        let (Some(delay), now) = (delay, Instant::now()) else { return };
        let step = now - std::mem::replace(&mut self.adjusted, now);
        let target = if is_beside_people { TARGET_BESIDE_PEOPLE } else { TARGET };
        let at_nodes = if is_overloaded { self.delay_at_nodes() } else { Duration::ZERO };
        let slack = (1.0 - delay.max(at_nodes).div_duration_f64(target)).max(LEAST_SLACK);
        if slack < 0.0 {
            (self.congested, self.was_delayed) = (Some(now), delay >= at_nodes);
        }
        let is_congested = self.congested.is_some_and(|then| now - then < CONGESTION_LASTS);
        let gain = if is_congested { GAINS.0 } else { GAINS.1 };
        let step = if slack < 0.0 { step.min(STEP) } else { step };
        let factor = (gain * slack * step.as_secs_f64()).exp();
        let most = (BYTES_PER_CORE * self.cores).max(2 * self.prompt_bytes());
        self.by_delay = (self.by_delay * factor).clamp(LEAST_BYTES as f64, most as f64);
    }

    pub fn note_lag(&mut self, lag: Duration) {
        let now = Instant::now();
        let (bytes, step) = self.by_lag.map_or((LEAST_BYTES as f64, STEP), |it| (it.0, now - it.1));
        let slack = (1.0 - lag.div_duration_f64(TARGET_LAG)).max(LEAST_SLACK);
        let gain = if lag < TARGET_LAG / 2 { GAINS.1 } else { GAINS.0 };
        let bytes = bytes * (gain * slack * step.as_secs_f64()).exp();
        let bytes = bytes.max(LEAST_STARVED_BYTES as f64);
        self.by_lag = (bytes < LEAST_BYTES as f64).then_some((bytes, now));
    }

    /// The delay that the nodes' links count as in an overload. Reads may be slow for other reasons, so this narrows the
    /// window no further than keeps those links busy.
    fn delay_at_nodes(&self) -> Duration {
        match self.by_delay > self.quiet_bytes() as f64 {
            true => TARGET.mul_f64(self.stay.div_duration_f64(STAY_IN_AN_OVERLOAD)),
            false => Duration::ZERO,
        }
    }

    /// The reads under way that requests may be waiting for.
    pub fn opening_reads(&self) -> usize {
        self.opening_reads
    }

    pub fn is_quiet(&self) -> bool {
        let Room { bytes, taken, .. } = self.room(Lane::Heavy);
        taken < bytes.min(self.quiet_bytes())
    }

    /// Whether `lane` has less than its least part. So a person finds room at once, and downloads never stand still.
    pub fn is_owed(&self, lane: Lane) -> bool {
        let Room { owed, own, .. } = self.room(lane);
        own < owed
    }

    pub fn has_room(&self, lane: Lane, is_beside_people: bool) -> bool {
        let Room { bytes, taken, own, .. } = self.room(lane);
        taken < bytes && own < self.most(lane, is_beside_people)
    }

    /// Whether heavy readers have as much under way as they may beside people, with what is late. If only some nodes'
    /// links are full, most chunks arrive in time, and a crawl's late reads would pile up at those nodes without bound.
    pub fn has_heavy_backlog(&self) -> bool {
        let heavy = Lane::Heavy as usize;
        let late = self.late[heavy].min(self.late_by_arrivals());
        self.prompt[heavy] + LATE_WEIGHT * late >= self.quiet_bytes()
    }

    /// How much is late and will yet arrive, by Little's law. Reads of chunks that never come are not in this.
    fn late_by_arrivals(&self) -> usize {
        let recent = self.arrivals.iter().take_while(|it| it.at.elapsed() < REMEMBERED.1);
        let Some(oldest) = recent.clone().last() else { return 0 };
        // Over a short time, one late arrival would stand for several.
        let time = oldest.at.elapsed().max(LONGEST_QUEUE);
        let late = recent.filter(|it| it.was_lately_late());
        late.map(|it| it.bytes as f64 * it.took.div_duration_f64(time)).sum::<f64>() as usize
    }

    /// How long a read in `lane` would wait behind so many queued bytes, by Little's law.
    pub fn wait(&self, lane: Lane, queued_bytes: usize, is_beside_people: bool) -> Duration {
        let Room { bytes, owed, own, .. } = self.room(lane);
        // What is not late yet will be too, if as much is already. Otherwise it gives its place up soon.
        let excess = own.min(2 * (own - self.prompt[lane as usize])).saturating_sub(bytes);
        let stay = if self.counted_late(lane, false) > 0 { STALL } else { self.stay };
        let is_shared = lane == Lane::Heavy && is_beside_people;
        let left = if is_shared { bytes as f64 * (1.0 - self.light_part) } else { bytes as f64 };
        let bytes = owed.max((left as usize).min(self.most(lane, is_beside_people)));
        let rate = self.slow_rate().unwrap_or(bytes as f64 / stay.as_secs_f64());
        Duration::from_secs_f64((queued_bytes + excess) as f64 / rate)
    }

    /// What keeps the window as narrow as it is.
    pub fn shortage(&self, lag: Duration) -> Shortage {
        let is_full = self.prompt_bytes() as f64 >= self.by_delay * 0.9;
        let is_ours = self.slow_rate().is_none() && is_full && self.was_delayed;
        // A starved gateway's chunks arrive late too.
        if is_ours || lag >= 2 * TARGET { Shortage::Gateway } else { Shortage::Nodes }
    }

    fn quiet_bytes(&self) -> usize {
        self.budget.nodes() * QUIET_BYTES_PER_NODE
    }

    /// What `lane` may have under way, however wide the window is.
    fn most(&self, lane: Lane, is_beside_people: bool) -> usize {
        if lane == Lane::Heavy && is_beside_people { self.quiet_bytes() } else { usize::MAX }
    }

    fn room(&self, lane: Lane) -> Room {
        let slow_rate = self.slow_rate();
        let by_rate =
            slow_rate.map_or(usize::MAX, |rate| (rate * LONGEST_QUEUE.as_secs_f64()) as usize);
        let by_nodes = by_rate.clamp(self.quiet_bytes(), self.budget.nodes() * BYTES_PER_NODE);
        let by_lag = self.by_lag.map_or(f64::INFINITY, |(bytes, _)| bytes);
        let bytes = by_nodes.min(self.by_delay.min(by_lag) as usize);
        let late = self.counted_late(lane, slow_rate.is_some());
        Room {
            bytes,
            taken: self.prompt_bytes() + late,
            owed: bytes / if lane == Lane::Light { 4 } else { 8 },
            own: self.prompt[lane as usize] + late,
        }
    }

    /// The late bytes that `lane` has to wait for. Light reads never wait for heavy readers'.
    fn counted_late(&self, lane: Lane, is_slow: bool) -> usize {
        let late: usize = self.late[..=lane as usize].iter().sum();
        let is_stalled = late >= self.budget.nodes() * MOST_LATE_BYTES_PER_NODE;
        if is_slow || is_stalled { late } else { 0 }
    }

    fn prompt_bytes(&self) -> usize {
        self.prompt.iter().sum()
    }

    /// The bytes that arrive each second, if they arrive late.
    fn slow_rate(&self) -> Option<f64> {
        let latest = self.arrivals.iter().take(WITNESSES);
        if latest.filter(|it| it.was_lately_late()).count() <= WITNESSES / 2 {
            return None;
        }
        let now = Instant::now();
        let recent = self.arrivals.iter().take_while(|it| now - it.at < REMEMBERED.1);
        let time = now - recent.clone().last()?.at;
        let is_measured = time >= SHORTEST_MEASURE || recent.clone().count() == REMEMBERED.0;
        let bytes: usize = recent.map(|it| it.bytes).sum();
        is_measured.then(|| bytes as f64 / time.as_secs_f64())
    }
}

#[cfg(test)]
impl Window {
    pub fn is_empty(&self) -> bool {
        (self.prompt, self.late, self.opening_reads) == Default::default()
    }

    pub fn is_as_wide_as_at_first(&self) -> bool {
        self.by_delay == (BYTES_PER_CORE * self.cores) as f64
    }
}
