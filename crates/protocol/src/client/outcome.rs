//! How a client's operations end, and what they have cost.

use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;

use super::proof::WriteProof;
use crate::chunk::BadChunk;
use crate::history::{Invalid, Section, Tip};
use crate::lookup::LookupError;
use crate::names::Head;
use crate::network::{HOLDERS, RECEIPTS};

/// Names an operation of a [`Client`](super::Client).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(pub u64);

/// The end of an operation.
#[derive(Clone, Debug)]
pub enum OpOutcome {
    /// Verified bytes. A range gives fewer than were asked for only if the chunk ends sooner.
    Read(Result<Bytes, ReadError>),
    /// The chunk is saved. After an error it may be stored all the same.
    Written(Result<WriteProof, WriteError>),
    /// The section, as one of its nodes has just proved it.
    Located(Result<Section, LookupError>),
    /// A generation that was current at some moment of the operation. None if no quorum said so.
    Confirmed(Option<Tip>),
    /// The name has reached the version's number, with this version or with a competitor.
    Published(Result<Head, PublishError>),
}

/// Why a name is not known to have reached a version's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PublishError {
    /// Only for a register. An elder that has not said so may still have it decided.
    #[error("the register has had many versions lately, and now takes one in 30 s")]
    TooSoon,
    #[error("the section refuses it: {0}")]
    Refused(Invalid),
    /// Most elders refuse its date. Unless that is every one, the others may still have it decided.
    #[error(
        "this machine's clock is over a minute ahead of the elders' clocks, or an hour behind: put it right, and try again"
    )]
    #[allow(missing_docs)]
    Misdated { by_all: bool },
    /// Its number is taken, by this version or by a rival.
    #[error(
        "its name has moved on, and the later versions cannot be read now: see `log` before you try again"
    )]
    Unread,
    /// An elder may have it, and then it can still be decided.
    #[error("it is not decided yet, though it may still be: {0}")]
    Undecided(WriteError),
}

/// Why a read gave no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// No node that was asked has the chunk now. Nobody can know that it does not exist: its copies
    /// may all be on nodes that are away.
    #[error("no node that has this chunk can be reached: try again later")]
    Unavailable,
    /// Nodes that have the chunk have refused it for their allowances, and none has given it.
    #[error("the chunk's keepers have no traffic left for this read: try again in {} s", wait.as_secs())]
    Allowance {
        /// When the first of them will have more, as one is enough.
        wait: Duration,
    },
}

/// Why a write was not acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum WriteError {
    #[error(transparent)]
    Chunk(BadChunk),
    #[error("the section has fewer than {HOLDERS} adults: add nodes")]
    TooFewAdults,
    #[error(
        "the section has fewer than {HOLDERS} adults until nodes that are away return or are replaced: try again later"
    )]
    TooFewInOutage,
    #[error("the section is sealed for a merge: try again later")]
    Sealed,
    #[error("the holders' disks are full: add nodes")]
    Full,
    #[error(
        "the holders' disks are full until nodes that are away return or are replaced: try again later"
    )]
    FullInOutage,
    #[error(
        "only {0} of {HOLDERS} holders take the chunk, and it needs {RECEIPTS}: try again later, as \
         the others may be off, busy, or at this hour's limit of their monthly traffic"
    )]
    TooFewReceipts(usize),
    #[error("too few of the section's elders answer: try again later")]
    NoQuorum,
    #[error("the section has two certified histories: tell the steward")]
    Fork,
    #[error(transparent)]
    Lookup(LookupError),
    #[error(
        "the founder's key is not known to be retired: the steward must run `steward clear-alarm` \
         once, and then give you a fresh ticket"
    )]
    FounderNotRetired,
}

/// What a client has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Stats {
    /// Requests sent, of every kind.
    pub messages: u64,
    /// Replies that carried a proof.
    pub corrections: u64,
    /// Reads and stripes that were sent to another copy because the first was late.
    pub hedges: u64,
    /// Bytes of corrections and lists of nodes received.
    pub proof_bytes: u64,
    /// Bytes of chunks sent to holders.
    pub written_bytes: u64,
}
