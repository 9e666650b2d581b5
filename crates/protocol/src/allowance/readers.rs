//! Which reads an allowance serves, and the reserve that it keeps for people.
//!
//! Every read first draws on its source's share of the hour. When that is gone, a person's read may *borrow* from the
//! later hours, if it comes through a gateway that has shown a live grant. What is borrowed is taken from all the hours
//! that are left, so this hour's other readers and publishers keep their part.
//!
//! The *debt* is at most a week's part. Whatever an hour leaves unused repays it. Nothing is lent unless the rest of the
//! month's votes and repair still fit below [`PEOPLE_UP_TO`]. If those turn out to need more, the following hours repay
//! the debt before any reader gets a share.

use super::{Allowance, CALL_BYTES, OVERHEAD, READERS_UP_TO};
use crate::io::Source;
use crate::wire::{Class, Left, Refusal, Response};

/// In percent. The gap to [`STEP_ASIDE_AT`](super::STEP_ASIDE_AT) is for a repair that nobody could foresee.
const PEOPLE_UP_TO: u64 = 87;
/// In percent, the least that a month's votes and repair are expected to take: 105 GB of 300, at Storj's churn.
const USUAL_UPKEEP: u64 = 35;
const MONTH_HOURS: u64 = 31 * 24;
const WEEK_HOURS: u64 = 7 * 24;
const HOUR_SECONDS: u32 = 3600;

/// A stranger that asks for a chunk.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    /// Where it calls from.
    pub source: Source,
    /// Whom it reads for, if it has both classes of readers.
    pub class: Option<Class>,
    /// Whether it has shown a grant that is not revoked.
    pub has_grant: bool,
}

impl Reader {
    fn may_borrow(&self) -> bool {
        self.has_grant && self.class == Some(Class::Person)
    }
}

impl Allowance {
    /// What to send a `reader` in the place of the machine's `response`, which has so many `chunk_bytes` if it has any.
    pub fn ration(
        &mut self,
        reader: Reader,
        response: Response,
        chunk_bytes: Option<u64>,
    ) -> Response {
        if self.limit.is_none() {
            self.month.served += chunk_bytes.unwrap_or(0);
            return response;
        }
        let (bytes, source) = (chunk_bytes.unwrap_or(0) + CALL_BYTES, reader.source);
        let is_given = chunk_bytes.is_some()
            && (bytes <= self.share(reader) && self.give(source, bytes)
                || reader.may_borrow() && self.lend(source, bytes));
        if is_given {
            self.month.served += bytes - CALL_BYTES;
        } else if reader.may_borrow() {
            self.answer_gateway(source, 0);
        } else {
            self.answer(source, 0);
        }
        // "Not here" is of more use to a reader than a refusal.
        let is_refused = chunk_bytes.is_some() && !is_given;
        let response = if is_refused { Response::Refused(self.refusal()) } else { response };
        if reader.class.is_some() { response.with_left(self.left(reader)) } else { response }
    }

    /// Like [`Self::answer`], to a gateway with a live grant, which borrows what its share lacks. As rubbish, a busy
    /// day's "not here" and the versions of its names would have it shut out.
    pub fn answer_gateway(&mut self, source: Source, bytes: u64) {
        if !self.promise(source, bytes + CALL_BYTES, self.remains_for_work()) {
            self.lend(source, bytes + CALL_BYTES);
        }
    }

    /// Tells a stranger whose share is gone when there will be more.
    pub fn refusal(&self) -> Refusal {
        Refusal::Allowance { seconds: self.renews_in_seconds() }
    }

    /// What people may still borrow.
    pub fn reserve(&self) -> u64 {
        let below_cap = self.most_debt().saturating_sub(self.month.debt);
        below_cap.min(self.room_to_lend()).saturating_sub(self.hour.lent)
    }

    /// What the hour keeps from its readers, so that it stays unused.
    pub(super) fn repayment(&self) -> u64 {
        if self.month.debt > 0 && self.room_to_lend() == 0 { self.month.debt } else { 0 }
    }

    fn left(&self, reader: Reader) -> Left {
        let percent = |part: u64, all: u64| (u128::from(part) * 100 / u128::from(all.max(1))) as u8;
        let bulk = self.share(Reader { class: Some(Class::Bulk), ..reader });
        Left {
            bulk_bytes: bulk.try_into().unwrap_or(u32::MAX),
            renews_in_seconds: self.renews_in_seconds(),
            month_percent: percent(self.usable().saturating_sub(self.month.used), self.usable()),
            reserve_percent: reader.has_grant.then(|| percent(self.reserve(), self.most_debt())),
        }
    }

    /// What `reader` may still have of this hour. A gateway's bulk gets less than other readers where that would
    /// cost its people their reads.
    fn share(&self, reader: Reader) -> u64 {
        let account = self.hour.account(reader.source);
        let (had, remains) = (account.moved + account.promised, self.remains());
        let (usual, half) = (remains.saturating_sub(had) / 2, (had + remains) / 4);
        match self.month.debt {
            _ if reader.class != Some(Class::Bulk) => usual,
            // The hours must repay, or a crawl that never stops would take the reserve in the end.
            debt if reader.has_grant && debt > self.most_debt() / 2 => 0,
            _ if !reader.has_grant || self.reserve() < half => half.saturating_sub(had),
            0 => usual,
            // Votes and repair that come after the hour is gone shrink the later hours, on top of the debt.
            _ => {
                let upkeep = self.hourly_upkeep() / u64::from(HOUR_SECONDS);
                usual.min(remains.saturating_sub(upkeep * u64::from(self.seconds_to_next_hour())))
            }
        }
    }

    /// Sets so many `bytes` of the reserve aside for `source`, if it has them. They become debt as they move.
    fn lend(&mut self, source: Source, bytes: u64) -> bool {
        let bytes = bytes + bytes / OVERHEAD;
        let is_lent = bytes <= self.reserve();
        if is_lent {
            self.hour.accounts.entry(self.hour.name(source)).or_default().lent += bytes;
            self.hour.lent += bytes;
        }
        is_lent
    }

    fn most_debt(&self) -> u64 {
        self.percent(READERS_UP_TO) / MONTH_HOURS * WEEK_HOURS
    }

    fn room_to_lend(&self) -> u64 {
        let upkeep = self.hourly_upkeep().saturating_mul(self.hour.left.into());
        let needed = self.month.used.saturating_add(self.hour.promised).saturating_add(upkeep);
        self.percent(PEOPLE_UP_TO).saturating_sub(needed)
    }

    /// What votes and repair are expected to take in an hour, by the month so far.
    ///
    /// A usual week is averaged in, or one repair on the first day would seem to go on all month, and end all
    /// lending. That hope shrinks as the debt grows, as the node has ever less to spare if it is false.
    fn hourly_upkeep(&self) -> u64 {
        let usual = self.percent(USUAL_UPKEEP) / MONTH_HOURS;
        let hoped =
            WEEK_HOURS.saturating_sub(self.month.debt / (self.most_debt() / WEEK_HOURS).max(1));
        let so_far = self.month.upkeep.saturating_add(usual * hoped);
        let hours = self.month_age.as_secs() / u64::from(HOUR_SECONDS) + hoped;
        (so_far / hours.max(1)).max(usual)
    }

    /// With the next hour, unless the month has no more for anyone's share.
    fn renews_in_seconds(&self) -> u32 {
        let is_all_gone = self.month.used >= self.percent(READERS_UP_TO) && !self.is_in_outage;
        let hours = if is_all_gone { self.hour.left.max(1) } else { 1 };
        (hours - 1) * HOUR_SECONDS + self.seconds_to_next_hour()
    }

    fn seconds_to_next_hour(&self) -> u32 {
        HOUR_SECONDS - (self.month_age.as_secs() % u64::from(HOUR_SECONDS)) as u32
    }
}
