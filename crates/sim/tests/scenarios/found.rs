//! What the sweep has found, built by hand: a seed repeats a failure only on the code that had it.

use sectionstore_protocol::custody;
use sectionstore_protocol::wire::Request;
use sectionstore_sim::{Fate, Kind};

use crate::words::*;

#[test]
fn a_run_of_lost_fetches_does_not_use_up_the_time_to_repair() {
    let mut world = one_section(1, 4, 10);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let unlucky = world.holders(&chunk.0)[0];
    let mut losses = 0..7;
    world.filter(move |e| {
        let fetches =
            matches!(e.message.request(), Some(Request::Custody(custody::Request::Fetch { .. })));
        let misses_write = e.to == unlucky && e.kind == Kind::Write;
        let lost = misses_write || e.from == unlucky && fetches && losses.next().is_some();
        if lost { Fate::Drop } else { Fate::Deliver }
    });
    let write = world.begin_write(client, chunk);
    world.finish(write);
    assert!(world.succeeded(write));
    assert!(world.await_repair().as_secs() > 30);
}

#[test]
fn a_backup_of_a_full_disk_does_not_fill_it_again() {
    let mut world = one_section(1, 4, 5);
    let (client, node) = (world.add_client(), adults(&world)[0]);
    world.fill_disk(node, Some(0));
    let backup = world.disk(node).clone();
    world.fill_disk(node, None);
    world.restart_from(node, backup);
    let chunk = world.save(client, 1)[0];
    world.settle();
    assert!(world.disk(node).has(&chunk));
}
