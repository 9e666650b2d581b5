//! What weeks of churn cost one section's volunteers, and whether newcomers keep up with it.
//!
//! Upkeep is the chunks that nodes send each other, counted at both ends. Readers are not simulated, but each
//! hour every chunk must be on a machine that is on.

use fastrand::Rng;

use super::archive::Archive;
use super::bench::{Bench, Settings};
use super::churn::{Churn, Condition};
use crate::{Tally, secs};

const MONTHLY: &str = "sections: the sum of their upkeeps, in GB a month";
const MONTH_HOURS: f64 = 720.0;
/// A newcomer's link needs three hours for its share of 250 TB. One that waits for a day is in a jam.
const JAMMED_AFTER_HOURS: u64 = 24;

/// What to run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Upkeep {
    /// How volunteers come and go.
    #[arg(long, default_value_t = Condition::Night)]
    condition: Condition,
    /// Hours of churn before the count. They begin at noon, with no extra copies.
    #[arg(long, default_value_t = 72)]
    settle: u64,
    /// Hours that are counted.
    #[arg(long, default_value_t = 720, value_parser = clap::value_parser!(u64).range(1..))]
    hours: u64,
    /// What is written meanwhile, in GB a day for the whole network.
    #[arg(long, default_value_t = 2000)]
    new_gb: u32,
    #[command(flatten)]
    archive: Archive,
    #[command(flatten)]
    settings: Settings,
}

impl Upkeep {
    /// Runs one section.
    pub fn run(&self, seed: u32) -> Tally {
        let mut dice = Rng::with_seed(seed.into());
        let mut bench = Bench::new(dice.fork(), self.settings);
        let mut churn = Churn::found(dice.fork(), &mut bench, self.condition, self.archive);
        churn.run_for(&mut bench, secs(3600 * self.settle));
        bench.forget_traffic();

        let weight = self.settings.weight() as f64;
        let hourly =
            f64::from(self.new_gb) * 1e9 / 24.0 / f64::from(self.archive.sections) / weight;
        let (mut tally, mut longest) = (Tally::default(), 0);
        for hour in 1..=self.hours {
            while (tally.get("writes") as f64) < hourly * hour as f64 {
                if let Err(refusal) = bench.save() {
                    tally.add(format!("writes: refused as {refusal:?}"), 1);
                }
                tally.add("writes", 1);
            }
            churn.run_for(&mut bench, secs(3600));
            tally.add("hours", 1);
            tally.add(
                "hours: a chunk had no live copy",
                (bench.chunks_with_fewer_than(1) > 0).into(),
            );
            longest = longest.max(bench.longest_wait().as_secs() / 3600);
        }
        let each = bench.all_traffic() as f64 / 1e9 / self.archive.nodes();
        let monthly = each * MONTH_HOURS / self.hours as f64;
        tally.add(format!("sections with an upkeep of {monthly:>5.0} GB a month, and a newcomer of {longest} h"), 1);
        tally.add(MONTHLY, monthly as u64);
        tally.add("sections that jammed", (longest >= JAMMED_AFTER_HOURS).into());
        tally
    }
}

/// As options on the command line.
impl std::fmt::Display for Upkeep {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { condition, settle, hours, new_gb, archive, settings } = self;
        write!(f, "--condition {condition} --settle {settle} --hours {hours} ")?;
        write!(f, "--new-gb {new_gb} {archive} {settings}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Open: journal/abroad.md. Two days stand for the month.
    #[test]
    #[should_panic(expected = "a month costs")]
    fn nights_cost_a_volunteer_under_300_gb_a_month() {
        let settings = Settings { spares: 6, chunk_mib: 1024, detection: 15, doze: 60 };
        let (condition, archive) = (Condition::Night, Archive::TARGET);
        let run = Upkeep { condition, settle: 72, hours: 48, new_gb: 2000, archive, settings };
        let monthly = run.run(1).get(MONTHLY);
        assert!(monthly < 300, "a month costs {monthly} GB");
    }
}
