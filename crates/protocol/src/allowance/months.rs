//! Seeded months of one home with 300 GB, which drive the real [`Allowance`] ten minutes at a time.
//!
//! The home has a 25,000th of the target's readers. A refusal here is stricter than a failed read, as a
//! gateway would ask the chunk's other keepers.

use std::time::Duration;

use super::{Allowance, Level, Reader};
use crate::io::Source;
use crate::wire::{Class, Refusal, Response};

const GB: u64 = 1_000_000_000;
const LIMIT: u64 = 300 * GB;
const CHUNK: u64 = 1 << 20;
const HOURS: u32 = 720;
const STEPS: u64 = 6;
/// Votes and repair, at Storj's churn.
const UPKEEP: u64 = 105 * GB;
/// What people read in an ordinary month: 45 TB a day, of which three quarters are uncached.
const PEOPLE: u64 = 40 * GB;
/// In each of an opening day's three hours: 1,500 uncached records of 2 MiB a second.
const OPENING_HOUR: u64 = 453_000_000;
/// What 20 Mbit/s carry in a step.
const UPLINK: u64 = 9 * GB / STEPS;
const WEEKS_PART: u64 = LIMIT * 3 / 4 * 7 / 31;
const SEEDS: std::ops::Range<u64> = 0..3;

fn gateway(number: u32, class: Class) -> Reader {
    Reader { class: Some(class), has_grant: true, ..stranger(number) }
}

fn stranger(number: u32) -> Reader {
    Reader { source: Source::of(Some(number.to_be_bytes().into())), class: None, has_grant: false }
}

/// What happens to the home.
#[derive(Clone, Default)]
struct Plan {
    upkeep: u64,
    /// The hour of a repair that nobody foresees, and its bytes.
    repair: (u32, u64),
    /// The gateways that people read through.
    gateways: Vec<Reader>,
    people: u64,
    opening_at: Option<u32>,
    /// Those who take all that they can, before anyone else in each hour, and from which hour on.
    crawlers: Vec<Reader>,
    crawl_from: u32,
}

impl Plan {
    fn ordinary(gateways: u32) -> Self {
        let gateways = (0..gateways).map(|number| gateway(number, Class::Person)).collect();
        Self { upkeep: UPKEEP, gateways, people: PEOPLE, ..Self::default() }
    }

    /// Adds bulk through each gateway, and from so many `others`.
    fn crawled(self, others: u32) -> Self {
        let bulk = self.gateways.iter().map(|it| Reader { class: Some(Class::Bulk), ..*it });
        Self { crawlers: bulk.chain((100..100 + others).map(stranger)).collect(), ..self }
    }

    fn run(&self, seed: u64) -> Home {
        let mut home = Home::new(seed);
        for hour in 0..HOURS {
            home.begin(hour);
            // Three quarters are read in the twelve hours of the day.
            let usual = self.people / u64::from(HOURS) * if hour % 24 < 12 { 3 } else { 1 } / 2;
            let is_opening = self.opening_at.is_some_and(|at| (at..at + 3).contains(&hour));
            let people = usual + if is_opening { OPENING_HOUR } else { 0 };
            home.crawled.push(0);
            for _ in 0..STEPS {
                if hour >= self.crawl_from {
                    home.crawl(&self.crawlers);
                }
                let upkeep = home.about(self.upkeep / u64::from(HOURS) / STEPS);
                let repair = if hour == self.repair.0 { self.repair.1 / STEPS } else { 0 };
                home.allowance.count(None, upkeep + repair);
                for _ in 0..(home.about(people / STEPS) + home.rng.u64(..CHUNK)) / CHUNK {
                    let reader = self.gateways[home.rng.usize(..self.gateways.len())];
                    home.refused += u64::from(!home.read(reader));
                }
                home.most_debt = home.most_debt.max(home.allowance.month().debt);
                assert!(!self.gateways.iter().any(|it| home.allowance.shuts_out(it.source)));
            }
        }
        home
    }
}

struct Home {
    allowance: Allowance,
    rng: fastrand::Rng,
    /// People's reads.
    refused: u64,
    /// In each hour.
    crawled: Vec<u64>,
    most_debt: u64,
}

impl Home {
    fn new(seed: u64) -> Self {
        let (allowance, rng) =
            (Allowance::new(Some(LIMIT), 0, HOURS), fastrand::Rng::with_seed(seed));
        Self { allowance, rng, refused: 0, crawled: Vec::new(), most_debt: 0 }
    }

    fn begin(&mut self, hour: u32) {
        self.allowance.set_hours_left(HOURS - hour);
        self.allowance.month_age = Duration::from_secs(3600) * hour;
    }

    fn about(&mut self, mean: u64) -> u64 {
        self.rng.u64(mean / 2..=mean * 3 / 2)
    }

    fn ask(&mut self, reader: Reader, bytes: u64) -> Response {
        let answer =
            self.allowance.ration(reader, Response::Whole(Default::default()), Some(bytes));
        let is_given = matches!(answer.clone().split_left().0, Response::Whole(_));
        // The call, and packets' headers and parity.
        let moved = 350 + if is_given { bytes + bytes / 16 } else { 0 };
        self.allowance.count(Some(reader.source), moved);
        answer
    }

    fn read(&mut self, reader: Reader) -> bool {
        matches!(self.ask(reader, CHUNK).split_left().0, Response::Whole(_))
    }

    /// Gives the bytes that the `crawlers` get in one step, each until it is refused.
    fn crawl(&mut self, crawlers: &[Reader]) -> u64 {
        let (mut served, mut left) = (0, crawlers.to_vec());
        while !left.is_empty() && served < UPLINK {
            left.retain(|crawler| self.read(*crawler));
            served += left.len() as u64 * CHUNK;
        }
        self.crawled.last_mut().into_iter().for_each(|hour| *hour += served);
        served
    }

    fn rests(&self) -> bool {
        self.allowance.level() >= Level::SteppingAside
    }

    fn tell(&self, what: impl std::fmt::Debug) {
        let [used, crawled, debt] =
            [self.allowance.used(), self.crawled.iter().sum(), self.most_debt].map(|it| it / GB);
        let dark = self.crawled.iter().filter(|hour| **hour == 0).count();
        println!(
            "{what:?}: {used} GB used, {crawled} crawled, none in {dark} hours; most debt {debt}; {} refused",
            self.refused
        );
    }
}

/// As with gateways of protocol 5.
fn without_classes(mut plan: Plan) -> Plan {
    plan.gateways.iter_mut().chain(&mut plan.crawlers).for_each(|it| it.class = None);
    plan
}

#[test]
fn an_opening_day_is_served_on_the_first_day_of_a_month_and_on_the_last() {
    for (seed, gateways) in SEEDS.zip([1, 8, 48]) {
        for hour in [0, HOURS - 24, HOURS - 3] {
            let plan = Plan { opening_at: Some(hour), ..Plan::ordinary(gateways) };
            for plan in [plan.clone(), plan.crawled(0)] {
                let home = plan.run(seed);
                home.tell((gateways, hour, plan.crawlers.len()));
                assert!(home.refused == 0 && !home.rests(), "{gateways} gateways, hour {hour}");
            }
        }
    }
}

#[test]
fn an_opening_day_on_the_first_is_not_served_by_the_hourly_shares_alone() {
    let home = without_classes(Plan { opening_at: Some(0), ..Plan::ordinary(8) }).run(0);
    home.tell("without classes");
    assert!(home.refused * CHUNK > OPENING_HOUR);
}

#[test]
fn an_endless_crawl_fails_no_persons_read() {
    for seed in SEEDS {
        for (gateways, others) in [(1, 0), (8, 0), (1, 12), (8, 64)] {
            let plan = Plan::ordinary(gateways).crawled(others);
            let (home, before) = (plan.run(seed), without_classes(plan).run(seed));
            home.tell((gateways, others));
            before.tell("  without classes");
            assert!(home.refused == 0 && !home.rests(), "{gateways} gateways, {others} others");
            assert!(before.refused * CHUNK > PEOPLE / 2, "the crawl harms nobody anyway");
            assert!(home.allowance.used() > LIMIT / 100 * 73, "bulk is denied what people leave");
        }
    }
}

#[test]
fn an_endless_crawl_through_the_gateways_fails_no_read_of_twice_as_many_people() {
    for (seed, gateways) in SEEDS.zip([1, 8, 48]) {
        let home = Plan { people: 2 * PEOPLE, ..Plan::ordinary(gateways) }.crawled(0).run(seed);
        home.tell(("twice as many", gateways));
        assert!(home.refused == 0 && !home.rests(), "{gateways} gateways");
    }
}

/// To a node, a crawler at 10,000 addresses that passes for people is a gateway whose people never have enough.
#[test]
fn a_crawler_that_passes_for_people_makes_no_node_rest_that_would_not_without_the_reserve() {
    let mut rng = fastrand::Rng::with_seed(1);
    for upkeep in [0, 50, 105, 130, 150, 165, 180].map(|gb| gb * GB) {
        for crawl_from in [0, rng.u32(..HOURS), HOURS - 24] {
            let repair = (rng.u32(..HOURS), 12 * GB);
            let mut plan = Plan { upkeep, repair, crawl_from, ..Plan::ordinary(8) }.crawled(12);
            plan.crawlers.extend(&plan.gateways);
            let seed = rng.u64(..);
            let (home, before) = (plan.run(seed), without_classes(plan).run(seed));
            home.tell((upkeep / GB, crawl_from));
            before.tell("  without classes");
            assert!(home.most_debt <= WEEKS_PART && home.allowance.used() < LIMIT);
            assert!(!home.rests() || before.rests() && upkeep > 150 * GB, "{upkeep}, {crawl_from}");
        }
    }
}

#[test]
#[should_panic(expected = "readers have made it rest")]
fn readers_make_no_node_rest_whose_votes_and_repair_take_two_thirds_of_its_allowance() {
    let calm = Plan { upkeep: 200 * GB, ..Plan::default() };
    let crawled = calm.clone().crawled(12).run(0);
    crawled.tell("two thirds");
    assert!(!calm.run(0).rests());
    assert!(!crawled.rests(), "readers have made it rest");
}

#[test]
#[should_panic(expected = "the reserve has made it rest")]
fn a_large_repair_that_follows_a_drained_reserve_makes_no_node_rest() {
    let mut plan = Plan { repair: (HOURS - 12, 36 * GB), ..Plan::ordinary(8) }.crawled(12);
    plan.crawlers.extend(&plan.gateways);
    let (home, before) = (plan.run(0), without_classes(plan).run(0));
    home.tell("a late repair");
    before.tell("  without classes");
    assert!(!before.rests());
    assert!(!home.rests(), "the reserve has made it rest");
}

#[test]
fn a_crawler_that_passes_for_people_leaves_other_sources_most_of_each_hour() {
    let other = |is_crawled| {
        let mut home = Home::new(0);
        Vec::from_iter((0..HOURS).map(|hour| {
            home.begin(hour);
            let reader = Reader { has_grant: is_crawled, ..gateway(0, Class::Person) };
            (0..STEPS).for_each(|_| _ = home.crawl(&[reader]));
            (home.crawl(&[stranger(1)]), home.allowance.room_for_work(stranger(2).source))
        }))
    };
    let (with, without) = (other(true), other(false));
    assert!(with.iter().all(|(read, room)| *read >= without[0].0 / 2 && *room > CHUNK));
}

#[test]
fn a_stranger_who_claims_to_be_a_person_gets_no_more_than_any_reader() {
    let crawled = |class| {
        let crawlers = vec![Reader { class, ..stranger(1) }];
        Plan { upkeep: UPKEEP, crawlers, ..Plan::default() }.run(0)
    };
    let (plain, liar) = (crawled(None), crawled(Some(Class::Person)));
    assert_eq!((liar.crawled, liar.most_debt), (plain.crawled, 0));
}

#[test]
fn bulk_keeps_the_hourly_share_but_leaves_half_to_people_who_cannot_borrow() {
    let share = Home::new(0).crawl(&[stranger(1)]);
    assert_eq!(Home::new(0).crawl(&[gateway(1, Class::Bulk)]), share);
    let mut home = Home::new(0);
    for class in [Class::Bulk, Class::Person] {
        let read = home.crawl(&[Reader { has_grant: false, ..gateway(1, class) }]);
        assert!(read.abs_diff(share / 2) <= 2 * CHUNK, "{class:?} has {read} of {share}");
    }
}

#[test]
fn a_restart_forgives_no_debt_and_quiet_hours_repay_it() {
    let (mut home, person) = (Home::new(0), [gateway(1, Class::Person)]);
    let mut read = 0;
    for _ in 0..100 {
        read += home.crawl(&person);
        let it = &home.allowance;
        home.allowance = Allowance::resume(it.limit, it.month(), HOURS);
    }
    assert!(
        home.allowance.month().debt <= WEEKS_PART && home.allowance.reserve() < WEEKS_PART / 100,
        "{read}"
    );
    (1..400).for_each(|hour| home.begin(hour));
    assert_eq!(home.allowance.month().debt, 0);
}

#[test]
fn a_busy_day_of_tiny_reads_and_misses_does_not_shut_a_gateway_out() {
    let (mut home, person) = (Home::new(0), gateway(1, Class::Person));
    home.crawl(&[gateway(1, Class::Bulk)]);
    for _ in 0..200_000 {
        assert!(matches!(home.ask(person, 100).split_left().0, Response::Whole(_)));
        home.allowance.ration(person, Response::Absent, None);
        home.allowance.count(Some(person.source), 350);
    }
    assert!(!home.allowance.shuts_out(person.source));
}

#[test]
fn asking_after_busy_names_shuts_no_gateway_out_whose_share_a_crawl_has_taken() {
    let is_shut_out = |answer: fn(&mut Allowance, Source, u64)| {
        let (mut home, bulk) = (Home::new(0), gateway(1, Class::Bulk));
        home.crawl(&[bulk]);
        // An hour of twenty names, each every two seconds.
        for _ in 0..36_000 {
            answer(&mut home.allowance, bulk.source, 3000);
            home.allowance.count(Some(bulk.source), 3400);
        }
        home.allowance.shuts_out(bulk.source)
    };
    assert!(is_shut_out(Allowance::answer) && !is_shut_out(Allowance::answer_gateway));
}

#[test]
fn a_refusal_says_what_is_left_and_when_there_is_more() {
    // In the second, readers have nothing more until the month ends.
    for (used, hours, month_percent) in [(0, 1, 99), (230 * GB, 100, 22)] {
        let (mut home, bulk) = (Home::new(0), gateway(1, Class::Bulk));
        home.allowance = Allowance::new(Some(LIMIT), used, 100);
        home.allowance.month_age = Duration::from_secs(620 * 3600 + 600);
        home.crawl(&[bulk]);
        let (answer, Some(left)) = home.ask(bulk, CHUNK).split_left() else { panic!() };
        let seconds = hours * 3600 - 600;
        assert_eq!(answer, Response::Refused(Refusal::Allowance { seconds }));
        assert_eq!((left.renews_in_seconds, left.month_percent), (seconds, month_percent));
        assert!(u64::from(left.bulk_bytes) <= CHUNK && left.reserve_percent > Some(0));
    }
}
