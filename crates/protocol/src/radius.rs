//! How far from its own address an adult stores.
//!
//! An adult whose disk is too small for its share takes a smaller radius, and the next adults that
//! still cover those addresses take them over. Ethereum's Portal Network does the like.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Address, Prefix};

/// Steps from one radius to half of it. One step gives up 3 to 6% of the addresses, which is about
/// how much of a disk the rounding can waste.
const STEPS_TO_HALF: u16 = 16;
/// The least radius covers 2^-10 of its section. That suits a disk of a thousandth of the section's
/// data, and bounds how many entries one member can cause by shrinking.
const LEAST_HALVINGS: u16 = 10;

/// An XOR distance, as the number of steps by which it is less than the whole address space.
/// It does not depend on the section, so a split or a merge changes nobody's reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Radius(u16);

impl Radius {
    /// Covers every address.
    pub const UNLIMITED: Self = Self(0);

    /// The smallest that a member of the section `prefix` may ask for.
    pub fn least(prefix: Prefix) -> Self {
        Self((u16::from(prefix.depth()) + LEAST_HALVINGS) * STEPS_TO_HALF)
    }

    /// One step smaller.
    #[must_use]
    pub fn smaller(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// One step larger, unless it is unlimited.
    #[must_use]
    pub fn larger(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// By how many steps it is larger than `other`, if it is.
    pub(crate) fn steps_above(self, other: Self) -> u16 {
        other.0.saturating_sub(self.0)
    }

    /// The greatest distance that it covers, in the leading 64 bits of an address.
    pub fn reach(self) -> u64 {
        let (halvings, steps) = (self.0 / STEPS_TO_HALF, self.0 % STEPS_TO_HALF);
        let unhalved = u64::MAX - (u64::from(steps) << 59);
        unhalved.checked_shr(halvings.into()).unwrap_or(0)
    }

    /// Whether an adult at `centre` with this radius covers `address`.
    pub fn covers(self, centre: &Address, address: &Address) -> bool {
        centre.leading() ^ address.leading() <= self.reach()
    }

    /// Where an adult at `centre` with this radius stands in **the order of `chunk`**, the least first.
    /// Those that cover the chunk go by distance, and the rest follow by distance divided by
    /// [`weight`]. So what too few cover falls to large disks, and not to a small one that is near.
    pub(crate) fn order(self, centre: &Address, chunk: &Address) -> impl Ord + Copy + use<> {
        let (distance, reach) = (centre.leading() ^ chunk.leading(), self.reach());
        let beyond = (distance > reach).then(|| (u128::from(distance) << 64) / weight(reach));
        (beyond, centre.distance(chunk))
    }

    /// The part of its section `prefix` that an adult with this radius covers, from 0 to 1.
    pub fn part_of(self, prefix: Prefix) -> f64 {
        (self.reach() as f64 / span(prefix) as f64).min(1.0)
    }

    /// Whether a member of the section `prefix` with this radius covers all of it.
    pub fn spans(self, prefix: Prefix) -> bool {
        self.reach() >= span(prefix)
    }

    /// The leading 64 bits of the addresses that it covers around `centre`. In XOR distance those
    /// are not one range, but one for each bit that is set in the first distance beyond its reach.
    fn ranges(self, centre: Address) -> impl Iterator<Item = RangeInclusive<u128>> {
        let (centre, beyond) = (u128::from(centre.leading()), u128::from(self.reach()) + 1);
        (beyond.trailing_zeros()..=beyond.ilog2()).filter(move |bit| beyond >> bit & 1 == 1).map(
            move |bit| {
                let first = ((centre ^ beyond) >> bit ^ 1) << bit;
                first..=first + (1 << bit) - 1
            },
        )
    }
}

/// A radius that covers more is greater.
impl Ord for Radius {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        other.0.cmp(&self.0)
    }
}

impl PartialOrd for Radius {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// The square of a radius, from the leading 32 bits of its `reach`. With the radius itself, a small
/// disk would get several times its own share wherever the larger ones are far from covering.
pub(crate) fn weight(reach: u64) -> u128 {
    (u128::from(reach >> 32) + 1).pow(2)
}

/// The greatest distance within `prefix`.
fn span(prefix: Prefix) -> u64 {
    prefix.first().leading() ^ prefix.last().leading()
}

/// How many adults cover each address.
pub(crate) struct Coverage {
    /// The first point of each range that some adult covers, sorted.
    starts: Vec<u128>,
    /// The first point after each, sorted.
    ends: Vec<u128>,
}

impl Coverage {
    pub fn new(adults: impl Iterator<Item = (Address, Radius)>) -> Self {
        let ranges = adults.flat_map(|(address, radius)| radius.ranges(address));
        let (mut starts, mut ends): (Vec<_>, Vec<_>) =
            ranges.map(|it| (*it.start(), it.end() + 1)).unzip();
        starts.sort_unstable();
        ends.sort_unstable();
        Self { starts, ends }
    }

    /// That of the address under `prefix` that the fewest cover.
    pub fn least_under(&self, prefix: Prefix) -> usize {
        let all = prefix.first().leading().into()..=prefix.last().leading().into();
        self.least(&[*all.start()], |point| all.contains(&point)).unwrap_or(0)
    }

    /// The same among the addresses of `prefix` that an adult at `centre` gives up if it shrinks
    /// `from` one radius `to` another. None if it gives up nothing there.
    pub fn least_given_up(
        &self,
        prefix: Prefix,
        centre: Address,
        from: Radius,
        to: Radius,
    ) -> Option<usize> {
        let starts = from.ranges(centre).map(|range| *range.start());
        let ends = to.ranges(centre).map(|range| range.end() + 1);
        let edges = Vec::from_iter(starts.chain(ends).chain([prefix.first().leading().into()]));
        let distances = u128::from(to.reach()) + 1..=from.reach().min(span(prefix)).into();
        self.least(&edges, |point| distances.contains(&(point ^ u128::from(centre.leading()))))
    }

    /// The coverage falls only where a range has ended. So its least value in an area is at one of
    /// those points, or at one of the `edges` where the area begins.
    fn least(&self, edges: &[u128], area: impl Fn(u128) -> bool) -> Option<usize> {
        let points = self.ends.iter().chain(edges).copied();
        let passed = |sorted: &[u128], point| sorted.partition_point(|at| *at <= point);
        let coverage = |point| passed(&self.starts, point) - passed(&self.ends, point);
        points.filter(|point| area(*point)).map(coverage).min()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_step_covers_less_and_sixteen_cover_half(steps in 0..900u16) {
            let radius = Radius(steps);
            prop_assert!(radius.smaller() < radius && radius.smaller().reach() < radius.reach());
            prop_assert_eq!(Radius(steps + 16).reach(), radius.reach() / 2);
        }

        #[test]
        fn the_least_coverage_is_that_of_the_least_covered_address(
            adults in vec((any::<[u8; 32]>(), 0..64u16), 0..30), depth in 0..3u8,
            from in 0..48u16, steps in 1..16u16,
        ) {
            // These radii all end on a multiple of 2^56, so the first byte decides.
            let adults = Vec::from_iter(adults.iter().map(|(a, r)| (Address(*a), Radius(*r))));
            let prefix = Prefix::of(&Address([0x55; 32]), depth);
            let points = (0..=255).map(|byte| Address([byte; 32])).filter(|p| prefix.covers(p));
            let coverage = |p: Address| adults.iter().filter(|(a, r)| r.covers(a, &p)).count();
            let all = Coverage::new(adults.iter().copied());
            prop_assert_eq!(Some(all.least_under(prefix)), points.clone().map(coverage).min());

            let (centre, from, to) = (Address([0x55; 32]), Radius(from), Radius(from + steps));
            let given_up = points.filter(|p| from.covers(&centre, p) && !to.covers(&centre, p));
            prop_assert_eq!(all.least_given_up(prefix, centre, from, to), given_up.map(coverage).min());
        }
    }
}
