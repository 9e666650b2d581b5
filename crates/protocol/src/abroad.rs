//! Copies abroad, which keep every record readable while the home region is dark.
//!
//! The steward's notice lists the zones that are outside the home region. A member is *abroad* if its
//! zone is on the list that its section has adopted. Everyone else is at home, and so is everyone while
//! the list is not at hand. A chunk's **keepers** are the first [`Params::copies`] adults in its order, and
//! also the first [`COPIES_ABROAD`] abroad whose radii cover it.
//!
//! Only keepers are added. No holder, seat or rule for entries depends on who is abroad, so a party that
//! is wrong about the region can cost copies abroad, and nothing else.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::history::State;
use crate::network::HOLDERS;
use crate::notice::Item;
use crate::{Address, Notices, Params, PublicKey, Zone};

/// So many let a reader stripe, and leave one if three lie or sleep. With 80% of the adults at home they
/// cost 1.8 further copies of each chunk.
pub const COPIES_ABROAD: usize = 4;

/// A zone's kind and then its bytes, which sort as zones do.
type ZoneKey = [u8; KEY_BYTES];
const KEY_BYTES: usize = 16;

fn key(zone: Zone) -> ZoneKey {
    let (kind, bytes): (u8, &[u8]) = match &zone {
        Zone::Unknown => (0, &[]),
        Zone::Label(label) => (1, label),
        Zone::V4(block) => (2, block),
        Zone::V6(block) => (3, block),
        Zone::Provider(number) => (4, &number.to_be_bytes()),
    };
    let mut key = [0; KEY_BYTES];
    key[0] = kind;
    key[1..=bytes.len()].copy_from_slice(bytes);
    key
}

/// The item of the steward's list that puts these `zones` abroad. Its ranges must not overlap.
pub fn item(zones: RangeInclusive<Zone>) -> Item {
    let mut item = [0; 32];
    item.copy_from_slice([key(*zones.start()), key(*zones.end())].as_flattened());
    item
}

/// Whether chunks with so many other `copies` have some abroad too. Those are spares, so a network
/// without spares has none.
pub fn goes_with(copies: usize) -> bool {
    copies > HOLDERS
}

/// The members of one section that are abroad, newcomers included.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Abroad(BTreeSet<Address>);

impl Abroad {
    /// Whether `member` is one of them.
    pub fn has(&self, member: &Address) -> bool {
        self.0.contains(member)
    }
}

impl FromIterator<Address> for Abroad {
    fn from_iter<T: IntoIterator<Item = Address>>(members: T) -> Self {
        Self(members.into_iter().collect())
    }
}

impl State {
    /// Whether the section has adopted a notice that names a home region.
    pub fn has_home_region(&self) -> bool {
        !self.notices.steward().abroad.pieces().is_empty()
    }

    /// The members that are abroad, going by the pieces of the adopted list that are `at_hand`.
    pub fn abroad(&self, at_hand: &Notices) -> Abroad {
        if !self.has_home_region() {
            return Abroad::default();
        }
        let is_listed = |zone: Zone| {
            let mut sought = [0xff; 32];
            sought[..KEY_BYTES].copy_from_slice(&key(zone));
            let range = at_hand.floor(&self.notices.steward().abroad, &sought);
            zone != Zone::Unknown && range.is_some_and(|it| key(zone)[..] <= it[KEY_BYTES..])
        };
        self.members.iter().filter(|(_, it)| is_listed(it.zone)).map(|(at, _)| *at).collect()
    }

    /// The adults that keep the copies of `chunk` abroad, in its order. Some may be its holders or spares
    /// anyway. None keeps one beyond its radius, or a few abroad would each owe the whole section's data.
    pub fn keepers_abroad(&self, chunk: &Address, abroad: &Abroad) -> Vec<(Address, PublicKey)> {
        let adults = abroad.0.iter().filter(|at| self.is_adult(at));
        let covering = adults.filter(|at| self.members[at].radius.covers(at, chunk));
        let mut first = Vec::from_iter(covering.map(|at| (*at, self.members[at].key)));
        first.sort_unstable_by_key(|(at, _)| at.distance(chunk));
        first.truncate(COPIES_ABROAD);
        first
    }

    /// All keepers of `chunk`, in its order: the holders, the spares, and then the *far keepers*, which
    /// keep it only because they are abroad.
    pub fn keepers(
        &self,
        chunk: &Address,
        params: &Params,
        abroad: &Abroad,
    ) -> Vec<(Address, PublicKey)> {
        let mut keepers = self.closest(chunk, params.copies());
        if goes_with(params.copies()) {
            let mut far = self.keepers_abroad(chunk, abroad);
            far.retain(|keeper| !keepers.contains(keeper));
            keepers.extend(far);
        }
        keepers
    }
}
