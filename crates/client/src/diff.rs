//! What differs between two folders. Whatever they share is passed over unread.
//!
//! A name that has only changed its [spelling](crate::spelling) is the same name, except to [`Reader::diff_as_stored`].

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::folder::{MAX_NESTING, Page, Run};
use crate::reader::walk;
use crate::{Error, Flaw, FolderEntry, FolderLink, Link, Reader, spelling};

/// A path that has been added, replaced or removed. A folder that only one side has is one difference.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// Names with `/` between them.
    pub path: String,
    /// What was there.
    pub old: Option<Link>,
    /// What is there.
    pub new: Option<Link>,
}

/// Two folders that differ, their path, and how many lie around them.
type DiffJob = (String, [FolderLink; 2], u32);

/// What is left of one folder, with the first name last.
struct Remaining(Vec<DiffItem>);

enum DiffItem {
    Run(Run),
    Entry(FolderEntry),
}

/// A few chunks can stand for millions of differences, or of folders that differ only in their pages.
struct Allowance {
    most: u64,
    spent: AtomicU64,
}

impl Allowance {
    /// For one page that is read, or one difference. A long path counts several times, as it may be kept.
    fn spend(&self, path: &str) -> Result<(), Error> {
        let cost = 1 + path.len() as u64 / 256;
        let fits = self.spent.fetch_add(cost, Relaxed) + cost <= self.most;
        fits.then_some(()).ok_or(Error::TooDifferent(self.most))
    }
}

impl Reader {
    /// Tells `found` of every difference, in no order. It fails once those and the pages that it has
    /// read are more than `most`.
    pub async fn diff(
        &self,
        old: &Link,
        new: &Link,
        most: u64,
        found: &(dyn Fn(Difference) + Sync),
    ) -> Result<(), Error> {
        self.diff_or([old, new], most, found, |_| false, spelling::may_vary).await
    }

    /// The same, but two folders that cannot be compared because a page is taken down are one difference.
    /// It comes after any that were found within them.
    pub async fn diff_past_takedowns(
        &self,
        old: &Link,
        new: &Link,
        most: u64,
        found: &(dyn Fn(Difference) + Sync),
    ) -> Result<(), Error> {
        self.diff_or([old, new], most, found, is_taken_down, spelling::may_vary).await
    }

    /// Like [`Self::diff_past_takedowns`], but another spelling is another name. So each path is both sides' own.
    pub async fn diff_as_stored(
        &self,
        old: &Link,
        new: &Link,
        most: u64,
        found: &(dyn Fn(Difference) + Sync),
    ) -> Result<(), Error> {
        self.diff_or([old, new], most, found, is_taken_down, |_| false).await
    }

    async fn diff_or(
        &self,
        links: [&Link; 2],
        most: u64,
        found: &(dyn Fn(Difference) + Sync),
        is_one_difference: fn(&Error) -> bool,
        may_vary: fn(&str) -> bool,
    ) -> Result<(), Error> {
        let top = compare(String::new(), links.map(|link| Some(link.clone())), 0, found);
        let allowance = &Allowance { most, spent: AtomicU64::new(0) };
        let work = |job: DiffJob| async move {
            match self.diff_folders(job.clone(), allowance, found, may_vary).await {
                Err(cause) if is_one_difference(&cause) => {
                    let [old, new] = job.1.map(|folder| Some(Link::Folder(folder)));
                    found(Difference { path: job.0, old, new });
                    Ok(Vec::new())
                }
                jobs => jobs,
            }
        };
        walk(Vec::from_iter(top), work).await
    }

    async fn diff_folders(
        &self,
        (path, folders, nesting): DiffJob,
        allowance: &Allowance,
        found: &(dyn Fn(Difference) + Sync),
        may_vary: fn(&str) -> bool,
    ) -> Result<Vec<DiffJob>, Error> {
        if nesting == MAX_NESTING {
            return Err(Error::Flawed(folders[1].page, Flaw::TooDeep));
        }
        let [mut old, mut new] =
            folders.map(|folder| Remaining(vec![DiffItem::Run(Run::whole(folder))]));
        let mut jobs = Vec::new();
        let inner = |name: &str| [&*path, if path.is_empty() { "" } else { "/" }, name].concat();
        let mut judge = |a: Option<FolderEntry>, b: Option<FolderEntry>| {
            let path = inner(b.as_ref().or(a.as_ref()).map_or("", |entry| &entry.name));
            jobs.extend(compare(path, [a, b].map(|entry| Some(entry?.link)), nesting + 1, found));
        };
        // The entries that only one side has, while the other may yet have another spelling.
        let mut unpaired = BTreeMap::<String, [Vec<FolderEntry>; 2]>::new();
        loop {
            let order = match (old.0.last(), new.0.last()) {
                (None, None) => break,
                (Some(DiffItem::Run(a)), Some(DiffItem::Run(b))) if a.link == b.link => {
                    drop((old.0.pop(), new.0.pop()));
                    continue;
                }
                (Some(a), Some(b)) => a.rank().cmp(&b.rank()),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            let (a, b) =
                tokio::try_join!(old.step(self, order.is_le()), new.step(self, order.is_ge()))?;
            let Some(name) = a.as_ref().or(b.as_ref()).map(|entry| &entry.name) else {
                allowance.spend("")?;
                continue;
            };
            if a == b {
                continue;
            }
            allowance.spend(&inner(name))?;
            if a.is_some() != b.is_some() && may_vary(name) {
                let sides = unpaired.entry(spelling::canonical(name).into()).or_default();
                sides[0].extend(a);
                sides[1].extend(b);
            } else {
                judge(a, b);
            }
        }
        for [mut old, mut new] in unpaired.into_values() {
            while !old.is_empty() || !new.is_empty() {
                judge(old.pop(), new.pop());
            }
        }
        Ok(jobs)
    }
}

fn is_taken_down(cause: &Error) -> bool {
    matches!(cause, Error::TakenDown(_))
}

fn compare(
    path: String,
    links: [Option<Link>; 2],
    nesting: u32,
    found: &dyn Fn(Difference),
) -> Option<DiffJob> {
    match links {
        [old, new] if old == new => {}
        [Some(Link::Folder(old)), Some(Link::Folder(new))] => {
            return Some((path, [old, new], nesting));
        }
        [old, new] => found(Difference { path, old, new }),
    }
    None
}

impl DiffItem {
    /// Which item to look at first. Of two runs that start with the same name it is the longer, as
    /// that may contain the other.
    fn rank(&self) -> (&str, Reverse<Option<u64>>) {
        match self {
            Self::Run(run) => (run.first(), Reverse(Some(run.link.size.entries))),
            Self::Entry(entry) => (&entry.name, Reverse(None)),
        }
    }
}

impl Remaining {
    /// If it is this side's turn, gives its first entry, or opens its first run.
    async fn step(
        &mut self,
        reader: &Reader,
        has_turn: bool,
    ) -> Result<Option<FolderEntry>, Error> {
        match self.0.pop_if(|_| has_turn) {
            Some(DiffItem::Entry(entry)) => return Ok(Some(entry)),
            Some(DiffItem::Run(run)) => match reader.page(&run).await? {
                Page::Index(runs) => self.0.extend(runs.into_iter().rev().map(DiffItem::Run)),
                Page::Entries(entries) => {
                    self.0.extend(entries.into_iter().rev().map(DiffItem::Entry))
                }
            },
            None => {}
        }
        Ok(None)
    }
}
