//! Reading one chunk, or a range of it, from many of its copies at once.
//!
//! Each [source](super::sources) is asked for a *stripe*, which is verified alone. The stripes are cut so that all
//! are expected to arrive together, behind what each source owes other reads. So a fast source gets a long
//! stripe, and a slow or far one gets none.
//!
//! The plan is then corrected by one rule, every few milliseconds: **the stripe that is expected last is asked of
//! others, if they would deliver it clearly sooner.** That is a *hedged request*, and the loser is cancelled. A source that is
//! sending is judged by the rate of that very reply, and one that is silent seems slower the longer it is. When all
//! are slow together, or the reader's own link or processor is full, nobody would be sooner, and nothing is fetched twice.
//!
//! A source that is too slow for a stripe, or often lacks the chunk, is sometimes given a *trial*: a leaf
//! that another source is asked for too. Nothing waits for that answer.
//!
//! Striping gives bytes or gives up. Looking further is left to the plain
//! [`Read`](super::read::Read) that then takes over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use bytes::Bytes;

use super::cx::{Cx, OpInput};
use super::sources::{self, Source, cut};
use super::speeds::{MIN_HEDGE, Outlook, UNPAID_DELAY};
use crate::chunk::LEAF_BYTES;
use crate::history::Tip;
use crate::io::{CallId, CallResult};
use crate::wire::Refusal::{Allowance, LookFurther, TakesNoCopies};
use crate::wire::{Class, Response};
use crate::{PublicKey, Time};

/// Stripes are cut at leaves, as a cut inside one would cost both stripes more bytes and hashes. A read
/// of no more than two leaves goes to one source.
pub(super) const UNSTRIPED_BYTES: u32 = 2 * LEAF_BYTES;
/// A read of fewer leaves gives no trial, which would be a large part of its bytes.
const LEAVES_FOR_A_TRIAL: usize = 16;
/// With fewer stripes than this, any further source may halve a read's time.
const FEW_STRIPES: usize = 4;
/// Until some source has sent bytes, the chunk may not exist. So many calls may go to sources that
/// have had one before that, which keeps a made-up link cheap.
const BLIND_CALLS: usize = 3;
/// Once so many have said "not here" and none has sent bytes, the link is probably made up. The others then count as
/// silent only after this long, in which a far home makes up for a lost handshake. Replacing one costs two calls.
const PROBABLY_MADE_UP: (usize, Duration) = (3, Duration::from_secs(1));
/// If no source sends anything for this long beyond what was expected, those that were asked are taken to be gone.
const GIVE_UP: Duration = Duration::from_secs(4);
/// Sources that are sending, if only for other reads, keep a read from giving up until it is this old.
const BEAR_WITH: Duration = Duration::from_secs(10);
/// A second try must not fail too. So a source that has shown no sign of life is taken to be this much further.
const UNHEARD: f64 = 1.25;
/// A source that has been found silent is taken to need this many times as long as it would if it began now.
const SILENT: u32 = 4;
/// The plan is looked at this often, or after this part of the read's time so far. A hedge must save as much.
const LOOK_EVERY: (Duration, u32) = (Duration::from_millis(10), 16);
/// A stripe that will take less than so many times its planned time is hedged only if others would be so many times
/// as fast. Smaller gains are mostly noise.
const ON_PLAN: (f64, f64) = (1.5, 2.0);
/// One reply may wait this many times as long in our own queues as [most do](super::delay).
const DOUBT: u32 = 3;

/// A call for a stripe.
#[derive(Debug)]
struct StripeCall {
    leaves: Range<usize>,
    source: Source,
    expected: Duration,
    role: Role,
    /// After how long without a word the source counts as silent. None once that has been judged.
    silent_after: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    ReliedOn,
    /// Others have been asked for its leaves since, for the credit of so many bytes.
    Hedged(Option<u32>),
    Trial,
}

#[derive(Debug, Default)]
pub(super) struct Stripes {
    /// The class and the length of the whole read.
    read: (Option<Class>, u32),
    range: Range<u32>,
    /// The bytes of each leaf that have come. The last runs on to the end of the range or the chunk,
    /// so a wrong guess at the length changes nothing but the speed.
    leaves: Vec<Option<Bytes>>,
    asks: BTreeMap<CallId, StripeCall>,
    sources: Vec<Source>,
    /// The section in which those were found. None if they must be found anew.
    found_in: Option<Tip>,
    /// Those that have sent this read right bytes.
    proved: BTreeSet<PublicKey>,
    /// Those that have been hedged, and have not delivered since. One that trickles, or answers only
    /// pings, always seems about to be fast, and two such would be handed a stripe in turn for ever.
    late: BTreeSet<PublicKey>,
    /// Those that have let it down.
    dropped: BTreeSet<PublicKey>,
    /// Those of them that have said that they have no copy, each with whether it takes no copies.
    pub lacking: BTreeMap<PublicKey, bool>,
    /// Whether one of those knows that the chunk was saved.
    pub is_saved: bool,
    /// How many times its expected time the most punctual stripe has taken. If even that one was late, the
    /// cause is ours, and a hedge would be as late.
    pace: Option<f64>,
    blind_calls: usize,
    gives_up_at: Time,
}

/// `Break(None)` gives up.
type StripesFlow = ControlFlow<Option<Bytes>>;

impl Stripes {
    /// Prepares a read of about `len` bytes, if stripes pay.
    pub fn plan(
        cx: &mut Cx,
        range: Option<Range<u32>>,
        read: (Option<Class>, u32),
    ) -> Option<Self> {
        let range = range.unwrap_or(0..u32::MAX);
        let most = cx.shared.network.params().chunk_bytes() as u32;
        let len = read.1.min(range.end.min(most).saturating_sub(range.start));
        if len <= UNSTRIPED_BYTES || cx.shared.speeds.are_fast() {
            return None;
        } else if cx.map().anchor(&cx.op.address).1.section().is_none() {
            cx.nudge();
        }
        let leaves = vec![None; (range.start % LEAF_BYTES + len).div_ceil(LEAF_BYTES) as usize];
        Some(Self { read, leaves, range, ..Self::default() })
    }

    pub fn handle(&mut self, cx: &mut Cx, input: OpInput) -> StripesFlow {
        let is_start = matches!(input, OpInput::Start);
        if let OpInput::Reply(id, result) = input {
            self.handle_reply(cx, id, result);
        }
        if let Some(all) = self.leaves.iter().map(Option::as_deref).collect::<Option<Vec<_>>>() {
            return ControlFlow::Break(Some(all.concat().into()));
        }
        self.notice_silence(cx);
        let section = cx.map().anchor(&cx.op.address).1.last_seen.as_ref().map(|it| it.tip());
        let has_news = std::mem::replace(&mut self.found_in, section) != section;
        if has_news {
            self.sources = sources::find(cx);
        }
        if self.gives_up_at <= cx.shared.now {
            // The other sources come first. A plain read would begin afresh, with those that only seem fast.
            self.late.extend(self.asks.values().map(|ask| ask.source.0));
            let relied_on = self.asks.values_mut().filter(|ask| ask.role == Role::ReliedOn);
            relied_on.for_each(|ask| ask.role = Role::Hedged(None));
        }
        for leaves in self.unasked() {
            self.share_out(cx, leaves, None);
        }
        if has_news {
            self.give_trials(cx, usize::from(is_start));
        }
        // A plain read would ask those again whose trials are still out.
        let awaits_denial =
            self.seems_made_up(cx) && self.asks.values().any(|ask| ask.silent_after.is_some());
        if self.is_idle() && !awaits_denial || self.gives_up_at <= cx.shared.now {
            return ControlFlow::Break(None);
        }
        let mut pause = LOOK_EVERY.0.max(cx.age() / LOOK_EVERY.1);
        if is_start {
            // Nothing can be learnt before the first answer.
            let trips = self.usable(cx, None).into_iter().map(|(_, it)| it.link.trip());
            pause += trips.min().unwrap_or_default();
        } else {
            (0..self.asks.len()).all(|_| self.hedge_the_last(cx, pause).is_some());
        }
        cx.wake_after(pause);
        ControlFlow::Continue(())
    }

    fn is_idle(&self) -> bool {
        self.asks.values().all(|ask| ask.role == Role::Trial)
    }

    /// Whether `key` is neither silent, nor behind with this read.
    fn keeps_up(&self, cx: &Cx, key: &PublicKey) -> bool {
        !cx.shared.speeds.is_silent(key) && !self.late.contains(key)
    }

    /// How many of the stripes that it relies on are with sources that keep up.
    fn hopeful_stripes(&self, cx: &Cx) -> usize {
        let relied_on = self.asks.values().filter(|ask| ask.role == Role::ReliedOn);
        relied_on.filter(|ask| self.keeps_up(cx, &ask.source.0)).count()
    }

    /// Whether nothing shows yet that the chunk exists.
    fn is_blind(&self, cx: &Cx) -> bool {
        let is_sending = |ask: &StripeCall| cx.shared.speeds.is_sending(&ask.source.0);
        self.proved.is_empty() && !self.asks.values().any(is_sending)
    }

    fn seems_made_up(&self, cx: &Cx) -> bool {
        self.lacking.len() >= PROBABLY_MADE_UP.0 && !self.is_saved && self.is_blind(cx)
    }

    /// The sources that have let neither this read down, nor lied to another, nor run out of traffic.
    fn left(&self, cx: &Cx) -> Vec<Source> {
        let is_out = |key| {
            self.dropped.contains(key)
                || cx.shared.speeds.is_banned(cx.shared.now, key)
                || cx.shared.allowances.held(cx.shared.now, *key, self.read).is_some()
        };
        self.sources.iter().filter(|(key, _)| !is_out(key)).copied().collect()
    }

    /// The sources to give a stripe, `except` one. With nobody to rely on, those are all who may have the chunk.
    fn usable(&self, cx: &Cx, except: Option<PublicKey>) -> Vec<(Source, Outlook)> {
        let (mut sources, speeds) = (self.left(cx), &cx.shared.speeds);
        if self.blind_calls >= BLIND_CALLS && self.is_blind(cx) {
            sources.retain(|(key, _)| !owes(cx, key));
        }
        let is_reliable = |(key, rank): &Source| {
            (self.proved.contains(key) || speeds.is_likely_to_have(key, *rank))
                && self.keeps_up(cx, key)
                && !cx.is_relayed(key)
        };
        let answers = |(key, _): &Source| self.keeps_up(cx, key);
        if sources.iter().any(is_reliable) || self.hopeful_stripes(cx) > 0 {
            sources.retain(is_reliable);
        } else if sources.iter().any(answers) || !self.is_idle() {
            sources.retain(answers);
        }
        sources.retain(|(key, _)| Some(*key) != except);
        sources.into_iter().map(|it| (it, speeds.outlook(cx.shared.now, &it.0))).collect()
    }

    /// The runs of leaves that have not come, and that nobody is counted on for.
    fn unasked(&self) -> Vec<Range<usize>> {
        let mut is_open = Vec::from_iter(self.leaves.iter().map(Option::is_none));
        let relied_on = self.asks.values().filter(|ask| ask.role == Role::ReliedOn);
        relied_on.for_each(|ask| is_open[ask.leaves.clone()].fill(false));
        runs((0..self.leaves.len()).filter(|leaf| is_open[*leaf]))
    }

    /// The soonest way to get so many more `leaves`.
    fn best_cut(&self, cx: &Cx, leaves: usize, except: Option<PublicKey>) -> Option<sources::Cut> {
        let mut sources = self.usable(cx, except);
        if self.is_blind(cx) {
            sources.sort_by_key(|(_, outlook)| outlook.time(leaves as u32 * LEAF_BYTES));
            let mut calls = self.blind_calls..BLIND_CALLS;
            sources.retain(|((key, _), _)| !owes(cx, key) || calls.next().is_some());
        }
        if !cx.age().is_zero() {
            // A second try must not fail too, so those that have shown no sign of life come last.
            let unheard = sources
                .iter_mut()
                .filter(|((key, _), _)| cx.shared.speeds.heard(key) <= cx.op.began);
            unheard.for_each(|(_, it)| it.start = it.start.mul_f64(UNHEARD));
        }
        cut(leaves, &sources)
    }

    /// Asks for the `leaves`, so that they come as soon as can be.
    fn share_out(&mut self, cx: &mut Cx, leaves: Range<usize>, except: Option<PublicKey>) {
        let mut next = leaves.start;
        for (source, count) in
            self.best_cut(cx, leaves.len(), except).into_iter().flat_map(|it| it.shares)
        {
            self.blind_calls += usize::from(owes(cx, &source.0));
            self.ask(cx, source, next..next + count, Role::ReliedOn);
            next += count;
        }
    }

    fn ask(&mut self, cx: &mut Cx, source: Source, leaves: Range<usize>, role: Role) {
        let bytes = leaves.len() as u32 * LEAF_BYTES;
        let outlook = cx.shared.speeds.outlook(cx.shared.now, &source.0);
        let expected = outlook.time(bytes);
        let first_word = if cx.shared.speeds.has_reports() { outlook.start } else { expected };
        let silent_after = Some(2 * first_word + MIN_HEDGE + doubt(cx));
        let id = cx.read(source.0, self.read.0, Some(self.bytes_of(&leaves)), bytes);
        self.asks.insert(id, StripeCall { leaves, source, expected, role, silent_after });
        if role == Role::ReliedOn {
            self.gives_up_at = self.gives_up_at.max(cx.shared.now + 2 * expected + GIVE_UP);
        }
    }

    fn bytes_of(&self, leaves: &Range<usize>) -> Range<u32> {
        let first = self.range.start - self.range.start % LEAF_BYTES;
        let edge = |leaf: usize| first + leaf as u32 * LEAF_BYTES;
        let end = if leaves.end == self.leaves.len() { self.range.end } else { edge(leaves.end) };
        self.range.start.max(edge(leaves.start))..end
    }

    /// Tries so many of the sources that have no stripe, or all of them if few that answer have one.
    fn give_trials(&mut self, cx: &mut Cx, usual: usize) {
        if self.leaves.len() >= LEAVES_FOR_A_TRIAL {
            let (mut due, speeds) = (self.left(cx), &cx.shared.speeds);
            due.retain(|(key, _)| {
                speeds.is_due_a_trial(cx.shared.now, key) && !speeds.is_silent(key)
            });
            due.sort_by_key(|(key, rank)| speeds.is_likely_to_have(key, *rank));
            if self.hopeful_stripes(cx) >= FEW_STRIPES {
                due.truncate(usual);
            }
            due.into_iter().for_each(|source| self.ask(cx, source, 0..1, Role::Trial));
        }
    }

    /// Marks the sources that have said nothing for twice as long as they should, so that others take their places.
    fn notice_silence(&mut self, cx: &mut Cx) {
        let now = cx.shared.now;
        let least = if self.seems_made_up(cx) { PROBABLY_MADE_UP.1 } else { Duration::ZERO };
        for (id, ask) in &mut self.asks {
            let (sent, speeds) = (cx.op.calls[id], &mut cx.shared.speeds);
            let heard = speeds.heard(&sent.to);
            if ask.role != Role::Trial && speeds.is_sending(&sent.to) {
                self.gives_up_at =
                    self.gives_up_at.max((heard + GIVE_UP).min(cx.op.began + BEAR_WITH));
            }
            let is_due =
                ask.silent_after.take_if(|after| now - sent.at >= least.max(*after)).is_some();
            if is_due && heard <= sent.at && !speeds.is_silent(&sent.to) {
                speeds.failed(now, sent.to);
            }
            if is_due && speeds.is_silent(&sent.to) {
                self.found_in = None;
            }
        }
    }

    fn handle_reply(&mut self, cx: &mut Cx, id: CallId, result: CallResult) {
        let ((sent, response), now) = (cx.receive_read(id, result, self.read), cx.shared.now);
        let ask = self.asks.remove(&id).expect("every call is for a stripe");
        let (range, speeds) = (self.bytes_of(&ask.leaves), &mut cx.shared.speeds);
        match response {
            None => {
                speeds.failed(now, sent.to);
                self.found_in = None;
            }
            Some(absent @ (Response::Absent | Response::Refused(TakesNoCopies | LookFurther))) => {
                speeds.note_copy(sent.to, ask.source.1, false);
                self.lacking.insert(sent.to, absent == Response::Refused(TakesNoCopies));
                self.is_saved |= absent == Response::Refused(LookFurther);
            }
            Some(Response::Refused(Allowance { .. })) => {}
            Some(Response::Refused(_)) => speeds.refused(now, sent.to),
            Some(response) => match response.verified(cx.op.address, Some(&range)) {
                None => speeds.lied(now, sent.to),
                Some(bytes) => {
                    speeds.note_copy(sent.to, ask.source.1, true);
                    speeds.delivered(now, sent.to, sent.load, bytes.len(), now - sent.at);
                    if ask.role != Role::Trial {
                        speeds.note_hedge_lost(ask.role != Role::ReliedOn);
                        let pace = (now - sent.at).div_duration_f64(ask.expected).max(1.0);
                        self.pace = Some(self.pace.map_or(pace, |best| best.min(pace)));
                    }
                    self.proved.insert(sent.to);
                    self.late.remove(&sent.to);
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
        let is_done = |ask: &StripeCall| {
            ask.role != Role::Trial && self.leaves[ask.leaves.clone()].iter().all(Option::is_some)
        };
        for (id, ask) in self.asks.extract_if(.., |_, ask| is_done(ask)) {
            let (loser, now) = (cx.cancel(id), cx.shared.now);
            if let Role::Hedged(paid) = ask.role
                && loser.at < at
                && cx.shared.speeds.overtaken(now, loser.to, loser.load, now - loser.at)
            {
                cx.shared.probe(loser.to);
                // If we are late ourselves, its bytes may be in our own queues.
                let is_punctual = self.pace.is_some_and(|pace| pace < cx.shared.speeds.lateness());
                paid.filter(|_| is_punctual).inspect(|bytes| cx.shared.speeds.refund_hedge(*bytes));
            }
        }
    }

    /// Asks others for the stripe that is expected last, if that saves at least `worth`.
    fn hedge_the_last(&mut self, cx: &mut Cx, worth: Duration) -> Option<()> {
        let (now, speeds) = (cx.shared.now, &cx.shared.speeds);
        let relied_on = self.asks.iter().filter(|(_, ask)| ask.role == Role::ReliedOn);
        let remaining = |(id, ask): (&CallId, &StripeCall)| {
            let sent = cx.op.calls[id];
            let factor =
                if speeds.has_reports() && speeds.is_silent(&sent.to) { SILENT } else { 1 };
            // A source that only trickles always seems nearly done.
            let overdue = now - (sent.at + ask.expected);
            ((speeds.remaining(now, &sent.to, *id) * factor).max(overdue / 2), *id)
        };
        let (remaining, id) = relied_on.map(remaining).max()?;
        let (ask, sent) = (&self.asks[&id], cx.op.calls[&id]);
        let missing = Vec::from_iter(ask.leaves.clone().filter(|it| self.leaves[*it].is_none()));
        let (margin, waited) = (speeds.lateness() * self.pace.unwrap_or(1.0), now - sent.at);
        let patience = ask.expected.mul_f64(margin) + doubt(cx);
        if self.proved.is_empty() && waited > patience {
            // The map may be so old that all its sources have gone.
            cx.nudge();
        }
        let worth = worth + doubt(cx);
        if remaining < MIN_HEDGE.max(worth) {
            return None;
        }
        let sooner = self.best_cut(cx, missing.len(), Some(sent.to))?;
        let is_on_plan = waited + remaining < ask.expected.mul_f64(ON_PLAN.0);
        let margin = if is_on_plan { margin * ON_PLAN.1 } else { margin };
        if remaining < sooner.takes.mul_f64(margin) + worth {
            return None;
        }
        let bytes = missing.len() as u32 * LEAF_BYTES;
        let paid = cx.shared.speeds.take_hedge(now, bytes).then_some(bytes);
        // What a silent source owes is in no queue of ours, so asking another for it adds no load.
        let delay = if cx.shared.speeds.is_silent(&sent.to) { 1 } else { UNPAID_DELAY };
        if paid.is_none() && waited < patience * delay {
            return None;
        }
        cx.shared.stats.hedges += 1;
        self.asks.get_mut(&id)?.role = Role::Hedged(paid);
        self.late.insert(sent.to);
        runs(missing.into_iter())
            .into_iter()
            .for_each(|run| self.share_out(cx, run, Some(sent.to)));
        Some(())
    }
}

/// How much of any reply's lateness may be our own.
fn doubt(cx: &Cx) -> Duration {
    cx.shared.speeds.delay(cx.shared.now) * DOUBT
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
