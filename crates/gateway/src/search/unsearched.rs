//! The files whose contents no search reads. Each search counts them, so that "no records" misleads nobody.

use std::collections::BTreeMap;

use serde::Serialize;

/// The kinds of such files, under the names that a search's JSON gives them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Unsearched {
    Pdfs,
    Images,
    Recordings,
    Others,
}

/// How many a folder has of each kind.
pub(crate) type LeftOut = BTreeMap<Unsearched, usize>;

impl Unsearched {
    pub const ALL: [Self; 4] = [Self::Pdfs, Self::Images, Self::Recordings, Self::Others];

    /// For a file of this type that is no text.
    pub fn of(mime: &str) -> Self {
        match mime.split_once('/') {
            Some(("application", "pdf")) => Self::Pdfs,
            Some(("image", _)) => Self::Images,
            Some(("audio" | "video", _)) => Self::Recordings,
            _ => Self::Others,
        }
    }

    /// What one is called.
    pub fn noun(self) -> &'static str {
        match self {
            Self::Pdfs => "PDF",
            Self::Images => "image",
            Self::Recordings => "recording",
            Self::Others => "other file",
        }
    }
}
