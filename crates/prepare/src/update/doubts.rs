//! Forms that have stayed as they were while a scan of their sheet has changed or gone.
//!
//! They are not ours to replace, and may show what a redaction was meant to hide. So each is noted, and fails every
//! run and every `put`, until it changes or goes, or staff say that it may stay.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use sectionstore_client::sheets::{Role, Sheet};

use super::Run;
use crate::names::{Kind, Words, split, stem};
use crate::note::{self, Doubt, Entry, NOTE};

/// Files of which each may show what the others do, and those of them whose change is a reason to ask.
struct Group<'a> {
    forms: Vec<&'a str>,
    scans: Vec<&'a str>,
}

impl Run<'_> {
    /// Names and notes the doubts, and gives their entries. `sheets` are those of the old table and of the new.
    pub(super) fn doubt(&self, sheets: &[&Sheet], wholes: &[String]) -> io::Result<Vec<Entry>> {
        let (seen, files) = (&self.note.seen, &self.volume.files);
        let hash = |path: &str| self.folder.examine(path).ok().map(|it| it.hash);
        let mut arrivals = None;
        // Where a file that had this hash is now. One that cannot be read may well be as it was.
        let mut find = |path: &str, old: &str| match files.get(path) {
            Some(path) => hash(path).is_none_or(|it| it == old).then_some(path),
            None => {
                let new = files.iter().filter(|it| seen.get(*it).is_none_or(|it| it.listed == 0));
                let new = || HashMap::<_, _>::from_iter(new.filter_map(|it| Some((hash(it)?, it))));
                arrivals.get_or_insert_with(new).get(old).copied()
            }
        };
        let mut doubts = BTreeMap::new();
        for (path, doubt) in self.note.doubts.iter().filter(|_| !self.keeps_named) {
            doubts.extend(find(path, &doubt.hash).map(|it| (it, doubt.clone())));
        }
        let now =
            HashMap::<_, _>::from_iter(seen.iter().map(|it| (&**it.0, find(it.0, &it.1.hash))));
        // To redact a doubted form is an answer, and no new reason.
        let is_a_reason =
            |it: &&&str| now.get(**it) == Some(&None) && !self.note.doubts.contains_key(**it);
        for Group { forms, scans } in self.groups(sheets, wholes) {
            let Some(scan) = scans.iter().find(is_a_reason) else { continue };
            for (form, path) in forms.iter().filter_map(|it| Some((*it, (*now.get(it)?)?))) {
                let doubt = || Doubt { hash: seen[form].hash.clone(), scan: scan.to_string() };
                doubts.entry(path).or_insert_with(doubt);
            }
        }
        for (path, Doubt { scan, .. }) in &doubts {
            let what = if files.contains(scan) { "changed" } else { "gone" };
            let text = format!(
                "is as it was, while {scan:?} has {what}. Redact or delete this too, or if it may be \
                 published, run prepare again with --keep-named"
            );
            self.problem(path, text);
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
