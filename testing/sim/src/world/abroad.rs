//! The home region, and the check that every chunk has its copies outside it.
//!
//! Zones 0 and 1 are abroad: the first by its label, and the second by its addresses. So
//! [`Setup::zones`](crate::Setup::zones) decides which part of the nodes is.

use std::time::Duration;

use sectionstore_protocol::notice::List;
use sectionstore_protocol::{Address, Zone, abroad};

use super::World;
use crate::check::promised::{COPIES_ABROAD, order};
use crate::{HostId, secs};

impl World {
    /// Has the steward name the home region, and waits until every section has adopted that.
    #[track_caller]
    pub fn name_home_region(&mut self) {
        let zones = [Zone::labelled("0").expect("it is a label"), Zone::V6([0x3f, 0xff, 0, 1])];
        let (list, pieces) = List::new(zones.map(|zone| abroad::item(zone..=zone)));
        let (mut notices, key) = (self.notices.clone(), &self.cast.steward().secret);
        let signed = notices.amend_steward_by(
            self.network(),
            key,
            sectionstore_protocol::notice::Step::Minor,
            |it| it.abroad = list,
        );
        signed.expect("it is the steward's key");
        notices.add_pieces(&pieces);
        self.announce(&notices);
        let is_adopted = |w: &Self| w.history.sections().all(|it| it.has_home_region());
        self.run_until("the home region is adopted", Self::CALM_TIME, is_adopted);
    }

    /// Whether the host is outside the home region.
    pub fn is_abroad(&self, host: HostId) -> bool {
        matches!(self.zone(host), Some(0 | 1))
    }

    /// The adults that should keep the copies of `chunk` abroad.
    pub fn keepers_abroad(&self, chunk: &Address) -> Vec<HostId> {
        let section = self.history.section(chunk);
        let adults = order(section, chunk).into_iter().map(|(adult, _)| adult);
        let covering = adults.filter(|adult| section.members[adult].radius.covers(adult, chunk));
        let abroad = covering.map(|adult| self.node_at(&adult)).filter(|it| self.is_abroad(*it));
        abroad.take(COPIES_ABROAD).collect()
    }

    /// A saved chunk that an honest one of those lacks, and that adult.
    pub fn missing_copy_abroad(&self) -> Option<(Address, HostId)> {
        self.copies.saved().find_map(|chunk| {
            let mut keepers = self.keepers_abroad(chunk).into_iter();
            keepers
                .find(|node| !self.is_liar(*node) && !self.disk(*node).has(chunk))
                .map(|node| (*chunk, node))
        })
    }

    /// Demands that every saved chunk has its copies abroad `within` this time.
    #[track_caller]
    pub fn await_copies_abroad(&mut self, within: Duration) {
        let start = self.now;
        while let Some((chunk, node)) = self.missing_copy_abroad() {
            if self.now - start >= within {
                self.tell_of(&chunk);
                panic!("{node:?} lacks its copy abroad of {chunk:?}");
            }
            self.run_for(secs(1));
        }
    }
}
