//! A dead elder loses its seat although other faults keep interrupting its section.

use std::time::Duration;

use sectionstore_protocol::PublicKey;
use sectionstore_protocol::history::State;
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

#[test]
fn a_section_outlives_three_elders_that_are_wiped_in_a_minute_of_cuts_and_restarts() {
    for seed in 0..20 {
        let mut world = one_section(seed, 7, 36);
        world.run_for(secs(10));
        let wiped = storm(&mut world);
        assert!(have_seats(&world, &wiped) < 3, "three dead elders sit, with seed {seed}");
        world.run_until("all three are replaced", secs(60), |w| have_seats(w, &wiped) == 0);
    }
}

/// Two others are cut off for five seconds in every nine, which leaves no quorum.
#[test]
fn a_dead_elder_is_unseated_although_the_quorum_comes_and_goes() {
    for seed in 0..8 {
        let mut world = one_section(seed, 7, 17);
        let sitting = elders(&world);
        world.kill(sitting[0]);
        for _ in 0..4 {
            world.run_for(secs(4));
            world.partition(&sitting[1..3], Direction::Both);
            world.run_for(secs(5));
            world.heal();
        }
        assert!(!world.is_elder(sitting[0]), "it still sits, with seed {seed}");
    }
}

/// What was counted before the cut is kept, and must not get anyone removed that comes back with the quorum.
#[test]
fn nobody_is_removed_when_a_cut_heals_that_had_left_no_quorum() {
    for (seed, sides) in (0..12).zip([2, 3, 7].into_iter().cycle()) {
        let mut world = one_section(seed, 7, 21);
        let (start, nodes) = (world.now(), [elders(&world), adults(&world)].concat());
        for cut_for in [3, 6, 12, 60] {
            for side in 1..sides {
                let side = Vec::from_iter(nodes.iter().copied().skip(side).step_by(sides));
                world.partition(&side, Direction::Both);
            }
            world.run_for(secs(cut_for));
            world.heal();
            world.run_for(secs(20));
        }
        assert!(entries(&world, start, is_removal).is_empty(), "seed {seed}");
    }
}

/// An outage spreads from four adults to three elders, and ends in the opposite order.
#[test]
fn adults_that_return_three_seconds_after_the_quorum_are_not_removed() {
    for seed in 0..10 {
        return_after_the_quorum(seed, |world| adults(world)[..4].to_vec(), secs(7));
    }
}

fn return_after_the_quorum(seed: u32, late: fn(&World) -> Vec<HostId>, head_start: Duration) {
    let mut world = one_section(seed, 7, 17);
    let (start, sitting, late) = (world.now(), elders(&world), late(&world));
    world.partition(&late, Direction::Both);
    world.run_for(head_start);
    world.partition(&sitting[1..4], Direction::Both);
    world.run_for(secs(10));
    world.heal();
    world.partition(&late, Direction::Both);
    world.run_for(secs(3));
    world.heal();
    world.run_for(secs(25));
    assert!(entries(&world, start, is_removal).is_empty(), "one is removed, with seed {seed}");
}

/// The quorum comes back to find a dead elder, and that the next in rank has died too.
#[test]
fn a_dead_successor_does_not_hold_up_the_handover_once_a_lost_quorum_is_back() {
    let mut world = one_section(303, 7, 17);
    let (sitting, mut after) = (elders(&world), State::clone(&root(&world)));
    after.members.remove(&world.address(sitting[2]));
    let seats = after.preferred(&world.setup.params, after.prefix());
    let mut preferred = seats.iter().map(|seat| world.node_at(&seat.address));
    let successor = preferred.find(|node| !sitting.contains(node)).unwrap();
    world.partition(&sitting[..2], Direction::Both);
    world.kill(sitting[2]);
    world.run_for(secs(10));
    world.kill(successor);
    world.run_for(secs(60));
    world.heal();
    // 12 s for the elder and 8 s for its successor, by docs/known-issues.md and journal/ready.md.
    let sat = await_removal(&mut world, &sitting[2..3]);
    assert!(sat <= secs(20), "it sat for {sat:?}");
}

#[test]
fn a_dead_elder_is_unseated_although_the_others_keep_restarting() {
    unseat_a_dead_elder_beside_restarts_of(2);
}

fn unseat_a_dead_elder_beside_restarts_of(others: usize) {
    let mut world = one_section(0, 7, 17);
    let sitting = elders(&world);
    world.kill(sitting[0]);
    for _ in 0..15 {
        world.run_for(secs(4));
        sitting[1..=others].iter().for_each(|elder| world.restart(*elder));
    }
    assert!(!world.is_elder(sitting[0]), "it still sits");
}

/// Open: journal/bugs/dead-elder-outlasts-a-storm.md.
#[test]
#[should_panic(expected = "they are removed and replaced")]
fn a_section_outlives_three_of_its_seven_elders_that_die_two_seconds_apart() {
    let mut world = one_section(0, 7, 17);
    let dead = some_elders(&mut world, 3);
    for &elder in &dead {
        world.kill(elder);
        world.run_for(secs(2));
    }
    await_removal(&mut world, &dead);
}

/// Open: journal/bugs/dead-elder-outlasts-a-storm.md.
#[test]
#[should_panic(expected = "it still sits")]
fn a_dead_elder_is_unseated_although_half_of_the_others_keep_restarting() {
    unseat_a_dead_elder_beside_restarts_of(3);
}

/// Open: journal/bugs/dead-elder-outlasts-a-storm.md. An outage spreads from one elder to three more.
#[test]
#[should_panic(expected = "one is removed")]
fn an_elder_that_returns_three_seconds_after_the_quorum_is_not_removed() {
    for seed in 0..10 {
        return_after_the_quorum(seed, |world| elders(world)[..1].to_vec(), secs(4));
    }
}
