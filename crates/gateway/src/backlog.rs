//! Noticing that the nodes' links are overloaded.
//!
//! A fetch that is late gives its turn up, so in such an overload nobody waits for one. It shows in what
//! is under way instead. But a chunk that is missing is late too, and anyone can make up a link to one. So
//! the low bound holds only on the evidence of chunks that have *arrived* late, which no reader can fake.
//!
//! One address's downloads read ahead, and that alone can look like a backlog on slow links. Refusing others
//! would not shorten it. So the low bound leaves out the address that has the most that cannot be shed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use sectionstore_protocol::io::Source;
use tokio::time::Instant;

use crate::content::LEAST_GREEDY;

/// A fetch that takes longer is late. It gives up its turn, though not its try, so that missing chunks hold up no others.
pub(crate) const LATE: Duration = Duration::from_secs(2);
/// With less than this under way for each node, some links are idle, however slow they are. No fetch
/// counts as more, so that a few readers of large files are no overload.
const BUSY_BYTES_PER_NODE: usize = 512 * 1024;
/// With this much for each node, the gateway needs no evidence. It is what would begin in three turns.
const MOST_BYTES_PER_NODE: usize = 3 * crate::budget::BYTES_PER_NODE;
/// A slow network may have as much under way as it delivers in this time.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);
/// The network is slow if most of so many latest arrivals were late. One slow node does not make it so.
const WITNESSES: usize = 9;
/// Its speed is judged by so many arrivals at most, and by none older than this.
const REMEMBERED: (usize, Duration) = (64, Duration::from_secs(10));
/// Fewer arrivals say nothing of the speed until this time has passed.
const SHORTEST_MEASURE: Duration = Duration::from_secs(1);

tokio::task_local! {
    /// Whom the fetches that begin here are for, if they follow the first of a download.
    pub(crate) static OWNER: Option<Owner>;
}

pub(crate) type Owner = (Source, Stage);

/// Which part of its download a fetch is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stage {
    FirstAheadOfHeaders,
    FurtherAheadOfHeaders,
    Body,
}

pub(crate) fn owner() -> Option<Owner> {
    OWNER.try_with(|owner| *owner).ok().flatten()
}

/// What one address's downloads have under way, beyond their first fetches.
#[derive(Default)]
struct Share {
    bytes: usize,
    bytes_after_headers: usize,
    waiting_for_headers: usize,
}

impl Share {
    fn unsheddable_bytes(&self) -> usize {
        if self.waiting_for_headers < LEAST_GREEDY { self.bytes } else { self.bytes_after_headers }
    }
}

/// The fetches under way, and the latest that have arrived.
#[derive(Default)]
pub(crate) struct Backlog(Mutex<State>);

#[derive(Default)]
struct State {
    bytes: usize,
    shares: BTreeMap<Source, Share>,
    /// The newest first.
    arrivals: VecDeque<Arrival>,
}

struct Arrival {
    at: Instant,
    bytes: usize,
    took: Duration,
}

/// A fetch, which counts until this is dropped.
pub(crate) struct UnderWay<'a> {
    backlog: &'a Backlog,
    began: Instant,
    owner: Option<Owner>,
    bytes: usize,
}

impl Backlog {
    pub fn begin(&self, bytes: usize) -> UnderWay<'_> {
        let bytes = bytes.min(BUSY_BYTES_PER_NODE);
        let fetch = UnderWay { backlog: self, began: Instant::now(), owner: owner(), bytes };
        self.state().count(&fetch, |sum, part| *sum += part);
        fetch
    }

    /// Whether a network of so many `nodes` should be given no new work.
    pub fn is_too_long(&self, nodes: usize) -> bool {
        let state = self.state();
        state.bytes > nodes * MOST_BYTES_PER_NODE
            || state.bytes > nodes * BUSY_BYTES_PER_NODE
                && state.slow_rate().is_some_and(|rate| {
                    let largest = state.shares.values().map(Share::unsheddable_bytes).max();
                    let most = (rate * LONGEST_QUEUE.as_secs_f64()) as usize;
                    state.bytes - largest.unwrap_or(0) > most.max(nodes * BUSY_BYTES_PER_NODE)
                })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl State {
    /// Has `change` add `fetch` to each sum that it belongs to, or take it away.
    fn count(&mut self, fetch: &UnderWay, change: fn(&mut usize, usize)) {
        change(&mut self.bytes, fetch.bytes);
        let Some((source, stage)) = fetch.owner else { return };
        let share = self.shares.entry(source).or_default();
        change(&mut share.bytes, fetch.bytes);
        match stage {
            Stage::FirstAheadOfHeaders => change(&mut share.waiting_for_headers, 1),
            Stage::FurtherAheadOfHeaders => {}
            Stage::Body => change(&mut share.bytes_after_headers, fetch.bytes),
        }
        if share.bytes == 0 {
            self.shares.remove(&source);
        }
    }

    /// The bytes that arrive each second, if they arrive late.
    fn slow_rate(&self) -> Option<f64> {
        let now = Instant::now();
        let recent = self.arrivals.iter().take_while(|it| now - it.at < REMEMBERED.1);
        let late = recent.clone().take(WITNESSES).filter(|it| it.took > LATE).count();
        let time = (now - recent.clone().last()?.at).as_secs_f64();
        let is_measured =
            time >= SHORTEST_MEASURE.as_secs_f64() || recent.clone().count() == REMEMBERED.0;
        let bytes: usize = recent.map(|it| it.bytes).sum();
        (late > WITNESSES / 2 && is_measured).then(|| bytes as f64 / time)
    }
}

impl UnderWay<'_> {
    /// It has brought its bytes.
    pub fn arrive(self) {
        let (at, mut state) = (Instant::now(), self.backlog.state());
        state.arrivals.truncate(REMEMBERED.0 - 1);
        state.arrivals.push_front(Arrival { at, bytes: self.bytes, took: at - self.began });
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.backlog.state().count(self, |sum, part| *sum -= part);
    }
}
