//! What a leaver owes: proofs for each chunk of which it has a file, from adults that stay.
//!
//! That goes for its share, for its extra copies in whichever section, and for the copies that it has
//! set aside or whose files have vanished.
//! Five adults must also remain in its section. There is no time limit: the node's owner can
//! always just stop it. It announces that it is leaving, so that its neighbours fetch its share.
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

use super::courier::Courier;
use super::peers::Peers;
use super::poll::{Adult, Aim, Answer, Poll, Polls};
use crate::custody::neighbours::Neighbours;
use crate::custody::storage::{Storage, Work};
use crate::custody::verdict::{Neighbour, Verdict};
use crate::io::{Context, earliest};
use crate::network::RECEIPTS;
use crate::{Address, Prefix, PublicKey, Time};

/// How often it asks its neighbours how far they have got.
const ASK_EVERY: Duration = Duration::from_secs(5);
/// How long their answers are waited for.
const ANSWERS_WITHIN: Duration = Duration::from_secs(1);
/// A closed leaver is a holder that gets no copy, and two of them block writes. So one that still
/// owes chunks after this long opens again, within a writer's patience and the time to repair.
const CLOSED_FOR: Duration = Duration::from_secs(50);
/// The time to repair, in which the next holders may fetch the chunks, and full ones make room. Then
/// the leaver no longer goes by what they claim, and looks beyond the spares. After as long without
/// progress, it sends its chunks itself.
const OVERDUE_AFTER: Duration = Duration::from_secs(180);
/// After so long without progress it sends its extra copies, as those who have proved them may pass none on.
const STALLED_AFTER: Duration = Duration::from_secs(60);
/// How long an adult counts as leaving after it has refused a proof, and is not sent the same chunk again.
const MEMORY: Duration = Duration::from_secs(90);
/// The most polls that may fail in one round, so that asking again leaves the links to the copying.
const MAX_FAILURES: u32 = 256;

/// A leaver goes on no proof that is older than this, as a prover may have lost its copy since.
const FRESH_FOR: Duration = Duration::from_secs(600);
/// Proving all of a large share can take longer. So each time that old proofs have kept the node from
/// going, the next ones last this many times as long.
const FRESH_GROWTH: u32 = 4;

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

/// The adults that have proved one chunk, and stay.
#[derive(Clone, Debug)]
struct Proofs {
    provers: Vec<PublicKey>,
    /// When the first of them was asked.
    since: Time,
    /// That of their section.
    prefix: Prefix,
}

/// A leaver's chunks, on their way to the next holders.
#[derive(Clone, Debug, Default)]
pub struct Leave {
    closed_at: Option<Time>,
    /// The chunks that were not safe at the last look. None until it has looked again.
    owed: Option<BTreeSet<Address>>,
    proved: BTreeMap<Address, Proofs>,
    /// None of those is older.
    proved_since: Time,
    /// How often some were too old when the last came.
    renewals: u32,
    /// Those that are owed and worth a poll now.
    todo: Vec<Address>,
    pub polls: Polls,
    failures: u32,
    ask_at: Time,
    pass_at: Option<Time>,
    /// Whether members have changed since the last count of the provers.
    pub must_recount: bool,
    /// The section's, at the last count of the provers.
    prefix: Option<Prefix>,
    /// The neighbours that were leaving then.
    leavers: BTreeSet<Address>,
    /// Whether its section had no adult to spare then.
    is_needed: bool,
    /// The adults out of view that have refused a proof as leavers do, and until when that counts.
    refusing: BTreeMap<PublicKey, Time>,
    /// The chunks that it has lately sent, to whom and when.
    sent: BTreeMap<(Address, PublicKey), Time>,
    /// Those that were taken.
    pub taken: BTreeSet<(Address, PublicKey)>,
    overdue_at: Time,
    /// The fewest chunks that it has owed, and since when.
    progress: (usize, Time),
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
            (self.proved, self.overdue_at) = (BTreeMap::new(), cx.now + OVERDUE_AFTER);
            self.progress = (usize::MAX, cx.now);
            self.polls.cancel(cx);
            is_unsafe = true;
        }
        let staying = cx.section.adults().filter(|(a, m)| self.stays(neighbours, &(**a, m.key)));
        let staying = BTreeSet::from_iter(staying.map(|(_, adult)| adult.key));
        for (_, Proofs { provers, .. }) in self.proved.range_mut(prefix.range()) {
            is_unsafe |= provers.extract_if(.., |key| !staying.contains(key)).count() > 0;
        }
        if is_unsafe {
            (self.owed, self.has_only_unreadable) = (None, false);
        }
        (self.leavers, self.must_recount) = (leavers(neighbours).copied().collect(), false);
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
    pub fn hurry(&mut self, now: Time) {
        self.pass_at = self.pass_at.or((self.owed() != Some(0)).then_some(now));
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
            (self.ask_at, self.pass_at) = (now + ASK_EVERY, Some(now + ANSWERS_WITHIN));
            self.closed_at.take_if(|at| now - *at >= CLOSED_FOR);
            self.refusing.retain(|_, until| *until > now);
            self.sent.retain(|_, at| now - *at < MEMORY);
            self.failures = 0;
        }
        due
    }

    /// Begins as many polls as the limit allows, and says when to come back.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        neighbours: &Neighbours,
        (peers, courier): (&mut Peers, &mut Courier),
    ) -> Option<Time> {
        let was_done = self.is_done();
        while let Some((poll, provers)) = self.polls.ended(cx, peers) {
            self.record(cx, neighbours, courier, &poll, provers);
        }
        let has_news = leavers(neighbours).any(|it| !self.leavers.contains(it));
        if self.must_recount || self.prefix.is_none() || has_news {
            self.recount(cx, neighbours);
        }
        self.leavers.retain(|leaver| neighbours.is_leaver(leaver));
        self.is_needed = cx.section.is_adult(&cx.address)
            && cx.section.adults().nth(cx.section.leaving_floor()).is_none();
        self.closed_at.take_if(|_| self.is_needed);
        self.look(cx, storage);
        if self.is_done() && self.void_old_proofs(cx.now) {
            (self.closed_at, self.owed) = (None, None);
            self.renewals += u32::from(!was_done);
            self.look(cx, storage);
        }
        while self.polls.has_room()
            && self.failures < MAX_FAILURES
            && let Some(chunk) = self.todo.pop()
        {
            if !self.is_proved(&chunk)
                && !self.polls.is_open(&chunk)
                && let Some(poll) = self.poll_for(cx, storage, neighbours, peers, chunk)
            {
                self.polls.begin(cx, peers, poll);
            }
        }
        let round = (!self.is_done()).then(|| self.pass_at.unwrap_or(self.ask_at));
        earliest([round, self.polls.poll_timeout()])
    }

    /// Drops the proofs that are no longer fresh, or soon will not be, and says if there were any.
    fn void_old_proofs(&mut self, now: Time) -> bool {
        let fresh_for = FRESH_FOR * FRESH_GROWTH.saturating_pow(self.renewals);
        if now - self.proved_since >= fresh_for {
            self.proved_since = self.proved.values().map(|it| it.since).min().unwrap_or(now);
        }
        let has_old = now - self.proved_since >= fresh_for;
        if has_old {
            self.proved.retain(|_, proofs| now - proofs.since < fresh_for / 2);
        }
        has_old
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
        if self.pass_at.take_if(|at| *at <= cx.now).is_some() && self.todo.is_empty() {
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
        self.proved.get(chunk).is_some_and(|proofs| proofs.provers.len() >= RECEIPTS)
    }

    fn unsafe_chunks(&self, storage: &Storage) -> BTreeSet<Address> {
        storage.entrusted().filter(|chunk| !self.is_proved(chunk)).copied().collect()
    }

    fn meet(&mut self, reason: HeldUp) {
        self.held_up.1 = Some(self.held_up.1.map_or(reason, |other| other.min(reason)));
    }

    /// None if too few can have the chunk yet, or its section must be looked up first.
    fn poll_for(
        &mut self,
        cx: &Context,
        storage: &Storage,
        neighbours: &Neighbours,
        peers: &mut Peers,
        chunk: Address,
    ) -> Option<Poll> {
        let len = storage.len_of(&chunk).or_else(|| storage.catalog.lost().get(&chunk).copied())?;
        let is_stray = !cx.section.prefix().covers(&chunk);
        if !storage.catalog.holds(&chunk) {
            self.meet(HeldUp::Unreadable);
        } else if is_stray {
            self.meet(HeldUp::OtherSection);
        }
        let is_overdue = self.overdue_at <= cx.now;
        let aim = match storage.catalog.takedowns.of(&chunk) {
            Some(_) if is_stray => Aim::LeaveWithheld,
            _ if is_overdue => Aim::LeaveOverdue,
            _ => Aim::Leave,
        };
        let section = peers.section(cx, &chunk)?;
        let mut staying = section.closest(&chunk, usize::MAX);
        staying.retain(|adult| adult.0 != cx.address && self.stays(neighbours, adult));
        if staying.len() < RECEIPTS {
            self.meet(HeldUp::Adults);
        }
        // An honest adult can be too slow for its challenges. If it lacks the chunk, it is waited for.
        let known = storage.catalog.get(&chunk);
        let claims = |n: &Neighbour| known.is_some_and(|known| known.claims.has(n.flag));
        let has_or_lies = |adult: &Address, n: &Neighbour| {
            // It has sent wrong bytes, or has refused to say what it has.
            let lies = n.penalised_until > cx.now || n.unproved == Some(*adult);
            n.verdict() == Verdict::Failing && (claims(n) || lies)
        };
        staying.retain(|(it, _)| !neighbours.get(it).is_some_and(|n| has_or_lies(it, n)));
        // At first it looks no farther than the spares, where a reader looks even if the full have got
        // room meanwhile.
        staying.truncate(if is_overdue { usize::MAX } else { cx.network.params().copies() });
        // The reconciliations have shown who is worth asking, but only for the node's share.
        let has_hints = known.is_some() && !is_overdue && neighbours.is_keeper(&chunk);
        let mut line = Vec::from_iter(staying.into_iter().map(Adult::from));
        let earlier = self.proved.get(&chunk).filter(|proofs| proofs.prefix == section.prefix());
        for Adult { address, key, answer, is_asked, .. } in &mut line {
            if earlier.is_some_and(|proofs| proofs.provers.contains(key)) {
                (*answer, *is_asked) = (Answer::Proved, true);
            } else if aim != Aim::Leave && self.taken.contains(&(chunk, *key)) {
                *answer = Answer::HasOrLies;
            } else if let Some(n) = neighbours.get(address).filter(|_| has_hints)
                && !(n.answers() && claims(n))
            {
                (*answer, *is_asked) = (if n.full { Answer::Full } else { Answer::Lacks }, true);
            }
        }
        let poll = Poll::new(cx.now, (chunk, len), aim, section.tip(), line);
        self.look_for_room(&poll);
        let hopeful = poll.places().filter(|(_, adult)| adult.answer != Answer::Lacks).count();
        (!has_hints || hopeful >= RECEIPTS).then_some(poll)
    }

    fn look_for_room(&mut self, poll: &Poll) {
        if poll.places().count() < RECEIPTS && poll.line.iter().any(|it| it.answer == Answer::Full)
        {
            self.meet(HeldUp::Room);
        }
    }

    /// Keeps the proofs of a poll, even if they are too few: the next asks only for the rest.
    fn record(
        &mut self,
        cx: &Context,
        neighbours: &Neighbours,
        courier: &mut Courier,
        poll: &Poll,
        mut provers: Vec<PublicKey>,
    ) {
        let chunk = poll.chunk;
        for &Adult { address, key, answer, .. } in &poll.line {
            if answer == Answer::Leaves
                && neighbours.get(&address).is_none()
                && self.refusing.insert(key, cx.now + MEMORY).is_none()
            {
                for others in self.proved.values_mut().filter(|it| it.provers.contains(&key)) {
                    others.provers.retain(|prover| *prover != key);
                    self.owed = None;
                }
            }
            provers.retain(|prover| *prover != key || self.stays(neighbours, &(address, key)));
        }
        let stalled = cx.now - self.progress.1;
        // Holders do not look for extra copies. But once one has the chunk, its neighbours fetch it.
        let is_unknown = !neighbours.is_keeper(&chunk)
            && (provers.is_empty()
                || stalled >= STALLED_AFTER
                || !cx.section.prefix().covers(&chunk));
        let is_kept = |earlier: &&Proofs| earlier.provers.iter().any(|key| provers.contains(key));
        let since = self.proved.get(&chunk).filter(is_kept).map_or(poll.opened_at, |it| it.since);
        self.proved.insert(chunk, Proofs { provers, since, prefix: poll.tip.prefix });
        let is_stuck = stalled >= OVERDUE_AFTER;
        if self.is_proved(&chunk) {
            if let Some(owed) = &mut self.owed
                && owed.remove(&chunk)
                && owed.len() < self.progress.0
                && !is_stuck
            {
                self.progress = (owed.len(), cx.now);
            }
            return;
        }
        self.failures += 1;
        self.look_for_room(poll);
        for (_, &Adult { key, .. }) in poll.places().filter(|(_, it)| it.answer == Answer::Lacks) {
            if (is_stuck || is_unknown)
                && !self.sent.contains_key(&(chunk, key))
                && courier.send(chunk, (key, poll.tip))
            {
                self.sent.insert((chunk, key), cx.now);
            }
        }
    }
}

fn leavers(neighbours: &Neighbours) -> impl Iterator<Item = &Address> {
    neighbours.iter().filter(|(_, neighbour)| neighbour.leaving).map(|(address, _)| address)
}
