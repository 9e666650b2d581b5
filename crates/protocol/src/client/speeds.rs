//! How fast each node serves us: whom a read asks, and when it asks another.
//!
//! Each node has an estimate of its [`LinkEstimate`], and a [`Backlog`] of what it owes us. One that has never delivered
//! is taken to be typical. One that has been left out is probed now and then, and the older its
//! estimate is, the less that counts against a new sample.
//!
//! A node that has failed to answer, or whose kept connection has ended, is *silent* until it answers, as a rule to a
//! [probe](super::probes). One that has sent wrong bytes is *banned* for a while. Reads turn to those last.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::backlog::{Backlog, LEAST_KIB};
use super::delay::{LeastTrip, SharedDelay};
use super::link::LinkEstimate;
use crate::io::{CallId, Progress, back_off};
use crate::{PublicKey, Time};

/// The round trip and a KiB's time before anything is measured: a home link, and a new connection.
const FIRST_LINK: (Duration, Duration) = (Duration::from_millis(150), Duration::from_millis(1));
/// The same for a read from one node: a new connection and a few hundred KiB.
const FIRST_LATENCY: Duration = Duration::from_millis(250);
/// A MiB at 100 Mbit/s. From nodes that are faster than this, stripes would only cost CPU.
const FAST: (u32, Duration) = (1024, Duration::from_millis(94));
/// Averages are of about this many samples, so that one lost packet counts little.
const SAMPLES: u32 = 8;
/// The part of its certainty that an estimate loses with each sample, so that it follows a change.
const DRIFT: f64 = 0.003;
/// Without a sample for this long, an estimate is no more certain than a guess.
const FADE: Duration = Duration::from_secs(12 * 3600);
/// The part of its certainty that an estimate has lost if it is from an earlier run.
const RESTORED: f64 = 0.05;
/// The same beside a reply that is arriving.
const OVERRULED: f64 = 0.5;
/// So many estimates are saved at most, the latest first. They take 2 MB.
const MOST_SAVED: usize = 50_000;
/// A rate is taken from no less than three packets.
const SAMPLE_BYTES: u32 = 4096;
/// The first packet of a reply shows when it began, and nothing of its rate.
const PACKET_BYTES: u32 = 1200;
/// A driver makes no reports on nodes that are much nearer than this.
const REPORTED_TRIP: Duration = Duration::from_millis(15);
/// How long a node's estimate is kept. An old one is still a better guess than the typical one, as
/// a home's connection seldom changes, and in a large network most nodes are seldom asked.
const MEMORY: Duration = Duration::from_secs(24 * 3600);
/// A client's transport closes a connection that has been unused for this long.
const CONNECTED: Duration = Duration::from_secs(300);
/// An estimate that no call has revised for so long is checked against the transport's round trip, so many times in
/// all. Later, a node that answers more slowly than its link is right to seem far.
const TRIP_CHECKS: (Duration, u8) = (Duration::from_secs(50), 12);
/// When a hedged request wins, the slower node's time is not known. It is taken to be this many
/// times what it had taken so far.
const OVERTAKEN: f64 = 1.5;
/// A node that has not been asked for this long may be given a trial. That is a leaf, so this bounds what a slow
/// home's link pays for trials.
const TRIAL_EVERY: Duration = Duration::from_secs(5);
/// The pauses between probes of a node that stays silent.
const PROBE_PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(15));
/// A stripe is hedged if it would take this many times as long as others would: at least, and at most.
const LATENESS: (f64, f64) = (1.1, 2.0);
/// That factor rises by this much with each hedge that loses its race, and falls by that much with each
/// stripe that needs none. So about one stripe in twelve is fetched twice for nothing.
const LATENESS_STEPS: (f64, f64) = (0.025, 0.002);
/// How long a writer, which sends no probes, avoids a silent node.
const SUSPICION: Duration = Duration::from_secs(15);
/// Each further chance for a liar costs a wasted chunk.
const BAN: Duration = Duration::from_secs(600);
/// Below this, a hedge would race the scheduler and not a fault.
pub(super) const MIN_HEDGE: Duration = Duration::from_millis(30);
/// Even on a saturated link, a read should get a few tries within its time.
const MAX_HEDGE: Duration = Duration::from_secs(5);
/// A KiB that is asked for twice costs as much credit as five earn, so that hedges cannot feed an overload.
const HEDGE_COST: u32 = 5;
/// Enough for the reads in flight to a few nodes that freeze together: 64 hedges, none of which counts as
/// more than this many KiB.
const MAX_CREDIT: u32 = 64 * COUNTED_KIB * HEDGE_COST;
const COUNTED_KIB: u32 = 256;
/// While replies wait longer than this in our own queues, no credit is spent. A hedge would join those queues, and make
/// the next reply late.
const KNEE: Duration = Duration::from_millis(25);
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
    /// Whether the node owed us nothing else, so that the reply's first byte shows the round trip.
    is_first: bool,
    had_connection: bool,
    least_trip: LeastTrip,
    /// The last report on the call, once it has ended.
    progress: Progress,
    /// What the node sent first for later calls.
    overtaken_kib: u32,
}

/// What a client has learnt of nodes' links, for its next run: each round trip, and the time for a KiB.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedSpeeds(Vec<(PublicKey, Duration, Duration)>);

/// What to expect of a node that is asked now.
#[derive(Clone, Copy, Debug)]
pub(super) struct Outlook {
    /// The time until the reply begins.
    pub start: Duration,
    pub link: LinkEstimate,
}

impl Outlook {
    pub fn time(&self, bytes: u32) -> Duration {
        self.start + self.link.per_kib() * bytes.div_ceil(1024)
    }

    /// The same if the node is as slow as it may well be. A read waits for its slowest source, so this is
    /// what to choose by.
    #[must_use]
    pub fn at_worst(self) -> Self {
        Self { link: self.link.cautious(), ..self }
    }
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
    /// When its round trip was last checked, and how often.
    checked: (Time, u8),
    least_trip: LeastTrip,
    asked_at: Option<Time>,
    /// Its recent copies less its recent misses, as a spare and beyond.
    hits: [i8; 2],
    heard: Time,
    /// When it last failed to answer, unless it has answered since.
    failed_at: Option<Time>,
    /// How often it has failed since it last delivered.
    failures: u32,
    banned_until: Time,
}

#[derive(Debug)]
pub(super) struct Speeds {
    nodes: BTreeMap<PublicKey, NodeSpeed>,
    sweep_at: usize,
    /// The link of the nodes that have lately delivered, as if they were one.
    typical: LinkEstimate,
    /// What a new connection has lately taken beyond a round trip.
    dialling: Option<Duration>,
    /// Whether the driver reports progress.
    has_reports: bool,
    /// Moving averages over the reads from one node, as TCP keeps them for round trips.
    latency: Duration,
    deviation: Duration,
    credit: u32,
    lateness: f64,
    delay: SharedDelay,
}

impl Default for Speeds {
    fn default() -> Self {
        Self {
            nodes: BTreeMap::new(),
            sweep_at: SLACK,
            typical: LinkEstimate::guess(FIRST_LINK.0, FIRST_LINK.1),
            dialling: None,
            has_reports: false,
            latency: FIRST_LATENCY,
            deviation: FIRST_LATENCY / 4,
            credit: MAX_CREDIT,
            lateness: LATENESS.0,
            delay: SharedDelay::default(),
        }
    }
}

impl Speeds {
    /// Whether one node is fast enough for any read.
    pub fn are_fast(&self) -> bool {
        self.typical.time(FAST.0) < FAST.1
    }

    pub fn has_reports(&self) -> bool {
        self.has_reports
    }

    /// See [`SharedDelay`].
    pub fn delay(&self, now: Time) -> Duration {
        self.delay.at(now)
    }

    /// A node that is overdue is taken to be far off.
    pub fn outlook(&self, now: Time, key: &PublicKey) -> Outlook {
        let (link, node) = (self.link(now, key), self.nodes.get(key));
        let queued = node.map(|node| node.backlog.remaining(now, &link, None));
        let start = queued.unwrap_or_default().max(self.dialling(now, key, &link) + link.trip());
        Outlook { start, link }
    }

    /// How much longer the reply of `key` to call `id` will take.
    pub fn remaining(&self, now: Time, key: &PublicKey, id: CallId) -> Duration {
        let link = self.link(now, key);
        self.nodes.get(key).map_or(Duration::ZERO, |n| n.backlog.remaining(now, &link, Some(id)))
    }

    /// How long a call to `key` would wait for a connection.
    fn dialling(&self, now: Time, key: &PublicKey, link: &LinkEstimate) -> Duration {
        match self.has_reports && !self.is_connected(now, key) {
            true => link.trip() + self.dialling.unwrap_or_default(),
            false => Duration::ZERO,
        }
    }

    /// Whether there is a connection to `key` that lasts until `then`, as far as we know.
    pub fn is_connected(&self, then: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| then < node.connected_until)
    }

    /// The driver has said whether there is one.
    pub fn set_connected(&mut self, now: Time, key: PublicKey, is_connected: bool) {
        self.node(key).connected_until = if is_connected { now + CONNECTED } else { now };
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

    /// How many times as long as others would take a stripe may take before it is hedged.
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

    pub fn is_due_a_trial(&self, now: Time, key: &PublicKey) -> bool {
        let asked_at = self.nodes.get(key).and_then(|node| node.asked_at);
        asked_at.is_none_or(|at| now - at >= TRIAL_EVERY)
    }

    /// A first failure may be one lost packet, so it is looked into at once.
    pub fn is_due_a_probe(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| {
            let pause = node.failures.checked_sub(2).map(|times| back_off(PROBE_PAUSES, times));
            now.reached(node.failed_at.map(|at| at + pause.unwrap_or_default()))
        })
    }

    /// When `key` last sent anything.
    pub fn heard(&self, key: &PublicKey) -> Time {
        self.nodes.get(key).map(|node| node.heard).unwrap_or_default()
    }

    pub fn is_silent(&self, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| node.failed_at.is_some())
    }

    /// Whether it has been heard, and not been silent since.
    pub fn answers(&self, key: &PublicKey) -> bool {
        self.heard(key) > Time::default() && !self.is_silent(key)
    }

    /// Whether it is silent, and has lately been found so.
    pub fn is_suspected(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).and_then(|node| node.failed_at).is_some_and(|at| now - at < SUSPICION)
    }

    pub fn is_banned(&self, now: Time, key: &PublicKey) -> bool {
        self.nodes.get(key).is_some_and(|node| now < node.banned_until)
    }

    /// Whether there is credit to ask for so many `bytes` again, which is then spent.
    pub fn take_hedge(&mut self, now: Time, bytes: u32) -> bool {
        if self.delay(now) > KNEE {
            return false;
        }
        self.credit
            .checked_sub(HEDGE_COST * counted(bytes))
            .map(|left| self.credit = left)
            .is_some()
    }

    /// Such a hedge has had nothing sent twice.
    pub fn refund_hedge(&mut self, bytes: u32) {
        self.credit = (self.credit + HEDGE_COST * counted(bytes)).min(MAX_CREDIT);
    }

    /// `key` is asked for `bytes`. The load must be given back to [`Self::end`].
    pub fn begin(&mut self, now: Time, key: PublicKey, id: CallId, bytes: u32) -> CallCost {
        self.sweep(now);
        let (load, link) = (self.load(now, &key, id, bytes), self.link(now, &key));
        let dialling = self.dialling(now, &key, &link);
        let is_reported = self.has_reports && bytes > 0 && link.trip() >= REPORTED_TRIP;
        let news_after = if load.had_connection { link.trip() } else { dialling };
        let node = self.node(key);
        node.backlog.begin(now, id, load.kib, dialling, is_reported.then_some(news_after));
        node.asked_at = Some(now);
        load
    }

    /// Forgets the nodes that we have long had nothing to do with, if the table has grown.
    pub fn sweep(&mut self, now: Time) {
        if self.nodes.len() > self.sweep_at {
            self.nodes.retain(|_, node| {
                let last = node.heard.max(node.asked_at.max(node.failed_at).unwrap_or_default());
                !node.backlog.is_empty() || now - last < MEMORY || now < node.connected_until
            });
            self.sweep_at = 2 * self.nodes.len() + SLACK;
        }
    }

    /// Gives the call's `load` back, and learns from what has been reported of it, even if it was cancelled.
    pub fn end(&mut self, now: Time, key: PublicKey, load: CallCost) -> CallCost {
        let (progress, overtaken_kib) = self.node(key).backlog.end(load.id);
        if progress.bytes > 0 && load.is_first {
            let trip = progress.age.saturating_sub(progress.idle + progress.spread);
            self.learn_trip(now, key, trip);
            if !load.had_connection && progress.dialling >= trip / 2 {
                let more = progress.dialling.saturating_sub(trip);
                // A handshake that has lost a packet says little of the next.
                let blend = |usual| average(usual, more.min(usual + trip));
                self.dialling = Some(self.dialling.map_or(more, blend));
            }
        }
        if let Some((bytes, spread)) = rate_sample(progress) {
            self.revise(now, key, |link| {
                link.learn_rate(bytes, spread);
                link.doubt_rate(bytes, spread);
            });
            self.revise_typical(|link| link.learn_rate(bytes, spread));
        }
        CallCost { progress, overtaken_kib, ..load }
    }

    pub fn learn_trip(&mut self, now: Time, key: PublicKey, trip: Duration) {
        self.node(key).least_trip.note(now, trip);
        self.revise_typical(|link| link.learn_trip(trip));
        self.revise(now, key, |link| link.learn_trip(trip));
    }

    /// Lowers the round trips of unused nodes to those of their `keep_alives`. The first measure may have met a queue,
    /// and no short read would ever ask such a node again.
    pub fn check_trips(&mut self, now: Time, keep_alives: impl Fn(&PublicKey) -> Option<Duration>) {
        for (key, node) in &mut self.nodes {
            if node.checked.1 < TRIP_CHECKS.1
                && now - node.measured.max(node.checked.0) >= TRIP_CHECKS.0
                && let Some(link) = &mut node.link
                && let Some(trip) = keep_alives(key)
            {
                node.checked = (now, node.checked.1 + 1);
                if trip < link.trip() {
                    link.doubt_trip(trip);
                    link.learn_trip(trip);
                }
            }
        }
    }

    /// The reply of `key` to call `id` has got this far.
    pub fn report(&mut self, now: Time, key: PublicKey, id: CallId, progress: Progress) {
        self.has_reports = true;
        let node = self.node(key);
        node.backlog.report(now, id, progress);
        node.connected_until = now + CONNECTED;
        if progress.bytes > 0 {
            node.heard = node.heard.max(Time(now.0.saturating_sub(progress.idle)));
            node.failed_at.take_if(|at| *at <= node.heard);
        }
    }

    /// `key` has answered a call, with anything.
    pub fn answered(&mut self, now: Time, key: PublicKey) {
        let node = self.node(key);
        node.backlog.answered(now);
        (node.heard, node.failed_at, node.connected_until) = (now, None, now + CONNECTED);
    }

    /// Whether `key` is sending more than a refusal.
    pub fn is_sending(&self, key: &PublicKey) -> bool {
        self.nodes.get(key).and_then(|node| rate_sample(node.backlog.arriving()?)).is_some()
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
        let (own, took) =
            (bytes.div_ceil(1024) as u32, took.saturating_sub(load.progress.dialling));
        let kib = self.waited_for(key, load) + own;
        let node = self.node(key);
        (node.delivered_kib, node.failures) = (node.delivered_kib.wrapping_add(own), 0);
        node.backlog.delivered(load.id, own);
        if load.progress.bytes == 0 {
            self.learn(now, key, kib, took);
            self.revise_typical(|link| link.learn(kib, took));
        } else if let Some(trip) = load.least_trip.get() {
            let behind = self.link(now, &key).per_kib() * (kib - own);
            self.delay.note(now, key, took.saturating_sub(trip + behind + load.progress.spread));
        }
        self.credit = (self.credit + counted(bytes as u32)).min(MAX_CREDIT);
    }

    /// Those bytes were all that a read wanted.
    pub fn completed(&mut self, took: Duration) {
        self.deviation = average(self.deviation, self.latency.abs_diff(took));
        self.latency = average(self.latency, took);
    }

    /// `key` was overtaken after `waited`. Says whether it has been silent all that time.
    pub fn overtaken(
        &mut self,
        now: Time,
        key: PublicKey,
        load: CallCost,
        waited: Duration,
    ) -> bool {
        let is_silent = now - self.heard(&key) >= waited;
        if is_silent && !self.is_silent(&key) {
            self.failed(now, key);
        }
        // Being away says nothing of a link, unless the node is back for every probe and for no read.
        let is_away = is_silent && self.node(key).failures <= 1;
        let is_measured = rate_sample(load.progress).is_some() && load.progress.idle < MIN_HEDGE;
        let is_dialling = self.has_reports && !self.is_connected(now, &key);
        let kib = self.waited_for(key, load) + load.kib;
        let guess = waited.saturating_sub(load.progress.dialling).mul_f64(OVERTAKEN);
        if !(is_away || is_measured || is_dialling) && self.link(now, &key).time(kib) < guess {
            self.learn(now, key, kib, guess);
        }
        is_silent
    }

    /// `key` has refused to read, which counts as a slow delivery.
    pub fn refused(&mut self, now: Time, key: PublicKey) {
        self.learn(now, key, LEAST_KIB, SAMPLES * self.typical.time(LEAST_KIB));
    }

    /// `key` has not answered.
    pub fn failed(&mut self, now: Time, key: PublicKey) {
        let node = self.node(key);
        (node.failed_at, node.failures) = (Some(now), node.failures.saturating_add(1));
    }

    /// `key` has sent wrong bytes.
    pub fn lied(&mut self, now: Time, key: PublicKey) {
        self.node(key).banned_until = now + BAN;
    }

    pub fn saved(&self) -> SavedSpeeds {
        let known = self.nodes.iter().filter_map(|(key, it)| Some((it.measured, *key, it.link?)));
        let mut known = Vec::from_iter(
            known.filter(|(.., link)| link.knows_rate() && link.trip() >= REPORTED_TRIP),
        );
        known.sort_by_key(|(measured, ..)| *measured);
        let latest = known.into_iter().rev().take(MOST_SAVED);
        SavedSpeeds(latest.map(|(_, key, link)| (key, link.trip(), link.per_kib())).collect())
    }

    pub fn restore(&mut self, now: Time, saved: SavedSpeeds) {
        for (key, trip, per_kib) in saved.0 {
            let link = LinkEstimate::recalled(trip, per_kib, RESTORED);
            self.revise_typical(|typical| {
                typical.learn_trip(link.trip());
                typical.learn_rate(FAST.0 * 1024, link.per_kib() * FAST.0);
            });
            let node = self.node(key);
            (node.link, node.measured) = (Some(link), now);
        }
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
        let mut link = self.usual_link(now, self.nodes.get(&key)).faded(DRIFT);
        lesson(&mut link);
        let node = self.node(key);
        (node.link, node.measured) = (Some(link), now);
    }

    fn revise_typical(&mut self, lesson: impl FnOnce(&mut LinkEstimate)) {
        self.typical = self.typical.faded(DRIFT);
        lesson(&mut self.typical);
    }

    fn usual_link(&self, now: Time, node: Option<&NodeSpeed>) -> LinkEstimate {
        let known = node.and_then(|node| Some((node.link?, now - node.measured)));
        known.map_or(self.typical.faded(1.0), |(link, age)| {
            link.faded(age.div_duration_f64(FADE).min(1.0)).or_rate_of(&self.typical)
        })
    }

    /// The link as it is now. A reply that is arriving says more of that than all earlier ones.
    fn link(&self, now: Time, key: &PublicKey) -> LinkEstimate {
        let node = self.nodes.get(key);
        let mut link = self.usual_link(now, node);
        if let Some((bytes, spread)) = node.and_then(|it| rate_sample(it.backlog.arriving()?)) {
            link = link.faded(OVERRULED);
            link.learn_rate(bytes, spread);
        }
        link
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
        let is_first = self.nodes.get(key).is_none_or(|node| node.backlog.is_empty());
        let (kib, had_connection) = (bytes.div_ceil(1024), self.is_connected(now, key));
        let (progress, overtaken_kib) = Default::default();
        CallCost {
            id,
            kib,
            queued_kib,
            delivered_kib,
            is_first,
            had_connection,
            least_trip: self.nodes.get(key).map(|node| node.least_trip).unwrap_or_default(),
            progress,
            overtaken_kib,
        }
    }
}

/// So many bytes in so much time, if enough have come to tell a rate.
fn rate_sample(progress: Progress) -> Option<(u32, Duration)> {
    (progress.bytes >= SAMPLE_BYTES).then(|| (progress.bytes - PACKET_BYTES, progress.spread))
}

/// The KiB that so many `bytes` count as, towards the credit for hedges.
fn counted(bytes: u32) -> u32 {
    bytes.div_ceil(1024).clamp(LEAST_KIB, COUNTED_KIB)
}

fn average(mean: Duration, sample: Duration) -> Duration {
    (mean * (SAMPLES - 1) + sample) / SAMPLES
}
