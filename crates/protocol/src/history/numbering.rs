//! Why a re-founding gives no version's number a second time.
//!
//! The deposed elders may have acknowledged versions that nobody who is left has heard of, and readers may
//! have cited those. Nothing tells how many. So the order *closes* the numbers of each collection: after
//! re-founding n, new versions are counted from n × [`STRIDE`] + 1. The deposed elders cannot get so far, as
//! an entry moves a name by one version at most. A closed number leads to the version that it has always led
//! to, or to none.
//!
//! An undone version may still come back under its closed number, until a new one has skipped that. Nothing
//! in a record shows whether it is undone or new, so both make valid entries. Elders tell them by the request.

use super::{JUMP, State};
use crate::Network;
use crate::names::{Name, STRIDE, Version};

const _: () = assert!(STRIDE > JUMP);

/// The first protocol whose versions may skip numbers.
const SKIPS_FROM: u32 = 5;

impl State {
    /// Closes the numbers of `name`, if it is this section's. A state has no field for that, so the name's
    /// address goes among the banned. No node has it, and bans follow every split, merge and later order.
    pub(super) fn close_numbers(&mut self, network: &Network, name: &Name) {
        let address = name.address(network);
        self.banned.extend(self.prefix().covers(&address).then_some(address));
    }

    /// The highest closed number of `name`. It is 0 for a name that is younger than every re-founding.
    pub fn closed_numbers(&self, network: &Network, name: &Name) -> u64 {
        let address = name.address(network);
        if self.protocol < SKIPS_FROM || !self.banned.contains(&address) {
            return 0;
        }
        let last = self.refoundings.iter().rfind(|order| order.prefix.covers(&address));
        last.map_or(0, |order| u64::from(order.number) * STRIDE)
    }

    /// Whether `version` has a closed number, so that it can only be brought back.
    pub fn is_closed(&self, network: &Network, version: &Version) -> bool {
        version.number <= self.closed_numbers(network, &version.name)
    }

    /// Whether `version` follows its name's newest, and skips only closed numbers.
    pub(super) fn is_next(&self, network: &Network, version: &Version) -> bool {
        let head = self.names.get(&version.name);
        let closed = || self.closed_numbers(network, &version.name);
        version.follows(head) || version.skips_from(head) && version.number - 1 <= closed()
    }
}
