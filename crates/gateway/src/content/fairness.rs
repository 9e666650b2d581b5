//! Load shedding by source: whose requests are refused in an overload.
//!
//! Links cost nothing to make up, so one stranger can fill the queues of the [`Budget`]. A source
//! may use any part of them while it holds up nobody else, since a proxy with many readers is one
//! source too. But in an overload, a request from a source with few waiting cancels all that a
//! source with many has waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use sectionstore_protocol::io::Source;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::budget::Budget;
use crate::cache::without_network;

/// A browser has six requests under way, and a mirroring tool a few more.
pub(crate) const LEAST_GREEDY: usize = 16;
/// A backlog gets nobody refused while fewer requests wait. A few downloads that read ahead make one, and
/// those cannot be shed. A source that has half of these can.
const LEAST_FOR_BACKLOG: usize = 2 * LEAST_GREEDY;
/// A greedy source has this many times the requests of a modest one, so equals never take turns.
const GREED: usize = 4;
/// How soon a request that waits notices an overload.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The requests that have no headers yet.
#[derive(Default)]
pub(crate) struct Fairness(Mutex<WaitingBySource>);

#[derive(Default)]
struct WaitingBySource {
    /// How many each has, and what ends them.
    waiting: BTreeMap<Source, (usize, CancellationToken)>,
    /// The sum of those.
    all: usize,
    /// Those that have enough to be greedy, so that the others need not be looked at.
    large: BTreeSet<Source>,
}

/// One request's place in the count.
struct Counted<'a>(&'a Fairness, Source);

impl Fairness {
    /// Waits for `answer`, unless the requests of `source` are being shed. One that `is_popular`
    /// may wait even in an overload.
    pub async fn wait<T>(
        &self,
        source: Source,
        is_popular: bool,
        budget: &Budget,
        answer: impl Future<Output = T>,
    ) -> Option<T> {
        let is_overloaded = || {
            budget.is_overdue() || budget.is_overloaded() && self.sources().all >= LEAST_FOR_BACKLOG
        };
        let has_room = || !is_overloaded() || self.sources().end_the_greedy(source);
        if !has_room() && !is_popular {
            // What is in the cache costs the network nothing, and is still served.
            return without_network(answer).await;
        }
        let (ended, _counted) = (self.sources().enter(source), Counted(self, source));
        let mut answer = std::pin::pin!(answer);
        loop {
            tokio::select! {
                biased;
                answer = &mut answer => return Some(answer),
                () = ended.cancelled() => return None,
                () = sleep(LOOK_EVERY) => has_room(),
            };
        }
    }

    fn sources(&self) -> MutexGuard<'_, WaitingBySource> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl WaitingBySource {
    fn enter(&mut self, source: Source) -> CancellationToken {
        let (count, ended) = self.waiting.entry(source).or_default();
        *count += 1;
        self.all += 1;
        self.large.extend((*count >= LEAST_GREEDY).then_some(source));
        ended.clone()
    }

    fn leave(&mut self, source: Source) {
        let (count, _) = self.waiting.get_mut(&source).expect("it has entered");
        *count -= 1;
        self.all -= 1;
        if *count < LEAST_GREEDY {
            self.large.remove(&source);
        }
        if *count == 0 {
            self.waiting.remove(&source);
        }
    }

    /// Says whether any source was greedy beside `source`.
    fn end_the_greedy(&mut self, source: Source) -> bool {
        let (own, mut any) = (self.waiting.get(&source).map_or(0, |(count, _)| *count), false);
        for other in &self.large {
            let (count, ended) = self.waiting.get_mut(other).expect("it has requests");
            if *count >= GREED * own {
                std::mem::take(ended).cancel();
                any = true;
            }
        }
        any
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.sources().leave(self.1);
    }
}
