//! The chance that promise 5 holds at full size: 25,000 nodes with 250 TB, in 256 sections.
//!
//! Days of so many whole nodes are too slow, so this runs only their custody. Sections share no
//! chunks, so each seed is one section. It settles under ordinary churn, and is then looked at every
//! ten minutes: if churn stopped now and some members dropped, would each chunk be on its five
//! holders three minutes later? Each such *trial* runs on a clone, and the section goes on unharmed.
//!
//! What decides the answer is the rare section that loses many members. So trials are stratified:
//! each number of deaths is tried often, and weighted by how likely a drop of each size makes it.

mod archive;
mod bench;
mod blackout;
mod census;
mod chances;
mod churn;
mod fill;
mod neighbourhoods;
mod upkeep;

use std::collections::BTreeMap;
use std::time::Duration;

use archive::{Archive, NODES};
use bench::{Bench, LINK, Settings};
pub use blackout::Blackout;
use census::{Census, Members};
use churn::{Churn, Condition, START_HOUR};
use fastrand::Rng;
pub use fill::Fill;
use neighbourhoods::{Neighbourhoods, ways};
pub use upkeep::Upkeep;

use crate::{Tally, secs};

/// How many of all nodes drop at once. The last two are 2% and 5%.
const DROPS: [u32; 5] = [0, 30, 250, 500, 1250];
const LOOKS_AN_HOUR: u64 = 6;
/// Each look draws this many orders in which members die.
const DRAWS: u32 = 8;
/// Each greater number of deaths is tried once a look, drawn from [`Neighbourhoods`].
const COMMON_DEATHS: usize = 4;
/// A drop of 5% takes more from one section in 100,000.
const MOST_DEATHS: usize = 16;

/// What to run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Outage {
    /// How volunteers come and go.
    #[arg(long, default_value_t = Condition::Return)]
    condition: Condition,
    /// Hours of churn before the first look. They begin at noon, with no extra copies.
    #[arg(long, default_value_t = 100)]
    settle: u64,
    /// Hours of looks.
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u64).range(1..))]
    hours: u64,
    /// The seconds that repair may take.
    #[arg(long, default_value_t = 180)]
    within: u64,
    #[command(flatten)]
    archive: Archive,
    #[command(flatten)]
    settings: Settings,
}

/// How a trial has ended, from good to bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    InTime,
    Late,
    /// No order of sending could have been in time, even with the drop noticed at once.
    BeyondLinks,
    /// Some chunk is on no machine that is on.
    Unreadable,
}

impl Verdict {
    const MISSES: [Self; 3] = [Self::Late, Self::BeyondLinks, Self::Unreadable];
}

impl Outage {
    /// Gives the counts of one section, for [`Self::chances`].
    pub fn run(&self, seed: u32) -> Tally {
        let mut dice = Rng::with_seed(seed.into());
        let mut bench = Bench::new(dice.fork(), self.settings);
        let (weight, chunks) = (self.settings.weight(), self.archive.chunks(self.settings));
        let mut churn = Churn::found(dice.fork(), &mut bench, self.condition, self.archive);
        churn.run_for(&mut bench, secs(3600 * self.settle));
        bench.forget_traffic();

        let (mut tally, mut misses) = (Tally::default(), BTreeMap::<String, f64>::new());
        for look in 0..self.hours * LOOKS_AN_HOUR {
            let (gap, census) = (secs(3600 / LOOKS_AN_HOUR), bench.census());
            let Some(census) = census else {
                tally.add("looks left out, as the section would have split", 1);
                churn.run_for(&mut bench, gap);
                continue;
            };
            for (deaths, stands_for, verdict) in self.trials(&mut dice, &bench, &census) {
                tally.add(format!("trials: {deaths:>2} die: {verdict:?}"), 1);
                for miss in Verdict::MISSES.into_iter().filter(|miss| *miss <= verdict) {
                    for drop in DROPS {
                        let chance = binomial(census.nodes.len(), f64::from(drop) / NODES, deaths);
                        *misses.entry(chances::after(drop, miss)).or_default() +=
                            chance * stands_for;
                    }
                }
                if deaths == 0 {
                    let hour = (START_HOUR + self.settle + look / LOOKS_AN_HOUR) % 24;
                    tally.add(format!("{}: looks", chances::at(hour)), 1);
                    *misses.entry(chances::at(hour)).or_default() +=
                        f64::from(verdict > Verdict::InTime);
                }
            }
            tally.add(chances::LOOKS, 1);
            tally.add(chances::COPIES, census.copies() * 1000 / chunks as u64);
            tally.add(chances::ONLINE, census.nodes.len() as u64 * gap.as_secs());
            churn.run_for(&mut bench, gap);
        }
        tally.add(chances::SECTIONS, self.archive.sections.into());
        tally.add(chances::SENT, bench.sent * weight / 1_000_000);
        misses.into_iter().for_each(|(name, looks)| chances::record(&mut tally, &name, looks));
        tally
    }

    /// Each trial's deaths, how much of all cases with so many it stands for, and its verdict.
    fn trials(&self, dice: &mut Rng, bench: &Bench, census: &Census) -> Vec<(usize, f64, Verdict)> {
        let mut trials = vec![(0, 1.0, self.trial(bench, census, 0))];
        for _ in 0..DRAWS {
            let mut order = Vec::from_iter(0..census.nodes.len());
            dice.shuffle(&mut order);
            let mut dead = 0;
            for (deaths, member) in (1..=COMMON_DEATHS).zip(order) {
                dead |= 1 << member;
                trials.push((deaths, 1.0 / f64::from(DRAWS), self.trial(bench, census, dead)));
            }
        }
        let neighbourhoods = Neighbourhoods::of(census);
        for deaths in COMMON_DEATHS + 1..=MOST_DEATHS.min(neighbourhoods.most_deaths()) {
            let (dead, weight) = neighbourhoods.draw(dice, deaths);
            trials.push((deaths, weight, self.trial(bench, census, dead)));
        }
        trials
    }

    fn trial(&self, bench: &Bench, census: &Census, dead: Members) -> Verdict {
        let within = secs(self.within);
        if census.shrugs_off(dead) {
            return Verdict::InTime;
        } else if census.loses(dead) {
            return Verdict::Unreadable;
        } else if self.links_need(census, dead) > within {
            return Verdict::BeyondLinks;
        }
        let mut bench = bench.clone();
        let dying = census.nodes.iter().enumerate().filter(|(place, _)| dead >> place & 1 == 1);
        dying.for_each(|(_, node)| bench.kill(*node));
        bench.run_for(within);
        if bench.census().is_some_and(|it| it.is_whole()) { Verdict::InTime } else { Verdict::Late }
    }

    fn links_need(&self, census: &Census, dead: Members) -> Duration {
        LINK.least_time(&census.repairs(dead), self.settings.weight())
    }
}

/// The chance that exactly `hits` of `count` things happen, each with this `chance`.
fn binomial(count: usize, chance: f64, hits: usize) -> f64 {
    ways(count, hits) * chance.powi(hits as i32) * (1.0 - chance).powi((count - hits) as i32)
}

/// As options on the command line.
impl std::fmt::Display for Outage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { condition, settle, hours, within, archive, settings } = self;
        write!(f, "--condition {condition} --settle {settle} --hours {hours} ")?;
        write!(f, "--within {within} {archive} {settings}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_hour(spares: u8) -> Tally {
        let settings = Settings { spares, chunk_mib: 64, detection: 15, doze: 60 };
        let condition = Condition::Return;
        let archive = Archive { tb: 60, sections: 512, disk_gb: 100, disk_gb_abroad: 0, abroad: 0 };
        Outage { condition, settle: 0, hours: 1, within: 180, archive, settings }.run(0)
    }

    #[test]
    fn one_death_breaks_the_promise_without_spares_and_not_with_them() {
        let draws = LOOKS_AN_HOUR * u64::from(DRAWS);
        assert!(first_hour(0).get("trials:  1 die: InTime") < draws / 10);
        assert_eq!(first_hour(4).get("trials:  1 die: InTime"), draws);
    }

    /// Open: journal/abroad.md. An hour of three sections gives only a rough figure.
    #[test]
    #[should_panic(expected = "repair is in time after")]
    fn at_250_tb_repair_is_in_time_after_999_in_1000_drops_of_5_percent() {
        let settings = Settings { spares: 6, chunk_mib: 64, detection: 15, doze: 60 };
        let (condition, archive) = (Condition::Return, Archive::TARGET);
        let outage = Outage { condition, settle: 3, hours: 1, within: 180, archive, settings };
        let name = chances::after(1250, Verdict::Late);
        let looks = 3.0 * LOOKS_AN_HOUR as f64 / f64::from(archive.sections);
        let part = |seed| chances::chance(&outage.run(seed), &name, looks)[1] / 100.0;
        let chance: f64 = (0..3).map(part).product();
        assert!(chance >= 0.997, "it is worse than is known: {chance:.4}");
        assert!(chance >= 0.999, "repair is in time after {chance:.4} of the drops");
    }

    #[test]
    fn the_chances_of_all_numbers_of_deaths_add_up() {
        let chances = Vec::from_iter((0..=49).map(|deaths| binomial(49, 0.05, deaths)));
        assert!((chances.iter().sum::<f64>() - 1.0).abs() < 1e-9);
        assert!((chances[2] - 0.2639).abs() < 1e-4);
    }
}
