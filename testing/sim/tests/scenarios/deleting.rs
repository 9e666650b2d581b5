//! A copy goes, by deletion or with a leaver, only when enough others are sure to keep theirs.
//! Each test takes away one of the conditions.

use std::collections::BTreeSet;

use sectionstore_protocol::Prefix;
use sectionstore_protocol::chunk::footprint;
use sectionstore_protocol::disk::DiskOp;
use sectionstore_protocol::wire::custody::Request;
use sectionstore_sim::liar::{Corrupter, Pretender};
use sectionstore_sim::{Envelope, Fate, HostId, Kind, World, secs};

use crate::words::*;

fn is_prove(envelope: &Envelope) -> bool {
    matches!(envelope.message.custody(), Some(Request::Prove { .. }))
}

fn is_has(envelope: &Envelope) -> bool {
    matches!(envelope.message.custody(), Some(Request::Has { .. }))
}

#[test]
fn a_leaver_does_not_leave_an_extra_copy_to_three_that_may_all_lie() {
    let (mut world, _, old, new) = displaced_copies(60);
    let (leaver, unheard) = (old[0], new[3..].to_vec());
    // What the holders have said before it began to leave does not count.
    world.run_for(secs(10));
    let cut = world.drop_messages(move |e| (is_has(e) || is_prove(e)) && unheard.contains(&e.to));
    world.leave(leaver);
    world.run_for(secs(60));
    assert!(world.is_member(leaver));
    world.unfilter(cut);
    await_removal(&mut world, &[leaver]);
}

#[test]
fn no_copy_is_deleted_unless_five_that_are_ahead_and_stay_prove_theirs() {
    let spoilers: [fn(&mut World, HostId); 4] = [
        |world, holder| world.corrupt(holder, Pretender),
        |world, holder| world.corrupt(holder, Corrupter),
        |world, holder| _ = world.drop_messages(move |e| is_proof(e) && e.from == holder),
        |world, holder| world.leave(holder),
    ];
    for spoil in spoilers {
        let (mut world, chunk, old, new) = displaced_copies(61);
        world.drop_messages(|e| e.kind == Kind::Consensus);
        spoil(&mut world, new[0]);
        world.set_capacity(old[0], footprint(1024));
        world.run_for(secs(1));
        assert!(world.disk(old[0]).has(&chunk));
        world.run_for(secs(30));
        assert_eq!(world.node(old[0]).unwrap().custody().deleted, 0);
    }
}

#[test]
fn a_prover_cannot_foresee_which_kilobyte_it_is_asked_for() {
    let mut world = one_section(62, 4, 8);
    let chunk = world.stock(1, 256 * 1024)[0];
    let asked = world.record(is_prove);
    let leaver = world.holders(&chunk)[0];
    see_off(&mut world, &[leaver]);
    let starts =
        BTreeSet::from_iter(asked.take().iter().filter_map(|e| match e.message.custody() {
            Some(Request::Prove { range, .. }) => Some(range.start),
            _ => None,
        }));
    assert!(starts.len() > 1);
}

#[test]
fn a_leaver_needs_four_proofs_and_needs_them_again_if_a_prover_goes_first() {
    let (mut world, _, old, new) = displaced_copies(63);
    // Two of the five next holders send no proofs, and then one.
    let mute = |node| move |e: &Envelope| is_proof(e) && e.from == node;
    let [first, _] = [new[1], new[2]].map(|node| world.drop_messages(mute(node)));
    world.leave(new[0]);
    world.run_for(secs(40));
    assert!(world.is_member(new[0]) && is_owing(&world, new[0]));

    let undecided = world.drop_messages(|e| e.kind == Kind::Consensus);
    world.unfilter(first);
    world.run_until("its chunk is safe", secs(30), |w| !is_owing(w, new[0]));
    world.drop_messages(is_proof);
    world.kill(old[0]);
    world.run_for(secs(30));
    world.unfilter(undecided);
    await_removal(&mut world, &[old[0]]);
    world.run_for(secs(30));
    assert!(is_owing(&world, new[0]));
}

fn is_owing(world: &World, leaver: HostId) -> bool {
    world.node(leaver).unwrap().owed().is_some()
}

#[test]
fn a_leaver_sees_to_what_is_written_while_it_leaves_and_then_takes_no_more() {
    let mut world = one_section(64, 4, 8);
    let first = world.stock(1, 1024)[0];
    let leaver = world.holders(&first)[0];
    let [second, third] = [(); 2].map(|()| chunk_under(&mut world, Prefix::of(&first, 8)));
    let unproved = |world: &mut World, chunk| {
        world.drop_messages(move |e| {
            matches!(e.message.custody(), Some(Request::Prove { address, .. }) if *address == chunk)
        })
    };
    let held_back = [first, second.0].map(|chunk| unproved(&mut world, chunk));
    world.leave(leaver);
    let client = world.add_client();
    world.write(client, second.clone()).unwrap();
    world.unfilter(held_back[0]);
    world.run_for(secs(40));
    assert!(world.disk(leaver).has(&second.0) && is_owing(&world, leaver));

    world.write(client, third.clone()).unwrap();
    world.run_for(secs(5));
    assert!(!world.disk(leaver).has(&third.0));
    world.unfilter(held_back[1]);
    await_removal(&mut world, &[leaver]);
}

#[test]
fn a_leaver_does_not_count_a_prover_that_has_gone_before_the_last_proof_came() {
    let (mut world, _, _, new) = displaced_copies(65);
    let (leaver, slow, gone) = (new[0], new[1], new[2]);
    world.filter(move |e| match is_proof(e) && (e.from, e.to) == (slow, leaver) {
        true => Fate::Delay(secs(8)),
        false => Fate::Deliver,
    });
    let proofs = world.record(move |e| is_proof(e) && e.to == leaver);
    world.leave(leaver);
    world.run_until("four have sent proofs", secs(10), |_| proofs.count() == 4);
    world.drop_messages(move |e| is_prove(e) && e.from == leaver);
    let member_requests = world.record(move |e| e.is_member_request() && e.from == leaver);
    world.leave(gone);
    world.run_until("a prover has gone", secs(7), |w| !w.is_member(gone));
    world.run_for(secs(20));
    assert!(member_requests.count() == 0 && is_owing(&world, leaver));
}

#[test]
fn a_leaver_sees_to_a_chunk_that_is_on_its_way_to_its_disk() {
    let mut world = one_section(66, 4, 8);
    let (client, leaver) = (world.add_client(), adults(&world)[0]);
    let near = Prefix::of(&world.address(leaver), 8);
    let chunk = chunk_under(&mut world, near);
    world.slow_disk(leaver, Some(secs(2)));
    world.drop_messages(is_prove);
    world.begin_write(client, chunk);
    let is_storing = |w: &World| w.is_writing(leaver, |op| matches!(op, DiskOp::Put { .. }));
    world.step_until("it stores the chunk", secs(20), is_storing);
    world.leave(leaver);
    world.run_for(secs(20));
    assert!(world.is_member(leaver) && is_owing(&world, leaver));
}
