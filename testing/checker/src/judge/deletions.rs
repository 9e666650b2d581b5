//! The rule for deleting: a copy goes only to make room, or because its chunk is in another section,
//! and only after five adults ahead of its node in the chunk's order have proved theirs.
//!
//! Proofs cannot be seen from outside, and a careless deletion seldom loses a chunk. But some liars
//! never prove a chunk. So a copy must stay for as long as fewer than five others are ahead of its
//! node, without those. A node is known to have had a copy from its receipt, or from a census.

use std::collections::HashMap;

use sectionstore_protocol::Address;

use super::chains::Chains;
use super::facts::Facts;
use super::section::Section;
use super::{Check, HOLDERS, Verdict};
use crate::content;
use crate::record::{Acknowledgment, Census, Event, Kind, Millis, Span, Written};

/// A generous allowance for what a chunk's file takes beyond its bytes.
const FILE_OVERHEAD_BYTES: u64 = 16 << 10;

pub fn check(facts: &Facts, chains: &Chains, census: &Census, verdict: &mut Verdict) {
    let earlier = facts.censuses.range(..census.round).next_back().map(|(_, earlier)| earlier);
    let mut had: HashMap<_, Vec<_>> = HashMap::new();
    for (node, disk) in earlier.iter().flat_map(|earlier| &earlier.disks) {
        disk.sound.iter().for_each(|chunk| had.entry(*chunk).or_default().push(*node));
    }
    let (saved, written) = (facts.saved.values(), most_written(facts));
    for &(write, chunk) in saved.filter(|(w, _)| w.span.end + facts.skew < census.span.start) {
        let (keepers, since) = keepers(write, earlier, had.remove(&chunk).unwrap_or_default());
        let start = since.saturating_sub(facts.skew);
        let kept = Span { start, end: census.span.end + facts.skew };
        for node in keepers {
            let Some(disk) = census.disks.get(&node) else { continue };
            let is_gone = !disk.sound.contains(&chunk) && !disk.damaged.contains(&chunk);
            if !is_gone || facts.liars.contains(&node) || was_taken(facts, &node, &chunk, kept) {
                continue;
            }
            verdict.count("copies: deletions checked", 1);
            let sections = Vec::from_iter(chains.covering(&chunk).filter(|section| {
                let life = chains.life(section);
                life.start <= kept.end && kept.start <= life.end
            }));
            let has_provers = |section: &&Section| {
                // All are ahead of a node that is no adult there.
                let ahead = section.order(&chunk).into_iter().take_while(|adult| *adult != node);
                ahead.filter(|adult| !facts.withholders.contains(adult)).count() >= HOLDERS
            };
            let has_room = disk.capacity.is_none_or(|capacity| capacity > 2 * written)
                && !facts
                    .faults
                    .iter()
                    .any(|(f, _)| f.kind == Kind::FullDisk && f.nodes.contains(&node));
            let why = if !sections.iter().any(has_provers) {
                "could have no proofs"
            } else if has_room && sections.iter().all(|section| section.prefix.covers(&node)) {
                "had room for it"
            } else {
                continue;
            };
            let when = facts.clock(kept.end);
            verdict
                .violate(Check::Deletion, format!("{node} deleted {chunk} by {when}, but {why}"));
        }
    }
}

/// More than any disk can have: all that was ever written, with room for each file's blocks.
fn most_written(facts: &Facts) -> u64 {
    let lengths = facts.events.iter().filter_map(|event| match event {
        Event::Write(write) => Some(content::length(write.seed) as u64 + FILE_OVERHEAD_BYTES),
        _ => None,
    });
    lengths.sum()
}

/// Who `had` a chunk at the `earlier` census, or else signed for it, and when.
fn keepers(write: &Written, earlier: Option<&Census>, had: Vec<Address>) -> (Vec<Address>, Millis) {
    match (earlier.filter(|earlier| write.span.end < earlier.span.start), &write.outcome) {
        (Some(earlier), _) => (had, earlier.span.start),
        (None, Ok(Acknowledgment::Proof(proof))) => {
            (proof.holders.keys().copied().collect(), write.span.start)
        }
        (None, _) => (Vec::new(), write.span.start),
    }
}

/// Whether a fault may have taken the copy.
fn was_taken(facts: &Facts, node: &Address, chunk: &Address, kept: Span) -> bool {
    facts.faults.iter().filter(|(fault, _)| fault.nodes.contains(node)).any(|(fault, undone)| {
        let wipes = matches!(fault.kind, Kind::OldDisk | Kind::EmptyDisk | Kind::Replace);
        fault.chunks.contains(chunk) || wipes && kept.start <= undone.end
    })
}
