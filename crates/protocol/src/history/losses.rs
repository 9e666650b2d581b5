//! Where a section may have lost every copy of a saved chunk, and so must not deny one.
//!
//! An adult that is removed, demoted or banned leaves a *vacancy*. That stays open until a quorum
//! has found it [mended](super::Finding::Mended), which is the end of its repair window. An adult
//! that leaves by its own wish has handed its chunks over, and leaves none.
//!
//! A promoted adult is a *novice* until it [vouches](super::Wish::Vouch) for its place, as it may
//! have missed the last writes before its promotion. One that has returned also vouches that what
//! it brought is with its holders. Only that closes its own vacancy, and ends its absence.
//!
//! Of a chunk's five holders, vacancies included, at most one is neither and lacks it. So with two
//! such the chunk is here. Where there are fewer, and four vacancies are open that may have given the
//! receipts, nobody who is left need ever have heard of it. That range becomes a *blind spot*. No
//! time and no number of entries ends it, only the return of all but three of those who are absent.
//!
//! A re-founding that a whole quorum of elders has missed makes all of its section a blind spot.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Generation;
use crate::network::{HOLDERS, RECEIPTS};
use crate::{Address, Prefix, PublicKey};

/// A blind spot is rounded up to whole 256ths of its section, which bounds their number.
const FINEST_BITS: u8 = 8;

/// An adult's place, from its failure until others have its chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vacancy {
    /// The node key, which is lost if the disk is.
    pub key: PublicKey,
    /// The generation that had made it an adult.
    pub promoted: Generation,
    /// The generation that opened it.
    pub since: Generation,
}

/// A section's open vacancies, its novices and its blind spots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// By the address of the adult that failed.
    pub vacancies: BTreeMap<Address, Vacancy>,
    /// The adults that have yet to vouch.
    pub novices: BTreeSet<Address>,
    /// Each with the keys of those who may have its chunks, and are absent.
    pub blind_spots: BTreeMap<Prefix, BTreeSet<PublicKey>>,
}

/// An adult or a vacancy, and whether it is in doubt.
type Place = (Address, bool);

impl Losses {
    /// Whether the members cannot know that `chunk` does not exist.
    pub fn may_hide(&self, chunk: &Address) -> bool {
        self.blind_spots.keys().any(|spot| spot.covers(chunk))
    }

    /// Whether a blind spot waits for the node with `key`.
    pub fn awaits(&self, key: &PublicKey) -> bool {
        self.blind_spots.values().any(|absent| absent.contains(key))
    }

    /// Whether the node with `key` may have chunks that nobody else has.
    pub fn misses(&self, key: &PublicKey) -> bool {
        self.awaits(key) || self.vacancies.values().any(|vacancy| vacancy.key == *key)
    }

    /// Opens the `failed` adults' vacancies in the section `prefix`, where `adults` remain.
    pub(super) fn open(
        &mut self,
        prefix: Prefix,
        adults: &BTreeSet<Address>,
        failed: BTreeMap<Address, Vacancy>,
    ) {
        self.novices.retain(|novice| adults.contains(novice));
        if failed.is_empty() {
            return;
        }
        for (address, vacancy) in failed {
            // One that is still open keeps its key and its age: a successor may have had nothing.
            self.vacancies.entry(address).or_insert(vacancy).since = vacancy.since;
        }
        if self.vacancies.len() >= RECEIPTS {
            let present = adults.iter().map(|adult| (*adult, self.novices.contains(adult)));
            let absent = self.vacancies.keys().map(|address| (*address, true));
            let places: BTreeMap<_, _> = present.chain(absent).collect();
            self.search(prefix, FINEST_BITS, &[], &Vec::from_iter(places));
        }
    }

    /// Records the blind spots under `prefix`. All of it has the `holders`, and takes its other
    /// holders from the `rest`.
    fn search(&mut self, prefix: Prefix, bits: u8, holders: &[Place], rest: &[Place]) {
        let doubtful = |places: &[Place]| places.iter().filter(|place| place.1).count();
        let (certain, possible, seats) =
            (doubtful(holders), doubtful(rest), HOLDERS - holders.len());
        if certain + possible.min(seats) < RECEIPTS {
            return;
        }
        let is_open = bits > 0 && rest.len() > seats && certain < RECEIPTS && possible < rest.len();
        let Some(halves) = prefix.children().filter(|_| is_open) else {
            let absent = self.vacancies.values().map(|vacancy| vacancy.key);
            return self.blind_spots.entry(prefix).or_default().extend(absent);
        };
        for half in halves {
            let sides = |p: &&Place| p.0.bit(prefix.depth()) == half.first().bit(prefix.depth());
            let (near, far): (Vec<Place>, Vec<Place>) = rest.iter().partition(sides);
            if near.len() >= seats {
                self.search(half, bits - 1, holders, &near);
            } else {
                self.search(half, bits - 1, &[holders, &near].concat(), &far);
            }
        }
    }

    /// The novice at `address` has vouched.
    pub(super) fn vouch(&mut self, address: &Address, key: &PublicKey) {
        self.novices.remove(address);
        self.vacancies.retain(|_, vacancy| vacancy.key != *key);
        self.blind_spots.retain(|_, absent| {
            absent.remove(key);
            absent.len() >= RECEIPTS
        });
    }

    /// Keeps what concerns one child of a split. A vacancy in the other may have had its chunks.
    pub(super) fn restrict(&mut self, prefix: Prefix) {
        self.novices.retain(|address| prefix.covers(address));
        self.blind_spots.retain(|spot, _| spot.overlaps(prefix));
    }

    /// Adds those of the other side of a merge.
    pub(super) fn absorb(&mut self, other: &Self) {
        for (address, vacancy) in &other.vacancies {
            let own = self.vacancies.entry(*address).or_insert(*vacancy);
            own.since = own.since.max(vacancy.since);
        }
        self.novices.extend(&other.novices);
        for (spot, absent) in &other.blind_spots {
            self.blind_spots.entry(*spot).or_default().extend(absent);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_blind_spot_is_where_four_holders_are_absent_or_novices_until_the_absent_return(
            nodes in vec((any::<u8>(), any::<(bool, bool)>()), 5..40),
            chunks in vec(any::<[u8; 32]>(), 100),
        ) {
            // They differ within the first byte, so nothing is rounded.
            let nodes: BTreeMap<_, _> = nodes.into_iter().map(|(n, is)| (Address([n; 32]), is)).collect();
            let (gone, left): (BTreeSet<Address>, _) = nodes.keys().partition(|node| nodes[node].0);
            let vacancy = |a: &Address| (*a, Vacancy { key: PublicKey(a.0), promoted: 0, since: 1 });
            let novices = nodes.keys().filter(|node| nodes[node].1).copied().collect();
            let mut losses = Losses { novices, ..Losses::default() };
            losses.open(Prefix::ROOT, &left, gone.iter().map(vacancy).collect());

            for chunk in chunks.into_iter().map(Address) {
                let mut closest: Vec<_> = nodes.iter().collect();
                closest.sort_by_key(|(node, _)| node.distance(&chunk));
                let doubtful = closest.iter().take(HOLDERS).filter(|(_, is)| is.0 || is.1).count();
                prop_assert_eq!(losses.may_hide(&chunk), doubtful.min(gone.len()) >= RECEIPTS);
            }
            nodes.keys().for_each(|node| losses.vouch(node, &PublicKey(node.0)));
            prop_assert_eq!(losses, Losses::default());
        }
    }
}
