//! What the steward's folder knows of the purges' copies, wherever they lie.
//!
//! A copy stays in the catalog until it is forgotten, also while its disk is away and after its withdrawal is undone.
//! Later purges leave what it relies on. Commands find a copy only here, and never by its number in a copy's own
//! [index](crate::copies): a folder that has come from a backup may have given that number again.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use sectionstore_protocol::Address;
use serde::{Deserialize, Serialize};

use crate::copies::{Index, Purge};
use crate::withdrawal::Withdrawal;

/// The copies, the latest last.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Catalog(Vec<Entry>);

/// The copy of one withdrawal in one folder.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Entry {
    /// Under the number that this steward's folder has for it. It has the copied chunks as purged, and none withdrawn.
    pub withdrawal: Withdrawal,
    /// See [`Purge::shared`].
    shared: BTreeSet<Address>,
    /// See [`Purge::id`].
    id: u64,
    /// Its number in the copy's index.
    pub filed_as: u64,
    /// Where it was last seen, as text.
    pub folder: String,
    /// Whether this steward's folder may once have given its number to another withdrawal, which is off the record.
    pub is_doubtful: bool,
    /// That folder, if this command has found it there.
    #[serde(skip)]
    pub at_hand: Option<PathBuf>,
}

/// Why a command cannot go on with the copy of a withdrawal.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum NoCopy {
    #[error(
        "this steward's folder has no copy of withdrawal {0}: if one was made elsewhere, name its folder with --copy"
    )]
    Unknown(u64),
    #[error(
        "the copy of withdrawal {0} is not in {1:?} now: bring it back, or name its folder with --copy. If it is gone \
         for good, say so with `steward purge --forget {0} --no-copy`"
    )]
    Away(u64, String),
    #[error(
        "{1:?} has no copy of withdrawal {0}: `steward withdraw --list` says where the copies are"
    )]
    NotThere(u64, String),
    #[error(
        "the withdrawal {0} in {1:?} is {2}, which has the number {3} in this steward's folder: give that number if you \
         mean it"
    )]
    Renumbered(u64, String, String, u64),
    #[error(
        "{1:?} has a copy of {2} as withdrawal {0}, and this steward's folder cannot tell whether that is its own \
         withdrawal {0}: if you mean it, name its folder with --copy"
    )]
    Doubtful(u64, String, String),
}

impl Entry {
    /// Whether it stands for this `purge`, in any folder.
    pub fn is(&self, purge: &Purge) -> bool {
        (self.id, self.filed_as) == (purge.id, purge.withdrawal.number)
            && self.withdrawal.is_same(&purge.withdrawal)
    }

    /// Whether it has the bytes of any of these `chunks`.
    pub fn has_any(&self, chunks: &BTreeSet<Address>) -> bool {
        !self.withdrawal.purged.is_disjoint(chunks) || !self.shared.is_disjoint(chunks)
    }

    /// What it is given may be an older backup of the copy.
    fn update(&mut self, folder: &Path, purge: &Purge) {
        self.withdrawal.purged.extend(&purge.chunks);
        self.withdrawal.relies_on.extend(&purge.withdrawal.relies_on);
        self.shared.extend(&purge.shared);
        (self.folder, self.at_hand) = (folder.to_string_lossy().into(), Some(folder.into()));
    }
}

/// Of a withdrawal, what says which it is.
fn named(of: &Withdrawal, number: u64) -> Withdrawal {
    Withdrawal { number, what: of.what.clone(), place: of.place.clone(), ..Withdrawal::default() }
}

impl Catalog {
    /// All copies.
    pub fn entries(&self) -> &[Entry] {
        &self.0
    }

    /// Takes over what releases up to 0.6.0 have noted in the `withdrawal` itself.
    pub fn take_over(&mut self, withdrawal: &mut Withdrawal) {
        let relies_on = std::mem::take(&mut withdrawal.relies_on);
        let Some(folder) = withdrawal.copy.take() else { return };
        let (filed_as, purged) = (withdrawal.number, withdrawal.purged.clone());
        self.0.push(Entry {
            withdrawal: Withdrawal { purged, relies_on, ..named(withdrawal, filed_as) },
            filed_as,
            folder: folder.to_string_lossy().into(),
            ..Entry::default()
        });
    }

    /// Follows the folders that are `at_hand`, which must include each of its own that is. The steward's folder has
    /// these `withdrawals`, and has `numbered` so many. A copy keeps its number unless another withdrawal has that.
    pub fn learn(
        &mut self,
        at_hand: &[(PathBuf, Index)],
        withdrawals: &[&Withdrawal],
        numbered: &mut u64,
    ) {
        self.0.iter_mut().for_each(|entry| entry.at_hand = None);
        let seen = at_hand.iter().flat_map(|(dir, it)| it.purges.iter().map(move |it| (dir, it)));
        let (mut seen, before) = (Vec::from_iter(seen), *numbered);
        *numbered = seen.iter().map(|it| it.1.withdrawal.number).fold(before, u64::max);
        // First those that are where they were, and then those that have moved.
        for has_moved in [false, true] {
            seen.retain(|(folder, purge)| {
                let mut entries =
                    self.0.iter_mut().filter(|it| it.at_hand.is_none() && it.is(purge));
                let entry = entries.find(|it| has_moved || it.folder == folder.to_string_lossy());
                entry.map(|entry| entry.update(folder, purge)).is_none()
            });
        }
        for (folder, purge @ Purge { withdrawal: theirs, id, .. }) in seen {
            let known = withdrawals.iter().copied().chain(self.0.iter().map(|it| &it.withdrawal));
            let holder = known.clone().find(|it| it.number == theirs.number);
            let number = match holder.is_none_or(|it| it.is_same(theirs)) {
                true => Some(theirs.number),
                false => known.clone().find(|it| it.is_same(theirs)).map(|it| it.number),
            };
            let number = number.unwrap_or_else(|| {
                *numbered += 1;
                *numbered
            });
            let is_doubtful = number <= before && self.of(number).all(|it| it.is_doubtful);
            let (withdrawal, filed_as) = (named(theirs, number), theirs.number);
            let mut entry =
                Entry { withdrawal, id: *id, filed_as, is_doubtful, ..Entry::default() };
            entry.update(folder, purge);
            self.0.push(entry);
        }
        for Entry { withdrawal, is_doubtful, .. } in &mut self.0 {
            *is_doubtful &= withdrawals.iter().all(|it| it.number != withdrawal.number);
        }
    }

    /// The copies of the withdrawal with this `number`, the latest first.
    pub fn of(&self, number: u64) -> impl Iterator<Item = &Entry> + Clone {
        self.0.iter().rev().filter(move |it| it.withdrawal.number == number)
    }

    /// The folder that has the copies of the withdrawals with these `numbers`, and those copies. A person may have
    /// `named` it. That is needed to delete one that is doubtful, if the command `is_final`.
    pub fn find<'a>(
        &'a self,
        numbers: &[u64],
        named: Option<&'a Path>,
        is_final: bool,
    ) -> Result<(&'a Path, Vec<&'a Entry>), NoCopy> {
        let first = numbers.first().copied().unwrap_or_default();
        let is_in = |entry: &Entry, folder| entry.at_hand.as_deref() == Some(folder);
        let mut folders = self.of(first).filter_map(|it| it.at_hand.as_deref());
        let has_all =
            |folder: &&'a Path| numbers.iter().all(|it| self.of(*it).any(|it| is_in(it, *folder)));
        let folder = named.or(folders.clone().find(has_all)).or(folders.next());
        let folder = folder.ok_or_else(|| match self.of(first).next() {
            Some(away) => NoCopy::Away(first, away.folder.clone()),
            None => NoCopy::Unknown(first),
        })?;
        let (text, mut found) = (folder.to_string_lossy().into_owned(), Vec::new());
        for &number in numbers {
            let these = Vec::from_iter(self.of(number).filter(|it| is_in(it, folder)));
            if let Some(it) = these.iter().find(|it| it.is_doubtful && is_final && named.is_none())
            {
                return Err(NoCopy::Doubtful(number, text, it.withdrawal.what.clone()));
            } else if these.is_empty() {
                let other = self.0.iter().find(|it| is_in(it, folder) && it.filed_as == number);
                return Err(match other.map(|it| &it.withdrawal) {
                    Some(it) => NoCopy::Renumbered(number, text, it.what.clone(), it.number),
                    None => NoCopy::NotThere(number, text),
                });
            }
            found.extend(these);
        }
        Ok((folder, found))
    }

    /// The same without the copies of these withdrawals in `folder`. With None, without those that are away.
    #[must_use]
    pub fn without(&self, numbers: &[u64], folder: Option<&Path>) -> Self {
        let goes = |it: &&Entry| {
            numbers.contains(&it.withdrawal.number) && it.at_hand.as_deref() == folder
        };
        Self(self.0.iter().filter(|it| !goes(it)).cloned().collect())
    }

    /// The copies whose undo would lack one of the chunks that are `gone` for good, unless a copy here has that. The root's
    /// list has those that are `purged`.
    pub fn broken_by(
        &self,
        gone: &BTreeSet<Address>,
        purged: &BTreeSet<Address>,
    ) -> impl Iterator<Item = &Entry> {
        let mut gone = gone.clone();
        gone.retain(|chunk| self.0.iter().all(|it| !it.withdrawal.purged.contains(chunk)));
        self.0.iter().filter(move |it| !it.withdrawal.needs(purged).is_disjoint(&gone))
    }
}
