//! A client's transports. Each reads its socket on one thread, which a gateway would saturate.
//!
//! A node is always called from the same one, so it has no more connections for that. Few threads take packets
//! in larger batches than many, and so cost less. A client therefore begins with few, and adds one whenever they
//! are busy. The new one takes an equal part of the nodes from each other, and dials those anew.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use sectionstore_net::{BindError, Incoming, Transport};
use sectionstore_protocol::io::NetOp;
use sectionstore_protocol::{PublicKey, SecretKey};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tracing::{info, warn};

/// A client begins with at most so many, which carry about 180 reads of 2 MiB a second from homes.
const MOST_AT_FIRST: usize = 4;
/// Threads that work for more than this share of their time keep packets waiting.
const BUSY: f64 = 0.6;
/// That share is taken over this long, in which the dials that the last new endpoint has caused are over too.
const LOOK_EVERY: Duration = Duration::from_secs(3);

pub(crate) struct Endpoints {
    all: Vec<Transport>,
    /// The one that is asked first. They take turns, or a busy client would never hear the last.
    first: usize,
    /// When their load was last looked at, and how long they had worked by then.
    looked: (Instant, Duration),
    binding: JoinSet<Result<Transport, BindError>>,
}

impl Endpoints {
    pub fn new(all: Vec<Transport>) -> Self {
        Self { all, first: 0, looked: (Instant::now(), Duration::ZERO), binding: JoinSet::new() }
    }

    /// How many to begin with on this runtime.
    pub fn wanted() -> usize {
        Self::most().div_ceil(2).clamp(2, MOST_AT_FIRST).min(Self::most())
    }

    /// One for each core, as packets from homes are three quarters of a gateway's work.
    fn most() -> usize {
        Handle::current().metrics().num_workers()
    }

    /// Begins to bind another if they are busy, and takes it into use once it is bound.
    pub fn grow(&mut self, now: Instant, key: impl FnOnce() -> Option<SecretKey>) {
        match self.binding.try_join_next() {
            Some(Ok(Ok(transport))) => {
                self.all.push(transport);
                info!(threads = self.all.len(), "packets are now read on one more thread");
            }
            Some(Ok(Err(error))) => warn!("no further thread reads packets: {error}"),
            _ => {}
        }
        if now >= self.looked.0 + LOOK_EVERY {
            self.look(now, self.all.iter().map(Transport::busy_time).sum(), key);
        }
    }

    fn look(&mut self, now: Instant, worked: Duration, key: impl FnOnce() -> Option<SecretKey>) {
        let (since, before) = std::mem::replace(&mut self.looked, (now, worked));
        let each = worked.saturating_sub(before) / self.all.len() as u32;
        // One stays one, as its client may have to be known by its key.
        if each > (now - since).mul_f64(BUSY)
            && (2..Self::most()).contains(&self.all.len())
            && self.binding.is_empty()
            && let Some(key) = key()
        {
            self.binding.spawn(self.any().sibling(key));
        }
    }

    /// The [`Transport::lag`] of the one that is furthest behind.
    pub fn lag(&self) -> Duration {
        self.all.iter().map(Transport::lag).max().unwrap_or_default()
    }

    /// Any one of them. They share the notices that they learn.
    pub fn any(&self) -> &Transport {
        &self.all[0]
    }

    /// Whether some node has said that it no longer speaks our protocol.
    pub fn were_refused(&self) -> bool {
        self.all.iter().any(|transport| transport.stats().newer_peers > 0)
    }

    /// [`Transport::is_shut_out`] at any of them.
    pub fn are_shut_out(&self) -> bool {
        self.all.iter().any(Transport::is_shut_out)
    }

    /// [`Transport::keep`], with each node at the one that calls it.
    pub fn keep(&self, nodes: &BTreeSet<PublicKey>) -> BTreeSet<PublicKey> {
        let mut parts = vec![Vec::new(); self.all.len()];
        nodes.iter().for_each(|node| parts[place(node, self.all.len())].push(*node));
        let kept = self.all.iter().zip(parts);
        kept.flat_map(|(transport, part)| transport.keep(BTreeSet::from_iter(part))).collect()
    }

    /// [`Transport::round_trip`], at the one that calls `node`.
    pub fn round_trip(&self, node: &PublicKey) -> Option<Duration> {
        self.all[place(node, self.all.len())].round_trip(node)
    }

    pub fn execute(&mut self, op: NetOp) {
        match &op {
            NetOp::Call { to, .. } => self.towards(&to.key).execute(op),
            _ => self.all.iter_mut().for_each(|transport| transport.execute(op.clone())),
        }
    }

    pub fn towards(&mut self, node: &PublicKey) -> &mut Transport {
        let index = place(node, self.all.len());
        &mut self.all[index]
    }

    /// Dropping the future loses nothing.
    pub async fn next(&mut self) -> Incoming {
        self.first = (self.first + 1) % self.all.len();
        let (last, first) = self.all.split_at_mut(self.first);
        select_all(first.iter_mut().chain(last).map(|transport| Box::pin(transport.next()))).await.0
    }

    pub async fn close(self) {
        join_all(self.all.into_iter().map(Transport::close)).await;
    }
}

/// Which of `count` endpoints calls `node`. The nth takes one node in n from those before it.
fn place(node: &PublicKey, count: usize) -> usize {
    let lot = |index: usize| u16::from_le_bytes([node.0[index % 31], node.0[(index + 1) % 31]]);
    (1..count).rev().find(|index| usize::from(lot(*index)) % (index + 1) == *index).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use sectionstore_net::Config;
    use sectionstore_protocol::io::CallId;
    use sectionstore_protocol::testing::{Cast, key};
    use sectionstore_protocol::wire::{Call, Request};
    use sectionstore_protocol::{Params, Peer};

    use super::*;

    #[test]
    fn a_new_endpoint_takes_an_equal_part_of_the_nodes_and_no_others_move() {
        let nodes = Vec::from_iter((0..3000).map(|number| key("node", number).public()));
        for count in 2..=16 {
            let mut counts = vec![0; count];
            for node in &nodes {
                counts[place(node, count)] += count;
                assert!([count - 1, place(node, count - 1)].contains(&place(node, count)));
            }
            assert!(counts.iter().all(|nodes| (2300..3700).contains(nodes)), "{counts:?}");
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 6)]
    async fn busy_endpoints_get_help_until_all_cores_read_packets_and_idle_ones_get_none() {
        let config = Config::client(Cast::new(Params::default()).network, key("client", 0), &[]);
        let first = Transport::bind(config).await.unwrap();
        let second = first.sibling(key("client", 1)).await.unwrap();
        let mut endpoints = Endpoints::new(vec![first, second]);
        for (load, expected) in
            [(0.5, 2), (0.7, 3), (0.7, 4), (0.1, 4), (1.0, 5), (1.0, 6), (1.0, 6)]
        {
            let ((since, before), count) = (endpoints.looked, endpoints.all.len() as u32);
            let worked = before + (LOOK_EVERY * count).mul_f64(load);
            endpoints.look(since + LOOK_EVERY, worked, || Some(key("client", count)));
            while !endpoints.binding.is_empty() {
                tokio::time::sleep(Duration::from_millis(1)).await;
                endpoints.grow(since, || None);
            }
            assert_eq!(endpoints.all.len(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_endpoint_does_not_keep_another_from_being_heard() {
        let config = Config::client(Cast::new(Params::default()).network, key("client", 0), &[]);
        let first = Transport::bind(config).await.unwrap();
        let second = first.sibling(key("client", 1)).await.unwrap();
        let mut endpoints = Endpoints::new(vec![first, second]);
        for id in 0..10 {
            // Each fails at once, as there is nowhere to dial.
            let to = Peer { key: PublicKey([id % 2; 32]), reach: Default::default() };
            let call = Call { known: Default::default(), request: Request::Ping };
            let timeout = Duration::from_secs(1);
            endpoints.execute(NetOp::Call { id: CallId(id.into()), to, call, timeout });
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
        let heard = [endpoints.next().await, endpoints.next().await];
        let [Incoming::Result(one, _), Incoming::Result(other, _)] = heard else { panic!() };
        assert_ne!(one.0 % 2, other.0 % 2);
    }
}
