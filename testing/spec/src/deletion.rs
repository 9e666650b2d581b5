//! Deleting copies on others' proofs, while changes of radius reorder the adults.
//!
//! Each generation puts the adults in any order: a shrinking radius moves one to the back, and a
//! growing one forwards. Each node learns of generations at its own pace. It may begin to delete at
//! any time, is sent proofs that may be long on their way, and deletes once it has [`PROOFS`].
//! The real number is five. Nobody fails, and nobody fetches.

use stateright::{Model, Property};

/// The proofs that let a copy go, and so the copies that must always be left.
pub const PROOFS: usize = 2;
const NODES: usize = 4;
const GENERATIONS: usize = 2;

/// A part of the rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Any adult's proof counts, and not only that of one ahead.
    AnyPlace,
    /// A proof counts whatever generation its prover was at.
    ProverElsewhere,
    /// A node deletes although it has moved on to a later generation since it asked.
    MovedOn,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Deletion(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    generation: usize,
    has_copy: bool,
    /// The generation at which it has asked for proofs, and who has given one.
    attempt: Option<(usize, [bool; NODES])>,
}

/// The order in each generation so far, and the nodes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    orders: Vec<[usize; NODES]>,
    nodes: [Node; NODES],
}

/// What can happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Action {
    /// A new generation, in which the adult at this place has shrunk or grown to another.
    Resize {
        from: usize,
        to: usize,
    },
    Learn(usize),
    Ask(usize),
    Prove {
        prover: usize,
        to: usize,
    },
    Delete(usize),
}

impl Model for Deletion {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let node = Node { generation: 0, has_copy: true, attempt: None };
        vec![State { orders: vec![std::array::from_fn(|at| at)], nodes: [node; NODES] }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for one in 0..NODES {
            actions.extend([Action::Learn(one), Action::Ask(one), Action::Delete(one)]);
            for other in (0..NODES).filter(|other| *other != one) {
                actions.push(Action::Prove { prover: one, to: other });
                let is_to_or_from_the_back = one.max(other) == NODES - 1;
                if state.orders.len() < GENERATIONS && is_to_or_from_the_back {
                    actions.push(Action::Resize { from: one, to: other });
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let lacks = |flaw| self.0 == Some(flaw);
        match action {
            Action::Resize { from, to } => {
                let mut order = state.orders.last()?.to_vec();
                let moved = order.remove(from);
                order.insert(to, moved);
                next.orders.push(order.try_into().ok()?);
            }
            Action::Learn(at) => {
                next.nodes[at].generation += 1;
                state.orders.get(next.nodes[at].generation)?;
            }
            Action::Ask(at) => {
                let node = &mut next.nodes[at];
                node.attempt = node.has_copy.then_some((node.generation, [false; NODES]));
            }
            Action::Prove { prover, to } => {
                let (generation, provers) = next.nodes[to].attempt.as_mut()?;
                let place = |node| state.orders[*generation].iter().position(|at| *at == node);
                let is_ahead = place(prover) < place(to) || lacks(Flaw::AnyPlace);
                let is_there = state.nodes[prover].generation == *generation;
                let counts = is_ahead && (is_there || lacks(Flaw::ProverElsewhere));
                provers[prover] |= counts && state.nodes[prover].has_copy;
            }
            Action::Delete(at) => {
                let node = &mut next.nodes[at];
                let (generation, provers) = node.attempt.take()?;
                let is_current = generation == node.generation || lacks(Flaw::MovedOn);
                let is_proved = provers.iter().filter(|has| **has).count() >= PROOFS;
                node.has_copy &= !(is_proved && is_current);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("enough copies", |_, state: &State| {
                state.nodes.iter().filter(|node| node.has_copy).count() >= PROOFS
            }),
            Property::sometimes("the first holder has shrunk and deleted", |_, state: &State| {
                !state.nodes[0].has_copy
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    #[test]
    fn deleting_never_leaves_fewer_copies_than_it_takes_proofs() {
        exhaustively(Deletion(None));
    }

    #[test]
    fn each_part_of_the_rule_is_needed() {
        for flaw in [Flaw::AnyPlace, Flaw::ProverElsewhere, Flaw::MovedOn] {
            counterexample(Deletion(Some(flaw)), "enough copies");
        }
    }
}
