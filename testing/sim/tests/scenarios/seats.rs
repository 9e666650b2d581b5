//! A dead elder loses its seat although other faults keep interrupting its section.

use sectionstore_protocol::PublicKey;
use sectionstore_sim::{Direction, HostId, World, millis, secs};

use crate::words::*;

/// So many of the elders that still have the keys of their seats, in a random order.
fn some_elders(world: &mut World, count: usize) -> Vec<HostId> {
    let mut living = elders(world);
    living.retain(|elder| world.is_elder(*elder));
    world.dice.shuffle(&mut living);
    living.truncate(count);
    living
}

fn restart_elders(world: &mut World, count: usize) {
    some_elders(world, count).into_iter().for_each(|elder| world.restart(elder));
}

/// Gives an elder an empty disk, and returns the key that it has lost.
fn wipe_an_elder(world: &mut World) -> PublicKey {
    let elder = some_elders(world, 1)[0];
    let key = world.key(elder);
    world.restart_empty(elder);
    key
}

fn have_seats(world: &World, keys: &[PublicKey]) -> usize {
    keys.iter().filter(|key| root(world).authority.has(key)).count()
}

/// The first minute of the outside check's `clocks` at seed 303, as it goes if the network has not split.
/// Gives the keys of the three elders that it wipes.
fn storm(world: &mut World) -> [PublicKey; 3] {
    let start = world.now();
    let at = |world: &mut World, ms| world.run_for(start + millis(ms) - world.now());
    let join = |world: &mut World, count| (0..count).for_each(|_| _ = world.add_node());
    at(world, 3300);
    restart_elders(world, 1);
    at(world, 6900);
    let first = wipe_an_elder(world);
    at(world, 10_700);
    let paused = some_elders(world, 2);
    paused.iter().for_each(|elder| world.pause(*elder));
    at(world, 16_700);
    paused.iter().for_each(|elder| world.resume(*elder));
    at(world, 20_200);
    let cut_off = some_elders(world, 6);
    world.partition(&cut_off[..3], Direction::Both);
    at(world, 21_500);
    world.partition(&cut_off[3..], Direction::Both);
    at(world, 28_000);
    join(world, 7);
    at(world, 32_100);
    world.heal();
    restart_elders(world, 1);
    at(world, 35_800);
    join(world, 7);
    at(world, 37_000);
    let killed = some_elders(world, 1)[0];
    world.kill(killed);
    for (ms, count) in [(42_100, 6), (44_600, 5)] {
        at(world, ms);
        let running = some_elders(world, count).into_iter().filter(|elder| *elder != killed);
        running.for_each(|elder| world.restart(elder));
    }
    at(world, 47_500);
    world.restart(killed);
    let second = wipe_an_elder(world);
    at(world, 51_200);
    restart_elders(world, 4);
    at(world, 54_700);
    join(world, 2);
    at(world, 58_300);
    [first, second, wipe_an_elder(world)]
}

/// Open: journal/bug-dead-elder-outlasts-a-storm.md.
#[test]
#[should_panic(expected = "three dead elders sit")]
fn a_section_outlives_three_elders_that_are_wiped_in_a_minute_of_cuts_and_restarts() {
    for seed in 0..20 {
        let mut world = one_section(seed, 7, 36);
        world.run_for(secs(10));
        let wiped = storm(&mut world);
        assert!(have_seats(&world, &wiped) < 3, "three dead elders sit, with seed {seed}");
        world.run_until("all three are replaced", secs(60), |w| have_seats(w, &wiped) == 0);
    }
}
