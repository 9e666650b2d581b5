//! Saving one chunk.
//!
//! The chunk goes to its five holders, and each signs a receipt once it has the chunk on disk.
//! With four receipts in hand the write has the generation confirmed, in a round whose nonce covers
//! them. It is **saved when four of those receipts come from holders of the confirmed generation**.
//! If the holders have changed, it sends to the new ones only, and confirms again. It never waits
//! for the fifth.
//!
//! Every input ends in the same question, "what is still missing in the section as now known?", so
//! no change of section can be overlooked. A timer retries those who failed, with growing pauses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::cx::{Cx, Input};
use super::outcome::WriteError;
use super::proof::{Confirmed, Proof};
use crate::chunk::Chunk;
use crate::history::Section;
use crate::io::{CallId, CallResult};
use crate::lookup::LookupError;
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::{Receipt, Refusal, Request, Response};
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
/// For a new connection and a slow disk.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// A transfer's share of a home uplink on which 20 chunks go to five holders each.
const BYTES_PER_SECOND: u32 = 25_000;

/// Where a holder stands. One that is not listed has not been asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Holder {
    /// It has been asked whether it has the chunk.
    Offered,
    Sending,
    Signed(Signature),
    Failed,
    /// It has failed, and the pause is over. It may have stored the chunk all the same.
    Retry,
}

type Signed = BTreeMap<Address, Signature>;

#[derive(Debug)]
pub(super) struct Write {
    receipt: Receipt,
    chunk: Chunk,
    ask_first: bool,
    /// Whether a holder has said that it lacks the chunk.
    is_new: bool,
    holders: BTreeMap<PublicKey, Holder>,
    full: BTreeSet<PublicKey>,
    /// The receipts that a round is confirming, with their signers' keys.
    confirming: Option<(Signed, BTreeSet<PublicKey>)>,
    /// Whether a lookup has been asked for since the timer last fired.
    refreshed: bool,
    looking: bool,
    last_lookup: Result<(), LookupError>,
    tries: u32,
    retry_at: Time,
}

impl Write {
    pub fn new(address: Address, nonce: Hash, chunk: Chunk, ask_first: bool) -> Self {
        Self {
            receipt: Receipt { address, nonce },
            chunk,
            ask_first,
            is_new: false,
            holders: BTreeMap::new(),
            full: BTreeSet::new(),
            confirming: None,
            refreshed: false,
            looking: false,
            last_lookup: Err(LookupError::NoAnswer),
            tries: 0,
            retry_at: Time::default(),
        }
    }

    pub fn handle(&mut self, cx: &mut Cx, input: Input) -> Option<Result<Proof, WriteError>> {
        self.try_handle(cx, input).transpose()
    }

    fn try_handle(&mut self, cx: &mut Cx, input: Input) -> Result<Option<Proof>, WriteError> {
        if cx.map().is_forked(&cx.op.address) {
            return Err(WriteError::Fork);
        }
        match input {
            // It would not fit a message, so no holder could say what is wrong with it.
            Input::Start if self.chunk.bytes.len() > cx.shared.network.params().chunk_bytes() => {
                self.check_chunk(cx)?;
            }
            Input::Start | Input::Wake => self.retry(cx)?,
            Input::Reply(id, result) => self.handle_reply(cx, id, result)?,
            Input::Refreshed(result) => (self.looking, self.last_lookup) = (false, result),
            Input::Confirmed(confirmed) => {
                let receipts = self.confirming.take();
                if let Some(proof) = confirmed.zip(receipts).and_then(|(c, r)| self.proof(c, r)) {
                    self.stop_offering(cx);
                    cx.release_calls(self.chunk.bytes.len());
                    return Ok(Some(proof));
                }
            }
        }
        self.advance(cx);
        Ok(None)
    }

    /// Gives up if it is time, or else, once the pause is over, allows all that has failed one more try.
    fn retry(&mut self, cx: &mut Cx) -> Result<(), WriteError> {
        if cx.age() >= SLOW {
            let obstacle = self.obstacle(cx);
            let patience = match obstacle {
                WriteError::TooFewAdults | WriteError::Full => BRIEF,
                WriteError::Lookup(LookupError::NoAnswer) => OFFLINE,
                _ => MAX_TIME,
            };
            if cx.age() >= patience {
                return Err(obstacle);
            }
            cx.nudge_every(LOOK_EVERY);
        }
        let now = cx.shared.now;
        if self.retry_at <= now {
            for holder in self.holders.values_mut().filter(|holder| **holder == Holder::Failed) {
                *holder = Holder::Retry;
            }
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
        let key = cx.receive(id, &result).to;
        let before = self.holders.insert(key, Holder::Failed);
        match result.map(|reply| reply.response) {
            Ok(Response::Receipt(signature))
                if cx.shared.network.verify(&key, &self.receipt, &signature) =>
            {
                self.holders.insert(key, Holder::Signed(signature));
                self.full.remove(&key);
            }
            Ok(Response::Lacks { .. }) if before == Some(Holder::Offered) => {
                self.is_new = true;
                self.send(cx, key, Holder::Sending);
            }
            Ok(Response::Refused(Refusal::Full)) => {
                self.full.insert(key);
            }
            // One holder's word is not enough.
            Ok(Response::Refused(Refusal::Chunk(_))) => self.check_chunk(cx)?,
            Err(_) => cx.shared.speeds.failed(cx.shared.now, key),
            Ok(_) => {}
        }
        Ok(())
    }

    fn check_chunk(&self, cx: &Cx) -> Result<(), WriteError> {
        self.chunk.verify(&cx.shared.network, cx.op.address).map_err(WriteError::Chunk)
    }

    /// Does whatever is still missing in the section as it is now known.
    fn advance(&mut self, cx: &mut Cx) {
        let Some(section) = writable(cx) else { return self.refresh(cx) };
        let holders = section.holders(&cx.op.address);
        let signed = self.signed(&holders);
        let mut failed = 0;
        for (_, key) in &holders {
            match self.holders.get(key) {
                None if self.ask_first => self.send(cx, *key, Holder::Offered),
                None => self.send(cx, *key, Holder::Sending),
                // The lookup may show that it is no holder any more.
                Some(Holder::Retry) if self.looking && cx.op.ahead.is_some() => {}
                Some(Holder::Retry) => self.send(cx, *key, Holder::Offered),
                Some(Holder::Failed) => failed += 1,
                Some(_) => {}
            }
        }
        if failed > HOLDERS - RECEIPTS {
            self.refresh(cx);
        }
        if signed.len() >= RECEIPTS && self.confirming.is_none() {
            cx.confirm(Proof::digest(&self.receipt, &signed));
            let signers = holders.iter().filter(|(address, _)| signed.contains_key(address));
            let keys = signers.map(|(_, key)| *key).collect();
            self.confirming = Some((signed, keys));
        }
    }

    fn send(&mut self, cx: &mut Cx, key: PublicKey, how: Holder) {
        let Receipt { address, nonce } = self.receipt;
        let chunk = (how == Holder::Sending).then(|| self.chunk.clone());
        let bytes = chunk.as_ref().map_or(0, |chunk| chunk.bytes.len() as u64);
        cx.shared.stats.written_bytes += bytes;
        let timeout = CALL_TIMEOUT + Duration::from_secs(bytes) / BYTES_PER_SECOND;
        cx.call(key, Request::Write { address, nonce, chunk }, timeout);
        self.holders.insert(key, how);
    }

    /// Nobody will be left to act on a late answer to an offer, so a slow fifth holder gets a
    /// new chunk unasked.
    fn stop_offering(&mut self, cx: &mut Cx) {
        let offered =
            self.holders.iter().filter(|(_, how)| self.is_new && **how == Holder::Offered);
        for key in Vec::from_iter(offered.map(|(key, _)| *key)) {
            self.send(cx, key, Holder::Sending);
        }
    }

    fn refresh(&mut self, cx: &mut Cx) {
        if !std::mem::replace(&mut self.refreshed, true) {
            self.looking = true;
            cx.refresh();
        }
    }

    fn signed(&self, holders: &[(Address, PublicKey)]) -> Signed {
        let signed = holders.iter().filter_map(|(address, key)| match self.holders.get(key)? {
            Holder::Signed(signature) => Some((*address, *signature)),
            _ => None,
        });
        signed.collect()
    }

    /// The proof, if the receipts that the round covered are enough in the generation that it found.
    fn proof(
        &self,
        confirmed: Arc<Confirmed>,
        (signed, keys): (Signed, BTreeSet<PublicKey>),
    ) -> Option<Proof> {
        let (section, chunk) = (&confirmed.section, &self.receipt.address);
        let holders = section.holders(chunk);
        let counted =
            holders.iter().filter(|(at, key)| signed.contains_key(at) && keys.contains(key));
        (section.prefix().covers(chunk) && section.takes_writes() && counted.count() >= RECEIPTS)
            .then_some(Proof { receipt: self.receipt, holders: signed, confirmed })
    }

    /// Why the chunk is not saved yet.
    fn obstacle(&self, cx: &Cx) -> WriteError {
        let Some(section) = writable(cx) else {
            return match (self.last_lookup, cx.map().section(&cx.op.address)) {
                (Err(error), _) => WriteError::Lookup(error),
                (Ok(()), None) => WriteError::Lookup(LookupError::NoRoute),
                (Ok(()), Some(section)) if section.sealed => WriteError::Sealed,
                (Ok(()), Some(_)) => WriteError::TooFewAdults,
            };
        };
        let holders = section.holders(&cx.op.address);
        let full = holders.iter().filter(|(_, key)| self.full.contains(key)).count();
        match self.signed(&holders).len() {
            RECEIPTS.. => WriteError::NoQuorum,
            _ if full > HOLDERS - RECEIPTS => WriteError::Full,
            signed => WriteError::TooFewReceipts(signed),
        }
    }
}

fn writable(cx: &Cx) -> Option<Section> {
    cx.map().section(&cx.op.address).filter(|section| section.takes_writes()).cloned()
}
