//! Which versions a state takes, and for how many names and registers it has room.

use super::rules::ensure;
use super::{Invalid, State};
use crate::Network;
use crate::names::{Head, Name, Version, most_names, most_registers};

impl State {
    /// Whether its rules take versions of registers. It may hold registers all the same, after a merge.
    pub fn takes_registers(&self) -> bool {
        self.protocol >= 5
    }

    /// Whether a collection may have a version every second.
    pub fn takes_fast_names(&self) -> bool {
        self.protocol >= 5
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
