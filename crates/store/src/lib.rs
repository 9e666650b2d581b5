//! A node's folder.
//!
//! | name | holds |
//! |---|---|
//! | `format` | the folder's version and its network's id, as text: see `format.rs` |
//! | `lock` | nothing; a running node holds a lock on it |
//! | `journal.redb` | the node's key together with its votes and history: see [`JournalFile`] |
//! | `mark-N` | nothing; it shows whether the journal is a copy: see `mark.rs` |
//! | `no-backup` | half of the owner's word that the folder is the latest, until the folder is next opened |
//! | `reserve` | space that is given up, a little at a time, when the journal finds the disk full |
//! | `chunks/` | one file for each chunk: see [`Chunks`] |
//! | `damaged/` | copies that could not be read, as `ADDRESS.bad`, until they are replaced |
//! | `index` | the chunks that should be in those two, so that a lost one is missed: see `index.rs` |
//! | `tmp/` | files that are not complete yet; each start deletes the drafts of chunks |
//!
//! Everything here blocks. What a function has reported as written survives a loss of power.

mod chunk_file;
mod chunks;
mod error;
mod files;
mod folder;
mod format;
mod index;
mod journal;
mod mark;
mod remains;
mod takedowns;
mod vacancy;
mod watched;
mod whereabouts;
mod word;

pub use chunk_file::tail as chunk_file_tail;
pub use chunks::{Chunks, free_bytes};
pub use error::StoreError;
pub use files::{overwrite, replace};
pub use folder::{Condition, Store};
pub use journal::JournalFile;
pub use mark::Tally;
pub use remains::{Recollection, Remains};
pub use sectionstore_os::sync_parent;
pub use whereabouts::Whereabouts;
