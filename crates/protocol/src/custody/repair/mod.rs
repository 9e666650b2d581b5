//! How a member comes to have its share. This file decides when each part runs.
//!
//! It is one loop. A *review* works out the node's share and neighbours. Surveys find out what those
//! have. A *plan* fits the radius to the disk and sorts what is wanted and missing, which is then
//! fetched. Events only make a step come sooner: whatever has been missed, the next visit finds.
//!
//! | to find out | | to act | |
//! |---|---|---|---|
//! | `survey` | what a neighbour claims | `fetch` | pulls what is wanted |
//! | `probe` | whether it answers | `offer` | tells others what has come |
//! | `challenge` | whether its claims are true | `resize` | the rule for the radius |
//! | `scrub` | whether the node's own copies are sound | | |
//!
//! `visit` picks whom to look at as a routine, and `doubts` whom to look at on others' word.

mod challenge;
mod doubts;
mod fetch;
mod offer;
mod probe;
mod resize;
mod scrub;
mod survey;
mod visit;

use std::time::Duration;

use challenge::Challenges;
use doubts::Doubts;
use fetch::{Fetcher, Shortfall};
use offer::{Checked, Offers};
use probe::Probes;
use resize::Resizer;
use scrub::Scrubber;
use survey::{Progress, Surveys};
use visit::Visits;

use super::neighbours::{MAX_DOUBTS, Neighbours};
use super::shelf::{Job, Purpose, Shelf, Work};
use crate::crypto::Nonces;
use crate::disk::DiskResult;
use crate::io::{CallId, CallResult, Context, earliest};
use crate::network::RECEIPTS;
use crate::wire::custody::Doubt;
use crate::{Address, Prefix, PublicKey, Radius, Time};

/// A plan looks at every missing chunk, so news is gathered for this long; and for the second
/// time while surveys are running, so that copies are counted before the fewest are chosen.
const PLAN_AFTER: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A review may survey every neighbour. Each recent false alarm puts this much time between two.
const REVIEW_REST: Duration = Duration::from_secs(4);
/// How long a newcomer waits for a neighbour that has not begun to answer.
const SURVEY_PATIENCE: Duration = Duration::from_secs(3);
/// Nodes that return together are promoted one by one, and each that is leaves less for the others to
/// keep. So for this long after its start or its promotion, one that has returned counts the other
/// newcomers as adults, and fetches no spares.
const REUNION: Duration = Duration::from_secs(20);
/// When many go at once, as at bedtime, more are about to, and the spares that those fetch are wasted.
/// So each adult that goes puts off the others' spares by this much, and by the second time at most.
const LULL: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(20));

/// What the owner of a [`Repair`] may have to act on.
pub enum Report {
    /// This holder will not store this chunk.
    Refuses { holder: Address, chunk: Address },
    /// This neighbour has told what it has.
    Surveyed(Address),
}

#[derive(Clone)]
pub struct Repair {
    pub neighbours: Neighbours,
    surveys: Surveys,
    probes: Probes,
    challenges: Challenges,
    fetcher: Fetcher,
    offers: Offers,
    scrubber: Scrubber,
    resizer: Resizer,
    nonces: Nonces,
    visits: Visits,
    doubts: Doubts,
    /// Until when news of a neighbour makes no review.
    unhurried_until: Time,
    /// Since when the fetcher's plan has been out of date.
    stale_since: Option<Time>,
    /// Until when every neighbour's first answer is waited for.
    patience: Option<Time>,
    /// Whether it had chunks when it became a member.
    has_returned: bool,
    reunion: Option<Time>,
    /// The section's adults at its last entry, and until when their going puts off the spares.
    adults: usize,
    lull: Option<Time>,
    demoted: bool,
}

impl Repair {
    /// `rate` is the lower of the node's transfer limits.
    pub fn new(cx: &Context, shelf: &mut Shelf, rate: Option<u64>, mut nonces: Nonces) -> Self {
        // The flags of an earlier membership mean nothing now.
        shelf.catalog.disclaim_all(!0, Prefix::ROOT);
        let returned = shelf.catalog.usage().0 > 0;
        Self {
            neighbours: Neighbours::new(cx),
            scrubber: Scrubber::new(Address(nonces.draw().0)),
            resizer: Resizer::default(),
            surveys: Surveys::default(),
            probes: Probes::default(),
            challenges: Challenges::default(),
            fetcher: Fetcher::new(cx.network.params(), rate),
            offers: Offers::default(),
            visits: Visits::new(cx.now, &mut nonces),
            nonces,
            doubts: Doubts::default(),
            unhurried_until: cx.now,
            stale_since: None,
            patience: None,
            has_returned: returned,
            reunion: returned.then_some(cx.now + REUNION),
            adults: 0,
            lull: None,
            demoted: false,
        }
    }

    pub fn shortfall(&self) -> Shortfall {
        self.fetcher.shortfall
    }

    /// The radius to ask the elders for: as a newcomer, or in place of the one that it has.
    pub fn wanted_radius(&self) -> Option<Radius> {
        let (aim, radius) = (self.neighbours.aim(), self.neighbours.radius());
        let gains = !self.neighbours.is_adult() || aim > radius;
        (if gains { self.has_share() } else { aim < radius }).then_some(aim)
    }

    /// Whether the node has all that it would keep and can get. One that has no room for the rest may
    /// still be of use to a section that is full; but not if it has been demoted.
    ///
    /// The spares count too. An adult that lacks them has pushed back one that has them, and the next
    /// death nearby would make it a holder with gigabytes to fetch.
    fn has_share(&self) -> bool {
        let close = self.neighbours.iter().filter(|(_, neighbour)| neighbour.close);
        let awaited = |address| self.patience.is_some() || self.surveys.is_advancing(address);
        self.stale_since.is_none()
            && !self.neighbours.is_stirred()
            && self.fetcher.has_all()
            && !(self.demoted && self.shortfall().cramped)
            && close.clone().any(|(_, neighbour)| neighbour.heard)
            // So many could be all who know of a chunk.
            && close.clone().filter(|(_, neighbour)| !neighbour.heard).count() < RECEIPTS
            && close.clone().all(|(address, neighbour)| neighbour.heard || !awaited(address))
    }

    /// The node has another capacity. If it `may_grow`, it need not wait out the day.
    pub fn handle_capacity(&mut self, now: Time, may_grow: bool) {
        if may_grow {
            self.resizer.grow_at = now;
        }
        self.stir(now);
    }

    pub fn handle_section(&mut self, cx: &mut Context, shelf: &mut Shelf) {
        self.demoted = cx.section.demoted().any(|address| *address == cx.address);
        if self.has_returned && !self.neighbours.is_adult() && cx.section.is_adult(&cx.address) {
            self.reunion = Some(cx.now + REUNION);
        }
        let before = std::mem::replace(&mut self.adults, cx.section.adults().count());
        if before > self.adults && self.neighbours.is_adult() {
            let until = self.lull.unwrap_or(cx.now) + LULL.0 * (before - self.adults) as u32;
            self.lull = Some(until.min(cx.now + LULL.1));
        }
        self.review(cx, shelf);
    }

    fn review(&mut self, cx: &mut Context, shelf: &mut Shelf) {
        let ask_all = self.neighbours.review(cx, &mut shelf.catalog, self.reunion.is_some());
        self.unhurried_until = cx.now + REVIEW_REST * self.probes.false_alarms;
        self.doubts.stir();
        self.request_surveys(cx.now, ask_all);
        self.surveys.prune(cx, &self.neighbours);
        self.fetcher.prune(cx, &shelf.catalog, &self.neighbours);
        self.plan(cx, shelf);
    }

    fn review_at(&self) -> Option<Time> {
        self.neighbours.is_stirred().then_some(self.unhurried_until)
    }

    fn request_surveys(&mut self, now: Time, all: bool) {
        for (address, neighbour) in self.neighbours.iter().filter(|(_, n)| n.answers()) {
            let unheard = !neighbour.heard && !self.surveys.is_pending(address);
            if all && self.surveys.is_pending(address) || neighbour.close && (all || unheard) {
                self.surveys.request(now, *address);
            }
        }
        let gains = !self.neighbours.is_adult() || self.neighbours.aim() > self.neighbours.radius();
        if all && gains {
            self.patience = Some(now + SURVEY_PATIENCE);
        }
    }

    /// Some chunk has come or gone, here or at a neighbour.
    pub fn stir(&mut self, now: Time) {
        self.stale_since.get_or_insert(now);
    }

    fn plan(&mut self, cx: &Context, shelf: &mut Shelf) {
        self.stale_since = None;
        self.resizer.update(cx, shelf, &mut self.neighbours);
        let spares = self.reunion.or(self.lull).is_none() && !self.neighbours.is_leaving();
        self.fetcher.plan(shelf, &self.neighbours, spares, &mut self.nonces.rng());
    }

    fn plan_at(&self) -> Option<Time> {
        let wait = if self.surveys.any_running() { PLAN_AFTER.1 } else { PLAN_AFTER.0 };
        self.stale_since.map(|since| since + wait)
    }

    /// A request has come from `key`.
    pub fn heard_from(&mut self, key: &PublicKey) {
        if let Some((&address, _)) = self.neighbours.with_key(key) {
            self.probes.answered(&mut self.neighbours, address);
        }
    }

    /// The failure detector cannot reach this member.
    pub fn suspect(&mut self, now: Time, member: Address) {
        if self.neighbours.get(&member).is_some_and(|neighbour| neighbour.close) {
            self.probes.request(now, member);
        }
    }

    /// Takes note of what another member has found.
    pub fn handle_doubts(&mut self, cx: &Context, from: PublicKey, doubts: Vec<Doubt>) {
        doubts.into_iter().take(MAX_DOUBTS).for_each(|doubt| self.doubts.hear(cx, from, doubt));
    }

    fn look_into_doubts(&mut self, cx: &mut Context) {
        let doubts = self.doubts.take_due(cx, &mut self.neighbours, self.probes.false_alarms);
        for Doubt { member, chunk } in doubts {
            self.probes.request(cx.now, member);
            self.surveys.request(cx.now, member);
            chunk.inspect(|chunk| self.challenges.doubt(cx, &self.neighbours, member, *chunk));
        }
    }

    pub fn handle_offer(
        &mut self,
        now: Time,
        shelf: &mut Shelf,
        from: &PublicKey,
        chunks: impl Iterator<Item = (Address, u32)>,
    ) {
        let Some((_, neighbour)) = self.neighbours.with_key(from).filter(|(_, n)| !n.failing)
        else {
            return;
        };
        let mut chunks = chunks.filter(|(chunk, _)| self.neighbours.share().covers(chunk));
        // What there is no room to remember now, a later survey brings.
        chunks.all(|chunk| shelf.catalog.claim(neighbour.flag, chunk));
        self.stir(now);
    }

    /// Work on the disk has ended.
    pub fn handle_disk(&mut self, cx: &mut Context, job: &Job, result: &DiskResult) {
        let (now, address) = (cx.now, job.address);
        match (&job.purpose, &job.work, result) {
            (Purpose::Answer(_), Work::Store(_), Ok(_)) => {
                self.offers.stored(now, address, true);
                self.stir(now);
            }
            (Purpose::Fetch, ..) => self.fetched(now, address, result.is_ok()),
            (Purpose::Scrub, ..) => self.scrubber.finished(),
            (Purpose::Nobody, ..) => self.stir(now),
            _ => {}
        }
    }

    /// A copy is damaged or gone. While it was here, nothing made the node ask who else has one.
    pub fn found_damage(&mut self, now: Time, shelf: &Shelf) {
        self.scrubber.allow(shelf, true);
        self.ask_around(now, None);
    }

    /// The disk has stored a fetched chunk, or failed to.
    fn fetched(&mut self, now: Time, chunk: Address, durable: bool) {
        self.fetcher.stored(now, &chunk, durable, self.neighbours.is_adult());
        if durable && self.neighbours.is_adult() {
            self.offers.stored(now, chunk, false);
        }
        if !durable || self.fetcher.is_done() {
            self.stir(now);
        }
    }

    fn callee(&self, id: CallId) -> Option<Address> {
        (self.fetcher.callee(id))
            .or_else(|| self.offers.callee(id))
            .or_else(|| self.surveys.callee(id))
            .or_else(|| self.probes.callee(id))
            .or_else(|| self.challenges.callee(id))
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.callee(id).is_some()
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
        id: CallId,
        result: CallResult,
    ) -> Option<Report> {
        let callee = self.callee(id)?;
        match result {
            Ok(_) => self.probes.answered(&mut self.neighbours, callee),
            Err(_) if self.probes.callee(id).is_some() => {
                self.probes.missed(cx.now, &mut self.neighbours, callee);
            }
            Err(_) => self.probes.request(cx.now, callee),
        }
        let Self { neighbours, nonces, .. } = self;
        if self.fetcher.callee(id).is_some() {
            if let Err(chunk) = self.fetcher.handle_reply(cx, shelf, neighbours, (id, result)) {
                self.challenges.doubt(cx, neighbours, callee, chunk);
                self.stir(cx.now);
            }
        } else if self.offers.callee(id).is_some() {
            match self.offers.handle_reply(cx, neighbours, (id, result))? {
                Checked::Claims(chunk) => {
                    self.challenges.start(cx, &shelf.catalog, neighbours, nonces, (callee, chunk));
                }
                Checked::Refuses(chunk) => return Some(Report::Refuses { holder: callee, chunk }),
            }
        } else if self.surveys.callee(id).is_some() {
            let progress =
                self.surveys.handle_reply(cx, &mut shelf.catalog, neighbours, callee, result);
            // What one neighbour alone has brought to light, the others have a word on too.
            if progress == (Progress::Ended { news: true }) && self.visits.last == Some(callee) {
                self.ask_around(cx.now, Some(callee));
            }
            self.stir(cx.now);
            return matches!(progress, Progress::Ended { .. }).then_some(Report::Surveyed(callee));
        } else {
            self.challenges.handle_reply(cx, &mut shelf.catalog, neighbours, nonces, (id, result));
        }
        None
    }

    /// Surveys every neighbour within reach.
    pub fn ask_around(&mut self, now: Time, except: Option<Address>) {
        for (address, _) in self.neighbours.within_reach() {
            if Some(*address) != except && !self.surveys.is_pending(address) {
                self.surveys.request(now, *address);
            }
        }
    }

    /// Does all that is due, and says when to come back. A node that is about to leave `fetches` no more.
    pub fn drive(&mut self, cx: &mut Context, shelf: &mut Shelf, fetches: bool) -> Option<Time> {
        let now = cx.now;
        self.patience.take_if(|until| *until <= now);
        if self.reunion.take_if(|until| *until <= now).is_some() {
            self.review(cx, shelf);
        }
        if self.lull.take_if(|until| *until <= now).is_some() {
            self.stir(now);
        }
        if self.visits.next_at <= now {
            self.visit(cx, shelf);
        } else if now.reached(self.review_at()) {
            self.review(cx, shelf);
        } else if now.reached(self.plan_at()) {
            self.plan(cx, shelf);
        }
        self.look_into_doubts(cx);
        self.surveys.start_due(cx, &self.neighbours, &mut self.nonces);
        self.probes.send_due(cx, &self.neighbours);
        self.offers.send_due(cx, &shelf.catalog, &self.neighbours);
        // Those that have returned with it may be admitted a moment later.
        let waits = self.reunion.and(self.patience).is_some() && !self.neighbours.is_adult();
        let fetches = fetches && !waits;
        if fetches {
            self.fetcher.pump(cx, shelf, &self.neighbours);
        }
        self.scrubber.pump(cx, shelf);
        earliest([
            Some(self.visits.next_at),
            self.patience,
            self.reunion,
            self.lull,
            self.plan_at(),
            self.review_at(),
            self.doubts.poll_timeout(),
            self.surveys.poll_timeout(),
            self.probes.poll_timeout(),
            self.offers.poll_timeout(),
            self.fetcher.poll_timeout().filter(|_| fetches),
        ])
    }

    /// The routine that makes repair level-triggered: whatever has been missed, this finds.
    fn visit(&mut self, cx: &mut Context, shelf: &mut Shelf) {
        self.review(cx, shelf);
        let visited = self.visits.advance(cx, &self.neighbours);
        self.probes.false_alarms = self.probes.false_alarms.saturating_sub(1);
        if let Some(address) = visited.filter(|address| !self.surveys.is_pending(address)) {
            self.surveys.request(cx.now, address);
        }
        // A radius that should shrink and does not may be waiting for the next holders' word.
        if shelf.room().is_shrinking() && self.wanted_radius().is_none() {
            self.ask_around(cx.now, None);
        }
        let Self { visits, challenges, neighbours, nonces, .. } = self;
        for address in visits.whom_to_challenge(cx, &shelf.catalog, neighbours, nonces) {
            challenges.routine(cx, &shelf.catalog, neighbours, nonces, address);
        }
        visit::report_overdue(cx, neighbours, nonces);
        self.scrubber.allow(shelf, false);
    }
}
