//! A bucket as a read sees it: a version that a quorum has confirmed since the request came.

use std::convert::Infallible;
use std::sync::Arc;

use quick_cache::sync::Cache;
use sectionstore_client::{Attributes, CollectionVersion, Error, Link, Name};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::Store;
use super::object::{Key, Place, Record};
use super::refusal::{Answer, refuse};
use crate::deny::{Admitted, unless_withdrawn};
use crate::place::Location;

/// The names whose last round is remembered.
const NAMES: usize = 1024;
/// The earlier versions that one listing keeps at hand.
const EARLIER_VERSIONS: usize = 256;

/// When a round began, and what it has found.
type Round = (Instant, Result<Option<CollectionVersion>, Error>);

/// Lets all requests that wait for one name share the next round.
pub(super) struct Rounds(Cache<Name, Arc<Mutex<Option<Round>>>>);

impl Rounds {
    pub fn new() -> Self {
        Self(Cache::new(NAMES))
    }
}

pub(super) struct Snapshot<'a> {
    pub store: &'a Store,
    pub name: Name,
    /// None for a bucket that has not been written to.
    pub version: Option<CollectionVersion>,
    attributes: Attributes,
    earlier: std::sync::OnceLock<Cache<u64, Option<CollectionVersion>>>,
}

impl Store {
    pub(super) async fn snapshot(&self, bucket: &str) -> Answer<Snapshot<'_>> {
        let (name, asked) = (super::name(bucket)?, Instant::now());
        let Ok(last) =
            self.rounds.0.get_or_insert_with(&name, || Ok::<_, Infallible>(Arc::default()));
        let mut last = last.lock().await;
        let version = match &*last {
            Some((began, found)) if *began > asked => found.clone(),
            _ => last.insert((Instant::now(), self.shared.names.newest(&name).await)).1.clone(),
        }?;
        if version.is_none() && !self.is_granted(&name) {
            return Err(Error::NoSuchName(name).into());
        }
        let reader = unless_withdrawn(&self.reader, self.shared.deny.takedowns());
        let attributes = Attributes::of(&reader, version.as_ref());
        Ok(Snapshot { store: self, name, version, attributes, earlier: Default::default() })
    }
}

impl Snapshot<'_> {
    /// Fails if a line of the deny list has the name and covers `path`.
    pub fn check_name(&self, path: &str) -> Answer<()> {
        let number = self.version.as_ref().map(CollectionVersion::number);
        Ok(self.store.shared.deny.check_name(&self.name, number, path)?)
    }

    /// Follows `path`, unless it is denied or taken down.
    pub async fn admit(&self, path: &str) -> Answer<Admitted> {
        self.check_name(path)?;
        let version = self.version.as_ref().ok_or_else(|| Error::NoSuchPath(path.to_owned()))?;
        let place = Location { root: version.link().clone(), path: path.to_owned() };
        Ok(self.store.shared.deny.admit(Some(version), &place, &self.store.reader).await?)
    }

    pub async fn object(&self, text: &str) -> Answer<(Admitted, Record)> {
        let absent = || refuse!(NoSuchKey, "{} has no key {text:?}", self.name);
        let (Ok(key), Some(version)) = (Key::new(text), &self.version) else {
            return Err(absent());
        };
        let admitted = self.admit(&key.path).await?;
        let Place::Taken(link) = key.place(&admitted.reader, version.link()).await? else {
            return Err(absent());
        };
        Ok((admitted, self.record(&key.path, &link).await?.ok_or_else(absent)?))
    }

    /// None for a folder that is only on the way to other keys.
    pub async fn record(&self, path: &str, link: &Link) -> Answer<Option<Record>> {
        let record = Record::read(&self.attributes, path, link).await?;
        match &self.version {
            Some(version) if record.is_none() && link.entries() == 0 => {
                Ok(Some(Record::plain(link, self.since(version, path, link).await)))
            }
            _ => Ok(record),
        }
    }

    /// The time of a version that has brought `link` to `path`, by bisection. With the newest version's time,
    /// a sync would take an old file for one that is newer than its correction. A version that cannot be
    /// read counts as one without the file, so that old damage holds up no read.
    async fn since(&self, newest: &CollectionVersion, path: &str, link: &Link) -> u64 {
        let reader = unless_withdrawn(&self.store.reader, self.store.shared.deny.takedowns());
        let earlier = self.earlier.get_or_init(|| Cache::new(EARLIER_VERSIONS));
        let (mut without, mut with) = (0, newest.clone());
        // By binary digits, so that all files and all later listings ask for the same few versions.
        for digit in (0..=newest.number().ilog2()).rev() {
            let number = without | 1 << digit;
            if number >= with.number() {
                continue;
            }
            match earlier.get_or_insert_async(&number, reader.version_up_to(&with, number)).await {
                Ok(Some(it))
                    if reader.resolve(it.link(), path).await.is_ok_and(|at| at == *link) =>
                {
                    with = it
                }
                _ => without = number,
            }
        }
        with.time_ms()
    }
}
