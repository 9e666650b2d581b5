//! Waiting, for a condition or for a moment in a schedule.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

/// Promise 5's three minutes, and as much again for a slow machine. It only ends a hung run.
const PATIENCE: Duration = Duration::from_secs(360);
/// Checks start processes and walk folders, so they must leave the machine to the nodes.
const PAUSE: Duration = Duration::from_millis(200);

/// Repeats `attempt` until it succeeds. If it never does, the error is its last.
pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > PATIENCE => {
                return Err(error.context(format!("waited {PATIENCE:?} for {what}")));
            }
            Err(_) => sleep(PAUSE),
        }
    }
}

/// Repeats `check` until it says yes. An error counts as no.
pub fn wait_until(what: &str, mut check: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_for(what, || {
        ensure!(check()?, "it has not happened");
        Ok(())
    })
}

/// Sleeps until `time`, if that has not passed. It is for schedules, which must not drift.
pub fn sleep_until(time: Instant) {
    sleep(time.saturating_duration_since(Instant::now()));
}
