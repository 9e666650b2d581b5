//! Entries, and the votes that certify them.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Change, Generation, Refounding, RefoundingApproval};
use crate::crypto::Statement;
use crate::{Address, Hash, Network, Prefix, PublicKey, SecretKey, Signature};

/// An elder's place. It ends only in a handover, split or seal, even if its member is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seat {
    /// The elder's address.
    pub address: Address,
    /// The node key that it had when it was seated.
    pub key: PublicKey,
}

/// A position in [`Authority::seats`].
pub type SeatIndex = u8;

/// How many of so many `elders` may lie: f.
pub(super) fn tolerated(elders: usize) -> usize {
    elders.saturating_sub(1) / 3
}

/// Whether those of `seats` for whom `agrees` holds would be a quorum of them.
pub(crate) fn are_quorum(seats: &[Seat], agrees: impl Fn(&Seat) -> bool) -> bool {
    seats.iter().filter(|seat| agrees(seat)).count() > seats.len() * 2 / 3
}

/// One set of elders, for one term over one prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority {
    /// The addresses that it decides for.
    pub prefix: Prefix,
    /// The generation of the entry that installed it.
    pub since: Generation,
    /// A hash of that entry's parent and change. It makes every term's id different, even if two rival
    /// entries seat the same elders.
    pub origin: Hash,
    /// The elders, in the order of their addresses.
    pub seats: Vec<Seat>,
}

impl Authority {
    /// A term ends with this many entries at the latest, if need be by seating the same elders again. So
    /// every entry is in the [ancestry](super::Ancestry) of its term's later states, and its term's last
    /// entry can [list](Header::earlier) it.
    pub const LONGEST_TERM: usize = super::Ancestry::LENGTH;

    /// Names this term. Every vote covers it, so a vote counts in no other term.
    pub fn id(&self) -> Hash {
        Hash::of("authority", self)
    }

    /// How many of its elders may lie: f.
    pub fn tolerated(&self) -> usize {
        tolerated(self.seats.len())
    }

    /// How many elders must agree.
    pub fn quorum(&self) -> usize {
        self.seats.len() * 2 / 3 + 1
    }

    /// The seat at `index`.
    pub fn seat(&self, index: SeatIndex) -> Option<&Seat> {
        self.seats.get(usize::from(index))
    }

    /// Where `key` sits, if it does.
    pub fn index_of(&self, key: &PublicKey) -> Option<SeatIndex> {
        self.indexed().find(|(_, seat)| seat.key == *key).map(|(index, _)| index)
    }

    /// Whether `key` has a seat.
    pub fn has(&self, key: &PublicKey) -> bool {
        self.index_of(key).is_some()
    }

    /// The seats with their positions.
    pub fn indexed(&self) -> impl Iterator<Item = (SeatIndex, &Seat)> {
        (0..=SeatIndex::MAX).zip(&self.seats)
    }

    /// Checks that `signatures` are a quorum's, all of them on `statement`.
    #[track_caller]
    pub fn verify_quorum<S: Statement>(
        &self,
        network: &Network,
        statement: &S,
        signatures: &BTreeMap<SeatIndex, Signature>,
    ) -> Result<(), BadCertificate> {
        if signatures.len() < self.quorum() {
            return Err(BadCertificate::NoQuorum);
        }
        let verify = network.verifier(statement);
        let genuine = signatures.iter().all(|(index, signature)| {
            self.seat(*index).is_some_and(|seat| verify(&seat.key, signature))
        });
        genuine.then_some(()).ok_or(BadCertificate::Forged)
    }
}

/// An [`Authority`] that is shared, and whose id is worked out once: every vote and header needs it.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "Authority")]
pub struct Term(Arc<(Hash, Authority)>);

impl Term {
    /// [`Authority::id`], at no cost.
    pub fn id(&self) -> Hash {
        self.0.0
    }
}

impl From<Authority> for Term {
    fn from(authority: Authority) -> Self {
        Self(Arc::new((authority.id(), authority)))
    }
}

impl Deref for Term {
    type Target = Authority;

    fn deref(&self) -> &Authority {
        &self.0.1
    }
}

impl Serialize for Term {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Authority::serialize(self, serializer)
    }
}

/// The place in the history that one entry will fill. One height of Tendermint decides it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    /// The id of the authority that decides it, which covers the prefix.
    pub authority: Hash,
    /// The entry before it.
    pub parent: Hash,
}

/// A section as an entry leaves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// Its prefix.
    pub prefix: Prefix,
    /// The id of its authority.
    pub authority: Hash,
    /// The hash of its state.
    pub state: Hash,
}

/// An entry's part in a merge, which a map must see without the change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MergePart {
    /// It is a seal.
    Seal,
    /// It absorbs the seal that has this [digest](Header::digest).
    Commit(Hash),
}

/// What elders sign. It is enough to follow authority from term to term without the changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Who decides this entry: the authority of the parent state.
    pub authority: Term,
    /// The entry's number.
    pub generation: Generation,
    /// The entry before it. The first entry and a re-founding have the network's id instead.
    pub parent: Hash,
    /// The hash of its change.
    pub change: Hash,
    /// The resulting section, or both children of a split.
    pub outcomes: Vec<Outcome>,
    /// Elders may not count past a multiple of [`JUMP`](super::JUMP) on their own. But a merge with
    /// a re-founded sibling must, as it takes the later generation. It then has here the root's
    /// signature on that re-founding's number.
    pub permit: Option<Box<Refounding>>,
    /// In a step, the hashes of the other entries that its signers have decided, oldest first. A proof
    /// skips those, and without this list could not show that one of them has a rival.
    pub earlier: Vec<Hash>,
    /// Its part in a merge.
    pub merge: Option<MergePart>,
}

impl Header {
    /// The entry's hash. Certificates differ between elders, so they are not part of it.
    pub fn hash(&self) -> Hash {
        if self.is_seal() { seal_hash(self.digest()) } else { self.digest() }
    }

    /// The hash of its fields. A seal's own hash is made from this, so that a commit which gives the
    /// digest proves the entry to be a seal, even to a map that knows only its hash.
    pub fn digest(&self) -> Hash {
        let Self { authority, generation, parent, change, outcomes, permit, earlier, merge } = self;
        let id = authority.id();
        Hash::of("entry", &(id, generation, parent, change, outcomes, permit, earlier, merge))
    }

    /// Whether it is the last entry of a section that is to be absorbed.
    pub fn is_seal(&self) -> bool {
        self.merge == Some(MergePart::Seal)
    }

    /// The hash of the seal that it claims to absorb.
    pub fn absorbed_seal(&self) -> Option<Hash> {
        match self.merge? {
            MergePart::Commit(digest) => Some(seal_hash(digest)),
            MergePart::Seal => None,
        }
    }

    /// The slot that this entry fills.
    pub fn slot(&self) -> Slot {
        Slot { authority: self.authority.id(), parent: self.parent }
    }

    /// The addresses that it decides for: its signers', and their sibling's too if it absorbs that.
    pub fn scope(&self) -> Prefix {
        let signers = self.authority.prefix;
        let absorbs = |parent: &Prefix| self.outcomes.iter().any(|o| o.prefix == *parent);
        signers.parent().filter(absorbs).unwrap_or(signers)
    }

    /// Whether it is a *step*: an entry that ends a term. That is a handover, split, seal, merge commit
    /// or re-founding, or the last entry that a term may have. A chain of steps proves who the elders are.
    pub fn is_step(&self) -> bool {
        let signer = self.authority.id();
        self.is_seal() || self.outcomes.iter().any(|outcome| outcome.authority != signer)
    }
}

fn seal_hash(digest: Hash) -> Hash {
    Hash::of("seal", &digest)
}

/// What a vote is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum VoteKind {
    Prevote,
    Precommit,
}

/// An elder's say in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vote {
    /// The height.
    pub slot: Slot,
    /// The round.
    pub round: u32,
    /// The step of the round.
    pub kind: VoteKind,
    /// The hash of an entry, or none.
    pub value: Option<Hash>,
}

impl Statement for Vote {
    const PURPOSE: &'static str = "vote";
}

/// A vote with its voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SignedVote {
    /// What was said.
    pub vote: Vote,
    /// Who said it.
    pub voter: PublicKey,
    /// The voter's.
    pub signature: Signature,
}

impl SignedVote {
    /// Signs `vote`.
    pub fn new(network: &Network, key: &SecretKey, vote: Vote) -> Self {
        Self { vote, voter: key.public(), signature: network.sign(key, &vote) }
    }

    /// Whether the voter signed it. Says nothing on whether the voter has a seat.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> bool {
        network.verify(&self.voter, &self.vote, &self.signature)
    }
}

/// Precommits for an entry, all of one round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The round.
    pub round: u32,
    /// The signatures, by seat.
    pub precommits: BTreeMap<SeatIndex, Signature>,
}

/// Why signatures do not make a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BadCertificate {
    #[error("too few elders signed")]
    NoQuorum,
    #[error("a signature is not its elder's")]
    Forged,
    #[error("the root and the new elders have not signed this re-founding")]
    NotApproved,
}

/// A header with its certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certified {
    /// What was decided.
    pub header: Header,
    /// Who decided it.
    pub certificate: Certificate,
    /// In a re-founding, what it has in place of a certificate.
    pub approval: Option<Arc<RefoundingApproval>>,
}

impl Certified {
    /// The vote that each signer cast.
    pub fn precommit(&self) -> Vote {
        Vote {
            slot: self.header.slot(),
            round: self.certificate.round,
            kind: VoteKind::Precommit,
            value: Some(self.header.hash()),
        }
    }

    /// Checks that a quorum of the authority *named in the header* signed. Anyone can invent an
    /// authority, so the caller must also have a reason to trust that one.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> Result<(), BadCertificate> {
        if !self.header.permit.iter().all(|permit| permit.permits(network, &self.header)) {
            return Err(BadCertificate::NotApproved);
        } else if let Some(approval) = &self.approval {
            return approval.verify(network, self);
        }
        self.header.authority.verify_quorum(
            network,
            &self.precommit(),
            &self.certificate.precommits,
        )
    }
}

/// An entry that is only proposed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    /// What would be signed.
    pub header: Header,
    /// What would change.
    pub change: Arc<Change>,
}

/// One record in a section's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The signed part.
    pub certified: Arc<Certified>,
    /// What changed, with the evidence.
    pub change: Arc<Change>,
}

impl Entry {
    /// The header.
    pub fn header(&self) -> &Header {
        &self.certified.header
    }

    /// Checks that the change is the header's, and then as [`Certified::verify`] does.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> Result<(), BadCertificate> {
        if self.change.hash() != self.header().change {
            return Err(BadCertificate::Forged);
        }
        self.certified.verify(network)
    }
}
