//! The numbers of re-foundings, as in the protocol's `history/refounding.rs` and `map/trust.rs`.
//!
//! One map follows a section whose elders are captured, and sign any generation that it would take.
//! The root re-founds that section and another one in any order. The elders see each order as soon
//! as it is signed, and the map only later.

use stateright::{Model, Property};

/// The root's way out always works.
pub const LATEST_ORDER_WINS: &str = "the map has taken the root's latest order, or still would";

/// Stands for a thousand million.
const JUMP: u8 = 3;

/// The section that an order is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Section {
    /// The one that the map follows.
    Captured,
    /// Any other.
    Other,
}

/// What the root has signed, and where the map stands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    orders: Vec<(u8, Section)>,
    generation: u8,
    /// The number of the order that seated the elders whom the map trusts, or 0.
    seated_by: u8,
}

/// What can happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// The root signs an order with this number.
    Order(u8, Section),
    /// The trusted elders show the map this generation.
    Claim(u8),
    /// The map is shown the order with this number.
    Obey(u8),
}

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Elders pass a multiple of the jump without showing that the root has used that number.
    EldersCountFreely,
    /// They may show the order for their own section.
    OwnOrderPermits,
    /// Sections that are re-founded together share a number.
    NumbersAreShared,
}

/// The rules, and the bounds of the search.
pub struct Rules {
    /// The most orders.
    pub orders: u8,
    /// What is wrong with the rules.
    pub flaw: Option<Flaw>,
}

impl Rules {
    fn may_claim(&self, world: &World, generation: u8) -> bool {
        let permits = |&(number, section): &(u8, Section)| {
            number == generation / JUMP
                && (section == Section::Other || self.flaw == Some(Flaw::OwnOrderPermits))
        };
        generation / JUMP == world.generation / JUMP
            || world.orders.iter().any(permits)
            || self.flaw == Some(Flaw::EldersCountFreely)
    }
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let last = world.orders.last().copied();
        if world.orders.len() < self.orders.into() {
            let next = last.map_or(1, |(number, _)| number + 1);
            steps.extend([Section::Captured, Section::Other].map(|at| Step::Order(next, at)));
            if let (Some((number, Section::Other)), Some(Flaw::NumbersAreShared)) =
                (last, self.flaw)
            {
                steps.push(Step::Order(number, Section::Captured));
            }
        }
        let later = world.generation + 1..(self.orders + 1) * JUMP;
        steps.extend(later.filter(|claim| self.may_claim(world, *claim)).map(Step::Claim));
        let own = world.orders.iter().filter(|(_, section)| *section == Section::Captured);
        let above = own.filter(|(number, _)| number * JUMP > world.generation);
        steps.extend(above.map(|(number, _)| Step::Obey(*number)));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::Order(number, section) => next.orders.push((number, section)),
            Step::Claim(generation) => next.generation = generation,
            Step::Obey(number) => (next.generation, next.seated_by) = (number * JUMP, number),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(LATEST_ORDER_WINS, |_, world| match world.orders.last() {
                Some(&(number, Section::Captured)) => {
                    world.seated_by == number || number * JUMP > world.generation
                }
                _ => true,
            }),
            // Once the root has gone on to other sections, elders can outbid an order that a map has
            // missed. The root must then give another.
            Property::<Self>::sometimes("an earlier order is outbid", |_, world| {
                let outbid = |&(number, section): &(u8, Section)| {
                    section == Section::Captured
                        && world.seated_by < number
                        && number * JUMP <= world.generation
                };
                world.orders.iter().any(outbid)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    #[test]
    fn captured_elders_never_outbid_the_latest_order() {
        exhaustively(Rules { orders: 6, flaw: None });
    }

    #[test]
    fn they_do_without_any_one_rule() {
        for flaw in [Flaw::EldersCountFreely, Flaw::OwnOrderPermits, Flaw::NumbersAreShared] {
            counterexample(Rules { orders: 6, flaw: Some(flaw) }, LATEST_ORDER_WINS);
        }
    }
}
