//! The versions of a name that a mirror knows.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sectionstore_protocol::Address;
use serde::{Deserialize, Serialize};

use super::refusal;
use crate::history::History;
use crate::{CollectionVersion, Error, Link, Reader, Unread};

/// No chunk has this address.
pub(super) const UNKNOWN: Address = Address([0; 32]);

/// What is known of a name's versions. It only grows.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Versions {
    pub read: BTreeMap<u64, Version>,
    pub unread: BTreeSet<u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Version {
    /// [`UNKNOWN`] if this has been read back from the mirror's list.
    pub record: Address,
    pub link: Link,
    /// Seconds since 1970, by the publisher's clock.
    pub time: u64,
}

impl Versions {
    pub fn top(name: &str, number: u64) -> String {
        format!("{name}@{number}")
    }

    /// These with all up to `newest`, and why some that are not taken down cannot be read. None if there is nothing to add.
    pub async fn extended(
        mut self,
        reader: &Reader,
        newest: &CollectionVersion,
    ) -> Result<Option<(Self, Vec<(u64, Error)>)>, Error> {
        let last = self.read.last_key_value().map(|(number, it)| (*number, it.clone()));
        let is_known =
            self.unread.is_empty() && last.as_ref().is_some_and(|(_, it)| it.record != UNKNOWN);
        if is_known && last.as_ref().is_some_and(|(_, it)| it.record == newest.address()) {
            return Ok(None);
        }
        let (head, mut known, mut above) = (newest.head(), HashMap::new(), 0);
        if let Some((number, _)) = last.as_ref().filter(|_| is_known) {
            known.extend(self.read.iter().map(|(number, it)| (it.record, *number)));
            above = *number;
        }
        let history = History::read_until(reader, &head, |it| known.get(it).copied()).await?;
        let is_whole = history.links.values().all(Result::is_ok);
        // A mirror is needed most when the network has lost versions, so it does not follow the network back.
        if let Some((number, own)) = &last {
            let is_undone = match (history.records.get(number), history.links.get(number)) {
                (None, _) => is_whole || *number > head.number,
                (Some(_), Some(Ok(link))) if own.record == UNKNOWN => *link != own.link,
                (Some(record), _) => ![*record, UNKNOWN].contains(&own.record),
            };
            if let Some(cause) = self.undone(newest.name().as_str()).filter(|_| is_undone) {
                return Err(cause);
            }
        }
        let is_taken_down = |cause: &Error| cause.unread() == Unread::TakenDown;
        let mut unread = Vec::<(u64, Error)>::new();
        for number in history.numbers(&head).take_while(|number| *number > above) {
            match history.links.get(&number).cloned() {
                Some(Ok(link)) => {
                    let (record, time) = (history.records[&number], history.times[&number]);
                    self.read.insert(number, Version { record, link, time });
                }
                Some(Err(cause)) if number == head.number => return Err(cause),
                _ if self.read.contains_key(&number) => {}
                Some(Err(cause)) => unread.push((number, cause)),
                None => {
                    let why = "only a later version that cannot be read leads to it";
                    let later = unread.last().map(|(_, cause)| cause.clone()).filter(is_taken_down);
                    unread.push((number, later.unwrap_or(refusal(newest.name().as_str(), why))));
                }
            }
        }
        self.unread = unread.iter().map(|(number, _)| *number).collect();
        unread.retain(|(_, cause)| !is_taken_down(cause));
        Ok(Some((self, unread)))
    }

    /// What to say if the network no longer leads to the last of these.
    pub fn undone(&self, name: &str) -> Option<Error> {
        let (number, Version { record, .. }) = self.read.last_key_value()?;
        let record = if *record == UNKNOWN { String::new() } else { format!(" {record}") };
        let why = format!(
            "the mirror has version {number}, which the network no longer leads to: have the \
             steward bring back its record{record}, or mirror into another folder"
        );
        Some(refusal(name, why))
    }
}
