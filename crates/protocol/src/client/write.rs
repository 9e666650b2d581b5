//! Saving one chunk.
//!
//! The chunk goes to its five holders, and each signs a receipt once it has the chunk on disk.
//! With four receipts in hand the write has the generation confirmed, in a round whose nonce covers
//! them. It is **saved when four of those receipts come from holders of the confirmed generation**.
//! If the holders have changed, it sends to the new ones only, and confirms again. It never waits
//! for the fifth.
//!
//! - **No bytes go out until four holders have room**, or have the chunk. So a write that is refused
//!   leaves nothing behind. Holders with plenty of room are seldom asked: see [`super::credit`].
//! - **No write begins in a section that has last been found without a quorum**, until it confirms
//!   again. Holders keep the chunk of a write that fails, as they cannot tell it from a saved one.
//! - **A write that has taken [`STALE`] asks the holders once more** after the confirmation, without
//!   the bytes, as their copies may have been destroyed while it waited.
//! - **Holders that are out of reach, refuse, or have no share left for this publisher are tried through a
//!   forwarder**, if the write cannot do without them. [`reach`] finds them out within seconds.
//! - **If they go on refusing, the write appeals** to every elder. Each passes it on, and reports a
//!   holder that keeps refusing it. So the write gets its receipt, or other holders.
//!
//! Every input ends in the same question, "what is still missing in the section as now known?", so
//! no change of section can be overlooked. A timer retries those who failed, with growing pauses.

mod reach;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::cx::{Cx, OpInput, Sent};
use super::holder::{Holder, HolderStage, Way};
use super::outcome::WriteError;
use super::proof::{Confirmed, WriteProof};
use crate::chunk::{BadChunk, Chunk, footprint};
use crate::history::Section;
use crate::io::{CallId, CallResult};
use crate::lookup::LookupError;
use crate::map::Map;
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::{Forwarded, Receipt, Refusal, Request, Response};
use crate::{Address, Hash, PublicKey, Signature, Time};

/// Outlasts the removal of dead holders, a handover or a merge.
const MAX_TIME: Duration = Duration::from_secs(60);
/// For errors that only a person can mend: long enough to see that the map was not just stale.
const BRIEF: Duration = Duration::from_secs(3);
/// For a network of which no node answers.
const OFFLINE: Duration = Duration::from_secs(15);
/// A write that has taken this long looks out for new holders.
const SLOW: Duration = Duration::from_secs(1);
/// How often it looks. With two holders dead, all of this is added to the time of their removal.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A write that is confirmed later than this does not rely on its first receipts alone. Any less
/// would cost most small writes a round trip, and copies could still go just after the second look.
const STALE: Duration = Duration::from_secs(1);
/// After this long without a new receipt, even holders that seem only busy or slow may be refusing.
/// The time that the other receipts took is added, as under load all are slow.
const OVERDUE: Duration = Duration::from_secs(20);
/// The time between two appeals. An elder counts one refusal in 8 s.
const APPEAL_EVERY: Duration = Duration::from_secs(9);
/// The bytes go through one elder at first, and through so many more for each transfer that a holder
/// has refused. So a holder that is only slow is not sent the chunk by all.
const APPEALS_FOR_A_REFUSAL: usize = 4;
/// In a section with adults to spare, holders that stay full are replaced by then.
const FULL_PASSES_IN: Duration = Duration::from_secs(180);
/// How many times longer a patient write gives its transfers, and itself while it gets anywhere.
/// A chunk may then go at under 3 KB/s.
const PATIENT_TRANSFERS: u32 = 8;

/// How to go about a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteOptions {
    /// Offers every holder the address before the bytes, which pays when it probably has them.
    /// Otherwise only those are asked that are not known to have plenty of room.
    pub ask_first: bool,
    /// Lets transfers take minutes, and does not give up while one is under way. Transfers that
    /// share a slow link are all late together, and to start them again only wastes what was sent.
    pub patient: bool,
}

type SignedReceipts = BTreeMap<Address, Signature>;

/// A call to a holder.
#[derive(Clone, Copy, Debug)]
struct HolderCall {
    holder: PublicKey,
    way: Way,
    nonce: Hash,
}

#[derive(Debug)]
pub(super) struct Write {
    receipt: Receipt,
    /// None if the write is only to find out whether the chunk is saved already.
    chunk: Option<Chunk>,
    options: WriteOptions,
    /// Whether any holder has been sent the bytes.
    is_new: bool,
    holders: BTreeMap<PublicKey, Holder>,
    attempts: BTreeMap<CallId, HolderCall>,
    pings: reach::Pings,
    /// The receipts that a round is confirming, with their signers' keys.
    confirming: Option<(SignedReceipts, BTreeSet<PublicKey>)>,
    /// The proof of a slow write, while the holders are asked once more.
    proved: Option<WriteProof>,
    /// The write's age when it last got a receipt or a confirmation.
    progressed: Duration,
    /// Whether a lookup has been asked for since the timer last fired.
    refreshed: bool,
    looking: bool,
    /// None until one has ended.
    last_lookup: Option<Result<(), LookupError>>,
    /// Whether any of its calls has been answered.
    was_answered: bool,
    /// When it last appealed.
    appealed_at: Option<Time>,
    /// Whether it would wait for full holders to be replaced, and has not waited long enough yet.
    outwaits_full: bool,
    /// Whether it has not begun, as its section was last found without a quorum.
    awaits_quorum: bool,
    tries: u32,
    retry_at: Time,
}

impl Write {
    pub fn new(address: Address, nonce: Hash, chunk: Option<Chunk>, options: WriteOptions) -> Self {
        Self {
            receipt: Receipt { address, nonce },
            chunk,
            options,
            is_new: false,
            holders: BTreeMap::new(),
            attempts: BTreeMap::new(),
            pings: reach::Pings::default(),
            confirming: None,
            proved: None,
            progressed: Duration::ZERO,
            refreshed: false,
            looking: false,
            last_lookup: None,
            was_answered: false,
            appealed_at: None,
            outwaits_full: options.patient,
            awaits_quorum: false,
            tries: 0,
            retry_at: Time::default(),
        }
    }

    pub fn handle(
        &mut self,
        cx: &mut Cx,
        input: OpInput,
    ) -> Option<Result<WriteProof, WriteError>> {
        self.try_handle(cx, input).transpose()
    }

    fn try_handle(
        &mut self,
        cx: &mut Cx,
        input: OpInput,
    ) -> Result<Option<WriteProof>, WriteError> {
        if cx.map().is_forked(&cx.op.address) {
            return Err(WriteError::Fork);
        }
        match input {
            // It would not fit a message, so no holder could say what is wrong with it.
            OpInput::Start if self.len() > cx.shared.network.params().chunk_bytes() => {
                self.check_chunk(cx)?;
            }
            OpInput::Start | OpInput::Wake => self.retry(cx)?,
            OpInput::Reply(id, result) if self.pings.open.remove(&id) => {
                self.end_ping(cx, id, result.is_ok());
            }
            OpInput::Reply(id, result) => self.handle_reply(cx, id, result)?,
            OpInput::Refreshed(result) => (self.looking, self.last_lookup) = (false, Some(result)),
            OpInput::Confirmed(confirmed) => {
                let receipts = self.confirming.take();
                if let Some(proof) = confirmed.zip(receipts).and_then(|(c, r)| self.proof(c, r)) {
                    if cx.age() < STALE {
                        return Ok(Some(self.finish(cx, proof)));
                    }
                    self.ask_again(cx, proof);
                }
            }
        }
        let holders = &self.holders;
        if let Some(proof) = self.proved.take_if(|proof| is_still_held(proof, holders)) {
            return Ok(Some(self.finish(cx, proof)));
        }
        if self.chunk.is_none() && self.needs_bytes(cx) {
            return Err(self.obstacle(cx.map()));
        }
        self.advance(cx);
        Ok(None)
    }

    /// Whether two holders lack the chunk, or one does and another is silent.
    fn needs_bytes(&self, cx: &Cx) -> bool {
        let keys = Vec::from_iter(self.holders.keys().copied());
        let signed = self.count(&keys, |holder| holder.signature.is_some());
        let is_late = cx.age() >= SLOW && signed < RECEIPTS && self.proved.is_none();
        self.count(&keys, Holder::is_willing) - signed + usize::from(is_late) > HOLDERS - RECEIPTS
    }

    /// Sets the proof aside, and starts over with a new nonce, so that no old receipt can pass for
    /// a new one. Once four holders have the chunk, [`is_still_held`] ends the write.
    fn ask_again(&mut self, cx: &mut Cx, proof: WriteProof) {
        (self.proved, self.progressed) = (Some(proof), cx.age());
        self.receipt.nonce = cx.shared.nonces.draw();
        // If it took a forwarder the first time, those that gave no receipt are still shut out.
        if self.holders.values().any(|holder| holder.needs_forwarder) {
            let unsigned = self.holders.values_mut().filter(|holder| holder.signature.is_none());
            unsigned.for_each(|holder| holder.needs_forwarder = true);
        }
        self.holders.values_mut().for_each(Holder::start_over);
        (self.tries, self.retry_at) = (0, cx.shared.now);
    }

    /// Ends the write, and lets the transfer to the fifth holder run on. If that holder has not yet
    /// said whether it has room, nothing will be left to act on its answer, so it is sent the chunk
    /// without waiting.
    fn finish(&mut self, cx: &mut Cx, proof: WriteProof) -> WriteProof {
        let lacks = |holder: &Holder| {
            holder.direct == HolderStage::Asked
                && !(holder.is_willing() || holder.was_full || holder.was_served)
        };
        let holders = proof.confirmed.section.holders(&cx.op.address).into_iter();
        for (address, key) in holders.filter(|_| self.is_new).collect::<Vec<_>>() {
            if !proof.holders.contains_key(&address) && self.holders.get(&key).is_some_and(lacks) {
                self.call(cx, key, Way::Direct, HolderStage::Sending);
            }
        }
        cx.release_calls(self.len());
        proof
    }

    /// Gives up if it is time, or else, once the pause is over, allows all that has failed one more try.
    fn retry(&mut self, cx: &mut Cx) -> Result<(), WriteError> {
        if cx.age() >= SLOW {
            let is_tight = |section: &Section| section.is_tight(cx.shared.network.params());
            let stays_full = self.holders.values().any(|holder| holder.was_full)
                && cx.map().section(&cx.op.address).is_some_and(is_tight);
            self.outwaits_full = self.options.patient && cx.age() < FULL_PASSES_IN && !stays_full;
            let obstacle = self.obstacle(cx.map());
            let patience = match obstacle {
                WriteError::TooFewAdults | WriteError::TooFewInOutage => BRIEF,
                WriteError::FounderNotRetired | WriteError::Chunk(_) => BRIEF,
                WriteError::Full | WriteError::FullInOutage => BRIEF,
                WriteError::Lookup(LookupError::NoAnswer) => OFFLINE,
                _ => MAX_TIME,
            };
            // If an appeal ended sooner than the elders' patience, liars could sign just after that.
            let is_moving = self.holders.values().any(Holder::is_sending)
                || self.appealed_at.is_some_and(|at| cx.shared.now - at < 2 * APPEAL_EVERY)
                || cx.age() < self.progressed + MAX_TIME;
            let goes_on = self.options.patient && is_moving && patience == MAX_TIME;
            if cx.age() >= if goes_on { PATIENT_TRANSFERS * patience } else { patience } {
                return Err(obstacle);
            }
            // Lookups add to an overload. Busy holders say in each reply if the section has changed,
            // and nobody counts the seconds of a patient write.
            let is_busy = self.holders.values().any(|holder| holder.was_busy);
            if !is_busy && !self.options.patient {
                cx.nudge_every(LOOK_EVERY);
            } else if !is_busy || cx.age() >= BRIEF {
                cx.nudge();
            }
        }
        let now = cx.shared.now;
        if self.retry_at <= now {
            self.holders.values_mut().for_each(|holder| holder.allow_retry(now));
            self.refreshed = false;
            self.tries += 1;
            self.retry_at = now + cx.backoff(self.tries);
        }
        cx.wake_after(LOOK_EVERY.min(self.retry_at - now));
        Ok(())
    }

    fn handle_reply(
        &mut self,
        cx: &mut Cx,
        id: CallId,
        result: CallResult,
    ) -> Result<(), WriteError> {
        let (Sent { to: callee, at: asked, .. }, now) = (cx.receive(id, &result), cx.shared.now);
        let HolderCall { holder: key, way, nonce } =
            self.attempts.remove(&id).expect("every call is an attempt");
        let (needed, holder) = (self.footprint(), self.holders.entry(key).or_default());
        let response = result.ok().map(|reply| reply.response);
        self.was_answered |= response.is_some();
        match response {
            Some(_) => cx.shared.credits.heard(now, callee),
            None => cx.shared.speeds.failed(now, callee),
        }
        // A transfer that times out shows nothing, as the publisher's own link may be too slow for it.
        if response.is_none() && *holder.stage(way) == HolderStage::Asked {
            cx.shared.credits.missed(asked, &callee);
        }
        let room = match response {
            // It was under way when the nonce changed.
            Some(Response::Receipt(_) | Response::Lacks { .. } | Response::Rationed { .. })
                if nonce != self.receipt.nonce =>
            {
                *holder.stage(way) = HolderStage::Idle;
                return Ok(());
            }
            Some(Response::Receipt(signature))
                if cx.shared.network.verify(&key, &self.receipt, &signature) =>
            {
                holder.signed(way, signature);
                self.progressed = cx.age();
                return Ok(());
            }
            Some(Response::Lacks { room, .. } | Response::Rationed { room })
                if *holder.stage(way) == HolderStage::Asked && room >= needed =>
            {
                *holder.stage(way) = HolderStage::Invited;
                room
            }
            _ => {
                if let Way::Via(_) = way {
                    holder.was_forwarder_silent = response.is_none();
                    holder.has_forwarder_served = false;
                }
                holder.failed(now, way, response.as_ref(), cx.shared.rng.f32());
                0
            }
        };
        if way == Way::Direct {
            cx.shared.credits.set_room(now, &key, room);
        }
        match response {
            // One holder's word is not enough.
            Some(Response::Refused(Refusal::Chunk(_))) => self.check_chunk(cx),
            _ => Ok(()),
        }
    }

    fn check_chunk(&self, cx: &Cx) -> Result<(), WriteError> {
        let verify = |chunk: &Chunk| chunk.verify(&cx.shared.network, cx.op.address);
        self.chunk.iter().try_for_each(verify).map_err(WriteError::Chunk)
    }

    /// Does whatever is still missing in the section as it is now known.
    fn advance(&mut self, cx: &mut Cx) {
        let Some(section) = writable(cx.map(), &cx.op.address).cloned() else {
            return self.refresh(cx);
        };
        let has_no_quorum =
            self.holders.is_empty() && cx.shared.rounds.has_failed(section.prefix());
        if std::mem::replace(&mut self.awaits_quorum, has_no_quorum) && !has_no_quorum {
            // The holders are not to blame for the wait.
            self.progressed = cx.age();
        } else if has_no_quorum {
            if self.confirming.replace(Default::default()).is_none() {
                cx.confirm(self.receipt.nonce);
            }
            // A lookup tells a section without a quorum from a network that is out of reach.
            if cx.age() >= SLOW {
                self.refresh(cx);
            }
            return;
        }
        let holders = section.holders(&cx.op.address);
        let keys: Vec<_> = holders.iter().map(|(_, key)| *key).collect();
        keys.iter().for_each(|key| self.ask(cx, *key));
        let shut_out = self.shut_out(cx, &keys);
        for key in &shut_out {
            if self.holders[key].forwarded == HolderStage::Idle
                && let Some(via) = self.forwarder(cx, &section, key, &keys, &shut_out)
            {
                self.call(cx, *key, Way::Via(via), HolderStage::Asked);
            }
        }
        if self.may_send(&keys) {
            keys.iter().for_each(|key| self.send(cx, *key, shut_out.contains(key)));
        }
        self.appeal(cx, &section, &keys, &shut_out);
        let failed =
            self.count(&keys, |holder| holder.direct == HolderStage::Failed && !holder.was_busy);
        if failed > HOLDERS - RECEIPTS {
            self.refresh(cx);
        }
        let signed = self.signed(&holders);
        if signed.len() < RECEIPTS {
            self.ping_the_quiet(cx);
        } else if self.confirming.is_none() {
            cx.confirm(WriteProof::digest(&self.receipt, &signed));
            cx.shared.held.push_back(cx.op.address);
            let signers = holders.iter().filter(|(address, _)| signed.contains_key(address));
            let keys = signers.map(|(_, key)| *key).collect();
            self.confirming = Some((signed, keys));
        }
    }

    /// Asks a holder directly, without the bytes, unless that is under way or need not be done.
    fn ask(&mut self, cx: &mut Cx, key: PublicKey) {
        let (is_first, bytes) = (!self.holders.contains_key(&key), self.footprint());
        let holder = self.holders.entry(key).or_default();
        // The lookup may show that it is no holder any more.
        let may_have_gone = !is_first && self.looking && cx.op.ahead.is_some();
        if is_first
            && !self.options.ask_first
            && cx.shared.credits.spend(cx.shared.now, &key, bytes)
        {
            holder.direct = HolderStage::Invited;
        } else if holder.signature.is_none() && holder.direct == HolderStage::Idle && !may_have_gone
        {
            self.call(cx, key, Way::Direct, HolderStage::Asked);
        }
    }

    /// Sends a holder the bytes on each way by which it has invited them.
    fn send(&mut self, cx: &mut Cx, key: PublicKey, is_shut_out: bool) {
        let Holder { direct, forwarded, forwarder, signature: None, .. } = self.holders[&key]
        else {
            return;
        };
        if direct == HolderStage::Invited {
            self.call(cx, key, Way::Direct, HolderStage::Sending);
        }
        // If the holder has meanwhile asked for the bytes directly, that is enough, unless the
        // direct way has failed before.
        if let Some(via) = forwarder.filter(|_| forwarded == HolderStage::Invited)
            && (is_shut_out || !matches!(direct, HolderStage::Invited | HolderStage::Sending))
        {
            self.call(cx, key, Way::Via(via), HolderStage::Sending);
        }
    }

    /// The holders from whom no receipt is to be expected directly, if the write cannot do without them.
    fn shut_out(&self, cx: &Cx, keys: &[PublicKey]) -> Vec<PublicKey> {
        // If no transfer at all has ended, the publisher's own link is slow, and more would not help.
        let is_overdue = cx.age() >= 2 * self.progressed + OVERDUE
            && (self.count(keys, |holder| holder.signature.is_some()) > 0
                || self.count(keys, Holder::is_sending) == 0
                || self.count(keys, |holder| holder.forwarder.is_some()) > 0);
        let is_shut_out = |key: &PublicKey| {
            let holder = &self.holders[key];
            let is_silent = cx.age() >= SLOW
                && match holder.direct {
                    HolderStage::Invited | HolderStage::Sending => cx.shared.credits.is_silent(key),
                    _ => !cx.shared.credits.is_in_reach(cx.shared.now, key),
                };
            // One that has signed late may hold up the second look as well.
            let is_overdue = is_overdue || !holder.appeals.is_empty();
            holder.signature.is_none() && (holder.needs_forwarder || is_silent || is_overdue)
        };
        let shut_out: Vec<_> = keys.iter().copied().filter(is_shut_out).collect();
        if shut_out.len() > HOLDERS - RECEIPTS { shut_out } else { Vec::new() }
    }

    /// Has every elder pass the write on to the holders that have refused a forwarder, if it is time to.
    fn appeal(
        &mut self,
        cx: &mut Cx,
        section: &Section,
        keys: &[PublicKey],
        shut_out: &[PublicKey],
    ) {
        let now = cx.shared.now;
        let refusers = shut_out.iter().filter(|key| self.holders[key].has_refused_forwarder);
        let refusers = Vec::from_iter(refusers.copied());
        let is_due =
            cx.age() >= OVERDUE && self.appealed_at.is_none_or(|at| now - at >= APPEAL_EVERY);
        if !is_due || refusers.is_empty() || !cx.may_appeal(section.prefix(), 2 * APPEAL_EVERY) {
            return;
        }
        self.appealed_at = Some(now);
        let may_send = self.may_send(keys);
        for key in refusers {
            let mut elders = Vec::from_iter(section.authority.seats.iter().map(|seat| seat.key));
            cx.shared.rng.shuffle(&mut elders);
            for way in elders.into_iter().filter(|elder| *elder != key).map(Way::Appeal) {
                let holder = self.holders.entry(key).or_default();
                let sending = holder.appeals.values().filter(|it| **it == HolderStage::Sending);
                let has_turn = sending.count() <= APPEALS_FOR_A_REFUSAL * holder.refused_transfers;
                match *holder.stage(way) {
                    HolderStage::Idle | HolderStage::Failed => {
                        self.call(cx, key, way, HolderStage::Asked);
                    }
                    HolderStage::Invited if may_send && has_turn => {
                        self.call(cx, key, way, HolderStage::Sending);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Picks a forwarder at random: a holder that has answered, or an elder. A holder is known to
    /// be in reach. An elder is for holders that refuse everyone else: they cannot refuse elders
    /// too without being demoted. Once a forwarder for `to` has been silent, all of those may be
    /// out of reach, so it tries plain adults, and keeps to the first that answers. One that has
    /// brought a receipt also serves for the second look.
    fn forwarder(
        &self,
        cx: &mut Cx,
        section: &Section,
        to: &PublicKey,
        holders: &[PublicKey],
        shut_out: &[PublicKey],
    ) -> Option<PublicKey> {
        let in_reach = |key: &PublicKey| cx.shared.credits.is_in_reach(cx.shared.now, key);
        let is_suspected = |key: &PublicKey| cx.shared.speeds.is_suspected(cx.shared.now, key);
        if self.holders[to].has_forwarder_served {
            return self.holders[to].forwarder;
        } else if self.holders[to].was_forwarder_silent {
            // One that has answered only before this write may have been cut off with the holder.
            let is_fresh = |key: &_| cx.shared.credits.was_heard(cx.shared.now, cx.age(), key);
            let answers = |key: &PublicKey| is_fresh(key) && in_reach(key) && !is_suspected(key);
            let mut plain = Vec::from_iter(section.adults().map(|(_, adult)| adult.key));
            plain.retain(|key| !shut_out.contains(key) && !section.authority.has(key));
            // A few that answer might all be liars.
            if plain.iter().filter(|key| answers(key)).count() >= HOLDERS {
                plain.retain(answers);
            }
            let last = self.holders[to].forwarder.filter(answers);
            if let Some(via) = last.or_else(|| cx.shared.rng.choice(plain)) {
                return Some(via);
            }
        }
        let elders = section.authority.seats.iter().map(|seat| seat.key);
        let mut elders: Vec<_> = elders.filter(|key| !shut_out.contains(key)).collect();
        // Keeps to the elders in reach only if they are more than f, so that one of them is honest.
        if elders.iter().filter(|key| in_reach(key)).count() > section.authority.tolerated() {
            elders.retain(in_reach);
        }
        let mut holders = holders.to_vec();
        holders.retain(|key| in_reach(key) && !shut_out.contains(key));
        // Each that is still silent would cost a quarter of the write's time.
        if !holders.is_empty() {
            elders.retain(|key| !is_suspected(key));
        }
        let rng = &mut cx.shared.rng;
        let drawn = [rng.choice(holders), rng.choice(elders)];
        rng.choice(Vec::from_iter(drawn.into_iter().flatten()))
    }

    fn call(&mut self, cx: &mut Cx, key: PublicKey, way: Way, stage: HolderStage) {
        let Receipt { address, nonce } = self.receipt;
        let (holder, sends) = (self.holders.entry(key).or_default(), stage == HolderStage::Sending);
        let chunk = self.chunk.as_ref().filter(|_| sends).cloned();
        let request = Forwarded::Write { address, nonce, chunk };
        cx.shared.stats.written_bytes += request.chunk_bytes() as u64;
        let timeout = request.timeout();
        let id = match way {
            Way::Direct if sends && self.options.patient => {
                cx.call(key, request.into(), PATIENT_TRANSFERS * timeout)
            }
            Way::Direct => cx.call(key, request.into(), timeout),
            Way::Via(via) | Way::Appeal(via) => {
                if way == Way::Via(via) {
                    holder.forwarder = Some(via);
                }
                cx.call(via, Request::Forward { to: key, request }, 2 * timeout)
            }
        };
        *holder.stage(way) = stage;
        self.is_new |= sends;
        self.attempts.insert(id, HolderCall { holder: key, way, nonce });
    }

    fn refresh(&mut self, cx: &mut Cx) {
        if !std::mem::replace(&mut self.refreshed, true) {
            self.looking = true;
            cx.refresh();
        }
    }

    fn may_send(&self, holders: &[PublicKey]) -> bool {
        self.chunk.is_some() && self.count(holders, Holder::is_willing) >= RECEIPTS
    }

    fn len(&self) -> usize {
        self.chunk.as_ref().map_or(0, |chunk| chunk.bytes.len())
    }

    fn footprint(&self) -> u64 {
        footprint(self.len() as u32)
    }

    fn count(&self, keys: &[PublicKey], counts: impl Fn(&Holder) -> bool) -> usize {
        keys.iter().filter(|key| self.holders.get(key).is_some_and(&counts)).count()
    }

    fn signed(&self, holders: &[(Address, PublicKey)]) -> SignedReceipts {
        let signature = |key| self.holders.get(key)?.signature;
        holders.iter().filter_map(|(address, key)| Some((*address, signature(key)?))).collect()
    }

    /// The proof, if the receipts that the round covered are enough in the generation that it found.
    fn proof(
        &self,
        confirmed: Arc<Confirmed>,
        (signed, keys): (SignedReceipts, BTreeSet<PublicKey>),
    ) -> Option<WriteProof> {
        let (section, chunk) = (&confirmed.section, &self.receipt.address);
        let holders = section.holders(chunk);
        let counted =
            holders.iter().filter(|(at, key)| signed.contains_key(at) && keys.contains(key));
        (section.prefix().covers(chunk) && section.takes_writes() && counted.count() >= RECEIPTS)
            .then_some(WriteProof { receipt: self.receipt, holders: signed, confirmed })
    }

    /// Why the write is held up, if it is not for bytes that are on their way.
    pub fn held_up_by(&self, map: &Map) -> Option<WriteError> {
        let sending = self.holders.values().filter(|holder| holder.is_sending()).count();
        let signed = self.holders.values().filter(|holder| holder.signature.is_some()).count();
        (sending == 0 || signed >= RECEIPTS).then(|| self.obstacle(map))
    }

    /// Why the chunk is not saved yet.
    fn obstacle(&self, map: &Map) -> WriteError {
        let (address, offline) = (&self.receipt.address, Err(LookupError::NoAnswer));
        // That the map has the section shows nothing, as it may be from an earlier run.
        if !self.was_answered && self.last_lookup == Some(offline) {
            return WriteError::Lookup(LookupError::NoAnswer);
        }
        let Some(section) = writable(map, address) else {
            return match (self.last_lookup.unwrap_or(offline), map.section(address)) {
                (Err(error), _) => WriteError::Lookup(error),
                (Ok(()), None) => WriteError::Lookup(LookupError::NoRoute),
                (Ok(()), Some(section)) if section.sealed => WriteError::Sealed,
                (Ok(()), Some(section)) if section.takes_writes() => WriteError::FounderNotRetired,
                (Ok(()), Some(section)) => too_few(section),
            };
        };
        let keys: Vec<_> = section.holders(address).into_iter().map(|(_, key)| key).collect();
        let is_full = |holder: &Holder| holder.was_full && !holder.is_willing();
        let full = self.count(&keys, is_full);
        // One is enough: those that have restarted since, or were full before, cannot tell.
        let in_outage = self.count(&keys, |holder| is_full(holder) && holder.in_outage) > 0;
        let full = if self.outwaits_full { 0 } else { full };
        let revoked = self.count(&keys, |holder| holder.says_revoked && holder.signature.is_none());
        let willing = self.count(&keys, Holder::is_willing);
        match self.count(&keys, |holder| holder.signature.is_some()) {
            RECEIPTS.. => WriteError::NoQuorum,
            _ if self.awaits_quorum => WriteError::NoQuorum,
            // Two liars must not be able to end a write.
            _ if revoked > HOLDERS / 2 => WriteError::Chunk(BadChunk::Revoked),
            _ if full > HOLDERS - RECEIPTS && in_outage => WriteError::FullInOutage,
            _ if full > HOLDERS - RECEIPTS => WriteError::Full,
            _ if willing < RECEIPTS => WriteError::TooFewReceipts(willing),
            signed => WriteError::TooFewReceipts(signed),
        }
    }
}

/// Whether four holders of the proof's generation have given receipts since its confirmation. One that
/// had lost its copy has been sent it again.
///
/// How long that took does not matter, so load cannot make a write go round and round. It is
/// confirmed again only if the holders have changed.
fn is_still_held(proof: &WriteProof, holders: &BTreeMap<PublicKey, Holder>) -> bool {
    let then = proof.confirmed.section.holders(&proof.receipt.address);
    let now = then.iter().filter_map(|(_, key)| holders.get(key));
    now.filter(|holder| holder.signature.is_some()).count() >= RECEIPTS
}

fn writable<'a>(map: &'a Map, address: &Address) -> Option<&'a Section> {
    map.section(address).filter(|section| section.takes_writes() && map.is_past_founding(address))
}

/// Why a section with under five adults takes no writes.
pub(super) fn too_few(section: &Section) -> WriteError {
    let gone = section.departures.iter().map(|it| &it.address);
    let known: BTreeSet<_> = gone.chain(section.members.keys()).collect();
    match section.departures.is_empty() || known.len() < HOLDERS {
        true => WriteError::TooFewAdults,
        false => WriteError::TooFewInOutage,
    }
}
