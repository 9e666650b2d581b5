//! What one undated version has changed, as far as its [dates](super::dates) depend on that.

use std::sync::mpsc;

use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::{
    Attributes, CollectionVersion, Difference, DroppedRows, Error, FolderEntry, Link, Reader,
    Unread,
};

use super::deletions::Search;
use super::marks::MOST_MARKS;
use super::object::Record;

/// A version with more differences counts as a change of every file.
pub(super) const MOST_DIFFERENCES: u64 = 16 * MOST_MARKS as u64;
/// The versions in which S3 has deleted, that a new path is looked for in. The rest count as deletions of that path,
/// which matters only to a clock that is behind, and dates the path no later than a right clock would.
pub(super) const MOST_DELETIONS: usize = 256;
/// The rows in a larger folder that goes are not looked up. They count as being as late as their version.
pub(super) const MOST_ROWS: u64 = 10_000;
const ROWS_AT_ONCE: usize = 32;

/// The version before an undated one, and that one.
pub(super) type Step = (Option<CollectionVersion>, CollectionVersion);

#[derive(Default)]
pub(super) struct Changes {
    /// Each with the latest time in the rows of what was there, or of what S3 had deleted there.
    pub paths: Vec<(Difference, Option<u64>)>,
    pub dropped: DroppedRows,
    /// Whether some of those times are only bounds, as pages cannot be read.
    pub is_in_doubt: bool,
    /// Whether the differences come from the steward's note, and so have a later version's links.
    pub is_noted: bool,
}

impl Changes {
    pub fn everything(version: &CollectionVersion) -> Self {
        let top = Difference { path: String::new(), old: None, new: Some(version.link().clone()) };
        Self { paths: vec![(top, None)], ..Self::default() }
    }

    /// What `version` has changed. It fails at more than the `most` differences.
    pub async fn of(reader: &Reader, (before, version): &Step, most: u64) -> Result<Self, Error> {
        let Some(before) = before else { return Ok(Self::everything(version)) };
        let (found, all) = mpsc::channel();
        // The receiver outlives this.
        let note = |it| drop(found.send(it));
        reader.diff_past_takedowns(before.link(), version.link(), most, &note).await?;
        let all = Vec::from_iter(all.try_iter());
        let changes = Self::with_rows(reader, (before, version), all).await?;
        Ok(Self { dropped: dropped_rows(reader, (before, version)).await?, ..changes })
    }

    /// Gives some of the `differences` that `version` has made their times.
    pub async fn with_rows(
        reader: &Reader,
        (before, version): (&CollectionVersion, &CollectionVersion),
        differences: Vec<Difference>,
    ) -> Result<Self, Error> {
        let (attributes, mut changes) = (Attributes::of(reader, Some(before)), Self::default());
        let mut deleted = Search::new(version.time_ms());
        if differences.iter().any(|it| it.old.is_none()) {
            changes.is_in_doubt = for_good(deleted.start_at(&attributes).await)?.is_none();
        }
        let rows = &attributes;
        let time = |path: String, link: Link| async move {
            Ok(Record::read(rows, &path, &link).await?.map(|it| it.time))
        };
        for difference in differences {
            let row = match &difference.old {
                None => {
                    let mut search = deleted.clone();
                    search.go_on((reader, None), &difference.path, MOST_DELETIONS).await?;
                    changes.is_in_doubt |= search.is_in_doubt;
                    Some(search.latest())
                }
                Some(_) if !attributes.exist() => None,
                Some(old) if old.entries() > MOST_ROWS || is_whole(&difference) => {
                    Some(before.time_ms())
                }
                Some(old) => {
                    let row = for_good(latest_in(reader, (&difference.path, old), time).await)?;
                    changes.is_in_doubt |= row.is_none();
                    row.unwrap_or(Some(before.time_ms()))
                }
            };
            changes.paths.push((difference, row));
        }
        Ok(changes)
    }
}

/// The latest `time` of `link` at `path`, and of all in it.
pub(super) async fn latest_in<F: Future<Output = Result<Option<u64>, Error>> + Send>(
    reader: &Reader,
    (path, link): (&str, &Link),
    time: impl Fn(String, Link) -> F + Sync,
) -> Result<Option<u64>, Error> {
    let mut latest = time(path.to_owned(), link.clone()).await?;
    let mut left = vec![(path.to_owned(), link.clone())];
    while let Some((path, link)) = left.pop() {
        let Link::Folder(folder) = link else { continue };
        let times = reader.list(&folder).map_ok(|FolderEntry { name, link }| {
            let path = format!("{path}/{name}").trim_start_matches('/').to_owned();
            left.extend((link.entries() > 0).then(|| (path.clone(), link.clone())));
            time(path, link)
        });
        let mut times = times.try_buffered(ROWS_AT_ONCE).boxed();
        while let Some(time) = times.try_next().await? {
            latest = latest.max(time);
        }
    }
    Ok(latest)
}

pub(super) async fn dropped_rows(
    reader: &Reader,
    (before, version): (&CollectionVersion, &CollectionVersion),
) -> Result<DroppedRows, Error> {
    Attributes::of(reader, Some(version)).dropped_since(before.attributes()).await
}

/// Whether two folders could not be compared.
pub(super) fn is_whole(difference: &Difference) -> bool {
    matches!((&difference.old, &difference.new), (Some(Link::Folder(_)), Some(Link::Folder(_))))
}

/// Whether a takedown hides what has changed in some folder, or a row.
pub(super) fn is_hidden(changes: &Result<Changes, Error>) -> bool {
    match changes {
        Ok(Changes { paths, dropped, is_in_doubt, .. }) => {
            *is_in_doubt || dropped.lacks_some() || paths.iter().any(|(it, _)| is_whole(it))
        }
        Err(cause) => cause.unread() == Unread::TakenDown,
    }
}

/// Whether another try at a comparison may succeed.
pub(super) fn may_pass(cause: &Error) -> bool {
    !matches!(cause, Error::TooDifferent(_)) && cause.unread().may_pass()
}

/// Fails only with an error that may pass.
pub(super) fn passing<T>(result: Result<T, Error>) -> Result<Result<T, Error>, Error> {
    match result {
        Err(cause) if may_pass(&cause) => Err(cause),
        result => Ok(result),
    }
}

/// The same, and gives None for any other error.
pub(super) fn for_good<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    passing(result).map(Result::ok)
}
