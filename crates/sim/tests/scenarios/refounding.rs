//! A section whose quorum is gone for good is re-founded.

use std::collections::BTreeMap;

use sectionstore_protocol::Prefix;
use sectionstore_protocol::client::ReadError;
use sectionstore_protocol::history::{Entry, JUMP, Motion, Section};
use sectionstore_protocol::node::REFOUND_AFTER;
use sectionstore_protocol::wire::{Request, Response, Stance};
use sectionstore_sim::{Direction, HostId, Setup, World, secs};

use crate::words::*;

fn stances(world: &mut World, nodes: &[HostId]) -> Vec<Stance> {
    let stance = |node: &HostId| match world.ask(*node, Request::Consent).unwrap().response {
        Response::Stance(stance) => stance,
        other => panic!("{node:?} answers {other:?}"),
    };
    nodes.iter().map(stance).collect()
}

/// Asks the `survivors` of `section` for their consent, waits as long as they want, and signs.
pub fn order(world: &mut World, section: &Section, survivors: &[HostId]) -> Entry {
    stances(world, survivors);
    world.run_for(REFOUND_AFTER + secs(1));
    let mut consents = BTreeMap::new();
    for (node, stance) in survivors.iter().zip(stances(world, survivors)) {
        let Stance::Consents(signature) = stance else { panic!("{node:?} says {stance:?}") };
        consents.insert(world.address(*node), signature);
    }
    let steward = world.cast().secret(&world.network().genesis().steward);
    Motion::new(section, consents).unwrap().order(world.network(), steward).unwrap()
}

/// One survivor is told, and the others must hear it from that one.
pub fn deliver(world: &mut World, entry: Entry, survivor: HostId) {
    world.expect_refounding(&entry);
    assert!(world.ask(survivor, Request::Refound(entry)).unwrap().mark.generation > JUMP);
}

/// Kills `count` elders of `section`, and gives those and the other members.
pub fn behead(world: &mut World, section: &Section, count: usize) -> (Vec<HostId>, Vec<HostId>) {
    let dead = world.elders(section)[..count].to_vec();
    dead.iter().for_each(|elder| world.kill(*elder));
    let survivors = world.members(section).into_iter().filter(|node| !dead.contains(node));
    let survivors = survivors.collect();
    (dead, survivors)
}

#[test]
fn nobody_consents_while_there_is_a_quorum_or_after_a_short_loss_of_it() {
    let mut world = one_section(1, 4, 8);
    let section = root(&world);
    let (dead, survivors) = behead(&mut world, &section, 2);
    let waits = |world: &mut World, at_least| {
        let is_waiting =
            |s: &Stance| matches!(s, Stance::Waits { seconds } if *seconds >= at_least);
        stances(world, &survivors).iter().all(is_waiting)
    };
    assert!(waits(&mut world, REFOUND_AFTER.as_secs()));
    world.run_for(REFOUND_AFTER - secs(60));
    assert!(waits(&mut world, 1));

    dead.iter().for_each(|elder| world.restart(*elder));
    world.run_for(secs(120));
    assert!(waits(&mut world, REFOUND_AFTER.as_secs()), "the wait starts again");
    world.run_for(secs(2));
    assert!(stances(&mut world, &survivors).iter().all(|stance| *stance == Stance::HasQuorum));
}

#[test]
fn every_chunk_survives_and_old_elders_who_return_yield() {
    let mut world = one_section(2, 7, 12);
    let (section, client) = (root(&world), world.add_client());
    let mut chunks = world.save(client, 40);
    let (dead, survivors) = behead(&mut world, &section, 3);
    let entry = order(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    await_removal(&mut world, &dead);
    world.settle();
    chunks.extend(world.save(client, 10));
    let unknown = world.new_chunk(9).0;
    assert_eq!(world.read(client, unknown), Err(ReadError::Unavailable));

    dead.iter().for_each(|elder| world.restart(*elder));
    assert_works(&mut world);
    let newcomer = world.add_client();
    read_all(&mut world, newcomer, &chunks);
}

#[test]
fn old_elders_who_went_on_by_themselves_yield_and_bring_their_chunks() {
    let mut world = one_section(3, 4, 13);
    let (section, client) = (root(&world), world.add_client());
    let mut chunks = world.save(client, 20);
    let survivors = adults(&world).split_off(2);
    let rebels: Vec<_> = world.nodes().into_iter().filter(|n| !survivors.contains(n)).collect();
    let side = [&rebels[..], &[client]].concat();
    world.partition(&side, Direction::Both);
    await_removal(&mut world, &survivors);
    let start = world.now();
    let seated = elders(&world)[0];
    remove(&mut world, &[seated]);
    assert!(!entries(&world, start, is_handover).is_empty());
    let apart = world.save(client, 20);

    let entry = order(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    await_removal(&mut world, &rebels);
    let reader = world.add_client();
    // The side that went on has its own history, and either answer is right until it yields.
    _ = world.read(reader, apart[0]);

    world.heal();
    world.restart(seated);
    world.calm_down();
    // Their journals hold the steps of both branches.
    for rebel in rebels {
        world.kill(rebel);
        world.restart(rebel);
    }
    assert_works(&mut world);
    chunks.extend(apart);
    chunks.extend(world.save(client, 5));
    read_all(&mut world, client, &chunks);
    read_all(&mut world, reader, &chunks);
}

#[test]
fn a_sibling_that_waits_to_merge_does_so_after_the_re_founding() {
    let mut world = World::grown(Setup::new(4).sections(4, 8, 7), 1);
    let [zero, one] = Prefix::ROOT.children().unwrap();
    fill(&mut world, zero, 9);
    fill(&mut world, one, 8);
    world.calm_down();
    let client = world.add_client();
    let chunks = world.save(client, 20);
    let [absorber, small] = &world.sections()[..] else { panic!("there is no split") };
    let (_, survivors) = behead(&mut world, absorber, 2);
    let leavers = world.plain_adults(small)[..2].to_vec();
    leavers.iter().for_each(|node| world.kill(*node));

    let entry = order(&mut world, absorber, &survivors);
    assert!(world.sections()[1].pledge.is_some());
    deliver(&mut world, entry, survivors[0]);
    assert_works(&mut world);
    assert!(root(&world).was_refounded());
    read_all(&mut world, client, &chunks);
}

#[test]
#[should_panic(expected = "by only 0 of 4 elders")]
fn the_checkers_reject_a_re_founding_that_the_scenario_has_not_ordered() {
    let mut world = one_section(5, 4, 6);
    let section = root(&world);
    let (_, survivors) = behead(&mut world, &section, 2);
    let entry = order(&mut world, &section, &survivors);
    world.ask(survivors[0], Request::Refound(entry)).unwrap();
}

#[test]
fn old_elders_who_have_split_the_section_meanwhile_yield_too() {
    let mut world = World::grown(Setup::new(6).sections(4, 7, 7), 1);
    let [zero, one] = Prefix::ROOT.children().unwrap();
    fill(&mut world, zero, 9);
    fill(&mut world, one, 3);
    world.calm_down();
    let (section, client) = (root(&world), world.add_client());
    let mut chunks = world.save(client, 20);
    let survivors = adults(&world).split_off(1);
    world.partition(&survivors, Direction::Both);
    await_removal(&mut world, &survivors);
    for half in [zero, one] {
        (0..7).for_each(|_| _ = world.add_node_under(half));
    }
    world.run_until("a split", secs(600), |world| world.sections().len() > 1);
    world.run_for(secs(60));
    chunks.extend(world.save(client, 20));

    // The same cut, but with the steward on the survivors' side.
    let mut side = world.nodes();
    side.retain(|node| !survivors.contains(node));
    side.push(client);
    world.heal();
    world.partition(&side, Direction::Both);
    let entry = order(&mut world, &section, &survivors);
    deliver(&mut world, entry, survivors[0]);
    world.run_for(secs(60));
    world.heal();
    world.calm_down();
    assert_works(&mut world);
    assert!(world.sections().iter().all(|section| section.was_refounded()));
    read_all(&mut world, client, &chunks);
}
