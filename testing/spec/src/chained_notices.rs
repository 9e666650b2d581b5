//! A proposal that is not built: each notice names the one that it replaces, and no number orders them.
//!
//! The first section adopts only a successor of its own notice. A node takes a notice as *final* only with that
//! section's proof. Until then a notice can only add takedowns, so those need no quorum. Two copies of the steward's
//! folder sign, with or without a look at the network, and anyone hands over any notice at any time.

use stateright::{Model, Property};

/// What the quorum has adopted stays so.
pub const NOTHING_UNDONE: &str = "the head has every adopted takedown that nobody has lifted";
/// Even without a quorum.
pub const STAYS_DOWN: &str =
    "a node keeps each takedown that it has taken, until a command lifts it";
/// A mislaid notice brings nothing back.
pub const STAYS_LIFTED: &str = "a node drops each takedown whose lifting is final there";

/// What a node does with the takedowns of a notice that is not final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pending {
    /// It takes those of its final notice's successors, and drops them with the next final one.
    Lapses,
    /// It takes those of any notice, and keeps them.
    Stays,
    /// The same, but each final notice names all takedowns that were ever lifted, and it drops those.
    StaysUnlessLifted,
}

/// Takedowns are bits, one for each command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Notice {
    /// The place of the one that it replaces, among all.
    parent: usize,
    down: u8,
    lifted: u8,
}

/// What can happen next. Notices go by their place among all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// This folder takes something down.
    TakeDown(usize),
    /// It lifts all that its notice has.
    Lift(usize),
    /// It takes over a notice that is final at some node, in the place of its own.
    Look(usize, usize),
    /// The quorum is handed a notice.
    Adopt(usize),
    /// The node is handed a notice without a proof.
    Hear(usize),
    /// The node is handed a notice with its proof.
    Prove(usize),
}

/// The folders, the first section, one node, and all that was ever signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    signed: Vec<Notice>,
    folders: [usize; 2],
    head: usize,
    /// Each takedown that any adopted notice has had.
    adopted: u8,
    /// The node's final notice, and the takedowns that it has from others.
    node: (usize, u8),
    /// Each takedown that has ever been in force there.
    taken: u8,
}

/// The rule, and the most commands.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// See there.
    pub pending: Pending,
    /// The most commands.
    pub commands: usize,
}

impl World {
    fn descends(&self, mut notice: usize, from: usize) -> bool {
        while notice > from {
            notice = self.signed[notice].parent;
        }
        notice == from
    }

    fn sign(&mut self, folder: usize, down: u8, lifted: u8) {
        let parent = std::mem::replace(&mut self.folders[folder], self.signed.len());
        self.signed.push(Notice { parent, down, lifted: self.signed[parent].lifted | lifted });
    }
}

impl Rules {
    fn in_force(&self, world: &World) -> u8 {
        let (Notice { down, lifted, .. }, pending) = (world.signed[world.node.0], world.node.1);
        down | pending & if self.pending == Pending::StaysUnlessLifted { !lifted } else { u8::MAX }
    }

    fn step(&self, world: &mut World, step: Step) -> Option<()> {
        let own = |world: &World, folder: usize| world.signed[world.folders[folder]].down;
        let lapses = self.pending == Pending::Lapses;
        match step {
            Step::TakeDown(folder) => {
                world.sign(folder, own(world, folder) | 1 << world.signed.len(), 0)
            }
            Step::Lift(folder) => {
                world.sign(folder, 0, Some(own(world, folder)).filter(|it| *it != 0)?)
            }
            Step::Look(folder, at) => {
                world.folders[folder] = world.descends(world.head, at).then_some(at)?
            }
            Step::Adopt(at) => {
                (at != 0 && world.signed[at].parent == world.head).then_some(())?;
                (world.head, world.adopted) = (at, world.adopted | world.signed[at].down);
            }
            Step::Hear(at) => {
                (!lapses || world.descends(at, world.node.0)).then_some(())?;
                world.node.1 |= world.signed[at].down;
            }
            Step::Prove(at) => {
                (at > world.node.0 && world.descends(world.head, at)).then_some(())?;
                world.node = (at, if lapses { 0 } else { world.node.1 });
            }
        }
        world.taken |= self.in_force(world);
        Some(())
    }
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { signed: vec![Notice::default()], ..World::default() }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for at in 0..world.signed.len() {
            steps.extend([Step::Adopt(at), Step::Hear(at), Step::Prove(at)]);
            steps.extend([Step::Look(0, at), Step::Look(1, at)]);
        }
        for folder in (0..2).filter(|_| world.signed.len() <= self.commands) {
            steps.extend([Step::TakeDown(folder), Step::Lift(folder)]);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.step(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_UNDONE, |_, world| {
                let Notice { down, lifted, .. } = world.signed[world.head];
                world.adopted & !(down | lifted) == 0
            }),
            Property::<Self>::always(STAYS_DOWN, |rules, world| {
                world.taken & !(rules.in_force(world) | world.signed[world.node.0].lifted) == 0
            }),
            Property::<Self>::always(STAYS_LIFTED, |rules, world| {
                rules.in_force(world) & world.signed[world.node.0].lifted == 0
            }),
            Property::<Self>::sometimes(
                "a takedown is in force without a quorum",
                |rules, world| world.head == 0 && rules.in_force(world) != 0,
            ),
            // The price of keeping it: the staff must be shown it, or they cannot lift it.
            Property::<Self>::sometimes(
                "a node has a takedown that the head never will",
                |rules, world| {
                    let can_come =
                        |at| world.descends(at, world.head) || world.descends(world.head, at);
                    let ever = (0..world.signed.len()).filter(|at| can_come(*at));
                    rules.in_force(world) & !ever.fold(0, |all, at| all | world.signed[at].down)
                        != 0
                },
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    #[test]
    fn no_copy_undoes_anything_if_nodes_keep_takedowns_until_they_are_lifted_by_name() {
        exhaustively(Rules { pending: Pending::StaysUnlessLifted, commands: 4 });
    }

    #[test]
    fn a_takedown_without_a_quorum_is_lost_to_a_rival_if_it_lapses() {
        counterexample(Rules { pending: Pending::Lapses, commands: 4 }, STAYS_DOWN);
    }

    #[test]
    fn a_mislaid_notice_takes_a_record_down_again_if_liftings_are_forgotten() {
        counterexample(Rules { pending: Pending::Stays, commands: 4 }, STAYS_LIFTED);
    }
}
