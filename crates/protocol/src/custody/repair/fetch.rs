//! Pulls the chunks that the node wants and lacks: fewest copies first, from the least busy source.
//!
//! Each source has a small window. A fast source frees its window sooner and so gets more of the
//! work, and a slow or lying one holds up only what is in its window. A chunk is asked of one
//! source at a time, so no byte is fetched twice unless a transfer fails.
//!
//! Each transfer that times out makes the node more patient, as its link may be slow. But requests may
//! also be lost, and then a holder's chunk would wait for up to ten minutes. So the oldest transfer is
//! *hedged* with a second request. If that overtakes it, all the old transfers are given up.
//!
//! A spare asks for small chunks in *bundles*, as a call costs both sides more than such a chunk does. The
//! source is judged by the first alone. Its *companions* go back into the queue if they do not come, or are bad.
//!
//! A claim is only a neighbour's word. A chunk that only a few claim, all of whom have long
//! delivered nothing, may not exist. It is still asked for, but nothing else waits for it.
//! So it is however many claim it, if all of them keep denying what they have claimed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::fellows::Fellows;
use crate::allowance::read_bytes;
use crate::chunk::{Chunk, footprint};
use crate::custody::catalog::{Catalog, Known};
use crate::custody::flags::Flags;
use crate::custody::neighbours::{Neighbour, Neighbours};
use crate::custody::storage::{Purpose, Storage, Work};
use crate::io::{CallError, CallId, CallResult, Context, Part, said, time_under};
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::custody::{LONGEST_HOLD, MAX_COMPANIONS, Need, Request, Response, bundle_bytes};
use crate::wire::{self, Refusal};
use crate::{Address, Params, Time};

/// Transfers of one urgency from one source: one on the link, and one to cover the round trip.
const WINDOW: usize = 2;
/// A source keeps a second of copies on its link, and gives each free place to the most pressing request that waits.
/// So that one does wait, a chunk with one copy or with two has this window instead. A wider one for two copies
/// ties up requests that new copies could have served: see `journal/last-copies-first.md`.
const SCARCE_WINDOWS: [usize; 2] = [6, 3];
/// A liar can claim chunks that nobody else has. So only one in so many of all transfers may be beyond [`WINDOW`].
const BEYOND_WINDOWS: usize = 3;
/// Bytes on their way from the sources to the disk, and the fewest and most transfers.
const IN_FLIGHT: (usize, usize, usize) = (12 << 20, 4, 16);
/// A transfer is given up when it has taken this many times as long as is usual. That wastes its
/// bytes, so it is meant only for a source that trickles.
const PATIENCE: u32 = 8;
const TIMEOUT: (Duration, Duration) = (Duration::from_secs(20), Duration::from_secs(600));
/// Giving up on a small chunk wastes little, and each lost request costs this much of the time to
/// repair. So the least timeout falls with the length, down to this.
const BRIEFEST: Duration = Duration::from_secs(5);
/// A source as slow as this node may owe a full window to each holder, and give repair a quarter of its link. So a
/// holder's copy gets so many times as long as the node's own limit would need for it. Otherwise nearly all are given up half sent.
const QUEUED: u64 = (HOLDERS * WINDOW * 4) as u64;
/// A shorter copy still waits behind lists and states of about this length.
const LEAST_QUEUED_BYTES: u64 = 20_000;
/// A bundle is no longer than what its source has just sent in this time, or than `LEAST_QUEUED_BYTES`. On a slow
/// link full ones would be given up half sent.
const BUNDLE_TIME: Duration = Duration::from_secs(1);
/// How long a source is left alone at least, after it was busy, and after it failed.
const REST: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(3));
/// After a large drop, many nodes want spares from the few sources that are busy with holders' copies, and
/// even refusing them takes a slow uplink. So the rest for spares doubles with each refusal, up to this.
const LONGEST_SPARE_REST: Duration = Duration::from_secs(16);
/// A source that has been asked for this long, and has delivered nothing, is stalled.
const STALLED_AFTER: Duration = Duration::from_secs(60);
/// A source is not believed while it has denied so many more of its claims than it has delivered.
/// Challenges do not settle that, as it may serve those.
const DENIALS: u32 = 32;
/// The time for a hedged request, and between two. A link on which a transfer takes longer is slow,
/// and gets none.
const HEDGE_WITHIN: Duration = Duration::from_secs(30);
/// How long fetching pauses after the disk has failed to store. After that it tries one chunk.
const DISK_REST: Duration = Duration::from_secs(30);
/// A newcomer whose disk takes nothing stays one, as it would only displace a holder that works.
/// Nothing waits for it, so its pauses grow, up to this many times as long.
const LONGEST_DISK_REST: u32 = 10;

/// Chunks that are equally pressing and have the same sources. The most pressing sorts first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Group {
    spare: bool,
    /// Whether newcomers are about to take them over.
    passing: bool,
    /// Whether they are spares that wait for the copies abroad.
    gives_way: bool,
    /// How many neighbours whose copies count have these chunks. It is zero if the only sources
    /// fail challenges or are stalled.
    copies: u8,
    sources: Flags,
    /// Whether they may take the room of a holder's copies. Those that [`Neighbours::can_wait`] may,
    /// although they are as little pressing as spares.
    as_holder: bool,
}

fn copies_in(claims: &Flags) -> u8 {
    claims.count().try_into().unwrap_or(u8::MAX)
}

#[derive(Clone, Debug)]
struct ChunkFetch {
    chunk: Address,
    companions: Vec<Address>,
    group: Group,
    source: Address,
    began: Time,
    timeout: Duration,
    is_hedge: bool,
}

impl ChunkFetch {
    fn chunks(&self) -> impl Iterator<Item = &Address> {
        self.companions.iter().chain([&self.chunk])
    }
}

/// How the store of a fetched chunk has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreEnd {
    Durable,
    /// That says nothing of other chunks.
    FileBlocked,
    /// It is full or failing.
    DiskRefused,
}

/// How a neighbour has done as a source.
#[derive(Clone, Copy, Debug, Default)]
struct Source {
    /// Until when it is asked for nothing, and for no spares.
    rests_until: [Time; 2],
    /// Its last rest for spares, if it has sent none since. It is then asked for one at a time.
    spare_rest: Duration,
    /// When it was first asked, since it last delivered.
    owes_since: Option<Time>,
    denials: u32,
    /// What it sends in [`BUNDLE_TIME`], going by the last answer for a spare.
    pace: u64,
}

/// What is left to fetch, as of the last plan.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shortfall {
    /// Chunks that the node wants and lacks.
    pub wanted: u64,
    /// Those of which it knows fewer than five copies.
    pub short: u64,
    /// Those that no neighbour in good standing can give, and those that it has lost and that so
    /// few claim that they may all be lying.
    pub in_doubt: u64,
    /// Those that it has room for and can get.
    owed: u64,
    /// Whether some that it needs as a holder do not fit.
    pub lacks_room: bool,
    /// Whether some of those are in the larger radius that it aims at.
    pub lacks_room_to_grow: bool,
}

#[derive(Clone, Debug)]
pub struct Fetcher {
    pub shortfall: Shortfall,
    queue: BTreeMap<Group, Vec<Address>>,
    transfers: BTreeMap<CallId, ChunkFetch>,
    storing: BTreeSet<Address>,
    /// Verified companions, each with its source. They go to the disk as if they came one by one, so that
    /// they crowd out no reader, writer or holder's copy.
    arrived: VecDeque<((Address, Chunk), Address)>,
    max_transfers: usize,
    /// As of the last plan. A spare whose transfer fails goes back into the queue regardless.
    takes_spares: bool,
    /// How long a transfer takes, smoothed.
    usual: Duration,
    /// The lower of the owner's limits, in bytes a second.
    rate: Option<u64>,
    sources: BTreeMap<Address, Source>,
    /// The sources that were stalled at the last [`Self::prune`].
    stalled: Flags,
    chunk_bytes: u64,
    paused_until: Option<Time>,
    /// Pauses since the disk last stored a chunk.
    pauses: u32,
    /// When a transfer may next be hedged, and whom the last hedged request went to.
    next_hedge: Time,
    hedged_with: Option<Address>,
    /// The sources that have just delivered to a newcomer. Each keeps a place for it until it asks again.
    unacknowledged: BTreeSet<Address>,
    pub fellows: Fellows,
    /// While there are fellows: the chunks of the queue that nobody is being asked for.
    planned: BTreeSet<Address>,
    /// Each with its fellow and its chunk.
    from_fellows: BTreeMap<CallId, (Address, Address)>,
}

impl Fetcher {
    pub fn new(params: &Params, rate: Option<u64>) -> Self {
        // Until there is a measurement, take the sources to be as slow as this node.
        let usual = time_under(rate, ((params.chunk_bytes() * WINDOW) as u64, TIMEOUT.1));
        Self {
            shortfall: Shortfall::default(),
            queue: BTreeMap::new(),
            transfers: BTreeMap::new(),
            storing: BTreeSet::new(),
            arrived: VecDeque::new(),
            max_transfers: (IN_FLIGHT.0 / params.chunk_bytes()).clamp(IN_FLIGHT.1, IN_FLIGHT.2),
            usual,
            rate,
            takes_spares: false,
            sources: BTreeMap::new(),
            stalled: Flags::default(),
            chunk_bytes: params.chunk_bytes() as u64,
            paused_until: None,
            pauses: 0,
            next_hedge: Time::default(),
            hedged_with: None,
            unacknowledged: BTreeSet::new(),
            fellows: Fellows::default(),
            planned: BTreeSet::new(),
            from_fellows: BTreeMap::new(),
        }
    }

    /// Whether the node has all that it wants and can get, as of the last plan.
    pub fn has_all(&self) -> bool {
        self.shortfall.owed == 0
    }

    /// Whether all that sound neighbours can give has been fetched.
    pub fn is_done(&self) -> bool {
        let groups =
            self.queue.keys().chain(self.transfers.values().map(|transfer| &transfer.group));
        self.storing.is_empty()
            && self.arrived.is_empty()
            && self.from_fellows.is_empty()
            && groups.into_iter().all(|group| group.copies == 0)
    }

    /// Sorts the missing chunks anew. The copies that the node wants as a spare are only counted as
    /// owed unless it takes `spares` now.
    pub fn plan(
        &mut self,
        now: Time,
        storage: &mut Storage,
        neighbours: &Neighbours,
        spares: bool,
        rng: &mut fastrand::Rng,
    ) {
        let (sound, answering) =
            (neighbours.flags(Neighbour::copies_count), neighbours.flags(Neighbour::answers));
        // A leaver is a good source, and may be the only one. Leavers' copies count as one if there is no other.
        let willing = neighbours.flags(Neighbour::serves);
        let (wants, room) = (neighbours.wants(), storage.room());
        let can_wait = neighbours.can_wait();
        let under_way = BTreeSet::from_iter(self.under_way(|_| true).copied());
        let denying = neighbours.iter().filter(|(source, _)| self.is_denying(source));
        let denying = Flags::from_iter(denying.map(|(_, source)| source.flag));
        self.queue.clear();
        (self.shortfall, self.takes_spares) = (Shortfall::default(), spares);
        for (chunk, known) in storage.catalog.missing() {
            let Some(rank) = wants(chunk, known) else { continue };
            let (spare, servers) = (rank >= HOLDERS, known.claims.among(&willing));
            let copies = copies_in(&known.claims.among(&sound)).max(copies_in(&servers).min(1));
            let room = if spare { room.for_spares() } else { room.free() };
            let fits = footprint(self.len(known) as u32) <= room;
            let passing = neighbours.is_passing(chunk, known, rank);
            if passing && !neighbours.is_adult() {
                continue;
            } else if spare && !(spares && fits) {
                self.shortfall.owed += u64::from(copies > 0 && fits);
                continue;
            }
            self.shortfall.wanted += 1;
            self.shortfall.short += u64::from(usize::from(copies) < HOLDERS);
            let sources = if copies > 0 { servers } else { known.claims.among(&answering) };
            let are_few = usize::from(copies) < RECEIPTS;
            let is_unbacked = sources.count() < RECEIPTS
                && sources.without(&self.stalled).is_empty()
                || sources.without(&denying).is_empty();
            // Honest sources that are busy with holders' copies look stalled to a keeper of spares.
            let is_only_late = spare && copies > 0 && neighbours.is_adult();
            let copies = if is_unbacked { 0 } else { copies };
            self.shortfall.owed += u64::from(copies > 0 && fits);
            self.shortfall.in_doubt +=
                u64::from((copies == 0 && !is_only_late || are_few && known.was_held) && fits);
            if sources.is_empty() {
                continue;
            } else if !fits {
                self.shortfall.lacks_room |= copies > 0;
                self.shortfall.lacks_room_to_grow |=
                    copies > 0 && neighbours.is_growing_into(chunk);
            } else if !under_way.contains(chunk)
                && !self.storing.contains(chunk)
                && !storage.is_blocked(now, chunk)
            {
                let passing = passing || !neighbours.is_adult() && neighbours.is_unsettled(chunk);
                let (as_holder, spare) = (!spare, spare || passing || can_wait(chunk, known));
                let gives_way = !as_holder && neighbours.share().rank_abroad(chunk).is_none();
                let group = Group { spare, passing, gives_way, copies, sources, as_holder };
                self.queue.entry(group).or_default().push(*chunk);
            }
        }
        // A newcomer first takes what it will keep. By then others may be adults, and it needs less of the rest.
        if !neighbours.is_adult() && self.queue.keys().any(|it| !it.passing && it.copies > 0) {
            self.queue.retain(|group, _| !group.passing);
        }
        // Nodes that lack the same chunks start on different ones, and then serve each other.
        self.queue.values_mut().for_each(|chunks| rng.shuffle(chunks));
        let planned = self.queue.values().filter(|_| !self.fellows.is_empty());
        self.planned = planned.flatten().copied().collect();
        self.fellows
            .retain(|chunk| !storage.catalog.holds(chunk) && neighbours.share().covers(chunk));
        if self.shortfall.lacks_room {
            storage.turned_away();
        }
    }

    /// The chunks that have been asked of fellows or of the `chosen` sources, and are not yet being stored.
    fn under_way(&self, chosen: impl Fn(&Address) -> bool) -> impl Iterator<Item = &Address> {
        let asked = self.transfers.values().filter(move |it| chosen(&it.source));
        (asked.flat_map(ChunkFetch::chunks))
            .chain(self.from_fellows.values().map(|(_, chunk)| chunk))
            .chain(self.arrived.iter().map(|((chunk, _), _)| chunk))
    }

    fn is_denying(&self, source: &Address) -> bool {
        self.sources.get(source).is_some_and(|source| source.denials >= DENIALS)
    }

    /// The length of a missing chunk, whatever a liar says of it.
    fn len(&self, known: &Known) -> u64 {
        self.chunk_bytes.min(known.len.into())
    }

    /// Gives up the transfers from sources that are gone or silent, and those of spares of which the
    /// node has become a holder: on a busy link they would wait behind all else. A plan must follow.
    pub fn prune(&mut self, cx: &mut Context, catalog: &Catalog, neighbours: &Neighbours) {
        let (wants, can_wait) = (neighbours.wants(), neighbours.can_wait());
        let is_urgent = |chunk| {
            catalog.get(&chunk).is_some_and(|known| {
                let holds = |rank| rank < HOLDERS && !neighbours.is_passing(&chunk, known, rank);
                wants(&chunk, known).is_some_and(holds) && !can_wait(&chunk, known)
            })
        };
        let lost =
            |t: &ChunkFetch| neighbours.get(&t.source).is_none_or(|source| !source.answers());
        let ends = |t: &ChunkFetch| {
            lost(t) || t.group.spare && t.chunks().any(|it| is_urgent(*it)) && neighbours.is_adult()
        };
        self.transfers.extract_if(.., |_, t| ends(t)).for_each(|(id, _)| cx.out.cancel(id));
        self.arrived.retain(|((chunk, _), _)| !is_urgent(*chunk));
        self.queue.clear();
        self.sources.retain(|source, _| neighbours.get(source).is_some());
        let is_stalled = |it: &Source| it.owes_since.is_some_and(|at| cx.now - at >= STALLED_AFTER);
        let stalled = self.sources.iter().filter(|(_, source)| is_stalled(source));
        self.stalled = stalled.filter_map(|(source, _)| neighbours.flag(source)).collect();
    }

    pub fn poll_timeout(&self, now: Time) -> Option<Time> {
        let rests = self.sources.values().flat_map(|source| source.rests_until);
        let others = self.paused_until.into_iter().chain(self.fellows.poll_timeout(now));
        rests.filter(|until| now < *until).chain(others).min()
    }

    /// Starts as many transfers as the limits allow.
    pub fn pump(&mut self, cx: &mut Context, storage: &mut Storage, neighbours: &Neighbours) {
        self.paused_until.take_if(|until| *until <= cx.now);
        self.fellows.send_due(cx, &storage.catalog);
        self.ask_fellows(cx, storage);
        while self.paused_until.is_none()
            && let Some((group, source, neighbour)) = self.next(cx.now, neighbours)
        {
            let address = self.pop(&group);
            if !self.takes(storage, &group, &address) {
                continue;
            }
            let is_bundled = group.spare && !group.passing && neighbours.is_adult();
            let companions = if is_bundled {
                self.bundle(cx, storage, &group, (&address, &source))
            } else {
                Vec::new()
            };
            let len = companions.iter().chain([&address]).map(|it| self.len_of(storage, it)).sum();
            let queued = if group.spare { 0 } else { LEAST_QUEUED_BYTES.max(len) * QUEUED };
            let timeout = time_under(self.rate, (queued, TIMEOUT.1)).max(self.timeout(len));
            let began = cx.now;
            let fetch = ChunkFetch {
                chunk: address,
                companions,
                group,
                source,
                began,
                timeout,
                is_hedge: false,
            };
            self.send(cx, neighbours, neighbour, fetch);
        }
        while (self.storing.is_empty() || self.has_place_for_a_spare())
            && let Some((chunk, source)) = self.arrived.pop_front()
        {
            self.store(cx, storage, chunk, source);
        }
        self.hedge(cx, neighbours);
    }

    fn has_place_for_a_spare(&self) -> bool {
        self.transfers.len() + self.storing.len() < self.max_transfers * 2 / 3
    }

    /// Takes the chunks that are to travel with `first` out of its `group`.
    fn bundle(
        &mut self,
        cx: &Context,
        storage: &Storage,
        group: &Group,
        (first, source): (&Address, &Address),
    ) -> Vec<Address> {
        let pace = self.sources.get(source).map_or(0, |it| it.pace);
        let most = pace.max(LEAST_QUEUED_BYTES).min(bundle_bytes(cx.network.params()).into());
        let (mut companions, mut bytes) = (Vec::new(), self.len_of(storage, first));
        let mut room = self.room_left(storage, group).saturating_sub(footprint(bytes as u32));
        while self.pauses == 0
            && !storage.has_stand_ins
            && companions.len() < MAX_COMPANIONS
            && let Some(&next) = self.queue.get(group).and_then(|chunks| chunks.last())
            && let len = self.len_of(storage, &next)
            && bytes + len <= most
            && let Some(left) = room.checked_sub(footprint(len as u32))
        {
            self.pop(group);
            if !storage.expects(&next) {
                (bytes, room) = (bytes + len, left);
                companions.push(next);
            }
        }
        companions
    }

    fn pop(&mut self, group: &Group) -> Address {
        let chunks = self.queue.get_mut(group).expect("it was just found");
        let address = chunks.pop().expect("no group is empty");
        if chunks.is_empty() {
            self.queue.remove(group);
        }
        self.planned.remove(&address);
        address
    }

    fn len_of(&self, storage: &Storage, chunk: &Address) -> u64 {
        storage.catalog.get(chunk).map_or(0, |known| self.len(known))
    }

    /// Whether `chunk` is still missing, and fits beside those that are on their way.
    fn takes(&self, storage: &Storage, group: &Group, chunk: &Address) -> bool {
        !storage.expects(chunk)
            && footprint(self.len_of(storage, chunk) as u32) <= self.room_left(storage, group)
    }

    fn room_left(&self, storage: &Storage, group: &Group) -> u64 {
        let needs = |chunk| footprint(self.len_of(storage, chunk) as u32);
        // Or else a few large chunks that are made up would keep all the room from the real ones.
        let coming = self.under_way(|source| !self.is_denying(source));
        let room =
            if group.as_holder { storage.room().free() } else { storage.room().for_spares() };
        room.saturating_sub(coming.map(needs).sum())
    }

    /// Takes the chunks that [`Fellows`] can give out of the queue, and asks for them there.
    fn ask_fellows(&mut self, cx: &mut Context, storage: &Storage) {
        while self.pauses == 0
            && self.from_fellows.len() + self.storing.len() < self.max_transfers * 2 / 3
            && let Some((address, (fellow, key))) = self.fellows.next(cx, &self.planned, |fellow| {
                self.from_fellows.values().any(|(asked, _)| asked == fellow)
            })
        {
            self.planned.remove(&address);
            if self.dequeue(&address).is_some_and(|group| self.takes(storage, &group, &address)) {
                let timeout = self.timeout(self.len_of(storage, &address)) + LONGEST_HOLD;
                let fetch = Request::Fetch { address, need: Need::Spare };
                let call = cx.call(Part::Custody, key, fetch.into(), timeout);
                self.from_fellows.insert(call, (fellow, address));
            }
        }
    }

    fn dequeue(&mut self, chunk: &Address) -> Option<Group> {
        let (group, chunks) = self.queue.iter_mut().find(|(_, chunks)| chunks.contains(chunk))?;
        let group = group.clone();
        chunks.retain(|other| other != chunk);
        if chunks.is_empty() {
            self.queue.remove(&group);
        }
        Some(group)
    }

    fn put_back(&mut self, group: Group, chunk: Address) {
        self.planned.extend((!self.fellows.is_empty()).then_some(chunk));
        self.queue.entry(group).or_default().push(chunk);
    }

    fn send(&mut self, cx: &mut Context, all: &Neighbours, to: &Neighbour, transfer: ChunkFetch) {
        let ChunkFetch { chunk: address, ref group, source, timeout, .. } = transfer;
        // The need is counted from all sources, and not from `group.copies`. That is zero for a
        // source that looks stalled, which may only be because it is busy with last copies. We
        // would then get ahead of those.
        let urgent = Need::Urgent { copies: copies_in(&group.sources) };
        let need = if group.spare || !all.is_adult() { Need::Spare } else { urgent };
        let need = if group.passing && all.is_adult() { Need::Passing } else { need };
        self.sources.entry(source).or_default().owes_since.get_or_insert(cx.now);
        let request = match &transfer.companions[..] {
            [] => Request::Fetch { address, need },
            more => Request::FetchSpares { address, more: more.to_vec() },
        };
        let call = to.call(cx, request, timeout + LONGEST_HOLD);
        self.unacknowledged.remove(&source);
        self.transfers.insert(call, transfer);
    }

    /// Asks once more for the holder's chunk that has been on its way longest, of each source in turn.
    fn hedge(&mut self, cx: &mut Context, neighbours: &Neighbours) {
        let is_due = |t: &&ChunkFetch| !t.group.spare && cx.now - t.began >= STALLED_AFTER;
        let oldest = self.transfers.values().find(is_due).filter(|_| self.next_hedge <= cx.now);
        let Some(oldest) = oldest.cloned() else { return };
        let sources = neighbours.iter().filter(|(_, n)| oldest.group.sources.has(n.flag));
        if let Some((&source, to)) = sources.min_by_key(|it| Some(*it.0) <= self.hedged_with) {
            (self.next_hedge, self.hedged_with) = (cx.now + HEDGE_WITHIN, Some(source));
            let (began, timeout) = (cx.now, HEDGE_WITHIN);
            let hedge = ChunkFetch { source, began, timeout, is_hedge: true, ..oldest };
            self.send(cx, neighbours, to, hedge);
        }
    }

    /// A hedged request has brought its chunk, so the link is not to blame for the old transfers.
    fn give_up_old_transfers(&mut self, cx: &mut Context) {
        for (id, old) in self.transfers.extract_if(.., |_, t| cx.now - t.began >= STALLED_AFTER) {
            cx.out.cancel(id);
            self.queue.entry(old.group.clone()).or_default().extend(old.chunks());
        }
    }

    fn timeout(&self, len: u64) -> Duration {
        let least = TIMEOUT.0.mul_f64(len as f64 / self.chunk_bytes as f64).max(BRIEFEST);
        self.usual.saturating_mul(PATIENCE).clamp(least, TIMEOUT.1)
    }

    /// The most pressing group that has a source with time to spare, and the least busy such source.
    fn next<'a>(
        &self,
        now: Time,
        neighbours: &'a Neighbours,
    ) -> Option<(Group, Address, &'a Neighbour)> {
        // Spares may wait long on a busy link, so they never take a place that a holder's copy needs.
        // But the sources of those may be lying, so no other source waits for them. Nor does a single
        // one, which has places enough.
        let pressing = self.queue.keys().filter(|group| !group.spare && group.copies > 0);
        let pressed = Flags::union(pressing.map(|group| &group.sources));
        let pressed = if pressed.count() > 1 { pressed } else { Flags::default() };
        let in_flight = self.transfers.len() + self.storing.len();
        let has_spare = self.transfers.values().any(|transfer| transfer.group.spare);
        let affordable = |group: &&Group| match (self.pauses, group.spare) {
            _ if !group.as_holder && !self.takes_spares => false,
            (1.., _) => in_flight == 0,
            (0, true) => self.arrived.is_empty() && (self.has_place_for_a_spare() || !has_spare),
            (0, false) => in_flight < self.max_transfers,
        };
        let groups = |only| self.queue.keys().filter(affordable).map(move |group| (only, group));
        let first =
            (!self.unacknowledged.is_empty() && !neighbours.is_adult()).then(|| groups(true));
        first.into_iter().flatten().chain(groups(false)).find_map(|(only, group)| {
            let load = |source: &Address| {
                let from = self.transfers.values().filter(|transfer| transfer.source == *source);
                from.filter(|transfer| transfer.group.spare <= group.spare).count()
            };
            let rests = |source: &Address| {
                self.sources.get(source).is_some_and(|it| {
                    let is_tried = !it.spare_rest.is_zero() && load(source) > 0;
                    now < it.rests_until[0] || group.spare && (now < it.rests_until[1] || is_tried)
                })
            };
            let sources = neighbours.iter().filter(|(address, neighbour)| {
                group.sources.has(neighbour.flag)
                    && (!only || self.unacknowledged.contains(address))
                    && !rests(address)
                    && !(group.spare && pressed.has(neighbour.flag))
            });
            let (source, neighbour) = sources.min_by_key(|(address, _)| load(address))?;
            (load(source) < WINDOW || load(source) < self.wide_window(group, neighbours))
                .then(|| (group.clone(), *source, neighbour))
        })
    }

    /// The window for `group` if that may be wider than usual now, and otherwise zero.
    fn wide_window(&self, group: &Group, neighbours: &Neighbours) -> usize {
        let window = usize::from(group.copies).checked_sub(1).and_then(|at| SCARCE_WINDOWS.get(at));
        let Some(&window) = window.filter(|_| !group.spare && neighbours.is_adult()) else {
            return 0;
        };
        let mut loads = BTreeMap::<Address, usize>::new();
        for transfer in self.transfers.values().filter(|it| !it.group.spare) {
            *loads.entry(transfer.source).or_default() += 1;
        }
        let beyond: usize = loads.values().map(|load| load.saturating_sub(WINDOW)).sum();
        if beyond < self.max_transfers / BEYOND_WINDOWS { window } else { 0 }
    }

    pub fn callee(&self, id: CallId) -> Option<Address> {
        self.transfers.get(&id).map(|transfer| transfer.source)
    }

    /// Gives the chunk as an error if the source should have produced it and did not.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        neighbours: &Neighbours,
        (id, result): (CallId, CallResult),
    ) -> Result<(), Address> {
        let Some(ChunkFetch {
            chunk: address,
            companions,
            group,
            source,
            began,
            timeout,
            is_hedge,
        }) = self.transfers.remove(&id)
        else {
            return Ok(());
        };
        let response = said(result);
        let bytes = response.as_ref().ok().and_then(read_bytes).unwrap_or(0);
        let response = self.take_companions(cx, (companions, &group, source), response);
        // A machine that has slept must not take that for the speed of its sources.
        let took = (cx.now - began).min(timeout);
        let busy_rest = REST.0.max(self.usual / 8);
        let record = self.sources.entry(source).or_default();
        if group.spare {
            record.pace = (bytes as f64 * BUNDLE_TIME.div_duration_f64(took)) as u64;
        }
        let (rest, outcome) = match response {
            Ok(wire::Response::Custody(Response::Chunk(chunk)))
                if chunk.verify(cx.network, address).is_ok() =>
            {
                self.usual = (self.usual * 7 + took) / 8;
                (record.owes_since, record.denials) = (None, record.denials.saturating_sub(1));
                self.unacknowledged.extend((!neighbours.is_adult()).then_some(source));
                if group.spare {
                    (record.spare_rest, record.rests_until[1]) = Default::default();
                }
                if is_hedge {
                    self.give_up_old_transfers(cx);
                } else if took > HEDGE_WITHIN {
                    self.next_hedge = cx.now + STALLED_AFTER;
                }
                self.store(cx, storage, (address, *chunk), source);
                return Ok(());
            }
            // The first request is still open, and its end says what to make of its source.
            _ if is_hedge => return Ok(()),
            Ok(wire::Response::Refused(Refusal::Busy | Refusal::Allowance { .. }))
                if group.spare =>
            {
                record.rest_for_spares(cx.now, busy_rest);
                self.put_back(group, address);
                return Ok(());
            }
            Ok(wire::Response::Refused(Refusal::Busy | Refusal::Allowance { .. })) => {
                (busy_rest, Ok(()))
            }
            Ok(wire::Response::Custody(Response::Missing)) => {
                record.denials = (record.denials + 1).min(2 * DENIALS);
                if let Some(flag) = neighbours.flag(&source) {
                    storage.catalog.set_claim(flag, &address, false);
                }
                return Err(address);
            }
            Ok(_) => (REST.1, Err(address)),
            Err(error) => {
                // Every source may have slowed down, and then only more patience helps.
                self.usual = self.usual.max(took / PATIENCE * 5 / 4);
                // An honest source lets a spare wait behind all holders' copies. A challenge for each
                // would go ahead of those, and make more spares late. But a newcomer waits for its
                // spares, and must find out if they exist.
                let may_be_late =
                    error == CallError::TimedOut && group.spare && neighbours.is_adult();
                (took.clamp(REST.1, STALLED_AFTER), may_be_late.then_some(()).ok_or(address))
            }
        };
        record.rests_until[0] = cx.now + rest;
        self.put_back(group, address);
        outcome
    }

    /// Keeps the sound ones among the companions that were `asked` for, and puts the others back. Gives what
    /// the source has said of the first chunk.
    fn take_companions(
        &mut self,
        cx: &Context,
        (asked, group, source): (Vec<Address>, &Group, Address),
        response: Result<wire::Response, CallError>,
    ) -> Result<wire::Response, CallError> {
        let (response, mut sent) = match response {
            Ok(wire::Response::Custody(Response::Chunks { first, more })) => {
                (Ok(Response::Chunk(first).into()), BTreeMap::from_iter(more))
            }
            other => (other, BTreeMap::new()),
        };
        for address in asked {
            match sent.remove(&address).filter(|it| it.verify(cx.network, address).is_ok()) {
                Some(chunk) => self.arrived.push_back(((address, chunk), source)),
                None => self.put_back(group.clone(), address),
            }
        }
        response
    }

    pub fn awaits_fellow(&self, id: CallId) -> bool {
        self.from_fellows.contains_key(&id)
    }

    /// Says whether the chunk is being stored. If not, it is missing from the queue until the next plan.
    pub fn handle_fellows_reply(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        (id, result): (CallId, CallResult),
    ) -> bool {
        let Some((fellow, address)) = self.from_fellows.remove(&id) else { return false };
        match said(result) {
            Ok(wire::Response::Custody(Response::Chunk(chunk)))
                if chunk.verify(cx.network, address).is_ok() =>
            {
                self.store(cx, storage, (address, *chunk), fellow)
            }
            Ok(wire::Response::Refused(Refusal::Busy | Refusal::Allowance { .. })) => {
                self.fellows.handle_busy(cx.now, &fellow)
            }
            _ => self.fellows.handle_failure(&fellow),
        }
        self.storing.contains(&address)
    }

    fn store(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        (address, chunk): (Address, Chunk),
        source: Address,
    ) {
        if storage.fits(&address, &chunk) && !storage.expects(&address) {
            self.storing.insert(address);
            storage.bringers.note(cx, &storage.catalog, (address, &chunk), source);
            storage.submit(cx, address, Work::Store(chunk), Purpose::Fetch);
        }
    }

    /// The disk has ended a store that [`Self::handle_reply`] gave it.
    pub fn stored(&mut self, now: Time, chunk: &Address, ended: StoreEnd, is_adult: bool) {
        self.storing.remove(chunk);
        match ended {
            StoreEnd::Durable => self.pauses = 0,
            StoreEnd::DiskRefused if self.paused_until.is_none() => {
                self.arrived.clear();
                self.pauses = LONGEST_DISK_REST.min(self.pauses + 1);
                self.paused_until = Some(now + DISK_REST * if is_adult { 1 } else { self.pauses });
            }
            StoreEnd::DiskRefused | StoreEnd::FileBlocked => {}
        }
    }

    /// Whether the disk has refused a store again after a pause.
    pub fn has_paused_in_vain(&self) -> bool {
        self.pauses > 1
    }
}

impl Source {
    /// It is too busy for a spare. Holders' copies are asked of it as before.
    fn rest_for_spares(&mut self, now: Time, least: Duration) {
        if self.rests_until[1] <= now {
            self.spare_rest = (self.spare_rest * 2).min(LONGEST_SPARE_REST).max(least);
        }
        // It must not come to look stalled only because it has not been asked.
        let last_chance = self.owes_since.map(|since| since + (STALLED_AFTER - REST.1));
        let until = now + self.spare_rest;
        self.rests_until[1] = last_chance.filter(|at| *at > now).map_or(until, |at| at.min(until));
    }
}
