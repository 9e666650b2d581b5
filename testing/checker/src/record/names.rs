//! What happened to named collections.

use std::collections::BTreeMap;

use sectionstore_protocol::Address;
use serde::{Deserialize, Serialize};

use super::Span;

/// The hash of each file in a collection, by its path. No folder is empty.
pub type Files = BTreeMap<String, Address>;

/// A command that was to make a new version.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Changed {
    pub name: String,
    pub change: Change,
    pub span: Span,
    /// The last try in a healed network, which must succeed.
    pub due: bool,
    /// How often it said that another publisher was first.
    pub races_lost: usize,
    pub end: End,
}

/// What such a command asks for. Its paths are folders at the top of the collection.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Change {
    /// `put --into`, with paths that start within the folder.
    Put {
        path: String,
        files: Files,
    },
    Remove {
        path: String,
    },
    Move {
        from: String,
        to: String,
    },
    Restore {
        number: u64,
    },
}

/// How it ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum End {
    /// It has printed this version, which it has made or else found to have the change already.
    Printed { number: u64, link: String, is_new: bool },
    /// It has said that it has made no version.
    Refused(String),
    /// It was killed, or failed in another way. Its version may be decided all the same.
    Unknown(String),
}

/// A read by name: `get` of a whole collection, or one file through the gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Fetched {
    pub name: String,
    /// None for the newest.
    pub number: Option<u64>,
    /// The file that the gateway was asked for. None for `get`.
    pub path: Option<String>,
    pub span: Span,
    /// The last try after the faults, which must succeed.
    pub due: bool,
    pub found: Found,
}

/// What it gave.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Found {
    /// These, as being of this version.
    Files {
        number: u64,
        files: Files,
    },
    /// To this version.
    Redirect {
        number: u64,
    },
    NotFound,
    Error(String),
}
