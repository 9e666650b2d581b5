//! Keeping rclone from joining two versions of a file at `/c/NAME/path`.
//!
//! It resumes a cut download with no validator, and always at the URL that it began with. But each run begins
//! with a `HEAD` of the file. So it gets a later part only of the file that it was last told of, or, if this gateway has
//! told it of none, of one that has not lately changed. Otherwise it begins again.

use std::time::{Duration, SystemTime};

use quick_cache::sync::Cache;
use sectionstore_client::{CollectionVersion, Error, Link, Reader};
use sectionstore_protocol::Hash;
use sectionstore_protocol::io::Source;

/// The longest that one file's download is taken to last.
const LATELY: Duration = Duration::from_secs(24 * 3600);
/// These take about 10 MB.
const REMEMBERED: usize = 100_000;
/// With more versions lately, any file counts as replaced.
const MOST_VERSIONS: usize = 64;

/// The file that each address has last been told of at each URL.
pub(super) struct Told(Cache<(Source, Hash), Hash>);

impl Told {
    pub fn new() -> Self {
        Self(Cache::with_weighter(1024, REMEMBERED as u64, quick_cache::UnitWeighter))
    }

    pub fn note(&self, source: Source, url: &str, link: &Link) {
        self.0.insert((source, Hash::of("told", url)), Hash::of("told", link));
    }

    /// Whether that is `link`, if there is one.
    pub fn is(&self, source: Source, url: &str, link: &Link) -> Option<bool> {
        Some(self.0.get(&(source, Hash::of("told", url)))? == Hash::of("told", link))
    }
}

/// Whether `path`, where `newest` has `link`, may lately have had another file.
pub(super) async fn has_replaced(
    reader: &Reader,
    newest: &CollectionVersion,
    path: &str,
    link: &Link,
) -> Result<bool, Error> {
    let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(LATELY);
    let mut version = newest.clone();
    for _ in 0..MOST_VERSIONS {
        if version.time() < since.as_secs() {
            return Ok(false);
        }
        let Some(earlier) = reader.previous(&version).await? else { return Ok(false) };
        match reader.resolve(earlier.link(), path).await {
            Ok(found) if found == *link => {}
            Err(Error::NoSuchPath(_)) => {}
            _ => break,
        }
        version = earlier;
    }
    Ok(true)
}
