//! Histories that are longer than what nodes keep.

use sectionstore_sim::{Setup, World, secs};

use crate::words::*;

const KEEP: usize = 32;

/// One section whose nodes keep [`KEEP`] entries.
fn forgetful(seed: u32) -> World {
    World::grown(Setup { keep_entries: KEEP as u32, ..Setup::new(seed).one_section(4) }, 10)
}

/// Replaces so many nodes one by one, the oldest first.
fn turn_over(world: &mut World, count: usize) {
    for _ in 0..count {
        let oldest = world.nodes()[0];
        world.grow(1);
        see_off(world, &[oldest]);
    }
}

#[test]
fn nodes_keep_the_latest_entries_and_no_others_although_all_have_been_replaced() {
    let mut world = forgetful(1);
    turn_over(&mut world, 30);
    world.run_for(secs(60));
    let decisions = world.history().decisions();
    assert!(decisions.len() > 3 * KEEP);
    let latest = decisions.iter().rev().take(KEEP).map(|decision| decision.entry.header().hash());
    for disk in world.nodes().into_iter().map(|node| world.disk(node)) {
        assert!(latest.clone().all(|hash| disk.has_entry(&hash)));
        assert!(disk.entries() <= KEEP + KEEP / 8 + 1 && disk.journal.gaps.is_empty());
    }
    assert_works(&mut world);
}

#[test]
fn an_idle_section_makes_few_empty_entries() {
    let mut world = one_section(2, 4, 6);
    let before = root(&world).generation;
    world.run_for(secs(6 * 3600));
    assert!((5..=7).contains(&(root(&world).generation - before)));
}
