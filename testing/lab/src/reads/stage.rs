//! A network behind home links, with records on it, that has come to rest.
//!
//! It lives in the namespaces of this process, in memory, and ends with them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use sectionstore_protocol::{Grant, Ticket};
use tempfile::TempDir;

use super::cores;
use super::table::{Build, Table};
use super::tally::Tally;
use crate::gateway::{GatewayProcess, RUNTIME};
use crate::homes::{self, Carried, Emulator};
use crate::map::HOLDERS;
use crate::process::{core_list, output};
use crate::routers::World;
use crate::wait::await_spares;
use crate::{Address, Content, Network, Node, Process, Record, Routes, wait_for_repair};

pub const RECORD_BYTES: u64 = 2 << 20;
/// A folder in the collection that the grant of `dev` may write to.
pub const NAME: &str = "sample/lab";
/// A read that takes longer is a miss, and a gateway that takes longer to get ready has failed.
pub const PATIENCE: Duration = Duration::from_secs(30);
const SMALL_BYTES: u64 = 16 << 10;
/// How many small files there are in [`NAME`].
const NAMED: usize = 50;
/// One gateway keeps too few uploads under way to fill a large machine.
const UPLOADERS: usize = 4;
/// Each look at whether the nodes are at rest takes this long.
const LOOK: Duration = Duration::from_secs(10);
/// Nodes that send more bytes a second are not at rest. An idle one sends about 2,000.
const AT_REST: f64 = 4000.0;

/// What lies between the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Paths {
    Homes,
    Routers,
    /// Nothing, between so many nodes. They get no records.
    Loopback(u16),
}

pub struct Stage {
    nodes: Nodes,
    dir: PathBuf,
    /// The binary of the gateways and publishers.
    pub reader: PathBuf,
    /// Where gateways write their log.
    pub out: PathBuf,
    pub records: Vec<Record>,
    pub small: Vec<Record>,
    /// Small files in [`NAME`], each with its path for a link.
    pub named: Vec<Record>,
    /// All chunks that there were before the first row.
    pub chunks: BTreeSet<Address>,
    /// The share of a core that a node takes when nobody reads.
    pub idle_cores: f64,
}

enum Nodes {
    /// Without an emulator until the records are saved, or on loopback.
    Dev(Network, Option<Emulator>),
    BehindRouters(World),
}

impl Stage {
    pub fn set(options: &Table, build: &Build, paths: Paths, dir: &Path) -> Result<Self> {
        let began = Instant::now();
        let say = |what| eprintln!("{:.0?}: {what}", began.elapsed());
        let nodes = if paths == Paths::Routers {
            Nodes::BehindRouters(World::with(
                &build.binary,
                dir,
                options.routed_nodes,
                options.link,
            )?)
        } else {
            let network = Network::attach(&build.binary, dir.into());
            let count = if let Paths::Loopback(count) = paths { count } else { options.nodes };
            let line = format!("--detach --gateways 0 --nodes {count} {}", build.dev);
            if paths == Paths::Homes {
                homes::go_last(|| network.run_dev(&line))?;
                cores::session_goes_last(network.nodes()?[0].process())?;
            } else {
                network.run_dev(&line)?;
            }
            Nodes::Dev(network, None)
        };
        say("the nodes are adults");
        let (records, small, named, chunks, idle_cores) = Default::default();
        let (dir, out, reader) = (dir.into(), dir.into(), build.binary.clone());
        let mut stage = Self { nodes, dir, reader, out, records, small, named, chunks, idle_cores };
        if let Paths::Loopback(_) = paths {
            return stage.rest(Duration::ZERO).map(|()| stage);
        }
        stage.fill(options.records.into(), options.small.into())?;
        say("the records are saved");
        await_spares(|line| output(&mut stage.command(line)?))?;
        say("all copies are made");
        match &mut stage.nodes {
            Nodes::Dev(network, emulator) => {
                stage.chunks = network.census()?.chunks();
                homes::find_homes(&emulator.insert(homes::detour(options.link)?).links, network)?;
            }
            Nodes::BehindRouters(world) => world.slow_down(),
        }
        stage.rest(Duration::from_secs(options.rest))?;
        say("the nodes are at rest");
        Ok(stage)
    }

    fn fill(&mut self, count: usize, small: usize) -> Result<()> {
        let series = |count, len| Content::series(fastrand::u64(..), count, len);
        let save = |contents: &[Content]| {
            let (gateway, _) = self.gateway(&self.new_map()?, 0, None)?;
            let records = gateway.http.save_all(contents)?;
            gateway.stop().map(|()| records)
        };
        let save_all = |contents: Vec<Content>| {
            side_by_side(contents.chunks(contents.len().div_ceil(UPLOADERS)), save)
        };
        let records = save_all(series(count, RECORD_BYTES))?.concat();
        (self.records, self.small) = (records, save_all(series(small, SMALL_BYTES))?.concat());
        if let Nodes::Dev(..) = self.nodes {
            let named = |content: Content| Record { link: content.seed.to_string(), content };
            self.named = series(NAMED, SMALL_BYTES).into_iter().map(named).collect();
            self.save(&format!("put --into {NAME}"), self.folder(&self.named)?.path())?;
        }
        Ok(())
    }

    /// Waits for `least`, and until the nodes are at rest. Notes what they take then.
    fn rest(&mut self, least: Duration) -> Result<()> {
        let began = Instant::now();
        loop {
            let (before, since) = (self.node_seconds()?, Instant::now());
            let ((), carried) = self.during(|| {
                sleep(LOOK);
                Ok(())
            })?;
            let (used, count) = self.node_seconds_since(&before)?;
            let each = |sum: f64| sum / count as f64 / since.elapsed().as_secs_f64();
            let (bytes, late) =
                (each(carried.bytes_between_nodes as f64), carried.packets_delivered_late);
            self.idle_cores = each(used);
            eprintln!(
                "an idle node: {bytes:.0} bytes a second, {:.2}% of a core; {late} late packets",
                100.0 * self.idle_cores
            );
            if began.elapsed() >= least && bytes < AT_REST {
                return Ok(());
            }
            ensure!(began.elapsed() < least + 12 * LOOK, "the nodes do not come to rest");
        }
    }

    pub fn network(&self) -> Result<&Network> {
        match &self.nodes {
            Nodes::Dev(network, _) => Ok(network),
            Nodes::BehindRouters(_) => bail!("nodes behind routers cannot be given faults"),
        }
    }

    /// The ticket names nodes that run now, as a stable contact would.
    pub fn words(&self) -> Result<(Ticket, Grant)> {
        let read = |name| fs::read_to_string(self.dir.join(name));
        let (ticket, grant) = match &self.nodes {
            Nodes::Dev(network, _) => network.dev().map(|dev| (dev.ticket, dev.grant))?,
            Nodes::BehindRouters(_) => (read("ticket")?, read("grant")?),
        };
        Ok((ticket.trim().parse()?, grant.trim().parse()?))
    }

    pub fn command(&self, line: &str) -> Result<Command> {
        let mut command = Command::new(&self.reader);
        command.args(line.split(' ')).args(["--ticket", &self.words()?.0.to_string()]);
        command.env("SECTIONSTORE_MAP_DIR", self.new_map()?);
        Ok(command)
    }

    /// A folder with a file for each of `records`, which its link names.
    pub fn folder(&self, records: &[Record]) -> Result<TempDir> {
        let folder = tempfile::tempdir_in(&self.dir)?;
        for Record { link, content } in records {
            fs::write(folder.path().join(link), content.bytes())?;
        }
        Ok(folder)
    }

    /// The command `line`, with the grant.
    pub fn publisher(&self, line: &str) -> Result<Command> {
        let mut command = self.command(line)?;
        command.args(["--grant", &self.words()?.1.to_string()]);
        Ok(command)
    }

    /// Times the command `line`, which saves `path`.
    pub fn save(&self, line: &str, path: &Path) -> Result<Duration> {
        let began = Instant::now();
        output(self.publisher(line)?.arg(path))?;
        Ok(began.elapsed())
    }

    /// The folder of a gateway that knows nothing yet.
    pub fn new_map(&self) -> Result<String> {
        Ok(tempfile::tempdir_in(&self.dir)?.keep().to_string_lossy().into())
    }

    /// Starts a gateway, on so many `cores`, and says how long it took to call itself ready.
    pub fn gateway(
        &self,
        map: &str,
        cache_mib: u32,
        cores: Option<u16>,
    ) -> Result<(GatewayProcess, Duration)> {
        let allowed = cores::allowed()?;
        let cores = allowed
            .get(..cores.map_or(allowed.len(), usize::from))
            .context("this machine has too few cores")?;
        let mut command = Command::new("taskset");
        command.arg("-c").arg(core_list(cores));
        // After the emulator and the readers, and before the nodes.
        command.args(["nice", "-n", "5"]).arg(&self.reader);
        let ((ticket, grant), began) = (self.words()?, Instant::now());
        let mut gateway =
            GatewayProcess::with_cache(command, &self.out, map, &ticket, &grant, cache_mib)?;
        while RUNTIME.block_on(gateway.fetch("/readyz")).context("a gateway has not started")?.0
            != 200
        {
            ensure!(began.elapsed() < PATIENCE, "a gateway is not ready after {PATIENCE:?}");
            sleep(Duration::from_millis(20));
        }
        gateway.http =
            gateway.http.by(Routes { timeout: PATIENCE.as_secs_f64(), ..Routes::default() });
        Ok((gateway, began.elapsed()))
    }

    /// What `work` gives, and what the links carry meanwhile.
    pub fn during<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<(T, Carried)> {
        match &self.nodes {
            Nodes::Dev(_, None) => Ok((work()?, Carried::default())),
            Nodes::Dev(network, Some(emulator)) => {
                emulator.links.during(|links| homes::find_homes(links, network), work)
            }
            Nodes::BehindRouters(world) => world.links().during(|_| Ok(()), work),
        }
    }

    fn processes(&self) -> Result<Vec<Process>> {
        Ok(match &self.nodes {
            Nodes::Dev(network, _) => network.nodes()?.iter().map(Node::process).collect(),
            Nodes::BehindRouters(world) => world.nodes().collect(),
        })
    }

    /// Keeps the nodes that run now off the cores of a gateway that has so many, unless it has all.
    pub fn make_way(&self, gateways_cores: Option<u16>) -> Result<()> {
        let allowed = cores::allowed()?;
        let rest = gateways_cores.and_then(|count| allowed.get(usize::from(count)..));
        let rest = rest.filter(|it| !it.is_empty()).unwrap_or(&allowed);
        self.processes()?.iter().try_for_each(|node| node.keep_to(rest))
    }

    /// The processor seconds of each node that runs, by its process id.
    pub fn node_seconds(&self) -> Result<BTreeMap<i32, f64>> {
        let processes = self.processes()?;
        Ok(processes.iter().filter_map(|it| Some((it.0, it.cpu().ok()?.as_secs_f64()))).collect())
    }

    /// What the nodes that still run have used since `before`, and how many they are.
    pub fn node_seconds_since(&self, before: &BTreeMap<i32, f64>) -> Result<(f64, usize)> {
        let now = self.node_seconds()?;
        Ok((
            now.iter().map(|(id, seconds)| seconds - before.get(id).unwrap_or(&0.0)).sum(),
            now.len(),
        ))
    }

    /// Notes how long after `churn_ended` each chunk was on its five holders' disks. Beyond promise 5's
    /// three minutes that is infinite.
    pub fn time_repair(&self, churn_ended: Instant, tally: &mut Tally) -> Result<()> {
        let network = self.network()?;
        let repaired = wait_for_repair("five holders", churn_ended, || {
            network.fewer_short(&self.chunks, HOLDERS, 1)
        });
        let repaired = repaired.inspect_err(|error| eprintln!("{error:#}"));
        tally.worst(
            "five_holders_s",
            repaired.map_or(f64::INFINITY, |_| churn_ended.elapsed().as_secs_f64()),
        );
        let crashed = Vec::from_iter(
            network.dev()?.nodes.into_iter().filter(|it| it.state == "failed").map(|it| it.index),
        );
        ensure!(crashed.is_empty(), "nodes have crashed: {crashed:?}");
        Ok(())
    }
}

/// Does `work` for each of `items` in a thread of its own.
pub fn side_by_side<I: Send, T: Send>(
    items: impl Iterator<Item = I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|it| it.join().expect("the work does not panic")).collect()
    })
}
