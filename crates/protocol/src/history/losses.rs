//! Where a section may have lost every copy of a saved chunk, and so must not deny one.
//!
//! The state believes nobody to have a chunk just because the membership has changed. An adult that
//! goes, for whatever reason, leaves a *vacancy*. That stays open until a quorum has found it
//! [mended](super::Finding::Mended), which is the end of its repair window. A promoted adult is a
//! *novice* until it [vouches](super::Wish::Vouch) for its place. Both mean the same: each holder
//! concerned has every chunk that it has heard of, unless the other four have it.
//!
//! Vacancies and novices are *in doubt*. Of the five places closest to a saved chunk, **at most one
//! is not in doubt and lacks it**. A write makes that true. Every change of members only adds doubt,
//! and doubt ends only as above. So unless four are in doubt, which makes a range *thin*, a holder
//! has the chunk.
//!
//! In a thin range, the four that last had it as holders may have been displaced, have left or have
//! failed. A leaver has up to four *heirs*, who may be any adults, so each failure in the section counts
//! as one of them. While fewer than four vacancies are without heirs, some adult has the chunk, and
//! the keepers find it. Otherwise nobody who is left need ever have heard of it, and the range becomes
//! a *blind spot*. No time and no number of entries ends that, only the return of all but three of
//! those who are absent. One that has returned vouches only once all that it brought is with its holders.
//!
//! A re-founding that a whole quorum of elders has missed makes all of its section a blind spot.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Generation, State};
use crate::network::{HOLDERS, RECEIPTS};
use crate::{Address, Prefix, PublicKey};

/// A blind spot is rounded up to whole 256ths of its section, which bounds their number.
const FINEST_BITS: u8 = 8;
/// Blind spots that name more keys than this between them become one. That is 128 KiB, and a state
/// must fit a message: a liar that keeps vacancies open has each later failure named in dozens.
const MAX_NAMED: usize = 4096;

/// An adult's place, from its going until others have its chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vacancy {
    /// The node key, which is lost if the disk is.
    pub key: PublicKey,
    /// The generation that had made it an adult.
    pub promoted: Generation,
    /// The generation that opened it.
    pub since: Generation,
    /// How many adults are sure to have each of its chunks. None are, unless it asked to leave.
    pub heirs: u8,
}

/// A section's open vacancies, its novices and its blind spots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// By the address of the adult that went.
    pub vacancies: BTreeMap<Address, Vacancy>,
    /// The generation that last opened one without heirs.
    pub last_failure: Generation,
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

    /// Whether elders should close the mended vacancies now, and not with the next failure.
    pub fn are_pressing(&self) -> bool {
        self.vacancies.len() >= RECEIPTS && self.last_bequest().is_some()
    }

    /// The generation that opened the latest vacancy with heirs.
    fn last_bequest(&self) -> Option<Generation> {
        self.vacancies.values().filter(|vacancy| vacancy.heirs > 0).map(|v| v.since).max()
    }

    /// Opens the vacancies of those who have `gone` from the section `prefix`, where `adults` remain.
    pub(super) fn open(
        &mut self,
        prefix: Prefix,
        adults: &BTreeSet<Address>,
        gone: BTreeMap<Address, Vacancy>,
    ) {
        self.novices.retain(|novice| adults.contains(novice));
        let (left, failed): (Vec<Vacancy>, Vec<_>) = gone.values().partition(|v| v.heirs > 0);
        self.last_failure = failed.first().map_or(self.last_failure, |vacancy| vacancy.since);
        gone.into_iter().for_each(|(address, vacancy)| self.add(address, vacancy));
        // Each of those who have gone may have been an heir.
        let fewest = left.iter().map(|vacancy| usize::from(vacancy.heirs)).fold(RECEIPTS, Ord::min);
        for Vacancy { heirs, .. } in self.vacancies.values_mut() {
            *heirs = fewest.min(usize::from(*heirs)).saturating_sub(failed.len()) as u8;
        }
        let lost = self.vacancies.values().filter(|vacancy| vacancy.heirs == 0);
        let absent: Vec<_> = lost.map(|vacancy| vacancy.key).collect();
        if !failed.is_empty() && absent.len() >= RECEIPTS {
            for range in self.thin_ranges(prefix, adults) {
                self.blind_spots.entry(range).or_default().extend(&absent);
            }
        }
        if self.blind_spots.values().map(BTreeSet::len).sum::<usize>() > MAX_NAMED {
            let absent = std::mem::take(&mut self.blind_spots).into_values().flatten().collect();
            self.blind_spots.insert(prefix, absent);
        }
    }

    /// One that is still open keeps its key and its age: a successor may have had nothing.
    fn add(&mut self, address: Address, vacancy: Vacancy) {
        let open = self.vacancies.entry(address).or_insert(vacancy);
        (open.since, open.heirs) = (open.since.max(vacancy.since), open.heirs.min(vacancy.heirs));
    }

    fn thin_ranges<'a>(
        &self,
        prefix: Prefix,
        adults: impl IntoIterator<Item = &'a Address>,
    ) -> Vec<Prefix> {
        let present = adults.into_iter().map(|adult| (*adult, self.novices.contains(adult)));
        let absent = self.vacancies.keys().map(|address| (*address, true));
        let places: BTreeMap<_, _> = present.chain(absent).collect();
        thin_under(prefix, FINEST_BITS, &[], &Vec::from_iter(places))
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
        other.vacancies.iter().for_each(|(address, vacancy)| self.add(*address, *vacancy));
        self.last_failure = self.last_failure.max(other.last_failure);
        self.novices.extend(&other.novices);
        for (spot, absent) in &other.blind_spots {
            self.blind_spots.entry(*spot).or_default().extend(absent);
        }
    }
}

impl State {
    /// If a chunk in `range` may be only with the heirs of leavers: when the last of those left.
    pub fn bequeathed(&self, range: Prefix) -> Option<Generation> {
        self.losses.last_bequest().filter(|_| {
            let thin = self.losses.thin_ranges(self.prefix(), self.adults().map(|(a, _)| a));
            thin.into_iter().any(|thin| thin.overlaps(range))
        })
    }
}

/// The thin ranges under `prefix`. All of it has the `holders`, and takes its other holders from
/// the `rest`.
fn thin_under(prefix: Prefix, bits: u8, holders: &[Place], rest: &[Place]) -> Vec<Prefix> {
    let doubtful = |places: &[Place]| places.iter().filter(|place| place.1).count();
    let (certain, possible, seats) = (doubtful(holders), doubtful(rest), HOLDERS - holders.len());
    if certain + possible.min(seats) < RECEIPTS {
        return Vec::new();
    }
    let is_open = bits > 0 && rest.len() > seats && certain < RECEIPTS && possible < rest.len();
    let Some(halves) = prefix.children().filter(|_| is_open) else { return vec![prefix] };
    let search = |half: Prefix| {
        let sides = |p: &&Place| p.0.bit(prefix.depth()) == half.first().bit(prefix.depth());
        let (near, far): (Vec<Place>, Vec<Place>) = rest.iter().partition(sides);
        if near.len() >= seats {
            thin_under(half, bits - 1, holders, &near)
        } else {
            thin_under(half, bits - 1, &[holders, &near].concat(), &far)
        }
    };
    halves.map(search).concat()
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
            let vacancy = |a: &Address| (*a, Vacancy { key: PublicKey(a.0), promoted: 0, since: 1, heirs: 0 });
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
            prop_assert_eq!(Losses { last_failure: 0, ..losses }, Losses::default());
        }
    }

    #[test]
    fn vacancies_that_a_liar_keeps_open_leave_the_state_small_and_hide_no_less() {
        let address = |number: u64| Address(crate::Hash::of("adult", &number).0);
        let (mut losses, mut hidden) = (Losses::default(), BTreeSet::new());
        for since in 0..600 {
            let gone = address(since);
            let vacancy = Vacancy { key: PublicKey(gone.0), promoted: 0, since, heirs: 0 };
            let adults = (since + 1..since + 60).map(address).collect();
            losses.open(Prefix::ROOT, &adults, [(gone, vacancy)].into());
            losses.vacancies.retain(|address, _| address.0[0] % 64 < 24);

            assert!(hidden.iter().all(|chunk| losses.may_hide(chunk)));
            hidden.extend(losses.blind_spots.keys().map(|spot| spot.first()));
            assert!(crate::codec::encoded_len(&losses) < crate::wire::MAX_CONTROL_BYTES / 2);
        }
    }
}
