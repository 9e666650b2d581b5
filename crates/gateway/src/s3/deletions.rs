//! What S3 has deleted while a write was on its way.
//!
//! An object is dated by the start of its write, but must be later than any that its key has had since. So each
//! version that deletes has a row that leads to the version before it. That row names no key: only the earlier
//! version's pages do, and those can be taken down.

use sectionstore_client::{Attributes, DroppedRows, Error, Reader};
use sectionstore_protocol::{Address, codec};
use serde::{Deserialize, Serialize};

use super::compare::for_good;
use super::dates::{Dates, next_second};
use super::object::Record;

/// This is a stored format: see `docs/rescue.md`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Deletions {
    /// The latest time of any object that has been deleted so far.
    latest: u64,
    /// The version before the last that has deleted any.
    before: Address,
}

async fn read(attributes: &Attributes) -> Result<Option<Deletions>, Error> {
    Ok(attributes.get("", &Attributes::NO_FILE).await?.and_then(|row| codec::decode(&row).ok()))
}

/// Notes that an object with this `time` is deleted from the version `before`.
pub(super) async fn note(
    attributes: &mut Attributes,
    before: Address,
    time: u64,
) -> Result<(), Error> {
    let latest = read(attributes).await?.map_or(time, |earlier| earlier.latest.max(time));
    attributes.set("", &Attributes::NO_FILE, Some(&codec::encode(&Deletions { latest, before })));
    Ok(())
}

/// A search for the deleted objects of one key, among those that may be younger than a write.
#[derive(Clone)]
pub(super) struct Search {
    /// When that write began.
    began: u64,
    /// The rows that it has started from, so that a later start ends there.
    starts: Vec<Deletions>,
    /// The rows that it has yet to follow.
    left: Vec<Deletions>,
    found: u64,
    /// Whether a version could not be looked into, and so counts as having had the key.
    pub is_in_doubt: bool,
}

impl Search {
    pub fn new(began: u64) -> Self {
        Self { began, starts: Vec::new(), left: Vec::new(), found: 0, is_in_doubt: false }
    }

    /// Takes in the deletions up to the version with these `attributes`.
    pub async fn start_at(&mut self, attributes: &Attributes) -> Result<(), Error> {
        read(attributes).await.map(|row| self.start(row))
    }

    /// Takes in those that a `restore` has hidden, by bringing an earlier row back.
    pub fn start_among(&mut self, dropped: &DroppedRows) {
        for row in dropped.get("", &Attributes::NO_FILE) {
            self.start(codec::decode(&row).ok());
        }
    }

    fn start(&mut self, row: Option<Deletions>) {
        if let Some(row) = row.filter(|it| self.is_new(it)) {
            self.starts.push(row);
            self.left.push(row);
        }
    }

    fn is_new(&self, row: &Deletions) -> bool {
        next_second(row.latest) > self.began && !self.starts.contains(row)
    }

    /// Whether any deleted object may be younger than the write.
    pub fn has_begun(&self) -> bool {
        !self.starts.is_empty()
    }

    pub fn has_ended(&self) -> bool {
        self.left.iter().all(|it| it.latest <= self.found)
    }

    /// A time that no deleted object of the key has passed, or 0 if all had a second before the write's.
    pub fn latest(&self) -> u64 {
        self.left.iter().map(|it| it.latest).fold(self.found, u64::max)
    }

    /// Looks for `path` in so many more `versions`. Without `dates`, what it finds counts as the youngest of the deleted.
    pub async fn go_on(
        &mut self,
        (reader, dates): (&Reader, Option<&Dates>),
        path: &str,
        versions: usize,
    ) -> Result<(), Error> {
        for _ in 0..versions {
            self.left.sort_unstable();
            self.left.dedup();
            let Some(&last) = self.left.last().filter(|it| it.latest > self.found) else { break };
            let look = async {
                let version = reader.version(last.before).await?;
                let attributes = Attributes::of(reader, Some(&version));
                let time = match (reader.resolve(version.link(), path).await, dates) {
                    (Err(Error::NoSuchPath(_)), _) => return Ok((0, read(&attributes).await?)),
                    (Ok(link), Some(dates))
                        if link.entries() == 0 && dates.remember(path, version.number())? =>
                    {
                        let row = Record::read(&attributes, path, &link).await?.map(|it| it.time);
                        dates.of(reader, path, &link, row).await?
                    }
                    (found, _) => found.map(|_| None)?,
                };
                Ok((time.map_or(last.latest, |time| time.min(last.latest)), None))
            };
            let looked = for_good(look.await)?;
            self.is_in_doubt |= looked.is_none();
            let (time, earlier) = looked.unwrap_or((last.latest, None));
            self.found = self.found.max(time);
            self.left.pop();
            self.left.extend(earlier.filter(|it| self.is_new(it)));
        }
        Ok(())
    }
}
