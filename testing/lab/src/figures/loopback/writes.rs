//! The parts that write.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::subject::Subject;
use super::{Loopback, RECORD_BYTES, rows, times_by_phase};
use crate::figures::{read_back, seconds};
use crate::{Content, Load, Network, Workload};

const WRITERS: usize = 16;
/// Writes a second: a tenth of the ingest that we aim for.
const STEADY_RATE: usize = 10;
/// The ingest is also reported in this many stretches, to show whether it is sustained.
const STRETCHES: u32 = 6;
const FILE_BYTES: u64 = 16 * 1024;
const FILES_IN_A_FOLDER: usize = 1000;
const ADDED_FILES: usize = 10;

impl Loopback {
    pub(super) fn ingest(&self, subject: &Subject) -> Result<Value> {
        let rate =
            self.ingest_rate.map(|rate| format!("--rate {}", rate * 1e6 / RECORD_BYTES as f64));
        let mut load = writers(subject, &rate.unwrap_or(format!("--clients {WRITERS}")))?;
        let meter = subject.meter()?;
        for stretch in 0..STRETCHES {
            load.phase(&stretch.to_string());
            sleep(Duration::from_secs(self.ingest_seconds) / STRETCHES);
        }
        let (report, saved) = load.finish()?;
        let rows = rows(&report)?;
        let failed: usize = rows.iter().map(|row| row.failures).sum();
        let mut figures = json!({
            "failed": failed,
            "stretches_p99_ms": Vec::from_iter(rows.iter().map(|row| row.p99_ms.map(|ms| ms as u64))),
            "stretches_mb_s": Vec::from_iter(rows.iter().map(|row| row.megabytes_per_second as u64)),
        });
        meter.add_to(&mut figures, rows.iter().map(|row| row.requests).sum::<usize>() - failed)?;
        figures["all_copies_after_s"] = json!(subject.await_copies()?.map(seconds));
        read_back(&subject.gateway, &saved)?;
        Ok(figures)
    }

    pub(super) fn writes(&self, subject: &Subject) -> Result<Value> {
        let mut load = writers(subject, &format!("--rate {STEADY_RATE}"))?;
        // The node is frozen for long enough to be removed, and then has time to come back.
        let phases = [
            ("calm", 0, Signal::CONT),
            ("one_frozen", 1, Signal::STOP),
            ("thawed", 1, Signal::CONT),
            ("two_killed", 2, Signal::KILL),
        ];
        for (name, nodes, signal) in phases {
            subject.signal(nodes, signal)?;
            load.phase(name);
            sleep(self.length() * 3 / 2);
        }
        let (report, saved) = load.finish()?;
        read_back(&subject.gateway, &saved)?;
        times_by_phase(&report)
    }

    pub(super) fn files(&self, network: &Network) -> Result<Value> {
        let contents = Content::series(fastrand::u64(..), self.files + ADDED_FILES, FILE_BYTES);
        let name = |index: usize| format!("{}/{index}.tif", index / FILES_IN_A_FOLDER);
        let [folder, copy] = ["scans", "copy"].map(|name| network.dir().join(name));
        let dev = network.dir().join("dev.json").display().to_string();
        let put = |range: std::ops::Range<usize>| -> Result<_> {
            range.into_iter().try_for_each(|i| write(&folder.join(name(i)), &contents[i]))?;
            let (path, start) = (folder.to_string_lossy(), Instant::now());
            let link = network.run(&["put", &path, "--ticket", &dev, "--grant", &dev])?;
            Ok((link, start.elapsed()))
        };
        let (_, first) = put(0..self.files)?;
        let (link, again) = put(self.files..contents.len())?;
        network.run(&["get", link.trim(), "-o", &copy.to_string_lossy(), "--ticket", &dev])?;
        for (index, content) in contents.iter().enumerate() {
            ensure!(fs::read(copy.join(name(index)))? == content.bytes(), "file {index} differs");
        }
        Ok(json!({
            "files_a_second": (self.files as f64 / first.as_secs_f64()).round(),
            "again_with_more_s": seconds(again),
        }))
    }
}

/// Starts a load of writes, on connections that are open already.
fn writers(subject: &Subject, pace: &str) -> Result<Load> {
    let workload = Workload::with(&format!("{pace} --records 1 --same-size --writes 1"));
    Ok(Load::over(vec![subject.gateway.clone()], &workload, subject.save(WRITERS)?))
}

fn write(path: &Path, content: &Content) -> Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    Ok(fs::write(path, content.bytes())?)
}
