//! Fetching a link to disk.
//!
//! A file grows under a hidden name beside its own, and is renamed once all of it is verified and
//! synced. There is no record of progress to trust: a later run hashes what it finds, under either
//! name, and fetches the rest. What a run for another link has left under hidden names is taken over, or removed.
//! Each folder is synced once, at the end.
//!
//! A half file may lie in a folder which this link does not have. So a run keeps an empty half file at the top
//! while it works further down, and the next that finds one there searches all folders below. A hidden name says where
//! it lies in its target, which tells it from that of a run into a folder of the user's own further down. The earlier
//! target may be any of the link's folders, or one above this run's.

pub(crate) mod half_file;
mod names;
mod others;
mod past;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::{TryFutureExt, TryStreamExt, stream};
use sectionstore_os::FileExt;
use sectionstore_os::names::{from_disk, to_disk};
use sectionstore_protocol::names::Head;
use sectionstore_protocol::{Address, Hash};
use tokio::sync::OnceCell;
use tokio_util::task::TaskTracker;

use self::half_file::{
    Before, Locked, PARTIAL, Partial, end_of_hidden_name, half_files, half_files_below,
    reads_as_on_disk, remove_leftover, start_of_hidden_name, where_possible,
};
use self::names::RequiredPaths;
pub(crate) use self::names::ignores_case;
use self::past::Past;
use crate::error::blocking;
use crate::file::Span;
use crate::folder::{MAX_NESTING, Page, Run};
use crate::progress::ProgressCounter;
use crate::reader::walk;
use crate::sync::lock;
use crate::window::Window;
use crate::{
    Error, FileLink, Flaw, FolderEntry, FolderLink, IsTakenDown, Link, Reader, TransferProgress,
    Unread, scan, spelling,
};

/// The disk that an entry is reckoned to take at least, as an empty folder takes a block.
const ENTRY_BYTES: u64 = 4096;
/// Of a folder whose names are compared with the disk's. Many folders may be at that step at once.
const PAGES_AT_ONCE: usize = 4;

/// The files that are not written, and the folders that are not whole, each with its cause.
pub(crate) type LeftOut = BTreeMap<PathBuf, Error>;

/// Whose run it is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// It keeps half files if something is left out that a later run might fetch, and replaces no file that may be edited.
    Get,
    /// It keeps half files too. Its target is its own.
    Mirror,
    /// It keeps no half file. Its top may be a made-up folder, which does not count as a level.
    Rescue,
    /// The same for a link that is larger than the disk. What the source has of it may fit.
    RescuePart,
}

impl Purpose {
    fn is_rescue(self) -> bool {
        matches!(self, Self::Rescue | Self::RescuePart)
    }
}

impl Reader {
    /// Fetches `link`, so that `target` is that file or folder. Run it again to resume. It fails at once
    /// if another is fetching to the same target, where the system can lock one. Once it succeeds, a power cut undoes nothing.
    ///
    /// A file appears under its name only when it is whole, and replaces no other within a folder: see
    /// [`Self::get_over_versions`]. A file that is the target itself is replaced if the network has all of its bytes. What else a folder holds is left alone, but for the half files of earlier runs. Nothing is written through a symbolic
    /// link within a target folder, nor over anything but a plain file. It fails on a disk that
    /// takes two of the names for one, as those do that ignore case, and writes only one of them. On Windows, the names that it
    /// forbids are [escaped](sectionstore_os::names). What the target has under another [spelling] of a name
    /// is renamed, so that it gets no twin.
    ///
    /// In a folder it goes on past whatever it cannot fetch or write, and then fails with
    /// [`Error::Incomplete`], or with [`Error::PartlyTakenDown`] if takedowns are the only cause. What is taken
    /// down counts as left out even if the target has it already, and it stays there. A
    /// [patient reader](crate::Client::patient_reader) also outlasts an outage.
    ///
    /// A few chunks can stand for millions of files, so look at [`Link::entries`] before fetching a
    /// stranger's link. No more are written than that says.
    pub async fn get(
        &self,
        link: &Link,
        target: &Path,
        progress: impl Fn(TransferProgress) + Send + Sync,
    ) -> Result<(), Error> {
        self.get_all(link, None, target, progress).await
    }

    /// The same for the `link` at `path` in one of the versions up to `head`. It also replaces the files that one of
    /// those versions has had at the same path, if the network has all of their bytes.
    pub async fn get_over_versions(
        &self,
        link: &Link,
        (head, path): (Head, &str),
        target: &Path,
        progress: impl Fn(TransferProgress) + Send + Sync,
    ) -> Result<(), Error> {
        self.get_all(link, Some(&Past::new(head, path)), target, progress).await
    }

    async fn get_all(
        &self,
        link: &Link,
        past: Option<&Past<'_>>,
        target: &Path,
        progress: impl Fn(TransferProgress) + Send + Sync,
    ) -> Result<(), Error> {
        let mut left_out = self.get_most(link, target, (Purpose::Get, past), progress).await?;
        if left_out.is_empty() || matches!(link, Link::File(_)) {
            left_out.pop_first().map_or(Ok(()), |(_, cause)| Err(cause))
        } else if left_out.values().all(is_takedown) {
            Err(Error::PartlyTakenDown(left_out.into_keys().collect()))
        } else {
            Err(Error::Incomplete(left_out.into_iter().collect()))
        }
    }

    /// Fetches all that it can. It fails only if it cannot begin, or if the network is gone.
    pub(crate) async fn get_most(
        &self,
        link: &Link,
        target: &Path,
        (purpose, past): (Purpose, Option<&Past<'_>>),
        progress: impl Fn(TransferProgress) + Send + Sync,
    ) -> Result<LeftOut, Error> {
        let target = &std::path::absolute(target).map_err(Error::at(target))?;
        if matches!(link, Link::File(_))
            && target.to_string_lossy().ends_with(std::path::is_separator)
        {
            let advice = "this names a folder, and the link a file: give the file's own path";
            return Err(Error::at(target)(io::Error::new(ErrorKind::IsADirectory, advice)));
        }
        let get = Get { purpose, past, ..Get::new(self, (link, target), link.bytes(), &progress) };
        // A link that leads nowhere should leave nothing behind.
        if let Link::Folder(folder) = link {
            self.page(&Run::whole(*folder)).await?;
        }
        let (root, target) = (link.clone(), target.to_owned());
        let job = blocking(move || first_job(root, target, purpose)).await?;
        let _lock = match &job {
            GetJob::Run(folder, ..) => lock_folder(folder)?,
            GetJob::Entry(..) => None,
        };
        match &job {
            GetJob::Run(path, run, _) => {
                get.note_all_leftovers().await?;
                get.respell(path, run.link).await.or_else(|cause| get.leave_out(path, cause))?;
            }
            // What lies beside a single file may be another command's, and may not be listable.
            GetJob::Entry(path, Link::File(_), _) => {
                let path = path.clone();
                let found = blocking(move || {
                    let all = half_files(path.parent().unwrap_or(&path)).unwrap_or_default();
                    Ok(those_for(&path, &BTreeSet::from_iter(all)))
                });
                let found = found.await?;
                get.leftovers().extend(found);
            }
            GetJob::Entry(..) => {}
        }
        walk(vec![job], |job| get.work_or_leave_out(job)).await?;
        let leftovers = std::mem::take(&mut *get.leftovers());
        // Those further up go last, as they are the sign that there may be others.
        let mut leftovers = Vec::from_iter(leftovers);
        leftovers.sort_by_key(|path| Reverse(path.components().count()));
        let names = get.names.into_inner().expect("nothing panics under this lock");
        let mut left_out = get.left_out.into_inner().expect("nothing panics under this lock");
        let target = get.target.to_owned();
        blocking(move || {
            let is_final = purpose.is_rescue() || left_out.values().all(is_takedown);
            // Those that this run had no use for would keep the disk full for the next too. The signs stay.
            let is_full = left_out.values().any(is_disk_full);
            let takes_room = |path: &Path| fs::metadata(path).is_ok_and(|it| it.len() > 0);
            let mut leftovers = leftovers.iter().filter(|it| is_final || is_full && takes_room(it));
            let tidied = leftovers.try_for_each(|path| remove_leftover(path));
            if let Err(cause) = names.check(&mut left_out).and(tidied).and(sync_name(&target)) {
                left_out.insert(target, cause);
            }
            Ok(left_out)
        })
        .await
    }
}

fn kept(path: &Path, why: &str) -> Error {
    let why = format!(
        "this has other bytes, {why}, so it is kept: move or delete it, or choose another target"
    );
    Error::at(path)(io::Error::new(ErrorKind::AlreadyExists, why))
}

fn is_takedown(cause: &Error) -> bool {
    matches!(cause, Error::TakenDown(_))
}

pub(crate) fn is_disk_full(error: &Error) -> bool {
    let is_full = |kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
    matches!(error, Error::Io { cause, .. } if is_full(cause.kind()))
}

/// Keeps a second run out of a target, where each would replace the other's files. Windows opens no folder.
fn lock_folder(folder: &Path) -> Result<Option<Locked>, Error> {
    let busy = "another command is fetching into this folder: wait for it, or name another";
    File::open(folder).ok().map(|it| Locked::take(it, busy)).transpose().map_err(Error::at(folder))
}

fn sync_name(path: &Path) -> Result<(), Error> {
    where_possible(sectionstore_os::sync_parent(path)).map_err(Error::at(path))
}

/// The half files among `all` that were to become `path`.
fn those_for(path: &Path, all: &BTreeSet<PathBuf>) -> Vec<PathBuf> {
    let start = path.with_file_name(start_of_hidden_name(path));
    let bytes = start.as_os_str().as_encoded_bytes();
    let is_for_it = |other: &&PathBuf| other.as_os_str().as_encoded_bytes().starts_with(bytes);
    all.range(start.clone()..).take_while(is_for_it).cloned().collect()
}

enum GetJob {
    /// Makes this path into that file or folder, which lies within so many folders.
    Entry(PathBuf, Link, u32),
    /// Fetches a run of the entries of a folder that exists.
    Run(PathBuf, Run, u32),
}

fn least_room(entries: u64, bytes: u64) -> u64 {
    entries.saturating_mul(ENTRY_BYTES).max(bytes)
}

/// Makes the folder that the work starts in, and refuses what cannot fit its disk.
fn first_job(link: Link, target: PathBuf, purpose: Purpose) -> Result<GetJob, Error> {
    let parent = target.parent().unwrap_or(&target);
    let new = Vec::from_iter(parent.ancestors().take_while(|folder| !folder.exists()));
    fs::create_dir_all(parent).map_err(Error::at(parent))?;
    new.into_iter().try_for_each(sync_name)?;
    // Only the whole disk is a sure bound, as an earlier run may have filled most of it.
    let disk = if target.is_dir() { &target } else { parent };
    let room = sectionstore_os::space(disk).map_err(Error::at(disk))?.total;
    let size = link.size();
    let bytes = if purpose == Purpose::RescuePart && size.entries > 0 { 0 } else { size.bytes };
    let needed = least_room(size.entries, bytes);
    // Some file systems report no size at all.
    if room != 0 && needed > room {
        return Err(Error::NoRoom { path: target, needed, room });
    }
    Ok(match link {
        Link::Folder(folder) => {
            // The user named this folder, so it may be reached through a symbolic link.
            if !target.is_dir() {
                make_folder(&target)?;
            }
            GetJob::Run(target, Run::whole(folder), 0)
        }
        link => GetJob::Entry(target, link, 0),
    })
}

pub(crate) struct Get<'a> {
    reader: &'a Reader,
    root: &'a Link,
    target: &'a Path,
    window: Window,
    meter: ProgressCounter<'a>,
    names: Mutex<RequiredPaths>,
    purpose: Purpose,
    past: Option<&'a Past<'a>>,
    left_out: Mutex<LeftOut>,
    failed_jobs: AtomicU64,
    /// The half files that were there before, or are left out. Those that this run does not finish are removed.
    leftovers: Mutex<BTreeSet<PathBuf>>,
    has_sign: OnceCell<()>,
    /// The lists may be long, so a run that finds nothing on the disk does without them.
    taken_down: OnceCell<Result<IsTakenDown, Error>>,
}

impl<'a> Get<'a> {
    /// For fetching so many `bytes` of `root` into `target`.
    pub fn new(
        reader: &'a Reader,
        (root, target): (&'a Link, &'a Path),
        bytes: u64,
        progress: &'a (dyn Fn(TransferProgress) + Sync),
    ) -> Self {
        Self {
            reader,
            root,
            target,
            window: reader.window(),
            meter: ProgressCounter::new(bytes, progress),
            names: Mutex::new(RequiredPaths::new(target)),
            purpose: Purpose::Mirror,
            past: None,
            left_out: Mutex::default(),
            failed_jobs: AtomicU64::new(0),
            leftovers: Mutex::default(),
            has_sign: OnceCell::new(),
            taken_down: OnceCell::new(),
        }
    }

    /// Gives what is in `folder` the spellings that `link` has. A name that `link` has too belongs to a twin.
    async fn respell(&self, folder: &Path, link: FolderLink) -> Result<(), Error> {
        let (path, folder) = (folder.to_owned(), folder.to_owned());
        let on_disk = blocking(move || {
            let entries = fs::read_dir(&path).map_err(Error::at(&path))?.flatten();
            let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
            Ok(BTreeSet::from_iter(names.filter(|name| spelling::may_vary(name))))
        });
        let mut others = on_disk.await?;
        let key = |name: &String| spelling::canonical(name).into_owned();
        let mut lacking: HashMap<_, _> = others.iter().map(|name| (key(name), None)).collect();
        let mut pages = self.reader.list_unordered(link, PAGES_AT_ONCE);
        // A page that cannot be read may have the twin, and then nothing is renamed.
        while !others.is_empty()
            && let Some(entries) = pages.try_next().await?
        {
            for name in entries.into_iter().filter_map(|entry| to_disk(entry.name)) {
                if !others.remove(&name) {
                    lacking.entry(key(&name)).and_modify(|wanted| *wanted = Some(name));
                }
            }
        }
        blocking(move || {
            others.iter().try_for_each(|from| {
                let Some(to) = lacking.remove(&key(from)).flatten() else { return Ok(()) };
                let from = folder.join(from);
                fs::rename(&from, folder.join(to)).map_err(Error::at(&from))
            })
        })
        .await
    }

    /// Notes what interrupted runs have left in the target folder, and below it.
    async fn note_all_leftovers(&self) -> Result<(), Error> {
        let target = self.target.to_owned();
        let found = blocking(move || {
            let has_sign = |above: &&Path| half_files(above).is_ok_and(|it| !it.is_empty());
            let earlier_targets = target.ancestors().skip(1).filter(has_sign);
            Ok(Vec::from_iter(earlier_targets.flat_map(|above| half_files_below(&target, above))))
        });
        let found = found.await?;
        self.leftovers().extend(found);
        self.note_leftovers_of_runs_into(self.target).await
    }

    /// Notes the half files in one of the link's folders, and those below it of a run whose target it was.
    async fn note_leftovers_of_runs_into(&self, folder: &Path) -> Result<(), Error> {
        let folder = folder.to_owned();
        let found = blocking(move || {
            let mut found = half_files(&folder).map_err(Error::at(&folder))?;
            if !found.is_empty() {
                found.extend(half_files_below(&folder, &folder));
            }
            Ok(found)
        });
        let found = found.await?;
        self.leftovers().extend(found);
        Ok(())
    }

    /// Leaves the sign at the top that there may be half files further down.
    async fn leave_sign(&self) -> Result<(), Error> {
        let name = Hash::of("unfinished folder", self.root);
        let sign = self.target.join(format!("{}{name:.16}{}", PARTIAL.0, PARTIAL.1));
        let made = blocking(move || {
            // It may be there already, or the top may be whole and closed to writing.
            let is_made = File::create_new(&sign).is_ok();
            Ok(is_made.then_some(sign).inspect(|sign| drop(sectionstore_os::sync_parent(sign))))
        });
        let made = made.await?;
        self.leftovers().extend(made);
        Ok(())
    }

    fn leftovers(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.leftovers.lock().expect("nothing panics under this lock")
    }

    /// An old version can never be changed, so one record that is lost or taken down must not cost all the others.
    async fn work_or_leave_out(&self, job: GetJob) -> Result<Vec<GetJob>, Error> {
        let (GetJob::Entry(path, ..) | GetJob::Run(path, ..)) = &job;
        let path = path.clone();
        self.work(job).await.or_else(|cause| {
            // Each job of a sound link stands for an entry. Another link could repeat bad pages without end.
            if self.failed_jobs.fetch_add(1, Relaxed) > self.root.entries() {
                return Err(cause);
            }
            self.leave_out(&path, cause).map(|()| Vec::new())
        })
    }

    /// Fails if `cause` would hit all other paths too.
    fn leave_out(&self, path: &Path, cause: Error) -> Result<(), Error> {
        if matches!(cause, Error::Closed | Error::Lookup(_)) {
            return Err(cause);
        }
        let mut left_out = self.left_out.lock().expect("nothing panics under this lock");
        // A folder has many pages, and one that is taken down must not hide one that is lost.
        if left_out.get(path).is_none_or(is_takedown) {
            left_out.insert(path.to_owned(), cause);
        }
        Ok(())
    }

    async fn work(&self, job: GetJob) -> Result<Vec<GetJob>, Error> {
        match job {
            GetJob::Entry(path, Link::File(file), _) => {
                self.file(path, file).await.map(|()| vec![])
            }
            GetJob::Entry(_, Link::Folder(folder), nesting)
                if nesting == MAX_NESTING + u32::from(self.purpose.is_rescue()) =>
            {
                Err(Error::Flawed(folder.page, Flaw::TooDeep))
            }
            GetJob::Entry(path, Link::Folder(folder), nesting) => {
                self.has_sign.get_or_try_init(|| self.leave_sign()).await?;
                let (is_new, path) = blocking(|| Ok((make_folder(&path)?, path))).await?;
                if !is_new {
                    self.note_leftovers_of_runs_into(&path).await?;
                    let respelt = self.respell(&path, folder).await;
                    respelt.or_else(|cause| self.leave_out(&path, cause))?;
                }
                Ok(vec![GetJob::Run(path, Run::whole(folder), nesting)])
            }
            GetJob::Run(folder, run, nesting) => self.run(&folder, &run, nesting).await,
        }
    }

    async fn run(&self, folder: &Path, run: &Run, nesting: u32) -> Result<Vec<GetJob>, Error> {
        let page = self.reader.page(run).await?;
        if *run == Run::whole(run.link) {
            for name in self.reader.clashing_names(folder, run.link, &page).await? {
                self.leave_out(&folder.join(&name), Error::NameNotKept(folder.join(name)))?;
            }
        }
        let mut entries = match page {
            Page::Entries(entries) => entries,
            Page::Index(runs) => {
                return Ok(runs
                    .into_iter()
                    .map(|it| GetJob::Run(folder.into(), it, nesting))
                    .collect());
            }
        };
        for entry in &mut entries {
            let unfit = || Error::Flawed(run.link.page, Flaw::Name(entry.name.clone()));
            entry.name = to_disk(entry.name.clone()).ok_or_else(unfit)?;
            // A folder may have been saved with a half file in it.
            self.leftovers().remove(&folder.join(&entry.name));
        }
        entries.retain(|entry| !lock(&self.left_out).contains_key(&folder.join(&entry.name)));
        lock(&self.names).add(folder, &entries)?;
        let job = |it: FolderEntry| GetJob::Entry(folder.join(it.name), it.link, nesting + 1);
        Ok(entries.into_iter().map(job).collect())
    }

    /// Makes `path` that file. Its bytes are durable then, but not yet its name.
    pub async fn file(&self, path: PathBuf, link: FileLink) -> Result<(), Error> {
        let shape = self.reader.shape();
        // No entry can have this name too, as the root's hash would have to contain itself.
        let name = Hash::of("partial file", &(self.root, path.file_name()));
        let folder = path.parent().unwrap_or(&path);
        let (start, end) = (start_of_hidden_name(&path), end_of_hidden_name(self.target, folder));
        let hidden = path.with_file_name(format!("{start}{name:.16}{end}"));

        let room = self.window.admit(link.bytes).await;
        let (wanted, at, spares) = (link.clone(), path.clone(), self.purpose == Purpose::Get);
        let examined = blocking(move || {
            let (before, mut found) = (Before::at(&at)?, Vec::new());
            let is_alike = before.bytes() == Some(wanted.bytes);
            let is_read = before.bytes().is_some() && (is_alike || spares);
            if !is_read {
                return Ok((false, before, None, found));
            }
            let is_durable = reads_as_on_disk(&File::open(&at).map_err(Error::at(&at))?);
            let local = scan::link_of(&at, shape, |chunk| found.push(chunk))?;
            Ok((local == wanted && is_durable, before, Some(local), found))
        });
        let (is_whole, before, local, found) = examined.await?;
        drop(room);
        if is_whole {
            self.ensure_public(&found).await?;
            self.meter.advance(link.bytes);
            return Ok(());
        } else if let Some(local) = local.filter(|it| spares && *it != link) {
            self.ensure_unedited(&path, local).await?;
            self.ensure_stored(&path, found).await?;
        }
        let others = those_for(&path, &self.leftovers());
        let partial = Arc::new(blocking(move || Partial::open(path, hidden, &others)).await?);
        self.leftovers().remove(&partial.hidden);

        let spans = self.reader.data_spans(&link, 0..link.bytes);
        let ahead = self.window.most_chunks();
        let jobs = TaskTracker::new();
        let fill = |span| self.fill(&partial, &jobs, span);
        let filled = spans.try_for_each_concurrent(ahead, fill).await;
        // A chunk that fails stops no other's write. That would keep the half file locked, as if it were another run's.
        jobs.close();
        jobs.wait().await;
        if filled.as_ref().is_err_and(|it| is_takedown(it) || self.purpose.is_rescue()) {
            // No later run will finish it, and this one may go on and take the sign away.
            self.leftovers().insert(partial.hidden.clone());
        }
        blocking(move || match filled {
            Ok(()) => partial.finish(link.bytes, spares.then_some(before)),
            Err(error) => partial.remove_if_empty().and(Err(error)),
        })
        .await
    }

    async fn fill(
        &self,
        partial: &Arc<Partial>,
        jobs: &TaskTracker,
        span: Span,
    ) -> Result<(), Error> {
        let mut room = self.window.admit(span.bytes).await;
        if span.offset + span.bytes > partial.found_bytes
            || !on_disk(partial, jobs, move |it| it.has(&span)).await?
        {
            let bytes = room.carry(self.reader.data(&span, &(0..u64::MAX))).await?;
            let write = move |file: &File| file.write_all_at(&bytes, span.offset);
            on_disk(partial, jobs, |it| it.io(write)).await?;
        } else {
            self.ensure_public(&[span.address]).await?;
        }
        self.meter.advance(span.bytes);
        Ok(())
    }

    /// Fails unless the user has named the file at `path` itself, or a version has had its bytes there.
    async fn ensure_unedited(&self, path: &Path, local: FileLink) -> Result<(), Error> {
        let names = path.strip_prefix(self.target).unwrap_or(path).iter();
        let within =
            Vec::from_iter(names.map(|it| from_disk(it.to_string_lossy().into()))).join("/");
        let why = match self.past {
            _ if path == self.target => return Ok(()),
            Some(past) if past.has_had(self.reader, &within, &Link::File(local)).await? => {
                return Ok(());
            }
            Some(_) => "which no version has had there",
            None => "which may be an edit",
        };
        Err(kept(path, why))
    }

    /// Fails unless the network has these `chunks` of the file at `path`, which may be somebody's only copy.
    async fn ensure_stored(&self, path: &Path, chunks: Vec<Address>) -> Result<(), Error> {
        let probe = |chunk| self.reader.source.read(chunk, Some(0..1), 0).map_ok(drop);
        // The top comes last. Most edited files fail there, with one read.
        let mut chunks = chunks.into_iter().rev();
        let probed = async {
            if let Some(top) = chunks.next() {
                probe(top).await?;
            }
            stream::iter(chunks.map(Ok))
                .try_for_each_concurrent(self.window.most_chunks(), probe)
                .await
        };
        probed.await.map_err(|cause| match cause.unread() {
            Unread::Unknown => cause,
            Unread::TakenDown => kept(path, "which have been taken down"),
            Unread::Flawed | Unread::Absent | Unread::Missing(_) => {
                kept(path, "of which the network gives no copy")
            }
        })
    }

    /// For chunks that are on the disk already, so that no node gets to refuse them.
    async fn ensure_public(&self, chunks: &[Address]) -> Result<(), Error> {
        for chunk in chunks {
            let known = self.taken_down.get_or_init(|| self.reader.source.taken_down()).await;
            if known.as_ref().map_err(Clone::clone)?(chunk) {
                return Err(Error::TakenDown(*chunk));
            }
        }
        Ok(())
    }
}

/// Does `work` on a thread that may block. It counts among the `jobs` until it has let go of `partial`, even if this is dropped.
async fn on_disk<T: Send + 'static>(
    partial: &Arc<Partial>,
    jobs: &TaskTracker,
    work: impl FnOnce(&Partial) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let (partial, job) = (partial.clone(), jobs.token());
    blocking(move || {
        let done = work(&partial);
        drop((partial, job));
        done
    })
    .await
}

/// Says whether it is new.
fn make_folder(path: &Path) -> Result<bool, Error> {
    match fs::create_dir(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            let found = fs::symlink_metadata(path).map_err(Error::at(path))?;
            found
                .is_dir()
                .then_some(false)
                .ok_or_else(|| Error::InTheWay(path.to_owned(), "folder"))
        }
        made => made.map(|()| true).map_err(Error::at(path)),
    }
}

#[test]
fn a_small_file_needs_one_block_and_not_two() {
    assert_eq!([4000, 9000].map(|each| least_room(10, 10 * each)), [40_960, 90_000]);
}
