//! A chunk whose holders go before their successors have it stays readable, and returns to them.

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::history::Intent;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::wire::custody::Request::Prove;
use sectionstore_protocol::wire::{NoteBody, custody};
use sectionstore_protocol::{Address, Prefix};
use sectionstore_sim::{Envelope, FilterId, HostId, Kind, Setup, World, secs};

use crate::words::*;

/// Makes the nodes forget the chunks that they have only heard of, and any wish to leave.
fn restart(world: &mut World, nodes: &[HostId]) {
    nodes.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(5));
}

/// The `dead`, who have the only copies, come back, and copies can be made again.
fn revive(world: &mut World, dead: &[HostId], copies: FilterId, chunk: Address) {
    world.unfilter(copies);
    dead.iter().for_each(|node| world.restart(*node));
    assert_returns(world, chunk);
}

/// The elders do not hear that the nodes are ready to go.
fn detain(world: &mut World, nodes: &[HostId]) -> FilterId {
    let nodes = nodes.to_vec();
    world.drop_messages(move |e| {
        nodes.contains(&e.from)
            && matches!(body(e), Some(NoteBody::MemberRequest(p)) if p.intent == Intent::Leave)
    })
}

/// The keepers of `chunk` leave, and pass over the next `count` adults, which say that they are
/// leaving too. Gives those, who are its keepers now and lack it.
fn pass_over(world: &mut World, chunk: &Address, count: usize) -> Vec<HostId> {
    let mut keepers = nearest(world, chunk, 7 + count);
    let passed = keepers.split_off(7);
    detain(world, &passed);
    passed.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(30));
    see_off(world, &keepers);
    assert!(passed.iter().all(|node| world.is_adult(*node) && !world.disk(*node).has(chunk)));
    passed
}

/// Starts seven nodes that share exactly `bits` bits with `chunk`, and will not be elders.
fn surround(world: &mut World, chunk: &Address, bits: u8) -> Vec<HostId> {
    (0..7).map(|_| add_ranked(world, Prefix::of(&chunk.flip(bits), bits + 1), false)).collect()
}

/// Lets the section settle, and has a node join far from `chunk`.
fn make_one_more_entry(world: &mut World, chunk: &Address) {
    world.calm_down();
    world.run_for(secs(5));
    add_ranked(world, Prefix::of(&chunk.flip(0), 2), false);
    world.calm_down();
}

/// One section, with so many rings of seven adults around a chunk. The closer are the older.
fn rings(seed: u32, count: u8) -> (World, (Address, Chunk)) {
    let mut world = one_section(seed, 7, 20);
    // An older node among the rings might be an elder, which hears its own wish to leave.
    let chunk = loop {
        let chunk = world.new_chunk(1024);
        if nodes_under(&world, Prefix::of(&chunk.0, 10 - count)).is_empty() {
            break chunk;
        }
    };
    for ring in 0..count {
        surround(&mut world, &chunk.0, 9 - ring);
        world.calm_down();
    }
    make_one_more_entry(&mut world, &chunk.0);
    (world, chunk)
}

/// Saves the chunk, and gives the spares time to fetch it.
fn save(world: &mut World, chunk: (Address, Chunk)) -> Address {
    let (client, address) = (world.add_client(), chunk.0);
    world.write(client, chunk).unwrap();
    world.run_for(secs(10));
    address
}

#[test]
fn a_chunk_stays_readable_while_its_holders_are_leavers_that_lack_it() {
    let (mut world, chunk) = rings(50, 3);
    let chunk = save(&mut world, chunk);
    let passed = pass_over(&mut world, &chunk, 7);
    assert_readable(&mut world, chunk);
    restart(&mut world, &passed);
    assert_readable(&mut world, chunk);

    assert_returns(&mut world, chunk);
}

#[test]
fn a_chunk_comes_back_if_its_holders_lack_it_and_the_successors_of_leavers_fail() {
    for apart in [0, 100] {
        let (mut world, chunk) = rings(51, 3);
        let chunk = save(&mut world, chunk);
        let passed = pass_over(&mut world, &chunk, 7);
        let copies = world.drop_messages(Envelope::is_copy);
        assert_readable(&mut world, chunk);
        let successors = world.keepers(&chunk);
        fail_in_turn(&mut world, &successors, apart);
        restart(&mut world, &passed);
        revive(&mut world, &successors, copies, chunk);
    }
}

#[test]
fn a_chunk_comes_back_if_a_split_takes_the_successors_of_leavers_away() {
    let mut world = World::new(Setup::new(52).sections(4, 14, 7));
    let far = Prefix::of(&world.address(world.nodes()[0]), 2);
    let mut chunks = std::iter::repeat_with(|| world.new_chunk(1024));
    let chunk = chunks.find(|chunk| far.covers(&chunk.0.flip(0).flip(1))).unwrap();
    fill(&mut world, far, 6);
    world.calm_down();
    (0..3).for_each(|ring| drop(surround(&mut world, &chunk.0, 9 - ring)));
    world.calm_down();
    // Those who will stand in for the leavers are in the other half.
    fill(&mut world, Prefix::of(&chunk.0.flip(0), 2), 6);
    make_one_more_entry(&mut world, &chunk.0);
    let address = save(&mut world, chunk);
    let passed = pass_over(&mut world, &address, 14);
    let copies = world.drop_messages(Envelope::is_copy);
    assert_readable(&mut world, address);
    restart(&mut world, &passed);
    world.add_node_under(far);
    world.run_for(secs(120));
    restart(&mut world, &passed);

    world.unfilter(copies);
    assert_returns(&mut world, address);
    world.settle();
    assert_eq!(world.sections().len(), 2);
    let client = world.add_client();
    world.read(client, address).unwrap();
}

#[test]
fn a_chunk_comes_back_if_its_keepers_die_in_turn_while_nobody_can_fetch_it() {
    let (mut world, chunk) = rings(53, 3);
    let chunk = save(&mut world, chunk);
    let copies = world.drop_messages(Envelope::is_copy);
    let mut keepers = nearest(&world, &chunk, 14);
    let successors = keepers.split_off(7);
    for &keeper in &keepers {
        assert_readable(&mut world, chunk);
        fail_in_turn(&mut world, &[keeper], 300);
    }
    restart(&mut world, &successors);
    revive(&mut world, &keepers, copies, chunk);
}

/// Saves a chunk, and has seven newcomers displace all its keepers. They get no copy, and hear nothing
/// of it while the filters last. Gives the chunk, the keepers and the newcomers.
fn displace(seed: u32) -> (World, Address, [Vec<HostId>; 2], [FilterId; 2]) {
    let (mut world, chunk) = rings(seed, 0);
    let member_requests = world.drop_messages(Envelope::is_member_request);
    let (keepers, newcomers) = (nearest(&world, &chunk.0, 7), surround(&mut world, &chunk.0, 12));
    world.run_for(secs(4));
    let (to, from) = (newcomers.clone(), keepers.clone());
    let deaf = world.drop_messages(move |e| {
        e.kind == Kind::Custody && to.contains(&e.to) && from.contains(&e.from)
    });
    let chunk = save(&mut world, chunk);
    let copies = world.drop_messages(Envelope::is_copy);
    world.unfilter(member_requests);
    world.calm_down();
    (world, chunk, [keepers, newcomers], [deaf, copies])
}

#[test]
fn a_flood_of_false_claims_does_not_make_holders_lose_track_of_a_chunk() {
    let (mut world, chunk, [keepers, newcomers], [deaf, copies]) = displace(56);
    world.unfilter(deaf);
    keepers.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(60));
    for (liar, victim) in newcomers.iter().zip(newcomers.iter().cycle().skip(1)) {
        for page in 0..33 {
            let claim = |n: usize| {
                let mut phantom = chunk.flip(100);
                phantom.0[20..23].copy_from_slice(&[page, (n >> 8) as u8, n as u8]);
                (phantom, 1)
            };
            let chunks = (0..custody::PAGE).map(claim).collect();
            let request = custody::Request::Offer { chunks }.into();
            world.inject_call(*liar, *victim, request);
        }
    }
    world.run_for(secs(1));
    // Any entry makes them tidy up.
    add_ranked(&mut world, Prefix::of(&chunk.flip(0), 2), false);
    assert_readable(&mut world, chunk);
    world.unfilter(copies);
    assert_returns(&mut world, chunk);
}

#[test]
fn a_chunk_comes_back_if_newcomers_leave_before_they_have_heard_of_it() {
    let (mut world, chunk, [keepers, newcomers], [_, copies]) = displace(54);
    // They hide the chunk from these, which so are promoted without it.
    let veterans = surround(&mut world, &chunk, 11);
    make_one_more_entry(&mut world, &chunk);
    see_off(&mut world, &newcomers);
    assert_readable(&mut world, chunk);
    fail_in_turn(&mut world, &keepers, 0);
    restart(&mut world, &veterans);
    revive(&mut world, &keepers, copies, chunk);
}

#[test]
fn a_leaver_does_not_go_on_the_proofs_of_successors_that_have_failed_since() {
    let mut world = one_section(55, 7, 20);
    let chunk = world.stock(50, 1024)[0];
    let leaver = world.holders(&chunk)[0];
    let others = world.drop_messages(
        move |e| matches!(e.message.custody(), Some(Prove { address, .. }) if *address != chunk),
    );
    world.leave(leaver);
    world.run_for(secs(60));
    let copies = world.drop_messages(Envelope::is_copy);
    let mut successors = world.keepers(&chunk);
    successors.retain(|node| *node != leaver);
    fail_in_turn(&mut world, &successors, 0);
    world.unfilter(others);
    // Only this chunk stays where it is.
    world.unfilter(copies);
    world.drop_messages(move |e| e.fetches(&chunk));
    world.run_for(secs(120));
    assert!(world.is_adult(leaver));
}

#[test]
fn a_leaver_stays_if_those_who_had_its_chunks_fail_before_the_elders_hear_its_request() {
    let (mut world, chunk) = rings(57, 2);
    let chunk = save(&mut world, chunk);
    let leavers = nearest(&world, &chunk, 7);
    let member_requests = world.record(Envelope::is_member_request);
    let detained = detain(&mut world, &leavers);
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(60));
    let copies = world.drop_messages(Envelope::is_copy);
    let mut successors = world.keepers(&chunk);
    successors.retain(|node| !leavers.contains(node));
    let (late, seated) = (member_requests.take(), elders(&world));
    fail_in_turn(&mut world, &successors, 0);
    world.unfilter(detained);
    replay(&mut world, &late, &seated);
    // The replayed requests may be granted, but nobody may ever tell its owner that it can be stopped.
    let start = world.now();
    world.step_until("half a minute has passed", secs(31), |w| {
        assert!(leavers.iter().all(|node| w.standing(*node) != Some(Standing::Left)));
        w.now() - start >= secs(30)
    });
    assert!(leavers.iter().all(|node| world.is_member(*node)));
    assert_readable(&mut world, chunk);
    world.unfilter(copies);
    assert_returns(&mut world, chunk);
}

#[test]
fn a_chunk_comes_back_if_the_only_adults_that_were_to_stay_fail() {
    let mut world = one_section(58, 4, 4);
    let (seated, chunk) = (world.nodes(), world.new_chunk(1024));
    let keepers = surround(&mut world, &chunk.0, 9);
    let far = Prefix::of(&chunk.0.flip(0), 1);
    let successors = Vec::from_iter((0..5).map(|_| add_ranked(&mut world, far, false)));
    make_one_more_entry(&mut world, &chunk.0);
    let chunk = save(&mut world, chunk);
    // The others leave too, but are stuck with chunks of their own.
    let client = world.add_client();
    world.save(client, 40);
    let mut passed = world.nodes();
    passed.retain(|node| !successors.contains(node) && !keepers.contains(node));
    let stuck = passed.clone();
    let copies = world.drop_messages(move |e| {
        stuck.contains(&e.from)
            && (e.is_fetch() || matches!(e.message.custody(), Some(Prove { .. })))
    });
    passed.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(30));
    see_off(&mut world, &keepers);
    assert!(seated.iter().all(|node| world.is_adult(*node) && !world.disk(*node).has(&chunk)));
    assert_readable(&mut world, chunk);
    fail_in_turn(&mut world, &successors, 0);
    restart(&mut world, &passed);
    revive(&mut world, &successors, copies, chunk);
}
