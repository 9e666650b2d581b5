//! One simulated network, which grows, splits, shrinks and merges, as the source of real traffic.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::client::{OpOutcome, WriteProof};
use sectionstore_protocol::crypto::Scheme;
use sectionstore_protocol::history::{Entry, Section};
use sectionstore_protocol::wire::Request;
use sectionstore_protocol::{Address, Hash, Network, PublicKey, SecretKey, Signature, Ticket};
use sectionstore_sim::{Disk, HostId, Kind, Message, Setup, World, millis, secs};

pub static STAGE: LazyLock<Stage> = LazyLock::new(Stage::record);

/// Enough for a start and two heights. Each message more makes every input slower.
const TAPE_LEN: usize = 80;

/// What one party was sent, from its start.
pub type Tape = Vec<Heard>;

pub struct Heard {
    pub at: Duration,
    pub from: PublicKey,
    pub kind: Kind,
    pub message: Message,
}

/// A node that starts from its disk while something happens to its section.
pub struct NodeScene {
    pub disk: Disk,
    pub tape: Tape,
    /// One elder, one member without a seat, and a stranger.
    pub liars: [PublicKey; 3],
    /// In which any signature of the liars verifies.
    pub network: Network,
}

/// A new client that does one thing.
pub struct ClientScene {
    pub ticket: Ticket,
    pub address: Address,
    pub task: Task,
    /// What a read must give.
    pub expected: Bytes,
    pub tape: Tape,
}

#[derive(Clone)]
pub enum Task {
    Read(Option<Range<u32>>),
    Write(Chunk),
}

pub struct Stage {
    pub nodes: Vec<NodeScene>,
    pub clients: Vec<ClientScene>,
    /// Every entry, with the section before it.
    pub history: Vec<(Section, Entry)>,
    /// The hash of every entry, and the network's id.
    pub heads: BTreeSet<Hash>,
    pub proofs: Vec<WriteProof>,
    /// In which every signature verifies, as if all elders had been captured.
    pub captured: Network,
}

/// Anything passes as the signature of a key that is not among these.
#[derive(Debug)]
struct Honest(BTreeSet<PublicKey>);

impl Scheme for Honest {
    fn sign(&self, key: &SecretKey, digest: &Hash) -> Signature {
        World::SCHEME.sign(key, digest)
    }

    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        !self.0.contains(key) || World::SCHEME.verify(key, digest, signature)
    }
}

fn trusting(network: &Network, honest: BTreeSet<PublicKey>) -> Network {
    Network::with_scheme(network.genesis().clone(), Box::leak(Box::new(Honest(honest)))).unwrap()
}

impl Stage {
    fn record() -> Self {
        let world = &mut World::grown(Setup { seed: 1, ..Setup::new(1).sections(4, 8, 7) }, 8);
        let (nodes, clients, history, heads, proofs) = Default::default();
        let captured = trusting(world.network(), BTreeSet::new());
        let mut stage = Self { nodes, clients, history, heads, proofs, captured };
        stage.record_clients(world);
        while world.sections().len() == 1 {
            stage.record_node(world, |world, _| _ = world.add_node());
        }
        stage.record_clients(world);
        while world.sections().len() > 1 {
            stage.record_node(world, depart);
        }
        stage.record_clients(world);
        let decisions = world.history().decisions().iter();
        stage.history = decisions.map(|d| (d.before.clone(), d.entry.clone())).collect();
        stage.heads = stage.history.iter().map(|(_, entry)| entry.header().hash()).collect();
        stage.heads.insert(world.network().id());
        stage.appoint_liars();
        stage
    }

    /// Records two elders, an adult and a joiner in turn, while `happens` spares that node.
    fn record_node(&mut self, world: &mut World, happens: impl Fn(&mut World, HostId)) {
        let (section, client) = (world.sections().remove(0), world.add_client());
        let node = match self.nodes.len() % 4 {
            2 => world.plain_adults(&section)[0],
            3 if world.sections().len() == 1 => world.add_node(),
            turn => world.elders(&section)[turn],
        };
        world.kill(node);
        let disk = world.disk(node).clone();
        world.restart(node);
        let chunk = world.new_chunk(40);
        world.begin_read(client, chunk.0, None);
        world.begin_write(client, chunk);
        happens(world, node);
        let (tape, liars) = (listen(world, node), [PublicKey([1; 32]); 3]);
        self.nodes.push(NodeScene { disk, tape, liars, network: self.captured.clone() });
        world.run_for(secs(30));
    }

    fn record_clients(&mut self, world: &mut World) {
        let (plain, mut checkpointed) = (world.ticket(), world.ticket());
        let (cast, checkpoint) = (world.cast(), world.checkpoint());
        cast.sign_checkpoint(&mut checkpointed.notices, cast.service(), checkpoint).unwrap();
        let (address, chunk) = world.new_chunk(40);
        for (ticket, task) in [
            (&plain, Task::Read(None)),
            (&plain, Task::Write(chunk.clone())),
            (&plain, Task::Read(Some(3..20))),
            (&checkpointed, Task::Read(None)),
        ] {
            let client = world.add_client_with(ticket, None);
            let op = match task.clone() {
                Task::Read(range) => world.begin_read(client, address, range),
                Task::Write(chunk) => world.begin_write(client, (address, chunk)),
            };
            let tape = listen(world, client);
            let expected = match &task {
                Task::Read(Some(at)) => chunk.bytes.slice(at.start as usize..at.end as usize),
                _ => chunk.bytes.clone(),
            };
            self.clients.push(ClientScene {
                ticket: ticket.clone(),
                address,
                task,
                expected,
                tape,
            });
            if let OpOutcome::Written(proof) = world.finish(op) {
                self.proofs.push(proof.unwrap());
            }
        }
    }

    /// No term may have more than f liars, so the member must never get a seat, and the elder must
    /// never sit alone.
    fn appoint_liars(&mut self) {
        let genesis = self.captured.genesis();
        let sections = || self.history.iter().map(|(section, _)| section);
        let everyone: BTreeSet<_> = sections().flat_map(|section| section.keys()).collect();
        let seated = |key: &PublicKey| sections().any(|s| s.authority.index_of(key).is_some());
        let alone = sections().filter(|section| section.authority.seats.len() == 1);
        let alone: BTreeSet<_> = alone.map(|section| section.authority.seats[0].key).collect();
        for scene in &mut self.nodes {
            let own = scene.disk.identity.key.public();
            let senders = scene.tape.iter().rev().map(|heard| heard.from);
            let head = scene.disk.journal.head.as_ref().unwrap_or(&self.history[0].0);
            let candidates: Vec<_> = senders.chain(head.keys()).collect();
            let mut others = candidates
                .iter()
                .copied()
                .filter(|key| everyone.contains(key) && *key != own && !alone.contains(key));
            let elder = others.clone().find(|key| head.authority.index_of(key).is_some());
            let member = others.find(|key| !seated(key));
            let stranger = scene.liars[2];
            scene.liars = [elder, member, None].map(|key| key.unwrap_or(stranger));
            let honest = everyone.iter().copied().filter(|key| !scene.liars.contains(key));
            let staff = [genesis.root, genesis.steward, genesis.service];
            scene.network = trusting(&self.captured, honest.chain(staff).collect());
        }
    }
}

/// A member of the first section other than `spared` leaves or dies.
fn depart(world: &mut World, spared: HostId) {
    let members = world.members(&world.sections()[0]);
    let member = members.into_iter().rfind(|member| *member != spared).unwrap();
    if world.dice.bool() { world.leave(member) } else { world.kill(member) }
}

/// What `host` is sent in the next seconds, but for probes.
fn listen(world: &mut World, host: HostId) -> Tape {
    let recording = world.record(move |envelope| {
        envelope.to == host && envelope.message.request() != Some(&Request::Ping)
    });
    let (start, mut tape) = (world.now(), Tape::new());
    while world.now() < start + secs(15) {
        world.run_for(millis(20));
        tape.extend(recording.take().into_iter().map(|envelope| Heard {
            at: world.now() - start,
            from: world.key(envelope.from),
            kind: envelope.kind,
            message: envelope.message,
        }));
    }
    tape.truncate(TAPE_LEN);
    tape
}

/// Makes the hash in a section's header fit its state, which no fuzzer could.
pub fn mend(section: &mut Section) {
    let outcome = section.outcome();
    if let Some(certified) = section.certified.as_mut().map(std::sync::Arc::make_mut) {
        certified.header.generation = section.state.generation;
        let recorded = certified.header.outcomes.iter_mut().find(|o| o.prefix == outcome.prefix);
        recorded.into_iter().for_each(|recorded| *recorded = outcome);
    }
}
