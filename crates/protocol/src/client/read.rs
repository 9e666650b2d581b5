//! Reading one chunk, or one range of it.
//!
//! Bytes need no authority, as the address proves them. So a read goes at once to the copy that
//! is expected to be fastest in the section as last seen, however stale that is. A miss moves on
//! to the next copy, and so does a late answer, without giving up on it. When the holders and
//! spares are used up, the read walks outward through the other members in XOR order.
//!
//! It says **"not found"** only when every holder and spare of a generation denies the chunk in
//! that very generation, and a round that began during the read confirms it. A chunk saved before
//! the read began was saved no later than that generation. Without such a verdict the read makes a
//! few more passes, and then says "unavailable".
//!
//! A long read over slow links first tries [`Stripes`], and comes to all this only if they give up.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use bytes::Bytes;

use super::cx::{Cx, Input};
use super::outcome::ReadError;
use super::speeds::UNPAID_DELAY;
use super::stripes::Stripes;
use crate::PublicKey;
use crate::history::{Generation, Section};
use crate::io::{CallId, CallResult};
use crate::network::HOLDERS;
use crate::wire::{Refusal, Reply, Response};

/// About as long as an HTTP client waits.
const MAX_TIME: Duration = Duration::from_secs(30);
/// With their pauses these take five seconds, which outlasts a handover or a node's restart. A read
/// goes on beyond them only while some node has yet to answer.
const PASSES: u32 = 8;
/// A busy node may well have the chunk. Asking the whole section at once would feed the overload.
const PASSES_WHILE_BUSY: u32 = 3;
/// A spare gets its copy later than the holders, so it is asked only if they are this much slower.
const SPARE_HANDICAP: u32 = 3;
/// One miss may be the fifth holder or a liar. Two mean that the chunk or the map is amiss.
const SUSPICIOUS: usize = 2;
/// Members asked at once on the walk outward. Most have nothing to send.
const OUTWARD_WIDTH: usize = 4;

/// Shared work that a pass asks for at most once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Errand {
    #[default]
    Unasked,
    Pending,
    Done,
}

/// What the timer is set for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Waiting {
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
struct Pass {
    asked: BTreeSet<PublicKey>,
    /// Calls that brought no bytes, or were late.
    misses: usize,
    /// Whether one of them suggests that the chunk may be further out.
    doubt: bool,
    refresh: Errand,
    confirm: Errand,
}

#[derive(Debug, Default)]
pub(super) struct Read {
    range: Option<Range<u32>>,
    /// How many bytes the caller expects, or 0.
    len: u32,
    stripes: Option<Stripes>,
    pass: Pass,
    passes: u32,
    waiting: Waiting,
    /// Those who have said that they have no copy.
    lacking: BTreeSet<PublicKey>,
    denials: BTreeSet<(PublicKey, Generation)>,
    confirmed: Vec<Section>,
    no_quorum: bool,
}

impl Read {
    pub fn new(range: Option<Range<u32>>, len: u32) -> Self {
        Self { range, len, ..Self::default() }
    }

    pub fn handle(&mut self, cx: &mut Cx, input: Input) -> Option<Result<Bytes, ReadError>> {
        if matches!(input, Input::Start) {
            self.stripes = Stripes::plan(cx, self.range.clone(), self.len);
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
        outcome.or((cx.age() >= MAX_TIME).then_some(Err(ReadError::Unavailable)))
    }

    /// Starts afresh, without stripes.
    fn begin_plain(&mut self, cx: &mut Cx) -> Option<Result<Bytes, ReadError>> {
        (self.stripes, cx.op.due) = (None, None);
        while let Some(&id) = cx.op.calls.keys().next() {
            cx.cancel(id);
        }
        self.handle_plain(cx, Input::Start)
    }

    fn handle_plain(&mut self, cx: &mut Cx, input: Input) -> Option<Result<Bytes, ReadError>> {
        let ask_another = match input {
            Input::Start if self.range.as_ref().is_some_and(Range::is_empty) => {
                return Some(Ok(Bytes::new()));
            }
            Input::Start => true,
            Input::Wake => self.wake(cx),
            Input::Reply(id, result) => match self.handle_reply(cx, id, result) {
                Some(bytes) => return Some(Ok(bytes)),
                None => true,
            },
            Input::Refreshed(_) => {
                self.pass.refresh = Errand::Done;
                self.is_idle(cx)
            }
            Input::Confirmed(confirmed) => {
                self.pass.confirm = Errand::Done;
                self.no_quorum |= confirmed.is_none() && cx.map().section(&cx.op.address).is_some();
                self.confirmed.extend(confirmed.map(|confirmed| confirmed.section.clone()));
                self.is_idle(cx)
            }
        };
        if self.is_denied(cx) {
            return Some(Err(ReadError::NotFound));
        }
        let exhausted = ask_another && self.waiting != Waiting::NextPass && !self.ask(cx);
        let spent =
            exhausted && self.end_pass(cx) && self.passes >= PASSES && cx.op.calls.is_empty();
        spent.then_some(Err(ReadError::Unavailable))
    }

    /// Whether every call that is still out is late.
    fn is_idle(&self, cx: &Cx) -> bool {
        cx.op.calls.is_empty() || self.waiting == Waiting::Nothing
    }

    /// Says whether to ask someone else.
    fn wake(&mut self, cx: &mut Cx) -> bool {
        match std::mem::take(&mut self.waiting) {
            Waiting::NextPass => {
                let asked = cx.op.calls.values().map(|sent| sent.to).collect();
                self.pass = Pass { asked, ..Pass::default() };
            }
            Waiting::Nothing => return false,
            _ if cx.op.calls.is_empty() => {}
            Waiting::Answer if !cx.shared.speeds.take_hedge() => {
                self.waiting = Waiting::LateAnswer;
                cx.wake_after(cx.shared.speeds.hedge_after() * UNPAID_DELAY);
                return false;
            }
            Waiting::Answer | Waiting::LateAnswer => {
                cx.shared.stats.hedges += 1;
                self.pass.misses += 1;
                self.pass.doubt = true;
            }
        }
        true
    }

    /// Gives the bytes, if the reply has the right ones.
    fn handle_reply(&mut self, cx: &mut Cx, id: CallId, result: CallResult) -> Option<Bytes> {
        let (sent, address) = (cx.receive(id, &result), cx.op.address);
        let (now, speeds) = (cx.shared.now, &mut cx.shared.speeds);
        let mut doubt = true;
        match result {
            Err(_) => speeds.failed(now, sent.to),
            Ok(Reply { response: Response::Refused(refusal), .. }) => {
                speeds.refused(now, sent.to);
                doubt = refusal != Refusal::Busy || self.passes >= PASSES_WHILE_BUSY;
            }
            Ok(Reply { response: Response::Absent { denies }, mark }) => {
                let denied = denies && mark.prefix.covers(&address);
                doubt = !denied;
                self.denials.extend(denied.then_some((sent.to, mark.generation)));
                self.lacking.insert(sent.to);
            }
            Ok(Reply { response, .. }) => match response.verified(address, self.range.as_ref()) {
                None => speeds.lied(now, sent.to),
                Some(bytes) => {
                    speeds.delivered(now, sent.to, now - sent.at);
                    cx.shared.paces.delivered(now, sent.to, sent.load, now - sent.at);
                    for loser in cx.op.calls.values().filter(|other| other.at < sent.at) {
                        speeds.overtaken(now, loser.to, now - loser.at);
                    }
                    return Some(bytes);
                }
            },
        }
        self.pass.misses += 1;
        self.pass.doubt |= doubt;
        None
    }

    /// Whether "not found" is proved.
    fn is_denied(&self, cx: &Cx) -> bool {
        let proves = |section: &Section| {
            let denies = |key| self.denials.contains(&(key, section.generation));
            section.prefix().covers(&cx.op.address) && cx.copies(section).into_iter().all(denies)
        };
        self.confirmed.iter().any(proves) && !cx.map().is_forked(&cx.op.address)
    }

    /// Asks whoever is next, and says whether there was anyone.
    fn ask(&mut self, cx: &mut Cx) -> bool {
        let anchor = cx.map().anchor(&cx.op.address).1;
        let current = anchor.section().is_some();
        let Some(section) = anchor.last_seen.clone() else { return false };
        if self.pass.misses >= SUSPICIOUS && (self.pass.doubt || cx.op.ahead.is_some()) {
            self.refresh(cx);
        } else if !current {
            cx.nudge();
        }
        let copies = cx.copies(&section);
        let deniers = copies.iter().filter(|key| self.has_denied(key)).count();
        if current
            && deniers == copies.len()
            && self.pass.confirm == Errand::Unasked
            && !self.no_quorum
        {
            self.pass.confirm = Errand::Pending;
            let nonce = cx.shared.nonces.draw();
            cx.confirm(nonce);
        }
        let mut next = self.fastest(cx, &copies);
        if deniers < SUSPICIOUS {
            next.truncate(1);
        }
        if next.is_empty() && (self.pass.doubt || self.no_quorum) {
            next = self.outward(cx, &section);
        }
        for key in &next {
            self.pass.asked.insert(*key);
            cx.read(*key, self.range.clone(), self.len);
            self.waiting = Waiting::Answer;
            cx.wake_after(cx.shared.speeds.hedge_after());
        }
        !next.is_empty()
    }

    fn has_denied(&self, key: &PublicKey) -> bool {
        self.denials.range((*key, 0)..=(*key, Generation::MAX)).next().is_some()
    }

    fn can_ask(&self, cx: &Cx, key: &PublicKey) -> bool {
        let useless = !cx.op.calls.is_empty() && cx.shared.speeds.is_stalled(cx.shared.now, key);
        !self.pass.asked.contains(key) && !useless && cx.shared.navigator.book().get(key).is_some()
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
            cx.shared.speeds.cost(cx.shared.now, key) * *handicap
        });
        ranked.into_iter().map(|(_, key)| key).collect()
    }

    /// The closest members that may yet have a copy. A newcomer may, as it keeps its disk.
    fn outward(&self, cx: &Cx, section: &Section) -> Vec<PublicKey> {
        let mut members: Vec<_> = (section.members.iter())
            .filter(|(_, member)| {
                self.can_ask(cx, &member.key) && !self.lacking.contains(&member.key)
            })
            .map(|(address, member)| (address.distance(&cx.op.address), member.key))
            .collect();
        members.sort_unstable();
        let width = OUTWARD_WIDTH.saturating_sub(cx.op.calls.len()).max(1);
        members.into_iter().take(width).map(|(_, key)| key).collect()
    }

    fn refresh(&mut self, cx: &mut Cx) {
        if self.pass.refresh == Errand::Unasked {
            self.pass.refresh = Errand::Pending;
            cx.refresh();
        }
    }

    /// Nobody is left to ask. Ends the pass if nothing more can be expected of it, and says so.
    fn end_pass(&mut self, cx: &mut Cx) -> bool {
        if !self.is_idle(cx) || self.pass.confirm == Errand::Pending {
            return false;
        }
        self.refresh(cx);
        let over = self.pass.refresh == Errand::Done;
        if over {
            let pause = cx.backoff(self.passes);
            cx.wake_after(pause);
            self.passes += 1;
            self.waiting = Waiting::NextPass;
        }
        over
    }
}
