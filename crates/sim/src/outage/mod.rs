//! The time back to five copies when many of 25,000 nodes with 60 TB drop at once.
//!
//! Hours of so many whole nodes are too slow, so this runs only their custody. Sections share no
//! chunks, so each one that the outage hits is run alone: first under ordinary churn, so that
//! some spares are still being refilled, and then from the outage until its holders have every
//! chunk. The answer is the time of the slowest. Chunks are fewer and larger, and nobody reads.

mod bench;

use std::collections::BTreeMap;
use std::time::Duration;

use bench::Bench;
use fastrand::Rng;
use rayon::prelude::*;
use sectionstore_protocol::Params;

use crate::{Tally, secs};

/// Of the nodes, this part leaves for good each hour, and as many join.
const CHURN: f64 = 0.04;
/// The last is a zone of 5%.
const DROPS: [usize; 5] = [1, 30, 250, 500, 1250];

/// The size of a run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Outage {
    /// Nodes, in sections of the default size.
    #[arg(long, default_value_t = 25_000)]
    pub nodes: usize,
    /// The archive, in GB for each node before copies are made.
    #[arg(long, default_value_t = 2.4)]
    pub gigabytes: f64,
    /// Spares for each chunk.
    #[arg(long, default_value_t = Params::default().spares)]
    pub spares: u8,
    /// Leave out the outages of fewer nodes than this.
    #[arg(long, default_value_t = 1)]
    pub at_least: usize,
    /// Leave out the outages of more nodes than this. The large ones take most of the time.
    #[arg(long, default_value_t = 500)]
    pub at_most: usize,
    /// Hours of churn before the outage.
    #[arg(long, default_value_t = 2)]
    pub hours: u64,
    /// What one chunk weighs on a link, in MiB.
    #[arg(long, default_value_t = 64)]
    pub chunk_mib: u64,
}

/// How one section came through.
struct Recovery {
    /// Until five copies.
    time: Duration,
    links_allow: Duration,
    lost: usize,
}

impl Outage {
    /// Tries each size of outage once.
    pub fn run(&self, seed: u32) -> Tally {
        let mut dice = Rng::with_seed(seed.into());
        let sections = self.sections(&mut dice, self.nodes, 0);
        let homes: Vec<_> = (0..sections.len()).flat_map(|at| vec![at; sections[at].0]).collect();
        let mut tally = Tally::default();
        for drop in DROPS.into_iter().filter(|drop| (self.at_least..=self.at_most).contains(drop)) {
            let mut hits = BTreeMap::<usize, usize>::new();
            for home in dice.choose_multiple(homes.iter(), drop) {
                *hits.entry(*home).or_default() += 1;
            }
            let hits: Vec<_> =
                hits.iter().map(|(at, n)| (dice.fork(), sections[*at], *n)).collect();
            let hit = |(dice, section, deaths)| self.hit(dice, section, deaths);
            let mut results: Vec<_> = hits.into_par_iter().map(hit).collect();
            results.sort_unstable_by_key(|result| result.time);
            let mut add =
                |what, count| tally.add(format!("{drop:>3} drop, seed {seed}: {what}"), count);
            add("seconds", results.last().map_or(0, |result| result.time.as_secs()));
            add("seconds in the median section", results[results.len() / 2].time.as_secs());
            let floors = results.iter().map(|result| result.links_allow.as_secs());
            add("seconds that the links allow", floors.max().unwrap_or(0));
            add("sections hit", results.len() as u64);
            add(
                "sections over 180 s",
                results.iter().filter(|r| r.time > secs(180)).count() as u64,
            );
            add("chunks lost", results.iter().map(|result| result.lost as u64).sum());
        }
        tally
    }

    /// The size and depth of each section that so many random addresses split into.
    fn sections(&self, dice: &mut Rng, nodes: usize, depth: i32) -> Vec<(usize, i32)> {
        let zeros = (0..nodes).filter(|_| dice.bool()).count();
        if zeros.min(nodes - zeros) < Params::default().split_at.into() {
            return vec![(nodes, depth)];
        }
        [zeros, nodes - zeros].map(|half| self.sections(dice, half, depth + 1)).concat()
    }

    fn hit(&self, mut dice: Rng, (nodes, depth): (usize, i32), deaths: usize) -> Recovery {
        let bytes = self.gigabytes * 1e9 * self.nodes as f64 / 2f64.powi(depth);
        let chunks = (bytes / (self.chunk_mib << 20) as f64) as usize;
        let mut bench = Bench::new(dice.fork(), self.spares, nodes, chunks, self.chunk_mib << 20);
        let mean_gap = secs(3600).div_f64(2.0 * CHURN * nodes as f64);
        let mut left = secs(3600 * self.hours);
        loop {
            let gap = mean_gap.mul_f64(-(1.0 - dice.f64()).ln());
            bench.run_for(gap.min(left));
            let Some(rest) = left.checked_sub(gap) else { break };
            left = rest;
            if dice.bool() { bench.join() } else { bench.kill(1) }
        }
        bench.kill(deaths);
        Recovery {
            links_allow: bench.links_allow(),
            time: bench.await_five_copies(),
            lost: bench.lost(),
        }
    }
}

/// As options on the command line.
impl std::fmt::Display for Outage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { nodes, gigabytes, spares, at_least, at_most, hours, chunk_mib } = self;
        write!(f, "--nodes {nodes} --gigabytes {gigabytes} --spares {spares} ")?;
        write!(f, "--at-least {at_least} --at-most {at_most} ")?;
        write!(f, "--hours {hours} --chunk-mib {chunk_mib}")
    }
}
