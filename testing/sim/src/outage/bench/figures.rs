//! What runs on the bench measure.

use std::time::Duration;

use sectionstore_protocol::chunk::footprint;

use super::{Bench, CHUNK_BYTES, Node};

impl Bench {
    fn living(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.process.is_some())
    }

    /// Begins the counts of traffic afresh.
    pub fn forget_traffic(&mut self) {
        self.sent = 0;
        self.nodes.iter_mut().for_each(|node| node.transfers = [0; 2]);
    }

    /// The bytes of the chunks that the node has sent, and received. Transfers that broke off do not count, as
    /// they would waste far more here than with real chunks.
    pub fn traffic(&self, node: usize) -> [u64; 2] {
        self.nodes[node].transfers.map(|chunks| chunks * self.settings.weight())
    }

    /// The sum of both, over all nodes.
    pub fn all_traffic(&self) -> u64 {
        (0..self.nodes.len()).flat_map(|node| self.traffic(node)).sum()
    }

    pub fn stored_chunks(&self, node: usize) -> u64 {
        self.nodes[node].disk.used_bytes() / footprint(CHUNK_BYTES as u32)
    }

    /// How many saved chunks fewer than so many living members have.
    pub fn chunks_with_fewer_than(&self, copies: usize) -> usize {
        let mut files = Vec::from_iter(self.living().flat_map(|node| node.disk.files()));
        files.sort_by_key(|(chunk, _)| *chunk);
        let enough = files.chunk_by(|a, b| a == b).filter(|it| it.len() >= copies);
        self.chunks.len() - enough.filter(|it| self.chunks.binary_search(&it[0].0).is_ok()).count()
    }

    /// For how long the oldest living newcomer has been one.
    pub fn longest_wait(&self) -> Duration {
        let newcomers = self.living().filter(|node| !self.section.is_adult(&node.address));
        newcomers.map(|node| self.now - node.started).max().unwrap_or_default()
    }
}
