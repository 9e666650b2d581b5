//! A run on a real disk: all volumes of a tree at once, on all cores.

mod disk;
mod inspection;
mod probe;
mod stamps;
mod tiff;
mod tools;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Mutex;

use rayon::prelude::*;
use sectionstore_client::sheets::TABLE;
use serde::Serialize;

use self::disk::Disk;
pub use self::inspection::{Inspection, inspect, mirror_around, volume_around};
use self::tools::Tools;
use crate::names::{Words, join, split, upwards};
use crate::note::NOTE;
use crate::update::{Counts, update};
use crate::volumes::{self, BAG, Volume};
use crate::{Remark, Watcher};

/// The limit for files that are read whole. The METS of 20,000 pages has some 30 MB.
const MOST_BYTES: usize = 256 << 20;

/// The folder in which a mirror keeps its notes.
const MIRROR: &str = ".sectionstore-mirror";

/// What a run has done.
#[derive(Debug, Default, Serialize)]
#[allow(missing_docs)]
pub struct Summary {
    pub volumes: usize,
    pub sheets: usize,
    pub made: usize,
    pub removed: usize,
    /// The run has failed if any is a problem.
    pub remarks: Vec<Remark>,
    /// How to install the programs that were needed and are not there.
    pub missing: BTreeSet<&'static str>,
}

/// Prepares every volume at or below `top`. In `cache` it remembers files' hashes, so as to read only changed files.
/// With `keeps_named`, the forms that an earlier run has named as perhaps unredacted may stay as they are.
pub fn prepare(
    top: &Path,
    cache: Option<&Path>,
    keeps_named: bool,
    watcher: &dyn Watcher,
) -> io::Result<Summary> {
    let top = &disk::real_path(top)?;
    ensure_whole(top)?;
    let (paths, mut remarks) = disk::list(top)?;
    let below = paths.iter().find(|it| split(it).1 == MIRROR).map(|it| top.join(split(it).0));
    if let Some(mirror) = mirror_around(top).or(below) {
        let why = format!(
            "{mirror:?} is a mirror, whose files must not change: copy the volume out of it"
        );
        return Err(io::Error::other(why));
    }
    let head =
        |path: &str, most: usize| read(&top.join(path), most.min(MOST_BYTES)).unwrap_or_default();
    let (mut volumes, more) = volumes::find(&paths, head);
    for Remark { path, .. } in &remarks {
        for root in upwards(path).skip(1) {
            let within = path[root.len()..].trim_start_matches('/');
            volumes.get_mut(root).into_iter().for_each(|it| it.unlisted.push(within.into()));
        }
    }
    remarks.extend(more);
    let (tools, summary) = (Tools::default(), Mutex::new(Summary::default()));
    let weight = |it: &Volume| it.files.len() as f64 + 1.0;
    let whole: f64 = volumes.values().map(weight).sum();
    remarks.into_iter().for_each(|it| Part::new("", 0.0, watcher, &summary).remark(it));
    // A quarter more than the cores, which keeps them busy while some wait for the disk.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(cores + cores.div_ceil(4))
        .build()
        .map_err(io::Error::other)?;
    let run = |(root, volume): (&'_ String, &Volume)| {
        let part = Part::new(root, weight(volume) / whole, watcher, &summary);
        let counts = Disk::lock(&top.join(root), cache, &tools).and_then(|disk| {
            let counts = update(&disk, volume, keeps_named, &part);
            disk.unlock(counts.is_ok()).and(counts)
        });
        let counts = counts.unwrap_or_else(|why| {
            let advice = sectionstore_os::advice(&why);
            part.remark(Remark::problem("", format!("is not prepared: {why}{advice}")));
            Counts::default()
        });
        part.advance(1.0);
        let mut summary = summary.lock().expect("a panic ends the program");
        summary.volumes += usize::from(counts.sheets > 0);
        summary.sheets += counts.sheets;
        summary.made += counts.made;
        summary.removed += counts.removed;
    };
    // A thread that waits for its volume's sheets begins other volumes, so batches bound the open locks.
    for batch in Vec::from_iter(&volumes).chunks(128) {
        pool.install(|| batch.par_iter().copied().with_max_len(1).for_each(run));
    }
    Ok(Summary {
        missing: tools.missing(),
        ..summary.into_inner().expect("a panic ends the program")
    })
}

/// A table inside a bag's payload would make the bag invalid, and one inside a volume would hide the volume's own.
fn ensure_whole(top: &Path) -> io::Result<()> {
    let is_form =
        Words::of(&top.file_name().unwrap_or_default().to_string_lossy()).is_only_a_form();
    let bag = top.ancestors().skip(1).find(|it| it.join(BAG).is_file());
    let volume = top.parent().filter(|it| is_form && it.join(TABLE).is_file());
    match bag.or(volume).filter(|_| !top.join(NOTE).is_file()) {
        Some(whole) => Err(io::Error::other(format!("it is a part of {whole:?}, so prepare that"))),
        None => Ok(()),
    }
}

fn read(path: &Path, most: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(most as u64).read_to_end(&mut bytes).map(|_| bytes)
}

/// Watches one volume for the watcher of the tree.
struct Part<'a> {
    root: &'a str,
    share: f64,
    done: Mutex<f64>,
    watcher: &'a dyn Watcher,
    summary: &'a Mutex<Summary>,
}

impl<'a> Part<'a> {
    fn new(
        root: &'a str,
        share: f64,
        watcher: &'a dyn Watcher,
        summary: &'a Mutex<Summary>,
    ) -> Self {
        Self { root, share, done: Mutex::new(0.0), watcher, summary }
    }
}

impl Watcher for Part<'_> {
    fn advance(&self, share: f64) {
        let mut done = self.done.lock().expect("a panic ends the program");
        let share = share.min(1.0 - *done);
        *done += share;
        self.watcher.advance(share * self.share);
    }

    fn remark(&self, remark: Remark) {
        let remark = Remark { path: join(self.root, &remark.path), ..remark };
        self.watcher.remark(remark.clone());
        self.summary.lock().expect("a panic ends the program").remarks.push(remark);
    }
}

/// Whether the file at `path` is there, and is no link, pipe or device.
fn is_plain(path: &Path) -> io::Result<bool> {
    match fs::symlink_metadata(path) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(false),
        Ok(it) if !it.is_file() => Err(io::Error::other(format!("{path:?} is no plain file"))),
        found => found.map(|_| true),
    }
}
