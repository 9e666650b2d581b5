//! The chunks that tie other chunks into files and folders: a version byte and a [`Manifest`].
//!
//! A manifest names its children by their hashes, so no tree can contain itself.

use bytes::Bytes;
use sectionstore_protocol::{Address, codec};
use serde::{Deserialize, Serialize};

use crate::{Error, Flaw, FolderEntry, FolderLink};

const VERSION: u8 = 1;
/// A reader waits for one manifest at each level of a tree. A home uplink sends this in 13 ms.
pub(crate) const MAX_BYTES: usize = 32 * 1024;
/// Covers the version, the variant, a length and a count.
const HEADER_BYTES: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Manifest {
    /// So many bytes of a file, as chunks or as further manifests.
    File { bytes: u64, children: Vec<Address> },
    /// A run of a folder's entries, in the order of their names.
    Entries(Vec<FolderEntry>),
    /// Several such runs, each with its first name.
    Index(Vec<(String, FolderLink)>),
}

/// Takes each chunk of a tree as it is made, and gives its address.
pub(crate) type Emit<'a> = &'a mut dyn FnMut(Bytes) -> Result<Address, Error>;

impl Manifest {
    /// The bytes that one manifest has for its items.
    pub fn room(chunk_bytes: usize) -> usize {
        chunk_bytes.min(MAX_BYTES) - HEADER_BYTES
    }

    pub fn encode(&self) -> Bytes {
        codec::encode(&(VERSION, self)).into()
    }

    pub fn decode(chunk: &[u8]) -> Result<Self, Flaw> {
        match chunk {
            [VERSION, body @ ..] if chunk.len() <= MAX_BYTES => {
                codec::decode(body).map_err(|_| Flaw::Malformed)
            }
            [version, ..] if *version > VERSION => Err(Flaw::Version),
            _ => Err(Flaw::Malformed),
        }
    }
}
