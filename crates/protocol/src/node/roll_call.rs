//! When a node that has started may sign again.
//!
//! Any start may be from a snapshot of the whole disk, which nothing on that disk can show. The elders that
//! it asks may have gone back with it, or have been cut off since. But each entry is pushed to every member.
//! So the node signs no vote, "ready" or confirmation until **over two thirds of its section's adults**,
//! itself included, have answered in this run and claimed no entry that it lacks.
//!
//! - One that claims a later entry is no veto: it does not count until the node has caught up with its claim.
//! - Answers are kept from one entry to the next, and counted against the adults of the latest. So the wait also
//!   ends when the other elders remove the dead.
//! - Newcomers do not count, or a crowd of them that has gone could never be removed.
//! - A key that was made at this start has no past, and its node does not wait.
//! - A sole elder has needed nobody to go on, so no answer shows that it has not. Only its owner can say.
//!
//! Each call costs a handshake, and a whole section may be starting on full machines. So a node asks only
//! once it has a seat or is due to get one, and at first no more adults than it needs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::member::is_candidate;
use crate::history::{Generation, Tip};
use crate::io::{CallId, CallResult, Context, Part, back_off};
use crate::wire::{Reply, Request, Response};
use crate::{Address, PublicKey, Time};

/// A call stays open this long, also while it is repeated, as on starved machines every answer is late.
const TIMEOUT: Duration = Duration::from_secs(20);
/// The least and the most time between rounds of questions.
const GAPS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(4));

/// The asking. It exists from a start until the node may sign.
#[derive(Debug, Default)]
pub struct RollCall {
    /// The generation that each has claimed last.
    answers: BTreeMap<PublicKey, Generation>,
    asked: BTreeSet<PublicKey>,
    calls: BTreeMap<CallId, PublicKey>,
    rounds: u32,
    /// None while nobody waits for the node's signature.
    next_round: Option<Time>,
    /// How much longer than usual answers are waited for.
    pub slack: Duration,
}

impl RollCall {
    /// Whether the node may sign from now on, unless it is a sole elder.
    pub fn is_complete(&self, cx: &Context) -> bool {
        self.next_round.is_some() && self.lacking(cx) == 0
    }

    /// How many more adults must answer.
    fn lacking(&self, cx: &Context) -> usize {
        let may_stay_away = cx.section.adults().count().saturating_sub(1) / 3;
        self.missing(cx).len().saturating_sub(may_stay_away)
    }

    /// The other adults that have not answered, or have claimed more than the node has.
    fn missing(&self, cx: &Context) -> Vec<(Address, PublicKey)> {
        let counts = |key| self.answers.get(&key).is_some_and(|at| *at <= cx.section.generation);
        let (own, adults) = (cx.key.public(), cx.section.adults());
        let adults = adults.map(|(address, adult)| (*address, adult.key));
        adults.filter(|(_, key)| *key != own && !counts(*key)).collect()
    }

    /// The node has taken its place in a section, which may want its signature.
    pub fn handle_section(&mut self, cx: &Context) {
        self.answers.retain(|key, _| cx.section.knows(key));
        self.asked.retain(|key| cx.section.knows(key));
        let is_awaited = cx.is_seated() || is_candidate(cx);
        self.next_round = is_awaited.then(|| self.next_round.unwrap_or(cx.now));
    }

    /// Takes the result of one of its calls, and gives the callee with its tip. A refusal is no answer:
    /// a transport that is busy gives one in the caller's own tip.
    pub fn handle_reply(&mut self, id: CallId, result: CallResult) -> Option<(PublicKey, Tip)> {
        let (from, Reply { tip, response }) = self.calls.remove(&id).zip(result.ok())?;
        matches!(response, Response::Pong { .. }).then(|| {
            self.answers.insert(from, tip.generation);
            (from, tip)
        })
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_round.map(|at| if self.rounds > 0 { at + self.slack } else { at })
    }

    /// Asks those who are missing. It begins with the elders and the closest, whom the node dials anyway,
    /// and turns to the rest only once those could make up for the silent.
    pub fn handle_timeout(&mut self, cx: &mut Context) {
        let (mut missing, lacking) = (self.missing(cx), self.lacking(cx));
        if self.asked.is_empty() {
            let authority = &cx.section.authority;
            missing.sort_by_key(|(at, key)| (!authority.has(key), at.distance(&cx.address)));
            missing.truncate(lacking);
        } else if missing.iter().filter(|(_, key)| !self.asked.contains(key)).count() < lacking {
            missing.retain(|(_, key)| self.asked.contains(key));
        }
        for (_, key) in missing {
            self.calls.insert(cx.call(Part::RollCall, key, Request::Ping, TIMEOUT), key);
            self.asked.insert(key);
        }
        self.next_round = Some(cx.now + back_off(GAPS, self.rounds));
        self.rounds = self.rounds.saturating_add(1);
    }

    /// Stops asking.
    pub fn end(self, cx: &mut Context) {
        self.calls.into_keys().for_each(|id| cx.out.cancel(id));
    }
}
