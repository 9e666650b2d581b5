//! A saved chunk is lost only if more than 3 of its copies fail within one repair window, which
//! runs from a failure until five holders have the chunk again.
//!
//! A copy counts while it is sound and its node runs and serves it. A copy that a node deletes is
//! gone, but has not failed.

use std::collections::BTreeMap;

use sectionstore_protocol::Address;

use super::promised::{HOLDERS, RECEIPTS, holders};
use super::{History, Verdict, Violation, ensure};

#[derive(Default)]
pub struct Copies(BTreeMap<Address, Tracked>);

#[derive(Default)]
struct Tracked {
    /// The addresses of the nodes that have a copy.
    keepers: Vec<Address>,
    /// The failures in the present repair window.
    failures: usize,
    /// Whether it has been acknowledged.
    saved: bool,
    purged: bool,
}

impl Copies {
    /// The saved chunks of which there is a copy.
    pub fn saved(&self) -> impl Iterator<Item = &Address> {
        let kept = self.0.iter().filter(|(_, t)| t.saved && !t.keepers.is_empty());
        kept.map(|(chunk, _)| chunk)
    }

    /// The promises no longer hold for `chunk`, which the root has purged.
    pub fn purge(&mut self, chunk: Address) {
        let tracked = self.0.entry(chunk).or_default();
        (tracked.saved, tracked.purged) = (false, true);
    }

    pub fn is_purged(&self, chunk: &Address) -> bool {
        self.0.get(chunk).is_some_and(|tracked| tracked.purged)
    }

    pub fn keepers(&self, chunk: &Address) -> &[Address] {
        self.0.get(chunk).map_or(&[], |tracked| &tracked.keepers)
    }

    /// A writer has been told that `chunk` is saved. Each liar among its holders has failed.
    pub fn acknowledged(&mut self, chunk: Address, liars: usize) -> Verdict {
        let tracked = self.0.entry(chunk).or_default();
        tracked.saved = !tracked.purged;
        tracked.failures += liars;
        tracked.check(chunk)
    }

    pub fn gained(&mut self, history: &History, chunk: Address, node: Address) {
        let tracked = self.0.entry(chunk).or_default();
        if !tracked.keepers.contains(&node) {
            tracked.keepers.push(node);
            tracked.close_window(history, &chunk);
        }
    }

    pub fn deleted(&mut self, history: &History, chunk: Address, node: Address) -> Verdict {
        self.remove(history, chunk, node, 0)
    }

    pub fn failed(&mut self, history: &History, chunk: Address, node: Address) -> Verdict {
        self.remove(history, chunk, node, 1)
    }

    fn remove(
        &mut self,
        history: &History,
        chunk: Address,
        node: Address,
        failures: usize,
    ) -> Verdict {
        let Some(tracked) = self.0.get_mut(&chunk).filter(|t| t.keepers.contains(&node)) else {
            return Ok(());
        };
        tracked.close_window(history, &chunk);
        tracked.failures += failures;
        tracked.keepers.retain(|keeper| *keeper != node);
        tracked.check(chunk)
    }
}

impl Tracked {
    /// Ends the repair window if five holders have the chunk.
    fn close_window(&mut self, history: &History, chunk: &Address) {
        if self.failures > 0 {
            let holders = holders(history.section(chunk), chunk);
            if holders.iter().filter(|(holder, _)| self.keepers.contains(holder)).count() == HOLDERS
            {
                self.failures = 0;
            }
        }
    }

    fn check(&mut self, chunk: Address) -> Verdict {
        let lost = self.keepers.is_empty() && self.saved;
        ensure(!lost || self.failures >= RECEIPTS, Violation::Lost(chunk, self.failures))
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    /// The verdict when so many of a saved chunk's four copies fail, and the rest are deleted.
    fn lose(failures: u8) -> Verdict {
        let history = History::new(&Cast::new(Params::default()).network);
        let (mut copies, chunk) = (Copies::default(), Address([9; 32]));
        (0..4).for_each(|node| copies.gained(&history, chunk, Address([node; 32])));
        copies.acknowledged(chunk, 0)?;
        (0..failures).try_for_each(|node| copies.failed(&history, chunk, Address([node; 32])))?;
        (failures..4).try_for_each(|node| copies.deleted(&history, chunk, Address([node; 32])))
    }

    #[test]
    fn a_loss_is_excused_by_four_failures_and_not_by_three() {
        assert!(lose(4).is_ok());
        assert!(matches!(lose(3), Err(Violation::Lost(_, 3))));
    }
}
