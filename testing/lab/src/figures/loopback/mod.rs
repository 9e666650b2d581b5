//! The speed of 16 nodes and a gateway on one machine, or that of another store under the same load.
//!
//! Each part gets a network of its own and new data. Records are 2 MiB, and every byte is checked.
//! The figures in the documents are from 12 cores, which `taskset` gives to all processes together.

mod nginx;
mod reads;
mod subject;
mod writes;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::{Value, json};

use self::subject::Subject;
use super::{on, rounded};
use crate::load::{Report, Row};
use crate::{Gateway, Network, Routes};

const RECORD_BYTES: u64 = 2 << 20;

#[derive(clap::Args)]
pub struct Loopback {
    /// What to measure [default: all that the store allows]
    parts: Vec<Part>,
    /// The length of each measurement but the ingest, in seconds
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// That of the ingest. It needs seven times its bytes on the disk of the temporary folder
    #[arg(long, default_value_t = 60)]
    ingest_seconds: u64,
    /// Offer the ingest at this many MB/s, instead of as fast as 16 writers can
    #[arg(long)]
    ingest_rate: Option<f64>,
    /// The records to read, in turn
    #[arg(long, default_value_t = 400)]
    records: usize,
    /// Read no record twice, for a store whose cache cannot be turned off; this may end a measurement early
    #[arg(long)]
    once: bool,
    /// The files of 16 KiB in the folder
    #[arg(long, default_value_t = 10_000)]
    files: usize,
    /// Measure the store at this URL instead
    #[arg(long, requires = "node_pids", help_heading = "Other stores")]
    gateway: Option<String>,
    /// The processes of its nodes, of which the first are frozen and killed
    #[arg(long, value_delimiter = ',', help_heading = "Other stores")]
    node_pids: Vec<i32>,
    /// Those of its gateway
    #[arg(long, value_delimiter = ',', help_heading = "Other stores")]
    gateway_pids: Vec<i32>,
    #[command(flatten, next_help_heading = "Other stores")]
    routes: Routes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Part {
    /// One reader, then 32, with the cache off
    Reads,
    /// Reads at a steady rate: calm, then with two nodes frozen
    Frozen,
    /// 16 writers, and the time until all copies exist
    Ingest,
    /// Writes at a steady rate: calm, with one node frozen, then with two killed
    Writes,
    /// `put` of a folder of small files, and again with a few more (only Sectionstore)
    Files,
    /// 32 readers of a hot cache, and of nginx (only Sectionstore)
    Hot,
}

impl Loopback {
    pub fn measure(&self, binary: &Path) -> Result<Value> {
        let all = Part::value_variants().iter().copied();
        let all =
            all.filter(|part| self.gateway.is_none() || ![Part::Files, Part::Hot].contains(part));
        let parts = if self.parts.is_empty() { all.collect() } else { self.parts.clone() };
        let measured = parts.into_iter().map(|part| {
            let figures = match &self.gateway {
                Some(url) => self.part(part, &self.other(url))?,
                None => {
                    let dev =
                        if part == Part::Hot { "--nodes 16" } else { "--nodes 16 --cache-mib 0" };
                    on(binary, dev, |network| self.part(part, &self.ours(network)?))?["figures"]
                        .take()
                }
            };
            eprintln!("{figures}");
            Ok((format!("{part:?}").to_lowercase(), figures))
        });
        measured.collect()
    }

    fn part(&self, part: Part, subject: &Subject) -> Result<Value> {
        let network = || subject.network.context("only Sectionstore has this part");
        match part {
            Part::Reads => self.reads(subject),
            Part::Frozen => self.frozen(subject),
            Part::Ingest => self.ingest(subject),
            Part::Writes => self.writes(subject),
            Part::Files => self.files(network()?),
            Part::Hot => self.hot(subject),
        }
    }

    /// Elders come first, as their failure costs most.
    fn ours<'a>(&self, network: &'a Network) -> Result<Subject<'a>> {
        let (mut dev, elders) = (network.dev()?, network.map()?.elders());
        dev.nodes.sort_by_key(|node| !elders.contains(&node.address));
        Ok(Subject {
            gateway: Gateway::new(&dev.gateways[0].url, Some(&dev.token), self.routes.clone()),
            gateway_pids: vec![dev.gateways[0].pid],
            node_pids: dev.nodes.iter().map(|node| node.pid).collect(),
            network: Some(network),
        })
    }

    fn other(&self, url: &str) -> Subject<'static> {
        Subject {
            gateway: Gateway::new(url, None, self.routes.clone()),
            gateway_pids: self.gateway_pids.clone(),
            node_pids: self.node_pids.clone(),
            network: None,
        }
    }

    fn length(&self) -> Duration {
        Duration::from_secs(self.seconds)
    }
}

/// The row of each phase, for a load that has one kind of request.
fn rows(report: &Report) -> Result<Vec<&Row>> {
    ensure!(report.violations.is_empty(), "the store broke a promise:\n{report}");
    if !report.misses.is_empty() {
        eprintln!("{report}");
    }
    Ok(report.rows.iter().filter(|row| row.kind != "reads").collect())
}

/// A time is null if it falls on a request that failed.
fn times(row: &Row) -> Value {
    let [p50, p99, p999] = [row.p50_ms, row.p99_ms, row.p999_ms].map(|ms| ms.map(rounded));
    json!({ "count": row.requests, "failed": row.failures, "p50_ms": p50, "p99_ms": p99, "p999_ms": p999 })
}

fn times_by_phase(report: &Report) -> Result<Value> {
    Ok(rows(report)?.into_iter().map(|row| (row.phase.clone(), times(row))).collect())
}
