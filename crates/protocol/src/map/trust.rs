//! Which authorities to trust, and for which addresses.
//!
//! The authorities of a network form a tree that grows from the genesis. A handover or a merge
//! commit gives an authority one successor, a split two, and a seal none. A map is a cut through
//! that tree: one trusted authority for each part of the address space. It moves only forwards, and
//! only by a step that a trusted authority has certified. Each vote names its authority, so a proof
//! cannot leave a step out. A merge commit counts only once the map has followed the other side to
//! its seal, or a captured section could take over its sibling.
//!
//! A re-founding is the one step that no trusted term certifies. It replaces every anchor under its
//! prefix if its generation is above them all, and no later word of their elders counts. If the
//! prefix has been absorbed without it, the rest of the merged section would have no owner. That
//! raises the alarm instead, and the merged section [stops](Map::bypassed_refounding). So does any other
//! section that may share addresses with the new elders, and cannot yield.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::anchor::Anchor;
use super::checkpoint::FromNotices;
use super::forks::Fork;
use super::tiles;
use crate::history::{
    Authority, BadCertificate, Certified, Generation, Header, JUMP, Refounding, Section, Term, Tip,
};
use crate::{Address, Contact, Hash, Network, Prefix};

/// Ended terms serve only to recognise a forked past. This many take 10 MB, and are three days'
/// handovers in 400 sections. A conflicting entry from before them is refused, but raises no alarm.
const MAX_ENDED: usize = 32 * 1024;
/// So many hashes of a term's entries take as much room as the rest of it, and count as one more term.
const HASHES_PER_TERM: usize = 8;
/// The ended terms are weighed each time that there are so many more.
const WEIGH_EVERY: usize = 256;

/// The answer to a lookup: a section's state, with the steps that the asker lacks in order to
/// verify it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// The entries that changed authority, oldest first.
    pub steps: Vec<Arc<Certified>>,
    /// The section; none if the steps fill a message, and the asker must come back for the rest.
    pub section: Option<Section>,
    /// How to reach its members.
    pub contacts: Vec<Contact>,
}

/// How a term that was trusted ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TermEnd {
    /// When the term that ended it had begun. A conflicting step may lie anywhere after that.
    pub since: Generation,
    pub generation: Generation,
    pub entry: Hash,
    pub cause: TermEndCause,
    /// Its [other entries](Header::earlier), if its own last one has been seen.
    pub earlier: Option<Arc<[Hash]>>,
    /// Whether that one shows that it tolerated no liar, as the founder's does not.
    pub was_lone: bool,
}

impl TermEnd {
    /// Whether `header`, which names this term as its signers, cannot be one of its entries.
    fn excludes(&self, header: &Header) -> bool {
        let hash = header.hash();
        let is_earlier = header.generation < self.generation
            && !header.is_step()
            && self.earlier.as_ref().is_none_or(|earlier| earlier.contains(&hash));
        !is_earlier && hash != self.entry && self.cause != TermEndCause::Refounding
    }
}

/// What ended a term, or came of its seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TermEndCause {
    OwnStep,
    CommitMerge,
    Refounding,
}

/// Why a proof was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// The signers, who claim this prefix, do not follow from anything trusted.
    #[error("the proof does not start from trusted elders")]
    Unconnected(Prefix),
    /// A certificate is bad.
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
    /// A state is not the one that its header records, or a header is impossible.
    #[error("the proof does not hold together")]
    Malformed,
    /// It is certified, and contradicts what was accepted before.
    #[error("two certified histories contradict each other")]
    Fork,
    /// The same, by elders who have long been retired. That is no alarm.
    #[error("retired elders have signed another past")]
    Retired,
}

/// All that has been verified of the network's sections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Map {
    pub(super) anchors: BTreeMap<Prefix, Anchor>,
    /// The terms that have ended, by prefix as well as id. A header can claim any id for the
    /// authority that it installs. If the key were the id alone, a captured section could claim
    /// another section's id for one of its own halves, and then end that term.
    pub(super) ended: BTreeMap<(Prefix, Hash), TermEnd>,
    /// The first fork that has been seen for each prefix.
    pub(super) forks: BTreeMap<Prefix, Fork>,
    /// The same for those that are no alarm.
    #[serde(skip)]
    retired_forks: BTreeMap<Prefix, Fork>,
    /// The highest re-founding of each prefix that came [too late](Self::keep_if_late). It is no alarm,
    /// as a map that merely lags for some addresses gets these too.
    #[serde(skip)]
    late: BTreeMap<Prefix, Arc<Certified>>,
    #[serde(skip)]
    pub(super) from_notices: FromNotices,
    #[serde(skip)]
    fresh_steps: Vec<Arc<Certified>>,
}

impl Map {
    /// A map that trusts the genesis.
    pub fn new(network: &Network) -> Self {
        let genesis = Section::genesis(network);
        let (authority, head) = (genesis.authority.id(), genesis.head());
        let anchor =
            Anchor { authority, generation: 0, head, last_seen: Some(genesis), epoch: None };
        Self::from_anchors([(Prefix::ROOT, anchor)].into()).expect("the root tiles the space")
    }

    /// A map that trusts these anchors, if they tile the address space.
    pub fn from_anchors(anchors: BTreeMap<Prefix, Anchor>) -> Option<Self> {
        let (ended, forks, retired_forks, late, from_notices) = Default::default();
        tiles(Prefix::ROOT, anchors.keys().copied()).then_some(Self {
            anchors,
            ended,
            forks,
            retired_forks,
            late,
            from_notices,
            fresh_steps: Vec::new(),
        })
    }

    /// Every anchor, in the order of addresses.
    pub fn anchors(&self) -> &BTreeMap<Prefix, Anchor> {
        &self.anchors
    }

    /// The anchor that covers `address`.
    pub fn anchor(&self, address: &Address) -> (Prefix, &Anchor) {
        let found = self.anchors.range(..=Prefix::of(address, Prefix::MAX_DEPTH)).next_back();
        found.map(|(prefix, anchor)| (*prefix, anchor)).expect("the anchors tile the space")
    }

    /// How far the section of `address` has been followed.
    pub fn tip(&self, address: &Address) -> Tip {
        let (prefix, anchor) = self.anchor(address);
        Tip { prefix, generation: anchor.generation }
    }

    /// The latest section of `address`, if it is known in full.
    pub fn section(&self, address: &Address) -> Option<&Section> {
        self.anchor(address).1.section()
    }

    /// The contradictions seen so far.
    pub fn forks(&self) -> impl Iterator<Item = &Fork> {
        self.forks.values()
    }

    /// The contradictions of this run that were [no alarm](Self::is_retired).
    pub fn retired_forks(&self) -> impl Iterator<Item = &Fork> {
        self.retired_forks.values()
    }

    /// The steps accepted since the last call, oldest first. The owner must keep calling it.
    pub fn take_steps(&mut self) -> Vec<Arc<Certified>> {
        std::mem::take(&mut self.fresh_steps)
    }

    /// How many steps [`Self::take_steps`] would give.
    pub(crate) fn fresh_steps(&self) -> usize {
        self.fresh_steps.len()
    }

    /// Where the earliest term that is remembered began. No conflicting entry can be told from before it.
    pub(crate) fn start(&self) -> Option<Generation> {
        self.ended.values().map(|end| end.since).min()
    }

    /// Whether two certified histories have been seen for `address`.
    pub fn is_forked(&self, address: &Address) -> bool {
        self.forks().any(|fork| fork.prefix.covers(address))
    }

    /// Accepts as much of a correction as holds. What is known already is not verified again.
    pub fn correct(&mut self, network: &Network, correction: &Correction) -> Result<(), Rejected> {
        for step in &correction.steps {
            self.check_retired(&step.header)?;
            self.compare(network, step, None)?;
            match self.accept_entry(step, || step.verify(network)) {
                // After a merge, a proof may start before the checkpoint of the other side.
                Err(Rejected::Unconnected(signers))
                    if step.header.generation <= self.anchor(&signers.first()).1.generation => {}
                result => result?,
            }
        }
        match &correction.section {
            Some(section @ Section { certified: Some(certified), .. }) => {
                check_state(section, certified)?;
                self.check_retired(&certified.header)?;
                self.compare(network, certified, Some(section))?;
                self.accept_section(section, certified, || certified.verify(network))
            }
            Some(section) if *section != Section::genesis(network) => Err(Rejected::Malformed),
            _ => Ok(()),
        }
    }

    /// Accepts a step whose certificate the caller has verified, or read from its own disk.
    pub fn adopt_step(&mut self, step: &Arc<Certified>) -> Result<(), Rejected> {
        self.accept_entry(step, || Ok(()))
    }

    /// Accepts a section whose certificate the caller has verified, or read from its own disk.
    pub fn adopt(&mut self, section: &Section) -> Result<(), Rejected> {
        let Some(certified) = &section.certified else { return Ok(()) };
        check_state(section, certified)?;
        self.accept_section(section, certified, || Ok(()))
    }

    /// Raises the alarm if `certified`, which trusted elders have signed, is on another branch than
    /// the map. This finds the forks that only the states' lists of ancestors show.
    fn compare(
        &mut self,
        network: &Network,
        certified: &Arc<Certified>,
        state: Option<&Section>,
    ) -> Result<(), Rejected> {
        let signers = &certified.header.authority;
        let sits = self.anchors.get(&signers.prefix).is_some_and(|a| a.authority == signers.id());
        if !(sits || self.end_of(signers).is_some_and(|end| end.cause != TermEndCause::Refounding))
        {
            return Ok(());
        }
        let anchors = self.overlapping(certified.header.scope());
        let mut found = Fork::by_ancestry(anchors, certified, state);
        if found.is_empty() {
            return Ok(());
        }
        // After a split, only some of the parts may still list the entry among their ancestors.
        if let Some(end) = self.end_of(signers).filter(|end| end.excludes(&certified.header)) {
            let (prefix, conflicting) = (signers.prefix, certified.clone());
            found.push(Fork { prefix, accepted: end.entry, conflicting });
        }
        certified.verify(network)?;
        Err(self.raise_alarm(found))
    }

    /// Takes a fork that the caller has verified, unless a re-founding has ended the term that signed it.
    pub(crate) fn note_fork(&mut self, fork: Fork) {
        let end = self.end_of(&fork.conflicting.header.authority);
        if end.is_none_or(|end| end.cause != TermEndCause::Refounding) {
            self.raise_alarm([fork]);
        }
    }

    fn raise_alarm(&mut self, found: impl IntoIterator<Item = Fork>) -> Rejected {
        let mut verdict = Rejected::Retired;
        for fork in found {
            let list = if self.is_retired(&fork.conflicting.header) {
                &mut self.retired_forks
            } else {
                verdict = Rejected::Fork;
                &mut self.forks
            };
            list.entry(fork.prefix).or_insert(fork);
        }
        verdict
    }

    fn accept_section(
        &mut self,
        section: &Section,
        certified: &Arc<Certified>,
        verify: impl Fn() -> Result<(), BadCertificate>,
    ) -> Result<(), Rejected> {
        let head = certified.header.hash();
        let stands_at = |anchor: &Anchor| anchor.head == head && anchor.section().is_none();
        if self.anchors.get(&section.prefix()).is_some_and(stands_at) {
            // The header is trusted already, but this copy's certificate will be passed on.
            verify()?;
        } else {
            self.accept_entry(certified, verify)?;
        }
        if let Some(anchor) = self.anchors.get_mut(&section.prefix()).filter(|a| stands_at(a)) {
            anchor.last_seen = Some(section.clone());
        }
        Ok(())
    }

    fn accept_entry(
        &mut self,
        certified: &Arc<Certified>,
        verify: impl Fn() -> Result<(), BadCertificate>,
    ) -> Result<(), Rejected> {
        let header = &certified.header;
        let (signer, hash) = (header.authority.id(), header.hash());
        let prefix = header.authority.prefix;
        if certified.approval.is_some() {
            return self.accept_refounding(certified, verify);
        }
        let contradicted = if let Some(end) = self.end_of(&header.authority) {
            if !end.excludes(header) {
                return Ok(());
            }
            verify()?;
            Some(end.entry)
        } else if let Some(anchor) = self.anchors.get(&prefix).filter(|a| a.authority == signer) {
            if hash == anchor.head || (header.generation < anchor.generation && !header.is_step()) {
                return Ok(());
            }
            verify()?;
            check_outcomes(header)?;
            // A captured section could otherwise count past every re-founding that might replace it.
            if header.generation / JUMP > anchor.generation / JUMP && header.permit.is_none() {
                return Err(Rejected::Malformed);
            }
            let contradicted = self.contradicted_by(header, anchor);
            if contradicted.is_none() {
                self.check_seal(header)?;
            }
            contradicted
        } else if self.is_installer(header, hash) {
            return Ok(());
        } else {
            return Err(Rejected::Unconnected(prefix));
        };
        if let Some(accepted) = contradicted {
            return Err(self.raise_alarm([Fork {
                prefix,
                accepted,
                conflicting: certified.clone(),
            }]));
        }
        self.advance(certified, signer, hash);
        Ok(())
    }

    fn accept_refounding(
        &mut self,
        certified: &Arc<Certified>,
        verify: impl Fn() -> Result<(), BadCertificate>,
    ) -> Result<(), Rejected> {
        let (header, hash) = (&certified.header, certified.header.hash());
        let Header { generation, .. } = *header;
        let prefix = header.authority.prefix;
        // The list is searched below, and a long one is worth that only if it is the root's.
        if certified.approval.iter().any(|it| it.refoundings.len() > Refounding::FEW) {
            verify()?;
        }
        self.keep_if_late(certified, &verify)?;
        let number = (prefix, Hash::of("re-founding", &generation));
        if let Some(end) = self.ended.get(&number).filter(|end| end.generation == generation) {
            let accepted = end.entry;
            if accepted == hash {
                return Ok(());
            }
            // The root has used one number twice. Only a higher one can bring the two sides together.
            verify()?;
            return Err(self.raise_alarm([Fork {
                prefix,
                accepted,
                conflicting: certified.clone(),
            }]));
        } else if let bypassing @ [_, ..] = &self.bypassing(certified)[..] {
            verify()?;
            self.stop(&[bypassing, &self.absorbable(certified)].concat(), certified);
            return Err(Rejected::Fork);
        }
        let is_past = self.overlapping(prefix).any(|(_, anchor)| anchor.generation >= generation);
        // If the map is not past it, the splits that made the prefix may not be known yet.
        if is_past || !prefix.contains(self.anchor(&prefix.first()).0) {
            // The map need not obey the order for its new elders to absorb a seal. Nor is it enough that a
            // higher one has replaced them, as they may have split off another 1-half by then.
            let sealed = self.absorbable(certified);
            if sealed.is_empty() {
                return if is_past { Ok(()) } else { Err(Rejected::Unconnected(prefix)) };
            }
            verify()?;
            self.stop(&sealed, certified);
            return Err(Rejected::Fork);
        }
        verify()?;
        check_outcomes(header)?;
        self.advance(certified, header.authority.id(), hash);
        let since = generation.saturating_sub(1);
        let cause = TermEndCause::Refounding;
        let end = TermEnd { since, generation, entry: hash, cause, earlier: None, was_lone: false };
        let earlier = self.ended.iter_mut().filter(|((part, _), _)| prefix.contains(*part));
        earlier.for_each(|(_, earlier)| *earlier = end.clone());
        self.ended.insert(number, end);
        self.forks.retain(|part, _| !prefix.contains(*part));
        self.stop(&self.absorbable(certified), certified);
        Ok(())
    }

    /// Keeps an `order` that comes too late for the map to obey: it is past that for some of the addresses,
    /// but not for all. The sections of the others are deposed all the same, and must stop.
    fn keep_if_late(
        &mut self,
        order: &Arc<Certified>,
        verify: impl Fn() -> Result<(), BadCertificate>,
    ) -> Result<(), Rejected> {
        let (prefix, generation) = (order.header.authority.prefix, order.header.generation);
        let is_past = || self.overlapping(prefix).map(|(_, it)| it.generation >= generation);
        let is_new = self.late.get(&prefix).is_none_or(|it| it.header.generation < generation);
        if is_new && is_past().any(|it| it) && !is_past().all(|it| it) {
            verify()?;
            self.late.insert(prefix, order.clone());
            self.from_notices.moved = true;
        }
        Ok(())
    }

    /// Those orders. The map's encoding has no place for them, so a node stores them as steps.
    pub(crate) fn late_orders(&self) -> impl Iterator<Item = &Arc<Certified>> {
        self.late.values()
    }

    /// Raises an alarm for each of `sections`, which have merged without the re-founding `order`.
    fn stop(&mut self, sections: &[Prefix], order: &Arc<Certified>) {
        for &prefix in sections {
            // An alarm for one of them stops them all, but keeps writers only from that one.
            let is_stopped = self.alarm_that_stops(prefix).is_some();
            if !is_stopped || !self.forks.contains_key(&prefix) {
                let (accepted, conflicting) = (self.anchors[&prefix].head, order.clone());
                self.forks.insert(prefix, Fork { prefix, accepted, conflicting });
                self.from_notices.moved = true;
            }
        }
    }

    /// The sections beside a re-founded 0-side that have merged with its old elders, and split again. They had sealed
    /// for that merge, and the new elders can absorb the same seal. Both would then own their addresses.
    /// Once they have, they are their parent's side, which may be a 0-side again.
    fn absorbable(&self, order: &Certified) -> Vec<Prefix> {
        let part = order.header.authority.prefix;
        let number = (order.header.generation / JUMP).try_into().unwrap_or(u32::MAX);
        let has_sealed = |section: &Section, side: Prefix| {
            section.splits.get(usize::from(side.depth()) - 1).is_some_and(|&(_, at)| {
                let since_split = (at / JUMP + 1).try_into().unwrap_or(u32::MAX);
                let is_new_start = section.has_obeyed(number.max(since_split), section.prefix());
                order.rules_out(section, at) && !section.has_obeyed(number, part) && !is_new_start
            })
        };
        let (mut sealed, mut own) = (Vec::new(), part);
        while !own.is_one_child()
            && let Some((parent, side)) = own.parent().zip(own.sibling())
        {
            let sections = self.overlapping(side).filter_map(|(_, anchor)| anchor.section());
            let sections = sections.filter(|it| side.contains(it.prefix()) && has_sealed(it, side));
            sealed.extend(sections.map(|section| section.prefix()));
            own = parent;
        }
        sealed
    }

    /// The sections that have addresses of the re-founding `order`, in a history without that order, and
    /// that cannot yield to it.
    fn bypassing(&self, order: &Certified) -> Vec<Prefix> {
        let Header { ref authority, generation, .. } = order.header;
        let (part, split_at) = (authority.prefix, authority.since);
        let number = (generation / JUMP).try_into().unwrap_or(u32::MAX);
        let has_bypassed = |(prefix, anchor): &(&Prefix, &Anchor)| {
            // The other side may have been re-founded too, and with a higher number.
            let is_past = anchor.generation >= generation;
            let lacking = |shared| anchor.section().filter(|it| !it.has_obeyed(number, shared));
            if part.contains(**prefix) {
                return is_past && lacking(**prefix).is_some();
            }
            // A wider section comes from a merge, unless it has yet to make the order's split.
            (!is_past && anchor.generation >= split_at)
                || lacking(part).is_some_and(|it| order.rules_out(it, it.generation))
        };
        self.overlapping(part).filter(has_bypassed).map(|(prefix, _)| *prefix).collect()
    }

    /// A re-founding of addresses in or beside the section of `address`, which has merged without it. Another section
    /// owns those, or can absorb them, so this one must decide and confirm nothing until it is re-founded as a whole.
    /// Or else one that has deposed that section, and that the map can no longer obey.
    pub fn bypassed_refounding(&self, address: &Address) -> Option<&Arc<Certified>> {
        let (prefix, anchor) = self.anchor(address);
        let deposes = |order: &&Arc<Certified>| {
            let Header { authority, generation, .. } = &order.header;
            authority.prefix.contains(prefix) && anchor.generation < *generation
        };
        self.alarm_that_stops(prefix).or_else(|| self.late.values().find(deposes))
    }

    fn alarm_that_stops(&self, prefix: Prefix) -> Option<&Arc<Certified>> {
        let mut conflicting = self.forks().map(|fork| &fork.conflicting);
        let stopped = |order| [self.bypassing(order), self.absorbable(order)].concat();
        conflicting.find(|it| it.approval.is_some() && stopped(it).contains(&prefix))
    }

    /// Whether an anchor already stands at this very step. That happens if it came from a
    /// checkpoint, and the map then knows nothing of the step's signers.
    fn is_installer(&self, header: &Header, hash: Hash) -> bool {
        header.outcomes.iter().filter_map(|o| self.anchors.get(&o.prefix)).any(|a| a.head == hash)
    }

    /// How `term` ended, if it was trusted and is remembered.
    pub(super) fn end_of(&self, term: &Term) -> Option<&TermEnd> {
        self.ended.get(&(term.prefix, term.id()))
    }

    /// The accepted entry, if any, that cannot share a history with `header`.
    pub(super) fn contradicted_by(&self, header: &Header, anchor: &Anchor) -> Option<Hash> {
        let follows = header.generation.checked_sub(anchor.generation);
        let sealed = anchor.section().is_some_and(|section| section.sealed);
        if sealed || (follows == Some(1) && header.parent != anchor.head) {
            return Some(anchor.head);
        }
        let seen = anchor.last_seen.iter().map(|seen| (seen.generation, seen.head()));
        let left_out = seen.chain([(anchor.generation, anchor.head)]).find(|(generation, hash)| {
            header.is_step()
                && *generation > header.authority.since
                && !header.earlier.contains(hash)
        });
        let replaced = header.outcomes.iter().flat_map(|outcome| self.overlapping(outcome.prefix));
        let overtaken = replaced.map(|(_, a)| a).find(|a| a.generation >= header.generation);
        overtaken.map(|a| a.head).or(left_out.map(|(_, hash)| hash))
    }

    /// If `header` absorbs the sibling, the map must have followed that to the seal which it names.
    fn check_seal(&self, header: &Header) -> Result<(), Rejected> {
        let signers = header.authority.prefix;
        let Some(sibling) = signers.sibling().filter(|_| header.scope() != signers) else {
            return Ok(());
        };
        let has_sealed =
            self.anchors.get(&sibling).is_some_and(|a| Some(a.head) == header.absorbed_seal());
        has_sealed.then_some(()).ok_or(Rejected::Unconnected(sibling))
    }

    /// The anchors that share an address with `prefix`.
    pub(crate) fn overlapping(&self, prefix: Prefix) -> impl Iterator<Item = (&Prefix, &Anchor)> {
        let first = self.anchor(&prefix.first()).0;
        self.anchors.range(first..).take_while(move |(other, _)| other.overlaps(prefix))
    }

    /// Drops a quarter of the ended terms once they are too many. Age is counted within each prefix, or a
    /// section with a busy name would push out the terms of all others.
    fn forget_oldest_terms(&mut self) {
        let weight =
            |end: &TermEnd| 1 + end.earlier.as_ref().map_or(0, |it| it.len() / HASHES_PER_TERM);
        let is_due = self.ended.len() > MAX_ENDED || self.ended.len().is_multiple_of(WEIGH_EVERY);
        if !is_due || self.ended.values().map(weight).sum::<usize>() <= MAX_ENDED {
            return;
        }
        let mut ends = Vec::from_iter(self.ended.iter().map(|(term, end)| (end.generation, *term)));
        ends.sort_unstable_by_key(|(generation, (prefix, _))| (*prefix, *generation));
        let by_prefix = ends.chunk_by(|(_, (a, _)), (_, (b, _))| a == b);
        let mut aged = Vec::from_iter(by_prefix.flat_map(|ends| ends.iter().rev().enumerate()));
        aged.sort_unstable_by_key(|(later_terms, end)| (Reverse(*later_terms), *end));
        aged[..aged.len() / 4].iter().for_each(|(_, (_, term))| _ = self.ended.remove(term));
    }

    fn advance(&mut self, certified: &Arc<Certified>, signer: Hash, head: Hash) {
        let header = &certified.header;
        let generation = header.generation;
        let Anchor { last_seen, epoch, .. } =
            self.anchor(&header.authority.prefix.first()).1.clone();
        if header.is_step() {
            let replaced: BTreeMap<_, _> = (header.outcomes.iter())
                .flat_map(|outcome| self.overlapping(outcome.prefix))
                .map(|(prefix, anchor)| {
                    (*prefix, (anchor.authority, anchor.generation, anchor.head))
                })
                .collect();
            let since = header.authority.since.min(generation.saturating_sub(1));
            for (prefix, (term, generation, entry)) in replaced {
                self.anchors.remove(&prefix);
                // An absorbed side has ended in its seal, which the map may have from a checkpoint.
                let (since, cause) = (generation.saturating_sub(1), TermEndCause::CommitMerge);
                let end =
                    TermEnd { since, generation, entry, cause, earlier: None, was_lone: false };
                self.ended.entry((prefix, term)).or_insert(end).cause = cause;
            }
            let (cause, earlier) = (TermEndCause::OwnStep, Some(header.earlier[..].into()));
            let was_lone = header.authority.tolerated() == 0;
            let end = TermEnd { since, generation, entry: head, cause, earlier, was_lone };
            self.ended.insert((header.authority.prefix, signer), end);
            self.fresh_steps.push(certified.clone());
            self.forget_oldest_terms();
        }
        for outcome in &header.outcomes {
            let last_seen = last_seen.clone().filter(|old| old.prefix().contains(outcome.prefix));
            let anchor =
                Anchor { authority: outcome.authority, generation, head, last_seen, epoch };
            self.anchors.insert(outcome.prefix, anchor);
        }
    }
}

/// A state must be the one that its entry records.
fn check_state(section: &Section, certified: &Certified) -> Result<(), Rejected> {
    let fits = section.matches_header() && section.generation == certified.header.generation;
    fits.then_some(()).ok_or(Rejected::Malformed)
}

/// Even a certified header must leave the anchors tiling the space, and may take over nothing
/// but its 1-sibling.
fn check_outcomes(header: &Header) -> Result<(), Rejected> {
    let prefix = header.authority.prefix;
    let signer = header.authority.id();
    let renewed = header.outcomes.iter().all(|outcome| outcome.authority != signer);
    let possible = match header.outcomes[..] {
        [only] if header.is_seal() => only.prefix == prefix && !renewed && prefix.is_one_child(),
        _ if header.is_seal() => false,
        [only] if only.prefix == prefix => true,
        [only] => renewed && Some(only.prefix) == prefix.parent() && !prefix.is_one_child(),
        [zero, one] => renewed && Some([zero.prefix, one.prefix]) == prefix.children(),
        _ => false,
    };
    let is_bounded = header.earlier.len() < Authority::LONGEST_TERM;
    (possible && is_bounded).then_some(()).ok_or(Rejected::Malformed)
}
