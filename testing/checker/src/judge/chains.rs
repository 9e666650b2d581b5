//! Promises 3 and 4 for the history: replays every entry, and holds it against what nodes accepted.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::history::{Change, Entry, Intent, Observation, Slot, Vote, VoteKind};
use sectionstore_protocol::{Address, Hash, Prefix};

use super::facts::Facts;
use super::section::{Head, Section};
use super::{Check, Verdict};
use crate::record::{Kind, Millis, Span};

/// How long a node may know of an entry before it logs it, or a packet be on its way.
const LAG_MS: Millis = 2000;

pub struct Chains {
    /// Every generation of every section.
    pub sections: BTreeMap<Head, Section>,
    /// When each entry was there at the latest: when it or a later one was first accepted.
    pub born: BTreeMap<Hash, Millis>,
    by_prefix: BTreeMap<Prefix, Vec<Head>>,
}

impl Chains {
    pub fn replay(facts: &Facts) -> Self {
        let network = &facts.network;
        let mut sections =
            BTreeMap::from([((network.id(), Prefix::ROOT), Section::genesis(network))]);
        let mut entries: Vec<_> = facts.entries.iter().collect();
        entries.sort_by_key(|(_, entry)| entry.header().generation);
        for (hash, entry) in &entries {
            if let Some(state) = entry.refounded() {
                // It follows from no entry, and ends every chain under its prefix.
                let ended = sections.values_mut().filter(|old| old.next.is_empty());
                let ended = ended.filter(|old| old.prefix.overlaps(state.prefix()));
                ended.for_each(|old| old.next.push(**hash));
                sections.insert((**hash, state.prefix()), Section::founded(&state));
                continue;
            }
            let parents = parents(entry);
            let Some(parent) = sections.get(&parents[0]) else { continue };
            let sealed = parents.get(1).and_then(|head| sections.get(head));
            let made = parent.after(network, &entry.change, sealed);
            for (mut section, outcome) in made.into_iter().zip(&entry.header().outcomes) {
                section.slot = Slot { authority: outcome.authority, parent: **hash };
                sections.insert((**hash, section.prefix), section);
            }
            for head in parents {
                sections.entry(head).and_modify(|parent| parent.next.push(**hash));
            }
        }
        let mut born: BTreeMap<_, _> =
            facts.first_accepted.iter().map(|(h, s)| (*h, s.end)).collect();
        born.insert(network.id(), 0);
        for (hash, entry) in entries.iter().rev() {
            let time = *born.entry(**hash).or_insert(Millis::MAX);
            for (parent, _) in parents(entry) {
                let parent = born.entry(parent).or_insert(time);
                *parent = time.min(*parent);
            }
        }
        let mut by_prefix: BTreeMap<_, Vec<_>> = BTreeMap::new();
        sections.keys().for_each(|head| by_prefix.entry(head.1).or_default().push(*head));
        Self { sections, born, by_prefix }
    }

    /// Every generation that has covered `address`.
    pub fn covering(&self, address: &Address) -> impl Iterator<Item = &Section> {
        let prefixes = (0..=Prefix::MAX_DEPTH).map(|depth| Prefix::of(address, depth));
        let heads = prefixes.filter_map(|prefix| self.by_prefix.get(&prefix)).flatten();
        heads.map(|head| &self.sections[head])
    }

    /// From when `section` was surely there, until it had surely been superseded.
    pub fn life(&self, section: &Section) -> Span {
        let end = section.next.iter().map(|next| self.born[next]).min();
        Span { start: self.born[&section.slot.parent], end: end.unwrap_or(Millis::MAX) }
    }

    /// The sections at `time`.
    pub fn at(&self, time: Millis) -> Vec<&Section> {
        let is_current = |life: Span| life.start <= time && time < life.end;
        self.sections.values().filter(|section| is_current(self.life(section))).collect()
    }

    /// Whether nothing but empty entries has been accepted from just before `time` on.
    pub fn are_still(&self, facts: &Facts, time: Millis) -> bool {
        facts.first_accepted.iter().all(|(hash, first)| match facts.entries.get(hash) {
            Some(entry) => first.end + LAG_MS < time || kind(&entry.change) == "empty",
            // One that stays missing is reported by `check`.
            None => first.end + 10 * LAG_MS < time,
        })
    }

    pub fn check(&self, facts: &Facts, verdict: &mut Verdict) {
        self.check_accepted(facts, verdict);
        for Section { prefix, generation, next, .. } in self.sections.values() {
            if next.len() > 1 {
                let what =
                    format!("FORK: /{prefix} at {generation} is followed by all of {next:?}");
                verdict.violate(Check::Chain, what);
            }
        }
        let first_fault = facts.faults.iter().map(|(fault, _)| fault.span.start).min();
        for (hash, entry) in &facts.entries {
            let (prefix, generation) = (entry.header().authority.prefix, entry.header().generation);
            let name =
                format!("/{prefix} {generation} ({}, {hash:?})", facts.clock(self.born[hash]));
            let mut violate = |check, what| verdict.violate(check, format!("{name}: {what}"));
            if entry.refounded().is_some() {
                check_refounding(facts, entry, self.born[hash], &mut violate);
                verdict.count("entries under faults: re-founding", 1);
                continue;
            }
            let Some(parent) = self.sections.get(&parents(entry)[0]) else {
                violate(Check::Chain, "it does not descend from the genesis".into());
                continue;
            };
            self.check_step(*hash, entry, parent, &mut violate);
            check_certificate(facts, *hash, entry, parent, &mut violate);
            check_evidence(facts, entry, parent, &mut violate);
            if first_fault
                .is_some_and(|first| first < self.born[hash] && self.born[hash] <= facts.trials)
            {
                count(facts, entry, parent, verdict);
            }
        }
    }

    /// No two nodes differ on a generation, and each has the members that the replay has.
    fn check_accepted(&self, facts: &Facts, verdict: &mut Verdict) {
        let mut by_generation: BTreeMap<u64, BTreeSet<Head>> = BTreeMap::new();
        let mut complaints = BTreeSet::new();
        for accepted in &facts.accepted {
            let (prefix, generation, hash) = (accepted.prefix, accepted.generation, accepted.hash);
            let heads = by_generation.entry(generation).or_default();
            let is_new = heads.insert((hash, prefix));
            let complaint = match self.sections.get(&(hash, prefix)) {
                _ if is_new && heads.iter().any(|(h, p)| *h != hash && p.overlaps(prefix)) => {
                    "FORK, with"
                }
                Some(ours)
                    if (ours.generation, ours.members.len()) != (generation, accepted.members) =>
                {
                    "the entries make other members than a node has, in"
                }
                None if facts.end.is_some_and(|end| accepted.span.end < end) => "no chain has",
                _ => "",
            };
            if !complaint.is_empty() && complaints.insert((hash, complaint)) {
                let (node, when) = (accepted.node, facts.clock(accepted.span.end));
                let what =
                    format!("{complaint} /{prefix} {generation} {hash:?} ({node:?}, {when})");
                verdict.violate(Check::Chain, what);
            }
        }
        verdict.count("history: acceptances by honest nodes", facts.accepted.len());
    }

    /// The entry says that it makes what it does make, and no chain goes on after its seal.
    fn check_step(
        &self,
        hash: Hash,
        entry: &Entry,
        parent: &Section,
        violate: &mut impl FnMut(Check, String),
    ) {
        let header = entry.header();
        let made = header.outcomes.iter().map(|outcome| self.sections.get(&(hash, outcome.prefix)));
        let is_right =
            |made: Option<&Section>| made.is_some_and(|s| s.generation == header.generation);
        let outcomes = if matches!(*entry.change, Change::Split { .. }) { 2 } else { 1 };
        if made.filter(|made| is_right(*made)).count() != outcomes {
            violate(Check::Chain, "it names the wrong prefix or generation".into());
        }
        let is_fit = |head: &Head| {
            let is_sealed = self.sections.get(head).is_some_and(|section| section.is_sealed);
            is_sealed && parent.prefix.sibling() == Some(head.1)
        };
        if parent.is_sealed || !parents(entry)[1..].iter().all(is_fit) {
            violate(Check::Chain, "it follows a seal, or absorbs no sealed sibling".into());
        }
    }
}

/// The sections that `entry` continues: its own, and the one that it absorbs.
pub fn parents(entry: &Entry) -> Vec<Head> {
    let mut parents = vec![(entry.header().parent, entry.header().authority.prefix)];
    if let Change::CommitMerge { sealed, .. } = &*entry.change {
        parents.push((sealed.head(), sealed.prefix()));
    }
    parents
}

/// The root must have signed it, and the run must have asked for it.
fn check_refounding(
    facts: &Facts,
    entry: &Entry,
    born: Millis,
    violate: &mut impl FnMut(Check, String),
) {
    let prefix = entry.header().authority.prefix;
    let is_ordered = facts.faults.iter().any(|(fault, _)| {
        let is_there = fault.nodes.iter().all(|node| prefix.covers(node));
        fault.kind == Kind::Refounding && fault.span.start < born && is_there
    });
    if !is_ordered || entry.verify(&facts.network).is_err() {
        violate(Check::Authority, "nobody has ordered this re-founding".into());
    }
}

fn check_certificate(
    facts: &Facts,
    hash: Hash,
    entry: &Entry,
    parent: &Section,
    violate: &mut impl FnMut(Check, String),
) {
    let certificate = &entry.certified.certificate;
    let (slot, round) = (parent.slot, certificate.round);
    let vote = Vote { slot, round, kind: VoteKind::Precommit, value: Some(hash) };
    let signers = parent.signers(&facts.network, &vote, &certificate.precommits);
    if signers.len() < parent.quorum() {
        let what = format!("{} of {} elders signed", signers.len(), parent.seats.len());
        violate(Check::Quorum, what);
    }
    // All of its votes were cast after its parent was decided and its change was asked for, and
    // before its giver had it. An elder that accepts an entry late may have a late vote in its own.
    let before = facts.first_accepted.get(&slot.parent);
    let (Some(before), Some(end)) = (before, facts.certified(&hash)) else { return };
    let start = before.start.saturating_sub(LAG_MS).max(asked_for(facts, &entry.change));
    check_first_quorum(
        facts,
        parent,
        Span { start, end: facts.first_accepted[&hash].end },
        violate,
    );
    let voting = Span { start, end };
    for fault in facts.throughout(voting) {
        let hit = signers.iter().filter(|signer| fault.nodes.contains(signer)).count();
        match fault.kind {
            Kind::Partition if 0 < hit && hit < signers.len() => {
                violate(Check::Quorum, "its signers were on both sides of a partition".into());
            }
            Kind::StalledDisk if hit > 0 => {
                violate(Check::Durability, "an elder voted for it while no sync returned".into());
            }
            _ => {}
        }
    }
}

/// The record may have a later certificate than the one by which the entry was first accepted. But
/// some quorum must have been able to vote during `voting`, which ends with that acceptance.
fn check_first_quorum(
    facts: &Facts,
    parent: &Section,
    voting: Span,
    violate: &mut impl FnMut(Check, String),
) {
    let faults = |kind| facts.throughout(voting).filter(move |fault| fault.kind == kind);
    let mut able = Vec::from_iter(parent.seats.iter().map(|(elder, _)| elder));
    able.retain(|elder| !faults(Kind::StalledDisk).any(|stall| stall.nodes.contains(elder)));
    if able.len() < parent.quorum() {
        return violate(Check::Durability, "it was accepted while no quorum could sync".into());
    }
    for partition in faults(Kind::Partition) {
        let inside = able.iter().filter(|elder| partition.nodes.contains(elder)).count();
        if inside.max(able.len() - inside) < parent.quorum() {
            violate(Check::Quorum, "it was accepted while no side had a quorum".into());
        }
    }
}

/// A time before which nobody can have voted for `change`: a node in it had not yet been started,
/// or told to leave. Without this, the first height after a fault would never count as within it.
fn asked_for(facts: &Facts, change: &Change) -> Millis {
    let Change::Batch(batch) = change else { return 0 };
    let joins = batch.joins.iter().map(|j| (Kind::Join, j.invitation.address(&facts.network)));
    let leaves = batch.member_requests.iter().filter(|p| matches!(p.intent, Intent::Leave));
    let first_cause = |(kind, node)| {
        let causes = facts.faults.iter().filter(|(f, _)| f.kind == kind && f.nodes.contains(&node));
        causes.map(|(fault, _)| fault.span.start).min()
    };
    let intents = joins.chain(leaves.map(|member_request| (Kind::Leave, member_request.address)));
    intents.filter_map(first_cause).max().unwrap_or(0)
}

fn check_evidence(
    facts: &Facts,
    entry: &Entry,
    parent: &Section,
    violate: &mut impl FnMut(Check, String),
) {
    let header = entry.header();
    let seats = header.authority.seats.iter().map(|seat| (seat.address, seat.key));
    if !seats.eq(parent.seats.iter().copied()) || header.slot() != parent.slot {
        violate(Check::Authority, "it is not by the elders that were sitting".into());
    }
    if entry.change.hash() != header.change {
        violate(Check::Authority, "its change is not the one that was signed".into());
    }
    if let Some(what) = parent.unproved(&facts.network, &entry.change) {
        violate(Check::Authority, format!("there is no good evidence for {what}"));
    }
    let Change::Batch(batch) = &*entry.change else { return };
    for ban in &batch.bans {
        let was_rolled_back = |address: &Address| {
            facts.faults.iter().any(|(f, _)| f.kind == Kind::OldDisk && f.nodes.contains(address))
        };
        let mut seats = facts.entries.values().flat_map(|entry| &entry.header().authority.seats);
        if let Some(seat) = seats.find(|seat| seat.key == ban.voter())
            && !facts.liars.contains(&seat.address)
            && !was_rolled_back(&seat.address)
        {
            violate(Check::Conduct, format!("the honest {} has cast two votes", seat.address));
        }
    }
}

pub fn kind(change: &Change) -> &'static str {
    match change {
        Change::Batch(batch) if batch.changes() == 0 => "empty",
        Change::Batch(batch) if batch.changes() == batch.versions.len() => "versions",
        Change::Batch(_) => "members",
        Change::Handover { .. } => "handover",
        Change::Split { .. } => "split",
        Change::PrepareMerge { .. } => "pledge",
        Change::Seal { .. } => "seal",
        Change::CommitMerge { .. } => "merge",
        Change::Refound { .. } => "re-founding",
    }
}

fn count(facts: &Facts, entry: &Entry, parent: &Section, verdict: &mut Verdict) {
    verdict.count(format!("entries under faults: {}", kind(&entry.change)), 1);
    let liars = parent.seats.iter().filter(|(address, _)| facts.liars.contains(address)).count();
    let f = (parent.seats.len() - 1) / 3;
    if liars > f {
        verdict.count("OUTSIDE THE ASSUMPTIONS: entries with more than f liars seated", 1);
    } else if liars == f && f > 0 {
        verdict.count("entries with f liars seated", 1);
    }
    if let Change::Batch(batch) = &*entry.change {
        let found =
            |is: fn(&Observation) -> bool| batch.observations.iter().filter(|f| is(f)).count();
        verdict.count("members: admitted", batch.joins.len());
        let resizes = batch.member_requests.iter().filter(|member_request| {
            let is_adult = parent.members.get(&member_request.address).is_some_and(|m| m.is_adult);
            is_adult && matches!(member_request.intent, Intent::Serve(_) | Intent::Trim(_))
        });
        verdict.count("members: changed their radius", resizes.count());
        verdict.count("members: banned", batch.bans.len());
        verdict.count("members: removed", found(|f| matches!(f, Observation::Unreachable(_))));
        verdict.count("members: demoted", found(|f| matches!(f, Observation::Refuses(_))));
    }
}
