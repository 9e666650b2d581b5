//! What differs between two folders. Whatever they share is passed over unread.

use std::cmp::{Ordering, Reverse};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::folder::{MAX_NESTING, Page, Run};
use crate::reader::walk;
use crate::{Error, Flaw, FolderEntry, FolderLink, Link, Reader};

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
        let top = compare(String::new(), [Some(old.clone()), Some(new.clone())], 0, found);
        let allowance = &Allowance { most, spent: AtomicU64::new(0) };
        walk(Vec::from_iter(top), |job| self.diff_folders(job, allowance, found)).await
    }

    async fn diff_folders(
        &self,
        (path, folders, nesting): DiffJob,
        allowance: &Allowance,
        found: &(dyn Fn(Difference) + Sync),
    ) -> Result<Vec<DiffJob>, Error> {
        if nesting == MAX_NESTING {
            return Err(Error::Flawed(folders[1].page, Flaw::TooDeep));
        }
        let [mut old, mut new] =
            folders.map(|folder| Remaining(vec![DiffItem::Run(Run::whole(folder))]));
        let mut jobs = Vec::new();
        loop {
            let order = match (old.0.last(), new.0.last()) {
                (None, None) => return Ok(jobs),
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
            if let Some(name) = a.as_ref().or(b.as_ref()).map(|entry| &entry.name) {
                let path = [&*path, if path.is_empty() { "" } else { "/" }, name].concat();
                let links = [a, b].map(|entry| Some(entry?.link));
                if links[0] != links[1] {
                    allowance.spend(&path)?;
                }
                jobs.extend(compare(path, links, nesting + 1, found));
            } else {
                allowance.spend("")?;
            }
        }
    }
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
