//! What a row's reads took and cost, and the line of the table that says so.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::cores;
use super::stage::Stage;
use crate::Load;
use crate::gateway::{GatewayProcess, RUNTIME};
use crate::homes::Carried;
use crate::load::{Trace, percentile};
use crate::process::number_after;

pub const HEADER: &str =
    " reads miss  p50   p99 p99.9   max   gw nodes fetch wire hedge  n2n busy late";
/// With a greater share of late packets, the emulator's own delays are in the p99.
const MOST_LATE: f64 = 0.01;
/// With fewer reads, a p99.9 rests on fewer than ten.
const READS_FOR_P999: usize = 10_000;

/// The sums of one line.
#[derive(Default, Serialize)]
pub struct Tally {
    #[serde(skip)]
    pub traces: Vec<Trace>,
    /// Further lines of the same row, each with its name.
    #[serde(skip)]
    pub parts: Vec<(&'static str, Tally)>,
    seconds: f64,
    gateway_seconds: f64,
    /// Beyond what the nodes take when nobody reads.
    pub node_seconds: f64,
    served_bytes: f64,
    fetched_bytes: f64,
    hedges: f64,
    /// Of the cores that the lab may use: the ticks in which they were busy, and all ticks.
    ticks: [f64; 2],
    pub carried: Carried,
    pub notes: BTreeMap<&'static str, f64>,
    pub error: Option<String>,
}

impl Tally {
    /// Adds the reads of `load`, which runs for as long as `meanwhile` does.
    pub fn watch<T: Send>(
        &mut self,
        stage: &Stage,
        gateway: &GatewayProcess,
        load: impl FnOnce() -> Load + Send,
        meanwhile: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        let before = counters(gateway)?;
        let (outcome, traces) = self.count(stage, || {
            let load = load();
            Ok((meanwhile(), finish(load)?))
        })?;
        self.traces.extend(traces);
        let Self { gateway_seconds, served_bytes, fetched_bytes, hedges, .. } = self;
        let sums = [gateway_seconds, served_bytes, fetched_bytes, hedges];
        for ((sum, after), before) in sums.into_iter().zip(counters(gateway)?).zip(before) {
            *sum += after - before;
        }
        outcome
    }

    /// Adds what the nodes, the links and the cores do during `work`.
    pub fn count<T: Send>(
        &mut self,
        stage: &Stage,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        let (before, nodes, began) = (cores::ticks()?, stage.node_seconds()?, Instant::now());
        let (outcome, carried) = stage.during(work)?;
        self.carried.add(carried);
        let seconds = began.elapsed().as_secs_f64();
        self.seconds += seconds;
        let (used, count) = stage.node_seconds_since(&nodes)?;
        self.node_seconds += used - stage.idle_cores * count as f64 * seconds;
        let after = cores::ticks()?;
        self.ticks = [0, 1].map(|at| self.ticks[at] + after[at] - before[at]);
        Ok(outcome)
    }

    /// Adds what `other` has cost, and none of its reads.
    pub fn add_costs(&mut self, other: Self) {
        self.seconds += other.seconds;
        self.gateway_seconds += other.gateway_seconds;
        self.node_seconds += other.node_seconds;
        self.served_bytes += other.served_bytes;
        self.fetched_bytes += other.fetched_bytes;
        self.hedges += other.hedges;
        self.ticks = [0, 1].map(|at| self.ticks[at] + other.ticks[at]);
        self.carried.add(other.carried);
    }

    /// For a line whose misses hide the rest: notes how many reads were served in `length`, and how long
    /// those and the misses took.
    pub fn note_refusals(&mut self, length: Duration) {
        let [served, missed] = [true, false].map(|is_served| self.times(is_served));
        self.notes.insert("served_per_s", served.len() as f64 / length.as_secs_f64());
        for (name, times) in [("served_p99", served), ("missed_p99", missed)] {
            self.notes.extend(percentile(&times, times.len(), 990).map(|ms| (name, ms)));
        }
    }

    /// Milliseconds, in order.
    fn times(&self, is_served: bool) -> Vec<f64> {
        let traces = self.traces.iter().filter(|trace| trace.failure.is_none() == is_served);
        let mut times = Vec::from_iter(traces.map(|trace| trace.ms));
        times.sort_unstable_by(f64::total_cmp);
        times
    }

    /// None if it is a miss.
    pub fn p99(&self) -> Option<f64> {
        percentile(&self.times(true), self.reads(), 990)
    }

    pub fn reads(&self) -> usize {
        self.traces.len()
    }

    pub fn served(&self) -> usize {
        self.traces.iter().filter(|trace| trace.failure.is_none()).count()
    }

    /// Notes a figure that only some rows have. Of several, the greatest is kept.
    pub fn worst(&mut self, name: &'static str, value: f64) {
        self.notes.entry(name).and_modify(|most| *most = most.max(value)).or_insert(value);
    }

    /// The further line with this `name`.
    pub fn part(&mut self, name: &'static str) -> &mut Self {
        let index = self.parts.iter().position(|part| part.0 == name).unwrap_or_else(|| {
            self.parts.push((name, Self::default()));
            self.parts.len() - 1
        });
        &mut self.parts[index].1
    }

    fn late(&self) -> f64 {
        self.carried.packets_delivered_late as f64 / self.carried.packets as f64
    }

    /// Whether the figures can be trusted.
    pub fn is_sound(&self) -> bool {
        self.error.is_none() && !self.is_void()
    }

    fn is_void(&self) -> bool {
        self.late() > MOST_LATE
    }

    /// The columns of [`HEADER`], and the notes.
    pub fn line(&self) -> String {
        let (reads, times) = (self.reads(), self.times(true));
        let [p50, p99, p999, max] =
            [500, 990, 999, 1000].map(|rank| match percentile(&times, reads, rank) {
                _ if reads == 0 || rank == 999 && reads < READS_FOR_P999 => "-".into(),
                Some(ms) => shown(ms, usize::from(ms < 10.0)),
                None => "miss".into(),
            });
        let gib = self.served_bytes / f64::from(1 << 30);
        let [gateway, nodes] = [self.gateway_seconds, self.node_seconds].map(|s| shown(s / gib, 1));
        let [fetched, wire] = [self.fetched_bytes, self.carried.bytes_to_clients as f64]
            .map(|bytes| shown(bytes / self.served_bytes, 2));
        let between = shown(self.carried.bytes_between_nodes as f64 / 1e6 / self.seconds, 1);
        let (misses, hedges) = (
            reads - times.len(),
            if self.seconds > 0.0 { shown(self.hedges, 0) } else { "-".into() },
        );
        format!(
            "{reads:6} {misses:4} {p50:>4} {p99:>5} {p999:>5} {max:>5} {gateway:>4} {nodes:>5} {fetched:>5} \
             {wire:>4} {hedges:>5} {between:>4}{}",
            self.ending()
        )
    }

    /// The columns `busy` and `late`, and the notes.
    pub fn ending(&self) -> String {
        let (busy, late) =
            (shown(100.0 * self.ticks[0] / self.ticks[1], 0), shown(100.0 * self.late(), 2));
        let mut line = format!(" {busy:>4} {late:>4}");
        line.extend(self.notes.iter().map(|(name, value)| {
            let scale = if *value < 10.0 { 100.0 } else { 10.0 };
            format!(" {name}={}", (value * scale).round() / scale)
        }));
        line.extend(self.is_void().then_some(" VOID"));
        line.extend(
            self.error.iter().map(|error| format!(" FAILED: {:.120}", error.replace('\n', " "))),
        );
        line
    }
}

/// Ends `load`, and gives its requests. It is an error if a wrong answer was among them.
pub fn finish(mut load: Load) -> Result<Vec<Trace>> {
    load.phase("all");
    let (report, _) = load.finish()?;
    ensure!(report.violations.is_empty(), "a promise is broken: {:?}", report.violations);
    Ok(report.traces)
}

/// What [`Tally::watch`] sums of a gateway, in its order.
fn counters(gateway: &GatewayProcess) -> Result<[f64; 4]> {
    let metrics = RUNTIME.block_on(gateway.metrics())?;
    let [served, fetched, hedges] = ["served_bytes", "fetched_bytes", "hedges"].map(|name| {
        number_after(&metrics, &format!("sectionstore_{name}_total "))
            .with_context(|| format!("no metric of {name}"))
    });
    Ok([gateway.process.process().cpu()?.as_secs_f64(), served?, fetched?, hedges?])
}

fn shown(value: f64, decimals: usize) -> String {
    if value.is_finite() { format!("{value:.decimals$}") } else { "-".into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Read N takes N ms, and the first `misses` fail.
    fn tally(reads: usize, misses: usize) -> Tally {
        let trace = |n: usize| Trace {
            due: 0.0,
            second: 0.0,
            ms: n as f64,
            link: None,
            failure: (n <= misses).then(String::new),
        };
        Tally { traces: (1..=reads).map(trace).collect(), ..Tally::default() }
    }

    fn times(tally: &Tally) -> String {
        Vec::from_iter(tally.line().split_whitespace().take(6)).join(" ")
    }

    #[test]
    fn a_p999_needs_10_000_reads_and_a_quick_error_counts_as_slowest() {
        assert_eq!(times(&tally(9_999, 0)), "9999 0 5000 9900 - 9999");
        assert_eq!(times(&tally(10_000, 0)), "10000 0 5000 9900 9990 10000");
        assert_eq!(times(&tally(10_000, 11)), "10000 11 5011 9911 miss miss");
    }

    #[test]
    fn served_reads_and_misses_are_timed_apart() {
        let mut tally = tally(300, 100);
        tally.note_refusals(Duration::from_secs(10));
        let expected = [("missed_p99", 99.0), ("served_p99", 298.0), ("served_per_s", 20.0)];
        assert_eq!((tally.p99(), tally.notes), (None, expected.into()));
    }

    #[test]
    fn over_one_late_packet_in_a_hundred_voids_a_line() {
        for (late, is_void) in [(10, false), (11, true)] {
            let carried =
                Carried { packets: 1000, packets_delivered_late: late, ..Carried::default() };
            let tally = Tally { carried, ..tally(1, 0) };
            assert_eq!((tally.line().contains("VOID"), tally.is_sound()), (is_void, !is_void));
        }
    }
}
