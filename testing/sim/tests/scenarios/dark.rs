//! Repair while much of a section is silent.

use sectionstore_protocol::wire::Priority;
use sectionstore_protocol::{Address, Params};
use sectionstore_sim::{Direction, HostId, Kind, Setup, World, secs};

use crate::words::*;

/// A section with seven elders and the default spares.
fn stocked(nodes: usize) -> (World, Vec<Address>) {
    let mut setup = Setup::new(55).one_section(7);
    setup.params.spares = Params::default().spares;
    let mut world = World::grown(setup, nodes);
    let chunks = world.stock(300, 64);
    world.run_for(secs(60));
    (world, chunks)
}

/// A [`stocked`] section, of which three elders in seven go dark, and so the quorum.
/// With them go so many other adults, the nearest to the first chunk if they are `together`.
fn darken(nodes: usize, others: usize, together: bool) -> (World, Vec<Address>, Vec<HostId>) {
    let (mut world, chunks) = stocked(nodes);
    let mut dark = adults(&world);
    world.dice.shuffle(&mut dark);
    if together {
        dark.sort_by_key(|node| world.address(*node).distance(&chunks[0]));
    }
    dark.truncate(others);
    dark.extend(&elders(&world)[..3]);
    dark.iter().for_each(|node| world.cut_power(*node));
    (world, chunks, dark)
}

/// How many copies the chunks lack, if each should have so many.
fn lacking(world: &World, chunks: &[Address], copies: usize) -> u64 {
    chunks.iter().map(|chunk| copies.saturating_sub(world.keepers(chunk).len()) as u64).sum()
}

#[test]
fn with_over_half_of_a_section_dark_repair_stops_at_five_copies() {
    let (mut world, chunks, dark) = darken(60, 30, false);
    let (to_five, to_eleven) = (lacking(&world, &chunks, 5), lacking(&world, &chunks, 11));
    // Real spares take hours, so none to speak of comes in the time that it takes to find the dead.
    let slow = world.drop_messages(|e| e.is_fetch() && e.priority == Priority::Spare);
    world.run_for(secs(120));
    world.unfilter(slow);
    assert!(to_five > 50 && to_eleven > 5 * to_five, "{to_five} and {to_eleven}");
    assert!(world.await_repair() < secs(60));
    world.run_for(secs(1200));
    assert_eq!(world.fetched_chunks(), to_five);

    dark.into_iter().for_each(|node| world.restart(node));
    world.settle();
    let lost = adults(&world)[0];
    remove(&mut world, &[lost]);
    world.run_until("spares are fetched again", secs(300), |w| lacking(w, &chunks, 11) == 0);
}

/// The nodes beside them see over a third of their neighbours go.
#[test]
fn a_dark_neighbourhood_is_no_outage() {
    let (mut world, chunks, _) = darken(60, 9, true);
    world.run_until("all copies are back", secs(300), |w| lacking(w, &chunks, 11) == 0);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn an_outage_ends_after_a_day() {
    let (mut world, chunks, _) = darken(14, 3, false);
    let slow = world.drop_messages(|e| e.is_fetch() && e.priority == Priority::Spare);
    world.run_for(secs(120));
    world.unfilter(slow);
    world.run_for(secs(23 * 3600));
    assert!(lacking(&world, &chunks, 8) > 100);
    world.run_for(secs(3600 + 300));
    assert_eq!(lacking(&world, &chunks, 8), 0);
}

#[test]
fn the_dark_are_probed_less_and_less_often() {
    let (mut world, _, dark) = darken(60, 30, false);
    world.run_for(secs(600));
    let probes = world.record(move |e| e.kind == Kind::Ping && dark.contains(&e.to));
    world.run_for(secs(600));
    let mut pairs = std::collections::BTreeMap::<_, u32>::new();
    probes.take().iter().for_each(|e| *pairs.entry((e.from, e.to)).or_default() += 1);
    // The failure detector watches a few members, at a pace of its own.
    let mut counts = Vec::from_iter(pairs.into_values());
    counts.sort_unstable();
    assert!((1..=6).contains(&counts[counts.len() / 4]), "{counts:?}");
}

/// How many nodes find an outage, at each of so many `looks` that are ten seconds apart.
fn alarms(world: &mut World, looks: usize) -> Vec<usize> {
    let look = |_| {
        world.run_for(secs(10));
        world.nodes().into_iter().filter(|node| world.is_in_outage(*node)).count()
    };
    (0..looks).map(look).collect()
}

/// They answer the elders, and so are not removed.
#[test]
fn neighbours_that_feign_silence_make_no_lasting_outage() {
    let (mut world, chunks) = stocked(60);
    let mut honest = adults(&world);
    honest.sort_by_key(|node| world.address(*node).distance(&chunks[0]));
    let liars = Vec::from_iter(honest.drain(..14));
    let (mute, shunned) = (liars.clone(), honest.clone());
    world.drop_messages(move |e| mute.contains(&e.from) && shunned.contains(&e.to));
    let mut seen = Vec::new();
    for _ in 0..80 {
        world.run_for(secs(10));
        seen.push(honest.iter().filter(|node| world.is_in_outage(**node)).count());
    }
    assert!(liars.iter().all(|liar| world.is_adult(*liar)), "the scenario needs this");
    assert!(seen[24..].iter().all(|nodes| *nodes == 0), "{seen:?}");
}

#[test]
fn an_outage_ends_soon_after_a_nodes_own_cut() {
    let (mut world, _) = stocked(30);
    world.partition(&adults(&world)[..1], Direction::Both);
    assert_eq!(alarms(&mut world, 60)[6..], [1; 54]);
    world.heal();
    assert_eq!(alarms(&mut world, 9)[3..], [0; 6]);
}

#[test]
fn spares_are_refilled_once_the_sleepers_of_a_night_have_been_removed() {
    let (mut world, chunks) = stocked(50);
    let mut sleepers = adults(&world);
    world.dice.shuffle(&mut sleepers);
    remove(&mut world, &sleepers[..18]);
    assert_eq!(alarms(&mut world, 6), [0; 6]);
    world.run_until("all copies are back", secs(120), |w| lacking(w, &chunks, 11) == 0);
}

#[test]
fn every_survivor_finds_an_outage_of_just_over_a_third_and_keeps_to_it() {
    let (mut world, _, _) = darken(50, 15, false);
    let seen = alarms(&mut world, 90);
    assert!(seen[30..].iter().all(|nodes| *nodes == 32), "{seen:?}");
}

#[test]
fn an_outage_ends_when_under_a_third_stay_dark() {
    let (mut world, _, dark) = darken(50, 25, false);
    world.run_for(secs(600));
    dark[..20].iter().for_each(|node| world.restart(*node));
    let seen = alarms(&mut world, 24);
    assert!(seen[18..].iter().all(|nodes| *nodes == 0), "{seen:?}");
}
