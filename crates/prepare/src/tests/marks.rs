//! Each scan, picture and text carries its sheet's mark, and so does the label. Staff insert, remove, renumber and
//! redact, and publish in every way that there is, with or without a run before.

use std::collections::BTreeSet;
use std::sync::Arc;

use fastrand::Rng;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use sectionstore_client::sheets::{TABLE, Table};
use sectionstore_client::testing::{Memory as Network, fail_each_call};
use sectionstore_client::{FolderEntry, Link};

use super::{Files, Memory};
use crate::note::NOTE;
use crate::rows::{Row, Rows, is_output};
use crate::{Checked, Edited, Harm, Survey, inspect};

fn save<'a>(network: &'a Arc<Network>, files: Files) -> LocalBoxFuture<'a, Link> {
    async move {
        let mut entries = Vec::new();
        for name in BTreeSet::from_iter(files.keys().filter_map(|it| it.split('/').next())) {
            let inner = files.iter().filter_map(|(path, bytes)| {
                Some((path.strip_prefix(name)?.strip_prefix('/')?.to_owned(), bytes.clone()))
            });
            let link = match files.get(name).cloned().map(std::io::Cursor::new) {
                Some(bytes) => network.publisher().put_stream(bytes).await.unwrap(),
                None => save(network, inner.collect()).await,
            };
            entries.push(FolderEntry { name: name.into(), link });
        }
        network.save_folder(entries)
    }
    .boxed_local()
}

async fn harms(versions: [&Files; 2], checked: &Checked, adds: bool) -> Vec<Harm> {
    let network = Network::new(1 << 16);
    let [old, new] =
        [save(&network, versions[0].clone()).await, save(&network, versions[1].clone()).await];
    let edit = Edited { versions: [&old, &new], checked, adds, is_taken_down: &|_| false };
    edit.harms(&network.reader()).await.unwrap()
}

/// What `put` finds in a folder with these `files`. None if it refuses that.
fn check(files: &Files) -> Option<Checked> {
    let (folder, mut survey) = (tempfile::tempdir().unwrap(), Survey::default());
    for (path, bytes) in files {
        std::fs::create_dir_all(folder.path().join(path).parent().unwrap()).unwrap();
        std::fs::write(folder.path().join(path), bytes).unwrap();
        survey.add(path);
    }
    let found = inspect(folder.path(), &survey, None).unwrap();
    let is_sound =
        found.outdated.is_empty() && found.doubted.is_empty() && found.unnoted.is_empty();
    is_sound.then_some(found.checked)
}

/// Such as `s7r2`, for the second redaction of sheet 7.
fn marks(bytes: &[u8]) -> Vec<String> {
    let text = String::from_utf8_lossy(bytes);
    text.rsplit(' ').next().unwrap().split('|').map(String::from).collect()
}

fn sheet_of(mark: &str) -> &str {
    mark.split('r').next().unwrap()
}

struct Model {
    memory: Memory,
    /// The one master, unless each sheet has its own, with a text.
    book: Option<&'static str>,
    /// The marks of each sheet's scan and text.
    sheets: Vec<[String; 2]>,
    count: usize,
    published: Files,
}

impl Model {
    fn lay_out(&self) {
        self.memory
            .files
            .lock()
            .unwrap()
            .retain(|it, _| !it.starts_with("tif/") && !it.starts_with("ocr/"));
        if let Some(book) = self.book {
            return self
                .memory
                .set(book, Vec::from_iter(self.sheets.iter().map(|it| &*it[0])).join("|"));
        }
        for (number, [scan, text]) in (1..).zip(&self.sheets) {
            self.memory.set(&format!("tif/{number:02}.tif"), scan);
            self.memory.set(&format!("ocr/{number:02}.txt"), format!("Text {text}"));
        }
    }

    fn change(&mut self, rng: &mut Rng, last: &mut Option<(usize, usize)>) {
        self.count += 1;
        let (at, count) = (rng.usize(..self.sheets.len()), self.count);
        let kind = rng.usize(..5);
        // Nothing tells a new sheet in a removed one's place from a correction.
        if last.replace((kind, at)).is_some_and(|it| it.0 + kind == 1 && it.1.abs_diff(at) < 2) {
            return;
        }
        match kind {
            0 => self.sheets.insert(at, [(); 2].map(|()| format!("s{count}r0"))),
            1 if self.sheets.len() > 3 => _ = self.sheets.remove(at),
            2 => self.sheets.swap(at, 0),
            // No run can know what a scan was before any has seen it.
            _ if !self.published.values().any(|it| marks(it).contains(&self.sheets[at][0])) => {}
            _ => {
                if self.book.is_none() && rng.bool() {
                    self.memory.set(&format!("originals/{:02}.tif", at + 1), &self.sheets[at][0]);
                }
                self.sheets[at][0] = format!("{}r{count}", sheet_of(&self.sheets[at][0]));
            }
        }
        println!("{:?}", Vec::from_iter(self.sheets.iter().map(|it| &it[0])));
        self.lay_out();
    }

    /// Runs `prepare`, does as it says, and labels the new sheets.
    fn prepare(&mut self, rng: &mut Rng) {
        if rng.usize(..3) == 0 {
            *self.memory.fuse.lock().unwrap() = Some(rng.usize(1..30));
            self.memory.try_run();
            *self.memory.fuse.lock().unwrap() = None;
        }
        let table = self.memory.all().get(TABLE).cloned();
        let mut problems = self.memory.try_run().unwrap();
        if let Some(why) = problems.get(TABLE) {
            assert!(why.contains("labels might land on other scans"), "{why}");
            assert_eq!(self.memory.all().get(TABLE), table.as_ref());
            self.write_table();
            *self.memory.keeps_named.lock().unwrap() =
                self.memory.all().get(TABLE) == table.as_ref();
            problems = self.memory.try_run().unwrap();
        }
        for (at, [scan, text]) in self.sheets.iter_mut().enumerate() {
            let is_named = problems.remove(&format!("ocr/{:02}.txt", at + 1)).is_some();
            assert_eq!(is_named, self.book.is_none() && scan != text, "{scan}, {text}");
            text.clone_from(scan);
        }
        let originals = self.memory.all().into_keys().filter(|it| it.starts_with("originals/"));
        for path in originals {
            problems.remove(&path);
            self.memory.take(&path);
        }
        assert_eq!(problems, [].into());
        self.lay_out();
        assert_eq!(self.memory.run(), "");
        let mut rows = Rows::parse(&self.memory.all()[TABLE]).unwrap();
        assert_eq!(rows.rows.len(), self.sheets.len());
        for Row { sheet, .. } in rows.rows.iter_mut().filter(|it| !it.sheet.label.starts_with('s'))
        {
            let mark = &marks(&self.memory.all()[sheet.image.as_ref().unwrap()])[0];
            assert!(
                !String::from_utf8_lossy(table.as_deref().unwrap_or_default())
                    .contains(&format!("{},", sheet_of(mark))),
                "{mark} has lost its label"
            );
            sheet.label = sheet_of(mark).into();
        }
        self.memory.set(TABLE, rows.write().unwrap());
    }

    /// As staff do when they are asked to.
    fn write_table(&self) {
        let row = |(number, [scan, _]): (usize, &[String; 2])| match self.book {
            Some(book) => format!("{},,,{book},,{number}\n", sheet_of(scan)),
            None => format!("{},,,tif/{number:02}.tif,ocr/{number:02}.txt,\n", sheet_of(scan)),
        };
        let rows = String::from_iter((1..).zip(&self.sheets).map(row));
        self.memory.set(TABLE, format!("label,image,thumbnail,master,text,page in master\n{rows}"));
    }

    /// Tries one of the ways, and says whether it was taken.
    async fn publish(&mut self, way: usize, rng: &mut Rng) -> bool {
        let (mut local, mut new) = (self.memory.all(), self.published.clone());
        let is_a_scan = |it: &&String| it.starts_with("tif/") || Some(&***it) == self.book;
        let (mut checked, adds) = (Some(Checked::default()), way == 1);
        match way {
            // The folder, with `--add`, and without its hidden files.
            0..3 => {
                checked = check(&local);
                local.retain(|it, _| way != 2 || it != NOTE);
                new.retain(|_, _| adds);
                new.extend(local);
            }
            // One scan from elsewhere, and `rm`.
            3 => {
                let path = rng.choice(Vec::from_iter(new.keys().filter(is_a_scan))).unwrap();
                new.insert(path.clone(), local.get(path).cloned().unwrap_or(b"s0r0".into()));
            }
            4 => {
                _ = new.remove(
                    &rng.choice(Vec::from_iter(new.keys().filter(is_a_scan))).unwrap().clone(),
                )
            }
            // A copy that is prepared afresh, as after making a bag again.
            _ => {
                local
                    .retain(|it, _| !is_output(it) && it != TABLE && !it.starts_with("originals/"));
                let copy = Memory { files: local.into(), ..Memory::default() };
                copy.run();
                (checked, new) = (check(&copy.all()), copy.all());
            }
        }
        let Some(checked) = checked else { return false };
        let is_taken = harms([&self.published, &new], &checked, adds).await.is_empty();
        if is_taken {
            self.published = new;
            self.judge();
        }
        is_taken
    }

    fn judge(&self) {
        let files = &self.published;
        let scans =
            files.iter().filter(|it| it.0.starts_with("tif/") || Some(&**it.0) == self.book);
        let scans = BTreeSet::from_iter(scans.flat_map(|it| marks(it.1)));
        // A file that no run has met is an ordinary one, which its publisher has chosen to save.
        let is_a_form = |it: &str| it != TABLE && it != NOTE && !it.starts_with("originals/");
        for (path, bytes) in files.iter().filter(|it| is_a_form(it.0)) {
            assert!(marks(bytes).iter().all(|it| scans.contains(it)), "{path} is outdated");
        }
        for sheet in Table::parse(&files[TABLE]).unwrap().sheets {
            let own = sheet.forms().filter(|it| Some(it.1) != self.book);
            let own = BTreeSet::from_iter(own.flat_map(|it| marks(&files[it.1])));
            assert_eq!(own.len(), 1, "{sheet:?} has {own:?}");
            let is_labelled = sheet.label.starts_with('s');
            assert!(
                !is_labelled || sheet.label == sheet_of(own.first().unwrap()),
                "{sheet:?} has {own:?}"
            );
        }
    }
}

#[tokio::test]
async fn labels_and_forms_stay_with_their_scans_and_nothing_redacted_is_published() {
    // With one thread, a seed fixes the point of each kill.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let seeds = std::env::var("SEEDS").map_or(45, |it| it.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let book = [None, Some("book.tif"), Some("book.pdf")][seed as usize % 3];
        let sheets = Vec::from_iter((1..=5).map(|it| [(); 2].map(|()| format!("s{it}r0"))));
        let mut model =
            Model { memory: Memory::default(), book, sheets, count: 5, published: Files::new() };
        model.lay_out();
        for step in 0..8 {
            pool.install(|| model.prepare(&mut rng));
            let way = rng.usize(..6);
            if step > 0 && way < 3 {
                model.publish(way, &mut rng).await;
            }
            assert!(model.publish(0, &mut rng).await, "a volume that is in order is refused");
            let mut last = None;
            (0..rng.usize(1..3)).for_each(|_| model.change(&mut rng, &mut last));
            let before = model.published.clone();
            model.publish(way, &mut rng).await;
            model.published = before;
        }
    }
}

fn prepared(paths: &str) -> Files {
    let memory = Memory::of(paths);
    assert_eq!(memory.run(), "");
    memory.all()
}

#[tokio::test]
async fn a_second_batch_does_not_take_the_first_ones_rows_away() {
    let (first, second) = (prepared("v/{1,2}.tif"), prepared("v/3.tif"));
    let both = Files::from_iter(first.clone().into_iter().chain(second.clone()));
    let found = harms([&first, &both], &check(&second).unwrap(), true).await;
    assert!(found[0].volume == "v" && found[0].unlisted.contains("2.tif"), "{found:?}");
    let whole = prepared("v/{1,2,3}.tif");
    assert_eq!(harms([&first, &whole], &check(&whole).unwrap(), true).await, []);
}

#[tokio::test]
async fn a_fault_that_is_there_already_holds_up_no_other_edit() {
    let mut old = prepared("v/{1,2}.{tif,txt} w/1.tif");
    old.remove("v/1.tif");
    let mut new = old.clone();
    new.insert("v/2.txt".into(), b"corrected".into());
    new.retain(|it, _| !it.starts_with("w/"));
    assert_eq!(harms([&old, &new], &Checked::default(), false).await, []);
}

#[tokio::test]
async fn forms_that_staff_have_kept_are_published_and_so_is_a_table_without_a_row() {
    let memory = Memory::of("{1,2}.{tif,txt}");
    memory.run();
    let old = memory.all();
    memory.set("1.tif", "corrected");
    memory.set(TABLE, Vec::from_iter(memory.text(TABLE).lines().take(2)).join("\n"));
    assert_eq!(memory.run(), "1.txt");
    *memory.keeps_named.lock().unwrap() = true;
    assert_eq!(memory.run(), "");
    let new = memory.all();
    for checked in [check(&new).unwrap(), Checked::default()] {
        assert_eq!(harms([&old, &new], &checked, false).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn no_failed_read_lets_an_edit_pass() {
    let build = async || {
        let (network, mut files) = (Network::new(1 << 16), prepared("v/{1,2}.tif"));
        let old = save(&network, files.clone()).await;
        files.remove("v/1.tif");
        let new = save(&network, files).await;
        (network.clone(), (network, old, new))
    };
    let look = async |(network, old, new): &(Arc<Network>, Link, Link)| {
        let checked = &Checked::default();
        let edit = Edited { versions: [old, new], checked, adds: false, is_taken_down: &|_| false };
        edit.harms(&network.reader()).await.inspect(|it| assert_eq!(it[0].outdated.len(), 2))
    };
    fail_each_call(build, look, async |_| {}).await;
}

#[tokio::test]
async fn an_addition_leaves_no_form_that_the_folder_has_lost_or_left_out() {
    let memory = Memory::of("{1,2}.{tif,txt}");
    memory.run();
    let old = memory.all();
    memory.set("1.tif", "redacted");
    memory.take("1.txt");
    assert_eq!(memory.run(), "");
    let mut new = old.clone();
    new.extend(memory.all().into_iter().filter(|it| !it.0.ends_with(".jpg")));
    let found = harms([&old, &new], &check(&memory.all()).unwrap(), true).await;
    let right = ["1.txt", "sheets.files/images/1.tif.jpg", "sheets.files/thumbnails/1.tif.jpg"];
    assert_eq!(Vec::from_iter(found[0].outdated.keys()), right);
}

#[tokio::test]
async fn a_scan_without_a_row_does_not_leave_its_picture_and_private_masters_are_noticed() {
    let mut old = prepared("{1,2}.tif");
    let table = Vec::from_iter(String::from_utf8_lossy(&old[TABLE]).lines().take(2)).join("\n");
    old.insert(TABLE.into(), table.into());
    old.remove("1.tif");
    let mut new = old.clone();
    new.remove("2.tif");
    let found = harms([&old, &new], &Checked::default(), false).await;
    assert!(
        found[0].outdated.contains_key("sheets.files/images/2.tif.jpg") && found[0].lacks_masters
    );
}
