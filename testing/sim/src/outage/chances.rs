//! From the counts of many sections to chances for the whole network.
//!
//! If a section misses with a small chance p, all N are in time with the chance exp(-N p). The
//! looks at one section are not independent, so the intervals go by how much sections differ.

use sectionstore_protocol::Params;

use super::{DROPS, NODES, Outage, Verdict, binomial};
use crate::Tally;

pub const LOOKS: &str = "looks";
pub const SECTIONS: &str = "seeds: sections in their networks";
pub const COPIES: &str = "looks: thousandths of copies of a chunk";
pub const ONLINE: &str = "nodes: seconds online";
pub const SENT: &str = "nodes: MB sent";
/// A tally has whole numbers, so weighted counts are kept in parts of this many.
const PARTS: f64 = 1e9;

pub fn after(drop: u32, miss: Verdict) -> String {
    format!("after {drop:>4} drop: {miss:?}")
}

pub fn at(hour: u64) -> String {
    format!("at {hour:02}:00")
}

/// Adds the weighted number of looks at which one section has missed.
pub fn record(tally: &mut Tally, name: &str, looks: f64) {
    tally.add(format!("{name}: sum"), (looks * PARTS).round() as u64);
    tally.add(format!("{name}: squares"), (looks * looks * PARTS).round() as u64);
}

impl Outage {
    /// A table of what the summed counts of [`Self::run`] mean, with 95% intervals.
    pub fn chances(tally: &Tally) -> String {
        let count = |name| tally.get(name) as f64;
        let looks = count(LOOKS);
        let sections = count(SECTIONS) / count("seeds: run");
        let mut lines = vec![
            format!("{} sections, {looks} looks", tally.get("seeds: run")),
            format!("{:.1} copies of a chunk are online", count(COPIES) / 1e3 / looks),
            format!(
                "{:.1} GB are sent in 720 hours online",
                count(SENT) / 1e3 / count(ONLINE) * 720.0 * 3600.0
            ),
        ];
        for drop in DROPS {
            let [in_time, links, readable] =
                Verdict::MISSES.map(|miss| chance(tally, &after(drop, miss), looks / sections));
            lines.push(format!(
                "after {drop:>4} drop: {} in time, links allow {:.2}%, readable {:.2}%, quorums {:.2}%",
                with_interval(in_time),
                links[1],
                readable[1],
                quorums_survive(drop, sections),
            ));
        }
        for name in (0..24).map(at) {
            let looks = tally.get(&format!("{name}: looks")) as f64;
            if looks > 0.0 {
                lines.push(format!(
                    "{name}: {} in time",
                    with_interval(chance(tally, &name, looks / sections))
                ));
            }
        }
        lines.join("\n") + "\n"
    }
}

fn with_interval([low, likely, high]: [f64; 3]) -> String {
    format!("{likely:.2}% ({low:.2} to {high:.2})")
}

/// The percent chance that no section misses, between the ends of its interval. All looks together are
/// as many as `looks` at each section of the network.
pub fn chance(tally: &Tally, name: &str, looks: f64) -> [f64; 3] {
    let part = |what| tally.get(&format!("{name}: {what}")) as f64 / PARTS;
    let [fewest, most] = interval(part("sum"), part("squares"));
    [most, part("sum"), fewest].map(|misses| 100.0 * (-misses / looks).exp())
}

/// Fay and Feuer's interval for a weighted sum of rare events. Its upper end allows for one more
/// event, which is taken to weigh as much as is usual, and at least one whole look.
fn interval(sum: f64, squares: f64) -> [f64; 2] {
    // Wilson and Hilferty's approximation to a quantile of the gamma distribution.
    let quantile = |mean: f64, variance: f64, deviations: f64| {
        let spread = variance / (9.0 * mean * mean);
        mean * (1.0 - spread + deviations * spread.sqrt()).max(0.0).powi(3)
    };
    let (fewest, unseen) = if sum > 0.0 {
        (quantile(sum, squares, -1.96), (squares / sum).max(1.0))
    } else {
        (0.0, 1.0)
    };
    [fewest, quantile(sum + unseen, squares + unseen * unseen, 1.96)]
}

/// The percent chance that no section loses over a third of its elders. The bench takes that for
/// granted. A section without a quorum still makes copies, but cannot replace its dead holders.
fn quorums_survive(drop: u32, sections: f64) -> f64 {
    let elders = usize::from(Params::default().elders);
    let tolerated = (0..=elders / 3).map(|dead| binomial(elders, f64::from(drop) / NODES, dead));
    100.0 * tolerated.sum::<f64>().powf(sections)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_of_equal_weight_get_the_exact_poisson_interval() {
        for (events, exact) in [(0.0, [0.0, 3.69]), (3.0, [0.62, 8.77]), (100.0, [81.4, 121.6])] {
            let found = interval(events, events);
            assert!((0..2).all(|end| (found[end] - exact[end]).abs() < 0.05), "{found:?}");
        }
    }

    #[test]
    fn one_late_look_in_512_leaves_the_network_a_chance_of_one_in_e() {
        let mut tally = Tally::default();
        (0..100).for_each(|_| record(&mut tally, "cell", 1.0));
        assert_eq!(
            with_interval(chance(&tally, "cell", 51_200.0 / 512.0)),
            "36.79% (29.63 to 44.33)"
        );
    }
}
