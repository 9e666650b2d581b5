//! Counts what was done, and refuses a run that did too little to show anything.

use super::facts::Facts;
use super::{Check, Verdict};
use crate::record::{Acknowledgment, Answer, Event};

/// A run needs some figure above zero that starts with each of these.
const NEEDED: [&str; 9] = [
    "faults",
    "writes: saved with a proof",
    "writes: saved by the gateway",
    "reads by the library: bytes",
    "reads by the library: error: unavailable",
    "reads by the gateway: bytes",
    "history",
    "entries under faults",
    "copies: chunks checked",
];
const RESHAPING: [&str; 3] = [
    "entries under faults: split",
    "entries under faults: merge",
    "entries under faults: handover",
];
/// And a run with names, these.
const NAMES: [&str; 4] = [
    "names: changes: published",
    "names: races lost",
    "names: reads by get: bytes",
    "names: reads by the gateway: bytes",
];

/// It must come after the other checks, whose figures it needs.
pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let mut needed = NEEDED.to_vec();
    for event in facts.events {
        match event {
            Event::Network { must_reshape: true, .. } => needed.extend(RESHAPING),
            Event::Crashed { who, at, how } => {
                verdict.violate(Check::Conduct, format!("{who} at {}: {how}", facts.clock(*at)));
            }
            _ => figure(event).into_iter().for_each(|figure| verdict.count(figure, 1)),
        }
    }
    needed.extend((!facts.liars.is_empty()).then_some("liars"));
    if facts.events.iter().any(|event| matches!(event, Event::Changed(_))) {
        needed.extend(NAMES);
    }
    for need in needed {
        if !verdict.figures.iter().any(|(figure, number)| figure.starts_with(need) && *number > 0) {
            verdict.violate(Check::Vacuity, format!("there are no {need:?}"));
        }
    }
    let last_census = facts.censuses.values().map(|census| census.span.start).max();
    match facts.end {
        Some(end) if last_census.is_some_and(|census| census >= facts.calm_since(end)) => {
            let first = facts.faults.iter().map(|(fault, _)| fault.span.start).min().unwrap_or(end);
            verdict.count("seconds from the first fault to the end", (end - first) as usize / 1000);
        }
        _ => verdict.violate(Check::Vacuity, "the run did not end with a census".into()),
    }
}

fn figure(event: &Event) -> Option<String> {
    Some(match event {
        Event::Fault(fault) => format!("faults: {:?}", fault.kind),
        Event::Departed(_) => "leavers that took their disks with them".into(),
        Event::Lied(_) => "liars: reports of lies".into(),
        Event::Write(write) => match &write.outcome {
            Ok(Acknowledgment::Proof(_)) => "writes: saved with a proof".into(),
            Ok(Acknowledgment::Link) => "writes: saved by the gateway".into(),
            Ok(Acknowledgment::Bulk) => "writes: saved in bulk".into(),
            Ok(Acknowledgment::Planted) => "writes: planted on the disks".into(),
            Err(error) => format!("writes: error: {error:.60}"),
        },
        Event::Read(read) => {
            let by = if read.by_gateway { "gateway" } else { "library" };
            match &read.answer {
                Answer::Bytes { cut: false, .. } => format!("reads by the {by}: bytes"),
                Answer::Bytes { cut: true, .. } => format!("reads by the {by}: cut short"),
                Answer::TakenDown => format!("reads by the {by}: taken down"),
                Answer::NotFound => format!("reads by the {by}: not found"),
                Answer::Error(error) => format!("reads by the {by}: error: {error:.60}"),
            }
        }
        _ => return None,
    })
}
