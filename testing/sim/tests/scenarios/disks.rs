//! Disks that fail reads, and the room that chunks take on them.

use sectionstore_protocol::wire::{Request, Response};
use sectionstore_protocol::{Address, Hash};
use sectionstore_sim::{HostId, Setup, World, secs};

use crate::words::*;

fn set_aside(world: &World, node: HostId) -> usize {
    world.disk(node).set_aside().count()
}

#[test]
fn s42_a_copy_on_a_bad_sector_is_mended_without_a_reader() {
    let mut world = one_section(42, 4, 10);
    let chunk = world.stock(100, 64)[0];
    let holder = world.holders(&chunk)[0];
    world.fail_reads(holder, chunk, u32::MAX);
    world.await_repair();
    assert_eq!((world.fetched_chunks(), set_aside(&world, holder)), (1, 0));
    world.run_for(secs(1));
    let stats = world.node(holder).unwrap().custody();
    assert_eq!((stats.damaged, stats.set_aside), (1, 0));
    assert_eq!(stats.bytes, world.disk(holder).used_bytes());
}

#[test]
fn s42_a_new_write_mends_copies_that_all_lie_on_bad_sectors() {
    let mut world = one_section(42, 4, 10);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let address = chunk.0;
    world.write(client, chunk.clone()).unwrap();
    world.run_for(secs(5));
    let keepers = world.keepers(&address);
    keepers.iter().for_each(|node| world.fail_reads(*node, address, u32::MAX));
    // As a publisher that asks before it sends would do.
    for node in world.holders(&address) {
        let offer = Request::Write { address, nonce: Hash([0; 32]), chunk: None };
        let response = world.ask(node, offer).unwrap().response;
        assert!(matches!(response, Response::Lacks { .. }), "{response:?}");
    }
    world.write(client, chunk).unwrap();
    world.await_repair();
    world.read(client, address).unwrap();
}

/// A chunk whose only copy has just failed a read, and will fail `more`; and the node that has it.
fn last_copy_fails(more: u32) -> (World, Address, HostId) {
    let mut world = one_section(42, 4, 10);
    let address = world.stock(1, 64)[0];
    let keepers = world.keepers(&address);
    keepers[1..].iter().for_each(|node| world.damage(*node, address));
    world.fail_reads(keepers[0], address, 1 + more);
    for node in &keepers {
        world.ask(*node, Request::Read { address, range: None }).unwrap();
    }
    (world, address, keepers[0])
}

#[test]
fn s42_a_last_copy_outlasts_an_error_that_passes() {
    for restarts in [false, true] {
        let (mut world, chunk, node) = last_copy_fails(4);
        world.run_for(secs(2));
        assert_eq!((world.keepers(&chunk), set_aside(&world, node)), (vec![], 1));
        if restarts {
            world.restart(node);
        }
        world.run_until("it reads well again", secs(60), |w| w.disk(node).has(&chunk));
        world.await_repair();
        let client = world.add_client();
        world.read(client, chunk).unwrap();
        assert!(world.holders(&chunk).iter().all(|holder| set_aside(&world, *holder) == 0));
    }
}

#[test]
fn s42_a_copy_that_stays_unreadable_is_kept_and_seldom_tried() {
    let (mut world, chunk, node) = last_copy_fails(20);
    world.run_for(secs(3600));
    assert_eq!((world.keepers(&chunk), set_aside(&world, node)), (vec![], 1));
}

#[test]
fn tiny_chunks_count_against_the_capacity_with_the_blocks_that_they_fill() {
    let mut setup = Setup::new(9).one_section(4);
    setup.limits.capacity = Some(20 * 4096);
    let mut world = World::grown(setup, 7);
    let client = world.add_client();
    for _ in 0..40 {
        let chunk = world.new_chunk(40);
        world.write(client, chunk).ok();
    }
    for node in world.nodes() {
        assert!((10..20).contains(&world.disk(node).files().count()));
    }
}

/// As `s42_a_last_copy_outlasts_an_error_that_passes`, but something else has filled the disk.
#[test]
fn a_last_copy_on_a_full_disk_outlasts_one_failed_read() {
    let mut world = one_section(42, 4, 10);
    let address = world.stock(1, 64)[0];
    let keepers = world.keepers(&address);
    keepers[1..].iter().for_each(|node| world.damage(*node, address));
    world.fill_disk(keepers[0], Some(0));
    world.fail_reads(keepers[0], address, 1);
    for node in &keepers {
        world.ask(*node, Request::Read { address, range: None }).unwrap();
    }
    world.run_for(secs(3600));
    let client = world.add_client();
    assert!(world.read(client, address).is_ok(), "its bytes are sound, and nobody gets them");
}

/// Readers need no stamp. But nothing may count on this copy, as repair could not pass it on.
#[test]
fn damaged_stamp() {
    let mut world = one_section(42, 4, 10);
    let (client, (address, chunk)) = (world.add_client(), world.new_chunk(40_000));
    world.write(client, (address, chunk.clone())).unwrap();
    world.run_for(secs(5));
    let keepers = world.keepers(&address);
    keepers[1..].iter().for_each(|node| world.damage(*node, address));
    world.damage_stamp(keepers[0], address);
    for node in &keepers {
        world.ask(*node, Request::Read { address, range: None }).unwrap();
    }
    for _ in 0..2 {
        assert_readable(&mut world, address);
        let part = world.begin_read(client, address, Some(20_000..21_000));
        world.finish(part);
        assert!(world.succeeded(part));
        let receipt = Request::Write { address, nonce: Hash([0; 32]), chunk: None };
        let response = world.ask(keepers[0], receipt).unwrap().response;
        assert!(matches!(response, Response::Lacks { .. }), "{response:?}");
        world.restart(keepers[0]);
    }
    world.write(client, (address, chunk)).unwrap();
    assert_returns(&mut world, address);
}
