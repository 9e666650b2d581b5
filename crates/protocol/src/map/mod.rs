//! What is known of the sections, how it is proved, and how it is corrected.

mod checkpoint;
mod lineage;
mod navigator;
mod rivals;
mod routes;
mod seeds;
#[cfg(test)]
mod tests;
mod trust;
pub(crate) mod walk;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use lineage::Lineage;
pub use navigator::{LookupError, Navigator, Received};
pub use rivals::Rivals;
pub use routes::Routes;
pub use trust::{Anchor, Map, Rejected, tiles};

use crate::contact::Book;
use crate::history::{Certified, Section};
use crate::{Address, Contact, Peer, PublicKey, codec};

/// A node's section, with only the part of its proof that the asker lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// The entries that changed authority, oldest first.
    pub steps: Vec<Arc<Certified>>,
    /// The section; none if the steps fill a message, and the asker must come back for the rest.
    pub section: Option<Section>,
    /// How to reach its members.
    pub contacts: Vec<Contact>,
}

/// A node that is said to be at an address. It is unproved, and good only for asking the way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    /// Where in the address space.
    pub address: Address,
    /// Whom to dial.
    pub peer: Peer,
}

impl Lead {
    /// How many one answer gives: a chunk's holders and spares, or a bucket and some to fall back on.
    pub const PER_ANSWER: usize = 7;

    /// The lead to a member, if `book` can dial it.
    fn to(address: Address, key: &PublicKey, book: &Book) -> Option<Self> {
        Some(Self { address, peer: book.get(key)?.peer.clone() })
    }

    /// As much of a peer's answer as is worth keeping.
    fn screen(leads: impl IntoIterator<Item = Self>) -> impl Iterator<Item = Self> {
        let small = |lead: &Self| codec::encoded_len(&lead.peer.reach) <= Contact::MAX_REACH_BYTES;
        leads.into_iter().take(Self::PER_ANSWER).filter(small)
    }
}
