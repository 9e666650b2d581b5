//! A client's transports. Each reads its socket on one thread, which a gateway would saturate.
//!
//! A node is always called from the same one, so it has no more connections for that.

use futures_util::future::{join_all, select_all};
use sectionstore_net::{Incoming, Transport};
use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::NetOp;
use tokio::runtime::Handle;

/// An endpoint fills its own thread. Hashing and passing on what it receives takes about one more.
const THREADS_EACH: usize = 2;
/// Enough to fill 10 Gbit/s.
const MOST: usize = 4;

pub(crate) struct Endpoints {
    all: Vec<Transport>,
    /// The one that is asked first. They take turns, or a busy client would never hear the last.
    first: usize,
}

impl Endpoints {
    pub fn new(all: Vec<Transport>) -> Self {
        Self { all, first: 0 }
    }

    /// How many this runtime has use for.
    pub fn wanted() -> usize {
        Handle::current().metrics().num_workers().div_ceil(THREADS_EACH).min(MOST)
    }

    /// Any one of them. They share the notices that they learn.
    pub fn any(&self) -> &Transport {
        &self.all[0]
    }

    /// Whether some node has said that it no longer speaks our protocol.
    pub fn were_refused(&self) -> bool {
        self.all.iter().any(|transport| transport.stats().newer_peers > 0)
    }

    pub fn execute(&mut self, op: NetOp) {
        match &op {
            NetOp::Call { to, .. } => self.towards(&to.key).execute(op),
            _ => self.all.iter_mut().for_each(|transport| transport.execute(op.clone())),
        }
    }

    pub fn towards(&mut self, node: &PublicKey) -> &mut Transport {
        let index = usize::from(node.0[0]) % self.all.len();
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use sectionstore_net::Config;
    use sectionstore_protocol::io::CallId;
    use sectionstore_protocol::testing::{Cast, key};
    use sectionstore_protocol::wire::{Call, Request};
    use sectionstore_protocol::{Params, Peer};

    use super::*;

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
