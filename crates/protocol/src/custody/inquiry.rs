//! Finds out why a holder has given a leaver no proof.
//!
//! Time alone shows nothing, as an honest holder can take hours to fetch a chunk. But one that says
//! that it has the chunk, serves it to a reader, or takes it from the leaver, has no excuse. If it
//! goes on withholding its proof, it lies.
//!
//! Most proofs fail because the holder's link is full, and they are the last to get onto it. So the
//! questions come in an order in which an honest holder answers each with a few bytes. If it had to
//! serve a read for each late proof, the reads would push the next proofs back, for good.
//!
//! No stranger may read a withdrawn chunk, so a holder that gives no stamp for one is asked for a
//! receipt instead, and is sent the chunk if it gives none.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::handoff::time_to_store;
use super::peers::Provers;
use super::proofs::sample;
use super::storage::{Purpose, Storage, Work};
use crate::chunk::Chunk;
use crate::crypto::Nonces;
use crate::history::{Join, Tip};
use crate::io::{CallId, CallResult, Context, said};
use crate::wire::{Request, Response, custody};
use crate::{Address, Hash, PublicKey, Time};

/// An honest holder may just have got the chunk, be busy, or lose a message. So one lies only if it
/// has withheld its proof so many times in a row, and for so long.
const LIES_AFTER: (u32, Duration) = (3, Duration::from_secs(180));
/// The most calls to one adult at once.
const AT_ONCE: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(10);
/// The most chunks that are on their way at once.
const SENT_AT_ONCE: usize = 4;
/// Between two times that one adult is sent the same chunk. The third then shows a liar.
const SEND_AGAIN_AFTER: Duration = Duration::from_secs(95);

/// A chunk, and an adult that has not proved it.
type Case = (Address, PublicKey);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Finding {
    Withholds {
        since: Time,
        times: u32,
    },
    Lies,
    /// It lacks the chunk, and says that it is full.
    Full,
}

/// The questions, in their order.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Question {
    /// With the range to read if it says no.
    Has(Range<u32>),
    Read(Range<u32>),
    /// In the place of those two, if the chunk is withheld from the leaver.
    Receipt,
    IsFull,
    Store,
}

/// What the leaver knows of a chunk.
#[derive(Clone, Copy, Debug)]
pub struct Circumstances {
    /// If it is an extra copy, the reconciliations do not tell which of its holders are full.
    pub is_extra: bool,
    /// Whether the leaver has waited so long that it sends the chunk itself.
    pub is_stuck: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Inquiries {
    calls: BTreeMap<CallId, (Case, Tip, Question)>,
    findings: BTreeMap<Case, Finding>,
    /// The chunks that are being read from the disk, and whom each is for.
    loading: BTreeMap<Case, Tip>,
    /// When each chunk was last sent to whom.
    sent: BTreeMap<Address, BTreeMap<PublicKey, Time>>,
}

impl Inquiries {
    pub fn lies(&self, case: Case) -> bool {
        self.findings.get(&case) == Some(&Finding::Lies)
    }

    pub fn lacks_room(&self, case: Case) -> bool {
        self.findings.get(&case) == Some(&Finding::Full)
    }

    /// Whether the adult has lately shown that it has the chunk.
    pub fn has_shown(&self, case: Case) -> bool {
        matches!(self.findings.get(&case), Some(Finding::Withholds { .. }))
    }

    /// Whether the leaver has had to send the chunk to anyone.
    pub fn was_sent(&self, chunk: &Address) -> bool {
        self.sent.contains_key(chunk)
    }

    /// The adult has proved the chunk.
    pub fn close(&mut self, case: Case) {
        self.findings.remove(&case);
    }

    /// Begins to ask the adult about the chunk, which is `len` bytes long.
    pub fn open(
        &mut self,
        cx: &mut Context,
        (peers, nonces): (&Provers, &mut Nonces),
        (case @ (address, key), tip): (Case, Tip),
        (len, is_withheld): (u32, bool),
    ) {
        let mut open = self.calls.values().filter(|(other, ..)| other.1 == key);
        if !self.lies(case) && open.clone().count() < AT_ONCE && open.all(|it| it.0 != case) {
            let (request, question) = if is_withheld {
                (Request::Write { address, nonce: Hash(address.0), chunk: None }, Question::Receipt)
            } else {
                let has = custody::Request::Has { chunks: vec![address] };
                (has.into(), Question::Has(sample(nonces, len)))
            };
            self.calls.insert(peers.call(cx, (key, tip), request, TIMEOUT), (case, tip, question));
        }
    }

    /// Sends the adult the chunk, unless that was tried lately, or too many are on their way.
    pub fn send(&mut self, cx: &mut Context, storage: &mut Storage, (case, tip): (Case, Tip)) {
        let (chunk, key) = case;
        let sending = self.calls.values().filter(|it| it.2 == Question::Store).count();
        if sending + self.loading.len() < SENT_AT_ONCE
            && self.sent_at(case).is_none_or(|at| cx.now - at >= SEND_AGAIN_AFTER)
            && storage.catalog.holds(&chunk)
            && !self.loading.contains_key(&case)
        {
            self.loading.insert(case, tip);
            self.sent.entry(chunk).or_default().insert(key, cx.now);
            storage.submit(cx, chunk, Work::Check, Purpose::HandOver);
        }
    }

    pub fn is_loading(&self, chunk: &Address) -> bool {
        self.loading.keys().any(|case| case.0 == *chunk)
    }

    fn sent_at(&self, (chunk, key): Case) -> Option<Time> {
        self.sent.get(&chunk)?.get(&key).copied()
    }

    /// The disk has read, or failed to read, a chunk that may be one to send.
    pub fn loaded(
        &mut self,
        cx: &mut Context,
        (peers, join): (&Provers, &Option<Box<Join>>),
        (address, chunk): (Address, Option<Chunk>),
    ) {
        let case = self.loading.extract_if(.., |case, _| case.0 == address).next();
        if let Some((((_, key), tip), chunk)) = case.zip(chunk) {
            let timeout = time_to_store(cx, &chunk);
            let store =
                custody::Request::Store { address, chunk: chunk.into(), join: join.clone() };
            let call = peers.call(cx, (key, tip), store, timeout);
            self.calls.insert(call, ((address, key), tip, Question::Store));
        }
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        (storage, peers): (&mut Storage, &Provers),
        circumstances: impl Fn(&Address) -> Circumstances,
        (id, result): (CallId, CallResult),
    ) {
        use custody::Response::{Held, Noted};
        let Some((case @ (chunk, key), tip, question)) = self.calls.remove(&id) else { return };
        let Circumstances { is_extra, is_stuck } = circumstances(&chunk);
        let read = |range: Range<u32>| {
            (Request::Read { address: chunk, range: Some(range.clone()) }, Question::Read(range))
        };
        let (request, next) = match (question, said(result)) {
            (Question::Has(_), Ok(Response::Custody(Held(held)))) if held == [true] => {
                return self.count(cx.now, case);
            }
            (Question::Has(range), Ok(Response::Custody(Held(_)))) => read(range),
            // An honest adult that is too busy to say may have the chunk, and would serve the read.
            (Question::Has(range), _) if is_stuck => read(range),
            (Question::Has(_), _) => return,
            (Question::Read(range), Ok(Response::Slice(slice)))
                if slice.verify(chunk, &range).is_ok() =>
            {
                return self.count(cx.now, case);
            }
            // An honest adult gives that only when it has read and checked its copy, as with a stamp.
            // So it is safe to pass this one over at once: either it lies, or the chunk is there.
            (Question::Receipt, Ok(Response::Receipt(_))) => {
                self.findings.insert(case, Finding::Lies);
                return;
            }
            (question @ (Question::Read(_) | Question::Receipt), Ok(answer)) if is_extra => {
                // `handoff` may never send it, as liars can say that they have it, and then give no stamp.
                if question == Question::Receipt
                    && matches!(answer, Response::Lacks { .. })
                    && !self.lacks_room(case)
                {
                    self.send(cx, storage, (case, tip));
                }
                if !self.lacks_room(case) {
                    self.believe_denial(case);
                }
                // The answer to any offer says whether the node is full.
                (custody::Request::Offer { chunks: Vec::new() }.into(), Question::IsFull)
            }
            (Question::IsFull, Ok(Response::Custody(Noted { full: true, .. }))) => {
                self.findings.insert(case, Finding::Full);
                return;
            }
            (Question::Read(_) | Question::Receipt | Question::IsFull, answer) => {
                if answer.is_ok() {
                    self.believe_denial(case);
                }
                if is_stuck {
                    self.send(cx, storage, (case, tip));
                }
                return;
            }
            (Question::Store, Ok(Response::Custody(Noted { .. }))) => {
                return self.count(cx.now, case);
            }
            (Question::Store, _) => return self.close(case),
        };
        self.calls.insert(peers.call(cx, (key, tip), request, TIMEOUT), (case, tip, next));
    }

    /// The adult has the chunk, and has yet to prove it.
    fn count(&mut self, now: Time, case: Case) {
        let (since, times) = match self.findings.get(&case) {
            Some(Finding::Lies) => return,
            Some(&Finding::Withholds { since, times }) => (since, times + 1),
            _ => (now, 1),
        };
        let lies = times >= LIES_AFTER.0 && now - since >= LIES_AFTER.1;
        let finding = if lies { Finding::Lies } else { Finding::Withholds { since, times } };
        self.findings.insert(case, finding);
    }

    /// The adult says that it lacks the chunk. If it has just taken it, only the next sending can tell.
    fn believe_denial(&mut self, case: Case) {
        if self.sent_at(case).is_none() || self.lacks_room(case) {
            self.close(case);
        }
    }
}
