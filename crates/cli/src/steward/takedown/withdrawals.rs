//! The steward's own record of each withdrawal.
//!
//! The notice has only a set of addresses, so that it tells nobody which records were meant. Which paths
//! they stand for, and which of them two withdrawals share, is kept here.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use sectionstore_client::adopt::Seeking;
use sectionstore_client::cover::{Cover, TakedownLine};
use sectionstore_client::{Link, NetworkCover, Root, Sparing};
use sectionstore_protocol::notice::List;
use sectionstore_protocol::{Address, Notices};
use sectionstore_steward::catalog::Catalog;
use sectionstore_steward::copies::Index;
use sectionstore_steward::savers::FirstSavers;
use sectionstore_steward::seals::Change;
use sectionstore_steward::withdrawal::is_served;
pub use sectionstore_steward::withdrawal::{LOST, UNRECORDED, Withdrawal};
use serde::{Deserialize, Serialize};

use super::times::Unnoted;
use crate::console::count;
use crate::secret;
use crate::steward::folder::Steward;

const FILE: &str = "withdrawals.json";
/// How this release's file begins.
const START: &[u8; 11] = br#"{"numbered""#;
const STAYS_UNDONE: &str = "That stays so, until `steward withdraw --again` takes it down.";

#[derive(Default, Serialize, Deserialize)]
pub struct Withdrawals {
    /// The last number that was given. None is used twice.
    ///
    /// Releases up to 0.4.0 call it `last_number`, and stop at a file without that. They must: 0.3.0 cannot read
    /// all versions, and neither knows of `spare`, so their purges would delete what others need.
    #[serde(alias = "last_number")]
    numbered: u64,
    /// The [revision](sectionstore_protocol::notice::StewardNotice::revision) that this record is.
    #[serde(default)]
    pub revision: u64,
    /// Every link that a command has been asked to spare, and that has not been withdrawn by itself since.
    #[serde(default)]
    pub spare: Vec<Link>,
    /// Those of them that the network has a [bookmark](super::spares) of.
    #[serde(default)]
    pub bookmarked: Vec<Link>,
    pub all: Vec<Withdrawal>,
    /// Those that another copy of the folder has undone, or a thief, and the undone parts of others. Only `withdraw --again` signs them.
    #[serde(default)]
    pub set_aside: Vec<Withdrawal>,
    #[serde(default)]
    pub copies: Catalog,
    /// Of the chunks that undone purges have saved again.
    #[serde(default)]
    pub first_savers: FirstSavers,
    #[serde(default)]
    pub unnoted: Unnoted,
}

impl Withdrawals {
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        let cannot = || format!("cannot read {}: put it back from a backup", path.display());
        let mut loaded = match sectionstore_client::text::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Self::default(),
            read => serde_json::from_str(&read.with_context(cannot)?).with_context(cannot)?,
        };
        loaded.take_over_old_spares();
        loaded.all.iter_mut().for_each(|it| loaded.copies.take_over(it));
        // Releases up to 0.4.0 have not noted this.
        for old in loaded.all.iter_mut().filter(|it| it.asked_after == 0) {
            old.asked_after = loaded.numbered;
        }
        Ok(loaded)
    }

    fn take_over_old_spares(&mut self) {
        let mut spared = Vec::new();
        for Withdrawal { spare, number, signed_at, .. } in &mut self.all {
            spared.extend(spare.drain(..).map(|link| (link, *number, *signed_at)));
        }
        self.keep_sparing(&Vec::from_iter(spared.iter().map(|(link, ..)| link.clone())));
        for it in &mut self.all {
            let own =
                Vec::from_iter(spared.iter().filter(|(link, ..)| it.own_link() == Some(link)));
            it.follows_old_spare |= !own.is_empty()
                && own.iter().all(|(_, number, time)| *number < it.number && *time <= it.signed_at);
        }
    }

    /// See [`Catalog::learn`].
    pub fn learn(&mut self, at_hand: &[(PathBuf, Index)]) {
        let known = Vec::from_iter(self.all.iter().chain(&self.set_aside));
        self.copies.learn(at_hand, &known, &mut self.numbered);
    }

    /// What spares from a withdrawal. A link that was spared long ago, and is lost since, must not stand in the way.
    pub fn sparing(&self, nameless: Option<Seeking>) -> Sparing {
        let given_up = self.spare.iter().cloned().map(Root::Link).collect();
        let (links, lost) = (self.spare.clone(), self.lost());
        Sparing { links, nameless, given_up, lost, ..Sparing::default() }
    }

    /// Whether the network, whose notices are `theirs`, knows of a change that this record lacks.
    pub fn is_behind(&self, theirs: &Notices) -> bool {
        self.revision < theirs.steward().revision
    }

    /// The revision of a notice that overrules `theirs`, from a folder that has `own`.
    pub fn revision_over(own: &Notices, theirs: &Notices) -> u64 {
        let is_later = theirs.versions().steward > own.versions().steward;
        match (own.steward().revision, theirs.steward().revision) {
            // An earlier release has signed that, and has not counted what it changed.
            (own, 0) if is_later && has_takedowns(theirs) => own.saturating_add(1),
            (own, theirs) => own.max(theirs),
        }
    }

    /// Signs the steward's notice that makes this record the newest, with the chunks that are `withdrawn`, and any new
    /// [note](super::times) of what they hide.
    pub fn sign(
        &mut self,
        steward: &mut Steward,
        withdrawn: List,
        note: Option<Vec<u8>>,
    ) -> Result<()> {
        self.revision = self.revision.max(steward.notices.steward().revision).saturating_add(1);
        steward.amend(Change::Takedown, |it| {
            (it.withdrawn, it.revision) = (withdrawn, self.revision);
            if let Some(note) = note {
                it.hidden_changes = note;
            }
        })
    }

    /// Whether an earlier release could still take records down from `dir`.
    pub fn is_open_to_old_releases(dir: &Path) -> bool {
        let mut start = [0; START.len()];
        let read = File::open(dir.join(FILE)).and_then(|mut file| file.read_exact(&mut start));
        (read.is_err() || start != *START) && Self::load(dir).is_ok()
    }

    /// Ends that. The caller has the folder's lock.
    pub fn close_to_old_releases(dir: &Path) -> Result<()> {
        if Self::is_open_to_old_releases(dir) { Self::load(dir)?.save(dir) } else { Ok(()) }
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        secret::replace(&dir.join(FILE), &serde_json::to_string(self)?)
    }

    /// A purge is noted here before it is signed, and may have ended in between. What the root's list in
    /// `notices` lacks is then only withdrawn, or the next purge would delete it without a look.
    pub fn without_unsigned_purges(mut self, notices: &Notices) -> Self {
        let is_unsigned =
            |c: &Address| notices.contains(&notices.root().purged, &c.0) == Some(false);
        for Withdrawal { withdrawn, purged, .. } in &mut self.all {
            withdrawn.extend(purged.extract_if(.., is_unsigned));
        }
        self
    }

    /// Gives its index. One that is there already is the same withdrawal, asked for again.
    pub fn add(&mut self, new: Withdrawal) -> usize {
        let is_same = |old: &Withdrawal| old.is_same(&new);
        self.set_aside.retain(|old| !is_same(old));
        let Some(index) = self.all.iter().position(is_same) else {
            self.numbered += 1;
            self.all.push(Withdrawal { number: self.numbered, ..new });
            return self.all.len() - 1;
        };
        self.all[index].withdrawn.extend(new.withdrawn);
        self.all[index].written_by = new.written_by;
        self.all[index].register = new.register;
        self.all[index].listed_until = new.listed_until;
        self.all[index].is_of_newest |= new.is_of_newest;
        self.all[index].is_of_one_version &= new.is_of_one_version;
        // What a person has named ends only by its own number.
        let form_of = &mut self.all[index].form_of;
        if form_of.is_empty() || new.form_of.is_empty() {
            form_of.clear();
        } else {
            form_of.extend(new.form_of);
        }
        index
    }

    /// Gives the index of the withdrawal that is `old`. If that is off the record, it comes back without its chunks,
    /// and under its own number unless another has that.
    pub fn bring_back(&mut self, old: &Withdrawal) -> usize {
        if let Some(index) = self.all.iter().position(|it| it.is_same(old)) {
            return index;
        }
        self.set_aside.retain(|it| !it.is_same(old));
        let is_taken = self.all.iter().chain(&self.set_aside).any(|it| it.number == old.number);
        let number = if is_taken { self.numbered + 1 } else { old.number };
        self.numbered = self.numbered.max(number);
        let ([withdrawn, purged, relies_on], index) = (Default::default(), self.all.len());
        let old = Withdrawal { register: None, form_of: BTreeSet::new(), ..old.clone() };
        self.all.push(Withdrawal { number, withdrawn, purged, copy: None, relies_on, ..old });
        index
    }

    pub fn add_unrecorded(&mut self, withdrawn: BTreeSet<Address>) {
        if !withdrawn.is_empty() {
            self.add(Withdrawal { what: UNRECORDED.into(), withdrawn, ..Withdrawal::default() });
        }
    }

    pub fn index(&self, number: u64) -> Result<usize> {
        self.all.iter().position(|withdrawal| withdrawal.number == number).with_context(|| {
            format!("there is no withdrawal {number}: `steward withdraw --list` shows them")
        })
    }

    /// Only the `new` ones can grow, as the steward is shown no others.
    pub fn lines(&self, new: &[usize]) -> Vec<TakedownLine> {
        self.all.iter().enumerate().map(|(at, it)| it.line(!new.contains(&at))).collect()
    }

    /// The same for a command that ends the `undone`. One that [may have more](Withdrawal::may_have_more) is walked
    /// again, as a purge may have hidden the way to their chunks from it. The caller lets it take no others.
    pub fn lines_after(&self, undone: &[Withdrawal]) -> Vec<TakedownLine> {
        let line = |it: &Withdrawal| {
            let mut line = it.line(!it.is_open());
            for other in undone.iter().filter(|_| it.may_have_more) {
                let is_within = it.contains(other);
                let is_written = |chunk| {
                    it.written_by.is_some_and(|by| self.first_savers.was_only_by(chunk, by))
                };
                let more = other.withdrawn.difference(&it.withdrawn);
                line.known.extend(more.filter(|chunk| is_within || is_written(*chunk)));
            }
            line
        };
        self.all.iter().map(line).collect()
    }

    pub fn keep_sparing(&mut self, links: &[Link]) {
        for link in links {
            if !self.spare.contains(link) {
                self.spare.push(link.clone());
            }
            self.all.iter_mut().for_each(|it| it.follows_old_spare &= it.own_link() != Some(link));
        }
    }

    /// Ends the sparing of what an earlier release has spared, and has then withdrawn as one of the `purged`.
    pub fn end_old_spares(&mut self, purged: &BTreeSet<usize>) {
        for it in purged.iter().map(|at| &self.all[*at]).filter(|it| it.follows_old_spare) {
            self.spare.retain(|link| it.own_link() != Some(link));
        }
    }

    /// Notes that these have just been asked for. One that names a spared link ends the sparing of that.
    pub fn ask_for(&mut self, new: &[usize]) {
        for at in new {
            self.all[*at].asked_after = self.numbered;
            self.spare.retain(|link| self.all[*at].own_link() != Some(link));
        }
    }

    pub fn withdrawn(&self) -> BTreeSet<Address> {
        self.all.iter().flat_map(|it| it.withdrawn.iter().chain(&it.register)).copied().collect()
    }

    /// Names the withdrawals of which nodes serve any chunk, if there are some, and their notices are `theirs`.
    pub fn ended_by(&self, theirs: &Notices) -> Option<String> {
        let ended = self.all.iter().filter(|it| it.is_ended_by(theirs));
        undone_elsewhere(ended).filter(|_| self.is_behind(theirs))
    }

    /// Sets those aside, so that they are not signed again unasked. Gives the warning.
    pub fn follow_undos(&mut self, theirs: &Notices) -> Option<String> {
        let ended = self.ended_by(theirs)?;
        self.set_aside_served(theirs);
        Some(format!("{ended}. {STAYS_UNDONE}"))
    }

    /// Sets aside all that nodes serve, if their notices are `theirs`.
    pub fn set_aside_served(&mut self, theirs: &Notices) {
        let is_over = |it: &mut Withdrawal| it.is_ended_by(theirs) && it.is_wholly_ended_by(theirs);
        self.set_aside.extend(self.all.extract_if(.., is_over));
        for it in self.all.iter_mut().filter(|it| it.is_ended_by(theirs)) {
            let withdrawn = it.withdrawn.extract_if(.., |chunk| is_served(theirs, chunk)).collect();
            self.set_aside.push(Withdrawal { withdrawn, ..it.clone() });
        }
    }

    /// Takes back the withdrawal with this `number` if it is set aside, or else all that are.
    pub fn take_back(&mut self, number: Option<u64>) {
        let back = self.set_aside.extract_if(.., |it| number.is_none_or(|one| one == it.number));
        let back = Vec::from_iter(back);
        // The latest first, as a part may have been set aside before the rest.
        for it in back.into_iter().rev() {
            match self.all.iter_mut().find(|rest| rest.number == it.number) {
                Some(rest) => rest.withdrawn.extend(it.withdrawn),
                None => self.all.push(it),
            }
        }
        self.all.sort_by_key(|it| it.number);
    }

    /// The purged chunks that an undo is bringing back. The steward's list must keep those.
    pub fn returning(&self) -> BTreeSet<Address> {
        self.all.iter().filter(|it| it.is_returning).flat_map(|it| &it.purged).copied().collect()
    }

    pub fn lost(&self) -> BTreeSet<Address> {
        self.all.iter().filter(|it| it.is_lost()).flat_map(|it| &it.withdrawn).copied().collect()
    }

    pub fn purged(&self) -> BTreeSet<Address> {
        self.all.iter().flat_map(|withdrawal| &withdrawal.purged).copied().collect()
    }

    /// Takes what the [lines](Self::lines) cover now. A chunk that is spared now stays withdrawn, or any publisher
    /// could end a withdrawal by listing the file under another name.
    pub fn take(&mut self, found: &NetworkCover) {
        for (withdrawal, outcome) in self.all.iter_mut().zip(&found.cover.lines) {
            if !withdrawal.is_lost() && withdrawal.what != UNRECORDED {
                withdrawal.withdrawn.retain(|chunk| !found.needed.contains(chunk));
            }
            withdrawal.withdrawn.extend(&outcome.covered);
        }
    }

    /// Gives back what others have only because `undone` covered its other paths when they were asked for, such
    /// as the `bagit.txt` of two bags. The chunks `under` it are the candidates. Says what that does to the others.
    pub fn release(
        &mut self,
        undone: &Withdrawal,
        under: &BTreeSet<Address>,
        cover: &Cover,
    ) -> Vec<String> {
        let mut said = Vec::new();
        let has_records = |it: &Withdrawal| it.place.is_some() || it.written_by.is_some();
        for (other, outcome) in self.all.iter_mut().zip(&cover.lines) {
            let shared = &other.withdrawn & under;
            let mut freed = &shared - &BTreeSet::from_iter(outcome.covered.iter().copied());
            let has_relied_on_it = has_records(undone)
                && has_records(other)
                && other.asked_after.max(other.number) >= undone.number;
            // To free its top would end it, and nobody has asked for that.
            if !has_relied_on_it || other.top().iter().any(|top| freed.contains(top)) {
                freed.clear();
            }
            other.withdrawn.retain(|chunk| !freed.contains(chunk));
            let Withdrawal { number, what, .. } = other;
            if !freed.is_empty() {
                let chunks = count(freed.len(), "chunk");
                said.push(format!(
                    "withdrawal {number} ({what}) now spares {chunks} that this record has too."
                ));
            }
            if shared.len() > freed.len() {
                let chunks = count(shared.len() - freed.len(), "chunk");
                said.push(format!(
                    "withdrawal {number} ({what}) keeps {chunks} of this record withdrawn."
                ));
            }
        }
        said
    }
}

fn undone_elsewhere<'a>(all: impl Iterator<Item = &'a Withdrawal>) -> Option<String> {
    let all = Vec::from_iter(all.map(|it| format!("withdrawal {} ({})", it.number, it.what)));
    (!all.is_empty()).then(|| {
        format!(
            "another copy of this folder, or a thief, has undone all or part of {}",
            all.join(", ")
        )
    })
}

fn has_takedowns(notices: &Notices) -> bool {
    [notices.withdrawn(), &notices.root().purged] != [&List::default(); 2]
}

#[cfg(test)]
mod tests {
    use sectionstore_client::testing::Memory;
    use serde_json::json;

    use super::*;

    #[test]
    fn an_old_spare_ends_only_with_the_purge_of_a_later_withdrawal_of_that_link() {
        let (dir, link) =
            (tempfile::tempdir().unwrap(), Memory::new(4096).save_repetitive(&[1, 3]));
        // Each withdrawal has the second at which it was last signed, and its path in the link unless it spares that.
        let upgraded = |all: [(u64, Option<&str>); 2]| {
            let old = (1..).zip(all).map(|(number, (time, path))| {
                json!({
                    "number": number, "what": link.to_string(), "withdrawn": [], "purged": [],
                    "place": path.map(|path| (&link, path, &link)),
                    "spare": Vec::from_iter(path.is_none().then_some(&link)),
                    "signed_at": { "secs_since_epoch": time, "nanos_since_epoch": 0 },
                })
            });
            let file = json!({ "last_number": 2, "all": Vec::from_iter(old) });
            std::fs::write(dir.path().join(FILE), file.to_string()).unwrap();
            Withdrawals::close_to_old_releases(dir.path()).unwrap();
            Withdrawals::load(dir.path()).unwrap()
        };
        let is_spared = |mut withdrawals: Withdrawals, purged: usize| {
            withdrawals.end_old_spares(&[purged].into());
            withdrawals.spare.contains(&link)
        };
        let in_order = [(1, None), (2, Some(""))];
        assert!(!is_spared(upgraded(in_order), 1));
        assert!(is_spared(upgraded(in_order), 0), "the purge is of another withdrawal");
        assert!(is_spared(upgraded([(1, Some("")), (2, None)]), 0), "it was spared afterwards");
        assert!(is_spared(upgraded([(1, None), (2, Some("box"))]), 1), "only a part is withdrawn");
        for purged in [0, 1] {
            let asked_again = upgraded([(3, None), (2, Some(""))]);
            assert!(is_spared(asked_again, purged), "the first was repeated with --spare");
        }
        let mut spared_anew = upgraded(in_order);
        spared_anew.keep_sparing(std::slice::from_ref(&link));
        assert!(is_spared(spared_anew, 1));
    }
}
