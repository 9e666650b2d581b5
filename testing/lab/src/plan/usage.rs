//! What processes use, from Linux's `/proc`. Elsewhere there are no such figures.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use sectionstore_checker::record::{Event, Millis, Span, Usage};

use crate::process::{Process, number_after};
use crate::recorder::Recorder;

/// How often a share looks. A node's own counters are at most this old.
pub const EVERY_MS: Millis = 10_000;

/// One look at a process.
pub struct Look {
    pub who: String,
    pub pid: i32,
    pub levels: Vec<(&'static str, f64)>,
    pub counters: Vec<(&'static str, f64)>,
}

impl Look {
    pub fn at(who: &str, process: Process) -> Self {
        let [pss, threads] = [process.pss_mib(), process.threads()].map(Result::unwrap_or_default);
        Self {
            who: who.into(),
            pid: process.0,
            levels: vec![("pss_mib", pss), ("threads", threads)],
            counters: vec![(
                "cpu_percent",
                process.cpu().unwrap_or_default().as_secs_f64() * 100.0,
            )],
        }
    }

    /// The whole machine, with all that else runs on it.
    pub fn at_machine(who: &str) -> Self {
        let read = |file| fs::read_to_string(format!("/proc/{file}")).unwrap_or_default();
        let ticks = numbers(read("stat").lines().next().unwrap_or_default());
        let idle: f64 = ticks.iter().skip(4).take(2).sum();
        let busy = ticks.iter().take(9).sum::<f64>() - idle;
        let free_mib = number_after(&read("meminfo"), "MemAvailable:").unwrap_or(0.0) / 1024.0;
        let counters = vec![("cpu_percent", busy), ("idle_percent", idle)];
        Self { who: who.into(), pid: 0, levels: vec![("free_mib", free_mib)], counters }
    }
}

fn numbers(text: &str) -> Vec<f64> {
    text.split_whitespace().map(|word| word.parse().unwrap_or(0.0)).collect()
}

/// Turns looks into [`Usage`].
#[derive(Default)]
pub struct Meter {
    time: Millis,
    counters: BTreeMap<i32, Vec<(&'static str, f64)>>,
}

impl Meter {
    /// Records the use since the last time, and gives a line about it. A new process has used
    /// nothing before.
    pub fn record(&mut self, looks: Vec<Look>, recorder: &Recorder) -> String {
        let (span, before) = (Span::since(self.time), std::mem::take(&mut self.counters));
        let seconds = (span.end - span.start).max(1) as f64 / 1000.0;
        let mut line = String::new();
        for who in BTreeSet::from_iter(looks.iter().map(|look| &look.who)) {
            let mut usage = Usage { who: who.clone(), span, processes: 0, sums: BTreeMap::new() };
            for Look { pid, levels, counters, .. } in looks.iter().filter(|look| look.who == *who) {
                let rates = counters.iter().enumerate().map(|(index, (name, count))| {
                    let before = before.get(pid).and_then(|counters| counters.get(index));
                    (*name, (count - before.map_or(0.0, |(_, count)| *count)).max(0.0) / seconds)
                });
                for (name, value) in rates.chain(levels.iter().copied()) {
                    *usage.sums.entry(name.into()).or_default() += value;
                }
                usage.processes += 1;
            }
            if self.time > 0 {
                line += &format!(" {} {who} ({:.0}%)", usage.processes, usage.sums["cpu_percent"]);
                recorder.add(Event::Usage(usage));
            }
        }
        self.time = span.end;
        self.counters = looks.into_iter().map(|look| (look.pid, look.counters)).collect();
        line
    }
}
