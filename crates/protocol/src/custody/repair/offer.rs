//! Tells the other keepers of chunks that have just been stored here, and checks that the
//! other holders take writes.
//!
//! Offers only make repair prompt: anti-entropy finds the same chunks, but takes minutes to get
//! round all neighbours. A keeper that was cut off for a moment cannot know that it has missed an
//! offer, so a failed one is repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::custody::catalog::Catalog;
use crate::custody::neighbours::Neighbours;
use crate::io::{CallId, CallResult, Context, earliest, said};
use crate::network::HOLDERS;
use crate::wire;
use crate::wire::custody::{PAGE, Request, Response};
use crate::{Address, Hash, Time};

/// Gathers a burst of writes into one offer, and lets the writer reach the fifth holder first.
const GATHER: Duration = Duration::from_secs(1);
const OFFER_TIMEOUT: Duration = Duration::from_secs(20);
/// A neighbour that misses more than this is away for long enough to notice, and then asks around.
const OFFER_REPEATS: u8 = 2;
/// The time from a write to the check of its other holders, for an answer, and until a second try.
const CHECK_AFTER: Duration = Duration::from_secs(6);

#[derive(Clone, Debug)]
enum CallKind {
    /// With how often it may still be repeated.
    Offer(Request, u8),
    /// Asks a holder for a receipt for this chunk. It is the last chance if the flag is set.
    Check(Address, bool),
}

/// What the check of a holder has shown about a chunk.
pub enum Checked {
    /// It gives a receipt. Whether it can produce the chunk is for a challenge to say.
    Claims(Address),
    Refuses(Address),
}

#[derive(Clone, Debug, Default)]
pub struct Offers {
    /// Each with whether a writer brought it.
    stored: BTreeMap<Address, bool>,
    offer_at: Option<Time>,
    /// When to check which written chunk.
    check: Option<(Time, Address)>,
    /// Holders that have failed one check, with when to ask again about which chunk.
    rechecks: BTreeMap<Address, (Time, Address)>,
    calls: BTreeMap<CallId, (Address, CallKind)>,
}

impl Offers {
    pub fn stored(&mut self, now: Time, chunk: Address, written: bool) {
        if self.stored.len() < PAGE {
            self.stored.insert(chunk, written);
        }
        let soonest = if self.stored.len() < PAGE { now + GATHER } else { now };
        self.offer_at = earliest([self.offer_at, Some(soonest)]);
        if written {
            self.check.get_or_insert((now + CHECK_AFTER, chunk));
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let checks = self.rechecks.values().chain(&self.check).map(|(at, _)| *at);
        checks.chain(self.offer_at).min()
    }

    pub fn send_due(&mut self, cx: &mut Context, catalog: &Catalog, neighbours: &Neighbours) {
        let now = cx.now;
        if self.offer_at.take_if(|at| *at <= now).is_some() {
            self.offer(cx, catalog, neighbours);
        }
        let again = self.rechecks.extract_if(.., |_, (at, _)| *at <= now);
        let mut checks: Vec<_> = again.map(|(holder, (_, chunk))| (holder, chunk, true)).collect();
        if let Some((_, chunk)) = self.check.take_if(|(at, _)| *at <= now) {
            checks.extend(cx.section.holders(&chunk).iter().map(|h| (h.0, chunk, false)));
        }
        for (holder, address, last) in checks {
            if let Some(neighbour) = neighbours.get(&holder).filter(|n| n.answers()) {
                let ask = wire::Request::Write { address, nonce: Hash(address.0), chunk: None };
                let kind = CallKind::Check(address, last);
                self.calls.insert(neighbour.call(cx, ask, CHECK_AFTER), (holder, kind));
            }
        }
    }

    /// A chunk that a publisher has written is offered to all its keepers, even those that have it:
    /// they challenge this node only on chunks that they know it to claim. A fetched chunk is
    /// offered only to the holders that lack it.
    fn offer(&mut self, cx: &mut Context, catalog: &Catalog, neighbours: &Neighbours) {
        let mut offers = BTreeMap::<_, Vec<_>>::new();
        let abroad = cx.section.abroad(cx.notices);
        for (chunk, written) in std::mem::take(&mut self.stored) {
            let Some(known) = catalog.copy(&chunk) else { continue };
            let mut others = if written { cx.network.params().copies() } else { HOLDERS } - 1;
            let keepers = cx.section.keepers(&chunk, cx.network.params(), &abroad);
            for (address, key) in cx.section.closest(&chunk, usize::MAX) {
                let Some(neighbour) = neighbours.get(&address).filter(|n| n.copies_count()) else {
                    continue;
                };
                let has = known.claims.has(neighbour.flag);
                if others > 0 && (written || !has) || written && keepers.contains(&(address, key)) {
                    offers.entry(address).or_default().push((chunk, known.len));
                }
                others = others.saturating_sub(usize::from(has || !neighbour.full));
            }
        }
        for (address, chunks) in offers {
            self.send(cx, neighbours, address, Request::Offer { chunks }, OFFER_REPEATS);
        }
    }

    /// The answer to any offer tells of the room, so this sends an empty one unless one is under way.
    pub fn ask_for_room(&mut self, cx: &mut Context, all: &Neighbours, holder: Address) {
        let mut open = self.calls.values();
        if !open.any(|(to, kind)| *to == holder && matches!(kind, CallKind::Offer(..))) {
            self.send(cx, all, holder, Request::Offer { chunks: Vec::new() }, 0);
        }
    }

    fn send(&mut self, cx: &mut Context, all: &Neighbours, to: Address, offer: Request, left: u8) {
        if let Some(neighbour) = all.get(&to).filter(|neighbour| neighbour.copies_count()) {
            let call = neighbour.call(cx, offer.clone(), OFFER_TIMEOUT);
            self.calls.insert(call, (to, CallKind::Offer(offer, left)));
        }
    }

    pub fn callee(&self, id: CallId) -> Option<Address> {
        self.calls.get(&id).map(|(address, _)| *address)
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        neighbours: &mut Neighbours,
        (id, result): (CallId, CallResult),
    ) -> Option<Checked> {
        let (callee, kind) = self.calls.remove(&id)?;
        match (kind, said(result)) {
            (CallKind::Offer(..), Ok(wire::Response::Custody(Response::Noted { full, room }))) => {
                neighbours.note(&callee, |n| (n.full, n.room) = (full, room));
            }
            (CallKind::Offer(offer, left @ 1..), Err(_)) => {
                self.send(cx, neighbours, callee, offer, left - 1);
            }
            (CallKind::Offer(..), _) => {}
            // A receipt that no writer would accept blocks writes just as a refusal does.
            (CallKind::Check(chunk, _), Ok(wire::Response::Receipt(signature)))
                if cx.section.members.get(&callee).is_some_and(|holder| {
                    let receipt = wire::Receipt { address: chunk, nonce: Hash(chunk.0) };
                    cx.network.verify(&holder.key, &receipt, &signature)
                }) =>
            {
                return Some(Checked::Claims(chunk));
            }
            (CallKind::Check(chunk, false), _) => {
                let at = cx.now + CHECK_AFTER + neighbours.transfer_time();
                self.rechecks.entry(callee).or_insert((at, chunk));
            }
            (CallKind::Check(chunk, true), _) => return Some(Checked::Refuses(chunk)),
        }
        None
    }
}
