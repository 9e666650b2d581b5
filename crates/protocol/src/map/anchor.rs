//! A map's trust anchors, one for each prefix. Their prefixes always tile the address space.

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::history::{Generation, Section};
use crate::notice::Epoch;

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
    /// If the anchor descends from a checkpoint and not from the genesis: the epoch of the
    /// service's key that signed the checkpoint.
    pub epoch: Option<Epoch>,
}

impl Anchor {
    /// The section at the anchor's generation, if it is known in full.
    pub fn section(&self) -> Option<&Section> {
        self.last_seen.as_ref().filter(|section| section.generation == self.generation)
    }
}
