//! What the steward notes of the changes that a withdrawal hides.
//!
//! [Dates](super::dates) come from comparing each version with the one before it, and a comparison that a takedown
//! prevents would count as a change of every file. The steward's key can still make it. So a withdrawal saves the
//! results in a file, which its notice names, and gateways replay those.
//!
//! The file has only hashes of paths with their links in a version that stays readable. So it tells no name that is
//! withdrawn, nor one that a later withdrawal hides. That withdrawal therefore writes the file anew.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::{
    CollectionVersion, Difference, DroppedRows, Edit, Error, Flaw, Link, Name, Reader, spelling,
    times_note,
};
use sectionstore_protocol::{Address, Hash, codec};
use serde::{Deserialize, Serialize};

use super::calendar::{VERSIONS_AT_ONCE, undated};
use super::compare::{self, Changes, MOST_DIFFERENCES, for_good, is_hidden, passing};
use super::{dates, object};

/// Stands for a path and the link at it.
pub(super) type Id = [u8; 16];

/// Stands for all paths that the note's version lacks.
const GONE: Id = [0; 16];
/// No row that a gateway has made is further ahead, and a thief's must not date every new path.
const MOST_LEAD_MS: u64 = 120_000;

/// The changes that takedowns hide, in all names. This is a stored format: see `docs/rescue.md`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HiddenChanges(BTreeMap<Name, Note>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Note {
    /// The version whose links the ids have. Paths that it lacks are left out, as whatever brings them back dates them.
    by: Address,
    /// By the version that has made the changes.
    steps: BTreeMap<Address, Step>,
    /// The folders on the way to the changed paths.
    above: BTreeSet<Id>,
    /// The last note from before a withdrawn folder came to stand for purged changes in it. An undo needs those again.
    finer: Option<Box<Note>>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Step {
    /// Each with the time in the row of what was there, and whether the version has removed it.
    changed: BTreeMap<Id, (Option<u64>, bool)>,
    /// The times in the rows that the version has dropped.
    dropped: BTreeMap<Id, u64>,
}

/// A version's changes as a note has them.
pub(super) struct Noted {
    /// The number of the version whose links these have.
    pub by: u64,
    pub changes: Vec<(Difference, Option<u64>)>,
    /// The latest time of the paths that are left out.
    pub gone: u64,
    pub dropped: BTreeMap<Id, u64>,
}

pub(super) fn id(path: &str, link: &Link) -> Id {
    let hash = Hash::of("changed", &(spelling::canonical(path), link)).0;
    *hash.first_chunk().expect("a hash is longer")
}

impl HiddenChanges {
    /// Reads the file whose link is in the `field` of a steward's notice. An empty field names none.
    pub async fn read(reader: &Reader, field: &[u8]) -> Result<Self, Error> {
        let Ok(Link::File(file)) = codec::decode(field) else { return Ok(Self::default()) };
        let bytes = reader.read(&file, 0..file.bytes()).try_collect::<Vec<_>>().await?.concat();
        let read = times_note::body(&bytes).and_then(|body| codec::decode(body).ok());
        let top = Link::File(file).top().first().copied();
        read.ok_or(top.map_or(Error::Foreign, |top| Error::Flawed(top, Flaw::Malformed)))
    }

    /// That file's bytes, for the notice after this `revision`. None if nothing is hidden.
    pub fn to_file(&self, revision: u64) -> Option<Vec<u8>> {
        (!self.0.is_empty()).then(|| times_note::wrap(revision, &codec::encode(self)))
    }

    /// Takes the names that `later` has noted anew.
    pub fn update(&mut self, later: Self) {
        self.0.extend(later.0);
        self.0.retain(|_, note| !note.steps.is_empty());
    }

    /// Notes anew the comparisons up to one name's `newest` version that readers cannot make `afterwards`. What the
    /// `steward` cannot compare either, as it is purged, is carried over from these.
    pub async fn note(
        &self,
        (steward, afterwards): (&Reader, &Reader),
        newest: &CollectionVersion,
    ) -> Result<Self, Error> {
        let mut note = Note {
            by: newest.address(),
            steps: BTreeMap::new(),
            above: BTreeSet::new(),
            finer: None,
        };
        // It keeps the pages that many paths share.
        let tree = &Edit::new(afterwards, Some(newest.link()));
        let (last, mut earlier) = (self.0.get(newest.name()), HashMap::new());
        let mut finest = None;
        for it in last.into_iter().chain(last.and_then(|it| it.finer.as_deref())) {
            if let Some(steps) = for_good(it.replay(steward).await)? {
                earlier.extend(steps);
                finest = Some(it);
            }
        }
        let compare = |step: compare::Step| async move {
            let by = |reader| Changes::of(reader, &step, MOST_DIFFERENCES);
            let own = if is_hidden(&passing(by(afterwards).await)?) {
                Some(passing(by(steward).await)?)
            } else {
                None
            };
            Ok::<_, Error>((step.1.address(), step.1.time_ms(), own))
        };
        let steps = undated(steward, newest).await?;
        let mut compared = stream::iter(steps).map(compare).buffered(VERSIONS_AT_ONCE);
        let mut dropped = Vec::new();
        while let Some((version, date, own)) = compared.try_next().await? {
            let Some(own) = own else { continue };
            let step = match (is_hidden(&own), own, earlier.remove(&version)) {
                (false, Ok(Changes { paths, dropped: rows, .. }), _) => {
                    dropped.extend((!rows.is_empty()).then_some((version, rows)));
                    Step { changed: note.ids(tree, paths, (date, 0)).await?.0, ..Step::default() }
                }
                (.., Some(Noted { changes, gone, dropped, .. })) => {
                    let (changed, is_coarse) = note.ids(tree, changes, (date, gone)).await?;
                    if is_coarse && note.finer.is_none() {
                        note.finer = finest.map(|it| Box::new(Note { finer: None, ..it.clone() }));
                    }
                    Step { changed, dropped }
                }
                _ => continue,
            };
            note.steps.insert(version, step);
        }
        note.add_dropped(afterwards, newest.link(), &dropped).await?;
        Ok(Self([(newest.name().clone(), note)].into()))
    }

    /// What is noted of `name`, by the version that has made the changes.
    pub(super) async fn replay(
        &self,
        reader: &Reader,
        name: &Name,
    ) -> Result<HashMap<Address, Noted>, Error> {
        let Some(note) = self.0.get(name) else { return Ok(HashMap::new()) };
        note.replay(reader).await
    }
}

impl Note {
    async fn replay(&self, reader: &Reader) -> Result<HashMap<Address, Noted>, Error> {
        let version = reader.version(self.by).await?;
        let found = self.paths(reader, version.link()).await?;
        let change = |(id, (time, is_removed)): (&Id, &(Option<u64>, bool))| {
            let (path, link) = found.get(id)?.clone();
            let new = (!is_removed).then(|| link.clone());
            Some((Difference { path, old: Some(link), new }, *time))
        };
        let step = |(address, Step { changed, dropped }): (&Address, &Step)| {
            let changes = changed.iter().filter_map(change).collect();
            let gone = changed.get(&GONE).and_then(|(time, _)| *time).unwrap_or(0);
            (*address, Noted { by: version.number(), changes, gone, dropped: dropped.clone() })
        };
        Ok(self.steps.iter().map(step).collect())
    }

    /// The ids of those `changes` whose paths are in `tree`. A folder that is hidden there stands for all in it,
    /// and this also says whether one does. The times of the others, in a version of this `date`, count as `gone`.
    async fn ids(
        &mut self,
        tree: &Edit,
        changes: Vec<(Difference, Option<u64>)>,
        (date, mut gone): (u64, u64),
    ) -> Result<(BTreeMap<Id, (Option<u64>, bool)>, bool), Error> {
        let (mut ids, mut is_coarse) = (BTreeMap::new(), false);
        'changes: for (Difference { path, new, .. }, time) in changes {
            let (mut way, mut is_removed) = (Vec::new(), new.is_none());
            for at in dates::way_to(&path) {
                match for_good(tree.get(at).await)? {
                    Some(Some(link)) => way.push(id(at, &link)),
                    Some(None) => {
                        let is_credible = |time: &u64| *time <= object::now() + MOST_LEAD_MS;
                        let given =
                            new.as_ref().map(|_| date.max(time.map_or(0, dates::next_second)));
                        gone = gone.max(given.or(time).filter(is_credible).unwrap_or(0));
                        continue 'changes;
                    }
                    None => {
                        (is_removed, is_coarse) = (false, true);
                        break;
                    }
                }
            }
            way.dedup();
            let Some(last) = way.pop() else { continue };
            let noted: &mut (Option<u64>, bool) = ids.entry(last).or_insert((time, is_removed));
            *noted = (noted.0.max(time), noted.1 && is_removed);
            self.above.extend(way);
        }
        ids.extend((gone > 0).then_some((GONE, (Some(gone), true))));
        Ok((ids, is_coarse))
    }

    /// Gives each step the times in its `dropped` rows. A row is found only by its path, so this lists all under `top`.
    async fn add_dropped(
        &mut self,
        reader: &Reader,
        top: &Link,
        dropped: &[(Address, DroppedRows)],
    ) -> Result<(), Error> {
        let steps = &mut self.steps;
        let visit = |path: &str, link: &Link| {
            for (version, rows) in dropped {
                let time = dates::latest_dropped(rows, path, link);
                steps
                    .entry(*version)
                    .or_default()
                    .dropped
                    .extend(time.map(|it| (id(path, link), it)));
            }
            !dropped.is_empty()
        };
        walk(reader, top, true, visit).await
    }

    /// Finds the changed paths under `top`.
    async fn paths(
        &self,
        reader: &Reader,
        top: &Link,
    ) -> Result<HashMap<Id, (String, Link)>, Error> {
        let wanted = BTreeSet::from_iter(self.steps.values().flat_map(|it| it.changed.keys()));
        let mut found = HashMap::new();
        let visit = |path: &str, link: &Link| {
            let id = id(path, link);
            found.extend(wanted.contains(&id).then(|| (id, (path.to_owned(), link.clone()))));
            self.above.contains(&id)
        };
        walk(reader, top, false, visit).await?;
        Ok(found)
    }
}

/// Shows `visit` the `top`, and all in each folder for which it says so. One that is hidden fails it, unless it `skips`.
async fn walk(
    reader: &Reader,
    top: &Link,
    skips: bool,
    mut visit: impl FnMut(&str, &Link) -> bool,
) -> Result<(), Error> {
    let mut left = Vec::from_iter(visit("", top).then(|| (String::new(), top.clone())));
    while let Some((start, link)) = left.pop() {
        let Link::Folder(folder) = link else { continue };
        let mut entries = reader.list(&folder);
        while let Some(entry) = entries.next().await {
            let entry = match passing(entry)? {
                Err(_) if skips => break,
                entry => entry?,
            };
            let path = format!("{start}{}", entry.name);
            left.extend(visit(&path, &entry.link).then(|| (format!("{path}/"), entry.link)));
        }
    }
    Ok(())
}
