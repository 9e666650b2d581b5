//! Reading one chunk, or one range of it.
//!
//! Bytes need no authority, as the address proves them. So a read goes at once to the copy that
//! is expected to be fastest in the section as last seen, however stale that is. A miss moves on
//! to the next copy, and so does a late answer, without giving up on it. When the holders and
//! spares are used up, the read walks outward through the other members in XOR order. It asks
//! only a few of those, unless some node has failed it, or knows that the chunk was saved.
//!
//! If all whom it has asked say "not here", and its map is fresh, it ends with "unavailable" at once.
//! If some are silent or busy, it first makes a few more passes. It never says that a chunk does not
//! exist: a link comes only from a save, so a missing chunk is a made-up link or a loss.
//!
//! A node whose allowance is short is asked no more. Once most keepers are, and no other is about to answer, the read ends with
//! that cause. If only a few are, who may be liars, it first goes on as if they had said "not here".
//!
//! A long read over slow links first tries [`Stripes`], and comes to all this only if they give up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use bytes::Bytes;

use super::cx::{Cx, OpInput, Sent};
use super::outcome::ReadError;
use super::sources::near_members;
use super::speeds::UNPAID_DELAY;
use super::stripes::{Stripes, UNSTRIPED_BYTES};
use crate::history::{Generation, Section};
use crate::io::{CallId, CallResult};
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::{Class, Refusal, Response};
use crate::{PublicKey, Time};

/// About as long as an HTTP client waits.
const MAX_TIME: Duration = Duration::from_secs(30);
/// With their pauses these take five seconds, which outlasts a handover or a node's restart. A read
/// goes on beyond them only while some node has yet to answer.
const PASSES: u32 = 8;
/// Nodes that start together may refuse readers for eight seconds, while they seek the latest notices.
const PASSES_WHILE_STARTING: u32 = 12;
/// A busy node may well have the chunk. Asking the whole section at once would feed the overload.
const PASSES_WHILE_BUSY: u32 = 3;
/// A spare gets its copy later than the holders, so it is asked only if they are this much slower.
const SPARE_HANDICAP: u32 = 3;
/// One miss may be the fifth holder or a liar. Two mean that the chunk or the map is amiss.
const SUSPICIOUS: usize = 2;
/// Members asked at once on the walk outward. Most have nothing to send.
const OUTWARD_WIDTH: usize = 4;
/// If nobody has failed to answer, it asks one to three members beyond the spares, and then so many former
/// holders. That keeps a made-up link within 20 calls. A node that is missed even so hands its copy
/// to new holders within seconds, and old ones know that the chunk was saved.
const FORMER_HOLDERS: usize = 4;

/// Whether this pass has had the map refreshed. It does so at most once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Refresh {
    #[default]
    Unasked,
    Pending,
    Done,
}

/// What the timer is set for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Timer {
    /// Only the read's deadline.
    #[default]
    Nothing,
    Answer,
    /// The answer is late, but there was no credit for a hedge.
    LateAnswer,
    NextPass,
}

/// One round of asking everybody.
#[derive(Debug, Default)]
struct ReadPass {
    asked: BTreeSet<PublicKey>,
    /// Calls that brought no bytes, or were late.
    misses: usize,
    /// Those who have failed, lied or been late. If one of them is still a member, the chunk may be
    /// anywhere in the section.
    failed: BTreeSet<PublicKey>,
    /// Whether the map could not be refreshed.
    is_stale: bool,
    /// Whether one has been too busy to say if it has the chunk.
    was_busy: bool,
    /// Whether one has said that it is starting.
    was_starting: bool,
    refresh: Refresh,
}

#[derive(Debug, Default)]
pub(super) struct Read {
    class: Option<Class>,
    range: Option<Range<u32>>,
    /// How many bytes the caller expects, or 0.
    len: u32,
    stripes: Option<Stripes>,
    pass: ReadPass,
    passes: u32,
    waiting: Timer,
    /// How many calls were out when the last of them became late, until more have been made.
    late: usize,
    /// Those who have said that they have no copy.
    lacking: BTreeSet<PublicKey>,
    /// How many of them take no copies, so that one farther out stands in.
    stood_in_for: usize,
    /// Whether one of them knows that the chunk was saved. Then the link is not made up.
    is_saved: bool,
    /// The copies that it has found silent, and has probed once it has the bytes.
    silent: Vec<PublicKey>,
    /// Those whose allowances are short, with when each has more.
    short: BTreeMap<PublicKey, Time>,
}

impl Read {
    pub fn new(class: Option<Class>, range: Option<Range<u32>>, len: u32) -> Self {
        Self { class, range, len, ..Self::default() }
    }

    pub fn handle(&mut self, cx: &mut Cx, input: OpInput) -> Option<Result<Bytes, ReadError>> {
        if matches!(input, OpInput::Start) {
            self.stripes = Stripes::plan(cx, self.range.clone(), (self.class, self.len));
        }
        let outcome = match &mut self.stripes {
            None => self.handle_plain(cx, input),
            Some(stripes) => match stripes.handle(cx, input) {
                ControlFlow::Continue(()) => None,
                ControlFlow::Break(Some(bytes)) => Some(Ok(bytes)),
                ControlFlow::Break(None) => self.begin_plain(cx),
            },
        };
        let deadline = cx.op.began + MAX_TIME;
        cx.op.due = Some(cx.op.due.map_or(deadline, |due| due.min(deadline)));
        outcome.or_else(|| (cx.age() >= MAX_TIME).then(|| Err(self.cause(cx))))
    }

    /// Why there are no bytes.
    fn cause(&self, cx: &Cx) -> ReadError {
        match self.short.values().min() {
            Some(renews) => ReadError::Allowance { wait: *renews - cx.shared.now.min(*renews) },
            None => ReadError::Unavailable,
        }
    }

    /// Whether so many allowances are short that it is no use to look beyond the keepers. For a person it is
    /// worth the calls if some keeper has failed, as repair may have made a copy farther out.
    fn is_short(&self) -> bool {
        self.short.len() >= RECEIPTS
            && (self.class != Some(Class::Person) || self.pass.failed.is_empty())
    }

    /// Goes on without stripes. Those who have said "not here" are not asked again in this pass.
    fn begin_plain(&mut self, cx: &mut Cx) -> Option<Result<Bytes, ReadError>> {
        self.is_saved = self.stripes.as_ref().is_some_and(|stripes| stripes.is_saved);
        let lacking = self.stripes.take().map(|stripes| stripes.lacking).unwrap_or_default();
        self.stood_in_for = lacking.values().filter(|takes_no_copies| **takes_no_copies).count();
        self.lacking = lacking.into_keys().collect();
        (self.pass.asked, self.pass.misses) = (self.lacking.clone(), self.lacking.len());
        cx.op.due = None;
        while let Some(&id) = cx.op.calls.keys().next() {
            cx.cancel(id);
        }
        self.handle_plain(cx, OpInput::Start)
    }

    fn handle_plain(&mut self, cx: &mut Cx, input: OpInput) -> Option<Result<Bytes, ReadError>> {
        let ask_another = match input {
            OpInput::Start if self.range.as_ref().is_some_and(Range::is_empty) => {
                return Some(Ok(Bytes::new()));
            }
            OpInput::Start => true,
            OpInput::Wake => self.wake(cx),
            OpInput::Reply(id, result) => match self.handle_reply(cx, id, result) {
                Some(bytes) => return Some(Ok(bytes)),
                None => true,
            },
            OpInput::Refreshed(result) => {
                self.pass.refresh = Refresh::Done;
                self.pass.is_stale = result.is_err();
                self.is_idle(cx)
            }
            OpInput::Confirmed(_) => unreachable!("a read has nothing confirmed"),
        };
        let exhausted = ask_another && self.waiting != Timer::NextPass && !self.ask(cx);
        if exhausted && self.is_short() {
            let is_hopeful = |sent: &Sent| !cx.shared.speeds.is_silent(&sent.to);
            if cx.op.calls.values().any(is_hopeful) {
                return None;
            } else if !self.pass.was_busy {
                return Some(Err(self.cause(cx)));
            }
        }
        let is_settled = exhausted && !self.has_failed(cx) && !self.pass.was_busy;
        let passes = if self.pass.was_starting { PASSES_WHILE_STARTING } else { PASSES };
        let spent = exhausted
            && self.end_pass(cx)
            && (is_settled || self.passes >= passes && cx.op.calls.is_empty());
        spent.then(|| Err(self.cause(cx)))
    }

    /// Whether the chunk may be with a node that has not said "not here".
    fn has_failed(&self, cx: &Cx) -> bool {
        let section = cx.map().section(&cx.op.address).filter(|_| !self.pass.is_stale);
        section.is_none_or(|s| self.pass.failed.iter().any(|key| s.member_with(key).is_some()))
    }

    /// Whether every call that is still out is late.
    fn is_idle(&self, cx: &Cx) -> bool {
        cx.op.calls.is_empty() || self.waiting == Timer::Nothing
    }

    /// Says whether to ask someone else.
    fn wake(&mut self, cx: &mut Cx) -> bool {
        match std::mem::take(&mut self.waiting) {
            Timer::NextPass => {
                let asked = cx.op.calls.values().map(|sent| sent.to).collect();
                self.pass =
                    ReadPass { failed: BTreeSet::clone(&asked), asked, ..ReadPass::default() };
            }
            Timer::Nothing => return false,
            _ if cx.op.calls.is_empty() => {}
            Timer::Answer if !cx.shared.speeds.take_hedge(cx.shared.now, self.len) => {
                self.waiting = Timer::LateAnswer;
                cx.wake_after(cx.shared.speeds.hedge_after() * UNPAID_DELAY);
                return false;
            }
            Timer::Answer | Timer::LateAnswer => {
                cx.shared.stats.hedges += 1;
                self.pass.misses += 1;
                self.late = cx.op.calls.len();
                self.pass.failed.extend(cx.op.calls.values().map(|sent| sent.to));
            }
        }
        true
    }

    /// Gives the bytes, if the reply has the right ones.
    fn handle_reply(&mut self, cx: &mut Cx, id: CallId, result: CallResult) -> Option<Bytes> {
        let (sent, response) = cx.receive_read(id, result, (self.class, self.len));
        let address = cx.op.address;
        let (now, speeds) = (cx.shared.now, &mut cx.shared.speeds);
        let mut has_failed = true;
        match response {
            None => speeds.failed(now, sent.to),
            Some(Response::Refused(Refusal::TakesNoCopies)) => {
                has_failed = false;
                self.stood_in_for += usize::from(self.lacking.insert(sent.to));
            }
            Some(Response::Refused(Refusal::LookFurther)) => {
                (has_failed, self.is_saved) = (false, true);
                self.lacking.insert(sent.to);
            }
            Some(Response::Refused(Refusal::Allowance { seconds })) => {
                self.short.insert(sent.to, now + Duration::from_secs(seconds.into()));
                self.pass.failed.remove(&sent.to);
                return None;
            }
            Some(Response::Refused(refusal)) => {
                speeds.refused(now, sent.to);
                self.pass.was_busy |= refusal == Refusal::Busy;
                self.pass.was_starting |= refusal == Refusal::Starting;
                has_failed = refusal != Refusal::Busy || self.passes >= PASSES_WHILE_BUSY;
            }
            Some(Response::Absent) => {
                has_failed = false;
                self.lacking.insert(sent.to);
            }
            Some(response) => match response.verified(address, self.range.as_ref()) {
                None => speeds.lied(now, sent.to),
                Some(bytes) => {
                    speeds.delivered(now, sent.to, sent.load, bytes.len(), now - sent.at);
                    speeds.completed(now - sent.at);
                    for loser in cx.op.calls.values().filter(|other| other.at < sent.at) {
                        speeds.overtaken(now, loser.to, loser.load, now - loser.at);
                    }
                    self.silent.iter().for_each(|key| cx.shared.probe(*key));
                    return Some(bytes);
                }
            },
        }
        self.pass.misses += 1;
        if has_failed {
            self.pass.failed.insert(sent.to);
        } else {
            self.pass.failed.remove(&sent.to);
        }
        None
    }

    /// Asks whoever is next, and says whether there was anyone.
    fn ask(&mut self, cx: &mut Cx) -> bool {
        let anchor = cx.map().anchor(&cx.op.address).1;
        let current = anchor.section().is_some();
        let Some(section) = anchor.last_seen.clone() else { return false };
        if self.pass.misses >= SUSPICIOUS
            && (!self.pass.was_busy || !self.pass.failed.is_empty() || cx.op.ahead.is_some())
        {
            self.refresh(cx);
        } else if !current {
            cx.nudge();
        }
        let mut copies = cx.copies(&section);
        if !self.pass.failed.is_empty() || copies.iter().any(|key| cx.shared.speeds.is_silent(key))
        {
            copies.extend(cx.far_keepers(&section));
        }
        self.silent =
            copies.iter().copied().filter(|key| cx.shared.speeds.is_silent(key)).collect();
        let held = |key| {
            Some((key, cx.shared.allowances.held(cx.shared.now, key, (self.class, self.len))?))
        };
        self.short.extend(copies.iter().copied().filter_map(held));
        let mut next = self.fastest(cx, &copies);
        if self.lacking.len() < SUSPICIOUS {
            // Many may be dark. A short read costs little, so each late answer doubles those who are asked.
            let is_short = self.len <= UNSTRIPED_BYTES;
            next.truncate(if is_short { std::mem::take(&mut self.late).max(1) } else { 1 });
        }
        let is_fresh = !self.pass.was_busy && self.pass.refresh == Refresh::Done;
        if next.is_empty() && !self.is_short() && (is_fresh || !self.pass.failed.is_empty()) {
            next = self.outward(cx, &section);
        }
        for key in &next {
            self.pass.asked.insert(*key);
            cx.read(*key, self.class, self.range.clone(), self.len);
            self.waiting = Timer::Answer;
            cx.wake_after(cx.shared.speeds.hedge_after());
        }
        !next.is_empty()
    }

    fn can_ask(&self, cx: &Cx, key: &PublicKey) -> bool {
        let useless = !cx.op.calls.is_empty() && cx.shared.speeds.is_stalled(cx.shared.now, key);
        !self.pass.asked.contains(key)
            && !self.short.contains_key(key)
            && !useless
            && cx.shared.resolver.book().get(key).is_some()
    }

    /// The copies that are still to be asked, the most promising first.
    fn fastest(&self, cx: &mut Cx, copies: &[PublicKey]) -> Vec<PublicKey> {
        let mut ranked: Vec<_> = (copies.iter().enumerate())
            .filter(|(_, key)| self.can_ask(cx, key))
            .map(|(rank, key)| (if rank < HOLDERS { 1 } else { SPARE_HANDICAP }, *key))
            .collect();
        // Or all new clients would pick the same holder of a popular chunk.
        cx.shared.rng.shuffle(&mut ranked);
        ranked.sort_by_cached_key(|(handicap, key)| {
            let (now, speeds) = (cx.shared.now, &cx.shared.speeds);
            let expected = speeds.outlook(now, key).at_worst().time(self.len) * *handicap;
            (speeds.is_banned(now, key), speeds.is_silent(key), cx.is_relayed(key), expected)
        });
        ranked.into_iter().map(|(_, key)| key).collect()
    }

    /// The next members in the chunk's order that may yet have a copy. A newcomer may, as one that
    /// returns has its disk.
    fn outward(&self, cx: &Cx, section: &Section) -> Vec<PublicKey> {
        let (keepers, mut members) = cx.members_in_order(section);
        if self.pass.refresh != Refresh::Done || !(self.is_saved || self.has_failed(cx)) {
            let near = members.len().min(near_members(keepers) + self.stood_in_for);
            // Beyond the near members, only former holders are asked. A member probably was one if
            // it is older than all but one of those ahead of it.
            let mut oldest = [Generation::MAX; 3];
            let former = members.iter().enumerate().filter(|(rank, member)| {
                let was_holder = member.since < oldest[1];
                oldest[2] = member.since;
                oldest.sort_unstable();
                *rank < near || was_holder
            });
            members = former.take(near + FORMER_HOLDERS).map(|(_, member)| *member).collect();
        }
        let keys = members.into_iter().map(|member| member.key);
        let width = OUTWARD_WIDTH.saturating_sub(cx.op.calls.len()).max(1);
        keys.filter(|key| self.can_ask(cx, key) && !self.lacking.contains(key))
            .take(width)
            .collect()
    }

    fn refresh(&mut self, cx: &mut Cx) {
        if self.pass.refresh == Refresh::Unasked {
            self.pass.refresh = Refresh::Pending;
            cx.refresh();
        }
    }

    /// Nobody is left to ask. Ends the pass if nothing more can be expected of it, and says so.
    fn end_pass(&mut self, cx: &mut Cx) -> bool {
        if !self.is_idle(cx) {
            return false;
        }
        self.refresh(cx);
        let over = self.pass.refresh == Refresh::Done;
        if over {
            let pause = cx.backoff(self.passes);
            cx.wake_after(pause);
            self.passes += 1;
            self.waiting = Timer::NextPass;
        }
        over
    }
}
