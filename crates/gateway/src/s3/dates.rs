//! When each key last changed.
//!
//! A write through S3 has its time in its row. But `put` and `restore` date nothing, and may bring back earlier
//! bytes together with their earlier row. So each undated version is [compared](super::compare) with the one before it, once. A
//! version of S3's names the last undated one, so all between are passed over.
//!
//! Clocks may be wrong, and a header has only whole seconds. So new bytes whose version is no later than the
//! bytes that they replace count as from the second after those. That happens once for each second of the
//! versions' own clock, so that a file's lead does not grow with the length of a burst.

use std::collections::HashMap;
use std::future::ready;

use sectionstore_client::{CollectionVersion, Difference, DroppedRows, Error, Link, Reader};
use sectionstore_protocol::codec;
use tracing::warn;
use unicode_normalization::UnicodeNormalization;

use super::compare::{Changes, MOST_DELETIONS, MOST_ROWS, for_good, is_whole, latest_in};
use super::deletions::Search;
use super::marks::Marks;
use super::noted;
use super::object::Record;

/// A version that brings the rows which `restore` has replaced over this counts as a change of every file.
const MOST_DROPPED_BYTES: usize = 32 << 20;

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
    /// Whether any time is only a bound, as something could not be read.
    has_guessed: bool,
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

/// Whether `folder` has anything at `path`, or just `link` if one is given. None if that cannot be read for good.
async fn has(
    reader: &Reader,
    (folder, path): (&Link, &str),
    link: Option<&Link>,
) -> Result<Option<bool>, Error> {
    match reader.resolve(folder, path).await {
        Err(Error::NoSuchPath(_)) => Ok(Some(false)),
        found => Ok(for_good(found)?.map(|found| link.is_none_or(|link| *link == found))),
    }
}

impl Dates {
    /// The latest time in the rows of `link` at `path` that a `restore` has dropped.
    fn dropped_time(&self, path: &str, link: &Link) -> Option<u64> {
        let noted = Some(&self.noted_rows).filter(|all| !all.is_empty());
        let noted = noted.and_then(|all| all.get(&noted::id(path, link)).copied());
        latest_dropped(&self.dropped, path, link).max(noted)
    }

    /// When `link` came to `path`, given the time in its `row`.
    pub async fn of(
        &self,
        reader: &Reader,
        path: &str,
        link: &Link,
        row: Option<u64>,
    ) -> Result<Option<u64>, Error> {
        let row = row.max(self.dropped_time(path, link));
        let path = String::from_iter(path.nfc());
        let changes = self.marks.on_the_way(&path)?.into_iter();
        let changes = changes.filter_map(|(at, mark)| Some((at, mark.change?)));
        Ok(match (changes.max_by_key(|(_, (number, time, _))| (*number, *time)), row) {
            (Some((_, (_, time, _))), None) => Some(time),
            (Some((at, (_, time, Some(top)))), Some(row)) if time > row => {
                let was_brought = has(reader, (&top, &path[at.len()..]), Some(link)).await?;
                Some(if was_brought == Some(false) { row } else { time })
            }
            _ => row,
        })
    }

    /// The latest time that a reader may have seen at `path`, which now has `old` with this `row`. For a write that
    /// has `begun` in a later second, it may be later than that. This also says whether it is a guess.
    pub async fn seen(
        &self,
        reader: &Reader,
        (path, old, row): (&str, Option<&Link>, Option<u64>),
        begun: u64,
    ) -> Result<(u64, bool), Error> {
        let own = match old {
            // Its files without rows have the time at which it came.
            Some(old) if old.entries() > 0 => row.max(self.of(reader, path, old, None).await?),
            Some(old) => self.of(reader, path, old, row).await?,
            None => row.max(Some(self.unread)),
        };
        let (mut seen, mut is_guess, path) =
            (own.unwrap_or(0), false, String::from_iter(path.nfc()));
        for (at, mark) in self.marks.on_the_way(&path)? {
            if at == path {
                seen = seen.max(mark.latest);
                continue;
            }
            for (time, folder) in mark.folders.iter().rev() {
                let had_it =
                    match folder.as_ref().filter(|_| *time > seen && next_second(*time) > begun) {
                        Some(folder) => has(reader, (folder, &path[at.len()..]), None).await?,
                        None => Some(true),
                    };
                is_guess |= had_it.is_none();
                seen = seen.max(if had_it == Some(false) { 0 } else { *time });
            }
        }
        Ok((seen, is_guess))
    }

    /// Whether these still know the time that `path` had in the version with this `number`.
    pub fn remember(&self, path: &str, number: u64) -> Result<bool, Error> {
        let path = String::from_iter(path.nfc());
        let mut marks = self.marks.on_the_way(&path)?.into_iter();
        Ok(marks.all(|(_, mark)| mark.change.is_none_or(|(last, ..)| last <= number)))
    }

    /// Whether `path` may have had other bytes in the second of `time`.
    pub fn is_shared(&self, path: &str, time: u64) -> Result<bool, Error> {
        let path = String::from_iter(path.nfc());
        Ok(self.marks.on_the_way(&path)?.iter().any(|(_, mark)| mark.gone / 1000 == time / 1000))
    }

    pub fn is_damaged(&self) -> bool {
        self.marks.is_damaged()
    }

    pub fn has_guessed(&self) -> bool {
        self.has_guessed
    }

    pub fn add_noted_rows(&mut self, rows: impl IntoIterator<Item = (noted::Id, u64)>) {
        for (id, time) in rows {
            let latest = self.noted_rows.entry(id).or_default();
            *latest = time.max(*latest);
        }
    }

    pub fn add_unread(&mut self, time: u64) {
        self.unread = self.unread.max(time);
    }

    /// Takes in what `version` has changed. After a failure these dates are of no use.
    pub async fn note(
        &mut self,
        reader: &Reader,
        version: &CollectionVersion,
        mut changes: Changes,
    ) -> Result<(), Error> {
        let (own, dropped) = (version.time_ms(), std::mem::take(&mut changes.dropped));
        if !self.marks.reserve(changes.paths.len()).await?
            || !self.dropped.add(dropped, MOST_DROPPED_BYTES)
        {
            warn!("S3 dates all of {} anew, as too much has changed", version.root());
            self.dropped = DroppedRows::default();
            self.marks.clear();
            changes = Changes::everything(version);
        }
        let mut deleted = Search::new(own);
        deleted.start_among(&self.dropped);
        for (difference, mut row) in changes.paths {
            let is_known = !changes.is_noted && !is_whole(&difference);
            let Difference { path, old, new } = difference;
            if new.is_some() && (old.is_none() || changes.is_noted) {
                let mut search = deleted.clone();
                search.go_on((reader, None), &path, MOST_DELETIONS).await?;
                row = row.max(search.has_begun().then(|| search.latest()));
                self.has_guessed |= search.is_in_doubt;
            }
            if let Some(folder) = old.as_ref().filter(|it| (1..=MOST_ROWS).contains(&it.entries()))
                && is_known
                && !(self.dropped.is_empty() && self.noted_rows.is_empty())
            {
                let time = |path: String, link: Link| ready(Ok(self.dropped_time(&path, &link)));
                // Pages that cannot be read have put the changes in doubt.
                row = row.max(for_good(latest_in(reader, (&path, folder), time).await)?.flatten());
            }
            let (seen, is_guess) = self.seen(reader, (&path, old.as_ref(), row), own).await?;
            self.has_guessed |= is_guess;
            let path = String::from_iter(path.nfc());
            let mark = self.marks.entry(&path)?;
            let time = if own > seen || new.is_none() {
                own.max(seen)
            } else if mark.skips.take(own) {
                next_second(seen)
            } else {
                seen.saturating_add(1)
            };
            mark.skips.note(own);
            match old {
                Some(folder @ Link::Folder(_)) if is_known => mark.add_folder(seen, Some(folder)),
                // Nobody knows which paths were in it.
                _ if !is_known || path.is_empty() => mark.add_folder(seen, None),
                _ => {}
            }
            (mark.change, mark.gone) = (Some((version.number(), time, new)), seen);
            for at in way_to(&path) {
                let mark = self.marks.entry(at)?;
                mark.latest = mark.latest.max(time);
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }
}
