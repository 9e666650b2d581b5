//! The index of a folder that has the copies of purged chunks: which purge has each, and what that has named.
//!
//! It stands by itself, so that any copy of the steward's folder can undo a purge. A chunk enters it before its file
//! is written, and leaves it after its file is deleted. So no file is ever there that the index lacks.

use std::collections::{BTreeSet, HashSet};

use sectionstore_client::Root;
use sectionstore_client::cover::Place;
use sectionstore_protocol::{Address, Hash};
use serde::{Deserialize, Serialize};

use crate::savers::FirstSavers;
use crate::withdrawal::Withdrawal;

/// A copy takes so many shared chunks, or as many as are deleted. A stranger's folder may list a whole collection.
const MOST_SHARED: usize = 1024;

/// The purges of one network.
#[derive(Clone, Serialize, Deserialize)]
pub struct Index {
    /// Its id.
    pub network: Hash,
    /// One for each withdrawal.
    pub purges: Vec<Purge>,
}

/// All purges of one withdrawal.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Purge {
    /// Drawn by the first. It tells a copy that has moved from a second one. Releases up to 0.6.0 have drawn none.
    #[serde(default)]
    pub id: u64,
    /// As the last has left it.
    pub withdrawal: Withdrawal,
    /// The paths that spared nothing from them, also those of the withdrawals that were purged together with it.
    pub places: Vec<Place>,
    /// The chunks that they have copied, to have them deleted.
    pub chunks: BTreeSet<Address>,
    /// Those that they have copied too, so that the copy opens by itself. The nodes were to keep them.
    #[serde(default)]
    pub shared: BTreeSet<Address>,
    /// Who had saved the chunks that were deleted.
    #[serde(default)]
    pub savers: FirstSavers,
}

/// Copies of the steward's folder can give one number to two withdrawals.
#[derive(Debug, thiserror::Error)]
#[error("it has the copy of another withdrawal {0} ({1}): name another folder with --copy")]
pub struct NumberTaken(u64, String);

impl Purge {
    /// The copy for a purge that deletes these `chunks` of a `withdrawal`. It has all that the withdrawal relies on
    /// too, or else none of that. The chunks that are `purged` already cannot be read.
    pub fn new(
        withdrawal: Withdrawal,
        chunks: BTreeSet<Address>,
        purged: &BTreeSet<Address>,
    ) -> Self {
        let shared = &(&withdrawal.relies_on - &chunks) - purged;
        let fits = shared.len() <= chunks.len().max(MOST_SHARED);
        let shared = if fits { shared } else { BTreeSet::new() };
        Self { withdrawal, chunks, shared, ..Self::default() }
    }

    /// Those of which it may have a file.
    pub fn files(&self) -> impl Iterator<Item = Address> {
        self.chunks.union(&self.shared).copied()
    }

    /// The paths that may lack its chunks for good: those that were named, and what is `given_up`. Later versions keep
    /// the entry of a purged file until it is removed, and are no reason to keep its copy.
    pub fn forgotten_places(&self, given_up: &[Root]) -> Vec<Place> {
        let later = self.places.iter().cloned().map(|place| match place {
            Place::Unchanged(name, numbers, path, link) => {
                Place::Unchanged(name, *numbers.start()..=u64::MAX, path, link)
            }
            other => other,
        });
        let given_up = given_up.iter().cloned().map(|root| match root {
            Root::Link(link) => Place::Record(link, String::new()),
            Root::Name(name, number) => {
                Place::Versions(name, number.map_or(1..=u64::MAX, |it| it..=it), String::new())
            }
        });
        later.chain(given_up).collect()
    }
}

impl Index {
    /// Notes a `new` purge, beside any earlier one of the same withdrawal.
    pub fn add(&mut self, new: Purge) -> Result<(), NumberTaken> {
        let number = new.withdrawal.number;
        match self.purges.iter_mut().find(|it| it.withdrawal.number == number) {
            None => self.purges.push(new),
            Some(old) if old.withdrawal.is_same(&new.withdrawal) => {
                old.withdrawal = new.withdrawal;
                let known = HashSet::<Place>::from_iter(old.places.iter().cloned());
                old.places.extend(new.places.into_iter().filter(|it| !known.contains(it)));
                old.savers.take(&new.savers, &new.chunks);
                old.chunks.extend(new.chunks);
                old.shared.extend(new.shared);
            }
            Some(other) => return Err(NumberTaken(number, other.withdrawal.what.clone())),
        }
        Ok(())
    }

    /// The same without the purges of these withdrawals.
    pub fn without(&self, numbers: &[u64]) -> Self {
        let stay = self.purges.iter().filter(|it| !numbers.contains(&it.withdrawal.number));
        Self { network: self.network, purges: stay.cloned().collect() }
    }

    /// The chunks whose files are to be deleted if `next` takes its place.
    pub fn unneeded_by(&self, next: &Self) -> BTreeSet<Address> {
        let all = |of: &Self| BTreeSet::from_iter(of.purges.iter().flat_map(Purge::files));
        &all(self) - &all(next)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn in_random_histories_the_files_are_those_of_the_purges_that_are_not_forgotten() {
        for seed in 0..500 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut index = Index { network: Hash([0; 32]), purges: Vec::new() };
            let (mut files, mut model) = (BTreeSet::new(), BTreeMap::<_, (u8, BTreeSet<_>)>::new());
            for _ in 0..40 {
                let (number, folder) = (rng.u64(1..5), rng.u8(..2));
                if rng.u8(..3) == 0 {
                    let next = index.without(&[number]);
                    (files, index) = (&files - &index.unneeded_by(&next), next);
                    model.remove(&number);
                } else {
                    let chunks = BTreeSet::from_iter((0..3).map(|_| Address([rng.u8(..12); 32])));
                    let withdrawal =
                        Withdrawal { number, what: folder.to_string(), ..<_>::default() };
                    let new = Purge { withdrawal, chunks: chunks.clone(), ..<_>::default() };
                    let (first, known) = model.entry(number).or_insert((folder, BTreeSet::new()));
                    assert_eq!(index.add(new).is_ok(), *first == folder, "seed {seed}");
                    if *first == folder {
                        known.extend(&chunks);
                        files.extend(chunks);
                    }
                }
                let expected = BTreeSet::from_iter(model.values().flat_map(|it| &it.1).copied());
                assert_eq!(files, expected, "seed {seed}");
            }
        }
    }
}
