//! When a node may say that it lacks nothing as a holder. Vacancies close on that word, and a
//! novice vouches with it.
//!
//! What it has no room for, or cannot get, it may lack if the other four holders have it.

use std::cell::LazyCell;

use crate::Address;
use crate::custody::catalog::{Catalog, Known};
use crate::custody::neighbours::Neighbours;
use crate::history::Generation;
use crate::io::Context;
use crate::network::RECEIPTS;

#[derive(Debug, Default)]
pub struct Completeness {
    /// The latest generation in which the node has lacked nothing, or 0.
    pub latest: Generation,
    /// The promotion for which the node vouches, for as long as it is a novice.
    pub vouches_since: Option<Generation>,
}

impl Completeness {
    /// Looks again. `owed` chunks are still to be fetched as a holder's, and can be.
    pub fn update(&mut self, cx: &Context, catalog: &Catalog, neighbours: &Neighbours, owed: u64) {
        let anchored = LazyCell::new(|| anchored(cx, neighbours));
        // Any claim counts: one that leaves, is slow or has failed may still have the last copy.
        let may_lack = |(chunk, known): (&Address, &Known)| {
            known.claims == 0 || !neighbours.duty().holds(chunk) || anchored(chunk, known)
        };
        let is_complete = owed == 0 && neighbours.is_informed() && catalog.missing().all(may_lack);
        if is_complete {
            self.latest = cx.section.generation;
        }
        let losses = &cx.section.losses;
        // One that has returned may have brought the only copies.
        let is_spread = || {
            let mut all = catalog.under(cx.section.prefix(), None);
            !losses.misses(&cx.key.public()) || all.all(|(a, k)| !k.held || anchored(a, k))
        };
        let promoted =
            cx.member().filter(|_| losses.novices.contains(&cx.address)).map(|m| m.since);
        self.vouches_since =
            promoted.filter(|_| promoted == self.vouches_since || is_complete && is_spread());
    }
}

/// Gives a function that says whether four of a chunk's holders have it, by their own word.
fn anchored(cx: &Context, neighbours: &Neighbours) -> impl Fn(&Address, &Known) -> bool {
    let others = neighbours.iter().filter(|(address, _)| cx.section.prefix().covers(address));
    let duties: Vec<_> = others.map(|(a, n)| (n.flag, neighbours.duty_of(cx, *a))).collect();
    move |chunk, known| {
        let claimants = duties.iter().filter(|(flag, _)| known.claims & flag != 0);
        let duties = claimants.map(|(_, duty)| duty).chain(known.held.then_some(neighbours.duty()));
        duties.filter(|duty| duty.holds(chunk)).count() >= RECEIPTS
    }
}
