//! A volume's folder on a real disk.
//!
//! A run holds a lock in the folder [`PREPARING`], and keeps its drafts there. The folder goes when the run has
//! ended, and until then `put` refuses the volume. No link is followed, so nothing outside the volume is changed.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use same_file::Handle;
use sectionstore_client::PREPARING;
use sectionstore_os::durable::{self, Draft};

use super::stamps::Stamps;
use super::tools::Tools;
use super::{MIRROR, MOST_BYTES, is_plain, probe};
use crate::names::{Kind, is_litter, join, split, upwards};
use crate::{Facts, Folder, MADE, Product, Remark};

const LOCK: &str = "lock";

pub struct Disk<'a> {
    root: PathBuf,
    work: PathBuf,
    lock: Handle,
    stamps: Stamps,
    /// Where replaced tables are kept.
    tables: Option<PathBuf>,
    tools: &'a Tools,
    drafts: AtomicU64,
    /// Held while folders are made or removed, or the note grows.
    changing: Mutex<()>,
}

/// Windows's canonical paths are of a kind that other programs may not take.
pub fn real_path(path: &Path) -> io::Result<PathBuf> {
    if cfg!(windows) { std::path::absolute(path) } else { path.canonicalize() }
}

/// The plain files below `top`, and what else is there.
pub fn list(top: &Path) -> io::Result<(Vec<String>, Vec<Remark>)> {
    let (mut files, mut remarks, mut folders) = (Vec::new(), Vec::new(), vec![String::new()]);
    while let Some(folder) = folders.pop() {
        let entries = match fs::read_dir(top.join(&folder))
            .and_then(Iterator::collect::<io::Result<Vec<_>>>)
        {
            Ok(entries) => entries,
            Err(why) if folder.is_empty() => return Err(why),
            // Another run has just ended there.
            Err(why) if why.kind() == io::ErrorKind::NotFound => continue,
            Err(why) => {
                remarks.push(Remark::problem(&folder, format!("cannot be read: {why}")));
                continue;
            }
        };
        for entry in entries {
            let (name, kind) = (entry.file_name(), entry.file_type()?);
            let path = join(&folder, &name.to_string_lossy());
            match name.to_str() {
                None => {
                    remarks.push(Remark::problem(&path, "has a name that is not UTF-8: rename it"))
                }
                Some(PREPARING) => files.push(join(&path, LOCK)),
                Some(name) if kind.is_file() || name == MIRROR => files.push(path),
                Some(name) if is_litter(name) => {}
                Some(_) if kind.is_dir() => folders.push(path),
                Some(_) => remarks.push(Remark::problem(
                    &path,
                    "is a link, pipe or device, which put cannot save",
                )),
            }
        }
    }
    Ok((files, remarks))
}

impl<'a> Disk<'a> {
    pub fn lock(root: &Path, cache: Option<&Path>, tools: &'a Tools) -> io::Result<Self> {
        let work = root.join(PREPARING);
        let busy = || io::Error::other("another prepare is at work there, so wait for it");
        match fs::create_dir(&work) {
            Err(why) if why.kind() != io::ErrorKind::AlreadyExists => return Err(why),
            _ => ensure_no_link(root, PREPARING)?,
        }
        let path = work.join(LOCK);
        is_plain(&path)?;
        let file = match File::options().create(true).write(true).truncate(false).open(&path) {
            Err(why) if why.kind() == io::ErrorKind::NotFound => return Err(busy()),
            opened => opened?,
        };
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(busy()),
            locked => locked?,
        }
        // Its last holder may have removed it since it was opened.
        let lock = Handle::from_file(file)?;
        if !Handle::from_path(&path).is_ok_and(|it| it == lock) {
            return Err(busy());
        }
        let (stamps, drafts, changing) = (Stamps::load(root, cache), 0.into(), Mutex::new(()));
        let tables = cache.map(|it| it.join("tables"));
        let disk = Self { root: root.into(), work, lock, stamps, tables, tools, drafts, changing };
        disk.remove_drafts().map(|()| disk)
    }

    /// A run that has not `ended` may have left outdated files, so `put` must go on refusing.
    pub fn unlock(self, ended: bool) -> io::Result<()> {
        self.stamps.save();
        self.remove_drafts()?;
        if ended {
            prune(&self.root.join(MADE));
            fs::remove_file(self.work.join(LOCK))?;
            drop(self.lock);
            // Another run may be there by now.
            fs::remove_dir(&self.work).ok();
        }
        Ok(())
    }

    fn remove_drafts(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.work)? {
            let entry = entry?;
            if entry.file_name() != LOCK {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    /// A program that a killed run has started may still write to its own.
    fn draft(&self) -> String {
        format!("{}-{}", std::process::id(), self.drafts.fetch_add(1, Relaxed))
    }

    /// Where `path` can be written.
    fn place(&self, path: &str) -> io::Result<PathBuf> {
        let _changing = self.changing.lock();
        ensure_no_link(&self.root, path)?;
        durable::create_plain_dir(&self.root.join(split(path).0)).map(|()| self.root.join(path))
    }
}

fn ensure_no_link(root: &Path, path: &str) -> io::Result<()> {
    match upwards(path).find(|it| !it.is_empty() && root.join(it).is_symlink()) {
        Some(link) => Err(io::Error::other(format!("{link:?} is a link"))),
        None => Ok(()),
    }
}

/// Removes the empty folders at and below `folder`, which have the names of the scans' folders.
fn prune(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|it| it.is_dir()) {
            prune(&entry.path());
        }
    }
    fs::remove_dir(folder).ok();
}

impl Folder for Disk<'_> {
    fn outputs(&self) -> io::Result<Vec<String>> {
        ensure_no_link(&self.root, MADE)?;
        let (files, remarks) = match list(&self.root.join(MADE)) {
            Err(why) if why.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            listed => listed?,
        };
        match remarks.first() {
            Some(it) => Err(io::Error::other(format!("{:?} {}", join(MADE, &it.path), it.text))),
            None => Ok(files.iter().map(|it| join(MADE, it)).collect()),
        }
    }

    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let path = self.root.join(path);
        let bytes = is_plain(&path)?.then(|| super::read(&path, MOST_BYTES)).transpose()?;
        match bytes.as_ref().is_some_and(|it| it.len() == MOST_BYTES) {
            true => Err(io::Error::other(format!("{path:?} has over {} MiB", MOST_BYTES >> 20))),
            false => Ok(bytes),
        }
    }

    fn examine(&self, path: &str) -> io::Result<Facts> {
        self.stamps
            .examine(path, |file, hash| probe::facts(&self.root.join(path), file, hash, self.tools))
    }

    fn make(
        &self,
        product: Product,
        source: &str,
        facts: &Facts,
        page: usize,
    ) -> io::Result<Vec<u8>> {
        let (path, absent) = (self.root.join(source), || io::Error::other("it has no such page"));
        let place = facts.pages.as_ref().ok().and_then(|it| it.get(page - 1)).ok_or_else(absent)?;
        let bytes = match Kind::of(source) {
            Kind::Pdf => self.tools.of_pdf(product, &path, page)?,
            Kind::Text => probe::text_pages(File::open(path)?)?
                .into_iter()
                .nth(page - 1)
                .ok_or_else(absent)?,
            _ => self.tools.of_picture(
                product,
                (File::open(path)?, *place),
                (&self.work, &self.draft()),
            )?,
        };
        match self.stamps.is_as_examined(source) {
            true => Ok(bytes),
            false => Err(io::Error::other("it has changed meanwhile, so run prepare again")),
        }
    }

    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let path = self.place(path)?;
        let changing = self.changing.lock();
        let is_new = !path.exists();
        let mut file = File::options().create(true).append(true).open(&path)?;
        file.write_all(bytes)?;
        if is_new {
            sectionstore_os::sync_parent(&path)?;
        }
        drop(changing);
        file.sync_data()
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        Draft::at(&self.work.join(self.draft()))?.with(bytes)?.replace(&self.place(path)?)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        durable::remove(&self.root.join(path)).map(drop)
    }

    fn keep(&self, table: &[u8]) -> io::Result<Option<String>> {
        let Some(folder) = &self.tables else { return Ok(None) };
        let path = folder.join(format!("{:.16}.csv", crate::hash(table)));
        let kept = sectionstore_os::create_private_dir(folder)
            .and_then(|()| durable::replace(&path, table));
        kept.map_err(|why| {
            io::Error::new(why.kind(), format!("its table cannot be kept as {path:?}: {why}"))
        })?;
        Ok(Some(path.to_string_lossy().into()))
    }
}
