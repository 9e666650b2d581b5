//! Requests for a [`Confirmation`] that cannot be signed yet.

use std::collections::VecDeque;
use std::time::Duration;

use crate::history::Slot;
use crate::io::{Context, Party, RequestId};
use crate::wire::{Confirmation, Refusal, Response};
use crate::{Hash, Time};

/// Far more than gather in a height, as one request covers all of a client's waiting writes.
const MAX_HELD: usize = 1024;
/// What each party may have beyond that.
const HELD_FOR_A_PARTY: usize = 8;
/// A height that takes longer is in trouble, and the asker should know.
const MAX_HOLD: Duration = Duration::from_secs(10);

/// The requests, oldest first, each with its nonce, its asker and its deadline.
#[derive(Default)]
pub struct Confirmations(VecDeque<(RequestId, Hash, Party, Time)>);

impl Confirmations {
    /// Holds a request.
    pub fn hold(&mut self, cx: &mut Context, id: RequestId, by: Party, nonce: Hash) {
        if by.has_place(self.0.iter().map(|(_, _, by, _)| *by), MAX_HELD, HELD_FOR_A_PARTY) {
            self.0.push_back((id, nonce, by, cx.now + MAX_HOLD));
        } else {
            cx.out.reply(id, Response::Refused(Refusal::Busy));
        }
    }

    /// Grants them all. The elder must have precommitted no value in `slot`.
    pub fn sign(&mut self, cx: &mut Context, slot: Slot) {
        for (id, nonce, ..) in self.0.drain(..) {
            let signature = cx.network.sign(cx.key, &Confirmation { slot, nonce });
            cx.out.reply(id, Response::Confirmed(signature));
        }
    }

    /// Refuses those that have waited too long.
    pub fn expire(&mut self, cx: &mut Context) {
        while let Some((id, ..)) = self.0.pop_front_if(|(.., deadline)| *deadline <= cx.now) {
            cx.out.reply(id, Response::Refused(Refusal::Busy));
        }
    }

    /// Refuses them all. The reply's tip sends the askers on to the new elders.
    pub fn refuse(self, cx: &mut Context) {
        for (id, ..) in self.0 {
            cx.out.reply(id, Response::Refused(Refusal::NotResponsible));
        }
    }

    /// When the oldest expires.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.0.front().map(|(.., deadline)| *deadline)
    }
}
