//! **The rule for leaving:** a node asks to be let go only once, for every chunk that it holds, four
//! of the *next holders* have proved it. Those are the five closest adults that stay, not counting
//! any that have been caught lying. If one of these *heirs* goes first, it begins again. There is no
//! time limit: its owner can always just stop it. It complains of a full holder that keeps it
//! waiting, as after a write. Its place stays a [vacancy](crate::history::Losses) all the same,
//! as those whom it has passed over may turn out to be the holders.
//!
//! It says that it is leaving, so that its neighbours stand in for it, and from then on gives no
//! member a proof. So of two that leave, the later cannot count on the earlier, and nobody deletes
//! a copy on a leaver's word. If too few stay, the elders merge the section. Only the root cannot
//! merge, and there it is enough that all who stay have the chunk.
//!
//! It takes writes until the chunks that it began with are safe. Then it *closes*: it takes no
//! more, and sees to those that have come since.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::challenge::sample;
use super::delete::Deleter;
use crate::crypto::Nonces;
use crate::custody::catalog::{Catalog, Known};
use crate::custody::neighbours::{Neighbour, Neighbours};
use crate::custody::shelf::{Shelf, Work};
use crate::io::{CallId, CallResult, Context, said};
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::custody::{Request, Response};
use crate::wire::{self, Refusal};
use crate::{Address, Peer, Prefix, PublicKey, Time};

/// How often it asks its neighbours how far they have got.
const ASK_EVERY: Duration = Duration::from_secs(5);
/// Chunks that are looked into at once. On home links that is 17 GB in about two minutes.
const AT_ONCE: usize = 16;
/// The most adults that are asked about one chunk in one attempt.
const MOST_ASKED: usize = 3 * HOLDERS;
/// A proof is a kilobyte. One that does not come is asked for again in a later attempt.
const TIMEOUT: Duration = Duration::from_secs(10);

/// One attempt to find enough copies of one chunk.
#[derive(Debug)]
struct Case {
    len: u32,
    /// Those who have not been asked yet, the first to ask last.
    heirs: Vec<Peer>,
    /// How many more of them are next holders. One that turns out to leave or lie makes way.
    seats: usize,
    /// Proofs that are still needed, and how many of those have been asked for.
    lacking: usize,
    asked: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Open,
    Closed,
    Done,
}

/// A leaver's chunks, on their way to its heirs.
#[derive(Debug)]
pub struct Bequest {
    stage: Stage,
    /// The chunks that must be safe before the next stage.
    owed: BTreeSet<Address>,
    safe: BTreeSet<Address>,
    /// The adults of its own section whose proofs it relies on.
    heirs: BTreeSet<PublicKey>,
    /// The fewest proofs that it has made do with.
    fewest: usize,
    /// Those that are owed and worth an attempt now.
    todo: Vec<Address>,
    cases: BTreeMap<Address, Case>,
    calls: BTreeMap<CallId, (PublicKey, Address, Range<u32>)>,
    ask_at: Time,
}

impl Bequest {
    pub fn new(now: Time, catalog: &Catalog) -> Self {
        let (safe, heirs, todo, cases, calls) = Default::default();
        let owed = catalog.held().collect();
        Self {
            stage: Stage::Open,
            owed,
            safe,
            heirs,
            fewest: RECEIPTS,
            todo,
            cases,
            calls,
            ask_at: now,
        }
    }

    pub fn handle_section(&mut self, cx: &mut Context, catalog: &Catalog) {
        let adults: BTreeSet<_> = cx.section.adults().map(|(_, adult)| adult.key).collect();
        if !self.heirs.is_subset(&adults) {
            self.calls.keys().for_each(|call| cx.out.cancel(*call));
            // Its petition may be on its way, and says nothing of later writes.
            let stage = if self.is_closed() { Stage::Closed } else { Stage::Open };
            *self = Self { stage, ..Self::new(cx.now, catalog) };
        }
    }

    /// Whether the node must take no more chunks.
    pub fn is_closed(&self) -> bool {
        self.stage != Stage::Open
    }

    fn is_done(&self) -> bool {
        self.stage == Stage::Done
    }

    /// Once it is done: how many have proved each chunk.
    pub fn heirs(&self) -> Option<u8> {
        self.is_done().then_some(self.fewest as u8)
    }

    /// How many chunks it is waiting for.
    pub fn owed(&self) -> u64 {
        self.owed.len() as u64
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.is_done()).then_some(self.ask_at)
    }

    /// Whether it is time for another round of surveys.
    pub fn take_due(&mut self, now: Time) -> bool {
        let due = now.reached(self.poll_timeout());
        if due {
            self.ask_at = now + ASK_EVERY;
        }
        due
    }

    /// The surveys have brought news, so each chunk that is owed gets another attempt.
    pub fn plan(&mut self, catalog: &Catalog) {
        self.owed.retain(|chunk| catalog.holds(chunk));
        if self.todo.is_empty() {
            self.todo.extend(&self.owed);
        }
    }

    /// Opens as many cases as the limit allows, and moves on if nothing is owed.
    pub fn pump(
        &mut self,
        cx: &mut Context,
        shelf: &Shelf,
        (neighbours, deleter): (&Neighbours, &Deleter),
        nonces: &mut Nonces,
    ) {
        while self.cases.len() < AT_ONCE
            && let Some(chunk) = self.todo.pop()
        {
            let is_due = self.owed.contains(&chunk) && !self.cases.contains_key(&chunk);
            let known = shelf.catalog.get(&chunk).filter(|_| is_due);
            let case = known.and_then(|known| Case::new(cx, neighbours, deleter, (&chunk, known)));
            if let Some(case) = case {
                self.fewest = self.fewest.min(case.lacking);
                self.pursue(cx, chunk, case, nonces);
            }
        }
        if self.owed.is_empty() && !self.is_done() {
            self.owed = shelf.catalog.held().filter(|chunk| !self.safe.contains(chunk)).collect();
            let storing = shelf.jobs().any(|job| matches!(job.work, Work::Store(_)));
            self.stage = if self.owed.is_empty() && !storing { Stage::Done } else { Stage::Closed };
            if !self.owed.is_empty() {
                self.ask_at = cx.now;
            }
        }
    }

    /// Asks for the proofs that are lacking, and keeps the case for as long as one is awaited.
    fn pursue(&mut self, cx: &mut Context, chunk: Address, mut case: Case, nonces: &mut Nonces) {
        while case.asked < case.lacking
            && case.seats > 0
            && let Some(heir) = case.heirs.pop()
        {
            let range = sample(nonces, case.len);
            let prove = Request::Prove { address: chunk, range: range.clone() };
            let key = heir.key;
            let call = cx.out.call(heir, cx.section.mark(), prove.into(), TIMEOUT);
            self.calls.insert(call, (key, chunk, range));
            case.asked += 1;
            case.seats -= 1;
        }
        if case.lacking == 0 {
            self.owed.remove(&chunk);
            self.safe.insert(chunk);
        } else if case.asked > 0 {
            self.cases.insert(chunk, case);
        }
    }

    /// A chunk that is owed, and for which `adult` is a holder that has no room.
    pub fn held_up_by(
        &self,
        cx: &Context,
        (catalog, neighbours): (&Catalog, &Neighbours),
        adult: Address,
    ) -> Option<Address> {
        let flag = neighbours.get(&adult).filter(|n| n.is_sound() && n.full)?.flag;
        let duty = neighbours.duty_of(cx, adult);
        let lacks = |chunk| catalog.get(chunk).is_some_and(|known| known.claims & flag == 0);
        let surveyed = self.owed.iter().filter(|chunk| neighbours.share().covers(chunk));
        surveyed.filter(|c| lacks(c)).find(|c| duty.holds(c)).copied()
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        nonces: &mut Nonces,
        (id, result): (CallId, CallResult),
    ) {
        let Some((heir, chunk, range)) = self.calls.remove(&id) else { return };
        let mut case = self.cases.remove(&chunk).expect("a case lasts as long as its calls");
        case.asked -= 1;
        match said(result) {
            Ok(wire::Response::Custody(Response::Proof(slice)))
                if slice.verify(chunk, &range).is_ok() =>
            {
                case.lacking -= 1;
                if cx.section.prefix().covers(&chunk) {
                    self.heirs.insert(heir);
                }
            }
            Ok(
                wire::Response::Custody(Response::Proof(_))
                | wire::Response::Refused(Refusal::NotResponsible),
            ) => case.seats += 1,
            _ => {}
        }
        self.pursue(cx, chunk, case, nonces);
    }
}

impl Case {
    /// None if too few can have the chunk yet.
    fn new(
        cx: &Context,
        neighbours: &Neighbours,
        deleter: &Deleter,
        (chunk, known): (&Address, &Known),
    ) -> Option<Self> {
        let leaves = |adult| neighbours.get(adult).is_some_and(|neighbour| neighbour.leaving);
        let staying = cx.section.adults().filter(|(a, _)| **a != cx.address && !leaves(a));
        let lacking = match cx.section.prefix() {
            Prefix::ROOT => staying.take(RECEIPTS).count().max(1),
            _ => RECEIPTS,
        };
        // Within the share, the surveys have shown who is worth asking.
        let surveyed = neighbours.share().covers(chunk);
        let claims = |n: &Neighbour| n.answers() && (!surveyed || known.claims & n.flag != 0);
        let may_have = |p: &Peer| neighbours.with_key(&p.key).map_or(!surveyed, |(_, n)| claims(n));
        let is_heir = |adult: &_| neighbours.get(adult).is_none_or(|n| !n.leaving && !n.failing);
        let (_, mut heirs) = deleter.closest(cx, chunk, usize::MAX, is_heir)?;
        heirs.truncate(MOST_ASKED);
        let seats = HOLDERS.min(heirs.len());
        heirs[..seats].sort_by_key(|heir| !may_have(heir));
        heirs[..seats].get(lacking - 1).filter(|heir| may_have(heir))?;
        heirs.reverse();
        Some(Self { len: known.len, heirs, seats: HOLDERS, lacking, asked: 0 })
    }
}
