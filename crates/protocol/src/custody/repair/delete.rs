//! **The rule for deleting:** a copy goes only if the node does not want it, and the chunk's five
//! holders, all strictly closer, have each proved a random range of it in one generation.
//!
//! If none of them has the chunk, it is handed to them first. If some have it, the others will
//! fetch it from those, and the next pass looks again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::challenge::sample;
use crate::chunk::Chunk;
use crate::contact::Book;
use crate::crypto::Nonces;
use crate::custody::catalog::Known;
use crate::custody::neighbours::{Neighbour, Neighbours};
use crate::custody::shelf::{Purpose, Shelf, Work};
use crate::history::{Generation, Mark, Section};
use crate::io::{CallId, CallResult, Context};
use crate::network::HOLDERS;
use crate::wire::custody::{Request, Response};
use crate::wire::{self, Reply};
use crate::{Address, Hash, Peer, Prefix, PublicKey};

/// Chunks that are looked into at once. Each is five small calls, so a round trip sets the pace.
const AT_ONCE: usize = 4;
/// Proofs go last on the link, and a handed chunk may take a slow one long.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The most chances that are skipped after passes that deleted nothing.
const MAX_SKIPS: u32 = 7;

/// One chunk that is being looked into.
#[derive(Debug)]
struct Case {
    /// The generation whose holders are asked.
    mark: Mark,
    calls: usize,
    proofs: usize,
    lacking: Vec<Peer>,
}

#[derive(Debug)]
enum Errand {
    Prove(Peer, Range<u32>),
    HandOver(PublicKey),
}

/// The lookup of another section, for chunks that a split has left on this side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Lookup {
    #[default]
    None,
    Wanted(Address),
    Asked(Address),
}

#[derive(Debug, Default)]
pub struct Deleter {
    todo: Vec<Address>,
    cases: BTreeMap<Address, Case>,
    calls: BTreeMap<CallId, (Address, Errand)>,
    /// Holders that have held this pass up. Their other chunks wait for the next.
    lagging: BTreeSet<PublicKey>,
    /// The other sections that this pass has looked up, and how to reach their members.
    abroad: Vec<(Section, BTreeMap<PublicKey, Peer>)>,
    lookup: Lookup,
    /// A holder there has shown this later generation. The next lookup must reach it, or one stale
    /// lead could name the same departed holders for ever.
    shown: Option<Mark>,
    /// Passes since one deleted something, and chances skipped since the last.
    fruitless: u32,
    skipped: u32,
}

impl Deleter {
    /// Something has changed that may let the next pass succeed.
    pub fn hurry(&mut self) {
        self.fruitless = 0;
    }

    /// Begins a pass, if none is under way and the last ones were of use.
    pub fn begin(&mut self, shelf: &Shelf, neighbours: &Neighbours, rng: &mut fastrand::Rng) {
        self.skipped = self.skipped.saturating_add(1);
        if !self.todo.is_empty() || !self.cases.is_empty() || self.skipped < self.fruitless {
            return;
        }
        let (wants, sound) = (neighbours.wants(), neighbours.flags(Neighbour::is_sound));
        // Nobody surveys a newcomer, so it must speak up for chunks that only it has.
        let unseen =
            !neighbours.is_adult() && neighbours.flags(|n| n.close && !n.heard) & sound == 0;
        let due = |(chunk, known): &(&Address, &Known)| {
            known.held && (wants(chunk, known).is_none() || unseen && known.claims & sound == 0)
        };
        self.todo = shelf.catalog.under(Prefix::ROOT, None).filter(due).map(|(a, _)| *a).collect();
        rng.shuffle(&mut self.todo);
        self.lagging.clear();
        self.abroad.clear();
        let fruitless = if self.todo.is_empty() { 0 } else { MAX_SKIPS.min(self.fruitless + 1) };
        (self.skipped, self.fruitless) = (0, fruitless);
    }

    /// Opens as many cases as the limit allows.
    pub fn pump(&mut self, cx: &mut Context, shelf: &Shelf, nonces: &mut Nonces) {
        while self.cases.len() < AT_ONCE
            && self.lookup == Lookup::None
            && let Some(address) = self.todo.pop()
        {
            let Some(known) = shelf.catalog.copy(&address) else {
                continue;
            };
            let Some((mark, holders)) = self.closest(cx, &address, HOLDERS, |_| true) else {
                self.lookup = Lookup::Wanted(address);
                return self.todo.push(address);
            };
            if holders.is_empty() || holders.iter().any(|peer| self.lagging.contains(&peer.key)) {
                continue;
            }
            let case = Case { mark, calls: holders.len(), proofs: 0, lacking: Vec::new() };
            self.cases.insert(address, case);
            for peer in holders {
                let range = sample(nonces, known.len);
                let prove = Request::Prove { address, range: range.clone() };
                let call = cx.out.call(peer.clone(), mark, prove.into(), TIMEOUT);
                self.calls.insert(call, (address, Errand::Prove(peer, range)));
            }
        }
    }

    /// Those of the `count` adults closest to `chunk` that are `chosen`, but for this node, if
    /// its section is known.
    pub fn closest(
        &self,
        cx: &Context,
        chunk: &Address,
        count: usize,
        chosen: impl Fn(&Address) -> bool,
    ) -> Option<(Mark, Vec<Peer>)> {
        let abroad = self.abroad.iter().find(|(section, _)| section.prefix().covers(chunk));
        let section = match abroad {
            _ if cx.section.prefix().covers(chunk) => cx.section,
            abroad => &abroad?.0,
        };
        let peer = |key| abroad.and_then(|(_, peers)| peers.get(&key)).cloned();
        let adults = section.closest(chunk, count).into_iter();
        let others = adults.filter(|(adult, _)| *adult != cx.address && chosen(adult));
        let peers = others.map(|(_, key)| peer(key).unwrap_or_else(|| cx.book.peer(key)));
        Some((section.mark(), peers.collect()))
    }

    /// An address to look up, and the least generation that will do.
    pub fn poll_lookup(&mut self) -> Option<(Address, Generation)> {
        let Lookup::Wanted(address) = self.lookup else { return None };
        self.lookup = Lookup::Asked(address);
        let shown = self.shown.take_if(|mark| mark.prefix.covers(&address));
        Some((address, shown.map_or(0, |mark| mark.generation)))
    }

    pub fn handle_located(
        &mut self,
        own: Prefix,
        book: &Book,
        at: Address,
        found: Option<&Section>,
    ) {
        if self.lookup != Lookup::Asked(at) {
            return;
        }
        self.lookup = Lookup::None;
        match found.filter(|section| section.prefix().covers(&at)) {
            Some(section) => {
                let peers = section.adults().map(|(_, adult)| (adult.key, book.peer(adult.key)));
                self.abroad.push((section.clone(), peers.collect()));
            }
            None => self.todo.retain(|chunk| own.covers(chunk)),
        }
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// Says whether a copy has been deleted.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
        neighbours: &Neighbours,
        (id, result): (CallId, CallResult),
    ) -> bool {
        let Some((address, errand)) = self.calls.remove(&id) else { return false };
        let case = self.cases.get_mut(&address).expect("a case lasts as long as its calls");
        case.calls -= 1;
        let (mark, response) = result.map(|Reply { mark, response }| (mark, response)).ok().unzip();
        if !cx.section.prefix().covers(&address) {
            self.shown = mark.filter(|mark| mark.is_ahead_of(case.mark)).or(self.shown);
        }
        match (errand, response) {
            (Errand::Prove(_, range), Some(wire::Response::Custody(Response::Proof(slice))))
                if slice.verify(address, &range).is_ok() =>
            {
                case.proofs += usize::from(mark == Some(case.mark));
            }
            (Errand::Prove(peer, _), Some(wire::Response::Custody(Response::Missing))) => {
                case.lacking.push(peer);
            }
            (Errand::HandOver(_), Some(wire::Response::Receipt(_))) => self.fruitless = 0,
            (Errand::Prove(Peer { key, .. }, _) | Errand::HandOver(key), _) => {
                self.lagging.insert(key);
            }
        }
        case.calls == 0 && self.close(cx, shelf, neighbours, address)
    }

    fn close(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
        all: &Neighbours,
        chunk: Address,
    ) -> bool {
        let case = &self.cases[&chunk];
        if case.proofs == 0 && !case.lacking.is_empty() {
            shelf.submit(cx, chunk, Work::Check, Purpose::HandOver);
            return false;
        }
        self.lagging.extend(case.lacking.iter().map(|peer| peer.key));
        // A receipt that this node has given since must not lose its copy to older proofs.
        let current = case.mark == cx.section.mark() || !cx.section.prefix().covers(&chunk);
        let unwanted = shelf.catalog.get(&chunk).is_some_and(|k| all.wants()(&chunk, k).is_none());
        let deleted = case.proofs == HOLDERS && current && unwanted && !all.is_keeper(&chunk);
        if deleted {
            shelf.discard(cx, chunk);
            self.fruitless = 0;
        }
        self.cases.remove(&chunk);
        deleted
    }

    /// The disk has read, or failed to read, a chunk that no holder has.
    pub fn hand_over(&mut self, cx: &mut Context, address: Address, chunk: Option<Chunk>) {
        let Some(case) = self.cases.get_mut(&address).filter(|case| case.calls == 0) else {
            return;
        };
        // One is enough: it offers the chunk to the others.
        let mut lacking = std::mem::take(&mut case.lacking).into_iter();
        let Some((peer, chunk)) = lacking.find(|peer| !self.lagging.contains(&peer.key)).zip(chunk)
        else {
            self.cases.remove(&address);
            return;
        };
        let write = wire::Request::Write { address, nonce: Hash(address.0), chunk: Some(chunk) };
        let errand = Errand::HandOver(peer.key);
        self.calls.insert(cx.out.call(peer, case.mark, write, TIMEOUT), (address, errand));
        case.calls = 1;
    }
}
