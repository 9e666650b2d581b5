//! The row in which people at many addresses read, while a crawl comes and goes.

use std::net::Ipv4Addr;
use std::str::FromStr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::row::{Row, reads_from};
use super::stage::{RECORD_BYTES, Stage};
use super::tally::{Tally, finish};
use crate::gateway::GatewayProcess;
use crate::load::Trace;
use crate::wait::sleep_until;
use crate::{Gateway, Record, Victims};

pub(crate) const PEOPLE: u32 = 2000;
/// A school behind one address reads as much as so many people.
const SCHOOL: usize = 200;
/// How long people read before the crawl, and again once the gateway should have recovered from it.
const CALM: Duration = Duration::from_secs(15);
/// The time that a gateway gets to recover.
const RECOVERY: Duration = Duration::from_secs(15);
/// How long the capacity is measured for, and by how many clients: of records, and of small files.
const PROBE: (Duration, usize, usize) = (Duration::from_secs(10), 32, 512);
/// A gateway lets people wait in the first seconds of an overload, which may be a mere burst.
const ONSET: Duration = Duration::from_secs(15);

/// Requests a second, or with an `x` so many times the gateway's capacity.
#[derive(Clone, Copy, Debug)]
enum Rate {
    PerSecond(u32),
    Capacities(f64),
}

impl FromStr for Rate {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let rate = match text.strip_suffix('x') {
            Some(factor) => Self::Capacities(factor.parse()?),
            None => Self::PerSecond(text.parse()?),
        };
        let is_sound = match rate {
            Self::PerSecond(rate) => rate > 0,
            Self::Capacities(factor) => factor > 0.0 && factor.is_finite(),
        };
        ensure!(is_sound, "a rate must be above 0");
        Ok(rate)
    }
}

impl Rate {
    /// The capacity is what clients at many addresses get of `files`, who each ask again as soon as they are answered.
    fn per_second(self, gateway: &Gateway, files: &[Record], tally: &mut Tally) -> Result<u32> {
        let factor = match self {
            Self::PerSecond(rate) => return Ok(rate),
            Self::Capacities(factor) => factor,
        };
        let clients = if files[0].content.len < RECORD_BYTES { PROBE.2 } else { PROBE.1 };
        let callers = (0..PEOPLE).map(|n| gateway.called_from(address(64, n).into())).collect();
        let probe = reads_from(callers, files, &format!("--clients {clients} --skew 0 --ranges 0"));
        sleep(PROBE.0);
        let served = finish(probe)?.into_iter().filter(|trace| trace.failure.is_none());
        let in_time = served.filter(|it| it.second + it.ms / 1000.0 <= PROBE.0.as_secs_f64());
        let capacity = in_time.count() as f64 / PROBE.0.as_secs_f64();
        tally.worst("capacity_per_s", capacity);
        sleep(PROBE.0 / 2);
        Ok((capacity * factor).ceil().max(1.0) as u32)
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct Crawl {
    /// Requests a second, whatever the answers
    #[arg(long)]
    crawl: Option<Rate>,
    /// People alone ask for so many records a second, all equally often
    #[arg(long, conflicts_with = "crawl")]
    offer: Option<Rate>,
    #[arg(long, default_value_t = 1, requires = "crawl", value_parser = clap::value_parser!(u32).range(1..=30_000))]
    addresses: u32,
    /// It asks for small files, and not for records
    #[arg(long, requires = "crawl")]
    small: bool,
    /// The percentage of the nodes that is killed half way through
    #[arg(long, default_value_t = 0, requires = "crawl", value_parser = clap::value_parser!(u8).range(..100))]
    pub die: u8,
}

impl Crawl {
    /// The row's own line has the people's reads during the crawl, or all of them without one.
    pub fn play(
        &self,
        row: &Row,
        stage: &Stage,
        gateway: &GatewayProcess,
        tally: &mut Tally,
        seed: u64,
    ) -> Result<()> {
        if let Some(rate) = self.offer {
            let rate = rate.per_second(&gateway.http, &stage.records, tally)?;
            let options = format!("--rate {rate} --skew 0 --ranges 0 --seed {seed}");
            let people = || reads_from(people(&gateway.http, seed), &stage.records, &options);
            let before = tally.reads();
            tally.watch(stage, gateway, people, || row.wait())?;
            tally.note_refusals(row.length() * row.times);
            let later = tally.traces[before..].iter().filter(|it| it.second >= ONSET.as_secs_f64());
            let later = Vec::from_iter(later.cloned());
            tally.part("from 15 s on").traces.extend(later);
            tally
                .part("from 15 s on")
                .note_refusals(row.length().saturating_sub(ONSET) * row.times);
            return Ok(());
        }
        // Readers of one record share a fetch, so a crawl of the people's records would fetch for them.
        let (records, crawled) = stage.records.split_at(stage.records.len() / 4);
        let (thumbnails, small) = stage.small.split_at(stage.small.len() / 4);
        let opened = records.iter().zip(thumbnails).flat_map(<[&Record; 2]>::from).cloned();
        let opened = Vec::from_iter(opened);
        ensure!(!opened.is_empty(), "there are too few records to divide");
        let people = || reads_from(people(&gateway.http, seed), &opened, &row.options(seed));
        let Some(rate) = self.crawl else {
            tally.watch(stage, gateway, people, || row.wait())?;
            tally.note_refusals(row.length() * row.times);
            return Ok(());
        };

        let mut all = Tally::default();
        let crawlers =
            (0..self.addresses).map(|n| gateway.http.called_from(address(128, n).into()));
        let (crawlers, crawled) = (crawlers.collect(), if self.small { small } else { crawled });
        let rate = rate.per_second(&gateway.http, crawled, tally)?;
        let crawl = all.watch(stage, gateway, people, || {
            sleep(CALM);
            let options = format!("--rate {rate} --skew 0 --ranges 0 --seed {seed}");
            let (began, crawl) = (Instant::now(), reads_from(crawlers, crawled, &options));
            sleep(row.length() / 2);
            self.kill(stage, seed)?;
            sleep_until(began + row.length());
            let traces = finish(crawl)?;
            sleep_until(began + row.length() + RECOVERY + CALM);
            Ok(traces)
        })?;

        let seconds = [CALM, CALM + row.length(), CALM + row.length() + RECOVERY];
        let [began, ended, recovered] = seconds.map(|it| it.as_secs_f64());
        for trace in std::mem::take(&mut all.traces) {
            let line = match trace {
                Trace { second, .. } if second < began => tally.part("before"),
                Trace { second, .. } if second < ended => &mut *tally,
                Trace { second, .. } if second < recovered => tally.part("recovering"),
                _ => tally.part("after"),
            };
            line.traces.push(trace);
        }
        tally.add_costs(all);
        tally.part("the crawl").traces.extend(crawl);
        tally.part("the crawl").note_refusals(row.length() * row.times);
        Ok(())
    }

    fn kill(&self, stage: &Stage, seed: u64) -> Result<()> {
        if self.die == 0 {
            return Ok(());
        }
        let (network, mut killed) = (stage.network()?, 0);
        let (map, mut victims) = (network.map()?, Victims::new(network, seed));
        let wanted = map.adults().len() * usize::from(self.die) / 100;
        // A draw fails if it would cost a section its quorum.
        for _ in 0..10 * wanted {
            if killed < wanted && victims.kill(&map, |_| true)?.is_some() {
                killed += 1;
            }
        }
        ensure!(killed == wanted, "only {killed} of {wanted} nodes can be spared");
        Ok(())
    }
}

/// A client for each person and a share of them for the school, in the order in which they read.
fn people(gateway: &Gateway, seed: u64) -> Vec<Gateway> {
    let mut all = Vec::from_iter((0..PEOPLE).map(|n| gateway.called_from(address(1, n).into())));
    all.extend(vec![gateway.called_from(address(1, PEOPLE).into()); SCHOOL]);
    fastrand::Rng::with_seed(seed).shuffle(&mut all);
    all
}

/// The `number`th address from 127.`first`.0.1 on. No two share a network of 256, by which a gateway might group them.
pub(crate) fn address(first: u8, number: u32) -> Ipv4Addr {
    (Ipv4Addr::new(127, first, 0, 1).to_bits() + (number << 8)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn people_and_the_largest_crawl_have_different_addresses_on_loopback() {
        assert!(address(1, PEOPLE) < address(64, 0) && address(64, PEOPLE) < address(128, 0));
        assert_eq!(address(128, 30_000 - 1), Ipv4Addr::new(127, 245, 47, 1));
    }
}
