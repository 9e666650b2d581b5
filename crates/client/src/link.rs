//! Links: what a publisher hands to readers.
//!
//! A link says whether it names a file or a folder, and how large that is. Neither is ever
//! guessed from the bytes, so a file that looks like a manifest still reads back as itself.

use std::fmt;
use std::str::FromStr;

use sectionstore_protocol::Address;
use sectionstore_protocol::codec::{self, WordError};
use serde::{Deserialize, Serialize};

const WORD_KIND: &str = "link";

/// Names a file or a folder by its content. It prints and parses as one word of letters and
/// digits, with a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Link {
    File(FileLink),
    Folder(FolderLink),
}

/// The link of a file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileLink {
    pub(crate) bytes: u64,
    /// The top row of the file's tree.
    pub(crate) top: Vec<Address>,
}

/// The link of a folder, or of a run of its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FolderLink {
    pub(crate) size: Size,
    pub(crate) page: Address,
}

/// How much lies under a link, at any depth. Manifests may share their children, so a few chunks
/// can stand for a vast tree. As each must state its total, the link admits to that at the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Size {
    pub bytes: u64,
    pub entries: u64,
}

impl Size {
    /// The sum, unless it overflows.
    pub fn total(sizes: impl IntoIterator<Item = Self>) -> Option<Self> {
        sizes.into_iter().try_fold(Self::default(), |sum, size| {
            let bytes = sum.bytes.checked_add(size.bytes)?;
            Some(Self { bytes, entries: sum.entries.checked_add(size.entries)? })
        })
    }
}

impl Link {
    /// The length of the file, or of all files in the folder at any depth.
    pub fn bytes(&self) -> u64 {
        self.size().bytes
    }

    /// The chunks that the link itself names. All others hang from these.
    pub fn top(&self) -> &[Address] {
        match self {
            Self::File(file) => &file.top,
            Self::Folder(folder) => std::slice::from_ref(&folder.page),
        }
    }

    /// The files and folders within it, at any depth.
    pub fn entries(&self) -> u64 {
        self.size().entries
    }

    pub(crate) fn size(&self) -> Size {
        match self {
            Self::File(file) => Size { bytes: file.bytes, entries: 0 },
            Self::Folder(folder) => folder.size,
        }
    }
}

impl FileLink {
    /// The link of a file that is one `chunk`, which must be neither empty nor too long for the network.
    pub fn of_chunk(chunk: &[u8]) -> Self {
        Self { bytes: chunk.len() as u64, top: vec![Address::of_chunk(chunk)] }
    }

    /// The length of the file.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&codec::to_word(WORD_KIND, self))
    }
}

impl FromStr for Link {
    type Err = WordError;

    fn from_str(word: &str) -> Result<Self, WordError> {
        codec::from_word(WORD_KIND, word)
    }
}
