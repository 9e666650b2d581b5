//! Confirming a generation, without clocks.
//!
//! A *round* sends one nonce straight to a section's elders, and succeeds when a quorum of one
//! generation's elders has signed a [`Confirmation`] of it. That generation was then current at
//! some moment after the nonce was made. The nonce covers a hash from each operation that waits.
//!
//! Elders sign for the generation that *they* are at, and a busy section may move on while the
//! client is still fetching the last state. So a round keeps every signature and every state that
//! it sees, in whichever order they come, until a quorum matches one state. Whenever it learns of a
//! new generation, it asks all elders and looks the section up at the same instant. The two answers
//! are then for the same generation, even if entries come faster than round trips.
//!
//! A client may be unable to reach a quorum of elders that can reach each other. So those who are
//! late are also asked through members that have brought a signature, or else through any adults.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::proof::Confirmed;
use crate::history::{Generation, SeatIndex, Section, Tip};
use crate::io::{CallId, CallResult, Outbox, Part};
use crate::lookup::Resolver;
use crate::wire::{Confirmation, Forwarded, Reply, Request, Response};
use crate::{Address, Hash, Network, PublicKey, Signature, Time};

/// After this the section is taken to have no quorum. Operations may ask again.
const MAX_TIME: Duration = Duration::from_secs(5);
/// An elder that was one entry behind has caught up by then. The pause doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// From this pause on, the elders may be gone for good, and the section is looked up again.
/// Or they may be out of reach, so they are asked through others too.
const LOOKUP_PAUSE: Duration = Duration::from_millis(400);
/// How many adults that have brought no signature are tried at a time. Each may cost a handshake.
const UNTRIED: usize = 3;

/// What a round borrows from the client.
pub(super) struct RoundContext<'a> {
    pub now: Time,
    pub network: &'a Network,
    pub out: &'a mut Outbox,
    pub resolver: &'a mut Resolver,
}

/// A generation, and the verified signatures on it.
#[derive(Debug)]
struct Signatures {
    section: Section,
    statement: Confirmation,
    signatures: BTreeMap<SeatIndex, Signature>,
}

impl Signatures {
    fn new(section: Section, nonce: Hash) -> Self {
        let statement = Confirmation { slot: section.slot(), nonce };
        Self { section, statement, signatures: BTreeMap::new() }
    }

    fn add(&mut self, network: &Network, key: &PublicKey, signature: Signature) -> bool {
        let index = self.section.authority.index_of(key);
        let index = index.filter(|_| network.verify(key, &self.statement, &signature));
        self.signatures.extend(index.map(|index| (index, signature)));
        index.is_some()
    }

    fn has_quorum(&self) -> bool {
        self.signatures.len() >= self.section.authority.quorum()
    }
}

/// Whose signature to ask for, and through which other member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ConfirmCall {
    elder: PublicKey,
    via: Option<PublicKey>,
}

/// One attempt to confirm the section of an address.
#[derive(Debug)]
pub(super) struct Round {
    address: Address,
    covers: Vec<Hash>,
    /// The latest generation that the round has seen in full.
    latest: Signatures,
    earlier: Vec<Signatures>,
    /// Answers from beyond the latest generation, which cannot be checked yet.
    ahead: BTreeMap<(PublicKey, Generation), (Tip, Option<Signature>)>,
    calls: BTreeMap<CallId, ConfirmCall>,
    /// Who has brought a signature: its own, or one that it was asked to fetch.
    bringers: BTreeSet<PublicKey>,
    /// How often it has asked through other members.
    forwarded: usize,
    pause: Duration,
    due: Time,
    deadline: Time,
}

impl Round {
    /// `section` must be the latest in the map: a retired quorum gets no say.
    pub fn new(now: Time, address: Address, section: Section, covers: Vec<Hash>) -> Self {
        Self {
            address,
            latest: Signatures::new(section, Confirmed::nonce(&covers)),
            covers,
            earlier: Vec::new(),
            ahead: BTreeMap::new(),
            calls: BTreeMap::new(),
            bringers: BTreeSet::new(),
            forwarded: 0,
            pause: FIRST_PAUSE,
            due: now + FIRST_PAUSE,
            deadline: now + MAX_TIME,
        }
    }

    /// The elders that have not signed the latest generation.
    pub fn elders(&self) -> Vec<ConfirmCall> {
        let Signatures { section, signatures, .. } = &self.latest;
        let open = section.authority.indexed().filter(|(index, _)| !signatures.contains_key(index));
        open.map(|(_, seat)| ConfirmCall { elder: seat.key, via: None }).collect()
    }

    pub fn ask(&mut self, rcx: &mut RoundContext, ask: ConfirmCall) -> CallId {
        let request = Forwarded::Confirm { nonce: self.latest.statement.nonce };
        let timeout = request.timeout();
        let (callee, request) = match ask.via {
            None => (ask.elder, request.into()),
            Some(via) => (via, Request::Forward { to: ask.elder, request }),
        };
        let (peer, known) = (rcx.resolver.book().peer(callee), self.latest.section.tip());
        let id = rcx.out.call(Part::Client, peer, known, request, timeout);
        self.calls.insert(id, ask);
        id
    }

    pub fn handle_reply(&mut self, rcx: &mut RoundContext, id: CallId, result: CallResult) {
        let ConfirmCall { elder, via } =
            self.calls.remove(&id).expect("a call belongs to its round");
        let Ok(Reply { tip, response }) = result else { return };
        let signature = match response {
            Response::Confirmed(signature) => Some(signature),
            _ => None,
        };
        if self.file(rcx.network, elder, tip, signature) {
            self.bringers.insert(via.unwrap_or(elder));
        }
        // Only if more than f elders are ahead is one of them sure to be honest. So liars alone
        // cause no lookup here.
        if self.elders_ahead().len() > self.latest.section.authority.tolerated() {
            self.look_up(rcx);
        }
    }

    /// When it is [`Self::due`]. Gives the elders to ask again.
    pub fn retry(&mut self, rcx: &mut RoundContext) -> Vec<ConfirmCall> {
        let is_late = self.pause >= LOOKUP_PAUSE;
        if is_late || !self.ahead.is_empty() {
            self.look_up(rcx);
        }
        self.pause *= 2;
        self.due = (rcx.now + self.pause).min(self.deadline);
        let mut asks = self.elders();
        if is_late {
            asks.extend(self.through_others());
        }
        asks.retain(|ask| !self.calls.values().any(|asked| asked == ask));
        asks
    }

    /// Asks for each missing signature through a member that has brought one. They take turns, so
    /// that a liar among them cannot swallow every attempt. While they are so few that all may be
    /// liars, it also tries plain adults, which the nonce draws anew for each round.
    fn through_others(&mut self) -> Vec<ConfirmCall> {
        let Signatures { section, statement, .. } = &self.latest;
        let mut untried = Vec::new();
        if self.bringers.len() <= section.authority.tolerated() {
            let drawn = section.closest(&Address(statement.nonce.0), section.adults().count());
            let plain = drawn.iter().map(|(_, key)| *key).filter(|key| !section.authority.has(key));
            untried.extend(plain.cycle().skip(self.forwarded * UNTRIED).take(UNTRIED));
        }
        self.forwarded += 1;
        let in_turn = |vias: Vec<PublicKey>| {
            let asks = self.elders().into_iter().zip(vias.into_iter().cycle().skip(self.forwarded));
            asks.filter(|(ask, via)| ask.elder != *via)
                .map(|(ask, via)| ConfirmCall { via: Some(via), ..ask })
        };
        untried.retain(|key| !self.bringers.contains(key));
        in_turn(self.bringers.iter().copied().collect()).chain(in_turn(untried)).collect()
    }

    /// Moves on to the map's section if that is later, and says whether it was.
    pub fn follow(&mut self, rcx: &mut RoundContext) -> bool {
        let known = rcx.resolver.map().section(&self.address);
        let Some(section) = known.filter(|s| s.generation > self.latest.section.generation) else {
            return false;
        };
        let next = Signatures::new(section.clone(), self.latest.statement.nonce);
        self.earlier.push(std::mem::replace(&mut self.latest, next));
        for ((elder, _), (tip, signature)) in std::mem::take(&mut self.ahead) {
            self.file(rcx.network, elder, tip, signature);
        }
        if !self.is_over(rcx.now) {
            self.look_up(rcx);
        }
        true
    }

    pub fn due(&self) -> Time {
        self.due
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.deadline
            || self.earlier.iter().chain([&self.latest]).any(Signatures::has_quorum)
    }

    /// The calls that have no result yet.
    pub fn calls(&self) -> impl Iterator<Item = CallId> {
        self.calls.keys().copied()
    }

    /// The confirmed generation, if there is one.
    pub fn finish(self) -> Option<Confirmed> {
        let tally = self.earlier.into_iter().chain([self.latest]).rfind(Signatures::has_quorum)?;
        Some(Confirmed {
            section: tally.section,
            covers: self.covers,
            signatures: tally.signatures,
        })
    }

    /// Keeps an elder's answer, and says whether it is a signature that is known to be good.
    fn file(
        &mut self,
        network: &Network,
        elder: PublicKey,
        tip: Tip,
        said: Option<Signature>,
    ) -> bool {
        if tip.is_ahead_of(self.latest.section.tip()) {
            self.ahead.insert((elder, tip.generation), (tip, said));
            return false;
        }
        let mut tallies = self.earlier.iter_mut().chain([&mut self.latest]);
        let tally = tallies.find(|t| t.section.tip() == tip).zip(said);
        tally.is_some_and(|(tally, signature)| tally.add(network, &elder, signature))
    }

    fn elders_ahead(&self) -> Vec<PublicKey> {
        let mut elders: Vec<_> = self.ahead.keys().map(|(elder, _)| *elder).collect();
        elders.dedup();
        elders
    }

    fn look_up(&self, rcx: &mut RoundContext) {
        let (ahead, known) = (self.elders_ahead(), self.latest.section.generation);
        let at_least = known.saturating_add((!ahead.is_empty()).into());
        let first = ahead.last().map(|elder| rcx.resolver.book().peer(*elder));
        rcx.resolver.refresh(rcx.now, rcx.out, self.address, at_least, Vec::from_iter(first));
    }
}
