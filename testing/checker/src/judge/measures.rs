//! The figures of a fleet's run, for each phase and for every ten seconds. They judge nothing.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use sectionstore_protocol::history::{Change, Entry, Observation};
use serde_json::{Value, json};

use super::chains::{Chains, kind, parents};
use super::facts::Facts;
use super::outages::Outages;
use super::repair;
use crate::content::SCANS;
use crate::record::{Acknowledgment, Answer, Event, Millis, Read, Span, Usage, Written};

const STEP_MS: Millis = 10_000;
/// Changes of authority that are accepted this close together were being decided at once.
const OVERLAP_MS: Millis = 1000;

struct Run<'a> {
    facts: &'a Facts<'a>,
    chains: &'a Chains,
    outages: Outages,
    /// Each list is in the order of its times.
    entries: Vec<(Millis, &'a Entry)>,
    records: Vec<(Millis, &'a Read)>,
    /// Each gateway's first read of each record, which no cache can have answered.
    first_reads: Vec<(Millis, &'a Read)>,
    writes: Vec<(Millis, &'a Written)>,
    usage: Vec<(Millis, &'a Usage)>,
}

/// The figures of the run that made `events`, which are those of one share after the other.
pub fn measure(events: &[Event]) -> Result<Value> {
    let facts = Facts::gather(events, 0)?;
    let chains = Chains::replay(&facts);
    let (mut records, mut writes, mut usage) = (vec![], vec![], vec![]);
    let (mut first_reads, mut seen) = (vec![], HashSet::new());
    // Every share names them.
    let mut phases = BTreeMap::new();
    for event in events {
        match event {
            Event::Phase(name, span) => drop(phases.insert(span.start, (name, *span))),
            Event::Shares(_) => seen.clear(),
            Event::Read(read) if is_of_a_record(read) => {
                records.push((read.span.start, read));
                first_reads.extend(seen.insert(read.seed).then_some((read.span.start, read)));
            }
            Event::Write(Written { outcome: Ok(Acknowledgment::Planted), .. }) => {}
            Event::Write(write) => writes.push((write.span.start, write)),
            Event::Usage(used) => usage.push((used.span.start.midpoint(used.span.end), used)),
            _ => {}
        }
    }
    let phases = Vec::from_iter(phases.into_values());
    let entries = facts.entries.iter().map(|(hash, entry)| (chains.born[hash], *entry)).collect();
    let run = Run {
        outages: Outages::gather(&facts),
        entries: sorted(entries),
        records: sorted(records),
        first_reads: sorted(first_reads),
        writes: sorted(writes),
        usage: sorted(usage),
        facts: &facts,
        chains: &chains,
    };
    let ((_, first), (_, last)) = phases.first().zip(phases.last()).context("no fleet's record")?;
    let row = |name: &str, span: Span| run.row(name, span, first.start);
    let steps = (first.start..last.end).step_by(STEP_MS as usize);
    let repair =
        repair::measure(&facts, &chains, &run.outages, last.end).map(|(start, mut all)| {
            let mut since = row("", Span { start, end: last.end });
            for figure in ["read_ms", "write_ms", "history"] {
                all[figure] = since[figure].take();
            }
            all
        });
    Ok(json!({
        "repair": repair,
        "phases": Vec::from_iter(phases.iter().map(|(name, span)| row(name, *span))),
        "steps": Vec::from_iter(steps.map(|start| row("", Span { start, end: start + STEP_MS }))),
        "without_quorum": run.without_quorum(Span { start: first.start, end: last.end }),
        "healthy_removed": run.healthy_removed(first.start),
        "failed_reads": failed_reads(&facts, first.start),
        "chunks_on_each_node": Vec::from_iter(facts.censuses.values().map(|census| {
            spread(census.disks.values().map(|disk| Some(disk.sound.len() as u64)))
        })),
    }))
}

impl Run<'_> {
    fn row(&self, name: &str, span: Span, start: Millis) -> Value {
        let sections = self.chains.at(span.end);
        let adults = sections.iter().flat_map(|s| s.members.values()).filter(|m| m.is_adult);
        let took = |span: Span| span.end - span.start;
        let times = |reads: &[(Millis, &Read)]| {
            let saved = reads.iter().filter(|(_, read)| is_of_a_saved_record(self.facts, read));
            Vec::from_iter(saved.map(|(_, read)| {
                matches!(read.answer, Answer::Bytes { cut: false, .. }).then(|| took(read.span))
            }))
        };
        let reads = times(within(&self.records, span));
        let unsaved = within(&self.records, span).len() - reads.len();
        let writes = within(&self.writes, span).iter();
        json!({
            "name": name,
            "from_s": (span.start - start) / 1000,
            "seconds": took(span) / 1000,
            "adults": adults.count(),
            "sections": sections.len(),
            "history": self.history(span),
            "read_ms": spread(reads.into_iter()),
            "first_read_ms": spread(times(within(&self.first_reads, span)).into_iter()),
            "reads_of_unsaved": unsaved,
            "write_ms": spread(writes.map(|(_, w)| w.outcome.is_ok().then(|| took(w.span)))),
            "usage": self.usage(span),
        })
    }

    fn history(&self, span: Span) -> Value {
        let (mut counts, mut removals) = (BTreeMap::<String, usize>::new(), Vec::new());
        let mut count = |what: &str| *counts.entry(what.into()).or_default() += 1;
        let reshapes =
            |entry: &Entry| ["handover", "split", "merge"].contains(&kind(&entry.change));
        for &(time, entry) in within(&self.entries, span) {
            let kind = kind(&entry.change);
            count(kind);
            if reshapes(entry) {
                let near = Span { start: time.saturating_sub(OVERLAP_MS), end: time + OVERLAP_MS };
                if within(&self.entries, near).iter().filter(|(_, e)| reshapes(e)).count() > 1 {
                    count(&format!("{kind}_beside_another"));
                }
                let parent = self.chains.sections.get(&parents(entry)[0]);
                if parent.is_some_and(|parent| self.outages.touch(parent, time)) {
                    count(&format!("{kind}_with_a_member_out"));
                }
            }
            let Change::Batch(batch) = &*entry.change else { continue };
            for observation in &batch.observations {
                match observation {
                    Observation::Unreachable(node) => match self.outages.since(node, time) {
                        Some(since) => removals.push(Some(time - since)),
                        None => count("healthy_removed"),
                    },
                    Observation::Refuses(_) => count("demoted"),
                    Observation::Inactive(_) => count("ranked_last"),
                    _ => {}
                }
            }
        }
        json!({ "entries": counts, "removal_ms": spread(removals.into_iter()) })
    }

    /// Who was removed although no fault had touched it, and when, for a look at its log.
    fn healthy_removed(&self, start: Millis) -> Value {
        let mut removed = Vec::new();
        for &(time, entry) in &self.entries {
            let Change::Batch(batch) = &*entry.change else { continue };
            for observation in &batch.observations {
                if let Observation::Unreachable(node) = observation
                    && self.outages.since(node, time).is_none()
                {
                    let at_s = time.saturating_sub(start) / 1000;
                    removed.push(json!({ "node": node.to_string(), "at_s": at_s }));
                }
            }
        }
        removed.into()
    }

    /// The mean for one process of each kind.
    fn usage(&self, span: Span) -> Value {
        let mut totals = BTreeMap::<&str, (usize, BTreeMap<&str, f64>)>::new();
        for (_, usage) in within(&self.usage, span) {
            let (processes, sums) = totals.entry(&usage.who).or_default();
            *processes += usage.processes;
            usage.sums.iter().for_each(|(name, sum)| *sums.entry(name).or_default() += sum);
        }
        let means = totals.into_iter().map(|(who, (processes, sums))| {
            let mean = |(name, sum): (_, f64)| (name, (sum / processes as f64 * 1e3).round() / 1e3);
            (who, BTreeMap::from_iter(sums.into_iter().map(mean)))
        });
        json!(BTreeMap::from_iter(means))
    }

    /// For each section that had no quorum: from when, and for how long in all.
    fn without_quorum(&self, run: Span) -> Value {
        let mut lost = BTreeMap::new();
        for section in self.chains.sections.values() {
            for Span { start, end } in self.outages.without_quorum(self.chains, section, run.end) {
                let (first, total) =
                    lost.entry(format!("/{}", section.prefix)).or_insert((start, 0));
                (*first, *total) = (start.min(*first), *total + end - start);
            }
        }
        let show = |(prefix, (first, total)): (String, (Millis, Millis))| json!({ "section": prefix, "from": self.facts.clock(first), "ms": total });
        lost.into_iter().map(show).collect()
    }
}

/// Every read of something saved that was not answered in full, by a gateway or by the library.
fn failed_reads(facts: &Facts, start: Millis) -> Value {
    let reads = facts.events.iter().filter_map(|event| match event {
        Event::Read(Read { answer: Answer::Bytes { cut: false, .. }, .. }) => None,
        Event::Read(read) => Some(read).filter(|read| is_of_a_saved_record(facts, read)),
        _ => None,
    });
    let show = |read: &Read| {
        json!({
            "chunk": facts.saved[&read.seed].1.to_string(),
            "at_s": read.span.start.saturating_sub(start) / 1000,
            "ms": read.span.end - read.span.start,
            "by_gateway": read.by_gateway,
            "answer": format!("{:?}", read.answer),
        })
    };
    reads.map(show).collect()
}

/// Those are the timed reads: of a file of several chunks, or of a page.
fn is_of_a_record(read: &Read) -> bool {
    !read.rest.is_empty() || read.seed < SCANS.start
}

/// Reads go by the clock, so after a slow fill some are of records that are yet to be saved.
fn is_of_a_saved_record(facts: &Facts, read: &Read) -> bool {
    let was_saved =
        |seed| facts.saved.get(&seed).is_some_and(|(w, _)| w.span.end < read.span.start);
    read.seeds().all(was_saved)
}

fn sorted<T>(mut list: Vec<(Millis, T)>) -> Vec<(Millis, T)> {
    list.sort_by_key(|(time, _)| *time);
    list
}

fn within<T>(list: &[(Millis, T)], span: Span) -> &[(Millis, T)] {
    let place = |edge| list.partition_point(|(time, _)| *time < edge);
    &list[place(span.start)..place(span.end)]
}

/// Percentiles by nearest rank. A miss is None, and counts as more than any value.
fn spread(values: impl Iterator<Item = Option<u64>>) -> Value {
    let mut values = Vec::from_iter(values);
    values.sort_by_key(|value| value.unwrap_or(u64::MAX));
    let at =
        |per_mille: usize| *values.get((values.len() * per_mille).div_ceil(1000).max(1) - 1)?;
    let misses = values.iter().filter(|value| value.is_none()).count();
    json!({
        "count": values.len(), "misses": misses,
        "min": at(0), "p50": at(500), "p99": at(990), "p999": at(999), "max": at(1000),
    })
}
