//! Fetching a link to disk.
//!
//! A file grows under a hidden name beside its own, and is renamed once all of it is verified and
//! synced. There is no record of progress to trust: a later run hashes what it finds, under either
//! name, and fetches the rest. What a run for another link has left under hidden names is removed.
//!
//! That may lie in a folder which this link does not have. So a run keeps an empty half file at the top
//! while it works further down, and the next that finds one there searches all folders below. A hidden name says where
//! it lies in its target, which tells it from that of a run into a folder of the user's own further down. The earlier
//! target may be any of the link's folders, or one above this run's.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::TryStreamExt;
use sectionstore_os::{FileExt, names};
use sectionstore_protocol::{Address, Hash};
use tokio::sync::OnceCell;

use crate::error::blocking;
use crate::file::Span;
use crate::folder::{MAX_NESTING, Page, Run};
use crate::names::RequiredPaths;
use crate::progress::ProgressCounter;
use crate::reader::walk;
use crate::window::Window;
use crate::{Error, FileLink, Flaw, FolderLink, Link, Reader, TransferProgress, scan, spelling};

/// The disk that an entry is reckoned to take beside its bytes, as an empty folder takes a block.
const ENTRY_BYTES: u64 = 4096;
/// Of a folder whose names are compared with the disk's. Many folders may be at that step at once.
const PAGES_AT_ONCE: usize = 4;
/// What a hidden name has before and after its hex digits, of which there are at least 16.
const PARTIAL: (&str, &str) = (".sectionstore-", ".part");

/// The files that are not written, and the folders that are not whole, each with its cause.
pub(crate) type LeftOut = BTreeMap<PathBuf, Error>;

/// What becomes of half files if something is left out that a later run might fetch.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum HalfFiles {
    Keep,
    Remove,
}

impl Reader {
    /// Fetches `link`, so that `target` is that file or folder. Run it again to resume. It fails at once
    /// if another is fetching into the same folder, where the system can lock one.
    ///
    /// A file appears under its name only when it is whole, and then replaces any other file of
    /// that name. What else a folder holds is left alone, but for the half files of earlier runs. Nothing is written through a symbolic
    /// link within a target folder, nor over anything but a plain file. It fails on a disk that
    /// takes two of the names for one, as those do that ignore case. On Windows, the names that it
    /// forbids are [escaped](sectionstore_os::names). What the target has under another [spelling] of a name
    /// is renamed, so that it gets no twin.
    ///
    /// In a folder it goes on past whatever it cannot fetch or write, and then fails with
    /// [`Error::Incomplete`], or with [`Error::PartlyTakenDown`] if takedowns are the only cause. A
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
        let mut left_out = self.get_most(link, target, HalfFiles::Keep, progress).await?;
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
        half_files: HalfFiles,
        progress: impl Fn(TransferProgress) + Send + Sync,
    ) -> Result<LeftOut, Error> {
        let target = &std::path::absolute(target).map_err(Error::at(target))?;
        let get = Get {
            reader: self,
            root: link,
            target,
            window: self.window(),
            meter: ProgressCounter::new(link.bytes(), &progress),
            names: Mutex::new(RequiredPaths::new(target)),
            half_files,
            left_out: Mutex::default(),
            failed_jobs: AtomicU64::new(0),
            leftovers: Mutex::default(),
            has_sign: OnceCell::new(),
        };
        // A link that leads nowhere should leave nothing behind.
        if let Link::Folder(folder) = link {
            self.page(&Run::whole(*folder)).await?;
        }
        let (root, target) = (link.clone(), target.to_owned());
        let job = blocking(move || first_job(root, target)).await?;
        let _lock = match &job {
            GetJob::Run(folder, ..) => FolderLock::take(folder)?,
            GetJob::Entry(..) => None,
        };
        match &job {
            GetJob::Run(path, run, _) => {
                get.note_all_leftovers().await?;
                get.respell(path, run.link).await.or_else(|cause| get.leave_out(path, cause))?;
            }
            // What lies beside a single file may be another command's, and may not be listable.
            GetJob::Entry(path, Link::File(_), _) => {
                let folder = path.parent().unwrap_or(path);
                get.note_leftovers(folder, start_of_hidden_name(path)).await.ok();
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
            let is_final = half_files == HalfFiles::Remove || left_out.values().all(is_takedown);
            let mut leftovers = leftovers.iter().filter(|_| is_final);
            let tidied = leftovers.try_for_each(|path| remove_leftover(path));
            if let Err(cause) = names.check(&mut left_out).and(tidied) {
                left_out.insert(target, cause);
            }
            Ok(left_out)
        })
        .await
    }
}

fn is_takedown(cause: &Error) -> bool {
    matches!(cause, Error::TakenDown(_))
}

/// Keeps a second run out of a target, where each would remove the other's half files and replace its whole ones.
struct FolderLock(File);

impl FolderLock {
    /// None where a folder cannot be locked, as on Windows and some network disks.
    fn take(folder: &Path) -> Result<Option<Self>, Error> {
        let Ok(file) = File::open(folder) else { return Ok(None) };
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(file))),
            Err(TryLockError::Error(_)) => Ok(None),
            Err(TryLockError::WouldBlock) => Err(Error::at(folder)(io::Error::new(
                ErrorKind::ResourceBusy,
                "another command is fetching into this folder: wait for it, or name another",
            ))),
        }
    }
}

/// Closing the file is not enough, as a child that another thread is starting shares it for a moment.
impl Drop for FolderLock {
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

enum GetJob {
    /// Makes this path into that file or folder, which lies within so many folders.
    Entry(PathBuf, Link, u32),
    /// Fetches a run of the entries of a folder that exists.
    Run(PathBuf, Run, u32),
}

/// Makes the folder that the work starts in, and refuses what cannot fit its disk.
fn first_job(link: Link, target: PathBuf) -> Result<GetJob, Error> {
    let parent = target.parent().unwrap_or(&target);
    fs::create_dir_all(parent).map_err(Error::at(parent))?;
    // Only the whole disk is a sure bound, as an earlier run may have filled most of it.
    let disk = if target.is_dir() { &target } else { parent };
    let room = sectionstore_os::space(disk).map_err(Error::at(disk))?.total;
    let size = link.size();
    let needed = size.entries.saturating_mul(ENTRY_BYTES).saturating_add(size.bytes);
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

struct Get<'a> {
    reader: &'a Reader,
    root: &'a Link,
    target: &'a Path,
    window: Window,
    meter: ProgressCounter<'a>,
    names: Mutex<RequiredPaths>,
    half_files: HalfFiles,
    left_out: Mutex<LeftOut>,
    failed_jobs: AtomicU64,
    /// The half files that were there before, or are left out. Those that this run does not finish are removed.
    leftovers: Mutex<BTreeSet<PathBuf>>,
    has_sign: OnceCell<()>,
}

impl Get<'_> {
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
            for name in entries.into_iter().filter_map(|entry| names::to_disk(entry.name)) {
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

    /// Notes the half files in `folder` whose names begin with `start`.
    async fn note_leftovers(&self, folder: &Path, start: String) -> Result<(), Error> {
        let folder = folder.to_owned();
        let found =
            blocking(move || half_files(&folder, &start).map_err(Error::at(&folder))).await?;
        self.leftovers().extend(found);
        Ok(())
    }

    /// Notes what interrupted runs have left in the target folder, and below it.
    async fn note_all_leftovers(&self) -> Result<(), Error> {
        let target = self.target.to_owned();
        let found = blocking(move || {
            let has_sign =
                |above: &&Path| half_files(above, PARTIAL.0).is_ok_and(|it| !it.is_empty());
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
            let mut found = half_files(&folder, PARTIAL.0).map_err(Error::at(&folder))?;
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
            GetJob::Entry(_, Link::Folder(folder), MAX_NESTING) => {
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
            GetJob::Run(folder, run, nesting) => Ok(match self.reader.page(&run).await? {
                Page::Index(runs) => {
                    runs.into_iter().map(|run| GetJob::Run(folder.clone(), run, nesting)).collect()
                }
                Page::Entries(mut entries) => {
                    for entry in &mut entries {
                        let unfit = || Error::Flawed(run.link.page, Flaw::Name(entry.name.clone()));
                        entry.name = names::to_disk(entry.name.clone()).ok_or_else(unfit)?;
                        // A folder may have been saved with a half file in it.
                        self.leftovers().remove(&folder.join(&entry.name));
                    }
                    let mut names = self.names.lock().expect("nothing panics under this lock");
                    names.add(&folder, &entries)?;
                    (entries.into_iter())
                        .map(|entry| {
                            GetJob::Entry(folder.join(entry.name), entry.link, nesting + 1)
                        })
                        .collect()
                }
            }),
        }
    }

    async fn file(&self, path: PathBuf, link: FileLink) -> Result<(), Error> {
        let shape = self.reader.shape();
        // No entry can have this name too, as the root's hash would have to contain itself.
        let name = Hash::of("partial file", &(self.root, path.file_name()));
        let folder = path.parent().unwrap_or(&path);
        let (start, end) = (start_of_hidden_name(&path), end_of_hidden_name(self.target, folder));
        let hidden = path.with_file_name(format!("{start}{name:.16}{end}"));

        let room = self.window.admit(link.bytes).await;
        let (wanted, source) = (link.clone(), self.reader.source.clone());
        let opened = blocking(move || {
            let mut refusal = None;
            let note = |chunk| refusal = refusal.take().or_else(|| source.may_keep(chunk).err());
            let whole = plain_file_bytes(&path)? == Some(wanted.bytes)
                && scan::link_of(&path, shape, note)? == wanted;
            match whole {
                true => refusal.map_or(Ok(None), Err),
                false => Partial::open(path, hidden).map(Some),
            }
        });
        let Some(partial) = opened.await?.map(Arc::new) else {
            self.meter.advance(link.bytes);
            return Ok(());
        };
        drop(room);

        let spans = self.reader.data_spans(&link, 0..link.bytes);
        let ahead = self.window.most_chunks();
        let filled = spans.try_for_each_concurrent(ahead, |span| self.fill(&partial, span)).await;
        if filled.as_ref().is_err_and(|it| is_takedown(it) || self.half_files == HalfFiles::Remove)
        {
            // No later run will finish it, and this one may go on and take the sign away.
            self.leftovers().insert(partial.hidden.clone());
        }
        blocking(move || match filled {
            Ok(()) => partial.finish(link.bytes),
            Err(error) => partial.remove_if_empty().and(Err(error)),
        })
        .await
    }

    async fn fill(&self, partial: &Arc<Partial>, span: Span) -> Result<(), Error> {
        let mut room = self.window.admit(span.bytes).await;
        let (checked, written) = (partial.clone(), partial.clone());
        if span.offset + span.bytes > partial.found_bytes
            || !blocking(move || checked.has(&span)).await?
        {
            let bytes = room.carry(self.reader.data(&span, &(0..u64::MAX))).await?;
            blocking(move || written.io(|file| file.write_all_at(&bytes, span.offset))).await?;
        }
        self.meter.advance(span.bytes);
        Ok(())
    }
}

/// A file that is not whole yet.
struct Partial {
    file: File,
    path: PathBuf,
    hidden: PathBuf,
    /// How far an earlier run got. There may be holes before that.
    found_bytes: u64,
}

impl Partial {
    fn open(path: PathBuf, hidden: PathBuf) -> Result<Self, Error> {
        let found = plain_file_bytes(&hidden)?;
        let file = File::options().read(true).write(true).create_new(found.is_none()).open(&hidden);
        let file = file.map_err(Error::at(&path))?;
        Ok(Self { file, path, hidden, found_bytes: found.unwrap_or(0) })
    }

    fn has(&self, span: &Span) -> Result<bool, Error> {
        let mut bytes = vec![0; span.bytes as usize];
        self.io(|file| file.read_exact_at(&mut bytes, span.offset))?;
        Ok(Address::of_chunk(&bytes) == span.address)
    }

    fn finish(&self, bytes: u64) -> Result<(), Error> {
        self.io(|file| {
            file.set_len(bytes)?;
            file.sync_data()?;
            fs::rename(&self.hidden, &self.path)
        })
    }

    fn remove_if_empty(&self) -> Result<(), Error> {
        self.io(|file| match file.metadata()?.len() {
            0 => fs::remove_file(&self.hidden),
            _ => Ok(()),
        })
    }

    fn io(&self, work: impl FnOnce(&File) -> io::Result<()>) -> Result<(), Error> {
        work(&self.file).map_err(Error::at(&self.path))
    }
}

/// The length of the plain file at `path`, or none if nothing is there.
fn plain_file_bytes(path: &Path) -> Result<Option<u64>, Error> {
    match fs::symlink_metadata(path) {
        Ok(found) if found.is_file() => Ok(Some(found.len())),
        Ok(_) => Err(Error::InTheWay(path.to_owned(), "file")),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Error::at(path)(error)),
    }
}

/// All hidden names for `path` begin so, whatever the link.
fn start_of_hidden_name(path: &Path) -> String {
    format!("{}{:.8}", PARTIAL.0, Hash::of("partial file's name", &path.file_name()))
}

/// All hidden names that a run into `target` makes in `folder` end so, whatever the link.
fn end_of_hidden_name(target: &Path, folder: &Path) -> String {
    let names = folder.strip_prefix(target).ok().map(Vec::from_iter);
    format!("{:.8}{}", Hash::of("partial file's folder", &names), PARTIAL.1)
}

/// Those of runs into `target`, at any depth below `top`. A folder that cannot be listed is none that a run has made.
fn half_files_below(top: &Path, target: &Path) -> Vec<PathBuf> {
    let (mut folders, mut found) = (vec![top.to_owned()], Vec::new());
    while let Some(folder) = folders.pop() {
        let end = end_of_hidden_name(target, &folder);
        let is_own = |path: &PathBuf| path.as_os_str().to_string_lossy().ends_with(&end);
        found.extend(half_files(&folder, PARTIAL.0).into_iter().flatten().filter(is_own));
        let entries = fs::read_dir(&folder).into_iter().flatten().flatten();
        let inner = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
        folders.extend(inner.map(|entry| entry.path()));
    }
    found
}

fn half_files(folder: &Path, start: &str) -> io::Result<Vec<PathBuf>> {
    let is_hidden = |name: &str| {
        let digits = name.strip_prefix(PARTIAL.0).and_then(|rest| rest.strip_suffix(PARTIAL.1));
        name.starts_with(start)
            && digits.is_some_and(|it| it.len() >= 16 && it.bytes().all(|b| b.is_ascii_hexdigit()))
    };
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(is_hidden) && entry.file_type()?.is_file() {
            found.push(entry.path());
        }
    }
    Ok(found)
}

/// It is gone if this run has finished it.
fn remove_leftover(path: &Path) -> Result<(), Error> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(Error::at(path)),
    }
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
