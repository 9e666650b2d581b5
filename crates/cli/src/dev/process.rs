//! Starting and ending processes.
//!
//! A pid is signalled only while it is certain whose it is: by the parent, before it has waited
//! for the child, or else after a look at the process's command line.

use std::fs::File;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, kill_process, wait, waitpid};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};
use tokio::time::{Duration, Instant, sleep};

use super::POLL;
use super::roster::{Process, Roster, State};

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
    Ok(Process { pid: child.id(), dir, log, state: State::Running })
}

/// A child that has been paused, resumed or ended since the last call.
pub fn next_change() -> Result<Option<(u32, State)>> {
    match wait(WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED) {
        Err(Errno::CHILD) => Ok(None),
        changed => {
            Ok(changed?.map(|(pid, status)| (pid.as_raw_pid().cast_unsigned(), state(status))))
        }
    }
}

fn state(status: WaitStatus) -> State {
    if status.continued() {
        State::Running
    } else if status.stopped() {
        State::Paused
    } else if status.exit_status() == Some(0)
        || status.terminating_signal().is_some_and(|signal| signal != Signal::ABORT.as_raw())
    {
        State::Killed
    } else {
        State::Failed
    }
}

/// Kills those of these children that exist, and waits for them. Nodes are made to survive that,
/// and unlike a gentler signal it ends paused ones and changes no membership.
pub fn end_children<'a>(children: impl IntoIterator<Item = &'a mut Process>) -> Result<()> {
    let children: Vec<_> = children.into_iter().filter(|child| child.exists()).collect();
    for child in &children {
        kill_process(pid(child.pid)?, Signal::KILL)?;
    }
    for child in children {
        let pid = pid(child.pid)?;
        rustix::io::retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()))?;
        child.state = State::Killed;
    }
    Ok(())
}

/// Asks a child that has not been waited for to end.
pub fn terminate(child: u32) -> Result<()> {
    Ok(kill_process(pid(child)?, Signal::TERM)?)
}

/// Whether a process got that request before it had begun to listen for it.
pub fn was_terminated(status: ExitStatus) -> bool {
    [Signal::TERM, Signal::INT].iter().any(|signal| status.signal() == Some(signal.as_raw()))
}

fn pid(number: u32) -> Result<Pid> {
    i32::try_from(number).ok().and_then(Pid::from_raw).context("impossible process id")
}

/// Ends whatever has outlived a keeper that was killed.
pub async fn end_strays(roster: &mut Roster) -> Result<()> {
    let deadline = Instant::now() + DYING;
    let command_line = ProcessRefreshKind::nothing().with_cmd(UpdateKind::Always);
    while roster.processes().any(|listed| listed.exists()) {
        for listed in roster.processes().filter(|listed| listed.exists()) {
            let (mut system, pid) = (System::new(), sysinfo::Pid::from_u32(listed.pid));
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, command_line);
            let is_ours = |found: &&sysinfo::Process| found.cmd().iter().any(|a| *a == listed.dir);
            if let Some(stray) = system.process(pid).filter(is_ours) {
                ensure!(Instant::now() < deadline, "process {pid} will not end: kill it by hand");
                stray.kill();
            } else {
                listed.state = State::Killed;
            }
        }
        sleep(POLL).await;
    }
    Ok(())
}
