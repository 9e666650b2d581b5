//! Whether a name has lately had another file at a path.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, TryStreamExt};
use quick_cache::sync::Cache;
use sectionstore_client::{CollectionVersion, Error, Link, Reader};
use sectionstore_protocol::Hash;
use tokio::sync::Mutex;

/// The longest that one file's download is taken to last.
const LATELY: Duration = Duration::from_secs(24 * 3600);
/// Each takes under 1 KiB.
const FILES: usize = 4096;
const VERSIONS_AT_ONCE: usize = 16;
/// Each run of versions is twice as long as the one before, up to this.
const LONGEST_RUN: usize = 1024;

/// How far the history has been read for each file. That of a busy name may take several requests.
pub(super) struct Replacements {
    read: Cache<Hash, Arc<Mutex<Option<Unchanged>>>>,
    /// Each stands for a version's link, a path and the file there. That stays known if the version is withdrawn.
    seen: Cache<Hash, ()>,
}

/// Versions in a row that have no other file at the path.
struct Unchanged {
    first: CollectionVersion,
    last: u64,
}

impl Replacements {
    pub fn new() -> Self {
        Self { read: Cache::new(FILES), seen: Cache::new(FILES) }
    }

    /// Remembers that `version` has `link` at `path`.
    pub fn note(&self, version: &CollectionVersion, file: (&str, &Link)) {
        self.seen.insert(sighting(version, file), ());
    }

    /// Whether `path`, where `newest` has `link`, may lately have had another file.
    pub async fn has_any(
        &self,
        reader: &Reader,
        newest: &CollectionVersion,
        (path, link): (&str, &Link),
    ) -> Result<bool, Error> {
        let key = Hash::of("replaced", &(newest.name(), path, link));
        let Ok(known) = self.read.get_or_insert_with(&key, || Ok::<_, Infallible>(Arc::default()));
        let mut known = known.lock().await;
        let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(LATELY);
        let is_late = |version: &CollectionVersion| version.time() >= since.as_secs();
        let look = move |version: CollectionVersion| async move {
            let is_other = match reader.resolve(version.link(), path).await {
                Ok(found) => found != *link,
                Err(Error::NoSuchPath(_)) => false,
                Err(_) => self.seen.get(&sighting(&version, (path, link))).is_none(),
            };
            Ok((version, is_other))
        };
        let (mut earlier, mut first, mut run) = (known.take(), newest.clone(), 1);
        loop {
            if let Some(met) = earlier.take_if(|it| it.last >= first.number()) {
                first = std::cmp::min_by_key(first, met.first, CollectionVersion::number);
            }
            *known = Some(Unchanged { first: first.clone(), last: newest.number() });
            if !is_late(&first) {
                return Ok(false);
            }
            let Some(previous) = reader.previous(&first).await? else { return Ok(false) };
            let versions = reader.log(previous, run).boxed();
            let mut looks = versions.map_ok(look).try_buffered(VERSIONS_AT_ONCE).boxed();
            while is_late(&first)
                && let Some((version, is_other)) = looks.try_next().await?
            {
                if is_other {
                    return Ok(true);
                }
                first = version;
            }
            run = LONGEST_RUN.min(2 * run);
        }
    }
}

fn sighting(version: &CollectionVersion, file: (&str, &Link)) -> Hash {
    Hash::of("sighting", &(version.link(), file))
}
