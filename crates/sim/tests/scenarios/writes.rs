//! How long writes wait when holders fail.

use std::time::Duration;

use sectionstore_sim::{millis, secs};

use crate::words::{elders, one_section, root};

/// Freezes so many elders of 16 nodes under 50 writes a second. Gives the time until they were
/// removed, and when each write began and how long it took.
fn write_while_frozen(seed: u32, frozen: usize) -> (Duration, Vec<(Duration, Duration)>) {
    let mut world = one_section(seed, 13, 16);
    let client = world.add_client();
    world.save(client, 1);
    elders(&world)[..frozen].iter().for_each(|elder| world.pause(*elder));
    let (start, mut removed, mut writes) = (world.now(), Duration::ZERO, Vec::new());
    while world.now() - start < secs(15) {
        let chunk = world.new_chunk(100);
        writes.push((world.now() - start, world.begin_write(client, chunk)));
        world.run_for(millis(20));
        if root(&world).adults().count() > 16 - frozen {
            removed = world.now() - start;
        }
    }
    assert_eq!(root(&world).adults().count(), 16 - frozen);
    let times = writes.into_iter().map(|(began, write)| {
        world.finish(write);
        assert!(world.succeeded(write));
        (began, world.latency(write).unwrap())
    });
    (removed, times.collect())
}

#[test]
fn one_frozen_holder_and_elder_hardly_slows_writes() {
    let p99 = |frozen| {
        let mut times =
            Vec::from_iter(write_while_frozen(1, frozen).1.iter().map(|(_, took)| *took));
        times.sort_unstable();
        times[times.len() * 99 / 100]
    };
    assert!(p99(1) <= 2 * p99(0));
}

#[test]
fn writes_that_lack_two_holders_end_soon_after_their_removal() {
    let (removed, writes) = write_while_frozen(2, 2);
    let stalled = writes.iter().filter(|(_, took)| *took > secs(1));
    let last = stalled.map(|(began, took)| *began + *took).max().expect("some lack two holders");
    assert!(last < removed + millis(1200), "removed after {removed:?}, last write after {last:?}");
}
