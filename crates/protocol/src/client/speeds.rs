//! How fast each node serves us: whom a read asks, and when it asks another.
//!
//! One number describes a node: its time for each KiB of a [`Load`]. That is no true model of a
//! link, but it corrects itself. A node that is given too much looks slower and is given less, until
//! all finish together. The number fades into the mean of all nodes, so a node that has been left
//! out is tried again, and with little at first.
//!
//! A node that has fallen silent is *suspected* until it answers, and one that has sent wrong bytes
//! is *banned*. Reads turn to those last. Both expire, so the table stays small.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{PublicKey, Time};

/// A round trip counts as this much of a load. It is what a home link could send meanwhile.
const ROUND_TRIP_KIB: u32 = 150;
/// And the time to notice a lost packet and send it again, this much.
const RESEND_KIB: u32 = 200;
/// A KiB before anything is measured: a stripe over a new connection on a home link takes 300 ms.
const FIRST_PER_KIB: Duration = Duration::from_millis(1);
/// The same for a read from one node: a new connection and a few hundred KiB.
const FIRST_LATENCY: Duration = Duration::from_millis(250);
/// 100 Mbit/s. From nodes that are faster than this, stripes would only cost CPU.
const FAST: Duration = Duration::from_micros(80);
/// Averages are of about this many samples: two striped reads, so one lost packet counts little.
const SAMPLES: u32 = 8;
/// Longer than a section takes to remove a dead member.
const FADE: Duration = Duration::from_secs(60);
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

/// The stripes that one read has had so far, added up.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Deliveries {
    took: Duration,
    total_kib: u32,
    quickest: Option<Duration>,
}

impl Deliveries {
    pub fn add(&mut self, load: Load, took: Duration) {
        self.took += took;
        self.total_kib += load.total_kib;
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
    }

    /// When a call that should take `expected` is late. Every few stripes lose a packet, which is
    /// made good in a little over a round trip. Asking elsewhere would take longer.
    pub fn patience(&self, load: Load, expected: Duration) -> Duration {
        self.per_kib(load, expected) * (load.total_kib + RESEND_KIB)
    }

    /// For how long its node may owe several such calls and deliver none. One lost packet does
    /// not explain that.
    pub fn patience_with_silence(&self, load: Load, expected: Duration) -> Duration {
        let three = self.per_kib(load, expected) * (ROUND_TRIP_KIB + 3 * load.kib);
        three.max(self.quickest.unwrap_or_default() * 3 / 2)
    }

    /// The read's own deliveries are the best guide. They may show that everything is slower than
    /// expected; and what is expected of a node that has often been late is no reason to wait longer.
    fn per_kib(&self, load: Load, expected: Duration) -> Duration {
        self.took.checked_div(self.total_kib).unwrap_or(expected / load.total_kib)
    }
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
    lacking_until: Time,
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
    /// Moving averages over the reads from one node, as TCP keeps them for round trips.
    latency: Duration,
    deviation: Duration,
    credit: u32,
}

impl Default for Speeds {
    fn default() -> Self {
        Self {
            nodes: BTreeMap::new(),
            sweep_at: SLACK,
            mean_per_kib: FIRST_PER_KIB,
            latency: FIRST_LATENCY,
            deviation: FIRST_LATENCY / 4,
            credit: MAX_CREDIT,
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
        let (per_kib, load) = (self.per_kib(now, key), self.load(key, bytes));
        let overdue = self.silence(now, key).saturating_sub(per_kib * (load.total_kib - load.kib));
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

    pub fn is_lacking(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| now < node.lacking_until)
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
                let until = node.lacking_until.max(node.suspected_until).max(node.banned_until);
                node.owed_kib > 0 || node.freshness(now) > 0.0 || now < until
            });
            self.sweep_at = 2 * self.nodes.len() + SLACK;
        }
        let (load, node) = (self.load(&key, bytes), self.node(key));
        if node.owed_kib == 0 {
            node.moved = now;
        }
        node.owed_kib += load.kib;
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
        self.mean_per_kib = average(self.mean_per_kib, capped);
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

    /// `key` has no copy of a chunk that it should have.
    pub fn lacked(&mut self, now: Time, key: PublicKey) {
        self.node(key).lacking_until = now + FADE;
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
        let Some(node) = self.nodes.get(key) else { return self.mean_per_kib };
        let freshness = node.freshness(now);
        node.per_kib.mul_f64(freshness) + self.mean_per_kib.mul_f64(1.0 - freshness)
    }

    fn load(&self, key: &PublicKey, bytes: u32) -> Load {
        let (kib, owed_kib) = (bytes.div_ceil(1024), self.nodes.get(key).map_or(0, |n| n.owed_kib));
        Load { kib, total_kib: ROUND_TRIP_KIB + owed_kib + kib }
    }
}

fn average(mean: Duration, sample: Duration) -> Duration {
    (mean * (SAMPLES - 1) + sample) / SAMPLES
}
