//! The promises about names: one chain of versions, none lost, none announced before it is saved, and
//! none passed off as the newest when a later one was known.
//!
//! What each version holds is taken from the first `get` of it, and must follow from the version before
//! by a change that somebody has asked for.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::crypto::Statement;
use sectionstore_protocol::names::{StampedVersion, Version};
use sectionstore_protocol::{Address, Hash, Name, PublicKey, codec, history};
use serde::Serialize;

use super::facts::Facts;
use super::{Check, Verdict};
use crate::content;
use crate::record::names::{Change, Changed, End, Fetched, Files, Found};
use crate::record::{Event, Millis, Span};

/// How far a gateway's newest version may lag.
const LAG_MS: Millis = 5000;

#[derive(Serialize)]
struct Named<'a>(&'a Name, PublicKey);

impl Statement for Named<'_> {
    const PURPOSE: &'static str = "name";
}

#[derive(Serialize)]
struct Signed<'a>(&'a Name, u64, &'a [Address], &'a [u8], u64);

impl Statement for Signed<'_> {
    const PURPOSE: &'static str = "version";
}

/// All that is known of one name.
#[derive(Default)]
struct Collection<'a> {
    /// What the history has decided, in its order, each with the header of its entry.
    decided: Vec<(&'a history::Header, &'a StampedVersion)>,
    changes: Vec<&'a Changed>,
    fetches: Vec<&'a Fetched>,
    contents: BTreeMap<u64, Files>,
}

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let mut all = BTreeMap::<String, Collection>::new();
    let mut entries = Vec::from_iter(facts.entries.values());
    entries.sort_by_key(|entry| entry.header().generation);
    for entry in entries {
        let history::Change::Batch(batch) = &*entry.change else { continue };
        for stamped in &batch.versions {
            let collection = all.entry(stamped.version.name.to_string()).or_default();
            collection.decided.push((entry.header(), stamped));
        }
    }
    for event in facts.events {
        match event {
            Event::Changed(it) => all.entry(it.name.clone()).or_default().changes.push(it),
            Event::Fetched(it) => all.entry(it.name.clone()).or_default().fetches.push(it),
            _ => {}
        }
    }
    for (name, mut collection) in all {
        collection.contents.insert(0, Files::new());
        if is_register(&name) {
            verdict.count("registers: versions decided", collection.decided.len());
            collection.check_chain(facts, &mut |check, what| {
                verdict.violate(check, format!("{name}: {what}"))
            });
            continue;
        }
        for fetch in collection.fetches.iter().filter(|fetch| fetch.path.is_none()) {
            if let Found::Files { number, files } = &fetch.found {
                collection.contents.entry(*number).or_insert_with(|| files.clone());
            }
        }
        collection.count(verdict);
        let mut violate = |check, what| verdict.violate(check, format!("{name}: {what}"));
        collection.check_chain(facts, &mut violate);
        collection.check_changes(facts, &mut violate);
        for fetch in &collection.fetches {
            if let Some((check, what)) = collection.fault_of(facts, fetch) {
                let by =
                    fetch.path.as_ref().map_or("get".into(), |path| format!("the read of {path}"));
                violate(check, format!("{by} at {}: {what}", facts.clock(fetch.span.start)));
            }
        }
    }
}

/// Nobody asks for a register's versions, or reads them as a collection's.
fn is_register(name: &str) -> bool {
    let is_key = |it: &str| it.len() == 30 && it.bytes().all(|digit| digit.is_ascii_hexdigit());
    name.strip_prefix("register.").is_some_and(is_key)
}

impl Collection<'_> {
    fn check_chain(&self, facts: &Facts, violate: &mut impl FnMut(Check, String)) {
        let (network, mut previous) = (&facts.network, None);
        for ((header, StampedVersion { version, stamp }), place) in self.decided.iter().zip(1..) {
            let Version { name, number, earlier, link, time, publisher, grant, signature } =
                version;
            if *number != place || earlier.first().copied() != previous {
                violate(
                    Check::Versions,
                    format!("version {number} does not follow the one before"),
                );
            }
            previous = Some(content::hash(&codec::encode(version)));
            let address = Address(Hash::of("name address", &(network.id(), name)).0);
            let is_granted = match name
                .as_str()
                .strip_prefix("register.")
                .filter(|_| is_register(name.as_str()))
            {
                Some(digits) => {
                    Address(Hash::of("register", publisher).0).to_string().starts_with(digits)
                        && stamp.publisher == *publisher
                        && stamp.verify(network, content::hash(&codec::encode(version)))
                }
                None => network.verify(&stamp.issuer.key, &Named(name, *publisher), grant),
            };
            let is_signed = stamp.issuer.verify(network)
                && is_granted
                && network.verify(
                    publisher,
                    &Signed(name, *number, earlier, link, *time),
                    signature,
                );
            if !is_signed || !header.authority.prefix.covers(&address) {
                violate(
                    Check::Authority,
                    format!("version {number} is forged, or in the wrong section"),
                );
            }
            if !self.contents.contains_key(number) && !is_register(name.as_str()) {
                violate(Check::Survival, format!("version {number} was never read whole"));
            }
        }
    }

    fn check_changes(&self, facts: &Facts, violate: &mut impl FnMut(Check, String)) {
        let mut makers = BTreeSet::new();
        for changed in &self.changes {
            let name = format!("{:?} at {}", changed.change, facts.clock(changed.span.start));
            let (number, link, is_new) = match &changed.end {
                End::Printed { number, link, is_new } => (*number, link, *is_new),
                End::Refused(error) | End::Unknown(error) if changed.due => {
                    violate(Check::Recovery, format!("{name}: {error}"));
                    continue;
                }
                _ => continue,
            };
            let base = number.saturating_sub(is_new.into());
            if self.link_of(number).as_ref() != Some(link) || is_new && !makers.insert(number) {
                violate(Check::Versions, format!("{name}: its version {number} is LOST"));
            } else if base < self.known_before(changed.span.start.saturating_sub(facts.skew)) {
                violate(
                    Check::Currency,
                    format!("{name}: it has built on version {base}, a stale one"),
                );
            } else if self.leads(&changed.change, base, number) == Some(false) {
                violate(Check::Versions, format!("{name}: version {number} holds something else"));
            }
        }
        for number in (1..=self.decided.len() as u64).filter(|number| !makers.contains(number)) {
            let mut unknown = self.changes.iter().filter(|it| matches!(it.end, End::Unknown(_)));
            if !unknown
                .any(|changed| self.leads(&changed.change, number - 1, number) != Some(false))
            {
                violate(
                    Check::Versions,
                    format!("nobody has asked for what version {number} holds"),
                );
            }
        }
    }

    /// The link of a decided version, as a command prints it.
    fn link_of(&self, number: u64) -> Option<String> {
        /// Bytes that are encoded already.
        struct Encoded<'a>(&'a [u8]);

        impl Serialize for Encoded<'_> {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                use serde::ser::SerializeTuple;
                let mut tuple = serializer.serialize_tuple(self.0.len())?;
                self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
                tuple.end()
            }
        }

        let (_, stamped) = self.decided.get(number.checked_sub(1)? as usize)?;
        Some(codec::to_word("link", &Encoded(&stamped.version.link)))
    }

    /// Whether `change` makes version `to` of version `from`. None if one that it takes was never read.
    fn leads(&self, change: &Change, from: u64, to: u64) -> Option<bool> {
        let mut files = self.contents.get(&from)?.clone();
        match change {
            Change::Put { path, files: new } => {
                take(&mut files, path);
                files.extend(under(path, new.clone()));
            }
            Change::Remove { path } => drop(take(&mut files, path)),
            Change::Move { from, to } => {
                let moved = take(&mut files, from);
                let is_folder = !take(&mut files.clone(), to).is_empty();
                files.extend(under(
                    &if is_folder { format!("{to}/{from}") } else { to.clone() },
                    moved,
                ));
            }
            Change::Restore { number } => files.clone_from(self.contents.get(number)?),
        }
        Some(files == *self.contents.get(&to)?)
    }

    /// The latest version that anybody had been told of before `time`.
    fn known_before(&self, time: Millis) -> u64 {
        let printed = self.changes.iter().filter_map(|changed| match changed.end {
            End::Printed { number, .. } => Some((changed.span, number)),
            _ => None,
        });
        let read = self.fetches.iter().filter_map(|fetch| Some((fetch.span, number_of(fetch)?)));
        latest(printed.chain(read), time)
    }

    fn fault_of(&self, facts: &Facts, fetch: &Fetched) -> Option<(Check, String)> {
        let start = fetch.span.start.saturating_sub(facts.skew);
        // A gateway may lag, but not behind itself.
        let by_gateway = self.fetches.iter().filter(|other| other.path.is_some());
        let own =
            latest(by_gateway.filter_map(|other| Some((other.span, number_of(other)?))), start);
        let known = match fetch.path {
            Some(_) => self.known_before(start.saturating_sub(LAG_MS)).max(own),
            None => self.known_before(start),
        };
        let stale = |number, least| {
            let is_stale = fetch.number.is_none() && number < least;
            is_stale.then(|| (Check::Currency, format!("it gave version {number} after {least}")))
        };
        match &fetch.found {
            Found::Error(error) => fetch.due.then(|| (Check::Survival, error.clone())),
            Found::Redirect { number } | Found::Files { number, .. }
                if self.link_of(*number).is_none()
                    || fetch.number.is_some_and(|n| n != *number) =>
            {
                Some((Check::Versions, format!("version {number} is not decided, or not the one")))
            }
            Found::Redirect { number } => stale(*number, own),
            Found::Files { number, files } => {
                let mut expected = self.contents.get(number)?.clone();
                expected.retain(|path, _| fetch.path.as_ref().is_none_or(|asked| asked == path));
                let wrong =
                    (expected != *files).then(|| format!("wrong bytes for version {number}"));
                wrong.map(|what| (Check::Bytes, what)).or(stale(*number, known))
            }
            Found::NotFound => {
                let lacks = |number: u64| match (&fetch.path, self.contents.get(&number)) {
                    (Some(path), Some(files)) => !files.contains_key(path),
                    (Some(_), None) => true,
                    (None, _) => number == 0,
                };
                let may_be = match fetch.number {
                    Some(number) => number > known || lacks(number),
                    None => (known..=self.decided.len() as u64).any(lacks),
                };
                (!may_be).then(|| (Check::Denial, format!("not found, with version {known} known")))
            }
        }
    }

    fn count(&self, verdict: &mut Verdict) {
        verdict.count("names: versions decided", self.decided.len());
        let terms = self.decided.chunk_by(|a, b| a.0.authority.prefix == b.0.authority.prefix);
        verdict.count("names: moves to another section", terms.count().saturating_sub(1));
        for Changed { end, races_lost, .. } in &self.changes {
            verdict.count("names: races lost", *races_lost);
            let end = match end {
                End::Printed { is_new: true, .. } => "published".into(),
                End::Printed { .. } => "nothing to change".into(),
                End::Refused(_) => "refused".into(),
                End::Unknown(error) => format!("error: {error:.40}"),
            };
            verdict.count(format!("names: changes: {end}"), 1);
        }
        for Fetched { path, found, .. } in &self.fetches {
            let found = match found {
                Found::Files { .. } => "bytes".into(),
                Found::Redirect { .. } => "redirected".into(),
                Found::NotFound => "not found".into(),
                Found::Error(error) => format!("error: {error:.40}"),
            };
            let by = if path.is_some() { "the gateway" } else { "get" };
            verdict.count(format!("names: reads by {by}: {found}"), 1);
        }
    }
}

fn number_of(fetch: &Fetched) -> Option<u64> {
    match fetch.found {
        Found::Files { number, .. } | Found::Redirect { number } => Some(number),
        Found::NotFound | Found::Error(_) => None,
    }
}

/// The greatest number among those that were given before `time`.
fn latest(given: impl Iterator<Item = (Span, u64)>, time: Millis) -> u64 {
    given.filter(|(span, _)| span.end < time).map(|(_, number)| number).max().unwrap_or(0)
}

/// Takes a folder out, and gives its files with paths that start within it.
fn take(files: &mut Files, folder: &str) -> Files {
    let start = format!("{folder}/");
    let within = files.extract_if(.., |path, _| path.starts_with(&start));
    within.map(|(path, hash)| (path[start.len()..].to_owned(), hash)).collect()
}

fn under(folder: &str, files: Files) -> impl Iterator<Item = (String, Address)> {
    files.into_iter().map(move |(path, hash)| (format!("{folder}/{path}"), hash))
}
