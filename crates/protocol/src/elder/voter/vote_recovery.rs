//! A restarted elder asks the others for its own votes before it casts more.
//!
//! If another elder holds a vote of ours that our log lacks, our disk has been rolled back, and we
//! abstain. That catches an honest restore from a backup. It can miss one, as the only elder that
//! saw the vote may be away. So the elder waits a while for everyone. Then it makes do with a
//! quorum's answers, and keeps asking the rest. That is not enough for an elder that knows its
//! journal to be a copy: see the node's `copy_check`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::io::{CallId, Context, Part, earliest};
use crate::wire::Request;
use crate::{PublicKey, Time};

/// Enough for a dial and a round trip on a poor link.
const PATIENCE: Duration = Duration::from_secs(3);
/// Enough for dials that have backed off, after a partition.
const PATIENCE_AFTER_A_HOLD: Duration = Duration::from_secs(8);
/// A call stays open this long, also while it is repeated. On starved machines every answer is late,
/// and an elder that took none of them would never vote.
const TIMEOUT: Duration = Duration::from_secs(20);
/// The gap before those who failed are asked again. It doubles each time...
const FIRST_RETRY: Duration = Duration::from_millis(250);
/// ...up to this.
const SLOWEST_RETRY: Duration = Duration::from_secs(4);

/// The asking, for one slot.
pub struct VoteRecovery {
    unanswered: BTreeSet<PublicKey>,
    /// Those who have answered from journals that are no copies.
    originals: BTreeSet<PublicKey>,
    /// Those of the unanswered who say that the slot is filled.
    ahead: BTreeSet<PublicKey>,
    /// With when each is taken to have failed.
    calls: BTreeMap<CallId, (PublicKey, Time)>,
    wait_for_all_until: Option<Time>,
    retry_at: Option<Time>,
    retry_gap: Duration,
    satisfied: bool,
    /// Whether an earlier slot's vote recovery was satisfied already.
    is_repeat: bool,
    /// Whether it also waits for those that the failure detector cannot reach.
    awaits_absent: bool,
}

impl VoteRecovery {
    /// Asks all other elders about the slot after `cx.section`.
    pub fn new(cx: &mut Context) -> Self {
        let seated = cx.section.authority.seats.iter().map(|seat| seat.key);
        let mut vote_recovery = Self {
            unanswered: seated.filter(|key| *key != cx.key.public()).collect(),
            originals: BTreeSet::new(),
            ahead: BTreeSet::new(),
            calls: BTreeMap::new(),
            wait_for_all_until: Some(cx.now + PATIENCE),
            retry_at: None,
            retry_gap: FIRST_RETRY,
            satisfied: false,
            is_repeat: false,
            awaits_absent: false,
        };
        vote_recovery.ask(cx);
        vote_recovery
    }

    /// Asks anew if the adults, whom the elder has awaited `since` then, have been slow. A partition may just have
    /// ended. Those beyond it hold the forgotten votes, and are still taken for absent.
    pub fn after_hold(cx: &mut Context, since: Time) -> Option<Self> {
        let wait_for_all_until = Some(cx.now + PATIENCE_AFTER_A_HOLD);
        (cx.now - since > PATIENCE).then(|| Self {
            wait_for_all_until,
            awaits_absent: true,
            ..Self::new(cx)
        })
    }

    /// The section has moved on. Asks again about the new slot if this elder may have voted in it
    /// before the rollback: that is, if the answers were not all in, or someone was ahead. The
    /// second reason counts only once, so a liar who always claims to be ahead causes only one
    /// delay.
    pub fn follow(self, cx: &mut Context) -> Option<Self> {
        let again = !self.satisfied || !(self.ahead.is_empty() || self.is_repeat);
        let is_repeat = self.satisfied || self.is_repeat;
        self.cancel(cx);
        again.then(|| Self { is_repeat, ..Self::new(cx) })
    }

    /// Stops asking.
    pub fn cancel(self, cx: &mut Context) {
        self.calls.into_keys().for_each(|id| cx.out.cancel(id));
    }

    /// Whether the elder may vote and confirm.
    pub fn is_satisfied(&self) -> bool {
        self.satisfied
    }

    /// The other elders that are no copies, once every one has said what it holds.
    pub fn all_originals(&self) -> Option<&BTreeSet<PublicKey>> {
        self.unanswered.is_empty().then_some(&self.originals)
    }

    /// Whether `id` is one of its calls.
    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// Ends a call and gives the callee, who is asked again unless it has [`Self::answered`].
    pub fn end_call(&mut self, now: Time, id: CallId) -> Option<PublicKey> {
        let (elder, late_at) = self.calls.remove(&id)?;
        if now < late_at {
            self.retry_at = earliest([self.retry_at, Some(now + self.retry_gap)]);
        }
        Some(elder)
    }

    /// An elder has said what it holds.
    pub fn answered(&mut self, elder: PublicKey, is_copy: bool) {
        self.unanswered.remove(&elder);
        self.originals.extend((!is_copy).then_some(elder));
    }

    /// An elder is in a later generation, so it holds nothing for this slot any more.
    pub fn is_ahead(&mut self, elder: PublicKey) {
        self.ahead.insert(elder);
    }

    /// Does all that is due. It does not wait for the `absent`, and asks again only after the `lag`.
    pub fn advance(&mut self, cx: &mut Context, absent: &BTreeSet<PublicKey>, lag: Duration) {
        if self.retry_at.take_if(|at| *at + lag <= cx.now).is_some() {
            self.retry_gap = (self.retry_gap * 2).min(SLOWEST_RETRY);
            self.ask(cx);
        }
        let awaited =
            |key| !self.ahead.contains(key) && (self.awaits_absent || !absent.contains(key));
        let waiting = self.unanswered.iter().any(awaited);
        self.wait_for_all_until.take_if(|until| *until <= cx.now);
        let authority = &cx.section.authority;
        let quorum = authority.seats.len() - self.unanswered.len() >= authority.quorum();
        self.satisfied |= quorum && (!waiting || self.wait_for_all_until.is_none());
    }

    /// When [`Self::advance`] next has something to do.
    pub fn poll_timeout(&self, lag: Duration) -> Option<Time> {
        earliest([self.retry_at.map(|at| at + lag), self.wait_for_all_until])
    }

    fn ask(&mut self, cx: &mut Context) {
        for elder in &self.unanswered {
            let open = self.calls.values().find(|(callee, at)| callee == elder && cx.now < *at);
            let late_at = open.map_or(cx.now + PATIENCE, |(_, at)| *at);
            if open.is_none() {
                self.calls.insert(
                    cx.call(Part::Elder, *elder, Request::OwnVotes, TIMEOUT),
                    (*elder, late_at),
                );
            }
            self.retry_at = earliest([self.retry_at, Some(late_at + self.retry_gap)]);
        }
    }
}
