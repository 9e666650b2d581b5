//! Whom a client that stays connected greets in a [`Town`], and how often.

use std::collections::BTreeSet;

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
