//! Finds out whether a neighbour has what it claims.
//!
//! A *challenge* reads a random range of a claimed chunk, as a reader would. An honest node may
//! fail it: its copy has rotted, or has been deleted since. But then it stops claiming the chunk.
//! So a neighbour is *failing* only if it goes on listing the chunk, and then fails again.
//! But no honest node sends wrong bytes. One that does is failing at once, and for some minutes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::crypto::Nonces;
use crate::custody::catalog::Catalog;
use crate::custody::neighbours::Neighbours;
use crate::custody::proofs::sample;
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
/// How long one that has sent wrong bytes stays failing, whatever it proves. Otherwise one that lies
/// only now and then would be cleared by its next answer, before anyone has stood in for it.
const PENALTY: Duration = Duration::from_secs(180);
/// Each adult that would stand in must catch a liar for itself, and gets only a few looks in the time to
/// repair. With these, one that lies in every other answer passes a look once in 500 times.
const EXTRA_SAMPLES: usize = 8;

#[derive(Clone, Debug)]
enum ChallengeStage {
    Read(Range<u32>),
    /// Since when.
    List(Time),
    LastChance(Range<u32>, Duration),
    /// Only wrong bytes count here, or a lossy link would make many more look failing.
    Extra(Range<u32>),
}

#[derive(Clone, Debug)]
struct Challenge {
    neighbour: Address,
    chunk: Address,
    stage: ChallengeStage,
}

/// At most one for each neighbour, and [`EXTRA_SAMPLES`] beside it.
#[derive(Clone, Debug, Default)]
pub struct Challenges(BTreeMap<CallId, Challenge>);

impl Challenges {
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
        let mut claimed = known.filter(|(_, known)| known.claims & neighbour.flag != 0);
        let count = claimed.clone().count();
        if let Some((chunk, _)) = claimed.nth(nonces.rng().usize(..count.max(1))) {
            self.start(cx, catalog, neighbours, nonces, (address, *chunk));
        } else {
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
        let len = catalog.copy(&chunk).map_or(0, |known| known.len);
        // Looks at one that is full take no turns, so it could have samples pile up unanswered.
        let open = self.0.values().filter(|it| it.neighbour == neighbour).count();
        for _ in open..EXTRA_SAMPLES {
            let stage = ChallengeStage::Extra(sample(nonces, len));
            self.ask(cx, neighbours, Challenge { neighbour, chunk, stage });
        }
        self.suspect(cx, neighbours, neighbour, chunk);
    }

    fn ask(&mut self, cx: &mut Context, neighbours: &Neighbours, challenge: Challenge) {
        let mut open = self.0.values().filter(|it| !matches!(it.stage, ChallengeStage::Extra(_)));
        let under_way = open.any(|other| other.neighbour == challenge.neighbour);
        let Some(neighbour) = neighbours.get(&challenge.neighbour).filter(|_| !under_way) else {
            return;
        };
        let address = challenge.chunk;
        let read = |range| wire::Request::Read { address, range: Some(range) };
        let (request, slack) = match challenge.stage.clone() {
            ChallengeStage::Read(range) | ChallengeStage::Extra(range) => {
                (read(range), Duration::ZERO)
            }
            ChallengeStage::List(_) => {
                let prefix = Prefix::of(&address, Prefix::MAX_DEPTH);
                let share = Share::new((address, Radius::UNLIMITED), prefix, [], 1);
                (Request::ListShare { share, prefix, after: None }.into(), Duration::ZERO)
            }
            ChallengeStage::LastChance(range, slack) => (read(range), slack),
        };
        self.0.insert(neighbour.call(cx, request, CHALLENGE_TIMEOUT + slack), challenge);
    }

    pub fn callee(&self, id: CallId) -> Option<Address> {
        self.0.get(&id).map(|challenge| challenge.neighbour)
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        catalog: &mut Catalog,
        neighbours: &mut Neighbours,
        nonces: &mut Nonces,
        (id, result): (CallId, CallResult),
    ) {
        use wire::Response::{Custody, Refused, Slice};
        let Some(Challenge { neighbour, chunk, stage }) = self.0.remove(&id) else { return };
        let Some(flag) = neighbours.get(&neighbour).map(|neighbour| neighbour.flag) else { return };
        let stage = match (stage, said(result)) {
            (
                ChallengeStage::Read(range)
                | ChallengeStage::LastChance(range, _)
                | ChallengeStage::Extra(range),
                Ok(Slice(slice)),
            ) if slice.verify(chunk, &range).is_err() => {
                return neighbours.note(&neighbour, |n| {
                    (n.fails_challenges, n.unproved) = (true, Some(chunk));
                    n.penalised_until = cx.now + PENALTY;
                });
            }
            (ChallengeStage::Extra(_), _) => return,
            (ChallengeStage::Read(_) | ChallengeStage::LastChance(..), Ok(Slice(_))) => {
                return neighbours.note(&neighbour, |n| {
                    if n.penalised_until <= cx.now {
                        (n.fails_challenges, n.unproved, n.proved_at) = (false, None, cx.now);
                    }
                });
            }
            (ChallengeStage::Read(_), _) => ChallengeStage::List(cx.now),
            (ChallengeStage::List(since), Ok(Custody(Response::List { chunks, .. }))) => {
                let Some((_, claimed)) = chunks.into_iter().find(|listed| listed.0 == chunk) else {
                    catalog.disclaim(flag, &chunk);
                    return neighbours
                        .note(&neighbour, |n| n.unproved = n.unproved.filter(|c| *c != chunk));
                };
                let range = sample(nonces, catalog.copy(&chunk).map_or(claimed, |known| known.len));
                ChallengeStage::LastChance(range, (cx.now - since) * SLACK)
            }
            // It is gone or swamped. That is for a probe to say, and the next anti-entropy round asks again.
            (ChallengeStage::List(_), Err(_) | Ok(Refused(Refusal::Busy))) => {
                return neighbours.note(&neighbour, |n| n.unproved = Some(chunk));
            }
            (ChallengeStage::List(_) | ChallengeStage::LastChance(..), _) => {
                return neighbours
                    .note(&neighbour, |n| (n.fails_challenges, n.unproved) = (true, Some(chunk)));
            }
        };
        self.ask(cx, neighbours, Challenge { neighbour, chunk, stage });
    }
}
