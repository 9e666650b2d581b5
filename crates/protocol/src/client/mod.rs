//! Writing, confirming and reading, as a state machine.
//!
//! A client caches all that it learns of the sections, and talks to holders directly. Each
//! operation is a small machine of its own, which ends by itself within a minute or so, unless it is a patient write. What they
//! share is a map with its lookups, the rounds of confirmation, and what is known of each node's
//! speed. An event costs the same however many operations are in flight.

mod allowances;
mod backlog;
mod confirm;
mod credit;
mod cx;
mod delay;
mod delegated;
mod greetings;
mod holder;
mod link;
mod op;
mod outcome;
mod probes;
mod proof;
mod publish;
mod read;
mod round;
mod sources;
mod speeds;
mod stragglers;
mod stripes;
#[cfg(test)]
mod tests;
mod write;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use allowances::{BULK_HOLD, TrafficLeft};
use cx::{OpInput, Shared};
pub use delegated::Untrusted;
use op::{Kind, Op};
pub use outcome::{OpId, OpOutcome, PublishError, ReadError, Stats, WriteError};
pub use proof::{BadProof, Confirmed, WriteProof};
use publish::Publish;
use read::Read;
pub use speeds::SavedSpeeds;
use write::Write;
pub use write::WriteOptions;

use crate::chunk::Chunk;
use crate::contact::{Book, NodeInfo};
use crate::crypto::Nonces;
use crate::io::{CallId, CallResult, NetOp, Progress, earliest};
use crate::lookup::{Directions, Resolver};
use crate::map::{Correction, Map, tiles};
use crate::names::StampedVersion;
use crate::wire::Class;
use crate::{Address, Hash, Network, Notices, Prefix, PublicKey, Ticket, Time};

/// With this [lag](Client::set_lag), a client is *behind*: a home's answer takes it five times as long as it should.
pub const BEHIND: std::time::Duration = std::time::Duration::from_millis(250);

/// What a client keeps between runs. One from another network is ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    network: Hash,
    map: Map,
    book: Book,
    notices: Notices,
}

impl Saved {
    /// Its map.
    pub fn map(&self) -> &Map {
        &self.map
    }

    /// Adds what an `other` client of this machine has saved: its alarms, and whatever it has that is later.
    pub fn merge(&mut self, network: &Network, mut other: Self) {
        if !other.is_for(network) {
            return;
        }
        let before = self.notices.brief();
        self.notices.merge(network, &other.notices);
        self.map.follow(network, &before, &self.notices);
        other.map.follow(network, &other.notices, &self.notices);
        self.map.compare_with(network, &other.map);
        // A mixture could have the true founding, and a section of a false one.
        if !self.map.awaits_root() {
            self.map.merge(&other.map);
        }
        let sections = self.map.anchors().values().filter_map(|anchor| anchor.last_seen.as_ref());
        let members = sections.flat_map(|section| section.members.values());
        for contact in members.filter_map(|member| other.book.get(&member.key)) {
            self.book.learn(network, contact.clone());
        }
    }

    fn is_for(&self, network: &Network) -> bool {
        self.network == network.id() && tiles(Prefix::ROOT, self.map.anchors().keys().copied())
    }
}

/// A client. After any other call, drain every `poll_*`.
#[derive(Debug)]
pub struct Client {
    shared: Shared,
    ops: BTreeMap<OpId, Op>,
    timers: BTreeSet<(Time, OpId)>,
    done: VecDeque<(OpId, OpOutcome)>,
    issued: u64,
}

impl Client {
    /// `network` is the ticket's. `seed` must be secret, and fresh for every run.
    pub fn new(
        now: Time,
        network: Network,
        ticket: &Ticket,
        saved: Option<Saved>,
        seed: [u8; 32],
    ) -> Self {
        let saved = saved.filter(|saved| saved.is_for(&network));
        let mut notices = saved.as_ref().map(|saved| saved.notices.clone()).unwrap_or_default();
        let before = notices.brief();
        notices.merge(&network, &ticket.notices);
        let (mut map, book) = saved
            .map_or_else(|| (Map::new(&network), Book::default()), |saved| (saved.map, saved.book));
        map.follow(&network, &before, &notices);
        let mut nonces = Nonces::new(seed);
        let peers = ticket.peers.clone();
        let resolver = Resolver::new(network.clone(), map, book, peers, nonces.rng());
        Self {
            shared: Shared::new(now, network, resolver, nonces, notices),
            ops: BTreeMap::new(),
            timers: BTreeSet::new(),
            done: VecDeque::new(),
            issued: 0,
        }
    }

    /// Reads a chunk, or a range of it. Ends in [`OpOutcome::Read`].
    ///
    /// `len` is how many bytes the caller expects, or 0 if it cannot tell. Only the speed depends
    /// on it: a read that is known to be long is shared among the chunk's copies.
    pub fn read(
        &mut self,
        now: Time,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> OpId {
        self.read_as(now, None, address, range, len)
    }

    /// The same for one `class` of a gateway's readers, if there is one.
    pub fn read_as(
        &mut self,
        now: Time,
        class: Option<Class>,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> OpId {
        let len = len.min(self.shared.network.params().chunk_bytes() as u32);
        self.start(now, address, Kind::Read(Box::new(Read::new(class, range, len))))
    }

    /// What the nodes' allowances have left. This takes time for each node that has answered in the last hour.
    pub fn traffic_left(&mut self, now: Time) -> TrafficLeft {
        self.shared.allowances.sum_up(now, self.shared.network.params().chunk_bytes())
    }

    /// Saves the chunk of `address`. Ends in [`OpOutcome::Written`].
    pub fn write(
        &mut self,
        now: Time,
        address: Address,
        chunk: Chunk,
        options: WriteOptions,
    ) -> OpId {
        let write = Write::new(address, self.shared.nonces.draw(), Some(chunk), options);
        self.start(now, address, Kind::Write(Box::new(write)))
    }

    /// Fetches the section of `address` afresh. Ends in [`OpOutcome::Located`].
    pub fn locate(&mut self, now: Time, address: Address) -> OpId {
        self.start(now, address, Kind::Locate)
    }

    /// Asks the elders of the section of `address`, which must have been located, whether it is
    /// current, and follows them if it is not. Ends in [`OpOutcome::Confirmed`].
    pub fn confirm(&mut self, now: Time, address: Address) -> OpId {
        self.start(now, address, Kind::Confirm)
    }

    /// Asks for a version to become its name's newest. All chunks under its link must have been saved,
    /// and so should its own. Ends in [`OpOutcome::Published`].
    pub fn publish(&mut self, now: Time, stamped: StampedVersion) -> OpId {
        let address = stamped.version.name.address(&self.shared.network);
        self.start(now, address, Kind::Publish(Box::new(Publish::new(stamped, false))))
    }

    /// The same for a version that was decided once, and that a re-founding has undone. The caller must be sure
    /// of that, as any other would give a closed number a second meaning.
    pub fn bring_back(&mut self, now: Time, stamped: StampedVersion) -> OpId {
        let address = stamped.version.name.address(&self.shared.network);
        self.start(now, address, Kind::Publish(Box::new(Publish::new(stamped, true))))
    }

    /// What a write of `address` is waiting for. None if there is none, or if it is waiting for its
    /// own bytes to arrive. This takes time for each operation in flight.
    pub fn held_up_by(&self, address: &Address) -> Option<WriteError> {
        self.ops.values().find_map(|op| op.held_up_by(self.map(), address))
    }

    /// Drops an operation, which then has no outcome unless it has ended already.
    pub fn cancel(&mut self, id: OpId) {
        if let Some(op) = self.take(id) {
            op.abandon(id, &mut self.shared);
        }
    }

    /// Takes the result of a call.
    pub fn handle_reply(&mut self, now: Time, id: CallId, result: CallResult) {
        self.shared.now = now;
        if let Some(op) = self.shared.callers.remove(&id) {
            self.step(op, OpInput::Reply(id, result));
        } else {
            self.shared.handle_reply(id, result);
        }
        self.settle();
    }

    /// Takes notices that the driver has come by. Only what is later and authentic counts.
    pub fn handle_notices(&mut self, now: Time, notices: &Notices) {
        self.shared.now = now;
        let before = self.shared.notices.brief();
        if self.shared.notices.merge(&self.shared.network, notices) {
            self.shared.resolver.map_mut().follow(
                &self.shared.network,
                &before,
                &self.shared.notices,
            );
        }
    }

    /// The machine has been suspended for so long in all, which `now` does not count.
    pub fn set_time_asleep(&mut self, total: std::time::Duration) {
        self.shared.resolver.set_time_asleep(total);
    }

    /// Replies now wait so long for this client's own processor. Asking more nodes would only make them later, so it is
    /// slower to do so, and greets and probes fewer.
    pub fn set_lag(&mut self, lag: std::time::Duration) {
        self.shared.lag = lag;
        self.shared.resolver.set_own_lag(lag);
    }

    /// The next stable contact to ask. Each gets exactly one [`Self::handle_directions`].
    pub fn poll_contact(&mut self) -> Option<String> {
        self.shared.contacts.poll()
    }

    /// Takes a stable contact's answer, or the default if it gave none.
    pub fn handle_directions(&mut self, now: Time, answer: Directions) {
        let Directions { notices, peers } = Directions::new(&answer.notices, answer.peers);
        self.handle_notices(now, &notices);
        self.shared.resolver.take_bootstrap(now, &mut self.shared.out, &peers);
        self.settle();
    }

    /// Takes the `contact` that a node has left with this client as its stable contact.
    pub fn handle_caller(&mut self, contact: crate::Contact) {
        self.shared.resolver.take_new_address(contact);
    }

    /// What this client would answer as a stable contact: adults of the sections that it has seen.
    pub fn directions(&mut self) -> Directions {
        let Shared { resolver, nonces, .. } = &mut self.shared;
        let near = resolver.starting_points(&Address(nonces.draw().0));
        Directions::new(&self.shared.notices, near)
    }

    fn ask_contacts(&mut self) {
        let asked = self.shared.contacts.ask(self.shared.now, &self.shared.notices);
        self.shared.resolver.expect_bootstrap(asked);
    }

    /// The newest notices that the client has seen.
    pub fn notices(&self) -> &Notices {
        &self.shared.notices
    }

    /// Takes a report of how far the reply to a call has got.
    pub fn handle_progress(&mut self, now: Time, id: CallId, progress: Progress) {
        self.shared.now = now;
        if let Some(op) = self.shared.callers.get(&id).and_then(|op| self.ops.get(op)) {
            op.report(&mut self.shared, id, progress);
        }
    }

    /// The nodes that a long-lived reader should stay connected to.
    pub fn homes(&self) -> BTreeSet<PublicKey> {
        self.shared.homes().collect()
    }

    /// Connects to those of the [`Self::homes`] that are not `connected`, at a bounded pace. A driver that
    /// keeps those connections open calls this every few seconds.
    pub fn greet(&mut self, now: Time, connected: &BTreeSet<PublicKey>) {
        self.shared.now = now;
        self.shared.greet(connected);
    }

    /// Corrects the first measures of idle homes by `round_trip`, which gives that of an open connection. Such a
    /// driver calls this as often as it greets.
    pub fn check_trips(
        &mut self,
        now: Time,
        round_trip: impl Fn(&PublicKey) -> Option<std::time::Duration>,
    ) {
        self.shared.speeds.check_trips(now, round_trip);
    }

    /// Whether some who are being greeted have yet to answer or fail, and that takes only seconds more.
    pub fn is_greeting(&self) -> bool {
        self.shared.probes.is_greeting() && !self.shared.greetings.are_many()
    }

    /// How long replies have lately waited for this client's own link or processor.
    pub fn delay(&self) -> std::time::Duration {
        self.shared.speeds.delay(self.shared.now)
    }

    /// What to give the next run's [`Self::restore_speeds`].
    pub fn saved_speeds(&self) -> SavedSpeeds {
        self.shared.speeds.saved()
    }

    /// Starts from what an earlier run has learnt of the nodes' links. Only the speed depends on it.
    pub fn restore_speeds(&mut self, saved: SavedSpeeds) {
        self.shared.speeds.restore(self.shared.now, saved);
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Time) {
        self.shared.now = now;
        self.ask_contacts();
        self.shared.handle_timeout();
        while let Some(&(_, op)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.step(op, OpInput::Wake);
        }
        self.settle();
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Time> {
        earliest([
            self.timers.first().map(|(due, _)| *due),
            self.shared.resolver.poll_timeout(),
            self.shared.rounds.poll_timeout(),
            self.shared.contacts.poll_timeout(&self.shared.notices),
        ])
    }

    /// The next work for the transport.
    pub fn poll_net(&mut self) -> Option<NetOp> {
        let op = self.shared.out.poll_net()?;
        self.shared.stats.messages += u64::from(matches!(op, NetOp::Call { .. }));
        Some(op)
    }

    /// The next chunk whose write has its receipts, and waits for the confirmation. It may yet fail.
    pub fn poll_held(&mut self) -> Option<Address> {
        self.shared.held.pop_front()
    }

    /// The next operation that has ended.
    pub fn poll_done(&mut self) -> Option<(OpId, OpOutcome)> {
        self.done.pop_front()
    }

    /// Whether a saved chunk is still on its way to its fifth holder. It is kind to wait a little
    /// before exiting, but repair would make that copy too.
    pub fn has_stragglers(&self) -> bool {
        !self.shared.stragglers.is_empty()
    }

    /// All that has been verified.
    pub fn map(&self) -> &Map {
        self.shared.resolver.map()
    }

    /// How to reach the members in the map.
    pub fn book(&self) -> &Book {
        self.shared.resolver.book()
    }

    /// What to give the next run.
    pub fn saved(&self) -> Saved {
        Saved {
            network: self.shared.network.id(),
            map: self.map().clone(),
            book: self.book().clone(),
            notices: self.shared.notices.clone(),
        }
    }

    /// Raises the alarms that other clients of this machine have [added](Saved::merge) to what this one has saved.
    pub fn take_alarms(&mut self, saved: &Saved) {
        self.shared.resolver.map_mut().take_alarms(&saved.map);
    }

    /// Raises the alarm for a fork that the caller has verified, as an audit does by replaying a history.
    pub fn raise_alarm(&mut self, fork: crate::map::Fork) {
        self.shared.resolver.map_mut().note_fork(fork);
    }

    /// See [`Map::begin_with`].
    pub fn begin_with(&mut self, proofs: Vec<Correction>) {
        self.shared.resolver.map_mut().begin_with(&self.shared.network, proofs);
    }

    /// Takes nodes that the ticket's only node has named, at which the first lookups begin in its place.
    pub fn set_deputies(&mut self, nodes: Vec<NodeInfo>) {
        self.shared.resolver.set_deputies(nodes);
    }

    /// What the client has done so far.
    pub fn stats(&self) -> Stats {
        let (stats, received) = (self.shared.stats, self.shared.resolver.received());
        let proof_bytes = stats.proof_bytes + received.bytes;
        Stats { corrections: received.corrections, proof_bytes, ..stats }
    }

    fn start(&mut self, now: Time, address: Address, kind: Kind) -> OpId {
        self.shared.now = now;
        self.ask_contacts();
        self.issued += 1;
        let id = OpId(self.issued);
        self.ops.insert(id, Op::new(now, address, kind));
        self.step(id, OpInput::Start);
        self.settle();
        id
    }

    fn take(&mut self, id: OpId) -> Option<Op> {
        let op = self.ops.remove(&id)?;
        if let Some(due) = op.due() {
            self.timers.remove(&(due, id));
        }
        Some(op)
    }

    /// Gives an operation an input, unless it has ended.
    fn step(&mut self, id: OpId, input: OpInput) {
        let Some(mut op) = self.take(id) else { return };
        if let Some(outcome) = op.handle(id, &mut self.shared, input) {
            op.abandon(id, &mut self.shared);
            self.done.push_back((id, outcome));
        } else {
            self.timers.extend(op.due().map(|due| (due, id)));
            self.ops.insert(id, op);
        }
    }

    /// Passes the results of shared work to the operations that wait for them.
    fn settle(&mut self) {
        while let Some((op, input)) = self.shared.poll_input() {
            self.step(op, input);
        }
        // Only nodes keep steps, to prove their sections with.
        self.shared.resolver.map_mut().take_steps();
    }
}
