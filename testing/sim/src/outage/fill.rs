//! How much one section of unequal disks takes before it first refuses a publisher.
//!
//! The yardstick is the *bound* for any rule: the most data of which the disks could keep so many
//! copies, with no two copies of a chunk on one disk and no room left free.

use std::time::Duration;

use fastrand::Rng;
use sectionstore_protocol::network::HOLDERS;

use super::bench::{Bench, Settings};
use crate::{Tally, secs};

const ADULTS: usize = 49;
/// Bytes written each second: a hundred times a section's part of 1 TB a day.
const WRITE_RATE: f64 = 2.3e6;

/// The disks that volunteers offer.
#[derive(Clone, Copy, Debug, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
enum Disks {
    /// All alike.
    Equal,
    /// A seventh of them are a tenth of the others.
    Seventh,
    /// Spread evenly on a log scale from 1 to 100, as from 20 GB to 2 TB.
    Mixed,
}

/// What to fill.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Fill {
    /// The sizes of the disks.
    #[arg(long, default_value_t = Disks::Mixed)]
    disks: Disks,
    /// They are scaled so that the bound for seven copies is this many chunks.
    #[arg(long, default_value_t = 8000)]
    chunks: u32,
    #[command(flatten)]
    settings: Settings,
}

impl Fill {
    /// Fills one section.
    pub fn run(&self, seed: u32) -> Tally {
        let mut dice = Rng::with_seed(seed.into());
        let mut bench = Bench::new(dice.fork(), self.settings);
        let disks = Vec::from_iter((0..ADULTS).map(|adult| match self.disks {
            Disks::Seventh if adult < ADULTS / 7 => 0.1,
            Disks::Equal | Disks::Seventh => 1.0,
            Disks::Mixed => 100f64.powf(dice.f64()),
        }));
        let weight = self.settings.weight() as f64;
        let scale = f64::from(self.chunks) * weight / bound(&disks, 7);
        let disks = Vec::from_iter(disks.into_iter().map(|size| size * scale));
        let adults = Vec::from_iter(disks.iter().map(|bytes| bench.add(*bytes)));
        bench.found(&adults, 0);

        let (mut saved, mut longest) = (0.0, secs(0));
        let end = loop {
            match bench.save() {
                Ok(wait) => (saved, longest) = (saved + weight, longest.max(wait)),
                Err(refusal) => break refusal,
            }
            bench.run_for(Duration::from_secs_f64(weight / WRITE_RATE));
        };
        let mut tally = Tally::default();
        for copies in [7, HOLDERS + usize::from(self.settings.spares)] {
            let percent = (100.0 * saved / bound(&disks, copies)) as u32;
            let name = format!("sections that took {percent:>3}% of the bound for {copies} copies");
            tally.add(&name, 1 - tally.get(&name));
        }
        tally.add(format!("sections that ended as {end:?}"), 1);
        tally.add(
            "sections in which a saved chunk had to wait over 60 s",
            (longest > secs(60)).into(),
        );
        tally
    }
}

/// The most data of which these disks can keep so many copies.
fn bound(disks: &[f64], copies: usize) -> f64 {
    let mut disks = disks.to_vec();
    disks.sort_by(|a, b| b.total_cmp(a));
    // However large the first few are, the others must keep the rest of the copies.
    let without = |largest: usize| disks[largest..].iter().sum::<f64>() / (copies - largest) as f64;
    (0..copies).map(without).fold(f64::INFINITY, f64::min)
}

/// As options on the command line.
impl std::fmt::Display for Fill {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "--disks {} --chunks {} {}", self.disks, self.chunks, self.settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_larger_than_the_data_counts_as_one_copy() {
        assert_eq!(bound(&[10.0; 14], 7), 20.0);
        assert_eq!(bound(&[1000.0, 10.0, 10.0, 10.0, 10.0], 3), 20.0);
    }
}
