//! A chunk stays readable while its holders change, and returns to them. A missing one is cheap to ask for.

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::client::ReadError;
use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::history::{Change, State};
use sectionstore_protocol::wire::{Reply, Request, Response, custody};
use sectionstore_protocol::{Address, Hash, Prefix};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Envelope, FilterId, HostId, Kind, Setup, World, secs};

use crate::refusals::Withholds;
use crate::words::*;

/// Asks for a chunk that was never saved, and demands an answer at once and for at most 20 calls.
fn assert_cheap_miss(world: &mut World, client: HostId, missing: Address) {
    let calls = world.record(move |e| e.from == client && e.message.request().is_some());
    let read = world.begin_read(client, missing, None);
    world.finish(read);
    assert!(!world.succeeded(read) && world.latency(read) < Some(secs(5)));
    assert!((1..=20).contains(&calls.count()), "{} calls", calls.count());
}

/// Saves `chunk` on the old holders after `waves` of newcomers have fetched their shares, and then
/// has each wave promoted at once. None of them gets through to an old node's chunks, for a while.
fn overtake(world: &mut World, old: &[HostId], waves: &[Vec<HostId>], chunk: (Address, Chunk)) {
    let (client, address) = (world.add_client(), chunk.0);
    let member_requests = waves
        .iter()
        .cloned()
        .map(|wave| world.drop_messages(move |e| wave.contains(&e.from) && e.is_member_request()));
    let member_requests: Vec<_> = member_requests.collect();
    world.run_for(secs(4));
    let seniors = old.to_vec();
    let cut = world.drop_messages(move |e| {
        e.kind == Kind::Custody && seniors.contains(&e.from) != seniors.contains(&e.to)
    });
    world.write(client, chunk).unwrap();
    for (wave, held_back) in waves.iter().zip(member_requests) {
        world.unfilter(held_back);
        world.run_until("a wave is promoted", secs(30), |w| wave.iter().all(|n| w.is_adult(*n)));
    }
    assert!(world.holders(&address).iter().all(|holder| !world.disk(*holder).has(&address)));
    for _ in 0..5 {
        // A reader does not look in the other half of a split, from which nothing gets through yet.
        assert!(world.read(client, address).is_ok() || world.sections().len() == 2);
        world.run_for(secs(2));
    }
    world.unfilter(cut);
    assert_returns(world, address);
    world.settle();
    world.read(client, address).unwrap();
}

/// Seven nodes that share exactly `bits` bits with `chunk`.
fn surround(world: &mut World, chunk: &Address, bits: u8) -> Vec<HostId> {
    (0..7).map(|_| world.add_node_under(Prefix::of(&chunk.flip(bits), bits + 1))).collect()
}

#[test]
fn s25_newcomers_promoted_at_once_never_make_a_saved_chunk_unreadable() {
    let mut world = one_section(25, 7, 12);
    let (old, chunk) = (world.nodes(), world.new_chunk(1024));
    // Each wave displaces all of the one before.
    let waves = [6, 7, 8].map(|bits| surround(&mut world, &chunk.0, bits));
    overtake(&mut world, &old, &waves, chunk);
    assert_eq!(world.sections().len(), 1);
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
    assert_eq!(entries(&world, start, |c| matches!(c, Change::CommitMerge { .. })).len(), 1);
    assert_eq!(nodes_under(&world, prefix("1")).len(), 4);
    let is_full = |w: &World| chunks.iter().all(|chunk| w.keepers(chunk).len() == 7);
    world.run_until("the spares are filled too", secs(180), is_full);
}

#[test]
fn a_missing_chunk_costs_at_most_20_calls_soon_after_the_last_change() {
    let mut world = one_section(1, 7, 30);
    let client = world.add_client();
    world.save(client, 200);
    world.grow(5);
    let victim = adults(&world)[0];
    remove(&mut world, &[victim]);
    world.run_for(secs(3));
    for _ in 0..50 {
        let (address, _) = world.new_chunk(1);
        assert_cheap_miss(&mut world, client, address);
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
fn a_chunk_whose_keepers_are_all_removed_is_unavailable_and_comes_back_with_them() {
    let mut world = one_section(3, 13, 60);
    let client = world.add_client();
    let (chunk, keepers) = remove_all_keepers(&mut world, client);
    world.run_for(secs(10));
    assert_eq!(world.read(client, chunk), Err(ReadError::Unavailable));
    keepers.iter().for_each(|node| world.restart(*node));
    assert_returns(&mut world, chunk);
    world.settle();
    assert!(world.read(client, chunk).is_ok());
}

#[test]
fn a_chunk_whose_keepers_stay_away_comes_back_with_them_whatever_happens_meanwhile() {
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

    keepers.iter().for_each(|node| world.restart(*node));
    assert_returns(&mut world, chunk);
    world.settle();
    world.run_for(secs(10));
    assert!(world.read(client, chunk).is_ok());
    assert_cheap_miss(&mut world, client, chunk.flip(255));
}

#[test]
fn a_missing_chunk_costs_at_most_20_calls_after_its_holders_have_died_in_turn_or_left_together() {
    let mut world = one_section(4, 7, 30);
    let (client, missing) = (world.add_client(), world.new_chunk(1).0);
    world.stock(300, 64);
    for _ in 0..8 {
        let holder = world.holders(&missing)[0];
        remove(&mut world, &[holder]);
        world.run_for(secs(10));
        assert_cheap_miss(&mut world, client, missing);
    }
    let holders = world.holders(&missing);
    see_off(&mut world, &holders);
    world.run_for(secs(10));
    assert_cheap_miss(&mut world, client, missing);
}

#[test]
fn a_chunk_whose_copies_have_all_rotted_is_unavailable() {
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
fn a_holder_with_an_old_disk_hides_nothing_and_catches_up() {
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
        world.read(client, address).unwrap();
        world.run_for(secs(1));
    }
    assert!(world.is_adult(holder) && !world.disk(holder).has(&address));
    world.unfilter(cut);
    world.settle();
    assert!(world.disk(holder).has(&address));
}

/// Reads `chunk`, whose every copy is on the nodes that are `away`, and again after the section has
/// forgotten all that it knew only in memory. Then they come back, and so must the chunk.
fn assert_comes_back(world: &mut World, client: HostId, (chunk, away, cut): Displaced) {
    for _ in 0..2 {
        world.run_for(secs(10));
        assert_eq!(world.read(client, chunk), Err(ReadError::Unavailable));
        world.nodes().into_iter().for_each(|node| world.restart(node));
        world.calm_down();
    }
    cut.into_iter().for_each(|filter| world.unfilter(filter));
    away.into_iter().for_each(|node| world.restart(node));
    assert_returns(world, chunk);
}

/// A chunk, the only nodes that have it, and what keeps it from the others.
type Displaced = (Address, Vec<HostId>, [FilterId; 2]);

/// From now on nobody can get a chunk from `nodes`, or hear which they have.
fn isolate(world: &mut World, nodes: &[HostId]) -> FilterId {
    let nodes = nodes.to_vec();
    world.drop_messages(move |e| {
        e.kind == Kind::Custody && (nodes.contains(&e.from) || nodes.contains(&e.to))
    })
}

/// Saves a chunk with four receipts, and promotes `count` newcomers next to it that never hear of
/// it. Only those four have it.
fn displace_receipts(world: &mut World, client: HostId, count: usize) -> Displaced {
    let (address, chunk) = world.new_chunk(1024);
    let holders = world.holders(&address);
    let member_requests = world.drop_messages(Envelope::is_member_request);
    let near = |_| world.add_node_under(Prefix::of(&address, 10));
    let newcomers: Vec<_> = (0..count).map(near).collect();
    world.run_for(secs(4));
    let (closest, signers) = (holders[0], holders[1..].to_vec());
    let isolated = isolate(world, &signers);
    let missed = world.drop_messages(move |e| e.kind == Kind::Write && e.to == closest);
    world.write(client, (address, chunk)).unwrap();
    world.unfilter(member_requests);
    world.run_until("they are promoted", secs(30), |w| newcomers.iter().all(|n| w.is_adult(*n)));
    world.read(client, address).unwrap();
    (address, signers, [isolated, missed])
}

#[test]
fn a_chunk_comes_back_if_its_holders_fail_just_after_newcomers_have_displaced_them() {
    for newcomers in [1, 2, 7] {
        let mut world = one_section(5, 13, 40);
        let client = world.add_client();
        let displaced = displace_receipts(&mut world, client, newcomers);
        remove(&mut world, &displaced.1);
        assert_comes_back(&mut world, client, displaced);
    }
}

#[test]
fn a_chunk_comes_back_if_its_displaced_holders_fail_in_turn_before_anyone_has_heard_them() {
    let mut world = one_section(5, 13, 40);
    let client = world.add_client();
    let displaced = displace_receipts(&mut world, client, 7);
    fail_in_turn(&mut world, &displaced.1, 40);
    assert_comes_back(&mut world, client, displaced);
}

#[test]
fn a_chunk_comes_back_if_a_holder_returns_and_fails_again_before_anyone_has_heard_it() {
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
    world.restart(keepers[0]);
    assert_returns(&mut world, chunk);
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
fn a_chunk_comes_back_if_its_keepers_die_in_turn_while_the_next_are_full() {
    let mut world = one_section(43, 13, 60);
    let (chunk, full) = outlive_keepers(&mut world, 14);
    assert_readable(&mut world, chunk);
    let stand_ins = world.keepers(&chunk);
    fail_in_turn(&mut world, &stand_ins, 0);
    full.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(10));
    stand_ins.iter().for_each(|node| world.restart(*node));
    assert_returns(&mut world, chunk);
}

#[test]
fn a_chunk_beyond_full_nodes_is_read_as_soon_as_they_have_restarted() {
    let mut world = one_section(43, 13, 60);
    let (chunk, full) = outlive_keepers(&mut world, 14);
    let client = world.add_client();
    // Nor are they reminded by a chunk that does not fit.
    world.drop_messages(|e| matches!(e.kind, Kind::Custody | Kind::Write));
    for node in full {
        world.restart(node);
        world.run_for(secs(5));
        assert!(world.read(client, chunk).is_ok(), "{node:?} has hidden it");
    }
}

#[test]
fn a_missing_chunk_costs_at_most_20_calls_after_its_keepers_have_died_in_turn_beside_one_that_is_full()
 {
    let mut world = one_section(43, 13, 60);
    let client = world.add_client();
    let (chunk, _) = outlive_keepers(&mut world, 1);
    assert_cheap_miss(&mut world, client, chunk.flip(255));
}

#[test]
fn s44_the_only_copies_are_on_running_nodes_that_are_no_members() {
    let mut world = one_section(44, 13, 60);
    let client = world.add_client();
    let (chunk, keepers) = remove_all_keepers(&mut world, client);
    world.drop_messages(|e| matches!(e.message.request(), Some(Request::Join(_))));
    keepers.iter().for_each(|node| world.restart(*node));
    assert_returns(&mut world, chunk);
    assert!(keepers.iter().all(|node| !world.is_member(*node) && world.disk(*node).has(&chunk)));
}

#[test]
fn s44_an_extra_copy_far_from_the_holders_returns_when_all_nearer_ones_have_died() {
    let mut world = one_section(44, 4, 20);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let address = chunk.0;
    world.write(client, chunk).unwrap();
    world.run_for(secs(5));
    let far = world.keepers(&address);
    // The closest come first, so that only they ever get a copy.
    for bits in [12, 11, 10, 9] {
        let near = Prefix::of(&address.flip(bits), bits + 1);
        (0..7).for_each(|_| _ = add_ranked(&mut world, near, false));
        world.calm_down();
    }
    world.run_for(secs(60));
    let mut near = world.keepers(&address);
    near.retain(|node| !far.contains(node));
    assert_eq!(near.len(), 7);
    near.iter().for_each(|node| world.kill(*node));
    assert_returns(&mut world, address);
}

/// A chunk whose first keepers are far down its order now. Gives those too.
///
/// They have since been off for a night, as volunteers are, so their age does not mark them out.
fn with_far_copies() -> (World, Address, Vec<HostId>) {
    let mut world = one_section(44, 4, 20);
    let (client, (chunk, bytes)) = (world.add_client(), world.new_chunk(1024));
    let surround = |world: &mut World, bits| {
        let near = Prefix::of(&chunk.flip(bits), bits + 1);
        let added = Vec::from_iter((0..7).map(|_| add_ranked(world, near, false)));
        world.calm_down();
        added
    };
    let far = surround(&mut world, 8);
    world.write(client, (chunk, bytes)).unwrap();
    world.run_for(secs(5));
    [10, 9].into_iter().for_each(|bits| _ = surround(&mut world, bits));
    for node in &far {
        remove(&mut world, &[*node]);
        world.restart(*node);
        world.calm_down();
    }
    // A node with one chunk asks about it in every step of its slow round. So give them some more.
    for _ in 0..200 {
        let other = chunk_under(&mut world, Prefix::of(&chunk.flip(8), 9));
        world.write(client, other).unwrap();
    }
    world.run_for(secs(300));
    (world, chunk, far)
}

fn rot_near_copies(world: &mut World, chunk: Address, far: &[HostId]) {
    let mut near = world.keepers(&chunk);
    near.retain(|node| !far.contains(node));
    near.iter().for_each(|node| world.damage(*node, chunk));
    for node in near {
        world.ask(node, Request::Read { address: chunk, range: None }).unwrap();
    }
    assert!(world.keepers(&chunk).len() >= 5);
}

#[test]
fn a_read_finds_copies_that_are_far_beyond_the_spares() {
    let (mut world, chunk, far) = with_far_copies();
    rot_near_copies(&mut world, chunk, &far);
    assert_readable(&mut world, chunk);
}

#[test]
fn holders_that_have_lost_a_chunk_get_it_from_far_copies_in_time() {
    let (mut world, chunk, far) = with_far_copies();
    rot_near_copies(&mut world, chunk, &far);
    world.await_repair();
}

/// The liar has the last near copy, and passes every challenge. It sends other chunks, so it never looks stalled.
#[test]
fn a_holder_that_withholds_a_chunk_does_not_keep_the_others_from_far_copies() {
    let (mut world, chunk, mut far) = with_far_copies();
    let mut honest = world.holders(&chunk);
    let liar = honest.remove(0);
    world.corrupt(liar, Withholds(vec![chunk]));
    far.push(liar);
    rot_near_copies(&mut world, chunk, &far);
    let start = world.now();
    while !honest.iter().all(|node| world.disk(*node).has(&chunk)) {
        assert!(world.now() - start < World::REPAIR_TIME, "the far copies are never asked for");
        let (address, other) = chunk_under(&mut world, Prefix::of(&chunk, 10));
        let write = Request::Write { address, nonce: Hash([0; 32]), chunk: Some(other) };
        world.ask(liar, write).unwrap();
        world.run_for(secs(10));
    }
}

/// Says that it has whatever it is asked about.
#[derive(Debug)]
struct YesMan;

impl Liar for YesMan {
    fn reply(&mut self, _: &mut Lies, _: &Request, mut reply: Reply) -> Option<Reply> {
        if let Response::Custody(custody::Response::Held(held)) = &mut reply.response {
            held.fill(true);
        }
        Some(reply)
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// Two honest holders say that they lack it, and are never sent it.
#[test]
fn three_lying_holders_do_not_keep_far_copies_from_the_other_two() {
    let (mut world, chunk, far) = with_far_copies();
    rot_near_copies(&mut world, chunk, &far);
    world.holders(&chunk)[..3].iter().for_each(|node| world.corrupt(*node, YesMan));
    // A restart has them ask about every extra copy.
    far.iter().for_each(|node| world.restart(*node));
    let honest = world.holders(&chunk).split_off(3);
    let have_it = |w: &World| honest.iter().all(|node| w.disk(*node).has(&chunk));
    world.run_until("the honest holders have it", World::REPAIR_TIME, have_it);
}

/// No keeper has a file of the chunk any more, so its link could look like one that is made up.
#[test]
fn far_copies_are_read_although_every_keeper_has_forgotten_the_chunk() {
    let (mut world, chunk, far) = with_far_copies();
    let mut near = world.keepers(&chunk);
    near.retain(|node| !far.contains(node));
    near.iter().for_each(|node| world.delete_file(*node, chunk));
    near.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(5));
    let client = world.add_client();
    assert!(world.read(client, chunk).is_ok(), "only far copies are left, and it is not read");
}

#[test]
fn holders_that_have_lost_a_chunk_and_restarted_get_it_from_far_copies_in_time() {
    let (mut world, chunk, far) = with_far_copies();
    let mut near = world.keepers(&chunk);
    near.retain(|node| !far.contains(node));
    near.iter().for_each(|node| world.delete_file(*node, chunk));
    near.iter().for_each(|node| world.restart(*node));
    let holders = world.holders(&chunk);
    let have_it = |w: &World| holders.iter().all(|node| w.disk(*node).has(&chunk));
    world.run_until("the holders have it", World::REPAIR_TIME, have_it);
}

/// How many nodes would tell an audit that they have lost `chunk`. It believes two.
fn witnesses_of_loss(world: &mut World, chunk: Address) -> usize {
    let nodes = world.nodes();
    let lists_it = |node: &HostId| {
        let answer = world.ask(*node, custody::Request::Lost { after: None }.into()).unwrap();
        matches!(answer.response, Response::Custody(custody::Response::List { chunks, .. })
            if chunks.iter().any(|(address, _)| *address == chunk))
    };
    nodes.into_iter().filter(lists_it).count()
}

/// The newcomers never hear of it, so only its old keepers can tell an audit.
#[test]
fn a_lost_chunk_is_still_reported_after_newcomers_have_displaced_its_keepers() {
    for lose in [World::delete_file, World::damage] {
        let mut world = one_section(44, 4, 20);
        let chunk = world.stock(1, 1024)[0];
        world.settle();
        let keepers = world.keepers(&chunk);
        keepers.iter().for_each(|node| lose(&mut world, *node, chunk));
        for node in &keepers {
            world.ask(*node, Request::Read { address: chunk, range: None }).unwrap();
        }
        (0..14).for_each(|_| _ = world.add_node_under(Prefix::of(&chunk, 10)));
        for _ in 0..2 {
            world.calm_down();
            world.run_for(secs(60));
            assert_eq!(witnesses_of_loss(&mut world, chunk), keepers.len());
            keepers.iter().for_each(|node| world.restart(*node));
        }
    }
}

/// A former keeper takes it from anyone. That must bring it to its holders, and be no way to fill a disk.
#[test]
fn a_lost_chunk_that_a_stranger_gives_a_former_keeper_reaches_its_holders() {
    let mut world = one_section(44, 4, 20);
    let (client, (address, chunk)) = (world.add_client(), world.new_chunk(1024));
    world.write(client, (address, chunk.clone())).unwrap();
    world.run_for(World::REPAIR_TIME);
    let keepers = world.keepers(&address);
    keepers.iter().for_each(|node| world.delete_file(*node, address));
    keepers.iter().for_each(|node| world.restart(*node));
    (0..14).for_each(|_| _ = world.add_node_under(Prefix::of(&address, 10)));
    world.calm_down();
    world.run_for(secs(60));
    let (former, never) = {
        let now = world.keepers(&address);
        let others = world.nodes().into_iter().filter(|node| !now.contains(node));
        others.partition::<Vec<_>, _>(|node| keepers.contains(node))
    };
    let takes = |world: &mut World, node| {
        let store = custody::Request::Store { address, chunk: chunk.clone().into(), join: None };
        world.ask(node, store.into()).unwrap();
        world.disk(node).has(&address)
    };
    world.set_capacity(former[0], 0);
    world.run_for(secs(5));
    assert!(!takes(&mut world, former[0]), "it has no room");
    assert!(!takes(&mut world, never[0]), "it has never had it");
    assert!(takes(&mut world, former[1]));
    let holders = world.holders(&address);
    let have_it = |w: &World| holders.iter().all(|node| w.disk(*node).has(&address));
    world.run_until("the holders have it", World::REPAIR_TIME, have_it);
}
