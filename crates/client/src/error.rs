//! What can go wrong. Each message says what happened and what to do.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use sectionstore_protocol::client::{PublishError, WriteError};
use sectionstore_protocol::io::CallError;
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::network::BadParams;
use sectionstore_protocol::notice::BadNotice;
use sectionstore_protocol::{Address, Name, Prefix};

/// A file or folder that cannot be saved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot save {path:?}, as it {reason}")]
pub struct Obstacle {
    /// Where it is.
    pub path: PathBuf,
    /// What is wrong with it, as the end of a sentence that begins with "it".
    pub reason: String,
}

/// The end of a sentence that begins with "it". A chunk does not show whether the whole file is the same.
pub(crate) const SHARES_TAKEN_DOWN: &str = "is or shares a chunk with a record that has been taken down: leave it out, or \
    ask the steward. If it is a redacted copy, save it so that all its bytes differ, as compressing it does";

/// Why an operation failed.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    /// Nobody can know that the chunk does not exist: all its copies may be on nodes that are away.
    #[error(
        "unavailable: no node has chunk {0} now; check that the link and the ticket belong together, or try again later"
    )]
    Unavailable(Address),
    /// Nodes have the chunk, and their owners' monthly limits leave nothing for this read until `wait` is over.
    #[error(
        "the volunteers' allowances of traffic are used up for now: there is more in {}",
        roughly(*wait)
    )]
    Allowance { wait: Duration },
    #[error("chunk {0} belongs to a record that has been taken down")]
    TakenDown(Address),
    /// A stream cannot be saved, as this chunk of it is taken down.
    #[error("not saved, as it {SHARES_TAKEN_DOWN}")]
    SharesTakenDown(Address),
    /// With the paths that are left out, of which there is at least one.
    #[error(
        "all is fetched and verified but for what has been taken down: {:?}{}",
        .0[0],
        and_more(.0.len())
    )]
    PartlyTakenDown(Vec<PathBuf>),
    /// With each path that is left out and its cause. At least one cause is no takedown.
    #[error(
        "all is fetched and verified but for {:?}{}: once the cause is gone, the same command fetches the rest",
        first_path(.0),
        and_more(.0.len())
    )]
    Incomplete(Vec<(PathBuf, Error)>),
    #[error(
        "no node says what has been taken down: try again later, and if a `steward withdraw` or `purge` was \
         interrupted, have it run again"
    )]
    UnknownTakedowns,
    #[error("not found: there is no {0:?} in it; check the path")]
    NoSuchPath(String),
    #[error("not found: no collection is named {0}; check the name and the ticket")]
    NoSuchName(Name),
    #[error("not found: the versions of {name} go from 1 to {newest}")]
    NoSuchVersion { name: Name, newest: u64 },
    /// `before` is the last number before the skip, or 0.
    #[error(
        "not found: {name} has skipped version {number}, as a re-founding may have undone a version with that number; its link still works"
    )]
    SkippedVersion { name: Name, number: u64, before: u64 },
    #[error(
        "unconfirmed: too few elders answer to say which version of {name} is the newest; try again later{}",
        seen.map(|number| format!(", or ask for {name}@{number}, the last that was seen")).unwrap_or_default()
    )]
    Unconfirmed { name: Name, seen: Option<u64> },
    #[error(
        "unconfirmed: too few elders answer to say which names section /{0} has; try again later"
    )]
    UnconfirmedSection(Prefix),
    #[error(
        "too many members of section /{0} are silent to tell what it stores; try again once they are back or removed"
    )]
    UnheardSection(Prefix),
    #[error(
        "it has too many chunks to go through at once, or too many that are missing or repeated"
    )]
    TooVast,
    #[error("not published: another publisher has made {name}@{number} meanwhile")]
    Overtaken { name: Name, number: u64 },
    #[error("the version is {standing}, as {0}", standing = standing(*.0))]
    NotPublished(PublishError),
    #[error("the two differ in over {0} files and pages of folders")]
    TooDifferent(u64),
    #[error("this grant is for no name: ask the steward for one that is")]
    NamelessGrant,
    #[error("too few of the network's nodes have been upgraded to keep registers")]
    NoRegisters,
    #[error(
        "the network has as many registers as it takes, and none for this grant: ask the steward \
         for a grant that has been used before"
    )]
    TooManyRegisters,
    #[error(
        "no node gives the newest version of this grant's register: if that lasts, ask the steward \
         for a new grant"
    )]
    BrokenRegister,
    #[error("the network has not taken the list in time")]
    ListingTooSlow,
    #[error("cannot change {path:?}, as it {reason}")]
    BadPath { path: String, reason: &'static str },
    #[error("not found: this link is for a network with another chunk size; check the ticket")]
    Foreign,
    /// The chunk matches its address, so no other copy would be better.
    #[error("the link is unusable, as chunk {0} {1}")]
    Flawed(Address, Flaw),
    #[error("not saved: {0}")]
    NotSaved(WriteError),
    #[error("{0}")]
    Lookup(LookupError),
    #[error("{0}")]
    Call(CallError),
    #[error("this grant is for another network: ask this network's steward for one")]
    ForeignGrant,
    #[error("this grant is only for a gateway's reads: ask the steward for one that writes")]
    ReadingGrant,
    #[error("this ticket names an impossible network: {0}")]
    Ticket(BadParams),
    #[error("cannot start a client: {0}")]
    Start(String),
    #[error("{0}")]
    NoteBody(BadNotice),
    #[error(
        "someone else has signed a checkpoint with this key: unless that was another copy of this \
         command, the key is stolen, so have the root replace it"
    )]
    ForeignCheckpoint,
    #[error(
        "the service's checkpoint is not countersigned, as section /{0} does not bear it out: see \
         `status`. If that section is well, the service's key may be stolen"
    )]
    UnfoundedCheckpoint(Prefix),
    #[error(
        "no first checkpoint can be made, as section /{0} has a fork alarm or may be out of date: \
         see `status`. If no proof leads to it, give --map-dir a copy of a gateway's map"
    )]
    NoCheckpoint(Prefix),
    #[error(
        "nothing is signed, as this map rests on a checkpoint of a replaced key, which may be a \
         thief's. Give --map-dir a map that was begun before the theft, such as a copy of a \
         gateway's, and add --trust-map"
    )]
    UntrustedMap,
    #[error("the client has been closed")]
    Closed,
    /// Readers are told this, so only the log names the file and the cause.
    #[error(
        "unavailable: there is a new version, which this gateway cannot save on its disk, as its log says; try again later"
    )]
    MapNotSaved,
    #[error("{path:?}: {cause}")]
    Io { path: PathBuf, cause: Arc<io::Error> },
    #[error("cannot read the data to be saved: {0}")]
    Input(Arc<io::Error>),
    #[error("{}", Vec::from_iter(.0.iter().map(ToString::to_string)).join("; "))]
    Unsavable(Vec<Obstacle>),
    #[error("{0:?} changed while it was being saved: try again once nothing writes to it")]
    Changed(PathBuf),
    #[error("{0:?} is in the way, and is no plain {1}: move it, or choose another target")]
    InTheWay(PathBuf, &'static str),
    #[error("the disk has not kept the name {0:?}: it may ignore case, so choose another disk")]
    NameNotKept(PathBuf),
    #[error("the link needs {needed} bytes, and the disk of {path:?} has room for {room}")]
    NoRoom { path: PathBuf, needed: u64, room: u64 },
}

/// What is wrong with the content that a link names.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Flaw {
    #[error("is no well-formed manifest: ask the publisher for another link")]
    Malformed,
    #[error("is a manifest in a newer format: upgrade sectionstore")]
    Version,
    #[error("does not have the size that is claimed for it: ask the publisher for another link")]
    Size,
    #[error("is nested too deeply: ask the publisher for another link")]
    TooDeep,
    #[error("holds the unsafe name {0:?}: ask the publisher for another link")]
    Name(String),
    #[error("holds names twice or out of order: ask the publisher for another link")]
    Order,
}

/// A wait, rounded up.
fn roughly(wait: Duration) -> String {
    match wait.as_secs().div_ceil(60) {
        ..=1 => "a minute".into(),
        minutes @ ..=120 => format!("{minutes} minutes"),
        minutes @ ..=2880 => format!("{} hours", minutes.div_ceil(60)),
        minutes => format!("{} days", minutes.div_ceil(24 * 60)),
    }
}

fn first_path(left_out: &[(PathBuf, Error)]) -> &Path {
    &left_out[0].0
}

fn and_more(paths: usize) -> String {
    if paths == 1 { String::new() } else { format!(" and {} more", paths - 1) }
}

fn standing(cause: PublishError) -> &'static str {
    match cause {
        PublishError::Refused(_) | PublishError::Misdated { by_all: true } => "not published",
        PublishError::Undecided(_)
        | PublishError::TooSoon
        | PublishError::Unread
        | PublishError::Misdated { by_all: false } => "not known to be published",
    }
}

impl Error {
    /// For `map_err`, where a stream is saved.
    pub(crate) fn of_stream(self) -> Self {
        if let Self::TakenDown(chunk) = self { Self::SharesTakenDown(chunk) } else { self }
    }

    /// For `map_err`: an I/O error at `path`.
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause: Arc::new(cause) }
    }
}

/// Runs disk work off the runtime's threads.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => Err(Error::Closed),
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::client::WriteError;
    use sectionstore_protocol::history::Invalid;

    use super::*;

    /// Scripts and people take those two words as final.
    #[test]
    fn a_version_that_may_still_be_decided_is_not_called_not_published() {
        let said = |cause| Error::NotPublished(cause).to_string();
        assert!(said(PublishError::Refused(Invalid::Forged)).contains("not published"));
        let undecided = said(PublishError::Undecided(WriteError::NoQuorum));
        assert!(!undecided.contains("not published"), "{undecided}");
    }
}
