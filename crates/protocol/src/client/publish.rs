//! Asking a name's section to take a version.
//!
//! The version goes to all elders, and one is enough to have it proposed. Their answers promise
//! nothing: the operation ends when a certified state has the name at that number or beyond. The
//! version there may be a competitor's, which the caller tells from the [`Head`].

use std::collections::BTreeMap;
use std::time::Duration;

use super::cx::{Cx, OpInput};
use super::outcome::{PublishError, WriteError};
use crate::PublicKey;
use crate::history::{Invalid, Tip};
use crate::names::{Head, StampedVersion};
use crate::wire::{Refusal, Reply, Request, Response};

/// As for a write: long enough for a handover or a merge.
const MAX_TIME: Duration = Duration::from_secs(60);
/// For a new connection.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Publish {
    stamped: StampedVersion,
    /// The elders that find it invalid, and at which generation.
    refusals: BTreeMap<PublicKey, (Tip, Invalid)>,
    /// The generation that a quorum has said to be current since this began.
    confirmed: Option<Tip>,
    is_confirming: bool,
    tries: u32,
}

impl Publish {
    pub fn new(stamped: StampedVersion) -> Self {
        Self { stamped, refusals: BTreeMap::new(), confirmed: None, is_confirming: false, tries: 0 }
    }

    pub fn handle(&mut self, cx: &mut Cx, input: OpInput) -> Option<Result<Head, PublishError>> {
        match input {
            OpInput::Reply(id, result) => {
                let from = cx.receive(id, &result).to;
                if let Ok(Reply { tip, response: Response::Refused(Refusal::Invalid(why)) }) =
                    result
                {
                    self.refusals.insert(from, (tip, why));
                }
            }
            OpInput::Confirmed(confirmed) => {
                self.confirmed = confirmed.map(|confirmed| confirmed.section.tip());
                self.is_confirming = false;
            }
            _ if cx.age() >= MAX_TIME => {
                return self.end(cx).or(Some(Err(PublishError::Undecided(WriteError::NoQuorum))));
            }
            OpInput::Refreshed(_) => self.ask(cx),
            _ => {
                cx.refresh();
                cx.wake_after(MAX_TIME - cx.age());
            }
        }
        self.end(cx)
    }

    /// An elder that restarts or is newly seated has never heard of it, so all are asked each time.
    fn ask(&mut self, cx: &mut Cx) {
        let is_open = self.end(cx).is_none();
        let section = cx.map().section(&cx.op.address).filter(|_| is_open);
        let seats = section.map(|section| section.authority.seats.clone()).unwrap_or_default();
        for seat in seats {
            if cx.op.calls.values().all(|sent| sent.to != seat.key) {
                cx.call(seat.key, Request::Publish(self.stamped.clone().into()), CALL_TIMEOUT);
            }
        }
        let pause = cx.backoff(self.tries);
        cx.wake_after(pause);
        self.tries += 1;
    }

    fn end(&mut self, cx: &mut Cx) -> Option<Result<Head, PublishError>> {
        if cx.map().is_forked(&cx.op.address) {
            return Some(Err(PublishError::Undecided(WriteError::Fork)));
        }
        let (section, version) = (cx.map().section(&cx.op.address)?, &self.stamped.version);
        if let Some(head) = section.names.get(&version.name).filter(|h| h.number >= version.number)
        {
            return Some(Ok(*head));
        }
        // The version is refused only if more than f elders say so, as one of those is honest. They
        // must be at our generation: a refusal from any other says nothing about this state.
        let refusers = |why: Invalid| {
            let said = |key| self.refusals.get(key) == Some(&(section.tip(), why));
            section.authority.seats.iter().filter(|seat| said(&seat.key)).count()
        };
        let mut reasons = self.refusals.values().map(|(_, why)| *why);
        let why = reasons.find(|why| refusers(*why) > section.authority.tolerated())?;
        // Those elders and our map may all be one entry behind, and that entry may have this very
        // version. So the refusal counts only once the generation is confirmed.
        if self.confirmed == Some(section.tip()) {
            return Some(Err(PublishError::Refused(why)));
        } else if !std::mem::replace(&mut self.is_confirming, true) {
            let nonce = cx.shared.nonces.draw();
            cx.confirm(nonce);
        }
        None
    }
}
