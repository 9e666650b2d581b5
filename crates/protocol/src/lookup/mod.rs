//! Finding a section, and having it proved.
//!
//! A `navigator` keeps a [map](crate::map) current, by a `walk` from `seeds` towards an address.
//! The nodes on the way answer from their `routes`, and the last one proves from its `lineage`.

mod lineage;
mod navigator;
mod routes;
mod seeds;
pub(crate) mod walk;

pub(crate) use lineage::Lineage;
pub use navigator::LookupError;
pub(crate) use navigator::Navigator;
pub(crate) use routes::Routes;
