//! Figures of networks that nobody reads from.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use sectionstore_protocol::Params;
use serde_json::{Value, json};

use super::{each, seconds, spread};
use crate::{Address, Map, Network, Node, Victims, wait_until};

/// Lets the connections that a start or a change has opened close again.
const CALM_DOWN: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Ready {
    /// The options of `sectionstore dev`
    #[arg(long, allow_hyphen_values = true, default_value = "--nodes 32")]
    dev: String,
    /// How many times
    #[arg(long, default_value_t = 3)]
    runs: usize,
}

impl Ready {
    pub fn measure(&self, binary: &Path) -> Result<Value> {
        let run = |_| {
            let start = Instant::now();
            Network::start(binary, &self.dev).map(|_running| seconds(start.elapsed()))
        };
        let times = (0..self.runs).map(run).collect::<Result<Vec<_>>>()?;
        Ok(json!({ "dev": self.dev, "figures": { "ready_s": times } }))
    }
}

#[derive(clap::Args)]
pub struct Removal {
    /// The options of `sectionstore dev`
    #[arg(long, allow_hyphen_values = true, default_value = "--nodes 32")]
    pub dev: String,
    /// How many adults to kill, and how many elders
    #[arg(long, default_value_t = 5)]
    runs: usize,
}

impl Removal {
    pub fn measure(&self, network: &Network) -> Result<Value> {
        let mut victims = Victims::new(network, 1);
        let mut time = |elder: bool| -> Result<f64> {
            let map = network.settle()?;
            let victim = victims.kill(&map, |address| map.elders().contains(address) == elder)?;
            let (start, victim) = (Instant::now(), victim.context("no elder can be spared")?);
            let gone = |map: Map, node: &Address| {
                !map.adults().contains(node) && !map.elders().contains(node)
            };
            wait_until("its removal", || Ok(gone(network.map()?, &victim.address)))?;
            Ok(seconds(start.elapsed()))
        };
        let pairs = (0..self.runs).map(|_| Ok((time(false)?, time(true)?)));
        let (adults, elders): (Vec<_>, Vec<_>) = pairs.collect::<Result<_>>()?;
        Ok(json!({ "adult_removed_s": adults, "elder_removed_and_replaced_s": elders }))
    }
}

#[derive(clap::Args)]
pub struct Idle {
    /// The options of `sectionstore dev`
    #[arg(long, allow_hyphen_values = true, default_value = "--nodes 60")]
    pub dev: String,
    /// For how long to measure
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Save so many chunks of 1 KiB first. At full size a section of 49 has 117,000
    #[arg(long, default_value_t = 0)]
    chunks: usize,
}

impl Idle {
    pub fn measure(&self, network: &Network) -> Result<Value> {
        let elders = network.settle()?.elders();
        if self.chunks > 0 {
            network.fill(self.chunks, 1024, Params::default().copies())?;
        }
        sleep(CALM_DOWN);
        let before = each(network, |node| Ok((node.clone(), node.process().cpu()?, moved(node)?)))?;
        sleep(Duration::from_secs(self.seconds));
        let mut usage = Vec::new();
        for (node, cpu, [bytes, since]) in before {
            let share = (node.process().cpu()? - cpu).as_secs_f64() / self.seconds as f64;
            let [all, until] = moved(&node)?;
            let figures =
                [node.process().rss_mib()?, 100.0 * share, (all - bytes) / (until - since)];
            usage.push((elders.contains(&node.address), figures));
        }
        let figures = |elder: bool| {
            let group = usage.iter().filter(|(is_elder, _)| *is_elder == elder);
            let of = |at: usize| spread(group.clone().map(|(_, figures)| figures[at]).collect());
            json!({ "rss_mib": of(0), "percent_of_a_core": of(1), "bytes_a_second": of(2) })
        };
        Ok(json!({ "elders": figures(true), "other_adults": figures(false) }))
    }
}

/// The bytes that the node has sent and received, and in how many seconds.
fn moved(node: &Node) -> Result<[f64; 2]> {
    let status = node.status()?;
    let number = |path| status.pointer(path).and_then(Value::as_f64).context(path);
    Ok([number("/net/bytes_sent")? + number("/net/bytes_received")?, number("/seconds_up")?])
}
