//! Records that are made up whole, and so need no processes. Each has a twin that the judge must pass.

use std::collections::BTreeSet;

use sectionstore_checker::content;
use sectionstore_checker::judge::{Check, judge};
use sectionstore_checker::record::{
    Accepted, Acknowledgment, Answer, Census, Disk, Event, Fault, Given, Holdings, Kind, Notice,
    Order, Read, Span, Written,
};
use sectionstore_protocol::chunk::footprint;
use sectionstore_protocol::history::{Change, Observation, Section};
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::{Address, Hash, Params};

use super::during;

const CHUNKS: u64 = 48;

/// One section of twelve adults, four of them elders, with no spares. Its chunks were saved at 10 s.
struct Story {
    cast: Cast,
    section: Section,
    events: Vec<Event>,
}

fn at(second: u64) -> Span {
    between(second, second)
}

fn between(start: u64, end: u64) -> Span {
    Span { start: start * 1000, end: end * 1000 }
}

impl Story {
    fn new() -> Self {
        let mut cast = Cast::new(Params { elders: 4, spares: 0, ..Params::default() });
        let (entries, section) = cast.grow(&Section::genesis(&cast.network), 1..12);
        let genesis = cast.network.genesis().clone();
        let mut events = vec![Event::Network { genesis, must_reshape: false }];
        events.extend(entries.into_iter().map(Event::Entry));
        events.extend((0..CHUNKS).map(|seed| {
            let outcome = Ok(Acknowledgment::Link);
            Event::Write(Written { seed, span: at(10), due: false, outcome })
        }));
        let mut story = Self { cast, section, events };
        story.decide(story.cast.succession(&story.section).unwrap(), 5);
        story
    }

    fn decide(&mut self, change: Change, second: u64) -> Hash {
        let (entry, mut next) = self.cast.decide(&self.section, change);
        self.section = next.remove(0);
        self.accept(self.cast.address(0), second);
        self.events.push(Event::Entry(entry));
        self.section.head()
    }

    fn accept(&mut self, node: Address, second: u64) {
        let section = &self.section;
        let (prefix, generation, hash) = (section.prefix(), section.generation, section.head());
        let (members, span) = (section.members.len(), at(second));
        self.events.push(Event::Accepted(Accepted {
            node,
            prefix,
            generation,
            hash,
            members,
            span,
        }));
    }

    fn holders(&self, seed: u64) -> Vec<Address> {
        let closest = self.section.closest(&content::address(seed), 5);
        closest.iter().map(|(adult, _)| *adult).collect()
    }

    /// A census in which each chunk is on its holders, until `doctor` has seen each disk.
    fn census(&mut self, second: u64, doctor: impl Fn(&Address, &mut Disk)) {
        let disks = self.section.members.iter().map(|(node, member)| {
            let seeds = (0..CHUNKS).filter(|seed| self.holders(*seed).contains(node));
            let (sound, damaged) = (seeds.map(content::address).collect(), BTreeSet::new());
            let mut disk = Disk { key: member.key, capacity: None, used: 1000, sound, damaged };
            doctor(node, &mut disk);
            (*node, disk)
        });
        self.events.push(Event::Census(Census {
            round: 1,
            span: at(second),
            disks: disks.collect(),
        }));
    }

    /// Whether `check` objects. No other may, but for that of a run's size.
    fn breaks(&self, check: Check) -> bool {
        let mut verdict = judge(&self.events, 0).unwrap();
        verdict.violations.remove(&Check::Vacuity);
        let objects = verdict.violations.remove(&check).is_some();
        assert!(verdict.violations.is_empty(), "{verdict}");
        objects
    }
}

#[test]
fn an_entry_that_no_quorum_can_have_made_is_not_excused_by_a_late_certificate() {
    for (kind, check) in [(Kind::StalledDisk, Check::Durability), (Kind::Partition, Check::Quorum)]
    {
        for (victims, is_wrong) in [(1, false), (2, true)] {
            let mut story = Story::new();
            let parent = story.decide(Change::empty(), 100);
            let elders = Vec::from_iter(story.section.authority.seats.iter().map(|s| s.address));
            during(&mut story.events, kind, &elders[..victims], between(50, 120));
            let (entry, by) = (story.decide(Change::empty(), 110), elders[0]);
            story.accept(by, 121);
            let given = |entry| Event::Given(Given { entry, by, at: 122_000 });
            story.events.extend([entry, parent].map(given));
            assert_eq!(story.breaks(check), is_wrong, "{kind:?} of {victims}");
        }
    }
}

#[test]
fn extra_copies_do_not_excuse_a_refused_write() {
    for has_extra_copies in [false, true] {
        let mut story = Story::new();
        story.census(20, |_, disk| {
            disk.capacity = Some(disk.used);
            if has_extra_copies {
                disk.sound = (0..CHUNKS).map(content::address).collect();
            }
        });
        let outcome = Err("the holders' disks are full".into());
        story.events.push(Event::Write(Written { seed: CHUNKS, span: at(30), due: true, outcome }));
        assert_eq!(story.breaks(Check::Recovery), has_extra_copies);
    }
}

#[test]
fn the_checker_passes_over_a_full_holder_only_if_it_can_do_nothing_and_the_next_has_the_chunk() {
    let flaws = [
        "it has room",
        "it is empty",
        "it has an extra copy",
        "there is a quorum",
        "four copies",
        "rot",
    ];
    for flaw in flaws.into_iter().chain([""]) {
        let (mut story, chunk) = (Story::new(), content::address(0));
        let elders = Vec::from_iter(story.section.authority.seats.iter().map(|s| s.address));
        let dead = &elders[..if flaw == "there is a quorum" { 0 } else { 2 }];
        during(&mut story.events, Kind::LostQuorum, dead, between(15, 200));
        let order = |chunk: &Address| {
            let adults = story.section.closest(chunk, 12).into_iter().map(|(adult, _)| adult);
            Vec::from_iter(adults.filter(|adult| !dead.contains(adult)))
        };
        let orders = Vec::from_iter((0..CHUNKS).map(content::address).map(|it| (it, order(&it))));
        let (full, next) = (orders[0].1[4], orders[0].1[5]);
        story.census(100, |node, disk| {
            let own = orders.iter().filter(|(_, order)| order[..5].contains(node));
            disk.sound = own.map(|(chunk, _)| *chunk).collect();
            if *node == full {
                disk.sound.retain(|it| *it != chunk && flaw != "it is empty");
                disk.damaged.extend((flaw == "rot").then_some(chunk));
                disk.sound.extend((flaw == "it has an extra copy").then(|| {
                    orders.iter().find(|(_, order)| !order[..5].contains(node)).unwrap().0
                }));
                let fits = matches!(flaw, "it has room" | "it is empty");
                let room = footprint(content::length(0) as u32) - u64::from(!fits);
                disk.capacity = Some(disk.used + 400 * disk.sound.len() as u64 + room);
            } else if flaw == "it is empty" {
                disk.sound.extend(orders.iter().map(|(chunk, _)| *chunk));
            } else if *node == next && flaw != "four copies" {
                disk.sound.insert(chunk);
            }
        });
        let Some(Event::Census(census)) = story.events.last_mut() else { unreachable!() };
        census.disks.retain(|node, _| !dead.contains(node));
        assert_eq!(story.breaks(Check::Placement), !flaw.is_empty(), "{flaw}");
    }
}

#[test]
fn a_repair_closes_the_checkers_window() {
    for kind in [Kind::EmptyDisk, Kind::Corruption] {
        // The first holder gets the chunk back only in the first story, and the others in both.
        for is_repaired in [true, false] {
            let (mut story, chunk) = (Story::new(), content::address(0));
            let gain = |node, second| {
                let (at, gained, lost) = (at(second).end, vec![chunk], Vec::new());
                Event::Holdings(Holdings { node, at, gained, lost })
            };
            let holders = story.holders(0);
            story.events.extend(holders.iter().map(|node| gain(*node, 11)));
            for (node, second) in holders.iter().zip([100, 250, 400, 550]) {
                let (nodes, chunks, span) = ([*node].into(), [chunk].into(), at(second));
                let fault = Fault { id: second, kind, nodes, chunks, span };
                story.events.extend([Event::Fault(fault), Event::Undone(second, span)]);
                story.events.extend((is_repaired || second > 100).then(|| gain(*node, second + 1)));
            }
            story.census(600, |_, disk| _ = disk.sound.remove(&chunk));
            assert_eq!(story.breaks(Check::Survival), is_repaired, "{kind:?}");
        }
    }
}

#[test]
fn the_checker_holds_rot_to_the_three_minutes() {
    for still_damaged in [3, 1, 0] {
        let (mut story, chunk) = (Story::new(), content::address(0));
        let holders = story.holders(0);
        let nodes = BTreeSet::from_iter(holders.iter().copied().take(3));
        let (kind, chunks) = (Kind::Corruption, [chunk].into());
        let fault = Fault { id: 1, kind, nodes, chunks, span: at(100) };
        story.events.extend([Event::Fault(fault), Event::Undone(1, at(100))]);
        story.census(280, |node, disk| {
            if holders[..still_damaged].contains(node) {
                disk.damaged.extend(disk.sound.take(&chunk));
            }
        });
        assert_eq!(story.breaks(Check::Placement), still_damaged > 0);
    }
}

#[test]
fn the_checker_objects_to_the_removal_of_a_healthy_node() {
    // A fault, whether it hits the node, how many elders it hits, its end, and whether it is an excuse.
    let stories = [
        None,
        Some((Kind::Kill, true, 0, 195, true)),
        Some((Kind::Kill, true, 0, 150, false)),
        Some((Kind::Kill, false, 1, 195, false)),
        Some((Kind::Replace, true, 0, 150, true)),
        Some((Kind::EmptyDisk, true, 0, 150, true)),
        Some((Kind::Join, true, 0, 195, false)),
        Some((Kind::FullDisk, true, 0, 195, false)),
        Some((Kind::Partition, true, 1, 195, true)),
        Some((Kind::Partition, true, 2, 195, false)),
        Some((Kind::Partition, false, 3, 195, true)),
        Some((Kind::Partition, false, 2, 195, false)),
        Some((Kind::Loss, true, 0, 195, true)),
        Some((Kind::Loss, false, 2, 195, false)),
        Some((Kind::Outside, true, 0, 195, true)),
        Some((Kind::Outside, true, 0, 150, false)),
        Some((Kind::Outside, false, 2, 195, false)),
    ];
    for fault in stories {
        let mut story = Story::new();
        let elders = Vec::from_iter(story.section.authority.seats.iter().map(|s| s.address));
        let node = *story.section.members.keys().find(|node| !elders.contains(node)).unwrap();
        if let Some((kind, hits_it, hit_elders, end, _)) = fault {
            let victims = elders[..hit_elders].iter().copied().chain(hits_it.then_some(node));
            during(&mut story.events, kind, &Vec::from_iter(victims), between(140, end));
        }
        story.decide(Change::empty(), 190);
        story.decide(story.cast.find(&story.section, &[Observation::Unreachable(node)]), 200);
        let is_excused = fault.is_some_and(|(.., is_an_excuse)| is_an_excuse);
        assert_eq!(story.breaks(Check::Conduct), !is_excused, "{fault:?}");
    }
}

#[test]
fn the_checker_holds_a_gateway_to_a_withdrawal_within_seconds() {
    for (second, is_late) in [(700, true), (121, true), (119, false)] {
        for by_gateway in [true, false] {
            let (mut story, bytes) = (Story::new(), content::file([0]));
            let (hash, length) = (content::hash(&bytes), bytes.len());
            let answer = Answer::Bytes { hash, length, cut: false };
            let (rest, span) = (Vec::new(), at(second));
            story.events.extend([
                Event::Notice(Notice { seed: 0, order: Order::Withdraw, span: at(100) }),
                Event::Read(Read {
                    seed: 0,
                    rest,
                    range: None,
                    by_gateway,
                    span,
                    due: false,
                    answer,
                }),
            ]);
            let holders = story.holders(0);
            during(&mut story.events, Kind::Partition, &holders, between(90, 800));
            assert_eq!(story.breaks(Check::Notices), is_late, "at {second} s");
        }
    }
}
