//! Keeps the latest entries behind the node's section on disk, for whoever wants to audit it.
//!
//! A node joins, and catches up, from a proof and a snapshot. The entries that it skipped are
//! fetched afterwards and without hurry, backwards from a hash that it trusts. The invariant is
//! that each parent of a stored entry is stored, a known gap, or older than the last
//! [`KEEP_ENTRIES`]. Those are deleted, whatever any notice says. Entries that only publish versions
//! count by their bytes, so that a busy name does not cut weeks of history down to hours.
//!
//! After a merge, only the members of the sealed side have its entries, and they may all be
//! leaving. So they are asked first, and an elder lets nobody leave while it [still lacks
//! entries](Archive::is_filling).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::disk::{DiskOp, DiskResult, Done, Position, Record};
use crate::history::{Change, Entry, Section};
use crate::io::{CallResult, Context, DiskId, Origin, Part, Party, RequestId};
use crate::lookup::RoutingTable;
use crate::wire::{MAX_CONTROL_BYTES, Refusal, Reply, Request, Response, fitting};
use crate::{Hash, Peer, PublicKey, Time, codec};

/// How many of its section's latest entries a node keeps. With 4% of the nodes leaving or joining
/// each hour, that is about a month in a section of 100.
pub const KEEP_ENTRIES: u32 = 6144;
/// So many bytes of entries that only publish count as one entry. A full window of them takes 432 MiB.
const VERSION_BYTES_PER_ENTRY: u64 = 64 * 1024;

/// Most gaps are an entry or two, so pages start small and grow.
const FIRST_PAGE_BYTES: u32 = 2 * 1024;
/// The entry that passes this is sent too, if it fits the message.
const MAX_PAGE_BYTES: u32 = (MAX_CONTROL_BYTES / 4) as u32;
/// Pages being read at once for members, and half as many for strangers. Beyond that, only for those
/// who have none.
const MAX_SERVING: usize = 8;
/// Long enough for a page at the lowest priority on a slow link.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// The pause after a failure grows by this much each time.
const RETRY: Duration = Duration::from_millis(250);
const RETRY_AT_LEAST_EVERY: Duration = Duration::from_secs(60);

/// After this many failures in a row, the elders are not the only ones who are asked.
const FAILURES_AMONG_ELDERS: u32 = 2;
/// And after this many, which take some 15 s or more, nobody is kept from leaving.
const FAILURES_TO_GIVE_UP: u32 = 12;
/// Nor this long after the node has skipped entries or absorbed a side. No promise depends on them, but
/// one that is waiting to be let go is a holder that takes no chunk, and repair has three minutes.
const HOPE_LASTS: Duration = Duration::from_secs(40);

/// A new archive starts here, which leaves room for all that it will fetch from before.
const FIRST_POSITION: Position = 1 << 40;

/// The work on one gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Task {
    Waiting(Time),
    /// Is it on disk after all?
    Checking(Hash, DiskId),
    Fetching(Hash),
}

#[derive(Debug)]
pub struct Archive {
    /// How many entries to keep.
    pub keep: u32,
    /// The head's.
    position: Position,
    gaps: BTreeMap<Hash, Position>,
    /// Of stored entries that only publish, and that no position accounts for yet.
    uncounted_bytes: u64,
    /// The members of the sides that have been absorbed since there was last no gap.
    absorbed: BTreeSet<PublicKey>,
    /// The elders of the last such side, and those who have decided a skipped head since, and left.
    deciders: BTreeSet<PublicKey>,
    task: Task,
    page_bytes: u32,
    failures: u32,
    hope_until: Time,
    serving: BTreeMap<DiskId, (RequestId, Party)>,
}

impl Archive {
    /// `stored` is the highest position of an entry on disk.
    pub fn new(now: Time, gaps: BTreeMap<Hash, Position>, stored: Option<Position>) -> Self {
        let position = gaps.values().copied().chain(stored).max().unwrap_or(FIRST_POSITION);
        let task = Task::Waiting(Time::default());
        let (absorbed, deciders, serving) = Default::default();
        Self {
            keep: KEEP_ENTRIES,
            position,
            gaps,
            uncounted_bytes: 0,
            absorbed,
            deciders,
            task,
            page_bytes: FIRST_PAGE_BYTES,
            failures: 0,
            hope_until: now + HOPE_LASTS,
            serving,
        }
    }

    /// Whether entries are missing, and the node has not yet given up on them.
    pub fn is_filling(&self, now: Time) -> bool {
        !self.gaps.is_empty() && self.failures < FAILURES_TO_GIVE_UP && now < self.hope_until
    }

    /// The records that go with a new head, which came after `before` with its `entry` or without.
    /// `salvaged` is the entry that followed `before`.
    pub fn extend(
        &mut self,
        now: Time,
        [before, head]: [&Section; 2],
        entry: Option<&Entry>,
        salvaged: Option<Entry>,
    ) -> Vec<Record> {
        let keep = Position::from(self.keep);
        let versions = || if self.weighs_versions() { versions_between(before, head) } else { 0 };
        let weight = match entry {
            Some(entry) => self.weigh(entry),
            // Generations can jump, so their difference may be far more than the entries skipped.
            // To count too few only keeps old entries longer. To count too many would drop young ones.
            None => {
                (head.generation - before.generation).saturating_sub(versions()).min(1 + keep / 4)
            }
        };
        let (next, gaps) = (self.position + weight.min(1), self.gaps.clone());
        self.position += weight;
        if entry.is_none() {
            let deciders = head.certified.iter().flat_map(|last| &last.header.authority.seats);
            self.deciders.extend(deciders.map(|seat| seat.key).filter(|key| !head.knows(key)));
            self.gaps.insert(head.head(), self.position);
        }
        let entry = entry.cloned().or(salvaged);
        if let Some(sealed) = entry.as_ref().and_then(absorbed) {
            self.open_side(sealed, next - 1);
        }
        if self.gaps.len() > gaps.len() {
            self.hope_until = now + HOPE_LASTS;
        }
        self.close_old_gaps();
        // An eighth more is kept than is fetched, as no two nodes count quite alike.
        let drop = Record::DropEntries(self.position - keep - keep / 8);
        let gaps = (gaps != self.gaps).then(|| Record::Gaps(self.gaps.clone()));
        entry
            .map(|entry| Record::Entry(next, entry))
            .into_iter()
            .chain(gaps)
            .chain([drop])
            .collect()
    }

    /// A lower limit than the default is an exact count.
    fn weighs_versions(&self) -> bool {
        self.keep >= KEEP_ENTRIES
    }

    /// How many positions `entry`, which is being stored, lies after its parent.
    fn weigh(&mut self, entry: &Entry) -> Position {
        if !entry.change.only_publishes() || !self.weighs_versions() {
            return 1;
        }
        let bytes = self.uncounted_bytes + codec::encoded_len(entry) as u64;
        self.uncounted_bytes = bytes % VERSION_BYTES_PER_ENTRY;
        bytes / VERSION_BYTES_PER_ENTRY
    }

    /// Notes the gap that an absorbed side makes.
    fn open_side(&mut self, sealed: &Section, position: Position) {
        self.absorbed.extend(sealed.keys());
        self.deciders = sealed.authority.seats.iter().map(|seat| seat.key).collect();
        self.failures = 0;
        self.gaps.insert(sealed.head(), position);
    }

    /// The oldest position that is worth fetching.
    fn horizon(&self) -> Position {
        self.position + 1 - Position::from(self.keep)
    }

    fn close_old_gaps(&mut self) {
        let horizon = self.horizon();
        self.gaps.retain(|_, position| *position >= horizon);
    }

    pub fn serve(
        &mut self,
        cx: &mut Context,
        id: RequestId,
        from: Origin,
        last: Hash,
        max_bytes: u32,
    ) {
        let (by, is_member) =
            (Party::of(cx.section, from), |by: &Party| matches!(by, Party::Member(_)));
        let alike =
            self.serving.values().map(|(_, by)| *by).filter(|it| is_member(it) == is_member(&by));
        if !by.has_place(alike, MAX_SERVING / if is_member(&by) { 1 } else { 2 }, 1) {
            return cx.out.reply(id, Response::Refused(Refusal::Busy));
        }
        let max_bytes = max_bytes.min(MAX_PAGE_BYTES) as usize;
        self.serving.insert(cx.out.disk(DiskOp::ReadEntries { last, max_bytes }), (id, by));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        match self.task {
            Task::Waiting(until) if !self.gaps.is_empty() => Some(until),
            _ => None,
        }
    }

    pub fn handle_timeout(&mut self, cx: &mut Context) {
        // In turn, so that one gap that nobody can fill does not hold up the others.
        if let Some(&last) = self.gaps.keys().nth(self.failures as usize % self.gaps.len().max(1)) {
            self.task =
                Task::Checking(last, cx.out.disk(DiskOp::ReadEntries { last, max_bytes: 0 }));
        }
    }

    pub fn awaits_disk(&self, id: DiskId) -> bool {
        self.serving.contains_key(&id) || matches!(self.task, Task::Checking(_, own) if own == id)
    }

    pub fn handle_disk(
        &mut self,
        cx: &mut Context,
        id: DiskId,
        result: DiskResult,
        routes: &RoutingTable,
        rng: &mut fastrand::Rng,
    ) {
        let entries = match result {
            Ok(Done::Entries(entries)) => Some(entries),
            _ => None,
        };
        if let Some((request, _)) = self.serving.remove(&id) {
            let page = entries.map(|entries| fitting(entries, 0));
            let failed = Response::Refused(Refusal::DiskFailed);
            return cx.out.reply(request, page.map_or(failed, Response::Entries));
        }
        let Task::Checking(last, _) = self.task else { return };
        if entries.is_some_and(|entries| !entries.is_empty()) {
            self.page_bytes = FIRST_PAGE_BYTES;
            self.fill(cx, last, Vec::new());
        } else if let Some(peer) = self.source(cx, routes, rng) {
            let request = Request::Entries { last, max_bytes: self.page_bytes };
            cx.out.call(Part::Archive, peer, cx.section.tip(), request, FETCH_TIMEOUT);
            self.task = Task::Fetching(last);
        } else {
            self.retry(cx.now);
        }
    }

    /// Whom to ask for missing entries. First an elder, as there may be a connection already. After
    /// a few failures anyone, as other sections also have the entries from before a split. After a
    /// merge, every second try goes to the sealed side. Every fourth goes to elders that have left,
    /// as they may be the only ones who have what they decided.
    fn source(&self, cx: &Context, routes: &RoutingTable, rng: &mut fastrand::Rng) -> Option<Peer> {
        let keys = cx.section.keys();
        let (absorbed, parted) = (&self.absorbed & &keys, &self.deciders - &keys);
        let mut peers: Vec<_> = match self.failures {
            tries if tries % 4 == 2 && !parted.is_empty() => parted,
            tries if tries % 2 == 0 && !absorbed.is_empty() => absorbed,
            0..FAILURES_AMONG_ELDERS => cx.section.authority.seats.iter().map(|s| s.key).collect(),
            _ => keys,
        }
        .into_iter()
        .map(|key| cx.book.peer(key))
        .collect();
        if let (Some(sibling), FAILURES_AMONG_ELDERS..) =
            (cx.section.prefix().sibling(), self.failures)
        {
            let nodes = routes.closest(cx.section, cx.book, &sibling.first());
            peers.extend(nodes.into_iter().map(|node| node.peer));
        }
        peers.retain(|peer| peer.key != cx.key.public());
        rng.choice(peers)
    }

    /// Gives the entries that have come and are sound.
    pub fn handle_reply(&mut self, cx: &mut Context, result: CallResult) -> Vec<Entry> {
        let Task::Fetching(last) = self.task else { return Vec::new() };
        let mut page = match result {
            Ok(Reply { response: Response::Entries(page), .. }) => page,
            _ => Vec::new(),
        };
        // The hash chain makes each entry trusted, and with it the authority that it names.
        let mut expected = last;
        let sound = page.iter().take_while(|entry| {
            let linked = std::mem::replace(&mut expected, entry.header().parent);
            entry.header().hash() == linked && entry.verify(cx.network).is_ok()
        });
        page.truncate(sound.count());
        if page.is_empty() {
            self.retry(cx.now);
        } else {
            self.page_bytes = (self.page_bytes * 4).min(MAX_PAGE_BYTES);
            self.fill(cx, last, page.clone());
        }
        page
    }

    fn fill(&mut self, cx: &mut Context, gap: Hash, page: Vec<Entry>) {
        // The gap may have grown too old while it was being fetched.
        let (mut position, horizon) = (self.gaps.remove(&gap).unwrap_or(0), self.horizon());
        let page = Vec::from_iter(page.into_iter().map_while(|entry| {
            let own = (position >= horizon).then_some(position)?;
            position -= self.weigh(&entry);
            Some((own, entry))
        }));
        let parent = page.last().map(|(_, oldest)| (oldest.header().parent, position));
        self.gaps.extend(parent.filter(|(parent, _)| *parent != cx.network.id()));
        for (position, entry) in &page {
            absorbed(entry).into_iter().for_each(|sealed| self.open_side(sealed, position - 1));
        }
        self.close_old_gaps();
        if self.gaps.is_empty() {
            self.absorbed.clear();
            self.deciders.clear();
        }
        let records = page.into_iter().map(|(position, entry)| Record::Entry(position, entry));
        let records = records.chain([Record::Gaps(self.gaps.clone())]);
        cx.out.disk(DiskOp::Append(records.collect()));
        (self.task, self.failures) = (Task::Waiting(cx.now), 0);
    }

    fn retry(&mut self, now: Time) {
        self.failures = self.failures.saturating_add(1);
        self.task =
            Task::Waiting(now + RETRY.saturating_mul(self.failures).min(RETRY_AT_LEAST_EVERY));
    }
}

/// How many versions have been published after `before`, up to `head`.
fn versions_between(before: &Section, head: &Section) -> u64 {
    let had = |name| before.names.get(name).map_or(0, |old| old.number);
    let added = head.names.iter().map(|(name, new)| new.number.saturating_sub(had(name)));
    added.fold(0, u64::saturating_add)
}

/// The side that `entry` absorbs, whose seal is its second parent.
fn absorbed(entry: &Entry) -> Option<&Section> {
    match &*entry.change {
        Change::CommitMerge { sealed, .. } => Some(sealed),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::testing::{Cast, key};

    #[test]
    fn no_source_or_member_holds_all_places_for_pages() {
        let mut cast = Cast::new(Params::default());
        let section = &cast.grow(&Section::genesis(&cast.network), 1..4).1;
        let (network, own, address) = (&cast.network, &key("node", 0), cast.address(0));
        let (book, notices, now) = (&Default::default(), &Default::default(), Time::default());
        let out = &mut Default::default();
        let cx = &mut Context { now, network, key: own, address, section, book, notices, out };
        let mut archive = Archive::new(now, BTreeMap::new(), None);
        let mut is_served = |kind, number: u8| {
            let (key, ip) = (key(kind, number.into()).public(), Some([10, 0, 0, number].into()));
            let before = archive.serving.len();
            archive.serve(cx, RequestId(0), Origin { key, ip }, section.head(), 0);
            archive.serving.len() > before
        };
        for kind in ["stranger", "node"] {
            assert!((0..100).filter(|_| is_served(kind, 1)).count() <= MAX_SERVING);
            assert!(is_served(kind, 2), "one {kind} keeps the others out");
        }
    }
}
