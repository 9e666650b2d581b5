//! What nodes ask each other about their chunks.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::chunk::Slice;
use crate::wire::Priority;
use crate::{Address, Prefix};

/// The most addresses in one reply: 70 KB, which takes a slow link a few seconds.
pub const PAGE: usize = 2048;

/// A question about chunks. Anyone may ask [`Request::List`] and [`Request::Prove`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Request {
    /// The node's chunks under `prefix` whose addresses are greater than `after`.
    /// Gives [`Response::List`].
    List { prefix: Prefix, after: Option<Address> },
    /// A range of a chunk, as proof of a copy. Gives [`Response::Proof`] or [`Response::Missing`].
    Prove { address: Address, range: Range<u32> },
}

impl Request {
    /// Where this request and its reply stand on the link.
    pub fn priority(&self) -> Priority {
        match self {
            Self::List { .. } => Priority::Spare,
            Self::Prove { .. } => Priority::Scrub,
        }
    }
}

/// The answers to [`Request`]s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Response {
    /// Up to [`PAGE`] addresses in rising order, each with its chunk's length. If there are
    /// `more`, ask again after the last.
    List { chunks: Vec<(Address, u32)>, more: bool },
    /// Check it with [`Slice::verify`].
    Proof(Slice),
    /// The node has no sound copy.
    Missing,
}
