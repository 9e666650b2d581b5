//! What repair costs when little or nothing is missing, and on a node with many chunks.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::traffic::Traffic;
use super::{each, rounded, seconds};
use crate::map::{HOLDERS, SURVIVABLE};
use crate::{Network, Victims, wait_until};

#[derive(clap::Args)]
pub struct Moves {
    /// Copies beyond the five holders
    #[arg(long, default_value_t = 2)]
    spares: usize,
    /// For how many seconds the node is away
    #[arg(long, default_value_t = 115)]
    away: u64,
}

impl Moves {
    const SPLIT_AT: usize = 12;
    const CHUNKS: usize = 1000;
    const LEN: u64 = 16 * 1024;
    /// Longer than any repair is put off, so that one which an event has caused is counted.
    const AFTERWARDS: Duration = Duration::from_secs(200);

    pub fn dev(&self) -> String {
        let (split_at, spares) = (Self::SPLIT_AT, self.spares);
        format!("--nodes 23 --elders 7 --split-at {split_at} --merge-at 9 --spares {spares}")
    }

    pub fn measure(&self, network: &Network) -> Result<Value> {
        network.fill(Self::CHUNKS, Self::LEN, HOLDERS + self.spares)?;
        Ok(json!({ "split": Self::split(network)?, "absence": self.absence(network)? }))
    }

    /// It takes a newcomer to cause a split. That fetches its share first, which is not counted.
    fn split(network: &Network) -> Result<Value> {
        loop {
            let (old, traffic) = (network.nodes()?, Traffic::now(network)?);
            network.add(1)?;
            let adults = network.settle()?.adults();
            let half = |bit| adults.iter().filter(|adult| adult.starts_with(bit)).count();
            if half("0").min(half("1")) >= Self::SPLIT_AT {
                wait_until("the split", || Ok(network.map()?.sections.len() > 1))?;
                sleep(Self::AFTERWARDS);
                return Ok(json!({ "bytes_moved": traffic.since(&old)? }));
            }
        }
    }

    fn absence(&self, network: &Network) -> Result<Value> {
        let (census, traffic) = (network.census()?, Traffic::now(network)?);
        let node =
            Victims::new(network, 1).kill(&network.map()?, |_| true)?.context("no victim")?;
        let held = census.held_by(&node.address) as u64 * Self::LEN;
        sleep(Duration::from_secs(self.away));
        network.restart(&[node])?;
        network.settle()?;
        sleep(Self::AFTERWARDS);
        Ok(json!({ "bytes_on_the_node": held, "bytes_moved": traffic.since(&network.nodes()?)? }))
    }
}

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
