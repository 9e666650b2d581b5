//! How long replies wait in queues that all of them pass: the reader's own link and processor.
//!
//! Each reply is late by what it took beyond its node's transfers and least round trip, as LEDBAT measures
//! it. One node's lateness is its own. The median over many nodes is ours, and a minority of liars cannot raise it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{PublicKey, Time};

/// The median is over the latest reply of each of so many nodes: at least, and at most. The least is more than
/// twice a chunk's holders.
const WITNESSES: (usize, usize) = (12, 32);
/// Older replies say nothing of a queue.
const FRESH: Duration = Duration::from_secs(1);
/// A least round trip is replaced after this long, as routes change.
const ROUTE_LASTS: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct SharedDelay {
    /// The latest first.
    samples: VecDeque<(PublicKey, Time, Duration)>,
    median: Duration,
}

impl SharedDelay {
    pub fn note(&mut self, now: Time, key: PublicKey, late: Duration) {
        self.samples.retain(|(other, at, _)| *other != key && now - *at < FRESH);
        self.samples.truncate(WITNESSES.1 - 1);
        self.samples.push_front((key, now, late));
        let mut times = Vec::from_iter(self.samples.iter().map(|(.., late)| *late));
        times.resize(times.len().max(WITNESSES.0), Duration::ZERO);
        let middle = (times.len() - 1) / 2;
        self.median = *times.select_nth_unstable(middle).1;
    }

    pub fn at(&self, now: Time) -> Duration {
        let is_fresh = self.samples.front().is_some_and(|(_, at, _)| now - *at < FRESH);
        if is_fresh { self.median } else { Duration::ZERO }
    }
}

/// The least round trip that one node has lately shown.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LeastTrip(Option<(Duration, Time)>);

impl LeastTrip {
    pub fn note(&mut self, now: Time, trip: Duration) {
        if self.0.is_none_or(|(least, at)| trip <= least || now - at >= ROUTE_LASTS) {
            self.0 = Some((trip, now));
        }
    }

    pub fn get(self) -> Option<Duration> {
        self.0.map(|(least, _)| least)
    }
}
