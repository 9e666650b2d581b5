//! Sections of the sizes that 0.3.0 has by default. `seating` has the same with today's.

use std::collections::BTreeSet;

use sectionstore_protocol::Params;
use sectionstore_sim::liar::Equivocator;
use sectionstore_sim::{Setup, World, secs};

use crate::words::*;

fn setup(seed: u32) -> Setup {
    Setup { params: Params::default(), ..Setup::new(seed) }
}

#[test]
fn six_of_19_elders_may_die_at_once_and_with_seven_nothing_changes_until_one_is_back() {
    let mut world = World::grown(setup(0), 40);
    let sitting = elders(&world);
    assert_eq!(sitting.len(), 19);
    remove(&mut world, &sitting[..6]);
    assert_works(&mut world);

    let (sitting, generation) = (elders(&world), root(&world).generation);
    sitting[..7].iter().for_each(|elder| world.cut_power(*elder));
    world.run_for(secs(60));
    assert_eq!(root(&world).generation, generation);
    world.restart(sitting[0]);
    await_removal(&mut world, &sitting[1..7]);
    assert_eq!(elders(&world).len(), 19);
    assert_works(&mut world);
}

#[test]
fn six_of_19_elders_that_vote_both_ways_are_banned() {
    let mut world = World::grown(setup(1), 30);
    let sitting = elders(&world);
    let misled: BTreeSet<_> = sitting[6..12].iter().map(|elder| world.key(*elder)).collect();
    for liar in &sitting[..6] {
        world.corrupt(*liar, Equivocator { misled: misled.clone() });
    }
    world.add_node();
    await_removal(&mut world, &sitting[..6]);
    assert_eq!(root(&world).banned.len(), 6);
    assert_works(&mut world);
}

#[test]
fn a_network_splits_merges_and_shrinks_to_five_nodes_with_its_chunks() {
    let mut world = sides(setup(2), [45, 45]);
    let seats = |w: &World| Vec::from_iter(w.sections().iter().map(|s| s.authority.seats.len()));
    assert_eq!(seats(&world), [19, 19]);
    let client = world.add_client();
    let chunks = world.save(client, 20);
    let leavers = [nodes_under(&world, prefix("0")), nodes_under(&world, prefix("1"))].concat();
    let mut seen = Vec::new();
    for group in leavers[..85].chunks(3) {
        see_off(&mut world, group);
        world.calm_down();
        seen.push(seats(&world));
    }
    seen.dedup();
    assert_eq!(seen, [&[19, 19][..], &[19], &[16], &[13], &[10], &[7], &[4]]);
    read_all(&mut world, client, &chunks);
    assert_works(&mut world);
}
