//! Any process, from outside. Memory and CPU time come from Linux's `/proc`.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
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

    /// Keeps all its threads to these cores.
    pub fn keep_to(self, cores: &[usize]) -> Result<()> {
        let mut command = Command::new("taskset");
        command.args([
            "--all-tasks",
            "--pid",
            "--cpu-list",
            &core_list(cores),
            &self.0.to_string(),
        ]);
        // It fails if a thread ends meanwhile.
        output(&mut command).or_else(|_| output(&mut command)).map(drop)
    }

    /// Its resident memory now.
    pub fn rss_mib(self) -> Result<f64> {
        self.memory_mib("status", "VmRSS:")
    }

    /// The most that its resident memory has been.
    pub fn peak_rss_mib(self) -> Result<f64> {
        self.memory_mib("status", "VmHWM:")
    }

    /// Its resident memory, with each shared page divided among those who share it.
    pub fn pss_mib(self) -> Result<f64> {
        self.memory_mib("smaps_rollup", "Pss:")
    }

    fn memory_mib(self, file: &str, label: &str) -> Result<f64> {
        let text = fs::read_to_string(format!("/proc/{}/{file}", self.0))?;
        Ok(number_after(&text, label).context("the process has ended")? / 1024.0)
    }

    /// How many threads it has.
    pub fn threads(self) -> Result<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0))?;
        number_after(&status, "Threads:").context("the process has ended")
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

/// A process that we have started. It is killed when this is dropped.
pub struct Child(pub std::process::Child);

impl Child {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let program = command.get_program().to_owned();
        Ok(Self(command.spawn().with_context(|| format!("cannot run {program:?}"))?))
    }

    pub fn process(&self) -> Process {
        Process(self.0.id().cast_signed())
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        if let Err(error) = self.0.kill().and_then(|()| self.0.wait()) {
            eprintln!("cannot end process {}: {error}", self.0.id());
        }
    }
}

/// As `taskset` takes them.
pub fn core_list(cores: &[usize]) -> String {
    Vec::from_iter(cores.iter().map(usize::to_string)).join(",")
}

/// Runs `command` to its end, and gives what it printed.
pub fn output(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let [out, err] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    ensure!(output.status.success(), "{command:?} has failed: {out}{err}");
    Ok(out.into_owned())
}

/// The number on the line of `text` that starts with `label`.
pub fn number_after(text: &str, label: &str) -> Option<f64> {
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}
