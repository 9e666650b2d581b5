//! What to keep, fetch, offer and delete.

use serde::{Deserialize, Serialize};

use crate::wire::Priority;

/// What nodes ask each other about their chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {}

impl Request {
    /// Where this request and its reply stand on the link.
    pub fn priority(&self) -> Priority {
        match *self {}
    }
}

/// The answers to [`Request`]s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {}

/// What a node's owner allows it to use. None is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    /// Bytes of chunks on disk.
    pub capacity: Option<u64>,
    /// Bytes sent each second.
    pub upload: Option<u64>,
    /// Bytes received each second.
    pub download: Option<u64>,
}
