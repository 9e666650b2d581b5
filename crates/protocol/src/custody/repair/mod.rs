//! How a member comes to have its share. This file decides when each part runs.
//!
//! It is one loop with four stages. `refresh` works out the node's share and its neighbours.
//! Reconciliation finds out what those have. `plan` fits the radius to the disk, and sorts the
//! chunks that are wanted and missing. Then they are fetched. Events only make a stage come sooner:
//! the next round of anti-entropy finds whatever has been missed.
//!
//! | to find out | | to act | |
//! |---|---|---|---|
//! | `reconciliation` | what a neighbour claims | `fetch` | pulls what is wanted |
//! | `examine` | whether it answers, and serves its claims | `offer` | tells others what has come |
//! | `census` | whether much of the section is silent | `resize` | the rule for the radius |
//! | `scrub` | whether the node's own copies are sound | `fellows` | shares among newcomers |
//! | `search` | who else has what no neighbour can give | `scales` | weighs the share for `resize` |
//!
//! `anti_entropy` picks whom to look at as a routine, and `suspicions` whom to look at on others' word.

mod anti_entropy;
mod census;
mod examine;
mod fellows;
mod fetch;
mod offer;
mod reconciliation;
mod resize;
mod scales;
mod scrub;
mod search;
mod suspicions;

use std::time::Duration;

use anti_entropy::AntiEntropy;
use census::Census;
use examine::Examiner;
use fetch::{Fetcher, Shortfall, StoreEnd};
use offer::{Checked, Offers};
use reconciliation::{Reconciliations, ReplyEffect};
use resize::Resizer;
use scrub::Scrubber;
use search::Search;
use suspicions::Suspicions;

use super::catalog::Catalog;
use super::neighbours::{MAX_SUSPICIONS, Neighbour, Neighbours};
use super::storage::{Job, Purpose, Storage, Work};
use crate::crypto::Nonces;
use crate::disk::DiskResult;
use crate::history::Intent;
use crate::io::{CallId, CallResult, Context, earliest};
use crate::network::RECEIPTS;
use crate::wire::custody::Suspicion;
use crate::{Address, PublicKey, Time};

/// How long news is gathered before the next plan, which has to look at every missing chunk. The
/// second value applies while reconciliations are running, so that all copies have been counted
/// before the chunks with the fewest are picked.
const PLAN_AFTER: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A refresh may reconcile with every neighbour. Each recent false alarm puts this much time between two.
const REFRESH_REST: Duration = Duration::from_secs(4);
/// How long a newcomer waits for a neighbour that has not begun to answer.
const RECONCILIATION_PATIENCE: Duration = Duration::from_secs(3);
/// Nodes that return together are promoted one by one, and each promotion shrinks the others'
/// shares. A node should not fetch what it is about to stop needing. So for this long after its
/// start or its promotion, a node that has returned with chunks counts the other newcomers as
/// adults, and fetches no spares.
const REJOIN_GRACE: Duration = Duration::from_secs(20);
/// When many adults go at once, as at bedtime, more are about to, and whatever those fetch as
/// spares is wasted. So each adult that goes delays the fetching of spares by the first value, up
/// to the second in all.
const SPARE_DELAY: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(20));
/// For so long after an adult has gone, a source of holders' copies keeps its link for those. That is the
/// time to repair. Need is only the asker's word, and must not put the spares off for ever.
const WAY_FOR_HOLDERS: Duration = Duration::from_secs(180);
/// A purge's list says what to delete within seconds, and what not to fetch. So while that is missing it has
/// the link to itself, but only for this long, as it may be nowhere.
const WAY_FOR_PURGES: Duration = Duration::from_secs(20);
/// Each adult that would stand in must catch a liar for itself, and gets only a few looks in the time to
/// repair. With so many samples, one that lies in every other answer passes a look once in 64 times.
const SAMPLES_AFTER_A_REPORT: u8 = 6;

/// This holder will not store this chunk.
pub struct Refused {
    pub holder: Address,
    pub chunk: Address,
}

#[derive(Clone)]
pub struct Repair {
    pub neighbours: Neighbours,
    reconciliations: Reconciliations,
    examiner: Examiner,
    pub census: Census,
    fetcher: Fetcher,
    offers: Offers,
    scrubber: Scrubber,
    search: Search,
    resizer: Resizer,
    nonces: Nonces,
    anti_entropy: AntiEntropy,
    suspicions: Suspicions,
    /// Until when news of a neighbour makes no refresh.
    unhurried_until: Time,
    /// Since when the fetcher's plan has been out of date.
    stale_since: Option<Time>,
    /// Until when every neighbour's first answer is waited for.
    patience: Option<Time>,
    /// Whether it had chunks when it became a member.
    has_returned: bool,
    rejoin_grace: Option<Time>,
    /// The section's adults at its last entry, and until when their going puts off the spares.
    adults: usize,
    spare_delay: Option<Time>,
    /// How far [`Self::give_way`] may extend that.
    longest_delay: Time,
    /// While a purge's list is missing, until when nothing is compared or fetched.
    way_for_purges: Option<Time>,
    /// Whether it stays a newcomer while it lacks room for a holder's copies.
    needs_room: bool,
}

impl Repair {
    /// `rate` is the lower of the node's transfer limits.
    pub fn new(cx: &Context, storage: &mut Storage, rate: Option<u64>, mut nonces: Nonces) -> Self {
        // The flags of an earlier membership mean nothing now.
        storage.catalog.dismiss_all();
        let returned = storage.catalog.usage().0 > 0;
        Self {
            neighbours: Neighbours::new(cx).with_limit(rate),
            scrubber: Scrubber::new(Address(nonces.draw().0)),
            search: Search::default(),
            resizer: Resizer::default(),
            reconciliations: Reconciliations::default(),
            examiner: Examiner::default(),
            census: Census::default(),
            fetcher: Fetcher::new(cx.network.params(), rate),
            offers: Offers::default(),
            anti_entropy: AntiEntropy::new(cx.now, &mut nonces),
            nonces,
            suspicions: Suspicions::default(),
            unhurried_until: cx.now,
            stale_since: None,
            patience: None,
            has_returned: returned,
            rejoin_grace: returned.then_some(cx.now + REJOIN_GRACE),
            adults: 0,
            spare_delay: None,
            longest_delay: cx.now,
            way_for_purges: None,
            needs_room: false,
        }
    }

    pub fn shortfall(&self) -> Shortfall {
        self.fetcher.shortfall
    }

    /// The radius to ask the elders for: as a newcomer, or in place of the one that it has.
    pub fn intent(&self) -> Option<Intent> {
        let (aim, radius) = (self.neighbours.aim(), self.neighbours.radius());
        let gains = !self.neighbours.is_adult() || aim > radius;
        let intent = if gains || self.resizer.is_forced { Intent::Serve } else { Intent::Trim };
        // A disk that is full of extra copies must delete them before it can fetch. But one that is
        // full from standing in for others may be unable to, until the radii have changed.
        let makes_room = self.shortfall().lacks_room_to_grow && !self.resizer.is_relieving;
        let is_ready = || self.has_share() && !self.resizer.is_in_doubt() && !makes_room;
        (if gains { is_ready() } else { aim < radius }).then_some(intent(aim))
    }

    /// Whether the node has all that it would keep and can get. One that has no room for the rest may
    /// still be of use to a section that is full, unless it has been demoted. In any other it would
    /// only displace a holder that has room.
    ///
    /// The spares count too. An adult that lacks them has pushed back one that has them, and the next
    /// death nearby would make it a holder with gigabytes to fetch.
    fn has_share(&self) -> bool {
        let close = self.neighbours.iter().filter(|(_, neighbour)| neighbour.close);
        let awaited =
            |address| self.patience.is_some() || self.reconciliations.is_advancing(address);
        self.stale_since.is_none()
            && !self.neighbours.is_dirty()
            && self.fetcher.has_all()
            && !(self.needs_room && self.shortfall().lacks_room)
            && close.clone().any(|(_, neighbour)| neighbour.heard)
            // Four neighbours could be all who have some chunk, so fewer than that may be unheard.
            && close.clone().filter(|(_, neighbour)| !neighbour.heard).count() < RECEIPTS
            && close.clone().all(|(address, neighbour)| neighbour.heard || !awaited(address))
    }

    /// The node has another capacity. If it `may_grow`, it need not wait out the day.
    pub fn handle_capacity(&mut self, now: Time, may_grow: bool) {
        if may_grow {
            self.resizer.grow_at = now;
        }
        self.set_dirty(now);
    }

    pub fn handle_section(&mut self, cx: &mut Context, storage: &mut Storage) {
        self.fetcher.fellows.handle_section(cx);
        self.needs_room = cx.section.demoted().any(|address| *address == cx.address)
            || !cx.section.is_adult(&cx.address) && !cx.section.is_tight(cx.network.params());
        if self.has_returned && !self.neighbours.is_adult() && cx.section.is_adult(&cx.address) {
            self.rejoin_grace = Some(cx.now + REJOIN_GRACE);
        }
        let before = std::mem::replace(&mut self.adults, cx.section.adults().count());
        if before > self.adults && self.neighbours.is_adult() {
            let until =
                self.spare_delay.unwrap_or(cx.now) + SPARE_DELAY.0 * (before - self.adults) as u32;
            self.spare_delay = Some(until.min(cx.now + SPARE_DELAY.1));
            self.longest_delay = cx.now + WAY_FOR_HOLDERS;
        }
        self.refresh(cx, storage);
    }

    /// Holders' copies take the node's uplink `until` then, so it fetches no spares. Each would change
    /// what it has, and every neighbour that compares would then need a list.
    pub fn give_way(&mut self, now: Time, until: Time) {
        let until = until.min(self.longest_delay);
        if self.spare_delay.unwrap_or(now) < until && self.spare_delay.replace(until).is_none() {
            self.set_dirty(now);
        }
    }

    fn refresh(&mut self, cx: &mut Context, storage: &mut Storage) {
        let ask_all =
            self.neighbours.refresh(cx, &mut storage.catalog, self.rejoin_grace.is_some());
        self.unhurried_until = cx.now + REFRESH_REST * self.examiner.false_alarms;
        self.suspicions.dirty = true;
        self.request_reconciliations(cx.now, ask_all);
        self.reconciliations.prune(cx, &self.neighbours);
        self.fetcher.prune(cx, &storage.catalog, &self.neighbours);
        self.resizer.look_again();
        self.plan(cx, storage);
    }

    fn refresh_at(&self) -> Option<Time> {
        self.neighbours.is_dirty().then_some(self.unhurried_until)
    }

    fn request_reconciliations(&mut self, now: Time, all: bool) {
        for (address, neighbour) in self.neighbours.iter().filter(|(_, n)| n.answers()) {
            let unheard = !neighbour.heard && !self.reconciliations.is_pending(address);
            if all && self.reconciliations.is_pending(address)
                || neighbour.close && (all || unheard)
            {
                self.reconciliations.request(now, *address);
            }
        }
        let gains = !self.neighbours.is_adult() || self.neighbours.aim() > self.neighbours.radius();
        if all && gains {
            self.patience = Some(now + RECONCILIATION_PATIENCE);
        }
    }

    /// Some chunk has come or gone, here or at a neighbour.
    pub fn set_dirty(&mut self, now: Time) {
        self.stale_since.get_or_insert(now);
    }

    fn plan(&mut self, cx: &Context, storage: &mut Storage) {
        self.stale_since = None;
        self.resizer.update(cx, storage, &mut self.neighbours);
        self.census.count(cx, &self.neighbours);
        let spares = self.rejoin_grace.or(self.spare_delay).is_none()
            && !self.neighbours.is_leaving()
            && !self.census.is_outage(cx.now);
        self.fetcher.plan(cx.now, storage, &self.neighbours, spares, &mut self.nonces.rng());
        self.search.update(cx.now, self.shortfall().in_doubt, self.neighbours.transfer_time());
    }

    /// Takes every adult into view for a while, and asks what it has.
    fn search_section(&mut self, cx: &Context) {
        for (&adult, _) in cx.section.adults() {
            self.neighbours.suspect(cx, adult);
        }
        self.reconcile_with(cx.now, |_, _| true);
    }

    fn plan_at(&self) -> Option<Time> {
        let wait = if self.reconciliations.any_running() { PLAN_AFTER.1 } else { PLAN_AFTER.0 };
        self.stale_since.map(|since| since + wait)
    }

    /// A request has come from `key`.
    pub fn heard_from(&mut self, key: &PublicKey) {
        if let Some((&address, _)) = self.neighbours.with_key(key) {
            self.examiner.answered(&mut self.neighbours, address);
        }
    }

    /// The failure detector cannot reach this member.
    pub fn suspect(&mut self, now: Time, member: Address) {
        if self.neighbours.get(&member).is_some_and(|neighbour| neighbour.close) {
            self.examiner.probe(now, member);
        }
    }

    /// Takes note of what another member has found.
    pub fn handle_suspicions(&mut self, cx: &Context, from: PublicKey, suspicions: Vec<Suspicion>) {
        for suspicion in suspicions.into_iter().take(MAX_SUSPICIONS) {
            self.suspicions.hear(cx, from, suspicion);
        }
    }

    fn look_into_suspicions(&mut self, cx: &Context) {
        let suspicions =
            self.suspicions.take_due(cx, &mut self.neighbours, self.examiner.false_alarms);
        for Suspicion { member, chunk } in suspicions {
            self.examiner.probe(cx.now, member);
            self.reconciliations.request(cx.now, member);
            if chunk.is_some() {
                let many = self.suspicions.allow_samples(cx.now, member);
                let samples = if many { SAMPLES_AFTER_A_REPORT } else { 1 };
                self.examiner.challenge(cx.now, member, chunk, samples);
            }
        }
    }

    pub fn handle_offer(
        &mut self,
        now: Time,
        storage: &mut Storage,
        from: &PublicKey,
        chunks: impl Iterator<Item = (Address, u32)>,
    ) {
        let Some((_, neighbour)) = self.neighbours.with_key(from).filter(|(_, n)| n.serves())
        else {
            let lacked = chunks.map(|(chunk, _)| chunk).filter(|it| !storage.catalog.holds(it));
            return self.fetcher.fellows.handle_offer(from, lacked);
        };
        let mut chunks = chunks.filter(|(chunk, _)| self.neighbours.share().covers(chunk));
        // What there is no room to remember now, a later reconciliation brings.
        chunks.all(|chunk| storage.catalog.claim(neighbour.flag, chunk));
        self.set_dirty(now);
    }

    /// Someone has brought a chunk that takes so many `bytes`. If it was taken, its other holders will
    /// have to store it too. If not, they may have more room by now than they have told of.
    pub fn handle_new_chunk(
        &mut self,
        cx: &mut Context,
        catalog: &Catalog,
        (chunk, bytes): (Address, u64),
        was_taken: bool,
    ) {
        if was_taken {
            for (holder, _) in cx.section.holders(&chunk) {
                self.neighbours.note(&holder, |n| n.room = n.room.saturating_sub(bytes));
            }
        } else {
            for holder in self.neighbours.holders_without_room(cx, catalog, (&chunk, bytes)) {
                self.offers.ask_for_room(cx, &self.neighbours, holder);
            }
        }
    }

    /// Work on the disk has ended. A holder whose disk keeps failing names itself, so that the elders test it as
    /// they would any holder that does not store, and give its place to the next.
    pub fn handle_disk(
        &mut self,
        cx: &mut Context,
        storage: &Storage,
        job: &Job,
        result: &DiskResult,
    ) -> Option<Refused> {
        let (now, address) = (cx.now, job.address);
        match (&job.purpose, &job.work, result) {
            (Purpose::Answer(_), Work::Store(_), Ok(_)) => {
                self.offers.stored(now, address, true);
                self.set_dirty(now);
            }
            (Purpose::Fetch, _, Ok(_)) => self.fetched(now, address, StoreEnd::Durable),
            (Purpose::Fetch, ..) if storage.is_blocked(now, &address) => {
                self.fetched(now, address, StoreEnd::FileBlocked);
            }
            (Purpose::Fetch, ..) => {
                self.fetched(now, address, StoreEnd::DiskRefused);
                let is_holder = cx.section.holders(&address).iter().any(|it| it.0 == cx.address);
                let steps_down =
                    is_holder && storage.is_failing() && self.fetcher.has_paused_in_vain();
                return steps_down.then_some(Refused { holder: cx.address, chunk: address });
            }
            (Purpose::Scrub, ..) => self.scrubber.finished(),
            (Purpose::Nobody, ..) => self.set_dirty(now),
            _ => {}
        }
        None
    }

    /// A copy is damaged or gone. While it was here, nothing made the node ask who else has one.
    pub fn found_damage(&mut self, now: Time, storage: &Storage) {
        self.scrubber.allow(storage, true);
        self.reconcile_with(now, |_, n| n.close);
    }

    /// The disk has stored a fetched chunk, or failed to.
    fn fetched(&mut self, now: Time, chunk: Address, ended: StoreEnd) {
        self.fetcher.stored(now, &chunk, ended, self.neighbours.is_adult());
        let durable = ended == StoreEnd::Durable;
        if durable && self.neighbours.is_adult() {
            self.offers.stored(now, chunk, false);
        } else if durable {
            self.fetcher.fellows.stored(now, chunk);
        }
        if !durable || self.fetcher.is_done() {
            self.set_dirty(now);
        }
    }

    fn callee(&self, id: CallId) -> Option<Address> {
        (self.fetcher.callee(id))
            .or_else(|| self.offers.callee(id))
            .or_else(|| self.reconciliations.callee(id))
            .or_else(|| self.examiner.callee(id))
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.callee(id).is_some() || self.fetcher.awaits_fellow(id)
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        id: CallId,
        result: CallResult,
    ) -> Option<Refused> {
        if self.fetcher.awaits_fellow(id) {
            if !self.fetcher.handle_fellows_reply(cx, storage, (id, result)) {
                self.set_dirty(cx.now);
            }
            return None;
        }
        let callee = self.callee(id)?;
        if result.is_ok() {
            self.examiner.answered(&mut self.neighbours, callee);
            self.census.answered.insert(callee, cx.now);
        } else {
            self.examiner.probe(cx.now, callee);
        }
        let Self { neighbours, nonces, .. } = self;
        if self.fetcher.callee(id).is_some() {
            if let Err(chunk) = self.fetcher.handle_reply(cx, storage, neighbours, (id, result)) {
                self.examiner.challenge(cx.now, callee, Some(chunk), 1);
                self.set_dirty(cx.now);
            }
        } else if self.offers.callee(id).is_some() {
            match self.offers.handle_reply(cx, neighbours, (id, result))? {
                Checked::Claims(chunk) => {
                    let len = storage.catalog.get(&chunk)?.len;
                    storage.catalog.claim(neighbours.flag(&callee)?, (chunk, len));
                    self.examiner.challenge(cx.now, callee, Some(chunk), 1);
                }
                // It may be among the dead, or be waiting for this very node. A complaint costs a handshake
                // with each elder, and the next write brings another check.
                Checked::Refuses(_) if self.spare_delay.is_some() => {}
                Checked::Refuses(chunk) => return Some(Refused { holder: callee, chunk }),
            }
        } else if self.reconciliations.callee(id).is_some() {
            let progress = self.reconciliations.handle_reply(
                cx,
                &mut storage.catalog,
                neighbours,
                callee,
                result,
            );
            if matches!(progress, ReplyEffect::Ended { .. })
                && !self.reconciliations.is_pending(&callee)
            {
                self.suspicions.observe(cx, &storage.catalog, (neighbours, callee), nonces);
            }
            // The routine round has found chunks that this node had never heard of. The other
            // neighbours may have them too, or more that it has missed.
            if progress == (ReplyEffect::Ended { news: true })
                && self.anti_entropy.last == Some(callee)
            {
                self.reconcile_with(cx.now, |other, n| n.close && *other != callee);
            }
            self.set_dirty(cx.now);
        } else if self.examiner.handle_reply(cx.now, &mut storage.catalog, neighbours, (id, result))
        {
            self.reconciliations.request(cx.now, callee);
        }
        None
    }

    /// Reconciles with the `chosen` among the neighbours that answer.
    fn reconcile_with(&mut self, now: Time, chosen: impl Fn(&Address, &Neighbour) -> bool) {
        for (address, _) in self.neighbours.iter().filter(|(it, n)| n.answers() && chosen(it, n)) {
            self.reconciliations.ensure(now, *address);
        }
    }

    /// Leavers prove nothing. If each kept asking all the others, many would fill their uplinks with that.
    pub fn ask_those_who_stay(&mut self, now: Time) {
        self.reconcile_with(now, |_, neighbour| neighbour.close && !neighbour.leaving);
    }

    /// Does all that is due, and says when to come back. A node that is about to leave `fetches` no more.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        fetches: bool,
    ) -> Option<Time> {
        let now = cx.now;
        self.patience.take_if(|until| *until <= now);
        if self.rejoin_grace.take_if(|until| *until <= now).is_some() {
            self.refresh(cx, storage);
        }
        if self.spare_delay.take_if(|until| *until <= now).is_some() {
            self.set_dirty(now);
        }
        if self.anti_entropy.next_at <= now {
            self.anti_entropy(cx, storage);
        } else if now.reached(self.refresh_at()) {
            self.refresh(cx, storage);
        } else if now.reached(self.plan_at()) {
            self.plan(cx, storage);
        }
        if self.resizer.is_trying() && self.has_share() {
            self.resizer.handle_share(&mut self.neighbours);
        }
        if self.search.take_due(now) {
            self.search_section(cx);
        }
        self.look_into_suspicions(cx);
        self.way_for_purges =
            cx.notices.lacks_purges().then(|| self.way_for_purges.unwrap_or(now + WAY_FOR_PURGES));
        let held_until = self.way_for_purges.filter(|until| now < *until);
        if held_until.is_none() {
            self.reconciliations.start_due(
                cx,
                (&storage.catalog, &self.neighbours),
                &mut self.nonces,
            );
        }
        self.examiner.send_due(cx, &storage.catalog, &mut self.neighbours, &mut self.nonces);
        self.offers.send_due(cx, &storage.catalog, &self.neighbours);
        // A node that has just returned waits a moment before it fetches, as others that returned
        // with it may be admitted next.
        let waits = self.rejoin_grace.and(self.patience).is_some() && !self.neighbours.is_adult();
        let fetches = fetches && !waits && held_until.is_none();
        if fetches {
            self.fetcher.pump(cx, storage, &self.neighbours);
        }
        self.scrubber.pump(cx, storage);
        earliest([
            Some(self.anti_entropy.next_at),
            self.patience,
            self.rejoin_grace,
            self.spare_delay,
            self.plan_at(),
            self.refresh_at(),
            self.suspicions.poll_timeout(),
            held_until.or(self.reconciliations.poll_timeout()),
            self.search.poll_timeout(),
            self.examiner.poll_timeout(),
            self.offers.poll_timeout(),
            self.fetcher.poll_timeout(now).filter(|_| fetches),
        ])
    }

    /// The routine that makes repair level-triggered: whatever has been missed, this finds.
    fn anti_entropy(&mut self, cx: &mut Context, storage: &mut Storage) {
        self.suspicions.count_votes(cx.now, &mut self.neighbours);
        self.refresh(cx, storage);
        let this_turn = self.anti_entropy.advance(cx, &self.neighbours);
        self.examiner.false_alarms = self.examiner.false_alarms.saturating_sub(1);
        // A radius that should shrink and does not may be waiting for the next holders' word.
        let waits_to_shrink = storage.room().is_shrinking() && self.intent().is_none();
        // Near a full disk, who must stand in and what may be deleted depend on who else is full,
        // and on what each of those has. One neighbour in a round would take many minutes to tell.
        let is_near_full = storage.is_full() || self.neighbours.within_reach().any(|(_, n)| n.full);
        let Self { anti_entropy, examiner, neighbours, nonces, suspicions, .. } = self;
        for (address, n) in neighbours.iter().filter(|(_, neighbour)| neighbour.answers()) {
            // The claims of a doubted neighbour decide what this node fetches.
            if this_turn == Some(*address)
                || n.close && (waits_to_shrink || is_near_full)
                || n.is_doubted()
                || n.takes_copies() && suspicions.is_due(cx.now, address)
            {
                self.reconciliations.ensure(cx.now, *address);
            }
        }
        for address in anti_entropy.whom_to_challenge(cx, &storage.catalog, neighbours, nonces) {
            examiner.challenge(cx.now, address, suspicions.named_chunk(&address, nonces), 1);
        }
        for adult in self.census.due(cx, neighbours) {
            neighbours.suspect(cx, adult);
            examiner.probe(cx.now, adult);
        }
        anti_entropy::report_overdue(cx, neighbours, nonces);
        self.scrubber.allow(storage, false);
    }
}
