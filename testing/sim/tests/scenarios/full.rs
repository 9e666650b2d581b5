//! Repair among full disks, where nodes must stand in for each other and delete what they may.

use std::collections::BTreeMap;

use sectionstore_protocol::chunk::{Chunk, footprint};
use sectionstore_protocol::client::{WriteError, WriteOptions};
use sectionstore_protocol::wire::{Refusal, Reply, Request, Response, custody};
use sectionstore_protocol::{Address, Hash, PublicKey};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Bandwidth, Fate, HostId, Kind, Message, Setup, World, millis, secs};

use crate::words::*;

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

/// The room on each disk of [`nearly_full_after_deaths`].
const FILES: usize = 60;

/// A nearly full section that has just lost four adults, and loses this part of its messages.
fn nearly_full_after_deaths(seed: u32, loss: f64) -> World {
    const NODES: usize = 16;
    let mut world = World::grown(Setup::new(seed).one_section(7), NODES);
    world.stock(NODES * FILES / 7 * 85 / 100, LEN);
    for node in world.nodes() {
        world.set_capacity(node, FILES as u64 * footprint(LEN as u32));
    }
    world.run_for(secs(600));
    world.setup.conditions.loss = loss;
    let adults = world.plain_adults(&world.sections()[0]);
    for node in adults.into_iter().take(4) {
        world.kill(node);
        world.run_for(secs(10));
    }
    world
}

/// Promise 5. A node that lacks chunks as a holder must delete what it may to make room for them.
fn assert_full_nodes_make_room(seed: u32, loss: f64) {
    let mut world = nearly_full_after_deaths(seed, loss);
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

#[test]
fn a_full_node_makes_room_for_the_chunks_that_it_lacks_within_three_minutes() {
    assert_full_nodes_make_room(1, 0.0);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_few_lost_messages_do_not_keep_a_full_node_from_making_room() {
    (1..=40).for_each(|seed| assert_full_nodes_make_room(seed, 0.05));
}

/// Each run's longest stall was 70 s on average, when one lost proof shut its prover out for 20 s.
#[test]
fn lost_proofs_do_not_stop_a_full_node_from_deleting() {
    let mut longest_stalls = Vec::new();
    for seed in 1..=12 {
        let (mut world, mut stalls) = (nearly_full_after_deaths(seed, 0.05), BTreeMap::new());
        let mut longest = 0;
        for _ in 0..180 {
            world.run_for(secs(1));
            for node in world.nodes() {
                let stats = world.node(node).expect("it runs").custody();
                let (deleted, seconds) = stalls.entry(node).or_insert((0, 0));
                let is_stalled = stats.wanted > 0
                    && stats.chunks == FILES as u64
                    && stats.deleted == *deleted
                    && deletable(&world, node) >= FILES / 10;
                (*deleted, *seconds) = (stats.deleted, if is_stalled { *seconds + 1 } else { 0 });
                longest = longest.max(*seconds);
            }
        }
        longest_stalls.push(longest);
    }
    assert!(longest_stalls.iter().sum::<u32>() < 12 * 40, "{longest_stalls:?}");
}

#[test]
fn proofs_that_were_lost_in_an_earlier_generation_do_not_hold_deleting_up() {
    let mut world = one_section(1, 4, 10);
    world.stock(300, LEN);
    world.run_for(secs(60));
    let node = adults(&world)[0];
    let lost = world
        .drop_messages(|e| matches!(e.message.custody(), Some(custody::Request::Prove { .. })));
    world.set_capacity(node, world.disk(node).used_bytes() * 8 / 10);
    world.run_for(secs(2));
    world.unfilter(lost);
    world.add_node();
    // The lost calls time out after ten seconds.
    world.run_for(secs(6));
    assert!(
        world.node(node).unwrap().custody().deleted > 0,
        "it waits for proofs that cannot count"
    );
}

#[test]
fn a_node_with_nothing_else_to_delete_asks_once_more_for_a_lost_proof() {
    let (mut world, chunk, old, new) = displaced_copies(61);
    let (node, prover) = (old[0], new[0]);
    old[1..].iter().for_each(|other| world.delete_file(*other, chunk));
    // An entry would begin the pass anew.
    world.drop_messages(|e| e.kind == Kind::Consensus);
    let lost = world.drop_messages(move |e| is_proof(e) && e.from == prover);
    world.set_capacity(node, footprint(1024));
    world.run_for(secs(1));
    assert!(world.disk(node).has(&chunk));
    world.unfilter(lost);
    // The lost call times out after ten seconds.
    world.run_until("it has deleted", secs(4), |world| !world.disk(node).has(&chunk));
}

/// One adult's capacity is lowered, and there is an entry every eight seconds. In each such stretch,
/// `silent` others send only so many `proofs`.
fn assert_deletes_amid_entries(seed: u32, silent: usize, proofs: u32) {
    let mut setup = Setup::new(seed).one_section(4);
    setup.params.spares = 6;
    let mut world = World::grown(setup, 12);
    world.stock(600, LEN);
    world.run_for(secs(60));
    let (node, silent) = (adults(&world)[0], adults(&world)[1..=silent].to_vec());
    let sent = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = sent.clone();
    world.drop_messages(move |e| {
        is_proof(e) && silent.contains(&e.from) && count.replace(count.get() + 1) >= proofs
    });
    // The newcomers get no chunks, so their admissions change no chunk's order.
    let old = world.nodes();
    world.drop_messages(move |e| e.kind == Kind::Custody && !old.contains(&e.from));
    let (start, capacity) = (world.now(), world.disk(node).used_bytes() * 7 / 10);
    world.set_capacity(node, capacity);
    while world.disk(node).used_bytes() > capacity {
        assert!(world.now() - start < World::REPAIR_TIME, "it is still above its capacity");
        world.add_node();
        world.run_for(secs(8));
        sent.set(0);
    }
}

#[test]
fn a_silent_prover_does_not_keep_a_full_node_from_deleting_while_entries_come_quickly() {
    (0..2).for_each(|seed| assert_deletes_amid_entries(seed, 1, 0));
}

#[test]
fn a_prover_that_seldom_answers_does_not_keep_a_full_node_from_deleting_while_entries_come_quickly()
{
    (0..6).for_each(|seed| assert_deletes_amid_entries(seed, 1, 1));
}

/// Each entry begins the pass anew, with the copies that cannot go.
#[test]
fn three_silent_provers_do_not_keep_a_full_node_from_deleting_while_entries_come_quickly() {
    (5..32).for_each(|seed| assert_deletes_amid_entries(seed, 3, 0));
}

/// Its calls never time out.
#[test]
fn a_prover_that_answers_just_in_time_does_not_keep_a_full_node_from_deleting() {
    for seed in 0..8 {
        let mut setup = Setup::new(seed).one_section(4);
        setup.params.spares = 6;
        let mut world = World::grown(setup, 12);
        world.stock(2000, LEN);
        world.run_for(secs(60));
        let (node, slow) = (adults(&world)[0], adults(&world)[1]);
        world.filter(move |e| {
            if is_proof(e) && e.from == slow { Fate::Delay(secs(9)) } else { Fate::Deliver }
        });
        let capacity = world.disk(node).used_bytes() * 7 / 10;
        world.set_capacity(node, capacity);
        world.run_for(World::REPAIR_TIME);
        assert!(world.disk(node).used_bytes() <= capacity, "it is still above its capacity");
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
fn with_two_spares_adults_with_room_hear_who_is_full_although_many_are_dead() {
    (1..=4).for_each(|seed| assert_five_copies_in_time(seed, 2));
}

/// Sixty adults with the default elders and spares, which publishers have filled. Gives the saved
/// chunks, and the nodes in a random order.
fn filled(seed: u32) -> (World, Vec<Address>, Vec<HostId>) {
    let mut setup = Setup::new(seed).one_section(19);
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
    let (mut world, _, nodes) = filled(2);
    world.drop_messages(|e| e.kind == Kind::Consensus);
    for node in &nodes[..26] {
        world.kill(*node);
        world.run_for(secs(2));
    }
    world.await_repair();
}

/// The disks that are left have room for 6.2 copies of each chunk, and there is a quorum throughout.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn every_holder_of_a_full_section_has_its_chunks_after_a_third_have_gone() {
    for seed in 2..10 {
        let (mut world, saved, nodes) = filled(seed);
        nodes[..20].chunks(2).for_each(|pair| remove(&mut world, pair));
        world.run_for(World::REPAIR_TIME);
        let is_held = |chunk| world.holders(chunk).iter().all(|node| world.disk(*node).has(chunk));
        let short = saved.iter().filter(|chunk| !is_held(chunk)).count();
        assert_eq!(short, 0, "of {} chunks, so many are not on all of their holders", saved.len());
    }
}

/// Three times, every disk gets a new size. Together they always have room for six copies of each chunk.
fn assert_all_get_below_their_capacity(seed: u32) {
    let mut setup = Setup::new(seed).one_section(7);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 20);
    let chunks = world.stock(300, 16);
    let mut disks = Vec::new();
    for _ in 0..3 {
        let parts = Vec::from_iter(world.nodes().into_iter().map(|n| (n, world.dice.u64(1..=8))));
        let (all, room) = (parts.iter().map(|it| it.1).sum::<u64>(), 6 * chunks.len() as u64);
        disks = Vec::from_iter(parts.into_iter().map(|(node, part)| (node, room * part / all)));
        disks.iter().for_each(|(node, room)| world.set_capacity(*node, room * footprint(16)));
        world.run_for(secs(300));
    }
    world.run_for(secs(1500));
    assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 5));
    for (node, room) in disks {
        let files = world.disk(node).files().count() as u64;
        assert!(
            files <= room,
            "after half an hour {node:?} has {files} chunks, and room for {room}"
        );
    }
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn all_get_below_their_capacity() {
    (0..16).for_each(assert_all_get_below_their_capacity);
}

/// One step of a radius moves a tenth of what a node holds or more, so no radii suit disks that are this full.
#[test]
#[should_panic(expected = "are not on all of their holders")]
fn every_holder_has_its_chunks_with_room_for_little_more_than_five_copies() {
    for seed in 0..16 {
        let mut setup = Setup::new(seed).one_section(7);
        setup.params.spares = 4;
        let mut world = World::grown(setup, 20);
        let chunks = world.stock(300, LEN);
        for (at, node) in world.nodes().into_iter().enumerate() {
            world.set_capacity(node, [42, 60, 90, 120][at % 4] * footprint(LEN as u32));
        }
        world.run_for(World::REPAIR_TIME);
        assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 5));
        let is_held = |chunk| world.holders(chunk).iter().all(|node| world.disk(*node).has(chunk));
        let short = chunks.iter().filter(|chunk| !is_held(chunk)).count();
        assert_eq!(short, 0, "so many chunks are not on all of their holders");
    }
}

/// Gives unequal disks room for so many tenths of a copy of each chunk in all, and waits for repair.
fn resize(world: &mut World, chunks: &[Address], tenths: u64) {
    let nodes = world.nodes();
    let mean = chunks.len() as u64 * tenths * footprint(LEN as u32) / 10 / nodes.len() as u64;
    for (at, node) in nodes.into_iter().enumerate() {
        world.set_capacity(node, mean * [60, 85, 105, 150][at % 4] / 100);
    }
    world.run_for(World::REPAIR_TIME);
}

/// Twenty adults with the default spares, and their chunks.
fn stocked(seed: u32) -> (World, Vec<Address>) {
    let mut setup = Setup::new(seed).one_section(7);
    setup.params.spares = 6;
    let mut world = World::grown(setup, 20);
    let chunks = world.stock(200, LEN);
    (world, chunks)
}

/// How many of the chunks some holder lacks. All must have five copies.
fn off_holders(world: &World, chunks: &[Address]) -> usize {
    assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 5));
    let is_held = |chunk| world.holders(chunk).iter().all(|node| world.disk(*node).has(chunk));
    chunks.iter().filter(|chunk| !is_held(chunk)).count()
}

/// The radii are still tiny, so what the dead held falls to the few that are largest.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_section_that_has_ample_room_again_repairs_in_time() {
    for seed in 0..6 {
        let (mut world, chunks) = stocked(seed);
        resize(&mut world, &chunks, 40);
        resize(&mut world, &chunks, 120);
        let mut largest = adults(&world);
        largest.sort_by_key(|node| std::cmp::Reverse(world.capacity(*node)));
        remove(&mut world, &largest[..3]);
        world.run_for(World::REPAIR_TIME);
        assert_eq!(off_holders(&world, &chunks), 0, "chunks are not on all of their holders");
    }
}

/// Seven of the `sleepers` are off for a night.
fn assert_recovery(world: &mut World, chunks: &[Address], mut sleepers: Vec<HostId>, night: u32) {
    world.dice.shuffle(&mut sleepers);
    fail_in_turn(world, &sleepers[..7], 10);
    world.nodes().into_iter().for_each(|node| world.jump_clock(node, secs(24 * 3600)));
    sleepers[..7].iter().for_each(|node| world.restart(*node));
    world.run_for(World::REPAIR_TIME);
    let off = off_holders(world, chunks);
    assert_eq!(off, 0, "chunks are off their holders in the morning after night {night}");
}

/// Each night leaves too little room, and forces the radii down. In the morning those with room must grow.
fn assert_recovery_from_each_night(seed: u32) {
    let (mut world, chunks) = stocked(seed);
    resize(&mut world, &chunks, 64);
    let nights = if off_holders(&world, &chunks) == 0 { 4 } else { 0 };
    for night in 0..nights {
        let sleepers = adults(&world);
        assert_recovery(&mut world, &chunks, sleepers, night);
    }
}

/// A seed takes minutes, so they run side by side.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_tight_section_recovers_from_each_night() {
    std::thread::scope(|scope| {
        for seed in 0..16 {
            scope.spawn(move || assert_recovery_from_each_night(seed));
        }
    });
}

/// The large disk covers every address, and takes one copy. The others have room for 5.2 more.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn one_large_disk_does_not_keep_a_tight_section_from_recovering() {
    let (mut world, chunks) = stocked(1);
    let nodes = world.nodes();
    let mean = chunks.len() as u64 * 52 * footprint(LEN as u32) / 10 / 19;
    for (at, node) in nodes[1..].iter().enumerate() {
        world.set_capacity(*node, mean * [150, 60, 85, 105][at % 4] / 100);
    }
    world.run_for(World::REPAIR_TIME);
    for night in 0..3 {
        let mut sleepers = adults(&world);
        sleepers.retain(|node| *node != nodes[0]);
        assert_recovery(&mut world, &chunks, sleepers, night);
    }
}

#[test]
fn chunks_of_failed_writes_do_not_keep_saved_ones_short_of_copies() {
    assert_failed_writes_leave_room(|_, client| client);
}

/// None of these publishers has learnt that there is no quorum.
#[test]
#[should_panic(expected = "saved chunks are short")]
fn failed_writes_of_many_publishers_do_not_keep_saved_chunks_short_of_copies() {
    assert_failed_writes_leave_room(|world, _| world.add_client());
}

/// Twenty times ten writes fail, and `next` gives the publisher of the next ten. The disks that are left
/// have room for ten copies of each saved chunk.
fn assert_failed_writes_leave_room(next: fn(&mut World, HostId) -> HostId) {
    let mut world = one_section(41, 4, 12);
    let (saved, mut client) = (world.stock(60, LEN), world.add_client());
    world.nodes().into_iter().for_each(|n| world.set_capacity(n, 100 * footprint(LEN as u32)));
    world.locate(client, saved[0]).unwrap();
    world.drop_messages(|e| matches!(e.kind, Kind::Consensus | Kind::Confirm));
    for _ in 0..20 {
        for write in [(); 10].map(|()| {
            let chunk = world.new_chunk(LEN);
            world.begin_write(client, chunk)
        }) {
            world.finish(write);
            assert!(!world.succeeded(write));
        }
        client = next(&mut world, client);
    }
    for node in world.nodes().into_iter().take(6) {
        world.kill(node);
        world.run_for(World::REPAIR_TIME);
    }
    let short = saved.iter().filter(|chunk| world.keepers(chunk).len() < 5).count();
    assert!(short == 0, "{short} of {} saved chunks are short", saved.len());
}

/// Fills a section until it refuses publishers, lets `publisher` act, and then stops two nodes, one after the other.
/// Gives how many of the saved chunks are short of five copies ten minutes later.
fn short_after(seed: u32, publisher: impl FnOnce(&mut World)) -> usize {
    let mut world = one_section(seed, 4, 12);
    for node in world.nodes() {
        world.set_capacity(node, 100 * footprint(LEN as u32));
    }
    let (client, mut saved) = (world.add_client(), Vec::<Address>::new());
    loop {
        let chunk = world.new_chunk(LEN);
        match (chunk.0, world.write(client, chunk)) {
            (address, Ok(_)) => saved.push(address),
            (_, Err(WriteError::Full)) => break,
            (_, Err(other)) => panic!("{other}"),
        }
    }
    world.await_repair();
    publisher(&mut world);
    for node in world.nodes().into_iter().take(2) {
        world.kill(node);
        world.run_for(secs(300));
    }
    saved.iter().filter(|chunk| world.keepers(chunk).len() < 5).count()
}

fn chunk_without_room(world: &mut World) -> (Address, Chunk) {
    for _ in 0..1000 {
        let (address, chunk) = world.new_chunk(LEN);
        let ask = Request::Write { address, nonce: Hash([0; 32]), chunk: None };
        let holders = world.holders(&address).into_iter();
        let answers = holders.map(|holder| world.ask(holder, ask.clone()).unwrap().response);
        let is_full = |answer: &Response| matches!(answer, Response::Lacks { room, .. } if *room < footprint(LEN as u32));
        if answers.filter(is_full).count() >= 2 {
            return (address, chunk);
        }
    }
    panic!("the section has room");
}

/// Sends 600 more chunks to each of their holders, all of which an honest publisher would keep back as
/// two of those have no room.
fn short_after_sending(request: fn(Address, Chunk) -> Request) -> usize {
    let send = |world: &mut World| {
        for _ in 0..600 {
            let (address, chunk) = chunk_without_room(world);
            for holder in world.holders(&address) {
                world.ask(holder, request(address, chunk.clone())).unwrap();
            }
        }
    };
    (41..49).map(|seed| short_after(seed, send)).find(|short| *short > 0).unwrap_or(0)
}

/// If one holder with room took the chunk, repair would copy it into the room that the others have kept.
#[test]
fn a_publisher_that_writes_to_single_holders_cannot_take_the_room_for_repair() {
    let write =
        |address, chunk| Request::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk) };
    assert_eq!(short_after_sending(write), 0, "saved chunks are short");
}

/// `Store` is for a node that hands a copy over, and may use that room.
#[test]
fn a_publisher_that_poses_as_a_node_cannot_take_the_room_for_repair() {
    let store = |address, chunk| {
        custody::Request::Store { address, chunk: Box::new(chunk), join: None }.into()
    };
    assert_eq!(short_after_sending(store), 0, "saved chunks are short");
}

/// Any 600 chunks, so the last of the room is taken meanwhile. A holder hears of that a second late.
#[test]
#[should_panic(expected = "chunks without room are kept")]
fn a_publisher_that_sends_any_chunks_to_single_holders_cannot_take_the_room_for_repair() {
    let send = |world: &mut World| {
        let mut kept = 0;
        for _ in 0..600 {
            let (address, chunk) = world.new_chunk(LEN);
            let holders = world.holders(&address);
            let stats = holders.iter().map(|holder| world.node(*holder).unwrap().custody());
            let cramped = stats.filter(|it| it.needed > 89 * footprint(LEN as u32)).count();
            let write = Request::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk) };
            holders.into_iter().for_each(|holder| drop(world.ask(holder, write.clone()).unwrap()));
            kept += usize::from(cramped >= 2 && !world.keepers(&address).is_empty());
        }
        assert_eq!(kept, 0, "chunks without room are kept");
    };
    (41..49).for_each(|seed| assert_eq!(short_after(seed, send), 0, "saved chunks are short"));
}

/// The others have room now, but not for all that they have yet to fetch.
#[test]
fn a_publisher_that_outruns_repair_cannot_take_the_room_for_it() {
    assert_cannot_outrun_repair(World::add_client);
}

/// Open: journal/bugs/room-for-repair.md. No quota holds for what an elder writes.
#[test]
#[should_panic(expected = "saved chunks are short")]
fn a_publisher_that_runs_an_elder_cannot_take_the_room_for_repair() {
    assert_cannot_outrun_repair(|world| elders(world)[0]);
}

fn assert_cannot_outrun_repair(publisher: fn(&mut World) -> HostId) {
    for seed in 41..49 {
        let mut world = one_section(seed, 4, 12);
        let saved = world.stock(40, LEN);
        world.nodes().into_iter().for_each(|n| world.set_capacity(n, 100 * footprint(LEN as u32)));
        let publisher = publisher(&mut world);
        for turn in 0..900 {
            let (address, chunk) = world.new_chunk(LEN);
            let write = Request::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk) };
            world.inject_call(publisher, world.holders(&address)[turn % 5], write);
        }
        world.run_for(secs(300));
        for node in world.nodes().into_iter().take(4) {
            world.kill(node);
            world.run_for(secs(300));
        }
        let short = saved.iter().filter(|chunk| world.keepers(chunk).len() < 5).count();
        assert_eq!(short, 0, "saved chunks are short");
    }
}

/// A write that fails for full disks ends a `put`, and tells its user to add nodes. So that must not
/// be said while the nodes that have room are only away for some minutes.
#[test]
fn a_write_is_refused_for_full_disks_only_if_they_stay_full() {
    let mut world = World::grown(Setup::new(3).one_section(4), 20);
    let mut nodes = world.plain_adults(&world.sections()[0]);
    nodes.extend(world.elders(&world.sections()[0]));
    nodes[8..].iter().for_each(|small| world.set_capacity(*small, 100 * footprint(LEN as u32)));
    let client = world.add_client();
    let write_many = |world: &mut World, count: usize| {
        let chunks = Vec::from_iter((0..count).map(|_| world.new_chunk(LEN)));
        let is_refused = |chunk: &(Address, Chunk)| {
            world.write(client, chunk.clone()).err() == Some(WriteError::Full)
        };
        Vec::from_iter(chunks.into_iter().filter(is_refused).take(20))
    };
    write_many(&mut world, 300);
    world.run_for(secs(300));
    nodes[..5].chunks(2).for_each(|large| remove(&mut world, large));
    let refused = write_many(&mut world, 300);
    nodes[..5].iter().for_each(|large| world.restart(*large));
    world.run_for(World::REPAIR_TIME);
    for chunk in refused {
        let is_saved = world.write(client, chunk).is_ok();
        assert!(
            !is_saved,
            "a write was refused for full disks, and saved once the outage was over"
        );
    }
}

/// Eight nodes with equal disks have room for a few more chunks, and then one goes for good.
#[test]
fn full_disks_are_put_down_to_an_outage_only_for_a_night() {
    let mut world = one_section(4, 4, 8);
    world.nodes().into_iter().for_each(|n| world.set_capacity(n, 100 * footprint(LEN as u32)));
    let client = world.add_client();
    world.save(client, 40);
    let gone = adults(&world)[0];
    remove(&mut world, &[gone]);
    let first_error = |world: &mut World| loop {
        let chunk = world.new_chunk(LEN);
        if let Err(error) = world.write(client, chunk) {
            break error;
        }
    };
    assert_eq!(first_error(&mut world), WriteError::FullInOutage);
    world.nodes().into_iter().for_each(|node| world.jump_clock(node, secs(12 * 3600)));
    world.calm_down();
    assert_eq!(first_error(&mut world), WriteError::Full);
}

/// Each holder remembers that the others had no room, until it next hears from them. On a slow link its
/// refusal of the bytes comes when a write has no more patience with full disks.
#[test]
fn a_write_is_not_refused_for_disks_that_have_been_enlarged_since() {
    write_to_enlarged_disks(|_| {});
}

/// Turns the first chunk away, as an honest node does under load.
#[derive(Debug, Default)]
struct BusyOnce(bool);

impl Liar for BusyOnce {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let Request::Write { chunk: Some(_), .. } = message.request()? else { return None };
        let response = Response::Refused(Refusal::Busy);
        (!std::mem::replace(&mut self.0, true)).then(|| Reply { tip: cx.tip(), response })
    }
}

#[test]
fn a_write_is_not_refused_for_enlarged_disks_whose_nodes_were_busy_at_first() {
    write_to_enlarged_disks(|world| {
        world.nodes().into_iter().for_each(|node| world.corrupt(node, BusyOnce::default()));
    });
}

fn write_to_enlarged_disks(prepare: fn(&mut World)) {
    const LEN: usize = 64 << 10;
    for seed in 1..=6 {
        let mut world = one_section(seed, 4, 8);
        let resize = |world: &mut World, files: u64| {
            let bytes = files * footprint(LEN as u32);
            world.nodes().into_iter().for_each(|node| world.set_capacity(node, bytes));
        };
        resize(&mut world, 30);
        let (client, mut refused) = (world.add_client(), 0);
        while refused < 20 {
            let chunk = world.new_chunk(LEN);
            refused += usize::from(world.write(client, chunk).is_err());
        }
        resize(&mut world, 40);
        world.run_for(secs(600));
        let (client, chunk) = (world.add_client(), world.new_chunk(LEN));
        prepare(&mut world);
        world.set_bandwidth(client, Bandwidth { up: 60_000, ..Bandwidth::HOME });
        let options = WriteOptions { ask_first: true, patient: true };
        let write = world.begin_write_with(client, chunk, options);
        world.finish(write);
        assert!(world.succeeded(write), "{:?}", world.outcome(write));
    }
}

/// Anyone can fetch a chunk with its stamp, and a node takes a chunk that it misses from anyone.
#[test]
fn a_stranger_cannot_put_back_the_extra_copies_that_a_full_node_deletes() {
    let mut world = one_section(5, 4, 6);
    let (chunks, node) = (world.stock(100, LEN), adults(&world)[0]);
    world.grow(20);
    world.settle();
    // It forgets who else has its extra copies.
    world.restart(node);
    world.calm_down();
    let mut stores = BTreeMap::new();
    for address in chunks {
        let fetch = custody::Request::Fetch { address, need: custody::Need::Spare };
        if let Response::Custody(custody::Response::Chunk(chunk)) =
            world.ask(node, fetch.into()).unwrap().response
            && !nearest(&world, &address, 12).contains(&node)
        {
            stores.insert(address, custody::Request::Store { address, chunk, join: None });
        }
    }
    world.set_capacity(node, world.disk(node).used_bytes());
    for _ in 0..100 {
        world.run_for(millis(200));
        for (address, store) in &stores {
            if !world.disk(node).has(address) {
                let answer = world.ask(node, store.clone().into()).unwrap().response;
                assert_eq!(answer, Response::Refused(Refusal::NotResponsible));
            }
        }
    }
    assert!(stores.keys().any(|address| !world.disk(node).has(address)));
}
