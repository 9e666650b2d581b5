//! Why votes go to all, and not through a collector: elders' disks can forget them (`voter/vote_recovery.rs`).
//!
//! Elder 0 proposes in round 0, and may stop at any moment. Then some elders are restored from before the slot. Each
//! asks the others, of whom some lie, some are silent and some are restored too, and the round goes on. No vote is lost
//! on its way, and at least one elder answers truly.

use stateright::{Model, Property};

/// Tendermint's own promise.
pub const TOLERATES: &str = "up to f elders that lie or are restored fork nothing";
/// More than f are harmless while their votes have a witness.
pub const LOCKS: &str = "nor do more, while one elder answers truly";
/// Or it would be banned.
pub const CONSISTENT: &str = "a restored elder contradicts no vote";
/// Its section may need it.
pub const VOTES: &str = "an elder that has forgotten nothing does not abstain";

/// What a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Choice {
    Nil,
    A,
    B,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Sound,
    /// It does not answer those who start, but remembers and votes.
    Silent,
    Restored,
    /// It signs everything, and shows nothing.
    Liar,
}

const PREVOTE: usize = 0;
const PRECOMMIT: usize = 1;
type Votes = [Option<Choice>; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Elder {
    role: Role,
    journal: Votes,
    forgotten: Votes,
    /// Whether it has yet to ask the others, or abstains.
    is_asking: bool,
    abstains: bool,
}

impl Elder {
    fn has_signed(&self, step: usize, value: Choice) -> bool {
        self.role == Role::Liar || [self.journal[step], self.forgotten[step]].contains(&Some(value))
    }

    fn may_vote(&self) -> bool {
        self.role != Role::Liar && !self.is_asking && !self.abstains
    }

    fn contradicts(&self) -> bool {
        let mut steps = self.journal.into_iter().zip(self.forgotten);
        steps.any(|(now, then)| now.zip(then).is_some_and(|(now, then)| now != then))
    }
}

/// Round 0 of one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Round {
    elders: Vec<Elder>,
    is_restored: bool,
}

impl Round {
    fn quorum(&self) -> usize {
        self.elders.len() * 2 / 3 + 1
    }

    fn signers(&self, step: usize, value: Choice) -> usize {
        self.elders.iter().filter(|elder| elder.has_signed(step, value)).count()
    }

    fn neighbour(&self, of: usize) -> &Elder {
        &self.elders[(of + 1) % self.elders.len()]
    }

    fn sound(&self) -> impl Iterator<Item = &Elder> {
        self.elders.iter().filter(|elder| elder.role == Role::Sound)
    }

    /// A value that has a certificate, although a quorum would back another in a later round.
    fn fork(&self) -> Option<Choice> {
        [Choice::A, Choice::B].into_iter().find(|value| {
            let is_free = |it: &&Elder| {
                it.role == Role::Liar || it.may_vote() && it.journal[PRECOMMIT] != Some(*value)
            };
            self.signers(PRECOMMIT, *value) >= self.quorum()
                && self.elders.iter().filter(is_free).count() >= self.quorum()
        })
    }
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// The elder gets this proposal, or waits in vain.
    Prevote(usize, Choice),
    /// It gets the polka for its prevote, or waits in vain.
    Precommit(usize, Choice),
    /// Those that are to be restored forget the slot.
    Restore,
    /// The elder has its answers. If they show different proposals, it takes this one.
    Start(usize, Choice),
}

/// A way to collect votes. In both, a vote for a value goes only to elder 0 and to the voter's one neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A starting elder is shown the proposal and its polka, and takes those first.
    Replays,
    /// It abstains if it is shown a proposal.
    Abstains,
}

/// The number of elders, and what is wrong with the rules.
pub struct Rules(pub usize, pub Option<Flaw>);

impl Rules {
    fn start(&self, round: &Round, index: usize, first: Choice) -> Elder {
        let mut elder = Elder { is_asking: false, ..round.elders[index] };
        let shown = |step: usize| {
            let cast = round.sound().filter_map(|it| it.journal[step]);
            cast.filter(|it| *it != Choice::Nil).min_by_key(|it| *it != first)
        };
        let polka = shown(PRECOMMIT);
        let proposal = polka.or(shown(PREVOTE));

        let has_witness = self.1.is_none()
            || index == 0
            || round.elders[0].role == Role::Sound
            || round.neighbour(index).role == Role::Sound;
        let is_held = |vote| has_witness || vote == Choice::Nil && round.sound().next().is_some();
        // A polka shows its prevotes, but the collector leaves the elder's out if it can.
        let is_in_polka = polka.is_some_and(|value| {
            elder.forgotten[PREVOTE] == Some(value)
                && round.signers(PREVOTE, value) == round.quorum()
        });
        elder.abstains = elder.forgotten.into_iter().flatten().any(is_held)
            || is_in_polka
            || self.1 == Some(Flaw::Abstains) && proposal.is_some();
        if !elder.abstains && self.1 == Some(Flaw::Replays) {
            elder.journal = [proposal, polka];
        }
        elder
    }
}

impl Model for Rules {
    type State = Round;
    type Action = Step;

    fn init_states(&self) -> Vec<Round> {
        let roles = [Role::Sound, Role::Silent, Role::Restored, Role::Liar];
        let elder = |role| {
            let (journal, forgotten, is_asking, abstains) = Default::default();
            Elder { role, journal, forgotten, is_asking, abstains }
        };
        let cast =
            |draw: usize| (0..self.0).map(move |index| elder(roles[draw >> (2 * index) & 3]));
        let rounds = (0..1 << (2 * self.0))
            .map(|draw| Round { elders: cast(draw).collect(), is_restored: false });
        let count = |round: &Round, role| round.elders.iter().filter(|it| it.role == role).count();
        // With no sound elder, nothing can be found out.
        let is_wanted = |round: &Round| {
            count(round, Role::Liar) <= (self.0 - 1) / 3
                && (1..=2).contains(&count(round, Role::Restored))
                && count(round, Role::Sound) > 0
        };
        rounds.filter(is_wanted).collect()
    }

    fn actions(&self, round: &Round, actions: &mut Vec<Step>) {
        let lies = round.elders[0].role == Role::Liar;
        let values = &[Choice::A, Choice::B][..1 + usize::from(lies)];
        actions.extend((!round.is_restored).then_some(Step::Restore));
        for (index, elder) in round.elders.iter().enumerate() {
            if elder.is_asking {
                actions.extend(values.iter().map(|value| Step::Start(index, *value)));
            } else if !elder.may_vote() {
            } else if elder.journal[PREVOTE].is_none() {
                // The proposer backs its proposal as it makes it.
                let is_proposed = index == 0 || round.elders[0].has_signed(PREVOTE, Choice::A);
                let choices = values.iter().filter(|_| is_proposed).chain(&[Choice::Nil]);
                actions.extend(choices.map(|choice| Step::Prevote(index, *choice)));
            } else if elder.journal[PRECOMMIT].is_none() {
                let backed =
                    values.iter().filter(|it| round.signers(PREVOTE, **it) >= round.quorum());
                let choices = backed.chain(&[Choice::Nil]);
                actions.extend(choices.map(|choice| Step::Precommit(index, *choice)));
            }
        }
    }

    fn next_state(&self, round: &Round, step: Step) -> Option<Round> {
        let mut next = round.clone();
        match step {
            Step::Prevote(index, choice) => next.elders[index].journal[PREVOTE] = Some(choice),
            Step::Precommit(index, choice) => next.elders[index].journal[PRECOMMIT] = Some(choice),
            Step::Restore => {
                next.is_restored = true;
                for elder in next.elders.iter_mut().filter(|it| it.role == Role::Restored) {
                    (elder.forgotten, elder.is_asking) = (std::mem::take(&mut elder.journal), true);
                }
            }
            Step::Start(index, first) => next.elders[index] = self.start(round, index, first),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(TOLERATES, |rules, round| {
                let is_faulty = |it: &&Elder| matches!(it.role, Role::Liar | Role::Restored);
                let faulty = round.elders.iter().filter(is_faulty).count();
                round.fork().is_none() || faulty > (rules.0 - 1) / 3
            }),
            Property::<Self>::always(VOTES, |_, round| {
                round.elders.iter().all(|it| !it.abstains || it.forgotten != [None; 2])
            }),
            Property::<Self>::always(LOCKS, |_, round| round.fork().is_none()),
            Property::<Self>::always(CONSISTENT, |_, round| {
                !round.elders.iter().any(Elder::contradicts)
            }),
            Property::<Self>::sometimes(
                "an elder abstains for a forgotten precommit",
                |_, round| {
                    round
                        .elders
                        .iter()
                        .any(|it| it.abstains && it.forgotten == [Some(Choice::A); 2])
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
    fn votes_that_go_to_all_keep_a_restored_elder_from_contradicting_itself() {
        exhaustively(Rules(4, None));
    }

    #[test]
    fn no_rule_makes_up_for_collecting_votes() {
        for flaw in [Flaw::Replays, Flaw::Abstains] {
            counterexample(Rules(4, Some(flaw)), CONSISTENT);
            counterexample(Rules(4, Some(flaw)), LOCKS);
        }
        counterexample(Rules(4, Some(Flaw::Abstains)), VOTES);
    }
}
