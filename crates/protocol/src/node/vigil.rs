//! An adult's part in a re-founding: finding out for itself that the quorum is gone, and
//! afterwards telling the old elders.
//!
//! Nothing happens until someone asks for its consent. From then on it calls the roll of the
//! elders, until a quorum answers or an entry is decided. It consents once the roll calls have
//! failed for long enough. Silence is counted in roll calls, so a clock that jumps shortens nothing,
//! and a node that restarts begins again.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::history::{Consent, Role, Section};
use crate::io::{CallId, CallResult, Context, earliest};
use crate::wire::{Notice, Refusal, Reply, Request, Response, Stance};
use crate::{Peer, Time};

/// For how long an adult must have failed to reach a quorum, unless its owner says otherwise. It
/// outlasts restarts, upgrades and most power cuts, and readers are served meanwhile.
pub const REFOUND_AFTER: Duration = Duration::from_secs(60 * 60);

/// Between roll calls, however often anyone asks.
const PERIOD: Duration = Duration::from_secs(10);
/// The pause between reminders grows by a period each time, so these last for two months.
const REMINDERS: u32 = 1000;

#[derive(Debug)]
struct RollCall {
    calls: BTreeSet<CallId>,
    /// How many more elders must answer.
    missing: usize,
    ends: Time,
    /// For how long the roll calls before it have failed.
    silence: Duration,
}

#[derive(Debug)]
pub struct Vigil {
    pub patience: Duration,
    roll_call: Option<RollCall>,
    /// The elders that a re-founding has unseated in their absence. If they have gone on by
    /// themselves they have removed everyone else, and would never ask.
    deposed: Vec<Peer>,
    reminders: u32,
    next_reminder: Option<Time>,
}

impl Vigil {
    pub fn new() -> Self {
        let (roll_call, deposed, reminders, next_reminder) = Default::default();
        Self { patience: REFOUND_AFTER, roll_call, deposed, reminders, next_reminder }
    }

    /// Answers [`Request::Consent`].
    pub fn stance(&mut self, cx: &mut Context) -> Response {
        if cx.section.sealed || cx.member().is_none_or(|member| member.role != Role::Adult) {
            return Response::Refused(Refusal::NotResponsible);
        }
        let roll_call = self.roll_call.get_or_insert_with(|| call_roll(cx, Duration::ZERO));
        Response::Stance(match self.patience.max(PERIOD).saturating_sub(roll_call.silence) {
            _ if roll_call.missing == 0 => Stance::HasQuorum,
            Duration::ZERO => {
                Stance::Consents(cx.network.sign(cx.key, &Consent(cx.section.slot())))
            }
            left => Stance::Waits { seconds: left.as_secs() },
        })
    }

    pub fn handle_section(&mut self, cx: &Context, before: &Section) {
        self.roll_call = None;
        let mandate = cx.section.certified.as_ref().and_then(|last| last.mandate.as_ref());
        if let Some(mandate) = mandate.filter(|_| cx.section.authority.has(&cx.key.public())) {
            let seats = before.authority.seats.iter();
            let absent = seats.filter(|seat| !mandate.motion.consents.contains_key(&seat.address));
            self.deposed = absent.map(|seat| cx.book.peer(seat.key)).collect();
            (self.reminders, self.next_reminder) = (0, Some(cx.now));
        }
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.roll_call.as_ref().is_some_and(|roll_call| roll_call.calls.contains(&id))
    }

    pub fn handle_reply(&mut self, id: CallId, result: &CallResult) {
        if let Some(roll_call) = &mut self.roll_call
            && roll_call.calls.remove(&id)
            && matches!(result, Ok(Reply { response: Response::Confirmed(_), .. }))
        {
            roll_call.missing = roll_call.missing.saturating_sub(1);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        earliest([self.roll_call.as_ref().map(|roll_call| roll_call.ends), self.next_reminder])
    }

    pub fn handle_timeout(&mut self, cx: &mut Context) {
        if let Some(ended) = self.roll_call.take_if(|roll_call| roll_call.ends <= cx.now) {
            self.roll_call = (ended.missing > 0).then(|| call_roll(cx, ended.silence + PERIOD));
        }
        if cx.now.reached(self.next_reminder) {
            self.deposed.iter().for_each(|elder| cx.out.notify(elder.clone(), Notice::Ahead));
            self.reminders += 1;
            self.next_reminder =
                (self.reminders < REMINDERS).then(|| cx.now + PERIOD * self.reminders);
        }
    }
}

/// Asks the elders to confirm their generation, as a writer would. A node's own seat has answered.
fn call_roll(cx: &mut Context, silence: Duration) -> RollCall {
    let (section, own) = (cx.section, cx.key.public());
    let others = section.authority.seats.iter().filter(|seat| seat.key != own);
    let request = Request::Confirm { nonce: section.head() };
    let calls: BTreeSet<_> =
        others.map(|seat| cx.call(seat.key, request.clone(), PERIOD)).collect();
    let missing = section.authority.quorum() - (section.authority.seats.len() - calls.len());
    RollCall { calls, missing, ends: cx.now + PERIOD, silence }
}
