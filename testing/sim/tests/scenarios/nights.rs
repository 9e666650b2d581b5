//! Volunteers that switch their machines off at night.

use sectionstore_protocol::wire::custody;
use sectionstore_sim::{Envelope, HostId, World, secs};

use crate::words::*;

/// The `sleepers` go off, a few at a time so that elders can be replaced, and all come back in the
/// morning. Gives the chunks that were fetched in those 24 hours.
fn night(world: &mut World, sleepers: &mut [HostId]) -> u64 {
    let fetches = world.record(|e| e.is_copy() && e.message.request().is_some());
    world.dice.shuffle(sleepers);
    sleepers.chunks(4).for_each(|group| remove(world, group));
    world.await_repair();
    world.run_for(secs(600));
    sleepers.iter().for_each(|node| world.restart(*node));
    world.run_until("all are adults", secs(60), |w| sleepers.iter().all(|n| w.is_adult(*n)));
    world.run_for(secs(600));
    world.await_repair();
    let chunks_in = |call: &Envelope| match call.message.custody() {
        Some(custody::Request::FetchSpares { more, .. }) => 1 + more.len() as u64,
        _ => 1,
    };
    fetches.take().iter().map(chunks_in).sum()
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s39_from_the_second_night_next_to_nothing_is_fetched() {
    let mut world = one_section(39, 13, 40);
    let chunks = world.stock(1000, 64);
    let mut sleepers = Vec::from_iter(world.nodes().into_iter().step_by(2));
    let fetched = [(); 4].map(|()| night(&mut world, &mut sleepers));
    println!("fetched each day: {fetched:?}");
    assert!(fetched[0] > 3000 && fetched[1..].iter().all(|later| later * 10 < fetched[0]));
    let client = world.add_client();
    read_all(&mut world, client, &chunks);
}
