//! What a node keeps, fetches, offers and deletes, and when it may say that a chunk does not exist.
//!
//! The *keepers* of a chunk are its holders and spares. A node's *share* is the set of addresses
//! of which it is a keeper, and its *neighbours* are the adults whose shares overlap its own.
//!
//! - **Keeping.** A node wants a chunk if fewer *usable* adults than there are keepers are closer
//!   to it. An adult is not usable if it is unreachable, is leaving, fails challenges, or is
//!   full and lacks the chunk. An extra copy is always safe, so this needs no agreement or quorum.
//! - **Deleting.** Only an unwanted copy, and only once the five holders have proved theirs. They
//!   are all closer, and XOR order has no cycles, so nodes cannot delete on each other's word.
//! - **Leaving.** Only once four of each chunk's next holders have proved it.
//! - **Repair is level-triggered.** A node compares what it wants with what its neighbours have,
//!   and pulls the difference. Events only make it look sooner.
//!
//! Three parts act, and share three that know:
//!
//! | part | |
//! |---|---|
//! | `serve` | answers reads, writes, proofs and fetches. `denial` argues when it may say "not found". |
//! | `inventory` | the part of serving that says in bulk which chunks are on the disk. |
//! | `repair` | does all that a member does unasked: it surveys, fetches, deletes and leaves. |
//! | `findings` | does what only an elder does: it tests what it is to report. |
//! | `catalog` | knows which chunks the node has or has heard of, and who claims them. |
//! | `shelf` | owns the catalog, the work on the disk, and the room on it. |
//! | `neighbours` | knows the node's [`Share`](crate::Share), who is usable, and the rule for keeping. |
//!
//! This file hands each event to its part. The messages are in [`wire::custody`].

mod catalog;
mod denial;
mod findings;
mod inventory;
mod neighbours;
mod repair;
mod serve;
mod shelf;

use std::collections::BTreeSet;
use std::time::Duration;

use findings::{Refusers, Strays, Vacancies};
use inventory::Inventory;
use repair::{Repair, Report};
use serve::Server;
use shelf::{Ask, Purpose, Question, Shelf, Work};

use crate::crypto::Nonces;
use crate::disk::DiskResult;
use crate::history::{Generation, Section};
use crate::io::{CallId, CallResult, Context, DiskId, Origin, RequestId, earliest};
use crate::wire::custody::{PAGE, Request, Response, Stats};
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
pub struct Custody {
    limits: Limits,
    nonces: Nonces,
    shelf: Shelf,
    server: Server,
    inventory: Inventory,
    /// While the node is a member.
    repair: Option<Box<Repair>>,
    refusers: Refusers,
    strays: Strays,
    vacancies: Vacancies,
    leaving: bool,
    /// With how many of those who stay its chunks are safe. This outlasts its membership.
    heirs: Option<u8>,
    totals: Stats,
    wake: Option<Time>,
}

impl Custody {
    /// Takes over the `chunks` on disk, each with its length.
    pub fn new(limits: Limits, chunks: Vec<(Address, u32)>, nonces: Nonces) -> Self {
        Self {
            limits,
            nonces,
            shelf: Shelf::new(limits.capacity, chunks),
            server: Server::new(limits.upload),
            inventory: Inventory::default(),
            repair: None,
            refusers: Refusers::default(),
            strays: Strays::default(),
            vacancies: Vacancies::default(),
            leaving: false,
            heirs: None,
            totals: Stats::default(),
            wake: None,
        }
    }

    /// Takes over the copies that were set aside before this start, each with its length.
    pub fn with_set_aside(mut self, copies: Vec<(Address, u32)>) -> Self {
        self.shelf.take_over_set_aside(copies);
        self.wake = self.shelf.poll_timeout();
        self
    }

    /// The node has caught up after its start, or its section has changed since.
    pub fn handle_section(&mut self, cx: &mut Context) {
        if cx.member().is_none() {
            self.repair = None;
        } else {
            let Self { shelf, limits, nonces, .. } = self;
            let repair = self.repair.get_or_insert_with(|| {
                let rate = limits.upload.into_iter().chain(limits.download).min();
                Repair::new(cx, shelf, rate, Nonces::new(nonces.draw().0)).into()
            });
            repair.handle_section(cx, shelf);
            if self.leaving {
                repair.leave(cx.now, shelf);
            }
        }
        self.refusers.handle_section(cx);
        self.vacancies.handle_section(cx);
        self.strays.handle_section(cx, self.vacancies.last_open_bequest(cx.section));
        self.drive(cx);
    }

    /// Answers a read, a write or a [`Request`], now or later.
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        id: RequestId,
        from: Origin,
        request: wire::Request,
    ) {
        let is_closed = self.repair.as_ref().is_some_and(|repair| repair.is_closed());
        let (address, asks) = match request {
            wire::Request::Write { .. } if is_closed => {
                return cx.out.reply(id, wire::Response::Refused(Refusal::Busy));
            }
            wire::Request::Custody(Request::Prove { .. })
                if self.leaving && cx.section.knows(&from.key) =>
            {
                return cx.out.reply(id, wire::Response::Refused(Refusal::NotResponsible));
            }
            wire::Request::Read { address, range } => (address, Ask::Read(range)),
            wire::Request::Write { address, nonce, chunk } => {
                (address, Ask::Receipt { nonce, chunk: chunk.map(Box::new) })
            }
            wire::Request::Custody(Request::Prove { address, range }) => {
                (address, Ask::Proof(range))
            }
            wire::Request::Custody(Request::Fetch { address, need }) => (address, Ask::Copy(need)),
            wire::Request::Custody(Request::Has { chunks }) if chunks.len() <= PAGE => {
                return self.inventory.ask(cx, id, from, chunks);
            }
            other => {
                let response = self.respond(cx, from.key, other);
                cx.out.reply(id, response.map_or_else(wire::Response::Refused, Into::into));
                return self.drive(cx);
            }
        };
        let place = self.repair.as_ref().map(|repair| &repair.neighbours);
        self.server.ask(cx, &mut self.shelf, place, Question { id, from, address, asks });
    }

    /// Answers what needs no disk.
    fn respond(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        request: wire::Request,
    ) -> Result<Response, Refusal> {
        let wire::Request::Custody(request) = request else { return Err(Refusal::Nonsense) };
        let (catalog, full) = (&self.shelf.catalog, self.shelf.is_full());
        self.repair.iter_mut().for_each(|repair| repair.heard_from(&from));
        match request {
            Request::List { prefix, after } => return Ok(catalog.list(prefix, after, |_| true)),
            Request::ListShare { share, prefix, after } if share.is_modest() => {
                return Ok(catalog.list(prefix, after, |chunk| share.covers(chunk)));
            }
            Request::Compare { share, prefix, salt, doubts } if share.is_modest() => {
                if let Some(repair) = self.repair.as_mut().filter(|_| cx.section.knows(&from)) {
                    repair.handle_doubts(cx, from, doubts);
                }
                let digest = |part| catalog.digest(&salt, part, |a, k| k.held && share.covers(a));
                let parts = catalog::parts(prefix).into_iter().map(digest).collect();
                return Ok(Response::Digests { parts, full, leaving: self.leaving });
            }
            Request::Offer { chunks, fresh } => {
                let repair = self.repair.as_mut().ok_or(Refusal::NotResponsible)?;
                let chunks = chunks.into_iter().take(PAGE);
                repair.handle_offer(cx.now, &mut self.shelf, &from, chunks, fresh);
            }
            Request::Complain { .. } if !cx.section.knows(&from) => return Err(Refusal::Stranger),
            Request::Complain { .. } if !cx.is_seated() => return Err(Refusal::NotResponsible),
            Request::Complain { holder, chunk } => self.refusers.complaint(cx, from, holder, chunk),
            Request::Stock => return Ok(Response::Stock(self.stats())),
            Request::Complete => return Ok(Response::Complete(self.complete())),
            Request::Room => {}
            _ => return Err(Refusal::Nonsense),
        }
        Ok(Response::Noted { full })
    }

    /// Whether this call is custody's.
    pub fn awaits(&self, id: CallId) -> bool {
        self.refusers.awaits(id)
            || self.strays.awaits(id)
            || self.vacancies.awaits(id)
            || self.repair.as_ref().is_some_and(|repair| repair.awaits(id))
    }

    /// A call has ended.
    pub fn handle_reply(&mut self, cx: &mut Context, id: CallId, result: CallResult) {
        if self.refusers.awaits(id) {
            self.refusers.handle_reply(cx, id, result);
        } else if self.strays.awaits(id) {
            self.strays.handle_reply(cx, &self.shelf.catalog, id, result);
        } else if self.vacancies.awaits(id) {
            self.vacancies.handle_reply(result);
        } else if let Some(repair) = &mut self.repair {
            match repair.handle_reply(cx, &mut self.shelf, id, result) {
                Some(Report::Refuses { holder, chunk }) => self.complain(cx, holder, chunk),
                Some(Report::Deleted) => self.totals.deleted += 1,
                None => {}
            }
        }
        self.drive(cx);
    }

    fn complain(&mut self, cx: &mut Context, holder: Address, chunk: Address) {
        let (own, section) = (cx.key.public(), cx.section);
        for seat in &section.authority.seats {
            if seat.key == own {
                self.refusers.complaint(cx, own, holder, chunk);
            } else {
                cx.call(seat.key, Request::Complain { holder, chunk }.into(), COMPLAINT_TIMEOUT);
            }
        }
    }

    /// Whether this work on the disk is custody's.
    pub fn awaits_disk(&self, id: DiskId) -> bool {
        self.shelf.awaits(id) || self.inventory.awaits(id)
    }

    /// Work on the disk has ended.
    pub fn handle_disk(&mut self, cx: &mut Context, id: DiskId, result: DiskResult) {
        if self.inventory.awaits(id) {
            return self.inventory.finish(cx, &mut self.shelf, id, result);
        }
        let damaged = self.shelf.damaged;
        let Some((job, result)) = self.shelf.finish(cx, id, result) else { return };
        if let (Purpose::Fetch, Work::Store(chunk), Ok(_)) = (&job.purpose, &job.work, &result) {
            self.totals.fetched_chunks += 1;
            self.totals.fetched_bytes += chunk.bytes.len() as u64;
        }
        if let Some(repair) = &mut self.repair {
            repair.handle_disk(cx, &job, &result);
            if self.shelf.damaged > damaged {
                repair.found_damage(cx.now, &self.shelf);
            }
        }
        if let Purpose::Answer(question) = &job.purpose {
            serve::answer(cx, &self.shelf, question, result);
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

    /// An address outside the node's section whose section custody needs: it has chunks that
    /// belong there. With it comes the least generation that will do. Answer with [`Self::handle_located`].
    pub fn poll_lookup(&mut self) -> Option<(Address, Generation)> {
        self.repair.as_mut()?.deleter.poll_lookup()
    }

    /// A lookup has ended, with the verified section of `address` if it succeeded. `cx.book`
    /// must know that section's members.
    pub fn handle_located(&mut self, cx: &mut Context, address: Address, found: Option<&Section>) {
        if let Some(repair) = &mut self.repair {
            repair.deleter.handle_located(cx.section.prefix(), cx.book, address, found);
        }
        self.drive(cx);
    }

    /// Whether a newcomer may ask for promotion.
    pub fn has_share(&self) -> bool {
        self.repair
            .as_ref()
            .is_some_and(|repair| repair.neighbours.is_adult() || repair.has_share())
    }

    /// Whether the node is a novice, and may vouch for its place.
    pub fn may_vouch(&self) -> bool {
        self.repair.as_ref().is_some_and(|repair| repair.completeness.vouches_since.is_some())
    }

    /// The node's owner wants it to leave.
    pub fn leave(&mut self, cx: &mut Context) {
        self.leaving = true;
        self.repair.iter_mut().for_each(|repair| repair.leave(cx.now, &self.shelf));
        self.drive(cx);
    }

    /// Whether a leaving node's chunks are safe with others.
    pub fn may_leave(&self) -> bool {
        self.heirs.is_some() || self.repair.is_none() && self.shelf.catalog.usage().0 == 0
    }

    /// Once they are, for a member: how many adults have proved each.
    pub fn heirs(&self) -> Option<u8> {
        self.heirs
    }

    /// How many chunks a leaving node is waiting for others to prove.
    pub fn owed(&self) -> u64 {
        let all = if self.may_leave() { 0 } else { self.shelf.catalog.usage().0 };
        self.repair.as_ref().and_then(|repair| repair.owed()).unwrap_or(all)
    }

    /// The adults that this elder has itself found to answer but not store, or not hand over.
    pub fn refusers(&self) -> Vec<Address> {
        self.refusers.convicted().chain(self.strays.overdue()).collect()
    }

    /// Whether a split is due, and this elder has itself found each half to have its chunks.
    pub fn is_gathered(&self) -> bool {
        self.strays.are_gathered()
    }

    /// The vacancies that this elder has itself found to be mended.
    pub fn mended(&self) -> impl Iterator<Item = Address> {
        self.vacancies.mended()
    }

    fn complete(&self) -> Generation {
        self.repair.as_ref().map_or(0, |repair| repair.completeness.latest)
    }

    /// The counters.
    pub fn stats(&self) -> Stats {
        let (chunks, bytes) = (self.shelf.catalog.usage().0, self.shelf.used());
        let set_aside = self.shelf.set_aside().len() as u64;
        let lack = self.repair.as_ref().map(|repair| repair.shortfall()).unwrap_or_default();
        let (wanted, short, damaged) = (lack.wanted, lack.short, self.shelf.damaged);
        Stats { chunks, bytes, wanted, short, damaged, set_aside, ..self.totals }
    }

    fn drive(&mut self, cx: &mut Context) {
        self.shelf.salvage_due(cx);
        self.refusers.send_due(cx, &mut self.nonces);
        let repair = self.repair.as_mut().and_then(|repair| repair.drive(cx, &mut self.shelf));
        let strays = self.strays.drive(cx, &self.shelf.catalog);
        let vacancies = self.vacancies.drive(cx, self.complete());
        self.heirs = self.repair.as_ref().map_or(self.heirs, |repair| repair.heirs());
        let (refusers, shelf) = (self.refusers.poll_timeout(), self.shelf.poll_timeout());
        self.wake = earliest([repair, strays, vacancies, refusers, shelf]);
    }
}
