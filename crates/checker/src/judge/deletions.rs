//! The rule for deleting: a copy goes only after the chunk's five holders have proved theirs.
//!
//! Proofs cannot be seen from outside, and a careless deletion seldom loses a chunk. But some liars
//! never prove a chunk. So a copy must stay for as long as one of those is among the holders, or
//! its own node is. A node is known to have had a copy from its receipt, or from a census.

use std::collections::HashMap;

use sectionstore_protocol::Address;

use super::chains::Chains;
use super::facts::Facts;
use super::{Check, HOLDERS, Verdict};
use crate::record::{Acknowledgment, Census, Kind, Millis, Span, Written};

pub fn check(facts: &Facts, chains: &Chains, census: &Census, verdict: &mut Verdict) {
    let earlier = facts.censuses.range(..census.round).next_back().map(|(_, earlier)| earlier);
    let mut had: HashMap<_, Vec<_>> = HashMap::new();
    for (node, disk) in earlier.iter().flat_map(|earlier| &earlier.disks) {
        disk.sound.iter().for_each(|chunk| had.entry(*chunk).or_default().push(*node));
    }
    let saved = facts.saved.values();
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
            let mut sections = chains.covering(&chunk).filter(|section| {
                let life = chains.life(section);
                life.start <= kept.end && kept.start <= life.end
            });
            let can_prove =
                |holder: &Address| *holder != node && !facts.withholders.contains(holder);
            if !sections.any(|s| s.closest(&chunk).iter().take(HOLDERS).all(can_prove)) {
                let when = facts.clock(kept.end);
                let what = format!("{node} deleted {chunk} by {when}, but could have no proofs");
                verdict.violate(Check::Deletion, what);
            }
        }
    }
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
