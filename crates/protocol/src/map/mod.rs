//! What is known of the sections, and why it is trusted. It sends nothing: [`crate::lookup`] does.

mod anchor;
mod checkpoint;
mod forks;
mod founding;
mod merge;
mod renewal;
#[cfg(test)]
mod tests;
mod trust;

pub use crate::address::tiles;
pub use anchor::Anchor;
pub use forks::Fork;
pub use trust::{Correction, Map, Rejected};
#[cfg(test)]
pub(crate) use trust::{TermEnd, TermEndCause};
