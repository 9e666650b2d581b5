//! Notices, and the stable contact.
//!
//! Real transports pass notices on, so here they reach every machine at once. The stable contact stands
//! for a gateway: it has all that has been announced, and knows members that run. It answers whoever is
//! not behind a partition. Relays are not simulated.

use sectionstore_protocol::Notices;
use sectionstore_protocol::lookup::Directions;
use sectionstore_protocol::network::Seating;

use super::{Event, World};
use crate::host::Input;
use crate::{HostId, millis};

impl World {
    /// The newest notices that have been announced.
    pub fn notices(&self) -> &Notices {
        &self.notices
    }

    /// The newest notices that the host has seen, if it is running.
    pub fn notices_of(&self, host: HostId) -> Option<&Notices> {
        self.host(host).process.as_ref()?.machine.notices()
    }

    /// Gives `notices` to every running machine, and to each that starts later.
    pub fn announce(&mut self, notices: &Notices) {
        self.announce_quietly(notices);
        let running = self.hosts.iter().filter(|host| host.process.is_some());
        for host in Vec::from_iter(running.map(|host| host.id)) {
            self.input(host, Input::Notices(self.notices.clone().into()));
        }
    }

    /// The same, but machines that are running hear of them only from the stable contact.
    pub fn announce_quietly(&mut self, notices: &Notices) {
        self.notices.merge(&self.cast.network, notices);
    }

    /// Gives one running host `notices`, as its transport would.
    pub fn hand_notices(&mut self, host: HostId, notices: &Notices) {
        self.input(host, Input::Notices(notices.clone().into()));
    }

    /// Has the root set the sizes of sections.
    pub fn resize(&mut self, seating: Seating) {
        self.announce(&self.cast.with_seating(&self.notices, seating));
    }

    /// Has the root name a stable contact. Later tickets and invites name it too.
    pub fn name_contact(&mut self) {
        let (mut notices, contacts) = (self.notices.clone(), vec!["contact:80".into()]);
        let signed =
            notices.amend_root(self.network(), self.cast.root(), |n| n.contacts = contacts);
        signed.expect("it is the root's key");
        self.announce(&notices);
    }

    /// How often the host has asked a stable contact.
    pub fn questions_to_contacts(&self, host: HostId) -> u32 {
        self.host(host).questions_to_contacts
    }

    pub(super) fn ask_contact(&mut self, host: HostId) {
        self.host_mut(host).questions_to_contacts += 1;
        // A name to resolve, a connection and a request.
        let at = self.now + millis(1) + 6 * self.setup.conditions.delay;
        self.queue.push(at, Event::Directed(host, self.host(host).life));
    }

    pub(super) fn direct(&mut self, host: HostId) {
        let is_cut =
            self.net.cuts.iter().any(|cut| cut.healed.is_none() && cut.side.contains(&host));
        let peers = self.ticket().peers;
        let answer =
            if is_cut { Directions::default() } else { Directions::new(&self.notices, peers) };
        self.input(host, Input::Directions(answer.into()));
    }
}
