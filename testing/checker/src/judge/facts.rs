//! A record's events, sorted by what the checks ask of them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use sectionstore_protocol::history::Entry;
use sectionstore_protocol::{Address, Hash, Network};

use super::shares::Lost;
use crate::content;
use crate::record::{
    Accepted, Census, Event, Fault, Given, Kind, Millis, Notice, Order, Span, Written,
};

pub struct Facts<'a> {
    pub events: &'a [Event],
    pub network: Network,
    pub skew: Millis,
    pub entries: BTreeMap<Hash, &'a Entry>,
    /// Who gave each of them.
    pub given: BTreeMap<Hash, Given>,
    /// What honest nodes have accepted.
    pub accepted: Vec<&'a Accepted>,
    /// When the node that gave an entry had accepted it. A fleet has too many acceptances to search.
    accepted_by_giver: BTreeMap<Hash, Vec<Span>>,
    /// When the first of them accepted each entry.
    pub first_accepted: BTreeMap<Hash, Span>,
    /// The first acknowledged write of each seed that is never purged, and its chunk.
    pub saved: BTreeMap<u64, (&'a Written, Address)>,
    /// Each fault, and when it was undone.
    pub faults: Vec<(&'a Fault, Span)>,
    pub notices: Vec<&'a Notice>,
    pub liars: BTreeSet<Address>,
    /// Those of them that prove no chunk.
    pub withholders: BTreeSet<Address>,
    /// Those of them that may prove chunks, and are failed holders all the same.
    pub unreliable: BTreeSet<Address>,
    /// By round, with all machines together.
    pub censuses: BTreeMap<u32, Census>,
    pub lost: Vec<Lost>,
    /// When the trials began, or the end of time.
    pub trials: Millis,
    /// None if the run broke off.
    pub end: Option<Millis>,
    start: Millis,
}

impl<'a> Facts<'a> {
    pub fn gather(events: &'a [Event], skew: Millis) -> Result<Self> {
        let (mut genesis, mut trials, mut end) = (None, Millis::MAX, None);
        let (mut accepted, mut faults, mut notices) = (Vec::new(), Vec::new(), Vec::new());
        let (mut entries, mut undone) = (BTreeMap::new(), BTreeMap::new());
        let (mut saved, mut censuses) = (BTreeMap::new(), BTreeMap::new());
        let (mut withholders, mut unreliable) = (BTreeSet::new(), BTreeSet::new());
        let mut given = BTreeMap::new();
        for event in events {
            match event {
                Event::Network { genesis: this, .. } => genesis = Some(this.clone()),
                Event::End(time) => end = Some(end.map_or(*time, |end: Millis| end.min(*time))),
                Event::Trials(time) => trials = *time,
                Event::Accepted(this) => accepted.push(this),
                Event::Withholds(node) => withholders.extend([*node]),
                Event::Unreliable(node) => unreliable.extend([*node]),
                Event::Fault(fault) => faults.push(fault),
                Event::Notice(notice) => notices.push(notice),
                Event::Entry(entry) => drop(entries.insert(entry.header().hash(), entry)),
                Event::Given(this) => drop(given.insert(this.entry, *this)),
                Event::Undone(id, span) => drop(undone.insert(id, *span)),
                Event::Write(write) if write.outcome.is_ok() => {
                    let first: &mut &Written = saved.entry(write.seed).or_insert(write);
                    *first = std::cmp::min_by_key(*first, write, |write| write.span.end);
                }
                Event::Census(part) => {
                    let all = censuses.entry(part.round).or_insert_with(|| part.clone());
                    all.disks.extend(part.disks.clone());
                    all.span.start = all.span.start.min(part.span.start);
                    all.span.end = all.span.end.max(part.span.end);
                }
                _ => {}
            }
        }
        saved.retain(|seed, _| !notices.iter().any(|n| n.seed == *seed && n.order == Order::Purge));
        let liars = faults.iter().filter(|fault| fault.kind == Kind::Liar);
        let liars: BTreeSet<_> = liars.flat_map(|fault| fault.nodes.clone()).collect();
        accepted.retain(|accepted| !liars.contains(&accepted.node));
        let never = Span { start: Millis::MAX, end: Millis::MAX };
        let with_end = |fault: &'a Fault| (fault, undone.get(&fault.id).copied().unwrap_or(never));
        let chunks = content::addresses(&Vec::from_iter(saved.keys().copied()));
        Ok(Self {
            network: Network::new(genesis.context("no record names the network")?)?,
            accepted_by_giver: accepted_by_giver(&accepted, &given),
            first_accepted: first_accepted(&accepted),
            start: accepted.iter().map(|accepted| accepted.span.end).min().unwrap_or(0),
            faults: faults.into_iter().map(with_end).collect(),
            lost: Lost::gather(events),
            events,
            skew,
            entries,
            given,
            accepted,
            saved: saved
                .into_iter()
                .zip(chunks)
                .map(|((seed, w), chunk)| (seed, (w, chunk)))
                .collect(),
            notices,
            liars,
            withholders,
            unreliable,
            censuses,
            trials,
            end,
        })
    }

    /// The faults that were in force during all of `span`.
    pub fn throughout(&self, span: Span) -> impl Iterator<Item = &Fault> {
        let faults = self.faults.iter().filter(move |(fault, undone)| {
            fault.span.end + self.skew < span.start && span.end + self.skew < undone.start
        });
        faults.map(|(fault, _)| *fault)
    }

    /// When the certificate that the record has for `entry` was there at the latest. A node gives the
    /// one with which it has accepted the entry, unless a fault has made it fetch that again.
    pub fn certified(&self, entry: &Hash) -> Option<Millis> {
        let first = self.first_accepted.get(entry)?.end;
        let Some(Given { by, at, .. }) = self.given.get(entry) else { return Some(first) };
        let own = self.accepted_by_giver.get(entry).into_iter().flatten();
        let last = own.filter(|span| span.start <= *at).map(|span| span.end.min(*at)).max();
        let may_have_lost_it = |since: Millis| {
            self.faults.iter().any(|(fault, undone)| {
                let loses = matches!(fault.kind, Kind::OldDisk | Kind::EmptyDisk | Kind::Outside);
                loses && fault.nodes.contains(by) && fault.span.start <= *at && since <= undone.end
            })
        };
        Some(last.filter(|last| !may_have_lost_it(*last)).unwrap_or(*at))
    }

    /// When a fault last began or ended before `time`.
    pub fn calm_since(&self, time: Millis) -> Millis {
        let changes = self.faults.iter().flat_map(|(fault, undone)| [fault.span.end, undone.end]);
        changes.filter(|change| *change <= time).max().unwrap_or(0)
    }

    /// `time` as the seconds since the network started.
    pub fn clock(&self, time: Millis) -> String {
        format!("{:.1} s", time.saturating_sub(self.start) as f64 / 1000.0)
    }
}

fn accepted_by_giver(
    accepted: &[&Accepted],
    given: &BTreeMap<Hash, Given>,
) -> BTreeMap<Hash, Vec<Span>> {
    let mut spans: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for Accepted { node, hash, span, .. } in accepted {
        if given.get(hash).is_some_and(|given| given.by == *node) {
            spans.entry(*hash).or_default().push(*span);
        }
    }
    spans
}

fn first_accepted(accepted: &[&Accepted]) -> BTreeMap<Hash, Span> {
    let mut first = BTreeMap::new();
    for Accepted { hash, span, .. } in accepted {
        let first: &mut Span = first.entry(*hash).or_insert(*span);
        *first = Span { start: first.start.min(span.start), end: first.end.min(span.end) };
    }
    first
}
