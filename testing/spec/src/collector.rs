//! Votes that only a collector has seen, and elders whose disks forget them, as in the protocol's
//! `voter/collector.rs` and `voter/vote_recovery.rs`.
//!
//! Elder 0 proposes and collects in round 0, and may stop at any moment. A vote for a value goes to it and to the
//! voter's one neighbour, and its own prevote and any other vote to all. Then some elders are restored from before the slot. Each asks the
//! others, of whom some lie, some are silent and some are restored too, and the round goes on.

use stateright::{Model, Property};

/// Tendermint's own promise.
pub const TOLERATES: &str = "up to f elders that lie or are restored fork nothing";
/// As when all tell all, more than f are harmless while the lock has a witness.
pub const LOCKS: &str = "no fork rests on a lost lock that an elder which answers truly has too";
/// Or it would be banned.
pub const NEIGHBOUR: &str = "a restored elder contradicts no vote if its neighbour answers truly";
/// A true collector's proposal and polka reach all, as the votes would have.
pub const CAUSES: &str =
    "nor if the collector is honest, and any elder that it has told as much answers truly";
/// Its section may need it.
pub const VOTES: &str = "an elder that has forgotten nothing does not abstain";
/// What all-to-all votes would have prevented.
pub const LIMIT: &str =
    "a lying collector and a failed neighbour make a restored elder contradict itself";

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
    /// Whether an elder that answered it had been sent the same proposal and polka.
    had_peer: bool,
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

/// A rule to get wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Votes go to the collector alone.
    NoNeighbours,
    /// A starting elder is shown only its own votes.
    NoCauses,
    /// It is shown the proposal, but not the polka.
    NoPolka,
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
        let is_shown = |(cause, vote)| vote == cause || matches!(vote, None | Some(Choice::Nil));
        elder.had_peer = round.sound().next().is_some()
            && [proposal, polka].into_iter().zip(elder.forgotten).all(is_shown);

        let has_witness = index == 0
            || round.elders[0].role == Role::Sound
            || round.neighbour(index).role == Role::Sound && self.1 != Some(Flaw::NoNeighbours);
        let is_held = |vote| has_witness || vote == Choice::Nil && round.sound().next().is_some();
        // A polka shows its prevotes, but the collector leaves the elder's out if it can.
        let is_in_polka = polka.is_some_and(|value| {
            elder.forgotten[PREVOTE] == Some(value)
                && round.signers(PREVOTE, value) == round.quorum()
        });
        elder.abstains = elder.forgotten.into_iter().flatten().any(is_held)
            || is_in_polka
            || self.1 == Some(Flaw::Abstains) && proposal.is_some();
        if !elder.abstains && self.1 != Some(Flaw::NoCauses) {
            elder.journal = [proposal, polka.filter(|_| self.1 != Some(Flaw::NoPolka))];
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
            let (journal, forgotten, is_asking, abstains, had_peer) = Default::default();
            Elder { role, journal, forgotten, is_asking, abstains, had_peer }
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
            Property::<Self>::always(LOCKS, |_, round| {
                let has_lost_lock = |it: &Elder| {
                    it.had_peer && it.may_vote() && it.journal[PRECOMMIT] != it.forgotten[PRECOMMIT]
                };
                round.fork().is_none_or(|value| {
                    let mut forgetful =
                        round.elders.iter().filter(|it| it.forgotten[PRECOMMIT] == Some(value));
                    !forgetful.any(has_lost_lock)
                })
            }),
            Property::<Self>::always(NEIGHBOUR, |_, round| {
                let mut elders = round.elders.iter().enumerate();
                elders.all(|(at, it)| !it.contradicts() || round.neighbour(at).role != Role::Sound)
            }),
            Property::<Self>::always(CAUSES, |_, round| {
                round.elders[0].role == Role::Liar
                    || round.elders.iter().all(|it| !(it.had_peer && it.contradicts()))
            }),
            Property::<Self>::always(VOTES, |_, round| {
                round.elders.iter().all(|it| !it.abstains || it.forgotten != [None; 2])
            }),
            Property::<Self>::sometimes(LIMIT, |_, round| {
                round.elders[0].role == Role::Liar
                    && round.sound().next().is_some()
                    && round.elders.iter().any(Elder::contradicts)
            }),
            Property::<Self>::sometimes("a forgotten precommit is cast again", |_, round| {
                let lock = Some(Choice::A);
                round.elders.iter().any(|it| [it.journal, it.forgotten] == [[lock; 2]; 2])
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    #[test]
    fn neighbours_and_causes_keep_a_restored_elder_to_the_votes_that_a_collector_holds() {
        exhaustively(Rules(4, None));
    }

    #[test]
    fn each_rule_is_needed() {
        counterexample(Rules(4, Some(Flaw::NoNeighbours)), NEIGHBOUR);
        counterexample(Rules(4, Some(Flaw::NoCauses)), CAUSES);
        counterexample(Rules(4, Some(Flaw::NoCauses)), LOCKS);
        counterexample(Rules(4, Some(Flaw::NoPolka)), LOCKS);
        counterexample(Rules(4, Some(Flaw::Abstains)), VOTES);
    }
}
