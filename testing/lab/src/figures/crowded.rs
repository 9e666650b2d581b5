//! The start and the memory of a node with many chunks.

use std::time::Instant;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::{each, rounded, seconds};
use crate::map::{HOLDERS, SURVIVABLE};
use crate::{Network, Victims, wait_until};

#[derive(clap::Args)]
pub struct Crowded {
    /// The small chunks on the node, which also gets large ones to fill its buffers
    #[arg(long, default_value_t = 30_000)]
    chunks: usize,
}

impl Crowded {
    /// Three of these eight can go, and the rest must then each fetch all that they lack.
    pub const DEV: &str = "--nodes 8 --elders 1 --merge-at 5 --spares 0";
    const LARGE_CHUNKS: usize = 400;

    pub fn measure(&self, network: &Network) -> Result<Value> {
        // The mean node has five chunks in eight, so the fullest has at least as many.
        let (_, mut chunks) = network.fill(self.chunks * 8 / HOLDERS, 1024, HOLDERS)?;
        chunks.extend(network.fill(Self::LARGE_CHUNKS, 1024 * 1024, HOLDERS)?.1);
        let (census, map) = (network.census()?, network.map()?);
        let fullest = map.adults().into_iter().max_by_key(|node| census.held_by(node));
        let fullest = fullest.context("no node")?;

        let start = Instant::now();
        network.restart(&[network.node(&fullest)?])?;
        let node = network.node(&fullest)?;
        wait_until("the node to store again", || {
            let status = node.status()?;
            let stores = status["standing"] == "Adult" || status["standing"] == "Elder";
            Ok(status["pid"] == node.pid && stores)
        })?;
        let (started, rss) = (start.elapsed(), node.process().rss_mib()?);

        let mut victims = Victims::new(network, 1);
        for _ in 0..SURVIVABLE {
            victims.kill(&map, |node| *node != fullest && !map.elders().contains(node))?;
        }
        network.follow_copies(&chunks, HOLDERS)?;
        let census_after = network.census()?;
        let storm = each(network, |node| {
            let held = [&census, &census_after].map(|census| census.held_by(&node.address));
            Ok(
                json!({ "chunks_before_and_after": held, "peak_rss_mib": node.process().peak_rss_mib()? }),
            )
        })?;
        Ok(json!({
            "chunks": census.held_by(&fullest),
            "start_s": seconds(started),
            "rss_after_start_mib": rounded(rss),
            "storm": storm,
        }))
    }
}
