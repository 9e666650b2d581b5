//! How many elders a section seats, as in the protocol's `history/seats.rs`.
//!
//! Adults join and go, and some are ranked last and cannot vote. The root changes the most seats at any
//! time, and the section adopts that at its own pace. Only heads are counted, so the sizes
//! are the real ones.

use stateright::{Model, Property};

/// Otherwise members would find a certified handover invalid.
pub const AGREED: &str = "all members work out the same number of seats";
/// Otherwise dead elders could never be replaced.
pub const GETS_READY: &str = "further seats never keep a set from getting ready";
/// What the limit on a zone's seats needs.
pub const OUTLASTS_A_ZONE: &str = "half of the adults can be a quorum of a set with further seats";
/// Small sections are as they were.
pub const NEVER_FEWER: &str = "a section with the adults for them has the seats of its genesis";

const FOUNDED: u8 = 19;
const NOTICES: [u8; 3] = [FOUNDED, 43, 61];
const MOST_ADULTS: u8 = 100;

/// One section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Section {
    active: u8,
    ranked_last: u8,
    /// The most seats, by the root's newest notice and by the one in the section's state.
    signed: u8,
    adopted: u8,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Step {
    Join,
    Go,
    RankLast,
    Sign(u8),
    Adopt,
}

/// A rule to get wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A member goes by a notice as soon as it has seen it.
    NewestNotice,
    /// Adults that are ranked last get further seats too.
    SeatsRankedLast,
    /// The seats are not limited to two thirds of the adults.
    SeatsAll,
    /// That limit holds for the seats of the genesis too.
    NoFloor,
}

/// The rules, and what is wrong with them.
pub struct Rules(pub Option<Flaw>);

fn quorum(seats: u8) -> u8 {
    seats * 2 / 3 + 1
}

impl Rules {
    /// The seats that are due, to a member that has `seen` this notice.
    fn seats(&self, section: &Section, seen: u8) -> u8 {
        let (adults, has) = (section.active + section.ranked_last, |flaw| self.0 == Some(flaw));
        let most = if has(Flaw::NewestNotice) { seen } else { section.adopted };
        let able = if has(Flaw::SeatsRankedLast) { adults } else { section.active };
        let share = if has(Flaw::SeatsAll) { adults } else { adults * 2 / 3 };
        let floor = if has(Flaw::NoFloor) { 1 } else { adults.min(FOUNDED) };
        (most.min(able).min(share).max(floor) - 1) / 3 * 3 + 1
    }
}

impl Model for Rules {
    type State = Section;
    type Action = Step;

    fn init_states(&self) -> Vec<Section> {
        vec![Section { active: 1, ranked_last: 0, signed: FOUNDED, adopted: FOUNDED }]
    }

    fn actions(&self, state: &Section, actions: &mut Vec<Step>) {
        actions.extend((state.active + state.ranked_last < MOST_ADULTS).then_some(Step::Join));
        actions.extend([Step::Go, Step::RankLast].into_iter().filter(|_| state.active > 1));
        actions.extend(NOTICES.map(Step::Sign).into_iter().chain([Step::Adopt]));
    }

    fn next_state(&self, state: &Section, step: Step) -> Option<Section> {
        let Section { active, ranked_last, signed, .. } = *state;
        Some(match step {
            Step::Join => Section { active: active + 1, ..*state },
            Step::Go => Section { active: active - 1, ..*state },
            Step::RankLast => {
                Section { active: active - 1, ranked_last: ranked_last + 1, ..*state }
            }
            Step::Sign(signed) => Section { signed, ..*state },
            Step::Adopt => Section { adopted: signed, ..*state },
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREED, |rules, it| {
                rules.seats(it, it.signed) == rules.seats(it, it.adopted)
            }),
            Property::<Self>::always(GETS_READY, |rules, it| {
                let seats = rules.seats(it, it.adopted);
                seats <= FOUNDED || it.active >= quorum(seats)
            }),
            Property::<Self>::always(OUTLASTS_A_ZONE, |rules, it| {
                let seats = rules.seats(it, it.adopted);
                seats <= FOUNDED || (it.active + it.ranked_last) / 2 >= quorum(seats)
            }),
            Property::<Self>::always(NEVER_FEWER, |rules, it| {
                it.active + it.ranked_last < FOUNDED || rules.seats(it, it.adopted) >= FOUNDED
            }),
            Property::<Self>::sometimes("61 are due", |rules, it| {
                rules.seats(it, it.adopted) == 61
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    #[test]
    fn all_agree_on_a_number_of_seats_that_can_be_filled() {
        exhaustively(Rules(None));
    }

    #[test]
    fn each_rule_is_needed() {
        counterexample(Rules(Some(Flaw::NewestNotice)), AGREED);
        counterexample(Rules(Some(Flaw::SeatsRankedLast)), GETS_READY);
        counterexample(Rules(Some(Flaw::SeatsAll)), OUTLASTS_A_ZONE);
        counterexample(Rules(Some(Flaw::NoFloor)), NEVER_FEWER);
    }
}
