//! Finding a section, and having it proved.
//!
//! A `resolver` keeps a [map](crate::map) current, by a `walk` from a `start` towards an address.
//! The nodes on the way answer from their routing `table`, and the last one proves from its `proof_chain`.
//! If no proof reaches back to the map, the `fallback` is the checkpoint.

mod contacts;
mod fallback;
mod proof_chain;
mod resolver;
mod start;
mod table;
pub(crate) mod walk;

pub use contacts::Directions;
pub(crate) use contacts::StableContacts;
pub use proof_chain::ProofChain;
pub(crate) use proof_chain::end_after_founding;
pub use resolver::LookupError;
pub(crate) use resolver::Resolver;
pub(crate) use table::RoutingTable;
