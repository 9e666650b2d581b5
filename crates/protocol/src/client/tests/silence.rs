//! Reads in a [`Town`] where silence misleads: homes answer pings and no reads, or the fault is the client's own.

use super::town::{MIB, Town};
use crate::Address;
use crate::client::speeds::Rank;

const GAP: u32 = 500;
const NEVER: u32 = u32::MAX;

fn warm_town(seed: u64) -> Town {
    let mut town = Town::new(seed);
    town.world.client.greet(town.world.now, &Default::default());
    town.wait(3000);
    town.read(&town.chunks_with(1), 30, GAP / 4);
    town
}

fn calls(town: &Town) -> u64 {
    town.world.client.stats().messages
}

/// In the last two towns the honest keeper has 2 Mbit/s, and has lately lacked other chunks.
#[test]
fn one_honest_keeper_is_enough_among_keepers_that_answer_pings_and_withhold_reads() {
    let mut times = Vec::new();
    for withholds in [(0, NEVER), (0, 10), (50, NEVER), (99, NEVER), (99, 10)] {
        for (seed, honest, misses) in [(1, 3, 0), (3, 10, 0), (4, 10, 3), (5, 9, 3)] {
            let mut town = warm_town(seed);
            let chunk = town.chunks_with(1)[0];
            let mut keepers = town.keepers(&chunk);
            let (honest, speeds) = (keepers.remove(honest), &mut town.world.client.shared.speeds);
            (0..misses).for_each(|_| speeds.note_copy(honest, Rank::Spare, false));
            for key in keepers {
                town.homes.get_mut(&key).unwrap().withholds = Some(withholds);
            }
            let reads = [(); 4].map(|()| town.read(&[chunk], 1, GAP)[0]);
            println!("{withholds:?} in town {seed}: {reads:?} ms");
            times.extend(reads);
        }
    }
    assert!(times.iter().all(|time| *time < 20_000), "{times:?}");
}

#[test]
fn reads_are_fast_as_soon_as_a_client_is_back_from_a_stall_or_from_being_cut_off() {
    for (time, is_cut_off) in [(3000, false), (3000, true), (20_000, true)] {
        let mut town = warm_town(3);
        let (chunks, mut reads) = (town.chunks_with(1), Vec::new());
        town.homes.values_mut().for_each(|home| home.is_dark = is_cut_off);
        town.stall(if is_cut_off { 0 } else { time });
        for chunk in chunks.iter().take(time as usize / 250) {
            reads.push(town.world.client.read(town.world.now, *chunk, None, MIB));
            town.wait(250);
        }
        reads.into_iter().for_each(|read| town.world.client.cancel(read));
        town.homes.values_mut().for_each(|home| home.is_dark = false);
        let times = town.read(&chunks, 40, GAP);
        assert!(times.iter().all(|time| *time < 1000), "after {time} ms: {times:?}");
    }
}

#[test]
fn a_client_knows_its_own_queue_from_slow_homes() {
    let mut town = warm_town(1);
    town.homes.values_mut().step_by(5).for_each(|home| home.trip += 300);
    town.read(&town.chunks_with(1), 60, 50);
    assert!(town.worst_delay.as_millis() < 30, "{:?}", town.worst_delay);

    // It takes in ten records a second, and twenty are asked for.
    let mut town = warm_town(1);
    town.capacity = Some(20 * MIB / 1000);
    town.read(&town.chunks_with(1), 40, 50);
    assert!(town.worst_delay.as_millis() > 1000, "{:?}", town.worst_delay);
}

/// A far home must not be taken for silent, or it is probed, and gives its place to another.
#[test]
fn a_made_up_link_costs_at_most_twenty_calls_among_mixed_homes() {
    let mut costs = Vec::new();
    for mut town in (0..3).flat_map(|seed| [Town::new(seed), warm_town(seed)]) {
        for (number, len) in (0..30).zip([MIB, 0, MIB / 4].into_iter().cycle()) {
            let before = calls(&town);
            town.world.client.read(town.world.now, Address::of_chunk(&[number]), None, len);
            town.wait(6000);
            costs.push(calls(&town) - before);
        }
    }
    assert!(costs.iter().all(|cost| *cost <= 20), "a made-up link has cost more: {costs:?}");
}
