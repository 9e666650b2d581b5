//! Random volumes, tables, withdrawals and undos, against a model that knows only paths.

use std::collections::BTreeMap;
use std::fs;

use fastrand::Rng;
use sectionstore_client::cover;
use sectionstore_client::testing::Memory;

use super::*;

const SHEETS: usize = 5;
const PDFS: [&str; 2] = ["vol/all.PDF", "vol/vol_pdf/all.pdf"];

struct Model {
    /// Each file's path from the top, and its content.
    files: BTreeMap<String, String>,
    /// Each sheet's files that are there.
    rows: Vec<Vec<String>>,
    is_malformed: bool,
}

impl Model {
    fn new(rng: &mut Rng) -> Self {
        let (mut files, mut rows) = (BTreeMap::new(), Vec::new());
        let mut table = "label,image,thumbnail,master,text,other\n".to_owned();
        for path in ["outside.jpg", "outside.pdf", "vol/loose.jpg", "vol/notes/guide.pdf"] {
            files.insert(path.to_owned(), path.to_owned());
        }
        files.extend(PDFS.iter().filter(|_| rng.bool()).map(|it| (it.to_string(), it.to_string())));
        for sheet in 0..SHEETS {
            let cells = ["jpg", "thumb", "tif", "txt", "xml"].map(|kind| {
                let (path, content) = match rng.u8(..10) {
                    _ if kind == "jpg" => (format!("jpg/{sheet}"), None),
                    0 => return String::new(),
                    1 | 2 => (format!("all.{kind}"), None),
                    3 => (format!("{kind}/{sheet}"), Some("blank")),
                    4 => (format!("{kind}/{sheet}"), Some("")),
                    // A lie: it is another sheet's image.
                    5 if kind == "xml" => (format!("jpg/{}", rng.usize(..SHEETS)), None),
                    _ => (format!("{kind}/{sheet}"), None),
                };
                files.insert(format!("vol/{path}"), content.unwrap_or(&path).to_owned());
                path
            });
            table += &format!("{sheet}r,{}\n", cells.join(","));
            let paths = cells.iter().filter(|it| !it.is_empty());
            rows.push(paths.map(|it| format!("vol/{it}")).collect());
        }
        let faults = ["x,../outside.jpg", "x,/outside.jpg", "x", "x,,,,,,7", "\"x,jpg/0"];
        let fault = faults.get(rng.usize(..15));
        table += fault.unwrap_or(&"x,jpg");
        table += "\n";
        files.retain(|path, _| path == "vol/jpg/0" || rng.u8(..12) > 0);
        rows.iter_mut().for_each(|row: &mut Vec<_>| row.retain(|it| files.contains_key(it)));
        files.insert("vol/sheets.csv".into(), table);
        Self { files, rows, is_malformed: fault.is_some() }
    }

    /// What goes along with `named`.
    fn forms(&self, named: &String) -> BTreeSet<String> {
        let mut rows = Vec::from_iter(self.rows.iter().filter(|row| row.contains(named)));
        if rows.len() > 1 && named != "vol/all.tif" {
            // Of the sheets that share it, only the one whose image it is.
            rows = Vec::from_iter(
                named.strip_prefix("vol/jpg/").map(|it| &self.rows[it.parse::<usize>().unwrap()]),
            );
        }
        let going = BTreeSet::from_iter(rows.into_iter().flatten());
        let is_alike = |path| {
            let mut others = self.rows.iter().flatten().filter(|it| !going.contains(it));
            others.any(|it| self.files[it] == self.files[path])
        };
        let is_taken = |it: &&String| *it != named && !self.files[*it].is_empty();
        going.iter().copied().filter(is_taken).filter(|it| !is_alike(*it)).cloned().collect()
    }
}

fn path_of(withdrawal: &Withdrawal) -> String {
    withdrawal.place.clone().unwrap().1
}

#[tokio::test]
async fn withdrawals_and_undos_of_sheets_refuse_exactly_the_files_that_a_model_does() {
    let (mut brought, mut kept_by_another) = (0, 0);
    for seed in 0..150 {
        let (mut rng, dir) = (Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let (model, memory) = (Model::new(&mut rng), Memory::new(1024));
        for (path, content) in &model.files {
            let path = dir.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        let (top, reader) =
            (memory.publisher().put(dir.path(), |_| {}).await.unwrap(), memory.reader());
        let mut withdrawals = Withdrawals::default();
        // The paths that were named, and the others with the named ones that have brought them.
        let (mut named, mut forms) = (BTreeSet::new(), BTreeMap::<String, BTreeSet<String>>::new());
        for _ in 0..10 {
            if !withdrawals.all.is_empty() && rng.u8(..3) == 0 {
                let (undone, said) =
                    withdrawals.remove_with_forms(rng.usize(..withdrawals.all.len()));
                let path = path_of(&undone[0]);
                named.remove(&path);
                forms.retain(|form, by| *form != path && (!by.remove(&path) || !by.is_empty()));
                kept_by_another += said.len();
            } else {
                let path = rng.choice(model.files.keys()).unwrap().clone();
                let place =
                    Some((top.clone(), path.clone(), reader.resolve(&top, &path).await.unwrap()));
                let asked = Withdrawal { what: format!("{top}/{path}"), place, ..<_>::default() };
                let (mut new, flag) =
                    (vec![withdrawals.add(asked)], OnlyFile { only_file: rng.u8(..6) == 0 });
                let sheets = Sheets::bring_from(
                    (&reader, &Newest::default()),
                    flag,
                    &mut withdrawals,
                    &mut new,
                    u64::MAX,
                )
                .await;
                let expected = if flag.only_file { BTreeSet::new() } else { model.forms(&path) };
                let taken =
                    BTreeSet::from_iter(new[1..].iter().map(|at| path_of(&withdrawals.all[*at])));
                assert_eq!(taken, expected, "seed {seed}, {path}");
                let shown = sheets.text().into_iter().filter(|it| it.contains("goes too"));
                let shown = Vec::from_iter(shown);
                assert_eq!(shown.len(), taken.len(), "seed {seed}");
                assert!(
                    taken.iter().all(|it| shown.concat().contains(&format!("/{it}\""))),
                    "seed {seed}"
                );
                let is_broken = model.is_malformed && path.starts_with("vol/");
                assert_eq!(
                    sheets.warnings().any(|it| it.contains("only as far as")),
                    is_broken,
                    "seed {seed}"
                );
                brought += taken.len();
                forms.remove(&path);
                named.insert(path.clone());
                for form in expected.into_iter().filter(|it| !named.contains(it)) {
                    forms.entry(form).or_default().insert(path.clone());
                }
            }
            let down = BTreeSet::from_iter(named.iter().chain(forms.keys()).cloned());
            assert_eq!(
                BTreeSet::from_iter(withdrawals.all.iter().map(path_of)),
                down,
                "seed {seed}"
            );

            let lines = Vec::from_iter(withdrawals.all.iter().map(|it| it.line(false)));
            let cover = cover::compute(&reader, &lines, std::slice::from_ref(&top)).await.unwrap();
            let covered = BTreeSet::from_iter(cover.lines.iter().flat_map(|it| &it.covered));
            for (path, content) in &model.files {
                let link = reader.resolve(&top, path).await.unwrap();
                let mut alike = model.files.iter().filter(|it| it.1 == content);
                let is_down = !content.is_empty() && alike.all(|it| down.contains(it.0));
                assert_eq!(
                    link.top().iter().any(|it| covered.contains(it)),
                    is_down,
                    "seed {seed}, {path}"
                );
            }
        }
    }
    assert!(brought > 500 && kept_by_another > 5, "{brought}, {kept_by_another}");
}

#[test]
fn an_undo_keeps_the_record_of_a_form_that_is_purged() {
    let mut withdrawals = Withdrawals::default();
    for (what, form_of) in [("jpg", &[][..]), ("tif", &[1]), ("txt", &[1])] {
        let form_of = form_of.iter().copied().collect();
        withdrawals.add(Withdrawal { what: what.into(), form_of, ..<_>::default() });
    }
    withdrawals.all[1].purged.insert(sectionstore_protocol::Address([1; 32]));
    let (undone, said) = withdrawals.remove_with_forms(0);
    assert_eq!(Vec::from_iter(undone.iter().map(|it| &*it.what)), ["jpg", "txt"]);
    assert_eq!(said, ["withdrawal 2 (\"tif\") stays, as it has been purged."]);
}
