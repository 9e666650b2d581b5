//! A copy is given up only on fresh proofs of whole copies.

use sectionstore_protocol::disk::DiskOp;
use sectionstore_sim::{Kind, Setup, secs};

use crate::takedowns::withdrawing;
use crate::words::*;

/// The simulator's disk fails every read of a damaged file. A real one fails only those of the damaged leaf.
#[test]
fn a_prover_reads_all_of_its_copy() {
    let mut world = one_section(11, 4, 8);
    let address = world.stock(1, 256 * 1024)[0];
    let holders = world.holders(&address);
    holders.iter().for_each(|holder| world.slow_disk(*holder, Some(secs(1))));
    world.leave(holders[0]);
    world.step_until("it has left", secs(120), |world| {
        let cuts = |node| world.is_writing(node, |op| matches!(op, DiskOp::GetSlice { .. }));
        assert!(!holders.iter().copied().any(cuts), "a proof rests on one leaf");
        !world.is_member(holders[0])
    });
}

#[test]
fn a_leaver_that_has_waited_long_does_not_go_on_its_first_proofs() {
    let mut world = one_section(12, 4, 5);
    let chunk = world.stock(1, 1024)[0];
    let leaver = adults(&world)[0];
    let proofs = world.record(is_proof);
    world.leave(leaver);
    world.run_for(secs(700));
    assert!(proofs.count() >= 4 && world.is_member(leaver), "the scenario needs this");

    let uncopied = world.drop_messages(|e| e.is_copy());
    elders(&world).into_iter().for_each(|prover| world.delete_file(prover, chunk));
    let joiner = world.add_node();
    world.run_until("a sixth adult", secs(900), |world| world.is_adult(joiner));
    world.run_for(secs(30));
    assert!(world.is_member(leaver), "it has left with the only copy");
    world.unfilter(uncopied);
    world.run_until("it has left", secs(900), |world| !world.is_member(leaver));
}

#[test]
fn a_leaver_that_waits_for_a_quorum_renews_its_proofs() {
    let mut world = one_section(13, 4, 8);
    let chunk = world.stock(1, 1024)[0];
    let leaver = world.holders(&chunk)[0];
    world.drop_messages(|e| e.kind == Kind::Consensus);
    world.leave(leaver);
    world.run_for(secs(30));
    assert_eq!(world.node(leaver).unwrap().owed(), None);
    world.drop_messages(is_proof);
    world.run_for(secs(660));
    assert_eq!(world.node(leaver).unwrap().owed(), Some(1));
}

#[test]
fn a_withdrawn_stray_goes_when_its_room_is_needed_and_all_its_holders_have_it() {
    let mut world = sides(Setup::new(3).sections(7, 10, 9), [12, 12]);
    let (client, (address, chunk)) = (world.add_client(), chunk_under(&mut world, prefix("1")));
    world.write(client, (address, chunk.clone())).unwrap();
    world.announce(&withdrawing(&world, world.notices().clone(), &[address]));
    world.run_for(secs(20));
    let node = world.plain_adults(&world.sections()[0])[0];
    let mut disk = world.disk(node).clone();
    disk.execute(DiskOp::Put { address, chunk }).unwrap();
    world.restart_from(node, disk);
    world.run_for(secs(60));
    assert!(world.disk(node).has(&address));

    let holder = world.holders(&address)[0];
    let silent = world.drop_messages(move |e| (e.from, e.to) == (holder, node));
    world.set_capacity(node, 1);
    world.run_for(secs(60));
    assert!(world.disk(node).has(&address));
    world.unfilter(silent);
    world.run_until("it has gone", secs(120), |world| !world.disk(node).has(&address));
}
