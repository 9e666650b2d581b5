//! Keeping a folder of plain files equal to collections, with all their versions.
//!
//! `NAME/` has the newest version, and `NAME@N/` what version N had and the next has not. These are the *tops*, and a
//! path from the mirror's folder on is a *key*. A file that has no place there goes to the *shelf* beside the folder.
//!
//! | module | what it does |
//! |---|---|
//! | `plan` | works out from the network what each top should hold, and touches no disk |
//! | `index` | remembers that, and which keys are *pending* |
//! | `checked` | is the index's file, and notices rot in it |
//! | `settle` | makes the disk right at the pending keys |
//! | `disk` | has the mark, the lock and the shelf, and makes every move |
//! | `lists` | writes the checksums and the other lists |
//!
//! **Why a kill does no harm.** A key is durably pending before anything at it is touched, and stays so until the disk
//! is durably right there. Nothing is believed of a pending key: what lies there is hashed. A file changes its place
//! only by one rename, and a name on the shelf says what its bytes are. So any run can go on from any other, and even
//! the index can be made anew. See `journal/mirror.md`.

mod checked;
mod disk;
mod index;
mod lists;
mod plan;
mod settle;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use sectionstore_protocol::{Address, Hash};

use self::disk::Disk;
use self::index::{Index, Tables};
pub use self::lists::{LEFT_OUT, checksum_line, escape};
use self::plan::{Planned, Top, Versions};
use crate::error::blocking;
use crate::{CollectionVersion, Error, Link, Reader, TransferProgress, folder};

/// Most versions differ in a few pages, and S3 makes thousands of them.
const PLANS_AT_ONCE: usize = 32;

/// What is to be mirrored.
#[allow(missing_docs)]
pub enum Subject {
    /// A name, by its newest version.
    Collection(CollectionVersion),
    Link(Link),
}

/// How a run goes.
#[derive(Clone, Copy)]
pub struct Options {
    /// Hashes every file again, mends what differs, and shelves what no version has.
    pub verify: bool,
    /// Deletes the files on the shelf that are taken down.
    pub erase_withdrawn: bool,
    /// A version with more files and folders is missing.
    pub most_entries: u64,
}

/// What a run reports as it goes. Each has a key first, or a path on the shelf.
#[derive(Clone, Debug)]
pub enum Event {
    /// This file or folder has been taken down, and is left out from now on.
    Withdrawn(String),
    /// This file has been taken down, and is now at that path on the shelf.
    Shelved(String, PathBuf),
    /// This file is damaged, in a withdrawn folder or in no version that can be read, and is now at that path on the shelf.
    SetAside(String, PathBuf),
    /// This could not be fetched or written. The next run tries again.
    Missing(String, Error),
    /// This has been deleted, as was asked.
    Erased(PathBuf),
    /// This has not, as its bytes are not taken down.
    NotErased(PathBuf),
    /// How far the fetching has come.
    Advanced(TransferProgress),
}

/// How a run has ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The files that it has put in a place, whether it has fetched or moved them.
    pub placed: u64,
    /// The [`Event::Missing`]. With none, the mirror is up to date.
    pub missing: u64,
    /// The files and folders of all versions that are taken down.
    pub withdrawn: u64,
}

/// A mirror's folder, which no other run can open meanwhile.
pub struct Mirror(Arc<Folder>);

struct Folder {
    index: Index,
    /// It is dropped last, as it has the lock.
    disk: Disk,
}

impl Mirror {
    /// Opens a mirror of the network with this id, or marks an empty folder as one. This blocks.
    pub fn open(dir: &Path, network: Hash) -> Result<Self, Error> {
        let disk = Disk::open(dir, network)?;
        Ok(Self(Arc::new(Folder { index: Index::open(&disk.notes())?, disk })))
    }

    /// Brings `subject` up to date, finishes what earlier runs have left, and applies `taken_down`, which has all
    /// withdrawn and purged chunks, to the whole mirror. It goes on past what it cannot fetch, and fails only if the
    /// disk is full or failing, or the network is gone.
    pub async fn update(
        &self,
        (reader, taken_down): (&Reader, BTreeSet<Address>),
        subject: &Subject,
        options: Options,
        tell: &(dyn Fn(Event) + Sync),
    ) -> Result<Summary, Error> {
        let taken_down = Arc::new(taken_down);
        let refused = taken_down.clone();
        let reader = reader.clone().with_filter(move |chunk| match refused.contains(&chunk) {
            true => Err(Error::TakenDown(chunk)),
            false => Ok(()),
        });
        let (placed, missing) = Default::default();
        let run = Run { folder: &self.0, reader, taken_down, options, tell, placed, missing };
        // Until this is done the old checksums are the better ones, as a pending file has none.
        let lacking = run.plan(subject).and_then(|()| run.clear()).await?;
        let filled = run.fill(lacking).await;
        let listed = run.on_disk(lists::write).await;
        let named = run.name_shelved(filled.is_ok() && run.missing.load(Relaxed) == 0).await;
        filled.and(listed).and(named)?;
        if options.erase_withdrawn {
            run.erase_withdrawn().await?;
        }
        let withdrawn = run.look(|tables| tables.count_withdrawn()).await?;
        Ok(Summary {
            placed: run.placed.into_inner(),
            missing: run.missing.into_inner(),
            withdrawn,
        })
    }
}

struct Run<'a> {
    folder: &'a Arc<Folder>,
    /// It refuses what is taken down.
    reader: Reader,
    taken_down: Arc<BTreeSet<Address>>,
    options: Options,
    tell: &'a (dyn Fn(Event) + Sync),
    placed: AtomicU64,
    missing: AtomicU64,
}

impl Run<'_> {
    /// Makes the index say what the mirror should hold.
    async fn plan(&self, subject: &Subject) -> Result<(), Error> {
        let (taken_down, verifies) = (self.taken_down.clone(), self.options.verify);
        let newest = match subject {
            Subject::Collection(version) => version.name().to_string(),
            Subject::Link(link) => link.to_string(),
        };
        let top = self.folder.disk.path(&newest);
        self.change(move |tables| {
            tables.follow_takedowns(&taken_down)?;
            if verifies {
                tables.doubt_all()?;
            } else if !top.exists() && tables.row(&newest)?.is_some() {
                tables.mark(&newest)?;
            }
            Ok(())
        })
        .await?;
        match subject {
            Subject::Collection(newest) => self.follow(newest).await?,
            Subject::Link(link) => self.take_up(link).await?,
        }
        self.plan_tops().await
    }

    /// A link that leads nowhere is not remembered, or every later run would miss it.
    async fn take_up(&self, link: &Link) -> Result<(), Error> {
        let (name, key) = (link.to_string(), link.to_string());
        if self.look(move |tables| tables.top(&key)).await?.is_some() {
            return Ok(());
        }
        let probe = async {
            plan::ensure_within(&name, link, self.options.most_entries)?;
            match link {
                Link::Folder(folder) => {
                    self.reader.page(&folder::Run::whole(*folder)).await.map(drop)
                }
                Link::File(file) => self.reader.read(file, 0..1).try_next().await.map(drop),
            }
        };
        let link = link.clone();
        match probe.await {
            Ok(()) => self.change(move |tables| tables.aim(&name, link, None)).await,
            Err(cause) => self.miss(name, cause),
        }
    }

    /// Takes up the versions that are new.
    async fn follow(&self, newest: &CollectionVersion) -> Result<(), Error> {
        let name = newest.name().to_string();
        let key = name.clone();
        let known = self.look(move |tables| tables.versions(&key)).await?;
        let (versions, unread) = match known.extended(&self.reader, newest).await {
            Ok(Some(found)) => found,
            Ok(None) => return Ok(()),
            Err(cause) => return self.miss(name, cause),
        };
        for (number, cause) in unread {
            self.miss(Versions::top(&name, number), cause)?;
        }
        self.change(move |tables| {
            for (top, link, later) in versions.tops(&name) {
                tables.aim(&top, link.clone(), later.cloned())?;
            }
            tables.set_versions(&name, &versions)
        })
        .await
    }

    async fn plan_tops(&self) -> Result<(), Error> {
        let mut tops = self.look(|tables| tables.tops()).await?;
        tops.retain(|(_, top)| top.planned != Planned::Done);
        let make = async |(name, top): (String, Top)| {
            let plan = top.plan(&name, &self.reader, self.options.most_entries).await;
            (name, top, plan)
        };
        let mut batches =
            stream::iter(tops).map(make).buffer_unordered(PLANS_AT_ONCE).chunks(8 * PLANS_AT_ONCE);
        while let Some(batch) = batches.next().await {
            let mut plans = Vec::new();
            for (name, top, plan) in batch {
                match plan {
                    Ok(plan) => {
                        let mut unread = plan.unread.clone().into_iter();
                        unread.try_for_each(|(key, cause)| self.miss(key, cause))?;
                        plans.push((name, top, plan));
                    }
                    Err(cause) => self.miss(name, cause)?,
                }
            }
            self.change(|tables| plans.into_iter().try_for_each(|it| tables.adopt(it))).await?;
        }
        Ok(())
    }

    /// Fails if `cause` would hit all other keys too.
    fn miss(&self, key: String, cause: Error) -> Result<(), Error> {
        if matches!(cause, Error::Closed | Error::Lookup(_)) || crate::get::is_disk_full(&cause) {
            return Err(cause);
        }
        self.missing.fetch_add(1, Relaxed);
        (self.tell)(Event::Missing(key, cause));
        Ok(())
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let folder = self.folder.clone();
        blocking(move || work(&folder)).await
    }

    async fn look<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Tables) -> index::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        self.on_disk(|folder| folder.index.look(work)).await
    }

    async fn change<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Tables) -> index::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        self.on_disk(|folder| folder.change(work)).await
    }
}

impl Folder {
    fn change<T>(&self, work: impl FnOnce(&mut Tables) -> index::Result<T>) -> Result<T, Error> {
        self.disk.step()?;
        self.index.change(work)
    }
}

/// The key of the folder that holds `key`. That of a top is empty.
fn parent(key: &str) -> &str {
    key.rsplit_once('/').map_or("", |(parent, _)| parent)
}

/// The keys of the folders around `key`, from the nearest to its top.
fn above(key: &str) -> impl Iterator<Item = &str> {
    key.rmatch_indices('/').map(|(at, _)| &key[..at])
}

fn refusal(path: impl AsRef<Path>, why: impl Into<String>) -> Error {
    Error::at(path.as_ref())(io::Error::other(why.into()))
}
