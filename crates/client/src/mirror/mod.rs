//! Keeping a folder of plain files equal to collections, with all their versions.
//!
//! `NAME/` has the newest version, and `NAME@N/` what version N had and the next has not. These are the *tops*, and a
//! path from the mirror's folder on is a *key*. A file that has no place there goes to the *shelf* beside the folder.
//!
//! | module | what it does |
//! |---|---|
//! | `versions` | learns a name's versions |
//! | `layout` | chooses those that get a top, and sees to it that no file loses its place |
//! | `plan` | works out what one top should hold, and touches no disk |
//! | `pages` | gives it the folders' pages, from the mirror's own rows if the network cannot |
//! | `index` | remembers that, and which keys are *pending* |
//! | `checked` | is the index's file, and notices rot in it |
//! | `restore` | fills a new index from the lists and files |
//! | `settle` | makes the disk right at the pending keys |
//! | `shelf` | names what has been moved out, and erases it |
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
mod layout;
mod lists;
mod pages;
mod plan;
mod restore;
mod settle;
mod shelf;
#[cfg(test)]
mod tests;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures_util::TryStreamExt;
use sectionstore_protocol::names::Name;
use sectionstore_protocol::{Address, Hash};

use self::disk::Disk;
use self::index::{Index, Tables};
use self::layout::Stock;
pub use self::lists::{LEFT_OUT, checksum_line, escape};
use self::pages::Pages;
use self::plan::Top;
use self::settle::Files;
use self::versions::Versions;
use crate::error::blocking;
use crate::get::is_disk_full;
use crate::{CollectionVersion, Error, Link, Reader, TransferProgress, folder};

/// What is to be mirrored.
#[allow(missing_docs)]
pub enum Subject {
    /// A name, by its newest version.
    Collection(CollectionVersion),
    Link(Link),
    /// A name, and why its newest version cannot be read. The run does all else.
    Unread(Name, Error),
}

/// How a run goes.
#[derive(Clone, Copy)]
pub struct Options {
    /// Hashes every file again, mends what differs, and shelves what no version has.
    pub verify: bool,
    /// Deletes the files on the shelf that are taken down, if an earlier run has named them so.
    pub erase_withdrawn: bool,
    /// A new version with more files and folders is missing.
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
    /// This has not, as no earlier run has named it. A person can check it, and then ask again.
    NotErasedYet(PathBuf),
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
    /// Whether the lists name all that is pending.
    are_lists_held: AtomicBool,
    /// It is dropped last, as it has the lock.
    disk: Disk,
}

impl Mirror {
    /// Opens a mirror of the network with this id, or marks an empty folder as one. This blocks.
    pub fn open(dir: &Path, network: Hash) -> Result<Self, Error> {
        let disk = Disk::open(dir, network)?;
        let (index, are_lists_held) = (Index::open(&disk.notes())?, AtomicBool::new(false));
        Ok(Self(Arc::new(Folder { index, are_lists_held, disk })))
    }

    /// Whether `dir` has been marked as a mirror.
    pub fn exists(dir: &Path) -> bool {
        dir.join(disk::NOTES).join("mark").exists()
    }

    /// The first step of [`Self::update`], for a caller that may have to wait for its subject. It moves out the files
    /// whose own bytes are taken down, and reads nothing from the network. The next update names them.
    pub async fn withdraw(
        &self,
        network: (&Reader, BTreeSet<Address>),
        tell: &(dyn Fn(Event) + Sync),
    ) -> Result<(), Error> {
        let options = Options { verify: false, erase_withdrawn: false, most_entries: 0 };
        let run = Run::new(&self.0, network, options, tell);
        run.freeing_room(run.follow_takedowns().await).await
    }

    /// What [`Options::erase_withdrawn`] would delete now, apart from empty files. This blocks.
    pub fn erasable(&self) -> Result<Vec<PathBuf>, Error> {
        self.0.erasable()
    }

    /// Applies `taken_down`, which has all withdrawn and purged chunks, to the whole mirror. Then it brings `subject`
    /// up to date, and finishes what earlier runs have left. It goes on past what it cannot fetch, and fails only if the
    /// disk is full or failing, or the network is gone.
    pub async fn update(
        &self,
        (reader, mut taken_down): (&Reader, BTreeSet<Address>),
        subject: &Subject,
        options: Options,
        tell: &(dyn Fn(Event) + Sync),
    ) -> Result<Summary, Error> {
        let run = Run::new(&self.0, (reader, taken_down.clone()), options, tell);
        let filled = match run.freeing_room(run.prepare(subject).await).await {
            Ok((lacking, None)) => run.freeing_room(run.fill(lacking).await).await,
            Ok((_, Some(outage))) => Err(outage),
            // The old checksums are the better ones, as a pending file has none.
            Err(cause) => {
                // What this cannot name, the next run does.
                run.name_shelved(false).await.ok();
                return Err(cause);
            }
        };
        // What has been taken down during the run may lie at other keys too.
        let late = async {
            let refused = run.look(|tables| tables.refused()).await?;
            if refused.is_empty() {
                return Ok(());
            }
            taken_down.extend(refused);
            self.withdraw((reader, taken_down), tell).await
        };
        let listed = late.await.and(run.on_disk(lists::write).await);
        let named = run.name_shelved(filled.is_ok() && run.missing.load(Relaxed) == 0).await;
        filled.and(listed).and(named)?;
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

impl<'a> Run<'a> {
    fn new(
        folder: &'a Arc<Folder>,
        (reader, taken_down): (&Reader, BTreeSet<Address>),
        options: Options,
        tell: &'a (dyn Fn(Event) + Sync),
    ) -> Self {
        let taken_down = Arc::new(taken_down);
        let refused = taken_down.clone();
        let reader = reader.clone().with_filter(move |chunk| match refused.contains(&chunk) {
            true => Err(Error::TakenDown(chunk)),
            false => Ok(()),
        });
        let (placed, missing) = Default::default();
        Self { folder, reader, taken_down, options, tell, placed, missing }
    }

    /// After a full disk, it leaves room for the lists and for the next run's withdrawals.
    async fn freeing_room<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        if result.as_ref().is_err_and(is_disk_full) {
            self.on_disk(|folder| folder.disk.make_room()).await?;
        }
        result
    }

    async fn follow_takedowns(&self) -> Result<(), Error> {
        self.restore().await?;
        let taken_down = self.taken_down.clone();
        self.change(move |tables| tables.follow_takedowns(&taken_down)).await?;
        self.withdraw().await
    }

    /// Does all but fetch files. Gives those that are lacking, and why the network is gone, if it is.
    async fn prepare(&self, subject: &Subject) -> Result<(Files, Option<Error>), Error> {
        self.follow_takedowns().await?;
        if self.options.erase_withdrawn {
            self.erase_withdrawn().await?;
        }
        let (mut stocks, pages) = (self.look(|tables| tables.stocks()).await?, Pages::new(self));
        let learnt = match subject {
            Subject::Collection(newest) => self.follow(newest, &mut stocks).await,
            Subject::Link(link) => self.take_up(link, &mut stocks).await,
            Subject::Unread(name, cause) => {
                let versions = stocks.get(name.as_str()).and_then(|it| it.versions.as_ref());
                let undone = versions.filter(|_| matches!(cause, Error::NoSuchName(_)));
                let undone = undone.and_then(|it| it.undone(name.as_str()));
                self.miss(name.to_string(), undone.unwrap_or_else(|| cause.clone()))
            }
        };
        learnt.unwrap_or_else(|outage| pages.give_up(outage));
        for (name, stock) in stocks {
            self.lay_out(name, stock, &pages).await?;
        }
        let verifies = self.options.verify;
        self.on_disk(move |folder| folder.doubt(verifies)).await?;
        Ok((self.clear().await?, pages.outage()))
    }

    /// A link that leads nowhere is not remembered, or every later run would miss it.
    async fn take_up(
        &self,
        link: &Link,
        stocks: &mut BTreeMap<String, Stock>,
    ) -> Result<(), Error> {
        let name = link.to_string();
        if stocks.contains_key(&name) {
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
        if let Err(cause) = probe.await {
            return self.miss(name, cause);
        }
        stocks.entry(name.clone()).or_default().tops.insert(name, Top::new(link.clone(), None));
        Ok(())
    }

    /// Takes up the versions that are new.
    async fn follow(
        &self,
        newest: &CollectionVersion,
        stocks: &mut BTreeMap<String, Stock>,
    ) -> Result<(), Error> {
        let name = newest.name().to_string();
        let known = stocks.get(&name).and_then(|it| it.versions.clone()).unwrap_or_default();
        let (versions, unread) = match known.extended(&self.reader, newest).await {
            Ok(Some(found)) => found,
            Ok(None) => return Ok(()),
            Err(cause) => return self.miss(name, cause),
        };
        for (number, cause) in unread {
            self.miss(Versions::top(&name, number), cause)?;
        }
        let stock = stocks.entry(name).or_default();
        stock.are_versions_new = stock.versions.as_ref() != Some(&versions);
        stock.versions = Some(versions);
        Ok(())
    }

    /// Fails if `cause` would hit all other keys too.
    fn miss(&self, key: String, cause: Error) -> Result<(), Error> {
        if is_outage(&cause) || is_disk_full(&cause) {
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

    /// Makes the keys pending at which something may have changed since a run was there. If it `verifies`, that is all.
    fn doubt(&self, verifies: bool) -> Result<(), Error> {
        if !verifies {
            // What cannot be looked at counts as changed, so that the run says why.
            let look = |key: &str| self.disk.path(key).symlink_metadata().ok();
            return self.change(|tables| tables.doubt_changed(look));
        }
        let found = disk::list(&self.disk.path(""))?;
        self.change(|tables| {
            let names = BTreeSet::from_iter(tables.all_versions()?.into_iter().map(|it| it.0));
            let is_top = |key: &&str| {
                let parts = key.split_once('@');
                parts.is_some_and(|(name, it)| names.contains(name) && it.parse::<u64>().is_ok())
            };
            let mut tops = found.keys().filter_map(|name| name.to_str()).filter(is_top);
            tops.try_for_each(|key| tables.mark(key)).and_then(|()| tables.doubt_all())
        })
    }
}

/// Whether the network is gone as a whole.
fn is_outage(cause: &Error) -> bool {
    matches!(cause, Error::Closed | Error::Lookup(_))
}

/// What follows the top in `key`.
fn within_top(key: &str) -> &str {
    key.split_once('/').map_or("", |(_, path)| path)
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
