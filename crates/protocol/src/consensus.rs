//! What elders send each other to decide an entry, and what they write down meanwhile.

use serde::{Deserialize, Serialize};

use crate::crypto::Statement;
use crate::history::{Draft, SignedVote, Slot};
use crate::wire::Short;
use crate::{Hash, Network, SecretKey, Signature};

pub use crate::elder::collects;

/// What elders send each other to decide one entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The sender has started the height in order to decide this draft. A proposer that has no
    /// draft of its own proposes this one.
    Work(Draft),
    /// The sender wants a height, even an empty one, to see who still votes.
    Heartbeat(Slot),
    /// A round's proposal. Any elder may pass it on.
    Proposal(Proposal),
    /// Votes of one slot and round: the sender's own, or those that it passes on.
    Votes(Vec<SignedVote>),
    /// The sender's journal is a copy or lacks votes, and it would have this slot filled without it.
    Restored(Slot),
    /// One of the others in fewer bytes, in a section that [`collects`].
    Short(Short),
}

impl Message {
    /// The slot that it claims to be for.
    pub fn slot(&self) -> Option<Slot> {
        match self {
            Self::Work(draft) | Self::Proposal(Proposal { draft, .. }) => Some(draft.header.slot()),
            Self::Heartbeat(slot) | Self::Restored(slot) => Some(*slot),
            Self::Votes(votes) => Some(votes.first()?.vote.slot),
            Self::Short(short) => short.slot(),
        }
    }
}

/// A draft, put to the vote by the proposer of a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The round, which determines the proposer.
    pub round: u32,
    /// An earlier round in which a quorum prevoted this draft.
    pub valid_round: Option<u32>,
    /// What is proposed.
    pub draft: Draft,
    /// The proposer's, on the two rounds and the hash of the draft's header.
    pub signature: Signature,
}

impl Proposal {
    /// Signs a draft that no earlier round has favoured.
    pub fn new(network: &Network, key: &SecretKey, round: u32, draft: Draft) -> Self {
        let statement = Proposing { round, valid_round: None, value: draft.header.hash() };
        Self { round, valid_round: None, draft, signature: network.sign(key, &statement) }
    }

    /// What the proposer signed.
    pub(crate) fn statement(&self) -> Proposing {
        let Self { round, valid_round, .. } = *self;
        Proposing { round, valid_round, value: self.draft.header.hash() }
    }
}

/// The signed part of a proposal. The value covers the slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Proposing {
    pub round: u32,
    pub valid_round: Option<u32>,
    pub value: Hash,
}

impl Statement for Proposing {
    const PURPOSE: &'static str = "proposal";
}

/// The steps of a round, each of which can time out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RoundStep {
    Propose,
    Prevote,
    Precommit,
}

/// Something that moves a height on. All of its signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Input {
    /// Another elder's proposal, with our verdict on its draft.
    Proposal { proposal: Proposal, valid: bool },
    /// Another elder's vote.
    Vote(SignedVote),
    /// A quorum's prevotes for one draft, which Tendermint calls a polka. They count even if one of
    /// those voters has already sent us a different prevote.
    Polka(Vec<SignedVote>),
    /// Votes of more than f elders in a round far ahead of ours.
    Skip(Vec<SignedVote>),
    /// What we propose in the current round.
    Value(Draft),
    /// A step of the current round has taken too long.
    Timeout(RoundStep),
    /// Our own prevote of round 0, which a backup had lost and another elder has shown us. It is
    /// cast in the place of any other.
    Recalled(SignedVote),
    /// In rounds before this one, vote for no value: the journal is a copy, and may lack votes of those.
    Floor(u32),
}

/// One record of the write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Logged {
    /// Replaying these in order gives the same locks and votes again.
    Input(Input),
    /// An own vote, against which the replay is checked.
    Cast(SignedVote),
    /// The elder has lost track of its own votes, and of its locks in this slot. What follows is not replayed.
    Abstained,
}

impl Logged {
    /// The draft that it records, if any.
    pub fn draft(&self) -> Option<&Draft> {
        match self {
            Self::Input(Input::Proposal { proposal, .. }) => Some(&proposal.draft),
            Self::Input(Input::Value(draft)) => Some(draft),
            _ => None,
        }
    }
}
