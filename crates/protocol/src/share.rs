//! The addresses for which a node is among the closest.
//!
//! Another node is closer to a chunk exactly if, at the first bit where the two nodes differ, the
//! chunk sides with the other. So it is enough to count, for each bit, the *rivals* that first
//! differ from the owner there. The owner's rank for a chunk is the sum of these counts over the
//! bits at which the chunk differs from the owner.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::network::HOLDERS;
use crate::{Address, Prefix};

/// The addresses to which fewer than `copies` rivals are closer than the owner. It is a few dozen
/// bytes, and means the same to a node that knows other members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    owner: Address,
    copies: u8,
    /// The longest prefix around the share.
    prefix: Prefix,
    /// Bits beyond the prefix, each with its rivals, counted up to `copies`.
    rivals: Vec<(u8, u8)>,
}

impl Share {
    /// The share of `owner` among `others`, in the section `prefix`.
    pub(crate) fn new<'a>(
        owner: Address,
        mut prefix: Prefix,
        others: impl IntoIterator<Item = &'a Address>,
        copies: usize,
    ) -> Self {
        let copies = u8::try_from(copies).unwrap_or(u8::MAX);
        let mut rivals = BTreeMap::<u8, u8>::new();
        for bit in others.into_iter().filter_map(|other| parting(&owner, other)) {
            let count = rivals.entry(bit).or_default();
            *count = copies.min(count.saturating_add(1));
        }
        while prefix.depth() < Prefix::MAX_DEPTH && rivals.get(&prefix.depth()) == Some(&copies) {
            prefix = Prefix::of(&owner, prefix.depth() + 1);
        }
        Self {
            owner,
            copies,
            prefix,
            rivals: rivals.split_off(&prefix.depth()).into_iter().collect(),
        }
    }

    /// A prefix that contains the share.
    pub(crate) fn prefix(&self) -> Prefix {
        self.prefix
    }

    /// How many rivals are closer to `chunk`, if it is in the share.
    pub(crate) fn rank(&self, chunk: &Address) -> Option<usize> {
        if !self.prefix.covers(chunk) {
            return None;
        }
        let closer = self.rivals.iter().filter(|(bit, _)| chunk.bit(*bit) != self.owner.bit(*bit));
        let rank = closer.map(|(_, count)| usize::from(*count)).sum();
        (rank < self.copies.into()).then_some(rank)
    }

    pub(crate) fn covers(&self, chunk: &Address) -> bool {
        self.rank(chunk).is_some()
    }

    /// Whether the owner is a holder of `chunk`, and no mere spare.
    pub(crate) fn holds(&self, chunk: &Address) -> bool {
        self.rank(chunk).is_some_and(|rank| rank < HOLDERS)
    }

    /// False only if `before`, of the same owner, covers all that this share does.
    pub(crate) fn may_exceed(&self, before: &Self) -> bool {
        let thinned = |&(bit, count): &(u8, u8)| {
            bit >= self.prefix.depth() && !self.rivals.iter().any(|r| r.0 == bit && r.1 >= count)
        };
        !before.prefix.contains(self.prefix) || before.rivals.iter().any(thinned)
    }

    /// Whether a peer's share is cheap to evaluate. An honest one has about five bits of rivals.
    pub(crate) fn is_modest(&self) -> bool {
        self.rivals.len() <= Prefix::MAX_DEPTH.into()
    }
}

/// The first bit at which two addresses differ.
fn parting(a: &Address, b: &Address) -> Option<u8> {
    let byte = (0..32).find(|at| a.0[*at] != b.0[*at])?;
    Some(byte as u8 * 8 + (a.0[byte] ^ b.0[byte]).leading_zeros() as u8)
}

/// Those of `others` that may be among the `count` closest to some address together with `owner`.
/// Each comes with a number, and only nodes whose number is no higher can have displaced it. The
/// owner displaces them too, if it is among the `others`.
///
/// Two nodes that part at some bit share nothing if each side of that bit has `count` nodes.
pub fn companions(owner: &Address, others: &[(Address, u64)], count: usize) -> Vec<Address> {
    let mut parted = BTreeMap::<u8, Vec<(Address, u64)>>::new();
    for other in others {
        if let Some(bit) = parting(owner, &other.0) {
            parted.entry(bit).or_default().push(*other);
        }
    }
    let own = others.iter().filter(|(address, _)| address == owner).map(|(_, number)| *number);
    let (mut own_side, mut found) = (Vec::from_iter(own), Vec::new());
    for far_side in parted.values().rev() {
        own_side.sort_unstable();
        let displaced = |number| own_side.get(count - 1).is_some_and(|nth| *nth <= number);
        let sharing = far_side.iter().filter(|(_, n)| far_side.len() < count || !displaced(*n));
        found.extend(sharing.map(|(address, _)| *address));
        own_side.extend(far_side.iter().map(|(_, number)| *number));
    }
    found
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    fn rank(of: &Address, among: &[Address], chunk: &Address) -> usize {
        among.iter().filter(|other| other.distance(chunk) < of.distance(chunk)).count()
    }

    proptest! {
        #[test]
        fn a_share_is_where_its_owner_is_among_the_closest(
            nodes in btree_set(any::<[u8; 32]>(), 2..60), chunks in vec(any::<[u8; 32]>(), 200),
            owner: prop::sample::Index, gone: prop::sample::Index,
        ) {
            let mut others: Vec<_> = nodes.into_iter().map(Address).collect();
            let owner = others.remove(owner.index(others.len()));
            let share = Share::new(owner, Prefix::ROOT, &others, 7);
            let peers: Vec<_> = others.iter().chain([&owner]).map(|node| (*node, 0)).collect();
            let companions = companions(&owner, &peers, 7);
            let mut fewer = others.clone();
            fewer.remove(gone.index(others.len()));
            let grown = Share::new(owner, Prefix::ROOT, &fewer, 7);
            prop_assert!(!share.may_exceed(&grown));

            for chunk in chunks.into_iter().map(Address) {
                let own = rank(&owner, &others, &chunk);
                prop_assert_eq!(share.rank(&chunk), (own < 7).then_some(own));
                prop_assert!(grown.covers(&chunk) == (own < 7) || grown.may_exceed(&share));
                let all = [&others[..], &[owner]].concat();
                for other in others.iter().filter(|o| own < 7 && rank(o, &all, &chunk) < 7) {
                    prop_assert!(companions.contains(other));
                }
            }
        }

        #[test]
        fn whoever_held_part_of_a_share_before_later_nodes_came_is_a_companion(
            nodes in vec(any::<[u8; 32]>(), 2..80), chunks in vec(any::<[u8; 32]>(), 100),
        ) {
            let mut by_age: Vec<_> = nodes.into_iter().map(Address).collect();
            let owner = by_age.pop().unwrap();
            let numbered: Vec<_> = by_age.iter().copied().zip(0..).collect();
            let companions = companions(&owner, &numbered, 5);
            for chunk in chunks.into_iter().map(Address).filter(|c| rank(&owner, &by_age, c) < 5) {
                for (seniors, node) in by_age.iter().enumerate() {
                    let was_holder = rank(node, &by_age[..seniors], &chunk) < 5;
                    prop_assert!(!was_holder || companions.contains(node));
                }
            }
        }
    }
}
