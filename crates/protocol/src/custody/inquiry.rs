//! Finds out why a holder has given a leaver no proof.
//!
//! Time alone shows nothing, as an honest holder can take hours to fetch a chunk. But one that
//! serves the chunk to a reader has it. If it goes on withholding its proof, it lies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::peers::Provers;
use super::proofs::sample;
use crate::crypto::Nonces;
use crate::history::Tip;
use crate::io::{CallId, CallResult, Context, said};
use crate::wire::{Request, Response, custody};
use crate::{Address, PublicKey, Time};

/// An honest holder may just have got the chunk, be busy, or lose a message. So one lies only if it
/// has withheld its proof so many times in a row, and for so long.
const LIES_AFTER: (u32, Duration) = (3, Duration::from_secs(180));
/// The most calls to one adult at once.
const AT_ONCE: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(10);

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

#[derive(Clone, Debug, Default)]
pub struct Inquiries {
    /// Each reads a range, or else asks whether the adult is full.
    calls: BTreeMap<CallId, (Case, Tip, Option<Range<u32>>)>,
    findings: BTreeMap<Case, Finding>,
}

impl Inquiries {
    pub fn lies(&self, case: Case) -> bool {
        self.findings.get(&case) == Some(&Finding::Lies)
    }

    pub fn lacks_room(&self, case: Case) -> bool {
        self.findings.get(&case) == Some(&Finding::Full)
    }

    /// The adult has proved the chunk.
    pub fn close(&mut self, case: Case) {
        self.findings.remove(&case);
    }

    /// Reads from the adult a part of the chunk, which is `len` bytes long.
    pub fn open(
        &mut self,
        cx: &mut Context,
        (peers, nonces): (&Provers, &mut Nonces),
        (case @ (address, key), tip): (Case, Tip),
        len: u32,
    ) {
        let mut open = self.calls.values().filter(|(other, ..)| other.1 == key);
        if !self.lies(case) && open.clone().count() < AT_ONCE && open.all(|it| it.0 != case) {
            let range = sample(nonces, len);
            let read = Request::Read { address, range: Some(range.clone()) };
            self.calls.insert(peers.call(cx, (key, tip), read, TIMEOUT), (case, tip, Some(range)));
        }
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// `is_extra` picks the chunks of whose holders the reconciliations do not tell who is full.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        peers: &Provers,
        is_extra: impl Fn(&Address) -> bool,
        (id, result): (CallId, CallResult),
    ) {
        let Some((case @ (chunk, key), tip, range)) = self.calls.remove(&id) else { return };
        let Ok(response) = said(result) else { return };
        let before = self.findings.remove(&case);
        let finding = match (range, response) {
            (Some(range), Response::Slice(slice)) if slice.verify(chunk, &range).is_ok() => {
                let (since, times) = match before {
                    Some(Finding::Withholds { since, times }) => (since, times + 1),
                    _ => (cx.now, 1),
                };
                let lies = times >= LIES_AFTER.0 && cx.now - since >= LIES_AFTER.1;
                Some(if lies { Finding::Lies } else { Finding::Withholds { since, times } })
            }
            (Some(_), _) if is_extra(&chunk) => {
                // The answer to any offer says whether the node is full.
                let offer = custody::Request::Offer { chunks: Vec::new() };
                self.calls.insert(peers.call(cx, (key, tip), offer, TIMEOUT), (case, tip, None));
                before.filter(|finding| *finding == Finding::Full)
            }
            (None, Response::Custody(custody::Response::Noted { full: true })) => {
                Some(Finding::Full)
            }
            _ => None,
        };
        self.findings.extend(finding.map(|finding| (case, finding)));
    }
}
