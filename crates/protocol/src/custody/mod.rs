//! What a node fetches, keeps, hands over and deletes.
//!
//! A generation puts all adults in one *order* for each chunk: those whose [radius](crate::Radius)
//! covers it, closest first, and then the rest, by distance and radius. The first five are its *holders*,
//! the next its *spares*, and both are its *keepers*. A node's *share* is the set of addresses of which it
//! is a keeper, and its *neighbours* are the adults whose shares overlap its own.
//!
//! | a node | | in |
//! |---|---|---|
//! | fetches | a chunk if fewer *usable* adults are ahead of it than there are keepers. An adult is not usable if it is unreachable, is leaving, fails challenges, or lacks the chunk and is full or has long failed to get its chunks. Another copy is always safe, so this needs no quorum. | `neighbours`, `repair` |
//! | keeps | every copy for as long as there is room. The *extra* ones serve readers, and the next storm. | `room` |
//! | gives up | a copy, to make room or to leave, only once enough others have proved theirs. It hands over those that the holders lack. What the root has [purged](crate::notice::Takedowns) goes at once. | `release`, `vouchers`, `storage` |
//! | resizes | its radius, so that its share fits its disk. | `repair::resize` |
//!
//! Repair is level-triggered: a node compares what it wants with what its neighbours have, and pulls
//! the difference. Events only make it look sooner.
//!
//! The other parts: `serve`, `companions` and `inventory` answer requests, with bytes or "not here". `refusers` is
//! how an elder finds that an adult will not store, and `absence` says if a disk may be full only for
//! now. `bringers` notes who brings chunks under a revoked grant. `catalog` knows which chunks the node has or has heard of, and `storage` owns it and the work
//! on the disk. This file hands
//! each event to its part, and the messages are in [`wire::custody`].

mod absence;
mod bringers;
mod catalog;
mod companions;
mod flags;
mod inventory;
mod neighbours;
mod quota;
mod refusers;
mod release;
mod repair;
mod room;
mod serve;
mod storage;
mod uplink;
mod verdict;
mod vouchers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use companions::Companions;
use inventory::HaveQueries;
pub use refusers::ForwardedWrite;
use refusers::Refusers;
pub use release::HeldUp;
use release::Release;
use repair::{Refused, Repair};
use serve::Server;
use storage::{Purpose, Question, RequestKind, Shown, Storage, Work};
use vouchers::Vouchers;

use crate::chunk::{Chunk, footprint};
use crate::crypto::Nonces;
use crate::disk::{DiskError, DiskResult, Done, VoucherId};
use crate::history::{Generation, Intent, Join, Section};
use crate::io::{CallId, CallResult, Context, DiskId, Origin, Part, RequestId, earliest};
use crate::voucher::{MAX_VOUCHED, Voucher};
use crate::wire::custody::{Need, PAGE, Request, Response, Stats};
use crate::wire::{self, Refusal};
use crate::{Address, PublicKey, Time};

/// Nobody waits for the answer to a complaint. It is repeated for as long as it matters.
const COMPLAINT_TIMEOUT: Duration = Duration::from_secs(10);

/// What a node's owner allows it to use. None is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    /// Bytes of chunks on disk.
    pub capacity: Option<u64>,
    /// Bytes sent each second.
    pub upload: Option<u64>,
    /// Bytes received each second.
    pub download: Option<u64>,
}

/// A node's chunks. Until the first [`Custody::handle_section`] it only serves their bytes.
#[derive(Clone)]
pub struct Custody {
    limits: Limits,
    nonces: Nonces,
    storage: Storage,
    server: Server,
    companions: Companions,
    inventory: HaveQueries,
    /// While the node is a member.
    repair: Option<Box<Repair>>,
    refusers: Refusers,
    release: Release,
    vouchers: Vouchers,
    totals: Stats,
    wake: Option<Time>,
}

impl Custody {
    /// Takes over the `chunks` on disk, each with its length.
    pub fn new(limits: Limits, chunks: Vec<(Address, u32)>, mut nonces: Nonces) -> Self {
        Self {
            limits,
            release: Release::new(Nonces::new(nonces.draw().0), limits.upload),
            nonces,
            storage: Storage::new(limits.capacity, chunks),
            server: Server::new(limits.upload),
            companions: Companions::default(),
            inventory: HaveQueries::default(),
            repair: None,
            refusers: Refusers::default(),
            vouchers: Vouchers::default(),
            totals: Stats::default(),
            wake: None,
        }
    }

    /// Takes over the copies that were set aside before this start, each with its length.
    pub fn with_set_aside(mut self, copies: Vec<(Address, u32)>) -> Self {
        self.storage.take_over_set_aside(copies);
        self.wake = self.storage.poll_timeout();
        self
    }

    /// Has the node go on missing the `chunks` whose files vanished before this start.
    pub fn with_lost(mut self, chunks: Vec<(Address, u32)>) -> Self {
        chunks.into_iter().for_each(|(address, len)| self.storage.catalog.miss(address, len));
        self
    }

    /// Takes over the vouchers of the journal.
    pub fn with_vouchers(mut self, stored: BTreeMap<VoucherId, Arc<Voucher>>) -> Self {
        self.vouchers = Vouchers::new(stored, &self.storage);
        self
    }

    /// Has the node show `join`, its own, with each chunk that it hands over or vouches for.
    pub fn with_join(mut self, join: Join) -> Self {
        self.release.courier.join = Some(join.into());
        self
    }

    /// For a simulation whose few bytes stand for a large chunk, which would travel in no bundle.
    pub fn simulate_large_chunks(&mut self) {
        self.storage.has_stand_ins = true;
    }

    /// For a simulation: a node with over so many `chunks` follows the rules for a very large one. It also
    /// checks its running totals against a walk.
    pub fn simulate_short_walk(&mut self, chunks: u64) {
        self.storage.catalog.simulated_walk = Some(chunks.max(1));
    }

    /// The node has caught up after its start, or its section has changed since.
    pub fn handle_section(&mut self, cx: &mut Context) {
        self.storage.follow_section(cx);
        // A leaver that has been let go with its chunks safe has nothing more to do with them.
        if cx.member().is_none() {
            if let Some((leave, repair)) = self.release.leave.as_mut().zip(self.repair.take()) {
                leave.recount(cx, &repair.neighbours);
            }
        } else {
            let Self { storage, limits, nonces, .. } = self;
            let repair = self.repair.get_or_insert_with(|| {
                let rate = limits.upload.into_iter().chain(limits.download).min();
                Repair::new(cx, storage, rate, Nonces::new(nonces.draw().0)).into()
            });
            if self.release.leave.is_some() {
                repair.neighbours.leave();
            }
            repair.handle_section(cx, storage);
        }
        self.refusers.handle_section(cx);
        self.release.handle_section(cx, &mut self.storage);
        self.vouchers.handle_section(cx.now);
        self.drive(cx);
    }

    /// The same if only names have moved. That can happen every second, and needs no look at the chunks.
    pub fn handle_versions(&mut self, cx: &mut Context) {
        if self.repair.is_some() { self.drive(cx) } else { self.handle_section(cx) }
    }

    /// The node has started, or has other notices.
    pub fn handle_notices(&mut self, cx: &mut Context) {
        let lacks_vouchers = self.vouchers.handle_notices(cx, &self.storage);
        if self.storage.follow_notices(cx) {
            self.repair.iter_mut().for_each(|repair| repair.set_dirty(cx.now));
            self.drive(cx);
        } else if lacks_vouchers {
            self.drive(cx);
        }
    }

    /// Answers a read, a write or a [`Request`], now or later.
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        id: RequestId,
        from: Origin,
        request: wire::Request,
    ) {
        let (address, asks) = match request {
            wire::Request::Write { .. }
            | wire::Request::Custody(Request::Store { .. } | Request::StoreVouched { .. })
                if self.is_closed() =>
            {
                return cx.out.reply(id, wire::Response::Refused(Refusal::Busy));
            }
            wire::Request::Read { address, range } => (address, RequestKind::Read(range)),
            wire::Request::Write { address, nonce, chunk } => {
                (address, RequestKind::Receipt { nonce, chunk: chunk.map(Box::new) })
            }
            wire::Request::Custody(Request::Prove { address, range }) => {
                if let Some(response) = self.release.withholds(&address) {
                    return cx.out.reply(id, response);
                }
                (address, RequestKind::Proof(range))
            }
            wire::Request::Custody(Request::Store { address, chunk, join }) => {
                (address, RequestKind::Keep(chunk, join.map_or(Shown::Nothing, Shown::Join)))
            }
            wire::Request::Custody(Request::StoreVouched { address, chunk, voucher }) => {
                (address, RequestKind::Keep(chunk, Shown::Voucher(voucher)))
            }
            wire::Request::Custody(Request::Fetch { address, need }) => {
                (address, RequestKind::Copy(need, Vec::new()))
            }
            wire::Request::Custody(Request::FetchSpares { address, more }) => {
                // What a stranger may read is decided for one chunk at a time.
                let more = if cx.section.knows(&from.key) { more } else { Vec::new() };
                (address, RequestKind::Copy(Need::Spare, more))
            }
            wire::Request::Custody(Request::Stamp { address }) => (address, RequestKind::Stamp),
            wire::Request::Custody(Request::LostStamp { address }) => {
                (address, RequestKind::LostStamp)
            }
            wire::Request::Custody(Request::Has { chunks }) if chunks.len() <= PAGE => {
                return self.inventory.ask(cx, &self.storage, (id, from), chunks);
            }
            other => {
                let response = self.respond(cx, from.key, other);
                cx.out.reply(id, response.map_or_else(wire::Response::Refused, Into::into));
                return self.drive(cx);
            }
        };
        let brings = asks.chunk().filter(|_| !self.storage.expects(&address));
        let bytes = brings.map(|chunk| footprint(chunk.bytes.len() as u32));
        let place = self.repair.as_ref().map(|repair| &repair.neighbours);
        self.server.ask(cx, &mut self.storage, place, Question { id, from, address, asks });
        if let Some((repair, bytes)) = self.repair.as_mut().zip(bytes) {
            let was_taken = self.storage.expects(&address);
            repair.handle_new_chunk(cx, &self.storage.catalog, (address, bytes), was_taken);
        }
        if self.storage.is_full() {
            self.drive(cx);
        } else {
            self.wake = earliest([self.wake, self.server.send_copies(cx, &mut self.storage)]);
        }
    }

    /// Answers what needs no disk.
    fn respond(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        request: wire::Request,
    ) -> Result<Response, Refusal> {
        let wire::Request::Custody(request) = request else { return Err(Refusal::Nonsense) };
        let (catalog, full) = (&self.storage.catalog, self.storage.is_full());
        self.repair.iter_mut().for_each(|repair| repair.heard_from(&from));
        match request {
            Request::List { prefix, after } => return Ok(catalog.list(prefix, after, |_| true)),
            Request::Lost { after } => return Ok(catalog.list_lost(after)),
            Request::Bringers => return Ok(self.storage.bringers.list(catalog)),
            // These cost a pass over the catalog, so they are for members only. A member whose
            // admission we have not heard of yet will ask again.
            Request::ListShare { .. } | Request::Compare { .. } if !cx.section.knows(&from) => {
                return Err(Refusal::Busy);
            }
            Request::ListShare { share, prefix, after } if share.is_modest() => {
                return Ok(catalog.list(prefix, after, |chunk| share.covers(chunk)));
            }
            Request::Compare { share, prefix, salt, suspicions } if share.is_modest() => {
                if let Some(repair) = &mut self.repair {
                    repair.handle_suspicions(cx, from, suspicions);
                }
                let digest = |part| catalog.digest(&salt, part, |a, k| k.held && share.covers(a));
                let parts = catalog::parts(prefix).into_iter().map(digest).collect();
                return Ok(Response::Digests {
                    parts,
                    full,
                    leaving: self.release.leave.is_some(),
                });
            }
            Request::Offer { chunks } => {
                let repair = self.repair.as_mut().ok_or(Refusal::NotResponsible)?;
                let chunks = chunks.into_iter().take(PAGE);
                repair.handle_offer(cx.now, &mut self.storage, &from, chunks);
            }
            Request::Complain { .. } if !cx.section.knows(&from) => return Err(Refusal::Stranger),
            Request::Complain { .. } if !cx.is_seated() => return Err(Refusal::NotResponsible),
            Request::Complain { holder, chunk } => self.refusers.complaint(cx, from, holder, chunk),
            Request::Misses { chunks } if chunks.len() <= PAGE => {
                let place = &self.repair.as_ref().ok_or(Refusal::NotResponsible)?.neighbours;
                let is_missed = |chunk| serve::is_missed(&self.storage, Some(place), chunk);
                return Ok(Response::Held(chunks.iter().map(is_missed).collect()));
            }
            Request::Vouch { .. } if !cx.section.knows(&from) => return Err(Refusal::Stranger),
            Request::Vouch { chunks } if chunks.len() <= MAX_VOUCHED => {
                let join = self.release.courier.join.as_ref().ok_or(Refusal::NotResponsible)?;
                return Ok(vouchers::vouch(cx, &self.storage, join, chunks));
            }
            Request::Stock => return Ok(Response::Stock(self.stats())),
            _ => return Err(Refusal::Nonsense),
        }
        Ok(serve::noted(&self.storage))
    }

    /// The owner's, in bytes a second.
    pub fn upload_limit(&self) -> Option<u64> {
        self.limits.upload
    }

    /// Whether this call is custody's.
    pub fn awaits(&self, id: CallId) -> bool {
        self.refusers.awaits(id)
            || self.release.awaits(id)
            || self.vouchers.awaits(id)
            || self.repair.as_ref().is_some_and(|repair| repair.awaits(id))
    }

    /// A call has ended.
    pub fn handle_reply(&mut self, cx: &mut Context, id: CallId, result: CallResult) {
        let storage = &mut self.storage;
        if self.refusers.awaits(id) {
            self.refusers.handle_reply(cx, id, result);
        } else if self.release.awaits(id) {
            self.release.handle_reply(cx, &self.vouchers, id, &result);
        } else if self.vouchers.awaits(id) {
            self.vouchers.handle_reply(cx, storage, id, result);
        } else if let Some(repair) = &mut self.repair
            && let Some(Refused { holder, chunk }) = repair.handle_reply(cx, storage, id, result)
        {
            self.complain(cx, holder, chunk);
        }
        self.drive(cx);
    }

    /// Stores a verified chunk that nobody else may have, if it fits, and hands it to its holders.
    pub fn keep(&mut self, cx: &mut Context, address: Address, chunk: Chunk) {
        if !self.storage.expects(&address) && self.storage.fits(&address, &chunk) {
            self.storage.submit(cx, address, Work::Store(chunk), Purpose::Nobody);
            self.drive(cx);
        }
    }

    /// A write that this node passed on has ended. If it `complains`, the elders look into the holder.
    pub fn handle_forwarded(&mut self, cx: &mut Context, write: ForwardedWrite, complains: bool) {
        if complains {
            self.complain(cx, write.holder, write.chunk);
        }
        if cx.is_seated() && !self.storage.catalog.takedowns.is_purged(&write.chunk) {
            self.refusers.handle_forwarded(cx, write);
        }
        self.drive(cx);
    }

    fn complain(&mut self, cx: &mut Context, holder: Address, chunk: Address) {
        let (own, section) = (cx.key.public(), cx.section);
        for seat in &section.authority.seats {
            if seat.key == own {
                self.refusers.complaint(cx, own, holder, chunk);
            } else {
                cx.call(
                    Part::Custody,
                    seat.key,
                    Request::Complain { holder, chunk }.into(),
                    COMPLAINT_TIMEOUT,
                );
            }
        }
    }

    /// Whether this work on the disk is custody's.
    pub fn awaits_disk(&self, id: DiskId) -> bool {
        self.storage.awaits(id)
            || self.companions.awaits(id)
            || self.inventory.awaits(id)
            || self.release.courier.awaits_disk(id)
    }

    /// Work on the disk has ended.
    pub fn handle_disk(&mut self, cx: &mut Context, id: DiskId, result: DiskResult) {
        if self.inventory.awaits(id) {
            return self.inventory.finish(cx, &mut self.storage, id, result);
        } else if self.companions.awaits(id) {
            return self.companions.finish(cx, &self.storage.catalog, id, result);
        } else if self.release.courier.awaits_disk(id) {
            return self.release.courier.handle_disk(cx, &self.release.peers, id, result);
        }
        let damaged = self.storage.damaged;
        let Some((job, result)) = self.storage.finish(cx, id, result) else { return };
        if let (Purpose::Fetch, Work::Store(chunk), Ok(_)) = (&job.purpose, &job.work, &result) {
            self.totals.fetched_chunks += 1;
            self.totals.fetched_bytes += chunk.bytes.len() as u64;
        }
        match (&job.work, &result) {
            (Work::Store(_), Ok(_)) => self.vouchers.handle_stored(cx.now, job.address),
            (Work::Delete(_), Ok(_)) => {
                self.vouchers.handle_deleted(cx, &self.storage, &job.address)
            }
            _ => {}
        }
        if let Some(repair) = &mut self.repair {
            let refused = repair.handle_disk(cx, &self.storage, &job, &result);
            if let (Some(leave), Work::Store(_), Ok(_)) =
                (&mut self.release.leave, &job.work, &result)
            {
                leave.handle_stored(&job.address);
            }
            if self.storage.damaged > damaged {
                repair.found_damage(cx.now, &self.storage);
            }
            if let Some(Refused { holder, chunk }) = refused {
                self.complain(cx, holder, chunk);
            }
        }
        match (&job.purpose, result) {
            // The copy that was here is damaged, and the writer has brought another.
            (Purpose::Answer(question), Err(DiskError::Missing))
                if matches!(
                    (&job.work, &question.asks),
                    (Work::Check, RequestKind::Receipt { chunk: Some(_), .. })
                ) =>
            {
                let place = self.repair.as_ref().map(|repair| &repair.neighbours);
                self.server.ask(cx, &mut self.storage, place, question.clone());
            }
            (
                Purpose::Answer(Question { id, asks: RequestKind::Copy(_, more), .. }),
                Ok(Done::Chunk(first)),
            ) if !more.is_empty() => self.companions.send(cx, *id, first, more.clone()),
            (Purpose::Answer(question), result) => {
                let is_keeper = |repair: &Repair| repair.neighbours.is_keeper(&job.address);
                if matches!(job.work, Work::Store(_))
                    && !self.repair.as_deref().is_some_and(is_keeper)
                {
                    self.release.handoff.hurry(cx.now);
                }
                serve::answer(cx, &self.storage, question, result)
            }
            (Purpose::HandOver, result) => {
                let chunk = if let Ok(Done::Chunk(chunk)) = result { Some(chunk) } else { None };
                self.release.courier.loaded(job.address, chunk);
            }
            // This chunk came from `keep`. No reader will find it here, so it goes to its holders
            // at once.
            (Purpose::Nobody, Ok(_)) if matches!(job.work, Work::Store(_)) => {
                self.release.handoff.hurry(cx.now);
            }
            _ => {}
        }
        self.drive(cx);
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, cx: &mut Context) {
        self.drive(cx);
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Time> {
        self.wake
    }

    /// The failure detector's view of the few members that this node watches. It is a hint.
    pub fn set_unreachable(&mut self, cx: &mut Context, members: BTreeSet<Address>) {
        if let Some(repair) = &mut self.repair {
            members.into_iter().for_each(|member| repair.suspect(cx.now, member));
        }
        self.drive(cx);
    }

    /// Whether the elders also lack the list of takedowns that readers would have to wait for.
    pub fn set_list_is_nowhere(&mut self, is_nowhere: bool) {
        self.server.list_is_nowhere = is_nowhere;
    }

    /// The node has another limit on its disk.
    pub fn set_capacity(&mut self, cx: &mut Context, capacity: Option<u64>) {
        let [before, after] =
            [self.storage.room().capacity, capacity].map(|c| c.unwrap_or(u64::MAX));
        self.storage.set_capacity(capacity);
        // A fifth more is a reason to grow at once. Free space that comes and goes is none.
        let may_grow = after > before.saturating_add(before / 5);
        self.repair.iter_mut().for_each(|repair| repair.handle_capacity(cx.now, may_grow));
        self.release.evictor.resume();
        self.drive(cx);
    }

    /// An address whose section custody needs, as it has chunks that belong there. With it comes the
    /// least generation that will do. Answer with [`Self::handle_located`].
    pub fn poll_lookup(&mut self) -> Option<(Address, Generation)> {
        self.release.peers.poll_lookup()
    }

    /// A lookup has ended, with the verified section of `address` if it succeeded. `cx.book`
    /// must know that section's members.
    pub fn handle_located(&mut self, cx: &mut Context, address: Address, found: Option<&Section>) {
        self.release.handle_located(cx, address, found);
        self.drive(cx);
    }

    /// The radius that the node should ask for: to be promoted with, or in place of its own.
    pub fn intent(&self) -> Option<Intent> {
        let repair = self.repair.as_ref()?;
        // A newcomer may have filled its disk before it cut its radius down.
        let makes_room = !repair.neighbours.is_adult()
            && repair.shortfall().lacks_room
            && self.release.evictor.may_make_room(&self.storage);
        repair.intent().filter(|_| !makes_room)
    }

    /// The node's owner wants it to leave.
    pub fn leave(&mut self, cx: &mut Context) {
        self.release.leave.get_or_insert_default();
        self.repair.iter_mut().for_each(|repair| repair.neighbours.leave());
        self.drive(cx);
    }

    /// Whether a leaving node's chunks are safe with others, and its section can spare it.
    pub fn may_leave(&self) -> bool {
        self.release.leave.as_ref().is_some_and(|leave| leave.is_done())
            || self.repair.is_none() && self.storage.entrusted().next().is_none()
    }

    /// How many chunks a leaving node is waiting for others to prove.
    pub fn owed(&self) -> u64 {
        self.release.leave.as_ref().and_then(|leave| leave.left_to_prove()).unwrap_or(self.files())
    }

    /// What holds a leaving node up, if anything does.
    pub fn held_up(&self) -> Option<HeldUp> {
        let leave = self
            .release
            .leave
            .as_ref()
            .filter(|_| self.release.section.is_some() && !self.may_leave())?;
        if self.repair.is_some() { leave.held_up() } else { Some(HeldUp::Admission) }
    }

    /// The copies that a leaving node cannot read, once nothing else keeps it.
    pub fn unreadable(&self) -> impl Iterator<Item = &Address> {
        self.release
            .leave
            .iter()
            .filter(|_| self.repair.is_some())
            .flat_map(|leave| leave.unreadable())
    }

    fn files(&self) -> u64 {
        let Storage { catalog, .. } = &self.storage;
        catalog.usage().0 + self.storage.set_aside().len().max(catalog.lost().len()) as u64
    }

    /// Whether the node is about to leave, and takes no more chunks.
    fn is_closed(&self) -> bool {
        self.release.leave.as_ref().is_some_and(|leave| leave.is_closed())
    }

    /// Whether over a third of the section's adults are silent, and have been for under a day.
    pub fn is_in_outage(&self, now: Time) -> bool {
        self.repair.as_ref().is_some_and(|repair| repair.census.is_outage(now))
    }

    /// The adults that this elder has itself found to answer but not store.
    pub fn refusers(&self) -> impl Iterator<Item = Address> {
        self.refusers.found_refusing()
    }

    /// The counters.
    pub fn stats(&self) -> Stats {
        let (chunks, bytes) = (self.storage.catalog.usage().0, self.storage.used());
        let set_aside = self.storage.set_aside().len() as u64;
        let lack = self.repair.as_ref().map(|repair| repair.shortfall()).unwrap_or_default();
        let (wanted, short, damaged) = (lack.wanted, lack.short, self.storage.damaged);
        let (room, deleted) = (self.storage.room(), self.release.evictor.deleted);
        let (capacity, needed) = (room.capacity, room.load.needed);
        let stock =
            Stats { release: crate::Release::OWN, chunks, bytes, capacity, needed, ..self.totals };
        Stats { wanted, short, deleted, damaged, set_aside, lacks_room: lack.lacks_room, ..stock }
    }

    /// Lets each part do what is due.
    fn drive(&mut self, cx: &mut Context) {
        self.refusers.send_due(cx, &self.storage.catalog.takedowns, &mut self.nonces);
        self.storage.salvage_due(cx);
        let is_open = !self.is_closed();
        let storage = &mut self.storage;
        let mut repair_at = None;
        if let Some(repair) = &mut self.repair {
            if self.release.leave.as_mut().is_some_and(|leave| leave.take_due(cx.now)) {
                repair.ask_those_who_stay(cx.now);
            }
            // Leaving can take long. Meanwhile the node is still a holder, so it goes on fetching
            // until it stops taking writes.
            let fetches = self.release.leave.is_none() || repair.neighbours.is_adult() && is_open;
            repair.give_way(cx.now, self.server.pressed_until());
            repair_at = repair.drive(cx, storage, fetches);
        }
        let place = self.repair.as_ref().map(|repair| &repair.neighbours);
        let release_at = self.release.drive(cx, storage, place, &self.vouchers);
        let vouchers_at = place.and_then(|place| self.vouchers.drive(cx, storage, place));
        let (refusers_at, salvage_at) = (self.refusers.poll_timeout(), storage.poll_timeout());
        let copies_at = self.server.send_copies(cx, storage);
        self.wake =
            earliest([repair_at, release_at, vouchers_at, refusers_at, salvage_at, copies_at]);
    }
}
