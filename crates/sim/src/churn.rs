//! A large network that grows while a node leaves every second.
//!
//! Half of those who leave ask to, and half are killed, whether or not their section can spare
//! another elder. A split *overlaps* a handover if both were due in the very generation that the
//! split followed, so that either entry was valid and the elders could have decided each.

use std::time::Duration;

use sectionstore_protocol::history::Change;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::{Params, Time};

use crate::load::Load;
use crate::{Decision, Detail, HostId, Setup, Tally, World, secs};

/// The size and pace of a run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Churn {
    /// Grow to this many sections first.
    #[arg(long, default_value_t = 400)]
    pub sections: usize,
    /// Simulated minutes of churn.
    #[arg(long, default_value_t = 10)]
    pub minutes: u64,
    /// Nodes that join each second, while one leaves.
    #[arg(long, default_value_t = 3)]
    pub joins: usize,
    /// Reads and writes begun each second.
    #[arg(long, default_value_t = 10)]
    pub operations: usize,
    /// Elders in a section.
    #[arg(long, default_value_t = Params::default().elders)]
    pub elders: u8,
    /// The adults that each half needs for a split.
    #[arg(long, default_value_t = Params::default().split_at)]
    pub split_at: u16,
    /// A section with fewer adults merges.
    #[arg(long, default_value_t = Params::default().merge_at)]
    pub merge_at: u16,
}

impl Churn {
    /// A split this soon after a member has gone was prepared while the section dealt with that.
    const SOON: Duration = secs(20);

    /// Runs the seed, and counts what happened during the churn. Panics if a promise is broken.
    pub fn run(&self, seed: u32, detail: Detail) -> Tally {
        let mut world = self.grown(seed, detail);
        let mut tally = Tally::default();
        tally.add("at the start: sections", world.sections().len() as u64);
        tally.add("at the start: nodes", world.nodes().len() as u64);

        let (start, mut load) = (world.now(), Load::new(&mut world, 8));
        let (mut departures, mut leaving) = (Vec::new(), Vec::new());
        for _ in 0..self.minutes * 60 {
            departures.push((world.now(), self.turn_over(&mut world, &mut leaving)));
            (0..self.operations).for_each(|_| _ = load.begin_one(&mut world));
            world.run_for(secs(1));
            stop_leavers(&mut world, &mut leaving);
        }
        tally.add_entries(world.history().since(start));
        count_overlaps(&world, start, &departures, &mut tally);
        world.settle();
        load.demand_service(&mut world);
        tally.add_operations(&world);
        tally.add("at the end: sections", world.sections().len() as u64);
        tally.add("simulated: seconds", world.now().0.as_secs());
        tally.add("simulated: events", world.events());
        tally
    }

    /// A calm network of the wanted size.
    pub(crate) fn grown(&self, seed: u32, detail: Detail) -> World {
        let setup = Setup { seed, detail, zones: 20, ..Setup::new(seed) };
        let mut world = World::new(setup.sections(self.elders, self.split_at, self.merge_at));
        self.grow(&mut world);
        world
    }

    /// One second's comings and goings. Gives the node that goes, and lists it if it asks to.
    pub(crate) fn turn_over(&self, world: &mut World, leaving: &mut Vec<HostId>) -> HostId {
        let nodes = world.nodes();
        let node = nodes[world.dice.usize(..nodes.len())];
        if world.dice.bool() {
            world.kill(node);
        } else {
            world.leave(node);
            leaving.push(node);
        }
        (0..self.joins).for_each(|_| _ = world.add_node());
        node
    }

    /// Adds nodes in waves, which get smaller towards the goal so as not to pass it by much.
    fn grow(&self, world: &mut World) {
        while let missing @ 1.. = self.sections.saturating_sub(world.sections().len()) {
            let nodes = world.nodes();
            if nodes.iter().filter(|node| !world.is_adult(**node)).count() <= nodes.len() / 100 {
                let wave = nodes.len() * missing / self.sections / 3;
                (0..=wave.max(nodes.len() / 100)).for_each(|_| _ = world.add_node());
            }
            world.run_for(secs(1));
            assert!(world.now().0 < secs(3600), "the network has stopped growing");
        }
        world.calm_down();
    }
}

/// As options on the command line.
impl std::fmt::Display for Churn {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { sections, minutes, joins, operations, elders, split_at, merge_at } = self;
        write!(f, "--sections {sections} --minutes {minutes} --joins {joins} ")?;
        write!(f, "--operations {operations} --elders {elders} ")?;
        write!(f, "--split-at {split_at} --merge-at {merge_at}")
    }
}

/// Stops those of the `leaving` that have left.
pub(crate) fn stop_leavers(world: &mut World, leaving: &mut Vec<HostId>) {
    let has_left = |node: &mut HostId| world.standing(*node) == Some(Standing::Left);
    let left: Vec<_> = leaving.extract_if(.., has_left).collect();
    left.into_iter().for_each(|node| world.kill(node));
}

fn count_overlaps(world: &World, start: Time, departures: &[(Time, HostId)], tally: &mut Tally) {
    let decisions = world.history().since(start).iter();
    // When both are due, either may win. These are the races that the handover won.
    let overtakes = |decision: &&Decision| {
        matches!(decision.change(), Change::Handover { .. })
            && decision.before.due_split(world.network().params()).is_some()
    };
    tally
        .add("handover: while a split was due", decisions.clone().filter(overtakes).count() as u64);
    for split in decisions.filter(|decision| matches!(decision.change(), Change::Split { .. })) {
        let overlaps = split.before.due_handover(world.network().params()).is_some();
        let after_departure = departures.iter().any(|(at, node)| {
            (*at..*at + Churn::SOON).contains(&split.at)
                && split.before.prefix().covers(&world.address(*node))
        });
        tally.add("split: overlapping a handover", overlaps.into());
        tally.add("split: within 20 s of a member's going", after_departure.into());
    }
}
