//! Giving up copies on others' proofs, by deleting them or by leaving.
//!
//! Any node's proof counts for any other. That covers every order that radii can make, and every stale
//! view of it. A node may begin at any time, is sent proofs that may be long on their way, and gives its
//! copy up once it has [`PROOFS`]. The real numbers are five and four. It may also stop short, as in a restart,
//! and fetch the chunk again. Nobody fails.

use stateright::{Model, Property};

/// The proofs that let a copy go, and so the copies that must always be left.
pub const PROOFS: usize = 2;
const NODES: usize = 4;

/// A part of the rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A node goes on proving its copy while it asks for proofs.
    ProvesMeanwhile,
    /// It stops only once it has a first proof.
    StopsLate,
    /// It keeps its proofs when it stops short.
    KeepsProofs,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Deletion(pub Option<Flaw>);

/// One node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    has_copy: bool,
    is_asking: bool,
    /// Whose proofs have been sent to it.
    sent: [bool; NODES],
    /// Whether any has arrived.
    has_heard: bool,
}

const AT_REST: Node =
    Node { has_copy: true, is_asking: false, sent: [false; NODES], has_heard: false };

/// What can happen next to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Action {
    Ask,
    IsSentProof { by: usize },
    Hear,
    StopShort,
    GiveUp,
    Fetch,
}

impl Model for Deletion {
    type State = [Node; NODES];
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<Self::State> {
        vec![[AT_REST; NODES]]
    }

    fn actions(&self, _: &Self::State, actions: &mut Vec<Self::Action>) {
        use Action::{Ask, Fetch, GiveUp, Hear, IsSentProof, StopShort};
        for at in 0..NODES {
            actions.extend([Ask, Hear, StopShort, GiveUp, Fetch].map(|action| (at, action)));
            actions.extend((0..NODES).filter(|by| *by != at).map(|by| (at, IsSentProof { by })));
        }
    }

    fn next_state(&self, state: &Self::State, (at, action): Self::Action) -> Option<Self::State> {
        let (mut next, has) = (*state, |flaw| self.0 == Some(flaw));
        let node = &mut next[at];
        let is_proved = node.is_asking && node.sent.iter().filter(|is| **is).count() >= PROOFS;
        match action {
            Action::Ask => node.is_asking = node.has_copy,
            Action::IsSentProof { by } => {
                let proves = !state[by].is_asking
                    || has(Flaw::ProvesMeanwhile)
                    || has(Flaw::StopsLate) && !state[by].has_heard;
                node.sent[by] |= node.is_asking && state[by].has_copy && proves;
            }
            Action::Hear => node.has_heard = node.sent.contains(&true),
            Action::StopShort if has(Flaw::KeepsProofs) => node.is_asking = false,
            Action::StopShort => *node = Node { has_copy: node.has_copy, ..AT_REST },
            Action::GiveUp => *node = is_proved.then_some(Node { has_copy: false, ..AT_REST })?,
            Action::Fetch => node.has_copy = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn copies(state: &[Node]) -> usize {
            state.iter().filter(|node| node.has_copy).count()
        }
        vec![
            Property::always("enough copies", |_, state: &Self::State| copies(state) >= PROOFS),
            Property::sometimes("no more", |_, state: &Self::State| copies(state) == PROOFS),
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
        for flaw in [Flaw::ProvesMeanwhile, Flaw::StopsLate, Flaw::KeepsProofs] {
            counterexample(Deletion(Some(flaw)), "enough copies");
        }
    }
}
