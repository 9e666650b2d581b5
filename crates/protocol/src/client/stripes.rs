//! Reading one chunk, or a range of it, from all of its copies at once.
//!
//! The bytes are cut into *stripes*, each of which is verified alone. All are asked for at once,
//! each from the copy that is expected to deliver it first, behind what that copy owes this read
//! and all others. So a fast copy gets many stripes, and a slow one few or none. A spare
//! that is waiting for its copies looks idle, so it gets only an even share until it delivers. A copy
//! that may be dead is asked only for a stripe that another is asked for too.
//!
//! A stripe that is refused goes to another copy. A late one is asked for a second time, and the
//! loser is cancelled; but only from a copy that owes this read nothing. So when all copies are
//! slow together, or the reader's own link is full, nothing is fetched twice. A stripe is late once a
//! lost packet could have been sent again, or as soon as its copy seems to have stopped altogether.
//!
//! Striping gives bytes or gives up. Looking further is left to the plain
//! [`Read`](super::read::Read) that then takes over.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use bytes::Bytes;

use super::cx::{Cx, Input};
use super::speeds::{Deliveries, MIN_HEDGE, UNPAID_DELAY};
use crate::chunk::LEAF_BYTES;
use crate::io::{CallId, CallResult};
use crate::network::HOLDERS;
use crate::wire::Response;
use crate::{PublicKey, Time};

/// Four or five for each copy. More would share the work more evenly, but each costs a call.
const STRIPES: u32 = 32;
/// A stripe is a multiple of this: 13 ms of a home link.
const UNIT_BYTES: u32 = 2 * LEAF_BYTES;
/// If no copy sends anything for this long, they are taken to be gone. It is a stripe at 16 KB/s.
const GIVE_UP: Duration = Duration::from_secs(4);

#[derive(Debug)]
struct Stripe {
    range: Range<u32>,
    expected_bytes: u32,
    bytes: Option<Bytes>,
    /// The calls for it, the latest last, each with how long it was expected to take.
    calls: Vec<(CallId, Duration)>,
}

#[derive(Debug)]
pub(super) struct Stripes {
    stripes: Vec<Stripe>,
    /// The copies that have not let this read down.
    copies: Vec<PublicKey>,
    /// The spares that have lately lacked a chunk, and have yet to show that they have this one.
    unproved: Vec<PublicKey>,
    delivered: Deliveries,
}

/// `Break(None)` gives up.
type Step = ControlFlow<Option<Bytes>>;

impl Stripes {
    /// Cuts up a read of about `len` bytes, if that pays. The last stripe runs to the end of the
    /// range or of the chunk, so a wrong `len` changes nothing but the speed.
    pub fn plan(cx: &mut Cx, range: Option<Range<u32>>, len: u32) -> Option<Self> {
        let Range { start, end } = range.unwrap_or(0..u32::MAX);
        let len = len.min(end.saturating_sub(start));
        if len <= UNIT_BYTES || cx.shared.speeds.are_fast() {
            return None;
        }
        let size = len.div_ceil(STRIPES).next_multiple_of(UNIT_BYTES);
        // A cut inside a leaf would cost both stripes more bytes and hashes.
        let first = start - start % LEAF_BYTES;
        let stripes = (0..len).step_by(size as usize).map(|at| Stripe {
            range: start.max(first + at)..if len - at > size { first + at + size } else { end },
            expected_bytes: size.min(len - at),
            bytes: None,
            calls: Vec::new(),
        });
        let anchor = cx.map().anchor(&cx.op.address).1;
        let current = anchor.section().is_some();
        let mut copies = cx.copies(anchor.last_seen.as_ref()?);
        if !current {
            cx.nudge();
        }
        let shared = &mut *cx.shared;
        let spares = copies.iter().skip(HOLDERS).copied();
        let unproved = spares.filter(|key| shared.speeds.is_lacking(shared.now, key)).collect();
        copies.retain(|key| {
            !shared.speeds.is_banned(shared.now, key) && shared.navigator.book().get(key).is_some()
        });
        // Or all new clients would give the same copies the most.
        shared.rng.shuffle(&mut copies);
        Some(Self {
            stripes: stripes.collect(),
            copies,
            unproved,
            delivered: Deliveries::default(),
        })
    }

    pub fn handle(&mut self, cx: &mut Cx, input: Input) -> Step {
        let starts = matches!(input, Input::Start);
        if let Input::Reply(id, result) = input {
            self.handle_reply(cx, id, result);
        }
        let all: Option<Vec<_>> = self.stripes.iter().map(|s| s.bytes.as_deref()).collect();
        if let Some(all) = all {
            return ControlFlow::Break(Some(all.concat().into()));
        }
        if self.copies.len() < 2 {
            return ControlFlow::Break(None);
        }
        self.hand_out(cx);
        if starts {
            self.try_suspects(cx);
        }
        let busy: BTreeSet<_> = cx.op.calls.values().map(|sent| sent.to).collect();
        let silence = busy.iter().map(|key| cx.shared.speeds.silence(cx.shared.now, key)).min();
        if silence.is_some_and(|silence| silence >= GIVE_UP) {
            return ControlFlow::Break(None);
        }
        let mut free = self.copies.clone();
        free.retain(|key| {
            !busy.contains(key) && !cx.shared.speeds.is_suspected(cx.shared.now, key)
        });
        cx.op.due = self
            .stripes
            .iter_mut()
            .filter_map(|stripe| stripe.hedge(cx, &free, self.delivered))
            .min();
        ControlFlow::Continue(())
    }

    /// Asks for the stripes that nobody owes.
    fn hand_out(&mut self, cx: &mut Cx) {
        let share = self.stripes.len() / self.copies.len();
        for stripe in self.stripes.iter_mut().filter(|s| s.bytes.is_none() && s.calls.is_empty()) {
            let mut open = self.copies.clone();
            open.retain(|key| !cx.shared.speeds.is_suspected(cx.shared.now, key));
            open.retain(|key| !self.unproved.contains(key) || owed(cx, key) < share);
            if let Some(best) = stripe.best(cx, &open).or_else(|| stripe.best(cx, &self.copies)) {
                stripe.ask(cx, best);
            }
        }
    }

    /// Asks each suspected copy for one of the last stripes too. Nothing waits for that call. A short
    /// read asks none, as the bytes would be a large part of it.
    fn try_suspects(&mut self, cx: &mut Cx) {
        let mut suspects = self.copies.clone();
        suspects
            .retain(|key| cx.shared.speeds.is_suspected(cx.shared.now, key) && owed(cx, key) == 0);
        for (stripe, key) in self.stripes.iter_mut().skip(self.copies.len()).rev().zip(suspects) {
            let id = cx.read(key, Some(stripe.range.clone()), stripe.expected_bytes);
            stripe.calls.insert(0, (id, Duration::ZERO));
        }
    }

    fn handle_reply(&mut self, cx: &mut Cx, id: CallId, result: CallResult) {
        let (sent, now) = (cx.receive(id, &result), cx.shared.now);
        let stripe = (self.stripes.iter_mut())
            .find(|stripe| stripe.calls.iter().any(|(call, _)| *call == id))
            .expect("every call is for a stripe");
        stripe.calls.retain(|(call, _)| *call != id);
        match result.map(|reply| reply.response) {
            Err(_) => cx.shared.speeds.failed(now, sent.to),
            Ok(Response::Refused(_)) => {}
            Ok(Response::Absent) => cx.shared.speeds.lacked(now, sent.to),
            Ok(response) => match response.verified(cx.op.address, Some(&stripe.range)) {
                None => cx.shared.speeds.lied(now, sent.to),
                Some(bytes) => {
                    cx.shared.speeds.delivered(now, sent.to, sent.load, now - sent.at);
                    self.delivered.add(sent.load, now - sent.at);
                    self.unproved.retain(|key| *key != sent.to);
                    return stripe.finish(cx, bytes, sent.at);
                }
            },
        }
        self.copies.retain(|key| *key != sent.to);
    }
}

impl Stripe {
    /// Which of `copies` would deliver it first, and how soon.
    fn best(&self, cx: &Cx, copies: &[PublicKey]) -> Option<(PublicKey, Duration)> {
        let expect = |key| cx.shared.speeds.expect(cx.shared.now, key, self.expected_bytes);
        copies.iter().map(|key| (*key, expect(key))).min_by_key(|(_, time)| *time)
    }

    fn ask(&mut self, cx: &mut Cx, (key, expected): (PublicKey, Duration)) {
        let id = cx.read(key, Some(self.range.clone()), self.expected_bytes);
        self.calls.push((id, expected));
    }

    /// Asks one of `free` too, if that is due and may help. Says when to look again.
    fn hedge(&mut self, cx: &mut Cx, free: &[PublicKey], delivered: Deliveries) -> Option<Time> {
        let (id, expected) = *self.calls.last()?;
        let (sent, now) = (cx.op.calls[&id], cx.shared.now);
        let (waited, mut patience) = (now - sent.at, delivered.patience(sent.load, expected));
        if owed(cx, &sent.to) > 1 {
            let heard = waited.saturating_sub(cx.shared.speeds.silence(now, &sent.to));
            patience = patience.min(heard + delivered.patience_with_silence(sent.load, expected));
        }
        let patience = patience.max(MIN_HEDGE);
        if waited < patience {
            return Some(sent.at + patience.min(waited + GIVE_UP));
        }
        if let Some(best) = self.best(cx, free).filter(|(_, expected)| *expected <= waited)
            && (cx.shared.speeds.take_hedge() || waited >= patience * UNPAID_DELAY)
        {
            cx.shared.stats.hedges += 1;
            self.ask(cx, best);
        }
        Some(now + patience / 4)
    }

    /// Takes the bytes of a call made `at`, and cancels the others.
    fn finish(&mut self, cx: &mut Cx, bytes: Bytes, at: Time) {
        self.bytes = Some(bytes);
        for (id, _) in self.calls.drain(..) {
            let (loser, now) = (cx.cancel(id), cx.shared.now);
            if loser.at < at {
                cx.shared.speeds.overtaken(now, loser.to, loser.load, now - loser.at);
            }
        }
    }
}

/// How many stripes `key` owes this read.
fn owed(cx: &Cx, key: &PublicKey) -> usize {
    cx.op.calls.values().filter(|sent| sent.to == *key).count()
}
