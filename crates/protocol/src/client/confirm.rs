//! Sharing rounds of confirmation. Each section has one [`Round`] at a time, for all operations
//! that were waiting when it began. Those that come during it share the next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::outcome::OpId;
use super::proof::Confirmed;
use super::round::{Ask, Line, Round};
use crate::io::{CallId, CallResult};
use crate::{Address, Hash, Time};

#[derive(Clone, Copy, Debug)]
struct Waiter {
    op: OpId,
    address: Address,
    digest: Hash,
}

/// A section's round, and who waits.
#[derive(Debug)]
struct Running {
    round: Round,
    waiters: Vec<Waiter>,
    /// Those who came too late for this round.
    queue: Vec<Waiter>,
}

/// The rounds of all sections.
#[derive(Debug, Default)]
pub(super) struct Rounds {
    /// By an address in their section.
    rounds: BTreeMap<Address, Running>,
    calls: BTreeMap<CallId, Address>,
    timers: BTreeSet<(Time, Address)>,
    done: VecDeque<(OpId, Option<Arc<Confirmed>>)>,
}

impl Rounds {
    /// Has the section of `address` confirmed, in a round that begins no earlier than now.
    pub fn request(&mut self, line: &mut Line, op: OpId, address: Address, digest: Hash) {
        self.enrol(line, vec![Waiter { op, address, digest }]);
    }

    /// The end of each request: none if no quorum was found, or the map lacks the section.
    pub fn poll_done(&mut self) -> Option<(OpId, Option<Arc<Confirmed>>)> {
        self.done.pop_front()
    }

    /// Ignores calls that are no round's.
    pub fn handle_reply(&mut self, line: &mut Line, id: CallId, result: CallResult) {
        let Some(address) = self.calls.remove(&id) else { return };
        self.update(line, address, |round, line| {
            round.handle_reply(line, id, result);
            Vec::new()
        });
    }

    /// A lookup for `address` has ended.
    pub fn handle_section(&mut self, line: &mut Line, address: &Address) {
        if let Some((&address, _)) = self.round_of(line, address) {
            self.update(line, address, |_, _| Vec::new());
        }
    }

    pub fn handle_timeout(&mut self, line: &mut Line) {
        while let Some(&(_, address)) = self.timers.first().filter(|(due, _)| *due <= line.now) {
            self.update(line, address, Round::retry);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.first().map(|(due, _)| *due)
    }

    fn round_of(&mut self, line: &Line, address: &Address) -> Option<(&Address, &mut Running)> {
        let prefix = line.resolver.map().anchor(address).0;
        self.rounds.range_mut(prefix.range()).next()
    }

    /// Queues each waiter behind its section's round, or begins one.
    fn enrol(&mut self, line: &mut Line, mut waiters: Vec<Waiter>) {
        while let Some(&Waiter { address, .. }) = waiters.first() {
            let (prefix, anchor) = line.resolver.map().anchor(&address);
            let together: Vec<_> = waiters.extract_if(.., |w| prefix.covers(&w.address)).collect();
            if let Some((_, running)) = self.round_of(line, &address) {
                running.queue.extend(together);
            } else if let Some(section) = anchor.section().cloned() {
                let covers = together.iter().map(|waiter| waiter.digest).collect();
                let round = Round::new(line.now, address, section, covers);
                self.rounds
                    .insert(address, Running { round, waiters: together, queue: Vec::new() });
                self.update(line, address, |round, _| round.elders());
            } else {
                self.done.extend(together.iter().map(|waiter| (waiter.op, None)));
            }
        }
    }

    /// Gives a round an event, asks the elders that the event names, and ends the round if it is over.
    fn update(
        &mut self,
        line: &mut Line,
        address: Address,
        event: impl FnOnce(&mut Round, &mut Line) -> Vec<Ask>,
    ) {
        let mut running = self.rounds.remove(&address).expect("events end with their round");
        let round = &mut running.round;
        self.timers.remove(&(round.due(), address));
        let mut elders = event(round, line);
        if round.follow(line) {
            elders = round.elders();
        }
        if !round.is_over(line.now) {
            self.calls.extend(elders.into_iter().map(|ask| (round.ask(line, ask), address)));
            self.timers.insert((round.due(), address));
            self.rounds.insert(address, running);
            return;
        }
        for id in round.calls() {
            self.calls.remove(&id);
            line.out.cancel(id);
        }
        let result = running.round.finish().map(Arc::new);
        self.done.extend(running.waiters.iter().map(|waiter| (waiter.op, result.clone())));
        self.enrol(line, running.queue);
    }
}
