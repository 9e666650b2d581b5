//! Set reconciliation by ranges: finds out which chunks in this node's share a neighbour has.
//!
//! The neighbour sends a digest for each sixteenth of a prefix. This node compares each with two
//! guesses: that the neighbour has what it had last time, and that it has every known chunk of
//! which it is a keeper. Where neither fits, a large range is divided again and a small one is
//! listed. So the traffic depends on how much has changed, and not on how much is stored.
//!
//! Neighbours have the same chunks, so after one list the others' digests mostly fit. A newcomer
//! therefore takes one list at a time. An adult does not, as it must soon know which copies are the last.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::crypto::Nonces;
use crate::custody::catalog::{Catalog, Known, parts};
use crate::custody::flags::Flag;
use crate::custody::neighbours::Neighbours;
use crate::custody::verdict::MISSES;
use crate::io::{CallId, CallResult, Context, back_off};
use crate::share::Share;
use crate::wire::custody::{Digest, PAGE, Request, Response, TIME_TO_LIST};
use crate::wire::{self, Refusal, Reply};
use crate::{Address, Hash, Prefix, Time};

/// A list this long is 4 KB, which costs less than the round trips to narrow it down.
const SHORT_LIST: u32 = 128;
/// Enough for a million chunks. It ends the reconciliation with a liar that always has more.
const MAX_STEPS: u32 = 1024;
/// Each stage takes a step even if nothing differs, so with too many no pass would ever end.
const MAX_STAGES: u64 = MAX_STEPS as u64 / 4;
/// The time for an answer. It grows with each failure, up to `MAX_PATIENCE` times as much.
const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PATIENCE: u32 = 6;
/// Under a limit, a list waits for so many times as long as a short answer. One that is given up begins anew.
const LIST_ROUND_TRIPS: u32 = 16;
/// A pass gives way to another's list so many times, and each time for so long at most, as that may be a liar's.
const YIELDS: (u32, Duration) = (3, Duration::from_secs(3));
/// The first wait before another try, and the longest. Most failures are a neighbour that has
/// not yet had the latest entry.
const RETRY: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(16));

#[derive(Clone, Copy, Debug)]
enum Query {
    Compare(Prefix),
    /// With about how many addresses it will bring.
    List {
        prefix: Prefix,
        after: Option<Address>,
        count: u32,
    },
}

/// One pass over the share.
#[derive(Clone, Debug)]
struct Pass {
    share: Share,
    salt: Hash,
    /// The last is under way.
    steps: Vec<Query>,
    taken: u32,
    /// Passes that have failed since one succeeded.
    failures: u32,
    yields: u32,
    /// When the open call was made.
    asked_at: Time,
    /// [`Neighbours::hearings`] when it began.
    hearing: u64,
    /// Whether another pass has been asked for since it began.
    outdated: bool,
    news: bool,
}

#[derive(Clone, Debug)]
enum Reconciliation {
    Due { at: Time, failures: u32, yields: u32 },
    Running { call: CallId, pass: Box<Pass> },
}

/// What a reply has led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyEffect {
    Going,
    /// With `news` if the neighbour has chunks that this node had never heard of.
    Ended {
        news: bool,
    },
    Failed,
}

#[derive(Clone, Debug, Default)]
pub struct Reconciliations(BTreeMap<Address, Reconciliation>);

impl Reconciliations {
    /// Asks for a reconciliation with `neighbour` that begins no sooner than now.
    pub fn request(&mut self, now: Time, neighbour: Address) {
        match self.0.entry(neighbour).or_insert(Reconciliation::Due {
            at: now,
            failures: 0,
            yields: 0,
        }) {
            Reconciliation::Due { at, .. } => *at = now.min(*at),
            Reconciliation::Running { pass, .. } => pass.outdated = true,
        }
    }

    /// The same, unless one is due or under way.
    pub fn ensure(&mut self, now: Time, neighbour: Address) {
        self.0.entry(neighbour).or_insert(Reconciliation::Due { at: now, failures: 0, yields: 0 });
    }

    pub fn is_pending(&self, neighbour: &Address) -> bool {
        self.0.contains_key(neighbour)
    }

    /// Whether `neighbour` has begun to answer, and has not been failing.
    pub fn is_advancing(&self, neighbour: &Address) -> bool {
        matches!(self.0.get(neighbour),
            Some(Reconciliation::Running { pass, .. }) if pass.failures == 0 && pass.taken + pass.yields > 1)
            || matches!(
                self.0.get(neighbour),
                Some(Reconciliation::Due { failures: 0, yields: 1.., .. })
            )
    }

    pub fn any_running(&self) -> bool {
        self.0
            .values()
            .any(|reconciliation| matches!(reconciliation, Reconciliation::Running { pass, .. } if pass.failures == 0))
    }

    /// Whom this call went to.
    pub fn callee(&self, id: CallId) -> Option<Address> {
        let waits = |reconciliation: &Reconciliation| matches!(reconciliation, Reconciliation::Running { call, .. } if *call == id);
        self.0.iter().find(|(_, reconciliation)| waits(reconciliation)).map(|(address, _)| *address)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.0
            .values()
            .filter_map(|s| if let Reconciliation::Due { at, .. } = s { Some(*at) } else { None })
            .min()
    }

    /// Drops the reconciliations with those who are gone or silent.
    pub fn prune(&mut self, cx: &mut Context, neighbours: &Neighbours) {
        self.0.retain(|address, reconciliation| {
            let keep = neighbours.get(address).is_some_and(|neighbour| neighbour.answers());
            if let (Reconciliation::Running { call, .. }, false) = (reconciliation, keep) {
                cx.out.cancel(*call);
            }
            keep
        });
    }

    pub fn start_due(
        &mut self,
        cx: &mut Context,
        (catalog, neighbours): (&Catalog, &Neighbours),
        nonces: &mut Nonces,
    ) {
        for (address, reconciliation) in &mut self.0 {
            if let Reconciliation::Due { at, failures, yields } = *reconciliation
                && at <= cx.now
            {
                let share = neighbours.share().clone();
                // A newcomer's first answer must cover all, as it decides whose list comes first.
                let chunks = if neighbours.is_adult() { catalog.usage().0 } else { 0 };
                let stages = stages(share.prefix(), chunks, catalog.short_walk());
                let mut pass = Box::new(Pass {
                    steps: stages.into_iter().map(Query::Compare).collect(),
                    share,
                    salt: nonces.draw(),
                    taken: 0,
                    failures,
                    yields,
                    asked_at: cx.now,
                    hearing: neighbours.hearings,
                    outdated: false,
                    news: false,
                });
                *reconciliation =
                    Reconciliation::Running { call: pass.ask(cx, neighbours, address), pass };
            }
        }
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        catalog: &mut Catalog,
        neighbours: &mut Neighbours,
        from: Address,
        result: CallResult,
    ) -> ReplyEffect {
        let Some(Reconciliation::Running { mut pass, .. }) = self.0.remove(&from) else {
            return ReplyEffect::Going;
        };
        if let Ok(Reply { response: wire::Response::Refused(why), .. }) = result
            && why != Refusal::Busy
        {
            // An honest node refuses only because it is busy. A liar could as well have said that
            // it has nothing, so that is what we record, and it cannot keep a newcomer waiting. It
            // is also marked as failing, on a chunk that does not exist and that it can therefore
            // never prove.
            if let Some(flag) = neighbours.flag(&from) {
                catalog.disclaim_all(flag, Prefix::ROOT);
            }
            neighbours
                .note(&from, |n| (n.heard, n.misses, n.unproved) = (true, MISSES, Some(from)));
            return ReplyEffect::Failed;
        }
        let taken = result.ok().and_then(|reply| pass.take(cx, catalog, neighbours, from, reply));
        if taken.is_none() {
            let wait = back_off(RETRY, pass.failures);
            let failures = pass.failures.saturating_add(1);
            self.0.insert(from, Reconciliation::Due { at: cx.now + wait, failures, yields: 0 });
            return ReplyEffect::Failed;
        } else if !pass.steps.is_empty() {
            let lists = |it: &Reconciliation| matches!(it, Reconciliation::Running { pass, .. } if pass.taken > 1);
            let is_new = !neighbours.is_adult()
                && pass.taken == 1
                && neighbours.get(&from).is_some_and(|it| !it.heard);
            if is_new && pass.yields < YIELDS.0 && self.0.values().any(lists) {
                let (at, failures, yields) = (cx.now + YIELDS.1, pass.failures, pass.yields + 1);
                self.0.insert(from, Reconciliation::Due { at, failures, yields });
                return ReplyEffect::Going;
            }
            let call = pass.ask(cx, neighbours, &from);
            self.0.insert(from, Reconciliation::Running { call, pass });
            return ReplyEffect::Going;
        } else if pass.outdated {
            self.request(cx.now, from);
        }
        for other in self.0.values_mut() {
            if let Reconciliation::Due { at, yields: 1.., .. } = other {
                *at = cx.now;
            }
        }
        let is_current = pass.hearing == neighbours.hearings;
        neighbours.note(&from, |neighbour| neighbour.heard |= is_current);
        ReplyEffect::Ended { news: pass.news }
    }
}

/// Divides a `prefix` with so many `chunks`, so that one comparison holds up neither node for long.
fn stages(prefix: Prefix, chunks: u64, most: u64) -> Vec<Prefix> {
    let chunks = chunks.min(MAX_STAGES * most);
    match prefix.children().filter(|_| chunks > most) {
        Some(halves) => {
            halves.into_iter().flat_map(|half| stages(half, chunks / 2, most)).collect()
        }
        None => vec![prefix],
    }
}

impl Pass {
    fn ask(&mut self, cx: &mut Context, neighbours: &Neighbours, whom: &Address) -> CallId {
        let neighbour =
            neighbours.get(whom).expect("reconciliations are pruned with the neighbours");
        let share = self.share.clone();
        (self.taken, self.asked_at) = (self.taken + 1, cx.now);
        let timeout = TIMEOUT * MAX_PATIENCE.min(self.failures.saturating_add(1));
        match *self.steps.last().expect("the pass has not ended") {
            Query::Compare(prefix) => {
                let suspicions = if self.taken == 1 { neighbours.suspicions() } else { Vec::new() };
                let compare = Request::Compare { share, prefix, salt: self.salt, suspicions };
                neighbour.call(cx, compare, timeout)
            }
            Query::List { prefix, after, count } => {
                let queued = neighbour.least_round_trip * LIST_ROUND_TRIPS;
                let timeout = timeout + queued + TIME_TO_LIST * count.min(PAGE as u32);
                neighbour.call(cx, Request::ListShare { share, prefix, after }, timeout)
            }
        }
    }

    /// None if the reply will not do.
    fn take(
        &mut self,
        cx: &Context,
        catalog: &mut Catalog,
        neighbours: &mut Neighbours,
        from: Address,
        Reply { response, .. }: Reply,
    ) -> Option<()> {
        let flag = neighbours.get(&from)?.flag;
        let wire::Response::Custody(response) = response else { return None };
        match (self.steps.pop()?, response) {
            (Query::Compare(prefix), Response::Digests { parts: digests, full, leaving }) => {
                neighbours.note(&from, |n| (n.full, n.leaving) = (full, leaving));
                neighbours.note(&from, |n| n.time(cx.now - self.asked_at));
                (digests.len() == parts(prefix).len()).then_some(())?;
                self.compare(
                    catalog,
                    (flag, &neighbours.assigned_share_of(cx, from)),
                    prefix,
                    digests,
                );
            }
            (Query::List { prefix, after, count }, Response::List { chunks, more }) => {
                (chunks.len() <= PAGE).then_some(())?;
                if more {
                    self.steps.push(Query::List { prefix, after: Some(chunks.last()?.0), count });
                }
                if after.is_none() {
                    catalog.disclaim_all(flag, prefix);
                }
                let sound = neighbours.get(&from)?.copies_count();
                for chunk in chunks.into_iter().filter(|c| neighbours.share().covers(&c.0)) {
                    let news =
                        catalog.get(&chunk.0).is_none() && !catalog.takedowns.is_purged(&chunk.0);
                    self.news |= news && sound;
                    // A liar must not use up the room that honest claims need.
                    (sound || !news || !catalog.is_crowded()).then_some(())?;
                    catalog.claim(flag, chunk).then_some(())?;
                }
            }
            _ => return None,
        }
        (self.taken < MAX_STEPS).then_some(())
    }

    /// Takes the digest of each part of `prefix`, and adds the steps for those that are news.
    fn compare(
        &mut self,
        catalog: &mut Catalog,
        neighbour: (Flag, &Share),
        prefix: Prefix,
        digests: Vec<Option<Digest>>,
    ) {
        let (mut steps, mut all, mut listed) = (Vec::new(), 0u32, 0u32);
        for (part, theirs) in parts(prefix).into_iter().zip(digests) {
            let count = Digest::count(theirs);
            all = all.saturating_add(count);
            let Err(guessed) = self.guess(catalog, neighbour, part, theirs) else { continue };
            if count <= SHORT_LIST || count / 2 > guessed || parts(part).is_empty() {
                listed = listed.saturating_add(count);
                steps.push(Query::List { prefix: part, after: None, count });
            } else {
                steps.push(Query::Compare(part));
            }
        }
        // One list of all saves round trips, if it is not much longer.
        if steps.len() > 1 && all / 2 <= listed.max(SHORT_LIST / 2) {
            steps = vec![Query::List { prefix, after: None, count: all }];
        }
        self.steps.extend(steps);
    }

    /// Records the guess that fits. If none does, gives the size of the larger.
    fn guess(
        &self,
        catalog: &mut Catalog,
        (flag, assigned_share): (Flag, &Share),
        part: Prefix,
        theirs: Option<Digest>,
    ) -> Result<(), u32> {
        let believed = |a: &Address, known: &Known| known.claims.has(flag) && self.share.covers(a);
        let before = catalog.digest(&self.salt, part, believed);
        if theirs == before {
            return Ok(());
        }
        // While chunks are being written, the guesses differ only in the few that are new.
        let mut news = Vec::new();
        let expected = catalog.digest(&self.salt, part, |a, known| {
            let is_expected = theirs.is_some() && assigned_share.covers(a) && self.share.covers(a);
            news.extend((is_expected != known.claims.has(flag)).then_some((*a, is_expected)));
            is_expected
        });
        if theirs != expected {
            return Err(Digest::count(before).max(Digest::count(expected)));
        }
        news.iter().for_each(|(chunk, has)| catalog.set_claim(flag, chunk, *has));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_share_is_compared_in_stages_that_cover_all_of_it() {
        let prefix = Prefix::of(&Address([0xa5; 32]), 3);
        assert_eq!(stages(prefix, 1 << 16, 1 << 16), [prefix]);
        assert_eq!(stages(prefix, 1_000_000, 1 << 16), parts(prefix));
        assert!(stages(prefix, 40_000_000, 1 << 16).len() < MAX_STEPS as usize / 2);
    }
}
