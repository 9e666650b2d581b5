//! What `put` must know of prepared volumes before it saves them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use sectionstore_client::sheets::{BadTable, TABLE, Table};
use sectionstore_client::spelling;

use super::stamps::Stamps;
use super::{MIRROR, MOST_BYTES, disk, read};
use crate::names::{Kind, join, split};
use crate::note::{NOTE, Note};
use crate::rows::is_output;
use crate::volumes::Survey;
use crate::{Checked, MADE};

/// What is amiss in the volumes of a tree. Paths start from its top.
#[derive(Default)]
pub struct Inspection {
    /// The scans that have changed or gone since they were prepared.
    pub outdated: BTreeSet<String>,
    /// The forms that `prepare` has named as perhaps unredacted, and that are still as they were.
    pub doubted: BTreeSet<String>,
    /// The tables that readers could not use.
    pub bad_tables: BTreeMap<String, BadTable>,
    /// The files that the other tables name, in their canonical spellings.
    pub named: BTreeSet<String>,
    /// The folders of outputs that have lost their notes, so that nothing says whether those are outdated.
    pub unnoted: BTreeSet<String>,
    /// The notes that have been looked at.
    pub checked: Checked,
}

/// A path may be readable and yet have no real one: below a folder that the user may not enter, or as `/dev/stdin`.
fn real_or_given(path: &Path) -> PathBuf {
    disk::real_path(path).unwrap_or_else(|_| Path::new(".").join(path))
}

/// The prepared volume of which `path` is only a part.
pub fn volume_around(path: &Path) -> Option<PathBuf> {
    let path = real_or_given(path);
    let nearest = path.ancestors().find(|it| it.join(NOTE).is_file());
    nearest.filter(|it| *it != path).map(Path::to_owned)
}

/// The mirror that `path` lies in.
pub fn mirror_around(path: &Path) -> Option<PathBuf> {
    real_or_given(path).ancestors().find(|it| it.join(MIRROR).is_dir()).map(Path::to_owned)
}

/// Looks at the volumes that `survey` has found below `top`, and changes nothing there.
pub fn inspect(top: &Path, survey: &Survey, cache: Option<&Path>) -> io::Result<Inspection> {
    let mut found = Inspection::default();
    let made = survey.folders.iter().filter(|it| split(it).1 == MADE);
    found.unnoted.extend(made.filter(|it| !top.join(split(it).0).join(NOTE).is_file()).cloned());
    for root in survey.folders.iter().filter(|it| top.join(it).join(NOTE).is_file()) {
        let folder = real_or_given(&top.join(root));
        let note = Note::parse(&read(&folder.join(NOTE), MOST_BYTES)?);
        let (stamps, files) =
            (Stamps::load(&folder, cache), BTreeSet::from_iter(disk::list(&folder)?.0));
        // Of a file that cannot be read, `put` will say so itself.
        let has = |path: &str, hash: &str| {
            files.contains(path) && stamps.hash(path).ok().is_none_or(|it| it == hash)
        };
        let made = note.made.iter().filter(|it| files.contains(it.0) && is_output(it.0));
        let made =
            made.filter_map(|(_, made)| Some((&made.last()?.source, &made.last()?.source_hash)));
        // An export may bring all its forms, so that nothing is made of its masters.
        let scans = note.seen.iter().filter(|it| Kind::of(it.0) <= Kind::Pdf);
        let scans = BTreeSet::from_iter(made.chain(scans.map(|(path, it)| (path, &it.hash))));
        found.outdated.par_extend(
            scans.into_par_iter().filter(|it| !has(it.0, it.1)).map(|it| join(root, it.0)),
        );
        // One that has gone may only have a new name.
        let doubts =
            note.doubts.iter().filter(|(path, it)| !files.contains(*path) || has(path, &it.hash));
        found.doubted.extend(doubts.map(|it| join(root, it.0)));
        found.checked.0.insert(root.clone(), note);
        if !survey.tables.contains(root) {
            continue;
        }
        match read(&folder.join(TABLE), MOST_BYTES).map(|it| Table::parse(&it)) {
            Ok(Ok(table)) => {
                let forms = table.sheets.iter().flat_map(|it| it.forms());
                found
                    .named
                    .extend(forms.map(|it| spelling::canonical(&join(root, it.1)).into_owned()));
            }
            Ok(Err(why)) => _ = found.bad_tables.insert(join(root, TABLE), why),
            Err(_) => {}
        }
    }
    Ok(found)
}
