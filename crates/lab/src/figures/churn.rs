//! Churn at hundreds of times the real rate, and then merges.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use serde_json::{Value, json};

use super::windows::Windows;
use super::{finish, peak_rss_mib, read_back, seconds, spread};
use crate::map::{HOLDERS, SURVIVABLE};
use crate::{Address, Load, Map, Network, Record, Victims, Workload, sleep_until, wait_for};

/// Every record is one chunk, so that its copies can be counted.
const WORKLOAD: &str = "--rate 50 --writes 0.1 --records 500 --unread 1500 --kib 16";
/// How long sections that may have stopped get, to finish what they can.
const AFTERMATH: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Churn {
    /// The size of the network
    #[arg(long, default_value_t = 200)]
    nodes: usize,
    /// Copies beyond the five holders
    #[arg(long, default_value_t = 2)]
    spares: usize,
    /// How long the churn lasts
    #[arg(long, default_value_t = 300)]
    seconds: u32,
    /// Kill elders even if f of their section are dead. Sections may stop, so nothing is shrunk
    #[arg(long)]
    any_elder: bool,
    /// Decides the load and the kills
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Churn {
    pub fn dev(&self) -> String {
        let Self { nodes, spares, .. } = self;
        format!(
            "--nodes {nodes} --elders 7 --split-at 12 --merge-at 9 --spares {spares} --cache-mib 0"
        )
    }

    pub fn measure(&self, network: &Network) -> Result<Value> {
        let workload = Workload::with(&format!("{WORKLOAD} --seed {}", self.seed));
        let mut load = Load::start(network.gateways()?, &workload, Duration::ZERO)?;
        let (mut victims, mut windows) = (Victims::new(network, self.seed), Windows::default());
        let before = network.settle()?.sections.len();
        victims.keep_quorum = !self.any_elder;
        load.phase("churn");
        let took = self.churn(network, &mut victims, &mut windows)?;
        let skipped = victims.skipped;
        load.phase("recovery");
        let recovery = self.recover(network, &mut windows)?;
        let (report, saved) = load.finish()?;
        eprintln!("{report}");

        let (census, map) = (network.census()?, network.map()?);
        let (kept, lost): (Vec<_>, Vec<_>) =
            saved.into_iter().partition(|r| !census.copies(&r.content.address()).is_empty());
        let deaths_of_lost =
            Vec::from_iter(lost.iter().map(|r| windows.deaths(&r.content.address())));
        let figures = json!({
            "churn_s": seconds(took),
            "kills": self.seconds as usize - skipped,
            "kills_skipped": skipped,
            "sections_before": before,
            "sections_after": map.sections.len(),
            "sections_without_quorum": stopped(&map, &network.addresses()?),
            "recovered_s": recovery.map(seconds),
            "repair_window_s": spread(windows.closed.iter().map(|w| seconds(w.0)).collect()),
            "most_holders_dead_in_one_window": windows.closed.iter().map(|w| w.1).max(),
            "windows_still_open": windows.open(),
            "chunks_kept": kept.len(),
            "holders_dead_in_the_window_of_each_lost_chunk": deaths_of_lost,
            "peak_rss_mib": peak_rss_mib(network)?,
        });
        eprintln!("{figures:#}");
        ensure!(deaths_of_lost.iter().all(|deaths| *deaths > SURVIVABLE), "a chunk was lost");
        let excused = |why: &String| lost.iter().any(|r| *why == format!("{}: not found", r.link));
        ensure!(report.violations.keys().all(excused), "a read broke a promise");

        let merges = if self.any_elder { None } else { Some(shrink(network, victims, &kept)?) };
        read_back(&network.gateway()?, &kept)?;
        network.audit(&["--histories-only"])?;
        Ok(json!({ "churn": figures, "load": report, "shrinking": merges }))
    }

    fn churn(
        &self,
        network: &Network,
        victims: &mut Victims,
        windows: &mut Windows,
    ) -> Result<Duration> {
        let start = Instant::now();
        thread::scope(|scope| {
            let ticks =
                || (0..self.seconds).map(|s| sleep_until(start + Duration::from_secs(s.into())));
            let adding = scope.spawn(move || ticks().try_for_each(|()| network.add(1)));
            for () in ticks() {
                let (census, map) = (network.census()?, wait_for("a map", || network.map())?);
                windows.observe(&map, &census);
                if let Some(victim) = victims.kill(&map, |_| true)? {
                    windows.killed(&victim.address, &map, &census);
                }
            }
            adding.join().map_err(|_| anyhow!("adding nodes panicked"))??;
            Ok(start.elapsed())
        })
    }

    /// The time until the dead are removed and every chunk that still exists is on its holders.
    fn recover(&self, network: &Network, windows: &mut Windows) -> Result<Option<Duration>> {
        let start = Instant::now();
        wait_for("the repair", || {
            let (census, map, running) = (network.census()?, network.map()?, network.addresses()?);
            windows.observe(&map, &census);
            let short = census.short(&map, &census.chunks(), HOLDERS).len();
            let recovered = short == 0 && map.adults().is_subset(&running);
            ensure!(
                recovered || self.any_elder && start.elapsed() > AFTERMATH,
                "{short} are short"
            );
            Ok(recovered.then(|| start.elapsed()))
        })
    }
}

fn stopped(map: &Map, running: &BTreeSet<Address>) -> usize {
    map.sections.iter().filter(|s| s.elders.difference(running).count() > s.tolerated()).count()
}

/// Takes a fifth of the nodes away at each step, until half of the sections are left.
fn shrink(network: &Network, mut victims: Victims, kept: &[Record]) -> Result<Value> {
    let chunks = kept.iter().map(|record| record.content.address()).collect();
    let workload = Workload::with(WORKLOAD);
    let mut load = Load::over(network.gateways()?, &workload, kept.to_vec());
    load.phase("shrinking");
    let mut map = network.settle()?;
    let (goal, mut steps) = (map.sections.len().div_ceil(2), Vec::new());
    while map.sections.len() > goal {
        victims.shrink("", map.adults().len() * 4 / 5, &chunks)?;
        map = network.settle()?;
        steps.push(json!({ "nodes": map.adults().len(), "sections": map.sections.len() }));
        eprintln!("shrunk to {}", steps[steps.len() - 1]);
    }
    Ok(json!({ "steps": steps, "load": finish(load)? }))
}
