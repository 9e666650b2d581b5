//! An honest elder never contradicts itself, and sends no vote before it is on disk. Nor does it
//! confirm a generation once it has precommitted an entry that would end it.

use std::collections::BTreeMap;

use sectionstore_protocol::history::{SignedVote, Slot, VoteKind};
use sectionstore_protocol::{Hash, PublicKey};

use super::{Verdict, Violation, ensure};
use crate::HostId;

#[derive(Default)]
pub struct Votes {
    steps: BTreeMap<(Slot, u32, VoteKind), Step>,
    /// The latest slot in which each elder has sent a precommit for a value.
    precommitted: BTreeMap<PublicKey, Slot>,
}

/// The votes of one step of one round.
#[derive(Default)]
struct Step {
    durable: Vec<(PublicKey, Option<Hash>)>,
    sent: Vec<(PublicKey, Option<Hash>)>,
}

impl Votes {
    /// The voter's own disk has made `vote` durable.
    pub fn logged(&mut self, vote: &SignedVote) {
        self.step(vote).durable.push((vote.voter, vote.vote.value));
    }

    /// An honest `host` is about to send a vote of its own.
    pub fn check(&mut self, host: HostId, vote: &SignedVote) -> Verdict {
        let (step, cast) = (self.step(vote), (vote.voter, vote.vote.value));
        ensure(step.durable.contains(&cast), Violation::VoteNotDurable(host, vote.vote))?;
        let consistent = step.sent.iter().all(|sent| sent.0 != vote.voter || *sent == cast);
        ensure(consistent, Violation::HonestEquivocation(host, vote.vote))
    }

    /// Anybody sends `vote`. The first time, it gives all who have now cast the same.
    pub fn sent(&mut self, vote: &SignedVote) -> Option<Vec<PublicKey>> {
        if vote.vote.kind == VoteKind::Precommit && vote.vote.value.is_some() {
            self.precommitted.insert(vote.voter, vote.vote.slot);
        }
        let (step, cast) = (self.step(vote), (vote.voter, vote.vote.value));
        if step.sent.contains(&cast) {
            return None;
        }
        step.sent.push(cast);
        Some(step.sent.iter().filter(|sent| sent.1 == cast.1).map(|(voter, _)| *voter).collect())
    }

    /// The slot that `elder` must not confirm any more.
    pub fn precommitted(&self, elder: &PublicKey) -> Option<Slot> {
        self.precommitted.get(elder).copied()
    }

    fn step(&mut self, SignedVote { vote, .. }: &SignedVote) -> &mut Step {
        self.steps.entry((vote.slot, vote.round, vote.kind)).or_default()
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::history::{Section, Vote};
    use sectionstore_protocol::testing::{Cast, key};

    use super::*;

    #[test]
    fn two_votes_in_one_step_are_caught_even_if_both_are_on_disk() {
        let network = Cast::new(Params::default()).network;
        let (slot, kind) = (Section::genesis(&network).slot(), VoteKind::Prevote);
        let mut votes = Votes::default();
        let verdicts = [None, None, Some(Hash([1; 32]))].map(|value| {
            let vote =
                SignedVote::new(&network, &key("node", 0), Vote { slot, round: 0, kind, value });
            votes.logged(&vote);
            let verdict = votes.check(HostId(0), &vote);
            votes.sent(&vote);
            verdict
        });
        assert!(matches!(verdicts, [Ok(()), Ok(()), Err(Violation::HonestEquivocation(..))]));
    }
}
