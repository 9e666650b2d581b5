//! How long each node takes to send so many bytes, behind those that it already owes us.
//!
//! One number describes a node: its *pace*, the time for each KiB of a [`Load`]. That is no true
//! model of a link, but it corrects itself. A node that is given too much shows a slower pace and
//! is given less, until all finish together. An opinion fades into the mean of all nodes, so a node
//! that has been left out is tried again, and with little at first.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{PublicKey, Time};

/// A round trip counts as this much of a load. It is what a home link could send meanwhile.
const ROUND_TRIP_KIB: u32 = 150;
/// And the time to notice a lost packet and send it again, this much.
const RESEND_KIB: u32 = 200;
/// Before anything is measured: a stripe over a new connection on a home link takes 300 ms.
const FIRST_GUESS: Duration = Duration::from_millis(1);
/// 100 Mbit/s. From nodes that are faster than this, stripes would only cost CPU.
const FAST: Duration = Duration::from_micros(80);
/// A pace is the average of about this many samples: two reads, so one lost packet counts little.
const SAMPLES: u32 = 8;
/// Longer than a section takes to remove a dead member.
const FADE: Duration = Duration::from_secs(60);
/// By then a dead member is usually removed. One that is only far away goes by its pace again.
const MUTE: Duration = Duration::from_secs(15);
/// The table is swept when it has grown to twice its size after the last sweep, plus this.
const SLACK: usize = 256;

/// What a call adds to a node's work.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    kib: u32,
    /// With the round trip, and all that the node owed us already.
    total_kib: u32,
}

/// Some deliveries, added up.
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
        self.pace(load, expected) * (load.total_kib + RESEND_KIB)
    }

    /// For how long its node may owe several such calls and deliver none. One lost packet does
    /// not explain that.
    pub fn patience_with_silence(&self, load: Load, expected: Duration) -> Duration {
        let three = self.pace(load, expected) * (ROUND_TRIP_KIB + 3 * load.kib);
        three.max(self.quickest.unwrap_or_default() * 3 / 2)
    }

    /// The read's own deliveries are the best witness. They may show that everything is slower than
    /// expected; and what is expected of a node that has often been late is no reason to wait longer.
    fn pace(&self, load: Load, expected: Duration) -> Duration {
        self.took.checked_div(self.total_kib).unwrap_or(expected / load.total_kib)
    }
}

#[derive(Debug, Default)]
struct Node {
    owed_kib: u32,
    /// When it last delivered, or began to owe.
    moved: Time,
    pace: Duration,
    measured: Time,
    /// How many samples `pace` stands for, up to [`SAMPLES`].
    samples: u32,
    /// Until when it is remembered to have lacked a chunk.
    lacking: Time,
    /// Until when it is taken to be dead, unless it answers.
    mute: Time,
}

impl Node {
    /// How much its pace still counts, from 1 down to 0.
    fn freshness(&self, now: Time) -> f64 {
        let faded = (now - self.measured).div_duration_f64(FADE).min(1.0);
        if self.samples == 0 { 0.0 } else { 1.0 - faded }
    }
}

#[derive(Debug)]
pub(super) struct Paces {
    nodes: BTreeMap<PublicKey, Node>,
    sweep_at: usize,
    mean: Duration,
}

impl Default for Paces {
    fn default() -> Self {
        Self { nodes: BTreeMap::new(), sweep_at: SLACK, mean: FIRST_GUESS }
    }
}

impl Paces {
    /// Whether one node is fast enough for any read.
    pub fn are_fast(&self) -> bool {
        self.mean < FAST
    }

    /// How long `key` would take over `bytes` more. One that is overdue is taken to be far off.
    pub fn expect(&self, now: Time, key: &PublicKey, bytes: u32) -> Duration {
        let (pace, load) = (self.pace(now, key), self.load(key, bytes));
        let overdue = self.silence(now, key).saturating_sub(pace * (load.total_kib - load.kib));
        pace * load.total_kib + 2 * overdue
    }

    /// For how long `key` has owed us bytes and sent none.
    pub fn silence(&self, now: Time, key: &PublicKey) -> Duration {
        let owing = self.nodes.get(key).filter(|node| node.owed_kib > 0);
        owing.map_or(Duration::ZERO, |node| now - node.moved)
    }

    /// `key` is asked for `bytes`. The load must be given back to [`Self::end`].
    pub fn begin(&mut self, now: Time, key: PublicKey, bytes: u32) -> Load {
        if self.nodes.len() > self.sweep_at {
            self.nodes.retain(|_, node| {
                node.owed_kib > 0 || node.freshness(now) > 0.0 || now < node.lacking
            });
            self.sweep_at = 2 * self.nodes.len() + SLACK;
        }
        let load = self.load(&key, bytes);
        let node = self.nodes.entry(key).or_default();
        if node.owed_kib == 0 {
            node.moved = now;
        }
        node.owed_kib += load.kib;
        load
    }

    pub fn end(&mut self, key: &PublicKey, load: Load) {
        if let Some(node) = self.nodes.get_mut(key) {
            node.owed_kib -= load.kib;
        }
    }

    /// `key` has delivered right bytes.
    pub fn delivered(&mut self, now: Time, key: PublicKey, load: Load, took: Duration) {
        let pace = took / load.total_kib;
        let node = self.learn(now, key, pace);
        (node.moved, node.mute) = (now, now);
        // One node that has been frozen for seconds says little about the rest.
        self.mean = (self.mean * (SAMPLES - 1) + pace.min(4 * self.mean.max(FAST))) / SAMPLES;
    }

    /// `key` has no copy of a chunk that it should have.
    pub fn lacked(&mut self, now: Time, key: PublicKey) {
        let node = self.nodes.entry(key).or_default();
        (node.lacking, node.mute) = (now + FADE, now);
    }

    /// Whether that has lately been so.
    pub fn is_lacking(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| now < node.lacking)
    }

    /// `key` was overtaken after `waited`. How much longer it would have taken is a guess.
    pub fn overtaken(&mut self, now: Time, key: PublicKey, load: Load, waited: Duration) {
        let node = self.learn(now, key, 2 * waited / load.total_kib);
        if now - node.moved >= waited {
            node.mute = now + MUTE;
        }
    }

    /// Whether `key` has lately been overtaken while it sent nothing at all, and has not answered since.
    pub fn is_mute(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| now < node.mute)
    }

    fn learn(&mut self, now: Time, key: PublicKey, sample: Duration) -> &mut Node {
        let node = self.nodes.entry(key).or_default();
        let old = (f64::from(node.samples) * node.freshness(now)).round() as u32;
        node.pace = (node.pace * old + sample) / (old + 1);
        (node.measured, node.samples) = (now, SAMPLES.min(old + 1));
        node
    }

    fn pace(&self, now: Time, key: &PublicKey) -> Duration {
        let Some(node) = self.nodes.get(key) else { return self.mean };
        let freshness = node.freshness(now);
        node.pace.mul_f64(freshness) + self.mean.mul_f64(1.0 - freshness)
    }

    fn load(&self, key: &PublicKey, bytes: u32) -> Load {
        let (kib, owed_kib) = (bytes.div_ceil(1024), self.nodes.get(key).map_or(0, |n| n.owed_kib));
        Load { kib, total_kib: ROUND_TRIP_KIB + owed_kib + kib }
    }
}
