//! Finds out whether a neighbour answers, and whether it has what it claims.
//!
//! A *probe* follows a failed call or a doubt. It
//! is a ping, which waits for no transfer, so a busy neighbour is not taken for a dead one.
//!
//! A *challenge* reads a random range of a claimed chunk, as a reader would. An honest node may
//! fail it: its copy has rotted, or has been deleted since. But then it stops claiming the chunk.
//! So a neighbour is *failing* only if it goes on listing the chunk, and then fails again.
//!
//! Each node is challenged every minute by its *wardens*: the four nearest to it that have a chunk
//! in common with it. So one that withholds its chunks is found in time, unless four more lie.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::catalog::{Catalog, Flags};
use super::neighbours::{Neighbour, Neighbours};
use super::said;
use crate::crypto::Nonces;
use crate::io::{CallId, CallResult, Context};
use crate::network::RECEIPTS;
use crate::share::Share;
use crate::wire::custody::{Request, Response};
use crate::wire::{self, Refusal};
use crate::{Address, Prefix, Time};

/// Time to open a connection over a poor link.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// A node that misses many neighbours at once may itself be the slow one, and each that it gives up
/// on makes it dial more. So it waits that long again for each three, up to so many times.
const MOST_PATIENCE: u32 = 6;
/// Missed probes that make a neighbour unreachable.
const MISSES: u32 = 2;
/// The wait after the nth missed probe is n times this, up to `LONGEST_PAUSES`.
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSES: u32 = 20;
/// A challenge is a kilobyte. One that takes longer is of no use to a reader.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The last chance is longer by this many times what the list took, since a link or a machine
/// that is merely overloaded is slow for both.
const SLACK: u32 = 8;
/// A ward's proof stands for this long, so it is challenged at every third visit. With half a minute
/// for the verdict, that leaves half of the promised three minutes for those who stand in.
const PROOF_LASTS: Duration = Duration::from_secs(50);
/// One leaf of BLAKE3, the least that can be proved.
const SAMPLE_BYTES: u32 = 1024;

/// A range of a chunk of `len` bytes that its keeper could not have foreseen.
pub fn sample(nonces: &mut Nonces, len: u32) -> Range<u32> {
    let start = nonces.rng().u32(..len.div_ceil(SAMPLE_BYTES).max(1)) * SAMPLE_BYTES;
    start..start.saturating_add(SAMPLE_BYTES)
}

/// The neighbours whose warden this node is, and whose proof is due. They are next to it on the
/// ring of addresses more often than not, and then a connection is open already.
/// `claims` has each set of neighbours that claim some chunk.
pub fn wards(cx: &Context, neighbours: &Neighbours, claims: &BTreeSet<Flags>) -> Vec<Address> {
    let is_warden = |(ward, neighbour): &(&Address, &Neighbour)| {
        let shared = claims.iter().filter(|flags| *flags & neighbour.flag != 0);
        let partners = shared.fold(0, |all, flags| all | flags);
        let nearer = neighbours.iter().filter(|(other, n)| {
            let is_nearer = other != ward && other.distance(ward) < cx.address.distance(ward);
            is_nearer && n.is_sound() && partners & n.flag != 0
        });
        partners != 0 && nearer.count() < RECEIPTS
    };
    let due =
        neighbours.iter().filter(|(_, n)| n.is_sound() && cx.now - n.proved_at >= PROOF_LASTS);
    due.filter(is_warden).map(|(address, _)| *address).collect()
}

#[derive(Debug)]
enum Probe {
    Sent(CallId),
    Due(Time),
}

#[derive(Debug, Default)]
pub struct Probes {
    /// The neighbours that are being probed, each with its misses so far.
    open: BTreeMap<Address, (Probe, u32)>,
    /// How often of late one that was given up on has answered. That shows this node, or the whole
    /// network, to be slow, where a timer or a count of misses cannot tell slow from dead.
    pub strain: u32,
}

impl Probes {
    pub fn request(&mut self, now: Time, neighbour: Address) {
        self.open.entry(neighbour).or_insert((Probe::Due(now), 0));
    }

    /// The neighbour has been heard from.
    pub fn answered(&mut self, neighbours: &mut Neighbours, neighbour: Address) {
        if let Some((_, misses)) = self.open.remove(&neighbour) {
            self.strain = MOST_PATIENCE.min(self.strain + u32::from(misses >= MISSES));
            neighbours.note(&neighbour, |neighbour| neighbour.silent_since = None);
        }
    }

    pub fn callee(&self, id: CallId) -> Option<Address> {
        let waits = |probe: &Probe| matches!(probe, Probe::Sent(call) if *call == id);
        self.open.iter().find(|(_, (probe, _))| waits(probe)).map(|(address, _)| *address)
    }

    pub fn missed(&mut self, now: Time, neighbours: &mut Neighbours, neighbour: Address) {
        let Some((probe, misses)) = self.open.get_mut(&neighbour) else { return };
        *misses = LONGEST_PAUSES.min(*misses + 1);
        *probe = Probe::Due(now + PAUSE * *misses);
        if *misses == MISSES {
            neighbours.note(&neighbour, |neighbour| neighbour.silent_since = Some(now));
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.open
            .values()
            .filter_map(|(p, _)| if let Probe::Due(at) = p { Some(*at) } else { None })
            .min()
    }

    pub fn send_due(&mut self, cx: &mut Context, neighbours: &Neighbours) {
        let timeout =
            PROBE_TIMEOUT * MOST_PATIENCE.min(1 + self.strain + self.open.len() as u32 / 3);
        self.open.retain(|address, (probe, _)| {
            let Some(neighbour) = neighbours.get(address) else { return false };
            if matches!(*probe, Probe::Due(at) if at <= cx.now) {
                *probe = Probe::Sent(neighbour.call(cx, wire::Request::Ping, timeout));
            }
            true
        });
    }
}

#[derive(Clone, Debug)]
enum Stage {
    Read(Range<u32>),
    /// Since when.
    List(Time),
    LastChance(Range<u32>, Duration),
}

#[derive(Debug)]
struct Challenge {
    neighbour: Address,
    chunk: Address,
    stage: Stage,
}

/// At most one for each neighbour.
#[derive(Debug, Default)]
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
        if let Some(chunk) = neighbour.unproved {
            return self.doubt(cx, neighbours, address, chunk);
        }
        let known = catalog.under(neighbours.share().prefix(), None);
        let mut claimed = known.filter(|(_, known)| known.claims & neighbour.flag != 0);
        let count = claimed.clone().count();
        if let Some((chunk, _)) = claimed.nth(nonces.rng().usize(..count.max(1))) {
            self.start(cx, catalog, neighbours, nonces, (address, *chunk));
        } else {
            neighbours.note(&address, |neighbour| neighbour.failing = false);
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
            let stage = Stage::Read(sample(nonces, known.len));
            self.ask(cx, neighbours, Challenge { neighbour, chunk, stage });
        }
    }

    /// Looks into a chunk that the neighbour has not produced.
    pub fn doubt(
        &mut self,
        cx: &mut Context,
        all: &Neighbours,
        neighbour: Address,
        chunk: Address,
    ) {
        self.ask(cx, all, Challenge { neighbour, chunk, stage: Stage::List(cx.now) });
    }

    fn ask(&mut self, cx: &mut Context, neighbours: &Neighbours, challenge: Challenge) {
        let under_way = self.0.values().any(|other| other.neighbour == challenge.neighbour);
        let Some(neighbour) = neighbours.get(&challenge.neighbour).filter(|_| !under_way) else {
            return;
        };
        let address = challenge.chunk;
        let read = |range| wire::Request::Read { address, range: Some(range) };
        let (request, slack) = match challenge.stage.clone() {
            Stage::Read(range) => (read(range), Duration::ZERO),
            Stage::List(_) => {
                let prefix = Prefix::of(&address, Prefix::MAX_DEPTH);
                let share = Share::new(address, prefix, [], 1);
                (Request::ListShare { share, prefix, after: None }.into(), Duration::ZERO)
            }
            Stage::LastChance(range, slack) => (read(range), slack),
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
            (Stage::Read(range) | Stage::LastChance(range, _), Ok(Slice(slice)))
                if slice.verify(chunk, &range).is_ok() =>
            {
                let passed = (false, None, cx.now);
                return neighbours
                    .note(&neighbour, |n| (n.failing, n.unproved, n.proved_at) = passed);
            }
            (Stage::Read(_), _) => Stage::List(cx.now),
            (Stage::List(since), Ok(Custody(Response::List { chunks, .. }))) => {
                let Some((_, claimed)) = chunks.into_iter().find(|listed| listed.0 == chunk) else {
                    catalog.disclaim(flag, &chunk);
                    return neighbours
                        .note(&neighbour, |n| n.unproved = n.unproved.filter(|c| *c != chunk));
                };
                let held = catalog.get(&chunk).filter(|known| known.held);
                let range = sample(nonces, held.map_or(claimed, |known| known.len));
                Stage::LastChance(range, (cx.now - since) * SLACK)
            }
            // It is gone or swamped. That is for a probe to say, and the next visit asks again.
            (Stage::List(_), Err(_) | Ok(Refused(Refusal::Busy))) => {
                return neighbours.note(&neighbour, |n| n.unproved = Some(chunk));
            }
            (Stage::List(_) | Stage::LastChance(..), _) => {
                return neighbours
                    .note(&neighbour, |n| (n.failing, n.unproved) = (true, Some(chunk)));
            }
        };
        self.ask(cx, neighbours, Challenge { neighbour, chunk, stage });
    }
}
