//! Lost messages, partitions, and the loss of power or of a disk.

use sectionstore_protocol::disk::DiskOp;
use sectionstore_protocol::history::{Vote, VoteKind};
use sectionstore_protocol::node::Stall;
use sectionstore_protocol::wire::{Request, Response};
use sectionstore_protocol::{Address, Hash, Prefix};
use sectionstore_sim::liar::Willing;
use sectionstore_sim::{Direction, Envelope, HostId, Kind, Setup, World, millis, secs};

use crate::words::*;

#[test]
fn s08_a_height_whose_votes_were_dropped_finishes_in_silence() {
    let mut world = one_section(8, 7, 12);
    let (generation, joiner) = (root(&world).generation, world.add_node());
    let dropped = world.record(|e| !votes(e).is_empty());
    let no_votes = world.drop_messages(|e| !votes(e).is_empty());
    world.run_for(secs(10));
    assert!(dropped.count() > 0 && root(&world).generation == generation);

    world.kill(joiner);
    world.drop_messages(|e| e.kind != Kind::Consensus);
    world.run_for(secs(1));
    world.unfilter(no_votes);
    world.run_until("the height finishes", secs(10), |w| w.is_member(joiner));
}

/// Cuts off so many elders and half of the other adults, with a client and a node that wants to
/// join. Asserts that their side gets nowhere, and gives it.
fn cut_off_side(world: &mut World, elders_cut: usize) -> Vec<HostId> {
    let (plain, client) = (adults(world), world.add_client());
    world.save(client, 16);
    let joiner = world.add_node();
    let mut side = [&elders(world)[..elders_cut], &plain[..plain.len() / 2]].concat();
    let known = root(world).generation;
    world.partition(&[&side[..], &[client, joiner]].concat(), Direction::Both);
    world.leave(plain[0]);
    let chunks = [(); 16].map(|()| world.new_chunk(1024));
    let writes = chunks.map(|chunk| world.begin_write(client, chunk));
    world.run_for(secs(90));

    assert!(writes.iter().all(|op| world.outcome(*op).is_some() && !world.succeeded(*op)));
    assert!(side.iter().all(|n| world.node(*n).unwrap().section().unwrap().generation == known));
    assert!(!world.is_member(joiner));
    side.retain(|node| *node != plain[0]);
    side
}

#[test]
fn s11_a_partition_leaves_neither_side_a_quorum() {
    let mut world = one_section(11, 7, 20);
    let before = root(&world);
    let side = cut_off_side(&mut world, 3);
    assert_eq!(root(&world), before);

    let healed = world.now();
    world.heal();
    assert_works(&mut world);
    assert!(entries(&world, healed, is_removal).is_empty());
    assert!(side.iter().all(|node| world.is_adult(*node)));
}

/// A leave needs no elder's report, so here the larger side has something to vote on.
#[test]
fn s11_a_majority_that_is_no_quorum_lets_nobody_go() {
    let mut world = one_section(11, 7, 20);
    let (before, leaver, cut) = (root(&world), adults(&world)[0], elders(&world)[..3].to_vec());
    world.partition(&cut, Direction::Both);
    let cast = world.record(|e| !votes(e).is_empty());
    world.leave(leaver);
    world.run_for(secs(90));
    assert!(cast.count() > 0);
    assert_eq!(root(&world), before);

    world.heal();
    world.run_until("the leaver is let go", secs(60), |w| !w.is_member(leaver));
}

#[test]
fn s11_a_partition_leaves_one_side_a_quorum() {
    let mut world = one_section(11, 7, 20);
    let side = cut_off_side(&mut world, 2);
    assert!(side.iter().all(|node| !world.is_member(*node) && !world.is_elder(*node)));

    world.heal();
    assert_works(&mut world);
    assert!(side.iter().all(|node| world.is_adult(*node)));
}

#[test]
fn s12_a_section_that_loses_power_comes_back_with_every_chunk() {
    let mut world = one_section(12, 7, 20);
    let (client, nodes) = (world.add_client(), world.nodes());
    let chunks = world.save(client, 100);
    // The power goes just after the last acknowledgment, in the middle of a height.
    let voting = world.record(|e| !votes(e).is_empty());
    world.leave(adults(&world)[0]);
    let last = world.save(client, 1);
    world.step_until("a vote is cast", secs(10), |_| voting.count() > 0);
    nodes.iter().for_each(|node| world.cut_power(*node));
    world.run_for(secs(60));

    let back = world.now();
    for node in &nodes {
        world.restart(*node);
        world.run_for(millis(50));
    }
    world.settle();
    assert!(entries(&world, back, is_removal).is_empty());
    for chunk in chunks.into_iter().chain(last) {
        world.read(client, chunk).unwrap();
    }
    assert_works(&mut world);
}

#[test]
fn s13_elders_with_an_old_disk_and_with_none_contradict_no_vote() {
    let mut world = one_section(13, 7, 16);
    let (restored, wiped) = (elders(&world)[0], elders(&world)[1]);
    let backup = world.disk(restored).clone();
    let plain = adults(&world);
    see_off(&mut world, &plain[..1]);
    world.run_for(secs(3600));
    let own_votes = |world: &World, node, recorded: &[Envelope]| -> Vec<Vote> {
        let cast = recorded.iter().filter(|e| e.from == node).flat_map(votes);
        cast.filter(|signed| signed.voter == world.key(node)).map(|signed| signed.vote).collect()
    };

    // A height stays open in which both have voted, and the others hold those votes.
    let cast = world.record(|e| !votes(e).is_empty());
    let open = world.drop_messages(|e| votes(e).iter().any(|v| v.vote.kind == VoteKind::Precommit));
    world.leave(plain[1]);
    world.run_for(millis(900));
    let before = own_votes(&world, restored, &cast.take());
    assert!(before.iter().any(|vote| vote.slot == root(&world).slot() && vote.value.is_some()));
    assert!(backup.journal.head.as_ref().unwrap().generation + 2 < root(&world).generation);

    // Without the proposal it would now vote for nothing, if it voted.
    let uninformed = world.drop_messages(move |e| e.to == restored && proposed(e).is_some());
    world.restart_from(restored, backup);
    world.restart_empty(wiped);
    world.unfilter(open);
    let still_open = world.drop_messages(move |e| e.to != restored && !votes(e).is_empty());
    world.run_for(secs(4));
    let after = cast.take();
    assert!(world.is_up_to_date(restored));
    assert!(own_votes(&world, restored, &after).iter().all(|vote| before.contains(vote)));
    assert_eq!(own_votes(&world, wiped, &after), []);

    [uninformed, still_open].into_iter().for_each(|filter| world.unfilter(filter));
    assert_works(&mut world);
    assert!(world.is_adult(restored) && world.is_adult(wiped) && root(&world).banned.is_empty());
}

/// A new chunk that has no elder among its holders.
fn chunk_away_from_elders(world: &mut World) -> (Address, sectionstore_protocol::chunk::Chunk) {
    loop {
        let chunk = world.new_chunk(1024);
        if !world.holders(&chunk.0).iter().any(|holder| world.is_elder(*holder)) {
            return chunk;
        }
    }
}

#[test]
fn s21_removed_holders_and_a_minority_of_elders_acknowledge_nothing() {
    let mut world = one_section(21, 7, 40);
    let (client, chunk) = (world.add_client(), chunk_away_from_elders(&mut world));
    world.locate(client, chunk.0).unwrap();
    let side = [&world.holders(&chunk.0)[..], &elders(&world)[..2]].concat();
    side.iter().for_each(|node| world.corrupt(*node, Willing::at(root(&world))));
    world.partition(&[&side[..], &[client]].concat(), Direction::Both);
    await_removal(&mut world, &side);

    let replies = world.record(move |e| e.to == client);
    assert!(world.write(client, chunk.clone()).is_err());
    let replies = replies.take();
    let count = |wanted: fn(&Response) -> bool| {
        replies.iter().filter(|e| e.message.response().is_some_and(wanted)).count()
    };
    assert!(count(|response| matches!(response, Response::Receipt(_))) >= 5);
    assert!(count(|response| matches!(response, Response::Confirmed(_))) >= 2);
}

#[test]
fn s28_a_torn_file_is_never_acknowledged_or_served_and_is_replaced() {
    let mut world = one_section(28, 7, 12);
    let (client, chunk) = (world.add_client(), world.new_chunk(64 * 1024));
    let (address, holders) = (chunk.0, world.holders(&chunk.0));
    holders.iter().for_each(|holder| world.slow_disk(*holder, Some(secs(2))));
    world.begin_write(client, chunk.clone());
    let writing = |w: &World, node| w.is_writing(node, |op| matches!(op, DiskOp::Put { .. }));
    world.step_until("all are writing", secs(5), |w| holders.iter().all(|h| writing(w, *h)));
    world.kill(client);
    for holder in &holders {
        world.cut_power(*holder);
        world.slow_disk(*holder, None);
        world.restart(*holder);
        assert!(world.disk(*holder).has_damaged(&address));
    }
    world.run_for(secs(1));

    let served = world.ask(holders[0], Request::Read { address, range: None }).unwrap().response;
    assert!(matches!(served, Response::Absent | Response::Refused(_)), "{served:?}");
    let offer = Request::Write { address, nonce: Hash([0; 32]), chunk: None };
    let receipt = world.ask(holders[1], offer).unwrap().response;
    assert!(matches!(receipt, Response::Lacks { .. } | Response::Refused(_)), "{receipt:?}");

    let client = world.add_client();
    let retry = world.begin_rewrite(client, chunk.clone());
    world.finish(retry);
    assert!(world.succeeded(retry));
    world.settle();
    assert_eq!(world.read(client, address), Ok(chunk.1.bytes));
}

#[test]
fn s29_a_write_does_not_wait_for_one_hung_holder_but_does_for_two() {
    let mut world = World::grown(Setup::new(29).one_section(7), 30);
    let client = world.add_client();
    world.locate(client, Prefix::ROOT.first()).unwrap();

    let chunk = chunk_away_from_elders(&mut world);
    let hung = world.holders(&chunk.0)[0];
    world.pause(hung);
    let write = world.begin_write(client, chunk);
    world.finish(write);
    assert!(world.succeeded(write) && world.latency(write) < Some(millis(300)));
    world.resume(hung);

    let chunk = chunk_away_from_elders(&mut world);
    let (address, hung) = (chunk.0, world.holders(&chunk.0)[..2].to_vec());
    hung.iter().for_each(|holder| world.pause(*holder));
    let write = world.begin_write(client, chunk);
    world.step_until("one is removed", secs(60), |w| hung.iter().any(|h| !w.is_member(*h)));
    assert!(world.outcome(write).is_none());
    world.finish(write);
    let holders = world.holders(&address);
    assert!(world.succeeded(write));
    assert!(holders.iter().filter(|holder| world.disk(**holder).has(&address)).count() >= 4);
}

#[test]
fn a_fifth_holder_that_answers_an_offer_late_gets_the_chunk_from_the_writer() {
    let mut world = World::grown(Setup::new(29).one_section(7), 30);
    let client = world.add_client();
    let chunk = chunk_away_from_elders(&mut world);
    let (address, late) = (chunk.0, world.holders(&chunk.0)[0]);
    world.pause(late);
    let write = world.begin_rewrite(client, chunk);
    world.finish(write);
    world.resume(late);
    world.run_for(secs(1));
    assert!(world.succeeded(write) && world.disk(late).has(&address));
    assert_eq!(world.fetched_chunks(), 0);
}

#[test]
fn an_elder_says_why_it_is_held_up() {
    let mut world = one_section(11, 4, 8);
    let (sitting, plain) = (elders(&world), adults(&world));
    // A process's clock may start anywhere, so it is asked at the time of its next wake-up.
    let stall = |w: &World, node| {
        let node = w.node(node).unwrap();
        node.stall(node.poll_timeout().unwrap())
    };
    assert!(world.nodes().into_iter().all(|node| stall(&world, node).is_none()));

    world.kill(sitting[0]);
    world.slow_disk(sitting[1], Some(secs(120)));
    world.leave(plain[0]);
    world.run_for(secs(20));
    assert_eq!(stall(&world, sitting[1]), Some(Stall::Disk));
    assert_eq!(stall(&world, sitting[2]), Some(Stall::NoQuorum));
    assert_eq!(stall(&world, plain[1]), None);

    world.kill(sitting[1]);
    world.restart(sitting[2]);
    assert_eq!(stall(&world, sitting[2]), Some(Stall::CatchingUp));
    world.run_for(secs(20));
    assert_eq!(stall(&world, sitting[2]), Some(Stall::RecoveringVotes));

    world.slow_disk(sitting[1], None);
    sitting[..2].iter().for_each(|node| world.restart(*node));
    world.run_until("all vote", secs(60), |w| sitting.iter().all(|node| stall(w, *node).is_none()));
}
