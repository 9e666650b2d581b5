//! What one top should hold. It follows from two links and from which pages can be read, and from nothing else.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Mutex;

use futures_util::{StreamExt, stream};
use sectionstore_os::names::to_disk;
use sectionstore_protocol::Address;
use serde::{Deserialize, Serialize};

use super::pages::Pages;
use super::{above, refusal};
use crate::folder::{MAX_NESTING, Page, Run};
use crate::reader::{WALK_WIDTH, walk};
use crate::sync::lock;
use crate::{Error, FileLink, Flaw, FolderLink, Link, Unread};

/// It is to hold what `link` has and `later` has not.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Top {
    pub link: Link,
    pub later: Option<Link>,
    pub planned: Planned,
    /// Whether its folders have been cleared of what has no row.
    pub is_swept: bool,
}

/// How far the index has a top's rows.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Planned {
    Done,
    /// Only an earlier release stores this. The top has all rows of this link.
    For(Link),
    /// The rows of the newest version's top may be an earlier version's.
    Not,
    /// Its link has all its rows. Some may be lacking, and some needless.
    Partly,
}

/// What belongs at a key.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Item {
    File(FileLink),
    Folder,
    /// A folder of which a page is taken down.
    ClosedFolder,
}

/// A change of a top's rows.
#[derive(Default)]
pub(super) struct Plan {
    /// At and under these keys there is to be nothing but `items`.
    pub replaced: Vec<String>,
    pub items: BTreeMap<String, Item>,
    /// The pages that cannot be read now, each with its folder's key.
    pub unread: Vec<(String, Run, Error)>,
    /// The same for those that are taken down.
    pub closed: Vec<(String, Run)>,
    /// The later version's pages that cannot be read.
    pub uncompared: Vec<(String, Run, Error)>,
    /// Whether it keeps files for another top.
    pub has_excess: bool,
    /// If one of these is withdrawn or given back, the top needs a new plan.
    pub pages: BTreeSet<Address>,
    /// Those of them that are taken down. Some may not have been when the run began.
    pub refused: BTreeSet<Address>,
}

impl Top {
    /// One that has no plan yet.
    pub fn new(link: Link, later: Option<Link>) -> Self {
        Self { link, later, planned: Planned::Partly, is_swept: false }
    }

    /// The link that is known to have all its rows.
    pub fn source(&self) -> Option<&Link> {
        (self.planned != Planned::Not || self.later.is_some()).then_some(&self.link)
    }

    /// For the top called `name`, which has been `old`.
    pub async fn plan(&self, name: &str, old: Option<&Self>, pages: &Pages<'_>) -> Plan {
        let rows = old.filter(|it| it.later.is_none() && it.planned == Planned::Done);
        let other = self.later.as_ref().or(rows.map(|it| &it.link));
        let is_update = self.later.is_none() && other.is_some();
        let failures_left = other.map_or(0, Link::entries).saturating_add(self.link.entries());
        let comparison = Comparison {
            pages,
            is_update,
            plan: Mutex::default(),
            failures_left: Mutex::new(failures_left.saturating_add(2)),
        };
        let first = comparison.entry(name.to_owned(), self.link.clone(), other.cloned(), true);
        let compared = walk(Vec::from_iter(first), |job| comparison.folder(job)).await;
        let mut plan = std::mem::take(&mut *lock(&comparison.plan));
        if let (Err(cause), Link::Folder(top)) = (compared, &self.link) {
            plan.items.entry(name.to_owned()).or_insert(Item::Folder);
            plan.unread.push((name.to_owned(), Run::whole(*top), cause));
            plan.replaced = vec![name.to_owned()];
        }
        if !is_update {
            plan.replaced = vec![name.to_owned()];
            let around = BTreeSet::from_iter(plan.items.keys().flat_map(|key| above(key)));
            for folder in Vec::from_iter(around.into_iter().map(str::to_owned)) {
                plan.items.entry(folder).or_insert(Item::Folder);
            }
        }
        plan
    }
}

/// A few chunks can stand for millions of files.
pub(super) fn ensure_within(top: &str, link: &Link, most: u64) -> Result<(), Error> {
    let entries = link.entries();
    let why = format!(
        "it holds {entries} files and folders, and the limit is {most}: if you expect so many, add `--max-files {entries}`"
    );
    if entries <= most { Ok(()) } else { Err(refusal(top, why)) }
}

/// Finds what one link has, and another is not known to have. A page that cannot be read affects only its own folder.
struct Comparison<'a> {
    pages: &'a Pages<'a>,
    /// Whether the top has the other link's rows, which are to be brought up to date.
    is_update: bool,
    plan: Mutex<Plan>,
    /// Each page of a sound link stands for an entry. Another link could repeat bad pages without end.
    failures_left: Mutex<u64>,
}

/// The key of a folder, its link, and that of the other link's folder there.
type Job = (String, FolderLink, Option<FolderLink>);

/// What the pages of a folder have, less those that it shares with the other.
#[derive(Default)]
struct Side {
    entries: BTreeMap<String, Link>,
    closed: Vec<Run>,
    unread: Vec<(Run, Error)>,
}

impl Comparison<'_> {
    /// Unless the folder around `key` `is_compared`, all its rows are replaced already.
    fn entry(&self, key: String, own: Link, other: Option<Link>, is_compared: bool) -> Option<Job> {
        let (item, job) = match (own, other) {
            (own, Some(other)) if own == other => return None,
            (Link::Folder(own), Some(Link::Folder(other))) => return Some((key, own, Some(other))),
            (Link::Folder(own), _) => (Item::Folder, Some((key.clone(), own, None))),
            (Link::File(file), _) => (Item::File(file), None),
        };
        let mut plan = lock(&self.plan);
        plan.replaced.extend(is_compared.then(|| key.clone()));
        plan.items.insert(key, item);
        job
    }

    async fn folder(&self, (key, link, other): Job) -> Result<Vec<Job>, Error> {
        let [mut own, mut theirs] = self.read(&key, [Some(link), other]).await?;
        // A folder that is named as withdrawn ends a citation's search, so it must have all its other files.
        let hides_rows = self.is_update && !(theirs.closed.is_empty() && theirs.unread.is_empty());
        if other.is_some() && (!own.closed.is_empty() || hides_rows) {
            return Ok(Vec::from_iter(self.entry(key, Link::Folder(link), None, true)));
        }
        let inner = |name: &str| Some(format!("{key}/{}", to_disk(name.to_owned())?));
        let mut jobs = Vec::new();
        for (name, entry) in own.entries {
            let twin = theirs.entries.remove(&name);
            match inner(&name) {
                Some(key) => jobs.extend(self.entry(key, entry, twin, other.is_some())),
                None => own.unread.push((Run::whole(link), Error::NameNotKept(name.into()))),
            }
        }
        let mut plan = lock(&self.plan);
        plan.replaced.extend(theirs.entries.keys().filter_map(|name| inner(name)));
        plan.uncompared.extend(theirs.unread.into_iter().map(|(run, it)| (key.clone(), run, it)));
        if !own.closed.is_empty() {
            plan.items.insert(key.clone(), Item::ClosedFolder);
        } else if !own.unread.is_empty() && !self.is_update {
            plan.items.insert(key.clone(), Item::Folder);
        }
        plan.closed.extend(own.closed.into_iter().map(|run| (key.clone(), run)));
        plan.unread.extend(own.unread.into_iter().map(|(run, cause)| (key.clone(), run, cause)));
        Ok(jobs)
    }

    async fn read(&self, key: &str, links: [Option<FolderLink>; 2]) -> Result<[Side; 2], Error> {
        let mut sides = <[Side; 2]>::default();
        let mut level = links.map(|link| Vec::from_iter(link.map(Run::whole)));
        let is_too_deep = above(key).count() >= MAX_NESTING as usize;
        while level.iter().any(|runs| !runs.is_empty()) {
            let has =
                level.each_ref().map(|it| HashSet::<_>::from_iter(it.iter().map(|it| it.link)));
            let runs = std::mem::take(&mut level).into_iter().enumerate();
            let runs = runs.flat_map(|(side, runs)| runs.into_iter().map(move |run| (side, run)));
            let runs =
                Vec::from_iter(runs.filter(|(side, run)| !has[1 - side].contains(&run.link)));
            let read = |(side, run): (usize, Run)| async move {
                let page = match is_too_deep {
                    true => Err(Error::Flawed(run.link.page, Flaw::TooDeep)),
                    false => self.pages.read(&run).await,
                };
                (side, run, page)
            };
            let mut pages = stream::iter(runs).map(read).buffer_unordered(WALK_WIDTH);
            while let Some((side, run, page)) = pages.next().await {
                lock(&self.plan).pages.insert(run.link.page);
                match page {
                    Ok(Page::Index(runs)) => level[side].extend(runs),
                    Ok(Page::Entries(found)) => {
                        sides[side].entries.extend(found.into_iter().map(|it| (it.name, it.link)));
                    }
                    Err(cause) => self.note_failure(&mut sides[side], run, cause)?,
                }
            }
        }
        Ok(sides)
    }

    fn note_failure(&self, side: &mut Side, run: Run, cause: Error) -> Result<(), Error> {
        let mut left = lock(&self.failures_left);
        *left = left.checked_sub(1).ok_or_else(|| cause.clone())?;
        match cause.unread() {
            Unread::TakenDown => {
                lock(&self.plan).refused.insert(run.link.page);
                side.closed.push(run);
            }
            Unread::Flawed | Unread::Absent | Unread::Missing(_) | Unread::Unknown => {
                side.unread.push((run, cause));
            }
        }
        Ok(())
    }
}
