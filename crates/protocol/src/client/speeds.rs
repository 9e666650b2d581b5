//! How fast each node serves us: whom a read asks, and when it asks another.
//!
//! One number describes a node: its time for each KiB of a [`Load`]. That is no true model of a
//! link, but it corrects itself. A node that is given too much looks slower and is given less, until
//! all finish together. A node that has been left out is probed now and then, and the older
//! its number is, the less that counts against a new sample.
//!
//! A node that has fallen silent is *suspected* until it answers, and one that has sent wrong bytes
//! is *banned*. Reads turn to those last. Both expire, so the table stays small.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{PublicKey, Time};

/// A round trip counts as this much of a load. It is what a home link could send meanwhile.
const ROUND_TRIP_KIB: u32 = 150;
/// A KiB before anything is measured: a stripe over a new connection on a home link takes 300 ms.
const FIRST_PER_KIB: Duration = Duration::from_millis(1);
/// The same for a read from one node: a new connection and a few hundred KiB.
const FIRST_LATENCY: Duration = Duration::from_millis(250);
/// 100 Mbit/s. From nodes that are faster than this, stripes would only cost CPU.
const FAST: Duration = Duration::from_micros(80);
/// Averages are of about this many samples, so that one lost packet counts little.
const SAMPLES: u32 = 8;
/// Older samples count for nothing against a new one.
const FADE: Duration = Duration::from_secs(60);
/// Without a new sample, a node's speed is forgotten after this. Its connection is closed by then.
const MEMORY: Duration = Duration::from_secs(300);
/// The least time between two calls to a node of which the second is a probe, and the same if it is
/// suspected. A probe is a leaf, so this bounds what a slow home's link pays for them.
const PROBE_EVERY: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(1));
/// A stripe is late when it has taken this many times what was expected: at least, and at most.
const LATENESS: (f64, f64) = (1.25, 2.0);
/// That factor rises by this much with each hedge that loses its race, and falls by that much with each
/// stripe that needs none. So about one stripe in twenty-five is fetched twice for nothing.
const LATENESS_STEPS: (f64, f64) = (0.025, 0.001);
/// By then a dead member is usually removed. One that is only far away goes by its speed again.
const SUSPICION: Duration = Duration::from_secs(15);
/// Each further chance for a liar costs a wasted chunk.
const BAN: Duration = Duration::from_secs(600);
/// Below this, a hedge would race the scheduler and not a fault.
pub(super) const MIN_HEDGE: Duration = Duration::from_millis(30);
/// Even on a saturated link, a read should get a few tries within its time.
const MAX_HEDGE: Duration = Duration::from_secs(5);
/// A hedge costs as much credit as five deliveries earn, so that hedges cannot feed an overload.
const HEDGE_COST: u32 = 5;
/// Enough for the reads in flight to a few nodes that freeze together.
const MAX_CREDIT: u32 = 64 * HEDGE_COST;
/// Without credit for a hedge, a read waits this many times longer and then hedges anyway.
pub(super) const UNPAID_DELAY: u32 = 3;
/// The table is swept when it has grown to twice its size after the last sweep, plus this.
const SLACK: usize = 256;

/// What a call adds to a node's work.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    kib: u32,
    /// With the round trip, and all that the node owed us already.
    total_kib: u32,
}

/// Where a node stands in a chunk's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Place {
    Holder,
    /// It has the chunk, unless it is still fetching its spares.
    Spare,
    /// It may have an extra copy.
    Beyond,
}

#[derive(Debug, Default)]
struct Node {
    owed_kib: u32,
    /// When it last answered, or began to owe.
    moved: Time,
    per_kib: Duration,
    measured: Time,
    /// How many samples `per_kib` stands for, up to [`SAMPLES`].
    samples: u32,
    /// When it will have sent all that it owes, and when it was last asked.
    free_at: Time,
    asked_at: Option<Time>,
    /// Its recent copies less its recent misses, as a spare and beyond.
    hits: [i8; 2],
    suspected_until: Time,
    banned_until: Time,
}

impl Node {
    /// How much its speed still counts, from 1 down to 0.
    fn freshness(&self, now: Time) -> f64 {
        let faded = (now - self.measured).div_duration_f64(FADE).min(1.0);
        if self.samples == 0 { 0.0 } else { 1.0 - faded }
    }
}

#[derive(Debug)]
pub(super) struct Speeds {
    nodes: BTreeMap<PublicKey, Node>,
    sweep_at: usize,
    mean_per_kib: Duration,
    /// How many samples that stands for, up to [`SAMPLES`].
    mean_samples: u32,
    /// Moving averages over the reads from one node, as TCP keeps them for round trips.
    latency: Duration,
    deviation: Duration,
    credit: u32,
    lateness: f64,
}

impl Default for Speeds {
    fn default() -> Self {
        Self {
            nodes: BTreeMap::new(),
            sweep_at: SLACK,
            mean_per_kib: FIRST_PER_KIB,
            mean_samples: 0,
            latency: FIRST_LATENCY,
            deviation: FIRST_LATENCY / 4,
            credit: MAX_CREDIT,
            lateness: LATENESS.0,
        }
    }
}

impl Speeds {
    /// Whether one node is fast enough for any read.
    pub fn are_fast(&self) -> bool {
        self.mean_per_kib < FAST
    }

    /// How long `key` would take over `bytes` more. One that is overdue is taken to be far off.
    pub fn expect(&self, now: Time, key: &PublicKey, bytes: u32) -> Duration {
        let (per_kib, load) = (self.per_kib(now, key), self.load(now, key, bytes));
        let owed_kib = self.nodes.get(key).map_or(0, |node| node.owed_kib);
        let overdue = self.silence(now, key).saturating_sub(per_kib * (ROUND_TRIP_KIB + owed_kib));
        per_kib * load.total_kib + 2 * overdue
    }

    /// For how long `key` has owed us bytes and said nothing.
    pub fn silence(&self, now: Time, key: &PublicKey) -> Duration {
        let owing = self.nodes.get(key).filter(|node| node.owed_kib > 0);
        owing.map_or(Duration::ZERO, |node| now - node.moved)
    }

    /// When a read from one node is late.
    pub fn hedge_after(&self) -> Duration {
        (self.latency + (4 * self.deviation).max(self.latency / 2)).clamp(MIN_HEDGE, MAX_HEDGE)
    }

    /// Whether `key` is late with our other reads. It is dead or its link is full, so a hedge there
    /// would gain nothing, and might slow those reads down.
    pub fn is_stalled(&self, now: Time, key: &PublicKey) -> bool {
        self.silence(now, key) >= self.hedge_after()
    }

    /// How many times what was expected a stripe may take before it is hedged.
    pub fn lateness(&self) -> f64 {
        self.lateness
    }

    /// A stripe has been delivered, which had been hedged in vain or not at all.
    pub fn note_hedge_lost(&mut self, has_lost: bool) {
        let step = if has_lost { LATENESS_STEPS.0 } else { -LATENESS_STEPS.1 };
        self.lateness = (self.lateness + step).clamp(LATENESS.0, LATENESS.1);
    }

    /// Whether a read may count on `key` for a chunk in whose order it has this `place`.
    pub fn is_likely_to_have(&self, key: &PublicKey, place: Place) -> bool {
        let hits = self.nodes.get(key).map(|node| node.hits).unwrap_or_default();
        match place {
            Place::Holder => true,
            Place::Spare => hits[0] >= 0,
            Place::Beyond => hits[1] > 0,
        }
    }

    /// `key` has had a chunk in whose order it has this `place`, or has not. A miss counts double, so
    /// it is relied on while it has two in three.
    pub fn note_copy(&mut self, key: PublicKey, place: Place, has: bool) {
        if place != Place::Holder {
            let hits = &mut self.node(key).hits[usize::from(place == Place::Beyond)];
            *hits = (*hits + if has { 1 } else { -2 }).clamp(-2, 4);
        }
    }

    pub fn is_due_a_probe(&self, now: Time, key: &PublicKey) -> bool {
        let every = if self.is_suspected(now, key) { PROBE_EVERY.1 } else { PROBE_EVERY.0 };
        let asked_at = self.nodes.get(key).and_then(|node| node.asked_at);
        asked_at.is_none_or(|at| now - at >= every)
    }

    pub fn is_suspected(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| now < node.suspected_until)
    }

    pub fn is_banned(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| now < node.banned_until)
    }

    /// Whether there is credit for a hedge, which is then spent.
    pub fn take_hedge(&mut self) -> bool {
        self.credit.checked_sub(HEDGE_COST).map(|left| self.credit = left).is_some()
    }

    /// `key` is asked for `bytes`. The load must be given back to [`Self::end`].
    pub fn begin(&mut self, now: Time, key: PublicKey, bytes: u32) -> Load {
        if self.nodes.len() > self.sweep_at {
            self.nodes.retain(|_, node| {
                let is_recent = node.asked_at.is_some_and(|at| now - at < MEMORY);
                node.owed_kib > 0 || is_recent || now < node.suspected_until.max(node.banned_until)
            });
            self.sweep_at = 2 * self.nodes.len() + SLACK;
        }
        let (load, per_kib) = (self.load(now, &key, bytes), self.per_kib(now, &key));
        let node = self.node(key);
        if node.owed_kib == 0 {
            (node.moved, node.free_at) = (now, now);
        }
        node.owed_kib += load.kib;
        (node.free_at, node.asked_at) = (node.free_at.max(now) + per_kib * load.kib, Some(now));
        load
    }

    pub fn end(&mut self, key: PublicKey, load: Load) {
        self.node(key).owed_kib -= load.kib;
    }

    /// `key` has answered a call, with anything.
    pub fn answered(&mut self, now: Time, key: PublicKey) {
        let node = self.node(key);
        (node.moved, node.suspected_until) = (now, now);
    }

    /// `key` has delivered right bytes.
    pub fn delivered(&mut self, now: Time, key: PublicKey, load: Load, took: Duration) {
        let per_kib = took / load.total_kib;
        self.learn(now, key, per_kib);
        // One node that has been frozen for seconds says little about the rest.
        let capped = per_kib.min(4 * self.mean_per_kib.max(FAST));
        let old = self.mean_samples;
        self.mean_per_kib = (self.mean_per_kib * old + capped) / (old + 1);
        self.mean_samples = SAMPLES.min(old + 1);
        self.credit = (self.credit + 1).min(MAX_CREDIT);
    }

    /// Those bytes were all that a read wanted.
    pub fn completed(&mut self, took: Duration) {
        self.deviation = average(self.deviation, self.latency.abs_diff(took));
        self.latency = average(self.latency, took);
    }

    /// `key` was overtaken after `waited`. How much longer it would have taken is a guess.
    pub fn overtaken(&mut self, now: Time, key: PublicKey, load: Load, waited: Duration) {
        self.learn(now, key, 2 * waited / load.total_kib);
        if now - self.node(key).moved >= waited {
            self.failed(now, key);
        }
    }

    /// `key` has refused to read, which counts as a slow delivery.
    pub fn refused(&mut self, now: Time, key: PublicKey) {
        self.learn(now, key, SAMPLES * self.mean_per_kib);
    }

    /// `key` has not answered.
    pub fn failed(&mut self, now: Time, key: PublicKey) {
        self.node(key).suspected_until = now + SUSPICION;
    }

    /// `key` has sent wrong bytes.
    pub fn lied(&mut self, now: Time, key: PublicKey) {
        self.node(key).banned_until = now + BAN;
    }

    fn node(&mut self, key: PublicKey) -> &mut Node {
        self.nodes.entry(key).or_default()
    }

    fn learn(&mut self, now: Time, key: PublicKey, per_kib: Duration) {
        let node = self.node(key);
        let old = (f64::from(node.samples) * node.freshness(now)).round() as u32;
        node.per_kib = (node.per_kib * old + per_kib) / (old + 1);
        (node.measured, node.samples) = (now, SAMPLES.min(old + 1));
    }

    fn per_kib(&self, now: Time, key: &PublicKey) -> Duration {
        let known = self.nodes.get(key).filter(|n| n.samples > 0 && now - n.measured < MEMORY);
        known.map_or(self.mean_per_kib, |node| node.per_kib)
    }

    /// What a node owes is partly on its way already, and only the rest holds a new call up.
    fn load(&self, now: Time, key: &PublicKey, bytes: u32) -> Load {
        let (kib, per_kib) = (bytes.div_ceil(1024), self.per_kib(now, key));
        let queued =
            |node: &Node| node.owed_kib.min((node.free_at - now).div_duration_f64(per_kib) as u32);
        Load { kib, total_kib: ROUND_TRIP_KIB + self.nodes.get(key).map_or(0, queued) + kib }
    }
}

fn average(mean: Duration, sample: Duration) -> Duration {
    (mean * (SAMPLES - 1) + sample) / SAMPLES
}
