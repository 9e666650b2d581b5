//! Finds out whether a neighbour has what it claims.
//!
//! A *challenge* reads a random range of a claimed chunk, as a reader would. An honest node may
//! fail it: its copy has rotted, or has been deleted since. But then it stops claiming the chunk.
//! So a neighbour is *failing* only if it goes on listing the chunk, and then fails again.
//! But no honest node sends wrong bytes. One that does is failing at once, and for some minutes.
//!
//! A neighbour may also make an *excuse*: it is too busy to list the chunk, does not answer, or
//! takes that one claim back. It is then challenged again shortly, and cannot keep that up.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::Duration;

use crate::crypto::Nonces;
use crate::custody::catalog::Catalog;
use crate::custody::neighbours::{Neighbour, Neighbours};
use crate::custody::release::sample;
use crate::io::{CallId, CallResult, Context, said};
use crate::share::Share;
use crate::wire::custody::{Request, Response};
use crate::wire::{self, Refusal};
use crate::{Address, Prefix, Radius, Time};

/// A challenge is a kilobyte. One that takes longer is of no use to a reader.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The second read gets extra time: this many times what the listing took. A neighbour that is
/// merely overloaded is slow for both.
const SLACK: u32 = 8;
/// The second read is sent so many times at once, and two must bring the bytes. Each member that hears
/// of a failure challenges too, so if one lost message were enough, each false failure would cause another.
/// And if one answer were enough, a holder could ignore half of its readers and hardly ever fail.
const LAST_CHANCES: usize = 4;
/// How long one that has sent wrong bytes stays failing, whatever it proves. Otherwise one that lies
/// only now and then would be cleared by its next answer, before anyone has stood in for it.
const PENALTY: Duration = Duration::from_secs(180);
/// Each adult that would stand in must catch a liar for itself, and gets only a few looks in the time to
/// repair. With these, one that lies in every other answer passes a look once in 500 times.
const EXTRA_SAMPLES: usize = 8;
/// Whoever has been named gets those from each of its neighbours, and at a reader's priority. On a slow
/// uplink they would make its challenges late, and then it would be named again. So they are asked for
/// one after another, and no more often than this.
const EXTRA_SAMPLES_EVERY: Duration = Duration::from_secs(60);
/// So many excuses, with no proof between them, are a failure. If an honest neighbour is that
/// swamped, it does no harm to stand in for it.
const EXCUSES: u8 = 3;
/// The time after an excuse in which a load can pass, or a reconciliation find the true claims.
const AGAIN_AFTER: Duration = Duration::from_secs(3);
/// The list around a chunk is of one part in 4,096 of the section: about a kilobyte.
const AROUND_BITS: u8 = 12;

#[derive(Clone, Debug)]
enum ChallengeStage {
    Read(Range<u32>),
    /// Since when.
    List(Time),
    /// It has left the chunk out when asked about that alone. Does it list it among others?
    ListAround,
    /// With its extra time, and whether one of its calls has brought the bytes.
    LastChance(Range<u32>, Duration, bool),
    /// Only wrong bytes count here, or a lossy link would make many more look failing. With how many follow.
    Extra(Range<u32>, usize),
}

#[derive(Clone, Debug)]
struct Challenge {
    neighbour: Address,
    chunk: Address,
    stage: ChallengeStage,
}

impl Challenge {
    fn is_extra(&self) -> bool {
        matches!(self.stage, ChallengeStage::Extra(..))
    }

    fn is_last_chance(&self) -> bool {
        matches!(self.stage, ChallengeStage::LastChance(..))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Challenges {
    /// At most one for each neighbour, and its extra samples beside it. A last chance has several calls.
    open: BTreeMap<CallId, Challenge>,
    /// Each neighbour's excuses since its last proof.
    excuses: BTreeMap<Address, u8>,
    /// When to challenge whom again, and the chunk that it has not proved.
    again: BTreeMap<Address, (Time, Address)>,
    /// When the last extra samples of each began, if that was lately.
    sampled: BTreeMap<Address, Time>,
}

impl Challenges {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.again.values().map(|(at, _)| *at).min()
    }

    /// Challenges those again whose last challenge has shown nothing: on the same chunk, if they
    /// claim it still or anew.
    pub fn send_due(
        &mut self,
        cx: &mut Context,
        catalog: &Catalog,
        neighbours: &mut Neighbours,
        nonces: &mut Nonces,
    ) {
        self.excuses.retain(|address, _| neighbours.get(address).is_some_and(Neighbour::answers));
        let due = Vec::from_iter(self.again.extract_if(.., |_, (at, _)| *at <= cx.now));
        for (address, (_, chunk)) in due {
            let Some(neighbour) = neighbours.get(&address).filter(|n| n.answers()) else {
                continue;
            };
            if catalog.get(&chunk).is_some_and(|known| known.claims.has(neighbour.flag)) {
                self.start(cx, catalog, neighbours, nonces, (address, chunk));
            } else {
                self.routine(cx, catalog, neighbours, nonces, address);
            }
        }
    }

    fn excuse(&mut self, now: Time, all: &mut Neighbours, neighbour: Address, chunk: Address) {
        let excuses = self.excuses.entry(neighbour).or_default();
        *excuses = excuses.saturating_add(1);
        if *excuses < EXCUSES {
            self.again.insert(neighbour, (now + AGAIN_AFTER, chunk));
        } else {
            all.note(&neighbour, |n| (n.fails_challenges, n.unproved) = (true, Some(chunk)));
        }
    }

    /// Challenges one of the neighbour's claims: the one that it could not prove, or any.
    pub fn routine(
        &mut self,
        cx: &mut Context,
        catalog: &Catalog,
        neighbours: &mut Neighbours,
        nonces: &mut Nonces,
        address: Address,
    ) {
        let Some(neighbour) = neighbours.get(&address) else { return };
        if cx.now < neighbour.penalised_until {
            return;
        } else if let Some(chunk) = neighbour.unproved {
            return self.suspect(cx, neighbours, address, chunk);
        }
        let known = catalog.under(neighbours.share().prefix(), None);
        let mut claimed = known.filter(|(_, known)| known.claims.has(neighbour.flag));
        let count = claimed.clone().count();
        if let Some((chunk, _)) = claimed.nth(nonces.rng().usize(..count.max(1))) {
            self.start(cx, catalog, neighbours, nonces, (address, *chunk));
        } else {
            self.excuses.remove(&address);
            neighbours.note(&address, |neighbour| neighbour.fails_challenges = false);
        }
    }

    /// Challenges the neighbour's claim to a chunk in the catalog.
    pub fn start(
        &mut self,
        cx: &mut Context,
        catalog: &Catalog,
        neighbours: &Neighbours,
        nonces: &mut Nonces,
        (neighbour, chunk): (Address, Address),
    ) {
        if let Some(known) = catalog.get(&chunk) {
            let stage = ChallengeStage::Read(sample(nonces, known.len));
            self.ask(cx, neighbours, Challenge { neighbour, chunk, stage });
        }
    }

    /// Looks into a chunk that the neighbour has not produced.
    pub fn suspect(
        &mut self,
        cx: &mut Context,
        all: &Neighbours,
        neighbour: Address,
        chunk: Address,
    ) {
        self.ask(cx, all, Challenge { neighbour, chunk, stage: ChallengeStage::List(cx.now) });
    }

    /// The same for a chunk that another member has named. The neighbour may lie only now and then.
    pub fn follow_up(
        &mut self,
        cx: &mut Context,
        catalog: &Catalog,
        neighbours: &Neighbours,
        nonces: &mut Nonces,
        (neighbour, chunk): (Address, Address),
    ) {
        self.sampled.retain(|_, at| cx.now - *at < EXTRA_SAMPLES_EVERY);
        if let Entry::Vacant(sampled) = self.sampled.entry(neighbour) {
            sampled.insert(cx.now);
            let stage = extra_sample(catalog, nonces, &chunk, EXTRA_SAMPLES);
            self.ask(cx, neighbours, Challenge { neighbour, chunk, stage });
        }
        self.suspect(cx, neighbours, neighbour, chunk);
    }

    fn ask(&mut self, cx: &mut Context, neighbours: &Neighbours, challenge: Challenge) {
        let mut open = self.open.values().filter(|it| it.is_extra() == challenge.is_extra());
        let under_way = open.any(|other| other.neighbour == challenge.neighbour);
        let Some(neighbour) = neighbours.get(&challenge.neighbour).filter(|_| !under_way) else {
            return;
        };
        let address = challenge.chunk;
        let read = |range| wire::Request::Read { address, range: Some(range) };
        let (request, slack) = match challenge.stage.clone() {
            ChallengeStage::Read(range) | ChallengeStage::Extra(range, _) => {
                (read(range), Duration::ZERO)
            }
            stage @ (ChallengeStage::List(_) | ChallengeStage::ListAround) => {
                let depth = match stage {
                    ChallengeStage::List(_) => Prefix::MAX_DEPTH,
                    _ => Prefix::MAX_DEPTH.min(cx.section.prefix().depth() + AROUND_BITS),
                };
                let prefix = Prefix::of(&address, depth);
                let share = Share::new((address, Radius::UNLIMITED), prefix, [], 1);
                (Request::ListShare { share, prefix, after: None }.into(), Duration::ZERO)
            }
            ChallengeStage::LastChance(range, slack, _) => (read(range), slack),
        };
        for _ in 0..if challenge.is_last_chance() { LAST_CHANCES } else { 1 } {
            let call = neighbour.call(cx, request.clone(), CHALLENGE_TIMEOUT + slack);
            self.open.insert(call, challenge.clone());
        }
    }

    pub fn callee(&self, id: CallId) -> Option<Address> {
        self.open.get(&id).map(|challenge| challenge.neighbour)
    }

    /// Says whether the neighbour has taken a claim back, so that others may be out of date too.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        catalog: &mut Catalog,
        neighbours: &mut Neighbours,
        nonces: &mut Nonces,
        (id, result): (CallId, CallResult),
    ) -> bool {
        use wire::Response::{Custody, Refused, Slice};
        let Some(Challenge { neighbour, chunk, stage }) = self.open.remove(&id) else {
            return false;
        };
        let Some(flag) = neighbours.get(&neighbour).map(|n| n.flag) else { return false };
        let (ask, answer) = (|stage| Challenge { neighbour, chunk, stage }, said(result));
        if let ChallengeStage::LastChance(range, slack, had_served) = &stage {
            let is_twin = |it: &Challenge| it.neighbour == neighbour && it.is_last_chance();
            let serves = matches!(&answer, Ok(Slice(slice)) if slice.verify(chunk, range).is_ok());
            // A swamped neighbour takes only two or three of the calls.
            let says_nothing = matches!(answer, Err(_) | Ok(Refused(Refusal::Busy)));
            let served = usize::from(*had_served) + usize::from(serves);
            let twins = Vec::from_iter(self.open.values_mut().filter(|it| is_twin(it)));
            if (serves || says_nothing) && served < 2 && served + twins.len() >= 2 {
                for twin in twins {
                    twin.stage = ChallengeStage::LastChance(range.clone(), *slack, served > 0);
                }
                return false;
            }
            self.open.extract_if(.., |_, it| is_twin(it)).for_each(|(id, _)| cx.out.cancel(id));
        }
        match (stage, answer) {
            (
                ChallengeStage::Read(range)
                | ChallengeStage::LastChance(range, ..)
                | ChallengeStage::Extra(range, _),
                Ok(Slice(slice)),
            ) if slice.verify(chunk, &range).is_err() => {
                neighbours.note(&neighbour, |n| {
                    (n.fails_challenges, n.unproved) = (true, Some(chunk));
                    n.penalised_until = cx.now + PENALTY;
                });
            }
            (ChallengeStage::Extra(_, 0), _) => {}
            (ChallengeStage::Extra(_, left), _) => {
                self.ask(cx, neighbours, ask(extra_sample(catalog, nonces, &chunk, left)));
            }
            (ChallengeStage::Read(_) | ChallengeStage::LastChance(..), Ok(Slice(_))) => {
                self.excuses.remove(&neighbour);
                neighbours.note(&neighbour, |n| {
                    if n.penalised_until <= cx.now {
                        (n.fails_challenges, n.unproved, n.proved_at) = (false, None, cx.now);
                    }
                });
            }
            (ChallengeStage::Read(_), _) => {
                self.ask(cx, neighbours, ask(ChallengeStage::List(cx.now)))
            }
            (ChallengeStage::List(since), Ok(Custody(Response::List { chunks, .. }))) => {
                let Some((_, claimed)) = chunks.into_iter().find(|listed| listed.0 == chunk) else {
                    let had_claimed = catalog.get(&chunk).is_some_and(|it| it.claims.has(flag));
                    catalog.disclaim(flag, &chunk);
                    neighbours
                        .note(&neighbour, |n| n.unproved = n.unproved.filter(|c| *c != chunk));
                    if had_claimed {
                        self.excuse(cx.now, neighbours, neighbour, chunk);
                    } else {
                        // Another member has named the chunk, and may have made it up.
                        self.ask(cx, neighbours, ask(ChallengeStage::ListAround));
                    }
                    return had_claimed;
                };
                let range = sample(nonces, catalog.copy(&chunk).map_or(claimed, |known| known.len));
                let stage = ChallengeStage::LastChance(range, (cx.now - since) * SLACK, false);
                self.ask(cx, neighbours, ask(stage));
            }
            (ChallengeStage::ListAround, Ok(Custody(Response::List { chunks, .. })))
                if chunks.iter().all(|listed| listed.0 != chunk) =>
            {
                self.again.insert(neighbour, (cx.now + AGAIN_AFTER, chunk));
            }
            // It may be swamped, or have just fetched the chunk. Whether it is gone is for a probe to say.
            (ChallengeStage::List(_), Err(_) | Ok(Refused(Refusal::Busy)))
            | (ChallengeStage::ListAround, _) => {
                neighbours.note(&neighbour, |n| n.unproved = Some(chunk));
                self.excuse(cx.now, neighbours, neighbour, chunk);
            }
            (ChallengeStage::List(_) | ChallengeStage::LastChance(..), _) => {
                neighbours
                    .note(&neighbour, |n| (n.fails_challenges, n.unproved) = (true, Some(chunk)));
            }
        }
        false
    }
}

/// The first of `count` extra samples.
fn extra_sample(
    catalog: &Catalog,
    nonces: &mut Nonces,
    chunk: &Address,
    count: usize,
) -> ChallengeStage {
    let len = catalog.copy(chunk).map_or(0, |known| known.len);
    ChallengeStage::Extra(sample(nonces, len), count - 1)
}
