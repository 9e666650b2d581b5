//! The rows of the table: what each asks of a gateway, and what happens to the nodes meanwhile.

use std::net::Ipv4Addr;
use std::str::FromStr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};

use super::people::Crawl;
use super::publish::Publishing;
use super::stage::{RECORD_BYTES, Stage};
use super::tally::{Tally, finish};
use super::{blackout, first, mirror, titles};
use crate::faults::timeline::Phase;
use crate::gateway::GatewayProcess;
use crate::{Gateway, Load, Record, Victims, Workload};

/// The whole table. Each row for a p99.9 is long enough for 10,000 reads.
pub const ALL: [&str; 17] = [
    "new,times=5",
    "restarted,times=5",
    "idle",
    "calm,cores=8",
    "calm,rate=300,cores=8,seconds=36",
    "small,cores=2",
    "crawler,cores=2",
    "publish,way=via,pace=23",
    "faults,seconds=870",
    "faults,rate=48,seconds=220",
    "faults,rate=48,seconds=220,skew=0.9",
    "blackout,dark=55",
    "blackout,dark=55,over=60",
    "blackout,dark=80",
    "blackout,dark=80,over=60",
    "calm,routers",
    "restarted,routers,times=5",
];
/// A gateway is within its capacity while its p99 is under so many milliseconds.
const TOLERABLE_MS: f64 = 350.0;
/// The most reads a second before a row.
const WARM_UP_RATE: u32 = 48;
/// What the rows with a cache give it, and how many records they read.
const CACHE: (u32, usize) = (512, 50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    Calm,
    Ranges,
    Faults,
    Storm,
    Publish,
    New,
    Restarted,
    Idle,
    First,
    Capacity,
    People,
    Mirror,
    Titles,
    Small,
    Crawler,
    Crowd,
    Blackout,
}

/// Written as `KIND[,OPTION[=VALUE]]...`. `README.md` explains the kinds and the options.
#[derive(Clone, Debug, Parser)]
#[command(no_binary_name = true, override_usage = "KIND[,OPTION[=VALUE]]...")]
pub struct Row {
    #[arg(skip)]
    pub name: String,
    pub kind: Kind,
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: Option<u64>,
    #[arg(long, default_value_t = 0.0)]
    skew: f64,
    #[arg(long, default_value_t = 10)]
    warm: u64,
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    cores: Option<u16>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub times: u32,
    #[arg(long)]
    pub routers: bool,
    /// The megabytes that each node's allowance has for all readers in this hour.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    hour: Option<u32>,
    /// A gateway closes a connection five minutes after its last read.
    #[arg(long, default_value_t = 330)]
    pause: u64,
    #[arg(long, default_value_t = 55, value_parser = clap::value_parser!(u8).range(1..100))]
    pub dark: u8,
    #[arg(long, default_value_t = 0)]
    pub over: u32,
    #[arg(long, default_value_t = 150)]
    pub after: u64,
    #[command(flatten)]
    publishing: Publishing,
    #[command(flatten)]
    crawl: Crawl,
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u16).range(2..))]
    gateways: u16,
}

impl FromStr for Row {
    type Err = clap::Error;

    fn from_str(text: &str) -> Result<Self, clap::Error> {
        let row = Self::try_parse_from(text.replace(',', ",--").split(','))?;
        Ok(Self { name: text.into(), ..row })
    }
}

impl Row {
    pub fn length(&self) -> Duration {
        Duration::from_secs(self.seconds.unwrap_or(match self.kind {
            Kind::New | Kind::Restarted | Kind::Idle | Kind::Small | Kind::Crawler => 10,
            // A step's p99 must not rest on a handful of reads.
            Kind::Capacity | Kind::Mirror => 30,
            _ => 60,
        }))
    }

    /// Whether it leaves the network unfit for another row.
    pub fn is_a_networks_last(&self) -> bool {
        self.kind == Kind::Blackout || self.crawl.die > 0 || self.hour.is_some()
    }

    /// Adds the row's reads to `tally`, each time through a gateway of their own.
    pub fn play(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        stage.make_way(self.cores)?;
        for seed in 1..=self.times.into() {
            if self.kind == Kind::First {
                first::play(stage, self.gateways, Duration::from_secs(self.pause), tally)?;
                continue;
            }
            if self.kind == Kind::Titles {
                titles::play(stage, self.cores, tally)?;
                continue;
            }
            let is_cached = [Kind::Small, Kind::Crawler, Kind::Crowd].contains(&self.kind);
            let (map, cache_mib) = (stage.new_map()?, if is_cached { CACHE.0 } else { 0 });
            let start = || stage.gateway(&map, cache_mib, self.cores);
            let (mut gateway, ready) = start()?;
            if self.kind == Kind::New {
                tally.worst("ready_s", ready.as_secs_f64());
            } else if !is_cached {
                // A gateway that is cold may not bear the rate that a warm one does.
                let gentle = Self { rate: self.rate.min(WARM_UP_RATE), ..self.clone() };
                let warm_up = gentle.load(&gateway.http, &stage.records, 0);
                sleep(Duration::from_secs(self.warm));
                finish(warm_up)?;
            }
            if self.kind == Kind::Restarted {
                gateway.stop()?;
                let (again, ready) = start()?;
                tally.worst("ready_s", ready.as_secs_f64());
                gateway = again;
            } else if self.kind == Kind::Idle {
                sleep(Duration::from_secs(self.pause));
            }
            if is_cached {
                self.cached(stage, &gateway, tally)?;
            } else if let Some(hour) = self.hour {
                let row = |tally: &mut Tally| self.uncached(stage, &gateway, tally, seed);
                super::allowances::play(stage.network()?, (hour, self.length()), tally, row)?;
            } else {
                self.uncached(stage, &gateway, tally, seed)?;
            }
            gateway.stop()?;
        }
        Ok(())
    }

    /// Starts to read `records` at the row's rate.
    pub fn load(&self, gateway: &Gateway, records: &[Record], seed: u64) -> Load {
        reads(gateway, records, &self.options(seed))
    }

    /// Those of `lab load`.
    pub fn options(&self, seed: u64) -> String {
        let (Self { rate, skew, .. }, ranges) = (self, u8::from(self.kind == Kind::Ranges));
        format!("--rate {rate} --skew {skew} --ranges {ranges} --seed {seed}")
    }

    pub fn wait(&self) -> Result<()> {
        sleep(self.length());
        Ok(())
    }

    fn uncached(
        &self,
        stage: &Stage,
        gateway: &GatewayProcess,
        tally: &mut Tally,
        seed: u64,
    ) -> Result<()> {
        let load = || self.load(&gateway.http, &stage.records, seed);
        match self.kind {
            Kind::Faults | Kind::Storm => {
                let skipped = tally.watch(stage, gateway, load, || self.disturb(stage, seed))?;
                if skipped > 0 {
                    tally.worst("faults_skipped", skipped as f64);
                }
                stage.time_repair(Instant::now(), tally)
            }
            Kind::Publish => self.publishing.play(stage, self.length(), tally, |tally, save| {
                tally.watch(stage, gateway, load, save)
            }),
            Kind::Blackout => blackout::play(self, stage, gateway, tally, seed),
            Kind::People => self.crawl.play(self, stage, gateway, tally, seed),
            Kind::Mirror => mirror::play(self, stage, gateway, tally),
            Kind::Capacity => self.climb(stage, gateway, tally, seed),
            _ => tally.watch(stage, gateway, load, || self.wait()),
        }
    }

    /// Raises the rate by a quarter at a time. The line is that of the last rate that was served in time.
    fn climb(
        &self,
        stage: &Stage,
        gateway: &GatewayProcess,
        tally: &mut Tally,
        seed: u64,
    ) -> Result<()> {
        let mut row = self.clone();
        loop {
            let mut step = Tally::default();
            let load = || row.load(&gateway.http, &stage.records, seed);
            step.watch(stage, gateway, load, || self.wait())?;
            step.worst("rate", row.rate.into());
            if !step.p99().is_some_and(|ms| ms < TOLERABLE_MS) {
                step.note_refusals(self.length());
                *tally.part("beyond") = step;
                return Ok(());
            }
            *tally = step;
            row.rate += row.rate.div_ceil(4);
        }
    }

    /// Plays a round of faults about each minute, and says how many would have broken a quorum.
    fn disturb(&self, stage: &Stage, seed: u64) -> Result<usize> {
        let round = match self.kind {
            Kind::Storm => "kill=3:10,add=3:20,kill=3:10,add=3:20",
            _ => "kill=2:20,freeze=2:20,add=2:20",
        };
        let minutes = self.length().as_secs_f64() / 60.0;
        let (rounds, mut victims) =
            (minutes.round().max(1.0), Victims::new(stage.network()?, seed));
        for phase in (0..rounds as usize).flat_map(|_| round.split(',')) {
            let phase: Phase = phase.parse()?;
            victims.play(&Phase { length: phase.length.mul_f64(minutes / rounds), ..phase })?;
        }
        Ok(victims.skipped)
    }

    fn cached(&self, stage: &Stage, gateway: &GatewayProcess, tally: &mut Tally) -> Result<()> {
        let (http, scans) = (&gateway.http, &stage.records[..stage.records.len().min(CACHE.1)]);
        let clients = |from: &Gateway, records, count: usize| {
            reads(from, records, &format!("--clients {count} --skew 0 --ranges 0"))
        };
        let fill = |records| {
            let failures = http.check(records);
            ensure!(failures.is_empty(), "cannot fill the cache: {}", failures[0]);
            Ok(())
        };
        match self.kind {
            Kind::Small => {
                let small = &stage.small[..stage.small.len().min(CACHE.1)];
                fill(small)?;
                let before = tally.reads();
                tally.watch(stage, gateway, || clients(http, small, 64), || self.wait())?;
                tally.worst(
                    "reads_per_s",
                    (tally.reads() - before) as f64 / self.length().as_secs_f64(),
                );
            }
            Kind::Crawler => {
                fill(scans)?;
                let began = Instant::now();
                let crawler =
                    clients(&http.called_from(Ipv4Addr::new(127, 0, 1, 1).into()), scans, 1000);
                sleep(Duration::from_secs(self.warm));
                tally.watch(stage, gateway, || self.load(http, scans, 1), || self.wait())?;
                let served =
                    finish(crawler)?.iter().filter(|it| it.failure.is_none()).count() as u64;
                tally.worst(
                    "crawler_MB_per_s",
                    (served * RECORD_BYTES) as f64 / 1e6 / began.elapsed().as_secs_f64(),
                );
            }
            _ => tally.watch(
                stage,
                gateway,
                || clients(http, &scans[..1], 1000),
                || {
                    sleep(Duration::from_millis(200));
                    Ok(())
                },
            )?,
        }
        Ok(())
    }
}

/// Starts to read `records`, and nothing else, with these `options` of `lab load`.
pub fn reads(gateway: &Gateway, records: &[Record], options: &str) -> Load {
    reads_from(vec![gateway.clone()], records, options)
}

/// The same from several `clients`, who take turns.
pub fn reads_from(clients: Vec<Gateway>, records: &[Record], options: &str) -> Load {
    let options = format!("--records {} --writes 0 --first-reads 0 {options}", records.len());
    Load::over(clients, &Workload::with(&options), records.to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rows_under_faults_are_long_enough_for_a_p999() {
        let rows = ALL.map(|row| row.parse::<Row>().unwrap());
        let faults = rows.iter().filter(|row| row.kind == Kind::Faults);
        let reads = faults.map(|row| u64::from(row.rate) * row.length().as_secs());
        // Arrivals are random, with a deviation of 100.
        assert_eq!(Vec::from_iter(reads), [10_440, 10_560, 10_560]);
    }

    #[test]
    fn a_mistyped_row_is_refused() {
        for text in [
            "",
            "clam",
            "calm,rat=3",
            "calm,rate=0",
            "blackout,dark=100",
            "people,die=20",
            "people,crawl=0x",
        ] {
            assert!(text.parse::<Row>().is_err(), "{text}");
        }
    }
}
