//! Giving up a copy waits neither for a section to fall quiet, nor for a verdict on who lies.

mod evidence;
mod misdated;
mod quotas;

use sectionstore_protocol::Prefix;
use sectionstore_protocol::chunk::footprint;
use sectionstore_protocol::disk::DiskOp;
use sectionstore_protocol::wire::Response;
use sectionstore_protocol::wire::custody::Request;
use sectionstore_sim::{Fate, Kind, Setup, World, millis, secs};

use crate::names::{name_under, publish};
use crate::words::*;

/// A name under `prefix` gets a version each second, and each request for a proof takes longer than that.
#[track_caller]
fn await_beside_a_busy_name(world: &mut World, prefix: Prefix, is_done: impl Fn(&World) -> bool) {
    world.filter(|e| match e.message.custody() {
        Some(Request::Prove { .. }) => Fate::Delay(millis(1800)),
        _ => Fate::Deliver,
    });
    let (name, client) = (name_under(world, prefix), world.add_client());
    let (start, mut chain) = (world.now(), Vec::new());
    while !is_done(world) {
        assert!(world.now() - start < secs(120), "it still has its copies");
        publish(world, client, &name, &mut chain);
        world.run_for(millis(500));
    }
    assert!(chain.len() > 1);
}

#[test]
fn a_full_node_deletes_beside_a_busy_name() {
    let mut world = one_section(1, 4, 12);
    world.stock(200, 16);
    let node = adults(&world)[0];
    let capacity = world.disk(node).used_bytes() * 7 / 10;
    world.set_capacity(node, capacity);
    await_beside_a_busy_name(&mut world, Prefix::ROOT, |w| w.disk(node).used_bytes() <= capacity);
}

#[test]
fn a_leaver_goes_beside_a_busy_name() {
    let mut world = one_section(2, 4, 12);
    world.stock(200, 16);
    let leaver = adults(&world)[0];
    world.leave(leaver);
    await_beside_a_busy_name(&mut world, Prefix::ROOT, |w| !w.is_member(leaver));
}

#[test]
fn a_stray_copy_is_deleted_although_its_section_has_a_busy_name() {
    let mut world = sides(Setup::new(3).sections(7, 10, 9), [12, 12]);
    let (client, (address, chunk)) = (world.add_client(), chunk_under(&mut world, prefix("1")));
    world.write(client, (address, chunk.clone())).unwrap();
    let node = world.plain_adults(&world.sections()[0])[0];
    let mut disk = world.disk(node).clone();
    disk.execute(DiskOp::Put { address, chunk }).unwrap();
    world.restart_from(node, disk);
    await_beside_a_busy_name(&mut world, prefix("1"), |w| !w.disk(node).has(&address));
}

/// They were once caught chunk by chunk, which took 1,530 s.
#[test]
fn two_holders_that_let_every_proof_time_out_cost_a_leaver_only_minutes() {
    let mut world = one_section(4, 4, 14);
    let chunks = world.stock(1000, 16);
    let mut mute = nearest(&world, &world.address(adults(&world)[0]), 3);
    let leaver = mute.remove(0);
    world.drop_messages(move |e| is_proof(e) && mute.contains(&e.from));
    world.leave(leaver);
    world.run_until("it has left", secs(360), |w| !w.is_member(leaver));
    world.kill(leaver);
    assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 5));
}

/// The cycle that the rule must not close: each would go on the other's proof.
#[test]
fn a_node_proves_no_copy_that_it_has_asked_others_to_prove() {
    let (mut world, address, old, _) = displaced_copies(5);
    let proves = |world: &mut World| {
        let reply = world.ask(old[0], Request::Prove { address, range: 0..1024 }.into()).unwrap();
        reply.response != sectionstore_protocol::wire::custody::Response::Missing.into()
    };
    assert!(proves(&mut world));
    let deleter = old[0];
    world.drop_messages(move |e| is_proof(e) && e.to == deleter);
    world.set_capacity(deleter, 1);
    world.run_for(secs(1));
    assert!(world.disk(deleter).has(&address) && !proves(&mut world));
}

/// Without a quorum its radius stays, and so it stays one of the four keepers abroad.
#[test]
fn copies_abroad_go_after_other_spares_and_only_to_keep_to_the_capacity() {
    let mut setup = Setup { zones: 4, ..Setup::new(7).one_section(7) };
    setup.params.spares = 6;
    let mut world = World::grown(setup, 24);
    world.name_home_region();
    let chunks = world.stock(600, 16);
    world.await_copies_abroad(secs(60));
    world.drop_messages(|e| e.kind == Kind::Consensus);
    // How many copies a node has as a holder, as a keeper abroad, and otherwise.
    let kinds = |w: &World, node| {
        let mut counts = [0; 3];
        for chunk in chunks.iter().filter(|chunk| w.disk(node).has(chunk)) {
            let kinds = [w.holders(chunk), w.keepers_abroad(chunk)];
            counts[kinds.iter().position(|them| them.contains(&node)).unwrap_or(2)] += 1;
        }
        counts
    };
    let has_all_kinds = |node: &_| kinds(&world, *node).into_iter().min();
    let node = world.nodes().into_iter().max_by_key(has_all_kinds).unwrap();
    let [held, abroad, others]: [u64; 3] = kinds(&world, node);
    assert!(abroad >= 10 && others >= 10, "the scenario needs this");
    world.set_capacity(node, (held + abroad + 1) * footprint(16));
    world.run_for(secs(60));
    assert_eq!(kinds(&world, node), [held, abroad, 0]);
    world.set_capacity(node, held * footprint(16));
    world.run_for(secs(60));
    assert_eq!(kinds(&world, node), [held, 0, 0]);
}

/// The next holders are honest, but so swamped that no copy reaches them and they miss their challenges.
/// The four spares behind them may all lie.
#[test]
fn leavers_wait_for_holders_that_are_too_slow_for_their_challenges() {
    let mut setup = Setup::new(76).one_section(4);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 30);
    let chunks = world.stock(60, 1024);
    let near = nearest(&world, &chunks[0], 14);
    let (leavers, holders) = (&near[..9], near[9..].to_vec());
    let slow = world.drop_messages(move |e| {
        let is_sample = matches!(e.message.response(), Some(Response::Slice(_)));
        (e.is_copy() || is_sample) && (holders.contains(&e.from) || holders.contains(&e.to))
    });
    // Or the elders would demote them, and the spares would rightly be the holders.
    world.drop_messages(|e| matches!(e.message.custody(), Some(Request::Complain { .. })));
    world.run_for(secs(1200));
    leavers.iter().for_each(|node| world.leave(*node));
    world.run_for(secs(400));
    assert!(near[9..].iter().all(|holder| !world.disk(*holder).has(&chunks[0])));
    let has_gone = leavers.iter().any(|node| !world.is_member(*node));
    assert!(!has_gone, "a leaver has gone before any of the next holders had its chunk");
    world.unfilter(slow);
    world.run_until("they have left", secs(600), |w| leavers.iter().all(|it| !w.is_member(*it)));
}
