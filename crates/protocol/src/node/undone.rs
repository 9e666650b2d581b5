//! Brings back the versions that a re-founding has undone.
//!
//! A re-founding starts from the last state that the staff could reach. If the old elders were only cut
//! off, they may have decided later versions, and acknowledged them. The nodes that were with them
//! still have those entries on disk, and a version needs no key to be published again.
//!
//! So a node that passes a re-founding notes the head that it abandons, and the names that stood
//! otherwise there, in the same write as the new head. It reads the entries behind that head, and sends the elders
//! each version that its name now lacks, one after another. A version that is older than its entries it
//! fetches from the holders of its record, to which the later versions point. It forgets the head once none
//! is left. A name that a split has given to another section it follows by lookups, as no node there may know of it.
//!
//! If a name has moved on meanwhile, it has skipped their numbers, and the node can only tell its owner. It follows
//! the records back to see whether others have brought the versions back first. It also tells of a version
//! that stays out, as one does whose grant is revoked, or that follows a record which no node has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::outside::Event;
use crate::disk::{Abandoned, DiskOp, DiskResult, Done, Record};
use crate::history::{Change, Section};
use crate::io::{CallId, CallResult, Context, DiskId, Part, back_off};
use crate::names::{Head, Name, StampedVersion};
use crate::wire::{Reply, Request, Response, custody};
use crate::{Address, Hash, PublicKey, Time, codec};

const PAGE_BYTES: usize = 128 * 1024;
/// The first and the longest pause while no version is taken. One whose grant is revoked never is.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));
/// After so many rounds in vain, which take four minutes, the owner hears of the versions that are not back.
const TELL_AFTER_TRIES: u32 = 8;
/// All nodes that have come back do this at once, so each sends only so many, and to one elder.
const NAMES_AT_ONCE: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct UndoneVersions {
    /// As on the node's disk.
    abandoned: Abandoned,
    /// The entries behind its heads that are still to be read, and those that have been.
    unread: Vec<Hash>,
    read: BTreeSet<Hash>,
    reading: Option<DiskId>,
    /// By name and number. They are no more than the archive holds, and a few that lead to older ones.
    versions: BTreeMap<Name, BTreeMap<u64, StampedVersion>>,
    /// For a name that is past its undone version: the lowest number, not below that one's, to which its
    /// present history has been followed back, and the record there.
    traced: BTreeMap<Name, (u64, Address)>,
    /// The sections, as last looked up, of those names that are not in the node's own.
    elsewhere: BTreeMap<Name, Section>,
    calls: BTreeMap<CallId, PublicKey>,
    /// The records and names whose sections are to be looked up, those for which that is under way, and those asked for.
    to_locate: Vec<Address>,
    locating: BTreeSet<Address>,
    fetches: BTreeMap<CallId, Address>,
    due: Option<Time>,
    /// The rounds since a version was last taken, and in all.
    tries: u32,
    turn: usize,
}

impl UndoneVersions {
    pub fn new(now: Time, abandoned: Abandoned) -> Self {
        let mut undone = Self { abandoned, ..Self::default() };
        undone.begin(now);
        undone
    }

    fn begin(&mut self, now: Time) {
        (self.unread, self.read) = (Vec::from_iter(self.abandoned.heads.clone()), BTreeSet::new());
        (self.due, self.tries) = ((!self.unread.is_empty()).then_some(now), 0);
        for name in self.abandoned.names.keys() {
            self.versions.entry(name.clone()).or_default();
        }
    }

    /// The record that goes with a new head, if a re-founding lies between that and `before`.
    pub fn abandon(&mut self, now: Time, [before, head]: [&Section; 2]) -> Option<Record> {
        if head.refounding_number() <= before.refounding_number() || before.names.is_empty() {
            return None;
        }
        self.abandoned.heads.insert(before.head());
        (self.elsewhere, self.traced) = Default::default();
        for (name, newest) in &before.names {
            let is_later = |noted: &Head| noted.number <= newest.number;
            if head.names.get(name) != Some(newest)
                && self.abandoned.names.get(name).is_none_or(is_later)
            {
                self.abandoned.names.insert(name.clone(), *newest);
            }
        }
        self.begin(now);
        Some(Record::Abandoned(self.abandoned.clone()))
    }

    /// Drops the versions that the section has, and gives news of those that it can no longer take.
    pub fn handle_section(&mut self, cx: &mut Context) -> Vec<Event> {
        if self.abandoned.heads.is_empty() || self.reading.is_some() || !self.unread.is_empty() {
            return Vec::new();
        }
        let (mut lost, mut has_moved) = (Vec::new(), false);
        self.versions.retain(|name, versions| {
            let Some(newest) = newest(&self.abandoned, name, versions) else { return false };
            let Some(section) = section_of(cx, &self.elsewhere, name) else { return true };
            if let Some(head) = section.names.get(name).filter(|head| head.number > newest.number) {
                let traced = self.traced.entry(name.clone());
                let (number, record) = *traced.or_insert((head.number, head.record));
                if number <= newest.number && record != newest.record {
                    lost.push(Event::VersionLost(name.clone(), newest));
                }
                return number > newest.number;
            }
            self.traced.remove(name);
            if let Some(head) = section.names.get(name) {
                let at = |number| versions.get(&number).map(|stamped| &stamped.version);
                if at(head.number).is_some_and(|same| same.address() != head.record)
                    || at(head.number + 1).is_some_and(|next| !next.follows(Some(head)))
                    || newest.number == head.number && newest != *head
                {
                    lost.push(Event::VersionLost(name.clone(), newest));
                    return false;
                }
                has_moved |= versions.extract_if(..=head.number, |_, _| true).count() > 0;
            }
            next_number(section, name) <= newest.number
        });
        self.elsewhere.retain(|name, _| self.versions.contains_key(name));
        self.traced.retain(|name, _| self.versions.contains_key(name));
        if self.versions.is_empty() {
            (self.abandoned, self.read, self.due) = Default::default();
            cx.out.disk(DiskOp::Append(vec![Record::Abandoned(Abandoned::default())]));
        } else if has_moved {
            (self.due, self.tries) = (Some(cx.now), 0);
        }
        lost
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.due.filter(|_| self.reading.is_none())
    }

    /// Reads on, or sends the next version of some names to the elder whose turn it is. Gives news of
    /// the versions that have long been sent or sought in vain.
    pub fn handle_timeout(&mut self, cx: &mut Context) -> Vec<Event> {
        if let Some(last) = self.unread.pop() {
            self.reading = Some(cx.out.disk(DiskOp::ReadEntries { last, max_bytes: PAGE_BYTES }));
            return Vec::new();
        }
        self.due = Some(cx.now + back_off(PAUSES, self.tries));
        (self.tries, self.turn) = (self.tries.saturating_add(1), self.turn + 1);
        let mut names = Vec::from_iter(self.versions.keys().cloned());
        let first = (self.turn * NAMES_AT_ONCE).checked_rem(names.len()).unwrap_or(0);
        names.rotate_left(first);
        self.locating.clear();
        for name in names.iter().take(NAMES_AT_ONCE) {
            let address = name.address(cx.network);
            if !cx.section.prefix().covers(&address) {
                self.to_locate.push(address);
            }
            let Some(section) = section_of(cx, &self.elsewhere, name) else { continue };
            let seated = section.authority.seats.iter().map(|seat| seat.key);
            let others = seated.filter(|key| *key != cx.key.public());
            let elder = others.cycle().nth(usize::from(cx.address.0[31]) + self.turn % 256);
            match (next_version(section, name, &self.versions[name]), elder) {
                (Some(next), Some(elder)) => {
                    let request = match section.is_closed(cx.network, &next.version) {
                        true => Request::BringBack(next.clone().into()),
                        false => Request::Publish(next.clone().into()),
                    };
                    self.calls.insert(cx.call(Part::Undone, elder, request, TIMEOUT), elder);
                }
                _ => self.to_locate.extend(self.missing(cx, name)),
            }
        }
        if self.tries != TELL_AFTER_TRIES + 1 {
            return Vec::new();
        }
        let held_up = |(name, versions): (&Name, _)| {
            Some(Event::VersionHeldUp(name.clone(), newest(&self.abandoned, name, versions)?))
        };
        self.versions.iter().filter_map(held_up).collect()
    }

    /// The record to fetch in order to get nearer to the version that `name` needs next, unless that is at hand.
    /// If the name is past its undone version, it is the one that leads further back.
    fn missing(&self, cx: &Context, name: &Name) -> Option<Address> {
        if let Some((_, record)) = self.traced.get(name) {
            return Some(*record);
        }
        let (section, versions) =
            (section_of(cx, &self.elsewhere, name)?, self.versions.get(name)?);
        let next = next_number(section, name);
        match versions.range(next..).next() {
            _ if next_version(section, name, versions).is_some() => None,
            Some((_, later)) => later.version.towards(next).map(|(_, record)| record),
            None => self.abandoned.names.get(name).map(|newest| newest.record),
        }
    }

    /// An address whose section the node should look up, and give to [`Self::handle_located`].
    pub fn poll_lookup(&mut self) -> Option<Address> {
        let record = self.to_locate.pop()?;
        self.locating.insert(record);
        Some(record)
    }

    /// Takes the section of a name, or asks the holders for a record that is wanted. That is a kilobyte at most.
    pub fn handle_located(
        &mut self,
        cx: &mut Context,
        address: Address,
        section: Option<&Section>,
    ) -> Vec<Event> {
        let Some(section) = section.filter(|_| self.locating.remove(&address)) else {
            return Vec::new();
        };
        if let Some(name) = self.versions.keys().find(|name| name.address(cx.network) == address) {
            self.elsewhere.insert(name.clone(), section.clone());
            return self.handle_section(cx);
        }
        let own = cx.key.public();
        for (_, holder) in section.holders(&address).into_iter().filter(|(_, key)| *key != own) {
            let fetch = custody::Request::Fetch { address, need: custody::Need::Spare };
            self.fetches.insert(cx.call(Part::Undone, holder, fetch.into(), TIMEOUT), address);
        }
        Vec::new()
    }

    /// Takes a holder's answer. If none has the record, a later round asks again.
    pub fn handle_record(
        &mut self,
        cx: &mut Context,
        id: CallId,
        result: CallResult,
    ) -> Vec<Event> {
        let Some(stamped) = self.fetches.remove(&id).and_then(|record| {
            let Reply { response: Response::Custody(custody::Response::Chunk(chunk)), .. } =
                result.ok()?
            else {
                return None;
            };
            let stamped =
                StampedVersion { version: codec::decode(&chunk.bytes).ok()?, stamp: chunk.stamp };
            let is_wanted = self.missing(cx, &stamped.version.name) == Some(record);
            (is_wanted && stamped.version.address() == record && stamped.verify(cx.network))
                .then_some(stamped)
        }) else {
            return Vec::new();
        };
        let name = &stamped.version.name;
        if let Some(traced) = self.traced.get_mut(name) {
            let undone = newest(&self.abandoned, name, &self.versions[name]);
            let earlier = undone.and_then(|undone| stamped.version.towards(undone.number));
            // Only captured elders can have taken a record that leads nowhere. It ends the search.
            *traced = earlier.unwrap_or((0, traced.1));
        } else if section_of(cx, &self.elsewhere, name)
            .is_some_and(|section| stamped.version.number < next_number(section, name))
        {
            // The undone versions skip from one that is no longer the newest.
            let undone = newest(&self.abandoned, name, &self.versions[name]);
            self.versions.remove(name);
            let lost = undone.map(|undone| Event::VersionLost(name.clone(), undone));
            return lost.into_iter().chain(self.handle_section(cx)).collect();
        } else {
            self.keep(cx, &stamped);
        }
        (self.due, self.tries) = (self.due.min(Some(cx.now + PAUSES.0)), 0);
        let lost = self.handle_section(cx);
        self.to_locate.extend(self.missing(cx, name));
        lost
    }

    /// Whom `id` has sent a version, if it is such a call.
    pub fn end_call(&mut self, id: CallId) -> Option<PublicKey> {
        self.calls.remove(&id)
    }

    pub fn awaits_disk(&self, id: DiskId) -> bool {
        self.reading == Some(id)
    }

    /// Takes a page of abandoned entries. What cannot be read is left to the other nodes.
    pub fn handle_disk(&mut self, cx: &mut Context, result: DiskResult) -> Vec<Event> {
        self.reading = None;
        let page = if let Ok(Done::Entries(page)) = result { page } else { Vec::new() };
        let mut parent = None;
        for entry in page {
            // The two sides of a merge lead back to the same entries.
            parent = self.read.insert(entry.header().hash()).then_some(entry.header().parent);
            match &*entry.change {
                _ if parent.is_none() => break,
                Change::Batch(batch) => batch.versions.iter().for_each(|it| self.keep(cx, it)),
                Change::CommitMerge { sealed, .. } => self.unread.push(sealed.head()),
                _ => {}
            }
        }
        self.unread.extend(parent);
        self.handle_section(cx)
    }

    fn keep(&mut self, cx: &Context, stamped: &StampedVersion) {
        let (name, number) = (&stamped.version.name, stamped.version.number);
        if cx.section.names.get(name).is_none_or(|head| head.number <= number) {
            let versions = self.versions.entry(name.clone()).or_default();
            versions.entry(number).or_insert_with(|| stamped.clone());
        }
    }
}

/// The last version of `name` in the abandoned histories.
fn newest(
    abandoned: &Abandoned,
    name: &Name,
    versions: &BTreeMap<u64, StampedVersion>,
) -> Option<Head> {
    let last = versions.values().next_back().map(|last| last.version.head());
    last.into_iter().chain(abandoned.names.get(name).copied()).max_by_key(|head| head.number)
}

/// The section that has `name`, if it is known.
fn section_of<'a>(
    cx: &Context<'a>,
    elsewhere: &'a BTreeMap<Name, Section>,
    name: &Name,
) -> Option<&'a Section> {
    let is_own = cx.section.prefix().covers(&name.address(cx.network));
    if is_own { Some(cx.section) } else { elsewhere.get(name) }
}

/// The one among `versions` that `section` can take now.
fn next_version<'a>(
    section: &Section,
    name: &Name,
    versions: &'a BTreeMap<u64, StampedVersion>,
) -> Option<&'a StampedVersion> {
    let head = section.names.get(name);
    let (_, next) = versions.range(next_number(section, name)..).next()?;
    (next.version.follows(head) || next.version.skips_from(head)).then_some(next)
}

fn next_number(section: &Section, name: &Name) -> u64 {
    section.names.get(name).map_or(1, |head| head.number + 1)
}
