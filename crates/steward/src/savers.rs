//! Who has saved a chunk first, although an undone purge has saved it again under the steward's own grant.
//!
//! A purge notes the stamps in its copy, and the undo moves them into the steward's folder for good.

use std::collections::BTreeSet;

use sectionstore_protocol::{Address, PublicKey};
use serde::{Deserialize, Serialize};

/// Each grant, with the chunks that bore its stamp.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FirstSavers(Vec<(PublicKey, BTreeSet<Address>)>);

impl FirstSavers {
    /// Notes that these `chunks` bore the stamp of `grant`.
    pub fn add(&mut self, grant: PublicKey, chunks: impl IntoIterator<Item = Address>) {
        match self.0.iter_mut().find(|it| it.0 == grant) {
            Some((_, known)) => known.extend(chunks),
            None => self.0.push((grant, chunks.into_iter().collect())),
        }
    }

    /// Adds what `other` knows of these `chunks`.
    pub fn take(&mut self, other: &Self, chunks: &BTreeSet<Address>) {
        other.0.iter().for_each(|(grant, its)| self.add(*grant, its & chunks));
        self.0.retain(|it| !it.1.is_empty());
    }

    fn of(&self, chunk: &Address) -> impl Iterator<Item = PublicKey> {
        self.0.iter().filter(|it| it.1.contains(chunk)).map(|it| it.0)
    }

    /// Who has saved `chunk` first, if its keepers have `shown` these stamps. One of the `stewards` own grants says
    /// nothing by itself, so the answer may be nobody.
    pub fn behind(
        &self,
        chunk: &Address,
        mut shown: BTreeSet<PublicKey>,
        stewards: &[PublicKey],
    ) -> BTreeSet<PublicKey> {
        if shown.extract_if(.., |grant| stewards.contains(grant)).count() > 0 {
            shown.extend(self.of(chunk));
        }
        shown
    }

    /// Whether `chunk` bore the stamp of `grant`, and no other.
    pub fn was_only_by(&self, chunk: &Address, grant: PublicKey) -> bool {
        self.of(chunk).eq([grant])
    }
}

#[test]
fn the_stewards_stamp_stands_for_the_noted_ones_and_otherwise_for_nobody() {
    let [steward, ada, bob] = [0, 1, 2].map(|it| PublicKey([it; 32]));
    let [letter, other] = [1, 2].map(|it| Address([it; 32]));
    let (mut copied, mut folder) = (FirstSavers::default(), FirstSavers::default());
    copied.add(ada, [letter, other]);
    folder.take(&copied, &[letter].into());
    assert_eq!(folder.behind(&letter, [steward].into(), &[steward]), [ada].into());
    assert_eq!(folder.behind(&letter, [steward, bob].into(), &[steward]), [ada, bob].into());
    assert_eq!(folder.behind(&letter, [bob].into(), &[steward]), [bob].into());
    assert_eq!(folder.behind(&other, [steward].into(), &[steward]), [].into());
    assert!(folder.was_only_by(&letter, ada) && !folder.was_only_by(&other, ada));
}
