//! The row in which every node has very many chunks.
//!
//! They are tiny, and the nodes' folders share their files by hard links. A million take about 6 GB.

use std::fs;
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::{Address, Network as Signer};
use sectionstore_store::chunk_file_tail;

use crate::process::{Child, output};
use crate::reads::stage::{Stage, side_by_side};
use crate::reads::tally::Tally;
use crate::{Content, Network, Node, sleep_until, wait_until};

const PLANTERS: u64 = 8;
const WRITE_BYTES: u64 = 16 << 10;
/// Each look at whether the nodes have come to rest takes this long.
const LOOK: Duration = Duration::from_secs(5);
/// The share of a core that a node at rest may take.
const AT_REST: f64 = 0.04;

#[derive(Clone, Debug, clap::Args)]
pub struct Full {
    /// On each node
    #[arg(long, default_value_t = 1_000_000)]
    chunks: u64,
    /// Writes a second
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Of idling, and then of writes. A node's routine repeats every 20
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Also time an audit, a join and a leave. The newcomer takes 5 GB more for a million
    #[arg(long)]
    life: bool,
}

impl Full {
    pub fn play(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        let network = stage.network()?;
        let (nodes, copies) = (network.nodes()?, stage.words()?.0.genesis.params.copies());
        ensure!(nodes.len() < copies, "give loopback=6, so that every node keeps every chunk");
        self.plant(stage, &nodes)?;
        // The first start lists the files, and the nodes then gather vouchers for them.
        network.restart(&nodes)?;
        self.await_rest(stage)?;
        let last = network.nodes()?.split_off(nodes.len() - 1);
        timed(stage, tally, ["start_s", "start_cpu_s"], || {
            network.restart(&last)?;
            self.await_adults(network)
        })?;
        self.await_rest(stage)?;
        self.write(stage, tally)?;
        for node in network.nodes()? {
            tally.worst("MiB", node.process().rss_mib()?);
            tally.worst("peak_MiB", node.process().peak_rss_mib()?);
        }
        if self.life { self.live(stage, tally) } else { Ok(()) }
    }

    fn plant(&self, stage: &Stage, nodes: &[Node]) -> Result<()> {
        let (ticket, grant) = stage.words()?;
        let signer = Signer::new(ticket.genesis)?;
        let plant = |seed| {
            let bytes = Content { seed, len: 200 }.bytes();
            let address = Address::of_chunk(&bytes);
            let chunk = Chunk { stamp: grant.stamp(&signer, address), bytes };
            let path = |node: &Node| node.dir.join("chunks").join(address.to_string());
            fs::write(
                path(&nodes[0]),
                [&chunk.bytes, &chunk_file_tail(address, &chunk)[..]].concat(),
            )?;
            nodes[1..].iter().try_for_each(|node| fs::hard_link(path(&nodes[0]), path(node)))
        };
        let part =
            |first| Ok((first..self.chunks).step_by(PLANTERS as usize).try_for_each(plant)?);
        side_by_side(0..PLANTERS, part).map(drop)
    }

    /// Waits until every node that runs is an adult with all the chunks.
    fn await_adults(&self, network: &Network) -> Result<()> {
        wait_until("the nodes to store", || {
            network.nodes()?.iter().try_fold(true, |all, node| {
                let status = node.status()?;
                let stores = status["standing"] == "Adult" || status["standing"] == "Elder";
                let has_all = status["custody"]["chunks"].as_u64() >= Some(self.chunks);
                Ok(all && status["pid"] == node.pid && stores && has_all)
            })
        })
    }

    fn await_rest(&self, stage: &Stage) -> Result<()> {
        self.await_adults(stage.network()?)?;
        wait_until("the nodes to come to rest", || {
            let before = stage.node_seconds()?;
            sleep(LOOK);
            let (used, count) = stage.node_seconds_since(&before)?;
            Ok(used < AT_REST * count as f64 * LOOK.as_secs_f64())
        })
    }

    fn write(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        let (gateway, _) = stage.gateway(&stage.new_map()?, 0, None)?;
        let (length, before) = (Duration::from_secs(self.seconds.into()), stage.node_seconds()?);
        sleep(length);
        let (idle, nodes) = stage.node_seconds_since(&before)?;
        let (count, before) = (self.rate * self.seconds, stage.node_seconds()?);
        let contents = Content::series(fastrand::u64(..), count as usize, WRITE_BYTES);
        let began = Instant::now();
        let records = tally.count(stage, || {
            let save = |(at, content): (u32, &Content)| {
                sleep_until(began + length * at / count);
                Ok(gateway.http.save(*content)?)
            };
            (0..).zip(&contents).map(save).collect::<Result<Vec<_>>>()
        })?;
        let (used, took) = (stage.node_seconds_since(&before)?.0, began.elapsed());
        let beyond = used - idle * took.div_duration_f64(length);
        tally.worst("ms_per_write", 1000.0 * beyond / f64::from(count));
        tally.worst("idle_%", 100.0 * idle / nodes as f64 / length.as_secs_f64());
        let failures = gateway.http.check(&records);
        ensure!(failures.is_empty(), "cannot read it back: {}", failures[0]);
        gateway.stop()
    }

    fn live(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        let network = stage.network()?;
        timed(stage, tally, ["audit_s", "audit_cpu_s"], || {
            output(&mut stage.command("audit --quick")?).map(drop)
        })?;
        timed(stage, tally, ["join_s", "join_cpu_s"], || {
            network.add(1)?;
            let newcomer = network.nodes()?.pop().context("no node")?;
            follow("the newcomer's chunks", || {
                let has = newcomer.status()?["custody"]["chunks"].as_u64().context("no count")?;
                Ok(self.chunks.saturating_sub(has))
            })?;
            self.await_adults(network)
        })?;
        self.await_rest(stage)?;
        let leaver = &network.nodes()?[1];
        let mut peak = 0.0;
        timed(stage, tally, ["leave_s", "leave_cpu_s"], || {
            let mut leave = network.command();
            leave.args(["node", "leave", "--dir"]).arg(&leaver.dir).stdout(Stdio::null());
            let _asking = Child::spawn(&mut leave)?;
            follow("the node to leave", || {
                peak = leaver.process().peak_rss_mib().unwrap_or(peak);
                let status = leaver.status()?;
                let owed = status["owed"].as_u64().unwrap_or(self.chunks);
                Ok(if status["standing"] == "Left" { 0 } else { 1 + owed })
            })
        })?;
        tally.worst("leaver_MiB", peak);
        Ok(())
    }
}

/// Waits until nothing is `left`. It gives up only when that stands still.
fn follow(what: &str, mut left: impl FnMut() -> Result<u64>) -> Result<()> {
    let mut least = u64::MAX;
    while least > 0 {
        let before = least;
        wait_until(what, || {
            least = least.min(left()?);
            Ok(least < before)
        })?;
        sleep(Duration::from_millis(200));
    }
    Ok(())
}

/// Notes the seconds that `work` takes, and the processor seconds of the nodes that run afterwards.
fn timed(
    stage: &Stage,
    tally: &mut Tally,
    [wall, processor]: [&'static str; 2],
    work: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (began, before) = (Instant::now(), stage.node_seconds()?);
    work()?;
    tally.worst(wall, began.elapsed().as_secs_f64());
    tally.worst(processor, stage.node_seconds_since(&before)?.0);
    eprintln!("{wall}: {:.1?}", began.elapsed());
    Ok(())
}
