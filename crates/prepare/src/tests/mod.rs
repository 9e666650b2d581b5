//! Runs in memory. A scan's bytes are its pages' words with `|` between them, and an output quotes its page.

mod layouts;
mod marks;
mod model;
mod redactions;
mod tables;

use std::collections::BTreeMap;
use std::io;
use std::sync::Mutex;

use sectionstore_client::sheets::{TABLE, Table};

use crate::names::join;
use crate::rows::is_output;
use crate::{Facts, Folder, Product, Remark, Watcher, hash, update, volumes};

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
struct Memory {
    files: Mutex<Files>,
    /// How many more changes are made before the run is killed.
    fuse: Mutex<Option<usize>>,
    remarks: Mutex<Vec<Remark>>,
    /// The tables that runs have replaced.
    kept: Mutex<Vec<Vec<u8>>>,
    /// For the next run.
    keeps_named: Mutex<bool>,
}

struct Within<'a>(&'a Memory, &'a str);

impl Memory {
    /// Each file holds its own path. `{a,b}` in a path stands for both.
    fn of(paths: &str) -> Self {
        let (memory, mut left) =
            (Self::default(), Vec::from_iter(paths.split_whitespace().map(String::from)));
        while let Some(path) = left.pop() {
            match path
                .split_once('{')
                .and_then(|(start, rest)| Some((start, rest.split_once('}')?)))
            {
                Some((start, (all, end))) => {
                    left.extend(all.split(',').map(|it| [start, it, end].concat()))
                }
                None => memory.set(&path, &path),
            }
        }
        memory
    }

    fn set(&self, path: &str, bytes: impl AsRef<[u8]>) {
        self.files.lock().unwrap().insert(path.into(), bytes.as_ref().into());
    }

    fn take(&self, path: &str) -> Option<Vec<u8>> {
        self.files.lock().unwrap().remove(path)
    }

    fn all(&self) -> Files {
        self.files.lock().unwrap().clone()
    }

    fn text(&self, path: &str) -> String {
        String::from_utf8(self.all()[path].clone()).unwrap()
    }

    /// Gives the files with problems, each with what is said of it. None if the run was killed.
    fn try_run(&self) -> Option<BTreeMap<String, String>> {
        let files = self.all();
        let read = |path: &str, most| files[path].iter().copied().take(most).collect();
        let (volumes, remarks) = volumes::find(&Vec::from_iter(files.keys().cloned()), read);
        self.remarks.lock().unwrap().clear();
        self.remarks.lock().unwrap().extend(remarks);
        let keeps_named = std::mem::take(&mut *self.keeps_named.lock().unwrap());
        for (root, volume) in &volumes {
            update::update(&Within(self, root), volume, keeps_named, &Within(self, root)).ok()?;
        }
        let remarks = self.remarks.lock().unwrap();
        Some(
            remarks
                .iter()
                .filter(|it| it.is_problem)
                .map(|it| (it.path.clone(), it.text.clone()))
                .collect(),
        )
    }

    fn run(&self) -> String {
        Vec::from_iter(self.try_run().unwrap().into_keys()).join(" ")
    }

    /// Each row of the table in `root` as its label and the staff's files, in the order of the columns.
    fn rows(&self, root: &str) -> Vec<String> {
        let table = Table::parse(&self.all()[&join(root, TABLE)]).unwrap();
        Vec::from_iter(table.sheets.iter().map(|sheet| {
            let files = sheet.forms().map(|it| it.1).filter(|it| !is_output(it));
            format!("{}: {}", sheet.label, Vec::from_iter(files).join(" "))
        }))
    }

    fn change(
        &self,
        change: impl FnOnce(&mut Files),
        torn: impl FnOnce(&mut Files),
    ) -> io::Result<()> {
        let (mut files, mut fuse) = (self.files.lock().unwrap(), self.fuse.lock().unwrap());
        if *fuse == Some(0) {
            return Err(io::Error::other("killed"));
        }
        *fuse = fuse.map(|it| it - 1);
        if *fuse == Some(0) {
            torn(&mut files);
            return Err(io::Error::other("killed"));
        }
        change(&mut files);
        Ok(())
    }
}

impl Watcher for Within<'_> {
    fn advance(&self, _: f64) {}

    fn remark(&self, remark: Remark) {
        self.0.remarks.lock().unwrap().push(Remark { path: join(self.1, &remark.path), ..remark });
    }
}

impl Folder for Within<'_> {
    fn outputs(&self) -> io::Result<Vec<String>> {
        let (files, start) = (self.0.all(), join(self.1, "/").replace("//", "/"));
        let within = files.keys().filter_map(|it| it.strip_prefix(start.trim_start_matches('/')));
        Ok(within.filter(|it| is_output(it)).map(String::from).collect())
    }

    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.files.lock().unwrap().get(&join(self.1, path)).cloned())
    }

    fn examine(&self, path: &str) -> io::Result<Facts> {
        let bytes = self.read(path)?.ok_or(io::ErrorKind::NotFound)?;
        let pages = Vec::from_iter(0..bytes.split(|it| *it == b'|').count() as u32);
        let pages = if bytes == b"damaged" { Err("it is no picture".into()) } else { Ok(pages) };
        Ok(Facts { hash: hash(&bytes), pages })
    }

    fn make(&self, product: Product, source: &str, _: &Facts, page: usize) -> io::Result<Vec<u8>> {
        let text = String::from_utf8(self.read(source)?.unwrap()).unwrap();
        Ok(format!("{product:?} {}", text.split('|').nth(page - 1).unwrap()).into())
    }

    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let add = |len| {
            move |files: &mut Files| {
                files.entry(join(self.1, path)).or_default().extend(&bytes[..len])
            }
        };
        self.0.change(add(bytes.len()), add(bytes.len() / 2))
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.change(|files| _ = files.insert(join(self.1, path), bytes.into()), |_| {})
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.change(|files| _ = files.remove(&join(self.1, path)), |_| {})
    }

    fn keep(&self, table: &[u8]) -> io::Result<Option<String>> {
        self.0.kept.lock().unwrap().push(table.into());
        Ok(None)
    }
}
