//! PDFs that hold a whole volume, or a whole issue in a bag. Each is a form of all those sheets, so that a takedown
//! or a redaction of any of them reaches it.

use std::collections::{BTreeMap, HashMap, HashSet};

use sectionstore_client::sheets::{MOST_FORMS, Sheet};

use super::Run;
use crate::names::{split, upwards};
use crate::rows::{Known, Rows, is_output};

/// Each with the folder whose sheets it holds.
pub type Wholes = BTreeMap<String, String>;

fn is_below(sheet: &Sheet, folder: &str) -> bool {
    let scan = sheet.forms().map(|it| it.1).find(|it| !is_output(it));
    scan.is_some_and(|it| upwards(it).any(|it| it == folder))
}

/// The further forms that several of the `sheets` have.
pub fn shared(sheets: &[Sheet]) -> HashSet<&str> {
    let mut uses = HashMap::<_, usize>::new();
    sheets.iter().flat_map(|it| &it.others).for_each(|it| *uses.entry(&**it).or_default() += 1);
    uses.into_iter().filter(|it| it.1 > 1).map(|it| it.0).collect()
}

impl Run<'_> {
    /// Those of the `loose` PDFs that METS names, that have a page for each of the `proposed` rows, or that the `old`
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
            let is_it = |of: &&str| {
                of == path || self.note.seen.get(*of).is_some_and(|it| it.hash == facts.hash)
            };
            let pages = facts.pages.as_ref().ok().map(Vec::len);
            if pages != Some(1) && (*is_named || pages == Some(count) || shared.iter().any(is_it)) {
                wholes.insert(path.clone(), folder.into());
                known.insert(path.clone(), facts);
            }
        }
        wholes
    }
}

/// Adds the PDF at `path` to the rows in `folder`, unless the table has it already.
pub fn state(rows: &mut Rows, (path, folder): (&String, &String)) {
    if !rows.paths().contains(&**path) {
        let sheets = rows.rows.iter_mut().map(|it| &mut it.sheet);
        // The first four columns may yet be filled.
        for sheet in sheets.filter(|it| is_below(it, folder) && it.others.len() + 4 < MOST_FORMS) {
            sheet.others.push(path.clone());
        }
    }
}
