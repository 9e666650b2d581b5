//! Many loaded nodes on home links drop within a minute.
//!
//! Data, links and read load are all divided by one factor, so times mean what they would at full
//! size. The protocol's own messages are not scaled, which can only make a run slower.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::traffic::Traffic;
use super::{finish, peak_rss_mib, rounded, seconds};
use crate::map::HOLDERS;
use crate::{Address, Census, Load, Map, Network, Victims, Workload, sleep_until};

/// A home link in bytes a second: 20 Mbit/s up and 100 down.
const UPLOAD: f64 = 2.5e6;
const DOWNLOAD: f64 = 12.5e6;
/// One node's share of the peak load, in bytes a second: 2,000 reads of 2 MiB over 25,000 nodes.
const READS: f64 = 2000.0 * 2.0 * 1024.0 * 1024.0 / 25_000.0;
/// The kills are spread over this, and the calm phase before them is as long.
const MINUTE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Storm {
    /// The size of the network
    #[arg(long, default_value_t = 1000)]
    nodes: usize,
    /// Copies beyond the five holders
    #[arg(long, default_value_t = 2)]
    spares: usize,
    /// How many nodes drop
    #[arg(long, default_value_t = 30)]
    kills: u32,
    /// What the mean node holds, before scaling
    #[arg(long, default_value_t = 2.0)]
    gigabytes: f64,
    /// The factor by which data, links and reads are scaled down
    #[arg(long, default_value_t = 100.0)]
    scale: f64,
    /// The size of every chunk, after scaling
    #[arg(long, default_value_t = 32)]
    chunk_kib: u64,
    /// Stop once the holders have every chunk, without waiting for the spares
    #[arg(long)]
    no_refill: bool,
    /// Decides the load and the kills
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Storm {
    pub fn dev(&self) -> String {
        let Self { nodes, spares, chunk_kib, .. } = self;
        format!("--nodes {nodes} --spares {spares} --chunk-kib {chunk_kib} --cache-mib 0")
    }

    pub fn measure(&self, network: &Network) -> Result<Value> {
        let (copies, len) = (HOLDERS + self.spares, self.chunk_kib * 1024);
        let chunks_for = |bytes: f64| bytes * self.nodes as f64 / self.scale / len as f64;
        let count = chunks_for(self.gigabytes * 1e9) as usize / copies;
        let (saved, chunks) = network.fill(count, len, copies)?;
        // Only now, as filling the disks over such links would take longer than the storm.
        let [up, down] = [UPLOAD, DOWNLOAD].map(|link| (link / self.scale) as u64);
        let limits = format!("--upload-limit {up} --download-limit {down}");
        network.relaunch(&limits)?;
        network.follow_copies(&chunks, copies)?;
        let (map, census, traffic) = (network.settle()?, network.census()?, Traffic::now(network)?);

        let reads = format!("--rate {} --writes 0 --first-reads 0.9", chunks_for(READS));
        let workload = Workload::with(&format!("{reads} --seed {}", self.seed));
        let mut load = Load::over(network.gateways()?, &workload, saved);
        load.phase("calm");
        std::thread::sleep(MINUTE);
        load.phase("storm");
        let first_kill = Instant::now();
        let skipped = self.kill(network, first_kill)?;
        let last_kill = Instant::now();
        let after = network.settle()?;
        let removed = last_kill.elapsed();
        let lost = chunks.difference(&network.census()?.chunks()).count();
        ensure!(lost == 0, "{lost} chunks are lost");
        network.follow_copies(&chunks, HOLDERS)?;
        let repaired = last_kill.elapsed();
        eprintln!("the holders have every chunk, {repaired:?} after the last kill");
        let refilled = if self.no_refill { HOLDERS } else { copies };
        load.phase("refill");
        network.follow_copies(&chunks, refilled)?;
        let refill = last_kill.elapsed();
        let report = finish(load)?;

        let missing = chunks.iter().map(|chunk| census.lacking(&after, chunk, refilled).len());
        let (missing, moved) =
            (missing.sum::<usize>() as u64 * len, traffic.since(&network.nodes()?)?);
        let floor = least_time(&census, &after, &chunks) * len as f64 * self.scale;
        let figures = json!({
            "scale": self.scale,
            "limits": limits,
            "chunks": count,
            "kills_skipped": skipped,
            "first_to_last_kill_s": seconds(last_kill - first_kill),
            "last_kill_to_removal_s": seconds(removed),
            "last_kill_to_five_holders_s": seconds(repaired),
            "the_links_allow_s": rounded(floor),
            "last_kill_to_all_spares_s": (!self.no_refill).then(|| seconds(refill)),
            "healthy_nodes_removed": network.evicted_since(&map)?.len(),
            "bytes_missing": missing,
            "bytes_moved": moved,
            "peak_rss_mib": peak_rss_mib(network)?,
            "load": report,
        });
        network.audit(&["--histories-only"])?;
        Ok(figures)
    }

    /// Gives the number of nodes that were passed over to keep a quorum.
    fn kill(&self, network: &Network, start: Instant) -> Result<usize> {
        let mut victims = Victims::new(network, self.seed);
        for index in 0..self.kills {
            sleep_until(start + MINUTE * index / self.kills);
            while victims.kill(&network.map()?, |_| true)?.is_none() {}
        }
        Ok(victims.skipped)
    }
}

/// A lower bound on the time to bring each chunk of one byte from where it was in `census` to its
/// holders in `map`, on home links that do nothing else.
///
/// No node receives faster than its downlink, and the chunks that only some set of nodes can send
/// go no faster than those nodes' uplinks together. The most burdened set is sought by dropping
/// the least burdened node again and again; missing it would only make the bound lower.
fn least_time(census: &Census, map: &Map, chunks: &BTreeSet<Address>) -> f64 {
    let adults = map.adults();
    let mut receiving = BTreeMap::<Address, f64>::new();
    let mut sending = BTreeMap::<BTreeSet<Address>, f64>::new();
    for chunk in chunks {
        let mut sources = &census.copies(chunk) & &adults;
        for holder in census.lacking(map, chunk, HOLDERS) {
            *receiving.entry(holder).or_default() += 1.0;
            *sending.entry(sources.clone()).or_default() += 1.0;
            sources.insert(holder);
        }
    }
    let mut time = receiving.into_values().fold(0.0, f64::max) / DOWNLOAD;
    loop {
        let mut burdens = BTreeMap::<Address, f64>::new();
        for (sources, count) in &sending {
            sources.iter().for_each(|source| *burdens.entry(*source).or_default() += count);
        }
        let Some((lightest, _)) = burdens.iter().min_by(|a, b| a.1.total_cmp(b.1)) else {
            return time;
        };
        time = time.max(sending.values().sum::<f64>() / burdens.len() as f64 / UPLOAD);
        sending.retain(|sources, _| !sources.contains(lightest));
    }
}
