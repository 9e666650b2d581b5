//! One machine's share of a run on several, where the faults are done from outside.
//!
//! Each command appends to the record in its `--out`, which must survive a power cut. The machines'
//! clocks must agree to within the judge's `--skew-ms`.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use sectionstore_checker::record::{Event, Kind, Millis, now};
use sectionstore_client::Client;
use tokio::runtime::Runtime;

use crate::disks::{self, Status};
use crate::fleet::{Fleet, Site};
use crate::gateway::GatewayProcess;
use crate::kit::Kit;
use crate::load::recorded::{CLIENTS, RecordedLoad};
use crate::observer::Observer;
use crate::recorder::Recorder;

const TICK: Duration = Duration::from_millis(200);

/// What every machine is given, whatever it runs.
#[derive(Debug, clap::Args)]
pub(crate) struct Paths {
    /// The `sectionstore` binary to check
    #[arg(long, default_value = "target/release/sectionstore")]
    pub binary: PathBuf,
    /// The folder from `lab found`
    #[arg(long)]
    pub kit: PathBuf,
    /// The folder for the record and the logs
    #[arg(long)]
    pub out: PathBuf,
}

/// Where one machine's nodes live.
#[derive(Debug, clap::Args)]
pub(crate) struct Place {
    /// The folder for the nodes' disks
    #[arg(long)]
    data: PathBuf,
    /// Where other machines reach this one
    #[arg(long, default_value = "127.0.0.1")]
    pub ip: IpAddr,
    /// The first node's port
    #[arg(long, default_value_t = 10_000)]
    pub port: u16,
    /// Further options of `sectionstore node`, such as '--capacity 10GB'. Several are dealt in turn
    #[arg(long, allow_hyphen_values = true)]
    node_flags: Vec<String>,
}

impl Place {
    /// For nodes that share the machine's disk and clock.
    pub fn site(&self, binary: PathBuf, out: PathBuf, first_port: u16) -> Site {
        let (data, ip, flags) = (self.data.clone(), self.ip, self.node_flags.clone());
        Site { binary, data, out, ip, first_port, own_disks: false, faketime: None, flags }
    }
}

/// Which nodes one machine runs.
#[derive(Debug, clap::Args)]
#[command(mut_arg("ip", |ip| ip.default_value(None).required(true)))]
pub struct Host {
    #[command(flatten)]
    paths: Paths,
    #[command(flatten)]
    place: Place,
    /// The number of the first node. Node 0 is the founder
    #[arg(long)]
    first: usize,
    /// How many nodes
    #[arg(long)]
    count: usize,
}

impl Host {
    /// Runs the nodes until they end. Running it again is recorded as the end of a power cut.
    pub fn run(self) -> Result<()> {
        let Self { paths: Paths { binary, kit, out }, place, first, count } = self;
        let recorder = Recorder::open(&out)?;
        let cut = last_logged(&out)?;
        let site = place.site(binary, out, place.port);
        let mut fleet = Fleet::new(site, Arc::new(Kit::open(&kit)?), recorder.clone())?;
        (first..first + count).try_for_each(|index| fleet.add(index))?;
        if let Some(cut) = cut {
            recorder.passed(Kind::Outside, fleet.nodes.values().map(|n| n.address).collect(), cut);
        }
        while fleet.running().count() > 0 {
            sleep(TICK);
            fleet.reap()?;
        }
        Ok(())
    }
}

/// The load of a run on several machines.
#[derive(Debug, clap::Args)]
pub struct Clients {
    #[command(flatten)]
    paths: Paths,
    /// Start once there are this many adults
    #[arg(long)]
    nodes: usize,
    /// How long the load lasts. The faults must stop within this time
    #[arg(long)]
    seconds: u64,
    /// How long to wait after that, before all that was saved is read back. Take the census first
    #[arg(long, default_value_t = 180)]
    calm: u64,
    /// Operations each second. Three in ten are writes
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Decides the operations
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl Clients {
    /// Loads the network and follows its history.
    pub fn run(self) -> Result<()> {
        let Paths { binary, kit, out } = &self.paths;
        let (kit, recorder) = (Kit::open(kit)?, Recorder::open(out)?);
        recorder.add(Event::Network { genesis: kit.ticket.genesis.clone(), must_reshape: false });
        Runtime::new()?.block_on(async {
            let client = Client::connect(&kit.ticket, None).await?;
            let observer = Observer::start(client, kit.ticket.clone(), recorder.clone());
            while observer.adults() < self.nodes {
                tokio::time::sleep(TICK).await;
            }
            let (ticket, mut clients) = (observer.ticket(), Vec::new());
            for _ in 0..CLIENTS {
                clients.push(Client::connect(&ticket, None).await?);
            }
            let gateway = GatewayProcess::start(binary, out, "map", &ticket, &kit.grant)?;
            let load = RecordedLoad::new(clients, gateway, kit.grant, recorder, self.seed);
            eprintln!("the load starts, on {} sections", observer.sections().len());
            load.start(self.rate, observer.clone());
            tokio::time::sleep(Duration::from_secs(self.seconds)).await;
            load.stop();
            tokio::time::sleep(Duration::from_secs(self.calm)).await;
            load.drain().await;
            load.sweep(true).await;
            load.probe().await;
            observer.finish().await;
            Ok(())
        })
    }
}

/// When a node last wrote to its log in `out`, which is the earliest that its power can have failed.
fn last_logged(out: &Path) -> Result<Option<Millis>> {
    let logs = fs::read_dir(out.join("logs")).into_iter().flatten();
    let times = logs.map(|log| Ok(log?.metadata()?.modified()?.duration_since(UNIX_EPOCH)?));
    Ok(times.collect::<Result<Vec<_>>>()?.iter().max().map(|time| time.as_millis() as Millis))
}

/// Records that the nodes in `data` have been cut off for the last `seconds`.
pub fn fault_ended(out: &Path, data: &Path, seconds: u64) -> Result<()> {
    let statuses = folders(data)?.into_iter().filter_map(|folder| Status::read(&folder));
    let nodes = statuses.map(|status| status.address()).collect::<Result<_>>()?;
    let start = now().saturating_sub(seconds * 1000);
    Recorder::open(out).map(|recorder| recorder.passed(Kind::Outside, nodes, start))
}

/// Records what is on the disks in `data`.
pub fn census(out: &Path, data: &Path, round: u32) -> Result<()> {
    let census = disks::census(round, folders(data)?)?;
    Recorder::open(out).map(|recorder| recorder.add(Event::Census(census)))
}

fn folders(data: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(data)?.map(|disk| Ok(disk?.path().join("node"))).collect()
}
