//! A node's part in a re-founding: finding out for itself that the quorum is gone, and afterwards
//! telling the old elders.
//!
//! Nothing happens until someone asks for its consent. From then on it calls the roll of the
//! elders, until a quorum answers or an entry is decided. It consents once the roll calls have
//! failed for long enough. Silence is counted in roll calls, so a clock that jumps shortens nothing,
//! and a node that restarts begins again. It need not be a member: a stopped section admits nobody.
//!
//! Liars can answer every roll call and never vote, and a captured section answers too. So an owner
//! can set the patience to zero, and the node then consents whatever the elders say.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::history::{Candidate, Join, Section, SignedConsent};
use crate::io::{CallId, CallResult, Context, earliest};
use crate::wire::{Notice, Reply, Request, Response, Stance};
use crate::{Address, Contact, Invite, Peer, Time, Zone};

/// For how long a node must have failed to reach a quorum, unless its owner says otherwise. It
/// outlasts restarts, upgrades and most power cuts, and readers are served meanwhile.
pub const REFOUND_AFTER: Duration = Duration::from_secs(60 * 60);

/// Between roll calls, however often anyone asks.
const PERIOD: Duration = Duration::from_secs(10);
/// The pause between reminders grows by a period each time, so these last for two months.
const REMINDERS: u32 = 1000;
/// How often an elder looks its own section up from outside. If a whole section was away and has been
/// re-founded with other nodes, nobody there knows whom to remind, and it would go on for ever.
const LOOK_OUTSIDE_EVERY: Duration = Duration::from_secs(10 * 60);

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
    next_look: Time,
}

impl Vigil {
    pub fn new(now: Time) -> Self {
        let (roll_call, deposed, reminders, next_reminder) = Default::default();
        let next_look = now + LOOK_OUTSIDE_EVERY;
        Self { patience: REFOUND_AFTER, roll_call, deposed, reminders, next_reminder, next_look }
    }

    /// Answers [`Request::Consent`].
    pub fn stance(&mut self, cx: &mut Context, invite: &Invite, own: &Contact) -> Response {
        if !self.patience.is_zero() {
            let roll_call = self.roll_call.get_or_insert_with(|| call_roll(cx, Duration::ZERO));
            let left = self.patience.max(PERIOD).saturating_sub(roll_call.silence);
            if roll_call.missing == 0 {
                return Response::Stance(Stance::HasQuorum);
            } else if !left.is_zero() {
                return Response::Stance(Stance::Waits { seconds: left.as_secs() });
            }
        }
        // No elder is there to say where its packets come from. A member keeps the zone that it has.
        let zone = invite.zone.unwrap_or(Zone::Unknown);
        let join = Join::new(cx.network, invite, cx.key, zone, cx.section.generation);
        let consent = SignedConsent::new(cx.network, cx.key, cx.section.slot());
        Response::Stance(Stance::Consents(Box::new((Candidate { join, consent }, own.clone()))))
    }

    pub fn handle_section(&mut self, cx: &Context, before: &Section) {
        self.roll_call = None;
        let is_refounded =
            cx.section.certified.as_ref().is_some_and(|last| last.approval.is_some());
        if is_refounded && cx.section.authority.has(&cx.key.public()) {
            let absent = before.authority.seats.iter().filter(|seat| !cx.section.knows(&seat.key));
            self.deposed = absent.map(|seat| cx.book.peer(seat.key)).collect();
            (self.reminders, self.next_reminder) = (0, Some(cx.now));
        }
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.roll_call.as_ref().is_some_and(|roll_call| roll_call.calls.contains(&id))
    }

    /// A node at `own` that has never reached its section calls the founder, who may sit elsewhere.
    pub fn handle_reply(&mut self, own: &Address, id: CallId, result: &CallResult) {
        if let Some(roll_call) = &mut self.roll_call
            && roll_call.calls.remove(&id)
            && let Ok(Reply { response: Response::Confirmed(_), tip }) = result
            && tip.prefix.covers(own)
        {
            roll_call.missing = roll_call.missing.saturating_sub(1);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let roll_call = self.roll_call.as_ref().map(|roll_call| roll_call.ends);
        earliest([roll_call, self.next_reminder, Some(self.next_look)])
    }

    /// Gives an address that the node should look up, and the generation that would be news.
    pub fn handle_timeout(&mut self, cx: &mut Context) -> Option<(Address, u64)> {
        if let Some(ended) = self.roll_call.take_if(|roll_call| roll_call.ends <= cx.now) {
            self.roll_call = (ended.missing > 0).then(|| call_roll(cx, ended.silence + PERIOD));
        }
        let depth = cx.section.prefix().depth();
        if cx.now.reached(self.next_reminder) {
            self.deposed.iter().for_each(|elder| cx.out.notify(elder.clone(), Notice::Ahead));
            self.reminders += 1;
            self.next_reminder =
                (self.reminders < REMINDERS).then(|| cx.now + PERIOD * self.reminders);
            // Fresh nodes have no routes, and nobody has any to them until they call. So each
            // reminder also meets the next part of the network, the nearest first.
            let bit = u32::from(depth).checked_sub(self.reminders)?;
            return Some((cx.address.flip(bit as u8), 0));
        } else if self.next_look <= cx.now {
            self.next_look = cx.now + LOOK_OUTSIDE_EVERY;
            let looks = depth > 0 && cx.section.authority.has(&cx.key.public());
            return looks.then(|| (cx.address, cx.section.generation + 1));
        }
        None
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
