//! Repair while much of a section is silent.

use sectionstore_protocol::wire::Priority;
use sectionstore_protocol::{Address, Params};
use sectionstore_sim::{HostId, Kind, Setup, World, secs};

use crate::words::*;

/// A section with the default spares, of which three elders in seven go dark, and so the quorum.
/// With them go so many other adults, the nearest to the first chunk if they are `together`.
fn darken(nodes: usize, others: usize, together: bool) -> (World, Vec<Address>, Vec<HostId>) {
    let mut setup = Setup::new(55).one_section(7);
    setup.params.spares = Params::default().spares;
    let mut world = World::grown(setup, nodes);
    let chunks = world.stock(300, 64);
    world.run_for(secs(60));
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
