//! The phases of a plan, and the joins and kills that follow from them and the seed.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use sectionstore_checker::record::Millis;

use super::Plan;
use crate::kit::ZONES;

pub const HELP: &str = "\
The phases, each as KIND[=NUMBER]:SECONDS. A killed node is gone for good.

  grow=N   nodes join until there are N, while one is killed for every 40 that join
  idle     no load
  fill=N   pages of 16 KiB are saved, until each node has about N
  calm     load, which also runs in all that follow here, and in `grow` after the first
  churn=N  N nodes are killed, and as many join
  storm=N  N nodes are killed
  loss=N   N nodes of the last zone are killed at once
  cut      the time in which you cut the last zone off, and bring it back
  census   the disks are counted, and the history is fetched. One must follow the last
           fault, and each must be over within 180 s of the fault before it
  rush=N   N gateways read records as fast as they can, and the others rest
  cold     a rush of all gateways, which have just started without a map
  survey   a map is made for `stale`, without load
  stale    the gateways start again with that map, or one from after the first phase
  finish   all that the load saved is read back, and each section takes writes. It must
           come last";

/// At 25,000 nodes in ten minutes, that is a kill each second.
const JOINS_PER_KILL: usize = 40;
/// With fewer, the death of an elder could leave the first section without a quorum.
const NODES_BEFORE_KILLS: usize = 100;
/// The zone that is lost or cut off. The founder, whom the tickets name, is in another.
pub const LAST_ZONE: usize = ZONES - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    Grow,
    Idle,
    Fill,
    Calm,
    Churn,
    Storm,
    Loss,
    Cut,
    Census,
    Rush,
    Cold,
    Survey,
    Stale,
    Finish,
}

/// A stretch of a plan.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    pub(super) kind: Kind,
    pub(super) number: usize,
    pub(super) millis: Millis,
}

impl FromStr for Phase {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        use Kind::{Churn, Fill, Grow, Loss, Rush, Storm};
        let (what, seconds) = text.split_once(':').context("write KIND[=NUMBER]:SECONDS")?;
        let (kind, number) = what.split_once('=').unwrap_or((what, "0"));
        let (kind, number) =
            (Kind::from_str(kind, false).map_err(anyhow::Error::msg)?, number.parse()?);
        let is_counted = matches!(kind, Grow | Fill | Churn | Storm | Loss | Rush);
        ensure!(is_counted == (number > 0), "see --help for the phases that take a number");
        Ok(Self { kind, number, millis: u64::from(seconds.parse::<u32>()?) * 1000 })
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{:?}", self.kind).to_lowercase())?;
        if self.number > 0 { write!(f, "={}", self.number) } else { Ok(()) }
    }
}

/// What a host does to its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Starts the node with this index.
    Join(usize),
    /// Kills any one, or one of this zone.
    Kill(Option<usize>),
}

impl Plan {
    /// The steps of all hosts in order: the time since the start, the host, and what it does.
    pub(super) fn moves(&self) -> impl Iterator<Item = (Millis, usize, Step)> {
        let (mut rng, mut moves) = (fastrand::Rng::with_seed(self.seed), Vec::new());
        let (mut start, mut joined, mut killed) = (0, 0, 0);
        for &Phase { kind, number, millis } in &self.phases {
            let (joins, kills) = match kind {
                Kind::Grow => {
                    let nodes = joined - killed;
                    let growth = number.saturating_sub(nodes);
                    let kills =
                        if nodes < NODES_BEFORE_KILLS { 0 } else { growth / JOINS_PER_KILL };
                    (growth + kills, kills)
                }
                Kind::Churn => (number, number),
                Kind::Storm | Kind::Loss => (0, number),
                _ => (0, 0),
            };
            let time = |nth: usize, of: usize| start + millis * nth as u64 / of as u64;
            for (nth, index) in (joined..joined + joins).enumerate() {
                moves.push((time(nth, joins), index % self.hosts, Step::Join(index)));
            }
            for nth in 0..kills {
                // The host of a node that was drawn from all, or from all of the zone.
                let index = rng.usize(..self.hosts * ZONES);
                moves.push(match kind {
                    Kind::Loss => {
                        let host = (index - index % ZONES + LAST_ZONE) % self.hosts;
                        (start, host, Step::Kill(Some(LAST_ZONE)))
                    }
                    _ => (time(nth, kills), index % self.hosts, Step::Kill(None)),
                });
            }
            (start, joined) = (start + millis, joined + joins);
            killed = joined.min(killed + kills);
        }
        moves.sort_by_key(|(time, ..)| *time);
        moves.into_iter()
    }

    /// How many nodes ever join. Node N is on host N % hosts.
    pub(super) fn joins(&self) -> usize {
        self.moves().filter(|(_, _, step)| matches!(step, Step::Join(_))).count()
    }

    /// How many nodes the network grows to.
    pub(super) fn nodes(&self) -> usize {
        self.most(Kind::Grow)
    }

    /// How many pages fill the nodes, with so many `copies` of each.
    pub(super) fn pages(&self, copies: usize) -> usize {
        self.most(Kind::Fill) * self.nodes() / copies
    }

    fn most(&self, kind: Kind) -> usize {
        let phases = self.phases.iter().filter(|phase| phase.kind == kind);
        phases.map(|phase| phase.number).max().unwrap_or(0)
    }
}
