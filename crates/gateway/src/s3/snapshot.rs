//! A bucket as a read sees it: a version that a quorum has confirmed since the request came.

use std::sync::Arc;

use sectionstore_client::{Attributes, CollectionVersion, Error, Link, Name, Reader, Reference};
use tokio::sync::OnceCell;

use super::Store;
use super::dates::Dates;
use super::object::{Key, Place, Record};
use super::refusal::{Answer, refuse};
use crate::deny::{Admitted, unless_withdrawn};
use crate::place::Location;
use crate::problem::Problem;

pub(super) struct Snapshot<'a> {
    pub store: &'a Store,
    pub name: Name,
    /// None for a bucket that has not been written to.
    pub version: Option<CollectionVersion>,
    attributes: Attributes,
    /// For what is no record: attributes and earlier versions.
    reader: Reader,
    dates: OnceCell<Arc<Dates>>,
}

impl Store {
    pub(super) async fn snapshot(&self, bucket: &str) -> Answer<Snapshot<'_>> {
        let name = super::name(bucket)?;
        let version = self.shared.names.newest_shared(&name).await?;
        if version.is_none() && !self.is_granted(&name) {
            return Err(Error::NoSuchName(name).into());
        }
        let reader = unless_withdrawn(&self.reader, self.shared.deny.current_takedowns().await?);
        let attributes = Attributes::of(&reader, version.as_ref());
        Ok(Snapshot { store: self, name, version, attributes, reader, dates: OnceCell::new() })
    }
}

impl Snapshot<'_> {
    /// Follows `path`, unless it is denied or taken down.
    pub async fn admit(&self, path: &str) -> Answer<Admitted> {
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

    /// Fails if a later part of `link` at `path` could be joined to a file that was there lately.
    pub async fn ensure_not_replaced(&self, path: &str, link: &Link) -> Answer<()> {
        let Some(version) = &self.version else { return Ok(()) };
        if Box::pin(self.store.shared.replacements.has_any(&self.reader, version, (path, link)))
            .await?
        {
            let numbered = Reference::new(version.root(), path).url();
            return Err(refuse!(PreconditionFailed, "{}", Problem::Replaced(numbered)));
        }
        Ok(())
    }

    /// None for a folder that is only on the way to other keys.
    pub async fn record(&self, path: &str, link: &Link) -> Answer<Option<Record>> {
        let record = Record::read(&self.attributes, path, link).await?;
        let (row, version) = (record.as_ref().map(|it| it.time), self.version.as_ref());
        let Some(record) = record.or_else(|| Record::plain(link)) else { return Ok(None) };
        let Store { calendar, reader, .. } = self.store;
        let dates = self.dates.get_or_try_init(|| calendar.at(reader, version)).await?;
        let time = dates.of(&self.reader, path, link, row).await?;
        let Some(time) = time.or(version.map(CollectionVersion::time_ms)) else { return Ok(None) };
        Ok(Some(Record { time, shares_its_second: dates.is_shared(path, time)?, ..record }))
    }
}
