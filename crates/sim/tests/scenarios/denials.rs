//! When the holders change, and when a reader is told that a chunk does not exist.

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::client::ReadError;
use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::history::{Change, State};
use sectionstore_protocol::wire::{Request, Response};
use sectionstore_protocol::{Address, Prefix};
use sectionstore_sim::{Envelope, FilterId, HostId, Kind, Setup, World, secs};

use crate::words::*;

fn denies(world: &mut World, node: HostId, address: Address) -> bool {
    let reply = world.ask(node, Request::Read { address, range: None }).unwrap();
    reply.response == Response::Absent { denies: true }
}

/// Saves `chunk` on the old holders after `waves` of newcomers have fetched their shares, and then
/// has each wave promoted at once. None of them gets through to an old node's chunks, for a while.
fn overtake(world: &mut World, old: &[HostId], waves: &[Vec<HostId>], chunk: (Address, Chunk)) {
    let (client, address) = (world.add_client(), chunk.0);
    let petitions = waves
        .iter()
        .cloned()
        .map(|wave| world.drop_messages(move |e| wave.contains(&e.from) && e.is_petition()));
    let petitions: Vec<_> = petitions.collect();
    world.run_for(secs(4));
    let seniors = old.to_vec();
    let cut = world.drop_messages(move |e| {
        e.kind == Kind::Custody && seniors.contains(&e.from) != seniors.contains(&e.to)
    });
    world.write(client, chunk).unwrap();
    for (wave, held_back) in waves.iter().zip(petitions) {
        world.unfilter(held_back);
        world.run_until("a wave is promoted", secs(30), |w| wave.iter().all(|n| w.is_adult(*n)));
    }
    assert!(world.holders(&address).iter().all(|holder| !world.disk(*holder).has(&address)));
    for _ in 0..5 {
        for node in waves.concat() {
            assert!(!denies(world, node, address), "{node:?} denies a saved chunk");
        }
        assert_ne!(world.read(client, address), Err(ReadError::NotFound));
        world.run_for(secs(2));
    }
    world.unfilter(cut);
    world.settle();
    world.read(client, address).unwrap();
}

/// Seven nodes that share exactly `bits` bits with `chunk`.
fn surround(world: &mut World, chunk: &Address, bits: u8) -> Vec<HostId> {
    (0..7).map(|_| world.add_node_under(Prefix::of(&chunk.flip(bits), bits + 1))).collect()
}

#[test]
fn s25_newcomers_promoted_at_once_never_deny_a_saved_chunk() {
    let mut world = one_section(25, 7, 12);
    let (old, chunk) = (world.nodes(), world.new_chunk(1024));
    // Each wave displaces all of the one before.
    let waves = [6, 7, 8].map(|bits| surround(&mut world, &chunk.0, bits));
    overtake(&mut world, &old, &waves, chunk);
}

#[test]
fn s25_a_split_that_takes_every_old_holder_away_loses_nothing() {
    let (mut world, away) = lopsided(25);
    let old = world.nodes();
    let chunk = chunk_under(&mut world, away);
    let (address, wave) = (chunk.0, (0..7).map(|_| world.add_node_under(away)).collect());
    overtake(&mut world, &old, &[wave], chunk);
    assert_eq!(world.sections().len(), 2);
    let is_gone = |w: &World| old.iter().all(|node| !w.disk(*node).has(&address));
    world.run_until("the other section's copies are deleted", secs(180), is_gone);
    assert_eq!(world.keepers(&address).len(), 7);
}

#[test]
fn s25_a_merge_makes_new_holders_and_they_fetch() {
    let mut world = sides(Setup::new(25).sections(4, 7, 7), [8, 7]);
    let client = world.add_client();
    let (chunks, start) = (world.save(client, 100), world.now());
    let leavers = world.plain_adults(&world.sections()[1]);
    see_off(&mut world, &leavers);
    world.settle();
    assert_eq!(entries(&world, start, |c| matches!(c, Change::Absorb { .. })).len(), 1);
    assert_eq!(nodes_under(&world, prefix("1")).len(), 4);
    let is_full = |w: &World| chunks.iter().all(|chunk| w.keepers(chunk).len() == 7);
    world.run_until("the spares are filled too", secs(180), is_full);
}

#[test]
fn a_missing_chunk_is_not_found_soon_after_the_last_change() {
    let mut world = one_section(1, 7, 30);
    let client = world.add_client();
    world.save(client, 200);
    world.grow(5);
    let victim = adults(&world)[0];
    remove(&mut world, &[victim]);
    world.run_for(secs(3));
    for _ in 0..50 {
        let (address, _) = world.new_chunk(1);
        let keepers = root(&world).closest(&address, 7);
        for (keeper, _) in keepers {
            let keeper = world.node_at(&keeper);
            assert!(denies(&mut world, keeper, address));
        }
        assert_eq!(world.read(client, address), Err(ReadError::NotFound));
    }
}

/// Saves chunks, and has every keeper of one of them killed and removed.
fn remove_all_keepers(world: &mut World, client: HostId) -> (Address, Vec<HostId>) {
    let chunks = world.save(client, 20);
    let seats = |chunk: &&_| world.keepers(chunk).iter().filter(|k| world.is_elder(**k)).count();
    let chunk = *chunks.iter().min_by_key(seats).unwrap();
    let keepers = world.keepers(&chunk);
    remove(world, &keepers);
    (chunk, keepers)
}

#[test]
fn a_chunk_whose_keepers_are_all_removed_is_not_denied_and_comes_back_with_them() {
    let mut world = one_section(3, 13, 60);
    let client = world.add_client();
    let (chunk, keepers) = remove_all_keepers(&mut world, client);
    world.run_for(secs(10));
    assert_eq!(world.read(client, chunk), Err(ReadError::Unavailable));
    keepers.iter().for_each(|node| world.restart(*node));
    world.settle();
    assert!(world.read(client, chunk).is_ok());
}

#[test]
fn a_chunk_whose_keepers_stay_away_is_not_denied_whatever_happens_meanwhile() {
    let mut world = one_section(3, 13, 60);
    let client = world.add_client();
    let (chunk, keepers) = remove_all_keepers(&mut world, client);
    let (removed, far) = (root(&world).generation, Prefix::of(&chunk.flip(0), 1));
    while root(&world).generation < removed + 2 * State::JOIN_WINDOW {
        let passer_by = world.add_node_under(far);
        world.calm_down();
        remove(&mut world, &[passer_by]);
    }
    world.nodes().into_iter().for_each(|node| world.restart(node));
    world.calm_down();
    world.run_for(secs(10));
    assert_eq!(world.read(client, chunk), Err(ReadError::Unavailable));
    assert_eq!(world.read(client, chunk.flip(0)), Err(ReadError::NotFound));

    keepers.iter().for_each(|node| world.restart(*node));
    world.settle();
    world.run_for(secs(10));
    assert!(world.read(client, chunk).is_ok());
    assert_eq!(world.read(client, chunk.flip(255)), Err(ReadError::NotFound));
}

#[test]
fn a_missing_chunk_is_not_found_after_its_holders_have_died_in_turn_or_left_together() {
    let mut world = one_section(4, 7, 30);
    let (client, missing) = (world.add_client(), world.new_chunk(1).0);
    world.stock(300, 64);
    for _ in 0..8 {
        let holder = world.holders(&missing)[0];
        remove(&mut world, &[holder]);
        world.run_for(secs(10));
        assert_eq!(world.read(client, missing), Err(ReadError::NotFound));
    }
    let holders = world.holders(&missing);
    see_off(&mut world, &holders);
    world.run_for(secs(10));
    assert_eq!(world.read(client, missing), Err(ReadError::NotFound));
}

#[test]
fn a_chunk_whose_copies_have_all_rotted_is_unavailable_and_not_denied() {
    let mut world = one_section(2, 4, 10);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.run_for(secs(5));
    world.keepers(&chunk).into_iter().for_each(|node| world.damage(node, chunk));
    for _ in 0..3 {
        assert_eq!(world.read(client, chunk), Err(ReadError::Unavailable));
        world.run_for(secs(60));
    }
}

#[test]
fn a_holder_with_an_old_disk_denies_nothing_until_it_has_reconciled() {
    let mut world = one_section(3, 4, 12);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let address = chunk.0;
    let holder = *world.holders(&address).iter().find(|node| !world.is_elder(**node)).unwrap();
    let backup = world.disk(holder).clone();
    world.write(client, chunk).unwrap();
    world.run_for(secs(5));
    let cut = world
        .drop_messages(move |e| matches!(e.kind, Kind::Custody | Kind::Write) && e.to == holder);
    world.restart_from(holder, backup);
    for _ in 0..20 {
        assert!(!denies(&mut world, holder, address));
        world.run_for(secs(1));
    }
    assert!(world.is_adult(holder) && !world.disk(holder).has(&address));
    world.unfilter(cut);
    world.settle();
}

/// Reads `chunk`, whose every copy is away, and again after the section has forgotten all that it
/// knew only in memory.
fn assert_unavailable(world: &mut World, client: HostId, chunk: Address) {
    for _ in 0..2 {
        world.run_for(secs(10));
        assert_eq!(world.read(client, chunk), Err(ReadError::Unavailable));
        world.nodes().into_iter().for_each(|node| world.restart(node));
        world.calm_down();
    }
}

/// From now on nobody can get a chunk from `nodes`, or hear which they have.
fn isolate(world: &mut World, nodes: &[HostId]) -> FilterId {
    let nodes = nodes.to_vec();
    world.drop_messages(move |e| {
        e.kind == Kind::Custody && (nodes.contains(&e.from) || nodes.contains(&e.to))
    })
}

/// Saves a chunk with four receipts, and promotes `count` newcomers next to it that never hear of
/// it. Gives the four.
fn displace_receipts(world: &mut World, client: HostId, count: usize) -> (Address, Vec<HostId>) {
    let (address, chunk) = world.new_chunk(1024);
    let holders = world.holders(&address);
    let petitions = world.drop_messages(Envelope::is_petition);
    let near = |_| world.add_node_under(Prefix::of(&address, 10));
    let newcomers: Vec<_> = (0..count).map(near).collect();
    world.run_for(secs(4));
    let (closest, witnesses) = (holders[0], holders[1..].to_vec());
    isolate(world, &witnesses);
    world.drop_messages(move |e| e.kind == Kind::Write && e.to == closest);
    world.write(client, (address, chunk)).unwrap();
    world.unfilter(petitions);
    world.run_until("they are promoted", secs(30), |w| newcomers.iter().all(|n| w.is_adult(*n)));
    (address, witnesses)
}

#[test]
fn a_chunk_is_not_denied_if_its_holders_fail_just_after_newcomers_have_displaced_them() {
    for newcomers in [1, 2, 7] {
        let mut world = one_section(5, 13, 40);
        let client = world.add_client();
        let (chunk, witnesses) = displace_receipts(&mut world, client, newcomers);
        remove(&mut world, &witnesses);
        assert_unavailable(&mut world, client, chunk);
    }
}

#[test]
fn a_chunk_is_not_denied_if_its_displaced_holders_fail_in_turn_before_anyone_has_heard_them() {
    let mut world = one_section(5, 13, 40);
    let client = world.add_client();
    let (chunk, witnesses) = displace_receipts(&mut world, client, 7);
    fail_in_turn(&mut world, &witnesses, 40);
    assert_unavailable(&mut world, client, chunk);
}

#[test]
fn a_chunk_is_not_denied_if_a_holder_returns_and_fails_again_before_anyone_has_heard_it() {
    let mut world = one_section(3, 13, 60);
    let client = world.add_client();
    let (chunk, keepers) = remove_all_keepers(&mut world, client);
    let passer_by = world.add_node_under(Prefix::of(&chunk.flip(0), 1));
    world.run_for(secs(20));
    remove(&mut world, &[passer_by]);
    for &node in &keepers {
        // It hears its neighbours, but they get nothing from it.
        let mute = world.drop_messages(move |e| {
            e.kind == Kind::Custody && e.to == node && e.message.request().is_some()
        });
        let hands = world.drop_messages(move |e| e.kind == Kind::Write && e.from == node);
        world.restart(node);
        world.run_until("it is back", secs(60), |w| w.is_adult(node));
        world.run_for(secs(10));
        remove(&mut world, &[node]);
        [mute, hands].into_iter().for_each(|filter| world.unfilter(filter));
        world.run_for(secs(10));
        assert_eq!(world.read(client, chunk), Err(ReadError::Unavailable));
    }
}

/// Has the seven keepers of a saved chunk die in turn, while the next `count` adults have no room.
fn outlive_keepers(world: &mut World, count: usize) -> (Address, Vec<HostId>) {
    let chunk = world.stock(1, 1024)[0];
    let mut keepers = nearest(world, &chunk, 7 + count);
    let full = keepers.split_off(7);
    for &node in &full {
        world.set_limits(node, Limits { capacity: Some(1), ..Limits::default() });
        world.restart(node);
    }
    world.calm_down();
    fail_in_turn(world, &keepers, 200);
    (chunk, full)
}

#[test]
fn a_chunk_is_not_denied_if_its_keepers_die_in_turn_while_the_next_are_full() {
    let mut world = one_section(43, 13, 60);
    let client = world.add_client();
    let (chunk, full) = outlive_keepers(&mut world, 14);
    for stand_in in world.keepers(&chunk) {
        remove(&mut world, &[stand_in]);
    }
    full.iter().for_each(|node| world.restart(*node));
    for _ in 0..10 {
        world.run_for(secs(1));
        assert_ne!(world.read(client, chunk), Err(ReadError::NotFound));
    }
}

#[test]
fn a_missing_chunk_is_not_found_after_its_keepers_have_died_in_turn_beside_one_that_is_full() {
    let mut world = one_section(43, 13, 60);
    let client = world.add_client();
    let (chunk, _) = outlive_keepers(&mut world, 1);
    assert_eq!(world.read(client, chunk.flip(255)), Err(ReadError::NotFound));
}
