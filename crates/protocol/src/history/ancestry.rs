//! The entries that came shortly before a state.
//!
//! A header names only its parent, and a proof has only the entries that changed authority. So
//! someone who is shown two certified entries a few generations apart cannot tell from those
//! whether they are in one history. Each state therefore lists its latest ancestors. An entry that
//! has the generation of one of them, and another hash, is a fork.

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

    /// The ancestor that conflicts with `entry`, which claims the prefix and generation in `tip`. A
    /// generation never repeats for any address, so any other hash in that place is a conflict.
    pub fn conflict_with(&self, tip: Tip, entry: Hash) -> Option<Hash> {
        let is_fork = |(generation, prefix, hash): &&(Generation, Prefix, Hash)| {
            *generation == tip.generation && prefix.overlaps(tip.prefix) && *hash != entry
        };
        self.0.iter().find(is_fork).map(|(.., hash)| *hash)
    }

    /// The hashes of those after `generation`, oldest first.
    pub(super) fn after(&self, generation: Generation) -> impl Iterator<Item = Hash> {
        self.0.iter().filter(move |(at, ..)| *at > generation).map(|(.., hash)| *hash)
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
