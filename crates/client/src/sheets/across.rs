//! Which sheet of one version of a volume is which of another. Names pass from sheet to sheet, so only bytes tell.

use std::collections::{HashMap, HashSet};

use super::{Role, Volume};
use crate::FileLink;

/// Where the sheets of one version are in another.
pub struct Across {
    /// For each, its place there, if a file that it has alone shows that.
    pub places: Vec<Option<usize>>,
    /// For each, whether its scan is anywhere there.
    pub is_kept: Vec<bool>,
    /// Whether a name has passed from one sheet to another.
    pub has_moved: bool,
}

impl Volume {
    /// The files that the sheet `at` this place shares with no other, in the order of their roles.
    pub fn own_files(&self, at: usize) -> impl Iterator<Item = (Role, &str, &FileLink)> {
        let own = self.sheets[at].forms().filter(|it| self.sheets_of(it.1).len() == 1);
        own.filter_map(|(role, path)| {
            Some((role, path, self.link(path).filter(|it| it.bytes() > 0)?))
        })
    }

    /// Each content that sheets have alone, with the place of the only one. Blank files have several.
    fn owners(&self) -> HashMap<&FileLink, Option<usize>> {
        let mut owners = HashMap::new();
        for at in 0..self.sheets.len() {
            for (.., link) in self.own_files(at) {
                owners
                    .entry(link)
                    .and_modify(|it: &mut Option<_>| *it = it.filter(|it| *it == at))
                    .or_insert(Some(at));
            }
        }
        owners
    }

    /// Where its sheets are in the `other` version.
    pub fn across(&self, other: &Self) -> Across {
        let (ours, theirs) = (self.owners(), other.owners());
        let mut found = Across { places: Vec::new(), is_kept: Vec::new(), has_moved: false };
        let is_scan = |role| matches!(role, Role::Image | Role::Master);
        let known = Vec::from_iter((0..self.sheets.len()).map(|at| {
            let mut unique = self.own_files(at).filter(|it| ours[it.2].is_some());
            unique.find_map(|(role, path, link)| Some((role, path, (*theirs.get(link)?)?)))
        }));
        // A text at the place of another sheet's scan has been put right. Its sheet has not moved there.
        let by_scans = known.iter().flatten().filter(|it| is_scan(it.0));
        let taken = HashSet::<_>::from_iter(by_scans.map(|it| it.2));
        for (at, known) in known.into_iter().enumerate() {
            let known = known.filter(|it| is_scan(it.0) || !taken.contains(&it.2));
            let known = known.map(|(_, path, place)| (path, place));
            let mut scans = self.own_files(at).filter(|it| is_scan(it.0));
            found.is_kept.push(scans.next().is_some_and(|it| theirs.contains_key(it.2)));
            found.has_moved |= known.is_some_and(|(path, place)| {
                let now = other.sheets_of(path);
                !now.contains(&place)
                    && (!now.is_empty()
                        || other
                            .own_files(place)
                            .any(|it| !self.sheets_of(it.1).iter().all(|of| *of == at)))
            });
            found.places.push(known.map(|it| it.1));
        }
        found
    }
}
