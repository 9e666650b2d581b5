//! Notices. Real transports pass them on, so here they reach every machine at once.

use sectionstore_protocol::Notices;

use super::World;
use crate::host::Input;

impl World {
    /// The newest notices that have been announced.
    pub fn notices(&self) -> &Notices {
        &self.notices
    }

    /// Gives `notices` to every running machine, and to each that starts later.
    pub fn announce(&mut self, notices: &Notices) {
        self.notices.merge(&self.cast.network, notices);
        let running = self.hosts.iter().filter(|host| host.process.is_some());
        for host in Vec::from_iter(running.map(|host| host.id)) {
            self.input(host, Input::Notices(self.notices.clone().into()));
        }
    }
}
