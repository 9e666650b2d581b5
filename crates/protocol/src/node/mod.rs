//! A whole node, as a state machine.
//!
//! [`Node`] owns no rule of its own. It hands each event to the part that waits for it, and
//! afterwards lets the parts see what the others have made of it.
//!
//! | part | owns |
//! |---|---|
//! | `chain` | the verified section and its proof |
//! | `follower` | when to catch up |
//! | `archive` | the entries on disk |
//! | `directory` | how to reach the members |
//! | `applicant`, `member` | what the node asks of the elders |
//! | `farewell` | when an elder that has left may stop |
//! | `vigil` | whether to consent to a re-founding |
//! | `Routes` | leads into other sections |
//! | `Liveness` | who answers |
//! | [`Custody`] | the chunks |
//! | `Elder` | deciding entries, while the node has a seat |

mod applicant;
mod archive;
mod chain;
mod directory;
mod farewell;
mod follower;
mod member;
mod outside;
mod vigil;

use std::collections::VecDeque;
use std::time::Duration;

use applicant::Applicant;
use archive::Archive;
use chain::Chain;
use directory::Directory;
use farewell::Farewell;
use follower::Follower;
use member::Member;
pub use outside::{Boot, Event, Health, Standing};
pub use vigil::REFOUND_AFTER;
use vigil::Vigil;

use crate::consensus::Logged;
use crate::crypto::Nonces;
use crate::custody::{self, Custody};
use crate::disk::{DiskOp, DiskResult, Record};
use crate::elder::{Elder, Need, Senses};
use crate::history::{Draft, Entry, Mark, Petition, Section, Wish};
use crate::io::{CallId, CallResult, DiskId, NetOp, Origin, RequestId, earliest};
use crate::liveness::Liveness;
use crate::lookup::Routes;
use crate::wire::{Call, Note, Notice, Refusal, Reply, Request, Response};
use crate::{Address, Contact, PublicKey, Reach, Time};

/// How long a starting member waits for neighbours that do not answer. Safety does not rest on
/// this: an elder votes only once a quorum has told it where they are, and a client takes a
/// receipt or a denial only for a generation that it has confirmed.
const START_PATIENCE: Duration = Duration::from_secs(3);

/// What the node is about, apart from a seat, which can outlast its membership.
enum Phase {
    /// Hearing from its neighbours. `log` holds its votes for the slot after its stored head.
    Starting {
        log: Vec<Logged>,
        patience: Option<Time>,
    },
    Joining(Box<Applicant>),
    Member(Member),
    /// It has left, but its successors may still need the entry that ended its seat.
    Parting(Farewell),
    /// It has left, or is banned.
    Out,
}

impl Phase {
    /// For a node that wants to go, and is no member.
    fn after_leaving(now: Time, chain: &Chain) -> Self {
        Farewell::owed(now, &chain.section, &chain.key()).map_or(Self::Out, Self::Parting)
    }
}

/// A node. After any `handle_*`, drain every `poll_*`.
pub struct Node {
    chain: Chain,
    phase: Phase,
    elder: Option<Elder>,
    follower: Follower,
    archive: Archive,
    directory: Directory,
    routes: Routes,
    liveness: Liveness,
    custody: Custody,
    vigil: Vigil,
    leaving: bool,
    rng: fastrand::Rng,
    /// The standing and the number of rivals that the owner was last told of.
    told: (Standing, usize),
    events: VecDeque<Event>,
}

impl Node {
    /// Starts a node.
    pub fn new(now: Time, boot: Boot) -> Self {
        let Boot { network, identity, journal, chunks, limits, reach, seed } = boot;
        let mut nonces = Nonces::new(seed);
        let chain = Chain::new(network, identity, &journal, nonces.rng());
        let mut node = Self {
            phase: Phase::Starting { log: journal.votes, patience: Some(now + START_PATIENCE) },
            elder: None,
            follower: Follower::default(),
            archive: Archive::new(journal.gaps),
            directory: Directory::new(
                &chain.network,
                &chain.identity.key,
                chain.navigator.book(),
                reach,
            ),
            routes: Routes::new(journal.leads, nonces.rng()),
            liveness: Liveness::default(),
            custody: Custody::new(limits, chunks, Nonces::new(nonces.draw().0)),
            vigil: Vigil::new(),
            leaving: false,
            rng: nonces.rng(),
            told: (Standing::Starting, 0),
            events: VecDeque::new(),
            chain,
        };
        node.publish_contacts(now);
        node.liveness.handle_section(&mut node.chain.cx(now));
        node.routes.handle_section(&mut node.chain.cx(now), None);
        if !node.chain.section.knows(&node.chain.key()) {
            node.follower.hurry(now);
        } else if node.chain.section.generation > 0 {
            node.liveness.handle_restart(now);
        }
        node.settle(now);
        node
    }

    /// Sets another time than [`REFOUND_AFTER`].
    pub fn refound_after(&mut self, patience: Duration) {
        self.vigil.patience = patience;
    }

    /// Takes a request, which gets exactly one reply, now or later.
    pub fn handle_request(&mut self, now: Time, id: RequestId, from: Origin, call: Call) {
        self.notice_mark(now, from.key, call.known);
        if let Some(response) = self.serve(now, id, from, call.request) {
            self.chain.out.reply(id, response);
        }
        self.settle(now);
    }

    /// Gives the response, unless a part has taken it upon itself to reply.
    fn serve(
        &mut self,
        now: Time,
        id: RequestId,
        from: Origin,
        request: Request,
    ) -> Option<Response> {
        let Self { chain, routes, .. } = self;
        let leads = |to| Response::Leads(routes.leads(&chain.section, chain.navigator.book(), to));
        Some(match request {
            Request::Ping => Response::Pong {
                contacts: self.directory.digest(),
                filling: self.archive.is_filling(),
            },
            Request::Map { .. } if chain.section.generation == 0 && !chain.is_member() => {
                Response::Refused(Refusal::Starting)
            }
            Request::Map { address, since } if chain.section.prefix().covers(&address) => {
                Response::Map(chain.correction(since))
            }
            Request::Map { ref address, .. } => leads(address),
            Request::Leads(ref address) => {
                // Routes that took it for a live lead would never look for the real members.
                let forsaken = self.liveness.is_forsaken();
                let response =
                    if forsaken { Response::Refused(Refusal::Starting) } else { leads(address) };
                chain.appeal(now, routes, from.key);
                response
            }
            Request::Split(slot) => {
                let Some(last) = chain.step_in(slot).map(|step| step.header.hash()) else {
                    return Some(Response::Entries(vec![]));
                };
                self.archive.serve(&mut chain.cx(now), id, &from.key, last, 0);
                return None;
            }
            Request::Contacts(_) if !chain.section.knows(&from.key) => {
                Response::Refused(Refusal::Stranger)
            }
            Request::Contacts(theirs) => {
                let mut ours = directory::contacts_of(&chain.section, chain.navigator.book());
                ours.retain(|contact| !theirs.contains(contact));
                self.learn(now, theirs);
                Response::Contacts(ours)
            }
            Request::Entries { last, max_bytes } => {
                self.archive.serve(&mut chain.cx(now), id, &from.key, last, max_bytes);
                return None;
            }
            Request::Read { .. } | Request::Write { .. } | Request::Custody(_) => {
                self.custody.handle_request(&mut chain.cx(now), id, from, request);
                return None;
            }
            Request::Relays(_) => Response::Relays(None),
            Request::Consent => self.vigil.stance(&mut chain.cx(now)),
            Request::Refound(entry) => {
                self.take_entry(now, from.key, &entry, Vec::new());
                Response::Noted
            }
            Request::Join(_) | Request::Recall | Request::Confirm { .. } => {
                return self.serve_as_elder(now, id, from, request);
            }
        })
    }

    fn serve_as_elder(
        &mut self,
        now: Time,
        id: RequestId,
        from: Origin,
        request: Request,
    ) -> Option<Response> {
        let cx = &mut self.chain.cx(now);
        match (&mut self.elder, request) {
            (None, _) => Some(Response::Refused(match self.phase {
                Phase::Starting { .. } => Refusal::Starting,
                _ => Refusal::NotResponsible,
            })),
            (Some(elder), Request::Join(join)) => {
                let taken = elder.handle_join(cx, from, join.0, join.1);
                Some(taken.map_or_else(Response::Refused, |()| Response::Noted))
            }
            (Some(elder), request) => {
                elder.handle_request(cx, id, from.key, request);
                None
            }
        }
    }

    /// Takes a one-way message.
    pub fn handle_note(&mut self, now: Time, from: PublicKey, note: Note) {
        let (mark, own) = (note.mark, self.chain.section.mark());
        match note.notice {
            Notice::Ahead => {}
            Notice::Decided { entry, contacts } => self.take_entry(now, from, &entry, contacts),
            // The leaver may have the last copy of what is missing here. It will ask again.
            Notice::Petition(Petition { wish: Wish::Leave { .. }, .. })
                if self.archive.is_filling() => {}
            Notice::Moved(contact) => self.learn(now, vec![contact]),
            _ => {
                // An elder that has decided says no more, so one that is stuck must be told.
                if own.is_ahead_of(mark) && !matches!(note.notice, Notice::Merge) {
                    self.chain.cx(now).notify(from, Notice::Ahead);
                }
                if let Some(elder) = &mut self.elder {
                    elder.handle_note(&mut self.chain.cx(now), from, note, &mut self.liveness);
                }
            }
        }
        self.notice_mark(now, from, mark);
        self.settle(now);
    }

    /// Takes the end of a call.
    pub fn handle_reply(&mut self, now: Time, id: CallId, result: CallResult) {
        let Self { chain, .. } = self;
        if self.liveness.awaits(id) {
            let member = self.liveness.handle_reply(&mut chain.cx(now), id, result.is_ok());
            if let (Some(member), Ok(Reply { mark, response })) = (member, result) {
                if let (Response::Pong { contacts, .. }, true) = (response, mark == chain.out.mark)
                {
                    self.directory.compare(&mut chain.cx(now), member, contacts);
                }
                self.notice_mark(now, member, mark);
            }
        } else if self.custody.awaits(id) {
            self.custody.handle_reply(&mut chain.cx(now), id, result);
        } else if chain.navigator.awaits(id) {
            chain.navigator.handle_reply(now, &mut chain.out, id, result);
        } else if self.routes.awaits(id) {
            self.routes.handle_reply(&mut chain.cx(now), id, result);
        } else if self.archive.awaits(id) {
            self.archive.handle_reply(&mut chain.cx(now), result);
        } else if let Some(elder) = self.elder.as_mut().filter(|elder| elder.awaits(id)) {
            elder.handle_reply(&mut chain.cx(now), id, result);
        } else if let Some(from) = self.follower.end_ask(id) {
            if let Ok(Reply { response: Response::Entries(entries), .. }) = result
                && let [split] = &entries[..]
            {
                self.take_entry(now, from, split, Vec::new());
            }
        } else if self.vigil.awaits(id) {
            self.vigil.handle_reply(id, &result);
        } else if self.directory.awaits(id) {
            if let Ok(Reply { response: Response::Contacts(contacts), .. }) = result {
                self.learn(now, contacts);
            }
        } else if let Phase::Parting(farewell) = &mut self.phase
            && farewell.awaits(id)
        {
            farewell.handle_reply(id, &result);
        } else if let Phase::Joining(applicant) = &mut self.phase
            && let Some(elder) = applicant.asked(id)
        {
            let Ok(Reply { mark, response }) = result else { return };
            let refusal = applicant.handle_response(response);
            self.events.extend(refusal.map(Event::JoinRefused));
            self.notice_mark(now, elder, mark);
        }
        self.settle(now);
    }

    /// Takes the end of work on the disk.
    pub fn handle_disk(&mut self, now: Time, id: DiskId, result: DiskResult) {
        let cx = &mut self.chain.cx(now);
        if self.custody.awaits_disk(id) {
            self.custody.handle_disk(cx, id, result);
        } else if let Some(elder) = self.elder.as_mut().filter(|elder| elder.awaits_disk(id)) {
            elder.handle_disk(cx, id, result);
        } else if self.archive.awaits_disk(id) {
            self.archive.handle_disk(cx, id, result, &self.routes, &mut self.rng);
        }
        self.settle(now);
    }

    /// Does what is due. Calling it early is harmless.
    pub fn handle_timeout(&mut self, now: Time) {
        let Self { chain, .. } = self;
        if now.reached(self.liveness.poll_timeout()) {
            self.liveness.handle_timeout(&mut chain.cx(now));
        }
        if now.reached(self.custody.poll_timeout()) {
            self.custody.handle_timeout(&mut chain.cx(now));
        }
        if now.reached(chain.navigator.poll_timeout()) {
            chain.navigator.handle_timeout(now, &mut chain.out, self.liveness.lag(now));
        }
        if now.reached(self.routes.poll_timeout()) {
            self.routes.handle_timeout(&mut chain.cx(now), self.liveness.lag(now));
        }
        if now.reached(self.archive.poll_timeout()) {
            self.archive.handle_timeout(&mut chain.cx(now));
        }
        if now.reached(self.vigil.poll_timeout()) {
            self.vigil.handle_timeout(&mut chain.cx(now));
        }
        if now.reached(self.follower.poll_timeout()) {
            let target = chain.successor();
            let claimant = self.follower.start(now, target);
            let expects_news = claimant.is_some() || self.liveness.is_stranded();
            let at_least = if expects_news { chain.section.generation + 1 } else { 0 };
            chain.locate(now, &self.routes, target, at_least, claimant);
        }
        if let Some(elder) = &mut self.elder {
            elder.handle_timeout(&mut chain.cx(now), &mut self.liveness);
        }
        if now.reached(self.phase_timeout()) {
            self.speak(now);
        }
        self.settle(now);
    }

    fn phase_timeout(&self) -> Option<Time> {
        match &self.phase {
            Phase::Starting { patience, .. } => *patience,
            Phase::Joining(applicant) => Some(applicant.poll_timeout()),
            Phase::Member(member) => member.poll_timeout(),
            Phase::Parting(farewell) => Some(farewell.poll_timeout()),
            Phase::Out => None,
        }
    }

    /// Asks the elders for whatever the node wants of them.
    fn speak(&mut self, now: Time) {
        let cx = &mut self.chain.cx(now);
        match &mut self.phase {
            Phase::Starting { patience, .. } => *patience = None,
            Phase::Joining(applicant) => {
                if !applicant.was_noted() {
                    self.follower.poll(now);
                }
                applicant.ask(cx, self.directory.own());
            }
            Phase::Member(member) => {
                let vouch = member.vouch(cx, &mut self.rng);
                let mut notices = member.statements(cx);
                match vouch {
                    Some((_, notice)) if self.elder.is_some() => notices.push(notice),
                    Some((elder, notice)) => cx.notify(elder, notice),
                    None => {}
                }
                for notice in notices {
                    cx.notify_elders(&notice);
                    if let Some(elder) = &mut self.elder {
                        let note = Note { mark: cx.section.mark(), notice };
                        elder.handle_note(cx, cx.key.public(), note, &mut self.liveness);
                    }
                }
            }
            Phase::Parting(farewell) => farewell.ask(cx),
            Phase::Out => {}
        }
    }

    /// The node can now be dialled elsewhere.
    pub fn handle_reach(&mut self, now: Time, reach: Reach) {
        self.directory.move_to(&self.chain.network, &self.chain.identity.key, reach);
        self.publish_contacts(now);
    }

    /// Asks to leave. The node goes on serving and voting until its standing is [`Standing::Left`].
    pub fn leave(&mut self, now: Time) {
        self.leaving = true;
        self.custody.leave(&mut self.chain.cx(now));
        if matches!(self.phase, Phase::Joining(_)) && self.custody.may_leave() {
            self.phase = Phase::after_leaving(now, &self.chain);
        }
        self.settle(now);
    }

    /// The next work for the transport.
    pub fn poll_net(&mut self) -> Option<NetOp> {
        self.chain.out.poll_net()
    }

    /// The next work for the disk.
    pub fn poll_disk(&mut self) -> Option<(DiskId, DiskOp)> {
        self.chain.out.poll_disk()
    }

    /// The next news for the node's owner.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Time> {
        earliest([
            self.liveness.poll_timeout(),
            self.custody.poll_timeout(),
            self.chain.navigator.poll_timeout(),
            self.routes.poll_timeout(),
            self.archive.poll_timeout(),
            self.follower.poll_timeout(),
            self.vigil.poll_timeout(),
            self.elder.as_ref().and_then(|elder| elder.poll_timeout(&self.chain.section)),
            self.phase_timeout(),
        ])
    }

    /// The node's place in its section.
    pub fn standing(&self) -> Standing {
        let Chain { section, address, .. } = &self.chain;
        match self.phase {
            Phase::Starting { .. } => Standing::Starting,
            _ if self.elder.is_some() => Standing::Elder,
            Phase::Parting(_) => Standing::Elder,
            Phase::Joining(_) => Standing::Joining,
            Phase::Member(_) if section.is_adult(address) => Standing::Adult,
            Phase::Member(_) => Standing::Newcomer,
            Phase::Out if section.banned.contains(address) => Standing::Banned,
            Phase::Out => Standing::Left,
        }
    }

    /// The node's section; none until it has seen more than the genesis, unless it is the founder.
    pub fn section(&self) -> Option<&Section> {
        Some(&self.chain.section).filter(|section| section.generation > 0 || self.chain.is_member())
    }

    /// What the node stores and has moved.
    pub fn custody(&self) -> custody::Stats {
        self.custody.stats()
    }

    /// Whether it hears from those that it needs.
    pub fn health(&self) -> Health {
        let authority = &self.chain.section.authority;
        let silent = self.liveness.suspects().filter(|(_, key)| authority.has(key));
        let lacks_quorum = silent.count() > authority.tolerated();
        Health { is_stranded: self.liveness.is_stranded(), lacks_quorum }
    }

    /// While it is handing over before it leaves: the chunks that others have yet to take.
    pub fn owed(&self) -> Option<u64> {
        (self.leaving && !self.custody.may_leave()).then(|| self.custody.owed())
    }

    fn notice_mark(&mut self, now: Time, from: PublicKey, mark: Mark) {
        if mark.is_ahead_of(self.chain.section.mark()) {
            self.follower.behind(now, from);
            if !mark.prefix.covers(&self.chain.address) {
                self.follower.ask_for_split(&mut self.chain.cx(now), from);
            }
        }
    }

    fn learn(&mut self, now: Time, contacts: Vec<Contact>) {
        if self.chain.learn(contacts) {
            self.publish_contacts(now);
        }
    }

    fn publish_contacts(&mut self, now: Time) {
        let Chain { network, identity, navigator, .. } = &mut self.chain;
        self.directory.assert_own(network, &identity.key, navigator.book_mut());
        self.directory.publish(&mut self.chain.cx(now));
    }

    /// Takes an entry that this node's voter has decided, or that `from` has sent.
    fn take_entry(
        &mut self,
        now: Time,
        from: PublicKey,
        entry: &Entry,
        mut contacts: Vec<Contact>,
    ) {
        let (header, generation) = (entry.header(), self.chain.section.generation);
        if header.generation <= generation {
            self.chain.compare(entry);
            // An elder can decide a join that it never saw, and then lacks the contact.
            self.learn(now, contacts);
        } else if self.chain.apply(entry).is_err() {
            self.follower.behind(now, from);
        } else {
            if let Some(elder) = &self.elder {
                let admitted = chain::admitted(&self.chain.network, entry);
                contacts.truncate(admitted.len());
                let own = admitted.iter().filter_map(|address| elder.applicant(address)).cloned();
                let own: Vec<_> = own.filter(|contact| !contacts.contains(contact)).collect();
                contacts.extend(own);
                self.chain.announce(entry, &contacts);
            }
            self.follow_map(now, Some(entry), contacts);
        }
    }

    /// Stores what the map has accepted, and moves every part on if the section has changed.
    fn follow_map(&mut self, now: Time, entry: Option<&Entry>, contacts: Vec<Contact>) {
        let mut records = self.chain.take_steps();
        let before = self.chain.advance();
        if let Some(before) = &before {
            let head = self.chain.section.head();
            let entry = entry.filter(|e| e.header().hash() == head);
            let salvaged = entry.is_none().then(|| self.salvage_step(before)).flatten();
            records.extend(self.archive.extend(&self.chain.section, entry, salvaged));
            records.push(Record::Head(self.chain.section.clone()));
        }
        if !records.is_empty() {
            self.chain.out.disk(DiskOp::Append(records));
        }
        let Some(before) = before else { return };
        self.events.push_back(Event::Accepted(self.chain.section.clone()));
        self.follower.advanced();
        self.chain.learn(contacts);
        self.publish_contacts(now);
        let cx = &mut self.chain.cx(now);
        self.routes.handle_section(cx, Some(&before));
        self.liveness.handle_section(cx);
        self.vigil.handle_section(cx, &before);
        match &mut self.phase {
            Phase::Starting { log, .. } => log.clear(),
            _ => self.take_place(now, &before, Vec::new()),
        }
    }

    /// The step after `before`, if a proof has brought its header and this node was voting on it.
    /// Whoever decided it may have been the only one, and be gone, but a quorum has the draft.
    fn salvage_step(&self, before: &Section) -> Option<Entry> {
        let certified = self.chain.step_in(before.slot())?.clone();
        let is_decided = |draft: &&Draft| draft.header == certified.header;
        let draft = match &self.phase {
            Phase::Starting { log, .. } => log.iter().filter_map(Logged::draft).find(is_decided),
            _ => self.elder.as_ref()?.drafts().find(is_decided),
        };
        Some(Entry { change: draft?.change.clone(), certified })
    }

    /// Takes the place that the section gives this node. `log` has its votes in the next slot.
    fn take_place(&mut self, now: Time, before: &Section, log: Vec<Logged>) {
        let (is_member, is_seated) = (self.chain.is_member(), self.chain.is_seated());
        let Chain { section, address, identity, .. } = &self.chain;
        self.phase = match (std::mem::replace(&mut self.phase, Phase::Out), is_member) {
            (Phase::Member(member), true) => Phase::Member(member),
            (_, true) => Phase::Member(Member::default()),
            (_, false) if section.banned.contains(address) => Phase::Out,
            (Phase::Parting(farewell), false) if farewell.lingers(now) => Phase::Parting(farewell),
            // One that was removed before it had handed its chunks over must join again for that.
            (_, false) if self.leaving && self.custody.may_leave() => {
                Phase::after_leaving(now, &self.chain)
            }
            (Phase::Joining(mut applicant), false) => {
                applicant.handle_section(now, section.authority != before.authority);
                Phase::Joining(applicant)
            }
            (_, false) => Phase::Joining(Applicant::new(now, identity.invite.clone()).into()),
        };
        let cx = &mut self.chain.cx(now);
        let mut restarted = true;
        if let Phase::Member(member) = &mut self.phase {
            restarted = !member.saw_term_begin(cx);
            member.handle_section(cx);
        }
        match (self.elder.take(), is_seated) {
            (Some(mut elder), true) => {
                elder.handle_section(cx, before, &mut self.liveness);
                self.elder = Some(elder);
            }
            (Some(elder), false) => elder.retire(cx),
            (None, true) => self.elder = Some(Elder::new(cx, log, restarted)),
            (None, false) => {}
        }
        self.custody.handle_section(cx);
    }

    /// Lets each part see what the last event has changed in the others.
    fn settle(&mut self, now: Time) {
        loop {
            self.follow_map(now, None, Vec::new());
            if let Some((address, result)) = self.chain.navigator.poll_done() {
                self.located(now, address, result.is_ok());
                continue;
            }
            if let Some(address) = self.custody.poll_lookup() {
                self.chain.locate(now, &self.routes, address, 0, None);
                continue;
            }
            self.finish_starting(now);
            if self.liveness.take_changed() {
                let suspects = self.liveness.suspects().map(|(address, _)| address).collect();
                self.custody.set_unreachable(&mut self.chain.cx(now), suspects);
                self.elder.iter_mut().for_each(|elder| elder.handle_suspects(&self.liveness));
            }
            let Some(elder) = &mut self.elder else { break };
            let (mut cx, map) = self.chain.cx_and_map(now);
            let senses = Senses { liveness: &self.liveness, map, custody: &self.custody };
            match elder.poll(&mut cx, &senses) {
                Some(Need::Decided(entry)) => {
                    self.take_entry(now, self.chain.key(), &entry, Vec::new())
                }
                Some(Need::Behind(from, mark)) => self.notice_mark(now, from, mark),
                Some(Need::Locate(address, asker)) => {
                    self.chain.locate(now, &self.routes, address, 0, asker)
                }
                None => break,
            }
        }
        if matches!(&self.phase, Phase::Parting(f) if f.is_over(now, &self.chain.section)) {
            self.phase = Phase::Out;
        }
        if let Phase::Member(member) = &mut self.phase {
            member.set_wish(now, self.leaving, &self.custody);
        }
        let deaf = self.chain.section.sealed
            || self.chain.is_superseded()
            || self.liveness.has_woken_alone()
            || matches!(self.phase, Phase::Parting(_));
        if deaf && !matches!(self.phase, Phase::Starting { .. }) {
            self.follower.poll(now);
        } else if self.liveness.is_overdue() {
            self.follower.poll_sparingly(now);
        }
        self.tell_owner();
    }

    fn located(&mut self, now: Time, address: Address, found: bool) {
        self.follower.finish(now, address, found);
        // A correction may bring contacts without bringing a later generation.
        self.publish_contacts(now);
        let (mut cx, map) = self.chain.cx_and_map(now);
        let section = map.section(&address).filter(|_| found);
        self.custody.handle_located(&mut cx, address, section);
        // The absorber may know only nodes that left this side long ago, and never saw the seal.
        let absorbs = |other: &&Section| cx.section.prefix().sibling() == Some(other.prefix());
        if let Some(absorber) = section.filter(|other| cx.section.sealed && absorbs(other)) {
            absorber.authority.seats.iter().for_each(|seat| cx.notify(seat.key, Notice::Merge));
        }
        section.into_iter().for_each(|section| self.routes.handle_located(&cx, section));
        if let (Some(elder), Some(section)) = (&mut self.elder, section) {
            elder.handle_located(&mut cx, address, section);
        }
    }

    fn finish_starting(&mut self, now: Time) {
        let Phase::Starting { log, patience } = &mut self.phase else { return };
        if self.follower.is_caught_up(now) && (patience.is_none() || self.liveness.all_answer()) {
            let log = std::mem::take(log);
            self.take_place(now, &self.chain.section.clone(), log);
        }
    }

    fn tell_owner(&mut self) {
        let standing = self.standing();
        if std::mem::replace(&mut self.told.0, standing) != standing {
            self.events.push_back(Event::Standing(standing));
        }
        let rivals = || self.chain.navigator.map().rivals();
        if std::mem::replace(&mut self.told.1, rivals().count()) != self.told.1 {
            self.events.extend(rivals().cloned().map(Event::Rivals));
        }
    }
}
