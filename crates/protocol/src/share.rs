//! The addresses for which a node is among the first in a chunk's order.
//!
//! [`State::closest`](crate::history::State::closest) gives the order for one chunk. A [`Share`]
//! answers the opposite question, which a node asks about every chunk that it knows: how many adults
//! come before *me*? It goes by the leading 64 bits of addresses, which is faster, and is exact
//! unless two nodes agree in all of those. No safety rule relies on it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::radius::weight;
use crate::{Address, Params, Prefix, Radius};

/// An adult, as far as the order of chunks depends on it.
pub type Place = (Address, Radius);

/// The addresses at which fewer than `copies` others come before the owner. It names those others,
/// and so means the same to a node that knows other members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The leading bits of its address, and its reach.
    owner: (u64, u64),
    copies: u8,
    /// The longest prefix around the share.
    prefix: Prefix,
    /// The others under that prefix. No section has half as many adults as the limit.
    #[serde(deserialize_with = "crate::codec::at_most::<8192, _, _>")]
    others: Vec<(u64, Radius)>,
    /// Whether `copies` adults beyond the prefix cover all of it. They are farther than the owner, so
    /// they matter only where the owner's radius ends.
    is_surrounded: bool,
}

impl Share {
    /// The share of `owner` among `others`, in the section `prefix`.
    pub(crate) fn new(
        (owner, radius): Place,
        section: Prefix,
        others: impl IntoIterator<Item = Place>,
        copies: usize,
    ) -> Self {
        let mut others = Vec::from_iter(others.into_iter().filter(|(other, _)| *other != owner));
        let mut prefix = section;
        while prefix.depth() < Prefix::MAX_DEPTH {
            // Narrows the prefix. The owner is a keeper of nothing in the other half if that has
            // `copies` adults whose radii span the section.
            let half = Prefix::of(&owner, prefix.depth() + 1);
            let across = others.iter().filter(|(a, r)| !half.covers(a) && r.spans(section));
            if across.count() < copies {
                break;
            }
            prefix = half;
            others.retain(|(other, _)| half.covers(other));
        }
        Self {
            owner: (owner.leading(), radius.reach()),
            copies: u8::try_from(copies).unwrap_or(u8::MAX),
            prefix,
            others: others.into_iter().map(|(other, radius)| (other.leading(), radius)).collect(),
            is_surrounded: prefix != section,
        }
    }

    /// A prefix that contains the share.
    pub(crate) fn prefix(&self) -> Prefix {
        self.prefix
    }

    /// How many others come before the owner for `chunk`, if that is in the share.
    pub(crate) fn rank(&self, chunk: &Address) -> Option<usize> {
        let (at, (owner, reach)) = (chunk.leading(), self.owner);
        let (own, covers) = (owner ^ at, owner ^ at <= reach);
        if !self.prefix.covers(chunk) || !covers && self.is_surrounded {
            return None;
        }
        let is_ahead =
            |(other, radius): &&(u64, Radius)| match (covers, other ^ at <= radius.reach()) {
                (true, true) => other ^ at < own,
                (false, false) => {
                    u128::from(other ^ at) * weight(reach)
                        < u128::from(own) * weight(radius.reach())
                }
                (_, other_covers) => other_covers,
            };
        let rank = self.others.iter().filter(is_ahead).count();
        (rank < self.copies.into()).then_some(rank)
    }

    pub(crate) fn covers(&self, chunk: &Address) -> bool {
        self.rank(chunk).is_some()
    }

    /// False only if `before`, of the same owner, covers all that this share does.
    pub(crate) fn may_exceed(&self, before: &Self) -> bool {
        let first = self.prefix.first().leading()..=self.prefix.last().leading();
        let has_yielded = |(other, radius): &(u64, Radius)| {
            first.contains(other) && !self.others.iter().any(|(a, r)| a == other && r >= radius)
        };
        self.owner.1 > before.owner.1
            || self.copies > before.copies
            || !before.prefix.contains(self.prefix)
            || before.is_surrounded && !self.is_surrounded
            || before.others.iter().any(has_yielded)
    }

    /// Whether a peer's share is no costlier to evaluate than that of the largest section.
    pub(crate) fn is_modest(&self) -> bool {
        self.others.len() <= 4 * usize::from(Params::MAX_SPLIT_AT)
    }
}

/// Those of `adults` that may be among the first `count` for some chunk of `section` together with
/// `owner`, the nearest first. The owner displaces others too, if it is among the `adults`.
///
/// Two nodes whose addresses part at some bit share nothing if each side of that bit has `count`
/// adults that cover the whole section, as every chunk is closer to all of one side.
pub fn overlapping_adults(
    owner: &Address,
    section: Prefix,
    adults: &[Place],
    count: usize,
) -> Vec<Address> {
    let mut sides = BTreeMap::<u32, Vec<Place>>::new();
    for adult in adults {
        let parting = (owner.leading() ^ adult.0.leading()).leading_zeros();
        sides.entry(parting).or_default().push(*adult);
    }
    let (mut own_side, mut found) = (0, Vec::new());
    for side in sides.values().rev() {
        let far_side = side.iter().filter(|(_, radius)| radius.spans(section)).count();
        if own_side < count || far_side < count {
            found.extend(side.iter().map(|(address, _)| *address).filter(|other| other != owner));
        }
        own_side += far_side;
    }
    found
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    fn rank((owner, radius): Place, among: &[Place], chunk: &Address) -> usize {
        let key = |a: &Address, r: Radius| r.order(a, chunk);
        among.iter().filter(|(a, r)| key(a, *r) < key(&owner, radius)).count()
    }

    proptest! {
        #[test]
        fn a_share_is_where_its_owner_is_among_the_first(
            nodes in btree_map(any::<[u8; 32]>(), 0..100usize, 2..60), unlimited in 0..100usize,
            chunks in vec(any::<[u8; 32]>(), 200), owner: prop::sample::Index,
            gone: prop::sample::Index,
        ) {
            let radius = |n: usize| (unlimited..n).fold(Radius::UNLIMITED, |r, _| r.smaller());
            let all = Vec::from_iter(nodes.into_iter().map(|(a, n)| (Address(a), radius(n))));
            let owner = *owner.get(&all);
            let share = Share::new(owner, Prefix::ROOT, all.clone(), 7);
            let overlapping_adults = overlapping_adults(&owner.0, Prefix::ROOT, &all, 7);
            let mut fewer = all.clone();
            fewer.remove(gone.index(all.len()));
            let grown = Share::new(owner, Prefix::ROOT, fewer, 7);
            prop_assert!(!share.may_exceed(&grown));

            for chunk in chunks.into_iter().map(Address) {
                let own = rank(owner, &all, &chunk);
                prop_assert_eq!(share.rank(&chunk), (own < 7).then_some(own));
                prop_assert!(grown.covers(&chunk) == (own < 7) || grown.may_exceed(&share));
                let keepers = all.iter().filter(|o| **o != owner && rank(**o, &all, &chunk) < 7);
                for (other, _) in keepers.filter(|_| own < 7) {
                    prop_assert!(overlapping_adults.contains(other));
                }
            }
        }
    }
}
