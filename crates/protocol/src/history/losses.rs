//! Where a section may have lost every copy of a saved chunk, and so must not deny one.
//!
//! An adult that is removed, demoted or banned leaves a *vacancy*. That stays open until a quorum
//! has found it [mended](super::Finding::Mended), which is the end of its repair window. An adult
//! that leaves by its own wish has handed its chunks over, and leaves none.
//!
//! Where four of an address's five holders are open vacancies, they may be the four that gave the
//! receipts, and nobody who is left need ever have heard of the chunk. That range becomes a *blind
//! spot*. No time and no number of entries ends it, only the return of those who are absent.
//!
//! A re-founding that a whole quorum of elders has missed makes all of its section a blind spot.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Generation, Member};
use crate::network::{HOLDERS, RECEIPTS};
use crate::{Address, Prefix, PublicKey};

/// A blind spot is rounded up to whole 256ths of its section, which bounds their number.
const FINEST_BITS: u8 = 8;

/// An adult's place, from its failure until others have its chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vacancy {
    /// The node key, which is lost if the disk is.
    pub key: PublicKey,
    /// The generation that opened it.
    pub since: Generation,
}

/// A section's open vacancies and its blind spots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// By the address of the adult that failed.
    pub vacancies: BTreeMap<Address, Vacancy>,
    /// Each with the keys of its holders that are absent.
    pub blind_spots: BTreeMap<Prefix, BTreeSet<PublicKey>>,
}

/// An adult, or a vacancy with its key.
type Place = (Address, Option<PublicKey>);

impl Losses {
    /// Whether the members cannot know that `chunk` does not exist.
    pub fn may_hide(&self, chunk: &Address) -> bool {
        self.blind_spots.keys().any(|spot| spot.covers(chunk))
    }

    /// Opens the `failed` adults' vacancies in the section `prefix`, where `adults` remain.
    pub(super) fn open(
        &mut self,
        prefix: Prefix,
        adults: &[(Address, Member)],
        failed: BTreeMap<Address, Vacancy>,
    ) {
        if failed.is_empty() {
            return;
        }
        self.vacancies.extend(failed);
        let present = adults.iter().filter(|(address, _)| !self.vacancies.contains_key(address));
        let absent = self.vacancies.iter().map(|(address, vacancy)| (*address, Some(vacancy.key)));
        let places: Vec<_> = present.map(|(address, _)| (*address, None)).chain(absent).collect();
        self.search(prefix, FINEST_BITS, &[], &places);
    }

    /// Records the blind spots under `prefix`. All of it has the `holders`, and takes its other
    /// holders from the `rest`.
    fn search(&mut self, prefix: Prefix, bits: u8, holders: &[Place], rest: &[Place]) {
        let absent = |places: &[Place]| places.iter().filter_map(|p| p.1).collect::<Vec<_>>();
        let (certain, possible, seats) = (absent(holders), absent(rest), HOLDERS - holders.len());
        if certain.len() + possible.len().min(seats) < RECEIPTS {
            return;
        }
        let is_open = bits > 0 && rest.len() > seats && !possible.is_empty();
        let Some(halves) = prefix.children().filter(|_| is_open) else {
            return self
                .blind_spots
                .entry(prefix)
                .or_default()
                .extend([certain, possible].concat());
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

    /// Takes note of those who are among the `adults` again, with their disks. In a blind spot that
    /// counts only if one is among the `copies` keepers of all of it, whom readers ask.
    pub(super) fn welcome(&mut self, adults: &[(Address, Member)], copies: usize) {
        let home = |key: &PublicKey| adults.iter().find(|(_, m)| m.key == *key).map(|(a, _)| a);
        self.vacancies.retain(|_, vacancy| home(&vacancy.key).is_none());
        self.blind_spots.retain(|spot, absent| {
            let distance =
                |a: &Address| Prefix::of(a, spot.depth()).first().distance(&spot.first());
            let keeps = |own| adults.iter().filter(|(a, _)| distance(a) <= distance(own)).count();
            absent.retain(|key| home(key).is_none_or(|own| keeps(own) > copies));
            absent.len() >= RECEIPTS
        });
    }

    /// Keeps what concerns one child of a split.
    pub(super) fn restrict(&mut self, prefix: Prefix) {
        self.vacancies.retain(|address, _| prefix.covers(address));
        self.blind_spots.retain(|spot, _| spot.overlaps(prefix));
    }

    /// Adds those of the other side of a merge.
    pub(super) fn absorb(&mut self, other: &Self) {
        self.vacancies.extend(&other.vacancies);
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
    use crate::Zone;
    use crate::history::Role;

    proptest! {
        #[test]
        fn a_blind_spot_is_where_four_holders_are_absent_until_they_return(
            nodes in vec((any::<u8>(), any::<bool>()), 5..40), chunks in vec(any::<[u8; 32]>(), 100),
        ) {
            // They differ within the first byte, so nothing is rounded.
            let nodes: BTreeMap<_, _> = nodes.into_iter().map(|(n, gone)| ([n; 32], gone)).collect();
            let (role, since, zone) = (Role::Adult, 0, Zone::Unknown);
            let adult = |n: &[u8; 32]| (Address(*n), Member { key: PublicKey(*n), role, since, zone });
            let all: Vec<_> = nodes.keys().map(adult).collect();
            let (gone, left): (Vec<_>, Vec<_>) = all.iter().copied().partition(|(a, _)| nodes[&a.0]);
            let failed = gone.iter().map(|(a, member)| (*a, Vacancy { key: member.key, since }));
            let mut losses = Losses::default();
            losses.open(Prefix::ROOT, &left, failed.collect());

            for chunk in chunks.into_iter().map(Address) {
                let mut closest: Vec<_> = nodes.iter().collect();
                closest.sort_by_key(|(node, _)| Address(**node).distance(&chunk));
                let absent = closest.iter().take(HOLDERS).filter(|(_, gone)| **gone).count();
                prop_assert_eq!(losses.may_hide(&chunk), absent >= RECEIPTS);
            }
            losses.welcome(&all, HOLDERS);
            prop_assert_eq!(losses, Losses::default());
        }
    }
}
