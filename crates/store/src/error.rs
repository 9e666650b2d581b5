//! Why a folder cannot be used.

use std::io;
use std::path::{Path, PathBuf};

use sectionstore_os::HOW_TO_MAKE_PRIVATE;
use sectionstore_protocol::network::BadParams;

/// Why a folder cannot be opened or its journal written. Each says what to do about it.
///
/// A running node that must open its folder again waits on some of these, and stops on the rest.
/// A new one may belong in that list, which is in `life.rs` of the `node` crate.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum StoreError {
    #[error("another node is using {0}: stop it, or choose another folder")]
    InUse(PathBuf),
    #[error(
        "{0} holds other files, such as {1:?}, and is left as it is: a node needs a folder of its \
         own, so name a new or an empty one"
    )]
    Occupied(PathBuf, String),
    #[error("{0} belongs to another network: choose another folder")]
    OtherNetwork(PathBuf),
    #[error(
        "{0} was last used by a newer sectionstore, and is left as it is: upgrade this one. A folder \
         cannot go back to an older release"
    )]
    Newer(PathBuf),
    #[error(
        "{0} was written by a build from before 0.3.0, and is left as it is: run it with that build, or \
         get its records out with `sectionstore rescue`"
    )]
    Obsolete(PathBuf),
    #[error("{0} is no node's folder: name the folders that have chunks/ in them")]
    NoRemains(PathBuf),
    #[error(
        "{0} may be sound, but this release cannot read it ({1}): keep it, and run the build that \
         wrote it"
    )]
    Unfamiliar(PathBuf, String),
    #[error("{0} holds no node yet: give it an invite, with --invite, or plug in its disk")]
    NoInvite(PathBuf),
    #[error(
        "this invite's node was set up in {0}, and is not there now: plug in its disk. If that is gone \
         for good, delete {1} to set the node up anew, and give it its limits again"
    )]
    OtherDisk(PathBuf, PathBuf),
    #[error(
        "{0} has lost journal.redb, which held the node's key: give it your invite again, with \
         --invite, and it keeps its chunks. Do not restore that file from a backup, or the node may \
         be banned"
    )]
    LostJournal(PathBuf),
    #[error("{0} was set up with a different invite: leave out --invite, or choose another folder")]
    OtherInvite(PathBuf),
    #[error(
        "the invite is for another node key than the one in {0}: use the folder in which `node key` \
         was run, or ask the steward for a new invite"
    )]
    OtherNodeKey(PathBuf),
    #[error(
        "the ticket is of another network than the node in {0}: leave out --ticket, or give its own"
    )]
    OtherTicket(PathBuf),
    #[error("{0} holds a node already: choose another folder")]
    Exists(PathBuf),
    #[error("the invite is not signed by its network's steward: ask for a new one")]
    ForgedInvite,
    #[error("the invite names a network that cannot work: {0}")]
    BadNetwork(BadParams),
    #[error("{0} holds a secret key that other users can reach: {HOW_TO_MAKE_PRIVATE}")]
    Exposed(PathBuf),
    #[error(
        "{0} is damaged ({1}): move it out of the folder, and start the node with its invite again"
    )]
    Damaged(PathBuf, String),
    #[error("the disk of {0} is full: free some space")]
    Full(PathBuf),
    #[error("cannot use {path}: {error}{advice}", path = .0.display(), error = .1, advice = sectionstore_os::advice(.1))]
    Io(PathBuf, io::Error),
}

impl StoreError {
    /// Names the file that an error is about.
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| {
            if is_full(&error) { Self::Full(path.into()) } else { Self::Io(path.into(), error) }
        }
    }
}

/// Whether the disk, or the user's share of it, is used up.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
