//! Has other adults prove that they have a chunk, before this node deletes its copy or leaves.
//!
//! The proof is a kilobyte of the chunk from a place that the prover could not foresee, with the
//! hashes that tie it to the address. It counts only if the prover was at the generation that this
//! node asked about.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::peers::Provers;
use crate::crypto::Nonces;
use crate::history::Tip;
use crate::io::{CallId, CallResult, Context};
use crate::network::HOLDERS;
use crate::wire::custody::{Request, Response};
use crate::wire::{self, Refusal};
use crate::{Address, PublicKey, Time};

/// The most adults that are asked about one chunk in one attempt.
pub const MOST_ASKED: usize = 3 * HOLDERS;
/// Chunks that are looked into at once. On home links that is 17 GB in about two minutes.
const AT_ONCE: usize = 16;
/// A proof is a kilobyte. One that does not come is asked for again in a later attempt.
const TIMEOUT: Duration = Duration::from_secs(10);
/// The longest that a leaver waits for one.
const MOST_PATIENCE: Duration = Duration::from_secs(60);
/// One leaf of BLAKE3, the least that can be proved.
const SAMPLE_BYTES: u32 = 1024;

/// A range of a chunk of `len` bytes that its keeper could not have foreseen.
pub fn sample(nonces: &mut Nonces, len: u32) -> Range<u32> {
    let start = nonces.rng().u32(..len.div_ceil(SAMPLE_BYTES).max(1)) * SAMPLE_BYTES;
    start..start.saturating_add(SAMPLE_BYTES)
}

/// One attempt to have enough copies of one chunk proved.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub chunk: Address,
    pub len: u32,
    /// The generation whose adults are asked.
    pub tip: Tip,
    /// A leaver's line of next holders, less those that turn out to leave or to lie.
    pub order: Vec<PublicKey>,
    /// Those who have not been asked yet, in the order in which to ask them.
    pub candidates: Vec<PublicKey>,
    /// How many more of them may be asked. One that turns out to leave or to lie is not counted.
    pub tries: usize,
    pub needed: usize,
    pub provers: Vec<PublicKey>,
    /// Whether the adults may give this node no byte of the chunk. Its stamp must do then, which an
    /// honest one sends only when it has read and checked all of its copy.
    pub is_withheld: bool,
}

impl Attempt {
    fn pass_over(&mut self, key: PublicKey) {
        self.order.retain(|other| *other != key);
        self.tries += 1;
    }

    pub fn has_succeeded(&self) -> bool {
        self.provers.len() >= self.needed
    }
}

#[derive(Clone, Debug, Default)]
pub struct CopyProofs {
    attempts: BTreeMap<Address, Attempt>,
    calls: BTreeMap<CallId, (Address, PublicKey, Range<u32>, Time)>,
    /// How long each adult has been waited for in cancelled calls, since it last had no call open.
    waited: BTreeMap<PublicKey, Duration>,
    /// The timeout for those whose proofs have been late.
    patience: BTreeMap<PublicKey, Duration>,
}

impl CopyProofs {
    /// The attempts that are under way.
    pub fn open(&self) -> &BTreeMap<Address, Attempt> {
        &self.attempts
    }

    pub fn has_room(&self) -> bool {
        self.attempts.len() < AT_ONCE
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// Whom this call went to, and in which attempt.
    pub fn callee(&self, id: CallId) -> Option<(PublicKey, &Attempt)> {
        self.calls.get(&id).map(|(chunk, key, ..)| (*key, &self.attempts[chunk]))
    }

    /// Fits the callee's next timeouts to how long this call has taken, which is about to end. An adult
    /// that many ask at once has a long queue, and a proof that comes too late has taken its place in vain.
    pub fn adapt(&mut self, now: Time, id: CallId) {
        let Some(&(_, key, _, began)) = self.calls.get(&id) else { return };
        match 2 * (now - began) {
            patience if patience <= TIMEOUT => self.patience.remove(&key),
            patience => self.patience.insert(key, patience.min(MOST_PATIENCE)),
        };
    }

    /// Gives up all attempts.
    pub fn cancel(&mut self, cx: &mut Context) {
        std::mem::take(self).calls.into_keys().for_each(|id| cx.out.cancel(id));
    }

    /// Gives up those that are `useless`. Their calls will not time out, so the waits are added up. Or else
    /// a silent adult would be asked first for as long as this comes more often than the timeout.
    pub fn cancel_if(
        &mut self,
        cx: &mut Context,
        peers: &mut Provers,
        useless: impl Fn(&Attempt) -> bool,
    ) {
        self.attempts.retain(|_, attempt| !useless(attempt));
        let calls = self.calls.extract_if(.., |_, (chunk, ..)| !self.attempts.contains_key(chunk));
        let mut oldest = BTreeMap::new();
        for (id, (_, key, _, began)) in calls {
            cx.out.cancel(id);
            oldest.entry(key).or_insert(began);
        }
        for (key, began) in oldest {
            *self.waited.entry(key).or_default() += cx.now - began;
        }
        self.waited.retain(|key, _| cx.section.knows(key));
        for (key, _) in self.waited.extract_if(.., |_, waited| *waited >= TIMEOUT) {
            peers.avoid(cx.now, key);
        }
    }

    /// Asks for the proofs that are lacking. Gives the attempt back once no answer is awaited.
    pub fn pursue(
        &mut self,
        cx: &mut Context,
        (peers, nonces): (&Provers, &mut Nonces),
        mut attempt: Attempt,
    ) -> Option<Attempt> {
        let mut asked = self.calls.values().filter(|(chunk, ..)| *chunk == attempt.chunk).count();
        while attempt.provers.len() + asked < attempt.needed
            && attempt.tries > 0
            && !attempt.candidates.is_empty()
        {
            let (key, range) = (attempt.candidates.remove(0), sample(nonces, attempt.len));
            let prove = if attempt.is_withheld {
                Request::Stamp { address: attempt.chunk }
            } else {
                Request::Prove { address: attempt.chunk, range: range.clone() }
            };
            let timeout = self.patience.get(&key).copied().unwrap_or(TIMEOUT);
            let call = peers.call(cx, (key, attempt.tip), prove, timeout);
            self.calls.insert(call, (attempt.chunk, key, range, cx.now));
            (asked, attempt.tries) = (asked + 1, attempt.tries - 1);
        }
        if asked == 0 {
            return Some(attempt);
        }
        self.attempts.insert(attempt.chunk, attempt);
        None
    }

    /// Gives the attempt that this reply has ended.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        (peers, nonces): (&mut Provers, &mut Nonces),
        (id, result): (CallId, CallResult),
    ) -> Option<Attempt> {
        let (chunk, key, range, _) = self.calls.remove(&id)?;
        let mut attempt = self.attempts.remove(&chunk).expect("it lasts as long as its calls");
        if self.calls.values().all(|(_, other, ..)| *other != key) {
            self.waited.remove(&key);
        }
        peers.note(cx, (key, attempt.tip), &result);
        match result.map(|reply| (reply.tip, reply.response)) {
            Ok((tip, wire::Response::Custody(Response::Proof(slice)))) => {
                if slice.verify(chunk, &range).is_err() {
                    attempt.pass_over(key);
                } else if tip == attempt.tip {
                    attempt.provers.push(key);
                }
            }
            Ok((tip, wire::Response::Custody(Response::Stamp(_))))
                if attempt.is_withheld && tip == attempt.tip =>
            {
                attempt.provers.push(key);
            }
            Ok((_, wire::Response::Refused(Refusal::NotResponsible))) => attempt.pass_over(key),
            _ => {}
        }
        self.pursue(cx, (peers, nonces), attempt)
    }
}
