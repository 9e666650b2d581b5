//! The row in which `put` saves a folder of small files.

use std::process::Stdio;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use serde_json::Value;

use super::bulk::with_spares;
use crate::reads::stage::Stage;
use crate::reads::tally::Tally;
use crate::{Content, Process, Record};

#[derive(Clone, Debug, clap::Args)]
pub struct Small {
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    files: u32,
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    kib: u32,
}

impl Small {
    pub fn play(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        let contents =
            Content::series(fastrand::u64(..), self.files as usize, u64::from(self.kib) << 10);
        let named = |content: Content| Record { link: content.seed.to_string(), content };
        let mut records = Vec::from_iter(contents.into_iter().map(named));
        let (folder, mut put) = (stage.folder(&records)?, stage.publisher("put --json")?);
        put.arg(folder.path()).stdout(Stdio::piped());
        let save = || {
            let (began, child) = (Instant::now(), put.spawn()?);
            // Its processor time can be read only until it is reaped.
            let pid = Pid::from_child(&child);
            waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
            let (took, cpu) = (began.elapsed(), Process(pid.as_raw_pid()).cpu()?);
            Ok((child.wait_with_output()?.stdout, took, cpu))
        };
        let ((report, took, cpu), spares) = tally.count(stage, || with_spares(stage, save))?;
        let files = f64::from(self.files);
        tally.worst("files_per_s", files / took.as_secs_f64());
        tally.worst("spares_s", spares.as_secs_f64());
        tally.worst("nodes_ms_per_file", 1e3 * tally.node_seconds / files);
        tally.worst("put_ms_per_file", 1e3 * cpu.as_secs_f64() / files);

        let report: Value = serde_json::from_slice(&report).context("`put` has failed")?;
        let link = report["link"].as_str().context("`put` has failed")?;
        records.iter_mut().for_each(|record| record.link = format!("{link}/{}", record.link));
        let (gateway, _) = stage.gateway(&stage.new_map()?, 64, None)?;
        let failures = gateway.http.check(&records);
        ensure!(failures.is_empty(), "cannot read it back: {}", failures[0]);
        gateway.stop()
    }
}
