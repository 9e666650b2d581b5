//! Reading one chunk, or a range of it, from many of its copies at once.
//!
//! Each source is asked for one *stripe*, which is verified alone. The stripes are cut so that all are
//! expected to arrive together, behind what each source owes other reads. So a fast source gets a long
//! stripe, and a slow or far one gets none. The sources are the holders, and those spares and further
//! members that have lately had what they were asked for.
//!
//! A stripe that is refused is shared out among the others. So is a late one, as a *hedged request*,
//! and the loser is cancelled; but only among sources that owe this read nothing. So when all are slow
//! together, or the reader's own link is full, nothing is fetched twice. Where the driver reports how
//! replies are arriving, a stripe is hedged as soon as others would deliver it much sooner.
//!
//! A read gives no stripe to a source that is suspected or often lacks the chunk. To notice when
//! such a source has recovered, it sometimes probes one, by asking for a few bytes that another
//! source is asked for too. Nothing waits for that answer.
//!
//! Striping gives bytes or gives up. Looking further is left to the plain
//! [`Read`](super::read::Read) that then takes over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use bytes::Bytes;

use super::cx::{Cx, OpInput, Shared};
use super::speeds::{MIN_HEDGE, Rank, UNPAID_DELAY};
use crate::chunk::LEAF_BYTES;
use crate::io::{CallId, CallResult};
use crate::network::HOLDERS;
use crate::wire::Refusal::{LookFurther, TakesNoCopies};
use crate::wire::Response;
use crate::{PublicKey, Time};

/// Stripes are cut at leaves, as a cut inside one would cost both stripes more bytes and hashes. A read
/// of no more than this many goes to one source.
const UNSTRIPED_LEAVES: u32 = 2;
/// The members beyond the spares that may be sources. They often have extra copies.
const BEYOND: usize = 3;
/// They are fewer where they and the keepers would be more than this. A made-up link asks each of them.
const NEAR: usize = 12;
/// A further source must save more time than this many leaves take, as it costs a call and may be late.
const LEAVES_FOR_A_CALL: u32 = 2;
/// A stripe of no more than this many leaves is hedged early, at this many times what was expected. Those
/// come from the slowest homes, which are late the most, and cost little to fetch again.
const SHORT: (usize, f64) = (5, 1.125);
/// A read of fewer leaves sends no probe, which would be a large part of its bytes.
const PROBING_LEAVES: usize = 16;
/// Until some source has sent bytes, the chunk may not exist. So many calls may repeat a source's
/// refused stripe before that, which keeps a made-up link cheap.
const BLIND_CALLS: usize = 3;
/// If no source sends anything for this long beyond what was expected, they are taken to be gone.
const GIVE_UP: Duration = Duration::from_secs(4);

/// How many members, from the start of a chunk's order, a read may ask without a reason to look further.
pub(super) fn near_members(keepers: usize) -> usize {
    (keepers + BEYOND).min(NEAR).max(keepers + 1)
}

/// A member that may have the chunk, and where it stands in its order.
type StripeSource = (PublicKey, Rank);

/// A call for a stripe.
#[derive(Debug)]
struct StripeCall {
    leaves: Range<usize>,
    place: Rank,
    expected: Duration,
    /// Whether the read counts on it: it is no probe, and has not been hedged.
    is_relied_on: bool,
    is_probe: bool,
}

impl StripeCall {
    fn is_short(&self) -> bool {
        self.leaves.len() <= SHORT.0
    }
}

#[derive(Debug)]
pub(super) struct Stripes {
    range: Range<u32>,
    /// The bytes of each leaf that have come. The last runs on to the end of the range or the chunk,
    /// so a wrong guess at the length changes nothing but the speed.
    leaves: Vec<Option<Bytes>>,
    asks: BTreeMap<CallId, StripeCall>,
    /// Those that have let this read down.
    dropped: BTreeSet<PublicKey>,
    /// Those of them that have said that they have no copy, each with whether it takes no copies.
    pub lacking: BTreeMap<PublicKey, bool>,
    /// Whether one of those knows that the chunk was saved.
    pub is_saved: bool,
    /// What this read's deliveries have taken, and what they were expected to take.
    delivered: (Duration, Duration),
    blind_calls: Option<usize>,
    gives_up_at: Time,
}

/// `Break(None)` gives up.
type StripesFlow = ControlFlow<Option<Bytes>>;

impl Stripes {
    /// Prepares a read of about `len` bytes, if stripes pay.
    pub fn plan(cx: &mut Cx, range: Option<Range<u32>>, len: u32) -> Option<Self> {
        let range = range.unwrap_or(0..u32::MAX);
        let most = cx.shared.network.params().chunk_bytes() as u32;
        let len = len.min(range.end.min(most).saturating_sub(range.start));
        if len <= UNSTRIPED_LEAVES * LEAF_BYTES || cx.shared.speeds.are_fast() {
            return None;
        } else if cx.map().anchor(&cx.op.address).1.section().is_none() {
            cx.nudge();
        }
        Some(Self {
            leaves: vec![None; (range.start % LEAF_BYTES + len).div_ceil(LEAF_BYTES) as usize],
            range,
            asks: BTreeMap::new(),
            dropped: BTreeSet::new(),
            lacking: BTreeMap::new(),
            is_saved: false,
            delivered: Default::default(),
            blind_calls: None,
            gives_up_at: cx.shared.now,
        })
    }

    pub fn handle(&mut self, cx: &mut Cx, input: OpInput) -> StripesFlow {
        if let OpInput::Reply(id, result) = input {
            self.handle_reply(cx, id, result);
        }
        if let Some(all) = self.leaves.iter().map(Option::as_deref).collect::<Option<Vec<_>>>() {
            return ControlFlow::Break(Some(all.concat().into()));
        }
        let (trusted, unreliable) = self.sources(cx);
        // With nobody else left, it relies on whoever may have the chunk.
        let is_idle = self.asks.values().all(|ask| ask.is_probe);
        let sources = if trusted.is_empty() && is_idle { &unreliable } else { &trusted };
        for leaves in self.unasked() {
            let calls = self.blind_calls.filter(|_| self.delivered.0.is_zero());
            let asked = self.share_out(cx, leaves, sources, calls.map_or(usize::MAX, |n| n.min(2)));
            self.blind_calls = self.blind_calls.map(|left| left.saturating_sub(asked));
        }
        if self.blind_calls.is_none() {
            self.blind_calls = Some(BLIND_CALLS);
            self.probe(cx, &unreliable);
        }
        if self.asks.values().all(|ask| ask.is_probe) || self.gives_up_at <= cx.shared.now {
            return ControlFlow::Break(None);
        }
        self.hedge_early(cx, &trusted);
        cx.op.due = self.hedge(cx, &trusted).into_iter().chain([self.gives_up_at]).min();
        ControlFlow::Continue(())
    }

    /// Whether the read counts on call `id`, and it will be late if it `takes` so long in all.
    pub fn is_behind(&self, id: CallId, takes: Duration) -> bool {
        let is_behind =
            |ask: &StripeCall| ask.is_relied_on && takes > ask.expected.mul_f64(SHORT.1);
        self.asks.get(&id).is_some_and(is_behind)
    }

    /// Those that may have the chunk, by the map as it is now: first those to rely on, and then the
    /// others. Each list is shuffled, or all new clients would give the same sources the most.
    fn sources(&self, cx: &mut Cx) -> (Vec<StripeSource>, Vec<StripeSource>) {
        let Some(section) = &cx.map().anchor(&cx.op.address).1.last_seen else {
            return Default::default();
        };
        let (keepers, members) = cx.members_in_order(section);
        let place = |rank| match rank {
            _ if rank >= keepers => Rank::Beyond,
            0..HOLDERS => Rank::Holder,
            _ => Rank::Spare,
        };
        let near = members.iter().take(near_members(keepers)).enumerate();
        let mut sources = Vec::from_iter(near.map(|(rank, member)| (member.key, place(rank))));
        let (now, speeds) = (cx.shared.now, &cx.shared.speeds);
        sources.retain(|(key, _)| {
            let is_known = cx.shared.resolver.book().get(key).is_some();
            is_known && !self.dropped.contains(key) && !speeds.is_banned(now, key)
        });
        cx.shared.rng.shuffle(&mut sources);
        sources.into_iter().partition(|(key, place)| {
            !speeds.is_suspected(now, key)
                && speeds.is_likely_to_have(key, *place)
                && !cx.is_relayed(key)
        })
    }

    /// The runs of leaves that have not come, and that nobody is counted on for.
    fn unasked(&self) -> Vec<Range<usize>> {
        let is_asked =
            |leaf| self.asks.values().any(|a| a.is_relied_on && a.leaves.contains(&leaf));
        runs((0..self.leaves.len()).filter(|leaf| self.leaves[*leaf].is_none() && !is_asked(*leaf)))
    }

    /// Asks at most `calls` of `sources` for the `leaves`, so that they come as soon as can be. Says how many.
    fn share_out(
        &mut self,
        cx: &mut Cx,
        leaves: Range<usize>,
        sources: &[StripeSource],
        calls: usize,
    ) -> usize {
        let shares = cut(cx, leaves.len(), sources, calls);
        let mut next = leaves.start;
        for (source, count) in &shares {
            self.ask(cx, *source, next..next + count, false);
            next += count;
        }
        shares.len()
    }

    fn ask(
        &mut self,
        cx: &mut Cx,
        (key, place): StripeSource,
        leaves: Range<usize>,
        is_probe: bool,
    ) {
        let bytes = leaves.len() as u32 * LEAF_BYTES;
        let expected = cx.shared.speeds.expect(cx.shared.now, &key, bytes);
        let id = cx.read(key, Some(self.bytes_of(&leaves)), bytes);
        self.asks
            .insert(id, StripeCall { leaves, place, expected, is_relied_on: !is_probe, is_probe });
        if !is_probe {
            self.gives_up_at = self.gives_up_at.max(cx.shared.now + 2 * expected + GIVE_UP);
        }
    }

    fn bytes_of(&self, leaves: &Range<usize>) -> Range<u32> {
        let first = self.range.start - self.range.start % LEAF_BYTES;
        let edge = |leaf: usize| first + leaf as u32 * LEAF_BYTES;
        let end = if leaves.end == self.leaves.len() { self.range.end } else { edge(leaves.end) };
        self.range.start.max(edge(leaves.start))..end
    }

    /// Probes one of the `unreliable`, or else one that has been too slow to be given a stripe.
    fn probe(&mut self, cx: &mut Cx, unreliable: &[StripeSource]) {
        if self.leaves.len() < PROBING_LEAVES {
            return;
        }
        let (trusted, _) = self.sources(cx);
        let mut unused = unreliable.iter().chain(&trusted).filter(|(key, _)| !owes(cx, key));
        if let Some(&source) =
            unused.find(|(key, _)| cx.shared.speeds.is_due_a_probe(cx.shared.now, key))
        {
            self.ask(cx, source, 0..1, true);
        }
    }

    fn handle_reply(&mut self, cx: &mut Cx, id: CallId, result: CallResult) {
        let (sent, now) = (cx.receive(id, &result), cx.shared.now);
        let ask = self.asks.remove(&id).expect("every call is for a stripe");
        let (range, speeds) = (self.bytes_of(&ask.leaves), &mut cx.shared.speeds);
        match result.map(|reply| reply.response) {
            Err(_) => speeds.failed(now, sent.to),
            Ok(absent @ (Response::Absent | Response::Refused(TakesNoCopies | LookFurther))) => {
                speeds.note_copy(sent.to, ask.place, false);
                self.lacking.insert(sent.to, absent == Response::Refused(TakesNoCopies));
                self.is_saved |= absent == Response::Refused(LookFurther);
            }
            Ok(Response::Refused(_)) => speeds.refused(now, sent.to),
            Ok(response) => match response.verified(cx.op.address, Some(&range)) {
                None => speeds.lied(now, sent.to),
                Some(bytes) => {
                    speeds.note_copy(sent.to, ask.place, true);
                    speeds.delivered(now, sent.to, sent.load, bytes.len(), now - sent.at);
                    if !ask.is_short() {
                        speeds.note_hedge_lost(!ask.is_relied_on);
                    }
                    if !ask.is_probe {
                        self.delivered.0 += now - sent.at;
                        self.delivered.1 += ask.expected;
                    }
                    self.gives_up_at = self.gives_up_at.max(now + GIVE_UP);
                    return self.take(cx, ask.leaves, bytes, sent.at);
                }
            },
        }
        self.dropped.insert(sent.to);
    }

    /// Takes the bytes of a call that was made `at`, and cancels the calls that are no longer needed.
    fn take(&mut self, cx: &mut Cx, leaves: Range<usize>, mut bytes: Bytes, at: Time) {
        for leaf in leaves {
            let len = self.bytes_of(&(leaf..leaf + 1)).len();
            self.leaves[leaf] = Some(bytes.split_to(len.min(bytes.len())));
        }
        let is_done =
            |ask: &StripeCall| self.leaves[ask.leaves.clone()].iter().all(Option::is_some);
        let is_over = self.leaves.iter().all(Option::is_some);
        for (id, ask) in self.asks.extract_if(.., |_, ask| is_over || !ask.is_probe && is_done(ask))
        {
            let (loser, now) = (cx.cancel(id), cx.shared.now);
            if loser.at < at && !ask.is_probe && !ask.is_relied_on {
                cx.shared.speeds.overtaken(now, loser.to, loser.load, now - loser.at);
            }
        }
    }

    /// Asks others for the stripes that they would deliver well before their own sources will.
    fn hedge_early(&mut self, cx: &mut Cx, sources: &[StripeSource]) {
        let now = cx.shared.now;
        for id in Vec::from_iter(self.asks.keys().copied()) {
            let (sent, speeds) = (cx.op.calls[&id], &cx.shared.speeds);
            let remaining = speeds.remaining(now, &sent.to, id);
            if !self.is_behind(id, now - sent.at + remaining) {
                continue;
            }
            let others = Vec::from_iter(sources.iter().copied().filter(|(key, _)| *key != sent.to));
            let sooner = time_for(cx, self.asks[&id].leaves.len(), &others);
            if sooner.is_some_and(|time| time.mul_f64(speeds.lateness()) + MIN_HEDGE < remaining)
                && cx.shared.speeds.take_hedge()
            {
                self.ask_others(cx, id, &others);
            }
        }
    }

    /// Hedges call `id`.
    fn ask_others(&mut self, cx: &mut Cx, id: CallId, others: &[StripeSource]) {
        cx.shared.stats.hedges += 1;
        let ask = self.asks.get_mut(&id).expect("it is under way");
        ask.is_relied_on = false;
        for run in runs(ask.leaves.clone().filter(|leaf| self.leaves[*leaf].is_none())) {
            self.share_out(cx, run, others, usize::MAX);
        }
    }

    /// Asks idle sources for the stripes that are late, if that may help. Says when to look again.
    fn hedge(&mut self, cx: &mut Cx, sources: &[StripeSource]) -> Option<Time> {
        let (now, mut again) = (cx.shared.now, Vec::new());
        // This read's own deliveries may show that all is slower than expected. They cannot show that all
        // is faster, as the first to come are those that were early.
        let (took, expected) = self.delivered;
        let pace = if expected.is_zero() { 1.0 } else { took.div_duration_f64(expected).max(1.0) };
        let mut idle = Vec::from_iter(sources.iter().copied().filter(|(key, _)| !owes(cx, key)));
        let relied_on = self.asks.iter().filter(|(_, ask)| ask.is_relied_on);
        for id in Vec::from_iter(relied_on.map(|(id, _)| *id)) {
            let (ask, sent) = (&self.asks[&id], cx.op.calls[&id]);
            let lateness = if ask.is_short() { SHORT.1 } else { cx.shared.speeds.lateness() };
            let patience = ask.expected.mul_f64(pace * lateness).max(MIN_HEDGE);
            let waited = now - sent.at;
            if waited < patience {
                again.push(sent.at + patience);
                continue;
            } else if took.is_zero() {
                // The map may be so old that all its sources have gone.
                cx.nudge();
            }
            idle.retain(|(key, _)| *key != sent.to);
            let speeds = &cx.shared.speeds;
            // It may be nearly done. But a source that only trickles must not put the hedge off for long.
            let is_moving = speeds.silence(now, &sent.to) < MIN_HEDGE && waited < 2 * patience;
            let helps = |time: Duration| {
                time.mul_f64(pace) <= waited
                    && !(is_moving && speeds.remaining(now, &sent.to, id) < time)
            };
            if time_for(cx, ask.leaves.len(), &idle).is_some_and(helps)
                && (cx.shared.speeds.take_hedge() || waited >= patience * UNPAID_DELAY)
            {
                self.ask_others(cx, id, &idle);
            }
            again.push(now + patience / 8);
        }
        again.into_iter().min()
    }
}

/// How many of `leaves` to ask of each of at most `calls` sources. Each leaf in turn goes to the one
/// that would deliver it first.
fn cut(
    cx: &Cx,
    leaves: usize,
    sources: &[StripeSource],
    calls: usize,
) -> Vec<(StripeSource, usize)> {
    let expect =
        |key, leaves| cx.shared.speeds.expect_at_worst(cx.shared.now, key, leaves * LEAF_BYTES);
    let mut shares = Vec::from_iter(sources.iter().map(|source| {
        let (start, one) = (expect(&source.0, 0), expect(&source.0, 1));
        (*source, 0, start, one - start)
    }));
    if shares.len() > calls {
        let even = leaves.div_ceil(calls.max(1)) as u32;
        shares.sort_by_key(|(_, _, start, each)| *start + *each * even);
        shares.truncate(calls);
    }
    for _ in 0..leaves {
        let end = |&&mut (_, count, start, each): &&mut (_, u32, Duration, Duration)| {
            start + each * (count + 1 + if count == 0 { LEAVES_FOR_A_CALL } else { 0 })
        };
        shares.iter_mut().min_by_key(end).into_iter().for_each(|share| share.1 += 1);
    }
    let used = shares.into_iter().filter(|(_, count, ..)| *count > 0);
    used.map(|(source, count, ..)| (source, count as usize)).collect()
}

/// How long `sources` would take over so many `leaves`, if there are any.
fn time_for(cx: &Cx, leaves: usize, sources: &[StripeSource]) -> Option<Duration> {
    let shares = cut(cx, leaves, sources, usize::MAX).into_iter();
    let Shared { now, speeds, .. } = &cx.shared;
    shares.map(|((key, _), count)| speeds.expect(*now, &key, count as u32 * LEAF_BYTES)).max()
}

/// Joins rising numbers into runs without gaps.
fn runs(numbers: impl Iterator<Item = usize>) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    for number in numbers {
        match runs.last_mut() {
            Some(run) if run.end == number => run.end += 1,
            _ => runs.push(number..number + 1),
        }
    }
    runs
}

/// Whether `key` owes this read an answer.
fn owes(cx: &Cx, key: &PublicKey) -> bool {
    cx.op.calls.values().any(|sent| sent.to == *key)
}
