//! The entries that came shortly before a state.
//!
//! A header names only its parent, and a proof skips all that is no step. So two certified entries
//! that lie a few generations apart could pass for one history although they conflict. Each state
//! therefore names its latest ancestors, and whoever holds it can tell at once what conflicts with them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Generation, Section, Tip};
use crate::{Hash, Prefix};

/// The latest entries behind a state that cover any of its addresses, without the state's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry(BTreeSet<(Generation, Prefix, Hash)>);

impl Ancestry {
    /// They take 1.2 KB of each state, and are some hours of a real section's history.
    pub const LENGTH: usize = 32;

    /// The ancestor that `entry` contradicts, if it claims to have left a section at `tip`: a
    /// generation never repeats for any address.
    pub fn conflict_with(&self, tip: Tip, entry: Hash) -> Option<Hash> {
        let is_fork = |(generation, prefix, hash): &&(Generation, Prefix, Hash)| {
            *generation == tip.generation && prefix.overlaps(tip.prefix) && *hash != entry
        };
        self.0.iter().find(is_fork).map(|(.., hash)| *hash)
    }

    /// Adds the last entry of `parent`, and the ancestors of that.
    pub(super) fn descend_from(&mut self, parent: &Section) {
        self.0.extend(&parent.ancestry.0);
        self.0.insert((parent.generation, parent.prefix(), parent.head()));
        while self.0.len() > Self::LENGTH {
            self.0.pop_first();
        }
    }

    pub(super) fn restrict(&mut self, part: Prefix) {
        self.0.retain(|(_, prefix, _)| prefix.overlaps(part));
    }
}
