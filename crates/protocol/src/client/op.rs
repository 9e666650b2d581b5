//! One operation, of whichever kind.

use std::collections::BTreeMap;

use super::cx::{Cx, OpInput, OpState, Shared};
use super::outcome::{OpId, OpOutcome, WriteError};
use super::publish::Publish;
use super::read::Read;
use super::write::Write;
use crate::io::{CallId, Progress};
use crate::lookup::LookupError;
use crate::map::Map;
use crate::{Address, Time};

#[derive(Debug)]
pub(super) enum Kind {
    Read(Box<Read>),
    Write(Box<Write>),
    Publish(Box<Publish>),
    Locate,
    Confirm,
}

/// An operation in flight.
#[derive(Debug)]
pub(super) struct Op {
    common: OpState,
    kind: Kind,
}

impl Op {
    pub fn new(now: Time, address: Address, kind: Kind) -> Self {
        let common =
            OpState { address, began: now, calls: BTreeMap::new(), due: None, ahead: None };
        Self { common, kind }
    }

    pub fn due(&self) -> Option<Time> {
        self.common.due
    }

    /// Notes how far one of its calls has got. That wakes nothing, so that reports cannot swamp a busy client.
    pub fn report(&self, shared: &mut Shared, id: CallId, progress: Progress) {
        if let Some(sent) = self.common.calls.get(&id) {
            shared.speeds.report(shared.now, sent.to, id, progress);
        }
    }

    /// See [`Client::held_up_by`](super::Client::held_up_by).
    pub fn held_up_by(&self, map: &Map, address: &Address) -> Option<WriteError> {
        match &self.kind {
            Kind::Write(write) if self.common.address == *address => write.held_up_by(map),
            _ => None,
        }
    }

    /// Gives the outcome, if this input ends the operation.
    pub fn handle(&mut self, id: OpId, shared: &mut Shared, input: OpInput) -> Option<OpOutcome> {
        if matches!(input, OpInput::Wake) {
            self.common.due = None;
        }
        let cx = &mut Cx { id, op: &mut self.common, shared };
        match (&mut self.kind, input) {
            (Kind::Read(read), input) => read.handle(cx, input).map(OpOutcome::Read),
            (Kind::Write(write), input) => write.handle(cx, input).map(OpOutcome::Written),
            (Kind::Publish(publish), input) => publish.handle(cx, input).map(OpOutcome::Published),
            (Kind::Locate, OpInput::Refreshed(result)) => {
                let section = cx.map().section(&cx.op.address).cloned();
                Some(OpOutcome::Located(result.and(section.ok_or(LookupError::Behind))))
            }
            (Kind::Locate, _) => {
                cx.refresh();
                None
            }
            (Kind::Confirm, OpInput::Confirmed(confirmed)) => {
                Some(OpOutcome::Confirmed(confirmed.map(|confirmed| confirmed.section.tip())))
            }
            (Kind::Confirm, _) => {
                let nonce = cx.shared.nonces.draw();
                cx.confirm(nonce);
                None
            }
        }
    }

    /// Cancels the calls that are left.
    pub fn abandon(self, id: OpId, shared: &mut Shared) {
        shared.abandon(id, self.common);
    }
}
