//! What others ask of a node or tell it, and which of its parts takes each.

use std::time::Duration;

use super::Node;
use super::chain::Chain;
use super::copy_check::consent_slot;
use super::directory::contacts_of;
use crate::history::{Intent, Invalid, Join, MemberRequest, Summons};
use crate::io::{Origin, RequestId};
use crate::notice::Swap;
use crate::wire::{Call, Note, NoteBody, Refusal, Request, Response, custody, fitting};
use crate::{Contact, Prefix, PublicKey, Time};

/// Why an elder does not take up the version in `request`, if that has to do with the request itself or with the `date`.
fn refusal_of_version(chain: &Chain, request: &Request, date: Option<Duration>) -> Option<Refusal> {
    let (Request::Publish(stamped) | Request::BringBack(stamped)) = request else { return None };
    let (section, network, version) = (&chain.section, &chain.network, &stamped.version);
    let is_closed = section.is_closed(network, version);
    if is_closed && matches!(request, Request::Publish(_)) {
        return Some(Refusal::Invalid(Invalid::NotNext));
    }
    let is_misdated = date.is_some_and(|date| !version.is_timely(date, is_closed));
    // A publisher takes "invalid" as final, although an elder with another clock may take the version.
    (is_misdated && section.check_version(network, version).is_ok()).then_some(Refusal::Nonsense)
}

impl Node {
    /// Takes a request, which gets exactly one reply, now or later.
    pub fn handle_request(&mut self, now: Time, id: RequestId, from: Origin, call: Call) {
        self.handle_tip(now, from.key, call.known);
        // A read's class matters only to the allowance, which the transport keeps.
        if let Some(response) = self.serve(now, id, from, call.request.without_class()) {
            self.chain.out.reply(id, response);
        }
        self.settle(now);
    }

    fn consent_status(&mut self, now: Time, summons: Option<Summons>) -> Response {
        let chain = &mut self.chain;
        // Those who consent may be seated.
        if !chain.knows_rules() {
            return Response::Refused(Refusal::NotResponsible);
        }
        let (invite, own) = (chain.identity.invite.clone(), self.directory.own());
        let slot = consent_slot(&chain.section, self.cleared_at, self.consent_nonce);
        self.quorum_watch.consent_status(&mut chain.cx(now), &invite, own, slot, summons)
    }

    /// Gives the response, unless a part has taken it upon itself to reply.
    fn serve(
        &mut self,
        now: Time,
        id: RequestId,
        from: Origin,
        request: Request,
    ) -> Option<Response> {
        if let Some(refusal) = self.doubt(now, &from, &request) {
            return Some(Response::Refused(refusal));
        }
        if let Request::Join(join) = &request {
            self.pass_joiner_on(now, &from, join);
        }
        let Self { chain, routes, .. } = self;
        let closest =
            |to| Response::Nodes(routes.closest(&chain.section, chain.resolver.book(), to));
        Some(match request {
            Request::Ping => {
                chain.warn_of_fork(from.key);
                Response::Pong {
                    contacts: self.directory.digest_for(now, &from.key),
                    filling: self.archive.is_filling(now),
                }
            }
            Request::Map { .. } if chain.section.generation == 0 && !chain.is_member() => {
                Response::Refused(Refusal::Starting)
            }
            Request::Map { address, since } if chain.section.prefix().covers(&address) => {
                chain.answer_lookup(address, since)
            }
            Request::Map { ref address, .. } => closest(address),
            Request::FindNode(ref address) => {
                // A node that has long been cut off refuses. If it answered, others would keep it
                // in their routing tables, and never look for the section's real members.
                let is_stale = self.liveness.has_long_been_cut_off();
                let response =
                    if is_stale { Response::Refused(Refusal::Starting) } else { closest(address) };
                chain.ask_the_way(now, routes, from.key);
                response
            }
            Request::Split(slot) => {
                let Some(last) = chain.step_in(slot).map(|step| step.header.hash()) else {
                    return Some(Response::Entries(vec![]));
                };
                self.archive.serve(&mut chain.cx(now), id, from, last, 0);
                return None;
            }
            Request::Contacts(_) if !chain.section.knows(&from.key) => {
                Response::Refused(Refusal::Stranger)
            }
            Request::Contacts(theirs) => {
                let mut ours = contacts_of(&chain.section, chain.resolver.book());
                ours.retain(|contact| !theirs.contains(contact));
                self.learn(now, theirs);
                Response::Contacts(fitting(ours, 0))
            }
            Request::Entries { last, max_bytes } => {
                self.archive.serve(&mut chain.cx(now), id, from, last, max_bytes);
                return None;
            }
            Request::Read { .. }
            | Request::ReadAs(_)
            | Request::Write { .. }
            | Request::Custody(_) => {
                self.custody.handle_request(&mut chain.cx(now), id, from, request);
                return None;
            }
            Request::Forward { to, request } => {
                self.forwarder.handle_request(&mut chain.cx(now), id, from, to, request);
                return None;
            }
            // A transport that spreads notices answers this itself.
            Request::Notices(theirs) => {
                let lacks = chain.notices.lacks(&chain.section.notices);
                let ours = chain.notices.swap(theirs.pulls.then_some(&theirs));
                Response::Notices(Swap { lacks, ..ours }.into())
            }
            Request::VersionAges(name) => Response::VersionAges(self.version_ages.of(now, &name)),
            Request::Consent => self.consent_status(now, None),
            Request::ConsentTo(summons) => self.consent_status(now, Some(summons)),
            // A driver with real sockets knocks by itself.
            Request::Knock => Response::Refused(Refusal::NotResponsible),
            Request::Refound { entry, contacts } => {
                self.take_refounding(now, &entry, contacts);
                Response::Noted
            }
            // A copy is no witness for an elder that is one too: see `copy_check`.
            Request::OwnVotes if self.elder.is_none() && self.copy_check.is_some() => {
                Response::Refused(Refusal::Starting)
            }
            Request::Join(_)
            | Request::Publish(_)
            | Request::BringBack(_)
            | Request::OwnVotes
            | Request::Confirm { .. } => match &mut self.elder {
                None if self.phase.is_starting() => Response::Refused(Refusal::Starting),
                None => Response::Refused(Refusal::NotResponsible),
                Some(elder) => {
                    if let Some(refusal) = refusal_of_version(chain, &request, self.date) {
                        return Some(Response::Refused(refusal));
                    }
                    elder.handle_request(&mut chain.cx(now), id, from, request);
                    return None;
                }
            },
        })
    }

    /// A joiner may not have heard that it is admitted, and its section may have split away before its contact had gone
    /// round. Then it still asks here, and one of its elders is told where it is.
    fn pass_joiner_on(&mut self, now: Time, from: &Origin, (join, contact): &(Join, Contact)) {
        let (cx, map) = &mut self.chain.cx_and_map(now);
        let address = join.invitation.address(cx.network);
        if contact.peer.key == from.key
            && !cx.section.prefix().covers(&address)
            && let Some(section) =
                map.section(&address).filter(|it| it.is_member(&address, &from.key))
            && let Some(seat) = self.rng.choice(&section.authority.seats)
        {
            cx.notify(seat.key, NoteBody::Moved(contact.clone()));
        }
    }

    /// Why the node may know too little to answer.
    fn doubt(&self, now: Time, from: &Origin, request: &Request) -> Option<Refusal> {
        if self.first_contact.is_some() && self.needs_news(from, request) {
            Some(Refusal::Starting)
        } else if gives_bytes(request) && self.is_out_of_touch(now) {
            Some(Refusal::Busy)
        } else {
            (self.missed_notices.is_some() && self.is_readers(from, request))
                .then_some(Refusal::Starting)
        }
    }

    /// Whether an old disk could make the answer wrong. Members get the map all the same, as that is
    /// how they catch up with each other after all have restarted. Nor are they refused a repair.
    fn needs_news(&self, from: &Origin, request: &Request) -> bool {
        let section = &self.chain.section;
        match request {
            Request::Map { address, .. } => {
                section.prefix().covers(address) && !section.knows(&from.key)
            }
            Request::Read { .. } | Request::Write { .. } | Request::Forward { .. } => true,
            _ => self.is_readers(from, request),
        }
    }

    /// Whether a stranger asks for bytes, or a member whether those would be given.
    fn is_readers(&self, from: &Origin, request: &Request) -> bool {
        let section = &self.chain.section;
        gives_bytes(request) && !section.knows(&from.key)
            || matches!(request, Request::Read { address, .. } if section.key_of(address) == Some(from.key))
    }

    pub(super) fn is_only_member(&self) -> bool {
        self.chain.is_member() && self.chain.section.members.len() == 1
    }

    /// A member that asks has been heard by then, so this never refuses it a repair. A node that has
    /// been removed is no exception, as readers' maps may still list it.
    fn is_out_of_touch(&self, now: Time) -> bool {
        self.touch.is_lost(now) && !self.is_only_member()
    }

    /// Takes a one-way message.
    pub fn handle_note(&mut self, now: Time, from: PublicKey, note: Note) {
        let (tip, own) = (note.tip, self.chain.section.tip());
        match note.body {
            NoteBody::Ahead => {}
            NoteBody::Refounded(order) if order.approval.is_some() => self.chain.compare(&order),
            NoteBody::Refounded(_) => {}
            NoteBody::Forked => {
                if tip.prefix.overlaps(own.prefix) && self.chain.conflicts().next().is_none() {
                    self.follower.is_warned_of_fork = true;
                    self.follower.behind(now, from);
                }
            }
            NoteBody::Decided { entry, contacts } => self.take_entry(now, from, &entry, contacts),
            // The node that asks to leave may have the last copy of entries that this one lacks. It
            // will ask again, and meanwhile counts as leaving.
            NoteBody::MemberRequest(MemberRequest { intent: Intent::Leave, .. })
                if self.archive.is_filling(now) =>
            {
                return self.handle_note(now, from, Note { tip, body: NoteBody::Leaving });
            }
            NoteBody::Moved(contact) => self.hear_of_move(now, from, tip.prefix, contact),
            _ => {
                // An elder that has decided says no more, so one that is stuck must be told.
                if own.is_ahead_of(tip) && !matches!(note.body, NoteBody::Merge) {
                    self.chain.cx(now).notify(from, NoteBody::Ahead);
                }
                if let Some(elder) = &mut self.elder {
                    elder.handle_note(&mut self.chain.cx(now), from, note, &mut self.liveness);
                }
            }
        }
        self.handle_tip(now, from, tip);
        self.settle(now);
    }

    /// Takes a `contact` that has come `from` a party which claims to be in the section `theirs`.
    fn hear_of_move(&mut self, now: Time, from: PublicKey, theirs: Prefix, contact: Contact) {
        let key = contact.peer.key;
        if key == from && !self.chain.section.knows(&key) {
            if let Some(fellow) = self.introductions.exchange(theirs, contact) {
                self.chain.cx(now).notify(from, NoteBody::Moved(fellow));
            }
            if self.routes.doubt(now, theirs) {
                let caller = vec![self.chain.resolver.book().peer(from)];
                self.chain.resolver.refresh(now, &mut self.chain.out, theirs.first(), 0, caller);
            }
        } else if self.chain.learn(vec![contact]) {
            self.publish_contacts(now);
            // That member may not know where this one is, and neither need be among those that the other probes.
            if key != from {
                self.directory.swap(&mut self.chain.cx(now), key);
            }
        }
    }
}

fn gives_bytes(request: &Request) -> bool {
    use custody::Request::{Fetch, FetchSpares, Prove};
    matches!(
        request,
        Request::Read { .. } | Request::Custody(Prove { .. } | Fetch { .. } | FetchSpares { .. })
    )
}
