//! Finding a section, and having it proved.
//!
//! A `navigator` keeps a [map](crate::map) current, by a `walk` from a `start` towards an address.
//! The nodes on the way answer from their routing `table`, and the last one proves from its `lineage`.
//! If no proof reaches back to the map, the `fallback` is the checkpoint.

mod contacts;
mod fallback;
mod lineage;
mod navigator;
mod start;
mod table;
pub(crate) mod walk;

pub use contacts::Directions;
pub(crate) use contacts::StableContacts;
pub use lineage::Lineage;
pub use navigator::LookupError;
pub(crate) use navigator::Navigator;
pub(crate) use table::RoutingTable;
