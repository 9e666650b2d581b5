//! Addresses, prefixes and XOR order.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::codec::hex_newtype;

/// A point in the space that chunks and nodes share.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address(pub [u8; 32]);
hex_newtype!(Address);

/// How far apart two addresses are. For one target, no two addresses are equally far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Distance(u128, u128);

impl Address {
    /// The address of a chunk with these bytes.
    pub fn of_chunk(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// The XOR distance to `other`.
    pub fn distance(&self, other: &Self) -> Distance {
        let (a, b) = (self.halves(), other.halves());
        Distance(a.0 ^ b.0, a.1 ^ b.1)
    }

    /// The bit at `index`, counting from the most significant.
    pub fn bit(&self, index: u8) -> bool {
        self.0[usize::from(index / 8)] & (0x80 >> (index % 8)) != 0
    }

    /// This address with the bit at `index` inverted.
    #[must_use]
    pub fn flip(mut self, index: u8) -> Self {
        self.0[usize::from(index / 8)] ^= 0x80 >> (index % 8);
        self
    }

    fn halves(&self) -> (u128, u128) {
        let halves = self.0.as_chunks::<16>().0;
        (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    }

    /// The first 64 bits, which are all that prefixes and radii look at.
    pub(crate) fn leading(&self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks::<8>().0[0])
    }
}

/// The leading bits that a range of addresses shares. Prefixes sort by their first address,
/// and a prefix sorts before its extensions.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u8, u64)", into = "(u8, u64)")]
pub struct Prefix {
    /// Left-aligned, and zero beyond `depth`.
    bits: u64,
    depth: u8,
}

impl Prefix {
    /// The whole address space.
    pub const ROOT: Self = Self { bits: 0, depth: 0 };
    /// The longest prefix. A section this deep would take 2^64 invites to fill.
    pub const MAX_DEPTH: u8 = 64;

    /// The first `depth` bits of `address`, or [`Self::MAX_DEPTH`] if that is fewer.
    pub fn of(address: &Address, depth: u8) -> Self {
        Self { bits: address.leading(), depth: Self::MAX_DEPTH }.truncate(depth)
    }

    /// The number of bits.
    pub fn depth(self) -> u8 {
        self.depth
    }

    /// Whether `address` starts with this prefix.
    pub fn covers(self, address: &Address) -> bool {
        address.leading() & self.mask() == self.bits
    }

    /// Whether `other` is this prefix or an extension of it.
    pub fn contains(self, other: Self) -> bool {
        self.depth <= other.depth && other.bits & self.mask() == self.bits
    }

    /// Whether some address lies in both.
    pub fn overlaps(self, other: Self) -> bool {
        self.contains(other) || other.contains(self)
    }

    /// The first `depth` bits of this prefix, or all of them if it has fewer.
    #[must_use]
    pub fn truncate(self, depth: u8) -> Self {
        let depth = depth.min(self.depth);
        Self { bits: self.bits & Self { bits: 0, depth }.mask(), depth }
    }

    /// The 0-child and the 1-child, unless this prefix is as long as can be.
    pub fn children(self) -> Option<[Self; 2]> {
        let depth = self.depth + 1;
        let bit = 1 << Self::MAX_DEPTH.checked_sub(depth)?;
        Some([Self { bits: self.bits, depth }, Self { bits: self.bits | bit, depth }])
    }

    /// The prefix without its last bit, unless it is the root.
    pub fn parent(self) -> Option<Self> {
        Some(self.truncate(self.depth.checked_sub(1)?))
    }

    /// The parent's other child, unless this is the root.
    pub fn sibling(self) -> Option<Self> {
        self.parent()?.children()?.into_iter().find(|child| *child != self)
    }

    /// Whether the last bit is 1.
    pub fn is_one_child(self) -> bool {
        self.parent().is_some_and(|parent| parent.bits != self.bits)
    }

    /// The lowest address covered.
    pub fn first(self) -> Address {
        padded(self.bits, 0)
    }

    /// The highest address covered.
    pub fn last(self) -> Address {
        padded(self.bits | !self.mask(), 0xff)
    }

    /// All of its addresses.
    pub fn range(self) -> RangeInclusive<Address> {
        self.first()..=self.last()
    }

    fn mask(self) -> u64 {
        !u64::MAX.checked_shr(self.depth.into()).unwrap_or(0)
    }
}

fn padded(leading: u64, fill: u8) -> Address {
    let mut bytes = [fill; 32];
    bytes[..8].copy_from_slice(&leading.to_be_bytes());
    Address(bytes)
}

// Encoded right-aligned, so that a short prefix is a short varint.
impl From<Prefix> for (u8, u64) {
    fn from(prefix: Prefix) -> Self {
        let unused = Prefix::MAX_DEPTH - prefix.depth;
        (prefix.depth, prefix.bits.checked_shr(unused.into()).unwrap_or(0))
    }
}

impl TryFrom<(u8, u64)> for Prefix {
    type Error = &'static str;

    fn try_from((depth, value): (u8, u64)) -> Result<Self, Self::Error> {
        let unused = Self::MAX_DEPTH.checked_sub(depth).ok_or("prefix too long")?;
        let prefix = Self { bits: value.checked_shl(unused.into()).unwrap_or(0), depth };
        (<(u8, u64)>::from(prefix).1 == value).then_some(prefix).ok_or("prefix has stray bits")
    }
}

/// The bits as `0` and `1`; the root is the empty string.
impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let first = self.first();
        let bits: String = (0..self.depth).map(|i| if first.bit(i) { '1' } else { '0' }).collect();
        f.pad(&bits)
    }
}

impl std::str::FromStr for Prefix {
    type Err = &'static str;

    fn from_str(bits: &str) -> Result<Self, Self::Err> {
        bits.chars().try_fold(Self::ROOT, |prefix, bit| {
            let bit = bit.to_digit(2).ok_or("a prefix is made of 0 and 1")?;
            Ok(prefix.children().ok_or("prefix too long")?[bit as usize])
        })
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "/{self}")
    }
}

/// Whether `parts`, in order, cover every address of `whole` exactly once.
pub fn tiles(whole: Prefix, parts: impl IntoIterator<Item = Prefix>) -> bool {
    let mut unmerged: Vec<Prefix> = Vec::new();
    for mut part in parts {
        while let Some(parent) = part.parent().filter(|_| part.is_one_child()) {
            if unmerged.pop_if(|last| Some(*last) == part.sibling()).is_none() {
                break;
            }
            part = parent;
        }
        unmerged.push(part);
    }
    unmerged == [whole]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec;

    proptest! {
        #[test]
        fn children_divide_their_parent(a: [u8; 32], depth in 0..Prefix::MAX_DEPTH) {
            let address = Address(a);
            let parent = Prefix::of(&address, depth);
            let [zero, one] = parent.children().unwrap();
            prop_assert_eq!(one.covers(&address), address.bit(depth));
            prop_assert_ne!(zero.covers(&address), one.covers(&address));
            prop_assert_eq!((zero.first(), one.last()), (parent.first(), parent.last()));
            prop_assert_eq!((zero.sibling(), one.parent()), (Some(one), Some(parent)));
            prop_assert!(one.is_one_child() && !zero.is_one_child() && !zero.overlaps(one));
        }

        #[test]
        fn a_prefix_has_one_encoding(a: [u8; 32], depth in 0..=Prefix::MAX_DEPTH) {
            let prefix = Prefix::of(&Address(a), depth);
            prop_assert_eq!(codec::decode(&codec::encode(&prefix)), Ok(prefix));
        }
    }

    #[test]
    fn malformed_prefixes_are_refused() {
        for bad in [(65, 0), (0, 1), (2, 4)] {
            assert!(Prefix::try_from(bad).is_err());
        }
    }
}
