//! What a node makes of signs that prove nothing: others' reports, and a holder's want of progress.
//!
//! A report is never believed, only looked into, and a look costs a handshake. When machines are short
//! of processor time, handshakes make nodes look silent, which causes more reports. So a node looks
//! only at adults that it might have to stand in for, and only a few looks may be false alarms. The
//! reporters take turns, so that a liar cannot drown a true report in false ones.
//!
//! A holder that claims nothing fails no challenge. Its fellow holders see what it lacks, and report it.
//! The adult that should stand in cannot see that, as the chunks are outside its share. So it *doubts*
//! the holder on their word. A false doubt costs little, as an honest holder does claim its chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::crypto::Nonces;
use crate::custody::catalog::Catalog;
use crate::custody::neighbours::{Neighbour, Neighbours};
use crate::io::Context;
use crate::network::{HOLDERS, RECEIPTS};
use crate::share::overlapping_adults;
use crate::wire::custody::Suspicion;
use crate::{Address, PublicKey, Radius, Time};

/// At most so many looks that have not confirmed their report, in any such time. That is about
/// enough for all the other keepers of one chunk.
const LOOKS: (usize, Duration) = (6, Duration::from_secs(20));
/// The least time between two looks at one adult that take many samples. All its neighbours take them.
const SAMPLES_EVERY: Duration = Duration::from_secs(60);
/// Long enough to fetch some of a doubted holder's chunks, and then to see for oneself.
const REPORT_LASTS: Duration = Duration::from_secs(180);
/// A holder is doubted if it gets under a quarter of what it lacks in a quarter of the time to repair.
const PATIENCE: Duration = Duration::from_secs(45);
/// The chunks by which that is judged. The holder does not know which they are.
const SAMPLE: usize = 32;

#[derive(Clone, Copy, Debug, Default)]
struct Report {
    chunk: Option<Address>,
    at: Time,
    /// Since when it has waited for a look, if it does.
    waits_since: Option<Time>,
}

#[derive(Clone, Debug, Default)]
pub struct Suspicions {
    /// The latest about each adult from each member.
    reports: BTreeMap<(Address, PublicKey), Report>,
    /// The looks that each reporter has had, for as long as more of its reports wait.
    spent: BTreeMap<PublicKey, u64>,
    /// When each recent look began.
    looks: BTreeMap<Address, Time>,
    /// When each of the recent looks with many samples began.
    sampled: BTreeMap<Address, Time>,
    /// Whether something has happened that may make a look due.
    pub dirty: bool,
    /// When to judge each holder that lacks chunks, and by which.
    lacks: BTreeMap<Address, (Time, Vec<Address>)>,
}

impl Suspicions {
    pub fn hear(&mut self, cx: &Context, from: PublicKey, Suspicion { member, chunk }: Suspicion) {
        if cx.section.is_adult(&member) && member != cx.address {
            let report = self.reports.entry((member, from)).or_default();
            *report =
                Report { chunk, at: cx.now, waits_since: report.waits_since.or(Some(cx.now)) };
            self.dirty = true;
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.looks.values().min().map(|at| *at + LOOKS.1)
    }

    /// The reports to look into now, which are fewer after `false_alarms`. Their adults are taken into view.
    pub fn take_due(
        &mut self,
        cx: &Context,
        all: &mut Neighbours,
        false_alarms: u32,
    ) -> Vec<Suspicion> {
        if !std::mem::take(&mut self.dirty) && !cx.now.reached(self.poll_timeout()) {
            return Vec::new();
        }
        self.looks.retain(|_, at| cx.now - *at < LOOKS.1);
        let (mut suspected, mut reporters) = (BTreeSet::new(), BTreeSet::new());
        for ((member, reporter), report) in &mut self.reports {
            // Of one that is known to be full, only a failed challenge is news.
            let is_news = all.is_usable(member)
                || report.chunk.is_some() && all.get(member).is_some_and(Neighbour::copies_count);
            report.waits_since.take_if(|_| !is_news || cx.now - report.at >= REPORT_LASTS / 2);
            suspected.extend(report.waits_since.map(|_| *member));
            reporters.extend(report.waits_since.map(|_| *reporter));
        }
        self.spent.retain(|reporter, _| reporters.contains(reporter));
        let unconfirmed = self.looks.keys().filter(|member| all.is_usable(member)).count();
        let turns = LOOKS.0.div_ceil(1 + false_alarms as usize).saturating_sub(unconfirmed);
        if suspected.is_empty() || turns == 0 {
            return Vec::new();
        }
        let mut trusted = Vec::from_iter(cx.section.places());
        trusted.retain(|(adult, _)| all.is_usable(adult) && !suspected.contains(adult));
        // This node would be a keeper without the member, so it is at most the next after them.
        let reach = cx.network.params().copies() + 1;
        let abroad = cx.section.abroad(cx.notices);
        let matters = |member: &Address| {
            let adults = [&trusted[..], &[(*member, Radius::UNLIMITED)]].concat();
            all.get(member).is_some_and(|neighbour| neighbour.close)
                || overlapping_adults(&cx.address, cx.section.prefix(), &adults, reach, &abroad)
                    .contains(member)
        };
        suspected.retain(|member| !self.looks.contains_key(member) && matters(member));
        let due = std::iter::from_fn(|| self.take_next(cx.now, &mut suspected)).take(turns);
        due.filter(|suspicion| all.suspect(cx, suspicion.member)).collect()
    }

    /// Begins a look at one of the `due`, for the oldest report of those who have had the fewest.
    fn take_next(&mut self, now: Time, due: &mut BTreeSet<Address>) -> Option<Suspicion> {
        let waiting = self
            .reports
            .iter()
            .filter(|(key, it)| due.contains(&key.0) && it.waits_since.is_some());
        let (&(member, reporter), &Report { chunk, .. }) =
            waiting.min_by_key(|(key, it)| (self.spent.get(&key.1), it.waits_since))?;
        // One that names another chunk may still be true if this one is not.
        for (_, report) in self.reports.iter_mut().filter(|(key, _)| key.0 == member) {
            report.waits_since.take_if(|_| report.chunk.is_none() || report.chunk == chunk);
        }
        *self.spent.entry(reporter).or_default() += 1;
        self.looks.insert(member, now);
        due.remove(&member);
        Some(Suspicion { member, chunk })
    }

    /// Whether the look at `member` that begins now may take many samples.
    pub fn allow_samples(&mut self, now: Time, member: Address) -> bool {
        self.sampled.retain(|_, at| now - *at < SAMPLES_EVERY);
        *self.sampled.entry(member).or_insert(now) == now
    }

    /// A reconciliation has just shown all that `holder` claims.
    pub fn observe(
        &mut self,
        cx: &Context,
        catalog: &Catalog,
        (neighbours, holder): (&mut Neighbours, Address),
        nonces: &mut Nonces,
    ) {
        let Some(flag) = neighbours.flag(&holder).filter(|_| neighbours.stands_in()) else {
            return;
        };
        let (own, theirs) = (neighbours.share(), neighbours.assigned_share_of(cx, holder));
        let unclaimed = catalog.under(own.prefix(), None).filter(|(_, k)| !k.claims.has(flag));
        let lacking = unclaimed.filter(|(chunk, known)| {
            known.held && theirs.rank(chunk).is_some_and(|rank| rank < HOLDERS) && own.covers(chunk)
        });
        let lacking = Vec::from_iter(lacking.map(|(chunk, _)| *chunk));
        if !lacking.is_empty() && self.lacks.get(&holder).is_some_and(|it| cx.now < it.0) {
            return;
        }
        let (_, before) = self.lacks.remove(&holder).unwrap_or_default();
        let still = Vec::from_iter(before.iter().filter(|it| lacking.binary_search(it).is_ok()));
        let shirked = (still.len() * 4 > before.len() * 3).then(|| *still[0]);
        neighbours.note(&holder, |neighbour| neighbour.shirked = shirked);
        if !lacking.is_empty() {
            let chunks = nonces.rng().choose_multiple(lacking, SAMPLE);
            self.lacks.insert(holder, (cx.now + PATIENCE + neighbours.transfer_time(), chunks));
        }
    }

    /// Sets who is doubted on the word of two or more. That is no more than all holders but one, or two
    /// liars could make a node look at the whole section. Each reporter's one vote is divided among those
    /// that it names, so it takes four liars to outweigh each member that tells the truth.
    pub fn count_votes(&mut self, now: Time, neighbours: &mut Neighbours) {
        self.lacks.retain(|holder, _| neighbours.get(holder).is_some());
        self.reports.retain(|_, report| now - report.at < REPORT_LASTS);
        let mut named = BTreeMap::<_, Vec<_>>::new();
        for ((member, reporter), _) in self.reports.iter().filter(|(_, it)| it.chunk.is_some()) {
            named.entry(*member).or_default().push(reporter);
        }
        named.retain(|it, by| {
            by.len() > 1 && neighbours.get(it).is_some_and(Neighbour::takes_copies)
        });
        let mut names = BTreeMap::<_, u32>::new();
        named.values().flatten().for_each(|reporter| *names.entry(reporter).or_default() += 1);
        let vote = |reporter| u64::from(u32::MAX / names[reporter]);
        let votes = named.iter().map(|(member, by)| (by.iter().map(vote).sum::<u64>(), *member));
        let first = BTreeSet::from_iter(votes).into_iter().rev().take(RECEIPTS);
        let first = Vec::from_iter(first.map(|(_, member)| member));
        for address in Vec::from_iter(neighbours.iter().map(|(address, _)| *address)) {
            neighbours.note(&address, |neighbour| neighbour.is_named = first.contains(&address));
        }
    }

    /// One of the chunks that the `member` is said not to produce. Now and then it is none, or an
    /// accomplice could pick all its challenges.
    pub fn named_chunk(&self, member: &Address, nonces: &mut Nonces) -> Option<Address> {
        let about = self.reports.iter().filter(|(key, _)| key.0 == *member);
        nonces.rng().choice(Vec::from_iter(about.map(|(_, report)| report.chunk).chain([None])))?
    }

    /// Whether the holder's progress is due to be judged.
    pub fn is_due(&self, now: Time, holder: &Address) -> bool {
        self.lacks.get(holder).is_some_and(|(due, _)| *due <= now)
    }
}
