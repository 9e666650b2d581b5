//! Reading whole chunks from all of their copies, over home links.

use std::time::Duration;

use sectionstore_protocol::client::{OpOutcome, ReadError};
use sectionstore_protocol::wire::Priority;
use sectionstore_protocol::{Address, Prefix};
use sectionstore_sim::liar::{Corrupter, Trickler};
use sectionstore_sim::{Bandwidth, Conditions, HostId, Kind, Setup, World, millis, secs};

const MIB: usize = 1 << 20;
/// What one home link needs for a chunk, with the round trip.
const FROM_ONE: Duration = millis(480);

/// A chunk on its seven copies, and a client that knows the map.
fn stocked(setup: Setup) -> (World, HostId, Address) {
    let mut world = World::grown(setup.one_section(4), 16);
    let chunk = world.stock(1, MIB)[0];
    let client = world.add_client();
    world.locate(client, chunk).expect("the network is calm");
    (world, client, chunk)
}

/// How long a read takes, how many calls it makes, and how many bytes are sent for it.
fn cost(world: &mut World, client: HostId, chunk: Address) -> (Duration, u64, usize) {
    let (traffic, calls) = (world.traffic(), world.sent_by(client).of(Kind::Read).messages);
    let began = world.now();
    assert_eq!(world.read(client, chunk).map(|bytes| bytes.len()), Ok(MIB));
    let calls = world.sent_by(client).of(Kind::Read).messages - calls;
    (world.now() - began, calls, world.traffic().since(&traffic).of(Kind::Read).bytes as usize)
}

#[test]
fn all_copies_share_a_read_and_nothing_is_sent_twice() {
    let (mut world, client, chunk) = stocked(Setup::new(1));
    for _ in 0..10 {
        let (took, _, sent) = cost(&mut world, client, chunk);
        assert!(took < FROM_ONE / 3 && sent < MIB * 102 / 100, "{took:?}, {sent} bytes");
    }
}

#[test]
fn copies_that_are_all_slow_are_not_asked_twice() {
    let (mut world, client, chunk) = stocked(Setup::new(2));
    for node in world.nodes() {
        world.set_bandwidth(node, Bandwidth { up: 100_000, ..Bandwidth::HOME });
    }
    for _ in 0..3 {
        let (took, _, sent) = cost(&mut world, client, chunk);
        assert!(took < secs(3) && sent < MIB * 115 / 100, "{took:?}, {sent} bytes");
    }
}

#[test]
fn slow_copies_come_to_be_given_less() {
    let (mut world, client, chunk) = stocked(Setup::new(3));
    for node in &world.holders(&chunk)[..2] {
        world.set_bandwidth(*node, Bandwidth { up: Bandwidth::HOME.up / 4, ..Bandwidth::HOME });
    }
    let costs = Vec::from_iter((0..20).map(|_| cost(&mut world, client, chunk)));
    let settled = |(took, _, sent): &(_, _, _)| *took < millis(220) && *sent < MIB * 102 / 100;
    assert!(costs[10..].iter().all(settled), "{costs:?}");
}

#[test]
fn stripes_pass_by_copies_that_lie_trickle_freeze_or_are_damaged() {
    let (mut world, client, chunk) = stocked(Setup::new(4));
    (0..3).for_each(|_| _ = cost(&mut world, client, chunk));
    let holders = world.holders(&chunk);
    world.corrupt(holders[0], Corrupter);
    world.corrupt(holders[1], Trickler(secs(10)));
    world.pause(holders[2]);
    world.damage(holders[3], chunk);
    for _ in 0..5 {
        let (took, ..) = cost(&mut world, client, chunk);
        assert!(took < 2 * FROM_ONE, "{took:?}");
    }
}

#[test]
fn a_frozen_copy_costs_less_than_a_second_read_however_often_it_is_tried() {
    let (mut world, client, chunk) = stocked(Setup::new(9));
    let calm = (0..5).map(|_| cost(&mut world, client, chunk).0).max().expect("there are five");
    world.pause(world.holders(&chunk)[0]);
    let costs = Vec::from_iter((0..20).map(|_| cost(&mut world, client, chunk).0));
    assert!(costs.iter().all(|took| *took < 2 * calm), "{calm:?}, and then {costs:?}");
}

#[test]
fn a_copy_that_has_fallen_silent_holds_up_one_read_and_is_used_again_when_it_is_back() {
    let (mut world, client, chunk) = stocked(Setup::new(11));
    let burst = |world: &mut World| {
        let began = world.now();
        let reads = Vec::from_iter((0..2).map(|_| world.begin_read(client, chunk, None)));
        reads.into_iter().for_each(|read| _ = world.finish(read));
        world.now() - began
    };
    let calm = (0..5).map(|_| burst(&mut world)).last().expect("there are five");
    let holder = world.holders(&chunk)[0];
    world.pause(holder);
    burst(&mut world);
    let costs = Vec::from_iter((0..5).map(|_| burst(&mut world)));
    assert!(costs.iter().all(|took| *took < calm * 5 / 4), "{calm:?}, and then {costs:?}");
    world.resume(holder);
    world.run_for(secs(60));
    let before = world.sent_by(holder).of(Kind::Read).bytes;
    (0..5).for_each(|_| _ = burst(&mut world));
    assert!(world.sent_by(holder).of(Kind::Read).bytes - before > MIB as u64);
}

#[test]
fn spares_that_wait_for_their_copies_do_not_draw_the_stripes() {
    let (mut world, client, chunk) = stocked(Setup::new(10));
    let (holders, mut spares) = (world.holders(&chunk), world.keepers(&chunk));
    spares.retain(|node| !holders.contains(node));
    assert_eq!(spares.len(), 2);
    spares.iter().for_each(|spare| world.damage(*spare, chunk));
    world.drop_messages(|envelope| envelope.priority == Priority::Spare);
    cost(&mut world, client, chunk);
    let drawn = world.record(move |e| e.kind == Kind::Read && spares.contains(&e.to));
    // The holders are busy with these, so the spares look like the better choice.
    let before = world.sent_by(client).of(Kind::Read).messages;
    let reads = Vec::from_iter((0..3).map(|_| world.begin_read(client, chunk, None)));
    reads.into_iter().for_each(|read| _ = world.finish(read));
    let calls = world.sent_by(client).of(Kind::Read).messages - before;
    assert!(calls <= 3 * 48, "{calls}");
    // An even share of 32 stripes is four, or five once the other spare has dropped out.
    assert!(drawn.count() <= 3 * 2 * 5, "{}", drawn.count());
}

#[test]
fn the_last_copy_serves_a_read_alone() {
    let (mut world, client, chunk) = stocked(Setup::new(5));
    world.keepers(&chunk)[1..].iter().for_each(|node| world.kill(*node));
    cost(&mut world, client, chunk);
}

#[test]
fn a_chunk_is_found_when_every_copy_in_an_old_map_is_gone() {
    let (mut world, client, chunk) = stocked(Setup::new(6));
    for node in world.keepers(&chunk) {
        world.kill(node);
        world.settle();
    }
    cost(&mut world, client, chunk);
}

#[test]
fn a_wrong_length_changes_no_answer() {
    let (mut world, client, _) = stocked(Setup::new(7));
    let (absent, _) = world.new_chunk(MIB);
    for len in [0, 1, 65_536, 200_001] {
        let chunk = world.stock(1, len)[0];
        for expected in [32_769, 65_536, 131_072, 200_001, u32::MAX] {
            for range in [None, Some(7..150_000), Some(190_000..u32::MAX)] {
                // The world checks the bytes.
                let read = world.begin_read_expecting(client, chunk, range, expected);
                assert!(matches!(world.finish(read), OpOutcome::Read(Ok(_))));
            }
        }
    }
    assert_eq!(world.read(client, absent), Err(ReadError::Unavailable));
}

#[test]
fn fast_links_get_one_call_for_a_chunk() {
    let conditions = Conditions { delay: millis(1), jitter: millis(1), ..Conditions::HOME };
    let setup = Setup { conditions, bandwidth: Bandwidth::UNLIMITED, ..Setup::new(8) };
    let (mut world, client, chunk) = stocked(setup);
    let calls = Vec::from_iter((0..5).map(|_| cost(&mut world, client, chunk).1));
    assert_eq!(calls[2..], [1, 1, 1], "{calls:?}");
}

#[test]
fn a_made_up_chunk_costs_at_most_20_calls_although_it_is_striped() {
    for spares in [3, 4, 6] {
        let mut setup = Setup::new(12).one_section(4);
        setup.params.spares = spares;
        let mut world = World::grown(setup, 60);
        let client = world.add_client();
        for _ in 0..100 {
            let (absent, _) = world.new_chunk(1);
            world.locate(client, absent).expect("the network is calm");
            let before = world.client(client).stats().messages;
            let read = world.begin_read_expecting(client, absent, None, MIB as u32);
            assert!(matches!(world.finish(read), OpOutcome::Read(Err(ReadError::Unavailable))));
            let calls = world.client(client).stats().messages - before;
            assert!(calls <= 20, "{calls} calls");
        }
    }
}

#[test]
fn extra_copies_become_sources_and_each_source_gets_one_call() {
    let (mut world, client, chunk) = stocked(Setup::new(13));
    let alone = (0..5).map(|_| cost(&mut world, client, chunk)).last().expect("there are five");
    (0..3).for_each(|_| _ = world.add_node_under(Prefix::of(&chunk, 10)));
    world.calm_down();
    let mut read = || {
        world.run_for(secs(6));
        cost(&mut world, client, chunk)
    };
    let helped = (0..12).map(|_| read()).last().expect("there are twelve");
    assert!(alone.1 <= 8 && helped.1 == 10 && helped.0 < alone.0, "{alone:?}, then {helped:?}");
}

#[test]
fn stripes_reach_the_keepers_abroad_when_home_goes_dark() {
    let setup = Setup { zones: 10, params: Default::default(), ..Setup::new(14) };
    let mut world = World::grown(setup, 40);
    world.name_home_region();
    let (chunks, client) = (world.stock(4, MIB), world.add_client());
    chunks.iter().cycle().take(8).for_each(|chunk| _ = cost(&mut world, client, *chunk));
    // Repair would soon bring the chunks nearer.
    world.drop_messages(|envelope| envelope.message.custody().is_some());
    let home = Vec::from_iter(world.nodes().into_iter().filter(|node| !world.is_abroad(*node)));
    home.into_iter().for_each(|node| world.cut_power(node));
    let mut slowest = |pause| {
        world.run_for(pause);
        chunks.iter().map(|chunk| cost(&mut world, client, *chunk).0).max().expect("there are four")
    };
    let (first, later) = (slowest(secs(0)), slowest(secs(20)));
    assert!(first < secs(2) && later < FROM_ONE / 2, "{first:?}, and later {later:?}");
}
