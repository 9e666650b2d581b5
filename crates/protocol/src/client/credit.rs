//! Which holders may be sent chunks without being asked first whether they have room.
//!
//! This is credit-based flow control. A holder that says how much room it has thereby gives the
//! publisher credit for a small part of it. With plenty of room one question serves for hundreds of
//! chunks. Near the limit the credit is less than a chunk, so the holder is asked every time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{PublicKey, Time};

/// A publisher's credit is this fraction of the holder's room. So this many publishers can spend
/// theirs at once before one is refused.
const SHARES: u64 = 64;
/// How long credit lasts. At a terabyte a day, a node of 25,000 gains 2 MB in this time.
const LASTS: Duration = Duration::from_secs(600);
/// A holder that has answered this lately is taken to be slow when it is silent, and not out of reach,
/// until a question to it has timed out.
const LATELY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
struct Credit {
    bytes: u64,
    expires: Time,
    /// When the holder last answered this client directly.
    heard: Time,
    /// Whether a question that was put to it since has gone unanswered.
    is_silent: bool,
}

#[derive(Debug, Default)]
pub(super) struct Credits {
    holders: BTreeMap<PublicKey, Credit>,
    swept: Time,
}

impl Credits {
    /// The holder has answered, whatever it said.
    pub fn heard(&mut self, now: Time, holder: PublicKey) {
        if now - self.swept >= LASTS {
            self.holders.retain(|_, credit| now - credit.heard < LASTS);
            self.swept = now;
        }
        let credit = self.holders.entry(holder).or_default();
        (credit.heard, credit.is_silent) = (now, false);
    }

    /// The holder has not answered a question. If it has answered another meanwhile, it is only slow.
    pub fn missed(&mut self, asked: Time, holder: &PublicKey) {
        if let Some(credit) = self.holders.get_mut(holder) {
            credit.is_silent |= credit.heard <= asked;
        }
    }

    /// Whether the holder has missed a question since its last answer.
    pub fn is_silent(&self, holder: &PublicKey) -> bool {
        self.holders.get(holder).is_some_and(|credit| credit.is_silent)
    }

    pub fn is_in_reach(&self, now: Time, holder: &PublicKey) -> bool {
        self.was_heard(now, LATELY, holder)
    }

    /// Whether the holder has answered within this time, and missed no question since.
    pub fn was_heard(&self, now: Time, within: Duration, holder: &PublicKey) -> bool {
        self.holders
            .get(holder)
            .is_some_and(|credit| !credit.is_silent && now - credit.heard < within)
    }

    /// The holder has said that it has this much room. After a failure, it is taken to have none.
    pub fn set_room(&mut self, now: Time, holder: &PublicKey, room: u64) {
        if let Some(credit) = self.holders.get_mut(holder) {
            (credit.bytes, credit.expires) = (room / SHARES, now + LASTS);
        }
    }

    /// Whether there is credit for so many bytes, which is then spent.
    pub fn spend(&mut self, now: Time, holder: &PublicKey, bytes: u64) -> bool {
        let credit = self.holders.get_mut(holder);
        let credit = credit.filter(|c| now < c.expires && bytes < c.bytes && !c.is_silent);
        credit.map(|credit| credit.bytes -= bytes).is_some()
    }
}
