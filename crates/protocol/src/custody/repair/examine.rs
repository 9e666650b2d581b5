//! Finds out for itself whether a neighbour answers, and whether it serves what it claims.
//!
//! A *probe* is a ping, which waits for no transfer, so a busy neighbour is not taken for a dead one.
//! A *challenge* reads a random kilobyte of a claimed chunk, just as a reader would. An honest
//! neighbour may miss one: its copy has rotted or been deleted, or the answer is late. It is then
//! challenged until it has served two in a row, or has missed [`MISSES`]. No excuse is asked for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::crypto::Nonces;
use crate::custody::catalog::Catalog;
use crate::custody::neighbours::Neighbours;
use crate::custody::release::sample;
use crate::custody::verdict::{MISSES, Neighbour};
use crate::io::{CallId, CallResult, Context, said};
use crate::wire::{Refusal, Request, Response};
use crate::{Address, Time};

/// Time to open a connection over a poor link.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// A node that misses many neighbours at once may itself be the slow one, and each that it gives up
/// on makes it dial more. So it waits that long again for each three, up to so many times.
const MOST_PATIENCE: u32 = 6;
/// Between two probes lies a quarter of the time for which the neighbour has been silent, within
/// these bounds. One that restarts calls its neighbours, and so need not wait for a probe.
const PROBE_PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(120));
/// A kilobyte that takes longer is of no use to a reader.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(10);
/// From a missed challenge to the next, so that a load can pass, or a reconciliation find the true claims.
const CHALLENGE_PAUSE: Duration = Duration::from_secs(3);
/// No honest node sends wrong bytes. One that does stays failing for this long, or its next answer
/// would clear it before anyone had stood in for it.
const PENALTY: Duration = Duration::from_secs(180);

/// A neighbour has at most one of each under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Test {
    Probe,
    Challenge,
}

#[derive(Clone, Debug, Default)]
struct Exam {
    /// When the next call is due, or when the open one was made.
    at: Time,
    call: Option<CallId>,
    /// The probes that it may still miss, or the challenges that it must still serve.
    left: u8,
    /// What to read. None is any chunk that it claims.
    chunk: Option<Address>,
    range: Range<u32>,
    /// Whether it has served the last challenge.
    has_served: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Examiner {
    open: BTreeMap<(Address, Test), Exam>,
    /// How often of late a silent neighbour has answered. That shows this node, or the whole
    /// network, to be slow, where a timer or a count of misses cannot tell slow from dead.
    pub false_alarms: u32,
}

impl Examiner {
    pub fn probe(&mut self, now: Time, neighbour: Address) {
        let exam = Exam { at: now, left: 2, ..Exam::default() };
        self.open.entry((neighbour, Test::Probe)).or_insert(exam);
    }

    /// Has the neighbour serve so many `samples`, one after another.
    pub fn challenge(
        &mut self,
        now: Time,
        neighbour: Address,
        chunk: Option<Address>,
        samples: u8,
    ) {
        let exam = Exam { at: now, chunk, ..Exam::default() };
        let exam = self.open.entry((neighbour, Test::Challenge)).or_insert(exam);
        exam.left = exam.left.max(samples);
    }

    /// The neighbour has been heard from.
    pub fn answered(&mut self, neighbours: &mut Neighbours, neighbour: Address) {
        self.open.remove(&(neighbour, Test::Probe));
        if neighbours.get(&neighbour).is_some_and(|neighbour| !neighbour.answers()) {
            self.false_alarms = MOST_PATIENCE.min(self.false_alarms + 1);
            neighbours.note(&neighbour, |n| (n.silent_since, n.heard) = (None, false));
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.open.values().filter(|exam| exam.call.is_none()).map(|exam| exam.at).min()
    }

    pub fn send_due(
        &mut self,
        cx: &mut Context,
        catalog: &Catalog,
        neighbours: &mut Neighbours,
        nonces: &mut Nonces,
    ) {
        // Without a quorum the dead stay neighbours. If they counted, each death would take longer
        // to find than the one before.
        let undecided = self.open.iter().filter(|(key, it)| key.1 == Test::Probe && it.left > 0);
        let patience = MOST_PATIENCE.min(1 + self.false_alarms + undecided.count() as u32 / 3);
        self.open.retain(|(whom, test), exam| {
            let Some(n) = neighbours.get(whom) else { return false };
            let (request, timeout) = match test {
                _ if exam.call.is_some() || cx.now < exam.at => return true,
                Test::Probe => (Request::Ping, PROBE_TIMEOUT * patience),
                Test::Challenge if !n.answers() || cx.now < n.penalised_until => return false,
                Test::Challenge => {
                    let any = || any_claim(catalog, neighbours, n, nonces);
                    let Some(address) = n.unproved.or(exam.chunk).or_else(any) else {
                        // With no claim it fails none. But it has not made up for its misses.
                        neighbours.note(whom, |n| n.misses = n.misses.min(MISSES - 1));
                        return false;
                    };
                    exam.range = sample(nonces, catalog.get(&address).map_or(0, |it| it.len));
                    exam.chunk = Some(address);
                    (Request::Read { address, range: Some(exam.range.clone()) }, CHALLENGE_TIMEOUT)
                }
            };
            (exam.at, exam.call) = (cx.now, Some(n.call(cx, request, timeout)));
            true
        });
    }

    pub fn callee(&self, id: CallId) -> Option<Address> {
        self.open.iter().find(|(_, exam)| exam.call == Some(id)).map(|(key, _)| key.0)
    }

    /// Says whether the neighbour has denied a claim, so that its other claims may be out of date too.
    /// A probe gets here only if it has failed, as [`Self::answered`] comes first.
    pub fn handle_reply(
        &mut self,
        now: Time,
        catalog: &mut Catalog,
        neighbours: &mut Neighbours,
        (id, result): (CallId, CallResult),
    ) -> bool {
        let found = self.open.extract_if(.., |_, exam| exam.call == Some(id)).next();
        let Some((key, mut exam)) = found else { return false };
        let (mut goes_on, mut has_denied) = (true, false);
        neighbours.note(&key.0, |n| match exam.chunk {
            None => exam.missed_probe(now, n),
            Some(chunk) => {
                has_denied = exam.mark(now, catalog, n, chunk, said(result).ok());
                goes_on = exam.left > 0;
            }
        });
        if goes_on {
            self.open.insert(key, Exam { call: None, ..exam });
        }
        has_denied
    }
}

impl Exam {
    fn missed_probe(&mut self, now: Time, n: &mut Neighbour) {
        self.left = self.left.saturating_sub(1);
        if self.left == 0 && n.answers() {
            // That explains the challenges that it has just missed.
            (n.misses, n.unproved) = if n.serves() { (0, None) } else { (n.misses, n.unproved) };
            n.silent_since = Some(now);
        }
        let silent_for = now - n.silent_since.unwrap_or(now);
        self.at = now + (silent_for / 4).clamp(PROBE_PAUSE.0, PROBE_PAUSE.1);
    }

    /// Takes the `answer` to a challenge, and says whether it denies a claim.
    fn mark(
        &mut self,
        now: Time,
        catalog: &mut Catalog,
        n: &mut Neighbour,
        chunk: Address,
        answer: Option<Response>,
    ) -> bool {
        use {Refusal::LookFurther, Refusal::TakesNoCopies, Response::Absent, Response::Refused};
        let denies = matches!(answer, Some(Absent | Refused(LookFurther | TakesNoCopies)));
        let had_served = std::mem::take(&mut self.has_served);
        match answer {
            Some(Response::Slice(slice)) if slice.verify(chunk, &self.range).is_ok() => {
                (self.left, self.has_served) = (self.left - 1, true);
                if had_served || n.misses == 0 {
                    (n.misses, n.unproved, n.proved_at) = (0, None, now);
                }
                self.left = self.left.max(n.misses.min(1));
            }
            Some(Response::Slice(_)) => {
                (n.misses, n.unproved, n.penalised_until) = (MISSES, Some(chunk), now + PENALTY);
            }
            // It has taken this claim back, or another member has named a chunk that it never claimed.
            _ if denies && !catalog.get(&chunk).is_some_and(|it| it.claims.has(n.flag)) => {
                (n.unproved, self.chunk) = (None, None);
                // It is named for lacking the chunk. Samples say nothing of that, and would slow it further.
                if n.heard && n.misses == 0 && catalog.get(&chunk).is_some() {
                    self.left = self.left.min(1);
                }
                return false;
            }
            _ => {
                (n.misses, n.unproved) = (MISSES.min(n.misses + 1), Some(chunk));
                self.left = if n.serves() { self.left } else { 0 };
                self.at = if denies { now } else { self.at } + CHALLENGE_PAUSE;
            }
        }
        if denies {
            catalog.set_claim(n.flag, &chunk, false);
        }
        denies
    }
}

fn any_claim(
    catalog: &Catalog,
    all: &Neighbours,
    neighbour: &Neighbour,
    nonces: &mut Nonces,
) -> Option<Address> {
    let known = catalog.under(all.share().prefix(), None);
    let mut claimed = known.filter(|(_, known)| known.claims.has(neighbour.flag));
    let count = claimed.clone().count();
    claimed.nth(nonces.rng().usize(..count.max(1))).map(|(chunk, _)| *chunk)
}
