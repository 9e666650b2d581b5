//! Staff add, redact, rename and remove scans, edit the table and retouch outputs, and runs are killed at any point.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use sectionstore_client::sheets::TABLE;

use super::{Files, Memory};
use crate::note::NOTE;
use crate::rows::{Rows, is_output};

/// A scan's number, and a page of it.
type Place = (usize, usize);

#[derive(Default)]
struct Model {
    memory: Memory,
    /// Each with its path and its pages' words. No word or number is used twice.
    scans: BTreeMap<usize, (String, Vec<String>)>,
    count: usize,
    /// The rows as staff have last saved them, each with its label.
    edited: Vec<(Place, String)>,
    taken_out: BTreeSet<Place>,
    retouched: BTreeSet<String>,
    /// The table, while a bad one stands in its place.
    good_table: Option<Vec<u8>>,
    /// Those that have been changed or renamed since a run has ended. Both at once make a scan a new one.
    touched: BTreeSet<usize>,
    is_settled: bool,
    /// Whether a master has got another number of pages while some had no row, or a retouched picture.
    has_unknown_pages: bool,
}

impl Model {
    fn next(&mut self) -> usize {
        self.count += 1;
        self.count
    }

    fn save(&mut self, scan: usize, path: String, pages: usize) {
        // All its pages change, or some are added or removed at its end. `marks` has the other changes.
        let old = self.scans.get(&scan).map(|it| it.1.clone()).filter(|it| it.len() != pages);
        self.has_unknown_pages |= old.is_some()
            && (self.taken_out.iter().any(|it| it.0 == scan)
                || self.retouched.iter().any(|it| it.contains(&path)));
        let new = std::iter::repeat_with(|| format!("word{}", self.next()));
        let words = Vec::from_iter(old.into_iter().flatten().chain(new).take(pages));
        self.memory.set(&path, words.join("|"));
        self.scans.insert(scan, (path, words));
        self.edited.retain(|it| it.0.0 != scan || it.0.1 <= pages);
        self.taken_out.retain(|it| it.0 != scan || it.1 <= pages);
    }

    fn act(&mut self, rng: &mut Rng) {
        let scan = rng.choice(self.scans.keys().copied().collect::<Vec<_>>());
        let (number, was_settled) = (self.next(), std::mem::take(&mut self.is_settled));
        match (rng.usize(..10), scan) {
            (0..3, _) | (_, None) => {
                let (end, pages) = [("tif", 1), ("tif", 3), ("png", 1)][rng.usize(..3)];
                self.save(
                    number,
                    format!("scans/{}.{end}", rng.usize(..100) * 1000 + number),
                    pages,
                );
            }
            (3, Some(scan)) if self.touched.insert(scan) => {
                let (path, words) = self.scans[&scan].clone();
                self.save(scan, path, if words.len() > 1 { rng.usize(1..5) } else { 1 });
            }
            (4, Some(scan)) if self.touched.insert(scan) => {
                let path = &mut self.scans.get_mut(&scan).unwrap().0;
                let bytes = self.memory.take(path).unwrap();
                *path = format!("scans/{number}.{}", crate::names::extension(path));
                self.memory.set(path, bytes);
            }
            (5, Some(scan)) => _ = self.memory.take(&self.scans.remove(&scan).unwrap().0),
            (6 | 7, _) if was_settled => self.edit(rng),
            (8, _) if was_settled && rng.bool() => {
                let outputs =
                    self.memory.all().into_keys().filter(|it| is_output(it) && it != NOTE);
                if let Some(path) = rng.choice(Vec::from_iter(outputs)) {
                    self.memory.set(&path, "retouched");
                    self.retouched.insert(path);
                }
            }
            (9, _) if was_settled => {
                self.good_table = self.memory.take(TABLE);
                self.memory.set(TABLE, "label,image\n\"");
            }
            _ => {}
        }
    }

    fn rows(&self) -> (Rows, Vec<Place>) {
        let rows =
            self.memory.all().get(TABLE).and_then(|it| Rows::parse(it).ok()).unwrap_or_default();
        let places = rows.rows.iter().map(|row| {
            let path = row.sheet.master.as_ref().or(row.sheet.image.as_ref()).unwrap();
            let scan = self
                .scans
                .iter()
                .find(|it| it.1.0 == *path)
                .expect("a row names a scan that has gone");
            (*scan.0, row.page.unwrap_or(1))
        });
        let places = places.collect();
        (rows, places)
    }

    fn edit(&mut self, rng: &mut Rng) {
        let (rows, places) = self.rows();
        let mut both = Vec::from_iter(rows.rows.into_iter().zip(places));
        rng.shuffle(&mut both);
        if both.len() < 2 {
            return;
        } else if rng.bool() {
            self.taken_out.extend(both.pop().map(|it| it.1));
        }
        for (row, _) in &mut both {
            row.sheet.label = format!("={}, \"verso\"", self.next());
            row.remarks = vec![format!("on {}", row.sheet.label)];
        }
        self.edited = both.iter().map(|it| (it.1, it.0.sheet.label.clone())).collect();
        let rows = Rows {
            rows: both.into_iter().map(|it| it.0).collect(),
            columns: vec!["condition".into()],
        };
        self.memory.set(TABLE, rows.write().unwrap());
    }

    fn staffs(&self) -> Files {
        let is_theirs = |path: &String| match &**path {
            TABLE => self.good_table.is_some(),
            _ => !is_output(path) || self.retouched.contains(path),
        };
        self.memory.all().into_iter().filter(|it| is_theirs(&it.0)).collect()
    }

    fn run(&mut self, fuse: Option<usize>) {
        let before = self.staffs();
        *self.memory.fuse.lock().unwrap() = fuse;
        let problems = self.memory.try_run();
        assert_eq!(self.staffs(), before, "a file of the staff's has changed");
        let Some(mut problems) = problems else { return };
        let files = self.memory.all();
        for (path, bytes) in files.iter().filter(|it| is_output(it.0) && it.0 != NOTE) {
            let word = String::from_utf8_lossy(bytes).rsplit(' ').next().unwrap().to_owned();
            assert!(
                word == "retouched" || self.scans.values().any(|it| it.1.contains(&word)),
                "{path} is outdated"
            );
        }
        if let Some(table) = self.good_table.take() {
            assert!(problems.contains_key(TABLE));
            return self.memory.set(TABLE, table);
        }
        if problems.get(TABLE).is_some_and(|it| it.contains("might land")) {
            // A page without a picture of ours cannot be known again. Staff see that the table is right.
            assert!(self.has_unknown_pages);
            *self.memory.keeps_named.lock().unwrap() = true;
            return self.run(None);
        }
        let (rows, places) = self.rows();
        let pages =
            self.scans.iter().flat_map(|(scan, it)| (1..=it.1.len()).map(|page| (*scan, page)));
        let mut sorted = places.clone();
        sorted.sort();
        assert_eq!(sorted, Vec::from_iter(pages.filter(|it| !self.taken_out.contains(it))));
        let mut edited =
            self.edited.iter().filter(|it| self.scans.contains_key(&it.0.0)).peekable();
        for (row, place) in rows.rows.iter().zip(places) {
            if let Some((_, label)) = edited.next_if(|it| it.0 == place) {
                assert_eq!((&row.sheet.label, &row.remarks), (label, &vec![format!("on {label}")]));
            }
            let word = &self.scans[&place.0].1[place.1 - 1];
            for cell in [&row.sheet.image, &row.sheet.thumbnail] {
                let shown = cell.as_ref().map(|it| self.memory.text(it));
                let is_right = |it: String| it.ends_with(word) || it.ends_with("retouched");
                assert!(
                    shown.map_or(!problems.is_empty(), is_right),
                    "{row:?} does not show {word}"
                );
            }
        }
        assert_eq!(edited.next(), None, "the staff's order is lost");
        let used =
            BTreeSet::from_iter(rows.rows.iter().flat_map(|it| it.sheet.forms()).map(|it| it.1));
        for path in files.keys().filter(|it| is_output(it) && *it != NOTE && !used.contains(&***it))
        {
            assert!(
                problems.remove(path).is_some() && self.retouched.remove(path),
                "{path} is left over"
            );
        }
        assert_eq!(problems, BTreeMap::new());
        *self.memory.fuse.lock().unwrap() = None;
        self.memory.run();
        assert_eq!(self.memory.all(), files, "a second run has changed something");
        // Staff delete what they are told to.
        let told = Vec::from_iter(self.memory.try_run().unwrap().into_keys());
        told.iter().for_each(|path| _ = self.memory.take(path));
        self.is_settled = told.is_empty() && files.contains_key(TABLE);
        self.touched.clear();
        self.has_unknown_pages = false;
    }
}

#[test]
fn edits_and_kills_leave_no_outdated_output_and_lose_nothing_of_the_staffs() {
    // With one thread, a seed fixes the point of each kill.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    // The last has once failed.
    for seed in (0..100).chain([811]) {
        println!("seed {seed}");
        let (mut rng, mut model) = (Rng::with_seed(seed), Model::default());
        for _ in 0..30 {
            (0..rng.usize(1..4)).for_each(|_| model.act(&mut rng));
            let fuse = rng.bool().then(|| rng.usize(1..12));
            pool.install(|| model.run(fuse));
        }
    }
}
