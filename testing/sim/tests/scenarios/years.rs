//! Histories that are longer than what nodes keep.

use sectionstore_protocol::client::Saved;
use sectionstore_protocol::history::{Change, Entry, Section};
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::map::{Anchor, Correction};
use sectionstore_protocol::notice::{Checkpoint, RoleKey, RootNotice};
use sectionstore_protocol::testing::key;
use sectionstore_protocol::wire::{Note, NoteBody, Reply, Request, Response};
use sectionstore_protocol::{Address, Prefix, Ticket, Time};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{HostId, Message, Setup, World, secs};

use crate::words::*;

const KEEP: usize = 32;
const ANYWHERE: Address = Address([0; 32]);

/// One section whose nodes keep [`KEEP`] entries.
fn forgetful(seed: u32) -> World {
    World::grown(Setup { keep_entries: KEEP as u32, ..Setup::new(seed).one_section(4) }, 10)
}

/// Replaces so many nodes one by one, the oldest first.
fn turn_over(world: &mut World, count: usize) {
    for _ in 0..count {
        let oldest = world.nodes()[0];
        world.grow(1);
        see_off(world, &[oldest]);
    }
}

#[test]
fn nodes_keep_the_latest_entries_and_no_others_although_all_have_been_replaced() {
    let mut world = forgetful(1);
    turn_over(&mut world, 30);
    world.run_for(secs(60));
    let decisions = world.history().decisions();
    assert!(decisions.len() > 3 * KEEP);
    let latest = decisions.iter().rev().take(KEEP).map(|decision| decision.entry.header().hash());
    for disk in world.nodes().into_iter().map(|node| world.disk(node)) {
        assert!(latest.clone().all(|hash| disk.has_entry(&hash)));
        assert!(disk.entries() <= KEEP + KEEP / 8 + 1 && disk.journal.gaps.is_empty());
    }
    assert_works(&mut world);
}

#[test]
fn an_idle_section_makes_few_empty_entries() {
    let mut world = one_section(2, 4, 6);
    let before = root(&world).generation;
    world.run_for(secs(6 * 3600));
    assert!((5..=7).contains(&(root(&world).generation - before)));
}

/// How many steps of proof the node has on disk.
fn steps(world: &World, node: HostId) -> usize {
    let journal = &world.disk(node).journal;
    journal.steps.len() + journal.old_steps.len()
}

fn steps_since(world: &World, start: Time) -> usize {
    entries(world, start, is_handover).len()
}

/// Turns nodes over until there have been so many handovers, with a checkpoint before each turn.
fn age(world: &mut World, handovers: usize) {
    let start = world.now();
    while steps_since(world, start) < handovers {
        world.sign_checkpoint();
        turn_over(world, 1);
    }
    world.run_for(secs(10));
}

/// What a client saves once it has fetched the section.
fn saved_map(world: &mut World) -> Saved {
    let client = world.add_client();
    world.locate(client, ANYWHERE).unwrap();
    world.client(client).saved()
}

/// The anchor of a client that starts from `saved`, and has found the section as it is now.
fn catch_up(world: &mut World, saved: Option<Saved>) -> Anchor {
    let ticket = world.ticket();
    let client = world.add_client_with(&ticket, saved);
    assert_eq!(world.locate(client, ANYWHERE).unwrap().head(), root(world).head());
    world.client(client).map().anchor(&ANYWHERE).1.clone()
}

#[test]
fn proofs_stay_short_and_whoever_has_been_away_too_long_starts_from_the_checkpoint() {
    let mut world = forgetful(3);
    let (old_map, sleeper) = (saved_map(&mut world), adults(&world)[0]);
    remove(&mut world, &[sleeper]);
    age(&mut world, 20);
    for node in world.nodes() {
        assert!((1..=KEEP / 8 + 3).contains(&steps(&world, node)), "{}", steps(&world, node));
    }
    assert_eq!(catch_up(&mut world, Some(old_map)).epoch, Some(0));

    let mut disk = world.disk(sleeper).clone();
    disk.identity.invite.ticket = world.ticket();
    world.restart_from(sleeper, disk);
    world.run_until("the sleeper is back", secs(120), |w| w.is_adult(sleeper));
    for node in world.nodes() {
        world.kill(node);
        world.restart(node);
    }
    world.settle();
    catch_up(&mut world, None);
    assert_works(&mut world);
}

#[test]
fn nodes_that_started_from_the_checkpoint_fetch_the_proof_from_before_it() {
    let mut world = forgetful(4);
    let (old_map, old_nodes, start) = (saved_map(&mut world), world.nodes(), world.now());
    world.grow(4);
    see_off(&mut world, &old_nodes[..4]);
    world.sign_checkpoint();
    let new = world.grow(6);
    world.run_for(secs(10));
    assert!((1..=KEEP / 8).contains(&steps_since(&world, start)));
    // Only they answer the client.
    let ticket =
        Ticket { peers: new.iter().map(|node| world.peer(*node)).collect(), ..world.ticket() };
    let client = world.add_client_with(&ticket, Some(old_map));
    world.drop_messages(move |envelope| envelope.to == client && !new.contains(&envelope.from));
    assert_eq!(world.locate(client, ANYWHERE).unwrap().head(), root(&world).head());
    assert_eq!(world.client(client).map().anchor(&ANYWHERE).1.epoch, None);
}

#[test]
fn if_the_service_stops_proofs_grow_and_everyone_still_gets_in() {
    let mut world = forgetful(5);
    age(&mut world, 6);
    world.sign_checkpoint();
    let start = world.now();
    turn_over(&mut world, 40);
    assert!(steps_since(&world, start) > 2 * KEEP / 8);
    catch_up(&mut world, None);
    assert_works(&mut world);
}

/// Replaces nodes on both sides until no proof reaches back to the time before.
fn age_both_sides(world: &mut World) {
    let start = world.now();
    let is_young = |world: &World, address: Address| {
        let handovers = entries(world, start, is_handover);
        handovers.iter().filter(|it| it.entry.header().scope().covers(&address)).count() < KEEP / 4
    };
    for side in ["0", "1"].map(prefix) {
        while is_young(world, side.first()) {
            let nodes = nodes_under(world, side);
            world.sign_checkpoint();
            fill(world, side, nodes.len() + 1);
            world.settle();
            see_off(world, &nodes[..1]);
        }
    }
    world.run_for(secs(10));
}

#[test]
fn nodes_and_clients_that_slept_through_a_merge_or_a_split_start_from_the_checkpoint() {
    let setup = Setup { keep_entries: KEEP as u32, ..Setup::new(6).sections(4, 9, 7) };
    let (mut world, halves) = (sides(setup, [10, 10]), ["0", "1"].map(prefix));
    let (publisher, mut maps) = (world.add_client(), Vec::new());
    let chunks = world.save(publisher, 8);
    for (nodes_under_one, sections) in [(5, 1), (10, 2)] {
        let (client, sleepers) = (world.add_client(), halves.map(|at| nodes_under(&world, at)[0]));
        read_all(&mut world, client, &chunks);
        maps.push(world.client(client).saved());
        remove(&mut world, &sleepers);
        fill(&mut world, halves[1], nodes_under_one);
        let leavers = nodes_under(&world, halves[1]).split_off(nodes_under_one);
        see_off(&mut world, &leavers);
        world.settle();
        assert_eq!(world.history().sections().count(), sections);
        age_both_sides(&mut world);

        for map in &maps {
            let ticket = world.ticket();
            let client = world.add_client_with(&ticket, Some(map.clone()));
            read_all(&mut world, client, &chunks);
            world.save(client, 8);
            let anchors = world.client(client).map().anchors().values();
            assert!(anchors.map(|anchor| anchor.epoch).eq(vec![Some(0); sections]));
        }
        for sleeper in sleepers {
            let mut disk = world.disk(sleeper).clone();
            disk.identity.invite.ticket = world.ticket();
            world.restart_from(sleeper, disk);
            world.run_until("the sleeper is back", secs(120), |w| w.is_adult(sleeper));
        }
    }
    assert_works(&mut world);
}

/// Answers every lookup with this proof.
#[derive(Debug)]
struct Impostor(Correction);

impl Liar for Impostor {
    fn reply(&mut self, _: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        let is_lookup = matches!(request, Request::Map { .. });
        Some(if is_lookup {
            Reply { response: Response::Map(self.0.clone()), ..reply }
        } else {
            reply
        })
    }
}

/// A past that the founder's key alone has signed, with its own members: its first handover, and
/// the section far ahead of the true one.
fn invent(world: &World) -> (Entry, Section) {
    let mut cast = world.cast().clone();
    let (_, grown) = cast.grow(&Section::genesis(world.network()), 9000..9010);
    let (handover, mut next) = cast.decide(&grown, cast.succession(&grown).unwrap());
    for _ in 0..500 {
        next = cast.decide(&next[0], Change::empty()).1;
    }
    (handover, next.remove(0))
}

#[test]
fn s46_the_founders_key_signs_a_forked_past_and_writes_go_on() {
    let mut world = one_section(46, 4, 10);
    let (founder, publisher) = (world.nodes()[0], world.add_client());
    world.save(publisher, 1);
    world.sign_checkpoint();
    let (handover, section) = invent(&world);
    let steps = vec![handover.certified.clone()];
    world
        .corrupt(founder, Impostor(Correction { steps, section: Some(section), contacts: vec![] }));
    for node in world.nodes().into_iter().filter(|node| *node != founder) {
        let body = NoteBody::Decided { entry: handover.clone(), contacts: Vec::new() };
        world.inject(founder, node, Message::Note(Note { tip: Default::default(), body }));
    }
    for _ in 0..100 {
        world.locate(publisher, world.address(founder)).unwrap();
    }
    assert_eq!(world.client(publisher).map().retired_forks().count(), 1);
    world.save(publisher, 5);
    world.grow(1);
    assert_works(&mut world);
}

#[test]
fn a_client_never_falls_back_from_its_checkpoint_to_the_genesis() {
    let mut world = one_section(4, 4, 6);
    world.sign_checkpoint();
    let (founder, (handover, section)) = (world.nodes()[0], invent(&world));
    let (steps, section) = (vec![handover.certified], Some(section));
    world.corrupt(founder, Impostor(Correction { steps, section, contacts: vec![] }));
    let ticket = Ticket { peers: vec![world.peer(founder)], ..world.ticket() };
    let client = world.add_client_with(&ticket, None);
    for _ in 0..2 {
        assert_eq!(world.locate(client, ANYWHERE), Err(LookupError::Unproved));
    }
}

/// No message tells this from a false checkpoint that one honest node disputes. So each rule that has kept
/// a client from that has broken this: see journal/bugs/stolen-keys-and-many-sources.md.
#[test]
fn one_honest_node_lets_a_new_client_in_from_a_true_checkpoint() {
    let mut world = forgetful(48);
    age(&mut world, 6);
    let (section, nodes) = (invent(&world).1, adults(&world)[..3].to_vec());
    let proof = Correction { steps: Vec::new(), section: Some(section), contacts: vec![] };
    nodes[..2].iter().for_each(|liar| world.corrupt(*liar, Impostor(proof.clone())));
    let peers = nodes.iter().map(|node| world.peer(*node)).collect();
    let ticket = Ticket { peers, ..world.ticket() };
    let client = world.add_client_with(&ticket, None);
    world.run_for(secs(1));
    assert_eq!(world.locate(client, ANYWHERE).map(|it| it.head()), Ok(root(&world).head()));
}

/// Open: journal/bugs/one-liar-keeps-an-old-map-out.md.
#[test]
#[should_panic(expected = "a ticket of 2 nodes keeps the client out")]
fn one_honest_node_lets_a_client_with_a_month_old_map_in_from_a_true_checkpoint() {
    let mut world = forgetful(48);
    let old_map = saved_map(&mut world);
    pass_a_month(&mut world);
    let (section, nodes) = (invent(&world).1, adults(&world));
    let proof = Correction { steps: Vec::new(), section: Some(section), contacts: vec![] };
    world.corrupt(nodes[1], Impostor(proof));
    for count in [1, 2] {
        let peers = nodes[..count].iter().map(|node| world.peer(*node)).collect();
        let ticket = Ticket { peers, ..world.ticket() };
        let client = world.add_client_with(&ticket, Some(old_map.clone()));
        world.run_for(secs(1));
        let gets_in = (0..10).any(|_| world.locate(client, ANYWHERE).is_ok());
        assert!(gets_in, "a ticket of {count} nodes keeps the client out");
    }
}

/// The nodes that the contact names outnumber the liar.
#[test]
fn a_stable_contact_lets_a_client_with_a_month_old_map_past_a_liar_in_its_ticket() {
    let mut world = forgetful(48);
    world.name_contact();
    let old_map = saved_map(&mut world);
    pass_a_month(&mut world);
    let (section, liar) = (invent(&world).1, adults(&world)[1]);
    let proof = Correction { steps: Vec::new(), section: Some(section), contacts: vec![] };
    world.corrupt(liar, Impostor(proof));
    let ticket = Ticket { peers: vec![world.peer(liar)], ..world.ticket() };
    let client = world.add_client_with(&ticket, Some(old_map));
    world.run_for(secs(1));
    assert_eq!(world.locate(client, ANYWHERE).map(|it| it.head()), Ok(root(&world).head()));
}

#[test]
fn s48_a_false_checkpoint_moves_no_node_and_no_client_with_a_map_and_the_root_undoes_it() {
    let mut world = forgetful(48);
    age(&mut world, 6);
    let (running, saved) = (world.add_client(), saved_map(&mut world));
    let chunks = world.save(running, 5);

    // The thief has both keys, and two nodes, which bear its checkpoint out.
    let (section, liars) = (invent(&world).1, adults(&world)[..2].to_vec());
    let (mut notices, cast) = (world.notices().clone(), world.cast().clone());
    let checkpoint = Checkpoint::new([(Prefix::ROOT, (&section).into())].into()).unwrap();
    cast.sign_checkpoint(&mut notices, cast.service(), checkpoint).unwrap();
    world.announce(&notices);
    let proof = Correction { steps: Vec::new(), section: Some(section.clone()), contacts: vec![] };
    liars.iter().for_each(|liar| world.corrupt(*liar, Impostor(proof.clone())));

    // The world itself checks that no node takes a false entry, though each is told to look.
    let sleeper = adults(&world)[2];
    world.kill(sleeper);
    await_removal(&mut world, &[sleeper]);
    world.restart(sleeper);
    for node in world.nodes().into_iter().filter(|node| !liars.contains(node)) {
        let note = Note { tip: section.tip(), body: NoteBody::Ahead };
        world.inject(liars[0], node, Message::Note(note));
    }
    world.run_until("the sleeper is back", secs(120), |w| w.is_adult(sleeper));
    world.settle();
    (0..20).for_each(|_| drop(catch_up(&mut world, Some(saved.clone()))));
    world.save(running, 5);
    // A client without a map is misled. The world would not let it finish an operation.
    let misled = world.add_client();
    world.run_for(secs(1));
    assert_eq!(world.client(misled).map().anchor(&ANYWHERE).1.head, section.head());

    let (new, checkpoint) = (key("service", 99), world.checkpoint());
    let replace = |n: &mut RootNotice| n.service = Some(RoleKey { epoch: 1, key: new.public() });
    notices.amend_root(&cast.network, cast.root(), replace).unwrap();
    cast.sign_checkpoint(&mut notices, &new, checkpoint).unwrap();
    world.announce(&notices);
    read_all(&mut world, misled, &chunks);
    world.save(misled, 1);
    world.grow(1);
    assert_works(&mut world);
}

/// Section 0 has changed elders more often than nodes keep proofs for: a month, in a real network.
/// A node and a client have followed section 1 all that time, and are away only while it is merged.
/// The day's checkpoint is from just before.
fn merged_during_a_short_sleep() -> (World, HostId, Saved) {
    let setup = Setup { keep_entries: KEEP as u32, ..Setup::new(6).sections(4, 9, 7) };
    let (mut world, [zero, one]) = (sides(setup, [10, 10]), ["0", "1"].map(prefix));
    let (client, start) = (world.add_client(), world.now());
    world.locate(client, one.first()).unwrap();
    while entries(&world, start, is_handover).len() < KEEP / 2 {
        let oldest = nodes_under(&world, zero)[0];
        world.sign_checkpoint();
        fill(&mut world, zero, 11);
        world.settle();
        see_off(&mut world, &[oldest]);
    }
    // Homes are off at night, so none has run for the 24 hours after which it looks at its sibling.
    nodes_under(&world, one).into_iter().for_each(|node| world.restart(node));
    world.run_for(secs(10));
    world.sign_checkpoint();
    world.locate(client, one.first()).unwrap();
    let saved = world.client(client).saved();

    let plain = world.plain_adults(&world.sections()[1]);
    world.kill(plain[0]);
    see_off(&mut world, &plain[1..5]);
    world.settle();
    assert_eq!(world.sections().len(), 1);
    (world, plain[0], saved)
}

#[test]
fn a_node_that_was_off_only_during_a_merge_comes_back() {
    let (mut world, sleeper, _) = merged_during_a_short_sleep();
    world.restart(sleeper);
    world.run_until("the node is back", secs(3600), |w| w.is_adult(sleeper));
}

#[test]
fn a_client_that_was_off_only_during_a_merge_can_write() {
    let (mut world, _, saved) = merged_during_a_short_sleep();
    let ticket = world.ticket();
    let client = world.add_client_with(&ticket, Some(saved.clone()));
    assert_eq!(world.locate(client, prefix("1").first()).map(|s| s.prefix()), Ok(Prefix::ROOT));
    let client = world.add_client_with(&ticket, Some(saved));
    let chunk = chunk_under(&mut world, prefix("1"));
    assert_eq!(world.write(client, chunk).map(drop), Ok(()));
}

/// A month's history: nodes are replaced until none has a proof from the time before.
fn pass_a_month(world: &mut World) {
    let start = world.now();
    while entries(world, start, is_handover).len() < 20 {
        world.sign_checkpoint();
        turn_over(world, 1);
    }
    world.run_for(secs(10));
}

/// The month takes minutes here, and so the client's clock sees no more of it than that of a suspended
/// machine does. Its driver tells it how long it has slept.
#[test]
fn a_client_that_was_suspended_for_a_month_finds_its_section() {
    let mut world = forgetful(3);
    world.name_contact();
    let client = world.add_client();
    world.locate(client, ANYWHERE).unwrap();
    world.pause(client);
    pass_a_month(&mut world);
    world.resume(client);
    world.set_time_asleep(client, secs(30 * 24 * 3600));
    // The first lookup finds nobody, and so asks the stable contact.
    _ = world.locate(client, ANYWHERE);
    let mut lookups = Vec::new();
    for hours in [0, 1, 22, 2] {
        world.jump_clock(client, secs(hours * 3600));
        world.run_for(secs(120));
        lookups.push(world.locate(client, ANYWHERE).map(drop));
    }
    assert!(lookups[0].is_ok(), "after 0, 1, 23 and 25 hours: {lookups:?}");
}

/// `replace-key service --trust-map` announces the new key's first checkpoint with the root's notice.
#[test]
fn a_new_client_gets_in_just_after_the_services_key_is_replaced() {
    let mut world = forgetful(3);
    pass_a_month(&mut world);
    let (mut notices, new) = (world.notices().clone(), key("service", 99));
    let (network, root, key) = (world.network(), world.cast().root(), new.public());
    notices.amend_root(network, root, |n| n.service = Some(RoleKey { epoch: 1, key })).unwrap();
    world.cast().sign_checkpoint(&mut notices, &new, world.checkpoint()).unwrap();
    world.announce(&notices);
    world.run_for(secs(60));
    let client = world.add_client();
    assert_eq!(world.locate(client, ANYWHERE).map(drop), Ok(()));
}
