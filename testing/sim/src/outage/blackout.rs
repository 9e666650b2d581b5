//! What a blackout of the home region costs one section's survivors.
//!
//! Every node at home stops at once. The section has no quorum then, so nobody is removed. Repair is the real
//! custody's. Readers are only a load on each survivor's real [`Allowance`], in proportion to its copies.

use std::time::Duration;

use fastrand::Rng;
use sectionstore_protocol::allowance::{Allowance, Level};
use sectionstore_protocol::io::Source;

use super::archive::Archive;
use super::bench::{Bench, Settings};
use crate::{Tally, secs};

const GB: u64 = 1_000_000_000;
/// The whole network's reads in a second that no gateway has cached, and the bytes of each.
const READS: (f64, f64) = (500.0, (2 << 20) as f64);
const GATEWAYS: u64 = 8;
/// What a reader asks of one node.
const STRIPE_BYTES: u64 = 256 << 10;
const STEP: Duration = secs(60);
/// The blackout begins in the middle of a month.
const HOURS_LEFT: u32 = 360;

/// What to run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Blackout {
    /// How long it lasts.
    #[arg(long, default_value_t = 18, value_parser = clap::value_parser!(u32).range(1..=360))]
    hours: u32,
    /// Each node's monthly allowance, in GB.
    #[arg(long, default_value_t = 300)]
    allowance_gb: u32,
    /// How much of it is used when the blackout begins.
    #[arg(long, default_value_t = 150)]
    used_gb: u32,
    /// The steward has named no home region, so nobody keeps copies for being abroad.
    #[arg(long)]
    unnamed: bool,
    #[command(flatten)]
    archive: Archive,
    #[command(flatten)]
    settings: Settings,
}

struct Survivor {
    node: usize,
    allowance: Allowance,
    /// The bytes of repair that the allowance has been told of.
    counted: u64,
}

impl Blackout {
    /// Runs one section.
    pub fn run(&self, seed: u32) -> Tally {
        let mut bench = Bench::new(Rng::with_seed(seed.into()), self.settings);
        if !self.unnamed {
            bench.name_home_region();
        }
        let nodes = self.archive.nodes().round() as usize;
        let adults = Vec::from_iter((0..nodes).map(|_| bench.add_volunteer(&self.archive)));
        bench.found(&adults, self.archive.chunks(self.settings));
        bench.run_for(secs(3600));

        let (limit, used) = (u64::from(self.allowance_gb) * GB, u64::from(self.used_gb) * GB);
        let allowance = Allowance::new(Some(limit), used, HOURS_LEFT);
        let survivor = |node| Survivor { node, allowance: allowance.clone(), counted: 0 };
        bench.forget_traffic();
        let mut survivors = Vec::from_iter(bench.black_out().into_iter().map(survivor));
        let mut tally = Tally::default();
        tally.add("chunks", self.archive.chunks(self.settings) as u64);
        tally.add("chunks: with no live copy", bench.chunks_with_fewer_than(1) as u64);
        let lacking: usize = (1..=5).map(|copies| bench.chunks_with_fewer_than(copies)).sum();
        tally.add("copies: missing from five", lacking as u64);
        for hour in 0..self.hours {
            survivors.iter_mut().for_each(|it| it.allowance.set_hours_left(HOURS_LEFT - hour));
            for _ in 0..3600 / STEP.as_secs() {
                bench.run_for(STEP);
                self.charge(&bench, &mut survivors, &mut tally);
            }
        }
        tally.add("chunks: under five copies in the end", bench.chunks_with_fewer_than(5) as u64);
        tally.add("copies: fetched", bench.all_traffic() / 2 / self.settings.weight());
        tally.add("survivors", survivors.len() as u64);
        let spent = survivors.iter().filter(|it| it.allowance.level() >= Level::SteppingAside);
        tally.add("survivors: out of allowance", spent.count() as u64);
        let sent = survivors.iter().map(|it| bench.traffic(it.node)[0] as f64 / GB as f64);
        let (mean, most) =
            (sent.clone().sum::<f64>() / survivors.len() as f64, sent.fold(0.0, f64::max));
        tally.add(
            format!(
                "sections whose survivors sent {mean:>5.1} GB of repair each, and one {most:.0}"
            ),
            1,
        );
        tally
    }

    /// Counts the repair and the readers of one [`STEP`].
    fn charge(&self, bench: &Bench, survivors: &mut [Survivor], tally: &mut Tally) {
        let bytes = READS.0 * READS.1 * STEP.as_secs_f64() / f64::from(self.archive.sections);
        let stored: u64 = survivors.iter().map(|it| bench.stored_chunks(it.node)).sum();
        for Survivor { node, allowance, counted } in survivors {
            let repair = bench.traffic(*node).iter().sum();
            allowance.count(None, repair - std::mem::replace(counted, repair));
            allowance.is_in_outage = bench.is_in_outage(*node);
            let part = bench.stored_chunks(*node) as f64 / stored as f64;
            let stripes = (bytes * part / STRIPE_BYTES as f64).round() as u64;
            let refused = (0..stripes).filter(|stripe| {
                let gateway = Source::of(Some([(stripe % GATEWAYS) as u8 + 1; 4].into()));
                let is_given = allowance.give(gateway, STRIPE_BYTES);
                // With headers and acknowledgments.
                allowance.count(Some(gateway), u64::from(is_given) * STRIPE_BYTES * 9 / 8);
                !is_given
            });
            tally.add("stripes: refused for the allowance", refused.count() as u64);
            tally.add("stripes", stripes);
        }
    }
}

/// As options on the command line.
impl std::fmt::Display for Blackout {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { hours, allowance_gb, used_gb, unnamed, archive, settings } = self;
        write!(f, "--hours {hours} --allowance-gb {allowance_gb} --used-gb {used_gb} ")?;
        write!(f, "{}{archive} {settings}", if *unnamed { "--unnamed " } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A twentieth of the target's records.
    fn two_hours(unnamed: bool) -> Tally {
        let settings = Settings { spares: 6, chunk_mib: 256, detection: 15, doze: 60 };
        let archive =
            Archive { tb: 12, sections: 256, disk_gb: 15, disk_gb_abroad: 25, abroad: 20 };
        Blackout { hours: 2, allowance_gb: 300, used_gb: 230, unnamed, archive, settings }.run(0)
    }

    #[test]
    fn with_copies_abroad_every_chunk_is_served_although_the_readers_budget_is_spent() {
        assert!(two_hours(true).get("chunks: with no live copy") > 0);
        let tally = two_hours(false);
        assert_eq!(tally.get("chunks: with no live copy"), 0);
        assert_eq!(tally.get("chunks: under five copies in the end"), 0);
        assert!(
            tally.get("stripes: refused for the allowance") * 20 < tally.get("stripes"),
            "{tally}"
        );
    }

    fn assert_few_stripes_are_refused(tally: &Tally) {
        let (refused, all) =
            (tally.get("stripes: refused for the allowance"), tally.get("stripes"));
        assert!(refused * 50 < all, "over 2% of the stripes are refused: {refused} of {all}");
    }

    /// Open: journal/restored-tests.md.
    #[test]
    #[should_panic(expected = "over 2% of the stripes are refused")]
    fn few_stripes_are_refused_with_a_twentieth_of_the_records() {
        assert_few_stripes_are_refused(&two_hours(false));
    }

    #[test]
    fn few_stripes_are_refused_with_a_hundredth_of_the_records() {
        let settings = Settings { spares: 6, chunk_mib: 8, detection: 15, doze: 60 };
        let archive = Archive { tb: 3, sections: 256, disk_gb: 4, disk_gb_abroad: 8, abroad: 20 };
        let (hours, unnamed) = (2, false);
        let tally =
            Blackout { hours, allowance_gb: 300, used_gb: 230, unnamed, archive, settings }.run(0);
        assert_eq!(tally.get("chunks: with no live copy"), 0);
        assert_eq!(tally.get("chunks: under five copies in the end"), 0);
        assert_few_stripes_are_refused(&tally);
    }

    /// One section of the target, with so many percent `abroad`.
    fn at_250_tb(abroad: u8, hours: u32, seed: u32) -> Tally {
        let settings = Settings { spares: 6, chunk_mib: 1024, detection: 15, doze: 60 };
        let (archive, unnamed) = (Archive { abroad, ..Archive::TARGET }, false);
        Blackout { hours, allowance_gb: 300, used_gb: 150, unnamed, archive, settings }.run(seed)
    }

    /// Open: journal/abroad.md. Only the copies that make five are counted, as the spares that are fetched
    /// before an outage is noticed grow with the bench's chunks.
    #[test]
    #[should_panic(expected = "survivors must send")]
    fn with_55_percent_dark_survivors_send_under_12_gb() {
        let tallies = [0, 1].map(|seed| at_250_tb(45, 0, seed));
        let sum = |name| tallies.iter().map(|tally| tally.get(name)).sum::<u64>();
        let each = (sum("copies: missing from five") << 30) / sum("survivors");
        assert!(each < 12 * GB, "survivors must send {each} bytes each");
    }

    /// Open: journal/abroad.md.
    #[test]
    #[should_panic(expected = "survivors run out")]
    fn with_80_percent_dark_no_survivor_runs_out_of_its_allowance() {
        let spent = at_250_tb(20, 18, 0).get("survivors: out of allowance");
        assert!(spent == 0, "{spent} survivors run out");
    }
}
