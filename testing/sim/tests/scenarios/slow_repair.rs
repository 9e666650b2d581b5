//! Repair after so many neighbours have gone that the uplinks of the few who are left are full.

use std::collections::BTreeMap;
use std::time::Duration;

use sectionstore_protocol::wire::{Priority, Refusal, Response, custody};
use sectionstore_protocol::{Address, Params, Prefix};
use sectionstore_sim::{Bandwidth, Envelope, HostId, Kind, Setup, Storm, World, secs};

use crate::words::*;

/// Kills the `lost`, and gives the time until each chunk is on five holders. That may be over the promised
/// time, but must be within the `worst` that is known.
fn time_to_repair(world: &mut World, lost: &[HostId], worst: Duration) -> Duration {
    let start = world.now();
    lost.iter().for_each(|node| world.kill(*node));
    while world.missing_copy().is_some() {
        assert!(world.now() - start < worst, "repair takes over {worst:?}");
        world.run_for(secs(2));
    }
    world.now() - start
}

fn lose_neighbours(setup: Setup, count: usize, nodes: usize, worst: Duration) -> Duration {
    let (spares, chunks_each) = (Params::default().spares, 3000);
    let storm = Storm { nodes, chunks_each, elders: 19, spares, kills: 0, together: 0, reads: 0 };
    let (mut world, chunks) = storm.world_of(setup);
    let lost = nearest(&world, &chunks[0], count);
    assert!(lost.iter().filter(|node| world.is_elder(**node)).count() <= 6, "no quorum is left");
    time_to_repair(&mut world, &lost, worst)
}

/// A drop of 5% can take six neighbours.
#[test]
fn repair_is_in_time_after_six_neighbours_have_gone_at_once() {
    lose_neighbours(Setup::new(26), 6, 24, World::REPAIR_TIME);
}

/// Open: journal/bugs/large-drops.md. The few that are left must send gigabytes over home links.
#[test]
#[should_panic(expected = "repair is late")]
fn repair_is_in_time_after_eight_neighbours_have_gone_at_once() {
    for seed in 26..32 {
        let took = lose_neighbours(Setup::new(seed), 8, 48, secs(420));
        assert!(took <= World::REPAIR_TIME, "repair is late: {took:?}");
    }
}

/// A section with the default spares and chunks of 16 KiB, in which every uplink carries 10 KB/s.
fn on_slow_uplinks(seed: u32, elders: u8, chunks: usize) -> (World, Vec<Address>) {
    let mut setup = Setup::new(seed).one_section(elders);
    (setup.params.spares, setup.params.chunk_kib) = (Params::default().spares, 16);
    setup.limits.upload = Some(10_000);
    let mut world = World::grown(setup, 32);
    let chunks = world.stock(chunks, 16 << 10);
    world.run_for(secs(30));
    for node in world.nodes() {
        world.set_bandwidth(node, Bandwidth { up: 10_000, ..Bandwidth::HOME });
    }
    (world, chunks)
}

/// Those who wanted spares were once refused some 25,000 times in this minute.
#[test]
fn a_busy_source_is_asked_for_spares_less_and_less_often() {
    let (mut world, chunks) = on_slow_uplinks(26, 4, 1000);
    nearest(&world, &chunks[0], 7).into_iter().for_each(|node| world.kill(node));
    world.run_for(secs(30));
    let busy = Response::Refused(Refusal::Busy);
    let refusals =
        world.record(move |e| e.priority == Priority::Spare && e.message.response() == Some(&busy));
    world.run_for(secs(60));
    assert!((1..5000).contains(&refusals.count()), "{} spares are refused", refusals.count());
}

/// The sources also send lists and maps, and if they are elders, reports and votes.
#[test]
fn repair_is_in_time_on_slow_uplinks_that_would_carry_it_in_two_minutes() {
    let mut late = BTreeMap::new();
    for seed in 0..16 {
        let (mut world, chunks) = on_slow_uplinks(seed, 19, 1200);
        let lost = nearest(&world, &chunks[0], 7);
        let mut sent = BTreeMap::<HostId, usize>::new();
        for chunk in &chunks {
            let mut sources = world.keepers(chunk);
            sources.retain(|node| !lost.contains(node));
            if sources.len() < 5 {
                let idlest = sources.into_iter().min_by_key(|node| sent.get(node).copied());
                *sent.entry(idlest.expect("four are left")).or_default() += 1;
            }
        }
        if sent.values().all(|copies| copies * (16 << 10) <= 120 * 10_000) {
            let took = time_to_repair(&mut world, &lost, secs(240));
            late.extend((took > World::REPAIR_TIME).then_some((seed, took)));
        }
    }
    assert!(late.is_empty(), "repair is late: {late:?}");
}

/// Each spare changed what the source had, so that every comparison with it led to a list.
#[test]
fn a_source_that_is_busy_with_holders_copies_fetches_its_own_spares_afterwards() {
    let (mut world, chunks) = on_slow_uplinks(26, 4, 100);
    let near = nearest(&world, &chunks[0], 12);
    let lost = *near.iter().find(|node| !world.is_elder(**node)).unwrap();
    // The source becomes a keeper of a spare.
    let (asker, source) = (near[10], near[11]);
    let address = *chunks.iter().find(|chunk| world.disk(source).has(chunk)).unwrap();
    remove(&mut world, &[lost]);
    let spares = world.record(move |e| e.from == source && e.is_fetch());
    let mut keep_busy = |seconds| {
        for _ in 0..seconds / 4 {
            let need = custody::Need::Urgent { copies: 4 };
            world.inject_call(asker, source, custody::Request::Fetch { address, need }.into());
            world.run_for(secs(4));
        }
    };
    keep_busy(160);
    assert_eq!(spares.count(), 0, "a busy source asks for spares");
    keep_busy(40);
    assert!(spares.count() > 0, "an asker's word puts the spares off for ever");
}

fn is_complaint(envelope: &Envelope) -> bool {
    matches!(envelope.message.custody(), Some(custody::Request::Complain { .. }))
}

/// A holder that cannot fetch misses a write. Gives the complaints and the elders' fetches of the next 15 s.
fn miss_a_write(world: &mut World) -> [Vec<Priority>; 2] {
    let (client, chunk) = (world.add_client(), chunk_under(world, Prefix::ROOT));
    let (address, holders) = (chunk.0, world.holders(&chunk.0));
    let late = holders[0];
    world.drop_messages(move |e| {
        e.from == late && e.is_fetch() || e.from == client && e.to == late && e.kind == Kind::Write
    });
    let complaints = world.record(is_complaint);
    let fetches = world.record(move |e| e.from != late && e.fetches(&address));
    world.write(client, chunk).unwrap();
    world.run_for(secs(15));
    [complaints, fetches].map(|calls| calls.take().iter().map(|e| e.priority).collect())
}

fn without_spares(upload: Option<u64>) -> World {
    let mut setup = Setup::new(1).one_section(7);
    (setup.params.spares, setup.limits.upload) = (0, upload);
    World::grown(setup, 16)
}

/// They took most of what slow sources had for holders, and so made more holders late.
#[test]
fn the_elders_inquiries_do_not_get_ahead_of_holders_copies() {
    let [complaints, fetches] = miss_a_write(&mut without_spares(None));
    assert!(!complaints.is_empty() && !fetches.is_empty(), "there is no inquiry");
    assert!(fetches.iter().all(|it| *it == Priority::Spare), "{fetches:?}");
}

#[test]
fn a_holder_that_is_late_just_after_a_drop_draws_no_inquiry() {
    let mut world = without_spares(None);
    let lost = adults(&world)[..5].to_vec();
    remove(&mut world, &lost);
    assert_eq!(miss_a_write(&mut world), [[], []]);
}

#[test]
fn a_holder_under_a_low_limit_has_time_to_fetch_a_new_chunk_before_the_elders_hear_of_it() {
    let mut world = without_spares(Some(10_000));
    assert_eq!(miss_a_write(&mut world), [[], []]);
    let complaints = world.record(is_complaint);
    world.run_until("a holder complains", secs(70), |_| complaints.count() > 0);
}

/// All who hear its name compare with it and challenge it, which leaves it no link to fetch with.
#[test]
fn a_holder_under_a_low_limit_has_longer_before_it_is_named_for_lacking_a_chunk() {
    let mut world = without_spares(Some(10_000));
    world.drop_messages(|e| is_complaint(e) || e.is_fetch());
    let names = world.record(|e| match e.message.custody() {
        Some(custody::Request::Compare { suspicions, .. }) => !suspicions.is_empty(),
        _ => false,
    });
    let start = world.now();
    miss_a_write(&mut world);
    // Each then compares with all its neighbours at once.
    for node in world.nodes() {
        world.kill(node);
        world.restart(node);
    }
    world.run_until("it is named", secs(180), |_| names.count() > 0);
    assert!(world.now() - start > secs(120), "{:?}", world.now() - start);
}

/// Thirty adults on uplinks of 30 KB/s, and seven of them whose loss leaves one half of the section to four.
fn with_a_thin_half() -> (World, Vec<HostId>) {
    let draw = |seed: u32| {
        let mut setup = Setup::new(seed).one_section(13);
        (setup.params.spares, setup.params.chunk_kib) = (Params::default().spares, 16);
        setup.limits.upload = Some(30_000);
        let world = World::grown(setup, 30);
        let (low, high): (Vec<_>, Vec<_>) =
            world.nodes().into_iter().partition(|node| world.address(*node).bit(0));
        let mut lost = [low, high].into_iter().find(|half| half.len() == 11)?;
        lost.sort_by_key(|node| world.is_elder(*node));
        lost.truncate(7);
        (!world.is_elder(lost[2])).then_some((world, lost))
    };
    let (mut world, lost) = (0..).find_map(draw).unwrap();
    world.stock(1200, 16 << 10);
    world.run_for(secs(30));
    for node in world.nodes() {
        world.set_bandwidth(node, Bandwidth { up: 30_000, ..Bandwidth::HOME });
    }
    (world, lost)
}

/// Open: journal/bugs/crowds.md. The simulator has no packets, and nobody reads here. So the links are cut to
/// what those left of 30 KB/s on real processes, which would carry the copies in 140 s.
#[test]
#[should_panic(expected = "repair is late")]
fn repair_is_in_time_in_a_half_that_is_left_to_four_while_a_crowd_joins() {
    let (mut world, lost) = with_a_thin_half();
    (0..50).for_each(|_| _ = world.add_node());
    world.run_for(secs(25));
    for node in world.nodes() {
        world.set_bandwidth(node, Bandwidth { up: 18_000, ..Bandwidth::HOME });
    }
    let took = time_to_repair(&mut world, &lost, secs(420));
    assert!(took <= World::REPAIR_TIME, "repair is late: {took:?}");
}
