//! Handover, split and merge (prepare, seal, commit), as in the protocol's `history/rules.rs` and
//! `State::merge_observation`.
//!
//! A step certifies one entry, on top of any head. Sections know each other only through messages
//! that may be of any age, so a step may cite *any state that has ever existed* as its evidence.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// The invariant of promise 3.
pub const ONE_CHAIN: &str = "the entries that cover an address form one chain";
/// A sealed section takes no writes, so it must not have to wait for its sibling's consent.
pub const SEALS_ARE_AWAITED: &str = "a seal's sibling is whole and has prepared to merge";
/// No seal or merge prepare waits for something that cannot come.
pub const MERGES_FINISH: &str = "an unfinished merge has a next step";

/// The first `depth` bits of an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    depth: u8,
    bits: u8,
}

impl Prefix {
    fn child(self, bit: u8) -> Self {
        Self { depth: self.depth + 1, bits: self.bits << 1 | bit }
    }

    fn truncate(self, depth: u8) -> Self {
        let cut = self.depth.saturating_sub(depth);
        Self { depth: self.depth - cut, bits: self.bits >> cut }
    }

    fn sibling(self) -> Self {
        Self { bits: self.bits ^ 1, ..self }
    }

    fn is_one_child(self) -> bool {
        self.bits & 1 == 1
    }
}

/// Stands for an entry's hash. Two states with one name are a fork already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    generation: u8,
    prefix: Prefix,
}

/// A section at one generation.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Section {
    name: Name,
    parent: Option<Name>,
    absorbed: Option<Name>,
    /// For each bit of the prefix, the state that was split to make it.
    splits: Vec<Name>,
    prepared_merge: Option<u8>,
    sealed: bool,
}

impl Section {
    fn prefix(&self) -> Prefix {
        self.name.prefix
    }

    fn next(&self) -> Self {
        let name = Name { generation: self.name.generation + 1, ..self.name };
        Self { name, parent: Some(self.name), absorbed: None, ..self.clone() }
    }

    fn follows(&self, earlier: &Self) -> bool {
        [self.parent, self.absorbed].contains(&Some(earlier.name))
    }
}

/// Every state that has been certified, the oldest generation first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct History {
    states: BTreeSet<Section>,
    entries: u8,
    handovers: u8,
}

impl History {
    fn get(&self, name: Name) -> Option<&Section> {
        self.states.iter().find(|state| state.name == name)
    }

    /// The states that nothing follows. A seal is one until it is absorbed.
    fn heads(&self) -> impl Iterator<Item = &Section> {
        self.states.iter().filter(|state| !self.states.iter().any(|later| later.follows(state)))
    }

    fn is_one_chain_for(&self, address: Prefix) -> bool {
        let covers = |state: &&Section| address.truncate(state.prefix().depth) == state.prefix();
        let chain: Vec<_> = self.states.iter().filter(covers).collect();
        chain.array_windows().all(|[earlier, later]| {
            later.follows(earlier) && later.name.generation > earlier.name.generation
        })
    }

    fn seals_are_awaited(&self) -> bool {
        let has_prepared = |prefix| {
            self.heads().any(|head| head.prefix() == prefix && head.prepared_merge.is_some())
        };
        self.heads().filter(|head| head.sealed).all(|seal| has_prepared(seal.prefix().sibling()))
    }

    fn merges_to(&self, prefix: Prefix) -> usize {
        self.states.iter().filter(|s| s.absorbed.is_some() && s.prefix() == prefix).count()
    }
}

/// What an entry does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// New elders. It stands for batches too: to other sections, both only use up a generation.
    Handover,
    /// Creates both children.
    Split,
    /// Binds the section to merge up to this depth.
    PrepareMerge(u8),
    /// The 1-child's last entry.
    Seal,
    /// The 0-child takes over this seal.
    CommitMerge(Name),
}

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A seal names only its prefix, and not the split that it undoes.
    SealsNameNoSplit,
    /// The same for a merge prepare.
    PreparesNameNoSplit,
    /// The absorbing entry takes the next generation of the 0-child, whatever the seal's.
    CommitIgnoresGeneration,
    /// A section may split although it has prepared to merge.
    PreparedSectionsSplit,
}

/// The rules, and the bounds of the search.
pub struct Rules {
    /// The longest prefix.
    pub depth: u8,
    /// The most entries.
    pub entries: u8,
    /// How many of them may be handovers.
    pub handovers: u8,
    /// What is wrong with the rules.
    pub flaw: Option<Flaw>,
}

impl Rules {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// What the state `other` makes due in the merging of `own`.
    fn merge_step(&self, own: &Section, other: &Section) -> Option<Change> {
        let (depth, prefix) = (other.prepared_merge?, own.prefix());
        let shares_split = |depth: u8, flaw| {
            let [ours, theirs] = [own, other].map(|state| state.splits.get(usize::from(depth)));
            prefix.truncate(depth) == other.prefix().truncate(depth)
                && ours.is_some()
                && (ours == theirs || self.has(flaw))
        };
        let flaw = if other.sealed { Flaw::SealsNameNoSplit } else { Flaw::PreparesNameNoSplit };

        if own.sealed || !shares_split(depth, flaw) {
            None
        } else if own.prepared_merge.is_none_or(|own| depth < own) {
            Some(Change::PrepareMerge(depth))
        } else if other.prefix() != prefix.sibling() || !shares_split(prefix.depth - 1, flaw) {
            None
        } else if prefix.is_one_child() {
            Some(Change::Seal)
        } else {
            other.sealed.then_some(Change::CommitMerge(other.name))
        }
    }

    /// What `own` may do by itself. Members come and go at will, so it may always be too large or
    /// too small.
    fn own_steps(&self, history: &History, own: &Section) -> impl Iterator<Item = Change> {
        let (depth, free) = (own.prefix().depth, own.prepared_merge.is_none());
        let may_split = depth < self.depth && (free || self.has(Flaw::PreparedSectionsSplit));
        let steps = [
            (history.handovers < self.handovers).then_some(Change::Handover),
            may_split.then_some(Change::Split),
            depth.checked_sub(1).filter(|_| free).map(Change::PrepareMerge),
        ];
        steps.into_iter().flatten().filter(|_| !own.sealed)
    }

    fn absorb(&self, own: &Section, seal: &Section) -> Section {
        let mut next = own.next();
        if !self.has(Flaw::CommitIgnoresGeneration) {
            next.name.generation = next.name.generation.max(seal.name.generation + 1);
        }
        next.name.prefix = own.prefix().truncate(own.prefix().depth - 1);
        next.absorbed = Some(seal.name);
        next.splits.pop();
        next.prepared_merge = own
            .prepared_merge
            .min(seal.prepared_merge)
            .filter(|depth| *depth < next.prefix().depth);
        next
    }

    /// Each merge step prepares, seals or commits, so if there always is one, they end.
    fn merges_finish(&self, history: &History) -> bool {
        let heads: Vec<_> = history.heads().collect();
        heads.iter().all(|head| head.prepared_merge.is_none())
            || heads
                .iter()
                .any(|own| heads.iter().any(|other| self.merge_step(own, other).is_some()))
    }
}

impl Model for Rules {
    type State = History;
    type Action = (Name, Change);

    fn init_states(&self) -> Vec<History> {
        vec![History { states: [Section::default()].into(), entries: 0, handovers: 0 }]
    }

    fn actions(&self, history: &History, actions: &mut Vec<(Name, Change)>) {
        for own in history.heads().filter(|_| history.entries < self.entries) {
            let merging = history.states.iter().filter_map(|other| self.merge_step(own, other));
            for change in self.own_steps(history, own).chain(merging) {
                if !actions.contains(&(own.name, change)) {
                    actions.push((own.name, change));
                }
            }
        }
    }

    fn next_state(&self, history: &History, (name, change): (Name, Change)) -> Option<History> {
        let own = history.get(name)?;
        let child = |bit| {
            let mut child = own.next();
            child.name.prefix = own.prefix().child(bit);
            child.splits.push(own.name);
            child
        };
        let mut next = history.clone();
        next.entries += 1;
        next.handovers += u8::from(change == Change::Handover);
        next.states.extend(match change {
            Change::Handover => vec![own.next()],
            Change::Split => vec![child(0), child(1)],
            Change::PrepareMerge(depth) => {
                vec![Section { prepared_merge: Some(depth), ..own.next() }]
            }
            Change::Seal => vec![Section { sealed: true, ..own.next() }],
            Change::CommitMerge(seal) => vec![self.absorb(own, history.get(seal)?)],
        });
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_CHAIN, |rules, history| {
                let mut addresses =
                    (0..1 << rules.depth).map(|bits| Prefix { depth: rules.depth, bits });
                addresses.all(|address| history.is_one_chain_for(address))
            }),
            Property::<Self>::always(SEALS_ARE_AWAITED, |_, history| history.seals_are_awaited()),
            Property::<Self>::always(MERGES_FINISH, Self::merges_finish),
            Property::<Self>::sometimes(
                "a prefix merges, splits and merges again",
                |_, history| history.merges_to(Prefix::default()) == 2,
            ),
            Property::<Self>::sometimes(
                "a section merges with a side that has split",
                |_, history| {
                    let prepared_from_below =
                        |s: &Section| s.prefix().depth == 2 && s.prepared_merge == Some(0);
                    history.states.iter().any(prepared_from_below)
                        && history.merges_to(Prefix::default()) > 0
                },
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{counterexample, exhaustively};

    const SOUND: Rules = Rules { depth: 2, entries: 16, handovers: 2, flaw: None };

    fn broken_by(flaw: Flaw, invariant: &'static str) -> Vec<(Name, Change)> {
        counterexample(Rules { flaw: Some(flaw), ..SOUND }, invariant)
    }

    #[test]
    fn long_histories_of_four_addresses_never_fork() {
        exhaustively(SOUND);
    }

    #[test]
    fn short_histories_of_eight_addresses_never_fork() {
        exhaustively(Rules { depth: 3, entries: 15, handovers: 0, flaw: None });
    }

    #[test]
    fn a_seal_that_names_no_split_is_absorbed_twice() {
        let steps = broken_by(Flaw::SealsNameNoSplit, ONE_CHAIN);
        let absorbs: Vec<_> =
            steps.iter().filter(|(_, c)| matches!(c, Change::CommitMerge(_))).collect();
        assert!(matches!(absorbs[..], [(_, first), (_, second)] if first == second));
    }

    #[test]
    fn a_merge_prepare_that_names_no_split_gets_a_seal_that_nobody_awaits() {
        broken_by(Flaw::PreparesNameNoSplit, SEALS_ARE_AWAITED);
    }

    #[test]
    fn a_merge_commit_that_ignores_the_seals_generation_repeats_one() {
        broken_by(Flaw::CommitIgnoresGeneration, ONE_CHAIN);
    }

    #[test]
    fn a_split_after_a_merge_prepare_leaves_a_seal_waiting() {
        broken_by(Flaw::PreparedSectionsSplit, SEALS_ARE_AWAITED);
    }
}
