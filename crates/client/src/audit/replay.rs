//! Judging a history, as a pure function of its entries.
//!
//! The replay starts from the sections at which the last audit ended, or from the genesis, and keeps
//! the sections that own the address space. Each entry must continue one of them, as an honest elder
//! would have judged it, and replaces it. So each address has one chain. The replay is given the
//! ancestors of one head at a time, and remembers of them only what later heads can need.
//!
//! An entry that nobody gives makes a [`Gap`]. What follows a gap has no state to be judged by, but
//! must be certified, and none may conflict with it. A gap is no fault if nodes may have dropped the entry for its
//! age, or if it ended a side that has dwindled and been absorbed or re-founded. But either excuse takes the
//! members' word that they lack it: see [`Miss`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use sectionstore_protocol::history::{
    Certified, Change, Draft, Entry, Generation, Header, Invalid, Refounding, Section,
};
use sectionstore_protocol::map::{Fork, tiles};
use sectionstore_protocol::{Hash, Network, Prefix, Release};
use serde::{Deserialize, Serialize};

/// What the histories hold since the last audit, as far as they are sound.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Histories {
    /// The sections that there are now.
    pub sections: usize,
    /// Whether the audit went on from an earlier one. If not, it began at the genesis.
    pub resumed: bool,
    /// Entries of every kind. One that several sections descend from counts once.
    pub entries: usize,
    /// Entries that installed new elders and did nothing else.
    pub handovers: usize,
    /// Entries that split a section.
    pub splits: usize,
    /// Entries that absorbed a sealed section.
    pub merges: usize,
    /// The breaks in promises 3 and 4 that the root has made openly, those of earlier audits too.
    pub refoundings: BTreeSet<Refounding>,
    /// Entries that no member gives.
    pub gaps: Vec<Gap>,
    /// How many gaps the earlier audits have found.
    pub earlier_gaps: usize,
    /// The gaps, of this audit or earlier ones, that a silent member may yet fill. Each audit asks again.
    pub open_gaps: usize,
    /// Entries that follow a gap, and so could not be replayed. They are not among `entries`.
    pub unreplayed: usize,
    /// The first thing found wrong.
    pub fault: Option<HistoryFault>,
    /// If that is a fork: the alarm for the map.
    pub alarm: Option<Fork>,
}

/// An entry that a later one names, and that no member gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The section that it led to.
    pub prefix: Prefix,
    /// Its hash.
    pub entry: Hash,
    /// Whether the members lack it, and it is so old that they may have dropped it.
    pub dropped: bool,
}

/// Why the histories cannot be called sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum HistoryFault {
    #[error(
        "no member gives entry {entry} of section /{prefix}: audit again when more are in reach"
    )]
    Withheld { prefix: Prefix, entry: Hash },
    #[error("entry {entry} of section /{prefix} breaks the rules ({why}): tell the steward")]
    Invalid { prefix: Prefix, entry: Hash, why: Invalid },
    #[error("FORK in section /{prefix}, at entry {entry}: stop writing, and tell the steward")]
    Fork { prefix: Prefix, entry: Hash },
    #[error(
        "section /{prefix} has rules of protocol {protocol}, so only a newer release can audit it"
    )]
    Newer { prefix: Prefix, protocol: u32 },
    #[error("the sections do not cover every address exactly once: tell the steward")]
    Untiled,
}

fn fork(header: &Header) -> HistoryFault {
    HistoryFault::Fork { prefix: header.authority.prefix, entry: header.hash() }
}

fn keyed(section: Section) -> ((Prefix, Hash), Section) {
    ((section.prefix(), section.head()), section)
}

/// Where an audit has ended, and the next one begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Bookmark {
    /// How many audits have led here.
    pub audits: u32,
    pub sections: Vec<Section>,
    refoundings: BTreeSet<Refounding>,
    /// How many gaps those audits have found.
    pub gaps: usize,
}

impl Bookmark {
    pub fn genesis(network: &Network) -> Self {
        let sections = vec![Section::genesis(network)];
        Self { audits: 0, sections, refoundings: BTreeSet::new(), gaps: 0 }
    }

    /// The entries that it stands at.
    pub fn heads(&self) -> BTreeSet<Hash> {
        self.sections.iter().map(Section::head).collect()
    }

    /// Whether it stands at `generation` or later, for some address under `prefix`.
    pub fn has_reached(&self, prefix: Prefix, generation: Generation) -> bool {
        let from = self.sections.partition_point(|s| s.prefix().last() < prefix.first());
        let mut under = self.sections[from..].iter().take_while(|s| s.prefix().overlaps(prefix));
        under.any(|section| section.generation >= generation)
    }

    /// Whether `header` is no later than the bookmark. A walk back from today's heads meets the
    /// bookmark first, so it can find such an entry only on another branch.
    pub fn is_past(&self, header: &Header) -> bool {
        self.has_reached(header.authority.prefix, header.generation)
    }
}

/// The hash and prefix of an entry's parent, and of the seal that it absorbs. A re-founding has neither.
pub(super) fn parents(entry: &Entry) -> impl Iterator<Item = Mark> {
    let seal = match &*entry.change {
        Change::CommitMerge { sealed, .. } => Some((sealed.head(), sealed.prefix())),
        _ => None,
    };
    let parent = (entry.header().parent, entry.header().authority.prefix);
    entry.certified.approval.is_none().then_some(parent).into_iter().chain(seal)
}

/// Checks that each entry is signed by elders whom its parent names. For entries that cannot be
/// replayed, nothing else does.
fn check_signers(entries: &[Entry]) -> Result<(), HistoryFault> {
    let headers = BTreeMap::from_iter(entries.iter().map(|e| (e.header().hash(), e.header())));
    let names = |parent: &&Header, header: &Header| {
        parent.outcomes.iter().any(|outcome| outcome.authority == header.authority.id())
    };
    let mut elected = entries.iter().filter(|e| e.certified.approval.is_none()).map(Entry::header);
    let usurper = elected.find(|h| headers.get(&h.parent).is_some_and(|parent| !names(parent, h)));
    usurper.map_or(Ok(()), |header| Err(fork(header)))
}

/// Why no member has given an entry.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Miss {
    /// Each says that it lacks it.
    AllLack,
    /// Two thirds say so. The audit goes on, or one dead node or one liar could fail every audit of a
    /// history whose oldest entries have been dropped. But the gap stays open.
    MostLack,
    /// Too few say so, which is a fault.
    Unanswered,
}

/// An entry, and addresses that it covers. Whoever owns them now descends from it.
pub(super) type Mark = (Hash, Prefix);

/// Where a walk back begins.
#[derive(Clone, Copy)]
pub(super) struct End<'a> {
    pub head: &'a Section,
    /// The head's own entry, or an earlier one that no walk from there reaches.
    pub last: Mark,
}

impl<'a> End<'a> {
    pub fn at(head: &'a Section) -> Self {
        Self { head, last: (head.head(), head.prefix()) }
    }
}

/// What could be had of the entries that lead to a head.
#[derive(Default)]
pub(super) struct Ancestors {
    /// By their hashes. Their certificates have been verified.
    pub entries: BTreeMap<Hash, Entry>,
    /// Those that were asked for in vain. One that is in neither, as in a file of kept entries, is an open gap.
    pub missed: BTreeMap<Hash, Miss>,
}

#[derive(Clone)]
pub(super) struct Replay<'a> {
    network: &'a Network,
    pub start: &'a Bookmark,
    /// An entry with this many after it may be gone for its age.
    pub old: u32,
    /// By prefix and head. A re-founded section may be replayed before an earlier one of its prefix.
    owners: BTreeMap<(Prefix, Hash), Section>,
    /// The entries that several heads can descend from: the bookmark's, and the splits so far.
    junctions: BTreeSet<Hash>,
    /// For each authority that has signed, the stretches of generations in which all its entries are known. Gaps lie between.
    terms: BTreeMap<Hash, Vec<RangeInclusive<Generation>>>,
    /// The gaps and the entries that follow from them, each with the fault that it is for a head.
    unjudged: BTreeMap<Hash, Option<HistoryFault>>,
    /// What members stand at, by its hash, until the replay meets it.
    shown: BTreeMap<Hash, Vec<Arc<Certified>>>,
    /// For the first gap that may be none. The replay goes on, as it may yet find a worse fault.
    unanswered: Option<HistoryFault>,
    /// The ends that have entries behind a gap.
    incomplete: Vec<Mark>,
    /// The missing entries that some member has not denied having.
    open: Vec<Mark>,
    heads: Vec<Section>,
    found: Histories,
}

impl<'a> Replay<'a> {
    /// Nothing `shown` may turn out to conflict with the history.
    pub fn new(
        network: &'a Network,
        start: &'a Bookmark,
        old: u32,
        shown: Vec<Arc<Certified>>,
    ) -> Self {
        let (terms, unjudged, heads) = Default::default();
        let mut replay = Self {
            network,
            start,
            old,
            owners: start.sections.iter().cloned().map(keyed).collect(),
            junctions: start.heads(),
            terms,
            unjudged,
            shown: BTreeMap::new(),
            unanswered: None,
            incomplete: Vec::new(),
            open: Vec::new(),
            heads,
            found: Histories {
                resumed: start.audits > 0,
                refoundings: start.refoundings.clone(),
                earlier_gaps: start.gaps,
                ..Histories::default()
            },
        };
        for seen in shown {
            replay.shown.entry(seen.header.hash()).or_default().push(seen);
        }
        for last in start.sections.iter().filter_map(|section| section.certified.as_ref()) {
            // Both halves of a split may stand at it, and the second time it is known already.
            replay.place(last).ok();
        }
        replay
    }

    /// The entries whose ancestors have all been dealt with.
    pub fn junctions(&self) -> &BTreeSet<Hash> {
        &self.junctions
    }

    /// Replays those of `entries` that lead to `end` and are new, and gives them, oldest first.
    /// After a fault it does nothing.
    pub fn follow(&mut self, end: End, entries: Ancestors) -> Vec<Entry> {
        let End { head, last } = end;
        self.heads.push(head.clone());
        self.found.refoundings.extend(&head.refoundings);
        if self.found.fault.is_some() {
            return Vec::new();
        }
        let incomplete = |found: &Histories| found.gaps.len() + found.unreplayed;
        let before = incomplete(&self.found);
        let mut ordered = self.ancestors(last, entries);
        // An entry's generation is above that of all that it continues.
        ordered.sort_by_key(|entry| entry.header().generation);
        let verdict = ordered.iter().try_for_each(|entry| self.apply(entry));
        let verdict = verdict.and_then(|()| check_signers(&ordered));
        let is_head = last.0 == head.head();
        self.found.fault =
            verdict.and_then(|()| if is_head { self.ends_in(head) } else { Ok(()) }).err();
        if let Some(HistoryFault::Fork { entry, .. }) = self.found.fault {
            let all = ordered.iter().map(|entry| &entry.certified).chain(&head.certified);
            let conflicting = all.into_iter().find(|it| it.header.hash() == entry);
            self.found.alarm = conflicting.and_then(|it| self.alarm_for(head, it));
        }
        self.incomplete.extend((incomplete(&self.found) > before).then_some(last));
        self.unjudged.retain(|hash, _| self.junctions.contains(hash));
        ordered
    }

    /// The alarm for an entry that leads to `head`, and not on from what has been accepted. Only that
    /// section's elders vouch for the entry, so the alarm covers no other's addresses.
    fn alarm_for(&self, head: &Section, conflicting: &Arc<Certified>) -> Option<Fork> {
        let (own, signers) = (head.prefix(), conflicting.header.authority.prefix);
        let earlier = self.heads.iter().rev().skip(1).chain(&self.start.sections);
        let accepted = earlier.into_iter().find(|section| section.prefix().overlaps(signers))?;
        let prefix = if own.contains(signers) { signers } else { own };
        Some(Fork { prefix, accepted: accepted.head(), conflicting: conflicting.clone() })
    }

    pub fn has_followed(&self, head: &Section) -> bool {
        self.heads.iter().any(|followed| followed.prefix() == head.prefix())
    }

    /// The sections that lead to none of the heads so far: the bookmark's, and the other halves of splits.
    pub fn left_behind(&self) -> impl Iterator<Item = &Section> {
        self.owners.values()
    }

    /// What has been found so far.
    pub fn found(&self) -> &Histories {
        &self.found
    }

    /// The ends that have entries behind a gap, and the gaps that some member may yet fill.
    pub fn unverified(&self) -> (Vec<Mark>, Vec<Mark>) {
        (self.incomplete.clone(), self.open.clone())
    }

    /// What has been found, and if there is no fault, where the next audit can begin.
    pub fn finish(mut self) -> (Histories, Result<Bookmark, HistoryFault>) {
        let prefixes = self.heads.iter().map(|head| head.prefix());
        let untiled = (!tiles(Prefix::ROOT, prefixes)).then_some(HistoryFault::Untiled);
        let conflicting = self.shown.values().flatten().find(|seen| self.is_fork(seen));
        if let (None, Some(seen)) = (self.found.fault, conflicting) {
            let prefix = seen.header.authority.prefix;
            let head = self.heads.iter().find(|head| head.prefix().overlaps(prefix));
            self.found.alarm =
                head.map(|head| Fork { prefix, accepted: head.head(), conflicting: seen.clone() });
        }
        let forked = conflicting.map(|seen| fork(&seen.header));
        self.found.fault = untiled.or(self.found.fault).or(forked).or(self.unanswered);
        self.found.sections = self.heads.len();
        let bookmark = Bookmark {
            audits: self.start.audits + 1,
            sections: self.heads,
            refoundings: self.found.refoundings.clone(),
            gaps: self.start.gaps + self.found.gaps.len(),
        };
        let bookmark = self.found.fault.map_or(Ok(bookmark), Err);
        (self.found, bookmark)
    }

    /// Picks the ancestors of `last` back to the junctions, and notes the gaps.
    fn ancestors(&mut self, last: Mark, fetched: Ancestors) -> Vec<Entry> {
        let Ancestors { mut entries, missed } = fetched;
        let (mut picked, mut seen) = (Vec::new(), BTreeSet::new());
        let mut wanted = vec![(last.0, last.1, 0)];
        while let Some((hash, prefix, depth)) = wanted.pop() {
            if self.junctions.contains(&hash) || !seen.insert(hash) {
                continue;
            }
            if let Some(entry) = entries.remove(&hash) {
                wanted.extend(parents(&entry).map(|(hash, of)| (hash, of, depth + 1)));
                picked.push(entry);
            } else {
                let miss = missed.get(&hash).copied().unwrap_or(Miss::MostLack);
                let (is_old, is_lacking) = (depth >= self.old, miss != Miss::Unanswered);
                self.open.extend((miss != Miss::AllLack).then_some((hash, prefix)));
                let fault = HistoryFault::Withheld { prefix, entry: hash };
                self.unjudged.insert(hash, (!is_old).then_some(fault));
                self.unanswered = self.unanswered.or((!is_lacking).then_some(fault));
                self.found.gaps.push(Gap { prefix, entry: hash, dropped: is_old && is_lacking });
            }
        }
        picked
    }

    /// Notes an entry of the history. No term has two for one generation.
    fn place(&mut self, certified: &Certified) -> Result<(), HistoryFault> {
        let header = &certified.header;
        let generation = header.generation;
        self.shown.remove(&header.hash());
        if certified.approval.is_none() && self.is_taken(header) {
            return Err(fork(header));
        }
        let first = if generation == header.authority.since + 1 { 0 } else { generation };
        let last = if header.is_step() { Generation::MAX } else { generation };
        self.know(header, first..=last);
        Ok(())
    }

    /// Notes that the term which signed `seal` has no later entry.
    fn place_seal(&mut self, seal: &Header) {
        self.know(seal, seal.generation..=Generation::MAX);
    }

    fn know(&mut self, header: &Header, stretch: RangeInclusive<Generation>) {
        let known = self.terms.entry(header.authority.id()).or_default();
        let before = known.pop_if(|last| last.end().checked_add(1) == Some(*stretch.start()));
        known.push(*before.as_ref().unwrap_or(&stretch).start()..=*stretch.end());
    }

    /// Whether it is known what the term of `header` has for its generation: an entry, or none.
    fn is_taken(&self, header: &Header) -> bool {
        let mut known = self.terms.get(&header.authority.id()).into_iter().flatten();
        known.any(|stretch| stretch.contains(&header.generation))
    }

    fn apply(&mut self, entry: &Entry) -> Result<(), HistoryFault> {
        let header = entry.header();
        let prefix = header.authority.prefix;
        if self.start.is_past(header) {
            return Err(fork(header));
        }
        self.place(&entry.certified)?;
        if let Some(section) = entry.refounded() {
            self.found.entries += 1;
            self.found.refoundings.extend(&section.refoundings);
            self.end_owners_under(&section);
            self.owners.extend([keyed(section)]);
            return Ok(());
        }
        match &*entry.change {
            Change::Split { .. } => drop(self.junctions.insert(header.hash())),
            Change::Seal { .. } => self.place_seal(header),
            _ => {}
        }
        if let Some(&fault) = self.unjudged.get(&header.parent) {
            self.unjudged.insert(header.hash(), fault);
            self.found.unreplayed += 1;
            return Ok(());
        }
        let parent = self.take(prefix, header.parent).ok_or_else(|| fork(header))?;
        if !Release::OWN.knows_rules(parent.protocol) {
            return Err(HistoryFault::Newer { prefix, protocol: parent.protocol });
        }
        let draft = Draft { header: header.clone(), change: entry.change.clone() };
        let next = (parent.check(self.network, &draft))
            .and_then(|()| parent.advance(self.network, entry))
            .map_err(|why| HistoryFault::Invalid { prefix, entry: header.hash(), why })?;
        match &*entry.change {
            Change::Handover { .. } => self.found.handovers += 1,
            Change::Split { .. } => self.found.splits += 1,
            Change::CommitMerge { sealed, .. } => {
                self.absorb(header, sealed)?;
                self.found.merges += 1;
            }
            Change::Batch(_)
            | Change::PrepareMerge { .. }
            | Change::Seal { .. }
            | Change::Refound(_) => {}
        }
        self.found.entries += 1;
        self.owners.extend(next.into_iter().map(keyed));
        Ok(())
    }

    /// Ends the chain of the `sealed` side. If that has a gap, the merge commit brings the state to go on with.
    fn absorb(&mut self, absorb: &Header, sealed: &Section) -> Result<(), HistoryFault> {
        if !self.unjudged.contains_key(&sealed.head()) {
            return self.take(sealed.prefix(), sealed.head()).map(drop).ok_or_else(|| fork(absorb));
        }
        let is_missing = self.found.gaps.iter().any(|gap| gap.entry == sealed.head());
        if let Some(seal) = sealed.certified.as_ref().filter(|_| is_missing) {
            self.place(seal)?;
            self.place_seal(&seal.header);
        }
        self.end_owners_under(sealed);
        Ok(())
    }

    /// Ends the chains that `heir` replaces without a known link. What is older than the split that
    /// made its prefix may still lead to its sibling, by a merge.
    fn end_owners_under(&mut self, heir: &Section) {
        let split_at = heir.splits.last().map_or(0, |(_, generation)| *generation);
        self.owners
            .retain(|_, it| !heir.prefix().contains(it.prefix()) || it.generation < split_at);
    }

    /// The owner of `prefix`, if its chain still ends in `head`.
    fn take(&mut self, prefix: Prefix, head: Hash) -> Option<Section> {
        self.owners.remove(&(prefix, head))
    }

    fn ends_in(&mut self, head: &Section) -> Result<(), HistoryFault> {
        let (prefix, entry) = (head.prefix(), head.head());
        if let Some(fault) = self.unjudged.get(&entry) {
            return fault.map_or(Ok(()), Err);
        }
        let replayed = self.take(prefix, entry).filter(|section| section.state == head.state);
        replayed.map(drop).ok_or(HistoryFault::Fork { prefix, entry })
    }

    /// An entry outside the history is harmless if it is forged or abandoned, or if it lies before, between or
    /// after the entries that are known.
    fn is_fork(&self, seen: &Certified) -> bool {
        self.is_taken(&seen.header) && seen.verify(self.network).is_ok()
    }
}
