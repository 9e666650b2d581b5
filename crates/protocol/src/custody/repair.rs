//! All that a member does about its chunks unasked. This ties the parts together, and decides
//! when each of them runs.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Limits;
use super::bequest::Bequest;
use super::fetch::{Fetcher, Shortfall};
use super::hearsay::Hearsay;
use super::neighbours::{MAX_DOUBTS, Neighbours};
use super::scrub::Scrubber;
use super::shelf::Shelf;
use super::spread::{Checked, Spreader};
use super::survey::{Progress, Surveys};
use super::sweep::Sweeper;
use super::watch::{Challenges, Probes, wards};
use crate::crypto::Nonces;
use crate::history::Generation;
use crate::io::{CallId, CallResult, Context, earliest};
use crate::network::RECEIPTS;
use crate::wire::Notice;
use crate::wire::custody::Doubt;
use crate::{Address, Hash, Prefix, PublicKey, Time};

/// While all is calm, one neighbour is surveyed and challenged this often. A visit usually needs
/// a new connection, and that is nearly all that an idle node's custody costs.
const VISIT_EVERY: Duration = Duration::from_secs(20);
/// A plan looks at every missing chunk, so news is gathered for this long; and for the second
/// time while surveys are running, so that copies are counted before the fewest are chosen.
const PLAN_AFTER: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A review may survey every neighbour. Each degree of strain puts this much time between two.
const REVIEW_REST: Duration = Duration::from_secs(4);
/// How long a newcomer waits for a neighbour that has not begun to answer.
const SURVEY_PATIENCE: Duration = Duration::from_secs(3);
/// Nodes that return together are promoted one by one. For this long the first does not take it
/// that it must hold all that the others have.
const REUNION: Duration = Duration::from_secs(20);

/// A neighbour that has been silent for this long should have been removed, so those who watch it
/// on the ring may be keeping quiet. Each visit then tells an elder, who passes it on.
const OVERDUE: Duration = Duration::from_secs(60);

/// What the owner of a [`Repair`] must act on.
pub enum Report {
    /// This holder will not store this chunk.
    Refuses { holder: Address, chunk: Address },
    /// A copy has been deleted.
    Deleted,
}

pub struct Repair {
    pub neighbours: Neighbours,
    pub sweeper: Sweeper,
    pub scrubber: Scrubber,
    /// The latest generation in which the node has lacked nothing as a holder, or 0. What it
    /// has no room for, or cannot get, it may lack if the other four holders have it.
    pub complete: Generation,
    /// The promotion for which the node vouches, for as long as it is a novice.
    pub vouches_since: Option<Generation>,
    surveys: Surveys,
    probes: Probes,
    challenges: Challenges,
    fetcher: Fetcher,
    spreader: Spreader,
    nonces: Nonces,
    /// When the next routine visit is, and whom the last was to.
    visit: (Time, Option<Address>),
    hearsay: Hearsay,
    /// Until when news of a neighbour makes no review.
    unhurried_until: Time,
    /// Since when the fetcher's plan has been out of date.
    stale_since: Option<Time>,
    /// Until when every neighbour's first answer is waited for.
    patience: Option<Time>,
    reunion: Option<Time>,
    demoted: bool,
    bequest: Option<Bequest>,
}

impl Repair {
    pub fn new(cx: &Context, shelf: &mut Shelf, limits: Limits, mut nonces: Nonces) -> Self {
        // The flags of an earlier membership mean nothing now.
        shelf.catalog.reclaim(!0, Prefix::ROOT, |_, _| false);
        let returned = shelf.catalog.usage().0 > 0;
        Self {
            neighbours: Neighbours::new(cx, returned),
            sweeper: Sweeper::default(),
            scrubber: Scrubber::new(Address(nonces.draw().0)),
            complete: 0,
            vouches_since: None,
            surveys: Surveys::default(),
            probes: Probes::default(),
            challenges: Challenges::default(),
            fetcher: Fetcher::new(cx.network.params(), limits),
            spreader: Spreader::default(),
            visit: (cx.now + VISIT_EVERY * nonces.rng().u32(50..100) / 100, None),
            nonces,
            hearsay: Hearsay::default(),
            unhurried_until: cx.now,
            stale_since: None,
            patience: None,
            reunion: returned.then_some(cx.now + REUNION),
            demoted: false,
            bequest: None,
        }
    }

    pub fn shortfall(&self) -> Shortfall {
        self.fetcher.shortfall
    }

    /// Whether the node has all of its share that it can get. One that has no room for the rest may
    /// still be of use to a section that is full; but not if it has been demoted.
    pub fn has_share(&self) -> bool {
        let close = self.neighbours.iter().filter(|(_, neighbour)| neighbour.close);
        let awaited = |address| self.patience.is_some() || self.surveys.is_advancing(address);
        self.stale_since.is_none()
            && self.fetcher.is_done()
            && !(self.demoted && self.shortfall().cramped)
            && close.clone().any(|(_, neighbour)| neighbour.heard)
            // So many could be all who know of a chunk.
            && close.clone().filter(|(_, neighbour)| !neighbour.heard).count() < RECEIPTS
            && close.clone().all(|(address, neighbour)| neighbour.heard || !awaited(address))
    }

    pub fn leave(&mut self, now: Time, shelf: &Shelf) {
        if self.bequest.is_none() {
            self.bequest = Some(Bequest::new(now, &shelf.catalog));
            self.neighbours.leave();
        }
    }

    /// Whether the node is about to leave, and takes no more chunks.
    pub fn is_closed(&self) -> bool {
        self.bequest.as_ref().is_some_and(Bequest::is_closed)
    }

    pub fn owed(&self) -> Option<u64> {
        self.bequest.as_ref().map(Bequest::owed)
    }

    pub fn heirs(&self) -> Option<u8> {
        self.bequest.as_ref()?.heirs()
    }

    pub fn handle_section(&mut self, cx: &mut Context, shelf: &mut Shelf) {
        self.demoted = cx.section.demoted().any(|address| *address == cx.address);
        self.sweeper.hurry();
        self.bequest.iter_mut().for_each(|bequest| bequest.handle_section(cx, &shelf.catalog));
        self.review(cx, shelf);
    }

    fn review(&mut self, cx: &mut Context, shelf: &mut Shelf) {
        let ask_all = self.neighbours.review(cx, &mut shelf.catalog);
        self.unhurried_until = cx.now + REVIEW_REST * self.probes.strain;
        self.hearsay.stir();
        self.request_surveys(cx.now, ask_all);
        self.surveys.prune(cx, &self.neighbours);
        self.fetcher.prune(cx, &self.neighbours);
        self.plan(cx, shelf);
    }

    fn review_at(&self) -> Option<Time> {
        self.neighbours.review_at().map(|at| at.max(self.unhurried_until))
    }

    fn request_surveys(&mut self, now: Time, all: bool) {
        for (address, neighbour) in self.neighbours.iter().filter(|(_, n)| n.answers()) {
            let unheard = !neighbour.heard && !self.surveys.is_pending(address);
            let matters = neighbour.close || neighbour.witness;
            if all && (matters || self.surveys.is_pending(address)) || unheard && matters {
                self.surveys.request(now, *address);
            }
        }
        if all && !self.neighbours.is_adult() {
            self.patience = Some(now + SURVEY_PATIENCE);
        }
    }

    /// Some chunk has come or gone, here or at a neighbour.
    pub fn stir(&mut self, now: Time) {
        self.stale_since.get_or_insert(now);
    }

    fn plan(&mut self, cx: &Context, shelf: &mut Shelf) {
        self.stale_since = None;
        if let Some(bequest) = &mut self.bequest {
            bequest.plan(&shelf.catalog);
        }
        self.fetcher.plan(shelf, &self.neighbours, self.reunion.is_some(), &mut self.nonces.rng());
        let is_complete = self.shortfall().owed == 0
            && self.neighbours.is_informed()
            && self.neighbours.make_up_for_it(cx, &shelf.catalog);
        if is_complete {
            self.complete = cx.section.generation;
        }
        let losses = &cx.section.losses;
        let is_spread =
            || !losses.misses(&cx.key.public()) || self.neighbours.have_all(cx, &shelf.catalog);
        let promoted =
            cx.member().filter(|_| losses.novices.contains(&cx.address)).map(|m| m.since);
        self.vouches_since =
            promoted.filter(|_| promoted == self.vouches_since || is_complete && is_spread());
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
        doubts.into_iter().take(MAX_DOUBTS).for_each(|doubt| self.hearsay.hear(cx, from, doubt));
    }

    fn look_into_doubts(&mut self, cx: &mut Context) {
        let doubts = self.hearsay.take_due(cx, &mut self.neighbours, self.probes.strain);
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
        fresh: bool,
    ) {
        let Some((_, neighbour)) = self.neighbours.with_key(from).filter(|(_, n)| !n.failing)
        else {
            return;
        };
        let mut chunks = chunks.filter(|(chunk, _)| self.neighbours.share().covers(chunk));
        // What there is no room to remember now, a later survey brings.
        chunks.all(|chunk| shelf.catalog.claim(neighbour.flag, chunk, fresh));
        self.stir(now);
    }

    /// A writer's chunk is on disk.
    pub fn written(&mut self, now: Time, chunk: Address) {
        self.spreader.stored(now, chunk, true);
    }

    /// A copy is damaged or gone. While it was here, nothing made the node ask who else has one.
    pub fn found_damage(&mut self, now: Time, shelf: &Shelf) {
        self.scrubber.allow(shelf, true);
        self.ask_around(now, None);
    }

    /// The disk has stored a fetched chunk, or failed to.
    pub fn fetched(&mut self, now: Time, chunk: Address, durable: bool) {
        self.fetcher.stored(now, &chunk, durable, self.neighbours.is_adult());
        if durable && self.neighbours.is_adult() {
            self.spreader.stored(now, chunk, false);
        }
        if !durable || self.fetcher.is_done() {
            self.stir(now);
        }
    }

    fn callee(&self, id: CallId) -> Option<Address> {
        (self.fetcher.callee(id))
            .or_else(|| self.spreader.callee(id))
            .or_else(|| self.surveys.callee(id))
            .or_else(|| self.probes.callee(id))
            .or_else(|| self.challenges.callee(id))
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.sweeper.awaits(id)
            || self.callee(id).is_some()
            || self.bequest.as_ref().is_some_and(|bequest| bequest.awaits(id))
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
        id: CallId,
        result: CallResult,
    ) -> Option<Report> {
        if let Some(bequest) = self.bequest.as_mut().filter(|bequest| bequest.awaits(id)) {
            bequest.handle_reply(cx, &mut self.nonces, (id, result));
            return None;
        }
        let Some(callee) = self.callee(id) else {
            let deleted = self.sweeper.handle_reply(cx, shelf, &self.neighbours, (id, result));
            return deleted.then_some(Report::Deleted);
        };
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
        } else if self.spreader.callee(id).is_some() {
            match self.spreader.handle_reply(cx, neighbours, (id, result))? {
                Checked::Claims(chunk) => {
                    self.challenges.start(cx, &shelf.catalog, neighbours, nonces, (callee, chunk));
                }
                Checked::Refuses(chunk) => return Some(Report::Refuses { holder: callee, chunk }),
            }
        } else if self.surveys.callee(id).is_some() {
            let progress =
                self.surveys.handle_reply(cx, &mut shelf.catalog, neighbours, callee, result);
            // What one neighbour alone has brought to light, the others have a word on too.
            if progress == (Progress::Ended { news: true }) && self.visit.1 == Some(callee) {
                self.ask_around(cx.now, Some(callee));
            }
            self.stir(cx.now);
            let bequest =
                self.bequest.as_ref().filter(|_| matches!(progress, Progress::Ended { .. }))?;
            let chunk = bequest.held_up_by(cx, (&shelf.catalog, &self.neighbours), callee)?;
            return Some(Report::Refuses { holder: callee, chunk });
        } else {
            self.challenges.handle_reply(cx, &mut shelf.catalog, neighbours, nonces, (id, result));
        }
        None
    }

    fn ask_around(&mut self, now: Time, except: Option<Address>) {
        for (address, neighbour) in self.neighbours.iter() {
            if neighbour.close
                && neighbour.answers()
                && Some(*address) != except
                && !self.surveys.is_pending(address)
            {
                self.surveys.request(now, *address);
            }
        }
    }

    /// Does all that is due, and says when to come back.
    pub fn drive(&mut self, cx: &mut Context, shelf: &mut Shelf) -> Option<Time> {
        let now = cx.now;
        self.patience.take_if(|until| *until <= now);
        if self.reunion.take_if(|until| *until <= now).is_some() {
            self.stir(now);
        }
        if self.bequest.as_mut().is_some_and(|bequest| bequest.take_due(now)) {
            self.ask_around(now, None);
            self.stir(now);
        }
        if self.visit.0 <= now {
            self.visit(cx, shelf);
        } else if now.reached(self.review_at()) {
            self.review(cx, shelf);
        } else if now.reached(self.plan_at()) {
            self.plan(cx, shelf);
        }
        self.look_into_doubts(cx);
        self.surveys.start_due(cx, &self.neighbours, &mut self.nonces);
        self.probes.send_due(cx, &self.neighbours);
        self.spreader.send_due(cx, &shelf.catalog, &self.neighbours);
        if let Some(bequest) = &mut self.bequest {
            bequest.pump(cx, shelf, (&self.neighbours, &self.sweeper), &mut self.nonces);
        }
        // A leaver fetches only while it is somebody's keeper, and may be one for long.
        let fetches = self.bequest.is_none() || self.neighbours.is_adult() && !self.is_closed();
        if fetches {
            self.fetcher.pump(cx, shelf, &self.neighbours);
        }
        self.sweeper.pump(cx, shelf, &mut self.nonces);
        self.scrubber.pump(cx, shelf);
        earliest([
            Some(self.visit.0),
            self.patience,
            self.reunion,
            self.bequest.as_ref().and_then(Bequest::poll_timeout),
            self.plan_at(),
            self.review_at(),
            self.hearsay.poll_timeout(),
            self.surveys.poll_timeout(),
            self.probes.poll_timeout(),
            self.spreader.poll_timeout(),
            self.fetcher.poll_timeout().filter(|_| fetches),
        ])
    }

    /// The routine that makes repair level-triggered: whatever has been missed, this finds.
    fn visit(&mut self, cx: &mut Context, shelf: &mut Shelf) {
        self.review(cx, shelf);
        // Each node has an order of its own, so that every node is visited often by someone.
        let own = cx.address;
        let turn = |address: &Address| Hash::of("visit", &(own, address));
        let close = self.neighbours.iter().filter(|(_, n)| n.close && n.answers());
        let last = self.visit.1.as_ref().map(turn);
        let next = close.clone().map(|(a, _)| *a).min_by_key(|a| (Some(turn(a)) <= last, turn(a)));
        self.visit = (cx.now + VISIT_EVERY, next);
        self.probes.strain = self.probes.strain.saturating_sub(1);
        if let Some(address) = next.filter(|address| !self.surveys.is_pending(address)) {
            self.surveys.request(cx.now, address);
        }
        let answering = self.neighbours.iter().filter(|(_, neighbour)| neighbour.answers());
        let doubted = answering.filter(|(_, n)| n.failing || n.unproved.is_some()).map(|(a, _)| *a);
        // The one that is visited, over the same connection; but a turn is not wasted on one that
        // claims nothing.
        let known = shelf.catalog.under(self.neighbours.share().prefix(), None);
        let mut sets = BTreeSet::new();
        sets.extend(known.map(|(_, known)| known.claims));
        let claims = sets.iter().fold(0, |all, flags| all | flags);
        let claimants: Vec<_> =
            close.filter(|(_, n)| n.flag & claims != 0).map(|(a, _)| *a).collect();
        let visited = next.filter(|address| claimants.contains(address));
        let challenged = visited.or_else(|| self.nonces.rng().choice(claimants));
        let wards = wards(cx, &self.neighbours, &sets);
        for address in challenged.into_iter().chain(doubted).chain(wards).collect::<Vec<_>>() {
            let Self { challenges, neighbours, nonces, .. } = self;
            challenges.routine(cx, &shelf.catalog, neighbours, nonces, address);
        }
        self.report_overdue(cx);
        self.sweeper.begin(shelf, &self.neighbours, &mut self.nonces.rng());
        self.scrubber.allow(shelf, false);
    }

    /// Not if several are: then the quorum is lost or this node is starved, and dialling the elders
    /// would only add to that.
    fn report_overdue(&mut self, cx: &mut Context) {
        let silent = self.neighbours.iter().filter_map(|(a, n)| Some((*a, n.silent_since?)));
        let overdue = silent.filter(|(_, since)| cx.now - *since >= OVERDUE).map(|(a, _)| a);
        let overdue = Vec::from_iter(overdue);
        if (1..RECEIPTS).contains(&overdue.len())
            && let Some(seat) = self.nonces.rng().choice(&cx.section.authority.seats)
            && seat.address != cx.address
        {
            cx.notify(seat.key, Notice::Suspect(overdue));
        }
    }
}
