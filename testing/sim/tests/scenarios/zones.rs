//! The steward's table makes one zone of all of a provider's addresses.

use sectionstore_protocol::notice::List;
use sectionstore_protocol::zone::Block;
use sectionstore_protocol::{Hash, Notices, Zone};
use sectionstore_sim::{Direction, HostId, Setup, World, secs};

use crate::words::*;

const PROVIDER: u32 = 64500;
/// Of twenty zones it has the addresses of the first eight, of which the even ones have labels.
const ZONES: u16 = 20;

fn table(world: &World) -> Notices {
    let (first, last) = ("3fff::".parse().unwrap(), "3fff:7:ffff::".parse().unwrap());
    let (list, pieces) = List::new([Block { first, last, provider: PROVIDER }.item()]);
    let (mut notices, key) = (Notices::default(), &world.cast().steward().secret);
    notices.amend_steward(world.network(), key, |notice| notice.zones = list).unwrap();
    notices.add_pieces(&pieces);
    notices
}

fn is_customer(number: usize) -> bool {
    [1, 3, 5, 7].contains(&(number % usize::from(ZONES)))
}

/// Grows the section to 60. Gives the provider's fifth of them, who are the best in rank.
fn grow(world: &mut World) -> Vec<HostId> {
    let add = |number| {
        let node = world.add_node_where(|a| (Hash::of("rank", a).0[0] < 8) == is_customer(number));
        is_customer(number).then_some(node)
    };
    let customers = (1..60).filter_map(add).collect();
    world.calm_down();
    customers
}

fn zone_of(world: &World, node: HostId) -> Zone {
    root(world).members[&world.address(node)].zone
}

#[test]
fn s38_a_provider_of_many_ranges_takes_no_quorum_with_it_once_the_table_names_it() {
    for seats in [13, 19] {
        let setup = Setup { zones: ZONES, ..Setup::new(38).one_section(seats) };
        let seated = |world: &World, nodes: &[HostId]| {
            nodes.iter().filter(|node| world.is_elder(**node)).count()
        };
        let mut world = World::new(setup);
        let customers = grow(&mut world);
        assert_eq!(seated(&world, &customers), 12);

        let mut world = World::new(setup);
        world.announce(&table(&world));
        let customers = grow(&mut world);
        assert_eq!(seated(&world, &customers), usize::from(seats / 3 - 1));
        for node in world.nodes() {
            let is_listed = zone_of(&world, node) == Zone::Provider(PROVIDER);
            assert_eq!(is_listed, customers.contains(&node));
        }
        customers.iter().for_each(|node| world.cut_power(*node));
        await_removal(&mut world, &customers);
        assert_works(&mut world);
    }
}

#[test]
fn a_member_gets_its_providers_zone_when_it_is_next_admitted() {
    let mut world = World::new(Setup { zones: ZONES, ..Setup::new(1).one_section(7) });
    let customer = grow(&mut world)[0];
    world.announce(&table(&world));
    remove(&mut world, &[customer]);
    assert!(root(&world).members.values().all(|m| m.zone != Zone::Provider(PROVIDER)));
    world.restart(customer);
    world.calm_down();
    assert_eq!(zone_of(&world, customer), Zone::Provider(PROVIDER));
}

#[test]
fn a_table_that_never_arrives_keeps_nobody_out() {
    let mut world = World::new(Setup { zones: ZONES, ..Setup::new(1).one_section(7) });
    world.announce(&table(&world).brief());
    for customer in grow(&mut world) {
        assert!(world.is_adult(customer) && matches!(zone_of(&world, customer), Zone::V6(_)));
    }
}

/// Five zones of twelve adults each, so that no zone needs more than four of the 19 seats.
#[test]
fn a_section_survives_the_loss_of_its_largest_zone_and_one_more_elder() {
    for draw in 1..=12 {
        lose_a_zone_and_one_more_elder(with_five_zones(draw));
    }
}

/// Two zones have two thirds of the adults, so they keep their six seats.
#[test]
#[should_panic(expected = "seats, and all stops")]
fn a_section_that_is_mostly_in_two_zones_survives_the_loss_of_one_and_one_more_elder() {
    for draw in 1..=12 {
        let mut world = with_five_zones(draw);
        for zone in 2..5 {
            let mut nodes = world.nodes();
            nodes.retain(|node| world.zone(*node) == Some(zone));
            remove(&mut world, &nodes[4..8]);
            world.calm_down();
            remove(&mut world, &nodes[8..]);
            world.calm_down();
        }
        lose_a_zone_and_one_more_elder(world);
    }
}

fn with_five_zones(draw: u16) -> World {
    World::grown(redrawn(Setup { zones: 5, ..Setup::new(1).one_section(19) }, draw), 60)
}

fn lose_a_zone_and_one_more_elder(mut world: World) {
    let sitting = elders(&world);
    let seats = |zone: &u16| sitting.iter().filter(|e| world.zone(**e) == Some(*zone)).count();
    let zone = (0..5).max_by_key(seats);
    let seats = seats(&zone.unwrap());
    let mut cut = world.nodes();
    cut.retain(|node| world.zone(*node) == zone);
    let dead = *sitting.iter().find(|elder| !cut.contains(elder)).unwrap();
    world.partition(&cut, Direction::Both);
    world.kill(dead);
    world.run_for(secs(120));
    assert!(!world.is_member(dead), "the zone had {seats} seats, and all stops");
}
