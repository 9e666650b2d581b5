//! Records that are made up whole, and so need no processes. The expected failures are those that the
//! judge should object to, and does not: see `journal/bug-judges-excuse-too-much.md`.

use std::collections::BTreeSet;

use sectionstore_checker::content;
use sectionstore_checker::judge::{Check, judge};
use sectionstore_checker::record::{
    Accepted, Acknowledgment, Answer, Census, Disk, Event, Fault, Given, Holdings, Kind, Notice,
    Order, Read, Span, Written,
};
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
#[should_panic(expected = "a loss is excused by failures that had been repaired")]
fn a_repair_closes_the_checkers_window() {
    let (mut story, chunk) = (Story::new(), content::address(0));
    // Each holder has the chunk again a second after losing its disk, and minutes before the next does.
    for (node, second) in story.holders(0).into_iter().zip([100, 250, 400, 550]) {
        during(&mut story.events, Kind::EmptyDisk, &[node], at(second));
        let (at, gained, lost) = (at(second + 1).end, vec![chunk], Vec::new());
        story.events.push(Event::Holdings(Holdings { node, at, gained, lost }));
    }
    story.census(600, |_, disk| _ = disk.sound.remove(&chunk));
    assert!(story.breaks(Check::Survival), "a loss is excused by failures that had been repaired");
}

#[test]
#[should_panic(expected = "a chunk passes with two sound copies")]
fn the_checker_holds_rot_to_the_three_minutes() {
    let (mut story, chunk) = (Story::new(), content::address(0));
    let nodes = BTreeSet::from_iter(story.holders(0).into_iter().take(3));
    let (kind, chunks) = (Kind::Corruption, [chunk].into());
    let fault = Fault { id: 1, kind, nodes: nodes.clone(), chunks, span: at(100) };
    story.events.extend([Event::Fault(fault), Event::Undone(1, at(100))]);
    story.census(280, |node, disk| {
        if nodes.contains(node) {
            disk.damaged.extend(disk.sound.take(&chunk));
        }
    });
    assert!(story.breaks(Check::Placement), "a chunk passes with two sound copies");
}

#[test]
#[should_panic(expected = "a removal passes in a run without faults")]
fn the_checker_objects_to_the_removal_of_a_healthy_node() {
    let mut story = Story::new();
    let is_seated =
        |node: &Address| story.section.authority.seats.iter().any(|s| s.address == *node);
    let node = *story.section.members.keys().find(|node| !is_seated(node)).unwrap();
    story.decide(story.cast.find(&story.section, &[Observation::Unreachable(node)]), 100);
    assert!(story.breaks(Check::Conduct), "a removal passes in a run without faults");
}

#[test]
#[should_panic(expected = "a record passes that is served ten minutes after its withdrawal")]
fn the_checker_holds_a_gateway_to_a_withdrawal_within_seconds() {
    let (mut story, bytes) = (Story::new(), content::file([0]));
    let answer = Answer::Bytes { hash: content::hash(&bytes), length: bytes.len(), cut: false };
    let (rest, span) = (Vec::new(), at(700));
    story.events.extend([
        Event::Notice(Notice { seed: 0, order: Order::Withdraw, span: at(100) }),
        Event::Read(Read {
            seed: 0,
            rest,
            range: None,
            by_gateway: true,
            span,
            due: false,
            answer,
        }),
    ]);
    let objects = story.breaks(Check::Notices);
    assert!(objects, "a record passes that is served ten minutes after its withdrawal");
}
