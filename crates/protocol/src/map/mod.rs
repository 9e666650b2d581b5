//! What is known of the sections, how it is proved, and how it is corrected.

mod checkpoint;
mod lineage;
mod navigator;
mod routes;
mod trust;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use lineage::Lineage;
pub use navigator::{LookupError, Navigator};
pub use routes::Routes;
pub use trust::{Anchor, Map, Rejected, Rivals, tiles};

use crate::history::{Certified, Section};
use crate::{Address, Contact, Peer};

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
