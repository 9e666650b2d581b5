//! What an operation works with: its own calls and timer, and all that operations share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::allowances::Allowances;
use super::confirm::Rounds;
use super::credit::Credits;
use super::greetings::Greetings;
use super::outcome::{OpId, Stats};
use super::probes::Probes;
use super::proof::Confirmed;
use super::round::RoundContext;
use super::speeds::{CallCost, Speeds};
use super::stragglers::Stragglers;
use crate::crypto::Nonces;
use crate::history::{Member, Role, Section, Tip};
use crate::io::{CallId, CallResult, Outbox, Part, back_off};
use crate::lookup::{LookupError, Resolver, StableContacts};
use crate::map::Map;
use crate::wire::{Class, Refusal, Reply, Request, Response};
use crate::{Address, Hash, Network, Notices, Prefix, PublicKey, Time};

/// The usual least time between two refreshes of one section that no operation waits for. It
/// bounds what a busy section, or a node that lies about its generation, can cost.
const QUIET: Duration = Duration::from_secs(2);
/// Lets a whole chunk through at 0.4 Mbit/s. Nobody waits for it, thanks to the hedge.
const READ_TIMEOUT: Duration = Duration::from_secs(20);

/// What moves an operation on.
#[derive(Debug)]
pub(super) enum OpInput {
    Start,
    /// Its timer is due.
    Wake,
    Reply(CallId, CallResult),
    /// After [`Cx::refresh`].
    Refreshed(Result<(), LookupError>),
    /// After [`Cx::confirm`]. The section covers the address, but may have moved on.
    Confirmed(Option<Arc<Confirmed>>),
}

/// The parts of a client that serve all operations.
#[derive(Debug)]
pub(super) struct Shared {
    pub now: Time,
    /// See [`Client::set_lag`](super::Client::set_lag).
    pub lag: Duration,
    pub network: Network,
    pub notices: Notices,
    pub out: Outbox,
    pub resolver: Resolver,
    pub contacts: StableContacts,
    pub rounds: Rounds,
    pub speeds: Speeds,
    pub allowances: Allowances,
    pub probes: Probes,
    pub greetings: Greetings,
    pub stragglers: Stragglers,
    pub credits: Credits,
    pub nonces: Nonces,
    pub rng: fastrand::Rng,
    pub stats: Stats,
    /// For [`Client::poll_held`](super::Client::poll_held).
    pub held: VecDeque<Address>,
    /// The operation that made each call.
    pub callers: BTreeMap<CallId, OpId>,
    /// Who waits for a lookup.
    waiting: BTreeSet<(Address, OpId)>,
    inputs: VecDeque<(OpId, OpInput)>,
    nudged: BTreeMap<Prefix, Time>,
    /// Which write may appeal to each section's elders, and until when.
    appellants: BTreeMap<Prefix, (OpId, Time)>,
}

impl Shared {
    pub fn new(
        now: Time,
        network: Network,
        resolver: Resolver,
        mut nonces: Nonces,
        notices: Notices,
    ) -> Self {
        Self {
            now,
            lag: Duration::ZERO,
            network,
            notices,
            out: Outbox::default(),
            resolver,
            contacts: StableContacts::default(),
            rounds: Rounds::default(),
            speeds: Speeds::default(),
            allowances: Allowances::default(),
            probes: Probes::default(),
            greetings: Greetings::default(),
            stragglers: Stragglers::default(),
            credits: Credits::default(),
            rng: nonces.rng(),
            nonces,
            stats: Stats::default(),
            held: VecDeque::new(),
            callers: BTreeMap::new(),
            waiting: BTreeSet::new(),
            inputs: VecDeque::new(),
            nudged: BTreeMap::new(),
            appellants: BTreeMap::new(),
        }
    }

    /// Takes the result of a call that is no operation's own.
    pub fn handle_reply(&mut self, id: CallId, result: CallResult) {
        if self.resolver.awaits(id) {
            self.resolver.handle_reply(self.now, &mut self.out, id, result);
        } else if self.probes.awaits(id) {
            self.end_probe(id, result.is_ok());
        } else if !self.stragglers.finish(id) {
            let (rounds, mut rcx) = self.rounds();
            rounds.handle_reply(&mut rcx, id, result);
        }
    }

    pub fn handle_timeout(&mut self) {
        self.resolver.handle_timeout(self.now, &mut self.out, Duration::ZERO);
        let (rounds, mut rcx) = self.rounds();
        rounds.handle_timeout(&mut rcx);
    }

    /// The next result of a lookup or a round that an operation waits for.
    pub fn poll_input(&mut self) -> Option<(OpId, OpInput)> {
        while let Some((address, result)) = self.resolver.poll_done() {
            if result.is_err_and(LookupError::is_unreachable) {
                self.contacts.suspect_lost();
            }
            let all = (address, OpId(0))..=(address, OpId(u64::MAX));
            let waiting = self.waiting.extract_if(all, |_| true);
            self.inputs.extend(waiting.map(|(_, op)| (op, OpInput::Refreshed(result))));
            let (rounds, mut rcx) = self.rounds();
            rounds.handle_section(&mut rcx, &address);
        }
        let confirmed = || self.rounds.poll_done().map(|(op, done)| (op, OpInput::Confirmed(done)));
        self.inputs.pop_front().or_else(confirmed)
    }

    /// Forgets an operation, and cancels the calls that it has left.
    pub fn abandon(&mut self, id: OpId, op: OpState) {
        self.waiting.remove(&(op.address, id));
        self.appellants.retain(|_, (appellant, _)| *appellant != id);
        for (call, sent) in op.calls {
            self.end_call(call, sent);
            self.out.cancel(call);
        }
    }

    /// An operation no longer waits for this call.
    fn end_call(&mut self, id: CallId, sent: Sent) -> Sent {
        self.callers.remove(&id);
        Sent { load: self.speeds.end(self.now, sent.to, sent.load), ..sent }
    }

    fn rounds(&mut self) -> (&mut Rounds, RoundContext<'_>) {
        let Self { now, network, out, resolver, rounds, .. } = self;
        (rounds, RoundContext { now: *now, network, out, resolver })
    }
}

/// A call that has no result yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sent {
    pub to: PublicKey,
    pub at: Time,
    pub load: CallCost,
}

/// What every kind of operation keeps.
#[derive(Debug)]
pub(super) struct OpState {
    pub address: Address,
    pub began: Time,
    pub calls: BTreeMap<CallId, Sent>,
    /// When it next wants [`OpInput::Wake`].
    pub due: Option<Time>,
    /// A node that has claimed to know a later generation than the map.
    pub ahead: Option<(PublicKey, Tip)>,
}

/// What an operation is lent for the length of one input.
pub(super) struct Cx<'a> {
    pub id: OpId,
    pub op: &'a mut OpState,
    pub shared: &'a mut Shared,
}

impl Cx<'_> {
    pub fn map(&self) -> &Map {
        self.shared.resolver.map()
    }

    /// The holders of the operation's chunk, and then the spares.
    pub fn copies(&self, section: &Section) -> Vec<PublicKey> {
        let copies = section.closest(&self.op.address, self.shared.network.params().copies());
        copies.into_iter().map(|(_, key)| key).collect()
    }

    /// Those who keep the chunk only because they are abroad. They may be far down its order.
    pub fn far_keepers(&self, section: &Section) -> Vec<PublicKey> {
        if !section.has_home_region() {
            return Vec::new();
        }
        let params = self.shared.network.params();
        let keepers =
            section.keepers(&self.op.address, params, &section.abroad(&self.shared.notices));
        keepers.into_iter().skip(params.copies()).map(|(_, key)| key).collect()
    }

    /// How many holders and spares the chunk has, and all members: those first, and then the others as
    /// they would stand in its order. A newcomer may have a copy, as one that returns has its disk.
    pub fn members_in_order<'a>(&self, section: &'a Section) -> (usize, Vec<&'a Member>) {
        let (chunk, mut members) = (&self.op.address, Vec::from_iter(&section.members));
        members.sort_by_cached_key(|(at, m)| m.radius.order(at, chunk));
        let (mut keepers, mut others) = (Vec::new(), Vec::new());
        for (_, member) in members {
            let has_place = keepers.len() < self.shared.network.params().copies();
            let list =
                if has_place && member.role == Role::Adult { &mut keepers } else { &mut others };
            list.push(member);
        }
        (keepers.len(), [keepers, others].concat())
    }

    /// The time since the operation was asked for.
    pub fn age(&self) -> Duration {
        self.shared.now - self.op.began
    }

    pub fn wake_after(&mut self, pause: Duration) {
        self.op.due = Some(self.shared.now + pause);
    }

    /// The pause before retry number `tries`. It is spread, so that clients do not retry in step.
    pub fn backoff(&mut self, tries: u32) -> Duration {
        const FIRST: Duration = Duration::from_millis(50);
        // About as often as a section can be expected to change for the better.
        const LONGEST: Duration = Duration::from_secs(2);
        back_off((FIRST, LONGEST), tries).mul_f32(0.75 + self.shared.rng.f32() / 2.0)
    }

    /// Calls a member of the operation's section.
    pub fn call(&mut self, to: PublicKey, request: Request, timeout: Duration) -> CallId {
        self.send(to, request, 0, timeout)
    }

    /// Asks one for the operation's chunk or a range of it, of about `len` bytes.
    pub fn read(
        &mut self,
        from: PublicKey,
        class: Option<Class>,
        range: Option<Range<u32>>,
        len: u32,
    ) -> CallId {
        if class == Some(Class::Bulk) {
            self.shared.allowances.probe(self.shared.now, from);
        }
        self.send(from, Request::read_as(class, self.op.address, range), len, READ_TIMEOUT)
    }

    /// Like [`Self::receive`] for such a call, which is part of a `read` of that class and length. It notes what the
    /// reply says of the node's allowance, and gives the rest, or none if no reply has come.
    pub fn receive_read(
        &mut self,
        id: CallId,
        result: CallResult,
        read: (Option<Class>, u32),
    ) -> (Sent, Option<Response>) {
        let sent = self.receive(id, &result);
        let Ok(Reply { response, .. }) = result else { return (sent, None) };
        let (response, left) = response.split_left();
        let (now, allowances) = (self.shared.now, &mut self.shared.allowances);
        // The transport's own "busy" says nothing of the allowance.
        if read.0.is_some() && (left.is_some() || response != Response::Refused(Refusal::Busy)) {
            allowances.hear(now, sent.to, left);
        }
        if let Response::Refused(Refusal::Allowance { seconds }) = response {
            allowances.refused(now, sent.to, read, Duration::from_secs(seconds.max(1).into()));
        }
        (sent, Some(response))
    }

    fn send(&mut self, to: PublicKey, request: Request, len: u32, timeout: Duration) -> CallId {
        let known = self.map().tip(&self.op.address);
        let peer = self.shared.resolver.book().peer(to);
        let id = self.shared.out.call(Part::Client, peer, known, request, timeout);
        let load = self.shared.speeds.begin(self.shared.now, to, id, len);
        self.op.calls.insert(id, Sent { to, at: self.shared.now, load });
        self.shared.callers.insert(id, self.id);
        id
    }

    /// Whether all that `key` sends goes through a relay. That is slow, stalls, and costs the relay's owner.
    pub fn is_relayed(&self, key: &PublicKey) -> bool {
        self.shared.resolver.book().get(key).is_some_and(|contact| contact.peer.reach.is_relayed())
    }

    /// Ends a call whose result is no longer wanted.
    pub fn cancel(&mut self, id: CallId) -> Sent {
        self.shared.out.cancel(id);
        self.end_call(id)
    }

    fn end_call(&mut self, id: CallId) -> Sent {
        let sent = self.op.calls.remove(&id).expect("a call belongs to its operation");
        self.shared.end_call(id, sent)
    }

    /// Ends a call. If the reply shows that the map is behind, the map is refreshed in the background.
    pub fn receive(&mut self, id: CallId, result: &CallResult) -> Sent {
        let sent = self.end_call(id);
        if result.is_ok() {
            self.shared.speeds.answered(self.shared.now, sent.to);
        }
        let known = self.map().tip(&self.op.address);
        if let Some(reply) = result.as_ref().ok().filter(|reply| reply.tip.is_ahead_of(known)) {
            self.op.ahead = Some((sent.to, reply.tip));
            self.nudge();
        }
        sent
    }

    /// Lets the calls that are left run on after the operation has ended.
    pub fn release_calls(&mut self, bytes_each: usize) {
        let shared = &mut *self.shared;
        for (id, sent) in std::mem::take(&mut self.op.calls) {
            shared.end_call(id, sent);
            shared.stragglers.adopt(&mut shared.out, id, bytes_each);
        }
    }

    /// Looks the section up, and then gives [`OpInput::Refreshed`].
    pub fn refresh(&mut self) {
        self.shared.waiting.insert((self.op.address, self.id));
        self.look_up();
    }

    /// Looks the section up in the background, unless that has just been done.
    pub fn nudge(&mut self) {
        self.nudge_every(QUIET);
    }

    /// The same, unless it has been done within `quiet`.
    pub fn nudge_every(&mut self, quiet: Duration) {
        let (now, prefix) = (self.shared.now, self.map().anchor(&self.op.address).0);
        if self.shared.nudged.get(&prefix).is_none_or(|last| *last + quiet <= now) {
            self.shared.nudged.insert(prefix, now);
            self.look_up();
        }
    }

    /// Whether this write may appeal to the elders of `section`. If so, no other may for the time of
    /// the `lease`: one appeal gets rid of a holder for all, and many would add to an overload.
    pub fn may_appeal(&mut self, section: Prefix, lease: Duration) -> bool {
        let (now, appellants) = (self.shared.now, &mut self.shared.appellants);
        appellants.retain(|_, (appellant, until)| *until > now && *appellant != self.id);
        appellants.entry(section).or_insert((self.id, now + lease)).0 == self.id
    }

    /// Has the section confirmed in a round that covers `digest`, and then gives [`OpInput::Confirmed`].
    pub fn confirm(&mut self, digest: Hash) {
        let (rounds, mut rcx) = self.shared.rounds();
        rounds.request(&mut rcx, self.id, self.op.address, digest);
    }

    /// Starts a lookup. If a node has claimed a later tip, the lookup asks only for some generation
    /// later than the map's. So a made-up tip costs a few questions, and cannot make it wait for a
    /// generation that does not exist.
    fn look_up(&mut self) {
        let Shared { now, out, resolver, .. } = &mut *self.shared;
        let (address, known) = (self.op.address, resolver.map().tip(&self.op.address));
        let ahead = self.op.ahead.filter(|(_, tip)| tip.is_ahead_of(known));
        let at_least = known.generation.saturating_add(ahead.is_some().into());
        let first = ahead.map(|(key, _)| resolver.book().peer(key));
        resolver.refresh(*now, out, address, at_least, first.into_iter().collect());
    }
}
