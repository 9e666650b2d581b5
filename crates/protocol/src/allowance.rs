//! How a node spends its owner's monthly allowance of traffic.
//!
//! Every byte counts, sent or received. What the node does for its section (votes, probes and repair)
//! is never held back, as promises rest on it. Strangers get what that leaves:
//!
//! | of the allowance | |
//! |---|---|
//! | up to 75% | What is left of this, divided by the hours that are left of the month, is the *hour's budget*. A stranger is given a chunk only if its source has then had no more of that than remains for all others. |
//! | 75% to 92% | The budget is nothing, so readers are told "busy". The node does its part. |
//! | 92% to 100% | The node [steps aside](Level::SteppingAside): it leaves, in the usual way. |
//! | 100% | It is [spent](Level::Spent), and closes its socket. |
//!
//! The state machine knows nothing of all this. It is for the transport, which sees the bytes, and
//! for the driver. `journal/allowance.md` has the reasons.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::io::Source;
use crate::wire::{Response, custody};

/// Less would be little more than `IN_FLIGHT_BYTES`, and is surely a slip.
pub const LEAST_BYTES: u64 = 100_000_000;
/// Kept back for what is on its way when the node stops: the replies that the transport has
/// room for, and the chunks that repair has asked for.
const IN_FLIGHT_BYTES: u64 = 64_000_000;
/// In percent. Readers may take an hour's budget before repair comes for its part of it, and
/// the gap to [`STEP_ASIDE_AT`] makes up for that.
const READERS_UP_TO: u64 = 75;
/// In percent. The rest pays for handing over, which is mostly proofs.
const STEP_ASIDE_AT: u64 = 92;
/// However low the node is, a source may move this part of the allowance in an hour, to ask the
/// way or to hear "busy". One that does so all month takes a sixteenth.
const LEAST_FOR_A_SOURCE: u64 = 16 * 31 * 24;
/// What may move in an hour on connections that the node has dialled, before it counts against their
/// sources. An admission takes under a tenth of it. It is less than an idle node costs in that time,
/// so a stranger gains little by having the node dial it.
const DIALLED_BYTES: u64 = 4_000_000;
/// The largest piece of a list, with what it takes to ask for it and to send it.
const NEWS_BYTES: u64 = 160_000;
/// Further sources in one hour count as one.
const MAX_SOURCES: usize = 4096;

/// What is left of an allowance, in terms of what the node can do with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Level {
    /// There is some for readers.
    #[default]
    Ample,
    /// There is enough only for votes and repair.
    Low,
    /// There is enough only to hand the chunks over.
    SteppingAside,
    /// There is none.
    Spent,
}

/// One month's traffic, against its limit.
#[derive(Clone, Debug, Default)]
pub struct Allowance {
    /// Bytes in the month. None is no limit.
    pub limit: Option<u64>,
    used: u64,
    hour: Hour,
}

#[derive(Clone, Debug, Default)]
struct Hour {
    /// The month's hours from this one on.
    left: u32,
    /// What does not count against this hour: the earlier ones' bytes, and those beyond a source's share.
    used_before: u64,
    /// The sum of the accounts' `promised`.
    promised: u64,
    /// Of [`DIALLED_BYTES`].
    dialled: u64,
    /// What [`Allowance::excuse_news`] has added to those.
    news: u64,
    accounts: BTreeMap<Source, Account>,
}

/// One source's hour.
#[derive(Clone, Copy, Debug, Default)]
struct Account {
    moved: u64,
    /// Bytes that have been allowed and not yet counted as sent. Without this, a hundred reads at
    /// once would each find the whole budget free.
    promised: u64,
}

impl Allowance {
    /// With so many bytes of the month `used`, and `hours_left` of it, counting this one.
    pub fn new(limit: Option<u64>, used: u64, hours_left: u32) -> Self {
        Self { limit, used, hour: Hour { left: hours_left, used_before: used, ..Hour::default() } }
    }

    /// Begins another hour of the same month, unless it is this one.
    pub fn set_hours_left(&mut self, hours_left: u32) {
        if hours_left != self.hour.left {
            *self = Self::new(self.limit, self.used, hours_left);
        }
    }

    /// The month's bytes so far.
    pub fn used(&self) -> u64 {
        self.used
    }

    /// The count at which it is [`Level::Spent`]. A hundredth is kept back for what nobody counts.
    pub fn usable(&self) -> u64 {
        self.limit.map_or(u64::MAX, |all| (all - all / 100).saturating_sub(IN_FLIGHT_BYTES))
    }

    /// How much is left.
    pub fn level(&self) -> Level {
        match self.used {
            used if used >= self.usable() => Level::Spent,
            used if used >= self.percent(STEP_ASIDE_AT) => Level::SteppingAside,
            used if used >= self.percent(READERS_UP_TO) => Level::Low,
            _ => Level::Ample,
        }
    }

    /// Counts bytes that have moved, to or from a member or else a `stranger`.
    pub fn count(&mut self, stranger: Option<Source>, bytes: u64) {
        let remains = self.remains();
        self.used = self.used.saturating_add(bytes);
        if let Some(source) = stranger.filter(|_| self.limit.is_some()) {
            let account = self.hour.accounts.entry(self.hour.name(source)).or_default();
            let kept = account.promised.min(bytes);
            // What it could not have been given is taken from all hours, and not from this one's readers.
            let fair = remains.saturating_sub(account.moved + account.promised) / 2;
            self.hour.used_before += (bytes - kept).saturating_sub(fair);
            (account.moved, account.promised) = (account.moved + bytes, account.promised - kept);
            self.hour.promised -= kept;
        }
    }

    /// Whether so many `bytes`, which have moved to or from a stranger that the node has itself
    /// dialled, are its own business. If so, they are to be counted like a member's.
    ///
    /// A node that starts knows no members, and must ask strangers the way. If their answers counted
    /// against them, a small allowance would shut out the very nodes that it wants to join. But any
    /// stranger can have a node dial it, by claiming a later generation, so there is a limit.
    pub fn excuse_dialled(&mut self, bytes: u64) -> bool {
        self.hour.dialled = self.hour.dialled.saturating_add(bytes);
        self.hour.dialled <= DIALLED_BYTES + self.hour.news
    }

    /// Raises that limit, as a peer has given a notice or a piece of a list that the node lacked. A joiner
    /// fetches megabytes of those from strangers, and no stranger can make up more.
    pub fn excuse_news(&mut self) {
        self.hour.news += NEWS_BYTES;
    }

    /// Whether a stranger may be sent so many `bytes` of a chunk. If so, they are set aside for it.
    ///
    /// So one source gets at most half of the hour's budget, however it asks. The dynamic thresholds
    /// of Choudhury and Hahne share a switch's memory in the same way.
    pub fn give(&mut self, source: Source, bytes: u64) -> bool {
        if self.limit.is_none() {
            return true;
        }
        let remains = self.remains().saturating_sub(bytes);
        let account = self.hour.accounts.entry(self.hour.name(source)).or_default();
        let is_fair = account.moved + account.promised + bytes <= remains;
        if is_fair {
            account.promised += bytes;
            self.hour.promised += bytes;
        }
        is_fair
    }

    /// Whether `source` has moved so much in this hour that the node must no longer talk to it.
    /// Chunks never take it that far, but questions, uploads and rubbish can.
    pub fn shuts_out(&self, source: Source) -> bool {
        let most = (self.budget() / 4 * 3).max(self.usable() / LEAST_FOR_A_SOURCE);
        let account = self.hour.accounts.get(&self.hour.name(source));
        self.limit.is_some() && account.is_some_and(|account| account.moved > most)
    }

    /// Of this hour's budget.
    fn remains(&self) -> u64 {
        let taken = self.used.saturating_sub(self.hour.used_before) + self.hour.promised;
        self.budget().saturating_sub(taken)
    }

    fn budget(&self) -> u64 {
        let left = self.percent(READERS_UP_TO).saturating_sub(self.hour.used_before);
        left / u64::from(self.hour.left.max(1))
    }

    fn percent(&self, percent: u64) -> u64 {
        self.usable() / 100 * percent
    }
}

impl Hour {
    /// Whose account `source` is charged to.
    fn name(&self, source: Source) -> Source {
        let has_own = self.accounts.len() < MAX_SOURCES || self.accounts.contains_key(&source);
        if has_own { source } else { Source::of(None) }
    }
}

/// The bytes of a chunk that `response` brings a reader, if it is such a one. Proofs of a copy are
/// not, as an audit must be able to count the copies of a node that is low.
pub fn read_bytes(response: &Response) -> Option<u64> {
    match response {
        Response::Whole(bytes) => Some(bytes.len() as u64),
        Response::Slice(slice) => Some(slice.encoded.len() as u64),
        Response::Custody(custody::Response::Chunk(chunk)) => Some(chunk.bytes.len() as u64),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const CHUNK: u64 = 1 << 20;
    const HOURS: u32 = 720;

    fn source(number: u32) -> Source {
        Source::of(Some(number.to_be_bytes().into()))
    }

    /// Reads chunks until it is refused, and says how many bytes that was.
    fn drain(allowance: &mut Allowance, from: Source) -> u64 {
        let mut read = 0;
        while allowance.give(from, CHUNK) {
            allowance.count(Some(from), CHUNK);
            read += CHUNK;
        }
        read
    }

    /// A month of 500 GB, in which a crowd takes what it can at the start of each hour, and the
    /// section then needs its part of `upkeep`. Gives what the crowd had on each day.
    fn month(upkeep: u64) -> (Allowance, Vec<u64>) {
        let (mut allowance, mut days) = (Allowance::new(Some(500 * GB), 0, HOURS), vec![0; 30]);
        for hour in 0..HOURS {
            allowance.set_hours_left(HOURS - hour);
            days[hour as usize / 24] +=
                (0..12).map(|n| drain(&mut allowance, source(n))).sum::<u64>();
            allowance.count(None, upkeep / u64::from(HOURS));
        }
        (allowance, days)
    }

    #[test]
    fn readers_share_is_spread_over_the_month() {
        let (_, days) = month(0);
        assert!(days.iter().all(|day| (12 * GB..13 * GB).contains(day)), "{days:?}");
    }

    #[test]
    fn readers_get_what_the_section_leaves_and_never_make_the_node_step_aside() {
        let mut before = u64::MAX;
        for upkeep in [0, 50, 150, 250].map(|gb| gb * GB) {
            let (allowance, days) = month(upkeep);
            let read = days.iter().sum();
            assert!(allowance.level() <= Level::Low, "{} beside {upkeep}", allowance.used());
            assert!(read < before && read + upkeep > 365 * GB, "{read} beside {upkeep}");
            before = read;
        }
    }

    #[test]
    fn what_the_section_has_taken_of_an_hour_is_not_given_to_readers() {
        let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
        allowance.count(None, GB);
        assert!(!allowance.give(source(1), 1));
        allowance.set_hours_left(HOURS - 1);
        assert!(allowance.give(source(1), CHUNK));
    }

    #[test]
    fn a_source_gets_half_even_if_it_asks_for_all_at_once() {
        let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
        let budget = allowance.budget();
        let given = (0..1000).filter(|_| allowance.give(source(1), CHUNK)).count() as u64 * CHUNK;
        assert!((budget / 2 - CHUNK..=budget / 2).contains(&given), "{given} of {budget}");
        allowance.count(Some(source(1)), given + given / 10);
        assert!(!allowance.shuts_out(source(1)));
        assert!(drain(&mut allowance, source(2)) > budget / 5);
    }

    #[test]
    fn a_source_that_sends_rubbish_all_month_leaves_some_for_readers_in_every_hour() {
        let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
        for left in (1..=HOURS).rev() {
            allowance.set_hours_left(left);
            while !allowance.shuts_out(source(1)) {
                allowance.count(Some(source(1)), CHUNK);
            }
            assert!(drain(&mut allowance, source(2)) > 50 * CHUNK, "with {left} hours left");
        }
    }

    /// Each source sends rubbish until the node will no longer talk to it.
    fn flood(allowance: &mut Allowance, sources: u32) {
        for source in (0..sources).map(source) {
            while !allowance.shuts_out(source) {
                allowance.count(Some(source), CHUNK / 16);
            }
        }
    }

    #[test]
    fn a_few_sources_of_rubbish_leave_readers_some_and_do_not_use_up_the_month() {
        let fresh = || Allowance::new(Some(500 * GB), 0, HOURS);
        for (sources, chunks) in [(1, 122), (2, 61), (7, 1)] {
            let mut allowance = fresh();
            flood(&mut allowance, sources);
            assert!(drain(&mut allowance, source(99)) >= chunks * CHUNK, "{sources} sources");
        }
        let mut allowance = fresh();
        for left in (1..=HOURS).rev() {
            allowance.set_hours_left(left);
            flood(&mut allowance, 2);
        }
        assert!(allowance.level() <= Level::Low);
    }

    /// Open: journal/bug-rubbish-uses-up-an-allowance.md.
    #[test]
    #[should_panic(expected = "8 sources hide the node's records")]
    fn a_few_dozen_sources_of_rubbish_leave_a_reader_a_chunk() {
        for sources in [8, 32] {
            let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
            flood(&mut allowance, sources);
            let is_given = allowance.give(source(9999), CHUNK);
            assert!(is_given, "{sources} sources hide the node's records");
        }
    }

    /// Open, as above. `docs/volunteers.md` says: "So readers alone never make it rest."
    #[test]
    #[should_panic(expected = "8 sources make it step aside")]
    fn strangers_alone_never_make_a_node_step_aside() {
        for sources in [8, 100] {
            let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
            for left in (1..=HOURS).rev() {
                allowance.set_hours_left(left);
                flood(&mut allowance, sources);
                assert!(allowance.level() <= Level::Low, "{sources} sources make it step aside");
            }
        }
    }

    #[test]
    fn a_node_that_is_low_still_talks_to_readers_and_gives_them_nothing() {
        let mut allowance = Allowance::new(Some(500 * GB), 400 * GB, HOURS);
        allowance.count(Some(source(1)), 40_000_000);
        assert!(!allowance.shuts_out(source(1)) && !allowance.give(source(2), 1));
        allowance.count(Some(source(1)), 2_000_000);
        assert!(allowance.shuts_out(source(1)) && !allowance.shuts_out(source(2)));
    }

    #[test]
    fn the_levels_come_in_order_and_the_last_before_the_limit() {
        let level = |limit, used| Allowance::new(limit, used * GB, 1).level();
        let levels = [371, 372, 455, 456, 494, 495].map(|used| level(Some(500 * GB), used));
        use Level::{Ample, Low, Spent, SteppingAside};
        assert_eq!(levels, [Ample, Low, Low, SteppingAside, SteppingAside, Spent]);
        assert_eq!([level(Some(0), 0), level(None, 1_000_000)], [Spent, Ample]);
    }

    #[test]
    fn the_accounts_are_bounded() {
        let mut allowance = Allowance::new(Some(500 * GB), 0, HOURS);
        (0..10_000).for_each(|number| allowance.count(Some(source(number)), 1));
        assert_eq!(allowance.hour.accounts.len(), MAX_SOURCES + 1);
    }
}
