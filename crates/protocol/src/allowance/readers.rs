//! Which reads an allowance serves.

use super::{Allowance, CALL_BYTES, READERS_UP_TO};
use crate::io::Source;
use crate::wire::{Class, Left, Refusal, Response};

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

impl Allowance {
    /// What to send a `reader` in the place of the machine's `response`, which has so many `chunk_bytes` if it has any.
    pub fn ration(
        &mut self,
        reader: Reader,
        response: Response,
        chunk_bytes: Option<u64>,
    ) -> Response {
        if self.limit.is_none() {
            self.served += chunk_bytes.unwrap_or(0);
            return response;
        }
        let (bytes, source) = (chunk_bytes.unwrap_or(0) + CALL_BYTES, reader.source);
        let is_given =
            chunk_bytes.is_some() && bytes <= self.share(reader) && self.give(source, bytes);
        if is_given {
            self.served += bytes - CALL_BYTES;
        } else {
            self.answer(source, 0);
        }
        // "Not here" is of more use to a reader than a refusal.
        let is_refused = chunk_bytes.is_some() && !is_given;
        let response = if is_refused { Response::Refused(self.refusal()) } else { response };
        if reader.class.is_some() { response.with_left(self.left(reader)) } else { response }
    }

    /// Tells a stranger whose share is gone when there will be more.
    pub fn refusal(&self) -> Refusal {
        Refusal::Allowance { seconds: self.renews_in_seconds() }
    }

    fn left(&self, reader: Reader) -> Left {
        let percent = |part: u64, all: u64| (u128::from(part) * 100 / u128::from(all.max(1))) as u8;
        let bulk = self.share(Reader { class: Some(Class::Bulk), ..reader });
        Left {
            bulk_bytes: bulk.try_into().unwrap_or(u32::MAX),
            renews_in_seconds: self.renews_in_seconds(),
            month_percent: percent(self.usable().saturating_sub(self.used), self.usable()),
            reserve_percent: None,
        }
    }

    /// What `reader` may still have of this hour. Bulk leaves the people of its gateway half of the source's share.
    fn share(&self, reader: Reader) -> u64 {
        let account = self.hour.account(reader.source);
        let (had, remains) = (account.moved + account.promised, self.remains());
        match reader.class {
            Some(Class::Bulk) => ((had + remains) / 4).saturating_sub(had),
            _ => remains.saturating_sub(had) / 2,
        }
    }

    /// With the next hour, unless the month has no more for anyone's share.
    fn renews_in_seconds(&self) -> u32 {
        let is_all_gone = self.used >= self.percent(READERS_UP_TO) && !self.is_in_outage;
        let hours = if is_all_gone { self.hour.left.max(1) } else { 1 };
        hours * HOUR_SECONDS - self.seconds_into_hour.min(HOUR_SECONDS - 1)
    }
}
