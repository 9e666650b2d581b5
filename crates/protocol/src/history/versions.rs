//! Which versions a state takes, and for how many names and registers it has room.

use std::collections::BTreeSet;

use super::rules::ensure;
use super::{Authority, Generation, Invalid, Role, State};
use crate::Network;
use crate::names::{Head, Name, Version, most_names, most_registers};

impl State {
    /// Whether its rules take versions of registers. It may hold registers all the same, after a merge.
    pub fn takes_registers(&self) -> bool {
        self.protocol >= 5
    }

    /// Whether a collection may have a version every second. Entries that only publish then end no rank
    /// penalty, and make the state forget no departure.
    pub fn takes_fast_names(&self) -> bool {
        self.protocol >= 5
    }

    /// Dates the rank penalties one generation later, all together, so that their order stays. It waits until
    /// all are from an earlier term. A demoted member's date stays, as that is what marks it as demoted.
    pub(super) fn stop_penalties_ageing(&mut self) {
        let in_an_earlier_term =
            self.generation.saturating_sub(Authority::LONGEST_TERM as Generation);
        if self.ranked_last.values().all(|found| *found < in_an_earlier_term) {
            let demoted = BTreeSet::from_iter(self.demoted().copied());
            for (address, found) in self.ranked_last.iter_mut().filter(|it| !demoted.contains(it.0))
            {
                // One that has joined again since skips the date that would make it look demoted.
                let since = self.members.get(address).map(|member| (member.role, member.since));
                *found += 1 + Generation::from(since == Some((Role::Newcomer, *found + 1)));
            }
        }
    }

    /// Whether names have moved since `before`, and the members, elders, rules and notices have not.
    pub(crate) fn has_only_published_since(&self, before: &Self) -> bool {
        let [now, then] = [self, before].map(|it| {
            let Self { members, authority, notices, protocol, prepared_merge, sealed, .. } = it;
            (members, &authority.seats, it.prefix(), notices, protocol, prepared_merge, sealed)
        });
        self.names != before.names && now == then
    }

    /// The names that people know.
    pub fn collections(&self) -> impl Iterator<Item = (&Name, &Head)> {
        self.names.iter().filter(|(name, _)| !name.is_register())
    }

    /// The other names.
    pub fn registers(&self) -> impl Iterator<Item = (&Name, &Head)> {
        self.names.iter().filter(|(name, _)| name.is_register())
    }

    /// Whether `version` can become its name's newest. Checks no signature.
    pub fn check_version(&self, network: &Network, version: &Version) -> Result<(), Invalid> {
        ensure(self.prefix().covers(&version.name.address(network)), Invalid::WrongSection)?;
        match self.takes_registers() {
            // Not even the steward's key can give one grant another's register.
            true => ensure(version.name.is_register() == version.is_listing(), Invalid::Forged)?,
            false => ensure(!version.is_listing(), Invalid::NotDue)?,
        }
        ensure(self.is_next(network, version), Invalid::NotNext)?;
        ensure(self.room_for_names()(&version.name), Invalid::TooManyNames)
    }

    /// Says of one name after another whether it fits, beside the earlier ones. Registers have a quota
    /// of their own, so that neither kind crowds out the other.
    pub(crate) fn room_for_names(&self) -> impl FnMut(&Name) -> bool {
        let is_apart = |name: &Name| self.takes_registers() && name.is_register();
        let apart = self.names.keys().filter(|name| is_apart(name)).count();
        let mut registers = apart..most_registers(self.prefix());
        let mut names = self.names.len() - apart..most_names(self.prefix());
        move |name| {
            let places = if is_apart(name) { &mut registers } else { &mut names };
            self.names.contains_key(name) || places.next().is_some()
        }
    }
}
