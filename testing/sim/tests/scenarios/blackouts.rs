//! The home region goes dark, and returns with every machine restarted.

use std::time::Duration;

use sectionstore_protocol::{Address, Params};
use sectionstore_sim::{HostId, Setup, World, secs};

use crate::words::*;

/// Writes resume within this time of the last node's return.
const RESUME_WITHIN: Duration = secs(120);

/// A network with the default sizes, of whose `zones` all but two are dark. Gives its chunks and the dark nodes.
fn dark(seed: u32, zones: u16) -> (World, Vec<Address>, Vec<HostId>) {
    let mut world =
        World::grown(Setup { zones, params: Params::default(), ..Setup::new(seed) }, 60);
    world.name_home_region();
    let chunks = world.stock(100, 1024);
    let reader = world.add_client();
    read_all(&mut world, reader, &chunks[..10]);
    let mut dark = world.nodes();
    dark.retain(|node| !world.is_abroad(*node));
    world.dice.shuffle(&mut dark);
    dark.iter().for_each(|node| world.cut_power(*node));
    read_at_once(&mut world, reader, &chunks);
    world.run_for(secs(600));
    let late_reader = world.add_client();
    read_at_once(&mut world, late_reader, &chunks);
    (world, chunks, dark)
}

fn read_at_once(world: &mut World, reader: HostId, chunks: &[Address]) {
    for read in Vec::from_iter(chunks.iter().map(|chunk| world.begin_read(reader, *chunk, None))) {
        let outcome = world.finish(read);
        assert!(world.succeeded(read), "{outcome:?}");
    }
}

fn returns(seed: u32, zones: u16, apart: Duration) {
    let (mut world, chunks, dark) = dark(seed, zones);
    let client = world.add_client();
    let mut reads = Vec::new();
    for (node, chunk) in dark.into_iter().zip(&chunks) {
        world.restart_unattended(node);
        reads.push(world.begin_read(client, *chunk, None));
        world.run_for(apart);
    }
    let back = world.now();
    for _ in 0..8 {
        let chunk = world.new_chunk(1024);
        while world.write(client, chunk.clone()).is_err() && world.now() - back < RESUME_WITHIN {}
    }
    let took = world.now() - back;
    println!("writes have resumed after {took:?}");
    assert!(took < RESUME_WITHIN, "writes have not resumed: {:?}", world.unrest());
    while !world.is_repaired_since(back) {
        world.run_for(secs(1));
    }
    world.settle();
    read_at_once(&mut world, client, &chunks);
    assert!(reads.iter().all(|read| world.succeeded(*read)));
    world.await_copies_abroad(secs(180));
}

#[test]
fn three_fifths_go_dark_and_return_at_once() {
    returns(1, 5, secs(0));
}

#[test]
fn three_fifths_go_dark_and_return_bit_by_bit() {
    returns(2, 5, secs(10));
}

#[test]
fn four_fifths_go_dark_and_return_at_once() {
    returns(3, 10, secs(0));
}

#[test]
fn four_fifths_go_dark_and_return_bit_by_bit() {
    returns(4, 10, secs(3));
    returns(5, 10, secs(30));
}
