//! The addresses for which a node is among the first in a chunk's order.
//!
//! [`State::closest`](crate::history::State::closest) gives the order for one chunk. A [`Share`]
//! answers the opposite question, which a node asks about every chunk that it knows: how many adults
//! come before *me*? It goes by the leading 64 bits of addresses, which is faster, and is exact
//! unless two nodes agree in all of those. No safety rule relies on it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::abroad::{self, Abroad, COPIES_ABROAD};
use crate::io::Context;
use crate::network::HOLDERS;
use crate::radius::weight;
use crate::{Address, Params, Prefix, Radius};

/// An adult, as far as the order of chunks depends on it.
pub type Place = (Address, Radius);

/// The addresses for which a node is a keeper. It names the other adults, and so means the same to a
/// node that knows other members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Area<Ending>", into = "Area<Ending>")]
pub struct Share {
    /// Among all adults.
    near: Area,
    /// Among the adults abroad, if the owner is one.
    abroad: Option<Box<Area>>,
}

/// The addresses at which fewer than `copies` others come before the owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Area<Surrounded = bool> {
    /// The leading bits of its address, and its reach.
    owner: (u64, u64),
    copies: u8,
    /// The longest prefix around the area.
    prefix: Prefix,
    /// The others under that prefix. No section has half as many adults as the limit.
    #[serde(deserialize_with = "crate::codec::at_most::<8192, _, _>")]
    others: Vec<(u64, Radius)>,
    /// Whether the area ends where the owner's radius does. So it does if `copies` adults beyond the
    /// prefix cover all of it.
    is_surrounded: Surrounded,
}

/// The end of a share in a message.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Ending {
    Open,
    Surrounded,
    Abroad { is_surrounded: bool, abroad: Box<Area> },
}

impl<T> Area<T> {
    fn ending_in<U>(self, is_surrounded: U) -> (Area<U>, T) {
        let Self { owner, copies, prefix, others, is_surrounded: before } = self;
        (Area { owner, copies, prefix, others, is_surrounded }, before)
    }
}

impl From<Share> for Area<Ending> {
    fn from(Share { near, abroad }: Share) -> Self {
        let ending = match (near.is_surrounded, abroad) {
            (false, None) => Ending::Open,
            (true, None) => Ending::Surrounded,
            (is_surrounded, Some(abroad)) => Ending::Abroad { is_surrounded, abroad },
        };
        near.ending_in(ending).0
    }
}

impl From<Area<Ending>> for Share {
    fn from(sent: Area<Ending>) -> Self {
        let (near, ending) = sent.ending_in(false);
        let (is_surrounded, abroad) = match ending {
            Ending::Open => (false, None),
            Ending::Surrounded => (true, None),
            Ending::Abroad { is_surrounded, abroad } => (is_surrounded, Some(abroad)),
        };
        Self { near: Area { is_surrounded, ..near }, abroad }
    }
}

impl Share {
    /// Where `owner` is among the first `copies` of itself and `others`, in the section `section`.
    pub(crate) fn new(
        owner: Place,
        section: Prefix,
        others: impl IntoIterator<Item = Place>,
        copies: usize,
    ) -> Self {
        Self { near: Area::new(owner, section, others, copies), abroad: None }
    }

    /// The same, and also where it keeps a copy `abroad`.
    pub(crate) fn with_abroad(
        owner: Place,
        section: Prefix,
        others: impl IntoIterator<Item = Place>,
        copies: usize,
        abroad: &Abroad,
    ) -> Self {
        let others = Vec::from_iter(others);
        let abroad = (abroad::goes_with(copies) && abroad.has(&owner.0)).then(|| {
            let others = others.iter().copied().filter(|(other, _)| abroad.has(other));
            Area { is_surrounded: true, ..Area::new(owner, section, others, COPIES_ABROAD) }.into()
        });
        Self { abroad, ..Self::new(owner, section, others, copies) }
    }

    /// What the signed state has `owner` keep, if chunks have so many `copies` and those abroad.
    pub(crate) fn assigned(cx: &Context, owner: Place, copies: usize) -> Self {
        let abroad = cx.section.abroad(cx.notices);
        Self::with_abroad(owner, cx.section.prefix(), cx.section.places(), copies, &abroad)
    }

    /// A prefix that contains the share.
    pub(crate) fn prefix(&self) -> Prefix {
        let abroad = self.abroad.as_ref().map(|area| area.prefix);
        abroad.filter(|it| it.contains(self.near.prefix)).unwrap_or(self.near.prefix)
    }

    /// How many others come before the owner for `chunk`, if that is in the share. A copy abroad that is
    /// no holder's ranks as the first spare's.
    pub(crate) fn rank(&self, chunk: &Address) -> Option<usize> {
        self.rank_near(chunk).into_iter().chain(self.rank_abroad(chunk).map(|_| HOLDERS)).min()
    }

    /// The same without the copies abroad.
    pub(crate) fn rank_near(&self, chunk: &Address) -> Option<usize> {
        self.near.rank(chunk)
    }

    /// How many others abroad come before the owner, if it keeps one of the copies of `chunk` abroad.
    pub(crate) fn rank_abroad(&self, chunk: &Address) -> Option<usize> {
        self.abroad.as_ref()?.rank(chunk)
    }

    pub(crate) fn covers(&self, chunk: &Address) -> bool {
        self.rank_near(chunk).is_some() || self.rank_abroad(chunk).is_some()
    }

    /// False only if `before`, of the same owner, covers all that this share does.
    pub(crate) fn may_exceed(&self, before: &Self) -> bool {
        let is_new = |area: &Area| before.abroad.as_ref().is_none_or(|it| area.may_exceed(it));
        self.near.may_exceed(&before.near) || self.abroad.as_deref().is_some_and(is_new)
    }

    /// Whether a peer's share is no costlier to evaluate than that of the largest section.
    pub(crate) fn is_modest(&self) -> bool {
        let fits = |area: &Area| area.others.len() <= 4 * usize::from(Params::MAX_SPLIT_AT);
        fits(&self.near) && self.abroad.as_deref().is_none_or(fits)
    }
}

impl Area {
    fn new(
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

    fn rank(&self, chunk: &Address) -> Option<usize> {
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

    fn may_exceed(&self, before: &Self) -> bool {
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
}

/// Those of `adults` that may keep some chunk of `section` together with `owner`, the nearest first, if
/// chunks have `count` copies and those `abroad`. The owner displaces others too, if it is among the `adults`.
///
/// Where two nodes' addresses part at some bit, every chunk is closer to all of one side. A node on the other
/// side does not keep it if the closer has enough adults that cover the whole section, and enough abroad.
pub fn overlapping_adults(
    owner: &Address,
    section: Prefix,
    adults: &[Place],
    count: usize,
    abroad: &Abroad,
) -> Vec<Address> {
    let mut sides = BTreeMap::<u32, Vec<Place>>::new();
    for adult in adults {
        let parting = (owner.leading() ^ adult.0.leading()).leading_zeros();
        sides.entry(parting).or_default().push(*adult);
    }
    let reaches = |node: &Address, (all, outside): (usize, usize)| {
        all < count || abroad::goes_with(count) && abroad.has(node) && outside < COPIES_ABROAD
    };
    let (mut own_side, mut found) = ((0, 0), Vec::new());
    for side in sides.values().rev() {
        let spanning = side.iter().filter(|(_, radius)| radius.spans(section));
        let far_side = (spanning.clone().count(), spanning.filter(|it| abroad.has(&it.0)).count());
        let others = side.iter().map(|(address, _)| *address).filter(|other| other != owner);
        found.extend(others.filter(|other| reaches(owner, far_side) || reaches(other, own_side)));
        own_side = (own_side.0 + far_side.0, own_side.1 + far_side.1);
    }
    found
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::history::{Member, Role, Section, State};
    use crate::testing::Cast;
    use crate::{PublicKey, Zone, codec};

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
            let overlapping_adults = overlapping_adults(&owner.0, Prefix::ROOT, &all, 7, &Abroad::default());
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

        #[test]
        fn shares_and_neighbours_agree_with_the_keepers_abroad(
            nodes in btree_map(any::<[u8; 32]>(), (0..100usize, 0..100), 2..90),
            unlimited in 0..150usize, percent_abroad in 0..60,
            chunks in vec(any::<[u8; 32]>(), 100), owner: prop::sample::Index,
            gone: prop::sample::Index,
        ) {
            let params = Params::default();
            let mut state = State::clone(&Section::genesis(&Cast::new(params).network));
            state.members.clear();
            for (at, (steps, _)) in &nodes {
                let radius = (unlimited..*steps).fold(Radius::UNLIMITED, |r, _| r.smaller());
                let adult = Member::new(PublicKey(*at), Role::Adult, 0, Zone::Unknown);
                state.members.insert(Address(*at), Member { radius, ..adult });
            }
            let outside = nodes.iter().filter(|(_, (_, dice))| *dice < percent_abroad);
            let abroad = Abroad::from_iter(outside.map(|(at, _)| Address(*at)));
            let (mut all, copies) = (Vec::from_iter(state.places()), params.copies());
            let owner = *owner.get(&all);
            let neighbours = overlapping_adults(&owner.0, Prefix::ROOT, &all, copies, &abroad);
            let share = Share::with_abroad(owner, Prefix::ROOT, all.clone(), copies, &abroad);
            prop_assert_eq!(codec::decode(&codec::encode(&share)), Ok(share.clone()));
            all.remove(gone.index(all.len()));
            let grown = Share::with_abroad(owner, Prefix::ROOT, all, copies, &abroad);

            for chunk in chunks.into_iter().map(Address) {
                let keepers = state.keepers(&chunk, &params, &abroad);
                let keeps = keepers.iter().any(|(at, _)| *at == owner.0);
                prop_assert_eq!(share.covers(&chunk), keeps);
                prop_assert!(share.prefix().covers(&chunk) || !keeps);
                prop_assert!(grown.covers(&chunk) == keeps || grown.may_exceed(&share));
                let holds = state.holders(&chunk).iter().any(|(at, _)| *at == owner.0);
                prop_assert_eq!(share.rank(&chunk).is_some_and(|rank| rank < HOLDERS), holds);
                for (other, _) in keepers.iter().filter(|it| keeps && it.0 != owner.0) {
                    prop_assert!(neighbours.contains(other));
                }
            }
        }
    }
}
