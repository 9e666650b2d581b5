//! Reads from homes behind routers, by gateways with and without open connections.
//!
//! Each node has a network namespace and a home link of its own. Four in five are behind NAT, and one
//! in seven of all has a router that lets no UDP through, so that only the relay reaches it. The relay
//! and the gateways are servers: they have public addresses and no limit. Homes use TCP Reno, which at
//! these rates of loss does what the usual Cubic does, and which every kernel allows.

mod internet;
mod quiet;

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::process::Signal;
use serde_json::{Value, json};

use self::internet::{Flows, Internet, ip};
use crate::homes::{HomeLink, Links, go_last};
use crate::load::percentile;
use crate::namespace::{Namespace, Nat};
use crate::process::{Child, output};
use crate::wait::await_spares;
use crate::{Content, Failure, Gateway, Process, Record, Routes, sleep_until, wait_until};

/// The nodes are parties 1 and up.
const RELAY: u8 = 250;
const GATEWAY: u8 = 251;
const TOKEN: &str = "TheTokenOfTheLabsOwnGateway00000";
const RECORD_BYTES: u64 = 2 << 20;
/// By then a new gateway has checked its map, and closed the connections that it made for that.
const SETTLE: Duration = Duration::from_secs(7);
/// iroh tries once a minute to find a better path for each connection.
const IDLE: Duration = Duration::from_secs(60);

/// The network, and what to measure on it.
#[derive(Clone, Debug, Parser)]
pub struct Routers {
    /// Each prints a line of JSON
    #[arg(required = true)]
    figures: Vec<Figure>,
    #[arg(long, default_value_t = 28, value_parser = clap::value_parser!(u8).range(8..250))]
    nodes: u8,
    /// Give every node a public address, and the network no relay
    #[arg(long)]
    no_routers: bool,
    #[command(flatten)]
    link: HomeLink,
    /// Between the relay and the gateways, in ms. Nothing is lost there
    #[arg(long, default_value_t = 20)]
    relay_trip: u64,
    /// Records of 2 MiB, which are read in turn
    #[arg(long, default_value_t = 40)]
    records: usize,
    /// Reads for each figure
    #[arg(long, default_value_t = 300)]
    reads: usize,
    /// Reads a second, arriving at random
    #[arg(long, default_value_t = 4.0)]
    rate: f64,
    /// Routers forget a hole after so many seconds without a packet
    #[arg(long, default_value_t = 30)]
    forget_after: u32,
    /// For how many seconds `quiet` is silent
    #[arg(long, default_value_t = 200)]
    silence: u64,
    /// More options for the gateways that are measured
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    gateway_flags: String,
    /// Keep the nodes' folders and all logs in this new folder
    #[arg(long)]
    keep: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Figure {
    /// One gateway, which has read every record before
    Warm,
    /// A new gateway for each read. It has a map, and has been up for seven seconds
    Cold,
    /// What a gateway costs while nobody reads, with the refreshing of its map
    Idle,
    /// What a reader's open connections alone cost, and how it reads from them after the silence
    Quiet,
}

/// A running network behind routers.
pub(crate) struct World {
    options: Routers,
    binary: PathBuf,
    dir: PathBuf,
    internet: Internet,
    /// The relay first, if there is one.
    processes: Vec<Child>,
    namespaces: Vec<Namespace>,
}

impl Routers {
    /// Prints each figure. It must run in a network namespace of its own.
    pub fn run(&self, binary: &Path) -> Result<()> {
        let scratch = tempfile::tempdir()?;
        let dir = self.keep.as_deref().unwrap_or(scratch.path());
        let world = World::new(self.clone(), binary, dir)?;
        let records = world.save()?;
        world.slow_down();
        for figure in &self.figures {
            let mut line = match figure {
                Figure::Warm => world.warm(&records)?,
                Figure::Cold => world.cold(&records)?,
                Figure::Idle => world.idle(&records)?,
                Figure::Quiet => world.quiet(&records)?,
            };
            line["figure"] = format!("{figure:?}").to_lowercase().into();
            println!("{line}");
        }
        Ok(())
    }
}

impl World {
    fn new(options: Routers, binary: &Path, dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir)?;
        let mut world = Self {
            binary: fs::canonicalize(binary)?,
            dir: fs::canonicalize(dir)?,
            internet: Internet::new(options.link, Duration::from_millis(options.relay_trip)),
            options,
            processes: Vec::new(),
            namespaces: Vec::new(),
        };
        world.start()?;
        Ok(world)
    }

    /// The usual one, with so many `nodes`. It leaves the files `ticket` and `grant` in `dir`.
    pub fn with(binary: &Path, dir: &Path, nodes: u8, link: HomeLink) -> Result<Self> {
        Self::new(Routers { nodes, link, ..Routers::parse_from(["routers", "warm"]) }, binary, dir)
    }

    /// From now on the nodes are behind their home links.
    pub fn slow_down(&self) {
        self.internet.slow_down(1..=self.options.nodes);
    }

    pub fn links(&self) -> &Links {
        self.internet.links()
    }

    pub fn nodes(&self) -> impl Iterator<Item = Process> {
        self.processes.iter().skip(usize::from(!self.options.no_routers)).map(Child::process)
    }

    fn start(&mut self) -> Result<()> {
        self.internet.attach(GATEWAY, None)?;
        self.run(&format!("steward init --address {}:4919 --founder-dir 1 >ticket", ip(1)))?;
        self.run("steward grant >grant")?;
        if !self.options.no_routers {
            // All the gateways of `cold` have one address.
            let flags = format!("--address {}:4920 --guests-per-source 9999", ip(RELAY));
            self.host(RELAY, &format!("relay --ticket ticket {flags} >relay-word"))?;
            wait_until("the relay", || Ok(fs::metadata(self.dir.join("relay-word"))?.len() > 0))?;
            self.run("steward relays relay-word >ticket")?;
        }
        self.host(1, "node --dir 1")?;
        // That tells the founder of the relay.
        wait_until("the founder", || self.run("status --ticket ticket").map(|_| true))?;
        for party in 2..=self.options.nodes {
            let invite = self.run("steward invite")?;
            self.host(party, &format!("node --dir {party} --invite {invite}"))?;
        }
        wait_until("all nodes to be adults", || {
            let status: Value = serde_json::from_str(&self.run("status --json --ticket ticket")?)?;
            let sections = status["sections"].as_array().context("no sections")?;
            let adults = sections.iter().filter_map(|section| section["adults"].as_array());
            Ok(adults.flatten().count() == usize::from(self.options.nodes))
        })
    }

    /// Starts a command of `sectionstore` on the new machine of `party`.
    fn host(&mut self, party: u8, line: &str) -> Result<()> {
        let mut machine = Namespace::new()?;
        self.internet.attach(party, Some(&machine))?;
        if party != RELAY {
            let has_no_udp = party.is_multiple_of(7);
            if !self.options.no_routers && (party % 5 != 1 || has_no_udp) {
                let host = machine.route_for_a_home(Nat::Preserving)?;
                machine.forget_holes_after(self.options.forget_after)?;
                has_no_udp.then(|| machine.block_udp()).transpose()?;
                self.namespaces.push(std::mem::replace(&mut machine, host));
            }
            machine.set("echo reno > /proc/sys/net/ipv4/tcp_congestion_control")?;
        }
        let mut command = machine.enter(&self.command(line));
        command.envs(std::env::vars_os()).stderr(self.log(&party.to_string())?);
        self.processes.push(go_last(|| Child::spawn(command.stdout(Stdio::null())))?);
        self.namespaces.push(machine);
        Ok(())
    }

    /// Saves the records, and waits until the spares have them too.
    fn save(&self) -> Result<Vec<Record>> {
        let (_process, gateway) = self.gateway(&format!("--token {TOKEN} --grant grant"))?;
        let records = gateway.save_all(&Content::series(1, self.options.records, RECORD_BYTES))?;
        await_spares(|line| self.run(&format!("{line} --ticket ticket")))?;
        Ok(records)
    }

    fn warm(&self, records: &[Record]) -> Result<Value> {
        let (_process, gateway) = self.warm_gateway(records)?;
        self.measure(records, |record| Ok(timed(&gateway, record)))
    }

    fn cold(&self, records: &[Record]) -> Result<Value> {
        self.measure(records, |record| {
            let (mut process, gateway) = self.gateway(&self.options.gateway_flags)?;
            sleep(SETTLE);
            let took = timed(&gateway, record);
            // It closes its connections, which the nodes would otherwise go on sending to.
            process.process().signal(Signal::TERM)?;
            process.0.wait()?;
            Ok(took)
        })
    }

    fn idle(&self, records: &[Record]) -> Result<Value> {
        // The nodes close the connections that they have made for repair.
        sleep(IDLE);
        let sample = || {
            self.internet.take_flows();
            sleep(IDLE);
            self.internet.take_flows()
        };
        let (without, gateway) = (sample(), self.warm_gateway(records)?);
        sleep(SETTLE);
        let process = gateway.0.process();
        let (cpu, with) = (process.cpu()?, sample());
        let cores = (process.cpu()? - cpu).div_duration_f64(IDLE);
        let each = |is_party: &dyn Fn(u16) -> bool| {
            let [with, without] = [&with, &without]
                .map(|flows| sum(flows, |from, to| is_party(from) || is_party(to)));
            let scale = IDLE.as_secs_f64() * f64::from(self.options.nodes);
            let [packets, bytes] = [0, 1].map(|i| round((with[i] - without[i]) / scale));
            json!({ "packets": packets, "bytes": bytes })
        };
        Ok(json!({ "each_second_for_each_connection": {
            "gateway": each(&|party| party == u16::from(GATEWAY)),
            "relay": each(&|party| party == u16::from(RELAY)),
            "home": each(&|party| party < u16::from(RELAY)),
        }, "gateway": { "cores": round(cores), "mib": round(process.rss_mib()?) }}))
    }

    /// Has `read` time each record in turn, on a thread of its own.
    fn measure(
        &self,
        records: &[Record],
        read: impl Fn(&Record) -> Result<Result<Duration, Failure>> + Sync,
    ) -> Result<Value> {
        let Routers { reads, rate, no_routers, .. } = self.options;
        let relay = self.processes[0].process();
        self.internet.take_flows();
        let relay_cpu = relay.cpu()?;
        let (mut due, mut rng) = (Instant::now(), fastrand::Rng::with_seed(1));
        let work = || {
            thread::scope(|scope| {
                let threads = Vec::from_iter(records.iter().cycle().take(reads).map(|record| {
                    due += Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / rate);
                    sleep_until(due);
                    scope.spawn(|| read(record))
                }));
                let ended =
                    threads.into_iter().map(|thread| thread.join().expect("a read has panicked"));
                ended.collect::<Result<Vec<_>>>()
            })
        };
        let (results, carried) = self.internet.links().during(|_| Ok(()), work)?;
        let is_wrong = |result: &&Result<_, _>| matches!(result, Err(Failure::Violation(_)));
        let wrong = results.iter().find(is_wrong);
        ensure!(wrong.is_none(), "the store broke a promise: {wrong:?}");
        let mut times = Vec::from_iter(results.into_iter().flatten());
        times.sort_unstable();
        let ms =
            |per_mille| percentile(&times, reads, per_mille).map(|time| time.as_millis() as u64);
        let flows = self.internet.take_flows();
        let received = |is_from: &dyn Fn(u16) -> bool| {
            let [_, bytes] = sum(&flows, |from, to| is_from(from) && to == u16::from(GATEWAY));
            round(bytes / (reads as u64 * RECORD_BYTES) as f64)
        };
        let relay_cpu = (relay.cpu()? - relay_cpu).as_secs_f64() * 1e3 / reads as f64;
        Ok(json!({
            "reads": reads,
            "failed": reads - times.len(),
            "ms": { "p50": ms(500), "p90": ms(900), "p99": ms(990) },
            "bytes_received_for_each_read": { "all": received(&|_| true), "relayed": received(&|from| from == u16::from(RELAY)) },
            "relay_cpu_ms_a_read": (!no_routers).then(|| round(relay_cpu)),
            "late_packets": round(carried.packets_delivered_late as f64 / carried.packets as f64),
        }))
    }

    fn warm_gateway(&self, records: &[Record]) -> Result<(Child, Gateway)> {
        let (process, gateway) = self.gateway(&self.options.gateway_flags)?;
        records.iter().try_for_each(|record| timed(&gateway, record).map(drop))?;
        Ok((process, gateway))
    }

    fn gateway(&self, flags: &str) -> Result<(Child, Gateway)> {
        let line = format!("gateway --ticket ticket --cache-mib 0 --listen 127.0.0.1:0 {flags}");
        let mut command = self.command(&line);
        let mut child = Child::spawn(command.stdout(Stdio::piped()).stderr(self.log("gateways")?))?;
        let url = BufReader::new(child.0.stdout.as_mut().expect("it is piped")).lines().next();
        let url = url.context("a gateway has not started")??;
        Ok((child, Gateway::new(&url, Some(TOKEN), Routes::default())))
    }

    fn run(&self, line: &str) -> Result<String> {
        output(&mut self.command(line))
    }

    /// `line` goes through a shell.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("exec \"$0\" {line}")]).arg(&self.binary);
        command
            .current_dir(&self.dir)
            .env("SECTIONSTORE_MAP_DIR", "map")
            .env("SECTIONSTORE_TRIAL", "true");
        command
    }

    fn log(&self, name: &str) -> Result<File> {
        Ok(File::options().create(true).append(true).open(self.dir.join(format!("{name}.log")))?)
    }
}

/// Reads `record`, and checks every byte.
fn timed(gateway: &Gateway, record: &Record) -> Result<Duration, Failure> {
    let began = Instant::now();
    gateway.check(std::slice::from_ref(record)).pop().map_or(Ok(began.elapsed()), Err)
}

/// The packets and bytes of the flows that `counts`, which is given the sender and the receiver.
fn sum(flows: &Flows, counts: impl Fn(u16, u16) -> bool) -> [f64; 2] {
    let counted = Vec::from_iter(flows.iter().filter(|([from, to], _)| counts(*from, *to)));
    [0, 1].map(|i| counted.iter().map(|(_, flow)| flow[i] as f64).sum())
}

fn round(number: f64) -> f64 {
    (number * 1e3).round() / 1e3
}
