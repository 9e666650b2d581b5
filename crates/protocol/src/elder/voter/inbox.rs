//! The input filter of a height: it checks what other elders send, and lets each thing in once.
//!
//! Messages that pass wait here until the engine may run. Their number is bounded: an elder has two
//! votes and two proposals for a round, and a round far ahead is accepted only with votes of more
//! than f elders.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use super::ballots::{Ballots, is_far, voters};
use super::malachite::Proposers;
use super::rejoin::{Rejoin, witnesses};
use crate::consensus::{Input, Message, Proposal};
use crate::elder::revocations::is_unwelcome;
use crate::history::{Change, Draft, Seat, Section, SignedVote, Vote, VoteKind};
use crate::io::Context;
use crate::{Address, PublicKey, Signature};

/// A second proposal may be the one that the others decide. Malachite keeps no third.
const PROPOSALS_PER_ROUND: usize = 2;

/// A peer holds a genuine vote of ours that we do not remember: our disk has been rolled back.
#[derive(Debug)]
pub struct Forgotten;

/// All that has been heard in one slot.
pub struct Inbox {
    /// The votes, our own among them.
    pub ballots: Ballots,
    /// Who proposes when.
    pub proposers: Proposers,
    /// What the engine has yet to see.
    pub backlog: VecDeque<Input>,
    /// The first valid draft that changes something.
    pub work: Option<Draft>,
    /// The elders who have voted or have asked for a height.
    pub callers: BTreeSet<PublicKey>,
    /// Whether a forgotten first prevote may be cast again: the journal is a copy, and so nothing
    /// has been signed in this run.
    pub may_recall: bool,
    /// That prevote, until the engine has it.
    pub recalled: Option<SignedVote>,
    /// If we may have forgotten a lock, the elders that have not. The engine sees a proposal only once
    /// more than f of them have voted for it, as one of those is in any quorum that has locked.
    pub originals: Option<BTreeSet<PublicKey>>,
    /// If we have forgotten votes, how far we have got with voting again.
    pub rejoin: Option<Rejoin>,
    /// The elders that say that they may have forgotten votes.
    pub forgetful: BTreeSet<PublicKey>,
    /// Who has sent us each vote as its own.
    first_hand: BTreeMap<Vote, BTreeSet<PublicKey>>,
    /// The latest round that each elder has itself shown us to be in. A vote that is passed on may be from one
    /// that its voter has long left.
    reached: BTreeMap<PublicKey, u32>,
    /// The first round in which we are known to have forgotten no vote.
    floor: u32,
    /// Whether we have ignored a proposal for something in it that we know to be revoked.
    pub has_ignored: bool,
    /// The successors that are known to be alive, or have been awaited for long enough.
    pub excused: BTreeSet<Address>,
    proposals: BTreeMap<u32, Vec<Signature>>,
    /// Those that the ballots lack, as a liar's other prevote came first.
    polkas: BTreeMap<u32, Vec<SignedVote>>,
}

impl Inbox {
    /// For the slot after `section`.
    pub fn new(section: &Section) -> Self {
        let (backlog, work, callers, proposals, polkas) = Default::default();
        let ballots = Ballots::new(section.slot(), section.authority.clone());
        let proposers = proposers(section);
        let (may_recall, recalled, originals, first_hand) = Default::default();
        let (has_ignored, forgetful, rejoin) = Default::default();
        Self {
            ballots,
            proposers,
            backlog,
            work,
            callers,
            may_recall,
            recalled,
            originals,
            first_hand,
            reached: BTreeMap::new(),
            floor: u32::MAX,
            excused: BTreeSet::new(),
            has_ignored,
            forgetful,
            rejoin,
            proposals,
            polkas,
        }
    }

    /// Whether some elder has a reason for a height, if only for an empty one.
    pub fn is_wanted(&self) -> bool {
        self.work.is_some() || !self.forgetful.is_empty()
    }

    /// Whether to start the height at once: round 0's proposer has proposed a real change, or more
    /// than f elders have asked. So f liars can force that only when it is the turn of one of them
    /// to propose.
    pub fn calls_for_height(&self, section: &Section) -> bool {
        let proposed = self.proposals.get(&0).is_some_and(|first| !first.is_empty());
        proposed && self.work.is_some() || self.callers.len() > section.authority.tolerated()
    }

    /// The first round in which we may vote for a value. A round begins only after a quorum has precommitted in
    /// the one before. So our forgotten votes are at most one round beyond the furthest of any f + 1 originals.
    pub fn floor(&mut self, section: &Section) -> u32 {
        let leapt = self.leaps().map_or(0, |leaps| leaps.end().saturating_add(1));
        let Some(originals) = &self.originals else { return leapt };
        let mut rounds = Vec::from_iter(originals.iter().filter_map(|key| self.reached.get(key)));
        rounds.sort();
        if let Some(round) = rounds.get(section.authority.tolerated()) {
            self.floor = self.floor.min(round.saturating_add(2));
        }
        self.floor.max(leapt)
    }

    /// The rounds that we have leapt to, having forgotten votes.
    pub fn leaps(&self) -> Option<&RangeInclusive<u32>> {
        self.rejoin.as_ref()?.leaps.as_ref()
    }

    /// A round in which we can have cast nothing but a nil prevote, once every witness has shown its own.
    pub fn unvoted_round(&self, section: &Section) -> Option<u32> {
        let witnesses = witnesses(&section.authority, &self.forgetful)?;
        let rounds: Option<Vec<_>> = witnesses.iter().map(|key| self.reached.get(key)).collect();
        rounds?.into_iter().max()?.checked_add(2)
    }

    /// The last round's prevotes for one value that are a quorum.
    pub fn latest_polka(&self, section: &Section) -> Option<Vec<SignedVote>> {
        let rounds = BTreeSet::from_iter(self.ballots.iter().map(|signed| signed.vote.round));
        rounds.into_iter().rev().find_map(|round| {
            let votes = Vec::from_iter(self.ballots.of_round(round).copied());
            polka(&votes, section.authority.quorum()).or_else(|| self.polkas.get(&round).cloned())
        })
    }

    /// The precommit that one of `originals` has cast on the latest polka. We may have cast it too, and liars may
    /// hold the certificate, so it binds us as a lock of our own would. That elder proposes its value in its turn.
    fn lock_among(&self, originals: &BTreeSet<PublicKey>, section: &Section) -> Option<Vote> {
        let lock = Vote { kind: VoteKind::Precommit, ..self.latest_polka(section)?.first()?.vote };
        self.ballots
            .iter()
            .any(|it| it.vote == lock && originals.contains(&it.voter))
            .then_some(lock)
    }

    /// The next input that the engine may see.
    pub fn next(&mut self, section: &Section) -> Option<Input> {
        let is_due = |input: &Input| match input {
            Input::Proposal { proposal, .. } if self.is_forgetful() => {
                let value = Some(proposal.draft.header.hash());
                let votes = self.first_hand.iter();
                let backing = votes.filter(|(v, _)| (v.round, v.value) == (proposal.round, value));
                let backers = BTreeSet::from_iter(backing.flat_map(|(_, voters)| voters).copied());
                let authority = &section.authority;
                let is_echo = |of| {
                    backers.intersection(of).count() > authority.tolerated()
                        && self.lock_among(of, section).is_none_or(|lock| lock.value == value)
                };
                let is_unanimous = |of: BTreeSet<_>| of.is_subset(&backers);
                self.originals.as_ref().is_none_or(is_echo)
                    && (self.rejoin.is_none()
                        || witnesses(authority, &self.forgetful).is_some_and(is_unanimous))
            }
            _ => true,
        };
        self.backlog.remove(self.backlog.iter().position(is_due)?)
    }

    /// Takes a message for this slot from an elder, while the engine is in round `current`.
    pub fn admit(
        &mut self,
        cx: &Context,
        from: PublicKey,
        message: Message,
        current: u32,
    ) -> Result<(), Forgotten> {
        match message {
            Message::Work(draft) => {
                self.callers.insert(from);
                if self.work.is_none() && !self.is_hasty(cx.section, &draft) {
                    self.judge(cx, &draft);
                }
            }
            Message::Heartbeat(_) => drop(self.callers.insert(from)),
            Message::Restored(_) => drop(self.forgetful.insert(from)),
            Message::Proposal(proposal) => self.admit_proposal(cx, proposal, current),
            Message::Votes(mut votes) if self.ballots.verify(cx.network, &votes) => {
                let recalled = self.admit_own(cx, &votes);
                // A vote that contradicts one that we remember is for others to bring against us.
                votes.retain(|vote| vote.voter != cx.key.public() || self.ballots.contains(vote));
                self.admit_votes(cx, from, votes, current);
                return recalled;
            }
            Message::Votes(_) | Message::Short(_) => {}
        }
        Ok(())
    }

    /// Takes note of an input from the log.
    pub fn restore(&mut self, input: &Input) {
        match input {
            Input::Proposal { proposal, valid } => {
                self.proposals.entry(proposal.round).or_default().push(proposal.signature);
                if *valid {
                    self.adopt(&proposal.draft);
                }
            }
            Input::Value(draft) => self.adopt(draft),
            Input::Vote(vote) | Input::Recalled(vote) => drop(self.count(*vote)),
            Input::Polka(votes) => {
                self.polkas.extend(votes.first().map(|it| (it.vote.round, votes.clone())))
            }
            Input::Skip(_) | Input::Timeout(_) | Input::Floor(_) => {}
        }
    }

    /// Records a genuine vote, and says whether it is new.
    pub fn count(&mut self, vote: SignedVote) -> bool {
        self.callers.insert(vote.voter);
        self.ballots.add(vote)
    }

    /// Keeps a valid draft as the work, unless it changes nothing or there is work already.
    pub fn adopt(&mut self, draft: &Draft) {
        let empty = matches!(&*draft.change, Change::Batch(batch) if batch.changes() == 0);
        if !empty && self.work.is_none() {
            self.work = Some(draft.clone());
        }
    }

    fn is_forgetful(&self) -> bool {
        self.originals.is_some() || self.rejoin.is_some()
    }

    /// Whether `draft` gives a new seat to an adult that may have just died. It is valid all the same.
    fn is_hasty(&self, section: &Section, draft: &Draft) -> bool {
        let (Change::Handover { ready } | Change::Split { ready }) = &*draft.change else {
            return false;
        };
        let sits = |at: &Address| section.key_of(at).is_some_and(|key| section.authority.has(&key));
        ready.iter().any(|(at, said)| said.is_none() && !sits(at) && !self.excused.contains(at))
    }

    fn judge(&mut self, cx: &Context, draft: &Draft) -> bool {
        let known = self.work.as_ref() == Some(draft);
        let valid = known || cx.section.check(cx.network, draft).is_ok();
        if valid {
            self.adopt(draft);
        }
        valid
    }

    fn admit_proposal(&mut self, cx: &Context, proposal: Proposal, current: u32) {
        let Proposal { round, valid_round, ref draft, signature } = proposal;
        let proposer = self.proposers.of_round(round);
        if is_far(round, current) || valid_round >= Some(round) || *proposer == cx.key.public() {
            return;
        }
        let is_hasty = self.is_hasty(cx.section, draft);
        let seen = self.proposals.entry(round).or_default();
        // The signature covers only the header. Whoever passes a proposal on could swap the change,
        // and an elder that has once judged a value invalid can never decide it.
        if seen.len() < PROPOSALS_PER_ROUND
            && !seen.contains(&signature)
            && draft.change.hash() == draft.header.change
            && cx.network.verify(proposer, &proposal.statement(), &signature)
        {
            // Elders hear of a revocation at different times, so it cannot make a draft invalid. This
            // is as if the proposal were lost. The engine votes for one with a valid round only if it
            // has seen a quorum back it there, and then others may be locked on it.
            if valid_round.is_none() && is_unwelcome(cx, draft) {
                self.has_ignored = true;
                return;
            }
            if valid_round.is_none() && is_hasty {
                return;
            }
            seen.push(signature);
            let valid = self.judge(cx, draft);
            self.backlog.push_back(Input::Proposal { proposal, valid });
        }
    }

    /// Takes those of some genuine votes that are ours, and that we do not remember.
    fn admit_own(&mut self, cx: &Context, votes: &[SignedVote]) -> Result<(), Forgotten> {
        let (own, mut result) = (cx.key.public(), Ok(()));
        for signed in votes.iter().filter(|vote| vote.voter == own) {
            if self.ballots.contains(signed) {
                continue;
            }
            let has_leapt_short = self.leaps().is_some_and(|it| *it.start() <= signed.vote.round);
            let is_news = self.rejoin.is_none() || has_leapt_short;
            if self.ballots.first(signed).is_some() {
                result = if is_news { Err(Forgotten) } else { result };
                continue;
            }
            // No elder gets beyond this vote while its section has no quorum, and then none can be
            // spared. It takes no lock, so to cast the same one again is all that it asks of us.
            let is_first = (signed.vote.round, signed.vote.kind) == (0, VoteKind::Prevote)
                && self.ballots.iter().all(|vote| vote.voter != own);
            self.count(*signed);
            if self.may_recall && is_first {
                self.recalled = Some(*signed);
                continue;
            }
            // Another's lock may rest on it.
            self.backlog.push_back(Input::Vote(*signed));
            if is_news {
                result = Err(Forgotten);
            }
        }
        result
    }

    fn admit_votes(&mut self, cx: &Context, from: PublicKey, votes: Vec<SignedVote>, current: u32) {
        let Some(first) = votes.first() else { return };
        let (round, authority) = (first.vote.round, &cx.section.authority);
        // An elder sends votes of a round that it has left only as the precommits that ended it, or as a bare polka.
        let is_prevote = |signed: &SignedVote| signed.vote.kind == VoteKind::Prevote;
        // Until the echo begins, a message may also have been on its way since before the restore.
        if self.is_forgetful()
            && votes.iter().any(|signed| signed.voter == from && is_prevote(signed))
            && !(votes.iter().all(is_prevote) && polka(&votes, authority.quorum()).is_some())
        {
            let reached = self.reached.entry(from).or_default();
            *reached = round.max(*reached);
        }
        if is_far(round, current) {
            if voters(&votes).len() <= authority.tolerated() {
                return;
            }
            if self.ballots.of_round(round).next().is_none() {
                self.backlog.push_back(Input::Skip(votes.clone()));
            }
        }
        for vote in &votes {
            if self.count(*vote) {
                self.backlog.push_back(Input::Vote(*vote));
            }
            if vote.voter == from && self.ballots.contains(vote) {
                self.first_hand.entry(vote.vote).or_default().insert(from);
            }
        }
        // Normally the votes above make the engine see the polka. But if a liar has sent us another
        // prevote first, its vote here was not counted, so the polka must be given to the engine
        // whole.
        if votes.iter().any(|vote| !self.ballots.contains(vote))
            && let Some(polka) = polka(&votes, authority.quorum())
            && self.polkas.insert(round, polka.clone()).is_none()
        {
            self.backlog.push_back(Input::Polka(polka));
        }
    }
}

/// The first turn moves on with each generation. Seats whose member is gone come last.
pub fn proposers(section: &Section) -> Proposers {
    let seats = section.authority.seats.iter();
    let (mut present, gone): (Vec<&Seat>, Vec<_>) =
        seats.partition(|seat| section.is_present(seat));
    let first = section.generation.checked_rem(present.len() as u64).unwrap_or(0);
    present.rotate_left(first as usize);
    Proposers(present.into_iter().chain(gone).map(|seat| seat.key).collect())
}

/// A quorum's prevotes for one value, if `votes` hold that.
fn polka(votes: &[SignedVote], quorum: usize) -> Option<Vec<SignedVote>> {
    let mut agreeing = BTreeMap::<Vote, BTreeMap<PublicKey, SignedVote>>::new();
    for signed in votes {
        if signed.vote.kind == VoteKind::Prevote && signed.vote.value.is_some() {
            agreeing.entry(signed.vote).or_default().insert(signed.voter, *signed);
        }
    }
    let polka = agreeing.into_values().find(|voters| voters.len() >= quorum)?;
    Some(polka.into_values().collect())
}
