//! Any process, from outside. Memory and CPU time come from Linux's `/proc`.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

/// A process, by its id.
#[derive(Clone, Copy, Debug)]
pub struct Process(pub i32);

impl Process {
    /// Fails if it has ended.
    pub fn signal(self, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.0).context("a process id is never 0")?;
        kill_process(pid, signal).with_context(|| format!("process {} has ended", self.0))
    }

    /// Its resident memory now.
    pub fn rss_mib(self) -> Result<f64> {
        self.memory_mib("VmRSS:")
    }

    /// The most that its resident memory has been.
    pub fn peak_rss_mib(self) -> Result<f64> {
        self.memory_mib("VmHWM:")
    }

    fn memory_mib(self, label: &str) -> Result<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0))?;
        let kib = status.split_whitespace().skip_while(|word| *word != label).nth(1);
        Ok(kib.context("the process has ended")?.parse::<f64>()? / 1024.0)
    }

    /// The CPU time of all its threads so far.
    pub fn cpu(self) -> Result<Duration> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.0))?;
        // After the name, the 12th and 13th fields are the user and system time, in hundredths.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let ticks: Result<u64, _> = fields.skip(11).take(2).map(str::parse::<u64>).sum();
        Ok(Duration::from_millis(ticks? * 10))
    }
}
