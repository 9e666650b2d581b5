//! A node's part in a re-founding: finding out for itself that the quorum is gone, and afterwards
//! telling the old elders.
//!
//! Nothing happens until someone asks for the node's consent. From then on it checks regularly
//! whether a quorum of elders answers, until one does or an entry is decided. It consents once
//! those checks have failed for long enough. The time is counted in checks, so a clock that jumps
//! shortens nothing, and a node that restarts begins again. The node need not be a member, as a
//! stopped section admits nobody.
//!
//! Liars can answer every quorum check and never vote, and a captured section answers too. So an owner
//! can set the patience to zero, and the node then consents whatever the elders say.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::history::{Candidate, Certified, Join, Section, SignedConsent, Slot, Summons};
use crate::io::{CallId, CallResult, Context, Part, earliest};
use crate::map::Map;
use crate::wire::{ConsentStatus, NoteBody, Reply, Request, Response};
use crate::{Address, Contact, Invite, Peer, Time, Zone};

/// For how long a node must have failed to reach a quorum, unless its owner says otherwise. It
/// outlasts restarts, upgrades and most power cuts, and readers are served meanwhile.
pub const REFOUND_AFTER: Duration = Duration::from_secs(60 * 60);

/// Between quorum checks, however often anyone asks.
const PERIOD: Duration = Duration::from_secs(10);
/// The pause between reminders grows by a period each time, so these last for two months.
const REMINDERS: u32 = 1000;
/// How often an elder looks its own section up from outside. If a whole section was away and has been
/// re-founded with other nodes, nobody there knows whom to remind, and it would go on for ever.
const LOOK_OUTSIDE_EVERY: Duration = Duration::from_secs(10 * 60);

#[derive(Debug)]
struct QuorumCheck {
    calls: BTreeSet<CallId>,
    /// How many more elders must answer.
    missing: usize,
    ends: Time,
    /// For how long the quorum checks before it have failed.
    silence: Duration,
}

#[derive(Debug)]
pub struct QuorumWatch {
    pub patience: Duration,
    quorum_check: Option<QuorumCheck>,
    /// The old elders that a re-founding has replaced in their absence. They must be told: if they
    /// were only cut off, they have removed everyone else by now, and would never ask.
    deposed: Vec<Peer>,
    /// That re-founding. If they have merged meanwhile, no lookup of theirs would bring it.
    order: Option<Arc<Certified>>,
    next_stop: Time,
    reminders: u32,
    next_reminder: Option<Time>,
    next_look: Time,
}

impl QuorumWatch {
    pub fn new(now: Time) -> Self {
        Self {
            patience: REFOUND_AFTER,
            quorum_check: None,
            deposed: Vec::new(),
            order: None,
            next_stop: now,
            reminders: 0,
            next_reminder: None,
            next_look: now + LOOK_OUTSIDE_EVERY,
        }
    }

    /// The section has merged without `order`. Its elders stop once they are shown that, so they are,
    /// again and again. This needs no timer of its own, as probes wake a node often enough.
    /// So are those of the other sections that must stop, as a half that cannot yield has the order in no proof.
    pub fn stop_elders(&mut self, cx: &mut Context, map: &Map, order: Arc<Certified>) {
        if self.next_stop <= cx.now {
            self.next_stop = cx.now + PERIOD;
            let must_stop = |other: &&Section| {
                let first = other.prefix().first();
                !other.prefix().covers(&cx.address)
                    && map.bypassed_refounding(&first) == Some(&order)
            };
            let others = map.anchors().values().filter_map(|it| it.section()).filter(must_stop);
            let seats = Vec::from_iter(others.flat_map(|other| &other.authority.seats));
            let note = NoteBody::Refounded(order);
            cx.notify_elders(&note);
            seats.iter().for_each(|seat| cx.notify(seat.key, note.clone()));
        }
    }

    /// Answers [`Request::Consent`], or with its `summons` a [`Request::ConsentTo`].
    pub fn consent_status(
        &mut self,
        cx: &mut Context,
        invite: &Invite,
        own: &Contact,
        slot: Slot,
        summons: Option<Summons>,
    ) -> Response {
        if !self.patience.is_zero() {
            let quorum_check =
                self.quorum_check.get_or_insert_with(|| check_quorum(cx, Duration::ZERO));
            let left = self.patience.max(PERIOD).saturating_sub(quorum_check.silence);
            if quorum_check.missing == 0 {
                return Response::ConsentStatus(ConsentStatus::HasQuorum);
            } else if !left.is_zero() {
                return Response::ConsentStatus(ConsentStatus::Waits { seconds: left.as_secs() });
            }
        }
        // No elder is there to say where its packets come from. A member keeps the zone that it has.
        let zone = invite.zone.unwrap_or(Zone::Unknown);
        let join = Join::new(cx.network, invite, cx.key, zone, cx.section.generation);
        // Lying elders could otherwise void every order, by deciding entry after entry.
        let is_due = |it: &Summons| it.slot == slot || self.patience.is_zero();
        let summons = summons.filter(|it| is_due(it) && it.verify(cx.network, cx.key.public()));
        let sign = if summons.is_some() { SignedConsent::new } else { SignedConsent::offer };
        let consent = sign(cx.network, cx.key, slot);
        Response::ConsentStatus(ConsentStatus::Consents(Box::new((
            Candidate { join, consent },
            own.clone(),
        ))))
    }

    pub fn handle_section(&mut self, cx: &Context, before: &Section) {
        self.quorum_check = None;
        let is_refounded =
            cx.section.certified.as_ref().is_some_and(|last| last.approval.is_some());
        if is_refounded && cx.section.authority.has(&cx.key.public()) {
            let absent = before.authority.seats.iter().filter(|seat| !cx.section.knows(&seat.key));
            self.deposed = absent.map(|seat| cx.book.peer(seat.key)).collect();
            self.order.clone_from(&cx.section.certified);
            (self.reminders, self.next_reminder) = (0, Some(cx.now));
        }
    }

    /// Counts an elder's answer, if it is from the section of `own`. A node that has never reached
    /// its section knows only the genesis and calls the founder, who may be in another section by
    /// now.
    pub fn handle_reply(&mut self, own: &Address, id: CallId, result: &CallResult) {
        if let Some(quorum_check) = &mut self.quorum_check
            && quorum_check.calls.remove(&id)
            && let Ok(Reply { response: Response::Confirmed(_), tip }) = result
            && tip.prefix.covers(own)
        {
            quorum_check.missing = quorum_check.missing.saturating_sub(1);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let quorum_check = self.quorum_check.as_ref().map(|quorum_check| quorum_check.ends);
        earliest([quorum_check, self.next_reminder, Some(self.next_look)])
    }

    /// Gives an address that the node should look up, and the generation that would be news.
    pub fn handle_timeout(&mut self, cx: &mut Context) -> Option<(Address, u64)> {
        if let Some(ended) = self.quorum_check.take_if(|quorum_check| quorum_check.ends <= cx.now) {
            self.quorum_check =
                (ended.missing > 0).then(|| check_quorum(cx, ended.silence + PERIOD));
        }
        let depth = cx.section.prefix().depth();
        if cx.now.reached(self.next_reminder) {
            let note = self.order.clone().map_or(NoteBody::Ahead, NoteBody::Refounded);
            self.deposed.iter().for_each(|elder| cx.out.notify(elder.clone(), note.clone()));
            self.reminders += 1;
            self.next_reminder =
                (self.reminders < REMINDERS).then(|| cx.now + PERIOD * self.reminders);
            // The nodes of a re-founded section may be new, with empty routing tables, and no other
            // section knows them until they call. So with each reminder the node also looks up one
            // more part of the network, the nearest first.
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
fn check_quorum(cx: &mut Context, silence: Duration) -> QuorumCheck {
    let (section, own) = (cx.section, cx.key.public());
    let others = section.authority.seats.iter().filter(|seat| seat.key != own);
    let request = Request::Confirm { nonce: section.head() };
    let calls: BTreeSet<_> =
        others.map(|seat| cx.call(Part::QuorumWatch, seat.key, request.clone(), PERIOD)).collect();
    let missing = section.authority.quorum() - (section.authority.seats.len() - calls.len());
    QuorumCheck { calls, missing, ends: cx.now + PERIOD, silence }
}
