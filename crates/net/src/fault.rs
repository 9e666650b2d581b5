//! How an exchange can fail, and how the peer is told.

use iroh::endpoint::{ReadError, StoppedError, VarInt, WriteError};

/// Ends a stream for which there is no room.
pub const BUSY: VarInt = VarInt::from_u32(1);
/// Ends a stream whose reply can be had in [pieces](crate::pieces), though there is no room for it now.
pub const CROWDED: VarInt = VarInt::from_u32(2);
/// Ends a stream for any other reason.
pub const ABANDONED: VarInt = VarInt::from_u32(0);
/// Closes a connection whose source is [shut out](sectionstore_protocol::allowance::Allowance::shuts_out).
pub const SHUT_OUT: VarInt = VarInt::from_u32(2);

/// Why a message did not get through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("there is no connection")]
    Unreachable,
    #[error("the connection was lost")]
    Lost,
    #[error("the peer gave up")]
    Abandoned,
    #[error("there is no room")]
    Busy,
    #[error("there is room only for pieces")]
    Crowded,
    #[error("the peer is too slow")]
    Slow,
    #[error("the frame is malformed or too large")]
    Malformed,
}

impl Fault {
    pub fn of_code(code: VarInt) -> Self {
        match code {
            BUSY => Self::Busy,
            CROWDED => Self::Crowded,
            _ => Self::Abandoned,
        }
    }
}

impl From<ReadError> for Fault {
    fn from(error: ReadError) -> Self {
        if let ReadError::Reset(code) = error { Self::of_code(code) } else { Self::Lost }
    }
}

impl From<WriteError> for Fault {
    fn from(error: WriteError) -> Self {
        if let WriteError::Stopped(code) = error { Self::of_code(code) } else { Self::Lost }
    }
}

impl From<StoppedError> for Fault {
    fn from(_: StoppedError) -> Self {
        Self::Lost
    }
}
