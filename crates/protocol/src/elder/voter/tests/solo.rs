//! One voter, with the test in the place of its disk, its clock and all other elders.

use std::collections::BTreeSet;
use std::time::Duration;

use super::council::Council;
use crate::consensus::{Logged, Message, Proposal};
use crate::contact::Book;
use crate::disk::{DiskOp, Done, Record};
use crate::elder::voter::{Voter, VoterEvent};
use crate::history::{Batch, Change, Draft, Section, SignedVote, Tip, Vote, VoteKind};
use crate::io::{CallId, Context, DiskId, NetOp, Origin, Outbox, RequestId};
use crate::testing::{Cast, key};
use crate::wire::{Note, NoteBody, Reply, Request, Response};
use crate::{Hash, Notices, PublicKey, SecretKey, Time};

/// The voter's own number. Elders are numbered in the order in which they propose the first entry.
pub const OWN: usize = 6;
/// The number of a node that has no seat.
pub const STRANGER: usize = 7;

/// One of seven elders, so that f is 2 and a quorum is 5.
pub struct Solo {
    pub cast: Cast,
    pub section: Section,
    /// The newest that it has heard of.
    pub notices: Notices,
    pub voter: Option<Voter>,
    own: usize,
    /// What is on its disk for this slot.
    pub log: Vec<Logged>,
    /// What it has sent to other elders.
    pub sent: Vec<Message>,
    /// What it has answered.
    pub answers: Vec<Response>,
    pub events: Vec<VoterEvent>,
    /// The appends under way, which [`Self::sync_one`] ends.
    pub appends: Vec<(DiskId, Vec<Record>)>,
    calls: Vec<(CallId, PublicKey)>,
    keys: Vec<SecretKey>,
    now: Time,
    out: Outbox,
}

impl Solo {
    pub fn new() -> Self {
        Self::numbered(OWN)
    }

    /// Another elder than [`OWN`], for a test that plays the network between several.
    pub fn numbered(own: usize) -> Self {
        let Council { cast, elders, .. } = Council::new(7, 0, 0);
        let keys = elders.iter().map(|elder| cast.secret(&elder.key).clone());
        let keys = keys.chain([key("stranger", 0)]).collect();
        let (log, sent, answers, events, appends, calls, now, out) = Default::default();
        let (section, voter) = (elders[0].section.clone(), None);
        let mut solo = Self {
            cast,
            section,
            notices: Notices::default(),
            voter,
            own,
            log,
            sent,
            answers,
            events,
            appends,
            calls,
            keys,
            now,
            out,
        };
        solo.start(false);
        solo
    }

    /// Starts the voter from its disk. Appends under way are lost.
    pub fn start(&mut self, restarted: bool) {
        (self.appends, self.calls) = Default::default();
        let log = self.log.clone();
        self.lend(|voter, cx| *voter = Some(Voter::new(cx, log, restarted.then(Default::default))));
    }

    /// The same from a disk that it knows to be a copy. Every other elder says that it holds no vote of its.
    pub fn start_as_copy(&mut self) {
        (self.appends, self.calls) = Default::default();
        let (log, own) = (self.log.clone(), self.own);
        let start = crate::elder::Start { is_copy: true, is_held: false };
        self.lend(|voter, cx| *voter = Some(Voter::new(cx, log, Some(start))));
        for elder in (0..7).filter(|elder| *elder != own) {
            self.answer(elder, self.section.tip(), Response::OwnVotes(Vec::new()));
        }
    }

    pub fn key(&self, elder: usize) -> &SecretKey {
        &self.keys[elder]
    }

    /// A valid draft, which differs for each `number`.
    pub fn draft(&mut self, number: u32) -> Draft {
        let joins = vec![self.cast.join(&self.section, 100 + number, None)];
        let change = Change::Batch(Batch { joins, ..Batch::default() });
        self.section.draft(&self.cast.network, change.into()).unwrap()
    }

    /// `elder`'s proposal, whether or not it is its turn.
    pub fn proposal(
        &self,
        elder: usize,
        round: u32,
        valid_round: Option<u32>,
        draft: &Draft,
    ) -> Proposal {
        let (network, key) = (&self.cast.network, self.key(elder));
        let proposal =
            Proposal { valid_round, ..Proposal::new(network, key, round, draft.clone()) };
        Proposal { signature: network.sign(key, &proposal.statement()), ..proposal }
    }

    /// The same vote by each of `elders`.
    pub fn votes(
        &self,
        elders: impl IntoIterator<Item = usize>,
        round: u32,
        kind: VoteKind,
        draft: Option<&Draft>,
    ) -> Vec<SignedVote> {
        let value = draft.map(|draft| draft.header.hash());
        let vote = Vote { slot: self.section.slot(), round, kind, value };
        elders.into_iter().map(|i| SignedVote::new(&self.cast.network, self.key(i), vote)).collect()
    }

    /// Delivers a message, and leaves the appends that follow from it under way.
    pub fn deliver(&mut self, from: usize, tip: Tip, message: Message) {
        let from = self.key(from).public();
        self.act(|voter, cx| voter.handle_message(cx, from, tip, message));
    }

    /// Delivers a message, and ends all appends.
    pub fn hear(&mut self, from: usize, message: Message) {
        self.deliver(from, self.section.tip(), message);
        while !self.appends.is_empty() {
            self.sync_one();
        }
    }

    /// Hears the proposal of the elder whose turn `round` is.
    pub fn hear_proposal(&mut self, round: u32, valid_round: Option<u32>, draft: &Draft) {
        let elder = round as usize % 7;
        self.hear(elder, Message::Proposal(self.proposal(elder, round, valid_round, draft)));
    }

    /// Hears [`Self::votes`] in one message.
    pub fn hear_votes(
        &mut self,
        elders: impl IntoIterator<Item = usize>,
        round: u32,
        kind: VoteKind,
        draft: Option<&Draft>,
    ) {
        self.hear(0, Message::Votes(self.votes(elders, round, kind, draft)));
    }

    /// Makes the oldest append durable.
    pub fn sync_one(&mut self) {
        let (id, records) = self.appends.remove(0);
        for record in records {
            let Record::Vote(logged) = record else { unreachable!("a voter writes nothing else") };
            self.log.push(logged);
        }
        assert!(self.voter.as_ref().unwrap().awaits_disk(id));
        self.act(|voter, cx| voter.handle_disk(cx, id, Ok(Done::Durable)));
    }

    pub fn wait(&mut self, millis: u64) {
        self.now = self.now + Duration::from_millis(millis);
        self.act(Voter::handle_timeout);
        while !self.appends.is_empty() {
            self.sync_one();
        }
    }

    /// Moves on, as if the others had decided `draft`.
    pub fn follow(&mut self, draft: Draft) {
        let entry = self.cast.certify(draft);
        self.section = self.section.advance(&self.cast.network, &entry).unwrap().remove(0);
        self.log.clear();
        self.act(Voter::handle_section);
    }

    pub fn ask(&mut self, from: usize, request: Request) {
        let from = self.key(from).public();
        let from = Origin { key: from, ip: None };
        self.act(|voter, cx| voter.handle_request(cx, RequestId(0), from, request));
    }

    /// Asks for a confirmation, and says whether it comes at once.
    pub fn confirms(&mut self) -> bool {
        self.answers.clear();
        self.ask(STRANGER, Request::Confirm { nonce: Hash([7; 32]) });
        self.answers.iter().any(|answer| matches!(answer, Response::Confirmed(_)))
    }

    /// `elder` answers the voter's latest call to it.
    pub fn answer(&mut self, elder: usize, tip: Tip, response: Response) {
        let key = self.key(elder).public();
        let (id, _) = *self.calls.iter().rfind(|(_, callee)| *callee == key).unwrap();
        assert!(self.voter.as_ref().unwrap().awaits(id));
        self.act(|voter, cx| voter.handle_reply(cx, id, Ok(Reply { tip, response })));
    }

    /// The value of the own vote that it has sent for this step, if it has sent one.
    pub fn voted(&self, round: u32, kind: VoteKind) -> Option<Option<Hash>> {
        let step = (self.key(self.own).public(), self.section.slot(), round, kind);
        let votes = self.sent.iter().flat_map(|message| match message {
            Message::Votes(votes) => &votes[..],
            _ => &[],
        });
        let own = votes.filter(|s| (s.voter, s.vote.slot, s.vote.round, s.vote.kind) == step);
        let mut values: BTreeSet<_> = own.map(|signed| signed.vote.value).collect();
        assert!(values.len() <= 1, "it voted both ways");
        values.pop_first()
    }

    pub fn has_decided(&self) -> bool {
        self.events.iter().any(|event| matches!(event, VoterEvent::Decided(_)))
    }

    /// The elders that it has given evidence against, once for each time.
    pub fn accused(&self) -> Vec<PublicKey> {
        let accused = self.events.iter().filter_map(|event| match event {
            VoterEvent::Equivocation(evidence) => Some(evidence),
            _ => None,
        });
        accused.inspect(|e| assert!(e.verify(&self.cast.network))).map(|e| e.voter()).collect()
    }

    pub fn act(&mut self, work: impl FnOnce(&mut Voter, &mut Context)) {
        self.lend(|voter, cx| work(voter.as_mut().unwrap(), cx));
    }

    /// Lends out the voter and a context, and gathers what comes of that.
    pub fn lend<T>(&mut self, work: impl FnOnce(&mut Option<Voter>, &mut Context) -> T) -> T {
        let Self { section, out, voter, .. } = self;
        let (network, key, book) = (&self.cast.network, &self.keys[self.own], &Book::default());
        let address = *section.member_with(&key.public()).unwrap().0;
        let result = work(
            voter,
            &mut Context {
                now: self.now,
                network,
                key,
                address,
                section,
                book,
                notices: &self.notices,
                out,
            },
        );
        self.events.extend(std::iter::from_fn(|| voter.as_mut()?.poll_event()));
        while let Some((id, DiskOp::Append(records))) = out.poll_disk() {
            self.appends.push((id, records));
        }
        while let Some(op) = out.poll_net() {
            match op {
                NetOp::Notify { note: Note { body: NoteBody::Consensus(message), .. }, .. } => {
                    self.sent.push(message);
                }
                NetOp::Call { id, to, .. } => self.calls.push((id, to.key)),
                NetOp::Reply { reply, .. } => self.answers.push(reply.response),
                NetOp::Notify { .. } | NetOp::Cancel(_) => {}
            }
        }
        result
    }
}
