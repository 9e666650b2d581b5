//! A network's turn on the machine and its temporary folder, and its end whatever happens.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Condvar, Mutex, PoisonError};
use std::thread;

use anyhow::Result;
use tempfile::TempDir;

use crate::lock;
use crate::wait::HAS_GIVEN_UP;

/// A test's network mostly waits: on average it keeps a third of a core busy.
const NETWORKS_PER_CORE: usize = 2;
static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

const DIR: &str = "network";

pub struct Lease {
    folder: TempDir,
    /// Stops the network once its standard input closes: also if this process is killed, which
    /// a detached network would outlive.
    janitor: Child,
}

impl Lease {
    /// Waits until the machine has room for one more network.
    pub fn wait(binary: &Path) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("sectionstore-lab-").tempdir()?;
        let janitor = Command::new("sh")
            .args(["-c", r#"read -r _; exec "$BINARY" dev down --dir "$DIR""#])
            .envs([("BINARY", binary), ("DIR", &folder.path().join(DIR))])
            .stdin(Stdio::piped())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let limit = cores * NETWORKS_PER_CORE;
        let running = ENDED.wait_while(lock(&RUNNING), |running| *running >= limit);
        *running.unwrap_or_else(PoisonError::into_inner) += 1;
        Ok(Self { folder, janitor })
    }

    /// The folder to give to `dev`.
    pub fn dir(&self) -> PathBuf {
        self.folder.path().join(DIR)
    }

    pub fn keep_logs(&mut self) {
        self.folder.disable_cleanup(true);
        eprintln!("the logs are kept in {}", self.dir().display());
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        // Waiting closes its standard input.
        let stopped = self.janitor.wait().is_ok_and(|status| status.success());
        if !stopped {
            eprintln!("`dev down` has failed");
        }
        if !stopped || thread::panicking() || HAS_GIVEN_UP.get() {
            self.keep_logs();
        }
        *lock(&RUNNING) -= 1;
        ENDED.notify_one();
    }
}
