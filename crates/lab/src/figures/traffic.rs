//! The bytes that repair moves, from the nodes' own counters.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::{Network, Node};

/// Nodes write their counters down every ten seconds.
const DELAY: Duration = Duration::from_secs(11);

/// Bytes received for repair.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Moved {
    /// Those of the chunks that were stored.
    stored: u64,
    /// All at the priorities of repair: with digests, lists, and transfers that came to nothing.
    received: u64,
}

/// What each process had received at some moment.
pub struct Traffic(BTreeMap<i32, Moved>);

impl Traffic {
    pub fn now(network: &Network) -> Result<Self> {
        Self::of(&network.nodes()?)
    }

    fn of(nodes: &[Node]) -> Result<Self> {
        sleep(DELAY);
        let read = |node: &Node| {
            let status = node.status()?;
            let count = |path| status.pointer(path).and_then(|n| n.as_u64()).context(path);
            let received =
                count("/net/messages_received/urgent")? + count("/net/messages_received/spare")?;
            Ok((node.pid, Moved { stored: count("/custody/fetched_bytes")?, received }))
        };
        nodes.iter().map(read).collect::<Result<_>>().map(Self)
    }

    /// What `nodes` have received since.
    pub fn since(&self, nodes: &[Node]) -> Result<Moved> {
        let mut sum = Moved::default();
        for (pid, now) in Self::of(nodes)?.0 {
            let then = self.0.get(&pid).copied().unwrap_or_default();
            sum.stored += now.stored - then.stored;
            sum.received += now.received - then.received;
        }
        Ok(sum)
    }
}
