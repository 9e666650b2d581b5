//! Small models of the rules that keep history in one chain, acknowledgments fresh and copies alive.
//!
//! Each model can be given a flaw, and its tests check both that the sound rules hold in every
//! reachable state and that each flaw is found. See `README.md` for what is left out.

pub mod chained_notices;
pub mod collector;
pub mod confirmation;
pub mod deletion;
pub mod history;
pub mod notices;
pub mod refounding;
pub mod seats;
pub mod succession;

#[cfg(test)]
mod check {
    use std::fmt::Debug;
    use std::hash::Hash;

    use stateright::{Checker, Model};

    /// What the checker needs of states and actions.
    pub trait Plain: Clone + Debug + Eq + Hash + Send + Sync {}
    impl<T: Clone + Debug + Eq + Hash + Send + Sync> Plain for T {}

    /// Visits every state, and fails unless all invariants hold and all examples are reached.
    pub fn exhaustively<M>(model: M)
    where
        M: Model<State: Plain, Action: Plain> + Send + Sync + 'static,
    {
        let checker = model.checker().threads(2).spawn_bfs().join();
        checker.assert_properties();
        println!("{} states", checker.unique_state_count());
    }

    /// A way to break `invariant`.
    pub fn counterexample<M>(model: M, invariant: &'static str) -> Vec<M::Action>
    where
        M: Model<State: Plain, Action: Plain> + Send + Sync + 'static,
    {
        let until = stateright::HasDiscoveries::AnyOf([invariant].into());
        let checker = model.checker().finish_when(until).spawn_bfs().join();
        let actions = checker.assert_any_discovery(invariant).into_actions();
        actions.iter().for_each(|action| println!("{action:?}"));
        actions
    }
}
