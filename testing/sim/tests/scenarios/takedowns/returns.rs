//! Nodes that come back, and have missed a withdrawal.

use sectionstore_protocol::wire::{Refusal, Response};
use sectionstore_protocol::{Address, Notices};
use sectionstore_sim::{Conditions, HostId, Setup, World, millis, secs};

use super::{read_beside, tell, withdrawing};
use crate::words::*;

/// A chunk in a network of several sections, and the members of its own.
fn chunk_and_its_section() -> (World, Address, Vec<HostId>) {
    let mut world = World::grown(Setup::new(60), 16);
    while world.sections().len() < 2 {
        world.grow(8);
    }
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.settle();
    let section = world.sections().into_iter().find(|it| it.prefix().covers(&chunk)).unwrap();
    let members = Vec::from_iter(section.members.keys().map(|address| world.node_at(address)));
    (world, chunk, members)
}

/// Withdraws `chunk` at all nodes but those that are `away`.
fn withdraw_without(world: &mut World, away: &[HostId], chunk: Address) -> Notices {
    let (notices, mut rest) = (withdrawing(world, Notices::default(), &[chunk]), world.nodes());
    rest.retain(|node| !away.contains(node));
    tell(world, &rest, &notices);
    notices
}

/// The nodes must find the notice by themselves. Its list is then their transports' to fetch.
fn assert_never_served(world: &mut World, back: &[HostId], chunk: Address, notices: &Notices) {
    let until = world.now() + secs(10);
    let keepers = Vec::from_iter(back.iter().filter(|node| world.disk(**node).has(&chunk)));
    while world.now() < until {
        for node in &keepers {
            let answer = read_beside(world, **node, chunk);
            assert!(!matches!(answer, Response::Whole(_)), "a withdrawn chunk is served");
        }
        world.run_for(millis(50));
    }
    tell(world, back, notices);
    world.run_for(secs(1));
    for node in keepers {
        assert_eq!(read_beside(world, *node, chunk), Response::Absent);
    }
}

#[test]
fn a_section_that_was_off_or_frozen_serves_nothing_that_was_withdrawn_meanwhile() {
    type Act = fn(&mut World, HostId);
    let ways: [[Act; 2]; 2] = [[World::kill, World::restart], [World::pause, World::resume]];
    for [stop, start] in ways {
        let (mut world, chunk, members) = chunk_and_its_section();
        members.iter().for_each(|node| stop(&mut world, *node));
        let notices = withdraw_without(&mut world, &members, chunk);
        world.run_for(secs(25));
        members.iter().for_each(|node| start(&mut world, *node));
        assert_never_served(&mut world, &members, chunk, &notices);
    }
}

/// Without a quorum no entry tells them that they are behind.
#[test]
fn members_that_return_together_and_meet_each_other_first_serve_nothing_withdrawn_meanwhile() {
    let mut world = one_section(61, 4, 10);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.settle();
    let (stayer, mut away) = (adults(&world)[0], world.nodes());
    away.retain(|node| *node != stayer);
    away.iter().for_each(|node| world.kill(*node));
    let notices = withdraw_without(&mut world, &away, chunk);
    world.run_for(secs(25));
    away.iter().for_each(|node| world.restart(*node));
    assert_never_served(&mut world, &away, chunk, &notices);
}

/// Its clock has stood still, so it has noticed no silence.
#[test]
fn a_node_whose_machine_was_suspended_serves_nothing_that_was_withdrawn_meanwhile() {
    let mut world = one_section(62, 4, 10);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.settle();
    let sleeper = world.holders(&chunk)[0];
    let notices = withdraw_without(&mut world, &[sleeper], chunk);
    world.set_time_asleep(sleeper, secs(3600));
    assert_never_served(&mut world, &[sleeper], chunk, &notices);
}

#[test]
fn two_nodes_that_return_to_a_dead_network_serve_readers_all_the_same() {
    let (mut world, chunk, _) = chunk_and_its_section();
    let pair = world.holders(&chunk)[..2].to_vec();
    world.nodes().into_iter().for_each(|node| world.kill(node));
    pair.iter().for_each(|node| world.restart(*node));
    assert_eq!(read_beside(&mut world, pair[0], chunk), Response::Refused(Refusal::Starting));
    world.run_for(secs(20));
    for node in pair {
        assert!(matches!(read_beside(&mut world, node, chunk), Response::Whole(_)));
    }
}

/// They are too many to ask each other in time, so each seeks notices for as long as it may. On fast links a read has
/// soon asked them all.
#[test]
fn a_read_outlasts_the_wait_of_nodes_that_all_start_together() {
    let conditions = Conditions { delay: millis(2), jitter: millis(2), ..Conditions::HOME };
    let mut world = World::grown(Setup { conditions, ..Setup::new(1) }.one_section(7), 30);
    let client = world.add_client();
    let chunks = world.save(client, 8);
    world.settle();
    let nodes = world.nodes();
    nodes.iter().for_each(|node| world.kill(*node));
    nodes.iter().for_each(|node| world.restart(*node));
    let reads = Vec::from_iter(chunks.iter().map(|chunk| world.begin_read(client, *chunk, None)));
    for read in reads {
        world.finish(read);
        assert!(world.succeeded(read), "a read gives up while its holders are starting");
    }
}
