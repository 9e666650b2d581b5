//! PDFs and texts that hold a whole volume, or a whole issue in a bag. Each is a form of all those sheets, so that a takedown
//! or a redaction of any of them reaches it.

use std::collections::{BTreeMap, HashMap, HashSet};

use sectionstore_client::sheets::{MOST_FORMS, Sheet};
use sectionstore_client::spelling;

use super::Run;
use crate::names::{Kind, split, upwards};
use crate::rows::{Course, Known, Row, Rows, is_output};

/// Each with the folder whose sheets it holds.
pub type Wholes = BTreeMap<String, String>;

/// The first that we have not made, which is its scan if it has one.
fn own_file(sheet: &Sheet) -> Option<&str> {
    sheet.forms().map(|it| it.1).find(|it| !is_output(it))
}

fn is_below(sheet: &Sheet, folder: &str) -> bool {
    own_file(sheet).is_some_and(|it| upwards(it).any(|it| it == folder))
}

/// The further forms that several of the `sheets` have.
pub fn shared(sheets: &[Sheet]) -> HashSet<&str> {
    let mut uses = HashMap::<_, usize>::new();
    sheets.iter().flat_map(|it| &it.others).for_each(|it| *uses.entry(&**it).or_default() += 1);
    uses.into_iter().filter(|it| it.1 > 1).map(|it| it.0).collect()
}

impl Run<'_> {
    /// Those of the `loose` files that METS or their names call so, that have a page for each of the `proposed` rows, or that the `old`
    /// table has had so. They become `known`.
    pub(super) fn find_wholes(
        &self,
        loose: &[(String, bool)],
        (proposed, old): (&Rows, &[Sheet]),
        known: &mut Known,
    ) -> Wholes {
        let (shared, mut wholes) = (shared(old), Wholes::new());
        for (path, is_named) in loose {
            let count =
                |folder| proposed.rows.iter().filter(|it| is_below(&it.sheet, folder)).count();
            let place = upwards(split(path).0).map(|it| (it, count(it))).find(|it| it.1 > 0);
            let Some((folder, count @ 2..)) = place else { continue };
            let Ok(facts) = self.folder.examine(path) else { continue };
            let is_it = |of: &&str| of == path || self.moves.same.get(*of) == Some(path);
            // Without the old table, only the note says that it has been a form.
            let was_one =
                shared.iter().any(is_it) || old.is_empty() && self.note.seen.contains_key(path);
            let pages = facts.pages.as_ref().ok().map(Vec::len);
            let has_several = pages != Some(1) || Kind::of(path) == Kind::Text;
            if has_several && (*is_named || pages == Some(count) || was_one) {
                wholes.insert(path.clone(), folder.into());
                known.insert(path.clone(), facts);
            }
        }
        wholes
    }

    /// Adds those of the `wholes` that the table has to the rows whose scans are new. A scan that has only a new name
    /// is not, nor is one in an `old` table that staff have written before the first run.
    pub(super) fn extend(&self, rows: &mut Rows, wholes: &Wholes, old: &[Sheet], course: &Course) {
        let is_first = self.note.seen.is_empty();
        let given = old.iter().filter(|_| is_first).flat_map(Sheet::forms);
        let given = HashSet::<_>::from_iter(given.map(|it| spelling::canonical(it.1)));
        let is_new = |Row { sheet, page, .. }: &Row| {
            let is_unlisted = |path: &str| {
                course.is_new(path, page.unwrap_or(1))
                    && !given.contains(&spelling::canonical(path))
            };
            sheet.master.as_deref().or(own_file(sheet)).is_some_and(is_unlisted)
        };
        for whole in wholes {
            if rows.paths().contains(&**whole.0) {
                add(rows, whole, is_new);
            }
        }
    }
}

/// Adds the PDF at `path` to the rows in `folder`, unless the table has it already.
pub fn state(rows: &mut Rows, whole: (&String, &String)) {
    if !rows.paths().contains(&**whole.0) {
        add(rows, whole, |_| true);
    }
}

fn add(rows: &mut Rows, (path, folder): (&String, &String), is_meant: impl Fn(&Row) -> bool) {
    for Row { sheet, .. } in rows.rows.iter_mut().filter(|it| is_meant(it)) {
        // The first four columns may yet be filled.
        let has_room = sheet.others.len() + 4 < MOST_FORMS;
        if has_room && is_below(sheet, folder) && sheet.forms().all(|it| it.1 != path) {
            sheet.others.push(path.clone());
        }
    }
}
