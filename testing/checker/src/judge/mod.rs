//! Judges a record by the promises. `testing/COVERAGE.md` has them, each with its [`Check`].

mod chains;
mod copies;
mod deletions;
mod facts;
mod figures;
mod measures;
mod names;
mod notices;
mod operations;
mod outages;
mod removals;
mod repair;
mod section;
mod shares;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;

use self::chains::Chains;
use self::facts::Facts;
pub use self::measures::measure;
use crate::record::{Census, Event, Millis};

/// Promise 5's three minutes.
pub const REPAIR_MS: Millis = 180_000;
/// Promise 1's numbers. They are not the protocol's constants, which could be wrong.
const HOLDERS: usize = 5;
const RECEIPTS: usize = 4;
/// Violations of one check that are printed.
const SHOWN: usize = 12;

/// What a violation violates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// Promise 1: an acknowledgment has four receipts from holders.
    Receipts,
    /// Promise 1: no receipt comes from a disk that cannot sync.
    Durability,
    /// Promise 1: a saved chunk is on a disk and can be read, after the faults.
    Survival,
    /// Promise 1: no copy is deleted without need, or without proofs from five adults ahead.
    Deletion,
    /// Promise 2: no wrong byte.
    Bytes,
    /// Promise 2: no "not found" for a saved chunk.
    Denial,
    /// Promise 3: the entries that cover an address form one chain.
    Chain,
    /// Promise 3: each entry is signed by a quorum that could have met.
    Quorum,
    /// Promise 4: each acknowledgment is confirmed by the authority of its time.
    Currency,
    /// Promise 4: each change is made by the sitting elders, with its evidence.
    Authority,
    /// Promise 5: each chunk is on its five holders within three minutes.
    Placement,
    /// A name's versions form one chain, which has every one that was announced, as it was asked for.
    Versions,
    /// Only what is withdrawn is refused, what is purged is gone, and a revoked grant writes nothing.
    Notices,
    /// No node stores more than its capacity.
    Capacity,
    /// After the faults, every node is a member and every section that has room takes writes.
    Recovery,
    /// No node ends by itself, no honest one is banned, and no healthy one is removed.
    Conduct,
    /// The run did enough, and was recorded well enough, to mean something.
    Vacuity,
}

/// What the judge found.
#[derive(Debug, Default)]
pub struct Verdict {
    /// What happened, and how often.
    pub figures: BTreeMap<String, u64>,
    /// What was lost with a machine, so that no check has seen it.
    pub unchecked: Vec<String>,
    /// Empty if the run passes.
    pub violations: BTreeMap<Check, Vec<String>>,
}

impl Verdict {
    fn violate(&mut self, check: Check, what: String) {
        self.violations.entry(check).or_default().push(what);
    }

    fn count(&mut self, figure: impl Into<String>, by: usize) {
        *self.figures.entry(figure.into()).or_default() += by as u64;
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (figure, number) in &self.figures {
            writeln!(f, "{number:>8}  {figure}")?;
        }
        self.unchecked.iter().try_for_each(|what| writeln!(f, "NOT CHECKED: {what}"))?;
        for (check, all) in &self.violations {
            writeln!(f, "VIOLATED {check:?}, {} times:", all.len())?;
            all.iter().take(SHOWN).try_for_each(|what| writeln!(f, "    {what}"))?;
        }
        writeln!(f, "{:>8}  violations", self.violations.values().flatten().count())
    }
}

/// Judges the events of one run, in any order, from clocks that are at most `skew` apart.
pub fn judge(events: &[Event], skew: Millis) -> Result<Verdict> {
    let facts = Facts::gather(events, skew)?;
    let chains = Chains::replay(&facts);
    let mut verdict = Verdict::default();
    chains.check(&facts, &mut verdict);
    for census in facts.censuses.values() {
        copies::check(&facts, &chains, census, &mut verdict);
        deletions::check(&facts, &chains, census, &mut verdict);
        notices::check_purges(&facts, census, &mut verdict);
    }
    removals::check(&facts, &chains, &mut verdict);
    notices::check(&facts, &mut verdict);
    operations::check(&facts, &chains, &mut verdict);
    names::check(&facts, &mut verdict);
    shares::check(&facts, &mut verdict);
    figures::check(&facts, &mut verdict);
    Ok(verdict)
}

/// Whether `census` finds nothing amiss, in a network that has stopped changing.
pub fn is_settled(events: &[Event], census: &Census) -> bool {
    Facts::gather(events, 0).is_ok_and(|facts| {
        let mut verdict = Verdict::default();
        let chains = Chains::replay(&facts);
        copies::check(&facts, &chains, census, &mut verdict);
        notices::check_purges(&facts, census, &mut verdict);
        verdict.violations.is_empty() && chains.are_still(&facts, census.span.start)
    })
}
