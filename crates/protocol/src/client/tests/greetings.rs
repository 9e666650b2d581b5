//! Whom a client that stays connected greets in a [`Town`], and how often.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::town::Town;
use crate::PublicKey;

/// Greets every five seconds, with a driver that has connections to all homes but the `lost`.
fn greet_for(town: &mut Town, seconds: u32, lost: &[PublicKey]) {
    let connected = &town.world.client.homes() - &BTreeSet::from_iter(lost.iter().copied());
    for _ in 0..seconds / 5 {
        town.world.client.greet(town.world.now, &connected);
        town.wait(5000);
    }
}

fn pings(town: &mut Town) -> Vec<u32> {
    town.homes.values_mut().map(|home| std::mem::take(&mut home.pings)).collect()
}

#[test]
fn a_home_is_greeted_once_while_its_connection_lasts_and_at_once_when_that_ends() {
    let mut town = Town::new(1);
    greet_for(&mut town, 5, &[]);
    assert!(pings(&mut town).iter().all(|pings| (1..=2).contains(pings)));
    greet_for(&mut town, 900, &[]);
    assert_eq!(pings(&mut town), [0; 100]);
    let (keys, now) = (Vec::from_iter(town.homes.keys().copied()), town.world.now);
    assert!(keys.iter().all(|key| town.world.client.shared.speeds.is_connected(now, key)));

    town.homes.get_mut(&keys[1]).unwrap().is_dark = true;
    greet_for(&mut town, 5, &keys[..2]);
    assert_eq!(pings(&mut town)[..3], [2, 1, 0]);
    let silent = keys.iter().filter(|key| town.world.client.shared.speeds.is_silent(key));
    assert_eq!(Vec::from_iter(silent), [&keys[1]]);
}

#[test]
fn a_home_that_is_dead_or_keeps_closing_its_connection_is_greeted_every_two_minutes() {
    let mut town = Town::new(1);
    let lost = Vec::from_iter(town.homes.keys().copied().take(2));
    town.homes.get_mut(&lost[1]).unwrap().is_dark = true;
    greet_for(&mut town, 300, &lost);
    pings(&mut town);
    greet_for(&mut town, 600, &lost);
    assert_eq!(pings(&mut town)[..3], [10, 5, 0]);

    town.homes.get_mut(&lost[1]).unwrap().is_dark = false;
    greet_for(&mut town, 120, &lost);
    assert!(!town.world.client.shared.speeds.is_silent(&lost[1]));
}

#[test]
fn no_read_asks_a_home_whose_connection_has_ended_before_that_home_answers_again() {
    let mut town = Town::new(1);
    greet_for(&mut town, 10, &[]);
    let lost = Vec::from_iter(town.homes.keys().copied().step_by(2));
    lost.iter().for_each(|key| town.homes.get_mut(key).unwrap().is_dark = true);
    let reads = |town: &Town| lost.iter().map(|key| town.homes[key].reads).sum::<u32>();
    let connected = town.homes.keys().copied().skip(1).step_by(2).collect();
    town.world.client.greet(town.world.now, &connected);
    // These end before the first greeting has failed.
    town.read(&town.chunks_with(100), 10, 50);
    assert_eq!(reads(&town), 0);

    town.homes.values_mut().for_each(|home| home.is_dark = false);
    greet_for(&mut town, 10, &[]);
    town.read(&town.chunks_with(100), 10, 50);
    assert!(reads(&town) > 0);
}

/// Greets while each home has a queue of up to so many ms, and is idle for ten minutes. Gives how many of 40 short
/// reads then go to homes that are over 100 ms away.
fn far_reads(seed: u64, queue: u32, checks_trips: bool) -> u32 {
    let mut town = Town::new(seed);
    let mut queues = BTreeMap::from_iter(town.homes.keys().map(|key| (*key, 0)));
    queues.values_mut().for_each(|ms| *ms = town.rng.u32(..=queue));
    town.homes.iter_mut().for_each(|(key, home)| home.trip += queues[key]);
    greet_for(&mut town, 5, &[]);
    town.homes.iter_mut().for_each(|(key, home)| home.trip -= queues[key]);
    for keep_alives in 0..24 {
        greet_for(&mut town, 25, &[]);
        // QUIC's smoothed round trip forgets an eighth with each.
        let left = |key: &PublicKey| (0..=keep_alives).fold(queues[key], |ms, _| ms * 7 / 8);
        let trip = |key: &_| Duration::from_millis((town.homes[key].trip + left(key)).into());
        town.world.client.check_trips(town.world.now, |key| checks_trips.then(|| trip(key)));
    }
    for chunk in &town.chunks_with(1)[..40] {
        town.world.client.read(town.world.now, *chunk, Some(0..16_384), 16_384);
    }
    town.wait(1);
    town.homes.values().filter(|home| home.trip > 100).map(|home| home.reads).sum()
}

#[test]
fn an_idle_client_finds_the_near_homes_although_its_greetings_have_met_queues() {
    let [calm, unchecked, checked] = [(0, false), (300, false), (300, true)]
        .map(|(queue, checks)| (0..4).map(|seed| far_reads(seed, queue, checks)).sum::<u32>());
    println!("of 160 reads, far homes get {calm}, {unchecked} and {checked}");
    assert!(checked <= calm + 1 && unchecked >= checked + 8);
}
