//! The parts that read.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::nginx::Nginx;
use super::subject::Subject;
use super::{Loopback, rows, times, times_by_phase};
use crate::figures::read_back;
use crate::{Load, Record, Workload};

const READERS: usize = 32;
/// Reads a second, at which every store that we know is far from its limit.
const STEADY_RATE: usize = 40;
/// More than a machine can read in a second.
const MOST_A_SECOND: usize = 20_000;
/// These fit the default cache.
const HOT_RECORDS: usize = 100;
/// Opens the connections to all nodes.
const WARM_UP_RECORDS: usize = 32;

impl Loopback {
    pub(super) fn reads(&self, subject: &Subject) -> Result<Value> {
        let mut records = self.warm_records(subject, self.records)?;
        let one = self.closed_loop(subject, 1, &records)?;
        if self.once {
            records = subject.save(self.records)?;
        }
        Ok(json!({ "one": one, "many": self.closed_loop(subject, READERS, &records)? }))
    }

    pub(super) fn frozen(&self, subject: &Subject) -> Result<Value> {
        // Arrivals are random, so there may be a few more than the rate says.
        let needed = 2 * STEADY_RATE * self.seconds as usize * 9 / 8;
        let records = self.warm_records(subject, if self.once { needed } else { self.records })?;
        let mut load = self.load(subject, &format!("--rate {STEADY_RATE}"), &records);
        load.phase("calm");
        sleep(self.length());
        subject.signal(2, Signal::STOP)?;
        load.phase("two_frozen");
        sleep(self.length());
        // They stay frozen until the last read has ended by itself.
        let finished = load.finish();
        subject.signal(2, Signal::CONT)?;
        times_by_phase(&finished?.0)
    }

    pub(super) fn hot(&self, subject: &Subject) -> Result<Value> {
        ensure!(!self.once, "a cache is not hot with --once");
        let records = subject.save(HOT_RECORDS)?;
        let nginx = Nginx::serve(&records)?;
        let measure = |subject: &Subject| {
            // A cache may admit only what is read twice.
            (0..2).try_for_each(|_| read_back(&subject.gateway, &records))?;
            self.closed_loop(subject, READERS, &records)
        };
        Ok(json!({ "gateway": measure(subject)?, "nginx": measure(&nginx.subject()?)? }))
    }

    fn warm_records(&self, subject: &Subject, count: usize) -> Result<Vec<Record>> {
        let mut records = subject.save(count + WARM_UP_RECORDS)?;
        read_back(&subject.gateway, &records.split_off(count))?;
        Ok(records)
    }

    fn closed_loop(&self, subject: &Subject, readers: usize, records: &[Record]) -> Result<Value> {
        let mut load = self.load(subject, &format!("--clients {readers}"), records);
        let (meter, start) = (subject.meter()?, Instant::now());
        load.phase("calm");
        while start.elapsed() < self.length() && load.unread() > readers {
            sleep(Duration::from_millis(2));
        }
        let (report, _) = load.finish()?;
        let row = *rows(&report)?.first().context("nothing was read")?;
        let mut figures = times(row);
        meter.add_to(&mut figures, row.requests - row.failures)?;
        Ok(figures)
    }

    /// Reads the records in turn, so that a gateway can merge no two reads.
    fn load(&self, subject: &Subject, pace: &str, records: &[Record]) -> Load {
        let reads = if self.once { records.len() } else { MOST_A_SECOND * self.seconds as usize };
        let workload = Workload::with(&format!("{pace} --records 1 --writes 0 --first-reads 1"));
        let turns = records.iter().cycle().take(reads).cloned().collect();
        Load::over(vec![subject.gateway.clone()], &workload, turns)
    }
}
