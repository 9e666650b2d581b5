//! Brings back the versions that a re-founding has undone.
//!
//! A re-founding starts from the last state that the staff could reach. If the old elders were only cut
//! off, they may have decided later versions, and acknowledged them. The nodes that were with them
//! still have those entries on disk, and a version needs no key to be published again.
//!
//! So a node that passes a re-founding notes the head that it abandons, in the same write as the new
//! one. It reads the entries behind that head, and sends the elders each version that its name now
//! lacks, one after another. It forgets the head once none is left. If a name has moved on meanwhile,
//! two versions have one number, and the node can only tell its owner.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::outside::Event;
use crate::disk::{DiskOp, DiskResult, Done, Record};
use crate::history::{Change, Section};
use crate::io::{CallId, Context, DiskId, back_off};
use crate::names::{Name, StampedVersion};
use crate::wire::Request;
use crate::{Hash, PublicKey, Time};

const PAGE_BYTES: usize = 128 * 1024;
/// The first and the longest pause while no version is taken. One whose grant is revoked never is.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));
/// All nodes that have come back do this at once, so each sends only so many, and to one elder.
const NAMES_AT_ONCE: usize = 16;
const PUBLISH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct UndoneVersions {
    /// The heads that the node has abandoned, as on its disk.
    heads: BTreeSet<Hash>,
    /// The entries behind them that are still to be read, and those that have been.
    unread: Vec<Hash>,
    read: BTreeSet<Hash>,
    reading: Option<DiskId>,
    /// By name and number. They are no more than the archive holds.
    versions: BTreeMap<Name, BTreeMap<u64, StampedVersion>>,
    calls: BTreeMap<CallId, PublicKey>,
    due: Option<Time>,
    /// The rounds since a version was last taken, and in all.
    tries: u32,
    turn: usize,
}

impl UndoneVersions {
    pub fn new(now: Time, heads: BTreeSet<Hash>) -> Self {
        let due = (!heads.is_empty()).then_some(now);
        Self { unread: heads.iter().copied().collect(), heads, due, ..Self::default() }
    }

    /// The record that goes with a new head, if a re-founding lies between that and `before`.
    pub fn abandon(&mut self, now: Time, [before, head]: [&Section; 2]) -> Option<Record> {
        (head.refounding_number() > before.refounding_number() && !before.names.is_empty()).then(
            || {
                self.heads.insert(before.head());
                (self.unread, self.read) = (Vec::from_iter(self.heads.clone()), BTreeSet::new());
                self.due = Some(now);
                Record::Abandoned(self.heads.clone())
            },
        )
    }

    /// Drops the versions that the section has, and gives news of those that it can no longer take.
    pub fn handle_section(&mut self, cx: &mut Context) -> Vec<Event> {
        if self.heads.is_empty() || self.reading.is_some() || !self.unread.is_empty() {
            return Vec::new();
        }
        let (mut lost, mut has_moved) = (Vec::new(), false);
        self.versions.retain(|name, versions| {
            if let Some(head) = cx.section.names.get(name) {
                let at = |number| versions.get(&number).map(|stamped| &stamped.version);
                if at(head.number).is_some_and(|same| same.address() != head.record)
                    || at(head.number + 1).is_some_and(|next| !next.follows(Some(head)))
                {
                    lost.extend(versions.pop_last().map(|(_, newest)| newest.version));
                    return false;
                }
                has_moved |= versions.extract_if(..=head.number, |_, _| true).count() > 0;
            }
            // After a split, the nodes of the other child see to its names.
            !versions.is_empty() && cx.section.prefix().covers(&name.address(cx.network))
        });
        if self.versions.is_empty() {
            (self.heads, self.read, self.due) = Default::default();
            cx.out.disk(DiskOp::Append(vec![Record::Abandoned(BTreeSet::new())]));
        } else if has_moved {
            (self.due, self.tries) = (Some(cx.now), 0);
        }
        lost.into_iter().map(|version| Event::VersionLost(version.into())).collect()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.due.filter(|_| self.reading.is_none())
    }

    /// Reads on, or sends the next version of some names to the elder whose turn it is.
    pub fn handle_timeout(&mut self, cx: &mut Context) {
        if let Some(last) = self.unread.pop() {
            self.reading = Some(cx.out.disk(DiskOp::ReadEntries { last, max_bytes: PAGE_BYTES }));
            return;
        }
        self.due = Some(cx.now + back_off(PAUSES, self.tries));
        (self.tries, self.turn) = (self.tries.saturating_add(1), self.turn + 1);
        let others = cx.section.authority.seats.iter().filter(|seat| seat.key != cx.key.public());
        let Some(elder) = others.cycle().nth(usize::from(cx.address.0[31]) + self.turn % 256)
        else {
            return;
        };
        // If this node lacks an entry, the versions after it wait until another has filled the gap.
        let next = self.versions.values().filter_map(|versions| versions.values().next());
        let next = next.filter(|it| it.version.follows(cx.section.names.get(&it.version.name)));
        let mut next = Vec::from_iter(next);
        let first = (self.turn * NAMES_AT_ONCE).checked_rem(next.len()).unwrap_or(0);
        next.rotate_left(first);
        for stamped in next.into_iter().take(NAMES_AT_ONCE) {
            let request = Request::Publish(stamped.clone().into());
            self.calls.insert(cx.call(elder.key, request, PUBLISH_TIMEOUT), elder.key);
        }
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
