//! A table's rows, and what becomes of those that staff have edited.
//!
//! Their labels, order, pairing and columns of their own all stay. A file that has gone leaves its row, or is
//! followed to its new name by its hash. A new file joins its sheet's row, and a new sheet comes after the one that it
//! follows by name or in METS. What staff have taken out stays out.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use sectionstore_client::sheets::{BadTable, Role, Sheet, Table};
use sectionstore_client::{spelling, spreadsheet, text};

use crate::names::{Kind, upwards};
use crate::note::Seen;
use crate::{Facts, MADE};

/// Our own column, which readers ignore. Rows that share a master would otherwise be told apart only by their order.
const PAGE: &str = "page in master";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Row {
    pub sheet: Sheet,
    /// From 1, if its master has several.
    pub page: Option<usize>,
    /// The cells of the staff's own columns.
    pub remarks: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rows {
    pub rows: Vec<Row>,
    /// The names of the staff's own columns.
    pub columns: Vec<String>,
}

/// The staff's files that could be read.
pub type Known = BTreeMap<String, Facts>;

pub fn pages(known: &Known, path: &str) -> Option<usize> {
    Some(known.get(path)?.pages.as_ref().ok()?.len())
}

pub fn is_output(path: &str) -> bool {
    upwards(path).any(|it| it == MADE)
}

impl Rows {
    pub fn parse(bytes: &[u8]) -> Result<Self, BadTable> {
        let (sheets, text) = (Table::parse(bytes)?.sheets, text::from_bytes(bytes).0);
        let name = |it: &str| it.trim_matches(text::is_blank).to_lowercase();
        let cut = |by| {
            spreadsheet::rows(&text, by, true)
                .flatten()
                .map(|it| Vec::from_iter(it.cells().map(String::from)))
        };
        let is_header = |it: Vec<String>| {
            ["label", "image"].iter().all(|of| it.iter().any(|it| name(it) == *of))
        };
        let by = b",;\t".iter().find(|by| cut(**by).next().is_some_and(is_header));
        let mut lines = cut(*by.ok_or(BadTable::Column("label"))?);
        let (header, lines) = (lines.next().unwrap_or_default(), Vec::from_iter(lines));
        let cell = |line: &[String], at: usize| line.get(at).cloned().unwrap_or_default();
        let is_theirs = |at: &usize| match &*name(&cell(&header, *at)) {
            "label" | "image" | "thumbnail" | "master" | "text" | PAGE => false,
            "" => lines.iter().any(|it| !cell(it, *at).is_empty()),
            name => !name.starts_with("other"),
        };
        let width = lines.iter().map(Vec::len).fold(header.len(), usize::max);
        let theirs = Vec::from_iter((0..width).filter(is_theirs));
        let pick = |line: &[String]| Vec::from_iter(theirs.iter().map(|at| cell(line, *at)));
        let page = header.iter().position(|it| name(it) == PAGE);
        let rows = sheets.into_iter().zip(&lines).map(|(sheet, line)| Row {
            sheet,
            page: page.and_then(|at| cell(line, at).trim().parse().ok()).filter(|it| *it > 0),
            remarks: pick(line),
        });
        Ok(Self { rows: rows.collect(), columns: pick(&header) })
    }

    pub fn write(&self) -> Result<Vec<u8>, BadTable> {
        let plain =
            Table { sheets: self.rows.iter().map(|it| it.sheet.clone()).collect() }.write()?;
        let has_pages = self.rows.iter().any(|it| it.page.is_some());
        if !has_pages && self.columns.is_empty() {
            return Ok(plain);
        }
        let more = self
            .rows
            .iter()
            .map(|it| (it.page.map(|it| it.to_string()).unwrap_or_default(), &it.remarks));
        let more = [(PAGE.to_owned(), &self.columns)].into_iter().chain(more);
        let body = plain.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&plain);
        let mut writer = csv::Writer::from_writer(plain[..plain.len() - body.len()].to_vec());
        let lines = csv::ReaderBuilder::new().has_headers(false).from_reader(body).into_records();
        for (line, (page, remarks)) in lines.flatten().zip(more) {
            let remarks = (0..self.columns.len()).map(|at| remarks.get(at).map_or("", |it| it));
            let cells = line.iter().chain(has_pages.then_some(&*page)).chain(remarks);
            writer.write_record(cells).expect("its lines are equally long");
        }
        let bytes = writer.into_inner().expect("it writes to memory");
        Table::parse(&bytes).map(|_| bytes)
    }

    /// A row for each page of the proposed `sheets`.
    pub fn proposed(sheets: Vec<Sheet>, known: &Known) -> Self {
        let mut uses = HashMap::<_, usize>::new();
        sheets.iter().for_each(|it| *uses.entry(it.master.clone()).or_default() += 1);
        let (mut rows, is_alone) = (Vec::new(), sheets.len() == 1);
        for mut sheet in sheets {
            let count = sheet.master.as_ref().and_then(|it| pages(known, it)).unwrap_or(1);
            // METS may have given the pages already.
            if count == 1 || uses[&sheet.master] > 1 {
                rows.push(Row { sheet, ..Row::default() });
                continue;
            }
            // What stands beside a file with many pages is none of those pages.
            sheet.others.extend(
                [sheet.image.take(), sheet.thumbnail.take(), sheet.text.take()]
                    .into_iter()
                    .flatten(),
            );
            rows.extend((1..=count).map(|page| {
                let label = if is_alone {
                    page.to_string()
                } else {
                    format!("{}, page {page}", sheet.label)
                };
                Row {
                    sheet: Sheet { label, ..sheet.clone() },
                    page: Some(page),
                    remarks: Vec::new(),
                }
            }));
        }
        let mut rows = Self { rows, columns: Vec::new() };
        rows.number_pages(known);
        rows
    }

    /// Gives the rows that share a master its pages, and drops those whose page it no longer has.
    fn number_pages(&mut self, known: &Known) {
        let stated = self.rows.iter().filter_map(|it| Some((it.sheet.master.clone()?, it.page?)));
        let (stated, mut last) = (HashSet::<_>::from_iter(stated), HashMap::<_, usize>::new());
        self.rows.retain_mut(|row| {
            let Some(master) = &row.sheet.master else { return true };
            let Some(count) = pages(known, master) else { return true };
            if row.page.is_none() && count > 1 {
                let last = last.entry(master.clone()).or_default();
                row.page = (*last + 1..).find(|it| !stated.contains(&(master.clone(), *it)));
                *last = row.page.unwrap_or_default();
            }
            let stays = row.page.is_none_or(|it| it <= count) || row.sheet.image.is_some();
            row.page = row.page.filter(|_| count > 1);
            stays
        });
    }

    /// The staff's files that it names.
    pub fn paths(&self) -> BTreeSet<&str> {
        let forms = self.rows.iter().flat_map(|it| it.sheet.forms());
        forms.map(|it| it.1).filter(|it| !is_output(it)).collect()
    }

    /// Spells its paths as the `files` do, and takes our outputs out. It fails on a file that has never been there.
    pub fn resolve(
        &mut self,
        files: &BTreeSet<String>,
        seen: &BTreeMap<String, Seen>,
    ) -> Result<(), BadTable> {
        let spelt = HashMap::<_, _>::from_iter(
            seen.keys().chain(files).map(|it| (spelling::canonical(it), it)),
        );
        if let Some(path) =
            self.paths().into_iter().find(|it| !spelt.contains_key(&*spelling::canonical(it)))
        {
            return Err(BadTable::NoSuchFile(path.into()));
        }
        for row in &mut self.rows {
            rename(&mut row.sheet, |path| match files.get(path) {
                Some(path) => Some(path.clone()),
                None => spelt.get(&*spelling::canonical(path)).map(|it| (*it).clone()),
            });
        }
        Ok(())
    }

    /// Brings the staff's rows up to date. Gives the labels of those whose scans have gone, for which the PDFs of
    /// whole volumes cannot stand in.
    pub fn merge(
        &mut self,
        proposed: Self,
        (files, known, wholes): (&BTreeSet<String>, &Known, &[String]),
        seen: &BTreeMap<String, Seen>,
    ) -> Vec<String> {
        let still = seen.iter().filter(|it| !it.1.has_gone);
        let mut listed =
            HashMap::<_, _>::from_iter(still.map(|(path, it)| (path.clone(), it.listed)));
        let (named, mut arrivals) = (self.paths(), HashMap::<_, Vec<_>>::new());
        for (path, facts) in known.iter().rev().filter(|it| !named.contains(&**it.0)) {
            if listed.get(path).is_none_or(|it| *it == 0) {
                arrivals.entry((&facts.hash, Kind::of(path))).or_default().push(path.clone());
            }
        }
        let mut gone = Vec::from_iter(seen.iter().filter(|it| !files.contains(it.0)));
        gone.sort_by_key(|it| (!named.contains(&**it.0), std::cmp::Reverse(it.1.listed)));
        // A killed run may have written the new name into the table, but not into the note.
        let had = HashMap::<_, _>::from_iter(
            gone.iter().filter(|it| it.1.listed > 0).map(|it| (&it.1.hash, it.1.listed)),
        );
        for (path, listed) in listed.iter_mut().filter(|it| *it.1 == 0 && named.contains(&**it.0)) {
            *listed = known.get(path).and_then(|it| had.get(&it.hash)).copied().unwrap_or(0);
        }
        let moved = gone.into_iter().filter_map(|(path, it)| {
            let new = arrivals.get_mut(&(&it.hash, Kind::of(path)))?.pop()?;
            listed.insert(new.clone(), it.listed);
            Some((&**path, new))
        });
        let (moved, mut dropped) = (HashMap::<_, _>::from_iter(moved), Vec::new());
        self.rows.retain_mut(|Row { sheet, .. }| {
            let shows = |it: &Sheet| it.image.is_some() || it.master.is_some();
            let did_show = shows(sheet);
            rename(sheet, |path| files.get(path).or(moved.get(path)).cloned());
            if did_show && !shows(sheet) {
                let next = sheet
                    .others
                    .iter()
                    .position(|it| Kind::of(it) <= Kind::Pdf && !wholes.contains(it));
                sheet.master = next.map(|at| sheet.others.remove(at));
            }
            let stays = sheet.forms().next().is_some() && (shows(sheet) || !did_show);
            dropped.extend((!stays).then(|| sheet.label.clone()));
            stays
        });
        self.number_pages(known);
        self.admit(proposed, |path, page| listed.get(path).is_none_or(|it| *it < page));
        dropped
    }

    /// Adds those of the `proposed` files and pages that are new.
    fn admit(&mut self, proposed: Self, is_new: impl Fn(&str, usize) -> bool) {
        let mut places = HashMap::new();
        for (at, row) in self.rows.iter().enumerate() {
            places
                .extend(row.sheet.forms().map(|it| ((it.1.to_owned(), row.page.unwrap_or(1)), at)));
        }
        let (mut after, mut added) = (0, vec![Vec::new(); self.rows.len() + 1]);
        for row in proposed.rows {
            let page = row.page.unwrap_or(1);
            let place = |path: &str| places.get(&(path.to_owned(), page)).copied();
            let mut fresh =
                row.sheet.forms().filter(|it| place(it.1).is_none() && is_new(it.1, page));
            // A new scan beside a text that staff have paired otherwise is a new sheet.
            let mut scans = row.sheet.forms().filter(|it| Kind::of(it.1) <= Kind::Pdf);
            if let Some(at) = scans.find_map(|it| place(it.1)) {
                fresh.for_each(|(role, path)| put(&mut self.rows[at].sheet, role, path));
                after = at + 1;
            } else if fresh.any(|it| matches!(it.0, Role::Image | Role::Master)) {
                let mut row = row.clone();
                rename(&mut row.sheet, |path| place(path).is_none().then(|| path.into()));
                row.remarks.resize(self.columns.len(), String::new());
                added[after].push(row);
            }
        }
        let old = [None].into_iter().chain(self.rows.drain(..).map(Some));
        self.rows = old.zip(added).flat_map(|(old, new)| old.into_iter().chain(new)).collect();
    }
}

fn rename(sheet: &mut Sheet, new: impl Fn(&str) -> Option<String>) {
    for cell in [&mut sheet.image, &mut sheet.thumbnail, &mut sheet.master, &mut sheet.text] {
        *cell = cell.as_deref().and_then(&new);
    }
    sheet.others = sheet.others.iter().filter_map(|it| new(it)).collect();
}

fn put(sheet: &mut Sheet, role: Role, path: &str) {
    match (role, sheet) {
        (Role::Image, Sheet { image: cell @ None, .. })
        | (Role::Thumbnail, Sheet { thumbnail: cell @ None, .. })
        | (Role::Master, Sheet { master: cell @ None, .. })
        | (Role::Text, Sheet { text: cell @ None, .. }) => *cell = Some(path.into()),
        (_, sheet) => sheet.others.push(path.into()),
    }
}
