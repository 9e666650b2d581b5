//! Whether every share of a fleet's plan has handed in its whole record.
//!
//! One that has not is a violation, unless the user says that its machine was lost. The verdict
//! then says what could not be checked. A lost host excuses nothing else: its loss is not among the
//! faults, so it lets no chunk be lost, and gives repair no more time.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::Address;

use super::facts::Facts;
use super::{Check, REPAIR_MS, Verdict};
use crate::record::{Acknowledgment, Census, Event, Kind, Millis, Written};

/// A share whose machine was lost, with the end of its record or all of it.
pub struct Lost {
    share: usize,
    /// Its nodes, without those that it is known to have killed. A gateway's share has none.
    pub nodes: BTreeSet<Address>,
    /// When one of them last logged an entry, or signed a receipt. They count as dead from then on.
    pub last_seen: Millis,
}

impl Lost {
    pub fn gather(events: &[Event]) -> Vec<Self> {
        let lost = events.iter().filter_map(|event| match event {
            Event::Lost(share) => Some(Self::new(events, *share)),
            _ => None,
        });
        lost.collect()
    }

    fn new(events: &[Event], share: usize) -> Self {
        let all = roster(events).get(share).cloned().unwrap_or_default();
        let mut lost = Self { share, nodes: all.clone(), last_seen: 0 };
        for event in events {
            match event {
                Event::Accepted(accepted) if all.contains(&accepted.node) => {
                    lost.last_seen = lost.last_seen.max(accepted.span.start);
                }
                Event::Write(Written {
                    span, outcome: Ok(Acknowledgment::Proof(proof)), ..
                }) if proof.holders.keys().any(|holder| all.contains(holder)) => {
                    lost.last_seen = lost.last_seen.max(span.start);
                }
                Event::Fault(fault) if fault.kind == Kind::Replace => {
                    lost.nodes.retain(|node| !fault.nodes.contains(node));
                }
                _ => {}
            }
        }
        lost
    }

    /// Whether `census` lacks this host's disks, while its nodes may rightly still be holders.
    pub fn is_unseen_by(&self, census: &Census) -> bool {
        census.span.end < self.last_seen + REPAIR_MS
            && !self.nodes.iter().any(|node| census.disks.contains_key(node))
    }
}

/// The nodes of each share. It is empty if the run was no fleet's.
fn roster(events: &[Event]) -> &[BTreeSet<Address>] {
    let roster = events.iter().find_map(|event| match event {
        Event::Shares(roster) => Some(roster.as_slice()),
        _ => None,
    });
    roster.unwrap_or_default()
}

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let finished = facts.events.iter().filter_map(|event| match event {
        Event::Finished(share) => Some(*share),
        _ => None,
    });
    let finished = BTreeSet::from_iter(finished);
    let lost = BTreeMap::from_iter(facts.lost.iter().map(|lost| (lost.share, lost)));
    for share in (0..roster(facts.events).len()).filter(|share| !finished.contains(share)) {
        let what = match lost.get(&share) {
            Some(lost) if lost.nodes.is_empty() => "its reads and writes".into(),
            Some(lost) => format!(
                "its writes and kills, and the logs and disks of its nodes, last seen at {}",
                facts.clock(lost.last_seen)
            ),
            None => {
                let what = format!("the record of share {share} is missing, or has no end");
                verdict.violate(Check::Vacuity, what);
                continue;
            }
        };
        verdict.unchecked.push(format!("share {share}, from where its record ends: {what}"));
    }
}
