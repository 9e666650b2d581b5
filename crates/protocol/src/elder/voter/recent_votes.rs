//! Keeps the votes of the latest slots, to catch an elder that has voted both ways.
//!
//! A height ends as soon as a quorum agrees. By then a liar's two conflicting votes may have
//! reached different elders, and nobody has both. Two things bring them together:
//!
//! - Of two votes in the deciding round, at least one is against the decision. Each elder that learns of
//!   such a vote passes it on once, to the next f + 1 seats, so that it goes round them all. That costs nothing while all agree.
//! - Elders that were cut off keep resending the votes that they hold, and do so a last time when they
//!   find that they have missed the decision. So the others remember the prevotes of many slots back,
//!   and take them from anyone who had a seat then.

use std::collections::{BTreeSet, VecDeque};

use super::ballots::{Ballots, is_far, voters};
use super::gossip::ring;
use super::log::Log;
use crate::PublicKey;
use crate::consensus::Message;
use crate::history::{Equivocation, SignedVote, Slot, Vote, VoteKind};
use crate::io::Context;
use crate::wire::NoteBody;

/// Days of a real section's history, and minutes of the busiest, for 8 MB with 43 elders.
const SLOTS_KEPT: usize = 1024;
/// So many of those may be older ones in which an elder fell silent, and then lost its seat. It may still
/// be in that slot, with votes that nobody else has seen.
const AWAITED_KEPT: usize = 256;
/// The rounds of a missed slot whose votes are handed in. The others have seldom needed more.
const ROUNDS_HANDED_IN: u32 = 4;

/// Each slot's votes with the precommit that decided it. The latest come first.
#[derive(Default)]
pub struct RecentVotes {
    slots: VecDeque<(Ballots, Vote)>,
    /// Those that later slots do not push out, the latest first.
    awaited: VecDeque<Slot>,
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
            hand_in(cx, &ballots);
            return BTreeSet::new();
        };
        let decision = certified.precommit();
        ballots.add_certificate(certified);
        self.evidence.extend(ballots.take_evidence());
        pass_on(cx, log, &ballots, decision, ballots.of_round(decision.round));
        let missing = ballots.missing();
        if let Some((older, ..)) = self.slots.front_mut() {
            older.keep_only_prevotes();
        }
        self.slots.push_front((ballots, decision));
        let unseated = missing.iter().filter(|key| !cx.section.authority.has(key));
        unseated.for_each(|key| self.await_votes_of(key));
        if self.slots.len() > SLOTS_KEPT {
            let oldest = self.slots.iter().rposition(|(it, _)| !self.awaited.contains(&it.slot));
            self.slots.remove(oldest.expect("most are not awaited"));
        }
        missing
    }

    /// Keeps the last slot in which `elder` has been heard, and the one after it.
    fn await_votes_of(&mut self, elder: &PublicKey) {
        let has_voted = |ballots: &Ballots| ballots.iter().any(|signed| signed.voter == *elder);
        let silent = self.slots.iter().take_while(|(it, _)| it.has_seat(elder) && !has_voted(it));
        let slots = self.slots.iter().skip(silent.count().saturating_sub(1)).take(2);
        slots.for_each(|(ballots, _)| self.awaited.push_front(ballots.slot));
        self.awaited.truncate(AWAITED_KEPT);
    }

    /// The votes of `slot`, if it is among those kept.
    pub fn find(&self, slot: Slot) -> Option<&Ballots> {
        self.slots.iter().map(|(ballots, _)| ballots).find(|ballots| ballots.slot == slot)
    }

    /// Whether `slot` is among those kept, and `key` had a seat in it.
    pub fn had_seat(&self, slot: Slot, key: &PublicKey) -> bool {
        self.slots.iter().any(|(ballots, _)| ballots.slot == slot && ballots.has_seat(key))
    }

    /// Takes late votes, and gives the elders who are thus shown to have voted in the latest slot.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        votes: &[SignedVote],
    ) -> BTreeSet<PublicKey> {
        for (age, (ballots, decision)) in self.slots.iter_mut().enumerate() {
            let near = votes.iter().all(|signed| !is_far(signed.vote.round, decision.round));
            if near && ballots.verify(cx.network, votes) {
                let new: Vec<_> = votes.iter().filter(|vote| ballots.add(**vote)).collect();
                pass_on(cx, log, ballots, *decision, new.into_iter());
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

/// Sends the sitting elders the others' prevotes in a slot whose decision this elder has missed.
pub fn hand_in(cx: &mut Context, ballots: &Ballots) {
    let own = cx.key.public();
    for round in 0..ROUNDS_HANDED_IN {
        let theirs = ballots.of_round(round).filter(|signed| signed.voter != own);
        let votes = Vec::from_iter(theirs.filter(|s| s.vote.kind == VoteKind::Prevote).copied());
        if !votes.is_empty() {
            cx.notify_elders(&NoteBody::Consensus(Message::Votes(votes)));
        }
    }
}

fn pass_on<'a>(
    cx: &mut Context,
    log: &mut Log,
    ballots: &Ballots,
    decision: Vote,
    votes: impl Iterator<Item = &'a SignedVote>,
) {
    let dissents = |vote: &Vote| vote.round == decision.round && vote.value != decision.value;
    let against: Vec<_> = votes.filter(|signed| dissents(&signed.vote)).copied().collect();
    if !against.is_empty() {
        let witnesses = ring(cx).into_iter().filter(|key| ballots.has_seat(key));
        let next = Vec::from_iter(witnesses.take(ballots.tolerated() + 1));
        log.send(cx, Message::Votes(against), |key| next.contains(key));
    }
}
