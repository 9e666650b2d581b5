//! What is asked for, and when.

use std::collections::VecDeque;
use std::f64::consts::TAU;
use std::ops::Range;
use std::time::Duration;

use clap::Parser;
use fastrand::Rng;
use serde::Serialize;

use crate::{Content, Record};

/// What a page viewer asks of a large scan.
const RANGE_BYTES: u64 = 64 * 1024;
/// Thumbnails and texts, ordinary scans, and master copies: each kind's share of the files, and its
/// size as a multiple of the mean.
const SIZES: [(f64, f64); 3] = [(0.2, 0.05), (0.76, 0.8816), (0.04, 8.0)];

/// The requests of a run.
#[derive(Clone, Debug, Parser)]
pub struct Workload {
    /// Requests a second, arriving at random whether or not earlier ones have been answered
    #[arg(long, default_value_t = 50.0)]
    pub rate: f64,
    /// Instead of a rate: this many clients, each asking again as soon as it has its answer
    #[arg(long, conflicts_with = "rate")]
    pub clients: Option<usize>,
    /// Popular records, saved before the run
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub records: u32,
    /// The record of rank k is read in proportion to 1/k^skew
    #[arg(long, default_value_t = 0.9)]
    pub skew: f64,
    /// The mean size of a record
    #[arg(long, default_value_t = 2048)]
    pub kib: u64,
    /// Give every record exactly that size, instead of a mix
    #[arg(long)]
    pub same_size: bool,
    /// The share of requests that write a new record
    #[arg(long, default_value_t = 0.05)]
    pub writes: f64,
    /// The share that read a record for the first time, which no cache can answer
    #[arg(long, default_value_t = 0.2)]
    pub first_reads: f64,
    /// The share that read 64 KiB of a popular record; the rest read a whole one
    #[arg(long, default_value_t = 0.1)]
    pub ranges: f64,
    /// Records saved beforehand for first reads [default: as many as the rate needs]
    #[arg(long)]
    pub unread: Option<usize>,
    /// Make a first read of each kept record, in their order, and then stop
    #[arg(long, conflicts_with_all = ["writes", "first_reads", "ranges"])]
    pub once: bool,
    /// After a first read by path, pause so many seconds and turn to the next kept record, for as long as
    /// that is in the same folder
    #[arg(long, value_name = "SECONDS")]
    pub pause: Option<f64>,
    /// Draw each pause from a lognormal distribution with that median
    #[arg(long, requires = "pause")]
    pub uneven_pauses: bool,
    /// Decides arrivals, sizes, choices and faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Decides the data too, so that two networks can be given the same [default: new data]
    #[arg(long)]
    pub data_seed: Option<u64>,
}

impl Workload {
    /// The defaults, changed by options as on the command line.
    pub fn with(options: &str) -> Self {
        Self::parse_from(["load"].into_iter().chain(options.split_whitespace()))
    }

    /// How many unread records a run of this length uses up, beyond those that it writes itself.
    pub(super) fn unread_for(&self, length: Duration) -> usize {
        let requests = self.rate * length.as_secs_f64();
        let mean = requests * (self.first_reads - self.writes).max(0.0);
        let deviation = (requests * self.first_reads).sqrt();
        self.unread.unwrap_or((mean + 3.0 * deviation) as usize)
    }
}

/// The kinds of request that are reported apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[allow(missing_docs)]
pub enum Kind {
    Popular,
    First,
    Turn,
    Range,
    Write,
}

/// One request.
pub(super) enum Operation {
    Read(Kind, Record, Option<Range<u64>>),
    /// A first read, and the pages that follow it, each with the pause before it.
    Run(Record, Vec<(Duration, Record)>),
    Write(Content),
}

impl Operation {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Read(kind, ..) => *kind,
            Self::Run(..) => Kind::First,
            Self::Write(_) => Kind::Write,
        }
    }
}

/// Draws a workload's requests.
pub(super) struct Mix {
    workload: Workload,
    rng: Rng,
    /// Seeds the data. By default it differs in every run, or a second run would find its writes
    /// stored and its first reads cached.
    fresh: Rng,
    /// The sum of the popular records' weights, up to each rank.
    weights: Vec<f64>,
    pub popular: Vec<Record>,
    pub unread: VecDeque<Record>,
}

impl Mix {
    pub fn new(workload: Workload) -> Self {
        let weights = (1..=workload.records).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-workload.skew);
            Some(*sum)
        });
        let (weights, rng) = (weights.collect(), Rng::with_seed(workload.seed));
        let (popular, unread) = Default::default();
        let fresh = workload.data_seed.map_or_else(Rng::new, Rng::with_seed);
        Self { workload, rng, fresh, weights, popular, unread }
    }

    /// A new file.
    pub fn content(&mut self) -> Content {
        let mut draw = self.rng.f64();
        let kind = SIZES.iter().find(|(share, _)| {
            draw -= share;
            draw < 0.0
        });
        let mixed = kind.map_or(1.0, |(_, size)| *size) * (0.5 + self.rng.f64());
        let size = if self.workload.same_size { 1.0 } else { mixed };
        let len = (size * (self.workload.kib * 1024) as f64) as u64;
        Content { seed: self.fresh.u64(..), len: len.max(1) }
    }

    /// The time until the next arrival of a Poisson process.
    pub fn gap(&mut self) -> Duration {
        Duration::from_secs_f64(-(1.0 - self.rng.f64()).ln() / self.workload.rate)
    }

    /// The next request. With no unread record left, a first read becomes a popular one, or is not
    /// made if each record is read only once.
    pub fn next(&mut self) -> Option<Operation> {
        let Workload { writes, first_reads, ranges, once, .. } = self.workload;
        if once {
            return self.first_read();
        }
        // Always the same draws, so that how the store behaves does not shift later requests.
        let (kind, rank, offset) = (self.rng.f64(), self.rng.f64(), self.rng.f64());
        if kind < writes {
            return Some(Operation::Write(self.content()));
        }
        if kind < writes + first_reads && !self.unread.is_empty() {
            return self.first_read();
        }
        let weight = rank * self.weights[self.weights.len() - 1];
        let record = self.popular[self.weights.partition_point(|sum| *sum < weight)].clone();
        if kind < 1.0 - ranges {
            return Some(Operation::Read(Kind::Popular, record, None));
        }
        let len = record.content.len.min(RANGE_BYTES);
        let start = (offset * (record.content.len - len) as f64) as u64;
        Some(Operation::Read(Kind::Range, record, Some(start..start + len)))
    }

    fn first_read(&mut self) -> Option<Operation> {
        let (first, mut turns) = (self.unread.pop_front()?, Vec::new());
        let folder = |record: &Record| Some(record.link.rsplit_once('/')?.0.to_owned());
        let follows = |next: &mut Record| folder(next).is_some() && folder(next) == folder(&first);
        while let Some(median) = self.workload.pause
            && let Some(next) = self.unread.pop_front_if(follows)
        {
            let factor = if self.workload.uneven_pauses { self.normal().exp() } else { 1.0 };
            turns.push((Duration::from_secs_f64(median * factor), next));
        }
        Some(Operation::Run(first, turns))
    }

    /// A standard normal draw, by Box and Muller's method.
    fn normal(&mut self) -> f64 {
        (-2.0 * (1.0 - self.rng.f64()).ln()).sqrt() * (TAU * self.rng.f64()).cos()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_repeats_the_sizes_but_not_the_data() {
        let draw = || {
            let mut mix = Mix::new(Workload::with("--kib 100"));
            Vec::from_iter((0..50_000).map(|_| mix.content()))
        };
        let (first, second) = (draw(), draw());
        assert!(first.iter().zip(&second).all(|(a, b)| a.len == b.len && a.seed != b.seed));
        let mean_kib = first.iter().map(|content| content.len).sum::<u64>() / 50_000 / 1024;
        assert!((97..=103).contains(&mean_kib), "{mean_kib}");
    }
}
