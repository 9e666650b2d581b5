//! What is going to happen, in order.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use sectionstore_protocol::Time;

/// Events by their time, and then in the order in which they were pushed.
pub struct Queue<E> {
    heap: BinaryHeap<Due<E>>,
    pushed: u64,
}

struct Due<E> {
    /// Nanoseconds, and the event's number.
    order: (u64, u64),
    event: E,
}

impl<E> Queue<E> {
    pub fn new() -> Self {
        Self { heap: BinaryHeap::new(), pushed: 0 }
    }

    pub fn push(&mut self, at: Time, event: E) {
        self.pushed += 1;
        self.heap.push(Due { order: (nanos(at), self.pushed), event });
    }

    /// The next event, unless it is later than `until`.
    pub fn pop(&mut self, until: Time) -> Option<(Time, E)> {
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
