//! Notices, and the stable contacts. The transport passes notices on, and the driver asks the contacts.

use super::Node;
use super::chain::Chain;
use super::missed_notices::MissedNotices;
use crate::disk::{DiskOp, Record};
use crate::lookup::Directions;
use crate::{Contact, Notices, Peer, Time};

impl Node {
    /// Takes notices that the driver has come by. Only what is later and authentic counts.
    pub fn handle_notices(&mut self, now: Time, notices: &Notices) {
        if self.take_notices(now, notices) {
            self.settle(now);
        }
    }

    /// Stores and obeys what is new in `notices`, and says whether there was any.
    pub(super) fn take_notices(&mut self, now: Time, notices: &Notices) -> bool {
        let Chain { network, notices: own, section, out, .. } = &mut self.chain;
        let progress = |own: &Notices| (own.versions(), own.lacks(&section.notices).len());
        let before = progress(own);
        if !own.merge_under(network, notices, &section.notices) {
            return false;
        }
        // A long list is written once it is whole, and not again for each of its pieces.
        if progress(own) != before {
            out.disk(DiskOp::Append(vec![Record::Notices(own.clone())]));
        }
        self.custody.handle_notices(&mut self.chain.cx(now));
        self.follow_notices(now);
        true
    }

    /// The newest notices that the node has seen.
    pub fn notices(&self) -> &Notices {
        &self.chain.notices
    }

    /// The machine has been suspended for so long in all, which `now` does not count.
    pub fn set_time_asleep(&mut self, total: std::time::Duration) {
        self.chain.resolver.set_time_asleep(total);
        if self.touch.has_slept(total) {
            self.missed_notices = Some(MissedNotices::default());
        }
    }

    /// The next stable contact to ask. Each gets exactly one [`Self::handle_directions`].
    pub fn poll_contact(&mut self) -> Option<String> {
        self.contacts.poll()
    }

    /// What the node leaves with a stable contact that it asks.
    pub fn own_contact(&self) -> Option<&Contact> {
        self.chain.resolver.book().get(&self.chain.key())
    }

    /// Takes a stable contact's answer, or the default if it gave none.
    pub fn handle_directions(&mut self, now: Time, answer: Directions) {
        let Directions { notices, peers } = Directions::new(&answer.notices, answer.peers);
        let target = self.chain.successor();
        let Chain { resolver, out, section, .. } = &mut self.chain;
        resolver.take_bootstrap(now, out, &peers);
        // Nodes that were away together answer each other, and would never notice that the section
        // has moved on. So the node asks for news, and asks those who were not away.
        if !peers.is_empty() {
            self.contacts.set_awaits_outsider(false);
            resolver.refresh(now, out, target, section.generation + 1, peers);
        }
        self.take_notices(now, &notices);
        self.settle(now);
    }

    /// What this node would answer as a stable contact: itself, and some adults that answer it.
    pub fn directions(&self) -> Directions {
        let Chain { section, resolver, notices, .. } = &self.chain;
        let own = self.chain.key();
        let answers = |key: &_| *key != own && self.liveness.suspects().all(|(_, k)| k != *key);
        let others = section.adults().map(|(_, member)| member.key).filter(answers);
        let known = [own].into_iter().chain(others).filter_map(|key| resolver.book().get(&key));
        Directions::new(notices, known.map(|contact| contact.peer.clone()))
    }

    /// The other adults of the node's section.
    pub fn other_adults(&self) -> impl Iterator<Item = Peer> {
        let keys = self.chain.section.adults().map(|(_, member)| member.key);
        keys.filter(|key| *key != self.chain.key()).map(|key| self.chain.resolver.book().peer(key))
    }

    /// Has the stable contacts and the ticket asked, if it is time. The probes wake the node for that.
    pub(super) fn ask_contacts(&mut self, now: Time) {
        if self.liveness.is_cut_off() {
            self.contacts.suspect_lost();
        }
        if now.reached(self.contacts.next_round()) {
            self.chain.ask_ticket(now, &mut self.rng);
        }
        let asked = self.contacts.ask(now, &self.chain.notices);
        self.chain.resolver.expect_bootstrap(asked);
    }
}
