//! Why a re-founding gives no version's number a second time.
//!
//! The deposed elders may have acknowledged versions that nobody who is left has heard of, and readers may
//! have cited those. Nothing tells how many. So the order *closes* the numbers of each collection: after
//! re-founding n, new versions are counted from n × [`STRIDE`] + 1. The deposed elders cannot get so far, as
//! an entry moves a name by one version at most. A closed number leads to the version that it has always led
//! to, or to none.
//!
//! The state lists what is closed: its re-foundings, and a mark for each name. A collection without a version
//! needs no mark, however late it is granted, as the deposed elders may be at work still. That is a rule of
//! protocol 6, so a re-founded section waits with a merge until its target has that rule too.
//!
//! An undone version may still come back under its closed number, until a new one has skipped that. Nothing
//! in a record shows whether it is undone or new, so both make valid entries. Elders tell them by the request.

use std::collections::BTreeSet;

use super::{JUMP, State};
use crate::names::{Name, STRIDE, Version};
use crate::{Address, Network};

const _: () = assert!(STRIDE > JUMP);

/// The first protocol whose versions may skip numbers.
const SKIPS_FROM: u32 = 5;
/// The first under which that needs no word of the name in the order, and no mark is shed.
const ALL_SKIP_FROM: u32 = 6;

impl State {
    /// Marks every collection, for a re-founding. A state has no field for a mark, so the name's address goes
    /// among the banned. No node has it, and bans follow every split, merge and later order.
    pub(super) fn close_all_numbers(&mut self, network: &Network) {
        self.banned.extend(self.marks(network, SKIPS_FROM));
    }

    /// Marks `name` as it gets a version, if its numbers are closed only because it has none.
    pub(super) fn keep_closed(&mut self, network: &Network, name: &Name) {
        if self.closed_numbers(network, name) > 0 {
            self.banned.insert(name.address(network));
        }
    }

    /// The addresses among the banned that a state may not shed.
    pub(super) fn lasting_marks(&self, network: &Network) -> BTreeSet<Address> {
        self.marks(network, ALL_SKIP_FROM)
    }

    /// The mark that each collection would have, under the rules of `protocol` or later ones.
    fn marks(&self, network: &Network, protocol: u32) -> BTreeSet<Address> {
        let names = self.collections().filter(|_| self.protocol >= protocol);
        names.map(|(name, _)| name.address(network)).collect()
    }

    /// Whether the rules of `target` would open closed numbers again, if it absorbed this section.
    pub(super) fn would_reopen_numbers_in(&self, target: &Self) -> bool {
        target.protocol < ALL_SKIP_FROM
            && self.protocol >= ALL_SKIP_FROM
            && self.refoundings.iter().any(|order| order.prefix.overlaps(self.prefix()))
    }

    /// The highest closed number of `name`, or 0.
    pub fn closed_numbers(&self, network: &Network, name: &Name) -> u64 {
        let address = name.address(network);
        let is_marked = self.protocol >= SKIPS_FROM && self.banned.contains(&address);
        let is_new = !name.is_register() && !self.names.contains_key(name);
        if !(is_marked || self.protocol >= ALL_SKIP_FROM && is_new) {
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
