//! A whole network in one process: its hosts, the queue of events, and the checkers.
//!
//! Time passes only in `run_for`, `run_until` and what is built on them. Everything else that a
//! scenario does happens in an instant.

mod abroad;
mod allowance;
mod beat;
mod clients;
mod drive;
mod faults;
mod net;
mod nodes;
mod notices;
mod settle;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
pub use clients::Op;
pub use faults::Recording;
pub(crate) use net::Cut;
pub use net::{Direction, Fate, FilterId};
use sectionstore_protocol::crypto::Scheme;
use sectionstore_protocol::io::{CallError, CallId, DiskId};
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::{Address, Grant, Hash, Network, Notices, PublicKey, Time};

use crate::check::{Copies, Deletions, History, Verdict, Votes, Writes};
use crate::host::{Host, HostId};
use crate::queue::Queue;
use crate::scheme::Transparent;
use crate::trace::{Detail, Trace};
use crate::{Envelope, Setup, millis};

/// A simulated network.
pub struct World {
    /// What it was made from. A change applies from then on; not so for the seed and parameters.
    pub setup: Setup,
    /// Randomness for scenarios, apart from the world's own.
    pub dice: fastrand::Rng,
    /// The records of the versions that some node has told its owner are lost or held up since a re-founding.
    pub missed_versions: BTreeSet<Address>,
    /// The conflicting entries that the scenario has signed. An alarm for one is no false alarm.
    pub expected_conflicts: BTreeSet<sectionstore_protocol::Hash>,
    now: Time,
    rng: fastrand::Rng,
    queue: Queue<Event>,
    events: u64,
    /// Those that run in the next beat.
    enlisted: Vec<HostId>,
    cast: Cast,
    notices: Notices,
    grant: Grant,
    /// How many invites, node keys, chunks, requests and such have been numbered.
    issued: u64,
    hosts: Vec<Host>,
    /// Every key that a host has ever had.
    by_key: BTreeMap<PublicKey, HostId>,
    by_address: BTreeMap<Address, HostId>,
    net: net::Net,
    ops: BTreeMap<Op, clients::Operation>,
    /// The bytes of every chunk that has been made.
    contents: BTreeMap<Address, Bytes>,
    history: History,
    /// The verdict on each undecided entry that removes members, from when it was first proposed.
    proposed: BTreeMap<Hash, Verdict>,
    /// Whether any node has lied. From then on every signature that is sent or stored is checked,
    /// and not only those in new entries and in the proofs of writes.
    had_liars: bool,
    votes: Votes,
    writes: Writes,
    deletions: Deletions,
    copies: Copies,
    trace: Trace,
}

enum Event {
    /// A message that a liar has held back leaves.
    Send(Box<Envelope>),
    Arrive(Box<Envelope>),
    /// A transfer may have finished on one of the host's links.
    Carried(HostId),
    /// The time for sending a note is up.
    GiveUp(crate::link::TransferId),
    /// A deadline of this life of the host may have come.
    Wake(HostId, u32),
    /// An overloaded host gets the processor.
    Burst(HostId, u32),
    Beat,
    /// A node that has an allowance looks at it.
    Meter(HostId),
    Disk(HostId, u32, DiskId),
    /// A call fails for want of anywhere to dial.
    Undialled(HostId, u32, CallId),
    /// A stable contact answers, or has taken too long.
    Directed(HostId, u32),
}

impl World {
    /// How everything in a world is signed, unless its setup says otherwise.
    pub const SCHEME: &dyn Scheme = &Transparent;
    /// How often [`Self::run_until`] looks.
    const GLANCE: Duration = millis(50);

    /// A network whose founder has just started.
    pub fn new(setup: Setup) -> Self {
        let cast = Cast::with_scheme(setup.params, setup.seed, setup.scheme);
        let mut rng = fastrand::Rng::with_seed(setup.seed.into());
        let mut world = Self {
            setup,
            dice: rng.fork(),
            missed_versions: BTreeSet::new(),
            expected_conflicts: BTreeSet::new(),
            now: Time::default(),
            rng,
            queue: Queue::new(),
            events: 0,
            enlisted: Vec::new(),
            grant: cast.grant(),
            issued: 0,
            hosts: Vec::new(),
            by_key: BTreeMap::new(),
            by_address: BTreeMap::new(),
            net: net::Net::default(),
            ops: BTreeMap::new(),
            contents: BTreeMap::new(),
            history: History::new(&cast.network),
            proposed: BTreeMap::new(),
            had_liars: false,
            votes: Votes::default(),
            writes: Writes::default(),
            deletions: Deletions::default(),
            copies: Copies::default(),
            trace: Trace::new(setup.detail),
            cast,
            notices: Notices::default(),
        };
        setup.seating.into_iter().for_each(|seating| world.resize(seating));
        world.found();
        world
    }

    /// A calm network of so many adults.
    pub fn grown(setup: Setup, nodes: usize) -> Self {
        let mut world = Self::new(setup);
        world.grow(nodes - 1);
        world
    }

    /// The time since the founder started.
    pub fn now(&self) -> Time {
        self.now
    }

    /// The network.
    pub fn network(&self) -> &Network {
        &self.cast.network
    }

    /// The steward's side of things, for making invites and grants.
    pub fn cast(&self) -> &Cast {
        &self.cast
    }

    /// The true history, as the checker has put it together.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// Tells the checkers that the steward has ordered this re-founding.
    pub fn expect_refounding(&mut self, entry: &sectionstore_protocol::history::Entry) {
        self.history.ordered.insert(entry.header().hash());
    }

    /// How many events have been handled.
    pub fn events(&self) -> u64 {
        self.events
    }

    /// A hash of every event, message and entry so far, with their times.
    pub fn trace_hash(&self) -> u64 {
        self.trace.hash()
    }

    /// Adds a line to the story.
    pub fn tell(&self, line: fmt::Arguments) {
        self.trace.tell(Detail::Story, self.now, line);
    }

    /// Lets time pass.
    pub fn run_for(&mut self, duration: Duration) {
        let until = self.now + duration;
        while self.step(until) {}
    }

    /// Lets time pass until `condition` holds, and gives how long that took.
    /// Panics if it takes longer than `limit`.
    #[track_caller]
    pub fn run_until(
        &mut self,
        what: &str,
        limit: Duration,
        condition: impl FnMut(&Self) -> bool,
    ) -> Duration {
        self.wait(what, limit, condition, |world, _| world.run_for(Self::GLANCE))
    }

    /// The same, but it looks after every event, and so stops at the very moment.
    #[track_caller]
    pub fn step_until(
        &mut self,
        what: &str,
        limit: Duration,
        condition: impl FnMut(&Self) -> bool,
    ) -> Duration {
        self.wait(what, limit, condition, |world, until| _ = world.step(until))
    }

    #[track_caller]
    fn wait(
        &mut self,
        what: &str,
        limit: Duration,
        mut condition: impl FnMut(&Self) -> bool,
        advance: impl Fn(&mut Self, Time),
    ) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now < start + limit, "waited {limit:?} in vain until {what}");
            advance(self, start + limit);
        }
        self.now - start
    }

    /// Handles the next event. If there is none by `until`, it moves the time on to then.
    fn step(&mut self, until: Time) -> bool {
        let Some((at, event)) = self.queue.pop(until) else {
            self.now = until;
            return false;
        };
        self.now = at;
        self.events += 1;
        self.trace.mix([at.0.as_nanos() as u64]);
        match event {
            Event::Send(envelope) => self.send(envelope),
            Event::Arrive(envelope) => self.arrive(*envelope),
            Event::GiveUp(transfer) => self.abort_transfer(Some(transfer)),
            Event::Beat => self.beat(),
            Event::Meter(node) => self.follow_allowance(node),
            Event::Carried(host) => self.finish_transfers(host),
            Event::Wake(host, life) if self.is_alive(host, life) => self.wake(host),
            Event::Burst(host, life) if self.is_alive(host, life) => self.burst(host),
            Event::Disk(host, life, id) if self.is_alive(host, life) => self.finish_disk(host, id),
            Event::Undialled(host, life, id) if self.is_alive(host, life) => {
                self.end_call(host, id, Err(CallError::Unreachable));
            }
            Event::Directed(host, life) if self.is_alive(host, life) => self.direct(host),
            Event::Directed(..) => {}
            Event::Wake(..) | Event::Burst(..) | Event::Disk(..) | Event::Undialled(..) => {}
        }
        true
    }

    fn is_alive(&self, id: HostId, life: u32) -> bool {
        let host = self.host(id);
        host.life == life && host.process.is_some()
    }

    pub(crate) fn host(&self, id: HostId) -> &Host {
        &self.hosts[id.index()]
    }

    fn host_mut(&mut self, id: HostId) -> &mut Host {
        &mut self.hosts[id.index()]
    }

    fn issue(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }

    /// A random time from zero to `most`.
    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.rng.u64(0..=most.as_micros() as u64))
    }

    fn secret(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.rng.u8(..))
    }
}

/// Ends the run if a promise is broken.
#[track_caller]
fn require(verdict: Verdict) {
    if let Err(violation) = verdict {
        panic!("broken promise: {violation}");
    }
}

/// Says how to replay a run that has panicked, in the protocol, a checker or the scenario.
impl Drop for World {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let (seed, thread) = (self.setup.seed, std::thread::current());
            // A test's thread has the test's name, and one of `sim` has the command of its run.
            let replay = match thread.name().unwrap_or_default() {
                command if command.contains(' ') => format!("{command} --trace"),
                test => format!(
                    "SIM_SEED={seed} SIM_TRACE=story cargo test -p sectionstore-sim {test} -- --include-ignored --nocapture"
                ),
            };
            eprintln!("failed at {:.3} s; replay with: {replay}", self.now.0.as_secs_f64());
        }
    }
}
