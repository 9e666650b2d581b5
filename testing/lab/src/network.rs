//! A network of real processes, run by `sectionstore dev`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use sectionstore_client::{Client, Link};
use serde::Deserialize;

use crate::gateway::RUNTIME;
use crate::lease::Lease;
use crate::process::output;
use crate::{
    Address, Census, Content, Gateway, Map, Process, Record, Routes, Section, lock, wait_for,
    wait_for_repair, wait_until,
};

/// What `dev.json` says.
#[derive(Clone, Debug, Deserialize)]
pub struct Dev {
    /// Lets anyone read.
    pub ticket: String,
    /// Lets `put` write.
    pub grant: String,
    /// Lets HTTP clients write.
    pub token: String,
    /// The gateways.
    pub gateways: Vec<DevGateway>,
    /// Every node that was ever started.
    pub nodes: Vec<Node>,
}

/// A gateway's process.
#[derive(Clone, Debug, Deserialize)]
pub struct DevGateway {
    /// Where it listens.
    pub url: String,
    /// Its process id.
    pub pid: i32,
}

/// A node's process. After a restart it is another.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    /// Its number in the network.
    pub index: usize,
    /// Its process id.
    pub pid: i32,
    /// Its folder.
    pub dir: PathBuf,
    /// Its address.
    pub address: Address,
    /// `failed` if it has ended by itself.
    pub state: String,
    /// Whether it is outside the region at home.
    #[serde(default)]
    pub abroad: bool,
}

impl Node {
    /// For its memory and CPU time.
    pub fn process(&self) -> Process {
        Process(self.pid)
    }

    /// What it says of itself in its `status.json`.
    pub fn status(&self) -> Result<serde_json::Value> {
        Ok(serde_json::from_slice(&fs::read(self.dir.join("status.json"))?)?)
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        self.process()
            .signal(signal)
            .with_context(|| format!("node {} has ended by itself", self.index))
    }
}

/// A running network. If it was started here, dropping it ends its processes and deletes its
/// folder, but the folder stays, with the logs, if the thread is panicking or has given up a wait.
pub struct Network {
    binary: PathBuf,
    dir: PathBuf,
    /// The index and process id of each node killed here, as `dev.json` goes on listing them.
    killed: Mutex<BTreeSet<(usize, i32)>>,
    /// Every section that `status` has shown.
    seen: Mutex<BTreeSet<Section>>,
    /// When a node was last killed, paused, resumed or started, until the repair has been seen.
    churned: Mutex<Option<Instant>>,
    owned: Option<Lease>,
}

impl Network {
    /// Runs `dev --detach` with `options`, such as `"--nodes 8 --elders 4"`, in a temporary
    /// folder. It first waits for its turn, so one test must not start two networks this way.
    pub fn start(binary: impl Into<PathBuf>, options: &str) -> Result<Self> {
        let binary = binary.into();
        let lease = Lease::wait(&binary)?;
        let mut network = Self::attach(binary, lease.dir());
        network.owned = Some(lease);
        let started = network.run_dev(&format!("--detach {options}"));
        started.inspect_err(|_| network.keep_logs())?;
        Ok(network)
    }

    /// The network that someone else runs in `dir`.
    pub fn attach(binary: impl Into<PathBuf>, dir: PathBuf) -> Self {
        let (killed, seen, churned) = Default::default();
        Self { binary: binary.into(), dir, killed, seen, churned, owned: None }
    }

    /// Keeps the folder when the network ends.
    pub fn keep_logs(&mut self) {
        self.owned.iter_mut().for_each(Lease::keep_logs);
    }

    /// The folder given to `dev`.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The binary, ready for arguments.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        command.stdin(Stdio::null()).env("SECTIONSTORE_MAP_DIR", self.dir.join("lab-map"));
        command
    }

    /// Runs the binary to its end, and gives its standard output if it succeeds.
    pub fn run(&self, args: &[&str]) -> Result<String> {
        output(self.command().args(args))
    }

    pub(crate) fn run_dev(&self, words: &str) -> Result<()> {
        let dir = self.dir.to_string_lossy();
        let args = ["dev"].into_iter().chain(words.split_whitespace()).chain(["--dir", &dir]);
        self.run(&Vec::from_iter(args)).map(drop)
    }

    /// The current `dev.json`.
    pub fn dev(&self) -> Result<Dev> {
        let path = self.dir.join("dev.json");
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&text)?)
    }

    /// A client for each gateway.
    pub fn gateways(&self) -> Result<Vec<Gateway>> {
        let Dev { gateways, token, .. } = self.dev()?;
        Ok(gateways.iter().map(|g| Gateway::new(&g.url, Some(&token), Routes::default())).collect())
    }

    /// A client for the first gateway.
    pub fn gateway(&self) -> Result<Gateway> {
        self.gateways()?.into_iter().next().context("the network has no gateway")
    }

    /// The verified map, from `status`.
    pub fn map(&self) -> Result<Map> {
        let status = self.run(&["status", "--json", "--ticket", &self.dev()?.ticket])?;
        let map: Map = serde_json::from_str(&status)?;
        lock(&self.seen).extend(map.sections.clone());
        Ok(map)
    }

    /// Checks that no node has crashed, that no two maps so far have disagreed about a generation,
    /// and that `audit` passes with these `options`, and finds every entry.
    pub fn audit(&self, options: &[&str]) -> Result<String> {
        let Dev { nodes, ticket, .. } = self.dev()?;
        let crashed = Vec::from_iter(nodes.iter().filter(|node| node.state == "failed"));
        ensure!(crashed.is_empty(), "crashed: {crashed:?}");
        let seen = Vec::from_iter(lock(&self.seen).clone());
        let fork = seen
            .array_windows()
            .find(|[a, b]| (&a.prefix, a.generation) == (&b.prefix, b.generation));
        ensure!(fork.is_none(), "forked: {fork:?}");
        let report =
            self.run(&[&["audit", "--from-start", "--ticket", &ticket], options].concat())?;
        ensure!(!report.contains("INCOMPLETE"), "{report}");
        Ok(report)
    }

    /// The nodes that have not been killed. They may be paused.
    pub fn nodes(&self) -> Result<Vec<Node>> {
        let (mut nodes, killed) = (self.dev()?.nodes, lock(&self.killed));
        nodes.retain(|node| !killed.contains(&(node.index, node.pid)));
        nodes.retain(|node| node.state != "killed");
        Ok(nodes)
    }

    /// The node at `address`, unless it has been killed.
    pub fn node(&self, address: &Address) -> Result<Node> {
        let node = self.nodes()?.into_iter().find(|node| node.address == *address);
        node.with_context(|| format!("no node runs at {address}"))
    }

    /// The addresses of the nodes that have not been killed.
    pub fn addresses(&self) -> Result<BTreeSet<Address>> {
        Ok(self.nodes()?.iter().map(|node| node.address).collect())
    }

    /// Waits until the sections tile the address space, their adults are exactly the nodes that
    /// have not been killed, and all their elders are among those. A handover may still be due.
    pub fn settle(&self) -> Result<Map> {
        wait_for("the map to match the running nodes", || {
            let (map, running) = (self.map()?, self.addresses()?);
            let (adults, elders) = (map.adults(), map.elders());
            let absent = Vec::from_iter(running.difference(&adults));
            let dead = Vec::from_iter(adults.union(&elders).filter(|a| !running.contains(a)));
            ensure!(absent.is_empty() && dead.is_empty(), "no adults: {absent:?}; dead: {dead:?}");
            ensure!(map.tiles(), "the sections do not tile");
            Ok(map)
        })
    }

    /// The same for one who will choose by who has a seat. A new adult can take an elder's seat, or set
    /// off a split, in the entry after its promotion. A death can set off a merge.
    pub fn settle_seats(&self) -> Result<Map> {
        wait_for("the handovers, splits and merges that are due", || {
            let (map, ticket) = (self.settle()?, self.dev()?.ticket.parse()?);
            let (sections, params) = RUNTIME.block_on(async {
                let client = Client::connect(&ticket, None).await?;
                let (sections, params) = (client.sections().await, *client.network().params());
                client.close().await;
                anyhow::Ok((sections?, params))
            })?;
            for section in sections {
                let (hash, prefix) = (section.head().to_string(), section.prefix());
                ensure!(map.sections.iter().any(|shown| shown.hash == hash), "{prefix} has moved");
                ensure!(section.due_handover(&params).is_none(), "{prefix} has yet to hand over");
                ensure!(section.due_split(&params).is_none(), "{prefix} has yet to split");
                let merge = section.prepared_merge.or(section.due_merge_depth(&params));
                ensure!(merge.is_none(), "{prefix} has yet to merge");
            }
            Ok(map)
        })
    }

    /// [`Self::settle`] for one who will demand that no entry follows. A healthy elder can miss an entry's vote,
    /// and the others then decide an empty entry six seconds later, to see whether it still votes.
    pub fn come_to_rest(&self) -> Result<Map> {
        const QUIET: Duration = Duration::from_secs(10);
        wait_for("the sections to come to rest", || {
            let map = self.settle()?;
            ensure!(!self.has_unlisted_uploads(), "a gateway has yet to list its uploads");
            std::thread::sleep(QUIET);
            ensure!(self.map()? == map, "another entry has come");
            Ok(map)
        })
    }

    /// Waits until the gateways have listed their uploads, also the one with which `dev` has tried each out.
    /// Until then, two more chunks can come at any moment.
    pub fn await_listing(&self) -> Result<()> {
        wait_until("the gateways to list their uploads", || Ok(!self.has_unlisted_uploads()))
    }

    /// A gateway lists its uploads by an entry, up to half a minute after it has noted them as files.
    fn has_unlisted_uploads(&self) -> bool {
        let mut files = walkdir::WalkDir::new(self.dir().join("gateways")).into_iter().flatten();
        files.any(|file| file.file_name().to_string_lossy().parse::<Link>().is_ok())
    }

    /// Saves `count` chunks of `len` bytes, and waits until each has its `copies`.
    pub fn fill(
        &self,
        count: usize,
        len: u64,
        copies: usize,
    ) -> Result<(Vec<Record>, BTreeSet<Address>)> {
        let (start, contents) = (Instant::now(), Content::series(len, count, len));
        let saved = self.gateway()?.save_all(&contents)?;
        eprintln!("saved {count} chunks in {:?}", start.elapsed());
        let chunks = contents.iter().map(Content::address).collect();
        self.follow_copies(&chunks, copies)?;
        eprintln!("each has {copies} copies after {:?}", start.elapsed());
        Ok((saved, chunks))
    }

    /// Waits for a repair, which has promise 5's three minutes from the last churn. Whatever the
    /// caller has done since counts against them. Without churn, they start now.
    pub fn await_repair<T>(&self, what: &str, attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let since = lock(&self.churned).take().unwrap_or_else(Instant::now);
        wait_for_repair(what, since, attempt)
    }

    /// Waits until each of `chunks` is on the disks of its `count` closest adults that still run,
    /// for as long as [`Self::await_repair`] does.
    pub fn await_copies(&self, chunks: &BTreeSet<Address>, count: usize) -> Result<()> {
        ensure!(!chunks.is_empty(), "a wait for the copies of no chunk shows nothing");
        self.await_repair("every copy", || self.fewer_short(chunks, count, 1).map(drop))
    }

    /// The same for set-ups and measurements: it gives up only when the copying stands still.
    pub fn follow_copies(&self, chunks: &BTreeSet<Address>, count: usize) -> Result<()> {
        let mut fewest = usize::MAX;
        while fewest > 0 {
            fewest = wait_for("more copies", || self.fewer_short(chunks, count, fewest))?;
        }
        Ok(())
    }

    /// How many of `chunks` lack some of their `count` copies, if they are fewer than `limit`.
    pub(crate) fn fewer_short(
        &self,
        chunks: &BTreeSet<Address>,
        count: usize,
        limit: usize,
    ) -> Result<usize> {
        let (map, census) = (self.map()?.only(&self.addresses()?), self.census()?);
        let short = census.short(&map, chunks, count);
        let example = short.first().map(|chunk| (chunk, census.lacking(&map, chunk, count)));
        ensure!(short.len() < limit, "{} chunks lack some: {example:?}", short.len());
        Ok(short.len())
    }

    /// Starts promise 5's clock. It comes before a change, so the time that this takes counts.
    fn churn(&self) {
        *lock(&self.churned) = Some(Instant::now());
    }

    /// The nodes that still run and were adults in `map`, but were not in some later map.
    pub fn evicted_since(&self, map: &Map) -> Result<BTreeSet<Address>> {
        let (mut nodes, seen) = (&self.addresses()? & &map.adults(), lock(&self.seen));
        nodes.retain(|node| {
            let then = map.section(node).map_or(0, |section| section.generation);
            let later = |s: &&Section| s.generation > then && node.starts_with(&s.prefix);
            seen.iter().filter(later).any(|section| !section.adults.contains(node))
        });
        Ok(nodes)
    }

    /// The copies on the disks of the nodes that have not been killed.
    pub fn census(&self) -> Result<Census> {
        Census::take(&self.nodes()?)
    }

    /// Ends `node` without warning.
    pub fn kill(&self, node: &Node) -> Result<()> {
        ensure!(lock(&self.killed).insert((node.index, node.pid)), "{node:?} is dead already");
        self.churn();
        node.signal(Signal::KILL)
    }

    /// Freezes `node`: its connections stay open, and it answers nothing.
    pub fn pause(&self, node: &Node) -> Result<()> {
        self.churn();
        node.signal(Signal::STOP)
    }

    /// Lets a paused node go on.
    pub fn resume(&self, node: &Node) -> Result<()> {
        self.churn();
        node.signal(Signal::CONT)
    }

    /// Kills `nodes` if they run, and starts them again with their disks.
    pub fn restart(&self, nodes: &[Node]) -> Result<()> {
        let indexes: String = nodes.iter().map(|node| format!(" {}", node.index)).collect();
        self.churn();
        self.run_dev(&format!("restart{indexes}"))
    }

    /// Starts `count` new nodes.
    pub fn add(&self, count: usize) -> Result<()> {
        self.add_with(count, "")
    }

    /// The same with `options` of `dev add`, such as `"--capacity 10MB"`.
    pub fn add_with(&self, count: usize, options: &str) -> Result<()> {
        self.churn();
        self.run_dev(&format!("add {count} {options}"))
    }
}
