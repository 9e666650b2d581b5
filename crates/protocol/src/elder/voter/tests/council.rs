//! A section's elders in memory, each a voter with just enough of a node around it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::consensus::{Logged, Message};
use crate::contact::Book;
use crate::disk::{DiskOp, Done, Record};
use crate::elder::voter::{Voter, VoterEvent};
use crate::history::{Batch, Change, Entry, Generation, Section, SignedVote, Slot, Vote, VoteKind};
use crate::io::{CallError, CallId, CallResult, Context, DiskId, NetOp, Origin, Outbox, RequestId};
use crate::testing::Cast;
use crate::wire::{Note, NoteBody, Request, Response};
use crate::{Hash, Notices, Params, PublicKey, Time};

/// What survives a crash.
#[derive(Clone)]
pub struct Disk {
    pub head: Section,
    pub votes: Vec<Logged>,
}

/// One running copy of an elder. A liar is two copies with one key, on different sides.
pub struct Elder {
    pub key: PublicKey,
    pub side: bool,
    pub lies: bool,
    pub section: Section,
    /// The newest that it has heard of.
    pub notices: Notices,
    pub disk: Disk,
    pub voter: Option<Voter>,
    /// It has work until its section reaches this generation.
    pub goal: Generation,
    pub caught: BTreeSet<PublicKey>,
    /// Its answers to the test's own requests.
    pub answers: Vec<Response>,
    out: Outbox,
    disk_idle_at: Time,
    life: u32,
}

enum Event {
    Note(usize, Note),
    Call(RequestId, PublicKey),
    Reply(CallId, CallResult),
    Written(DiskId, Vec<Record>),
}

/// Says whether a note from one elder to another is lost.
type Filter = Box<dyn Fn(&Elder, &Elder, &NoteBody) -> bool>;

pub struct Council {
    pub cast: Cast,
    pub elders: Vec<Elder>,
    pub now: Time,
    pub rng: fastrand::Rng,
    pub loss_percent: u8,
    pub cut: Filter,
    /// Every entry that anyone has decided, by parent and hash.
    pub entries: BTreeMap<Hash, BTreeMap<Hash, Entry>>,
    pub messages_sent: usize,
    /// The voters' errors, if the test expects any.
    pub errors: Option<Vec<String>>,
    /// What honest elders have been seen to vote.
    pub votes: BTreeMap<(PublicKey, Slot, u32, VoteKind), Option<Hash>>,
    events: BTreeMap<(Time, u64), (usize, u32, Event)>,
    callers: BTreeMap<RequestId, (usize, CallId)>,
    issued: u64,
}

impl Council {
    /// Elders are numbered in the order in which they propose the first entry. The first `liars`
    /// have a twin each, at the end.
    pub fn new(seats: u8, liars: usize, seed: u64) -> Self {
        let usual = Params { elders: seats, ..Params::default() };
        let mut cast = Cast::new(if seats > 19 {
            Params { split_at: 64, merge_at: 48, ..usual }
        } else {
            usual
        });
        let (_, grown) = cast.grow(&Section::genesis(&cast.network), 1..seats.into());
        let handover = cast.succession(&grown);
        let section = handover.map_or(grown.clone(), |h| cast.decide(&grown, h).1.remove(0));
        let mut keys: Vec<_> = section.authority.seats.iter().map(|seat| seat.key).collect();
        keys.rotate_left(section.generation as usize % usize::from(seats));
        let elder = |key, side, lies| Elder {
            key,
            side,
            lies,
            section: section.clone(),
            notices: Notices::default(),
            disk: Disk { head: section.clone(), votes: Vec::new() },
            voter: None,
            goal: 0,
            caught: BTreeSet::new(),
            answers: Vec::new(),
            out: Outbox::default(),
            disk_idle_at: Time::default(),
            life: 0,
        };
        let firsts =
            (0..).zip(&keys).map(|(i, key)| elder(*key, i >= liars && i % 2 == 1, i < liars));
        let twins = keys[..liars].iter().map(|key| elder(*key, true, true));
        let mut council = Self {
            elders: firsts.chain(twins).collect(),
            cast,
            now: Time::default(),
            rng: fastrand::Rng::with_seed(seed),
            loss_percent: 0,
            cut: Box::new(|_, _, _| false),
            entries: BTreeMap::new(),
            messages_sent: 0,
            errors: None,
            votes: BTreeMap::new(),
            events: BTreeMap::new(),
            callers: BTreeMap::new(),
            issued: 0,
        };
        (0..council.elders.len()).for_each(|i| council.start(i, false));
        council
    }

    /// Cuts an elder's power. Appends under way are lost.
    pub fn crash(&mut self, i: usize) {
        self.elders[i].voter = None;
        self.elders[i].life += 1;
    }

    /// Starts an elder from its disk.
    pub fn start(&mut self, i: usize, restarted: bool) {
        self.crash(i);
        let elder = &mut self.elders[i];
        elder.section = elder.disk.head.clone();
        elder.out.tip = elder.section.tip();
        let log = elder.disk.votes.clone();
        self.lend(i, |voter, cx| {
            *voter = Some(Voter::new(cx, log, restarted.then(Default::default)))
        });
        self.settle(i);
    }

    /// Gives elders work for `count` more entries, and gives the generation of the last.
    pub fn give_work(&mut self, elders: impl IntoIterator<Item = usize>, count: u64) -> Generation {
        let latest = self.elders.iter().map(|elder| elder.section.generation).max().unwrap();
        for i in elders {
            self.elders[i].goal = latest + count;
            self.settle(i);
        }
        latest + count
    }

    /// Whether every honest elder that runs has reached `generation`.
    pub fn reached(&self, generation: Generation) -> bool {
        let mut up = self.elders.iter().filter(|elder| !elder.lies && elder.voter.is_some());
        up.all(|elder| elder.section.generation >= generation)
    }

    pub fn has_forked(&self) -> bool {
        self.entries.values().any(|children| children.len() > 1)
    }

    /// Elder `i`'s vote in its current slot.
    pub fn vote(&self, i: usize, round: u32, kind: VoteKind, value: Option<Hash>) -> SignedVote {
        let vote = Vote { slot: self.elders[i].section.slot(), round, kind, value };
        SignedVote::new(&self.cast.network, self.cast.secret(&self.elders[i].key), vote)
    }

    /// Delivers a message at once.
    pub fn inject(&mut self, from: usize, to: usize, message: Message) {
        let note = Note { tip: self.elders[from].out.tip, body: NoteBody::Consensus(message) };
        self.deliver(to, Event::Note(from, note));
    }

    /// Asks an elder to confirm its generation.
    pub fn ask_to_confirm(&mut self, i: usize, nonce: Hash) {
        let from = self.elders[i].key;
        self.act(i, |voter, cx| {
            voter.handle_request(
                cx,
                RequestId(0),
                Origin { key: from, ip: None },
                Request::Confirm { nonce },
            )
        });
    }

    pub fn run(&mut self, millis: u64) {
        self.run_until(millis, |_| false);
    }

    /// Says whether `done` came true in time.
    pub fn run_until(&mut self, millis: u64, done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + Duration::from_millis(millis);
        while !done(self) {
            let timers = (0..).zip(&self.elders).filter_map(|(i, elder)| {
                Some((elder.voter.as_ref()?.poll_timeout()?.max(self.now), Some(i)))
            });
            let event = self.events.keys().next().map(|(at, _)| (*at, None));
            let Some((at, timer)) = timers.chain(event).min().filter(|(at, _)| *at <= end) else {
                self.now = end;
                return false;
            };
            self.now = at;
            if let Some(i) = timer {
                self.act(i, Voter::handle_timeout);
                assert!(self.elders[i].voter.as_ref().unwrap().poll_timeout() > Some(at));
            } else if let Some((_, (i, life, event))) = self.events.pop_first()
                && self.elders[i].life == life
            {
                self.deliver(i, event);
            }
        }
        true
    }

    fn lend(&mut self, i: usize, work: impl FnOnce(&mut Option<Voter>, &mut Context)) {
        let Elder { key, section, notices, out, voter, .. } = &mut self.elders[i];
        let (network, key, book) = (&self.cast.network, self.cast.secret(key), &Book::default());
        let address = *section.member_with(&key.public()).unwrap().0;
        work(
            voter,
            &mut Context { now: self.now, network, key, address, section, book, notices, out },
        );
    }

    fn with_voter(&mut self, i: usize, work: impl FnOnce(&mut Voter, &mut Context)) {
        self.lend(i, |voter, cx| voter.as_mut().map_or((), |voter| work(voter, cx)));
    }

    pub fn act(&mut self, i: usize, work: impl FnOnce(&mut Voter, &mut Context)) {
        self.with_voter(i, work);
        self.settle(i);
    }

    fn deliver(&mut self, i: usize, event: Event) {
        if self.elders[i].voter.is_none() {
            return;
        }
        match event {
            Event::Note(from, Note { tip, body: NoteBody::Consensus(message) }) => {
                self.catch_up(from, i);
                let from = self.elders[from].key;
                self.act(i, |voter, cx| voter.handle_message(cx, from, tip, message));
            }
            Event::Note(from, Note { body: NoteBody::Decided { entry, .. }, .. }) => {
                self.accept(i, &entry);
                self.settle(i);
                self.catch_up(i, from);
            }
            Event::Note(..) => unreachable!("voters send nothing else"),
            Event::Call(id, from) => {
                let from = Origin { key: from, ip: None };
                self.act(i, |v, cx| v.handle_request(cx, id, from, Request::OwnVotes))
            }
            Event::Reply(id, result) => self.act(i, |voter, cx| voter.handle_reply(cx, id, result)),
            Event::Written(id, records) => {
                let disk = &mut self.elders[i].disk;
                for record in records {
                    match record {
                        Record::Vote(logged) => disk.votes.push(logged),
                        Record::Head(head) => *disk = Disk { head, votes: Vec::new() },
                        _ => unreachable!("nothing else is written"),
                    }
                }
                if self.elders[i].voter.as_ref().is_some_and(|voter| voter.awaits_disk(id)) {
                    self.act(i, |voter, cx| voter.handle_disk(cx, id, Ok(Done::Durable)));
                }
            }
        }
    }

    /// If `ahead` is, it sends `behind` the next entry.
    fn catch_up(&mut self, behind: usize, ahead: usize) {
        let [old, new] = [behind, ahead].map(|i| &self.elders[i].section);
        if old.generation < new.generation {
            let entry = self.entries[&old.head()].values().next().unwrap().clone();
            self.send(ahead, behind, NoteBody::Decided { entry, contacts: Vec::new() });
        }
    }

    fn accept(&mut self, i: usize, entry: &Entry) {
        let elder = &mut self.elders[i];
        if entry.header().parent == elder.section.head() {
            elder.section = elder.section.advance(&self.cast.network, entry).unwrap().remove(0);
            elder.out.tip = elder.section.tip();
            elder.out.disk(DiskOp::Append(vec![Record::Head(elder.section.clone())]));
            self.with_voter(i, Voter::handle_section);
        }
    }

    /// Does for the voter what a node does after each event.
    fn settle(&mut self, i: usize) {
        loop {
            let elder = &self.elders[i];
            let has_work = elder.section.generation < elder.goal;
            if has_work {
                self.with_voter(i, Voter::wake);
            }
            let Some(voter) = &mut self.elders[i].voter else { return };
            if let Some(event) = voter.poll_event() {
                self.handle_event(i, event);
            } else if voter.wants_change() {
                let change = has_work.then(|| self.work(i));
                self.with_voter(i, |voter, cx| voter.offer(cx, change));
            } else {
                return self.drain(i);
            }
        }
    }

    /// A join that no other elder proposes.
    pub fn work(&mut self, i: usize) -> Change {
        let section = &self.elders[i].section;
        let join = self.cast.join(section, section.generation as u32 * 100 + i as u32, None);
        Change::Batch(Batch { joins: vec![join], ..Batch::default() })
    }

    fn handle_event(&mut self, i: usize, event: VoterEvent) {
        match event {
            VoterEvent::Decided(entry) => {
                let siblings = self.entries.entry(entry.header().parent).or_default();
                siblings.insert(entry.header().hash(), entry.clone());
                self.accept(i, &entry);
                for to in (0..self.elders.len()).filter(|to| *to != i) {
                    self.send(
                        i,
                        to,
                        NoteBody::Decided { entry: entry.clone(), contacts: Vec::new() },
                    );
                }
            }
            VoterEvent::Equivocation(evidence) => {
                assert!(evidence.verify(&self.cast.network));
                self.elders[i].caught.insert(evidence.voter());
            }
            VoterEvent::Failed(error) => match &mut self.errors {
                Some(errors) => errors.push(error),
                None => panic!("{error}"),
            },
            VoterEvent::Behind(key, _) => self.catch_up(i, self.find(i, key)),
        }
    }

    fn drain(&mut self, i: usize) {
        while let Some((id, DiskOp::Append(records))) = self.elders[i].out.poll_disk() {
            let at = self.now.max(self.elders[i].disk_idle_at) + self.millis(1..20);
            self.elders[i].disk_idle_at = at;
            self.schedule(at, i, Event::Written(id, records));
        }
        while let Some(op) = self.elders[i].out.poll_net() {
            match op {
                NetOp::Notify { to, note } => {
                    self.messages_sent += 1;
                    self.watch(i, &note.body);
                    self.send(i, self.find(i, to.key), note.body);
                }
                NetOp::Call { id, to, timeout, .. } => {
                    self.schedule(
                        self.now + timeout,
                        i,
                        Event::Reply(id, Err(CallError::TimedOut)),
                    );
                    let request = RequestId(self.issued);
                    self.callers.insert(request, (i, id));
                    self.travel(self.find(i, to.key), Event::Call(request, self.elders[i].key));
                }
                NetOp::Reply { id, reply } => match self.callers.remove(&id) {
                    Some((caller, call)) => self.travel(caller, Event::Reply(call, Ok(reply))),
                    None => self.elders[i].answers.push(reply.response),
                },
                NetOp::Cancel(_) => {}
            }
        }
    }

    /// The rule that every test checks: an honest elder never contradicts itself.
    fn watch(&mut self, i: usize, body: &NoteBody) {
        let NoteBody::Consensus(Message::Votes(votes)) = body else { return };
        let Elder { key, lies, .. } = self.elders[i];
        for SignedVote { vote, .. } in votes.iter().filter(|vote| vote.voter == key && !lies) {
            let before = self.votes.insert((key, vote.slot, vote.round, vote.kind), vote.value);
            assert!(before.is_none_or(|value| value == vote.value), "elder {i} voted both ways");
        }
    }

    /// The copy of `key` that elder `from` talks to.
    fn find(&self, from: usize, key: PublicKey) -> usize {
        let side = self.elders[from].side;
        self.elders.iter().position(|e| e.key == key && (!e.lies || e.side == side)).unwrap()
    }

    fn send(&mut self, from: usize, to: usize, body: NoteBody) {
        let (sender, receiver) = (&self.elders[from], &self.elders[to]);
        let other_face = (sender.lies || receiver.lies) && sender.side != receiver.side;
        if !other_face && !(self.cut)(sender, receiver, &body) {
            self.travel(to, Event::Note(from, Note { tip: sender.out.tip, body }));
        }
    }

    fn travel(&mut self, to: usize, event: Event) {
        if self.rng.u8(..100) >= self.loss_percent {
            let at = self.now + self.millis(20..40);
            self.schedule(at, to, event);
        }
    }

    fn schedule(&mut self, at: Time, to: usize, event: Event) {
        self.issued += 1;
        self.events.insert((at, self.issued), (to, self.elders[to].life, event));
    }

    fn millis(&mut self, range: std::ops::Range<u64>) -> Duration {
        Duration::from_millis(self.rng.u64(range))
    }
}
