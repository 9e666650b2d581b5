//! Reading all of a name's versions, past those that cannot be read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use sectionstore_protocol::names::{Head, NO_VERSION, STRIDE};
use sectionstore_protocol::{Address, PublicKey};

use crate::reader::walk;
use crate::{Error, Flaw, Link, Reader};

/// A name's versions by their numbers, as far as the records that can be read lead. A multiple of [`STRIDE`]
/// stands for a skip. Its record is the one before the skip, or one after it if the name had none before.
#[derive(Default)]
pub(crate) struct History {
    pub records: BTreeMap<u64, Address>,
    pub links: BTreeMap<u64, Result<Link, Error>>,
    /// Of the versions that have any.
    pub attributes: BTreeMap<u64, Link>,
    pub publishers: BTreeSet<PublicKey>,
    /// Seconds since 1970, by the publishers' clocks.
    pub times: BTreeMap<u64, u64>,
}

impl History {
    /// Reads the records from `head` back to the first, or to `known`.
    pub async fn read(reader: &Reader, head: &Head, known: Option<&Head>) -> Result<Self, Error> {
        let number_of =
            |record: &Address| known.filter(|it| it.record == *record).map(|it| it.number);
        Self::read_until(reader, head, number_of).await
    }

    /// The same, but it reads no record for which `known` gives a number.
    pub async fn read_until(
        reader: &Reader,
        head: &Head,
        known: impl Fn(&Address) -> Option<u64>,
    ) -> Result<Self, Error> {
        let records = BTreeMap::from([(head.number, head.record)]);
        let history = Mutex::new(Self { records, ..Self::default() });
        let read = async |(number, record): (u64, Address)| {
            if let Some(known) = known(&record) {
                let mut history = history.lock().expect("nothing panics under it");
                history.records.insert(known, record);
                return Ok(Vec::new());
            }
            let version = reader.version(record).await;
            let Self { records, links, attributes, publishers, times } =
                &mut *history.lock().expect("nothing panics under it");
            let version = match version {
                Ok(version) => {
                    publishers.insert(version.publisher());
                    version.record
                }
                Err(Error::Closed) => return Err(Error::Closed),
                Err(cause) => {
                    links.insert(number, Err(cause));
                    return Ok(Vec::new());
                }
            };
            let number = if number.is_multiple_of(STRIDE) { version.number } else { number };
            records.insert(number, record);
            times.insert(number, Duration::from_nanos(version.time).as_secs());
            // A link that this release cannot read may be a later one's.
            let (link, tree) = crate::versions::unpack_links(&version.link).unzip();
            links.insert(number, link.ok_or(Error::Flawed(record, Flaw::Version)));
            attributes.extend(tree.flatten().map(|tree| (number, tree)));
            let is_new = |&(number, at): &(u64, Address)| {
                let is_first = at == NO_VERSION;
                records.insert(number, if is_first { record } else { at }).is_none() && !is_first
            };
            Ok(version.pointers().filter(is_new).collect())
        };
        walk(vec![(head.number, head.record)], read).await?;
        Ok(history.into_inner().expect("nothing panics under it"))
    }

    /// The numbers from `head` down, whether or not they have been read, without those that were skipped.
    pub fn numbers(&self, head: &Head) -> impl Iterator<Item = u64> {
        let before = |number: &u64| match number % STRIDE {
            0 => self.records.range(..number).next_back().map(|(before, _)| *before),
            _ => Some(number - 1),
        };
        let is_crossed = |number: &u64| {
            number.is_multiple_of(STRIDE)
                && self.records.contains_key(number)
                && !self.links.contains_key(number)
        };
        std::iter::successors(Some(head.number), before).filter(move |number| !is_crossed(number))
    }
}
