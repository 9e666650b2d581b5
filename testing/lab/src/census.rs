//! Copies, counted from the files on disk.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;

use crate::{Address, Map, Node, disks};

/// Which nodes had which chunks at one moment.
#[derive(Clone, Debug, Default)]
pub struct Census(BTreeMap<Address, BTreeSet<Address>>);

impl Census {
    /// Lists the chunk files of `nodes`.
    pub fn take(nodes: &[Node]) -> Result<Self> {
        let mut census = Self::default();
        for node in nodes {
            for chunk in disks::files(&node.dir)?.into_keys() {
                census.0.entry(chunk.into()).or_default().insert(node.address);
            }
        }
        Ok(census)
    }

    /// Every chunk of which there is a copy.
    pub fn chunks(&self) -> BTreeSet<Address> {
        self.0.keys().copied().collect()
    }

    /// The nodes that have `chunk`.
    pub fn copies(&self, chunk: &Address) -> BTreeSet<Address> {
        self.0.get(chunk).cloned().unwrap_or_default()
    }

    /// How many chunks `node` has.
    pub fn held_by(&self, node: &Address) -> usize {
        self.0.values().filter(|nodes| nodes.contains(node)).count()
    }

    /// Whether `node` has `chunk`.
    pub fn has(&self, node: &Address, chunk: &Address) -> bool {
        self.0.get(chunk).is_some_and(|nodes| nodes.contains(node))
    }

    /// Those of the `count` adults closest to `chunk` that lack it.
    pub fn lacking(&self, map: &Map, chunk: &Address, count: usize) -> Vec<Address> {
        map.closest(chunk, count).into_iter().filter(|node| !self.has(node, chunk)).collect()
    }

    /// Those of `chunks` that are not on `count` adults, the closest.
    pub fn short(&self, map: &Map, chunks: &BTreeSet<Address>, count: usize) -> Vec<Address> {
        chunks.iter().filter(|chunk| !self.is_placed(map, chunk, count)).copied().collect()
    }

    /// Whether `chunk` is on `count` adults, the closest.
    pub fn is_placed(&self, map: &Map, chunk: &Address, count: usize) -> bool {
        map.closest(chunk, count).iter().filter(|node| self.has(node, chunk)).count() == count
    }
}
