//! Whether a node is in touch with any other, and so would have heard of a takedown.
//!
//! The probes usually see to that. But if most of a section has died, those that are left need not be
//! each other's neighbours, and must still serve. So a node that hears nothing asks the member that it
//! heard last, and after a while the others in turn. It also asks a node of another section, as
//! the routing table's own calls can be most of a minute apart.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::history::Tip;
use crate::io::{CallId, Context, Part};
use crate::lookup::RoutingTable;
use crate::wire::Request;
use crate::{Peer, PublicKey, Time};

/// A takedown is promised to hold within this time, so a node that is silent for longer may have missed one.
const LOST_AFTER: Duration = Duration::from_secs(20);
/// Two rounds of probes, each way.
const SEEK_AFTER: Duration = Duration::from_secs(9);
/// Between two rounds of the search at least. It has no timer, as the probes wake the node.
const PERIOD: Duration = Duration::from_secs(2);
/// Only then does it ask others, one in each round. Each costs a handshake, and a node that hears nobody
/// is more likely starved than alone.
const SEEK_OTHERS_AFTER: Duration = Duration::from_secs(40);
/// As long as a probe stays open.
const TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub struct Touch {
    /// None while the node is alone on its owner's word.
    heard_at: Option<Time>,
    last: Option<PublicKey>,
    calls: BTreeMap<CallId, PublicKey>,
    asked: usize,
    next_round: Time,
    asleep: Duration,
}

impl Touch {
    pub fn new(now: Time) -> Self {
        Self {
            heard_at: Some(now),
            last: None,
            calls: BTreeMap::new(),
            asked: 0,
            next_round: now,
            asleep: Duration::ZERO,
        }
    }

    /// A `member` has said something, or else a node of another section has answered.
    pub fn hear(&mut self, now: Time, member: Option<PublicKey>) {
        (self.heard_at, self.last) = (Some(now), member.or(self.last));
    }

    /// The node counts as in touch until it has heard another again.
    pub fn vouch(&mut self) {
        self.heard_at = None;
    }

    /// Takes the `total` time for which the machine has been suspended, and says whether a silence lies in that.
    pub fn has_slept(&mut self, total: Duration) -> bool {
        let slept = total.saturating_sub(std::mem::replace(&mut self.asleep, total));
        slept >= SEEK_AFTER && self.heard_at.is_some()
    }

    pub fn is_lost(&self, now: Time) -> bool {
        self.heard_at.is_some_and(|heard| now - heard >= LOST_AFTER)
    }

    /// Asks the next members, if it is time to.
    pub fn seek(&mut self, cx: &mut Context, routes: &RoutingTable) {
        let silence = self.heard_at.map_or(Duration::ZERO, |heard| cx.now - heard);
        if cx.now < self.next_round || silence < SEEK_AFTER {
            return;
        }
        self.next_round = cx.now + PERIOD;
        let mut others = cx.section.keys();
        others.remove(&cx.key.public());
        let next = others.iter().nth(self.asked % others.len().max(1));
        let next = next.filter(|_| silence >= SEEK_OTHERS_AFTER);
        for key in self.last.filter(|last| others.contains(last)).into_iter().chain(next.copied()) {
            self.ping(cx, key);
        }
        let is_free = |peer: &&Peer| !self.calls.values().any(|callee| *callee == peer.key);
        if let Some(peer) = routes.live().find(is_free) {
            let id = cx.out.call(Part::Touch, peer.clone(), Tip::default(), Request::Ping, TIMEOUT);
            self.calls.insert(id, peer.key);
        }
        self.asked += 1;
    }

    /// Asks the member `key` for its tip, unless it is being asked.
    pub fn ping(&mut self, cx: &mut Context, key: PublicKey) {
        if !self.calls.values().any(|callee| *callee == key) {
            self.calls.insert(cx.call(Part::Touch, key, Request::Ping, TIMEOUT), key);
        }
    }

    /// Whom `id` asked, if it is one of its calls.
    pub fn end_call(&mut self, id: CallId) -> Option<PublicKey> {
        self.calls.remove(&id)
    }
}
