//! Decides when the node looks its own section up.
//!
//! A peer's tip is not signed. So a later one only means that a lookup is worth making, and never
//! says how far to catch up. A liar can cause one useless lookup now and then, and cannot prevent a
//! real one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::io::{CallId, Context, Part, back_off};
use crate::wire::Request;
use crate::{Address, Prefix, PublicKey, Time};

/// The entry itself is usually on its way, and is a fraction of the size of a correction.
const WAIT_FOR_PUSH: Duration = Duration::from_millis(120);
/// After a lookup that brought nothing.
const AFTER_FAILURE: Duration = Duration::from_millis(500);
/// Between lookups that nothing but silence calls for.
const POLL_EVERY: Duration = Duration::from_secs(3);
/// That pause doubles up to this while the section decides nothing. Each lookup brings three whole states,
/// over the links that repair needs, and a blackout lasts for hours.
const POLL_AT_LEAST_EVERY: Duration = Duration::from_secs(60);
/// After a failed lookup, a node that is probably just cut off waits this many times as long as the
/// lookup took. Such a lookup dials dozens of nodes. If they are silent for lack of processor time,
/// more dials would keep them so.
const REST: u32 = 4;

/// Enough for a dial and one entry on a poor link.
const SPLIT_TIMEOUT: Duration = Duration::from_secs(5);

/// What a member of the other child of a split is asked for.
#[derive(Clone, Copy, Debug)]
pub enum Asked {
    Entry,
    Proof,
}

#[derive(Debug, Default)]
pub struct Follower {
    /// When to look, and whom to ask first.
    due: Option<(Time, Option<PublicKey>)>,
    /// For what, and since when.
    looking: Option<(Address, Time)>,
    last_took: Duration,
    /// How many times it has polled sparingly since the last entry.
    polls: u32,
    not_before: Time,
    /// Whether a node has told of a fork since the last entry. No tip shows that, and only a whole proof does.
    pub is_warned_of_fork: bool,
    /// The members who are being asked for a split, and for what of it.
    asks: BTreeMap<CallId, (PublicKey, Asked)>,
}

impl Follower {
    /// `from` claims a later generation.
    pub fn behind(&mut self, now: Time, from: PublicKey) {
        let at = (now + WAIT_FOR_PUSH).max(self.not_before);
        let at = self.due.map_or(at, |(due, _)| due.min(at));
        self.due = Some((at, Some(from)));
    }

    /// The member `from` claims to be in the other child of a split. A lookup ends in this node's
    /// own child, where perhaps nobody has heard of the split, so `from` is asked for the entry.
    pub fn ask_for_split(&mut self, cx: &mut Context, from: PublicKey) {
        if cx.section.knows(&from) && !self.asks.values().any(|(asked, _)| *asked == from) {
            let id =
                cx.call(Part::Follower, from, Request::Split(cx.section.slot()), SPLIT_TIMEOUT);
            self.asks.insert(id, (from, Asked::Entry));
        }
    }

    /// That member lacks the entry, as it has caught up by a lookup. The proof of its section, `theirs`,
    /// has the split's certificate, from which an elder that voted for the split can rebuild the entry.
    /// A lookup would not do: it joins the node's own, and ends at members that know no more.
    pub fn ask_for_proof(&mut self, cx: &mut Context, from: PublicKey, theirs: Prefix) {
        let request = Request::Map { address: theirs.first(), since: cx.section.generation };
        self.asks
            .insert(cx.call(Part::Follower, from, request, SPLIT_TIMEOUT), (from, Asked::Proof));
    }

    /// Whom `id` asked for a split, if it is such a call.
    pub fn end_ask(&mut self, id: CallId) -> Option<(PublicKey, Asked)> {
        self.asks.remove(&id)
    }

    /// The node has no way of hearing that it is behind, so it asks from time to time.
    pub fn poll(&mut self, now: Time) {
        if self.looking.is_none() {
            self.due.get_or_insert((now + POLL_EVERY, None));
        }
    }

    /// The same, for a node that is more likely cut off or starved than behind.
    pub fn poll_sparingly(&mut self, now: Time) {
        if self.looking.is_none() && self.due.is_none() {
            let pause = back_off((POLL_EVERY, POLL_AT_LEAST_EVERY), self.polls);
            self.due = Some((now + pause.max(self.last_took * REST), None));
            self.polls = self.polls.saturating_add(1);
        }
    }

    /// The node wants to look as soon as it may.
    pub fn hurry(&mut self, now: Time) {
        self.due = Some((now.max(self.not_before), self.due.and_then(|(_, from)| from)));
    }

    /// The node's section has moved on. If that was not far enough, the next tip will show it.
    pub fn advanced(&mut self) {
        (self.due, self.not_before, self.polls) = (None, Time::default(), 0);
        self.is_warned_of_fork = false;
    }

    /// Whether the node is as far as it can get. Claims that came to nothing do not hold it up.
    pub fn is_caught_up(&self, now: Time) -> bool {
        self.looking.is_none() && (self.due.is_none() || now < self.not_before)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.due.filter(|_| self.looking.is_none()).map(|(at, _)| at)
    }

    /// Starts the lookup that is due, and says whom to ask first.
    pub fn start(&mut self, now: Time, target: Address) -> Option<PublicKey> {
        self.looking = Some((target, now));
        self.due.take().and_then(|(_, from)| from)
    }

    /// Takes the end of a lookup, which may be someone else's, and says whether it was not.
    pub fn finish(&mut self, now: Time, target: Address, found: bool) -> bool {
        let Some((_, began)) = self.looking.take_if(|looking| looking.0 == target) else {
            return false;
        };
        self.last_took = if found { Duration::ZERO } else { now - began };
        if !found {
            self.not_before = now + AFTER_FAILURE;
            self.due = self.due.map(|(at, from)| (at.max(self.not_before), from));
        }
        true
    }
}
