//! How a node spends its owner's monthly allowance of traffic.
//!
//! Every byte counts, sent or received. What the node does for its section (votes, probes and repair)
//! is never held back, as promises rest on it. Strangers get what that leaves:
//!
//! | of the allowance | |
//! |---|---|
//! | up to 75% | What is left of this, divided by the hours that are left of the month, is the *hour's budget*. A stranger is given a chunk only if its source has then had no more of that than remains for all others. |
//! | 75% to 92% | The budget is nothing, so only people who may borrow are served. The node does its part. |
//! | 92% to 100% | The node [steps aside](Level::SteppingAside): it leaves, in the usual way. |
//! | 100% | It is [spent](Level::Spent), and closes its socket. |
//!
//! People's reads through a gateway with a grant may [borrow](Allowance::reserve) up to a week's part from the later hours.
//!
//! In an [outage](Allowance::is_in_outage) the survivors have all the readers, while repair takes the hour's budget.
//! So readers may then draw on the coming week: each hour gives them seven average hours' worth, up to 90%.
//!
//! A stranger's *work* is the uploads that the node stores, and the answers that bring no chunk, such as an
//! audit's proofs. No other node can do that in this one's place. So repair does not count against it: a source
//! gets half of what other strangers have left of the hour's budget. Beyond that it is refused beforehand.
//!
//! What a stranger moves beyond its share of that budget is *rubbish*, be it sent unasked or an answer that
//! the node gives all the same. It has a budget of its own, so it takes nothing from the hour's readers, and
//! ends below the level of stepping aside. A source that has moved too much of it is [shut out](Allowance::shuts_out).
//!
//! The state machine knows nothing of all this. It is for the transport, which sees the bytes, and
//! for the driver. `journal/allowance.md` has the reasons.

mod messages;
#[cfg(test)]
mod months;
mod readers;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use messages::{is_check, is_read, is_stored, limit_room, read_bytes, upload_bytes};
pub use readers::Reader;

use crate::io::Source;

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
/// In percent. Rubbish is spread over the hours so that it ends here, and so do the readers of an outage.
const STRANGERS_UP_TO: u64 = 90;
/// An hour of an outage may take this part of all that a month has for readers. An outage lasts a day at most,
/// and so takes a week's part.
const HOUR_OF_AN_OUTAGE: u64 = 31 * 24 / 7;
/// A source may move this part of the allowance as rubbish in an hour, to ask the way or to hear
/// "busy", if no other does. One that does so all month takes a sixteenth.
const RUBBISH_OF_A_SOURCE: u64 = 16 * 31 * 24;
/// But this much however small the allowance is. An idle node costs far more.
const LEAST_RUBBISH_BYTES: u64 = 256_000;
/// All sources together may move as much as so many alone.
const RUBBISH_SOURCES: u64 = 4;
/// A source's limit is halved so many times as the others use the hour's rubbish up. So a dozen sources
/// leave each further one a megabyte of 500 GB, and it takes over two hundred to leave nothing.
const RUBBISH_HALVINGS: u64 = 10;
/// Bytes are counted only after they have come, so a source can pass its limit in one burst. However
/// large that is, it uses up no more than this part of what the others may move.
const LARGEST_BURST: u64 = 8;
/// Uploads are no rubbish while they are on their way, up to this much in an hour that is not stored in the
/// end, or half of the hour's budget. It is what two publishers have under way.
const TRUSTED_BYTES: u64 = 16_000_000;
/// Three handshakes. Only a handshake tells a member from a stranger, so any source may make a few.
const KNOCKING_BYTES: u64 = 30_000;
/// Headers, acknowledgments and parity add at most this part to a chunk, through a relay too.
const OVERHEAD: u64 = 6;
/// What may move in an hour on connections that the node has dialled, before it counts against their
/// sources. An admission takes under a tenth of it. It is less than an idle node costs in that time,
/// so a stranger gains little by having the node dial it.
const DIALLED_BYTES: u64 = 4_000_000;
/// The largest piece of a list, with what it takes to ask for it and to send it.
const NEWS_BYTES: u64 = 160_000;
/// A small request, and the headers and acknowledgments of its packets and its answer's.
const CALL_BYTES: u64 = 400;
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
    /// Whether over a third of the section is silent, as custody finds.
    pub is_in_outage: bool,
    /// How much of the month has passed.
    pub month_age: Duration,
    month: Month,
    hour: Hour,
}

/// One month's traffic. It is all that a node must remember across a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "WrittenMonth")]
pub struct Month {
    /// Bytes sent and received, with their packets' headers.
    pub used: u64,
    /// Those of them that were chunks for readers.
    pub served: u64,
    /// Those that were for no stranger: votes, probes and repair.
    pub upkeep: u64,
    /// What people's reads have borrowed from the month's later hours, and no hour has repaid yet.
    pub debt: u64,
}

/// A [`Month`] as any release has written it. 0.5.0 counted no upkeep and lent nothing.
#[derive(Deserialize)]
struct WrittenMonth {
    used: u64,
    served: u64,
    upkeep: Option<u64>,
    #[serde(default)]
    debt: u64,
}

impl From<WrittenMonth> for Month {
    fn from(WrittenMonth { used, served, upkeep, debt }: WrittenMonth) -> Self {
        // With none, a node that is upgraded in the middle of a month would lend what its repair needs.
        Self { used, served, upkeep: upkeep.unwrap_or(used.saturating_sub(served)), debt }
    }
}

#[derive(Clone, Debug, Default)]
struct Hour {
    /// The month's hours from this one on.
    left: u32,
    /// What does not count against this hour: the earlier ones' bytes, rubbish, and what people have borrowed.
    used_before: u64,
    /// The sum of the accounts' `rubbish`.
    rubbish: u64,
    /// The sum of the accounts' `blamed`.
    blamed: u64,
    /// The sum of the accounts' `promised`.
    promised: u64,
    /// The sum of the accounts' `lent`.
    lent: u64,
    /// All that has been promised to strangers, whether it has moved yet or not.
    given: u64,
    /// Of [`TRUSTED_BYTES`]: for those who have shown no grant, and as much again for those who have.
    trusted: [u64; 2],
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
    /// What may still move with those, as their [`OVERHEAD`].
    overhead: u64,
    /// Like those two, but from the reserve. It never counts as `moved`.
    lent: u64,
    /// The part of `moved` that was none of these.
    rubbish: u64,
    /// The uploads that are on their way, which may yet turn out to be no rubbish.
    arriving: u64,
    /// How many chunks it has been offered room for, and has not yet brought.
    invited: u64,
    /// What is [held against it](Self::proved_rubbish), up to the [`LARGEST_BURST`].
    blamed: u64,
}

impl Account {
    fn proved_rubbish(&self) -> u64 {
        self.rubbish.saturating_sub(self.arriving)
    }
}

impl Allowance {
    /// With so many bytes of the month `used`, and `hours_left` of it, counting this one.
    pub fn new(limit: Option<u64>, used: u64, hours_left: u32) -> Self {
        Self::resume(limit, Month { used, ..Month::default() }, hours_left)
    }

    /// The same with all that an earlier run has counted.
    pub fn resume(limit: Option<u64>, month: Month, hours_left: u32) -> Self {
        let hour = Hour { left: hours_left, used_before: month.used, ..Hour::default() };
        Self { limit, month, hour, ..Self::default() }
    }

    /// Begins another hour of the same month, unless it is this one.
    pub fn set_hours_left(&mut self, hours_left: u32) {
        if hours_left != self.hour.left {
            self.month.debt = self.month.debt.saturating_sub(self.unused());
            self.hour = Self::new(self.limit, self.month.used, hours_left).hour;
        }
    }

    /// The month's bytes so far.
    pub fn used(&self) -> u64 {
        self.month.used
    }

    /// The same, with what they were for.
    pub fn month(&self) -> Month {
        self.month
    }

    /// The count at which it is [`Level::Spent`]. A hundredth is kept back for what nobody counts.
    pub fn usable(&self) -> u64 {
        self.limit.map_or(u64::MAX, |all| (all - all / 100).saturating_sub(IN_FLIGHT_BYTES))
    }

    /// How much is left.
    pub fn level(&self) -> Level {
        match self.month.used {
            used if used >= self.usable() => Level::Spent,
            used if used >= self.percent(STEP_ASIDE_AT) => Level::SteppingAside,
            used if used >= self.percent(READERS_UP_TO) => Level::Low,
            _ => Level::Ample,
        }
    }

    /// Counts bytes that have moved, to or from a member or else a `stranger`.
    pub fn count(&mut self, stranger: Option<Source>, bytes: u64) {
        self.month.used = self.month.used.saturating_add(bytes);
        self.month.upkeep += if stranger.is_none() { bytes } else { 0 };
        if let Some(source) = stranger.filter(|_| self.limit.is_some()) {
            let most_blamed = self.rubbish_limits().1 / LARGEST_BURST;
            let account = self.hour.accounts.entry(self.hour.name(source)).or_default();
            let kept = account.promised.min(bytes);
            let borrowed = account.lent.min(bytes - kept);
            let overhead = account.overhead.min(bytes - kept - borrowed);
            let rubbish = bytes - kept - overhead - borrowed;
            account.moved += bytes - borrowed;
            account.lent -= borrowed;
            account.promised -= kept;
            account.overhead -= overhead;
            account.rubbish += rubbish;
            self.hour.blamed -= account.blamed;
            account.blamed = account.proved_rubbish().min(most_blamed);
            self.hour.blamed += account.blamed;
            self.hour.promised -= kept;
            self.hour.rubbish += rubbish;
            self.hour.lent -= borrowed;
            self.month.debt += borrowed;
            // These are taken from all hours, and not from this one's readers.
            self.hour.used_before += rubbish + borrowed;
        }
    }

    /// Whether an upload of so many `bytes`, which begins now, is taken on trust until [`Self::end_upload`].
    /// Otherwise a small allowance would shut a publisher out before its first chunk had come.
    ///
    /// Anyone can use that trust up by only announcing uploads, so one who `has_grant` draws on another.
    pub fn trust_upload(&mut self, source: Source, bytes: u64, has_grant: bool) -> bool {
        let (bytes, most) = (bytes + bytes / OVERHEAD, TRUSTED_BYTES.min(self.budget() / 2));
        let trusted = &mut self.hour.trusted[usize::from(has_grant)];
        let is_trusted = self.limit.is_some() && *trusted + bytes <= most;
        if is_trusted {
            *trusted += bytes;
            self.hour.accounts.entry(self.hour.name(source)).or_default().arriving += bytes;
        }
        is_trusted
    }

    /// Such an upload has ended. Only one that [`is_stored`] gives the trust back for others.
    pub fn end_upload(&mut self, source: Source, bytes: u64, has_grant: bool, is_stored: bool) {
        let Some(account) = self.hour.accounts.get_mut(&self.hour.name(source)) else { return };
        let bytes = account.arriving.min(bytes + bytes / OVERHEAD);
        account.arriving -= bytes;
        // It may have begun in the hour before.
        let trusted = &mut self.hour.trusted[usize::from(has_grant)];
        *trusted = trusted.saturating_sub(if is_stored { bytes } else { 0 });
        self.count(Some(source), 0);
    }

    /// The node has stored an upload of so many `bytes`, which have been counted as they came or soon
    /// will be. They are no rubbish, if the source could have been given as many.
    pub fn accept(&mut self, source: Source, bytes: u64) {
        let Some(account) = self.hour.accounts.get_mut(&self.hour.name(source)) else { return };
        let counted = account.rubbish.min(bytes + bytes / OVERHEAD);
        account.invited = account.invited.saturating_sub(1);
        account.moved -= counted;
        account.rubbish -= counted;
        self.hour.rubbish -= counted;
        self.hour.used_before -= counted;
        self.month.used -= counted;
        self.promise(source, bytes, self.remains_for_work());
        self.count(Some(source), counted);
    }

    /// The node answers a stranger with so many `bytes`, which are no chunk. Neither they nor the question
    /// are rubbish, as far as the source's share goes.
    pub fn answer(&mut self, source: Source, bytes: u64) {
        self.promise(source, bytes + CALL_BYTES, self.remains_for_work());
    }

    /// How many bytes of work the node may still begin for `source` in this hour, and not come near to
    /// shutting it out.
    pub fn room_for_work(&self, source: Source) -> u64 {
        self.limit.map_or(u64::MAX, |_| self.share_for_work(source) + self.slack(source))
    }

    /// How much of that a publisher is offered for one more chunk. It asks about many at once, so up to `chunk_bytes`
    /// are kept back for each that has been invited already. It may never send those, so that has a bound.
    pub fn offer(&mut self, source: Source, chunk_bytes: u64) -> u64 {
        if self.limit.is_none() {
            return u64::MAX;
        }
        let Account { moved, invited, .. } = self.hour.account(source);
        let most_kept = TRUSTED_BYTES.min(self.budget() / 4).min(moved);
        let kept = most_kept.min(invited * (chunk_bytes + chunk_bytes / OVERHEAD));
        let share = self.share_for_work(source).saturating_sub(kept);
        let room = share.max(self.slack(source).saturating_sub(self.budget()) / 2);
        self.hour.accounts.entry(self.hour.name(source)).or_default().invited +=
            u64::from(room >= chunk_bytes);
        room
    }

    fn share_for_work(&self, source: Source) -> u64 {
        let Account { moved, promised, arriving, rubbish, .. } = self.hour.account(source);
        let taken = moved + promised + arriving.saturating_sub(rubbish);
        self.remains_for_work().saturating_sub(arriving + taken) / 2
    }

    /// What `source` may move beyond its share. The other half of its rubbish is for hearing "busy".
    fn slack(&self, source: Source) -> u64 {
        (self.most_rubbish(source) / 2).saturating_sub(self.hour.account(source).rubbish)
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
        self.promise(source, bytes, self.remains())
    }

    fn promise(&mut self, source: Source, bytes: u64, remains: u64) -> bool {
        if self.limit.is_none() {
            return true;
        }
        let remains = remains.saturating_sub(bytes);
        let account = self.hour.accounts.entry(self.hour.name(source)).or_default();
        let is_fair = account.moved + account.promised + bytes <= remains;
        if is_fair {
            account.promised += bytes;
            account.overhead += bytes / OVERHEAD;
            self.hour.promised += bytes;
            self.hour.given += bytes;
        }
        is_fair
    }

    /// Whether the node must no longer talk to the strangers at `source`, as they have moved too much
    /// rubbish in this hour, or all strangers have.
    pub fn shuts_out(&self, source: Source) -> bool {
        if self.limit.is_none() {
            return false;
        }
        self.hour.blamed > self.rubbish_limits().1
            || self.hour.account(source).proved_rubbish() > self.most_rubbish(source)
    }

    fn most_rubbish(&self, source: Source) -> u64 {
        let ((of_one, of_all), own) = (self.rubbish_limits(), self.hour.account(source));
        let halvings = RUBBISH_HALVINGS * (self.hour.blamed - own.blamed) / of_all;
        of_one >> halvings.min(RUBBISH_HALVINGS)
    }

    /// Whether it must not even begin a handshake with `source`, though a member may be calling.
    pub fn ignores(&self, source: Source) -> bool {
        self.shuts_out(source) && self.hour.account(source).rubbish > KNOCKING_BYTES
    }

    /// This hour's, for one source alone and for all together.
    fn rubbish_limits(&self) -> (u64, u64) {
        let Hour { left, used_before, rubbish, .. } = self.hour;
        let of_one = (self.usable() / RUBBISH_OF_A_SOURCE).max(LEAST_RUBBISH_BYTES);
        let from = (used_before - rubbish).max(self.percent(READERS_UP_TO));
        let spread = self.percent(STRANGERS_UP_TO).saturating_sub(from) / u64::from(left.max(1));
        let of_all = spread.clamp(RUBBISH_SOURCES * LEAST_RUBBISH_BYTES, RUBBISH_SOURCES * of_one);
        (of_one.min(of_all), of_all)
    }

    /// Of this hour's budget.
    fn unused(&self) -> u64 {
        let taken = self.month.used.saturating_sub(self.hour.used_before) + self.hour.promised;
        self.budget().saturating_sub(taken)
    }

    /// For this hour's readers.
    fn remains(&self) -> u64 {
        self.unused().saturating_sub(self.repayment()).max(self.advance())
    }

    /// The same if repair is left out.
    fn remains_for_work(&self) -> u64 {
        let room =
            self.percent(STRANGERS_UP_TO).saturating_sub(self.month.used + self.hour.promised);
        let given = self.hour.given + self.hour.given / OVERHEAD;
        self.budget().saturating_sub(given).min(room).max(self.remains())
    }

    /// What strangers may still draw on later hours, whatever repair has taken of this one.
    fn advance(&self) -> u64 {
        let hourly = u64::from(self.is_in_outage) * self.percent(READERS_UP_TO) / HOUR_OF_AN_OUTAGE;
        let room =
            self.percent(STRANGERS_UP_TO).saturating_sub(self.month.used + self.hour.promised);
        hourly.saturating_sub(self.hour.given).min(room)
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
    fn account(&self, source: Source) -> Account {
        self.accounts.get(&self.name(source)).copied().unwrap_or_default()
    }

    /// Whose account `source` is charged to.
    fn name(&self, source: Source) -> Source {
        let has_own = self.accounts.len() < MAX_SOURCES || self.accounts.contains_key(&source);
        if has_own { source } else { Source::of(None) }
    }
}
