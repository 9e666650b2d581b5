//! The map as `status --json` prints it, and who should hold what according to it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use sectionstore_protocol::Hash;
use serde::Deserialize;

/// The adults responsible for each chunk.
pub const HOLDERS: usize = 5;
/// The holders that may fail together without the loss of a saved chunk.
pub const SURVIVABLE: usize = 3;

/// The address of a node or a chunk.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Address([u8; 32]);

impl Address {
    /// The address of a chunk, and so of a file that fits in one.
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// Whether the address starts with these bits, given as `0` and `1`.
    pub fn starts_with(&self, prefix: &str) -> bool {
        let is_one = |index: usize| self.0[index / 8] & (0x80 >> (index % 8)) != 0;
        prefix.bytes().enumerate().all(|(index, bit)| is_one(index) == (bit == b'1'))
    }

    /// Seats go to the adults for which this is lowest, as far as their zones allow.
    pub(crate) fn rank(&self) -> Hash {
        Hash::of("rank", &sectionstore_protocol::Address(self.0))
    }

    fn distance(&self, other: &Self) -> [u8; 32] {
        std::array::from_fn(|index| self.0[index] ^ other.0[index])
    }
}

impl From<sectionstore_protocol::Address> for Address {
    fn from(address: sectionstore_protocol::Address) -> Self {
        Self(address.0)
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(hex: &str) -> Result<Self> {
        let bytes = HEXLOWER.decode(hex.as_bytes())?;
        Ok(Self(bytes.try_into().ok().context("an address has 64 hex digits")?))
    }
}

impl TryFrom<String> for Address {
    type Error = anyhow::Error;

    fn try_from(hex: String) -> Result<Self> {
        hex.parse()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&HEXLOWER.encode(&self.0))
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.8}")
    }
}

/// One section at one generation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Section {
    /// Its bits; empty for the root.
    pub prefix: String,
    /// The number of its last entry.
    pub generation: u64,
    /// The hash of that entry.
    pub hash: String,
    /// Who has a seat. A dead elder keeps its seat until the next handover.
    pub elders: BTreeSet<Address>,
    /// Who stores, elders included.
    pub adults: BTreeSet<Address>,
    /// Who is still fetching its share.
    pub newcomers: BTreeSet<Address>,
    /// The leading hex digits of the greatest distance that an adult covers, if it has a limit.
    #[serde(default)]
    pub radii: BTreeMap<Address, String>,
}

impl Section {
    /// How many of the sitting elders may fail: f.
    pub fn tolerated(&self) -> usize {
        self.elders.len().saturating_sub(1) / 3
    }

    /// The adults whose radius covers `chunk` in XOR order from it, and then the rest, by distance
    /// divided by the square of the radius.
    pub fn closest(&self, chunk: &Address) -> Vec<Address> {
        let mut adults = Vec::from_iter(self.adults.iter().copied());
        adults.sort_by_cached_key(|adult| {
            let distance = adult.distance(chunk);
            let hex =
                |radius: &String| u128::from_str_radix(radius, 16).expect("a radius is in hex");
            let leading = u128::from(u64::from_be_bytes(distance.as_chunks().0[0]));
            let exceeded = self.radii.get(adult).map(hex).filter(|radius| leading > *radius);
            (exceeded.map(|radius| (leading << 64) / ((radius >> 32) + 1).pow(2)), distance)
        });
        adults
    }
}

/// All sections.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Map {
    /// In no promised order.
    pub sections: Vec<Section>,
}

impl Map {
    /// The section that owns `address`.
    pub fn section(&self, address: &Address) -> Option<&Section> {
        self.sections.iter().find(|section| address.starts_with(&section.prefix))
    }

    /// The first `count` adults of its section in the order of `chunk`.
    pub fn closest(&self, chunk: &Address, count: usize) -> Vec<Address> {
        let adults = self.section(chunk).map(|section| section.closest(chunk));
        adults.into_iter().flatten().take(count).collect()
    }

    /// The holders of `chunk`, closest first.
    pub fn holders(&self, chunk: &Address) -> Vec<Address> {
        self.closest(chunk, HOLDERS)
    }

    /// The adults of all sections.
    pub fn adults(&self) -> BTreeSet<Address> {
        self.sections.iter().flat_map(|section| &section.adults).copied().collect()
    }

    /// The elders of all sections.
    pub fn elders(&self) -> BTreeSet<Address> {
        self.sections.iter().flat_map(|section| &section.elders).copied().collect()
    }

    /// The map as it would be if only these adults were left.
    #[must_use]
    pub fn only(mut self, adults: &BTreeSet<Address>) -> Self {
        self.sections.iter_mut().for_each(|section| section.adults.retain(|a| adults.contains(a)));
        self
    }

    /// Whether every address has exactly one owner.
    pub fn tiles(&self) -> bool {
        let owners = |prefix: &str| {
            self.sections.iter().filter(|section| prefix.starts_with(&section.prefix)).count()
        };
        let share = |section: &Section| (1u128 << 64) >> section.prefix.len().min(64);
        self.sections.iter().all(|section| owners(&section.prefix) == 1)
            && self.sections.iter().map(share).sum::<u128>() == 1 << 64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(first: u8) -> Address {
        let mut bytes = [0; 32];
        bytes[0] = first;
        Address(bytes)
    }

    fn map(prefixes: &[&str]) -> Map {
        let section = |prefix: &&str| Section {
            prefix: prefix.to_string(),
            generation: 0,
            hash: String::new(),
            elders: BTreeSet::new(),
            adults: (0..16).map(|i| address(i << 4)).filter(|a| a.starts_with(prefix)).collect(),
            newcomers: BTreeSet::new(),
            radii: BTreeMap::new(),
        };
        Map { sections: prefixes.iter().map(section).collect() }
    }

    #[test]
    fn holders_are_the_closest_by_xor_within_the_section() {
        let holders = map(&["0", "1"]).holders(&address(0x7f));
        assert_eq!(holders, [0x70, 0x60, 0x50, 0x40, 0x30].map(address));
        assert_eq!(map(&["0", "10", "11"]).holders(&address(0x90)).len(), 4);
    }

    #[test]
    fn gaps_and_overlaps_do_not_tile() {
        assert!(map(&[""]).tiles() && map(&["0", "10", "11"]).tiles());
        assert!(!map(&["0", "10"]).tiles() && !map(&["0", "00", "01"]).tiles());
    }
}
