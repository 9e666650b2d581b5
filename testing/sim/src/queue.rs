//! What is going to happen, in order.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BinaryHeap};

use sectionstore_protocol::Time;

/// Events are filed by stretches of about 17 ms, and put in order only when theirs comes. One heap
/// of all the timers of a large network would miss the processor's cache at every level.
const STRETCH_BITS: u32 = 24;

/// Events by their time, and then in the order in which they were pushed.
#[derive(Clone)]
pub struct Queue<E> {
    /// Those up to the end of `stretch`.
    heap: BinaryHeap<Due<E>>,
    stretch: u64,
    later: BTreeMap<u64, Vec<Due<E>>>,
    pushed: u64,
}

#[derive(Clone)]
struct Due<E> {
    /// Nanoseconds, and the event's number.
    order: (u64, u64),
    event: E,
}

impl<E> Queue<E> {
    pub fn new() -> Self {
        Self { heap: BinaryHeap::new(), stretch: 0, later: BTreeMap::new(), pushed: 0 }
    }

    pub fn push(&mut self, at: Time, event: E) {
        self.pushed += 1;
        let due = Due { order: (nanos(at), self.pushed), event };
        match nanos(at) >> STRETCH_BITS {
            stretch if stretch <= self.stretch => self.heap.push(due),
            stretch => self.later.entry(stretch).or_default().push(due),
        }
    }

    /// The next event, unless it is later than `until`.
    pub fn pop(&mut self, until: Time) -> Option<(Time, E)> {
        if self.heap.is_empty() {
            let (stretch, events) = self.later.pop_first()?;
            (self.stretch, self.heap) = (stretch, events.into());
        }
        self.heap.peek().filter(|due| due.order.0 <= nanos(until))?;
        let Due { order, event } = self.heap.pop()?;
        Some((Time(std::time::Duration::from_nanos(order.0)), event))
    }
}

fn nanos(time: Time) -> u64 {
    time.0.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl<E> Ord for Due<E> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

impl<E> PartialOrd for Due<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Due<E> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<E> Eq for Due<E> {}
