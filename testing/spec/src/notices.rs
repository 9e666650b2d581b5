//! How the numbers of notices are chosen, as in the crate `steward`'s `seals.rs`.
//!
//! Two copies of the steward's folder sign, one command at a time. Nodes take whichever notice has the highest
//! number, from anyone. Every notice that was ever signed is at large: a node that is behind may show it, and anyone may
//! hand it over, even in the middle of a command. Each command makes one change, on top of all that its folder has and
//! that it is shown, and may be killed after any notice.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// What a command has reported stays so.
pub const NOTHING_UNDONE: &str = "the network has every change whose command has succeeded";
/// Whatever a thief has signed, and whoever answers.
pub const CURABLE: &str = "a new key can be signed, and nodes then keep nothing of the thief's";

/// Ordered as nodes order them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Notice {
    /// That of the steward's key.
    epoch: u8,
    /// Counts steps of each [`Size`], the largest first.
    number: [u8; 5],
    /// Stands for the hash, which decides between equal numbers.
    tie: u8,
    /// A bit for each command.
    changes: u8,
}

/// The thief signs the highest number, as no other can do more.
const THIEFS: Notice = Notice { epoch: 0, number: [u8::MAX; 5], tie: 0, changes: 0 };

#[derive(Clone, Copy)]
enum Size {
    Seal,
    Major,
    Long,
    Middle,
    Minor,
}

impl Notice {
    fn above(mut self, size: Size) -> Option<Self> {
        self.number[size as usize] = self.number[size as usize].checked_add(1)?;
        self.number[size as usize + 1..].fill(0);
        Some(self)
    }
}

/// What a command changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// A revocation or a withdrawal.
    Takedown,
    /// Any other, but for the next two.
    Setting,
    /// The relays, which must be able to spread by a ticket.
    Relays,
    /// The steward's key, after a theft.
    Key,
}

/// What a command sees of the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sight {
    /// What the quorum has adopted.
    Head,
    /// Only a node that has the notice at this place among all.
    Lagging(usize),
    /// Nothing: its key is offline, or nobody answers. It signs once, and ends.
    Blind,
}

/// What can happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// A command begins in this folder.
    Run(usize, Change, Sight),
    /// `announce` delivers this folder's notice where the key is, unless that would undo anything.
    Announce(usize),
    /// The same on a machine without the key, which cannot seal.
    Carry(usize),
    /// The running command sees its notice adopted, and signs a seal or succeeds.
    GoOn,
    /// It is killed, or gives up.
    End,
    /// The quorum adopts the notice that is at this place among all.
    Adopt(usize),
    /// A thief of the first key signs.
    Steal,
}

/// The folders, the network, and what is at large.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// The last notice of each folder, and the bit of the command that has signed it.
    folders: [(Notice, u8); 2],
    head: Notice,
    signed: BTreeSet<Notice>,
    /// The folder of the running command, and the seals that it has signed.
    running: Option<(usize, u8)>,
    commands: u8,
    reported: u8,
    /// The hash's choice.
    later_wins_ties: bool,
}

/// The rule, and what may happen.
#[derive(Clone, Copy)]
pub struct Rules {
    /// How often a command seals.
    pub seals: u8,
    /// Whether a takedown takes a major step even if it has looked at the network, as in 0.5.0.
    pub strides: bool,
    /// Whether a seal counts only once the quorum has adopted it right after the notice that it seals. That is not built.
    pub proves_seals: bool,
    /// The most commands.
    pub commands: u8,
    /// Which steps may happen.
    pub allows: fn(Step) -> bool,
}

impl World {
    fn store(&mut self, folder: usize, notice: Notice) {
        self.folders[folder].0 = notice;
        self.signed.insert(notice);
    }

    fn is_robbed(&self) -> bool {
        self.signed.contains(&THIEFS)
    }
}

impl Rules {
    fn run(&self, world: &mut World, folder: usize, change: Change, sight: Sight) -> Option<()> {
        let seen = match sight {
            Sight::Head => world.head,
            Sight::Lagging(at) => *world.signed.iter().nth(at)?,
            Sight::Blind => Notice::default(),
        };
        let (own, bit) = (world.folders[folder].0, 1 << world.commands);
        let next = match (change, sight) {
            (Change::Key, _) if !world.is_robbed() => return None,
            (Change::Key, _) => Notice { epoch: own.epoch.max(seen.epoch) + 1, ..<_>::default() },
            _ if seen.epoch > own.epoch => return None,
            (Change::Relays, Sight::Blind) => own.above(Size::Minor)?,
            (Change::Setting, Sight::Blind) => own.above(Size::Long)?,
            (Change::Takedown, Sight::Blind) => own.above(Size::Major)?,
            (Change::Takedown, _) if self.strides => own.max(seen).above(Size::Major)?,
            _ => own.max(seen).above(Size::Middle)?,
        };
        world.commands += 1;
        let tie = if world.later_wins_ties { world.commands } else { u8::MAX - world.commands };
        world.store(folder, Notice { tie, changes: own.changes | seen.changes | bit, ..next });
        // Of relays that only a ticket spreads, nothing shows which are the later.
        world.folders[folder].1 =
            if (change, sight) == (Change::Relays, Sight::Blind) { 0 } else { bit };
        world.running = (sight != Sight::Blind).then_some((folder, 0));
        Some(())
    }

    fn step(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Run(folder, change, sight) => self.run(world, folder, change, sight)?,
            Step::Announce(folder) | Step::Carry(folder) => {
                let (own, bit) = world.folders[folder];
                let is_new = bit & !world.reported != 0;
                (is_new && own >= world.head && world.head.changes & !own.changes == 0)
                    .then_some(())?;
                world.head = own;
                match step {
                    Step::Carry(_) => world.reported |= bit,
                    // Each run may sign further seals, so it counts.
                    _ if world.commands == self.commands => return None,
                    _ => (world.running, world.commands) = (Some((folder, 0)), world.commands + 1),
                }
            }
            Step::GoOn => {
                let (folder, seals) = world.running.take()?;
                let (own, bit) = world.folders[folder];
                (world.head == own).then_some(())?;
                if seals == self.seals {
                    world.reported |= bit;
                } else {
                    world.store(folder, own.above(Size::Seal)?);
                    // One that is not adopted at once never counts, and its folder drops it. That is a kill before this step.
                    world.head =
                        if self.proves_seals { world.folders[folder].0 } else { world.head };
                    world.running = Some((folder, seals + 1));
                }
            }
            Step::End => drop(world.running.take()?),
            Step::Adopt(at) => world.head = world.head.max(*world.signed.iter().nth(at)?),
            Step::Steal => drop(world.signed.insert(THIEFS)),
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
        let all = 0..world.signed.len();
        steps.extend(all.clone().map(Step::Adopt).chain([Step::GoOn, Step::End, Step::Steal]));
        for folder in (0..2).filter(|_| world.running.is_none()) {
            steps.extend([Step::Announce(folder), Step::Carry(folder)]);
            let sights = all.clone().map(Sight::Lagging).chain([Sight::Head, Sight::Blind]);
            for sight in sights.filter(|_| world.commands < self.commands) {
                let changes = [Change::Takedown, Change::Setting, Change::Relays, Change::Key];
                steps.extend(changes.map(|change| Step::Run(folder, change, sight)));
            }
        }
        steps.retain(|step| (self.allows)(*step));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.step(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // A thief undoes what he likes until the cure, which takes over only its own folder's changes.
            Property::<Self>::always(NOTHING_UNDONE, |_, world| {
                world.is_robbed() || world.reported & !world.head.changes == 0
            }),
            Property::<Self>::always(CURABLE, |rules, world| {
                let sights = (0..world.signed.len()).map(Sight::Lagging).chain([Sight::Blind]);
                sights.filter(|_| world.is_robbed()).all(|sight| {
                    let mut next = World { commands: 0, ..world.clone() };
                    rules.run(&mut next, 0, Change::Key, sight).is_some()
                        && next.folders[0].0 > THIEFS
                })
            }),
            Property::<Self>::sometimes("a command succeeds after any theft", |rules, world| {
                world.reported != 0 && (!(rules.allows)(Step::Steal) || world.head > THIEFS)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    const TODAY: Rules =
        Rules { seals: 2, strides: false, proves_seals: false, commands: 4, allows: at_hand };

    fn has_one_key(step: Step) -> bool {
        !matches!(step, Step::Steal | Step::Run(_, Change::Key, _))
    }

    /// Anything may happen in both folders, and notices are announced where their key is.
    fn at_hand(step: Step) -> bool {
        has_one_key(step) && !matches!(step, Step::Carry(_))
    }

    /// The first folder is always offline, and the second never.
    fn one_offline(step: Step) -> bool {
        match step {
            Step::Run(folder, _, sight) => {
                has_one_key(step) && (folder == 0) == (sight == Sight::Blind)
            }
            _ => has_one_key(step) && step != Step::Carry(1),
        }
    }

    #[test]
    fn no_killed_lagging_or_mislaid_notice_of_another_folder_undoes_a_sealed_command() {
        exhaustively(TODAY);
    }

    #[test]
    fn with_one_seal_or_none_another_folder_undoes_a_command() {
        for seals in [0, 1] {
            counterexample(Rules { seals, ..TODAY }, NOTHING_UNDONE);
        }
    }

    #[test]
    fn one_folder_undoes_nothing_even_if_its_notices_are_carried() {
        let allows = |step| has_one_key(step) && !matches!(step, Step::Run(1, ..));
        exhaustively(Rules { allows, ..TODAY });
    }

    #[test]
    fn no_command_that_ends_before_its_seals_undoes_an_offline_folders_notice() {
        let allows = |step| one_offline(step) && step != Step::GoOn;
        exhaustively(Rules { allows, ..TODAY });
        counterexample(Rules { allows, strides: true, ..TODAY }, NOTHING_UNDONE);
    }

    /// An open bug. A killed command's last seal is the very notice that must outrank mislaid ones if it finishes.
    #[test]
    fn a_killed_commands_seal_can_undo_an_offline_notice_that_has_replaced_its_first() {
        counterexample(Rules { allows: one_offline, ..TODAY }, NOTHING_UNDONE);
    }

    #[test]
    fn one_seal_with_its_sections_proof_ends_that_and_blocks_no_cure() {
        let proved = Rules { seals: 1, proves_seals: true, ..TODAY };
        exhaustively(proved);
        exhaustively(Rules { allows: one_offline, ..proved });
        exhaustively(Rules { allows: theft, commands: 3, ..proved });
    }

    #[test]
    fn a_thief_who_signs_the_highest_number_or_cuts_the_nodes_off_does_not_block_the_cure() {
        exhaustively(Rules { allows: theft, commands: 3, ..TODAY });
    }

    /// The first folder replaces the key, while the second goes on with the stolen one.
    fn theft(step: Step) -> bool {
        !matches!(
            step,
            Step::Carry(_) | Step::Run(1, Change::Key, _) | Step::Run(_, Change::Setting, _)
        )
    }

    #[test]
    fn no_number_of_seals_helps_two_offline_copies_of_a_key() {
        let allows = |step| {
            matches!(
                step,
                Step::Run(_, Change::Takedown, Sight::Blind) | Step::Carry(_) | Step::Adopt(_)
            )
        };
        counterexample(Rules { allows, ..TODAY }, NOTHING_UNDONE);
        counterexample(Rules { allows, proves_seals: true, ..TODAY }, NOTHING_UNDONE);
    }
}
