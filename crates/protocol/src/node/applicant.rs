//! Asking for admission, until the history shows it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::history::{Invalid, Join};
use crate::io::{CallId, Context, Part};
use crate::wire::{Refusal, Request, Response};
use crate::{Contact, Invite, PublicKey, Time, Zone};

/// The pause between requests starts here and grows by as much each time.
const ASK_EVERY: Duration = Duration::from_secs(1);
const ASK_AT_LEAST_EVERY: Duration = Duration::from_secs(10);
const ASK_TIMEOUT: Duration = Duration::from_secs(5);
/// Unanswered requests after which the section has probably moved on. They take ten seconds.
const UNHEARD_AFTER: u32 = 5;

#[derive(Debug)]
pub struct Applicant {
    invite: Invite,
    zone: Zone,
    /// How many elders have named each zone in refusing the last request.
    named: BTreeMap<Zone, usize>,
    calls: BTreeMap<CallId, PublicKey>,
    /// Whether an elder took the last request.
    noted: bool,
    /// The requests in a row that no quorum has answered, with the last.
    unanswered: u32,
    /// The answers that the last request lacks for a quorum. Fewer elders may lie, or have slept too.
    missing: usize,
    pause: Duration,
    next: Time,
    refusal: Option<Refusal>,
}

impl Applicant {
    pub fn new(now: Time, invite: Invite) -> Self {
        let zone = invite.zone.unwrap_or(Zone::Unknown);
        let (named, calls, noted, unanswered, missing, pause, refusal) = Default::default();
        Self { invite, zone, named, calls, noted, unanswered, missing, pause, next: now, refusal }
    }

    /// The section has moved on without admitting the node. A request that the elders hold stays
    /// good, unless they have changed.
    pub fn handle_section(&mut self, now: Time, new_elders: bool) {
        if new_elders || !(self.noted || self.refusal == Some(Refusal::TooSoon)) {
            (self.next, self.pause) = (now, Duration::ZERO);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.next
    }

    /// Asks every elder, so that whoever proposes next can batch all who are waiting.
    pub fn ask(&mut self, cx: &mut Context, contact: &Contact) {
        let section = cx.section;
        // Takes the zone that most elders have named. If it took the last one named, a liar could
        // always answer last.
        let most_named =
            std::mem::take(&mut self.named).into_iter().max_by_key(|(_, count)| *count);
        self.zone = most_named.map_or(self.zone, |(zone, _)| zone);
        let join = Join::new(cx.network, &self.invite, cx.key, self.zone, section.generation);
        let request = Request::Join(Box::new((join, contact.clone())));
        let elders = section.authority.seats.iter().filter(|seat| seat.key != contact.peer.key);
        self.calls = elders
            .map(|seat| (cx.call(Part::Phase, seat.key, request.clone(), ASK_TIMEOUT), seat.key))
            .collect();
        (self.noted, self.unanswered) = (false, self.unanswered.saturating_add(1));
        self.missing = section.authority.quorum().min(self.calls.len());
        self.pause = (self.pause + ASK_EVERY).min(ASK_AT_LEAST_EVERY);
        self.next = cx.now + self.pause;
    }

    /// Whether the elders that it knows seem to have gone.
    pub fn is_unheard(&self) -> bool {
        self.unanswered >= UNHEARD_AFTER
    }

    pub fn was_noted(&self) -> bool {
        self.noted
    }

    /// The elder that the call `id` went to, if it is one of the last request's.
    pub fn asked(&self, id: CallId) -> Option<PublicKey> {
        self.calls.get(&id).copied()
    }

    /// Gives a refusal that the node's owner has not been told of yet.
    pub fn handle_response(&mut self, response: Response) -> Option<Refusal> {
        self.missing = self.missing.saturating_sub(1);
        if self.missing == 0 {
            self.unanswered = 0;
        }
        match response {
            Response::Noted => self.noted = true,
            // One elder that agrees is enough, so a liar's word on the zone costs one more try.
            Response::Refused(Refusal::Zone(zone)) if self.invite.zone.is_none() => {
                *self.named.entry(zone).or_default() += 1;
            }
            Response::Refused(
                Refusal::Starting
                | Refusal::NotResponsible
                | Refusal::Invalid(Invalid::Stale | Invalid::WrongSection),
            ) => {}
            Response::Refused(refusal) => {
                return Some(refusal).filter(|_| self.refusal.replace(refusal) != Some(refusal));
            }
            _ => {}
        }
        None
    }
}
