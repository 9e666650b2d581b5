//! Deciding entries: one Tendermint height for each slot, run by Malachite.
//!
//! A [`Voter`] exists while the node has a seat. Its owner says *what* to propose; the voter says
//! when, and holds to these rules:
//!
//! - **It never contradicts itself.** Nothing that it signs leaves before the [`log`] that led to it
//!   is durable. After a restart it replays the log and asks the others for its own votes ([`vote_recovery`]). If
//!   anyone shows it an own vote that it has forgotten, it abstains for the rest of the slot, unless
//!   more than f have forgotten and [`rejoin`]. If its
//!   journal is a copy, it signs nothing until its owner [trusts](Voter::trust) that again, or has
//!   it [echo](Voter::echo) the others. If all that it has forgotten is its first prevote, it then casts that one again.
//! - **It confirms a generation only while it has precommitted no value after it.**
//! - **It is quiet with nothing to decide.** A [`height`] starts for valid work, or at the wish of
//!   more than f elders, who ask for an empty one now and then to check [`missed_votes`].
//! - **It believes nothing unchecked**, and what it keeps for a peer is bounded ([`inbox`]).
//!
//! Catching up is the node's job, and not the voter's. An elder that has decided sends nothing more
//! for that slot. Those who have not keep [resending](gossip), with their old tips, and the node tells them
//! that they are behind.

mod ballots;
mod collector;
mod confirm;
mod engine;
mod gossip;
mod height;
mod inbox;
mod log;
mod malachite;
mod missed_votes;
mod recent_votes;
mod rejoin;
#[cfg(test)]
mod tests;
mod vote_recovery;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

pub use collector::collects;
use confirm::Confirmations;
use gossip::Uplink;
use height::Height;
use log::Log;
use missed_votes::MissedVotes;
use recent_votes::RecentVotes;
use vote_recovery::VoteRecovery;

use crate::consensus::{Logged, Message};
use crate::disk::DiskResult;
use crate::elder::Stall;
use crate::history::{Change, Draft, Entry, Equivocation, Tip};
use crate::io::{CallId, CallResult, Context, DiskId, Origin, Party, RequestId, earliest};
use crate::wire::{Refusal, Reply, Request, Response};
use crate::{Address, PublicKey, Time};

/// All that an elder sends in a first round: work or a proposal, and two votes, with one to spare.
const EARLY_PER_ELDER: usize = 4;

/// What the voter tells its owner.
#[derive(Clone, Debug)]
pub enum VoterEvent {
    /// The next entry, certified.
    Decided(Entry),
    /// An elder has voted both ways.
    Equivocation(Box<Equivocation>),
    /// This elder says that it is in a later generation.
    Behind(PublicKey, Tip),
    /// Something that should never happen has kept this elder from voting or proposing.
    Failed(String),
}

/// What its node knows of the disk that it has started from.
#[derive(Clone, Copy, Debug, Default)]
pub struct Start {
    /// Whether the journal is a copy. The voter then waits for [`Voter::trust`] or [`Voter::echo`].
    pub is_copy: bool,
    /// Whether too few adults have answered. The voter then waits for [`Voter::release`].
    pub is_held: bool,
}

/// One elder's part in deciding entries.
pub struct Voter {
    height: Height,
    recent_votes: RecentVotes,
    /// Unchecked messages from elders that are ahead of us.
    early: BTreeMap<PublicKey, VecDeque<Message>>,
    log: Log,
    vote_recovery: Option<VoteRecovery>,
    /// Whether the journal is a copy, which may lack votes of any slot.
    is_copy: bool,
    held_since: Option<Time>,
    confirmations: Confirmations,
    missed_votes: MissedVotes,
    absent: BTreeSet<PublicKey>,
    events: VecDeque<VoterEvent>,
}

impl Voter {
    /// `logged` is the log of the slot after `cx.section`. With a `start`, the elder may have voted in an
    /// earlier run of the program.
    pub fn new(cx: &mut Context, logged: Vec<Logged>, start: Option<Start>) -> Self {
        let Start { is_copy, is_held } = start.unwrap_or_default();
        let mut log = Log::default();
        let mut voter = Self {
            height: Height::new(cx, &mut log, logged),
            recent_votes: RecentVotes::default(),
            early: BTreeMap::new(),
            log,
            vote_recovery: start.map(|_| VoteRecovery::new(cx)),
            is_copy,
            held_since: is_held.then_some(cx.now),
            confirmations: Confirmations::default(),
            missed_votes: MissedVotes::new(cx.now),
            absent: BTreeSet::new(),
            events: VecDeque::new(),
        };
        voter.advance(cx);
        voter
    }

    /// Keeps its repeats within the owner's `limit`, in bytes a second.
    pub fn with_limit(mut self, limit: Option<u64>) -> Self {
        self.height.allowed = Uplink::allowed(limit);
        self
    }

    /// Moves on to the slot after the new `cx.section`, whose head is on its way to the disk.
    pub fn handle_section(&mut self, cx: &mut Context) {
        if cx.section.slot() == self.height.slot() {
            return;
        }
        self.log.close_slot();
        let mut next = Height::new(cx, &mut self.log, Vec::new());
        let failed = cx.section.certified.as_ref().map_or(0, |last| last.certificate.round);
        (next.lag, next.uplink) = (self.height.lag, self.height.uplink.next(failed));
        next.allowed = self.height.allowed;
        let ended = std::mem::replace(&mut self.height, next);
        let attended = ended.was_attended();
        let mut missing = self.recent_votes.close(cx, &mut self.log, ended.into_ballots());
        missing.retain(|key| attended && *key != cx.key.public());
        self.missed_votes.close_height(cx.now, cx.section, &missing);
        self.vote_recovery =
            self.vote_recovery.take().and_then(|vote_recovery| vote_recovery.follow(cx));
        if self.is_copy {
            self.vote_recovery.get_or_insert_with(|| VoteRecovery::new(cx));
        }
        for (from, messages) in std::mem::take(&mut self.early) {
            for message in messages {
                self.route(cx, from, message);
            }
        }
        self.advance(cx);
    }

    /// Takes a message from anyone, whose own section is `tip`.
    pub fn handle_message(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        tip: Tip,
        message: Message,
    ) {
        if let Some(message) = self.route(cx, from, message)
            && tip.generation > cx.section.generation
        {
            let early = self.early.entry(from).or_default();
            if early.len() == EARLY_PER_ELDER {
                early.pop_front();
            }
            early.push_back(message);
        }
        self.advance(cx);
    }

    /// Answers [`Request::OwnVotes`] at once, and [`Request::Confirm`] as soon as it truthfully can.
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        id: RequestId,
        from: Origin,
        request: Request,
    ) {
        match request {
            Request::OwnVotes => {
                let mut messages = self.latest_votes_of(cx, from.key);
                messages.extend(self.is_copy.then(|| Message::Restored(self.height.slot())));
                cx.out.reply(id, Response::OwnVotes(messages));
            }
            // Another copy must not take this one for an elder that remembers its locks.
            Request::Confirm { .. } if self.is_copy => {
                cx.out.reply(id, Response::Refused(Refusal::Starting))
            }
            Request::Confirm { nonce } => {
                self.confirmations.hold(cx, id, Party::of(cx.section, from), nonce)
            }
            _ => cx.out.reply(id, Response::Refused(Refusal::Nonsense)),
        }
        self.advance(cx);
    }

    /// The other elders that are no copies, once every one has said what it holds of this one's votes in this slot.
    pub fn all_originals(&self) -> Option<&BTreeSet<PublicKey>> {
        self.vote_recovery.as_ref()?.all_originals()
    }

    /// Enough adults have answered since the node's start.
    pub fn release(&mut self, cx: &mut Context) {
        let anew = self.held_since.take().and_then(|since| VoteRecovery::after_hold(cx, since));
        if let Some(earlier) = anew.and_then(|anew| self.vote_recovery.replace(anew)) {
            earlier.cancel(cx);
        }
        self.advance(cx);
    }

    /// The journal is no longer taken for a copy.
    pub fn trust(&mut self, cx: &mut Context) {
        self.is_copy = false;
        self.height.set_echo(None);
        self.advance(cx);
    }

    /// Has a copy vote in this slot, but only for a proposal that more than f of `originals` have voted for.
    /// It still proposes and confirms nothing.
    pub fn echo(&mut self, cx: &mut Context, originals: BTreeSet<PublicKey>) {
        self.height.set_echo(Some(originals));
        self.advance(cx);
    }

    /// The owner has work for this slot. Cheap, and harmless to repeat.
    pub fn wake(&mut self, cx: &mut Context) {
        if self.height.wake(cx, &self.absent) {
            self.advance(cx);
        }
    }

    /// Lets this slot begin without the pause after an entry, if the work is this elder's own.
    pub fn skip_pause(&mut self, now: Time) {
        self.height.paused_until = now;
    }

    /// Asks the others for a height, even if its entry is empty.
    pub fn send_heartbeat(&mut self, cx: &mut Context) {
        self.height.send_heartbeat(cx, &mut self.log);
        self.advance(cx);
    }

    /// Whether now is the time to start the height or to propose. The owner checks after every
    /// event, and answers at once with [`Self::offer`].
    pub fn wants_change(&self) -> bool {
        !self.is_copy && self.may_sign() && self.height.wants_change()
    }

    /// The owner's work, which must be valid, or none after all.
    pub fn offer(&mut self, cx: &mut Context, change: Option<Change>) {
        if self.wants_change() {
            let draft = change.map(|change| cx.section.draft(cx.network, change.into()));
            if let Some(Err(invalid)) = &draft {
                let error = format!("its own proposal is invalid: {invalid}");
                self.events.push_back(VoterEvent::Failed(error));
            }
            self.height.offer(cx, &mut self.log, draft.and_then(Result::ok), &self.absent);
            self.advance(cx);
        }
    }

    /// Names the elders that the failure detector cannot reach, so as not to wait for them.
    pub fn set_absent(&mut self, absent: BTreeSet<PublicKey>) {
        self.absent = absent;
    }

    /// The elders that are to get a report or "ready" after so many `waits` in vain, unless all are.
    pub fn audience(&self, cx: &Context, waits: usize) -> Option<BTreeSet<PublicKey>> {
        collector::audience(cx, &self.absent, waits)
    }

    /// Names the successors that a proposal for this slot may seat without their "ready".
    pub fn set_excused(&mut self, excused: BTreeSet<Address>) {
        self.height.set_excused(excused);
    }

    /// Says how much longer than usual the others must be waited for.
    pub fn set_lag(&mut self, lag: Duration) {
        self.height.lag = lag;
    }

    /// The ticks of a second that should pass before so many `bytes` are sent again.
    pub fn ticks_for(&self, bytes: usize) -> usize {
        self.height.uplink_now().ticks_for(bytes)
    }

    /// The seats that can be reached, but have cast no vote in several heights.
    pub fn silent(&self) -> Vec<Address> {
        self.missed_votes.silent(&self.absent)
    }

    /// Why this elder does not vote, or why its votes decide nothing.
    pub fn stall(&self, now: Time) -> Option<Stall> {
        if self.may_sign() {
            self.height.stall(now, &self.log)
        } else if self.is_copy {
            Some(Stall::Copied)
        } else if self.has_recovered() {
            Some(Stall::AwaitsAdults)
        } else {
            Some(Stall::RecoveringVotes)
        }
    }

    /// The drafts that are known for this slot.
    pub fn drafts(&self) -> impl Iterator<Item = &Draft> {
        self.height.drafts()
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<VoterEvent> {
        self.events.pop_front().or_else(|| self.log.take_decision().map(VoterEvent::Decided))
    }

    /// Ends the voter with its seat, and answers the requests that it still holds.
    pub fn retire(self, cx: &mut Context) {
        let ballots = self.height.into_ballots();
        if cx.section.certified.as_ref().is_some_and(|last| last.header.slot() != ballots.slot) {
            recent_votes::hand_in(cx, &ballots);
        }
        self.confirmations.refuse(cx);
        if let Some(vote_recovery) = self.vote_recovery {
            vote_recovery.cancel(cx);
        }
    }

    /// Whether `id` is one of its calls.
    pub fn awaits(&self, id: CallId) -> bool {
        self.vote_recovery.as_ref().is_some_and(|vote_recovery| vote_recovery.awaits(id))
    }

    /// Takes the result of one of its calls.
    pub fn handle_reply(&mut self, cx: &mut Context, id: CallId, result: CallResult) {
        let Some(vote_recovery) = &mut self.vote_recovery else { return };
        let Some(elder) = vote_recovery.end_call(cx.now, id) else { return };
        match result {
            Ok(Reply { tip, .. }) if tip.generation > cx.section.generation => {
                vote_recovery.is_ahead(elder);
                self.events.push_back(VoterEvent::Behind(elder, tip));
            }
            Ok(Reply { response: Response::OwnVotes(mut messages), .. }) => {
                let mark = messages.pop_if(|last| matches!(last, Message::Restored(_)));
                vote_recovery.answered(elder, mark.is_some());
                for message in messages.into_iter().take(1 + EARLY_PER_ELDER) {
                    self.route(cx, elder, message);
                }
            }
            // The elder is down, or is starting too. It will be asked again.
            Ok(_) | Err(_) => {}
        }
        self.advance(cx);
    }

    /// Whether `id` is work of its own.
    pub fn awaits_disk(&self, id: DiskId) -> bool {
        self.log.awaits(id)
    }

    /// Takes the result of an append.
    pub fn handle_disk(&mut self, cx: &mut Context, id: DiskId, result: DiskResult) {
        result.expect("an append never fails");
        self.log.handle_durable(cx, id);
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, cx: &mut Context) {
        let alone = cx.section.authority.seats.len() == 1;
        if self.missed_votes.take_heartbeat(cx.now, &self.absent) && !alone {
            self.height.send_heartbeat(cx, &mut self.log);
        }
        self.confirmations.expire(cx);
        self.advance(cx);
    }

    /// When something is next due.
    pub fn poll_timeout(&self) -> Option<Time> {
        earliest([
            self.height.poll_timeout().filter(|_| self.may_sign()),
            self.vote_recovery.as_ref().and_then(|it| it.poll_timeout(self.height.lag)),
            self.confirmations.poll_timeout(),
            Some(self.missed_votes.poll_timeout()),
        ])
    }

    fn may_sign(&self) -> bool {
        self.held_since.is_none() && (!self.is_copy || self.height.echoes()) && self.has_recovered()
    }

    fn has_recovered(&self) -> bool {
        self.vote_recovery.as_ref().is_none_or(VoteRecovery::is_satisfied)
    }

    /// Hands an elder's message to its slot, or back if that is neither this one nor a recent one.
    fn route(&mut self, cx: &mut Context, from: PublicKey, message: Message) -> Option<Message> {
        let slot = message.slot()?;
        if !cx.section.authority.has(&from) && !self.recent_votes.had_seat(slot, &from) {
            return None;
        }
        let is_current = slot == self.height.slot();
        let term = is_current.then_some(&cx.section.authority);
        let Some(term) = term.or_else(|| Some(&self.recent_votes.find(slot)?.authority)) else {
            return Some(message);
        };
        let message = message.lengthened(term).unwrap_or(message);
        if is_current {
            self.height.set_copy(self.is_copy);
            self.height.admit(cx, &mut self.log, from, message);
        } else if let Message::Votes(votes) = message {
            for voter in self.recent_votes.admit(cx, &mut self.log, &votes) {
                self.missed_votes.excuse(&voter);
            }
        }
        None
    }

    /// The latest vote that we hold of `elder`. One is enough, as a log that has it also has all
    /// earlier ones. If we are an entry behind, it is among the early messages, which have not been
    /// verified yet.
    fn latest_votes_of(&self, cx: &Context, elder: PublicKey) -> Vec<Message> {
        let last = self.height.latest_vote(&elder);
        let early = self.early.get(&elder).into_iter().flatten().filter_map(|message| {
            let long = message.lengthened(&cx.section.authority);
            let Message::Votes(votes) = long.as_ref().unwrap_or(message) else { return None };
            let own = votes.iter().filter(|signed| signed.voter == elder);
            own.max_by_key(|signed| (signed.vote.round, signed.vote.kind))
                .filter(|signed| signed.verify(cx.network))
                .copied()
        });
        last.copied().into_iter().chain(early).map(|vote| Message::Votes(vec![vote])).collect()
    }

    fn advance(&mut self, cx: &mut Context) {
        if let Some(vote_recovery) = &mut self.vote_recovery {
            vote_recovery.advance(cx, &self.absent, self.height.lag);
        }
        if self.may_sign() {
            // Confirmations are signed before the height moves on. Otherwise those that have waited
            // through one height might wait through the next too.
            if self.height.is_open() {
                self.confirmations.sign(cx, self.height.slot());
            }
            self.height.advance(cx, &mut self.log, &self.absent);
        }
        self.events.extend(self.height.take_error().map(VoterEvent::Failed));
        let evidence = [self.recent_votes.take_evidence(), self.height.ballots().take_evidence()];
        self.events
            .extend(evidence.into_iter().flatten().map(Box::new).map(VoterEvent::Equivocation));
    }
}
