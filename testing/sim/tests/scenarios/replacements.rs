//! Machines that take others' places, and machines that come back.

use sectionstore_protocol::Invite;
use sectionstore_sim::{Bandwidth, Direction, Setup, World, secs};

use crate::words::*;

#[test]
fn no_newcomer_is_promoted_without_the_chunks_that_only_leavers_have() {
    for seed in 0..3 {
        let mut world =
            World::grown(Setup { chunk_weight: 64, ..Setup::new(seed).one_section(4) }, 5);
        let (chunks, old) = (world.stock(60, 16 * 1024), world.nodes());
        old.iter().for_each(|node| world.leave(*node));
        world.run_for(secs(45));
        let new = [(); 5].map(|()| world.add_node());
        new.iter().for_each(|node| {
            world.set_bandwidth(*node, Bandwidth { up: 2_500_000, down: 1_000_000 })
        });
        world.step_until("all are promoted", secs(600), |w| {
            for chunk in &chunks {
                let lacks = |holder| new.contains(holder) && !w.disk(*holder).has(chunk);
                assert!(!w.holders(chunk).iter().any(lacks), "a new holder lacks {chunk:?}");
            }
            new.iter().all(|node| w.is_adult(*node))
        });
    }
}

#[test]
fn a_former_node_hands_over_the_last_copies_that_are_closest_to_its_successor() {
    for seed in 0..3 {
        let mut world = one_section(seed, 4, 7);
        let (chunks, old) = (world.stock(40, 64), adults(&world)[0]);
        let chunk = *chunks.iter().find(|chunk| world.holders(chunk)[0] == old).unwrap();
        remove(&mut world, &[old]);
        world.await_repair();
        let invite = Invite { ticket: world.ticket(), ..world.disk(old).identity.invite.clone() };
        world.keepers(&chunk).iter().for_each(|node| world.delete_file(*node, chunk));
        let successor = world.add_node_with(invite);
        world.run_until("it has the address", secs(300), |w| w.is_adult(successor));
        world.restart(old);
        world.run_until("the chunk is back", secs(180), |w| w.disk(successor).has(&chunk));
    }
}

#[test]
fn nodes_that_have_often_been_off_are_let_back_into_a_section_that_lacks_holders() {
    let mut world = one_section(0, 4, 6);
    let laptops = adults(&world);
    for _ in 0..12 {
        remove(&mut world, &laptops);
        laptops.iter().for_each(|node| world.restart(*node));
        let has_holders = |w: &World| root(w).adults().count() >= 5;
        world.run_until("it has five adults again", secs(60), has_holders);
        world.run_for(secs(10));
    }
    assert_works(&mut world);
}

/// Its questions have backed off to one in ten minutes by then.
#[test]
fn a_node_that_moves_after_a_long_outage_asks_the_way_at_once() {
    let mut world = one_section(0, 4, 7);
    world.name_contact();
    let node = adults(&world)[0];
    world.partition(&[node], Direction::Both);
    world.run_for(secs(3000));
    let asked = |world: &World| world.questions_to_contacts(node);
    let before = asked(&world);
    world.step_until("its next question", secs(700), |w| asked(w) > before);
    world.run_for(secs(60));
    world.move_home(node);
    world.step_until("it asks", secs(5), |w| asked(w) > before + 1);
}
