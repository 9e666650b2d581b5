//! A snapshot of a map's anchors, from which a new client can start.
//!
//! Proofs from the genesis grow with age, and long-retired elders could sign a rival past. A
//! checkpoint cuts both off. It takes about 70 bytes for each section, and is stored as ordinary
//! chunks. It carries no signature: it has the authority of the ticket that names those chunks.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Anchor, Map};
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
}
