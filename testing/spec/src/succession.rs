//! Seating a new set of elders, as in the protocol's `check_ready`, `PendingChanges::succession` and
//! `Inactivity`.
//!
//! Each of the new set sits already or is new, and works, is dead or lies. Each honest old elder
//! hears the "ready" of those that work, and of a liar only if the liar wishes. A lying old elder
//! proposes whatever is valid. Nobody is left to pass a successor over for, which is the worst case.

use stateright::{Model, Property};

/// "Ready" exists to keep this true.
pub const CAN_DECIDE: &str = "a set that is seated has a quorum that is alive";
/// No successor has a veto.
pub const ENDS: &str = "a set with at most f faulty members is seated in the end";
/// What scenario 5 needs: there is time to pick another.
pub const WAITS: &str = "an honest elder seats a dead new successor only after waiting for it";

const SEATS: usize = 7;
const F: u32 = 2;
/// Two are enough to be told different things.
const OBSERVERS: usize = 2;

/// A set of successors, one bit each.
type Set = u8;
const ALL: Set = (1 << SEATS) - 1;

/// One succession that is due.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Succession {
    new: Set,
    dead: Set,
    liars: Set,
    /// Whose "ready" each observer has, or will never get if it is missing.
    heard: [Set; OBSERVERS],
    /// Whether each has waited for as long as it will.
    waited: [bool; OBSERVERS],
    seated_by: Option<Step>,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// This honest elder's patience runs out.
    GiveUp(usize),
    /// Its proposal is decided.
    Propose(usize),
    /// A liar's is, with every "ready" that exists or that liars can sign.
    Lie,
}

/// A rule to get wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A majority's "ready" is enough.
    Majority,
    /// A new successor is waited for without end.
    NeverGivesUp,
    /// It is not waited for at all.
    NeverWaits,
}

/// The rules, and what is wrong with them.
pub struct Rules(pub Option<Flaw>);

impl Rules {
    fn is_valid(&self, ready: Set) -> bool {
        ready.count_ones() >= if self.0 == Some(Flaw::Majority) { F + 2 } else { 2 * F + 1 }
    }
}

impl Model for Rules {
    type State = Succession;
    type Action = Step;

    fn init_states(&self) -> Vec<Succession> {
        let few = |most| (0..=ALL).filter(move |set| set.count_ones() <= most);
        let mut states = Vec::new();
        for (dead, liars) in few(F + 1).flat_map(|dead| few(F).map(move |liars| (dead, liars))) {
            let told = || few(F).filter(|told| told & !liars == 0 && dead & liars == 0);
            for told in told().flat_map(|first| told().map(move |second| [first, second])) {
                let heard = told.map(|told| ALL & !dead & !liars | told);
                // The seats are alike, so the new ones can be the first.
                for new in (0..=SEATS).map(|kept| ALL >> kept) {
                    let (waited, seated_by) = Default::default();
                    states.push(Succession { new, dead, liars, heard, waited, seated_by });
                }
            }
        }
        states
    }

    fn actions(&self, state: &Succession, actions: &mut Vec<Step>) {
        if state.seated_by.is_some() {
            return;
        }
        for (elder, (heard, waited)) in state.heard.into_iter().zip(state.waited).enumerate() {
            let waits = state.new & !heard != 0 && !waited && self.0 != Some(Flaw::NeverWaits);
            if waits && self.0 != Some(Flaw::NeverGivesUp) {
                actions.push(Step::GiveUp(elder));
            } else if !waits && self.is_valid(heard) {
                actions.push(Step::Propose(elder));
            }
        }
        actions.extend(self.is_valid(ALL & !state.dead).then_some(Step::Lie));
    }

    fn next_state(&self, state: &Succession, step: Step) -> Option<Succession> {
        let mut next = state.clone();
        match step {
            Step::GiveUp(elder) => next.waited[elder] = true,
            Step::Propose(_) | Step::Lie => next.seated_by = Some(step),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(CAN_DECIDE, |_, state| {
                state.seated_by.is_none() || state.dead.count_ones() <= F
            }),
            // Each elder gives up only once, so if an honest step is always left, one seats the set.
            Property::<Self>::always(ENDS, |rules, state| {
                let mut steps = Vec::new();
                rules.actions(state, &mut steps);
                state.seated_by.is_some()
                    || (state.dead | state.liars).count_ones() > F
                    || steps.iter().any(|step| *step != Step::Lie)
            }),
            Property::<Self>::always(WAITS, |_, state| match state.seated_by {
                Some(Step::Propose(elder)) => state.new & state.dead == 0 || state.waited[elder],
                _ => true,
            }),
            Property::<Self>::sometimes("a dead elder is not waited for", |_, state| {
                let is_honest = matches!(state.seated_by, Some(Step::Propose(_)));
                is_honest && state.dead != 0 && state.waited == [false; OBSERVERS]
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    #[test]
    fn a_quorums_ready_seats_a_set_that_can_decide_and_nobody_has_a_veto() {
        exhaustively(Rules(None));
    }

    #[test]
    fn each_rule_is_needed() {
        counterexample(Rules(Some(Flaw::Majority)), CAN_DECIDE);
        counterexample(Rules(Some(Flaw::NeverGivesUp)), ENDS);
        counterexample(Rules(Some(Flaw::NeverWaits)), WAITS);
    }
}
