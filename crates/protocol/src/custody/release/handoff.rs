//! A node that has a chunk which its holders lack hands it to them,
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
//! If the holders refuse a chunk as revoked, the node gives it to any adult of the section that misses it,
//! which then hands it on.

use std::collections::BTreeMap;
use std::time::Duration;

use super::courier::{Courier, TIMEOUTS};
use super::peers::{Callee, MOST_ASKED, Peers};
use crate::custody::neighbours::Neighbours;
use crate::custody::storage::Storage;
use crate::history::{Section, Tip};
use crate::io::{CallId, CallResult, Context, back_off};
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::Reply;
use crate::wire::custody::{PAGE, Request, Response};
use crate::{Address, Prefix, PublicKey, Share, Time, wire};

/// A chunk is not handed over at once if this many holders say that they have it.
/// If more were needed, then after an ordinary outage every extra copy would be pushed to holders
/// that are fetching it anyway.
const ENOUGH: usize = 3;
/// The wait after a start or an entry, which lets the holders fetch first, and the longest wait
/// between passes that leave chunks unconfirmed.
const REST: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(30));
/// After a part of a pass that has found nothing to ask about, other work gets a turn.
const BETWEEN_WALKS: Duration = Duration::from_millis(10);
/// The wait before a chunk that only so many have is asked about again. It starts at the time to repair,
/// and doubles, as two that deny having it would otherwise be sent it over and over.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_secs(180), Duration::from_secs(24 * 3600));
/// How often the slow round moves on, and in how many steps it is done: 17 hours. With 70,000 extra
/// copies that is 200 bytes a second.
const ROUND: (Duration, u64) = (Duration::from_secs(120), 512);

/// What the adults that were asked have said of one chunk.
#[derive(Clone, Debug, Default)]
struct Answers {
    /// How many are ahead of this node, and so can be expected to have it. One at least.
    ahead: usize,
    have: usize,
    lacking: Vec<Callee>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Question {
    Has,
    Misses,
}

#[derive(Clone, Debug, Default)]
pub struct Handoff {
    next_pass: Option<Time>,
    /// In a pass, the last chunk that has been asked about.
    cursor: Option<Option<Address>>,
    /// Passes in a row that have left chunks unconfirmed, this one included.
    unfinished: u32,
    is_finished: bool,
    round: (Time, Option<Address>),
    batch: BTreeMap<Address, Answers>,
    /// The chunks that only liars may have claimed: when to ask again, and how often that was done.
    doubtful: BTreeMap<Address, (Time, u32)>,
    calls: BTreeMap<CallId, (Callee, Question, Vec<Address>)>,
}

impl Handoff {
    /// Takes one off a chunk's confirmations for each of its holders that has changed.
    pub fn handle_members(&mut self, cx: &Context, storage: &mut Storage, before: Option<Section>) {
        let Some(before) = before else {
            self.round.0 = cx.now + ROUND.0;
            return self.hurry(cx.now + REST.0);
        };
        // Each chunk sent to one that has gone would take up a turn for a whole timeout.
        for answers in self.batch.values_mut() {
            answers.lacking.retain(|(key, _)| cx.section.knows(key) || !before.knows(key));
        }
        if before.prefix() != cx.section.prefix() {
            storage.catalog.unconfirm(Prefix::ROOT, |_| u8::MAX);
            self.hurry(cx.now + REST.0);
        }
        for (one, other) in [(&before, cx.section), (cx.section, &before)] {
            for (address, member) in one.adults().filter(|(a, m)| other.members.get(a) != Some(m)) {
                let held =
                    Share::new((*address, member.radius), one.prefix(), one.places(), HOLDERS);
                storage.catalog.unconfirm(held.prefix(), |chunk| held.covers(chunk).into());
                self.hurry(cx.now + REST.0);
            }
        }
    }

    /// Has another pass begin no later than `at`.
    pub fn hurry(&mut self, at: Time) {
        self.next_pass = Some(self.next_pass.map_or(at, |next| next.min(at)));
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// Does what is due, and says when to come back.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        place: Option<&Neighbours>,
        (peers, courier): (&mut Peers, &mut Courier),
    ) -> Option<Time> {
        if self.round.0 <= cx.now {
            self.advance_round(cx.now, storage);
        }
        if self.cursor.is_none() && self.next_pass.take_if(|at| *at <= cx.now).is_some() {
            (self.cursor, self.is_finished) = (Some(None), true);
        }
        while self.calls.is_empty() && !courier.is_busy() {
            if let Some((chunk, answers)) = self.batch.pop_first() {
                let needed = answers.ahead.min(ENOUGH);
                if answers.have >= needed {
                    storage.catalog.set_confirmed(&chunk, needed as u8);
                    if !self.is_still_doubtful(cx.now, chunk, &answers) {
                        continue;
                    }
                } else {
                    self.is_finished = false;
                }
                // Sending it to one holder is enough, as that one offers it to the others.
                let lacking = answers.lacking.into_iter();
                let willing = Vec::from_iter(lacking.filter(|to| !peers.is_avoided(cx.now, &to.0)));
                if let Some(to) = peers.nonces.rng().choice(willing) {
                    courier.send(chunk, to);
                }
            } else if let Some(after) = self.cursor {
                let is_extra =
                    |chunk| !place.is_some_and(|it| it.is_adult() && it.is_keeper(chunk));
                let (mut held, mut walked) = (storage.catalog.held(after), None);
                let most = storage.catalog.short_walk() as usize;
                let due = held.by_ref().take(most).inspect(|it| walked = Some(it.0));
                let due = due.filter(|it| it.1.confirmed == 0 && is_extra(it.0));
                let due = Vec::from_iter(due.take(PAGE).map(|(chunk, _)| *chunk));
                if due.is_empty() && held.next().is_some() {
                    self.cursor = Some(walked.copied());
                    return Some(cx.now + BETWEEN_WALKS);
                }
                self.ask(cx, (peers, courier), due);
            } else {
                break;
            }
        }
        let pass = self.next_pass.filter(|_| self.cursor.is_none());
        Some(pass.map_or(self.round.0, |at| at.min(self.round.0)))
    }

    /// Whether too few claim the chunk to rule out a lie, although the others have had their time.
    fn is_still_doubtful(&mut self, now: Time, chunk: Address, answers: &Answers) -> bool {
        if answers.have >= answers.ahead.min(RECEIPTS) {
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
        let held = storage.catalog.held(self.round.1);
        let chunks = Vec::from_iter(held.take(count).map(|(chunk, _)| *chunk));
        chunks.iter().for_each(|chunk| storage.catalog.set_confirmed(chunk, 0));
        self.round = (now + ROUND.0, chunks.last().copied());
        self.hurry(now);
    }

    /// Asks about the next page of unconfirmed chunks, or ends the pass.
    fn ask(
        &mut self,
        cx: &mut Context,
        (peers, courier): (&mut Peers, &mut Courier),
        chunks: Vec<Address>,
    ) {
        self.cursor = chunks.last().map(|last| Some(*last));
        if self.cursor.is_none() {
            self.unfinished = if self.is_finished { 0 } else { self.unfinished.saturating_add(1) };
            if !self.is_finished {
                self.hurry(cx.now + back_off(REST, self.unfinished - 1));
            }
        }
        let mut questions = BTreeMap::<(PublicKey, Question), (Tip, Vec<Address>)>::new();
        for chunk in chunks {
            let (tip, mut asked) = peers.ahead(cx, &chunk, MOST_ASKED).unwrap_or_default();
            self.batch.insert(chunk, Answers { ahead: asked.len().max(1), ..Answers::default() });
            // In the place of a holder that is dead or full, it asks the one that stands in, if there is one.
            asked.sort_by_key(|(_, key)| peers.is_avoided(cx.now, key));
            asked.truncate(HOLDERS);
            let mut question = Question::Has;
            // Only in every other pass, as the refusal may have been a lie.
            if let Some(section) = peers.section(cx, &chunk)
                && courier.refused.remove(&chunk)
            {
                (asked, question) = (section.closest(&chunk, usize::MAX), Question::Misses);
            }
            for (_, key) in asked.into_iter().filter(|(_, key)| *key != cx.key.public()) {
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

    pub fn handle_reply(&mut self, cx: &Context, peers: &mut Peers, id: CallId, end: &CallResult) {
        let Some((asked, question, chunks)) = self.calls.remove(&id) else { return };
        peers.note(cx, asked, end);
        let Ok(Reply { response: wire::Response::Custody(Response::Held(held)), .. }) = end else {
            return;
        };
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
