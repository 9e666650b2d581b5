//! Repair among full disks, where nodes must stand in for each other and delete what they may.

use sectionstore_protocol::Address;
use sectionstore_protocol::chunk::footprint;
use sectionstore_sim::{HostId, Kind, Setup, World, secs};

const LEN: usize = 16;

/// How many of the node's copies five adults ahead of it have too, so that it may delete them.
fn deletable(world: &World, node: HostId) -> usize {
    let files = world.disk(node).files().filter(|(chunk, _)| {
        let order = world.history().section(chunk).closest(chunk, usize::MAX);
        let ahead = order.iter().map(|(adult, _)| world.node_at(adult)).take_while(|n| *n != node);
        ahead.filter(|other| world.disk(*other).has(chunk)).count() >= 5
    });
    files.count()
}

/// Promise 5. A node that lacks chunks as a holder must delete what it may to make room for them.
#[test]
fn a_full_node_makes_room_for_the_chunks_that_it_lacks_within_three_minutes() {
    const NODES: usize = 16;
    /// The room on each disk.
    const FILES: usize = 60;
    let mut world = World::grown(Setup::new(1).one_section(7), NODES);
    world.stock(NODES * FILES / 7 * 85 / 100, LEN);
    for node in world.nodes() {
        world.set_capacity(node, FILES as u64 * footprint(LEN as u32));
    }
    world.run_for(secs(600));
    let adults = world.plain_adults(&world.sections()[0]);
    for node in adults.into_iter().take(4) {
        world.kill(node);
        world.run_for(secs(10));
    }
    world.run_for(secs(180));
    for node in world.nodes() {
        let lacks = world.node(node).expect("it runs").custody().wanted;
        let spare = deletable(&world, node);
        assert!(
            lacks == 0 || spare < FILES / 10,
            "{node:?} still lacks {lacks} chunks, though it could delete {spare} of its {FILES} files"
        );
    }
}

/// Of 60 adults, 24 die together with the quorum. Thirty of the others have disks at 84%, and six
/// have no limit, so there is room for five copies of every chunk.
fn assert_five_copies_in_time(seed: u32, spares: u8) {
    let mut setup = Setup::new(seed).one_section(7);
    setup.params.spares = spares;
    let mut world = World::grown(setup, 60);
    let chunks = world.stock(600, 100);
    world.run_for(secs(60));

    let section = world.sections()[0].clone();
    let (mut elders, mut adults) = (world.elders(&section), world.plain_adults(&section));
    world.dice.shuffle(&mut adults);
    world.dice.shuffle(&mut elders);
    let dead = [&elders[..3], &adults[..21]].concat();
    for &node in &adults[21..51] {
        world.set_capacity(node, world.disk(node).used_bytes() * 100 / 84);
    }
    dead.iter().for_each(|node| world.kill(*node));

    world.run_for(World::REPAIR_TIME);
    let short = chunks.iter().filter(|chunk| (1..5).contains(&world.keepers(chunk).len())).count();
    assert_eq!(short, 0, "chunks with fewer than five copies after 180 s, though there is room");
}

#[test]
fn adults_with_room_hear_who_is_full_although_many_are_dead() {
    assert_five_copies_in_time(6, 4);
}

#[test]
fn so_they_do_with_two_spares() {
    (1..=4).for_each(|seed| assert_five_copies_in_time(seed, 2));
}

/// Sixty adults with the default elders and spares, which publishers have filled. Gives the saved
/// chunks, and the nodes in a random order.
fn filled() -> (World, Vec<Address>, Vec<HostId>) {
    let mut setup = Setup::new(2).one_section(19);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 60);
    for (at, node) in world.nodes().into_iter().enumerate() {
        world.set_capacity(node, [60, 80, 100, 140][at % 4] * footprint(16));
    }
    let (client, mut saved, mut refused) = (world.add_client(), Vec::new(), 0);
    while refused < 30 {
        let writes = [(); 4].map(|()| {
            let chunk = world.new_chunk(16);
            (chunk.0, world.begin_write(client, chunk))
        });
        for (address, write) in writes {
            world.finish(write);
            if world.succeeded(write) { saved.push(address) } else { refused += 1 }
        }
    }
    world.run_for(secs(60));
    let mut nodes = world.nodes();
    world.dice.shuffle(&mut nodes);
    (world, saved, nodes)
}

/// The disks that are left have room for 5.2 copies of each chunk. Those with room must stand in,
/// and those without must delete what five others have. Both go by old news of their neighbours.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_full_section_without_a_quorum_has_five_copies_in_time() {
    let (mut world, _, nodes) = filled();
    world.drop_messages(|e| e.kind == Kind::Consensus);
    for node in &nodes[..26] {
        world.kill(*node);
        world.run_for(secs(2));
    }
    world.await_repair();
}
