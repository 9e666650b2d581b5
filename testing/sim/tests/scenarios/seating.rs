//! Sections of up to 43 elders, as a steward gets them by default, and the root's notice that sets that.

use std::collections::BTreeSet;

use sectionstore_protocol::Hash;
use sectionstore_protocol::network::Seating;
use sectionstore_protocol::release::{FIRST_PROTOCOL, PROTOCOL};
use sectionstore_protocol::wire::{Forwarded, Request, Response};
use sectionstore_sim::liar::Equivocator;
use sectionstore_sim::{Batch, Detail, Direction, Kind, Scale, Setup, World, chaos, millis, secs};

use crate::words::*;

fn setup(seed: u32) -> Setup {
    Setup::new(seed).with_defaults()
}

fn seats(world: &World) -> Vec<usize> {
    world.sections().iter().map(|section| section.authority.seats.len()).collect()
}

#[test]
fn fourteen_of_43_elders_may_die_at_once_and_with_fifteen_nothing_changes_until_one_is_back() {
    let mut world = World::grown(setup(0), 94);
    let sitting = elders(&world);
    assert_eq!(sitting.len(), 43);
    remove(&mut world, &sitting[..14]);
    assert_works(&mut world);

    let (sitting, generation) = (elders(&world), root(&world).generation);
    sitting[..15].iter().for_each(|elder| world.cut_power(*elder));
    world.run_for(secs(60));
    assert_eq!(root(&world).generation, generation);
    world.restart(sitting[0]);
    await_removal(&mut world, &sitting[1..15]);
    assert_eq!(elders(&world).len(), 43);
    assert_works(&mut world);
}

#[test]
fn fourteen_of_43_elders_that_vote_both_ways_are_banned() {
    let mut world = World::grown(setup(1), 66);
    let sitting = elders(&world);
    assert_eq!(sitting.len(), 43);
    let misled: BTreeSet<_> = sitting[14..28].iter().map(|elder| world.key(*elder)).collect();
    for liar in &sitting[..14] {
        world.corrupt(*liar, Equivocator { misled: misled.clone() });
    }
    world.add_node();
    await_removal(&mut world, &sitting[..14]);
    assert_eq!(root(&world).banned.len(), 14);
    assert_works(&mut world);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_network_splits_at_64_merges_and_shrinks_to_five_nodes_with_its_chunks() {
    let mut world = sides(setup(2), [63, 66]);
    assert_eq!(seats(&world), [43]);
    world.add_node_under(prefix("0"));
    world.calm_down();
    let client = world.add_client();
    let chunks = world.save(client, 20);
    let leavers = [nodes_under(&world, prefix("0")), nodes_under(&world, prefix("1"))].concat();
    let mut seen = vec![seats(&world)];
    for group in leavers[..125].chunks(3) {
        see_off(&mut world, group);
        world.calm_down();
        seen.push(seats(&world));
    }
    seen.dedup();
    let apart = (19..=40).rev().step_by(3).map(|seats| vec![seats, 43]);
    let merged = (4..=43).rev().step_by(3).map(|seats| vec![seats]);
    assert_eq!(seen, Vec::from_iter(apart.chain(merged)));
    read_all(&mut world, client, &chunks);
    assert_works(&mut world);
}

/// Any of them may be the last one that is left.
#[test]
fn a_client_asks_every_node_that_it_knows_the_way_before_it_gives_up() {
    let mut world = one_section(1, 7, 100);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    let asked = world.record(move |e| e.from == client && e.kind == Kind::Map);
    world.drop_messages(move |e| e.to == client);
    assert!(world.read(client, chunk).is_err());
    assert_eq!(BTreeSet::from_iter(asked.take().iter().map(|e| e.to)).len(), 100);
}

#[test]
fn a_client_that_has_missed_the_notice_follows_a_section_to_43_elders_and_back() {
    let mut world = World::grown(Setup { seating: None, ..setup(3) }, 66);
    let (client, founded) = (world.add_client(), Seating::from(&world.setup.params));
    let mut chunks = world.save(client, 4);
    for seating in [Seating::default(), founded] {
        let notices = world.cast().with_seating(&root(&world).notices, seating);
        world.nodes().into_iter().for_each(|node| world.hand_notices(node, &notices));
        world.run_until("they sit", secs(10), |w| elders(w).len() == seating.elders.into());
        chunks.extend(world.save(client, 4));
    }
    read_all(&mut world, client, &chunks);
}

#[test]
fn a_member_passes_on_a_confirmation_by_all_43_elders_for_each_chunk_that_it_gets_stored() {
    let mut world = World::grown(setup(6), 66);
    let (publisher, sitting) = (world.add_client(), elders(&world));
    let member = world.plain_adults(&root(&world))[0];
    let confirmed = world.record(move |e| {
        e.to == publisher && matches!(e.message.response(), Some(Response::Confirmed(_)))
    });
    for _ in 0..150 {
        let ((address, chunk), nonce) = (world.new_chunk(16), Hash([0; 32]));
        let holder = world.holders(&address).into_iter().find(|it| *it != member).unwrap();
        let mut asks = vec![(holder, Forwarded::Write { address, nonce, chunk: Some(chunk) })];
        asks.extend(sitting.iter().map(|elder| (*elder, Forwarded::Confirm { nonce })));
        for (to, request) in asks {
            world.inject_call(publisher, member, Request::Forward { to: world.key(to), request });
            world.run_for(millis(10));
        }
    }
    world.run_for(secs(1));
    assert_eq!(confirmed.count(), 150 * 43);
}

/// Were the old adults seated, no new set could get ready, and so no dead elder could be replaced.
#[test]
fn a_section_in_which_most_adults_lack_the_rules_takes_the_notice_and_goes_on() {
    let mut world = one_section(4, 4, 24);
    for node in &adults(&world)[..16] {
        world.restart_running(*node, FIRST_PROTOCOL);
        world.run_for(secs(1));
    }
    world.run_for(secs(30));
    assert_eq!(root(&world).protocol, PROTOCOL);
    world.resize(Seating::default());
    world.run_for(secs(30));
    let dead = elders(&world)[0];
    remove(&mut world, &[dead]);
    assert_eq!(seats(&world), [7]);
}

/// A section of 66 loses a zone that has so many of them, and perhaps one more elder.
fn lose_a_zone_of(adults: usize, one_more: bool) {
    let mut world = World::new(setup(5));
    let mut add = |number: u32| {
        let label = if number <= adults as u32 { "large".into() } else { format!("z{number}") };
        let zone = sectionstore_protocol::Zone::labelled(&label).unwrap();
        let mut invite = world.cast().invite(1000 + number, Some(zone));
        invite.ticket = world.ticket();
        world.add_node_with(invite)
    };
    let nodes = Vec::from_iter((1..66).map(&mut add));
    world.calm_down();
    let among = if one_more { &nodes[adults..] } else { &nodes[..adults] };
    let dead = *among.iter().find(|node| world.is_elder(**node)).unwrap();
    world.partition(&nodes[..adults], Direction::Both);
    world.kill(dead);
    world.run_for(secs(40));
    assert!(!world.is_member(dead), "the zone has taken the quorum with it");
}

#[test]
fn a_section_of_43_elders_survives_the_loss_of_a_zone_with_half_its_adults_and_one_more_elder() {
    lose_a_zone_of(33, true);
}

/// The 28 other adults are no quorum of 43, so the section has seated 40.
#[test]
fn a_grown_section_survives_the_loss_of_a_zone_with_over_half_its_adults_and_one_more_elder() {
    lose_a_zone_of(38, true);
}

/// Such a zone has f seats, whatever their number, so no further elder may die.
#[test]
fn a_grown_section_survives_the_loss_of_a_zone_with_most_of_its_adults() {
    lose_a_zone_of(42, false);
}

/// Open: journal/bugs/zone-and-one-more.md.
#[test]
#[should_panic(expected = "the zone has taken the quorum with it")]
fn a_grown_section_survives_the_loss_of_a_zone_with_most_of_its_adults_and_one_more_elder() {
    lose_a_zone_of(42, true);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn random_faults_and_liars_break_no_promise_while_the_sizes_change() {
    let batch = |name: &str| Batch { arguments: name.into(), jobs: None, patience: secs(1800) };
    let mut tally = batch("resize").run(0..16, |it| chaos::run_with_resizing(it, Detail::Nothing));
    tally.merge(batch("defaults").run(0..2, |it| chaos::run_with_defaults(it, Detail::Nothing)));
    assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
    assert!(tally.get("seats: added by a notice") > 0 && tally.get("seats: taken back") > 0);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn drops_of_a_tenth_stop_no_section_while_one_splits() {
    let Seating { elders, split_at } = Seating::default();
    let (nodes, minutes, joins, storm, reads, drops) = (200, 0, 1, 0, 20, 2);
    let (merge_at, within_f) = (20, false);
    let scale = Scale {
        nodes,
        minutes,
        joins,
        storm,
        reads,
        drops,
        worst_of: 1,
        elders,
        split_at,
        merge_at,
        within_f,
    };
    let tally = scale.run(0, Detail::Nothing);
    let played = |what| tally.get(&format!(" 5 drops of a tenth: played: {what}"));
    assert_eq!((played("drops"), played("drops that stopped some section")), (2, 0), "{tally}");
    assert!(tally.get(" 6 all of the churn: entry: split") > 0, "{tally}");
}
