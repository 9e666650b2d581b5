//! Seeded faults on a network of `dev`, and the timeline of them that a load runs through.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use fastrand::Rng;

use crate::map::{HOLDERS, SURVIVABLE};
use crate::{Address, Map, Network, Node, Section, sleep_until};

/// Picks the nodes that faults hit.
pub struct Victims<'a> {
    network: &'a Network,
    rng: Rng,
    frozen: Vec<Node>,
    /// How many nodes were passed over, as each would have been one more than f of its section's
    /// sitting elders to be down at once.
    pub skipped: usize,
}

impl<'a> Victims<'a> {
    /// They leave every section a quorum.
    pub fn new(network: &'a Network, seed: u64) -> Self {
        let rng = Rng::with_seed(seed);
        Self { network, rng, frozen: Vec::new(), skipped: 0 }
    }

    /// A running node that is `eligible`, at random; none if the one drawn must be passed over.
    pub fn draw(&mut self, map: &Map, eligible: impl Fn(&Address) -> bool) -> Result<Option<Node>> {
        let mut running = self.network.nodes()?;
        running.retain(|node| self.frozen.iter().all(|frozen| frozen.index != node.index));
        let up = BTreeSet::from_iter(running.iter().map(|node| node.address));
        running.retain(|node| eligible(&node.address));
        let node = self.rng.choice(&running).cloned().context("no node is left to hit")?;
        let can_spare_none =
            |section: &&Section| section.elders.difference(&up).count() >= section.tolerated();
        let Some(section) = map.section(&node.address).filter(can_spare_none) else {
            return Ok(Some(node));
        };
        if section.elders.contains(&node.address) {
            self.skipped += 1;
            return Ok(None);
        }
        // It may be taking a seat at this moment, so the one that is least likely to is hit.
        running.retain(|node| node.address.starts_with(&section.prefix));
        running.retain(|node| !section.elders.contains(&node.address));
        Ok(running.into_iter().max_by_key(|node| node.address.rank()))
    }

    /// Kills the node that [`Self::draw`] gives, if any.
    pub fn kill(&mut self, map: &Map, eligible: impl Fn(&Address) -> bool) -> Result<Option<Node>> {
        let node = self.draw(map, eligible)?;
        node.iter().try_for_each(|node| self.network.kill(node))?;
        Ok(node)
    }

    /// Kills nodes under `prefix` until `left` remain, a few at a time, and lets the network settle
    /// and copy `chunks` in between.
    pub fn shrink(&mut self, prefix: &str, left: usize, chunks: &BTreeSet<Address>) -> Result<()> {
        loop {
            let map = self.network.settle_seats()?;
            let inside = |address: &Address| address.starts_with(prefix);
            let excess = map.adults().into_iter().filter(inside).count().saturating_sub(left);
            if excess == 0 {
                return Ok(());
            }
            self.network.await_copies(chunks, HOLDERS)?;
            let parts = map.sections.iter().filter(|section| section.adults.iter().any(inside));
            for section in parts.flat_map(|section| [section; SURVIVABLE]).take(excess) {
                self.kill(&map, |address| inside(address) && section.adults.contains(address))?;
            }
        }
    }

    /// Causes a phase's faults, and returns at its end, when frozen nodes go on again.
    pub fn play(&mut self, phase: &Phase) -> Result<()> {
        let start = Instant::now();
        // In the first half, so that what follows from a fault falls in its own phase.
        let times = (0..phase.count).map(|_| phase.length.mul_f64(self.rng.f64() / 2.0));
        let played = BTreeSet::from_iter(times).into_iter().try_for_each(|time| {
            sleep_until(start + time);
            self.cause(phase.fault)
        });
        sleep_until(start + phase.length);
        self.frozen.drain(..).try_for_each(|node| self.network.resume(&node))?;
        played
    }

    fn cause(&mut self, fault: Fault) -> Result<()> {
        let network = self.network;
        let mut victim = || self.draw(&network.map()?, |_| true);
        match fault {
            Fault::Calm => Ok(()),
            Fault::Add => network.add(1),
            Fault::Kill => victim()?.map_or(Ok(()), |node| network.kill(&node)),
            Fault::Restart => victim()?.map_or(Ok(()), |node| network.restart(&[node])),
            Fault::Freeze => victim()?
                .map_or(Ok(()), |node| network.pause(&node).map(|()| self.frozen.push(node))),
        }
    }
}

/// What happens to nodes in a phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
#[allow(missing_docs)]
pub enum Fault {
    Calm,
    Kill,
    Freeze,
    Restart,
    Add,
}

/// A stretch of a run, written as `calm:30` or `kill=2:30`.
#[derive(Clone, Debug)]
pub struct Phase {
    /// As it was written.
    pub name: String,
    /// What happens.
    pub fault: Fault,
    /// To how many nodes.
    pub count: usize,
    /// Within how long.
    pub length: Duration,
}

impl FromStr for Phase {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, seconds) = text.split_once(':').context("write FAULT[=COUNT]:SECONDS")?;
        let (fault, count) = name.split_once('=').unwrap_or((name, "1"));
        let fault = Fault::from_str(fault, false).map_err(anyhow::Error::msg)?;
        let length = Duration::try_from_secs_f64(seconds.parse()?)?;
        Ok(Self { name: name.into(), fault, count: count.parse()?, length })
    }
}
