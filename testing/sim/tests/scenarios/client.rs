//! What reads and writes cost, and how they fail.

use std::collections::BTreeSet;
use std::time::Duration;

use sectionstore_protocol::chunk::{BadChunk, Chunk};
use sectionstore_protocol::client::{BadProof, ReadError, WriteError, WriteProof};
use sectionstore_protocol::wire::{Refusal, Reply, Request, Response};
use sectionstore_protocol::{Address, Hash, Prefix};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Bandwidth, Fate, HostId, Kind, Setup, World, millis, secs};

use crate::words::{nearest, one_section};

const NOWHERE: Address = Address([9; 32]);

/// One section of 20, a client with a current map, and a chunk that it has saved.
fn stocked(seed: u32) -> (World, HostId, Address) {
    let mut world = one_section(seed, 7, 20);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.run_for(secs(1));
    (world, client, chunk)
}

/// Keeps the client's calls from `nodes`, which stay members.
fn hide(world: &mut World, client: HostId, nodes: &[HostId]) {
    let nodes = nodes.to_vec();
    world.drop_messages(move |envelope| envelope.from == client && nodes.contains(&envelope.to));
}

/// The simulated time of one read that must succeed.
#[track_caller]
fn time_read(world: &mut World, client: HostId, chunk: Address) -> Duration {
    let began = world.now();
    assert!(world.read(client, chunk).is_ok());
    world.now() - began
}

#[test]
fn a_read_with_a_current_map_is_one_round_trip() {
    let (mut world, client, chunk) = stocked(1);
    let before = world.client(client).stats().messages;
    (0..50).for_each(|_| assert!(time_read(&mut world, client, chunk) < millis(100)));
    for range in [0..1, 1000..5000, 7000..7001] {
        let read = world.begin_read(client, chunk, Some(range));
        world.finish(read);
        assert!(world.succeeded(read));
    }
    assert_eq!(world.client(client).stats().messages - before, 53);
}

#[test]
fn a_read_hedges_past_hung_holders_and_then_avoids_them() {
    let (mut world, client, chunk) = stocked(2);
    // The holder that the client prefers must be among them.
    let reads = world.record(move |e| e.from == client && e.kind == Kind::Read);
    time_read(&mut world, client, chunk);
    let (preferred, mut hung) = (reads.take()[0].to, world.holders(&chunk));
    hung.sort_by_key(|holder| *holder != preferred);
    hide(&mut world, client, &hung[..4]);
    (0..100).for_each(|_| assert!(time_read(&mut world, client, chunk) < secs(3)));
    assert!((1..=8).contains(&world.client(client).stats().hedges));
}

#[test]
fn a_read_outlasts_an_outage_that_swallows_its_calls() {
    let (mut world, client, chunk) = stocked(11);
    let outage = world.drop_messages(|envelope| envelope.kind == Kind::Read);
    let read = world.begin_read(client, chunk, None);
    world.run_for(secs(10));
    world.unfilter(outage);
    world.finish(read);
    assert!(world.succeeded(read));
}

/// Each transfer takes ten seconds alone, so hedges that share a link would starve them all.
#[test]
fn hedges_do_not_pile_onto_links_that_are_slow_already() {
    let mut world = one_section(13, 4, 7);
    let writer = world.add_client();
    let chunks: Vec<_> = (0..4).map(|_| world.new_chunk(1 << 20)).collect();
    chunks.iter().for_each(|chunk| drop(world.write(writer, chunk.clone()).unwrap()));
    world.run_for(secs(300));
    let slow = Bandwidth { up: 100_000, ..Bandwidth::HOME };
    world.nodes().into_iter().for_each(|node| world.set_bandwidth(node, slow));

    let reader = world.add_client();
    let reads: Vec<_> = chunks.iter().map(|(at, _)| world.begin_read(reader, *at, None)).collect();
    for read in reads {
        let outcome = world.finish(read);
        assert!(world.succeeded(read), "{outcome:?}");
    }
}

#[test]
fn busy_holders_do_not_send_a_read_round_the_whole_section() {
    let (mut world, client, chunk) = stocked(12);
    let copies = world.sections()[0].closest(&chunk, 7);
    let keepers: Vec<_> = copies.iter().map(|(address, _)| world.node_at(address)).collect();
    keepers.iter().for_each(|keeper| world.corrupt(*keeper, Misleads::AsBusy));
    let read = world.begin_read(client, chunk, None);
    let asked = world.record(move |e| e.from == client && e.kind == Kind::Read);
    world.run_for(millis(700));
    keepers.iter().for_each(|keeper| world.reform(*keeper));
    world.finish(read);
    assert!(world.succeeded(read));
    assert!(asked.take().iter().all(|envelope| keepers.contains(&envelope.to)));
}

#[derive(Debug)]
enum Misleads {
    AsBusy,
    WithWrongBytes,
    WithAnInflatedTip,
}

impl Liar for Misleads {
    fn reply(&mut self, _: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        match (self, request) {
            (Self::WithWrongBytes, Request::Read { .. }) => {
                reply.response = Response::Whole(vec![0; 1024].into());
            }
            (Self::AsBusy, Request::Read { .. }) => {
                reply.response = Response::Refused(Refusal::Busy)
            }
            (Self::WithAnInflatedTip, Request::Read { .. }) => reply.tip.generation = u64::MAX,
            _ => {}
        }
        Some(reply)
    }
}

#[test]
fn a_holder_that_sends_wrong_bytes_is_asked_once() {
    let (mut world, client, chunk) = stocked(3);
    for holder in world.holders(&chunk).into_iter().skip(1) {
        world.corrupt(holder, Misleads::WithWrongBytes);
    }
    let wrong = world.record(move |envelope| {
        let lie = Response::Whole(vec![0; 1024].into());
        envelope.to == client && envelope.message.response() == Some(&lie)
    });
    let reads: Vec<_> = (0..5).map(|_| world.begin_read(client, chunk, None)).collect();
    reads.into_iter().for_each(|read| drop(world.finish(read)));
    assert!(!wrong.take().is_empty());
    (0..100).for_each(|_| assert!(world.read(client, chunk).is_ok()));
    assert_eq!(wrong.count(), 0);
}

#[test]
fn inflated_tips_cause_no_storm_of_lookups() {
    let (mut world, client, chunk) = stocked(4);
    for holder in world.holders(&chunk) {
        world.corrupt(holder, Misleads::WithAnInflatedTip);
    }
    let before = world.client(client).stats().corrections;
    for _ in 0..1000 {
        world.begin_read(client, chunk, None);
        world.run_for(millis(10));
    }
    assert!(world.client(client).stats().corrections - before <= 20);
}

#[test]
fn a_missing_chunk_takes_no_quorum_and_is_looked_for_everywhere_only_if_a_keeper_is_silent() {
    let (mut world, client, _) = stocked(5);
    world.run_for(secs(30));
    let calls = world.record(move |e| e.from == client && e.message.request().is_some());
    let asked = |world: &mut World| {
        assert_eq!(world.read(client, NOWHERE), Err(ReadError::Unavailable));
        let calls = calls.take();
        assert!(calls.iter().all(|call| call.kind != Kind::Confirm));
        BTreeSet::from_iter(calls.iter().filter(|call| call.kind == Kind::Read).map(|call| call.to))
    };
    let few = asked(&mut world);
    assert!(nearest(&world, &NOWHERE, 8).iter().all(|node| few.contains(node)) && few.len() < 20);

    let last_spare = world.sections()[0].closest(&NOWHERE, 7)[6].0;
    let last_spare = world.node_at(&last_spare);
    hide(&mut world, client, &[last_spare]);
    let many = asked(&mut world);
    assert!(world.nodes().iter().all(|node| many.contains(node) || *node == last_spare));
}

#[test]
fn a_read_walks_outward_to_a_copy_far_from_its_place() {
    let (mut world, client, _) = stocked(6);
    let (address, chunk) = world.new_chunk(100);
    let holders = world.holders(&address);
    world.write(client, (address, chunk)).unwrap();
    // A dozen closer nodes come, and are hidden, before anybody drops a displaced copy.
    let near = Prefix::of(&address, 9);
    let closer: Vec<_> = (0..12).map(|_| world.add_node_under(near)).collect();
    world
        .run_until("they are adults", secs(60), |world| world.sections()[0].adults().count() == 32);
    hide(&mut world, client, &closer);
    assert!(world.holders(&address).iter().all(|holder| !holders.contains(holder)));
    world.locate(client, address).unwrap();
    assert!(world.read(client, address).is_ok());
}

#[test]
fn concurrent_writes_share_their_confirmations() {
    let (mut world, client, _) = stocked(7);
    let before = world.sent_by(client).of(Kind::Confirm);
    let chunks: Vec<_> = (0..200).map(|_| world.new_chunk(100)).collect();
    let writes: Vec<_> = chunks.into_iter().map(|chunk| world.begin_write(client, chunk)).collect();
    for write in writes {
        world.finish(write);
        assert!(world.succeeded(write));
    }
    assert!((world.sent_by(client).of(Kind::Confirm) - before).messages <= 10 * 7);
}

/// The slower of the two clients needs longer for a round trip than the section for an entry.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn writes_are_confirmed_while_the_section_decides_entry_after_entry() {
    for extra_delay in [0, 200] {
        let (mut world, client, _) = stocked(8);
        world.filter(move |envelope| match envelope.from == client || envelope.to == client {
            true => Fate::Delay(millis(extra_delay)),
            false => Fate::Deliver,
        });
        let (began, mut writes) = (world.now(), Vec::new());
        for tick in 0..200 {
            world.add_node();
            world.run_for(millis(150));
            if tick % 5 == 0 && tick < 120 {
                let chunk = world.new_chunk(100);
                writes.push(world.begin_write(client, chunk));
            }
        }
        let entries = world.history().since(began).len();
        assert!(entries >= 60, "only {entries} entries");
        assert!(writes.into_iter().all(|write| world.succeeded(write)));
    }
}

#[test]
fn a_proof_of_saving_holds_only_as_it_is() {
    let (mut world, client, _) = stocked(9);
    let (one, other) = (world.new_chunk(10), world.new_chunk(10));
    let (proof, later) = (world.write(client, one).unwrap(), world.write(client, other).unwrap());
    let altered = |alter: &dyn Fn(&mut WriteProof)| {
        let mut proof = proof.clone();
        alter(&mut proof);
        proof.verify(world.network())
    };
    let confirmed = std::sync::Arc::make_mut;
    assert_eq!(altered(&|_| {}), Ok(()));
    assert_eq!(altered(&|p| _ = p.holders.pop_last()), Err(BadProof::Receipts));
    assert_eq!(altered(&|p| p.receipt.nonce = Hash([0; 32])), Err(BadProof::Receipts));
    assert_eq!(altered(&|p| p.confirmed = later.confirmed.clone()), Err(BadProof::Unbound));
    let short = altered(&|p| _ = confirmed(&mut p.confirmed).signatures.pop_last());
    let padded = altered(&|p| confirmed(&mut p.confirmed).covers.push(Hash([0; 32])));
    assert!(matches!(
        [short, padded],
        [Err(BadProof::Confirmation(_)), Err(BadProof::Confirmation(_))]
    ));
}

#[test]
fn a_write_says_what_stops_it() {
    let mut young = World::grown(Setup::new(10), 4);
    let (client, chunk) = (young.add_client(), young.new_chunk(10));
    assert_eq!(young.write(client, chunk).err(), Some(WriteError::TooFewAdults));

    let (mut world, client, first) = stocked(10);
    let (address, chunk) = world.new_chunk(10);
    let unstamped = Chunk { stamp: world.new_chunk(10).1.stamp, ..chunk.clone() };
    let refused = world.write(client, (address, unstamped)).err();
    assert_eq!(refused, Some(WriteError::Chunk(BadChunk::Unstamped)));
    let huge = world.new_chunk(2 << 20);
    assert_eq!(world.write(client, huge).err(), Some(WriteError::Chunk(BadChunk::TooLarge)));

    let no_quorum = world.drop_messages(|envelope| envelope.kind == Kind::Confirm);
    assert_eq!(world.write(client, (address, chunk)).err(), Some(WriteError::NoQuorum));
    world.unfilter(no_quorum);

    // A holder that has a spare copy of an earlier chunk would rightly delete it, and take this one.
    let can_make_room = |world: &World, node: &HostId| {
        let is_spare = |it| world.disk(*node).has(it) && !world.holders(it).contains(node);
        [first, address].iter().any(is_spare)
    };
    let chunk = loop {
        let chunk = world.new_chunk(10);
        if !world.holders(&chunk.0)[..2].iter().any(|holder| can_make_room(&world, holder)) {
            break chunk;
        }
    };
    world.holders(&chunk.0)[..2].iter().for_each(|holder| world.fill_disk(*holder, Some(0)));
    assert_eq!(world.write(client, chunk).err(), Some(WriteError::Full));

    let (other, chunk) = (world.add_client(), world.new_chunk(10));
    world.nodes().into_iter().for_each(|node| world.fill_disk(node, None));
    let hung = world.holders(&chunk.0)[..2].to_vec();
    world
        .drop_messages(move |envelope| envelope.kind == Kind::Write && hung.contains(&envelope.to));
    assert_eq!(world.write(other, chunk).err(), Some(WriteError::TooFewReceipts(3)));
}
