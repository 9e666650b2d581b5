//! Signals, to this process and to others.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::process::{self, Pid};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Catches Ctrl-C and SIGTERM from the moment that it is made.
pub struct Interrupts([Signal; 2]);

impl Interrupts {
    pub fn catch() -> Result<Self> {
        let catch = |kind| signal(kind).context("cannot catch signals");
        Ok(Self([catch(SignalKind::interrupt())?, catch(SignalKind::terminate())?]))
    }

    /// Waits for the next one.
    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Ends when this process is sent SIGUSR1.
pub fn asked_to_leave() -> Result<impl Future<Output = ()>> {
    let mut asks = signal(SignalKind::user_defined1())?;
    Ok(async move { asks.recv().await.unwrap_or_default() })
}

/// Signals a process. Ids are reused, so the caller must be certain whose this one is: as the
/// parent that has not yet waited for it, or from [`runs_on`].
pub fn send(id: u32, signal: process::Signal) -> Result<()> {
    match process::kill_process(pid(id)?, signal) {
        Err(rustix::io::Errno::SRCH) => Ok(()),
        sent => sent.with_context(|| format!("cannot signal process {id}")),
    }
}

pub fn pid(id: u32) -> Result<Pid> {
    i32::try_from(id).ok().and_then(Pid::from_raw).context("impossible process id")
}

/// Whether this process is alive, and was told to keep its state in the folder `dir`.
pub fn runs_on(id: u32, dir: &Path) -> bool {
    let (mut system, id) = (System::new(), sysinfo::Pid::from_u32(id));
    let facts =
        ProcessRefreshKind::nothing().with_cmd(UpdateKind::Always).with_cwd(UpdateKind::Always);
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), true, facts.without_tasks());
    let Some(process) = system.process(id) else { return false };
    let real = |path: PathBuf| path.canonicalize().unwrap_or(path);
    let (cwd, dir) = (process.cwd().unwrap_or(Path::new("/")), real(dir.to_owned()));
    // The folder may have come from a file or the environment, but a node holds its lock open.
    let open = std::fs::read_dir(format!("/proc/{id}/fd")).into_iter().flatten().flatten();
    let mut open = open.filter_map(|file| file.path().read_link().ok());
    open.any(|file| file == dir.join("lock"))
        || process.cmd().array_windows().any(|[before, word]| {
            let inline = word.as_bytes().strip_prefix(b"--dir=").map(OsStr::from_bytes);
            let named = inline.or((before == "--dir" || before == "--map-dir").then_some(word));
            named.is_some_and(|named| real(cwd.join(named)) == dir)
        })
}
