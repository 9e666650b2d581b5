//! Strangers whose cheap requests could use up what others need.

use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::wire::custody::{self, Need};
use sectionstore_protocol::wire::{Call, Forwarded, Refusal, Request, Response};
use sectionstore_protocol::{Address, Hash};
use sectionstore_sim::{HostId, Kind, Message, Setup, World, millis, secs};

const BUSY: Response = Response::Refused(Refusal::Busy);

/// Seven nodes in as many zones, one chunk on all of them, and a stranger.
fn stocked(limits: Limits) -> (World, Address, HostId) {
    let mut world = World::grown(Setup { limits, zones: 7, ..Setup::new(1).one_section(4) }, 7);
    let (chunk, stranger) = (world.stock(1, 100_000)[0], world.add_client());
    (world, chunk, stranger)
}

fn send(world: &mut World, from: HostId, to: HostId, count: usize, request: &Request) {
    let call = Call { known: world.section_of(to).tip(), request: request.clone() };
    (0..count).for_each(|_| world.inject(from, to, Message::Call(call.clone())));
    world.run_for(millis(100));
}

/// Has `flooder` send a flood of `request`, which must be refused in part. Then `other` sends one,
/// which must not be.
fn assert_served(world: &mut World, [node, flooder, other]: [HostId; 3], request: &Request) {
    let refusals = world.record(move |e| e.from == node && e.message.response() == Some(&BUSY));
    send(world, flooder, node, 300, request);
    assert!(!refusals.take().is_empty());
    send(world, other, node, 1, request);
    assert!(refusals.take().iter().all(|refusal| refusal.to != other));
}

#[test]
fn a_stranger_cannot_use_up_the_copies_that_a_node_promises_to_repair() {
    let (mut world, address, stranger) =
        stocked(Limits { upload: Some(100_000), ..<_>::default() });
    let (nodes, need) = (world.nodes(), Need::Urgent { copies: 0 });
    let fetch = custody::Request::Fetch { address, need }.into();
    assert_served(&mut world, [nodes[0], stranger, nodes[1]], &fetch);
}

#[test]
fn a_stranger_cannot_keep_members_from_the_history() {
    let (mut world, _, stranger) = stocked(Limits::default());
    let (nodes, entries) = (world.nodes(), Request::Entries { last: Hash([0; 32]), max_bytes: 0 });
    world.slow_disk(nodes[0], Some(secs(2)));
    assert_served(&mut world, [nodes[0], stranger, nodes[1]], &entries);
}

#[test]
fn a_stranger_who_fills_a_disks_queue_leaves_room_for_a_reader_elsewhere() {
    let (mut world, address, stranger) = stocked(Limits::default());
    // A node that is no member yet is a stranger with a source of its own.
    let (node, reader) = (world.nodes()[0], world.add_node());
    world.kill(reader);
    world.slow_disk(node, Some(secs(2)));
    assert_served(&mut world, [node, stranger, reader], &Request::Read { address, range: None });
}

/// A member that has heard the name takes samples beside its challenge, which needs two answers.
#[test]
fn a_stranger_who_fills_a_disks_queue_does_not_make_a_named_node_fail() {
    let (mut world, address, stranger) = stocked(Limits::default());
    let [node, liar, member] = [0, 1, 2].map(|at| world.nodes()[at]);
    let compares =
        world.record(|e| matches!(e.message.custody(), Some(custody::Request::Compare { .. })));
    world.run_for(secs(20));
    let mut compare = compares.take()[0].message.custody().unwrap().clone();
    let custody::Request::Compare { suspicions, .. } = &mut compare else { unreachable!() };
    *suspicions = vec![custody::Suspicion { member: world.address(node), chunk: Some(address) }];
    let failures = world.record(move |e| match e.message.custody() {
        Some(custody::Request::Compare { suspicions, .. }) => {
            e.from == member && !suspicions.is_empty()
        }
        _ => false,
    });
    let read = Request::Read { address, range: Some(0..1) };
    world.slow_disk(node, Some(secs(2)));
    send(&mut world, stranger, node, 300, &read);
    world.inject_call(liar, member, compare.into());
    for _ in 0..6000 {
        world.inject_call(stranger, node, read.clone());
        world.run_for(millis(1));
    }
    assert_eq!(failures.count(), 0, "an honest node has failed its challenge");
}

#[test]
fn a_stranger_gets_little_passed_on_and_leaves_room_for_others() {
    let (mut world, address, stranger) = stocked(Limits::default());
    let (holders, nonce) = (world.holders(&address), Hash([0; 32]));
    let (node, holder) = (holders[0], holders[1]);
    let spare = world.nodes().into_iter().find(|node| !holders.contains(node)).unwrap();
    let key = |world: &World, node| world.disk(node).identity.key.public();
    let write =
        |to, chunk| Request::Forward { to, request: Forwarded::Write { address, nonce, chunk } };
    let passed_on = world.record(move |e| {
        e.from == node && e.kind == Kind::Write && e.to != stranger && e.message.request().is_some()
    });

    let (to_holder, to_spare, other_chunk) =
        (key(&world, holder), key(&world, spare), world.new_chunk(10).1);
    send(&mut world, stranger, node, 1, &write(to_spare, None));
    send(&mut world, stranger, node, 1, &write(to_holder, Some(other_chunk)));
    assert_eq!(passed_on.count(), 0);

    world.slow_disk(holder, Some(secs(4)));
    // All clients are one source, and so is the first node.
    let other = world.nodes().into_iter().rfind(|other| *other != node).unwrap();
    assert_served(&mut world, [node, stranger, other], &write(to_holder, None));
    assert_eq!(passed_on.count(), 1, "a holder gets one write at a time");
}

#[test]
fn strangers_cannot_keep_a_member_from_asking_who_has_a_chunk() {
    let (mut world, address, stranger) = stocked(Limits::default());
    let (nodes, has) = (world.nodes(), custody::Request::Has { chunks: vec![address] }.into());
    world.slow_disk(nodes[1], Some(secs(2)));
    // All clients are one source, and so is the first node.
    assert_served(&mut world, [nodes[1], stranger, nodes[0]], &has);
}
