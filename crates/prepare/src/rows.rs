//! A table's rows, and what becomes of those that staff have edited.
//!
//! Their labels, order, pairing and columns of their own all stay. Each row takes the [`Course`] of its files and its
//! page, and a file that has gone leaves its row. A new file joins its sheet's row, and a new sheet comes after the one
//! that it follows by name or in METS. What staff have taken out stays out.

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

/// Where the files of the last run, and their pages, are now.
#[derive(Default)]
pub struct Course {
    /// By each old name, the new one, and for each page its new place from 0.
    ways: HashMap<String, (Option<String>, Vec<Option<usize>>)>,
    /// The files and pages, from 1, that the table has had.
    had: HashSet<(String, usize)>,
}

impl Course {
    pub fn lead(&mut self, old: &str, new: Option<&String>, pages: Vec<Option<usize>>) {
        self.had.extend(
            new.iter().flat_map(|new| pages.iter().flatten().map(|it| ((*new).clone(), it + 1))),
        );
        self.ways.insert(old.into(), (new.cloned(), pages));
    }

    /// If the table lacks one that is not new, staff have taken it out.
    pub fn is_new(&self, path: &str, page: usize) -> bool {
        !self.had.contains(&(path.to_owned(), page))
    }

    fn name(&self, old: &str) -> Option<String> {
        self.ways.get(old).map_or(Some(old.into()), |it| it.0.clone())
    }

    fn page(&self, master: &str, old: usize) -> Option<usize> {
        let place = self.ways.get(master).and_then(|it| it.1.get(old - 1));
        place.map_or(Some(old), |it| it.map(|it| it + 1))
    }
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
        let rows = sheets.into_iter().zip(&lines).zip(2..).map(|((sheet, cells), line)| {
            let page = page.map(|at| cell(cells, at)).filter(|it| !it.trim().is_empty());
            // A spreadsheet may give a whole number its decimals.
            let number = |it: &str| {
                let (whole, rest) = it.trim().split_once(['.', ',']).unwrap_or((it.trim(), ""));
                whole.parse().ok().filter(|it| *it > 0 && rest.bytes().all(|it| it == b'0'))
            };
            let refuse =
                |it: &str| BadTable::Row { line, why: format!("has {it:?} for its {PAGE}") };
            let page = page.map(|it| number(&it).ok_or_else(|| refuse(&it))).transpose()?;
            Ok(Row { sheet, page, remarks: pick(cells) })
        });
        Ok(Self { rows: rows.collect::<Result<_, BadTable>>()?, columns: pick(&header) })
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
        rows.number_pages(|it| pages(known, it));
        rows
    }

    /// Gives the rows that share a master its pages, of which it has `count`.
    fn number_pages(&mut self, count: impl Fn(&str) -> Option<usize>) {
        let stated = self.rows.iter().filter_map(|it| Some((it.sheet.master.clone()?, it.page?)));
        let (stated, mut last) = (HashSet::<_>::from_iter(stated), HashMap::<_, usize>::new());
        for row in self.rows.iter_mut().filter(|it| it.page.is_none()) {
            if let Some(master) = row.sheet.master.as_ref().filter(|it| count(it) > Some(1)) {
                let last = last.entry(master.clone()).or_default();
                row.page = (*last + 1..).find(|it| !stated.contains(&(master.clone(), *it)));
                *last = row.page.unwrap_or_default();
            }
        }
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
        (known, wholes): (&Known, &[String]),
        (seen, course): (&BTreeMap<String, Seen>, &Course),
    ) -> Vec<String> {
        self.number_pages(|it| seen.get(it).map(|it| it.listed).or(pages(known, it)));
        let mut dropped = Vec::new();
        self.rows.retain_mut(|Row { sheet, page, .. }| {
            let shows = |it: &Sheet| it.image.is_some() || it.master.is_some();
            let did_show = shows(sheet);
            let place = course.page(sheet.master.as_deref().unwrap_or_default(), page.unwrap_or(1));
            rename(sheet, |path| course.name(path));
            if did_show && !shows(sheet) {
                let next = sheet
                    .others
                    .iter()
                    .position(|it| Kind::of(it) <= Kind::Pdf && !wholes.contains(it));
                sheet.master = next.map(|at| sheet.others.remove(at));
            }
            let count = sheet.master.as_ref().and_then(|it| pages(known, it));
            let has_its_page = place.is_some_and(|it| count.is_none_or(|count| it <= count));
            *page = count.map_or(*page, |count| place.filter(|_| count > 1));
            let stays = sheet.forms().next().is_some()
                && (shows(sheet) || !did_show)
                && (has_its_page || sheet.image.is_some());
            dropped.extend((!stays).then(|| sheet.label.clone()));
            stays
        });
        self.admit(proposed, |path, page| course.is_new(path, page));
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
