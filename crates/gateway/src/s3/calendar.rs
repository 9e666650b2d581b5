//! Keeping each name's [`Dates`] up with its versions and with the steward's notices.
//!
//! The dates follow from three things: the versions, what is taken down, and the steward's [note](super::noted) of what
//! that hides. The last two come from one set of notices, and a result that they have shaped is dropped when they change.
//! History that is only out of reach gives an error. Only what is taken down, flawed or on no member counts as changed.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use sectionstore_client::{Client, CollectionVersion, Error, Name, Reader, Unread};
use sectionstore_protocol::Address;
use sectionstore_protocol::notice::{Notices, Takedowns};
use tokio::sync::Mutex;
use tokio::task::JoinError;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;

use super::compare::{
    Changes, MOST_DIFFERENCES, Step, dropped_rows, for_good, is_hidden, may_pass, passing,
};
use super::dates::Dates;
use super::marks::{Batches, MOST_MARKS};
use super::noted::{HiddenChanges, Noted};

const NAMES: usize = 1024;
pub(super) const VERSIONS_AT_ONCE: usize = 32;
/// So that the comparisons that run side by side take no more memory than the table of dates. A larger one runs alone.
const FEW_DIFFERENCES: u64 = (MOST_MARKS / VERSIONS_AT_ONCE) as u64;
/// For one read. The next request begins again.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// While a chunk is on no member, all is read again now and then.
const REDO_AFTER: Duration = Duration::from_secs(600);

/// What a [`Calendar`] asks of the network beside chunks.
pub(super) trait Network: Send + Sync {
    /// The newest that have been heard of.
    fn notices(&self) -> BoxFuture<'_, Result<Notices, Error>>;

    /// Whether every member of its section says that it lacks `chunk`.
    fn is_lost(&self, chunk: Address) -> BoxFuture<'_, Result<bool, Error>>;
}

impl Network for Client {
    fn notices(&self) -> BoxFuture<'_, Result<Notices, Error>> {
        Box::pin(Client::notices(self))
    }

    fn is_lost(&self, chunk: Address) -> BoxFuture<'_, Result<bool, Error>> {
        Box::pin(self.is_on_no_member(chunk))
    }
}

/// The [`Dates`] of each name.
pub(super) struct Calendar {
    names: Cache<Name, Arc<Mutex<Known>>>,
    network: Arc<dyn Network>,
}

#[derive(Clone, Default)]
struct Known {
    /// By their last undated version. Requests that have come just before the newest need the one before it.
    dates: [Option<(Address, Arc<Dates>)>; 2],
    /// The notices under which something was found hidden.
    rests_on: Option<Notices>,
    /// The chunks that were on no member, and when to look for them again.
    lost: BTreeSet<Address>,
    redo_at: Option<Instant>,
}

/// Whether the two hide the same, and have the same note of it.
fn are_alike(one: &Notices, other: &Notices) -> bool {
    !one.takes_down_otherwise(other)
        && one.steward().hidden_changes == other.steward().hidden_changes
}

impl Calendar {
    pub fn new(network: impl Network + 'static) -> Self {
        Self { names: Cache::new(NAMES), network: Arc::new(network) }
    }

    /// The work goes on if the asker gives up, as a long history can take longer than one request may. `reader` must
    /// hide nothing by itself. This fails only with an error that may pass.
    pub async fn at(
        &self,
        reader: &Reader,
        version: Option<&CollectionVersion>,
    ) -> Result<Arc<Dates>, Error> {
        let last = version.and_then(CollectionVersion::last_undated);
        let Some((version, last)) = version.zip(last) else { return Ok(Arc::default()) };
        let new = || Ok::<_, Infallible>(Arc::default());
        let Ok(shared) = self.names.get_or_insert_with(version.name(), new);
        let (mut known, reader) = (shared.clone().lock_owned().await, reader.clone());
        let network = self.network.clone();
        if known.rests_on.is_some() {
            known.forget_unless_for(&network.notices().await?);
        }
        if known.dates.iter().flatten().any(|(_, dates)| dates.is_damaged()) {
            *known = Known::default();
        }
        if let Some(dates) = known.up_to(last) {
            if let Some(at) = known.redo_at.as_mut().filter(|at| **at <= Instant::now()) {
                *at = Instant::now() + REDO_AFTER;
                tokio::spawn(async move {
                    let mut anew = Known::default();
                    // A failure has been logged, and the next time may be better.
                    if anew.settle((&reader, &*network), last).await.is_ok() {
                        *shared.lock().await = anew;
                    }
                });
            }
            return Ok(dates);
        }
        joined(tokio::spawn(async move { known.settle((&reader, &*network), last).await })).await?
    }
}

async fn joined<T>(task: impl Future<Output = Result<T, JoinError>>) -> Result<T, Error> {
    task.await.map_err(|cause| match cause.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        // The gateway is stopping.
        Err(_) => Error::Closed,
    })
}

impl Known {
    fn up_to(&self, last: Address) -> Option<Arc<Dates>> {
        self.dates.iter().flatten().find(|(own, _)| *own == last).map(|(_, dates)| dates.clone())
    }

    fn forget_unless_for(&mut self, notices: &Notices) {
        if self.rests_on.as_ref().is_some_and(|then| !are_alike(then, notices)) {
            *self = Self::default();
        }
    }

    /// Extends the dates up to `last`, and begins again whenever the notices change meanwhile.
    async fn settle(
        &mut self,
        (reader, network): (&Reader, &dyn Network),
        last: Address,
    ) -> Result<Arc<Dates>, Error> {
        // A notice comes some seconds before its lists.
        let whole = || async {
            let notices = network.notices().await?;
            notices.has_takedown_lists().then_some(notices).ok_or(Error::UnknownTakedowns)
        };
        loop {
            let notices = patiently(PATIENCE, whole).await?;
            self.forget_unless_for(&notices);
            let (mut takedowns, lost) = (Takedowns::default(), self.lost.clone());
            takedowns.follow(&notices);
            // Once one chunk is lost, others may well be.
            let patience = if lost.is_empty() { PATIENCE } else { Duration::ZERO };
            let reader = &reader.clone().with_filter(move |chunk| {
                let is_gone = takedowns.of(&chunk).is_some() || lost.contains(&chunk);
                if is_gone { Err(Error::TakenDown(chunk)) } else { Ok(()) }
            });
            // To a node, what a later notice withdraws is just not there.
            let moved = async {
                while network.notices().await.is_ok_and(|now| are_alike(&now, &notices)) {
                    sleep(RETRY_AFTER / 4).await;
                }
            };
            let replay = Replay { reader, notices: &notices, patience, noted: None };
            let cause = tokio::select! {
                biased;
                extended = replay.extend(self, last) => match extended {
                    Ok((_, true)) if !are_alike(&network.notices().await?, &notices) => continue,
                    Ok((dates, has_met_hidden)) => {
                        let dates = Arc::new(dates);
                        self.dates = [Some((last, dates.clone())), self.dates[0].take()];
                        self.rests_on = self.rests_on.take().or(has_met_hidden.then(|| notices.clone()));
                        return Ok(dates);
                    }
                    Err(cause) => cause,
                },
                () = moved => continue,
            };
            match cause.unread() {
                Unread::Missing(chunk) if network.is_lost(chunk).await? => {
                    warn!(
                        "S3 dates some files too late, as no node has {chunk} of an earlier version"
                    );
                    self.lost.insert(chunk);
                    self.redo_at.get_or_insert(Instant::now() + REDO_AFTER);
                }
                _ => {
                    warn!("S3 cannot tell its files' times yet: {cause}");
                    return Err(cause);
                }
            }
        }
    }
}

/// One pass over a name's undated versions, under one set of notices.
struct Replay<'a> {
    reader: &'a Reader,
    notices: &'a Notices,
    patience: Duration,
    /// What the steward's note has of the name. That is read only once something is hidden.
    noted: Option<HashMap<Address, Noted>>,
}

impl Replay<'_> {
    /// Gives the dates up to `last`, and whether anything was hidden.
    async fn extend(mut self, known: &Known, last: Address) -> Result<(Dates, bool), Error> {
        let (reader, patience, mut steps) = (self.reader, self.patience, Vec::new());
        let start = go_back((reader, patience), last, |at| known.up_to(at), &mut steps).await;
        let start = for_good(start)?;
        let is_cut = start.is_none();
        let (mut dates, mut unread) = (start.unwrap_or_default(), Vec::new());
        // These are tasks, as one that stood still might be fetching a page for which the noting waits.
        let compare = |step: Step| {
            let reader = reader.clone();
            joined(AbortOnDropHandle::new(tokio::spawn(async move {
                (patiently(patience, || Changes::of(&reader, &step, FEW_DIFFERENCES)).await, step)
            })))
        };
        let mut compared =
            stream::iter(steps.into_iter().rev()).map(compare).buffered(VERSIONS_AT_ONCE);
        while let Some((mut changes, step)) = compared.try_next().await? {
            if let Err(Error::TooDifferent(_)) = changes {
                changes =
                    patiently(patience, || Changes::of(reader, &step, MOST_MARKS as u64)).await;
            }
            let (mut changes, (before, version)) = (passing(changes)?, step);
            let is_large = matches!(changes, Err(Error::TooDifferent(_)));
            if is_large || is_hidden(&changes) {
                self.read_note(version.name()).await?;
            }
            match (self.noted.as_mut().and_then(|all| all.remove(&version.address())), &before) {
                (Some(noted), Some(before)) => {
                    let dropped = changes.map(|it| it.dropped).unwrap_or_default();
                    changes = Ok(Changes {
                        paths: noted.changes,
                        dropped,
                        is_in_doubt: false,
                        is_noted: true,
                    });
                    dates.add_noted_rows(noted.dropped);
                    unread.push((noted.by, before.time_ms().max(noted.gone)));
                }
                (None, Some(before)) if is_large => {
                    changes = passing(self.note_many(&mut dates, (before, &version)).await)?;
                }
                _ => {}
            }
            let changes = changes.unwrap_or_else(|_| Changes::everything(&version));
            dates.note(reader, &version, changes).await?;
            // Up to a note's own version, no path that matters is unknown.
            let due = unread.extract_if(.., |(by, _)| *by <= version.number());
            due.for_each(|(_, time)| dates.add_unread(time));
        }
        // That version may be one of S3's, after the last of these.
        unread.into_iter().for_each(|(_, time)| dates.add_unread(time));
        let has_met_hidden = is_cut || self.noted.is_some() || dates.has_guessed();
        Ok((dates, has_met_hidden))
    }

    async fn read_note(&mut self, name: &Name) -> Result<(), Error> {
        if self.noted.is_none() {
            let (reader, field) = (self.reader, &self.notices.steward().hidden_changes);
            let read =
                || async { HiddenChanges::read(reader, field).await?.replay(reader, name).await };
            self.noted = Some(for_good(patiently(self.patience, read).await)?.unwrap_or_default());
        }
        Ok(())
    }

    /// Notes the differences of a version, which do not fit in memory. Gives the rest of its changes.
    async fn note_many(
        &self,
        dates: &mut Dates,
        versions @ (before, version): (&CollectionVersion, &CollectionVersion),
    ) -> Result<Changes, Error> {
        let Self { reader, patience, .. } = *self;
        let gather = || async {
            let (all, held) = (std::sync::Mutex::new(Batches::new()), "nothing panics under it");
            let push = |it| all.lock().expect(held).push(it);
            reader
                .diff_past_takedowns(before.link(), version.link(), MOST_DIFFERENCES, &push)
                .await?;
            Ok(all.into_inner().expect(held))
        };
        for batch in patiently(patience, gather).await?.finish()? {
            let batch = batch?;
            let with_rows = || Changes::with_rows(reader, versions, batch.clone());
            dates.note(reader, version, patiently(patience, with_rows).await?).await?;
        }
        let dropped = patiently(patience, || dropped_rows(reader, versions)).await?;
        Ok(Changes { dropped, ..Changes::default() })
    }
}

/// Gathers the undated versions from `last` back to one whose dates are `known`, and gives those dates.
async fn go_back(
    (reader, patience): (&Reader, Duration),
    last: Address,
    known: impl Fn(Address) -> Option<Arc<Dates>>,
    steps: &mut Vec<Step>,
) -> Result<Dates, Error> {
    let mut next = Some(last);
    while let Some(address) = next {
        if let Some(known) = known(address) {
            return Ok(Dates::clone(&known));
        }
        let version = patiently(patience, || reader.version(address)).await?;
        next = version.last_undated();
        if next != Some(address) {
            continue;
        }
        // A long walk brings its next records into the cache side by side. What fails here is read again below.
        if steps.len() % VERSIONS_AT_ONCE == VERSIONS_AT_ONCE / 4 {
            let numbers = (1..version.number()).rev().take(VERSIONS_AT_ONCE);
            let reads = join_all(numbers.map(|it| reader.version_up_to(&version, it)));
            timeout(RETRY_AFTER, reads).await.ok();
        }
        let previous = patiently(patience, || reader.previous(&version)).await;
        steps.push((previous.clone().unwrap_or_default(), version));
        next = previous?.as_ref().map(CollectionVersion::address);
    }
    Ok(Dates::default())
}

/// The undated versions up to `newest`, back to the first or to one whose record is taken down.
pub(super) async fn undated(
    reader: &Reader,
    newest: &CollectionVersion,
) -> Result<Vec<Step>, Error> {
    let mut steps = Vec::new();
    if let Some(last) = newest.last_undated() {
        for_good(go_back((reader, PATIENCE), last, |_| None, &mut steps).await)?;
    }
    Ok(steps)
}

async fn patiently<T, F: Future<Output = Result<T, Error>>>(
    patience: Duration,
    read: impl Fn() -> F,
) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match read().await {
            Err(cause) if may_pass(&cause) && began.elapsed() < patience => {}
            result => return result,
        }
        sleep(RETRY_AFTER).await;
    }
}
