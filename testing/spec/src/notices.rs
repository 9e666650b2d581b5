//! How the numbers of notices are chosen, as in the binary's `steward` commands.
//!
//! Two copies of the steward's folder sign in one series, one command at a time. Nodes take whichever notice has the
//! highest number, from anyone. A thief keeps every notice that has left a folder, and hands it over when he likes.
//! Each command makes one change, on top of all that its folder has and that it is shown.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// What a command has reported stays so.
pub const NOTHING_UNDONE: &str = "the network has every change whose command has succeeded";

/// Ordered as nodes order them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Notice {
    /// Counts steps of each [`Size`], the large ones first.
    number: [u8; 3],
    /// Stands for the hash, which decides between equal numbers.
    tie: u8,
    /// A bit for each command.
    changes: u8,
}

#[derive(Clone, Copy)]
enum Size {
    Large,
    Middle,
    Small,
}

fn above(mut number: [u8; 3], size: Size) -> [u8; 3] {
    number[size as usize] += 1;
    number[size as usize + 1..].fill(0);
    number
}

/// What a command changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// A revocation, a withdrawal, a purge or a key.
    Grave,
    /// Any other, but for the next.
    Setting,
    /// Relays or contacts, which must be able to spread by a ticket.
    WayIn,
}

/// How a command runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Way {
    /// With the key and a quorum.
    Whole,
    /// The same, but it is killed once one node has its last notice.
    Killed,
    /// The same for its first notice, if it signs two.
    KilledEarly,
    /// Only a node that has seen this many adoptions answers, so the command delivers and fails.
    Lagging(usize),
    /// An offline key signs once, for what a quorum has shown, and that is delivered.
    Carried,
    /// The same, but the file is mislaid.
    Dropped,
    /// With no network at all. The folder's ticket may carry the notice.
    Blind,
    /// The same, and `announce` then delivers it, which fails if it would undo anything.
    Announced,
}

impl Way {
    fn is_blind(self) -> bool {
        matches!(self, Self::Blind | Self::Announced)
    }
}

/// What can happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// A command runs in this folder.
    Run(usize, Change, Way),
    /// The thief hands over the notice that is at this place among his.
    Surface(usize),
}

/// The folders, the network, and what is at large.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// The last notice of each folder, and the last that it knows to be delivered.
    folders: [(Notice, Notice); 2],
    /// What the first section has adopted, in turn.
    adopted: Vec<Notice>,
    at_large: BTreeSet<Notice>,
    /// The highest number in the note beside the key.
    noted: [u8; 3],
    commands: u8,
    reported: u8,
    /// The hash's choice.
    later_wins_ties: bool,
}

/// How a number is chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// As in 0.5.0: the change sets the step's size, and all settings that are signed blind take a small one.
    SmallSettings,
    /// As today: only a way in that is signed blind takes a small step.
    Strides,
    /// Not built. A large step goes only one above what a quorum has shown, and a command succeeds only after
    /// two. Without a quorum it takes a middle one, and blind it signs only a way in.
    Head,
    /// The same, but a command succeeds after one large step.
    HeadOnce,
}

/// The rule, and what may happen.
#[derive(Clone, Copy)]
pub struct Rules {
    /// How a number is chosen.
    pub rule: Rule,
    /// Whether both folders use one key, which steps above its note of all that it has signed, as the root's does.
    pub has_note: bool,
    /// One or two.
    pub folders: usize,
    /// The most commands.
    pub commands: u8,
    /// Which ways commands may take.
    pub allows: fn(Way) -> bool,
}

impl World {
    fn head(&self) -> Notice {
        self.adopted.last().copied().unwrap_or_default()
    }

    fn hand_over(&mut self, notice: Notice) {
        if notice > self.head() {
            self.adopted.push(notice);
        }
        let head = self.head();
        self.at_large.retain(|it| *it > head);
    }
}

impl Rules {
    /// The number for a command in a folder that has `own`, and is shown `seen`.
    fn number(&self, [own, seen]: [Notice; 2], change: Change, way: Way) -> Option<[u8; 3]> {
        let last = own.number.max(seen.number);
        let size = match (self.rule, change, way) {
            (_, Change::WayIn, _) | (Rule::SmallSettings, Change::Setting, _) if way.is_blind() => {
                Size::Small
            }
            (Rule::SmallSettings | Rule::Strides, Change::Grave, _) => Size::Large,
            (Rule::SmallSettings | Rule::Strides, ..) => Size::Middle,
            _ if way.is_blind() => return None,
            (.., Way::Lagging(_)) => Size::Middle,
            _ if last[0] > seen.number[0] => Size::Middle,
            _ => Size::Large,
        };
        Some(above(last, size))
    }

    fn run(&self, world: &mut World, folder: usize, change: Change, way: Way) -> Option<()> {
        let (own, delivered) = world.folders[folder];
        let seen = match way {
            Way::Blind | Way::Announced | Way::Lagging(0) => Notice::default(),
            Way::Lagging(adoptions) => world.adopted[adoptions - 1],
            _ => world.head(),
        };
        let mut number = self.number([own, seen], change, way)?;
        if self.has_note && number <= world.noted {
            // A person overrules the note only for a network that shows all that it has.
            (!way.is_blind() && !matches!(way, Way::Lagging(_))).then_some(())?;
            number = above(world.noted, Size::Large);
        }
        let bit = 1 << world.commands;
        world.commands += 1;
        let tie = if world.later_wins_ties { world.commands } else { u8::MAX - world.commands };
        let mut notice = Notice { number, tie, changes: own.changes | seen.changes | bit };
        if self.rule == Rule::Head && matches!(way, Way::Whole | Way::Killed) {
            world.hand_over(notice);
            notice.number = above(number, Size::Large);
        }
        world.folders[folder].0 = notice;
        if self.has_note {
            world.noted = notice.number;
        }
        if way == Way::Announced {
            let head = world.head();
            (notice > head && head.changes & !notice.changes == 0).then_some(())?;
            world.hand_over(notice);
            world.folders[folder].1 = notice;
            // Of two ways in that were both signed blind, nothing shows which is the later.
            world.reported |= if change == Change::WayIn { 0 } else { bit };
        } else if matches!(way, Way::Whole | Way::Carried) {
            world.hand_over(notice);
            world.folders[folder].1 = notice;
            world.reported |= bit;
        } else if way != Way::Blind || notice.number[..2] == delivered.number[..2] {
            world.at_large.insert(notice);
        }
        Some(())
    }
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        [false, true].map(|later_wins_ties| World { later_wins_ties, ..World::default() }).into()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((0..world.at_large.len()).map(Step::Surface));
        let ways =
            [Way::Whole, Way::Killed, Way::KilledEarly, Way::Carried, Way::Dropped, Way::Blind];
        let ways = ways
            .into_iter()
            .chain([Way::Announced])
            .chain((0..world.adopted.len()).map(Way::Lagging));
        for way in ways.filter(|way| (self.allows)(*way) && world.commands < self.commands) {
            for change in [Change::Grave, Change::Setting, Change::WayIn] {
                steps.extend((0..self.folders).map(|folder| Step::Run(folder, change, way)));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::Run(folder, change, way) => self.run(&mut next, folder, change, way)?,
            Step::Surface(at) => next.hand_over(*world.at_large.iter().nth(at)?),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_UNDONE, |_, world| {
                world.reported & !world.head().changes == 0
            }),
            Property::<Self>::sometimes(
                "a notice of no finished command is adopted",
                |_, world| world.reported != 0 && world.head().changes & !world.reported != 0,
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    /// Two copies of the steward's key, to which anything may happen.
    const TODAY: Rules =
        Rules { rule: Rule::Strides, has_note: false, folders: 2, commands: 4, allows: |_| true };

    fn mislays(way: Way) -> bool {
        matches!(way, Way::Whole | Way::Dropped)
    }

    fn at_hand(way: Way) -> bool {
        !matches!(way, Way::Carried | Way::Dropped)
    }

    #[test]
    fn one_folder_undoes_nothing() {
        exhaustively(Rules { folders: 1, ..TODAY });
    }

    #[test]
    fn with_one_note_no_dropped_file_or_killed_command_undoes_anything() {
        let allows = |way| !matches!(way, Way::Lagging(_));
        exhaustively(Rules { has_note: true, allows, ..TODAY });
    }

    #[test]
    fn no_ticket_of_another_folder_undoes_anything() {
        let allows = |way| matches!(way, Way::Whole | Way::Carried | Way::Blind | Way::Announced);
        exhaustively(Rules { allows, ..TODAY });
        counterexample(Rules { rule: Rule::SmallSettings, allows, ..TODAY }, NOTHING_UNDONE);
    }

    /// Open: journal/signing-on-the-head.md.
    #[test]
    #[should_panic(expected = "counterexample")]
    fn a_killed_command_in_another_folder_undoes_no_later_one() {
        exhaustively(Rules { allows: |way| matches!(way, Way::Whole | Way::Killed), ..TODAY });
    }

    /// Open: the same.
    #[test]
    #[should_panic(expected = "counterexample")]
    fn another_folder_that_hears_only_lagging_nodes_undoes_nothing() {
        let allows = |way| matches!(way, Way::Whole | Way::Lagging(_));
        exhaustively(Rules { has_note: true, allows, ..TODAY });
    }

    /// Open: the same. That is the steward's key, or a root key that has lost its note.
    #[test]
    #[should_panic(expected = "counterexample")]
    fn a_mislaid_notice_of_another_folder_undoes_no_later_command() {
        exhaustively(Rules { allows: mislays, ..TODAY });
    }

    #[test]
    fn two_steps_on_the_head_would_end_all_three_and_one_would_not() {
        exhaustively(Rules { rule: Rule::Head, allows: mislays, ..TODAY });
        exhaustively(Rules { rule: Rule::Head, allows: at_hand, ..TODAY });
        exhaustively(Rules { rule: Rule::Head, has_note: true, ..TODAY });
        counterexample(Rules { rule: Rule::HeadOnce, allows: at_hand, ..TODAY }, NOTHING_UNDONE);
    }

    #[test]
    fn no_rule_holds_for_two_offline_copies_of_a_key() {
        let allows = |way| !at_hand(way);
        for rule in [Rule::Strides, Rule::Head, Rule::HeadOnce] {
            counterexample(Rules { rule, allows, ..TODAY }, NOTHING_UNDONE);
        }
    }
}
