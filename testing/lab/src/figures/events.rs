//! What a join or a death costs one section.
//!
//! Each event meets a section that has long been quiet, as in a real archive, so no elders are connected. It lasts
//! until they have closed their connections again. What the nodes take when idle for as long is subtracted.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;
use std::str::FromStr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};

use super::{rounded, seconds};
use crate::process::output;
use crate::wait::await_spares;
use crate::{Content, Network, Node};

/// Connections linger for 30 s, and a node writes its counters every 10.
const TAIL: Duration = Duration::from_secs(42);
/// After its last entry, an event keeps the processor busy for no longer.
const BUSY: Duration = Duration::from_secs(3);
/// A death brings an entry only once it has been noticed, and a starved section may never come to rest.
const LONGEST: Duration = Duration::from_secs(300);
const CHUNK_KIB: u64 = 4;

#[derive(clap::Args)]
pub struct Events {
    /// Each is join, trickle (joins half a second apart), adult or elder (deaths), and then =COUNT
    #[arg(default_values = ["join", "adult", "elder", "join=10", "adult=10", "elder=10"])]
    events: Vec<Event>,
    #[arg(long, default_value_t = 100)]
    nodes: u16,
    /// Save so many chunks of 4 KiB first
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    chunks: u64,
    /// Once the section has formed, keep all its nodes to this core
    #[arg(long)]
    core: Option<usize>,
}

#[derive(Clone)]
struct Event {
    name: String,
    kind: Kind,
    count: usize,
}

#[derive(Clone, Copy)]
enum Kind {
    Join,
    Trickle,
    /// Of nodes with this standing.
    Death(&'static str),
}

impl FromStr for Event {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (kind, count) = text.split_once('=').unwrap_or((text, "1"));
        let kind = match kind {
            "join" => Kind::Join,
            "trickle" => Kind::Trickle,
            "adult" => Kind::Death("Adult"),
            "elder" => Kind::Death("Elder"),
            _ => bail!("an event is join, trickle, adult or elder"),
        };
        Ok(Self { name: text.into(), kind, count: count.parse()? })
    }
}

impl Events {
    /// The options of `dev`. A gateway would add traffic of its own.
    pub fn dev(&self) -> String {
        format!("--nodes {} --gateways 0 --chunk-kib {CHUNK_KIB}", self.nodes)
    }

    /// Has loopback carry Ethernet's packets, and count each. The namespace must be this process's own.
    pub fn prepare_loopback() -> Result<()> {
        let line = "link set lo up mtu 1500 gso_max_segs 1";
        output(Command::new("ip").args(line.split(' '))).map(drop)
    }

    pub fn measure(&self, network: &Network) -> Result<Value> {
        let (dev, file) = (network.dev()?, network.dir().join("chunks"));
        let content = Content { seed: fastrand::u64(..), len: self.chunks * CHUNK_KIB * 1024 };
        fs::write(&file, content.bytes())?;
        let client = |line: &str| {
            output(network.command().args(line.split(' ')).args(["--ticket", &dev.ticket]))
        };
        client(&format!("put {} --grant {}", file.display(), dev.grant))?;
        await_spares(client)?;
        let elders = network.settle_seats()?.elders().len();
        sleep(TAIL + TAIL / 2);
        self.confine(network)?;

        let before = Reading::take(network)?;
        sleep(TAIL);
        let idle = Reading::take(network)?.since(&before);
        let rate = idle.sums.map(|sum| sum / idle.node_seconds);
        let [processor, bytes, packets, handshakes] = rate;
        let events = self.events.iter().map(|event| self.play(network, event, rate));
        Ok(json!({
            "elders": elders,
            "idle_node": {
                "percent_of_a_core": rounded(100.0 * processor),
                "bytes_a_second": bytes.round(),
                "packets_a_second": rounded(packets),
                "handshakes_a_minute": rounded(60.0 * handshakes),
            },
            "events": events.collect::<Result<Vec<_>>>()?,
        }))
    }

    fn confine(&self, network: &Network) -> Result<()> {
        let Some(core) = self.core else { return Ok(()) };
        network.nodes()?.iter().try_for_each(|node| node.process().keep_to(&[core]))
    }

    /// `idle` is what a node adds to each sum in a second.
    fn play(&self, network: &Network, event: &Event, idle: Sums) -> Result<Value> {
        eprintln!("{}", event.name);
        let (first, before) = (generation(network)?, Reading::take(network)?);
        self.cause(network, event)?;
        let (mut newest, mut last, mut busy) = (first, Instant::now(), before.clone());
        while (newest == first || last.elapsed() < TAIL) && before.time.elapsed() < LONGEST {
            sleep(Duration::from_millis(250));
            let now = generation(network)?;
            if now > newest {
                (newest, last) = (now, Instant::now());
            }
            if last.elapsed() < BUSY {
                busy = Reading::take(network)?;
            }
        }
        let after = Reading::take(network)?;
        let (whole, busy) = (after.since(&before), busy.since(&before));
        let [processor, bytes, packets, handshakes] = whole.beyond(idle);
        Ok(json!({
            "event": event.name,
            "entries": newest - first,
            "last_entry_s": seconds(last - before.time),
            "busy_processor_s": rounded(busy.beyond(idle)[0]),
            "processor_s": rounded(processor),
            "MB": rounded(bytes / 1e6),
            "packets": packets.round(),
            "handshakes": handshakes.round(),
            "busiest_node_KB": (whole.most_sent / 1e3).round(),
            "removed_alive": &before.adults() & &after.others(),
        }))
    }

    fn cause(&self, network: &Network, &Event { kind, count, .. }: &Event) -> Result<()> {
        match kind {
            Kind::Join => network.add(count)?,
            Kind::Trickle => {
                for _ in 0..count {
                    network.add(1)?;
                    sleep(Duration::from_millis(500));
                }
            }
            Kind::Death(standing) => {
                let mut nodes = network.nodes()?;
                nodes.retain(|node| node.status().is_ok_and(|it| it["standing"] == standing));
                ensure!(nodes.len() >= count, "only {} nodes are {standing}", nodes.len());
                let victims = fastrand::choose_multiple(nodes, count);
                victims.iter().try_for_each(|node| network.kill(node))?;
            }
        }
        self.confine(network)
    }
}

/// The newest that any node has written down. Asking the network would add traffic.
fn generation(network: &Network) -> Result<u64> {
    let of = |node: &Node| node.status().ok()?["generation"].as_u64();
    network.nodes()?.iter().filter_map(of).max().context("no node has a generation")
}

/// The bytes and the packets that loopback has carried.
pub(super) fn loopback_counts() -> Result<[f64; 2]> {
    let devices = fs::read_to_string("/proc/net/dev")?;
    let line = devices.lines().find_map(|it| it.trim().strip_prefix("lo:"));
    let mut numbers = line.context("no loopback")?.split_whitespace().map(str::parse);
    let mut next = || anyhow::Ok(numbers.next().context("no counter")??);
    Ok([next()?, next()?])
}

/// Processor seconds, IP bytes, packets and handshakes.
type Sums = [f64; 4];

/// All counters at one time.
#[derive(Clone)]
struct Reading {
    time: Instant,
    /// Loopback's bytes and packets.
    carried: [f64; 2],
    nodes: BTreeMap<usize, Counters>,
}

#[derive(Clone, Copy, Default)]
struct Counters {
    processor_seconds: f64,
    handshakes: f64,
    bytes_sent: f64,
    is_adult: bool,
}

/// What has happened between two readings.
struct Usage {
    sums: Sums,
    node_seconds: f64,
    most_sent: f64,
}

impl Reading {
    fn take(network: &Network) -> Result<Self> {
        let (carried, mut nodes) = (loopback_counts()?, BTreeMap::new());
        for node in network.nodes()? {
            // One that is only starting has no status yet.
            let status = node.status().unwrap_or_default();
            let number = |name| status["net"][name].as_f64().unwrap_or_default();
            let counters = Counters {
                processor_seconds: node.process().cpu()?.as_secs_f64(),
                handshakes: number("accepted"),
                bytes_sent: number("bytes_sent"),
                is_adult: status["standing"] == "Adult" || status["standing"] == "Elder",
            };
            nodes.insert(node.index, counters);
        }
        Ok(Self { time: Instant::now(), carried, nodes })
    }

    fn adults(&self) -> BTreeSet<usize> {
        self.nodes.iter().filter(|(_, it)| it.is_adult).map(|(index, _)| *index).collect()
    }

    /// The nodes that run, but are no adults.
    fn others(&self) -> BTreeSet<usize> {
        &BTreeSet::from_iter(self.nodes.keys().copied()) - &self.adults()
    }

    fn since(&self, before: &Self) -> Usage {
        let grown = |counter: fn(&Counters) -> f64| {
            let was = move |index| before.nodes.get(index).map_or(0.0, counter);
            self.nodes.iter().map(move |(index, now)| counter(now) - was(index))
        };
        let [bytes, packets] = [0, 1].map(|at| self.carried[at] - before.carried[at]);
        let (processor, handshakes) =
            (grown(|it| it.processor_seconds).sum(), grown(|it| it.handshakes).sum());
        Usage {
            sums: [processor, bytes, packets, handshakes],
            node_seconds: (self.time - before.time).as_secs_f64() * self.nodes.len() as f64,
            most_sent: grown(|it| it.bytes_sent).fold(0.0, f64::max),
        }
    }
}

impl Usage {
    fn beyond(&self, idle: Sums) -> Sums {
        std::array::from_fn(|at| self.sums[at] - idle[at] * self.node_seconds)
    }
}
