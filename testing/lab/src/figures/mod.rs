//! The figures that the project's documents quote, each from a network of its own.
//!
//! A command prints its figures as JSON. It fails if a promise is broken, but not if it is slow.

#[cfg(target_os = "linux")]
mod aged;
#[cfg(target_os = "linux")]
mod connections;
mod crowded;
#[cfg(target_os = "linux")]
mod events;
mod flood;
mod large;
mod loopback;
mod membership;
mod slow;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
pub use flood::Flood;
use serde_json::{Value, json};
pub use slow::SlowReaders;

use crate::load::percentile;
use crate::{Gateway, Network, Node, Record};

/// One measurement.
#[derive(clap::Subcommand)]
pub enum Figure {
    /// Times `dev` until the network is ready
    Ready(membership::Ready),
    /// Times the removal of killed adults and the replacement of killed elders
    Removal(membership::Removal),
    /// Measures the memory and CPU of idle nodes
    Idle(membership::Idle),
    /// Times the start of a node with many chunks, and measures its memory in a storm
    Crowded(crowded::Crowded),
    /// Times adding a folder to a collection of 10 million files, and saving it alone
    Large(large::Large),
    /// Floods one elder and the gateway from strangers, and times honest reads meanwhile
    Flood(Flood),
    /// Lets thousands download slowly through one gateway, and times other reads beside them
    SlowReaders(SlowReaders),
    /// Measures reads and writes on 16 nodes, calm and with frozen ones, or those of another store
    Loopback(Box<loopback::Loopback>),
    /// Makes years of history, and measures what a reader, a gateway, a node and an audit pay for them
    #[cfg(target_os = "linux")]
    Aged(aged::Aged),
    /// Measures the bytes, handshakes and processor time that joins and deaths cost one section
    #[cfg(target_os = "linux")]
    Events(events::Events),
    /// Measures the bytes, memory and processor time of a gateway's idle connections
    #[cfg(target_os = "linux")]
    Connections(connections::Connections),
}

impl Figure {
    /// Measures with this `sectionstore` binary.
    pub fn measure(&self, binary: &Path) -> Result<Value> {
        match self {
            Self::Ready(ready) => ready.measure(binary),
            Self::Removal(removal) => on(binary, &removal.dev, |n| removal.measure(n)),
            Self::Idle(idle) => on(binary, &idle.dev, |n| idle.measure(n)),
            Self::Crowded(crowded) => on(binary, crowded::Crowded::DEV, |n| crowded.measure(n)),
            Self::Large(large) => large.measure(binary),
            Self::Flood(flood) => on(binary, &flood.dev, |n| flood.measure(n)),
            Self::SlowReaders(slow) => on(binary, &slow.dev, |n| slow.measure(n)),
            Self::Loopback(loopback) => loopback.measure(binary),
            #[cfg(target_os = "linux")]
            Self::Aged(aged) => aged.measure(binary),
            #[cfg(target_os = "linux")]
            Self::Connections(connections) => connections.measure(),
            #[cfg(target_os = "linux")]
            Self::Events(events) => {
                events::Events::prepare_loopback()?;
                on(binary, &events.dev(), |n| events.measure(n))
            }
        }
    }
}

/// Runs `measure` on a new network, whose logs are kept if it fails.
fn on(binary: &Path, dev: &str, measure: impl FnOnce(&Network) -> Result<Value>) -> Result<Value> {
    eprintln!("starting: dev {dev}");
    let mut network = Network::start(binary, dev)?;
    let figures = measure(&network).inspect_err(|_| network.keep_logs())?;
    Ok(json!({ "dev": dev, "figures": figures }))
}

/// Enough digits for any figure here.
fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

fn seconds(time: Duration) -> f64 {
    rounded(time.as_secs_f64())
}

/// The median, the 99th percentile and the largest of `values`.
fn spread(mut values: Vec<f64>) -> Value {
    values.sort_unstable_by(f64::total_cmp);
    let at = |per_mille| percentile(&values, values.len(), per_mille).map(rounded);
    json!({ "count": values.len(), "median": at(500), "p99": at(990), "max": at(1000) })
}

/// `read` for each node that has not been killed.
fn each<T>(network: &Network, read: impl Fn(&Node) -> Result<T>) -> Result<Vec<T>> {
    network.nodes()?.iter().map(read).collect()
}

/// Fails unless every record can be read.
fn read_back(gateway: &Gateway, records: &[Record]) -> Result<()> {
    let failures = gateway.check(records);
    ensure!(failures.is_empty(), "{} reads failed, such as: {}", failures.len(), failures[0]);
    Ok(())
}
