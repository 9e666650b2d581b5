//! The votes of the slot that has just been filled.
//!
//! A height is over as soon as a quorum agrees, so the slowest votes come late, and a liar's two
//! stories may never have met. Of two votes in the deciding round at least one is against the
//! decision. So elders pass on each such vote once, which costs nothing while all agree.

use super::ballots::{Ballots, is_far};
use super::log::Log;
use super::message::Message;
use crate::PublicKey;
use crate::history::{SignedVote, Vote};
use crate::io::Context;

/// A slot after its decision.
pub struct Aftermath {
    /// Its votes.
    pub ballots: Ballots,
    decision: Vote,
}

impl Aftermath {
    /// Gives none if `cx.section` has skipped the entry that `ballots` were about.
    pub fn new(cx: &mut Context, log: &mut Log, mut ballots: Ballots) -> Option<Self> {
        let certified = cx.section.certified.as_ref()?;
        let decision = Some(certified.precommit()).filter(|vote| vote.slot == ballots.slot)?;
        ballots.add_certificate(certified);
        let aftermath = Self { ballots, decision };
        aftermath.pass_on(cx, log, aftermath.ballots.of_round(decision.round));
        Some(aftermath)
    }

    /// Takes late votes, and says whether they were genuine.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        from: PublicKey,
        votes: &[SignedVote],
    ) -> bool {
        let near = votes.iter().all(|signed| !is_far(signed.vote.round, self.decision.round));
        if !near || !self.ballots.verify(cx.network, votes) {
            return false;
        }
        let new: Vec<_> = votes.iter().filter(|vote| self.ballots.add(**vote)).collect();
        self.pass_on(cx, log, new.into_iter().filter(|vote| vote.voter == from));
        true
    }

    fn pass_on<'a>(
        &self,
        cx: &mut Context,
        log: &mut Log,
        votes: impl Iterator<Item = &'a SignedVote>,
    ) {
        let Vote { round, value, .. } = self.decision;
        let against =
            votes.filter(|signed| signed.vote.round == round && signed.vote.value != value);
        let against: Vec<_> = against.copied().collect();
        if !against.is_empty() {
            log.send(cx, Message::Votes(against), |_| true);
        }
    }
}
