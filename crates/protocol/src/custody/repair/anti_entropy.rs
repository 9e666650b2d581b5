//! Anti-entropy: whom a node reconciles with and challenges when nothing has happened.
//!
//! Each node is challenged every minute by the four adults nearest to it that have a chunk
//! in common with it. So one that withholds its chunks is found in time, unless four more lie.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::crypto::Nonces;
use crate::custody::catalog::Catalog;
use crate::custody::flags::Flags;
use crate::custody::neighbours::{Neighbour, Neighbours};
use crate::io::Context;
use crate::network::RECEIPTS;
use crate::wire::NoteBody;
use crate::{Address, Hash, Time};

/// Each round, the node reconciles with one neighbour and challenges it. That usually needs a new
/// connection, which is nearly all that an idle node's custody costs.
const ROUND_EVERY: Duration = Duration::from_secs(20);
/// A neighbour is challenged again this long after it last passed, which is in every third round.
/// Finding that it fails takes half a minute more. That leaves half of the promised three minutes
/// for others to fetch its chunks.
const PROOF_LASTS: Duration = Duration::from_secs(50);

#[derive(Clone)]
pub struct AntiEntropy {
    pub next_at: Time,
    /// Whose turn the latest was.
    pub last: Option<Address>,
}

impl AntiEntropy {
    pub fn new(now: Time, nonces: &mut Nonces) -> Self {
        Self { next_at: now + ROUND_EVERY * nonces.rng().u32(50..100) / 100, last: None }
    }

    /// Begins an anti-entropy round, and says whose turn it is.
    pub fn advance(&mut self, cx: &Context, neighbours: &Neighbours) -> Option<Address> {
        // Each node has an order of its own, so that every node is checked often by someone.
        let turn = |address: &Address| Hash::of("visit", &(cx.address, address));
        let last = self.last.as_ref().map(turn);
        let close = neighbours.within_reach().map(|(address, _)| *address);
        self.last = close.min_by_key(|address| (Some(turn(address)) <= last, turn(address)));
        self.next_at = cx.now + ROUND_EVERY;
        self.last
    }

    /// First the neighbour of this round, as the connection is open, or else any that claims a
    /// chunk. Then those that have missed a challenge or are named, and those for which this node is one of
    /// the four nearest.
    pub fn whom_to_challenge(
        &self,
        cx: &Context,
        catalog: &Catalog,
        neighbours: &Neighbours,
        nonces: &mut Nonces,
    ) -> Vec<Address> {
        let mut sets = BTreeSet::new();
        sets.extend(
            catalog.under(neighbours.share().prefix(), None).map(|(_, known)| &known.claims),
        );
        let claims = Flags::union(sets.iter().copied());
        let claimants = neighbours.within_reach().filter(|(_, n)| claims.has(n.flag));
        let claimants: Vec<_> = claimants.map(|(address, _)| *address).collect();
        let this_turn = self.last.filter(|address| claimants.contains(address));
        let first = this_turn.or_else(|| nonces.rng().choice(claimants));
        let answering = neighbours.iter().filter(|(_, neighbour)| neighbour.answers());
        let suspected = answering.filter(|(_, n)| n.misses > 0 || n.is_named).map(|(a, _)| *a);
        first.into_iter().chain(suspected).chain(due_for_challenge(cx, neighbours, &sets)).collect()
    }
}

/// The neighbours that it falls to this node to challenge, and whose proof is due. They are next to it on the
/// ring of addresses more often than not, and then a connection is open already.
/// `claims` has each set of neighbours that claim some chunk.
fn due_for_challenge(
    cx: &Context,
    neighbours: &Neighbours,
    claims: &BTreeSet<&Flags>,
) -> Vec<Address> {
    let is_challenger = |(subject, neighbour): &(&Address, &Neighbour)| {
        let shared = claims.iter().copied().filter(|flags| flags.has(neighbour.flag));
        let partners = Flags::union(shared);
        let nearer = neighbours.iter().filter(|(other, n)| {
            let is_nearer =
                other != subject && other.distance(subject) < cx.address.distance(subject);
            is_nearer && n.copies_count() && partners.has(n.flag)
        });
        neighbours.is_adult() && !partners.is_empty() && nearer.count() < RECEIPTS
    };
    let due =
        neighbours.iter().filter(|(_, n)| n.copies_count() && cx.now - n.proved_at >= PROOF_LASTS);
    due.filter(is_challenger).map(|(address, _)| *address).collect()
}

/// Tells an elder of the overdue neighbours, as those who watch them on the ring may be keeping quiet. Not
/// if several are: then the quorum is lost or this node is starved, and dialling would only add to that.
pub fn report_overdue(cx: &mut Context, neighbours: &Neighbours, nonces: &mut Nonces) {
    let overdue = neighbours.overdue(cx.now);
    if (1..RECEIPTS).contains(&overdue.len())
        && let Some(seat) = nonces.rng().choice(&cx.section.authority.seats)
        && seat.address != cx.address
    {
        cx.notify(seat.key, NoteBody::Suspect(overdue));
    }
}
