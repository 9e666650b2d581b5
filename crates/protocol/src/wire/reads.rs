//! Reads that say whom they are for, and answers that say what the node's allowance has left. From protocol 6.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Refusal, Request, Response};
use crate::chunk::Slice;
use crate::{Address, Stamp};

/// Whom a gateway reads for. Whatever runs short is refused to bulk first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Someone who waits for a page.
    Person,
    /// A crawler, a mirror, a ZIP, or the gateway's own work.
    Bulk,
}

/// A [`Request::Read`] from a caller that has both classes of readers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassedRead {
    /// The caller's word, which gains it nothing without a live grant.
    pub class: Class,
    /// The chunk.
    pub address: Address,
    /// None is all of it.
    pub range: Option<Range<u32>>,
    /// Shows the caller's grant, for the rest of the connection. It is a stamp on the connection's key, so
    /// the transport fills it in.
    pub pass: Option<Box<Stamp>>,
}

/// What a node's allowance has left for one caller. It is the node's own word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Left {
    /// For the caller's bulk reads, in this hour.
    pub bulk_bytes: u32,
    /// When there will be more of those.
    pub renews_in_seconds: u32,
    /// Of the whole month's traffic.
    pub month_percent: u8,
    /// Of what people may borrow. None if the caller has shown no live grant.
    pub reserve_percent: Option<u8>,
}

/// The answer to a [`ClassedRead`] from a node that has a monthly limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metered {
    /// After this answer.
    pub left: Left,
    /// What a node without a limit would give alone.
    pub answer: ReadAnswer,
}

/// The responses that a read can get. If [`Metered`] held any [`Response`], a peer could nest them without end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ReadAnswer {
    Whole(Bytes),
    Slice(Slice),
    Absent,
    Refused(Refusal),
}

impl From<ReadAnswer> for Response {
    fn from(answer: ReadAnswer) -> Self {
        match answer {
            ReadAnswer::Whole(bytes) => Self::Whole(bytes),
            ReadAnswer::Slice(slice) => Self::Slice(slice),
            ReadAnswer::Absent => Self::Absent,
            ReadAnswer::Refused(refusal) => Self::Refused(refusal),
        }
    }
}

impl Request {
    /// A read for this `class`, or a plain one.
    pub fn read_as(class: Option<Class>, address: Address, range: Option<Range<u32>>) -> Self {
        match class {
            Some(class) => Self::ReadAs(ClassedRead { class, address, range, pass: None }),
            None => Self::Read { address, range },
        }
    }

    /// The chunk and the range that it asks for, if it is a read of either kind.
    pub fn read(&self) -> Option<(Address, Option<Range<u32>>)> {
        match self {
            Self::Read { address, range } | Self::ReadAs(ClassedRead { address, range, .. }) => {
                Some((*address, range.clone()))
            }
            _ => None,
        }
    }

    /// Whom it reads for, if it says so.
    pub fn class(&self) -> Option<Class> {
        if let Self::ReadAs(read) = self { Some(read.class) } else { None }
    }

    /// The same, but that a classed read is a plain one.
    #[must_use]
    pub fn without_class(self) -> Self {
        match self {
            Self::ReadAs(ClassedRead { address, range, .. }) => Self::Read { address, range },
            request => request,
        }
    }
}

impl Response {
    /// The same with what is `left`, if it answers a read.
    #[must_use]
    pub fn with_left(self, left: Left) -> Self {
        let answer = match self {
            Self::Whole(bytes) => ReadAnswer::Whole(bytes),
            Self::Slice(slice) => ReadAnswer::Slice(slice),
            Self::Absent => ReadAnswer::Absent,
            Self::Refused(refusal) => ReadAnswer::Refused(refusal),
            other => return other,
        };
        Self::Metered(Metered { left, answer })
    }

    /// Undoes [`Self::with_left`].
    pub fn split_left(self) -> (Self, Option<Left>) {
        match self {
            Self::Metered(Metered { left, answer }) => (answer.into(), Some(left)),
            Self::Verified(mut verified) => {
                let left = verified.left.take();
                (Self::Verified(verified), left)
            }
            other => (other, None),
        }
    }
}
