//! Fills disks without the network, which on home links would take hours.
//!
//! Each scan goes to the nodes that writing it would have reached: the closest of all that the
//! network has grown to. The files are made beside a node's folder, and moved in while it is down.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use sectionstore_checker::content::{self, SCANS};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_store::Store;

use crate::disks;
use crate::kit::Kit;

/// Where the files for the node on `disk` wait.
fn staging(disk: &Path) -> PathBuf {
    disk.join("planted")
}

/// Makes the files of those of the first `scans` that node `index` keeps, among so many `nodes`.
pub fn prepare(kit: &Kit, index: usize, nodes: usize, scans: usize, disk: &Path) -> Result<()> {
    let store = Store::open(&staging(disk), Some(&kit.invites[index]))?;
    let all = Vec::from_iter((0..nodes).map(|index| kit.address(index)));
    for (address, seed) in kit.scans(scans)?.into_iter().zip(SCANS) {
        let own = all[index].distance(&address);
        let mut closer = all.iter().filter(|node| node.distance(&address) < own);
        if closer.nth(kit.network.params().copies() - 1).is_none() {
            let stamp = kit.grant.stamp(&kit.network, address);
            let stored = store.chunks.put(address, &Chunk { stamp, bytes: content::bytes(seed) });
            stored.ok().with_context(|| format!("cannot plant a chunk: is {disk:?} full?"))?;
        }
    }
    Ok(())
}

/// Moves them into `dir`, whose node must be down.
pub fn move_in(disk: &Path, dir: &Path) -> Result<()> {
    let staging = staging(disk);
    for from in disks::files(&staging)?.into_values() {
        let to = dir.join(from.strip_prefix(&staging)?);
        to.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::rename(from, to)?;
    }
    Ok(fs::remove_dir_all(staging)?)
}
