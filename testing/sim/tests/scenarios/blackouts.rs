//! The home region goes dark, and returns with every machine restarted.

use std::time::Duration;

use sectionstore_protocol::Address;
use sectionstore_protocol::wire::{Refusal, Request, Response};
use sectionstore_sim::{HostId, Setup, World, secs};

use crate::words::*;

/// Writes resume within this time of the last node's return.
const RESUME_WITHIN: Duration = secs(120);

/// One section of the default size, with 43 elders. All but two of its `zones` are at home.
fn one_large(seed: u32, zones: u16) -> World {
    World::grown(Setup { zones, ..Setup::new(seed).with_defaults() }, 70)
}

/// Stocks the network, and cuts the power at home. Gives its chunks and the dark nodes.
fn black_out(world: &mut World) -> (Vec<Address>, Vec<HostId>) {
    world.name_home_region();
    let chunks = world.stock(100, 1024);
    let reader = world.add_client();
    read_all(world, reader, &chunks[..10]);
    let mut dark = world.nodes();
    dark.retain(|node| !world.is_abroad(*node));
    world.dice.shuffle(&mut dark);
    dark.iter().for_each(|node| world.cut_power(*node));
    let refusals = world.record(move |it| {
        it.to == reader
            && matches!(
                it.message.response(),
                Some(Response::Refused(Refusal::Busy | Refusal::Allowance { .. }))
            )
    });
    let mut reads = Vec::new();
    for chunk in chunks.iter().cycle().take(480) {
        reads.push(world.begin_read(reader, *chunk, None));
        world.run_for(secs(1) / 4);
    }
    world.run_for(secs(480));
    let failed = reads.iter().filter(|read| !world.succeeded(**read)).count();
    assert_eq!((failed, refusals.count()), (0, 0), "reads that failed, and refusals");
    let survivor = world.nodes()[0];
    world.kill(survivor);
    world.restart_unattended(survivor);
    let late_reader = world.add_client();
    read_at_once(world, late_reader, &chunks);
    (chunks, dark)
}

fn read_at_once(world: &mut World, reader: HostId, chunks: &[Address]) {
    for read in Vec::from_iter(chunks.iter().map(|chunk| world.begin_read(reader, *chunk, None))) {
        let outcome = world.finish(read);
        assert!(world.succeeded(read), "{outcome:?}");
    }
}

fn returns(mut world: World, apart: Duration) {
    let (chunks, dark) = black_out(&mut world);
    let client = world.add_client();
    let mut reads = Vec::new();
    for (node, chunk) in dark.into_iter().zip(chunks.iter().cycle()) {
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
    returns(one_large(1, 5), secs(0));
}

#[test]
fn three_fifths_go_dark_and_return_bit_by_bit() {
    returns(one_large(2, 5), secs(10));
}

#[test]
fn four_fifths_go_dark_and_return_at_once() {
    returns(one_large(3, 10), secs(0));
}

#[test]
fn four_fifths_go_dark_and_return_bit_by_bit() {
    returns(one_large(5, 10), secs(30));
}

#[test]
fn many_sections_go_dark_and_return_bit_by_bit() {
    let world = World::grown(Setup { zones: 6, ..Setup::new(4).sections(7, 16, 9) }, 200);
    assert!(world.sections().len() >= 6);
    returns(world, secs(1));
}

#[test]
fn survivors_whose_budget_is_spent_serve_readers_until_the_outage_ends() {
    let mut world = World::grown(Setup { zones: 10, ..Setup::new(6).one_section(7) }, 30);
    world.name_home_region();
    let chunks = world.stock(20, 1024);
    let (abroad, home): (Vec<_>, Vec<_>) =
        world.nodes().iter().partition(|it| world.is_abroad(**it));
    abroad.iter().for_each(|node| world.set_allowance(*node, 300_000_000_000, 240_000_000_000));
    let keeper = world.keepers_abroad(&chunks[0])[0];
    let refuses = |world: &mut World| {
        let reply = world.ask(keeper, Request::Read { address: chunks[0], range: None });
        matches!(reply.unwrap().response, Response::Refused(Refusal::Allowance { .. }))
    };
    assert!(refuses(&mut world));
    home.iter().for_each(|node| world.cut_power(*node));
    // Survivors take about a minute to tell an outage from the loss of a few neighbours.
    world.run_for(secs(120));
    let reader = world.add_client();
    read_at_once(&mut world, reader, &chunks);
    home.iter().for_each(|node| world.restart_unattended(*node));
    world.settle();
    world.run_for(secs(120));
    assert!(refuses(&mut world));
}
