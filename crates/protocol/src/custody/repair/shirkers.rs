//! Finds holders that answer, say that they have room, and still do not get their chunks.
//!
//! Such a *shirker* need claim nothing, so no challenge catches it. Its fellow holders see what it lacks,
//! but the adult that should stand in for it does not, as those chunks are outside its share. So they
//! name it, as they do one that fails their challenges. An adult that has seen that or been told
//! *doubts* it: it looks further, and counts it only for the chunks that it claims, like one that is full.
//!
//! A false doubt costs little, as an honest holder does claim its chunks. And it may only be slow, so
//! what is fetched in its place waits behind all that holders need.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::crypto::Nonces;
use crate::custody::catalog::Catalog;
use crate::custody::neighbours::Neighbours;
use crate::io::Context;
use crate::network::{HOLDERS, RECEIPTS};
use crate::{Address, PublicKey, Time};

/// A holder shirks if it gets under a quarter of what it lacks in this time, which is a quarter of the
/// time to repair.
const PATIENCE: Duration = Duration::from_secs(45);
/// The chunks by which that is judged. The holder does not know which they are.
const SAMPLE: usize = 32;
/// Long enough to fetch some of a shirker's chunks, and then to see for oneself.
const REPORT_LASTS: Duration = Duration::from_secs(180);
/// So that no single liar can make a node look further.
const REPORTERS: usize = 2;

#[derive(Clone, Debug)]
struct Lack {
    /// When to judge it.
    due: Time,
    chunks: Vec<Address>,
}

#[derive(Clone, Debug, Default)]
pub struct Shirkers {
    lacks: BTreeMap<Address, Lack>,
    /// When each member last named each adult.
    reports: BTreeMap<Address, BTreeMap<PublicKey, Time>>,
}

impl Shirkers {
    /// The `reporter` says that `member` does not produce some chunk.
    pub fn hear(&mut self, cx: &Context, reporter: PublicKey, member: Address) {
        if cx.section.is_adult(&member) {
            self.reports.entry(member).or_default().insert(reporter, cx.now);
        }
    }

    /// A reconciliation has just shown all that `holder` claims.
    pub fn observe(
        &mut self,
        cx: &Context,
        catalog: &Catalog,
        (neighbours, holder): (&mut Neighbours, Address),
        nonces: &mut Nonces,
    ) {
        let Some(flag) = neighbours.flag(&holder) else { return };
        if !neighbours.stands_in() {
            return;
        }
        let (own, theirs) = (neighbours.share(), neighbours.assigned_share_of(cx, holder));
        let unclaimed = catalog.under(own.prefix(), None).filter(|(_, k)| !k.claims.has(flag));
        let lacking = unclaimed.filter(|(chunk, known)| {
            known.held && theirs.rank(chunk).is_some_and(|rank| rank < HOLDERS) && own.covers(chunk)
        });
        let lacking = Vec::from_iter(lacking.map(|(chunk, _)| *chunk));
        if !lacking.is_empty() && self.lacks.get(&holder).is_some_and(|it| cx.now < it.due) {
            return;
        }
        let before = self.lacks.remove(&holder).map(|lack| lack.chunks).unwrap_or_default();
        let still = Vec::from_iter(before.iter().filter(|it| lacking.binary_search(it).is_ok()));
        let shirked = (still.len() * 4 > before.len() * 3).then(|| *still[0]);
        neighbours.note(&holder, |neighbour| neighbour.shirked = shirked);
        if !lacking.is_empty() {
            let chunks = nonces.rng().choose_multiple(lacking, SAMPLE);
            self.lacks.insert(holder, Lack { due: cx.now + PATIENCE, chunks });
        }
    }

    /// Sets who is doubted on others' word. That is for no more than all holders but one, or two liars
    /// could make a node look at the whole section. Each reporter's one vote is divided among those that
    /// it names, so it takes four liars to outweigh each member that names a real shirker.
    pub fn update(&mut self, now: Time, neighbours: &mut Neighbours) {
        self.lacks.retain(|holder, _| neighbours.get(holder).is_some());
        self.reports.retain(|_, reporters| {
            reporters.retain(|_, at| now - *at < REPORT_LASTS);
            !reporters.is_empty()
        });
        let named = self.reports.iter().filter(|(member, reporters)| {
            reporters.len() >= REPORTERS && neighbours.get(member).is_some_and(|n| n.takes_copies())
        });
        let mut names = BTreeMap::<_, u32>::new();
        for reporter in named.clone().flat_map(|(_, by)| by.keys()) {
            *names.entry(reporter).or_default() += 1;
        }
        let vote = |reporter| u64::from(u32::MAX / names[reporter]);
        let mut named =
            Vec::from_iter(named.map(|(member, by)| (by.keys().map(vote).sum::<u64>(), *member)));
        named.sort_unstable();
        let named = Vec::from_iter(named.iter().rev().take(RECEIPTS).map(|(_, member)| *member));
        for address in Vec::from_iter(neighbours.iter().map(|(address, _)| *address)) {
            neighbours.note(&address, |neighbour| neighbour.is_named = named.contains(&address));
        }
    }

    /// The neighbours to reconcile with in this round: those that are due to be judged, and those whose
    /// claims decide what this node fetches.
    pub fn due(&self, now: Time, neighbours: &Neighbours) -> Vec<Address> {
        let is_due = |holder| self.lacks.get(holder).is_some_and(|lack| lack.due <= now);
        let due =
            neighbours.iter().filter(|(a, n)| n.is_doubted() || n.takes_copies() && is_due(a));
        due.map(|(address, _)| *address).collect()
    }
}
