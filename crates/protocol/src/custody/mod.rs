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
//! | part | owns |
//! |---|---|
//! | `catalog`, `shelf` | what the node has and has heard of; work on the disk, and room on it |
//! | `serve` | reads, writes, proofs and fetches that others ask for |
//! | `share`, `neighbours` | the rule for keeping, and who is usable |
//! | `survey`, `watch`, `scrub` | what neighbours have; whether that is true; whether it is here |
//! | `hearsay` | which of others' doubts are looked into |
//! | `fetch`, `spread`, `sweep` | pulling; offering; the rule for deleting |
//! | `bequest` | the rule for leaving |
//! | `repair` | when each of those runs |
//! | `inquiry` | an elder's test of an adult that is said not to store |
//! | `strays` | an elder's test that a split leaves no chunk on the wrong side |
//! | `mending` | an elder's test that a failed adult's chunks have five holders again |
//!
//! # A saved chunk is never "not found"
//!
//! A reader believes that only if every keeper of a confirmed generation *denies* the chunk. A
//! keeper denies a chunk only if it has never heard of it, and has *reconciled* since it last
//! started, was promoted, saw its share grow or lost track of a chunk: every *witness* has told it
//! all that it has in the share, at a generation no earlier than that event. The witnesses are all
//! adults that can ever have been keepers there. An adult can have been one unless enough adults
//! are closer that have been adults at least as long, and the state says since when each is.
//!
//! Call a chunk *anchored* at X in generation g if X is a holder of g, and had the chunk before it
//! knew of any later generation. A holder is so by membership alone: whom a node finds usable may
//! decide what it copies, but never what it is sure of. **The invariant: a saved chunk has four
//! anchors, and each of them still has its copy or is an open vacancy.**
//!
//! 1. Saving anchors a chunk at four holders, since their receipts come before the confirmation.
//! 2. A node deletes its copy only on proofs that all five holders gave in one generation, and
//!    a vacancy closes only when four holders have the chunk. Both anchor it anew.
//! 3. Let X be an anchor that is left. If it is a keeper when the reader asks, it does not deny.
//!    If not, closer adults have pushed it out, and one of them, A, was promoted after g. Before A
//!    denies, it has heard X at a generation after g. By then X had the chunk, so A has heard of it.
//! 4. If none is left, the state [knows](crate::history::Losses) that this may be so. If one of them
//!    left by its own wish and an heir of its must remain, every adult is a witness, and again
//!    after each such leave. Otherwise the range is a blind spot, and nobody denies a chunk there.
//!
//! None of this reads a clock or asks that A has fetched anything, and it holds however often the
//! holders change. A copy that is found damaged stays known until a restart. A merge only adds adults.
//!
//! A split takes witnesses away, so no chunk may depend on an anchor or heir in the other half:
//!
//! 5. A split needs a quorum's word, and so an honest elder's, that each chunk on a possible anchor
//!    or heir in the other half has been anchored anew at four holders in its own.
//! 6. One that keeps the split waiting too long is demoted, and so is a vacancy.
//!
//! An anchor or heir that lies, or loses its copy and stays a member, has failed unseen. So a wrong
//! denial takes four failures within one repair window, at least one of them unseen.

mod bequest;
mod catalog;
mod fetch;
mod hearsay;
mod inquiry;
mod mending;
mod neighbours;
mod repair;
mod scrub;
mod serve;
mod shelf;
mod spread;
mod strays;
mod survey;
mod sweep;
mod watch;

use std::collections::BTreeSet;
use std::time::Duration;

use inquiry::Inquiries;
use mending::Mending;
use repair::{Repair, Report};
use serve::{Ask, Question, Server};
use shelf::{Job, Purpose, Shelf, Work};
use strays::Strays;

use crate::crypto::Nonces;
use crate::disk::{DiskResult, Done};
use crate::history::{Generation, Section};
use crate::io::{CallError, CallId, CallResult, Context, DiskId, Origin, RequestId, earliest};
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
    /// While the node is a member.
    repair: Option<Box<Repair>>,
    inquiries: Inquiries,
    strays: Strays,
    mending: Mending,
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
            repair: None,
            inquiries: Inquiries::default(),
            strays: Strays::default(),
            mending: Mending::default(),
            leaving: false,
            heirs: None,
            totals: Stats::default(),
            wake: None,
        }
    }

    /// The node has caught up after its start, or its section has changed since.
    pub fn handle_section(&mut self, cx: &mut Context) {
        if cx.member().is_none() {
            self.repair = None;
        } else {
            let Self { shelf, limits, nonces, .. } = self;
            let repair = self.repair.get_or_insert_with(|| {
                Repair::new(cx, shelf, *limits, Nonces::new(nonces.draw().0)).into()
            });
            repair.handle_section(cx, shelf);
            if self.leaving {
                repair.leave(cx.now, shelf);
            }
        }
        self.inquiries.handle_section(cx);
        self.mending.handle_section(cx);
        self.strays.handle_section(cx, self.mending.last_open_bequest(cx.section));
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
            Request::Has { chunks } if chunks.len() <= PAGE => {
                return Ok(Response::Held(chunks.iter().map(|c| catalog.holds(c)).collect()));
            }
            Request::Offer { chunks, fresh } => {
                let repair = self.repair.as_mut().ok_or(Refusal::NotResponsible)?;
                let chunks = chunks.into_iter().take(PAGE);
                repair.handle_offer(cx.now, &mut self.shelf, &from, chunks, fresh);
            }
            Request::Complain { .. } if !cx.section.knows(&from) => return Err(Refusal::Stranger),
            Request::Complain { holder, chunk } => self.hear(cx, from, holder, chunk)?,
            Request::Stock => return Ok(Response::Stock(self.stats())),
            Request::Complete => return Ok(Response::Complete(self.complete())),
            Request::Room => {}
            _ => return Err(Refusal::Nonsense),
        }
        Ok(Response::Noted { full })
    }

    fn hear(
        &mut self,
        cx: &Context,
        from: PublicKey,
        holder: Address,
        chunk: Address,
    ) -> Result<(), Refusal> {
        cx.section.authority.index_of(&cx.key.public()).ok_or(Refusal::NotResponsible)?;
        self.inquiries.complaint(cx, from, holder, chunk);
        Ok(())
    }

    /// Whether this call is custody's.
    pub fn awaits(&self, id: CallId) -> bool {
        self.inquiries.awaits(id)
            || self.strays.awaits(id)
            || self.mending.awaits(id)
            || self.repair.as_ref().is_some_and(|repair| repair.awaits(id))
    }

    /// A call has ended.
    pub fn handle_reply(&mut self, cx: &mut Context, id: CallId, result: CallResult) {
        if self.inquiries.awaits(id) {
            self.inquiries.handle_reply(cx, id, result);
        } else if self.strays.awaits(id) {
            self.strays.handle_reply(cx, &self.shelf.catalog, id, result);
        } else if self.mending.awaits(id) {
            self.mending.handle_reply(result);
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
                self.inquiries.complaint(cx, own, holder, chunk);
            } else {
                cx.call(seat.key, Request::Complain { holder, chunk }.into(), COMPLAINT_TIMEOUT);
            }
        }
    }

    /// Whether this work on the disk is custody's.
    pub fn awaits_disk(&self, id: DiskId) -> bool {
        self.shelf.awaits(id)
    }

    /// Work on the disk has ended.
    pub fn handle_disk(&mut self, cx: &mut Context, id: DiskId, result: DiskResult) {
        let damaged = self.shelf.damaged;
        let Some((job, result)) = self.shelf.finish(cx, id, result) else { return };
        if let (Purpose::Fetch, Work::Store(chunk), Ok(_)) = (&job.purpose, &job.work, &result) {
            self.totals.fetched_chunks += 1;
            self.totals.fetched_bytes += chunk.bytes.len() as u64;
        }
        if let Some(repair) = &mut self.repair {
            let Job { address, work, purpose } = &job;
            match (purpose, work, &result) {
                (Purpose::Answer(_), Work::Store(_), Ok(_)) => repair.written(cx.now, *address),
                (Purpose::Fetch, ..) => repair.fetched(cx.now, *address, result.is_ok()),
                (Purpose::Scrub, ..) => repair.scrubber.finished(),
                (Purpose::HandOver, _, Ok(Done::Chunk(chunk))) => {
                    repair.sweeper.hand_over(cx, *address, Some(chunk.clone()));
                }
                (Purpose::HandOver, ..) => repair.sweeper.hand_over(cx, *address, None),
                (_, Work::Delete(_), _) => repair.stir(cx.now),
                _ => {}
            }
            if self.shelf.damaged > damaged {
                repair.found_damage(cx.now, &self.shelf);
            }
        }
        if let Purpose::Answer(question) = &job.purpose {
            serve::answer(cx, question, result);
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
    /// belong there. Answer with [`Self::handle_located`].
    pub fn poll_lookup(&mut self) -> Option<Address> {
        self.repair.as_mut()?.sweeper.poll_lookup()
    }

    /// A lookup has ended, with the verified section of `address` if it succeeded. `cx.book`
    /// must know that section's members.
    pub fn handle_located(&mut self, cx: &mut Context, address: Address, found: Option<&Section>) {
        if let Some(repair) = &mut self.repair {
            repair.sweeper.handle_located(cx.section.prefix(), cx.book, address, found);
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
        self.repair.as_ref().is_some_and(|repair| repair.vouches_since.is_some())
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
        self.inquiries.refusers().chain(self.strays.overdue()).collect()
    }

    /// Whether a split is due, and this elder has itself found each half to have its chunks.
    pub fn is_gathered(&self) -> bool {
        self.strays.are_gathered()
    }

    /// The vacancies that this elder has itself found to be mended.
    pub fn mended(&self) -> impl Iterator<Item = Address> {
        self.mending.mended()
    }

    fn complete(&self) -> Generation {
        self.repair.as_ref().map_or(0, |repair| repair.complete)
    }

    /// The counters.
    pub fn stats(&self) -> Stats {
        let (chunks, bytes) = self.shelf.catalog.usage();
        let lack = self.repair.as_ref().map(|repair| repair.shortfall()).unwrap_or_default();
        let (wanted, short, damaged) = (lack.wanted, lack.short, self.shelf.damaged);
        Stats { chunks, bytes, wanted, short, damaged, ..self.totals }
    }

    fn drive(&mut self, cx: &mut Context) {
        self.inquiries.send_due(cx, &mut self.nonces);
        let repair = self.repair.as_mut().and_then(|repair| repair.drive(cx, &mut self.shelf));
        let strays = self.strays.drive(cx, &self.shelf.catalog);
        let mending = self.mending.drive(cx, self.complete());
        self.heirs = self.repair.as_ref().map_or(self.heirs, |repair| repair.heirs());
        self.wake = earliest([repair, strays, mending, self.inquiries.poll_timeout()]);
    }
}

/// What the callee said, without its mark.
fn said(result: CallResult) -> Result<wire::Response, CallError> {
    result.map(|reply| reply.response)
}
