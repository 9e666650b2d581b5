//! What stands in for signals on Windows, where one process cannot send another any.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Context, Result};
use tokio::signal::windows::{CtrlC, CtrlClose, CtrlShutdown, ctrl_c, ctrl_close, ctrl_shutdown};

/// Catches Ctrl-C, the closing of the window and the machine's shutdown from the moment that it is made.
pub struct Interrupts(CtrlC, CtrlClose, CtrlShutdown);

impl Interrupts {
    pub fn catch() -> Result<Self> {
        let catch = || std::io::Result::Ok(Self(ctrl_c()?, ctrl_close()?, ctrl_shutdown()?));
        catch().context("cannot catch Ctrl-C")
    }

    /// Waits for the next one.
    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.0.recv() => {}
            _ = self.1.recv() => {}
            _ = self.2.recv() => {}
        }
    }
}

/// Never ends: `node leave` asks through the node's folder.
pub fn asked_to_leave() -> Result<impl Future<Output = ()>> {
    Ok(std::future::pending())
}

/// Whether a node holds the lock of `dir`.
pub fn runs_on(_id: u32, dir: &Path) -> bool {
    let lock = File::open(dir.join("lock"));
    lock.is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
}
