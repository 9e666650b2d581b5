//! The store under measurement, as a URL and some processes.

use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::RECORD_BYTES;
use crate::figures::rounded;
use crate::map::HOLDERS;
use crate::{Content, Gateway, Network, Process, Record};

/// With the default spares.
const COPIES: usize = HOLDERS + 6;
/// For a store whose copies we cannot count, to finish what it does after acknowledging.
const REST: Duration = Duration::from_secs(3);

pub struct Subject<'a> {
    pub gateway: Gateway,
    pub gateway_pids: Vec<i32>,
    /// In the order in which faults hit them.
    pub node_pids: Vec<i32>,
    /// If it is Sectionstore.
    pub network: Option<&'a Network>,
}

impl Subject<'_> {
    /// Saves new records, and waits until the store and the disk are done with them.
    pub fn save(&self, count: usize) -> Result<Vec<Record>> {
        let saved =
            self.gateway.save_all(&Content::series(fastrand::u64(..), count, RECORD_BYTES))?;
        self.await_copies()?;
        ensure!(Command::new("sync").status()?.success(), "`sync` has failed");
        Ok(saved)
    }

    /// How long it takes from now until every chunk has all its copies, if we can see that.
    pub fn await_copies(&self) -> Result<Option<Duration>> {
        let Some(network) = self.network else {
            sleep(REST);
            return Ok(None);
        };
        let start = Instant::now();
        network.follow_copies(&network.census()?.chunks(), COPIES)?;
        Ok(Some(start.elapsed()))
    }

    /// Signals the first `count` nodes.
    pub fn signal(&self, count: usize, signal: Signal) -> Result<()> {
        self.node_pids.iter().take(count).try_for_each(|pid| Process(*pid).signal(signal))
    }

    /// Starts to count time and CPU.
    pub fn meter(&self) -> Result<Meter> {
        let generator = vec![std::process::id().cast_signed()];
        let pids = [self.node_pids.clone(), self.gateway_pids.clone(), generator];
        Ok(Meter { cpu: cpu(&pids)?, pids, start: Instant::now() })
    }
}

/// Of the nodes, the gateway and the load generator.
pub struct Meter {
    pids: [Vec<i32>; 3],
    cpu: [f64; 3],
    start: Instant,
}

impl Meter {
    /// Adds to `figures` the speed and the cost of having moved so many records since the start.
    pub fn add_to(&self, figures: &mut Value, records: usize) -> Result<()> {
        let (bytes, now) = ((records as u64 * RECORD_BYTES) as f64, cpu(&self.pids)?);
        let [nodes, gateway, generator] =
            [0, 1, 2].map(|i| (now[i] - self.cpu[i]) * f64::from(1 << 30) / bytes);
        figures["mb_s"] = json!((bytes / 1e6 / self.start.elapsed().as_secs_f64()).round());
        figures["cpu_s_per_gib"] = json!({
            "all": rounded(nodes + gateway + generator),
            "gateway": rounded(gateway),
            "generator": rounded(generator),
        });
        Ok(())
    }
}

fn cpu(groups: &[Vec<i32>; 3]) -> Result<[f64; 3]> {
    let mut seconds = [0.0; 3];
    for (sum, pids) in seconds.iter_mut().zip(groups) {
        *sum = pids.iter().map(|pid| Process(*pid).cpu()).sum::<Result<Duration>>()?.as_secs_f64();
    }
    Ok(seconds)
}
