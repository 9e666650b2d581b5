//! A grant's quota must not hold an honest publisher back.

use sectionstore_protocol::Prefix;
use sectionstore_protocol::chunk::footprint;
use sectionstore_protocol::wire::custody::Request;
use sectionstore_protocol::wire::{Refusal, Response};
use sectionstore_sim::{HostId, Setup, World, secs};

use crate::words::*;

/// A section without spares in which each disk takes 1,000 chunks, and a publisher.
fn with_small_disks(elders: u8, nodes: usize) -> (World, HostId) {
    let mut setup = Setup::new(1).one_section(elders);
    setup.params.spares = 0;
    let mut world = World::grown(setup, nodes);
    world.nodes().into_iter().for_each(|node| world.set_capacity(node, 1000 * footprint(1024)));
    let client = world.add_client();
    (world, client)
}

/// Nobody claims a chunk anew once it has left the node's share.
#[test]
fn chunks_whose_claimants_have_since_left_do_not_count_against_their_grant() {
    let (mut world, client) = with_small_disks(4, 5);
    let is_free = |it: &Prefix| nodes_under(&world, *it).is_empty();
    let corner = (0..8).map(|n| prefix(&format!("{n:03b}"))).find(is_free).unwrap();
    for _ in 0..75 {
        let chunk = chunk_under(&mut world, corner);
        world.write(client, chunk).unwrap();
    }
    for newcomers in [5, 10] {
        fill(&mut world, corner, newcomers);
        world.settle();
    }
    world.nodes()[2..10].iter().for_each(|node| see_off(&mut world, &[*node]));
    world.run_for(secs(600));
    let busy = world.record(|e| e.message.response() == Some(&Response::Refused(Refusal::Busy)));
    for _ in 0..20 {
        world.save(client, 30);
        world.run_for(secs(2));
    }
    assert_eq!(busy.count(), 0);
}

#[test]
fn two_holders_that_offer_no_chunk_do_not_fail_a_publisher() {
    let (mut world, client) = with_small_disks(7, 14);
    let mute = nearest(&world, &world.address(adults(&world)[0]), 2);
    world.drop_messages(move |e| {
        matches!(e.message.custody(), Some(Request::Offer { .. })) && mute.contains(&e.from)
    });
    let chunks = world.save(client, 900);
    read_all(&mut world, client, &chunks);
}
