//! Words that several scenarios use.

use std::sync::Arc;

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::consensus::Message as Consensus;
use sectionstore_protocol::history::{
    Change, Draft, Member, Observation, Role, Section, SignedVote, State,
};
use sectionstore_protocol::wire::{NoteBody, Response, custody};
use sectionstore_protocol::{Address, Params, Prefix, PublicKey, Time, Zone};
use sectionstore_sim::{Decision, Envelope, HostId, Message, Setup, World, secs};

/// A calm network of one section that never splits.
pub fn one_section(seed: u32, elders: u8, nodes: usize) -> World {
    World::grown(Setup::new(seed).one_section(elders), nodes)
}

/// Every entry at a network's start gives a seed other addresses. This has those for which a scenario's limit
/// was chosen, as its nodes stop at protocol 5. Custody does not depend on that. See journal/protocol-6.md.
pub fn first_layout(seed: u32) -> Setup {
    Setup { protocol: 5, ..Setup::new(seed) }
}

/// A calm network with so many nodes under 0 and under 1.
pub fn sides(setup: Setup, counts: [usize; 2]) -> World {
    let mut world = World::new(setup);
    fill(&mut world, prefix("0"), counts[0]);
    fill(&mut world, prefix("1"), counts[1]);
    world.calm_down();
    world
}

/// A section with eight adults in one half, and the other half, which is empty.
pub fn lopsided(seed: u32) -> (World, Prefix) {
    let mut world = World::new(Setup::new(seed).sections(4, 7, 7));
    let home = Prefix::of(&world.address(world.nodes()[0]), 1);
    fill(&mut world, home, 8);
    world.calm_down();
    (world, home.sibling().unwrap())
}

/// The only section.
pub fn root(world: &World) -> Section {
    let [root] = &world.sections()[..] else { panic!("there are several sections") };
    root.clone()
}

/// The sitting elders of the only section.
pub fn elders(world: &World) -> Vec<HostId> {
    world.elders(&root(world))
}

/// The same, in the order in which they propose. The first is the slot's collector.
pub fn in_turn(world: &World) -> Vec<HostId> {
    let mut sitting = elders(world);
    let first = root(world).generation as usize % sitting.len();
    sitting.rotate_left(first);
    sitting
}

/// The other adults of the only section.
pub fn adults(world: &World) -> Vec<HostId> {
    world.plain_adults(&root(world))
}

/// The only section's adults closest to `chunk`, the closest first.
pub fn nearest(world: &World, chunk: &Address, count: usize) -> Vec<HostId> {
    root(world).closest(chunk, count).iter().map(|(adult, _)| world.node_at(adult)).collect()
}

/// The prefix with these bits.
pub fn prefix(bits: &str) -> Prefix {
    let child = |prefix: Prefix, bit| prefix.children().unwrap()[usize::from(bit == '1')];
    bits.chars().fold(Prefix::ROOT, child)
}

/// Adds nodes under `prefix` until `count` of them run there, and waits for nothing.
pub fn fill(world: &mut World, prefix: Prefix, count: usize) {
    for _ in nodes_under(world, prefix).len()..count {
        world.add_node_under(prefix);
    }
}

/// The running nodes under `prefix`.
pub fn nodes_under(world: &World, prefix: Prefix) -> Vec<HostId> {
    world.nodes().into_iter().filter(|node| prefix.covers(&world.address(*node))).collect()
}

/// Whether an adult at `address` would be preferred for a seat in `section`.
pub fn would_sit(section: &Section, params: &Params, address: &Address) -> bool {
    let mut state = State::clone(section);
    let member = Member::new(PublicKey([0; 32]), Role::Adult, 0, Zone::Unknown);
    state.members.insert(*address, member);
    state.preferred(params, state.prefix()).iter().any(|seat| seat.address == *address)
}

/// Starts a node under `prefix` that will be preferred for a seat in the only section, or will not.
pub fn add_ranked(world: &mut World, prefix: Prefix, preferred: bool) -> HostId {
    let (section, params) = (root(world), world.setup.params);
    world.add_node_where(|a| prefix.covers(a) && would_sit(&section, &params, a) == preferred)
}

/// Lets the nodes leave, and stops them once they have.
pub fn see_off(world: &mut World, nodes: &[HostId]) {
    nodes.iter().for_each(|node| world.leave(*node));
    let gone = |w: &World| nodes.iter().all(|node| !w.is_member(*node) && !w.is_elder(*node));
    world.run_until("those who leave are gone", secs(60), gone);
    world.run_for(secs(1));
    nodes.iter().for_each(|node| world.kill(*node));
}

/// Waits until none of the nodes is a member or has a seat.
pub fn await_removal(world: &mut World, nodes: &[HostId]) -> std::time::Duration {
    let gone = |w: &World| nodes.iter().all(|node| !w.is_member(*node) && !w.is_elder(*node));
    world.run_until("they are removed and replaced", secs(120), gone)
}

/// Kills the nodes, and waits for their removal.
pub fn remove(world: &mut World, nodes: &[HostId]) {
    nodes.iter().for_each(|node| world.kill(*node));
    await_removal(world, nodes);
}

/// Kills the nodes one by one, each so many seconds after the last was removed.
pub fn fail_in_turn(world: &mut World, nodes: &[HostId], apart: u64) {
    for &node in nodes {
        remove(world, &[node]);
        world.run_for(secs(apart));
    }
}

/// A new chunk whose address is under `prefix`.
pub fn chunk_under(world: &mut World, prefix: Prefix) -> (Address, Chunk) {
    std::iter::repeat_with(|| world.new_chunk(1024)).find(|chunk| prefix.covers(&chunk.0)).unwrap()
}

/// Demands that every chunk is served.
pub fn read_all(world: &mut World, client: HostId, chunks: &[Address]) {
    chunks.iter().for_each(|chunk| drop(world.read(client, *chunk).unwrap()));
}

/// Demands that a new client can read the chunk, once a second for five seconds.
pub fn assert_readable(world: &mut World, chunk: Address) {
    let client = world.add_client();
    for _ in 0..5 {
        world.run_for(secs(1));
        assert!(world.read(client, chunk).is_ok(), "{chunk:?} is on {:?}", world.keepers(&chunk));
    }
}

/// Demands that the chunk, which some running node has, is on five holders within 180 s, and is read.
pub fn assert_returns(world: &mut World, chunk: Address) {
    assert!(!world.keepers(&chunk).is_empty(), "no running node has {chunk:?}");
    world.await_repair();
    assert!(world.keepers(&chunk).len() >= 5);
    assert_readable(world, chunk);
}

/// The entries from `start` on whose change is `wanted`.
pub fn entries(world: &World, start: Time, wanted: fn(&Change) -> bool) -> Vec<Decision> {
    world.history().since(start).iter().filter(|d| wanted(d.change())).cloned().collect()
}

pub fn is_handover(change: &Change) -> bool {
    matches!(change, Change::Handover { .. })
}

pub fn is_split(change: &Change) -> bool {
    matches!(change, Change::Split { .. })
}

pub fn is_removal(change: &Change) -> bool {
    let removes = |observation| matches!(observation, &Observation::Unreachable(_));
    matches!(change, Change::Batch(batch) if batch.observations.iter().any(removes))
}

pub fn body(envelope: &Envelope) -> Option<&NoteBody> {
    envelope.message.note().map(|note| &note.body)
}

/// The votes that a message carries.
pub fn votes(envelope: &Envelope) -> &[SignedVote] {
    match body(envelope) {
        Some(NoteBody::Consensus(Consensus::Votes(votes))) => votes,
        _ => &[],
    }
}

/// The change that a message proposes, or offers as work.
pub fn proposed(envelope: &Envelope) -> Option<&Arc<Change>> {
    let NoteBody::Consensus(message) = body(envelope)? else { return None };
    match message {
        Consensus::Work(Draft { change, .. }) => Some(change),
        Consensus::Proposal(proposal) => Some(&proposal.draft.change),
        _ => None,
    }
}

/// Sends recorded calls and notes to `receivers` again, in their senders' names. Each note goes
/// as it was, and also marked as current.
pub fn replay(world: &mut World, recorded: &[Envelope], receivers: &[HostId]) {
    for (envelope, &to) in recorded.iter().flat_map(|e| receivers.iter().map(move |to| (e, to))) {
        world.inject(envelope.from, to, envelope.message.clone());
        if let Message::Note(mut note) = envelope.message.clone() {
            note.tip = world.section_of(envelope.from).tip();
            world.inject(envelope.from, to, Message::Note(note));
        }
    }
}

/// Shows that the network works: it calms down, admits a node, and saves and serves chunks.
pub fn assert_works(world: &mut World) {
    world.settle();
    world.grow(1);
    let client = world.add_client();
    for chunk in world.save(client, 16) {
        world.read(client, chunk).unwrap();
    }
}

pub fn is_proof(envelope: &Envelope) -> bool {
    matches!(envelope.message.response(), Some(Response::Custody(custody::Response::Proof(_))))
}

/// A network without spares and with one chunk, whose five holders have been displaced by five
/// newer ones. Gives the chunk, the old holders, which now have extra copies, and the new.
pub fn displaced_copies(seed: u32) -> (World, Address, Vec<HostId>, Vec<HostId>) {
    displaced_copies_in(Setup::new(seed))
}

pub fn displaced_copies_in(setup: Setup) -> (World, Address, Vec<HostId>, Vec<HostId>) {
    let mut setup = setup.one_section(7);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 16);
    let chunk = world.stock(1, 1024)[0];
    let old = world.holders(&chunk);
    (0..5).for_each(|_| _ = world.add_node_under(Prefix::of(&chunk, 10)));
    world.settle();
    let new = world.holders(&chunk);
    assert_eq!(world.keepers(&chunk).len(), 10);
    (world, chunk, old, new)
}

/// `setup` with other addresses for each `draw` from 1 on, even if `SIM_SEED` has fixed the seed.
pub fn redrawn(mut setup: Setup, draw: u16) -> Setup {
    // The parameters are part of the network's id, and that of every address.
    setup.params.chunk_kib += draw;
    setup
}
