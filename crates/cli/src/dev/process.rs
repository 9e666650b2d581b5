//! Starting and ending processes.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use rustix::process::{Signal, WaitOptions, WaitStatus, wait, waitpid};
use tokio::time::{Duration, Instant, sleep};

use super::POLL;
use super::roster::{Process, ProcessState, Roster};
use crate::signals;

/// A killed process lingers only for as long as a write to its disk takes.
const DYING: Duration = Duration::from_secs(30);

/// A run of `program` that appends all its output to `log`.
pub fn command(program: &Path, log: &Path) -> Result<Command> {
    let file = File::options().create(true).append(true).open(log);
    let file = file.with_context(|| format!("cannot write {}", log.display()))?;
    let mut command = Command::new(program);
    command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file);
    Ok(command)
}

/// Starts a child, which [`next_change`] or [`end_children`] will wait for.
pub fn start(command: &mut Command, dir: PathBuf, log: PathBuf) -> Result<Process> {
    let child = command.spawn().context("cannot start another process")?;
    Ok(Process { pid: child.id(), dir, log, state: ProcessState::Running })
}

/// A child that has been paused, resumed or ended since the last call.
pub fn next_change() -> Result<Option<(u32, ProcessState)>> {
    match wait(WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED) {
        Err(Errno::CHILD) => Ok(None),
        changed => {
            Ok(changed?.map(|(pid, status)| (pid.as_raw_pid().cast_unsigned(), state(status))))
        }
    }
}

fn state(status: WaitStatus) -> ProcessState {
    if status.continued() {
        ProcessState::Running
    } else if status.stopped() {
        ProcessState::Paused
    } else if status.exit_status() == Some(0)
        || status.terminating_signal().is_some_and(|signal| signal != Signal::ABORT.as_raw())
    {
        ProcessState::Killed
    } else {
        ProcessState::Failed
    }
}

/// Kills those of these children that exist, and waits for them. Nodes are made to survive that,
/// and unlike a gentler signal it ends paused ones too.
pub fn end_children<'a>(children: impl IntoIterator<Item = &'a mut Process>) -> Result<()> {
    let children: Vec<_> = children.into_iter().filter(|child| child.exists()).collect();
    for child in &children {
        signals::send(child.pid, Signal::KILL)?;
    }
    for child in children {
        let pid = signals::pid(child.pid)?;
        rustix::io::retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()))?;
        child.state = ProcessState::Killed;
    }
    Ok(())
}

/// Ends whatever has outlived a supervisor that was killed.
pub async fn end_strays(roster: &mut Roster) -> Result<()> {
    let deadline = Instant::now() + DYING;
    while roster.processes().any(|listed| listed.exists()) {
        for listed in roster.processes().filter(|listed| listed.exists()) {
            let pid = listed.pid;
            if signals::runs_on(pid, &listed.dir) {
                ensure!(Instant::now() < deadline, "process {pid} will not end: kill it by hand");
                signals::send(pid, Signal::KILL)?;
            } else {
                listed.state = ProcessState::Killed;
            }
        }
        sleep(POLL).await;
    }
    Ok(())
}
