//! What a node's process has used. Memory and CPU time come from Linux's `/proc`.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::Node;

impl Node {
    /// Its resident memory now.
    pub fn rss_mib(&self) -> Result<f64> {
        self.memory_mib("VmRSS:")
    }

    /// The most that its resident memory has been.
    pub fn peak_rss_mib(&self) -> Result<f64> {
        self.memory_mib("VmHWM:")
    }

    fn memory_mib(&self, label: &str) -> Result<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid))?;
        let kib = status.split_whitespace().skip_while(|word| *word != label).nth(1);
        Ok(kib.context("the process has ended")?.parse::<f64>()? / 1024.0)
    }

    /// The CPU time of all its threads so far.
    pub fn cpu(&self) -> Result<Duration> {
        cpu(self.pid)
    }

    /// What it says of itself in its `status.json`.
    pub fn status(&self) -> Result<serde_json::Value> {
        Ok(serde_json::from_slice(&fs::read(self.dir.join("status.json"))?)?)
    }
}

/// The CPU time of all threads of a process so far.
pub fn cpu(pid: i32) -> Result<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    // After the name, the 12th and 13th fields are the user and system time, in hundredths.
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks: Result<u64, _> = fields.skip(11).take(2).map(str::parse::<u64>).sum();
    Ok(Duration::from_millis(ticks? * 10))
}
