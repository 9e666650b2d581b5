//! Sharing rounds of confirmation. Each section has one [`Round`] at a time, for all operations
//! that were waiting when it began. Those that come during it share the next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::outcome::OpId;
use super::proof::Confirmed;
use super::round::{ConfirmCall, Round, RoundContext};
use crate::io::{CallId, CallResult};
use crate::{Address, Hash, Prefix, Time};

#[derive(Clone, Copy, Debug)]
struct WaitingOp {
    op: OpId,
    address: Address,
    digest: Hash,
}

/// A section's round, and who waits.
#[derive(Debug)]
struct RunningRound {
    round: Round,
    waiters: Vec<WaitingOp>,
    /// Those who came too late for this round.
    queue: Vec<WaitingOp>,
}

/// The rounds of all sections.
#[derive(Debug, Default)]
pub(super) struct Rounds {
    /// By an address in their section.
    rounds: BTreeMap<Address, RunningRound>,
    calls: BTreeMap<CallId, Address>,
    timers: BTreeSet<(Time, Address)>,
    done: VecDeque<(OpId, Option<Arc<Confirmed>>)>,
    /// An address in each section whose last round found no quorum.
    failed: BTreeSet<Address>,
}

impl Rounds {
    /// Has the section of `address` confirmed, in a round that begins no earlier than now.
    pub fn request(&mut self, rcx: &mut RoundContext, op: OpId, address: Address, digest: Hash) {
        self.enrol(rcx, vec![WaitingOp { op, address, digest }]);
    }

    /// Whether the last round in the section `prefix` found no quorum.
    pub fn has_failed(&self, prefix: Prefix) -> bool {
        self.failed.range(prefix.range()).next().is_some()
    }

    /// The end of each request: none if no quorum was found, or the map lacks the section.
    pub fn poll_done(&mut self) -> Option<(OpId, Option<Arc<Confirmed>>)> {
        self.done.pop_front()
    }

    /// Ignores calls that are no round's.
    pub fn handle_reply(&mut self, rcx: &mut RoundContext, id: CallId, result: CallResult) {
        let Some(address) = self.calls.remove(&id) else { return };
        self.update(rcx, address, |round, rcx| {
            round.handle_reply(rcx, id, result);
            Vec::new()
        });
    }

    /// A lookup for `address` has ended.
    pub fn handle_section(&mut self, rcx: &mut RoundContext, address: &Address) {
        if let Some((&address, _)) = self.round_of(rcx, address) {
            self.update(rcx, address, |_, _| Vec::new());
        }
    }

    pub fn handle_timeout(&mut self, rcx: &mut RoundContext) {
        while let Some(&(_, address)) = self.timers.first().filter(|(due, _)| *due <= rcx.now) {
            self.update(rcx, address, Round::retry);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.first().map(|(due, _)| *due)
    }

    fn round_of(
        &mut self,
        rcx: &RoundContext,
        address: &Address,
    ) -> Option<(&Address, &mut RunningRound)> {
        let prefix = rcx.resolver.map().anchor(address).0;
        self.rounds.range_mut(prefix.range()).next()
    }

    /// Queues each waiter behind its section's round, or begins one.
    fn enrol(&mut self, rcx: &mut RoundContext, mut waiters: Vec<WaitingOp>) {
        while let Some(&WaitingOp { address, .. }) = waiters.first() {
            let (prefix, anchor) = rcx.resolver.map().anchor(&address);
            let together: Vec<_> = waiters.extract_if(.., |w| prefix.covers(&w.address)).collect();
            if let Some((_, running)) = self.round_of(rcx, &address) {
                running.queue.extend(together);
            } else if let Some(section) = anchor.section().cloned() {
                let covers = together.iter().map(|waiter| waiter.digest).collect();
                let round = Round::new(rcx.now, address, section, covers);
                self.rounds
                    .insert(address, RunningRound { round, waiters: together, queue: Vec::new() });
                self.update(rcx, address, |round, _| round.elders());
            } else {
                self.done.extend(together.iter().map(|waiter| (waiter.op, None)));
            }
        }
    }

    /// Gives a round an event, asks the elders that the event names, and ends the round if it is over.
    fn update(
        &mut self,
        rcx: &mut RoundContext,
        address: Address,
        event: impl FnOnce(&mut Round, &mut RoundContext) -> Vec<ConfirmCall>,
    ) {
        let mut running = self.rounds.remove(&address).expect("events end with their round");
        let round = &mut running.round;
        self.timers.remove(&(round.due(), address));
        let mut elders = event(round, rcx);
        if round.follow(rcx) {
            elders = round.elders();
        }
        if !round.is_over(rcx.now) {
            self.calls.extend(elders.into_iter().map(|ask| (round.ask(rcx, ask), address)));
            self.timers.insert((round.due(), address));
            self.rounds.insert(address, running);
            return;
        }
        for id in round.calls() {
            self.calls.remove(&id);
            rcx.out.cancel(id);
        }
        let result = running.round.finish().map(Arc::new);
        let prefix = rcx.resolver.map().anchor(&address).0;
        self.failed.retain(|other| !prefix.covers(other));
        self.failed.extend(result.is_none().then_some(address));
        // The round has followed one address, perhaps through a split. That child's elders say
        // nothing of the other child, whose addresses need a round of their own.
        let is_answered = |waiter: &WaitingOp| {
            result.as_ref().is_none_or(|it| it.section.prefix().covers(&waiter.address))
        };
        let (answered, parted): (Vec<_>, _) = running.waiters.into_iter().partition(is_answered);
        self.done.extend(answered.iter().map(|waiter| (waiter.op, result.clone())));
        self.enrol(rcx, [parted, running.queue].concat());
    }
}
