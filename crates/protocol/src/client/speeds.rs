//! How long reads take, from each node and in general: whom to ask, and when to ask another.
//!
//! A dead, slow or lying node is just one whose reads are expected to take long. Every opinion
//! expires, so such a node gets another chance, and the table stays small.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{PublicKey, Time};

/// Before anything is measured: a new connection and a few hundred KiB over a home link.
const FIRST_GUESS: Duration = Duration::from_millis(250);
/// Below this, a hedge would race the scheduler and not a fault.
pub(super) const MIN_HEDGE: Duration = Duration::from_millis(30);
/// Even on a saturated link, a read should get a few tries within its time.
const MAX_HEDGE: Duration = Duration::from_secs(5);
/// Longer than a section takes to remove a dead member.
const REMEMBER: Duration = Duration::from_secs(30);
/// Each further chance costs a wasted chunk.
const REMEMBER_LIES: Duration = Duration::from_secs(600);
/// Worse than any read that succeeds.
const NEVER: Duration = Duration::from_secs(3600);
/// A hedge costs as much credit as five reads earn, so that hedges cannot feed an overload.
const HEDGE_COST: u32 = 5;
/// Enough for the reads in flight to a few nodes that freeze together.
const MAX_CREDIT: u32 = 64 * HEDGE_COST;
/// Without credit for a hedge, a read waits this many times longer and then hedges anyway.
pub(super) const UNPAID_DELAY: u32 = 3;
/// The table is swept when it has grown to twice its size after the last sweep, plus this.
const SLACK: usize = 256;

#[derive(Debug, Default)]
struct Node {
    in_flight: u32,
    /// When a call last ended, or the first of those in flight began.
    moved: Time,
    expected: Duration,
    /// When `expected` stops counting.
    until: Time,
}

#[derive(Debug)]
pub(super) struct Speeds {
    nodes: BTreeMap<PublicKey, Node>,
    sweep_at: usize,
    /// Moving averages over all reads, as TCP keeps them for round trips.
    mean: Duration,
    deviation: Duration,
    credit: u32,
}

impl Default for Speeds {
    fn default() -> Self {
        let (mean, deviation) = (FIRST_GUESS, FIRST_GUESS / 4);
        Self { nodes: BTreeMap::new(), sweep_at: SLACK, mean, deviation, credit: MAX_CREDIT }
    }
}

impl Speeds {
    /// How long a read from `key` would take, behind the calls that it has from us already.
    pub fn cost(&self, now: Time, key: &PublicKey) -> Duration {
        let Some(node) = self.nodes.get(key) else { return self.mean };
        (if now < node.until { node.expected } else { self.mean }) * (node.in_flight + 1)
    }

    /// When a read is late.
    pub fn hedge_after(&self) -> Duration {
        (self.mean + (4 * self.deviation).max(self.mean / 2)).clamp(MIN_HEDGE, MAX_HEDGE)
    }

    /// Whether `key` is late with our other calls. It is dead or its link is full, so a hedge there
    /// would gain nothing, and might slow those calls down.
    pub fn is_stalled(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|n| n.in_flight > 0 && now - n.moved >= self.hedge_after())
    }

    /// Whether `key` has lately lied, or not answered at all.
    pub fn has_failed(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| now < node.until && node.expected >= NEVER)
    }

    /// Adds the credit for one delivery.
    pub fn earn_hedge(&mut self) {
        self.credit = (self.credit + 1).min(MAX_CREDIT);
    }

    /// Whether there is credit for a hedge, which is then spent.
    pub fn take_hedge(&mut self) -> bool {
        self.credit.checked_sub(HEDGE_COST).map(|left| self.credit = left).is_some()
    }

    pub fn begin(&mut self, now: Time, key: PublicKey) {
        if self.nodes.len() > self.sweep_at {
            self.nodes.retain(|_, node| node.in_flight > 0 || now < node.until);
            self.sweep_at = 2 * self.nodes.len() + SLACK;
        }
        let node = self.nodes.entry(key).or_default();
        if node.in_flight == 0 {
            node.moved = now;
        }
        node.in_flight += 1;
    }

    pub fn end(&mut self, now: Time, key: PublicKey) {
        if let Some(node) = self.nodes.get_mut(&key) {
            (node.in_flight, node.moved) = (node.in_flight - 1, now);
        }
    }

    /// `key` has delivered right bytes.
    pub fn delivered(&mut self, now: Time, key: PublicKey, took: Duration) {
        self.deviation = (self.deviation * 7 + self.mean.abs_diff(took)) / 8;
        self.mean = (self.mean * 7 + took) / 8;
        self.earn_hedge();
        let node = self.nodes.entry(key).or_default();
        let known = now < node.until && node.expected < NEVER;
        node.expected = if known { (node.expected * 3 + took) / 4 } else { took };
        node.until = now + REMEMBER;
    }

    /// `key` was overtaken after `waited`. It may be slow or frozen, so it is taken to be far off.
    pub fn overtaken(&mut self, now: Time, key: PublicKey, waited: Duration) {
        self.expect_at_least(now, key, 4 * waited, REMEMBER);
    }

    /// `key` has refused to read.
    pub fn refused(&mut self, now: Time, key: PublicKey) {
        self.expect_at_least(now, key, 2 * self.mean, REMEMBER);
    }

    /// `key` has not answered.
    pub fn failed(&mut self, now: Time, key: PublicKey) {
        self.expect_at_least(now, key, NEVER, REMEMBER);
    }

    /// `key` has sent wrong bytes.
    pub fn lied(&mut self, now: Time, key: PublicKey) {
        self.expect_at_least(now, key, NEVER, REMEMBER_LIES);
    }

    fn expect_at_least(&mut self, now: Time, key: PublicKey, least: Duration, memory: Duration) {
        let node = self.nodes.entry(key).or_default();
        node.expected = if now < node.until { node.expected.max(least) } else { least };
        node.until = node.until.max(now + memory);
    }
}
