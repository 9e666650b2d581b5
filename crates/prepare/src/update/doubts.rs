//! Forms that have stayed as they were while a scan of their sheet has changed or gone.
//!
//! They are not ours to replace, and may show what a redaction was meant to hide. So each is noted, and fails every
//! run and every `put`, until it changes or goes, or staff say that it may stay.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use sectionstore_client::sheets::{Role, Sheet};

use super::Run;
use crate::moves::is_a_scan;
use crate::names::{Kind, Words, split, stem};
use crate::note::{self, Doubt, Entry, NOTE};

const OR_KEEP: &str = "or if it may be published, run prepare again with --keep-named";

/// Files of which each may show what the others do, and those of them whose change is a reason to ask.
struct Group<'a> {
    forms: Vec<&'a str>,
    scans: Vec<&'a str>,
}

impl Run<'_> {
    /// Names and notes the doubts, and gives their entries. The table has had the `old` sheets, and is to have the `new`.
    pub(super) fn doubt(
        &self,
        (old, new): (&[Sheet], &[&Sheet]),
        wholes: &[String],
    ) -> io::Result<Vec<Entry>> {
        let (seen, files, same) = (&self.note.seen, &self.volume.files, &self.moves.same);
        let mut doubts = BTreeMap::new();
        for (path, doubt) in self.note.doubts.iter().filter(|_| !self.keeps_named) {
            let is_as_it_was =
                |it: &&String| self.hashes.get(*it).is_none_or(|it| *it == doubt.hash);
            let renamed = || {
                let mut all = self.hashes.iter().filter(|it| *it.1 == doubt.hash).map(|it| it.0);
                all.find(|it| seen.get(*it).is_none_or(|it| it.hash != doubt.hash))
            };
            doubts.extend(
                files.get(path).filter(is_as_it_was).or_else(renamed).map(|it| (it, doubt.clone())),
            );
        }
        let mut rows = HashMap::<_, HashSet<_>>::new();
        for (at, sheet) in new.iter().enumerate() {
            sheet.forms().for_each(|it| _ = rows.entry(it.1).or_default().insert(at));
        }
        // Whether the scan is still there, and has not left the form to another scan that has taken its name.
        let is_with = |scan: &str, form: &str| {
            same.get(scan).is_some_and(|now| {
                let rows = rows.get(&**now).zip(rows.get(form));
                now == scan || !files.contains(scan) || rows.is_none_or(|(a, b)| !a.is_disjoint(b))
            })
        };
        let masters = HashSet::<_>::from_iter(old.iter().filter_map(|it| it.master.as_deref()));
        // After a renumbering, the names in the new rows are not those that the note has seen.
        let later = new.iter().copied().filter(|_| !self.moves.is_shuffled || old.is_empty());
        for Group { forms, scans } in self.groups(&Vec::from_iter(old.iter().chain(later)), wholes)
        {
            for (form, path) in forms.iter().filter_map(|it| Some((*it, same.get(*it)?))) {
                // To redact a doubted form is an answer, and no new reason, unless the others are made from it.
                let is_a_reason = |it: &&&str| {
                    seen.contains_key(**it)
                        && (masters.contains(**it) || !self.note.doubts.contains_key(**it))
                        && !is_with(it, path)
                };
                if let Some(scan) = scans.iter().find(is_a_reason) {
                    let doubt = || Doubt { hash: seen[form].hash.clone(), scan: scan.to_string() };
                    doubts.entry(path).or_insert_with(doubt);
                }
            }
        }
        let is_unseen =
            |it: &&str| !self.note.sees_all && !seen.contains_key(*it) && !is_a_scan(it);
        for sheet in new {
            let mut scans = sheet.forms().filter(|it| matches!(it.0, Role::Image | Role::Master));
            let Some((_, scan)) = scans.find(|it| self.moves.replaced.contains(it.1)) else {
                continue;
            };
            let forms = sheet.forms().map(|it| it.1).filter(is_unseen);
            for (path, hash) in forms.filter_map(|it| self.hashes.get_key_value(it)) {
                if !(self.keeps_named && self.note.doubts.contains_key(path)) {
                    doubts.insert(path, Doubt { hash: hash.clone(), scan: scan.into() });
                }
            }
        }
        doubts.retain(|path, _| !self.originals.contains_key(*path));
        for (path, Doubt { scan, .. }) in &doubts {
            let what = if files.contains(scan) { "changed" } else { "gone" };
            let text = format!(
                "is as it was, while {scan:?} has {what}. Redact or delete this too, {OR_KEEP}"
            );
            self.problem(path, text);
        }
        for (path, scan) in &self.originals {
            let text = format!(
                "is what {scan:?} was before it changed. Move it out of the volume, {OR_KEEP}"
            );
            self.problem(path, text);
            doubts.insert(path, Doubt { hash: self.hashes[path].clone(), scan: scan.clone() });
        }
        let entry =
            |(path, doubt): (&&String, &Doubt)| Entry::Doubted((*path).clone(), doubt.clone());
        let new = doubts.iter().filter(|it| self.note.doubts.get(*it.0) != Some(it.1));
        let new = note::lines(new.map(entry));
        if !new.is_empty() {
            self.folder.append(NOTE, &new)?;
        }
        Ok(doubts.iter().map(entry).collect())
    }

    fn groups<'a>(&'a self, sheets: &[&'a Sheet], wholes: &'a [String]) -> Vec<Group<'a>> {
        // A change to the whole volume's PDF does not say which sheet is meant.
        let is_scan =
            |path: &str| Kind::of(path) <= Kind::Pdf && wholes.iter().all(|it| it != path);
        let mut groups = Vec::from_iter(sheets.iter().map(|sheet| {
            let scans = sheet.forms().filter(|it| it.0 != Role::Thumbnail && is_scan(it.1));
            Group {
                forms: sheet.forms().map(|it| it.1).collect(),
                scans: scans.map(|it| it.1).collect(),
            }
        }));
        // Staff may have deleted a row with its master, and then only names say what else it had.
        let stated = HashSet::<_>::from_iter(groups.iter().flat_map(|it| &it.forms).copied());
        let mut namesakes = BTreeMap::<_, Vec<_>>::new();
        for path in self.note.seen.keys() {
            let keys = [split(path).0, stem(path)].map(|it| Words::of(it).key);
            namesakes.entry(keys).or_default().push(&**path);
        }
        for mut forms in namesakes.into_values() {
            let scans = Vec::from_iter(
                forms.iter().copied().filter(|it| !stated.contains(it) && is_scan(it)),
            );
            if !scans.is_empty() {
                forms.extend(wholes.iter().map(|it| &**it));
                groups.push(Group { forms, scans });
            }
        }
        groups
    }
}
