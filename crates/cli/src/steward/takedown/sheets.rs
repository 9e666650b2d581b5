//! The withdrawals of a sheet's [other forms](crate::other_forms).
//!
//! Each form has a withdrawal and a number of its own, so a purge still takes only what a person names. It notes the
//! withdrawals that have brought it, and ends with the last of those.

use std::collections::BTreeSet;

use sectionstore_client::{Client, Link, Reader, Reference, Root};
use serde_json::Value;

use super::withdrawals::{Withdrawal, Withdrawals};
use crate::other_forms::{NamedFile, Newest, OnlyFile, OtherForms};

#[cfg(test)]
mod tests;

/// What the tables say of the files that one command names.
pub struct Sheets {
    found: Vec<(NamedFile, OtherForms)>,
    /// The forms that are taken, each with its withdrawal's number.
    taken: Vec<(Reference, u64)>,
}

impl Sheets {
    /// Adds the forms of the `new` withdrawals' files, up to `room` bytes, and adds their indices to `new`.
    pub async fn bring(
        (client, flag): (&Client, OnlyFile),
        withdrawals: &mut Withdrawals,
        new: &mut Vec<usize>,
        room: u64,
    ) -> Self {
        let earlier = new.iter().map(|at| &withdrawals.all[*at]).filter(|it| !it.is_of_newest);
        let newest = Newest::of(client, earlier.filter_map(Withdrawal::named)).await;
        Self::bring_from((&client.reader(), &newest), flag, withdrawals, new, room).await
    }

    async fn bring_from(
        (reader, newest): (&Reader, &Newest),
        flag: OnlyFile,
        withdrawals: &mut Withdrawals,
        new: &mut Vec<usize>,
        room: u64,
    ) -> Self {
        let file = |at: &usize| {
            let named = &withdrawals.all[*at];
            let (top, path, _) = named.place.clone()?;
            let root = named.named().unwrap_or_else(|| Root::Link(top.clone()));
            Some((*at, NamedFile { at: Reference::new(root, &path), top }))
        };
        let (named, files): (Vec<_>, Vec<_>) = new.iter().filter_map(file).unzip();
        let (found, mut taken) = (flag.find((reader, newest), &files, room).await, Vec::new());
        for ((named, file), forms) in named.into_iter().zip(&files).zip(&found) {
            let Withdrawal { number, is_of_newest, is_of_one_version, .. } = withdrawals.all[named];
            for (at, link) in forms.taken() {
                // The table may spell its accents otherwise, and a withdrawal has them as they are stored.
                let twins = reader.resolve_twins(&file.top, &at.path).await.into_iter();
                let mut stored = twins.filter(|it| it.1.as_ref().ok() == Some(link));
                let path = stored.next().map_or_else(|| at.path.clone(), |it| it.0);
                let index = withdrawals.add(Withdrawal {
                    what: Reference::new(at.root.clone(), &path).to_string(),
                    place: Some((file.top.clone(), path, link.clone())),
                    is_of_newest,
                    is_of_one_version,
                    form_of: [number].into(),
                    ..Withdrawal::default()
                });
                taken.push((at.clone(), withdrawals.all[index].number));
                new.extend(Some(index).filter(|it| !new.contains(it)));
            }
        }
        Self { found: files.into_iter().zip(found).collect(), taken }
    }

    fn number(&self, form: &Reference) -> Option<u64> {
        self.taken.iter().find(|it| it.0 == *form).map(|it| it.1)
    }

    pub fn taken(&self) -> impl Iterator<Item = Reference> {
        self.taken.iter().map(|it| it.0.clone())
    }

    /// Whether this very file is shown as a form.
    pub fn shows(&self, path: &str, link: &Link) -> bool {
        let mut forms = self.found.iter().flat_map(|it| &it.1.forms);
        forms.any(|it| it.at.path == path && it.link.as_ref() == Some(link))
    }

    /// Whether a table gives this very file to a sheet, at this path.
    pub fn is_stated(&self, path: &str, link: &Link) -> bool {
        self.found.iter().any(|it| it.1.is_stated(path, link))
    }

    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let mut said = BTreeSet::new();
        self.found.iter().flat_map(|it| &it.1.warnings).filter(move |it| said.insert(*it)).cloned()
    }

    pub fn text(&self) -> Vec<String> {
        self.found.iter().flat_map(|(file, it)| it.text(&file.at, |at| self.number(at))).collect()
    }

    pub fn json(&self) -> Vec<Value> {
        self.found.iter().flat_map(|(file, it)| it.json(&file.at, |at| self.number(at))).collect()
    }
}

impl Withdrawals {
    /// Takes the withdrawal at `index` off the record, with the forms that no other has brought. Gives them, and what
    /// is to be said of the forms that stay.
    pub fn remove_with_forms(&mut self, index: usize) -> (Vec<Withdrawal>, Vec<String>) {
        let (mut undone, mut said) = (vec![self.all.remove(index)], Vec::new());
        let number = undone[0].number;
        let left = BTreeSet::from_iter(self.all.iter().chain(&self.set_aside).map(|it| it.number));
        let is_over = |form: &mut Withdrawal| {
            form.form_of.contains(&number) && {
                form.form_of.retain(|it| *it != number && left.contains(it));
                form.form_of.is_empty()
            }
        };
        self.set_aside.retain_mut(|form| !is_over(form));
        undone.extend(self.all.extract_if(.., |form| {
            let (is_form, is_over) = (form.form_of.contains(&number), is_over(form));
            // The record of a purge is what its undo and its copy go by.
            let why = match form.form_of.first() {
                _ if !is_form || is_over && form.purged.is_empty() => return is_over,
                Some(other) => format!("it is also a form of withdrawal {other}"),
                None => "it has been purged".into(),
            };
            said.push(format!("withdrawal {} ({:?}) stays, as {why}.", form.number, form.what));
            false
        }));
        (undone, said)
    }

    /// The warning for a purge of the withdrawals with these `numbers`, if it leaves forms of theirs.
    pub fn forms_left_by(&self, numbers: &[u64]) -> Option<String> {
        let is_left = |it: &&Withdrawal| {
            numbers.iter().any(|number| it.form_of.contains(number))
                && !numbers.contains(&it.number)
                && !it.withdrawn.is_empty()
        };
        let left =
            self.all.iter().filter(is_left).map(|it| format!("\n{:>4}  {:?}", it.number, it.what));
        Some(String::from_iter(left)).filter(|it| !it.is_empty()).map(|left| {
            format!("other forms of this stay on the nodes, withdrawn. To delete those too, give their numbers:{left}")
        })
    }
}
