//! **The rule for leaving.** A node may go only while, for each chunk of which it has a file, four
//! *next holders* have proved their copies, and stay. That goes for its share, for its extra copies
//! in whichever section, and for the copies that it has set aside. Five adults must also remain in its
//! section. There is no time limit: the node's owner can always just stop it.
//!
//! The next holders are the first five adults that stay, not counting any that have been caught
//! lying, by a challenge or an [`inquiry`](super::inquiry). One that is only slow is waited for. A
//! spare takes the place of one that is full and lacks the chunk. If the spares are full too, and no
//! chunk has got its proofs for three minutes, so do the adults that stand in for them. One that
//! was passed over and proves the chunk after all has its place back, so it and its stand-in never both count.
//!
//! If no chunk has got its proofs for three minutes, the node also sends its chunks to the next
//! holders that lack them, or say so. That leaves a liar no excuse, and gives a copy to an adult that
//! is a next holder only because a liar is passed over.
//!
//! Another section gives it no byte of a withdrawn chunk. The next holders' stamps are their proofs then.
//!
//! The node announces that it is leaving, so that its neighbours fetch its chunks, and
//! [`handoff`](super::handoff) sends its extra copies. From then on it proves no copy to anyone. So
//! of two nodes that leave, the later cannot count on the earlier, and nobody deletes a copy because
//! a leaving node has one. A prover may begin to leave before this node hears of it. That is safe: it
//! owes the same chunk then, and cannot count on this node.
//!
//! If too few adults stay, the elders merge the section. The root section waits for more to join.
//!
//! The node goes on taking writes until the chunks that it began with are safe. Then it closes: it
//! refuses further ones, and hands over those that have come meanwhile. If that drags on, it takes
//! writes again.
//!
//! A copy that it cannot read and that nobody else proves keeps it for ever, as that may be the last, and
//! read well tomorrow. Once only such copies are left, it [names them](Leave::unreadable) for its owner.
//! It names none while the disk fails every read, as they may all be sound.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::inquiry::{Circumstances, Inquiries};
use super::neighbours::{Neighbour, Neighbours};
use super::peers::Provers;
use super::proofs::{Attempt, CopyProofs, MOST_ASKED};
use super::storage::{Storage, Work};
use crate::chunk::Chunk;
use crate::crypto::Nonces;
use crate::history::{Join, Tip};
use crate::io::{CallId, CallResult, Context};
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::{self, Refusal, custody};
use crate::{Address, Prefix, PublicKey, Time};

/// How often it asks its neighbours how far they have got.
const ASK_EVERY: Duration = Duration::from_secs(5);
/// How long their answers are waited for.
const ANSWERS_WITHIN: Duration = Duration::from_secs(1);
/// A closed leaver is a holder that gets no copy, and two of them block writes. So one that still
/// owes chunks after this long opens again, within a writer's patience and the time to repair.
const CLOSED_FOR: Duration = Duration::from_secs(50);
/// The time to repair, in which full keepers may make room.
const KEEPERS_FIRST_FOR: Duration = Duration::from_secs(180);
/// The time to repair again, in which the next holders may fetch a chunk for themselves.
const SENDS_AFTER: Duration = Duration::from_secs(180);
/// How long an adult that is out of view counts as leaving, after it has refused a proof.
const REFUSAL_LASTS: Duration = Duration::from_secs(120);

/// The time for others to prove a chunk whose copy it cannot read: four rounds.
const UNPROVED_AFTER: Duration = Duration::from_secs(20);
/// A node that only unreadable copies keep may stay for months, so it closes no more often than this.
const CLOSES_EVERY: Duration = Duration::from_secs(600);
/// So many unreadable copies are named. A failing disk can have far more than a status should hold.
const MOST_NAMED: usize = 1000;

/// What holds a leaving node up, other than the time that copying and proving take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HeldUp {
    /// It is no member, and must be admitted to hand its chunks over.
    Admission,
    /// Too few adults would remain in its section.
    Adults,
    /// The adults that should take some of its chunks are full.
    Room,
    /// Too few others have proved a chunk whose copy it cannot read.
    Unreadable,
    /// Too few adults of another section have proved a chunk that belongs there.
    OtherSection,
}

/// A leaver's chunks, on their way to the next holders.
#[derive(Clone, Debug, Default)]
pub struct Leave {
    closed_at: Option<Time>,
    /// The chunks that were not safe at the last look. None until it has looked again.
    owed: Option<BTreeSet<Address>>,
    /// For each chunk, the adults that have proved it and stay.
    proved: BTreeMap<Address, Vec<PublicKey>>,
    /// Those that are owed and worth an attempt now.
    todo: Vec<Address>,
    proofs: CopyProofs,
    inquiries: Inquiries,
    ask_at: Time,
    attempt_at: Option<Time>,
    /// The section's, at the last count of the provers.
    prefix: Option<Prefix>,
    /// The neighbours that were leaving then.
    leavers: BTreeSet<Address>,
    /// Whether its section had no adult to spare then.
    is_needed: bool,
    /// The adults out of view that have refused a proof as leavers do, and until when that counts.
    refusing: BTreeMap<PublicKey, Time>,
    /// The adults whose last answer was no proof. They are asked after the others.
    doubted: BTreeSet<PublicKey>,
    /// Since when enough keepers seem to have had a chunk, while none has got its proofs.
    stalled_since: Option<Time>,
    /// Since when it has owed chunks, and none has got its proofs without being sent.
    waiting_since: Option<Time>,
    /// Since when it has lacked proofs for unreadable copies, once the sound ones that it began with were safe.
    unreadable_since: Option<Time>,
    /// Whether that has lasted, and every sound chunk that has come since is safe too.
    has_only_unreadable: bool,
    /// When it may next close in order to get there.
    closes_from: Time,
    /// What the last whole pass over the owed chunks has met, and what this one has.
    held_up: (Option<HeldUp>, Option<HeldUp>),
}

impl Leave {
    /// Drops the proofs of those who have gone or are leaving.
    pub fn recount(&mut self, cx: &mut Context, neighbours: &Neighbours) {
        let prefix = cx.section.prefix();
        // If nothing was owed and all provers still stay, the request to leave stands.
        let mut is_unsafe = self.owed() != Some(0);
        // After a merge, those who have proved a chunk to a stranger may count on a member.
        if self.prefix.replace(prefix) != Some(prefix) {
            (self.proved, self.doubted, self.stalled_since) = Default::default();
            self.proofs.cancel(cx);
            is_unsafe = true;
        }
        let staying = cx.section.adults().filter(|(a, m)| self.stays(neighbours, &(**a, m.key)));
        let staying = BTreeSet::from_iter(staying.map(|(_, adult)| adult.key));
        for (_, provers) in self.proved.range_mut(prefix.range()) {
            is_unsafe |= provers.extract_if(.., |key| !staying.contains(key)).count() > 0;
        }
        if is_unsafe {
            (self.owed, self.has_only_unreadable) = (None, false);
        }
        self.leavers = leavers(neighbours).copied().collect();
        self.is_needed = cx.section.is_adult(&cx.address)
            && cx.section.adults().count() <= cx.section.leaving_floor();
        self.closed_at.take_if(|_| self.is_needed);
    }

    fn stays(&self, neighbours: &Neighbours, (adult, key): &(Address, PublicKey)) -> bool {
        !neighbours.is_leaver(adult) && !self.refusing.contains_key(key)
    }

    /// A chunk has been stored, which may have been on its way when the node closed.
    pub fn handle_stored(&mut self, chunk: &Address) {
        self.has_only_unreadable &= self.is_proved(chunk);
        if self.is_closed() && !self.is_proved(chunk) {
            self.owed = None;
        }
    }

    /// Another section has been looked up.
    pub fn handle_located(&mut self, now: Time) {
        self.attempt_at = self.attempt_at.or((self.owed() != Some(0)).then_some(now));
    }

    /// Whether the node must take no more chunks.
    pub fn is_closed(&self) -> bool {
        self.closed_at.is_some()
    }

    /// Whether the node may go.
    pub fn is_done(&self) -> bool {
        self.owed() == Some(0)
    }

    /// How many chunks it is waiting for, if it knows. It cannot know that of none while it is open.
    fn owed(&self) -> Option<u64> {
        self.left_to_prove().filter(|n| self.is_closed() || *n > 0)
    }

    /// How many chunks were not safe at the last look.
    pub fn left_to_prove(&self) -> Option<u64> {
        self.owed.as_ref().map(|owed| owed.len() as u64)
    }

    /// The first of the copies that it cannot read, if nothing else keeps the node. Otherwise none.
    pub fn unreadable(&self) -> impl Iterator<Item = &Address> {
        self.owed.iter().filter(|_| self.has_only_unreadable).flatten().take(MOST_NAMED)
    }

    pub fn held_up(&self) -> Option<HeldUp> {
        if self.is_needed { Some(HeldUp::Adults) } else { self.held_up.0 }
    }

    /// Whether it is time for another round of reconciliations.
    pub fn take_due(&mut self, now: Time) -> bool {
        let due = !self.is_done() && self.ask_at <= now;
        if due {
            (self.ask_at, self.attempt_at) = (now + ASK_EVERY, Some(now + ANSWERS_WITHIN));
            self.closed_at.take_if(|at| now - *at >= CLOSED_FOR);
            self.refusing.retain(|_, until| *until > now);
        }
        due
    }

    /// Begins as many attempts as the limit allows, and says when to come back.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        neighbours: &Neighbours,
        (peers, nonces): (&mut Provers, &mut Nonces),
    ) -> Option<Time> {
        if self.prefix.is_none() || leavers(neighbours).any(|it| !self.leavers.contains(it)) {
            self.recount(cx, neighbours);
        }
        self.leavers.retain(|leaver| neighbours.is_leaver(leaver));
        self.look(cx, storage);
        while self.proofs.has_room()
            && let Some(chunk) = self.todo.pop()
        {
            let is_due = !self.is_proved(&chunk) && !self.proofs.open().contains_key(&chunk);
            if is_due
                && let Some(attempt) = self.attempt(cx, storage, neighbours, (peers, nonces), chunk)
                && let Some(ended) = self.proofs.pursue(cx, (peers, nonces), attempt)
            {
                self.record(cx, neighbours, ended);
            }
        }
        (!self.is_done()).then(|| self.attempt_at.unwrap_or(self.ask_at))
    }

    /// Finds out what is owed, if that is due, and closes once nothing is.
    fn look(&mut self, cx: &Context, storage: &Storage) {
        let storing = || storage.jobs().any(|job| matches!(job.work, Work::Store(_)));
        if self.left_to_prove() == Some(0) && !self.is_closed() && !self.is_needed {
            (self.closed_at, self.owed) = (Some(cx.now), None);
        }
        if self.owed.is_none() && !(self.is_closed() && storing()) {
            let owed = self.unsafe_chunks(storage);
            (self.todo, self.has_only_unreadable) = (Vec::from_iter(owed.iter().copied()), false);
            let closes = owed.is_empty() && !self.is_needed;
            self.closed_at = self.closed_at.or(closes.then_some(cx.now));
            self.owed = Some(owed).filter(|_| !closes || !storing());
        }
        if self.attempt_at.take_if(|at| *at <= cx.now).is_some() && self.todo.is_empty() {
            let still = self.unsafe_chunks(storage);
            self.owed.iter_mut().for_each(|owed| owed.retain(|chunk| still.contains(chunk)));
            self.look_past_unreadable(cx.now, storage, still);
            self.todo.extend(self.owed.iter().flatten());
            self.held_up = (self.held_up.1, None);
            // The last chunk may just have ceased to be owed.
            if self.left_to_prove() == Some(0) && !self.is_closed() {
                self.look(cx, storage);
            }
        }
    }

    /// If all that is owed is unreadable, goes on to the chunks that have come since and are `still` unsafe.
    fn look_past_unreadable(&mut self, now: Time, storage: &Storage, still: BTreeSet<Address>) {
        self.has_only_unreadable = false;
        let Some(owed) = self.owed.as_ref().filter(|_| !self.is_needed) else { return };
        if owed.is_empty() || owed.iter().any(|chunk| !storage.is_bad(chunk)) {
            return;
        }
        let since = *self.unreadable_since.get_or_insert(now);
        if *owed == still {
            self.has_only_unreadable = now - since >= UNPROVED_AFTER;
            return;
        }
        if !self.is_closed() && self.closes_from <= now {
            (self.closed_at, self.closes_from) = (Some(now), now + CLOSES_EVERY);
        }
        self.owed = Some(still);
    }

    fn is_proved(&self, chunk: &Address) -> bool {
        self.proved.get(chunk).is_some_and(|provers| provers.len() >= RECEIPTS)
    }

    fn unsafe_chunks(&self, storage: &Storage) -> BTreeSet<Address> {
        let held = storage.catalog.under(Prefix::ROOT, None).filter(|(_, known)| known.held);
        let files = held.map(|(chunk, _)| chunk).chain(storage.set_aside().keys());
        files.filter(|chunk| !self.is_proved(chunk)).copied().collect()
    }

    fn meet(&mut self, reason: HeldUp) {
        self.held_up.1 = Some(self.held_up.1.map_or(reason, |other| other.min(reason)));
    }

    fn is_overdue(&self, now: Time) -> bool {
        self.stalled_since.is_some_and(|since| now - since >= KEEPERS_FIRST_FOR)
    }

    fn is_stuck(&self, now: Time) -> bool {
        self.waiting_since.is_some_and(|since| now - since >= SENDS_AFTER)
    }

    /// None if too few can have the chunk yet, or its section must be looked up first.
    fn attempt(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        neighbours: &Neighbours,
        (peers, nonces): (&mut Provers, &mut Nonces),
        chunk: Address,
    ) -> Option<Attempt> {
        let aside = storage.set_aside().get(&chunk).copied();
        let len = storage.catalog.copy(&chunk).map(|known| known.len).or(aside)?;
        if aside.is_some() {
            self.meet(HeldUp::Unreadable);
        } else if !cx.section.prefix().covers(&chunk) {
            self.meet(HeldUp::OtherSection);
        }
        let (tip, mut staying) = peers.order(cx, &chunk, usize::MAX)?;
        staying.retain(|adult| adult.0 != cx.address && self.stays(neighbours, adult));
        if staying.len() < RECEIPTS {
            self.meet(HeldUp::Adults);
        }
        let is =
            |adult: &Address, test: fn(&Neighbour) -> bool| neighbours.get(adult).is_some_and(test);
        staying.retain(|(adult, _)| !is(adult, |n| n.fails_challenges));
        // The reconciliations have shown who is worth asking, but only for the node's share.
        let is_extra = !neighbours.is_keeper(&chunk);
        let flags =
            storage.catalog.get(&chunk).map(|known| known.claims.clone()).unwrap_or_default();
        let found = |test: fn(&Inquiries, _) -> bool| {
            let keys = staying.iter().map(|(_, key)| *key);
            Vec::from_iter(keys.filter(|key| test(&self.inquiries, (chunk, *key))))
        };
        let (lying, full) = (found(Inquiries::lies), found(Inquiries::lacks_room));
        let shown = found(Inquiries::has_shown);
        let claims = |(adult, key): &(Address, PublicKey)| {
            let has = |n: &Neighbour| is_extra || flags.has(n.flag) || shown.contains(key);
            neighbours.get(adult).is_none_or(|n| n.answers() && has(n))
        };
        let is_withheld =
            !cx.section.prefix().covers(&chunk) && storage.catalog.takedowns.of(&chunk).is_some();
        // They are not asked for proofs, so nothing else would show that they have got room.
        for key in &full {
            self.inquiries.open(cx, (peers, nonces), ((chunk, *key), tip), (len, is_withheld));
        }
        let lacks_room = |it: &(Address, PublicKey)| {
            full.contains(&it.1) || is(&it.0, |n| n.full) && !claims(it)
        };
        let keepers = cx.network.params().copies().min(staying.len());
        let last_resort = staying.iter().filter(|it| !lacks_room(it)).take(keepers + lying.len());
        if last_resort.clone().count() < RECEIPTS && staying.len() >= RECEIPTS {
            self.meet(HeldUp::Room);
        }
        self.waiting_since.get_or_insert(cx.now);
        if self.is_stuck(cx.now) {
            let next = last_resort.clone().filter(|(_, key)| !lying.contains(key)).take(HOLDERS);
            for (_, key) in next.filter(|it| !claims(it) && is(&it.0, Neighbour::answers)) {
                // One at a time, as that one offers it to the others.
                if !self.inquiries.is_loading(&chunk) {
                    self.inquiries.send(cx, storage, ((chunk, *key), tip));
                }
            }
        }
        last_resort.filter(|adult| claims(adult)).nth(RECEIPTS - 1)?;
        self.stalled_since.get_or_insert(cx.now);
        // At first it looks no farther than the spares, where a reader looks even if the full have got
        // room meanwhile.
        let looked_at = if self.is_overdue(cx.now) { staying.len() } else { keepers };
        staying[..looked_at].sort_by_key(lacks_room);
        if lacks_room(&staying[RECEIPTS - 1]) {
            self.meet(HeldUp::Room);
        }
        // A liar is passed over, but is still asked, as there may be nobody to take its place.
        let places = staying.iter().enumerate().filter(|(_, adult)| !lying.contains(&adult.1));
        let next = places.map(|(at, _)| at + 1).nth(HOLDERS - 1).unwrap_or(staying.len());
        staying.truncate(MOST_ASKED.max(next));
        let order = staying.iter().map(|(_, key)| *key).collect();
        staying[..next].sort_by_key(|adult| (!claims(adult), self.doubted.contains(&adult.1)));
        claims(&staying[RECEIPTS - 1]).then_some(())?;

        let provers = self.proved.get(&chunk).cloned().unwrap_or_default();
        let tries = staying[..next].iter().filter(|(_, key)| !provers.contains(key)).count();
        let asked = staying.into_iter().map(|(_, key)| key).filter(|key| !provers.contains(key));
        let candidates = asked.collect();
        Some(Attempt {
            chunk,
            len,
            tip,
            order,
            candidates,
            tries,
            needed: RECEIPTS,
            provers,
            is_withheld,
        })
    }

    /// The disk has read, or failed to read, a chunk that may be one to send.
    pub fn loaded(
        &mut self,
        cx: &mut Context,
        sender: (&Provers, &Option<Box<Join>>),
        chunk: (Address, Option<Chunk>),
    ) {
        self.inquiries.loaded(cx, sender, chunk);
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.proofs.awaits(id) || self.inquiries.awaits(id)
    }

    /// `neighbours` is none while the node is no member. It counts no proofs then.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        (storage, neighbours): (&mut Storage, Option<&Neighbours>),
        (peers, nonces): (&mut Provers, &mut Nonces),
        (id, result): (CallId, CallResult),
    ) {
        if self.inquiries.awaits(id) {
            let is_stuck = self.is_stuck(cx.now);
            let circumstances = |chunk: &_| Circumstances {
                is_extra: neighbours.is_some_and(|all| !all.is_keeper(chunk)),
                is_stuck,
            };
            return self.inquiries.handle_reply(cx, (storage, peers), circumstances, (id, result));
        }
        if let Some((key, &Attempt { chunk, len, tip, is_withheld, .. })) = self.proofs.callee(id)
            && let Some(neighbours) = neighbours
        {
            self.note(cx, neighbours, (key, tip), &result);
            if self.doubted.contains(&key) {
                self.inquiries.open(cx, (peers, nonces), ((chunk, key), tip), (len, is_withheld));
                // It may lack the chunk. If that is an extra copy, this makes `handoff` ask its holders.
                // A timeout is no such sign, and more questions would only fill the link further.
                if result.is_ok() {
                    storage.catalog.set_confirmed(&chunk, 0);
                }
            } else {
                self.inquiries.close((chunk, key));
            }
        }
        self.proofs.adapt(cx.now, id);
        let ended = self.proofs.handle_reply(cx, (peers, nonces), (id, result));
        if let Some((ended, neighbours)) = ended.zip(neighbours) {
            self.record(cx, neighbours, ended);
        }
    }

    /// Learns whom to ask for the other chunks.
    fn note(
        &mut self,
        cx: &mut Context,
        neighbours: &Neighbours,
        (key, tip): (PublicKey, Tip),
        result: &CallResult,
    ) {
        use custody::Response::{Proof, Stamp};
        match result.as_ref().map(|reply| (reply.tip == tip, &reply.response)) {
            Ok((true, wire::Response::Custody(Proof(_) | Stamp(_)))) => {
                self.doubted.remove(&key);
            }
            Ok((_, wire::Response::Refused(Refusal::NotResponsible)))
                if neighbours.with_key(&key).is_none() =>
            {
                if self.refusing.insert(key, cx.now + REFUSAL_LASTS).is_none() {
                    // A recount sees only the provers of this section.
                    for provers in self.proved.values_mut().filter(|it| it.contains(&key)) {
                        provers.retain(|prover| *prover != key);
                        self.owed = None;
                    }
                    self.recount(cx, neighbours);
                }
            }
            _ => _ = self.doubted.insert(key),
        }
    }

    /// Keeps the proofs of an attempt, even if they are too few: the next asks only for the rest.
    fn record(
        &mut self,
        cx: &Context,
        neighbours: &Neighbours,
        Attempt { chunk, order, mut provers, .. }: Attempt,
    ) {
        // Or else two holders could have two spares take their places, and then add their own proofs.
        // Those four may all lie, while three honest holders lack the chunk.
        let has_place = |key: &_| provers.contains(key) || !self.inquiries.lies((chunk, *key));
        let next = Vec::from_iter(order.into_iter().filter(has_place).take(HOLDERS));
        provers.retain(|key| next.contains(key));
        if cx.section.prefix().covers(&chunk) {
            provers.retain(|key| {
                let adult = cx.section.member_with(key).filter(|it| cx.section.is_adult(it.0));
                adult.is_some_and(|(address, _)| self.stays(neighbours, &(*address, *key)))
            });
        }
        self.proved.insert(chunk, provers);
        if self.is_proved(&chunk) {
            self.owed.iter_mut().for_each(|owed| _ = owed.remove(&chunk));
            self.stalled_since = self.stalled_since.filter(|_| self.is_overdue(cx.now));
            self.waiting_since.take_if(|_| !self.inquiries.was_sent(&chunk));
        }
    }
}

fn leavers(neighbours: &Neighbours) -> impl Iterator<Item = &Address> {
    neighbours.iter().filter(|(_, neighbour)| neighbour.leaving).map(|(address, _)| address)
}
