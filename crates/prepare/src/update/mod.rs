//! One run in one volume. Its order makes a kill harmless at any point:
//!
//! 1. Outputs whose source has changed or gone are removed. That needs only the note, so a bad table cannot stop it.
//! 2. The rows are decided. A bad table or METS ends the run here. Then the [`doubts`] are noted.
//! 3. What the rows lack is made, and outputs that no row needs are removed.
//! 4. The table is written, and then the note.
//!
//! A file is removed or replaced only if it has the hash that the note has for it. The one exception is a table that
//! staff have edited, which is rewritten with their edits if its files have changed.

mod doubts;
mod outputs;
mod wholes;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Mutex;

use rayon::prelude::*;
use sectionstore_client::sheets::{ABOUT, About, BadTable, Sheet, TABLE, Table};

use crate::names::{Kind, upwards};
use crate::note::{self, Entry, Made, NOTE, Note, Seen};
use crate::propose::{Proposal, propose};
use crate::rows::{Known, Rows, pages};
use crate::volumes::Volume;
use crate::{Folder, Remark, Watcher, hash, mets};

/// The part of a volume's progress that checking its outputs counts for, and again reading its other files.
const READING: f64 = 0.1;
/// Scans that go in such numbers have more likely been moved away for a while, and their labels are somebody's work.
const MOST_DROPPED: usize = 20;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    pub sheets: usize,
    pub made: usize,
    pub removed: usize,
}

/// The outputs that are there.
#[derive(Default)]
struct Stock {
    /// Those whose sources are as they were, each with its entry and its present hash.
    current: BTreeMap<String, (Made, String)>,
    /// Those that we may neither use nor change, with any entry.
    barred: BTreeMap<String, Option<Made>>,
    counts: Counts,
}

struct Run<'a> {
    folder: &'a dyn Folder,
    volume: &'a Volume,
    watcher: &'a dyn Watcher,
    note: Note,
    keeps_named: bool,
    stock: Mutex<Stock>,
}

/// An error is one of the disk's, which has stopped the run. `keeps_named` ends the doubts of earlier runs.
pub fn update(
    folder: &dyn Folder,
    volume: &Volume,
    keeps_named: bool,
    watcher: &dyn Watcher,
) -> io::Result<Counts> {
    let noted = folder.read(NOTE)?.unwrap_or_default();
    let note = Note::parse(&noted);
    let run = Run { folder, volume, watcher, note, keeps_named, stock: Mutex::default() };
    run.sweep()?;
    if let Some(entries) = run.renew()? {
        match note::lines(entries) {
            new if new.is_empty() => folder.remove(NOTE)?,
            new if new != noted => folder.write(NOTE, &new)?,
            _ => {}
        }
    }
    Ok(run.stock().counts)
}

impl Run<'_> {
    fn stock(&self) -> std::sync::MutexGuard<'_, Stock> {
        self.stock.lock().expect("a panic ends the program")
    }

    fn problem(&self, path: &str, text: impl Into<String>) {
        self.watcher.remark(Remark::problem(path, text));
    }

    /// Gives the new note, unless the table or METS is refused.
    fn renew(&self) -> io::Result<Option<Vec<Entry>>> {
        let is_unlisted = |it: &str| self.volume.unlisted.iter().any(|of| of == it);
        if self.note.seen.keys().any(|it| upwards(it).any(is_unlisted)) {
            self.problem(TABLE, "is left as it is, as some of its files cannot be reached");
            return Ok(None);
        }
        let old = self.folder.read(TABLE)?;
        let edited = old.as_ref().filter(|it| !self.note.has_written(TABLE, it));
        let edited = edited.map(|it| match Rows::parse(it) {
            Err(BadTable::Empty) => Ok(Rows::default()),
            parsed => parsed,
        });
        let refuse = |why: BadTable| {
            self.problem(TABLE, format!("cannot be used, as {why}. It is left as it is"))
        };
        let Ok(edited) = edited.transpose().map_err(refuse) else { return Ok(None) };
        let mut staffs = edited.clone();
        let resolved =
            staffs.iter_mut().try_for_each(|it| it.resolve(&self.volume.files, &self.note.seen));
        let (Ok(()), Some(proposal)) = (resolved.map_err(refuse), self.propose()) else {
            return Ok(None);
        };
        let about = self.write_about(&proposal.about)?;
        let earlier = Table::parse(old.as_deref().unwrap_or_default()).unwrap_or_default().sheets;
        let Some((mut rows, known, wholes)) = self.decide(proposal, staffs, &earlier) else {
            return Ok(None);
        };
        let sheets = Vec::from_iter(earlier.iter().chain(rows.rows.iter().map(|it| &it.sheet)));
        let doubts = self.doubt(&sheets, &wholes)?;
        if let Err(why) =
            rows.write().map(drop).or_else(|why| rows.rows.is_empty().then_some(()).ok_or(why))
        {
            self.problem(TABLE, format!("cannot be written, as {why}"));
            return Ok(None);
        }
        self.fill(&mut rows, &known)?;
        let table = match (&edited, rows.rows.is_empty()) {
            (Some(edited), _) if *edited == rows => old.clone(),
            (Some(_), true) => Some(b"label,image,thumbnail,master,text\n".into()),
            (None, true) => None,
            _ => Some(rows.write().map_err(io::Error::other)?),
        };
        let seen = self.foresee(&known)?;
        let written = table
            .as_ref()
            .filter(|_| edited.is_none())
            .map(|it| Entry::Written(TABLE.into(), hash(it)));
        self.replace(TABLE, (old, table), written.clone())?;
        let mut stock = self.stock();
        stock.counts.sheets = rows.rows.len();
        let barred = stock.barred.iter().filter_map(|(path, it)| Some((path, it.as_ref()?)));
        let made = stock.current.iter().map(|(path, it)| (path, &it.0)).chain(barred);
        let made = made.map(|(path, it)| Entry::Made(path.clone(), it.clone()));
        Ok(Some(about.into_iter().chain(written).chain(seen).chain(doubts).chain(made).collect()))
    }

    fn propose(&self) -> Option<Proposal> {
        let read = |path: &str| {
            let bytes =
                self.folder.read(path).map_err(|why| format!("it cannot be read: {why}"))?;
            mets::parse(&bytes.unwrap_or_default())
        };
        let parsed = Vec::from_iter(self.volume.mets.iter().map(|path| {
            let refuse = |why| {
                self.problem(path, format!("cannot be used, as {why}. Mend it, or move it away"))
            };
            Some((&**path, read(path).map_err(refuse).ok()?))
        }));
        let mut proposal = propose(self.volume, &parsed.into_iter().collect::<Option<Vec<_>>>()?);
        // One name that a table cannot hold must not cost the whole volume its table.
        proposal.sheets.retain(|sheet| {
            let fits = Table { sheets: vec![sheet.clone()] }.write();
            let (path, why) = match &fits {
                Ok(_) => return true,
                Err(BadTable::Row { why, .. }) => (sheet.forms().next(), why.clone()),
                Err(why) => (sheet.forms().next(), why.to_string()),
            };
            proposal.remarks.push(Remark::problem(
                path.map_or("", |it| it.1),
                format!("is left out, as its row {why}"),
            ));
            false
        });
        Some(proposal)
    }

    /// The rows, as yet without outputs, and the PDFs that hold, or have held, the whole volume. None if the table is refused.
    fn decide(
        &self,
        Proposal { sheets, mut remarks, loose, .. }: Proposal,
        staffs: Option<Rows>,
        earlier: &[Sheet],
    ) -> Option<(Rows, Known, Vec<String>)> {
        let files = &self.volume.files;
        let mut wanted = BTreeSet::from_iter(sheets.iter().flat_map(Sheet::forms).map(|it| it.1));
        wanted.extend(staffs.iter().flat_map(Rows::paths).filter(|it| files.contains(*it)));
        let share = READING / wanted.len() as f64;
        let examine = |path: &&str| {
            let facts = self.folder.examine(path).inspect(|_| self.watcher.advance(share));
            Some((
                path.to_string(),
                facts.map_err(|why| self.problem(path, format!("cannot be read: {why}"))).ok()?,
            ))
        };
        let mut known: Known = wanted.par_iter().filter_map(examine).collect();
        let mut rows = Rows::proposed(sheets, &known);
        let wholes = self.find_wholes(&loose, (&rows, earlier), &mut known);
        remarks.retain(|it| !wholes.contains_key(&it.path));
        let gone = wholes::shared(earlier)
            .into_iter()
            .filter(|it| Kind::of(it) == Kind::Pdf && !files.contains(*it));
        let paths = Vec::from_iter(wholes.keys().cloned().chain(gone.map(String::from)));
        if let Some(mut staffs) = staffs {
            let dropped = staffs.merge(rows, (files, &known, &paths), &self.note.seen);
            if dropped.len() > MOST_DROPPED {
                let why = format!(
                    "would lose {} rows, from {:?} on, as their scans have gone: put those back, or \
                     delete the rows yourself",
                    dropped.len(),
                    dropped[0]
                );
                self.problem(TABLE, why);
                return None;
            }
            rows = staffs;
            // What staff have taken out stays out.
            let is_new =
                |path| self.note.seen.get(path).is_none_or(|it| it.listed == 0 || it.has_gone);
            wholes.iter().filter(|it| is_new(it.0)).for_each(|it| wholes::state(&mut rows, it));
            self.extend(&mut rows, &wholes, earlier, &known);
            let named = rows.paths();
            // Their table has the last word on the pages.
            remarks.retain(|it| !named.contains(&*it.path) && !self.volume.mets.contains(&it.path));
            let left_out = known.keys().filter(|it| !named.contains(&***it));
            remarks.extend(left_out.map(|it| {
                Remark::notice(it, "is in no row of sheets.csv, but put still saves it")
            }));
            let dropped =
                dropped.iter().map(|it| format!("loses the row {it:?}, as its scan has gone"));
            remarks.extend(dropped.map(|it| Remark::notice(TABLE, it)));
        } else {
            wholes.iter().for_each(|it| wholes::state(&mut rows, it));
        }
        remarks.into_iter().for_each(|it| self.watcher.remark(it));
        Some((rows, known, paths))
    }

    /// Notes that files come and go before the table says so. Else, after a kill, a file that the table names could
    /// seem to be a typing error, or one that it lacks to be taken out by staff. Gives the entries for afterwards.
    fn foresee(&self, known: &Known) -> io::Result<Vec<Entry>> {
        let (old, mut before, mut after) = (&self.note.seen, Vec::new(), Vec::new());
        for path in BTreeSet::from_iter(old.keys().chain(known.keys())) {
            let entry = |seen| Entry::Seen(path.clone(), seen);
            if !self.volume.files.contains(path) {
                before.extend(old.get(path).map(|it| entry(Seen { has_gone: true, ..it.clone() })));
            } else if let Some(facts) = known.get(path) {
                let old = old.get(path).filter(|it| !it.has_gone);
                let listed = pages(known, path).or(old.map(|it| it.listed)).unwrap_or(1);
                let seen =
                    |listed| entry(Seen { hash: facts.hash.clone(), listed, has_gone: false });
                before.extend(
                    old.map_or(Some(0), |it| (it.listed > listed).then_some(listed)).map(seen),
                );
                after.push(seen(listed));
            }
        }
        if !before.is_empty() {
            self.folder.append(NOTE, &note::lines(before))?;
        }
        Ok(after)
    }

    /// Gives the entry of `About.txt`, if it is ours.
    fn write_about(&self, about: &About) -> io::Result<Option<Entry>> {
        let old = self.folder.read(ABOUT)?;
        let is_spelt_otherwise = |it: &String| it != ABOUT && it.eq_ignore_ascii_case(ABOUT);
        if old.as_ref().is_some_and(|it| !self.note.has_written(ABOUT, it)) {
            return Ok(None);
        }
        let is_wanted =
            *about != About::default() && !self.volume.files.iter().any(is_spelt_otherwise);
        let new = is_wanted.then(|| about.write().into_bytes());
        let entry = new.as_ref().map(|it| Entry::Written(ABOUT.into(), hash(it)));
        self.replace(ABOUT, (old, new), entry.clone()).map(|()| entry)
    }

    /// Staff may have saved the file while we worked.
    fn replace(
        &self,
        path: &str,
        (old, new): (Option<Vec<u8>>, Option<Vec<u8>>),
        entry: Option<Entry>,
    ) -> io::Result<()> {
        if old == new {
            return Ok(());
        } else if entry.is_some() {
            self.folder.append(NOTE, &note::lines(entry))?;
        }
        if self.folder.read(path)? != old {
            return Err(io::Error::other(format!(
                "{path} was saved meanwhile, so run prepare again"
            )));
        }
        new.map_or_else(|| self.folder.remove(path), |it| self.folder.write(path, &it))
    }
}
