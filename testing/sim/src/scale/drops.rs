//! Sudden losses of a tenth of all nodes, while a node goes and another joins each second.
//!
//! Those joiners all go to the section that is nearest to a split. At most sizes, joiners at random
//! addresses would hardly ever split one.

use std::collections::BTreeSet;

use sectionstore_protocol::Prefix;
use sectionstore_protocol::history::Section;

use super::run::Run;
use crate::{HostId, Tally, World};

/// The seconds from one drop to the next.
const APART: u64 = 60;
/// A section that has not replaced its dead so many seconds after a drop has *stopped*. Its dead then
/// come back, so that the run can go on, and new nodes join for all the others.
const STOPPED_AFTER: u64 = 35;
/// To play a drop is dear. So before each, this many more are drawn, and only their elders are counted.
const DRAWS: usize = 2000;

/// Plays so many `drops`, under reads and writes.
pub fn play(run: &mut Run, drops: u64) {
    let (gateways, start) = (run.warm_gateways(), run.world.now());
    let (mut tally, mut dead, mut slowest) = (Tally::default(), BTreeSet::new(), 0);
    run.phase("drops", drops * APART, &gateways, |run, second| {
        run.lose_one();
        run.world.add_node_under(nearest_to_a_split(&run.world));
        match second % APART {
            0 => {
                draw(&mut run.world, &mut tally);
                dead = a_tenth(&mut run.world);
                dead.iter().for_each(|node| run.kill(*node));
            }
            since @ ..STOPPED_AFTER if !mourning(&run.world, &dead).is_empty() => {
                slowest = slowest.max(since + 1);
            }
            STOPPED_AFTER => replace(&mut run.world, &dead, &mut tally),
            _ => {}
        }
    });
    tally.add("played: most seconds until all the dead were replaced", slowest);
    run.report("drops of a tenth", tally);
    run.settle(start);
}

fn a_tenth(world: &mut World) -> BTreeSet<HostId> {
    let nodes = world.nodes();
    BTreeSet::from_iter(world.dice.choose_multiple(nodes.iter().copied(), nodes.len() / 10))
}

/// The half that lacks the fewest members for its section to split.
fn nearest_to_a_split(world: &World) -> Prefix {
    let smaller_half = |section: &Section| {
        let members = |half: Prefix| section.members.keys().filter(|it| half.covers(it)).count();
        section.prefix().children()?.map(|half| (members(half), half)).into_iter().min()
    };
    world.history().sections().filter_map(smaller_half).max().expect("some section can split").1
}

fn draw(world: &mut World, tally: &mut Tally) {
    let running = |section: &Section| {
        let mut elders = world.elders(section);
        elders.retain(|elder| world.node(*elder).is_some());
        (elders, section.authority.quorum())
    };
    let sections = Vec::from_iter(world.history().sections().map(running));
    for _ in 0..DRAWS {
        let dead = a_tenth(world);
        let left = |elders: &[HostId]| elders.iter().filter(|elder| !dead.contains(elder)).count();
        let stops = sections.iter().any(|(elders, quorum)| left(elders) < *quorum);
        tally.add("drawn: drops", 1);
        tally.add("drawn: drops that leave some section no quorum", stops.into());
    }
}

/// The sections in which one of the `dead` is still a member, or has a seat.
fn mourning(world: &World, dead: &BTreeSet<HostId>) -> BTreeSet<Prefix> {
    let listed = dead.iter().filter(|node| world.is_member(**node) || world.is_elder(**node));
    listed.map(|node| world.section_of(*node).prefix()).collect()
}

fn replace(world: &mut World, dead: &BTreeSet<HostId>, tally: &mut Tally) {
    let stopped = mourning(world, dead);
    tally.add("played: drops", 1);
    tally.add("played: drops that stopped some section", (!stopped.is_empty()).into());
    tally.add("played: sections that were hit", world.history().sections().count() as u64);
    for node in dead {
        match stopped.contains(&world.section_of(*node).prefix()) {
            true => world.restart(*node),
            false => _ = world.add_node(),
        }
    }
    eprintln!("drop {}: {} sections stopped", tally.get("played: drops"), stopped.len());
}
