//! A node that leaves by its own wish takes no needed copy with it.

use std::time::Duration;

use sectionstore_protocol::chunk::{Chunk, footprint};
use sectionstore_protocol::custody::HeldUp;
use sectionstore_protocol::disk::DiskOp;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::wire::{NoteBody, Refusal, Reply, Request, Response, custody};
use sectionstore_protocol::{Address, Prefix, PublicKey};
use sectionstore_sim::liar::{Liar, Lies, Pretender};
use sectionstore_sim::{
    Bandwidth, Direction, Envelope, Fate, HostId, Kind, Message, Setup, World, secs,
};

use crate::words::*;

/// Two sections of twelve, with chunks.
fn two_sides(seed: u32) -> (World, Vec<Address>) {
    let mut world = sides(Setup::new(seed).sections(7, 10, 9), [12, 12]);
    assert_eq!(world.sections().len(), 2);
    let chunks = world.stock(100, 1024);
    (world, chunks)
}

/// Stops each leaver as soon as it says that it may be, and demands four true copies throughout.
fn await_leaves(world: &mut World, mut leavers: Vec<HostId>, chunks: &[Address]) {
    let has_left = |w: &World, node| w.standing(node) == Some(Standing::Left);
    while !leavers.is_empty() {
        world.step_until("one has left", secs(180), |w| leavers.iter().any(|n| has_left(w, *n)));
        world.stop_departed(&mut leavers);
        for chunk in chunks {
            let copies = world.keepers(chunk).into_iter().filter(|n| !world.is_liar(*n)).count();
            assert!(copies >= 4, "{chunk:?} has {copies} copies");
        }
    }
    let reader = world.add_client();
    read_all(world, reader, chunks);
}

#[test]
fn a_side_that_leaves_at_once_merges_first_and_hands_its_chunks_to_the_other() {
    for (side, staying) in [("0", 0), ("1", 0), ("0", 1), ("1", 3)] {
        let (mut world, chunks) = two_sides(40);
        let leavers = nodes_under(&world, prefix(side)).split_off(staying);
        let all_stay = |w: &World| leavers.iter().all(|node| w.is_member(*node));
        let unmerged = world.drop_messages(|e| matches!(body(e), Some(NoteBody::Merge)));
        leavers.iter().for_each(|node| world.leave(*node));
        world.run_for(secs(30));
        assert!(all_stay(&world), "one has gone, and too few stay to take its chunks");

        let slow = world.drop_messages(|e| e.kind == Kind::Custody);
        world.unfilter(unmerged);
        world.run_until("the sides merge", secs(60), |w| w.sections().len() == 1);
        world.run_for(secs(60));
        assert!(all_stay(&world), "one has gone before the other side had its chunks");
        assert_eq!(root(&world).prefix(), Prefix::ROOT);
        world.unfilter(slow);
        await_leaves(&mut world, leavers, &chunks);
    }
}

#[test]
fn leavers_wait_however_long_their_chunks_take_and_believe_only_proofs() {
    let mut setup = Setup::new(41).one_section(7);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 20);
    let chunks = world.stock(100, 1024);
    let holders = world.holders(&chunks[0]);
    let leavers = holders[..3].to_vec();
    world.corrupt(holders[4], Pretender);
    let slow = world.drop_messages(|e| e.kind == Kind::Custody);
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(900));
    assert!(leavers.iter().all(|node| world.is_member(*node)));
    world.unfilter(slow);
    await_leaves(&mut world, leavers, &chunks);
}

#[test]
fn leavers_that_are_cut_off_and_removed_come_back_to_hand_over() {
    let mut world = one_section(42, 13, 60);
    let chunks = world.stock(50, 1024);
    let seats = |chunk: &&_| world.keepers(chunk).iter().filter(|k| world.is_elder(**k)).count();
    let leavers = world.keepers(chunks.iter().min_by_key(seats).unwrap());
    world.partition(&leavers, Direction::Both);
    leavers.iter().for_each(|node| world.leave(*node));
    await_removal(&mut world, &leavers);
    world.heal();
    await_leaves(&mut world, leavers, &chunks);
}

#[test]
fn a_chunk_stays_readable_if_its_keepers_leave_while_the_next_are_full() {
    for stand_ins_fail in [true, false] {
        let mut world = one_section(43, 13, 60);
        let chunk = world.stock(1, 1024)[0];
        let mut leavers = nearest(&world, &chunk, 21);
        let full = leavers.split_off(7);
        full.iter().for_each(|node| world.fill_disk(*node, Some(0)));
        leavers.iter().for_each(|node| world.leave(*node));
        world.run_for(secs(120));
        world.stop_departed(&mut leavers);

        let mut stand_ins = world.keepers(&chunk);
        stand_ins.retain(|node| !leavers.contains(node));
        assert!(stand_ins.len() >= 4);
        assert_readable(&mut world, chunk);
        stand_ins.retain(|_| stand_ins_fail);
        fail_in_turn(&mut world, &stand_ins, 0);
        full.iter().for_each(|node| world.restart(*node));
        world.run_for(secs(10));

        stand_ins.iter().for_each(|node| world.restart(*node));
        full.iter().for_each(|node| world.fill_disk(*node, None));
        await_leaves(&mut world, leavers, &[chunk]);
        assert_returns(&mut world, chunk);
    }
}

/// A node that has restarted must still say that others stand in for it, or the reader stops short of those.
#[test]
fn a_chunk_that_only_stand_ins_have_is_read_just_after_the_full_nodes_have_restarted() {
    let mut world = one_section(20, 13, 60);
    let chunk = world.stock(1, 1024)[0];
    let mut leavers = nearest(&world, &chunk, 21);
    let full = leavers.split_off(7);
    full.iter().for_each(|node| world.fill_disk(*node, Some(0)));
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(120));
    let mut stand_ins = world.keepers(&chunk);
    stand_ins.retain(|node| !leavers.contains(node));
    fail_in_turn(&mut world, &stand_ins, 0);
    world.stop_departed(&mut leavers);
    assert_readable(&mut world, chunk);
    full.iter().for_each(|node| world.vouch(*node));
    for _ in 0..60 {
        world.run_for(secs(1));
        let reader = world.add_client();
        assert_eq!(world.read(reader, chunk).err(), None, "after the restart");
    }
}

#[test]
fn two_holders_that_are_full_or_lie_do_not_keep_a_leaver_for_good() {
    for lie in [false, true] {
        let mut world = one_section(44, 7, 30);
        let (client, chunk) = (world.add_client(), world.new_chunk(1024));
        let (address, near) = (chunk.0, nearest(&world, &chunk.0, 6));
        for &node in &near[4..] {
            if lie { world.corrupt(node, Pretender) } else { world.fill_disk(node, Some(0)) }
        }
        // The write itself must not get them demoted.
        let complaints = world.drop_messages(|e| {
            matches!(e.message.custody(), Some(custody::Request::Complain { .. }))
        });
        world.write(client, chunk).unwrap();
        world.run_for(secs(60));
        world.unfilter(complaints);
        world.leave(near[0]);
        await_leaves(&mut world, vec![near[0]], &[address]);
    }
}

#[test]
fn leavers_do_not_rely_on_copies_that_are_being_deleted_on_their_own_proofs() {
    let (mut world, chunk, old, leavers) = displaced_copies(45);
    // The holders prove their copies just before they begin to leave, and the proofs are slow.
    let late = leavers.clone();
    world.filter(move |e| match is_proof(e) && late.contains(&e.from) {
        true => Fate::Delay(secs(8)),
        false => Fate::Deliver,
    });
    let undecided = world.drop_messages(|e| e.kind == Kind::Consensus);
    let slow = world.drop_messages(Envelope::is_copy);
    old.iter().for_each(|node| world.set_capacity(*node, footprint(1024)));
    world.run_for(secs(1));
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(15));
    assert!(old.iter().all(|node| !world.disk(*node).has(&chunk)));

    world.unfilter(undecided);
    world.run_for(secs(30));
    assert!(leavers.iter().all(|node| world.is_member(*node)), "one has gone with a last copy");
    world.unfilter(slow);
    await_leaves(&mut world, leavers, &[chunk]);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn more_adjacent_leavers_than_a_node_can_keep_in_view_all_finish() {
    let mut world = sides(Setup::new(46).one_section(4), [125, 8]);
    let chunks = world.stock(300, 16);
    let leavers = nodes_under(&world, prefix("0"));
    leavers.iter().for_each(|node| world.leave(*node));
    await_leaves(&mut world, leavers, &chunks);
}

#[test]
fn two_full_holders_do_not_keep_a_leaver_in_a_section_that_has_no_adult_to_spare() {
    let mut world = one_section(47, 4, 14);
    let chunks = world.stock(400, 16);
    let (client, chunk) = (world.add_client(), world.new_chunk(16));
    let is_tight = |w: &World| root(w).is_tight(&w.setup.params);
    for node in world.nodes() {
        world.set_capacity(node, world.disk(node).used_bytes() * 100 / 86);
    }
    world.run_for(secs(60));
    // A little more, so that no radius changes again.
    for node in world.nodes() {
        let needed = world.node(node).unwrap().custody().needed;
        world.set_capacity(node, needed * 100 / 76);
    }
    world.run_for(secs(60));
    let (address, near) = (chunk.0, nearest(&world, &chunk.0, 6));
    for &node in &near[4..] {
        world.fill_disk(node, Some(0));
        // Nor can it make room by deleting.
        world.drop_messages(move |e| e.to == node && is_proof(e));
    }
    world.write(client, chunk).unwrap();
    world.run_for(secs(60));
    assert!(is_tight(&world) && nearest(&world, &address, 6) == near);
    assert!(near[4..].iter().all(|node| !world.disk(*node).has(&address)));
    world.leave(near[0]);
    await_leaves(&mut world, vec![near[0]], &[&chunks[..], &[address]].concat());
}

#[test]
fn a_leaver_that_is_held_up_at_the_last_moment_takes_chunks_again() {
    let mut world = one_section(48, 7, 20);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    world.stock(100, 1024);
    let leaver = *world.holders(&chunk.0).iter().find(|node| !world.is_elder(**node)).unwrap();
    let member_requests = world.drop_messages(move |e| e.from == leaver && e.is_member_request());
    world.leave(leaver);
    world.run_until("it may go", secs(30), |w| w.node(leaver).unwrap().owed().is_none());
    // One who has proved its chunks goes first, and the next proofs do not come.
    let slow = world.drop_messages(move |e| e.to == leaver && is_proof(e));
    let prover = nearest(&world, &world.address(leaver), 2)[1];
    remove(&mut world, &[prover]);
    world.run_for(secs(1));
    world.unfilter(member_requests);
    let address = chunk.0;
    world.write(client, chunk).unwrap();
    world.await_repair();
    assert!(world.is_adult(leaver));
    world.unfilter(slow);
    await_leaves(&mut world, vec![leaver], &[address]);
}

#[test]
fn a_leaver_needs_only_one_more_proof_of_a_chunk_when_a_prover_goes_first() {
    let mut world = one_section(49, 4, 12);
    world.stock(200, 16);
    let [leaver, prover] = adults(&world)[..2] else { unreachable!() };
    let may_go = |w: &World| w.node(leaver).unwrap().owed().is_none();
    world.drop_messages(move |e| e.from == leaver && e.is_member_request());
    let first = world.record(move |e| (e.from, e.to) == (prover, leaver) && is_proof(e));
    world.leave(leaver);
    world.run_until("it may go", secs(30), may_go);
    let (voided, before) = (first.count(), world.disk(leaver).files().count());
    let again = world.record(move |e| e.to == leaver && is_proof(e));
    world.leave(prover);
    world.run_until("the prover has gone", secs(60), |w| !w.is_member(prover));
    world.run_for(secs(1));
    world.run_until("it may go again", secs(30), may_go);
    let gained = world.disk(leaver).files().count() - before;
    assert!(
        voided > 20 && again.count() < 2 * voided + 4 * gained,
        "{} for {voided}",
        again.count()
    );
}

/// A leaver "goes once four of the next five holders have proved each chunk of its share". If fewer
/// stay it must wait, or the failure of a single node loses a saved chunk.
#[test]
fn leavers_do_not_go_while_fewer_than_four_would_keep_their_chunks() {
    let mut world = World::grown(Setup::new(1).one_section(4), 8);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    let mut leavers = world.nodes();
    let last = leavers.remove(0);
    leavers.iter().for_each(|node| world.leave(*node));
    for _ in 0..120 {
        world.run_for(secs(1));
        // Each is stopped only once it says that it has left.
        world.stop_departed(&mut leavers);
    }
    let copies = world.keepers(&chunk).len();
    world.kill(last);
    assert!(
        !world.keepers(&chunk).is_empty(),
        "the leavers left {copies} copy behind, and one failure has lost a saved chunk"
    );
}

/// A new chunk of which no elder is a keeper.
fn chunk_of_plain_adults(world: &mut World) -> (Address, Chunk) {
    loop {
        let chunk = world.new_chunk(1024);
        if nearest(world, &chunk.0, 9).iter().all(|keeper| !world.is_elder(*keeper)) {
            return chunk;
        }
    }
}

/// The nine keepers of a chunk ask to leave, and the next nine, which have extra copies, prove theirs.
/// Then those ask to leave too. For an extra copy they need only four who say that they have it,
/// and the first leavers still say so. No node lies or fails, and none is stopped before it has left.
#[test]
fn later_leavers_do_not_count_on_earlier_ones_that_count_on_them() {
    let mut setup = Setup::new(70).one_section(4);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 40);
    let (client, (chunk, bytes)) = (world.add_client(), chunk_of_plain_adults(&mut world));
    world.write(client, (chunk, bytes)).unwrap();
    world.run_for(secs(5));
    let later = world.keepers(&chunk);
    let around = Prefix::of(&chunk, 10);
    let earlier = Vec::from_iter((0..9).map(|_| add_ranked(&mut world, around, false)));
    world.settle();
    assert_eq!(world.keepers(&chunk).len(), 18);

    // The links are busy, so new copies take some time. And the elders get the requests late.
    let slow = world.drop_messages(Envelope::is_copy);
    let [first, second] = [earlier.clone(), later.clone()]
        .map(|wave| world.drop_messages(move |e| e.is_member_request() && wave.contains(&e.from)));
    for wave in [&earlier, &later] {
        wave.iter().for_each(|node| world.leave(*node));
        world.run_for(secs(10));
    }
    let mut leavers: Vec<HostId> = [earlier, later].concat();
    for held_back in [first, second] {
        world.unfilter(held_back);
        for _ in 0..15 {
            world.run_for(secs(1));
            world.stop_departed(&mut leavers);
        }
    }
    let copies = world.keepers(&chunk).len();
    assert!(copies >= 4, "the leavers have left {copies} copies behind");

    world.unfilter(slow);
    for _ in 0..180 {
        world.run_for(secs(1));
        world.stop_departed(&mut leavers);
    }
    assert_eq!(leavers, []);
    assert_returns(&mut world, chunk);
}

fn has_left(world: &World, node: HostId) -> bool {
    world.standing(node) == Some(Standing::Left)
}

/// Demands that the node does not tell its owner that it has left, for so many seconds.
#[track_caller]
fn assert_waits(world: &mut World, leaver: HostId, seconds: u64) {
    for _ in 0..seconds {
        world.run_for(secs(1));
        assert!(!has_left(world, leaver), "it has left without four proofs from nodes that stay");
    }
}

#[test]
fn an_extra_copy_needs_four_proofs_too() {
    let (mut world, chunk, old, _) = displaced_copies(60);
    let unproved = world.drop_messages(is_proof);
    world.leave(old[0]);
    assert_waits(&mut world, old[0], 60);
    world.unfilter(unproved);
    await_leaves(&mut world, vec![old[0]], &[chunk]);
}

#[test]
fn a_proof_counts_only_while_its_prover_stays() {
    let mut world = one_section(61, 4, 30);
    // An elder's request to leave could not be detained.
    let (client, (chunk, bytes)) = (world.add_client(), chunk_of_plain_adults(&mut world));
    world.write(client, (chunk, bytes)).unwrap();
    world.run_for(secs(5));
    let mut provers = nearest(&world, &chunk, 7);
    let leaver = provers.remove(0);
    let detained = world.drop_messages(Envelope::is_member_request);
    world.leave(leaver);
    world.run_until("it may go", secs(30), |w| w.node(leaver).unwrap().owed().is_none());
    let slow = world.drop_messages(Envelope::is_copy);
    provers.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(30));
    world.unfilter(detained);
    assert_waits(&mut world, leaver, 30);
    world.unfilter(slow);
    await_leaves(&mut world, [&[leaver], &provers[..]].concat(), &[chunk]);
}

/// A chunk whose other copies have all rotted, and the holder that has the last.
fn last_copy(seed: u32) -> (World, Address, HostId) {
    let mut world = one_section(seed, 4, 12);
    let chunk = world.stock(1, 1024)[0];
    let holder = world.holders(&chunk)[0];
    for node in world.keepers(&chunk).into_iter().filter(|node| *node != holder) {
        world.damage(node, chunk);
    }
    (world, chunk, holder)
}

#[test]
fn leaver_skips_unreadable_copies() {
    for restarts in [false, true] {
        let (mut world, chunk, leaver) = last_copy(62);
        // The reads fail for some minutes, as they do while a process can open no files.
        world.fail_reads(leaver, chunk, 8);
        let client = world.add_client();
        assert!(world.read(client, chunk).is_err());
        if restarts {
            world.restart(leaver);
        }
        world.leave(leaver);
        assert_waits(&mut world, leaver, 20);
        assert_eq!(world.node(leaver).unwrap().held_up(), Some(HeldUp::Unreadable));
        world.run_until("it has left", secs(1800), |w| has_left(w, leaver));
        world.kill(leaver);
        assert!(world.keepers(&chunk).len() >= 4, "it has taken the last sound copy with it");
        assert_readable(&mut world, chunk);
    }
}

/// The fault may be in a cable, or only in the end of the file. No number of reads can tell.
#[test]
fn a_leaver_waits_for_a_last_copy_that_reads_wrong_until_others_have_the_chunk() {
    let (mut world, chunk, leaver) = last_copy(63);
    let Response::Custody(custody::Response::Chunk(sound)) = world
        .ask(leaver, custody::Request::Fetch { address: chunk, need: custody::Need::Spare }.into())
        .unwrap()
        .response
    else {
        panic!("it has a sound copy")
    };
    world.damage(leaver, chunk);
    let client = world.add_client();
    assert!(world.read(client, chunk).is_err());
    world.leave(leaver);
    assert_waits(&mut world, leaver, 300);
    assert_eq!(world.node(leaver).unwrap().held_up(), Some(HeldUp::Unreadable));
    world.write(client, (chunk, *sound)).unwrap();
    world.run_until("it has left", secs(180), |w| has_left(w, leaver));
}

/// A power cut tears every copy of a write, as on disks that lie about their syncs. Gives that chunk, and a
/// holder that has been leaving for fifteen minutes.
fn leaver_with_a_torn_file() -> (World, Address, HostId) {
    let mut world = one_section(63, 4, 12);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let torn = chunk.0;
    let holders = world.holders(&chunk.0);
    holders.iter().for_each(|holder| world.slow_disk(*holder, Some(secs(2))));
    world.begin_write(client, chunk);
    let is_storing = |w: &World, node| w.is_writing(node, |op| matches!(op, DiskOp::Put { .. }));
    world.step_until("all store it", secs(5), |w| holders.iter().all(|node| is_storing(w, *node)));
    world.kill(client);
    for &holder in &holders {
        world.cut_power(holder);
        world.slow_disk(holder, None);
        world.restart(holder);
    }
    world.calm_down();
    world.leave(holders[0]);
    world.run_for(secs(900));
    (world, torn, holders[0])
}

/// Open: journal/bugs/leaver-skips-unreadable-copies.md. It cannot tell that file from the last copy of a saved chunk.
#[test]
#[should_panic(expected = "a torn file keeps the leaver")]
fn a_leaver_goes_although_it_has_a_torn_file_of_a_write_that_never_ended() {
    let (world, _, leaver) = leaver_with_a_torn_file();
    if !has_left(&world, leaver) {
        assert_eq!(world.node(leaver).unwrap().held_up(), Some(HeldUp::Unreadable));
        panic!("a torn file keeps the leaver");
    }
}

#[test]
fn a_leaver_stays_for_a_torn_file_of_a_write_that_never_ended_and_names_it() {
    let (world, torn, leaver) = leaver_with_a_torn_file();
    assert!(!has_left(&world, leaver));
    assert_eq!(world.node(leaver).unwrap().held_up(), Some(HeldUp::Unreadable));
    assert_eq!(unreadable(&world, leaver), [torn]);
}

/// Open: journal/leaving.md. Each lost message costs a whole timeout. Without losses they go within seconds.
#[test]
#[should_panic(expected = "lost messages hold the leavers up")]
fn leavers_go_within_a_minute_although_one_message_in_twenty_is_lost() {
    let mut world = one_section(1, 7, 30);
    let chunk = world.stock(300, 16)[0];
    let leavers = nearest(&world, &chunk, 16);
    world.setup.conditions.loss = 0.05;
    for &leaver in &leavers {
        world.leave(leaver);
        world.run_for(secs(2));
    }
    world.run_for(secs(60));
    assert!(!leavers.iter().any(|it| world.is_member(*it)), "lost messages hold the leavers up");
}

fn unreadable(world: &World, leaver: HostId) -> Vec<Address> {
    world.node(leaver).unwrap().unreadable().copied().collect()
}

/// As when `chunks` has been moved to another disk.
#[test]
fn a_leaver_owes_proofs_for_the_files_that_have_vanished() {
    for is_last in [false, true] {
        let mut world = one_section(66, 4, 12);
        let chunk = world.stock(1, 1024)[0];
        let leaver = world.holders(&chunk)[0];
        for node in world.keepers(&chunk).into_iter().filter(|it| is_last || *it == leaver) {
            world.delete_file(node, chunk);
        }
        world.kill(leaver);
        world.restart(leaver);
        world.leave(leaver);
        if is_last {
            assert_waits(&mut world, leaver, 90);
            assert_eq!(unreadable(&world, leaver), [chunk]);
        } else {
            await_leaves(&mut world, vec![leaver], &[chunk]);
        }
    }
}

#[test]
fn a_leaver_names_a_file_with_a_bad_sector_but_none_while_its_disk_fails_every_read() {
    for is_whole_disk in [false, true] {
        let (mut world, chunk, leaver) = last_copy(65);
        world.stock(40, 1024);
        let files = Vec::from_iter(world.disk(leaver).files().map(|(file, _)| file));
        let failing = Vec::from_iter(files.into_iter().filter(|it| is_whole_disk || *it == chunk));
        failing.iter().for_each(|file| world.fail_reads(leaver, *file, 1000));
        let client = world.add_client();
        assert!(world.read(client, chunk).is_err());
        world.leave(leaver);
        // Repair replaces the other files, and the failing disk cannot read those either.
        for _ in 0..12_000 {
            let files = Vec::from_iter(world.disk(leaver).files().map(|(file, _)| file));
            files
                .iter()
                .filter(|_| is_whole_disk)
                .for_each(|it| world.fail_reads(leaver, *it, 1000));
            world.run_for(Duration::from_millis(10));
        }
        assert!(!has_left(&world, leaver));
        assert_eq!(unreadable(&world, leaver), if is_whole_disk { vec![] } else { vec![chunk] });
    }
}

/// It takes writes while it waits, and a publisher gives it one each second.
#[test]
fn a_leaver_names_its_unreadable_copy_only_once_four_others_have_each_sound_chunk() {
    let (mut world, rotten, leaver) = last_copy(64);
    world.stock(40, 1024);
    world.damage(leaver, rotten);
    let client = world.add_client();
    assert!(world.read(client, rotten).is_err());
    world.leave(leaver);
    let near = Prefix::of(&world.address(leaver), 8);
    for second in 0.. {
        if !unreadable(&world, leaver).is_empty() {
            break;
        }
        assert!(second < 120, "it has not named the copy");
        let chunk = chunk_under(&mut world, near);
        world.write(client, chunk).unwrap();
        world.run_for(secs(1));
    }
    assert_eq!(unreadable(&world, leaver), [rotten]);
    for (chunk, _) in world.disk(leaver).files() {
        let others = world.keepers(&chunk).into_iter().filter(|node| *node != leaver);
        assert!(others.count() >= 4, "{chunk} is not handed over");
    }

    // It takes writes again, and is not content with its earlier word.
    assert_waits(&mut world, leaver, 60);
    let chunk = chunk_under(&mut world, near);
    let late = chunk.0;
    world.begin_write(client, chunk);
    world.step_until("it has the chunk", secs(5), |w| w.disk(leaver).has(&late));
    world.run_for(Duration::from_millis(100));
    assert_eq!(unreadable(&world, leaver), []);
    world.run_until("it names the copy again", secs(60), |w| unreadable(w, leaver) == [rotten]);
}

#[test]
fn leavers_drain_a_section() {
    let (mut world, chunks) = two_sides(64);
    let side = nodes_under(&world, prefix("1"));
    let mut leavers = side[4..].to_vec();
    // The sibling cannot decide to merge.
    let stuck = nodes_under(&world, prefix("0"));
    let undecided =
        world.drop_messages(move |e| e.kind == Kind::Consensus && stuck.contains(&e.to));
    leavers.iter().for_each(|node| world.leave(*node));
    for _ in 0..240 {
        world.run_for(secs(1));
        world.stop_departed(&mut leavers);
        let adults = world.section_of(side[0]).adults().count();
        assert!(adults >= 5, "the leavers have drained the section to {adults} adults");
    }
    assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 5));
    world.unfilter(undecided);
    await_leaves(&mut world, leavers, &chunks);
}

#[test]
fn of_two_leavers_among_six_adults_one_waits_and_takes_writes_until_another_joins() {
    let mut world = one_section(65, 4, 6);
    let mut chunks = world.stock(20, 1024);
    let mut leavers = world.nodes().split_off(4);
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(60));
    world.stop_departed(&mut leavers);
    assert_eq!((leavers.len(), root(&world).adults().count()), (1, 5));
    assert_eq!(world.node(leavers[0]).unwrap().held_up(), Some(HeldUp::Adults));
    let client = world.add_client();
    chunks.extend(world.save(client, 5));
    world.await_repair();
    world.add_node();
    await_leaves(&mut world, leavers, &chunks);
}

/// Keeps its chunks and passes every challenge, but is always too busy to send a copy.
#[derive(Debug)]
struct Miser;

impl Liar for Miser {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let is_fetch = matches!(message.custody()?, custody::Request::Fetch { .. });
        is_fetch.then(|| Reply { tip: cx.tip(), response: Response::Refused(Refusal::Busy) })
    }
}

#[test]
fn one_keeper_that_sends_no_copy_does_not_keep_the_others_from_leaving() {
    let mut world = one_section(75, 7, 30);
    let chunk = world.stock(1, 1024)[0];
    let mut leavers = nearest(&world, &chunk, 7);
    world.corrupt(leavers.pop().unwrap(), Miser);
    leavers.iter().for_each(|node| world.leave(*node));
    let have_left = |w: &World| leavers.iter().all(|node| !w.is_member(*node));
    world.run_until("they have left", secs(1800), have_left);
}

/// Stores, serves and passes every challenge, but gives no proof, and denies having a chunk.
#[derive(Debug)]
struct Denier;

impl Liar for Denier {
    fn reply(&mut self, _: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        match (request, &mut reply.response) {
            (Request::Custody(custody::Request::Prove { .. }), response) => {
                *response = custody::Response::Missing.into();
            }
            (_, Response::Custody(custody::Response::Held(held))) => held.fill(false),
            _ => {}
        }
        Some(reply)
    }
}

fn with_four_spares() -> (World, Address) {
    let mut setup = Setup::new(73).one_section(7);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 24);
    let chunk = world.stock(1, 1024)[0];
    (world, chunk)
}

fn assert_leaves(world: &mut World, leaver: HostId, chunk: Address) {
    let others = |w: &World| w.keepers(&chunk).into_iter().filter(move |node| *node != leaver);
    assert!(others(world).filter(|node| !world.is_liar(*node)).count() >= 6);
    world.leave(leaver);
    world.run_until("it has left", secs(1800), |w| !w.is_member(leaver));
}

#[test]
fn two_holders_that_give_no_proofs_do_not_keep_a_leaver_for_good() {
    let (mut world, chunk) = with_four_spares();
    let holders = world.holders(&chunk);
    holders[1..3].iter().for_each(|node| world.corrupt(*node, Denier));
    assert_leaves(&mut world, holders[0], chunk);
}

/// Only five fetch the chunk, and nobody else can tell that two of them lie.
#[test]
fn two_holders_that_give_no_proofs_do_not_keep_a_leaver_in_a_network_without_spares() {
    let mut setup = Setup::new(74).one_section(7);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 16);
    let chunk = world.stock(1, 1024)[0];
    let holders = world.holders(&chunk);
    holders[1..3].iter().for_each(|node| world.corrupt(*node, Denier));
    world.leave(holders[0]);
    world.run_until("it has left", secs(900), |w| !w.is_member(holders[0]));
}

#[test]
fn three_holders_that_deny_a_chunk_do_not_keep_a_leaver_with_an_extra_copy_for_good() {
    let (mut world, chunk) = with_four_spares();
    let leaver = nearest(&world, &chunk, 9)[8];
    world.add_node_under(Prefix::of(&chunk, 10));
    world.settle();
    world.holders(&chunk)[..3].iter().for_each(|node| world.corrupt(*node, Denier));
    assert_leaves(&mut world, leaver, chunk);
}

/// Denies one node a chunk in every way, as if it had not fetched it yet.
#[derive(Debug)]
struct Hider(PublicKey);

impl Liar for Hider {
    fn hear(&mut self, cx: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        let response = match message.request()? {
            Request::Read { .. } => Response::Absent,
            Request::Custody(custody::Request::ListShare { .. }) => {
                custody::Response::List { chunks: Vec::new(), more: false }.into()
            }
            Request::Custody(custody::Request::Prove { .. }) => custody::Response::Missing.into(),
            _ => return None,
        };
        (from == self.0).then(|| Reply { tip: cx.tip(), response })
    }
}

/// They look like holders that are slow, until they have taken the chunk from the leaver.
#[test]
fn two_holders_that_hide_a_chunk_from_a_leaver_do_not_keep_it_for_good() {
    let (mut world, chunk) = with_four_spares();
    let leaver = nearest(&world, &chunk, 9)[8];
    world.add_node_under(Prefix::of(&chunk, 10));
    world.settle();
    let key = world.key(leaver);
    world.holders(&chunk)[..2].iter().for_each(|node| world.corrupt(*node, Hider(key)));
    world.leave(leaver);
    world.run_until("it has left", secs(600), |w| !w.is_member(leaver));
}

/// Has the leaver's chunk, and shows it in no answer. But it takes the chunk whenever it is sent.
#[derive(Debug)]
struct Sink(PublicKey);

impl Liar for Sink {
    fn hear(&mut self, cx: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        let response = match message.custody() {
            Some(custody::Request::Has { chunks }) => {
                custody::Response::Held(vec![false; chunks.len()])
            }
            Some(custody::Request::Compare { .. }) => {
                custody::Response::Digests { parts: vec![None; 16], full: false, leaving: false }
            }
            _ => return Hider(self.0).hear(cx, from, message),
        };
        (from == self.0).then(|| Reply { tip: cx.tip(), response: response.into() })
    }
}

/// A holder is about to leave, and so many of the others hide its chunks from it.
fn with_sinks(spares: u8, liars: usize) -> (World, Address, HostId, Vec<HostId>) {
    let mut setup = Setup::new(78).one_section(10);
    setup.params.spares = spares;
    let mut world = World::grown(setup, 24);
    let chunk = world.stock(1, 1024)[0];
    let mut holders = world.holders(&chunk);
    let leaver = holders.remove(0);
    holders.truncate(liars);
    let key = world.key(leaver);
    holders.iter().for_each(|node| world.corrupt(*node, Sink(key)));
    world.run_for(secs(60));
    (world, chunk, leaver, holders)
}

#[test]
fn holders_that_take_a_chunk_and_go_on_denying_it_do_not_keep_a_leaver() {
    for (spares, liars) in [(0, 2), (0, 3), (4, 2), (4, 3)] {
        let (mut world, chunk, leaver, _) = with_sinks(spares, liars);
        world.leave(leaver);
        world.run_until("it has left", secs(900), |w| has_left(w, leaver));
        world.kill(leaver);
        assert!(world.keepers(&chunk).iter().filter(|node| !world.is_liar(**node)).count() >= 4);
    }
}

/// Open: journal/bugs/liars-keep-a-leaver.md. To the leaver these two are holders on very slow links.
#[test]
#[should_panic(expected = "in vain until it has left")]
fn two_holders_that_neither_show_a_chunk_nor_take_it_do_not_keep_a_leaver_for_good() {
    let (mut world, _, leaver, liars) = with_sinks(4, 2);
    world.drop_messages(move |e| e.from == leaver && liars.contains(&e.to) && e.is_copy());
    world.leave(leaver);
    world.run_until("it has left", secs(1200), |w| has_left(w, leaver));
}

/// The spares have the chunk at once, and may all be liars. The holders are honest, and slow.
#[test]
fn leavers_wait_for_slow_holders_although_four_spares_have_proofs() {
    let mut setup = Setup::new(76).one_section(4);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 30);
    let (client, (chunk, bytes)) = (world.add_client(), chunk_of_plain_adults(&mut world));
    world.write(client, (chunk, bytes)).unwrap();
    world.run_for(secs(5));
    let near = nearest(&world, &chunk, 18);
    let (leavers, holders) = (near[..9].to_vec(), near[9..14].to_vec());
    let slow = world.drop_messages(move |e| {
        e.is_copy() && (holders.contains(&e.from) || holders.contains(&e.to))
    });
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(400));
    assert!(near[9..14].iter().all(|holder| !world.disk(*holder).has(&chunk)));
    assert!(near[14..].iter().all(|spare| world.disk(*spare).has(&chunk)));
    let has_gone = leavers.iter().any(|node| !world.is_member(*node));
    assert!(!has_gone, "a leaver has gone before any of the next holders had its chunk");
    world.unfilter(slow);
    await_leaves(&mut world, leavers, &[chunk]);
}

/// Two holders withhold their proofs until spares have taken their places. The other three are slow.
#[test]
fn a_holder_that_proves_after_all_takes_its_place_back_from_the_spare() {
    let mut setup = Setup::new(76).one_section(4);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 30);
    let (client, (chunk, bytes)) = (world.add_client(), chunk_of_plain_adults(&mut world));
    world.write(client, (chunk, bytes)).unwrap();
    world.run_for(secs(5));
    let leaver = nearest(&world, &chunk, 9)[8];
    world.add_node_under(Prefix::of(&chunk, 10));
    world.settle();
    let mut honest = world.holders(&chunk);
    let liars = honest.split_off(3);
    honest.iter().for_each(|holder| world.damage(*holder, chunk));
    let slow = world.drop_messages(move |e| {
        e.is_copy() && (honest.contains(&e.from) || honest.contains(&e.to))
    });
    let withheld = world.drop_messages(move |e| is_proof(e) && liars.contains(&e.from));
    world.leave(leaver);
    assert_waits(&mut world, leaver, 300);
    world.unfilter(withheld);
    assert_waits(&mut world, leaver, 120);
    world.unfilter(slow);
    await_leaves(&mut world, vec![leaver], &[chunk]);
}

#[test]
fn spares_stand_in_for_the_full_holders_of_a_leavers_extra_copy() {
    let mut setup = Setup::new(77).one_section(7);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 24);
    let chunk = world.stock(1, 1024)[0];
    let leaver = nearest(&world, &chunk, 9)[8];
    world.add_node_under(Prefix::of(&chunk, 10));
    world.settle();
    let full = world.holders(&chunk)[..2].to_vec();
    world.drop_messages(|e| matches!(e.message.custody(), Some(custody::Request::Complain { .. })));
    for &node in &full {
        world.kill(node);
        world.delete_file(node, chunk);
        world.fill_disk(node, Some(0));
        world.restart(node);
    }
    world.run_for(secs(30));
    world.leave(leaver);
    world.run_until("it has left", secs(60), |w| !w.is_member(leaver));
    assert!(full.iter().all(|node| !world.disk(*node).has(&chunk)));
}

#[test]
fn a_leaver_goes_although_all_but_three_of_the_next_keepers_are_full() {
    let mut world = one_section(66, 7, 30);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let (address, near) = (chunk.0, nearest(&world, &chunk.0, 9));
    near[4..].iter().for_each(|node| world.fill_disk(*node, Some(0)));
    // The write itself must not get them demoted.
    world.drop_messages(|e| matches!(e.message.custody(), Some(custody::Request::Complain { .. })));
    world.write(client, chunk).unwrap();
    world.run_for(secs(60));
    world.leave(near[0]);
    world.run_for(secs(60));
    assert_eq!(world.node(near[0]).unwrap().held_up(), Some(HeldUp::Room));
    world.run_until("it has left", secs(600), |w| has_left(w, near[0]));
    world.kill(near[0]);
    assert_readable(&mut world, address);
    for &node in &near[4..] {
        world.fill_disk(node, None);
        world.restart(node);
    }
    assert_returns(&mut world, address);
}

/// As in the outside check's `slow-wild`. Those who stay have the chunks, so only proofs are lacking,
/// which would take their uplinks 45 s if all were equally busy, and 150 s if one had to prove every copy.
#[test]
fn many_leavers_on_slow_links_get_their_proofs() {
    let mut world = one_section(303, 7, 14);
    // The proofs of smaller chunks fit in a packet, and the simulator lets those pass any queue.
    let chunks = world.stock(150, 64 << 10);
    let mut leavers = world.grow(50);
    world.settle();
    for node in world.nodes() {
        world.set_bandwidth(node, Bandwidth { up: 30_000, ..Bandwidth::HOME });
    }
    let (start, among) = (world.now(), leavers.clone());
    let proofs = world.record(is_proof);
    let reads = world.record(|e| matches!(e.message.response(), Some(Response::Slice(_))));
    let gossip = world.record(move |e| {
        matches!(e.message.custody(), Some(custody::Request::Compare { .. }))
            && among.contains(&e.from)
            && among.contains(&e.to)
    });
    leavers.iter().for_each(|node| world.leave(*node));
    while !leavers.is_empty() {
        world.run_for(secs(1));
        world.stop_departed(&mut leavers);
        assert!(world.now() - start < secs(240), "{} are still here", leavers.len());
    }
    let [proofs, reads, gossip] = [proofs, reads, gossip].map(|it| it.count());
    println!("{:?}: {proofs} proofs, {reads} reads, {gossip} comparisons", world.now() - start);
    // Each leaver asks the others when it begins, and again as they go. Every 5 s would be 24 times.
    assert!(reads < proofs / 4 && gossip < 12 * 50 * 49);
    let reader = world.add_client();
    read_all(&mut world, reader, &chunks);
}

/// Twelve of 15 adults leave while 24 nodes join, so the leavers need newcomers to become adults. At 30 KB/s the
/// 15 uplinks carry seven copies of every chunk in 153 s. The outside check allows 200 s.
fn replace_most_of_a_section(up: u64) {
    let mut setup = Setup::new(1002).one_section(7);
    (setup.params.spares, setup.params.chunk_kib) = (2, 16);
    setup.limits.upload = Some(up);
    let mut world = World::grown(setup, 15);
    world.stock(600, 16 << 10);
    world.run_for(secs(30));
    let (mut leavers, before) = (world.nodes()[3..].to_vec(), world.fetched_chunks());
    let mut newcomers = Vec::from_iter((0..24).map(|_| world.add_node()));
    for node in world.nodes() {
        world.set_bandwidth(node, Bandwidth { up, ..Bandwidth::HOME });
    }
    leavers.iter().for_each(|node| world.leave(*node));
    for _ in 0..200 {
        world.run_for(secs(1));
        world.stop_departed(&mut leavers);
    }
    assert!(newcomers.iter().all(|node| world.is_member(*node)), "some have not been admitted");
    newcomers.retain(|node| !world.is_adult(*node));
    let (newcomers, leavers) = (newcomers.len(), leavers.len());
    let fetched = world.fetched_chunks() - before;
    assert!(
        newcomers + leavers == 0,
        "{newcomers} newcomers and {leavers} leavers still wait, after {fetched} fetches"
    );
}

#[test]
fn many_newcomers_take_over_from_leavers_on_fast_links() {
    replace_most_of_a_section(Bandwidth::HOME.up);
}

/// Each promotion makes extra copies of the leavers' chunks. To send those would fill the links.
#[test]
fn many_newcomers_take_over_from_leavers_on_slow_links() {
    replace_most_of_a_section(30_000);
}

/// Only three honest adults stay, so the two leavers wait for good. Nobody else can take the liars' places.
#[test]
fn waiting_leavers_stand_in_for_lying_holders() {
    assert_waiting_leavers_stand_in_for(|| Pretender);
}

fn assert_waiting_leavers_stand_in_for<L: Liar + 'static>(liar: fn() -> L) {
    for seed in 0..4 {
        let mut setup = Setup::new(seed).one_section(4);
        setup.params.spares = 0;
        let mut world = World::grown(setup, 7);
        world.stock(100, 1024);
        let (client, chunk) = (world.add_client(), world.new_chunk(1024));
        let order = nearest(&world, &chunk.0, 7);
        order[..2].iter().for_each(|node| world.corrupt(*node, liar()));
        order[5..].iter().for_each(|node| world.leave(*node));
        world.write(client, chunk).unwrap();
        world.await_repair();
        assert!(order[5..].iter().all(|node| world.is_member(*node)));
    }
}

/// Those behind it have the chunk as spares. The leaver fetches none of those, nor what other leavers hold.
#[test]
fn a_waiting_leaver_that_is_next_in_line_stands_in_for_liars_and_not_for_leavers() {
    for (seed, lies) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut world = one_section(seed, 7, 30);
        world.stock(100, 1024);
        let (client, chunk) = (world.add_client(), world.new_chunk(1024));
        let (address, order) = (chunk.0, nearest(&world, &chunk.0, 6));
        world.drop_messages(is_proof);
        world.leave(order[5]);
        for &holder in &order[..2] {
            if lies { world.corrupt(holder, Pretender) } else { world.leave(holder) }
        }
        world.write(client, chunk).unwrap();
        world.run_for(World::REPAIR_TIME);
        assert!(world.is_member(order[5]));
        assert_eq!((world.missing_copy(), world.disk(order[5]).has(&address)), (None, lies));
    }
}

/// A [`Pretender`] that says that it is leaving, and lists nothing that could be challenged.
#[derive(Debug)]
struct FalseLeaver;

impl Liar for FalseLeaver {
    fn reply(&mut self, cx: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        match &mut reply.response {
            Response::Custody(custody::Response::Digests { parts, leaving, .. }) => {
                parts.fill(None);
                *leaving = true;
            }
            Response::Custody(custody::Response::List { chunks, .. }) => chunks.clear(),
            _ => {}
        }
        Pretender.reply(cx, request, reply)
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// Only three honest adults stay, so the leavers must not count those two as holders without a look.
#[test]
fn waiting_leavers_stand_in_for_liars_that_say_they_leave() {
    assert_waiting_leavers_stand_in_for(|| FalseLeaver);
}

/// Their disks have little room to spare, so they could fetch and delete the same chunks for ever.
#[test]
fn small_leavers_that_stand_in_for_false_ones_come_to_rest_and_get_away() {
    for (seed, spares) in [(0, 0), (1, 0), (2, 2), (3, 2), (4, 4)] {
        let mut setup = Setup::new(seed).one_section(4);
        setup.params.spares = spares;
        let mut world = World::grown(setup, 14);
        let chunks = world.stock(200, 1024);
        world.run_for(secs(30));
        let held = |w: &World, node| chunks.iter().filter(|it| w.disk(node).has(it)).count() as u64;
        let (liars, mut leavers) = (adults(&world)[..3].to_vec(), world.nodes());
        liars.iter().for_each(|node| world.corrupt(*node, FalseLeaver));
        leavers.retain(|node| !liars.contains(node));
        leavers.drain(..3);
        for &node in &leavers {
            world.set_capacity(node, held(&world, node) * 23 / 20 * footprint(1024));
            world.leave(node);
        }
        world.run_for(secs(400));
        let fetched = world.fetched_chunks();
        world.run_for(secs(800));
        assert_eq!(world.fetched_chunks(), fetched);
        for &node in &leavers {
            assert!(Some(held(&world, node) * footprint(1024)) <= world.capacity(node));
        }
        liars.iter().for_each(|node| world.kill(*node));
        world.grow(4);
        await_leaves(&mut world, leavers, &chunks);
    }
}

/// H25. The other side has no limit on its disks, and too many adults stay for a merge to be due.
#[test]
#[should_panic(expected = "it waits for room that the sibling has")]
fn leavers_go_although_only_their_sibling_has_room() {
    let mut world = sides(Setup::new(70).sections(7, 10, 9), [12, 17]);
    assert_eq!(world.sections().len(), 2);
    let (client, chunk) = (world.add_client(), chunk_under(&mut world, prefix("1")));
    let address = chunk.0;
    world.write(client, chunk).unwrap();
    world.run_for(secs(30));
    let leavers = world.keepers(&address);
    for node in nodes_under(&world, prefix("1")).into_iter().filter(|it| !leavers.contains(it)) {
        world.set_capacity(node, footprint(1024) / 2);
    }
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_for(World::CALM_TIME);
    let held_up = |node: &HostId| world.node(*node).expect("it runs").held_up();
    assert!(
        !leavers.iter().any(|node| held_up(node) == Some(HeldUp::Room)),
        "it waits for room that the sibling has"
    );
}
