//! The genuine votes of one slot: each elder's first for each round and step.

use std::collections::{BTreeMap, BTreeSet};

use arc_malachitebft_core_consensus::MAX_FUTURE_ROUND_LOOKAHEAD;

use crate::history::{Certified, Equivocation, SignedVote, Slot, Term, VoteKind};
use crate::{Network, PublicKey};

/// Whether `round` is too far ahead of `current` to keep its messages on one elder's word. A liar
/// could otherwise fill our memory with rounds.
pub fn is_far(round: u32, current: u32) -> bool {
    round.saturating_sub(current) > MAX_FUTURE_ROUND_LOOKAHEAD
}

/// The elders who cast `votes`.
pub fn voters<'a>(votes: impl IntoIterator<Item = &'a SignedVote>) -> BTreeSet<PublicKey> {
    votes.into_iter().map(|signed| signed.voter).collect()
}

/// The votes of one slot, and the evidence against those who cast two.
pub struct Ballots {
    /// The slot.
    pub slot: Slot,
    /// Its elders.
    pub authority: Term,
    rounds: BTreeMap<u32, Vec<SignedVote>>,
    caught: BTreeSet<PublicKey>,
    evidence: Vec<Equivocation>,
}

impl Ballots {
    /// No votes yet.
    pub fn new(slot: Slot, authority: Term) -> Self {
        let (rounds, caught, evidence) = Default::default();
        Self { slot, authority, rounds, caught, evidence }
    }

    /// Whether `key` has a seat in this slot.
    pub fn has_seat(&self, key: &PublicKey) -> bool {
        self.authority.has(key)
    }

    /// The f of this slot's elders.
    pub fn tolerated(&self) -> usize {
        self.authority.tolerated()
    }

    /// Whether `votes` are all genuine, by elders, for this slot and for one round.
    pub fn verify(&self, network: &Network, votes: &[SignedVote]) -> bool {
        votes.len() <= 2 * self.authority.seats.len()
            && votes.iter().all(|signed| {
                (signed.vote.slot, signed.vote.round) == (self.slot, votes[0].vote.round)
                    && self.authority.has(&signed.voter)
                    && (self.first(signed) == Some(signed) || signed.verify(network))
            })
    }

    /// Records a genuine vote, and says whether it is its voter's first for that round and step.
    pub fn add(&mut self, signed: SignedVote) -> bool {
        let Some(&first) = self.first(&signed) else {
            self.rounds.entry(signed.vote.round).or_default().push(signed);
            return true;
        };
        if first.vote != signed.vote && self.caught.insert(signed.voter) {
            self.evidence.push(Equivocation(first, signed));
        }
        false
    }

    /// Records the precommits in a verified certificate for this slot.
    pub fn add_certificate(&mut self, certified: &Certified) {
        let vote = certified.precommit();
        for (index, &signature) in &certified.certificate.precommits {
            if let Some(voter) = self.authority.seat(*index).map(|seat| seat.key) {
                self.add(SignedVote { vote, voter, signature });
            }
        }
    }

    /// Whether this very vote is recorded.
    pub fn contains(&self, signed: &SignedVote) -> bool {
        self.first(signed).is_some_and(|first| first.vote == signed.vote)
    }

    /// The votes of `round`.
    pub fn of_round(&self, round: u32) -> impl Iterator<Item = &SignedVote> {
        self.rounds.get(&round).into_iter().flatten()
    }

    /// The latest round in which more than f elders have voted.
    pub fn furthest_round(&self) -> Option<u32> {
        let is_reached = |votes: &[SignedVote]| voters(votes).len() > self.authority.tolerated();
        self.rounds.iter().rfind(|(_, votes)| is_reached(votes)).map(|(round, _)| *round)
    }

    /// All votes.
    pub fn iter(&self) -> impl Iterator<Item = &SignedVote> {
        self.rounds.values().flatten()
    }

    /// The elders with no vote here.
    pub fn missing(&self) -> BTreeSet<PublicKey> {
        let seated: BTreeSet<_> = self.authority.seats.iter().map(|seat| seat.key).collect();
        &seated - &voters(self.iter())
    }

    /// Halves the memory.
    pub fn keep_only_prevotes(&mut self) {
        for votes in self.rounds.values_mut() {
            votes.retain(|signed| signed.vote.kind == VoteKind::Prevote);
            votes.shrink_to_fit();
        }
    }

    /// New evidence. It comes once for each liar.
    pub fn take_evidence(&mut self) -> Vec<Equivocation> {
        std::mem::take(&mut self.evidence)
    }

    /// The vote that is recorded for the same voter, round and step.
    pub fn first(&self, like: &SignedVote) -> Option<&SignedVote> {
        let same =
            |cast: &&SignedVote| cast.vote.kind == like.vote.kind && cast.voter == like.voter;
        self.of_round(like.vote.round).find(same)
    }
}
