//! The row in which one large file is saved, and nothing else happens.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use sectionstore_protocol::Params;

use crate::reads::publish::Publishing;
use crate::reads::stage::Stage;
use crate::reads::tally::Tally;
use crate::{Address, Network, wait_until};

#[derive(Clone, Debug, clap::Args)]
pub struct Bulk {
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    #[command(flatten)]
    publishing: Publishing,
}

impl Bulk {
    pub fn play(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        let (length, mut own) = (Duration::from_secs(self.seconds), Tally::default());
        let bytes = self.publishing.bytes(length) as f64;
        self.publishing.play(stage, length, &mut own, |_, save| {
            let (saved, spares) = tally.count(stage, || with_spares(stage, save))?;
            tally.worst("MB_per_s", bytes / 1e6 / saved.1.as_secs_f64());
            tally.worst("spares_s", spares.as_secs_f64());
            Ok(saved)
        })?;
        let mib = bytes / f64::from(1 << 20);
        tally.worst("nodes_s_per_MiB", tally.node_seconds / mib);
        tally.worst("kpackets_per_MiB", tally.carried.packets as f64 / 1e3 / mib);
        Ok(())
    }
}

/// What `save` gives, and how long after it each new chunk had all its copies.
pub fn with_spares<T>(stage: &Stage, save: impl FnOnce() -> Result<T>) -> Result<(T, Duration)> {
    let network = stage.network()?;
    let old = network.census()?.chunks();
    let (saved, ended) = (save()?, Instant::now());
    await_copies(network, stage.words()?.0.genesis.params, &old)?;
    Ok((saved, ended.elapsed()))
}

/// It looks at the folders, as an audit would cost the nodes more than the last spares do.
fn await_copies(network: &Network, params: Params, old: &BTreeSet<Address>) -> Result<()> {
    let copies = params.copies().min(network.nodes()?.len());
    wait_until("the spares", || {
        sleep(Duration::from_secs(1));
        let census = network.census()?;
        Ok(census.chunks().difference(old).all(|chunk| census.copies(chunk).len() >= copies))
    })
}
