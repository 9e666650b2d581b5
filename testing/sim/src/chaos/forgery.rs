//! A seed's second run, in which every section that can bear it has a [`Forger`] among its elders.
//!
//! A forgery shows a missing check only if it reaches that check. So the network always splits and
//! merges, and its faults are those that make nodes fall behind, fetch and delete.

use fastrand::Rng;
use sectionstore_protocol::Prefix;
use sectionstore_protocol::crypto::Scheme;

use super::{Chaos, Fault, draw_setup};
use crate::liar::Forger;
use crate::{Detail, Setup, Tally, World};

/// Runs the seed with forgers, and counts what happened. Panics if a promise is broken.
pub fn run_with_forgers(seed: u32, detail: Detail) -> Tally {
    run_with_forgers_and(World::SCHEME, seed, detail)
}

/// The same with other signatures.
pub fn run_with_forgers_and(scheme: &'static dyn Scheme, seed: u32, detail: Detail) -> Tally {
    let mut dice = Rng::with_seed(u64::from(seed) << 32);
    let mut setup = Setup { seed, detail, scheme, ..draw_setup(&mut dice) };
    // A wrong formula for the quorum can be right for all numbers below 13.
    if dice.u8(..8) == 0 {
        setup = setup.sections(13, 14, 13);
    }
    let split_at = usize::from(setup.params.split_at);
    let world = World::grown(setup, 2 * split_at - 2);
    world.tell(format_args!("{setup:?}"));
    let mix = vec![Fault::Crash, Fault::PowerCut, Fault::Pause, Fault::Partition, Fault::Move];
    // Nodes delete only to make room.
    let mix = [mix, vec![Fault::LowerCapacity; 5]].concat();
    let mut chaos = Chaos::new(world, mix, 0.02);
    chaos.churn_until(true, Prefix::ROOT, |world| world.history().sections().len() > 1);
    chaos.churn_for(100, Prefix::ROOT, true, 0.02);
    // Two sections that merge can bear only f liars together, so one side is rid of its own. That is
    // mostly the side that seals, as the other has more to check.
    let [absorbs, seals] = Prefix::ROOT.children().expect("the root has children");
    let side = if dice.u8(..4) > 0 { absorbs } else { seals };
    for node in chaos.world.nodes() {
        if chaos.world.is_liar(node) && !side.covers(&chaos.world.address(node)) {
            chaos.world.reform(node);
        }
    }
    chaos.churn_until(false, side, |world| world.history().sections().len() == 1);
    chaos.finish()
}

impl Chaos {
    /// The network grows or shrinks until `done`, or for a minute, with forgers under `among`.
    fn churn_until(&mut self, grows: bool, among: Prefix, done: impl Fn(&World) -> bool) {
        for _ in 0..12 {
            self.infiltrate(among);
            let sections = self.world.history().sections();
            let smallest = sections.min_by_key(|section| section.members.len());
            let part = smallest.expect("there is always a section").prefix();
            self.churn_for(50, part, grows, 0.05);
            if done(&self.world) {
                return;
            }
        }
    }

    fn infiltrate(&mut self, among: Prefix) {
        for section in self.world.sections().into_iter().filter(|s| among.contains(s.prefix())) {
            let elders = self.world.elders(&section);
            let Some(node) = self.world.dice.choice(elders) else { continue };
            let is_honest = self.world.node(node).is_some() && !self.world.is_liar(node);
            if is_honest && self.can_bear_losing(node) {
                self.tally.add("fault: Forge", 1);
                self.world.corrupt(node, Forger::new(self.world.setup.scheme));
            }
        }
    }
}
