//! Keeps a state small enough to send.
//!
//! Admissions stop long before that matters. But a merge adds two states up, and to refuse it would leave
//! the sealed side without writes for good. Bans and penalties add up over the years too. So a state that
//! has grown too large forgets things, the least harmful first. It takes thousands of invites to get there.

use super::{Role, State};
use crate::{Address, Network, codec};

impl State {
    /// Brings the state within [`Self::MAX_BYTES`]. It keeps every name and elder, and as many members as a
    /// section admits.
    pub(super) fn shed(&mut self, network: &Network) {
        if self.excess() == 0 {
            return;
        }
        // Whoever is forgotten here could otherwise have its old join replayed.
        self.forgotten_before = self.generation;
        self.departures.clear();
        if self.excess() > 0 {
            self.ranked_last.retain(|address, _| self.members.contains_key(address));
        }
        // They join again once the section has split.
        self.shed_members(Role::Newcomer);
        // The steward can still revoke their invites.
        let bans = self.excess().div_ceil(size_of::<Address>());
        let nodes = &self.banned - &self.lasting_marks(network);
        nodes.iter().rev().take(bans).for_each(|node| _ = self.banned.remove(node));
        // They keep their chunks, and come back with them.
        self.shed_members(Role::Adult);
    }

    fn excess(&self) -> usize {
        codec::encoded_len(self).saturating_sub(Self::MAX_BYTES)
    }

    /// Drops as many of this `role` as it takes, those who have had it for the shortest time first.
    fn shed_members(&mut self, role: Role) {
        let others =
            self.members.iter().filter(|(_, m)| m.role == role && !self.authority.has(&m.key));
        let mut others = Vec::from_iter(others.map(|(address, m)| (m.since, *address)));
        others.sort_unstable();
        let mut excess = self.excess();
        while excess > 0
            && self.members.len() > Self::CROWDED_AT
            && let Some((_, address)) = others.pop()
        {
            let member = self.members.remove_entry(&address).expect("it is a member");
            excess = excess.saturating_sub(codec::encoded_len(&member));
            self.ranked_last.remove(&address);
        }
    }
}
