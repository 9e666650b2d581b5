//! One direction of one host's link, shared among its transfers as a fluid.
//!
//! A transfer flows through its sender's uplink and its receiver's downlink at once, and is over
//! when both have carried all of it. So no link ever carries more than its rate.

use std::collections::BTreeMap;
use std::time::Duration;

use sectionstore_protocol::Time;
use sectionstore_protocol::wire::Priority;

/// The speed of a host's link, in bytes a second.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Bandwidth {
    pub up: u64,
    pub down: u64,
}

impl Bandwidth {
    /// 20 Mbit/s up and 100 down.
    pub const HOME: Self = Self { up: 2_500_000, down: 12_500_000 };
    /// As good as no limit.
    pub const UNLIMITED: Self = Self { up: 1 << 50, down: 1 << 50 };

    /// How long the busiest of such links needs for copies of so many `bytes`, each from any of
    /// some nodes to one other, if they are sent in the best way and nothing else is.
    pub(crate) fn least_time<N: Copy + Ord>(self, copies: &[(Vec<N>, N)], bytes: u64) -> Duration {
        /// Each pass moves every copy to its idlest source. After these, none moves any more.
        const PASSES: usize = 30;
        let (mut sent, mut received) = (BTreeMap::<N, u64>::new(), BTreeMap::<N, u64>::new());
        let mut sources = vec![None; copies.len()];
        for _ in 0..PASSES {
            for ((keepers, _), source) in copies.iter().zip(&mut sources) {
                source.inspect(|source| *sent.entry(*source).or_default() -= 1);
                *source = keepers.iter().copied().min_by_key(|n| sent.get(n).copied().unwrap_or(0));
                source.inspect(|source| *sent.entry(*source).or_default() += 1);
            }
        }
        copies.iter().for_each(|(_, node)| *received.entry(*node).or_default() += 1);
        let seconds =
            |load: BTreeMap<N, u64>, rate| load.into_values().max().unwrap_or(0) * bytes / rate;
        Duration::from_secs(seconds(sent, self.up).max(seconds(received, self.down)))
    }
}

/// Names a transfer.
pub type TransferId = u64;

/// How the busy priorities share a link. The order is all but strict, except that readers leave
/// a fifth to urgent repair.
const WEIGHTS: [f64; 5] = [1e9, 4e6, 1e6, 1e3, 1.0];

#[derive(Clone)]
struct Flow {
    id: TransferId,
    class: usize,
    bytes_left: f64,
}

#[derive(Clone)]
pub struct Link {
    rate: u64,
    flows: Vec<Flow>,
    /// When the flows were last brought up to date.
    as_of: Time,
}

impl Link {
    pub fn new(rate: u64) -> Self {
        Self { rate, flows: Vec::new(), as_of: Time::default() }
    }

    pub fn set_rate(&mut self, now: Time, rate: u64) {
        self.advance(now);
        self.rate = rate;
    }

    pub fn start(&mut self, now: Time, id: TransferId, priority: Priority, bytes: u64) {
        self.advance(now);
        self.flows.push(Flow { id, class: priority as usize, bytes_left: bytes as f64 });
    }

    pub fn cancel(&mut self, now: Time, id: TransferId) {
        self.advance(now);
        self.flows.retain(|flow| flow.id != id);
    }

    pub fn transfers(&self) -> impl Iterator<Item = TransferId> {
        self.flows.iter().map(|flow| flow.id)
    }

    /// Removes the transfers that the link has carried in full.
    pub fn take_finished(&mut self, now: Time) -> Vec<TransferId> {
        self.advance(now);
        self.flows.extract_if(.., |flow| flow.bytes_left < 1.0).map(|flow| flow.id).collect()
    }

    /// When the next transfer finishes, if nothing changes before.
    pub fn next_finish(&self) -> Option<Time> {
        let rates = self.rates();
        let seconds = self.flows.iter().map(|flow| flow.bytes_left.max(0.0) / rates[flow.class]);
        Some(self.as_of + Duration::from_nanos((seconds.reduce(f64::min)? * 1e9).ceil() as u64))
    }

    fn advance(&mut self, now: Time) {
        let (rates, seconds) = (self.rates(), (now - self.as_of).as_secs_f64());
        for flow in &mut self.flows {
            flow.bytes_left -= rates[flow.class] * seconds;
        }
        self.as_of = now;
    }

    /// The rate of one flow of each class.
    fn rates(&self) -> [f64; WEIGHTS.len()] {
        let mut flows = [0.0; WEIGHTS.len()];
        for flow in &self.flows {
            flows[flow.class] += 1.0;
        }
        let busy: f64 = (0..WEIGHTS.len()).filter(|c| flows[*c] > 0.0).map(|c| WEIGHTS[c]).sum();
        std::array::from_fn(|class| self.rate as f64 * WEIGHTS[class] / busy / flows[class])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_go_before_spares_and_leave_a_share_to_urgent_repair() {
        let mut link = Link::new(1000);
        let flows = [(Priority::Spare, 1000), (Priority::Urgent, 100), (Priority::Reader, 900)];
        for (id, (priority, bytes)) in (0..).zip(flows) {
            link.start(Time::default(), id, priority, bytes);
        }
        link.start(Time::default(), 3, Priority::Agreement, 5000);
        link.cancel(Time::default(), 3);

        let mut finished = Vec::new();
        while let Some(at) = link.next_finish() {
            finished.push((link.take_finished(at), (at.0.as_secs_f64() * 10.0).round()));
        }
        assert_eq!(finished, [(vec![1], 5.0), (vec![2], 10.0), (vec![0], 20.0)]);
    }
}
