//! Whether a list of takedowns that the node is waiting for is anywhere.
//!
//! A node serves no reader while it lacks the lists that its section has adopted. But one elder, or a thief
//! of the steward's key, can have a list adopted that nobody has, and that must not close the archive. So the
//! node asks the elders. While a quorum of them lacks the list too, it goes by the last that it had whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::io::{CallId, CallResult, Context, Part};
use crate::wire::{Reply, Request, Response};
use crate::{Hash, PublicKey, Time};

/// A node that has just started may lack earlier lists too, so it first gives this one time to spread.
const AFTER_START: Duration = Duration::from_secs(20);
/// The pause between two rounds doubles up to the second. It has no timer, as the probes wake the node.
const PAUSE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));
const TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub struct ListSearch {
    awaited: Vec<Hash>,
    /// The elders whose last answer was that they lack some of that.
    lacking: BTreeSet<PublicKey>,
    calls: BTreeMap<CallId, PublicKey>,
    began: Time,
    next_round: Time,
    pause: Duration,
}

impl ListSearch {
    pub fn new(now: Time) -> Self {
        let (awaited, lacking, calls) = Default::default();
        Self { awaited, lacking, calls, began: now, next_round: now, pause: PAUSE.0 }
    }

    /// Asks the elders if it is time to, and says whether the list is nowhere.
    pub fn poll(&mut self, cx: &mut Context) -> bool {
        let awaited = cx.notices.awaited(&cx.section.notices);
        if awaited != self.awaited {
            // The answers stand until new ones come, or each of a thief's notices would stop reads anew.
            (self.awaited, self.next_round, self.pause) = (awaited, cx.now, PAUSE.0);
        }
        if self.awaited.is_empty() {
            self.lacking.clear();
            return false;
        }
        let (own, authority) = (cx.key.public(), &cx.section.authority);
        let elders = authority.seats.iter().map(|seat| seat.key);
        if cx.now >= self.next_round.max(self.began + AFTER_START) {
            (self.next_round, self.pause) = (cx.now + self.pause, PAUSE.1.min(2 * self.pause));
            self.lacking.insert(own);
            for elder in elders.clone().filter(|elder| *elder != own) {
                if !self.calls.values().any(|callee| *callee == elder) {
                    let call =
                        cx.call(Part::ListSearch, elder, Request::Notices(Box::default()), TIMEOUT);
                    self.calls.insert(call, elder);
                }
            }
        }
        elders.filter(|elder| self.lacking.contains(elder)).count() >= authority.quorum()
    }

    pub fn handle_reply(&mut self, id: CallId, result: CallResult) {
        let Some(elder) = self.calls.remove(&id) else { return };
        let Ok(Reply { response: Response::Notices(theirs), .. }) = result else { return };
        match self.awaited.iter().any(|piece| theirs.lacks.contains(piece)) {
            true => self.lacking.insert(elder),
            false => self.lacking.remove(&elder),
        };
    }
}
