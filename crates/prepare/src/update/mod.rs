//! One run in one volume. Its order makes a kill harmless at any point:
//!
//! 1. Outputs whose source has changed or gone are removed. That needs only the note, so a bad table cannot stop it.
//! 2. The rows are decided. A bad table or METS ends the run here, and so do rows that cannot be [followed](following).
//!    Then the [`doubts`] are noted.
//! 3. What the rows lack is made, and outputs that no row needs are removed.
//! 4. The table is written, and then the note.
//!
//! A file is removed or replaced only if it has the hash that the note has for it. The one exception is a table that
//! staff have edited, which is rewritten with their edits if its files have changed. The old one is then kept
//! outside the volume.

mod doubts;
mod following;
mod outputs;
mod wholes;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Mutex;

use rayon::prelude::*;
use sectionstore_client::sheets::{ABOUT, About, BadTable, Sheet, TABLE, Table};

use crate::moves::{Hashes, Moves};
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
    barred: BTreeMap<String, Option<(Made, String)>>,
    counts: Counts,
}

struct Run<'a> {
    folder: &'a dyn Folder,
    /// After the sweep it lacks the `originals`.
    volume: Volume,
    watcher: &'a dyn Watcher,
    note: Note,
    hashes: Hashes,
    moves: Moves,
    /// The copies that staff have kept of replaced files, each with that file. Nothing is made of them.
    originals: BTreeMap<String, String>,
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
    let (hashes, moves, originals, stock) = Default::default();
    let volume = volume.clone();
    let mut run =
        Run { folder, volume, watcher, note, hashes, moves, originals, keeps_named, stock };
    run.sweep()?;
    let table = folder.read(TABLE)?;
    run.note.go_with(table.as_deref().unwrap_or_default());
    run.find_moves();
    let renewed = run.renew(table);
    run.name_barred();
    if let Some(entries) = renewed? {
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

    fn find_moves(&mut self) {
        let (note, files) = (&self.note, &self.volume.files);
        let may_be_a_form = |it: &&String| {
            !note.seen.is_empty() && (Kind::of(it) != Kind::Unknown || note.seen.contains_key(*it))
        };
        // A form that cannot be read is named when its row is decided.
        let hash = |it: &String| Some((it.clone(), self.folder.examine(it).ok()?.hash));
        self.hashes = files.par_iter().filter(may_be_a_form).filter_map(hash).collect();
        self.moves = Moves::find(&note.seen, files, &self.hashes);
        self.originals = self.moves.originals(note, &self.hashes);
        self.originals.retain(|path, _| !(self.keeps_named && note.doubts.contains_key(path)));
        self.volume.files.retain(|it| !self.originals.contains_key(it));
    }

    /// Gives the new note, unless the `old` table or METS is refused.
    fn renew(&self, old: Option<Vec<u8>>) -> io::Result<Option<Vec<Entry>>> {
        let is_unlisted = |it: &str| self.volume.unlisted.iter().any(|of| of == it);
        if self.note.seen.keys().any(|it| upwards(it).any(is_unlisted)) {
            self.problem(TABLE, "is left as it is, as some of its files cannot be reached");
            return Ok(None);
        }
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
        let staffs = staffs.zip(old.as_deref());
        let Some((mut rows, known, wholes)) = self.decide(proposal, staffs, &earlier)? else {
            return Ok(None);
        };
        let sheets = Vec::from_iter(rows.rows.iter().map(|it| &it.sheet));
        let doubts = self.doubt((&earlier, &sheets), &wholes)?;
        if let Err(why) =
            rows.write().map(drop).or_else(|why| rows.rows.is_empty().then_some(()).ok_or(why))
        {
            self.problem(TABLE, format!("cannot be written, as {why}"));
            return Ok(None);
        }
        self.fill(&mut rows, &known, &earlier)?;
        let table = match (&edited, rows.rows.is_empty()) {
            (Some(edited), _) if *edited == rows => old.clone(),
            (Some(_), true) => Some(b"label,image,thumbnail,master,text\n".into()),
            (None, true) => None,
            _ => Some(rows.write().map_err(io::Error::other)?),
        };
        if let Some(old) = old.as_ref().filter(|_| edited.is_some() && old != table) {
            let kept = self.folder.keep(old)?;
            let text =
                kept.map(|it| format!("is brought up to date, and the old one is kept as {it:?}"));
            text.into_iter().for_each(|it| self.watcher.remark(Remark::notice(TABLE, it)));
        }
        let seen = self.foresee(&known, table.as_deref().unwrap_or_default())?;
        let written = table
            .as_ref()
            .filter(|_| edited.is_none())
            .map(|it| Entry::Written(TABLE.into(), hash(it)));
        self.replace(TABLE, (old, table), written.clone())?;
        let mut stock = self.stock();
        stock.counts.sheets = rows.rows.len();
        let barred = stock.barred.iter().filter_map(|(path, it)| Some((path, &it.as_ref()?.0)));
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
        let mut proposal = propose(&self.volume, &parsed.into_iter().collect::<Option<Vec<_>>>()?);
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
        staffs: Option<(Rows, &[u8])>,
        earlier: &[Sheet],
    ) -> io::Result<Option<(Rows, Known, Vec<String>)>> {
        let files = &self.volume.files;
        let mut wanted = BTreeSet::from_iter(sheets.iter().flat_map(Sheet::forms).map(|it| it.1));
        let named = staffs.iter().flat_map(|it| it.0.paths());
        let heirs = named.flat_map(|it| files.get(it).into_iter().chain(self.moves.heir(it)));
        wanted.extend(heirs.map(|it| &**it));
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
        if let Some((mut staffs, table)) = staffs {
            let Some(course) = self.follow((&staffs, table), &known)? else { return Ok(None) };
            let dropped = staffs.merge(rows, (&known, &paths), (&self.note.seen, &course));
            if dropped.len() > MOST_DROPPED {
                let why = format!(
                    "would lose {} rows, from {:?} on, as their scans have gone: put those back, or \
                     delete the rows yourself",
                    dropped.len(),
                    dropped[0]
                );
                self.problem(TABLE, why);
                return Ok(None);
            }
            rows = staffs;
            // What staff have taken out stays out.
            let is_new = |path| !self.note.seen.contains_key(path);
            wholes.iter().filter(|it| is_new(it.0)).for_each(|it| wholes::state(&mut rows, it));
            self.extend(&mut rows, &wholes, earlier, &course);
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
        Ok(Some((rows, known, paths)))
    }

    /// Notes what is seen once the `table` is written, and gives the entries for afterwards.
    fn foresee(&self, known: &Known, table: &[u8]) -> io::Result<Vec<Entry>> {
        let (old, mut seen) = (&self.note.seen, BTreeMap::new());
        // What cannot be read now may well be as it was.
        seen.extend(self.moves.same.iter().map(|(path, now)| (now.clone(), old[path].clone())));
        seen.retain(|path, _| known.contains_key(path) || !self.hashes.contains_key(path));
        for (path, facts) in known {
            let listed = pages(known, path).or(old.get(path).map(|it| it.listed)).unwrap_or(1);
            seen.insert(path.clone(), Seen { hash: facts.hash.clone(), listed });
        }
        let gone =
            old.iter().filter(|(path, it)| seen.get(*path).is_none_or(|now| now.hash != it.hash));
        let gone =
            BTreeSet::from_iter(gone.map(|(path, it)| (note::name_mark(path), it.hash.clone())));
        let entry = |(name, hash): &(String, String)| Entry::Former(name.clone(), hash.clone());
        if seen != *old {
            let next = Entry::Next(hash(table), seen.clone());
            self.folder.append(NOTE, &note::lines(gone.iter().map(entry).chain([next])))?;
        }
        let former =
            Vec::from_iter(self.note.former.union(&gone).filter(|_| !seen.is_empty()).map(entry));
        let mark = (!seen.is_empty()).then_some(Entry::SeesAll);
        Ok(seen
            .into_iter()
            .map(|(path, it)| Entry::Seen(path, it))
            .chain(former)
            .chain(mark)
            .collect())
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
