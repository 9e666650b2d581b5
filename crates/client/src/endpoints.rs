//! A client's transports. Each reads its socket on one task, which a gateway would saturate.
//!
//! A node is always called from the same one, so it has no more connections for that.

use futures_util::future::{join_all, select_all};
use sectionstore_net::{Incoming, Transport};
use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::NetOp;
use tokio::runtime::Handle;

/// Decrypting and hashing what one endpoint receives keeps about this many threads busy.
const THREADS_EACH: usize = 3;
/// Enough to fill 10 Gbit/s.
const MOST: usize = 4;

pub(crate) struct Endpoints(pub Vec<Transport>);

impl Endpoints {
    /// How many this runtime has use for.
    pub fn wanted() -> usize {
        Handle::current().metrics().num_workers().div_ceil(THREADS_EACH).min(MOST)
    }

    pub fn execute(&mut self, op: NetOp) {
        match &op {
            NetOp::Call { to, .. } => self.towards(&to.key).execute(op),
            _ => self.0.iter_mut().for_each(|transport| transport.execute(op.clone())),
        }
    }

    pub fn towards(&mut self, node: &PublicKey) -> &mut Transport {
        let index = usize::from(node.0[0]) % self.0.len();
        &mut self.0[index]
    }

    /// Dropping the future loses nothing.
    pub async fn next(&mut self) -> Incoming {
        select_all(self.0.iter_mut().map(|transport| Box::pin(transport.next()))).await.0
    }

    pub async fn close(self) {
        join_all(self.0.into_iter().map(Transport::close)).await;
    }
}
