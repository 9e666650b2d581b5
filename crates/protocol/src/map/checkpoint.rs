//! A snapshot of a map's anchors, from which a new client can start.
#![allow(unused, missing_docs)]
use super::Map;
use crate::Network;
use bytes::Bytes;

impl Map {
    /// The chunks of a checkpoint of this map. A ticket names them, in this order.
    pub fn checkpoint(&self, network: &Network) -> Vec<Bytes> {
        Vec::new()
    }
}
