//! An elder that leaves keeps running until others have the entry that ended its seat.
//!
//! The first elders to decide that entry may be the only ones who have it. If they stop at once,
//! too few of the old elders may be left to decide it again. So the node pings its successors,
//! which shows them its tip, until a quorum of them has caught up. After a seal there are no
//! successors, so it waits for the merge commit.
//!
//! In two cases it then stays a little longer, so that it can be asked for whole entries: after a
//! seal, as the merge commit carries only the seal's header; and if a successor has caught up by a
//! proof, and is still fetching the entries that it skipped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::{Generation, Section};
use crate::io::{CallId, CallResult, Context};
use crate::wire::{Reply, Request, Response};
use crate::{PublicKey, Time};

/// Time for a successor to pull the entry after it has seen the tip.
const ASK_EVERY: Duration = Duration::from_millis(500);
const ASK_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for each successor to ask two or three times for an entry.
const LINGER: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub struct ElderExit {
    /// That of the last entry that the node had a say in.
    generation: Generation,
    informed: BTreeSet<PublicKey>,
    calls: BTreeMap<CallId, PublicKey>,
    began: Time,
    next: Time,
    stays_until: Time,
}

impl ElderExit {
    /// None unless `key` is among the elders who decided the last entry of `section`.
    pub fn owed(now: Time, section: &Section, key: &PublicKey) -> Option<Self> {
        section.certified.as_ref()?.header.authority.index_of(key)?;
        let (informed, calls) = Default::default();
        let generation = section.generation;
        Some(Self { generation, informed, calls, began: now, next: now, stays_until: now })
    }

    /// Whether the node may stop. A later entry shows that others have this one.
    pub fn is_over(&self, now: Time, section: &Section) -> bool {
        let known = !section.sealed && self.informed.len() >= section.authority.quorum();
        (known || section.generation > self.generation) && !self.lingers(now)
    }

    /// Whether it is staying to be asked for entries.
    pub fn lingers(&self, now: Time) -> bool {
        now < self.stays_until
    }

    pub fn poll_timeout(&self) -> Time {
        self.next
    }

    pub fn ask(&mut self, cx: &mut Context) {
        for seat in &cx.section.authority.seats {
            let asked =
                self.informed.contains(&seat.key) || self.calls.values().any(|k| *k == seat.key);
            if !asked && seat.key != cx.key.public() {
                self.calls.insert(cx.call(seat.key, Request::Ping, ASK_TIMEOUT), seat.key);
            }
        }
        self.next = cx.now + ASK_EVERY;
        if cx.section.sealed && cx.section.generation == self.generation {
            self.stays_until = self.next + LINGER;
        }
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    pub fn handle_reply(&mut self, id: CallId, result: &CallResult) {
        if let Ok(Reply { response: Response::Pong { filling: true, .. }, .. }) = result {
            self.stays_until = self.stays_until.max(self.began + LINGER);
        }
        let has_entry = result.as_ref().is_ok_and(|reply| reply.tip.generation >= self.generation);
        self.informed.extend(self.calls.remove(&id).filter(|_| has_entry));
    }
}
