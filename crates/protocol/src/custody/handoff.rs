//! **The rule for extra copies.** A node that has a chunk which its holders lack hands it to them,
//! in whichever section, and whether or not it is still a member.
//!
//! Holders pull only from their neighbours. They never ask the nodes that have *extra* copies:
//! adults that newer ones have displaced, newcomers, and nodes that are no members. So each of
//! those asks the holders, in bulk, whether they have its extra chunks. It does so when it starts.
//! It asks about a chunk again once so many holders have changed that all who said yes may be gone.
//! A slow round over all chunks catches whatever that misses.
//!
//! Three holders may lie. So if only three say yes, the node asks again once the others have had time
//! to fetch the chunk, and then sends it to one that still lacks it.
//!
//! A node whose invite is revoked must show a holder that a chunk under a revoked grant is no new one.
//! So it sends a [voucher](super::vouchers) along, once it knows that. If that does not help, it gives
//! the chunk to any adult of the section that misses it, which then hands it on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::catalog::Known;
use super::peers::Provers;
use super::proofs::MOST_ASKED;
use super::storage::{Purpose, Storage, Work};
use super::vouchers::Vouchers;
use crate::chunk::{BadChunk, Chunk};
use crate::crypto::Nonces;
use crate::history::{Join, Section, Tip};
use crate::io::{CallId, CallResult, Context, back_off, said};
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::Refusal;
use crate::wire::custody::{PAGE, Request, Response};
use crate::{Address, Prefix, PublicKey, Share, Time, wire};

/// A chunk is not handed over at once if this many holders say that they have it.
/// If more were needed, then after an ordinary outage every extra copy would be pushed to holders
/// that are fetching it anyway.
const ENOUGH: usize = 3;
/// So many more are asked, so that two who deny having a chunk hold nothing up.
const ASKED_BESIDES: usize = HOLDERS - ENOUGH;
/// The wait after a start or an entry, which lets the holders fetch first, and the longest wait
/// between passes that leave chunks unconfirmed.
const REST: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(30));
/// The wait before a chunk that only so many have is asked about again. It starts at the time to repair,
/// and doubles, as two that deny having it would otherwise be sent it over and over.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_secs(180), Duration::from_secs(24 * 3600));
/// How often the slow round moves on, and in how many steps it is done: 17 hours. With 70,000 extra
/// copies that is 200 bytes a second.
const ROUND: (Duration, u64) = (Duration::from_secs(120), 512);
/// For any call, and besides for a full page of addresses or a whole chunk, on a slow and busy link.
const TIMEOUTS: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(60));
/// Chunks that are on their way at once.
const AT_ONCE: usize = 4;

/// An adult, and the generation in which it is one.
type Callee = (PublicKey, Tip);

/// What the adults that were asked have said of one chunk.
#[derive(Clone, Debug, Default)]
struct HolderAnswers {
    /// How many must have it: fewer than is enough only if fewer are ahead of this node.
    needed: u8,
    /// How many are more than can lie, or all who are ahead of this node.
    beyond_doubt: u8,
    have: u8,
    lacking: Vec<(PublicKey, Tip)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Question {
    Has,
    Misses,
}

#[derive(Clone, Debug, Default)]
pub struct Handoff {
    /// Shows the holders that this is a node, and no publisher whose grant has been revoked.
    pub join: Option<Box<Join>>,
    /// The section as of the last entry.
    section: Option<Section>,
    is_leaving: bool,
    next_pass: Option<Time>,
    /// In a pass, the last chunk that has been asked about.
    cursor: Option<Option<Address>>,
    /// Passes in a row that have left chunks unconfirmed, this one included.
    unfinished: u32,
    is_finished: bool,
    round: (Time, Option<Address>),
    batch: BTreeMap<Address, HolderAnswers>,
    /// The chunks that only liars may have claimed: when to ask again, and how often that was done.
    doubtful: BTreeMap<Address, (Time, u32)>,
    calls: BTreeMap<CallId, (Callee, Question, Vec<Address>)>,
    /// The chunks that a holder has refused as revoked, since they were last asked about.
    refused: BTreeSet<Address>,
    /// The chunks that are being read from the disk, and whom each is for.
    loading: BTreeMap<Address, (PublicKey, Tip)>,
    /// Each with its chunk, unless it is being sent with a voucher already.
    sending: BTreeMap<CallId, (Callee, Address, Option<Chunk>)>,
}

impl Handoff {
    /// Takes one off a chunk's confirmations for each of its holders that has changed.
    pub fn handle_section(&mut self, cx: &Context, storage: &mut Storage) {
        let Some(before) = self.section.replace(cx.section.clone()) else {
            self.round.0 = cx.now + ROUND.0;
            return self.hurry(cx.now + REST.0);
        };
        // Each chunk sent to one that has gone would take up a turn for a whole timeout.
        for answers in self.batch.values_mut() {
            answers.lacking.retain(|(key, _)| cx.section.knows(key) || !before.knows(key));
        }
        if before.prefix() != cx.section.prefix() {
            storage.catalog.unconfirm(Prefix::ROOT, |_| u8::MAX);
        }
        for (one, other) in [(&before, cx.section), (cx.section, &before)] {
            for (address, member) in one.adults().filter(|(a, m)| other.members.get(a) != Some(m)) {
                let held =
                    Share::new((*address, member.radius), one.prefix(), one.places(), HOLDERS);
                storage.catalog.unconfirm(held.prefix(), |chunk| held.covers(chunk).into());
                self.hurry(cx.now + REST.0);
            }
        }
        if before.prefix() != cx.section.prefix() {
            self.hurry(cx.now + REST.0);
        }
    }

    /// The node is leaving, so this is its last chance. It asks about every chunk again, and needs
    /// four to say yes: promise 1 allows three holders to lie, and its own copy may be the only
    /// true one. That only brings the chunks to their holders: [`leave`](super::leave) wants proofs.
    pub fn leave(&mut self, now: Time, storage: &mut Storage) {
        self.is_leaving = true;
        self.batch.values_mut().for_each(|answers| answers.needed = RECEIPTS as u8);
        storage.catalog.unconfirm(Prefix::ROOT, |_| u8::MAX);
        self.hurry(now);
    }

    /// Has another pass begin no later than `at`.
    pub fn hurry(&mut self, at: Time) {
        self.next_pass = Some(self.next_pass.map_or(at, |next| next.min(at)));
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id) || self.sending.contains_key(&id)
    }

    /// Does what is due, and says when to come back. `assigned_share` has the chunks that are no extra copies.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        assigned_share: Option<&Share>,
        (peers, nonces): (&mut Provers, &mut Nonces),
    ) -> Option<Time> {
        if self.round.0 <= cx.now {
            self.advance_round(cx.now, storage);
        }
        if self.cursor.is_none() && self.next_pass.take_if(|at| *at <= cx.now).is_some() {
            (self.cursor, self.is_finished) = (Some(None), true);
        }
        while self.calls.is_empty() && self.loading.len() + self.sending.len() < AT_ONCE {
            if let Some((chunk, answers)) = self.batch.pop_first() {
                if answers.have >= answers.needed {
                    storage.catalog.set_confirmed(&chunk, answers.needed);
                    if !self.is_still_doubtful(cx.now, chunk, &answers) {
                        continue;
                    }
                } else {
                    self.is_finished = false;
                }
                // Sending it to one holder is enough, as that one offers it to the others.
                let lacking = answers.lacking.into_iter();
                let willing = Vec::from_iter(lacking.filter(|to| !peers.is_avoided(cx.now, &to.0)));
                if let Some(to) = nonces.rng().choice(willing)
                    && self.loading.insert(chunk, to).is_none()
                {
                    storage.submit(cx, chunk, Work::Check, Purpose::HandOver);
                }
            } else if let Some(after) = self.cursor {
                self.ask(cx, storage, assigned_share, peers, after);
            } else {
                break;
            }
        }
        let pass = self.next_pass.filter(|_| self.cursor.is_none());
        Some(pass.map_or(self.round.0, |at| at.min(self.round.0)))
    }

    /// Whether too few claim the chunk to rule out a lie, although the others have had their time.
    fn is_still_doubtful(&mut self, now: Time, chunk: Address, answers: &HolderAnswers) -> bool {
        if answers.have >= answers.beyond_doubt {
            self.doubtful.remove(&chunk);
            return false;
        }
        let (at, times) = self.doubtful.entry(chunk).or_insert((now + ASK_AGAIN.0, 0));
        let is_due = *at <= now;
        if is_due {
            *times = times.saturating_add(1);
            *at = now + back_off(ASK_AGAIN, *times);
        }
        is_due
    }

    fn advance_round(&mut self, now: Time, storage: &mut Storage) {
        self.doubtful.retain(|chunk, _| storage.catalog.holds(chunk));
        for (chunk, _) in self.doubtful.iter().filter(|(_, (at, _))| *at <= now) {
            storage.catalog.set_confirmed(chunk, 0);
        }
        let count = storage.catalog.usage().0.div_ceil(ROUND.1) as usize;
        let held =
            storage.catalog.under(Prefix::ROOT, self.round.1).filter(|(_, known)| known.held);
        let chunks = Vec::from_iter(held.take(count).map(|(chunk, _)| *chunk));
        chunks.iter().for_each(|chunk| storage.catalog.set_confirmed(chunk, 0));
        self.round = (now + ROUND.0, chunks.last().copied());
        self.hurry(now);
    }

    /// Asks about the next page of unconfirmed chunks, or ends the pass.
    fn ask(
        &mut self,
        cx: &mut Context,
        storage: &Storage,
        assigned_share: Option<&Share>,
        peers: &mut Provers,
        after: Option<Address>,
    ) {
        let due = storage.catalog.under(Prefix::ROOT, after).filter(is_unconfirmed(assigned_share));
        let chunks = Vec::from_iter(due.take(PAGE).map(|(chunk, _)| *chunk));
        self.cursor = chunks.last().map(|last| Some(*last));
        if self.cursor.is_none() {
            self.unfinished = if self.is_finished { 0 } else { self.unfinished.saturating_add(1) };
            if !self.is_finished {
                self.hurry(cx.now + back_off(REST, self.unfinished - 1));
            }
        }
        let mut questions = BTreeMap::<(PublicKey, Question), (Tip, Vec<Address>)>::new();
        let enough = if self.is_leaving { RECEIPTS } else { ENOUGH };
        // Holders that deny having a chunk must not keep a leaver, so it asks the spares too.
        let keepers = if self.is_leaving { cx.network.params().copies() } else { 0 };
        for chunk in chunks {
            let (tip, mut ahead) = peers.ahead(cx, &chunk, MOST_ASKED).unwrap_or_default();
            let [needed, beyond_doubt] = [enough, RECEIPTS].map(|n| ahead.len().clamp(1, n) as u8);
            self.batch.insert(chunk, HolderAnswers { needed, beyond_doubt, ..Default::default() });
            // In the place of a holder that is dead or full, it asks the one that stands in, if there is one.
            ahead.sort_by_key(|key| peers.is_avoided(cx.now, key));
            ahead.truncate(keepers.max(enough + ASKED_BESIDES));
            let mut question = Question::Has;
            // Only in every other pass, as the refusal may have been a lie.
            if !ahead.is_empty() && self.refused.remove(&chunk) {
                let (_, all) = peers.order(cx, &chunk, usize::MAX).unwrap_or_default();
                ahead = all.into_iter().filter(|it| it.0 != cx.address).map(|it| it.1).collect();
                question = Question::Misses;
            }
            for key in ahead {
                questions.entry((key, question)).or_insert((tip, Vec::new())).1.push(chunk);
            }
        }
        for ((key, question), (tip, chunks)) in questions {
            let request = match question {
                Question::Has => Request::Has { chunks: chunks.clone() },
                Question::Misses => Request::Misses { chunks: chunks.clone() },
            };
            let timeout = TIMEOUTS.0 + TIMEOUTS.1 * chunks.len() as u32 / PAGE as u32;
            let call = peers.call(cx, (key, tip), request, timeout);
            self.calls.insert(call, ((key, tip), question, chunks));
        }
    }

    /// The disk has read, or failed to read, a chunk that is to be handed over.
    pub fn loaded(
        &mut self,
        cx: &mut Context,
        vouchers: &Vouchers,
        (peers, nonces): (&Provers, &mut Nonces),
        (address, chunk): (Address, Option<Chunk>),
    ) {
        let Some((to, chunk)) = self.loading.remove(&address).zip(chunk) else { return };
        // A holder with a small allowance shuts a stranger out for one large upload that it refuses.
        let invite = self.join.as_ref().map(|join| join.invitation.credential(cx.network));
        let would_be_refused = invite.is_some_and(|invite| cx.notices.has_revoked(invite))
            && cx.notices.has_revoked(chunk.stamp.credential());
        if would_be_refused && vouchers.live(&address).next().is_some() {
            return self.send_vouched(cx, vouchers, (peers, nonces), to, (address, chunk));
        }
        let (timeout, join) = (time_to_store(cx, &chunk), self.join.clone());
        let store = Request::Store { address, chunk: chunk.clone().into(), join };
        self.sending.insert(peers.call(cx, to, store, timeout), (to, address, Some(chunk)));
    }

    /// Does nothing if there is no voucher for the chunk.
    fn send_vouched(
        &mut self,
        cx: &mut Context,
        vouchers: &Vouchers,
        (peers, nonces): (&Provers, &mut Nonces),
        to: Callee,
        (address, chunk): (Address, Chunk),
    ) {
        // Any of them, as this node may not have heard that a signer is revoked.
        if let Some(voucher) = nonces.rng().choice(Vec::from_iter(vouchers.live(&address))) {
            let (timeout, voucher) = (time_to_store(cx, &chunk), voucher.clone().into());
            let store = Request::StoreVouched { address, chunk: chunk.into(), voucher };
            self.sending.insert(peers.call(cx, to, store, timeout), (to, address, None));
        }
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        vouchers: &Vouchers,
        (peers, nonces): (&mut Provers, &mut Nonces),
        (id, result): (CallId, CallResult),
    ) {
        if let Some((to, address, chunk)) = self.sending.remove(&id) {
            let revoked = wire::Response::Refused(Refusal::Chunk(BadChunk::Revoked));
            if result.as_ref().is_ok_and(|reply| reply.response == revoked) {
                self.refused.insert(address);
                if let Some(chunk) = chunk {
                    self.send_vouched(cx, vouchers, (peers, nonces), to, (address, chunk));
                }
            }
            // That is about one chunk. If the adult were passed over for the others, they would go to
            // more adults that are not their keepers, and so on for ever.
            let refusal = wire::Response::Refused(Refusal::NotResponsible);
            if !result.as_ref().is_ok_and(|reply| reply.tip == to.1 && reply.response == refusal) {
                peers.note(cx, to, &result);
            }
            return;
        }
        let Some((asked, question, chunks)) = self.calls.remove(&id) else { return };
        peers.note(cx, asked, &result);
        let Ok(wire::Response::Custody(Response::Held(held))) = said(result) else { return };
        for (chunk, yes) in chunks.iter().zip(held) {
            let answers = self.batch.get_mut(chunk).expect("a batch lasts as long as its calls");
            match (question, yes) {
                (Question::Has, true) => answers.have += 1,
                (Question::Has, false) | (Question::Misses, true) => answers.lacking.push(asked),
                (Question::Misses, false) => {}
            }
        }
    }
}

/// How long to wait for an adult that is sent `chunk`.
pub fn time_to_store(cx: &Context, chunk: &Chunk) -> Duration {
    let part = chunk.bytes.len() as f64 / cx.network.params().chunk_bytes() as f64;
    TIMEOUTS.0 + TIMEOUTS.1.mul_f64(part)
}

/// Picks the extra copies that no holder is known to have.
fn is_unconfirmed(assigned_share: Option<&Share>) -> impl Fn(&(&Address, &Known)) -> bool {
    move |(chunk, known)| {
        known.held
            && known.confirmed == 0
            && assigned_share.is_none_or(|assigned_share| !assigned_share.covers(chunk))
    }
}
