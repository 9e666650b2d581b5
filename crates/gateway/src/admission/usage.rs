//! What each address has lately asked of the network, refused or not.
//!
//! That decides two things. The *class* is absolute: an address is bulk while it asks for more than a school does.
//! It takes a minute or so to show, and decides who may draw on the nodes' reserves. The [`Rank`] is relative, and shows
//! within a second. It decides the order in the queue, so a crawl at many addresses that are each lighter than a class
//! would tell still comes after people. Only what is asked while the network is busy counts towards it, less what
//! the address asked for while it was not. So a school that was reading before a crawl began is not taken for its cause.

use std::time::Duration;

use quick_cache::unsync::Cache;
use sectionstore_client::Class;
use sectionstore_protocol::io::Source;
use tokio::time::Instant;
use tracing::info;

use super::Shortage;
use super::window::Lane;

const MIB: f64 = (1 << 20) as f64;
/// What an address may ask for each second, for ever, as a person: a school opens two records of 2 MiB.
const PERSON_BYTES_PER_S: f64 = 4.5 * MIB;
/// How far it may be ahead of that in opening files: 64 records, or 2,000 thumbnails.
const OPENED_BURST_BYTES: f64 = 128.0 * MIB;
/// The same with all that follows the first 4 MiB of each: a few masters, or a film.
const ALL_BURST_BYTES: f64 = 4096.0 * MIB;
/// However much it has asked for, an address that stops is a person again after this long.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// What counts towards a rank falls by a factor of e in this time.
const DECAY: Duration = Duration::from_secs(10);
/// The same for what an address usually asks for, while the network is too busy to show that.
const USUAL_DECAY: Duration = Duration::from_secs(600);
/// No more is usual than what a school asks for.
const MOST_USUAL_BYTES: f64 = PERSON_BYTES_PER_S * DECAY.as_secs_f64();
/// They take 6 MiB. The table keeps those that ask again and again.
const ADDRESSES: usize = 32_768;
/// For this long after a person's read, heavy readers leave room for the next.
const PEOPLE_STAY: Duration = Duration::from_secs(60);
/// An address counts as held back for this long after a refusal.
const HELD_BACK_FOR: Duration = Duration::from_secs(60);
/// The log names one such address at most in this time.
const LOG_EVERY: Duration = Duration::from_secs(10);

/// One address's reads of one kind. They are ranked apart, so that one pupil's download does not hold up a school.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Flow {
    /// None for the gateway itself.
    pub source: Option<Source>,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Kind {
    /// A folder's page, a thumbnail or a block, before its request's headers.
    Small,
    /// A larger read before the headers.
    Record,
    /// What follows the headers.
    Rest,
    /// Any read of a request that is bulk in itself.
    Marked,
}

impl Kind {
    /// A small read takes about half of the processor time that its room in the window stands for.
    fn weight(self) -> f64 {
        if self == Self::Small { 0.5 } else { 1.0 }
    }

    /// Whether a new request may be waiting for it.
    pub fn opens(self) -> bool {
        self != Self::Rest
    }
}

/// How much a flow has lately asked for while the network was busy: 0 up to 1 MiB, and four more for each doubling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank(pub u8);

impl Rank {
    /// Up to 3 MiB. All who open one record are equal, so they are served in the order in which they came.
    pub const ONE_RECORD: Self = Self(6);
    /// Three records, or a page of 200 thumbnails.
    pub const HEAVIEST_LIGHT: Self = Self(10);
    const LIGHTEST_BULK: Self = Self(24);
    /// About 400 MiB.
    pub const HEAVIEST: Self = Self(35);

    fn of(bytes: f64) -> Self {
        Self((4.0 * (bytes / MIB).log2()) as u8).min(Self::HEAVIEST)
    }

    pub fn of_person(self, kind: Kind) -> Self {
        match kind {
            Kind::Record => self.max(Self::ONE_RECORD),
            Kind::Rest => self.min(Self(Self::LIGHTEST_BULK.0 - 1)),
            Kind::Small | Kind::Marked => self,
        }
    }

    /// Bulk counts four times.
    pub fn of_bulk(self) -> Self {
        Self(self.0 + 8).clamp(Self::LIGHTEST_BULK, Self::HEAVIEST)
    }

    pub fn is_far_lighter_than(self, other: Self) -> bool {
        self.0 + 4 <= other.0
    }

    pub fn lane(self) -> Lane {
        if self <= Self::HEAVIEST_LIGHT { Lane::Light } else { Lane::Heavy }
    }
}

#[derive(Clone, Copy)]
struct Account {
    at: Instant,
    /// How far it is ahead of a person's rate: in opening files, and in all.
    ahead_bytes: [f64; 2],
    /// By [`Kind`]: what it has asked for while the network was busy, and otherwise.
    ranked_bytes: [f64; 4],
    usual_bytes: [f64; 4],
    held_back: Option<Instant>,
}

impl Account {
    fn aged(mut self) -> Self {
        let age = std::mem::replace(&mut self.at, Instant::now()).elapsed();
        let (leaked, kept) =
            (PERSON_BYTES_PER_S * age.as_secs_f64(), (-age.div_duration_f64(DECAY)).exp());
        self.ahead_bytes = self.ahead_bytes.map(|bytes| (bytes - leaked).max(0.0));
        self.ranked_bytes = self.ranked_bytes.map(|bytes| bytes * kept);
        self
    }
}

pub(super) struct Usage {
    accounts: Cache<Option<Source>, Account>,
    /// The last two addresses at which people have opened something, the latest first.
    people: [Option<(Source, Instant)>; 2],
    logged: Option<Instant>,
}

impl Usage {
    const BURSTS: [f64; 2] = [OPENED_BURST_BYTES, ALL_BURST_BYTES];

    pub fn new() -> Self {
        Self { accounts: Cache::new(ADDRESSES), people: [None; 2], logged: None }
    }

    fn account(&self, source: Option<Source>) -> Account {
        let (ahead_bytes, ranked_bytes, usual_bytes, held_back) = Default::default();
        let new =
            || Account { at: Instant::now(), ahead_bytes, ranked_bytes, usual_bytes, held_back };
        self.accounts.get(&source).map_or_else(new, |account| account.aged())
    }

    /// It counts towards the flow's rank only if the network `is_busy`.
    pub fn count(&mut self, flow: Flow, bytes: usize, is_busy: bool) {
        let age = self.accounts.peek(&flow.source).map_or(Duration::ZERO, |it| it.at.elapsed());
        let (mut account, bytes) = (self.account(flow.source), bytes as f64);
        let kept = (-age.div_duration_f64(if is_busy { USUAL_DECAY } else { DECAY })).exp();
        account.usual_bytes = account.usual_bytes.map(|bytes| (bytes * kept).min(MOST_USUAL_BYTES));
        let sums = if is_busy { &mut account.ranked_bytes } else { &mut account.usual_bytes };
        sums[flow.kind as usize] += flow.kind.weight() * bytes;
        // A marked request is no sign that others at its address are robots.
        if let Some(source) = flow.source.filter(|_| flow.kind != Kind::Marked) {
            let most = PERSON_BYTES_PER_S * FORGIVEN_AFTER.as_secs_f64();
            let counted = [if flow.kind.opens() { bytes } else { 0.0 }, bytes];
            account.ahead_bytes = [0, 1]
                .map(|at| (account.ahead_bytes[at] + counted[at]).min(Self::BURSTS[at] + most));
            if flow.kind.opens() && account.ahead_bytes[0] <= OPENED_BURST_BYTES {
                let other = self.people.into_iter().flatten().find(|(other, _)| *other != source);
                self.people = [Some((source, account.at)), other];
            }
        }
        self.accounts.insert(flow.source, account);
    }

    pub fn class(&self, flow: Flow) -> Class {
        let mut ahead = self.account(flow.source).ahead_bytes.into_iter().zip(Self::BURSTS);
        match flow.kind == Kind::Marked || ahead.any(|(bytes, burst)| bytes > burst) {
            true => Class::Bulk,
            false => Class::Person,
        }
    }

    pub fn rank(&self, flow: Flow) -> Rank {
        Rank::of(self.ranked_bytes(flow))
    }

    /// Whether this read of so many `bytes` is one of its first two, as a typical record's are.
    pub fn is_newcomer(&self, flow: Flow, bytes: usize) -> bool {
        self.ranked_bytes(flow) < 2.5 * flow.kind.weight() * bytes as f64
    }

    fn ranked_bytes(&self, flow: Flow) -> f64 {
        let Account { ranked_bytes, usual_bytes, .. } = self.account(flow.source);
        ranked_bytes[flow.kind as usize] - usual_bytes[flow.kind as usize]
    }

    /// Whether it would be heavy if all that it has lately asked for counted.
    pub fn has_drawn_much(&self, flow: Flow) -> bool {
        let Account { ranked_bytes, usual_bytes, .. } = self.account(flow.source);
        Rank::of(ranked_bytes[flow.kind as usize] + usual_bytes[flow.kind as usize]).lane()
            == Lane::Heavy
    }

    /// Whether people have lately read at another address than `source`.
    pub fn has_others(&self, source: Option<Source>) -> bool {
        let mut people = self.people.into_iter().flatten();
        people.any(|(other, at)| Some(other) != source && at.elapsed() < PEOPLE_STAY)
    }

    /// Only the log has the address, as the metrics and pages are public.
    pub fn note_held_back(&mut self, source: Source, shortage: Shortage) {
        let account = Account { held_back: Some(Instant::now()), ..self.account(Some(source)) };
        self.accounts.insert(Some(source), account);
        if self.logged.is_none_or(|then| then.elapsed() >= LOG_EVERY) {
            self.logged = account.held_back;
            info!(addresses = self.held_back(), "holding back {source}: {shortage}");
        }
    }

    #[cfg(test)]
    pub fn addresses(&self) -> usize {
        self.accounts.len()
    }

    pub fn held_back(&self) -> usize {
        let times = self.accounts.iter().filter_map(|(_, account)| account.held_back);
        times.filter(|then| then.elapsed() < HELD_BACK_FOR).count()
    }
}
