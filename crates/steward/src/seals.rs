//! How high a notice's number is, so that no other copy of the steward's folder undoes a finished command.
//!
//! Nodes take the notice with the highest number from anyone, however late. So a command that has its key at hand
//! does not end when a quorum has adopted its notice. It *seals* that: it signs the same again, by a step that
//! nothing else takes, and waits for the quorum. Then it does so once more.
//!
//! A seal is only ever one such step above a notice that a quorum has adopted. So when a command's first notice is
//! adopted, no notice anywhere is more than one seal above it: not a killed command's, and not one that was signed
//! offline or for nodes that are behind. The second seal outranks them all.
//!
//! `testing/spec/src/notices.rs` is the model, and `journal/signing-on-the-head.md` says what is left open.

#[cfg(test)]
mod tests;

use sectionstore_protocol::notice::{BadNotice, Step, Versions};
use sectionstore_protocol::{Network, Notices, SecretKey};

/// A command's seals, in turn. A quorum must have adopted the notice before each, and after the last.
pub const SEALS: [Step; 2] = [Step::FirstSeal, Step::LastSeal];

/// What each seal adds to the root's count of purges, which nodes compare first. A purge adds one, and so does the
/// voiding of a gathered file, so two seals outrank three of those that were never delivered. Beyond that, the key's note guards.
/// Nodes compare 16 bits, which last for 13,000 sealed purges.
const ROOTS_SEAL: u32 = 2;

/// What a steward's notice changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// The relays. Nodes that need new ones may hear of them only from a ticket, which carries only minor steps.
    Relays,
    /// Any other setting.
    Setting,
    /// What is revoked or withdrawn.
    Takedown,
}

impl Change {
    /// Its step, in a command that `has_looked` at the network or has not.
    ///
    /// One that has looked can count on its seals, and takes the least step that outranks all tickets. An offline key
    /// signs only once, so its step must outrank those of commands that have failed.
    pub fn step(self, has_looked: bool) -> Step {
        match self {
            _ if has_looked => Step::Middle,
            Self::Relays => Step::Minor,
            Self::Setting => Step::Long,
            Self::Takedown => Step::Major,
        }
    }
}

/// The keys that a command has at hand.
#[derive(Clone, Default)]
pub struct Keys {
    /// The root's, if it is at hand.
    pub root: Option<SecretKey>,
    /// The same for the steward's.
    pub steward: Option<SecretKey>,
}

impl Keys {
    /// Those that have work to do if `own` are delivered to a network that had `before`.
    ///
    /// A notice that the network had already is left alone, as its seal would put the folder that signed it out of date.
    pub fn due(self, network: &Network, own: &Notices, before: Versions) -> Self {
        let Versions { root, steward, .. } = own.versions();
        let is_current = |key: &SecretKey| key.public() == own.steward_key(network).key;
        let is_open = steward > before.steward && !steward.is_sealed();
        Self {
            root: self.root.filter(|_| root > before.root),
            steward: self.steward.filter(|key| is_open && is_current(key)),
        }
    }

    /// Whether there is nothing to seal.
    pub fn is_empty(&self) -> bool {
        self.root.is_none() && self.steward.is_none()
    }

    /// Signs the `adopted` notices again, by one of the [`SEALS`].
    pub fn seal(
        &self,
        network: &Network,
        adopted: &mut Notices,
        seal: Step,
    ) -> Result<(), BadNotice> {
        if let Some(key) = &self.root {
            adopted
                .amend_root(network, key, |it| it.purges = it.purges.saturating_add(ROOTS_SEAL))?;
        }
        self.steward.iter().try_for_each(|key| adopted.amend_steward_by(network, key, seal, |_| {}))
    }
}
