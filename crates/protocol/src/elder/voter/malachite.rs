//! The types that Malachite asks for.
//!
//! One instance of Malachite decides one slot, so it only ever sees one height. It agrees on the
//! hash of a header, and the [`Engine`](super::engine::Engine) keeps the drafts.

use std::fmt;

use arc_malachitebft_core_types as bft;
use bft::{NilOrVal, Round, SignedExtension, VoteType};

use crate::codec::{self, Malformed};
use crate::consensus::Proposing;
use crate::history::{SignedVote, Slot, Vote, VoteKind};
use crate::{Hash, PublicKey, SecretKey, Signature};

/// Ties the types together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bft;

impl bft::Context for Bft {
    type Address = PublicKey;
    type Height = Only;
    type ProposalPart = Bft;
    type Proposal = BftProposal;
    type Validator = PublicKey;
    type ValidatorSet = Proposers;
    type Timeouts = bft::LinearTimeouts;
    type Value = Hash;
    type Vote = BftVote;
    type Extension = ();
    type SigningScheme = Bft;

    fn select_proposer<'a>(&self, set: &'a Proposers, _: Only, round: Round) -> &'a PublicKey {
        set.of_round(number(round))
    }

    fn new_proposal(
        &self,
        _: Only,
        round: Round,
        value: Hash,
        valid_round: Round,
        proposer: PublicKey,
    ) -> BftProposal {
        let (round, valid_round) = (number(round), valid_round.as_u32());
        BftProposal { statement: Proposing { round, valid_round, value }, proposer }
    }

    fn new_prevote(&self, _: Only, round: Round, value: Choice, voter: PublicKey) -> BftVote {
        BftVote { round, kind: VoteType::Prevote, value, voter }
    }

    fn new_precommit(&self, _: Only, round: Round, value: Choice, voter: PublicKey) -> BftVote {
        BftVote { round, kind: VoteType::Precommit, value, voter }
    }
}

type Choice = NilOrVal<Hash>;

/// A round's number. Malachite's round is nil only before it has started.
pub fn number(round: Round) -> u32 {
    round.as_u32().unwrap_or(0)
}

/// The only height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Only;

impl fmt::Display for Only {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("slot")
    }
}

impl bft::Height for Only {
    const ZERO: Self = Self;
    const INITIAL: Self = Self;

    fn increment_by(&self, _: u64) -> Self {
        Self
    }

    fn decrement_by(&self, _: u64) -> Option<Self> {
        None
    }

    fn as_u64(&self) -> u64 {
        0
    }
}

/// The sitting elders, in the order in which they propose. Never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposers(pub Vec<PublicKey>);

impl Proposers {
    /// Whose turn it is in `round`.
    pub fn of_round(&self, round: u32) -> &PublicKey {
        &self.0[round as usize % self.0.len()]
    }
}

impl bft::ValidatorSet<Bft> for Proposers {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }

    fn get_by_address(&self, address: &PublicKey) -> Option<&PublicKey> {
        self.0.iter().find(|key| *key == address)
    }

    fn get_by_index(&self, index: usize) -> Option<&PublicKey> {
        self.0.get(index)
    }
}

impl bft::Address for PublicKey {}

impl bft::Validator<Bft> for PublicKey {
    fn address(&self) -> &Self {
        self
    }

    fn public_key(&self) -> &Self {
        self
    }

    fn voting_power(&self) -> u64 {
        1
    }
}

impl bft::Value for Hash {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

/// A proposal without its draft.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BftProposal {
    pub(crate) statement: Proposing,
    pub proposer: PublicKey,
}

impl bft::Proposal<Bft> for BftProposal {
    fn height(&self) -> Only {
        Only
    }

    fn round(&self) -> Round {
        self.statement.round.into()
    }

    fn value(&self) -> &Hash {
        &self.statement.value
    }

    fn take_value(self) -> Hash {
        self.statement.value
    }

    fn pol_round(&self) -> Round {
        self.statement.valid_round.into()
    }

    fn validator_address(&self) -> &PublicKey {
        &self.proposer
    }
}

/// Proposals travel whole.
impl bft::ProposalPart<Bft> for Bft {
    fn is_first(&self) -> bool {
        true
    }

    fn is_last(&self) -> bool {
        true
    }
}

/// A vote without its slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BftVote {
    round: Round,
    kind: VoteType,
    value: Choice,
    voter: PublicKey,
}

impl BftVote {
    /// What is signed.
    pub fn in_slot(&self, slot: Slot) -> Vote {
        let kind = match self.kind {
            VoteType::Prevote => VoteKind::Prevote,
            VoteType::Precommit => VoteKind::Precommit,
        };
        let value = match self.value {
            NilOrVal::Nil => None,
            NilOrVal::Val(value) => Some(value),
        };
        Vote { slot, round: number(self.round), kind, value }
    }
}

/// Our vote as Malachite's.
pub fn to_bft(&SignedVote { vote, voter, signature }: &SignedVote) -> bft::SignedVote<Bft> {
    let kind = match vote.kind {
        VoteKind::Prevote => VoteType::Prevote,
        VoteKind::Precommit => VoteType::Precommit,
    };
    let value = vote.value.map_or(NilOrVal::Nil, NilOrVal::Val);
    bft::SignedVote::new(BftVote { round: vote.round.into(), kind, value, voter }, signature)
}

/// Malachite's vote as ours.
pub fn from_bft(slot: Slot, signed: &bft::SignedVote<Bft>) -> SignedVote {
    SignedVote { vote: signed.in_slot(slot), voter: signed.voter, signature: signed.signature }
}

impl bft::Vote<Bft> for BftVote {
    fn height(&self) -> Only {
        Only
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &Choice {
        &self.value
    }

    fn take_value(self) -> Choice {
        self.value
    }

    fn vote_type(&self) -> VoteType {
        self.kind
    }

    fn validator_address(&self) -> &PublicKey {
        &self.voter
    }

    fn extension(&self) -> Option<&SignedExtension<Bft>> {
        None
    }

    fn take_extension(&mut self) -> Option<SignedExtension<Bft>> {
        None
    }

    fn extend(self, _: SignedExtension<Bft>) -> Self {
        self
    }
}

impl bft::SigningScheme for Bft {
    type DecodingError = Malformed;
    type Signature = Signature;
    type PublicKey = PublicKey;
    type PrivateKey = SecretKey;

    fn decode_signature(bytes: &[u8]) -> Result<Signature, Malformed> {
        codec::decode(bytes)
    }

    fn encode_signature(signature: &Signature) -> Vec<u8> {
        codec::encode(signature)
    }

    fn decode_public_key(bytes: &[u8]) -> Result<PublicKey, Malformed> {
        codec::decode(bytes)
    }

    fn encode_public_key(key: &PublicKey) -> Vec<u8> {
        codec::encode(key)
    }
}
