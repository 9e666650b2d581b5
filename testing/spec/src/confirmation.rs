//! Confirming a generation without clocks, as in the protocol's `wire::Confirmation`.
//!
//! Each entry is a handover that retires one of four elders. Elders precommit and learn of entries
//! at any pace, and one of them lies: it signs everything. A client, with a map of any age, gets
//! receipts from the holders that it knows, who all answer willingly. It then makes a nonce, gathers
//! confirmations and acknowledges the write.

use std::collections::BTreeSet;
use std::ops::Range;

use stateright::{Model, Property};

/// The invariant of promise 4.
pub const FRESH: &str = "an acknowledged generation was current after the receipts were in";

const SEATS: usize = 4;
const QUORUM: usize = 3;
const LAST_GENERATION: usize = 2;
const NODES: usize = SEATS + LAST_GENERATION;

type Node = usize;
type Generation = usize;

fn elders(generation: Generation) -> Range<Node> {
    generation..generation + SEATS
}

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Receipts are enough.
    NoConfirmation,
    /// An elder confirms its generation although it has precommitted the next entry.
    ConfirmDespitePrecommit,
    /// Confirmations made before the question count too.
    NoNonce,
    /// A restarted elder has forgotten its precommit.
    NoLog,
}

/// The rules.
pub struct Rules {
    /// What is wrong with them.
    pub flaw: Option<Flaw>,
}

/// The client's write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Write {
    Sending,
    /// The receipts are in, and this was the newest certified generation at that moment.
    Confirming {
        newest: Generation,
    },
    Acknowledged {
        newest: Generation,
    },
}

/// The section and its client.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    liar: Node,
    /// The generation that each node is at.
    at: [Generation; NODES],
    /// Whether each node remembers having precommitted the entry after that.
    bound: [bool; NODES],
    /// The newest generation with a certificate.
    newest: Generation,
    /// The honest precommits for the entry after it.
    precommits: BTreeSet<Node>,
    /// The generation whose holders the client writes to.
    believed: Generation,
    write: Write,
    /// The honest confirmations of that generation.
    confirmations: BTreeSet<Node>,
}

impl World {
    fn is_quorum(&self, generation: Generation, honest: &BTreeSet<Node>) -> bool {
        elders(generation).filter(|e| *e == self.liar || honest.contains(e)).count() >= QUORUM
    }
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// An elder precommits the next entry. With a quorum, a certificate exists, seen or not.
    Precommit(Node),
    /// A node learns of a generation, and may skip some.
    Learn(Node, Generation),
    /// An elder loses its memory, but not its disk.
    Restart(Node),
    /// The client has its receipts, and makes a nonce of them.
    Ask,
    /// An elder signs a confirmation.
    Confirm(Node),
    /// The client calls the write saved.
    Acknowledge,
}

impl Rules {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn allows(&self, world: &World, step: Step) -> bool {
        let sits_at =
            |node, generation| world.at[node] == generation && elders(generation).contains(&node);
        let asking = matches!(world.write, Write::Confirming { .. });
        match step {
            Step::Precommit(node) => sits_at(node, world.newest) && world.newest < LAST_GENERATION,
            Step::Learn(node, generation) => {
                world.at[node] < generation && generation <= world.newest
            }
            Step::Restart(_) => self.has(Flaw::NoLog),
            Step::Ask => world.write == Write::Sending && world.believed <= world.newest,
            Step::Confirm(node) => {
                sits_at(node, world.believed)
                    && (asking || self.has(Flaw::NoNonce))
                    && (!world.bound[node] || self.has(Flaw::ConfirmDespitePrecommit))
            }
            Step::Acknowledge => {
                let confirmed = world.is_quorum(world.believed, &world.confirmations);
                asking && (confirmed || self.has(Flaw::NoConfirmation))
            }
        }
    }
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let world = |liar, believed| World {
            liar,
            at: [0; NODES],
            bound: [false; NODES],
            newest: 0,
            precommits: BTreeSet::new(),
            believed,
            write: Write::Sending,
            confirmations: BTreeSet::new(),
        };
        (0..NODES).flat_map(|liar| (0..=LAST_GENERATION).map(move |g| world(liar, g))).collect()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Ask, Step::Acknowledge]);
        for node in (0..NODES).filter(|node| *node != world.liar) {
            steps.extend([Step::Precommit(node), Step::Restart(node), Step::Confirm(node)]);
            steps.extend((1..=LAST_GENERATION).map(|generation| Step::Learn(node, generation)));
        }
        steps.retain(|step| self.allows(world, *step));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match (step, world.write) {
            (Step::Precommit(node), _) => {
                next.bound[node] = true;
                next.precommits.insert(node);
                if next.is_quorum(next.newest, &next.precommits) {
                    next.newest += 1;
                    next.precommits.clear();
                }
            }
            (Step::Learn(node, generation), _) => {
                (next.at[node], next.bound[node]) = (generation, false)
            }
            (Step::Restart(node), _) => next.bound[node] = false,
            (Step::Ask, _) => next.write = Write::Confirming { newest: world.newest },
            (Step::Confirm(node), _) => drop(next.confirmations.insert(node)),
            (Step::Acknowledge, Write::Confirming { newest }) => {
                next.write = Write::Acknowledged { newest }
            }
            (Step::Acknowledge, _) => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                FRESH,
                |_, world| !matches!(world.write, Write::Acknowledged { newest } if world.believed < newest),
            ),
            Property::<Self>::sometimes(
                "a write is acknowledged after every handover",
                |_, world| world.write == Write::Acknowledged { newest: LAST_GENERATION },
            ),
            Property::<Self>::sometimes(
                "a write overlaps a handover",
                |_, world| matches!(world.write, Write::Acknowledged { newest } if newest < world.newest),
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    #[test]
    fn no_acknowledgment_is_stale() {
        exhaustively(Rules { flaw: None });
    }

    #[test]
    fn without_confirmation_one_is() {
        counterexample(Rules { flaw: Some(Flaw::NoConfirmation) }, FRESH);
    }

    #[test]
    fn if_elders_confirm_despite_a_precommit_one_is() {
        counterexample(Rules { flaw: Some(Flaw::ConfirmDespitePrecommit) }, FRESH);
    }

    #[test]
    fn without_a_nonce_one_is() {
        counterexample(Rules { flaw: Some(Flaw::NoNonce) }, FRESH);
    }

    #[test]
    fn if_a_restart_forgets_a_precommit_one_is() {
        counterexample(Rules { flaw: Some(Flaw::NoLog) }, FRESH);
    }
}
