//! What an edit notes of earlier versions that may be withdrawn next.
//!
//! [Dates](super::dates) come from comparing each version with the one before it, and a comparison that a takedown
//! prevents would count as a change of every file. So the edit that follows a thief makes those comparisons while it can,
//! and gives its version a row with their results. The row has only hashes of that version's own paths and links, and so
//! tells no name of the thief's, and none once a folder's pages are taken down.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::pin::pin;
use std::sync::mpsc;
use std::time::Duration;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::{
    Attributes, CollectionVersion, Difference, Edit, Error, Link, Reader, spelling,
};
use sectionstore_protocol::{Address, Hash, codec};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::dates::with_rows;
use super::object::now;

/// Beside [`Attributes::NO_FILE`].
const ROW: &str = "changes";
/// Earlier comparisons are left out. The row must fit a shard.
const MOST_VERSIONS: usize = 1000;
const MOST_IDS: usize = 4000;
const MOST_DIFFERENCES: u64 = 100_000;
const VERSIONS_AT_ONCE: usize = 16;
/// For reading the versions' records, again for comparing them, and for adding the row. What cannot be read must not stop the cure.
const WITHIN: Duration = Duration::from_secs(10);

type Id = [u8; 16];
/// The paths that one version has changed, each with the time in the row of what was there.
type Changed<P> = BTreeMap<P, Option<u64>>;

/// This is a stored format: see `docs/rescue.md`.
#[derive(Serialize, Deserialize)]
struct Row {
    /// The version before the row's own. Later versions pass the row on, and this tells them from that one.
    last: Address,
    /// By a version's number, what the next has changed. Paths that the row's own version lacks are left out.
    steps: BTreeMap<u64, Changed<Id>>,
    /// The folders on the way to those.
    above: BTreeSet<Id>,
}

/// A version's changes as a note has them.
pub(super) struct Noted {
    /// The number of the version with the note, whose links these have.
    pub by: u64,
    pub changes: Vec<(Difference, Option<u64>)>,
}

fn id(path: &str, link: &Link) -> Id {
    let hash = Hash::of("changed", &(spelling::canonical(path), link)).0;
    *hash.first_chunk().expect("a hash is longer")
}

/// Adds the note to an `edit` that follows `newest`, if that version `is_suspect`. For an edit that `restores` a path
/// from the version with some number, any later one may be. It notes what it can read, and never fails the edit.
pub async fn note_changes(
    reader: &Reader,
    (newest, restores): (&CollectionVersion, Option<(u64, &str)>),
    is_suspect: &(dyn Fn(&CollectionVersion) -> bool + Sync),
    edit: &mut Edit,
) {
    if edit.link() == newest.link() || restores.is_none() && !is_suspect(newest) {
        return;
    }
    let good = restores.map_or(newest.number() - 1, |(number, _)| number);
    let versions = suspects(reader, (newest, good), is_suspect).await;
    if versions.is_empty() {
        return;
    }
    let (steps, above) = Default::default();
    let mut row = Row { last: newest.address(), steps, above };
    timeout(WITHIN, row.fill(reader, (&versions, restores), edit)).await.ok();

    let had = edit.attributes_after(Some(newest)).cloned();
    let mut attributes = Attributes::in_tree(&edit.reader(), had.clone());
    attributes.set(ROW, &Attributes::NO_FILE, Some(&codec::encode(&row)));
    if !matches!(timeout(WITHIN, attributes.attach_to(edit)).await, Ok(Ok(()))) {
        edit.set_attributes(had);
    }
}

/// The versions from `newest` back to `good`, and on to the one before the first suspect. None if no suspect follows `good`.
async fn suspects(
    reader: &Reader,
    (newest, good): (&CollectionVersion, u64),
    is_suspect: &(dyn Fn(&CollectionVersion) -> bool + Sync),
) -> Vec<CollectionVersion> {
    let mut log = pin!(reader.log(newest.clone(), MOST_VERSIONS + 1).take_until(sleep(WITHIN)));
    let (mut versions, mut has_any) = (Vec::new(), false);
    while let Some(Ok(version)) = log.next().await
        && (has_any || version.number() > good)
    {
        has_any |= is_suspect(&version);
        versions.push(version);
    }
    let last = versions.iter().rposition(|it| it.number() > good || is_suspect(it));
    versions.truncate(last.filter(|_| has_any).map_or(0, |at| at + 2));
    versions
}

/// S3's versions are never compared, as their rows have the times.
fn is_dated(version: &CollectionVersion) -> bool {
    version.last_undated() != Some(version.address())
}

/// Compares each of `versions` that is `wanted` with the next in that list. Gives where it lies, and what it has changed.
fn compare_all<'a>(
    reader: &'a Reader,
    versions: &'a [CollectionVersion],
    wanted: impl Fn(&CollectionVersion) -> bool,
) -> BoxStream<'a, (usize, Result<Changed<String>, Error>)> {
    let places = Vec::from_iter((0..versions.len() - 1).filter(|at| wanted(&versions[*at])));
    let one = move |at: usize| async move {
        let version = &versions[at];
        (at, compare(reader, &versions[at + 1], (version.link(), version.time_ms())).await)
    };
    stream::iter(places).map(one).buffered(VERSIONS_AT_ONCE).boxed()
}

/// What `edit` changes of the first of `versions`. A restore also changes all whose row it takes away.
async fn own_changes(
    reader: &Reader,
    (versions, restores): (&[CollectionVersion], Option<(u64, &str)>),
    edit: &Edit,
) -> Option<Changed<String>> {
    let mut all = compare(&edit.reader(), &versions[0], (edit.link(), now())).await.ok()?;
    let Some((good, part)) = restores else { return Some(all) };
    versions.last().filter(|it| it.number() <= good)?;
    let mut compared = compare_all(reader, versions, |it| it.number() > good && is_dated(it));
    while let Some((at, changed)) = compared.next().await {
        for path in changed.ok()?.keys().filter_map(|path| overlap(path, part)) {
            let time = all.entry(path.to_owned()).or_default();
            *time = (*time).max(Some(versions[at].time_ms()));
        }
    }
    Some(all)
}

/// The inner of two paths, if one lies within the other.
fn overlap<'a>(one: &'a str, other: &'a str) -> Option<&'a str> {
    let names =
        |path: &'a str| path.split('/').filter(|it| !it.is_empty()).map(spelling::canonical);
    let agrees = names(one).zip(names(other)).all(|(one, other)| one == other);
    agrees.then_some(if names(one).count() < names(other).count() { other } else { one })
}

/// What a version with this `link` and `time` has changed of the one `before`.
async fn compare(
    reader: &Reader,
    before: &CollectionVersion,
    (link, time): (&Link, u64),
) -> Result<Changed<String>, Error> {
    let (found, all) = mpsc::channel();
    reader.diff(before.link(), link, MOST_DIFFERENCES, &|it| drop(found.send(it))).await?;
    let all = Vec::from_iter(all.try_iter());
    let changes = with_rows(reader, before, time, all).await?;
    Ok(changes.into_iter().map(|(difference, row)| (difference.path, row)).collect())
}

impl Row {
    /// Adds as many steps as can be read and fit, the latest first.
    async fn fill(
        &mut self,
        reader: &Reader,
        (versions, restores): (&[CollectionVersion], Option<(u64, &str)>),
        edit: &Edit,
    ) {
        // It keeps the pages that many paths share, which the edit must not count among those that it has opened.
        let own = &Edit::new(&edit.reader(), Some(edit.link()));
        if let Some(changed) = own_changes(reader, (versions, restores), edit).await {
            self.add(own, versions[0].number(), changed).await.ok();
        }
        let mut compared = compare_all(reader, versions, |it| !is_dated(it));
        while let Some((at, changed)) = compared.next().await {
            if let Ok(changed) = changed {
                self.add(own, versions[at + 1].number(), changed).await.ok();
            }
        }
    }

    /// Adds all that has `changed` after the version with this `number`, or nothing. `own` has the row's version.
    async fn add(
        &mut self,
        own: &Edit,
        number: u64,
        changed: Changed<String>,
    ) -> Result<(), Error> {
        let (mut ids, mut above) = (Changed::new(), BTreeSet::new());
        let used = self.above.len() + self.steps.values().map(BTreeMap::len).sum::<usize>();
        for (path, time) in changed {
            let Some(link) = own.get(&path).await? else { continue };
            ids.insert(id(&path, &link), time);
            for folder in path.match_indices('/').map(|(end, _)| &path[..end]) {
                let folder = own.get(folder).await?.map(|link| id(folder, &link));
                above.extend(folder.filter(|it| !self.above.contains(it)));
            }
            if used + ids.len() + above.len() > MOST_IDS {
                return Err(Error::TooDifferent(MOST_IDS as u64));
            }
        }
        self.steps.insert(number, ids);
        self.above.extend(above);
        Ok(())
    }
}

/// What `version`, which follows `previous`, has noted: by a version's number, the changes of the next. It fails if
/// `version` is taken down itself, as its note may be a thief's.
pub(super) async fn read(
    reader: &Reader,
    previous: &CollectionVersion,
    version: &CollectionVersion,
) -> Result<Vec<(u64, Noted)>, Error> {
    let row = Attributes::of(reader, Some(version)).get(ROW, &Attributes::NO_FILE).await?;
    let row = row.and_then(|row| codec::decode::<Row>(&row).ok());
    let Some(mut row) = row.filter(|row| row.last == previous.address()) else {
        return Ok(Vec::new());
    };
    let wanted = BTreeSet::from_iter(row.steps.values().flat_map(BTreeMap::keys));
    let top = (String::new(), version.link().clone());
    let (mut found, mut left) = (HashMap::from([(id("", &top.1), top.clone())]), vec![top]);
    while let Some((start, link)) = left.pop() {
        let Link::Folder(folder) = link else { continue };
        let mut entries = reader.list(&folder);
        while let Some(entry) = entries.try_next().await? {
            let path = format!("{start}{}", entry.name);
            let id = id(&path, &entry.link);
            if row.above.remove(&id) {
                left.push((format!("{path}/"), entry.link.clone()));
            }
            if wanted.contains(&id) {
                found.insert(id, (path, entry.link));
            }
        }
    }
    let change = |(id, time): (&Id, &Option<u64>)| {
        let (path, link) = found.get(id)?.clone();
        Some((Difference { path, old: Some(link.clone()), new: Some(link) }, *time))
    };
    let step = |(number, ids): (&u64, &Changed<Id>)| {
        (*number, Noted { by: version.number(), changes: ids.iter().filter_map(change).collect() })
    };
    Ok(row.steps.iter().map(step).collect())
}
