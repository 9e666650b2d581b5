//! When each key last changed.
//!
//! A write through S3 has its time in its row. But `put` and `restore` date nothing, and may bring back earlier
//! bytes together with their earlier row. So each undated version is compared with the one before it, once. A
//! version of S3's names the last undated one, so all between are passed over.
//!
//! Clocks may be wrong, and a header has only whole seconds. So new bytes whose version is no later than the
//! bytes that they replace count as from the second after those. That happens once for each second of the
//! versions' own clock, so that a file's lead does not grow with the length of a burst.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use quick_cache::sync::Cache;
use sectionstore_client::{
    Attributes, CollectionVersion, Difference, DroppedRows, Error, Link, Name, Reader,
};
use sectionstore_protocol::{Address, codec};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;
use unicode_normalization::UnicodeNormalization;

use super::deletions;
use super::marks::{Batches, MOST_MARKS, Marks};
use super::noted::{self, Noted};
use super::object::Record;

const NAMES: usize = 1024;
/// A version with more differences counts as a change of every file.
const MOST_DIFFERENCES: u64 = 16 * MOST_MARKS as u64;
/// So does one that brings the rows which `restore` has replaced over this.
const MOST_DROPPED_BYTES: usize = 32 << 20;
const VERSIONS_AT_ONCE: usize = 32;
/// What cannot be read for so long counts as changed, so that old damage does not close a bucket.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// After that, all is read again now and then.
const REDO_AFTER: Duration = Duration::from_secs(600);

/// What a name's undated versions have changed, up to some version.
#[derive(Clone, Default)]
pub(super) struct Dates {
    marks: Marks,
    /// `restore` can give a file an older row and leave its bytes. It keeps the later time, as it may have had
    /// other bytes between the two.
    pub dropped: DroppedRows,
    /// The latest time of the versions that are known only by a note. They may have had any path that is gone.
    unread: u64,
}

/// The first time that a header can tell from `time`.
pub(super) fn next_second(time: u64) -> u64 {
    (time / 1000 + 1).saturating_mul(1000)
}

/// The top, each folder on the way to `path`, and `path`.
fn way_to(path: &str) -> impl Iterator<Item = &str> {
    let ends = path.match_indices('/').map(|(end, _)| end);
    [0].into_iter().chain(ends).chain([path.len()]).map(|end| &path[..end])
}

impl Dates {
    /// When `link` came to `path`, given the time in its `row`.
    pub async fn of(
        &self,
        reader: &Reader,
        path: &str,
        link: &Link,
        row: Option<u64>,
    ) -> Option<u64> {
        let dropped = self.dropped.get(path, link).into_iter();
        let dropped = dropped.filter_map(|row| Some(codec::decode::<Record>(&row).ok()?.time));
        let (row, path) = (row.max(dropped.max()), String::from_iter(path.nfc()));
        let changes = way_to(&path).filter_map(|at| Some((at, self.marks.get(at)?.change?)));
        match (changes.max_by_key(|(_, (number, time, _))| (*number, *time)), row) {
            (Some((_, (_, time, _))), None) => Some(time),
            (Some((at, (_, time, Some(top)))), Some(row)) if time > row => {
                let was_brought = match reader.resolve(&top, &path[at.len()..]).await {
                    Ok(found) => found == *link,
                    Err(cause) => !matches!(cause, Error::NoSuchPath(_)),
                };
                Some(if was_brought { time } else { row })
            }
            _ => row,
        }
    }

    /// The latest time that a reader may have seen at `path`, which now has `old` with this `row`.
    pub async fn seen(
        &self,
        reader: &Reader,
        path: &str,
        old: Option<&Link>,
        row: Option<u64>,
    ) -> u64 {
        let own = match old {
            Some(old) => self.of(reader, path, old, row).await,
            None => row,
        };
        let latest = self.marks.get(&String::from_iter(path.nfc())).map(|mark| mark.latest);
        let unread = Some(self.unread).filter(|_| old.is_none());
        self.gone(path).max(own.max(latest).max(unread).unwrap_or(0))
    }

    /// The latest time of anything that an undated version has replaced or removed at `path`.
    fn gone(&self, path: &str) -> u64 {
        let path = String::from_iter(path.nfc());
        way_to(&path).filter_map(|at| Some(self.marks.get(at)?.gone)).max().unwrap_or(0)
    }

    /// Whether `path` has had other bytes in the second of `time`.
    pub fn is_shared(&self, path: &str, time: u64) -> bool {
        self.gone(path) / 1000 == time / 1000
    }

    async fn note(
        &mut self,
        reader: &Reader,
        version: &CollectionVersion,
        (mut changes, dropped): Changes,
    ) {
        let room = self.marks.reserve(changes.len()).await;
        let room =
            room.inspect_err(|cause| warn!("S3 dates all of {} anew: {cause}", version.root()));
        if room.is_err() || !self.dropped.add(dropped, MOST_DROPPED_BYTES) {
            self.dropped = DroppedRows::default();
            self.marks.clear();
            changes = everything(version).0;
        }
        for (Difference { path, old, new }, row) in changes {
            let seen = self.seen(reader, &path, old.as_ref(), row).await;
            let (path, own) = (String::from_iter(path.nfc()), version.time_ms());
            let mark = self.marks.entry(&path);
            let time = if own > seen || new.is_none() {
                own.max(seen)
            } else if mark.skips.take(own) {
                next_second(seen)
            } else {
                seen.saturating_add(1)
            };
            mark.skips.note(own);
            for at in way_to(&path) {
                let mark = self.marks.entry(at);
                mark.latest = mark.latest.max(time);
            }
            let mark = self.marks.entry(&path);
            (mark.change, mark.gone) = (Some((version.number(), time, new)), seen);
            tokio::task::consume_budget().await;
        }
    }

    /// Notes a `version` whose differences from the one `before` do not fit in memory.
    async fn note_many(
        &mut self,
        reader: &Reader,
        before: &CollectionVersion,
        version: &CollectionVersion,
    ) -> Result<(), Error> {
        let gather = || async {
            let (all, held) = (std::sync::Mutex::new(Batches::new()), "nothing panics under it");
            let push = |it| all.lock().expect(held).push(it);
            reader
                .diff_past_takedowns(before.link(), version.link(), MOST_DIFFERENCES, &push)
                .await?;
            Ok(all.into_inner().expect(held))
        };
        let temporary = |cause| Error::Io { path: std::env::temp_dir(), cause: Arc::new(cause) };
        for batch in patiently(gather).await?.finish().map_err(temporary)? {
            let batch = batch.map_err(temporary)?;
            let changes =
                patiently(|| with_rows(reader, before, version.time_ms(), batch.clone())).await?;
            self.note(reader, version, (changes, DroppedRows::default())).await;
        }
        let dropped = patiently(|| dropped_rows(reader, before, version)).await?;
        self.note(reader, version, (Vec::new(), dropped)).await;
        Ok(())
    }
}

/// A version's differences, each with the time in the row of what was there, and the rows that it has dropped.
type Changes = (Vec<(Difference, Option<u64>)>, DroppedRows);

fn everything(version: &CollectionVersion) -> Changes {
    let top = Difference { path: String::new(), old: None, new: Some(version.link().clone()) };
    (vec![(top, None)], DroppedRows::default())
}

/// The [`Dates`] of each name.
pub(super) struct Calendar(Cache<Name, Arc<Mutex<Known>>>);

#[derive(Default)]
struct Known {
    /// By their last undated version. Requests that have come just before the newest need the one before it.
    dates: [Option<(Address, Arc<Dates>)>; 2],
    /// If something could not be read.
    redo_at: Option<Instant>,
}

impl Calendar {
    pub fn new() -> Self {
        Self(Cache::new(NAMES))
    }

    /// The work goes on if the asker gives up, as a long history can take longer than one request may.
    pub async fn at(&self, reader: &Reader, version: Option<&CollectionVersion>) -> Arc<Dates> {
        let last = version.and_then(CollectionVersion::last_undated);
        let Some((version, last)) = version.zip(last) else { return Arc::default() };
        let Ok(shared) =
            self.0.get_or_insert_with(version.name(), || Ok::<_, Infallible>(Arc::default()));
        let (mut known, reader) = (shared.clone().lock_owned().await, reader.clone());
        if let Some(dates) = known.up_to(last) {
            if known.redo_at.take_if(|at| *at <= Instant::now()).is_some() {
                tokio::spawn(async move {
                    let mut anew = Known::default();
                    anew.extend(&reader, last).await;
                    *shared.lock().await = anew;
                });
            }
            return dates;
        }
        let work = tokio::spawn(async move { known.extend(&reader, last).await });
        match work.await {
            Ok(dates) => dates,
            Err(cause) if cause.is_panic() => std::panic::resume_unwind(cause.into_panic()),
            // The gateway is stopping.
            Err(_) => std::future::pending().await,
        }
    }
}

impl Known {
    fn up_to(&self, last: Address) -> Option<Arc<Dates>> {
        self.dates.iter().flatten().find(|(own, _)| *own == last).map(|(_, dates)| dates.clone())
    }

    async fn extend(&mut self, reader: &Reader, last: Address) -> Arc<Dates> {
        let mut steps = Vec::new();
        let start = self.go_back(reader, last, &mut steps).await;
        let mut dates = self.unless_unread(start).unwrap_or_default();
        // Notes are looked for only once something is hidden.
        let (mut unsearched, mut noted, mut unread) =
            (Some(steps.clone()), HashMap::new(), Vec::new());
        let compare = |(previous, version): Step| async move {
            (patiently(|| changes(reader, previous.as_ref(), &version)).await, previous, version)
        };
        let mut compared =
            stream::iter(steps.into_iter().rev()).map(compare).buffered(VERSIONS_AT_ONCE);
        while let Some((mut changes, previous, version)) = compared.next().await {
            if let (Err(Error::TooDifferent(_)), Some(before)) = (&changes, &previous) {
                changes =
                    dates.note_many(reader, before, &version).await.map(|()| Changes::default());
            }
            if let Some(before) = previous.filter(|_| is_hidden(&changes)) {
                if let Some(steps) = unsearched.take() {
                    noted = notes(reader, steps).await;
                }
                if let Some(Noted { by, changes: known }) = noted.remove(&before.number()) {
                    changes = Ok((known, changes.map(|it| it.1).unwrap_or_default()));
                    unread.push((by, before.time_ms()));
                }
            }
            let changes = self.unless_unread(changes).unwrap_or_else(|| everything(&version));
            dates.note(reader, &version, changes).await;
            // Up to a note's own version, no path that matters is unknown.
            let due = unread.extract_if(.., |(by, _)| *by <= version.number());
            dates.unread = due.map(|(_, time)| time).fold(dates.unread, u64::max);
        }
        let dates = Arc::new(dates);
        self.dates = [Some((last, dates.clone())), self.dates[0].take()];
        dates
    }

    /// Gathers the undated versions from `last` back to one whose dates are known, and gives those dates.
    async fn go_back(
        &self,
        reader: &Reader,
        last: Address,
        steps: &mut Vec<Step>,
    ) -> Result<Dates, Error> {
        let mut next = Some(last);
        while let Some(address) = next {
            if let Some(known) = self.up_to(address) {
                return Ok(Dates::clone(&known));
            }
            let version = patiently(|| reader.version(address)).await?;
            next = version.last_undated();
            if next != Some(address) {
                continue;
            }
            // A long walk brings its next records into the cache side by side.
            if steps.len() % VERSIONS_AT_ONCE == VERSIONS_AT_ONCE / 4 {
                let numbers = (1..version.number()).rev().take(VERSIONS_AT_ONCE);
                timeout(
                    RETRY_AFTER,
                    join_all(numbers.map(|it| reader.version_up_to(&version, it))),
                )
                .await
                .ok();
            }
            let previous = patiently(|| reader.previous(&version)).await;
            steps.push((previous.clone().unwrap_or_default(), version));
            next = previous?.as_ref().map(CollectionVersion::address);
        }
        Ok(Dates::default())
    }

    fn unless_unread<T>(&mut self, result: Result<T, Error>) -> Option<T> {
        if let Some(cause) = result.as_ref().err().filter(|cause| may_pass(cause)) {
            warn!("S3 dates some files too late, as an earlier version cannot be read: {cause}");
            self.redo_at = Some(Instant::now() + REDO_AFTER);
        }
        result.ok()
    }
}

/// The version before an undated one, and that one.
type Step = (Option<CollectionVersion>, CollectionVersion);

/// Whether a takedown hides what has changed in some folder.
fn is_hidden(changes: &Result<Changes, Error>) -> bool {
    let is_whole = |it: &Difference| {
        matches!((&it.old, &it.new), (Some(Link::Folder(_)), Some(Link::Folder(_))))
    };
    match changes {
        Ok((changes, _)) => changes.iter().any(|(difference, _)| is_whole(difference)),
        Err(cause) => matches!(cause, Error::TakenDown(_)),
    }
}

/// What `steps` have noted, by the number of the version before each change. A later note stands.
async fn notes(reader: &Reader, steps: Vec<Step>) -> HashMap<u64, Noted> {
    let read = |(previous, version): Step| async move {
        let previous = previous?;
        patiently(|| noted::read(reader, &previous, &version)).await.ok()
    };
    let all = stream::iter(steps.into_iter().rev()).map(read).buffered(VERSIONS_AT_ONCE);
    all.collect::<Vec<_>>().await.into_iter().flatten().flatten().collect()
}

async fn changes(
    reader: &Reader,
    previous: Option<&CollectionVersion>,
    version: &CollectionVersion,
) -> Result<Changes, Error> {
    let Some(before) = previous else { return Ok(everything(version)) };
    let (found, all) = mpsc::channel();
    let note = |it| drop(found.send(it));
    reader.diff_past_takedowns(before.link(), version.link(), MOST_MARKS as u64, &note).await?;
    let all = Vec::from_iter(all.try_iter());
    Ok((
        with_rows(reader, before, version.time_ms(), all).await?,
        dropped_rows(reader, before, version).await?,
    ))
}

/// Gives each of the `differences` that a version with this `time` has made the time in the row of what was there.
pub(super) async fn with_rows(
    reader: &Reader,
    before: &CollectionVersion,
    time: u64,
    differences: Vec<Difference>,
) -> Result<Vec<(Difference, Option<u64>)>, Error> {
    let attributes = Attributes::of(reader, Some(before));
    let mut changes = Vec::from_iter(differences.into_iter().map(|difference| (difference, None)));
    for (Difference { path, old, .. }, row) in &mut changes {
        let Some(old) = old else {
            *row = Some(
                deletions::latest_at(reader, (&attributes, &Dates::default()), path, time)
                    .await
                    .or_else(|cause| if may_pass(&cause) { Err(cause) } else { Ok(0) })?,
            );
            continue;
        };
        *row = match Record::read(&attributes, path, old).await {
            Err(cause) if may_pass(&cause) => return Err(cause),
            record => record.ok().flatten().map(|record| record.time),
        };
        // The rows in a folder are not looked up, but none is later than its version.
        if old.entries() > 0 && attributes.exist() {
            *row = (*row).max(Some(before.time_ms().min(time)));
        }
    }
    Ok(changes)
}

async fn dropped_rows(
    reader: &Reader,
    before: &CollectionVersion,
    version: &CollectionVersion,
) -> Result<DroppedRows, Error> {
    Attributes::of(reader, Some(version)).dropped_since(before.attributes()).await
}

fn may_pass(cause: &Error) -> bool {
    use Error::{Closed, Flawed, Foreign, TakenDown, TooDifferent};
    !matches!(cause, TakenDown(_) | Flawed(..) | TooDifferent(_) | Foreign | Closed)
}

async fn patiently<T, F: Future<Output = Result<T, Error>>>(
    read: impl Fn() -> F,
) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match read().await {
            Err(cause) if may_pass(&cause) && began.elapsed() < PATIENCE => {}
            result => return result,
        }
        sleep(RETRY_AFTER).await;
    }
}
