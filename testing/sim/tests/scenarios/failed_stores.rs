//! Stores that fail although the disk has room: for one file, or for all.

use sectionstore_protocol::disk::DiskOp;
use sectionstore_protocol::wire::{Refusal, Request, Response, custody};
use sectionstore_protocol::{Address, Prefix};
use sectionstore_sim::{HostId, World, secs};

use crate::words::*;

/// A section with spares, one of its plain adults, and the chunks that this has.
fn stocked(seed: u32, chunks: usize) -> (World, HostId, Vec<Address>) {
    let mut world = one_section(seed, 4, 13);
    world.stock(chunks, 64);
    world.run_for(secs(30));
    let node = adults(&world)[0];
    let had = world.disk(node).files().map(|(chunk, _)| chunk).collect();
    (world, node, had)
}

/// Blocks the node's file of each of the `chunks`, and has the node find that out.
fn block(world: &mut World, node: HostId, chunks: &[Address]) {
    for &address in chunks {
        world.block_file(node, address);
        world.ask(node, Request::Read { address, range: None }).unwrap();
    }
}

#[test]
fn a_file_that_cannot_be_replaced_costs_no_other_copy() {
    for seed in 0..3 {
        let (mut world, node, had) = stocked(seed, 200);
        let own = world.address(node);
        let bad = *had.iter().min_by_key(|chunk| chunk.distance(&own)).unwrap();
        block(&mut world, node, &[bad]);
        world.run_for(secs(150));
        let kept = had.iter().filter(|chunk| world.disk(node).has(chunk)).count();
        assert_eq!((kept, world.node(node).unwrap().custody().deleted), (had.len() - 1, 0));
        assert!(world.is_adult(node));
    }
}

#[test]
fn files_that_cannot_be_replaced_hold_up_no_other_chunk() {
    for seed in 0..3 {
        let (mut world, node, had) = stocked(seed, 300);
        let (bad, others) = had.split_at(16);
        block(&mut world, node, bad);
        world.kill(node);
        others.iter().for_each(|chunk| world.delete_file(node, *chunk));
        world.restart(node);
        let has_all = |w: &World| others.iter().all(|chunk| w.disk(node).has(chunk));
        world.run_until("it has all the others again", secs(120), has_all);
        assert!(world.is_adult(node));
    }
}

#[test]
fn a_holder_whose_disk_takes_no_file_gives_its_place_up_and_keeps_its_copies() {
    for seed in 0..3 {
        let (mut world, node, had) = stocked(seed, 100);
        let (gone, left) = had.split_at(had.len() / 2);
        world.kill(node);
        gone.iter().for_each(|chunk| world.delete_file(node, *chunk));
        world.fail_stores(node, true);
        world.restart(node);
        world.await_repair();
        assert!(world.is_member(node) && !world.is_adult(node));
        assert!(left.iter().all(|chunk| world.disk(node).has(chunk)));

        world.fail_stores(node, false);
        world.run_until("it is an adult again", secs(600), |w| w.is_adult(node));
    }
}

#[test]
fn a_disk_that_fails_stores_for_some_seconds_costs_no_place() {
    let (mut world, node, had) = stocked(0, 100);
    world.kill(node);
    had.iter().for_each(|chunk| world.delete_file(node, *chunk));
    world.fail_stores(node, true);
    world.restart(node);
    world.run_for(secs(25));
    world.fail_stores(node, false);
    world.step_until("it has all again", secs(150), |w| {
        assert!(w.is_adult(node));
        had.iter().all(|chunk| w.disk(node).has(chunk))
    });
}

#[test]
fn a_receipt_or_a_proof_for_a_file_that_was_there_waits_for_its_sync() {
    let (mut world, node, had) = stocked(0, 30);
    let address = *had.iter().find(|chunk| world.holders(chunk).contains(&node)).unwrap();
    let nonce = sectionstore_protocol::Hash([0; 32]);
    let receipt = Request::Write { address, nonce, chunk: None };
    let proof = custody::Request::Prove { address, range: 0..1 }.into();
    let (client, sync) =
        (world.add_client(), |op: &_| matches!(op, DiskOp::GetDurable(it) if *it == address));
    for request in [receipt, proof] {
        world.inject_call(client, node, request);
        world.step_until("it syncs the file", secs(1), |w| w.is_writing(node, sync));
        world.run_for(secs(1));
    }
}

#[test]
fn a_copy_that_cannot_be_synced_gets_no_receipt_and_is_still_a_source() {
    let mut world = one_section(0, 4, 13);
    let (client, (address, chunk)) = (world.add_client(), world.new_chunk(64));
    world.write(client, (address, chunk.clone())).unwrap();
    world.run_for(secs(30));
    let (node, nonce) = (world.holders(&address)[0], sectionstore_protocol::Hash([0; 32]));
    world.fail_stores(node, true);
    let proof = custody::Request::Prove { address, range: 0..1 }.into();
    for request in [proof, Request::Write { address, nonce, chunk: Some(chunk) }] {
        let response = world.ask(node, request).unwrap().response;
        assert_eq!(response, Response::Refused(Refusal::DiskFailed));
    }
    for other in world.keepers(&address).into_iter().filter(|other| *other != node) {
        world.damage(other, address);
        world.ask(other, Request::Read { address, range: None }).unwrap();
    }
    assert_returns(&mut world, address);
}

#[test]
fn rotten_files_are_replaced_soon_after_a_disk_that_has_long_failed_works_again() {
    let (mut world, node, had) = stocked(0, 40);
    world.fail_stores(node, true);
    for &address in &had {
        world.damage(node, address);
        world.ask(node, Request::Read { address, range: None }).unwrap();
    }
    world.run_until("it has stepped down", secs(120), |w| !w.is_adult(node));
    world.run_for(secs(120));
    world.fail_stores(node, false);
    world.run_until("it has all again", secs(330), |w| had.iter().all(|it| w.disk(node).has(it)));
}

/// Open: journal/bugs/node-stays-above-a-small-capacity.md.
#[test]
#[should_panic(expected = "it stays above its capacity")]
fn an_adult_gets_below_a_capacity_that_is_too_small_for_the_least_radius() {
    const CAPACITY: u64 = 16_384;
    let (mut world, ..) = stocked(0, 8000);
    let near = |node: &HostId| {
        let own = Prefix::of(&world.address(*node), 10);
        world.disk(*node).files().filter(|(chunk, _)| own.covers(chunk)).count()
    };
    let node = world.nodes().into_iter().max_by_key(near).unwrap();
    world.set_capacity(node, CAPACITY);
    world.run_for(secs(600));
    let used = world.disk(node).used_bytes();
    assert!(used <= 8 * CAPACITY, "it keeps far more than the least radius takes: {used}");
    assert!(used <= CAPACITY, "it stays above its capacity");
}
