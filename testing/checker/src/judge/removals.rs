//! No healthy node is removed, be it for load or on the word of some elders.
//!
//! A member is healthy if it is honest, nothing has stopped or slowed its process, and it could talk
//! with so many honest elders that the rest are no quorum. A record does not say when an entry was
//! proposed, so that must hold for the entry's whole slot, and for a while before.

use sectionstore_protocol::Address;
use sectionstore_protocol::history::{Change, Observation};

use super::chains::{Chains, parents};
use super::facts::Facts;
use super::section::Section;
use super::{Check, Verdict};
use crate::record::{Census, Event, Fault, Kind, Millis, Span};

/// A node that is back may still be removed on probes from before. The simulator allows as long.
const GRACE_MS: Millis = 30_000;

pub fn check(facts: &Facts, chains: &Chains, verdict: &mut Verdict) {
    for (hash, entry) in &facts.entries {
        let Change::Batch(batch) = &*entry.change else { continue };
        let Some(section) = chains.sections.get(&parents(entry)[0]) else { continue };
        // Nodes are stopped at the end of a run, and no fault says so.
        let born = chains.born[hash];
        if facts.end.is_some_and(|end| end < born) {
            continue;
        }
        let start = chains.life(section).start.saturating_sub(GRACE_MS + facts.skew);
        let span = Span { start, end: born.saturating_add(facts.skew) };
        for observation in &batch.observations {
            let Observation::Unreachable(node) = observation else { continue };
            verdict.count("members: removals checked", 1);
            if is_running(facts, section, node, span) && is_reached(facts, section, node, span) {
                let (prefix, when) = (section.prefix, facts.clock(born));
                let what = format!("/{prefix} has removed the healthy {node} at {when}");
                verdict.violate(Check::Conduct, what);
            }
        }
    }
}

/// Whether the member's own honest process ran unhindered for all of `span`.
fn is_running(facts: &Facts, section: &Section, node: &Address, span: Span) -> bool {
    let Some(member) = section.members.get(node) else { return false };
    let its_own = facts.faults.iter().filter(|(fault, _)| fault.nodes.contains(node));
    let mut its_own = its_own.filter(|(fault, _)| fault.span.start <= span.end);
    let is_hit = its_own.any(|(fault, undone)| match fault.kind {
        Kind::Join | Kind::Corruption | Kind::Clock | Kind::FullDisk => false,
        kind if is_of_the_wire(kind) => false,
        Kind::Liar | Kind::Replace => true,
        // The key that it had is gone for good, and a census shows the one that it has now.
        Kind::EmptyDisk => {
            let has_key = |c: &Census| c.disks.get(node).is_some_and(|disk| disk.key == member.key);
            let mut later = facts.censuses.values().filter(|c| undone.end <= c.span.start);
            span.start <= undone.end || !later.any(has_key)
        }
        _ => span.start <= undone.end,
    });
    // Most removals are of such nodes, and the next search is of all events.
    if is_hit {
        return false;
    }
    let has_stopped = facts.events.iter().any(|event| match event {
        Event::Departed(gone) => {
            let asked = |fault: &Fault| fault.kind == Kind::Leave && fault.span.start <= span.end;
            gone == node && facts.faults.iter().any(|(f, _)| asked(f) && f.nodes.contains(node))
        }
        Event::Restarted(nodes, down) => {
            nodes.contains(node) && down.start <= span.end && span.start <= down.end
        }
        _ => false,
    });
    !has_stopped && !facts.lost.iter().any(|lost| lost.nodes.contains(node))
}

/// Whether the elders that lie, or that were cut off from `node` at some time in `span`, are no quorum.
fn is_reached(facts: &Facts, section: &Section, node: &Address, span: Span) -> bool {
    let cuts = facts.faults.iter().filter(|(fault, undone)| {
        is_of_the_wire(fault.kind) && fault.span.start <= span.end && span.start <= undone.end
    });
    let has_hit_a_relay = |fault: &Fault| {
        facts.events.iter().any(|event| matches!(event, Event::HitRelay(id) if *id == fault.id))
    };
    let cuts = Vec::from_iter(cuts.map(|(fault, _)| (*fault, has_hit_a_relay(fault))));
    let may_accuse = |elder: &Address| {
        let is_between = |(cut, has_hit_a_relay): &(&Fault, bool)| {
            let [one, other] = [node, elder].map(|end| cut.nodes.contains(end));
            let has_sides = matches!(cut.kind, Kind::Partition | Kind::OneWay);
            *has_hit_a_relay || if has_sides { one != other } else { one || other }
        };
        facts.liars.contains(elder) || cuts.iter().any(is_between)
    };
    section.seats.iter().filter(|(elder, _)| may_accuse(elder)).count() < section.quorum()
}

fn is_of_the_wire(kind: Kind) -> bool {
    matches!(kind, Kind::Partition | Kind::OneWay | Kind::Loss | Kind::Delay | Kind::Outside)
}
