//! A node that leaves by its own wish takes no needed copy with it.

use sectionstore_protocol::chunk::footprint;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::wire::{NoteBody, custody};
use sectionstore_protocol::{Address, Prefix};
use sectionstore_sim::liar::Pretender;
use sectionstore_sim::{Direction, Envelope, Fate, HostId, Kind, Setup, World, secs};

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
