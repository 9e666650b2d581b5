//! What each top should hold. It follows from the versions and from which pages can be read, and from nothing else.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use sectionstore_os::names::to_disk;
use sectionstore_protocol::Address;
use serde::{Deserialize, Serialize};

use super::{above, refusal};
use crate::folder::{MAX_NESTING, Page, Run};
use crate::history::History;
use crate::reader::walk;
use crate::sync::lock;
use crate::{CollectionVersion, Difference, Error, FileLink, Flaw, Link, Reader};

/// What a comparison may spend on each item of a version: it counts both sides, their pages, and long paths.
const DIFF_ALLOWANCE: u64 = 32;

/// What is known of a name's versions. It only grows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Versions {
    pub read: BTreeMap<u64, Version>,
    pub unread: BTreeSet<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Version {
    record: Address,
    pub link: Link,
    /// Seconds since 1970, by the publisher's clock.
    pub time: u64,
}

impl Versions {
    pub fn top(name: &str, number: u64) -> String {
        format!("{name}@{number}")
    }

    /// Each top, with its version's link and the next one's.
    pub fn tops<'a>(
        &'a self,
        name: &'a str,
    ) -> impl Iterator<Item = (String, &'a Link, Option<&'a Link>)> {
        let laters = self.read.values().skip(1).map(|it| Some(&it.link)).chain([None]);
        self.read.iter().zip(laters).map(move |((number, version), later)| {
            let top = later.map_or_else(|| name.into(), |_| Self::top(name, *number));
            (top, &version.link, later)
        })
    }

    /// These with all up to `newest`, and why some cannot be read. None if there is nothing to add.
    pub async fn extended(
        mut self,
        reader: &Reader,
        newest: &CollectionVersion,
    ) -> Result<Option<(Self, Vec<(u64, Error)>)>, Error> {
        let last = self.read.last_key_value().map(|(number, it)| (*number, it.record));
        if last == Some((newest.number(), newest.address())) && self.unread.is_empty() {
            return Ok(None);
        }
        let (head, mut known, mut above) = (newest.head(), HashMap::new(), 0);
        if let Some((number, _)) = last.filter(|_| self.unread.is_empty()) {
            known.extend(self.read.iter().map(|(number, it)| (it.record, *number)));
            above = number;
        }
        let history = History::read_until(reader, &head, |it| known.get(it).copied()).await?;
        let is_whole = history.links.values().all(Result::is_ok);
        // A mirror is needed most when the network has lost versions, so it does not follow the network back.
        if let Some((number, record)) = last
            && history
                .records
                .get(&number)
                .map_or(is_whole || number > head.number, |it| *it != record)
        {
            let why = format!(
                "the mirror has version {number}, which the network no longer leads to: have the \
                 steward bring back its record {record}, or mirror into another folder"
            );
            return Err(refusal(newest.name().as_str(), why));
        }
        let mut unread = Vec::new();
        for number in history.numbers(&head).take_while(|number| *number > above) {
            match history.links.get(&number).cloned() {
                _ if self.read.contains_key(&number) => {}
                Some(Ok(link)) => {
                    let (record, time) = (history.records[&number], history.times[&number]);
                    self.read.insert(number, Version { record, link, time });
                }
                Some(Err(cause)) if number == head.number => return Err(cause),
                Some(Err(cause)) => unread.push((number, cause)),
                None => {
                    let why = "only a later version that cannot be read leads to it";
                    unread.push((number, refusal(newest.name().as_str(), why)));
                }
            }
        }
        self.unread = unread.iter().map(|(number, _)| *number).collect();
        Ok(Some((self, unread)))
    }
}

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
    /// It has those of this link.
    For(Link),
    Not,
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
    /// The folders of which a page cannot be read now.
    pub unread: BTreeMap<String, Error>,
    /// If one of these is withdrawn or given back, the top needs a new plan.
    pub pages: BTreeSet<Address>,
    /// Those of them that are taken down. Some may not have been when the run began.
    pub refused: BTreeSet<Address>,
}

impl Plan {
    /// Whether a row at `key`, which is under one that is replaced, is to go. An outage must take nothing away.
    pub fn drops(&self, key: &str) -> bool {
        let nearest = above(key).find(|folder| self.items.contains_key(*folder));
        !self.items.contains_key(key) && nearest.is_none_or(|it| !self.unread.contains_key(it))
    }
}

impl Top {
    /// The same top, for other links.
    pub fn aimed(old: Option<Self>, link: Link, later: Option<Link>) -> Self {
        let is_swept = old.as_ref().is_some_and(|it| it.is_swept);
        let planned = match old {
            Some(old) if old.link == link && old.later == later => old.planned,
            Some(Self { link, later: None, planned: Planned::Done, .. }) => Planned::For(link),
            Some(Self { later: None, planned, .. }) => planned,
            _ => Planned::Not,
        };
        Self { link, later, planned, is_swept }
    }

    pub async fn plan(&self, name: &str, reader: &Reader, most: u64) -> Result<Plan, Error> {
        ensure_within(name, &self.link, most)?;
        let pages = Arc::new(Mutex::new(BTreeSet::new()));
        let read = pages.clone();
        let reader = &reader.clone().with_filter(move |page| {
            lock(&read).insert(page);
            Ok(())
        });
        let whole = || BTreeMap::from([(name.to_owned(), Some(self.link.clone()))]);
        let (mut plan, top) = (Plan::default(), vec![name.to_owned()]);
        let parts = match (&self.later, &self.planned) {
            (Some(later), _) => {
                let mut gone = differences(reader, name, [later, &self.link], most).await?;
                gone.retain(|_, link| link.is_some());
                let around = gone.keys().flat_map(|key| above(key));
                plan.items.extend(around.map(|folder| (folder.to_owned(), Item::Folder)));
                plan.replaced = top;
                gone
            }
            (None, planned) => {
                let changes = match planned {
                    Planned::For(old) => {
                        differences(reader, name, [old, &self.link], most).await.ok()
                    }
                    _ => None,
                };
                let changes = changes.unwrap_or_else(whole);
                plan.replaced = changes.keys().cloned().collect();
                changes
            }
        };
        let mut plan = list(reader, plan, parts, self.link.entries()).await?;
        plan.pages = std::mem::take(&mut lock(&pages));
        Ok(plan)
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

/// What `new` has at each key where `old` has something else. No key lies under another.
async fn differences(
    reader: &Reader,
    top: &str,
    [old, new]: [&Link; 2],
    most: u64,
) -> Result<BTreeMap<String, Option<Link>>, Error> {
    let found = Mutex::new(Vec::new());
    let note = |Difference { path, new, .. }| lock(&found).push((path, new));
    reader.diff_as_stored(old, new, most.saturating_mul(DIFF_ALLOWANCE), &note).await?;
    let mut keyed = BTreeMap::new();
    for (path, link) in std::mem::take(&mut *lock(&found)) {
        let key =
            path.split_terminator('/').try_fold(top.to_owned(), |key, name| inner(&key, name));
        keyed.insert(key.ok_or_else(|| Error::NameNotKept(path.into()))?, link);
    }
    let is_outermost = |key: &String| above(key).all(|folder| !keyed.contains_key(folder));
    Ok(keyed
        .iter()
        .filter(|(key, _)| is_outermost(key))
        .map(|(k, v)| (k.clone(), v.clone()))
        .collect())
}

fn inner(folder: &str, name: &str) -> Option<String> {
    Some(format!("{folder}/{}", to_disk(name.to_owned())?))
}

/// Adds `parts` to `plan`, with all that is in them. They are in a link of so many `entries`.
async fn list(
    reader: &Reader,
    mut plan: Plan,
    parts: BTreeMap<String, Option<Link>>,
    entries: u64,
) -> Result<Plan, Error> {
    let add = |plan: &mut Plan, key: String, link| {
        let (item, job) = match link {
            Link::File(file) => (Item::File(file), None),
            Link::Folder(folder) => (Item::Folder, Some((key.clone(), Run::whole(folder)))),
        };
        plan.items.insert(key, item);
        job
    };
    let jobs = parts.into_iter().filter_map(|(key, link)| add(&mut plan, key, link?)).collect();
    let state = Mutex::new((plan, 0));
    let visit = async |(key, run): (String, Run)| {
        let page = match above(&key).count() < MAX_NESTING as usize {
            true => reader.page(&run).await,
            false => Err(Error::Flawed(run.link.page, Flaw::TooDeep)),
        };
        let ((plan, failures), mut jobs) = (&mut *lock(&state), Vec::new());
        match page {
            Ok(Page::Index(runs)) => jobs.extend(runs.into_iter().map(|run| (key.clone(), run))),
            Ok(Page::Entries(found)) => {
                for entry in found {
                    match inner(&key, &entry.name) {
                        Some(key) => jobs.extend(add(plan, key, entry.link)),
                        None => {
                            _ = plan
                                .unread
                                .insert(key.clone(), Error::NameNotKept(entry.name.into()))
                        }
                    }
                }
            }
            // Each page of a sound link stands for an entry. Another link could repeat bad pages without end.
            Err(cause) if *failures > entries => return Err(cause),
            Err(cause) => {
                *failures += 1;
                match cause {
                    Error::Closed | Error::Lookup(_) => return Err(cause),
                    Error::TakenDown(page) => {
                        plan.refused.insert(page);
                        plan.items.insert(key, Item::ClosedFolder);
                    }
                    cause => _ = plan.unread.insert(key, cause),
                }
            }
        }
        Ok(jobs)
    };
    walk(jobs, &visit).await?;
    Ok(std::mem::take(&mut lock(&state).0))
}
