//! `sectionstore prepare`: turns folders of scans into volumes, each with its `sheets.csv`, and with the JPEGs,
//! thumbnails and texts that it lacks.
//!
//! | module | decides |
//! |---|---|
//! | `names` | what a name says of a file |
//! | `volumes` | which folders are volumes |
//! | `pair`, `mets`, `propose` | which files are one sheet, and the sheets' order |
//! | `moves`, `rows` | where scans have gone, and what becomes of a table that staff have edited |
//! | `note`, `update` | what is removed, made and written, and in which order |
//! | `published` | whether an edit of a collection harms a volume that is there |
//!
//! Those see a volume only as a `Folder`, and are tested in memory. `real` has the disk, libvips and poppler.

mod mets;
mod moves;
mod names;
mod note;
mod pair;
mod propose;
mod published;
mod real;
mod rows;
#[cfg(test)]
mod tests;
mod update;
mod volumes;

use std::io;

pub use published::{Checked, Edited, Harm};
pub use real::{Inspection, Summary, inspect, mirror_around, prepare, volume_around};
use sectionstore_client::sheets::MADE;
use serde::{Deserialize, Serialize};
pub use volumes::Survey;

/// What staff should know about a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Remark {
    /// With `/` between its names.
    pub path: String,
    /// The rest of a sentence that begins with the path.
    pub text: String,
    /// Whether the run fails for it.
    pub is_problem: bool,
}

impl Remark {
    fn problem(path: &str, text: impl Into<String>) -> Self {
        Self { path: path.into(), text: text.into(), is_problem: true }
    }

    fn notice(path: &str, text: impl Into<String>) -> Self {
        Self { is_problem: false, ..Self::problem(path, text) }
    }
}

/// Who watches a run.
pub trait Watcher: Sync {
    /// So much more of the whole has been done, which is 1.
    fn advance(&self, share: f64);
    /// Comes as soon as it is known.
    fn remark(&self, remark: Remark);
}

/// What a file's content is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Facts {
    hash: String,
    /// The places of its pages among the file's pictures, as a TIFF may hold previews too. Or why it is unusable.
    pages: Result<Vec<u32>, String>,
}

/// What can be made of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Product {
    Image,
    Thumbnail,
    Text,
}

/// A volume's folder, which no other run is changing. Paths start from it.
trait Folder: Sync {
    /// The paths of the files under [`MADE`].
    fn outputs(&self) -> io::Result<Vec<String>>;
    /// None if there is no such file.
    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>>;
    fn examine(&self, path: &str) -> io::Result<Facts>;
    /// The bytes of an output, from a `page` that counts from 1. It fails if the source no longer has those `facts`.
    fn make(
        &self,
        product: Product,
        source: &str,
        facts: &Facts,
        page: usize,
    ) -> io::Result<Vec<u8>>;
    /// Durable when it returns. A kill may leave any beginning of `bytes`.
    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()>;
    /// Durable when it returns. A kill leaves the old file or the new.
    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()>;
    /// Durable when it returns.
    fn remove(&self, path: &str) -> io::Result<()>;
    /// Keeps a table that is about to be replaced outside the volume, and says where, if there is such a place.
    fn keep(&self, table: &[u8]) -> io::Result<Option<String>>;
}

fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}
