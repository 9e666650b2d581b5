//! Every chunk has four copies outside the home region.

use sectionstore_protocol::chunk::footprint;
use sectionstore_protocol::wire::{Request, custody};
use sectionstore_protocol::{Address, Radius};
use sectionstore_sim::{Detail, HostId, Setup, World, chaos, secs};

use crate::words::*;

/// A fifth of its nodes will be abroad.
fn setup(seed: u32) -> Setup {
    Setup { zones: 10, ..Setup::new(seed) }
}

/// The copies of `chunks` that are owed only because their keepers are abroad.
fn far_copies(world: &World, chunks: &[Address]) -> Vec<(Address, HostId)> {
    let of_chunk = |chunk: &Address| {
        let near = world.history().section(chunk).closest(chunk, world.setup.params.copies());
        let mut far = world.keepers_abroad(chunk);
        far.retain(|node| near.iter().all(|(at, _)| *at != world.address(*node)));
        Vec::from_iter(far.into_iter().map(|node| (*chunk, node)))
    };
    chunks.iter().flat_map(of_chunk).collect()
}

#[test]
fn naming_a_home_region_adds_the_copies_abroad_and_changes_nothing_else() {
    let mut world = World::grown(setup(1).one_section(7), 50);
    let chunks = world.stock(300, 64);
    let (before, far) = (root(&world), far_copies(&world, &chunks).len());
    assert!(far > 2 * chunks.len() && world.missing_copy_abroad().is_some());
    world.name_home_region();
    world.await_copies_abroad(secs(30));
    world.run_for(secs(60));
    assert_eq!(world.fetched_chunks(), far as u64);
    let after = root(&world);
    assert_eq!((&after.members, &after.authority), (&before.members, &before.authority));
}

#[test]
fn a_new_chunk_is_offered_to_its_far_keepers() {
    let mut world = World::grown(setup(2).one_section(7), 60);
    world.name_home_region();
    world.run_for(secs(30));
    let client = world.add_client();
    let chunks = world.save(client, 20);
    assert!(far_copies(&world, &chunks).len() > 20);
    world.await_copies_abroad(secs(4));
}

#[test]
fn a_newcomer_abroad_has_its_far_copies_before_it_displaces_their_keepers() {
    let mut setup = setup(3).one_section(7);
    setup.chunk_weight = 10_000;
    let mut world = World::grown(setup, 40);
    world.name_home_region();
    let chunks = world.stock(400, 64);
    let newcomer = world.add_node();
    assert!(world.is_abroad(newcomer));
    world.run_until("it is an adult", secs(180), |w| w.is_adult(newcomer));
    assert!(far_copies(&world, &chunks).iter().filter(|it| it.1 == newcomer).count() > 20);
    assert_eq!(world.missing_copy_abroad(), None);
}

#[test]
fn copies_abroad_are_fetched_before_other_spares() {
    let mut setup = Setup { zones: 4, chunk_weight: 20_000, ..Setup::new(7).one_section(7) };
    setup.params.spares = 6;
    let mut world = World::grown(setup, 24);
    world.name_home_region();
    world.stock(1500, 64);
    let node = world.add_node();
    assert!(world.is_abroad(node));
    let sent = world.record(move |envelope| envelope.from == node);
    world.settle();
    let fetched = sent.take().into_iter().filter_map(|it| match it.message.request()? {
        Request::Custody(custody::Request::Fetch { address, .. }) => Some(*address),
        _ => None,
    });
    let spares = fetched.filter(|chunk| !world.holders(chunk).contains(&node));
    let are_abroad = Vec::from_iter(spares.map(|it| world.keepers_abroad(&it).contains(&node)));
    let count = |spares: &[bool]| spares.iter().filter(|is_abroad| **is_abroad).count();
    let (abroad, all) = (count(&are_abroad), are_abroad.len());
    assert!(abroad > 50 && all > abroad + 50, "{abroad} of {all}");
    // A source that has none of the copies abroad is not left idle.
    let first = count(&are_abroad[..abroad]);
    assert!(first * 10 > abroad * 8, "{first} of the first {abroad} of {all}");
}

#[test]
fn the_next_adult_abroad_takes_over_from_one_that_has_died() {
    let mut world = World::grown(setup(4).one_section(7), 40);
    world.name_home_region();
    let chunks = world.stock(200, 64);
    let (chunk, keeper) = far_copies(&world, &chunks)[0];
    remove(&mut world, &[keeper]);
    world.await_copies_abroad(secs(60));
    assert_eq!(world.keepers(&chunk).into_iter().filter(|it| world.is_abroad(*it)).count(), 4);
}

#[test]
fn copies_abroad_follow_a_split_and_a_merge() {
    let mut world = sides(setup(5), [20, 8]);
    world.name_home_region();
    world.stock(200, 64);
    fill(&mut world, prefix("1"), 20);
    world.settle();
    assert!(world.sections().len() > 1);
    world.await_copies_abroad(secs(60));
    let client = world.add_client();
    world.save(client, 40);
    while world.sections().len() > 1 {
        let node = nodes_under(&world, prefix("1"))[0];
        remove(&mut world, &[node]);
        world.settle();
    }
    world.await_copies_abroad(secs(60));
}

/// Each of the few abroad is among the first four for all of the section's data.
#[test]
fn a_small_disk_abroad_takes_a_smaller_radius_and_blocks_no_write() {
    let mut setup = Setup { zones: 40, ..Setup::new(6).one_section(7) };
    (setup.params.chunk_kib, setup.limits.capacity) = (1, Some(400 * footprint(1024)));
    let mut world = World::grown(setup, 42);
    world.stock(800, 1024);
    world.name_home_region();
    world.run_for(secs(300));
    let abroad = Vec::from_iter(world.nodes().into_iter().filter(|node| world.is_abroad(*node)));
    assert_eq!(abroad.len(), 3);
    for node in abroad {
        assert!(root(&world).members[&world.address(node)].radius < Radius::UNLIMITED);
        let has = world.node(node).unwrap().custody().chunks;
        assert!(has > 250, "it keeps only {has} chunks");
    }
    let client = world.add_client();
    world.save(client, 20);
    world.await_copies_abroad(secs(180));
}

#[test]
fn copies_abroad_are_whole_after_random_faults_and_lies() {
    (0..6).for_each(|seed| drop(chaos::run_with_home_region(seed, Detail::Nothing)));
}

/// Eleven copies take three quarters of the disks, so most copies abroad do not fit.
#[test]
fn naming_a_home_region_in_a_nearly_full_section_costs_no_copy_and_no_write() {
    let mut setup = setup(8).one_section(7);
    (setup.params.chunk_kib, setup.params.spares) = (1, 6);
    let mut world = World::grown(setup, 40);
    let chunks = world.stock(900, 1024);
    world.nodes().into_iter().for_each(|node| world.set_capacity(node, 330 * footprint(1024)));
    world.run_for(secs(300));
    world.name_home_region();
    world.run_for(secs(300));
    let progress = |world: &World| (root(world).generation, world.fetched_chunks());
    let before = progress(&world);
    world.run_for(secs(120));
    assert_eq!(progress(&world), before, "the section does not come to rest");
    assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 11));
    let client = world.add_client();
    world.save(client, 40);
}
