//! Percentiles for each phase. A failed request counts as slower than any that succeeded.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant, UNIX_EPOCH};

use serde::Serialize;

use super::Kind;
use crate::Failure;

/// How many different failures the table quotes. The JSON has them all.
const QUOTED: usize = 8;

/// One request and its end.
pub(super) struct Sample {
    pub kind: Kind,
    /// What was read. A write has none.
    pub link: Option<String>,
    /// When it should have been sent.
    pub due: Instant,
    /// How much later it was sent.
    pub lag: Duration,
    /// From `due` to the last byte.
    pub took: Duration,
    /// The bytes moved.
    pub result: Result<u64, Failure>,
}

/// One request, with what is needed to find it in a gateway's log.
#[derive(Clone, Debug, Serialize)]
pub struct Trace {
    /// When it was due, as a Unix time in seconds.
    pub due: f64,
    /// The same from the start of the load.
    pub second: f64,
    /// From then to the last byte, or to the failure.
    pub ms: f64,
    /// What was read.
    pub link: Option<String>,
    /// Why it failed.
    pub failure: Option<String>,
}

/// The requests of one kind that were due in one phase.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Row {
    pub phase: String,
    /// One kind of request, or `reads` for all but the writes.
    pub kind: String,
    pub requests: usize,
    pub failures: usize,
    pub megabytes_per_second: f64,
    /// None where the percentile falls on a failure.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
}

/// What a run measured.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// In the order of the phases.
    pub rows: Vec<Row>,
    /// How often each honest failure happened.
    pub misses: BTreeMap<String, usize>,
    /// How often each broken promise did.
    pub violations: BTreeMap<String, usize>,
    /// How late the generator itself sent requests, at the 99th percentile. It is part of the times.
    pub lag_p99_ms: Option<f64>,
    /// Every request, in the order in which they ended.
    #[serde(skip)]
    pub traces: Vec<Trace>,
}

impl Report {
    /// Each of `phases` lasts from its time until the next one's, or `end`.
    pub(super) fn new(samples: &[Sample], phases: &[(String, Instant)], end: Instant) -> Self {
        let mut report = Self::default();
        let ends = phases.iter().skip(1).map(|(_, start)| *start).chain([end]);
        for ((phase, start), end) in phases.iter().zip(ends) {
            let mut groups = BTreeMap::<Option<Kind>, Vec<&Sample>>::new();
            for sample in samples.iter().filter(|sample| (*start..end).contains(&sample.due)) {
                groups.entry(Some(sample.kind)).or_default().push(sample);
                if sample.kind != Kind::Write {
                    groups.entry(None).or_default().push(sample);
                }
            }
            let rows = groups.iter().map(|(kind, group)| row(phase, *kind, group, end - *start));
            report.rows.extend(rows);
        }
        for failure in samples.iter().filter_map(|sample| sample.result.as_ref().err()) {
            match failure {
                Failure::Miss(why) => *report.misses.entry(why.clone()).or_default() += 1,
                Failure::Violation(why) => *report.violations.entry(why.clone()).or_default() += 1,
            }
        }
        let (now, unix) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
        let trace = |sample: &Sample| Trace {
            due: unix.saturating_sub(now - sample.due).as_secs_f64(),
            second: phases.first().map_or(0.0, |(_, start)| (sample.due - *start).as_secs_f64()),
            ms: millis(sample.took),
            link: sample.link.clone(),
            failure: sample.result.as_ref().err().map(Failure::to_string),
        };
        report.traces = samples.iter().map(trace).collect();
        let mut lags = Vec::from_iter(samples.iter().map(|sample| sample.lag));
        lags.sort_unstable();
        report.lag_p99_ms = percentile(&lags, lags.len(), 990).map(millis);
        report
    }

    /// A line for each request: when it was due in seconds, a comma, and its time in ms or `miss`.
    pub fn samples(&self) -> String {
        let took = |trace: &Trace| time(trace.failure.is_none().then_some(trace.ms));
        self.traces.iter().map(|trace| format!("{:.1},{}\n", trace.second, took(trace))).collect()
    }
}

fn row(phase: &str, kind: Option<Kind>, samples: &[&Sample], length: Duration) -> Row {
    let mut times = Vec::from_iter(samples.iter().filter(|s| s.result.is_ok()).map(|s| s.took));
    times.sort_unstable();
    let at = |per_mille| percentile(&times, samples.len(), per_mille).map(millis);
    let bytes: u64 = samples.iter().filter_map(|sample| sample.result.as_ref().ok()).sum();
    Row {
        phase: phase.into(),
        kind: kind.map_or("reads".into(), |kind| format!("{kind:?}").to_lowercase()),
        requests: samples.len(),
        failures: samples.len() - times.len(),
        megabytes_per_second: bytes as f64 / 1e6 / length.as_secs_f64(),
        p50_ms: at(500),
        p99_ms: at(990),
        p999_ms: at(999),
    }
}

/// The nearest rank among `total` values, of which those not in `sorted` never came.
pub fn percentile<T: Copy>(sorted: &[T], total: usize, per_mille: usize) -> Option<T> {
    sorted.get((total * per_mille).div_ceil(1000).checked_sub(1)?).copied()
}

fn millis(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

fn time(ms: Option<f64>) -> String {
    ms.map_or("miss".into(), |ms| format!("{ms:.1}"))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "phase        kind     requests failed     MB/s   p50 ms   p99 ms p99.9 ms")?;
        for row in &self.rows {
            let Row { phase, kind, requests, failures, megabytes_per_second: speed, .. } = row;
            let [p50, p99, p999] = [row.p50_ms, row.p99_ms, row.p999_ms].map(time);
            write!(f, "{phase:<12} {kind:<8} {requests:>8} {failures:>6} {speed:>8.1}")?;
            writeln!(f, " {p50:>8} {p99:>8} {p999:>8}")?;
        }
        for (label, counts) in [("miss", &self.misses), ("VIOLATION", &self.violations)] {
            for (why, count) in counts.iter().take(QUOTED) {
                writeln!(f, "{label} ({count}): {why}")?;
            }
        }
        write!(f, "the generator's own lag: p99 {} ms", time(self.lag_p99_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_are_the_slowest_requests() {
        let times = Vec::from_iter((1..=990).map(Duration::from_millis));
        assert_eq!(percentile(&times, 1000, 500), Some(Duration::from_millis(500)));
        assert_eq!(percentile(&times, 1000, 990), Some(Duration::from_millis(990)));
        assert_eq!(percentile(&times, 1001, 990), None);
        assert_eq!(percentile(&times[..0], 0, 500), None);
    }
}
