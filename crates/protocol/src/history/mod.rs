//! One signed, hash-chained history for each section.
//!
//! Every change to a section is an [`Entry`]. The invariant is that **for any address, the
//! entries that cover it form one chain**. It rests on three things:
//!
//! - At most one entry is certified in a [`Slot`], as two quorums share an honest elder.
//! - Whether an entry is valid is a pure function of its parent and itself
//!   ([`Section::draft`]). What is a matter of observation travels as signed evidence.
//! - Only a split gives an address to a new prefix, and only a merge commit takes one over, after the
//!   seal that ends the chain of its last owner.
//!
//! The one exception is made by hand, and needs a [`RefoundingApproval`].

mod ancestry;
mod change;
mod entry;
mod numbering;
mod refounding;
mod revocation;
mod rules;
mod seats;
mod shedding;
mod state;
#[cfg(test)]
mod tests;
mod versions;

pub use ancestry::Ancestry;
pub use change::{
    Batch, Change, Equivocation, Intent, Join, MemberRequest, Observation, Ready, Report,
};
pub(crate) use entry::are_quorum;
pub use entry::{
    Authority, BadCertificate, Certificate, Certified, Draft, Entry, Header, MergePart, Outcome,
    Seat, SeatIndex, SignedVote, Slot, Term, Vote, VoteKind,
};
pub use refounding::{
    Candidate, Consent, JUMP, Refounding, RefoundingApproval, RefoundingProposal, SignedConsent,
    Summons,
};
pub use rules::Invalid;
pub use state::{Departure, Member, Role, Section, State, Tip};

/// An entry's number. It never resets and never repeats for any address.
pub type Generation = u64;
