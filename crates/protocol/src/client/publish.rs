//! Asking a name's section to take a version.
//!
//! The version goes to all elders, and one is enough to have it proposed. Their answers promise
//! nothing: the operation ends when a certified state has the name at that number or beyond. The
//! version there may be a competitor's, which the caller tells from the [`Head`].
//!
//! Elders keep their answers back until that number is taken, so a later tip in one is the sign to look the section up.
//! The operation polls too, as an elder may be throttling, of an earlier release, or a liar.
//!
//! A collection's version outwaits the elders' throttle. A register's does not: its links can go with the next.
//!
//! While so few elders have answered that all of those may be liars, it also goes through other members.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::cx::{Cx, OpInput};
use super::outcome::{PublishError, WriteError};
use crate::PublicKey;
use crate::history::{Invalid, Section, Tip};
use crate::io::CallId;
use crate::names::{Head, StampedVersion};
use crate::wire::{Forwarded, Refusal, Reply, Request, Response};

/// As for a write: long enough for a handover or a merge.
const MAX_TIME: Duration = Duration::from_secs(60);
/// Elders that have not answered by then may be out of reach.
const SLOW: Duration = Duration::from_secs(1);
/// For the other elders, once a quorum has refused a version's date.
const DATE_WAIT: Duration = Duration::from_secs(10);
/// Looks at a register that come before the usual ones, each pause half of the next.
const EARLY_LOOKS: u32 = 2;
/// The pauses stop doubling for these tries, at a fifth of a second. That outlasts the throttle's wait, so
/// a name's next version is not a second late.
const STEADY_TRIES: Range<u32> = 2..10;

#[derive(Debug)]
pub(super) struct Publish {
    stamped: StampedVersion,
    /// Whether it is brought back after a re-founding.
    is_undone: bool,
    /// The elders that find it invalid, and at which generation.
    refusals: BTreeMap<PublicKey, (Tip, Invalid)>,
    /// The elders that have answered it themselves.
    answered: BTreeSet<PublicKey>,
    /// Those whose throttle holds it back, and at which generation.
    throttling: BTreeMap<PublicKey, Tip>,
    /// Those that refuse its date, and whether any has taken it up.
    misdated: BTreeSet<PublicKey>,
    is_taken_up: bool,
    /// The open calls that go through another member.
    forwarded: BTreeSet<CallId>,
    /// The generation that a quorum has said to be current since this began.
    confirmed: Option<Tip>,
    is_confirming: bool,
    /// Whether the elders are asked again once the lookup has ended. Only the timer sets this, so a liar's tips cannot make it spin.
    is_polling: bool,
    tries: u32,
}

impl Publish {
    pub fn new(stamped: StampedVersion, is_undone: bool) -> Self {
        Self {
            stamped,
            is_undone,
            refusals: BTreeMap::new(),
            answered: BTreeSet::new(),
            throttling: BTreeMap::new(),
            misdated: BTreeSet::new(),
            is_taken_up: false,
            forwarded: BTreeSet::new(),
            confirmed: None,
            is_confirming: false,
            is_polling: false,
            tries: 0,
        }
    }

    pub fn handle(&mut self, cx: &mut Cx, input: OpInput) -> Option<Result<Head, PublishError>> {
        match input {
            OpInput::Reply(id, result) => {
                let from = cx.receive(id, &result).to;
                // A refusal is not signed. If the forwarder gets a seat, a liar's must not count as its own.
                let is_direct = !self.forwarded.remove(&id);
                if let Some(Reply { tip, response }) = result.ok().filter(|_| is_direct) {
                    self.answered.insert(from);
                    if tip.is_ahead_of(cx.map().tip(&cx.op.address)) {
                        cx.refresh();
                    }
                    match response {
                        Response::Refused(Refusal::Invalid(why)) => {
                            self.refusals.insert(from, (tip, why));
                        }
                        Response::Refused(Refusal::TooSoon) => {
                            _ = self.throttling.insert(from, tip)
                        }
                        Response::Refused(Refusal::Nonsense) => _ = self.misdated.insert(from),
                        Response::Noted => self.is_taken_up = true,
                        _ => {}
                    }
                }
            }
            OpInput::Confirmed(confirmed) => {
                self.confirmed = confirmed.map(|confirmed| confirmed.section.tip());
                self.is_confirming = false;
            }
            _ if cx.age() >= MAX_TIME => {
                return self.end(cx).or(Some(Err(PublishError::Undecided(WriteError::NoQuorum))));
            }
            OpInput::Refreshed(_) if std::mem::take(&mut self.is_polling) => self.ask(cx),
            OpInput::Refreshed(_) => {}
            OpInput::Start if is_known(cx) => self.ask(cx),
            OpInput::Wake if cx.age() < SLOW && is_held(cx) => self.pause(cx),
            _ => {
                self.is_polling = true;
                cx.refresh();
                cx.wake_after(MAX_TIME - cx.age());
            }
        }
        self.end(cx)
    }

    /// An elder that restarts or is newly seated has never heard of it, so all are asked each time.
    fn ask(&mut self, cx: &mut Cx) {
        let is_open = self.end(cx).is_none();
        if let Some(section) = cx.map().section(&cx.op.address).filter(|_| is_open).cloned() {
            let request = Forwarded::Publish(self.stamped.clone().into());
            let is_closed =
                self.is_undone && section.is_closed(&cx.shared.network, &self.stamped.version);
            let direct = match is_closed {
                true => Request::BringBack(self.stamped.clone().into()),
                false => request.clone().into(),
            };
            for seat in &section.authority.seats {
                if !is_called(cx, &seat.key) {
                    cx.call(seat.key, direct.clone(), request.timeout());
                }
            }
            let answered = self.answered.iter().filter(|key| section.authority.has(key)).count();
            if cx.age() >= SLOW && answered <= section.authority.tolerated() && !is_closed {
                self.forward(cx, &section, request);
            }
        }
        self.pause(cx);
    }

    fn pause(&mut self, cx: &mut Cx) {
        // Every `put` waits for a register, and nearby elders decide in a few milliseconds.
        let early = if self.stamped.version.name.is_register() { EARLY_LOOKS } else { 0 };
        let pause = match self.tries.checked_sub(early) {
            Some(tries) => {
                let steady = tries.clamp(STEADY_TRIES.start, STEADY_TRIES.end) - STEADY_TRIES.start;
                cx.backoff(tries - steady)
            }
            None => cx.backoff(0) / (1 << (early - self.tries)),
        };
        cx.wake_after(pause);
        self.tries += 1;
    }

    /// Sends it to one elder through one plain adult. Both are drawn anew each time, as either may lie.
    fn forward(&mut self, cx: &mut Cx, section: &Section, request: Forwarded) {
        let mut plain = Vec::from_iter(section.adults().map(|(_, adult)| adult.key));
        plain.retain(|key| !section.authority.has(key) && !is_called(cx, key));
        let rng = &mut cx.shared.rng;
        if let Some((via, seat)) = rng.choice(plain).zip(rng.choice(&section.authority.seats)) {
            let timeout = 2 * request.timeout();
            self.forwarded.insert(cx.call(
                via,
                Request::Forward { to: seat.key, request },
                timeout,
            ));
        }
    }

    fn end(&mut self, cx: &mut Cx) -> Option<Result<Head, PublishError>> {
        if cx.map().is_forked(&cx.op.address) {
            return Some(Err(PublishError::Undecided(WriteError::Fork)));
        }
        let (section, version) = (cx.map().section(&cx.op.address)?, &self.stamped.version);
        if let Some(head) = section.names.get(&version.name).filter(|h| h.number >= version.number)
        {
            return Some(Ok(*head));
        }
        // One elder that takes it is enough, so it waits until most have said no. Those who are ahead of
        // our map may have decided this very version, and mean the next.
        let seats = section.authority.seats.iter();
        let throttling =
            seats.filter(|seat| self.throttling.get(&seat.key) == Some(&section.tip()));
        if version.name.is_register() && throttling.count() >= section.authority.quorum() {
            return Some(Err(PublishError::TooSoon));
        }
        // One elder with a right clock is enough too, and may be slow to answer.
        let seats = &section.authority.seats;
        let misdated = seats.iter().filter(|seat| self.misdated.contains(&seat.key)).count();
        let by_all = misdated == seats.len() && !self.is_taken_up;
        let wait = if self.is_taken_up { MAX_TIME } else { DATE_WAIT };
        if by_all || misdated >= section.authority.quorum() && cx.age() >= wait {
            return Some(Err(PublishError::Misdated { by_all }));
        }
        // The version is refused only if more than f elders say so, as one of those is honest. They
        // must be at our generation: a refusal from any other says nothing about this state.
        let refusers = |why: Invalid| {
            let said = |key| self.refusals.get(key) == Some(&(section.tip(), why));
            section.authority.seats.iter().filter(|seat| said(&seat.key)).count()
        };
        let mut reasons = self.refusals.values().map(|(_, why)| *why);
        let why = reasons.find(|why| refusers(*why) > section.authority.tolerated())?;
        // Those elders and our map may all be one entry behind, and that entry may have this very
        // version. So the refusal counts only once the generation is confirmed.
        if self.confirmed == Some(section.tip()) {
            return Some(Err(PublishError::Refused(why)));
        } else if !std::mem::replace(&mut self.is_confirming, true) {
            let nonce = cx.shared.nonces.draw();
            cx.confirm(nonce);
        }
        None
    }
}

/// Whether the map has the section, as it does once the publisher has looked for the newest version.
fn is_known(cx: &Cx) -> bool {
    cx.map().section(&cx.op.address).is_some_and(|section| section.generation > 0)
}

/// Whether a quorum has yet to answer, so that an honest elder will tell of the decision.
fn is_held(cx: &Cx) -> bool {
    cx.map().section(&cx.op.address).is_some_and(|Section { state, .. }| {
        let called = state.authority.seats.iter().filter(|seat| is_called(cx, &seat.key));
        called.count() >= state.authority.quorum()
    })
}

fn is_called(cx: &Cx, key: &PublicKey) -> bool {
    cx.op.calls.values().any(|sent| sent.to == *key)
}
