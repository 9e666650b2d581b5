//! Promises 1 and 5 for the disks: what a census must show.
//!
//! A chunk must be on the first five *usable* adults in its order. An adult is not usable if it withholds its
//! chunks, if it lacks this one and is a liar or its disk stays full, or if it is gone and its section
//! has no quorum to remove it. Without a quorum it cannot shrink either, so one that a holder's copies
//! have filled is passed over, but only for a chunk that no longer fits, and that five usable adults have.
//! A file that the checker damaged behind a node's back is no copy,
//! and gets no more time than a missing one. What a holder on a lost host has is not known,
//! and is counted as that. Nobody takes its place, and the other holders are checked as ever.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sectionstore_protocol::Address;
use sectionstore_protocol::chunk::footprint;

use super::chains::Chains;
use super::facts::Facts;
use super::section::Section;
use super::{Check, HOLDERS, RECEIPTS, REPAIR_MS, Verdict};
use crate::content;
use crate::record::{Census, Disk, Event, Fault, Kind, Millis, Span, Written};

/// A node whose own copies take less of its capacity than this may not refuse a publisher.
const FULL_PERCENT: u64 = 80;
/// A file's inode and name count against the capacity, but a census measures only its blocks.
const METADATA: u64 = 400;

struct Scene<'a> {
    facts: &'a Facts<'a>,
    census: &'a Census,
    /// The faults that stay in force.
    lasting: Vec<&'a Fault>,
    /// The nodes of lost hosts that the census lacks.
    unseen: BTreeSet<Address>,
}

pub fn check(facts: &Facts, chains: &Chains, census: &Census, verdict: &mut Verdict) {
    let (round, time) = (census.round, census.span.start);
    let calm = facts.calm_since(time);
    let name = format!("round {round}, {} s into the calm", (census.span.end - calm) / 1000);
    if census.span.end > calm + REPAIR_MS {
        verdict.violate(Check::Vacuity, format!("{name}: that census is too late"));
    }
    let lasts = |(fault, undone): &&(&Fault, Span)| {
        // Neither of these excuses anything.
        let is_usual = matches!(fault.kind, Kind::Liar | Kind::Night);
        !is_usual && fault.span.end <= time && time < undone.start
    };
    let lasting = Vec::from_iter(facts.faults.iter().filter(lasts).map(|(fault, _)| *fault));
    let lost = facts.lost.iter().filter(|lost| lost.is_unseen_by(census));
    let unseen = lost.flat_map(|lost| lost.nodes.clone()).collect();
    let sections = chains.at(time);
    let scene = Scene { facts, census, lasting, unseen };
    let copies = copies(facts, census);
    let (mut misplaced, mut debtors) = (Vec::new(), BTreeMap::new());
    for &(write, chunk) in facts.saved.values().filter(|(w, _)| w.span.end + facts.skew < time) {
        let copies = copies.get(&chunk).copied().unwrap_or(0);
        let name = format!("{name}: {chunk}, saved at {},", facts.clock(write.span.end));
        let section = sections.iter().find(|section| section.prefix.covers(&chunk));
        let unseen = section.map_or(0, |section| scene.unseen_holders(section, &chunk));
        if unseen > 0 {
            verdict.count(format!("NOT CHECKED: round {round}: copies on lost hosts"), unseen);
        }
        let due = if write.span.end <= calm { HOLDERS } else { RECEIPTS };
        if copies == 0 && unseen >= due {
            verdict.count(format!("NOT CHECKED: round {round}: chunks only on lost hosts"), 1);
        } else if copies == 0 && is_excused(facts, chains, write) {
            verdict.count(format!("OUTSIDE THE ASSUMPTIONS: chunks lost by round {round}"), 1);
        } else if copies == 0 && is_with_sleepers(facts, chains, write, census.span) {
            verdict.count(format!("round {round}: chunks only on nodes that were off"), 1);
        } else if copies == 0 {
            verdict.violate(Check::Survival, format!("{name} is on no running node"));
        } else if write.span.end <= calm {
            let Some(section) = section else {
                verdict.violate(Check::Placement, format!("{name} has no section"));
                continue;
            };
            let lacking = scene.lacking(section, &chunk);
            verdict.count("copies: chunks checked", usize::from(time < facts.trials));
            debtors.extend(lacking.iter().map(|node| (*node, *section)));
            if !lacking.is_empty() {
                let what = format!("{name} has {copies} copies, none on {lacking:?}");
                let needs = footprint(content::length(write.seed) as u32);
                misplaced.push((*section, chunk, needs, format!("{what} of /{}", section.prefix)));
            }
        }
    }
    debtors.retain(|node, section| scene.cannot_make_room(section, node));
    for (section, chunk, needs, what) in misplaced {
        let has = |node: &Address| scene.has(node, &chunk);
        let is_full = |it: &Address| debtors.contains_key(it) && scene.room(it) < needs;
        let is_asked = |it: &Address| has(it) || scene.has_rotten(it, &chunk) || !is_full(it);
        let others = scene.usable(section, &chunk).filter(is_asked);
        if others.take(HOLDERS).filter(has).count() == HOLDERS {
            verdict.count(format!("round {round}: chunks beyond a holder that cannot shrink"), 1);
        } else {
            verdict.violate(Check::Placement, what);
        }
    }
    for (node, Disk { used, capacity, .. }) in &census.disks {
        if let Some(capacity) = capacity.filter(|capacity| used > capacity) {
            verdict.violate(Check::Capacity, format!("{name}: {node} uses {used} of {capacity}"));
        }
    }
    for node in scene.strays(&sections) {
        verdict.violate(Check::Recovery, format!("{name}: {node} runs, but is no member"));
    }
    verdict
        .count(format!("round {round}: seconds of calm"), (census.span.end - calm) as usize / 1000);
    verdict.count(format!("round {round}: nodes"), census.disks.len());
    verdict.count(format!("round {round}: sections"), sections.len());
}

/// The sound copies of each chunk on honest nodes.
pub fn copies(facts: &Facts, census: &Census) -> HashMap<Address, usize> {
    let honest = census.disks.iter().filter(|(node, _)| !facts.liars.contains(node));
    let mut copies = HashMap::new();
    for chunk in honest.flat_map(|(_, disk)| &disk.sound) {
        *copies.entry(*chunk).or_default() += 1;
    }
    copies
}

/// Whether the census before `write` shows that its holders cannot give four receipts, and that the
/// section's disks are full together too. Extra copies do not count, as a node must delete those.
pub fn lacks_room(facts: &Facts, chains: &Chains, write: &Written) -> bool {
    let (chunk, time) = (content::address(write.seed), write.span.start);
    let census = facts.censuses.values().rfind(|census| census.span.start < time);
    let Some(census) = census else { return false };
    let (sections, keepers) = (chains.at(time), facts.network.params().copies());
    let is_extra = |node: &Address, chunk: &Address| {
        let section = sections.iter().find(|section| section.prefix.covers(chunk));
        let order = section.into_iter().flat_map(|section| section.order(chunk));
        let ahead = order.take_while(|adult| adult != node).filter_map(|a| census.disks.get(&a));
        ahead.filter(|disk| disk.sound.contains(chunk)).count() >= keepers
    };
    // A census has no chunk's length, so this takes them to be equal.
    let needed = |(node, disk): (&Address, &Disk)| {
        let extra = disk.sound.iter().filter(|chunk| is_extra(node, chunk)).count();
        disk.used - disk.used * extra as u64 / disk.sound.len().max(1) as u64
    };
    let are_full = |nodes: &[Address]| {
        let disks = nodes.iter().filter_map(|node| census.disks.get_key_value(node));
        let capacity: Option<u64> = disks.clone().map(|(_, disk)| disk.capacity).sum();
        let used: u64 = disks.map(needed).sum();
        capacity.is_some_and(|most| most > 0 && used >= most / 100 * FULL_PERCENT)
    };
    sections.iter().filter(|section| section.prefix.covers(&chunk)).any(|section| {
        let adults = section.order(&chunk);
        let full_holders = adults.chunks(1).take(HOLDERS).filter(|holder| are_full(holder));
        full_holders.count() > HOLDERS - RECEIPTS && are_full(&adults)
    })
}

impl Scene<'_> {
    /// Those who should have `chunk`, and do not.
    fn lacking(&self, section: &Section, chunk: &Address) -> Vec<Address> {
        let holders = self.usable(section, chunk).take(HOLDERS);
        holders.filter(|node| !self.has(node, chunk) && !self.unseen.contains(node)).collect()
    }

    fn has(&self, node: &Address, chunk: &Address) -> bool {
        self.census.disks.get(node).is_some_and(|disk| disk.sound.contains(chunk))
    }

    /// Mending that takes no room.
    fn has_rotten(&self, node: &Address, chunk: &Address) -> bool {
        self.census.disks.get(node).is_some_and(|disk| disk.damaged.contains(chunk))
    }

    /// Whether the lasting faults keep `section` from deciding anything.
    fn is_stuck(&self, section: &Section) -> bool {
        let able = section.seats.iter().filter(|(node, key)| {
            let runs = self.census.disks.get(node).is_some_and(|disk| disk.key == *key);
            runs && !self.is_full(node) && !self.facts.liars.contains(node)
        });
        !self.lasting.is_empty() && (able.count() < section.quorum() || section.is_sealed)
    }

    /// The usable adults, in the order of `chunk`.
    fn usable(&self, section: &Section, chunk: &Address) -> impl Iterator<Item = Address> {
        let is_stuck = self.is_stuck(section);
        section.order(chunk).into_iter().filter(move |node| {
            let key = section.members[node].key;
            let is_gone = self.census.disks.get(node).is_none_or(|disk| disk.key != key);
            let may_lack = self.facts.liars.contains(node) || self.is_full(node);
            let fails =
                self.facts.withholders.contains(node) || self.facts.unreliable.contains(node);
            let cannot = fails || may_lack && !self.has(node, chunk);
            !(cannot || is_gone && is_stuck)
        })
    }

    /// What is left of the capacity of a node that the census has.
    fn room(&self, node: &Address) -> u64 {
        let Disk { capacity, used, sound, damaged, .. } = &self.census.disks[node];
        let taken = used + METADATA * (sound.len() + damaged.len()) as u64;
        capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(taken))
    }

    /// Whether `node` is a holder of all that it has, and can get no smaller radius.
    fn cannot_make_room(&self, section: &Section, node: &Address) -> bool {
        let holds = |chunk: &Address| {
            let mut holders = self.usable(section, chunk).take(HOLDERS);
            section.prefix.covers(chunk) && holders.any(|holder| holder == *node)
        };
        self.census.disks.get(node).is_some_and(|disk| {
            self.is_stuck(section) && disk.sound.iter().chain(&disk.damaged).all(holds)
        })
    }

    fn unseen_holders(&self, section: &Section, chunk: &Address) -> usize {
        let holders = section.order(chunk).into_iter().take(HOLDERS);
        holders.filter(|holder| self.unseen.contains(holder)).count()
    }

    fn is_full(&self, node: &Address) -> bool {
        self.lasting.iter().any(|fault| fault.kind == Kind::FullDisk && fault.nodes.contains(node))
    }

    /// Honest nodes that have not got back in, though nothing stands in their way.
    fn strays(&self, sections: &[&Section]) -> Vec<Address> {
        let strays = self.census.disks.iter().filter(|(node, disk)| {
            let mut members = sections.iter().filter_map(|section| section.members.get(node));
            !members.any(|member| member.key == disk.key) && !self.facts.liars.contains(node)
        });
        strays.map(|(node, _)| *node).filter(|_| self.lasting.is_empty()).collect()
    }
}

/// Whether promise 1 lets this chunk be lost: more than three of its holders lied or lost their
/// copies in one repair window. A window closes once five holders are seen to have the chunk again.
/// A census closes it too, and so do three minutes.
pub fn is_excused(facts: &Facts, chains: &Chains, write: &Written) -> bool {
    windows(facts, chains, write, &[]).iter().any(|failed| failed.len() >= RECEIPTS)
}

/// Whether promise 1 lets this chunk be out of reach for `span`, and it was no more than that. More
/// than three of its holders have failed in one repair window, some by being off for all of `span`,
/// and the first census after their return has it again. A night alone must cost no copy.
pub fn is_with_sleepers(facts: &Facts, chains: &Chains, write: &Written, span: Span) -> bool {
    let off = facts.throughout(span).filter(|f| matches!(f.kind, Kind::Night | Kind::LostQuorum));
    let (chunk, off) = (content::address(write.seed), Vec::from_iter(off.map(|fault| fault.id)));
    let is_seen = |census: &Census| {
        let mut honest = census.disks.iter().filter(|(node, _)| !facts.liars.contains(node));
        honest.any(|(_, disk)| disk.sound.contains(&chunk))
    };
    let before = facts.censuses.values().rfind(|census| census.span.start <= span.start);
    let is_back = |failed: &Failed| {
        let sleepers = failed.values().flatten().filter(|(fault, _)| off.contains(&fault.id));
        let Some(returned) = sleepers.map(|(_, undone)| undone.end).max() else { return false };
        facts.censuses.values().find(|census| returned <= census.span.start).is_some_and(is_seen)
    };
    before.is_some_and(|census| !is_seen(census))
        && windows(facts, chains, write, &off).iter().any(|failed| {
            let is_a_night = failed.values().flatten().all(|(fault, _)| fault.kind == Kind::Night);
            failed.len() >= RECEIPTS && !is_a_night && is_back(failed)
        })
}

/// The holders that have failed in one repair window, each with its faults and when those were undone.
type Failed<'a> = BTreeMap<Address, Vec<(&'a Fault, Span)>>;

/// The repair windows of the chunk of `write`. The faults with the ids in `also` count as failures too.
fn windows<'a>(
    facts: &Facts<'a>,
    chains: &Chains,
    write: &Written,
    also: &[u64],
) -> Vec<Failed<'a>> {
    let chunk = content::address(write.seed);
    let holders_at = |time: Millis| {
        let sections = chains.at(time).into_iter().filter(|section| section.prefix.covers(&chunk));
        sections.flat_map(|section| section.order(&chunk).into_iter().take(HOLDERS))
    };
    let mut failures = Vec::new();
    for (fault, undone) in &facts.faults {
        let time = match fault.kind {
            Kind::Liar => write.span.end,
            Kind::EmptyDisk | Kind::Replace => fault.span.start,
            Kind::Corruption if fault.chunks.contains(&chunk) => fault.span.start,
            Kind::OldDisk if fault.span.start < write.span.end => undone.start,
            _ if also.contains(&fault.id) => fault.span.start,
            _ => continue,
        };
        if time >= write.span.start {
            let hit = holders_at(time).filter(|holder| fault.nodes.contains(holder));
            failures.extend(hit.map(|holder| (time, holder, (*fault, *undone))));
        }
    }
    failures.sort_unstable_by_key(|(time, ..)| *time);
    let looks = facts.events.iter().filter_map(|event| match event {
        Event::Holdings(look) if look.gained.contains(&chunk) => Some((look.at, look.node, true)),
        Event::Holdings(look) if look.lost.contains(&chunk) => Some((look.at, look.node, false)),
        _ => None,
    });
    let looks = Vec::from_iter(looks);
    // Only running nodes are looked at, so one that is under a fault may lack it.
    let has = |node: &Address, time: Millis| {
        let last = looks.iter().filter(|(at, of, _)| of == node && *at <= time).max();
        last.is_some_and(|(seen, _, has)| {
            *has && !facts.faults.iter().any(|(fault, undone)| {
                let has_begun = fault.nodes.contains(node) && fault.span.start < time;
                has_begun
                    && match fault.kind {
                        Kind::Join => false,
                        Kind::Liar | Kind::Replace => true,
                        Kind::Corruption => {
                            fault.chunks.contains(&chunk) && *seen <= fault.span.end
                        }
                        Kind::EmptyDisk | Kind::OldDisk => *seen <= undone.start,
                        _ => time <= undone.end,
                    }
            })
        })
    };
    let is_whole = |time| holders_at(time).filter(|holder| has(holder, time)).count() == HOLDERS;
    let was_closed = |from: Millis, to: Millis| {
        let times = looks.iter().map(|(at, ..)| *at).chain([to]);
        to - from > REPAIR_MS
            || facts.censuses.values().any(|c| (from..to).contains(&c.span.start))
            || times.filter(|time| from + facts.skew < *time && *time <= to).any(is_whole)
    };
    let windows = failures.chunk_by(|a, b| !was_closed(a.0, b.0)).map(|window| {
        let mut failed = Failed::new();
        window.iter().for_each(|(_, holder, why)| failed.entry(*holder).or_default().push(*why));
        failed
    });
    windows.collect()
}
