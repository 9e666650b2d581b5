//! The one true history: for any address, the entries that cover it form one chain.
//!
//! An entry enters when the first node writes it down, and must then continue the chain of every
//! address that it covers. Whatever anyone accepts afterwards must be one of those entries.
//!
//! A re-founding is a fork like any other, unless the scenario has ordered that very entry. Then
//! the branch that it abandons must still be one chain of its own.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::history::{Change, Draft, Entry, Generation, Section, Slot, Term, Tip};
use sectionstore_protocol::{Address, Hash, Network, Prefix, PublicKey, Time};

use super::promised::is_supermajority;
use super::{Verdict, Violation, ensure};

/// One entry of the true history.
#[derive(Clone, Debug)]
pub struct Decision {
    /// When the first node wrote it down.
    pub at: Time,
    /// The section that decided it.
    pub before: Section,
    /// The entry.
    pub entry: Entry,
    /// The resulting section, or both children.
    pub after: Vec<Section>,
}

impl Decision {
    /// What it changed.
    pub fn change(&self) -> &Change {
        &self.entry.change
    }
}

/// All that has been decided in a world.
pub struct History {
    network: Network,
    sections: BTreeMap<Prefix, Section>,
    decisions: Vec<Decision>,
    entries: BTreeSet<Hash>,
    /// Every section that there has been, on abandoned branches too, by the slot after it.
    past: BTreeMap<Slot, Section>,
    slots: BTreeMap<(Prefix, Generation), Slot>,
    /// Every term but the founder's, who needs nobody's vote.
    terms: BTreeMap<Hash, Term>,
    /// The value of each slot, and the first moment at which it had a quorum of precommits.
    certified: BTreeMap<Slot, (Hash, Time)>,
    /// The re-foundings that the scenario has ordered.
    pub(crate) ordered: BTreeSet<Hash>,
    /// Where the branches stand that those have abandoned.
    abandoned: BTreeMap<Prefix, Section>,
}

impl History {
    pub(crate) fn new(network: &Network) -> Self {
        let mut history = Self {
            network: network.clone(),
            past: BTreeMap::new(),
            slots: BTreeMap::new(),
            sections: [(Prefix::ROOT, Section::genesis(network))].into(),
            decisions: Vec::new(),
            entries: [network.id()].into(),
            terms: BTreeMap::new(),
            certified: BTreeMap::new(),
            ordered: BTreeSet::new(),
            abandoned: BTreeMap::new(),
        };
        history.keep(&[Section::genesis(network)]);
        history
    }

    fn keep(&mut self, sections: &[Section]) {
        for section in sections {
            self.slots.insert((section.prefix(), section.generation), section.slot());
            self.past.insert(section.slot(), section.clone());
        }
    }

    /// The section whose next entry fills `slot`.
    pub(crate) fn section_before(&self, slot: &Slot) -> Option<&Section> {
        self.past.get(slot)
    }

    /// The section as it was at `tip`.
    pub(crate) fn section_at(&self, tip: Tip) -> Option<&Section> {
        self.section_before(self.slots.get(&(tip.prefix, tip.generation))?)
    }

    /// The sections as they are now, in the order of addresses.
    pub fn sections(&self) -> impl ExactSizeIterator<Item = &Section> {
        self.sections.values()
    }

    /// The section that owns `address` now.
    pub fn section(&self, address: &Address) -> &Section {
        let found = self.sections.range(..=Prefix::of(address, Prefix::MAX_DEPTH)).next_back();
        found.expect("the sections tile the space").1
    }

    /// Every entry so far, oldest first.
    pub fn decisions(&self) -> &[Decision] {
        &self.decisions
    }

    /// The entries from `time` on.
    pub fn since(&self, time: Time) -> &[Decision] {
        &self.decisions[self.decisions.partition_point(|decision| decision.at < time)..]
    }

    /// The generations of `address` that were current at some moment from `time` on.
    pub(crate) fn current_since(
        &self,
        address: &Address,
        time: Time,
    ) -> impl Iterator<Item = &Section> {
        let earlier = self.since(time).iter().map(|decision| &decision.before);
        let covering = earlier.filter(|section| section.prefix().covers(address));
        covering.chain([self.section(address)]).filter(move |section| {
            self.certified.get(&section.slot()).is_none_or(|(_, ended)| *ended >= time)
        })
    }

    /// Whether `voters` are a quorum of the elders who decide `slot`.
    pub(crate) fn is_quorum(&self, slot: &Slot, voters: &[PublicKey]) -> bool {
        self.terms.get(&slot.authority).is_some_and(|term| {
            let seated = voters.iter().filter_map(|voter| term.index_of(voter));
            is_supermajority(seated.count(), term.seats.len())
        })
    }

    /// A quorum has precommitted `value`, whether or not anybody knows it.
    pub(crate) fn certify(&mut self, now: Time, slot: Slot, value: Hash) -> Verdict {
        let (first, _) = *self.certified.entry(slot).or_insert((value, now));
        ensure(first == value, Violation::TwoCertified(first, value))
    }

    /// Somebody has accepted the entry `head` for `prefix`.
    pub(crate) fn accept(&self, prefix: Prefix, head: Hash) -> Verdict {
        ensure(self.entries.contains(&head), Violation::Fork { prefix, entry: head })
    }

    /// Whether the scenario has ordered this re-founding, and no node has obeyed it.
    pub(crate) fn is_bypassed(&self, order: Hash) -> bool {
        self.ordered.contains(&order) && !self.entries.contains(&order)
    }

    /// A node writes `entry` down. Says whether that makes a new decision.
    pub(crate) fn record(&mut self, now: Time, entry: &Entry) -> Result<bool, Violation> {
        let (header, hash) = (entry.header(), entry.header().hash());
        if !self.entries.insert(hash) {
            return Ok(false);
        }
        if self.ordered.contains(&hash) {
            return self.refound(now, entry).map(|()| true);
        }
        self.certify(now, header.slot(), hash)?;
        let prefix = header.authority.prefix;
        if let Some(before) = self.abandoned.get(&prefix).filter(|s| s.head() == header.parent) {
            let after = self.judge(before, entry)?;
            self.keep(&after);
            self.abandoned.remove(&prefix);
            self.abandoned.extend(after.into_iter().map(|section| (section.prefix(), section)));
            return Ok(false);
        }
        let before = self.end_chain(prefix, header.parent, hash)?;
        if let Change::CommitMerge { sealed, .. } = &*entry.change {
            self.end_chain(sealed.prefix(), sealed.head(), hash)?;
        }
        let after = self.judge(&before, entry)?;
        self.extend(Decision { at: now, before, entry: entry.clone(), after });
        Ok(true)
    }

    /// Sets aside whatever has the prefix of `entry`, and goes on from there.
    fn refound(&mut self, at: Time, entry: &Entry) -> Verdict {
        let prefix = entry.header().authority.prefix;
        let before = self.section(&prefix.first()).clone();
        let fork = Violation::Fork { prefix, entry: entry.header().hash() };
        ensure(prefix.contains(before.prefix()), fork)?;
        let after = (before.advance(&self.network, entry))
            .map_err(|invalid| Violation::InvalidEntry(before.tip(), invalid))?;
        self.abandoned.extend(self.sections.extract_if(.., |part, _| prefix.contains(*part)));
        self.extend(Decision { at, before, entry: entry.clone(), after });
        Ok(())
    }

    /// What `entry` makes of `before`, if its elders have certified it and were right to.
    fn judge(&self, before: &Section, entry: &Entry) -> Result<Vec<Section>, Violation> {
        let (signers, elders) =
            (entry.certified.certificate.precommits.len(), before.authority.seats.len());
        let too_few = Violation::NoSupermajority(before.tip(), signers, elders);
        ensure(is_supermajority(signers, elders), too_few)?;
        let draft = Draft { header: entry.header().clone(), change: entry.change.clone() };
        (before.check(&self.network, &draft))
            .and_then(|()| before.advance(&self.network, entry))
            .map_err(|invalid| Violation::InvalidEntry(before.tip(), invalid))
    }

    fn extend(&mut self, decision: Decision) {
        let after = &decision.after;
        self.keep(after);
        self.sections.extend(after.iter().map(|section| (section.prefix(), section.clone())));
        self.terms.extend(after.iter().map(|s| (s.authority.id(), s.authority.clone())));
        self.decisions.push(decision);
    }

    /// Takes out the section that `entry` continues, which must stand at `head`.
    fn end_chain(&mut self, prefix: Prefix, head: Hash, entry: Hash) -> Result<Section, Violation> {
        let section = self.sections.remove(&prefix).filter(|section| section.head() == head);
        section.ok_or(Violation::Fork { prefix, entry })
    }
}
