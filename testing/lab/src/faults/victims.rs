//! Whom a fault hits.
//!
//! Faults that are undone may hit any number of elders: a section may stop, and must go on
//! afterwards. Those that lose a key or its votes keep within f, together with the liars.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_checker::record::Kind;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::{Address, Hash, PublicKey};

use crate::fleet::Fleet;
use crate::kit::ZONES;

/// Liars are of one zone, so the cap on a zone's seats keeps them within f.
pub const LIARS_ZONE: usize = 1;

pub struct Victims<'a> {
    pub rng: &'a mut fastrand::Rng,
    pub fleet: &'a Fleet,
    pub sections: &'a [Section],
    /// Running nodes whose processes and disks no fault has.
    pub free: BTreeMap<Address, usize>,
    /// Keys that are lost, or were rolled back a short while ago.
    pub spent: BTreeSet<PublicKey>,
}

impl Victims<'_> {
    /// The nodes for a fault of `kind`. None if it cannot be done now.
    pub fn choose(&mut self, kind: Kind) -> Vec<usize> {
        let Some(section) = self.rng.choice(self.sections) else { return Vec::new() };
        let seats: Vec<_> = section.authority.seats.iter().map(|seat| seat.address).collect();
        let members: Vec<_> = section.members.keys().copied().collect();
        let all: Vec<_> = self.fleet.running().map(|(_, node)| node.address).collect();
        let few = self.rng.usize(1..=3);
        let targets = if self.rng.bool() { &seats } else { &members };
        match kind {
            Kind::Kill | Kind::Pause | Kind::SlowDisk => self.some(targets, few),
            // More than f, or certificates would simply be made of the others' votes.
            Kind::StalledDisk => self.some(targets, (seats.len() - 1) / 3 + 1),
            Kind::Corruption => self.neighbours(&members, few),
            Kind::FullDisk => self.neighbours(&members, 2 * few),
            Kind::OldDisk | Kind::Replace => {
                let victims = self.some(targets, 1);
                self.within_f(section, victims)
            }
            Kind::EmptyDisk => {
                let victims = self.neighbours(&members, few);
                self.within_f(section, victims)
            }
            Kind::Leave => self.leavers(),
            Kind::Join => self.joiners(),
            Kind::Zone => {
                let zone = self.rng.usize(..ZONES);
                self.free.values().copied().filter(|index| index % ZONES == zone).collect()
            }
            Kind::Blackout => self.some(&members, usize::MAX),
            Kind::LostQuorum => self.some(&seats, (seats.len() - 1) / 3 + few),
            Kind::Partition | Kind::OneWay | Kind::Loss | Kind::Delay | Kind::Clock => {
                let pool = if self.rng.u8(..4) == 0 { &all } else { &members };
                let percent = self.rng.u8(15..60);
                let nodes = self.fleet.running().filter(|(_, node)| {
                    let can = kind != Kind::Clock || node.clock.is_some();
                    can && pool.contains(&node.address) && self.rng.u8(..100) < percent
                });
                nodes.map(|(index, _)| index).collect()
            }
            Kind::Refounding => self.some(&seats, (seats.len() - 1) / 3 + 3),
            Kind::Night => {
                let is_sleeper =
                    |member: &&Address| self.free.get(member).is_some_and(|i| i % 3 == 2);
                let sleepers = Vec::from_iter(members.iter().filter(is_sleeper).copied());
                let victims = self.some(&sleepers, 1);
                self.within_f(section, victims)
            }
            Kind::Liar | Kind::Outside => Vec::new(),
        }
    }

    fn some(&mut self, among: &[Address], count: usize) -> Vec<usize> {
        let mut free: Vec<_> = among.iter().filter_map(|a| self.free.get(a).copied()).collect();
        self.rng.shuffle(&mut free);
        free.truncate(count);
        free
    }

    /// Nodes that hold the same chunks.
    fn neighbours(&mut self, members: &[Address], count: usize) -> Vec<usize> {
        let Some(centre) = self.rng.choice(members) else { return Vec::new() };
        let mut members = members.to_vec();
        members.sort_by_key(|member| member.distance(centre));
        self.some(&members[..count.min(members.len())], count)
    }

    /// As many of `victims` as `section` can lose for good. The founder has no invite to return on.
    fn within_f(&self, section: &Section, mut victims: Vec<usize>) -> Vec<usize> {
        let seats = &section.authority.seats;
        let is_seated = |address| seats.iter().any(|seat| seat.address == address);
        let liars = self.fleet.nodes.values().filter(|n| n.liar.is_some() && is_seated(n.address));
        let spent = seats.iter().filter(|seat| self.spent.contains(&seat.key));
        let mut room = ((seats.len() - 1) / 3).saturating_sub(liars.count() + spent.count());
        victims.retain(|index| {
            let seated = usize::from(is_seated(self.fleet.kit.address(*index)));
            let fits = *index != 0 && seated <= room;
            room -= if fits { seated } else { 0 };
            fits
        });
        victims
    }

    /// Enough of the smallest section that it must merge.
    fn leavers(&mut self) -> Vec<usize> {
        let merge_at = usize::from(self.fleet.kit.network.params().merge_at);
        let sections = self.sections.iter().filter(|section| section.prefix().depth() > 0);
        let Some(section) = sections.min_by_key(|s| s.adults().count()) else { return Vec::new() };
        let adults: Vec<_> = section.adults().map(|(address, _)| *address).collect();
        self.some(&adults, (adults.len() + 1).saturating_sub(merge_at))
    }

    /// Unused invites that let the largest section split.
    fn joiners(&self) -> Vec<usize> {
        let largest = self.sections.iter().max_by_key(|section| section.members.len());
        let mut joiners = Vec::new();
        for (section, half) in largest.iter().flat_map(|section| {
            section.prefix().children().into_iter().flatten().map(move |half| (section, half))
        }) {
            let split_at = usize::from(section.seating(self.fleet.kit.network.params()).split_at);
            let members = section.members.keys().filter(|member| half.covers(member)).count();
            let unused = unused(self.fleet).filter(|i| half.covers(&self.fleet.kit.address(*i)));
            joiners.extend(unused.take(split_at.saturating_sub(members)));
        }
        joiners
    }
}

/// Unused invites of the liars' zone, as a coalition would pick them from all that it could get: those
/// that rank high enough for a seat, in threes that are neighbours and so hold the same chunks.
///
/// A zone gets only f - 1 seats, so the best invite of all other zones is added. Its section then has f.
pub fn coalition(fleet: &Fleet, count: usize) -> Vec<usize> {
    let mut ranked = Vec::from_iter(unused(fleet));
    ranked.sort_by_cached_key(|index| Hash::of("rank", &fleet.kit.address(*index)));
    let (mut invites, others): (Vec<_>, Vec<_>) =
        ranked.into_iter().partition(|index| index % ZONES == LIARS_ZONE);
    invites.truncate(invites.len() / 4);
    invites.sort_by_cached_key(|index| fleet.kit.address(*index));
    let stretches = invites.chunks(invites.len().div_ceil(count.div_ceil(3)));
    let threes = stretches.flat_map(|stretch| stretch.iter().take(3)).take(count);
    threes.chain(others.first()).copied().collect()
}

/// The invites that no node has.
pub fn unused(fleet: &Fleet) -> impl Iterator<Item = usize> {
    (1..fleet.kit.invites.len()).filter(|index| !fleet.nodes.contains_key(index))
}
