//! When a section starts on the next protocol's rules. The nodes here only say that they run another
//! release. Scenario 50, with two real builds, is `testing/upgrade/run`.

use sectionstore_protocol::history::Change;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::wire::NoteBody;
use sectionstore_sim::{HostId, Setup, World, secs};

use crate::refounding::{approve, behead, deliver};
use crate::words::*;

const NEXT: u32 = PROTOCOL + 1;

fn upgrade(world: &mut World, nodes: &[HostId]) {
    for node in nodes {
        world.restart_running(*node, NEXT);
        world.run_for(secs(1));
    }
    world.run_for(secs(30));
}

/// Twenty adults with seven elders, under the next rules. Gives the four who have not upgraded, all
/// of whom were elders.
fn with_four_behind(seed: u32) -> (World, Vec<HostId>) {
    let mut world = one_section(seed, 7, 20);
    let mut nodes = [elders(&world), adults(&world)].concat();
    let behind = Vec::from_iter(nodes.drain(..4));
    let (last, others) = nodes.split_last().unwrap();
    upgrade(&mut world, others);
    assert_eq!(root(&world).protocol, PROTOCOL, "three quarters are too few");
    assert!(behind.iter().all(|node| world.is_elder(*node)));
    upgrade(&mut world, &[*last]);
    assert_eq!(root(&world).protocol, NEXT);
    (world, behind)
}

#[test]
fn new_rules_start_once_four_fifths_know_them_and_the_rest_have_lost_their_seats() {
    let (mut world, behind) = with_four_behind(1);
    let decisions = world.history().decisions();
    let first = decisions.iter().position(|d| d.after[0].protocol == NEXT).unwrap();
    assert!(is_handover(decisions[first - 1].change()));
    assert!(behind.iter().all(|node| world.is_adult(*node) && !world.is_elder(*node)));

    // All of the margin is there: two of the seven can fail at once.
    let dead = elders(&world)[..2].to_vec();
    remove(&mut world, &dead);
    assert_works(&mut world);
    assert!(behind.iter().all(|node| world.is_adult(*node) && world.is_up_to_date(*node)));
}

#[test]
fn a_node_that_lacks_the_rules_neither_gets_ready_nor_votes_even_if_it_is_seated() {
    let (mut world, behind) = with_four_behind(2);
    let old = behind.clone();
    let said = world.record(move |e| {
        old.contains(&e.from)
            && matches!(body(e), Some(NoteBody::Ready(_) | NoteBody::Consensus(_)))
    });
    // Six upgraded adults are left, so the seventh seat goes to an old one.
    for node in adults(&world).into_iter().chain([elders(&world)[0]]) {
        if !behind.contains(&node) {
            see_off(&mut world, &[node]);
        }
    }
    world.run_for(secs(60));
    let seated = *behind.iter().find(|node| world.is_elder(**node)).unwrap();
    let client = world.add_client();
    world.save(client, 4);
    assert_eq!((said.count(), world.standing(seated)), (0, Some(Standing::Adult)));
    upgrade(&mut world, &behind);
    assert_works(&mut world);
    assert!(said.count() > 0);
}

#[test]
fn a_section_that_must_seat_an_old_node_keeps_the_old_rules_and_comes_to_rest() {
    let mut world = one_section(3, 7, 7);
    let nodes = world.nodes();
    upgrade(&mut world, &nodes[1..]);
    let start = world.now();
    world.run_for(secs(120));
    assert!(entries(&world, start, |change| *change != Change::empty()).is_empty());
    assert_eq!(root(&world).protocol, PROTOCOL);
    upgrade(&mut world, &nodes[..1]);
    assert_eq!(root(&world).protocol, NEXT);
}

#[test]
fn sections_under_different_rules_merge_and_go_on_under_the_merge_targets() {
    for (upgraded, merged) in [("0", NEXT), ("1", PROTOCOL)] {
        let mut world = sides(Setup::new(4).sections(4, 8, 7), [9, 9]);
        let nodes = nodes_under(&world, prefix(upgraded));
        upgrade(&mut world, &nodes);
        let protocols = Vec::from_iter(world.sections().iter().map(|section| section.protocol));
        assert_eq!(protocols, [merged, NEXT + PROTOCOL - merged]);
        let leavers = nodes_under(&world, prefix("1"))[..3].to_vec();
        see_off(&mut world, &leavers);
        world.run_for(secs(60));
        assert_eq!(root(&world).protocol, merged);
        assert_works(&mut world);
    }
}

/// Under the rules of 5, a new name would get a version 1, which the deposed elders may have given too.
#[test]
fn a_re_founded_section_merges_only_once_its_target_has_the_rules_of_6() {
    let mut world = sides(Setup { protocol: 5, ..Setup::new(4).sections(4, 8, 7) }, [9, 8]);
    let restart = |world: &mut World, side| {
        for node in nodes_under(world, prefix(side)) {
            world.restart_running(node, 6);
            world.run_for(secs(1));
        }
    };
    restart(&mut world, "1");
    world.calm_down();
    let stopped = world.sections()[1].clone();
    let survivors = behead(&mut world, &stopped, 2).1;
    let order = approve(&mut world, &stopped, &survivors);
    deliver(&mut world, order, survivors[0]);
    world.run_for(secs(600));
    let sections = world.sections();
    let sides = sections.iter().map(|it| (it.protocol, it.prepared_merge, it.sealed));
    assert_eq!(Vec::from_iter(sides), [(5, Some(0), false), (6, Some(0), false)]);
    let client = world.add_client();
    let chunks = world.save(client, 20);
    read_all(&mut world, client, &chunks);

    restart(&mut world, "0");
    world.run_until("they merge", secs(120), |world| world.sections().len() == 1);
    assert_eq!(root(&world).protocol, 6);
    assert_works(&mut world);
}
