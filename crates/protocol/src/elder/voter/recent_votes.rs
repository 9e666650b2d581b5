//! Keeps the votes of the last few slots, to catch an elder that has voted both ways.
//!
//! A height ends as soon as a quorum agrees. By then a liar's two conflicting votes may have
//! reached different elders, and nobody has both. Two things bring them together:
//!
//! - Of two votes in the deciding round, at least one is against the decision. Elders pass on each
//!   such vote once, which costs nothing while all agree.
//! - Elders that were cut off keep resending the votes that they hold. So the others remember the
//!   prevotes of some slots back.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::ballots::{Ballots, is_far, voters};
use super::log::Log;
use crate::consensus::Message;
use crate::history::{Equivocation, SignedVote, Slot, Vote};
use crate::io::Context;
use crate::{PublicKey, Time};

/// Hours of a real section's history, and seconds of the busiest, for 42 KB with 13 elders.
const SLOTS_KEPT: usize = 16;
/// More are kept while they are this young. A witness that is apart from a busy section for longer has
/// lost its seat, and its votes are not heard.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// But no more than these, which take 4 MB with 19 elders.
const MOST_SLOTS: usize = 1024;

/// Each slot's votes with the precommit that decided it, and when. The latest come first.
#[derive(Default)]
pub struct RecentVotes {
    slots: VecDeque<(Ballots, Vote, Time)>,
    evidence: Vec<Equivocation>,
}

impl RecentVotes {
    /// Takes the votes of the slot that has ended, and gives the elders who have cast none.
    /// Gives nobody if `cx.section` has skipped that slot's entry.
    pub fn close(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        mut ballots: Ballots,
    ) -> BTreeSet<PublicKey> {
        let certified = cx.section.certified.as_ref();
        let Some(certified) = certified.filter(|c| c.header.slot() == ballots.slot) else {
            return BTreeSet::new();
        };
        let decision = certified.precommit();
        ballots.add_certificate(certified);
        self.evidence.extend(ballots.take_evidence());
        pass_on(cx, log, decision, ballots.of_round(decision.round));
        let missing = ballots.missing();
        if let Some((older, ..)) = self.slots.front_mut() {
            older.keep_only_prevotes();
        }
        self.slots.push_front((ballots, decision, cx.now));
        let young = self.slots.partition_point(|(.., ended)| cx.now - *ended < KEPT_FOR);
        self.slots.truncate(young.clamp(SLOTS_KEPT, MOST_SLOTS));
        missing
    }

    /// Whether `slot` is among those kept.
    pub fn has(&self, slot: Slot) -> bool {
        self.slots.iter().any(|(ballots, ..)| ballots.slot == slot)
    }

    /// Takes late votes, and gives the elders who are thus shown to have voted in the latest slot.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        from: PublicKey,
        votes: &[SignedVote],
    ) -> BTreeSet<PublicKey> {
        for (age, (ballots, decision, _)) in self.slots.iter_mut().enumerate() {
            let near = votes.iter().all(|signed| !is_far(signed.vote.round, decision.round));
            if near && ballots.verify(cx.network, votes) {
                let new: Vec<_> = votes.iter().filter(|vote| ballots.add(**vote)).collect();
                pass_on(cx, log, *decision, new.into_iter().filter(|vote| vote.voter == from));
                self.evidence.extend(ballots.take_evidence());
                return voters(votes.iter().filter(|_| age == 0));
            }
        }
        BTreeSet::new()
    }

    /// New evidence.
    pub fn take_evidence(&mut self) -> Vec<Equivocation> {
        std::mem::take(&mut self.evidence)
    }
}

fn pass_on<'a>(
    cx: &mut Context,
    log: &mut Log,
    decision: Vote,
    votes: impl Iterator<Item = &'a SignedVote>,
) {
    let dissents = |vote: &Vote| vote.round == decision.round && vote.value != decision.value;
    let against: Vec<_> = votes.filter(|signed| dissents(&signed.vote)).copied().collect();
    if !against.is_empty() {
        log.send(cx, Message::Votes(against), |_| true);
    }
}
