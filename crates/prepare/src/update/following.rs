//! Leading the rows of an edited table to where their scans are now, so that each label stays on its scan.
//!
//! If that is not certain, the run leaves the table and notes that it has asked. Once staff have changed the table, or
//! have given `--keep-named`, it counts as it stands.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;

use rayon::prelude::*;
use sectionstore_client::sheets::TABLE;

use super::Run;
use super::outputs::path_of;
use crate::moves::{is_a_scan, match_pages};
use crate::names::Kind;
use crate::note::{self, Asked, Entry, NOTE};
use crate::rows::{Course, Known, Rows, pages};
use crate::{Product, Remark, hash};

impl Run<'_> {
    /// None if the `rows`, which are those of the `table`, cannot be matched one to one.
    pub(super) fn follow(
        &self,
        (rows, table): (&Rows, &[u8]),
        known: &Known,
    ) -> io::Result<Option<Course>> {
        let state = Vec::from_iter(known.iter().map(|(path, it)| (path, &it.hash)));
        let asked = Asked { table: hash(table), files: hash(format!("{state:?}").as_bytes()) };
        let is_answered = self.note.asked.as_ref().is_some_and(|it| {
            it.files == asked.files && (it.table != asked.table || self.keeps_named)
        });
        let named = rows.paths();
        let course = match is_answered || self.has_new_names(&named) {
            true => Ok(self.by_names()),
            false => self.by_bytes(rows, &named, known)?,
        };
        match course {
            Ok(course) => return Ok(Some(course)),
            Err(why) => self.problem(
                TABLE,
                format!(
                    "is left as it is, as its labels might land on other scans: {why}. Make one \
                     change at a time, with a run after each. Or correct the table yourself, and if \
                     it is right as it stands, run prepare again with --keep-named"
                ),
            ),
        }
        if self.note.asked.as_ref() != Some(&asked) {
            self.folder.append(NOTE, &note::lines([Entry::Asked(asked)]))?;
        }
        Ok(None)
    }

    /// Whether staff have brought the table, which has the `named` files, up to date with a renumbering.
    fn has_new_names(&self, named: &BTreeSet<&str>) -> bool {
        let (seen, files) = (&self.note.seen, &self.volume.files);
        let sources =
            HashSet::<_>::from_iter(self.note.made.values().flatten().map(|it| &it.source));
        let shows_it = |(old, new): (&String, &String)| {
            named.contains(&**new) && !seen.contains_key(new)
                || sources.contains(old) && !files.contains(old)
        };
        self.moves.is_shuffled
            && named.iter().all(|it| files.contains(*it))
            && self.moves.moved().any(shows_it)
    }

    /// Only a name that has gone is followed.
    fn by_names(&self) -> Course {
        let (seen, files) = (&self.note.seen, &self.volume.files);
        let mut course = Course::default();
        for (path, old) in seen {
            let new = self.moves.same.get(path).filter(|it| !seen.contains_key(*it));
            let new = files.get(path).or(new);
            course.lead(path, new, (0..old.listed).map(Some).collect());
        }
        course
    }

    fn by_bytes(
        &self,
        rows: &Rows,
        named: &BTreeSet<&str>,
        known: &Known,
    ) -> io::Result<Result<Course, String>> {
        if let Some((old, new)) = self.rivals(named, known) {
            return Ok(Err(format!(
                "scans have been renumbered, and {new:?} may be a new sheet, or the one that was {old:?}"
            )));
        }
        let masters = rows.rows.iter().filter(|it| it.sheet.image.is_none());
        let masters = HashSet::<_>::from_iter(masters.filter_map(|it| it.sheet.master.as_ref()));
        let mut course = Course::default();
        for (path, old) in &self.note.seen {
            let mut places = Vec::from_iter((0..old.listed).map(Some));
            if self.moves.replaced.contains(path)
                && masters.contains(path)
                && let Some(count) = pages(known, path).filter(|it| it.max(&old.listed) > &1)
            {
                let Some(found) = self.find_pages(path, count, known)? else {
                    return Ok(Err(format!(
                        "{path:?} had {} pages and has {count}, and those that have changed cannot be \
                         told from those that have come or gone",
                        old.listed
                    )));
                };
                places = found;
            }
            // Texts that change places among scans that stay have been on the wrong sheets.
            let stays = !self.moves.scans_are_shuffled && !is_a_scan(path);
            let new = self.volume.files.get(path).filter(|_| stays).or(self.moves.heir(path));
            course.lead(path, new, places);
        }
        let moved = self.moves.moved().filter(|it| named.contains(&**it.0) && is_a_scan(it.0));
        if let Some((old, new)) = moved.min().filter(|_| self.moves.scans_are_shuffled) {
            let text = format!("keeps each row with its scan, so that of {old:?} now has {new:?}");
            self.watcher.remark(Remark::notice(TABLE, text));
        }
        Ok(Ok(course))
    }

    /// A row's scan whose bytes have gone in a renumbering, and a scan with new bytes that may be its correction.
    fn rivals<'a>(
        &self,
        named: &BTreeSet<&'a str>,
        known: &'a Known,
    ) -> Option<(&'a str, &'a str)> {
        let moves = &self.moves;
        let place = |path| (crate::names::split(path).0, Kind::of(path));
        let placed = HashSet::<_>::from_iter(moves.same.values());
        let new = known.keys().filter(|it| moves.is_shuffled && !placed.contains(it));
        let new = HashMap::<_, _>::from_iter(new.rev().map(|it| (place(it), &**it)));
        let mut lost = named
            .iter()
            .filter(|it| self.note.seen.contains_key(**it) && !moves.same.contains_key(**it));
        lost.find_map(|old| {
            Some((*old, *new.get(&place(old)).filter(|_| Kind::of(old) <= Kind::Pdf)?))
        })
    }

    /// Where the pages of the replaced `master` are among the `count` that it has now. Their pictures tell.
    fn find_pages(
        &self,
        master: &str,
        count: usize,
        known: &Known,
    ) -> io::Result<Option<Vec<Option<usize>>>> {
        let seen = &self.note.seen[master];
        let number = |page, count| (count > 1).then_some(page);
        let old = Vec::from_iter((1..=seen.listed).map(|page| {
            let made =
                self.note.made.get(&path_of(Product::Image, master, number(page, seen.listed)));
            made?.iter().find(|it| it.source_hash == seen.hash).map(|it| it.hash.clone())
        }));
        let mark = |page| {
            let page = number(page, count);
            let path =
                self.obtain(Product::Image, (master, page), (master, &known[master], page))?;
            Ok(path.map(|it| self.stock().current[&it].0.hash.clone()))
        };
        let new = (1..=count).into_par_iter().map(mark).collect::<io::Result<Vec<_>>>()?;
        Ok(match_pages(&old, &new))
    }
}
