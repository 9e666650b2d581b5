//! The installed program, once the node's folder has a newer one: it runs that as its child.
//!
//! So nothing outside the node's folder is written, a service or a terminal sees one process throughout, and
//! the way back does not depend on the program that has failed. A program is on trial until it has been at
//! work for [`TRIAL`] in one run. If it fails or freezes before that, ends before it has been at work, or is not at work within
//! as long, the one before it runs. A program that dies because its disk is unplugged is started again once that is back.
//!
//! Every later release must keep to this, as the launcher is never updated:
//!
//! - It takes the launcher's arguments, and has its own number in [`NUMBER`].
//! - With [`RESUMES`] set, it ignores what those arguments say of the invite, ticket, limits and updates.
//! - It stops when its standard input ends. So it never outlives a launcher that is killed.
//! - It [notes](Program::note_start) when it is at work, and keeps writing its status unless it rests.
//! - It exits with [`RELAUNCH`] to have the newest chosen program started.

use std::ffi::OsString;
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::{Child, Command, ExitCode, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{env, fmt, thread};

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use sectionstore_protocol::release::ReleaseNumber;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::shelf::{Program, Shelf};
use crate::signals::{self, Interrupts};

const NUMBER: &str = "SECTIONSTORE_LAUNCHED_AS";
const RESUMES: &str = "SECTIONSTORE_LAUNCHED_AGAIN";
/// `EX_TEMPFAIL`.
const RELAUNCH: u8 = 75;
/// A node first lists its chunks, which on a slow disk takes minutes.
const TRIAL: Duration = Duration::from_secs(600);
/// For printing a number behind a virus scanner, or for stopping.
const PATIENCE: Duration = Duration::from_secs(60);
/// A node reports every ten seconds. A trial does not end during a longer silence than this.
const QUIET: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The error by which `node` has the newest program started on this folder.
#[derive(Debug)]
pub struct Relaunch {
    pub dir: PathBuf,
    /// Whether the node has run in this process.
    pub has_run: bool,
}

impl fmt::Display for Relaunch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} has a newer program", self.dir.display())
    }
}

impl std::error::Error for Relaunch {}

/// What a launcher has told this process.
#[derive(Clone, Copy)]
pub struct Launch {
    pub number: ReleaseNumber,
    /// Whether the node has run since its owner started it. The owner may have lowered a limit meanwhile.
    pub resumes: bool,
}

impl Launch {
    /// None if no launcher has started it.
    pub fn own() -> Option<Self> {
        let number = env::var(NUMBER).ok()?.parse().ok()?;
        Some(Self { number, resumes: env::var_os(RESUMES).is_some() })
    }

    /// Ends when this process's launcher wants it to stop, or is gone. Without one it never ends.
    pub async fn dismissal() {
        if Self::own().is_none() {
            return std::future::pending().await;
        }
        let (ended, end) = oneshot::channel();
        thread::spawn(move || ended.send(io::copy(&mut io::stdin(), &mut io::sink())));
        end.await.ok();
    }
}

/// Carries a [`Relaunch`] out, for a process that was started with `args`, and passes other errors on.
/// The node's runtime must be gone, with its page's port.
pub fn relaunch(
    error: anyhow::Error,
    args: &[OsString],
    log_filter: Option<&str>,
) -> Result<ExitCode> {
    let Relaunch { dir, has_run } = error.downcast()?;
    if Launch::own().is_some() {
        return Ok(RELAUNCH.into());
    }
    sectionstore_node::give_back();
    let launcher = Launcher { dir: &dir, args: &args[1..], log_filter, resumes: has_run };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(launcher.run())
}

struct Launcher<'a> {
    dir: &'a Path,
    args: &'a [OsString],
    log_filter: Option<&'a str>,
    resumes: bool,
}

#[derive(Debug, PartialEq)]
enum End {
    Exited(Option<i32>),
    FailedTrial(String),
    /// It ran from a disk that has been away since.
    LostDisk,
}

impl Launcher<'_> {
    async fn run(mut self) -> Result<ExitCode> {
        let (mut stops, leave) = (Interrupts::catch()?, signals::asked_to_leave()?);
        let mut leave = pin!(leave.fuse());
        // Also in memory, as the disk may take no note of it.
        let mut failed = None;
        loop {
            let program = Shelf::of(self.dir).newest(failed);
            let end = match self.start(program.as_ref()) {
                Ok(mut child) => loop {
                    tokio::select! {
                        biased;
                        () = stops.next() => return dismiss(child),
                        () = &mut leave => sectionstore_node::ask_to_leave(self.dir)?,
                        end = watch_with_disk(&mut child, program.as_ref(), self.dir) => break end?,
                    }
                },
                Err(error) => End::FailedTrial(format!("it cannot be run ({error})")),
            };
            match end {
                End::Exited(Some(code)) if code == i32::from(RELAUNCH) => {
                    (self.resumes, failed) = (true, None);
                }
                End::Exited(code) => return Ok(exit_code(code)),
                End::LostDisk => {
                    warn!("the node waits for its folder {}: plug its disk in", self.dir.display());
                    while Shelf::of(self.dir).is_unplugged() {
                        if timeout(LOOK_EVERY, stops.next()).await.is_ok() {
                            return Ok(ExitCode::SUCCESS);
                        }
                    }
                    self.resumes = true;
                }
                End::FailedTrial(why) => {
                    let program =
                        program.with_context(|| format!("install the program again: {why}"))?;
                    warn!("going back from release {}, as {why}", program.number);
                    if let Err(error) = program.fail(&why) {
                        warn!("cannot note that: {error}");
                    }
                    failed = Some(program.number);
                }
            }
        }
    }

    fn start(&self, program: Option<&Program>) -> io::Result<Child> {
        let mut command = Command::new(program.map_or_else(own_program, |it| Ok(it.path()))?);
        let number = program.map_or(ReleaseNumber::OWN, |it| it.number);
        command.args(self.args).env(NUMBER, number.to_string()).stdin(Stdio::piped());
        command.envs(self.resumes.then_some((RESUMES, "1")));
        let log_filter = self.log_filter.filter(|_| env::var_os("RUST_LOG").is_none());
        command.envs(log_filter.map(|filter| ("RUST_LOG", filter))).spawn()
    }
}

/// On Linux, this works even if the file has been deleted since.
fn own_program() -> io::Result<PathBuf> {
    env::current_exe().map(|path| if path.exists() { path } else { "/proc/self/exe".into() })
}

/// Like [`watch`], but a program is not to blame for its end if its folder `dir` has been away.
async fn watch_with_disk(child: &mut Child, program: Option<&Program>, dir: &Path) -> Result<End> {
    let (mut ending, mut was_away) = (pin!(watch(child, program, TRIAL)), false);
    loop {
        let end = timeout(LOOK_EVERY, &mut ending).await.ok().transpose()?;
        was_away |= program.is_some() && Shelf::of(dir).is_unplugged();
        match end {
            Some(End::Exited(None) | End::FailedTrial(_)) if was_away => return Ok(End::LostDisk),
            Some(end) => return Ok(end),
            None => {}
        }
    }
}

/// Waits for the end of `child`, which runs `program` or else the installed one.
async fn watch(child: &mut Child, mut on_trial: Option<&Program>, trial: Duration) -> Result<End> {
    let began = Instant::now();
    let (mut report, mut rested) = ((None, began), began);
    loop {
        let exit = child.try_wait()?;
        let written = on_trial.and_then(Program::last_report);
        if written.is_none() || written != report.0 {
            report = (written, Instant::now());
        }
        rested = written.map_or_else(Instant::now, |_| rested);
        let silence = report.1.elapsed();
        let started = on_trial.and_then(Program::started);
        let age = started.map(|at| at.elapsed().unwrap_or_else(|ahead| ahead.duration()));
        // The machine may have been off, or the node paused, for most of that age.
        let has_worked =
            age.is_some_and(|age| age.min(rested.elapsed()) >= trial && silence < QUIET);
        if let Some(program) = on_trial.take_if(|_| has_worked)
            && let Err(error) = program.note_passed()
        {
            warn!("cannot note that release {} has passed its trial: {error}", program.number);
        }
        on_trial.take_if(|it| it.has_passed() || it.has_converted());
        if let Some(exit) = exit {
            let is_meant = |it: &Program| {
                (exit.success() || exit.code() == Some(RELAUNCH.into()))
                    && (started.is_some() || it.has_left(child.id()))
            };
            return Ok(match on_trial {
                Some(it) if !is_meant(it) => End::FailedTrial(format!("it has failed ({exit})")),
                _ => End::Exited(exit.code()),
            });
        } else if on_trial.is_some() && started.is_none() && began.elapsed() >= trial {
            end_within(child, Duration::ZERO)?;
            return Ok(End::FailedTrial("it has not got to work in time".into()));
        } else if on_trial.is_some() && started.is_some() && silence >= trial / 2 {
            end_within(child, Duration::ZERO)?;
            return Ok(End::FailedTrial("it has frozen".into()));
        }
        sleep(LOOK_EVERY).await;
    }
}

fn dismiss(mut child: Child) -> Result<ExitCode> {
    drop(child.stdin.take());
    Ok(exit_code(end_within(&mut child, PATIENCE)?.code()))
}

fn exit_code(code: Option<i32>) -> ExitCode {
    code.and_then(|code| u8::try_from(code).ok()).map_or(ExitCode::FAILURE, ExitCode::from)
}

fn end_within(child: &mut Child, patience: Duration) -> io::Result<ExitStatus> {
    let began = Instant::now();
    while child.try_wait()?.is_none() && began.elapsed() < patience {
        thread::sleep(LOOK_EVERY / 10);
    }
    child.kill().and_then(|()| child.wait())
}

/// Fails unless `program` runs on this machine, and is the release that it was signed as. The node is still up
/// meanwhile, so the commonest faults cost no restart.
pub fn try_out(program: &Program) -> Result<()> {
    let path = program.path();
    let (mut output, mut said) = (tempfile::tempfile_in(path.with_file_name(""))?, Vec::new());
    let mut command = Command::new(path);
    command.arg("--version").stdin(Stdio::null()).stdout(output.try_clone()?);
    let exit = end_within(&mut command.spawn().context("it cannot be run")?, PATIENCE)?;
    ensure!(exit.success(), "it has failed ({exit})");
    output.rewind()?;
    output.take(256).read_to_end(&mut said)?;
    let number = String::from_utf8_lossy(&said).split_whitespace().find_map(|it| it.parse().ok());
    ensure!(number == Some(program.number), "its program is of another release");
    Ok(())
}

#[cfg(test)]
#[cfg(unix)]
#[path = "launcher_tests.rs"]
mod tests;
