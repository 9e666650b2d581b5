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

use futures_util::future::{BoxFuture, join_all};
use futures_util::{StreamExt, stream};
use quick_cache::sync::Cache;
use sectionstore_client::{
    Attributes, Client, CollectionVersion, Difference, DroppedRows, Error, Link, Name, Reader,
};
use sectionstore_protocol::{Address, codec};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;
use unicode_normalization::UnicodeNormalization;

use super::deletions;
use super::marks::{Batches, MOST_MARKS, Marks};
use super::noted::{self, HiddenChanges, Noted};
use super::object::Record;

const NAMES: usize = 1024;
/// A version with more differences counts as a change of every file.
pub(super) const MOST_DIFFERENCES: u64 = 16 * MOST_MARKS as u64;
/// So does one that brings the rows which `restore` has replaced over this.
const MOST_DROPPED_BYTES: usize = 32 << 20;
pub(super) const VERSIONS_AT_ONCE: usize = 32;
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
    /// The times in such rows that are known only by a note.
    noted_rows: HashMap<noted::Id, u64>,
    /// The latest time of the versions that are known only by a note. They may have had any path that is gone.
    unread: u64,
}

/// The first time that a header can tell from `time`.
pub(super) fn next_second(time: u64) -> u64 {
    (time / 1000 + 1).saturating_mul(1000)
}

/// The top, each folder on the way to `path`, and `path`.
pub(super) fn way_to(path: &str) -> impl Iterator<Item = &str> {
    let ends = path.match_indices('/').map(|(end, _)| end);
    [0].into_iter().chain(ends).chain([path.len()]).map(|end| &path[..end])
}

/// The latest time in the dropped `rows` for `link` at `path`.
pub(super) fn latest_dropped(rows: &DroppedRows, path: &str, link: &Link) -> Option<u64> {
    let rows = rows.get(path, link).into_iter();
    rows.filter_map(|row| Some(codec::decode::<Record>(&row).ok()?.time)).max()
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
        let mut row = row.max(latest_dropped(&self.dropped, path, link));
        if !self.noted_rows.is_empty() {
            row = row.max(self.noted_rows.get(&noted::id(path, link)).copied());
        }
        let path = String::from_iter(path.nfc());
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
pub(super) type Changes = (Vec<(Difference, Option<u64>)>, DroppedRows);

fn everything(version: &CollectionVersion) -> Changes {
    let top = Difference { path: String::new(), old: None, new: Some(version.link().clone()) };
    (vec![(top, None)], DroppedRows::default())
}

/// The [`Dates`] of each name.
pub(super) struct Calendar(Cache<Name, Arc<Mutex<Known>>>, Arc<NewestNote>);

/// Gives the field of the steward's newest notice that leads to the [`HiddenChanges`].
type NewestNote = dyn Fn() -> BoxFuture<'static, Vec<u8>> + Send + Sync;

#[derive(Default)]
struct Known {
    /// By their last undated version. Requests that have come just before the newest need the one before it.
    dates: [Option<(Address, Arc<Dates>)>; 2],
    /// If something could not be read.
    redo_at: Option<Instant>,
    /// The steward's note when something was first found hidden. A later note may know more.
    note: Option<Vec<u8>>,
}

impl Calendar {
    pub fn new(note: impl Fn() -> BoxFuture<'static, Vec<u8>> + Send + Sync + 'static) -> Self {
        Self(Cache::new(NAMES), Arc::new(note))
    }

    /// One that goes by the notices which `client` has heard.
    pub fn following(client: &Client) -> Self {
        let client = client.clone();
        Self::new(move || {
            let client = client.clone();
            Box::pin(async move {
                client.notices().await.unwrap_or_default().steward().hidden_changes.clone()
            })
        })
    }

    /// The work goes on if the asker gives up, as a long history can take longer than one request may.
    pub async fn at(&self, reader: &Reader, version: Option<&CollectionVersion>) -> Arc<Dates> {
        let last = version.and_then(CollectionVersion::last_undated);
        let Some((version, last)) = version.zip(last) else { return Arc::default() };
        let Ok(shared) =
            self.0.get_or_insert_with(version.name(), || Ok::<_, Infallible>(Arc::default()));
        let (mut known, reader) = (shared.clone().lock_owned().await, reader.clone());
        let note = self.1.clone();
        if known.note.is_some() && known.note != Some(note().await) {
            *known = Known::default();
        }
        if let Some(dates) = known.up_to(last) {
            if known.redo_at.take_if(|at| *at <= Instant::now()).is_some() {
                tokio::spawn(async move {
                    let mut anew = Known::default();
                    anew.extend((&reader, &*note), last).await;
                    *shared.lock().await = anew;
                });
            }
            return dates;
        }
        let work = tokio::spawn(async move { known.extend((&reader, &*note), last).await });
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

    async fn extend(
        &mut self,
        (reader, note): (&Reader, &NewestNote),
        last: Address,
    ) -> Arc<Dates> {
        let mut steps = Vec::new();
        let start = self.go_back(reader, last, &mut steps).await;
        let mut dates = self.unless_unread(start).unwrap_or_default();
        // The note is read only once something is hidden.
        let (mut noted, mut unread) = (None, Vec::new());
        let compare = |(previous, version): Step| async move {
            let compare = || changes(reader, previous.as_ref(), &version, MOST_MARKS as u64);
            (patiently(compare).await, previous, version)
        };
        let mut compared =
            stream::iter(steps.into_iter().rev()).map(compare).buffered(VERSIONS_AT_ONCE);
        while let Some((mut changes, previous, version)) = compared.next().await {
            let is_large = matches!(changes, Err(Error::TooDifferent(_)));
            if noted.is_none() && (is_large || is_hidden(&changes)) {
                noted = Some(self.noted(reader, note().await, version.name()).await);
            }
            let own = noted.as_mut().and_then(|all| all.remove(&version.address()));
            match (own, &previous) {
                (Some(Noted { by, changes: known, dropped }), Some(before)) => {
                    changes = Ok((known, changes.map(|it| it.1).unwrap_or_default()));
                    for (id, time) in dropped {
                        let latest = dates.noted_rows.entry(id).or_default();
                        *latest = time.max(*latest);
                    }
                    unread.push((by, before.time_ms()));
                }
                (None, Some(before)) if is_large => {
                    let many = dates.note_many(reader, before, &version).await;
                    changes = many.map(|()| Changes::default());
                }
                _ => {}
            }
            let changes = self.unless_unread(changes).unwrap_or_else(|| everything(&version));
            dates.note(reader, &version, changes).await;
            // Up to a note's own version, no path that matters is unknown.
            let due = unread.extract_if(.., |(by, _)| *by <= version.number());
            dates.unread = due.map(|(_, time)| time).fold(dates.unread, u64::max);
        }
        // That version may be one of S3's, after the last of these.
        dates.unread = unread.iter().map(|(_, time)| *time).fold(dates.unread, u64::max);
        let dates = Arc::new(dates);
        self.dates = [Some((last, dates.clone())), self.dates[0].take()];
        dates
    }

    /// What the steward's `note` has of `name`.
    async fn noted(
        &mut self,
        reader: &Reader,
        note: Vec<u8>,
        name: &Name,
    ) -> HashMap<Address, Noted> {
        let read =
            || async { HiddenChanges::read(reader, &note).await?.replay(reader, name).await };
        let read = patiently(read).await;
        self.note.get_or_insert(note);
        self.unless_unread(read).unwrap_or_default()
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
pub(super) type Step = (Option<CollectionVersion>, CollectionVersion);

/// The undated versions up to `newest`, back to the first or to one whose record is taken down.
pub(super) async fn undated(
    reader: &Reader,
    newest: &CollectionVersion,
) -> Result<Vec<Step>, Error> {
    let mut steps = Vec::new();
    let Some(last) = newest.last_undated() else { return Ok(steps) };
    match Known::default().go_back(reader, last, &mut steps).await {
        Err(cause) if may_pass(&cause) => Err(cause),
        _ => Ok(steps),
    }
}

/// Whether a takedown hides what has changed in some folder, or a row that was dropped.
pub(super) fn is_hidden(changes: &Result<Changes, Error>) -> bool {
    let is_whole = |it: &Difference| {
        matches!((&it.old, &it.new), (Some(Link::Folder(_)), Some(Link::Folder(_))))
    };
    match changes {
        Ok((changes, dropped)) => {
            dropped.lacks_some() || changes.iter().any(|(difference, _)| is_whole(difference))
        }
        Err(cause) => matches!(cause, Error::TakenDown(_)),
    }
}

/// What `version` has changed. It fails at more than the `most` differences.
pub(super) async fn changes(
    reader: &Reader,
    previous: Option<&CollectionVersion>,
    version: &CollectionVersion,
    most: u64,
) -> Result<Changes, Error> {
    let Some(before) = previous else { return Ok(everything(version)) };
    let (found, all) = mpsc::channel();
    let note = |it| drop(found.send(it));
    reader.diff_past_takedowns(before.link(), version.link(), most, &note).await?;
    let all = Vec::from_iter(all.try_iter());
    Ok((
        with_rows(reader, before, version.time_ms(), all).await?,
        dropped_rows(reader, before, version).await?,
    ))
}

/// Gives each of the `differences` that a version with this `time` has made the time in the row of what was there.
async fn with_rows(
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

pub(super) fn may_pass(cause: &Error) -> bool {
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
