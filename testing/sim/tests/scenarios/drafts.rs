//! A draft has a signature of each elder, so a proposer's copies for all grow with the square of the seats.

use sectionstore_sim::{Bandwidth, secs};

use crate::words::*;

/// Three plain adults and one of 43 elders die, once every uplink carries so many bytes a second.
fn lose_four(up: u64) {
    let mut world = one_section(0, 43, 70);
    world.run_for(secs(10));
    for node in world.nodes() {
        world.set_bandwidth(node, Bandwidth { up, ..Bandwidth::HOME });
    }
    let dead = [&adults(&world)[..3], &elders(&world)[..1]].concat();
    dead.iter().for_each(|node| world.kill(*node));
    let took = world.run_until("they are replaced", secs(180), |world| {
        dead.iter().all(|node| !world.is_member(*node) && !world.is_elder(*node))
    });
    println!("at {up} bytes a second they are replaced after {took:?}");
    assert_eq!((elders(&world).len(), root(&world).members.len()), (43, 66));
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn forty_three_elders_replace_their_dead_on_uplinks_of_10_kb() {
    lose_four(10_000);
}

#[test]
fn forty_three_elders_replace_their_dead_on_uplinks_of_30_kb() {
    lose_four(30_000);
}
