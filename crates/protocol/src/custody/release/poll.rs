//! Asks a line of adults about one chunk, and counts their answers.
//!
//! A proof is a kilobyte of the chunk from a place that the prover could not foresee, with the hashes
//! that tie it to the address. An honest prover has just checked all of its copy. A poll ends as soon as it has enough, whoever has yet to answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::peers::Peers;
use crate::crypto::Nonces;
use crate::history::{Role, Section, Tip};
use crate::io::{CallId, CallResult, Context};
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::custody::{Request, Response};
use crate::wire::{self, Refusal, Reply};
use crate::{Address, Hash, PublicKey, Time};

/// Chunks that are asked about at once. On home links that is 17 GB in about two minutes.
const AT_ONCE: usize = 16;
/// An adult gets twice as long as its last proof took, within these bounds. One that many ask has a
/// long queue, and a proof that comes too late has taken its place in vain.
const TIMEOUT: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(60));
/// A kilobyte that takes this long is lost, queued or withheld. It still counts, but nothing waits for it.
pub const LATE: Duration = Duration::from_secs(2);
/// One leaf of BLAKE3, the least that can be proved.
const SAMPLE_BYTES: u32 = 1024;

/// A range of a chunk of `len` bytes that its keeper could not have foreseen.
pub fn sample(nonces: &mut Nonces, len: u32) -> Range<u32> {
    let start = nonces.rng().u32(..len.div_ceil(SAMPLE_BYTES).max(1)) * SAMPLE_BYTES;
    start..start.saturating_add(SAMPLE_BYTES)
}

/// What an adult has said of a chunk. Of several answers, the last in this list stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Answer {
    Nothing,
    /// Anything but what follows.
    Lacks,
    Full,
    /// It has checked or taken the chunk, by its own word. Or it has sent wrong bytes.
    HasOrLies,
    /// It has sent a true proof, of a generation that does not count, or not yet.
    Misdated,
    Proved,
    Leaves,
}

#[derive(Clone, Copy, Debug)]
pub struct Adult {
    pub address: Address,
    pub key: PublicKey,
    pub answer: Answer,
    pub is_asked: bool,
    /// Where it was when it proved the chunk. None for a proof that an earlier poll has counted.
    proved_at: Option<Tip>,
}

impl From<(Address, PublicKey)> for Adult {
    fn from((address, key): (Address, PublicKey)) -> Self {
        Self { address, key, answer: Answer::Nothing, is_asked: false, proved_at: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aim {
    Delete,
    Leave,
    /// Receipts are asked for too, from those who have failed to prove a chunk.
    LeaveOverdue,
    /// The same for a chunk of which this node may get no byte. Its stamp must do as a proof, which an
    /// honest adult sends only when it has read and checked all of its copy.
    LeaveWithheld,
    /// Deleting such a chunk.
    DeleteWithheld,
}

impl Aim {
    fn deletes(self) -> bool {
        matches!(self, Self::Delete | Self::DeleteWithheld)
    }

    fn takes_stamps(self) -> bool {
        matches!(self, Self::LeaveWithheld | Self::DeleteWithheld)
    }
}

#[derive(Clone, Debug)]
pub struct Poll {
    pub chunk: Address,
    pub len: u32,
    aim: Aim,
    /// The generation that the line is from.
    pub tip: Tip,
    pub line: Vec<Adult>,
    /// Each with a place in the line, and for a proof the range and when it was asked for.
    calls: BTreeMap<CallId, (usize, Option<Sample>)>,
    pub opened_at: Time,
    has_repeated: bool,
}

type Sample = (Range<u32>, Time);

impl Poll {
    pub fn new(now: Time, copy: (Address, u32), aim: Aim, tip: Tip, line: Vec<Adult>) -> Self {
        let (calls, has_repeated) = Default::default();
        Self { chunk: copy.0, len: copy.1, aim, tip, line, calls, opened_at: now, has_repeated }
    }

    /// The adults whose proofs would count, each with its place in the line.
    pub fn places(&self) -> impl Iterator<Item = (usize, &Adult)> + Clone {
        // So many do not all lie. It is this node whose generation is wrong then.
        let is_stale = self.count(Answer::Misdated) >= RECEIPTS;
        let keeps_place = move |it: &Adult| match it.answer {
            Answer::Nothing | Answer::Lacks | Answer::Proved => true,
            Answer::Misdated => is_stale,
            Answer::Full | Answer::HasOrLies | Answer::Leaves => false,
        };
        let places = self.line.iter().enumerate().filter(move |(_, adult)| keeps_place(adult));
        places.take(if self.aim.deletes() { usize::MAX } else { HOLDERS })
    }

    fn count(&self, answer: Answer) -> usize {
        self.line.iter().filter(|adult| adult.answer == answer).count()
    }

    pub fn needed(&self) -> usize {
        if self.aim.deletes() { HOLDERS } else { RECEIPTS }
    }

    /// Tells the misdated proofs from the rest, now that the chunk's section is known as far as `section`.
    fn date_proofs(&mut self, own: &Address, section: Option<&Section>) {
        for adult in &mut self.line {
            let tips = [self.tip, adult.proved_at.unwrap_or(self.tip)];
            if matches!(adult.answer, Answer::Misdated | Answer::Proved) {
                let counts = section.is_some_and(|it| is_unchanged(it, own, &adult.address, tips));
                adult.answer = if counts { Answer::Proved } else { Answer::Misdated };
            }
        }
    }

    /// Those whose proofs count.
    fn provers(&self) -> Vec<PublicKey> {
        self.places().filter(|(_, it)| it.answer == Answer::Proved).map(|(_, it)| it.key).collect()
    }

    /// Whether more proofs may yet count. A leaver hears everyone out, to learn who lacks the chunk.
    fn has_hope(&self, now: Time, section: Option<&Section>) -> bool {
        let is_ahead = |tip: Tip| section.is_none_or(|known| tip.is_ahead_of(known.tip()));
        let is_behind = now < self.opened_at + TIMEOUT.0
            && self.line.iter().any(|adult| adult.proved_at.is_some_and(is_ahead));
        let proofs = self.count(Answer::Proved) + self.count(Answer::Misdated);
        (is_behind || !self.calls.is_empty())
            && (!self.aim.deletes() || proofs + self.calls.len() >= HOLDERS)
    }

    fn read(&self, Reply { response, .. }: &Reply, range: Option<&Range<u32>>) -> Answer {
        use wire::Response::{Custody, Receipt, Refused};
        match (range, response) {
            (Some(range), Custody(Response::Proof(slice))) => match slice.verify(self.chunk, range)
            {
                Ok(_) => Answer::Proved,
                Err(_) => Answer::HasOrLies,
            },
            (Some(_), Custody(Response::Stamp(_))) if self.aim.takes_stamps() => Answer::Proved,
            (Some(_), Refused(Refusal::NotResponsible)) => Answer::Leaves,
            (None, Receipt(_)) => Answer::HasOrLies,
            (None, Custody(Response::Noted { full: true, .. })) => Answer::Full,
            (None, Custody(Response::Noted { .. })) => Answer::Nothing,
            _ => Answer::Lacks,
        }
    }
}

/// Whether `prover` is an adult, and both it and this node had their present roles and radii at `tips`.
///
/// Those must also lie in the present term. Every split and merge begins one, and the prefix alone would
/// not show a split that a merge has undone.
fn is_unchanged(section: &Section, own: &Address, prover: &Address, tips: [Tip; 2]) -> bool {
    let gone = section.departures.iter().filter(|it| it.address == *own).map(|it| it.generation);
    let own_since = section.members.get(own).map(|it| it.since).or_else(|| gone.max()).unwrap_or(0);
    section.members.get(prover).is_some_and(|member| {
        let unchanged =
            member.since.max(own_since).max(section.authority.since)..=section.generation;
        let is_current =
            |tip: &Tip| tip.prefix == section.prefix() && unchanged.contains(&tip.generation);
        member.role == Role::Adult && tips.iter().all(is_current)
    })
}

/// The polls that are under way.
#[derive(Clone, Debug, Default)]
pub struct Polls {
    pub open: Vec<Poll>,
    records: Records,
}

/// How adults did when they were last asked for a proof. That changes what is asked, and never what counts.
#[derive(Clone, Debug, Default)]
struct Records {
    /// How long those took who were late.
    late: BTreeMap<PublicKey, Duration>,
    failed: BTreeSet<PublicKey>,
}

impl Polls {
    pub fn has_room(&self) -> bool {
        self.open.len() < AT_ONCE
    }

    pub fn calls(&self) -> usize {
        self.open.iter().map(|poll| poll.calls.len()).sum()
    }

    pub fn is_open(&self, chunk: &Address) -> bool {
        self.open.iter().any(|poll| poll.chunk == *chunk)
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.open.iter().any(|poll| poll.calls.contains_key(&id))
    }

    pub fn begin(&mut self, cx: &mut Context, peers: &mut Peers, mut poll: Poll) {
        self.records.ask(cx, peers, &mut poll);
        self.open.push(poll);
    }

    /// Asks the silent adults of an open poll a second time, unless they are known to be slow.
    pub fn repeat(&mut self, cx: &mut Context, peers: &mut Peers, chunk: &Address) {
        for poll in self.open.iter_mut().filter(|it| it.chunk == *chunk && !it.has_repeated) {
            poll.has_repeated = true;
            for adult in poll.line.iter_mut().filter(|it| it.answer == Answer::Nothing) {
                adult.is_asked = self.records.late.contains_key(&adult.key);
            }
            self.records.ask(cx, peers, poll);
        }
    }

    pub fn cancel(&mut self, cx: &mut Context) {
        self.open.drain(..).flat_map(|it| it.calls.into_keys()).for_each(|id| cx.out.cancel(id));
    }

    /// Takes out a poll that has ended, with the adults whose proofs count. Its copy must be given up
    /// before the node handles another request, or not at all.
    pub fn ended(&mut self, cx: &mut Context, peers: &mut Peers) -> Option<(Poll, Vec<PublicKey>)> {
        for (at, poll) in self.open.iter_mut().enumerate() {
            poll.date_proofs(&cx.address, peers.section(cx, &poll.chunk));
            self.records.ask(cx, peers, poll);
            let (provers, section) = (poll.provers(), peers.section(cx, &poll.chunk));
            if provers.len() >= poll.needed() || !poll.has_hope(cx.now, section) {
                poll.calls.keys().for_each(|id| cx.out.cancel(*id));
                return Some((self.open.remove(at), provers));
            }
        }
        None
    }

    /// When a poll ends that waits for no answer, but only for the node to catch up.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.open.iter().filter(|it| it.calls.is_empty()).map(|it| it.opened_at + TIMEOUT.0).min()
    }

    pub fn handle_reply(&mut self, cx: &Context, peers: &mut Peers, id: CallId, end: &CallResult) {
        let call = self.open.iter_mut().find_map(|poll| Some((poll.calls.remove(&id)?, poll)));
        let Some(((at, sample), poll)) = call else { return };
        let range = sample.as_ref().map(|(range, _)| range);
        let answer = end.as_ref().map_or(Answer::Nothing, |reply| poll.read(reply, range));
        let (adult, Records { late, failed }) = (&mut poll.line[at], &mut self.records);
        adult.answer = adult.answer.max(answer);
        peers.follow(cx, poll.tip, end);
        let Some((_, asked_at)) = sample else { return };
        if let (Answer::Proved, Ok(reply)) = (answer, end) {
            adult.proved_at = Some(reply.tip);
        }
        let (key, took) = (adult.key, cx.now - asked_at);
        _ = if took > LATE { late.insert(key, took) } else { late.remove(&key) };
        _ = if answer == Answer::Proved { failed.remove(&key) } else { failed.insert(key) };
    }

    /// Forgets how the adults have done.
    pub fn forget(&mut self) {
        self.records = Records::default();
    }
}

impl Records {
    /// Asks everyone up to the last place, at once. A leaver has every chunk to ask about, so it spares the fifth
    /// while the first four do well. Of one that has failed it also asks whatever could excuse it.
    fn ask(&self, cx: &mut Context, peers: &mut Peers, poll: &mut Poll) {
        let does_well = |(_, it): (_, &Adult)| match it.answer {
            Answer::Nothing => !self.failed.contains(&it.key) && !self.late.contains_key(&it.key),
            answer => answer == Answer::Proved,
        };
        let four_do = !poll.aim.deletes() && poll.places().take(RECEIPTS).all(does_well);
        let last = poll.places().nth(if four_do { RECEIPTS } else { HOLDERS } - 1);
        let last = last.map(|(at, _)| at).filter(|_| !poll.aim.deletes());
        for at in 0..last.map_or(poll.line.len(), |last| last + 1) {
            if std::mem::replace(&mut poll.line[at].is_asked, true) {
                continue;
            }
            let (address, key) = (poll.chunk, poll.line[at].key);
            let range = sample(&mut peers.nonces, poll.len);
            let prove = match poll.aim.takes_stamps() {
                true => Request::Stamp { address },
                false => Request::Prove { address, range: range.clone() },
            };
            let mut questions = vec![(wire::Request::from(prove), Some((range, cx.now)))];
            if !poll.aim.deletes() && self.failed.contains(&key) {
                // The answer to any offer says whether the node is full.
                questions.push((Request::Offer { chunks: Vec::new() }.into(), None));
                let receipt = wire::Request::Write { address, nonce: Hash(address.0), chunk: None };
                questions.extend((poll.aim != Aim::Leave).then_some((receipt, None)));
            }
            let took = self.late.get(&key).copied().unwrap_or_default();
            let timeout = (2 * took).clamp(TIMEOUT.0, TIMEOUT.1);
            for (request, sample) in questions {
                poll.calls.insert(peers.call(cx, (key, poll.tip), request, timeout), (at, sample));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::Params;
    use crate::history::Authority;
    use crate::testing::Cast;

    #[test]
    fn a_proof_from_before_a_split_is_void_although_a_merge_has_brought_the_prefix_back() {
        let cast = Cast::new(Params::default());
        let (mut section, prover) = (Section::genesis(&cast.network), cast.network.founder());
        let before = section.tip();
        let counts =
            |section: &Section, tip| is_unchanged(section, &cast.address(9), &prover, [tip; 2]);
        Arc::make_mut(&mut section.state).generation = 4;
        assert!(counts(&section, before));
        let merged = Authority { since: 4, ..Authority::clone(&section.authority) };
        Arc::make_mut(&mut section.state).authority = merged.into();
        assert!(!counts(&section, before) && counts(&section, section.tip()));
    }
}
