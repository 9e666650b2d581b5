//! What the faults did to the sections: who was out of reach, and for how long.

use std::collections::BTreeMap;

use sectionstore_protocol::Address;

use super::chains::Chains;
use super::facts::Facts;
use super::section::Section;
use crate::record::{Kind, Millis, Span};

/// A node that is back may still be removed by an entry that was under way, or on older probes.
const AFTERMATH_MS: Millis = 15_000;

/// When each node was dead or cut off.
pub struct Outages(BTreeMap<Address, Vec<Span>>);

impl Outages {
    pub fn gather(facts: &Facts) -> Self {
        let mut outages: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (fault, undone) in &facts.faults {
            let end = if fault.kind == Kind::Replace { Millis::MAX } else { undone.end };
            for node in &fault.nodes {
                outages.entry(*node).or_default().push(Span { start: fault.span.start, end });
            }
        }
        for lost in &facts.lost {
            let dead = Span { start: lost.last_seen, end: Millis::MAX };
            lost.nodes.iter().for_each(|node| outages.entry(*node).or_default().push(dead));
        }
        Self(outages)
    }

    fn of(&self, node: &Address) -> impl Iterator<Item = &Span> {
        self.0.get(node).into_iter().flatten()
    }

    /// Since when `node` has been out at `time`, or was until just before.
    pub fn since(&self, node: &Address, time: Millis) -> Option<Millis> {
        let is_recent =
            |out: &&Span| (out.start..out.end.saturating_add(AFTERMATH_MS)).contains(&time);
        self.of(node).find(is_recent).map(|out| out.start)
    }

    /// Whether one of `section`'s members is out at `time`.
    pub fn touch(&self, section: &Section, time: Millis) -> bool {
        section.members.keys().any(|member| self.is_out(member, time))
    }

    pub fn is_out(&self, node: &Address, time: Millis) -> bool {
        self.of(node).any(|out| (out.start..out.end).contains(&time))
    }

    /// The times up to `end` in which `section` had too few elders for a quorum.
    pub fn without_quorum(&self, chains: &Chains, section: &Section, end: Millis) -> Vec<Span> {
        let life = chains.life(section);
        let outages = section.seats.iter().flat_map(|(elder, _)| self.of(elder));
        let changes = outages.flat_map(|out| [out.start, out.end]).chain([0, Millis::MAX]);
        let mut times =
            Vec::from_iter(changes.map(|time| time.max(life.start).min(life.end.min(end))));
        times.sort_unstable();
        times.dedup();
        let present =
            |time| section.seats.iter().filter(|(elder, _)| !self.is_out(elder, time)).count();
        let spans = times.windows(2).map(|pair| Span { start: pair[0], end: pair[1] });
        spans.filter(|span| present(span.start) < section.quorum()).collect()
    }
}
