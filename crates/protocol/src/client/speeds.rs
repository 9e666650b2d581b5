//! How fast each node serves us: whom a read asks, and when it asks another.
//!
//! Each node has an estimate of its [`LinkEstimate`], and a [`Backlog`] of what it owes us. One that has never delivered
//! is taken to be typical. One that has been left out is probed now and then, and the older its
//! estimate is, the less that counts against a new sample.
//!
//! A node that has fallen silent is *suspected* until it answers, and one that has sent wrong bytes
//! is *banned*. Reads turn to those last. Both expire, so the table stays small.

use std::collections::BTreeMap;
use std::time::Duration;

use super::backlog::{Backlog, LEAST_KIB};
use super::link::LinkEstimate;
use crate::io::{CallId, Progress};
use crate::{PublicKey, Time};

/// The round trip and a KiB's time before anything is measured: a home link, and a new connection.
const FIRST_LINK: (Duration, Duration) = (Duration::from_millis(150), Duration::from_millis(1));
/// The same for a read from one node: a new connection and a few hundred KiB.
const FIRST_LATENCY: Duration = Duration::from_millis(250);
/// A MiB at 100 Mbit/s. From nodes that are faster than this, stripes would only cost CPU.
const FAST: (u32, Duration) = (1024, Duration::from_millis(94));
/// Averages are of about this many samples, so that one lost packet counts little.
const SAMPLES: u32 = 8;
/// The part of its certainty that an estimate loses with each sample, so that it follows a change: a
/// node's, and the typical one.
const DRIFT: (f64, f64) = (0.003, 0.01);
/// Without a sample for this long, an estimate is no more certain than a guess.
const FADE: Duration = Duration::from_secs(300);
/// How long a node's estimate is kept. An old one is still a better guess than the typical one, as
/// a home's connection seldom changes, and in a large network most nodes are seldom asked.
const MEMORY: Duration = Duration::from_secs(24 * 3600);
/// A client's transport closes a connection that has been unused for this long.
const CONNECTED: Duration = Duration::from_secs(300);
/// When a hedged request wins, the slower node's time is not known. It is taken to be this many
/// times what it had taken so far.
const OVERTAKEN: f64 = 1.5;
/// The least time between two calls to a node of which the second is a probe, and the same if it is
/// suspected. A probe is a leaf, so this bounds what a slow home's link pays for them.
const PROBE_EVERY: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(1));
/// A stripe is late when it has taken this many times what was expected: at least, and at most.
const LATENESS: (f64, f64) = (1.25, 2.0);
/// That factor rises by this much with each hedge that loses its race, and falls by that much with each
/// stripe that needs none. So about one stripe in twenty-five is fetched twice for nothing.
const LATENESS_STEPS: (f64, f64) = (0.025, 0.001);
/// How long a silent node stays suspected. By then a dead member has usually been removed, and one
/// that is only far away is judged by its speed again.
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
pub(super) struct CallCost {
    id: CallId,
    kib: u32,
    /// What the node had yet to send for earlier calls.
    queued_kib: u32,
    /// What it had delivered in all.
    delivered_kib: u32,
    /// How long the call waited for a connection, if that is known.
    dialling: Duration,
    /// What the node sent first for later calls.
    overtaken_kib: u32,
}

/// Where a node stands in a chunk's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rank {
    Holder,
    /// It has the chunk, unless it is still fetching its spares.
    Spare,
    /// It may have an extra copy.
    Beyond,
}

#[derive(Debug, Default)]
struct NodeSpeed {
    backlog: Backlog,
    /// Until when there is a connection to it, as far as we know.
    connected_until: Time,
    delivered_kib: u32,
    link: Option<LinkEstimate>,
    measured: Time,
    asked_at: Option<Time>,
    /// Its recent copies less its recent misses, as a spare and beyond.
    hits: [i8; 2],
    suspected_until: Time,
    banned_until: Time,
}

#[derive(Debug)]
pub(super) struct Speeds {
    nodes: BTreeMap<PublicKey, NodeSpeed>,
    sweep_at: usize,
    /// The link of the nodes that have lately delivered, as if they were one.
    typical: LinkEstimate,
    /// What a new connection has lately taken.
    dialling: Option<Duration>,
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
            typical: LinkEstimate::guess(FIRST_LINK.0, FIRST_LINK.1),
            dialling: None,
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
        self.typical.time(FAST.0) < FAST.1
    }

    /// How long `key` would take over `bytes` more. One that is overdue is taken to be far off.
    pub fn expect(&self, now: Time, key: &PublicKey, bytes: u32) -> Duration {
        self.time_over(self.link(now, key), now, key, bytes)
    }

    /// The same if it is as slow as it may well be. A read waits for its slowest source, so this is what
    /// to choose by.
    pub fn expect_at_worst(&self, now: Time, key: &PublicKey, bytes: u32) -> Duration {
        self.time_over(self.link(now, key).cautious(), now, key, bytes)
    }

    fn time_over(&self, link: LinkEstimate, now: Time, key: &PublicKey, bytes: u32) -> Duration {
        let queued = self.nodes.get(key).map(|node| node.backlog.remaining(now, &link, None));
        let starts = queued.unwrap_or_default().max(self.dialling(now, key) + link.trip());
        starts + link.per_kib() * bytes.div_ceil(1024)
    }

    /// How much longer the reply of `key` to call `id` will take.
    pub fn remaining(&self, now: Time, key: &PublicKey, id: CallId) -> Duration {
        let link = self.link(now, key);
        self.nodes.get(key).map_or(Duration::ZERO, |n| n.backlog.remaining(now, &link, Some(id)))
    }

    /// How long a call to `key` would wait for a connection.
    fn dialling(&self, now: Time, key: &PublicKey) -> Duration {
        let is_connected = self.nodes.get(key).is_some_and(|node| now < node.connected_until);
        self.dialling.filter(|_| !is_connected).unwrap_or_default()
    }

    /// For how long `key` has owed us bytes and said nothing.
    pub fn silence(&self, now: Time, key: &PublicKey) -> Duration {
        let owing = self.nodes.get(key).filter(|node| !node.backlog.is_empty());
        owing.map_or(Duration::ZERO, |node| now - node.backlog.moved())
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

    /// Whether `key` is likely to have a chunk for which it has this `place` in the order.
    pub fn is_likely_to_have(&self, key: &PublicKey, place: Rank) -> bool {
        let hits = self.nodes.get(key).map(|node| node.hits).unwrap_or_default();
        match place {
            Rank::Holder => true,
            Rank::Spare => hits[0] >= 0,
            Rank::Beyond => hits[1] > 0,
        }
    }

    /// Records whether `key` had a chunk for which it has this `place` in the order. A miss counts
    /// double, so it is relied on while it has two chunks in three.
    pub fn note_copy(&mut self, key: PublicKey, place: Rank, has: bool) {
        if place != Rank::Holder {
            let hits = &mut self.node(key).hits[usize::from(place == Rank::Beyond)];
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
    pub fn begin(&mut self, now: Time, key: PublicKey, id: CallId, bytes: u32) -> CallCost {
        if self.nodes.len() > self.sweep_at {
            self.nodes.retain(|_, node| {
                let is_recent = node.asked_at.is_some_and(|at| now - at < MEMORY);
                let is_marked = now < node.suspected_until.max(node.banned_until);
                !node.backlog.is_empty() || is_recent || is_marked
            });
            self.sweep_at = 2 * self.nodes.len() + SLACK;
        }
        let (load, dialling) = (self.load(now, &key, id, bytes), self.dialling(now, &key));
        let node = self.node(key);
        node.backlog.begin(now, id, load.kib, dialling);
        node.asked_at = Some(now);
        load
    }

    /// Gives the call's `load` back, with what has been reported of it.
    pub fn end(&mut self, key: PublicKey, load: CallCost) -> CallCost {
        let (dialling, overtaken_kib) = self.node(key).backlog.end(load.id);
        CallCost { dialling, overtaken_kib, ..load }
    }

    /// The reply of `key` to call `id` has got this far.
    pub fn report(&mut self, now: Time, key: PublicKey, id: CallId, progress: Progress) {
        let node = self.node(key);
        let sample = node.backlog.report(now, id, progress);
        let was_connected = now < std::mem::replace(&mut node.connected_until, now + CONNECTED);
        if !was_connected && progress.dialling >= MIN_HEDGE {
            self.dialling =
                Some(average(self.dialling.unwrap_or(progress.dialling), progress.dialling));
        }
        if let Some((bytes, spread)) = sample {
            self.revise(now, key, |link| link.learn_rate(bytes, spread));
        }
    }

    /// `key` has answered a call, with anything.
    pub fn answered(&mut self, now: Time, key: PublicKey) {
        let node = self.node(key);
        node.backlog.answered(now);
        (node.suspected_until, node.connected_until) = (now, now + CONNECTED);
    }

    /// `key` has delivered so many right `bytes`.
    pub fn delivered(
        &mut self,
        now: Time,
        key: PublicKey,
        load: CallCost,
        bytes: usize,
        took: Duration,
    ) {
        let (own, took) = (bytes.div_ceil(1024) as u32, took.saturating_sub(load.dialling));
        let kib = self.waited_for(key, load) + own;
        let node = self.node(key);
        node.delivered_kib = node.delivered_kib.wrapping_add(own);
        node.backlog.delivered(load.id, own);
        self.learn(now, key, kib, took);
        self.typical = self.typical.faded(DRIFT.1);
        self.typical.learn(kib, took);
        self.credit = (self.credit + 1).min(MAX_CREDIT);
    }

    /// Those bytes were all that a read wanted.
    pub fn completed(&mut self, took: Duration) {
        self.deviation = average(self.deviation, self.latency.abs_diff(took));
        self.latency = average(self.latency, took);
    }

    /// `key` was overtaken after `waited`. How much longer it would have taken is a guess.
    pub fn overtaken(&mut self, now: Time, key: PublicKey, load: CallCost, waited: Duration) {
        let kib = self.waited_for(key, load) + load.kib;
        self.learn(now, key, kib, waited.saturating_sub(load.dialling).mul_f64(OVERTAKEN));
        if now - self.node(key).backlog.moved() >= waited {
            self.failed(now, key);
        }
    }

    /// `key` has refused to read, which counts as a slow delivery.
    pub fn refused(&mut self, now: Time, key: PublicKey) {
        self.learn(now, key, LEAST_KIB, SAMPLES * self.typical.time(LEAST_KIB));
    }

    /// `key` has not answered.
    pub fn failed(&mut self, now: Time, key: PublicKey) {
        self.node(key).suspected_until = now + SUSPICION;
    }

    /// `key` has sent wrong bytes.
    pub fn lied(&mut self, now: Time, key: PublicKey) {
        self.node(key).banned_until = now + BAN;
    }

    fn node(&mut self, key: PublicKey) -> &mut NodeSpeed {
        self.nodes.entry(key).or_default()
    }

    /// The KiB that a call has waited behind. It may have overtaken some that were queued, or been overtaken.
    fn waited_for(&mut self, key: PublicKey, load: CallCost) -> u32 {
        let meanwhile = self.node(key).delivered_kib.wrapping_sub(load.delivered_kib);
        meanwhile.min(load.queued_kib.saturating_add(load.overtaken_kib))
    }

    fn learn(&mut self, now: Time, key: PublicKey, kib: u32, took: Duration) {
        self.revise(now, key, |link| link.learn(kib, took));
    }

    fn revise(&mut self, now: Time, key: PublicKey, lesson: impl FnOnce(&mut LinkEstimate)) {
        let mut link = self.link(now, &key).faded(DRIFT.0);
        lesson(&mut link);
        let node = self.node(key);
        (node.link, node.measured) = (Some(link), now);
    }

    fn link(&self, now: Time, key: &PublicKey) -> LinkEstimate {
        let known = self.nodes.get(key).and_then(|node| Some((node.link?, now - node.measured)));
        known.map_or(self.typical.faded(1.0), |(link, age)| {
            link.faded(age.div_duration_f64(FADE).min(1.0))
        })
    }

    /// What a node owes is partly on its way already, and only the rest holds a new call up.
    fn load(&self, now: Time, key: &PublicKey, id: CallId, bytes: u32) -> CallCost {
        let link = self.link(now, key);
        let queued = |backlog: &Backlog| {
            let time = backlog.remaining(now, &link, None).saturating_sub(link.trip());
            backlog.kib().min(time.div_duration_f64(link.per_kib()) as u32)
        };
        let (queued_kib, delivered_kib) =
            self.nodes.get(key).map_or((0, 0), |node| (queued(&node.backlog), node.delivered_kib));
        let (kib, (dialling, overtaken_kib)) = (bytes.div_ceil(1024), Default::default());
        CallCost { id, kib, queued_kib, delivered_kib, dialling, overtaken_kib }
    }
}

fn average(mean: Duration, sample: Duration) -> Duration {
    (mean * (SAMPLES - 1) + sample) / SAMPLES
}
