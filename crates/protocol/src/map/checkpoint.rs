//! A snapshot of a map's anchors, from which a new client can start.
//!
//! Proofs from the genesis grow with age, and long-retired elders could sign a rival past. A
//! checkpoint cuts both off. It takes about 70 bytes for each section, and is stored as ordinary
//! chunks. It carries no signature: it has the authority of the ticket that names those chunks.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::anchor::Anchor;
use super::trust::Map;
use crate::codec::{self, Malformed};
use crate::history::Generation;
use crate::{Hash, Network, Prefix};

/// The variant is the format's version.
#[derive(Serialize, Deserialize)]
enum Checkpoint {
    V1 { network: Hash, anchors: Vec<(Prefix, Hash, Generation, Hash)> },
}

impl Map {
    /// The chunks of a checkpoint of this map. A ticket names them, in this order.
    pub fn checkpoint(&self, network: &Network) -> Vec<Bytes> {
        let anchors = self.anchors().iter().map(|(p, a)| (*p, a.authority, a.generation, a.head));
        let checkpoint = Checkpoint::V1 { network: network.id(), anchors: anchors.collect() };
        let bytes = codec::encode(&checkpoint);
        bytes.chunks(network.params().chunk_bytes()).map(Bytes::copy_from_slice).collect()
    }

    /// The map in the joined chunks of a checkpoint.
    pub fn from_checkpoint(network: &Network, bytes: &[u8]) -> Result<Self, Malformed> {
        let Checkpoint::V1 { network: id, anchors } = codec::decode(bytes)?;
        let anchors = anchors.into_iter().map(|(prefix, authority, generation, head)| {
            (prefix, Anchor { authority, generation, head, last_seen: None })
        });
        Self::from_anchors(anchors.collect()).filter(|_| id == network.id()).ok_or(Malformed)
    }

    /// Moves up to a trusted `checkpoint` wherever that is not behind this map.
    pub fn skip_to(&mut self, checkpoint: &Self) {
        let mut anchors = BTreeMap::new();
        let both = self.anchors.keys().chain(checkpoint.anchors.keys());
        let mut regions: Vec<Prefix> = both.copied().collect();
        regions.sort_unstable();
        regions.dedup_by(|inner, outer| outer.contains(*inner));
        for region in regions {
            let latest = |map: &Self| map.overlapping(region).map(|(_, a)| a.generation).max();
            let head = |map: &Self| map.anchor(&region.first()).1.head;
            if latest(self) > latest(checkpoint) || head(self) == head(checkpoint) {
                anchors.extend(self.overlapping(region).map(|(p, anchor)| (*p, anchor.clone())));
                continue;
            }
            for (prefix, anchor) in checkpoint.overlapping(region) {
                let old = self.anchor(&prefix.first()).1.last_seen.clone();
                let last_seen = old
                    .filter(|s| s.prefix().contains(*prefix) && s.generation < anchor.generation);
                anchors.insert(*prefix, Anchor { last_seen, ..anchor.clone() });
            }
        }
        self.anchors = anchors;
    }
}
