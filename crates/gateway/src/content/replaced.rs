//! Whether a name has lately had another file at a path.
//!
//! curl, wget, rclone and players ask for a later part with no validator, at the URL that they began with. So such a
//! file gives no parts at `/c/NAME/path`, where they could be joined to the earlier file. Doubt counts as a change.
//!
//! Each of the last day's versions is compared once with the one before it. That tells which earlier versions may
//! have another file at a path, so that most requests look into none.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use sectionstore_client::{CollectionVersion, Difference, Error, Link, Name, Reader, spelling};
use sectionstore_protocol::Hash;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// The longest that one file's download is taken to last.
const LATELY: Duration = Duration::from_secs(24 * 3600);
const NAMES: usize = 64;
/// A name's take about 3 MB. Beyond that, a version is looked into for every path.
const MOST_PATHS: usize = 20_000;
const SIGHTINGS: usize = 4096;
/// A new gateway compares all of the day's versions before its first later part, at a few small reads each.
const VERSIONS_AT_ONCE: usize = 64;
/// After a version's record could not be read.
const RETRY_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Replacements {
    names: Cache<Name, Arc<Mutex<Changes>>>,
    /// Each stands for a version's link, a path and the file there. That stays known if the version is withdrawn.
    seen: Cache<Hash, ()>,
}

/// What a name's recent versions have changed.
#[derive(Default)]
struct Changes {
    /// The newest that has been compared.
    last: Option<CollectionVersion>,
    /// By each path that has changed, the versions that had it before.
    earlier: HashMap<Hash, Vec<Arc<Earlier>>>,
    paths: usize,
    failure: Option<(Instant, Error)>,
}

struct Earlier {
    link: Link,
    /// When the next version came, in seconds since 1970.
    ended: u64,
}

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
        if !is_late(newest.time()) {
            return Ok(false);
        }
        let roots = self.suspects(reader, newest, path).await?;
        let look = |root: Link| async move {
            match reader.resolve(&root, path).await {
                Ok(found) => Ok(found != *link),
                Err(Error::NoSuchPath(_)) => Ok(false),
                Err(_) if self.seen.get(&sighting(&root)).is_some() => Ok(false),
                Err(Error::TakenDown(_) | Error::Flawed(..)) => Ok(true),
                Err(cause) => Err(cause),
            }
        };
        let looks = stream::iter(roots).map(look).buffered(VERSIONS_AT_ONCE).boxed();
        looks.try_any(std::future::ready).await
    }

    /// The links of the versions that may have another file at `path`.
    async fn suspects(
        &self,
        reader: &Reader,
        newest: &CollectionVersion,
        path: &str,
    ) -> Result<Vec<Link>, Error> {
        let new = || Ok::<_, Infallible>(Arc::default());
        let Ok(changes) = self.names.get_or_insert_with(newest.name(), new);
        let mut changes = changes.lock_owned().await;
        if changes.last.as_ref().is_none_or(|last| last.number() < newest.number()) {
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
        let ends = path.match_indices('/').map(|(end, _)| end).chain([0, path.len()]);
        let earlier = ends.filter_map(|end| changes.earlier.get(&key(&path[..end]))).flatten();
        let links = earlier.rev().filter(|it| is_late(it.ended)).map(|it| &it.link);
        // A re-founding may have undone the last one.
        let last = changes.last.iter().map(CollectionVersion::link);
        Ok(links.chain(last).filter(|link| *link != newest.link()).cloned().collect())
    }
}

impl Changes {
    /// The late steps that have not been compared: a version, and the link of the next.
    async fn steps_up_to(
        &self,
        reader: &Reader,
        mut version: CollectionVersion,
    ) -> Result<Vec<(Arc<Earlier>, Link)>, Error> {
        let (mut steps, mut run) = (Vec::new(), 1_usize);
        while is_late(version.time())
            && let Some(first) = reader.previous(&version).await?
        {
            let mut log = reader.log(first, run).boxed();
            while is_late(version.time())
                && let Some(previous) = log.try_next().await?
            {
                let step = |before: &CollectionVersion| {
                    let earlier = Earlier { link: before.link().clone(), ended: version.time() };
                    (Arc::new(earlier), version.link().clone())
                };
                steps.push(step(&previous));
                if let Some(last) = self.last.as_ref().filter(|it| it.number() >= previous.number())
                {
                    steps.extend((last.address() != previous.address()).then(|| step(last)));
                    return Ok(steps);
                }
                version = previous;
            }
            // A long run is read many versions at a time, and so partly in vain.
            run = run.saturating_mul(8);
        }
        Ok(steps)
    }

    async fn catch_up(&mut self, reader: &Reader, newest: CollectionVersion) -> Result<(), Error> {
        let steps = self.steps_up_to(reader, newest.clone()).await?;
        self.earlier.retain(|_, earlier| {
            earlier.retain(|it| is_late(it.ended));
            !earlier.is_empty()
        });
        self.paths = self.earlier.values().map(Vec::len).sum();
        let compare = |(earlier, next): (Arc<Earlier>, Link)| async move {
            (changed_paths(reader, &earlier.link, &next).await, earlier)
        };
        let mut compared = stream::iter(steps).map(compare).buffered(VERSIONS_AT_ONCE).boxed();
        while let Some((paths, earlier)) = compared.next().await {
            let paths = paths.ok().filter(|paths| self.paths + paths.len() <= MOST_PATHS);
            for path in paths.unwrap_or_else(|| vec![key("")]) {
                self.earlier.entry(path).or_default().push(earlier.clone());
                self.paths += 1;
            }
        }
        self.last = Some(newest);
        Ok(())
    }
}

/// Those that have lost a file or a folder, or may have by a new spelling that takes over their URL.
async fn changed_paths(reader: &Reader, old: &Link, new: &Link) -> Result<Vec<Hash>, Error> {
    let (found, all) = mpsc::channel();
    let note = |Difference { path, old, .. }| {
        if old.is_some() || path.rsplit('/').next().is_some_and(spelling::may_vary) {
            found.send(key(&path)).ok();
        }
    };
    reader.diff_past_takedowns(old, new, MOST_PATHS as u64, &note).await?;
    Ok(all.try_iter().collect())
}

fn key(path: &str) -> Hash {
    let names = path.split('/').filter(|name| !name.is_empty());
    Hash::of("replaced", &Vec::from_iter(names.map(spelling::canonical)))
}

fn is_late(seconds: u64) -> bool {
    seconds >= SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(LATELY).as_secs()
}
