//! The bench's home region.

use std::collections::BTreeSet;
use std::sync::Arc;

use sectionstore_protocol::notice::List;
use sectionstore_protocol::{Zone, abroad};

use super::Bench;
use crate::outage::archive::Archive;
use crate::secs;

const ABROAD: Zone = Zone::Provider(1);
/// The members on each side of a node, on the ring of addresses, whose silence its failure detector reports.
const WATCHED: usize = 2;

impl Bench {
    /// Gives the section a home region, before it is founded.
    pub fn name_home_region(&mut self) {
        let (list, pieces) = List::new([abroad::item(ABROAD..=ABROAD)]);
        let (network, key) = (&self.cast.network, &self.cast.steward().secret);
        self.notices
            .amend_steward(network, key, |it| it.abroad = list)
            .expect("it is the steward's key");
        self.notices.add_pieces(&pieces);
        Arc::make_mut(&mut self.section.state).notices = self.notices.brief();
    }

    /// [`Self::add`] for a machine that is at home or abroad by chance.
    pub fn add_volunteer(&mut self, archive: &Archive) -> usize {
        let is_abroad = archive.abroad > 0 && self.dice.u8(..100) < archive.abroad;
        let disk_gb = if is_abroad { archive.disk_gb_abroad } else { archive.disk_gb };
        let node = self.add(f64::from(disk_gb) * 1e9);
        self.nodes[node].zone = if is_abroad { ABROAD } else { Zone::Unknown };
        node
    }

    /// Ends every node at home, with nobody left to remove them. Gives the others, once they have noticed.
    pub fn black_out(&mut self) -> Vec<usize> {
        let mut ring = Vec::from_iter(0..self.nodes.len());
        ring.sort_by_key(|node| self.nodes[*node].address);
        let (survivors, dark): (Vec<_>, Vec<_>) =
            ring.iter().partition(|node| self.nodes[**node].zone == ABROAD);
        dark.iter().for_each(|node| self.stop(*node));
        self.run_for(secs(self.settings.detection));
        for (place, node) in ring.iter().enumerate() {
            let around =
                ring.iter().cycle().skip(place + ring.len() - WATCHED).take(2 * WATCHED + 1);
            let silent = around.filter(|it| dark.contains(it)).map(|it| self.nodes[*it].address);
            let silent = BTreeSet::from_iter(silent);
            self.act(*node, |custody, cx| custody.set_unreachable(cx, silent));
        }
        survivors
    }

    /// Whether the node takes its section to be in an outage.
    pub fn is_in_outage(&self, node: usize) -> bool {
        self.nodes[node].process.as_ref().is_some_and(|it| it.custody.is_in_outage(it.clock.0))
    }
}
