//! Once the branches of a fork have met, nobody needs to have seen both.

use std::collections::BTreeMap;
use std::sync::Arc;

use sectionstore_protocol::client::WriteError;
use sectionstore_protocol::history::{Certified, Change, Entry, Section};
use sectionstore_protocol::map::Correction;
use sectionstore_protocol::wire::{Note, NoteBody, Refusal, Reply, Request, Response};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{HostId, Message, World, secs};

use crate::words::*;

/// The handover with which the founder, back from a snapshot, has ended its term a second time.
fn other_handover(world: &World) -> Entry {
    let mut cast = world.cast().clone();
    let (_, grown) = cast.grow(&Section::genesis(world.network()), 9000..9010);
    cast.decide(&grown, cast.succession(&grown).unwrap()).0
}

#[test]
fn nodes_that_know_of_a_fork_hand_it_to_a_new_client_also_after_a_restart() {
    let mut world = one_section(46, 4, 10);
    let (chunk, entry) = (world.stock(1, 1024)[0], other_handover(&world));
    let nodes = world.nodes();
    world.expected_conflicts.insert(entry.header().hash());
    for &node in &nodes[1..] {
        let body = NoteBody::Decided { entry: entry.clone(), contacts: Vec::new() };
        world.inject(nodes[0], node, Message::Note(Note { tip: Default::default(), body }));
    }
    world.kill(nodes[0]);
    for _ in 0..2 {
        world.run_for(secs(20));
        let client = world.add_client();
        world.read(client, chunk).unwrap();
        let forks = world.client(client).map().forks();
        assert!(forks.map(|fork| &fork.conflicting).eq([&entry.certified]));
        let new = world.new_chunk(1024);
        assert_eq!(world.write(client, new).err(), Some(WriteError::Fork));
        nodes[1..].iter().for_each(|node| world.restart(*node));
    }

    // As `steward clear-alarm` does. It ends the alarm for good, also for a client that has one.
    world.run_for(secs(20));
    let (staff, mut notices) = (world.add_client(), world.notices().clone());
    world.read(staff, chunk).unwrap();
    let end = world.client(staff).map().ended_by(entry.header()).unwrap();
    notices.amend_root(world.network(), world.cast().root(), |it| it.cleared = vec![end]).unwrap();
    world.announce(&notices);
    for _ in 0..2 {
        world.run_for(secs(20));
        for client in [staff, world.add_client()] {
            world.save(client, 2);
        }
        for &node in &nodes[1..] {
            let asked = world.ask(node, Request::Map { address: chunk, since: 0 }).unwrap();
            assert!(matches!(asked.response, Response::Map(_)));
        }
        nodes[1..].iter().for_each(|node| world.restart(*node));
    }
}

/// Kills the `first` to know of the fork. Says how many of the other nodes had raised the alarm by then.
fn alarms_after(world: &mut World, first: HostId) -> usize {
    world.run_for(secs(30));
    world.kill(first);
    let has_alarm = |node: &HostId| {
        world.disk(*node).journal.base.as_ref().is_some_and(|map| map.forks().count() == 1)
    };
    world.nodes().into_iter().filter(|node| *node != first).filter(has_alarm).count()
}

#[test]
fn one_node_that_has_met_a_fork_tells_its_whole_section() {
    let mut world = one_section(46, 4, 10);
    let (nodes, entry) = (world.nodes(), other_handover(&world));
    world.expected_conflicts.insert(entry.header().hash());
    let body = NoteBody::Decided { entry, contacts: Vec::new() };
    world.inject(nodes[0], nodes[1], Message::Note(Note { tip: Default::default(), body }));
    assert_eq!(alarms_after(&mut world, nodes[1]), nodes.len() - 1);
}

/// Answers as a node does that has other members at the same generation, after this entry.
#[derive(Debug)]
struct OnAnotherBranch(Arc<Certified>);

impl Liar for OnAnotherBranch {
    fn reply(&mut self, _: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        let response = match (request, reply.response) {
            (Request::Contacts(_), _) => Response::Refused(Refusal::Stranger),
            (_, Response::Pong { contacts, filling }) => {
                Response::Pong { contacts: !contacts, filling }
            }
            (_, Response::Map(proof)) => {
                Response::Map(Correction { steps: vec![self.0.clone()], ..proof })
            }
            (_, response) => response,
        };
        Some(Reply { response, ..reply })
    }
}

#[test]
fn two_branches_at_the_same_generation_notice_each_other() {
    let mut world = one_section(46, 4, 10);
    world.run_for(secs(60));
    let (nodes, entry) = (world.nodes(), other_handover(&world));
    world.expected_conflicts.insert(entry.header().hash());
    world.corrupt(nodes[1], OnAnotherBranch(entry.certified));
    assert_eq!(alarms_after(&mut world, nodes[1]), nodes.len() - 1);
}

/// Answers as a node does that has the same members at the same generation, after this entry.
#[derive(Debug)]
struct OnALikeBranch(Arc<Certified>);

impl Liar for OnALikeBranch {
    fn reply(&mut self, _: &mut Lies, _: &Request, mut reply: Reply) -> Option<Reply> {
        match &mut reply.response {
            Response::Pong { contacts, .. } => *contacts ^= 1,
            Response::Map(proof) => proof.steps = vec![self.0.clone()],
            _ => {}
        }
        Some(reply)
    }
}

#[test]
fn two_branches_with_the_same_members_notice_each_other() {
    let mut world = one_section(46, 4, 10);
    world.run_for(secs(60));
    let (nodes, entry) = (world.nodes(), other_handover(&world));
    world.expected_conflicts.insert(entry.header().hash());
    world.corrupt(nodes[1], OnALikeBranch(entry.certified));
    assert_eq!(alarms_after(&mut world, nodes[1]), nodes.len() - 1);
}

#[test]
fn answers_to_probes_show_the_last_entry_now_and_then() {
    let mut world = one_section(46, 4, 10);
    let client = world.add_client();
    let digests = |world: &mut World| {
        world.run_for(secs(60));
        let (answers, mut counts) = (world.record(|_| true), BTreeMap::<u64, u32>::new());
        world.run_for(secs(256));
        for answer in answers.take() {
            if let Some(Response::Pong { contacts, .. }) = answer.message.response() {
                *counts.entry(*contacts).or_default() += 1;
            }
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| *count);
        let [(mixed, few), (plain, many)] = counts[..] else { panic!("digests: {counts:?}") };
        assert!((10..many / 50).contains(&few), "{few} beside {many}");
        (mixed, plain)
    };
    let before = digests(&mut world);
    crate::names::publish(&mut world, client, "maps", &mut Vec::new());
    let after = digests(&mut world);
    assert_eq!(before.1, after.1);
    assert!((1..1 << 48).contains(&(before.0 ^ after.0)));
}

/// Says that these entries conflict with its proof.
#[derive(Debug)]
struct CriesWolf(Vec<Arc<Certified>>);

impl Liar for CriesWolf {
    fn reply(&mut self, _: &mut Lies, _: &Request, reply: Reply) -> Option<Reply> {
        let Response::Map(correction) = reply.response else { return Some(reply) };
        let conflicts = self.0.clone();
        Some(Reply { response: Response::Forked { correction, conflicts }, ..reply })
    }
}

/// One has another entry's signatures, and the other could be the section's next.
#[test]
fn an_entry_that_proves_no_fork_raises_no_alarm_and_moves_no_map() {
    let mut world = one_section(46, 4, 10);
    let (section, mut forged) = (root(&world), other_handover(&world).certified);
    Arc::make_mut(&mut forged).header.generation += 1;
    let header = section.draft(world.network(), Change::empty().into()).unwrap().header;
    let mut next = Certified { header, certificate: Default::default(), approval: None };
    let precommits = section.authority.indexed().map(|(index, seat)| {
        let key = &world.disk(world.node_at(&seat.address)).identity.key;
        (index, world.network().sign(key, &next.precommit()))
    });
    next.certificate.precommits = precommits.collect();
    assert_eq!(next.verify(world.network()), Ok(()));
    let conflicts = vec![forged, next.into()];
    let (client, address) = (world.add_client(), section.prefix().first());
    for node in world.nodes() {
        world.corrupt(node, CriesWolf(conflicts.clone()));
    }
    world.locate(client, address).unwrap();
    let map = world.client(client).map();
    assert_eq!((map.forks().count(), map.section(&address)), (0, Some(&section)));
}
