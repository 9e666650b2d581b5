//! Confirming a generation, without clocks.
//!
//! A *round* sends one nonce straight to a section's elders, and succeeds when a quorum of one
//! generation's elders has signed a [`Confirmation`] of it. That generation was then current at
//! some moment after the nonce was made. The nonce covers a hash from every operation that was
//! waiting when the round began. Each section has one round at a time, and operations that come
//! during it share the next.
//!
//! Elders sign for the generation that *they* are at. So a round follows the section as it moves,
//! under the same nonce, and keeps the signatures that are ahead of the map until the map has
//! caught up. It does not need the section to stand still for as long as a lookup takes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::{Confirmed, OpId};
use crate::history::{Mark, SeatIndex, Section};
use crate::io::{CallId, CallResult, Outbox};
use crate::map::Navigator;
use crate::wire::{Confirmation, Reply, Request, Response};
use crate::{Address, Hash, Network, PublicKey, Signature, Time};

/// An elder that has precommitted answers after the decision, which may take a failed round.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// After this the section is taken to have no quorum. Operations may ask again.
const MAX_TIME: Duration = Duration::from_secs(5);
/// An elder that was one entry behind has caught up by then. The pause doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// From this pause on, the elders may be gone for good, and the section is looked up again.
const LOOKUP_PAUSE: Duration = Duration::from_millis(400);

/// What rounds borrow from the client.
pub(super) struct Line<'a> {
    pub now: Time,
    pub network: &'a Network,
    pub out: &'a mut Outbox,
    pub navigator: &'a mut Navigator,
}

#[derive(Clone, Copy, Debug)]
struct Waiter {
    op: OpId,
    address: Address,
    digest: Hash,
}

#[derive(Debug)]
struct Round {
    address: Address,
    waiters: Vec<Waiter>,
    /// Those who came too late for this round.
    queue: Vec<Waiter>,
    section: Section,
    statement: Confirmation,
    /// Verified, for `section`.
    signatures: BTreeMap<SeatIndex, Signature>,
    /// Answers from beyond `section`.
    ahead: BTreeMap<PublicKey, (Mark, Option<Signature>)>,
    /// Whom each call went to, and what was known then.
    calls: BTreeMap<CallId, (PublicKey, Mark)>,
    pause: Duration,
    due: Time,
    deadline: Time,
}

/// The rounds of all sections.
#[derive(Debug, Default)]
pub(super) struct Rounds {
    /// By an address in their section.
    rounds: BTreeMap<Address, Round>,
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
        self.update(line, address, |round, line| round.handle_reply(line, id, result));
    }

    /// A lookup for `address` has ended.
    pub fn handle_section(&mut self, line: &mut Line, address: &Address) {
        if let Some(address) = self.round_of(line, address).map(|round| round.address) {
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

    fn round_of(&mut self, line: &Line, address: &Address) -> Option<&mut Round> {
        let prefix = line.navigator.map().anchor(address).0;
        self.rounds.range_mut(prefix.first()..=prefix.last()).next().map(|(_, round)| round)
    }

    /// Queues each waiter behind its section's round, or begins one.
    fn enrol(&mut self, line: &mut Line, mut waiters: Vec<Waiter>) {
        while let Some(&Waiter { address, .. }) = waiters.first() {
            let (prefix, anchor) = line.navigator.map().anchor(&address);
            let together: Vec<_> = waiters.extract_if(.., |w| prefix.covers(&w.address)).collect();
            if let Some(round) = self.round_of(line, &address) {
                round.queue.extend(together);
            } else if let Some(section) = anchor.section().cloned() {
                self.rounds.insert(address, Round::new(line.now, address, section, together));
                self.update(line, address, |round, _| round.unasked());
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
        event: impl FnOnce(&mut Round, &mut Line) -> Vec<PublicKey>,
    ) {
        let mut round =
            self.rounds.remove(&address).expect("calls and timers end with their round");
        self.timers.remove(&(round.due, address));
        let mut elders = event(&mut round, line);
        if round.follow(line) {
            elders = round.unasked();
        }
        let confirmed = round.signatures.len() >= round.section.authority.quorum();
        if confirmed || line.now >= round.deadline {
            return self.finish(line, round, confirmed);
        }
        for key in elders {
            let (peer, known) = (line.navigator.book().peer(key), round.section.mark());
            let request = Request::Confirm { nonce: round.statement.nonce };
            let id = line.out.call(peer, known, request, CALL_TIMEOUT);
            round.calls.insert(id, (key, known));
            self.calls.insert(id, address);
        }
        self.timers.insert((round.due, address));
        self.rounds.insert(address, round);
    }

    fn finish(&mut self, line: &mut Line, round: Round, confirmed: bool) {
        let Round { section, signatures, waiters, queue, calls, .. } = round;
        for id in calls.into_keys() {
            self.calls.remove(&id);
            line.out.cancel(id);
        }
        let covers = digests(&waiters);
        let result = confirmed.then(|| Arc::new(Confirmed { section, covers, signatures }));
        self.done.extend(waiters.iter().map(|waiter| (waiter.op, result.clone())));
        self.enrol(line, queue);
    }
}

fn digests(waiters: &[Waiter]) -> Vec<Hash> {
    waiters.iter().map(|waiter| waiter.digest).collect()
}

impl Round {
    fn new(now: Time, address: Address, section: Section, waiters: Vec<Waiter>) -> Self {
        let nonce = Confirmed::nonce(&digests(&waiters));
        Self {
            address,
            waiters,
            queue: Vec::new(),
            statement: Confirmation { slot: section.slot(), nonce },
            section,
            signatures: BTreeMap::new(),
            ahead: BTreeMap::new(),
            calls: BTreeMap::new(),
            pause: FIRST_PAUSE,
            due: now + FIRST_PAUSE,
            deadline: now + MAX_TIME,
        }
    }

    /// The elders that have neither signed nor a question to answer.
    fn unasked(&self) -> Vec<PublicKey> {
        let busy = |key: &PublicKey| self.calls.values().any(|(asked, _)| asked == key);
        (self.section.authority.indexed())
            .filter(|(index, seat)| !self.signatures.contains_key(index) && !busy(&seat.key))
            .map(|(_, seat)| seat.key)
            .collect()
    }

    /// Gives the elder to ask again at once, if any.
    fn handle_reply(&mut self, line: &mut Line, id: CallId, result: CallResult) -> Vec<PublicKey> {
        let (key, known) = self.calls.remove(&id).expect("a call belongs to its round");
        let Ok(Reply { mark, response }) = result else { return Vec::new() };
        let signature =
            if let Response::Confirmed(signature) = response { Some(signature) } else { None };
        self.tally(line.network, key, mark, signature);
        // Only more than f make sure of an honest one, so liars cause no lookups here.
        if self.ahead.len() > self.section.authority.tolerated() {
            self.look_up(line);
        }
        let overtaken = known != self.section.mark() && self.section.mark().is_ahead_of(mark);
        let sits = self.section.authority.index_of(&key).is_some();
        (overtaken && sits).then_some(key).into_iter().collect()
    }

    fn tally(&mut self, network: &Network, key: PublicKey, mark: Mark, signed: Option<Signature>) {
        if mark.is_ahead_of(self.section.mark()) {
            self.ahead.insert(key, (mark, signed));
        } else if let Some((index, signature)) = self.section.authority.index_of(&key).zip(signed)
            && mark == self.section.mark()
            && network.verify(&key, &self.statement, &signature)
        {
            self.signatures.insert(index, signature);
        }
    }

    fn retry(&mut self, line: &mut Line) -> Vec<PublicKey> {
        if self.pause >= LOOKUP_PAUSE || !self.ahead.is_empty() {
            self.look_up(line);
        }
        self.pause *= 2;
        self.due = (line.now + self.pause).min(self.deadline);
        self.unasked()
    }

    fn look_up(&self, line: &mut Line) {
        let at_least = self.section.generation.saturating_add((!self.ahead.is_empty()).into());
        let latest = self.ahead.iter().filter(|(_, (mark, _))| mark.prefix.covers(&self.address));
        let first = latest.map(|(key, _)| line.navigator.book().peer(*key)).take(2).collect();
        line.navigator.refresh(line.now, line.out, self.address, at_least, first);
    }

    /// Moves on to the map's section if that is later, and says whether it was.
    fn follow(&mut self, line: &mut Line) -> bool {
        let known = line.navigator.map().section(&self.address);
        let Some(section) = known.filter(|s| s.generation > self.section.generation) else {
            return false;
        };
        self.section = section.clone();
        self.statement.slot = section.slot();
        self.signatures.clear();
        for (key, (mark, signature)) in std::mem::take(&mut self.ahead) {
            self.tally(line.network, key, mark, signature);
        }
        if self.signatures.len() < self.section.authority.quorum() {
            // The section is busy. Fetched side by side, signatures and section will match.
            self.look_up(line);
        }
        true
    }
}
