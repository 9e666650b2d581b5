//! The rule for deleting: a copy goes only after the chunk's five holders have proved theirs.
//!
//! Proofs cannot be seen from outside, and a careless deletion seldom loses a chunk. But some liars
//! never prove a chunk. So a copy must stay for as long as one of those is among the holders, or
//! its own node is. A node is known to have had a copy from its receipt, or from a census.

use sectionstore_protocol::Address;

use super::chains::Chains;
use super::facts::Facts;
use super::{Check, HOLDERS, Verdict};
use crate::content;
use crate::record::{Acknowledgment, Census, Kind, Span, Written};

pub fn check(facts: &Facts, chains: &Chains, census: &Census, verdict: &mut Verdict) {
    for write in facts.saved.values().filter(|w| w.span.end + facts.skew < census.span.start) {
        let chunk = content::address(write.seed);
        for (node, kept) in keepers(facts, census, write, &chunk) {
            let Some(disk) = census.disks.get(&node) else { continue };
            let is_gone = !disk.sound.contains(&chunk) && !disk.damaged.contains(&chunk);
            if !is_gone || facts.liars.contains(&node) || was_taken(facts, &node, &chunk, kept) {
                continue;
            }
            verdict.count("copies: deletions checked", 1);
            let mut sections = chains.sections.values().filter(|section| {
                let life = chains.life(section);
                section.prefix.covers(&chunk) && life.start <= kept.end && kept.start <= life.end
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

/// Who had `chunk` at the census before `census`, or else signed for it, and the time since.
fn keepers(
    facts: &Facts,
    census: &Census,
    write: &Written,
    chunk: &Address,
) -> Vec<(Address, Span)> {
    let since = |span: Span| Span {
        start: span.start.saturating_sub(facts.skew),
        end: census.span.end + facts.skew,
    };
    let earlier = facts.censuses.range(..census.round).next_back();
    match (earlier.filter(|(_, earlier)| write.span.end < earlier.span.start), &write.outcome) {
        (Some((_, earlier)), _) => {
            let had = earlier.disks.iter().filter(|(_, disk)| disk.sound.contains(chunk));
            had.map(|(node, _)| (*node, since(earlier.span))).collect()
        }
        (None, Ok(Acknowledgment::Proof(proof))) => {
            proof.holders.keys().map(|node| (*node, since(write.span))).collect()
        }
        (None, _) => Vec::new(),
    }
}

/// Whether a fault may have taken the copy.
fn was_taken(facts: &Facts, node: &Address, chunk: &Address, kept: Span) -> bool {
    facts.faults.iter().filter(|(fault, _)| fault.nodes.contains(node)).any(|(fault, undone)| {
        let wipes = matches!(fault.kind, Kind::OldDisk | Kind::EmptyDisk | Kind::Replace);
        fault.chunks.contains(chunk) || wipes && kept.start <= undone.end
    })
}
