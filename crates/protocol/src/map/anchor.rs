//! A map's entries. Their prefixes always tile the address space.

use serde::{Deserialize, Serialize};

use crate::history::{Generation, Section};
use crate::{Hash, Prefix};

/// The latest that is known of one prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// The id of its authority.
    pub authority: Hash,
    /// The latest generation seen under that authority.
    pub generation: Generation,
    /// The hash of that entry.
    pub head: Hash,
    /// The last full section that covered the prefix, which may be older than the anchor.
    pub last_seen: Option<Section>,
}

impl Anchor {
    /// The section at the anchor's generation, if it is known in full.
    pub fn section(&self) -> Option<&Section> {
        self.last_seen.as_ref().filter(|section| section.generation == self.generation)
    }
}

/// Whether `parts`, in order, cover every address of `whole` exactly once.
pub fn tiles(whole: Prefix, parts: impl IntoIterator<Item = Prefix>) -> bool {
    let mut unmerged: Vec<Prefix> = Vec::new();
    for mut part in parts {
        while let Some(parent) = part.parent().filter(|_| part.is_one_child()) {
            if unmerged.pop_if(|last| Some(*last) == part.sibling()).is_none() {
                break;
            }
            part = parent;
        }
        unmerged.push(part);
    }
    unmerged == [whole]
}
