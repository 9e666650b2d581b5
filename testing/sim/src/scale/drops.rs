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

/// Plays so many `drops` under reads and writes, each the worst of so many `draws` for every section.
pub fn play(run: &mut Run, drops: u64, draws: u32) {
    let (gateways, start) = (run.warm_gateways(), run.world.now());
    let (mut tally, mut loss, mut slowest) = (Tally::default(), Loss::default(), 0);
    run.phase("drops", drops * APART, &gateways, |run, second| {
        run.lose_one();
        run.world.add_node_under(nearest_to_a_split(&run.world));
        match second % APART {
            0 => {
                draw(&mut run.world, &mut tally);
                loss = Loss { dead: worst_tenths(&mut run.world, draws), ..Loss::default() };
                loss.dead.iter().for_each(|node| run.kill(*node));
                // `--within-f` spares some.
                loss.dead.retain(|node| run.world.node(*node).is_none());
            }
            since @ ..STOPPED_AFTER => loss.look(&run.world, since),
            STOPPED_AFTER => {
                slowest = slowest.max(loss.seconds);
                loss.replace(&mut run.world, &mut tally);
            }
            _ => {}
        }
    });
    tally.add("played: most seconds until all the dead were replaced", slowest);
    run.report("drops of a tenth", tally);
    run.settle(start);
}

fn a_tenth(world: &mut World, nodes: &[HostId]) -> BTreeSet<HostId> {
    BTreeSet::from_iter(world.dice.choose_multiple(nodes.iter().copied(), nodes.len() / 10))
}

/// Each section's part of that one of so many `draws` which takes the most of its elders. Sections replace
/// their dead each by itself, so one such drop tries them as hard as all those would, for the price of one.
fn worst_tenths(world: &mut World, draws: u32) -> BTreeSet<HostId> {
    let nodes = world.nodes();
    let tenths = Vec::from_iter((0..draws).map(|_| a_tenth(world, &nodes)));
    let worst = |section: &Section| {
        let elders = BTreeSet::from_iter(world.elders(section));
        let tenth = tenths.iter().max_by_key(|tenth| tenth.intersection(&elders).count());
        let mut part = tenth.expect("there is a draw").clone();
        part.retain(|node| section.prefix().covers(&world.address(*node)));
        part
    };
    world.history().sections().flat_map(worst).collect()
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
    let nodes = world.nodes();
    for _ in 0..DRAWS {
        let dead = a_tenth(world, &nodes);
        let left = |elders: &[HostId]| elders.iter().filter(|elder| !dead.contains(elder)).count();
        let stops = sections.iter().any(|(elders, quorum)| left(elders) < *quorum);
        tally.add("drawn: drops", 1);
        tally.add("drawn: drops that leave some section no quorum", stops.into());
    }
}

/// One drop, and what has come of it.
#[derive(Default)]
struct Loss {
    dead: BTreeSet<HostId>,
    /// Until all the dead were replaced.
    seconds: u64,
    /// The sections that have at some time had too few elders running, churn included.
    without_quorum: BTreeSet<Prefix>,
    /// The least that any section has had to spare, and its seats.
    closest: Option<(isize, usize)>,
}

impl Loss {
    /// The sections in which one of the dead is still a member, or has a seat.
    fn mourning(&self, world: &World) -> BTreeSet<Prefix> {
        let is_listed = |node: &&HostId| world.is_member(**node) || world.is_elder(**node);
        self.dead.iter().filter(is_listed).map(|node| world.section_of(*node).prefix()).collect()
    }

    fn look(&mut self, world: &World, since: u64) {
        if !self.mourning(world).is_empty() {
            self.seconds = since + 1;
        }
        for section in world.history().sections() {
            let elders = world.elders(section);
            let running = elders.iter().filter(|elder| world.node(**elder).is_some()).count();
            let spare = running as isize - section.authority.quorum() as isize;
            self.closest = self.closest.into_iter().chain([(spare, elders.len())]).min();
            self.without_quorum.extend((spare < 0).then(|| section.prefix()));
        }
    }

    fn replace(&self, world: &mut World, tally: &mut Tally) {
        let stopped = self.mourning(world);
        tally.add("played: drops", 1);
        tally.add("played: drops that stopped some section", (!stopped.is_empty()).into());
        tally.add(
            "played: drops after which some lost its quorum",
            (!self.without_quorum.is_empty()).into(),
        );
        tally.add("played: sections that were hit", world.history().sections().count() as u64);
        for node in &self.dead {
            match stopped.contains(&world.section_of(*node).prefix()) {
                true => world.restart(*node),
                false => {
                    world.scrap(*node);
                    world.add_node();
                }
            }
        }
        let (spare, seats) = self.closest.unwrap_or_default();
        eprintln!(
            "drop {}: {} dead, replaced in {} s; of {} sections, {} stopped and {} lost the quorum; \
             the closest had {spare} of {seats} elders to spare; {} of {} drawn drops so far leave no quorum",
            tally.get("played: drops"),
            self.dead.len(),
            self.seconds,
            world.history().sections().count(),
            stopped.len(),
            self.without_quorum.len(),
            tally.get("drawn: drops that leave some section no quorum"),
            tally.get("drawn: drops"),
        );
    }
}
