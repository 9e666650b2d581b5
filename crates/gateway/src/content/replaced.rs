//! Whether a name has lately had another file at a path.
//!
//! curl, wget, rclone and players ask for a later part with no validator, at the URL that they began with. So such a
//! file gives no parts at `/c/NAME/path`, where they could be joined to the earlier file. Doubt counts as a change.
//!
//! Each of the last day's versions is compared once with the one before it, and what it has replaced goes into a
//! [table](super::replaced_paths). Any clock may be wrong. So a version counts as no earlier than any before it, nor than
//! the last read that this gateway has served from an earlier one.

use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use sectionstore_client::{
    CollectionVersion, Difference, Edit, Error, Link, Name, Reader, Unread, spelling,
};
use sectionstore_protocol::Hash;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::replaced_paths::{Earlier, ReplacedPaths};

/// A day is the longest that one file's download is taken to last, and elders take a date that is an hour behind.
const LATELY: Duration = Duration::from_secs(25 * 3600);
const NAMES: usize = 64;
/// Beyond so many, a version is looked into for every path.
const MOST_DIFFERENCES: u64 = 20_000;
const SIGHTINGS: usize = 4096;
/// A new gateway compares all of the day's versions before its first later part, at a few small reads each.
const VERSIONS_AT_ONCE: usize = 64;
/// The walk back ends after so many old dates in a row. Elders of earlier releases have taken any date.
const OLD_IN_A_ROW: usize = 8;
/// After a version's record could not be read.
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// After a comparison has failed. Until then, its earlier version is looked into for every path.
const COMPARE_AGAIN_AFTER: Duration = Duration::from_secs(60);

pub(crate) struct Replacements {
    names: Cache<Name, Arc<Mutex<Changes>>>,
    /// Each stands for a version's link, a path and the file there. That stays known if the version is withdrawn.
    seen: Cache<Hash, ()>,
}

/// What a name's recent versions have changed.
#[derive(Default)]
struct Changes {
    /// The newest that has been compared.
    last: Option<CollectionVersion>,
    /// Until when the next version is late, whatever its date.
    until: Option<Instant>,
    paths: ReplacedPaths,
    /// The comparisons that have failed for a cause that may pass, and when they were tried.
    unread: Option<(Vec<Step>, Instant)>,
    failure: Option<(Instant, Error)>,
}

/// A version, and the link of the next.
type Step = (Arc<Earlier>, Link);

impl Replacements {
    pub fn new() -> Self {
        Self { names: Cache::new(NAMES), seen: Cache::new(SIGHTINGS) }
    }

    /// Whether `path`, where `newest` has `link`, may lately have had another file. It fails if it may soon know more.
    pub async fn has_any(
        &self,
        reader: &Reader,
        newest: &CollectionVersion,
        (path, link): (&str, &Link),
    ) -> Result<bool, Error> {
        let sighting = |root: &Link| Hash::of("sighting", &(root, path, link));
        self.seen.insert(sighting(newest.link()), ());
        let Some(roots) = self.suspects(reader, newest, (path, link)).await? else {
            return Ok(true);
        };
        let look = |root: Link| async move {
            // Pages that are at hand must not keep the asker from giving up.
            tokio::task::consume_budget().await;
            let cause = match reader.resolve(&root, path).await {
                Ok(found) => return Ok(found != *link),
                Err(cause) => cause,
            };
            match cause.unread() {
                Unread::Absent => Ok(false),
                _ if self.seen.get(&sighting(&root)).is_some() => Ok(false),
                Unread::TakenDown | Unread::Flawed => Ok(true),
                Unread::Missing(_) | Unread::Unknown => Err(cause),
            }
        };
        let looks = stream::iter(roots).map(look).buffered(VERSIONS_AT_ONCE).boxed();
        looks.try_any(std::future::ready).await
    }

    /// The links of the versions that may have another `file` at its path. None if it counts as replaced anyway.
    async fn suspects(
        &self,
        reader: &Reader,
        newest: &CollectionVersion,
        file: (&str, &Link),
    ) -> Result<Option<Vec<Link>>, Error> {
        let new = || Ok::<_, Infallible>(Arc::default());
        let Ok(changes) = self.names.get_or_insert_with(newest.name(), new);
        let mut changes = changes.lock_owned().await;
        if changes.last.as_ref() == Some(newest) {
            changes.until = Some(Instant::now() + LATELY);
        }
        if changes.is_behind(newest)
            || changes.unread.as_ref().is_some_and(|(_, at)| at.elapsed() >= COMPARE_AGAIN_AFTER)
        {
            if changes.failure.as_ref().is_none_or(|(at, _)| at.elapsed() >= RETRY_AFTER) {
                let (reader, newest) = (reader.clone(), newest.clone());
                // It goes on if the asker gives up, as a busy name takes longer than one request may.
                let work = tokio::spawn(async move {
                    let failure = changes.catch_up(&reader, newest).await.err();
                    changes.failure = failure.map(|cause| (Instant::now(), cause));
                    changes
                });
                changes = work.await.map_err(|_| Error::Closed)?;
            }
            if let Some((_, cause)) = &changes.failure {
                return Err(cause.clone());
            }
        }
        let Some(folders) = changes.paths.suspects(file) else { return Ok(None) };
        let unread = changes.unread.iter().flat_map(|(steps, _)| steps).map(|(it, _)| &**it);
        let links = folders.chain(unread).filter(|it| it.is_late()).map(|it| &it.link);
        // A re-founding may have undone the last one.
        let last = changes.last.iter().map(CollectionVersion::link);
        Ok(Some(links.chain(last).filter(|link| *link != newest.link()).cloned().collect()))
    }
}

impl Changes {
    fn is_behind(&self, newest: &CollectionVersion) -> bool {
        self.last.as_ref().is_none_or(|last| last.number() < newest.number())
    }

    /// The late steps that have not been compared.
    async fn steps_up_to(
        &self,
        reader: &Reader,
        mut version: CollectionVersion,
    ) -> Result<Vec<Step>, Error> {
        let floor = self.until.filter(|it| *it > Instant::now());
        if let Some(last) = self.last.as_ref().filter(|last| version.follows(last)) {
            let until = late_until(&version).max(late_until(last)).max(floor);
            let earlier = until.map(|until| Arc::new(Earlier { link: last.link().clone(), until }));
            return Ok(Vec::from_iter(earlier.map(|it| (it, version.link().clone()))));
        }
        let (mut steps, mut run, mut old_in_a_row) = (Vec::new(), 1_usize, 0);
        'walk: loop {
            let mut log = reader.log(version.clone(), run + 1).skip(1).boxed();
            let first = version.address();
            while let Some(previous) = log.next().await {
                let until = late_until(&version).max(floor);
                let previous = match previous {
                    // Old damage must not stop parts for good.
                    Err(cause) if until.is_none() && cause.unread() != Unread::Unknown => {
                        break 'walk;
                    }
                    previous => previous?,
                };
                let until = until.max(late_until(&previous));
                let step = |before: &CollectionVersion| {
                    (before.link().clone(), version.link().clone(), until)
                };
                steps.push(step(&previous));
                if let Some(last) = &self.last
                    && last.number() >= previous.number()
                {
                    steps.extend((last.address() != previous.address()).then(|| step(last)));
                    break 'walk;
                }
                old_in_a_row = if until.is_some() { 0 } else { old_in_a_row + 1 };
                if old_in_a_row == OLD_IN_A_ROW {
                    break 'walk;
                }
                version = previous;
            }
            if version.address() == first {
                break;
            }
            // A long run is read many versions at a time, and so partly in vain.
            run = (8 * run).min(1 << 20);
        }
        let mut latest = None;
        let late = steps.into_iter().rev().filter_map(|(link, next, until)| {
            latest = latest.max(until);
            Some((Arc::new(Earlier { link, until: latest? }), next))
        });
        Ok(late.collect())
    }

    async fn catch_up(&mut self, reader: &Reader, newest: CollectionVersion) -> Result<(), Error> {
        let mut steps = Vec::new();
        if self.is_behind(&newest) {
            steps = self.steps_up_to(reader, newest.clone()).await?;
            self.until = Some(Instant::now() + LATELY);
            self.last = Some(newest);
        }
        let due = self.unread.take_if(|(_, at)| at.elapsed() >= COMPARE_AGAIN_AFTER);
        steps.extend(due.into_iter().flat_map(|(steps, _)| steps));
        steps.retain(|(earlier, _)| earlier.is_late());
        self.paths.forget_old();
        let compare = |step: Step| async move { (lost(reader, &step.0.link, &step.1).await, step) };
        let mut compared = stream::iter(steps).map(compare).buffered(VERSIONS_AT_ONCE).boxed();
        while let Some((lost, step)) = compared.next().await {
            match lost {
                Ok(lost) => lost.iter().for_each(|(path, old)| self.paths.add(path, old, &step.0)),
                Err(cause)
                    if !matches!(cause, Error::TooDifferent(_)) && cause.unread().may_pass() =>
                {
                    self.unread.get_or_insert_with(|| (Vec::new(), Instant::now())).0.push(step);
                }
                Err(_) => self.paths.suspect("", &step.0),
            }
        }
        Ok(())
    }
}

/// What `old` gives at the paths where `new` gives something else or nothing.
async fn lost(reader: &Reader, old: &Link, new: &Link) -> Result<Vec<(String, Link)>, Error> {
    let (found, all) = mpsc::channel();
    // The receiver outlives this.
    reader.diff_past_takedowns(old, new, MOST_DIFFERENCES, &|it| drop(found.send(it))).await?;
    // It keeps the pages that many paths share.
    let (before, mut lost) = (Edit::new(reader, Some(old)), Vec::new());
    for Difference { path, mut old, .. } in Vec::from_iter(all.try_iter()) {
        // A new spelling takes over its URL from the one that was there.
        if old.is_none() && path.rsplit('/').next().is_some_and(spelling::may_vary) {
            old = before.get(&path).await?;
        }
        lost.extend(old.map(|old| (path, old)));
    }
    Ok(lost)
}

/// By its own date, unless that has passed. A date that is ahead counts as now.
fn late_until(version: &CollectionVersion) -> Option<Instant> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let age = now.saturating_sub(Duration::from_secs(version.time()));
    LATELY.checked_sub(age).map(|left| Instant::now() + left)
}
