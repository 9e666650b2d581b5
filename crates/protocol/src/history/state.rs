//! A section at one generation: who is in it, and who holds what.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    Ancestry, Authority, Certified, Generation, Observation, Outcome, Refounding, Seat, Slot, Term,
};
use crate::names::{Head, Name};
use crate::network::HOLDERS;
use crate::notice::{Epoch, Notices};
use crate::radius::Coverage;
use crate::release::{FIRST_PROTOCOL, PROTOCOL};
use crate::{Address, Hash, Network, Params, Prefix, PublicKey, Radius, Zone};

/// What a member is responsible for. An elder is an adult with a [`Seat`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Serves what it has, but is responsible for nothing until it has fetched what it would keep.
    Newcomer,
    /// Stores.
    Adult,
}

/// One admission of an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its node key.
    pub key: PublicKey,
    /// Its role.
    pub role: Role,
    /// How far from its address it stores, once it is an adult.
    pub radius: Radius,
    /// The generation that last changed its role or its radius.
    pub since: Generation,
    /// Its zone, as recorded at admission.
    pub zone: Zone,
    /// The epoch of the steward's key that invited it.
    pub epoch: Epoch,
}

impl Member {
    /// A member with an unlimited radius.
    pub fn new(key: PublicKey, role: Role, since: Generation, zone: Zone) -> Self {
        Self { key, role, radius: Radius::UNLIMITED, since, zone, epoch: 0 }
    }
}

/// A member that has recently gone. It is remembered so that its old join cannot be replayed, and
/// so that it can still be banned for its votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Departure {
    /// When.
    pub generation: Generation,
    /// Who.
    pub address: Address,
    /// With which node key.
    pub key: PublicKey,
}

/// The tip of a section's history, as far as some party has followed it. It is a hint, signed by nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// The section.
    pub prefix: Prefix,
    /// Its generation.
    pub generation: Generation,
}

impl Tip {
    /// Whether this claims a later generation for some of the addresses of `other`.
    pub fn is_ahead_of(self, other: Self) -> bool {
        self.generation > other.generation && self.prefix.overlaps(other.prefix)
    }
}

/// All that the entries so far have made of a section.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The number of the last entry.
    pub generation: Generation,
    /// The protocol by whose rules the next entry is judged.
    pub protocol: u32,
    /// The sitting elders, and the prefix.
    pub authority: Term,
    /// For each bit of the prefix, the split that made it: that entry's parent, and its own generation.
    pub splits: Vec<(Hash, Generation)>,
    /// The entries that came shortly before.
    pub ancestry: Ancestry,
    /// Newcomers and adults.
    pub members: BTreeMap<Address, Member>,
    /// The departures of the last [`State::JOIN_WINDOW`] generations, at least.
    pub departures: BTreeSet<Departure>,
    /// The earliest generation that a join may name, as departures before it have been forgotten.
    pub forgotten_before: Generation,
    /// Addresses that rank last for a seat, and when they were last found inactive. Entries that only
    /// publish move those dates on.
    pub ranked_last: BTreeMap<Address, Generation>,
    /// Addresses that are never admitted again.
    pub banned: BTreeSet<Address>,
    /// The names that have a version, and whose addresses the section owns.
    pub names: BTreeMap<Name, Head>,
    /// The root's and the steward's, as last adopted. They alone say who is revoked here.
    pub notices: Notices,
    /// If the section has prepared to merge: the length of the prefix at which the merging ends.
    /// Until then it does not split.
    pub prepared_merge: Option<u8>,
    /// Whether its history has ended, and it waits for its sibling to take it over.
    pub sealed: bool,
    /// All the re-foundings behind it.
    pub refoundings: BTreeSet<Refounding>,
}

impl State {
    /// With so many members a section admits no more, until it splits. Its state travels whole. With
    /// the batch that passes this, all the departures that it can remember and all names, that still
    /// fits a message. It is well above what the largest `split_at` needs.
    pub const CROWDED_AT: usize = 1400;
    /// A state that passes this sheds what it can do without. That leaves room for a quorum's longest
    /// reports in the commit that absorbs it, and is more than admissions alone lead to.
    pub const MAX_BYTES: usize = 376 * 1024;
    /// For how many generations a join stays good, and so how long a departure is remembered.
    pub const JOIN_WINDOW: Generation = 32;
    /// For how many generations an address that was found inactive ranks last: about ten days of a
    /// real section. Every home machine is slow some day, so a lasting penalty would leave the seats
    /// to those who can afford never to be. A liar that is tried again costs a few seconds.
    pub const RANKED_LAST_FOR: Generation = 1000;

    /// The addresses that the section owns.
    pub fn prefix(&self) -> Prefix {
        self.authority.prefix
    }

    /// The prefix and generation.
    pub fn tip(&self) -> Tip {
        Tip { prefix: self.prefix(), generation: self.generation }
    }

    /// What a header records of this state.
    pub fn outcome(&self) -> Outcome {
        let state = Hash::of("state", self);
        Outcome { prefix: self.prefix(), authority: self.authority.id(), state }
    }

    /// The adults, elders included, in the order of their addresses.
    pub fn adults(&self) -> impl Iterator<Item = (&Address, &Member)> {
        self.members.iter().filter(|(_, member)| member.role == Role::Adult)
    }

    /// The newcomers that are so because they were demoted.
    pub fn demoted(&self) -> impl Iterator<Item = &Address> {
        let demoted_at = |m: &Member| (m.role == Role::Newcomer).then_some(m.since);
        let is_demoted = move |a, at| self.members.get(a).and_then(demoted_at) == Some(at);
        self.ranked_last
            .iter()
            .filter(move |(a, at)| is_demoted(*a, **at))
            .map(|(address, _)| address)
    }

    /// Whether the member at `address` is an adult.
    pub fn is_adult(&self, address: &Address) -> bool {
        self.members.get(address).is_some_and(|member| member.role == Role::Adult)
    }

    /// The node key of the member at `address`.
    pub fn key_of(&self, address: &Address) -> Option<PublicKey> {
        self.members.get(address).map(|member| member.key)
    }

    /// The member with this node key.
    pub fn member_with(&self, key: &PublicKey) -> Option<(&Address, &Member)> {
        self.members.iter().find(|(_, member)| member.key == *key)
    }

    /// The keys of all members, and of elders that still sit although they are gone.
    pub fn keys(&self) -> BTreeSet<PublicKey> {
        let seated = self.authority.seats.iter().map(|seat| seat.key);
        self.members.values().map(|member| member.key).chain(seated).collect()
    }

    /// Whether `key` is one of [`Self::keys`].
    pub fn knows(&self, key: &PublicKey) -> bool {
        self.authority.has(key) || self.member_with(key).is_some()
    }

    /// Whether the member at `address` has this key.
    pub fn is_member(&self, address: &Address, key: &PublicKey) -> bool {
        self.key_of(address) == Some(*key)
    }

    /// Whether the elder in `seat` is still a member.
    pub fn is_present(&self, seat: &Seat) -> bool {
        self.is_member(&seat.address, &seat.key)
    }

    /// Each adult's address and radius.
    pub fn places(&self) -> impl Iterator<Item = (Address, Radius)> {
        self.adults().map(|(address, member)| (*address, member.radius))
    }

    /// The first `count` adults in **the order of `chunk`**: those whose radius covers it, closest
    /// first, and then the rest, by their distance divided by the square of their radius.
    pub fn closest(&self, chunk: &Address, count: usize) -> Vec<(Address, PublicKey)> {
        let order = |a: &Address, m: &Member| m.radius.order(a, chunk);
        let mut adults: Vec<_> = self.adults().map(|(a, m)| (order(a, m), a, &m.key)).collect();
        if count < adults.len() {
            adults.select_nth_unstable_by_key(count, |(order, ..)| *order);
            adults.truncate(count);
        }
        adults.sort_unstable_by_key(|(order, ..)| *order);
        adults.into_iter().map(|(_, address, key)| (*address, *key)).collect()
    }

    /// How many adults under `prefix` cover the address there that the fewest of them cover.
    pub fn least_coverage(&self, prefix: Prefix) -> usize {
        Coverage::new(self.places().filter(|(adult, _)| prefix.covers(adult))).least_under(prefix)
    }

    /// The copies of each chunk that the section must have room for before it takes more. The
    /// spares' room is what repair has when a third of the adults are off for the night. A young
    /// network plans for fewer, or a single small disk would fill it.
    pub fn planned_copies(&self, params: &Params) -> usize {
        params.copies().min(self.adults().count() / 2).max(HOLDERS)
    }

    /// Whether some address is covered by no more adults than its chunks need. An adult that is
    /// short of room may then be unable to shrink its radius, so it is not at fault if it refuses
    /// publishers.
    pub fn is_tight(&self, params: &Params) -> bool {
        self.least_coverage(self.prefix()) <= self.planned_copies(params)
    }

    /// The first five in the order of `chunk`; fewer than five only in a section without five adults.
    pub fn holders(&self, chunk: &Address) -> Vec<(Address, PublicKey)> {
        self.closest(chunk, HOLDERS)
    }

    /// Whether a client that runs this release can save a chunk in this generation. The rules of
    /// the next protocol may not change who holds a chunk, so it can under those too. It cannot
    /// under later ones.
    pub fn takes_writes(&self) -> bool {
        !self.sealed && self.protocol <= PROTOCOL + 1 && self.adults().nth(HOLDERS - 1).is_some()
    }

    /// The depth to merge up to, if the section is too small and has not prepared to merge yet.
    pub fn due_merge_depth(&self, params: &Params) -> Option<u8> {
        let small = self.adults().count() < params.merge_at.into();
        Some(self.prefix().parent()?.depth()).filter(|_| small && self.prepared_merge.is_none())
    }

    /// Whether both sections came out of the same split at `depth`. A prefix can split, merge and
    /// split again. Without this check, a seal from before that merge could be used again, which
    /// would fork the history.
    pub fn shares_split(&self, other: &Self, depth: u8) -> bool {
        let split = self.splits.get(usize::from(depth));
        self.prefix().truncate(depth) == other.prefix().truncate(depth)
            && split.is_some()
            && split == other.splits.get(usize::from(depth))
    }

    /// Whether `other` is the other child of the split that made this section.
    pub fn is_sibling(&self, other: &Self) -> bool {
        self.prefix().sibling() == Some(other.prefix())
            && self.shares_split(other, self.prefix().depth() - 1)
    }

    /// What the verified section `other` means for merging this one. The caller must still check
    /// that the sibling is alive before it reports [`Observation::SiblingWaits`].
    pub fn merge_observation(&self, other: &Section) -> Option<Observation> {
        let depth = other.prepared_merge.filter(|depth| self.shares_split(other, *depth))?;
        if self.prepared_merge.is_none_or(|own| depth < own) {
            Some(Observation::MergeAsked(depth))
        } else if !self.is_sibling(other) {
            None
        } else if self.prefix().is_one_child() {
            (!self.would_reopen_numbers_in(other)).then_some(Observation::SiblingWaits)
        } else {
            (other.sealed && self.believes_refoundings_of(other))
                .then(|| Observation::SiblingSealed(other.head()))
        }
    }
}

/// A state with the entry that produced it. One that comes from a peer means nothing until the
/// [`Map`](crate::map::Map) has accepted it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    /// The last entry's signed part; none at the genesis.
    pub certified: Option<Arc<Certified>>,
    /// The state after it.
    pub state: Arc<State>,
}

impl Deref for Section {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl Section {
    /// The root section at generation 0, with the founder as its only member.
    pub fn genesis(network: &Network) -> Self {
        let genesis = network.genesis();
        let (address, key, zone) = (network.founder(), genesis.founder, genesis.founder_zone);
        let seats = vec![Seat { address, key }];
        let authority = Authority { prefix: Prefix::ROOT, since: 0, origin: network.id(), seats };
        let state = State {
            generation: 0,
            protocol: FIRST_PROTOCOL,
            authority: authority.into(),
            splits: Vec::new(),
            ancestry: Ancestry::default(),
            members: [(address, Member::new(key, Role::Adult, 0, zone))].into(),
            departures: BTreeSet::new(),
            forgotten_before: 0,
            ranked_last: BTreeMap::new(),
            banned: BTreeSet::new(),
            notices: Notices::default(),
            names: BTreeMap::new(),
            prepared_merge: None,
            sealed: false,
            refoundings: BTreeSet::new(),
        };
        Self { certified: None, state: Arc::new(state) }
    }

    /// The hash of the last entry, or the network's id at the genesis.
    pub fn head(&self) -> Hash {
        self.certified.as_ref().map_or(self.authority.origin, |certified| certified.header.hash())
    }

    /// The slot that the next entry fills. This hashes the header, so keep the result.
    pub fn slot(&self) -> Slot {
        Slot { authority: self.authority.id(), parent: self.head() }
    }

    /// Whether the state is one that the header records. Checks no signature.
    pub fn matches_header(&self) -> bool {
        self.certified.as_ref().is_some_and(|c| c.header.outcomes.contains(&self.outcome()))
    }
}
