//! When a node whose journal is a copy may vote again.
//!
//! The original may have gone on for any number of entries, and voted on each. A quorum's word that
//! it holds no such vote is worth nothing, as those elders may be copies too, beside a few that
//! were cut off. So the node signs no vote and no confirmation, also after a restart, until one of
//! these has happened:
//!
//! - **An entry is decided without it.** A quorum of the other elders confirms a generation, which
//!   no copy does. The original cannot have got beyond that, so it has voted on the next entry at
//!   most. The node is clear once that entry is decided, and at once if it has no seat.
//! - **Every elder answers,** and none is further on. One that holds a forgotten vote makes the
//!   voter abstain, as after any restart. If no quorum of them confirms, they may all be copies, so
//!   most of the section's other members must be at the same entry too. A section's only elder,
//!   as the founder is at first, is never cleared so: it has needed nobody's vote to go on.
//! - **Its owner says that it is no backup.** The driver sees to that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::{Generation, Tip};
use crate::io::{CallId, CallResult, Context, back_off};
use crate::wire::{Reply, Request, Response};
use crate::{PublicKey, Time};

/// Enough for a dial, and for an elder that answers only after a decision.
const TIMEOUT: Duration = Duration::from_secs(5);
/// The least and the most time between rounds of questions.
const GAPS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));
/// Calls that may be open before no more members are asked. Each costs a handshake.
const MAX_CALLS: usize = 32;

/// The asking. It exists for as long as the journal is not to be trusted.
#[derive(Debug, Default)]
pub struct CopyCheck {
    /// A generation that was current at some moment of this run.
    current: Option<Generation>,
    /// The elders that have confirmed the node's generation, and the other members that are in it.
    agreeing: BTreeSet<PublicKey>,
    calls: BTreeMap<CallId, PublicKey>,
    /// The member that was asked last. The next round goes on from there.
    cursor: Option<PublicKey>,
    rounds: u32,
    next_round: Time,
}

impl CopyCheck {
    /// What was said of the last section says nothing of this one.
    pub fn handle_section(&mut self, cx: &mut Context) {
        self.calls.keys().for_each(|id| cx.out.cancel(*id));
        *self = Self { current: self.current, next_round: cx.now, ..Self::default() };
    }

    /// Whether the node may vote from now on. `all_have_answered` is for its voter to say.
    pub fn is_cleared(&self, cx: &Context, all_have_answered: bool) -> bool {
        if let Some(current) = self.current {
            return cx.section.generation > current || !cx.is_seated() || all_have_answered;
        } else if !all_have_answered || cx.section.authority.seats.len() == 1 {
            return false;
        }
        let members = plain_members(cx);
        let agreeing = members.iter().filter(|key| self.agreeing.contains(key)).count();
        members.is_empty() || 2 * agreeing > members.len()
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// Takes the result of one of its calls, and gives the callee with its tip.
    pub fn handle_reply(
        &mut self,
        cx: &Context,
        id: CallId,
        result: CallResult,
    ) -> Option<(PublicKey, Tip)> {
        let (from, Reply { tip, response }) = self.calls.remove(&id).zip(result.ok())?;
        let authority = &cx.section.authority;
        let agrees = matches!(response, Response::Confirmed(_)) || !authority.has(&from);
        if agrees && tip == cx.section.tip() {
            self.agreeing.insert(from);
        }
        if self.agreeing.iter().filter(|key| authority.has(key)).count() >= authority.quorum() {
            self.current.get_or_insert(cx.section.generation);
        }
        Some((from, tip))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.current.is_none().then_some(self.next_round)
    }

    /// Asks those who have not agreed yet: the elders, and once `all_have_answered` the members.
    pub fn handle_timeout(&mut self, cx: &mut Context, all_have_answered: bool) {
        self.next_round = cx.now + back_off(GAPS, self.rounds);
        self.rounds = self.rounds.saturating_add(1);
        let (section, own) = (cx.section, cx.key.public());
        if !section.knows(&own) {
            return;
        }
        for seat in section.authority.seats.iter().filter(|seat| seat.key != own) {
            self.ask(cx, seat.key, Request::Confirm { nonce: section.head() });
        }
        let mut members = if all_have_answered { plain_members(cx) } else { Vec::new() };
        let asked = members.iter().position(|key| Some(*key) == self.cursor);
        members.rotate_left(asked.map_or(0, |at| at + 1));
        for key in members {
            if self.calls.len() < MAX_CALLS {
                self.ask(cx, key, Request::Ping);
                self.cursor = Some(key);
            }
        }
    }

    fn ask(&mut self, cx: &mut Context, key: PublicKey, request: Request) {
        if !self.agreeing.contains(&key) && !self.calls.values().any(|callee| *callee == key) {
            self.calls.insert(cx.call(key, request, TIMEOUT), key);
        }
    }
}

/// The members that have no seat.
fn plain_members(cx: &Context) -> Vec<PublicKey> {
    let keys = cx.section.members.values().map(|member| member.key);
    keys.filter(|key| !cx.section.authority.has(key)).collect()
}
