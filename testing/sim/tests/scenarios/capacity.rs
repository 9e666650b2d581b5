//! Disks of unequal size, and the radius that each adult takes for its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use sectionstore_protocol::chunk::{Chunk, Slice, footprint, tree};
use sectionstore_protocol::client::WriteError;
use sectionstore_protocol::history::{Intent, MemberRequest};
use sectionstore_protocol::wire::{Note, NoteBody, Refusal, Reply, Request, Response, custody};
use sectionstore_protocol::{Address, Prefix, Radius};
use sectionstore_sim::liar::{Liar, Lies, Pretender};
use sectionstore_sim::{Envelope, Fate, HostId, Kind, Message, Setup, World, millis, secs};

use crate::words::*;

const LEN: usize = 16;

/// Gives each node room for so many chunks.
fn set_disks(world: &mut World, chunks: impl Fn(usize) -> u64) -> Vec<(HostId, u64)> {
    let nodes = world.nodes().into_iter().enumerate();
    let disks = Vec::from_iter(nodes.map(|(at, node)| (node, chunks(at) * footprint(LEN as u32))));
    disks.iter().for_each(|(node, bytes)| world.set_capacity(*node, *bytes));
    disks
}

/// Writes until the first refusal, and demands that no disk passes its limit.
fn fill_up(world: &mut World, disks: &[(HostId, u64)]) -> Vec<Address> {
    let (client, mut saved) = (world.add_client(), Vec::new());
    loop {
        let chunk = world.new_chunk(LEN);
        let address = chunk.0;
        let result = world.write(client, chunk);
        assert!(disks.iter().all(|(node, bytes)| world.disk(*node).used_bytes() <= *bytes));
        match result {
            Ok(_) => saved.push(address),
            Err(WriteError::Full) => return saved,
            Err(other) => panic!("after {} chunks: {other}", saved.len()),
        }
    }
}

fn radius(world: &World, node: HostId) -> Radius {
    root(world).members[&world.address(node)].radius
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s40_with_a_third_of_the_disks_at_a_tenth_writes_go_on_until_the_section_is_nearly_full() {
    let mut world = one_section(40, 7, 30);
    let disks = set_disks(&mut world, |at| if at % 3 == 0 { 50 } else { 500 });
    let saved = fill_up(&mut world, &disks);
    let bound = (10 * 50 + 20 * 500) / 7;
    println!("{} chunks of at most {bound}", saved.len());
    assert!(saved.len() * 100 >= bound * 80);
    world.await_repair();
    assert!(disks.iter().all(|(node, _)| world.is_adult(*node)));
}

#[test]
fn s41_a_node_whose_capacity_is_halved_gets_below_it_and_no_chunk_is_short_meanwhile() {
    let mut world = one_section(41, 7, 30);
    let chunks = world.stock(1000, LEN);
    let node = *adults(&world).iter().max_by_key(|node| world.disk(**node).used_bytes()).unwrap();
    let limit = world.disk(node).used_bytes() / 2;
    world.set_capacity(node, limit);
    world.run_until("it is below its limit", secs(60), |w| {
        assert_eq!(w.missing_copy(), None);
        w.disk(node).used_bytes() <= limit
    });
    world.run_for(secs(60));
    assert!(radius(&world, node) < Radius::UNLIMITED && world.disk(node).used_bytes() > limit / 2);
    assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 7));

    // With more room again, it fetches before it asks for more.
    world.set_capacity(node, limit * 4);
    world.step_until("it has grown", secs(60), |w| radius(w, node) == Radius::UNLIMITED);
    assert_eq!(world.missing_copy(), None);
}

/// Three others have room for all that it holds. Open: journal/bugs/full-section-deadlock.md.
#[test]
#[should_panic(expected = "it stays above its capacity")]
fn without_spares_a_node_gets_below_a_lowered_capacity_although_its_neighbours_are_full() {
    let mut setup = Setup::new(41).one_section(7);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 20);
    world.stock(1000, LEN);
    let node = *adults(&world).iter().max_by_key(|node| world.disk(**node).used_bytes()).unwrap();
    for neighbour in nearest(&world, &world.address(node), 17) {
        world.set_capacity(neighbour, world.disk(neighbour).used_bytes());
    }
    let limit = world.disk(node).used_bytes() / 2;
    world.set_capacity(node, limit);
    world.run_for(secs(900));
    assert!(world.disk(node).used_bytes() <= limit, "it stays above its capacity");
}

#[test]
fn adults_that_fill_up_together_do_not_count_on_each_other() {
    let mut world = one_section(41, 7, 15);
    world.stock(600, LEN);
    for node in world.nodes() {
        world.set_capacity(node, world.disk(node).used_bytes() * 10 / 9);
    }
    world.run_for(secs(120));
    let section = root(&world);
    assert!(section.places().any(|(_, radius)| radius < Radius::UNLIMITED));
    assert!(section.least_coverage(section.prefix()) >= 5);
    world.await_repair();
}

/// Stricter than [`World::await_repair`], which lets another stand in for a holder that is full.
#[track_caller]
fn await_every_holder(world: &mut World, chunks: &[Address]) {
    let is_held = |w: &World, chunk| w.holders(chunk).iter().all(|node| w.disk(*node).has(chunk));
    let all_held = |w: &World| chunks.iter().all(|chunk| is_held(w, chunk));
    world.run_until("every holder has its chunks", World::REPAIR_TIME, all_held);
}

#[track_caller]
fn assert_within_capacity(world: &World) {
    for node in world.nodes() {
        let stats = world.node(node).unwrap().custody();
        assert!(
            stats.capacity.is_none_or(|capacity| stats.bytes <= capacity),
            "{node:?}: {stats:?}"
        );
    }
}

#[test]
fn a_late_request_does_not_count_on_those_that_have_shrunk_since() {
    let mut world = one_section(41, 7, 15);
    world.stock(600, LEN);
    let member_requests = world.record(Envelope::is_member_request);
    for node in world.nodes() {
        world.set_capacity(node, world.disk(node).used_bytes() * 100 / 86);
    }
    let (mut first, sitting) = (BTreeMap::new(), elders(&world));
    // Each adult's first request keeps arriving, marked as current too.
    for _ in 0..600 {
        world.run_for(millis(20));
        member_requests.take().into_iter().for_each(|e| _ = first.entry(e.from).or_insert(e));
        replay(&mut world, &Vec::from_iter(first.values().cloned()), &sitting);
    }
    let section = root(&world);
    assert!(section.places().any(|(_, radius)| radius < Radius::UNLIMITED));
    assert!(section.least_coverage(section.prefix()) >= 7);
}

#[test]
fn small_disks_over_the_same_addresses_hold_only_what_they_have_room_for() {
    let mut world = sides(Setup::new(52).one_section(7), [7, 14]);
    let chunks = world.stock(800, LEN);
    // One side gives up the other's addresses, as seven adults there cover them.
    for node in nodes_under(&world, prefix("1")) {
        world.set_capacity(node, world.disk(node).used_bytes() * 100 / 86);
    }
    world.run_for(secs(60));
    for node in nodes_under(&world, prefix("0")).split_off(4) {
        world.set_capacity(node, world.disk(node).used_bytes() / 10);
    }
    world.run_for(secs(120));
    assert_within_capacity(&world);
    await_every_holder(&mut world, &chunks);
}

#[test]
fn nodes_get_below_a_lowered_capacity_in_a_full_section() {
    let mut world = one_section(53, 7, 20);
    let disks = set_disks(&mut world, |_| 200);
    let saved = fill_up(&mut world, &disks);
    let (lowered, limit) = (nearest(&world, &saved[0], 4), disks[0].1 / 4);
    lowered.iter().for_each(|node| world.set_capacity(*node, limit));
    let are_below = |w: &World| lowered.iter().all(|node| w.disk(*node).used_bytes() <= limit);
    world.run_until("they are below their limits", secs(180), are_below);
    await_every_holder(&mut world, &saved);
}

#[test]
fn spares_make_room_while_no_quorum_grants_a_smaller_radius() {
    let mut world = one_section(54, 7, 20);
    world.stock(1000, LEN);
    world.drop_messages(|e| e.kind == Kind::Consensus);
    let node = *adults(&world).iter().max_by_key(|node| world.disk(**node).used_bytes()).unwrap();
    let limit = world.disk(node).used_bytes() * 9 / 10;
    // First only so little that it asks for a smaller radius.
    world.set_capacity(node, world.disk(node).used_bytes() * 10 / 9);
    world.run_for(secs(5));
    world.set_capacity(node, limit);
    world.run_until("it is below its limit", secs(60), |w| w.disk(node).used_bytes() <= limit);
    assert_eq!((radius(&world, node), world.missing_copy()), (Radius::UNLIMITED, None));
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s41_a_section_that_fills_up_keeps_its_radii_and_has_room_to_repair() {
    let mut world = one_section(41, 13, 30);
    let disks = set_disks(&mut world, |_| 200);
    let mut saved = fill_up(&mut world, &disks);
    // Publishers go on wherever they are let.
    let client = world.add_client();
    for _ in 0..600 {
        let chunk = world.new_chunk(LEN);
        saved.extend(world.write(client, chunk.clone()).is_ok().then_some(chunk.0));
    }
    world.run_for(secs(60));
    let full = root(&world);
    world.run_for(secs(600));
    assert_eq!(root(&world).members, full.members);
    assert!(full.least_coverage(full.prefix()) >= 5);

    let sleepers = Vec::from_iter(adults(&world).into_iter().step_by(3));
    fail_in_turn(&mut world, &sleepers, 10);
    world.await_repair();
    assert!(saved.iter().all(|chunk| world.keepers(chunk).len() >= 5));
    assert!(disks.iter().all(|(node, bytes)| world.disk(*node).used_bytes() <= *bytes));
}

#[test]
fn a_newcomer_with_a_small_disk_is_promoted_with_a_radius_that_fits() {
    let mut world = one_section(42, 4, 20);
    world.stock(2000, LEN);
    let (newcomer, limit) = (world.add_node(), 50 * footprint(LEN as u32));
    world.set_capacity(newcomer, limit);
    world.step_until("it is promoted", secs(60), |w| w.is_adult(newcomer));
    let promoted = radius(&world, newcomer);
    assert_eq!(world.missing_copy(), None);
    world.run_for(secs(120));
    assert!(promoted < Radius::UNLIMITED && radius(&world, newcomer) == promoted);
    assert!((limit / 2..=limit).contains(&world.disk(newcomer).used_bytes()));
}

/// The least radius brings it about ten chunks, and it has room for two.
#[test]
fn a_newcomer_that_is_too_small_for_the_least_radius_leaves_no_chunk_short() {
    let mut world = one_section(42, 4, 10);
    let chunks = world.stock(10_000, LEN);
    let newcomer = world.add_node();
    world.set_capacity(newcomer, 2 * footprint(LEN as u32));
    world.run_for(World::REPAIR_TIME);
    let lacks = |it| world.holders(it).contains(&newcomer) && !world.disk(newcomer).has(it);
    assert!(!chunks.iter().any(lacks), "it is a holder of chunks that it has no room for");
    world.set_capacity(newcomer, 100 * footprint(LEN as u32));
    world.run_until("it is promoted once it has room", secs(120), |w| w.is_adult(newcomer));
}

/// Two chunks take 70% of it, and a third does not fit.
#[test]
fn an_adult_with_room_for_only_two_chunks_shrinks_its_radius() {
    for seed in 0..8 {
        let mut world = one_section(seed, 7, 13);
        let (client, small) = (world.add_client(), adults(&world)[0]);
        world.set_capacity(small, footprint(LEN as u32) * 285 / 100);
        for _ in 0..40 {
            let chunk = world.new_chunk(LEN);
            world.write(client, chunk).unwrap();
        }
        world.run_for(World::REPAIR_TIME);
        assert!(radius(&world, small) < Radius::UNLIMITED, "it has not shrunk");
        assert_eq!(world.missing_copy(), None);
    }
}

/// It has filled its disk before it has cut its radius down.
#[test]
fn a_newcomer_with_a_small_disk_makes_room_before_it_is_promoted() {
    for seed in 1..=200 {
        let mut world = one_section(seed, 4, 20);
        world.stock(2000, LEN);
        let newcomer = world.add_node();
        world.set_capacity(newcomer, 50 * footprint(LEN as u32));
        world.step_until("it is promoted", secs(60), |w| w.is_adult(newcomer));
        assert_eq!(world.missing_copy(), None, "it is promoted without a holder's copy");
    }
}

#[test]
fn a_section_does_not_split_while_one_half_needs_the_other_to_cover_its_addresses() {
    let mut world = sides(Setup::new(43).sections(4, 8, 7), [9, 7]);
    world.stock(1000, LEN);
    let small = nodes_under(&world, prefix("1")).split_off(4);
    small.iter().for_each(|node| world.set_capacity(*node, 30 * footprint(LEN as u32)));
    world.run_for(secs(30));
    world.add_node_under(prefix("1"));
    world.run_for(secs(120));
    assert_eq!(root(&world).adults().count(), 17);
    (0..2).for_each(|_| _ = world.add_node_under(prefix("1")));
    world.run_until("the split", secs(120), |w| w.sections().len() == 2);
    world.await_repair();
}

/// Twenty nodes with a thousand chunks. The fourteen that are given back have extra copies too.
fn with_extra_copies(seed: u32) -> (World, Vec<HostId>) {
    let mut world = one_section(seed, 7, 14);
    world.stock(1000, LEN);
    let old = world.nodes();
    world.grow(6);
    world.run_for(secs(60));
    (world, old)
}

fn needed(world: &World, node: HostId) -> u64 {
    world.node(node).unwrap().custody().needed
}

#[track_caller]
fn assert_comes_to_rest(world: &mut World) {
    world.run_for(secs(300));
    let before = world.fetched_chunks();
    world.run_for(secs(120));
    assert_eq!(world.fetched_chunks() - before, 0, "chunks are deleted and fetched in turn");
}

#[test]
fn the_spares_of_one_that_stands_in_are_not_deleted_before_its_extra_copies() {
    let (mut world, old) = with_extra_copies(47);
    let liars = nearest(&world, &Address([0; 32]), 4);
    liars.iter().for_each(|node| world.corrupt(*node, Pretender));
    world.run_for(secs(200));
    old.iter()
        .for_each(|node| world.set_capacity(*node, world.disk(*node).used_bytes() * 100 / 96));
    assert_comes_to_rest(&mut world);
}

/// Proves no copy of these chunks, like a full node that lacks them.
#[derive(Debug)]
struct Lacking(Vec<Address>);

impl Liar for Lacking {
    fn reply(&mut self, _: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        if matches!(request, Request::Custody(custody::Request::Prove { address, .. }) if self.0.contains(address))
        {
            reply.response = custody::Response::Missing.into();
        }
        Some(reply)
    }
}

/// A node that can get no proofs for so many of its farthest chunks, or for all its extra copies.
fn with_unprovable_copies(seed: u32, count: usize) -> (World, HostId) {
    let (mut world, old) = with_extra_copies(seed);
    let extra = |node: &&HostId| world.disk(**node).used_bytes() * 100 / needed(&world, **node);
    let node = *old.iter().max_by_key(extra).unwrap();
    let rank = |chunk: &Address| nearest(&world, chunk, 20).iter().position(|n| *n == node);
    let mut chunks = Vec::from_iter(world.disk(node).files().map(|(chunk, _)| chunk));
    chunks.retain(|chunk| rank(chunk) >= Some(7));
    chunks.sort_by_key(|chunk| Reverse(rank(chunk)));
    chunks.truncate(count);
    let others = world.nodes().into_iter().filter(|other| *other != node);
    others.for_each(|other| world.corrupt(other, Lacking(chunks.clone())));
    (world, node)
}

#[test]
fn copies_that_cannot_be_proved_do_not_keep_nearer_ones_from_being_deleted() {
    let (mut world, node) = with_unprovable_copies(48, 150);
    let limit = world.disk(node).used_bytes() * 95 / 100;
    world.set_capacity(node, limit);
    world.run_until("it is below its limit", secs(60), |w| w.disk(node).used_bytes() <= limit);
}

#[test]
fn spares_are_not_deleted_in_place_of_extra_copies_that_cannot_be_proved() {
    let (mut world, node) = with_unprovable_copies(48, usize::MAX);
    world.set_capacity(node, world.disk(node).used_bytes() * 100 / 96);
    assert_comes_to_rest(&mut world);
}

#[test]
fn four_neighbours_that_invent_chunks_make_no_node_with_room_shrink_or_refuse() {
    let mut world = one_section(49, 13, 20);
    world.stock(200, LEN);
    let node = adults(&world)[0];
    world.set_capacity(node, 10 * world.disk(node).used_bytes());
    let near = |address: &Address| Prefix::of(address, 4).covers(&world.address(node));
    let made_up = (0..1000).map(|n: u32| Address::of_chunk(&n.to_be_bytes())).filter(near);
    let chunks = Vec::from_iter(made_up.map(|address| (address, 1 << 20)));
    let request = Request::from(custody::Request::Offer { chunks });
    let liars = nearest(&world, &world.address(node), 5).split_off(1);
    for _ in 0..20 {
        liars.iter().for_each(|liar| world.inject_call(*liar, node, request.clone()));
        world.run_for(secs(1));
        assert!(needed(&world, node) < 9 * world.disk(node).used_bytes());
        assert_eq!(radius(&world, node), Radius::UNLIMITED);
    }
    assert!(world.node(node).unwrap().custody().wanted > 0, "it has not heard of them");
}

#[test]
fn the_spares_of_one_that_stands_in_do_not_keep_its_radius_from_growing() {
    let mut world = one_section(50, 7, 20);
    world.stock(1000, LEN);
    let node = adults(&world)[0];
    let limit = world.disk(node).used_bytes() / 5;
    world.set_capacity(node, limit);
    let liars = nearest(&world, &world.address(node), 5).split_off(1);
    liars.iter().for_each(|liar| world.corrupt(*liar, Pretender));
    world.run_for(secs(200));
    let small = radius(&world, node);
    world.set_capacity(node, 6 * limit);
    world.run_until("it has grown", secs(120), |w| radius(w, node) > small);
}

/// It must delete before it can fetch, and that is no reason to ask for the radius first.
#[test]
fn a_node_that_is_full_of_extra_copies_fetches_before_it_grows() {
    let mut world = one_section(50, 4, 16);
    let (mut chunks, node) = (world.stock(400, LEN), adults(&world)[0]);
    let (used, no_proofs) = (world.disk(node).used_bytes(), world.drop_messages(is_proof));
    world.set_capacity(node, used / 8);
    world.run_for(secs(60));
    chunks.extend(world.stock(400, LEN));
    let small = radius(&world, node);
    world.set_capacity(node, world.disk(node).used_bytes());
    world.unfilter(no_proofs);
    world.step_until("it has grown", secs(120), |w| radius(w, node) > small);
    let held = chunks.iter().filter(|chunk| world.holders(chunk).contains(&node));
    let lacks = held.filter(|chunk| !world.disk(node).has(chunk)).count();
    assert_eq!(lacks, 0, "it has grown before it has fetched");
}

/// A morning takes several small growths in a minute. But a liar must not fill the history with them.
#[test]
fn a_radius_may_grow_often_but_only_by_so_many_steps() {
    let mut world = one_section(50, 4, 8);
    let node = world.plain_adults(&root(&world))[0];
    let (address, small) = (world.address(node), Radius::UNLIMITED.smaller().smaller());
    let start = root(&world).generation;
    for _ in 0..400 {
        let section = root(&world);
        let member = section.members[&address];
        let intent = Intent::Serve(if member.radius == small { Radius::UNLIMITED } else { small });
        let key = world.secret_key(node);
        let request = MemberRequest::new(world.network(), key, address, member.since, intent);
        let note = Note { tip: section.tip(), body: NoteBody::MemberRequest(request) };
        for elder in elders(&world) {
            world.inject(node, elder, Message::Note(note.clone()));
        }
        world.run_for(secs(2));
    }
    let entries = root(&world).generation - start;
    assert!((320..330).contains(&entries), "{entries} entries");
}

#[test]
fn only_the_farthest_copies_are_deleted_and_only_when_room_is_needed() {
    let (world, old) = with_extra_copies(51);
    let needs = |node: &HostId| needed(&world, *node) * 100 / world.disk(*node).used_bytes();
    let roomiest = old.iter().copied().min_by_key(needs).unwrap();
    assert!(needs(&roomiest) < 85);
    for node in [old[0], roomiest] {
        assert_deletes_the_farthest(with_extra_copies(51).0, node);
    }
}

fn assert_deletes_the_farthest(mut world: World, node: HostId) {
    let used = world.disk(node).used_bytes();
    let ranks = |w: &World| {
        let rank = |(chunk, _)| nearest(w, &chunk, 20).iter().position(|n| *n == node).unwrap();
        let mut ranks = Vec::from_iter(w.disk(node).files().map(rank));
        ranks.sort_unstable();
        ranks
    };
    let before = ranks(&world);
    world.set_capacity(node, used * 100 / 94);
    world.run_for(secs(10));
    assert_eq!(world.disk(node).used_bytes(), used);
    world.set_capacity(node, used);
    world.run_for(secs(10));
    assert!((used * 91 / 100..=used * 92 / 100).contains(&world.disk(node).used_bytes()));
    assert!(before.starts_with(&ranks(&world)));
}

#[test]
fn a_newcomer_with_the_least_radius_is_promoted_after_a_merge() {
    let mut world = sides(Setup::new(37).sections(4, 9, 7), [10, 9]);
    let (section, client) = (world.sections()[1].clone(), world.add_client());
    let newcomer = world.add_node_under(section.prefix());
    world.kill(newcomer);
    // These 60 stand for a section that has a thousand times that. They lie within the least radius of the
    // merged section, and barely fit, so that the newcomer first cuts its radius to less than that.
    let around = Prefix::of(&world.address(newcomer), 10);
    for _ in 0..60 {
        let chunk = std::iter::repeat_with(|| world.new_chunk(16)).find(|c| around.covers(&c.0));
        world.write(client, chunk.unwrap()).unwrap();
    }
    world.run_for(secs(60));
    world.set_capacity(newcomer, 66 * footprint(16));
    let asks = world.record(move |e| e.from == newcomer && e.is_member_request());
    let late = world.drop_messages(move |e| e.from == newcomer && e.is_member_request());
    world.restart(newcomer);
    world.run_until("it asks for its promotion", secs(120), |_| asks.count() > 0);
    let is_too_small = |e: &Envelope| {
        matches!(body(e), Some(NoteBody::MemberRequest(it))
            if matches!(it.intent, Intent::Serve(radius) if radius < Radius::least(Prefix::ROOT)))
    };
    assert!(asks.take().iter().all(is_too_small), "the merged section could grant its radius");

    let leavers = world.plain_adults(&section)[..3].to_vec();
    see_off(&mut world, &leavers);
    world.run_until("a merge", secs(120), |w| w.sections().len() == 1);
    world.unfilter(late);
    world.run_for(secs(3600));
    let asked = asks.take().iter().rev().find_map(|e| match body(e)? {
        NoteBody::MemberRequest(request) => Some(request.intent),
        _ => None,
    });
    let least = Intent::Serve(Radius::least(root(&world).prefix()));
    assert!(
        world.is_adult(newcomer),
        "an hour later it asks for {asked:?}, and the least is {least:?}"
    );
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn four_neighbours_that_invent_chunks_do_not_shrink_a_newcomer_with_room() {
    (49..61).for_each(join_beside_four_inventors);
}

fn join_beside_four_inventors(seed: u32) {
    let mut world = one_section(seed, 13, 20);
    world.stock(200, 16);
    let room = 10 * world.nodes().into_iter().map(|n| world.disk(n).used_bytes()).max().unwrap();
    let node = add_ranked(&mut world, Prefix::ROOT, false);
    world.set_capacity(node, room);
    let address = world.address(node);
    let liars = nearest(&world, &address, 4);
    // The liars must be heard before it has its share.
    world.filter(move |e| match e.from == node && e.is_fetch() {
        true => Fate::Delay(millis(500)),
        false => Fate::Deliver,
    });
    let made_up = (0..1000_u32).map(|n| {
        let mut made_up = Address::of_chunk(&n.to_be_bytes());
        made_up.0[0] = address.0[0];
        (made_up, 1 << 20)
    });
    let request = Request::from(custody::Request::Offer { chunks: made_up.collect() });
    for _ in 0..1200 {
        liars.iter().for_each(|liar| world.inject_call(*liar, node, request.clone()));
        world.run_for(millis(250));
        if world.is_adult(node) {
            let radius = radius(&world, node);
            assert!(radius == Radius::UNLIMITED, "it is promoted with {radius:?}");
        }
    }
    assert!(world.is_adult(node));
}

/// How a liar breaks a run of denials.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Evasion {
    SayBusy,
    Deliver,
    /// It also passes every challenge on the chunks that it denies.
    DeliverAndProve,
}

/// Denies having the chunks that it has offered, but never 32 times in a row.
struct Evader {
    evasion: Evasion,
    withheld: BTreeMap<Address, Chunk>,
    fetches: u32,
}

impl std::fmt::Debug for Evader {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Evader({:?})", self.evasion)
    }
}

impl Evader {
    fn answer(&mut self, request: &Request) -> Option<Response> {
        let proves = self.evasion == Evasion::DeliverAndProve;
        Some(match request {
            Request::Custody(custody::Request::Fetch { address, .. }) => {
                let chunk = self.withheld.get(address)?;
                self.fetches += 1;
                match (self.fetches % 32, self.evasion) {
                    (1.., _) => custody::Response::Missing.into(),
                    (0, Evasion::SayBusy) => Response::Refused(Refusal::Busy),
                    (0, _) => custody::Response::Chunk(Box::new(chunk.clone())).into(),
                }
            }
            Request::Custody(custody::Request::ListShare { prefix, .. })
                if proves && prefix.depth() == Prefix::MAX_DEPTH =>
            {
                let (address, _) = self.withheld.range(prefix.range()).next()?;
                custody::Response::List { chunks: vec![(*address, LEN as u32)], more: false }.into()
            }
            Request::Read { address, range: Some(range) } if proves => {
                let bytes = &self.withheld.get(address)?.bytes[..];
                Response::Slice(Slice::cut(*address, bytes, LEN as u32, &tree(bytes), range).ok()?)
            }
            _ => return None,
        })
    }
}

impl Liar for Evader {
    fn reply(&mut self, _: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        Some(Reply { response: self.answer(request).unwrap_or(reply.response), ..reply })
    }
}

#[test]
fn four_neighbours_that_say_busy_once_in_32_answers_do_not_keep_a_newcomer_waiting() {
    for seed in 49..61 {
        assert!(is_promoted_beside_four_evaders(seed, Evasion::SayBusy), "seed {seed}");
    }
}

/// If a delivery wiped out their denials, they would succeed on one seed in 200, and often if they also prove.
#[test]
fn four_neighbours_that_deliver_once_in_32_answers_do_not_keep_a_newcomer_waiting() {
    let mut runs = vec![(207, Evasion::Deliver)];
    runs.extend((49..61).map(|seed| (seed, Evasion::DeliverAndProve)));
    runs.retain(|(seed, evasion)| !is_promoted_beside_four_evaders(*seed, *evasion));
    assert!(runs.is_empty(), "still a newcomer after five minutes: {runs:?}");
}

/// Like [`join_beside_four_inventors`], with the same limit. But to deliver one now and then, the liars
/// must offer real chunks, which nobody else has.
fn is_promoted_beside_four_evaders(seed: u32, evasion: Evasion) -> bool {
    let mut world = one_section(seed, 13, 20);
    world.stock(200, LEN);
    let room = 10 * world.nodes().into_iter().map(|n| world.disk(n).used_bytes()).max().unwrap();
    let node = add_ranked(&mut world, Prefix::ROOT, false);
    world.set_capacity(node, room);
    let address = world.address(node);
    let liars = nearest(&world, &address, 4);
    world.filter(move |e| match e.from == node && e.is_fetch() {
        true => Fate::Delay(millis(500)),
        false => Fate::Deliver,
    });
    let contents = (0_u128..).map(u128::to_be_bytes);
    let near = contents.filter(|bytes| Address::of_chunk(bytes).0[0] == address.0[0]);
    let withheld =
        BTreeMap::from_iter(near.take(1000).map(|it| world.chunk_of(it.to_vec().into())));
    let chunks = withheld.keys().map(|address| (*address, 1 << 20)).collect();
    let request = Request::from(custody::Request::Offer { chunks });
    for liar in &liars {
        world.corrupt(*liar, Evader { evasion, withheld: withheld.clone(), fetches: 0 });
    }
    let start = world.now();
    while !world.is_adult(node) && world.now() - start < secs(300) {
        liars.iter().for_each(|liar| world.inject_call(*liar, node, request.clone()));
        world.run_for(millis(250));
    }
    assert!(world.is_member(node));
    assert_eq!(radius(&world, node), Radius::UNLIMITED);
    world.is_adult(node)
}

/// A section whose chunks are as long as they may be, so that a disk for a hundred is a small one.
fn with_full_chunks(seed: u32) -> World {
    let mut setup = Setup::new(seed).one_section(7);
    setup.params.chunk_kib = 1;
    let mut world = World::grown(setup, 20);
    world.stock(1000, 1024);
    world
}

/// Has the node's four nearest neighbours offer it made-up chunks, right beside its address, until `is_done`.
fn invent_chunks_until(world: &mut World, node: HostId, is_done: impl Fn(&World) -> bool) {
    let address = world.address(node);
    let liars = nearest(world, &address, 5).into_iter().filter(|liar| *liar != node);
    let liars = Vec::from_iter(liars.take(4));
    world.filter(move |e| match e.from == node && e.is_fetch() {
        true => Fate::Delay(millis(200)),
        false => Fate::Deliver,
    });
    let made_up = (0..2000_u32).map(|n| {
        let mut made_up = Address::of_chunk(&n.to_be_bytes());
        made_up.0[0] = address.0[0];
        (made_up, 1024)
    });
    let request = Request::from(custody::Request::Offer { chunks: made_up.collect() });
    let start = world.now();
    while !is_done(world) {
        assert!(world.now() - start < secs(300), "it is left with {:?}", radius(world, node));
        liars.iter().for_each(|liar| world.inject_call(*liar, node, request.clone()));
        world.run_for(millis(250));
    }
}

#[test]
fn four_neighbours_that_invent_chunks_do_not_leave_a_small_newcomer_empty() {
    for seed in 1..=3 {
        let (mut world, room) = (with_full_chunks(seed), 100 * footprint(1024));
        let node = add_ranked(&mut world, Prefix::ROOT, false);
        world.set_capacity(node, room);
        world.run_until("it is admitted", secs(60), |w| w.is_member(node));
        invent_chunks_until(&mut world, node, |w| w.is_adult(node));
        let (used, radius) = (world.disk(node).used_bytes(), radius(&world, node));
        assert!(used >= room / 2 && radius < Radius::UNLIMITED, "it has {used} in {radius:?}");
    }
}

#[test]
fn four_neighbours_that_invent_chunks_do_not_keep_an_adult_from_growing() {
    for seed in 1..=3 {
        let mut world = with_full_chunks(seed);
        let node = adults(&world)[0];
        world.set_capacity(node, 50 * footprint(1024));
        world.run_for(secs(200));
        assert!(radius(&world, node) < Radius::UNLIMITED);
        world.set_capacity(node, 1800 * footprint(1024));
        invent_chunks_until(&mut world, node, |w| radius(w, node) == Radius::UNLIMITED);
    }
}
