//! Keeping rclone from joining two versions of a file at `/c/NAME/path`.
//!
//! It resumes a cut download with no validator, and always at the URL that it began with. So it gets no later part
//! of a file that has lately replaced another. It then begins again, and fetches a large file in closed ranges. Those
//! are served to an address that has been told of the new file.

use std::time::{Duration, SystemTime};

use quick_cache::sync::Cache;
use sectionstore_client::{CollectionVersion, Error, Link, Reader};
use sectionstore_protocol::Hash;
use sectionstore_protocol::io::Source;

/// The longest that one file's download is taken to last.
const LATELY: Duration = Duration::from_secs(24 * 3600);
/// These take about 10 MB.
const REMEMBERED: usize = 100_000;

/// Which addresses' rclone has been told of which files.
pub(super) struct Told(Cache<(Source, Hash), ()>);

impl Told {
    pub fn new() -> Self {
        Self(Cache::with_weighter(1024, REMEMBERED as u64, quick_cache::UnitWeighter))
    }

    pub fn note(&self, source: Source, link: &Link) {
        self.0.insert((source, Hash::of("told", link)), ());
    }

    /// Whether `range` may be meant to continue another file than `link`.
    pub fn is_in_doubt(&self, source: Source, link: &Link, range: &str) -> bool {
        let is_told = || self.0.get(&(source, Hash::of("told", link))).is_some();
        !range.starts_with("bytes=0-") && (range.ends_with('-') || !is_told())
    }
}

/// Whether `link`, which `newest` has at `path`, has lately taken the place of another file.
pub(super) async fn has_replaced(
    reader: &Reader,
    newest: &CollectionVersion,
    path: &str,
    link: &Link,
) -> Result<bool, Error> {
    let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(LATELY);
    // The last number that is known not to have it, and the first version that is known to.
    let (mut before, mut first, mut had_another) = (0, newest.clone(), false);
    while first.time() >= since.as_secs() {
        if before + 1 == first.number() {
            return Ok(had_another);
        }
        let middle = before.midpoint(first.number());
        let found = match reader.version_up_to(&first, middle).await? {
            Some(version) => reader.resolve(version.link(), path).await.map(|it| (version, it)),
            None => Err(Error::NoSuchPath(path.to_owned())),
        };
        match found {
            Ok((version, found)) if found == *link => first = version,
            Err(Error::NoSuchPath(_)) => (before, had_another) = (middle, false),
            // What cannot be read may have had one.
            _ => (before, had_another) = (middle, true),
        }
    }
    Ok(false)
}
