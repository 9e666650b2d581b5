//! The end of a call goes to the part that made it. What it shows of the callee goes to the others.

use super::Node;
use super::follower::Asked;
use super::outside::Event;
use super::phase::Phase;
use crate::disk::DiskOp;
use crate::history::Tip;
use crate::io::{CallId, CallResult, Part};
use crate::wire::{Refusal, Reply, Response};
use crate::{PublicKey, Time};

impl Node {
    /// Takes the end of a call.
    pub fn handle_reply(&mut self, now: Time, id: CallId, result: CallResult) {
        if let Some((from, tip)) = self.pass_reply(now, id, result) {
            self.handle_tip(now, from, tip);
        }
        self.settle(now);
    }

    /// Gives the callee and its tip, if the call was one that asks how far another node is.
    fn pass_reply(
        &mut self,
        now: Time,
        id: CallId,
        result: CallResult,
    ) -> Option<(PublicKey, Tip)> {
        let tip = result.as_ref().ok().map(|reply| reply.tip);
        let Self { chain, .. } = self;
        let cx = &mut chain.cx(now);
        match id.part() {
            Part::Archive => {
                let entries = self.archive.handle_reply(cx, result);
                let steps = chain.keep_old_steps(&entries);
                if !steps.is_empty() {
                    chain.out.disk(DiskOp::Append(steps));
                }
            }
            Part::Client => {}
            Part::CopyCheck => return self.copy_check.as_mut()?.handle_reply(cx, id, result),
            Part::Custody if self.custody.awaits(id) => self.custody.handle_reply(cx, id, result),
            Part::Custody => {}
            Part::Directory => {
                let member = self.directory.asked(id)?;
                self.hear_contacts(now, member, result.ok()?);
            }
            Part::Elder => {
                self.elder.as_mut().filter(|it| it.awaits(id))?.handle_reply(cx, id, result)
            }
            Part::FirstContact => return self.first_contact.as_mut()?.end_call(id).zip(tip),
            Part::Follower => {
                let (from, asked) = self.follower.end_ask(id)?;
                self.hear_of_split(now, from, asked, result.ok()?);
            }
            Part::Forwarder => {
                for (write, complains) in self.forwarder.handle_reply(cx, id, result) {
                    self.custody.handle_forwarded(cx, write, complains);
                }
            }
            Part::ListSearch => self.list_search.handle_reply(id, result),
            Part::Liveness => {
                let member = self.liveness.handle_reply(cx, id, tip)?;
                if let Response::Pong { contacts, .. } = result.ok()?.response
                    && tip == Some(cx.out.tip)
                {
                    self.hear_digest(now, member, contacts);
                }
                self.chain.warn_of_fork(member);
                return Some((member, tip?));
            }
            Part::Phase => match &mut self.phase {
                Phase::Parting(elder_exit) => elder_exit.handle_reply(id, &result),
                Phase::Joining(applicant) => {
                    let elder = applicant.asked(id)?;
                    let refusal = applicant.handle_response(result.ok()?.response);
                    self.events.extend(refusal.map(Event::JoinRefused));
                    return Some((elder, tip?));
                }
                _ => {}
            },
            Part::QuorumWatch => self.quorum_watch.handle_reply(&cx.address, id, &result),
            Part::Resolver => {
                if let Some((peer, tip)) = chain.resolver.asked(id).cloned().zip(tip) {
                    if chain.identity.invite.ticket.peers.iter().any(|it| it.key == peer.key) {
                        self.contacts.set_awaits_outsider(false);
                    }
                    if self.liveness.is_cut_off() || self.routes.is_astray() {
                        self.directory.seek_introduction(&mut chain.cx(now), &peer);
                    }
                    chain.show_refounding(peer, tip);
                }
                if let Ok(Reply { tip, response: Response::Pong { contacts, .. } }) = result
                    && tip == chain.section.tip()
                    && self.directory.agrees(contacts)
                    && !self.follower.is_warned_of_fork
                    && !chain.rests_on_replaced_key()
                {
                    chain.resolver.handle_no_news(now, &mut chain.out, id, tip);
                }
                chain.resolver.handle_reply(now, &mut chain.out, id, result);
            }
            Part::RollCall => return self.roll_call.as_mut()?.handle_reply(id, result),
            Part::Routes => {
                self.routes.handle_reply(cx, id, result);
                chain.seek_the_way(now, &mut self.routes);
                if tip.is_some() {
                    self.hear(now, None);
                }
            }
            Part::Touch if self.missed_notices.as_ref().is_some_and(|it| it.awaits(id)) => {
                let notices = self.missed_notices.as_mut()?.handle_reply(cx, id, result)?;
                self.take_notices(now, &notices);
            }
            Part::Touch => match self.touch.end_call(id).zip(tip)? {
                (from, tip) if cx.section.knows(&from) => return Some((from, tip)),
                _ => self.hear(now, None),
            },
            Part::Undone => match self.undone.end_call(id) {
                Some(elder) => return Some((elder, tip?)),
                None => self.events.extend(self.undone.handle_record(cx, id, result)),
            },
        }
        None
    }

    /// Takes the digest of a member that is at the same tip.
    fn hear_digest(&mut self, now: Time, member: PublicKey, digest: u64) {
        self.directory.compare(&mut self.chain.cx(now), member, digest);
        if self.directory.shows_other_branch(digest) && self.chain.conflicts().next().is_none() {
            self.follower.is_warned_of_fork = true;
            self.follower.behind(now, member);
        }
    }

    fn hear_contacts(&mut self, now: Time, member: PublicKey, Reply { tip, response }: Reply) {
        match response {
            Response::Contacts(contacts) => self.learn(now, contacts),
            // Other members at the same generation: that is another branch, which no tip shows.
            Response::Refused(Refusal::Stranger)
                if tip == self.chain.out.tip && self.chain.is_member() =>
            {
                self.follower.behind(now, member)
            }
            _ => {}
        }
    }

    /// Takes the answer of a member that claims to be in the other child of a split.
    fn hear_of_split(&mut self, now: Time, from: PublicKey, asked: Asked, reply: Reply) {
        match (asked, reply.response) {
            (Asked::Entry, Response::Entries(entries)) => match entries.first() {
                Some(split) => self.take_entry(now, from, split, Vec::new()),
                // Only an elder can have the draft, and one certificate is enough.
                None if self.chain.is_superseded() || self.elder.is_none() => {}
                None => {
                    self.follower.ask_for_proof(&mut self.chain.cx(now), from, reply.tip.prefix)
                }
            },
            (Asked::Proof, Response::Map(proof) | Response::Forked { correction: proof, .. }) => {
                self.chain.take_proof(&proof)
            }
            _ => {}
        }
    }
}
