//! What a failed read says about the thing that was read.
//!
//! Whatever decides from a read sorts its error here, and matches every [`Unread`] by name. A new [`Error`] must be
//! given its place before the crate compiles, so that it never passes for an empty folder or a lost chunk.

use sectionstore_protocol::Address;

use crate::Error;

/// Why a read gave no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unread {
    /// A notice has withdrawn or purged it.
    TakenDown,
    /// What was read is verified, and unusable. No other copy or later try would be better.
    Flawed,
    /// A verified folder or history has no such path, name or version.
    Absent,
    /// No node that answered has this chunk, but its keepers may be away. It is *on no member* only if every member
    /// of its section says so. Until then it is as unknown as [`Unknown`](Self::Unknown).
    Missing(Address),
    /// A refusal, a silence or a fault of this machine, which says nothing of what was asked for. Wait or fail:
    /// destroy nothing, mark no work as done, and keep no result.
    Unknown,
}

impl Unread {
    /// Whether the same read may give the bytes later, with no new notice or version.
    pub fn may_pass(self) -> bool {
        match self {
            Self::Missing(_) | Self::Unknown => true,
            Self::TakenDown | Self::Flawed | Self::Absent => false,
        }
    }
}

impl Error {
    /// What this error says about the thing that a read asked for.
    pub fn unread(&self) -> Unread {
        match self {
            Self::TakenDown(_) | Self::SharesTakenDown(_) | Self::PartlyTakenDown(_) => {
                Unread::TakenDown
            }
            Self::Flawed(..) | Self::Foreign => Unread::Flawed,
            Self::NoSuchPath(_)
            | Self::NoSuchName(_)
            | Self::NoSuchVersion { .. }
            | Self::SkippedVersion { .. } => Unread::Absent,
            Self::Unavailable(chunk) => Unread::Missing(*chunk),
            // The network did not say.
            Self::Allowance { .. }
            | Self::Incomplete(_)
            | Self::UnknownTakedowns
            | Self::Unconfirmed { .. }
            | Self::UnconfirmedSection(_)
            | Self::UnheardSection(_)
            | Self::BrokenRegister
            | Self::Lookup(_)
            | Self::Call(_)
            // This program gave up, or its machine failed.
            | Self::TooVast
            | Self::TooDifferent(_)
            | Self::Closed
            | Self::Start(_)
            | Self::Ticket(_)
            | Self::MapNotSaved
            | Self::Io { .. }
            | Self::Input(_)
            | Self::InTheWay(..)
            | Self::NameNotKept(_)
            | Self::NoRoom { .. }
            // No read ends so.
            | Self::Overtaken { .. }
            | Self::NotPublished(_)
            | Self::NamelessGrant
            | Self::NoRegisters
            | Self::TooManyRegisters
            | Self::ListingTooSlow
            | Self::BadPath { .. }
            | Self::NotSaved(_)
            | Self::ForeignGrant
            | Self::ReadingGrant
            | Self::NoteBody(_)
            | Self::ForeignCheckpoint
            | Self::UnfoundedCheckpoint(_)
            | Self::NoCheckpoint(_)
            | Self::UntrustedMap
            | Self::Unsavable(_)
            | Self::Changed(_) => Unread::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_refusal_or_a_silence_is_never_absence() {
        let refused = Error::Allowance { wait: Duration::from_secs(60) };
        for error in [refused, Error::UnknownTakedowns, Error::Closed, Error::TooVast] {
            assert_eq!(error.unread(), Unread::Unknown, "{error}");
        }
        let chunk = Address([7; 32]);
        assert!(Error::Unavailable(chunk).unread().may_pass());
        assert!(!Error::TakenDown(chunk).unread().may_pass());
    }
}
